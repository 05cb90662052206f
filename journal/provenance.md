# Where a payment's money comes from

## The problem
The stallholder's advice looked only at the payer. An audit gave a known cheat a second key. He paid the same 50.00 to that
mule ten times, each with a lower hash, and the mule bought with it each time. At `aa378f8` a stall with a limit of 100.00
was told to accept all ten, nine with the fork already on her phone. Her amount at risk never grew, since each flip took
the last payment out of it. In a second attack she was told to accept money whose past she could not pass on.

## What counts as a cheat's money
| Option | |
|---|---|
| Anything that descends from a cheat's block | Not built. After three days a payment's whole past is often over 200,000 blocks, and one cent would taint a market. |
| **What the payment would not move if the cheats' provisional sends moved nothing** | Chosen. It is exactly what the known cheats can take from her. On `halves`, with 951 cheats all known, it flags 12 of 2,969 payments. |

A forward search from the cheats would give the same answer, and would cost nothing when there are none. It was not
built, because one ring could exhaust its bound for every payment at once. The backward search spends its bound on one payment's own past.

## The order of the search, and its bound
The search follows a receive only when a send needs its money. `crates/wallet/examples/provenance.rs` anchors a trace's shared
history, plays one side's three days (3.8 million provisional blocks), and traces a sample of the last tenth of its payments.
The poorer economies are the same generator with a smaller grant. These runs had about 3,000 samples and no effective bound. A step reads one block,
and took about a microsecond on a machine whose load average was about 100.

| `halves`, with a grant of | Receive taken first | Median steps | p90 | p99 | Most |
|---|---|---|---|---|---|
| 500.00, as usual (seed 9127) | oldest | 17 | 49 | 9,042 | 61,362 |
| | **largest** | 17 | 49 | 9,878 | 74,440 |
| 100.00 (seed 5531) | oldest | 19 | 630 | 17,006 | 34,275 |
| | **largest** | 19 | 649 | 48,809 | 73,590 |

Oldest first is cheaper, and was the first version (`f246e99`). But then anybody could send every merchant one cent with an
endless past, and each search would go there first. With largest first he must outbid her real customers with real money.
The bound is 200,000 steps, which no payment in that table comes near.

**Where it fails.** With a grant of 25.00, about two average payments, nobody has money to spare and the past of a payment is
most of the economy. There 27 of the first 75 payments traced hit the bound, at 0.2 s each, and would be called risky. I had guessed
that the tail would stay thin. One shortcut is exact and was added: if no known cheat has a provisional block, there is nothing to find.
So such an economy is told "risky" only while a cheat is active in it. A forward search as a second try might do better, and is untested.

## Sends that can be made to wait
[The second audit](second-audit.md) froze a payment of clean money, by making an earlier send of the same payer wait. So once an
account has made a provisional send that clean money did not cover, none of its later ones is clean. We feared that this would spread
through a market from one stall. On full-size `halves` (seed 40417, 946 known cheats) it flags 5 of 1,000 payments, both before
and after. Poorer economies were not measured again.

## Losses count against the limit
A flip used to free the room that it had taken. Now what she counted on and lost stays in the sum. Two things needed care.

- **A claim no longer shows that she was misled,** since a wallet also claims what a rejected payment recovered. A cheat with 0.05
  could send 1,000,000.00 and use up every limit in the valley. So the wallet log notes what such a claim was worth when it was signed.
  After a lost disk that note is gone, and the whole amount counts, which errs towards caution.
- **A loss must end some time,** or one bad day would use the limit up for good. Ending it when it becomes final would let a cheat
  start afresh at each checkpoint. So she ends it herself, by saving her limit again.
