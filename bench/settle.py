#!/usr/bin/env python3
"""Settlement over satellite uplinks: what it costs in bytes, and how long it takes.

    settle.py KESTREL CASE... [--scale F] [--gateways N] [--crash-every S] [--seed N]

same     every gateway holds the whole three-day backlog (12 million blocks at scale 1)
valleys  each holds its own valley's backlog, and the first three quarters of the next valley's
history  a gateway that was away fetches settled history: 23 payments and one checkpoint a second
peak     230 payments a second, from one phone behind each gateway; one payment in 20 is followed until it is final

Enrolments and grants are settled beforehand. "One copy" is what a lone gateway with the whole backlog uploads over a
quick link that loses nothing. Bytes are counted on the wire, headers and acknowledgements included, until every
gateway holds everything as final. Prints one line of JSON a case; exits 1 on a wrong answer.
"""
import argparse
import csv
import json
import random
import shutil
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import busy
import economy
import rig
import rule

QUICK = {"rate": 2_000_000, "delay_s": 0.005}
RESIDENTS, BACKLOG, PAYMENTS_A_SECOND = 400_000, 6_000_000, 23
RADIO = {"rate": 20_000, "delay_s": 0.025}
PEAK, FOLLOWED, PATIENCE_S = 230, 20, 120
DOWN_S = 3  # how long a crashed gateway stays dead
CASES = ("same", "valleys", "history", "peak")


class Rows(list):
    """Stands in for a CSV writer."""

    writerow = list.append


def trade(args, case):
    """The grants, and each side's rows. Side `whole` has every payment."""
    rng, grants = random.Random(args.seed), Rows()
    world = economy.Economy(args.accounts, rng)
    everyone = economy.Side("all", {}, grants)
    for who in sorted(world.residents):
        everyone.pay(0, economy.AGENCY, who, economy.GRANT)

    def among(people, payments, seconds):
        side = economy.Side("", everyone.balances, Rows())
        side.trade(world, people, payments, 1, 1 + seconds)
        return side.out

    if case == "peak":
        return grants, {"whole": []}
    if case == "history":
        return grants, {"whole": among(world.residents, args.history * PAYMENTS_A_SECOND, args.history)}
    payments, count = int(BACKLOG * args.scale), economy.VALLEYS
    if case == "same":
        return grants, {"whole": among(world.residents, payments, 3 * economy.DAY)}
    valleys = [among(world.valleys(i, i + 1), payments // count, 3 * economy.DAY) for i in range(count)]
    sides = {f"valley-{i}": rows + valleys[i - 1][: len(rows) * 3 // 4] for i, rows in enumerate(valleys)}
    sides["whole"] = [row for rows in valleys for row in rows]
    return grants, {name: sorted(rows, key=lambda row: row[0]) for name, rows in sides.items()}


class Run:
    """One case, in a folder of its own."""

    def __init__(self, args, case, folder):
        self.args, self.case, self.folder, self.nodes = args, case, folder, []
        self.uplink = {"rate": args.rate, "delay_s": 0.7, "loss": args.loss}
        grants, sides = trade(args, case)
        with open(folder / "trace.csv", "w", newline="") as file:
            out = csv.writer(file, lineterminator="\n")
            out.writerows([("time", "side", "payer", "payee", "amount", "received"), *grants])
            out.writerows((row[0], name, *row[2:]) for name, rows in sides.items() for row in rows)
        self.forged, self.keys = folder / "forged", range(args.accounts + 1, args.accounts + 1 + args.gateways)
        self.payers, flags = range(1, 1 + args.gateways), ["--settled"] if case in ("history", "peak") else []
        self.addresses = rig.forge(args.kestrel, folder / "trace.csv", self.forged, [*self.keys, *self.payers], flags)
        self.rows, self.sides = grants + sides["whole"], sorted(sides.keys() - {"whole"}) or ["whole"]
        self.payments, self.new_blocks = len(sides["whole"]), sum(1 + row[5] for row in sides["whole"])

    def start(self, name, source, key, role="node", flags=()):
        node = rig.Node(self.args.kestrel, self.forged, shutil.copytree(source, self.folder / name), key, role)
        node.flags += flags
        self.nodes.append(node)
        node.start()
        return node

    def star(self, name, books, sides, shape):
        """A ledger and its gateways, all started, and their uplinks, which are down."""
        ledger = self.start(name, books, "ledger", "ledger")
        links = [rig.Link(ledger, **shape, seed=self.args.seed + i) for i, _ in enumerate(sides)]
        gateways = [
            self.start(f"{name}-gateway-{i}", self.forged / side, key, flags=["--ledger", link.address])
            for i, (side, key, link) in enumerate(zip(sides, self.keys, links))
        ]
        for node in gateways:
            rig.wait_for(node.status, 600, "start")
        rig.wait_for(lambda: (ledger.status() or {}).get("settlement") == "signing", 600, "signing ledger")
        return ledger, gateways, links

    def drain(self, ledger, gateways, links, blocks, crash_every=None):
        """Raises the links, and waits until so many blocks are final everywhere."""
        rng, began, figures, dead = random.Random(self.args.seed), time.monotonic(), {"crashes": 0}, {}
        crash_at, behind, heap_mb, shown_at = crash_every, list(gateways), 0, 0
        for link in links:
            link.up = True
        while behind:
            now = time.monotonic() - began
            rule.require(now < self.args.limit, f"no settlement in {now:.0f} s")
            rule.require(all(node in dead or node.process.poll() is None for node in [ledger, *gateways]), "a node died")
            status, heap_mb = ledger.status(), max(heap_mb, ledger.heap_mb())
            if "drained_s" not in figures and is_settled(status, blocks):
                figures |= {"drained_s": round(now, 1), "up_when_drained": carried(links, "far")}
            if crash_every and now >= crash_at and "drained_s" not in figures:
                victim = rng.choice([node for node in gateways if node not in dead])
                victim.kill()
                dead[victim], crash_at = now + DOWN_S, now + crash_every
                figures["crashes"] += 1
            for node in [node for node, until in dead.items() if now >= until]:
                del dead[node]
                node.start()
            while "drained_s" in figures and behind and is_settled(behind[-1].status(), blocks):
                behind.pop()
            if self.args.watch and status and now >= shown_at:
                shown_at, held = now + 5, {key: status[key] for key in ("blocks", "provisional", "merge")}
                print(round(now), held, carried(links, "far"), carried(links, "near"), file=sys.stderr)
            time.sleep(0.1)
        figures |= {"all_final_s": round(time.monotonic() - began, 1)}
        figures |= {"up": carried(links, "far"), "down": carried(links, "near"), "ledger_heard": status["heard_bytes"]}
        return figures | {"ledger_heap_mb": round(heap_mb), "ledger_cpu_s": round(ledger.cpu_s(), 1)}

    def settle(self, name, books, side):
        """One gateway and a quick link. Returns the stopped ledger, how many blocks it holds, and the bytes up."""
        ledger, gateways, links = self.star(name, books, [side], QUICK)
        blocks = gateways[0].status()["blocks"]
        up = self.drain(ledger, gateways, links, blocks)["up"]
        for node in (ledger, *gateways):
            node.stop()
        shutil.rmtree(gateways[0].data)
        return ledger, blocks, up

    def books_of(self, side):
        """A ledger's folder with this side's log, from which it fills its books."""
        return shutil.copytree(self.forged / side, self.forged / "ledger", dirs_exist_ok=True)

    def backlog(self):
        before, _, _ = self.settle("before", self.forged / "ledger", "all")
        _, blocks, one_copy = self.settle("lone", before.data, "whole")
        sides = [self.sides[i % len(self.sides)] for i in range(self.args.gateways)]
        ledger, gateways, links = self.star("ledger", before.data, sides, self.uplink)
        figures = self.drain(ledger, gateways, links, blocks, self.args.crash_every)
        copies = {"copies_up": figures["up"] / one_copy, "copies_up_when_drained": figures["up_when_drained"] / one_copy}
        return ledger, gateways, figures | {"one_copy": one_copy} | {k: round(v, 2) for k, v in copies.items()}

    def history(self):
        ledger, gateways, links = self.star("ledger", self.books_of("whole"), ["all"], self.uplink)
        figures = self.drain(ledger, gateways, links, ledger.status()["blocks"])
        return ledger, gateways, {key: figures[key] for key in ("all_final_s", "up", "down")}

    def peak(self):
        sides, loss = ["all"] * self.args.gateways, {"loss": self.args.loss}
        ledger, gateways, links = self.star("ledger", self.books_of("all"), sides, self.uplink)
        radios = [rig.Link(gateway, **RADIO, **loss, seed=i) for i, gateway in enumerate(gateways)]
        phones = [
            self.start(f"phone-{key}", self.forged / "all", key, flags=["--peer", radio.address])
            for key, radio in zip(self.payers, radios)
        ]
        for link in links + radios:
            link.up = True
        for phone in phones:
            rig.wait_for(lambda: (phone.status() or {}).get("may_sign"), 600, "wallet that may sign")
        blocks, before = ledger.status()["blocks"], {way: carried(links, way) for way in ("far", "near")}
        rng, due, calls, waits = random.Random(self.args.seed), time.monotonic(), [], []
        weights, end = [rng.lognormvariate(0, 0.5) for _ in phones], due + self.args.peak
        while (due := due + rng.expovariate(PEAK)) < end:
            time.sleep(max(0, due - time.monotonic()))
            (i,), amount = rng.choices(range(len(phones)), weights), rng.randint(1, 15)
            payee = rng.choice([who for who in self.payers if who != self.payers[i]])
            self.rows.append((0, "", self.payers[i], payee, amount, 1))
            order, followed = {"to": self.addresses[payee], "amount": amount}, len(calls) % FOLLOWED == 0
            arguments = (phones[i], gateways[i], order, str(len(calls)), due, waits if followed else None)
            calls.append(threading.Thread(target=pay, args=arguments, daemon=True))
            calls[-1].start()
        for call in calls:
            call.join()
        self.payments, self.new_blocks = len(calls), 2 * len(calls)
        drained = self.drain(ledger, gateways, links, blocks + self.new_blocks)
        figures = {"up": drained["up"] - before["far"], "down": drained["down"] - before["near"], "followed": len(waits)}
        for name, values in zip(("gateway_to_final_s", "pay_to_final_s"), zip(*waits)):
            figures[name] = {"p50": busy.quantile(values, 0.5), "p99": busy.quantile(values, 0.99), "max": busy.quantile(values, 1)}
        return ledger, gateways, figures | {"processes": len(self.nodes), "ledger_heard": drained["ledger_heard"]}

    def measure(self):
        ledger, gateways, figures = {"history": self.history, "peak": self.peak}.get(self.case, self.backlog)()
        rig.wait_for(lambda: rig.agreed([ledger, *gateways]), 60, "agreement")
        for node in (ledger, *gateways):
            node.stop()
        for way in ("up", "down"):
            figures[f"{way}_a_payment"] = round(figures[way] / self.payments, 2)
        figures["down_a_payment_a_gateway"] = round(figures["down"] / self.payments / len(gateways), 2)
        size = {"accounts": len(self.addresses), "processes": 1 + len(gateways), "payments": self.payments}
        return {"case": self.case} | size | {"blocks": self.new_blocks} | figures | self.check(ledger, gateways[-1])

    def check(self, ledger, gateway):
        blocks = rule.read(ledger.export("dump"))
        rule.check_postings(blocks, rule.check(blocks), ledger.export("postings"))
        rule.require(all(block.anchored and block.verdict == "applied" for block in blocks.values()), "not all settled")
        for kind, rows in (("send", self.rows), ("receive", [row for row in self.rows if row[5]])):
            sends = (blocks[block.source or block.id] for block in blocks.values() if block.kind == kind)
            paid = Counter((self.addresses[row[2]], self.addresses[row[3]], row[4]) for row in rows)
            held = Counter((send.account, send.to, send.amount) for send in sends)
            rule.require(held == paid, f"the {kind} blocks are not the trace's")
        rule.require(rule.read(gateway.export("dump")) == blocks, "the dumps differ")
        return {"checkpoints": max(block.anchored for block in blocks.values())}


def pay(phone, gateway, order, key, due, waits):
    """The gateway is the phone's only witness, so a payment is saved just after it has reached the gateway."""

    def until(ask, field):
        while not ((answer := ask()) and answer[field]) and time.monotonic() < due + PATIENCE_S:
            time.sleep(0.2)
        return answer, time.monotonic()

    saved, saved_at = until(lambda: phone.call("payments", order, key), "saved")
    if waits is not None:
        there, here = (until(lambda: saved and node.call(f"payments/{saved['id']}"), "final")[1] for node in (gateway, phone))
        waits.append((there - saved_at + RADIO["delay_s"] if saved and saved["saved"] else PATIENCE_S, here - due))


def is_settled(status, blocks):
    return status and (status["blocks"], status["provisional"]) == (blocks, 0)


def carried(links, way):
    return sum(link.bytes[getattr(link, way)] for link in links)


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("kestrel")
    cli.add_argument("cases", nargs="+", choices=CASES)
    cli.add_argument("--scale", type=float, default=0.02, help="of the accounts and the backlog")
    cli.add_argument("--history", type=int, default=3600, help="seconds of it")
    cli.add_argument("--peak", type=int, default=120, help="seconds of it")
    cli.add_argument("--gateways", type=int, default=60)
    cli.add_argument("--crash-every", type=float, default=2, help="seconds between kills until the backlog has drained")
    cli.add_argument("--rate", type=float, default=10_000, help="of an uplink, in bytes a second each way")
    cli.add_argument("--loss", type=float, default=0.02)
    cli.add_argument("--seed", type=int, default=1)
    cli.add_argument("--limit", type=float, default=3600, help="give up on any step after this many seconds")
    cli.add_argument("--watch", action="store_true", help="show the ledger's progress")
    cli.add_argument("--keep", type=Path, help="leave the folders and logs here")
    args = cli.parse_args()
    args.accounts = max(240, int(RESIDENTS * args.scale))
    for case in args.cases:
        with tempfile.TemporaryDirectory() as scratch:
            folder = (args.keep or Path(scratch)) / case
            folder.mkdir(parents=True)
            run = Run(args, case, folder)
            try:
                print(json.dumps(run.measure()), flush=True)
            except rule.Wrong as wrong:
                sys.exit(f"wrong: {wrong}")
            finally:
                for node in run.nodes:
                    node.kill()
