# The nearest full node serves the wallet

## The problem
Every wallet's watch went to the gateway, up to 40 links away. A payment cost the trunk roads over 5 KB outward, in about seven reports, where the floor is 7 bytes of feed.
So a cold join, a morning of restarts or a healed cut filled the roads, and delay was then taken for a partition.

## Decision
A second instance of the router finds the nearest full node, and a watch follows that *shortcut* ([the manual](../docs/light-wallets.md#shortcuts)). It brings the router's loop freedom, hedges and penalties at no cost in new logic.

**The node never speaks in the ledger's name.** Its word is that of any certified or uncertified node, which the wallet already knew how to weigh. Freshness only decides where news is fetched, so none of the four rules of
[signed freshness](signed-freshness.md) rests on it. A check goes to the gateway by itself, and finality needs a leaf. This deleted the kiosk's right to answer settled watches in the gateway's place.

| Weighed | Why not |
|---|---|
| A fresh kiosk signs as the ledger, and calls each provisional payment `waiting` | Its later reports would overwrite the gateway's verdict, and its statements are stored with that name. |
| Following the circuits' branches backwards | It needs no announcements. But the circuits are down exactly when a road heals, which is when the watches must stay at home. |
| A distance vector, as in the floor | It counts to infinity, loops meanwhile, and would need its own defence against liars. |
| One table of open requests in place of routes, hedges and the floor | It is not needed for these figures, and would have to learn again what 244 tests pin down. It was not built. |

## Each step's gain
`one_gateway` on virtual time: 1,000 phones, five certified nodes besides the gateway, seed 1, and one payment a second elsewhere. Each figure is one run. Bytes are those of messages on both trunk roads, outward. Times are the p99.
Rows include those above them. From the fourth on, urgent messages overtake others, and the mesh has [the cures for congestion](congestion-is-not-silence.md) too.

| | Idle, B/s | Peak, B/s | Peak: final, s | Heal, s | Morning: can pay, s | Aid day, s |
|---|---|---|---|---|---|---|
| Before | 3,058 | 19,399 | 30.0 | 45.6 | 41.5 | 61.1 |
| Shortcuts to certified nodes, and no head query for a lost link | 1,034 | 7,930 | 11.3 | 20.4 | 7.2 | 13.5 |
| A key crosses a link once; each check goes at once; uncertified nodes serve too | | 6,512 | 13.1 | 15.4 | 6.8 | |
| Blocks are pushed up circuits; no hedges on shortcuts | | 5,916 | 10.5 | 20.0 | 7.1 | 19.2 |
| Renewals | 83 | | | | | |
| Floor | 0 | about 30 | | | 6 | |

The peak stays far above its floor. A third of it is the circuits, and the rest is checks, and the wallets of the villages next to the gateway's, for whom it is the nearest node.
With no certified node but the gateway, the third row's peak was 6,325 B/s, and final took 18.8 s.

### The cold join
All 989 light wallets start on empty disks within 10 s. Shortcuts alone did not cure this. On real processes, with 400,000 accounts, 466 were still out after 80 s, against 475 before, and the roads stayed full.

| | Until she can pay, p99, s | Sent by each phone, KB |
|---|---|---|
| Shortcuts | 66.8 | 296 |
| An unrestored wallet does not offer its `open`, and the cures for congestion | 55.9 | 170 |
| No hedges on shortcuts; a first watch counts as large; no shortcut that is longer than the route | 38.6 | 82 |
| A watch leaves the gateway when a shortcut appears; a kiosk holds for 45 s, not 20 | 30.2 | 64 |

### Larger meshes
Also on virtual time, and one run each. The largest was built before renewals. Phones start at 100 a second, so the mesh is not connected until over half of them have.

| p99, s | Wanted | 2,500 phones, seed 2 | 6,667 phones, seed 3 |
|---|---|---|---|
| Cold join | 60 | 75 | 88 |
| Peak: saved, payee told, final on both | 1, 5, 15 | 2.1, 17.7, 23.5 | 1.7, 16.2, 20.3 |
| Peak: busiest road link, KB/s | 6 | 3.5 | 3.7 |
| A cut heals | 30 | 27 | 19 |
| Aid day | 60 | 23 | |
| Morning | 15 | 10.7 | |

The roads now have room, and the misses are latency. With 6,667 phones a payment is final at the gateway in 4 s at the median, and on both phones in 13. We suspect the depth of the tree of circuits, and have not traced it.
A payee in another village hears of a payment only when it is final. In the cold join, a gateway's challenge names at most 256 accounts a second, which is 26 s for all.

### Real processes
`bench/catchment.py --valley --seconds 30` on 32 quiet cores: 400,000 accounts, and 226 payments a second elsewhere at the peak. Each figure is one run, and 1,000 phones had seed 40417.

| | Wanted | Before (3b6c64b8) | After (17b8262d) |
|---|---|---|---|
| Cold join of 989: median, and how many were still out | 60 s at p99 | 66 s; 475 after 70 s | 29 s; 55 after 80 s |
| Peak, p99: saved, told, final | 1, 5, 15 s | 76 of 150 payments missed | 4.7, 24.9, 30.2 s |
| Peak: busiest road link | 6 KB/s | 19.9 | 14.4 |
| A cut heals | 30 s | not run | not done after about 55 s, when the run was stopped |
| Cold join of 6,599, seed 51863 | 60 s at p99 | not run | 6,583 out after 167 s |

Both peaks began with the join's backlog. The other phases and the audit did not run on the later build. With 6,667 phones the machine was full (11% idle, 45% of packets late) while the roads were nearly empty.
So virtual time is far too kind: it has no headers, no loss, no limit on processor time, and few accounts.

## What failed
- **Hedges on shortcuts.** A watch that a kiosk held looked overdue to every relay. 240 such watches crossed links 50,778 times.
- **The nearest node of any kind.** An uncertified node's wallets must still hear a certified one every two minutes, which meant the gateway. Aid day then cost the trunks 44 KB/s in place of 38, and the peak's p99 was 23 s. Certified nodes now come first.
- **Asking less often when idle** would have been free, but a relay that withholds reports would have been found out as much later. A renewal keeps the bound of 120 s.

## One payment left behind
After a cut, one payment was often a minute later than the rest. A new route can overtake the answer of a node that was still cut off. The relay passed that answer over, and never used the link again for that query.
`a_query_whose_answer_is_overtaken…` shows it. We have not shown that this was the cause in the runs on real processes.

## What remains
- A broken path still makes each wallet behind it repeat her watch. That is now about 350 bytes over a few links, so a watch that resumes was not built.
- Routes count links and not load, so one link of a road can take most of its traffic.
- A false shortcut delays finality by 30 s once in five minutes, and by up to 60 s just after a heal. A false route costs about 10 s.
- Head queries and checks all go to the gateway, at about 180 bytes outward each.
