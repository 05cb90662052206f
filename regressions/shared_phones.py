#!/usr/bin/env python3
"""Holes beside the fixes to exclusions and to merges by a closing."""

from pathlib import Path

from agency_cases import close, pay_register
from books_disks import known_at_agency
from decisions import clear_different_names, doubts, register
from exclusions import decide, status
from rigs.cases import CASES, case, main
from rigs.console import call, carry_list, done
from rigs.programme import Programme
from rigs.waiting import need

CASES.clear()  # those of the files above
PHONE = "90112233"


def read_list(office: Programme, *names: str) -> None:
    known_at_agency(office, *names)
    carry_list(office)


def answer_by_first_names(office: Programme) -> list[tuple[str, str]]:
    """Chooses "do not pay" wherever the page shows two with one first name, and else "pay". Returns all it showed."""
    shown = []
    while listed := done(office, "GET households").json()["doubtful"]:
        household, twin = listed[0]["household"], listed[0]["twin"]
        one, other = household["details"]["name"], twin["details"]["name"]
        shown.append((one, other))
        decision = {"pay": one.split()[0] != other.split()[0], "twin": household["twin"]}
        done(office, f"POST households/{household['address']}/decision", decision)
    return shown


@case
def excluded_neighbour_holds_back_a_cleared_latecomer(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Three households with their own names and ID numbers give one phone number, and an officer clears each pair.
    Two are paid, and the round is run again for the third. With the trigger the second has been excluded meanwhile."""
    with Programme(binary) as office:
        register(office, "bilal", id_number="111222", phone=PHONE)
        register(office, "chidi", id_number="555666", phone=PHONE)
        read_list(office, "bilal", "chidi")
        clear_different_names(office)
        assert pay_register(office, "May food") == 10_000
        if trigger:
            decide(office, "chidi", False)
        register(office, "amal", id_number="333444", phone=PHONE)
        read_list(office, "amal")
        shown, paid = clear_different_names(office), pay_register(office, "May food")
        return paid == 15_000, f"the officer cleared {shown}, she is {status(office, 'amal')}, and three got {paid}"


@case
def clearing_a_neighbour_parts_a_duplicate_from_its_new_phone(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal has enrolled twice with one ID number. Her second phone is lost with her card, and closed to a replacement
    that spells her name otherwise. With the trigger that has a neighbour's phone number. Every answer is true."""
    with Programme(binary) as office:
        register(office, "bilal", name="Bilal Omar", phone=PHONE)
        for name in ("first", "second"):
            register(office, name, name="Amal Said", id_number="333444")
        register(office, "new", name="Amal Saeed", lost_phone=True, phone=PHONE if trigger else "")
        read_list(office, "bilal", "first", "second", "new")
        close(office, "second", "new")
        shown, paid = answer_by_first_names(office), pay_register(office, "June")
        return paid == 10_000, f"the page showed {shown}, and two households got {paid}"


@case
def closing_to_an_excluded_neighbour_ends_her_exclusion(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Bilal's 2 and Amal's 9 have their own names and ID numbers. She is excluded, and his account is closed to hers.
    With the trigger they share a phone number, and an officer had decided that they are two households."""
    with Programme(binary) as office:
        register(office, "bilal", id_number="111222", members=2, phone=PHONE)
        register(office, "amal", id_number="333444", members=9, phone=PHONE if trigger else "")
        read_list(office, "bilal", "amal")
        clear_different_names(office)
        decide(office, "amal", False)
        close(office, "bilal", "amal")
        shown, paid = clear_different_names(office), pay_register(office, "June", "each=0&per_member=1000")
        seen = f"she is {status(office, 'amal')}, he is {status(office, 'bilal')}, the page asked about {shown}"
        return paid == 2000, f"{seen}, and a round of 1000 a member paid {paid}"


@case
def excluded_households_new_phone_is_paid_unasked(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal is excluded, enrols again, and her first account is closed to the second. With the trigger two digits of her
    ID number are swapped in the second record."""
    with Programme(binary) as office:
        register(office, "bilal")
        register(office, "old", name="Amal Said", place="Ford", id_number="333444")
        read_list(office, "bilal", "old")
        decide(office, "old", False)
        register(office, "new", name="Amal Said", place="Ford", id_number="334344" if trigger else "333444")
        read_list(office, "new")
        close(office, "old", "new")
        asked, paid = doubts(office), pay_register(office, "June")
        return paid == 5000, f"she is {status(office, 'new')}, the page asks about {asked}, and the round paid {paid}"


@case
def correcting_an_id_number_ends_an_exclusion(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal's excluded account is closed to her second, which so is excluded too. An officer then corrects that record:
    with the trigger its ID number, and else its place."""
    with Programme(binary) as office:
        register(office, "bilal")
        register(office, "old", name="Amal Said", id_number="333444")
        new = register(office, "new", name="Amal Said", id_number="333444")
        read_list(office, "bilal", "old", "new")
        decide(office, "old", False)
        close(office, "old", "new")
        assert status(office, "new") == "excluded"
        change = {"id_number": "333445"} if trigger else {"place": "Hill"}
        done(office, f"PUT households/{new}", {"name": "Amal Said", "id_number": "333444", "members": 1} | change)
        asked, paid = doubts(office), pay_register(office, "June")
        return paid == 5000, f"she is {status(office, 'new')}, the page asks about {asked}, and the round paid {paid}"


@case
def flipped_bit_in_a_decision_pays_an_excluded_household(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal is excluded, and the books are backed up. With the trigger one bit of that decision flips on the disk."""
    with Programme(binary) as office:
        register(office, "bilal")
        amal = register(office, "amal")
        read_list(office, "bilal", "amal")
        decide(office, "amal", False)
        office.ok("backup", "daily", "--data", "agency")
        office.stop("agency")
        path = office.dir / "agency/office.sqlite"
        books = bytearray(path.read_bytes())
        # The row's header ends in the types of its time, of "not paid" and of no twins.
        books[books.index(b"\x04\x08\x0d" + amal.encode()) + 20] ^= trigger
        path.write_bytes(books)
        office.start("agency", uplink=True)
        need(lambda: office.get("agency", "status")["may_sign"], "readiness")
        file = call(office, "GET export/grants.csv?each=5000").body
        refusal = call(office, "POST grants?programme=June&skip_faults=true", file).code()
        if refusal == "books-damaged":
            office.ok("restore", "daily", "--data", "agency")
        paid, backup = pay_register(office, "June"), office.run("backup", "daily", "--data", "agency")
        return paid == 5000, f"the refusal is {refusal}, and the round paid {paid}. {backup.stdout}{backup.stderr}"


@case
def household_is_paid_again_under_the_spouses_record(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Bilal is paid. His wife enrols the same household, with its phone number. An officer excludes his record and lets
    hers be paid in its place, and the round is run again. With the trigger she has given her own ID number."""
    with Programme(binary) as office:
        register(office, "bilal", id_number="111222", phone=PHONE)
        read_list(office, "bilal")
        assert pay_register(office, "May food") == 5000
        register(office, "amal", id_number="333444" if trigger else "", phone=PHONE)
        read_list(office, "amal")
        decide(office, "bilal", False)
        decide(office, "amal", True)
        paid = pay_register(office, "May food")
        return paid == 5000, f"one programme has paid the household {paid}"


@case
def two_exclusions_cancel_each_other(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal's first account is closed to her second, whose ID number has a typing error. An officer says "do not pay" of
    both. With the trigger he excludes the first after the closing, and else before it."""
    with Programme(binary) as office:
        register(office, "bilal")
        register(office, "old", name="Amal Said", place="Ford", id_number="333444")
        read_list(office, "bilal", "old")
        register(office, "new", name="Amal Said", place="Ford", id_number="334344")
        read_list(office, "new")
        if not trigger:
            decide(office, "old", False)
        close(office, "old", "new")
        if trigger:
            decide(office, "old", False)
        asked = doubts(office)
        decide(office, "new", False)
        paid = pay_register(office, "June")
        return paid == 5000, f"the page asked about {asked}, she is {status(office, 'new')}, and the round paid {paid}"


@case
def closing_a_duplicate_to_a_neighbour_stops_the_original(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal has enrolled twice, after Bilal, and her second record is excluded. With the trigger it is closed to his."""
    with Programme(binary) as office:
        for name in ("bilal", "first", "second"):
            details = {"id_number": "111222"} if name == "bilal" else {"name": "Amal Said", "id_number": "333444"}
            register(office, name, **details)
            read_list(office, name)
        decide(office, "second", False)
        if trigger:
            close(office, "second", "bilal")
        asked, paid = doubts(office), pay_register(office, "June")
        return paid == 10_000, f"she is {status(office, 'first')}, the page asks about {asked}, and two got {paid}"


if __name__ == "__main__":
    main()
