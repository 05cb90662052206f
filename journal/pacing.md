# Pacing: finding a link's rate from when datagrams arrive

## The problem
Time to agree is nearly all bytes divided by goodput. Nobody tells a link its rate. Bulk flows both ways at once, loss
says nothing about congestion, and a payment must not wait behind the bulk.

On the standard link (20,000 B/s, 300 ms round trip, 2% loss), a 1,500-byte packet holds about 1,444 bytes of message.
So the ceiling is 18.87 KB/s, and 15.4 KB/s at 20% loss.

## The choice
We drive `quinn-proto` ourselves, with its window wide open, and decide when each datagram leaves.

- The receiver reports when the latest datagram arrived, up to five times a second on a slow link. A report is 14 bytes
  and usually rides beside data. It names the datagram by the end of its authentication tag, so data pays nothing.
  One-way delay is the point: a round trip mixes both queues, and cannot say whose fault a delay is.
- The sender models the link's queue and keeps about one datagram in it. Each report corrects the model.
- While the queue is busy, the spacing of arrivals is the rate. On the standard link the first pair of datagrams gave it
  to within 1%, less than a second after the link came up.
- If datagrams that should have queued did not, the rate is raised, up to doubling each round trip.

## Against quinn's own controllers
`cargo run --release -p kestrel-link --example pacing 2`, in simulated time, with the queue of `bench/rig.py`. Bulk is 16 KB messages,
four outstanding on slow links. Each cell is goodput in KB/s in the worse direction, start-up included, then the p95 of
a 100-byte urgent message in seconds. Means of ten seeds that were not used for tuning. The other two columns come from
the commit "Let quinn's Cubic and BBR stand in for the pacer, to compare them", with quinn's usual acknowledgements.

| Link | Pacer | Cubic | BBR |
|---|---|---|---|
| **standard** | **18.68; 0.43** | 15.59; 2.14 | 16.16; 3.48 |
| standard, bulk one way | 18.75; 0.38 | 18.77; 1.25 | 18.55; 1.26 |
| no loss | 19.09; 0.38 | 17.63; 1.42 | 16.74; 3.37 |
| 5% loss | 18.07; 1.01 | 12.35; 2.86 | 15.07; 3.82 |
| **20% loss** | **15.06; 1.71** | 4.90; 5.99 | 11.18; 4.77 |
| 30% loss | 12.85; 2.55 | 5.41; 2.94 | 9.34; 5.61 |
| 50 ms of jitter | 18.62; 0.45 | 15.45; 2.24 | 15.60; 3.11 |
| a queue of only 50 ms | 17.76; 1.92 | 1.93; 2.86 | 2.51; 0.98 |
| satellite: 10 KB/s, 1.4 s | 9.24; 2.29 | 5.89; 3.43 | 4.56; 5.80 |
| 2 KB/s | 1.83; 4.05 | 1.31; 4.47 | 1.22; 5.26 |
| 200 KB/s, 40 ms | 188; 0.06 | 107; 0.22 | 168; 0.55 |
| 1 MB/s, 300 ms, for 20 s | 883; 0.17 | 868; 0.75 | 908; 0.83 |

The pacer's worst seed gave 18.57 and 0.62 s on the standard link, and 14.74 at 20% loss. On another ten seeds the worst
at 30% loss was 11.2. BBR starts faster on a long, fast path. Under heavy loss some runs of Cubic and BBR all but
stopped, and goodput is counted only up to the last whole message, so their means there are rough.

On real sockets (`--example sockets 120`, one run, both directions): 18.58 and 18.69 KB/s on the standard link, with p95
0.38 and 0.73 s; 14.73 and 14.92 at 20% loss; 9.15 and 9.04 by satellite. A 30 s run at 20% loss gave 14.0 and 14.3.
Loopback carried 115 MB/s each way in its first 0.2 s, and 186 to 232 MB/s over 5 s.

## What went wrong on the way
| Symptom | Cause | Effect of the fix |
|---|---|---|
| Urgent p95 was 0.75 s with no loss | The queue is emptied every 10 s, to see the delay without it. But only one datagram saw it empty, and reports name one in three. The queue crept up. Now it stays empty until a report shows it. | 0.38 s |
| The first 60 KB took 3.85 s | quinn counts a write against its send window until all of it is acknowledged. Now writes are small. | 3.29 s |
| A 2 KB/s link was driven at 4 to 5 KB/s | Lost bytes were counted as carried. That is true of radio loss, but not of a full queue. Now a span with losses only bounds the rate. | 2.0 KB/s. Together with more room for unreported bytes, 20% loss rose from 14.82 to 15.07 |

A wrong guess: that reporting every gap at once would speed up urgent messages under loss. At 20% loss their p95 went
from 2.26 to 2.21 s.

## Limits
- Above about 4% loss the p95 of an urgent message is a retransmission, so it passes 1 s. Sending it twice was not tried.
- At 2 KB/s one datagram takes 0.75 s, and the first guess is three times too fast. It took up to 15 s to settle.
- If the route grows longer, goodput suffers until the old least delay is forgotten: 12.2 KB/s over the next 35 s.
- Links that share one radio split it about evenly and fill it, but never see its queue empty. With two, the round trip
  crept from 0.46 to 1.06 s in six minutes; with four it stood at 1.3 s. Sharing with TCP was not measured.

## A bad spell took the rate to its floor
The test that heavy loss ends no link failed about once in forty runs. At 30% loss the estimate of loss sometimes passes
40%, which is taken for a short queue, and the rate is cut. But the estimate is weighted by bytes, so at a lower rate it
falls more slowly, and the cuts went on down to 500 B/s. There a datagram takes 3 s, and three lost in a row are the ten
seconds of silence that end a link. Now each cut lowers the estimate by what it would have saved had the cause been a queue.

| | Before | After |
|---|---|---|
| Links that ended, in an hour idle and 300 s of load at 30% loss | 18 of 1,600 | 0 of 2,000 |
| Goodput on the standard link, and at 30% loss, KB/s | 18.66, 12.89 | 18.66, 12.94 |
| With a 50 ms queue: goodput, and urgent p95 | 17.70, 1.90 s | 17.66, 2.07 s |
