#!/usr/bin/env python3
"""Damaged backups of the ledger, and what a restore from one brings back."""

import itertools
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from rigs.cases import case, main
from rigs.programme import Programme
from rigs.waiting import need, poll


def known_at_agency(office: Programme, *names: str) -> None:
    need(lambda: all(office.balance(name, at="agency") is not None for name in names), "accounts at the agency")
    need(lambda: office.get("agency", "status").get("provisional") == 0, "checkpoint at the agency")
    need(lambda: office.get("agency", "status").get("may_sign"), "readiness of the agency")


def backup_after_damage(binary: Path, damage: Callable[[bytes], bytes], *flags: str) -> tuple[bool, str]:
    """A second backup of a stopped ledger, into a folder that was damaged meanwhile, must say what the first did."""
    with Programme(binary) as office:
        for name in "abc":
            office.enrol(name)
            known_at_agency(office, name)
        office.stop("ledger")
        before = office.ok("backup", "hourly", "--data", "ledger")
        file = office.dir / "hourly/ledger.sqlite"
        file.write_bytes(damage(file.read_bytes()))
        after = office.run("backup", "hourly", "--data", "ledger", *flags)
        return after.stdout.strip() == before, f"{before} Then: {after.stdout or after.stderr}"


@case
def ranged_backup_shortens_one_that_has_lost_its_last_page(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the file lacks its last 4 KB."""
    return backup_after_damage(binary, lambda content: content[:-4096] if trigger else content, "--through", "2")


@case
def backup_with_a_rotten_key_is_never_set_aside(binary: Path, trigger: bool) -> tuple[bool, str]:
    """One bit flips: with the trigger in the network's keys, which end the second page, and else in its first byte."""
    at = 8180 if trigger else 4096
    return backup_after_damage(binary, lambda content: content[:at] + bytes([content[at] ^ 1]) + content[at + 1 :])


@case
def killed_or_misdirected_backup_or_restore_loses_the_ledger(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A backup and a restore die at each sync in turn, into an earlier copy and a new folder. The earlier copy must
    still restore, and the command must then finish. Each is also given a missing, an empty, an older and another
    network's source. In the control nothing dies."""
    with Programme(binary) as office:
        shim, fuse, target, kills = office.dir / "die.so", office.dir / "fuse", office.dir / "target", 0
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, Path(__file__).parent / "rigs/die_at_sync.c"], check=True)
        for name in ("earlier", "later"):
            office.enrol(name)
            known_at_agency(office, name)
            office.ok("backup", name, "--data", "ledger")
        office.stop("ledger")

        def restored(backup: str) -> str:
            shutil.rmtree(office.dir / "trial", ignore_errors=True)
            office.ok("restore", backup, "--data", "trial")
            return office.ok("postings", "--data", "trial")

        def commands(source: str) -> list[list[str]]:
            return [["backup", "target", "--data", source], ["restore", source, "--data", "target"]]

        earlier, later = restored("earlier"), restored("later")
        for command, has_copy in itertools.product(commands("later"), (True, False)):
            for syncs in itertools.count(1):
                shutil.rmtree(target, ignore_errors=True)
                if has_copy:
                    shutil.copytree(office.dir / "earlier", target)
                fuse.write_bytes(b"x" * syncs * trigger)
                doomed = os.environ | {"LD_PRELOAD": str(shim)}
                run = subprocess.run([office.binary, *command], cwd=office.dir, env=doomed, capture_output=True)
                is_kept = not has_copy or restored("target").startswith(earlier)
                again = office.run(*command)
                if not is_kept or again.returncode or restored("target") != later:
                    return False, f"{command[0]} died at sync {syncs}, and lost something: {again.stderr}"
                if run.returncode == 0:
                    break
                kills += 1

        office.ok("create-network", "other")
        office.ok("create-ledger", "--network", "network.json", "--data", "empty")
        for command in (it for source in ("missing", "empty", "earlier", "other/ledger") for it in commands(source)):
            if office.run(*command).returncode == 0 or restored("target") != later:
                return False, f"{command} was not refused, or lost something"
        return kills >= 12 * trigger and earlier != later, f"the copies outlasted {kills} kills"


@case
def restored_ledger_that_hears_a_gateway_first_strands_a_wiped_owner(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The ledger is restored from a backup that lacks the agency's last grant, and catches up. The agency then loses
    its disk. With the trigger the ledger has heard the kiosk 8 s before the notaries, and in the control after them."""
    with Programme(binary) as office:
        office.enrol("a")
        known_at_agency(office, "a")
        office.ok("backup", "hourly", "--data", "ledger")
        office.grant("a")
        known_at_agency(office, "a")
        time.sleep(3)
        office.kill("ledger", "agency", "kiosk")
        for name in ("ledger", "agency"):
            shutil.rmtree(office.dir / name)
        office.ok("restore", "hourly", "--data", "ledger")
        late = office.notaries if trigger else []
        for notary in late:
            notary.kill()
        office.start("ledger")
        if not trigger:
            time.sleep(8)
        office.start("kiosk", uplink=True)
        time.sleep(8)
        for notary in late:
            notary.start()
        need(lambda: office.get("ledger", "status").get("settlement") == "signing", "signing")
        office.start("agency", uplink=True)
        status = poll(lambda: office.get("agency", "status"), lambda it: it.get("may_sign"), 60)
        return status["may_sign"], f"the agency may sign: {status['may_sign']}, and waits for {status['waits_for']}"


if __name__ == "__main__":
    main()
