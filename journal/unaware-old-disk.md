# An old disk that knew no better denied a payment

**Found by** a review of the deterministic simulation, whose check excused it.

**How it showed.** A light wallet restarted on an old disk, and met only phones or a cut-off kiosk that knew no more. It answered 404 for a final payment that its owner had claimed.

**Cause.** It withheld denials only once something had shown the disk to be old.

**Fix.** Every start may be from an old disk. Until a gateway has named the owner's last block, and the wallet holds that, only a gateway denies a payment. A new key needs no such answer.
The device's own rule for disks that are known to be old is deleted, and so is the simulation's excuse.

**Cost.** In a cut-off village, a phone that has restarted answers 503 for an unknown id until the road opens. Beside a kiosk that answer takes 4 s. A payment that arrives is shown at once, as before.

**What remains.** A full node's 404 means only that it does not hold the block. On an old disk whose guard has gone back too, that can be a payment that it once showed.

**Test.** `an_old_disk_denies_no_payment_until_it_has_heard_the_ledger`, and the simulation's look-ups.
