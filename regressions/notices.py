#!/usr/bin/env python3
"""The agency's notice reaches a stall that is cut off, and changes what she is advised."""

import datetime
import shutil
import zoneinfo
from pathlib import Path

from rigs.cases import case, main
from rigs.console import call, done, funded_phones, register
from rigs.programme import NET, Programme
from rigs.waiting import need, poll

ZONE = "Asia/Dhaka"


def day(from_today: int) -> str:
    return str(datetime.datetime.now(zoneinfo.ZoneInfo(ZONE)).date() + datetime.timedelta(from_today))


def announce(office: Programme, *flags: object) -> None:
    """Signs a notice, and waits until the kiosk has it."""
    office.ok("notice", "--data", "agency", *flags)
    signed = office.get("agency", "notice")["notice"]
    need(lambda: office.get("kiosk", "notice").get("notice") == signed, "notice at the kiosk")


def advice_on(office: Programme, sale: str) -> str:
    entry = poll(lambda: office.get("stall", f"history/{sale}"), lambda it: it.get("advice") not in (None, "wait"), 150)
    return str(entry.get("advice"))


def limit_of(office: Programme, name: str) -> tuple[int, str]:
    wallet = need(lambda: office.get(name, "wallet"), "wallet")
    return wallet["limit"], wallet["limit_origin"]


@case
def first_sale_in_taka_is_risky(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A grant is 4,500.00 taka, and a new stall that is cut off sells rice for 350.00. The control is in dollars."""
    currency, grant, price = ("BDT", 450_000, 35_000) if trigger else ("USD", 5300, 410)
    with Programme(binary) as office:
        if trigger:
            announce(office, "--currency", currency, "--time-zone", ZONE, "--first-limit", 2 * grant)
        for name in ("payer", "stall"):
            register(office, name)
        office.start("payer", "--light", near="kiosk")
        office.grant(["payer"], grant)
        need(lambda: (office.get("payer", "wallet")["money"] or {}).get("final") == grant, "grant")
        office.stop("kiosk")
        office.start("kiosk")
        office.start("stall", "--light", near="kiosk")
        advice, (limit, _) = advice_on(office, office.pay("payer", "stall", price)), limit_of(office, "stall")
        return advice == "accept", f"{price} cents of {currency} get the advice {advice}, with a limit of {limit}"


@case
def stall_sells_for_money_that_nobody_will_cash(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency ends the programme, and is switched off with the ledger. The stall's folder then loses the notice.
    In the control the last day is yet to come."""
    with Programme(binary) as office:
        register(office, "payer")
        register(office, "stall", bank="111")
        funded_phones(office, "payer", "stall")
        announce(office, "--currency", "BDT", "--time-zone", ZONE, "--last-selling-day", day(-1 if trigger else 2))
        need(lambda: office.get("stall", "wallet").get("notice"), "notice at the stall")
        if trigger:
            office.stop("agency", "ledger")
        office.stop("stall")
        (office.dir / "stall/notice.log").unlink()
        office.start("stall", "--light")
        has_ended = (office.get("stall", "wallet")["notice"] or {}).get("selling_has_ended")
        office.stop("stall")
        office.start("stall", "--light", near="kiosk")
        advice, said = advice_on(office, office.pay("payer", "stall", 900)), office.ok("notice", "--data", "stall")
        is_told = has_ended == ("which is over" in said) == trigger
        is_well = is_told and advice == ("risky" if trigger else "accept")
        return is_well, f"the advice is {advice}, and she reads: {said}"


@case
def notice_raises_a_chosen_or_a_restored_limit(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A newcomer has it from her voucher alone. In the control the notice names no limit."""
    with Programme(binary) as office:
        for name in ("careful", "drowned"):
            office.enrol(name)
        office.start("careful", "--light", near="kiosk")
        done(office, "PUT wallet/limit", {"limit": 10_000}, "careful")
        announce(office, "--currency", "BDT", "--time-zone", ZONE, *(["--first-limit", 900_000] if trigger else []))
        announce(office, "--text", "Rice on Friday")
        office.restore("drowned", "restored")
        office.start("restored", "--light", near="kiosk")
        office.enrol("newcomer")
        office.start("newcomer", "--light")
        names = ("careful", "restored", "newcomer")
        for name in names:
            need(lambda: "Rice on Friday" in office.ok("notice", "--data", name), f"notice at {name}")  # noqa: B023
        limits = [limit_of(office, name) for name in names]
        expected = [(10_000, "chosen"), (0, "restored"), (900_000 if trigger else 10_000, "default")]
        return limits == expected, f"the limits are {limits}"


@case
def kiosk_or_an_old_disk_undoes_a_notice(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A kiosk tries to sign one. The agency is restored to before it set the last day, and changes the text."""
    with Programme(binary) as office:
        announce(office, "--currency", "BDT", "--time-zone", ZONE)
        office.stop("agency")
        shutil.copytree(office.dir / "agency", office.dir / "backup")
        office.start("agency", uplink=True)
        announce(office, "--last-selling-day", day(9))
        if trigger:
            assert call(office, "PUT notice", {"currency": "BDT", "time_zone": ZONE}, "kiosk").status == 403
            office.kill("agency")
            shutil.rmtree(office.dir / "agency")
            (office.dir / "agency.key.notice").unlink()
            (office.dir / "backup").rename(office.dir / "agency")
            office.start("agency", uplink=True)
        announce(office, "--text", "Rice on Friday")
        office.ok("key", "new", "--key", "late.key")
        code = done(office, "POST enrolments", {"key": office.public("late")}, "kiosk").json()["code"]
        office.ok("key", "accept", code, *NET, "--key", "late.key")
        office.start("late", "--light")
        seen = [office.get(name, "wallet")["notice"] for name in ("kiosk", "late")]
        said = [(notice["last_selling_day"], notice["text"]) for notice in seen]
        return said == [(day(9), "Rice on Friday"), (day(9), None)], f"the kiosk and a scanned code say {said}"


if __name__ == "__main__":
    main()
