#!/usr/bin/env python3
"""Holes beside the fixes to `replace-ledger`, the register, the books, closing orders and closed relays."""

import shutil
import time
from pathlib import Path

from after_recovery import AS_AGENCY, start_next_ledger
from books_disks import known_at_agency
from corrections import name_staff, propose
from decisions import clear_different_names, close_amal_to, register
from ledger_recovery import appoint, new_notaries, notarised, ok
from operator_cases import close, heir_of
from rigs.cases import CASES, case, main
from rigs.console import call, carry_list, done
from rigs.programme import Programme
from rigs.waiting import need, poll
from rigs.world import GRANT, running, settled, told

CASES.clear()  # those of the files above


@case
def empty_new_notaries_pass_for_a_quorum(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The ledger is lost, and all its notaries run. The agency appoints four new ones for the new key, and then gives
    `replace-ledger` a backup that names the old roster. With the trigger the roster's files were lost too."""
    with notarised(binary, "a-G") as mesh:
        payer, payee, ledger = mesh["a G L"]
        payee.see_final(payer.pay(payee, 1))
        ok(mesh, "backup", "backup", "--data", ledger.data)
        payment = payer.pay(payee, 700)
        payee.see_final(payment)
        settled(payee)
        for node in (ledger, payer, payee):
            node.kill()
        if trigger:
            for file in (mesh.folder / "notaries.json", *mesh.folder.glob("keys/*.notaries")):
                file.unlink()
        appoint(mesh, [it.member for it in new_notaries(mesh)])
        words = ["--side", "backup", "--trust-notaries", "--notaries", "notaries.json", *AS_AGENCY]
        made = mesh.run("replace-ledger", "next", *words)
        if made.returncode:
            return "notaries" in made.stderr, made.stderr
        state = start_next_ledger(mesh)
        status, _ = poll(lambda: ledger.ask(f"payments/{payment}"), lambda it: it[0] in (200, 404), 30)
        return status == 200, f"the new ledger is {state}, and answers {status} for a final payment. {made.stdout}"


@case
def closing_merges_two_households_of_a_village_with_one_number(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Households with their own names and ID numbers give one phone number, and an officer answers every question.
    Amal's account is then closed to Bilal's. With the trigger four households came before those two, and else three."""
    with Programme(binary) as office:
        names = [*["chidi", "dana", "emeka", "farah"][: 3 + trigger], "bilal", "amal"]
        for at, name in enumerate(names, 1):
            register(office, name, id_number=str(111_111 * at), phone="90112233")
        known_at_agency(office, *names)
        carry_list(office)
        clear_different_names(office)
        return close_amal_to(office, "bilal")


@case
def closing_merges_a_stranger_into_one_who_once_lost_a_phone(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal and Bilal have nothing in common, and her account is closed to his. With the trigger he had said that he
    lost a phone, no record matched, and an officer decided to pay him."""
    with Programme(binary) as office:
        bilal = register(office, "bilal", name="Bilal Omar", id_number="111222", lost_phone=trigger)
        known_at_agency(office, "bilal")
        carry_list(office)
        done(office, f"POST households/{bilal}/decision", {"pay": True})
        register(office, "amal", name="Amal Said", id_number="333444")
        known_at_agency(office, "amal")
        carry_list(office)
        return close_amal_to(office, "bilal")


@case
def refused_approval_bars_the_restore(binary: Path, trigger: bool) -> tuple[bool, str]:
    """An agency with staff is on an old disk, and its backup has an exclusion. With the trigger two people first try a
    round, which is refused. An approver then restores the backup."""
    with Programme(binary) as office:
        cheat = register(office, "cheat")
        carry_list(office)
        name_staff(office)

        def sign_in(name: str) -> dict[str, str]:
            return done(office, "POST session", {"name": name, "password": "a long password"}).json()

        def approve_round(file: str) -> str | None:
            line, body = "POST grants?programme=May", f"address,cents\n{file},5000\n".encode()
            proposal = propose(office, line, body, sign_in("O"))
            return call(office, line, body, proposal=proposal, **sign_in("A")).code()

        done(office, "POST programmes", {"name": "May"}, **sign_in("O"))
        office.stop("agency")
        shutil.copytree(office.dir / "agency", office.dir / "copy")
        office.start("agency", uplink=True)
        late = register(office, "late")
        known_at_agency(office, "late")
        done(office, "POST households", done(office, "POST enrolments/list", at="kiosk").body, **sign_in("O"))
        done(office, f"POST households/{cheat}/decision", {"pay": False}, **sign_in("O"))
        need(lambda: approve_round(late) is None, "first round", 40)
        need(lambda: office.get("agency", "status")["provisional"] == 0, "final round")
        office.ok("backup", "daily", "--data", "agency")
        office.kill("agency")
        shutil.rmtree(office.dir / "agency")
        shutil.move(office.dir / "copy", office.dir / "agency")
        office.start("agency", uplink=True)
        need(lambda: office.get("agency", "status")["may_sign"], "readiness")
        refusal = approve_round(cheat) if trigger else None
        restored = call(office, "POST books/restore", (office.dir / "daily/books.backup").read_bytes(), **sign_in("A"))
        status = done(office, f"GET households/{cheat}", **sign_in("A")).json()["household"]["status"]
        seen = f"the round gets {refusal}, the restore {restored.status} {restored.code()}, and he is {status}"
        is_logged = b"/v1/books/restore" in done(office, "GET export/log.csv", **sign_in("A")).body
        return status == "excluded" and is_logged, f"{seen}; the log {'has' if is_logged else 'lacks'} the restore"


@case
def rot_in_one_order_drops_another_accounts(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the ledger down, the agency orders two accounts closed. With the trigger a bit of the second order rots."""
    with running(binary, "A-G old-G other-G heir-G", off="old other heir") as mesh:
        old, other, heir, agency, ledger = mesh["old other heir A L"]
        ledger.stop()
        for account in (old, other):
            assert agency.ask("closings", {"account": account.address, "heir": heir.address}, "once")[0] == 200
        agency.stop()
        log = agency.data / "closing-instructions.log"
        content = bytearray(log.read_bytes())
        content[-20] ^= trigger
        log.write_bytes(content)
        ledger.start()
        agency.start()
        agency.ready()
        closed_to = poll(lambda: heir_of(mesh, ledger, old), bool, 25)
        listed = mesh.run("closings", "--data", agency.data)
        return closed_to == "heir", f"the first is closed to {closed_to}: {mesh.short(listed.stdout + listed.stderr)}"


@case
def stall_behind_a_closed_relay_accepts_spent_money(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cheat spends everything at the gateway, whose uplink then fails. He pays a stall two links from that gateway.
    With the trigger the relay between them is closed."""
    with running(binary, "s-x x-A c-s c'-A", off="c'") as mesh:
        stall, relay, agency, cheat, copy = mesh["s x A c c'"]
        stall.see_final(cheat.pay(stall, 1))
        settled(stall, cheat)
        mesh.cut("c-s")
        if trigger:
            close(mesh, relay, agency)
            need(lambda: heir_of(mesh, agency, relay), "closing")
        copy.start()
        agency.see_final(copy.pay(agency, GRANT - 1))
        copy.kill()
        # What the agency has been paid is owed, so it needs a cent of its own.
        need(lambda: not mesh.run("mint", 1, "--name", "cent", "--data", agency.data).returncode, "mint")
        stall.see_final(agency.pay(stall, 1))
        mesh.cut("A-L")
        time.sleep(60)
        mesh.heal("c-s")
        entry = stall.advice(cheat.pay(stall, 5000))
        return entry.get("advice") != "accept", f"the stall is told {told(entry)}"


if __name__ == "__main__":
    main()
