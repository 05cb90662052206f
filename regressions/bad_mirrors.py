#!/usr/bin/env python3
"""The ledger's mirror is read-only, full or damaged."""

from pathlib import Path

from rigs.cases import case, main
from rigs.ledgers import WithLedgerFlags, is_final, last_line, zero_a_page
from rigs.programme import Programme


def start_ledger_after(office: Programme, mounts: str) -> bool:
    """Starts the ledger in a mount namespace of its own, after these commands. False if it exits."""
    launcher, program = office.dir / "launcher", office.binary
    launcher.write_text(f'#!/bin/sh\nexec unshare -rm sh -ec \'{mounts}; exec "$0" "$@"\' {program} "$@"\n')
    launcher.chmod(0o755)
    office.binary = str(launcher)
    try:
        office.start("ledger")
    except AssertionError:
        return False
    finally:
        office.binary = program
    return True


def ledger_beside_a_bad_mirror(binary: Path, mounts: str = "true", bad_table: str = "") -> tuple[bool, str]:
    office = WithLedgerFlags(binary)
    office.ledger_flags = ("--mirror", "mirror")
    with office:
        assert is_final(office, office.pay("agency", "kiosk", 5))
        office.stop("ledger")
        if bad_table:
            zero_a_page(office.dir / "mirror/ledger.sqlite", bad_table)
        for _ in range(3):
            if start_ledger_after(office, mounts):
                settles = is_final(office, office.pay("agency", "kiosk", 6))
                state = office.get("ledger", "status").get("settlement")
                return settles, f"the ledger is {state}, and a new payment is final: {settles}"
        return False, f"three starts exit: {last_line(office, 'ledger')}"


@case
def read_only_mirror_stops_every_start(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The mirror's disk has gone read-only, as ext4's does after an error. In the control it is read-only and empty."""
    mounts = (
        "mount --bind mirror mirror; mount -o remount,bind,ro mirror" if trigger else "mount -t tmpfs -o ro none mirror"
    )
    return ledger_beside_a_bad_mirror(binary, mounts)


@case
def full_mirror_stops_every_start(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The mirror's disk has its files, and no free space. In the control it has room."""
    mounts = "cp -a mirror kept; mount -t tmpfs -o size=8m none mirror; cp -a kept/. mirror; rm -r kept"
    return ledger_beside_a_bad_mirror(binary, mounts + ("; cat /dev/zero > mirror/other || true" if trigger else ""))


@case
def bad_page_of_the_mirror_stops_every_start(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The page of the mirror's notes is zeroed. In the control it is the page of the network's keys."""
    return ledger_beside_a_bad_mirror(binary, bad_table="notes" if trigger else "network")


if __name__ == "__main__":
    main()
