#!/usr/bin/env python3
"""What distant notaries add to the time from Pay to final, at the peak load. Exits 1 if over 100 ms at the p99.

It runs `kestrel sim` with notaries at no distance and far away, on the same seeds, and prints one line of JSON.
Use a quiet machine: on a busy one, each wake-up of a notary waits for a core.
"""

import argparse
import json
import random
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

MOST_ADDED_MS = 100
SCENARIO = """
seconds = {seconds}
[topology]
phones = 2
gateways = 6
valleys = 1
[links]
village = {{ rate = 1_000_000, delay_ms = 5, loss = 0 }}
uplink = {{ rate = 1_000_000, delay_ms = 5, loss = 0 }}
notary = {{ rate = {rate}, delay_ms = {delay_ms}, loss = 0 }}
[load]
rate = 230
payers = "phones, gateways"
grant = 1_000_000_000
"""


def run(args: argparse.Namespace, round_trip_ms: float, seed: int) -> dict[str, int]:
    """The median and the p99 of one run, in milliseconds. The run checks every promise too."""
    with tempfile.TemporaryDirectory() as folder:
        scenario = Path(folder) / "cost.toml"
        line = {"rate": args.mbit * 125_000, "delay_ms": round_trip_ms / 2}
        scenario.write_text(SCENARIO.format(seconds=args.seconds, **line))
        command = [args.kestrel, "sim", str(scenario), "--seed", str(seed), "--json"]
        printed = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    report = json.loads(printed.splitlines()[-1])
    return {name: round(1000 * report[f"final_{name}_s"]) for name in ("p50", "p99")}


def main() -> int:
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("kestrel")
    cli.add_argument("--runs", type=int, default=3, help="of each kind (default %(default)s)")
    cli.add_argument("--seconds", type=int, default=40, help="of load in each run (default %(default)s)")
    cli.add_argument("--round-trip", type=float, default=20, help="to each notary, in ms (default %(default)s)")
    cli.add_argument("--mbit", type=int, default=100, help="each notary's line (default %(default)s)")
    args = cli.parse_args()

    seeds = [random.randrange(2**32) for _ in range(args.runs)]
    pairs = [(run(args, 0, seed), run(args, args.round_trip, seed)) for seed in seeds]
    added = {name: statistics.median(after[name] - before[name] for before, after in pairs) for name in ("p50", "p99")}
    print(json.dumps({"near_and_far_ms": pairs, "added_ms": added}))
    return int(added["p99"] > MOST_ADDED_MS)


if __name__ == "__main__":
    sys.exit(main())
