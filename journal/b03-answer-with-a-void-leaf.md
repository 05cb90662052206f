# B3: an owner signed over a block that a neighbour had shown her with a void leaf

**How it showed.** The deterministic simulation found it, with seed 9530686371051 at 7ae947d4. A wiped gateway asked a light neighbour where its chain ends. The answer had the last block under its own signature,
and the leaf before it. The gateway heard of a new ledger key while that answer was on its way. The neighbour then heard of it too, and dropped the block with the void leaf. The gateway signed that number again.

**Cause.** The new key had voided the leaf's checkpoint, so its state root failed the check, and the whole answer was dropped with it.

**Fix.** The invariant: her own signature in an answer proves a block, whatever else the answer has. If a root fails, she checks the signed runs alone (`take_head_proofs`).

**Test.** `an_answer_with_a_void_leaf_still_proves…` in `device/tests/light/ledger_key.rs`, for both roles, and for an answer sent before or after the link restarted.

**Cost.** An answer that has a root is copied once. One whose root fails counts twice against its sender's budget. No format has changed.
