#!/usr/bin/env python3
"""Disputes after a passer-by has left, and the next sale of a payer who is in dispute."""

import contextlib
import random
import shutil
import struct
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

import rig
from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import GRANT, Mesh, Phone, running, told

# Bytes a second. A backlog then takes a minute or more.
SLOW = 2000
# A backlog of up to 4,096 blocks is not large. A payment has two.
FEW, MORE = 1500, 2300
PRICE = 2000


class Valleys(Mesh):
    """Side `a` has a small, honest backlog. Side `b` has a large one, in which `p` has spent all his money."""

    def _forge(self, trace: Path, keys: Mapping[str, int], grants: Mapping[str, int]) -> dict[int | str, str]:
        dice, now = random.Random(1), int(time.time())

        def backlog(strangers: range, payments: int) -> list[tuple[int, ...]]:
            return [(*dice.sample(strangers, 2), dice.randrange(1, 10**12)) for _ in range(payments)]

        funds: list[tuple[int, ...]] = [(0, key, grants.get(name, GRANT)) for name, key in keys.items()]
        sides: dict[str, list[tuple[int, ...]]] = {
            "all": [*funds, *((0, key, 10**15) for key in range(20, 300))],
            "a": backlog(range(20, 160), FEW),
            "b": [*backlog(range(160, 300), MORE), (keys["p"], 160, GRANT)],
        }
        rows = [f"{now},{side},{payer},{payee},{cents},1\n" for side in sides for payer, payee, cents in sides[side]]
        trace.write_text("time,side,payer,payee,amount,received\n" + "".join(rows))
        certified = [key for name, key in keys.items() if name[0] in "GF"]
        return rig.forge(self.binary, trace, self.folder, {0, *keys.values()}, ["--settled-all"], certified)


@contextlib.contextmanager
def cut_off(binary: Path, node: str, links: str, holders: str, away: str = "") -> Iterator[Mesh]:
    """A full node has lost its gateway, and has yet to meet the holders of the backlogs."""
    meetings = " ".join(f"{holder}-{node}" for holder in holders.split())
    with running(binary, f"{node}-G {meetings} {links}", off=holders, kind=Valleys) as mesh:
        mesh.cut(f"{meetings} {away}")
        for gone in mesh["G L"]:
            gone.kill()
        # A sale no longer waits for finality after that.
        mesh.pass_hours(1)
        for holder in mesh[holders]:
            shutil.rmtree(holder.data)
            shutil.copytree(mesh.folder / holder.name[1], holder.data)
            holder.start()
            need(holder.status, "start")
        time.sleep(25)
        yield mesh


def meet_briefly(mesh: Mesh, holder: str, node: Phone) -> None:
    """The node learns which of the holder's blocks it lacks, and the link breaks before they have come."""

    def comparisons() -> int:
        return Path(f"{node.data}.log").read_text().count("compared blocks with a peer")

    before, held = comparisons(), need(node.status, "status")["blocks"]
    mesh.links[holder, node.name].rate = SLOW
    mesh.heal(f"{holder}-{node.name}")
    need(lambda: comparisons() > before, "reconciliation")
    mesh.cut(f"{holder}-{node.name}")
    time.sleep(2)
    assert need(node.status, "status")["blocks"] < held + FEW, "the merge has ended too soon"


def stay_awake(mesh: Mesh, node: Phone, minutes: int) -> None:
    """So much time passes in steps that are too short for this node to take for a sleep."""
    began = int(mesh.hours * 3600)
    for seconds in range(began, began + 60 * minutes + 1, 2):
        for each in mesh.nodes.values():
            with open(each.clock, "r+b") as file:
                file.write(struct.pack("q", seconds))
        need(node.status, "status")
        time.sleep(0.01)
    mesh.hours += minutes / 60


def judge(stall: Phone, sale: str, seconds: float) -> tuple[bool, str]:
    """The money of this sale is spent in a backlog that has not come."""
    need(lambda: stall.entry(sale), "entry")
    entry = poll(lambda: stall.entry(sale), lambda entry: entry.get("advice") == "accept", seconds)
    return entry.get("advice") != "accept", f"she is told {told(entry)}"


@case
def passer_by_with_a_small_backlog_turns_later_disputes_off(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A full stall hears of a large backlog. The trigger is that an honest passer-by came 32 minutes before."""
    with cut_off(binary, "fs", "p-fs", "fa fb") as mesh:
        stall, payer = mesh["fs p"]
        if trigger:
            meet_briefly(mesh, "fa", stall)
        stay_awake(mesh, stall, 32)
        time.sleep(12)
        meet_briefly(mesh, "fb", stall)
        time.sleep(12)
        return judge(stall, payer.pay(stall, PRICE), 20)


def pays_again(binary: Path, has_left: bool, meets_other: bool) -> tuple[bool, str]:
    with cut_off(binary, "Fk", "Fm-G s-Fk s-Fm p-s", "fb", away="s-Fm") as mesh:
        kiosk, stall, payer = mesh["Fk s p"]
        meet_briefly(mesh, "fb", kiosk)
        first = payer.pay(stall, PRICE)
        need(lambda: stall.entry(first).get("origin") == "disputed", "dispute")
        mesh.cut("s-Fk", up=not has_left)
        time.sleep(12)
        mesh.cut("s-Fm", up=meets_other)
        time.sleep(8)
        is_well, seen = judge(stall, payer.pay(stall, PRICE + 1), 65)
        return is_well, f"{seen}, and of the first sale {told(stall.entry(first))}"


@case
def second_kiosk_passes_the_next_sale_of_a_disputed_payer(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A light stall's sale is disputed, and its payer pays again. The trigger is that she has changed kiosks."""
    return pays_again(binary, trigger, trigger)


@case
def stall_with_no_kiosk_accepts_the_next_sale_of_a_disputed_payer(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same. The trigger is that she has lost the kiosk that disputed the first."""
    return pays_again(binary, trigger, False)


if __name__ == "__main__":
    main()
