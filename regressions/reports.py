#!/usr/bin/env python3
"""What the console reports: grants that were taken back, the currency, earlier phones, and copies of a bank's file."""

import shutil
from pathlib import Path

from agency_cases import close, household, known_at_agency, next_recall, register
from cash_out import replace_disk, snapshot
from corrections import details_of, make_batch, name_staff, transfers, two_stalls_cash_out
from rigs.cases import CASES, case, main
from rigs.console import call, carry_list, done, funded_phones
from rigs.programme import Programme
from rigs.waiting import need, poll

CASES.clear()  # those of the files above


@case
def grant_that_was_taken_back_counts_as_paid(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Of two grants one is never collected. With the trigger it is recalled, and else closed to a new phone."""
    with Programme(binary) as office:
        for name in ("present", "absent", "new"):
            register(office, name)
        known_at_agency(office, "present", "absent", "new")
        office.start("present", "--light", near="kiosk")
        office.grant(["present", "absent"])
        need(lambda: next_recall(office)["accounts"] == [office.address("absent")], "one uncollected grant")
        if trigger:
            done(office, "POST recalls", next_recall(office))
        else:
            close(office, "absent", "new")
        need(lambda: office.get("agency", f"closings/{office.address('absent')}").get("forwarded"), "forwarding")
        statement = done(office, "GET export/statement.csv").rows()
        states = {
            statement[1]["state"],
            done(office, "GET rounds/1/report.csv").rows()[1]["state"],
            household(office, "absent")["grants"][0]["state"],
        }
        totals = {
            sum(int(row["amount"].replace(".", "")) for row in statement),
            done(office, "GET programmes").json()["programmes"][0]["cents"],
            done(office, "GET rounds").json()[0]["programme_paid"],
        }
        right = ({"taken-back"}, {5000}) if trigger else ({"forwarded"}, {10_000})
        return (states, totals) == right, f"its states are {states}, and the totals {totals}"


@case
def currency_changes_after_a_mint(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Money exists, and the currency is set. With the trigger it is then changed, and else typed again."""
    with Programme(binary) as office:
        done(office, "PUT books", {"currency": "KES"})
        order = {"currency": "USD" if trigger else " kes"}
        answer = poll(lambda: call(office, "PUT books", order), lambda it: it.status != 503)
        seen = (answer.code(), done(office, "GET books").json()["currency"])
        return seen == ("currency-in-use" if trigger else None, "KES"), f"the refusal and the currency are {seen}"


@case
def replacements_page_lacks_its_grants(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A paid account is closed to another. With the trigger that is its owner's, and else a neighbour's."""
    with Programme(binary) as office:
        register(office, "old", id_number="1234")
        funded_phones(office, "old")
        register(office, "new", id_number="1234" if trigger else "5678", lost_phone=trigger)
        carry_list(office)
        known_at_agency(office, "old", "new")
        close(office, "old", "new", same_household=trigger or None)
        listed = [it["programme"] for it in household(office, "new").get("earlier_grants", [])]
        return listed == ["May food"] * trigger, f"the heir's page lists {listed}"


@case
def copy_of_a_lost_batch_has_todays_accounts(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall changes its bank after a batch's file has gone. With the trigger the books have lost that batch.
    A copy must be the original, or have accounts that two people have approved for it."""
    with Programme(binary) as office:
        two_stalls_cash_out(office)
        snapshot(office, "before")
        take = make_batch(office)
        original = transfers(done(office, take, {}))
        if trigger:
            office.stop("agency")
            for file in (office.dir / "agency").glob("office.sqlite*"):
                file.unlink()
            for file in (office.dir / "before").glob("office.sqlite*"):
                shutil.copy(file, office.dir / "agency")
            office.start("agency", uplink=True)
        done(office, f"PUT households/{office.address('a')}", details_of(office, "a") | {"bank": "999"})
        first, second, _ = name_staff(office)
        copy = poll(lambda: call(office, take, {"copy": True}, **first), lambda it: it.status != 503)
        if copy.status == 200:
            return transfers(copy) == original, f"the original had {original}, and the copy has {transfers(copy)}"
        order = {"copy_of": int(take.split("/")[1])}
        proposal = call(office, "POST cash-outs", order, **first).json()["number"]
        early = call(office, take, {"copy": True}, **first).code()
        shown = done(office, "POST cash-outs/check", proposal=proposal, **second).json()["stalls"]
        done(office, "POST cash-outs", proposal=proposal, **second)
        paid = {row["account"] for row in done(office, take, {"copy": True}, **first).rows()}
        seen = (copy.code(), early, {it["bank"] for it in shown}, paid)
        return seen == ("no-record", "no-record", {"999", "222"}, {"999", "222"}), f"refused, shown and paid: {seen}"


@case
def old_disk_and_guard_show_totals_as_current(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency's disk goes back to before a mint, and its guard is lost. With the trigger it then has no link.
    Totals that lack the mint must say that nobody has confirmed them, and name their checkpoint."""
    with Programme(binary) as office:
        known_at_agency(office)
        office.stop("agency")
        shutil.copytree(office.dir / "agency", office.dir / "before")
        office.start("agency", uplink=True)
        done(office, "POST mints", {"name": "second appeal", "amount": 700})
        known_at_agency(office)
        latest = done(office, "GET console").json()
        replace_disk(office, "before")
        office.start("agency", uplink=not trigger)
        shown = poll(
            lambda: done(office, "GET console").json(), lambda it: it["money"] and (trigger or it.get("confirmed"))
        )
        seen = (shown["money"]["issued"] < latest["money"]["issued"], shown["checkpoint"] < latest["checkpoint"])
        seen_as_old = shown.get("confirmed") is False
        return (*seen, seen_as_old) == (trigger,) * 3, f"old totals and checkpoint: {seen}; it says so: {seen_as_old}"


if __name__ == "__main__":
    main()
