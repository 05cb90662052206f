"""For merges.py: runs merge_phones.py with several numbers of phones at once, and prints the table of their figures."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

import merge_phones
import merge_valleys
from catchment_mesh import Json

# The three full nodes' part of the cores, as so many phones'.
FULL_NODES_WEIGHT = 600
ROWS: dict[str, Callable[[Json], object]] = {
    "Wallets that were not restored in time": lambda run: run["not_joined"],
    "Every fork is known at the bridge": lambda run: run["warned_s"],
    "Every flip is proved at the bridge": lambda run: run["proved_s"],
    "A cheated phone shows its rejection": lambda run: run["phones"]["rejected_s"],
    "Time to agree": lambda run: run["agree_s"],
    "The single checkpoints have come": lambda run: run.get("singles_s"),
    "The whole valley is final, at the bridge": lambda run: run.get("final_s"),
    "The same, on a phone": lambda run: run["phones"]["final_s"],
    "The healthy gateway is behind, at most": lambda run: run["gateway_behind_s"],
    "A sale in the healthy valley is final": lambda run: run["sales"]["healthy"]["final_s"],
    "A stall in the merging valley has its answer": lambda run: run["sales"]["merging"]["told_s"],
    "Its sale is final": lambda run: run["sales"]["merging"]["final_s"],
    "Sales accepted, though known to be spent": lambda run: run["spent_accepted"],
    "Answers checked, and wrong": lambda run: [run["answers"], run["wrong"]],
}


def share_cores(counts: list[int]) -> list[list[int]]:
    cores, weights = sorted(os.sched_getaffinity(0)), [FULL_NODES_WEIGHT + count for count in counts]
    ends = [round(len(cores) * sum(weights[:n]) / sum(weights)) for n in range(len(counts) + 1)]
    return [cores[start:end] or cores for start, end in zip(ends, ends[1:], strict=False)]


def cell(value: object) -> str:
    if isinstance(value, list):
        return " / ".join(map(cell, value))
    return "missed" if value is None else str(value)


def print_table(runs: list[Json]) -> None:
    print("| Seconds; p50 / p90 / p99 / last |", " | ".join(f"{run['wallets']} phones" for run in runs), "|")
    print("|---" * (len(runs) + 1) + "|")
    for name, pick in ROWS.items():
        print(f"| {name} |", " | ".join(cell(pick(run)) for run in runs), "|")
    ratios = [run["agree_s"] and runs[0]["agree_s"] and round(run["agree_s"] / runs[0]["agree_s"], 2) for run in runs]
    print("| Time to agree, against the first column |", " | ".join(map(cell, ratios)), "|")


def start(args: argparse.Namespace, flags: list[str], phones: int, cores: list[int]) -> subprocess.Popen[str]:
    command = ["taskset", "-c", ",".join(map(str, cores)), sys.executable, merge_phones.__file__, *flags]
    command += ["--phones", str(phones), "--seed", str(args.seed), "--keep", str(args.keep)]
    for flag, path in (("--dump", args.dump), ("--logs", args.logs)):
        if path:
            command += [flag, f"{path}.{phones}"]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


def main(flags: list[str]) -> int:
    args = merge_phones.options().parse_args(flags)
    counts = [int(count) for count in (args.phones or f"0,{round(merge_phones.PHONES * args.scale)}").split(",")]
    with tempfile.TemporaryDirectory(prefix="merges-", dir=args.scratch) as scratch:
        args.keep, args.phones = args.keep or Path(scratch) / "forged", max(counts)
        merge_valleys.prepare(args, args.keep)
        children = [start(args, flags, *it) for it in zip(counts, share_cores(counts), strict=True)]
        results = [child.communicate()[0] for child in children]
    print(*results, sep="", end="")
    print_table([json.loads(result) for result in results if result])
    return min((child.returncode for child in children if child.returncode), default=0)
