"""The map, the processes and the meters of catchment.py.

Villages of 100 phones, each linked to about its six nearest, lie on a tree of roads up to six villages deep. One phone
in 100 is a full node. The gateway is a phone of the first village. The agency is beside the ledger, beyond the uplink.
So is the rest of the valley, if it has accounts: one further gateway replays its payments to the ledger.
"""

import argparse
import asyncio
import contextlib
import csv
import hashlib
import heapq
import ipaddress
import itertools
import json
import math
import mmap
import os
import random
import re
import shutil
import socket
import struct
import subprocess
import sys
import time
from collections import Counter, defaultdict, namedtuple
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import notaries

# Bytes a second each way, round trip in seconds, and loss.
RADIO = {
    "village": (100_000, 0.04, 0.02),
    "road": (20_000, 0.2, 0.05),
    "uplink": (10_000, 0.7, 0.02),
    "wire": (10**8, 0.002, 0),
}
VILLAGE, NEAREST, DEPTH, TRUNKS, MOVERS = 100, 5, 6, 3, 0.1
NO_VILLAGE = -1
# A port for each socket would use up the machine's. With one for all, Linux searches every socket for each datagram
# to a phone that is off.
PORTS = 256
SAMPLED = 300
STALLS, TO_STALLS, IN_VILLAGE = 5, 0.7, 0.85
FUNDS, GRANT = 1_000_000, 5_000
Json = dict[str, Any]
Tally = list[tuple[str, int, int]]
now = time.monotonic


def say(*words: object) -> None:
    print(time.strftime("%H:%M:%S"), *words, file=sys.stderr, flush=True)


def spread(
    values: Iterable[float | None], digits: int | None = 1, shares: tuple[float, ...] = (0.5, 0.99, 1)
) -> list[float | None]:
    """The values at these shares, which are p50, p99 and the worst by default. None is a miss, and ranks last."""
    ranked = sorted(values, key=lambda value: math.inf if value is None else value)
    picks = [ranked[min(len(ranked) - 1, int(share * len(ranked)))] for share in shares] if ranked else []
    return [value and round(value, digits) for value in picks]


def times(values: Iterable[float | None], digits: int = 1) -> list[float | None]:
    """p50, p90, p99 and the worst."""
    return spread(values, digits, (0.5, 0.9, 0.99, 1))


def read_mark(path: Path, name: str) -> int:
    """A number that sync_marks.c has left on a file, or 0."""
    try:
        return int.from_bytes(os.getxattr(path, name), sys.byteorder)
    except OSError:
        return 0


def commonest(tallies: list[Tally]) -> dict[str, list[float]]:
    """The kinds that cost most, each with the messages and the bytes that one of these phones has sent on average."""
    messages: Counter[str] = Counter()
    sizes: Counter[str] = Counter()
    for kind, count, size in itertools.chain(*tallies):
        messages[kind] += count
        sizes[kind] += size
    kinds = sorted(sizes, key=lambda kind: sizes[kind] + 50 * messages[kind], reverse=True)[:12]
    return {kind: [round(messages[kind] / len(tallies), 1), sizes[kind] // len(tallies)] for kind in kinds}


def cpu_seconds(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | 2)  # what clock_getcpuclockid returns


class Node:
    """One process, with a loopback address of its own."""

    def __init__(self, mesh: "Mesh", key: int | str, kind: str, village: int = NO_VILLAGE) -> None:
        self.mesh, self.key, self.kind, self.village = mesh, key, kind, village
        self.ip, self.port = mesh.new_place()
        self.data = mesh.folder / ("ledger" if kind == "ledger" else f"node-{len(mesh.nodes)}")
        self.log = Path(f"{self.data}.log")
        self.flags: list[str] = []
        self.links: list[Link] = []
        self.connections: list[tuple[asyncio.StreamReader, asyncio.StreamWriter, str]] = []
        self.process: subprocess.Popen | None = None
        self.is_certified = False
        self.tallied = 0
        self.started_at = math.inf
        mesh.nodes.append(self)

    @property
    def address(self) -> str:
        return self.mesh.addresses[self.key]

    @property
    def is_sampled(self) -> bool:
        """Reading every thread of a large mesh would stop the clients for seconds."""
        return self.kind != "light" or int(self.key) % math.ceil(self.mesh.args.phones / SAMPLED) == 0

    def start(self) -> None:
        folder, place = self.mesh.folder, f"{self.ip}:{self.port}"
        # On a full machine the links and the clients must still run on time.
        command: list[str | Path] = ["chrt", "--idle", "0"]
        verb = {"ledger": ["ledger"], "elsewhere": ["replay", str(folder / "elsewhere")]}.get(self.kind, ["node"])
        command += [self.mesh.args.kestrel, *verb, "--network", folder / "network.json"]
        command += [
            "--key",
            folder / "keys" / f"{self.key}.key",
            "--data",
            self.data,
            "--listen",
            place,
            "--api",
            place,
        ]
        command += self.flags + ["--light"] * (self.kind == "light")
        command += notaries.provide(command[command.index(self.mesh.args.kestrel) :])
        stdin = subprocess.PIPE if self.kind == "elsewhere" else subprocess.DEVNULL
        self.started_at = now()
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(command, stdin=stdin, stdout=log, stderr=log, env=self.mesh.environment)

    def files(self) -> Iterator[Path]:
        return (Path(folder, name) for folder, _, names in os.walk(self.data) for name in names)

    def lose_unsynced_writes(self) -> int:
        """Cuts each file of a node that has been killed back to its last sync. Returns the bytes that are lost."""
        assert self.process
        self.process.wait()
        lost = 0
        for path in (*self.files(), self.mesh.folder / "keys" / f"{self.key}.key.callers"):
            size, synced = path.stat().st_size, read_mark(path, "user.synced")
            if synced < size:
                os.truncate(path, synced)
                lost += size - synced
        return lost

    def time_spent(self) -> "Spent":
        """What the running process has spent on a core, in the queue for one, and in syncs."""
        running = queued = 0
        assert self.process
        for task in Path(f"/proc/{self.process.pid}/task").glob("*"):
            with contextlib.suppress(OSError):
                counts = (task / "schedstat").read_text().split()
                running, queued = running + int(counts[0]), max(queued, int(counts[1]))
        return Spent(self.started_at, running / 1e9, queued / 1e9, read_mark(self.log, "user.sync_ns") / 1e9)

    def read_tally(self) -> Tally:
        """The kinds, numbers and bytes of the messages that it has logged since the last call."""
        if not self.process:
            return []
        with open(self.log, "rb") as log:
            log.seek(self.tallied)
            text = log.read().rpartition(b"\n")[0]
        self.tallied += len(text)
        return [(kind, int(n), int(size)) for kind, n, size in re.findall(r" ([\w.]+)=(\d+)/(\d+)", text.decode())]

    async def stop(self) -> None:
        assert self.process
        self.process.terminate()
        while self.process.poll() is None:
            await asyncio.sleep(0.1)
        while self.connections:
            self.connections.pop()[1].close()

    async def call(
        self, path: str, body: Json | None = None, key: str | None = None, method: str | None = None
    ) -> tuple[int, Json]:
        """The status and the JSON of the answer, or 0 if there is none."""
        writer, method = None, method or ("POST" if body else "GET")
        try:
            async with asyncio.timeout(30):
                if self.connections:
                    reader, writer, token = self.connections.pop()
                else:
                    token = (self.data / "api-token").read_text().strip()
                    reader, writer = await asyncio.open_connection(str(self.ip), self.port)
                text = json.dumps(body) if body else ""
                head = f"{method} /v1/{path} HTTP/1.1\r\nHost: {self.ip}:{self.port}\r\n"
                head += (
                    f"Content-Type: application/json\r\nContent-Length: {len(text)}\r\nIdempotency-Key: {key}\r\n"
                    * bool(body)
                )
                writer.write(f"{head}Authorization: Bearer {token}\r\n\r\n{text}".encode())
                reply = (await reader.readuntil(b"\r\n\r\n")).lower()
                status, answer = int(reply.split()[1]), {}
                if status != 204:
                    answer = json.loads(
                        await reader.readexactly(int(reply.partition(b"content-length:")[2].split()[0]))
                    )
                if status != 401:  # Otherwise the token was read just before a restart replaced it.
                    self.connections.append((reader, writer, token))
                    writer = None
                return status, answer
        except (OSError, EOFError, ValueError, IndexError):
            return 0, {}
        finally:
            if writer:
                writer.close()

    def usage(self) -> dict[str, float]:
        """What the running process has used."""
        used: dict[str, float] = defaultdict(float)
        if not self.process:
            return used
        try:
            pid = used["pid"] = self.process.pid
            used["cpu_s"] = cpu_seconds(pid)
            for task in os.listdir(f"/proc/{pid}/task") if self.is_sampled else []:
                with open(f"/proc/{pid}/task/{task}/status") as file:
                    status = file.read()
                used["heap_mb"] = int(status.partition("RssAnon:")[2].split(None, 1)[0]) / 1000
                used["wakes"] += int(status.partition("\nvoluntary_ctxt_switches:")[2].split(None, 1)[0])
                used["threads"] += 1
        except (OSError, IndexError):
            pass
        return used


Link = namedtuple("Link", "index ip port kind dialler target")
Counts = namedtuple("Counts", "out back packets_out packets_back overflowed late")
Sample = namedtuple("Sample", "at counts idle_ticks all_ticks spent")
Spent = namedtuple("Spent", "started_at computing waiting_for_core on_disk")
SETTINGS, COUNTS, UP_AT = struct.Struct("8I"), struct.Struct("32x6Q"), 28  # `struct link` in shaper.c


class Mesh:
    """The map, the processes and the links."""

    def __init__(self, args: argparse.Namespace, scratch: Path) -> None:
        self.args, self.scratch, self.folder, self.rng = args, scratch, scratch / "mesh", random.Random(args.seed)
        self.nodes: list[Node] = []
        self.links: list[Link] = []
        self.shapers: list[subprocess.Popen] = []
        self.addresses: dict[int | str, str] = {}
        self.environment: dict[str, str] | None = None
        # Each trunk's first road, and the villages beyond that.
        self.trunks: list[tuple[list[Link], list[int]]] = []
        # Each mover's links at home, and away.
        self.moves: list[tuple[list[Link], list[Link]]] = []
        self.reserved, self.places = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(PORTS)], 0
        for reservation in self.reserved:
            reservation.bind(("127.0.0.1", 0))
        self.ledger, self.agency = Node(self, "ledger", "ledger"), Node(self, 0, "agency")
        count = max(1, round(args.phones / VILLAGE))
        self.phones = [Node(self, n + 1, "light", n * count // args.phones) for n in range(args.phones)]
        self.villages = [list(group) for _, group in itertools.groupby(self.phones, lambda phone: phone.village)]
        self.gateway = self.phones[0]
        self.gateway.kind, self.gateway.is_certified, self.agency.is_certified = "gateway", True, True
        full = self.rng.sample(self.phones[1:], len(self.phones) - 1)[: round(args.phones * args.full)]
        for n, phone in enumerate(full):
            phone.kind, phone.is_certified = "full", n < len(full) * args.certified
        if args.kiosks:
            self.certify_in_each_village()
        self.uplink = self.link(self.gateway, self.ledger, "uplink")
        self.link(self.agency, self.ledger, "wire")
        self.lay_roads([self.lay_village(village) for village in self.villages])
        # A cheat's second phone is beside the agency, so that her other spend is settled while the first is cut off.
        trunk, beyond = max(self.trunks, key=lambda trunk: len(trunk[1]), default=([], []))
        self.cut, beyond = (trunk, beyond) if args.cut == "trunk" and trunk else ([self.uplink], list(range(count)))
        cheats = self.rng.sample([p for p in self.phones if p.kind == "light" and p.village in beyond], args.cheats)
        self.twins = {cheat: Node(self, cheat.key, "light") for cheat in cheats}
        for twin in self.twins.values():
            self.link(twin, self.agency, "wire")
        self.elsewhere = Node(self, args.phones + 1, "elsewhere") if args.elsewhere else None
        if self.elsewhere:
            self.link(self.elsewhere, self.ledger, "wire")
        self.honest = [
            [p for p in village if p not in self.twins and p is not self.gateway] for village in self.villages
        ]

    def certify_in_each_village(self) -> None:
        """Takes a full node if the village has one. The rest of the map stays the same."""
        for village in self.villages:
            if not any(phone.is_certified for phone in village):
                kiosk = next((phone for phone in village if phone.kind == "full"), village[0])
                kiosk.kind, kiosk.is_certified = "full", True

    def new_place(self) -> tuple[ipaddress.IPv4Address, int]:
        self.places += 1
        return ipaddress.IPv4Address("127.77.0.0") + self.places, self.reserved[self.places % PORTS].getsockname()[1]

    def link(self, dialler: Node, target: Node, kind: str) -> Link:
        link = Link(len(self.links), *self.new_place(), kind, dialler, target)
        dialler.flags += ["--ledger" if target is self.ledger else "--peer", f"{link.ip}:{link.port}"]
        for links in (self.links, dialler.links, target.links):
            links.append(link)
        return link

    def lay_village(self, phones: list[Node]) -> list[Node]:
        """Links each phone to its nearest. Returns those that never move, which are connected by themselves."""
        place = {phone: complex(self.rng.random(), self.rng.random()) for phone in phones}
        away = {phone: complex(self.rng.random(), self.rng.random()) for phone in phones[-int(len(phones) * MOVERS) :]}
        still, pairs = [phone for phone in phones if phone not in away], []

        def nearest(spot: complex, among: list[Node]) -> list[Node]:
            return sorted(among, key=lambda other: abs(place[other] - spot))[: NEAREST + 1]

        for phone in phones:
            pairs += [(phone, other) for other in nearest(place[phone], phones)[1:]]
        closest = dict.fromkeys(still[1:], still[0])  # Prim's spanning tree
        while closest:
            new = min(closest, key=lambda phone: abs(place[phone] - place[closest[phone]]))
            pairs.append((new, closest.pop(new)))
            closest = {phone: nearest(place[phone], [old, new])[0] for phone, old in closest.items()}
        for pair in {frozenset(pair): pair for pair in pairs}.values():
            self.link(*pair, "village")
        if "move" in self.args.phases:
            for phone, spot in away.items():
                home = list(phone.links)
                self.moves.append((home, [self.link(phone, other, "village") for other in nearest(spot, still)]))
        return still

    def lay_roads(self, ends: list[list[Node]]) -> None:
        """Each trunk first grows to its full depth, and then branches anywhere."""
        depth = {0: 0}
        self.trunks = [([], []) for _ in range(min(self.args.trunks, math.ceil((len(ends) - 1) / DEPTH)))]
        for village in range(1, len(ends)):
            first_road, beyond = self.trunks[(village - 1) // DEPTH % len(self.trunks)]
            parent = (
                [0, *beyond][-1] if len(beyond) < DEPTH else self.rng.choice([v for v in beyond if depth[v] < DEPTH])
            )
            pairs = zip(self.rng.sample(ends[village], 2), self.rng.sample(ends[parent], 2), strict=True)
            road = [self.link(far, near, "road") for far, near in pairs]
            first_road += road * (parent == 0)
            depth[village] = depth[parent] + 1
            beyond.append(village)

    def best_paths(self, extend: Callable[[float, Node], float], sources: list[Node]) -> dict[Node, float]:
        """Each phone's least cost from any source. `extend` gives the cost of a path with one more node."""
        spare = {link.index for _, away in self.moves for link in away}
        costs: dict[Node, float] = {}
        queue = sorted((0.0, id(source), source) for source in sources)
        while queue:
            cost, _, node = heapq.heappop(queue)
            if node not in costs:
                costs[node] = cost
                for link in (link for link in node.links if link.index not in spare):
                    other = link.target if link.dialler is node else link.dialler
                    heapq.heappush(queue, (extend(cost, other), id(other), other))
        return {phone: costs[phone] for phone in self.phones}

    def hops(self) -> dict[Node, float]:
        return self.best_paths(lambda hops, _: hops + 1, [self.gateway])

    def hops_to_certified_node(self) -> dict[Node, float]:
        return self.best_paths(lambda hops, _: hops + 1, [phone for phone in self.phones if phone.is_certified])

    def whereabouts(self, phones: list[Node]) -> Json:
        """What sets these phones apart on the map. Hops are medians."""
        villages = Counter(phone.village for phone in phones).most_common(3)
        to_gateway, to_certified = self.hops(), self.hops_to_certified_node()
        return {
            "villages": " ".join(f"{village} ({count})" for village, count in villages),
            "full nodes": sum(phone.kind != "light" for phone in phones),
            "hops to the gateway": spread((to_gateway[phone] for phone in phones), None)[0],
            "hops to a certified node": spread((to_certified[phone] for phone in phones), None)[0],
        }

    def connected_at(self) -> dict[Node, float]:
        """When the last phone on each phone's first path to the gateway started."""
        paths = self.best_paths(lambda at, node: max(at, node.started_at), [self.gateway])
        return {phone: max(at, self.gateway.started_at) for phone, at in paths.items()}

    def forge_into(self, folder: Path, certified: str) -> None:
        trace, accounts = self.scratch / "trace.csv", range(1, self.args.phones + self.args.strangers + 1)
        trace.write_text(
            "time,side,payer,payee,amount,received\n" + "".join(f"0,all,0,{n},{FUNDS},1\n" for n in accounts)
        )
        with open(trace, "a") as file:  # This leaves the agency the money for aid day.
            file.write(f"0,all,0,1,{GRANT * len(accounts)},1\n0,all,1,0,{GRANT * len(accounts)},1\n")
            file.writelines(self.payments_elsewhere())
        keys = ",".join(map(str, range(self.args.phones + 1 + bool(self.elsewhere))))
        subprocess.run(
            [self.args.kestrel, "forge", trace, folder, "--keys", keys, "--settled-all", "--certify", certified],
            check=True,
        )

    def forge(self) -> None:
        args, certified = self.args, ",".join(str(node.key) for node in self.nodes if node.is_certified)
        if args.forged:
            inputs = (args.phones, args.strangers, args.elsewhere, args.seed, self.longest_run(), certified)
            kept = Path(args.forged) / hashlib.sha256(repr(inputs).encode()).hexdigest()[:16]
            if not kept.exists():
                self.forge_into(self.scratch / "forged", certified)
                kept.parent.mkdir(parents=True, exist_ok=True)
                shutil.move(self.scratch / "forged", kept)
            shutil.copytree(kept, self.folder)
        else:
            self.forge_into(self.folder, certified)
        with open(self.folder / "accounts.csv") as file:
            self.addresses = {int(row["account"]): row["address"] for row in csv.DictReader(file)}
        with ThreadPoolExecutor() as pool:
            folders = [node.data for node in self.nodes if node.kind not in ("ledger", "light")]
            list(pool.map(shutil.copytree, itertools.repeat(self.folder / "all"), folders))

    def longest_run(self) -> float:
        phase = max(self.args.seconds, 60) + self.args.limit + self.args.rest
        return (len(self.args.phases) + 2) * phase + self.args.patchy * ("patchy" in self.args.phases)

    def payments_elsewhere(self) -> Iterator[str]:
        """Rows of a trace, enough for the longest possible run. Strangers trade in villages, as the phones do."""
        args, rng, minute = self.args, random.Random(self.args.seed), int(time.time()) // 60
        villages = range(args.phones + 2, args.phones + args.strangers - VILLAGE, VILLAGE)
        for n in range(int(self.longest_run() * args.elsewhere)):
            home = rng.choice(villages)
            there = home if rng.random() < IN_VILLAGE else rng.choice(villages)
            payer = home + rng.randrange(VILLAGE)
            payee = there + rng.randrange(STALLS if rng.random() < TO_STALLS else VILLAGE)
            if payer != payee:
                yield f"{60 * minute + n // args.elsewhere},elsewhere,{payer},{payee},{rng.randrange(100, 2000)},1\n"

    def trade_elsewhere(self, share: float) -> None:
        """Sets the rest of the valley's rate, as a share of its peak."""
        if self.elsewhere and self.elsewhere.process and self.elsewhere.process.stdin:
            self.elsewhere.process.stdin.write(f"{round(self.args.elsewhere * share)}\n".encode())
            self.elsewhere.process.stdin.flush()

    def mark_syncs(self) -> None:
        """From now on each node's syncs leave marks. What its disk already has is durable."""
        library = self.scratch / "sync_marks.so"
        source = Path(__file__).with_name("sync_marks.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
        self.environment = os.environ | {"LD_PRELOAD": str(library)}
        os.setxattr(library, "user.synced", bytes(8))  # This fails at once if the disk cannot keep marks.
        for phone in self.phones:
            for path in phone.files():
                os.setxattr(path, "user.synced", path.stat().st_size.to_bytes(8, sys.byteorder))

    def start_shapers(self) -> None:
        program, table = self.scratch / "shaper", self.scratch / "links"
        subprocess.run(["cc", "-O2", "-o", program, Path(__file__).with_name("shaper.c")], check=True)
        table.write_bytes(bytes(COUNTS.size * len(self.links)))
        with open(table, "r+b") as file:
            self.table = mmap.mmap(file.fileno(), 0)
        self.set_rates(50 if self.args.warm else 1)
        shards = math.ceil(len(self.links) / 1500)
        for shard in range(shards):
            command = [str(word) for word in (program, table, shard, shards)]
            shaper = subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True)
            self.shapers.append(shaper)
            if not shaper.stdout or not shaper.stdout.readline():
                sys.exit("a shaper did not start")

    def set_rates(self, times: int) -> None:
        for link in self.links:
            rate, round_trip, loss = RADIO[link.kind]
            settings = (
                int(link.ip),
                int(link.target.ip),
                link.port,
                link.target.port,
                min(10**9, rate * times),
                int(round_trip * 5e5),
                int(loss * 1e6),
            )
            self.table[link.index * COUNTS.size : link.index * COUNTS.size + SETTINGS.size] = SETTINGS.pack(
                *settings, 1
            )
        self.switch([link for _, away in self.moves for link in away], False)

    def switch(self, links: list[Link], up: bool) -> None:
        for link in links:
            self.table[link.index * COUNTS.size + UP_AT] = up

    def counts(self) -> list[Counts]:
        return [Counts(*row) for row in COUNTS.iter_unpack(self.table[:])]

    def end(self) -> None:
        processes = [node.process for node in self.nodes if node.process] + self.shapers
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()


class Meter:
    """What the links, the processes and the machine spend from now until `read`."""

    def __init__(self, mesh: Mesh) -> None:
        self.mesh, self.used = mesh, {node: node.usage() for node in mesh.nodes}
        self.samples: list[Sample] = []
        self.harness = self.harness_seconds()
        self.tallies()
        self.sample()
        self.sampling = asyncio.create_task(self.keep_sampling())

    def harness_seconds(self) -> Counter[str]:
        shapers = sum(cpu_seconds(shaper.pid) for shaper in self.mesh.shapers)
        return Counter({"shapers": round(shapers), "script": round(time.process_time())})

    def tallies(self) -> list[Tally]:
        return [phone.read_tally() for phone in self.mesh.phones[1:] if self.mesh.args.tally]

    def sample(self) -> None:
        self.samples.append(self.take_sample())

    def take_sample(self) -> Sample:
        cores = {f"cpu{n}" for n in os.sched_getaffinity(0)}
        rows = [
            list(map(int, row[1:9]))
            for row in map(str.split, Path("/proc/stat").read_text().splitlines())
            if row[0] in cores
        ]
        nodes = [node for node in (self.mesh.ledger, *self.mesh.phones) if node.process and node.is_sampled]
        spent = {node: node.time_spent() for node in nodes}
        idle, ticks = sum(row[3] + row[4] for row in rows), sum(map(sum, rows))
        return Sample(now(), self.mesh.counts(), idle, ticks, spent)

    def time_spent(self, until: float) -> Json:
        """The percent of the time up to then that each kind of node has spent on each thing, on average.

        A node is sending while the busiest of its links is in use. For the rest of the time it waits for others.
        """
        first, last = self.samples[0], min(self.samples[1:], key=lambda sample: abs(sample.at - until))
        shares = defaultdict(list)
        for node, late in last.spent.items():
            early = first.spent[node] if late.started_at < first.at else Spent(late.started_at, 0, 0, 0)
            sending = 0.0
            for link in node.links:
                way = 0 if link.dialler is node else 1
                sent = last.counts[link.index][way] - first.counts[link.index][way]
                sending = max(sending, sent / RADIO[link.kind][0])
            seconds = last.at - max(first.at, late.started_at)
            if seconds > 1:
                spent = [b - a for a, b in zip(early[1:], late[1:], strict=True)]
                shares[node.kind].append([100 * part / seconds for part in (*spent, sending)])
        names = (*Spent._fields[1:], "sending")
        return {
            kind: {name: round(sum(row[n] for row in rows) / len(rows), 1) for n, name in enumerate(names)}
            for kind, rows in shares.items()
        }

    async def keep_sampling(self) -> None:
        while True:
            await asyncio.sleep(10)
            self.samples.append(await asyncio.to_thread(self.take_sample))
            if self.mesh.args.verbose:
                rates, busiest, idle = self.between(*self.samples[-2:])
                packets = round(sum(rate.packets_out + rate.packets_back for rate in rates))
                say(f"  busiest B/s {busiest}, {packets} packets/s, machine idle {idle}")

    def between(self, early: Sample, late: Sample) -> tuple[list[Counts], dict[str, int], float]:
        """Each link's counts a second, the busiest way of each kind of link, and the machine's idle share."""
        seconds, busiest = late.at - early.at, dict.fromkeys(("road", "uplink", "village"), 0)
        rates = [
            Counts(*((b - a) / seconds for a, b in zip(*pair, strict=True)))
            for pair in zip(early.counts, late.counts, strict=True)
        ]
        for link, rate in zip(self.mesh.links, rates, strict=True):
            if link.kind in busiest:
                busiest[link.kind] = round(max(busiest[link.kind], rate.out, rate.back))
        return rates, busiest, round((late.idle_ticks - early.idle_ticks) / max(1, late.all_ticks - early.all_ticks), 2)

    async def read_aside(self) -> Json:
        """A reading takes a second or two, which must not count in the times of the payments that are under way."""
        self.sampling.cancel()
        await asyncio.wait([self.sampling])
        return await asyncio.to_thread(self.read)

    def read(self, until: float = math.inf) -> Json:
        """`until` ends `time_spent` early, so that it leaves the slowest tenth out."""
        self.sampling.cancel()
        self.sample()
        mesh, seconds, used = self.mesh, self.samples[-1].at - self.samples[0].at, defaultdict(list)
        for node in [mesh.ledger, *mesh.phones]:
            late = node.usage()
            early = self.used[node] if self.used[node]["pid"] == late["pid"] else defaultdict(float)
            used[node.kind].append(
                (
                    1000 * (late["cpu_s"] - early["cpu_s"]) / seconds,
                    (late["wakes"] - early["wakes"]) / seconds,
                    late["heap_mb"],
                    node.is_sampled,
                )
            )
        rates, busiest, idle = whole = self.between(self.samples[0], self.samples[-1])
        spans = [self.between(*pair) for pair in itertools.pairwise(self.samples[:-1])] or [whole]
        radio = [
            sum(rates[link.index].out + rates[link.index].back for link in phone.links) for phone in mesh.phones[1:]
        ]
        packets = sum(rate.packets_out + rate.packets_back for rate in rates)
        figures: Json = {
            "seconds": round(seconds),
            "time_spent": self.time_spent(min(until, self.samples[-1].at)),
            "busiest_B_s": busiest,
            "busiest_10s_B_s": {kind: max(span[1][kind] for span in spans) for kind in busiest},
            "all_trunks_B_s": [
                round(sum(rates[link.index][way] for road, _ in mesh.trunks for link in road)) for way in (0, 1)
            ],
            "radio_MB_day": spread([rate * 86_400 / 1e6 for rate in radio], None),
            "machine": {
                "idle": idle,
                "least_idle_10s": min(span[2] for span in spans),
                "packets_s": round(packets),
                "late_packets": round(sum(rate.late for rate in rates) / max(1, packets), 3),
                "cores_used_by": {kind: round(sum(row[0] for row in rows) / 1000, 1) for kind, rows in used.items()}
                | {name: round(cpu / seconds, 1) for name, cpu in (self.harness_seconds() - self.harness).items()},
            },
        }
        if mesh.args.tally:
            tallies = self.tallies()
            figures["sent_by_each"] = commonest(tallies)
            full = [it for it, phone in zip(tallies, mesh.phones[1:], strict=True) if phone.kind == "full"]
            figures["sent_by_each_full_node"] = commonest(full)
            figures["sent_by_busiest"] = commonest([tallies[radio.index(max(radio))]])
        relay = mesh.phones[1 + radio.index(max(radio))]
        figures["busiest_relay"] = {
            "kind": relay.kind,
            "links": [[link.kind, *(round(it, 1) for it in rates[link.index][:4])] for link in relay.links],
        }
        for column, name in enumerate(("cpu_ms_s", "wakes_s", "heap_MB")):
            figures[name] = {
                kind: spread(row[column] for row in rows if row[-1] or column == 0)[: len(rows)]
                for kind, rows in used.items()
            }
        return figures
