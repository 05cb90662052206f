# B18: a forced send was charged to an unrelated loss

**How it showed.** Found by a tester. A shopper lost 100.00 to a cheat. She then spent an honest 70.00 at a stall, its source was late, and the agency forced her send.
The export gave her 30.00 and the stall 70.00, both under the cheat. When the source came, her row was refused as above the cap, and the forfeit as paid already.

**Cause.** The replay explained every unfunded send by its payer's losses. But the lien gives late money to that send first, so the explanation could still change.

**Fix.** A send that is anchored after a receive that is not final is charged to nobody. As much of its payer's losses as it may have spent stays in her `lost`,
and is left out of her `cents`. Its shortfall moves on as an unlisted cause, so a payment that its payee makes from it is not charged to that payee's own losses.
The search now also starts at payers who may still forfeit.

Charging the send to the missing money was rejected. A receive does not name an amount, so a run in which 70.00 is missing and one in which 20.00 is look the same,
and in the second the shopper would be paid for 50.00 that she has spent.

**Tests.** `a_forced_send_is_not_charged_to_an_earlier_loss…` and the four after it, in `crates/agency/tests/payout.rs`.

**Cost.** That part of a loss is paid only once the missing money is final. If it never comes, a person must decide, as for any missing send.
An earlier build's export with such a send is [audited by that build's method](b18-earlier-exports.md).

**What remains.** A proven cheat's forced send is still charged to the bad money that he held, or an invented source would keep his payees from being compensated.
If his source was real, and comes, the payee has been paid under the other cheat's cap, and is not paid again from the forfeit.
