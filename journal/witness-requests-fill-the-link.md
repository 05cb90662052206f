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

## Cost
A payment that is signed behind several unanswered requests waits up to 2 s for its own. A payer remembers, for each link, which unsaved payments' tags have gone.
