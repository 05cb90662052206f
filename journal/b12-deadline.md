# B12: the deadline rejected honest payments

**How it showed.** A funded payment whose money took over 14 days to reach the ledger was rejected for good, and the money was forfeited when it came. A ledger that was paused
for longer than a deadline forced such sends as soon as it woke.

**Cause.** A time-out was taken for proof that the money did not exist. And the whole gap between two looks was added to each wait, whatever the ledger had done in it.

**Fix.** `--deadline` is off by default, so only the agency's word forces the send of an account that has not cheated. A proven cheat's hour stays. A look adds at most three
intervals, and nothing while the disk is full or the ledger is listening for gateways.

**Tests.** `ledger/tests/deadline.rs` and `kestrel/tests/ledger_faults.rs`. The deterministic simulation no longer moves the ledger's clock on. It requires that leaps of that
clock do not count, and that with the default no send is forced but a cheat's or one that the agency names. The agency names a send only once no honest disk has its money.

**Cost.** A send whose money was invented, and its payer's later blocks, stay provisional until the agency forces it. `deadline_seconds` in `GET /v1/settlement` can be null.
