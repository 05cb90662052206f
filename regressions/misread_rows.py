#!/usr/bin/env python3
"""Rows of a file of grants that could change a sum."""

from pathlib import Path

from rigs.cases import case, main
from rigs.console import done
from rigs.households import (
    absent_household,
)
from rigs.programme import Programme


def dry_run(binary: Path, file: str) -> tuple[int, list[str]]:
    """The cents that are due, and every fault and warning. The books are in KES, and {a} and {b} stand for two
    households."""
    with Programme(binary) as office:
        done(office, "PUT books", {"currency": "KES"})
        file = file.format(a=absent_household(office, "first"), b=absent_household(office, "second"))
        plan = done(office, "POST grants/check?programme=May", file.encode()).json()
        return plan["due"]["cents"], [it["code"] for it in plan["faults"] + plan["warnings"]]


@case
def dollars_are_paid_as_shillings(binary: Path, trigger: bool) -> tuple[bool, str]:
    """One row says USD, under `Currency`, or with the trigger under `Payment currency`."""
    title = "Payment currency" if trigger else "Currency"
    cents, told = dry_run(binary, f"Address,Amount,{title}\n{{a}},6500.00,KES\n{{b}},700.00,USD\n")
    return bool(told), f"{cents} cents of KES are due, and the faults and warnings are {told}"


@case
def household_is_dropped_as_a_total_row(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The second of three households has no address yet. With the trigger its flood damage is `total`."""
    damage = "total" if trigger else "partial"
    rows = f"H1,partial,{{a}},50.00\nH2,{damage},,50.00\nH3,partial,{{b}},50.00\n"
    cents, told = dry_run(binary, "household,damage,address,amount\n" + rows)
    return bool(told), f"{cents} of 15000 cents are due, and the faults and warnings are {told}"


if __name__ == "__main__":
    main()
