#!/usr/bin/env python3
"""Only the agency can tell a programme's name from its grants, and an earlier release's grants still count."""

import csv
import io
import shutil
from pathlib import Path

from rigs.cases import case, main
from rigs.old_release import stopped_mesh_of_3daae852
from rigs.programme import Programme
from rigs.waiting import need
from rigs.world import GRANT, has, settled


def name_seen_by_a_resident(binary: Path, programme: str) -> str:
    """The name on a member's grant, as a full node with an ordinary key has it."""
    with Programme(binary) as office:
        member, _ = office.enrol("member"), office.enrol("resident")
        office.start("resident", near="kiosk")
        office.grant(["member"], programme=programme)
        need(lambda: office.get("agency", "status")["provisional"] == 0, "final grant")
        digest = office.get("agency", "status")["digest"]
        need(lambda: office.get("resident", "status")["digest"] == digest, "grant at the resident", 60)
        office.stop("resident")
        rows = csv.DictReader(io.StringIO(office.ok("dump", "--data", "resident")))
        [name] = [row["name"] for row in rows if row["kind"] == "send" and row["to"] == member]
        return name


@case
def resident_cannot_confirm_a_programmes_name(binary: Path, trigger: bool) -> tuple[bool, str]:
    """She pays a grant under the guessed name in a network of her own. In the control she guesses another name."""
    real = name_seen_by_a_resident(binary, "Survivors of violence")
    guess = name_seen_by_a_resident(binary, "survivors of violence" if trigger else "Seeds and tools")
    return real[:18] != guess[:18], f"the member's grant is named {real[:20]}, and her own guess gives {guess[:20]}"


@case
def round_that_spans_an_upgrade_and_a_lost_disk_pays_each_account_once(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The earlier release paid two rows of four. This one pays a third, and then all. The trigger loses its disk."""
    with stopped_mesh_of_3daae852(binary) as mesh:
        for node in mesh["L A G t u"]:
            node.start()
        agency, *payees = mesh["A t u G q"]

        def pay(rows: int) -> None:
            lines = [f"{payee.address},5000,h{number}\n" for number, payee in enumerate(payees[:rows], 1)]
            (mesh.folder / "may.csv").write_text("address,cents,reference\n" + "".join(lines))
            agency.ready()
            # The rig's first grants have no names, so a programme that the books have lost holds its new rows back.
            words = ("grants", "may.csv", "--programme", "May food", "--pay", "--confirm", "2-5")
            mesh.run(*words, "--data", agency.data).check_returncode()
            settled(agency)

        pay(3)
        if trigger:
            agency.restart("empty")
        pay(4)
        pay(4)
        [may] = [it for it in agency.ask("programmes")[1]["programmes"] if it["name"] == "May food"]
        for payee, cents in zip(payees, (3000, 4000, 5000), strict=False):
            has(payee, GRANT + cents)
        agency.stop()
        names = [row["name"][:2] for row in csv.DictReader(agency.export("dump")) if row["amount"] == "5000"]
        seen = (may["payments"], may["cents"], names)
        return seen == (4, 20000, ["01", "01", "04", "04"]), f"its payments, cents and kinds of name are {seen}"


@case
def folders_of_format_10_open_whole(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Each device starts on the earlier release's folder. In the control the phones start empty."""
    with stopped_mesh_of_3daae852(binary) as mesh:
        before = list(csv.DictReader(io.StringIO((mesh.folder / "dump.csv").read_text())))
        if not trigger:
            for phone in mesh["t u"]:
                shutil.rmtree(phone.data)
        nodes = mesh["L A G t u"]
        for node in nodes:
            node.start()
        for node in nodes:
            node.ready()
        for phone, cents in zip(mesh["t u"], (3000, 4000), strict=True):
            has(phone, GRANT + cents)
        dropped = [node.status()["dropped_bytes"] for node in nodes]
        programmes = [it["name"] for it in mesh.nodes["A"].ask("programmes")[1]["programmes"]]
        missing = 0
        for node in mesh["L A G"]:
            node.stop()
            after = {row["id"]: row for row in csv.DictReader(node.export("dump"))}
            missing += sum(not row.items() <= after.get(row["id"], {}).items() for row in before)
        is_well = not any(dropped) and not missing and programmes == ["May food", "April food", "Losses"]
        return is_well, f"{dropped} bytes were dropped, {missing} blocks differ, and the programmes are {programmes}"


if __name__ == "__main__":
    main()
