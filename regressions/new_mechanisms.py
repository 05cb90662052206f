#!/usr/bin/env python3
"""What independent tests found in the reports of lost phones on the agency's chain, returned grants and boat files."""

import shutil
import time
from pathlib import Path

from agency_cases import close, paid_by
from agency_disks import go_back, snapshot
from boat_files import cut_off, digest
from books_disks import known_at_agency
from decisions import register
from exclusions import decide
from recalled_in_use import listed, recall_out_of_reach
from rigs.cases import CASES, case, main
from rigs.console import call, carry_list, done, faults
from rigs.programme import Programme
from rigs.waiting import need, poll
from stolen_phones import lose_agency, report_lost_phone

CASES.clear()  # those of the files above


def await_hold(office: Programme) -> None:
    """Waits until the old phone is held, and the agency's chain is final."""
    file = f"address,cents\n{office.address('old')},5000\n"
    need(lambda: faults(office, file, "June") == {2: "reported-lost"}, "hold")
    poll(lambda: office.get("agency", "status").get("provisional"), bool, 3)
    known_at_agency(office)


def round_leaves_out_the_old_phone(office: Programme) -> tuple[bool, str]:
    file = f"address,cents\n{office.address('old')},5000\n"
    held = poll(lambda: faults(office, file, "June"), lambda held: not held, 10)
    known_at_agency(office)
    office.grants(file, "June", "--pay", "--skip-faults")
    paid = paid_by(office, "June")
    return (held, paid) == ({2: "reported-lost"}, 0), f"the holds are {held}, and the lost phone is paid {paid}"


def correct_a_report(office: Programme, has_typo: bool) -> None:
    """An officer enters the right ID number for a replacement phone. The snapshot is from just before that."""
    register(office, "old", id_number="11111")
    new = register(office, "new", id_number="11117" if has_typo else "11111", lost_phone=True)
    known_at_agency(office, "old", "new")
    carry_list(office)
    snapshot(office)
    done(office, f"PUT households/{new}", {"name": "new", "members": 2, "id_number": "11111", "lost_phone": True})
    await_hold(office)


@case
def old_books_withdraw_a_corrected_report(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency's disk goes back to before a correction. With the trigger only that had named the lost phone."""
    with Programme(binary) as office:
        correct_a_report(office, trigger)
        go_back(office, has_uplink=True)
        return round_leaves_out_the_old_phone(office)


@case
def list_that_is_read_again_withdraws_a_corrected_report(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same with an empty disk, after which the kiosk's list is read again."""
    with Programme(binary) as office:
        correct_a_report(office, trigger)
        lose_agency(office)
        carry_list(office)
        return round_leaves_out_the_old_phone(office)


@case
def paying_the_replacement_withdraws_a_report_that_the_books_lack(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency loses its folder, reads the kiosk's list again, and decides to pay the replacement. With the trigger
    only a lost correction had named the lost phone."""
    with Programme(binary) as office:
        correct_a_report(office, trigger)
        lose_agency(office)
        carry_list(office)
        decide(office, "new", True)
        return round_leaves_out_the_old_phone(office)


@case
def correcting_the_members_withdraws_a_report_that_the_books_lack(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency's disk goes back, and an officer then changes only the replacement's members. The same trigger."""
    with Programme(binary) as office:
        correct_a_report(office, trigger)
        go_back(office, has_uplink=True)
        path = f"households/{office.address('new')}"
        done(office, f"PUT {path}", done(office, f"GET {path}").json()["household"]["details"] | {"members": 5})
        return round_leaves_out_the_old_phone(office)


@case
def old_books_withdraw_a_report_that_was_upheld_later(binary: Path, trigger: bool) -> tuple[bool, str]:
    """An officer excludes a replacement, and then reverses that. The agency's disk goes back to between the two
    decisions, or with no trigger to before both."""
    with Programme(binary) as office:
        report_lost_phone(office)
        if not trigger:
            snapshot(office)
        decide(office, "new", False)
        if trigger:
            snapshot(office)
        decide(office, "new", True)
        await_hold(office)
        go_back(office, has_uplink=True)
        return round_leaves_out_the_old_phone(office)


@case
def correction_in_old_books_withdraws_a_report_that_was_upheld(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same, always to between the decisions. With the trigger an officer then corrects the replacement's number."""
    with Programme(binary) as office:
        report_lost_phone(office)
        decide(office, "new", False)
        snapshot(office)
        decide(office, "new", True)
        await_hold(office)
        upheld = time.time()
        go_back(office, has_uplink=True)
        if trigger:
            need(lambda: time.time() > upheld + 2, "later second")
            path = f"households/{office.address('new')}"
            details = done(office, f"GET {path}").json()["household"]["details"]
            done(office, f"PUT {path}", details | {"phone": "0712000111"})
        file = f"address,cents\n{office.address('old')},5000\n"
        held = poll(lambda: faults(office, file, "June"), lambda held: not held, 10)
        return held == {2: "reported-lost"}, f"the holds are {held}"


@case
def refused_change_of_the_register_takes_effect(binary: Path, trigger: bool) -> tuple[bool, str]:
    """An officer excludes one household, corrects another and names a kiosk. With the trigger the agency is on an old
    disk and has no uplink, so all three are refused."""
    with Programme(binary) as office:
        first, second = register(office, "first"), register(office, "second")
        carry_list(office)
        snapshot(office)
        office.grant(["first"])
        known_at_agency(office)
        go_back(office, has_uplink=not trigger)
        send = call if trigger else done
        answers = [
            send(office, f"POST households/{first}/decision", {"pay": False}).status,
            send(office, f"PUT households/{second}", {"name": "second", "members": 7}).status,
            send(office, f"PUT kiosks/{office.address('kiosk')}", {"name": "Ford"}).status,
        ]
        if trigger:
            office.start("ledger")
        changes = [
            done(office, f"GET households/{first}").json()["household"]["status"] == "excluded",
            done(office, f"GET households/{second}").json()["household"]["details"]["members"] == 7,
            done(office, "GET kiosks").json()[0]["kiosk"]["name"] == "Ford",
        ]
        right = ([503] * 3, [False] * 3) if trigger else ([200] * 3, [True] * 3)
        return (answers, changes) == right, f"the calls get {answers}, and have taken effect: {changes}"


@case
def closing_the_replacement_frees_the_lost_phone(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A household reports a lost phone. With the trigger its replacement is then closed to a third key."""
    with Programme(binary) as office:
        report_lost_phone(office)
        office.enrol("third")
        await_hold(office)
        known_at_agency(office, "third")
        if trigger:
            close(office, "new", "third")
        return round_leaves_out_the_old_phone(office)


@case
def paying_a_replacement_with_no_id_number_frees_the_lost_phone(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Both records have one name, place and phone number, and an officer decides to pay the replacement. With the
    trigger the household has no ID number."""
    with Programme(binary) as office:
        for key in ("old", "new"):
            details = {"name": "Amina Yusuf", "place": "Ford", "phone": "0712345678", "lost_phone": key == "new"}
            register(office, key, id_number="" if trigger else "11111", **details)
        known_at_agency(office, "old", "new")
        carry_list(office)
        await_hold(office)
        decide(office, "new", True)
        return round_leaves_out_the_old_phone(office)


@case
def grant_that_was_spent_and_compensated_counts_as_taken_back(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A recall has taken a grant of 50.00. She had spent 49.99 of it, or with the trigger all. The agency compensates
    her payee, and gives back any rest. So it has paid 50.00, and kept nothing."""
    spent = 5000 if trigger else 4999
    with Programme(binary) as office:
        recall_out_of_reach(office, True, spent)
        need(lambda: listed(office) == [(spent, 0, 5000 - spent)], "her row")
        need(lambda: done(office, "POST compensation", {}).json()["payments"], "compensation")
        if not trigger:
            done(office, "POST returns", {"account": office.address("late"), "heir": office.address("new"), "cents": 1})
        known_at_agency(office)
        money = done(office, "GET console").json()["money"]
        [row] = done(office, "GET export/statement.csv").rows()
        seen = (money["issued"] - money["reserve"], row["amount"], row["taken_back"])
        return seen == (5000, "50.00", "0.00"), f"what has left the reserve, is paid, and is taken back: {seen}"


@case
def emptied_kiosk_overwrites_its_only_list_on_the_stick(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A kiosk enrols a household, writes its file, and loses its folder before the boat leaves. With the trigger the
    operator runs the guide's command there once more."""
    with Programme(binary) as office:
        cut_off(office)
        address = register(office, "newcomer", id_number="11111")
        office.ok("boat", "stick", "--data", "kiosk")
        office.kill("kiosk")
        shutil.rmtree(office.dir / "kiosk")
        office.start("kiosk")
        if trigger:
            office.run("boat", "stick", "--data", "kiosk")
        said = office.ok("boat", "stick", "--data", "agency")
        return address.encode() in done(office, "GET export/grants.csv?each=5000").body, f"the agency says: {said}"


@case
def boat_file_that_could_not_be_read_changes_a_digest(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency's node has just started, and with the trigger has no peer. It reads a kiosk's file."""
    with Programme(binary) as office:
        cut_off(office)
        register(office, "newcomer", id_number="11111")
        office.ok("boat", "stick", "--data", "kiosk")
        office.stop("agency", *["ledger"] * trigger)
        office.start("agency", uplink=True)
        if not trigger:
            known_at_agency(office)
        before = digest(office, "agency")
        ran = office.run("boat", "stick", "--data", "agency")
        has_changed = digest(office, "agency") != before
        is_told = "1 new blocks" in ran.stdout + ran.stderr
        is_list_told = ("households were left out" in ran.stderr, ran.returncode) == (trigger, int(trigger))
        is_well = has_changed == is_told and is_list_told
        return is_well, f"the digest has changed: {has_changed}. It says: {ran.stdout}{ran.stderr}"


if __name__ == "__main__":
    main()
