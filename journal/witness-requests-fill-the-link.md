# A busy payer's requests to her witness filled her own link

Our own runs of `kestrel sim road` found this. [The first fix](payees-behind-a-crowd.md) had only helped her look-ups round the blockage, and had guessed its place wrongly.

## Seen
An officer pays 50 strangers a second from a light wallet. After 15 s her payee queries on the route got no answer at all, while those through her other neighbours took a second.
No relay had used up its budget for urgent queries, which was our first guess.

## Cause
Her log of bytes by kind showed it. She asked her next hop to be her witness every 100 ms, whether or not the link had carried the earlier requests.
Since [order tags](discharges.md) came, each request also repeated the tags of all her unsaved payments.
Together that was about 38 KB/s, mostly on one link of 20 KB/s. It all goes in the urgent lane, so her payee queries waited in a queue that only grew.

## Fix
- A payment's tags go once on each link. `a_slow_witness_gets_each_tag_once` counted 550 tags for 30 payments, and now counts 60.
- The pause before the next request doubles with each one that is unanswered, up to 2 s. `a_burst_on_a_narrow_link_leaves_no_queue_ahead_of_the_next_look_up` still fails with the first change alone.

Among 200 phones in four villages, on a shared machine, she missed 25 of 3,092 orders before, and none with the first change alone. That is one run of each.

## On an idle machine
`road` 3655545590, three runs of each build in turn on 32 cores. All held every promise. The first column is from [the earlier comparison](payees-behind-a-crowd.md#on-an-idle-machine), and was not run in turn with these.

| | a973a480 | Before, 4727a333 | After, 3d1cdc8b |
|---|---|---|---|
| Missed, of 8,429 | 9, 8, 10 | 9, 36, 32 | 9, 10, 11 |
| Saved, median | 0.31, 0.36, 0.31 s | 0.40, 0.41, 0.41 s | 0.32, 0.32, 0.31 s |
| Saved, p99 | 2.3, 2.7, 2.5 s | 3.9, 6.4, 6.2 s | 2.6, 2.6, 2.5 s |
| Final, median | 38, 51, 30 s | 37, 51, 43 s | 40, 40, 37 s |
| KB a payment, over all links | 84, 114, 85 | 91, 97, 98 | 91, 93, 91 |
| Processor time | 1,912, 2,214, 1,976 s | 2,149, 2,160, 2,238 s | 2,173, 2,117, 2,087 s |
| The largest light heap | 16.2, 16.5, 15.2 MB | 16.7, 19.4, 18.1 MB | 18.2, 16.3, 16.9 MB |

## Cost
A payment that is signed behind several unanswered requests waits up to 2 s for its own. A payer remembers, for each link, which unsaved payments' tags have gone.
