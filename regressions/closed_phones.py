#!/usr/bin/env python3
"""A stolen phone is closed whatever the calendars say, and its money goes to the right heir and bank account."""

import time
from pathlib import Path

from rigs.calendars import DatedProgramme
from rigs.cases import case, main
from rigs.closings import closing_state
from rigs.console import call, done, register
from rigs.ending import last_days
from rigs.households import await_finality
from rigs.programme import Programme
from rigs.rounds import known
from rigs.waiting import need, poll


def close_as_the_page_does(office: Programme, account: str) -> str:
    """The page asks first whether the phone is lost (browser/taking-back.test.js), and the officer says yes."""
    answer = call(
        office, "POST closings", {"account": account, "heir": office.address("agency"), "reported_lost": True}
    )
    return answer.code() or poll(lambda: closing_state(office, account), lambda it: it == "closed", 30)


@case
def wrong_calendar_keeps_the_page_from_closing_a_stolen_phone(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The phone has a grant to collect, and no replacement yet. With the trigger the ledger is three hours slow."""
    with DatedProgramme(binary) as office:
        stolen = office.enrol("stolen")
        known(office, "stolen")
        office.grant(["stolen"])
        await_finality(office)
        office.set_calendar(-3 * 3600 * trigger, "ledger")
        time.sleep(5)
        end = close_as_the_page_does(office, stolen)
        return end == "closed", f"the closing is {end}"


@case
def page_closes_a_stolen_phone_as_a_recall(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The ledger may close two accounts a day, and has closed one. With the trigger cashing out has ended."""
    with Programme(binary) as office:
        office.stop("ledger")
        office.start("ledger", "--daily-closings", "2")
        first, stolen = office.enrol("first"), office.enrol("stolen")
        known(office, "first", "stolen")
        office.grant(["first", "stolen"])
        await_finality(office)
        done(office, "PUT notice", last_days(-1 if trigger else 30))
        ends = [close_as_the_page_does(office, it) for it in (first, stolen)]
        return ends == ["closed"] * 2, f"the closings are {ends}"


@case
def waiting_order_hands_a_balance_to_an_heir_stolen_since(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The ledger is off. The heir is reported lost: with the trigger after the order, and else before it."""
    with Programme(binary) as office:
        old, heir = office.enrol("old"), register(office, "heir", "agency", id_number="70000001")
        known(office, "old", "heir")
        office.grant(["old"])
        await_finality(office)
        office.stop("ledger")
        if trigger:
            done(office, "POST closings", {"account": old, "heir": heir})
        register(office, "new", "agency", id_number="70000001", lost_phone=True)
        code = call(office, "POST closings", {"account": old, "heir": heir}).code()
        office.start("ledger")
        end = poll(lambda: office.get("agency", f"closings/{old}"), lambda it: it.get("forwarded"), 30)
        return not end.get("forwarded"), f"the agency says {code}, and the order ends {end}"


@case
def cash_out_goes_to_the_oldest_bank_account(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall's second phone has her new bank account, and her third has none. With the trigger both earlier phones
    are closed to the third, so that a person must decide, and else each to the next."""
    with Programme(binary) as office:
        details = {"id_number": "70000001"}
        first = register(office, "first", "agency", bank="1111111", **details)
        time.sleep(2)
        second = register(office, "second", "agency", bank="2222222", lost_phone=True, **details)
        known(office, "first", "second")

        def close(account: str, heir: str) -> None:
            done(office, "POST closings", {"account": account, "heir": heir, "same_household": True})
            need(lambda: closing_state(office, account) == "closed", "closing")

        if not trigger:
            close(first, second)
        time.sleep(2)
        third = register(office, "third", "agency", lost_phone=True, **details)
        known(office, "third")
        if trigger:
            close(first, third)
        close(second, third)
        office.start("third", "--light", near="kiosk")
        office.grant(["third"])
        need(lambda: (office.get("third", "wallet").get("money") or {}).get("final") == 5000, "grant")
        office.pay("third", "agency", 4000)
        [owed] = need(lambda: done(office, "GET cash-outs").json()["owed"], "cash-out")
        seen = (owed["bank"], owed["payable"])
        return seen == (("", False) if trigger else ("2222222", True)), f"the bank account and `payable` are {seen}"


if __name__ == "__main__":
    main()
