# Refilling a ledger, or a notary

Independent tests of the operator's tools found each of these.

## An empty ledger denied final payments
With its notaries cut off, a ledger on an empty database answered 404 for a final payment, and exported checkpoint 0. It counted as caught up 6 s after its start, whoever had answered.

**Fix.** Until a quorum has been heard, every database counts as restored. **Tests.** `empty_ledger_denies_final_payments_while_its_notaries_are_cut_off`, and `a_database_may_have_gone_back_in_time_until_a_quorum_has_been_heard`.
**Cost.** A ledger that restarts while two notaries are away answers 503 except about final payments, and sends no heartbeat. Phones then trade as if cut off.

## An empty database refused a later key
After `replace-ledger`, a database from `create-ledger` was refused, since `network.json` names only the first key.

**Fix.** A ledger with an empty database and another key asks the notaries for the agency's handover. Beside a mirror it takes the mirror's. **Tests.** `empty_database_is_not_refilled_after_a_new_key` and `empty_database_beside_a_later_keys_mirror_is_refused`. It costs nothing.

## A database that was made anew under a running ledger could not be read
After a new key, a database in PostgreSQL was lost, and `create-ledger` made another while the ledger still ran. The ledger refilled it and signed, but backups failed, and the next start refused the key.
The handover was written only at a start.

**Fix.** It is also written with entry 1, if the database has none. **Test.** `database_that_is_made_anew_under_a_later_key_cannot_be_read`. It costs one statement in a database's life.

## The manual said to restore a backup from before the new key
The restore succeeds, and the ledger then refuses its own key, or if it is still running calls the database corrupt. Nothing is lost, but nothing becomes final.
Such a backup may have numbers that the new key has used again, so the refusal stays. The manual and the error at a start now say to use an empty database, which the notaries fill.

## A gateway came first, and the signatures were lost
A restored ledger got its settled blocks back from a gateway, which has no signatures for them. After 5 s it wrote those to its database too. If the notaries came sooner, their entries filled only the database. An owner on an empty disk waited for her last signature for good.

**Fix.** The ledger adopts nothing from a gateway until a quorum of notaries has answered. When an owner asks for a signature that the log lacks, the ledger also looks in the entry that anchored the block. **Test.** `restored_ledger_that_hears_a_gateway_first_strands_a_wiped_owner`.
**Cost.** One look-up a second at most. An aggregate may be in an earlier entry, and the search gives up after 200,000 blocks.

## One rotten entry stopped a notary's refill
A notary is refilled from the database, newest first, and got nothing from a damaged entry on.

**Fix.** The ledger fetches that entry from another notary. **Test.** `a_notary_is_refilled_from_the_others_past_an_entry_that_has_rotted_in_the_database`. The database's copy stays damaged until a restore.
