#!/usr/bin/env python3
"""A ledger that is restarted or restored must sign again by itself."""

import shutil
import time

from rigs.cases import case, main
from rigs.programme import Programme
from rigs.waiting import need, poll
from rigs.world import running

# isort: split
# This is in bench/, which importing the rigs puts on the path.
import notaries

FINAL_WITHIN_S = 15


def settles_in_time(is_final, started):
    """Whether a new payment is final soon enough after the ledger's start, and a line that says when."""
    if not poll(is_final, bool, 60):
        return False, "a new payment is not final a minute after the ledger's start"
    seconds = time.monotonic() - started
    return seconds <= FINAL_WITHIN_S, f"a new payment is final {seconds:.1f} s after the ledger's start"


@case
def restored_ledger_stops_for_good(binary, trigger):
    """The ledger's machine is lost while a gateway's slow uplink has brought the newest state root, and not yet
    that checkpoint."""
    with running(binary, "a-G") as mesh:
        ledger, a, gateway = mesh["L a G"]
        assert not mesh.run("backup", "backup", "--data", ledger.data).returncode
        with notaries.away(mesh.folder):
            first = gateway.pay(a, 500)
            need(lambda: ledger.payment(first), "upload")
            mesh.cut("G-L")
        ledger.see_final(first)
        need(lambda: gateway.status()["peers"] == 1, "cut")
        mesh.links["G", "L"].delay_s, last = 0.6, ledger.status()["checkpoint"]
        mesh.heal()
        need(lambda: gateway.status()["state_root" if trigger else "checkpoint"] == last, "news")
        mesh.cut("G-L")
        ledger.kill()
        assert (gateway.status()["checkpoint"] < last) == trigger, "the checkpoint came too soon"
        shutil.rmtree(ledger.data)
        assert not mesh.run("restore", "backup", "--data", ledger.data, "--no-new-gateways").returncode
        second = gateway.pay(a, 7)
        started = time.monotonic()
        ledger.start()
        mesh.heal()
        outcome = settles_in_time(lambda: gateway.payment(second).get("final"), started)
        status = gateway.status()
        if status["equivocation"] or status["false_state_root"]:
            return False, "the restored ledger has contradicted what it had released"
        return outcome


@case
def ledger_restart_with_one_gateway_away(binary, trigger):
    """A plain restart of the ledger, while one of two gateways has no satellite."""
    with running(binary, "a-G b-G2") as mesh:
        ledger, a, gateway = mesh["L a G"]
        a.see_final(a.pay(gateway, 1))
        mesh.cut("G2-L")
        started = time.monotonic()
        if trigger:
            ledger.restart()
        payment = a.pay(gateway, 500)
        return settles_in_time(lambda: a.payment(payment).get("final"), started)


@case
def ledger_reboot_with_ten_of_sixty_kiosks_away(binary, trigger):
    """A clean reboot of a ledger that was set up as the operator's guide says."""
    with Programme(binary) as programme:
        kiosks = ["kiosk"] + [f"kiosk{number}" for number in range(2, 61)]
        for name in kiosks[1:]:
            programme.kiosk(name)
        for name in ("payer", "stall"):
            programme.enrol(name)
            programme.start(name, "--light", near="kiosk")
        programme.grant(["payer"])
        first = programme.pay("payer", "stall", 100)
        need(lambda: programme.get("payer", f"payments/{first}").get("final"), "final payment")
        need(lambda: sum(it["linked"] for it in programme.get("ledger", "console")["gateways"]) == 61, "61 uplinks")
        time.sleep(5)
        programme.stop(*kiosks[50:])
        if trigger:
            programme.stop("ledger")
        started = time.monotonic()
        if trigger:
            programme.start("ledger")
        payment = programme.pay("payer", "stall", 200)
        return settles_in_time(lambda: programme.get("payer", f"payments/{payment}").get("final"), started)


if __name__ == "__main__":
    main()
