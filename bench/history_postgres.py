"""The stage `postgres` of `history_trials.py`: two ledger processes on the three servers of deploy/postgres.

The second process is no node of the mesh. Gateways reach it directly, so use no fault that cuts an uplink.
"""

import asyncio
import atexit
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import history
import history_power
import rig

Judge = Any

SERVERS = Path(__file__).resolve().parents[1] / "deploy" / "postgres" / "local"
WEIGHTS = {"fail-over": 8, "second-ledger": 3}
RESUME_S = 30


def servers(*words: object) -> str:
    return subprocess.run([SERVERS, *map(str, words)], stdout=subprocess.PIPE, text=True, check=True).stdout.strip()


class Mesh(history_power.Mesh):
    def __init__(self, args: Any) -> None:
        self.database: list[str] = []
        super().__init__(args)
        self.servers = Path(servers("start"))
        atexit.register(servers, "stop", self.servers)
        database = ["--database", (self.servers / "url").read_text().strip()]
        self.ledger.data.rename(first := self.folder / "first-database")
        gateways = [word for gateway in self.gateways for word in ("--gateway", gateway.address)]
        self.command("restore", first, *database, *gateways).check_returncode()
        self.database = database
        at = self.ledger.flags.index("--mirror")
        self.ledger.flags[at : at + 2] = database
        self.second = history.Device(self, "second", "L", "ledger")
        key = self.folder / "nodes" / "second.key"
        key.touch(0o600)
        key.write_bytes((self.forged / "keys" / "ledger.key").read_bytes())
        self.second.flags = [*self.ledger.flags]
        self.second.flags[self.second.flags.index("--key") + 1] = key
        for ledger in self.ledger, self.second:
            ledger.data.mkdir()
        for gateway in self.gateways:
            gateway.flags += ["--ledger", f"{rig.HOST}:{self.second.port}"]
        atexit.register(self.second.kill)

    def words(self, *words: object) -> list[str]:
        """The ledger's tools read its database."""
        verb, source = words[0], Path(str(words[-1]))
        if self.database and verb in ("backup", "postings") and source == self.ledger.data:
            return super().words(*words[:-2], *self.database)
        if self.database and verb == "dump" and source.name.startswith("ledger"):
            return super().words(*words, *self.database)
        return super().words(*words)


class Faults(history_power.Faults):
    def __init__(self, mesh: Any, load: Any, seed: int) -> None:
        super().__init__(mesh, load, seed)
        self.servers_turn = asyncio.Lock()
        mesh.start(mesh.second)

    async def rage(self, kinds: list[str], seconds: float, gap_s: float) -> None:
        asking = self.load.spawn(self.load.every(8, self.ask_second))
        await super().rage(kinds, seconds, gap_s)
        asking.cancel()
        await self.mesh.stop(self.mesh.second)

    async def ask_second(self) -> None:
        mesh = self.mesh
        t0 = mesh.now()
        both = await asyncio.gather(mesh.get(mesh.ledger, "status"), mesh.get(mesh.second, "status", event="second"))
        if all(status and status["settlement"] == "signing" for status in both):
            mesh.note("both", t0=t0, checkpoint=max(status["checkpoint"] for status in both))
        if orders := [order for order in self.load.orders[-40:] if order.id]:
            id = self.rng.choice(orders).id
            await mesh.get(mesh.ledger, f"payments/{id}")
            await mesh.get(mesh.second, f"payments/{id}", event="second")

    async def fault_fail_over(self) -> None:
        """The primary is killed or frozen, and stays away for longer than settlement may take to resume."""
        mesh = self.mesh
        if self.servers_turn.locked():
            return
        async with self.servers_turn:
            primary, how = (
                await asyncio.to_thread(servers, "primary", mesh.servers),
                self.rng.choice(("kill", "freeze")),
            )
            self.note(f"primary-{how}")
            t0 = mesh.now()
            await asyncio.to_thread(servers, how, mesh.servers, primary)
            await asyncio.sleep(RESUME_S + 3)
            mesh.note("fail-over", how=how, t0=t0)
            mesh.note("out", node="ledger", how="paused", t0=t0)
            await asyncio.to_thread(servers, "revive", mesh.servers, primary)
            await asyncio.to_thread(servers, "ready", mesh.servers)

    async def fault_second_ledger(self) -> None:
        """One of the two processes is killed or paused, while the other runs."""
        mesh = self.mesh
        if mesh.ledger.busy or mesh.second.busy:
            return
        if self.rng.random() < 0.5:
            harm = self.rng.choice((self.fault_ledger_kill, self.fault_ledger_pause))
            return await harm()
        self.note("second-ledger")
        mesh.second.busy = True
        mesh.kill(mesh.second)
        await self.wait(1, 10)
        mesh.start(mesh.second)
        await asyncio.sleep(3)
        mesh.second.busy = False


def had_no_primary(court: Judge, dump: dict[str, Any]) -> bool:
    is_in_a_fail_over = any(it["t0"] <= dump["t"] <= it["t"] for it in court.events["fail-over"])
    is_refused = dump["node"] == "ledger" and "the database failed" in (dump["error"] or "")
    return court.excused(21, "the ledger's database cannot be dumped in a fail-over", is_in_a_fail_over and is_refused)


def signing_checkpoints(court: Judge) -> list[tuple[float, int]]:
    """Either process may be a moment behind the other, which has committed. So the ledger has the later of the two."""
    stopped_at = max(event["t"] for event in court.events["exit"] if event["node"] == "second")
    alone = [it for it in history.Judge.signing_checkpoints(court) if it[0] > stopped_at + 1]
    return sorted([(event["t0"], event["checkpoint"]) for event in court.events["both"]] + alone)


def checkpoints(court: Judge) -> list[tuple[float, int]]:
    calls = court.answers("status") + [it for it in court.events["second"] if it["path"] == "status"]
    return sorted((call["t"], call["answer"]["checkpoint"]) for call in calls if call["status"] == 200)


def longest_stall(court: Judge, fail_over: dict[str, Any]) -> float:
    """The longest time in which no node showed a new checkpoint, while that server was away."""
    highest, since, longest = 0, fail_over["t0"], 0.0
    for t, number in checkpoints(court):
        if number > highest and fail_over["t0"] < t < fail_over["t"]:
            longest, since = max(longest, t - since), t
        highest = max(highest, number)
    return round(max(longest, fail_over["t"] - since), 1)


def loaded_fail_overs(court: Judge) -> list[dict[str, Any]]:
    """Those in which clients went on paying to the end."""
    last_sale = max((event["t"] for event in court.events["sale"]), default=0)
    return [event for event in court.events["fail-over"] if event["t"] < last_sale]


def violations(court: Judge) -> Iterator[Any]:
    for event in loaded_fail_overs(court):
        if (seconds := longest_stall(court, event)) > RESUME_S:
            yield court.found(62, f"settlement did not resume within {RESUME_S} s", f"{seconds} s: {event}")
    final_at: dict[str, float] = {}
    for s in court.sightings:
        if s.final:
            final_at.setdefault(s.id, s.call["t"])
    for call in (it for it in court.events["second"] if it["path"] != "status"):
        id, answer = call["path"].partition("/")[2], call["answer"]
        block = court.end.get(id)
        if call["status"] == 404 and block and block.anchored and final_at.get(id, call["t0"]) < call["t0"]:
            yield court.found(222, "the second process denies a final payment", call)
        if call["status"] == 200 and answer["final"]:
            if not block or (block.verdict, block.moved) != (answer["verdict"], answer["moved"]):
                yield court.found(222, "a final answer of the second process is not the end's", call)


def reached(court: Judge) -> dict[str, Any]:
    stalls = [longest_stall(court, event) for event in loaded_fail_overs(court)]
    return {"fail_overs": len(court.events["fail-over"]), "stalls_s": stalls} if court.events["second"] else {}
