# Refunds, and a stall's takings by day

**Problem.** A stall could give money back only by an ordinary payment, which nothing tied to its sale. A second tap or a restored phone paid again. She also had no sum for the day.

## Once, on any disk
| Question | Options | Chosen |
|---|---|---|
| What remembers a refund | An idempotency key, or the chain | The chain. Keys go with a lost disk, and a wallet signs only once it has read its own sends. |
| Parts of a sale | Any number up to its price, or one whole refund | One whole refund. Two rival parts could not be told from two purchases, so she would be asked. |
| Which sales | Any, or final and applied | Final and applied. A provisional one can lose after its refund has settled. |
| A lost disk has signed one that nobody in reach holds | Sign the very same block, with no date. Or give both one order key. | One key, from the sale. The same block needs the same head too, and takings need a date. |

With one key, the existing comparison of retries discharges the loser, and needs no order tag. Without that step the test's stall was asked whether she had "bought twice".
**A wrong first form** found the rival refunds in the index by sale. A full node builds that only when somebody reads the history, so after a restore it still asked. The key now comes from each send itself.

A restored light wallet can know a repayment before the lost send that it names. That send may be a refund, so a sale at that price and payee gets `maybe-paid` until it has come.

A customer who was away learns of a payment from her leaf, which named only repayments. She would have been told "Hand it over" for her refund, and could have refunded it. So the leaf names refunds too.

## Takings
The client sends the bounds of the days. A time zone's name would need a database that the app's static program lacks, and a fixed offset is wrong in the week that the clocks change.
Money counts on the day that it came. Adding `repaid` to the sale's day would count a retry twice, since that is a sale of its own.

Nothing is stored. A call scans the dates in memory, and reads only the payments that either clock puts in its days. That cost each entry of the history 8 bytes.

## Measured
`bench/takings.py`, one run of a debug build on a busy machine, with every sum checked. Each cell is the worst of three calls after the first, in ms.

| Sales in the history | 7 days, full | 31 days, full | Refund, full | 7 days, light | 31 days, light | Refund, light |
|---|---|---|---|---|---|---|
| 20 | 10 | 11 | 15 | 1 | 1 | 5 |
| 100,000 | 9 | 10 | 12 | 3 | 12 | 4 |

A full node's first call after a start lists the whole history, which took 299 ms for 100,000. No other first call took over 15 ms.

## What independent tests found
All six were wrong answers, and each has a case in `regressions/refunds.py`.

| Find | Cure | What remains |
|---|---|---|
| An heir's inheritance counted as a sale, and could be refunded to the closed account. | A forward is the only ordinary send with no date, and a wallet never dates one at minute 0. A light wallet may never see the `close`, so that could not be the sign. | A customer who paid the old phone must be refunded by an ordinary payment. |
| An old disk said "Hand it over" for a sale that had been refunded since. | Final sales wait while a block of hers is known to be missing. | With the guard lost too, it says so until a peer brings the refund. Waiting after every start would take back a final answer on every sound disk that has no peer. |
| The repayment of a lost refund counted in the customer's takings. | A repayment is what its loser was. | It still counts if her wallet does not hold that loser. |
| One wrong date made an overflowed history pass for complete. | Most of the 31 oldest incomes must be old enough. | |
| A restored history forgot its newest sales first, and passed for complete. | It forgets in the order of the owner's claims, and not of its own numbering. | |
| Sales after a flat battery were dated in 2000, and were in no day's takings. | A calendar that is a week behind the state root gives way to it. | A calendar that runs ahead looks like a long cut, and dates sales ahead. |
