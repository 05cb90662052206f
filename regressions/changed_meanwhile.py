#!/usr/bin/env python3
"""The books change between the check of an order and its signing."""

import http.client
import json
import shutil
import time
from pathlib import Path
from typing import Any

from rigs.calendars import DAY, DatedProgramme, day
from rigs.cases import case, main
from rigs.closings import closing_state
from rigs.console import call, carry_list, done, register
from rigs.programme import NET, Programme
from rigs.rounds import Valley, file_for, known, settle, signed_so_far, slowed
from rigs.waiting import need, poll


class DatedValley(Valley, DatedProgramme):
    """Its calendars can be set."""


def grants_to(office: Programme, address: str, **headers: Any) -> list[tuple[str, int, str | None]]:
    """Each with its programme, its cents and its day."""
    grants = done(office, f"GET households/{address}", **headers).json()["grants"]
    return [(it["programme"], it["cents"], it.get("due_on")) for it in grants if it["programme"]]


def name_staff(office: Programme) -> list[dict[str, str]]:
    """Returns the headers of two approvers and an officer."""
    password = {"password": "a long password"}
    hashed = done(office, "POST staff/password", password).json()
    roles = {"A": "approver", "B": "approver", "O": "officer"}
    done(office, "POST staff", {"people": [{"name": name, "role": role} | hashed for name, role in roles.items()]})
    return [done(office, "POST session", {"name": name} | password).json() for name in roles]


def propose(office: Programme, line: str, body: object, **headers: Any) -> int:
    answer = call(office, line, body, **headers)
    assert answer.code() == "proposed", answer
    return int(answer.json()["number"])


def begin_round(office: Programme, terms: str, file: str = "", **headers: Any) -> http.client.HTTPResponse:
    """The answer of a round, whose lines are yet to be read."""
    token, address = ((office.dir / "agency" / name).read_text().strip() for name in ("api-token", "api-address"))
    sent = {f"Kestrel-{name}": str(value) for name, value in headers.items()} | {"Authorization": f"Bearer {token}"}
    connection = http.client.HTTPConnection(address, timeout=600)
    connection.request("POST", f"/v1/grants?{terms}", file.encode(), sent)
    answer = connection.getresponse()
    assert answer.status == 200, answer.read()
    return answer


def last_line(answer: http.client.HTTPResponse) -> dict[str, Any]:
    return dict(json.loads(answer.read().splitlines()[-1]))


LONG_ROUND = 40_000


@case
def closing_during_a_round_pays_the_account_and_its_heir(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A long file ends with a lost phone and its replacement. The one is closed to the other before either row is
    signed: with the trigger once the round has begun, and else just before."""
    with Valley(binary, LONG_ROUND) as office:
        old, new = office.people[-2:]
        terms, file = "programme=June&skip_faults=true", file_for(office.people)
        lines = begin_round(office, terms, file) if trigger else None
        with slowed(office, "agency"):
            done(office, "POST closings", {"account": old, "heir": new, "same_household": True})
            need(lambda: closing_state(office, old) == "closed", "closing")
            then = grants_to(office, old) + grants_to(office, new)
        assert not then, f"the round was too quick: {then}"
        end = last_line(lines or begin_round(office, terms, file))
        settle(office)
        paid = grants_to(office, old) + grants_to(office, new)
        forwarded = poll(lambda: done(office, f"GET closings/{old}").json()["forwarded"], lambda it: it > 1, 5)
        return len(paid) == 1, f"the two have {paid}, the ledger has forwarded {forwarded}, and the round ends {end}"


@case
def round_pays_a_household_that_was_excluded_meanwhile(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A long file ends with two households. Before their rows are signed an officer excludes one, and the other is
    found to have an earlier household's ID number: with the trigger once the round has begun, and else just before."""
    with Valley(binary, 2 * LONG_ROUND) as office:
        first, (twin, fraud) = office.people[0], office.people[-2:]
        for number, address in enumerate((first, twin, fraud)):
            details = {"name": f"Household {'ABC'[number]}", "id_number": f"7000000{number}", "members": 1}
            done(office, f"PUT households/{address}", details)
            time.sleep(1)
        terms, file = "programme=June&skip_faults=true", file_for(office.people)
        lines = begin_round(office, terms, file) if trigger else None
        same_number = {"name": "Household B", "id_number": "70000000", "members": 1}
        answers = [done(office, f"POST households/{fraud}/decision", {"pay": False}).json()]
        answers += [done(office, f"PUT households/{twin}", same_number).json()]
        then = [(it["household"]["status"], [one for one in it["grants"] if one["programme"]]) for it in answers]
        assert then == [("excluded", []), ("doubtful", [])], f"the round was too quick: {then}"
        end = last_line(lines or begin_round(office, terms, file))
        paid = [grants_to(office, address) for address in (fraud, twin)]
        return paid == [[], []], f"the excluded and the doubtful one have {paid}, and the round ends {end}"


@case
def row_confirmed_for_its_amount_pays_a_phone_stolen_since(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A round waits for approval. One household's phone is then stolen, and two people order it closed, beyond the
    day's quota. With the trigger its row had been confirmed, as an unusual amount, which was its only hold then."""
    with Programme(binary) as office:
        office.stop("ledger")
        office.start("ledger", "--daily-closings", "0")
        names = ("one", "two", "stolen", "new", "fence")
        one, two, stolen, new, fence = (office.enrol(name) for name in names)
        known(office, *names)
        office.start("stolen", "--light", near="kiosk")
        approver, _, officer = name_staff(office)
        file = (file_for([one, two]) + f"{stolen},{50_000 if trigger else 40_000}\n").encode()
        holds = done(office, "POST grants/check?programme=June", file, **officer).json()["faults"]
        assert [(it["code"], it["also"]) for it in holds] == [("unusual-amount", [])] * trigger, holds
        terms = "programme=June&skip_faults=true" + "&confirm=4" * trigger
        before = done(office, f"POST grants/check?{terms}", file, **officer).json()
        proposal = propose(office, f"POST grants?{terms}", file, shown=before["shown"], **officer)

        closing = propose(office, "POST closings", {"account": stolen, "heir": new}, **officer)
        done(office, "POST closings", proposal=closing, **approver)
        need(lambda: done(office, f"GET closings/{stolen}").json()["state"] == "over-quota", "the ledger's answer")
        after = done(office, f"POST grants/check?{terms}", proposal=proposal, **approver).json()
        is_same = all(before[it] == after[it] for it in before if it != "reserve")
        done(office, f"POST grants?{terms}", proposal=proposal, shown=after["shown"], **approver)
        paid, spent = grants_to(office, stolen, **officer), None
        if paid:
            need(lambda: office.balance("stolen", at="kiosk") == 50_000, "claim")
            payment = office.pay("stolen", "fence", 50_000)
            spent = poll(lambda: office.get("kiosk", f"payments/{payment}").get("final"), bool, 30)
        return (
            not paid,
            f"the two dry runs are the same: {is_same}. The stolen phone has {paid}, and spends it for good: {spent}",
        )


@case
def newcomer_is_paid_ahead_for_after_the_last_selling_day(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The notice ends selling in ten days. A newcomer's row is then given a day in thirty. With the trigger the
    programme had paid somebody else for that day before the notice."""
    with Valley(binary, 2) as office:
        first, newcomer = office.people
        if trigger:
            assert office.grants(file_for([first]), "July", "--pay", "--due-on", day(30)).returncode == 0
        notice = {"currency": "KES", "time_zone": "UTC", "last_selling_day": day(10)}
        done(office, "PUT notice", notice | {"even_if_paid_ahead": trigger})
        paying = office.grants(file_for(office.people), "July", "--pay", "--due-on", day(30))
        paid = grants_to(office, newcomer)
        return not paid, f"selling ends on {day(10)}, and the newcomer has {paid}: {paying.stderr}"


@case
def notice_ends_selling_before_a_round_falls_due(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A round is paid ahead for a day in thirty. A notice then ends selling: with the trigger in ten."""
    with Valley(binary, 1) as office:
        assert office.grants(file_for(office.people), "July", "--pay", "--due-on", day(30)).returncode == 0
        notice = {"currency": "KES", "time_zone": "UTC", "last_selling_day": day(10 if trigger else 40)}
        code = call(office, "PUT notice", notice).code()
        return code == ("paid-ahead" if trigger else None), f"the notice gets {code}"


@case
def confirming_one_kiosks_households_is_called_a_dead_node(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Every third row of a file is held back, and all those are confirmed: with the trigger 6,667, and else 1,000."""
    with Valley(binary, 20_001 if trigger else 3000) as office:
        rows = [f"{address},{5000 if at % 3 else 50_000}\n" for at, address in enumerate(office.people)]
        lines = ",".join(str(at + 2) for at in range(0, len(rows), 3))
        paying = office.grants("address,cents\n" + "".join(rows), "June", "--pay", "--confirm", lines)
        is_up = bool(office.get("agency", "status"))
        return paying.returncode == 0, f"the node is up: {is_up}. It says: {paying.stderr or paying.stdout[-60:]}"


@case
def lost_proposal_to_close_holds_a_household_for_good(binary: Path, trigger: bool) -> tuple[bool, str]:
    """An officer proposes to close the wrong account. With the trigger the books then go back to last night's copy.
    She proposes it if it is not listed, declines it, reads the list again, and decides that the household is paid."""
    with Programme(binary) as office:
        wrong, heir = register(office, "wrong", id_number="70000001"), office.enrol("heir")
        known(office, "wrong", "heir")
        carry_list(office)
        name_staff(office)
        office.stop("agency")
        shutil.copytree(office.dir / "agency", office.dir / "last-night")

        def start() -> dict[str, str]:
            office.start("agency", uplink=True)
            settle(office)
            return dict(done(office, "POST session", {"name": "O", "password": "a long password"}).json())

        order = {"account": wrong, "heir": heir}
        propose(office, "POST closings", order, **start())
        time.sleep(3)
        settle(office)
        office.kill("agency")
        if trigger:
            shutil.rmtree(office.dir / "agency")
            shutil.move(office.dir / "last-night", office.dir / "agency")
        officer = start()
        done(office, f"DELETE proposals/{propose(office, 'POST closings', order, **officer)}", **officer)
        done(office, "POST households", done(office, "POST enrolments/list", at="kiosk").body, **officer)
        done(office, f"POST households/{wrong}/decision", {"pay": True}, **officer)
        time.sleep(3)
        rows = done(office, "POST grants/check?programme=June", file_for([wrong]).encode(), **officer).json()["faults"]
        return not rows, f"its row has {[row['code'] for row in rows]}"


@case
def ninth_programme_is_paid_ahead(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Eight programmes are due in 60 days. With the trigger one then pays a newcomer for tomorrow. Two days pass."""
    with DatedValley(binary, 2) as office:
        first, newcomer = (file_for([it]) for it in office.people)

        def pay(file: str, week: int, days: int) -> int:
            return office.grants(file, f"Week {week}", "--pay", "--even-if-repeated", "--due-on", day(days)).returncode

        assert [pay(first, week, 60) for week in range(8)] == [0] * 8 and pay(newcomer, 0, 1 if trigger else 60) == 0
        office.set_calendar(2 * DAY, "agency", "ledger")
        office.ok("mint", 1, "--name", "later", "--data", "agency")
        poll(lambda: pay(first, 8, 60), lambda code: code == 0, 15)
        ahead = done(office, f"GET paid-ahead/{office.people[0]}").json()["grants"]
        return len(ahead) == 8, f"{len(ahead)} programmes have a grant to one account that is not due"


@case
def closing_hands_a_balance_to_a_phone_that_is_reported_lost(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A household replaces its phone, and the closing waits for approval. With the trigger the replacement is stolen
    meanwhile, and the household reports that and enrols a third key. The closing is then approved."""
    with Programme(binary) as office:
        household = {"name": "Household A", "id_number": "70000001"}

        def enrol(name: str, **details: Any) -> str:
            office.ok("key", "new", "--key", f"{name}.key")
            applicant = {"key": office.public(name), "household": household | {"members": 3} | details}
            voucher = done(office, "POST enrolments", applicant, "kiosk").json()["voucher"]
            office.ok("key", "accept", voucher, *NET, "--key", f"{name}.key")
            time.sleep(1)
            return office.address(name)

        first, _ = enrol("first"), office.enrol("fence")
        known(office, "first", "fence")
        office.grant(["first"])
        second = enrol("second", lost_phone=True)
        known(office, "second")
        carry_list(office)
        office.start("second", "--light", near="kiosk")
        approver, _, officer = name_staff(office)
        closing = propose(
            office, "POST closings", {"account": first, "heir": second, "same_household": True}, **officer
        )
        if trigger:
            enrol("third", lost_phone=True)
            done(office, "POST households", done(office, "POST enrolments/list", at="kiosk").body, **officer)
            propose(office, "POST closings", {"account": second, "heir": office.address("third")}, **officer)
            known(office, "third")
        answer = call(office, "POST closings", proposal=closing, **approver)
        got = poll(lambda: office.balance("second", at="kiosk"), bool, 30)
        rows = done(office, "POST grants/check?programme=July", file_for([first], 900).encode(), **officer).json()[
            "faults"
        ]
        holds = [one["code"] for row in rows for one in (row, *row["also"])]
        spent = got and trigger and office.pay("second", "fence", got)
        final = spent and poll(lambda: office.get("kiosk", f"payments/{spent}").get("final"), bool, 30)
        seen = f"the approval gets {answer.status}, and the heir {got}. A thief spends that for good: {bool(final)}"
        return not spent, f"{seen}. A grant would be held as {holds}"


@case
def erasure_overlooks_a_cash_out_that_is_not_final(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall hands in all her money, and is then to be erased. With the trigger two notaries are away meanwhile."""
    with Programme(binary) as office:
        stall = register(office, "stall", members=0, bank="12345678")
        carry_list(office)
        known(office, "stall")
        office.grant(["stall"])
        office.start("stall", "--light", near="kiosk")
        need(lambda: (office.get("stall", "wallet").get("money") or {}).get("final") == 5000, "grant")
        settle(office)
        for notary in office.notaries[:2] * trigger:
            notary.kill()
        payment = office.pay("stall", "agency", 5000)
        need(lambda: office.get("agency", f"payments/{payment}").get("verdict") == "applied", "payment at the agency")
        if not trigger:
            need(lambda: done(office, "GET cash-outs").json()["owed"], "hand-in")
        erasing = office.run("erase", stall, "--yes", "--data", "agency")
        for notary in office.notaries[:2] * trigger:
            notary.start()
        [owed] = need(lambda: done(office, "GET cash-outs").json()["owed"], "hand-in")
        return owed[
            "payable"
        ], f"the command ends {erasing.returncode}. She is owed {owed['cents']}, held: {owed['held']}"


@case
def approved_round_due_today_ends_with_a_night_without_power(binary: Path, trigger: bool) -> tuple[bool, str]:
    """An approved round is cut short by a kill, and the node starts again next day. With the trigger the round was
    given today as its day, which is how newcomers are paid at once."""
    with DatedValley(binary, 20_000) as office:
        approver, _, officer = name_staff(office)
        terms = "programme=June" + f"&due_on={day(0)}" * trigger
        proposal = propose(office, f"POST grants?{terms}", file_for(office.people).encode(), **officer)
        lines = begin_round(office, terms, proposal=proposal, **approver)
        while not json.loads(lines.readline()).get("signed"):
            pass
        office.kill("agency")
        office.set_calendar(DAY, "agency", "ledger")
        office.start("agency", uplink=True)
        approver = done(office, "POST session", {"name": "A", "password": "a long password"}).json()
        [job] = poll(
            lambda: done(office, "GET staff", **approver).json()["approved"], lambda it: it[0]["state"] != "running"
        )
        settle(office)
        paid, again = signed_so_far(office), call(office, f"POST grants?{terms}", proposal=proposal, **approver).code()
        return paid == 20_000, f"{paid} of 20000 are paid. It is {job['state']}, and another approval gets {again}"


if __name__ == "__main__":
    main()
