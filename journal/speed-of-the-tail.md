# The last phone of a merge: where the time goes

**The question for a larger machine:** how long does the merge take at full size, with all 3,000 wallets taking part, before and after the work on its tail?
It needs 32 cores for over half an hour, and on a machine that also runs builds it would measure the scheduler.

The changes have their own entries: [the crowd's leaves](finality-on-the-phones.md), [the order tags](bytes-of-the-order-tags.md), [the uplink and the last byte](uplink-and-the-last-byte.md) and [the rejections](rejection-without-a-shortcut.md).
Those give each gain by itself.

## At full size
`merge_phones.py --seed 410771 --join-limit 420`, one run of each build on a virtual machine of 32 cores. The three full nodes were on a disk, and the wallets in memory. All 3,000 wallets took part each time.
"Before" is the release build of 5875254e. "Trial" has the first versions of the changes, no link-time optimisation, and `--verbose`. "After" is a release build of all the work on speed, with [lasting doubts](lasting-evidence.md) as they were before their last two changes.
Limits are calculated. Times are seconds from the bridge coming up; those of phones are for 50%, 90%, 99% and the last.

| Phase | Limit | How that is counted | Before | Trial | After |
|---|---|---|---|---|---|
| The far node has proved every flip | 25 | The fork points go to the ledger, and the names come back. | 22 | 25 | 28 |
| A cheated phone flags the cheat | 15 | 0.17 s for each of 40 links | 22, 28, 32, 32 | 25, 33, 37, 37 | 27, 34, 40, 40 |
| **It shows the rejection** (98 phones; aim 50) | 32 | The same after the names | 28, 40, **46**, 46 | 39, 48, **89**, 89 | 35, 46, **53**, 53 |
| The gateway holds the valley's blocks | 426 | 7,844 KB at 18.4 KB/s | 555 | 541 | 543 |
| **The two nodes agree** (aim 450) | 476 | Reconciliation, and 8,608 KB at that rate | **581** | **559** | **549** |
| The single checkpoints have come | | | 801 | 801 | 729 |
| The valley is final at the far node | 888 | 7,844 KB at 9.2 KB/s, and the last heads down | 1,056 | 1,014 | 1,012 |
| **A phone shows all its payments as final** (aim 900) | 919 | 31 s more, for 970 leaves on the busiest road | 997; **565 phones not by 1,800** | 731, 1,018, **1,034**, 1,039 | 718, 1,017, **1,035**, 1,071 |

| Single requests: typical, and slowest 1% | Before | Trial | After |
|---|---|---|---|
| A sale in the healthy valley is final | 2.8, 14.5 | 3.0, 15.5 | 3.0, 12.1 |
| A stall in the merging valley sees a sale, until agreement | 6.8, 57 | 7.0, 82 | 6.8, 66 |
| It has its answer | 67, 118 | 68, 142 | 67, 126 |
| Its answer was Risky | 27 of 1,041 | 13 of 930 | 12 of 983 |
| It sees a sale, afterwards | 5.2, 21 | 6.6, 27 | 6.5, 22 |
| It has its answer | 11, 73 | 28, 83 | 24, 81; one took 437 |

Trade ends with the last phone, so the first column's last two rows include twelve minutes of calm roads.

| Percent of the time until agreement: before, after | Computing | On disk | Sending | Only receiving | Links idle |
|---|---|---|---|---|---|
| Gateway | 15, 15 | 0, 0 | 85, 84 | 0, 0 | 0, 1 |
| Far node | 24, 23 | 0, 0 | 75, 76 | 0, 0 | 0, 1 |
| Ledger | 12, 12 | 0, 0 | 7, 6 | 79, 79 | 2, 2 |
| An average wallet | 0.3, 0.3 | not measured | 3.5, 3.8 | | waits for the far node |

Until agreement the bridge was 92% and then 95% full, the uplink 97% and 96%, and the machine 70% and 66% idle. The far node's heap was 484, 486 and 529 MB; the last rise is not traced.
All 92,635, 90,645 and 91,448 answers of the wallets agreed with the nodes' dumps. The far node's dumps of the last two runs, of 8.76 million blocks each, passed `rule.py`. The check of the first was ended after ten minutes.

### Why the last were last
- **Before,** the far node told eight wallets of each neighbour at a time, and the roads were nearly idle.
- **After,** the last tenth have a block in the last slice, and wait for the uplink as the far node does. The busiest road is then full for 70 s. The last two phones came 20 s after the rest, which is not traced.
- **The last rejections** are the farthest phones, 25 to 30 links away, and come about 13 s after their flags. The flips were proved 5 s later than before, and the rejections came 7 s later. With one run each we cannot say whether a change caused that.

### What stands in the way
- **Bytes.** The phones now follow their node by 23 s, and the nodes are within 1.15 times their limits. But [order tags of 64 bits](bytes-of-the-order-tags.md) have moved those limits past both aims. They cure a lost payment, so they stay.
- **Sales share the links with the bundle.** They and their checks take about 50 s of the bridge and 100 s of the uplink (calculated).
- **A rejection cannot come before the names,** which took 28 s. The farthest phone is then 25 s away.

## Three fresh seeds at a fifth, in turn
`merge_phones.py --scale 0.2 --limit 600`, with 600 phones. Each seed had ten cores of that machine, on which the two builds ran one after the other. The second seed began with the new build, which is the trial above.
The full size takes over half an hour for each run, so this is the largest that fitted. All 102,984 answers were right, and all six dumps of the far node passed `rule.py`.

| Seeds 530117, 868204 and 217903 | 5875254e | Trial |
|---|---|---|
| A phone shows all as final, p99 | 342, 326, 364 | **207, 210, 207** |
| The same, the last | 354, 330, 373 | 218, 223, 220 |
| The valley is final at the far node | 214, 211, 215 | 201, 200, 197 |
| The two nodes agree | 110, 111, 116 | 109, 109, **119** |
| The single checkpoints have come | 165, 165, 171 | 145, 144, 157 |
| The last rejection | 33, 30, 27 | 28, 29, **32** |
| A stall in the merging valley has its answer, p99 | 77, 83, 82 | 79, 83, 86 |
| A sale in the healthy valley is final, p99 | 11, 10, 19 | 10, 10, 12 |

So at this size agreement has not gained, and the rejections have not changed.

## Saving and a start, in release builds
These ran in turn on six cores of a busy machine, with the build that is called "after" above. [Saving](saving-in-three-syncs.md) and [the start](processor-time-of-a-start.md) have the other cases.

| Seconds | Old | New |
|---|---|---|
| `saved.py --request`, against 7fb22dc0: the median | 1.01, 1.01, 1.01 | 0.31, 0.31, 0.31 |
| The worst of each run's 15 payments | 1.71, 1.71, 1.71 | 1.11, 1.12, 1.11 |
| `starts.py`, against 5875254e: processor time of a full node with no snapshot | 2.57, 2.60, 2.59 | 1.62, 1.64, 1.56 |
| With a snapshot | 1.69, 1.51, 2.52 | 1.68, 1.42, 1.26 |

## A test that failed on a busy machine
`jam_one_key_s_many_links…` failed once while builds ran beside the tests, and passed twice by itself, in about 150 s. Its stall's log says that it was short of processor time, a minute into the jam.
The stall's finality there needs a fallback, and such a device [puts those off](collapse.md), so we infer that this passed the test's 130 s. Nothing was changed.

## Trade and settlement
The first two runs were of the build that is called "after", on 12 cores of a busy machine. The others were of a release build of 648e1963, side by side on the virtual machine.
Since then only the dispute of a small backlog [has been undone](lasting-evidence.md#a-small-backlog), and they were not run again.

| Run | Cores | Seed | Promises | Saved | p99 to saved |
|---|---|---|---|---|---|
| `kestrel sim road` | 12 | 3163079044 | All held | 8,544 of 8,571 | 2.3 s |
| `kestrel sim long-outage` | 12 | 3444737690 | **One breach** | 12,143 of 12,164 | 3.6 s |
| `kestrel sim road` | 11 | 3546957200 | All held | 8,375 of 8,392 | 3.2 s |
| `kestrel sim long-outage` | 12 | 3599187720 | All held | 12,115 of 12,129 | 2.4 s |
| `bench/travel.py`, three runs | 9 | 390877, 640213, 902551 | Nobody unpaid or flagged | 409, all accepted; 283 of them cut off | |

**The breach** was one look-up of a stranger's payment on the settled mesh, which answered 503 after its 4 s. The next slowest took 2.9 s, and no answer was wrong.
That is how [the known wait behind leaves](look-ups-behind-leaves.md) shows, but this one's cause was not traced.

## Two more failures of tests
- The control of `provisional_loss_of_a_guarded_sale…` once got no offer of the day within 180 s of its cut, while other tests ran beside it at a load of 200. A device that is short of processor time believes a heartbeat for longer, which would explain it. No log was kept, so that is not shown.
- The open seed 8420050345, with a lying relay, is now late in one more way: at its limit a wallet still awaits the answer to its head query. It settles after 535 s. Whether [asking far nodes late](power-cut-waiting.md) adds to that was not traced.
  That test's list of symptoms has grown by two, and the long line's by one. Each seed must still settle when it is given longer.
