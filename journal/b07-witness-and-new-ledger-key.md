# A new ledger key made a light witness drop a saved payment

**How it showed.** A payment was saved on a light witness, and its payer lost her disk. The agency named a new ledger key. The payment never reached the ledger.

**Cause.** The key voided the leaf on which the witnessed chain rested. With no base the witness could not put the chain in a query, compaction left it out, and a block that was no longer held was released.

**Fix.** A witnessed block is released only on proof. When its chain loses its base, for whatever reason, its signed runs are set aside (`Holdings::unrooted`). They outlast compaction and restarts,
go to a full node a page at a time, are shown to their payer when she asks for her head, and are held again as soon as a new base comes.

**Tests.** `a_saved_payment_outlives…` in `device/tests/known_faults.rs`, and two more in `device/tests/light/ledger_key.rs`.
`device/tests/witness.rs` now also bounds the receipt of a witness that is denied the payer's sources: it comes within 5 s, and the payment is durable and provable there.

**Cost.** Until they are released, those chains are in memory twice at most, within the 2 MB for witnessing. The log has a new record, `Unrooted`.

**Attacked.** If the new key voided nothing, a wallet kept its owner's leaf of the old key for up to an hour, since its digest had not changed. Others ignore such a leaf, so once she was cut off her payments were
neither saved nor applied. She now asks for it again (`a_wallet_that_may_sign_again_after_a_new_ledger_key…`).
