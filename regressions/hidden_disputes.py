#!/usr/bin/env python3
"""Disputes that a cut-off stall is not told of, or that end though their backlog has not come."""

import contextlib
import random
import shutil
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import rig
from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import GRANT, Mesh, Phone, running, settled, told

# Bytes a second. A large backlog then takes minutes.
SLOW, FAST = 2000, 600_000
# A backlog of up to 4,096 blocks is not large. A payment has two.
FEW, MORE, MANY = 1900, 2300, 30_000
PRICE = 5000


def valleys(payments: int, has_spent: bool) -> type[Mesh]:
    """Side `b` has so many payments among strangers. If `has_spent`, `p` has also spent all his money there."""

    class Valleys(Mesh):
        def _forge(self, trace: Path, keys: Mapping[str, int], grants: Mapping[str, int]) -> dict[int | str, str]:
            dice, now = random.Random(1), int(time.time())
            strangers = range(20, 300)
            backlog = [(*dice.sample(strangers, 2), dice.randrange(1, 10**12)) for _ in range(payments)]
            funds = [(0, key, grants.get(name, GRANT)) for name, key in keys.items()]
            sides: dict[str, Sequence[tuple[int, ...]]] = {
                "all": funds + [(0, key, 10**15) for key in strangers],
                "b": backlog + ([(keys["p"], 20, GRANT)] if has_spent else []),
            }
            rows = [
                f"{now},{side},{payer},{payee},{cents},1\n" for side in sides for payer, payee, cents in sides[side]
            ]
            trace.write_text("time,side,payer,payee,amount,received\n" + "".join(rows))
            certified = [key for name, key in keys.items() if name[0] in "GF"]
            return rig.forge(self.binary, trace, self.folder, {0, *keys.values()}, ["--settled-all"], certified)

    return Valleys


def start_on_backlog(mesh: Mesh) -> Phone:
    holder = mesh.nodes["fb"]
    shutil.rmtree(holder.data)
    shutil.copytree(mesh.folder / "b", holder.data)
    holder.start()
    need(holder.status, "start")
    return holder


@contextlib.contextmanager
def cut_off(binary: Path, node: str, links: str, payments: int, away: str = "") -> Iterator[Mesh]:
    """A full node has lost its gateway. It has yet to meet `fb`, in whose backlog `p` has spent all his money."""
    with running(binary, f"{node}-G fb-{node} {links}", off="fb", kind=valleys(payments, True)) as mesh:
        mesh.cut(f"fb-{node} {away}")
        for gone in mesh["G L"]:
            gone.kill()
        # A sale no longer waits for finality after that.
        mesh.pass_hours(1)
        start_on_backlog(mesh)
        time.sleep(25)
        yield mesh


def reconcile(mesh: Mesh, node: Phone) -> None:
    """Returns once the node knows which of `fb`'s blocks it lacks."""

    def comparisons() -> int:
        return Path(f"{node.data}.log").read_text().count("compared blocks with a peer")

    before = comparisons()
    mesh.links["fb", node.name].rate = SLOW
    mesh.heal(f"fb-{node.name}")
    need(lambda: comparisons() > before, "reconciliation")


def judge(stall: Phone, sale: str, seconds: float) -> tuple[bool, str]:
    """The money of this sale is spent in a backlog that has not come."""
    need(lambda: stall.entry(sale), "entry")
    entry = poll(lambda: stall.entry(sale), lambda entry: entry.get("advice") == "accept", seconds)
    return entry.get("advice") != "accept", f"she is told {told(entry)}"


@case
def kiosk_hides_its_dispute_if_the_money_is_in_the_backlog(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A payer earns in town, spends all, and pays again from an old disk in a village whose kiosk is merging.

    The trigger is that the sale needs what he has earned since the cut.
    """
    links, grants = "Fk-G s-Fk p-G p-s fb-G fb-Fk", {"p": 100 if trigger else 6000}
    with running(binary, links, off="fb", kind=valleys(MANY, False), grants=grants) as mesh:
        kiosk, stall, payer, gateway = mesh["Fk s p G"]
        mesh.cut("Fk-G p-s fb-Fk")
        holder = start_on_backlog(mesh)
        # He hears of it only once it is final, so a leaf is all his proof.
        payer.stop()
        gateway.see_final(gateway.pay(payer, 8000))
        time.sleep(3)
        payer.start()
        need(lambda: payer.money().get("final") == grants["p"] + 8000, "income")
        settled(payer)
        payer.back_up()
        holder.see_final(payer.pay(gateway, grants["p"] + 8000))
        mesh.cut("p-G fb-G")
        payer.kill()
        mesh.pass_hours(1)
        mesh.heal("p-s")
        payer.restart("old")
        payer.ready()

        reconcile(mesh, kiosk)
        need(lambda: (kiosk.status() or {}).get("merge"), "download")
        sale = payer.pay(stall, PRICE)
        is_well, seen = judge(stall, sale, 25)
        assert need(kiosk.status, "status")["merge"], "the merge has ended too soon"
        mesh.links["fb", "Fk"].rate = FAST
        return is_well, f"{seen}. After the merge it is {stall.see_final(sale)['verdict']}"


@case
def second_kiosk_ends_the_first_ones_dispute(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A light stall loses the kiosk that disputes her sale. The trigger is that she meets one that knows nothing."""
    with cut_off(binary, "Fk", "Fm-G s-Fk s-Fm p-s", MANY, away="s-Fm") as mesh:
        kiosk, stall, payer = mesh["Fk s p"]
        reconcile(mesh, kiosk)
        sale = payer.pay(stall, PRICE)
        need(lambda: stall.entry(sale).get("origin") == "disputed", "dispute")
        mesh.cut("s-Fk")
        time.sleep(12)
        mesh.cut("s-Fm", up=trigger)
        return judge(stall, sale, 60)


@case
def kiosk_on_an_old_disk_ends_its_own_dispute(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The backlog's holder leaves, and the kiosk restarts with its guard. The trigger is that its disk is old."""
    with cut_off(binary, "Fk", "s-Fk p-s", MANY) as mesh:
        kiosk, stall, payer = mesh["Fk s p"]
        kiosk.keeps_guard = True
        kiosk.back_up()
        kiosk.ready()
        time.sleep(5)
        reconcile(mesh, kiosk)
        sale = payer.pay(stall, PRICE)
        need(lambda: stall.entry(sale).get("origin") == "disputed", "dispute")
        mesh.cut("fb-Fk")
        kiosk.restart("old" if trigger else None)
        return judge(stall, sale, 70)


@case
def small_backlog_puts_nothing_in_dispute(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A full stall reconciles with a neighbour who then leaves. In the control his backlog is just large."""
    with cut_off(binary, "fs", "p-fs", FEW if trigger else MORE) as mesh:
        stall, payer = mesh["fs p"]
        held = need(stall.status, "status")["blocks"]
        reconcile(mesh, stall)
        mesh.cut("fb-fs")
        assert need(stall.status, "status")["blocks"] < held + FEW, "the merge has ended too soon"
        return judge(stall, payer.pay(stall, PRICE), 30)


if __name__ == "__main__":
    main()
