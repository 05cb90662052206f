# The second rule, kept up incrementally

## The problem
An audit on real processes ([attacks](attacks.md)) showed that the first rule had two holes of its own. No block counted until its
whole past was held, so a cheat who made one block of that past hard to fetch stopped a checkpoint from counting, for good. And a
bounced payer kept her money, so a double spend of one cent could take 50.00 from a stall.

[The second rule](../docs/architecture.md#the-rule) closes both. It took away what the old implementation stood on: a block connected only
after its sources, so the order of connection was a causal order, and replaying by that order visited each block at most twice.
Now a receive takes effect before its source arrives, and a cheat chooses the order of arrival.

## Options for the order of replay
Only the last was built. The others were rejected on paper, each by a case that a cheat can make.

| Option | Why not |
|---|---|
| Replay by order of arrival, and repeat until nothing changes | Three keys pass money round a ring and deliver one whole chain after another. Each pass settles one lap, so 100,000 blocks cost 5 billion visits, at every start too. |
| The same, pulling a source's account forward first | Linear for two keys. In a ring of three, the next account is not yet known to be stale. |
| Invalidate everything downstream, then recompute | Linear, but in all that descends from the change. After three days that is most of the valley, where a flip really changes a few dozen blocks. |
| Keep a true topological order, and repair it when a source comes late | One withheld source re-ranks all its receive's descendants: seconds of work for one block. |
| **Rewound accounts take turns, one block each** | Chosen. |

Taking turns simulates a synchronous parallel machine. After `n` turns, every block whose longest chain of causes is `n` long has its
last outcome. So the work is at most the number of accounts touched times the longest such chain. It needs no ranks, no heap and no
memory for each block. `the_worst_order_of_arrival_costs_work_in_proportion_to_the_blocks` is the ring.

## Anchored blocks are settled once
An anchored send is judged by the settled balance at its own checkpoint. We could have kept each block's checkpoint number and
replayed as `bench/rule.py` does. Instead anchoring is a pass of its own, which updates each account's settled balance once. Only the
few anchored receives whose source is not final stay open. So no anchored block is ever rewound, which is what lets the
[archive](archive.md) take it off the heap.

Whether a receive is a repeat depends only on its own chain. So the index from sources to receives lists only first claims, and
100,000 receives of one send cost it nothing.

## Numbers
`cargo test --release -p kestrel-store --features folder --test flips -- --ignored --nocapture`. One double spend with 10,000
dependents among five million blocks. The times are to reject them, to change only the amounts recovered, and to restore them.

| Shape | Blocks visited | Worst of three runs on a quiet machine, at `70a2006` |
|---|---|---|
| chain | 50,007 | 10.0, 8.1 and 5.3 ms |
| fan-out | 50,007 | 8.5, 1.4 and 5.6 ms |
| merchant with 100,000 blocks (two runs) | 230,007 | **24.3, 23.0 and 22.2 ms** |

The merchant misses the aim of 20 ms, because her whole provisional chain is replayed from the first receive that changed.

## What went wrong
- The property test failed at its 2,426th case: a receive named the very rival that displaced it. The claim was moved to the new
  block before that block could be found by its id, and so was never removed.
- We followed the design's policy to the letter, and anchored a waiting receive only when something decided followed it. The
  deterministic simulation found that a cheat can then win a fork with a receive of an invented source, and keep his victim's loss
  provisional for ever. A forked account's waiting receives are now anchored too.
- Look-ups by address prefix included payees that were only named, and a cheat can name any address (`crowd`). They are now in an index
  of their own, by whole address.

## Holes in the rule
Two are in [promises.md](../docs/promises.md#the-seven-promises), and [the second audit](second-audit.md) found a third. All but
one come from forcing. Money that arrives after a forced send
goes to the payer, and not to the payee whom that send left short. Passing late money on to the payees of forced sends would close
them, at the price of a `moved` that changes after it is final.
