"""The judge of storm.py: the promises, held against what clients were told and what the disks hold."""
import csv
import itertools
import json
from collections import Counter, defaultdict
from pathlib import Path

import rule
from storm_mesh import GRANT


def judge_disks(storm, blocks, cheats):
    """Promises 2 to 4 on what stopped nodes hold."""
    for name, node in storm.nodes.items():
        held = rule.read(node.export("dump"))
        if held != blocks:
            yield f"2: the dump of {name} is not the ledger's"
        for block in (block for block in held.values() if block.id in blocks):
            if (block.verdict, block.final) != (blocks[block.id].verdict, blocks[block.id].final):
                yield f"2: {name} differs from the ledger | {block}"
        log = Path(f"{node.data}.log").read_text(errors="replace")
        # A ledger makes good what its books have lost, so the end would not show that.
        yield from (f"{name} logged '{words}'" for words in ("ALARM", "panicked", "the database lacks") if words in log)
    yield from judge_crashes(storm, blocks)
    kind = lambda who: "a cheat's" if who in cheats else "an honest"
    for before in getattr(storm, "before", {}).values():
        yield from (f"3: {kind(before[id].account)} block never reached the ledger | {id}" for id in before.keys() - blocks.keys())


def judge_crashes(storm, blocks):
    """A disk that a crash left holds what was confirmed before it, and nothing final that the end belies."""
    confirmed, saved, anchored, cut = defaultdict(set), set(), set(), {}
    for line in sorted(storm.record, key=lambda line: line["t"]):
        name, told, disk = line["node"], line.get("told"), (line["node"], line["disk"])
        if line.get("status") in (200, 201, 202) and line["event"] != "accounts":
            if line["event"] == "pay" or told.get("saved") and line["event"] == "history":
                confirmed[disk].add(told["id"])
            if line["status"] == 201:
                saved.add((name, told["id"]))
            if told.get("final") and told["verdict"] != "lost":
                anchored.add(told["id"])
        if line["event"] != "down" or "file" not in line:
            continue
        held = rule.read(open(storm.folder / line["file"]))
        rule.check(held)
        yield from (f"1: a crash took a confirmed payment from {name} | {id} {line}" for id in confirmed[disk] - held.keys())
        for block in (block for block in held.values() if block.final):
            last = blocks.get(block.id)
            if not last or block.verdict != last.verdict or block.anchored != last.anchored:
                yield f"4: a crashed {name} had a final block that is not the ledger's | {block} {last}"
        if name == "ledger":
            yield from (f"4: a crash took an anchor | {id}" for id in anchored if not (id in held and held[id].anchored))
        if line.get("everywhere"):
            cut[name] = set(held)
        if len(cut) == len(storm.nodes):
            alone = (id for payer, id in saved if not any(id in ids for other, ids in cut.items() if other != payer))
            yield from (f"1: a power cut left no second copy | {id}" for id in alone)
            cut = {}


def judge_memory(record, funded):
    """Between two crashes a node takes nothing back. And it tells no balance from a part of the shared history."""
    downs, known = defaultdict(list), {}
    for line in (line for line in record if line["event"] == "down"):
        downs[line["node"]].append(line["t"])
    for line in sorted((line for line in record if line.get("status") in (200, 404)), key=lambda line: line["t"]):
        name, told, wrong = line["node"], line["told"], []
        life, last = (sum(down < t for down in downs[name]) for t in (line["sent"], line["t"]))
        key = (name, life, line["event"], line["about"])
        before = known[key]["told"] if key in known and known[key]["t"] < line["sent"] and life == last else {}
        if line["status"] == 404:
            wrong += ["3: a payment was silently dropped"] * ("verdict" in before)
        elif line["event"] == "accounts":
            wrong += ["a fork was forgotten"] * (before.get("forked", False) and not told["forked"])
            is_whole = name == "ledger" or line["about"] not in funded or told["balance"] > GRANT // 2
            wrong += ["a balance was told before catching up"] * (not is_whole)
        elif before.get("final") or before.get("can_flip") is False:
            same = all(told.get(field) == before.get(field) for field in ("verdict", "final", "can_flip"))
            wrong += ["5: a final answer was taken back"] * (not same)
        if line["status"] == 200 and life == last:
            known[key] = line
        yield from (f"{what} | {json.dumps(line)} after {json.dumps(before)}" for what in wrong)


def judge_record(record, blocks, postings, owners, cheats):
    """Hold each answer against the ledger's last dump and postings."""
    balances, finals, keys, kept = Counter(), defaultdict(lambda: {0}), {}, {}
    for _, rows in itertools.groupby(csv.DictReader(postings), lambda row: row["checkpoint"]):
        rows = list(rows)
        for row in rows:
            balances[row["account"]] += int(row["change"])
            balances[blocks[row["id"]].to] += int(row["late"] or 0)
        for who in {who for row in rows for who in (row["account"], blocks[row["id"]].to)}:
            finals[who].add(balances[who])
    places = Counter((block.account, block.seq) for block in blocks.values())
    yield from (f"an honest account forked | {who}.{seq}" for (who, seq), count in places.items() if count > 1 and who not in cheats)
    sends = Counter(block.amount for block in blocks.values() if block.kind == "send" and block.account in owners)
    ordered = {line["order"]["amount"] for line in record if line["event"] in ("order", "pay")}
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


def doctored(record, funded):
    """Records with one false answer each. The judge must object to every one."""
    lies = [("pay", "id", "kes1.1.00"), ("payments", "verdict", "lost"), ("accounts", "final_balance", 7)]
    lies += [("accounts", "balance", 7), ("history", "advice", "refuse"), ("history", "amount", 7)]
    for event, field, value in lies:
        fit = (line for line in reversed(record) if line["event"] == event and line["status"] in (200, 201))
        if line := next((line for line in fit if line["told"].get("verdict") in (None, "applied")), None):
            yield field, [*record, line | {"told": line["told"] | {field: value}}]
    later = lambda line, **told: line | {"sent": line["t"] + 1e-6, "t": line["t"] + 2e-6, "told": line["told"] | told}
    answers = [line for line in record if line.get("status") == 200 and line["node"] != "ledger"]
    if line := next((line for line in answers if line["event"] == "payments" and line["told"]["final"]), None):
        yield "return to provisional", [*record, later(line, final=False)]
    if line := next((line for line in answers if line["event"] == "accounts" and line["about"] in funded), None):
        yield "early balance", [*record, later(line, balance=0, final_balance=0)]
    known = (line for line in record if (line["event"], line["node"], line.get("status")) == ("accounts", "ledger", 200))
    if line := next(known, None):
        yield "404", [*record, later(line) | {"status": 404}]
