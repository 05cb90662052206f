#!/usr/bin/env python3
"""The processor time of a start after a power cut, for a certified full node and for a light wallet.

    starts.py OLD NEW --accounts 400000 --payments 2000000 --keep FOLDER

Each account has had a grant, and the payments are settled trade after that, most of it at one account in twenty.
Each program starts in turn, from the same folders, which the first one wrote and was then killed.
A full node is timed until its API answers, and until it has checked its state tree against the ledger's root.
Times are in seconds, one for each run. Prints a line of JSON for each program; exits 1 if a start changes an answer.
"""

import argparse
import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

import rig
import rule

GATEWAY, WALLET = 1, 2
GRANT, RATE, PATIENCE_S = 1_000_000, 230, 1800
ANSWERS = ("blocks", "provisional", "digest", "checkpoint", "state_root", "false_state_root")


def write_trace(path: Path, accounts: int, payments: int) -> None:
    began = int(time.time()) - payments // RATE - 3600
    with open(path, "w") as file:
        file.write("time,side,payer,payee,amount,received\n")
        file.writelines(f"{began},all,0,{account},{GRANT},1\n" for account in range(1, accounts + 1))
        for number in range(payments):
            payer = random.randint(1, accounts)
            payee = random.randrange(20, accounts + 1, 20) if random.random() < 0.7 else random.randint(1, accounts)
            if payer != payee:
                file.write(f"{began + 1 + number // RATE},all,{payer},{payee},{random.randrange(100, 2000)},1\n")


def prepare(binary: str, args: argparse.Namespace, folder: Path) -> None:
    """Leaves the folders `all` and `light`, and the full node's status."""
    trace = folder.with_suffix(".csv")
    write_trace(trace, args.accounts, args.payments)
    rig.forge(binary, trace, folder, [GATEWAY, WALLET], ["--settled-all"], [GATEWAY])
    trace.unlink()
    ledger = rig.Node(binary, folder, folder / "ledger", "ledger", "ledger")
    gateway, wallet = (
        rig.Node(binary, folder, folder / "all", GATEWAY),
        rig.Node(binary, folder, folder / "light", WALLET),
    )
    gateway.flags += ["--ledger", f"{rig.HOST}:{ledger.port}"]
    wallet.flags += ["--light", "--peer", f"{rig.HOST}:{gateway.port}"]
    try:
        for node in ledger, gateway, wallet:
            node.start()
        rig.wait_for(lambda: (gateway.status() or {}).get("state_root"), PATIENCE_S, "state root")
        rig.wait_for(lambda: (wallet.status() or {}).get("may_sign"), PATIENCE_S, "readiness")
        status = gateway.status()
    finally:
        for node in ledger, gateway, wallet:
            node.kill()
    (folder / "status.json").write_text(json.dumps({name: status[name] for name in ANSWERS}))


def processor_s(process: subprocess.Popen[bytes]) -> float:
    """That of all its threads, even those that have ended."""
    return round(time.clock_gettime((~process.pid << 3) | 2), 4)


def start(binary: str, folder: Path, scratch: Path, is_light: bool) -> dict[str, float]:
    data = scratch / "data"
    shutil.rmtree(data, ignore_errors=True)
    shutil.copytree(folder / ("light" if is_light else "all"), data)
    (data / "api-token").unlink()
    node = rig.Node(binary, folder, data, WALLET if is_light else GATEWAY)
    node.keeps_guard = True
    node.flags += ["--light"] if is_light else []
    node.start()
    try:
        rig.wait_for(node.status, PATIENCE_S, "start")
        if is_light:
            return {"light_s": processor_s(node.process)}
        open_s = processor_s(node.process)
        rig.wait_for(lambda: node.status()["certified"], PATIENCE_S, "state tree")
        figures = {"open_s": open_s, "with_tree_s": processor_s(node.process), "heap_mb": round(node.heap_mb())}
        status = node.status()
        before = json.loads((folder / "status.json").read_text())
        rule.require({name: status[name] for name in ANSWERS} == before, f"it was {before}, and is {status}")
        return figures
    finally:
        node.kill()


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("programs", nargs="+")
    cli.add_argument("--accounts", type=int, default=400_000)
    cli.add_argument("--payments", type=int, default=0)
    cli.add_argument("--runs", type=int, default=3)
    cli.add_argument("--keep", type=Path, help="a folder that keeps what is forged, and is used as it is if it exists")
    args = cli.parse_args()
    figures: dict[str, dict[str, Any]] = {program: defaultdict(list) for program in args.programs}
    with tempfile.TemporaryDirectory() as name:
        folder = args.keep or Path(name) / "forged"
        if not folder.exists():
            prepare(args.programs[0], args, folder)
        for _ in range(args.runs):
            for program in args.programs:
                for is_light in False, True:
                    for figure, value in start(program, folder, Path(name), is_light).items():
                        figures[program][figure].append(value)
    for program in args.programs:
        print(json.dumps({"program": program} | figures[program]))


if __name__ == "__main__":
    try:
        main()
    except rule.Wrong as wrong:
        sys.exit(f"wrong: {wrong}")
