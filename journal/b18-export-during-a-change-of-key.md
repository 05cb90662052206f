# B18: an export failed its own check while the node changed ledger keys

**How it showed.** Found by a tester. `kestrel export` from a gateway that had just heard of a new ledger key ended with "FAILED: neither its owner's signature nor a checkpoint proves block…",
which reads like a forgery.

**Cause.** The evidence left out the voided checkpoints, and still had the blocks that only they proved. Those are kept or dropped only once the new key's repeats count.

**Fix.** Until then all four exports answer 503, and the command waits, as it does for a node that has not caught up.

**Test.** `a_gateway_that_is_changing_ledger_keys_has_an_export_wait` in `crates/kestrel/tests/ledger/equivocation.rs`.

**Cost.** Such a node exports nothing until it has the new key's checkpoints. The command gives up after a minute, and says why.
