#!/usr/bin/env python3
"""What a cut-off stall is advised while neighbours bring a large backlog, or leave with it."""

import contextlib
import functools
import random
import shutil
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

import rig
from rigs.cases import Case, case, main
from rigs.waiting import need, poll
from rigs.world import GRANT, Mesh, Phone, running, told

# Large sums keep the bundle from fitting one message.
PAYMENTS, LARGEST_SUM = 50_000, 10**12
# Bytes a second. At the first rate the backlog takes 40 s. Below 8,000 a node would ask the other neighbour too.
SLOW, FAST = 12_000, 600_000


class TooSlowError(Exception):
    """The machine was so slow that the steps did not come in the intended order. Nothing has been judged yet."""


def in_order(attempt: Case) -> Case:
    """Sets a case up again if that happens."""

    @functools.wraps(attempt)
    def repeat(binary: Path, trigger: bool) -> tuple[object, str]:
        for _ in range(3):
            with contextlib.suppress(TooSlowError):
                return attempt(binary, trigger)
        return attempt(binary, trigger)

    return repeat


class Valleys(Mesh):
    """Sides `a` and `b` have one backlog, which touches the account of `fb`.

    If there is a payer `p`, he has also spent all his money on side `b`, and side `a` has six other payments.
    """

    def _forge(self, trace: Path, keys: Mapping[str, int], grants: Mapping[str, int]) -> dict[int | str, str]:
        dice, now = random.Random(1), int(time.time())
        pairs = [dice.sample(range(10, 300), 2) for _ in range(PAYMENTS)]
        backlog = [(payer, payee, dice.randrange(1, LARGEST_SUM)) for payer, payee in pairs]
        backlog.append((keys["fb"], 10, 7))
        funds = [(0, key, GRANT if key < 10 else 1000 * LARGEST_SUM) for key in range(1, 300)]
        sides = {"all": funds, "a": backlog, "b": backlog}
        if "p" in keys:
            sides |= {"a": backlog + [(11, 12, 1)] * 6, "b": [*backlog, (keys["p"], 10, GRANT)]}
        rows = [f"{now},{side},{payer},{payee},{cents},1\n" for side in sides for payer, payee, cents in sides[side]]
        trace.write_text("time,side,payer,payee,amount,received\n" + "".join(rows))
        certified = [key for name, key in keys.items() if name[0] in "GF"]
        return rig.forge(self.binary, trace, self.folder, {0, *keys.values()}, ["--settled-all"], certified)


@contextlib.contextmanager
def cut_off(binary: Path, node: str, links: str = "") -> Iterator[Mesh]:
    """A full node has lost its gateway. It has yet to meet `fa` and `fb`, who each have one side's backlog."""
    links = f"{node}-G fa-{node} fb-{node} fa-fb {links}"
    with running(binary, links, off="fa fb", kind=Valleys) as mesh:
        mesh.cut(f"fa-{node} fb-{node}")
        mesh.cut("fa-fb", up="p" not in mesh.nodes)
        for gone in mesh["G L"]:
            gone.kill()
        # A sale no longer waits for finality after that.
        mesh.pass_hours(1)
        for neighbour in mesh["fa fb"]:
            shutil.rmtree(neighbour.data)
            shutil.copytree(mesh.folder / neighbour.name[1], neighbour.data)
            neighbour.start()
        mesh.nodes["p" if "p" in mesh.nodes else "fb"].ready()
        mesh.cut("fa-fb")
        yield mesh


def comparisons(node: Phone) -> int:
    return Path(f"{node.data}.log").read_text().count("compared blocks with a peer")


def has_merged(node: Phone) -> bool:
    return (node.status() or {}).get("blocks", 0) > 2 * PAYMENTS


def meet(mesh: Mesh, node: Phone, neighbour: Phone, rate: int) -> None:
    """Returns once both know what the node lacks, and it is fetching a bundle."""
    before = comparisons(node)
    mesh.links[neighbour.name, node.name].rate = rate
    mesh.heal(f"{neighbour.name}-{node.name}")
    need(lambda: comparisons(node) > before and comparisons(neighbour), "reconciliation")
    need(lambda: (node.status() or {}).get("merge") or has_merged(node), "download")


def sell(stall: Phone, payer: Phone, node: Phone) -> str:
    """Returns a payment that is in dispute while this node merges."""
    sale = payer.pay(stall, 5000)
    need(lambda: stall.entry(sale).get("origin") == "disputed" or has_merged(node), "dispute")
    if has_merged(node):
        raise TooSlowError
    return sale


def finish_merge(mesh: Mesh, node: Phone, giver: str) -> None:
    mesh.links[giver, node.name].rate = FAST
    need(lambda: has_merged(node), "merge")


def accepts(stall: Phone, sale: str, seconds: float) -> tuple[bool, str]:
    entry = poll(lambda: stall.entry(sale), lambda entry: entry.get("advice") == "accept", seconds)
    # With its dispute over, a sale may still wait a while for another reason.
    if (entry.get("advice"), entry.get("origin")) == ("wait", "clean"):
        entry = stall.advice(sale)
    return entry.get("advice") == "accept", f"she is told {told(entry)}"


@case
@in_order
def honest_sale_waits_when_one_of_two_equal_neighbours_leaves(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The second neighbour buys, and leaves during the first's bundle. In the control he stays."""
    with cut_off(binary, "fs") as mesh:
        stall, first, second = mesh["fs fa fb"]
        meet(mesh, stall, first, SLOW)
        meet(mesh, stall, second, FAST)
        sale = sell(stall, second, stall)
        mesh.cut("fb-fs", up=not trigger)
        finish_merge(mesh, stall, "fa")
        return accepts(stall, sale, 30 if trigger else 180)


def sell_for_spent_money(mesh: Mesh) -> tuple[Phone, str]:
    stall, first, second, payer = mesh["fs fa fb p"]
    meet(mesh, stall, first, SLOW)
    meet(mesh, stall, second, FAST)
    return stall, sell(stall, payer, stall)


def has_left(stall: Phone) -> bool:
    return need(stall.status, "status")["peers"] < 3


@case
@in_order
def other_blocks_pass_for_a_declined_backlog(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Only the second neighbour has the payer's rival. He leaves as the first's larger bundle ends, or else stays."""
    with cut_off(binary, "fs", "p-fs") as mesh:
        stall, sale = sell_for_spent_money(mesh)
        mesh.cut("fb-fs", up=not trigger)
        finish_merge(mesh, stall, "fa")
        # If she has already missed him, this is the next case.
        if has_left(stall):
            raise TooSlowError
        need(lambda: not trigger or has_left(stall), "end of the link")
        is_accepted, seen = accepts(stall, sale, 5)
        return not is_accepted, seen


@case
@in_order
def other_blocks_pass_for_a_backlog_whose_link_has_broken(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same, but she has noticed that he has left before the first's bundle ends."""
    with cut_off(binary, "fs", "p-fs") as mesh:
        stall, sale = sell_for_spent_money(mesh)
        if trigger:
            mesh.cut("fb-fs")
            need(lambda: has_left(stall), "end of the link")
        finish_merge(mesh, stall, "fa")
        is_accepted, seen = accepts(stall, sale, 5)
        return not is_accepted, seen


def change_role_in_merge(binary: Path, payer: str, changes_role: bool, seconds: float) -> tuple[bool, str]:
    """A kiosk disputes a payment to a light stall, who may become a full node before its merge ends."""
    with cut_off(binary, "Fk", "s-Fk" if payer == "fb" else "s-Fk p-Fk") as mesh:
        kiosk, stall = mesh["Fk s"]
        meet(mesh, kiosk, mesh.nodes["fb"], SLOW)
        sale = sell(stall, mesh.nodes[payer], kiosk)
        if changes_role:
            stall.flags.remove("--light")
            stall.restart()
        finish_merge(mesh, kiosk, "fb")
        need(lambda: stall.entry(sale), "entry")
        return accepts(stall, sale, seconds)


@case
@in_order
def honest_sale_stays_risky_after_a_change_of_role_in_a_merge(binary: Path, trigger: bool) -> tuple[bool, str]:
    return change_role_in_merge(binary, "fb", trigger, 15 if trigger else 180)


@case
@in_order
def change_of_role_in_a_merge_lets_spent_money_pass(binary: Path, trigger: bool) -> tuple[bool, str]:
    is_accepted, seen = change_role_in_merge(binary, "p", trigger, 15)
    return not is_accepted, seen


if __name__ == "__main__":
    main()
