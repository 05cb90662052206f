#!/usr/bin/env python3
"""Rows of a file of grants that could change a sum."""

from pathlib import Path

from rigs.cases import case, main
from rigs.console import done
from rigs.households import absent_household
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


HEADER, ROWS = "Address,Amount\n", "{a},700.00\n{b},700.00\n"


def dry_runs(binary: Path, *files: str) -> list[tuple[int, list[str]]]:
    """For each file, the cents that are due and every fault and warning. The books are in KES."""
    with Programme(binary) as office:
        done(office, "PUT books", {"currency": "KES"})
        people = {name: absent_household(office, name) for name in "ab"}
        plans = [done(office, "POST grants/check?programme=May", it.format(**people).encode()).json() for it in files]
        return [(plan["due"]["cents"], [it["code"] for it in plan["faults"] + plan["warnings"]]) for plan in plans]


@case
def another_unit_is_still_paid_in_silence(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Each file says once that its amounts are not shillings. The control says so in capitals above the header."""
    files = [
        f"{HEADER}#contact,#value+usd\n{ROWS}",
        f"{HEADER}#contact,#value+cents\n{{a}},70000\n{{b}},70000\n",
        f'{HEADER}{ROWS}Total,"USD 1,400.00"\n',
        f"{HEADER}{ROWS}Total USD,1400.00\n",
        "Address,Amount,Currency\n{a},700.00,\n{b},700.00,\nTotal,1400.00,USD\n",
        f"Amounts in usd\n{HEADER}{ROWS}",
        f"Amounts in KES '000\n{HEADER}{ROWS}",
        "Address,Amount,Unit\n{a},7,thousands\n{b},7,thousands\n",
    ]
    plans = dry_runs(binary, *(files if trigger else [f"Amounts in USD\n{HEADER}{ROWS}"]))
    return all(told for _, told in plans), f"the cents that are due, with the faults and warnings: {plans}"


@case
def household_with_no_phone_is_dropped_as_a_total(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The second of three households has no phone, and so no address. With the trigger its flood damage is `total`."""
    layouts = [
        ("Damage,ID", "partial,12.345.678", "{},23.456.789", "partial,34.567.890"),
        ("Family,Damage", "Otieno,partial", "Otieno,{}", "Wanjiru,partial"),
        ("Name,Damage", "Amina,partial", "Dinar Putri,{}", "Wanjiru,partial"),
    ]
    damage = "total" if trigger else "partial"
    files = [
        f"{titles},Phone,Address,Amount\n{first},0712,{{a}},50\n{second.format(damage)},,,50\n{third},0713,{{b}},50\n"
        for titles, first, second, third in layouts
    ]
    plans = dry_runs(binary, *files)
    return all(told for _, told in plans), f"of 15000 cents, what is due, with the faults and warnings: {plans}"


@case
def name_of_a_place_or_a_clerk_refuses_every_row(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Sound files in shillings. With the trigger a village, a clerk or a fund is named as some currency is."""
    village, clerk, fund = ("Pound Hill", "Franc", "CDF") if trigger else ("Round Hill", "Frank", "NDMA")
    plans = dry_runs(
        binary,
        f"Village,{HEADER}{village},{{a}},700.00\n{village},{{b}},700.00\n",
        f"Prepared by {clerk} Otieno\n{HEADER}{ROWS}",
        f"Budalangi {fund} flood relief\n{HEADER}{ROWS}",
    )
    return all(cents == 140_000 for cents, _ in plans), f"of 140000 cents, what is due, with the faults: {plans}"


if __name__ == "__main__":
    main()
