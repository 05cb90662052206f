# Confirming a row overrode holds that nobody had seen
**Found by** reading, and reproduced on real processes. After lost books, a file had a closed phone and its heir. Both rows were shown only as `lost-records`, a person confirmed them for that, and the household was paid twice.

**Cause.** A dry run gave only the first reason for holding a row back, and a confirmation overrides them all. Any reason could so hide a later one, such as `heir-listed`, `overpaid` or `closed-to-agency`.

**Fix.** The dry run gives all of a row's reasons, on the page, in the command's output and over HTTP. Its `code` is still the first.
A confirmation for each reason was rejected, since `--confirm` takes only lines, and programs rely on one confirmation paying the row.

**Test.** `confirmed_row_skips_a_hold_that_was_not_shown`.

An independent test of this fix found that `paid-before` still hid another programme's grant for the same missing send. Both sums are now shown (`a_row_for_a_send_shows_both_earlier_payments`), though in the same words.
It also saw that confirming a row whose second reason is `overpaid` does not end that hold, so the next round asks again. That [is the rule](b08-late-send-after-its-grant.md), since the confirmation may be for the first reason alone. `overpayment_is_asked_for_twice` is expected to fail.

**Cost, and what remains.** A program that reads only `code` must now read `also` too. A round's report has only the first reason. A confirmation also covers a reason that arises between the dry run and the payment.
