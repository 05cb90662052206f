#!/usr/bin/env python3
"""An exhaustive search of the notaries' protocol (docs/notaries.md), with the replacement of one notary.

    notaries_model.py [BALLOTS [CHECKPOINTS]]

It explores every run with so many ballots (3 unless told) for so many checkpoints (1), and exits 1 on a surprise.
That takes a few minutes. It first shows that it finds each of nine mistakes.

The ledger has no memory. At any time it may act on any checkpoint that was ever released, and on any configuration that
was ever reached. That covers an old or empty database, a resumed memory image, and two ledgers at once. A faulty notary
agrees to everything, and reports whichever vote does most harm. That covers an old or empty disk, however often.

A checkpoint is written as its whole chain of choices, such as "ab". Votes arrive one at a time and in any order. The
promises of one quorum are taken as one step, since a promise that completes no quorum can only prevent votes.
"""

import sys
from collections import deque
from collections.abc import Iterator
from itertools import combinations, product
from typing import NamedTuple

OLD, JOINT, NEW = range(3)
ROUNDS = 2


class Ballot(NamedTuple):
    number: int
    epoch: int
    round: int
    chain: str


NO_BALLOT = Ballot(0, 0, 0, "")


class Notary(NamedTuple):
    configuration: int = OLD
    tip: str = ""
    promised: Ballot = NO_BALLOT
    accepted: Ballot = NO_BALLOT


class Vote(NamedTuple):
    """A ballot that has passed its first phase, and all the notaries that have ever accepted it."""

    ballot: Ballot
    configuration: int
    voters: frozenset[int]


class State(NamedTuple):
    notaries: tuple[Notary, ...]
    votes: frozenset[Vote] = frozenset()
    # The tip at which the joint configuration ended, if it has.
    changed_at: str | None = None


class Model(NamedTuple):
    notaries: int = 4
    quorum: int = 3
    faulty: frozenset[int] = frozenset({1})
    # Notary 0 leaves, and a notary with the next free number joins.
    replaces_a_notary: bool = True
    mistake: str = ""

    def sets(self, configuration: int) -> list[set[int]]:
        old, new = set(range(self.notaries)), set(range(1, self.notaries + 1))
        if configuration == JOINT and self.mistake != "the old set is not asked":
            return [old, new]
        return [old] if configuration == OLD else [new]

    def is_quorum(self, configuration: int, members: frozenset[int]) -> bool:
        return all(len(needed & (members | self.faulty)) >= self.quorum for needed in self.sets(configuration))

    def sound_members(self, configuration: int) -> list[int]:
        return sorted(set().union(*self.sets(configuration)) - self.faulty)

    def smallest_quorums(self, configuration: int, willing: list[int]) -> Iterator[frozenset[int]]:
        for size in range(len(willing) + 1):
            for members in map(frozenset, combinations(willing, size)):
                has_spare = any(self.is_quorum(configuration, members - {member}) for member in members)
                if self.is_quorum(configuration, members) and not has_spare:
                    yield members

    def may_use_new_set(self, state: State, tip: str) -> bool:
        if state.changed_at is None:
            return False
        return len(tip) >= len(state.changed_at) or self.mistake == "the new set is not told the tip"

    def released(self, state: State) -> set[str]:
        chains = {""}
        for ballot, configuration, voters in state.votes:
            if configuration == JOINT and self.may_use_new_set(state, ballot.chain[:-1]):
                configuration = NEW
            if self.is_quorum(configuration, voters):
                chains.add(ballot.chain)
        return chains

    def views(self, state: State) -> Iterator[tuple[int, str]]:
        """Each configuration and tip that some ledger may take for the latest."""
        for tip in self.released(state):
            yield OLD, tip
            if self.replaces_a_notary:
                yield JOINT, tip
            if self.may_use_new_set(state, tip):
                yield NEW, tip

    def follows(self, notary: Notary, configuration: int, tip: str) -> bool:
        """A notary refuses a ledger that knows less than it does."""
        is_current = configuration >= notary.configuration or self.mistake == "the old set is not refused"
        return is_current and len(tip) >= len(notary.tip)

    def prepare(self, state: State, configuration: int, tip: str) -> Iterator[State]:
        epoch = int(configuration != OLD and self.mistake != "ballots have no epoch")
        # The two choices are alike until one has been proposed.
        choices = "ab" if any(vote.ballot.chain == tip + "a" for vote in state.votes) else "a"
        for round_, choice in product(range(ROUNDS), choices):
            ballot = Ballot(len(tip) + 1, epoch, round_, tip + choice)
            willing = [
                member
                for member in self.sound_members(configuration)
                if self.follows(state.notaries[member], configuration, tip)
                and state.notaries[member].promised <= ballot
            ]
            for quorum in self.smallest_quorums(configuration, willing):
                notaries = list(state.notaries)
                for member in quorum:
                    notaries[member] = told(notaries[member], configuration, tip)._replace(promised=ballot)
                if self.may_propose(state, ballot, max(notaries[member].accepted for member in quorum)):
                    vote = Vote(ballot, configuration, frozenset())
                    yield state._replace(notaries=tuple(notaries), votes=state.votes | {vote})

    def may_propose(self, state: State, ballot: Ballot, latest_vote: Ballot) -> bool:
        if latest_vote == NO_BALLOT or latest_vote.chain == ballot.chain or self.mistake == "earlier votes are ignored":
            return True
        could_be_reported = (vote.ballot for vote in state.votes if self.faulty)
        return any(latest_vote < other <= ballot and other.chain == ballot.chain for other in could_be_reported)

    def accept(self, state: State) -> Iterator[State]:
        for vote in state.votes:
            ballot, tip = vote.ballot, vote.ballot.chain[:-1]
            for member in self.sound_members(vote.configuration):
                notaries = list(state.notaries)
                # A ledger that hears that the joint configuration has ended goes on with the same ballot.
                configuration = (
                    NEW if (vote.configuration, notaries[member].configuration) == (JOINT, NEW) else vote.configuration
                )
                if self.follows(notaries[member], configuration, tip) and notaries[member].promised <= ballot:
                    notaries[member] = told(notaries[member], configuration, tip)._replace(
                        promised=ballot, accepted=ballot
                    )
                    votes = state.votes - {vote} | {vote._replace(voters=vote.voters | {member})}
                    yield state._replace(notaries=tuple(notaries), votes=votes)

    def end_joint_configuration(self, state: State, tip: str) -> Iterator[State]:
        willing = []
        for member in self.sound_members(JOINT):
            has_open_vote = told(state.notaries[member], JOINT, tip).accepted != NO_BALLOT
            if self.follows(state.notaries[member], JOINT, tip) and (
                not has_open_vote or self.mistake == "an open vote is left behind"
            ):
                willing.append(member)
        asked = OLD if self.mistake == "the new set is not told the tip" else JOINT
        for quorum in self.smallest_quorums(asked, willing):
            notaries = (
                told(notary, JOINT, tip) if member in quorum else notary for member, notary in enumerate(state.notaries)
            )
            yield state._replace(notaries=tuple(notaries), changed_at=tip)

    def steps(self, state: State, ballots: int, checkpoints: int) -> Iterator[State]:
        yield from self.accept(state)
        for configuration, tip in self.views(state):
            if len(state.votes) < ballots and len(tip) < checkpoints:
                yield from self.prepare(state, configuration, tip)
            if configuration == JOINT and state.changed_at is None:
                yield from self.end_joint_configuration(state, tip)

    def explore(self, ballots: int, checkpoints: int) -> tuple[bool, str]:
        """Whether no run releases a number twice, and a line that says so."""
        start = State((Notary(),) * (self.notaries + 1))
        seen, unexplored = {start}, deque([start])
        while unexplored:
            state = unexplored.popleft()
            released = sorted(self.released(state) - {""}, key=len)
            if any(not longer.startswith(shorter) for shorter, longer in combinations(released, 2)):
                return False, f"releases {sorted(released)}"
            for successor in self.steps(state, ballots, checkpoints):
                if successor not in seen:
                    seen.add(successor)
                    unexplored.append(successor)
        return True, f"safe in all {len(seen):,} states"


def told(notary: Notary, configuration: int, tip: str) -> Notary:
    """The notary once it has stored a ledger's progress. Its promise and vote lapse when the tip moves."""
    configuration = max(configuration, notary.configuration)
    return notary._replace(configuration=configuration) if tip == notary.tip else Notary(configuration, tip)


SAFE = {
    "3 of 4, one faulty": Model(replaces_a_notary=False),
    "a replacement, and the notary that leaves is faulty": Model(faulty=frozenset({0})),
    "a replacement, and a notary that stays is faulty": Model(faulty=frozenset({1})),
    "a replacement, and the notary that joins is faulty": Model(faulty=frozenset({4})),
}
UNSAFE = {
    "2 of 3, one faulty": Model(3, 2, replaces_a_notary=False),
    "3 of 5, one faulty": Model(5, 3, replaces_a_notary=False),
    "3 of 4, two faulty": Model(faulty=frozenset({1, 2}), replaces_a_notary=False),
} | {
    mistake: Model(mistake=mistake)
    for mistake in (
        "earlier votes are ignored",
        "the old set is not asked",
        "the old set is not refused",
        "the new set is not told the tip",
        "an open vote is left behind",
        "ballots have no epoch",
    )
}


def main() -> int:
    ballots = int(sys.argv[1]) if len(sys.argv) > 1 else 3
    checkpoints = int(sys.argv[2]) if len(sys.argv) > 2 else 1
    surprises = 0
    for name, model in (UNSAFE | SAFE).items():
        is_safe, result = model.explore(ballots, checkpoints) if name in SAFE else model.explore(3, 1)
        is_surprise = is_safe != (name in SAFE)
        surprises += is_surprise
        print(f"{'SURPRISE ' * is_surprise}{name}: {result}", flush=True)
    return min(surprises, 1)


if __name__ == "__main__":
    sys.exit(main())
