#!/usr/bin/env python3
"""The books after lost, old and rotten disks, killed backups, currencies in files of grants, and the agency's PIN."""

import itertools
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rigs.cases import case, main
from rigs.console import call, carry_list, done, register
from rigs.programme import NET, Programme
from rigs.waiting import need

PIN = "2468"
PASSWORD = {"password": "a long password"}


def known_at_agency(office: Programme, *names: str) -> None:
    need(lambda: all(office.balance(name, at="agency") is not None for name in names), "accounts at the agency")
    need(lambda: office.get("agency", "status").get("provisional") == 0, "checkpoint at the agency")
    need(lambda: office.get("agency", "status").get("may_sign"), "readiness of the agency")


def paid_by(office: Programme, programme: str) -> int:
    return sum(it["cents"] for it in done(office, "GET programmes").json()["programmes"] if it["name"] == programme)


def copy_disk(office: Programme, name: str, source: str, target: str, uplink: bool = True) -> None:
    office.stop(name)
    shutil.rmtree(office.dir / target, ignore_errors=True)
    shutil.copytree(office.dir / source, office.dir / target)
    office.start(name, uplink=uplink)


@case
def daily_backup_of_an_old_disk_erases_decisions_and_corrections(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A household is excluded, a bank account is corrected, and the books are backed up. The agency's disk then goes
    back, and the books are restored. With the trigger the daily backup runs before the restore."""
    with Programme(binary) as office:
        fraud, stall = register(office, "fraud"), register(office, "stall", bank="111")
        carry_list(office)
        known_at_agency(office, "fraud", "stall")
        copy_disk(office, "agency", "agency", "snapshot")
        done(office, f"POST households/{fraud}/decision", {"pay": False})
        details = done(office, f"GET households/{stall}").json()["household"]["details"]
        done(office, f"PUT households/{stall}", details | {"bank": "999"})
        office.ok("backup", "daily", "--data", "agency")
        copy_disk(office, "agency", "snapshot", "agency")
        said = office.run("backup", "daily", "--data", "agency").returncode if trigger else None
        office.ok("restore", "daily", "--data", "agency")
        known_at_agency(office, "fraud", "stall")
        office.grants(done(office, "GET export/grants.csv?each=5000").body, "May food", "--pay").check_returncode()
        bank = done(office, f"GET households/{stall}").json()["household"]["details"]["bank"]
        paid = paid_by(office, "May food")
        return (bank, paid) == ("999", 5000), f"the backup ended with {said}; bank account {bank}, {paid} cents paid"


@case
def daily_backup_copies_rotten_books_over_the_last_good_copy(binary: Path, trigger: bool) -> tuple[bool, str]:
    """One bit of a household's name flips, and the console says that the books are damaged. They are restored.
    With the trigger the daily backup runs before that."""
    with Programme(binary) as office:
        register(office, "Zubaida")
        carry_list(office)
        back_up_and_rot(office)
        assert call(office, "GET households").code() == "books-damaged"
        said = office.run("backup", "daily", "--data", "agency").returncode if trigger else None
        office.ok("restore", "daily", "--data", "agency")
        after = call(office, "GET households")
        return after.status == 200, f"the backup ended with {said}; after the restore: {after.status} {after.code()}"


@case
def rotten_backup_of_the_books_stops_later_backups(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger one bit of yesterday's backup flips. Today's must be made, and the rotten file must be kept."""
    with Programme(binary) as office:
        register(office, "amal")
        carry_list(office)
        office.ok("backup", "daily", "--data", "agency")
        path = office.dir / "daily/books.backup"
        earlier = bytearray(path.read_bytes())
        earlier[500] ^= trigger
        path.write_bytes(earlier)
        results = [office.run(command, "daily", "--data", "agency") for command in ("backup", "restore")]
        kept = [file.read_bytes() for file in path.parent.glob("unreadable-*.backup")]
        is_well = not any(it.returncode for it in results) and kept == [bytes(earlier)] * trigger
        return is_well, f"{len(kept)} are set aside. {' '.join(it.stderr for it in results)}"


def back_up_and_rot(office: Programme, text: bytes = b"Zubaida") -> None:
    office.ok("backup", "daily", "--data", "agency")
    office.stop("agency")
    path = office.dir / "agency/office.sqlite"
    # In every copy, so that it is the one that a page reads, and no index shows it.
    path.write_bytes(path.read_bytes().replace(text, bytes([text[0] ^ 0x80]) + text[1:]))
    office.start("agency", uplink=True)


@case
def books_with_staff_are_called_damaged_and_cannot_be_restored(binary: Path, trigger: bool) -> tuple[bool, str]:
    """One bit flips: with the trigger in a household's name, and in the control in a password's hash."""
    with Programme(binary) as office:
        register(office, "Zubaida")
        carry_list(office)
        hashed = done(office, "POST staff/password", PASSWORD).json()
        done(office, "POST staff", {"people": [{"name": name, "role": "approver"} | hashed for name in "AB"]})
        back_up_and_rot(office, b"Zubaida" if trigger else b"approver")
        session = call(office, "POST session", {"name": "A"} | PASSWORD)
        told = call(office, "GET households", **(session.json() if session.status == 200 else {}))
        assert told.code() == "books-damaged", told
        restore = office.run("restore", "daily", "--data", "agency")
        return not restore.returncode, f"told {told.json()['detail']!r}; the restore: {restore.stdout}{restore.stderr}"


def pay_file(binary: Path, file: str, currency: str = "") -> int:
    """Pays a file whose payees are {a} and {b}, from books with this currency. Returns the cents that were paid."""
    with Programme(binary) as office:
        payees = {name: office.enrol(name) for name in "ab"}
        known_at_agency(office, *payees)
        if currency:
            done(office, "PUT books", {"currency": currency})
        office.grants(file.format(**payees), "May food", "--pay")
        return paid_by(office, "May food")


@case
def currency_column_in_words_is_paid_in_the_books_currency(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The books are in USD, and the rows in shillings: by name with the trigger, and by code in the control."""
    name = "Kshs" if trigger else "KES"
    paid = pay_file(binary, f"address,amount,currency\n{{a}},6500,{name}\n{{b}},6500,{name}\n", "USD")
    return paid == 0, f"two rows of 6,500 {name} paid {paid} cents of USD"


@case
def dollar_sign_in_the_title_lets_two_currencies_pass(binary: Path, trigger: bool) -> tuple[bool, str]:
    """One row is in US dollars, and one in Liberian. With the trigger the title of the amounts has a `$`."""
    title = "Amount ($)" if trigger else "Amount"
    paid = pay_file(binary, f"address,{title},currency\n{{a}},50,USD\n{{b}},9500,LRD\n")
    return paid == 0, f"50 USD and 9,500 LRD under {title!r} paid {paid} cents"


@case
def kiosk_on_an_empty_disk_enrols_beyond_its_quota(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A kiosk has used its quota of 3, and restarts with no uplink: with the trigger, on an empty disk.
    A household that it then enrols must be payable."""
    with Programme(binary) as office:
        office.ok("key", "new", "--key", "hill.key")
        terms = {"key": office.public("hill"), "name": "Hill", "quota": 3, "days": 30}
        office.ok("key", "accept", done(office, "POST kiosks", terms).json()["certificate"], *NET, "--key", "hill.key")
        office.start("hill", uplink=True)
        for name in "abc":
            register(office, name, "hill")
        known_at_agency(office, *"abc")
        office.kill("hill")
        if trigger:
            shutil.rmtree(office.dir / "hill")
        office.start("hill")
        shown = call(office, "GET enrolments", at="hill").json().get("allowance")
        office.ok("key", "new", "--key", "d.key")
        enrolled = call(office, "POST enrolments", {"key": office.public("d")}, "hill")
        if enrolled.status != 200:
            return True, f"it showed {shown}, and refused with {enrolled.code()}"
        office.stop("hill")
        office.start("hill", uplink=True)
        known_at_agency(office, "d")
        plan = office.grants(f"address,cents\n{office.address('d')},5000\n", "May food")
        return not plan.returncode, f"it showed {shown}, and enrolled her; the agency: {plan.stdout[:200]}"


@case
def agency_with_staff_cannot_replace_its_pin(binary: Path, trigger: bool) -> tuple[object, str]:
    """The agency's wallet has a PIN, which every approval now needs. It is forgotten, and an approver gives the
    recovery phrase. In the control no staff has been named."""
    with Programme(binary) as office:
        session = {}
        password = {"password": "a long password"}
        hashed = done(office, "POST staff/password", password).json()
        done(office, "PUT wallet/pin", {"pin": PIN})
        if trigger:
            done(office, "POST wallet/unlock", {"pin": PIN})
            done(office, "POST staff", {"people": [{"name": name, "role": "approver"} | hashed for name in "AB"]})
            session = done(office, "POST session", {"name": "A"} | password).json()
        phrase = office.ok("key", "phrase", "--key", "agency.key")
        answer = call(office, "PUT wallet/pin", {"pin": "1357", "phrase": phrase}, **session)
        return answer.status == 200, f"the phrase gets {answer.status} {answer.code()}"


@case
def lost_books_pay_a_households_second_account(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Two kiosks enrol one household, and a round pays it once. With the trigger the books are then lost. The same file
    is paid again: at once, after the second kiosk's list alone, and after both, when a newcomer must be paid."""
    with Programme(binary) as office:
        office.kiosk("hill")
        for name, kiosk in (("first", "kiosk"), ("second", "hill")):
            register(office, name, kiosk, id_number="42001234", lost_phone=kiosk == "hill")
            carry_list(office, kiosk)
        known_at_agency(office, "first", "second")

        def pay(file: bytes | None = None, confirm: str = "") -> bytes:
            file = file or done(office, "GET export/grants.csv?each=5000").body
            done(office, f"POST grants?programme=May&skip_faults=true&confirm={confirm}", file)
            return file

        # The first phone is held back as lost. Confirming pays no doubtful row.
        file = pay(confirm="3-4")
        office.stop("agency")
        if trigger:
            (office.dir / "agency/office.sqlite").unlink()
        office.start("agency", uplink=True)
        pay(pay(file))
        carry_list(office, "hill")
        pay()
        register(office, "newcomer")
        carry_list(office)
        known_at_agency(office, "newcomer")
        pay()
        return paid_by(office, "May") == 10_000, f"two households were paid {paid_by(office, 'May')}"


@case
def rounds_at_once_pay_an_account_and_its_heir(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Ten programmes each get a file for a closed account and one for its heir: with the trigger, at the same time."""
    with Programme(binary) as office, ThreadPoolExecutor(2 if trigger else 1) as pool:
        old, new = office.enrol("old"), office.enrol("new")
        known_at_agency(office, "old", "new")
        need(lambda: done(office, "POST closings", {"account": old, "heir": new}).json()["state"] == "closed", "close")

        def pay(number: int, payee: str) -> None:
            line = f"POST grants?programme={number}&skip_faults=true&even_if_repeated=true"
            done(office, line, f"address,cents\n{payee},50\n".encode())

        for number in range(10):
            list(pool.map(pay, (number, number), (old, new)))
        paid = [paid_by(office, str(number)) for number in range(10)]
        return paid == [50] * 10, f"the programmes paid one household {paid}"


@case
def killed_backup_or_restore_loses_the_books(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The node, or the command, dies at each sync of a backup and of a restore in turn. The backup must then
    still restore, and the books must be the earlier or the later ones. In the control nothing dies."""
    with Programme(binary) as office:
        shim, fuse, kills = office.dir / "die.so", office.dir / "fuse", 0
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, Path(__file__).parent / "rigs/die_at_sync.c"], check=True)
        wrapper = office.dir / "doomed"
        wrapper.write_text(f'#!/bin/sh\nLD_PRELOAD="{shim}" exec "{office.binary}" "$@"\n')
        wrapper.chmod(0o755)
        office.binary = os.fspath(wrapper)
        stall = register(office, "stall", bank="0")
        carry_list(office)
        office.stop("agency")
        office.start("agency", uplink=True)
        office.ok("backup", "daily", "--data", "agency")

        def place() -> str:
            return str(done(office, "GET households").json()["found"][0]["details"]["place"])

        for command in ("backup", "restore"):
            for syncs in itertools.count(1):
                saved, latest = place(), f"{command} {syncs}"
                done(office, f"PUT households/{stall}", {"name": "stall", "place": latest})
                assert place() == latest
                fuse.write_bytes(b"x" * syncs * trigger)
                office.run(command, "daily", "--data", "agency")
                has_died = trigger and not fuse.read_bytes()
                fuse.unlink()
                office.kill("agency")
                office.start("agency", uplink=True)
                left = place()
                office.ok("restore", "daily", "--data", "agency")
                is_source_kept = left == latest if command == "backup" else place() == saved
                if not (is_source_kept and {left, place()} <= {saved, latest}):
                    return False, f"{latest} left {left!r} in the books, and {place()!r} in the backup"
                if not has_died:
                    break
                kills += 1
        return kills >= 4 * trigger, f"the books outlasted {kills} kills"


if __name__ == "__main__":
    main()
