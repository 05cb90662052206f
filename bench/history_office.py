#!/usr/bin/env python3
"""Enrol and erase households at two kiosks while they, the agency and the ledger fail.

    history_office.py KESTREL SEED SECONDS

Nobody carries a list. A node is killed or paused or loses power, or its books go back to an old copy once the other end
has all that clients were told. The books are backed up meanwhile, and in the end restored. It judges P188 to P190
and P223, prints what it found and a line of JSON, and exits 1 if something was wrong. TMPDIR must be on a tmpfs.
"""

import contextlib
import copy
import http.client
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
import guards
import lost_writes
from rigs import console
from rigs.console import done
from rigs.programme import Programme
from rigs.waiting import poll

KIOSKS = ("kiosk", "ford")
PATIENCE_S = 180


class Household(NamedTuple):
    kiosk: str
    name: str
    record: bytes  # as its kiosk has encrypted it


class Office(Programme):
    """Each node has a disk that can lose its unsynced writes."""

    def __init__(self, binary: str) -> None:
        super().__init__(binary)
        self.disks: dict[str, lost_writes.Disk] = {}

    def start(
        self, name: str, *flags: str, uplink: bool = False, near: str | None = None, answers: str = "status"
    ) -> None:
        if name not in self.disks:
            library, data = self.dir / "lost-writes.so", self.dir / name
            if not library.exists():
                lost_writes.build(self.dir)
            files = [data, self.dir / f"{name}.key*"]
            self.disks[name] = lost_writes.Disk(library, self.binary, self.dir / f"synced-{name}", files)
            self.disks[name].sync_all()
        # Other threads run commands meanwhile, so only a copy of this object names the launcher.
        launching = copy.copy(self)
        launching.binary = str(self.disks[name].launcher)
        Programme.start(launching, name, *flags, uplink=uplink, near=near, answers=answers)

    def get(self, name: str, path: str) -> Any:
        answer = call(self, f"GET {path}", at=name)
        return answer.json() if answer.status == 200 else {}


def call(office: Programme, line: str, body: object = None, at: str = "agency") -> console.Answer:
    """A power cut can take or garble the files that say where a node listens."""
    try:
        return console.call(office, line, body, at)
    except (OSError, ValueError, http.client.HTTPException):
        return console.Answer(0, b"")


class Trial:
    def __init__(self, office: Office, seed: int) -> None:
        self.office, self.seed, self.numbers = office, seed, itertools.count()
        self.enrolled: dict[str, Household] = {}
        self.asked_to_erase: set[str] = set()
        self.erased: set[str] = set()
        self.counts: Counter[str] = Counter()
        self.found: list[str] = []
        # Whom the agency showed, and had erased, before its last backup began.
        self.backed_up: tuple[set[str], set[str]] | None = None
        self.is_over, self.enrolling, self.erasing = threading.Event(), threading.Lock(), threading.Lock()
        self.backing_up = threading.Lock()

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

    def back_up(self, rng: random.Random) -> None:
        """Into a new folder, since books that have gone back rightly do not replace a later backup."""
        erased, recent = self.erased.copy(), list(self.enrolled.copy())[-30:]
        with self.backing_up:
            shown = {address for address in recent if self.household(address)}
            folder = self.office.dir / f"backup-{rng.random()}"
            failed = self.office.run("backup", folder, "--data", "agency").returncode
        self.counts["backup refused" if failed else "backup"] += 1
        if not failed:
            shutil.rmtree(self.office.dir / "backup", ignore_errors=True)
            folder.rename(self.office.dir / "backup")
            self.backed_up = shown, erased

    def check_backup(self) -> None:
        """The books are lost while no kiosk can give them back."""
        if not self.backed_up:
            return self.found.append("P223 no backup was made")
        self.office.kill("agency", *KIOSKS)
        for file in self.books("agency"):
            file.unlink()
        self.office.disks["agency"].sync_all()
        self.start("agency")
        restored = poll(lambda: self.office.run("restore", "backup", "--data", "agency"), lambda it: not it.returncode)
        if restored.returncode:
            return self.found.append(f"P223 the backup cannot be restored: {restored.stderr}")
        shown, erased = self.backed_up
        for address in shown | erased:
            known = done(self.office, f"GET households/{address}").json().get("household") or {}
            is_named = self.enrolled[address].name in json.dumps(known)
            if is_named if address in erased else not is_named and address not in self.asked_to_erase:
                self.found.append(f"P223 the restored books show {address} as {known}")
            self.counts["restored households"] += 1

    def cut_power(self, name: str, rng: random.Random) -> None:
        self.office.processes[name].kill()
        self.office.processes.pop(name).wait()
        with self.enrolling, self.erasing:
            self.counts["files that lost writes"] += self.office.disks[name].cut_power(rng).total()
            erased = self.erased.copy()
        guards.note_stop(self.office.dir / name)
        self.start(name)
        for address in erased if name == "agency" else ():
            if self.enrolled[address].name in json.dumps(self.household(address)):
                self.found.append(f"P189 a power cut has brought back {address}")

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
        how = rng.choice(("kill", "kill", "kill", "power", "power", "power", "pause", "pause", "old"))
        if how == "power":
            self.cut_power(name, rng)
        elif how == "pause":
            self.office.processes[name].send_signal(signal.SIGSTOP)
            time.sleep(rng.uniform(0, 8))
            self.office.processes[name].send_signal(signal.SIGCONT)
        elif how == "old" and name == "agency" and (self.office.dir / f"old-{name}").exists():
            with self.enrolling, self.erasing, self.backing_up:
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
        self.office.disks[name].sync_all()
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
        steps = [(self.enrol, 0.3), (self.erase, 1.5), (self.watch, 1), (self.harm, 3), (self.back_up, 5)]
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
        self.check_backup()


def main() -> None:
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    with Office(sys.argv[1]) as office:
        trial = Trial(office, int(sys.argv[2]))
        trial.play(float(sys.argv[3]))
    print(*trial.found, json.dumps(dict(sorted(trial.counts.items()))), sep="\n")
    sys.exit(bool(trial.found))


if __name__ == "__main__":
    main()
