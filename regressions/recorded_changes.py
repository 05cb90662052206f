#!/usr/bin/env python3
"""Where the records of exclusions, and the withholding of orders, meet the rest of the books."""

import shutil
import time
from pathlib import Path
from unittest import mock

import guards
from changed_meanwhile import name_staff
from every_change import Desk
from misread_rows import HEADER, ROWS, dry_runs
from rigs.calendars import DAY, DatedProgramme
from rigs.cases import CASES, case, main
from rigs.closings import closing_state
from rigs.console import call, carry_list, done, faults, register
from rigs.ending import end_cashing_out
from rigs.households import await_finality, cut_off
from rigs.programme import Programme
from rigs.rounds import file_for, known
from rigs.waiting import need, poll
from unsaved_books import change_after_a_copy

CASES.clear()  # those of the files above


def pay_place(office: Programme, place: str, cents: int) -> None:
    file = done(office, f"GET export/grants.csv?each={cents}&place={place}").body
    poll(lambda: call(office, f"POST grants?programme={place}&skip_faults=true", file), lambda it: it.status != 503)
    await_finality(office)


@case
def old_disk_pays_a_duplicate_that_was_joined_to_its_original(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A spouse's record, from another camp, is excluded as a duplicate. After the copy, his account is closed to hers,
    as one household. Each camp is then paid its own rate."""
    with Programme(binary) as office:
        original = register(office, "Amal", "agency", id_number="70000001", phone="0712345678", place="North")
        duplicate = register(office, "Bilal", "agency", id_number="70000002", phone="0712345678", place="South")
        known(office, "Amal", "Bilal")
        done(office, f"POST households/{duplicate}/decision", {"pay": False})

        def join() -> None:
            done(office, "POST closings", {"account": duplicate, "heir": original, "same_household": True})
            need(lambda: closing_state(office, duplicate) == "closed", "closing")
            done(office, "POST grants/check?programme=May", file_for([original]).encode())
            await_finality(office)

        change_after_a_copy(office, join, trigger)
        office.start("agency", uplink=True)
        status = done(office, f"GET households/{duplicate}").json()["household"]["status"]
        counted = done(office, "GET households").json()["tally"]["households"]
        pay_place(office, "North", 5000)
        pay_place(office, "South", 6000)
        paid = sum(it["cents"] for it in done(office, "GET programmes").json()["programmes"])
        return paid == 5000, f"the duplicate is {status}, and {counted} households are counted and paid {paid} cents"


@case
def approved_recall_by_hand_is_withheld_by_its_own_proposal(binary: Path, trigger: bool) -> tuple[bool, str]:
    """After the last day, an unused account is closed to the agency. With the trigger that takes two people."""
    with Programme(binary) as office:
        desk = Desk(office)
        end_cashing_out(office)
        unused = desk.enrol()
        await_finality(office)
        desk.order("POST grants?programme=May", file_for([unused]).encode())
        await_finality(office)
        order = {"account": unused, "heir": office.address("agency")}
        if trigger:
            desk.approver, _, desk.officer = name_staff(office)
            answer = desk.approve("POST closings", desk.propose("POST closings", order))
        else:
            answer = done(office, "POST closings", order)
        later = poll(lambda: desk.ask(f"GET closings/{unused}")["state"], lambda it: it == "closed", 60)
        said = answer.json().get("state")
        return said != "withheld" and later == "closed", f"the answer is {said}, and a minute later it is {later}"


@case
def flat_battery_at_the_agency_dates_a_kiosks_last_list_1970(binary: Path, trigger: bool) -> tuple[bool, str]:
    with DatedProgramme(binary) as office:
        register(office, "Amal")
        known(office, "Amal")
        cut_off(office)
        carry_list(office)
        records = done(office, "POST enrolments/list", at="kiosk").body
        if trigger:
            office.flatten_battery("agency")
        status = call(office, "POST households", records).status
        office.set_calendar(0, "agency")
        [kiosk] = done(office, "GET kiosks").json()
        last = kiosk["kiosk"]["last_list"]
        return last > time.time() - DAY, f"the list got {status}, and the last list is dated {last}"


@case
def erased_phone_that_enrols_at_its_own_kiosk_is_never_seen(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The kiosk is reached by boat, and has not heard of the erasure. In the control the household has a new key."""
    with Programme(binary) as office:
        address = register(office, "Amal", id_number="70000001")
        known(office, "Amal")
        carry_list(office)
        cut_off(office)
        done(office, "POST erasures", {"accounts": [address]})
        time.sleep(2)
        office.ok("key", "new", "--key", "new.key")
        details = {"name": "Amal", "id_number": "70000001", "members": 1}
        applicant = {"key": office.public("Amal" if trigger else "new"), "household": details}
        answer = poll(lambda: call(office, "POST enrolments", applicant, "kiosk"), lambda it: it.status != 503)
        carry_list(office)
        doubtful = done(office, "GET households").json()["tally"]["doubtful"]
        return answer.code() == "erased" or doubtful == 1, f"the desk got {answer.status}, and {doubtful} records wait"


@case
def later_exclusion_is_undone_by_a_step_that_the_disk_had_lost(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A household is excluded and let in. The disk goes back, with no route, and an officer then excludes it."""
    with Programme(binary) as office:
        fraud = register(office, "fraud", "agency")
        known(office, "fraud")
        cut_off(office)

        def decide(*answers: bool) -> None:
            for pay in answers:
                done(office, f"POST households/{fraud}/decision", {"pay": pay})

        def exclude_and_let_in() -> None:
            decide(False, True)
            await_finality(office)

        change_after_a_copy(office, exclude_and_let_in, trigger)
        office.start("agency", near="kiosk")

        def may_sign() -> bool:
            call(office, "POST wallet/overrule", {"confirm": True})
            return bool(office.get("agency", "status").get("may_sign"))

        need(may_sign, "readiness of the agency", 300)
        decide(False)
        unsaved = done(office, "GET console").json().get("unsaved_changes")
        office.stop("agency")
        office.start("agency", uplink=True)
        need(lambda: office.get("agency", "status").get("may_sign"), "readiness")
        await_finality(office)
        status = done(office, f"GET households/{fraud}").json()["household"]["status"]
        return status == "excluded", f"unsaved_changes was {unsaved}, and the household is now {status}"


def enrol_amal(office: Programme, phone: str) -> str:
    office.ok("key", "new", "--key", f"{phone}.key")
    details = {"name": "Amal", "id_number": "70000001", "members": 1}
    return str(
        done(office, "POST enrolments", {"key": office.public(phone), "household": details}, "kiosk").json()["address"]
    )


@case
def lost_books_exclude_the_original_of_a_closed_duplicate(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A household's second record is excluded, and is closed to the first. The kiosk's list is read again."""
    with Programme(binary) as office:
        original = enrol_amal(office, "first")
        duplicate = enrol_amal(office, "second")
        known(office, "first", "second")
        carry_list(office)
        done(office, f"POST households/{duplicate}/decision", {"pay": False})
        done(office, "POST closings", {"account": duplicate, "heir": original, "same_household": True})
        need(lambda: closing_state(office, duplicate) == "closed", "closing")
        assert done(office, f"GET households/{original}").json()["household"]["status"] == "ok"
        await_finality(office)
        office.stop("agency")
        for file in (office.dir / "agency").glob("office.sqlite*") if trigger else ():
            file.unlink()
        office.start("agency", uplink=True)
        need(lambda: office.get("agency", "status").get("may_sign"), "readiness")
        carry_list(office)
        status = done(office, f"GET households/{original}").json()["household"]["status"]
        doubtful = done(office, "GET households").json()["tally"]["doubtful"]
        held = faults(office, file_for([original]), "June")
        return not held, f"the original is {status}, its row is held as {held}, and {doubtful} records wait"


@case
def order_is_shown_as_sent_while_the_agency_waits_for_its_chain(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The ledger is off when a stolen phone is ordered closed. The agency's disk then goes back to a copy that has the
    order. Its last block is only at a kiosk that stays away."""
    with mock.patch.object(guards, "before_start"), Programme(binary) as office:
        stolen, heir = office.enrol("stolen"), office.enrol("heir")
        known(office, "stolen", "heir")
        office.stop("ledger", "agency")
        office.start("agency", uplink=True, near="kiosk")
        need(lambda: office.get("agency", "status").get("may_sign"), "readiness", 300)
        done(office, "POST closings", {"account": stolen, "heir": heir})
        office.stop("agency")
        shutil.copytree(office.dir / "agency", office.dir / "last-night")
        office.start("agency", near="kiosk")
        office.pay("agency", "kiosk", 100)
        office.stop("agency", "kiosk")
        if trigger:
            shutil.rmtree(office.dir / "agency")
            shutil.move(office.dir / "last-night", office.dir / "agency")
        office.start("ledger")
        office.start("agency", uplink=True)
        state = poll(lambda: office.get("agency", f"closings/{stolen}").get("state"), lambda it: it == "closed", 60)
        return state == "closed", f"a minute after the ledger's return the order is {state}"


@case
def name_of_a_village_in_a_subtotal_or_a_title_is_a_fault(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Sound files in shillings. With the trigger a village is named as some currency or unit is."""
    first, second = ("Pound Hill", "Three Miles") if trigger else ("Round Hill", "Three Wells")
    files = [f"Village,{HEADER}{it},{{a}},700\n{it},{{b}},700\n{it},Total,1400\n" for it in (first, second)]
    plans = dry_runs(binary, *files, f"Amounts for {first}\n{HEADER}{ROWS}")
    return all(set(told) <= {"other-unit"} for _, told in plans), f"the cents that are due, with the faults: {plans}"


@case
def unit_in_a_title_is_ignored_in_silence(binary: Path, trigger: bool) -> tuple[bool, str]:
    titles = ["All figures in usd", "Payments in eur", "Amounts in hundreds"] if trigger else ["All figures in USD"]
    plans = dry_runs(binary, *(f"{title}\n{HEADER}{ROWS}" for title in titles))
    return all(told for _, told in plans), f"the cents that are due, with the faults and warnings: {plans}"


if __name__ == "__main__":
    main()
