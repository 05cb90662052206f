#!/usr/bin/env python3
"""A household's details are erased, at the agency and at its kiosk."""

import contextlib
import shutil
import sqlite3
from pathlib import Path

from agency_cases import paid_by
from boat_files import cut_off
from books_disks import known_at_agency
from exclusions import decide
from rigs.cases import CASES, case, main
from rigs.console import call, carry_list, done, faults, funded_phones, register
from rigs.programme import NET, Programme
from rigs.waiting import need, poll

CASES.clear()  # those of the files above

DETAILS = {"id_number": "918273645", "phone": "5550100199", "place": "Xanadu"}
SECRETS = [b"zzyzx", *(text.lower().encode() for text in DETAILS.values())]


def traces(office: Programme, name: str, secrets: list[bytes]) -> list[bytes]:
    """Those that a stopped node's folder has, in any capitals."""
    disk = b"".join(path.read_bytes() for path in (office.dir / name).rglob("*") if path.is_file()).lower()
    return [secret for secret in secrets if secret.lower() in disk]


def record_at_kiosk(office: Programme) -> bytes:
    """The encrypted record of its first enrolment."""
    books = sqlite3.connect(office.dir / "kiosk/office.sqlite")
    [(record,)] = books.execute("SELECT sealed FROM enrolments WHERE id = 1")
    books.close()
    return bytes(record)


def unconfirmed(office: Programme) -> int:
    return len(done(office, "GET erasures").json()["kiosks"])


@case
def erased_details_stay_on_the_agencys_disk(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A household that has had a grant is erased. With the trigger an old list is then read, and an old backup is
    restored. It enrols again with a new key, an officer lets it in, and the same programme is paid again."""
    with Programme(binary) as office:
        address = register(office, "Zzyzx", **DETAILS)
        old_list, record = done(office, "POST enrolments/list", at="kiosk").body, record_at_kiosk(office)
        done(office, "POST households", old_list)
        office.grant(["Zzyzx"], programme="May")
        office.ok("backup", "monday", "--data", "agency")
        assert office.run("erase", address, "--data", "agency").returncode == 1, "it needs --yes"
        office.ok("erase", address, "--yes", "--data", "agency")
        if trigger:
            done(office, "POST households", old_list)
            office.ok("restore", "monday", "--data", "agency")
        office.ok("backup", "monday", "--data", "agency")
        waiting = poll(lambda: done(office, "GET kiosks") and unconfirmed(office), lambda count: count == 0)
        office.kill("agency", "kiosk")
        left = traces(office, "agency", SECRETS) + traces(office, "kiosk", [record])

        office.start("agency", uplink=True)
        office.start("kiosk", uplink=True)
        again = register(office, "again", id_number=DETAILS["id_number"])
        known_at_agency(office, "again")
        carry_list(office)
        doubt = done(office, f"GET households/{again}").json()["household"]["doubt"]
        decide(office, "again", True)
        file = f"address,cents\n{again},5000\n"
        held = [faults(office, file, programme) for programme in ("May", "June")]
        office.ok("export", "books", *NET, "--data", "ledger")
        audit = office.run("audit", "books", *NET)
        got = (waiting, left, doubt, held, paid_by(office, "May"), audit.returncode)
        return got == (0, [], "erased", [{2: "paid-twin"}, {}], 5000, 0), f"{got}. {audit.stderr}"


@case
def kiosk_with_no_link_keeps_an_erased_record(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the kiosk is cut off, and boat files take the erasure there and the confirmation back."""
    with Programme(binary) as office:
        address, record = register(office, "Zzyzx", **DETAILS), record_at_kiosk(office)
        known_at_agency(office, "Zzyzx")
        carry_list(office)
        if trigger:
            cut_off(office)
        office.ok("erase", address, "--yes", "--data", "agency")
        if trigger:
            for end in ("kiosk", "agency", "kiosk", "agency"):
                office.ok("boat", "stick", "--data", end)
        waiting = poll(lambda: done(office, "GET kiosks") and unconfirmed(office), lambda count: count == 0)
        office.kill("agency", "kiosk")
        left = traces(office, "agency", SECRETS) + traces(office, "kiosk", [record])
        return (waiting, left) == (0, []), f"{waiting} kiosks have yet to confirm, and the disks have {left}"


@case
def kiosk_on_old_books_keeps_an_erased_record(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The kiosk has confirmed an erasure. The agency restarts, and with the trigger the kiosk has its old books.
    Nobody asks for the lists."""
    with Programme(binary) as office:
        address, record = register(office, "Zzyzx", **DETAILS), record_at_kiosk(office)
        known_at_agency(office, "Zzyzx")
        carry_list(office)
        old = office.dir / "old-books"
        office.stop("kiosk")
        old.mkdir()
        for file in (office.dir / "kiosk").glob("office.sqlite*"):
            shutil.copy(file, old)
        office.start("kiosk", uplink=True)
        office.ok("erase", address, "--yes", "--data", "agency")
        need(lambda: done(office, "GET kiosks") and not unconfirmed(office), "confirmation")
        office.kill("agency", "kiosk")
        if trigger:
            for file in (office.dir / "kiosk").glob("office.sqlite*"):
                file.unlink()
            shutil.copytree(old, office.dir / "kiosk", dirs_exist_ok=True)
        office.start("agency", uplink=True)
        office.start("kiosk", uplink=True)

        def is_kept() -> bool:
            with contextlib.closing(sqlite3.connect(office.dir / "kiosk/office.sqlite", timeout=60)) as books:
                return bool(books.execute("SELECT 1 FROM enrolments WHERE sealed = ?", [record]).fetchall())

        seen = poll(lambda: (is_kept(), unconfirmed(office)), (False, 0).__eq__, 150)
        office.kill("agency", "kiosk")
        left = traces(office, "kiosk", [record])
        return (seen, left) == ((False, 0), []), f"the record is kept, and kiosks have yet to confirm: {seen}"


@case
def erasure_strands_a_stalls_cash(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger a stall has handed money in. It is erased at each step until the bank has paid."""
    with Programme(binary) as office:
        order = {"accounts": [register(office, "Zzyzx", bank="4471100")], "even_if_money_left": True}
        carry_list(office)
        codes = []
        if trigger:
            funded_phones(office, "Zzyzx")
            office.pay("Zzyzx", "agency", 3000)
            need(lambda: done(office, "GET cash-outs").json()["next"]["cents"], "hand-in")
            codes.append(call(office, "POST erasures", order).code())
            [batch] = done(office, "POST cash-outs", done(office, "GET cash-outs").json()["next"]).json()["batches"]
            done(office, f"POST cash-outs/{batch['number']}/file", {})
            codes.append(call(office, "POST erasures", order).code())
            done(office, f"POST cash-outs/{batch['number']}/paid", {})
        done(office, "POST erasures", order)
        office.kill("agency")
        left = traces(office, "agency", [b"zzyzx", b"4471100"])
        return (codes, left) == (["cash-due"] * 2 * trigger, []), f"it gets {codes}, and the disk then has {left}"


if __name__ == "__main__":
    main()
