#!/usr/bin/env python3
"""What only the agency's own disk knows, and records that nobody has looked at."""

import shutil
from collections.abc import Callable
from pathlib import Path

from rigs.cases import case, main
from rigs.console import call, carry_list, done, faults, register
from rigs.programme import Programme
from rigs.rounds import file_for, known
from rigs.waiting import need, poll


def change_after_a_copy(office: Programme, change: Callable[[], object], goes_back: bool) -> None:
    """Makes a change, and stops the agency's node. Its folder then `goes_back` to a copy from before that."""
    office.stop("agency")
    shutil.copytree(office.dir / "agency", office.dir / "last-night")
    office.start("agency", uplink=True)
    change()
    office.stop("agency")
    if goes_back:
        shutil.rmtree(office.dir / "agency")
        shutil.move(office.dir / "last-night", office.dir / "agency")


@case
def old_disk_forgets_an_exclusion(binary: Path, trigger: bool) -> tuple[bool, str]:
    with Programme(binary) as office:
        fraud = register(office, "fraud", "agency")
        known(office, "fraud")
        change_after_a_copy(office, lambda: done(office, f"POST households/{fraud}/decision", {"pay": False}), trigger)
        office.start("agency", uplink=True)
        held = faults(office, file_for([fraud]), "June")
        return bool(held), f"its row is held as {held}"


@case
def old_disk_forgets_an_erasure(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The household has enrolled at the agency's own desk, so no kiosk has its tombstone."""
    with Programme(binary) as office:
        leaver = register(office, "leaver", "agency")
        known(office, "leaver")
        change_after_a_copy(office, lambda: done(office, "POST erasures", {"accounts": [leaver]}), trigger)
        office.start("agency", uplink=True)
        name = done(office, f"GET households/{leaver}").json()["household"]["details"]["name"]
        return not name, f"its name is {name!r}"


@case
def old_disk_with_no_route_pays_a_phone_that_is_to_be_closed(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The order waits for the quota. The agency then restarts beside a kiosk, and neither has a link to the ledger."""
    with Programme(binary) as office:
        office.stop("ledger")
        office.start("ledger", "--daily-closings", "0")
        order = {"account": office.enrol("stolen"), "heir": office.enrol("heir")}
        known(office, "stolen", "heir")
        change_after_a_copy(office, lambda: done(office, "POST closings", order), trigger)
        office.stop("ledger", "kiosk")
        office.start("kiosk")
        office.start("agency", near="kiosk")

        def may_sign() -> bool:
            call(office, "POST wallet/overrule", {"confirm": True})
            return bool(office.get("agency", "status").get("may_sign"))

        need(may_sign, "readiness of the agency", 300)
        file = file_for([order["account"]]).encode()
        plan = poll(lambda: call(office, "POST grants/check?programme=June", file), lambda it: it.status == 200, 20)
        due = plan.json().get("due", {}).get("grants")
        return not due, f"the dry run gets {plan.status}, and would pay {due} grants"


@case
def household_that_a_stolen_kiosk_has_invented_is_paid(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Nobody at the agency has looked at its record. In the control the kiosk has been closed first."""
    with Programme(binary) as office:
        invented = register(office, "invented")
        known(office, "invented")
        records = done(office, "POST enrolments/list", at="kiosk").body
        if not trigger:
            office.ok("close", office.address("kiosk"), "--heir", "agency", "--data", "agency")
        done(office, "POST households", records)
        held = faults(office, file_for([invented]), "June")
        return bool(held), f"its row is held as {held}"


@case
def erased_phone_that_enrols_again_is_never_seen(binary: Path, trigger: bool) -> tuple[bool, str]:
    """An erased household enrols again, with the trigger on the same phone. The agency is to be asked about it."""
    with Programme(binary) as office:
        details = {"name": "Amal", "id_number": "70000001", "members": 1}
        address = register(office, "old", "agency", id_number=details["id_number"])
        known(office, "old")
        done(office, "POST erasures", {"accounts": [address]})
        office.ok("key", "new", "--key", "new.key")
        done(
            office,
            "POST enrolments",
            {"key": office.public("old" if trigger else "new"), "household": details},
            "kiosk",
        )
        carry_list(office)
        doubtful = done(office, "GET households").json()["tally"]["doubtful"]
        return doubtful == 1, f"{doubtful} records wait for a decision"


if __name__ == "__main__":
    main()
