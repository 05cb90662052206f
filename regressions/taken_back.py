#!/usr/bin/env python3
"""Grants that are taken back, and balances that are given back."""

import time
from pathlib import Path
from typing import Any

from rigs.calendars import DAY, DatedProgramme
from rigs.cases import case, main
from rigs.closings import closing_state
from rigs.console import call, carry_list, done, register
from rigs.ending import end_cashing_out, last_days
from rigs.households import absent_household, await_finality, pay_with_calendar
from rigs.programme import Programme
from rigs.rounds import known, settle
from rigs.waiting import need, poll


def recall_in_use(office: Programme, payee: str) -> str:
    """After the last day a recall takes the 50.00 of `late`, who has collected that at a cut-off kiosk, and has paid
    40.00 beside `stall` alone. The kiosk then links again, and the two phones are stopped. Returns that payment."""
    office.stop("ledger")
    office.start("ledger", "--daily-closings", "0")
    late, _, _ = (register(office, name, bank=f"{number}2345") for number, name in enumerate(("late", "stall", "new")))
    known(office, "late", "stall", "new")
    carry_list(office)
    office.grant(["late"])
    end_cashing_out(office)
    terms = {"before": int(time.time()) + 60}
    need(lambda: done(office, "POST recalls/check", terms).json()["accounts"], "uncollected grant")
    done(office, "POST recalls", done(office, "POST recalls/check", terms).json()["next"])
    office.start("stall", near="kiosk")
    need(lambda: office.get("stall", "status").get("may_sign"), "stall that may sign")
    need(lambda: office.get("kiosk", "status")["provisional"] == 0, "grant at the kiosk")
    office.stop("kiosk", "stall")
    office.start("kiosk")
    office.start("late", near="kiosk")
    need(lambda: office.balance("late", at="kiosk") == 5000, "claim")
    office.stop("kiosk", "late")
    office.start("stall")
    office.start("late", near="stall")
    payment = office.pay("late", payee, 4000)
    need(lambda: office.get("stall", f"payments/{payment}").get("verdict") == "applied", "payment")
    office.stop("ledger", "late", "stall")
    office.start("ledger")
    need(lambda: done(office, f"GET closings/{late}").json()["state"] == "closed", "recall")
    office.start("kiosk", uplink=True)
    need(lambda: office.get("agency", "returns").get("accounts"), "her row")
    return payment


def hear_stall(office: Programme, payment: str) -> None:
    office.start("stall", near="kiosk")
    need(lambda: office.get("agency", f"payments/{payment}").get("verdict") == "lost", "her payment")


def give_back(office: Programme) -> int:
    [row] = done(office, "GET returns").json()["accounts"]
    done(office, "POST returns", {"account": row["account"], "heir": office.address("new"), "cents": row["balance"]})
    return int(row["balance"])


@case
def balance_that_was_given_back_still_pays_compensation(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A recalled account had paid a stall. With the trigger that is heard of only after its balance has been given
    back. The budget is 0."""
    with Programme(binary) as office:
        payment = recall_in_use(office, "stall")
        if not trigger:
            hear_stall(office, payment)
        returned = give_back(office)
        if trigger:
            hear_stall(office, payment)
        plan = poll(lambda: done(office, "POST compensation/check", {"budget": 0}).json(), lambda it: it["cases"])
        office.run("compensate", "--budget", 0, "--pay", "--data", "agency")
        [after] = done(office, "POST compensation/check", {"budget": 0}).json()["cases"]
        seen = f"{returned} is given back, and {after['paid']} compensated, of {after['inherited']} taken"
        return returned + after["paid"] <= 5000, f"{seen}. The cap is {after['cap']}, and the cost {plan['cost']}"


@case
def recalled_accounts_cash_out_reaches_nobody(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A recalled account had paid 40.00 of its 50.00: with the trigger as a cash-out, and else to a stall."""
    with Programme(binary) as office:
        payment = recall_in_use(office, "agency" if trigger else "stall")
        hear_stall(office, payment)
        returned = give_back(office)
        settle(office)
        compensated = poll(lambda: done(office, "POST compensation/check", {}).json()["payable"], bool, 15)
        cash = sum(it["cents"] for it in done(office, "GET cash-outs").json()["owed"])
        left = done(office, "GET returns").json()["accounts"][0]["balance"]
        seen = f"{returned} is given back, {compensated} is to be compensated, {cash} cashed, and {left} left"
        return returned + compensated + cash + left == 5000, seen


def recall(office: Programme, address: str, before: int) -> str:
    """Takes back what the Reports page offers, and returns the account's state."""
    end_cashing_out(office)
    offer = done(office, "POST recalls/check", {"before": before}).json()["next"]
    if offer["accounts"]:
        done(office, "POST recalls", offer)
        poll(lambda: done(office, "GET closings").json()["closed"], bool, 30)
    return str(done(office, f"GET households/{address}").json()["account"])


@case
def slow_calendar_lets_a_recall_take_todays_grant(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the agency's calendar is in 1970 for one round. Grants that have waited 90 days are then
    recalled."""
    with DatedProgramme(binary) as office:
        address = absent_household(office, "household")
        pay_with_calendar(office, address, 600 - int(time.time()) if trigger else 0)
        state = recall(office, address, int(time.time()) - 90 * DAY)
        return state == "open", f"the account, whose grant is a minute old, is {state}"


def close(office: Programme, account: str, heir: str, *flags: str) -> None:
    office.ok("close", account, "--heir", heir, "--yes", *flags, "--data", "agency")
    await_finality(office)


@case
def grant_that_came_back_through_an_heir_counts_as_paid(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Nobody collects a grant, and it returns to the agency. With the trigger it has first gone to a replacement
    phone."""
    with Programme(binary) as office:
        last = absent_household(office, "old", id_number="11111")
        office.grant(["old"])
        await_finality(office)
        if trigger:
            old, last = last, absent_household(office, "new", id_number="11111")
            close(office, old, last, "--same-household")
        end_cashing_out(office)
        close(office, last, "agency")
        need(lambda: done(office, "GET console").json()["money"]["reserve"] == 10**9, "whole reserve")
        [row] = done(office, "GET export/statement.csv").rows()
        paid = done(office, "GET programmes").json()["programmes"][0]["cents"]
        seen = f"the reserve is whole, the programme has paid {paid}"
        seen += f", and the statement has {row['amount']}, {row['state']}"
        return paid == 0 and row["amount"] == "0.00", seen


def uncollected_grants(office: Programme, *names: str) -> dict[str, Any]:
    """Pays these households, whose phones are off, and returns the offer to take that back after the last day."""
    known(office, *names)
    office.grant(names)
    await_finality(office)
    end_cashing_out(office)
    return dict(done(office, "POST recalls/check", {"before": 2**40}).json()["next"])


@case
def recalls_leave_no_closing_for_a_stolen_phone(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The ledger may close four accounts a day. With the trigger five grants are taken back first."""
    with Programme(binary) as office:
        office.stop("ledger")
        office.start("ledger", "--daily-closings", "4")
        names = [f"absent{number}" for number in range(5)]
        *_, stolen, heir = (office.enrol(name) for name in (*names, "stolen", "heir"))
        offer = uncollected_grants(office, *names)
        if trigger:
            done(office, "POST recalls", offer)
        recalled = poll(lambda: done(office, "GET closings").json()["closed"], lambda it: it > 2, 10)
        state = done(office, "POST closings", {"account": stolen, "heir": heir}).json()["state"]
        return (recalled, state) == (2 * trigger, "closed"), f"{recalled} are recalled, and the stolen phone is {state}"


@case
def recall_takes_the_grant_of_a_replaced_phone(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the household enrols a replacement phone between the check and the recall."""
    with Programme(binary) as office:
        old = register(office, "old", "agency", id_number="70000001")
        offer = uncollected_grants(office, "old")
        if trigger:
            register(office, "new", "agency", id_number="70000001", lost_phone=True)
        offered = done(office, "POST recalls/check", {"before": 2**40}).json()["next"]["accounts"]
        ordered = call(office, "POST recalls", offer).json().get("accounts")
        return offered == ordered == [old] * (not trigger), f"{offered} is offered, and {ordered} is ordered closed"


@case
def waiting_recall_outlasts_a_longer_programme(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A recall waits for the quota. With the trigger a notice then gives everybody another month."""
    with Programme(binary) as office:
        office.stop("ledger")
        office.start("ledger", "--daily-closings", "0")
        path = f"GET closings/{office.enrol('absent')}"
        done(office, "POST recalls", uncollected_grants(office, "absent"))
        need(lambda: done(office, path).json()["state"] == "over-quota", "waiting recall")
        if trigger:
            serial = done(office, "PUT notice", last_days(30)).json()["notice"]["serial"]
            need(lambda: done(office, "GET notice", at="ledger").json()["notice"]["serial"] == serial, "notice")
        office.stop("ledger")
        office.start("ledger")
        state = poll(lambda: done(office, path).json()["state"], lambda it: it == "closed", 15 if trigger else 60)
        return state == ("lapsed" if trigger else "closed"), f"the recall is {state}"


@case
def recall_that_is_shown_as_lapsed_is_carried_out(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A recall waits for the quota. A notice gives everybody another month, with the trigger while the ledger is
    off. That then starts ten seconds before the agency's node."""
    with Programme(binary) as office:
        office.stop("ledger")
        office.start("ledger", "--daily-closings", "0")
        absent = office.enrol("absent")
        known(office, "absent")
        office.grant(["absent"])
        await_finality(office)
        end_cashing_out(office)
        done(office, "POST recalls", done(office, "POST recalls/check", {"before": 2**40}).json()["next"])
        need(lambda: closing_state(office, absent) == "over-quota", "waiting recall")
        if trigger:
            office.stop("ledger")
        serial = done(office, "PUT notice", last_days(30)).json()["notice"]["serial"]
        if not trigger:
            need(lambda: done(office, "GET notice", at="ledger").json()["notice"]["serial"] == serial, "notice")
            office.stop("ledger")
        shown = closing_state(office, absent)
        office.stop("agency")
        office.start("ledger")
        time.sleep(10)
        office.start("agency", uplink=True)
        end = poll(lambda: closing_state(office, absent), lambda it: it == "closed", 30)
        return (shown, end) == ("lapsed", "lapsed"), f"the recall is shown as {shown}, and ends {end}"


if __name__ == "__main__":
    main()
