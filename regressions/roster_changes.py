#!/usr/bin/env python3
"""The ledger fails just after a change of its notaries."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from ledger_recovery import NET, appoint, new_notaries, notaries_have_all, notarised, ok
from rigs.cases import CASES, case, main
from rigs.waiting import need, poll
from rigs.world import settled

CASES.clear()  # those of `ledger_recovery`


def lists_only(ledger, notaries, seconds):
    """Returns true as soon as the ledger lists just these."""
    wanted, deadline = {it.member.split("@")[0] for it in notaries}, time.monotonic() + seconds
    while {it["address"] for it in (ledger.call("settlement") or {}).get("notaries", [])} != wanted:
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def move_to(mesh, notaries):
    """Appoints these, and returns as soon as the ledger lists no others. Slow lines become fast after a minute."""
    appoint(mesh, [it.member for it in notaries])
    if not lists_only(mesh.nodes["L"], notaries, 60):
        speed_up(notaries)
        assert lists_only(mesh.nodes["L"], notaries, 120), "the change of notaries did not end"


def trade(payer, payee):
    for _ in range(500):
        payer.pay(payee, 1, seconds=60)
        time.sleep(0.02)


def speed_up(notaries):
    for notary in notaries:
        notary.link.rate, notary.link.delay_s = 10**7, 0.001


def signs_again(ledger):
    state = poll(lambda: (ledger.status() or {}).get("settlement"), lambda it: it == "signing", 60)
    return state == "signing", f"the ledger is {state}"


@case
def unlisted_notaries_are_needed_again_after_a_power_cut(binary, trigger):
    """Two notaries are replaced, and stopped once unlisted. The ledger loses power at that moment, or later."""
    with notarised(binary, "F-G", off="F") as mesh:
        (ledger,) = mesh["L"]
        new_notaries(mesh, 2)
        for notary in mesh.witnesses:
            notary.link.delay_s = 0.15
        move_to(mesh, mesh.witnesses[2:])
        time.sleep(0 if trigger else 20)
        for notary in mesh.witnesses:
            notary.link.up = False
        ledger.kill()
        time.sleep(1)
        for notary in mesh.witnesses:
            notary.link.up = True
        for notary in mesh.witnesses[:2]:
            notary.kill()
        ledger.start()
        return signs_again(ledger)


@case
def database_is_lost_before_the_new_notaries_are_filled(binary, trigger):
    """Four newcomers on slow lines take over, while the gateway is cut off. The old ones stop once unlisted."""
    with notarised(binary, "F-G") as mesh:
        payer, gateway, ledger = mesh["F G L"]
        with ThreadPoolExecutor() as pool:
            list(pool.map(trade, [payer, gateway] * 2, [gateway, payer] * 2))
        settled(payer, gateway)
        mesh.cut("G-L")
        newcomers = new_notaries(mesh)
        for notary in newcomers:
            notary.link.rate, notary.link.delay_s = 10_000, 0.1
        move_to(mesh, newcomers)
        for notary in mesh.witnesses[:4]:
            notary.kill()
        if not trigger:
            speed_up(newcomers)
            need(lambda: notaries_have_all(ledger), "whole notaries", 120)
        lacked = [it["missing_entries"] for it in ledger.call("settlement")["notaries"]]
        ledger.kill()
        shutil.rmtree(ledger.data)
        ok(mesh, "create-ledger", *NET, "--data", ledger.data)
        ledger.start()
        speed_up(newcomers)
        is_well, seen = signs_again(ledger)
        return is_well, f"the newcomers lacked {lacked} entries, and {seen}"


if __name__ == "__main__":
    main()
