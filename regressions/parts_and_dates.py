#!/usr/bin/env python3
"""What an independent test found in refunds of a part of a sale, in the dates that commands print, and in lists."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rigs.calendars import day
from rigs.cases import case, main
from rigs.console import carry_list, done, faults, funded_phones, register
from rigs.programme import Programme
from rigs.waiting import need, poll


def refund(office: Programme, stall: str, sale: str) -> None:
    need(lambda: office.get(stall, f"history/{sale}").get("refundable"), "final sale")
    office.ok("refund", sale, "--yes", "--data", stall)


def advice_at_the_till(binary: Path, parts: list[int], refunds_last: bool) -> tuple[str, str]:
    """A request for 9.00 is paid in these parts. Only after any refund does a screen ask about the sale."""
    with Programme(binary) as office:
        for name in ("payer", "stall"):
            office.enrol(name)
        funded_phones(office, "payer", "stall")
        request = "PUT requests/rice?amount=900&will_serve=true"
        done(office, request, at="stall")
        code = done(office, "GET request?key=rice&amount=900", at="stall").json()["text"]
        done(office, "POST request/read", {"text": code}, "payer")
        for cents in parts:
            office.ok("pay", code.replace("amount=900&", ""), cents, "--data", "payer")
        need(lambda: done(office, request, at="stall").json()["advice"] == "accept", "paid sale")
        if refunds_last:
            refund(office, "stall", done(office, "GET history?direction=in", at="stall").json()["payments"][0]["id"])
        paid = done(office, request, at="stall").json()["paid"]
        served = done(office, "PUT requests/rice/served", {"screen": "till", "amount": 900}, "stall").json()
        return served["advice"], f"the till counts {paid} cents, and is told {served}"


@case
def sale_with_a_refunded_part_is_handed_over(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The stall refunds the whole price, or with the trigger the part of 8.00."""
    advice, seen = advice_at_the_till(binary, [100, 800] if trigger else [900], refunds_last=True)
    return advice != "accept", seen


@case
def till_calls_a_refunded_sale_only_risky(binary: Path, trigger: bool) -> tuple[bool, str]:
    advice, seen = advice_at_the_till(binary, [900], refunds_last=trigger)
    return advice == ("refuse" if trigger else "accept"), seen


@case
def repeated_round_names_a_day_that_its_grants_lack(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A round is paid ahead, and run again. With the trigger the officer then gives an earlier day."""
    with Programme(binary) as office:
        file = f"address,cents\n{register(office, 'amina')},5000\n"
        office.grant(["amina"], 5000, "June", "--due-on", due := day(30))
        again = office.grants(file, "June", "--pay", "--due-on", day(3) if trigger else due)
        said = [line for line in (again.stdout + again.stderr).splitlines() if "spend them from" in line]
        return all(due in line for line in said), f"the grants are due on {due}, and the command says {said}"


@case
def new_day_for_paid_grants_is_taken_as_done(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amina is paid ahead. The officer gives an earlier day and then today, or with no trigger the same day twice.
    A newcomer can have the earlier day all the same, and that command can be repeated."""
    with Programme(binary) as office:
        file, newcomer = f"address,cents\n{register(office, 'amina')},5000\n", register(office, "bilal")
        office.grant(["amina"], 5000, "June", "--due-on", due := day(30))
        reruns = [
            office.grants(file, "June", "--pay", "--due-on", it) for it in ([day(3), day(0)] if trigger else [due] * 2)
        ]
        is_well = all((it.returncode != 0) == trigger and due in it.stdout for it in reruns)
        file += f"{newcomer},5000\n"
        for _ in range(2):
            need(lambda: office.grants(file, "June", "--pay", "--due-on", day(3)).returncode == 0, "round")
        days = done(office, "POST grants/check?programme=June", file.encode()).json()["paid_due_on"]
        return is_well and days == [day(3), due], f"{[it.stderr for it in reruns]}, and the grants are due on {days}"


@case
def notices_at_once_lose_a_change(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Three officers each change one field, with the trigger at the same time."""
    with Programme(binary) as office, ThreadPoolExecutor(3 if trigger else 1) as pool:
        office.ok("notice", "--currency", "BDT", "--time-zone", "UTC", "--data", "agency")
        for turn in range(1, 6):
            changes = {"text": f"Rice {turn}", "first_limit": turn * 100, "last_selling_day": day(30 + turn)}
            commands = [
                ("notice", f"--{name.replace('_', '-')}", value, "--data", "agency") for name, value in changes.items()
            ]
            failures = [it.stderr for it in pool.map(lambda words: office.run(*words), commands) if it.returncode != 0]
            notice = done(office, "GET notice").json()["notice"]
            if failures or notice | changes != notice:
                return False, f"after {changes} the notice is {notice}. Failures: {failures}"
        return True, "every change is kept"


@case
def kiosks_refund_holds_back_a_households_grant(binary: Path, trigger: bool) -> tuple[bool, str]:
    """She pays the kiosk 1.00 by mistake. With the trigger it refunds that."""
    with Programme(binary) as office:
        address = register(office, "amina")
        carry_list(office)
        funded_phones(office, "amina")
        mistake = office.pay("amina", "kiosk", 100)
        need(lambda: office.balance("kiosk") == 100, "claim")
        if trigger:
            refund(office, "kiosk", mistake)
            need(lambda: office.balance("amina", at="agency") == 5000, "refund at the agency")
        held = faults(office, f"address,cents\n{address},6000\n", "June")
        return not held, f"June's holds: {held}"


@case
def history_dates_an_inheritance_in_1970(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A new phone gets 50.00. With the trigger that is the balance of her closed account, and otherwise a grant."""
    with Programme(binary) as office:
        old, new = office.enrol("old"), office.enrol("new")
        funded_phones(office, "old")
        office.start("new", "--light", near="kiosk")
        need(lambda: office.get("new", "status").get("may_sign"), "readiness")
        if trigger:
            office.ok("close", old, "--heir", new, "--yes", "--data", "agency")
        else:
            office.grant(["new"], programme="June")
        history = poll(lambda: office.run("history", "--data", "new").stdout, lambda text: "+50.00" in text)
        return "+50.00" in history and "1970" not in history, f"her history: {history}"


@case
def asking_for_the_lists_again_and_again_fetches_none(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A script waits for a household. It asks for the lists once, or with the trigger twenty times a second."""
    with Programme(binary) as office:
        address = register(office, "amina")
        office.start("amina", "--light", near="kiosk")
        need(lambda: office.get("agency", f"accounts/{address}"), "account at the agency")
        done(office, "POST enrolments/fetch")

        has_come, deadline = False, time.monotonic() + (60 if trigger else 180)
        while not has_come and time.monotonic() < deadline:
            if trigger:
                done(office, "POST enrolments/fetch")
            has_come = bool(office.get("agency", f"households/{address}").get("household"))
            time.sleep(0.05)
        return has_come, f"her record has come: {has_come}"


if __name__ == "__main__":
    main()
