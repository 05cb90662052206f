# Trying to break refunds, erasure, the notice, paying ahead and roll-ups

An independent test used the release builds of 9e398c5f, 5a034fe3 and f1b67246 as a user would, on real processes. The tester also read the code, to choose what to try.
No money was lost, and nobody was paid twice. It found nine wrong answers or leftovers, and one delay.

## Found
| What | Case | On f1b67246 |
|---|---|---|
| What the ledger forwards from a closed account was a sale, and could be refunded | `inheritance_is_refunded_as_a_sale` | Fixed |
| A repaid refund counted in the customer's takings | `repaid_refund_counts_in_the_customers_takings` | Fixed |
| One payer's wrong date made overflowed takings look complete | `one_wrong_clock_hides_that_takings_are_incomplete` | Fixed |
| Sales under a reset clock were in no day's takings | `sales_after_a_flat_battery_are_in_no_days_takings` | Fixed |
| An erasure turned a paid row into `not-paid` | `report_calls_an_erased_households_grant_unpaid` | Fixed |
| A later round stored an erased reference again | `later_round_stores_an_erased_households_reference` | Fixed |
| A kiosk kept its hash of an erased ID number | `kiosk_names_the_erased_account_of_an_id_number` | Fixed |
| An earlier proposal took back the notice's last day | `earlier_proposal_takes_back_the_last_day` | Fixed |
| A restored, full history forgot its latest sales first, and called its takings complete | `restored_history_forgets_its_latest_sales` | Fails |
| Hundreds of rows paid ahead to one account hid its later grants | `hundreds_of_rows_paid_ahead_hide_a_later_grant` | Fails |

The first forms of the last two cases passed. One asked before the wallet had forgotten anything. The other had one later grant, which is hidden only some of the time.

## Held
| Area | Tried |
|---|---|
| Refunds | Eight calls at once. Empty disks at both ends. A refund of a refund. Refunds on both sides of an equivocation, and then a new ledger key. Eighteen random runs of two phones with one key, with cuts and wipes: the customer ended with the right cents in each. |
| Erasure | With staff, corrections, declined files and a paid cash-out. Lost books with an old list. A kiosk on an old disk. Heirs, reported phones, duplicates and six spellings. The node's log and a later backup had nothing. |
| Lists and kiosks | 208 enrolments and nine erasures in two runs, while the kiosk, the agency and the ledger were killed in turn. A kiosk whose clock was 27 years behind, or 200 days ahead. |
| The notice | Approval by its author, a swapped body, a repeated approval, control characters and bad fields. A wrong clock at the stall or the ledger. |
| Paying ahead | Two closings in a row, with wipes and changes of role. Seventy rows to one account. The agency's clock 45 days ahead, or 400 behind. |
| Roll-ups | A node was cut off with 8,192 checkpoints missing, and killed. Its balances equalled the gateway's, as did those of a node behind it. It refused exports and dumps, and traded by boat. Once linked again, its audit passed and three dumps were equal. |

## Seen, with no case
- A new ledger key can void a final sale whose refund stands. The stall is then short of the price, and the customer has an optional debt of it.
- A node with missing checkpoints refuses to write a boat file across them as "busy with a large merge", although no merge is running.
- After lost books, an erased record and its duplicate from the same second are ordered by address. The duplicate may then need no decision. The programme that had paid still held it back.
- If the agency's clock is past a due day, its statement calls those grants `uncollected`, and not `not-due`.

## Not tried
The pages in a browser, full disks, PINs, and load. Refunds to a wallet of an earlier release. Roll-ups with forks or a new ledger key. Paying ahead with staff, or across a fork of the agency's chain.
What a relay can read was checked only by searching the ledger's folder for names.
