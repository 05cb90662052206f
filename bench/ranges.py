#!/usr/bin/env python3
"""Time `export`, `audit` and `backup` on consecutive ranges of a forged history, and then on all of it.

    ranges.py KESTREL ACCOUNTS RANGES PAYMENTS_A_RANGE

Everybody gets a grant, which is the first range. Then a few stalls get most of the payments, 500 to a checkpoint.
It prints each command's seconds and peak memory, and exits with 1 if the ranges and the whole export disagree.
"""

import hashlib
import itertools
import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from console import Office

A_CHECKPOINT = 500
NETWORK = ["--network", "network.json"]


def forge(kestrel: str, folder: Path, accounts: int, payments: int) -> None:
    with open(folder.parent / "trace.csv", "w") as trace:
        trace.write("time,side,payer,payee,amount,received\n")
        trace.writelines(f"{who // 10_000},all,0,{who},50000,1\n" for who in range(1, accounts + 1))
        stalls, start = accounts // 40, accounts // 10_000 + 1
        for index in range(payments):
            payer, stall = random.randint(stalls + 1, accounts), int(stalls ** random.random())
            trace.write(f"{start + index // A_CHECKPOINT},all,{payer},{stall},{random.randint(1, 99)},1\n")
    flags = ["--keys", "0", "--certify", "0", "--settled-all"]
    subprocess.run([kestrel, "forge", trace.name, folder, *flags], check=True, stdout=subprocess.DEVNULL)


def run(office: Office, *words: str) -> list[str]:
    """Returns the lines that the command prints."""
    began = time.monotonic()
    with tempfile.TemporaryFile("w+") as said:
        child = subprocess.Popen([office.kestrel, *words], cwd=office.folder, stdout=said)
        _, child.returncode, usage = os.wait4(child.pid, 0)
        seconds, processor = time.monotonic() - began, usage.ru_utime + usage.ru_stime
        print(*words[:2], f"{seconds:.2f} s, {processor:.2f} s of processor, {usage.ru_maxrss // 1024} MB", flush=True)
        if child.returncode:
            sys.exit(f"{words} failed")
        said.seek(0)
        return said.read().splitlines()


def digest(files: list[Path], titles: int) -> bytes:
    rows = hashlib.sha256()
    for path in files:
        with open(path, "rb") as file:
            for row in itertools.islice(file, titles, None):
                rows.update(row)
    return rows.digest()


def measure(office: Office, ranges: int, checkpoints: int) -> bool:
    """Returns whether the ranges and the whole export agree."""
    last = office.ask("console")["checkpoint"]
    ends = [str(last - left * checkpoints) for left in range(ranges, -1, -1)]
    exported: list[str] = []
    audited: list[str] = []
    for end in ends:
        run(office, "export", end, "--through", end, *exported, "--data", "all", *NETWORK)
        by_range = run(office, "audit", end, *audited, *NETWORK)
        run(office, "backup", "saved", "--through", end, *exported, "--data", "ledger")
        exported, audited = ["--after", end], next(line for line in by_range if "--after" in line).split()[-2:]
    run(office, "export", "whole", "--data", "all", *NETWORK)
    whole = run(office, "audit", "whole", *NETWORK)
    run(office, "backup", "saved", "--data", "ledger")
    return by_range[1:9] == whole[1:9] and all(
        digest([office.folder / end / name for end in ends], titles) == digest([office.folder / "whole" / name], titles)
        for name, titles in [("postings.csv", 1), ("payments.csv", 2)]
    )


def main() -> None:
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    kestrel, (accounts, ranges, payments) = str(Path(sys.argv[1]).resolve()), map(int, sys.argv[2:])
    with tempfile.TemporaryDirectory(prefix="kestrel-ranges-") as scratch:
        office = Office(kestrel, Path(scratch) / "net")
        forge(kestrel, office.folder, accounts, ranges * payments)
        try:
            office.start("ledger", "ledger", "ledger", "--listen", office.ledger)
            office.start_agency()
            agree = measure(office, ranges, payments // A_CHECKPOINT)
        finally:
            for node in office.nodes:
                node.kill()
                node.wait()
    print("The ranges and the whole export", "agree." if agree else "DISAGREE.")
    sys.exit(not agree)


if __name__ == "__main__":
    main()
