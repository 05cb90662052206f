#!/usr/bin/env python3
"""Memory sticks that are old or damaged, and a kiosk's damaged books."""

import shutil
import time
from pathlib import Path

from rigs.cases import case, main
from rigs.console import call, done, funded_phones, register
from rigs.households import (
    cross,
    cut_off,
)
from rigs.ledgers import is_final, zero_a_page
from rigs.programme import Programme
from rigs.waiting import need


@case
def old_stick_reopens_a_confirmed_erasure(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A kiosk confirms an erasure by a second stick. The agency reads that again, or with the trigger the first."""
    with Programme(binary) as office:
        cut_off(office, "first", "second")
        address = register(office, "household", id_number="11111")
        cross(office, "first", "kiosk", "agency")
        office.ok("erase", address, "--yes", "--data", "agency")
        time.sleep(2)
        cross(office, "second", "agency", "kiosk", "agency")
        assert not done(office, "GET erasures").json()["kiosks"], "the kiosk has not confirmed"
        cross(office, "first" if trigger else "second", "agency")
        waiting = done(office, "GET erasures").json()["kiosks"]
        return not waiting, f"{len(waiting)} kiosks have yet to confirm"


@case
def file_that_was_cut_short_fails_every_later_crossing(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the kiosk's file is cut short on the stick. As the guide says, the next one is sent as usual."""
    with Programme(binary) as office:
        cut_off(office, "stick")
        register(office, "household")
        cross(office, "stick", "kiosk")
        [file] = (office.dir / "stick").iterdir()
        if trigger:
            file.write_bytes(file.read_bytes()[:500])
        office.run("boat", "stick", "--data", "agency")
        exits = [office.run("boat", "stick", "--data", end).returncode for end in ("kiosk", "agency") * 3]
        return not any(exits[2:]), f"the next three round trips exit with {exits}"


@case
def bad_page_in_a_kiosks_books_stops_every_boat(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cut-off kiosk has a saved sale, and 30 households. One page of their table is zeroed, and its second copy is
    sound. In the control a page of that second copy is zeroed."""
    with Programme(binary) as office:
        for name in ("payer", "stall"):
            office.enrol(name)
        funded_phones(office, "payer", "stall")
        office.stop("kiosk")
        office.start("kiosk")
        for number in range(30):
            register(office, f"household{number}", id_number=f"7000{number}")
        sale = office.pay("payer", "stall", 700)
        need(lambda: office.balance("stall", at="kiosk") == 5700, "claim at the kiosk")
        office.stop("kiosk")
        zero_a_page(office.dir / "kiosk/office.sqlite", "enrolments" if trigger else "copy_of_enrolments")
        office.start("kiosk")
        (office.dir / "stick").mkdir()
        written = office.run("boat", "stick", "--data", "kiosk")
        read = office.run("boat", "stick", "--data", "agency")
        settles, listed = is_final(office, sale, "agency", 20), call(office, "POST enrolments/list", at="kiosk").status
        said = written.stderr.split("kestrel-boat: ")[-1] if written.returncode else read.stdout.splitlines()[1]
        return settles, f"the sale is final: {settles}. Saving the list gets {listed}. kestrel boat: {said}"


@case
def boat_overwrites_the_only_list_after_lost_books(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cut-off kiosk's file with 30 households is on the stick. The kiosk loses `office.sqlite`, and `kestrel boat`
    runs there again before the boat leaves. In the control the kiosk loses its whole folder."""
    with Programme(binary) as office:
        office.stop("kiosk")
        office.start("kiosk")
        for number in range(30):
            register(office, f"household{number}", id_number=f"7000{number}")
        (office.dir / "stick").mkdir()
        office.ok("boat", "stick", "--data", "kiosk")
        office.stop("kiosk")
        if trigger:
            (office.dir / "kiosk/office.sqlite").unlink()
        else:
            shutil.rmtree(office.dir / "kiosk")
        office.start("kiosk")
        office.run("boat", "stick", "--data", "kiosk")
        office.ok("boat", "stick", "--data", "agency")
        listed = len(done(office, "GET export/grants.csv?each=5000").rows())
        return listed == 30, f"the agency has {listed} of the 30 households"


if __name__ == "__main__":
    main()
