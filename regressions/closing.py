#!/usr/bin/env python3
"""The agency closes accounts."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from rigs.cases import case, main
from rigs.programme import Programme
from rigs.waiting import need, poll
from rigs.world import GRANT, has, running, settled


def close(mesh, account, heir):
    done = mesh.run("close", account.address, "--heir", heir.address, "--data", mesh.nodes["A"].data)
    assert not done.returncode, done.stderr
    return done.stdout


def is_closed(node, account):
    return (node.call(f"closings/{account.address}") or {}).get("state") == "closed"


def end_with(balances):
    """Whether these wallets come to rest with these final balances."""

    def seen():
        return {node.name: node.money().get("final") for node in balances}

    wanted = {node.name: cents for node, cents in balances.items()}
    poll(seen, wanted.__eq__, 90)
    time.sleep(5)
    settled(*balances)
    return seen() == wanted, f"the final balances are {seen()}, where {wanted} is right"


def stolen_phone(binary, trigger, old_name, new_name, stall_name):
    with running(binary, f"A-G {old_name}-G {new_name}-G {stall_name}-G", has_notaries=True) as mesh:
        old, new, stall, agency, ledger = mesh[f"{old_name} {new_name} {stall_name} A L"]
        mesh.cut(f"A-L {old_name}-G")
        assert "not closed yet" in close(mesh, old, new)
        if trigger:
            agency.restart()
            ledger.restart()
        mesh.heal("A-L")
        need(lambda: is_closed(agency, old), "closing")
        if trigger:
            ledger.kill()
            shutil.rmtree(ledger.data)
            assert not mesh.run("create-ledger", "--network", "network.json", "--data", ledger.data).returncode
            ledger.start()
            new.restart()
        theft = old.order(stall, GRANT - 1)[1]["id"]
        mesh.heal()
        need(lambda: (old.call("wallet") or {}).get("standing") == "closed", "news at the stolen phone")
        assert old.order(stall, 1)[1]["code"] == "closed" and not stall.payment(theft)
        stall.pay(old, 300)
        has(new, 2 * GRANT + 300)
        new.pay(stall, 2 * GRANT + 100)
        assert close(mesh, old, new).startswith("Closed")
        return end_with({new: 200, stall: 3 * GRANT - 200})


@case
def owner_of_a_stolen_light_wallet_spends_her_balance_from_a_new_key(binary, trigger):
    """The agency and the ledger crash before the order is delivered, and the ledger loses its disk after the close."""
    return stolen_phone(binary, trigger, "old", "new", "stall")


@case
def owner_of_a_stolen_full_phone_spends_her_balance_from_a_new_key(binary, trigger):
    """The same with full nodes."""
    return stolen_phone(binary, trigger, "fold", "fnew", "fstall")


def compensated_through_a_victim(binary, trigger, victim_name, stall_name):
    """The cheat pays 30.00 that he has spent in town. His victim spends it, with all her own money, at a stall."""
    links = f"A-G x-G x'-{victim_name} {victim_name}-{stall_name} {victim_name}-G {stall_name}-G"
    with running(binary, links, has_notaries=True) as mesh:
        cheat, twin, victim, stall, agency, ledger = mesh[f"x x' {victim_name} {stall_name} A L"]

        def fail(*faults):
            for node, disk in faults if trigger else ():
                node.restart(disk)

        def at_agency(*words):
            need(lambda: mesh.run(*words, "--data", agency.data).returncode == 0, words[0])

        for node in (victim, agency):
            node.back_up()
            node.ready()
        mesh.cut(f"{victim_name}-G {stall_name}-G")
        mesh.pass_hours(1)
        twin.pay(victim, 3000)
        has(victim, GRANT + 3000)
        short = victim.pay(stall, GRANT + 3000)
        has(stall, 2 * GRANT + 3000)
        twin.kill()
        cheat.see_final(cheat.pay(mesh.nodes["G"], GRANT))
        cheat.kill()
        mesh.heal()
        assert stall.see_final(short)["verdict"] == "unfunded"

        at_agency("mint", GRANT, "--name", "appeal")
        fail((agency, "old"))
        at_agency("close", cheat.address, "--heir", "agency")
        fail((ledger, None), (agency, "empty"))
        need(
            lambda: mesh.run("close", cheat.address, "--heir", "agency", "--data", agency.data).stdout[:6] == "Closed",
            "closing",
        )
        at_agency("mint", GRANT, "--name", "appeal")
        for faults in ([(agency, "old"), (victim, None)], [(agency, None), (victim, "old")], [(ledger, None)]):
            at_agency("compensate", "--budget", GRANT, "--pay")
            fail(*faults)
        has(stall, 2 * GRANT + 3000)
        fail((victim, "empty"), (stall, "empty"), (agency, "empty"))
        at_agency("compensate", "--budget", GRANT, "--pay")
        return end_with({victim: 0, stall: 2 * GRANT + 3000, agency: GRANT - 3000})


@case
def light_victim_passes_compensation_on_once(binary, trigger):
    """With the trigger, somebody crashes or is restored after each step."""
    return compensated_through_a_victim(binary, trigger, "victim", "stall")


@case
def full_victim_passes_compensation_on_once(binary, trigger):
    """The same with full phones."""
    return compensated_through_a_victim(binary, trigger, "fvictim", "fstall")


@case
def only_the_ledgers_operator_raises_the_quota_of_closings(binary, trigger):
    """The quota is one account a day. With the trigger, the operator raises it while the agency's node is off."""
    with running(binary, "A-G a-G b-G c-G", off="a b") as mesh:
        a, b, heir, agency, ledger = mesh["a b c A L"]
        ledger.flags += ["--daily-closings", "1"]
        ledger.restart()
        close(mesh, a, heir)
        has(heir, 2 * GRANT)
        assert "--daily-closings" in close(mesh, b, heir)
        heir.see_final(heir.pay(agency, 1))
        agency.kill()
        ledger.flags[-1] = "2" if trigger else "1"
        ledger.restart()
        heir.see_final(heir.pay(agency, 1))
        return end_with({heir: (2 + trigger) * GRANT - 2})


@case
def new_ledger_key_repeats_a_void_closing(binary, trigger):
    """The new ledger is made from a backup that is older than the closing, and the agency's node is gone."""
    with running(binary, "A-G old-G new-G stall-G", off="old") as mesh:
        old, new, stall, agency, ledger = mesh["old new stall A L"]
        assert not mesh.run("backup", "backup", "--data", ledger.data).returncode
        close(mesh, old, new)
        has(new, 2 * GRANT)
        settled(new)
        agency.kill()
        if trigger:
            ledger.kill()
            as_agency = ["--network", "network.json", "--key", "keys/0.key"]
            made = mesh.run("replace-ledger", "next", "--side", "backup", "--ignore-notaries", *as_agency)
            assert not made.returncode, made.stderr
            shutil.rmtree(ledger.data)
            shutil.move(mesh.folder / "next/ledger", ledger.data)
            shutil.move(mesh.folder / "next/ledger.key", mesh.folder / "keys/ledger.key")
            ledger.start()
        need(lambda: is_closed(ledger, old), "closing")
        stall.see_final(new.pay(stall, 2 * GRANT - 5, until=(201,)))
        return end_with({new: 5, stall: 3 * GRANT - 5})


@case
def two_colluding_keys_are_stopped(binary, trigger):
    """A light wallet and a full phone pay each other as fast as they can. With the trigger, the agency closes both."""
    with running(binary, "A-G x-G fy-G x-fy") as mesh, ThreadPoolExecutor(2) as pool:
        x, y, agency, ledger = mesh["x fy A L"]
        end = time.monotonic() + 20

        def flood(payer, payee):
            while time.monotonic() < end:
                payer.order(payee, 1, seconds=1)

        floods = [pool.submit(flood, *pair) for pair in ((x, y), (y, x))]
        time.sleep(3)
        for key in (x, y) if trigger else ():
            close(mesh, key, agency)
        has(agency, 2 * GRANT * trigger)
        time.sleep(3)
        before, end = ledger.status()["blocks"], time.monotonic() + 5
        for running_flood in floods:
            running_flood.result()
        grown = ledger.status()["blocks"] - before
        return (grown == 0) == trigger, f"the ledger's history grew by {grown} blocks in five seconds"


@case
def closed_kiosk_enrols_nobody_whom_the_agency_pays(binary, trigger):
    """A thief runs the kiosk's key with no link, and enrols a sham resident after the agency has closed it."""
    with Programme(binary) as office:
        office.kiosk("village")
        resident = office.enrol("resident", kiosk="village")
        office.start("resident", "--light", near="kiosk")
        office.grant(["resident"], 5000)
        need(lambda: office.get("ledger", f"accounts/{resident}").get("final_balance"), "settled grant")
        office.stop("village")
        if trigger:
            office.ok("close", office.address("village"), "--heir", "agency", "--data", "agency")
        office.start("village")
        sham = office.enrol("sham", kiosk="village")
        office.start("sham", near="kiosk")
        need(lambda: office.get("agency", f"accounts/{sham}"), "news of the account")
        office.pay("resident", "sham", 100)
        paid = office.grants(f"address,cents\n{resident},7\n{sham},7\n", "June", "--pay", "--skip-faults").stdout
        office.stop("village")
        office.start("village", uplink=True)
        need(lambda: (office.get("village", "wallet").get("standing") == "closed") == trigger, "news at the kiosk")
        refuses = office.run("enrol", office.public("sham"), "--data", "village").returncode != 0
        need(lambda: len({office.get(node, "status")["digest"] for node in ("ledger", "kiosk", "sham")}) == 1, "digest")
        return f"Paid {2 - trigger} grants" in paid and refuses == trigger, f"the kiosk refuses: {refuses}. {paid}"


if __name__ == "__main__":
    main()
