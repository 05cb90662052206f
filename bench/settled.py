#!/usr/bin/env python3
"""Checks the folders that a run of settle.py has left.

    settled.py KESTREL FOLDER

Every gateway's dump must be the ledger's. That must follow the rule, match the ledger's postings, and hold just the
trace's payments, all settled. People who never paid each other are checked apart, on all cores, each group together
with the agency's chain.
"""

import csv
import gc
import hashlib
import json
import multiprocessing
import os
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import economy
import rig
import rule

# Payer, payee, amount, and whether it was received.
Payment = tuple[int, int, int, int]
# Each group reads the agency's whole chain, so more would gain little.
GROUPS = 12


def export(binary: str, what: str, data: Path) -> Iterator[bytes]:
    with subprocess.Popen([binary, what, "--data", data], stdout=subprocess.PIPE, bufsize=1 << 20) as child:
        yield from child.stdout or ()
    rule.require(child.returncode == 0, f"kestrel {what} failed on {data}")


def fingerprint(binary: str, data: Path) -> int:
    """Of a stopped node's dump, whatever its order."""
    lines = export(binary, "dump", data)
    return sum(int.from_bytes(hashlib.blake2b(line, digest_size=16).digest(), "big") for line in lines)


def traced(trace: Path, *sides: str) -> Iterator[Payment]:
    with open(trace) as file:
        yield from ((int(row[2]), int(row[3]), int(row[4]), int(row[5])) for row in csv.reader(file) if row[1] in sides)


def group(accounts: list[int], payments: list[Payment]) -> dict[int, int]:
    """Puts each account in a group that has everybody whom it has paid, unless it is the agency."""
    parent = {account: account for account in accounts}

    def root(account: int) -> int:
        while parent[account] != account:
            parent[account] = parent[parent[account]]
            account = parent[account]
        return account

    for payer, payee, *_ in payments:
        if payer != economy.AGENCY:
            parent[root(payer)] = root(payee)
    sizes, group_of_root = [0] * GROUPS, {}
    for account, size in Counter(map(root, accounts)).most_common():
        group_of_root[account] = smallest = sizes.index(min(sizes))
        sizes[smallest] += size
    return {account: group_of_root[root(account)] for account in accounts}


def split(binary: str, what: str, data: Path, groups: dict[str, int], agency: str) -> None:
    """Writes each group's lines of the ledger's dump or postings."""
    lines = export(binary, what, data)
    header = next(lines)
    column = header.split(b",").index(b"account")
    with ExitStack() as stack:
        files = [stack.enter_context(open(data.parent / f"{what}-{number}.csv", "wb")) for number in range(GROUPS)]
        targets = {address.encode(): [files[number]] for address, number in groups.items()} | {agency.encode(): files}
        for file in files:
            file.write(header)
        for line in lines:
            for file in targets[line.split(b",", column + 1)[column]]:
                file.write(line)


def check_group(
    folder: Path, number: int, agency: str, members: set[str], paid: list[tuple[str, str, int, int]]
) -> int:
    """Returns the last checkpoint that anchors any of its blocks."""
    gc.disable()
    with open(folder / f"dump-{number}.csv") as dump, open(folder / f"postings-{number}.csv") as postings:
        blocks = rule.read(dump)
        rule.check_postings(blocks, rule.check(blocks), postings)
    rule.require(all(block.anchored and block.verdict == "applied" for block in blocks.values()), "not all settled")
    rule.require({block.account for block in blocks.values()} == members | {agency}, "an account is missing")
    for kind in ("send", "receive"):
        sends = (blocks[block.source or block.id] for block in blocks.values() if block.kind == kind)
        held = Counter((it.account, it.to, it.amount) for it in sends if it.account != agency or it.to in members)
        wanted = Counter(row[:3] for row in paid if kind == "send" or row[3])
        rule.require(held == wanted, f"the {kind} blocks are not the trace's")
    return max(block.anchored for block in blocks.values())


def check(binary: str, folder: Path) -> dict[str, int]:
    """`folder` has the trace, the forged network, and in `run/ended.json` what the run has added."""
    ended, addresses = json.loads((folder / "run/ended.json").read_text()), rig.addresses(folder / "forged")
    ledger, agency = Path(ended["ledger"]), addresses[economy.AGENCY]
    with multiprocessing.get_context("spawn").Pool(os.cpu_count(), maxtasksperchild=1) as pool:
        payments = [*traced(folder / "trace.csv", "all", "whole"), *ended["paid"]]
        groups = group(list(addresses), payments)
        by_address = {addresses[account]: number for account, number in groups.items()}
        postings = pool.apply_async(split, (binary, "postings", ledger, by_address, agency))
        dump = pool.apply_async(split, (binary, "dump", ledger, by_address, agency))
        dumps = [pool.apply_async(fingerprint, (binary, Path(data))) for data in ended["gateways"]]
        paid: list[list[tuple[str, str, int, int]]] = [[] for _ in range(GROUPS)]
        for payer, payee, amount, received in payments:
            paid[groups[payee]].append((addresses[payer], addresses[payee], amount, received))
        dump.get()
        postings.get()
        # Only one process at a time can dump a folder.
        expected = pool.apply_async(fingerprint, (binary, ledger))
        members = [{address for address, its in by_address.items() if its == number} for number in range(GROUPS)]
        work = [(ledger.parent, number, agency, members[number], paid[number]) for number in range(GROUPS)]
        checkpoints = max(pool.starmap(check_group, work, chunksize=1))
        fingerprints = [result.get() for result in dumps] + ended["fingerprints"]
        rule.require(set(fingerprints) == {expected.get()}, "the dumps differ")
    return {"checkpoints": checkpoints, "dumps_checked": 1 + len(fingerprints)}


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    try:
        print(json.dumps(check(sys.argv[1], Path(sys.argv[2]))))
    except rule.Wrong as wrong:
        sys.exit(f"wrong: {wrong}")
