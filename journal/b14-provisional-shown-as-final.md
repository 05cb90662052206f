# A light wallet showed provisional money as final

**How it showed.** After a new ledger key the page listed no payments, and called the whole balance final. After a restore, a claimed payment whose proof had no room was counted as final and as lost.

**Cause.** The new key starts the owner afresh with an empty history, and the store lists each payment only once. And the balance is read from the evidence, while its provisional part was summed from the entries.

**Fix.** The new owner takes over the history. Whatever provisional money the evidence gives beyond the entries is counted as provisional, and not as lost (`View::unlisted_provisional`).

**Tests.** `the_page_keeps_its_history…` in `device/tests/light/ledger_key.rs`, and `has_no_room` in `device/tests/light_beliefs.rs`.

**Cost.** Each look at the page walks the owner's unanchored blocks once more. No format has changed.

**Attacked.** The repair of a damaged log kept later leaves and dropped the record of their root. A new ledger key then reopened nothing, and a payment stayed final on a void checkpoint. The wallet now also goes
by the roots of the leaves that it holds, and a compacted log has the root before the entries that rest on it (`a_new_ledger_key_takes_back_finality…`).
