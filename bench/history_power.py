"""Power cuts for `history_trials.py`: a kill that also loses unsynced writes.

The judge allows such a disk nothing. It is held to all that a killed process is.
"""

import asyncio
import contextlib
import signal
import subprocess
from pathlib import Path
from typing import Any

import history
import lost_writes

Device = Any


class Mesh(history.Mesh):
    """Every process but the cheats', whose phones share their keys' files, has a disk of lost_writes.py."""

    def __init__(self, args: Any) -> None:
        super().__init__(args)
        self.library = lost_writes.build(self.folder)
        self.disks: dict[Any, lost_writes.Disk] = {}
        # By device, which disk it had when it stopped.
        self.stopped_with: dict[Device, object] = {}
        self.unpowered: set[Device] = set()
        self.backup: subprocess.Popen[str] | None = None
        self.give_disk(self.ledger, self.mirror)
        for node in self.honest:
            self.give_disk(node)
        for notary in self.notaries:
            self.disks[notary] = self.disk(notary.data)
            notary.command[0] = str(self.disks[notary].launcher)
            notary.data.mkdir()
            self.disks[notary].sync_all()

    def disk(self, data: Path, *others: Path) -> lost_writes.Disk:
        return lost_writes.Disk(self.library, self.binary, Path(f"{data}.synced"), [data, *others])

    def give_disk(self, node: Device, *others: Path) -> None:
        self.disks[node] = self.disk(node.data, self.forged / "keys" / f"{node.key}.key*", *others)
        node.binary = self.disks[node].launcher

    def start_backup(self, folder: Path) -> subprocess.Popen[str] | None:
        """It runs on the ledger's machine, so it may sync that disk, and it dies with the ledger."""
        if self.ledger.process.poll() is not None:
            return None
        words = [self.ledger.binary, *self.words("backup", folder, "--data", self.ledger.data)[1:]]
        self.backup = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        return self.backup

    def identity(self, node: Device) -> object:
        return node.disk, node.data.exists() and node.data.stat().st_ino

    def start(self, node: Device) -> None:
        if node in self.disks and self.stopped_with.get(node) != self.identity(node):
            self.disks[node].sync_all()
        super().start(node)

    def end_backup(self, node: Device) -> None:
        if node is self.ledger and self.backup:
            self.backup.kill()
            self.backup.wait()

    async def stop(self, node: Device) -> None:
        await super().stop(node)
        self.end_backup(node)
        self.stopped_with[node] = self.identity(node)

    def kill(self, node: Device) -> None:
        self.end_backup(node)
        if node in self.unpowered and node.process.poll() is None:
            node.process.kill()
            node.process.wait()
            self.lose_writes(node)
            node.kill()
        else:
            super().kill(node)
        self.unpowered.discard(node)
        self.stopped_with[node] = self.identity(node)

    def lose_writes(self, process: Any) -> None:
        self.note("lost-writes", node=process.data.name, files=self.disks[process].cut_power(self.rng))


class Faults(history.Faults):
    EXTRA = history.Faults.EXTRA | {"power": 8, "power-after-saved": 8, "ledger-power": 2, "blackout": 1}

    async def cut_power(self, nodes: list[Device], notaries: list[Any], down_s: float = 2) -> None:
        """All stop in the same instant."""
        mesh, nodes = self.mesh, [node for node in nodes if not node.busy and node in self.mesh.disks]
        async with contextlib.AsyncExitStack() as turn:
            if notaries and not self.notaries_turn.locked():
                await turn.enter_async_context(self.notaries_turn)
            else:
                notaries = []
            for it in nodes + notaries:
                it.process.send_signal(signal.SIGSTOP)
            for node in nodes:
                node.busy = True
            mesh.unpowered.update(nodes)
            stopped_at = mesh.now()
            for notary in notaries:
                notary.kill()
                mesh.lose_writes(notary)
            crashes = [asyncio.create_task(self.crash(node, "kill", down_s)) for node in nodes]
            await self.wait(0, down_s)
            for notary in notaries:
                notary.start()
            for node in nodes:
                mesh.note("out", node=node.name, how="paused", t0=stopped_at)
        await asyncio.gather(*crashes)

    async def fault_power(self) -> None:
        if node := self.victim():
            self.note("power", node)
            await self.cut_power([node], [])

    async def fault_power_after_saved(self) -> None:
        """Right after "saved" or "final", the payer, the payee and all the payer's neighbours lose power."""
        if not (payer := self.victim()) or not (order := await self.saved(payer)):
            return
        if self.rng.random() < 0.5:
            await self.mesh.call(order.payee, f"payments/{order.id}/wait?until=final&seconds=10")
        crowd = self.rng.choice(([payer], [order.payee], list({payer, order.payee, *payer.neighbours})))
        self.note("power-after-saved", *crowd)
        await self.cut_power(crowd, [])
        for node in crowd:
            await self.mesh.get(node, f"payments/{order.id}")

    async def fault_ledger_power(self) -> None:
        """The ledger and all its notaries."""
        self.note("ledger-power", self.mesh.ledger)
        await self.cut_power([self.mesh.ledger], self.mesh.notaries)

    async def fault_blackout(self) -> None:
        self.note("blackout")
        await self.cut_power(self.mesh.nodes, self.mesh.notaries)

    async def fault_notary(self) -> None:
        raise NotImplementedError("that fault changes a notary's files behind its disk's back")
