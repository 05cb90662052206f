#!/usr/bin/env python3
"""A ledger that has lost its database, and a gateway that links late."""

import shutil
import time
from pathlib import Path
from unittest import mock

import notaries
from beside_the_ledger import lose_rosters
from ledger_recovery import NET, appoint, new_notaries, notaries_have_all, notarised, ok, start
from rigs.cases import case, main
from rigs.ledgers import is_final
from rigs.programme import Programme
from rigs.waiting import need, poll
from rigs.world import Phone, settled


@case
def gateway_that_links_late_is_not_asked_for_the_roster(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The ledger's disk and the roster's files are lost, and its notaries run. Both gateways have sound disks, with the
    roster. The second has been cut off for a while, and the first is cut off now. The agency appoints new notaries, and
    starts an empty ledger. The second gateway's uplink returns at once, or with the trigger 15 s after that start."""
    with notarised(binary, "fa-G fb-G2") as mesh:
        payer, gateway, other, lagging, ledger = mesh["fa G fb G2 L"]
        lagging.see_final(other.pay(lagging, 1))
        settled(lagging, gateway)
        assert all((it.data / "roster.log").exists() for it in (gateway, lagging))
        mesh.cut("G2-L")
        payment = payer.pay(gateway, 700)
        gateway.see_final(payment)
        settled(gateway)
        mesh.cut("G-L")
        ledger.kill()
        shutil.rmtree(ledger.data)
        lose_rosters(mesh)
        appoint(mesh, [it.member for it in new_notaries(mesh)])
        ok(mesh, "create-ledger", *NET, "--data", ledger.data)
        time.sleep(15)
        ledger.start()
        time.sleep(15 if trigger else 0)
        mesh.heal("G2-L")
        later = other.pay(lagging, 900)
        poll(lambda: lagging.payment(later).get("final"), bool, 40)
        denial = ledger.ask(f"payments/{payment}")[0]
        mesh.heal("G-L")
        number = poll(lambda: gateway.status()["equivocation"] or ledger.status()["equivocation"], bool, 40)
        return (
            not number and denial != 404,
            f"the ledger answers {denial} for a final payment; the number signed twice is {number}; "
            f"the ledger is {ledger.status()['settlement']}",
        )


@case
def kept_roster_is_not_heard_after_six_seconds(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The ledger loses its database and the roster's files, and starts with four new notaries. Both gateways have
    kept the roster, and the old notaries run. The lagging gateway links 15 s after the start, or in the control at
    once."""
    with notarised(binary, "a-G b-G c-G2 d-G2") as mesh:
        a, b, c, d, ledger, ahead, lagging = mesh["a b c d L G G2"]
        need(lambda: all((it.data / "roster.log").exists() for it in (ahead, lagging)), "roster at the gateways")
        mesh.cut("G2-L")
        first = a.pay(b, 500)
        a.see_final(first)
        need(lambda: notaries_have_all(ledger), "whole notaries")
        ledger.kill()
        mesh.cut("G-L")
        shutil.rmtree(ledger.data)
        for file in ("notaries.json", "keys/0.key.notaries"):
            (mesh.folder / file).unlink()
        appoint(mesh, [notary.member for notary in new_notaries(mesh)])
        ok(mesh, "create-ledger", *NET, "--data", ledger.data)
        lagging.restart()
        mesh.cut("G2-L", up=not trigger)
        ledger.start()
        time.sleep(15)
        mesh.heal("G2-L")
        second = c.pay(d, 7)
        poll(lambda: c.payment(second).get("final"), seconds=60)
        mesh.heal()

        def alarm() -> int | None:
            return (ledger.status() or {}).get("equivocation")

        poll(lambda: alarm() or ahead.payment(second).get("final"), seconds=60)
        state = ledger.status()["settlement"]
        kept = ledger.payment(first).get("final")
        return (
            not alarm(),
            f"the number signed twice: {alarm()}. The ledger is {state}, and has the earlier payment as final: {kept}",
        )


def listed_notaries(ledger: Phone) -> list[dict]:
    return (ledger.call("settlement") or {}).get("notaries", [])


@case
def new_kiosk_passes_for_a_witness(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A certified kiosk has its checkpoints from a neighbour, and its uplink has never worked. In the control it has
    once. The ledger loses its disk and the roster's files, and starts with new notaries. That kiosk links first."""
    with notarised(binary, "fa-G fb-G2 G2-G", off="G2 fb") as mesh:
        payer, gateway, other, kiosk, ledger = mesh["fa G fb G2 L"]
        mesh.cut("G2-L", up=not trigger)
        start(kiosk, other)
        kiosk.see_final(other.pay(kiosk, 1))
        settled(kiosk, gateway)
        need(lambda: trigger or (kiosk.data / "roster.log").exists(), "roster at the kiosk")
        mesh.cut("G2-L G2-G")
        payment = payer.pay(gateway, 700)
        gateway.see_final(payment)
        settled(gateway)
        mesh.cut("G-L")
        ledger.kill()
        shutil.rmtree(ledger.data)
        lose_rosters(mesh)
        appoint(mesh, [it.member for it in new_notaries(mesh)])
        ok(mesh, "create-ledger", *NET, "--data", ledger.data)
        ledger.start()
        mesh.heal("G2-L")
        later = other.pay(kiosk, 900)
        poll(lambda: kiosk.payment(later).get("final"), bool, 50)
        denial = ledger.ask(f"payments/{payment}")[0]
        mesh.heal("G-L")
        number = poll(lambda: gateway.status()["equivocation"] or ledger.status()["equivocation"], bool, 30)
        return (
            not number and denial != 404,
            f"the ledger answers {denial} for a final payment, and the number signed twice is {number}",
        )


@case
def returning_kiosk_stops_a_sound_ledger(binary: Path, trigger: bool) -> tuple[bool, str]:
    """While a kiosk is cut off, one notary is replaced and switched off. With the trigger the roster's files are then
    lost, and the agency appoints the same notaries again. One notary dies, and the kiosk returns."""
    with notarised(binary, "fa-G fb-G2") as mesh:
        payer, gateway, kiosk, ledger = mesh["fa G G2 L"]
        need(lambda: all((it.data / "roster.log").exists() for it in (gateway, kiosk)), "roster at the gateways")
        mesh.cut("G2-L")
        replaced, *kept = mesh.witnesses
        members = [it.member for it in kept + new_notaries(mesh, 1)]
        appoint(mesh, members)
        need(lambda: members[3][:20] in str(listed_notaries(ledger)), "newcomer")
        need(lambda: replaced.member.split("@")[0] not in str(listed_notaries(ledger)), "change of the roster")
        need(lambda: notaries_have_all(ledger), "whole notaries")
        replaced.kill()
        time.sleep(5)
        if trigger:
            lose_rosters(mesh)
        appoint(mesh, members)
        time.sleep(10)
        kept[0].kill()
        need(lambda: not all(it["present"] for it in listed_notaries(ledger)), "absence of the notary")
        gateway.see_final(payer.pay(gateway, 5))
        kiosk.restart()
        mesh.heal("G2-L")
        need(lambda: kiosk.status()["checkpoint"] >= gateway.status()["checkpoint"], "return of the kiosk")
        time.sleep(3)
        payment = payer.pay(gateway, 6)
        final = poll(lambda: gateway.payment(payment).get("final"), bool, 60)
        present = sum(it["in_force"] and it["present"] for it in listed_notaries(ledger))
        return bool(final), f"final: {final}. The ledger is {ledger.status()['settlement']}, with {present} notaries"


@case
def original_key_file_calls_an_old_network_new(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The notaries were appointed with a copy of the agency's key, or in the control with the file that
    `create-network` wrote. The ledger's and the agency's folders and the roster's files are lost, and the notaries
    run on. The agency appoints new ones with its original key file. The kiosk links late."""
    first_appoint = notaries.appoint

    def appoint_by_copy(program: str, network: Path, key: Path, roster: Path) -> list[notaries.Notary]:
        return first_appoint(program, network, Path(shutil.copy(key, key.with_name("copy.key"))), roster)

    with (
        mock.patch.object(notaries, "appoint", appoint_by_copy if trigger else first_appoint),
        Programme(binary) as office,
    ):
        office.enrol("newcomer")
        payment = office.pay("agency", "kiosk", 700)
        assert is_final(office, payment)
        office.kill("kiosk", "ledger", "agency")
        for folder in ("ledger", "agency"):
            shutil.rmtree(office.dir / folder)
        for file in (office.dir / "notaries.json", *office.dir.glob("*.key.notaries")):
            file.unlink()
        new = [notaries.Notary(office.binary, office.dir / "network.json", office.dir / f"new{n}") for n in range(4)]
        office.notaries += new
        for notary in new:
            notary.start()
        office.ok("appoint-notaries", "notaries.json", *(it.member for it in new), *NET, "--key", "agency.key")
        office.ok("create-ledger", *NET, "--data", "ledger")
        office.start("ledger")
        office.start("agency", uplink=True)
        office.start("newcomer", near="agency")
        signed = poll(lambda: office.get("ledger", "status").get("checkpoint"), bool, 70)
        state = office.get("ledger", "status")["settlement"]
        office.start("kiosk", uplink=True)
        number = poll(lambda: office.get("ledger", "status").get("equivocation"), bool, 30)
        return not number, f"alone it is {state} at checkpoint {signed}. The number signed twice is {number}"


if __name__ == "__main__":
    main()
