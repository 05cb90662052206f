#!/usr/bin/env python3
"""The till and the limit beside repayments and old disks."""

from pathlib import Path

from rigs.cases import case, main
from rigs.sales import sell_and_restart, show_request, till, tills_advice
from rigs.waiting import need, poll
from rigs.world import GRANT, Phone, has, running, settled, told


def go_on_after_fork(payer: Phone) -> None:
    """A wallet that has heard of its other phone's block waits for the ledger. Its owner taps "I cannot wait"."""
    need(lambda: (payer.call("wallet") or {}).get("can_overrule"), "news of the fork", 60)
    while not poll(lambda: payer.status()["may_sign"], bool, 5):
        payer.ask("wallet/overrule", {"confirm": True})


def sale_with_a_repaid_part(binary: Path, trigger: bool, s: str) -> tuple[bool, str]:
    with running(binary, f"p-{s} p-G {s}-G p'-G2 m-G") as mesh:
        cheat, copy, friend, stall, gateway, other = mesh[f"p p' m {s} G G2"]
        name = show_request(stall, cheat, "goat", 50_000)
        show_request(stall, friend, "goat", 50_000)
        mesh.cut(f"p-G p-{s}")
        rival = copy.pay(other, 30)
        gateway.see_final(rival)
        copy.see_final(rival)
        mesh.cut("G-L")
        spent = copy.pay(other, GRANT - 30)
        copy.see_final(spent)
        copy.kill()
        if not trigger:
            cheat.order(gateway, 1, until=(202,))
            mesh.heal(f"p-G p-{s}")
            go_on_after_fork(cheat)
        part = cheat.order(stall, 49_999, until=(201, 202), request=name)[1]["id"]
        mesh.heal(f"p-G p-{s}")
        need(lambda: till(stall, "goat", 50_000).get("payments"), "first part")
        if trigger:
            go_on_after_fork(cheat)
        need(lambda: till(stall, "goat", 50_000).get("paid") == 49_999, "first part's money", 60)
        friend.pay(stall, 1, request=name)
        sale = poll(lambda: till(stall, "goat", 50_000), lambda it: it.get("advice") == "accept", 100)
        parts = [(it["amount"], it["stage"], it["advice"], it["payer_standing"]) for it in sale["payments"]]
        gained = stall.money()["shown"] - GRANT
        mesh.heal()
        for payment in [part, *(it["id"] for it in sale["payments"])]:
            stall.see_final(payment)
        return sale["advice"] != "accept", (
            f"with a limit of 10000 the till says {sale['advice']} for {sale['paid']}, from {parts}; "
            f"her balance had risen by {gained}, and in the end by {stall.money()['shown'] - GRANT}"
        )


@case
def till_accepts_a_flagged_payers_provisional_repayment(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall with a limit of 100.00 asks for 500.00 while her gateway is cut off. A flagged cheat pays 499.99 that he
    has spent elsewhere, and his friend 0.01. With the trigger his 499.99 is the repayment of a lost part."""
    return sale_with_a_repaid_part(binary, trigger, "s")


@case
def full_stalls_till_accepts_a_flagged_payers_provisional_repayment(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same, on a full node."""
    return sale_with_a_repaid_part(binary, trigger, "fs")


def limit_after_a_repayment(binary: Path, trigger: bool, s: str) -> tuple[bool, str]:
    with running(binary, f"p-{s} p-G {s}-G p'-G2 m-G m-{s} m'-G2") as mesh:
        cheat, copy, second, seconds_copy, stall, gateway, other = mesh[f"p p' m m' {s} G G2"]
        mesh.cut(f"p-G {s}-G m-{s}")
        gateway.see_final(copy.pay(other, 30))
        mesh.cut("G-L")
        for phone, cents in (copy, GRANT - 30), (seconds_copy, GRANT):
            phone.see_final(phone.pay(other, cents))
            phone.kill()
        first = cheat.pay(stall, 9_000)
        assert stall.advice(first, 150)["advice"] == "accept", stall.entry(first)
        if not trigger:
            cheat.kill()
        mesh.heal(f"p-G {s}-G m-{s}")
        need(lambda: stall.entry(first).get("stage") == "rejected", "rejection")
        if trigger:
            go_on_after_fork(cheat)
            need(lambda: stall.entry(first).get("repaid"), "repayment", 60)
        before = stall.money()
        sale = second.pay(stall, 9_000)
        entry = stall.advice(sale, 150)
        mesh.heal()
        stall.see_final(sale)
        end = poll(stall.money, lambda it: it.get("lost") == 18_000, 20)
        return entry["advice"] != "accept", (
            f"after a lost sale of 9000 her balance has risen by {before['shown'] - GRANT}, and {before['at_risk']} "
            f"counts against her limit of 10000; the next 9000 is {told(entry)}; in the end `lost` is {end['lost']}"
        )


@case
def withheld_repayment_frees_the_limit(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cut-off stall with a limit of 100.00 has lost a sale of 90.00, and a second cheat pays her 90.00. With the
    trigger the first has meanwhile repaid her with money that he has spent elsewhere, and that she does not claim."""
    return limit_after_a_repayment(binary, trigger, "s")


@case
def withheld_repayment_frees_a_full_stalls_limit(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same, on a full node."""
    return limit_after_a_repayment(binary, trigger, "fs")


def limit_on_an_old_disk(binary: Path, trigger: bool, s: str) -> tuple[bool, str]:
    with running(binary, f"p-G {s}-G q-G q-{s}") as mesh:
        second, stall = mesh[f"q {s}"]
        sell_and_restart(mesh, s, 9_000, trigger)
        second.pay(stall, 9_000, request=show_request(stall, second, "second", 9_000))
        advice = tills_advice(stall, "second", 9_000)
        return advice != "accept", f"a second 9000 under a limit of 10000 is {advice}; her money is {stall.money()}"


@case
def guarded_sale_does_not_count_against_the_limit(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall has accepted 90.00, restarts, and is paid another 90.00. With the trigger her data folder is an old one,
    and her guard has given her the first receive back, without its send."""
    return limit_on_an_old_disk(binary, trigger, "s")


@case
def guarded_sale_does_not_count_against_a_full_stalls_limit(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same, on a full node."""
    return limit_on_an_old_disk(binary, trigger, "fs")


@case
def repaid_last_part_leaves_a_paid_sale_refused(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A request for 20.00 is paid by 15.00 that stands, and by 5.00 that loses and is repaid. With the trigger the 5.00
    is the second part, and in the control the first. The till has never said to hand over."""
    with running(binary, "p-s p-G s-G p'-G m-G") as mesh:
        payer, copy, husband, stall, gateway = mesh["p p' m s G"]
        name = show_request(stall, payer, "rice", 2000)
        show_request(stall, husband, "rice", 2000)
        mesh.cut("p-G p-s")
        copy.see_final(copy.pay(gateway, 30))
        copy.kill()
        if trigger:
            stall.see_final(husband.pay(stall, 1500, request=name))
        payer.order(stall, 500, until=(202,), request=name)
        mesh.heal()
        has(stall, GRANT + (2000 if trigger else 500))
        till(stall, "rice", 2000)
        if not trigger:
            husband.pay(stall, 1500, request=name)
        has(stall, GRANT + 2000)
        settled(stall)
        sale = poll(lambda: till(stall, "rice", 2000), lambda it: it.get("advice") == "accept", 20)
        return sale["advice"] == "accept", f"she has 2000, all final; her till says {sale['paid']} and {sale['advice']}"


if __name__ == "__main__":
    main()
