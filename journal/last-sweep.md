# The last sweep of fresh seeds
Each thousand seeds has 300 plain ones, 100 with days and batches, 70 busy ones, 100 with guards, 50 with roll-ups, 70 in the certified liar's range, 100 in the agency's,
20 of each of the eight scenes, and 50 of the notaries. A range's seeds begin at an offset that no earlier sweep had used.

## Before the last changes
On 07bc53bf, at offset 61,000,000, 13,670 seeds ran and 25 failed.

| Seeds | Cause | Outcome |
|---|---|---|
| 14, such as 61001016 and 2305843009274695990 | [A new ledger key reopens a rejection](#a-rejection-that-a-new-key-reopens). | The check was wrong. It led to a wrong answer nearby, which is fixed. |
| 3061007007, 3061012014, 3061003002 | [An owner stays in arrears](#an-owner-who-stays-in-arrears), in two ways. | Expected failures |
| 2461003006, 2261008003, 144115188136867958 | [Two ledger processes have one key](#two-ledger-processes). | An expected failure |
| 61013129, 72057594098938953 | [Two stalls](#two-stalls) | The first is fixed, and the second is an expected failure. |
| 61013219 | A line of 30 with [a lying relay](#the-lying-relay), and queues of over 30 s | B26 |
| 72057594098931976 | With a deadline of 500 ms the ledger forced a top-up, so its cents were forfeited. The check counted only what a top-up moves. | The check counts both, as [the rule of debts](../docs/debts.md#what-is-owed) does. |
| 2261004014 | A dispute waited only for the end of a merge, since the peer's head was held. A restart began a new merge, which ended it. | The answer is right. The check is unchanged, since nothing else would judge a dispute across a restart. |

## A rejection that a new key reopens
Any new ledger key voids the named winners, so a light wallet judges again each rejection that may rest on one. The check reads the wallet's entries, and excused that only after void checkpoints.
It now excuses a reopened rejection after any new key, and as before only while the device tells no client.

We first took these seeds for wrong answers, and the first directed test passed without the fix. A wallet says nothing after a new key until a certified node has answered, and that had covered every seed.
But a cut-off owner can overrule that wait. Her wallet then showed the rejected payment as applied and provisional, since only a key with repeats made it withhold a reopened payment.
Now any key does, until a node with that key's state root has reported on the payment. `rejection_by_name_is_not_shown_as_provisional…` fails without that.
The payment's cents are still in her provisional balance meanwhile.

## An owner who stays in arrears
**Seed 3000000090, and two like it.** A standing for arrears names an unpaid loser, and [a ledger that lacks it clears nobody](standing.md#a-restored-ledger). In these seeds the owner, the gateway and the ledger all lose their disks, and the standing survives.
The repayment names the loser and its face, but a debtor could sign one with a smaller face, and may have other losers. So we left it. The owner can still pay.

**Seed 3061003002.** Cheats paid the owner, and withheld the sources. The ledger forced her repayment of one cent, which moved nothing. A repayment is never excused, and the wallet does not pay it again while a source is missing, since the lien may yet take that cent.
She ended with 364 cents, and in arrears.

## Two ledger processes
A later description of a backlog by the same peer [replaces the earlier one](named-heads.md), and a peer is a key. In all three seeds a gateway awaited one process's backlog, and the other then described a larger one that lacked some of its unanchored blocks.
To keep both, a gateway would have to keep a backlog for each of its links to the ledger, and an uplink that comes and goes would fill all sixteen.

## Two stalls
**Seed 61013129.** A gateway endorsed a bundle to one ledger process, with no slice admitted yet. It got those blocks by another way, and packed the very same bundle for the other process.
`forwardable_to` leaves out a bundle that was packed here, so the slice was never endorsed. The first process held the whole bundle, and told the gateway that it was busy until the run ended at 1,800 s.
A bundle that has been endorsed once now goes on being endorsed. With only that added, the seed sends the missing message and passes. `gateway_that_packs_an_endorsed_bundle_too…` fails without it.

**Seed 72057594098938953.** Gossip filled a gap while the answer for it was on its way. `Gaps::hear_answer` then takes the peer for one that gave nothing, and waits 300 s to ask it for the next gap. The run settled after 348 s.

## The lying relay
[A review](review-of-changed-tests-18.md) asked that the open seeds must settle when they are given longer. A run that passes its 300 s now fails as before, and goes on so that its message can say whether it settled.
We expected them all to settle. They did not.

| Seed | With the liar for 1,800 s, on 07bc53bf | With the liar gone after 450 s, on d187b282 |
|---|---|---|
| 1152921513026936462 | Settled after 441 s | After 319 s |
| 1152921513026942219 | Not settled | Passes, since it has been dealt afresh |
| 61013219 | Not settled | After 722 s |
| 5449078041564 | Stopped after six minutes of processor time | After 692 s |

The first try kept the cap on a run's messages, which two seeds passed before 800 s. An overdue run now has none.

So the liars now leave an overdue run after 450 s, and the tests demand that it then settles and passes the last checks. That tells a lost block or a wallet that is stuck for good from one that a liar holds up. It does not bound the hold-up.

## The seeds that were left open at edc7add8
All three fail with their own messages on a build of that commit with the `wallet` crate of 07bc53bf.

| Seed | Cause |
|---|---|
| 3000000090 | The loser was on no disk, as above. |
| 3000000004 | The check was wrong, as [we had suspected](named-winners.md#the-simulation). A peer's heads arrived with the flush that ended a stand-in's delay. They now count as evidence if its lattice was awaiting a backlog. The seed was not run with the new check. |
| 973 | It is B26. The wallet replaced its query every 5 to 10 s. Six reports with its new leaf came, each over 30 s after its query, and it took none. |

## A fork past a stamp
**Seed 1152921504679884003 is a bug of the product, and is open.** A gateway had just restarted, and had a link to the ledger and no route yet. So it took a wiped phone's head query as a kiosk does, and named her in a challenge.
The ledger held her later signed head, and said that she was outdated. A kiosk then answers in its own name, which ends no wiped phone's wait. But the route had come with the same reply, so the report was a gateway's, and named her old head. She signed six seconds later.
`release_stamped_queries` should pass such a query on to the ledger if the node has become a gateway.
