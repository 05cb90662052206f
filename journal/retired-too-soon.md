# A ledger retired the notaries that had its only history

**Found by** the control of `filled_notaries_pass_if_the_only_side_is_empty`, which failed once in eight runs with "a notary lacks entry 5". That run was not kept, so its cause was deduced, and then shown by a directed test.

**How it showed.** The ledger lost its database, and the agency appointed four new notaries before it was refilled. The ledger then stayed `behind` for good, and no longer listed the old notaries, which alone had its last checkpoints.

**Cause.** A change of the roster ended once a quorum of each had stored the number of the last checkpoint. That takes two round trips, and fetching a lost history takes more. Retired notaries are never asked again.

**Fix.** The change ends only when the database has that checkpoint too.

**Cost.** A quorum of the old notaries must run until the database is refilled. [A later fix](fault-after-a-change-of-notaries.md) waits for the newcomers too.

**Test.** `a_ledger_that_has_lost_its_database_fetches_all_from_the_old_notaries_before_it_retires_them`.
