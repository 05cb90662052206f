#!/usr/bin/env python3
"""A ledger that has lost its database, and a gateway that links late."""

import shutil
import time
from pathlib import Path

from beside_the_ledger import lose_rosters
from ledger_recovery import NET, appoint, new_notaries, notaries_have_all, notarised, ok
from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import settled


@case
def gateway_that_links_late_is_not_asked_for_the_roster(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The ledger's disk and the roster's files are lost, and its notaries run. Both gateways have sound disks, with the
    roster. The second has been cut off for a while, and the first is cut off now. The agency appoints new notaries, and
    starts an empty ledger. The second gateway's uplink returns at once, or with the trigger 15 s after that start."""
    with notarised(binary, "fa-G fb-G2") as mesh:
        payer, gateway, other, lagging, ledger = mesh["fa G fb G2 L"]
        lagging.see_final(other.pay(lagging, 1))
        settled(lagging, gateway)
        assert all((it.data / "roster.log").exists() for it in (gateway, lagging))
        mesh.cut("G2-L")
        payment = payer.pay(gateway, 700)
        gateway.see_final(payment)
        settled(gateway)
        mesh.cut("G-L")
        ledger.kill()
        shutil.rmtree(ledger.data)
        lose_rosters(mesh)
        appoint(mesh, [it.member for it in new_notaries(mesh)])
        ok(mesh, "create-ledger", *NET, "--data", ledger.data)
        time.sleep(15)
        ledger.start()
        time.sleep(15 if trigger else 0)
        mesh.heal("G2-L")
        later = other.pay(lagging, 900)
        poll(lambda: lagging.payment(later).get("final"), bool, 40)
        denial = ledger.ask(f"payments/{payment}")[0]
        mesh.heal("G-L")
        number = poll(lambda: gateway.status()["equivocation"] or ledger.status()["equivocation"], bool, 40)
        return (
            not number and denial != 404,
            f"the ledger answers {denial} for a final payment; the number signed twice is {number}; "
            f"the ledger is {ledger.status()['settlement']}",
        )


@case
def kept_roster_is_not_heard_after_six_seconds(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The ledger loses its database and the roster's files, and starts with four new notaries. Both gateways have
    kept the roster, and the old notaries run. The lagging gateway links 15 s after the start, or in the control at
    once."""
    with notarised(binary, "a-G b-G c-G2 d-G2") as mesh:
        a, b, c, d, ledger, ahead, lagging = mesh["a b c d L G G2"]
        need(lambda: all((it.data / "roster.log").exists() for it in (ahead, lagging)), "roster at the gateways")
        mesh.cut("G2-L")
        first = a.pay(b, 500)
        a.see_final(first)
        need(lambda: notaries_have_all(ledger), "whole notaries")
        ledger.kill()
        mesh.cut("G-L")
        shutil.rmtree(ledger.data)
        for file in ("notaries.json", "keys/0.key.notaries"):
            (mesh.folder / file).unlink()
        appoint(mesh, [notary.member for notary in new_notaries(mesh)])
        ok(mesh, "create-ledger", *NET, "--data", ledger.data)
        lagging.restart()
        mesh.cut("G2-L", up=not trigger)
        ledger.start()
        time.sleep(15)
        mesh.heal("G2-L")
        second = c.pay(d, 7)
        poll(lambda: c.payment(second).get("final"), seconds=60)
        mesh.heal()

        def alarm() -> int | None:
            return (ledger.status() or {}).get("equivocation")

        poll(lambda: alarm() or ahead.payment(second).get("final"), seconds=60)
        state = ledger.status()["settlement"]
        kept = ledger.payment(first).get("final")
        return (
            not alarm(),
            f"the number signed twice: {alarm()}. The ledger is {state}, and has the earlier payment as final: {kept}",
        )


if __name__ == "__main__":
    main()
