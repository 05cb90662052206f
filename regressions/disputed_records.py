#!/usr/bin/env python3
"""Exclusions that an old disk disputes, orders that it gives again, and units that a file repeats."""

import shutil
import time
from pathlib import Path
from unittest import mock

import guards
from misread_rows import HEADER, ROWS, dry_runs
from rigs.cases import CASES, case, main
from rigs.closings import closing_state
from rigs.console import call, carry_list, done, faults
from rigs.households import await_finality
from rigs.programme import Programme
from rigs.rounds import file_for, known
from rigs.waiting import need, poll
from unsaved_books import change_after_a_copy

CASES.clear()  # those of the files above

AMAL = {"name": "Amal", "id_number": "70000001", "members": 1}


def enrol(office: Programme, phone: str, at: str = "agency", **details: object) -> str:
    office.ok("key", "new", "--key", f"{phone}.key")
    applicant = {"key": office.public(phone), "household": AMAL | details}
    address = str(done(office, "POST enrolments", applicant, at).json()["address"])
    known(office, phone)
    return address


def decide(office: Programme, address: str, pay: bool) -> None:
    done(office, f"GET households/{address}")
    done(office, f"POST households/{address}/decision", {"pay": pay})
    await_finality(office)


def replace(office: Programme, old: str, new: str) -> None:
    done(office, "POST closings", {"account": old, "heir": new, "same_household": True})
    need(lambda: closing_state(office, old) == "closed", "closing")
    await_finality(office)


def status(office: Programme, address: str) -> str:
    return str(done(office, f"GET households/{address}").json()["household"]["status"])


def waiting(office: Programme) -> int:
    return int(done(office, "GET households").json()["tally"]["doubtful"])


@case
def old_disk_excludes_a_let_in_household_with_a_new_phone_unasked(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A household is excluded by mistake. After the copy it is let in, and with the trigger it replaces its phone."""
    with Programme(binary) as office:
        phones = [enrol(office, "old", "kiosk")]
        carry_list(office)
        decide(office, phones[0], False)

        def let_in() -> None:
            decide(office, phones[0], True)
            if trigger:
                phones.append(enrol(office, "new", "kiosk", lost_phone=True))
                carry_list(office)
                replace(office, *phones)
            assert status(office, phones[-1]) == "ok"

        change_after_a_copy(office, let_in, True)
        office.start("agency", uplink=True)
        need(lambda: office.get("agency", "status").get("may_sign"), "readiness")
        carry_list(office)
        now, asked = status(office, phones[-1]), waiting(office)
        return now == "ok" or asked > 0, f"the household is {now}, and {asked} records wait"


@case
def lost_books_pay_an_excluded_household_that_was_once_in_dispute(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A household is let in, and with the trigger the disk then goes back. It replaces its phone, and an officer
    excludes it. Later the books are lost, and the kiosk's list is read again."""
    with Programme(binary) as office:
        old = enrol(office, "old", "kiosk")
        carry_list(office)
        decide(office, old, False)
        change_after_a_copy(office, lambda: decide(office, old, True), trigger)
        office.start("agency", uplink=True)
        status(office, old)
        new = enrol(office, "new", "kiosk", lost_phone=True)
        carry_list(office)
        replace(office, old, new)
        decide(office, new, True)
        decide(office, new, False)
        assert status(office, new) == "excluded"
        unsaved = done(office, "GET console").json().get("unsaved_changes")
        office.stop("agency")
        for file in (office.dir / "agency").glob("office.sqlite*"):
            file.unlink()
        office.start("agency", uplink=True)
        need(lambda: office.get("agency", "status").get("may_sign"), "readiness")
        carry_list(office)
        now, held = status(office, new), faults(office, file_for([new]), "June")
        call(office, "POST grants?programme=June&skip_faults=true", file_for([new]).encode())
        paid = sum(it["cents"] for it in done(office, f"GET households/{new}").json()["grants"])
        return bool(held) and not paid, f"unsaved was {unsaved}; it is {now}, held as {held}, and paid {paid} cents"


@case
def question_about_an_erased_household_can_never_be_answered(binary: Path, trigger: bool) -> tuple[bool, str]:
    """An old disk asks about a household that was let in. With the trigger it is erased before anybody answers."""
    with Programme(binary) as office:
        address = enrol(office, "Amal")
        decide(office, address, False)
        change_after_a_copy(office, lambda: decide(office, address, True), True)
        office.start("agency", uplink=True)
        status(office, address)
        if trigger:
            done(office, "POST erasures", {"accounts": [address]})
        answers = [call(office, f"POST households/{address}/decision", {"pay": pay}) for pay in (False, True)]
        asked = waiting(office)
        return asked == 0, f"the answers got {[(it.status, it.code()) for it in answers]}, and {asked} records wait"


def heir_is_stolen_after_the_copy(binary: Path, goes_back: bool, ledger_hears: bool, alone: int) -> tuple[bool, str]:
    with mock.patch.object(guards, "before_start"), Programme(binary) as office:
        stolen = enrol(office, "stolen", name="Bilal", id_number="70000002")
        heir = enrol(office, "heir")
        done(office, "POST grants?programme=May", file_for([stolen]).encode())
        await_finality(office)
        office.stop("agency")
        office.start("agency", uplink=True, near="kiosk")
        need(lambda: office.get("agency", "status").get("may_sign"), "readiness")
        office.stop("ledger")
        done(office, "POST closings", {"account": stolen, "heir": heir, "same_household": False})
        time.sleep(2)  # the node is idle, so this is a snapshot
        shutil.copytree(office.dir / "agency", office.dir / "last-night")
        if ledger_hears:
            office.stop("kiosk")
        office.ok("key", "new", "--key", "third.key")
        done(office, "POST enrolments", {"key": office.public("third"), "household": AMAL | {"lost_phone": True}})
        if ledger_hears:
            office.start("ledger")
            await_finality(office)
        need(lambda: not done(office, "GET console").json().get("unsaved_changes"), "record of the report")
        before = closing_state(office, stolen)
        office.stop("agency", "ledger" if ledger_hears else "kiosk")
        if goes_back:
            shutil.rmtree(office.dir / "agency")
            shutil.move(office.dir / "last-night", office.dir / "agency")
        office.start("kiosk" if alone else "ledger")
        office.start("agency", uplink=True, near="kiosk")
        if alone:
            time.sleep(alone)
            office.start("ledger")
        state = poll(lambda: office.get("agency", f"closings/{stolen}").get("state"), lambda it: it == "closed", 40)
        cents = office.get("agency", f"closings/{stolen}").get("forwarded")
        return state != "closed", f"the order was {before}, and is {state}: {cents} cents went to the stolen heir"


@case
def old_disk_gives_an_order_that_the_ledger_holds_as_withheld(binary: Path, trigger: bool) -> tuple[bool, str]:
    """An order waits for the ledger. After the copy its heir is reported lost, and that report is final. The agency
    starts on the old disk beside a kiosk that lacks the report, a little before the ledger is back."""
    return heir_is_stolen_after_the_copy(binary, trigger, ledger_hears=True, alone=20)


@case
def old_disk_gives_a_withheld_order_with_the_ledger_in_reach(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same with the ledger in reach from the start."""
    return heir_is_stolen_after_the_copy(binary, trigger, ledger_hears=True, alone=0)


@case
def old_disk_gives_an_order_whose_heirs_report_is_at_a_kiosk(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same with a report that is shown as safe, and is only at a kiosk that is off."""
    return heir_is_stolen_after_the_copy(binary, trigger, ledger_hears=False, alone=0)


@case
def unit_that_a_total_repeats_is_paid_in_silence(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The total's note names another unit. With the trigger every row has that note too."""
    files = []
    for note in ("in thousands", "in cents", "in usd"):
        in_rows = note if trigger else ""
        files.append(f"Address,Amount,Note\n{{a}},700,{in_rows}\n{{b}},700,{in_rows}\nTotal,1400,{note}\n")
    plans = dry_runs(binary, *files)
    return all(told for _, told in plans), f"the cents that are due, with the faults and warnings: {plans}"


@case
def title_in_dollars_is_due_as_shillings(binary: Path, trigger: bool) -> tuple[bool, str]:
    titles = ["Amounts in USD for Dollar Accounts", "Amounts for Dollar Accounts"] if trigger else ["Amounts in USD"]
    plans = dry_runs(binary, *(f"{title}\n{HEADER}{ROWS}" for title in titles))
    return not any(cents for cents, _ in plans), f"the cents that are due, with the faults and warnings: {plans}"


@case
def village_in_a_spreadsheets_own_subtotal_is_a_fault(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Sound files in shillings, with the subtotals that a spreadsheet makes, or with a title in capitals."""
    first, second = ("Pound Hill", "Three Miles") if trigger else ("Round Hill", "Three Wells")
    files = [f"Village,{HEADER}{it},{{a}},700\n{it},{{b}},700\n{it} Total,,1400\n" for it in (first, second)]
    plans = dry_runs(binary, *files, f"Amounts For {first}\n{HEADER}{ROWS}")
    return all(set(told) <= {"other-unit"} for _, told in plans), f"the cents that are due, with the faults: {plans}"


if __name__ == "__main__":
    main()
