#!/usr/bin/env python3
"""Run every fault test that one machine can, on fresh seeds, and print the table of ../docs/promises.md.

    promises.py KESTREL [--jobs N] [NAME...]

Exits non-zero unless all held. What a failed run printed is kept, and names its record.
"""
import argparse
import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
STORMS = "failover bulk drain far merge wipe whole grants".split()
SCENARIOS = """chaos-far flood gateway-storm walker hasty-lossy hasty hasty-old chaos ledger-disks forgetful higher-hash
lost-sender lost-witness alone steady story""".split()
FIRST_SEEDS = {"seeded": 0}


def command(kestrel, name, seed):
    if name in STORMS:
        return ["bench/storm.py", kestrel, name, "--seed", seed]
    if name == "postgres":
        return ["deploy/postgres/failover.py", kestrel]
    if name in FIRST_SEEDS:
        first = str(FIRST_SEEDS[name] + int(seed) % 10**8)
        return ["cargo", "run", "-qp", "kestrel-seeded", "--", "sweep", "--from", first, "--seeds", "400", "--threads", "4"]
    return [kestrel, "sim", name, "--seed", seed, "--json"]


def saved(text):
    """How many payments a run says were saved."""
    for line in text.splitlines():
        if line.startswith("{"):
            return json.loads(line).get("saved") or ""
    return "".join(re.findall(r"(\d+) payments saved \(", text))


def run(args, folder, name):
    words, began = command(args.kestrel, name, str(random.randrange(2**32))), time.monotonic()
    loopback = "127." + ".".join(str(random.randrange(1, 255)) for _ in range(3))
    with open(output := folder / f"{name}.txt", "w") as file:
        code = subprocess.run(words, cwd=ROOT, env=os.environ | {"KESTREL_LOOPBACK": loopback}, stdout=file, stderr=file).returncode
    result = "held" if not code else "held, but a fault found no moment" if code == 2 and name in STORMS else f"**BROKEN**: {output}"
    shown = " ".join(words).replace(args.kestrel, "kestrel").removesuffix(" --json")
    print(f"| `{shown}` | {saved(output.read_text())} | {time.monotonic() - began:.0f} s | {result} |", flush=True)
    return code


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("kestrel", type=os.path.abspath)
    cli.add_argument("names", nargs="*", metavar="NAME", default=["postgres", *STORMS, *FIRST_SEEDS, *SCENARIOS], help="default: all")
    cli.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 4), help="runs side by side")
    arguments, scratch = cli.parse_intermixed_args(), Path(tempfile.mkdtemp(prefix="kestrel-promises."))
    print("| Command | Payments saved | Took | Result |\n|---|---|---|---|", flush=True)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        codes = list(pool.map(lambda name: run(arguments, scratch, name), arguments.names))
    if any(codes):
        sys.exit(f"{sum(map(bool, codes))} of {len(codes)} runs did not pass: see {scratch}")
    shutil.rmtree(scratch)
