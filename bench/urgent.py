#!/usr/bin/env python3
"""How long one urgent message takes to cross the link while a merge fills it.

    urgent.py KESTREL TRACE.csv [--loss FRACTION]

Sides a and b have one phone each. Phone a pays, one payment at a time, and its only witness is across the link. A
crossing lasts from the call until phone b counts one more block, so it includes signing and both syncs. The payer
takes no part in either side's trade, so that no older block has to cross with a payment.
Prints one line of JSON; exits 1 on a wrong answer.
"""
import argparse
import csv
import json
import random
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import rig
import rule
from busy import DELAY_S, quantile


def bystanders(trace):
    """Residents who appear only in the shared history, richest first."""
    balances, busy = {}, {0}
    with open(trace) as file:
        for row in csv.DictReader(file):
            payer, payee, amount = (int(row[key]) for key in ("payer", "payee", "amount"))
            balances[payer], balances[payee] = balances.get(payer, 0) - amount, balances.get(payee, 0) + amount
            busy |= {payer, payee} if row["side"] != "all" else set()
    return sorted(balances.keys() - busy, key=lambda who: -balances[who])


def measure(args, folder):
    *keys, payee = bystanders(args.trace)[:3]
    payment = {"to": rig.forge(args.kestrel, args.trace, folder, keys)[payee], "amount": 1}
    a, b = nodes = [rig.Node(args.kestrel, folder, folder / side, key) for side, key in zip("ab", keys)]
    link = rig.Link(b, 20_000, DELAY_S, args.loss)
    a.flags += ["--peer", link.address]
    crossings, saves = [], []
    try:
        for node in nodes:
            node.start()
        link.up = True
        rig.wait_for(lambda: all((node.status() or {}).get("merge") for node in nodes), 600, "merge")
        rig.wait_for(lambda: (a.call("payments", payment, "first") or {}).get("saved"), 60, "first save")
        with ThreadPoolExecutor() as pool:
            while (view := b.status())["merge"] and view["merge"]["bytes_held"] < 0.9 * view["merge"]["bytes_total"]:
                began, key = time.monotonic(), str(len(saves))
                saved = pool.submit(rig.wait_for, lambda: (a.call("payments", payment, key) or {}).get("saved"), 60, "save")
                while b.status()["blocks"] == view["blocks"] and not saved.done():
                    time.sleep(0.005)
                crossings.append(time.monotonic() - began)
                saved.result()
                saves.append(time.monotonic() - began)
                time.sleep(random.random() / 5)
        rig.wait_for(lambda: rig.agreed(nodes), 3600, "agreement")
    finally:
        for node in nodes:
            node.kill()
    shares = {"p50": 0.5, "p95": 0.95, "max": 1}
    waits = {"crossing_s": crossings, "saved_s": saves}
    return {"paid": len(saves)} | {name: {k: quantile(w, v) for k, v in shares.items()} for name, w in waits.items()}


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("kestrel")
    cli.add_argument("trace")
    cli.add_argument("--loss", type=float, default=0.02)
    with tempfile.TemporaryDirectory() as scratch:
        try:
            print(json.dumps(measure(cli.parse_args(), Path(scratch) / "mesh")))
        except rule.Wrong as wrong:
            sys.exit(f"wrong: {wrong}")
