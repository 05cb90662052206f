# B20: a replacement ledger key that was restored from its phrase linked to nobody

**How it showed.** Found by a tester. The ledger started, no gateway linked, and nothing said why.

**Cause.** `network.json` names only the first ledger key, so gateways admit a later one by the voucher that `replace-ledger` puts in its key file. The phrase does not hold that voucher.

**Fix.** Such a ledger refuses to start, and says how to get a new voucher, with `kestrel enrol` and `kestrel key accept`. It cannot make one itself, since that needs the agency's key or a registrar's.

**Test.** `a_new_ledger_key_that_is_restored_from_its_phrase…` in `crates/kestrel/tests/ledger/equivocation.rs`, which also follows that advice.

**Cost.** None.
