#!/usr/bin/env python3
"""What a guard that is kept must show of an old data folder."""

import time
from pathlib import Path

from rigs.cases import case, main
from rigs.lost_sales import buy, sell_and_restore
from rigs.waiting import poll
from rigs.world import GRANT, Mesh, running


@case
def guard_lets_a_stall_deny_a_batched_sale(binary: Path, trigger: bool) -> tuple[bool, str]:
    """She has been cut off for a day. In the control it is two hours, so she claims the sale at once."""
    with running(binary, "p-s h-s h-p s-G") as mesh:
        stall, sale = mesh.nodes["s"], sell_and_restore(mesh, "s", is_batched=trigger)
        shown, status = poll(stall.money, bool, 5).get("shown"), stall.ask(f"payments/{sale}")[0]
        advice = stall.advice(buy(mesh.nodes["h"], stall, "oil", 9000))["advice"]
        is_right = shown != GRANT and status != 404 and advice != "accept"
        return is_right, f"she is shown {shown}, her sale gets {status}, and a second 90.00 gets {advice}"


def see_final_after_a_backup(mesh: Mesh, meets_walker: bool) -> str:
    """`p` pays, may meet a walker with a newer root, and is backed up. A cut-off kiosk then shows the payment final."""
    payer, payee, walker, kiosk, gateway = mesh["p x w Fk G"]
    payer.keeps_guard = True
    mesh.cut("x-G p-w p-Fk")
    mesh.pass_hours(1)
    payment = payer.pay(payee, 500)
    mesh.cut("p-x")
    mesh.heal("x-G")
    kiosk.see_final(payment)
    mesh.cut("Fk-G")
    walker.see_final(walker.pay(gateway, 1))
    mesh.cut("w-G")
    mesh.pass_hours(1)
    if meets_walker:
        mesh.heal("p-w")
    time.sleep(12)
    mesh.cut("p-w")
    payer.back_up()
    payer.ready()
    mesh.cut("p-n")
    mesh.heal("p-Fk")
    payer.see_final(payment)
    mesh.cut("p-Fk")
    return payment


@case
def guard_misses_finality_that_follows_a_walkers_root(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A light wallet is backed up, sees its payment final at a cut-off kiosk, and is restored with its guard kept.
    With the trigger a stranger from town has passed by before the backup."""
    with running(binary, "p-x x-G w-G p-w p-n Fk-G p-Fk") as mesh:
        payer, payment = mesh.nodes["p"], see_final_after_a_backup(mesh, meets_walker=trigger)
        payer.restart("old")
        mesh.heal("p-n")
        payer.ready()
        status, view = poll(lambda: payer.ask(f"payments/{payment}"), lambda it: it[0] == 200, 15)
        return view.get("final") is not False, f"the payment that was final gets {status}, final {view.get('final')}"


if __name__ == "__main__":
    main()
