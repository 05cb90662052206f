#!/usr/bin/env python3
"""The agency pays June's round ahead. In each control the round has no due date, or the fault does not happen."""

import shutil
from pathlib import Path

from rigs.calendars import DAY, DatedProgramme, day
from rigs.cases import case, main
from rigs.console import call, done, register
from rigs.ending import last_days
from rigs.programme import NET, Programme
from rigs.waiting import need, poll

JUNE = day(30)


def money(office: Programme, name: str) -> tuple[int | None, list[int]]:
    """Her balance, and her grants that are not due."""
    wallet = office.get(name, "wallet")
    return (wallet.get("money") or {}).get("shown"), [grant["amount"] for grant in wallet.get("paid_ahead", [])]


def reaches(office: Programme, name: str, balance: int, ahead: list[int]) -> tuple[int | None, list[int]]:
    return poll(lambda: money(office, name), (balance, ahead).__eq__, 150)


def pay_june(office: Programme, names: list[str], is_ahead: bool = True) -> None:
    office.grant(names, 5000, "June", *(["--due-on", JUNE] if is_ahead else []))
    need(lambda: office.get("agency", "status").get("provisional") == 0, "finality")


def states(office: Programme) -> list[tuple[str, str]]:
    return [(row["state"], row["due_on"]) for row in done(office, "GET export/statement.csv").rows()]


def audit(office: Programme) -> None:
    need(lambda: office.get("agency", "status").get("provisional") == 0, "finality")
    office.ok("export", "out", *NET, "--data", "agency")
    office.ok("audit", "out", *NET)


@case
def cut_off_valley_gets_no_round(binary: Path, trigger: bool) -> tuple[bool, str]:
    """One phone goes by its own clock, and one in 1970 by the kiosk's. In the control the day has not come."""
    with DatedProgramme(binary) as office:
        for name in ("amina", "bilal"):
            register(office, name)
            office.start(name, "--light", near="kiosk")
        pay_june(office, ["amina", "bilal"])
        assert [reaches(office, name, 0, [5000]) for name in ("amina", "bilal")] == [(0, [5000])] * 2
        assert "not due" in office.ok("balance", "--data", "amina") and states(office) == [("not-due", JUNE)] * 2
        office.kill("kiosk", "bilal")
        office.flatten_battery("bilal")
        office.set_calendar((31 if trigger else 28) * DAY, "kiosk", "amina")
        office.start("kiosk")
        office.start("bilal", "--light", near="kiosk")
        expected: tuple[int, list[int]] = (5000, []) if trigger else (0, [5000])
        for name in ("amina", "bilal"):
            need(lambda: office.get(name, "wallet").get("may_sign"), "readiness")  # noqa: B023
        seen = [reaches(office, name, *expected) for name in ("amina", "bilal")]
        if trigger:
            office.pay("bilal", "amina", 5000)
            seen.append(reaches(office, "amina", 10_000, []))
        return seen[:2] == [expected] * 2 and seen[2:] in ([], [(10_000, [])]), f"they have {seen}"


@case
def restored_agency_pays_a_round_again_or_early(binary: Path, trigger: bool) -> tuple[bool, str]:
    """It loses its disk, and pays June's file again with a newcomer, and with no date."""
    with Programme(binary) as office:
        for name in ("amina", "newcomer"):
            register(office, name)
            office.start(name, "--light", near="kiosk")
        pay_june(office, ["amina"])
        if trigger:
            office.kill("agency")
            shutil.rmtree(office.dir / "agency")
            office.start("agency", uplink=True)
        pay_june(office, ["amina", "newcomer"], is_ahead=False)
        office.grant(["amina", "newcomer"], 5000, "May")
        seen = [reaches(office, name, 5000, [5000]) for name in ("amina", "newcomer")]
        audit(office)
        return seen == [(5000, [5000])] * 2 and len(states(office)) == 4, f"they have {seen}, of {states(office)}"


@case
def recall_takes_a_grant_that_is_not_due(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Her phone is never on. The agency's clock then jumps past the day, and the ledger's does not."""
    with DatedProgramme(binary) as office:
        address = register(office, "amina")
        pay_june(office, ["amina"], is_ahead=trigger)
        done(office, "PUT notice", {**last_days(-1), "even_if_paid_ahead": True})
        found = [done(office, "POST recalls/check", {"before": 2**40}).json()["cents"]]
        recall = {"before": 2**40, "accounts": [address], "cents": 5000}
        office.set_calendar(90 * DAY, "agency")
        refusals = [call(office, line, recall).code() for line in ("POST recalls/check", "POST recalls")]
        assert refusals == ["date-in-doubt"] * 2, refusals
        office.stop("ledger")
        found.append(done(office, "POST recalls/check", {"before": 2**40}).json()["cents"])
        office.set_calendar(0, "agency")
        office.start("ledger")
        need(lambda: done(office, "GET console").json()["halt"] is None, "link to the ledger")
        found.append(done(office, "POST recalls", recall).json()["cents"])
        return found == [0 if trigger else 5000] * 3, f"the checks and the recall find {found}"


@case
def heir_gets_a_grant_early_or_twice(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Her phone is stolen. The dry run shows the grant, and the new phone gets it on its day."""
    with DatedProgramme(binary) as office:
        old, new = register(office, "stolen"), office.enrol("heir")
        office.start("heir", "--light", near="kiosk")
        pay_june(office, ["stolen"], is_ahead=trigger)
        close = ["close", old, "--heir", new, "--same-household", "--data", "agency"]
        is_shown = f"50.00 that is not due until {JUNE}" in office.ok(*close, "--dry-run")
        need(lambda: office.run(*close).returncode == 0, "closing")
        expected: tuple[int, list[int]] = (0, [5000]) if trigger else (5000, [])
        before = reaches(office, "heir", *expected)
        again = office.grants(f"address,cents\n{new},5000\n", "June", "--pay")
        office.set_calendar(31 * DAY, "heir")
        after = reaches(office, "heir", 5000, [])
        audit(office)
        is_well = is_shown == trigger and before == expected and again.returncode != 0 and after == (5000, [])
        return is_well, f"the dry run shows it: {is_shown}; the heir has {before}, and then {after}"


@case
def mistyped_due_day_locks_a_round_away(binary: Path, trigger: bool) -> tuple[bool, str]:
    with Programme(binary) as office:
        file = f"address,cents\n{register(office, 'amina')},5000\n".encode()
        office.ok(
            "notice", "--currency", "BDT", "--time-zone", "UTC", "--last-selling-day", day(60), "--data", "agency"
        )
        need(lambda: not done(office, "POST grants/check?programme=June", file).json()["faults"], "her account")
        refusals = {day(-2): "due-day-over", day(400): "due-day-far", day(62): "due-day-after-end", "1/6": "bad-day"}
        days = refusals if trigger else {JUNE: None}
        codes = [call(office, f"POST grants?programme=June&due_on={due}", file) for due in days]
        seen = [answer.code() for answer in codes]
        paid = sum(programme["cents"] for programme in done(office, "GET programmes").json()["programmes"])
        return seen == list(days.values()) and paid == (0 if trigger else 5000), f"{seen}, and {paid} cents are paid"


@case
def hundreds_of_rows_paid_ahead_hide_a_later_grant(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Her phone is off while a round pays her a cent ahead in each of 12 rows. With the trigger, rounds of 600 and 17
    rows are tried, and eight programmes then each pay her the 16 that are allowed. May's round then pays her 50.00 in
    twenty rows."""
    with Programme(binary) as office:
        address = register(office, "amina")

        def rows_of(count: int, cents: int) -> str:
            return "address,cents,reference\n" + "".join(f"{address},{cents},{row}\n" for row in range(count))

        need(lambda: office.grants(rows_of(1, 1), "June").returncode == 0, "her account")
        for count in (600, 17) * trigger:
            ran = office.grants(rows_of(count, 1), "June", "--pay", "--due-on", JUNE)
            if ran.returncode == 0 or "at most 16 rows" not in ran.stdout + ran.stderr:
                return False, f"a round of {count} rows ahead says: {ran.stdout[-200:]}{ran.stderr[-200:]}"
        for cents in range(1, 9 if trigger else 2):
            file, terms = rows_of(16 if trigger else 12, cents), (f"June {cents}", "--pay", "--due-on", JUNE)
            need(lambda: office.grants(file, *terms).returncode == 0, "round")  # noqa: B023
        need(lambda: office.grants(rows_of(20, 250), "May", "--pay").returncode == 0, "round")
        need(lambda: office.get("agency", "status").get("provisional") == 0, "finality")
        office.start("amina", "--light", near="kiosk")
        need(lambda: money(office, "amina")[1], "grants")
        balance, ahead = poll(lambda: money(office, "amina"), lambda it: it[0] == 5000, 90)
        return balance == 5000, f"she has {balance} of 5000, and {len(ahead)} grants that are not due"


if __name__ == "__main__":
    main()
