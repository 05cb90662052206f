#!/usr/bin/env python3
"""Aim faults at the delicate moments of real processes while people pay, and judge what the clients were told.

    storm.py KESTREL CASE [--seed N] [--sabotage]

merge   two valleys meet; phones are killed, paused or cut off while a large bundle arrives and is admitted
wipe    the same, and one end of the slow link loses its disk in the middle
whole   a cut-off valley returns with the losing side of double spends. Nothing may be dropped
grants  `kestrel grants` and the agency's node are killed, its disk is rolled back and wiped, and it is run again
far     a line of phones, a cheat on two phones, and newcomers. The far valley returns with losers and their victims,
        and is struck at each stage of that, one phone also with old, empty and damaged disks. So are the gateway and the ledger
bulk    as far, with bundles that take many pieces and slices; admissions are killed again as they resume
failover  bulk, with two ledger processes on replicated PostgreSQL, whose primary is killed twice
drain   the ledger takes in the backlogs of eight gateways, while they and it are killed, and its disk is old or empty
power   bulk, for a machine whose power you cut: see ../docs/promises.md. Needs --record and --disks

Only one phone of a run ever loses its disk, with its neighbours in reach, so every promise binds. Half the time it
loses its key too, and is restored from its phrase. --sabotage goes beyond that, and must be reported as a breach.
Prints one line of JSON. Exits 1 on a breach, keeping the record and the disks, and 2 if a fault found no moment to strike.
"""
import argparse
import itertools
import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

import rig
import rule
from storm_judge import doctored, judge_disks, judge_memory, judge_record
from storm_mesh import PATIENCE_S, Storm, downloading, paying
from storm_wide import drain, failover, far, power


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


def whole(args, folder):
    storm = Storm(args, folder, 100, {"a": 3000, "b": 500})
    gateway, full = storm.add("gateway", "a", 5), storm.add("full", "a", 6)
    p0, p1, p2 = storm.add("p0", "a", 1), storm.add("p1", "a", 2), storm.add("p2", None, 7)
    b0, b1 = storm.add("b0", "b", 3), storm.add("b1", "b", 4)
    for node, to in ((gateway, storm.ledger), (p0, gateway), (p1, p0), (p2, full), (p2, p1), (b0, b1), (full, p0)):
        storm.link(node, to)
    ridge = storm.link(b0, p1, False, 20_000, 0.15, 0.02)
    storm.start(*storm.nodes.values())
    storm.load([gateway, full, p0, p1, p2, b0, b1])
    time.sleep(25)
    ridge.up = True
    storm.aim(p2, [(paying, "restore"), (paying, "kill")]).join(PATIENCE_S)
    storm.settle()
    return storm, []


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


CASES = {"merge": merge, "wipe": merge, "whole": whole, "grants": grants}
CASES |= {"far": far, "bulk": far, "failover": failover, "drain": drain, "power": power}


def main(args, folder):
    storm, needed = CASES[args.case](args, folder)
    blocks, postings = rule.read(storm.ledger.export("dump")), list(storm.ledger.export("postings"))
    rule.check_postings(blocks, rule.check(blocks), postings)
    owners, cheats = ({storm.addresses[who] for who in group} for group in (storm.phones, storm.cheats))
    owners &= {node.address for node in storm.nodes.values()}
    facts = (blocks, postings, owners, cheats)
    shared = rule.read(storm.run("dump", "--data", storm.forged / "all").splitlines()).values()
    funded = {block.account for block in shared if block.kind == "receive"}
    judge = lambda record: itertools.chain(judge_record(record, *facts), judge_memory(record, funded))
    breaches = [*judge(storm.record), *judge_disks(storm, blocks, cheats)]
    for lie, record in doctored(storm.record, funded) if not breaches else ():
        rule.require(any(judge(record)), f"the judge believed a false {lie}")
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
    cli.add_argument("--record", type=Path, help="power: a folder that the cuts leave whole")
    cli.add_argument("--disks", type=Path, help="power: a folder that loses what was not synced")
    cli.add_argument("--cuts", type=int, default=10, help="power: settle and judge after so many")
    arguments = cli.parse_args()
    scratch = arguments.record or Path(tempfile.mkdtemp(prefix="kestrel-storm."))
    scratch.mkdir(exist_ok=True)
    try:
        code = main(arguments, scratch)
    except rule.Wrong as wrong:
        sys.exit(f"wrong: {wrong}\n(seed {arguments.seed}; the record and the disks are in {scratch})")
    finally:
        for storm in Storm.running:
            storm.end()
    shutil.rmtree(scratch)
    sys.exit(code)
