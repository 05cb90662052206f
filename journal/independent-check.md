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
