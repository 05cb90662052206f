#!/usr/bin/env python3
"""Sums that the books hold for a person's decision. Each must reach its payee once."""

from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast

from after_recovery import restart_agency
from agency_cases import close, known_at_agency, paid_by
from corrections import make_batch, transfers
from ledger_recovery import NET, equivocate, follow_new_key, name_new_key, notarised, ok, pay_finally, start
from rigs.cases import CASES, case, main
from rigs.console import call, carry_list, done, funded_phones, register
from rigs.old_release import stopped_mesh_of_3daae852
from rigs.programme import Programme
from rigs.waiting import need, poll
from rigs.world import GRANT, Phone, has, settled

CASES.clear()  # those of the files above


def owed(office: Programme) -> list[tuple[int, str | None]]:
    return [(row["cents"], row["held"]) for row in done(office, "GET cash-outs").json()["owed"]]


def decide_held(office: Programme, settled: bool) -> dict[str, Any]:
    """Presses a button beside the first sum that is held. Returns what that sent."""
    row = done(office, "GET cash-outs").json()["owed"][0]
    decision = {key: row[key] for key in ("through", "cents", "shown")} | {"stall": row["address"], "settled": settled}
    done(office, "POST cash-outs", decision)
    return decision


@case
def lost_books_count_a_withheld_sum_as_paid(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A new ledger key voids a stall's retired 30.00, so the batch's file leaves it out. Her wallet then repays it.
    The agency's node restarts, with the trigger without its books. She must get that cash once."""
    return pay_a_withheld_sum(binary, loses_books=trigger, mints_late=False)


@case
def short_retirement_uses_up_every_later_mint(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same with sound books. With the trigger the agency has no reserve, so that the voided sum's retirement is
    short, and it mints only afterwards."""
    return pay_a_withheld_sum(binary, loses_books=False, mints_late=trigger)


def pay_a_withheld_sum(binary: Path, loses_books: bool, mints_late: bool) -> tuple[bool, str]:
    mint = {"name": "reserve", "amount": 10_000}
    with notarised(binary, "s-G b-G s'-G2 A-G2", off="s'") as mesh:
        stall, twin, other, agency, gateway, ledger = mesh["s s' b A G L"]
        (mesh.folder / "agency").symlink_to(agency.data)
        office, takes = cast(Programme, SimpleNamespace(dir=mesh.folder)), []
        if not mints_late:
            done(office, "POST mints", mint)

        def losing_side() -> None:
            start(twin)
            pay_finally(twin, agency, 3000)
            done(office, f"PUT households/{stall.address}", {"name": "Stall", "bank": "111"})
            need(lambda: owed(office), "row on the page")
            takes.append(make_batch(office))
            need(lambda: ledger.call("console")["money"]["redeemed"] and not ledger.status()["provisional"], "finality")

        equivocate(mesh, lambda: gateway.see_final(stall.pay(other, 8000)), losing_side, uplinks="G2-L A-L")
        for phone in (stall, twin):
            phone.kill()
        name_new_key(mesh, gateway, ledger)
        mesh.heal()
        follow_new_key(mesh, gateway, other, agency)
        pay_finally(other, gateway, 1)
        assert transfers(done(office, takes[0], {})) == []
        for phone in (stall, twin):
            phone.start()
        need(lambda: stall.money().get("final") == GRANT - 11000, "repayment", 60)
        need(lambda: owed(office) == [(3000, None)], "debt to the stall")
        agency.stop()
        for file in agency.data.glob("office.sqlite*") if loses_books else []:
            file.unlink()
        agency.start()
        done(office, f"PUT households/{stall.address}", {"name": "Stall", "bank": "111"})
        listed = poll(lambda: owed(office), bool, 15)
        if listed != [(3000, "voided" if loses_books else None)]:
            return False, f"the page lists {listed}"
        if loses_books:
            assert call(office, "POST cash-outs", decide_held(office, settled=False)).code() == "owed-changed"
        reserve = done(office, "POST mints", mint).json()["reserve"]
        if reserve < 10_000:
            return False, f"of a mint of 10000 cents, {reserve} are left"
        paid = transfers(done(office, make_batch(office), {}))
        ok(mesh, "export", "whole", *NET, "--data", ledger.data)
        ok(mesh, "audit", "whole", *NET)
        return (paid, owed(office)) == ([("Stall", "111", "30.00")], []), f"the bank pays {paid}"


def grant_a_missing_send(office: Programme, arrives: bool) -> int:
    """A household pays a stall 20.00 while their kiosk is cut off, and the agency makes that good.

    Returns the cents that the stall had before.
    """
    register(office, "payer")
    stall = register(office, "stall", bank="111")
    carry_list(office)
    funded_phones(office, "payer", "stall")
    before = need(lambda: office.balance("stall", "agency"), "balance")
    office.stop("kiosk", "stall")
    office.start("kiosk")
    send = office.pay("payer", "stall", 2000)
    office.grants(f"address,cents,reference\n{stall},2000,{send}\n", "Losses", "--pay").check_returncode()
    if arrives:
        office.stop("kiosk")
        office.start("kiosk", uplink=True)
        need(lambda: office.get("agency", f"payments/{send}").get("final"), "late send")
    return before


def stall_comes_to_town(office: Programme, has_arrived: bool) -> None:
    """Waits until she has been made whole once, and that is final."""
    office.start("stall", "--light", near="agency")
    if has_arrived:
        history = partial(office.get, "stall", "history")
        need(
            lambda: any(it["direction"] == "out" and it["stage"] == "final" for it in history().get("payments", [])),
            "return",
        )
    need(lambda: office.get("stall", "wallet").get("money"), "balance")


@case
def grant_for_a_late_send_is_returned_and_holds_no_round(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the send arrives after its grant. A round pays in full, and she has the 20.00 once."""
    with Programme(binary) as office:
        before = grant_a_missing_send(office, arrives=trigger)
        file = f"address,cents\n{office.address('stall')},4000\n"
        faults = done(office, "POST grants/check?programme=June", file.encode()).json()["faults"]
        office.grants(file, "June", "--pay").check_returncode()
        stall_comes_to_town(office, trigger)
        balance = poll(lambda: office.balance("stall", "agency"), lambda cents: cents == before + 6000, 60)
        return (faults, balance) == ([], before + 6000), f"the dry run holds {faults}, and she has {balance}"


@case
def return_of_a_grant_is_no_cash_out(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The stall also cashes out that very sum. The bank owes her only that, and an export passes its audit."""
    with Programme(binary) as office:
        grant_a_missing_send(office, arrives=trigger)
        stall_comes_to_town(office, trigger)
        office.pay("stall", "agency", 2000)
        first = need(lambda: owed(office), "cash-out")
        make_batch(office)
        office.pay("stall", "agency", 1000)
        second = need(lambda: owed(office), "second cash-out")
        office.ok("export", "out", "--network", "network.json", "--data", "agency")
        office.ok("audit", "out", "--network", "network.json")
        return first + second == [(2000, None), (1000, None)], f"the page lists {first}, and then {second}"


@case
def earlier_release_s_overpayment_is_asked_back_once(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Of two in the old books, one was decided. With the trigger a person asks the other back, and else settles it."""
    with stopped_mesh_of_3daae852(binary) as mesh:
        for node in mesh["L A G s q"]:
            node.start()
        agency, stall, other = mesh["A s q"]
        agency.ready()
        [listed] = need(lambda: agency.ask("overpayments")[1].get("grants"), "list")
        words = ("overpayments", "--ask-back" if trigger else "--settled", listed["send"], "--data", agency.data)
        exits = [mesh.run(*words).returncode for _ in range(2)]
        has(stall, GRANT + (2000 if trigger else 4000))
        settled(agency, stall)
        stall.restart("empty")
        stall.ready()
        settled(stall, other)
        seen = (listed["payee"] == stall.address, exits, owed_cents(agency), agency.ask("overpayments")[1]["grants"])
        balances = [node.money()["balance"] - GRANT for node in (stall, other)]
        return (seen, balances) == ((True, [0, 1], 0, []), [2000 if trigger else 4000, 5000]), f"{seen}, {balances}"


def owed_cents(agency: Phone) -> int:
    return sum(row["cents"] for row in agency.ask("cash-outs")[1]["owed"])


@case
def confirmed_row_skips_a_hold_that_was_not_shown(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A file has a closed phone and its heir. With the trigger the books have lost the programme's first round, and a
    person confirms each row that the dry run holds for that alone. The household must be paid once."""
    with Programme(binary) as office:
        first, old, new = (office.enrol(name) for name in ("first", "old", "new"))
        known_at_agency(office, "first", "old", "new")
        office.grant(["first"], 100, "June")
        close(office, "old", "new")
        restart(office, trigger)
        done(office, f"PUT households/{new}", {"name": "new", "members": 1})
        need(lambda: office.get("agency", f"closings/{old}").get("state") == "closed", "closing")
        file = f"address,cents\n{first},100\n{old},5000\n{new},5000\n"
        faults = done(office, "POST grants/check?programme=June", file.encode()).json()["faults"]
        reasons = {it["line"]: [one["code"] for one in (it, *it.get("also", []))] for it in faults}
        lines = ",".join(str(line) for line, codes in reasons.items() if codes == ["lost-records"])
        paid = office.grants(file, "June", "--pay", "--skip-faults", "--confirm", lines)
        is_well = paid_by(office, "June") == 5100 and "line 4 is for its heir" in paid.stdout
        return is_well and (lines == "4") == trigger, f"the dry run holds {reasons}: {paid.stdout}{paid.stderr}"


@case
def round_pays_a_stolen_phone_whose_closing_waits(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stolen phone is ordered closed to its replacement, with the trigger beyond the day's quota. A file has only the
    stolen one. It must be paid once that is closed, and not before."""
    with Programme(binary) as office:
        office.stop("ledger")
        office.start("ledger", "--daily-closings", "0" if trigger else "1")
        stolen, new = office.enrol("stolen"), office.enrol("new")
        known_at_agency(office, "stolen", "new")
        order, state = {"account": stolen, "heir": new}, "over-quota" if trigger else "closed"
        need(lambda: done(office, "POST closings", order).json()["state"] == state, "the ledger's answer")
        file = f"address,cents\n{stolen},5000\n".encode()
        held = [it["code"] for it in done(office, "POST grants/check?programme=June", file).json()["faults"]]
        if held != ["closing-waits"] * trigger:
            return False, f"the dry run holds {held}"
        office.stop("ledger")
        office.start("ledger")
        close(office, "stolen", "new")
        office.grant(["stolen"], 5000, "June")
        return paid_by(office, "June") == 5000, f"the dry run held {held}"


@case
def round_pays_a_phone_whose_closing_to_the_agency_waits(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A closing that is no recall is beyond the day's quota. With the trigger its heir is the agency."""
    with Programme(binary) as office:
        office.stop("ledger")
        office.start("ledger", "--daily-closings", "0")
        stolen, new = office.enrol("stolen"), office.enrol("new")
        known_at_agency(office, "stolen", "new")
        order = {"account": stolen, "heir": office.address("agency") if trigger else new, "reported_lost": True}
        need(lambda: done(office, "POST closings", order).json()["state"] == "over-quota", "the ledger's answer")
        file = f"address,cents\n{stolen},5000\n".encode()
        held = [it["code"] for it in done(office, "POST grants/check?programme=June", file).json()["faults"]]
        return held == ["closing-waits"], f"the dry run holds {held}"


@case
def cash_out_with_no_bank_account_is_paid_once(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Two households with no bank account cash out. One then gives an account, and the other's sum is retired and
    granted back. The agency's node restarts after each step, with the trigger on an empty disk."""
    with Programme(binary) as office:
        banked, unbanked = register(office, "a"), register(office, "b")
        carry_list(office)
        funded_phones(office, "a", "b")
        office.pay("a", "agency", 1000)
        office.pay("b", "agency", 2000)
        need(lambda: len(owed(office)) == 2, "both cash-outs")
        restart(office, trigger)
        need(lambda: owed(office) == [(2000, "no-bank"), (1000, "no-bank")], "both sums")
        decide_held(office, settled=True)
        office.grant(["b"], 2000, "Returned")
        done(office, f"PUT households/{banked}", {"name": "a", "members": 1, "bank": "111"})
        paid = transfers(done(office, make_batch(office), {}))
        restart(office, trigger)
        office.grant(["b"], 2000, "Returned")
        for name, account in (("a", banked), ("b", unbanked)):
            done(office, f"PUT households/{account}", {"name": name, "members": 1, "bank": "111"})
        seen = (paid, paid_by(office, "Returned"), owed(office))
        return seen == ([("a", "111", "10.00")], 2000, []), f"by the bank, by grants, and still owed: {seen}"


def restart(office: Programme, loses_disk: bool) -> None:
    need(lambda: office.get("agency", "status").get("provisional") == 0, "finality")
    restart_agency(office, loses_disk)


if __name__ == "__main__":
    main()
