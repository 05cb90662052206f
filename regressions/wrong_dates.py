#!/usr/bin/env python3
"""Takings, statements and quotas when a calendar is wrong."""

import time
from pathlib import Path

from rigs.calendars import DAY, DatedProgramme, day
from rigs.cases import case, main
from rigs.closings import closing_state
from rigs.console import call, done, register
from rigs.households import absent_household, await_finality, cross, cut_off, market, pay_with_calendar, refund
from rigs.programme import Programme
from rigs.rounds import file_for, known
from rigs.sales import show_request, tills_advice
from rigs.waiting import need, poll
from rigs.world import running, settled


@case
def ledgers_flat_battery_triples_the_days_closings(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The ledger may close two accounts a day, and six are ordered. It restarts, with the trigger in 1970, and its
    calendar is then set right."""
    with DatedProgramme(binary) as office:
        office.stop("ledger")
        office.start("ledger", "--daily-closings", "2")
        names = [f"phone{number}" for number in range(6)]
        accounts, heir = [office.enrol(name) for name in names], office.enrol("heir")
        known(office, "heir", *names)
        for account in accounts:
            done(office, "POST closings", {"account": account, "heir": heir})
        closed = [done(office, "GET closings").json()["closed"]]
        office.kill("ledger")
        if trigger:
            office.flatten_battery("ledger")
        office.start("ledger", "--daily-closings", "2")
        closed += [poll(lambda: done(office, "GET closings").json()["closed"], lambda it: it > 3, 25)]
        office.set_calendar(0, "ledger")
        closed += [poll(lambda: done(office, "GET closings").json()["closed"], lambda it: it > 5, 25)]
        return closed == [2, 2, 2], f"closed before, after the restart, and once the calendar is right: {closed}"


@case
def restored_stall_has_todays_sales_in_tomorrows_takings(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cut-off stall, six hours east of UTC, makes a sale at noon that is dated by the day. Once that is final she
    restarts, with the trigger on an empty disk."""
    with running(binary, "p-G s-G p-s") as mesh:
        payer, stall, gateway = mesh["p s G"]
        payer.pay(gateway, 1)
        mesh.cut("G-L")
        midnight = (int(time.time()) // DAY + 2) * DAY - 6 * 3600
        mesh.pass_hours((midnight + 12 * 3600 - time.time()) / 3600)
        need(lambda: "day=" in stall.call("request?key=probe&amount=1")["text"], "offer of the day")
        payer.pay(gateway, 1)  # sends have the exact minute until there is one in a second minute
        sale = payer.pay(stall, 500, request=show_request(stall, payer, "rice", 500))
        assert tills_advice(stall, "rice", 500) == "accept"
        mesh.heal()
        stall.see_final(sale)
        settled(stall)
        stall.restart("empty" if trigger else None)
        path = f"takings?bounds={midnight},{midnight + DAY},{midnight + 2 * DAY}"
        takings = poll(lambda: stall.call(path), lambda it: it and not it["incomplete"])
        taken, hour = [period["taken"] for period in takings["periods"]], (stall.entry(sale)["time"] - midnight) // 3600
        seen = f"the history has it today at {hour}:00. Today and tomorrow have taken {taken}"
        return taken == [500, 0], f"{seen}, and incomplete is {takings['incomplete']}"


@case
def refund_after_a_flat_battery_is_in_no_days_takings(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall in reach of the ledger sells and refunds. With the trigger her calendar is 27 years behind meanwhile."""
    with running(binary, "p-G s-G") as mesh:
        payer, stall = mesh["p s"]
        stall.calendar_s = -27 * 365 * DAY if trigger else 0
        mesh.pass_hours(0)
        sale = payer.pay(stall, 1200)
        need(lambda: stall.entry(sale).get("refundable"), "final sale")
        stall.see_final(need(lambda: stall.ask(f"history/{sale}/refund", {})[1].get("id"), "refund"))
        stall.calendar_s = 0
        mesh.pass_hours(0)
        now = int(time.time()) // 60 * 60
        takings = need(lambda: stall.call(f"takings?bounds={now - 7 * DAY},{now + DAY}"), "takings")
        [week], is_incomplete = takings["periods"], takings["incomplete"]
        seen = f"this week she has taken {week['taken']} and refunded {week['refunded']}; incomplete is {is_incomplete}"
        return week["refunded"] == 1200 or is_incomplete, seen


@case
def slow_calendar_hides_a_round_from_the_statement(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same round, and the donor's statement from yesterday to tomorrow."""
    with DatedProgramme(binary) as office:
        pay_with_calendar(office, absent_household(office, "household"), 600 - int(time.time()) if trigger else 0)
        rows = done(office, f"GET export/statement.csv?first_day={day(-1)}&last_day={day(1)}").rows()
        return len(rows) == 1, f"the statement has {len(rows)} of 1 grants"


def todays_takings(office: Programme) -> tuple[dict[str, int], bool]:
    now = int(time.time()) // 60 * 60
    takings = done(office, f"GET takings?bounds={now - DAY},{now + DAY}", at="stall").json()
    return takings["periods"][0], takings["incomplete"]


@case
def refund_dated_1970_is_in_no_days_takings(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall sells and refunds in reach of the ledger. With the trigger her calendar is in 1970 for both."""
    with DatedProgramme(binary) as office:
        market(office)
        if trigger:
            office.flatten_battery("stall")
        refund(office, office.pay("payer", "stall", 1200))
        office.set_calendar(0, "stall")
        today, incomplete = todays_takings(office)
        seen = f"today she has taken {today['taken']} and refunded {today['refunded']}, and incomplete is {incomplete}"
        return today["taken"] == today["refunded"] == 1200, seen


@case
def one_fast_calendar_fixes_the_date_of_a_kiosks_last_list(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A kiosk with no link sends two files. With the trigger its calendar is a year ahead for the first."""
    with DatedProgramme(binary) as office:
        cut_off(office, "stick")
        register(office, "household")
        for seconds_ahead in (365 * DAY if trigger else 0, 0):
            office.set_calendar(seconds_ahead, "kiosk")
            cross(office, "stick", "kiosk", "agency")
        [listed] = done(office, "GET kiosks").json()
        days = round((listed["kiosk"]["last_list"] - time.time()) / DAY)
        return days == 0, f"its last list is dated {days} days from now"


def checkpoint_in_the_wrong_year(office: DatedProgramme, trigger: bool) -> None:
    """One household enrols, with the trigger while the ledger's calendar is a year fast. That is then put right."""
    office.set_calendar(365 * DAY * trigger, "ledger")
    office.enrol("passer")
    known(office, "passer")
    await_finality(office)
    time.sleep(5)
    office.set_calendar(0, "ledger")


@case
def once_fast_ledger_keeps_a_stolen_phone_open_for_days(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The ledger may close one account a day. Its calendar is right when it closes one. It is switched off, and three
    days later another phone is stolen."""
    with DatedProgramme(binary) as office:
        office.stop("ledger")
        office.start("ledger", "--daily-closings", "1")
        first, stolen, heir = (office.enrol(name) for name in ("first", "stolen", "heir"))
        known(office, "first", "stolen", "heir")
        checkpoint_in_the_wrong_year(office, trigger)
        office.enrol("later")
        known(office, "later")
        done(office, "POST closings", {"account": first, "heir": heir})
        need(lambda: closing_state(office, first) == "closed", "first closing")
        office.stop("ledger")
        office.set_calendar(3 * DAY, "ledger", "agency", "kiosk")
        office.start("ledger", "--daily-closings", "1")
        done(office, "POST closings", {"account": stolen, "heir": heir})
        end = poll(lambda: closing_state(office, stolen), lambda it: it == "closed", 40)
        return end == "closed", f"three days after the last closing, the stolen phone is {end}"


@case
def once_fast_ledger_stops_rounds_after_it_is_put_right(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Both calendars are right, and the two are linked. Nobody else pays meanwhile."""
    with DatedProgramme(binary) as office:
        file = file_for([office.enrol("household")]).encode()
        known(office, "household")
        checkpoint_in_the_wrong_year(office, trigger)
        answer = poll(lambda: call(office, "POST grants?programme=June", file), lambda it: it.status == 200, 90)
        return answer.status == 200, f"the round gets {answer}"


if __name__ == "__main__":
    main()
