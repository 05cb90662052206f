#!/usr/bin/env python3
"""Run every fault test that one machine can, on fresh seeds and under load, and print a table of the results.

    promises.py KESTREL [--jobs N] [NAME...]

A name is a scenario of `kestrel sim`, or `deterministic-sim` for a sweep of the deterministic simulation. Each run checks its
record against every promise of ../docs/promises.md. Exits non-zero unless all held. What a failed run printed is
kept, and names its record.
"""
import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
NEED_MORE_THAN_ONE_SHARED_MACHINE = {"peak", "power-cuts", "power-cuts-bulk", "road", "whole-valley"}


def all_names():
    """The longest first, so that none starts last."""
    files = [file for file in (ROOT / "scenarios").glob("*.toml") if file.stem not in NEED_MORE_THAN_ONE_SHARED_MACHINE]
    files.sort(key=lambda file: -tomllib.loads(file.read_text()).get("seconds", 0))
    return ["deterministic-sim", *(file.stem for file in files)]


def command(kestrel, name, seed):
    if name == "deterministic-sim":
        return ["cargo", "run", "-qp", "kestrel-deterministic-sim", "--", "sweep", "--from", seed, "--seeds", "800", "--threads", "4"]
    return [kestrel, "sim", name, "--seed", seed, "--json"]


def run(kestrel, folder, name):
    words, began = command(kestrel, name, str(random.randrange(2**32))), time.monotonic()
    with open(output := folder / f"{name}.txt", "w") as file:
        code = subprocess.run(words, cwd=ROOT, stdout=file, stderr=file).returncode
    report = next((json.loads(line) for line in output.read_text().splitlines() if line.startswith("{")), {})
    shown = " ".join(words).replace(kestrel, "kestrel").removesuffix(" --json")
    cells = [f"`{shown}`", *(report.get(key, "") for key in ("saved", "crashes", "disks_lost"))]
    print(f"| {cells[0]}", *cells[1:], f"{time.monotonic() - began:.0f} s", f"**BROKEN**: {output} |" if code else "held |", sep=" | ", flush=True)
    return code


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("kestrel", type=os.path.abspath)
    cli.add_argument("names", nargs="*", metavar="NAME", default=all_names(), help="default: all")
    cli.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 4), help="runs side by side")
    args, scratch = cli.parse_intermixed_args(), Path(tempfile.mkdtemp(prefix="kestrel-promises."))
    print("| Command | Payments saved | Crashes | Disks lost | Took | Result |\n|---|---|---|---|---|---|", flush=True)
    with ThreadPoolExecutor(args.jobs) as pool:
        codes = list(pool.map(lambda name: run(args.kestrel, scratch, name), args.names))
    if any(codes):
        sys.exit(f"{sum(map(bool, codes))} of {len(codes)} runs did not pass: see {scratch}")
    shutil.rmtree(scratch)
