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

## Wrong guesses
- I took any named block that became final for a sale that somebody awaits, and sent its leaf at once. But many wallets' first watches name old blocks, and renewals keep those open. The directed test got 160 leaves for 40 wallets.
  The node now tells a sale from the backlog by whether it held the block when the backlog began.
- A first design sent deferred reports only into an empty queue. A neighbour that kept the link full could then have put finality off for 30 minutes. They keep a quarter of the rate.

The tests are in `light::bridge_finality`.
