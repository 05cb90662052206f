# Finding the difference

Before two devices can pack a bundle, each must know exactly which of its blocks the other lacks. Every byte and trip of
that round adds to the time to agree. The plan had two methods: a rateless table when few accounts differ, and packed
heights when many do. Both were built. A third beats both, and has them as its two extremes.

The search for forks by *rows* has since been replaced: see [short-names](short-names.md). The code now says
reconciliation for round, IBLT for table, and sketches for ladder.

## How it was measured
`crates/sync/examples/reconcile.rs` builds two lattices from a trace, runs real rounds, and checks every answer against
a plain difference of sets. The link is modelled: 20,000 B/s each way, 300 ms round trip, no loss and no headers. Work
takes the time that it really took, on a busy machine, with the shelf on the heap. Traces are full size, seed 4217.
Each cell is the median of five rounds with fresh keys (three on `halves`): bytes in the busier direction, and seconds.

## The three methods
- **Rateless.** The table of Yang, Gilad and Alizadeh (2024), over each account's heads. Theirs holds a set, so a changed
  account is two items. Ours holds keys with values in a prime field, so it is one: 24 to 26 bytes in large runs.
- **Packed heights.** Each end speaks for half of the accounts, which uses both directions. Then the table runs over the
  blocks at the common height, to expose forks. About 100 KB even when nothing much differs.
- **A cut.** The real news is only "which accounts did I change". Two logs that were once in step begin with nearly the
  same blocks. Sketches at several lengths of log find where that ends. The table repairs what differs below the cut.
  Above it, a flag for each account settles all that changed at one end only. Heights are sent for the rest.

A cut at the end of the logs is the first method, and a cut at the start is the second. So there is one protocol and no
switch between methods. `Round::lead_at` forces a cut, which is how these tables were made.

## Where each wins
The first blocks of each side of `ridge`, over 400,000 accounts:

| Accounts that differ | Rateless | Heights | Chosen cut |
|---|---|---|---|
| 0 | 102 B, 0.4 s | 83 B, 0.4 s | 464 B, 0.5 s |
| 10 | 0.9 KB, 1.5 s | 100 KB, 7.3 s | 1.1 KB, 1.4 s |
| 99 | 3.9 KB, 1.6 s | 100 KB, 7.4 s | 1.0 KB, 1.5 s |
| 891 | 23 KB, 2.8 s | 100 KB, 7.0 s | 0.9 KB, 1.5 s |
| 3,094 | **75 KB, 6.0 s** | 102 KB, 7.4 s | 1.7 KB, 1.5 s |
| 6,977 | 179 KB, 11.9 s | **104 KB, 7.8 s** | 3.5 KB, 1.7 s |
| 38,502 | 1,053 KB, 57 s | 122 KB, 8.6 s | 9.6 KB, 2.1 s |

Heights overtake the table at about 4,000 accounts, or 1% of all.

| Case | Rateless | Heights | Chosen cut | Its round trips | Its CPU, busier end |
|---|---|---|---|---|---|
| `trickle` | 46 KB, 3.9 s | 110 KB, 7.4 s | **1.3 KB, 1.35 s** | 3.5 | 0.13 s |
| `cascade` | 431 KB, 25 s | 117 KB, 8.1 s | **6.2 KB, 1.8 s** | 4 | 0.16 s |
| `ridge` | 1,673 KB, 89 s | 165 KB, 11.1 s | **14 KB, 2.5 s** | 4.5 | 0.22 s |
| `halves` | 9,396 KB, 481 s | 287 KB, 18.1 s | **36 KB, 4.2 s** | 5 | 0.64 s |

On `halves` the two ends together peak at 55 MB of heap, and at 73 MB with heights alone.

## Less tidy histories
Those cases flatter the cut: their shared past arrived in one order at both ends. Gossip is not so kind.

| History | Rateless | Heights | Chosen cut |
|---|---|---|---|
| `trickle`, each block up to 50 places late | 43 KB, 3.7 s | 110 KB, 7.5 s | 2.2 KB, 1.5 s |
| the same, 2,000 places | 46 KB, 4.1 s | 110 KB, 7.7 s | 24 KB, 3.0 s |
| the same, 200,000 places | 52 KB, 4.3 s | 110 KB, 7.7 s | 47 KB, 4.2 s |
| `ridge`, 2,000 places | 1,673 KB, 89 s | 165 KB, 11.5 s | 34 KB, 4.2 s |
| `ridge`, each end has half of the other's news | 1,671 KB, 89 s | 167 KB, 11.5 s | 78 KB, 6.6 s |
| `ridge`, merged in opposite orders but for 2,828 blocks | 66 KB, 5.3 s | 121 KB, 8.4 s | 67 KB, 5.4 s |
| `ridge`, 20,000 new enrolments a side | 2,577 KB, 135 s | 1,201 KB, 66 s | 175 KB, 10.5 s |
| `unlike.py five`: a, b, c against c, d, e | 2,074 KB, 109 s | 75 KB, 5.9 s | 27 KB, 3.4 s |
| the same: a, b, c, d against d, c, b, e | 1,068 KB, 58 s | 69 KB, 5.5 s | 42 KB, 4.3 s |
| `unlike.py forks`: 10,000 forks | 3,103 KB, 163 s | 561 KB, 33 s | 125 KB, 9.4 s |

Where no cut helps, the choice falls back to the better extreme. It was never worse than that by more than the noise.

## Smaller decisions
- **The cut is a length of log, not a time.** A cut by the sends' minutes would not depend on arrival order. But it would
  trust clocks, and read every record from the disk. It was not built.
- **Rows, not locators.** An end sends the short names of all its blocks at one sequence number. That is question and
  answer at once, so a step of the search for a fork takes half a round trip. It works for any number of heads.
- **The leader alone picks the key.** A cheat's prepared collisions are useless under a fresh key. A leader who picks a
  bad one gains nothing that it could not get by lying. Last of all, both ends compare a keyed 64-bit digest of what they
  believe that they share, so a chance collision fails the round instead of hiding a block.
- **Twins.** Two addresses with one 64-bit prefix take only about 2^32 tries to make. They are treated as one account
  that forks at its `open`. The property tests make them.
- **A new phone lists its few accounts**, and hears only of their neighbours, instead of finding 400,000 by the table.

## Wrong guesses, and what is left
- At first the table found new enrolments too. With 20,000 a side that took 946 KB and 52 s. Listing the accounts opened
  above the cut, when a sketch says that they are mostly strangers, brought it to 10.5 s.
- Processor time was expected to go on hashing. It went on waiting for memory: 0.30 s on `trickle`. Keeping each plain
  account's tip in the snapshot, and fetching chains 64 at a time, brought it to 0.13 s. A round still visits every
  account, so it costs 0.09 s at this size even when nothing differs.
- Three of five planted bugs survived the first tests, among them deleting the final digest check. Each has a test now.
- With 10,000 forks, the table is tried on the suspects and given up. That wastes part of the 125 KB and several trips.
- `trickle` is now nearly all waiting: 1.05 s of its 1.35 s are trips.
