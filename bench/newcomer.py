#!/usr/bin/env python3
"""A new phone: the bytes and the time from its first link until its first payment is saved.

    newcomer.py KESTREL CASE... [--scale F] [--rate B] [--forged DIR]

level   settlement has caught up
hours   it is two hours behind
days    it is three days behind

Everybody has had a grant, and half a day of trade is settled and stamped. The phone starts with an empty folder, and
has one neighbour, which holds everything. It claims its grant and pays. Bytes are counted on the wire, headers and
acknowledgements included. Its balances are then checked against the trace, and its final balances against the ledger.
Prints one line of JSON a case; exits 1 on a wrong answer, or if a snapshot is over 80 bytes an account.
"""
import argparse
import csv
import json
import random
import shutil
import sys
import tempfile
import time
from pathlib import Path

import economy
import rig
import rule
from settle import PAYMENTS_A_SECOND, RESIDENTS, Rows, carried

SETTLED_S = economy.DAY // 2
BEHIND_S = {"level": 0, "hours": 2 * 3600, "days": 3 * economy.DAY}
MOST_BYTES_AN_ACCOUNT = 80  # 32 MB at full size
CHECKED = 3000  # accounts, drawn at random
PAYEE, PRICE = 1, 250


def write_trace(args, path):
    """The newcomer's grant is settled, and waits for her."""
    rng, rows = random.Random(args.seed), Rows([("time", "side", "payer", "payee", "amount", "received")])
    world, everyone = economy.Economy(args.accounts, rng), economy.Side("all", {}, rows)
    for who in [*sorted(world.residents), args.newcomer]:
        everyone.pay(0, economy.AGENCY, who, economy.GRANT, who != args.newcomer)

    def trade(side, start, seconds):
        side.trade(world, world.residents, int(seconds * PAYMENTS_A_SECOND * args.scale), start, start + seconds)

    trade(everyone, 1, SETTLED_S)
    for case in args.cases:
        trade(economy.Side(case, everyone.balances, rows), 1 + SETTLED_S, BEHIND_S[case])
    with open(path, "w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows(rows)


class Run:
    """One case, in a folder of its own."""

    def __init__(self, args, case, folder):
        self.args, self.case, self.folder, self.nodes = args, case, folder, []
        self.forged, self.side = args.forged / "net", case if BEHIND_S[case] else "all"
        with open(self.forged / "accounts.csv") as file:
            self.addresses = {int(row["account"]): row["address"] for row in csv.DictReader(file)}

    def start(self, name, sources, key, role="node", flags=()):
        node = rig.Node(self.args.kestrel, self.forged, self.folder / name, key, role)
        for source in sources:
            shutil.copytree(self.forged / source, node.data, dirs_exist_ok=True)
        node.flags += flags
        self.nodes.append(node)
        node.start()
        return node

    def wait(self, node, field):
        def ask():
            rule.require(node.process.poll() is None, f"{node.data.name} died")
            return (node.status() or {}).get(field)

        rig.wait_for(ask, self.args.limit, f"`{field}` at {node.data.name}")

    def stage(self):
        """Returns some of the ledger's balances, and the neighbour. A gateway has brought it the stamp, and taken nothing back."""
        ledger = self.start("ledger", ["ledger", "all"], "ledger", "ledger", ["--stamp-every", "1"])
        uplink = rig.Link(ledger)
        gateway = self.start("gateway", ["all"], self.args.newcomer + 1, flags=["--ledger", uplink.address])
        radio = rig.Link(gateway)
        neighbour = self.start("neighbour", [self.side], self.args.newcomer + 2, flags=["--peer", radio.address])
        for link, node in ((uplink, gateway), (radio, neighbour)):
            link.up = True
            self.wait(node, "stamped")
            link.up = False
        residents = range(1, 1 + self.args.accounts)
        checked = [self.args.newcomer, *random.Random(self.args.seed).sample(residents, min(CHECKED, len(residents)))]
        settled = {who: self.account(ledger, who)["final_balance"] for who in checked}
        for node in (ledger, gateway):
            node.kill()
            shutil.rmtree(node.data)
        return settled, neighbour

    def account(self, node, who):
        return rig.wait_for(lambda: node.call(f"accounts/{self.addresses[who]}"), 600, "balance")

    def measure(self):
        settled, neighbour = self.stage()
        link = rig.Link(neighbour, self.args.rate, self.args.round_trip / 2, self.args.loss, self.args.seed)
        flags = ["--peer", link.address, "--storage-budget", str(self.args.budget)]
        phone = self.start("phone", [], self.args.newcomer, flags=flags)
        self.wait(phone, "address")
        link.up, began, figures = True, time.monotonic(), {"heap_mb": 0}
        order = {"to": self.addresses[PAYEE], "amount": PRICE}

        def has_paid():
            rule.require(phone.process.poll() is None, "the phone died")
            status, figures["heap_mb"] = phone.status(), max(figures["heap_mb"], round(phone.heap_mb()))
            if status and status["merge"]:
                figures.setdefault("snapshot", status["merge"]["bytes_total"])
            if status and status["pruned"]:
                figures.setdefault("adopted_s", round(time.monotonic() - began, 1))
            return status and status["may_sign"] and (phone.call("payments", order, "first") or {}).get("saved")

        rig.wait_for(has_paid, self.args.limit, "saved payment")
        figures |= {"paid_s": round(time.monotonic() - began, 1), "down": carried([link], "near"), "up": carried([link], "far")}
        figures |= {"cpu_s": round(phone.cpu_s()), "heard": rig.wait_for(phone.status, 600, "status")["heard_bytes"]}
        rule.require("adopted_s" in figures, "the phone took no snapshot")
        unsettled = self.check(settled, neighbour, phone)
        return {"case": self.case, "accounts": len(self.addresses), "processes": 4, "unsettled_payments": unsettled} | figures

    def check(self, settled, neighbour, phone):
        """Returns how many payments were unsettled."""
        rig.wait_for(lambda: len({(node.status() or {}).get("digest", node) for node in (neighbour, phone)}) == 1, 600, "agreement")
        balances, unsettled = dict.fromkeys(self.addresses, 0), 0
        with open(self.args.forged / "trace.csv") as file:
            for _, side, payer, payee, amount, _ in csv.reader(file):
                if side in ("all", self.side):
                    balances[int(payer)] -= int(amount)
                    balances[int(payee)] += int(amount)
                    unsettled += side != "all"
        balances[self.args.newcomer] -= PRICE
        for who, final in settled.items():
            said, due = self.account(phone, who), {"balance": balances[who], "final_balance": final}
            rule.require(due.items() <= said.items(), f"account {who} should have {due}, and has {said}")
        return unsettled


def main(args, scratch):
    args.accounts = max(2000, int(RESIDENTS * args.scale))
    args.newcomer, args.forged = args.accounts + 1, args.forged or scratch / "forged"
    if not args.forged.exists():
        args.forged.mkdir(parents=True)
        write_trace(args, args.forged / "trace.csv")
        keys = range(args.newcomer, args.newcomer + 3)
        rig.forge(args.kestrel, args.forged / "trace.csv", args.forged / "net", keys, ["--settled-all"])
    for case in args.cases:
        run = Run(args, case, scratch / case)
        run.folder.mkdir()
        try:
            figures = run.measure()
        finally:
            for node in run.nodes:
                node.kill()
        print(json.dumps(figures), flush=True)
        rule.require(figures.get("snapshot", 0) <= MOST_BYTES_AN_ACCOUNT * args.accounts, "the snapshot is too large")
        shutil.rmtree(run.folder)


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("kestrel")
    cli.add_argument("cases", nargs="+", choices=BEHIND_S)
    cli.add_argument("--scale", type=float, default=0.02, help="of the accounts and the trade")
    cli.add_argument("--rate", type=float, default=20_000, help="of the phone's link, in bytes a second each way")
    cli.add_argument("--round-trip", type=float, default=0.3)
    cli.add_argument("--loss", type=float, default=0.02)
    cli.add_argument("--budget", type=int, default=1_250_000_000, help="the phone's storage, in bytes")
    cli.add_argument("--seed", type=int, default=1)
    cli.add_argument("--limit", type=float, default=7200, help="give up on any step after this many seconds")
    cli.add_argument("--forged", type=Path, help="keep the network here, and use it again at the same scale")
    try:
        with tempfile.TemporaryDirectory() as scratch:
            main(cli.parse_args(), Path(scratch))
    except rule.Wrong as wrong:
        sys.exit(f"wrong: {wrong}")
