"""For merge_phones.py: where the time of the full nodes and the wallets goes."""

import asyncio
import contextlib
import itertools
import os
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from catchment_mesh import RADIO, Json, Link, Node, cpu_seconds, now, say
from merge_valleys import Valleys

LOOKS_A_SECOND = 10


class Second(NamedTuple):
    at: float
    statuses: dict[str, Json]
    filled: dict[str, float]  # the share of its rate that each way of the bridge and the uplink carried
    states: dict[str, Counter[str]]  # how often each full node was found computing, on disk or asleep
    heap_mb: dict[str, float]


class Usage(NamedTuple):
    """Of all wallets together, in seconds."""

    at: float
    computing: float
    sending: float
    machine_idle: float


def state_of(node: Node) -> str:
    assert node.process
    letters = set()
    for task in Path(f"/proc/{node.process.pid}/task").iterdir():
        with contextlib.suppress(OSError):
            letters.add((task / "stat").read_text().rpartition(")")[2].split()[0])
    return "computing" if "R" in letters else "disk" if "D" in letters else "asleep"


class Meter:
    def __init__(self, mesh: Valleys, began: float) -> None:
        self.mesh, self.began = mesh, began
        self.seconds: list[Second] = []
        self.usages: list[Usage] = []
        self.road_bytes: list[list[int]] = []  # every ten seconds, what each road has carried away from the far node
        self.statuses: dict[str, Json] = {node.kind: {} for node in mesh.full}
        self.first_statuses: dict[str, Json] = {}
        self.first_bytes = self.link_bytes()
        self.ways = {
            "to far": mesh.bridge,
            "from far": mesh.bridge,
            "to ledger": mesh.uplink,
            "from ledger": mesh.uplink,
        }

    def link_bytes(self) -> dict[str, int]:
        bridge, uplink = (self.mesh.count(link) for link in (self.mesh.bridge, self.mesh.uplink))
        return {"to far": bridge.back, "from far": bridge.out, "to ledger": uplink.out, "from ledger": uplink.back}

    async def poll(self, node: Node) -> None:
        while True:
            status, answer = await node.call("status")
            if status == 200:
                self.statuses[node.kind] = answer
                self.first_statuses.setdefault(node.kind, answer)
            await asyncio.sleep(0.5)

    async def run(self) -> None:
        while True:
            if len(self.seconds) % 10 == 0:
                self.usages.append(self.usage())
                self.road_bytes.append([self.mesh.count(it).back for it in self.mesh.links if it.kind == "road"])
            began, before = now(), self.link_bytes()
            states: dict[str, Counter[str]] = {node.kind: Counter() for node in self.mesh.full}
            for _ in range(LOOKS_A_SECOND):
                await asyncio.sleep(1 / LOOKS_A_SECOND)
                for node in self.mesh.full:
                    states[node.kind][state_of(node)] += 1
            sent = {way: count - before[way] for way, count in self.link_bytes().items()}
            filled = {way: sent[way] / rate_of(link) / (now() - began) for way, link in self.ways.items()}
            heap_mb = {node.kind: node.usage()["heap_mb"] for node in self.mesh.full}
            self.seconds.append(Second(now() - self.began, dict(self.statuses), filled, states, heap_mb))
            if self.mesh.args.verbose and len(self.seconds) % 10 == 0:
                say(*self.line())

    def line(self) -> list[object]:
        keys = ("blocks", "provisional", "checkpoint")
        counts = {kind: [status.get(key) for key in keys] for kind, status in self.statuses.items()}
        kilobytes = {way: (count - self.first_bytes[way]) // 1000 for way, count in self.link_bytes().items()}
        return [round(now() - self.began), counts, "KB", kilobytes]

    def usage(self) -> Usage:
        counts, wallets = self.mesh.counts(), set(self.mesh.phones)
        sending = sum(
            (it.out * (link.dialler in wallets) + it.back * (link.target in wallets)) / rate_of(link)
            for link, it in zip(self.mesh.links, counts, strict=True)
        )
        computing = sum(cpu_seconds(wallet.process.pid) for wallet in wallets if wallet.process)
        cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        rows = [row for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in cores]
        idle = sum(int(row[4]) + int(row[5]) for row in rows) / os.sysconf("SC_CLK_TCK") / len(cores)
        return Usage(now() - self.began, computing, sending, idle)

    def gateway_behind_s(self) -> int:
        """The longest that the ledger had a checkpoint which did not count at the gateway."""
        longest, oldest = 0.0, 0
        seconds = [it for it in self.seconds if it.statuses["ledger"] and it.statuses["gateway"]]
        for index, second in enumerate(seconds):
            counted = second.statuses["gateway"]["checkpoint"]
            while oldest < index and seconds[oldest].statuses["ledger"]["checkpoint"] <= counted:
                oldest += 1
            longest = max(longest, second.at - seconds[oldest].at)
        return round(longest)

    def shares(self, start: float, end: float) -> Json:
        """Percent of that time. A node that is asleep is sending or receiving if that way of a link is half full."""
        seconds = [second for second in self.seconds if start < second.at <= end]
        ways = {
            "ledger": (["from ledger"], ["to ledger"]),
            "gateway": (["to far", "to ledger"], ["from far", "from ledger"]),
            "far": (["from far"], ["to far"]),
        }
        shares: Json = {}
        for kind, (outward, inward) in ways.items() if seconds else ():
            looks: Counter[str] = Counter()
            for second in seconds:
                is_sending, is_receiving = (any(second.filled[way] > 0.5 for way in it) for it in (outward, inward))
                asleep = "sending" if is_sending else "receiving" if is_receiving else "waiting on idle links"
                looks.update({asleep if state == "asleep" else state: n for state, n in second.states[kind].items()})
            shares[kind] = {state: round(100 * count / looks.total()) for state, count in looks.most_common()}
            shares["links full"] = {
                way: round(100 * sum(second.filled[way] for second in seconds) / len(seconds)) for way in self.ways
            }
        usages = [usage for usage in self.usages if start <= usage.at <= end]
        if len(usages) > 1:
            used = Usage(*(late - early for early, late in zip(usages[0], usages[-1], strict=True)))
            each = 100 / used.at / max(1, len(self.mesh.phones))
            shares["a wallet"] = {
                "computing": round(used.computing * each, 2),
                "sending": round(used.sending * each, 2),
            }
            shares["machine idle"] = round(100 * used.machine_idle / used.at)
        return shares

    def busiest_road(self) -> Json:
        counts = max(zip(*self.road_bytes, strict=True), key=lambda it: it[-1] - it[0], default=(0,))
        tens = [(late - early) // 1000 for early, late in itertools.pairwise(counts)]
        return {"KB": (counts[-1] - counts[0]) // 1000, "KB_in_each_10_s": tens}

    def costs(self) -> Json:
        def heard(kind: str) -> dict[str, int]:
            grown: Counter[str] = Counter(self.statuses[kind]["heard_bytes"])
            grown.subtract(self.first_statuses[kind]["heard_bytes"])
            return {purpose: count // 1000 for purpose, count in grown.most_common() if count >= 1000}

        def bundles(kind: str) -> list[int]:
            merges = [second.statuses[kind].get("merge") for second in self.seconds]
            return list(dict.fromkeys(it["bytes_total"] // 1000 for it in merges if it))

        return {
            "link_KB": {way: (count - self.first_bytes[way]) // 1000 for way, count in self.link_bytes().items()},
            "roads": self.busiest_road(),
            "bundles_KB": {kind: bundles(kind) for kind in self.statuses},
            "heard_KB": {kind: heard(kind) for kind in self.statuses},
            "heap_MB": {kind: round(max(second.heap_mb[kind] for second in self.seconds)) for kind in self.statuses},
        }


def rate_of(link: Link) -> int:
    return RADIO[link.kind][0]
