#!/usr/bin/env python3
"""Merges, side by side and each on its own cores.

    merges.py KESTREL [--scale F] [--phones N,N,...] [merge_phones.py's options]

The main job: `merge_phones.py` with no phones and with 3,000, on one forged economy. Prints the table of their figures.
At full size it needs 32 cores and half an hour, and with --scale 0.05 six cores and about three minutes.

    merges.py KESTREL TRACE.csv FOLDER prepare|run|check [CASE...]

Every case of `merge.py` on one trace, which needs 32 cores. The three steps share the folder. Equal dumps are checked
once. Prints a line for each case.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

import merge_table

BENCH = Path(__file__).parent


class Case(NamedTuple):
    cores: str
    forged: str
    flags: list[str]


CASES = {
    "forged": Case("0-3", "plain", []),
    "relayed": Case("4-7", "plain", ["--relayed"]),
    "gateway": Case("8-11", "anchored", ["--settled-side", "a"]),
    "two-links": Case("12-15", "plain", ["--links", "2"]),
    "stall": Case("16-19", "stall", ["--stall"]),
    "contact": Case("20-21", "plain", ["--contact", "40"]),
    "everyone": Case("22-31", "plain", []),
}
FORGES = {"plain": ["--relayed", "--links", "5"], "anchored": ["--settled-side", "a"], "stall": ["--stall"]}


def commands(args: argparse.Namespace) -> dict[str, list[str | Path]]:
    def merge(forged: str, *flags: str | Path) -> list[str | Path]:
        return [BENCH / "merge.py", args.kestrel, args.trace, "--keep", args.folder / forged, *flags]

    def run(name: str, case: Case) -> list[str | Path]:
        if name == "everyone":
            return [BENCH / "everyone.py", args.kestrel, args.trace, "--forged", args.folder / case.forged]
        return merge(case.forged, *case.flags, "--seed", str(args.seed), "--dump", args.folder / f"{name}.dump")

    cases = {name: CASES[name] for name in args.cases or CASES}
    if args.step == "prepare":
        return {case.forged: merge(case.forged, *FORGES[case.forged], "--prepare") for case in cases.values()}
    if args.step == "run":
        return {name: ["taskset", "-c", case.cores, *run(name, case)] for name, case in cases.items()}
    dumped = [name for name in cases if (args.folder / f"{name}.dump").exists()]
    distinct = {
        "".join(re.findall(r'_dump": "\w+', (args.folder / f"{name}.run").read_text())) or name: name for name in dumped
    }
    return {
        name: merge(cases[name].forged, *cases[name].flags, "--check", args.folder / f"{name}.dump")
        for name in distinct.values()
    }


def summary(log: Path) -> str:
    """The result, without its punctuation. If a case did not agree, its last lines."""
    lines = log.read_text().splitlines()
    results = [line for line in lines if "agree_s" in line or "everyone_s" in line]
    failures = [line for line in lines[-1:] if line not in results]
    text = " ".join(results[-1:] + failures if results else lines[-3:])
    text = re.sub(
        r'"(held_before|start_s|bytes_per_new_block|sound_disputed_percent|doomed)": (\[.*?\]|[\d.]+),? ?', "", text
    )
    return re.sub(r'_s"|[" ]', "", text)


def main(args: argparse.Namespace) -> bool:
    args.folder.mkdir(exist_ok=True)
    began, children = time.monotonic(), {}
    for name, command in commands(args).items():
        with open(args.folder / f"{name}.{args.step}", "w") as log:
            children[name] = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
    for name, child in children.items():
        try:
            child.wait(max(0, began + args.limit - time.monotonic()))
        except subprocess.TimeoutExpired:
            os.killpg(child.pid, signal.SIGKILL)
        print(name, f"rc={child.wait()}", summary(args.folder / f"{name}.{args.step}"), flush=True)
    return not any(child.returncode for child in children.values())


if __name__ == "__main__":
    if len(sys.argv) == 2 and sys.argv[1][0] != "-" or len(sys.argv) > 2 and sys.argv[2].startswith("--"):
        sys.exit(merge_table.main(sys.argv[1:]))
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("kestrel")
    cli.add_argument("trace")
    cli.add_argument("folder", type=Path)
    cli.add_argument("step", choices=["prepare", "run", "check"])
    cli.add_argument("cases", nargs="*", help=f"of {', '.join(CASES)}; all by default")
    cli.add_argument("--seed", type=int, default=0, help="picks the packets that are lost")
    cli.add_argument("--limit", type=float, default=3600, help="end the step after this many seconds")
    sys.exit(not main(cli.parse_args()))
