# B18: a forfeit that was all set aside was in no file

**How it showed.** Found by a tester. The audit counted the forfeited money, but `forfeits.csv` had no row for it while its bearer had a forced send of her own.

**Cause.** A row with no bearer pays the payee, so such a forfeit was treated as not final, and left out.

**Fix.** It is listed with those who last held it as bearers, each with a `lost` of 0. Such a row pays nothing.

**Test.** `a_forfeit_that_is_all_set_aside_is_listed_and_pays_nothing` in `crates/agency/tests/payout.rs`.

**Cost.** An earlier build's paying node reports that row as a fault.
