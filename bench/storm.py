#!/usr/bin/env python3
"""Aim faults at the delicate moments of real processes while people pay, and judge what the clients were told.

    storm.py KESTREL CASE [--seed N] [--sabotage]

merge   two valleys meet; phones are killed, paused or cut off while a large bundle arrives and is admitted
wipe    the same, and one end of the slow link loses its disk in the middle
prune   phones with a tiny budget are killed while they prune and adopt snapshots; then a cut-off valley returns
strays  the same, and that valley holds the losing side of double spends
mixed   as strays, but the valley's phones have no budget, and meet a gateway in the end
whole   as strays, but no phone has a budget, which is the default. Nothing may be dropped
grants  `kestrel grants` and the agency's node are killed, its disk is rolled back and wiped, and it is run again

Only one phone of a run ever loses its disk, with its neighbours in reach, so every promise binds. Half the time it
loses its key too, and is restored from its phrase. --sabotage goes beyond that, and must be reported as a breach.
Prints one line of JSON. Exits 1 on a breach, keeping the record and the disks, and 2 if a fault found no moment to strike.
"""
import argparse
import csv
import http.client
import itertools
import json
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

import rig
import rule

PHONES = range(1, 8)  # the accounts that run on nodes; they sign nothing in the trace
PATIENCE_S = 300


def spawn(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def write_trace(path, rng, accounts, payments, cheats):
    """Two valleys trade apart. Each cheat pays a phone in both, and then trades in both."""
    rows = [(0, "all", 0, who, 10**9, 1) for who in range(1, accounts)]
    for parity, (side, count) in enumerate(payments.items()):
        rows += [(1, side, cheat, 1 + 2 * parity + cheat % 2, 500, 0) for cheat in cheats]
        people = [*cheats, *range(20 + parity, accounts, 2)]
        rows += [(2 + n, side, *rng.sample(people, 2), rng.randint(1, 9999), 1) for n in range(count)]
    path.write_text("time,side,payer,payee,amount,received\n" + "".join(",".join(map(str, row)) + "\n" for row in rows))


class Storm:
    """A mesh, its clients, its faults, and the record of them all."""

    running = []

    def __init__(self, args, folder, accounts, payments):
        self.args, self.folder, self.forged, self.rng = args, folder, folder / "net", random.Random(args.seed)
        self.cheats = () if args.case == "prune" else range(8, 20)
        write_trace(folder / "trace.csv", self.rng, accounts, payments, self.cheats)
        self.addresses = rig.forge(args.kestrel, folder / "trace.csv", self.forged, [0, *PHONES])
        self.nodes, self.record, self.ids, self.struck = {}, [], [], Counter()
        self.calm, self.amounts, self.threads = threading.Event(), itertools.count(1000), []
        self.ledger = self.add("ledger", "ledger", "ledger", role="ledger")
        self.running.append(self)

    def end(self):
        self.calm.set()
        views = {name: node.process and node.status() for name, node in self.nodes.items()}
        for node in self.nodes.values():
            node.start = lambda: None  # a fault that is under way must not bring it back
            node.kill()
        (self.folder / "last-status.json").write_text(json.dumps(views, indent=1))
        (self.folder / "history.jsonl").write_text("".join(json.dumps(line) + "\n" for line in list(self.record)))

    def add(self, name, side, key, *flags, role="node"):
        data = shutil.copytree(self.forged / side, self.folder / name) if side else self.folder / name
        node = self.nodes[name] = rig.Node(self.args.kestrel, self.forged, data, key, role)
        node.flags += flags
        node.name, node.address, node.disk, node.links, node.busy = name, self.addresses.get(key), 0, [], False
        return node

    def link(self, node, to, up=True, rate=1_000_000, delay_s=0.005, loss=0.0):
        link = rig.Link(to, rate, delay_s, loss, self.rng.random())
        link.up = up
        node.flags += ["--ledger" if to is self.ledger else "--peer", link.address]
        node.links.append(link)
        to.links.append(link)
        return link

    def note(self, event, node, **fields):
        self.record.append({"t": time.monotonic(), "event": event, "node": node.name, "disk": node.disk} | fields)

    def run(self, *words, text=None):
        command = [self.args.kestrel, *map(str, words)]
        return subprocess.run(command, input=text, check=True, text=True, stdout=subprocess.PIPE).stdout

    def start(self, *nodes):
        for node in nodes:
            node.start()
        for node in nodes:
            rig.wait_for(node.status, PATIENCE_S, f"start of {node.name}")

    def ask(self, node, event, about="", order=None, disk=None):
        """One recorded call. The token is read first: it dies with the disk, so no call strays onto the next disk."""
        sent, status, told, disk = time.monotonic(), 0, None, node.disk if disk is None else disk
        connection = http.client.HTTPConnection(rig.HOST, node.api_port, timeout=10)
        try:
            headers = {"Authorization": "Bearer " + (node.data / "api-token").read_text().strip()}
            if disk != node.disk:
                return None
            if order:
                headers |= {"Content-Type": "application/json", "Idempotency-Key": str(order["amount"])}
                connection.request("POST", "/v1/payments", json.dumps(order), headers)
            else:
                connection.request("GET", f"/v1/{event}/{about}", headers=headers)
            answer = connection.getresponse()
            told, status = json.load(answer), answer.status
        except (OSError, ValueError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        self.note(event, node, disk=disk, sent=sent, about=about, order=order, status=status, told=told)
        return told if 200 <= status < 300 else None

    def pay(self, payer, payees):
        """No two payments have one amount, so the ledger shows which key each send came from."""
        while not self.calm.wait(random.expovariate(8)):
            payee, disk, told = random.choice(payees), payer.disk, None
            order = {"to": payee.address, "amount": next(self.amounts)}
            for _ in range(20):
                told = self.ask(payer, "pay", order=order, disk=disk) or told
                if told and told["saved"] or self.calm.wait(0.3):
                    break
            if told:
                self.ids.append((told["id"], payer, payee))
                self.ask(payee, "history", told["id"])

    def question(self, old):
        while not self.calm.wait(0.04):
            node = random.choice(list(self.nodes.values()))
            self.ask(node, "accounts", self.addresses[random.randrange(random.choice((20, len(self.addresses))))])
            block, payee = random.choice(old)
            self.ask(node, "payments", block)
            if payee:
                self.ask(payee, "history", block)
            if self.ids:
                block, payer, payee = random.choice(self.ids[-random.choice((20, 10**6)) :])
                self.ask(random.choice((node, payer)), "payments", block)
                self.ask(payee, "history", block)

    def load(self, payers):
        owners = {node.address: node for node in payers}
        self.before = {side: rule.read(self.run("dump", "--data", self.forged / side).splitlines()) for side in "ab"}
        sends = [block for blocks in self.before.values() for block in blocks.values() if block.kind == "send"]
        self.old = [(block.id, owners.get(block.to)) for block in sends if block.to in owners or random.random() < 200 / len(sends)]
        self.threads += [spawn(self.question, self.old) for _ in range(2)]
        for payer in payers * 2:
            self.threads.append(spawn(self.pay, payer, [node for node in payers if node is not payer]))

    def aim(self, node, plan):
        """Strike each (moment, fault) in turn, as soon as that moment is seen on this node."""

        def work():
            for moment, fault in plan:
                while not (moment(node) and self.take_turn(node, fault)):
                    if self.calm.wait(0.002):
                        return
                self.note(fault, node, moment=moment.__name__)
                self.struck[f"{fault} {moment.__name__}"] += 1
                try:
                    self.strike(node, fault)
                except (rule.Wrong, subprocess.CalledProcessError) as wrong:
                    self.note("trouble", node, what=str(wrong))
                node.busy = False

        self.threads.append(spawn(work))
        return self.threads[-1]

    def take_turn(self, node, fault, lock=threading.Lock()):
        """While a phone that lost its disk has yet to recall its chain, its neighbours must stay in reach."""
        with lock:
            others = [other for other in self.nodes.values() if other is not node]
            if any(other.disk and not other.recalled for other in others):
                return False
            if fault in ("wipe", "restore") and any(other.busy for other in others):
                return False
            node.busy, node.recalled = True, fault not in ("wipe", "restore") and getattr(node, "recalled", True)
            return True

    def strike(self, node, fault):
        rule.require(node.process.poll() is None, f"{node.name} died by itself")
        if fault == "pause":
            node.process.send_signal(signal.SIGSTOP)
            time.sleep(self.rng.uniform(1, 8))
            return node.process.send_signal(signal.SIGCONT)
        if fault == "cut":
            cut = [link for link in node.links if link.up]
            for up in (False, True):
                time.sleep(up * self.rng.uniform(1, 8))
                for link in cut:
                    link.up = up
            return None
        node.kill()
        if fault == "kill" and "--stamp-every" not in self.ledger.flags:
            file = self.folder / f"crash-{node.name}.csv"
            file.write_text(self.run("dump", "--data", node.data))
        if fault != "kill":
            shutil.rmtree(node.data)
            node.disk += 1
        if fault == "restore":
            key, peer = node.flags[3], node.flags[node.flags.index("--peer") + 1]
            phrase = self.run("key", "phrase", "--key", key)
            key.unlink()
            self.run("key", "restore", "--key", key, *node.flags[:2], "--peer", peer, text=phrase)
        self.start(node)
        if fault != "kill":
            spawn(self.await_recall, node, node.disk)

    def await_recall(self, node, disk):
        while node.disk == disk and not (node.status() or {}).get("may_sign"):
            time.sleep(0.2)
        node.recalled = node.disk == disk

    def settle(self):
        """Stop the load, heal, wait until all is final everywhere, and ask the last questions."""
        self.calm.set()
        for thread in self.threads:
            thread.join()
        for link in (link for node in self.nodes.values() for link in node.links):
            link.up = True

        def views():
            rule.require(all(node.process.poll() is None for node in self.nodes.values()), "a node died by itself")
            views = [node.status() for node in self.nodes.values()]
            ready = all(view and not view["provisional"] and (view["may_sign"] or view["settlement"]) for view in views)
            return ready and len({view["digest"] for view in views}) == 1 and views

        def settled():
            first = views()
            return first and not time.sleep(4) and (last := views()) and last[0]["digest"] == first[0]["digest"] and last

        self.views = dict(zip(self.nodes, rig.wait_for(settled, PATIENCE_S, "agreement on a settled state")))
        self.note("settled", self.ledger)
        for node in self.nodes.values():
            for who in range(min(60, len(self.addresses))):
                self.ask(node, "accounts", self.addresses[who])
            for block, *_ in getattr(self, "old", [])[:100] + self.ids[::10]:
                self.ask(node, "payments", block)
        for block, *_, payee in getattr(self, "old", []) + self.ids:
            if payee:
                self.ask(payee, "history", block)
        for node in self.nodes.values():
            node.stop()
            rule.require(node.process.returncode == 0, f"{node.name} did not stop cleanly")


def downloading(node):
    merge = (node.status() or {}).get("merge")
    return time.sleep(0.05) or merge and 0.2 < merge["bytes_held"] / merge["bytes_total"] < 0.9


def paying(node):
    return time.sleep(3) or (node.status() or {}).get("may_sign")


def pruning(node):
    return (node.data / "blocks.new").exists()


def pruned(node):
    return time.sleep(0.2) or (view := node.status()) and view["pruned"] and view["may_sign"]


def merge(args, folder):
    storm = Storm(args, folder, 1500, {"a": 30_000, "b": 30_000})
    a0, a1, b0, b1 = phones = [storm.add(name, name[0], key) for key, name in enumerate(("a0", "a1", "b0", "b1"), 1)]
    gateway = storm.add("gateway", "a", 5)
    storm.link(a0, a1), storm.link(b0, b1)
    ridge = storm.link(a0, b0, False, 20_000, 0.15, 0.02)
    storm.link(gateway, a1, False), storm.link(gateway, storm.ledger, False)
    storm.start(*storm.nodes.values())
    storm.load(phones)
    own, whole = len(storm.before["a"]), len(storm.before["a"] | storm.before["b"])

    def admitting(node):
        held = (node.status() or {}).get("blocks", 0)
        return time.sleep(0.005) or (10_000 < held < own - 1000 or own + 10_000 < held < whole - 1000)

    rig.wait_for(lambda: len(storm.ids) > 100, PATIENCE_S, "payments")
    if args.sabotage:
        storm.calm.set()
        for node in (b0, b1):
            node.kill()
        for node in (b0, b1):
            shutil.rmtree(node.data)
            shutil.copytree(storm.forged / "b", node.data)
            node.disk += 1
        storm.start(b0, b1)
    ridge.up, some = True, lambda: storm.rng.choice(("kill", "pause", "cut"))
    plans = {node: [(admitting, "kill"), (admitting, some())] for node in phones}
    if args.case == "wipe":
        victim, loss = storm.rng.choice((a0, b0)), storm.rng.choice(("wipe", "restore"))
        storm.aim(victim, [(storm.rng.choice((downloading, admitting)), loss), *plans.pop(victim)])
        rig.wait_for(lambda: victim.disk, PATIENCE_S, "moment to wipe")
    else:
        for node in (a0, b0):
            plans[node][:0] = [(downloading, fault) for fault in storm.rng.sample(("kill", some()), 2)]
    for node, plan in plans.items():
        storm.aim(node, plan)
    merged = lambda: all((node.status() or {}).get("blocks", 0) >= whole and not node.busy for node in phones)
    rig.wait_for(merged, PATIENCE_S, "end of the merge")
    storm.settle()
    return storm, ["kill admitting"]


def prune(args, folder):
    storm = Storm(args, folder, 100, {"a": 3000, "b": 500})
    storm.ledger.flags += ["--stamp-every", "200"]
    tiny = () if args.case == "whole" else ("--storage-budget", "300000")
    gateway, full = storm.add("gateway", "a", 5), storm.add("full", "a", 6)
    p0, p1, p2 = storm.add("p0", "a", 1, *tiny), storm.add("p1", "a", 2, *tiny), storm.add("p2", None, 7, *tiny)
    budgets = ((), ()) if args.case in ("mixed", "whole") else (tiny, ("--storage-budget", "1250000000"))
    b0, b1 = storm.add("b0", "b", 3, *budgets[0]), storm.add("b1", "b", 4, *budgets[1])
    if args.case == "mixed":
        storm.link(b1, gateway, up=False)
    for node, to in ((gateway, storm.ledger), (p0, gateway), (p1, p0), (p2, full), (p2, p1), (b0, b1)):
        storm.link(node, to)
    storm.link(full, p0)
    ridge = storm.link(b0, p1, False, 20_000, 0.15, 0.02)
    storm.start(*storm.nodes.values())
    storm.load([gateway, full, p0, p1, p2, b0, b1])
    if args.case == "whole":
        time.sleep(25)
        ridge.up = True
        storm.aim(p2, [(paying, "restore"), (paying, "kill")]).join(PATIENCE_S)
        storm.settle()
        return storm, []
    for node in (p0, p1, b0, b1):
        storm.aim(node, [(pruning, storm.rng.choice(("kill", "kill", "pause", "cut"))) for _ in range(3)])
    lost = storm.aim(p2, [(pruned, "wipe"), (pruning, "kill"), (pruned, "restore"), (pruning, "kill")])
    rig.wait_for(lambda: pruned(p1), PATIENCE_S, "pruning")
    time.sleep(10)
    ridge.up = True
    lost.join(50)
    time.sleep(15)
    storm.settle()
    return storm, ["kill pruning", "wipe pruned"]


def grants(args, folder):
    storm = Storm(args, folder, 6000, {})
    agency, gateway = storm.add("agency", "all", 0), storm.add("gateway", "all", 1)
    storm.link(gateway, storm.ledger), storm.link(agency, gateway)
    storm.start(*storm.nodes.values())
    rows, ready = [(storm.addresses[who], who) for who in range(20, 6000)], lambda: (agency.status() or {}).get("may_sign")
    faults = storm.rng.sample(["kill command", "kill node", "kill node", "roll back"], 4) + ["wipe"]
    shutil.copytree(storm.forged / "all", folder / "backup")
    for turn, fault in enumerate([*faults, None, None]):
        rig.wait_for(ready, PATIENCE_S, "wallet that may sign")
        if not turn:
            storm.run("mint", sum(cents for _, cents in rows) * 3, "--name", "appeal", "--data", agency.data)
        # The file grows, so each fault finds unpaid rows, and its order changes.
        listed = storm.rng.sample(part := rows[: 1000 * (turn + 1)], len(part))
        (folder / "may.csv").write_text("address,cents\n" + "".join("%s,%d\n" % row for row in listed))
        words = ["grants", folder / "may.csv", "--programme", "May", "--pay", "--skip-faults", "--data", agency.data]
        words += ["--even-if-doubtful"] * args.sabotage
        held, log = agency.status()["blocks"], open(folder / "grants.log", "a")
        command = subprocess.Popen([args.kestrel, *words], stdout=log, stderr=log)
        while fault and command.poll() is None and (agency.status() or {}).get("blocks", 0) < held + 100:
            time.sleep(0.002)
        if fault:
            storm.note(fault, agency)
            storm.struck[fault] += command.poll() is None
            (command if fault == "kill command" else agency).kill()
        if fault in ("roll back", "wipe"):
            shutil.rmtree(agency.data)
            agency.disk += 1
            if fault == "roll back":
                shutil.copytree(folder / "backup", agency.data)
        storm.note("grants", agency, exit=command.wait(PATIENCE_S))
        if agency.process.poll() is not None:
            storm.start(agency)
    storm.settle()
    sends = (block for block in rule.read(storm.ledger.export("dump")).values() if block.kind == "send")
    paid = Counter((block.to, block.amount) for block in sends)
    for row in rows:
        if paid[row] != 1:
            storm.note("trouble", agency, what=f"grant {row} was paid {paid[row]} times")
    return storm, ["kill node"]


CASES = {"merge": merge, "wipe": merge, "prune": prune, "strays": prune, "mixed": prune, "whole": prune, "grants": grants}


def judge_disks(storm, blocks, cheats):
    """Promises 2 to 4 on what stopped nodes hold. A pruned phone may lack blocks, but not differ on one."""
    for name, node in storm.nodes.items():
        held = rule.read(node.export("dump"))
        if storm.views[name]["pruned"] and "--storage-budget" not in node.flags:
            yield f"{name} pruned, though it has no budget"
        if not storm.views[name]["pruned"] and held != blocks:
            yield f"2: the dump of {name} is not the ledger's"
        for block in (block for block in held.values() if block.id in blocks):
            if (block.verdict, block.final) != (blocks[block.id].verdict, blocks[block.id].final):
                yield f"2: {name} differs from the ledger | {block}"
    for file in storm.folder.glob("crash-*.csv"):
        rule.check(rule.read(open(file)))
    kind = lambda who: "a cheat's" if who in cheats else "an honest"
    for before in getattr(storm, "before", {}).values():
        yield from (f"3: {kind(before[id].account)} block never reached the ledger | {id}" for id in before.keys() - blocks.keys())


def judge_record(record, blocks, postings, owners, cheats, pruners):
    """Hold each answer against the ledger's last dump and postings."""
    balances, finals, keys, kept = Counter(), defaultdict(lambda: {0}), {}, {}
    for _, rows in itertools.groupby(csv.DictReader(postings), lambda row: row["checkpoint"]):
        rows = list(rows)
        for row in rows:
            balances[row["account"]] += int(row["change"])
        for row in rows:
            finals[row["account"]].add(balances[row["account"]])
    places = Counter((block.account, block.seq) for block in blocks.values())
    yield from (f"an honest account forked | {who}.{seq}" for (who, seq), count in places.items() if count > 1 and who not in cheats)
    sends = Counter(block.amount for block in blocks.values() if block.kind == "send" and block.account in owners)
    ordered = {line["order"]["amount"] for line in record if line["event"] == "pay"}
    yield from (f"one key signed {count} sends | {key}" for key, count in sends.items() if count > (key in ordered))
    claimed = {block.source for block in blocks.values() if block.verdict == "applied"}
    due = (block for block in blocks.values() if block.to in owners and block.verdict == "applied")
    yield from (f"never claimed | {block.id}" for block in due if block.id not in claimed)
    settled, reached_ledger = False, {}
    for line in sorted(record, key=lambda line: line["t"]):
        event, status, told, disk = line["event"], line.get("status"), line.get("told"), (line["node"], line["disk"])
        settled |= event == "settled"
        wrong = []
        if event == "trouble" or status not in (None, 0, 200, 201, 202, 401, 404, 503):
            wrong += ["trouble, or a good request refused"]
        elif status == 404 and event == "accounts":
            # A new ledger knows only the accounts that gateways have brought to it, but those it must never deny.
            is_news = line["node"] == "ledger" and reached_ledger.get(line["about"], 1e99) >= line["sent"]
            wrong += ["an enrolled account was denied"] * (settled or not is_news)
        elif status == 404:
            wrong += ["1: a saved payment has left this disk"] * (kept.get((disk, line["about"]), 1e99) < line["sent"])
            wrong += ["3: a settled payment is unknown"] * (settled and event == "payments" and line["about"] in blocks)
        elif status == 200 and event == "accounts":
            if line["node"] == "ledger" or told["final_balance"]:
                reached_ledger.setdefault(line["about"], line["t"])
            wrong += ["5: no checkpoint left that balance"] * (told["final_balance"] not in finals[line["about"]])
            wrong += ["an honest account is called forked"] * (told["forked"] and line["about"] not in cheats)
            right = told["balance"] == told["final_balance"] == balances[line["about"]]
            wrong += ["2: not the ledger's balance"] * (settled and not right)
        elif status in (200, 201, 202):
            block, verdict, advice = blocks.get(told["id"]), told["verdict"], told.get("advice")
            whose = "a cheat's" if told["id"].partition(".")[0] in cheats else "an honest"
            final = told["final"] if "final" in told else not told["can_flip"]
            if told.get("saved") or advice == "accept":
                wrong += [f"1: {whose} payment was saved, and is not in the ledger"] * (not block)
                kept.setdefault((disk, told["id"]), line["t"])
            if event == "pay":
                wrong += ["201 must mean saved"] * ((status == 201) != told["saved"])
                wrong += ["one key, two ids"] * (keys.setdefault(line["order"]["amount"], told["id"]) != told["id"])
                wrong += ["not what was ordered"] * bool(block and {"to": block.to, "amount": block.amount} != line["order"])
            if verdict == "pruned":
                wrong += ["pruned on a full node"] * (line["node"] not in pruners)
                wrong += ["her own payment was pruned"] * ((disk, told["id"]) in kept)
            else:
                stands = final and block and block.verdict == verdict
                wrong += [f"5: the last word on {whose} payment is not the ledger's"] * ((final or settled) and not stands)
                honest = told["id"].partition(".")[0] in owners
                wrong += ["3: an honest, funded payment was rejected"] * (honest and verdict not in ("applied", "waiting"))
            if event == "history":
                wrong += ["not what was paid"] * bool(block and (told["with"], told["amount"]) != (block.account, block.amount))
                wrong += ["refuse must mean rejected"] * ((advice == "refuse") != (verdict in ("lost", "unfunded")))
                safe = verdict == "applied" and (final or told["saved"] and not told["payer_forked"])
                wrong += ["hand it over, though it is not safe"] * (advice == "accept" and not safe)
        elif settled and status is not None:
            wrong += ["no answer on a healed mesh"]
        yield from (f"{what} | {json.dumps(line)}" for what in wrong)


def doctored(record):
    """Records with one false answer each. The judge must object to every one."""
    lies = [("pay", "id", "kes1.1.00"), ("payments", "verdict", "lost"), ("accounts", "final_balance", 7)]
    lies += [("accounts", "balance", 7), ("history", "advice", "refuse"), ("history", "amount", 7)]
    for event, field, value in lies:
        fit = (line for line in reversed(record) if line["event"] == event and line["status"] in (200, 201))
        if line := next((line for line in fit if line["told"].get("verdict") in (None, "applied")), None):
            yield field, [*record, line | {"told": line["told"] | {field: value}}]
    known = (line for line in record if (line["event"], line["node"], line.get("status")) == ("accounts", "ledger", 200))
    if line := next(known, None):
        yield "404", [*record, line | {"sent": line["t"] + 1e-6, "t": line["t"] + 2e-6, "status": 404}]


def main(args, folder):
    storm, needed = CASES[args.case](args, folder)
    blocks, postings = rule.read(storm.ledger.export("dump")), list(storm.ledger.export("postings"))
    rule.check_postings(blocks, rule.check(blocks), postings)
    owners, cheats = ({storm.addresses[who] for who in group} for group in (PHONES, storm.cheats))
    owners &= {node.address for node in storm.nodes.values()}
    facts = (blocks, postings, owners, cheats, {name for name, view in storm.views.items() if view["pruned"]})
    breaches = [*judge_record(storm.record, *facts), *judge_disks(storm, blocks, cheats)]
    for lie, record in doctored(storm.record) if not breaches else ():
        rule.require(any(judge_record(record, *facts)), f"the judge believed a false {lie}")
    told = [line["told"] for line in storm.record if line.get("status") in (200, 201)]
    saved = {line["told"]["id"] for line in storm.record if line.get("status") == 201}
    figures = {"case": args.case, "seed": args.seed, "calls": len(storm.record), "saved": len(saved), "struck": storm.struck}
    figures |= {field: Counter(answer[field] for answer in told if answer.get(field)) for field in ("verdict", "advice")}
    print(json.dumps(figures | {"breaches": len(breaches)}))
    kinds = defaultdict(list)
    for breach in breaches:
        kinds[breach.partition(" | ")[0]].append(breach)
    rule.require(not breaches, "\n".join(f"{len(kind)} like {kind[0]}" for kind in kinds.values()))
    return 0 if all(storm.struck[fault] for fault in needed) else 2


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("kestrel", type=lambda path: Path(path).resolve())
    cli.add_argument("case", choices=CASES)
    cli.add_argument("--seed", type=int, default=random.randrange(2**32))
    cli.add_argument("--sabotage", action="store_true", help="merge: lose both copies; grants: pay doubtful rows")
    arguments, scratch = cli.parse_args(), Path(tempfile.mkdtemp(prefix="kestrel-storm."))
    try:
        code = main(arguments, scratch)
    except rule.Wrong as wrong:
        sys.exit(f"wrong: {wrong}\n(seed {arguments.seed}; the record and the disks are in {scratch})")
    finally:
        for storm in Storm.running:
            storm.end()
    shutil.rmtree(scratch)
    sys.exit(code)
