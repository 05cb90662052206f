# B16: hundreds of rejected payments become final slowly on a light wallet

**How it showed.** A tester merged two valleys of about 2,700 blocks each, with one cheat, on real processes (P11). The ledger had nothing provisional after 40 s. Two light wallets still had hundreds of `unfunded` payments that were not final,
and settled one or two a second, for some 40 KB each. Six of ten runs took over 300 s, at 7ae947d as well as later, on a loaded machine. After a new ledger key, or an old or empty disk, such a wallet tells no balance meanwhile. No answer was wrong.

**Cause.** Her leaf shows at most 256 items of each list, and in the test 512 rejected payments are final within a second. She asks for a proof of each of the others, 8 or 16 in a query.
The reports are then up to 45 KB or more, and each settles about one payment. By reading, such a proof has every block from the send to its payer's leaf (`add_settled` in the proof builder),
and a report takes no further proof once it has 32 KB (`ENOUGH_BYTES` in `light/src/server/subscription.rs`). The next report brings nearly the same blocks again, so the bytes grow with the square of the count.
That was traced in the test, and not in the tester's runs, whose rate and report size it matches.

**Fix.** The payer's leaf already names an unfunded send. So a proof for a wallet that holds the send leaves out the blocks up to that leaf. This does not help a send that has lost to a rival.

**Test.** `hundreds_of_rejected_payments_are_final_within_300_s_of_a_merge` in `device/tests/light/losses.rs`. Before the fix, over 300 of its 1,400 were not final after 300 s, on a link of 100 KB/s. Now all are.
