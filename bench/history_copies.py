"""Backups and exports of running nodes for `history_trials.py`. Each must be a part of the ledger's last postings."""

import asyncio
import hashlib
import random
import shutil
import subprocess
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Judge = Any

SETTLING_S = 30  # for which a node that has been out may refuse


def fingerprint(postings: list[str]) -> dict[str, Any]:
    numbers = [int(line.partition(",")[0]) for line in postings]
    digest = hashlib.sha256("\n".join(sorted(postings)).encode()).hexdigest()
    return {"first": min(numbers, default=0), "last": max(numbers, default=0), "digest": digest}


def complaint(done: Any) -> str:
    return f"exit {done.returncode}: {done.stderr}" if done.returncode else ""


class Operator:
    """Makes one copy at a time. One folder takes most backups, and some of those are killed half way."""

    def __init__(self, mesh: Any, seed: int) -> None:
        self.mesh, self.rng, self.turn = mesh, random.Random(f"copies {seed}"), asyncio.Lock()
        self.folder, self.network = mesh.folder / "copies", ["--network", mesh.forged / "network.json"]
        self.ranges: list[Path] = []
        self.folder.mkdir()

    async def copy(self) -> None:
        if not self.turn.locked():
            async with self.turn:
                await self.rng.choice((self.back_up, self.back_up, self.export, self.export_range))()

    async def run(self, *words: object) -> Any:
        return await asyncio.to_thread(self.mesh.command, *words)

    async def back_up(self) -> None:
        """Each ledger key needs a folder of its own."""
        mesh = self.mesh
        folder = self.folder / f"backup-{mesh.ledger.flags[mesh.ledger.flags.index('--key') + 1].parent.name}"
        if self.rng.random() < 0.2:
            shutil.rmtree(folder, ignore_errors=True)
        if folder.exists() and self.rng.random() < 0.3 and (process := mesh.start_backup(folder)):
            await asyncio.sleep(self.rng.uniform(0, 0.1))
            if process.poll() is None:
                mesh.note("fault", kind="kill-a-backup", nodes=[])
            process.kill()
            process.communicate()
        t0 = mesh.now()
        if not (process := mesh.start_backup(folder)):
            return
        _, said = await asyncio.to_thread(process.communicate)
        done = subprocess.CompletedProcess("backup", process.returncode, stderr=said)
        read = None if done.returncode else await self.run("postings", "--data", folder)
        self.note("backup", mesh.ledger, t0, done, read, read.stdout if read else "")

    async def export(self) -> None:
        mesh, folder = self.mesh, self.folder / "export"
        node, t0 = self.rng.choice([node for node in (mesh.ledger, *mesh.honest) if node.kind in "LG"]), mesh.now()
        done = await self.run("export", folder, *self.network, "--data", node.data)
        audit = None if done.returncode else await self.run("audit", folder, *self.network)
        self.note("export", node, t0, done, audit, (folder / "postings.csv").read_text() if audit else "")
        shutil.rmtree(folder, ignore_errors=True)

    async def export_range(self) -> None:
        """All ranges so far are audited together."""
        mesh, folder, t0 = self.mesh, self.folder / f"range-{len(self.ranges)}", self.mesh.now()
        after = ["--after", self.ranges[-1]] if self.ranges else []
        done = await self.run(
            "export", folder, "--through", "latest", *after, *self.network, "--data", mesh.ledger.data
        )
        if done.returncode:
            shutil.rmtree(folder, ignore_errors=True)
            return self.note("range", mesh.ledger, t0, done, None, "")
        self.ranges.append(folder)
        audit = await self.run("audit", *self.ranges, *self.network)
        parts = [(it / "postings.csv").read_text().partition("\n")[2] for it in self.ranges]
        self.note("range", mesh.ledger, t0, done, audit, "header\n" + "".join(parts))

    def note(self, kind: str, node: Any, t0: float, done: Any, check: Any, postings: str) -> None:
        errors = {"refusal": complaint(done), "error": check and complaint(check)}
        self.mesh.note("copy", kind=kind, node=node.name, t0=t0, **errors, **fingerprint(postings.splitlines()[1:]))


def violations(court: Judge) -> Iterator[Any]:
    postings = [(int(line.partition(",")[0]), line) for line in court.record.postings[1:]]
    for copy in court.events["copy"]:
        kind, node = copy["kind"], copy["node"]
        promise = 220 if kind == "backup" else 221
        if copy["refusal"]:
            is_out = not court.calm(node, copy["t0"] - SETTLING_S, copy["t"])
            is_empty = kind == "range" and "nothing to export" in copy["refusal"]
            if not court.excused(promise, "refused near a fault, or as an empty range", is_out or is_empty):
                yield court.found(promise, f"no {kind} of a running node", copy)
            continue
        if copy["error"]:
            yield court.found(promise, f"a {kind} cannot be read, or fails its audit", copy)
            continue
        whole = fingerprint([line for number, line in postings if number <= copy["last"]])
        if whole["digest"] != copy["digest"]:
            yield court.found(promise, f"a {kind} is not the ledger's postings up to its last checkpoint", copy)
        # A backup has what any node has shown, and an export what its own node has on that disk.
        lost_at = max((loss["t"] for loss in court.losses[node] if loss["t0"] < copy["t"]), default=0)
        shown = [it for it in court.answers("status") if it["t"] < copy["t0"]]
        due = [it for it in shown if it["t0"] > lost_at and (it["node"] == node or kind == "backup" and not lost_at)]
        highest = max((it["answer"]["checkpoint"] for it in due), default=0)
        if any(copy["last"] < number <= highest for number, _ in postings):
            yield court.found(promise, f"a {kind} lacks a checkpoint that was shown before it began", copy)


def reached(court: Judge) -> dict[str, int]:
    return dict(Counter(f"{copy['kind']}s" for copy in court.events["copy"] if not copy["refusal"]))
