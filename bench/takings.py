#!/usr/bin/env python3
"""Time a stall's takings and refunds on a history of so many sales, at 200 a day.

    takings.py KESTREL SALES

It prints the first and the worst later time of each call, on a full node and on a light wallet.
It exits with 1 if a sum is wrong.
"""

import random
import shutil
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import rig
import rule

DAY = 86_400
SALES_A_DAY = 200
STALL, GATEWAY, CUSTOMERS = 1, 2, range(3, 203)
PATIENCE_S = 900


def timed(label: str, calls: list[Callable[[], Any]]) -> list[Any]:
    answers, milliseconds = [], []
    for call in calls:
        began = time.monotonic()
        answers.append(call())
        milliseconds.append(1000 * (time.monotonic() - began))
    print(f"{label}: {milliseconds[0]:.0f} ms, then at worst {max(milliseconds[1:]):.0f} ms", flush=True)
    return answers


def measure(name: str, stall: rig.Node, sales: list[tuple[int, int]], midnight: int) -> None:
    rig.wait_for(lambda: (stall.status() or {}).get("may_sign"), PATIENCE_S, "readiness")
    for days in 7, 31:
        bounds = [midnight - day * DAY for day in range(days, -1, -1)]
        ask = partial(stall.call, f"takings?bounds={','.join(map(str, bounds))}", seconds=PATIENCE_S)
        if name == "light":
            rig.wait_for(lambda: not (stall.call("history") or {}).get("incomplete", True), PATIENCE_S, "history")
        takings = timed(f"{name}, takings of {days} days", [ask] * 4)[-1]
        wanted = [sum(cents for at, cents in sales if start <= at < start + DAY) for start in bounds[:-1]]
        is_right = [period["taken"] for period in takings["periods"]] == wanted
        rule.require(is_right or takings["incomplete"], f"wrong takings: {takings}")
        print(f"  {'right' if is_right else 'too low'}, and called {'in' * takings['incomplete']}complete")
    page = stall.call("history?direction=in&limit=20")["payments"]
    refundable = [sale["id"] for sale in page if sale["refundable"]][:4]
    refunds = [partial(stall.call, f"history/{sale}/refund", {"now": True}) for sale in refundable]
    rule.require(all(timed(f"{name}, refund", list(refunds))), "a refund was refused")
    rule.require(not any(refund() for refund in refunds), "a sale was refunded twice")


def main() -> None:
    binary, count = sys.argv[1], int(sys.argv[2])
    midnight = int(time.time()) // DAY * DAY
    times = range(midnight - count * DAY // SALES_A_DAY, midnight, DAY // SALES_A_DAY)
    sales = [(at, random.randint(1, 500)) for at in times]
    rows = [f"{times[0] - 60},all,0,{account},{500 * count},1" for account in [GATEWAY, *CUSTOMERS]]
    rows += [f"{at},all,{random.choice(CUSTOMERS)},{STALL},{cents},1" for at, cents in sales]
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "trace.csv").write_text("\n".join(["time,side,payer,payee,amount,received", *rows, ""]))
        forged = folder / "forged"
        rig.forge(binary, folder / "trace.csv", forged, [STALL, GATEWAY], ["--settled-all"], [GATEWAY])
        shutil.copytree(forged / "all", folder / "full")
        ledger = rig.Node(binary, forged, forged / "ledger", "ledger", "ledger")
        gateway = rig.Node(binary, forged, forged / "all", GATEWAY)
        gateway.flags += ["--ledger", f"{rig.HOST}:{ledger.port}"]
        stalls = {kind: rig.Node(binary, forged, folder / kind, STALL) for kind in ("full", "light")}
        stalls["light"].flags.append("--light")
        try:
            ledger.start()
            gateway.start()
            for kind, stall in stalls.items():
                stall.flags += ["--peer", f"{rig.HOST}:{gateway.port}"]
                stall.start()
                measure(kind, stall, sales, midnight)
                stall.kill()
        finally:
            for node in ledger, gateway, *stalls.values():
                node.kill()


if __name__ == "__main__":
    main()
