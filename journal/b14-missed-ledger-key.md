# B14: a wallet that had missed a ledger key kept what that key had voided

**How it showed.** In seed 1935 of the deterministic simulation, a light wallet heard of two new ledger keys at once, and then showed an applied payment as `waiting`.
A directed test showed worse: a payment stayed final by a void checkpoint.

**Cause.** The wallet dropped every void leaf, but judged its payments again only if it had seen a root from the *last* key's first checkpoint on. An earlier key had voided more.

**Fix.** It judges again all that follows the last checkpoint which every key that is new to it lets stand.

**Tests.** `a_wallet_that_misses_a_ledger_key_judges_again_what_that_key_has_voided` in `device/tests/light/ledger_key.rs` failed before, with one key as its control. So did that seed.

**Cost.** None, and no format changed.

## Two more ways, found by a review
| How it showed | Cause |
|---|---|
| A second ledger key went further back than the first, and a payment stayed final by a checkpoint that only the second had voided. | The wallet judged again only if it held a void root. The first key had already taken its roots, and left that payment closed. |
| The agency's next statement left an earlier key out, and what that key had settled stayed final. | The wallet looked only at the keys that were new to it. |

**Fix.** The invariant: no payment stays closed at a checkpoint that the present statement gives to another key than the last statement did. So the wallet goes back to the first key that only one
of the two lists has, and goes by its closed payments as well as by its roots.

**Tests.** `a_later_ledger_key_that_goes_further_back…` and `a_ledger_key_that_the_next_statement_leaves_out…` both failed before. Full nodes had neither fault, since they already compared the two
lists and hold every checkpoint (`a_full_node_goes_back_as_far…`).

**Cost.** None, and no format changed.
