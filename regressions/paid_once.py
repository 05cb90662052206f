#!/usr/bin/env python3
"""Each household is paid once, as the agency has decided: after exclusions, corrections and damage at a kiosk."""

import contextlib
import sqlite3
from pathlib import Path

from agency_cases import close, household, next_recall, paid_by, pay_register
from books_disks import known_at_agency
from corrections import details_of
from decisions import clear_different_names, doubts, register
from exclusions import decide, status
from rigs.cases import CASES, case, main
from rigs.console import call, done
from rigs.programme import Programme
from rigs.waiting import need
from shared_phones import PHONE, read_list

CASES.clear()  # those of the files above


@case
def spouse_is_paid_again_where_neighbours_share_the_number(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Bilal is paid, and his wife's record is let in in place of his. With the trigger a paid neighbour has their phone
    number too. Her row must wait for a person, and be paid once if that person confirms it."""
    with Programme(binary) as office:
        register(office, "chidi", id_number="555666", phone=PHONE if trigger else "")
        register(office, "bilal", id_number="111222", phone=PHONE)
        read_list(office, "chidi", "bilal")
        clear_different_names(office)
        assert pay_register(office, "May food") == 10_000
        register(office, "amal", id_number="333444", phone=PHONE)
        read_list(office, "amal")
        decide(office, "bilal", False)
        clear_different_names(office)
        unasked = pay_register(office, "May food")
        file = done(office, "GET export/grants.csv?each=5000").body
        for _ in range(2):
            office.grants(file, "May food", "--pay", "--confirm", "3-4").check_returncode()
        confirmed = paid_by(office, "May food")
        return (unasked, confirmed) == (10_000, 15_000), f"it has paid {unasked} unasked, and {confirmed} in the end"


@case
def replacement_phone_drops_a_correction(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal says that they are nine, and the agency corrects that to three. With the trigger she then reports a lost
    phone, says the same again, and the old one is stopped."""
    with Programme(binary) as office:
        said = {"name": "Amal Said", "id_number": "333444", "members": 9}
        old = register(office, "old", **said)
        read_list(office, "old")
        done(office, f"PUT households/{old}", details_of(office, "old") | {"members": 3})
        if trigger:
            register(office, "new", lost_phone=True, **said)
            read_list(office, "new")
            close(office, "old", "new")
        paid = pay_register(office, "June", "each=0&per_member=1000")
        return paid == 3000, f"a round of 1000 a member paid {paid}"


def follow_the_page(office: Programme) -> list[str]:
    """Two names are "different households". One name is "a new phone: stop the old one"."""
    clicks = []
    while listed := done(office, "GET households").json()["doubtful"]:
        card = listed[0]
        one, other = (card[side]["details"]["name"] for side in ("household", "twin"))
        if one == other:
            close(office, "old", "new")
        else:
            decision = {"pay": True, "twin": card["twin"]["address"]}
            done(office, f"POST households/{card['household']['address']}/decision", decision)
        clicks.append(f"{one}/{other}: {'stop the old one' if one == other else 'different'}")
    return clicks


@case
def clearing_a_neighbour_ends_an_exclusion(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal is excluded, reports a lost phone, and the old one is stopped. With the trigger her new record has a
    neighbour's phone number, so the page first asks whether they are different households. Every answer is true."""
    with Programme(binary) as office:
        register(office, "bilal", id_number="111222", phone=PHONE)
        register(office, "old", name="Amal Said", id_number="333444")
        read_list(office, "bilal", "old")
        decide(office, "old", False)
        register(office, "new", name="Amal Said", id_number="333444", lost_phone=True, phone=PHONE if trigger else "")
        read_list(office, "new")
        clicks, paid = follow_the_page(office), pay_register(office, "June")
        return paid == 5000, f"after {clicks} she is {status(office, 'new')}, and the round paid {paid}"


def enrol_three_times(office: Programme, loses_card: bool) -> None:
    records = [("first", "Ford", "333444"), ("second", "Camp", "333444")]
    for name, place, number in [*records, ("third", "Camp", "" if loses_card else "333444")]:
        register(office, name, name="Amal Said", place=place, id_number=number)
        read_list(office, name)


def close_two_duplicates(binary: Path, loses_card: bool, closings: list[tuple[str, str]]) -> tuple[bool, str]:
    """Excludes Amal's later records, and closes these accounts to these heirs. She and a neighbour must be paid."""
    with Programme(binary) as office:
        enrol_three_times(office, loses_card)
        decide(office, "second", False)
        decide(office, "third", False)
        for account, heir in closings:
            close(office, account, heir)
        register(office, "bilal")
        read_list(office, "bilal")
        asked, paid = doubts(office), pay_register(office, "June")
        return paid == 10_000, f"she is {status(office, 'first')}, the page asks about {asked}, and two got {paid}"


@case
def closing_a_duplicate_straight_to_the_original_excludes_it(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal enrols at home, and twice in a camp. Both duplicates are excluded, and the third, which has money on it, is
    closed to her first. With the trigger she had no ID card the third time."""
    return close_two_duplicates(binary, trigger, [("third", "first")])


@case
def one_rotten_record_spoils_every_later_list(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger one bit flips at the kiosk, in a record that the agency has read already. Two more enrol."""
    with Programme(binary) as office:
        register(office, "amal")
        read_list(office, "amal")
        office.stop("kiosk")
        path = office.dir / "kiosk/office.sqlite"
        db = sqlite3.connect(path)
        [(sealed,)] = db.execute("SELECT sealed FROM enrolments")
        db.close()
        books = bytearray(path.read_bytes())
        books[books.index(sealed) + 50] ^= trigger
        path.write_bytes(books)
        office.start("kiosk", uplink=True)
        for name in ("bilal", "chidi"):
            register(office, name)
        known_at_agency(office, "bilal", "chidi")
        saved = call(office, "POST enrolments/list", at="kiosk")
        read = call(office, "POST households", saved.body)
        count = done(office, "GET households").json()["tally"]["households"]
        is_told = read.json().get("damaged", 0) == trigger
        return count == 3 and is_told, f"the agency answers {read}, and has {count} of 3 households"


def set_currency(office: Programme, code: str) -> None:
    """Once there is money the console refuses to change it, but a restored backup can have another."""
    done(office, "GET books")
    with contextlib.closing(sqlite3.connect(office.dir / "agency/office.sqlite", timeout=60)) as db, db:
        db.execute("INSERT OR REPLACE INTO settings VALUES ('currency', ?)", [code])


@case
def report_calls_a_paid_row_unpaid(binary: Path, trigger: bool) -> tuple[bool, str]:
    """One row of a file names its currency. With the trigger the books' currency was mistyped at the first run."""
    with Programme(binary) as office:
        amal, bilal = register(office, "amal"), register(office, "bilal")
        read_list(office, "amal", "bilal")
        file = f"address,amount\n{amal},50\n{bilal},50 KES\n"
        for code in ("UGX" if trigger else "KES", "KES"):
            set_currency(office, code)
            office.grants(file, "May food", "--pay", "--skip-faults").check_returncode()
        rows = [(it["amount"], it["state"] != "not-paid") for it in done(office, "GET rounds/1/report.csv").rows()]
        cents = done(office, "GET rounds").json()[0]["cents"]
        return (rows, cents) == ([("50.00", True)] * 2, 10_000), f"the round asks for {cents}, and has paid {rows}"


@case
def guest_of_an_account_closed_to_the_agency_is_called_paid(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal has no phone, and her account is closed to Bilal's. With the trigger his is then closed to the agency."""
    with Programme(binary) as office:
        register(office, "bilal", id_number="111222")
        register(office, "amal", id_number="333444")
        read_list(office, "bilal", "amal")
        close(office, "amal", "bilal")
        decide(office, "amal", True)
        decide(office, "bilal", False)
        if trigger:
            close(office, "bilal", "agency")
        paid = pay_register(office, "June")
        left_out = [row["fault"] for row in household(office, "amal")["left_out"]]
        right = (0, ["closed-to-agency"]) if trigger else (5000, [])
        return (paid, left_out) == right, f"the programme has paid {paid}, and left her out as {left_out}"


@case
def recalled_account_is_paid_again(binary: Path, trigger: bool) -> tuple[bool, str]:
    """An office pays its own file each month. With the trigger Amal's unused account is recalled in between."""
    with Programme(binary) as office:
        amal = register(office, "amal")
        read_list(office, "amal")
        office.grant(["amal"])
        if trigger:
            need(lambda: next_recall(office)["accounts"], "uncollected grant")
            done(office, "POST recalls", next_recall(office))
            need(lambda: household(office, "amal")["account"] == "closed", "recall")
        run = office.grants(f"address,cents\n{amal},6000\n", "June", "--pay", "--skip-faults")
        paid = paid_by(office, "June")
        return (run.returncode, paid) == (0, 0 if trigger else 6000), f"it has paid {paid}: {run.stdout}{run.stderr}"


@case
def end_of_a_line_of_duplicates_is_paid_again(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal is paid at home, and enrols twice in a camp. An officer excludes the first two records, and lets the third
    be paid in their place. The round is run again. With the trigger she had no ID card the third time."""
    with Programme(binary) as office:
        enrol_three_times(office, loses_card=trigger)
        assert pay_register(office, "June") == 5000
        decide(office, "first", False)
        decide(office, "second", False)
        while status(office, "third") == "doubtful":
            decide(office, "third", True)
        paid = pay_register(office, "June")
        return paid == 5000, f"one programme has paid her {paid}"


@case
def replacement_stops_the_neighbour_whose_number_it_gives(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal enrolled before Bilal, and her lost phone is stopped. With the trigger her new record gives his number."""
    with Programme(binary) as office:
        register(office, "old", name="Amal Said", id_number="333444")
        register(office, "bilal", id_number="111222", phone=PHONE)
        register(office, "new", name="Amal Said", id_number="333444", lost_phone=True, phone=PHONE if trigger else "")
        read_list(office, "old", "bilal", "new")
        close(office, "old", "new")
        pay_register(office, "June")
        grants = done(office, f"GET households/{office.address('bilal')}").json()["grants"]
        return bool(
            grants
        ), f"he is {status(office, 'bilal')} with {len(grants)} grants, and she is {status(office, 'new')}"


if __name__ == "__main__":
    main()
