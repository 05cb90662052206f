# B8: a provisional forfeit was paid

**How it showed.** A tester exported while the ledger waited for a gateway. A forced send's late money had arrived and was not final. The agency paid that forfeit,
the late money then lost a double spend, and the cheat's whole cap was paid on top.

**Cause.** `Lattice::forfeited` counts provisional money, and the search for losses took it as it was.

**Fix.** The search counts only what anchored sends have brought (`forfeited_for_good`), which never falls. A forfeit is also left out of the file while a payment
that takes its shortfall to a bearer is provisional.

**Tests.** `a_forfeit_is_exported_only_once_it_and_its_bearers_are_final` in `agency/tests/losses.rs`, and `a_provisional_forfeit_is_paid` in `regressions/ledger.py`.

**Cost.** A forfeit is paid later. The console's total of forfeited money still counts provisional money, so it can be more than its list. An export by an earlier
build that listed a provisional forfeit now fails its audit.
