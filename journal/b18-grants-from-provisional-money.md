# B18: grants were paid from a cheat's provisional money

**How it showed.** Found by a tester. While the ledger was down, a cheat paid the agency money that he had spent elsewhere. `kestrel grants` counted it, and said "Paid".
The grant ended `unfunded`. The command then refused that row "because the agency's key has signed on two machines", which was false.

**Cause.** A run was checked against the agency's provisional balance, and an unfunded grant had the text of one that had lost.

**Fix.** The run, and each batch as it is signed, must be covered without the money from sends that are not final. A grant that is unfunded all the same, as one from an earlier
build can be, has the fault `unfunded`, which says what to do.

**Tests.** `grants_are_not_paid_from_provisional_money` in `crates/kestrel/tests/agency.rs`, and `the_sure_reserve_has_mints…` in `crates/agency/tests/losses.rs`.

**Cost.** The agency must mint, or wait for the ledger, before it grants money that it has just received. The dry run's `reserve` can be lower than the console's.
Each batch reads the agency's unanchored blocks.
