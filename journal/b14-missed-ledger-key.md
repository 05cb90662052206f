# B14: a wallet that had missed a ledger key kept what that key had voided

**How it showed.** In seed 1935 of the deterministic simulation, a light wallet heard of two new ledger keys at once, and then showed an applied payment as `waiting`.
A directed test showed worse: a payment stayed final by a void checkpoint.

**Cause.** The wallet dropped every void leaf, but judged its payments again only if it had seen a root from the *last* key's first checkpoint on. An earlier key had voided more.

**Fix.** It judges again all that follows the last checkpoint which every key that is new to it lets stand.

**Tests.** `a_wallet_that_misses_a_ledger_key_judges_again_what_that_key_has_voided` in `device/tests/light/ledger_key.rs` failed before, with one key as its control. So did that seed.

**Cost.** None, and no format changed.
