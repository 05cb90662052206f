"""The cases of storm.py with many nodes: a line of phones, the same under power cuts, and many gateways."""
import atexit
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

import rig
from storm_mesh import GRANT, PATIENCE_S, PHONES, Storm, downloading, paying, slicing, spawn

POSTGRES = Path(__file__).resolve().parent.parent / "deploy/postgres/local"
RIDGE = (20_000, 0.15, 0.02)
UPLINK = (10_000, 0.3, 0.01)


def lay_line(args, folder):
    """ledger - gateway - p0 - p1 - p2 ~ b0 - b1 - b2, with a twin and a newcomer on each side of the ridge."""
    accounts, payments = (100, {"a": 3000, "b": 500})
    if args.case != "far":
        accounts, payments = (1500, {"a": 15_000, "b": 30_000})
    newcomers, mules = range(accounts, accounts + 2), range(accounts + 2, accounts + 8)
    more = [(0, "all", 0, who, GRANT, 0) for who in newcomers]
    for mule in mules:
        # All that a mule has is a cheat's, so what it pays on ends up unfunded.
        more += [(10**6, "b", 9 + mule % 11, mule, 900, 1), (10**6, "b", mule, 1 + mule % 6, 400, 0), (10**6, "b", mule, 21, 400, 1)]
    storm = Storm(args, folder, accounts, payments, more, [*PHONES, *newcomers])
    line = [storm.add("gateway", "a", 7)]
    for name, side, key in zip("p0 p1 p2 b0 b1 b2".split(), "aaabbb", (1, 2, 5, 3, 4, 6)):
        line.append(storm.add(name, side, key))
    links = [storm.link(node, to, *(False, *RIDGE) * (node.name == "b0")) for node, to in zip(line, [storm.ledger, *line])]
    for side, near, edge, key in zip("ab", (line[1], line[5]), (line[3], line[6]), newcomers):
        storm.link(storm.add(f"twin-{side}", side, storm.cheats[0]), near)
        storm.link(storm.add(f"new-{side}", None, key), edge, True, *RIDGE)
    return storm, links[4]


def far(args, folder):
    return cross_the_ridge(*lay_line(args, folder))


def failover(args, folder):
    storm, ridge = lay_line(args, folder)
    local = lambda *words: subprocess.run([POSTGRES, *words], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()
    servers = local("start")
    atexit.register(local, "stop", servers)
    second = storm.add("second", None, "ledger", role="ledger")
    shutil.rmtree(storm.ledger.data)
    for ledger in (storm.ledger, second):
        ledger.books = ["--database", Path(servers, "url").read_text().strip()]
    storm.run("create-ledger", *second.flags[:2], *second.books)
    storm.link(storm.nodes["gateway"], second)

    def fail_primaries():
        rig.wait_for(lambda: ridge.up, PATIENCE_S, "ridge")
        for _ in range(2):
            # Best while the far valley's backlog is being anchored.
            deadline = time.monotonic() + 30
            while time.monotonic() < deadline and (second.status() or {}).get("provisional", 0) < 5000:
                time.sleep(0.05)
            local("kill", servers, primary := local("primary", servers))
            storm.struck["kill primary"] += 1
            time.sleep(20)
            local("revive", servers, primary), local("ready", servers)

    storm.threads.append(spawn(fail_primaries))
    storm.aim(second, [(slicing, "kill"), (slicing, "pause")])
    return storm, [*cross_the_ridge(storm, ridge)[1], "kill primary"]


def cross_the_ridge(storm, ridge):
    nodes, rng, is_bulky = storm.nodes, storm.rng, storm.args.case in ("bulk", "failover")
    late = [nodes["new-a"], nodes["new-b"]]
    storm.start(*(node for node in nodes.values() if node not in late))
    if "second" in nodes:
        # The judge lets one ledger be new to an account, and not two.
        anchored = lambda: all((nodes[name].status() or {}).get("checkpoint", 0) > 1 for name in ("ledger", "second"))
        rig.wait_for(anchored, PATIENCE_S, "anchors")
    storm.load([node for node in nodes.values() if node.role == "node"])
    some = lambda: rng.choice(("kill", "kill", "kill", "pause", "cut"))
    for name in ("p0", "p1", "p2", "twin-a"):
        storm.aim(nodes[name], [(paying, some()) for _ in range(2)])
    rig.wait_for(lambda: paying(nodes["p2"]), PATIENCE_S, "wallet")
    storm.start(nodes["new-a"])
    storm.aim(nodes["new-a"], [(running, "kill"), (paying, "kill")])
    time.sleep(10)

    victim = rng.choice([nodes[name] for name in ("b0", "b1", "b2")])
    for name in ("b0", "b1", "b2", "twin-b"):
        loss = lambda: rng.choice(("rot", "wipe", "roll back", "roll back")) if nodes[name] is victim else some()
        storm.aim(nodes[name], [(paying, loss()), (paying, loss()), (paying, some()), (paying, loss())])
    for name in ("p2", "p1", "p0", "gateway", "ledger"):
        storm.aim(nodes[name], [(slicing, "kill"), (slicing, "kill"), (slicing, some())] if is_bulky else [(paying, "kill")])
    ridge.up = True
    for name in ("gateway", "ledger"):
        time.sleep(rng.uniform(2, 10))
        storm.aim(nodes[name], [(running, "kill")])
    rig.wait_for(lambda: paying(nodes["b2"]), PATIENCE_S, "wallet at the far end")
    storm.start(nodes["new-b"])
    storm.aim(nodes["new-b"], [(downloading if is_bulky else running, "kill"), (paying, "kill")])
    time.sleep(30)
    deadline = time.monotonic() + PATIENCE_S
    if is_bulky:
        whole = len(storm.before["a"] | storm.before["b"])
        rig.wait_for(lambda: (storm.ledger.status() or {}).get("blocks", 0) >= whole, PATIENCE_S, "backlog at the ledger")
    storm.settle(deadline - time.monotonic())
    return storm, ["kill slicing"] * is_bulky


def running(node):
    return node.status()


def power(args, folder):
    """One life of the machine. A node is frozen at its delicate moment, so that the next cut finds it there."""
    storm, ridge = lay_line(args, folder)
    nodes, cuts = storm.nodes, sum(line["event"] == "life" for line in storm.record)
    if not cuts:
        os.sync()
    late = {"new-a": args.cuts // 5, "new-b": args.cuts // 2}
    for node in nodes.values():
        if cuts > late.get(node.name, 0):
            storm.note_down(node, everywhere=cuts)
    storm.note("life", storm.ledger)
    ridge.up = cuts >= 2
    storm.start(*(node for node in nodes.values() if cuts >= late.get(node.name, 0)))
    orders = [(nodes[line["node"]], line["order"], 0) for line in storm.record if line["event"] == "order"]
    storm.orders += orders
    paid = {line["order"]["amount"]: line["told"]["id"] for line in storm.record if line.get("status") == 201}
    for line in (line for line in storm.record if line["event"] == "order" and line["order"]["amount"] in paid):
        storm.ids.append((paid[line["order"]["amount"]], nodes[line["node"]], nodes[line["payee"]]))

    def retry(node):
        """The keys that the cut came closest to."""
        rig.wait_for(lambda: (node.status() or {}).get("may_sign") or storm.calm.is_set(), PATIENCE_S, "wallet")
        for _, order, _ in [order for order in orders if order[0] is node][-10:]:
            storm.ask(node, "pay", order=order)

    payers = [node for node in nodes.values() if node is not storm.ledger]
    storm.threads += [spawn(retry, node) for node in payers if node.process]
    storm.load(payers)
    if cuts >= args.cuts:
        time.sleep(20)
        storm.settle()
        return storm, ["freeze slicing"]
    for node in (node for node in nodes.values() if node.process):
        for moment, most in ((slicing, 1), (downloading, 1)):
            struck = sum(line.get("moment") == moment.__name__ and line["node"] == node.name for line in storm.record)
            if struck < most and (moment is slicing or random.random() < 0.2):
                storm.aim(node, [(moment, "freeze")])
    print(f"Life {cuts + 1}: cut the power in about 20 s, and run this again.", flush=True)
    signal.pause()


def drain(args, folder):
    gateways = range(1500, 1508)
    more = [(0, "all", 0, who, GRANT, 1) for who in gateways]
    storm = Storm(args, folder, 1500, {"a": 30_000, "b": 30_000}, more, [*PHONES, *gateways])
    ledger, rng = storm.ledger, storm.rng
    ledger.flags += ["--mirror", folder / "mirror"]
    kiosks = [storm.add(f"gateway-{n}", "ab"[n % 2], key) for n, key in enumerate(gateways)]
    uplinks = [storm.link(kiosk, ledger, False, *UPLINK) for kiosk in kiosks]
    for kiosk, other in zip(kiosks[:2] + kiosks[4:6], kiosks[2:4] + kiosks[6:]):
        storm.link(kiosk, other)
    storm.start(*storm.nodes.values())
    storm.load(kiosks[::3] + kiosks[1:2])
    time.sleep(10)
    for uplink in uplinks:
        uplink.up = True

    def now_and_then(node):
        return time.sleep(random.uniform(1, 15)) or running(node)

    def signing(node):
        return time.sleep(0.02) or (view := node.status()) and view["checkpoint"] > 1 and view["provisional"] > 5000

    def has_signed(node):
        return time.sleep(4) or (view := node.status()) and view["settlement"] == "signing"

    for kiosk in kiosks:
        storm.aim(kiosk, [(rng.choice((now_and_then, now_and_then, slicing)), rng.choice(("kill", "kill", "pause", "cut"))) for _ in range(4)])
    storm.aim(ledger, [(downloading, "kill")])
    storm.aim(ledger, [(slicing, "kill"), (slicing, "kill"), (signing, "kill"), (has_signed, "kill"), (has_signed, "roll back")]).join(90)
    time.sleep(15)
    storm.settle()
    return storm, ["kill slicing"]
