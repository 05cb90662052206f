#!/usr/bin/env python3
"""A merge while things go on: an end dies, another phone takes over, people keep paying.

    busy.py KESTREL TRACE.csv CASE... [--pay N] [--rate B/S] [--loss FRACTION]

Sides a and b of the trace are valleys. Phones a0 and b0 are joined by the slow link, and a1 and b1 each have one
neighbour: their valley's end of that link. Give `plain` first; the other cases' bytes are then compared with its.
The difference must be large enough to cross in pieces, as that of `halves` is from a scale of about 0.04.

plain     nothing goes wrong; afterwards a third phone of valley b catches up from b0
kill-a    a0, which dials, is killed half way and started again
kill-b    b0 is
takeover  a0 is killed half way for good, and a1 dials b0
stranger  the same, but a1 was out of a0's range
alone     only a0 and b0, so that each payment's witness is across the busy link
idle      nothing differs: a0 and b0 have only the shared history. The bytes each way, after 10 s and after 60 s

Prints one line of JSON a case; exits 1 on a wrong answer.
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
from collections import Counter, defaultdict
from pathlib import Path

import rig
import rule

DELAY_S = 0.15
LISTEN_S = 7  # a wallet listens for its neighbours after each start, before it signs
NEAR = {"rate": 1_000_000, "delay_s": 0.005}  # inside a valley
CASES = ("plain", "kill-a", "kill-b", "takeover", "stranger", "alone", "idle")


def cast(trace):
    """Each side's three richest honest residents, and the accounts that signed on both sides."""
    signers, balances = defaultdict(set), Counter()
    with open(trace) as file:
        for row in csv.DictReader(file):
            payer, payee, amount, received = (int(row[key]) for key in ("payer", "payee", "amount", "received"))
            signers[row["side"]] |= {payer, payee} if received else {payer}
            balances[payer] -= amount
            balances[payee] += amount * received
    cheats = signers["a"] & signers["b"]
    return {side: sorted(signers[side] - cheats, key=lambda who: -balances[who])[:3] for side in "ab"}, sorted(cheats)


def quantile(values, share):
    return round(sorted(values)[min(len(values) - 1, int(share * len(values)))], 3) if values else None


class Payer(threading.Thread):
    """Pays at random moments without waiting for the last answer, and retries each payment until it is saved."""

    def __init__(self, name, node, payees, rate):
        super().__init__(name=name, daemon=True)
        self.node, self.payees, self.rate, self.rng = node, payees, rate, random.Random(name)
        self.stopped, self.calls, self.saved, self.slow_at, self.first_s = threading.Event(), [], [], [], None

    def run(self):
        began = time.monotonic()
        self.pay("first", self.payees[0])  # a wallet may not sign until it has met a peer
        self.first_s = round(time.monotonic() - began, 1)
        self.saved = [(block, None) for block, _ in self.saved]
        while not self.stopped.wait(self.rng.expovariate(self.rate)):
            arguments = (str(len(self.calls)), self.rng.choice(self.payees))
            self.calls.append(threading.Thread(target=self.pay, args=arguments, daemon=True))
            self.calls[-1].start()

    def pay(self, key, payee):
        began = time.monotonic()
        while self.node.process.poll() is None:
            answer = self.node.call("payments", {"to": payee, "amount": 1}, key)
            if answer and answer["saved"]:
                self.slow_at += [began] * (time.monotonic() - began > 1)
                return self.saved.append((answer["id"], time.monotonic() - began))
            time.sleep(0.05)

    def finish(self):
        self.stopped.set()
        self.join(60)
        for call in self.calls:
            call.join(60)
        rule.require(not any(call.is_alive() for call in [self, *self.calls]), "a payment was never saved")

    def figures(self):
        waits = [wait for _, wait in self.saved if wait is not None]
        shares = {"p50_s": 0.5, "p95_s": 0.95, "p99_s": 0.99, "max_s": 1}
        return {"first_s": self.first_s, "paid": len(waits)} | {k: quantile(waits, v) for k, v in shares.items()}


class Run:
    """One case, on copies of the forged folders."""

    def __init__(self, args, case, forged, people, cheats, addresses):
        self.args, self.case, self.cheats = args, case, [addresses[who] for who in cheats]
        self.folder, self.figures = Path(tempfile.mkdtemp(dir=forged)), {"case": case}
        names = {"alone": "a0 b0", "idle": "a0 b0", "plain": "a0 b0 a1 b1 b2"}.get(case, "a0 b0 a1 b1").split()
        self.nodes, self.near, self.payers = {}, {}, []
        for name in names:
            data = shutil.copytree(forged / ("all" if case == "idle" else name[0]), self.folder / name)
            node = self.nodes[name] = rig.Node(args.kestrel, forged, data, people[name[0]][int(name[1])])
            if name[1] != "0":
                self.near[name] = rig.Link(self.nodes[name[0] + "0"], **NEAR)
                self.near[name].up = name[1] == "1" and (name, case) != ("a1", "stranger")
                node.flags += ["--peer", self.near[name].address]
            if args.pay and name[1] != "2":
                self.payers.append(Payer(name, node, [addresses[who] for who in people[name[0]]], args.pay))
        self.slow = [rig.Link(self.nodes["b0"], args.rate, DELAY_S, args.loss, seed) for seed in range(2)]
        for name, link in zip(("a0", "a1"), self.slow):
            if name in self.nodes:
                self.nodes[name].flags += ["--peer", link.address]
        self.live = [node for name, node in self.nodes.items() if name != "b2"]

    def seconds(self):
        return round(time.monotonic() - self.began, 1)

    def wait_for(self, condition, what):
        def step():
            rule.require(all(node.process.poll() is None for node in self.live), "a node died")
            return condition()

        return rig.wait_for(step, self.args.limit, what)

    def watch_forks(self):
        unseen = list(self.cheats)
        while unseen:
            if (self.nodes["b0"].call(f"accounts/{unseen[-1]}") or {}).get("forked"):
                unseen.pop()
                self.figures.setdefault("first_fork_shown_s", self.seconds())
            else:
                time.sleep(0.2)
        self.figures["all_forks_shown_s"] = self.seconds()

    def merge_at(self, name):
        return (self.nodes[name].status() or {}).get("merge")

    def half_way(self):
        merge = self.merge_at("b0")
        return merge and 2 * merge["bytes_held"] >= merge["bytes_total"] and merge

    def disturb(self):
        node = self.nodes["b0" if self.case == "kill-b" else "a0"]
        node.kill()
        if self.case in ("takeover", "stranger"):
            self.live.remove(node)
            self.slow[1].up = True
        else:
            node.start()

    def measure(self):
        for node in self.nodes.values():
            node.start()
        held = max(rig.wait_for(node.status, 600, "start")["blocks"] for node in self.nodes.values())
        time.sleep(LISTEN_S)
        self.began, self.slow[0].up = time.monotonic(), True
        if self.case == "idle":
            return self.stay_idle()
        for thread in [*self.payers, threading.Thread(target=self.watch_forks, daemon=True)]:
            thread.start()

        merge = self.wait_for(self.half_way, "progress in the status")
        self.figures["half_way"] = {"at_s": self.seconds(), "said_left_s": merge["seconds_left"]}
        if self.case not in ("plain", "alone"):
            self.disturb()

        def merged():
            views = [node.status() for node in self.live]
            paid = 2 * sum(len(payer.calls) + 1 for payer in self.payers)
            return all(view and not view["merge"] and view["blocks"] > held + paid for view in views)

        self.wait_for(merged, "end of the merge")
        self.figures["merged_s"] = self.seconds()
        if self.payers:
            self.catch_up_while_paying()
        self.wait_for(lambda: rig.agreed(self.live), "agreement")
        self.figures["agree_s"] = self.seconds()
        ways = [sum(link.bytes[getattr(link, way)] for link in self.slow) for way in ("far", "near")]
        self.figures |= {"bytes_to_b": ways[0], "bytes_to_a": ways[1]}
        if self.case == "plain":
            self.near["b2"].up = True
            self.wait_for(lambda: rig.agreed([*self.live, self.nodes["b2"]]), "agreement of the third phone")
            self.figures |= {f"bytes_to_{name}": self.near[name].bytes[self.near[name].near] for name in ("b1", "b2")}
        print(json.dumps(self.figures), "(not checked yet)", file=sys.stderr, flush=True)
        self.check()

    def stay_idle(self):
        for seconds in (10, 60):
            time.sleep(seconds - self.seconds())
            self.figures[f"bytes_in_{seconds}_s"] = list(self.slow[0].bytes.values())
            rule.require(all(node.status()["peers"] == 1 and node.status()["caught_up"] for node in self.live), "no contact")

    def catch_up_while_paying(self):
        """The merge has really ended once payments made since the big bundle came are everywhere."""
        latest = [block for payer in self.payers for block, _ in payer.saved[-1:] if payer.node in self.live]
        self.wait_for(lambda: all(node.call(f"payments/{block}") for node in self.live for block in latest), "news")
        self.figures["caught_up_s"] = self.seconds()
        for payer in self.payers:
            payer.finish()
        self.figures["pay_to_saved"] = {payer.name: payer.figures() for payer in self.payers}
        slow = Counter(int(began - self.began) for payer in self.payers for began in payer.slow_at)
        self.figures["over_1_s_by_second"] = dict(sorted(slow.items()))

    def check(self):
        for node in self.live:
            node.stop()
        blocks = rule.read(self.nodes["b0"].export("dump"))
        rule.check(blocks)
        rule.require(all(block.verdict != "waiting" for block in blocks.values()), "a block's past is missing")
        other = self.nodes["a1" if "a1" in self.nodes else "a0"]
        rule.require(rule.read(other.export("dump")) == blocks, "the dumps differ")
        saved = (block for payer in self.payers for block, _ in payer.saved)
        rule.require(all(block in blocks for block in saved), "a saved payment is lost")


def main(args, forged):
    people, cheats = cast(args.trace)
    keys = people["a"] + people["b"]
    addresses = rig.forge(args.kestrel, args.trace, forged, keys, certified=keys)
    plain = None
    for case in args.cases:
        run = Run(args, case, forged, people, cheats, addresses)
        try:
            run.measure()
        finally:
            for node in run.nodes.values():
                node.kill()
        shutil.rmtree(run.folder)
        if case == "plain":
            plain = run.figures
        elif plain and case != "idle":
            # A stranger has none of what a0 had received, so only the way to b can be expected to resume.
            ways = ["bytes_to_b"] if case == "stranger" else ["bytes_to_a", "bytes_to_b"]
            ratios = (run.figures[way] / plain[way] for way in ways)
            run.figures["bytes_over_plain"] = round(max(ratios), 3)
        print(json.dumps(run.figures), flush=True)


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("kestrel")
    cli.add_argument("trace")
    cli.add_argument("cases", nargs="+", choices=CASES)
    cli.add_argument("--pay", type=float, default=0, help="payments a second on each phone")
    cli.add_argument("--rate", type=float, default=20_000, help="bytes a second each way, headers included")
    cli.add_argument("--loss", type=float, default=0.02)
    cli.add_argument("--limit", type=float, default=3600, help="give up on any step after this many seconds")
    with tempfile.TemporaryDirectory() as scratch:
        try:
            main(cli.parse_args(), Path(scratch) / "mesh")
        except rule.Wrong as wrong:
            sys.exit(f"wrong: {wrong}")
