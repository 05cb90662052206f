# A day's clock, and claims in batches

## The problem
Two full-size valleys needed 431 s to agree, and the link was full for 370 of them. A send's minute cost 9.4 of its 27.5 bits. Dropping the minute
alone gains little, since the order of a payee's receives then costs what the minutes had told. So the two change together: [the design](../docs/batches.md).

## An hour against a day
These are bytes of side `a`'s bodies from the real coder (`coder/examples/trace.rs --by-day`), each decoded again. Every payment but a payer's first is dated
coarsely. For the hour, the coder was built with a day of 60 minutes.

| Economy | Exact, KB | Hour | Day | Day, for half of the payments |
|---|---|---|---|---|
| `halves` | 6,537 | 0.82 | **0.72** | 0.91 |
| A smaller one with small grants | 1,847 | 0.82 | 0.74 | 0.93 |
| `market` | 1,884 | 0.67 | 0.60 | 0.84 |
| `five` | 692 | 0.86 | 0.79 | 0.94 |
| `hamlets` | 2,285 | 0.86 | 0.80 | 0.98 |
| `forks` | 1,473 | 0.87 | 0.81 | 0.94 |
| `noise` | 2,912 | 0.91 | 0.88 | 0.97 |
| `seldom` | 519 | 0.97 | 0.95 | 0.98 |
| `grants` | 859 | 1.00 | 1.00 | **1.06** |
| `chain` | 410 | 1.00 | 1.00 | **1.08** |
| `clique` | 412 | **1.03** | **1.03** | **1.06** |

The day is never worse than the hour. `clique` gets worse with either, and `chain` does with a mixture. (A real grant is never dated by the day.)

**The benchmark's gain is an upper bound.** `forge` supposes that each payment answers a request for one sale, and that no wallet has restarted for a day.
A printed code, a typed address, and a stall whose battery runs out each night all give exact minutes. With half of the payments dated by the day, only a third of the gain is left.
`forge --exact-minutes` gives the other bound. [slices.md](slices.md) has the times.

## Safety
| Rule | Tests in `device/tests/batches.rs`, on full nodes and light wallets | In the simulation (`check/days.rs`) |
|---|---|---|
| Accepted money is durable, shows, can be spent and counts against the limit. In reach of the ledger it is claimed at once. | Six, with a power cut, an old disk and a flip | A batched send is on the synced disk after each flush, and all is claimed at the end. |
| A payer's first send after a start is exact. | She buys the same thing again from one backup. | Each new payment's date is checked. |
| A stall offers no day for 24 hours after a start. | An old disk is shown an accepted payment with a new note. | Each offer is checked against the uptime. |

Only the seeds from 1,000,000,000 to 2,000,000,000 offer the day, and they shorten the 24 hours to seconds. So they check that the wait is kept, and not that it is long enough.

## What the review found
- A stall whose calendar was set back could offer the day of its own start. The calendar must now have moved on too.
- A batch was added to an account's `balance`, so two nodes with the same blocks disagreed. It is now only in `shown`.
- The coder took the largest minute for the end of a day. Its golden test caught that.
- Of 80 seeds, 18 had a send dated by the day and only 2 had a batch. The seeds from 1,500,000,000 have more payments.
  In 600 of those, 660 payments were dated by the day. One failed, 1500010162, which has no such payment and no slice: a gateway forks after its owner overrules. It was not traced.
- Two earlier seeds failed because the simulation took a payment that had just been accepted for one claimed on a lost disk. That check now knows of batches.
- We expected the restored payer to repay by herself. Rival sends at one price are [taken for a retry](../docs/debts.md), so she is asked, as with exact minutes.

## What remains
- A send of an earlier version at 23:59 UTC looks dated by the day. It shows no time of day unless it has a note, and if it is still unclaimed it is `maybe-claimed`.
- Money that rests on a certified node's confirmation is claimed at once.
- No test on real processes or in a browser reaches a batch, since that takes a day.
- **A stall that restarts between showing a request and its payment calls that honest payment Risky,** and the till does not count it, though she gets the money
  (`a_request_that_offered_the_day_is_answered_after_a_restart`). Her disk is then, bit for bit, a backup from before a sale that a lost disk accepted. A batch leaves no receive with any peer,
  so nothing can tell the two apart, and a note on her disk would be in the backup too. A payer could ask the stall just before she signs, which would narrow the window. That was not built.
  A second look found no safe cure either. Trusting a request that is still open on her disk fails, since a backup can hold one, and a cheat can write a new note for an old send.
  Signing a block when a batch opens shows only that a batch was open, and not what was in it.
