# `replace-ledger` dropped what only notaries held

**Found by** an independent test of the operator's tools. With all four notaries as sides, a final payment was displaced, and no conflict was listed.
With a backup as the only side, later checkpoints were dropped without a word, and a notary that the new ledger had linked to no longer gave them back.

**Cause.** The command read only what it was given. The ledger releases a checkpoint before it tells the notaries, so they have the last one only as a vote, which was not read.
A notary discarded its record when it heard of a new key.

**Fix.** The command reads a quorum, over links under the agency's key or from folders. It repeats the highest vote beyond their tip, as a ledger would.
A vote lacks its checkpoint's signature, so its entry cannot be checked, and it counts only if two notaries report the same. If only one does, all must be heard, which shows that it was not chosen.
A notary files its last record with the old key's entries, and `--trust-replaced-key` reads that.

A thief of the old key can write to the notaries, so neither keeping nor dropping what only they hold is always safe. The command refuses until the operator says which.
The new database also inherits the roster's serial number, so that its backup is restored without naming gateways, and how long each send has waited.

**Tests.** `notaries_as_sides_drop_a_released_checkpoint`, `missed_notary_gives_nothing_once_the_new_ledger_has_linked`, and `a_new_ledger_key_needs_a_quorum_of_notaries_and_the_operators_word_on_what_only_they_hold`.

**Cost.** The command waits 15 s for a notary that does not answer. If the notaries are ahead of every side, it fetches their whole history, which was not measured at scale.
