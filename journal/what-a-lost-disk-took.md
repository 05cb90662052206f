# What a lost disk took is not known, and is never a default

Several wrong answers had one cause: a wallet filled a gap in its memory with a default or a guess, and showed that as a fact.

## The limit
**Seen.** A key that was copied without `KEY.limit` got 100.00, though its owner had chosen 3.00. A missing file meant both "never set" and "lost".

**Fix.** A new key gets the file at once, and the file says `default`, `chosen` or `restored`. So on an empty folder a missing file means lost, and the limit is 0.
A file with no such word is from an earlier build, and counts as chosen. An upgraded phone that never set a limit keeps the default, and its first start writes the copy.

A folder is empty if it has no wallet log of this key. We first went by "waits for its chain", as before. That misses a key that starts on a copy of a kiosk's folder.

**Cost.** Whoever moves a key alone sets her limit again. So does a service whose key is in a folder that it cannot write.

## A loss that depended on two calendars
**Seen.** A stall served 90.00, lost her phone, and was restored on one that was three days slow. The rejection became final, `lost` was 0, and another 90.00 was accepted under a limit of 100.00. A payer with a fast calendar had the same effect.

**Cause.** A rejected payment counted only if its payer's minute was before the stall's minute at the restore.

A sale that the lost disk served, and a payment that was signed later and came already rejected, differ only in that minute. We looked for another order between them.

| Option | Why not |
|---|---|
| The checkpoint that anchored the rival, or the send's parent | A block can be anchored days after it was signed, and the cheat chooses when to spend in town. |
| Count what arrives within some hours of the restore | A boat can bring the loser a week later. Today that is counted. |
| Spare a payment whose note names a request of the new disk | The payer can sign a new note for an old send. |
| Spare a payment above the limit, which was never "Hand it over" | She may have served it as Risky, and the lost limit is not known. |
| **Count both, and say that it is not known** | Chosen. |

So a wallet that has lost a disk counts every such payment, and shows it as `may_have_lost`. The same goes for a short payment that a lost disk has claimed, if no tag says whether it was short by then.
The guess is spared where something else answers the question:
- A new key has lost no disk. Nor has a forged one at its first start, which `KEY.forged` now says. Before, every forged light wallet began as a restored one, and only its calendar kept that harmless.
- A guard that lists the whole lost batch names the sales. Those count as `lost`, and no others are guessed.

**Cost.** The guess has no end. Months after a restore, a payment that she was told to refuse still counts against her limit once it is final, until she saves the limit.
A wallet that was restored before the upgrade starts to count the unclaimed ones in its history.

**Other comparisons of calendars** that we found:

| Where | What became of it |
|---|---|
| `granted_since` in the review of the upgrade's write-off compared the payer's minute with the agency's. | It goes by the order of arrival, as the write-off itself does. |
| A restored stall offers a day by its own calendar, which may be one that the lost phone offered. | Left. A replayed sale then passes for new, as one with an exact minute does anyway when no guard names it. |
| Heartbeats and flooded queries count only near the device's calendar. | Left. They decide waits and priorities, and no loss or limit. |
| A proof's age compares a grant's date, or her own send's, with a state root's. | Left. It decides `outdated`, and no loss or limit. |

## A loss with no receive
A light wallet's full history dropped a lost sale that had moved nothing, which freed her limit. The wallet log now keeps it, with what has been repaid so far. It takes 1,024 possible losses, since a cheat can send any number.
A repayment that comes after the history has dropped the sale does not reduce it. Saving the limit does.

## A request that only a lost disk had read
The wallet log now records the reading of a request with no amount too. So with no record, a second order gets `request-unread`, and never `request-paid`.
The page asks again by the name alone, which must not pass for a request with no amount. Only a text with a voucher or a checkpoint counts as the whole request.

## Her own payments are never denied
Any disk may be an old one, and her key may have signed on another phone. So an id of her own account that is not held gets 503. That replaces the exception for the guard's block.

**Cost.** A mistyped id of her own account gets 503 for ever.

## The order's tag
Two orders at one price, after one head and in one minute, were one block. The first send after a start now has 16 bits of its idempotency key's hash. A random salt would also make a true retry a new block.
Two orders still meet once in 65,536. A retry of a send that had no tag is now always a fork, which the order tags resolve as they do in any other minute.

`forge` restarts each payer once in three days. One run each of `economy.py halves --scale 0.005 --seed 4711` and `merge.py`, with no loss, and 21,000 sends:

| | Tags | Bytes on the link |
|---|---|---|
| 0.2.0 | 0 | 28,276 |
| With restarts | 1,944 | 32,045 |

That is 1.9 bytes a tag, and 13%. For 400,000 phones it would be 390 KB each way, or 19 s at 20 KB/s. [A full-size run](cost-of-the-right-answers.md) suggests about twice that.
`forge` still leaves out the day after a start in which a stall offers no day. That cost is older than the tag, and `--exact-minutes` bounds it.

## The guard
A guard that could not be written only warned, so blocks left that no guard named. Now a node with no place for one does not start. While a write fails it signs nothing and calls nothing final.
The first failure can come after a block is in the wallet log. The node then stops, as after any failed sync. Writing the guard first was no cure: a crash between the two would make her wait for a block that never existed.

The shipped kiosk kept its guard on the disk of its data, so a snapshot took both back. It now needs a second disk.
