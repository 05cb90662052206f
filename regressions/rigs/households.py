"""Households and stalls of a small programme."""

import time
from typing import Any

from rigs.calendars import DatedProgramme
from rigs.console import carry_list, done, funded_phones, register
from rigs.programme import Programme
from rigs.waiting import need, poll


def await_finality(office: Programme) -> None:
    time.sleep(1)
    need(lambda: office.get("agency", "status").get("provisional") == 0, "finality at the agency")


def absent_household(office: Programme, name: str, **details: Any) -> str:
    """Its account is opened, and its phone is then switched off."""
    address = register(office, name, **details)
    carry_list(office)
    office.start(name, "--light", near="kiosk")
    need(lambda: office.get("agency", f"accounts/{address}"), "account at the agency")
    await_finality(office)
    office.stop(name)
    return address


def restart_agency(office: DatedProgramme, seconds_ahead: int) -> None:
    office.stop("agency")
    office.set_calendar(seconds_ahead, "agency")
    office.start("agency", uplink=True)
    need(lambda: office.get("agency", "status").get("may_sign"), "readiness of the agency")


def pay_with_calendar(office: DatedProgramme, address: str, seconds_ahead: int) -> None:
    """Pays May on an agency that has started with this calendar, which is then put right. To refuse until then is
    right too."""
    file = f"address,cents\n{address},5000\n"
    restart_agency(office, seconds_ahead)
    poll(lambda: office.grants(file, "May", "--pay").returncode == 0, bool, 15)
    restart_agency(office, 0)
    need(lambda: office.grants(file, "May", "--pay").returncode == 0, "round")
    await_finality(office)


def market(office: Programme) -> None:
    for name in ("payer", "stall"):
        office.enrol(name)
    funded_phones(office, "payer", "stall")


def refund(office: Programme, sale: str) -> str:
    need(lambda: office.get("stall", f"history/{sale}").get("refundable"), "final sale")
    return str(done(office, f"POST history/{sale}/refund", {}, "stall").json()["id"])


def cut_off(office: Programme, *sticks: str) -> None:
    need(lambda: office.get("kiosk", "status").get("checkpoint"), "checkpoint at the kiosk")
    office.stop("kiosk")
    office.start("kiosk")
    for stick in sticks:
        (office.dir / stick).mkdir()


def cross(office: Programme, stick: str, *ends: str) -> None:
    for end in ends:
        office.ok("boat", stick, "--data", end)
