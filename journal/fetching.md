# One way to ask for a block

## The problem
Blocks moved live in five ways: announce and fetch, the feed, witness requests, recall, and a voucher request. Each had
its own retries. None could name a block in full, and each had a cap that a cheat could hide a block behind
([attacks](attacks.md)).

## The decision
There is one request, `Want`, and one path for its answer. Whatever the answer lacks is asked for by its whole id: a key,
a parent, or the rest. Witnesses, recall, voucher recovery, stalled checkpoints and waiting receives all use that path.
Short names, compact runs and the feed stay as shortcuts, and nothing depends on them. Fourteen kinds of message became
twelve, two of which are new. Nothing is sent twice to make good a loss.

**A long stretch under one signature** could have come in three ways. None but the last was built.

| Option | Why not, or why |
|---|---|
| Forwards, inserting each page | A cut leaves blocks that the node cannot prove, and so cannot pass on. That is the `freeze` attack again. |
| Backwards, into the lattice | It needs no buffer, but reconciliation and bundles rely on a held block's parent being held. |
| **Backwards, into a buffer** | Each page is authentic on arrival, and all go in at once. The same buffer follows a fork back, and serves a witness that lacks the payer's chain. |

## Every short name, sum and cap
| What | A cheat could | Now |
|---|---|---|
| 4 bytes of a hash | Grind two rivals in 50 ms, so that a holder of one never asks for the other. | 3 bytes under a salt that each announcer draws. A pair that collides under one salt is told apart under the other 255. Known forks go by whole id. |
| 8 bytes of an address | Pay 100,000 made-up addresses with one prefix. | Only accounts with blocks are searched, and at most 16 blocks are compared. |
| A compact run's guesses | Make them wrong. | The run is asked for again in full. |
| A run of 4,096 | Sign only the 4,097th. | Pages. Gossip and bundles share one limit, 524,288 new blocks under one proof, so no node holds what another cannot take. |
| A signature only on a descendant | Claim the first block of such a stretch. | The answer ends at that descendant. |
| An aggregate over unknown accounts | Include one that the taker has never seen. | The missing `open` blocks are fetched. |
| The feed's bundle, its 32 KB and its memory of 64 checkpoints | Spoil a guess in it, or overflow it. | The checkpoint is fetched whole, then its heads by whole id. |
| A key's budget | Use it up, so that its neighbour drops all its runs. | It holds back only the key's own blocks, and none that a checkpoint needs. |
| Recall's look-back of 4,096 | Nothing, but an honest wallet could miss its evidence. | Gone. |
| Asking one announcer at a time | Announce a victim's next slot first, and keep answering. | After 15 s all announcers are asked. |
| Claims of invented sends | Have them asked for without end. | Once on each link, accounts in turn, and 14 bytes a second once 128 have missed. |
| Requests with long searches | Put 128 in a message. | After 8,192 blocks of work the rest are answered "ask again". |
| The digest | Make it collide. | Gossip does not use it. `Tip` shows a peer that is ahead. |

## Which special cases pay
`kestrel sim steady`, 128 phones and 8 gateways, 23 payments a second for 30 s, one seed and one run each, three at a time.
The machine's load was over 130 on 32 cores, so only bytes can be compared. "Gossip" is announcements and runs.

| Switched off | Gossip to a phone, B a payment | All links | Busiest link | Copies of a block |
|---|---|---|---|---|
| Nothing | 113 | 33,335 | 163 | 1.56 |
| Compact runs | 168 | 41,901 | 311 | 1.55 |
| Deferring far blocks | 197 | 44,992 | 219 | 1.63 |
| Waiting for the next checkpoint's packet | 120 | 36,804 | 176 | 1.58 |
| Lean pushes | 113 | 33,202 | 173 | 1.71 |
| The limit of 20 far blocks | 112 | 33,650 | 218 | 1.52 |

All five stay. Lean pushes save no bytes that we could see, only copies. Deleted without a measurement of their own: the
test for a choked link, the count of turns for far blocks, and the retries of witness and recall requests.

## Wrong guesses
- **That the limit on far blocks did nothing,** since it had never been measured. We deleted it. At 110 payments a second
  copies were 1.78 and 1.61 without it, and 1.66 and 1.52 with it, on two seeds. It is back.
- **That every neighbour could be asked to witness at once.** Empty phones then fetched whole chains while they were catching
  up, and `wiped_phones_in_a_paying_mesh` missed its time. A neighbour that lacks much is again the last resort.
- **That needed blocks could all be asked for at once.** Hundreds of sources in one busy account were each answered with the
  same first page, ahead of the session's frames, and `kestrel sim far-bulk` left a new phone behind for minutes. A link
  now has one such request open for an account, and long answers take the slowest lane.
- **That a source missing for 6 s is lost.** At a peak it is often still on its way with its checkpoint. The wait is now 20 to
  40 s while checkpoints flow, and a stalled checkpoint is given 10 s and not 5.
- **That blocks from a small bundle are near.** They were announced with no hops, and so flooded a wide mesh again. On one
  seed at 110 payments a second, calling them far took all links from 1.35 to 1.12 times the old binary's bytes.

## Against `aa378f8`
`kestrel sim steady` for 30 s, both binaries at once on one seed, one run each. The load was 125 to 150 on 32 cores, so
the times are noisy. The new binary also has the second rule and the new sessions. Cells are old → new.

| Phones, gateways, payments a second | Bytes a payment, all links | Copies | Saved p50, p99, s | Final p50, p99, s |
|---|---|---|---|---|
| 20, 2, 23 | 12,802 → 13,469 | 1.22 → 1.26 | 0.11, 0.20 → 0.11, 0.20 | 9.9, 14.6 → 9.9, 18.1 |
| 128, 8, 23 (the first version) | 33,685 → 33,905 | 1.49 → 1.49 | 0.13, 0.34 → 0.13, 0.50 | 4.5, 7.6 → 4.7, 7.8 |
| 128, 7, 110 | 16,736 → 18,823 | 1.29 → 1.53 | 0.34, 1.32 → 0.39, 1.88 | 7.1, 12.1 → 8.2, 15.8 |

The first row is from before the last wrong guess was put right. **Under overload the new code is worse** in every pair that
we ran, by 10% or more in bytes. Sessions bring 3 to 7 bytes a payment there, and once 21, against 1 to 3. We did not find out why they do.
