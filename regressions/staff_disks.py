#!/usr/bin/env python3
"""An agency with staff, on an old disk."""

import shutil
from pathlib import Path

import guards
from corrections import name_staff
from rigs.cases import CASES, case, main
from rigs.console import call, carry_list, done, register
from rigs.programme import Programme
from rigs.waiting import need, poll

CASES.clear()  # those of the file above


@case
def old_disk_with_staff_takes_no_backup_back(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency's folder goes back to a copy from before a household was excluded. The daily backup has that decision,
    and says to restore it. With the trigger the agency has staff."""
    with Programme(binary) as office:
        cheat = register(office, "cheat")
        carry_list(office)
        if trigger:
            name_staff(office)

        def sign_in() -> dict[str, str]:
            return done(office, "POST session", {"name": "A", "password": "a long password"}).json() if trigger else {}

        office.stop("agency")
        shutil.copytree(office.dir / "agency", office.dir / "copy")
        office.start("agency", uplink=True)
        done(office, f"POST households/{cheat}/decision", {"pay": False}, **sign_in())
        office.ok("backup", "daily", "--data", "agency")
        office.kill("agency")
        shutil.rmtree(office.dir / "agency")
        shutil.move(office.dir / "copy", office.dir / "agency")
        office.start("agency", uplink=True)
        advice = office.run("backup", "daily", "--data", "agency").stderr
        restored = call(office, "POST books/restore", (office.dir / "daily/books.backup").read_bytes(), **sign_in())
        status = done(office, f"GET households/{cheat}", **sign_in()).json()["household"]["status"]
        return status == "excluded", f"{advice}; the restore gets {restored.status} {restored.code()}; he is {status}"


@case
def agency_with_staff_cannot_overrule_its_guard(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency mints while the ledger is away, and its folder is then restored. Somebody ends its wait, as the
    console does. With the trigger it has staff."""
    with Programme(binary) as office:
        if trigger:
            name_staff(office)
        office.stop("agency")
        shutil.copytree(office.dir / "agency", office.dir / "copy")
        office.start("agency", uplink=True)
        need(lambda: office.get("agency", "status")["may_sign"], "readiness")
        office.stop("ledger")
        mint, approval = {"name": "gift", "amount": 100}, {}
        if trigger:
            people = [done(office, "POST session", {"name": it, "password": "a long password"}).json() for it in "AB"]
            call(office, "POST mints", mint, **people[0])
            approval = people[1] | {"proposal": 1}
        done(office, "POST mints", mint, **approval)
        office.processes["agency"].kill()
        office.processes.pop("agency").wait()
        shutil.rmtree(office.dir / "agency")
        shutil.move(office.dir / "copy", office.dir / "agency")
        guards.note_stop(office.dir / "agency")  # so that the rig keeps the guard
        office.start("ledger")
        office.start("agency", uplink=True)
        need(lambda: office.get("agency", "status")["waits_for"] == "own_blocks", "wait")
        session = done(office, "POST session", {"name": "A", "password": "a long password"}).json() if trigger else {}
        said = call(office, "POST wallet/overrule", {"confirm": True, "wait": "own_blocks"}, **session)
        may_sign = poll(lambda: office.get("agency", "status")["may_sign"], bool, 30)
        return may_sign, f"may_sign is {may_sign}, and the call got {said}"


if __name__ == "__main__":
    main()
