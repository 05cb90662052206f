# A backup of an old disk could drop a kiosk's second record
**Found by** a review of the changed checks, by reading. A kiosk that has lost its disk can record an account again, with another name or bank account. Books that had only the first record passed for newer than a backup with both.

**Cause.** Version 4 corrected those rows in place, so a backup compared only their accounts and kiosks.

**Fix.** It also compares how many rows each kiosk has for an account. Books that have as many, but other ones, still pass. The kiosk's lists have those records too.

**Test.** `nor_one_that_has_a_kiosks_second_record_of_an_account`.
