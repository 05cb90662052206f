#!/usr/bin/env python3
"""The default guard, after kills, restores and overrules."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import Mesh, Phone, running


def kill_before_the_guard_is_written(mesh: Mesh, payer: Phone, payee: Phone) -> None:
    """A pipe in the guard's place only holds the process at that moment. The guard is then put back untouched."""
    (guard,) = mesh.folder.glob(f"keys/*.guard/guard-{payer.address}")
    aside = guard.rename(mesh.folder / "aside")
    os.mkfifo(guard)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(payer.ask, "payments", {"to": payee.address, "amount": 500}, "rice")
        time.sleep(5)
        payer.kill()
    aside.replace(guard)


@case
def kill_in_mid_payment_leaves_the_guard_behind(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A wallet in a hamlet is killed between the syncs of its wallet log and its guard, or in the control after both.
    Her client retries, and hears "saved". Her data folder is then lost, the guard is not, and she pays in town."""
    with running(binary, "a-G a-w w-G") as mesh:
        payer, witness, gateway = mesh["a w G"]
        payer.keeps_guard = True
        mesh.cut("a-G w-G")
        mesh.pass_hours(1)
        time.sleep(10)
        if trigger:
            kill_before_the_guard_is_written(mesh, payer, witness)
        else:
            payer.pay(witness, 500, "rice")
        payer.restart()
        saved = payer.pay(witness, 500, "rice")
        mesh.cut("a-w")
        payer.restart("empty")
        mesh.heal("a-G")
        status, answer = payer.order(gateway, 7, seconds=60)
        if status == 201:
            payer.see_final(answer["id"])
        mesh.heal()
        end = gateway.see_final(saved)["verdict"]
        return end == "applied", f"her order in town gets {status}, and her saved payment ends {end}"


def restore_behind_finality(mesh: Mesh, has_signed_since: bool) -> str:
    """Returns a payment that `p` has shown as final since its backup. `p` ends beside a phone that knows no better."""
    payer, gateway = mesh["p G"]
    payer.keeps_guard = True
    mesh.cut("p-G fw-G")
    mesh.pass_hours(1)
    payment = payer.pay(mesh.nodes["fw"], 500)
    payer.back_up()
    payer.ready()
    mesh.cut("p-fw")
    mesh.heal("p-G")
    payer.see_final(payment)
    if has_signed_since:
        payer.pay(gateway, 3)
    mesh.cut("p-G")
    payer.restart("old")
    mesh.heal("p-fw")
    return payment


@case
def overruling_the_guards_block_ends_the_wait_for_finality_too(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A restored wallet overrules the wait for `own_blocks`, by name. In the control she has signed nothing since the
    backup, so she has only the other wait."""
    with running(binary, "p-G p-fw fw-G") as mesh:
        payer, payment = mesh.nodes["p"], restore_behind_finality(mesh, has_signed_since=trigger)
        if trigger:
            need(lambda: payer.status()["waits_for"] == "own_blocks", "wait")
            need(lambda: payer.call("wallet/overrule", {"confirm": True, "wait": "own_blocks"}), "overrule")
        payer.ready()
        status, view = poll(lambda: payer.ask(f"payments/{payment}"), lambda it: it[0] == 200, 15)
        return view.get("final") is not False, f"the payment that was final gets {status}, final {view.get('final')}"


@case
def restart_undoes_the_overrule_of_the_guards_checkpoint(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A restored wallet in a cut-off village overrules the wait for its balance, pays, and restarts on the same disk.
    In the control the guard is deleted at that restart."""
    with running(binary, "p-G p-fw fw-G") as mesh:
        payer = mesh.nodes["p"]
        restore_behind_finality(mesh, has_signed_since=False)
        payer.ready()
        mesh.pass_hours(0.05)
        need(lambda: payer.status()["can_overrule"] and payer.overrule(), "overrule")
        need(payer.money, "balance")
        later = payer.pay(mesh.nodes["fw"], 9)
        payer.keeps_guard = trigger
        payer.restart()
        payer.ready()
        mesh.pass_hours(24)
        balance, status = poll(payer.money, bool, 20).get("balance"), payer.ask(f"payments/{later}")[0]
        return balance is not None, f"a day later her balance is {balance}, and her later payment gets {status}"


@case
def wiped_wallet_tells_no_balance_after_overruling_its_guard(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A wallet's last payment reaches nobody, and its data folder is lost. Beside a gateway she overrules the wait for
    that block. With the trigger it is a light wallet."""
    name = "p" if trigger else "fp"
    with running(binary, f"{name}-G") as mesh:
        payer, gateway = mesh[f"{name} G"]
        payer.keeps_guard = True
        payer.see_final(payer.pay(gateway, 5))
        mesh.cut(f"{name}-G")
        payer.order(gateway, 6, until=(202,))
        payer.restart("empty")
        mesh.heal()
        need(lambda: payer.status()["waits_for"] == "own_blocks", "wait")
        need(payer.overrule, "overrule")
        payer.ready()
        balance, status = poll(payer.money, bool, 60).get("balance"), payer.status()
        return (
            balance is not None,
            f"her balance is {balance}; waits_for is {status['waits_for']}, and can_overrule {status['can_overrule']}",
        )


if __name__ == "__main__":
    main()
