#!/usr/bin/env python3
"""Which corrections and exclusions pass to an heir, and a kiosk's damaged rows."""

import sqlite3
from pathlib import Path

from agency_cases import close, pay_register
from corrections import details_of
from decisions import doubts, register
from exclusions import decide, status
from rigs.cases import CASES, case, main
from rigs.console import call, done
from rigs.programme import Programme
from shared_phones import PHONE, known_at_agency, read_list

CASES.clear()  # those of the files above
BY_MEMBER = "each=0&per_member=1000"


def flip_in_second_row(binary: Path, back: int, mask: int) -> tuple[bool, str]:
    """Three enrol. A bit flips `back` bytes before the address in Bilal's row of the table. Its copy stays sound."""
    with Programme(binary) as office:
        names = ("amal", "bilal", "chidi")
        address = [register(office, name) for name in names][1]
        office.stop("kiosk")
        path = office.dir / "kiosk/office.sqlite"
        db = sqlite3.connect(path)
        [(page,)] = db.execute("SELECT rootpage FROM sqlite_schema WHERE name = 'enrolments'")
        [(size,)] = db.execute("PRAGMA page_size")
        db.close()
        books = bytearray(path.read_bytes())
        at = books.index(address.encode(), (page - 1) * size, page * size)
        assert books[at - 9] == 2, books[at - 12 : at].hex(" ")
        books[at - back] ^= mask
        path.write_bytes(books)
        office.start("kiosk", uplink=True)
        register(office, "dalia")
        known_at_agency(office, *names, "dalia")
        saved = call(office, "POST enrolments/list", at="kiosk")
        if saved.status != 200:
            return False, f"the kiosk enrols a fourth, and makes no list: {saved}"
        read = call(office, "POST households", saved.body)
        count = done(office, "GET households").json()["tally"]["households"]
        return count == 4, f"the agency answers {read}, and has {count} of 4 households"


@case
def rotten_row_number_drops_a_household_silently(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the row's number goes from 2 to 3."""
    return flip_in_second_row(binary, 9, trigger)


@case
def rotten_row_header_stops_every_list(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the type of `sealed` goes from blob to text."""
    return flip_in_second_row(binary, 1, trigger)


@case
def namesakes_correction_passes_to_another_household(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Two cousins of one name each say six, and an officer tells them apart. The second is corrected to two. With the
    trigger his account is closed to the first's phone."""
    with Programme(binary) as office:
        register(office, "host", name="Omar Said", place="Ford", id_number="111222", members=6)
        guest = register(office, "guest", name="Omar Said", place="Ford", members=6)
        read_list(office, "host", "guest")
        decide(office, "guest", True)
        done(office, f"PUT households/{guest}", details_of(office, "guest") | {"members": 2})
        if trigger:
            close(office, "guest", "host")
        members = [details_of(office, name)["members"] for name in ("host", "guest")]
        return members == [6, 2], f"they have {members} members, and the page asks {doubts(office)}"


@case
def stalls_correction_makes_a_household_a_stall(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal's first phone never reached the register, and her replacement is let in. Her stall has her five
    members, and is corrected to none. With the trigger she gives up the stall, which is closed to her phone."""
    with Programme(binary) as office:
        said = {"name": "Amal Said", "id_number": "333444", "members": 5}
        stall = register(office, "stall", **said)
        register(office, "home", lost_phone=True, **said)
        register(office, "bilal")
        read_list(office, "stall", "home", "bilal")
        done(office, f"PUT households/{stall}", details_of(office, "stall") | {"members": 0})
        decide(office, "home", True)
        if trigger:
            close(office, "stall", "home")
        paid = pay_register(office, "June", BY_MEMBER)
        return (
            paid == 6000,
            f"she has {details_of(office, 'home')['members']} members, and six got {paid}",
        )


@case
def correction_is_dropped_after_a_phone_with_no_record(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Nine is corrected to three, and she loses two phones. With the trigger the second has no record."""
    with Programme(binary) as office:
        said = {"name": "Amal Said", "id_number": "333444", "members": 9}
        old = register(office, "old", **said)
        office.enrol("mid") if trigger else register(office, "mid", lost_phone=True, **said)
        read_list(office, "old", "mid")
        done(office, f"PUT households/{old}", details_of(office, "old") | {"members": 3})
        close(office, "old", "mid")
        register(office, "new", lost_phone=True, **said)
        read_list(office, "new")
        close(office, "mid", "new")
        paid = pay_register(office, "June", BY_MEMBER)
        return paid == 3000, f"three people got {paid}"


@case
def closing_an_excluded_duplicate_undoes_a_correction(binary: Path, trigger: bool) -> tuple[bool, str]:
    """She enrols twice as nine. The duplicate is excluded, the original is corrected to three, and she loses two
    phones. With the trigger the duplicate is then closed to her latest."""
    with Programme(binary) as office:
        said = {"name": "Amal Said", "id_number": "333444", "members": 9}
        old = register(office, "old", **said)
        register(office, "dup", **said)
        read_list(office, "old", "dup")
        decide(office, "dup", False)
        done(office, f"PUT households/{old}", details_of(office, "old") | {"members": 3})
        for lost, name in (("old", "mid"), ("mid", "new")):
            register(office, name, lost_phone=True, **said)
            read_list(office, name)
            close(office, lost, name)
        if trigger:
            close(office, "dup", "new")
        paid = pay_register(office, "June", BY_MEMBER)
        return paid == 3000, f"three people got {paid}"


@case
def late_answer_about_a_neighbour_ends_an_exclusion(binary: Path, trigger: bool) -> tuple[bool, str]:
    """As `clearing_a_neighbour_ends_an_exclusion`. With the trigger the closing takes effect between the drawing of the
    card and the click on "different households"."""
    with Programme(binary) as office:
        register(office, "bilal", id_number="111222", phone=PHONE)
        register(office, "old", name="Amal Said", id_number="333444")
        read_list(office, "bilal", "old")
        decide(office, "old", False)
        new = register(office, "new", name="Amal Said", id_number="333444", lost_phone=True, phone=PHONE)
        read_list(office, "new")
        [card] = done(office, "GET households").json()["doubtful"]
        assert card["twin"]["details"]["name"] == "bilal"
        if trigger:
            close(office, "old", "new")
        click = {"pay": True, "twin": card["twin"]["address"], "status": card["household"]["status"]}
        answer = call(office, f"POST households/{new}/decision", click)
        close(office, "old", "new")
        paid = pay_register(office, "June")
        return paid == 5000, f"the click got {answer.status}, she is {status(office, 'new')}, and the round paid {paid}"


if __name__ == "__main__":
    main()
