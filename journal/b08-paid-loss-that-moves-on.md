# B8: what was paid for a loss did not stay with that loss

## The invariant
1. Without a person's decision, no loss is made good twice, in any order of files and grants. Put without the node's own accounting: no group of
   accounts is paid more than the bad or missing money that entered the group.
2. A row is refused as paid only if its payee has been paid, or somebody whose money reached her.
3. A signed decision is reduced only by what its own victim has had.

## How it showed
A tester found each of these on real processes, in plain use.

| Seen | Cause | Now |
|---|---|---|
| A victim was paid 100.00 and spent the bad money at a stall. When the cheat got a new victim, the stall was paid that loss again, and the new victim was refused as "paid already". | A moved loss showed only in one sum for each cheat. Any unpaid loss made room in it, and the first row took that. | The stall is refused, and the new victim is paid. |
| A grant that named a forced send went to the wholesaler at whom its payee had spent it. The export paid her again. | A send's id was accepted with any address, and counted only with its payee's. | `not-payee`. With her own send as the reference it is paid, and counted. |
| The same grant went to the send's payee, who had lost one cent. The wholesaler's decision was then refused for good. | Nothing asked what the payee had kept, and a grant to one account was taken off another's decision. | `passed-on`. If the grant was paid before the node knew, the decision is paid. |
| A grant for a missing send was paid after the send had come and moved all its money. | Only a send that had fallen short was looked at. | `not-short`. |
| Of a forced 120.00, 20.00 came and 100.00 was granted. Its payee ended with 100.00 or 20.00, by the order. | A grant counted against the explained part first, and was refused if there was such a part. | It counts against the unexplained part first, and is refused (`in-export`) only above that. |

## Fix
The sum for each cheat is gone, and so is the separate walk for grants. One rule serves compensation and grants, cheats, forfeits and money that is still
missing: what an account has been paid above what it now bears moves along the payments by which it passed the loss on (`crates/agency/src/trail.rs`).
A grant for a send that the node holds is signed only for what its payee bears for good, nothing explains, and nobody can have been paid for.
A missing send and a forced send that awaits it are one loss, so only one of the two grants is signed. The random test found that this must hold along a chain of forced sends too (seed 444).
Where the blocks leave that open, the row is refused, and the refusal names the way to decide. No key and no export has changed.

## Tests
In `crates/agency/tests/payout.rs`, from `a_new_victim_is_paid…` on. The last, `in_any_order_no_loss_is_paid_twice…`, draws double spends, onward payments, late claims,
forced sends, late money, old and new files, and right and wrong grants, and checks the three rules against its own list of the payments. Its caps are never reached, and a missing send that it has made good never comes.
`a_grant_for_a_send_that_has_moved_its_money_is_refused` in `crates/kestrel/tests/agency.rs` goes through the console.

## Cost
- A forfeit that has moved on since it was paid is now reported as `over-loss`, and not `over-cap`. There are four new codes.
- Some true losses need a person: a grant for a forced send whose payer has been paid for bad money that it may have spent, and a further loss to the same cheat of somebody
  whom a decision has paid for a loss that had moved. A forfeit has no signed decision, so there a person pays a grant with another reference, which is not counted.
- The node does not know a missing send's amount. So if a forced send has spent part of it, the rest needs a grant with another reference.
- A payment whose loss turns out to have another cause counts under that cause. It still uses up the cap that it was paid from.
- A grant that an earlier build paid to somebody other than the send's payee is not counted.

## Two faults in that fix
A tester found both on real processes. The build before it had neither.

**Paid losses that swapped their causes were paid again.** A stall held two cheats' money and was paid for both, and so was a wholesaler for one of them.
Late money then changed which loss each of her payments was charged to. The wholesaler's payment now counted under the other cause, so the stall's surplus there found
no unpaid loss and was dropped, and her next payee was paid: 400.00 for 320.00. Now what finds no unpaid loss counts under the same account's other causes, and the trace is repeated.
As much as decisions have paid for that cause is exempt, since they pay a moved loss again on purpose. The old sum for each cheat was not brought back: any new victim makes room in it.
The test is `paid_losses_that_swap_their_causes…`. The random test had missed it, since its residents never claim what the agency pays. In `nor_is_a_loss_paid_twice_if_residents_spend…` they do.
The cost is a further trace for each change of cause that displaces another payment. It stops after 16, and a surplus that has found no loss by then is not counted.

**The trace was quadratic.** It listed all of a holder's transfers again for each payee. With 25,000 payees of a paid loss the agency's node answered nothing for 119 s.
Now one walk serves them all, and drops each transfer that is used up or leads to no unpaid loss. The test is `a_paid_loss_that_has_gone_to_many_payees…`. It cost nothing.

## A cheat's forced send
The same tester found that one loss was granted at every hand if the payer of the forced send had ever spent a cent twice: 240.00 for 120.00. Earlier builds did that too.
A cheat's forced send is charged to the bad money that he holds, and the rest of its shortfall had no trail, so `passed-on` and `over-loss` never applied.
Now that rest is an unexplained cause too. A payment is charged to it only after all its payer's other losses, so no export changes. The sends that a cheat awaits count like anybody's.
The tests are `a_cheats_forced_send_is_not_granted…` and `a_cheats_missing_money…`. The cost is that such a grant can now be refused, as it is for an honest payer's send.

## What remains
A grant for a send that is still missing is paid on a person's word, since the node knows neither its amount nor whether it will come. If it comes afterwards, its payee has both.
When the agency pays, that run and one in which the send never comes have the same blocks, and the rule has no way to take a payment back.
`a_missing_send_that_comes_after_its_grant_is_not_had_twice` is expected to fail.
