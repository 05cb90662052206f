#!/usr/bin/env python3
"""Lost sales that a walker must carry from a cut-off stall to the ledger."""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

from rigs.cases import case, main
from rigs.waiting import need
from rigs.world import Mesh, Phone, running, settled


def walk(mesh: Mesh, walker: Phone, away: str, to: str, seconds: float) -> None:
    mesh.cut(f"{walker.name}-{away}")
    mesh.pass_hours(1)
    mesh.heal(f"{walker.name}-{to}")
    need(walker.status, "status")
    time.sleep(seconds)


@contextlib.contextmanager
def drowned(binary: Path) -> Iterator[tuple[Mesh, str]]:
    """A phone pays a cut-off stall, and drowns. Its owner restores the key in town, and pays there."""
    with running(binary, "x-s w-s w-G x'-G x'-s w-x'", off="x'") as mesh:
        phone, restored, stall, gateway = mesh["x x' s G"]
        mesh.cut("w-s x'-s w-x'")
        time.sleep(11)
        mesh.pass_hours(1)
        sale = phone.pay(stall, 300)
        assert stall.advice(sale)["advice"] == "accept"
        phone.kill()
        restored.start()
        restored.see_final(restored.pay(gateway, 50))
        settled(restored)
        yield mesh, sale


def is_repaid_by_walking(mesh: Mesh, walker: Phone, sale: str) -> tuple[bool, str]:
    stall, ledger = mesh["s L"]
    walk(mesh, walker, "G", "s", 20)
    for trip in (1, 2, 3):
        walk(mesh, walker, "s", "G", 14)
        walk(mesh, walker, "G", "s", 14)
        if stall.entry(sale)["repaid"]:
            return True, f"repaid after round trip {trip}"
    entry, status = stall.entry(sale), ledger.ask(f"payments/{sale}")[0]
    return False, f"after 3 round trips it is {entry['verdict']}, {entry['owed']} owed; the ledger answers {status}"


@case
def walker_with_the_payers_leaf_leaves_a_lost_sale_behind(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The trigger is that her next payment in town is to the walker, who so gets her leaf."""
    with drowned(binary) as (mesh, sale):
        restored, walker, gateway = mesh["x' w G"]
        mesh.heal("w-x'")
        time.sleep(6)
        restored.see_final(restored.pay(walker if trigger else gateway, 100))
        settled(walker)
        mesh.cut("w-x'")
        return is_repaid_by_walking(mesh, walker, sale)


@case
def restored_owner_leaves_her_own_lost_sale_behind(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The trigger is that she is the walker. In the control a stranger is."""
    with drowned(binary) as (mesh, sale):
        return is_repaid_by_walking(mesh, mesh.nodes["x'" if trigger else "w"], sale)


if __name__ == "__main__":
    main()
