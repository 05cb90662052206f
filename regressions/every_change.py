#!/usr/bin/env python3
"""Between each two steps of each order, each change is made to the books. Only what a fresh check allows is signed.

Every pair of a gap and a change has a household of its own, and so has each gap with no change. In the control nothing
changes, and every household gets what was ordered.
"""

import itertools
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from changed_meanwhile import LONG_ROUND, begin_round, last_line, name_staff
from rigs.cases import CASES, case, main
from rigs.console import Answer, call, done
from rigs.ending import end_cashing_out
from rigs.households import await_finality
from rigs.programme import Programme
from rigs.rounds import Valley, file_for, slowed
from rigs.waiting import need

CASES.clear()  # those of the file above

SENIOR = {"name": "Senior", "id_number": "69999999"}


class Household(NamedTuple):
    address: str
    details: dict[str, str]
    # Another account, which a round's file lists too.
    other: str


class Desk:
    """The agency's console, with or without staff."""

    def __init__(self, office: Programme) -> None:
        self.office, self.numbers = office, itertools.count(70_000_000)
        self.officer: dict[str, str] = {}
        self.approver: dict[str, str] = {}
        self.enrol(**SENIOR)

    def enrol(self, **details: object) -> str:
        key = f"phone{next(self.numbers)}"
        self.office.ok("key", "new", "--key", f"{key}.key")
        applicant = {"key": self.office.public(key), "household": {"name": key, "members": 1} | details}
        return str(self.ask("POST enrolments", applicant)["address"])

    def household(self) -> Household:
        number = next(self.numbers)
        details = {"name": f"Household {number}", "id_number": str(number)}
        return Household(self.enrol(**details), details, self.enrol())

    def ask(self, line: str, body: object = None) -> Any:
        return done(self.office, line, body, **self.officer).json()

    def propose(self, line: str, body: object, **headers: str) -> int:
        answer = call(self.office, line, body, **self.officer, **headers)
        assert answer.code() == "proposed", answer
        return int(answer.json()["number"])

    def approve(self, line: str, proposal: int) -> Answer:
        return call(self.office, line, None, proposal=proposal, **self.approver)

    def order(self, line: str, body: object) -> None:
        if self.approver:
            done(self.office, line, None, proposal=self.propose(line, body), **self.approver)
        else:
            done(self.office, line, body)

    def close(self, account: str, heir: str) -> None:
        self.order("POST closings", {"account": account, "heir": heir, "same_household": True})
        need(lambda: self.heir_of(account), "closing")

    def heir_of(self, address: str) -> str | None:
        heir: str | None = self.ask(f"GET households/{address}")["heir"]
        return heir

    def paid(self, address: str, programme: str) -> int:
        grants = self.ask(f"GET households/{address}")["grants"]
        return sum(it["cents"] for it in grants if it["programme"] == programme)

    def check_reports(self, programme: str, cents: int) -> None:
        await_finality(self.office)
        rows = done(self.office, "GET export/statement.csv", **self.officer).rows()
        in_statement = sum(int(row["amount"].replace(".", "")) for row in rows if row["programme"] == programme)
        [total] = [it["cents"] for it in self.ask("GET programmes")["programmes"] if it["name"] == programme]
        assert in_statement == total == cents, f"{programme} has paid {cents}, and reports {in_statement} and {total}"


CHANGES: dict[str, Callable[[Desk, Household], object]] = {
    "none": lambda _desk, _it: None,
    "excluded": lambda desk, it: desk.ask(f"POST households/{it.address}/decision", {"pay": False}),
    "duplicate": lambda desk, it: desk.order(f"PUT households/{it.address}", SENIOR | {"members": 1}),
    "erased": lambda desk, it: desk.order("POST erasures", {"accounts": [it.address]}),
    "replaced": lambda desk, it: desk.enrol(lost_phone=True, **it.details),
    "to be closed": lambda desk, it: desk.propose("POST closings", {"account": it.address, "heir": it.other}),
    "closed": lambda desk, it: desk.close(it.address, it.other),
}
# After these, the phone's holder may be a thief. The others concern only grants.
THEFTS = ("replaced", "to be closed", "closed")

Households = dict[tuple[str, str], Household]
# An order's steps. It yields the name of each gap between two, and in the end asserts that the reports are right.
Steps = Iterator[str]


def round_of(desk: Desk, households: Households, programme: str, is_confirmed: bool) -> Steps:
    """Its approver is in a hurry, and approves whatever the second dry run shows."""
    rows = [it.address for it in households.values()]
    cents = 50_000 if is_confirmed else 5000
    others = [it.other for it in households.values()] + [desk.enrol()]
    file = (file_for(rows, cents) + file_for(others).partition("\n")[2]).encode()
    terms = f"?programme={programme}&skip_faults=true&even_if_repeated=true"
    terms += f"&confirm=2-{len(rows) + 1}" * is_confirmed
    await_finality(desk.office)
    shown = desk.ask(f"POST grants/check{terms}", file)["shown"]
    if not is_confirmed:
        yield "checked"
    proposal = desk.propose(f"POST grants{terms}", file, shown=shown)
    yield "proposed"
    done(desk.office, f"POST grants/check{terms}", None, proposal=proposal, **desk.approver)
    yield "reviewed"
    if desk.approve(f"POST grants{terms}", proposal).status != 200:
        done(desk.office, f"POST grants/check{terms}", None, proposal=proposal, **desk.approver)
        done(desk.office, f"POST grants{terms}", None, proposal=proposal, **desk.approver)
    desk.check_reports(programme, sum(desk.paid(it, programme) for it in rows + others))


def closings_to(desk: Desk, donors: dict[str, str]) -> Steps:
    await_finality(desk.office)
    proposals = [desk.propose("POST closings", {"account": donors[it], "heir": it}) for it in donors]
    yield "proposed"
    for proposal in proposals:
        assert desk.approve("POST closings", proposal).status in (200, 422)


def recall_of(desk: Desk, households: Households) -> Steps:
    addresses = [it.address for it in households.values()]
    await_finality(desk.office)
    desk.order("POST grants?programme=Unclaimed&even_if_repeated=true", file_for(addresses).encode())
    await_finality(desk.office)
    offer = desk.ask("POST recalls/check", {"before": 2**40})["next"] | {"accounts": addresses}
    yield "checked"
    proposal = desk.propose("POST recalls", offer)
    yield "proposed"
    for account in done(desk.office, "POST recalls", None, proposal=proposal, **desk.approver).json()["accounts"]:
        need(lambda: desk.heir_of(account), "recall")  # noqa: B023


def enrolled(desk: Desk, *gaps: str) -> Households:
    return {pair: desk.household() for pair in itertools.product(gaps, CHANGES)}


def run(desk: Desk, steps: Steps, households: Households, trigger: bool) -> None:
    for gap in steps:
        for change, make in CHANGES.items():
            if trigger:
                make(desk, households[gap, change])


def wrong(order: str, outcomes: dict[tuple[str, str], bool], forbidding: tuple[str, ...]) -> list[str]:
    """`outcomes` says for which households the order was carried out."""
    return [
        f"{order}: {change} once {gap}" for (gap, change), went in outcomes.items() if went == (change in forbidding)
    ]


@case
def order_ignores_a_change_between_its_steps(binary: Path, trigger: bool) -> tuple[bool, str]:
    with Programme(binary) as office:
        desk, faults = Desk(office), []
        end_cashing_out(office)
        desk.approver, _, desk.officer = name_staff(office)
        thefts, all_changes = (THEFTS, tuple(CHANGES)[1:]) if trigger else ((), ())

        households = enrolled(desk, "checked", "proposed")
        run(desk, recall_of(desk, households), households, trigger)
        agency = office.address("agency")
        faults += wrong("recall", {key: desk.heir_of(it.address) == agency for key, it in households.items()}, thefts)

        households = enrolled(desk, "proposed")
        donors = {it.address: desk.enrol() for it in households.values()}
        run(desk, closings_to(desk, donors), households, trigger)
        outcomes = {key: bool(desk.heir_of(donors[it.address])) for key, it in households.items()}
        faults += wrong("closing", outcomes, thefts)

        for programme, gaps in (("Plain", ("checked", "proposed", "reviewed")), ("Large", ("proposed", "reviewed"))):
            households = enrolled(desk, *gaps)
            run(desk, round_of(desk, households, programme, programme == "Large"), households, trigger)
            outcomes = {key: desk.paid(it.address, programme) > 0 for key, it in households.items()}
            faults += wrong(f"round {programme}", outcomes, all_changes)
        return not faults, f"wrong: {faults}"


@case
def running_round_ignores_a_change(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The households are at the end of a long file. With no staff, no closing is proposed."""
    with Valley(binary, 2 * LONG_ROUND) as office:
        desk = Desk(office)
        households = {("begun", change): desk.household() for change in CHANGES if change != "to be closed"}
        await_finality(office)
        rows = [address for it in households.values() for address in (it.other, it.address)]
        lines = begin_round(office, "programme=June", file_for(office.people + rows))
        if trigger:
            with ThreadPoolExecutor(len(households)) as pool, slowed(office, "agency"):
                made = {key[1]: pool.submit(CHANGES[key[1]], desk, it) for key, it in households.items()}
                # An erasure that waits for the round's end is a fault, and not a slow test.
                erasure = made.pop("erased")
                for change in made.values():
                    change.result()
                assert not desk.paid(rows[0], "June"), "the round was too quick"
                erasure.result()
        end = last_line(lines)
        outcomes = {key: desk.paid(it.address, "June") > 0 for key, it in households.items()}
        faults = wrong("round", outcomes, tuple(CHANGES)[1:] if trigger else ())
        desk.check_reports("June", 5000 * end["signed"])
        return not faults and end["held"] == list(outcomes.values()).count(False), f"wrong: {faults}. It ends {end}"


if __name__ == "__main__":
    main()
