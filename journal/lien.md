# The lien

## The problem
The ledger forces a send that has waited too long for its money, and rejects it. If the money came after all, the payer kept it.
So a payer could withhold a source until the deadline, show a cut-off stall both blocks, and keep the goods and the money, with
no block to prove any cheating ([the smallest case](second-audit.md)).

## The options
| Cure | Why not |
|---|---|
| Pay the late money to the forced send's payee | The payee can be the payer's mule. And what a final send moved would change, with all that follows from it. |
| Let the receive expire | Verdicts then depended on the order of arrival, and a courier who delayed a stall's blocks could void all that it had earned. |
| **A lien:** the send takes the late money, and no account gets it | Chosen. A payer's balance is what it would have been had the money come in time, and no final verdict or `moved` changes. |

The lien does not pay the stall. It removes the gain, and lists the money in `forfeits.csv` against whoever bore the shortfall
last. That loss is left out of `losses.csv`, so that it cannot be paid twice. Paying forfeits out is not built yet.

## Keeping it incremental
Late money passes through every later *short* send of its account (one anchored as `unfunded`) before it reaches the balance.

- **Walk those sends.** A cheat with n waiting receives and n short sends makes that n² steps.
- **Keep a queue of unpaid shortfalls.** Each is paid off once, so this is linear, but only for money that never leaves again.
  The source of an anchored receive can be provisional, and its signer can replace it with a lower hash as often as he likes.
- **Segment trees** (chosen). A run of changes to a balance that is clamped at zero acts as `max(floor, balance + sum)`, and two
  such functions compose into a third. Each account with a short send has one tree for settled money and one for all money, with
  one leaf for each short send. Any change of a receive is one update, and any send's forfeit is one prefix query.

Other accounts pay one failed look-up in a map. A short send costs about 160 bytes of heap for good, and the snapshot has them too.

A leaf of the state tree holds only numbers that never change afterwards: the running total of shortfalls, and that total at each
waiting receive. Their difference bounds what the lien can take of that receive's money. So no arrival rewrites other items.

**Postings** must be the same at the ledger and in an audit, which may order a checkpoint's accounts differently. If a checkpoint
brings one account several late sends, only the total that is forfeited is independent of that order. So the lattice records the
total, and the postings charge it to the earliest receive first.

## The ledger's policy
Overdue sends and all the waiting sends upstream of them now go into one checkpoint. With one a checkpoint, a cheat could have
revealed the next upstream send each time. The proposal therefore predicts each send's outcome by playing the settled balances
forward. A proven cheat's own send waits an hour, where it was forced at once: a wallet that once forked by accident is a proven
cheat for good, and would now forfeit any money that was a few seconds late. Neither that hour nor the agency's order passes
upstream, since they say nothing of how long the payers there have had.

Two receives that name one id now prove a cheat even if the id is dead. Before, that depended on whether they arrived before the
checkpoint that killed it. The lattice keeps the dead ids that each account has named.

## Numbers
- 20,000 waiting receives, 20,000 short sends, and a source that is replaced 20,000 times: 0.3 s for the whole test, in the test
  profile on a busy machine. A walk would take 400 million steps.
- 5,000 seeds of the deterministic simulation: no failure. The first 1,000 have 47 postings that forfeit and 772 forced sends. Only 2 of those were
  forced early for an overdue send downstream, so that path rests mostly on the lattice's own tests.
- Six bugs are planted for the lien and the policy, and each is caught within 700 seeds. A seventh, which forgets dead ids, was
  not caught in 1,500. Cheats now have an attack that names a dead id twice, and seed 6 catches it.
- Promise 7's check lost both its exceptions: forced sends, and money whose rival has not arrived.

## Two tempting shortcuts that are wrong
- Running totals in the lattice, as in a leaf. They give only a bound, because they cannot say how much of
  a shortfall other late money has paid.
- Building a leaf's waiting item from any receive of its source. A cheat's second receive has a different running
  total, and the root would have depended on which a node listed last. It is always the first.
