#!/usr/bin/env python3
"""The agency's console on an old or damaged disk."""

import shutil
import sqlite3
from pathlib import Path

import guards
from agency_cases import close, pay_register
from books_disks import known_at_agency
from decisions import register
from exclusions import status
from rigs.cases import CASES, case, main
from rigs.console import call, done, funded_phones
from rigs.programme import Programme
from rigs.waiting import need, poll
from shared_phones import read_list

CASES.clear()  # those of the files above


def flip(office: Programme, table: str, text: bytes, bit: int) -> None:
    """Flips a bit of the last byte of `text` in that table's page, while the agency is stopped."""
    office.stop("agency")
    path = office.dir / "agency/office.sqlite"
    db = sqlite3.connect(path)
    [(page,)] = db.execute("SELECT rootpage FROM sqlite_schema WHERE name = ?", [table])
    db.close()
    books = bytearray(path.read_bytes())
    books[books.index(text, (page - 1) * 4096, page * 4096) + len(text) - 1] ^= bit
    path.write_bytes(books)
    office.start("agency", uplink=True)
    known_at_agency(office)


def snapshot(office: Programme) -> None:
    office.stop("agency")
    shutil.copytree(office.dir / "agency", office.dir / "copy")
    office.start("agency", uplink=True)
    known_at_agency(office)


def go_back(office: Programme, has_uplink: bool) -> None:
    """Only the data folder goes back. The guard is kept."""
    office.kill("agency")
    shutil.rmtree(office.dir / "agency")
    shutil.move(office.dir / "copy", office.dir / "agency")
    guards._as_stopped.pop(office.dir / "agency")
    guards.note_stop(office.dir / "agency")
    if not has_uplink:
        office.stop("ledger")
    office.start("agency", uplink=True)
    if has_uplink:
        known_at_agency(office)


@case
def bank_file_pays_a_rotten_account_number(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency has entered a stall's bank account. With the trigger one bit of it flips between batch and file."""
    with Programme(binary) as office:
        stall = register(office, "stall")
        read_list(office, "stall")
        done(office, f"PUT households/{stall}", {"name": "stall", "members": 1, "bank": "55501234"})
        funded_phones(office, "stall")
        office.pay("stall", "agency", 3000)
        need(lambda: done(office, "GET cash-outs").json()["next"]["cents"], "hand-in")
        [batch] = done(office, "POST cash-outs", done(office, "GET cash-outs").json()["next"]).json()["batches"]
        flip(office, "corrections", b"55501234", trigger)
        file = poll(
            lambda: call(office, f"POST cash-outs/{batch['number']}/file", {"copy": True}), lambda it: it.status != 503
        )
        accounts = [row["account"] for row in file.rows()] if file.status == 200 else []
        backup = office.run("backup", "daily", "--data", "agency").stderr
        return set(accounts) <= {"55501234"}, f"the file gets {file.status}, and pays {accounts}. {backup}"


@case
def old_disk_clears_a_closed_kiosks_households(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stolen kiosk enrols a ghost and is closed. Its list is read, so the ghost is doubtful, and the books are backed
    up. The agency's disk goes back. The books are restored and, as the command says, the latest lists are read again.
    With the trigger the uplink is down until then."""
    with Programme(binary) as office:
        office.kiosk("stolen")
        known_at_agency(office, "stolen")
        snapshot(office)
        register(office, "ghost", "stolen")
        known_at_agency(office, "ghost")
        latest = done(office, "POST enrolments/list", at="stolen").body
        close(office, "stolen", "kiosk")
        done(office, "POST households", latest)
        assert status(office, "ghost") == "doubtful"
        office.ok("backup", "daily", "--data", "agency")
        go_back(office, has_uplink=not trigger)
        office.ok("restore", "daily", "--data", "agency")
        read, closing = (
            call(office, "POST households", latest),
            call(office, f"GET closings/{office.address('stolen')}"),
        )
        if trigger:
            office.start("ledger")
        known_at_agency(office, "ghost")
        done(office, "POST households", latest)
        register(office, "bilal")
        read_list(office, "bilal")
        paid = pay_register(office, "June")
        seen = f"the list got {read.status}, the closing {closing.status}, and the round paid {paid}"
        return paid == 5000 and closing.status != 404, seen


@case
def old_disk_answers_before_catching_up(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency's disk goes back to before a batch. With the trigger its uplink is down."""
    with Programme(binary) as office:
        register(office, "stall", bank="111")
        read_list(office, "stall")
        funded_phones(office, "stall")
        office.pay("stall", "agency", 3000)
        need(lambda: done(office, "GET cash-outs").json()["next"]["cents"], "hand-in")
        snapshot(office)
        done(office, "POST cash-outs", done(office, "GET cash-outs").json()["next"])
        office.pay("stall", "kiosk", 500)
        known_at_agency(office)
        go_back(office, has_uplink=not trigger)
        cash, balances = (call(office, f"GET {path}") for path in ("cash-outs", "export/balances.csv"))
        if trigger:
            return (cash.status, balances.status) == (503, 503), f"it answers {cash} and {balances}"
        return cash.json()["next"]["cents"] == 0, f"it answers {cash}"


if __name__ == "__main__":
    main()
