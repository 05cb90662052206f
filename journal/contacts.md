# Contact traces, and the time to reach 99% of phones

**A trace becomes cuts.** Each pair in it gets a link, and each spell apart is an ordinary `cut` in the timeline. So
there is no second engine, and `--seconds` and the record of who could reach whom work as before. The cost is a socket
for every pair that ever meets.

**The walker** (`kestrel sim walker`, seed 2817472814, a debug build on a busy machine, one run). It is in the village
without an uplink from 10 to 50 s, by the gateway's from 65 to 105 s, and back from 120 s. The system needed no change.

| First seen | At | After the contact began |
|---|---|---|
| A payment from afar, in the gateway's village | 66.5 s | 1.5 s |
| A payment from the gateway's village, afar | 122.5 s | 2.5 s |
| All 75 payments made afar before 49 s, final on their phones | 124.2 s | 4.2 s |

These are polled, up to 2 s apart. The test bounds each first sighting from both sides, so it also fails if anything
crosses while the walker is away.

**The time to 99%** is asked of the phones, as the check trusts no node's own figures. Asking every phone about every
payment would be the largest load in the run. So 30 payments are sampled, and a round of questions stops once more than
1% have said no. Samples are taken by the clock. Taking the next when the last had arrived would skip the slow ones.

| Run | Median | Worst |
|---|---|---|
| `--phones 48 --gateways 4 --seconds 10 --rate 10`, seed 872449722 | 1.36 s | 1.67 s |
| `walker`, as above | 45 s | 124 s |
