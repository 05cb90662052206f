#!/usr/bin/env python3
"""`kestrel grants` on files as offices save them. In `fixtures/grants`, {A}, {B} and {C} stand for addresses."""

import re
from collections.abc import Callable
from pathlib import Path

from rigs.cases import case, main
from rigs.programme import Programme
from rigs.waiting import need

FILES = Path(__file__).resolve().parent / "fixtures" / "grants"
PLAIN = FILES / "read" / "plain.csv"


def enrol(office: Programme) -> Callable[[Path], bytes]:
    """Returns what reads a file with the addresses filled in."""
    addresses = {name: office.enrol(name) for name in "ABC"} | {"AGENCY": office.address("agency")}
    need(lambda: office.balance("C", at="agency") == 0, "enrolment at the agency")

    def fill(path: Path) -> bytes:
        text = path.read_bytes()
        coding = "utf-16-le" if text.startswith(b"\xff\xfe") else "ascii"
        for name, address in addresses.items():
            text = text.replace(f"{{{name}}}".encode(coding), address.encode(coding))
        return text

    return fill


@case
def an_offices_file_is_misread(binary, trigger):
    """Each file in `read` has the same three grants."""
    with Programme(binary) as office:
        fill, misread = enrol(office), []
        paths = sorted(FILES.glob("read/*.csv")) if trigger else [PLAIN]
        for path in paths:
            # The second of the three is over ten times the others.
            done = office.grants(fill(path), "May food", "--confirm", "5" if path.stem == "title-row" else "3")
            if done.returncode != 0 or not re.search(r"to pay +3 grants +1375\.50", done.stdout):
                misread.append(path.name)
        return paths and not misread, f"of {len(paths)} files, these were misread: {misread}"


@case
def a_mistake_in_a_file_gets_no_warning(binary, trigger):
    """Each file in `guard` is refused or warned of. The control's file has no mistake, and must get no warning."""
    with Programme(binary) as office:
        fill, passed = enrol(office), []
        paths = sorted(FILES.glob("guard/*.csv")) if trigger else [FILES / "twice" / "sorted.1.csv"]
        for path in paths:
            done = office.grants(fill(path), "May food")
            if done.returncode == 0 and "warning" not in (done.stdout + done.stderr).lower():
                passed.append(path.name)
        return paths and len(passed) == (0 if trigger else 1), f"of {len(paths)} files, these passed: {passed}"


@case
def a_file_that_was_saved_again_pays_twice(binary, trigger):
    """NAME.1.csv is paid, and then NAME.2.csv in the same programme. The control pays NAME.1.csv again."""
    with Programme(binary) as office:
        fill, paid = enrol(office), {}
        for first in sorted(FILES.glob("twice/*.1.csv")):
            name = first.name.removesuffix(".1.csv")
            before = need(lambda: office.balance("agency"), "balance at the agency")
            office.grants(fill(first), name, "--pay", "--skip-faults", "--even-if-repeated")
            office.grants(
                fill(first.with_name(f"{name}.2.csv") if trigger else first), name, "--pay", "--even-if-repeated"
            )
            paid[name] = before - need(lambda: office.balance("agency"), "balance at the agency")
        return set(paid.values()) == {15000}, f"for three grants of 5000, the agency has paid {paid}"


if __name__ == "__main__":
    main()
