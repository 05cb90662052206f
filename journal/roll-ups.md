# Roll-ups of checkpoints

## The problem
When one of two valleys had a gateway, the other had to count 259,000 checkpoints, and so had to learn the second in which each payment was anchored. The two then agreed in 563 s, against an aim of 410.
A *roll-up* is one signed statement that anchors what a range of checkpoints does. [bundles.md](../docs/bundles.md#roll-ups) says how it works.

## Options
We first emulated roll-ups by rounding the anchored side's times down to the minute. The bundle fell from 8,971 KB to 7,569 KB, and the time from 573 s to 461 s.

| Option | Time to agree | Why not |
|---|---|---|
| Code minutes and anchors better | No gain | They take 15.4 bits a payment. The seconds of 9.5 payments in three days have about 16 bits each, less what the daily rhythm gives away (calculated). |
| The ledger signs a checkpoint every 5 s | 30 s less (calculated) | Every payment would wait 2 s longer for finality, on every day. |
| The blocks go first under their owners' signatures, and the checkpoints follow | No gain | A gateway gets other catchments' blocks by the feed, without those signatures. |
| The ledger's signature on the heads only proves the blocks, which stay provisional until the checkpoints have followed | About 20 s more (calculated) | No checkpoint counts any sooner. |
| The state root stands for the roll-up | As a roll-up | A reader could check it only after it had anchored the blocks. |
| Two slices by age | 15 s less (calculated) | [Each further slice costs about 0.4 MB](anchored-valley.md). |
| The roll-up anchors early, and the count of checkpoints stays where it was, as in a change of key | Not measured | No reader of single checkpoints would change. But no new checkpoint could count until all the old ones had come, so the two nodes would not agree. |
| One bundle, with the single checkpoints as its last part | As a roll-up | The reader would unpack it twice, the second time beside a larger lattice: about 600 MB (calculated). A lost link would leave no way to get that part. |
| The node keeps the roll-up for good | As a roll-up | It could never again serve the ledger or the agency, and every new key would make it fetch all history. |
| **A roll-up that counts, and single checkpoints that follow** | **Chosen** | |

## Decisions
- **The ledger breaks at what depends on order, and finds that from its lattice.** The design named forced sends, closings and handovers. There are two more: money that a lien keeps back is listed by checkpoint,
  and an `open` is beyond its registrar's quota or not by the order of anchoring. Any `unfunded` send counts as forced, which is simpler than telling them apart.
- **Whole steps of 64.** Those checkpoints always have their signatures, so the single ones can be passed on as soon as one gap is filled. A step that is left out costs about 400 bytes (calculated).
- **No file of roll-ups.** The same history gives the same roll-ups, so the ledger reads its checkpoints again after each start, in slices and only once a gateway asks. That grows with the history.
- **Only gateways get them.** Every full node would fetch up to 80 KB from each neighbour after a power cut. The price is that another bridge of the same valley packs other bytes, so two such links do not share one bundle.
- **A counted roll-up is an item in the log's list of checkpoints,** so it is durable, replayed and archived in order with them. Once its gap is filled, the lattice is as if it had never come.
- **No dump has a roll-up,** so `bench/rule.py` is unchanged, and checks the verdicts that a roll-up gave against the single checkpoints.
- **A new ledger key voids them all,** even those whose gaps are filled. A reader cannot see that a thief's roll-up spanned a forced send, since the send is then applied. Only the state root shows that.

## Measured
`bench/merge_phones.py --phones 0` on `halves` at full size with a live ledger. The first three runs had a development build and trace seed 771204, on a machine of 32 cores with a load of 50 to 80.
The question for a borrowed machine was how long the merge takes when nothing else wants the processors. That run had a release build of 5a034fe3, trace seed 640551 and 8 cores.
The row without roll-ups is [the earlier run](merge-with-phones.md#with-named-winners-an-uploading-gateway-and-the-ration) of a release build on a quiet machine, with another trace. Nothing was run in turn with it.

| Seconds from the bridge coming up | Bundle | Flips proved | Time to agree | All single checkpoints | Far node's heap |
|---|---|---|---|---|---|
| Without roll-ups | 8,971 KB | 25 | 563 | 563 | 498 MB |
| Seed 51877, sharing all cores | 7,308 KB | 28 | 503 | Not by 900: 48 of 63 gaps filled | 466 MB |
| Seed 90412, on 12 cores ahead of the other work | 7,309 KB | 28 | **476** | Stopped at 580, with 22 filled | Not recorded |
| Seed 33018, at a low priority beside all the tests | 7,308 KB | 28 | 552 | 900 | 468 MB |
| Seed 27390, release build on a machine of its own | 7,315 KB | 27 | **473** | Not waited for | 462 MB |

A gap's checkpoints take about 32 KB, so 2.0 MB follow where 1.66 MB were saved. They share the bridge with the finality of the returning valley, whose blocks the ledger is then anchoring.
One gap took 2.8 s on a free link, and about 8 s beside that traffic. In the third run the valley was final after 765 s, as it was without roll-ups.
The far node's dump of that run, with 8,753,338 blocks, passed `bench/rule.py`. The runs seem to differ only in processor time, most of it after the last byte.

### The floor, and where the time goes
The bundle needs 397 s at the 18.4 KB/s that the link leaves for pieces, and reconciliation 8 s. **So the floor is 405 s** (calculated), and the aim of 410 s is out of reach.
The aim is then 1.1 times the floor, or 446 s. **473 s misses that:** it is 1.17 times.

| Phase of the run with seed 90412 | Limit | Measured | What the nodes do |
|---|---|---|---|
| Until the first piece | 8 | 30 | They reconcile for 10 s. The gateway then packs, while the link carries only 170 KB of fork points, heads and names. |
| Until the last byte | 397 | 400 | The link is full, with 180 KB of standings among the pieces. |
| Decoding and checking | 0 | about 12 | The far node computes, mostly in a job, and the link is idle. |
| Inserting 3.8 million blocks | 0 | about 13 | It computes on one thread. |
| Counting 63 roll-ups | 0 | about 21 | The same. |

There is one node at each end, so there is no tail. **What stands in the way is 46 s of one thread after the last byte, and 20 s of packing before the first.**
A profile of the far node alone has 89% of its samples on the device's thread, and a quarter of all in reading the log's records out of order.
In the release run the far node computed for 15% of the time, sent for 75%, only received for 9% and waited on idle links for 1%. The link towards it was 89% full.

### A second attempt: consecutive roll-ups counted as one
Consecutive roll-ups are together a range in which order decides nothing. So a reader may anchor each account's last head of them all, which visits 200,000 accounts once in place of about three million times.
We tried that (commit f354f820) on the far node alone, with the bundle already on its disk, in a release build on the borrowed machine.

| From the start to the end of the merge | Seconds | Heap afterwards |
|---|---|---|
| One roll-up at a time, two runs | 42 and 47 | 231 MB |
| All as one, one run, with the same digest | 26 | 262 MB |

That would give about 455 s (calculated), which **still misses** 446. It was not kept: it anchors 3.8 million blocks in one piece of work, so the node answers nobody for seconds,
and it gives every account the first gap's number as its last anchor, which is wrong once that gap is filled. It needs slices of its own.

### Not tried
A valley in reach of the ledger could date its sends by the day. A minute costs 9.4 bits, and the hour that a roll-up needs about 4, so that would save about 1.2 MB (calculated). It changes what a history shows.

## Tests
- **Any order.** `lattice/tests/rule/roll_ups.rs` spreads a random fork graph over some hundreds of checkpoints, and shuffles blocks, single checkpoints, roll-ups and named winners, with restarts.
  It found two mistakes. A roll-up that waited for a block held up the single checkpoints that could have counted. And an account's last head was taken to be the last that arrived, which raised a false alarm.
- **The simulation** has seeds of its own, in which two full nodes miss 280 checkpoints. In 424 of them nodes stored 1,283 roll-ups, across 45 equivocations, and none failed.
  Its first version had the gateway's owner pay, and reached no roll-up: the ledger's steps take up to 1.5 s there, and the feed brings up to 256 checkpoints by itself.

| Planted bug | Result |
|---|---|
| A roll-up spans a forced send | Caught by the second seed: a send is `unfunded` on one node and `applied` on another |
| A roll-up outlives its ledger key | Caught by the fourth: the gap is never filled |
| A state root inside a gap is checked | Not caught in 30 seeds, since a newer root is nearly always held. It is not on the list, and `device/tests/roots.rs` has a directed test. |

No test has a roll-up with light wallets at scale, or a ledger that is refilled by a gateway with a gap.
