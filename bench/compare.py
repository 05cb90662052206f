#!/usr/bin/env python3
"""Time to agree for several programs, in turn. One program's cases are bound by their links, so they go side by side.

    compare.py NAME=BINARY... --on CASE:SCALE... [--seed N] [--repeats N]

Prints CSV, one row a run; `plot.py` draws it. Each repeat has a fresh trace, the same for every program.
To build the programs of the README's table:

    cargo build --release --bins --example negentropy
    git worktree add out/baseline baseline && (cd out/baseline && cargo build --release)
"""
import argparse
import json
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).parent


def tool(name, *words):
    return subprocess.run([sys.executable, HERE / name, *map(str, words)], check=True, stdout=subprocess.PIPE).stdout


def measure(program, case, seed, folder):
    (name, binary), (kind, scale) = program.split("="), case.split(":")
    trace = folder / f"{name}-{kind}-{scale}.csv"
    tool("economy.py", kind, trace, "--scale", scale, "--seed", seed)
    run = json.loads(tool("merge.py", Path(binary).resolve(), trace))
    new = sum(run["verdicts"].values()) - min(run["held_before"])
    print(name, kind, scale, seed, new, run["link_bytes"], run["agree_s"], sep=",", flush=True)


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("programs", nargs="+", metavar="NAME=BINARY")
    cli.add_argument("--on", nargs="+", required=True, metavar="CASE:SCALE")
    cli.add_argument("--seed", type=int, default=random.randrange(10**6))
    cli.add_argument("--repeats", type=int, default=1)
    args = cli.parse_args()
    print("program,case,scale,seed,new_blocks,link_bytes,agree_s", flush=True)
    for seed in range(args.seed, args.seed + args.repeats):
        for program in args.programs:
            with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(len(args.on)) as pool:
                list(pool.map(lambda case: measure(program, case, seed, Path(scratch)), args.on))
