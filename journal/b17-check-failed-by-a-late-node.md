# B17: a clean payment failed its check when the ledger came back

**How it showed.** In a tester's [check of the promises](promise-check-4.md), light wallets called 39 clean payments risky while the ledger was restarting.
A mesh of eight devices on virtual time, under load and with the ledger away for up to 9 s, did so in 13 of 48 runs, each time for under a second. With the fix none of those 13 does.

**Cause.** A node that lacks a payment, or its money, gets 5 s to take it before the check fails. But a payment waited only once. When a better node came into reach after that,
its first answer replaced the one that had passed the check, and failed it at once.

**Fix.** An answer that would fail a check with no warning makes it pending again. A warning still fails it at once, and so does a node that has had its time.

**Test.** `a_better_node_gets_its_time_to_take_a_payment_before_the_check_fails` in `device/tests/light/advice.rs`.

**Cost.** The stall is told to wait for as long as any check can take, where she was told that the payment was risky. Neither lets her hand over the goods.

**Not shown.** The tester's run also had restored ledgers and a new ledger key, and some checks stayed failed for 8 s or more. That run was not repeated, so it may have had another cause as well.
