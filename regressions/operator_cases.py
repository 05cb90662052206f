#!/usr/bin/env python3
"""The ledger, and the operator's tools for it."""

import contextlib
import glob
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import rig
from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import GRANT, Phone, has, running, settled


def ok(mesh, *words):
    done = mesh.run(*words)
    assert not done.returncode, f"kestrel {words[0]}: {done.stdout}{done.stderr}"
    return done.stdout


def close(mesh, account, heir):
    return ok(mesh, "close", account.address, "--heir", heir.address, "--data", mesh.nodes["A"].data)


def heir_of(mesh, node, account):
    """The name of the heir to whom a full node says that the account is closed."""
    closing = node.call(f"closings/{account.address}") or {}
    return mesh.short(closing["heir"]) if closing.get("state") == "closed" else None


def name_new_key(mesh, *sides):
    """Follows docs/ledger.md, and starts the new ledger at the old address."""
    (ledger,) = mesh["L"]
    ledger.kill()
    flags = [word for side in sides or [ledger.data] for word in ("--side", side)]
    ok(mesh, "replace-ledger", "next", *flags, "--network", "network.json", "--key", "keys/0.key")
    shutil.rmtree(ledger.data)
    shutil.move(mesh.folder / "next/ledger", ledger.data)
    shutil.move(mesh.folder / "next/ledger.key", mesh.folder / "keys/ledger.key")
    shutil.rmtree(mesh.folder / "next")
    ledger.start()
    ledger.ready()


def notaries_have_all(ledger):
    notaries = (ledger.call("settlement") or {}).get("notaries") or [{}]
    number = (ledger.status() or {}).get("checkpoint")
    return all((it.get("checkpoint"), it.get("missing_entries")) == (number, 0) for it in notaries)


def last_words(node):
    with open(f"{node.data}.log") as log:
        return log.read().splitlines()[-1]


def start(*nodes):
    for node in nodes:
        node.start()
    for node in nodes:
        node.ready()


@contextlib.contextmanager
def postgres():
    """The URL of an empty database on a server of its own."""
    programs = Path(sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1])
    owner = ["setpriv", "--reuid", "postgres", "--regid", "postgres", "--init-groups"] if os.getuid() == 0 else []
    port = rig.free_port()

    def run(name, *words):
        subprocess.run([*owner, programs / name, *words], cwd=folder, stdout=subprocess.DEVNULL, check=True)

    with tempfile.TemporaryDirectory(prefix="kestrel-postgres.") as folder:
        if owner:
            shutil.chown(folder, "postgres")
        run("initdb", "-D", "data", "-U", "kestrel", "-A", "trust", "--locale", "C", "--no-sync")
        run("pg_ctl", "start", "-D", "data", "-l", "log", "-o", f"-h {rig.HOST} -p {port} -k {folder}")
        try:
            yield f"postgres://kestrel@{rig.HOST}:{port}/postgres"
        finally:
            run("pg_ctl", "stop", "-D", "data", "-m", "immediate")


def add_second_process(mesh, url, gateways):
    """Moves the stopped ledger L into PostgreSQL, and adds a second process, L2, which every gateway dials too."""
    (first,) = mesh["L"]
    named = [word for gateway in gateways for word in ("--gateway", gateway.address)]
    ok(mesh, "backup", "moved", "--data", first.data)
    ok(mesh, "restore", "moved", "--database", url, *named)
    shutil.rmtree(first.data)
    first.flags += ["--database", url, "--unreplicated"]
    second = mesh.nodes["L2"] = Phone(mesh, "L2", mesh.folder / "ledger2", "ledger", "ledger")
    second.flags = list(first.flags)
    for gateway in gateways:
        link = mesh.links[gateway.name, "L2"] = rig.Link(second, rate=200_000, delay_s=0.01)
        link.up = True
        gateway.flags += ["--ledger", link.address]
    return second


@case
def empty_database_is_not_refilled_after_a_new_key(binary, trigger):
    """The ledger's disk is lost, and the operator follows docs/notaries.md: `create-ledger`, and a start with
    `--notaries`.

    With the trigger, the agency has once named a new ledger key. All four notaries hold every entry.
    """
    with running(binary, "a-G b-G", has_notaries=True) as mesh:
        a, b, ledger = mesh["a b L"]
        if trigger:
            name_new_key(mesh)
        a.see_final(a.pay(b, 1))
        need(lambda: notaries_have_all(ledger), "whole notaries")
        ledger.kill()
        shutil.rmtree(ledger.data)
        ok(mesh, "create-ledger", "--network", "network.json", "--data", ledger.data)
        ledger.start()
        payment = a.pay(b, 2)
        poll(lambda: ledger.process.poll() or a.payment(payment).get("final"), seconds=60)
        if ledger.process.poll():
            return False, f"the ledger exits: {last_words(ledger)}"
        return a.payment(payment).get("final"), "the ledger runs"


@case
def restore_renews_the_quota_of_closings(binary, trigger):
    """With `--daily-closings 1`, one account is closed and a second order is over the quota.

    The ledger is then killed. With the trigger its disk is lost, and it is restored from the last backup.
    """
    with running(binary, "A-G x-G y-G heir-G", off="L A G x y heir", has_notaries=True) as mesh:
        x, y, heir, agency, gateway, ledger = mesh["x y heir A G L"]
        ledger.flags += ["--daily-closings", "1"]
        for node in (ledger, agency, gateway):
            node.start()
        agency.ready()
        ledger.ready()
        time.sleep(3)
        ok(mesh, "backup", "backup", "--data", ledger.data)
        close(mesh, x, heir)
        need(lambda: heir_of(mesh, ledger, x), "first closing")
        close(mesh, y, heir)
        need(lambda: agency.call(f"closings/{y.address}")["state"] == "over-quota", "used-up quota")
        ledger.kill()
        if trigger:
            shutil.rmtree(ledger.data)
            ok(mesh, "restore", "backup", "--data", ledger.data)
        ledger.start()
        ledger.ready()
        second = poll(lambda: heir_of(mesh, ledger, y), seconds=30)
        return not second, f"{2 if second else 1} closed within two minutes, with a quota of 1 a day"


@case
def restore_closes_to_the_heir_that_the_agency_has_corrected(binary, trigger):
    """An order with a wrong heir waits for the quota, the ledger is backed up, and the agency corrects the order.

    The agency's node is then shut down, and the ledger is killed. With the trigger its disk is lost, and it is
    restored. When the day has passed, the money must go to the corrected heir.
    """
    links = "A-G x-G old-G wrong-G right-G"
    with running(binary, links, off="L A G x old wrong right", has_notaries=True) as mesh:
        x, old, wrong, right, agency, gateway, ledger = mesh["x old wrong right A G L"]
        ledger.flags += ["--daily-closings", "1"]
        for node in (ledger, agency, gateway):
            node.start()
        agency.ready()
        ledger.ready()
        close(mesh, x, agency)
        need(lambda: heir_of(mesh, ledger, x), "first closing")
        close(mesh, old, wrong)
        time.sleep(3)
        ok(mesh, "backup", "backup", "--data", ledger.data)
        close(mesh, old, right)
        time.sleep(3)
        agency.stop()
        ledger.kill()
        if trigger:
            shutil.rmtree(ledger.data)
            ok(mesh, "restore", "backup", "--data", ledger.data)
        ledger.start()
        ledger.ready()
        mesh.pass_hours(25)
        heir = need(lambda: heir_of(mesh, ledger, old), "second closing", 90)
        return heir == "right", f"the account is closed to `{heir}`"


@case
def second_process_closes_to_the_heir_that_the_agency_has_corrected(binary, trigger):
    """Two ledger processes share PostgreSQL. Orders with a wrong heir wait for the quota, and the agency corrects them.

    With the trigger, the agency's link to one process is down from then on. When the day has passed, either process may
    be the first to sign, so that is done for six accounts on six days.
    """
    olds = [f"old{number}" for number in range(6)]
    phones = ["x", "wrong", "right", *olds]
    links = "A-G " + " ".join(f"{name}-G" for name in phones)
    with running(binary, links, off=f"L A G {' '.join(phones)}", has_notaries=True) as mesh, postgres() as url:
        x, wrong, right, agency, gateway, first = mesh["x wrong right A G L"]
        first.flags += ["--daily-closings", "1"]
        second = add_second_process(mesh, url, [agency, gateway])
        start(first, second, agency, gateway)
        close(mesh, x, agency)
        need(lambda: heir_of(mesh, gateway, x), "first closing")
        accounts = mesh[" ".join(olds)]
        for old in accounts:
            close(mesh, old, wrong)
        time.sleep(3)
        if trigger:
            mesh.cut("A-L2")
        for old in accounts:
            close(mesh, old, right)
        time.sleep(10)

        def heirs():
            return [heir for old in accounts if (heir := heir_of(mesh, first, old))]

        while (closed := len(heirs())) < len(accounts):
            mesh.pass_hours(25)
            need(lambda: len(heirs()) > closed, "next closing", 60)
            time.sleep(0.3)
        return "wrong" not in heirs(), f"the accounts are closed to {heirs()}"


@case
def correction_by_a_clock_that_has_gone_back_is_ignored(binary, trigger):
    """An order with a wrong heir waits. The agency's node is restored, and corrects it before it has an uplink.

    With the trigger its clock is now an hour slow, so the correction has the earlier date.
    """
    with running(binary, "A-G old-G wrong-G right-G", off="L A G old wrong right") as mesh:
        old, wrong, right, agency, gateway, ledger = mesh["old wrong right A G L"]
        ledger.flags += ["--daily-closings", "0"]
        start(ledger, agency, gateway)
        agency.back_up()
        agency.ready()
        close(mesh, old, wrong)
        mesh.cut("A-L")
        agency.calendar_s = -3600 * trigger
        mesh.pass_hours(0)
        agency.restart("old")
        close(mesh, old, right)
        mesh.heal()
        need(lambda: agency.call(f"closings/{old.address}")["state"] == "over-quota", "recorded order")
        ledger.flags[ledger.flags.index("--daily-closings") + 1] = "1"
        ledger.restart()
        heir = need(lambda: heir_of(mesh, ledger, old), "closing")
        return heir == "right", f"the account is closed to `{heir}`"


@case
def postings_prints_a_damaged_sum(binary, trigger):
    """One bit of a posting's sum flips in the first copy of a stopped ledger's database. The mirror is sound.

    The ledger runs again and is backed up. `kestrel postings` must then print the true sums, or fail.
    """
    with running(binary, "a-G b-G", off="L G a b") as mesh:
        a, b, ledger = mesh["a b L"]
        ledger.flags += ["--mirror", mesh.folder / "mirror"]
        start(*mesh.nodes.values())
        cents = 77_777
        a.see_final(a.pay(b, cents))
        has(b, GRANT + cents)
        settled(b)
        ledger.stop()
        before = ok(mesh, "postings", "--data", ledger.data).splitlines()
        if trigger:
            file, stored = ledger.data / "ledger.sqlite", (-cents).to_bytes(3, "big", signed=True)
            content = bytearray(file.read_bytes())
            assert content.count(stored) == 1
            content[content.index(stored) + 1] ^= 0x40
            file.write_bytes(content)
        start(ledger)
        a.see_final(a.pay(b, 1))
        ok(mesh, "backup", "backup", "--data", ledger.data)
        after = mesh.run("postings", "--data", ledger.data)
        changed = [(was, now) for was, now in zip(before, after.stdout.splitlines(), strict=False) if was != now]
        return after.returncode or not changed, mesh.short(
            f"it exits with {after.returncode}, and these rows differ: {changed}"
        )


if __name__ == "__main__":
    main()
