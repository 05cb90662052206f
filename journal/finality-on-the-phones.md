# Finality on the phones behind a merging node

## The problem
At full size the far node had everything final after 1,056 s, and 565 of its 3,000 phones still did not show that after 1,800 s (5875254e, seed 410771). The roads were then nearly idle.
A meter gave newer leaves 4 KB/s while the ledger anchored, whether or not a later slice would replace them. A [window of eight wallets](sales-after-agreement.md#options) then gave out the rest, at a few a second.

## The limit
A wallet needs one leaf: the one that covers its last block, and in which none of its receives waits. At full size about 970 wallets are behind one pair of roads, and their routes mostly take one of the two.
That carries 20 KB/s, of which about 17.5 are left after loss and headers. These figures are *calculated*, for a tree of 400,000 accounts.

| One report with a leaf | Bytes | Left on a busy link |
|---|---|---|
| The path, about 20 hashes | 640 | 350, if the last leaf on the link was its neighbour among 1,000 |
| The asker's key | 128 | None: she has it |
| The state root | 105 | None |
| The leaf | 85 | 85 |
| The head again | 68 | None |
| The query's digest, the signature and numbers | 120 | 120 |
| **In all** | **1,150** | **560** |
| 970 of them take | 64 s | 31 s |

Only wallets with a block in the last slice need theirs after it, so both times are upper bounds.

## Options
| Option | Verdict |
|---|---|
| A window at the node that grows while round trips stay short | Not built. One neighbour leads to several roads and to wallets 0.1 to 9 s away, so the signal is mixed. Each place also costs a query and its answer. |
| Unsigned leaves on the bulk lane | Not built. It saves 100 bytes more, but a wallet replaces its watch every two minutes. On a slow road the queue would fill with leaves that nobody waits for, and the node would send them again. |
| Use both roads of a pair | Not built. It needs routes with several next hops. |
| **Each device holds such reports while their link's queue is over half a second** | **Chosen** (`light/src/deferred.rs`). The link's pacer already knows the rate. A cancelled watch drops its leaf where that waits, and a report that cannot wait takes its watch's earlier ones with it. |

The meter is gone. The window stays, but only paces what a wallet asks afterwards about other people's blocks, for which no owner waits. Those queries bring kilobytes each a round trip later, so no queue can pace them.

## Each change by itself
`merge_phones.py --scale 0.15 --phones 730 --trunks 1`, on one economy (seed 8101) and six cores of a shared machine. Those cores were 0 to 9% idle, partly through other work, which is why the far node's own time varies.
The runs were not in turn. Variants had no link-time optimisation, logged every query, and still had the first wrong guess below. Every answer of a wallet was right. No dump went through `rule.py`.

| Seconds | The far node is final | Phones after that: 50%, 90%, 99%, last | A stall sees a sale after agreement: 50%, 90%, 99% |
|---|---|---|---|
| 5875254e | 167 | 20, 131, **181**, 186 | 5.5, 14, 21 |
| One leaf, which waits at the slowest link | 203 | -4, 13, **22**, 39 | 7.0, 21, 33 |
| And without what leaves share, on the map of seed 302493 | 229 | -5, 10, **18**, 33 | 7.7, 15, 19 |
| The same again, with more logging | 197 | -8, 8, **19**, 25 | 11.9, 22, 25 |

So the first change gains about 160 s, and the second about 4 s, which is within the noise of these runs. On virtual time it takes a leaf from 692 bytes to 281, in a tree of 45 accounts.
The last column does not compare like with like: trade ends with the last phone, so the first row has three more minutes of a calm road.

## At full size
3,000 wallets, seed 410771, one run of each on a machine of its own. The second had both changes, and other work on the merge that brought the far node's time forward. Its answers had not been checked when this was written.

| Seconds: 50%, 90%, 99%, last | 5875254e | With both changes |
|---|---|---|
| The far node is final | 1,056 | 1,014 |
| A phone shows all its payments as final | 997, and 565 phones not by 1,800 | 731, 1,018, **1,034**, 1,039 |
| The single checkpoints have come | 801 | 801 |
| A stall sees a sale, until agreement | 6.8, 21, 57, 94 | 7.0, 31, 82, 105 |
| The same afterwards | 5.2, 10, 21, 36 | 6.6, 13, 27, 35 |
| It has its answer, afterwards | 11, 49, 73, 91 | 28, 68, 83, 93 |

The last phone was 25 s behind the far node, against a limit of at most 31 s. The busiest road was full for the last 50 s, and carried 12.3 MB in all.

**What stands in the way of 900 s is the far node's own time.** The phones add 21 s to it at the 99th percentile.

**Sales were slower in the second run, and that is not traced.** Until agreement no leaf is deferred, and the machine was less idle (54% against 70%).
Afterwards the first run has 750 s more of calm roads. Sales in equal windows were not compared.

A wallet now shows none of its old payments as final until all are, where the meter gave it some earlier.

## Wrong guesses
- I took any named block that became final for a sale that somebody awaits, and sent its leaf at once. But many wallets' first watches name old blocks, and renewals keep those open. The directed test got 160 leaves for 40 wallets.
  The node now tells a sale from the backlog by whether it held the block when the backlog began.
- A first design sent deferred reports only into an empty queue. A neighbour that kept the link full could then have put finality off for 30 minutes. They keep a quarter of the rate.
- A flag and an optional leaf added two bytes to every report. That took `floor_attacks::one_key_costs_a_wallet_little_once_its_first_budget_is_spent` past its bound, so both now share bytes that reports had.

The tests are in `light::bridge_finality`, and each fails with its part of the change switched off.
