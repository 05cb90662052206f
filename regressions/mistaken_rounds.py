#!/usr/bin/env python3
"""A round that looks like a mistake waits for a person's word."""

from pathlib import Path

from agency_cases import final_money
from books_disks import known_at_agency, paid_by
from rigs.cases import CASES, case, main
from rigs.console import carry_list, faults, register
from rigs.programme import Programme
from rigs.waiting import need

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
        first = office.grants(second, "Rations", "--pay")
        office.grants(second, "Rations", "--pay", "--skip-faults")
        unasked = paid_by(office, "Rations")
        office.grants(second, "Rations", "--pay", "--even-if-repeated").check_returncode()
        seen = (unasked, "--even-if-repeated" in first.stderr, paid_by(office, "Rations"))
        right = (0, True, 15_000) if trigger else (12_000, False, 12_000)
        return seen == right, f"paid, asked, and paid in the end: {seen}"


def pay_from_a_float(office: Programme, pays: bool) -> str:
    """The agency leaves a float with a kiosk, which may pay a household by hand while it is cut off. Returns a file."""
    address = register(office, "household", id_number="11111")
    carry_list(office)
    office.grant(["kiosk"], 100_000, "Float for the valley")
    need(lambda: final_money(office, "kiosk") == 100_000, "float")
    office.start("household", "--light", near="kiosk")
    office.stop("kiosk")
    office.start("kiosk")
    send = office.pay("kiosk", "household", 5000) if pays else None
    office.stop("kiosk")
    office.start("kiosk", uplink=True)
    need(lambda: not send or office.get("agency", f"payments/{send}").get("final"), "kiosk's payment at the agency")
    return f"address,cents\n{address},5000\n"


@case
def round_from_a_kiosks_float_is_paid_again(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the kiosk has paid June. The agency then pays June from the register."""
    with Programme(binary) as office:
        file = pay_from_a_float(office, pays=trigger)
        held = faults(office, file, "June")
        office.grants(file, "June", "--pay")
        seen = (held, paid_by(office, "June"))
        return seen == (({2: "paid-by-kiosk"}, 0) if trigger else ({}, 5000)), f"the holds, and what is paid: {seen}"


@case
def kiosks_payment_is_asked_about_for_ever(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The kiosk has paid June, so that row is left out. With the trigger a person confirms July's. August must then
    need no word, and June must stay held."""
    with Programme(binary) as office:
        file = pay_from_a_float(office, pays=True)
        office.grants(file, "June", "--pay", "--skip-faults").check_returncode()
        office.grants(file, "July", "--pay", *(["--confirm", "2"] if trigger else ["--skip-faults"])).check_returncode()
        seen = [faults(office, file, programme).get(2) for programme in ("June", "August")]
        return seen == ["paid-by-kiosk", None if trigger else "paid-by-kiosk"], f"June and August are held as {seen}"


if __name__ == "__main__":
    main()
