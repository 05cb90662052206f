# A fork is a debt

**The problem.** In four runs of five days' travel, with 48 restored or wiped phones and no cheat, 12 saved payments ended lost and five owners
became cheats for good. More waits before signing had not prevented it, and nothing can while a phone is offline. [docs/debts.md](../docs/debts.md) has the design.

## When is a short send due?
Measured in the model, whose faults are far more frequent than life's.

| Due | Of 9 directed attacks, these succeed | Victims charged more than came back, in 250 seeds |
|---|---|---|
| Always | 1 | 31 of 78 |
| Up to the repayments that the payer has not passed on | 5 | 8 of 76 |
| **Unless it is excused** (chosen) | **0** | **0 of 73** |

Two designs without debts lost too. A new account after each wipe signed 18% fewer orders. Garnishing by the ledger bounced 285 honest sends against 223.

## From the model to the Rust
The model reads every branch whole, and searches a chain for each repayment. Both are quadratic, and a cheat chooses the input.

- The blocks before the earliest fork count equally on every branch, so they cancel and are not read.
- The losers are walked once, depth first. A trunk of 8,192 with a branch at each block takes 16,385 reads, where reading each branch would take 33 million.
- The agency is every cheat's heir, and its chain has a send for each resident. So the lattice indexes its repayments by debtor.

Block hashes decide forks, and the model draws them at random. Grinding a send's minute would not do for receives. So the comparison builds the real
blocks, hands their hashes back, and has the model judge each state again. It found two differences in the first 15 hostile seeds, both from a lost
repayment that names a receive. The Rust took the named block for unheld, and did not count a bounced send at that repayment's price.
After that the two agreed on 2,000 hostile economies, 150 honest ones and the 34 directed cases, in up to seven states of each.

## How a light wallet learns its debts
| Option | Why not |
|---|---|
| The certified node states every debt | A false statement could invent a loser and empty the wallet. A wallet in a hamlet could not repay at all. |
| The wallet proves everything | An excuse needs each debtor's chain and losers, and those of the heirs. |
| **The wallet works out lost debts, and bounds the node's word on short ones** | Chosen. A liar can make the owner pay an excused debt early, or repay a loser whose retry has won, and no more. |

A losing branch cannot come as ordinary evidence. The wallet holds only blocks that chain back to a leaf, and it stops signing when it sees a block of its
owner's that it cannot hold. So the pages are taken out of the report first, as those of a gap are.

## The upgrade
| Option | Why not |
|---|---|
| A date, against the send's minute | A cheat picks the minute, and a flat battery resets it. |
| A checkpoint number | A phone that is restored after the upgrade forks at a place that was anchored before it, so its new loser was "dead by then". |
| The agency's last unnamed send | It needs no message, but misses what owners paid with the old "Pay the missing" button. |
| **A signed list of the accounts that had a rejection** | Chosen. It takes about 15 bytes an account, once for each device. |

## Measured
`bench/travel.py` with `--faults old` and `--faults empty`, on five fresh seeds each (9101 to 9105), in a debug build on a loaded machine:

| Disks | Saved payments | Lost | Repaid in full | Paid twice, or unpaid |
|---|---|---|---|---|
| Old | 599 | 4 | 4 | 0 |
| Empty | 610 | 14 | 14 | 0 |

Four checkers demanded that a client had ordered every send of an honest wallet. A repayment has no order. So the deterministic simulation, `kestrel sim`,
`history.py` and `travel.py` now exempt it from that, and demand that it names a rejected send and pays what that lacks exactly once.
Two tests in `late_blocks.rs` expected a payment straight after a forgotten block. They now expect one repayment for each lost send first, and that the forgotten block is final.

The deterministic simulation seldom forks an honest owner over a send: 1,000 seeds had 7 repayments of a lost send, and none of a short one. 1,500 seeds missed the planted `repaid-twice`.
That was blamed on too few forks, wrongly. For a lost send the bug is harmless, because the winners' promises cover the debt a second time, so only a top-up shows it.
An old phone now also turns up with a send that overspends, or with an order that was retried. 400 seeds then had 19 top-ups and 51 such retries.

| Planted bug | First seed that catches it |
|---|---|
| `repaid-twice`, `lost-send-repaid-twice`, `repaid-though-retried` | 3, 0, 47 |
| `never-repaid`, `never-topped-up` | 0, 9 |
| `debtor-cleared`, `waiting-payer-in-arrears` | 0, 4 |
| `late-money-stays-closed`, `closed-key-goes-on` | 23, 23 |

In the seeds from 2^61 on, one full node has the agency's key, so every fault strikes it too. Most cheats are closed to it, and it runs the product's `Plan` and signs the payments (`check/compensation.rs`).
A separate small simulation was rejected, since it would have needed its own faults. The budget, approvals and the console's handler are not simulated.

| Planted bug | Caught by seed 2^61 plus |
|---|---|
| `compensation-paid-again` | 18 |
| `compensation-without-cap`, `compensation-skips-losers` | 7, 7 |

Of the first 208 such seeds 20 failed, all because older checks did not know the agency: its repayments clear a debtor, and no client orders its grants or its payouts of forfeits. Payouts now have their own check.

## A waiting send was held back
A light wallet with 9.15 refused an order for 8.55, since 1.23 was "kept to repay a rejected payment" (run 210483657). The first guess, a fork that had flipped, was wrong.
The gateway's dump shows that it was behind: a receive of 45.76 waited there, and so did a send of 46.99. It stated the difference as a shortfall, though the wallet had already taken that send from its balance.
Only rejected sends are held back now. The model had the same mistake. A full node never showed it, since it signs nothing while a send waits.

## What shows each aim
| Aim | Shown by | Run again with the write-off's amounts |
|---|---|---|
| Forks, retries, the agency's backup and a phone left behind | `regressions/forks.py` and `clearing.py`. The expected failures have twins in `repaid.py`. | Yes |
| Travel with old and empty disks | [Ten runs](#the-last-check) | No |
| A stolen phone, colluding keys, and victims who pass compensation on | `regressions/closing.py` | Yes |
| A cascade of 10,000 | [Two cases](compensation.md) | With full shops |
| A crash or a restore pays nothing twice | `a_crash_or_a_restore_at_any_moment_of_a_repayment_pays_nothing_twice`, and the agency's seeds | Yes |
| Planted bugs in the simulation | The tables above | Those of compensation |
| Planted lies in `bench/history.py` | Those named `p68`, `p110`, `p116` and `p117` | No |
| The Rust agrees with the model, which runs on `bench/rule.py` | `lattice/tests/debts/agreement.rs` | Yes |
| Old data opens whole, and nothing is paid again | `regressions/upgrade.py`, and [whole upgrades](upgrade-write-off.md#whole-upgrades) | Yes |
| No more bytes for a payment | [The same within noise](#the-last-check) | No |

## The last check
All on real processes, in a debug build on a loaded machine.

| What | Result |
|---|---|
| `travel.py --faults old`, seeds 77301 to 77305 | 709 saved payments, 53 restores, 6 rejected and all repaid. Nobody unpaid, overpaid or flagged. |
| `--faults empty`, the same seeds | 625 saved, 60 wipes, 11 rejected and all repaid. Nobody unpaid, overpaid or flagged. |
| `history.py`'s closings, seeds 88101 and 88102 | No violation, and its six planted lies are caught. The first run had nothing to compensate, since the cheats' own wallets had repaid, so the act now begins with a double spend. |
| The Rust against the model, 500 hostile and 500 honest economies | They agree. |
| Six folders, the ledger and a backup of 4dd88e3a | Both versions give the same dumps and postings. Its export passes the audit, and fails with its forfeit taken out. |
| Bytes on one link for each of 200 live payments between full nodes, with the link's own traffic | 707, 702 and 716 at 4dd88e3a, and 701, 707 and 714 now. |
| Bytes for each new block in a merge of 15,000, on three traces | 1.94, 2.01 and 1.98 at 4dd88e3a, and 1.99, 2.01 and 2.00 now. Each run has fresh keys, and so other losers. |

## The guard
It is off unless a folder is named. It costs one more sync in each flush that signs. It would have prevented at most the 4 lost sends of 599 that old disks caused above, and all four were repaid.
No default place was safe. These were weighed by reading:

| Default | Why not |
|---|---|
| The user's state folder | Restoring a home folder or a phone takes it back too, so it seldom helps. When it does survive and the last block is gone, an unattended kiosk signs nothing for good. A second data folder for one key would share it. |
| Beside the key file | The same wait, and key files are often read-only, or are copied to the new phone together with the guard. |
| Either, with a wait that ends by itself | The block is out of reach for days, so the fork only comes later. |

So it suits a host whose installer knows what a restore leaves alone, and that has somebody at hand.
