# The last sweep of fresh seeds
Each thousand seeds has 300 plain ones, 100 with days and batches, 70 busy ones, 100 with guards, 50 with roll-ups, 70 in the certified liar's range, 100 in the agency's,
20 of each of the eight scenes, and 50 of the notaries. Each range's seeds begin at an offset that the journal does not mention.

## The sweep of record
On 4dc918ef, at offset 73,000,000, 50,000 seeds ran and 22 failed. One is a fork that the product should have prevented. We saw no loss of money in the others.

| Seeds | Cause | Verdict |
|---|---|---|
| 1152921504679884003 | [A fork past a stamp](#a-fork-past-a-stamp) | **A bug,** fixed in f05db03f |
| 1573008034, 73021227, 73031016, 2473037010, 1573045067 | [Two ledger processes](#two-ledger-processes) | An open bug |
| 72057594110940964 | [A late gap](#two-stalls), which held up the operator's overrule of a ledger that awaited a cheat as a gateway. What filled the first gap was not traced. | An open bug |
| 73016052, 73023251, 73047110 | Lines of 30, 29 and 28 with a lying relay, which settled after 1,042, 469 and 323 s. In the first, queues reached 150 s. The others were classified by their plans and messages. | B26 |
| 73001136 | A ledger committed a checkpoint, stored its named winner, and lost power before it released either. A snapshot then took that checkpoint from every copy, the notaries' too, since the fault spares only released ones. No other device had heard of it. | The simulation |
| 2305843009286694978 | The simulation signs closing orders outside the agency's node, and gives the ledger only the latest. That one had lapsed, and the node went on waiting for the one before it. | The simulation |
| 2305843009286695021 | The agency's old phone spent all its money. The simulation's officer then minted one cent at a time, and the node kept each for the stalls. | The simulation |
| 1573006022, 1573023062 | Both nodes had restarted, and the check read the backlog from the peer's new process. The missing block was signed after the backlog had been described. | The check |
| 2173015007 | As 2261004014 below. | The check |
| 72057594110929946, 2305843009286726961 | A stand-in took over with the ledger's own word that the payment was applied, and that outweighed a dispute. In the second seed the word was 20 ms older than the dispute. | The check |
| 3073030006 | A payment to the owner herself was in dispute until a block came. We take that for her own rival, which the check does not count. | The check, by inference |
| 1573031014 | A batched payment was not durable on its payee's disk. It had been final for 7 s, and this check has no excuse for that. What dropped it was not traced. | The check, by inference |
| 73010163 | The host is the forger, whose own lattice has forged blocks and whose messages are spoilt. It was classified by that alone. | The check, by inference |
| 2373047011 | After a restart a full node called a check unanswered, and 200 ms later unchecked, as it had before the restart. One block had come meanwhile. | Not traced |

No check was changed for these, so a new deal can bring any of them into CI.

## Has a lying relay become worse?
Seed 12323 became slow when a watch gained a byte, and [a review](review-of-changed-tests-19.md) asked for a control. We ran the same 118 long lines with a lying relay, from seed 73,100,000 on, with both builds.
Three took over 300 s on 07bc53bf, and none on 4dc918ef. Seed 12323 passes there too, and is a passing test again.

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

On d187b282, at offset 63,000,000, 7,620 seeds ran. Two long lines with a liar settled late, and were classified by their plans and messages.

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
A later description of a backlog by the same peer [replaces the earlier one](named-heads.md), and a peer is a key. In each of these seeds a gateway awaited one process's backlog, and the other then described a larger one that lacked some of its unanchored blocks. We read that from the sizes of the backlogs that the gateway awaited.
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
**Seed 1152921504679884003 was a bug of the product.** A gateway had just restarted, and had a link to the ledger and no route yet. So it took a wiped phone's head query as a kiosk does, and named her in a challenge.
The ledger held her later signed head, and said that she was outdated. A kiosk then answers in its own name, which ends no wiped phone's wait. But the route had come with the same reply, so the report was a gateway's, and named her old head. She signed six seconds later.
`release_stamped_queries` now passes such a query on to the ledger if the node has become a gateway. The seed then passes, and she signs after her later blocks.
`kiosk_that_has_become_a_gateway…` fails without that. On f05db03f, which has the fix, 2,100 more fresh seeds ran, at offset 74,000,000, and none failed.
