#!/usr/bin/env python3
"""A recall has closed an account whose owner had collected her grant out of reach. She must get her balance back."""

from pathlib import Path

from after_recovery import restart_agency
from agency_cases import final_money
from books_disks import known_at_agency
from exclusions import closing, recall_over_quota, restart_ledger
from rigs.cases import CASES, case, main
from rigs.console import call, done, register
from rigs.programme import NET, Programme
from rigs.waiting import need, poll

CASES.clear()  # those of the files above


def recall_out_of_reach(office: Programme, collects: bool, spends: int, *role: str) -> None:
    """The ledger carries a recall out while the kiosk is cut off. The kiosk then links again."""
    restart_ledger(office, 0)
    for name in ("late", "stall", "new", "other"):
        register(office, name)
    known_at_agency(office, "late", "stall", "new", "other")
    office.grant(["late"])
    recall_over_quota(office, "late")
    office.start("stall", near="kiosk")
    need(lambda: office.get("stall", "status").get("may_sign"), "stall that may sign")
    need(lambda: office.get("kiosk", "status")["provisional"] == 0, "grant at the kiosk")
    office.stop("kiosk")
    office.start("kiosk")
    if collects:
        office.start("late", *role, near="kiosk")
        need(lambda: office.balance("late", at="kiosk") == 5000, "claim")
    if spends:
        office.pay("late", "stall", spends)
        need(lambda: office.balance("stall", at="kiosk") == spends, "sale")
    restart_ledger(office, 200)
    need(lambda: closing(office, "late") == "closed", "recall")
    office.stop("kiosk")
    office.start("kiosk", uplink=True)
    need(lambda: office.get("kiosk", f"closings/{office.address('late')}").get("state") == "closed", "news")


def listed(office: Programme) -> list[tuple[int, int, int]]:
    return [(it["spent"], it["returned"], it["balance"]) for it in office.get("agency", "returns").get("accounts", [])]


@case
def recalled_account_in_use_is_not_listed(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger her light wallet has collected the grant, and has spent none of it."""
    with Programme(binary) as office:
        recall_out_of_reach(office, trigger, 0, "--light")
        seen = poll(lambda: listed(office), bool, 60 if trigger else 10)
        return seen == [(0, 0, 5000)] * trigger, f"the console lists {seen}"


@case
def recalled_balance_is_given_back_once(binary: Path, trigger: bool) -> tuple[bool, str]:
    """She has spent 20.00 of 50.00. With the trigger the agency loses its disk once the rest is given back."""
    with Programme(binary) as office:
        recall_out_of_reach(office, True, 2000)
        need(lambda: listed(office) == [(2000, 0, 3000)], "her row")
        order = {"account": office.address("late"), "heir": office.address("new"), "cents": 3000}
        assert call(office, "POST returns", order | {"cents": 5000}).code() == "owed-changed"
        assert call(office, "POST returns", order | {"heir": office.address("agency")}).code() == "bad-heir"
        assert done(office, "POST returns", order).json()["new"]
        need(lambda: done(office, "POST compensation", {}).json()["payments"], "compensation")
        known_at_agency(office)
        restart_agency(office, loses_disk=trigger)
        again = done(office, "POST returns", order).json()["new"]
        elsewhere = call(office, "POST returns", order | {"heir": office.address("other")}).code()
        office.start("new", "--light", near="kiosk")
        need(lambda: final_money(office, "new") and final_money(office, "stall"), "their money")
        office.ok("export", "whole", *NET, "--data", "ledger")
        office.ok("audit", "whole", *NET)
        seen = (again, elsewhere, listed(office), final_money(office, "new"), final_money(office, "stall"))
        return seen == (False, "owed-changed", [(2000, 3000, 0)], 3000, 2000), f"afterwards: {seen}"


@case
def grant_that_was_given_back_counts_as_taken_back(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A recall has taken a grant that was in use. With the trigger its balance has been given back."""
    with Programme(binary) as office:
        recall_out_of_reach(office, True, 0, "--light")
        need(lambda: listed(office) == [(0, 0, 5000)], "her row")
        late = office.address("late")
        if trigger:
            done(office, "POST returns", {"account": late, "heir": office.address("new"), "cents": 5000})
        [row] = done(office, "GET export/statement.csv").rows()
        [programme] = done(office, "GET programmes").json()["programmes"]
        states = {
            row["state"],
            done(office, "GET rounds/1/report.csv").rows()[0]["state"],
            done(office, f"GET households/{late}").json()["grants"][0]["state"],
        }
        seen = (states, row["amount"], row["taken_back"], programme["cents"], programme["taken_back"])
        right = ({"given-back"}, "50.00", "0.00", 5000, 0) if trigger else ({"taken-back"}, "0.00", "50.00", 0, 5000)
        return seen == right, f"its states, and what the statement and the programme have paid and taken back: {seen}"


if __name__ == "__main__":
    main()
