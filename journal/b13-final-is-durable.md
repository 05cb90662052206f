# A power cut took back "final"

**Seen.** A page showed a payment as final. After a power cut it was provisional, and a rival that came first made it rejected.

**Cause.** Checkpoints were written without a sync, as relayed data. The page synced only when a verdict changed, and the API never did.

**Fix.** `Device::keep_final` syncs the log if anything has become final since the last sync. The node calls it before it answers any call, and so does
the review of the owner's history.

**Tests.** `a_payment_that_the_page_has_called_final_is_not_rejected_after_a_power_cut`. Neither checker excuses a crash any more: the deterministic
simulation requires at each start of a full node all that was final when its page was last shown, and `kestrel sim` excuses only a lost disk.

**Cost.** Up to one more sync for each checkpoint on a node that is being asked, and none on one that is not.

**A full disk.** A review found that a checkpoint or leaf which could not be written was still reported, and that a crash then took it back.
`keep_final` now says whether it succeeded. If not, the API answers 507 in place of a balance, a final verdict or the page's data. A retry of a
final payment gets 503, since a client takes 507 to mean that nothing was signed. The tests are `a_full_disk_does_not_let_a_power_cut_take_back_final`
and the two cases of B13 in `regressions/disks.py`. The cost is that the page shows only "This phone is full" until there is room or the node restarts.
A light wallet goes on taking leaves while its disk is full, so it soon gets there. We rejected showing such payments as provisional,
because the device does not record which of them it has already shown as final.

## "Saved" was taken back too
A tester cut a light wallet's power 20 s after a 201. At its next start the payment was not saved any more, until another witness came. The `Saved` entry was written with no sync, and a failed write was ignored.

Now a payment becomes saved only once that entry is written, and `flush` syncs it before anybody is told. If the disk is full, the receipt waits in memory until there is room.

**Tests.** `a_saved_payment_stays_saved_through_a_power_cut` and `a_payment_is_called_saved_only_once_a_full_disk_has_room_to_record_that`. The deterministic simulation requires at each start all that the disk has called saved.

**Cost.** One more sync on the payer for each batch of receipts, before the 201. Its time was not measured. That sync adds no page to the wallet log, so until her next block or a clean stop one bad page can take the entry, and she then asks again.
A payer whose disk fills just after she has signed gets 202, though a witness has the payment.
