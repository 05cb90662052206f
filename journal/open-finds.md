# Further finds at a973a480

Three independent tests ran the unchanged release build of a973a480 as separate processes, and made 26 finds.
Each has a test in CI, with a control. Causes were read in the code. Each cure has its own entry, and [the known issues](../docs/known-issues.md) have what is open.
Paths are under `crates/`, at that commit. "Repeated" is the result of one more run of that build, on a busy machine.

## The core and light wallets
Found by an independent test of the core. Each case showed in 3 of 3 runs (the full stall of find 1 in 2 of 2).
The cases are in `regressions/stall_answers.py`.

| | Seen | Cause, as read | Case | Repeated |
|---|---|---|---|---|
| 1 | A sale of 90.00 loses. After a lost disk the stall's `lost` is 0, and another 90.00 is "Hand it over" under a limit of 100.00. P49, P225. | `wallet/src/history/observe.rs` sets `relied_on` only from a receive or the lost log's `Batched` entry. The full stall's variant was not traced. | `lost_disk_frees_the_limit_of_a_batched_sale_that_has_lost`, `lost_disk_frees_a_full_stalls_limit_with_no_batch` | yes |
| 2 | A light stall behind a slow relay restarts in mid-check. "Wait" becomes "Hand it over" for 14 s, on finally spent money. P15, P53, P75. | `Checks::pending` (`light/src/wallet/checks.rs`) is only in memory. Neither a start nor a route's return begins a check. | `restart_in_mid_check_accepts_spent_money` | yes |
| 3 | A cut-off kiosk makes an honest payment Risky, though it is final in town. P45, P132. | `light/src/server/unrooted.rs` calls a send a replay if a leaf has passed it, though it only lacks the blocks between. Durable warnings would make this false one durable too. | `kiosk_warns_of_an_honest_travellers_earlier_payment` | yes |
| 4 | A light payer calls a loser repaid, though its retry moved nothing. P52, P113. | `light/src/wallet/debts/sums.rs` allows for bounced repayments, but not for a bounced retry. | `light_payer_calls_a_loser_repaid_though_its_retry_bounced` | yes |
| 5 | A kiosk tells 4.00 for an account that has had 5.00, 8.01 and 7.01. P34. | `phone/src/calls/account.rs` counts a receive that lacks its send as 0, and does not say so. | `full_node_tells_a_balance_that_the_account_never_had` | yes |
| 6 | 8 of 40 final payments have no note at the payee after an hour beside the payer. P229. | `device/src/notes/mod.rs` keeps 32, and never refills its queue. | `notes_behind_32_undelivered_ones_never_arrive` | yes |
| 7 | For one missing cent, a repaid trader holds back 24.99 and does not pass it on. It takes a damaged log and a forced send. P110, P114. | `lattice/src/debts/book.rs` makes no short debt payable after an unsettled receive, while `debts/mod.rs` holds its money back. | `one_missing_cent_keeps_a_repayment_from_being_passed_on` | yes |

## Clients and connectors
Found by an independent test of the clients, in one run each. The cases are in `regressions/corrections.py` and `browser/corrections.test.js`.

| | Seen | Cause, as read | Case | Repeated |
|---|---|---|---|---|
| 1 | Correcting another field brings the wrong bank account back, and the bank's file pays it. P203, P246. | A correction is the whole record, with no precondition (`web/assets/console/household.js`, `agency/src/books/households.rs`). | `second_correction_brings_the_wrong_bank_account_back`; browser, "an open form does not undo" | yes |
| 2 | An approved batch pays a stall that its approver never saw. P151. | `web/src/console/cash_out.rs` binds only `through` and `cents`. | `approved_batch_pays_a_stall_that_nobody_saw` | yes |
| 3 | Without "Next person", the next phone is enrolled with the last person's bank account. | A new key does not clear the form (`web/assets/console/enrol.js`). | browser, "the next phone does not get" | yes |
| 4 | A copy of a paid bank file names another account. P246. | `bank_file` (`agency/src/books/bank.rs`) reads today's register. | `copy_of_a_paid_bank_file_names_another_account` | yes |
| 5 | With two payees' phones off, the closing balances list 30.00 of a final 100.00. P26. | `uncollected` (`agency/src/ending.rs`) counts only the agency's sends. | `closing_balances_leave_out_final_money` | yes |
| 6 | A limit of 900.00 gets 507, and counts after a restart. P20, P49. | `phone/src/calls/limit.rs` writes the folder's file first, and does not undo that. | `refused_limit_counts_after_a_restart` | yes |
| 7 | A key that is reused for another request gets 201, while that till has 0. P30. | `phone/src/calls/pay.rs` leaves the request out of the order. | `key_reused_for_another_request_is_called_paid` | yes |
| 8 | One excluded household blocks a retired batch's file, and the 422 names no stall. P246. | `can_cash_out` in `bank_file`. | `one_excluded_household_blocks_the_whole_bank_file` | yes |
| 9 | SIGTERM kills a node on its first-run page. P39. | Not traced. Probably `device.join` has no handler yet (`kestrel/src/node.rs`). | `first_run_page_dies_by_sigterm` | yes |

## The operator's tools
Found by an independent test of a ledger with notaries, in one run each. The cases are in `regressions/ledger_recovery.py`.
Finds 5 to 7 test the recovery from an equivocation. They make it by putting back a snapshot of the ledger with all its notaries, which the manual forbids.

| | Seen | Cause, as read | Case | Repeated |
|---|---|---|---|---|
| 1 | An empty database with a roster that never took over signs checkpoint 3 again. P59, P120. | `ledger/src/notary/proposer.rs` takes any roster for the first if the database records none. | `new_roster_and_lost_database_sign_numbers_again` | yes |
| 2 | `replace-ledger` from all four notaries displaces a final payment, and lists no conflict. P8, P9, P64. | `ledger/src/notary/history.rs` leaves out the accepted proposal. A quorum of notaries is not enough unless their votes are read. | `notaries_as_sides_drop_a_released_checkpoint` | yes |
| 3 | A missed notary is an empty side once the new ledger has linked to it, so a final payment gets 404. P203. | `ledger/src/notary/acceptor.rs` resets the record, and `history.rs` reads only the present key's entries. | `missed_notary_gives_nothing_once_the_new_ledger_has_linked` | yes |
| 4 | A corrected heir is accepted during an outage of notaries, and the account closes to the wrong one. P116. | The entry is fixed in `ledger/src/settlement.rs`, and stays in `Attempt::Preparing` with no vote. | `correction_during_an_outage_of_notaries_is_ignored` | yes |
| 5 | Closings of x to y and y to x stop all settlement, with 3,338 checkpoints in a minute. P11, P64, P116. | `ledger/src/handover.rs` repeats both, and `lattice/src/rule/estates.rs` forwards for ever. | `closings_in_a_circle_stop_all_settlement` | yes |
| 6 | A voided hand-in fails whole and range exports. P67, P252. | Its retirement is repeated, and `agency/src/audit/mod.rs` and `range/replay.rs` make no exception for that. | `voided_hand_in_fails_every_later_export` | yes |
| 7 | Reports offers a voided period, and so lists 7 payments twice and a rejected one. P252. | `web/src/console/periods.rs` tests `stands` only in `export_next`. | `voided_period_is_still_offered` | yes |
| 8 | An empty ledger that has heard no notary denies final payments, and exports checkpoint 0. P17, P36, P61, P98. | `ledger/src/settlement.rs` counts `Listening` as caught up after 6 s, with no quorum. | `empty_ledger_denies_final_payments_while_its_notaries_are_cut_off` | yes |
| 9 | The audit passes if `payments.csv` and `labels.json` are both deleted, or both name another currency. P67. | `agency/src/audit/tables.rs`. The currency is neither signed nor printed. | `audit_passes_doctored_tables` | yes |
| 10 | `backup --through 2` turns a rotten backup of 5 checkpoints into one of 2. | `salvage` (`ledger/src/database/backup.rs`) forgets the old tip. | `ranged_backup_shortens_a_rotten_one` | yes |

## The recorded runs
The test of the core recorded six runs, and judged them with an earlier test's checker: 344,890 calls, 8,982 saved payments and 341 faults. None lost a saved payment.

| Seed | Flags (`--seconds 150 --gap 2 --rate 8` unless given) | Broken |
|---|---|---|
| 400262524 | `--mesh lGlf,lFl,lGl --cheats 0 --faults kill,restart,pause,long-pause,cut,one-way,village,uplinks,alone,flap,ledger-kill,ledger-pause` | 15, 34, 132, 213 |
| 886080965 | `--mesh lG,lFl,ll --seconds 200 --cheats 0 --no-notaries --faults kill,restart,village,uplinks --also walker --gap 3 --rate 30` | 34, 132, 213, 229 |
| 987380261 | `--mesh lGf,lFl,lGl --cheats 0 --faults kill,cut,uplinks --also damage,role,full-disk,notary,two-notaries` | 34, 132 |
| 905047810 | `--mesh lGl,lfl,lFl --cheats 2` | 89, 229 |
| 857795253 | `--mesh fGf,fFf,ff --cheats 0 --faults kill,old,empty,village,after-saved,cut` | 34, 89, 132, 213, 229 |
| 806912563 | `--mesh lGl,lFll,lGf --cheats 1 --faults kill,village,double-spend,replay,ledger-kill --also ledger-snapshot,ledger-key,walker` | 213, 229 |

- **Broken, in a run or a case of the core:** 15, 34, 45, 49, 52, 53, 75, 89, 110, 113, 114, 132, 213, 225, 229.
- **Held, as far as that checker judges:** 1-5, 7-11, 16, 18-24, 26-33, 35-40, 44, 46-48, 54, 59, 61, 64, 67, 84, 85, 90, 111, 131, 143, 160, 162, 164. Known bugs break some of these in other runs.
- **Not exercised, or not judged:** all others.
- **Seen, not traced, no case:** with no cheat, honest money was Risky at light wallets (`outdated` in the first two seeds, `untraced` in the third) and at a gateway (the fifth). A full node's *own* balance was once one that it never had (the fifth, f0-2 at 18.21 s).

## What else held
- A light history of 8,750 incomes beside a gateway, in one run. After a restart and an empty disk a repaid loss stayed repaid, and an old key paid nothing more. Compaction was not confirmed.
- The console refuses self-approval, also under another spelling, an officer's approval, a proposal used for another call, and a removed or demoted person's change.
- No stream changed a provisional or final payment to rejected without `flip`.
- A lost database after a roster of four newcomers that the ledger had read: 3 runs, and 2 with a host mistyped.

## Leads, with no case
Seen, with no sound control:
- `/v1/events` did not tell that a payer was cleared, in two runs that watched for only 4 s. `phone/src/advice_changes.rs` misses a state that returns to `entry.state`, and `/v1/changes` shares it.
- `kestrel status` of a closed light wallet never says "closed", nor does `--json`.
- A proposal can be approved after its preparer has been removed, or made a viewer.

Only read:
- An approver is not shown fields that a correction empties (`web/assets/console/proposals.js`).
- `--guard` is compared with `--data` as spelt (`kestrel/src/node.rs`).
- `replace-ledger` does not copy `Note::Notaries`, and step 5 of ledger.md has neither `--notaries` nor `--network` (P69, P235).
- A kill between the notaries' choice and the commit loses a closing's charge to the quota.
- One rotten old entry in an unmirrored database stops a notary's refill (`read_backfill`), though other notaries have it.
- A roster with a lower serial, from a wrong clock, is ignored with no warning.
- A stale statement after a start looks harmless, since the wallet bounds its sums by her own chain.

## Not tested
- **The core:** `may_be_double_spent` after a restart (two set-ups did not reach it), a long light history with no certified node, a link that breaks between slices, a fork point ahead of the bundle, claiming a batch twice, a forfeit's dormant entry, the stale `final_balance`, resting links and carried bundles.
- **Clients:** compensation, recalls, periods, QR payments, the wallet's pages, full disks, day-dated payments, an excluded household's heir, and a recorded run under load and faults.
- **The operator's tools:** load with faults, a fail-over of PostgreSQL, one notary on an old or empty disk, the deadline with no link, an unreadable mirror, waits dropped by `replace-ledger`, a recall that waits for the quota, and the leads of the earlier review.
