"""The mesh of storm.py: its nodes and clients, how a fault strikes, and the record of them all."""
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter

import rig
import rule

PHONES = range(1, 8)  # the accounts that run on nodes; they sign nothing in the trace
PATIENCE_S = 300
GRANT = 10**9
STALLS = ("freeze", "pause", "cut")  # the faults that leave the process alive, so that another may strike meanwhile
LOSSES = ("wipe", "restore", "roll back", "rot")  # the faults that lose what was durable


def spawn(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def downloading(node):
    merge = (node.status() or {}).get("merge")
    return time.sleep(0.05) or merge and 0.2 < merge["bytes_held"] / merge["bytes_total"] < 0.9


def paying(node):
    return time.sleep(3) or (node.status() or {}).get("may_sign")


def slicing(node):
    """Part of a large bundle is in the log."""
    return (node.data / "admitting").exists()


def write_trace(path, rng, accounts, payments, cheats, more):
    """Two valleys trade apart. Each cheat pays a phone in both, and then trades in both."""
    rows = [(0, "all", 0, who, GRANT, 1) for who in range(1, accounts)] + [row for row in more if row[1] == "all"]
    for parity, (side, count) in enumerate(payments.items()):
        rows += [(1, side, cheat, 1 + 2 * parity + cheat % 2, 500, 0) for cheat in cheats]
        people = [*cheats, *range(20 + parity, accounts, 2)]
        rows += [(2 + n, side, *rng.sample(people, 2), rng.randint(1, 9999), 1) for n in range(count)]
    rows += [row for row in more if row[1] != "all"]
    path.write_text("time,side,payer,payee,amount,received\n" + "".join(",".join(map(str, row)) + "\n" for row in rows))


class Storm:
    """A mesh, its clients, its faults, and the record of them all."""

    running = []

    def __init__(self, args, folder, accounts, payments, more=(), phones=PHONES):
        """`more` has further rows for the trace. A folder that has a record is gone on with, as after a power cut."""
        self.args, self.folder, self.forged, self.rng = args, folder, folder / "net", random.Random(args.seed)
        self.cheats = range(8, 20)
        self.phones, self.disks, history = phones, args.disks or folder, folder / "history.jsonl"
        self.record = [json.loads(line) for line in open(history)] if history.exists() else []
        if not self.record:
            write_trace(folder / "trace.csv", self.rng, accounts, payments, self.cheats, more)
            rig.forge(args.kestrel, folder / "trace.csv", self.forged, [0, *phones, *self.cheats[:1]])
        self.addresses, self.history = rig.addresses(self.forged), os.open(history, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        self.nodes, self.ids, self.orders = {}, [], []
        self.struck = Counter(f"{line['event']} {line['moment']}" for line in self.record if "moment" in line)
        self.calm, self.amounts, self.threads = threading.Event(), itertools.count(1000 + len(self.record)), []
        self.ledger = self.add("ledger", "ledger", "ledger", role="ledger")
        self.running.append(self)

    def end(self):
        self.calm.set()
        views = {name: node.process and node.status() for name, node in self.nodes.items()}
        for node in self.nodes.values():
            node.start = lambda: None  # a fault that is under way must not bring it back
            node.kill()
        (self.folder / "last-status.json").write_text(json.dumps(views, indent=1))

    def add(self, name, side, key, *flags, role="node"):
        data = self.disks / name
        if side and not self.record:
            shutil.copytree(self.forged / side, data)
        node = self.nodes[name] = rig.Node(self.args.kestrel, self.forged, data, key, role)
        node.flags += flags
        node.name, node.address, node.disk, node.links, node.busy = name, self.addresses.get(key), 0, [], False
        node.side, node.backups, node.is_taken = side, [self.forged / side] if side else [], False
        return node

    def link(self, node, to, up=True, rate=1_000_000, delay_s=0.005, loss=0.0):
        link = rig.Link(to, rate, delay_s, loss, self.rng.random())
        link.up = up
        node.flags += ["--ledger" if to.role == "ledger" else "--peer", link.address]
        node.links.append(link)
        to.links.append(link)
        return link

    def note(self, event, node, **fields):
        line = {"t": time.monotonic(), "event": event, "node": node.name, "disk": node.disk} | fields
        self.record.append(line)
        os.write(self.history, json.dumps(line).encode() + b"\n")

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
            self.note("order", payer, order=order, payee=payee.name)
            for _ in range(20):
                told = self.ask(payer, "pay", order=order, disk=disk) or told
                if told and told["saved"] or self.calm.wait(0.3):
                    break
            if told:
                self.ids.append((told["id"], payer, payee))
                self.orders.append((payer, order, disk))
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

    def repeat(self):
        """A key is for ever."""
        while not self.calm.wait(0.3):
            if self.orders:
                payer, order, disk = random.choice(self.orders)
                self.ask(payer, "pay", order=order, disk=disk)

    def load(self, payers):
        owners = {node.address: node for node in payers if not self.is_twin(node)}
        self.before = {side: rule.read(self.run("dump", "--data", self.forged / side).splitlines()) for side in "ab"}
        sends = [block for blocks in self.before.values() for block in blocks.values() if block.kind == "send"]
        self.old = [(block.id, owners.get(block.to)) for block in sends if block.to in owners or random.random() < 200 / len(sends)]
        self.threads += [spawn(self.question, self.old) for _ in range(2)] + [spawn(self.repeat)]
        for payer in payers * 2:
            self.threads.append(spawn(self.pay, payer, [node for node in owners.values() if node is not payer]))

    def is_twin(self, node):
        """Whether it is one of two phones that run a cheat's key."""
        return node.address in [self.addresses[who] for who in self.cheats]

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
                if fault not in STALLS:
                    node.is_taken = False

        self.threads.append(spawn(work))
        return self.threads[-1]

    def take_turn(self, node, fault, lock=threading.Lock()):
        """While a phone that lost its disk has yet to recall its chain, its neighbours must stay in reach."""
        with lock:
            others = [other for other in self.nodes.values() if other is not node]
            if node.is_taken or any(other.disk and not other.recalled for other in others):
                return False
            if fault in LOSSES and any(other.busy for other in others):
                return False
            node.busy, node.recalled = True, fault not in LOSSES and getattr(node, "recalled", True)
            node.is_taken = True
            return True

    def strike(self, node, fault):
        is_alive, node.is_taken = node.process.poll() is None, fault not in STALLS
        rule.require(is_alive, f"{node.name} died by itself")
        if fault == "freeze":
            return node.process.send_signal(signal.SIGSTOP)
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
        self.note_down(node)
        if fault == "kill":
            backup = self.folder / f"backup-{node.name}-{len(node.backups)}"
            node.backups.append(shutil.copytree(node.data, backup, ignore=shutil.ignore_patterns("api-token")))
        elif fault == "rot":
            (node.data / "api-token").unlink()
            self.flip_a_bit(node)
        else:
            shutil.rmtree(node.data)
        node.disk += fault != "kill"
        if fault == "roll back":
            shutil.copytree(self.rng.choice(node.backups), node.data)
        if fault == "restore":
            key, peer = node.flags[3], node.flags[node.flags.index("--peer") + 1]
            phrase = self.run("key", "phrase", "--key", key)
            key.unlink()
            self.run("key", "restore", "--key", key, *node.flags[:2], "--peer", peer, text=phrase)
        self.start(node)
        if fault != "kill":
            spawn(self.await_recall, node, node.disk)

    def flip_a_bit(self, node):
        path = self.rng.choice(sorted(path for path in node.data.iterdir() if path.is_file() and path.stat().st_size))
        text = bytearray(path.read_bytes())
        text[at := self.rng.randrange(len(text))] ^= 1 << self.rng.randrange(8)
        path.write_bytes(text)
        self.note("flipped", node, file=path.name, at=at)

    def note_down(self, node, **fields):
        """Keep a dump of the disk that a crash left, before any peer can mend it."""
        if node.books:
            return self.note("down", node)
        file = f"crash-{node.name}-{len(self.record)}.csv"
        dump = subprocess.run([self.args.kestrel, "dump", "--data", node.data], capture_output=True, text=True)
        # A new phone may have synced nothing yet. That is judged as an empty disk.
        rule.require(not dump.returncode or "holds no log" in dump.stderr, f"no dump of {node.name}: {dump.stderr}")
        (self.folder / file).write_text(dump.stdout)
        self.note("down", node, file=file, **fields)

    def await_recall(self, node, disk):
        is_ready = lambda view: view.get("may_sign") or view.get("settlement") == "signing"
        while node.disk == disk and not is_ready(node.status() or {}):
            time.sleep(0.2)
        node.recalled = node.disk == disk

    def settle(self, patience_s=PATIENCE_S):
        """Stop the load, heal, wait until all is final everywhere, and ask the last questions."""
        self.calm.set()
        for thread in self.threads:
            thread.join()
        for link in (link for node in self.nodes.values() for link in node.links):
            link.up = True
        # A cheat's budget may hold its last blocks back on its own phone.
        held_back = {block for block, payer, _ in self.ids if self.is_twin(payer)}

        def views():
            rule.require(all(node.process.poll() is None for node in self.nodes.values()), "a node died by itself")
            held_back.difference_update([block for block in held_back if self.ledger.call(f"payments/{block}")])
            views = [node.status() for node in self.nodes.values()]
            ready = not held_back and all(view and not view["provisional"] and (view["may_sign"] or view["settlement"]) for view in views)
            # A digest leaves out the losers that are final, and those may still be on their way.
            is_level = ready and len({view["blocks"] for view in views}) == 1
            return is_level and len({view["digest"] for view in views}) == 1 and views

        def settled():
            first = views()
            return first and not time.sleep(4) and (last := views()) and last[0]["digest"] == first[0]["digest"] and last

        self.views = dict(zip(self.nodes, rig.wait_for(settled, patience_s, "agreement on a settled state")))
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
