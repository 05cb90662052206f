#!/usr/bin/env python3
"""What waited in the agency's books and closing orders at the upgrade. See fixtures/README.md."""

import contextlib
import json
import sqlite3
from pathlib import Path
from types import SimpleNamespace
from typing import cast

from approved_orders import ended
from changed_meanwhile import LONG_ROUND, begin_round, name_staff, propose
from rigs.cases import CASES, case, main
from rigs.console import done
from rigs.old_release import stopped_mesh_with_notaries
from rigs.programme import Programme
from rigs.rounds import Valley, file_for, settle, signed_so_far
from rigs.waiting import poll

CASES.clear()  # those of the files above
FIXTURE_TIME = 1799600942


@case
def books_of_7fb22dc0_keep_what_waited_but_a_recall(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the ledger may close accounts again, and first starts with the agency's node off."""
    with stopped_mesh_with_notaries(binary, "pending-7fb22dc0", FIXTURE_TIME) as mesh:
        ledger, gateway, agency = mesh["L G A"]
        absent, leaver = (
            mesh.run("key", "address", "--key", f"keys/{it}.key").stdout.strip() for it in ("absent", "leaver")
        )
        ledger.flags += ["--daily-closings", "200" if trigger else "0"]
        for node in (ledger, gateway):
            node.start()
        ledger.ready()
        poll(lambda: (ledger.call("closings") or {}).get("closed"), bool, 10)
        agency.start()
        agency.ready()

        office, at = cast(Programme, SimpleNamespace(dir=mesh.folder)), "node-A"
        approver = done(office, "POST session", {"name": "B", "password": "a long password"}, at).json()
        done(office, "POST grants?programme=June", None, at, proposal=1, **approver)
        programmes = {it["name"]: it["cents"] for it in done(office, "GET programmes", at=at).json()["programmes"]}
        kept, erased = (done(office, f"GET households/{it}", None, at, **approver).json() for it in (absent, leaver))
        seen = (
            programmes,
            done(office, f"GET closings/{absent}", at=at).json()["state"],
            (kept["household"]["details"]["name"], kept["grants"][0]["state"]),
            (erased["household"]["erased"], erased["household"]["status"]),
        )
        right = ({"May": 5000, "June": 1600}, "lapsed", ("absent", "uncollected"), (True, "excluded"))
        return seen == right, f"the programmes, the recall and the two households are {seen}"


@case
def upgrade_ends_an_approved_round(binary: Path, trigger: bool) -> tuple[bool, str]:
    """An approved round is killed part way. Its last row is a confirmed 500.00. With the trigger its mandate
    is then as 7fb22dc0 stores it: the lines, and an empty set of stopped phones, in postcard."""
    with Valley(binary, LONG_ROUND) as office:
        approver, _, officer = name_staff(office)
        terms, file = f"programme=June&confirm={LONG_ROUND + 1}", file_for(office.people[:-1])
        proposal = propose(office, f"POST grants?{terms}", f"{file}{office.people[-1]},50000\n".encode(), **officer)
        lines = begin_round(office, terms, proposal=proposal, **approver)
        while not json.loads(lines.readline()).get("signed"):
            pass
        office.kill("agency")
        if trigger:
            mandate = b"".join(map(varint, [LONG_ROUND, *range(2, LONG_ROUND + 2), 0]))
            with contextlib.closing(sqlite3.connect(office.dir / "agency/office.sqlite")) as books, books:
                changed = books.execute("UPDATE jobs SET mandate = ? WHERE mandate IS NOT NULL", [mandate]).rowcount
            assert changed == 1, "the round was too quick"
        office.start("agency", uplink=True)
        state = ended(office, proposal)["state"]
        settle(office)
        paid = signed_so_far(office)
        return paid == LONG_ROUND + 9, f"{paid} times 50.00 is paid, and the job is {state}"


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number % 128 + 128]) + varint(number // 128)


if __name__ == "__main__":
    main()
