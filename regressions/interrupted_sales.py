#!/usr/bin/env python3
"""Sales across restarts, old disks and QR codes."""

from pathlib import Path

from rigs.cases import case, main
from rigs.sales import scan, sell_and_restart, show_request, sign, till, tills_advice
from rigs.waiting import need, poll
from rigs.world import GRANT, has, running, settled, told

PIN = "2468"


@case
def full_stall_accepts_again_what_it_knows_it_has_claimed(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A customer shows a restored stall the code of his served payment again. Her guard has given her its receive
    back. With the trigger she runs a full node, and in the control a light wallet."""
    s = "fs" if trigger else "s"
    with running(binary, f"p-G {s}-G q-G q-{s}") as mesh:
        payer, stall = mesh[f"p {s}"]
        old = sell_and_restart(mesh, s, 9_000)
        scanned = scan(stall, payer, old)[1]
        if not trigger:
            # A light wallet that is cut off on an old disk may withhold every earlier payment until she overrules.
            need(lambda: stall.entry(old) or stall.status()["can_overrule"], "entry or offer to overrule", 150)
            assert stall.ask(f"history/{old}")[0] in (200, 503), "she denies the sale"
            stall.ask("wallet/overrule", {"confirm": True})
        entry = stall.advice(old)
        seen = f"was_known is {scanned['was_known']}, counted_for {entry['counted_for']}, and the advice {told(entry)}"
        return entry["advice"] != "accept" or bool(entry["counted_for"]), seen


@case
def restart_strands_a_payment_that_the_till_had_not_asked_about(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A customer pays a request while the till's screen is off. With the trigger the stall restarts on its own disk
    before she looks again."""
    with running(binary, "p-G s-G p-s") as mesh:
        payer, stall = mesh["p s"]
        name = show_request(stall, payer, "rice", 500)
        payment = payer.pay(stall, 500, request=name)
        has(stall, GRANT + 500)
        settled(stall)
        if trigger:
            stall.restart()
        advice = tills_advice(stall, "rice", 500, 30)
        by_hand = stall.ask("requests/rice/answer", {"id": payment}, method="PUT")[0]
        again = payer.order(stall, 500, request=name)[1].get("code")
        return advice == "accept", f"the till says {advice}, counting by hand gets {by_hand}, and paying again {again}"


@case
def withheld_payments_strand_a_sale_across_a_restart(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A customer pays a request while the stall's phone is off. With the trigger the stall had left twelve payments
    of a flagged payer unclaimed when she opened it, and in the control two."""
    with running(binary, "p-G s-G p-s x-G x'-G x-s") as mesh:
        payer, stall, cheat, copy, gateway = mesh["p s x x' G"]
        mesh.cut("G-L x'-G x-s s-G p-s")
        sends = [cheat.pay(stall, 1 + index) for index in range(12 if trigger else 2)]
        mesh.heal("x'-G")
        copy.restart()
        copy.ready()
        mesh.cut("x-G x'-G")
        sign(cheat, gateway, 30)
        sign(copy, gateway, 31)
        mesh.heal("x-G x'-G")
        need(lambda: gateway.call(f"accounts/{cheat.address}")["standing"] != "good", "flag")
        mesh.heal("x-s s-G p-s")
        need(lambda: all(stall.entry(send).get("withheld") for send in sends), "withheld payments", 90)
        name = show_request(stall, payer, "rice", 500)
        stall.stop()
        payer.pay(stall, 500, request=name)
        stall.start()
        paid = poll(lambda: till(stall, "rice", 500).get("paid"), bool, 45)
        return paid == 500, f"the till has counted {paid}"


@case
def restored_full_stall_forgets_whose_receive_it_was(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A full stall has served a payment, signs a block after it, and restarts. With the trigger her disk was restored
    in between, so that her wallet log has copied a receive that it did not sign."""
    with running(binary, "p-G fs-G") as mesh:
        payer, stall = mesh["p fs"]
        stall.back_up()
        stall.ready()
        mesh.cut("G-L")
        old = payer.pay(stall, 500)
        stall.advice(old, 150)
        has(stall, GRANT + 500)
        stall.pay(payer, 1)
        stall.restart("old" if trigger else None)
        stall.ready()
        stall.pay(payer, 2)
        stall.restart()
        stall.ready()
        entry = stall.advice(old, 150)
        return (entry["check"] == "maybe-claimed") == trigger, told(entry)


def pay_after_shopping(binary: Path, code: str, purchases: int = 1, restarts: bool = False) -> tuple[bool, str]:
    """A customer who has shopped in town reads a code of a cut-off full stall, and pays by QR code."""
    with running(binary, "p-G fs-G") as mesh:
        payer, stall, gateway = mesh["p fs G"]
        mesh.cut("fs-G")
        need(lambda: stall.call("wallet")["peers"] == 0, "end of the link")
        payer.see_final([payer.pay(gateway, 1 + index) for index in range(purchases)].pop())
        settled(payer)
        mesh.cut("p-G")
        name = payer.ask("request/read", {"text": stall.ask(code)[1]["text"]})[1]["request"]
        payment = sign(payer, stall, 500, name)
        if restarts:
            payer.restart()
            reply = stall.ask("codes", {"frames": payer.ask("wallet/code")[1]["frames"]})[1]["reply"]
            payer.ask("codes", {"frames": reply})
        status, answer = scan(stall, payer, payment)
        return status == 200, f"the payment is signed, and its scan gets {status} {answer.get('detail', '')}"


@case
def full_stall_refuses_a_payment_of_its_printed_code(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger she has read its code for many sales, and in the control its till's."""
    return pay_after_shopping(binary, "request" if trigger else "request?key=rice")


@case
def full_stall_refuses_the_code_of_a_restarted_payer(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger her phone restarts, and catches up by code, before she shows her payment."""
    return pay_after_shopping(binary, "request?key=rice", restarts=trigger)


@case
def full_stall_refuses_the_code_of_a_payer_far_ahead(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger she has made 70 payments in town, and in the control 60."""
    return pay_after_shopping(binary, "request?key=rice", 70 if trigger else 60)


@case
def retry_without_the_pin_leaves_a_lost_note_unsent(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A payer's phone keeps a payment and loses its note, and she repeats the order. With the trigger she has a PIN."""
    with running(binary, "p-G s-G p-s") as mesh:
        payer, stall = mesh["p s"]
        name = show_request(stall, payer, "rice", 500)
        mesh.cut("p-G p-s")
        payment = payer.order(stall, 500, "rice", until=(202,), request=name)[1]["id"]
        if trigger:
            assert payer.ask("wallet/pin", {"pin": PIN}, method="PUT")[0] == 200
        payer.kill()
        (payer.data / f"notes-{payer.address}.log").unlink()
        payer.start()
        mesh.heal()
        payer.ready()
        assert payer.pay(stall, 500, "rice", request=name) == payment
        advice = tills_advice(stall, "rice", 500, 30)
        return advice == "accept", f"the till says {advice}"


if __name__ == "__main__":
    main()
