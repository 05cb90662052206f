#!/usr/bin/env python3
"""A new ledger key and its notaries, the bank's file, lost books and reports."""

import shutil
import subprocess
import time
from pathlib import Path

from corrections import details_of, make_batch, transfers, two_stalls_cash_out
from ledger_recovery import (
    NET,
    appoint,
    equivocate,
    follow_new_key,
    name_new_key,
    new_notaries,
    notaries_have_all,
    notarised,
    ok,
    pay_finally,
    start,
)
from operator_cases import postgres
from rigs.cases import CASES, case, main
from rigs.console import call, carry_list, done, funded_phones, register
from rigs.programme import Programme
from rigs.waiting import need, poll
from rigs.world import GRANT, Mesh, settled

CASES.clear()  # those of the files above

AS_AGENCY = [*NET, "--key", "keys/0.key"]


def start_next_ledger(mesh: Mesh) -> str:
    """Starts what `replace-ledger next` has made. Returns its state once it signs, or after a minute."""
    (ledger,) = mesh["L"]
    shutil.rmtree(ledger.data)
    shutil.move(mesh.folder / "next/ledger", ledger.data)
    shutil.move(mesh.folder / "next/ledger.key", mesh.folder / "keys/ledger.key")
    ledger.start()
    return str(poll(lambda: (ledger.status() or {}).get("settlement"), lambda it: it == "signing", 60))


def move_notaries(mesh: Mesh) -> None:
    """Four newcomers take over, and the first four are then switched off."""
    (ledger,) = mesh["L"]
    members = [notary.member for notary in new_notaries(mesh)]
    appoint(mesh, members)
    wanted = {member.split("@")[0] for member in members}
    need(lambda: {it["address"] for it in (ledger.call("settlement") or {}).get("notaries", [])} == wanted, "move")
    need(lambda: notaries_have_all(ledger), "whole notaries")
    for notary in mesh.witnesses[:4]:  # type: ignore[attr-defined]
        notary.kill()


def restart_agency(office: Programme, loses_disk: bool) -> None:
    office.kill("agency")
    if loses_disk:
        shutil.rmtree(office.dir / "agency")
    office.start("agency", uplink=True)
    need(lambda: office.get("agency", "status").get("may_sign"), "agency that may sign")


@case
def new_key_with_new_notaries_never_signs(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency names a new ledger key while the old notaries run, and appoints four new ones for it.

    With the trigger it gives `--forget-earlier`, as the manual allows: the old ones never served the new key.
    """
    with notarised(binary, "a-G") as mesh:
        payer, payee, ledger = mesh["a G L"]
        payee.see_final(payer.pay(payee, 1))
        ledger.stop()
        ok(mesh, "replace-ledger", "next", "--side", ledger.data, "--trust-notaries", *AS_AGENCY)
        appoint(mesh, [it.member for it in new_notaries(mesh)] + ["--forget-earlier"] * trigger)
        state = start_next_ledger(mesh)
        shown = mesh.run("settlement", "show", "--data", ledger.data).stdout
        return state == "signing", f"the new ledger is {state}: {shown}"


@case
def new_key_from_notaries_folders_waits_for_retired_ones(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The notaries were moved long ago. With the trigger `replace-ledger` reads the present ones from their folders."""
    with notarised(binary, "a-G") as mesh:
        payer, payee, ledger = mesh["a G L"]
        move_notaries(mesh)
        payee.see_final(payer.pay(payee, 1))
        ledger.stop()
        stopped = mesh.witnesses[4:7] if trigger else []
        for notary in stopped:
            notary.kill()
        sides = [word for side in (ledger, *stopped) for word in ("--side", side.data)]
        ok(mesh, "replace-ledger", "next", *sides, "--trust-notaries", *AS_AGENCY)
        for notary in stopped:
            notary.start()
        state = start_next_ledger(mesh)
        return state == "signing", f"the new ledger is {state}"


@case
def database_that_is_made_anew_under_a_later_key_cannot_be_read(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A ledger with a new key loses its database in PostgreSQL. With the trigger it runs on while that is made anew."""
    with postgres() as url, notarised(binary, "a-G") as mesh:
        payer, payee, ledger = mesh["a G L"]
        payee.see_final(payer.pay(payee, 1))
        ledger.stop()
        ok(mesh, "replace-ledger", "next", "--side", ledger.data, "--trust-notaries", "--database", url, *AS_AGENCY)
        ledger.flags += ["--database", url, "--unreplicated"]
        assert start_next_ledger(mesh) == "signing"
        need(lambda: notaries_have_all(ledger), "whole notaries")
        if not trigger:
            ledger.stop()
        psql = max(Path("/usr/lib/postgresql").glob("*/bin/psql"))
        # A deadlock with the ledger's transaction may undo the statement.
        wipe = [str(psql), url, "-c", "DROP SCHEMA public CASCADE; CREATE SCHEMA public"]
        need(lambda: subprocess.run(wipe, capture_output=True).returncode == 0, "empty database")
        ok(mesh, "create-ledger", *NET, "--database", url)
        if not trigger:
            ledger.start()
        payee.see_final(payer.pay(payee, 2))
        backup = mesh.run("backup", "hourly", "--database", url)
        if backup.returncode:
            return False, backup.stderr
        ledger.stop()
        start(ledger)
        payee.see_final(payer.pay(payee, 3))
        return True, "it is backed up, and signs after a restart"


@case
def retired_notaries_folders_pass_for_a_quorum(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The notaries are moved, and a payment becomes final. The ledger is lost, and the present notaries are cut off.

    `replace-ledger` gets a backup, and with the trigger three folders of the earlier notaries. It must refuse.
    """
    with notarised(binary, "a-G") as mesh:
        payer, payee, ledger = mesh["a G L"]
        ok(mesh, "backup", "backup", "--data", ledger.data)
        move_notaries(mesh)
        payment = payer.pay(payee, 700)
        payee.see_final(payment)
        settled(payee)
        for node in (ledger, payer, payee):
            node.kill()
        for notary in mesh.witnesses[4:]:
            notary.link.up = False
        sides = [word for it in mesh.witnesses[: 3 * trigger] for word in ("--side", it.data)]
        made = mesh.run("replace-ledger", "next", "--side", "backup", *sides, "--notaries", "notaries.json", *AS_AGENCY)
        if made.returncode:
            return "too few notaries" in made.stderr, made.stderr
        for notary in mesh.witnesses[4:]:
            notary.link.up = True
        for notary in mesh.witnesses[:4]:
            notary.start()
        state = start_next_ledger(mesh)
        status, _ = poll(lambda: ledger.ask(f"payments/{payment}"), lambda it: it[0] in (200, 404), 30)
        return status == 200, f"the new ledger is {state}, and answers {status} for a final payment. {made.stdout}"


@case
def refused_bank_file_freezes_a_wrong_account(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency's node restarts before a batch's file is taken. With the trigger somebody asks for it, and gets 409.

    A stall's account is then corrected. The first file that anybody gets must have the correction.
    """
    with Programme(binary) as office:
        two_stalls_cash_out(office)
        take = make_batch(office)
        office.stop("agency")
        office.start("agency", uplink=True)
        if trigger:
            need(lambda: call(office, take, {}).code() == "maybe-sent", "refusal")
        done(office, f"PUT households/{office.address('a')}", details_of(office, "a") | {"bank": "999"})
        paid = transfers(done(office, take, {"copy": True}))
        return paid[0][1] == "999", f"the account of a is 999, and the only file pays {paid}"


@case
def same_file_pays_a_duplicate_after_lost_books(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The books are lost, and only the duplicate's list comes again. The file is not paid until then."""
    return pay_again_after_one_list(binary, trigger, is_paid_list=False, pays_before=False)


@case
def file_that_was_also_paid_from_empty_books_pays_a_duplicate(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same, but the file is also paid from the empty books."""
    return pay_again_after_one_list(binary, trigger, is_paid_list=False, pays_before=True)


@case
def same_file_pays_a_duplicate_after_only_the_paid_accounts_list(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The books are lost, and only the paid account's list comes again."""
    return pay_again_after_one_list(binary, trigger, is_paid_list=True, pays_before=True)


def pay_again_after_one_list(binary: Path, trigger: bool, is_paid_list: bool, pays_before: bool) -> tuple[bool, str]:
    """An office's own file has two accounts of one household, and one is left out. The agency's node restarts,
    with the trigger on an empty disk. The same file is paid again after one kiosk's list, and perhaps before it."""
    with Programme(binary) as office:
        office.kiosk("far")
        first = register(office, "a", id_number="12345678")
        second = register(office, "a2", "far", id_number="12345678")
        carry_list(office)
        carry_list(office, "far")
        need(lambda: all(office.get("agency", f"accounts/{it}") for it in (first, second)), "accounts")
        file = f"address,cents\n{first},5000\n{second},5000\n"
        office.grants(file, "May food", "--pay", "--skip-faults")
        need(lambda: len(done(office, "GET export/statement.csv").rows()) == 1, "one final grant")
        is_far = second in str(done(office, "GET export/statement.csv").rows())
        restart_agency(office, loses_disk=trigger)
        if pays_before:
            office.grants(file, "May food", "--pay", "--skip-faults")
        if is_far == is_paid_list:
            carry_list(office, "far")
        else:
            carry_list(office)
        again = office.grants(file, "May food", "--pay", "--skip-faults")
        grants = poll(lambda: len(done(office, "GET export/statement.csv").rows()), lambda it: it > 1, 20)
        return grants == 1, f"the household has {grants} grants: {again.stdout}{again.stderr}"


@case
def grants_spend_a_stalls_cash_after_lost_books(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall that enrolled at the agency's desk hands in 30.00. The agency's node restarts, with the trigger on an
    empty disk. A grant of the whole reserve must be refused."""
    with Programme(binary) as office:
        register(office, "a", "agency", bank="111")
        other = office.enrol("b")
        funded_phones(office, "a")
        office.pay("a", "agency", 3000)
        need(lambda: done(office, "GET cash-outs").json()["next"]["cents"] == 3000, "cash-out")
        need(lambda: office.get("agency", "status").get("provisional") == 0, "final claim")
        restart_agency(office, loses_disk=trigger)
        need(lambda: done(office, "GET cash-outs").json()["owed"], "debt to the stall")
        paid = office.grants(f"address,cents\n{other},{10**9 - 2000}\n", "Winter", "--pay", "--even-if-doubtful")
        reserve, owed = office.balance("agency"), done(office, "GET cash-outs").json()["owed"][0]["cents"]
        return (reserve or 0) >= owed, f"the reserve is {reserve}, and {owed} is owed: {paid.stdout}{paid.stderr}"


@case
def sudanese_pounds_are_paid_as_south_sudanese(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The books are in SSP, and a file is in Sudan's currency. The control writes that by its code."""
    with Programme(binary) as office:
        payee = office.enrol("a", "agency")
        done(office, "PUT books", {"currency": "SSP"})
        label = "Sudanese pounds" if trigger else "SDG"
        paid = office.grants(f"address,amount,currency\n{payee},6500,{label}\n", "May food", "--pay")
        return "its currency is not" in paid.stdout + paid.stderr, f"{label}: {paid.stdout}{paid.stderr}"


@case
def node_that_is_behind_calls_a_period_voided(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency's node restarts with no uplink, with the trigger on a new disk to which its periods are copied."""
    with Programme(binary) as office:
        need(lambda: (it := office.get("agency", "status")).get("checkpoint") and not it["provisional"], "final mint")
        done(office, "POST periods", {})
        last = need(lambda: done(office, "GET periods").json()["periods"], "period")[0]["last"]
        office.kill("agency", "ledger")
        if trigger:
            (office.dir / "agency").rename(office.dir / "damaged")
            shutil.copytree(office.dir / "damaged/periods", office.dir / "agency/periods")
        office.start("agency", uplink=True)
        file = call(office, f"GET periods/{last}/payments.csv")
        return file.status in (200, 503), f"its payments get {file.status}: {file.body[:200]!r}"


def after_two_hand_ins(binary: Path, rival: str | None) -> tuple[int, int, str]:
    """On the losing side of an equivocation a stall hands in 30.00, which is retired and paid in cash. On the winning
    side she pays `rival` 80.00. Returns what she has handed in beyond that cash, what she is owed, and the audit."""
    with notarised(binary, "s-G b-G s'-G2 A-G2", off="s'") as mesh:
        stall, twin, other, agency, gateway, ledger = mesh["s s' b A G L"]

        def winning_side() -> None:
            gateway.see_final(stall.pay(mesh.nodes[rival], 8000) if rival else other.pay(gateway, 1))

        def losing_side() -> None:
            start(twin)
            pay_finally(twin, agency, 3000)
            (owed,) = need(lambda: (agency.call("cash-outs") or {}).get("owed"), "row on the page")
            batch = {"through": owed["through"], "cents": 3000, "stall": stall.address, "settled": True}
            need(lambda: agency.ask("cash-outs", batch, "once")[0] == 200, "batch")
            need(lambda: ledger.call("console")["money"]["redeemed"] and not ledger.status()["provisional"], "finality")

        equivocate(mesh, winning_side, losing_side, uplinks="G2-L A-L")
        name_new_key(mesh, gateway, ledger)
        mesh.heal()
        follow_new_key(mesh, gateway, other, agency)
        pay_finally(other, gateway, 1)
        spent = 11000 if rival else 3000
        need(lambda: stall.money().get("final") == GRANT - spent, "repayment", 60)
        time.sleep(15)
        owed = sum(row["cents"] for row in need(lambda: agency.call("cash-outs"), "page")["owed"])
        ok(mesh, "export", "whole", *NET, "--data", ledger.data)
        return 8000 * (rival == "A"), owed, mesh.short(ok(mesh, "audit", "whole", *NET))


@case
def larger_rival_of_a_voided_hand_in_is_never_owed(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the winner at the place of a retired hand-in is a larger one."""
    due, owed, audit = after_two_hand_ins(binary, "A" if trigger else None)
    return owed == due, f"{owed} cents are owed to her, where {due} is right. {audit}"


@case
def repayment_of_a_voided_hand_in_is_paid_in_cash_again(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger a retired hand-in loses to a purchase, and the stall's wallet repays it."""
    due, owed, audit = after_two_hand_ins(binary, "b" if trigger else None)
    return owed == due, f"{owed} cents are owed to her, where {due} is right. {audit}"


if __name__ == "__main__":
    main()
