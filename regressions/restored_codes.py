#!/usr/bin/env python3
"""A restored customer pays by QR code."""

from pathlib import Path

from rigs.cases import case, main
from rigs.sales import scan, show_request, sign, tills_advice
from rigs.waiting import need
from rigs.world import running, settled


def buy_by_code(binary: Path, name: str, is_restored: bool) -> tuple[bool, str]:
    """A full stall is cut off. Her customer buys in town, and restarts there, on an empty disk if `is_restored`."""
    with running(binary, f"{name}-G fs-G") as mesh:
        payer, stall, gateway = mesh[f"{name} fs G"]
        mesh.cut("fs-G")
        need(lambda: stall.status()["peers"] == 0, "cut")
        payer.see_final(payer.pay(gateway, 100))
        payer.restart("empty" if is_restored else None)
        payer.ready()
        settled(payer)
        mesh.cut(f"{name}-G")
        need(lambda: payer.status()["peers"] == 0, "cut")
        payment = sign(payer, stall, 400, show_request(stall, payer, "rice", 400))
        scans = [scan(stall, payer, payment)[1].get("code") for _ in range(3)]
        advice = tills_advice(stall, "rice", 400, 5 if all(scans) else 75)
        return advice == "accept", f"it is signed; the scans get {scans}; the till advises {advice}"


@case
def full_stall_refuses_a_restored_light_wallets_code(binary: Path, trigger: bool) -> tuple[bool, str]:
    return buy_by_code(binary, "p", trigger)


@case
def full_stall_refuses_a_restored_full_nodes_code(binary: Path, trigger: bool) -> tuple[bool, str]:
    return buy_by_code(binary, "fp", trigger)


if __name__ == "__main__":
    main()
