#!/usr/bin/env python3
"""What the fixes to a restored stall's advice cost an honest stall."""

import time
from pathlib import Path

from rigs.cases import case, main
from rigs.lost_sales import buy, sell_and_restore, sign_short_payment
from rigs.waiting import need, poll
from rigs.world import GRANT, running, told


def refuse_a_short_payment(binary: Path, name: str, is_slow: bool, settles: bool = False) -> tuple[bool, str]:
    """A cut-off stall that has never lost a disk is told to refuse 150.00, of which 10.00 is funded.
    With `is_slow` the customer's calendar is before her first start.
    With `settles` the rejection then becomes final."""
    with running(binary, f"p-m m-{name} p-G m-G {name}-G p'-G h-G h-{name}", grants={"m": 1000}) as mesh:
        customer, stall, honest = mesh[f"m {name} h"]
        mesh.cut(f"p-G m-G {name}-G h-G m-{name}")
        customer.calendar_s = -3 * 3600 if is_slow else 0
        mesh.pass_hours(1)
        sale = sign_short_payment(mesh, name)
        mesh.cut("G-L")
        mesh.pass_hours(0.1)
        mesh.heal("m-G p-G")
        need(lambda: customer.payment(sale).get("verdict") == "unfunded", "rejection", 60)
        mesh.heal(f"m-{name} {name}-G")
        first = poll(lambda: stall.entry(sale), lambda it: it.get("advice") in ("accept", "refuse"), 60)
        assert first["advice"] == "refuse", told(first)
        need(lambda: stall.entry(sale)["claimed"], "claim", 30)
        assert stall.ask("wallet/limit", {"limit": 10_000}, method="PUT")[0] == 200
        if settles:
            mesh.heal("G-L")
            stall.see_final(sale)
            mesh.cut("G-L")
            mesh.pass_hours(0.1)
        later = stall.advice(honest.pay(stall, 100))
        seen = f"she has saved her limit again, and `lost` is {stall.money()['lost']}"
        return later["advice"] == "accept", f"{seen}; an honest 1.00 gets {told(later)}"


@case
def refused_payment_uses_up_her_limit(binary: Path, trigger: bool) -> tuple[bool, str]:
    return refuse_a_short_payment(binary, "s", is_slow=trigger)


@case
def refused_payment_uses_up_a_full_stalls_limit(binary: Path, trigger: bool) -> tuple[bool, str]:
    return refuse_a_short_payment(binary, "fs", is_slow=trigger)


@case
def refused_payment_uses_up_her_limit_once_it_is_final(binary: Path, trigger: bool) -> tuple[bool, str]:
    return refuse_a_short_payment(binary, "s", is_slow=trigger, settles=True)


@case
def plain_restart_makes_a_refused_payment_a_loss(binary: Path, trigger: bool) -> tuple[bool, str]:
    """She has lost a batched sale, whose payer stays away, and has written it off. Hours later she is told to refuse a
    double spend of 500.00. With the trigger she then restarts on the same disk."""
    with running(binary, "p-fs h-fs h-p fs-G c-G c'-G c-h") as mesh:
        stall, honest, cheat, copy, gateway = mesh["fs h c c' G"]
        mesh.cut("c-h c-G")
        sell_and_restore(mesh, "fs", is_batched=True)
        mesh.pass_hours(0.1)
        need(lambda: (stall.call("wallet") or {}).get("can_overrule"), "offer to overrule")
        assert stall.ask("wallet/overrule", {"confirm": True, "wait": "income"})[0] == 200
        assert stall.ask("wallet/limit", {"limit": 10_000}, method="PUT")[0] == 200
        mesh.pass_hours(2)
        cheat.call("request/read", {"text": stall.call("request?key=oil&amount=50000")["text"]})
        refused = cheat.order(stall, 50_000, until=(201, 202))[1]["id"]
        copy.see_final(copy.pay(gateway, GRANT))
        copy.kill()
        mesh.heal("c-G")
        gateway.see_final(refused)
        mesh.heal("fs-G")
        stall.see_final(refused)
        assert stall.advice(refused)["advice"] == "refuse"
        before = need(stall.money, "balance")["lost"]
        if trigger:
            stall.restart()
            stall.ready()
        mesh.cut("fs-G")
        time.sleep(12)
        mesh.pass_hours(0.2)
        if poll(lambda: stall.call("wallet")["can_overrule"], bool, 5):
            stall.ask("wallet/overrule", {"confirm": True, "wait": "income"})
        later = stall.advice(honest.pay(stall, 100))
        seen = f"`lost` goes from {before} to {stall.money().get('lost')}, and an honest 1.00 gets {told(later)}"
        return later["advice"] == "accept", seen


@case
def lowering_her_limit_turns_risky_into_accept(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Her guard has given back a receive of 90.00. With the trigger she lowers her limit from 100.00 to 95.00."""
    with running(binary, "p-s h-s h-p s-G") as mesh:
        stall, other = mesh["s h"]
        sell_and_restore(mesh, "s", is_batched=False)
        if trigger:
            assert stall.ask("wallet/limit", {"limit": 9500}, method="PUT")[0] == 200
        entry = stall.advice(buy(other, stall, "oil", 9000))
        return entry["advice"] != "accept", f"a second 90.00 gets {told(entry)}"


@case
def sale_of_unknown_size_gives_risky_with_no_reason(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Her guard has given back a receive without its send. In the control she has written that sale off."""
    with running(binary, "p-s h-s h-p s-G") as mesh:
        stall, other = mesh["s h"]
        sell_and_restore(mesh, "s", is_batched=False)
        if not trigger:
            mesh.pass_hours(0.1)
            need(lambda: (stall.call("wallet") or {}).get("can_overrule"), "offer to overrule")
            assert stall.ask("wallet/overrule", {"confirm": True, "wait": "income"})[0] == 200
            assert stall.ask("wallet/limit", {"limit": 10_000}, method="PUT")[0] == 200
        entry = stall.advice(buy(other, stall, "oil", 100))
        assert entry["advice"] == ("risky" if trigger else "accept"), told(entry)
        return entry.get(
            "lacks_a_sale", False
        ) == trigger, f"1.00 gets {told(entry)}, with {entry.get('lacks_a_sale')=}"


if __name__ == "__main__":
    main()
