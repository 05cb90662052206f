#!/usr/bin/env python3
"""What independent tests found in erasures: details that stay or come back, and reports that go wrong afterwards."""

from pathlib import Path

from books_disks import known_at_agency
from erasures import DETAILS, traces, unconfirmed
from rigs.cases import CASES, case, main
from rigs.console import carry_list, done, register
from rigs.programme import Programme
from rigs.waiting import need

CASES.clear()  # those of the files above


def registered(office: Programme, name: str, **details: object) -> str:
    address = register(office, name, "kiosk", **details)
    known_at_agency(office, name)
    carry_list(office)
    return address


def erase(office: Programme, address: str) -> None:
    """Returns once its kiosk has confirmed."""
    office.ok("erase", address, "--yes", "--data", "agency")
    need(lambda: done(office, "GET kiosks") and not unconfirmed(office), "confirmation")


def pay_round(office: Programme, programme: str, *rows: str) -> None:
    file = "\n".join(["address,cents,reference", *rows, ""])
    need(lambda: office.grants(file, programme, "--pay", "--skip-faults").returncode == 0, "round")
    known_at_agency(office)


@case
def report_calls_an_erased_households_grant_unpaid(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A household is paid, and then erased. With the trigger its row had a reference."""
    with Programme(binary) as office:
        address = registered(office, "Zzyzx", **DETAILS)
        pay_round(office, "May", f"{address},5000,{'case 17' if trigger else ''}")
        [before] = done(office, "GET rounds/1/report.csv").rows()
        erase(office, address)
        [after] = done(office, "GET rounds/1/report.csv").rows()
        is_same = all(before[column] == after[column] for column in ("state", "payment"))
        return is_same, f"its grant was {before['state']}, and is now {after['state']}"


@case
def later_round_stores_an_erased_households_reference(binary: Path, trigger: bool) -> tuple[bool, str]:
    """An office's file has ID numbers as references. It is paid after an erasure, or with no trigger before it."""
    with Programme(binary) as office:
        address, other = registered(office, "Zzyzx", **DETAILS), registered(office, "other")
        if trigger:
            erase(office, address)
        pay_round(office, "June", f"{address},5000,{DETAILS['id_number']}", f"{other},5000,2")
        if not trigger:
            erase(office, address)
        need(lambda: done(office, "GET erasures").json()["wiped"], "wipe")
        office.kill("agency")
        left = traces(office, "agency", [DETAILS["id_number"].encode()])
        return not left, f"the agency's disk has {left}"


@case
def kiosk_names_the_erased_account_of_an_id_number(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A kiosk has confirmed an erasure. Somebody types in that household's ID number, or with no trigger another."""
    with Programme(binary) as office:
        address = registered(office, "Zzyzx", **DETAILS)
        erase(office, address)
        office.ok("key", "new", "--key", "guess.key")
        household = {"name": "guess", "members": 1, "id_number": DETAILS["id_number"] if trigger else "11111"}
        answer = done(office, "POST enrolments", {"key": office.public("guess"), "household": household}, "kiosk")
        is_named = answer.json()["twin"] == address
        return not is_named, f"the kiosk names {'the erased account' if is_named else 'nobody'}"


if __name__ == "__main__":
    main()
