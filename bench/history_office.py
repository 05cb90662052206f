#!/usr/bin/env python3
"""Enrol and erase households at two kiosks while they, the agency and the ledger fail. It judges P188 to P190.

    history_office.py KESTREL SEED SECONDS

Nobody carries a list. A node is killed or paused, or its books go back to an old copy once the other end has all that
clients were told. It prints what it found and a line of JSON, and exits 1 if something was wrong.
"""

import contextlib
import itertools
import json
import random
import shutil
import signal
import sqlite3
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "regressions"))
from rigs.console import call, done
from rigs.programme import Programme
from rigs.waiting import poll

KIOSKS = ("kiosk", "ford")
PATIENCE_S = 180


class Household(NamedTuple):
    kiosk: str
    name: str
    record: bytes  # as its kiosk has encrypted it


class Trial:
    def __init__(self, office: Programme, seed: int) -> None:
        self.office, self.seed, self.numbers = office, seed, itertools.count()
        self.enrolled: dict[str, Household] = {}
        self.asked_to_erase: set[str] = set()
        self.erased: set[str] = set()
        self.counts: Counter[str] = Counter()
        self.found: list[str] = []
        self.is_over, self.enrolling, self.erasing = threading.Event(), threading.Lock(), threading.Lock()

    def repeat(self, step: Callable[[random.Random], None], mean_gap_s: float) -> None:
        rng = random.Random(f"{step.__name__} {self.seed}")
        while not self.is_over.wait(rng.expovariate(1 / mean_gap_s)):
            step(rng)

    def enrol(self, rng: random.Random) -> None:
        kiosk, name = rng.choice(KIOSKS), "".join(rng.choices("bcdfghjklmnpqrstvwxz", k=14))
        self.office.ok("key", "new", "--key", f"{name}.key")
        details = {"name": name, "members": 1, "id_number": str(70_000_000 + next(self.numbers))}
        applicant, address = {"key": self.office.public(name), "household": details}, self.office.address(name)
        with self.enrolling:
            status = call(self.office, "POST enrolments", applicant, kiosk).status
            self.counts[f"enrol {status}"] += 1
            if status == 200:
                self.enrolled[address] = Household(kiosk, name, self.record_of(kiosk, address))

    def record_of(self, kiosk: str, address: str) -> bytes:
        """Read only, or else closing would tidy up a killed kiosk's files."""
        uri = f"file:{self.office.dir / kiosk}/office.sqlite?mode=ro"
        with contextlib.closing(sqlite3.connect(uri, timeout=60, uri=True)) as books:
            [(record,)] = books.execute("SELECT sealed FROM enrolments WHERE address = ?", [address])
        return bytes(record)

    def erase(self, rng: random.Random) -> None:
        if others := sorted(set(self.enrolled.copy()) - self.erased):
            address = rng.choice(others)
            with self.erasing:
                self.asked_to_erase.add(address)
                status = call(self.office, "POST erasures", {"accounts": [address]}).status
                self.counts[f"erase {status}"] += 1
                if status == 200:
                    self.erased.add(address)

    def watch(self, _: random.Random) -> None:
        call(self.office, "POST enrolments/fetch", {})
        call(self.office, "GET kiosks")

    def household(self, address: str) -> Any:
        return self.office.get("agency", f"households/{address}").get("household") or {}

    def complaints(self) -> Iterator[str]:
        done(self.office, "POST enrolments/fetch", {})
        done(self.office, "GET kiosks")
        for address, (_, name, _) in self.enrolled.items():
            known = self.household(address)
            if address in self.erased and (not known.get("erased") or name in json.dumps(known)):
                yield f"P189 an erased household is shown as {known}"
            elif name not in json.dumps(known) and not (known.get("erased") and address in self.asked_to_erase):
                yield f"P188 the agency lacks {address}: {known}"
        if waiting := done(self.office, "GET erasures").json()["kiosks"]:
            yield f"P189 kiosks have yet to confirm: {waiting}"

    def agree(self) -> None:
        self.found += poll(lambda: list(self.complaints()), lambda found: not found, PATIENCE_S)[:3]

    def start(self, name: str) -> None:
        self.office.start(name, uplink=name != "ledger")

    def books(self, name: str) -> list[Path]:
        return list((self.office.dir / name).glob("office.sqlite*"))

    def keep_old_books(self, name: str) -> None:
        shutil.rmtree(old := self.office.dir / f"old-{name}", ignore_errors=True)
        old.mkdir()
        for file in self.books(name):
            shutil.copy(file, old)

    def harm(self, rng: random.Random) -> None:
        name = rng.choice(("agency", "agency", "ledger", *KIOSKS))
        how = rng.choice(("kill", "kill", "kill", "pause", "pause", "old"))
        if how == "pause":
            self.office.processes[name].send_signal(signal.SIGSTOP)
            time.sleep(rng.uniform(0, 8))
            self.office.processes[name].send_signal(signal.SIGCONT)
        elif how == "old" and name == "agency" and (self.office.dir / f"old-{name}").exists():
            with self.enrolling, self.erasing:
                self.agree()
                self.go_back(name)
                self.agree()
        else:
            how = "kill"
            self.office.kill(name)
            if not (self.office.dir / f"old-{name}").exists() and name != "ledger":
                self.keep_old_books(name)
            time.sleep(rng.uniform(0, 3))
            self.start(name)
        self.counts[f"{how} {name}"] += 1

    def go_back(self, name: str) -> None:
        self.office.kill(name)
        for file in self.books(name):
            file.unlink()
        shutil.copytree(self.office.dir / f"old-{name}", self.office.dir / name, dirs_exist_ok=True)
        self.start(name)

    def search_disks(self, when: str) -> None:
        self.office.kill("agency", *KIOSKS)
        for name in ("agency", *KIOSKS):
            disk = b"".join(path.read_bytes() for path in (self.office.dir / name).rglob("*") if path.is_file())
            erased = [self.enrolled[address] for address in self.erased]
            if left := [it.name for it in erased if it.name.encode() in disk.lower() or it.record in disk]:
                self.found.append(f"P189 {when}, the folder of {name} has {len(left)} erased households")
            kept = [it for address, it in self.enrolled.items() if address not in self.asked_to_erase]
            if name == "agency" and not all(it.name.encode() in disk.lower() for it in kept):
                self.found.append(f"P188 {when}, the search misses a household that was not erased")
            self.start(name)

    def check_health(self) -> None:
        def in_touch() -> dict[str, bool]:
            listed = done(self.office, "GET kiosks").json()
            return {it["kiosk"]["address"]: bool(it["contact"] and it["contact"]["in_touch"]) for it in listed}

        for is_up in (True, False):
            wanted = {self.office.address("kiosk"): True, self.office.address("ford"): is_up}
            if (seen := poll(in_touch, wanted.__eq__, 90)) != wanted:
                self.found.append(f"P190 kiosks in touch: {seen}, not {wanted}")
            if is_up:
                self.office.kill("ford")

    def play(self, seconds: float) -> None:
        self.office.kiosk("ford")
        steps = [(self.enrol, 0.3), (self.erase, 1.5), (self.watch, 1), (self.harm, 3)]
        with ThreadPoolExecutor(len(steps)) as pool:
            running = [pool.submit(self.repeat, *step) for step in steps]
            time.sleep(seconds)
            self.is_over.set()
            for work in running:
                work.result()
        self.agree()
        self.search_disks("after the faults")
        for kiosk in KIOSKS:
            if (self.office.dir / f"old-{kiosk}").exists():
                self.go_back(kiosk)
                self.counts[f"old {kiosk}"] += 1
        self.check_health()
        self.start("ford")
        time.sleep(15)  # for its next answer
        self.agree()
        self.search_disks("after the kiosks' old disks")


def main() -> None:
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    with Programme(sys.argv[1]) as office:
        trial = Trial(office, int(sys.argv[2]))
        trial.play(float(sys.argv[3]))
    print(*trial.found, json.dumps(dict(sorted(trial.counts.items()))), sep="\n")
    sys.exit(bool(trial.found))


if __name__ == "__main__":
    main()
