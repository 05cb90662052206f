#!/usr/bin/env python3
"""Town's answer by boat, at a kiosk that has a gap or goes back to an old disk."""

import contextlib
import random
import shutil
import sqlite3
import subprocess
import tempfile
import time
from pathlib import Path

import rig
from rigs.cases import case, main
from rigs.console import done, register
from rigs.programme import Programme
from rigs.waiting import need, poll


def unconfirmed(office: Programme) -> int:
    return len(done(office, "GET erasures").json()["kiosks"])


def kiosks_records(office: Programme) -> list[bytes]:
    with contextlib.closing(sqlite3.connect(office.dir / "kiosk/office.sqlite", timeout=60)) as books:
        return [bytes(record) for (record,) in books.execute("SELECT sealed FROM enrolments ORDER BY id")]


@case
def old_kiosk_keeps_a_record_whose_erasure_a_boat_confirmed(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency has fetched two households by the uplink, and erases the first. The kiosk confirms that by boat
    while its uplink is down, or in the control by the uplink. It then comes back, linked, on its books from before
    the erasure."""
    with Programme(binary) as office:
        address = register(office, "Zzyzx", id_number="918273645")
        register(office, "neighbour", id_number="123456789")
        record = kiosks_records(office)[0]

        def fetched() -> int:
            return sum(it["kiosk"]["households"] for it in done(office, "POST enrolments/fetch", {}).json())

        need(lambda: fetched() == 2, "list by the uplink")
        office.stop("kiosk")
        shutil.copytree(office.dir / "kiosk", office.dir / "old")
        office.start("kiosk", uplink=not trigger)
        office.ok("erase", address, "--yes", "--data", "agency")
        if trigger:
            (office.dir / "stick").mkdir()
            for end in ("kiosk", "agency", "kiosk", "agency"):
                office.ok("boat", "stick", "--data", end)
        need(lambda: done(office, "GET kiosks") and not unconfirmed(office), "confirmation")
        office.stop("kiosk")
        shutil.rmtree(office.dir / "kiosk")
        (office.dir / "old").rename(office.dir / "kiosk")
        office.start("kiosk", uplink=True)
        is_kept = poll(lambda: fetched() and record in kiosks_records(office), lambda it: not it, 90)
        contact = done(office, "GET kiosks").json()[0]["contact"]
        said = office.ok("erase", "--data", "agency")
        return (
            not is_kept,
            f"the kiosk is in touch: {contact['in_touch']}, and has the record: {is_kept}. kestrel erase: {said}",
        )


def write_history(path: Path, shared: int, later: int) -> None:
    """A checkpoint a second, of three payments each. The side `town` goes on from what all share."""
    rng, start, people = random.Random(1), int(time.time()) - 86_400, range(10, 210)
    rows = [f"{start},all,0,{who},1000000,1" for who in people]
    for second in range(1, shared + later + 1):
        for _ in range(3):
            payer, payee = rng.sample(people, 2)
            rows.append(
                f"{start + second},{'all' if second <= shared else 'town'},{payer},{payee},{rng.randint(1, 99)},1"
            )
    path.write_text("time,side,payer,payee,amount,received\n" + "\n".join(rows) + "\n")


@case
def kiosk_with_a_gap_refuses_every_answer(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A kiosk catches up by a roll-up, and is cut off before the single checkpoints follow. It sends town a boat file
    three times, and reads each answer. The agency has once read a file of another kiosk's, whose checkpoint is in
    that gap."""
    rig.HOST = rig.own_host()
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as cleanup:
        folder = Path(scratch, "mesh")
        write_history(Path(scratch, "trace.csv"), 1000, 3200)
        flags = ["--settled-side", "town", "--fill-ledger"]
        addresses = rig.forge(binary, Path(scratch, "trace.csv"), folder, [0, 1, 2, 3, 10], flags, [0, 1, 2, 3])
        shutil.copytree(folder / "town", folder / "gateway")
        ledger = rig.Node(binary, folder, folder / "ledger", "ledger", "ledger")
        agency, gateway, other, kiosk = (
            rig.Node(binary, folder, folder / name, key) for key, name in enumerate(("town", "gateway", "all", "kiosk"))
        )
        road = rig.Link(gateway, rate=20_000)
        kiosk.flags += ["--peer", road.address]
        for node, port in (
            (agency, ledger.port),
            (gateway, ledger.port),
            (other, rig.free_port()),
            (kiosk, rig.free_port()),
        ):
            node.flags += ["--ledger", f"{rig.HOST}:{port}"]
        for node in (ledger, agency, gateway, other):
            node.start()
            cleanup.callback(node.kill)
        need(lambda: (ledger.status() or {}).get("settlement") == "signing" and other.status(), "ledger")
        time.sleep(5)
        road.up = True
        kiosk.start()
        cleanup.callback(kiosk.kill)
        rig.wait_for(lambda: (kiosk.status() or {}).get("missing_checkpoints"), 120, "gap")
        road.up = False
        time.sleep(2)
        gap = kiosk.status()["missing_checkpoints"]
        assert gap, "the single checkpoints came before the cut"

        def boat(stick: str, node: rig.Node) -> subprocess.CompletedProcess[str]:
            (folder / stick).mkdir(exist_ok=True)
            return subprocess.run(
                [binary, "boat", stick, "--data", node.data], cwd=folder, capture_output=True, text=True
            )

        if trigger:
            for node in (other, agency):
                boat("other-stick", node).check_returncode()
        subprocess.run(
            [binary, "mint", "500", "--name", "appeal", "--data", agency.data], capture_output=True, check=True
        )
        order = {"to": addresses[3], "amount": 500}
        payment = need(lambda: agency.call("payments", order, "grant"), "payment")["id"]
        need(lambda: agency.call(f"payments/{payment}")["final"], "finality in town")
        boat("stick", kiosk).check_returncode()
        for _ in range(3):
            boat("stick", agency).check_returncode()
            said = boat("stick", kiosk).stderr.split("kestrel-boat: ")[-1]
        is_final = (kiosk.call(f"payments/{payment}") or {}).get("final", False)
        return (
            is_final,
            f"with a gap of {gap}, town's payment is final after three crossings: {is_final}. {said[:120]}",
        )


if __name__ == "__main__":
    main()
