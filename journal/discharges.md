# Debts no longer depend on price

**Found by** independent tests of the core and of light wallets, and a review of the known issues. **The cause:** a winner with a loser's payee and amount cancelled it.
[The first fixes](sends-at-one-price.md) kept that, and the next test broke them. [docs/debts.md](../docs/debts.md#retries) has the design that replaces it.

| How it showed | Fix | Test in `device/tests/debts.rs` |
|---|---|---|
| Two purchases at one price were paid once, and a passing test answered for the payer. | A loser is owed until a repayment or a discharge names it. Order tags tell the wallet which to sign. | `a_retry_is_paid_once…`, `an_order_that_has_lost_twice…`; `batches.rs` no longer answers |
| A truthful "Yes, two purchases" paid three times. | The same. With no tag, the question says how many payments have gone through. | `many_losers_at_one_price…`, `with_no_tag…` |
| A stall's lost folder freed her limit of an unpaid sale. | The blocks now show that loss. | `two_sales_at_one_price…` |
| A sale in eight parts counted as one part against the limit. | Each part counts. | `every_falsely_discharged_part…` |
| A light payer called a loser repaid though its retry had bounced. | It stands as the retry that the discharge names. | `a_loser_is_owed_as_far_as_its_retry_has_bounced` |
| Beyond 32, retried payments stayed losses on a light stall. A light payee was owed a retried payment. | A statement lists the earlier claims that are made good, and is worked out again when a debtor's chain grows. | `many_losers_at_one_price…` |
| With that fixed, a light stall saw her loss end while its payer was still flagged. | A statement counts only a final discharge, and the ledger reviews standings at each checkpoint. | `a_light_stall_counts_a_discharge…` |
| A debt that its payee never relied on kept its `owed` after a forfeit's payout (only read). | The page reads it afresh. | None |
| After a start, a stored statement outlived an empty one (only read). | The first query names a digest that matches none. | None |
| After a lost disk, a request that was paid in part could be paid in full. | The wallet asks each neighbour for the tags of its latest forgotten sends. | `a_request_that_was_paid_in_part…` |

## Options
| Identity | Assessment |
|---|---|
| Eight random bytes in each send | Exact, but adds about 20 minutes to a merge. |
| Four bits in each send | About 75 s on 3 million sends, and wrong one time in 16. |
| Hidden in the signature's nonce | Free, but runs and aggregates drop signatures. |
| A note for every payment | A note goes to the payee, by a flood if she is out of range. Most orders have none. |
| **A tag that the witness keeps, and that the payer searches for** | Chosen. Only the payer reads it, so a MAC replaces the signature. |

A new kind of block for the discharge would have changed the coder, the archive, the ledger's tables and every reader of dumps. A send to oneself with a purpose changes none.
A discharge names only a winner. Of two losers for one order, one is repaid, and the other is discharged for that repayment. So there are no chains or cycles.

The ledger was to sign the old pairs at the upgrade. That would have kept all the matching code. Each wallet discharges its own instead.

## The model
`fuzz.py FIRST SEEDS restores` has two prices, two payees and a lost disk in every fifth step. It knows each send's order. With all tags kept it judges each order by itself, and nobody is asked.
With 70% or none it judges each payee and amount, and a truthful owner answers. It also no longer closes an account to a closed heir, which had failed some seeds.

| Run | Result |
|---|---|
| 1,500 such seeds from 1000: 35,378 orders, 19,002 lost disks, 4,214 discharges | Nobody paid twice, and nobody unpaid by a solvent payer. |
| 500 hostile seeds from 1000 | One fails, 1087. An account is closed before it has discharged a retry, so its payee stays excused from a short send of her own. |
| Planted `by-price` and `every-loser`, 60 seeds each | 50 and 54 fail. A directed case catches `one-for-all`. |

## The deterministic simulation
Its checks now go by the orders that clients made, and an old phone brings a second purchase as often as a retry. 2,100 fresh plain seeds passed, from 77100000 and 77200000.
Of 1,500 with the agency, from 2305843009377100000 and 2305843009377200000, five failed:

| Seed ends in | Cause |
|---|---|
| 100444, 100674, 200456 | The check's bound left out that accounts which end at one heir share its money. It now counts that. |
| 100578 | The excuse for a light heir is gone, and her simulated owner did not tap, since her wallet had not heard of the flag. She now goes by the ledger's. |
| 100486 | The agency's node hangs up on an honest peer, ten seconds after a new ledger key. That was not traced. |

## Costs
- A payment sends one more message of about 30 bytes to its witness, who appends it to a file without a sync. Merges and uplinks carry nothing more.
- A retried loser costs two blocks. A doubtful one costs up to three floods of the whole mesh and five of its neighbourhood, at 8 bytes a send, after each start.
- An honest retry is shown to its payee as owed, and flags its payer, until the payer's wallet has heard of the loser and its discharge is final. The same holds for earlier retries after the upgrade.
- An earlier export took a loser that looks retried for paid, and must still pass the audit. So while a network has no discharge, the audit also passes a new export that was doctored in just that way.
- Earlier builds cannot read the new message or the new purpose.

## What remains
- A cheat can sign a false discharge, or answer "No" before the tags come back. Proving that needs the stall to publish both notes, and an honest payer's wrong answer would look the same.
  The stall counts such a loss only while her note book has both payments. Her own wallet now also flags the payer for that long (`two_sales_at_one_price…`).
  A proof for others must go by [number](spare-payments.md): more signed requests at one price than paid orders. A note's signature covers its words, so those would be published too. It was not built.
- A closed account's losers that may have been retried stay owed, count against their payees' limits, and are paid only by the agency's approval. An heir could be let discharge them.
- Payee and amount still decide when to *ask*: the 409, and whether a loser needs its tag. They settle nothing.
