#!/usr/bin/env python3
"""What the agency hears of its kiosks by the uplink: their health, and their lists."""

import shutil
from pathlib import Path
from typing import Any

from rigs.cases import case, main
from rigs.console import call, done, faults, register
from rigs.programme import Programme
from rigs.waiting import need, poll


def contact(office: Programme, name: str) -> dict[str, Any]:
    listed = [it for it in done(office, "GET kiosks").json() if it["kiosk"]["address"] == office.address(name)]
    return (listed[0]["contact"] if listed else None) or {}


def registered(office: Programme) -> int:
    return int(done(office, "GET households").json()["tally"]["households"])


def fetch_lists(office: Programme, households: int) -> int:
    """Asks for the lists, and returns how many households the register has once that is so many, or time is up."""
    office.ok("kiosks", "--fetch-lists", "--data", "agency")
    return poll(lambda: done(office, "GET kiosks") and registered(office), lambda count: count == households)


@case
def agency_cannot_see_which_kiosk_is_down(binary: Path, trigger: bool) -> tuple[bool, str]:
    """One kiosk has a name, and another has only enrolled somebody. With the trigger the first is killed."""
    with Programme(binary) as office:
        office.kiosk("ford")
        office.enrol("resident")
        done(office, f"PUT kiosks/{office.address('ford')}", {"name": "Ford"})
        need(lambda: all(contact(office, name).get("in_touch") for name in ("ford", "kiosk")), "answers")
        if trigger:
            office.kill("ford")
            poll(lambda: contact(office, "ford")["in_touch"], lambda in_touch: not in_touch)
        need(lambda: contact(office, "kiosk")["in_touch"], "answer")
        ford, version = contact(office, "ford"), office.ok("--version").split()[1]
        printed = office.ok("kiosks", "--data", "agency")
        office.kill(*office.processes.keys() & {"agency", "ford"})
        office.start("agency", uplink=True)
        remembered = contact(office, "ford")
        is_right = (ford["in_touch"], ford["version"]) == (not trigger, version) and ford["free_bytes"] > 0
        is_printed = f"Ford {office.address('ford')}\n  {'SILENT' if trigger else 'In touch'}" in printed
        return is_right and is_printed and not remembered.get("in_touch"), f"{ford}, and then {remembered}. {printed}"


@case
def household_needs_a_list_on_a_stick_though_there_is_an_uplink(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Nobody carries a list. With the trigger the kiosk is cut off while she enrols, and the ledger is restarted."""
    with Programme(binary) as office:
        register(office, "first", id_number="11111")
        fetch_lists(office, 1)
        if trigger:
            office.stop("ledger")
        address = register(office, "newcomer", id_number="22222")
        if trigger:
            office.start("ledger")
        count = poll(lambda: done(office, "GET kiosks") and registered(office), lambda count: count == 2)
        held = poll(lambda: faults(office, f"address,cents\n{address},5000\n", "May"), lambda held: not held)
        again = done(office, "POST households", done(office, "POST enrolments/list", at="kiosk").body).json()
        is_right = (count, held, again["added"], again["doubtful"]) == (2, {}, 0, 0)
        return is_right, f"the register has {count}, her row has the faults {held}, and the file then gives {again}"


@case
def old_disk_at_either_end_loses_a_fetched_household(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the kiosk's books go back between two enrolments, and the agency's books are then deleted."""
    with Programme(binary) as office:
        register(office, "first")
        office.stop("kiosk")
        shutil.copy(office.dir / "kiosk/office.sqlite", office.dir / "copy.sqlite")
        office.start("kiosk", uplink=True)
        register(office, "second")
        counts = [fetch_lists(office, 2)]
        if trigger:
            office.stop("kiosk")
            shutil.copy(office.dir / "copy.sqlite", office.dir / "kiosk/office.sqlite")
            office.start("kiosk", uplink=True)
        register(office, "third")
        counts.append(fetch_lists(office, 3))
        if trigger:
            office.stop("agency")
            for file in (office.dir / "agency").glob("office.sqlite*"):
                file.unlink()
            office.start("agency", uplink=True)
        counts.append(fetch_lists(office, 2 if trigger else 3))
        return counts == [2, 3, 2 if trigger else 3], f"the register has had {counts} households"


@case
def renewal_takes_a_quota_below_the_number_enrolled(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A kiosk has enrolled two. Its renewal has a quota of two, or with the trigger of one."""
    with Programme(binary) as office:
        for name in ("first", "second"):
            office.enrol(name)
        need(lambda: [it["enrolled"] for it in done(office, "GET kiosks").json()] == [2], "enrolments")
        terms = {"key": office.public("kiosk"), "name": "Ford", "quota": 1 if trigger else 2, "days": 30}
        answer = call(office, "POST kiosks", terms)
        return answer.code() == ("quota-below-enrolled" if trigger else None), f"it gets {answer.status}"


if __name__ == "__main__":
    main()
