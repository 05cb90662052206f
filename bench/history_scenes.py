"""Faults of `history.py` that take several steps: a merge of two backlogs, a boat, and a village's power cut.

Each takes its `Faults`, does its harm, and undoes it.
"""

import asyncio
import contextlib
import random
import shutil
from pathlib import Path
from typing import Any

import rig

Faults = Any
Mesh = Any
Device = Any

SIDES = ("near", "far")
BYSTANDERS = 300  # on each side
BACKLOG = 2_500  # payments on each side, which with their receives make a large bundle
BRIDGE_RATE = 3_000  # bytes a second, so that names can get there before checkpoints


def bystanders(side: str) -> range:
    first = 1_000 + BYSTANDERS * SIDES.index(side)
    return range(first, first + BYSTANDERS)


def backlog_rows(seed: int) -> list[str]:
    """The rows of a trace in which people with no process trade on each side."""
    rng = random.Random(f"backlog {seed}")
    rows = [f"0,all,0,{who},100000,1\n" for side in SIDES for who in bystanders(side)]
    for side in SIDES:
        for _ in range(BACKLOG):
            payer, payee = rng.sample(bystanders(side), 2)
            rows.append(f"60,{side},{payer},{payee},{rng.randint(20, 900)},1\n")
    return rows


def make_kiosk(mesh: Mesh, account: int) -> None:
    """Only a kiosk or a gateway takes boat files."""
    network, keys = ("--network", mesh.forged / "network.json"), mesh.forged / "keys"
    key = "--key", keys / f"{account}.key"
    public = mesh.command("key", "public", *key).stdout.strip()
    certificate = mesh.command("certify", public, *network, "--key", keys / "0.key").stdout.strip()
    mesh.command("key", "accept", certificate, *network, *key).check_returncode()


def pack_backlog(mesh: Mesh, side: str) -> None:
    """Leaves that side's trade on a stick of its name."""
    writer, stick = rig.Node(mesh.binary, mesh.forged, mesh.forged / side, bystanders(side)[0]), mesh.folder / side
    stick.mkdir()
    make_kiosk(mesh, bystanders(side)[0])
    writer.start()
    try:
        rig.wait_for(writer.status, 60, "writer of a backlog")
        mesh.command("boat", stick, "--data", writer.data).check_returncode()
    finally:
        writer.kill()


async def visit(faults: Faults, node: Device, stick: Path, *flags: str, **facts: Any) -> bool:
    """The node reads the stick's files, and writes its own."""
    mesh = faults.mesh
    facts.update(node=node.name, life=node.life, disk=node.disk, t0=mesh.now())
    done = await asyncio.to_thread(mesh.command, "boat", stick, "--data", node.data, *flags)
    mesh.note("boat", code=done.returncode, said=done.stdout + done.stderr, **facts)
    return not done.returncode


async def boat(faults: Faults) -> None:
    """A cut-off kiosk's file goes to a gateway, and the answer comes back. A reader may be killed right afterwards."""
    mesh = faults.mesh
    kiosk = faults.victim([node for node in mesh.honest if node.kind == "F"])
    town = kiosk and faults.victim([node for node in mesh.gateways if node.village != kiosk.village])
    if not town:
        return
    stick = mesh.folder / f"stick-{mesh.now()}"
    stick.mkdir()
    faults.note("boat", kiosk, town)
    with mesh.cut(faults.roads_to(kiosk.village) + [link for link in mesh.uplinks if link[0].village == kiosk.village]):
        await faults.wait(5, 15)
        brought = None
        for node, flags in (kiosk, ()), (town, ("--for", kiosk.address)), (kiosk, ()):
            began = {"node": node.name, "life": node.life, "t0": mesh.now()}
            if not await visit(faults, node, stick, *flags, brought=brought):
                break
            for file in stick.iterdir():
                if not file.name.startswith(node.address):
                    file.unlink()
            if brought and faults.rng.random() < 0.6:
                await faults.simple("kill-after-a-boat", faults.crash, "kill", 1, crowd=[node])
            brought = began
            await faults.wait(4, 8)
    shutil.rmtree(stick)


async def watch_rejections(faults: Faults, node: Device, orders: list[Any], end: float) -> None:
    """Asks about a cheat's payments until one is rejected for good, and then kills the node at once."""
    mesh = faults.mesh
    while mesh.now() < end and not faults.over.is_set():
        for order in (it for it in orders if it.id and (node.kind != "l" or it.payee is node)):
            answer = await mesh.get(node, f"payments/{order.id}") or {}
            if answer.get("final") and answer["verdict"] == "lost":
                await mesh.get(node, "status")
                await faults.simple("kill-after-a-rejection", faults.crash, "kill", 1, crowd=[node])
                for _ in range(40):
                    await mesh.get(node, f"payments/{order.id}")
                    await asyncio.sleep(0.25)
                return
        await asyncio.sleep(0.3)


async def merge(faults: Faults) -> None:
    """The far villages are cut off while the ledger anchors, and every cheat pays on both sides.

    The first time, each side also gets a large backlog. Then only the road returns, and it is narrow.
    """
    mesh, load = faults.mesh, faults.load
    if faults.merge_turn.locked():
        return
    async with faults.merge_turn:
        bridge = mesh.road[len(mesh.road) // 2]
        far = [node for node in mesh.honest if node.village >= bridge[1].village]
        faults.note("merge", *bridge)
        with mesh.cut([link for link in mesh.uplinks if link[0] in far]):
            with mesh.cut([bridge]):
                await faults.wait(2)
                first = len(load.orders)
                await asyncio.gather(*(faults.cheat_pays(phone) for pair in mesh.cheats for phone in pair))
                for side in (it for it in SIDES if (mesh.folder / it).exists()):
                    readers = [node for node in mesh.honest if node.kind in "GF" and (node in far) == (side == "far")]
                    if (reader := faults.victim(readers)) and await visit(faults, reader, mesh.folder / side):
                        shutil.rmtree(mesh.folder / side)
                await faults.wait(15, 25)
            orders = [it for it in load.orders[first:] if it.payer.cheat and it.payer.village >= bridge[1].village]
            with mesh.narrow(bridge, BRIDGE_RATE):
                watchers = (watch_rejections(faults, node, orders, mesh.now() + 50) for node in far)
                await asyncio.gather(faults.wait(50), *watchers)


async def has_left(faults: Faults, payer: Device) -> bool:
    """Whether the ledger gets her last saved payment within 10 s."""
    for _ in range(20):
        ids = [order.id for order in faults.load.signed_by(payer) if order.saved]
        last = max(ids, key=lambda id: int(id.split(".")[1]))
        if await faults.mesh.get(faults.mesh.ledger, f"payments/{last}"):
            return True
        await asyncio.sleep(0.5)
    return False


async def power_cut(faults: Faults) -> None:
    """All wallets beside a kiosk restart together. One has lost her disk, and her last payment has left by the road.

    Her neighbours never saw it, and its witness is cut off from her. The kiosk was away, and comes back with them.
    The ledger has that payment, so she has no excuse for a fork. Two of these at once would give her one.
    """
    mesh, load = faults.mesh, faults.load
    kiosks = {node.village for node in mesh.honest if node.kind == "F"} - {node.village for node in mesh.gateways}
    ends = [(a, b) for link in mesh.road for a, b in (link, link[::-1]) if a.village in kiosks and a.kind == "l"]
    if not ends or faults.power_turn.locked():
        return
    payer, witness = faults.rng.choice(ends)
    village = mesh.villages[payer.village]
    kiosk = next(node for node in village if node.kind == "F")
    async with faults.power_turn, faults.disk_of(payer) as allowed:
        with contextlib.ExitStack() as later:
            with mesh.cut([(node, it) for node in (payer, kiosk) for it in node.neighbours if it is not witness]):
                order = await faults.saved(payer, witness) or await faults.saved(payer, witness)
                later.enter_context(mesh.cut([(payer, witness)]))
                allowed = allowed and order and await has_left(faults, payer)
                crowd = [node for node in village if not node.busy and (node is not kiosk or faults.rng.random() < 0.5)]
                how = faults.rng.choice(("old", "old", "empty")) if allowed and payer in crowd else "kill"
                faults.note(f"power-cut-{how}", *crowd)
                crashes = [asyncio.create_task(faults.crash(it, how if it is payer else "kill", 2)) for it in crowd]
                await asyncio.sleep(0.1)
            for node in crowd:
                load.spawn(load.pay(load.order(node), 30))
            await asyncio.gather(*crashes, faults.wait(20, 30))
