#!/usr/bin/env python3
"""Fail the ledger's primary database server under load, again and again.

    failover.py KESTREL [--faults kill,freeze,kill] [--rate N]

Starts three servers (see `local`), two ledger processes and some gateways that pay each other. Exits non-zero unless
no released checkpoint was lost, every saved payment settled once, and settlement resumed within 30 s each time.
"""
import argparse
import csv
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent.parent / "bench"))
import rig
import rule

GATEWAYS = 6
RESUME_WITHIN_S = 30


def run(*command):
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def wait_for(what, look, seconds=120):
    deadline = time.monotonic() + seconds
    while not (found := look()):
        rule.require(time.monotonic() < deadline, f"waited {seconds} s for {what}")
        time.sleep(0.1)
    return found


class Load:
    """Payments at a steady rate, whatever the answers."""

    def __init__(self, gateways, addresses, rate):
        self.gateways, self.addresses, self.rate = gateways, addresses, rate
        self.saved, self.tried, self.done = [], 0, threading.Event()
        self.thread = threading.Thread(target=self.run, daemon=True)
        self.thread.start()

    def pay(self):
        payer, payee = random.sample(range(GATEWAYS), 2)
        body = {"to": self.addresses[payee], "amount": random.randint(1, 500)}
        answer = self.gateways[payer].call("payments", body, key=f"{random.getrandbits(64):x}")
        if answer and answer["saved"]:
            self.saved.append(answer["id"])
            return self.gateways[payer], answer["id"]

    def run(self):
        start = time.monotonic()
        with ThreadPoolExecutor(32) as pool:
            while not self.done.wait(start + self.tried / self.rate - time.monotonic()):
                self.tried += 1
                pool.submit(self.pay)

    def settle_one(self):
        gateway, payment = wait_for("a payment to be saved", self.pay)
        wait_for("a payment to be final", lambda: (gateway.call(f"payments/{payment}") or {}).get("final"))


def start_mesh(kestrel, work, url, nodes):
    accounts = range(1, GATEWAYS + 1)
    grants = "".join(f"0,all,0,{account},1000000000,1\n" for account in accounts)
    (work / "trace.csv").write_text("time,side,payer,payee,amount,received\n" + grants)
    forged = work / "forged"
    run(kestrel, "forge", work / "trace.csv", forged, "--keys", ",".join(map(str, accounts)))
    run(kestrel, "create-ledger", "--network", forged / "network.json", "--database", url)
    ledgers = [rig.Node(kestrel, forged, work / f"ledger-{n}", "ledger", "ledger") for n in (1, 2)]
    gateways = [rig.Node(kestrel, forged, shutil.copytree(forged / "all", work / f"gateway-{n}"), n) for n in accounts]
    for ledger in ledgers:
        ledger.flags += ["--database", url]
    for n, gateway in enumerate(gateways):
        gateway.flags += ["--peer", f"{rig.HOST}:{gateways[n - 1].port}"]
        for ledger in ledgers:
            gateway.flags += ["--ledger", f"{rig.HOST}:{ledger.port}"]
    nodes += ledgers + gateways
    for node in nodes:
        node.start()
    addresses = dict(csv.reader(open(forged / "accounts.csv")))
    return ledgers, gateways, [addresses[str(account)] for account in accounts]


def check(kestrel, url, ledgers, gateways, saved):
    for ledger in ledgers:
        # A ledger makes good what its database has lost, so the end state alone would not show a loss.
        log = Path(f"{ledger.data}.log").read_text()
        rule.require("the database lacks" not in log and "ALARM" not in log, "the database lost a released checkpoint")
    postings = run(kestrel, "postings", "--database", url).splitlines()
    for gateway in gateways:
        blocks = rule.read(gateway.export("dump"))
        rule.check_postings(blocks, rule.check(blocks), postings)
    posted = {row["id"] for row in csv.DictReader(postings)}
    rule.require(posted.issuperset(saved), "a saved payment was never posted")


def main(args, work, servers, nodes):
    local = lambda verb, *rest: run(HERE / "local", verb, servers, *rest)
    url = (servers / "url").read_text().strip()
    ledgers, gateways, addresses = start_mesh(args.kestrel, work, url, nodes)
    load, outages = Load(gateways, addresses, args.rate), []
    for fault in args.faults.split(","):
        load.settle_one()
        if fault == "freeze":
            # The worst case: an etcd leader that wakes can revoke the new primary's lease.
            local("elect", local("primary"))
        time.sleep(random.uniform(3, 5))
        primary, began = local("primary"), time.monotonic()
        local(fault, primary)
        load.settle_one()
        outages.append(time.monotonic() - began)
        print(f"{fault} server {primary}: a payment made afterwards was final in {outages[-1]:.1f} s", flush=True)
        local("revive", primary)
        local("ready")
    load.done.set()
    load.thread.join()

    def settled():
        view = rig.agreed(nodes)
        return view and view["provisional"] == 0 and not time.sleep(3) and rig.agreed(nodes) == view and view

    view = wait_for("everything to settle", settled)
    rule.require(all(node.status()["equivocation"] is None for node in nodes), "two checkpoints have one number")
    for node in nodes:
        node.stop()
    check(args.kestrel, url, ledgers, gateways, load.saved)
    print(f"{len(load.saved)} payments saved (the load made {load.tried}); {view['checkpoint']} checkpoints, none lost")
    rule.require(max(outages) <= RESUME_WITHIN_S, f"settlement took over {RESUME_WITHIN_S} s to resume")


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("kestrel", type=lambda path: Path(path).resolve())
    cli.add_argument("--faults", default="kill,freeze,kill")
    cli.add_argument("--rate", type=float, default=230, help="payments a second")
    args = cli.parse_args()
    work, servers, nodes = Path(tempfile.mkdtemp(prefix="kestrel-failover.")), Path(run(HERE / "local", "start")), []
    try:
        main(args, work, servers, nodes)
    except rule.Wrong as wrong:
        for log in servers.glob("*/*.log"):
            shutil.copy(log, work / f"server-{log.parent.name}-{log.name}")
        sys.exit(f"wrong: {wrong} (the logs are in {work})")
    finally:
        for node in nodes:
            node.kill()
        run(HERE / "local", "stop", servers)
    shutil.rmtree(work)
