# B17: wrong advice

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With six tabs, "Hand it over" stayed for 20 s after a rejection. | Each tab's event stream held one of the browser's six connections. | The page polls `GET /v1/changes`, and takes the answer down when a call takes 4.5 s. | `last-inch.test.js`, "with the wallet open in 6 tabs" and 12 |
| It stayed for 21 s when the disk hung. | The heartbeat came from the HTTP thread. | A poll, and the stream's heartbeat, need the device's answer. | "... when the disk hangs" |
| A flip behind 500 others, or a fall in what was recovered, was never announced. | The page read one page, and remembered only ids. | It reads every page, and remembers the amounts. | "a flip is announced from behind 500 others" |
| Two payments of 90.00 were both accepted under a limit of 100.00. | A payment whose check had just passed was not counted until it was traced again. | A provisional payment is accepted only once it is counted. A few that await checks are traced again at once. | `advice::payments_that_come_together_...`; `proofs.py limit_ignores_payments_that_come_together` |
| A proof of any age escaped `outdated`. | The owner's own sends had no date, and a cheat can claim one again on a new branch. | Such a send is as old as its signing, or as the leaf of hers that it follows if that is newer. | `light_beliefs::an_old_payment_of_the_owner_s_...` |
| A payment was accepted unchecked while a route changed (`ripple`). | A check began only while a route was claimed, or for 2 s after. | It also begins, and silence does not end it, while a route that a neighbour has withdrawn may be being replaced. | `advice::no_payment_is_accepted_unchecked_...`; `ripple_...`; `promises.py unchecked_while_route_changes` |

Sharing one stream among tabs was the other cure for the first. It needs Web Locks, which a page that comes over plain HTTP from another device
lacks, and a frozen tab could hold the lock.

**Cost.** A visible tab makes five local calls a second, where the stream looked at the device as often. With over 16 withheld payments, "Hand it over"
can come up to 0.5 s later. For 5 s after a neighbour withdraws its route, or 2 s and 0.7 s a link if that is longer, a payment waits for 5 s or to the end of that time,
where it was accepted at once. A wallet whose own link goes down waits for nothing, since its other neighbours have already told it their best routes that avoid it. No format changed.

**Not fixed.** `herald`: a bare state root still makes a cut-off village's proofs outdated. That advice is right, since nothing else defends against old proofs.
A walker now brings the newer leaves of those whom she has met ([B29](b29-first-grant-by-walker.md)), so their payments are accepted (`advice::a_walker_who_brings_a_newer_root_...`).
A stranger brings none on her first visit, since she cannot know whose leaves the village needs, and all 400,000 would not fit. She carries the payments that her root has made risky,
so her next trip settles them and brings their payers' leaves (`advice::a_walker_who_has_brought_a_bare_root_...`).

Until then no fix is possible that keeps the defence. In one run the payer has stayed in the village. In the other she has spent the same money in town, and the newer root covers that.
The stall holds the same proof in both, and a root that it cannot open. `herald_...` asks for the payment to be accepted, and is expected to fail.

**Tried against it.** On an old disk, and before any peer had answered, a provisional payment that had since been rejected was "Hand it over" again.
It is now "Wait" until the first peer's answer, which is what a restart costs (`advice::an_old_disk_accepts_no_provisional_payment_...`).
The tests with many tabs relied on a stall with no peer, so they now give her one.

## An honest payment failed its check
A tester saw `check: failed` on honest payments under random faults. In 400 seeds of the deterministic simulation we counted 64 such cases.
In 53 a certified node had called the payment applied and clean, and it was only `waiting` on the wallet, whose proof was late. The page said "Risky", and that the node did not confirm the money, which was false.
Such a payment is now `unchecked`, with the advice to wait, and passes once its proof has come. The test is `a_payment_whose_proof_is_late_has_not_failed_its_check`, and there is no cost.

In eight, the node lacked the payment, and in two one had called the money risky. That is [as documented](../docs/wallet.md), and right: a cheat's payment looks the same. We did not trace the last one. None lasted over 23 s.
