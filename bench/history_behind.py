"""The stage `behind` of `history_trials.py`: roll-ups and stand-ins, under load, with forks and power cuts.

The first village ends in a gateway, and has hours of settled trade that the others lack. Some bystanders have signed on
both sides. The bridge between the two returns under load, and is so narrow that the far full nodes start stand-ins.
Those nodes are struck while they have a gap, and when a stand-in begins or ends. The fault `ledger-key` is not drawn
at random here, but comes in the first gap.
"""

import asyncio
import contextlib
import random
import shutil
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

import history
import history_power
import history_scenes
import rig
import rule

Device = Any
Json = dict[str, Any]

NEAR, FAR, DOUBLES = range(1_000, 1_600), range(2_000, 2_100), range(1_000, 1_030)
CHECKPOINTS, PAYMENTS_EACH, FAR_PAYMENTS = 9_000, 4, 1_000
# Bytes a second: the first for long enough that stand-ins begin, and the second so that a gap takes seconds to fill.
NARROW, NARROW_S, WIDER = 2_500, 80, 9_000
LATER_ROOT_S = 122  # the guide's wait, and the time to read its end
SAMPLE = 60  # of each side's payments, about which clients ask


def trace_rows(rng: random.Random) -> Iterator[str]:
    yield from (f"0,all,0,{who},10000000,1\n" for who in (*NEAR, *FAR))
    for second in range(1, CHECKPOINTS + 1):
        for _ in range(PAYMENTS_EACH):
            payer, payee = rng.sample(NEAR, 2)
            yield f"{second},near,{payer},{payee},{rng.randint(20, 900)},1\n"
    for _ in range(FAR_PAYMENTS):
        payer, payee = rng.sample(FAR, 2)
        yield f"60,far,{rng.choice(DOUBLES) if rng.random() < 0.1 else payer},{payee},{rng.randint(20, 900)},1\n"


class Mesh(history_power.Mesh):
    def forge(self, _: list[str]) -> None:
        rows = list(trace_rows(self.rng))
        super().forge(rows)
        self.far = [node for node in self.honest if node.village and node.kind != "l"]
        for node in self.far:
            if node.kind == "F":
                history_scenes.make_kiosk(self, node.key)
        addresses = rig.addresses(self.forged)
        self.note("doubles", addresses=[addresses[who] for who in DOUBLES])
        self.sample = []
        for side in "near", "far":
            blocks = rule.read(self.command("dump", "--data", self.forged / side).stdout.splitlines()).values()
            sends = [it for it in blocks if it.kind == "send" and (it.anchored > 2 if side == "near" else not it.final)]
            doubled = [it for it in sends if it.account in {addresses[who] for who in DOUBLES}]
            self.sample += [it.id for part in (sends, doubled) for it in self.rng.sample(part, SAMPLE // 2)]

    def forge_folders(self, trace: Any, keys: list[int], certified: list[int], _: list[str]) -> dict[int, str]:
        flags = ["--settled-side", "near", "--fill-ledger"]
        return rig.forge(self.binary, trace, self.forged, keys, flags, certified)

    def start(self, node: Device) -> None:
        """The ledger is never left to refill its mirror, which takes a sync for each checkpoint."""
        if node is self.ledger and not self.mirror.exists():
            shutil.copytree(node.data, self.mirror)
        super().start(node)

    def first_disk(self, node: Device) -> Any:
        return self.forged / ("far" if node.village else "near")


class Faults(history_power.Faults):
    def __init__(self, mesh: Any, load: Any, seed: int) -> None:
        super().__init__(mesh, load, seed)
        self.bridge, self.apart = mesh.road[0], contextlib.ExitStack()
        self.apart.enter_context(mesh.cut([self.bridge]))

    async def begin(self) -> bool:
        """The far light wallets are set up from bare keys with no ledger in reach, so their owners overrule."""
        for node in self.mesh.phones:
            while not (wallet := await self.mesh.get(node, "wallet") or {}).get("money"):
                if node.village and wallet.get("waits_for") == "ledger":
                    await self.mesh.call(node, "wallet/overrule", {"confirm": True})
                if self.mesh.now() > history.SETTLE_S:
                    raise SystemExit(f"{node.name} did not start")
                await asyncio.sleep(1)
        self.mesh.note("settled", phase="start", t0=0, seconds=self.mesh.now(), complaints={})
        return False

    async def rage(self, kinds: list[str], seconds: float, gap_s: float) -> None:
        self.changes_key = "ledger-key" in kinds
        kinds = [kind for kind in kinds if kind != "ledger-key"]
        watchers = [self.watch(node) for node in self.mesh.far]
        await asyncio.gather(super().rage(kinds, seconds, gap_s), self.meet(), *watchers)

    async def meet(self) -> None:
        with self.apart:
            await asyncio.gather(*(self.cheat_pays(phone) for pair in self.mesh.cheats for phone in pair))
            await self.wait(10, 15)
        with self.mesh.narrow(self.bridge, NARROW):
            await self.wait(NARROW_S)
        with self.mesh.narrow(self.bridge, WIDER):
            await self.over.wait()

    async def watch(self, node: Device) -> None:
        """Each of its states draws one blow at most twice, so that the node gets through in the end."""
        mesh, blows, was_light = self.mesh, Counter[str](), False
        while not self.over.is_set():
            await asyncio.sleep(0.3)
            status, wallet = await mesh.get(node, "status"), await mesh.get(node, "wallet")
            if not status or not wallet:
                continue
            id = self.rng.choice(mesh.sample)
            await mesh.get(node, f"payments/{id}")
            await mesh.get(node, f"accounts/{history.account_of(id)}", event="bystander")
            is_light, state = bool(wallet["light"]), None
            if status["missing_checkpoints"]:
                state = "in-a-gap"
            elif is_light != was_light:
                state = "stand-in-begins" if is_light else "stand-in-ends"
            was_light = is_light
            if state and blows[state] < 2 and not node.busy:
                blows[state] += 1
                if state == "in-a-gap" or self.rng.random() < 0.6:
                    await self.strike(node, state)

    async def strike(self, node: Device, state: str) -> None:
        """In a gap the bridge fails too, so that the gap lasts."""
        self.note(f"power-{state}", node)
        with self.mesh.cut([self.bridge] if state == "in-a-gap" else []):
            asked = self.rng.sample(self.mesh.sample, 20)
            for id in asked:
                await self.mesh.get(node, f"payments/{id}")
            if state == "in-a-gap" and node.kind == "F":
                await self.try_an_export(node)
            if state == "in-a-gap" and self.changes_key:
                self.changes_key = False
                await self.fault_ledger_key()
            await self.cut_power([node], [])
            for id in asked * 2:
                await self.mesh.get(node, f"payments/{id}")
                await self.wait(0.5)

    async def try_an_export(self, node: Device) -> None:
        """A kiosk gives none in a gap. If the gap has just been filled, it must be whole."""
        mesh, folder = self.mesh, self.mesh.folder / f"gap-{node.name}"
        network = ["--network", mesh.forged / "network.json"]
        done = await asyncio.to_thread(lambda: mesh.command("export", folder, *network, "--data", node.data))
        audit = None if done.returncode else await asyncio.to_thread(lambda: mesh.command("audit", folder, *network))
        mesh.note("gap-export", refusal=done.stderr, error=audit and audit.returncode and audit.stdout + audit.stderr)
        shutil.rmtree(folder, ignore_errors=True)


class Judge(history.Judge):
    """It allows two waits that docs/wallet.md describes, and which history.py takes for faults."""

    def study_faults(self) -> None:
        super().study_faults()
        self.cheats |= {address for event in self.events["doubles"] for address in event["addresses"]}
        in_gaps = [it for it in self.events["dump"] if "has yet to fetch" in (it["error"] or "") and not it["last"]]
        self.events["dump"] = [it for it in self.events["dump"] if it not in in_gaps]
        self.events["gap-dump"] = in_gaps

    def may_await_backlog(self, node: str, t0: float, t1: float) -> bool:
        """Whether a full node on its side showed a large bundle in that time, or for 120 s a later state root."""
        if not self.events["doubles"]:
            return False
        full = [name for name in self.side_of(node) if self.nodes[name]["kind"] != "l"]
        statuses = [it["answer"] for it in self.answers("status") if it["node"] in full and t0 <= it["t"] <= t1]
        has_later_root = any((status["state_root"] or 0) > status["checkpoint"] for status in statuses)
        return any(status["merge"] for status in statuses) or has_later_root and t1 < t0 + LATER_ROOT_S

    def side_of(self, node: str) -> list[str]:
        """The nodes on its side of the bridge."""
        bridge, reached = set(self.events["slow"][0]["ways"][0]), [node]
        for near in reached:
            reached += [it for it in self.neighbours[near] if it not in reached and {it, near} != bridge]
        return reached

    def may_be_disputed(self, sighting: Any) -> bool:
        """Only as "Wait", and within a minute of a fault that can have left a backlog somewhere."""
        entry, t = sighting.entry, sighting.call["t"]
        is_waiting = (entry["origin"], entry["advice"], sighting.final) == ("disputed", "wait", False)
        return is_waiting and any(not self.calm(thing, t - 60, t) for thing in list(self.trouble))

    def check_gaps(self) -> Iterator[Any]:
        for export in self.events["gap-export"]:
            if export["error"]:
                yield self.found(201, "an export from a gap fails its audit", export)
        for call in {call["node"]: call for call in self.answers("status")}.values():
            if call["answer"]["missing_checkpoints"]:
                yield self.told(201, "a gap is never filled", call)

    def check_bystanders(self) -> Iterator[Any]:
        """A final balance is the ledger's at the checkpoint that the node counted when it was asked."""
        changes: dict[str, list[tuple[int, int]]] = defaultdict(list)
        for line in self.record.postings[1:]:
            number, account, _, _, change, *_ = line.split(",")
            changes[account].append((int(number), int(change)))
        counted = defaultdict(list)
        for call in self.answers("status"):
            counted[call["node"], call["life"]].append(call)
        for call in (it for it in self.events["bystander"] if it["status"] == 200):
            statuses = counted[call["node"], call["life"]]
            least = max((it["answer"]["checkpoint"] for it in statuses if it["t"] <= call["t0"]), default=0)
            most = min((it["answer"]["checkpoint"] for it in statuses if it["t0"] >= call["t"]), default=rule.NEVER)
            steps = changes[call["path"].partition("/")[2]]
            numbers = [least, *(number for number, _ in steps if least < number <= most)]
            if call["answer"]["final_balance"] not in [sum(c for n, c in steps if n <= at) for at in numbers]:
                yield self.told(200, "a final balance is not the ledger's at the checkpoint that it counts", call)


def reached(court: Any) -> dict[str, int]:
    gaps = {(it["node"], it["life"]) for it in court.answers("status") if it["answer"]["missing_checkpoints"]}
    full = [it for it in court.answers("wallet") if court.nodes[it["node"]]["kind"] != "l"]
    light = [it for it in full if it["answer"]["light"]]
    spans: dict[tuple[str, int], list[float]] = defaultdict(list)
    for call in light:
        spans[call["node"], call["life"]].append(call["t"])
    paid = [it for it in court.calls if it["status"] == 201 and (it["node"], it["life"]) in spans]
    return {
        "lives_with_a_gap": len(gaps),
        "dumps_refused_in_a_gap": len(court.events["gap-dump"]),
        "exports_refused_in_a_gap": sum("has yet to fetch" in it["refusal"] for it in court.events["gap-export"]),
        "lives_with_a_stand_in": len(spans),
        "orders_saved_by_stand_ins": sum(
            spans[it["node"], it["life"]][0] < it["t"] < spans[it["node"], it["life"]][-1] for it in paid
        ),
    }
