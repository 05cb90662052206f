#!/usr/bin/env python3
"""A decision about a household covers what its maker was shown, and outlasts a closing."""

import time
from pathlib import Path

from books_disks import known_at_agency
from corrections import close, name_staff, propose
from rigs.cases import case, main
from rigs.console import call, carry_list, done, funded_phones
from rigs.programme import NET, Programme
from rigs.waiting import need, poll


def register(office: Programme, key: str, kiosk: str = "kiosk", /, **details: object) -> str:
    office.ok("key", "new", "--key", f"{key}.key")
    applicant = {"key": office.public(key), "household": {"name": key, "members": 1} | details}
    voucher = done(office, "POST enrolments", applicant, kiosk).json()["voucher"]
    office.ok("key", "accept", voucher, *NET, "--key", f"{key}.key")
    return office.address(key)


def doubts(office: Programme) -> list[tuple[str, str]]:
    """The pairs of names that the Households page asks about."""
    listed = done(office, "GET households").json()["doubtful"]
    return [(it["household"]["details"]["name"], it["twin"] and it["twin"]["details"]["name"]) for it in listed]


def pay_register(office: Programme, *flags: str) -> int:
    """Pays 50.00 a household, as the Grants page does, and returns the cents paid."""
    file = done(office, "GET export/grants.csv?each=5000").body
    need(lambda: office.grants(file, "May food", "--pay", "--skip-faults", *flags).returncode == 0, "round")
    return sum(it["cents"] for it in done(office, "GET programmes").json()["programmes"])


@case
def decision_covers_a_twin_that_was_never_shown(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal enrols twice, with one name and place. With the trigger she gives her neighbour's phone number the second
    time. The officer chooses "different households" whenever the page shows two different names."""
    with Programme(binary) as office:
        register(office, "neighbour", name="Bilal Omar", place="Hill", phone="90112233")
        register(office, "first", name="Amal Said", place="Ford")
        second = register(office, "second", name="Amal Said", place="Ford", phone="90112233" if trigger else "90998877")
        known_at_agency(office, "neighbour", "first", "second")
        carry_list(office)
        [shown] = doubts(office)
        if shown[0] != shown[1]:
            done(office, f"POST households/{second}/decision", {"pay": True})
        left, paid = doubts(office), pay_register(office)
        return paid == 10_000, f"the page showed {shown} and then {left}, and two households got {paid}"


@case
def decision_covers_a_twin_that_came_after_the_page(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The page shows Amal beside a neighbour whose phone number she shares, and the officer says that they differ.
    Another kiosk's list has Amal's first enrolment, with her ID number. With the trigger a colleague reads that list
    in just before the click, and in the control just after it."""
    with Programme(binary) as office:
        office.kiosk("hill")
        register(office, "first", "hill", name="Amal Said", id_number="42001234")
        time.sleep(2)
        register(office, "neighbour", name="Bilal Omar", phone="90112233")
        second = register(office, "second", name="Amal Said", id_number="42001234", phone="90112233")
        known_at_agency(office, "neighbour", "first", "second")
        carry_list(office)
        shown = doubts(office)
        if trigger:
            carry_list(office, "hill")
        call(office, f"POST households/{second}/decision", {"pay": True, "twin": office.address("neighbour")})
        carry_list(office, "hill")
        left, paid = doubts(office), pay_register(office)
        return paid == 10_000, f"the page showed {shown} and then {left}, and two households got {paid}"


@case
def decision_that_names_no_twin_covers_one_that_came_later(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A program reads that Amal has lost a phone and matches no record, and decides to pay her. With the trigger the
    list with her first phone is read just before that, and a colleague's page shows it. In the control it is later."""
    with Programme(binary) as office:
        office.kiosk("hill")
        register(office, "first", "hill", id_number="42001234")
        second = register(office, "second", id_number="42001234", lost_phone=True)
        known_at_agency(office, "first", "second")
        carry_list(office)
        shown = doubts(office)
        if trigger:
            carry_list(office, "hill")
            doubts(office)
        answers = [call(office, f"POST households/{second}/decision", {"pay": True}).status for _ in range(2)]
        carry_list(office, "hill")
        # Her first phone is held back as lost. Confirming pays no doubtful row.
        paid = pay_register(office, "--confirm", "3-4")
        is_well = paid == 5000 and answers == [422 if trigger else 200] * 2
        return is_well, f"it was shown {shown}, its decision and a retry got {answers}, and she got {paid}"


@case
def approval_with_no_dry_run_pays_a_debt_that_came_later(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A closed phone has paid a stall 20.00, and an officer prepares compensation. With the trigger a second payment
    turns up before the approval, which has no dry run. The approver then makes one, and approves again."""
    with Programme(binary) as office:
        for name in ("old", "stall", "late"):
            register(office, name)
        funded_phones(office, "old", "stall", "late")
        need(lambda: office.balance("old", at="agency") == 5000, "claim at the agency")
        office.stop("old", "stall", "late")
        close(office, "old", "agency")
        for payee, cents in (("stall", 2000), ("late", 1000)):
            office.start(payee, "--light")
            office.start("old", "--light", near=payee)
            office.pay("old", payee, cents)
            office.stop("old", payee)
        approver, _, officer = name_staff(office)

        def bring(payee: str, cents: int) -> None:
            office.start(payee, "--light", near="kiosk")
            need(lambda: done(office, "POST compensation/check", {}, **officer).json()["payable"] == cents, "debt")

        bring("stall", 2000)
        approver["proposal"] = propose(office, "POST compensation", {}, officer)
        if trigger:
            bring("late", 3000)
        answer = call(office, "POST compensation", **approver)
        if answer.code() != "plan-changed":
            return answer.json().get("payments") == 1, f"one payment was prepared, and the approval gets {answer}"
        shown = [it["cents"] for it in done(office, "POST compensation/check", **approver).json()["payees"]]
        paid = done(office, "POST compensation", **approver).json()["payments"]
        return trigger and (shown, paid) == ([2000, 1000], 2), f"the approver saw {shown}, and made {paid} payments"


@case
def household_closed_to_a_neighbours_phone_leaves_the_register(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal loses her phone, and her account is closed to Bilal's. With the trigger she had given his phone number, and
    an officer has decided that they are different households. The officer pays every doubtful one."""
    with Programme(binary) as office:
        bilal = register(office, "bilal", name="Bilal Omar", id_number="111222", phone="90112233")
        amal = register(office, "amal", name="Amal Said", id_number="333444", phone="90112233" if trigger else "")
        known_at_agency(office, "bilal", "amal")
        carry_list(office)
        if doubts(office):
            done(office, f"POST households/{amal}/decision", {"pay": True})
        order = {"account": amal, "heir": bilal}
        need(lambda: done(office, "POST closings", order).json()["state"] == "closed", "closing")
        asked = poll(lambda: doubts(office), bool, 5)
        if asked:
            done(office, f"POST households/{amal}/decision", {"pay": True})
        rows = done(office, "GET export/grants.csv?each=5000").rows()
        again = call(office, f"POST households/{amal}/decision", {"pay": True})
        seen = f"the page asks about {asked}, the round has {len(rows)} rows, and a new decision gets {again.status}"
        return bool(asked) or len(rows) == 2, f"{seen}; it pays {pay_register(office)}"


def clear_different_names(office: Programme) -> list[tuple[str, str]]:
    """Chooses "different households" as the page does, wherever it shows two different names. Returns all it showed."""
    shown = []
    while listed := done(office, "GET households").json()["doubtful"]:
        household, twin = listed[0]["household"], listed[0]["twin"]
        shown.append((household["details"]["name"], twin["details"]["name"]))
        decision = {"pay": shown[-1][0] != shown[-1][1], "twin": household["twin"]}
        done(office, f"POST households/{household['address']}/decision", decision)
    return shown


@case
def duplicates_who_share_a_neighbours_number_are_never_compared(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal enrols at home and again in a camp, with one name and one phone number. With the trigger a neighbour has
    given that number before her."""
    with Programme(binary) as office:
        register(office, "neighbour", name="Bilal Omar", place="Ford", phone="90112233" if trigger else "90998877")
        register(office, "first", name="Amal Said", place="Ford", phone="90112233")
        register(office, "second", name="Amal Said", place="Hill camp", phone="90112233")
        known_at_agency(office, "neighbour", "first", "second")
        carry_list(office)
        shown, paid = clear_different_names(office), pay_register(office)
        return paid == 10_000, f"the page showed {shown}, and two households got {paid}"


def close_amal_to(office: Programme, heir: str) -> tuple[bool, str]:
    amal = office.address("amal")
    close(office, "amal", heir)
    status = done(office, f"GET households/{amal}").json()["household"]["status"]
    asked, again = doubts(office), call(office, f"POST households/{amal}/decision", {"pay": True})
    is_listed = amal in [row["address"] for row in done(office, "GET export/grants.csv?each=5000").rows()]
    seen = f"she is {status}, the page asks about {asked}, and a decision to pay her gets {again.status}"
    return is_listed, f"{seen}; the next round {'has' if is_listed else 'lacks'} her"


@case
def second_decision_lets_a_closing_merge_two_households(binary: Path, trigger: bool) -> tuple[bool, str]:
    """An officer has decided that Amal and Bilal, with one ID number, are two households. Her account is then closed to
    his. With the trigger she has a second twin, by her phone number, and so has needed a second decision."""
    with Programme(binary) as office:
        register(office, "bilal", name="Bilal Omar", id_number="333444")
        register(office, "chidi", name="Chidi Eze", phone="90112233" if trigger else "90998877")
        register(office, "amal", name="Amal Said", id_number="333444", phone="90112233")
        known_at_agency(office, "bilal", "chidi", "amal")
        carry_list(office)
        clear_different_names(office)
        return close_amal_to(office, "bilal")


@case
def closing_to_a_replaced_phone_merges_two_households(binary: Path, trigger: bool) -> tuple[bool, str]:
    """An officer has decided that Amal and Bilal, who share a phone number, are two households. Her account is then
    closed to his. With the trigger he has replaced his own phone before that."""
    with Programme(binary) as office:
        his = {"name": "Bilal Omar", "id_number": "111222", "phone": "90112233"}
        register(office, "bilal", **his)
        register(office, "amal", name="Amal Said", id_number="333444", phone="90112233")
        known_at_agency(office, "bilal", "amal")
        carry_list(office)
        clear_different_names(office)
        if trigger:
            register(office, "new", lost_phone=True, **his)
            known_at_agency(office, "new")
            carry_list(office)
            close(office, "bilal", "new")
        return close_amal_to(office, "new" if trigger else "bilal")


@case
def undoing_an_exclusion_clears_a_twin_that_was_never_shown(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal's second record is shown beside a neighbour whose number it has, and the officer lets it be paid. With the
    trigger she has first chosen "do not pay" by mistake."""
    with Programme(binary) as office:
        twin = register(office, "neighbour", name="Bilal Omar", place="Hill", phone="90112233")
        register(office, "first", name="Amal Said", place="Ford")
        second = register(office, "second", name="Amal Said", place="Ford", phone="90112233")
        known_at_agency(office, "neighbour", "first", "second")
        carry_list(office)
        for pay in (False, True) if trigger else (True,):
            done(office, f"POST households/{second}/decision", {"pay": pay, "twin": twin})
        left, paid = doubts(office), pay_register(office)
        return paid == 10_000, f"the page then asks about {left}, and two households got {paid}"


def pay_file(office: Programme, *names: str) -> int:
    """Pays an office's own file of 50.00 a row, and returns the cents paid."""
    file = "address,cents\n" + "".join(f"{office.address(name)},5000\n" for name in names)
    need(lambda: office.grants(file, "May food", "--pay", "--skip-faults").returncode == 0, "round")
    return sum(it["cents"] for it in done(office, "GET programmes").json()["programmes"])


def pay_replaced_duplicate(binary: Path, is_replaced: bool, is_excluded: bool) -> tuple[bool, str]:
    with Programme(binary) as office:
        amal = {"name": "Amal Said", "id_number": "42001234"}
        register(office, "first", **amal)
        latest = register(office, "second", **amal)
        known_at_agency(office, "first", "second")
        carry_list(office)
        if is_excluded:
            done(office, f"POST households/{latest}/decision", {"pay": False})
        if is_replaced:
            latest = register(office, "new", lost_phone=True, **amal)
            known_at_agency(office, "new")
            carry_list(office)
            close(office, "second", "new")
        status = done(office, f"GET households/{latest}").json()["household"]["status"]
        paid = pay_file(office, "first", "second")
        sent = poll(lambda: office.get("agency", f"closings/{office.address('second')}").get("forwarded"), bool, 8)
        return paid == 5000, f"the duplicate is {status}; one household was paid {paid}, and {sent} was forwarded"


@case
def excluded_household_is_paid_through_its_closed_account(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The office's file has both of Amal's accounts, and an officer has excluded the second. With the trigger that
    one's phone has been replaced since."""
    return pay_replaced_duplicate(binary, trigger, is_excluded=True)


@case
def doubtful_household_is_paid_through_its_closed_account(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same, and nobody has decided yet."""
    return pay_replaced_duplicate(binary, trigger, is_excluded=False)


if __name__ == "__main__":
    main()
