# Retired notaries passed for a quorum, and held up a new key

**Found by** an independent test of the fixes to the operator's tools.

## Any three folders were a quorum
The notaries had been replaced, the ledger was lost, and the present notaries were cut off. With a backup and three retired notaries' folders, `replace-ledger` dropped a final payment.

**Cause.** A folder did not say whose it was, so each counted for every roster. Three copies of one folder would have passed too.

**Fix.** A notary records its address in its store, and a folder counts only as that member. A folder may also be an old copy, from before its roster was replaced.
So folders need a quorum of every roster that the agency has appointed since. Only a running quorum can show that a later roster never took over, and not if a later ledger key may have begun with that roster.
The command also refuses if a side's database has recorded a later roster than any that it knows.

**Tests.** `retired_notaries_folders_pass_for_a_quorum`, and `neither_old_copies_of_retired_notaries_folders_nor_three_copies_of_one_folder_are_a_quorum`.

**Cost.** A folder in which only an earlier release has run is still read as a side, but counts towards no quorum until its notary has started once.
Three old copies of the *present* notaries' folders still pass. That is the restore of several notaries at once, which the manual forbids.

## A new key never signed
It waited for good if its notaries were appointed with `--forget-earlier`. If it was built from folders, it waited for rosters that had long been retired.

**Cause.** One note said two things: that a roster had served this key, and that earlier rosters need not be asked. The new database got that note if a quorum was running, though only the second was true, and otherwise got neither.

**Fix.** The new database has a note of its own, of the earliest roster that may serve its key. The ledger asks none before that, and begins with none before that.

**Tests.** `new_key_with_new_notaries_never_signs` and `new_key_from_notaries_folders_waits_for_retired_ones`.

**Cost.** If no quorum was running, the new ledger needs the agency's latest roster. With an older file it signs nothing, and its log says why.
