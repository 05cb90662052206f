#!/usr/bin/env python3
"""A round that looks like a mistake waits for a person's word."""

from pathlib import Path

from books_disks import known_at_agency, paid_by
from rigs.cases import CASES, case, main
from rigs.programme import Programme

CASES.clear()  # those of the files above


def file_of(office: Programme, *cents: int) -> str:
    """Enrols a payee for each amount."""
    names = [f"payee{number}" for number in range(len(cents))]
    rows = [f"{office.enrol(name)},{amount}\n" for name, amount in zip(names, cents, strict=True)]
    known_at_agency(office, *names)
    return "address,cents\n" + "".join(rows)


@case
def pay_ignores_a_tenfold_amount(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger one row has a zero too many."""
    with Programme(binary) as office:
        last = 50_000 if trigger else 5000
        file = file_of(office, 5000, 5000, last)
        first = office.grants(file, "June", "--pay")
        unasked = paid_by(office, "June")
        office.grants(file, "June", "--pay", "--confirm", "4").check_returncode()
        seen = (unasked, "--confirm" in first.stderr, paid_by(office, "June"))
        return seen == (0 if trigger else 15_000, trigger, 10_000 + last), f"paid, asked, and paid in the end: {seen}"


@case
def pay_ignores_a_repeated_programme(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A file is paid under a second name. With no trigger its amounts differ."""
    with Programme(binary) as office:
        file = file_of(office, 5000, 5000, 5000)
        office.grants(file, "June food", "--pay").check_returncode()
        second = file if trigger else file.replace(",5000", ",4000")
        first = office.grants(second, "Rations", "--pay", is_new_round=False)
        office.grants(second, "Rations", "--pay", "--skip-faults", is_new_round=False)
        unasked = paid_by(office, "Rations")
        office.grants(second, "Rations", "--pay").check_returncode()
        seen = (unasked, "--even-if-repeated" in first.stderr, paid_by(office, "Rations"))
        right = (0, True, 15_000) if trigger else (12_000, False, 12_000)
        return seen == right, f"paid, asked, and paid in the end: {seen}"


if __name__ == "__main__":
    main()
