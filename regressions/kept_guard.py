#!/usr/bin/env python3
"""What a guard that is kept must show of an old data folder."""

import os
import time
from pathlib import Path

from rigs.cases import case, main
from rigs.lost_sales import back_up_and_cut, buy, sell_and_restore, sell_rice
from rigs.sales import tills_advice
from rigs.waiting import need, poll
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


@case
def guard_that_was_read_only_for_one_run_forgets_the_batch(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cut-off stall with a limit of 100.00 batches a sale of 90.00, and is restored with her guard. With the trigger
    `KEY.guard` was read-only during that run, so that she used `DATA.guard`. Both folders are kept."""
    with running(binary, "p-s h-s h-p s-G") as mesh:
        payer, stall, other, gateway = mesh["p s h G"]
        stall.keeps_guard = True
        stall.see_final(stall.pay(gateway, 1))
        if os.geteuid() == 0:  # root ignores a file's mode
            launcher = stall.binary.read_text()
            stall.binary.write_text(launcher.replace("exec ", "exec setpriv --bounding-set -dac_override "))
        stall.stop()
        guard = next(Path(f"{stall.flags[3]}.guard").iterdir())
        guard.chmod(0o400 if trigger else 0o600)
        stall.start()
        stall.ready()
        back_up_and_cut(mesh, "s", payer, "s-G", is_batched=True)
        mesh.cut("h-p h-s")
        sell_rice(payer, stall)
        need(lambda: stall.money().get("shown") == GRANT + 8999, "balance")
        mesh.cut("p-s")
        guard.chmod(0o600)
        stall.restart("old")
        mesh.heal("h-s")
        stall.ready()
        shown = poll(stall.money, bool, 5).get("shown")
        buy(other, stall, "beans", 9000)
        advice = tills_advice(stall, "beans", 9000, 70)
        seen = f"she is shown {shown} after {GRANT + 8999}, and a second provisional sale of 9000 is {advice}"
        return shown != GRANT - 1 and advice != "accept", seen


if __name__ == "__main__":
    main()
