#!/usr/bin/env python3
"""A ledger that is restarted or restored must sign again by itself."""

import shutil

from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import running


@case
def restored_ledger_stops_for_good(binary, trigger):
    """The ledger's machine is lost while a gateway's slow uplink has brought the newest state root, and not yet
    that checkpoint."""
    with running(binary, "a-G") as mesh:
        ledger, a, gateway = mesh["L a G"]
        assert not mesh.run("backup", "backup", "--data", ledger.data).returncode
        ledger.restart()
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
        ledger.start()
        mesh.heal()
        end = poll(lambda: gateway.payment(second).get("final"), bool, 60)
        if not end:
            mesh.pass_hours(48)
            end = poll(lambda: gateway.payment(second).get("final"), bool, 60)
        return (
            end,
            f"with every gateway linked the ledger is {ledger.status()['settlement']}; a new payment is final: {end}",
        )


@case
def ledger_restart_with_one_gateway_away(binary, trigger):
    """A plain restart of the ledger, while one of two gateways has no satellite."""
    with running(binary, "a-G b-G2") as mesh:
        ledger, a, gateway = mesh["L a G"]
        a.see_final(a.pay(gateway, 1))
        mesh.cut("G2-L")
        if trigger:
            ledger.restart()
        payment = a.pay(gateway, 500)
        mesh.pass_hours(72)
        end = poll(lambda: a.payment(payment).get("final"), bool, 60)
        return (
            end,
            f"three days later the ledger is {ledger.status()['settlement']}; "
            f"a payment at the other gateway is final: {end}",
        )


if __name__ == "__main__":
    main()
