"""A programme with many accounts, and the calls that pay it a round."""

import contextlib
import csv
import signal
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Self

import notaries
from rigs.console import done
from rigs.programme import Programme
from rigs.waiting import need


class Valley(Programme):
    """A programme that starts with so many enrolled accounts, in `people`. Each has had one cent."""

    def __init__(self, binary: Path | str, size: int) -> None:
        super().__init__(binary)
        self.size = size

    def __enter__(self) -> Self:
        self.scratch = tempfile.TemporaryDirectory(prefix="kestrel-valley-")
        self.dir = Path(self.scratch.name)
        try:
            opens = "".join(f"0,all,0,{who},1,1\n" for who in range(1, self.size + 1))
            (self.dir / "trace.csv").write_text("time,side,payer,payee,amount,received\n" + opens)
            self.ok("forge", "trace.csv", "forged", "--keys", 0, "--certify", 0, "--settled-all")
            places = {"keys/0.key": "agency.key", "keys/ledger.key": "ledger.key", "all": "agency"}
            for old, new in (places | {"ledger": "ledger", "network.json": "network.json"}).items():
                (self.dir / "forged" / old).rename(self.dir / new)
            with open(self.dir / "forged/accounts.csv") as accounts:
                self.people = [row["address"] for row in csv.DictReader(accounts)][1:]
            files = (self.dir / name for name in ("network.json", "agency.key", "notaries.json"))
            self.notaries = notaries.appoint(self.binary, *files)
            for notary in self.notaries:
                notary.start()
            self.start("ledger")
            self.start("agency", uplink=True)
            need(lambda: self.run("mint", 10**11, "--name", "appeal", "--data", "agency").returncode == 0, "mint", 600)
            settle(self)
        except BaseException:
            self.__exit__()
            raise
        return self


@contextlib.contextmanager
def paused(office: Programme, name: str) -> Iterator[None]:
    office.processes[name].send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        office.processes[name].send_signal(signal.SIGCONT)


@contextlib.contextmanager
def slowed(office: Programme, name: str) -> Iterator[None]:
    """It runs for a fifth of the time, so that a round outlasts a checkpoint on a fast machine too."""
    is_over = threading.Event()

    def stutter() -> None:
        while not is_over.is_set():
            with paused(office, name):
                is_over.wait(0.2)
            time.sleep(0.05)

    thread = threading.Thread(target=stutter)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def settle(office: Programme, seconds: float = 600) -> None:
    def is_settled() -> bool:
        status = office.get("agency", "status")
        return status.get("provisional") == 0 and status.get("may_sign")

    need(is_settled, "checkpoint at the agency", seconds)


def known(office: Programme, *names: str) -> None:
    need(lambda: all(office.balance(name, at="agency") is not None for name in names), "accounts at the agency")
    settle(office)


def file_for(addresses: list[str], cents: int = 5000) -> str:
    return "address,cents\n" + "".join(f"{address},{cents}\n" for address in addresses)


def signed_so_far(office: Programme) -> int:
    return sum(it["cents"] for it in done(office, "GET programmes").json()["programmes"]) // 5000
