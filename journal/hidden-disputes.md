# A stall was not told of a dispute, or another word ended it

An independent test of the core found the first three on real processes (`regressions/hidden_disputes.py`). In each a cut-off stall was told
to hand over goods for money that a backlog had spent. The directed tests are in `device/tests/light/hidden_disputes.rs`.

## A kiosk hid its dispute behind "cannot judge"
**Cause.** A dispute was found only by tracing the money of a payment to the asker, and was encoded as a `waiting` verdict that moves money.
A send that really waits moves none, one that is not held has no verdict, and a source is not traced. All three came out as "cannot judge", which a stall accepts unchecked.

**Fix.** A standing has a field for its dispute, and a cut-off node fills it in for every block that it is asked about. A block that it does not hold counts as the next to come.
A payment waits while it or any source that it has asked about is disputed.

[The first design](disputes.md#options) had refused a new field, since wallets store signed reports. The field shares the byte of `is_risky`, so old reports keep their bytes and signatures, and a report does not grow.

**Tests.** The three `kiosk_disputes_…`.

## Another kiosk, or the same one on an old disk, ended a dispute
**Cause.** A light wallet kept one word for each payment, and any equal node's `applied` replaced a dispute. Not mentioning a dispute counted as ending it.

**Fix.** The wallet keeps disputes apart from that word, one for each node. One ends with finality, with a gateway's verdict, or when its own node calls it resolved.

| How a node knows that it may say "resolved" | Result |
|---|---|
| Count a dispute as a warning, which only a gateway clears | Every honest sale in a merge between two cut-off valleys would stay Risky. |
| Report a count of blocks with each word | Other blocks pass for the backlog, as they did [before heads were named](named-heads.md). |
| Store an id with the disputes | The file goes when the last dispute does, and an old disk can have the id without the dispute. |
| **Remember in memory which blocks it has reported as disputed** | Chosen. After a plain restart it reports the dispute again, and can then resolve it. |

**Cost.** If a kiosk restarts, and its merge ends before the stall next asks it, an honest sale stays Risky until it is final. So does one whose stall never meets that kiosk again.
A kiosk on an old disk can still resolve a forgotten dispute, if it meanwhile disputes the same block for a second backlog and then gets that one.

**Tests.** `another_kiosk_ends_no_dispute`, `kiosk_on_an_old_disk_ends_no_dispute`, and for the other direction `kiosk_resolves_its_dispute_after_a_plain_restart`.

## A backlog of up to 4,096 blocks disputed nothing
**Cause.** Touched accounts, rivals, forced sends and heads were noted or sent only for a large bundle, on the guess that a small one comes at once.

**A fix that was undone.** It had no least size. That also removed the special case for the small rest of a large backlog. The report suggested noting a small backlog only if its answer is late.
That needs a timer, leaves a window in which the stall accepts, and names no heads if the link breaks in it.

With it `promises_hold_in_a_short_record` failed: an honest gateway's payment was flagged at a light stall just after a fault. That it was `disputed` is inferred, since the log's line was cut short.
In a busy mesh every reconciliation finds a few blocks, so honest sales would often wait. A stand-in also needed a further change, and the effect on cut-off trade had not been measured.
A tester of the change also found that a passer-by's small backlog used up the node's one budget of 30 minutes, after which it took no dispute at all (`later_disputes.py`).
The next attempt should dispute a small backlog only once its link has broken, or show that the short record's judge is wrong.

[The second design](lasting-evidence.md#a-small-backlog) was undone too.

## A disputed payer's next sale
The same tester found that a light stall's dispute covers only that send and the sources asked about (`light/src/wallet/opinion.rs`). With the kiosk out of reach, the payer's next sale was accepted. [It now covers the account's later blocks](lasting-evidence.md#the-payers-next-sale).

## One ledger process's backlog was taken for the other's
The deterministic simulation [found that](last-sweep.md#two-ledger-processes). A later description by the same key replaced the earlier one if it counted as many blocks.
It now does so only if it touches every account whose named head is still missing, which a peer that holds that head always does. That needs no name for each process, and also covers a peer that has lost its disk.
It does not help if the first process had named no heads, or if both have news of that very account.

**Test.** `backlog_of_one_ledger_process_outlasts_the_other_s`.

## The first of two rivals ended both disputes
A review of the design found that by reading: an account had one dispute, with the lowest sequence number. It now has up to four, each awaited by itself. The stored bytes are the same.
A fifth is joined to the fourth as before.

**Test.** `first_of_two_rivals_to_arrive…`.
