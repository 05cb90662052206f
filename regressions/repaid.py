#!/usr/bin/env python3
"""The twins of the cases that demand no fork: the fork happens, and the payee has the money exactly once."""

import time

from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import GRANT, has, running, settled


def end_with(balances):
    """Whether these wallets come to rest with these balances and no debt, and all in good standing with each other."""

    def seen():
        return {node.name: (node.money().get("final"), node.money().get("owed"), standings(node)) for node in balances}

    def standings(owner):
        return {node.ask(f"standings/{owner.address}")[1].get("standing") for node in balances}

    wanted = {node.name: (cents, 0, {"good"}) for node, cents in balances.items()}
    poll(seen, wanted.__eq__, 90)
    time.sleep(8)
    settled(*balances)
    return seen() == wanted, f"final cents, owed cents and standings are {seen()}, where {wanted} is right"


def restored_in_town(binary, trigger, payer_name, stall_name, disk):
    with running(binary, f"{stall_name}-G {payer_name}-{stall_name} {payer_name}-G") as mesh:
        payer, stall, gateway = mesh[f"{payer_name} {stall_name} G"]
        payer.back_up()
        payer.ready()
        mesh.cut(f"{stall_name}-G {payer_name}-G")
        mesh.pass_hours(1)
        first = payer.pay(stall, 3000)
        has(stall, GRANT + 3000)
        mesh.cut(f"{payer_name}-{stall_name}")
        payer.restart(disk if trigger else None)
        mesh.heal(f"{payer_name}-G")
        gateway.see_final(payer.pay(gateway, 7))
        mesh.heal()
        assert (stall.see_final(first)["verdict"] == "lost") == trigger, "the trigger must fork the payer"
        need(lambda: (end := stall.payment(first)) and end["moved"] + end["repaid"] == 3000, "repayment", 90)
        payer.restart(disk if trigger else None)
        return end_with({payer: GRANT - 3007, stall: GRANT + 3000})


@case
def wiped_wallet_repays_its_lost_payment_once(binary, trigger):
    """A light wallet pays in a hamlet, is wiped, and forks in town. Once it has repaid, it is wiped again."""
    return restored_in_town(binary, trigger, "t", "s", "empty")


@case
def old_full_phone_repays_its_lost_payment_once(binary, trigger):
    """The same with full phones and an old disk."""
    return restored_in_town(binary, trigger, "ft", "fs", "old")


@case
def drowned_traveller_repays_though_she_was_only_paid(binary, trigger):
    """She pays in a hamlet, and restores her drowned phone in town. Her claim of a payment forks her."""
    with running(binary, "s-G t-s t-G") as mesh:
        stall, traveller, gateway = mesh["s t G"]
        mesh.cut("s-G t-G")
        mesh.pass_hours(1)
        stall.advice(first := traveller.pay(stall, 3000))
        mesh.cut("t-s")
        traveller.restart("empty" if trigger else None)
        mesh.heal("t-G")
        traveller.ready()
        gateway.pay(traveller, 5000)
        need(lambda: gateway.call(f"accounts/{traveller.address}")["final_balance"] > GRANT, "anchored claim")
        mesh.heal()
        assert (stall.see_final(first)["verdict"] == "lost") == trigger, "the trigger must fork the traveller"
        return end_with({traveller: GRANT + 2000, stall: GRANT + 3000})


@case
def two_phones_with_one_key_pay_each_purchase_once(binary, trigger):
    """The old phone has dried out. Each phone pays a stall that is cut off, and then both stay switched on in town."""
    with running(binary, "x-G x'-G2 a-G b-G2 a-x b-x'") as mesh:
        new, old, a, b = mesh["x x' a b"]
        mesh.cut("x-G x'-G2 a-G b-G2")
        mesh.pass_hours(1)
        new.pay(a, 500)
        if trigger:
            old.pay(b, 700)
        mesh.heal()
        return end_with({new: GRANT - 500 - 700 * trigger, a: GRANT + 500, b: GRANT + 700 * trigger})


@case
def second_purchase_at_one_price_is_repaid_unasked_and_a_retry_is_not(binary, trigger):
    """A wiped wallet's client pays a lost payment's price again: for a new order, or (control) as a retry."""
    with running(binary, "s-G t-s t-G") as mesh:
        payer, stall = mesh["t s"]
        mesh.cut("s-G t-G")
        mesh.pass_hours(1)
        first = payer.pay(stall, 3000, "rice")
        mesh.cut("t-s")
        mesh.pass_hours(3)
        payer.restart("empty")
        mesh.heal("t-G")
        payer.see_final(payer.pay(stall, 3000, "oil" if trigger else "rice"))
        mesh.heal()
        payer.see_final(first)
        paid = 3000 * (1 + trigger)
        return end_with({payer: GRANT - paid, stall: GRANT + paid})


@case
def guarded_wallet_on_an_old_disk_waits_for_its_last_block(binary, trigger):
    """A wallet with --guard pays in a hamlet, and is restored in town."""
    with running(binary, "s-G t-s t-G") as mesh:
        payer, stall, gateway = mesh["t s G"]
        payer.flags += ["--guard", str(mesh.folder / "guard")]
        payer.back_up()
        payer.ready()
        mesh.cut("s-G t-G")
        mesh.pass_hours(1)
        first = payer.pay(stall, 3000)
        mesh.cut("t-s")
        payer.restart("old" if trigger else None)
        mesh.heal("t-G")
        payer.order(gateway, 7, "second", seconds=20)
        mesh.heal()
        ends = [gateway.see_final(payment)["verdict"] for payment in (first, payer.pay(gateway, 7, "second"))]
        return ends == ["applied"] * 2, f"the two payments end {ends}"


if __name__ == "__main__":
    main()
