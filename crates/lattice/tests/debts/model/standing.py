"""What a cut-off light stall makes of conflicts and of the ledger's standings. Merkle proofs and bytes are
not modelled."""

from collections import defaultdict, namedtuple
from itertools import combinations

from debts import BREAK

Standing = namedtuple("Standing", "checkpoint head is_good")


def conflicts(view, account):
    """Each pair of her blocks with one sequence number, or with one source."""
    groups = defaultdict(list)
    for block in view.chain[account] + view.losers[account]:
        groups[block.seq].append(block)
        if block.source:
            groups[block.source].append(block)
    return [pair for group in groups.values() for pair in combinations(sorted(group, key=lambda b: b.seq), 2)]


def standing(view, checkpoint, account):
    """What the ledger signs. Only final repayments clear an account."""
    head = [b for b in view.chain[account] if b.anchored][-1]
    return Standing(checkpoint, head, not view.is_flagged(account) and not view.settled.is_flagged(account))


def outlives(view, pair, good):
    """Whether a conflict still counts after a good standing. `view` holds the blocks that its proof would carry."""
    first, second = pair
    if BREAK == "by-height":
        return second.seq > good.head.seq
    if first.seq == second.seq:
        return any(good.head.id in view.branch(view.blocks.get(b.prev)) for b in pair)
    return first.id in view.branch(second)


def is_risky(view, tip, pairs, standings):
    """Whether a provisional payment after `tip` is risky, at a stall that has been told these conflicts and
    standings."""
    if BREAK == "first-proof":
        pairs = pairs[:1]
    if not standings:
        return view.is_flagged(tip.account) if BREAK == "show-both" else bool(pairs)
    latest = max(standings, key=lambda it: (it.checkpoint, not it.is_good))
    return (
        not latest.is_good
        or latest.head.id not in view.branch(tip)
        or any(outlives(view, pair, latest) for pair in pairs)
    )
