# A restart took back what a full disk could not store
**Found by** an independent record of requests under power cuts and full disks. A till said "Do not hand over" of a double spend while its disk was full, and "Hand it over" after a restart.
In the same way a stall lost the end of selling, and a payer repaid a debt that she had been shown as waived.

**Cause.** Only finality had to be durable before it was shown. Rivals, doubts, the notice, standings and statements of debts stayed in memory, and left no sign.

**Fix.** An empty file says that some news is only in memory. After a start that finds it, provisional payments are Risky and nothing is repaid unasked, until the ledger has been in reach for a minute or the owner overrules.
Answering 507 in place of the news was not enough: it hides a warning, and the restart still ends in "Hand it over".

**Cost.** The file does not say which news was lost. So a cut-off stall that is restarted before its disk has room again gets Risky for honest sales too, until she overrules. A disk that gets room first costs nothing.

**Tests.** The first four cases of `regressions/full_disks.py`, and `lost_news_makes_sales_risky_until_the_owner_overrules_or_the_ledger_is_back`.

## Sound codes got 422
The same record found a receipt called damaged, and an honest payment called unpaid, because a full disk had kept neither. Both now get 507, at no cost.
The tests are `full_disk_calls_a_sound_receipt_damaged` and `full_disk_calls_an_honest_code_unpaid`.
