# What the records of exclusions and the withholding of orders broke

**Found by** an independent test that read [those](exclusions-on-the-chain.md) [two](orders-that-wait.md) changes, and ran its cases beside the build before them. The cases are in `regressions/recorded_changes.py`.

## An old disk paid a duplicate, and undid a later exclusion
A step that ended an exclusion was restored as a decision to pay. But the exclusion may have ended because the duplicate was joined to its original, and the household was then paid twice.
An old disk with no route also gave a new exclusion a number that the lost disk had used, and the lost disk's next step ended it.
**Fix.** The chain alone ends no exclusion. The household stays excluded, and is listed for a decision. **Cost.** A household that was rightly let in since the copy waits for that.

A second test found that the question stuck to one phone. After a replacement nobody was asked, and the old phone's steps were never numbered again, so lost books paid an excluded household. An erased household was asked about for ever.
The question now follows the household to its latest phone, and a decision ends it for all of them. Those cases are in `disputed_records.py`.

## Lost books excluded the original of a closed duplicate
Nothing numbered the end of the duplicate's exclusion until the next round, and the restored exclusion named no twin, so it covered the whole household. The first start after an upgrade also numbered statuses before the books had the closings.
**Fix.** The node numbers steps whenever a closing arrives, and never before the books have the closings. A restored exclusion names the earlier phones that it looks like, as the first one did.
Restoring nothing for a closed account was rejected, since that would free an excluded household that had replaced its phone.

## An approved recall by hand was withheld by its own proposal
A proposal to close an account counts as a report until its job ends. **Fix.** A recall's job ends as soon as its order is given.

## An order was never sent while the agency lacked its last block
Orders waited until the agency might sign, and that block may never come back. **Fix.** In that state they go by the reports that the books have.
**Cost.** If the missing block is the report of the heir's phone, the balance goes to that heir, as it did before orders were withheld: `old_disk_gives_an_order_whose_heirs_report_is_at_a_kiosk`, which is expected to fail. A cure for both would keep the last record's position in the guard, and was not tried.

## An agency in 1970 dated a kiosk's last list 1970
**Fix.** Only a calendar that is not in doubt limits that date.

## Units in a file's titles and totals
These came from [the fixes to files](misread-rows.md). A village called Pound Hill or Three Miles was a fault in a subtotal, and refused every row in a title. "All figures in usd" and "Amounts in hundreds" were paid with no word.
**Fix.** A code after "in" counts in small letters too, and a unit may come first in its name.
Such a title still gives only a warning, since it may name a fund or a rate.
A cure for the villages was undone. It skipped a total's cell that repeats the row above, and took "for Pound Hill" for a name. A second test showed that "in cents" on every row, and "Amounts in USD for Dollar Accounts", were then paid as shillings. A needless fault costs less.

## Open
A village that is named like a currency or a unit is a fault in a subtotal or a title: the two cases with `village` in their names.

An erased household enrols again at its own kiosk, before that has heard of the erasure. The kiosk says that the first details stay, and its list shows nothing: `erased_phone_that_enrols_at_its_own_kiosk_is_never_seen`. A cure needs a new kind of record in the list, and was not tried.
