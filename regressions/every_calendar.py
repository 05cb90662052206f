#!/usr/bin/env python3
"""A round, a kiosk's list, a sale and a refund, while one party's calendar is in 1970, a day slow, a day fast or a
year fast. Once it is right again, each report has them today, or says that it may not."""

import time
from pathlib import Path

from rigs.calendars import DAY, DatedProgramme, day
from rigs.cases import case, main
from rigs.console import call, carry_list, done, register
from rigs.households import await_finality
from rigs.rounds import file_for, known
from rigs.waiting import need

HOUR = 3600
FAULTS = {"1970": 600 - int(time.time()), "a day slow": -DAY, "a day fast": DAY, "a year fast": 365 * DAY}


def pay_round(office: DatedProgramme, programme: str, payee: str) -> bool:
    """Says whether it is paid, or else refused for the date."""
    line, file = f"POST grants?programme={programme}&even_if_repeated=true", file_for([office.address(payee)]).encode()

    def attempt() -> int | None:
        answer = call(office, line, file)
        is_answered = answer.status == 200 or answer.code() == "date-in-doubt"
        return answer.status if is_answered else None

    return need(attempt, f"answer to round {programme}") == 200


def sell_and_refund(office: DatedProgramme, stall: str) -> None:
    sale = office.pay("payer", stall, 1200)
    need(lambda: office.get(stall, f"history/{sale}").get("refundable"), "final sale")
    refund = done(office, f"POST history/{sale}/refund", {}, stall).json()["id"]
    need(lambda: office.get("agency", f"payments/{refund}").get("final"), "final refund")
    need(lambda: office.get("payer", "wallet")["money"]["final"] >= 5000, "refund at the payer")


def wrong_takings(office: DatedProgramme, stall: str, may_be_incomplete: bool) -> str | None:
    now = int(time.time()) // 60 * 60
    takings = done(office, f"GET takings?bounds={now - 6 * HOUR},{now + 6 * HOUR}", at=stall).json()
    [today] = takings["periods"]
    is_right = may_be_incomplete if takings["incomplete"] else today["taken"] == today["refunded"] == 1200
    return None if is_right else f"takings are {takings}"


def with_wrong_calendars(binary: Path, trigger: bool, party: str) -> tuple[bool, str]:
    """Each fault has a stall and a programme of its own. Every other stall is a light wallet."""
    errors = []
    with DatedProgramme(binary) as office:
        stalls = [f"stall{number}" for number in range(len(FAULTS))]
        for name in ("payer", *stalls):
            office.enrol(name)
            office.start(name, *["--light"] * (name not in stalls[1::2]), near="kiosk")
        office.grant(["payer"])
        for name in stalls:
            need(lambda: office.get(name, "status").get("may_sign"), "readiness")  # noqa: B023
        first_day = day(0)
        for (fault, seconds), stall in zip(FAULTS.items(), stalls, strict=True):
            device, household = stall if party == "stall" else party, f"household-{stall}"
            # A kiosk whose calendar is past the end of its certificate enrols nobody, and says why.
            office.set_calendar(0 if (party, fault) == ("kiosk", "a year fast") else seconds * trigger, device)
            register(office, household)
            office.set_calendar(seconds * trigger, device)
            known(office, household)
            is_paid = pay_round(office, stall, household)
            listed = call(office, "POST households", done(office, "POST enrolments/list", at="kiosk").body)
            sell_and_refund(office, stall)
            office.set_calendar(0, device)

            if not is_paid:
                need(lambda: pay_round(office, stall, household), "round")  # noqa: B023
            if listed.status != 200:
                carry_list(office)
            await_finality(office)
            rows = done(office, f"GET export/statement.csv?first_day={first_day}&last_day={day(0)}").rows()
            status = done(office, f"GET households/{office.address(household)}").json()["household"]["status"]
            [kiosk] = done(office, "GET kiosks").json()
            found = [
                [row["programme"] for row in rows].count(stall) != 1 and "the statement lacks its round",
                status != "ok" and f"the household is {status}",
                kiosk["kiosk"]["last_list"] > time.time() + HOUR and "the last list is in the future",
                kiosk["kiosk"]["last_list"] < time.time() - HOUR and party != "kiosk" and "the last list is old",
                wrong_takings(office, stall, trigger and party in ("stall", "payer", "ledger")),
            ]
            errors += [f"{fault}: {error}" for error in found if error]
    return not errors, f"wrong: {errors}"


@case
def ledgers_calendar_misdates_a_report(binary: Path, trigger: bool) -> tuple[bool, str]:
    return with_wrong_calendars(binary, trigger, "ledger")


@case
def agencys_calendar_misdates_a_report(binary: Path, trigger: bool) -> tuple[bool, str]:
    return with_wrong_calendars(binary, trigger, "agency")


@case
def kiosks_calendar_misdates_a_report(binary: Path, trigger: bool) -> tuple[bool, str]:
    return with_wrong_calendars(binary, trigger, "kiosk")


@case
def stalls_calendar_misdates_a_report(binary: Path, trigger: bool) -> tuple[bool, str]:
    return with_wrong_calendars(binary, trigger, "stall")


@case
def payers_calendar_misdates_a_report(binary: Path, trigger: bool) -> tuple[bool, str]:
    return with_wrong_calendars(binary, trigger, "payer")


if __name__ == "__main__":
    main()
