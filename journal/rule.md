# Keeping the first rule up to date

This is the rule of `aa378f8`. [The second rule](second-rule.md) replaced it, and kept the rewinding but not the causal order.

## The problem
A verdict is a pure function of the set of blocks, and a phone holds five million. One new block can flip a fork, and
with it thousands of payments downstream. One checkpoint can flip them all back. Recomputing is out of the question:
replaying five million blocks from the log takes over a second.

## Options
**Roll back and delete, as Nano does.** Ruled out by the rule itself: a rejected block keeps its place. `bench/blast.py`
shows why. It also recurses, and Nano overflowed its stack that way.

**A work queue of single blocks, with a balance stored for each.** Eight more bytes a block, 48 MB on `ridge`. Worse,
when 10,000 receives of one merchant flip, each would walk the rest of the merchant's chain. Rejected on paper.

**Rewind an account, and play accounts forward side by side in causal order.** Chosen. An account keeps one balance,
and a count of how many winners that reflects. A change rewinds the count. A heap then always plays the account whose
next block is causally earliest, so when a block is played, all that it depends on is already right. No block is
visited more than twice in one settling. Flipping back is the same operation.

Causal order costs no memory in the usual case, since it is the order of arrival. Only blocks that had to wait get an
entry in a side table.

## Numbers
`cargo test --release -p kestrel-store --test flips -- --ignored --nocapture`, on the real log, on a busy machine.
One double spend with 10,000 dependents. Times are to reject, then to restore by an anchor.

| Shape | Blocks visited | Among 50,000 unrelated blocks | Among 5,000,000 |
|---|---|---|---|
| chain | 40,006 | 1.3 ms, 1.1 ms | 6.5 ms, 3.2 ms |
| fan-out | 40,006 | 1.7 ms, 1.3 ms | 7.0 ms, 5.2 ms |
| merchant with 100,000 blocks | 220,006 | 7.6 ms, 7.2 ms | 22.0 ms, 18.8 ms |

The number of visits does not depend on the unrelated history. The time does, through cache and page misses. The
22 ms misses our limit of 20. On a quiet machine, the worst of three runs among five million was 3.3 ms for the chain,
1.7 ms for the fan-out and 9.7 ms for the merchant.

## What was harder than it looked
- **A checkpoint can be what connects its own blocks.** It may anchor a receive whose source is not held, and is dead
  only by that same checkpoint. So "would then be connected" has to be tried on a hypothetical lattice
  (`would_connect`), and anchored blocks are put in their chain before they connect.
- **A checkpoint cannot be any prefix of the winners.** If it anchors a `bad-source` receive, it must also anchor the
  rival that beat the source, or the verdict could still flip. The rival may have arrived later. `propose` closes over that.
- **Between an insert and the next settling, balances can pass 2^64.** New blocks take effect at once on verdicts that
  may be stale, which keeps a large merge linear. Stale and new money can then be counted together, so the working
  balance is 128 bits wide.
- **A checkpoint that waits must be cheap to retry.** It remembers how many heads were found, and the one id that blocked it.

## How we know it is right
`lattice/tests/rule/` draws fork graphs with no structure (forks anywhere, receives of anything, amounts near 2^63, a
ledger that hears only part), delivers them shuffled, with gaps and repeats, and compares with `plain.rs` after every batch.

**It was not enough at first.** It passed 3,000 cases while a real bug gave wrong balances: when a branch of two or more
sends lost, a payee whose receives had arrived before those sends kept the money. The deterministic simulation found that. The
generator's accounts started with nothing, so most sends were unfunded and few receives had anything to lose. With grants
and a taste for unclaimed sends, it finds the same bug at its 63rd case.

## The digest
It is a sum of each provisional block's hash times a number for its verdict, so it is updated in constant time. A sum
of hashes can be made to collide with enough work, so it is for display and for hints. Nothing that decides what to
send may rest on it alone.
