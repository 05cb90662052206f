# B13: a saved payment was unsaved again if it lost while the disk was full

**How it showed.** A tester's check of the promises found it (P19). A stall's disk was full when a rival arrived, and her history then said `saved: false` of a payment that was still on that disk.

**Cause.** A payment stayed saved only while it moved the same sum. That is meant for a sum that has grown, and whose blocks may not be durable yet.

**Fix.** It stays saved if the sum falls, too.

**Test.** `a_payment_to_the_owner_stays_saved_if_it_loses…` in `wallet/tests/wallet/history.rs`. It cost nothing.
