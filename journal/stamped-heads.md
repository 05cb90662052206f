# A crowd's head queries end at the nearest certified node

After a power cut, 6,667 phones on 16 cores never all became able to pay: 3,983 still waited after 300 s. This entry says why, and what was changed.
**The trunks now carry half as much, but the full size has not been shown to recover.** [The tables](catchment-time.md) say where the time goes.
Figures are measured unless they are marked as calculated.

## The benchmark hid it
`bench/catchment.py` counted the first time that a phone could sign. It now reads each phone's log for the last time, and waits until none has changed for 20 s.
It also kept a connection that had got 401, killed phones without dropping their unsynced writes, and paid bare addresses, which shoppers do not.
A preloaded library now marks each file's length at each sync, and the power cut truncates to that.

## Why thousands went back to waiting
Phones start in random order, so for most of a minute the mesh is in pieces. A phone in a piece hears its neighbours and perhaps a kiosk, and may sign.
The pieces join within a few seconds of each other, as in any percolation. Each phone then learns that the ledger is in reach, and must wait for its answer, since it may be on an old disk.
That wait is right. What was wrong was its price: every phone's query and report crossed the trunk, about 25 relays each way, at the moment when processors were scarcest.

## The options
| | Bytes on a trunk of 2,400 phones (calculated) | When a later block stops her |
|---|---|---|
| The gateway answers each (before) | 2,400 × 255 B outward, and about as much inward | After three trips of the route: the closing, her new query and its report |
| A stamp lists every unanchored head, and the kiosk polls (the prototype) | Constant in phones | At the next poll that the ledger answers: up to 6 s, where it was 2 |
| **A stamp covers the askers, and notices revoke it** | 2,400 × 7 B inward | After one trip |

The prototype needed a second mechanism in any case, since over 256 unanchored heads anywhere stopped every kiosk, and cheats can make those. That fallback was to name the askers.
With names of six bytes it is cheap enough to be the only mechanism. It also tells each node on the way whom to watch, so a later block is pushed down and nobody polls.
The trunk's load still grows with the phones behind it, but 17 KB is under a second of it.

Other choices:
- **A notice is unsigned, and revokes the answer at once.** I first meant the kiosk to ask the ledger again and pass on the signed head. That takes three trips of the tree, and a second at each level. Sending her to the route needs no trust, so a false notice costs one routed query.
- **The ledger lists outdated askers, and not their heads.** A head is ten times the size of a name, so any node could have filled the uplink by naming old sequence numbers.
- **Only a crowd takes the shortcut.** A kiosk needs a stamp and its checkpoint's root, which can take 10 s. The route answers a lone phone sooner, with hedges and floods against liars. So that path is rationed, and not removed.
- **She waits during the detour even with no heartbeat.** A healed road brings the route at once, and a heartbeat up to 25 s later. The gateway's answer used to come within the 3 s that she pauses for a new route.
- **The kiosk waits for the stamp's root.** The root in an answer tells an old disk how much had been settled.

One thing differs for a phone in a crowd. The full nodes that check its answer are those on its shortcut and above its kiosk, and no longer those on its route. Mostly they are the same nodes.

## A village that is starting up
Each piece of the mesh acted as if it were cut off, and sent lists of errands and advertisements. A fixed quiet time after every start broke eight tests of lone restarts in the prototype.
So a device says on a new link how lately it has started. Once it knows of three different moments, or a neighbour says that it does, it holds those messages until no such link has come for 30 s.

A full node with only one neighbour does not hold its advertisement. A walker that had just started, and met two phones that were switched on in turn, took them for a starting village and told them so.
Each then stayed silent for 30 s, which was longer than the visit, so their merge waited five minutes.

My first version held only a wallet's own errand, and passed on those of others. That halved the bytes and raised the messages from 16 to 21 a phone, since each late entry changed every list again.
The hold also broke a test in which a walker visits two phones that start in turn: each held its advertisement for longer than the visit. So a full node with only one neighbour does not hold it.
Lost chains are still passed on, because their owners count the time for answers. An owner's own count does not run while she holds her errand back.

## Each change by itself
The question for separate machines: which of these changes brings a catchment through a power cut at 417 phones a core, and what is the next limit? The shared machine was too busy to say.

Each row is one run of `catchment.py --phones 2500 --trunks 1 --strangers 40000 --elsewhere 226 --join-rate 37 --restart-rate 37 --rate 1.5 --limit 80 --seed 4101 --phases power`, on a virtual machine of its own with 8 cores.
That is 312 phones a core, so it is easier than the aim. All but the first row also have the change that wakes a light wallet less often. Every audit found all 2,500 balances right.

| | Time that the host took | Power cut: p50, p90, p99 from the last start | Its trunk, in and out | Cold join: p50, p90, p99 from a path |
|---|---|---|---|---|
| 8cb6c1ae | 1% | 17, 40, 48 s | 6.5, 9.5 KB/s | 35, 55, 63 s; 2 missed |
| Neither change | 7% | 19, 42, 49 s | 6.6, 8.6 KB/s | 67 s; 447 missed |
| Stamps alone | 8% | 14, 30, 37 s | 3.6, 5.0 KB/s | 27, 43, 48 s |
| Holding errands alone | 3% | 13, 32, 38 s | 6.3, 8.4 KB/s | 34, 54, 62 s |
| **Both** | 10% | 12, 22, 31 s | 3.2, 4.5 KB/s | 42, 63 s; 51 missed |
| Both, and holding queries (below) | 16% | 18, 26, 37 s | 4.5, 5.7 KB/s | 26, 32, 47 s |
| Both, with a kiosk in each village | 11% | 21, 31, 37 s | 2.6, 3.6 KB/s | 25, 43, 52 s |

The machines differed more than the variants did. Holding queries hardly touches a cold join, so the fifth and sixth joins are nearly the same program, and one missed where the other took 47 s.
Only the bytes are clear. In every run the processors were 84 to 99% busy for the worst ten seconds, so more kiosks bought no time, though they cut the join's busiest road from 18 to 11 KB/s.

On virtual time (`one_gateway`, 700 phones, no limit on processors), both changes cut a power cut's outward bytes on the trunks from 2,260 to 579 B/s, and a phone's messages only from 322 to 315.
The p99 went from 13.6 to 14.8 s, since a stamp is slower than an empty road. That run held only a wallet's own errands.

**Holding queries lost.** It keeps back a head query and an idle watch to any lesser node while the village starts, for up to 60 s. Those are 93 of the 315 messages. Fewer phones waited twice (1,296 against 1,782), but no time was gained.
It would also keep a village that really is cut off from paying for 30 s more, and a kiosk that left meanwhile would never have been asked. It is in the history, and reverted.

[Three later seeds](mesh-in-the-product.md#real-processes) on 20 quiet cores took 36, 29 and 48 s at p99. Over half of the cores were idle and the busiest road was full, so on some maps the road is still the limit. I did not trace what filled it.

## The full size
One run with 6,667 phones and `--valley` on 16 cores, seed 52817. The cold join took 110 s at p99, against 105 s before on 32 cores. **The power cut collapsed:** 6,284 phones still waited about 80 s after the last start.
The machine had 64 GB, of which 1 was free before the cut. It later stalled for minutes, and the process that replays the other catchments died, which ended the script before the audit. So this run cannot say how much was the want of memory.

The processors were full from the 55th second on. The busiest road filled about 30 s after the routes came, which is when wallets give up on a silent kiosk. My guess is that kiosks got no stamp in time, and that the way past a liar then brought the old collapse back.
The patience is longer under overload, but only for a wallet that knows of it. A signed word from the kiosk that it holds the query would tell the two cases apart.

## What stands in the way
- **Messages, not bytes.** Of a phone's 315, routes and distances are 79, cancellations and closings 51, and queries with their reports 98. Stamps remove about 13.
- **Leaves in a cold join.** They are 40% of its bytes, and the busiest road is full for most of a minute. The last phones are 21 links from a certified node. I did not build watches that stay at their kiosk through a heal.
- **Notes flood.** In the benchmark a payer is seldom the stall's neighbour, so her note is relayed. At 200 phones that was the commonest message at the peak, with 300 a payment.

## The tests
`light::stamped_heads` has the directed tests. One measures the window for a fork both ways, and requires the stamp's to be no longer. Its crowd of 300 fails without stamps, and `light::starting_village` fails without the hold.
The simulation's scene `CrowdAtStaleKiosk` passed 60 seeds, with 159 stamped answers. With the planted bug `kiosk-needs-no-stamp`, seeds 2900000014 and 2900000029 fail.
