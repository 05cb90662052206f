# The agency paid a grant or a loss twice

## The invariants
1. One programme pays an account once for each reference, and one name mints once.
2. A victim is paid no more than she has lost, over all cheats and forfeits.
3. Without a signed decision, no more is paid for one cheat than his cap, or than was lost to him. [A later entry](b08-paid-loss-that-moves-on.md) holds each loss to that, and not only their sum.

## How it showed, and why
| Seen | Cause | Fix |
|---|---|---|
| After a lost disk, a loss of 100.00 was paid 200.00, a corrected grant was paid again, and so was a cap. | A row was doubtful only if an unexplained payment had the same payee *and* amount. | Any unexplained payment to the payee makes a row doubtful, and any at all makes a capped row doubtful. Mints likewise. |
| `losses.csv` and `decisions.csv` at once were both paid in full. | The difference was worked out in one turn, and signed in a later one. | Each batch is decided again in the turn that signs it. A lock would have missed payments that a peer brings back during a run. |
| A late claim moved a paid loss to another cheat, and it was paid again. The shopper had been paid for the unclaimed send as well. | An unclaimed send used up none of its payer's losses, and sums were kept for one cheat at a time. | An unclaimed send keeps its part, which is payable to nobody until it is claimed or a person decides. `payout.rs` holds each victim and each cause to its total. |
| An edited decision, or any file with `double_spender` and no `cap`, was paid without a limit. | Only the audit checked signatures. | The paying node checks each such row. |
| "Food 11 1" counted as paid after "Food 1 11". | All spaces were dropped from a name. | A space between two digits counts. Keys of the old form are still looked up first. |

## Tests
Four cases of `regressions/ledger.py`; `crates/agency/tests/payout.rs`; and in `crates/kestrel/tests/agency.rs`,
`a_lost_disk_lets_no_cap_be_paid_again_and_no_name_mint_again` and `programmes_with_different_dates_each_pay`.

## What it cost
- After the agency loses its folder, every later row for an account that it had paid, and every capped row, needs
  `--even-if-doubtful`, for good. The blocks do not say what a payment was for, so only a person or a backup can.
- A test network's forged grants are in no wallet log either. `kestrel forge` now writes `forged_blocks` in `network.json`, so that they do not count.
- Each row is checked twice, and a file of losses waits for one search of the node's own lattice.
- `cents` in `losses.csv` differs where a victim has an unclaimed send, so an earlier version's export of that kind fails this audit.
- Two names that an earlier version took for one are still one for the accounts that it paid. An earlier version does not
  know the new keys, so the agency's node must not be downgraded.
- A victim who is paid, and only then turns out to have spent the bad money in a valley that was cut off, keeps the payment.
  No export can show a send that has not arrived. Her payee then needs a decision.

## What was tried against the fix
**Found: an old file paid the wrong person.** Each total was the higher of the file's and the node's. So a file that was exported before a
valley was heard from paid a victim whom the node knew to have spent the money, and her payee was then refused. Forfeits did the same.
Such a row is now the fault `moved`. Shown by the two `an_old_file_...` tests in `crates/agency/tests/payout.rs`. It costs a second export, or
a short wait if the agency's node lags behind the one that exported.

**No cure:** the victim who is paid before the valley is heard from. Take any moment at which the agency pays. In one run she signs nothing more
before she claims the compensation, and she should be paid. In the other her next block, which has not arrived, spends the bad money. The agency holds the same blocks in both.
Waiting for a sign of life does not tell them apart. With a claim of one cent as that sign, the block after the claim can still be the one that spends, since a
block does not say which checkpoints its signer knew (`a_victim_who_has_claimed_a_cent_since_the_loss_can_still_pass_it_on`). It would only cost every victim a round trip.
A payment that can be claimed only at one place in her chain would do, but the rule has no such payment. The agency still pays the loss once, and her payee needs a decision.
`a_victim_who_has_spent_the_money_in_a_cut_off_valley_is_not_compensated` is expected to fail.

**Held,** on real processes, for a mint, grants, losses and decisions: an old folder; an old wallet log beside a new block log; an old or empty folder
while the ledger waits for gateways; an old folder while the ledger is down; and a folder, an export and a decision from the earlier version.
`forged_blocks` does not hide the first block after the forged ones, and `create-network` never writes it.
