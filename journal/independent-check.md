# Checking the promises from outside

## The problem
The promises are about what people are told. Tests written by the author of the code share that author's blind
spots. So `kestrel sim` was written from the design and the contract alone, before the binary existed, and shares no
code with it. It has its own recompute of the rule.

## Choices
**Record first, judge later.** The driver only writes down calls, faults and dumps. The check is a pure function of
that folder. So a record can be doctored to show that each check can fail, judged again later, or made by another
driver on real machines. Asserting as the run goes would have been shorter, and could do none of that.

**Make the witness known.** The API does not say who gave the receipt. Wiping a random neighbour after "saved" proves
little, because gossip has made many copies by then. So the scenario leaves the phone one neighbour, cuts both off,
and kills both at "saved". Only two copies can exist.

**Know when it is over.** Equal digests are not enough: a wallet that is still listening has not yet claimed its
money, and would sign between the last question and SIGTERM. The mesh is at rest when digests agree twice, nothing is
provisional, and the wallets' balances add up to the grants.

**No orphans, with no unsafe code.** Linux can kill a child when its parent dies, but asking for that needs `unsafe`,
and works only there. Instead all nodes join the process group of one `sh` that waits on a pipe and then kills its
group. A test sends SIGKILL to `sim` while a node is paused.

**One socket a link.** The relay tells the two directions apart by the sender's address. 3,394 links then fit well
within a limit of 20,000 open files.

## What it found
Every scenario that the plan called for passed on its first run. That said more about the scenarios than about the
system: in each, all neighbours knew the truth by the time a wiped wallet came back.

So I wrote `hasty`: the wallet returns at once, to neighbours of whom only one knows its last payments. On good links
it held, 8 runs of 8. With 30% loss and 150 ms of delay, **2 runs of 10 forked**. The wallet signed 1.3 s after it
started, on the word of neighbours who knew nothing. In one run 24 blocks were rejected, payments told "saved" among
them. The knowing neighbour was the one that dials, so the wallet did not know to wait for it. The fix is "Let the
slowest neighbour link up before a restarted wallet signs". After it the unchanged scenario held on 10 new seeds of 10,
and its twin with an old disk on 10 of 10. The fix is a wait, so a neighbour that is slower still can be missed.

## Wrong guesses
- My first excuse for an honest fork was any neighbour out of reach within 10 s of the return. In a busy scenario
  that excuses nearly everything. Now it must be before the wallet signs, and the tests of staged faults allow no fork at all.
- I thought the load generator was too simple to fall behind. With 1,065 processes, on a machine that was also
  compiling, it sent the median payment 6.2 s late. It slept until the timer's next tick even when it was already
  late, and it had the same priority as the nodes. The times were still honest, as they start when a payment is due,
  but they measured the driver. Both are changed, and the report now gives the driver's own lateness. In that run
  `sim` used 180 s of CPU and 148 MB, and the nodes at least 1,146 s.

## A second check, aimed at moments
Random faults seldom land in the second in which a bundle is admitted or a log is pruned. So `bench/storm.py` watches for
those moments from outside, by the count of blocks or by `blocks.new`, and strikes then. Every payment has its own amount,
so the ledger's dump shows which key each send came from. [The results](../docs/promises.md) are with the promises.

None of the aimed faults broke a promise. What broke was a valley's return through a pruned neighbour, which needs no
fault at all, and the database's fail-over.

One rule of mine was wrong. It objected when a new ledger, with no gateway yet, answered 404 for an enrolled account. The
contract promises only `status` and `dump` of a ledger. Its 404 was then judged only once the mesh had settled.

A second reader found that excuse too wide: a ledger could have forgotten an account in mid-run, unnoticed. Now its 404 is
excused only until it has told of that account itself, or any node has shown a final balance for it.

## A third check, far from the gateway
A third reader listed the promises afresh, after pruning had been rebuilt, and looked for what the two checks left out.

| Left out | Now |
|---|---|
| No dump of a killed node was judged if anybody pruned, and only the last dump otherwise. | Each is, against what that node had confirmed. |
| A pruned phone could lack any block. | It must hold every loser, and its owner's chain. |
| An answer was held only against the end, so *final* could go back to provisional. | It is also held against the node's last answer. |
| A final balance of 0 was always allowed, so an empty phone could answer early. | A balance must include the shared history. |
| Cheats signed only before the run, and no payment was unfunded. | One key runs on two phones throughout, and mules pass bad money on. |
| `kestrel sim` could not prune, so no pruning phone had ever lost its power. | `storage_budget`, and `storm.py power`. |

A power cut cannot be timed to an admission of one second. So the storm stops the process at that moment, and the cut
comes later. Unsynced writes are lost all the same.

No payment was lost, and no verdict or balance was wrong. The new cases found these faults:

- **An owner's own losers vanished for a while.** Her stale phone put them aside as doubts, called them *pruned*, and left
  218 saved payments out of its dump. They are now `waiting`, and in the dump.
- **A known fork was forgotten** for the same while, so that a cheat's payment could have been called safe.
- **A dead branch that still grew was fetched whole for each new head.** With 3,700 losers that filled a 20,000 B/s link for
  good: a phone heard 4.7 MB of them in 270 s, and not one piece of the snapshot that it needed.
- **A snapshot was stale on arrival, ten times in a row.** The giver had pruned past it meanwhile, so no round followed, and
  the valley behind could not hand over its sends. Their receives waited at the ledger, the unclaimed sends grew, and each
  snapshot was larger than the last: from 31 KB to 650 KB. A phone now keeps its floor at or below a snapshot that it has
  lent, for 30 s and 18 ms an account.

My first guess for the last was that the test was unfair, as its load fills a budget in about 20 s. I had begun to give it a
faster link. The sizes of the snapshots showed that the first few had come in time, so the link stayed as it was. It took
three changes before the far end of `hoard` pruned within the 300 s allowed:

| With | Runs in time |
|---|---|
| no change | 1 of 2 |
| the floor held for a snapshot that is lent | 2 of 3; and 3 of 4 once growing branches were cured |
| also held for 30 s at the milestone of a neighbour that lags | 2 of 4 |
| a stamp kept until it counts: a device that stayed behind had never had one to pass on | 4 of 4, on the seeds that had failed |

So few runs prove little, and the load is no real one. Two limits remain. A phone whose link cannot carry a snapshot before
the load has filled its budget stays behind. And under this load a device that keeps everything, among pruned neighbours, ran a
minute or more behind the ledger, because its tunnel opens only after it has fallen out of reach.

One of those four runs (583828243) showed a mistake in the storm. It took equal digests for the end, but a digest leaves out
final losers. The ledger lacked seven of them a second later, and had them when it stopped. The storm now also waits, within
the same limit, until all who keep everything hold as many blocks, as `kestrel sim` always has.

## The last check
Someone who had written none of the system or its checks read the latest changes to the checks, and then ran them all again.

Four changes had lost some strictness, and it was put back.
- `bulk` and `failover` waited 300 s for the backlog, and then 300 s more to settle. The two waits now share one limit.
- Every node with no budget was given `--keep-all`. So no storm saw whether a gateway keeps all unasked, and hardly any ran a phone
  as shipped. Now only a phone that may meet a stamp gets the flag.
- The simulation's check let any stored checkpoint excuse a block that has no proof. But most checkpoints had since lost their
  signatures. Now it must be signed, or lead up to one that is.
- `keys_outlive_a_pruning_whenever_they_came` had been rewritten so that nothing was pruned after the keys came. It prunes again.

The first run, at `98076c4`, broke 3 of its 31 rows.
- **`strays` found a real bug.** Counterfoils served only the history. The same phone called such a payment final there, and
  *pruned* at `/v1/payments`, and left it out of its dump. All three now read them.
- **`hoard` ended too early again.** A cheat on two phones had made so many branches that its neighbour's budget for it was spent. Its last two
  losers, never saved, were still only on its own phone. That had pruned, so no count showed them. The storm now also waits
  until the ledger has every block that a cheat's phone has told of. In a later run of that seed, 87 of them were missing when
  the digests met, and all came. That run is the evidence that such blocks are only late: the first was stopped too soon to say.
- **`failover` killed one node twice at once,** so one thread dumped a folder that the other held. A node that is down is no longer struck.

In the second run two storms timed out, and it looked as if a node could hang after a pause. In both, the node had died while
paused, as the shell that launched the storms ended. Two `sleep` processes showed the same: the stopped one got SIGHUP.

The third run, at `dd6cbfd`, held in every row. A sweep beside it found the stall of seed 1070000601. A neighbour withdrew a bundle
while its answer to a question for a key was on the way. The question was taken back, the key came, and with nobody left to ask, nothing
noticed that it was no longer lacked. The bundle waited for ever, and the answer to the next round waited behind it.
A search now drops the keys that have come, whether or not anybody can be asked. The fourth run, at `eeb7bbe`, held in every row.
Not tested: a bundle whose key never comes, because all who served it have withdrawn it, may hold up an answer in the same way.
