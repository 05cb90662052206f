# The wait at a stall

## The problem
"Hand it over" waits until a payment is final. At a catchment's peak that took 8 s at the median and 16 s at p99, where 4 and 8 are wanted. The busiest relay carried 528 MB on an average day, where 200 are wanted.

`bench/sale.py` awaits each payment at every full node on its way. **The questions for a cluster** were where the time goes on a real trunk, and what the changes below and a kiosk in each village gain there.

## Where the time goes
Each run is `sale.py --phones 2500 --trunks 1 --warm --strangers 20000 --elsewhere 226 --phases peak,day --seconds 100`, in a release build with no LTO, on its own machine of 8 cores. Every audit passed.
That is the busiest trunk of a catchment, with all the catchment's payments. "Before" already has [fewer wake-ups](wake-ups.md). The builds are 8cb6c1ae with these changes alone.

These are mean seconds for seed 4101: 405 payments at the peak, and 39 on the ordinary day. The floor is calculated from the map's delays.

| Stage | Floor | Peak, before | After | Day, before | After |
|---|---|---|---|---|---|
| Saved | 0.04 | 0.09 | 0.09 | 0.09 | 0.09 |
| At the payer's full node | 0.21 | 0.30 | 0.30 | 0.29 | 0.36 |
| At the gateway | 0.56 | 1.09 | 1.07 | 0.94 | 0.95 |
| At the ledger | 0.35 | 0.66 | 0.52 | 0.39 | 0.46 |
| Final there | 0 | 0.55 | 0.59 | 0.52 | 0.52 |
| Final at the gateway | 0.35 | 0.75 | 0.64 | **2.41** | **0.43** |
| Final at the payee's full node | 0.56 | 1.79 | 1.62 | 1.25 | 1.10 |
| Final at the payee | 0.21 | 0.64 | 0.64 | 0.51 | 0.48 |
| **In all** | **2.3** | **5.9** | **5.5** | **6.4** | **4.4** |

The machines were over half idle, and no link was half full. So a sale waits for distance. The slowest are probably the furthest down the tree of circuits, since that stage has the widest spread: 3.8 s at p99.

## What changed
- **A push that anchors one of the gateway's own sends goes at once.** That is the gain in the sixth stage. The other pushes are paced as before.
- **Small cells.** A push of up to 4 KB goes in cells of 500 bytes, so a relay passes its first datagram on while the second arrives. That is the only change meant for the seventh stage.
- **Fewer tips and statuses on circuits.** A node tells its source of one checkpoint in six. While pushes are paced, a status no longer follows each. Either cost every relay a signature for each circuit.

| Seed | Build | Idle at the peak | Saved, p99 | "Hand it over" at the peak: median, p99 | The same on the day | The busiest relay, MB a day |
|---|---|---|---|---|---|---|
| | Wanted | | 0.5 | 4, 8 | | 200 |
| 4101 | Before | 58% | 0.32 | 5.9, 9.9 | 7.0, 10.0 | 747 |
| 4101 | After | 56% | 0.32 | **5.3, 9.4** | 4.3, 7.4 | **644** |
| 77213 | Before | 47% | 0.38 | 7.5, 14.7 | 7.4, 12.2 | 658 |
| 77213 | After | 15% | 0.93 | **11.4, 25.4** | 6.6, 11.5 | **463** |
| 4101 | After, with a kiosk in each village | 16% | 1.2 | 7.7, 17.4 | 5.0, 10.4 | 629 |

**Only the aim for saving is met.** The last two runs were short of processor time, from their join on. We take that for slower machines, since every stage grew, but a regression at the peak is not ruled out.
The day begins while many links are still awake from the peak, and all its payments cross one trunk, so its bytes are not comparable with the 528 MB.

## What it costs, and what failed
- The uplink's busier way carries 10 to 14% more on an ordinary day. The test of a thin uplink allows one more push for each payment, and now requires finality in 3 s and not 8.
- The runs marked "After" also sent a gateway's uploads every 100 ms and not 300. That gained 0.14 s at the peak. It was dropped: it costs paid datagrams, and a test of withheld pages no longer reached its trigger.
- We had expected the 5 s batches to be the peak's largest delay. At the peak a gateway brings enough blocks to be pushed nearly every checkpoint anyway.
- We had expected small cells to save 0.4 s. They saved under 0.2.
- Shorter checkpoints were not tried. Half the interval would save 0.25 s by calculation, and double the signatures on every road.

## What stands in the way
- **The tree of circuits** takes 2.7 s of a sale, against a floor of 1.1. It makes a detour at each level, and every link stores and forwards each datagram.
  The payer could send her block straight along the route, which would save about 0.5 s (calculated). A payee in range does that already with her check.
- **The busiest relay is a junction.** It sends 2.3 KB/s of cells, where one copy of the feed is about 0.3. A quarter of that is signatures.
  Reaching 200 MB needs one unsigned copy of each push for each link, in place of a circuit for each full node.
- With the interval, the bytes and the losses, we estimate that this map allows about 4 s at the median at best.

The [next attempts](sales-along-the-route.md) were made at the real density. The slow peak of seed 77213 did not come back in four runs there.
