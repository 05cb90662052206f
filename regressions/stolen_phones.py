#!/usr/bin/env python3
"""The agency pays no phone that a thief may have, and pays the others meanwhile."""

import shutil
from pathlib import Path

from after_recovery import restart_agency
from agency_cases import close, name_staff, paid_by
from agency_disks import order_closing, owe_compensation
from books_disks import known_at_agency
from exclusions import decide
from rigs.cases import CASES, case, main
from rigs.console import call, carry_list, done, faults, funded_phones, register
from rigs.programme import NET, Programme
from rigs.waiting import need, poll

CASES.clear()  # those of the files above


@case
def emptied_agency_behind_a_kiosk_compensates_a_stolen_phone(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall's closing waits at the ledger. The agency loses its folder and its guard, and with the trigger then
    links only to a kiosk."""
    with Programme(binary) as office:
        owe_compensation(office)
        office.stop("ledger")
        office.start("ledger", "--daily-closings", "1")
        need(lambda: order_closing(office, "stall", "spare") == "over-quota", "refusal")
        office.kill("agency")
        shutil.rmtree(office.dir / "agency")
        office.start("agency", uplink=not trigger, near="kiosk")
        paid = poll(lambda: call(office, "POST compensation", {}), lambda it: it.status in (200, 422))
        return paid.code() == "closing-waits", f"compensation gets {paid}"


@case
def one_stolen_phone_holds_up_all_compensation(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Two stalls are due compensation. With the trigger the closing of one waits."""
    with Programme(binary) as office:
        for name in ("old", "stall", "other", "spare"):
            register(office, name)
        funded_phones(office, "old", "stall", "other")
        office.stop("old", "stall", "other")
        close(office, "old", "agency")
        office.start("stall", "--light")
        office.start("other", "--light", near="stall")
        office.start("old", "--light", near="stall")
        office.pay("old", "stall", 2000)
        office.pay("old", "other", 500)
        need(lambda: (office.get("other", "wallet").get("money") or {}).get("balance") == 5500, "second sale")
        office.stop("old", "stall", "other")
        for name in ("stall", "other"):
            office.start(name, "--light", near="kiosk")
        need(lambda: done(office, "POST compensation/check", {}).json()["payable"] == 2500, "debts")
        if trigger:
            office.stop("ledger")
            office.start("ledger", "--daily-closings", "1")
            need(lambda: order_closing(office, "stall", "spare") == "over-quota", "refusal")
        plan = done(office, "POST compensation/check", {}).json()
        paid = poll(lambda: call(office, "POST compensation", {}, shown=plan["shown"]), lambda it: it.status != 503)
        held = [(it["address"], it["cents"], it["code"]) for it in paid.json().get("held", [])]
        right = (500, 1, [(office.address("stall"), 2000, "closing-waits")]) if trigger else (2500, 2, [])
        return (plan["payable"], paid.json().get("payments"), held) == right, f"compensation gets {paid}"


@case
def round_pays_a_phone_whose_replacement_is_enrolled(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A household enrols a new phone, and says that the old one is lost. With no trigger it is another household's."""
    with Programme(binary) as office:
        old, neighbour = register(office, "old", id_number="11111"), register(office, "neighbour", id_number="22222")
        register(office, "new", id_number="11111" if trigger else "33333", lost_phone=True)
        known_at_agency(office, "old", "neighbour", "new")
        carry_list(office)
        file = f"address,cents\n{old},5000\n{neighbour},4000\n"
        held = faults(office, file, "June")
        office.grants(file, "June", "--pay", "--skip-faults").check_returncode()
        first = paid_by(office, "June")
        close(office, "old", "new", same_household=trigger or None)
        office.grants(file, "June", "--pay", "--skip-faults").check_returncode()
        seen = (held, first, paid_by(office, "June"))
        right = ({2: "reported-lost"}, 4000, 9000) if trigger else ({}, 9000, 9000)
        return seen == right, f"the holds, and what is paid before and after the closing: {seen}"


@case
def round_pays_a_phone_whose_closing_waits_for_approval(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A round waits for approval, and so does a closing of one of its phones. With no trigger that is declined."""
    with Programme(binary) as office:
        old, new, neighbour = (office.enrol(name) for name in ("old", "new", "neighbour"))
        known_at_agency(office, "old", "new", "neighbour")
        approver, _, officer = name_staff(office)
        file, line = f"address,cents\n{old},5000\n{neighbour},4000\n".encode(), "POST grants?programme=June"
        line += "&skip_faults=true"
        june = call(office, line, file, **officer).json()["number"]
        closing = call(office, "POST closings", {"account": old, "heir": new}, **officer).json()["number"]
        if not trigger:
            done(office, f"DELETE proposals/{closing}", **approver)
        plan = done(office, "POST grants/check?programme=June", **approver, proposal=june).json()
        done(office, line, **approver, proposal=june)
        seen = ([fault["code"] for fault in plan["faults"]], paid_by(office, "June"))
        return seen == ((["reported-lost"], 4000) if trigger else ([], 9000)), f"the holds, and what is paid: {seen}"


def lose_agency(office: Programme) -> None:
    """Once all that it has signed is final, the agency starts on an empty folder."""
    need(lambda: office.get("agency", "status").get("provisional") == 0, "final blocks")
    restart_agency(office, loses_disk=True)


def report_lost_phone(office: Programme) -> str:
    """Returns a file that would pay it."""
    old = register(office, "old", id_number="11111")
    register(office, "new", id_number="11111", lost_phone=True)
    known_at_agency(office, "old", "new")
    carry_list(office)
    file = f"address,cents\n{old},5000\n"
    assert faults(office, file, "June") == {2: "reported-lost"}
    return file


@case
def emptied_agency_pays_a_lost_phone_by_hand(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A phone is reported lost, and the agency then loses its folder. With no trigger the report was found false
    before that. The records on its chain must leave the money and the audit as they were."""
    with Programme(binary) as office:
        file = report_lost_phone(office)
        if not trigger:
            decide(office, "new", False)
        lose_agency(office)
        held, money = faults(office, file, "June"), done(office, "GET console").json()["money"]
        paid = office.run("pay", office.address("old"), 100, "--data", "agency").returncode == 0
        office.ok("export", "whole", *NET, "--data", "ledger")
        office.ok("audit", "whole", *NET)
        seen = (held, paid, money["issued"], money["reserve"], money["owed"])
        right = ({2: "reported-lost"} if trigger else {}, not trigger, 10**9, 10**9, 0)
        return seen == right, f"the holds, whether it is paid, and the money that is issued, kept and owed: {seen}"


@case
def emptied_agency_cannot_end_a_false_report(binary: Path, trigger: bool) -> tuple[bool, str]:
    """An officer excludes a record that has reported a lost phone. With the trigger the books were lost before."""
    with Programme(binary) as office:
        file = report_lost_phone(office)
        if trigger:
            lose_agency(office)
            carry_list(office)
        decide(office, "new", False)
        held = faults(office, file, "June")
        return not held, f"the holds: {held}"


@case
def emptied_agency_pays_a_phone_whose_closing_waited_for_approval(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency loses its folder after a closing was proposed. With no trigger that had been declined."""
    with Programme(binary) as office:
        old, new = office.enrol("old"), office.enrol("new")
        known_at_agency(office, "old", "new")
        approver, _, officer = name_staff(office)
        closing = call(office, "POST closings", {"account": old, "heir": new}, **officer).json()["number"]
        if not trigger:
            done(office, f"DELETE proposals/{closing}", **approver)
        lose_agency(office)
        held = faults(office, f"address,cents\n{old},5000\n", "June")
        return held == ({2: "reported-lost"} if trigger else {}), f"the holds: {held}"


if __name__ == "__main__":
    main()
