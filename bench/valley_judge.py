#!/usr/bin/env python3
"""Prints the figures of a run of valley.py, and holds its record to the promises of ../docs/promise-list.md.

    valley_judge.py NET RECORDS

"The end" is the surviving ledger's dump. Exits 1 if a promise is broken. valley_doctored.py shows that it can.
"""

import bisect
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import repayments
import rule
from catchment_mesh import FUNDS, Json
from valley_plan import CUT_OFF, LOSES_POWER, Order
from valley_record import Figures, Record

# A promise's number, what is wrong, and the evidence. Number 0 says that the run itself was not the planned one.
Breach = tuple[int, str, object]
REJECTED = ("lost", "unfunded", "bad-source")
CLOCKS_DIFFER_S, RESUMES_S, SETTLES_S = 0.1, 30, 300


def is_final(told: Json) -> bool:
    return told["final"] if "final" in told else not told["can_flip"]


class Judge:
    def __init__(self, record: Record) -> None:
        self.record, self.events, self.end = record, record.events, record.end
        self.plan, self.addresses = record.plan, record.addresses
        self.sightings = [call for call in record.answers("order", "entry") if call["told"]]
        self.cheats = {self.addresses[account] for account in self.plan.cheaters}
        self.balances: Counter[str] = Counter()
        self.sends: dict[str, list[rule.Block]] = defaultdict(list)
        for block in self.end.values():
            self.balances[block.account] += rule.change(block, block)
            if block.kind == "send":
                self.sends[block.account].append(block)
                self.sends[block.to].append(block)

    def breaches(self) -> list[Breach]:
        checks = [self.completeness, self.orders, self.verdicts, self.memory, self.advice, self.money, self.finality]
        checks += [self.tills, self.in_time]
        checks += [self.last_blocks, self.last_answers, self.last_disks, self.disks_after_cut, self.processes]
        return [breach for check in checks for breach in check()]

    def terms(self, order: Order) -> repayments.Terms:
        return self.addresses[order.payer.account], self.addresses[order.payee.account], order.amount

    def completeness(self) -> Iterator[Breach]:
        plan, phones = self.plan, len(self.plan.residents) + len(self.plan.double_spends)
        wanted = {"disk-after-cut": plan.phones, "rule": 1, "ledger-disk": 1}
        wanted |= Counter("restarted" if boot["t"] > 0 else "joined" for boot in self.events["boot"])
        wanted |= dict.fromkeys(("last-status", "last-account", "last-history"), phones)
        for kind, count in (wanted | {"last-disk": phones + len(plan.replayed)}).items():
            if len(self.events[kind]) != count:
                yield 0, "the record is incomplete", f"{len(self.events[kind])} of {count} {kind}"
        if not self.record.ledger_lost:
            yield 0, "the record is incomplete", "no ledger was lost while people paid"

    def orders(self) -> Iterator[Breach]:
        ids, saved = defaultdict(set), set()
        for call in self.events["order"]:
            if call["status"] in (409, 422):
                yield 32, "a good order was refused", call
            if call["status"] in (201, 202) and call["told"]["saved"] != (call["status"] == 201):
                yield 33, "201 does not mean saved", call
            if call["told"].get("saved"):
                saved.add(call["order"])
        for call in self.sightings:
            ids[call["order"]].add(call["told"]["id"])
        yield from ((27, "one key has two blocks", its) for its in ids.values() if len(its) > 1)
        yield from ((22, "an order was never saved", self.plan.orders[key]) for key in self.plan.orders.keys() - saved)

    def verdicts(self) -> Iterator[Breach]:
        for call in self.sightings:
            told, block = call["told"], self.end.get(call["told"]["id"])
            if not block:
                yield 2 if told["saved"] else 6, "a payment is not in the end", call
                continue
            if (block.account, block.to, block.amount) != self.terms(self.plan.orders[call["order"]]):
                yield 46, "a payment is not the one that was ordered", call
            if is_final(told) and (told["verdict"], told["moved"], 1) != (block.verdict, block.moved, block.final):
                yield 9, "a final answer is not the end's", call
            if block.account not in self.cheats and {told["verdict"], told["shown"]}.intersection(REJECTED):
                yield 23, "a covered, honest payment was shown as rejected", call
            if told["shown"] != told["verdict"] and (told["verdict"] != "waiting" or is_final(told)):
                yield 160, "a confirmation hides a verdict", call

    def memory(self) -> Iterator[Breach]:
        """A phone takes nothing back, whether or not its power is cut."""
        since: dict[tuple[str, int, int], float] = {}
        for call in self.record.answers("order", "entry"):
            told, is_honest = call["told"], self.plan.orders[call["order"]].payer.account not in self.plan.cheaters
            states = {
                (6, "listed"): told,
                (19, "saved"): told and told["saved"],
                (24, "decided"): told and is_honest and told["verdict"] != "waiting",
                (18, "final"): told and is_final(told),
            }
            for (promise, name), is_so in states.items():
                key = (call["order"], call["account"], promise)
                if is_so:
                    since.setdefault(key, call["t"])
                elif since.get(key, rule.NEVER) < call["sent"]:
                    yield promise, f"a payment is no longer {name}", call

    def advice(self) -> Iterator[Breach]:
        for call in (call for call in self.sightings if call["told"].get("direction") == "in"):
            told = call["told"]
            is_safe = is_final(told) or told["saved"] and told["origin"] == "clean" and not told["payer_forked"]
            is_checked = told["check"] in (None, "passed", "unchecked")
            if told["advice"] == "accept" and not (told["shown"] == "applied" and is_safe and is_checked):
                yield 44, "hand it over, though it is not safe", call
            if (told["advice"] == "refuse") != (told["shown"] in REJECTED):
                yield 45, "the advice does not fit the verdict", call
            if told["with"] not in self.cheats and (told["payer_forked"] or told["payer_standing"] != "good"):
                yield 111, "an honest payer is flagged", call

    def tills(self) -> Iterator[Breach]:
        """Every sale is honest and covered."""
        payments = {call["order"]: call["told"]["id"] for call in self.sightings}
        ordered = {call["order"]: call["sent"] for call in reversed(self.events["order"])}
        for call in self.events["till"]:
            block = self.end.get(payments.get(call["order"], ""))
            is_paid = block and block.verdict == "applied" and ordered.get(call["order"], rule.NEVER) <= call["t"]
            if call["told"]["advice"] == "accept" and not is_paid:
                yield 131, "a till accepted a sale that was not paid", call
            if call["told"]["advice"] == "refuse":
                yield 45, "a till refused an honest sale", call

    def in_time(self) -> Iterator[Breach]:
        figures = Figures(self.record)
        for order in self.plan.orders.values():
            if figures.final_at(order) > self.record.last_fault + SETTLES_S:
                yield 11, "a payment was not final on both phones in time", order

    def money(self) -> Iterator[Breach]:
        """An honest owner's balance counts her saved payments, and nothing that nobody has yet ordered."""
        orders, saved = defaultdict(list), Figures(self.record).saved
        for order in self.plan.orders.values():
            orders[order.payer.account, "out"].append(order)
            orders[order.payee.account, "in"].append(order)
        for call in self.record.answers("money"):
            told, account = call["told"], call["account"]
            if min(told.values()) < 0:
                yield 5, "a negative amount", call
            if told["final"] + told["provisional"] != told["shown"]:
                yield 48, "the parts of a balance do not add up", call
            least = FUNDS - sum(it.amount for it in orders[account, "out"] if it.due < call["t"] + CLOCKS_DIFFER_S)
            most = FUNDS - sum(it.amount for it in orders[account, "out"] if saved[it.key, account] < call["sent"])
            most += sum(it.amount for it in orders[account, "in"] if it.due < call["t"] + CLOCKS_DIFFER_S)
            if account not in self.plan.cheaters and not least <= told["shown"] <= most:
                yield 34, "a balance that the account never had", (least, most, call)

    def finality(self) -> Iterator[Breach]:
        seen = [[it for it in self.events["checkpoint"] if it["ledger"] == ledger] for ledger in (0, 1)]
        for numbers in ([it["number"] for it in its] for its in seen):
            if numbers != sorted(numbers):
                yield 8, "a ledger's checkpoint went back", None
        for call in (call for call in self.sightings if is_final(call["told"]) and call["told"]["id"] in self.end):
            order, block = self.plan.orders[call["order"]], self.end[call["told"]["id"]]
            if order.payer.catchment in CUT_OFF and self.plan.cut < order.due and call["t"] < self.plan.heal:
                yield 10, "final while cut off", call
            places = [bisect.bisect(its, call["t"] + CLOCKS_DIFFER_S, key=lambda it: it["sent"]) for its in seen]
            later = [its[place]["number"] for its, place in zip(seen, places, strict=True) if place < len(its)]
            was_both_seen = len(later) == len(seen) or call["t"] > (self.record.ledger_lost or (0, 0))[1]
            if later and was_both_seen and block.anchored > max(later):
                yield 10, "final before the ledger had anchored it", call
        lost, resumed = self.record.ledger_lost or (0, 0)
        if resumed - lost > RESUMES_S:
            yield 62, "settlement did not resume in time", (lost, resumed)

    def last_blocks(self) -> Iterator[Breach]:
        end, ordered = self.end, Counter(map(self.terms, self.plan.orders.values()))
        yield from ((7, "the ledger's dump or postings", it["wrong"]) for it in self.events["rule"] if it["wrong"])
        sends = [it for it in end.values() if it.kind == "send" and it.account != self.addresses[0]]
        signed = Counter((it.account, it.to, it.amount) for it in sends if it.id not in self.record.repayments)
        yield from ((30, "a send that nobody ordered", terms) for terms in signed - ordered)
        places = Counter(rule.place(id) for id in end)
        claims = Counter(it.source for it in end.values() if it.verdict != "lost")
        for block in end.values():
            if not block.final:
                yield 11, "a block is not final in the end", block
            is_twice = places[rule.place(block.id)] > 1 or block.source and claims[block.source] > 1
            if is_twice and block.account not in self.cheats:
                yield 15, "an honest account has forked or claimed twice", block
        for send in sends:
            if send.account not in self.cheats and send.verdict != "applied":
                yield 2, "an honest payment does not count", send
            if send.moved and not claims[send.id]:
                yield 38, "money was never claimed", send
        for cheat in self.cheats:
            rivals = sorted(it.verdict for it in self.sends[cheat] if (it.account, it.seq) == (cheat, 2))
            if rivals != ["applied", "lost"]:
                yield 71, "a double spend has not one winner and one loser", self.sends[cheat]
        yield from ((110, "repaid too much", it) for it in repayments.paid_twice(end, self.record.repayments, ordered))
        keys = {call["told"]["id"]: call["order"] for call in self.sightings}
        unpaid = repayments.never_repaid(end, self.record.repayments, self.cheats, keys)
        yield from ((110, "never repaid", it) for it in unpaid)

    def last_answers(self) -> Iterator[Breach]:
        for kind in ("last-status", "last-account", "last-history"):
            yield from ((11, "no answer in the end", call) for call in self.events[kind] if call["status"] != 200)
        statuses = self.record.answers("status", "last-status")
        digest = [call["told"]["digest"] for call in statuses if call["account"] == "ledger"][-1]
        for call in statuses:
            if call["told"]["equivocation"] or call["told"]["false_state_root"]:
                yield 59, "an alarm", call
        for call in self.record.answers("last-status"):
            if call["told"]["provisional"] or not call["told"]["may_sign"]:
                yield 11, "a phone has not settled", call
            if not call["told"]["light"] and call["told"]["digest"] != digest:
                yield 3, "a full node's digest is not the ledger's", call
        for call in self.record.answers("last-account"):
            told, address = call["told"], self.addresses[call["account"]]
            if {told["balance"], told["shown"], told["final_balance"]} != {self.balances[address]}:
                yield 35, "a last balance is not the ledger's", (self.balances[address], call)
            if told["forked"] != (address in self.cheats):
                yield 37, "forked is wrong", call
            is_broke = address in self.cheats and not self.balances[address]
            if told["standing"] == "good" and is_broke or told["standing"] != "good" and address not in self.cheats:
                yield 111, "a wrong standing", call
        for call in self.record.answers("last-history"):
            listed = Counter((it["id"], it["verdict"], it["moved"], is_final(it)) for it in call["told"]["payments"])
            ended = Counter((it.id, it.verdict, it.moved, True) for it in self.sends[self.addresses[call["account"]]])
            # Every wallet began on an empty disk, and so may lack the grant.
            lacking = [it for it in ended - listed if not it[0].startswith(self.addresses[0])]
            if lacking or listed - ended:
                yield (
                    47,
                    "a last history is not the ledger's",
                    (call["machine"], call["account"], lacking, listed - ended),
                )

    def disagreements(self, disk: Json) -> Iterator[Breach]:
        if "failed" in disk:
            yield 21, "a disk cannot be read", disk
        for id, anchored, verdict, final, moved in disk.get("blocks", []):
            block = self.end.get(id)
            if not block or final == "1" and (verdict, int(moved)) != (block.verdict, block.moved):
                yield 52, "a disk's block is not the ledger's", (disk["event"], disk["account"], id, verdict, moved)
            elif anchored and not disk["light"] and int(anchored) != block.anchored:
                yield 8, "an anchor has moved", (disk["account"], id)

    def last_disks(self) -> Iterator[Breach]:
        ledgers = {disk["fingerprint"] for disk in self.events["ledger-disk"]}
        for disk in self.events["last-disk"]:
            yield from self.disagreements(disk)
            if not disk["light"] and {disk["fingerprint"]} != ledgers:
                yield 3, "a full node's dump is not the ledger's", disk

    def disks_after_cut(self) -> Iterator[Breach]:
        """Payer and witness lose their power together. A light wallet may drop only what was anchored by then."""
        holders = defaultdict(set)
        for disk in self.events["disk-after-cut"]:
            yield from self.disagreements(disk)
            for id, *_ in disk["blocks"]:
                holders[id].add(disk["account"])
        full = {disk["account"] for disk in self.events["disk-after-cut"] if not disk["light"]}
        cut, _ = self.record.power_cut or (-rule.NEVER, 0)
        signed = max((it["number"] for it in self.events["checkpoint"] if it["t"] < cut), default=0)
        for call in self.sightings:
            payer, id = self.plan.orders[call["order"]].payer, call["told"]["id"]
            if payer.catchment != LOSES_POWER or call["t"] > cut or id not in self.end:
                continue
            was_anchored = 0 < self.end[id].anchored <= signed
            if payer.account not in holders[id] and (payer.account in full or not was_anchored):
                yield 78, "the power cut took a payment from its payer's disk", call
            if call["told"]["saved"] and not was_anchored and not holders[id] - {payer.account}:
                yield 1, "the power cut left a saved payment on no other disk", call

    def processes(self) -> Iterator[Breach]:
        for stopped in self.events["stopped"]:
            yield from ((21, "a process died", (stopped["machine"], name)) for name in stopped["died"])
            yield from ((39, "no clean stop", (stopped["machine"], name)) for name in stopped["unclean"])
        for logs in self.events["logs"]:
            yield from ((21, "a panic", line) for line in logs["complaints"] if "panicked" in line)
        for call in self.events["order"] + self.events["entry"] + self.events["status"]:
            if call["status"] == 500 or not call["status"] and call["t"] - call["sent"] > 29:
                yield 21, "an internal error, or no answer", call
        for start in self.events["joined"] + self.events["restarted"]:
            if start["misses"]:
                yield 22, "phones could not pay in time after a start", (start["machine"], start["misses"])
            yield from ((17, "a wrong first balance", wrong) for wrong in start.get("wrong", []))


def main(forged: Path, records: Path) -> bool:
    record = Record(forged, records)
    for name, figures in Figures(record).all().items():
        print(name, json.dumps(figures))
    breaches = defaultdict(list)
    for promise, what, evidence in Judge(record).breaches():
        breaches[f"P{promise}: {what}"].append(evidence)
    for name, cases in breaches.items():
        print(f"BROKEN {name}, {len(cases)} times, first {cases[0]}")
    counts = {kind: len(events) for kind, events in record.events.items()}
    print(json.dumps({"recorded": counts, "broken": {name: len(cases) for name, cases in breaches.items()}}))
    return bool(breaches)


if __name__ == "__main__":
    sys.exit(main(*map(Path, sys.argv[1:])) if len(sys.argv) == 3 else __doc__)
