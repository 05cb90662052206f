#!/usr/bin/env python3
"""A file of grants that has been paid before."""

import random
from pathlib import Path

from changed_meanwhile import DatedValley
from rigs.calendars import DAY
from rigs.cases import CASES, case, main
from rigs.rounds import Valley, file_for, signed_so_far
from rigs.waiting import poll

CASES.clear()  # those of the file above


@case
def file_that_three_programmes_have_paid_is_paid_again(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Every row of a file was paid a moment ago: with the trigger by three valleys' programmes, and else by one."""
    with Valley(binary, 90) as office:
        parts = [office.people[start::3] for start in range(3)] if trigger else [office.people]
        for valley, people in zip(("North", "Lakeside", "Uplands"), parts, strict=False):
            assert office.grants(file_for(people), f"June {valley}", "--pay").returncode == 0
        again = office.grants(file_for(office.people), "June food", "--pay")
        paid = signed_so_far(office)
        return paid == 90, f"90 households have {paid} grants, and the command ends with {again.returncode}"


@case
def file_that_is_mostly_paid_passes_its_sample(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A programme has paid most of a file a moment ago. The file has 2,000 rows with the trigger, and else 90.
    Twenty such files, each with 54% of paid rows, get a dry run under a new name. The first to pass is paid."""
    rows = 2000 if trigger else 90
    with Valley(binary, 4000) as office:
        paid, unpaid, part = office.people[:2000], office.people[2000:], rows * 54 // 100 + 1
        assert office.grants(file_for(paid), "June food", "--pay").returncode == 0
        files = [file_for(random.sample(paid, part) + random.sample(unpaid, rows - part)) for _ in range(20)]
        passed = [file for file in files if office.grants(file, "Summer ration").returncode == 0]
        if passed:
            office.grants(passed[0], "Summer ration", "--pay")
        twice = part if signed_so_far(office) == 2000 + rows else 0
        return not passed, f"{len(passed)} of 20 files have no row held back, and {twice} households are paid twice"


@case
def old_round_is_paid_again_under_a_new_name(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A month after a round, its file is sorted and paid under another name. The control has one more row."""
    with DatedValley(binary, 21) as office:
        assert office.grants(file_for(office.people[:20]), "May food", "--pay").returncode == 0
        office.set_calendar(30 * DAY, "agency", "ledger")
        file = file_for(sorted(office.people[: 20 if trigger else 21]))
        # The agency's date is in doubt until it hears that the ledger's has moved too.
        said = poll(lambda: office.grants(file, "Spring ration", "--pay").stderr, lambda it: "calendar" not in it, 90)
        assert "calendar" not in said, said
        paid = signed_so_far(office)
        return paid == (20 if trigger else 41), f"{paid} grants are paid. {said[:80]}"


if __name__ == "__main__":
    main()
