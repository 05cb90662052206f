"""Plays the model's economies for `../agreement.rs`, which checks that the Rust agrees.

    compare.py cases | (hostile | honest | restores | orders | missing) FIRST_SEED SEEDS

The model draws its hashes at random, and the lowest hash wins a fork. So this prints an economy's blocks, reads
their real hashes back, and judges each state again under those. Blocks are named by their index.
"""

import random
import sys
from collections import Counter
from collections.abc import Iterable, Iterator

from cases import CASES, Story
from debts import Discharge, Grant, View
from fuzz import World
from missing import GrantingWorld
from orders import Misfortunes

import rule

DRAWS_OF_A_CASE = 3
STATES_OF_AN_ECONOMY = 6
Debts = Iterable[tuple[rule.Block, int]]


class RecordedWorld(World):
    """Notes each set of blocks and checkpoints that a valley is seen to hold."""

    states: list[tuple[set[str], int]]

    def judge(self, ids: set[str], counted: int) -> View:
        self.__dict__.setdefault("states", []).append((set(ids), counted))
        return super().judge(ids, counted)


class RecordedStory(Story, RecordedWorld):
    pass


class RecordedGrantingWorld(GrantingWorld, RecordedWorld):
    pass


class RecordedMisfortunes(Misfortunes, RecordedWorld):
    pass


def economies(kind: str, first: str = "0", count: str = "0") -> Iterator[tuple[str, RecordedWorld]]:
    if kind == "cases":
        for case, funds in CASES:
            for seed in range(DRAWS_OF_A_CASE):
                case(story := RecordedStory(seed, funds))
                yield f"{case.__name__}/{seed}", story
    for seed in range(int(first), int(first) + int(count)):
        if kind in ("missing", "orders"):
            special = (
                RecordedGrantingWorld(seed, Counter()) if kind == "missing" else RecordedMisfortunes(seed, Counter())
            )
            special.run()
            yield f"{kind}/{seed}", special
            continue
        world = RecordedWorld(seed, Counter(), hostile=kind == "hostile", restores=kind == "restores")
        world.run()
        world.check_made_whole()
        yield f"{kind}/{seed}", world


def print_blocks(world: World, index: dict[str, int]) -> None:
    for id, block in world.made.items():
        purpose = "none"
        if note := world.notes.get(id):
            purpose = f"{'grants' if isinstance(note, Grant) else 'repays'} {index[note.send]} {note.face}"
        elif discharge := world.discharges.get(id):
            purpose = f"discharges {index[discharge.loser]} {discharge.retry}"
        elif id in world.forfeits:
            purpose = f"forfeit {index[world.forfeits[id]]}"
        elif id in world.refunds:
            purpose = f"refunds {index[world.refunds[id]]}"
        elif id in world.names:
            purpose = f"name {world.names[id]}"
        source = index.get(block.source, block.source or "-")
        print(
            "block",
            block.account,
            index.get(block.prev, "-"),
            block.kind,
            block.to or "-",
            block.amount,
            source,
            purpose,
        )
    for ids in world.checkpoints:
        print("checkpoint", *(index[id] for id in ids))


def judge_again(world: World, real: dict[str, str], ids: set[str], counted: int) -> View:
    """Two of the model's blocks that say the same are one real block."""
    anchors = {real[id]: block.anchored for id, block in world.anchor.items() if block.anchored <= counted}
    blocks = {}
    for block in map(world.made.get, ids):
        id, prev, source = (real.get(name, name) for name in (block.id, block.prev, block.source))
        blocks[id] = block._replace(id=id, prev=prev, source=source, anchored=anchors.get(id, 0))
    notes = {real[id]: note._replace(send=real[note.send]) for id, note in world.notes.items()}
    names = {real[id]: name for id, name in world.names.items()}
    discharges = {real[id]: Discharge(real[it.loser], it.retry) for id, it in world.discharges.items()}
    forfeits = {real[id]: real[forced] for id, forced in world.forfeits.items()}
    refunds = {real[id]: real[sale] for id, sale in world.refunds.items()}
    return View(blocks, notes, names, forfeits, discharges, refunds)


def print_answers(view: View, index: dict[str, int]) -> None:
    def listed(debts: Debts) -> list[str]:
        return sorted(f"{index[send.id]}:{cents}" for send, cents in debts)

    for account in sorted(account for account, chain in view.chain.items() if chain):
        sends = [block for block in view.chain[account] if block.kind == "send"]
        print("expect", account, "lost", *listed(view.lost_debts(account)))
        print("expect", account, "surely_lost", *listed(view.surely_lost(account)))
        print("expect", account, "short", *listed(view.short_debts(account)))
        print("expect", account, "due_short", *listed(view.due_short(account)))
        print("expect", account, "inherited", *listed(view.inherited(account)))
        print("expect", account, "stuck", *listed(view.stuck(account)))
        print("expect", account, "early_top_ups", *listed(view.early_top_ups(account)))
        print("expect", account, "returns", *listed(view.returns(account)))
        forced = [
            b
            for b in sends
            if b.anchored and 0 < view.settled.forfeited(b) + view.refunded(b) == view.results[b.id].forfeited
        ]
        refundable = sum(
            view.refund(b) - sum(it.amount for it in view.paid_out(b, account)) for b in forced if b.to != account
        )
        print("expect", account, "refundable", refundable)
        print("expect", account, "held_back", view.held_back(account))
        print("expect", account, "needs_finality", *(index[send.id] for send in sends if view.needs_finality(send)))
        if account != "G":
            print("expect", account, "arrears", view.arrears(account))
            print("expect", account, "settled_arrears", view.settled.arrears(account))


def main(arguments: list[str]) -> None:
    for name, world in economies(*arguments):
        index = {id: number for number, id in enumerate(world.made)}
        print("economy", name)
        print_blocks(world, index)
        print("hashes", flush=True)
        real = {id: f"{rule.place(id)}.{hash}" for id, hash in zip(world.made, input().split(), strict=True)}
        real_index = {real[id]: number for id, number in reversed(index.items())}
        states = random.Random(name).sample(world.states, min(len(world.states), STATES_OF_AN_ECONOMY))
        for ids, counted in [*states, (set(world.made), len(world.checkpoints))]:
            print("state", counted, *sorted(index[id] for id in ids))
            print_answers(judge_again(world, real, ids, counted), real_index)


if __name__ == "__main__":
    main(sys.argv[1:])
