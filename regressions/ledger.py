#!/usr/bin/env python3
"""Faults of the ledger's and the agency's procedures, on real processes.

    ledger.py KESTREL [CASE...]

Prints one line for each case, and exits 1 while any bug shows. Each case runs twice: first a control without the
trigger, which must be sound, and then with it. A case that lacks a program (rsync, PostgreSQL) is skipped.
With KEEP=1 the folders and logs are left behind.
"""
import concurrent.futures
import contextlib
import csv
import glob
import http.client
import io
import json
import os
import random
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "bench"))
import notaries  # noqa: E402
import rig  # noqa: E402

PATIENCE = 120
CASES = {}


class Skipped(Exception):
    pass


def case(function):
    """`function(world, trigger)` returns None if all is well, and otherwise what went wrong."""
    CASES[function.__name__] = function
    return function


def holds_within(seconds, condition):
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


def rows_of(text):
    return list(csv.DictReader(io.StringIO(text)))


class World(contextlib.ExitStack):
    """One forged network. Every ledger in it listens at one address, which every gateway dials."""

    def __init__(self, binary):
        super().__init__()
        self.binary, self.root = binary, Path(tempfile.mkdtemp(prefix="kestrel-ledger-"))
        self.net, self.port = self.root / "net", rig.free_port()
        if not os.environ.get("KEEP"):
            self.callback(shutil.rmtree, self.root, ignore_errors=True)

    def forge(self, rows, keys, flags=()):
        """A row is (side, payer, payee, cents), and then 0 if the payee does not claim it."""
        lines = (f"0,{side},{payer},{payee},{cents},{rest[0] if rest else 1}\n" for side, payer, payee, cents, *rest in rows)
        (self.root / "trace.csv").write_text("time,side,payer,payee,amount,received\n" + "".join(lines))
        self.address = rig.forge(self.binary, self.root / "trace.csv", self.net, keys, flags)

    def run(self, *words, must=True):
        done = subprocess.run([self.binary, *map(str, words)], cwd=self.root, capture_output=True, text=True, timeout=300)
        if must and done.returncode:
            raise RuntimeError(f"kestrel {words[0]}: {done.stdout}{done.stderr}")
        return done

    def copy(self, source, target):
        shutil.rmtree(self.root / target, ignore_errors=True)
        shutil.copytree(self.root / source, self.root / target)

    def remove(self, *names):
        for name in names:
            shutil.rmtree(self.root / name)

    def start(self, data, key, role, flags, port=None):
        node = rig.Node(self.binary, self.net, self.root / data, key, role)
        node.flags += [str(flag) for flag in flags]
        node.port = port or node.port
        node.start()
        self.callback(node.kill)
        rig.wait_for(lambda: node.status() or node.process.poll() is not None, PATIENCE, f"start of {data}")
        return node

    def ledger(self, *flags, data="net/ledger", key="ledger"):
        return self.start(data, key, "ledger", flags, self.port)

    def gateway(self, key, data, *flags, via=None):
        return self.start(data, key, "node", ["--ledger", via or f"{rig.HOST}:{self.port}", *flags])

    def agency(self, *flags):
        if not (self.root / "agency").exists():
            self.copy("net/all", "agency")
        return self.gateway(0, "agency", *flags)

    def settled(self, *nodes):
        """Waits until all hold the same blocks, all final. Returns the last checkpoint's number."""
        is_settled = lambda: (view := rig.agreed(nodes)) and view["provisional"] == 0 and view
        return rig.wait_for(is_settled, PATIENCE, "settlement")["checkpoint"]

    def upload(self, ledger, key, side):
        """One side's gateway reaches the ledger until all is final, and then goes."""
        gateway = self.gateway(key, f"net/{side}")
        number = self.settled(ledger, gateway)
        gateway.stop()
        return number

    def export(self, name, data="net/ledger"):
        self.run("export", name, "--network", "net/network.json", "--data", data)
        return rows_of((self.root / name / "losses.csv").read_text())

    def grants(self, file, *flags, programme="losses", must=True):
        return self.run("grants", file, "--programme", programme, "--data", "agency", "--pay", *flags, must=must)

    def mint(self, cents):
        self.run("mint", cents, "--name", "appeal", "--data", "agency")

    def close(self, *cheats):
        for cheat in cheats:
            close = lambda: self.run("close", self.address[cheat], "--heir", "agency", "--data", "agency").stdout
            rig.wait_for(lambda: close().startswith("Closed"), PATIENCE, "closing")

    def compensate(self, *flags, must=True):
        return self.run("compensate", "--budget", 1_000_000, "--data", "agency", "--pay", *flags, must=must)

    def let_repay(self, ledger, key, data, patience=PATIENCE, light_beside=None):
        """Once compensation has stopped at this account, its wallet comes in reach until it has passed the money on."""
        is_listed = lambda: any(debtor["account"] == self.address[key] for debtor in ledger.call("debtors")["debtors"])
        holds_within(PATIENCE, is_listed)
        if light_beside:
            wallet = self.start(data, key, "node", ["--light", "--peer", f"{rig.HOST}:{light_beside.port}"])
        else:
            wallet = self.gateway(key, data)
        holds_within(patience, lambda: not is_listed())
        self.settled(ledger, light_beside or wallet)
        wallet.stop()

    def loss_of(self, victim):
        """The id of the rejected send to this account."""
        return next(row["send"] for row in self.export(f"of-{victim}") if row["payee"] == self.address[victim])

    def paid_by_agency(self, ledger, agency, account, payers=(0,)):
        """The final payments to this account by the agency, or by those who pass its money on. Stops the ledger."""
        self.settled(ledger, agency)
        ledger.stop()
        blocks = rows_of(self.run("dump", "--data", ledger.data).stdout)
        mine = (row for row in blocks if row["to"] == self.address[account] and row["account"] in map(self.address.get, payers))
        return [int(row["moved"]) for row in mine if row["verdict"] == "applied"]

    def post(self, node, path, body):
        """Sends a call, and returns the connection to read its answer from."""
        connection = http.client.HTTPConnection(rig.HOST, node.api_port, timeout=PATIENCE)
        token = (node.data / "api-token").read_text().strip()
        connection.request("GET" if body is None else "POST", f"/v1/{path}", body, {"Authorization": f"Bearer {token}", "Content-Type": "application/json"})
        return connection

    def postgres(self):
        """A fresh server, with a role and a database made as deploy/postgres/README.md does. Returns their URL."""
        bins = sorted(glob.glob("/usr/lib/postgresql/*/bin"))
        if not bins:
            raise Skipped("PostgreSQL is not installed")
        owner = ["setpriv", "--reuid", "postgres", "--regid", "postgres", "--init-groups"] if os.getuid() == 0 else []
        tool = lambda name, *words: subprocess.run([*owner, f"{bins[-1]}/{name}", *words], cwd="/", check=True, capture_output=True)
        folder, port = tempfile.mkdtemp(prefix="kestrel-postgres."), rig.free_port()
        self.callback(shutil.rmtree, folder, ignore_errors=True)
        if owner:
            shutil.chown(folder, "postgres")
        tool("initdb", "-D", f"{folder}/data", "-U", "postgres", "-A", "trust", "--locale", "C", "--no-sync")
        tool("pg_ctl", "start", "-D", f"{folder}/data", "-l", f"{folder}/log", "-o", f"-h {rig.HOST} -p {port} -k {folder}")
        self.callback(tool, "pg_ctl", "stop", "-D", f"{folder}/data", "-m", "immediate")
        tool("psql", f"postgres://postgres@{rig.HOST}:{port}/postgres", "-c", "CREATE ROLE kestrel LOGIN",
             "-c", "CREATE DATABASE kestrel OWNER kestrel")
        return f"postgres://kestrel@{rig.HOST}:{port}/kestrel"


def three_valleys(world):
    """Gateways 1, 2 and 3 each have a payment of their own, in net/s1, net/s2 and net/s3."""
    grants = [("all", 0, account, 1000) for account in (1, 2, 3)]
    world.forge(grants + [(f"s{n}", n, n + 3, 10) for n in (1, 2, 3)], [0, 1, 2, 3])


def signs_a_number_again(world, ledger, away, seconds=40):
    """Gateway 2 brings news while the gateways `away`, which know the lost checkpoints, are cut off. Then those are back."""
    lagging = world.gateway(2, "net/s2")
    holds_within(seconds, lambda: (lagging.status() or {}).get("provisional") == 0)
    knowing = [world.gateway(key, f"net/s{key}") for key in away]
    alarm = lambda: (ledger.status() or {}).get("equivocation")
    is_over = lambda: alarm() or (view := rig.agreed([ledger, lagging, *knowing])) and view["provisional"] == 0
    rig.wait_for(is_over, PATIENCE, "alarm or settlement")
    return alarm() and f"the ledger signed number {alarm()} twice: equivocation"


# The agency's payments.


def cheat_with_two_victims(world):
    """Account 1 has 100.00 and spends it three times. Accounts 3 and 4 each lose 100.00, and the cap gives each 50.00."""
    world.forge([("all", 0, 1, 10_000), ("a", 1, 2, 10_000), ("b", 1, 3, 10_000), ("c", 1, 4, 10_000)], [0, 2, 3, 4])
    ledger = world.ledger()
    for key, side in [(2, "a"), (3, "b"), (4, "c")]:
        world.upload(ledger, key, side)
    agency = world.agency()
    world.mint(1_000_000)
    world.close(1)
    world.settled(ledger, agency)
    return ledger, agency


@case
def compensation_is_paid_again_after_a_lost_disk(world, trigger):
    ledger, agency = cheat_with_two_victims(world)
    send = world.loss_of(3)
    world.compensate()
    world.compensate("--approve", send)
    world.settled(ledger, agency)
    agency.stop()
    if trigger:
        world.remove("agency")
    agency = world.agency()
    world.compensate("--approve", send)
    paid = world.paid_by_agency(ledger, agency, 3)
    return sum(paid) != 10_000 and f"she lost 10000 cents and was paid {paid}"


@case
def a_corrected_grant_is_paid_again_after_a_lost_disk(world, trigger):
    world.forge([("all", 0, 1, 1)], [0, 2])
    ledger, agency = world.ledger(), world.agency()
    world.mint(1_000_000)
    (world.root / "may.csv").write_text(f"address,cents\n{world.address[2]},5000\n")
    world.grants("may.csv", programme="May food")
    world.settled(ledger, agency)
    agency.stop()
    if trigger:
        world.remove("agency")
    agency = world.agency()
    (world.root / "may.csv").write_text(f"address,cents\n{world.address[2]},5500\n")
    world.grants("may.csv", programme="May food", must=False)
    paid = world.paid_by_agency(ledger, agency, 2)
    return paid != [5000] and f"one programme has paid one account {paid}"


@case
def losses_and_decisions_at_once_are_both_paid_in_full(world, trigger):
    ledger, agency = cheat_with_two_victims(world)
    send = world.loss_of(3)
    terms = [json.dumps({"budget": 1_000_000, "approve": approved}) for approved in ([], [send])]
    if trigger:
        # The node is held up for a moment, as by a slow disk, while two operators press Pay.
        agency.process.send_signal(signal.SIGSTOP)
        calls = [world.post(agency, "compensation", body) for body in terms]
        agency.process.send_signal(signal.SIGCONT)
        for call in calls:
            assert call.getresponse().status == 200
    world.compensate()
    world.compensate("--approve", send)
    paid = world.paid_by_agency(ledger, agency, 3)
    return sum(paid) != 10_000 and f"she lost 10000 cents and was paid {paid}"


@case
def one_loss_is_paid_under_two_cheats(world, trigger):
    """Cheats 1 and 2 each give account 5 a bad 50.00. She spends the first at stall 6, and the second at stall 7."""
    bad = lambda side, is_claimed: [(side, 1, 5, 5000), (side, 2, 5, 5000), (side, 5, 6, 5000, is_claimed), (side, 5, 7, 5000)]
    grants, winners = [("all", 0, 1, 20_000), ("all", 0, 2, 20_000)], [("a", 1, 3, 20_000), ("a", 2, 4, 20_000)]
    # Side c is side b with stall 6's claim, which reaches the ledger later.
    world.forge(grants + winners + bad("b", 0) + bad("c", 1), [0, 5, 8, 9, 10])
    ledger, agency = world.ledger(), world.agency()
    world.mint(1_000_000)
    world.upload(ledger, 8, "a")
    world.upload(ledger, 9, "b")
    if trigger:
        world.close(1, 2)
        world.compensate()
    world.upload(ledger, 10, "c")
    lost = sum(int(row["owed"]) for row in world.export("june") if row["payee"] == world.address[7])
    world.close(1, 2)
    world.compensate()
    world.let_repay(ledger, 5, "net/c")
    paid = world.paid_by_agency(ledger, agency, 7, payers=(0, 5))
    return (sum(paid), lost) != (5000, 5000) and f"stall 7 lost {lost} cents on one payment, and was paid {paid}"


@case
def compensation_stops_in_a_cascade_of_ten_thousand(world, trigger):
    return compensate_cascade(world, 5000 if trigger else 5, are_shops_light=False)


@case
def compensation_stops_in_a_cascade_through_light_wallets(world, trigger):
    return compensate_cascade(world, 5000 if trigger else 5, are_shops_light=True)


def compensate_cascade(world, count, are_shops_light):
    """Cheat 1 gives shop 3 a bad 100.00. It goes to shop 4, and from there to stall 5, in many small payments."""
    cascade = [("b", payer, payer + 1, 10_000 // count) for payer in (3, 4) for _ in range(count)]
    world.forge([("all", 0, 1, 10_000), ("a", 1, 2, 10_000), ("b", 1, 3, 10_000), *cascade], range(6))
    ledger, agency = world.ledger(), world.agency()
    world.mint(1_000_000)
    for shop in (3, 4):
        world.copy("net/b", f"shop{shop}")
    world.upload(ledger, 2, "a")
    world.upload(ledger, 5, "b")
    world.close(1)
    world.settled(ledger, agency)
    world.compensate()
    for shop in (3, 4):
        world.let_repay(ledger, shop, f"shop{shop}", patience=240, light_beside=agency if are_shops_light else None)
    owed = sum(int(row["owed"]) for row in world.export("june"))
    world.run("audit", "june", "--network", "net/network.json")
    paid = sum(world.paid_by_agency(ledger, agency, 5, payers=(0, 4)))
    return (paid, owed) != (10_000, 0) and f"the stall lost 10000 cents and was paid {paid}, and {owed} are still owed"


@case
def a_rejected_compensation_counts_as_paid(world, trigger):
    """The agency's key has signed on two machines, and the branch with the compensation has lost."""
    ledger, agency = cheat_with_two_victims(world)
    world.settled(ledger, agency)
    agency.stop()
    world.copy("agency", "spare")
    if trigger:
        spare = world.gateway(0, "spare")
        world.run("mint", 7, "--name", "other", "--data", "spare")
        world.settled(ledger, spare)
        spare.stop()
    kiosk = world.start("net/c", 4, "node", [])
    agency = world.start("agency", 0, "node", ["--peer", f"{rig.HOST}:{kiosk.port}"])
    world.compensate()
    agency.stop(), kiosk.stop()
    agency = world.agency()
    world.settled(ledger, agency)
    world.compensate()
    paid = world.paid_by_agency(ledger, agency, 3)
    return sum(paid) != 5000 and f"her share is 5000 cents, and she was paid {paid}"


@case
def a_stray_quote_swallows_rows(world, trigger):
    world.forge([("all", 0, 1, 1)], [0, 1, 2, 3, 4, 5])
    ledger, agency = world.ledger(), world.agency()
    world.mint(1_000_000)
    names = {2: "Amal", 3: '"Abu Sami' if trigger else "Abu Sami", 4: "Dana", 5: "Farid"}
    lines = (f"{world.address[account]},5000,{name}\n" for account, name in names.items())
    (world.root / "may.csv").write_text("address,cents,name\n" + "".join(lines))
    done = world.grants("may.csv", programme="May food", must=False)
    paid = world.paid_by_agency(ledger, agency, 5)
    return done.returncode == 0 and paid != [5000] and f"four rows, no fault, exit 0, and `{done.stdout.splitlines()[-1]}`"


@case
def a_long_history_makes_the_cap_zero(world, trigger):
    """A wholesaler (1) trades with a stall (2), and then pays wages of 100.00 to account 3, who spends them twice."""
    trade = [("all", 1, 2, 1), ("all", 2, 1, 1)] * (10_100 if trigger else 100)
    shared = [("all", 0, 1, 50_000), *trade, ("all", 1, 3, 10_000)]
    world.forge(shared + [("a", 3, 4, 10_000), ("b", 3, 5, 10_000)], [0, 4, 5], ["--settled-all"])
    ledger = world.ledger()
    world.upload(ledger, 4, "a")
    world.upload(ledger, 5, "b")
    agency = world.agency()
    world.close(3)
    world.settled(ledger, agency)
    [case] = agency.call("compensation/check", {"budget": 0})["cases"]
    return case["cap"] != 10_000 and f"he had 10000 clean cents, but {case}"


@case
def an_export_fails_if_the_log_is_compacted_meanwhile(world, trigger):
    """The export is read slowly, while payments go on. 1,333,333 blocks make a segment; here it is 2,000."""
    trade = [("all", 1, 2, 1), ("all", 2, 1, 1)] * 40_000
    world.forge([("all", 0, 1, 50_000), ("all", 0, 3, 50_000), *trade], [0, 1, 2, 3], ["--settled-all"])
    # A gateway whose uplink is down, so that some of its blocks are provisional.
    agency = world.agency(*(["--segment-blocks", 2000] if trigger else []))
    world.copy("net/all", "phone")
    world.start("phone", 3, "node", ["--peer", f"{rig.HOST}:{agency.port}"])
    phone = rig.Node(world.binary, world.net, world.root / "phone", 3)
    phone.api_port = int((world.root / "phone/api-address").read_text().strip().rpartition(":")[2])
    order = {"to": world.address[2], "amount": 1}
    rig.wait_for(lambda: (phone.call("payments", order, "first") or {}).get("saved"), PATIENCE, "payment")
    world.mint(1_000_000)
    answer = world.post(agency, "export/evidence.bin", None).getresponse()
    start = answer.read(100)
    rig.wait_for(lambda: (phone.call("payments", order, "second") or {}).get("saved"), PATIENCE, "payment")
    lines = (f"{world.address[1]},1,{reference}\n" for reference in range(2500))
    (world.root / "more.csv").write_text("address,cents,reference\n" + "".join(lines))
    world.grants("more.csv")
    time.sleep(8)
    (world.root / "out").mkdir()
    (world.root / "out/evidence.bin").write_bytes(start + answer.read())
    said = world.run("audit", "out", "--network", "net/network.json", must=False).stderr
    # Only the evidence was fetched, so a sound audit goes on to miss postings.csv.
    return "postings.csv" not in said and said.strip()[:90]


# Restoring the ledger.


@case
def a_refused_restore_leaves_an_empty_ledger_that_signs(world, trigger):
    three_valleys(world)
    world.run("backup", "saved", "--data", "net/ledger")
    ledger = world.ledger()
    world.upload(ledger, 1, "s1")
    ledger.kill()
    world.remove("net/ledger")
    if trigger:
        assert "no gateway is known" in world.run("restore", "saved", "--data", "net/ledger", must=False).stderr
    # The service is restarted every 2 s, and is refused for as long as there is no ledger.
    ledger = world.ledger()
    if ledger.process.poll() is not None:
        world.run("restore", "saved", "--data", "net/ledger", "--gateway", world.address[1])
        ledger = world.ledger()
    return signs_a_number_again(world, ledger, away=[1])


def put_back_with(world, put_back, is_running):
    three_valleys(world)
    flags = ["--mirror", world.root / "mirror"]
    ledger = world.ledger(*flags)
    world.upload(ledger, 1, "s1")
    if not is_running:
        ledger.stop()
    for folder, copy in [("net/ledger", "old-ledger"), ("mirror", "old-mirror")]:
        subprocess.run(["rsync", "-a", f"{folder}/", copy], cwd=world.root, check=True)
    if not is_running:
        ledger = world.ledger(*flags)
    knowing, third = world.gateway(1, "net/s1"), world.gateway(3, "net/s3")
    world.settled(ledger, knowing, third)
    knowing.stop(), third.stop(), ledger.stop()
    for folder, copy in [("net/ledger", "old-ledger"), ("mirror", "old-mirror")]:
        subprocess.run([*put_back, f"{copy}/.", folder], cwd=world.root, check=True)
    return signs_a_number_again(world, world.ledger(*flags), away=[1, 3])


@case
def folders_put_back_by_rsync_pass_for_a_crash(world, trigger):
    if not shutil.which("rsync"):
        raise Skipped("rsync is not installed")
    return put_back_with(world, ["rsync", "-a", "--delete"] if trigger else ["cp", "-a"], is_running=True)


@case
def folders_put_back_by_rsync_inplace_pass_for_a_crash(world, trigger):
    if not shutil.which("rsync"):
        raise Skipped("rsync is not installed")
    return put_back_with(world, ["rsync", "-a", "--delete", "--inplace"] if trigger else ["cp", "-a"], is_running=False)


@case
def a_dump_loaded_in_one_transaction_passes_for_a_crash(world, trigger):
    three_valleys(world)
    first, second = world.postgres(), world.postgres()
    world.run("create-ledger", "--network", "net/network.json", "--database", first)
    flags = ["--unreplicated", "--database"]
    ledger = world.ledger(*flags, first, data="first")
    world.upload(ledger, 1, "s1")
    subprocess.run(["pg_dump", "-Fc", "-f", world.root / "dump", first], check=True)
    world.settled(ledger, knowing := world.gateway(1, "net/s1"), third := world.gateway(3, "net/s3"))
    knowing.stop(), third.stop(), ledger.stop()
    subprocess.run(["pg_restore", *(["--single-transaction"] if trigger else []), "-d", second, world.root / "dump"], check=True)
    return signs_a_number_again(world, world.ledger(*flags, second, data="second"), away=[1, 3])


@case
def a_refused_restore_stops_a_sound_ledger(world, trigger):
    three_valleys(world)
    ledger = world.ledger()
    world.upload(ledger, 1, "s1")
    world.run("backup", "saved", "--data", "net/ledger")
    world.upload(ledger, 2, "s2")
    ledger.stop()
    if trigger:
        assert "already has" in world.run("restore", "saved", "--data", "net/ledger", must=False).stderr
    # A ledger that is marked as restored tells no balance while it waits for a gateway.
    ledger, _ = world.ledger(), world.gateway(2, "net/s2")
    if not holds_within(30, lambda: ledger.call(f"accounts/{world.address[1]}")) or ledger.call("settlement")["restored"]:
        return "the refused restore has marked the database as restored"
    world.gateway(1, "net/s1")
    is_signing = holds_within(30, lambda: ledger.status()["settlement"] == "signing")
    return not is_signing and world.run("settlement", "show", "--data", "net/ledger").stdout.splitlines()[0]


@case
def a_backup_brings_back_a_gateway_that_was_given_up(world, trigger):
    three_valleys(world)
    ledger = world.ledger()
    world.upload(ledger, 1, "s1")
    if trigger:
        world.run("backup", "saved", "--data", "net/ledger")
    survivor = world.gateway(2, "net/s2")
    world.settled(ledger, survivor)
    ledger.stop()
    notaries.lose_disks(world.net)
    ledger = world.ledger()
    rig.wait_for(lambda: ledger.status()["awaited_gateways"] == [world.address[1]], PATIENCE, "wait for gateway 1")
    world.run("settlement", "overrule", "--data", "net/ledger")
    time.sleep(3)
    world.run("backup", "saved", "--data", "net/ledger")
    ledger.kill()
    notaries.lose_disks(world.net)
    world.run("restore", "saved", "--data", "restored", "--no-new-gateways")
    ledger = world.ledger(data="restored")
    is_signing = holds_within(30, lambda: ledger.status()["settlement"] == "signing")
    return not is_signing and "the restored ledger waits without a limit for the gateway that it had been told to forget"


@case
def restore_keeps_a_corrupt_database(world, trigger):
    """One bit flips in the last entry (the control), or in the first."""
    three_valleys(world)
    ledger = world.ledger()
    world.upload(ledger, 1, "s1")
    last = world.upload(ledger, 2, "s2")
    world.run("backup", "saved", "--data", "net/ledger")
    ledger.stop()
    path = world.root / "net/ledger/ledger.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as database:
        [(entry,)] = database.execute("SELECT entry FROM checkpoints WHERE number = ?", [1 if trigger else last])
    file = bytearray(path.read_bytes())
    file[file.index(entry[-64:])] ^= 1
    path.write_bytes(file)
    said = world.run("restore", "saved", "--data", "net/ledger", "--no-new-gateways").stdout.splitlines()[0]
    copied = world.run("backup", "fresh", "--data", "net/ledger", must=False)
    return copied.returncode and f"restore said `{said}`, and a backup then `{copied.stderr.splitlines()[-1]}`"


@case
def overrule_is_refused_once_the_drowned_gateway_has_shown_a_checkpoint(world, trigger):
    """Gateway 1 alone has the checkpoints since the backup. It drowns before it links (the control), or just after."""
    trade = [("s1", 1, random.randrange(4, 50), random.randrange(1, 10**6)) for _ in range(40_000)]
    world.forge([("all", 0, 1, 10**11), ("all", 0, 2, 1000), *trade, ("s2", 2, 3, 10)], [0, 1, 2])
    ledger = world.ledger()
    world.upload(ledger, 2, "s2")
    world.run("backup", "saved", "--data", "net/ledger")
    world.upload(ledger, 1, "s1")
    ledger.kill()
    notaries.lose_disks(world.net)
    world.run("restore", "saved", "--data", "restored", "--gateway", world.address[1])
    ledger, survivor = world.ledger(data="restored"), world.gateway(2, "net/s2")
    if trigger:
        uplink = rig.Link(ledger, rate=5000, delay_s=0.3)
        uplink.up, drowning = True, world.gateway(1, "net/s1", via=uplink.address)
        rig.wait_for(lambda: ledger.status()["settlement"] == "behind", PATIENCE, "news of a later checkpoint")
        drowning.kill()
    time.sleep(20)
    is_behind = ledger.status()["settlement"] == "behind"
    said = world.run("settlement", "overrule", "--data", "restored", must=False)
    if not said.returncode or ledger.status()["settlement"] == "signing":
        return is_behind and "it was overruled, though it holds a checkpoint that its database lacks"
    # To sign that number again would be an equivocation. The refusal must name the way on, and that must work.
    if "replace-ledger --even-if-incomplete" not in said.stderr:
        return said.stderr.strip()
    ledger.stop()
    world.run("replace-ledger", "new", "--network", "net/network.json", "--key", "net/keys/0.key", "--side", "restored", "--even-if-incomplete")
    shutil.copy(world.root / "new/ledger.key", world.net / "keys/new.key")
    ledger = world.ledger(data="new/ledger", key="new")
    before = world.settled(ledger, survivor)
    rig.wait_for(lambda: survivor.call("payments", {"to": world.address[1], "amount": 1}, "key"), PATIENCE, "payment")
    return world.settled(ledger, survivor) == before and "nothing settles under the new key"


@case
def the_config_file_cannot_name_the_database(world, trigger):
    three_valleys(world)
    (world.root / "ledger.toml").write_text('data = "net/ledger"\n')
    (world.root / "postgres.toml").write_text('database = "postgres://nobody@127.0.0.1:1/none"\n')
    first = world.run("backup", "saved", *(["--config", "ledger.toml"] if trigger else ["--data", "net/ledger"]), must=False)
    second = world.run("postings", "--data", "net/ledger", *(["--config", "postgres.toml"] if trigger else []), must=False)
    wrong = ["backup ignores `data`"] * bool(first.returncode) + ["`database` beats --data"] * bool(second.returncode)
    return "; ".join(wrong)


# PostgreSQL.


def slow_line(url, bytes_a_second):
    """Carries connections to the server at this rate each way, and returns the URL that leads through it."""
    listener, port = socket.create_server((rig.HOST, rig.free_port())), int(url.rpartition(":")[2].partition("/")[0])

    def carry(source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(16_384):
                time.sleep(len(data) / bytes_a_second)
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def accept():
        with contextlib.suppress(OSError):
            while near := listener.accept()[0]:
                far = socket.create_connection((rig.HOST, port))
                for source, target in [(near, far), (far, near)]:
                    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=carry, args=(source, target), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return url.replace(f":{port}/", f":{listener.getsockname()[1]}/")


def settles_over(world, bytes_a_second, sides):
    url = world.postgres()
    world.run("create-ledger", "--network", "net/network.json", "--database", url)
    ledger = world.ledger("--unreplicated", "--database", slow_line(url, bytes_a_second), data="first")
    for key, side in sides:
        gateway = world.gateway(key, f"net/{side}")
        if not holds_within(PATIENCE, lambda: (view := rig.agreed([ledger, gateway])) and view["provisional"] == 0):
            view, errors = ledger.status(), [line for line in open(f"{ledger.data}.log") if "ERROR" in line]
            return (f"after {PATIENCE} s it is at checkpoint {view['checkpoint']} with {view['provisional']} blocks provisional, "
                    f"and {len(errors)} commits have failed: {errors[-1].partition('ERROR')[2].strip()}")
        gateway.stop()


@case
def a_backlog_is_never_committed_over_a_slow_line(world, trigger):
    """The line to PostgreSQL carries 3.2 Mbit/s. A gateway brings 6,000 payments (the control), or 12,000."""
    trade = [("s1", 1, 2 + n % 50, 1) for n in range(12_000 if trigger else 6000)]
    world.forge([("all", 0, 1, 10**6), *trade], [2])
    return settles_over(world, 400_000, [(2, "s1")])


@case
def one_long_lost_branch_is_never_committed_over_a_fair_line(world, trigger):
    """The line carries 16 Mbit/s. A cheat's lost branch has 1,000 sends (the control) or 120,000, and the last is claimed."""
    branch = [("b", 1, 3, 1, 0)] * (120_000 if trigger else 1000)
    world.forge([("all", 0, 1, 10**6), ("a", 1, 2, 10), *branch, ("b", 1, 3, 1)], [2, 3])
    return settles_over(world, 2_000_000, [(2, "a"), (3, "b")])


@case
def a_new_key_drops_what_only_postgresql_has(world, trigger):
    """The ledger's key is lost, and its block log lacks its unsynced end. The control has the database in SQLite."""
    world.forge([("all", 0, 1, 1000), ("a", 1, 2, 1000), ("b", 1, 3, 1000)], [0, 2, 3])
    flags, data = [], "net/ledger"
    if trigger:
        url = world.postgres()
        world.run("create-ledger", "--network", "net/network.json", "--database", url)
        flags, data = ["--unreplicated", "--database", url], "first"
    ledger, log = world.ledger(*flags, data=data), world.root / data / "blocks.log"
    world.upload(ledger, 0, "all")
    before = log.stat().st_size
    world.upload(ledger, 2, "a")
    ledger.kill()
    os.truncate(log, before)
    [send] = (row for row in rows_of(world.run("dump", "--data", "net/a").stdout) if row["account"] == world.address[1] and row["kind"] == "send")
    assert (send["verdict"], send["final"]) == ("applied", "1")
    replace = ["replace-ledger", "new", "--network", "net/network.json", "--key", "net/keys/0.key", "--side", data]
    if (refusal := world.run(*replace, must=False)).returncode:
        assert trigger and "--side-database" in refusal.stderr, refusal.stderr
        world.run(*replace, "--side-database", url)
    shutil.copy(world.root / "new/ledger.key", world.net / "keys/new.key")
    ledger = world.ledger(data="new/ledger", key="new")
    world.upload(ledger, 3, "b")
    gateway = world.gateway(2, "net/a")
    rig.wait_for(lambda: (view := gateway.status()) and view["checkpoint"] == ledger.status()["checkpoint"]
                 and view["ledger"] == ledger.status()["ledger"] and not view["switching_ledger"], PATIENCE, "new key")
    now, conflicts = gateway.call(f"payments/{send['id']}"), rows_of((world.root / "new/conflicts.csv").read_text())
    return now["verdict"] != "applied" and f"a final payment is now `{now['verdict']}`, and conflicts.csv has {len(conflicts)} rows"


@case
def overrule_does_not_reach_the_second_process(world, trigger):
    three_valleys(world)
    url = world.postgres()
    world.run("create-ledger", "--network", "net/network.json", "--database", url)
    flags = ["--unreplicated", "--database", url]
    world.run("restore", "--database", url, "--gateway", world.address[3])
    first, second = world.ledger(*flags, data="first"), world.start("second", "ledger", "ledger", flags)
    gateway = world.gateway(1, "net/s1", "--ledger", f"{rig.HOST}:{second.port}")
    for data in ["first"] if trigger else ["first", "second"]:
        rig.wait_for(lambda: not world.run("settlement", "overrule", "--data", data, must=False).returncode
                     or data == "second" and second.status()["settlement"] == "signing", PATIENCE, "overrule")
    world.settled(first, second, gateway)
    first.kill()
    is_signing = holds_within(40, lambda: second.status()["settlement"] == "signing")
    return not is_signing and "the first process has died, and the second still waits for the gateway that was given up"


@case
def a_ledger_that_cannot_commit_says_signing(world, trigger):
    """Another session holds the writers' lock, as a commit that waits for a lost standby does."""
    three_valleys(world)
    url = world.postgres()
    world.run("create-ledger", "--network", "net/network.json", "--database", url)
    ledger = world.ledger("--unreplicated", "--database", url, data="first")
    gateway = world.gateway(1, "net/s1")
    before = world.settled(ledger, gateway)
    if trigger:
        holder = subprocess.Popen(["psql", "-q", url], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
        world.callback(lambda: (holder.kill(), holder.wait()))
        print("BEGIN; SELECT FROM network FOR UPDATE;", file=holder.stdin, flush=True)
        time.sleep(1)
    rig.wait_for(lambda: gateway.call("payments", {"to": world.address[2], "amount": 1}, "key"), PATIENCE, "payment")
    time.sleep(12)
    looks = [(time.sleep(0.25), ledger.status())[1] for _ in range(100)]
    signing = sum(look["settlement"] == "signing" for look in looks)
    return looks[-1]["checkpoint"] == before and signing > 0 and f"every commit fails, and {signing} of 100 looks say `signing`"


def outcome(binary, name):
    try:
        with World(binary) as world:
            if wrong := CASES[name](world, False):
                return "ERROR", f"the control failed: {wrong}"
        with World(binary) as world:
            wrong = CASES[name](world, True)
        return ("BUG", wrong) if wrong else ("ok", "")
    except Skipped as why:
        return "skipped", why
    except Exception as error:
        return "ERROR", repr(error)


@case
def a_gateway_that_linked_briefly_is_not_awaited(world, trigger):
    """A kiosk fetches the checkpoints and goes, and then all notaries lose their disks. In the control it stays for 3 s."""
    world.forge([("all", 0, 1, 10_000)], range(8))
    ledger = world.ledger()
    world.settled(ledger, world.agency())
    world.copy("net/all", "kiosk")
    kiosk = world.gateway(7, "kiosk")
    world.settled(kiosk, ledger)
    time.sleep(0 if trigger else 3)
    kiosk.stop()
    time.sleep(5)
    ledger.stop()
    notaries.lose_disks(world.net)
    ledger = world.ledger()
    is_awaited = holds_within(30, lambda: world.address[7] in ledger.status()["awaited_gateways"])
    return not is_awaited and f"the kiosk holds checkpoints, and the ledger is {ledger.status()['settlement']} without it"


@case
def a_provisional_forfeit_is_paid(world, trigger):
    """Cheat 1 has 100.00, and pays it to 2, to 4 and to 5. Account 2 pays it on to 3, and that send is forced."""
    while True:
        world.forge([("all", 0, 1, 10_000), ("a", 1, 4, 10_000), ("b", 1, 2, 10_000, 0), ("c", 1, 5, 10_000)], range(9))
        sends = {side: next(row for row in rows_of(world.run("dump", "--data", f"net/{side}").stdout)
                            if (row["account"], row["kind"]) == (world.address[1], "send")) for side in "abc"}
        if min(sends, key=lambda side: sends[side]["id"]) == "a":
            break
        world.remove("net")
    ledger, agency = world.ledger(), world.agency()
    world.mint(1_000_000)
    world.copy("net/all", "kiosk")
    kiosk = world.gateway(7, "kiosk")
    world.settled(ledger, agency, kiosk)
    kiosk.stop()

    # In a cut-off valley, 2 claims the money and pays it to 3. Her block log is then lost, and she comes to town.
    world.copy("net/b", "two")
    witness = world.start("net/b", 6, "node", [])
    two = world.start("two", 2, "node", ["--peer", f"{rig.HOST}:{witness.port}"])
    order = {"to": world.address[3], "amount": 10_000}
    forced = rig.wait_for(lambda: two.call("payments", order, "rice"), PATIENCE, "payment")["id"]
    two.stop(), witness.stop()
    for name in ("blocks.log", "lattice.snapshot"):
        (world.root / "two" / name).unlink(missing_ok=True)
    world.start("two", 2, "node", ["--peer", f"{rig.HOST}:{agency.port}"])
    rig.wait_for(lambda: not world.run("settlement", "force", forced, "--data", "net/ledger", must=False).returncode, PATIENCE, "force")
    rig.wait_for(lambda: (ledger.call(f"payments/{forced}") or {}).get("final"), PATIENCE, "forced send")

    # The ledger restarts, and waits for the kiosk. The valley's copy of 1's payment to 2 arrives meanwhile.
    ledger.stop()
    notaries.lose_disks(world.net)
    ledger = world.ledger()
    world.start("net/b", 6, "node", ["--peer", f"{rig.HOST}:{agency.port}"])
    rig.wait_for(lambda: ledger.call(f"payments/{sends['b']['id']}"), PATIENCE, "late money")
    time.sleep(7)
    assert not ledger.call(f"payments/{sends['b']['id']}")["final"], "the ledger did not wait for the kiosk"
    if trigger:
        world.export("may")
        world.run("audit", "may", "--network", "net/network.json")
        world.compensate()
    for key, side in [(4, "a"), (5, "c")]:
        world.start(f"net/{side}", key, "node", ["--peer", f"{rig.HOST}:{agency.port}"])
        rig.wait_for(lambda: ledger.call(f"payments/{sends[side]['id']}"), PATIENCE, "rival")
    time.sleep(3)
    world.settled(ledger, agency, world.gateway(7, "kiosk"))
    world.close(1)
    world.compensate()
    world.settled(ledger, agency)
    money = agency.call("console")["money"]
    paid, cap = 1_000_000 - money["reserve"], 10_000
    return paid > cap + money["forfeited"] and f"the cheat's cap is {cap} and {money['forfeited']} is forfeited, but the agency has paid {paid}"


@case
def a_second_loss_is_charged_to_the_first_cheat(world, trigger):
    """Cheat 1 gives a shopper a bad 100.00, which is made good. Later cheat 2 gives shopper 5 a bad 50.00, which she
    spends at stall 6. In the control the first shopper is another person."""
    first = 5 if trigger else 7
    world.forge([("all", 0, 1, 10_000), ("all", 0, 2, 5000), ("a1", 1, 3, 10_000), ("b1", 1, first, 10_000),
                 ("a2", 2, 4, 5000), ("b2", 2, 5, 5000, 0)], range(9))
    ledger, agency = world.ledger(), world.agency()
    world.mint(1_000_000)
    balance = lambda node, account: (node.call(f"accounts/{world.address[account]}") or {}).get("balance")
    pay = lambda node, to, cents, key: rig.wait_for(
        lambda: (it := node.call("payments", {"to": world.address[to], "amount": cents}, key)) and it["saved"], PATIENCE, key)

    # May. The first loss is final and is paid. She claims the compensation and spends it, and all that is final too.
    world.upload(ledger, 3, "a1")
    victim = world.gateway(first, "net/b1")
    world.settled(ledger, agency, victim)
    world.close(1)
    world.compensate()
    rig.wait_for(lambda: balance(victim, first) == 10_000, PATIENCE, "compensation")
    pay(victim, 8, 10_000, "rent")
    world.settled(ledger, agency, victim)
    victim.stop()

    # June. Her balance is 0, so what she spends at the stall can only be cheat 2's money.
    world.upload(ledger, 4, "a2")
    stall = world.start("net/b2", 6, "node", [])
    shopper = world.start("net/b1", 5, "node", ["--peer", f"{rig.HOST}:{stall.port}"])
    rig.wait_for(lambda: balance(shopper, 5) == 5000, PATIENCE, "claim")
    pay(shopper, 6, 5000, "rice")
    rig.wait_for(lambda: balance(stall, 6) == 5000, PATIENCE, "claim")
    shopper.stop(), stall.stop()
    world.upload(ledger, 6, "b2")
    world.settled(ledger, agency)
    world.close(2)
    world.compensate()
    world.let_repay(ledger, 5, "net/b1")
    paid = world.paid_by_agency(ledger, agency, 6, payers=(0, 5))
    return paid != [5000] and f"the stall lost 5000 to cheat 2 and was paid {paid}"


@case
def a_restored_ledger_denies_a_final_payment(world, trigger):
    """Its only gateway is away when it starts again, in the trigger from a backup that is older than the payment."""
    three_valleys(world)
    ledger, gateway = world.ledger(), world.gateway(1, "net/s1")
    world.settled(ledger, gateway)
    world.run("backup", "saved", "--data", "net/ledger")
    paid = rig.wait_for(lambda: gateway.call("payments", {"to": world.address[3], "amount": 5}, "key"), PATIENCE, "payment")["id"]
    world.settled(ledger, gateway)
    paths = [f"payments/{paid}", f"accounts/{world.address[1]}"]
    shown = [ledger.call(path) for path in paths]
    gateway.stop(), ledger.kill()
    if trigger:
        world.remove("net/ledger")
        world.run("restore", "saved", "--data", "net/ledger", "--no-new-gateways")
    ledger = world.ledger()
    is_wrong = lambda path, before: (answer := world.post(ledger, path, None).getresponse()).status != 503 and json.load(answer) != before
    wrong = holds_within(9, lambda: [path.split("/")[0] for path, before in zip(paths, shown) if is_wrong(path, before)])
    # After a plain crash it answers without its gateway.
    if trigger:
        world.gateway(1, "net/s1")
    rig.wait_for(lambda: [ledger.call(path) for path in paths] == shown, PATIENCE, "earlier answers")
    return wrong and f"it has taken back its answers for {wrong}"


def new_key(world, name, *sides):
    words = [word for side in sides for word in ("--side", side)]
    world.run("replace-ledger", name, "--network", "net/network.json", "--key", "net/keys/0.key", *words)
    shutil.copy(world.root / name / "ledger.key", world.net / f"keys/{name}.key")


def follows(ledger, gateway):
    rig.wait_for(lambda: (it := gateway.status())["ledger"] == ledger.status()["ledger"] and not it["switching_ledger"], PATIENCE, "switch")


@case
def a_later_key_repeats_the_thiefs_rejection(world, trigger):
    """Honest 1 pays honest 2, who pays it on to 3. That send waits in town for its source, which is still in the valley."""
    world.forge([("all", 0, 1, 10_000), ("b", 1, 2, 10_000, 0)], range(9))
    world.copy("net/all", "kiosk")
    ledger, kiosk = world.ledger(), world.gateway(7, "kiosk")
    world.settled(ledger, kiosk)
    ledger.stop()
    # The key is stolen, and the agency replaces it as docs/ledger.md says: from the ledger's own folder.
    world.copy("net/ledger", "thief")
    new_key(world, "new", "net/ledger")

    world.copy("net/b", "two")
    witness = world.start("net/b", 6, "node", [])
    two = world.start("two", 2, "node", ["--peer", f"{rig.HOST}:{witness.port}"])
    order = {"to": world.address[3], "amount": 10_000}
    sale = rig.wait_for(lambda: two.call("payments", order, "rice"), PATIENCE, "payment")["id"]
    two.stop(), witness.stop()
    for name in ("blocks.log", "lattice.snapshot"):
        (world.root / "two" / name).unlink(missing_ok=True)
    world.start("two", 2, "node", ["--peer", f"{rig.HOST}:{kiosk.port}"])
    view = lambda node: node.call(f"payments/{sale}") or {}

    # The thief reaches the kiosk before the handover does, and anchors the send while it lacks its money.
    thief = world.ledger(data="thief")
    rig.wait_for(lambda: not world.run("settlement", "force", sale, "--data", "thief", must=False).returncode, PATIENCE, "force")
    rig.wait_for(lambda: view(kiosk).get("final"), PATIENCE, "forced send")
    thief.stop()
    ledger = world.ledger(data="new/ledger", key="new")
    follows(ledger, kiosk)
    rig.wait_for(lambda: view(kiosk).get("verdict") == view(ledger).get("verdict") == "waiting", PATIENCE, "the thief's work to be undone")

    # Later the key is replaced again, with no flag. In the trigger the kiosk's folder is one of the sides.
    ledger.stop(), kiosk.stop()
    new_key(world, "newer", "new/ledger", *["kiosk"] * trigger)
    ledger, kiosk = world.ledger(data="newer/ledger", key="newer"), world.gateway(7, "kiosk")
    follows(ledger, kiosk)
    world.start("net/b", 6, "node", ["--peer", f"{rig.HOST}:{kiosk.port}"])
    end = rig.wait_for(lambda: (it := view(ledger)).get("final") and it, PATIENCE, "verdict")
    conflicts = len(rows_of((world.root / "newer/conflicts.csv").read_text()))
    return end["verdict"] != "applied" and f"an honest saved payment is {end['verdict']} and final under the third key; conflicts.csv has {conflicts} rows"


@case
def changes_keep_a_dropped_payment(world, trigger):
    """The stall gets a payment once it is final. `replace-ledger` is not given her side (or a thief forged it).
    In the trigger her till does not poll during the switch."""
    world.forge([("all", 0, n, 1000) for n in (1, 2, 3)] + [("s1", 1, 3, 500, 0), ("s2", 2, 5, 10)], [0, 1, 2, 3])
    ledger = world.ledger()
    world.upload(ledger, 2, "s2")
    world.upload(ledger, 1, "s1")
    world.copy("net/all", "stall")
    stall = world.gateway(3, "stall")
    rig.wait_for(lambda: (stall.call(f"accounts/{world.address[3]}") or {}).get("final_balance") == 1500, PATIENCE, "claim")
    world.settled(ledger, stall)
    time.sleep(3)
    till = {"cursor": "", "rows": {}, "resets": 0}

    def follow():
        """A till as openapi describes it: it fetches the history on `reset`, and otherwise applies the changes."""
        changes = stall.call(f"changes?since={till['cursor']}")
        till["cursor"] = changes["cursor"]
        if changes["reset"]:
            till["rows"] = {it["id"]: it for it in stall.call("history")["payments"]}
            till["resets"] += 1
        till["rows"] |= {it["payment"]["id"]: it["payment"] for it in changes["changed"]}
        time.sleep(1)

    follow(), follow()
    (sale,) = [id for id, it in till["rows"].items() if it["amount"] == 500]
    ledger.stop()
    notaries.lose_disks(world.net)
    sides = ["--side", "net/s2", "--ignore-notaries"]
    world.run("replace-ledger", "new", "--network", "net/network.json", "--key", "net/keys/0.key", *sides)
    shutil.copy(world.root / "new/ledger.key", world.net / "keys/new.key")
    old = stall.status()["ledger"]
    world.ledger(data="new/ledger", key="new")
    rig.wait_for(lambda: not trigger and follow() or (it := stall.status())["ledger"] != old and not it["switching_ledger"], PATIENCE, "switch")
    time.sleep(30 * trigger)
    holds_within(15, follow)
    told = till["rows"].get(sale, {})
    assert not stall.call(f"history/{sale}"), "the payment was not dropped"
    return told and f"the payment is gone, and the changes' last word is {told['stage']} and {told['advice']}"


@case
def a_backup_with_a_rotten_last_entry_is_replaced_by_less(world, trigger):
    """The database has gone back to a snapshot. In the control it is the backup's first entry that has rotted."""
    three_valleys(world)
    ledger = world.ledger()
    world.upload(ledger, 1, "s1")
    ledger.stop()
    world.copy("net/ledger", "old")
    ledger = world.ledger()
    world.gateway(1, "net/s1")
    world.upload(ledger, 2, "s2"), world.upload(ledger, 3, "s3")
    ledger.stop()
    world.run("backup", "saved", "--data", "net/ledger")
    file = world.root / "saved/ledger.sqlite"
    with contextlib.closing(sqlite3.connect(file)) as database:
        entry = database.execute(f"SELECT entry FROM checkpoints ORDER BY number {'DESC' if trigger else 'ASC'}").fetchone()[0]
    data = bytearray(file.read_bytes())
    data[data.index(entry[-40:]) + 20] ^= 1
    file.write_bytes(data)
    return not world.run("backup", "saved", "--data", "old", must=False).returncode and "a backup was replaced by one with fewer checkpoints"


def main():
    if len(sys.argv) < 2 or not set(sys.argv[2:]) <= set(CASES):
        sys.exit(f"{__doc__}\nCases:\n  " + "\n  ".join(CASES))
    binary, names, is_bad = str(Path(sys.argv[1]).resolve()), sys.argv[2:] or list(CASES), False
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        for name, (verdict, detail) in zip(names, pool.map(lambda name: outcome(binary, name), names)):
            print(f"{verdict:8}{name}{': ' if detail else ''}{detail}", flush=True)
            is_bad |= verdict in ("BUG", "ERROR")
    sys.exit(int(is_bad))


if __name__ == "__main__":
    main()
