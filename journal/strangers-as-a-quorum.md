# New, empty notaries passed for a quorum

**Found by** [an independent test of the fixes](finds-beside-the-fixes.md).

**How it showed.** The ledger and both copies of the roster were lost. The agency appointed four new notaries, and `replace-ledger` went on from a backup. A final payment, which the old notaries had, was gone.

**Cause.** A roster names the earlier ones only if their files are there when it is signed. The command took any quorum's silence for proof that nothing more had been released.

**Fix.** Notaries count only if they have taken over for this ledger, or a side's database records their roster or was made for it. Those that know the ledger and have yet to take over count if no side records any roster.
Otherwise the command refuses. The operator can appoint the old notaries again, give their folders, or give `--ignore-notaries`.

**Cost.** `--ignore-notaries` is now needed if the ledger has never run with its notaries, or if all have lost their disks and only gateways' folders are given. Both look like the wrong roster.

**Tests.** `new_notaries_are_no_quorum_after_the_rosters_files_are_lost…`, with a backup and with a gateway's folder, and `empty_new_notaries_pass_for_a_quorum`.
Three tests that wipe the notaries in order to drop a payment now give that flag.
