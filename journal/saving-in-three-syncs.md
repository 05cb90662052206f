# Saving a payment where every sync takes 100 ms

Saving took 0.61 to 1.13 s at the median where the stall is the witness, by six to eleven syncs in a row. It now takes 0.31 to 0.35 s, by three rounds of syncs, in every role.
**That needs a disk which syncs several files in the time of one.** On one that takes them in turn it is 0.51 to 0.61 s, and one case is slower than before.

`bench/saved.py` makes each sync sleep, on files in memory and links with no delay. The machine was busy, with a load of 40 to 235 on 32 cores. No real flash was measured.

## Where the time went
| A sale with a request, between two light wallets | Before | Now |
|---|---|---|
| The payer, until the block leaves | wallet log, notes, guard | wallet log ‖ guard |
| The stall, until its receipt leaves | notes, light log, wallet log, light log, guard | light log ‖ notes |
| The payer, meanwhile | | light log ‖ notes ‖ guard |
| The payer, until she is answered | notes, wallet log | wallet log |

With a road, the light log and the guard were also synced for the last checkpoint before any order was answered. A full payer synced its block log before its block left.

The limit is three, and not the two that the promise names: a wallet that has said "saved" must [say so after a power cut too](b13-final-is-durable.md), and cannot write that before the receipt has come.

## The order that remains, and why it is enough
1. **A block's past, then its entry.** As before, but the past of any block in the wallet log counts as synced, and not only that of this run's.
2. **The wallet log and the guard, then the block leaves.** Neither waits for the other. See below.
3. **The wallet log, then the role's log and the note.** So neither has a block without its key. No message waits for them, and a client's answer does.
4. **The witness's log, then its receipt.** Its claim comes later. A crash between the two leaves what a stall that may not sign yet always has.
5. **The role's log, then the guard's finality,** as before. A new payment's answer waits for those only if it is final, rejected, disputed or refused.
6. **`Saved`, then the 201.** That describes the payment as it was when it was signed.

## The guard beside the wallet log
A power cut may keep the guard's write and lose the log's. An old disk looks just the same, so no reading of the two files can tell whether the block has left.

| Option | |
|---|---|
| Keep them in order | 0.41 s. |
| Sync the guard while the witness works | A power cut and a restore would then fork. |
| Take a guard that is one block ahead for a power cut | So is every backup from before the last payment. |
| Let the guard carry the unsynced entries, and write them again at the start | Right in both cases. Chosen. |
| The same in a second sector, for bursts too | A disk writes only one sector atomically, so it needs two slots in turn. Not built. |

The entries are given only to a log that ends exactly where they begin, or among them. The guard drops them in the next round, so an old disk waits as it always has.
They must be one block and fit in the sector, and the block must not be the log's first. Otherwise the two syncs are in order.

`device/tests/overlapping_syncs.rs` fails each write and sync of both disks in turn, and then keeps none, a part or all of each file's unsynced tail.

## Each change by itself
One build had a switch for each. Medians of 11 payments, one run each, in seconds: with only that change, and with all but that one.

| | Light, with a request | Light, with a road | Full, with both |
|---|---|---|---|
| None, and all | 1.01, 0.31 | 0.62, 0.33 | 1.13, 0.33 |
| The guard beside the wallet log | 0.72, 0.42 | 0.53, 0.41 | 0.94, 0.42 |
| The receipt before the claim | 0.61, 0.42 | 0.62, 0.32 | 0.72, 0.42 |
| Notes beside other syncs | 0.61, 0.51 | 0.62, 0.32 | 0.84, 0.52 |
| No finality for an order | 0.91, 0.32 | 0.41, 0.52 | 1.11, 0.32 |
| A full node's own block later | 1.01, 0.32 | 0.61, 0.32 | 0.91, 0.41 |
| `Saved` beside other syncs | 0.92, 0.31 | 0.61, 0.31 | 1.12, 1.31 |

The last row gains nothing that these runs show, and its 1.31 s is like the wait [below](#what-stands-in-the-way). Answering with no second call to the device took a full payer at a light stall from 0.42 to 0.32 s.
Opening a file that exists no longer syncs its folder, which was not timed by itself.

## Old and new in turn
Three runs each, of 15 payments unless they are bursts or have syncs of 500 ms. The range of the three medians, and in brackets the worst p90. Every key had paid once, and both balances became final.

| Payer, witness | 7fb22dc0 | 5875254e | Now |
|---|---|---|---|
| Light, light stall | 0.71-0.81 (1.01) | 0.71-0.81 (1.01) | 0.31-0.32 (0.37) |
| with a request | 1.01 (1.31) | 1.01-1.05 (1.62) | 0.31-0.32 (0.33) |
| with a road | 0.61 (0.63) | 0.61 (0.63) | 0.31-0.32 (0.35) |
| with both | 0.71 (0.72) | 0.71-0.72 (0.76) | 0.31-0.32 (0.33) |
| with a request, after 2,000 payments | 1.01-1.02 (1.23) | 1.01-1.02 (1.26) | 0.31-0.32 (0.52) |
| with a road, after 2,000 payments | 0.61 (0.62) | 0.61 (0.63) | 0.31-0.32 (0.33) |
| Light, light relay | 0.41 (0.61) | 0.41 (0.61) | 0.32 (0.42) |
| with a request | 0.51 (0.61) | 0.51-0.52 (0.55) | 0.31-0.32 (0.33) |
| Light, full stall | 0.73-0.74 (1.14) | 0.73-0.75 (0.95) | 0.34-0.35 (0.78) |
| Full, light stall | 0.91 (1.21) | 0.91-0.92 (1.15) | 0.31-0.33 (0.61) |
| Full, full stall, with a request | 1.02-1.12 (1.31) | 1.11-1.13 (1.33) | 0.31-0.32 (0.33) |
| with a road | 0.91 (0.93) | 0.91-0.92 (0.95) | 0.31-0.32 (0.35) |
| 20 at once, light, with a road | 1.11-1.13 (1.62) | 0.79-1.14 (1.93) | 0.84-0.93 (1.41) |
| 20 at once, light, with requests | 1.93-2.12 (2.91) | 2.29-2.37 (3.04) | 1.12-1.23 (1.62) |
| 20 at once, full | 1.51-1.52 (3.18) | 1.51-1.53 (1.89) | 0.72-0.82 (1.19) |
| Syncs of 500 ms, with a request | 5.01-5.02 (9.54) | 5.01-5.05 (8.55) | 1.51-1.52 (5.54) |
| with a road | 3.01 (3.57) | 3.01-3.02 (3.52) | 1.51-1.52 (3.52) |
| One sync at a time, with a request | 1.01-1.02 (1.21) | 1.01-1.06 (1.64) | 0.61 (0.62) |
| with a road | 0.61 (0.61) | 0.61 (0.66) | 0.51-0.52 (0.56) |
| by a relay | 0.41 (0.61) | 0.41-0.42 (0.71) | **0.51** (0.53) |

"Hand it over" at a cut-off stall went from 1.12-1.17 s to 0.72-0.73 s on a light wallet, and to 0.62-0.64 s on a full node. With a road it went from 1.43-1.87 s to 1.16-1.34 s.
What is left there is the claim, the guard's finality, and one sync each for counting the payment and for serving it, which are two calls.

## What it costs
A light wallet makes two more syncs for each block that it signs, the guard's second and its own log's, and a full node one. Each overlapped sync starts a thread.
A note's receipt comes up to 0.25 s later if its payment has not.

## Wrong guesses
- We thought that a note's delivery needed no sync. Two tests showed that a power cut then starts its flood again. It is now synced within 0.25 s.
- We let the simulation deliver what had left before a crash in mid-flush. Its oracle learns of blocks only after a whole flush, so it called them never let out. It still drops all of such a flush.
- We took a full disk at the next start for too rare to need more than another start. An independent test showed that this start refused the entries too, once the log had gained any other, and the owner then had to overrule.
  The guard now records that they fit, and each flush tries again. See `power_cut_and_a_full_disk_leave_a_payer_waiting_for_good`.

Seed 8420102383, an open one with a lying relay, was dealt afresh and settled after 423 s. Its late receipts followed `NoRoom`, and the wallet that was behind still repeated its watches along changing routes.
The control `no-notes-sync` of `bench/history_all.py` found nothing in four runs, and nothing in three of 5875254e.

## What stands in the way
- **A wallet's first payment on an empty disk** takes 0.7 to 1.1 s. It ends the wait for its chain in the log, and both ends create files.
- **A burst** does not fit in the guard's sector, and its orders wait for the rounds of the first.
- **A page's call in the same batch as the block** syncs finality before the receipt. That cost 0.2 s in one of six sales of an early run.
- **A full stall may be asked 3 s late, for as long as the link lasts.** If its first answer names a block that the payer has yet to get, she never notes that it has spoken (`Owner::hear_head_reply`).
  That is older than this work, and hit 3 of about 55 meshes of two full nodes with a road, whose payers began on empty disks. Their medians were 1.1 to 1.7 s. Noting any answer should cure it, and was not tried.
  `a_full_stall_that_has_named_a_block_which_the_payer_lacked…` is expected to fail.
