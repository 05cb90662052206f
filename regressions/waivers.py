#!/usr/bin/env python3
"""Debts that are waived or inherited."""

import time
from pathlib import Path

from core_cases import back_up, fork_in_town, pay_anew, see_rejected_for_good, tills_advice
from ledger_recovery import close, heir_of, ok
from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import GRANT, has, running, settled
from stall_answers import ask_for


@case
def waived_debt_is_still_collected_after_a_repayment_has_bounced(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A purchase of 30.00 loses to its payer's accidental fork, and she has no money. With the trigger her wallet
    repays it from a customer's provisional payment, which loses too. The stall is still owed 30.00, takes cash, and
    waives the debt. The payer is beside the gateway throughout, and then earns 50.00."""
    with running(binary, "fs-G fp-fs fp-G fc-fp fc-G", grants={"fp": 3000}) as mesh:
        stall, payer, customer, gateway = mesh["fs fp fc G"]
        mesh.cut("fc-fp")
        back_up(customer)
        back_up(payer)
        mesh.cut("fs-G fp-G fc-G")
        sale = payer.pay(stall, 3000)
        has(stall, GRANT + 3000)
        mesh.cut("fp-fs")
        fork_in_town(mesh, payer, 3000)
        mesh.heal("fs-G fp-G")
        see_rejected_for_good(stall, sale)
        need(lambda: payer.call("debts"), "debt")
        if trigger:
            mesh.cut("fp-G")
            mesh.heal("fc-fp")
            customer.pay(payer, 3000)
            repayment = need(lambda: [it for it in payer.call("history")["payments"] if it["repays"]], "repayment")[0]
            mesh.cut("fc-fp")
            fork_in_town(mesh, customer, GRANT)
            mesh.heal("fp-G")
            see_rejected_for_good(gateway, repayment["id"])
        need(lambda: stall.payment(sale).get("owed") == 3000, "debt at the stall")
        status, _ = stall.ask(f"history/{sale}/waive", {})
        assert status in (200, 204), status
        need(lambda: gateway.payment(sale).get("owed") == 0, "anchored waiver")
        time.sleep(20)
        standing = mesh.nodes["L"].call(f"standings/{payer.address}")["standing"]
        due = sum(debt["due"] for debt in payer.call("debts"))
        gateway.see_final(gateway.pay(payer, 5000))
        time.sleep(15)
        settled(payer, stall)
        got, kept = stall.money()["final"] - GRANT, payer.money()["final"]
        return (
            (standing, due, got, kept) == ("good", 0, 0, 5000),
            f"20 s after the waiver is anchored the payer is {standing}, with {due} due; "
            f"of her next 5000 she keeps {kept}, and the stall gets {got}",
        )


@case
def second_heir_repays_a_debt_from_her_own_money(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A trader's purchase of 25.00 bounces, since a customer's payment of 30.00 has lost. His account is closed to a
    light wallet, and the customer's repayment is forwarded there. With the trigger that heir spends it, and does not
    tap the debt. Her phone is lost too, and is closed to a neighbour's full node, which so inherits nothing."""
    with running(binary, "A-G fs-G ft-fs fx-ft fx-G h-G fn-G", grants={"ft": 1, "h": 1}) as mesh:
        stall, trader, customer, heir, neighbour, gateway, agency = mesh["fs ft fx h fn G A"]
        back_up(customer)
        mesh.cut("fs-G fx-G")
        customer.pay(trader, 3000)
        has(trader, 3001)
        purchase = trader.pay(stall, 2501)
        has(stall, GRANT + 2501)
        mesh.cut("fx-ft")
        fork_in_town(mesh, customer, 7)
        mesh.heal("fs-G")
        see_rejected_for_good(gateway, purchase)
        trader.kill()
        close(mesh, trader, heir)
        need(lambda: heir_of(mesh, agency, trader), "closing")
        mesh.heal("fx-G")
        need(lambda: heir.money().get("final") == 3001, "inheritance")
        if trigger:
            gateway.see_final(heir.pay(gateway, 3001))
        heir.kill()
        ok(mesh, "close", heir.address, "--heir", neighbour.address, "--other-household", "--data", agency.data)
        need(lambda: heir_of(mesh, agency, heir), "closing")
        time.sleep(20)
        settled(neighbour)
        history = neighbour.call("history")["payments"]
        repaid = sum(it["amount"] for it in history if it["repays"])
        inherited = neighbour.money()["final"] - GRANT + repaid
        seen = f"the neighbour has inherited {inherited}, and her wallet has repaid {repaid} unasked"
        return repaid <= inherited, seen


@case
def waiver_takes_the_excuse_from_a_later_purchase(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A purchase of 30.00 loses to its payer's accidental fork. She pays cash, and the stall waives it. A week later a
    cheat pays her, and she buys at that stall with his money: for 30.00 again, or in the control for 29.99. His payment
    loses, and he stays away. She then earns 50.00."""
    with running(binary, "fs-G fp-fs fp-G fc-fp fc-G", grants={"fp": 3000}) as mesh:
        stall, payer, cheat, gateway = mesh["fs fp fc G"]
        price = 3000 if trigger else 2999
        mesh.cut("fc-fp")
        back_up(cheat)
        back_up(payer)
        mesh.cut("fs-G fp-G fc-G")
        sale = payer.pay(stall, 3000)
        has(stall, GRANT + 3000)
        mesh.cut("fp-fs")
        fork_in_town(mesh, payer, 3000)
        mesh.heal("fs-G fp-G fp-fs")
        see_rejected_for_good(stall, sale)
        need(lambda: stall.ask(f"history/{sale}/waive", {})[0] in (200, 204), "waiver")
        need(lambda: gateway.call(f"standings/{payer.address}")["standing"] == "good", "good standing")
        need(lambda: payer.call("debts") == [], "end of the debt")

        mesh.pass_hours(24 * 7)
        mesh.cut("fs-G fp-G")
        mesh.heal("fc-fp")
        cheat.pay(payer, price)
        has(payer, price)
        purchase = pay_anew(payer, stall, price)
        has(stall, GRANT + price)
        mesh.cut("fc-fp")
        fork_in_town(mesh, cheat, GRANT)
        mesh.heal("fs-G fp-G")
        see_rejected_for_good(payer, purchase)
        time.sleep(10)
        standing = gateway.call(f"standings/{payer.address}")["standing"]
        due = gateway.payment(purchase)["due"]
        gateway.see_final(gateway.pay(payer, 5000))
        time.sleep(15)
        settled(payer)
        kept = payer.money()["final"]
        return (
            (standing, due, kept) == ("good", 0, 5000),
            f"the cheat's victim is {standing}, with {due} due; of her next 5000 she keeps {kept}",
        )


@case
def waived_purchase_is_left_out_of_the_question(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Two purchases of 30.00 lose to an old disk, on which her client retries the second. Their witness has gone, with
    the tags. With the trigger she pays cash for the first, and the stall waives it. She answers each question
    truthfully: there were two purchases."""
    with running(binary, "fs-G fs-fw fx-fw fx-G") as mesh:
        stall, payer, witness, gateway = mesh["fs fx fw G"]
        back_up(payer)
        mesh.cut("fs-G fx-G")
        oil = payer.pay(stall, 3000, "oil")
        payer.pay(stall, 3000, "rice")
        has(stall, GRANT + 6000)
        witness.kill()
        payer.restart("old")
        mesh.heal("fx-G")
        payer.see_final(payer.pay(stall, 3000, "rice"))
        mesh.heal()
        see_rejected_for_good(stall, oil)
        need(lambda: len(payer.call("debts") or []) == 2, "questions")
        cash = 3000 if trigger else 0
        if trigger:
            need(lambda: stall.ask(f"history/{oil}/waive", {})[0] in (200, 204), "waiver")
            need(lambda: gateway.payment(oil)["owed"] == 0 and len(payer.call("debts")) == 1, "anchored waiver")
        questions = payer.call("debts")
        for question in questions:
            payer.ask(f"debts/{question['id']}/{'pay' if question['paid_alike'] < 2 else 'decline'}", {})
        time.sleep(8)
        settled(payer, stall)
        got = stall.money()["final"] - GRANT
        return (
            got + cash == 6000,
            f"her questions count {[it['paid_alike'] for it in questions]} as paid; "
            f"the stall gets {got}, and {cash} in cash, for purchases of 6000",
        )


@case
def waived_purchase_proves_a_contest_of_a_true_discharge(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Two purchases of 30.00, each with its request, lose to an old disk. There her client retries the rice, and she
    spends the rest. Her wallet rightly discharges the rice. With the trigger the stall takes cash for the oil, and
    waives it. The stall then contests the rice, and the agency rules only if the console says that the notes prove the
    debt."""
    with running(binary, "A-G fs-G fx-fs fx-G", grants={"fx": 6000}) as mesh:
        stall, payer, gateway, agency = mesh["fs fx G A"]
        back_up(payer)
        mesh.cut("fs-G fx-G")
        requests = {key: ask_for(stall, payer, key, 3000) for key in ("oil", "rice")}
        oil, rice = (payer.pay(stall, 3000, key, request=request) for key, request in requests.items())
        assert [tills_advice(stall, key, 3000) for key in requests] == ["accept", "accept"]
        mesh.cut("fx-fs")
        payer.restart("old")
        mesh.heal("fx-G")
        payer.pay(stall, 3000, "rice", request=requests["rice"])
        payer.see_final(payer.pay(gateway, 3000))
        mesh.heal()
        need(lambda: agency.payment(rice).get("repaid") == 3000 and stall.payment(oil)["final"], "discharge")
        cash = 3000 if trigger else 0
        if trigger:
            need(lambda: stall.ask(f"history/{oil}/waive", {})[0] in (200, 204), "waiver")
            need(lambda: agency.payment(oil)["owed"] == 0, "anchored waiver")
        contest = {"contest": need(lambda: stall.call(f"history/{rice}/contest"), "contest")["text"]}
        found = agency.ask("contests/check", contest)[1]
        status, _ = agency.ask("contests", contest)
        gateway.see_final(gateway.pay(payer, 9000))
        time.sleep(15)
        settled(payer, stall)
        got = stall.money()["final"] - GRANT
        return (
            not found["proved"] and got + cash == 6000,
            f"the console counts {found['sales']} sales and {found['payments']} payments, "
            f"and proved is {found['proved']}; the ruling gets {status}; "
            f"the stall gets {got}, and {cash} in cash, for purchases of 6000",
        )


def waive_the_rest(binary: Path, trigger: bool, names: str) -> tuple[bool, str]:
    s, p = names.split()
    with running(binary, f"{s}-G {p}-{s} {p}-G fc-{p} fc-G", grants={p: 3000}) as mesh:
        stall, payer, customer, gateway = mesh[f"{names} fc G"]
        mesh.cut(f"fc-{p}")
        back_up(customer)
        back_up(payer)
        mesh.cut(f"{s}-G {p}-G fc-G")
        sale = payer.pay(stall, 3000)
        has(stall, GRANT + 3000)
        mesh.cut(f"{p}-{s}")
        fork_in_town(mesh, payer, 3000)
        mesh.heal(f"{s}-G {p}-G")
        see_rejected_for_good(stall, sale)
        need(lambda: payer.call("debts"), "debt")
        mesh.cut(f"{s}-G {p}-G")
        mesh.heal(f"fc-{p} {p}-{s}")
        income = customer.pay(payer, 1000)
        need(lambda: stall.entry(sale).get("owed") == 2000, "repayment of a part")
        need(lambda: stall.ask(f"history/{sale}/waive", {})[0] != 503, "answer to the waiver")
        status, answer = stall.ask(f"history/{sale}/waive", {})
        assert status == 200 or answer["code"] == "repayment-not-final", answer
        cash = 2000 if status == 200 else 0
        mesh.cut(f"fc-{p}")
        if trigger:
            fork_in_town(mesh, customer, GRANT)
        mesh.heal(f"{s}-G {p}-G")
        gateway.see_final(income)
        if not trigger:
            need(lambda: stall.ask(f"history/{sale}/waive", {})[0] == 200, "waiver once the repayment is final")
            cash = 2000
        if cash:
            need(lambda: sale not in [debt["id"] for debt in payer.call("debts")], "news of the waiver")
        time.sleep(5)
        gateway.see_final(gateway.pay(payer, 5000))
        poll(lambda: stall.money().get("final"), lambda cents: cents == GRANT + 3000 - cash, 45)
        settled(payer, stall)
        got, standing = stall.money()["final"] - GRANT, gateway.call(f"standings/{payer.address}")["standing"]
        seen = f"the stall gets {got}, and {cash} in cash, for a sale of 3000; she is owed {stall.entry(sale)['owed']}"
        return got + cash == 3000, f"{seen}; the payer keeps {payer.money()['final']}, and is {standing}"


@case
def waiver_of_the_rest_cancels_a_repayment_that_bounces_later(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A purchase of 30.00 loses. In a cut-off village its payer earns 10.00, which her wallet repays. The stall is
    shown 20.00 owed, and takes that in cash if her wallet lets her waive it. With the trigger the income loses, and in
    the control she must be able to waive once it is final. The payer earns 50.00."""
    return waive_the_rest(binary, trigger, "fs fp")


@case
def waiver_of_the_rest_cancels_a_light_wallets_repayment(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same between light wallets."""
    return waive_the_rest(binary, trigger, "s p")


def lose_again(binary: Path, trigger: bool, names: str) -> tuple[bool, str]:
    s, x = names.split()
    with running(binary, f"{s}-G {s}-fw {x}-fw {x}-{s} {x}-G") as mesh:
        stall, payer, witness, gateway = mesh[f"{s} {x} fw G"]
        price = 3000 if trigger else 2999
        back_up(payer)
        mesh.cut(f"{s}-G {x}-G {x}-{s}")
        waived = [payer.pay(stall, cents) for cents in (1000, 3000)]
        has(stall, GRANT + 4000)
        witness.kill()
        fork_in_town(mesh, payer, 7)
        mesh.heal(f"{s}-G")
        for sale in waived:
            see_rejected_for_good(stall, sale)
        need(lambda: all(stall.ask(f"history/{sale}/waive", {})[0] == 200 for sale in waived), "signed waivers")
        time.sleep(10)
        need(lambda: all(gateway.payment(sale).get("owed") == 0 for sale in waived), "waivers")
        settled(stall)
        mesh.heal(f"{x}-G")
        need(lambda: all(payer.entry(sale).get("owed") == 0 for sale in waived), "news of the waivers")
        back_up(payer)

        mesh.pass_hours(24 * 7)
        mesh.cut(f"{s}-G {x}-G")
        mesh.heal(f"{x}-{s}")
        purchase = pay_anew(payer, stall, price)
        need(lambda: stall.entry(purchase), "purchase")
        mesh.cut(f"{x}-{s}")
        fork_in_town(mesh, payer, 8)
        mesh.heal(f"{s}-G {x}-G {x}-{s}")
        see_rejected_for_good(stall, purchase)
        got = poll(lambda: stall.money().get("final", GRANT) - GRANT, lambda cents: cents == price, 60)
        asked = [(it["paid_alike"], it.get("waived_alike")) for it in payer.call("debts")]
        standing = gateway.call(f"standings/{payer.address}")["standing"]
        return got == price, f"the stall gets {got}; the payer is {standing}; her questions have (paid, waived) {asked}"


@case
def last_weeks_waiver_counts_as_paid_since_a_later_purchase(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Purchases of 10.00 and 30.00 lose to an old disk, and are waived for cash. Their witness has gone. A week later a
    purchase of 30.00 loses to another restore, or in the control one of 29.99. Nothing was retried."""
    return lose_again(binary, trigger, "fs fx")


@case
def last_weeks_waiver_stops_a_light_wallets_repayment(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same between light wallets."""
    return lose_again(binary, trigger, "s x")


if __name__ == "__main__":
    main()
