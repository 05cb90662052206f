#!/usr/bin/env python3
"""The whole check from outside: every kind of recorded run, on fresh seeds. It prints a line for each.

    history_all.py KESTREL DIR [--jobs N] [--rounds N] [NAME...]

A run takes about a core and five to ten minutes. DIR must be on a tmpfs. It keeps what each run printed, and the
records of those that found something. The exit status is 1 if any did, though that may be a listed limit.
"""

import argparse
import os
import random
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

POWER = "power,power-after-saved,power-after-served"
VILLAGES = "llGl,llFll,llFll,lflG"
BEHIND = "history_trials.py --stage behind --seconds 270 --rate 2"
POSTGRES = "history_trials.py --stage postgres --mesh lGl,lFlG --seconds 150"

# The longest come first.
RUNS = {
    "behind": f"{BEHIND} --mesh llG,Flfl,lFl --gap 12 --faults {POWER},kill,pause",
    "behind-disks": f"{BEHIND} --mesh lG,FlF,flF --gap 15 --faults old,empty,restart,ledger-power,kill",
    "behind-key": f"{BEHIND} --mesh lG,Flf,lF --gap 15 --faults ledger-key,kill,pause",
    "postgres": f"{POSTGRES} --faults fail-over,second-ledger,ledger-power,kill,old,empty,replay",
    "power": f"history_trials.py --seconds 180 --faults {POWER},ledger-power,kill,pause,cut,village,double-spend",
    "blackout": "history_trials.py --seconds 240 --gap 20 --faults blackout,ledger-power,uplinks",
    "power-merge": f"history_trials.py --seconds 180 --mesh {VILLAGES} --also merge,boat --faults {POWER},ledger-power",
    "till-disks": "history_trials.py --seconds 180 --faults old,empty,after-saved,restart,village,replay,ledger-disk",
    "till-full": "history_trials.py --seconds 150 --faults power,power-after-served --also full-disk",
    "default": "history.py --seconds 150 --rate 4 --gap 2.5 --mesh lllGll,llfll,llFll,llFlG",
    "crowd": "history.py --seconds 200 --rate 4 --gap 2 --mesh lGl,llFll,lllFll,lGl --cheats 0"
    " --faults old,empty,after-saved --also power-cut",
    "merge": f"history.py --seconds 180 --rate 4 --gap 3 --mesh {VILLAGES} --faults old,empty,kill --also merge,boat",
    "ledger": "history.py --seconds 180 --rate 4 --gap 3 --mesh llGl,llFl,lflG --faults kill,replay,ledger-kill,"
    "ledger-restore --also notary,two-notaries,ledger-key,ledger-snapshot",
    "damage": "history.py --seconds 180 --rate 4 --gap 2.5 --mesh llGf,lfFl,fflG --faults kill,restart,flap"
    " --also damage,role,full-disk,needless-overrule",
    "walker": "history.py --seconds 180 --rate 3 --gap 5 --mesh llGl,llll,lFll --faults kill,pause --also walker",
    "stalls": "history_stalls.py --seconds 180",
    "last-day": "history_stalls.py --seconds 180 --days-pass",
    "office": "history_office.py 240",
}
# Each of these must find something: syncs do nothing for the files whose paths have that text.
SHORT = "history_trials.py --seconds 60 --gap 2 --cheats 0 --mesh lGl,lFl --faults"
CONTROLS = {
    "no-wallet-sync": ("/wallet-kes", f"{SHORT} {POWER}"),
    "no-block-sync": ("/blocks.log", f"{SHORT} {POWER}"),
    "no-light-sync": ("/light-kes", f"{SHORT} {POWER}"),
    "no-notes-sync": ("/notes-kes", f"{SHORT} {POWER}"),
    "no-books-sync": ("/office.sqlite", "history_office.py 60"),
}


def command(line: str, kestrel: Path, record: Path, seed: int) -> list[str]:
    script, *flags = line.split()
    words = [kestrel, seed] if script == "history_office.py" else ["run", kestrel, record, "--seed", seed]
    return [sys.executable, "-B", str(Path(__file__).with_name(script)), *map(str, words), *flags]


def run(name: str, kestrel: Path, folder: Path) -> bool:
    seed = random.SystemRandom().randrange(10**6)
    record, output = folder / f"{name}-{seed}", folder / f"{name}-{seed}.txt"
    variables, line = os.environ | {"TMPDIR": str(folder)}, RUNS.get(name, "")
    if name in CONTROLS:
        variables["NEVER_SYNCED"], line = CONTROLS[name]
    with output.open("w") as file:
        words = command(line, kestrel, record, seed)
        failed = subprocess.run(words, env=variables, stdin=subprocess.DEVNULL, stdout=file, stderr=file).returncode
    if not failed or name in CONTROLS:
        shutil.rmtree(record, ignore_errors=True)
    promises = " ".join(sorted(set(re.findall(r"^P\d+", output.read_text(), re.MULTILINE))))
    if name in CONTROLS:
        print(name, seed, f"caught as {promises}" if promises else f"MISSED: {output}", flush=True)
        return bool(promises)
    print(name, seed, f"BROKE {promises or 'its rig'}: {output}" if failed else "held", flush=True)
    return not failed


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    names = [*RUNS, *CONTROLS]
    cli.add_argument("kestrel", type=Path)
    cli.add_argument("dir", type=Path)
    cli.add_argument("names", nargs="*", metavar="NAME", default=names, help=f"default: {' '.join(names)}")
    cli.add_argument("--jobs", type=int, default=8, help="runs side by side")
    cli.add_argument("--rounds", type=int, default=1)
    args = cli.parse_intermixed_args()
    args.dir.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(args.jobs) as pool:
        held = list(pool.map(lambda name: run(name, args.kestrel, args.dir.resolve()), args.names * args.rounds))
    sys.exit(not all(held))


if __name__ == "__main__":
    main()
