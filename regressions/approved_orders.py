#!/usr/bin/env python3
"""An approved order is the node's job. It outlasts its approver's connection and a kill, and is carried out once."""

import contextlib
import http.client
import json
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from agency_cases import name_staff, next_recall, paid_by
from agency_disks import owe_compensation
from books_disks import known_at_agency
from rigs.cases import CASES, case, main
from rigs.console import call, carry_list, done, register
from rigs.programme import Programme
from rigs.waiting import need, poll

CASES.clear()  # those of the files above
ROUND = "POST grants?programme=June&skip_faults=true"
ROWS = 20_000


def sign_in(office: Programme, name: str = "A") -> dict[str, str]:
    return dict(done(office, "POST session", {"name": name, "password": "a long password"}).json())


def propose(office: Programme, line: str, body: object) -> int:
    answer = call(office, line, body, **sign_in(office, "O"))
    assert answer.code() == "proposed", answer
    return int(answer.json()["number"])


def send_approval(office: Programme, line: str, proposal: int) -> http.client.HTTPConnection:
    """Reads nothing of the answer, and returns once the books have the approval."""
    token, address = ((office.dir / "agency" / file).read_text().strip() for file in ("api-token", "api-address"))
    headers = {"Authorization": f"Bearer {token}", "Kestrel-Session": sign_in(office)["session"]}
    connection, (method, path) = http.client.HTTPConnection(address), line.split()
    connection.request(method, f"/v1/{path}", headers=headers | {"Kestrel-Proposal": str(proposal)})
    with contextlib.closing(sqlite3.connect(office.dir / "agency/office.sqlite", timeout=120)) as books:
        while not books.execute("SELECT 1 FROM log WHERE action = 'approved' AND proposal = ?", [proposal]).fetchall():
            pass
    return connection


def restart(office: Programme) -> None:
    office.kill("agency")
    office.start("agency", uplink=True)


def ended(office: Programme, proposal: int) -> dict[str, Any]:
    """Its entry on the Staff page, once it no longer runs."""
    session = sign_in(office)

    def look() -> dict[str, Any]:
        jobs = done(office, "GET staff", **session).json().get("approved", [])
        return next((job for job in jobs if job["proposal"] == proposal), {"state": "unknown", "progress": {}})

    return poll(look, lambda job: job["state"] != "running")


def long_round(office: Programme, *more: str, rows_each: int = 1) -> int:
    """Proposes a cent for each row. The accounts in `more` have the last rows."""
    payees = [office.enrol(f"payee{number}") for number in range(5)]
    known_at_agency(office, *(f"payee{number}" for number in range(5)))
    name_staff(office)
    rows = [f"{payees[row % 5]},1,{row}\n" for row in range(ROWS)]
    rows += [f"{address},1,{row or ''}\n" for address in more for row in range(rows_each)]
    return propose(office, ROUND, ("address,cents,reference\n" + "".join(rows)).encode())


@case
def round_ends_with_its_approvers_connection(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the approver hangs up at once."""
    with Programme(binary) as office:
        proposal = long_round(office)
        with contextlib.closing(send_approval(office, ROUND, proposal)) as connection:
            if not trigger:
                assert json.loads(connection.getresponse().read().splitlines()[-1])["done"]
        paid = poll(lambda: paid_by(office, "June"), lambda cents: cents >= ROWS, 60)
        return paid == ROWS, f"{paid} of {ROWS} rows are paid"


@case
def round_ends_with_a_kill(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the node is killed in mid-round, and again as it goes on. One row was left out, since its
    account was unknown, and that is enrolled meanwhile. Nobody has approved paying it."""
    with Programme(binary) as office:
        office.ok("key", "new", "--key", "late.key")
        proposal, cut_short = long_round(office, office.address("late")), []
        with contextlib.closing(send_approval(office, ROUND, proposal)) as connection:
            lines = connection.getresponse()
            lines.readline()
            if trigger:
                office.kill("agency")
            else:
                lines.read()
        office.ok("enrol", office.public("late"), "--data", "kiosk")
        if trigger:
            office.start("agency", uplink=True)
            cut_short.append(paid_by(office, "June"))
            poll(lambda: paid_by(office, "June"), lambda cents: cents > cut_short[0], 30)
            restart(office)
        known_at_agency(office, "late")
        paid = poll(lambda: paid_by(office, "June"), lambda cents: cents >= ROWS, 60)
        seen = f"{cut_short} rows are paid after the first kill, and {paid} in the end"
        if not trigger or paid != ROWS:
            return paid == ROWS, seen
        job = ended(office, proposal)
        shown = (job["state"], job["progress"].get("signed"), job["progress"].get("due"))
        return shown == ("done", ROWS, ROWS) and paid_by(office, "June") == ROWS, f"{seen}. The page shows {shown}"


def every_kind(office: Programme) -> list[tuple[str, object]]:
    """Sets up an order of each short kind that is due, and names the staff."""
    owe_compensation(office)
    done(office, f"PUT households/{office.address('stall')}", {"name": "stall", "members": 1, "bank": "111"})
    office.pay("stall", "agency", 1000)
    need(lambda: done(office, "GET cash-outs").json()["next"]["cents"], "hand-in")
    for name in ("unused", "lost"):
        register(office, name)
    carry_list(office)
    known_at_agency(office, "unused", "lost")
    office.grant(["unused"], 700, "Winter")
    need(lambda: next_recall(office)["cents"] == 700, "uncollected grant")
    batch, recall = done(office, "GET cash-outs").json()["next"], next_recall(office)
    name_staff(office)
    return [
        ("POST mints", {"name": "second appeal", "amount": 900}),
        ("POST compensation", {}),
        ("POST cash-outs", batch),
        ("POST recalls", recall),
        ("POST closings", {"account": office.address("lost"), "heir": office.address("spare")}),
        ("POST kiosks", {"key": office.public("other"), "name": "Ford", "quota": 9, "days": 30}),
        (f"PUT households/{office.address('spare')}", {"name": "spare", "members": 4}),
        ("POST staff", {"people": [{"name": "B", "role": "approver"}, {"name": "O", "role": "approver"}]}),
    ]


def effects(office: Programme) -> tuple[object, ...]:
    session = sign_in(office)

    def get(path: str) -> Any:
        return done(office, f"GET {path}", **session).json()

    return (
        (get("console")["money"] or {}).get("issued"),
        [it["paid"] for it in done(office, "POST compensation/check", {}, **session).json()["cases"]],
        [batch["cents"] for batch in get("cash-outs")["batches"]],
        get("closings")["closed"],
        "Ford" in json.dumps(get("kiosks")),
        get(f"households/{office.address('spare')}")["household"]["details"]["members"],
        {person["role"] for person in get("staff")["people"]},
    )


RIGHT = (10**9 + 900, [2000], [1000], 3, True, 4, {"approver"})


@case
def order_of_any_kind_ends_with_a_kill(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the node is killed as soon as the books have each approval."""
    with Programme(binary) as office:
        for line, body in every_kind(office):
            proposal = propose(office, line, body)
            with contextlib.closing(send_approval(office, line, proposal)) as connection:
                if trigger:
                    restart(office)
                else:
                    assert connection.getresponse().status == 200, line
            known_at_agency(office)
            ended(office, proposal)
        seen = poll(lambda: effects(office), lambda it: it == RIGHT, 30)
        return seen == RIGHT, f"the orders have brought about {seen}"


@case
def order_is_carried_out_again_after_a_kill(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the node is killed after each order's last change, and before the books say so."""
    with Programme(binary) as office:
        orders = every_kind(office)
        with contextlib.closing(sqlite3.connect(office.dir / "agency/office.sqlite", timeout=120)) as books, books:
            books.execute("CREATE TABLE mandates (proposal, mandate)")
            books.execute(
                """CREATE TRIGGER keep AFTER UPDATE ON jobs WHEN new.mandate NOT NULL
                   BEGIN INSERT INTO mandates VALUES (new.proposal, new.mandate); END"""
            )
        proposals = []
        for line, body in orders:
            proposals.append(propose(office, line, body))
            done(office, line, proposal=proposals[-1], **sign_in(office))
            known_at_agency(office)
        if trigger:
            office.kill("agency")
            with contextlib.closing(sqlite3.connect(office.dir / "agency/office.sqlite")) as books, books:
                saved = "SELECT mandate FROM mandates WHERE mandates.proposal = jobs.proposal"
                books.execute(f"UPDATE jobs SET state = 'running', mandate = ({saved})")
            office.start("agency", uplink=True)
        states = {ended(office, proposal)["state"] for proposal in proposals}
        seen = poll(lambda: effects(office), lambda it: it == RIGHT, 30)
        return (states, seen) == ({"done"}, RIGHT), f"the orders are {states}, and have brought about {seen}"


@case
def resumed_closing_undoes_its_correction(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A closing waits for a ledger that has no notaries, and a second corrects its heir. With the trigger
    the node is killed while the call of the first still waits."""
    with Programme(binary) as office:
        old, wrong, right = (office.enrol(name) for name in ("old", "wrong", "right"))
        known_at_agency(office, "old", "wrong", "right")
        name_staff(office)
        first, second = (propose(office, "POST closings", {"account": old, "heir": heir}) for heir in (wrong, right))
        for notary in office.notaries:
            notary.kill()

        def heir() -> object:
            return office.get("agency", f"closings/{old}").get("heir")

        with contextlib.closing(send_approval(office, "POST closings", first)):
            need(lambda: heir() == wrong, "first order")
            with contextlib.closing(send_approval(office, "POST closings", second)):
                need(lambda: heir() == right, "second order")
                if trigger:
                    office.kill("agency")
                    with contextlib.closing(sqlite3.connect(office.dir / "agency/office.sqlite")) as books, books:
                        books.execute("UPDATE jobs SET state = 'done' WHERE proposal = ?", [second])
                    office.start("agency", uplink=True)
                state = ended(office, first)["state"]
        return (state, heir()) == ("done", right), f"the first is {state}, and the heir is {heir()}"


@case
def second_approver_is_not_told_who_was_first(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger two approvers approve one round at once."""
    with Programme(binary) as office:
        proposal = long_round(office)
        sessions = {name: sign_in(office, name) for name in ("AB" if trigger else "A")}
        with ThreadPoolExecutor(2) as pool:
            calls = {name: pool.submit(call, office, ROUND, proposal=proposal, **it) for name, it in sessions.items()}
        first = [name for name, it in calls.items() if it.result().status == 200]
        codes = [it.result().code() for name, it in calls.items() if name not in first]
        seen = ([ended(office, proposal).get("approved_by")], codes, paid_by(office, "June"))
        return seen == (first, ["not-waiting"] * trigger, ROWS), f"the approver, the refusal and the sum are {seen}"


if __name__ == "__main__":
    main()
