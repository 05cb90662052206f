# Compensation by repaying a closed account's debts

## The problem
The agency used to follow each loss from hand to hand, and pay whoever held it last, as a grant. The blocks do not say whose bad money a payment spent,
and a loss could move on after it was paid. Each patch added a case ([1](b08-agency-paid-twice.md), [2](b08-paid-loss-that-moves-on.md),
[3](b18-loss-charged-to-the-wrong-cheat.md), [4](b18-forced-send-and-an-old-loss.md)), until tracing took 1,250 lines and still had three faults with no cure.
It also paid a retry's loser, so one stall got 60.00 for a sale of 30.00. Only the agency's wallet log knew what had been paid.

## What was chosen
The agency repays a closed account's own payees, and [debts](debts.md) carry the money on. Nothing is traced, and the chain is the record. The other options were weighed by reading.

| Question | Chosen | Not chosen |
|---|---|---|
| The cap | As before, with its search back to the agency's grants | The highest balance alone needs no search, but a ring then counts one sum for each member. |
| Who is a cheat, for the cap | An account that has a conflict and is still flagged | Any fork. Honest forks are common, and each would lower the cap of everybody downstream. |
| Debts above the limit | Equal totals for each payee, counting earlier runs | In order of sequence number and hash, as the model does. The cheat chooses that order. |
| Where the budget is kept | Nowhere. Spending is read from the chain, and the budget is a term of the run. | A stored budget, which a restore would take back. |
| A person's decision | `--approve SEND`, seen by the audit as a payment above the cap | A signed row with a name and a reason in the export, which could be taken out unnoticed. |

## What it costs
- A person who is away holds up the payees behind her, until the agency closes her account too.
- A lost send that its own branch never covered now counts as a debt. It takes one payee's share of the cap, as a covered send to an accomplice always could.
- No name or reason is recorded with an approval.
- The audit cannot work out an earlier version's losses and forfeits any more. It bounds them by the blocks, and says so.

## Tests that changed
- `crates/agency/tests/payout.rs` and the tracing tests of `losses.rs` are ported to `compensation.rs` and `audit.rs`. Two checks have no successor: that an uncovered
  loser gets nothing, and that a decision does not overpay. The expected failure for a decision that is taken out of an export went with the decisions.
- Three tests of caps in `crates/kestrel/tests/agency.rs` are one, and `fraud.rs` asserts what is due.
- Seven cases of `regressions/ledger.py`, and `retry_after_a_wipe_is_paid_again_by_the_agency`, close the cheat and run `kestrel compensate`. Their faults are the same.

By hand, on real processes: 4dd88e3a paid a loss and a decision, and both of its exports passed this audit. After the upgrade, closing that cheat paid nothing.

## A cascade on real processes
`regressions/ledger.py` sends a bad 100.00 through two shops, in 5,000 payments each. These figures are from a debug build on a loaded machine, and include the control.

| Cause, by `perf` | Cure |
|---|---|
| A wallet worked out all its debts again for each repayment. | One review serves a run of top-ups. The first shop took over four minutes, and then under one. |
| It did so again for each payment that it marked as saved. | Removed. |
| It did so again for each claim, since one payer's payments are claimed one every 16 ms after the first 2,048. That was 90% of the second shop's time. | A wallet with many debts reviews them once in 64 claims, while more are queued. |

The earlier guess, a missing cache of flags, was wrong: flags were not in the profile. A cache would have had to be dropped at each claim anyway.

| Shops | Case | Time | In CI |
|---|---|---|---|
| Full | `compensation_stops_in_a_cascade_of_ten_thousand` | 114 and 115 s, of which 47 are the pacing of claims | Yes |
| Light, from bare keys | `compensation_stops_in_a_cascade_through_light_wallets` | 216 s. A statement lists 32 debts, and the next comes with the next leaf. | No |

## Later corrections
- **An approved repayment counted only for the agency,** so the heir was still asked, and could pay too. Debts now count the agency's repayments for any closed account, and the agency's own correction is gone.
  The model changed in the same way. An heir who taps before that repayment has reached her device still pays it too: the two sends are in different accounts, and both win.
- **A programme knew of an heir only from the `close`.** It now counts its node's own orders, and the ledger's standings, as carried out. An order that lapses only holds a row back, and a person can confirm that.
- **An earlier version's export** must now list exactly the forfeits that the blocks give. A loss that is left out gets a warning and no failure, since that version rightly left out a send that its own branch never covered.

## One payer for an inherited debt
An heir who tapped a debt before the agency's approved repayment had reached her paid it a second time. Two chains cannot exclude each other offline.

| Option | Why not |
|---|---|
| The heir disowns the send in a block, and the agency waits until that is final | A new kind of block, and an heir who never answers blocks the stall. |
| The heir signs a note | A restored wallet forgets it. |
| The agency never pays for an account with another heir | A stall that sold to a thief could not be made good. |
| **The agency gives the heir the money, under a name that the send determines, and the debt is then due from her** | Chosen. If she had paid already, she is refunded. A light heir must tap. One who keeps the money is in arrears, and can be closed. |
