# A reading of the tests that changed after 3daae852
It goes up to dfb42b69, and the reader wrote none of these changes. The tests were read, and not run, apart from the four changed cases of `beside_the_ledger.py`, which passed with their controls at d80f8fd1.

## Weaker
| Change | What it no longer demands | Repair |
|---|---|---|
| `confirmed_money_is_set_apart…` | It was an expected failure, and now subtracts `undelivered_cents`, which the old product had too. So the money is still in the balance, and the test does not reach the fix, which is in the API and the page. No test reads `undelivered` or `stale` there. It has a control. | Assert on the wallet's `money`, and on the page. Keep the known issue. |
| `check/doubts.rs` | It is much stricter about messages, but has three new allowances. A change to a stand-in may end a doubt on a new `AwaitsSource`, which is no word on the payment itself. The end of a merge excuses the whole doubt of a disputed payment, even a failed check or an earlier sale, and `backlogs.rs` skips forked accounts. A stop forgets all doubts if the lattice has grown. | Excuse only the dispute, as `end_admitted_disputes` does, and count each use. |
| `huge_overdrafts_hide_a_waiting_cheat…` | The policy has changed, so it demands the console's warning, and that `settlement force` ends the wait. But that path adds up no debts, so its trigger and its control now go the same way. It no longer guards the sum beyond 2^64. | Assert the cheat's standing too. |
| The simulated officer, in `check/compensation.rs` | Two seeds failed, and the workload then changed: after the faults she renews a lapsed order, and mints for a top-up. That follows a deliberate change, and no assertion moved. But the product says when to do so, and nothing counts it, so a needless hold would be cured unseen. She always names the agency as the heir. | Count both, and check the lapse against the oracle's orders. |
| `the_owner_can_count_a_payment_dated_by_the_day…` | It was an expected failure that demanded "Hand it over". It now demands Risky, so the behaviour was redefined and not fixed. The wallet's guide says so. | None, if that is meant to stay. |
| `a_lost_disk_adds_no_loss_though_no_neighbour…`, and `lose_a_sale_and_a_disk` | The first was an expected failure. The loss that she never had has moved to `may_have_lost`, and still uses up her limit. The second takes a real loss there. Both check the exact sums. | List it as a limit. |
| `a_payees_tap_ends_a_loss…`, `a_payer_who_falsely_discharges…`, `a_request_that_only_a_lost_disk_has_read…`, `books_that_lack_a_batch…`, `light_wallet_denies_a_voided_send…` | All were expected to fail. They pass with a person's step, and no longer demand that the node manages alone. Each checks the state before that step. | None |
| `a_closing_merges_two_records…` | Seven kinds of closing that merged by themselves now need an officer's word, as the changelog says. The old table still holds for the upgrade. | None |
| The debts' model, `check_made_whole` | What was paid had to equal what was ordered. Now nothing may be unpaid, and `check_never_twice` bounds the other side. Nothing there notices if a waived order is paid too. | `a_payer_does_not_repay_a_loser_that_its_payee_has_waived` has the plain case. |
| `Programme.grants`, and `--confirm` in `grant_files.py`, `decisions.py` and `books_disks.py` | The rig answers the new question about a repeated round for every case, so a needless one goes unseen outside `mistaken_rounds.py`. `--confirm 1-50` would hide a needless hold on any row of an office's file. | Confirm only the large row. |

## The successors of `a_cheat_who_is_exposed_after_his_hour…`
They have the same blocks and both times of exposure, and are as strict for the new policy.
- `a_cheat_who_claims_twice…` demands the grace within the same 120 s.
- `a_cheat_whose_fork_is_decided…` has its control: the send still waits after 120 s. It then demands the warning with its sums, and that the order makes the send final and applied within 20 s.
- `an_order_for_an_account…` adds a restart, 200 sends, and a later send that must be spared.
- Those call `force_account`. `the_console_names_a_payer_who_is_overdue…` runs `kestrel settlement force ADDRESS` itself, though on a payer with no fork. `huge_overdrafts…` runs it on one in arrears.

One branch has no test: an account in arrears with more than `MOST_LOSERS` losers has the hour for all its sends. The simulation's check does not know that rule either, and never has so many.

## As strict, or stricter
| Change | Why |
|---|---|
| `refill_from_a_lagging_gateway` | Two cases now delete the gateways' roster, so that they still reach the old refusal. The one that was expected to fail keeps it, so its workload is unchanged. A disk from before the roster remains a hole. |
| `check/standing.rs`, `policy.rs` and `liveness.rs` | They follow the new policy, and allow less forcing. The last undecided fork comes from the blocks, and there is a planted bug. They still ask the product who is in arrears. |
| `check/reports.rs` | Its allowance is now only for a stand-in, and is counted. |
| `check/debts.rs` | A payee's discharge must name an anchored retry with the loser's key. |
| The reserve in `check/compensation.rs` | It asks the product what is spendable, as it asked for the reserve before. |
| `tills.py` | Two phones now need one idempotency key to sign one block. The assertion is the same. |
| `tests/seeds.rs` | Six open tests must now pass. A change of protocol deals a seed afresh, so their directed tests are the evidence. Two new ones are expected to fail, as B26. |
| `held_sums.py` | Four cases of a hold that is gone became three of the return that replaces it. They check balances, and have controls. |
| `light/behind.rs` | One wait is longer. The honest payer has another history, since only a named head now disputes her. The equal backlogs' control counts additions, and no longer demands a live dispute. |
| `named_heads.rs` and `serving.rs` | Both are new. One now drops a message, without which it passed with no fix. The other syncs before a change of role. |
| The rest | They follow new signatures, formats or flags in the changelog, lose a `should_panic`, or assert more. |
