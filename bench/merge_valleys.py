"""The economy, the cast and the map of merge_phones.py.

    ledger - uplink - gateway - bridge - far node - a line of 30 wallets
                         |                  |
                 a village of side a      the villages of side b

Side a of `halves` had the gateway, and is anchored. Side b has been cut off, and its far node is certified. Its
villages and roads are those of catchment_mesh.py. The bridge and each hop of the line are the standard link.
"""

import argparse
import csv
import itertools
import json
import os
import random
import shutil
import socket
import subprocess
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import TypedDict

import catchment_mesh
import economy
import merge
import notaries
import rig
import rule
from catchment_mesh import COUNTS, PORTS, RADIO, STALLS, VILLAGE, Counts, Link, Mesh, now, say

RADIO |= {"standard": (20_000, 0.3, 0.02), "satellite": (10_000, 1.4, 0.02)}
LINE, HEALTHY, CHEATS, CHEATED_EVERY = 30, 30, 5, 10
# A wallet that is restored with no ledger in reach fetches its payments one by one, so the largest stalls are left out.
MOST_BLOCKS = 60
PROBES = 500


class Cast(TypedDict):
    """Account numbers. A run with fewer phones takes the first of `b`."""

    a: list[int]
    b: list[int]
    cheats: list[int]
    gateway: int
    far: int


class Sends(TypedDict):
    """Ids from the forged sides."""

    lost: dict[str, str]  # each send of side b that an anchored rival kills, and its payee
    last_lost: dict[str, str]  # by account
    probes: dict[str, list[str]]  # by side: a sample of the honest sends that only it has, and its last ones


def choose_cast(trace: Path, phones: int, seed: int) -> Cast:
    """Ordinary residents. A cheat has paid those of the line and every tenth of the rest, if he has paid so many."""
    rng, rows = random.Random(seed), merge.read_trace(trace)
    blocks: dict[str, Counter[int]] = defaultdict(Counter)
    for side, payer, payee, _, received in rows:
        blocks[side].update((payer, payee) if received else (payer,))
    cheats = blocks["a"].keys() & blocks["b"].keys()
    payments = [(payer, payee) for side, payer, payee, _, received in rows if side == "b" and received]
    cheated = {payee for payer, payee in payments if payer in cheats} - cheats

    def draw(side: str, among: Collection[int]) -> list[int]:
        ordinary = sorted(who for who in among if 0 < blocks[side][who] < MOST_BLOCKS)
        return rng.sample(ordinary, len(ordinary))

    spenders = draw("b", cheats & {payer for payer, _ in payments})[:CHEATS]
    first, others = draw("b", cheated), draw("b", blocks["b"].keys() - cheats - cheated)
    # A small economy has few who were cheated, so the line gets them at its far end first, and then all along.
    places = [(-1 - 7 * turn) % LINE for turn in range(LINE)] + list(range(LINE, phones, CHEATED_EVERY))
    placed = dict(zip(places, first, strict=False))
    placed |= zip(range(LINE + 1, LINE + 1 + CHEATS), spenders, strict=False)
    b = [placed[place] if place in placed else others.pop(0) for place in range(phones)]
    spare = 1 + max(max(row[1:3]) for row in rows)
    a = draw("a", blocks["a"].keys() - cheats)[:HEALTHY]
    return {"a": a, "b": b, "cheats": sorted(cheats), "gateway": spare, "far": spare + 1}


def dump(kestrel: str, data: Path) -> Iterator[str]:
    with subprocess.Popen([kestrel, "dump", "--data", data], stdout=subprocess.PIPE, text=True) as child:
        assert child.stdout
        yield from child.stdout
    rule.require(child.returncode == 0, "kestrel dump failed")


def read_side(kestrel: str, data: Path, cheats: set[str], agency: str) -> tuple[list[str], list[str]]:
    """The header and the cheats' lines of a side's dump, and its probes."""
    lines = dump(kestrel, data)
    kept, sends = [next(lines)], []
    for line in lines:
        block, account, _, _, kind, _ = line.split(",", 5)
        if account in cheats:
            kept.append(line)
        elif kind == "send" and account != agency:
            sends.append(block)
    return kept, random.sample(sends, min(len(sends), PROBES)) + sends[-20:]


def find_sends(kestrel: str, forged: Path, cast: Cast) -> Sends:
    address = rig.addresses(forged)
    cheats = {address[cheat] for cheat in cast["cheats"]}
    with ProcessPoolExecutor() as pool:
        jobs = [pool.submit(read_side, kestrel, forged / side, cheats, address[0]) for side in "ab"]
        (lines_a, probes_a), (lines_b, probes_b) = (job.result() for job in jobs)
    blocks_b = rule.read(lines_b)
    losers = rule.compete(blocks_b | rule.read(lines_a))[1]
    lost = sorted((it for it in blocks_b.values() if it.id in losers and it.kind == "send"), key=lambda it: it.seq)
    return {
        "lost": {send.id: send.to for send in lost},
        "last_lost": {send.account: send.id for send in lost},
        "probes": {"a": probes_a, "b": probes_b},
    }


def prepare(args: argparse.Namespace, forged: Path) -> None:
    """Fills the folder, unless an earlier run has."""
    if (forged / "cast.json").exists():
        return
    trace = forged.with_name(f"{forged.name}.csv")
    trace.parent.mkdir(parents=True, exist_ok=True)
    if not trace.exists():
        say("writing the trace")
        with open(trace, "w", newline="") as file:
            economy.write("halves", csv.writer(file, lineterminator="\n"), args.scale, args.seed)
    cast = choose_cast(trace, max(1, args.phones), args.seed)
    say("forging")
    full = [cast["gateway"], cast["far"]]
    flags = ["--settled-side", "a", "--fill-ledger"]
    rig.forge(args.forge_with or args.kestrel, trace, forged, [*cast["a"], *cast["b"], *full], flags, full)
    say("reading the sides")
    (forged / "sends.json").write_text(json.dumps(find_sends(args.kestrel, forged, cast)))
    (forged / "cast.json").write_text(json.dumps(cast))


class Node(catchment_mesh.Node):
    def start(self) -> None:
        """The wallets keep off a fifth of the cores, so that their crowd cannot hold up the full nodes or the links."""
        folder, place = self.mesh.folder, f"{self.ip}:{self.port}"
        command = [self.mesh.args.kestrel, "ledger" if self.kind == "ledger" else "node", *self.flags]
        command += ["--network", folder / "network.json", "--key", folder / "keys" / f"{self.key}.key"]
        command += ["--data", self.data, "--listen", place, "--api", place, *["--light"] * (self.kind == "light")]
        command += notaries.provide(command)
        if self.kind == "light":
            cores = sorted(os.sched_getaffinity(0))
            command = ["taskset", "-c", ",".join(map(str, cores[len(cores) // 5 :])), "nice", "-n", "5", *command]
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.started_at = now()


class Valleys(Mesh):
    """`phones` are the wallets of side b, and `healthy` those of side a. Hops count from the far node."""

    def __init__(self, args: argparse.Namespace, forged: Path, scratch: Path) -> None:
        self.args, self.scratch, self.folder, self.rng = args, scratch, scratch / "mesh", random.Random(args.seed)
        self.nodes, self.links, self.shapers, self.moves, self.trunks = [], [], [], [], []
        self.reserved, self.places = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(PORTS)], 0
        for reservation in self.reserved:
            reservation.bind(("127.0.0.1", 0))
        self.forged, self.addresses = forged, rig.addresses(forged)
        self.sends: Sends = json.loads((forged / "sends.json").read_text())
        cast: Cast = json.loads((forged / "cast.json").read_text())
        rule.require(args.phones <= len(cast["b"]), f"{forged} was forged for {len(cast['b'])} phones")

        self.ledger = Node(self, "ledger", "ledger")
        self.gateway, self.far = Node(self, cast["gateway"], "gateway"), Node(self, cast["far"], "far")
        self.full = [self.ledger, self.gateway, self.far]
        self.phones = [Node(self, key, "light") for key in cast["b"][: args.phones]]
        self.healthy: list[catchment_mesh.Node] = [Node(self, key, "light") for key in cast["a"][: args.phones]]
        self.cheats = [phone for phone in self.phones if phone.key in cast["cheats"]]
        self.absent: set[catchment_mesh.Node] = set()
        self.forked = {self.addresses[key] for key in cast["cheats"]}

        self.line, crowd = self.phones[:LINE], self.phones[LINE:]
        for near, far in itertools.pairwise([self.far, *self.line]):
            self.link(far, near, "standard")
        count = max(1, round(len(crowd) / VILLAGE))
        self.villages = [crowd[village::count] for village in range(count) if crowd]
        if crowd:
            self.lay_roads([self.lay_village(it) for it in [[self.far, *self.villages[0]], *self.villages[1:]]])
        if self.healthy:
            self.lay_village([self.gateway, *self.healthy])
        # A node that has just started gives no provisional verdict until it has met somebody.
        self.visitor = None if self.phones else Node(self, cast["b"][0], "light")
        if self.visitor:
            self.link(self.visitor, self.far, "standard")
        self.uplink = self.link(self.gateway, self.ledger, "satellite")
        self.bridge = self.link(self.far, self.gateway, "standard")

    def hops(self) -> dict[catchment_mesh.Node, float]:
        return {phone: hops - 1 for phone, hops in super().hops().items()}

    def honest_of(self, phones: list[catchment_mesh.Node]) -> list[catchment_mesh.Node]:
        return [phone for phone in phones if phone not in self.cheats and phone not in self.absent]

    def stalls_of(self, phones: list[catchment_mesh.Node]) -> list[catchment_mesh.Node]:
        return self.honest_of(phones)[:STALLS]

    def copy_folders(self, disk: Path) -> None:
        for node in self.full:
            node.data = disk / node.data.name
        shutil.copytree(self.forged / "keys", self.folder / "keys")
        shutil.copy(self.forged / "network.json", self.folder)
        shutil.copytree(self.forged / "ledger", self.ledger.data)
        for node, side in zip(self.full, "aab", strict=True):
            shutil.copytree(self.forged / side, node.data, dirs_exist_ok=True)

    def count(self, link: Link) -> Counts:
        return Counts(*COUNTS.unpack_from(self.table, link.index * COUNTS.size))

    def set_rates(self, times: int) -> None:
        """It leaves the bridge down."""
        super().set_rates(times)
        self.switch([self.bridge], False)

    def keep_logs(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        for log in self.folder.glob("*.log"):
            shutil.copy(log, folder)
