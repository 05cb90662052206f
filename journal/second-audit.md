# The second audit

Somebody who had written none of the code read the rule, the ledger, gossip, sessions, bundles, the wallet, the losses and
the archive, and tried what looked weak on real processes. Light wallets were left out, except for what their messages do to a
full node. The machine was very busy, so the times below say only whether something ends.

## What worked, and is fixed
The first five are tests in `crates/kestrel/tests/attacks.rs`, under these names. The last is in `fraud.rs`.

| Attack | Keys | What happened | The fix |
|---|---|---|---|
| `future` | 1 | One light position with root number 2^64-1 overflowed a sum. The ledger died, as any node would. | The sum is a difference now. |
| `drip` | 1 | The cheat answered the ledger's session with a bundle of 16,384 one-byte pieces, told the gateway of it, and sent a piece a second. The ledger believed that the gateway's blocks were on their way, and paused it. A payment stayed provisional for all 100 s of the trial, and was final 3 s after he stopped. | Two limits on waiting, below. |
| `stubs` | 2 | A dead branch of 528,000 blocks had all its signatures on one-block side branches. The packer followed the lowest hash, and made a segment that no reader takes. Every later session of a node that lacked it failed. | A segment follows the nearest proof. |
| `queue` | 1 | A proven cheat signed 4,000 waiting sends. The ledger forced one a second, oldest first, so a send that the agency had forced waited behind them all. His budget allows 36 hours of them at once, and refills four times as fast as they go. | Accounts take turns. |
| `pairings` | 1 | One light update with 2,000 aggregates held the ledger's only thread for 3 s. A message has room for six times as many. | An update is checked as far as an honest one goes. |
| A cheat's forced send | 2 | He claimed one send twice, which made the ledger force his payment before its money came. The stall got nothing, he kept 50.00, and the file of losses was empty. | It is listed as a double spend, under his cap. |

**Why `drip` has time limits.** Counting bytes rather than pieces would have raised its price to 8 KB/s, and no more: a cheat
who really delivers looks like an honest packer until the last piece, and he can start another bundle before that. So a link
now waits one minute for a bundle that others supply, and then has a session of its own. The cheat can copy the sketch of that
session's bundle, so a bundle in turn waits no longer than it would take at the slowest steady rate. Each limit has a test that fails without it. The price is one more
reconciliation on each link that only relays a merge of over a minute, which was not measured.

## What worked, and is not fixed
The first two follow from the rule and the ledger's policy. The threat model lists all three.

**Waiting out the deadline needs no fork.** The smallest case has a payer with nothing, a friend with 50.00, and a stall.
1. The friend signs a send of 50.00 to the payer, and shows nobody.
2. The payer signs its receive and a send of 50.00 to the stall, and gives those two to a gateway.
3. After the deadline the ledger forces that send, which moves nothing.
4. They show all three blocks to the stall, who has been cut off since before that checkpoint. Her page says to hand it over.
5. The friend's send reaches the ledger through her, and its money comes late to the payer, who keeps it.

Nobody has signed anything twice, so nobody is a cheat, no loss is listed, and the same keys can do it every 14 days.
Promise 7 excepts the deadline, but the attacker chooses when it passes. A cure would be for money that comes late to go first
to the payees of the sends that were forced for want of it. This was closed afterwards, by a different cure: [the lien](lien.md).

**A clean payment can be frozen.** A mule signs a receive of an invented send, a receive of a known cheat's cent, a send that needs
that cent, a receive of clean money, and a payment of that to a stall. She is told that it is clean. When the cent flips, the
earlier send waits, and so does hers, until the deadline or the agency's word. Meanwhile it counts against her limit as lost.
This was closed afterwards: [such a payment is now risky](provenance.md#sends-that-can-be-made-to-wait).

**A known cheat can use up a stall's limit for nothing.** Her wallet leaves his own provisional sends alone, but claims what his mule
passes on, though it calls that *risky*. Each flip then counts as lost. After four such payments of 50.00 her page showed 150.00
lost, and called an honest cent risky. That errs on the safe side, and it lasts until the flips are final and she sets her limit
again. A cure would be to trace a payment before it is claimed or counted.

## What did not work
- **Extreme values.** Amounts up to 2^63-1, minutes and sources' sequence numbers at both ends of their range, all-zero
  addresses, receives of opens and of receives, a dead branch that pays such sums on, and aggregates with invented heads. They
  went through gossip, bundles, small archive segments, a restart, the ledger, the console's list, an export and its audit.
  Every node agreed, and none crashed.

## Read, and not tried
- Twin accounts whose addresses share 64 bits. The code provides for them, and grinding a pair takes 2^32 keys.
- A false bundle of which an honest neighbour holds a whole copy. Its link is then paused until all of it has crossed.
- One key's twelve links may keep the ledger `crowded`, which would delay sessions but not gossip.
- Whether two receives of a dead id that is not held prove a cheat depends on the order of arrival. No verdict does. (Since [fixed](lien.md).)
- Handovers and a restored ledger, which no enrolled key can bring about.
