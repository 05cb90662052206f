#!/usr/bin/env python3
"""What waited in the agency's books and closing orders at the upgrade. See fixtures/README.md."""

from pathlib import Path
from types import SimpleNamespace
from typing import cast

from rigs.cases import case, main
from rigs.console import done
from rigs.old_release import stopped_mesh_with_notaries
from rigs.programme import Programme
from rigs.waiting import poll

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


if __name__ == "__main__":
    main()
