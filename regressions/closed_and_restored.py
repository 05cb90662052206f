#!/usr/bin/env python3
"""What a wallet says once its account is closed, and of payments that another disk has made."""

import time
from pathlib import Path

from ledger_recovery import equivocate, follow_new_key, name_new_key, notarised, ok, pay_finally, start
from rigs.cases import CASES, case, main
from rigs.sales import show_request
from rigs.waiting import need, poll
from rigs.world import Phone, running, told

CASES.clear()  # those of the file above


def standing(phone: Phone) -> str | None:
    return phone.ask("wallet")[1].get("standing")


@case
def closed_wallet_does_not_say_that_it_may_sign(binary: Path, trigger: bool) -> tuple[bool, str]:
    with running(binary, "a-G h-G A-G") as mesh:
        phone, heir, agency = mesh["a h A"]
        if trigger:
            ok(mesh, "close", phone.address, "--heir", heir.address, "--data", agency.data)
            need(lambda: standing(phone) == "closed", "closing")
        seen = {path: phone.ask(path)[1]["may_sign"] for path in ("status", "wallet")}
        return seen["status"] == seen["wallet"] != trigger, f"may_sign: {seen}"


@case
def closed_wallet_does_not_show_a_rejected_send_as_applied(binary: Path, trigger: bool) -> tuple[bool, str]:
    with running(binary, "a-s s-G a-G h-G A-G") as mesh:
        phone, stall, heir, agency = mesh["a s h A"]
        mesh.cut("a-G s-G")
        payment = phone.pay(stall, 500)
        if trigger:
            ok(mesh, "close", phone.address, "--heir", heir.address, "--data", agency.data)
        time.sleep(2)
        mesh.heal()
        truth = stall.see_final(payment)["verdict"]
        seen = poll(lambda: phone.payment(payment), lambda it: not it or it["final"], 30)
        brief = {key: seen.get(key) for key in ("verdict", "final", "saved")}
        listed = need(lambda: phone.entry(payment), "entry in its history")
        if listed["verdict"] not in (truth, None) or listed["shown"] not in (truth, "waiting"):
            return False, f"finally {truth}; its payer's history says {listed['verdict']}, and shows {listed['shown']}"
        return not seen or seen["verdict"] == truth, f"finally {truth}; its payer ({standing(phone)}) says {brief}"


@case
def retry_of_a_second_part_is_not_told_of_the_first(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The payer's disk goes back. The trigger is that the second part's witness is away."""
    with running(binary, "a-s s-G a-w w-G") as mesh:
        payer, stall, witness = mesh["a s w"]
        payer.keeps_guard = True
        mesh.cut("a-w")
        payer.back_up()
        payer.ready()
        request = show_request(stall, payer, "sale", 1000)
        stall.see_final(payer.pay(stall, 300, "one", request=request))
        mesh.cut("a-s")
        mesh.heal("a-w")
        second = payer.pay(stall, 700, "two", request=request)
        stall.see_final(second)
        mesh.heal()
        if trigger:
            witness.kill()
        payer.restart("old")
        payer.ready()
        time.sleep(5)
        status, answer = payer.order(stall, 700, "two", request=request)
        return answer.get("earlier") == second, mesh.short(f"{status} {answer}; it had signed {second}")


@case
def closed_wallet_accepts_a_payment_that_it_cannot_check(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall is paid while she is cut off, and her road then returns. With the trigger she was closed meanwhile."""
    with running(binary, "a-s s-G h-G A-G") as mesh:
        payer, stall, heir, agency = mesh["a s h A"]
        mesh.cut("s-G")
        payment = payer.pay(stall, 500)
        payer.kill()
        if trigger:
            ok(mesh, "close", stall.address, "--heir", heir.address, "--data", agency.data)
        time.sleep(2)
        mesh.heal()
        need(lambda: standing(stall) == ("closed" if trigger else "good"), "standing")
        entry = poll(lambda: stall.entry(payment), lambda it: it.get("advice") == "accept", 90)
        is_accepted = entry["advice"] == "accept"
        return is_accepted != entry["can_flip"], f"a payment that is {entry['stage']} gets {told(entry)}"


@case
def light_wallet_denies_a_voided_send_of_its_other_phone(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Two phones with one key each make a final payment, and a new ledger key voids the second. The first phone then
    starts beside the gateway that took the voided send, and repays it unasked. With the trigger it starts beside
    another, which lacks the signature. It must then ask its owner, and repay at her word."""
    with notarised(binary, "s-G s-G2 b-G s'-G2 A-G2", off="s'") as mesh:
        phone, twin, other, agency, gateway, ledger = mesh["s s' b A G L"]
        mesh.cut("s-G2")
        phone.restart()
        phone.ready()
        voided = []

        def losing_side() -> None:
            start(twin)
            voided.append(twin.pay(agency, 3000))
            agency.see_final(voided[0])

        equivocate(mesh, lambda: gateway.see_final(phone.pay(other, 8000)), losing_side, uplinks="G2-L A-L")
        for node in (phone, twin):
            node.kill()
        name_new_key(mesh, gateway, ledger)
        mesh.heal()
        mesh.cut("s-G2" if trigger else "s-G")
        follow_new_key(mesh, gateway, other, agency)
        pay_finally(other, gateway, 1)
        phone.start()
        if trigger:
            debts = poll(lambda: phone.call("debts"), seconds=60) or []
            if [(it["id"], it["kind"], it["optional"]) for it in debts] != [(voided[0], "unsigned-lost", 3000)]:
                return False, f"it lists {debts}, and is in {standing(phone)}"
            poll(lambda: phone.ask(f"debts/{voided[0]}/pay", {})[0] == 200, seconds=60)
        repaid = poll(lambda: ledger.payment(voided[0]).get("repaid"), bool, 60)
        return repaid == 3000, f"it has repaid {repaid}, owes {phone.money().get('owed')}, and is in {standing(phone)}"


if __name__ == "__main__":
    main()
