#!/usr/bin/env python3
"""Holes beside the fixes to `replace-ledger`, closed relays and the cheat's hour."""

import shutil
import time
from pathlib import Path

import rig
from after_recovery import AS_AGENCY, start_next_ledger
from ledger import World
from ledger_recovery import NET, appoint, new_notaries, notarised, ok
from rigs.cases import CASES, case, main
from rigs.waiting import need, poll
from rigs.world import Json, Mesh, Phone, running, settled

CASES.clear()  # those of the files above


def pay_after_a_backup(payer: Phone, payee: Phone) -> str:
    """Returns a final payment that the payee's backup lacks. That backup has an earlier checkpoint."""
    payee.see_final(payer.pay(payee, 1))
    settled(payee)
    payee.back_up()
    payment = payer.pay(payee, 700)
    payee.see_final(payment)
    settled(payee)
    return payment


def lose_rosters(mesh: Mesh) -> None:
    for file in (mesh.folder / "notaries.json", *mesh.folder.glob("keys/*.notaries")):
        file.unlink()


def next_ledger_knows(mesh: Mesh, payment: str) -> tuple[bool, str]:
    state = start_next_ledger(mesh)
    status, _ = poll(lambda: mesh.nodes["L"].ask(f"payments/{payment}"), lambda it: it[0] in (200, 404), 30)
    return status == 200, f"the new ledger is {state}, and answers {status} for a final payment"


@case
def an_empty_ledger_makes_new_notaries_a_quorum(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The ledger's disk and the roster's files are lost, and its notaries run. The agency appoints four new ones, and
    gives `replace-ledger` a lagging gateway's folder. With the trigger an empty ledger has first run with them."""
    with notarised(binary, "a-G") as mesh:
        payer, payee, ledger = mesh["a G L"]
        payment = pay_after_a_backup(payer, payee)
        for node in (ledger, payer, payee):
            node.kill()
        lose_rosters(mesh)
        appoint(mesh, [it.member for it in new_notaries(mesh)])
        if trigger:
            shutil.rmtree(ledger.data)
            ok(mesh, "create-ledger", *NET, "--data", ledger.data)
            ledger.start()
            time.sleep(10)
            ledger.kill()
        words = ["--side", f"{payee.data}.old", "--trust-notaries", "--notaries", "notaries.json", *AS_AGENCY]
        made = mesh.run("replace-ledger", "next", *words)
        if made.returncode:
            return "notaries" in made.stderr, made.stderr
        return next_ledger_knows(mesh, payment)


@case
def new_notaries_that_a_lagging_gateway_has_filled_pass_for_a_quorum(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same, but the empty ledger gets that gateway's checkpoints, and waits for a second gateway that has more.
    Neither has kept the roster."""
    return refill_from_a_lagging_gateway(binary, trigger, "a-G b-G2")


@case
def new_notaries_take_over_from_a_gateway_on_an_old_disk(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same with one gateway, on an old disk that has the roster. The ledger has then heard all its gateways."""
    return refill_from_a_lagging_gateway(binary, trigger, "a-G", keeps_roster=True)


@case
def filled_notaries_pass_if_the_only_side_is_empty(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same with two gateways, but `replace-ledger` is given only a newly made ledger's folder."""
    return refill_from_a_lagging_gateway(binary, trigger, "a-G b-G2", has_sides=False)


def refill_from_a_lagging_gateway(
    binary: Path, loses_rosters: bool, links: str, has_sides: bool = True, keeps_roster: bool = False
) -> tuple[bool, str]:
    with notarised(binary, links) as mesh:
        payer, payee, ledger = mesh["a G L"]
        old_members = [notary.member for notary in mesh.witnesses]
        payment = pay_after_a_backup(payer, payee)
        for node in mesh.nodes.values():
            node.kill()
        if loses_rosters:
            lose_rosters(mesh)
        if not keeps_roster:
            for file in mesh.folder.glob("*/roster.log"):
                file.unlink()
        appoint(mesh, [it.member for it in new_notaries(mesh)])
        shutil.rmtree(ledger.data)
        ok(mesh, "create-ledger", *NET, "--data", ledger.data)
        ledger.start()
        payee.restart("old")
        need(lambda: (ledger.status() or {}).get("checkpoint"), "checkpoint")
        time.sleep(15)
        for node in (ledger, payee):
            node.kill()
        ok(mesh, "create-ledger", *NET, "--data", "empty")
        sides = ["--side", str(payee.data), "--side", str(ledger.data)] if has_sides else ["--side", "empty"]
        words = [*sides, "--trust-notaries", *AS_AGENCY]
        made = mesh.run("replace-ledger", "next", *words)
        if made.returncode:
            assert "appoint-notaries" in made.stderr, made.stderr
            appoint(mesh, old_members)
            ok(mesh, "replace-ledger", "next", *words)
        return next_ledger_knows(mesh, payment)


@case
def restarted_kiosk_behind_a_closed_relay_cannot_sign(binary: Path, trigger: bool) -> tuple[bool, str]:
    """In a cut-off hamlet, a kiosk reaches a phone only through a relay. With the trigger that relay is closed, and
    the kiosk's owner overrules her wait as soon as she can. She then pays the phone."""
    with running(binary, "F-x a-x x-A") as mesh:
        kiosk, relay, payee, agency = mesh["F x a A"]
        if trigger:
            ok(mesh, "close", relay.address, "--heir", "agency", "--data", agency.data)
        time.sleep(20)
        mesh.cut("x-A")
        time.sleep(15)
        kiosk.restart()

        def status() -> Json:
            if trigger and (kiosk.status() or {}).get("can_overrule"):
                ok(mesh, "overrule", "--yes", "--data", kiosk.data)
            return kiosk.status() or {}

        seen = poll(status, lambda it: it.get("may_sign"), 180)
        if not seen["may_sign"]:
            return False, f"it waits for {seen['waits_for']}, and can_overrule is {seen['can_overrule']}"
        _, payment = kiosk.order(payee, 700, until=(201, 202))
        verdict = poll(lambda: payee.payment(payment["id"]).get("verdict"), lambda it: it == "applied", 60)
        return verdict == "applied", f"at its payee, her payment is {verdict}"


@case
def huge_overdrafts_hide_a_waiting_cheat_from_the_agency(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cheat owes for a lost send and for three overdrafts, which with the trigger add up to over 2^64 cents. A later
    send of his then reaches the ledger without its source. The console must name him, he must be in arrears, and one
    order must end the wait."""
    rig.HOST = rig.own_host()
    with World(binary) as world:
        overdrafts = [("a", 1, 2, 2**63 - 1 if trigger else 2**60, 0)] * 3
        rows = [("all", 0, 1, 100), ("all", 0, 4, 50), ("a", 1, 3, 100), *overdrafts, ("b", 1, 5, 100, 0)]
        world.forge(rows, range(9))
        ledger = world.ledger("--cheat-deadline", 10)
        world.upload(ledger, 6, "a")
        world.upload(ledger, 7, "b")
        world.copy("net/b", "cheat")
        world.copy("net/b", "friend")
        friend = world.start("friend", 4, "node", [])
        cheat = world.start("cheat", 1, "node", ["--peer", f"{rig.HOST}:{friend.port}"])
        need(lambda: friend.call("payments", {"to": world.address[1], "amount": 50}, "once"), "payment")
        need(lambda: [cheat.call("wallet/overrule", {"confirm": True}, "go"), cheat.status()["may_sign"]][1], "start")
        time.sleep(11)  # his wallet claims the money, and spends it on a debt
        cheat.stop()
        friend.stop()
        for name in ("blocks.log", "lattice.snapshot"):
            (world.root / "cheat" / name).unlink(missing_ok=True)
        gateway = world.gateway(7, "net/b")
        world.start("cheat", 1, "node", ["--peer", f"{rig.HOST}:{gateway.port}"])
        need(lambda: ledger.status()["waiting_sends"], "waiting send")
        overdue = poll(lambda: ledger.call("console")["waiting_payers"], bool, 50)
        if [payer["address"] for payer in overdue] != [world.address[1]]:
            return False, f"the console names {overdue} after five cheat's hours"
        standing = poll(lambda: gateway.call(f"standings/{world.address[1]}")["standing"], "arrears".__eq__, 20)
        if standing != "arrears":
            return False, f"his standing is {standing}, as if his debts added up to nothing"
        world.run("settlement", "force", world.address[1], "--data", "net/ledger")
        waiting = poll(lambda: ledger.status()["waiting_sends"], lambda count: not count, 40)
        return not waiting, f"{waiting} sends wait after the order"


if __name__ == "__main__":
    main()
