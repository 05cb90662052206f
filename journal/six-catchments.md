# Six full catchments on many machines

[The last run of the whole valley](whole-valley.md) did not settle. Since then the formats, stamps, roll-ups and a catchment's start have all changed. Figures are measured unless they are marked as calculated.

## The question
One machine holds one catchment, and can lose neither its power nor its database. So it leaves this open:

**Do the ledger, its notaries and six real catchments of 6,667 phones keep every promise when machines fail at the peak? Does every saved payment settle, and every phone agree, within 300 s of the last fault?**

And a second: what still grows with the number of phones at the ledger and on the uplinks, and so can replayed gateways stand in for the other 360,000?

**Not quite.** In the last run every payment was saved and reached the ledger, and no final answer was wrong. But 75 of 10,954 were not final on both phones in time, nearly all in the catchment that lost its power. Its roads were the limit.
Replayed gateways can stand in for the ordinary peak, and not for a fault that hits every catchment.

## The run
The servers, the faults and their times are [as before](whole-valley.md#the-run): two uplinks are cut from second 120 to 210, a catchment loses its power at 270, and the primary's machine is destroyed at 390. These things changed:

- There are six catchments of 6,667 phones, and 54 replayed gateways. The one that loses its power now has all its full nodes too.
- A payment within a village, which is 85% of them, answers a request, and its till is followed until "Hand it over". The others go to a bare address.
- The phones are asked for their balances and histories from second 690, and no longer from 600. That is 300 s after the last fault, which is what P11 allows. The questions take 67 s, at 100 phones a second.
- The judge also requires each payment to be final on both phones within those 300 s, and no till to accept an unpaid sale or refuse an honest one. `valley_doctored.py` has three more lies for that.

People stop paying at second 480, so a catchment has 210 quiet seconds in which to recover. Wallets join nearest first on wide links, so this measures no cold join. The machines were virtual, and the same work kept some several times as busy as others.

## Every run
| | Code, seed | Phones | Cores for a catchment | Result |
|---|---|---|---|---|
| Trial | 07bc53bf, 1 | 668 | One busy machine for all | No promise broken, and all 21 lies caught. |
| | 07bc53bf, 258720 | 40,002 | | **Ended before any payment.** In three catchments the script had given two roads one port. |
| Run 1 | The same | 40,002 | 40 if cut, 48 for the power cut, otherwise 32 | **Failed.** Settlement stopped for good at the fail-over. We repaired a standby by hand, and the ledger signed again after 113 s. 3,425 of 11,075 payments were not final in time. |
| Run 2 | The same, with [the database's recipe mended](rewound-standby.md) | 40,002 | 68, 52 and 36 | **Failed.** Checkpoints paused for 16 s. 1,407 payments were not final in time, and 169 orders were never saved. The three catchments that no fault hit were level. |
| A tenth | The same | 4,002 | 12 | Two minutes with no faults, for [the growth](#what-grows-with-the-phones). It was not judged: its dump failed, since the script stops the primary if nobody has destroyed it. |
| Trial | 4dc918ef, 2 | 668 | One busy machine for all | No promise broken, and all 21 lies caught. |
| **Run 3** | 4dc918ef, 337789 | 40,002 | As in run 2, or 98 to 185 phones a core | **Failed narrowly.** Checkpoints paused for 16 s. All orders were saved, and 75 payments were not final in time. Two catchments counted their messages, which costs some processor time. |

From run 2 on, a gateway's village has a machine of 4 cores to itself, and there were 336 cores in all. Run 3 has the cures of the first three finds below, other changes and a fresh seed, so no gain is known by itself.
**No run gave a wrong final answer or lost a saved payment.**

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Final answers and final entries of the last histories, all as in the ledger's dump | 75,636 | 83,097 | 86,809 |
| Saved payments that had not reached the ledger at the end, each still on a wallet's disk | 933 | 5 | 0 |

In run 1 five tills accepted a sale that had not reached the ledger by the end. The judge counts those under P131, though none was rejected.

## What the runs found
1. **A fail-over could stop settlement for good.** [That has its own entry](rewound-standby.md), and is cured.
2. **One large checkpoint stopped the feed to all gateways.** After the pause of run 1 the ledger anchored 47,000 blocks in eight checkpoints. A step could take only 32 KB, so every gateway fell back on a session, and a bundle of about 1 MB.
   The median replayed gateway counted again after 227 s, and the last after 243. One with phones shares its uplink with their reports, and three of those had counted nothing after 270 s. [Checkpoints are now cut to fit](gateways-after-a-restart.md).
3. **The same happened on circuits, after a pause of only 16 s.** A step there was eight checkpoints, whatever their size. In run 2, 30 of one catchment's 68 full nodes were still at the last checkpoint before the fail-over, 300 s after it.
   They were fetching bundles of 0.1 to 2 MB, one for each level of the tree, over roads that were full. A step that does not fit now ends at the first signed checkpoint (`a_burst_that_does_not_fit_one_step…`). That test overflows a step by its rounds, and not by its bytes.
4. **After a heal or a power cut the roads stay full, with processors to spare.** In run 2 a healed gateway was level within 50 s. But the far kiosks were 60 to 230 checkpoints behind 250 s after the heal, and many had not yet reached the fail-over's.
   The feed remembers 65,536 blocks, which is 142 s of the peak (calculated), so a kiosk that falls further behind needs a bundle. **This is not cured.**
   In run 3 the relays that we read, on full roads, sent mostly three things: circuits' data at up to 25 KB/s, reports at 4 to 16, and watches along the route at 4 to 8. As the kiosks came level, the reports took the circuits' place.
   So wallets go past a kiosk that is behind, and their reports share the road that it needs to catch up. That this is what keeps it behind is an inference. The next thing to try is to ration those watches while a circuit has a backlog, as a merge's bridge does.
5. **A cut costs every phone processor time,** which matters only where phones share cores. A cut-off catchment's light wallets used 17 to 20 cores, against 3.5 at the peak. In run 1 one such catchment filled its 40 cores for good: its gateway, among 600 runnable threads, did not answer for minutes.
   A count on 1,500 phones (`catchment.py --phases cut --cut uplink --cheats 16 --tally`, on a machine that it overloaded) gave about 1,400 messages a phone over the cut and the next minute. The largest kinds were watches on the route (200), relayed notes (180), distances (160), expedited evidence (140) and cancellations (140). No single cure would halve that.

Our wrong guess was that processors were the limit, as in every earlier run. With 60% of them idle, run 2 failed in much the same places as run 1.

## Where the time went in run 3
Times are in seconds, and the limits are calculated.

| | 50% | 90% | 99% | Last | The limit |
|---|---|---|---|---|---|
| A sale in the first minute: saved | 0.10 | 0.23 | 0.47 | 0.85 | 0.04, a round trip in a village |
| The same: "Hand it over" | 5.3 | 6.9 | 10.2 | 18.6 | [2.3](wait-at-a-stall.md) |
| From the heal until a payment that was open is final on both phones | 63 | 158 | 202 | 473 | About 25: the feed of 90 s, at 2.7 KB/s, over an uplink of 10 |
| From the last start after the power cut until a phone can pay for good | 137 | 248 | 287 | 298 | [About 35](catchment-recovery.md#the-full-size) |
| The same, until a payment that was open is final | 182 | 303 | 363 | 393 | The same, and a sale's 2.3 |
| From the loss of the primary until an open payment is final, where no other fault hit | 30 | 59 | 75 | 116 | About 14: the lease of 12, and a sale's 2.3 |

| % of the time computing, waiting for a core, and sending | Gateway | Full node | Light wallet | Cores in use | Busiest road, of 20 KB/s |
|---|---|---|---|---|---|
| The peak (minute 2, no fault) | 8, 0, 40 | 4, 1, 2 | 0.1, 0.1, 0.7 | 9.5 of 36 | 6.6 |
| Cut off (minute 3) | 18, 5, 6 | 6, 13, 3 | 0.3, 4.3, 0.5 | 30 of 68 | 10.5 |
| After the heal (minute 5) | 24, 3, 46 | 9, 3, 7 | 0.1, 0.4, 0.6 | 22 of 68 | **19.9** |
| After the power cut (minute 7) | 33, 4, 56 | 15, 23, 8 | 0.3, 2.7, 1.3 | 30 of 52 | **19.8** |
| The same (minute 9) | 16, 5, 60 | 11, 6, 7 | 0.2, 0.5, 1.2 | 25 of 52 | **20.0** |

Each row is one catchment, and its cores include 3 to 7 for the shaping of links. The rest of a node's time went on waiting for others, and the disks were not timed. The ledger's process used 0.3 of a core at the peak, and 0.8 after the fail-over.

**The last ones waited for a full road.** In the catchment that lost its power, one stayed full from minute 7 to the end, five minutes after the payments had stopped. Four of its kiosks and other full nodes were still over 200 checkpoints behind at second 690.
It had 61 of the late payments, one of which was never final on both phones. A healed catchment had five, the last after 308 s, and nine went between catchments. The other four catchments had their own last verdicts within 137 s of the last fault.

The judge's other complaints follow from that. When they were asked, 231 phones gave no balance yet, 64 had not settled, and 171 balances and 70 histories differed from the ledger's last. Three sends had not been claimed, and two blocks on phones' disks had not reached the ledger.
The ledger was still anchoring late claims, so hardly any full node's digest or dump equalled its last. 1,555 phones could not pay within the judge's 120 s of the last start. Seven tills there still said to wait when the script left them.
The ledger's whole dump of 1,420,647 blocks and its postings obey the rule, and all 99,360 replayed payments are final in it. That also held in the first two runs.

## What grows with the phones
Each gateway has the same 3.8 payments a second, whatever is behind it. These are the first two minutes, before any fault. The ledger's process is the second of the two, and ran on the same machine each time.

| Phones behind a gateway | 0 (replayed) | 667 | 6,667 |
|---|---|---|---|
| Its two uplinks together, up | 3.2 to 3.8 KB/s | 4.6 KB/s | 3.8 and 4.4 KB/s |
| The same, down | 3.3 to 3.4 KB/s | 3.7 KB/s | 3.9 KB/s |
| The ledger's process, with six such gateways among the sixty | | 0.33 of a core, 152 MB | 0.29 and 0.31 of a core, 156 MB |

**With no fault, nothing that we measured grows with the phones.** Ten times as many cost the uplink and the ledger no more. Neither ledger process sent a single report in the small run's two minutes, nor did the second in the large ones'.
A real gateway costs about 0.8 KB/s more up than a replayed one, and 0.4 down. That goes with its sales and stamps, and not with its phones: the ledger signed about one stamp a second for each.

**After a fault it does grow,** since phones go past a kiosk or a gateway that is behind.

| | A replayed gateway | One with 6,667 phones |
|---|---|---|
| Up, in the two minutes after a heal (run 2) | | 9 to 11 KB/s, on uplinks of 10 each |
| Up, two to four minutes after the payments have ended, if its catchment was hurt (run 2) | 0.1 KB/s | 1 to 7 KB/s |
| Counting checkpoints again after the ledger's pause of 113 s (run 1) | 50 to 243 s | 92 and 228 s, and over 270 s for three. The sixth had collapsed. |
| Reports from the ledger in that time | None | 17 to 40 a second for all six |

**So replayed gateways can stand in for the ordinary peak, and not for a fault that hits all catchments at once.** There they make the valley look better than it is.
Ten times those reports would be 170 to 400 a second (calculated), for a ledger whose process was already at 0.4 to 0.9 of a core.
We did not run 400,000 phones. At this density they need about 2,500 cores (calculated). And what fails now lies within one catchment, so more of them would not change the answer.
