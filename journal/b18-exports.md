# Exports that were wrong or incomplete

## A long history made a cap zero
A cheat's wages came from an account with over 20,000 blocks, which was all that one cap's search could read. All caps now share one
search, so each block is replayed once, with 2 million steps beyond each cheat's own 20,000. It stops and resumes between turns.
Shown by `a_long_history_makes_the_cap_zero` and `wages_from_an_account_with_a_long_history_count_towards_the_cap`.

**Cost.** By calculation a search can now take about 100 MB. A past that is longer still lowers the cap, and the
loss then needs a decision. At first nobody was told. Now the export, the audit and the console name that cheat
(`a_cheat_whose_cap_may_be_too_low_for_want_of_steps_is_listed`). An earlier version's export with such a cap fails this audit.

## A true export failed its audit
Compaction dropped a head's signature, in favour of a later block that the export did not include. Compaction now pauses while evidence
is read. Shown by `an_export_fails_if_the_log_is_compacted_meanwhile`.

**Cost.** The log grows uncompacted meanwhile, so an export is broken off after six hours.

## A payment that never arrived was in no file
An export now has `missing-sends.csv`, which the audit checks. It cannot be a file of grants: a receive names only its send's id, and anybody
can invent one. Shown by `a_claim_is_listed_for_as_long_as_its_send_is_missing`.
