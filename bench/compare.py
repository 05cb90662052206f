#!/usr/bin/env python3
"""Time to agree for several programs, in turn. One program's cases are bound by their links, so they go side by side.

    compare.py NAME=BINARY[=MERGE.py]... --on CASE:SCALE... [--seed N] [--repeats N] > RUNS.csv
    compare.py --plot RUNS.csv > PLOT.svg

Prints CSV, one row a run. Each repeat has a fresh trace, the same for every program.
The baseline has an older rule, so only its own merge.py can check it. To build the programs:

    cargo build --release --bins --example negentropy
    git worktree add out/baseline a7adb19c && (cd out/baseline && cargo build --release)
"""
import argparse
import csv
import json
import math
import random
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).parent
WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 720, 400, 70, 110, 20, 50
BLOCK_DECADES, SECOND_DECADES = 7, 3
COLOURS = ["#0b6e4f", "#b3541e", "#3b5ba5", "#666666"]


def tool(name, *words):
    return subprocess.run([sys.executable, HERE / name, *map(str, words)], check=True, stdout=subprocess.PIPE).stdout


def measure(program, case, seed, folder):
    (name, binary, *own_script), (kind, scale) = program.split("="), case.split(":")
    trace = folder / f"{name}-{kind}-{scale}.csv"
    tool("economy.py", kind, trace, "--scale", scale, "--seed", seed)
    script, *flags = [Path(own_script[0]).resolve()] if own_script else ["merge.py", "--agree-only"]
    run = json.loads(tool(script, Path(binary).resolve(), trace, *flags))
    new = sum(run["verdicts"].values()) - min(run["held_before"])
    print(name, kind, scale, seed, new, run["link_bytes"], run["agree_s"], sep=",", flush=True)


def x(blocks):
    return LEFT + math.log10(max(1, blocks)) / BLOCK_DECADES * (WIDTH - LEFT - RIGHT)


def y(seconds):
    return HEIGHT - BOTTOM - math.log10(max(1, seconds)) / SECOND_DECADES * (HEIGHT - TOP - BOTTOM)


def text(at_x, at_y, words, anchor="middle", colour="#222"):
    print(f'<text x="{at_x:.0f}" y="{at_y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>')


def line(points, colour, width=1):
    path = " ".join(f"{a:.0f},{b:.0f}" for a, b in points)
    print(f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="{width}"/>')


def plot(runs_file):
    """Time to agree against the size of the difference. Every run is a dot."""
    programs = defaultdict(lambda: defaultdict(list))
    with open(runs_file) as file:
        for row in csv.DictReader(file):
            programs[row["program"]][row["case"], row["scale"]].append((int(row["new_blocks"]), float(row["agree_s"])))

    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13">')
    print(f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>')
    for blocks in (10**decade for decade in range(BLOCK_DECADES + 1)):
        line([(x(blocks), TOP), (x(blocks), HEIGHT - BOTTOM)], "#ddd")
        text(x(blocks), HEIGHT - BOTTOM + 18, f"{blocks:,}")
    for seconds in (10**decade for decade in range(SECOND_DECADES + 1)):
        line([(LEFT, y(seconds)), (WIDTH - RIGHT, y(seconds))], "#ddd")
        text(LEFT - 8, y(seconds) + 4, f"{seconds:,} s", "end")
    text((LEFT + WIDTH - RIGHT) / 2, HEIGHT - 10, "new blocks on each side")
    for (name, cases), colour in zip(programs.items(), COLOURS):
        middles = sorted(tuple(map(statistics.median, zip(*runs))) for runs in cases.values())
        line([(x(blocks), y(seconds)) for blocks, seconds in middles], colour, 2)
        for blocks, seconds in (run for runs in cases.values() for run in runs):
            print(f'<circle cx="{x(blocks):.0f}" cy="{y(seconds):.0f}" r="3" fill="{colour}"/>')
        text(x(middles[-1][0]) + 8, y(middles[-1][1]) + 4, name, "start", colour)
    print("</svg>")


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("programs", nargs="*", metavar="NAME=BINARY")
    cli.add_argument("--on", nargs="+", metavar="CASE:SCALE")
    cli.add_argument("--seed", type=int, default=random.randrange(10**6))
    cli.add_argument("--repeats", type=int, default=1)
    cli.add_argument("--plot", metavar="RUNS.csv", help="run nothing, and draw these rows")
    args = cli.parse_args()
    if args.plot:
        sys.exit(plot(args.plot))
    if not (args.programs and args.on):
        cli.error("name the programs, and the cases with --on")
    print("program,case,scale,seed,new_blocks,link_bytes,agree_s", flush=True)
    for seed in range(args.seed, args.seed + args.repeats):
        for program in args.programs:
            with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(len(args.on)) as pool:
                list(pool.map(lambda case: measure(program, case, seed, Path(scratch)), args.on))
