# Exports that were wrong or incomplete

## A long history made a cap zero
A cheat's wages came from an account with over 20,000 blocks, which was all that one cap's search could read. A first fix raised the limit to 2 million blocks,
and warned beyond it. A day's trade passes that, so the limit is gone, and so is the warning. All caps share one search, which replays each block
at most once, and stops and resumes between turns. Shown by `a_long_history_makes_the_cap_zero`,
`wages_from_an_account_with_a_long_history_count_towards_the_cap` and `a_history_of_over_two_million_blocks_does_not_lower_the_cap`.

**Cost.** The search's time and memory now grow with the history that it must trace: by calculation about 50 bytes a block, so 6 GB if it needs all of
a month's 121 million. Only the agency's node, an export and an audit run it, and never a phone. An earlier version's export with a cap that was too low fails this audit.

## A true export failed its audit
Compaction dropped a head's signature, in favour of a later block that the export did not include. Compaction now pauses while evidence
is read. Shown by `an_export_fails_if_the_log_is_compacted_meanwhile`.

**Cost.** The log grows uncompacted meanwhile, so an export is broken off after six hours.

## A payment that never arrived was in no file
An export now has `missing-sends.csv`, which the audit checks. It cannot be a file of grants: a receive names only its send's id, and anybody
can invent one. Shown by `a_claim_is_listed_for_as_long_as_its_send_is_missing`.
