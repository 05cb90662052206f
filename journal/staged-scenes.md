# Two open seeds, nine planted bugs, and a sweep of 92,700

| Wanted | Reached |
|---|---|
| Trace seeds 1000004420 and 1500010162 | One was a bug, which is fixed. In the other the check was wrong. |
| The nine planted bugs fail the simulation | All nine do. Seven are sought in staged scenes, and two had to be made stronger. |
| 100,000 fresh seeds | 92,700, on nine builds. 27 failed. |

## The two seeds
**1000004420.** We had blamed the flipped bit. In truth a full node that waited for the ledger did not log its last block as its owner's, though it held the signature.
After a restart the archive had dropped that, and the nodes that it asked lacked it too. The block is now logged at once. The directed test failed before the fix.

**1500010162** passed on later code, and on the commit that listed it, so it was traced at the commit that added its range. The ledger held only the signed head of a lost chain, and the owner overruled the wait for it.
The ledger then named the same block again, which the check took for news. The wallet must ignore that, or no overrule would last. With only the check corrected, the seed passes there.

## The planted bugs
`scenes.rs` stages one order of events in each seed of six new ranges, among the usual faults. Other seeds keep their meaning. Each seed below passed without its bug; the last was not run so.

| Bug | What catches it | Seed |
|---|---|---|
| `later-block-forgotten-at-restart`, `checkpoint-is-no-evidence`, `new-key-not-in-answer` | An old disk hears one answer, and leaves for a stranger | 2000000005, 2000000007, 2000000054 |
| `damage-ends-the-wait` | Bits flip on a wiped disk that is cut off | 2100000000 |
| `circuit-receipt-at-once` | The witness's disk is full | 2200000006 |
| `accept-while-pending` | It had changed nothing, since the page has a second guard. It now removes both. | 2300000000 |
| `evidence-not-read` | A rival that must wait, and a new check: a ledger knows the losers of earlier entries | 2400000013 |
| `bounded-proof` | It had changed nothing, since a finished proof is measured again. It now raises the cap itself. | 1152921504606847038 |
| `report-replayed` | A new check: a host passes back only the report that was asked for | 23 |
| `confirmed-own-send-claimed`, which is new | Restarts in a poor village that is cut off. Its directed test fails too. | 2500000123 |

Merely more forks at two ledgers did not catch `evidence-not-read` in 80 seeds. The other planted bugs were not run again.
Two checks were also tightened: a beaten confirmation needs a rival that has reached the host and must move nothing, and `accept` needs a report that has arrived.

## The sweep
A seed takes about 0.45 s of processor time, with a flat profile. At idle priority a busy machine ran 25 in 15 minutes, so most ran at normal priority.
There were 38,300 plain seeds, 18,550 with batches, 9,275 busy ones, 9,250 of notaries, 8,050 scenes, 5,925 in the certified liar's range and 3,350 in the agency's.

| Build | Seeds | Failed |
|---|---|---|
| 462b145b | 10,800 | 2 |
| Three between that and the next | 23,800 | 3 |
| 80b1e569 | 4,725 | 3 |
| c6ea64c0 | 14,475 | 9 |
| With the notaries' fix below | 12,350 | 8 |
| With that of the restarted link too | 16,150 | 1 |
| With that of the second receive too, as at e292b3fb | 10,400 | 1 |

**Bugs of the product, all fixed.** The last three have only their seeds as tests, and a seed can be dealt afresh.

| Seeds | What went wrong |
|---|---|
| 90756766 | A wallet showed confirmed money that no disk had any more. It passes since such money is withdrawn. |
| 90778234 | With two ledgers, a cloned notary and a new roster, old answers made a quorum of that roster. The stale ledger would have answered a head query. |
| 91014303, 1701012841 | A node dropped a report that crossed its link's restart for a new ledger key, and forked over the block that it named. |
| 1700784078 | **A second receive.** Only a compaction logged which claims the history had forgotten. |

**The check was wrong.**

| Seeds | What it did not know |
|---|---|
| 90761107 | An heir may pay with final money that the next checkpoint forwards. |
| 1700761829 | A wallet drops a confirmed send's signature once her leaf settles it. |
| 91000505 | A forced send takes along an earlier one that has begun to wait since the order. |
| 2305843009219694878 | The agency's first grants have no client's key. |
| 1200780783 | An old phone's short send can lose, and is then owed whole. |
| 1201007049, 1700780098, 1700009340, 90780763, 90780863 | A stand-in learns a grant from its lattice in the same flush. The tightened check looked one flush late. |
| 2000000070, before the sweep | A flipped bit can take the proof of a block for which a receipt was given. |

**Open.** The first seed of each row but the last is an expected failure.

| Seeds | What is known |
|---|---|
| 1200000040, 1701016091, 90785507 | Long lines with a lying relay (B26). In the first, her leaf came after 27 s, for a query that she had replaced. The others were not traced. |
| 91005322 | In a slow line of 27 with no liar, a wallet is still fetching leaves after 300 s. |
| 90780622, 90010061, 90783656 | A wallet waits for income that never comes, and answers no look-up. It offers an overrule, which the simulation's owner never takes. The third was not traced. |
| 90005905 | A link lost only the message with a new ledger key, which no real link can, and a node hung up. |
| 2002017223 | Just after an equivocation a neighbour named a forgotten block with no proof, and its owner left and forked. The neighbour had the block from a bundle, with no signature, and a new ledger key had voided the checkpoint that anchored it. To believe that checkpoint would let a thief of the old key stop any wallet. |
| 2305843009219711397, 2305843009219721882 | The agency does not repay a closed account's lost send. They were not traced. In the second the send was signed after the close. |
| 91032558 | A solvent owner, several of whose sends had been forced, stays flagged as in arrears. It was not traced. |
