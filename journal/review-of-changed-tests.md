# An independent review of the changed tests

No passing fault test may get weaker, and a test of a deleted mechanism is ported to its successor. This review compares the tests, checkers and scenarios
of 4dd88e3a with those of a7e35a50. Its reader wrote none of the changes. **The judgements are model-labelled.** Nothing was built or run, so no repair has been tried.

Unit tests inside the product's `src` folders and the bytes of golden files were not read. New tests were read only as successors, and a few only by name.

## Weaker
The most serious come first. "Unlisted" means that the change's own entry does not report the loss.

### 1. Grants for a missing send (unlisted)
`agency/tests/payout.rs` had `a_missing_send_and_the_forced_send_that_spent_it_are_not_both_granted`, `nor_is_a_second_forced_send…` and `a_cheats_forced_send_is_not_granted_at_every_hand`.
Such grants still exist. But the `passed-on` refusal is gone, and no test in `compensation.rs` has both a grant and a forced send. So a payee who has spent the missing money is now granted it, and nothing shows that it reaches the stall.

The code also seems to **pay such a grant twice**. Only the wallet log knows which send a grant made good, and `Round::reason_to_hold_back` looks at one programme's named payments.
After the agency loses its disk, the same row is due under another programme. It used to be held back as doubtful.

**Repair.**
- In `compensation.rs`, account 2 claims a missing 50, and its 50 to account 3 is forced. Grant the missing send before that, and in a second run after it. Run the wallets, close account 2 and approve the forced send.
  Require balances of 0 and 50, and a cost of 50 to the agency. Repeat with account 2 away, and with a second hand.
- In `rounds.rs`, pay a row whose reference is a send, call `lose_disk`, and check that row under another programme. Require that nothing is due. One series for all grants for a send would give that.

### 2. A doctored file of losses passes the audit
`an_earlier_builds_export_passes_as_such_and_not_if_it_is_doctored` is deleted. With the old header, `losses.csv` and `forfeits.csv` may hold anything, unless some block has a purpose or follows a close.
That includes a new export of an upgraded network, as the first assertion of `a_new_export_cannot_pass_for_an_earlier_versions` shows. The check that a decision does not overpay is gone too.

**Repair.** Bound each old row by the blocks: its double spender has a conflict, and neither its `cents` nor its `lost` exceeds what the rejected sends to its victim lack. Bound decisions in the same way,
and compare each `forfeited` with the lattice. Restore the doctored cases and the decision of 101 cents. What cannot be checked must not be printed under "Passed".

### 3. Two checkers excuse an unordered send that names another account's (unlisted)
`sim/src/check/debts.rs` and `bench/repayments.py` exempt every repayment from "a client ordered it". They compare only a payer's own repayments with the orders, and skip a named send that the dump lacks.
So those checks let an honest wallet pay a stranger's debt, or any sum for an invented id of another account. The deterministic simulation refuses both.

**Repair.** Unless its payer is a cheat, a repayment of another account's send must name a send in the dump, and come from the agency or that account's heir. Plant both lies in `check/tests.rs` and in `Lies`.

### 4. The random test that nothing is paid twice is far smaller (unlisted)
`payout.rs` ran 500 and 300 seeds, checked after every step, and drew unclaimed sends and grants for missing ones. `in_any_order_and_though_the_agency_forks…` runs 40, draws neither, and checks only the end.
Its exact balances and the agency's forks are gains.

**Repair.** Run 800 seeds, and draw both steps again. After each step, require that the agency has paid no group of residents more than entered that group, as `assert_nothing_is_paid_twice` did.

### 5. Scenarios gained notaries by default (unlisted)
Only `ledger-backup` and `ledger-disks` opt out. In `chaos`, notaries can now hide a mirror that fails. In `gateway-storm`, the killed ledger no longer has to hear 60 crashing and rolled-back gateways.
A ledger without notaries is still supported, and every upgraded network begins with one.

**Repair.** In `kestrel/tests/sim.rs`, run `gateway-storm` and `chaos` with `notaries = false` as well. Include `history.py --no-notaries` in each check of the promises.

### 6. The simulation asks the product who may be forced early
`accounts_with_cheats_hour` uses `Debts::is_in_arrears`, where `policy.rs` and `liveness.rs` had their own proof of cheating. If that arithmetic wrongly charges an honest account, the ledger rejects its waiting send early, and the checker agrees.

**Repair.** Require that each such account has a conflict or an unfunded send among the held blocks, or is the heir of one that has. Require that the set has each account but the agency for which `has_unpaid_purchase` holds.

### 7. Replays at the till no longer test newness (unlisted)
In the four cases of "an old payment answers no request for any amount" in `last-inch.test.js`, the old payment has no note. Such a payment never answers a request by itself, so they would pass without the device's test of newness.
`notes.rs` shows a new note for an old send, but with no old disk and no change of role. The old disk in `till.test.js` relies on what the browser remembers.

**Repair.** Run `new_note_for_an_old_send_answers_no_new_request` after an old disk and after a change of role, for both kinds. Open the request before the stall meets the peers that have its receive.

### 8. Two open exemptions in the deterministic simulation
| Where | What passes | Repair |
|---|---|---|
| `clients.rs` (unlisted) | `MaybePaid` with any id that was neither signed nor ordered, even an invented one | Remember the id, and require `is_repayment` once the flush has succeeded. |
| `check/reports.rs` | Any `Failed` or `Delayed`, if the wallet itself says that its own node answered | Record the own node's reports apart from the others, and apply the same two conditions to them. |

Both are closed: the first by that repair, and the second when the wallet's own node [stopped answering it](one-wallet.md#why-step-1-was-reverted). Seed 10627 failed the second check, and [is fixed](closing.md#a-delayed-check-that-was-called-failed).

### 9. "Not failed" no longer means "accepted" (unlisted)
Most of what was `Failed` is now `Delayed`. So `the_light_stall_is_never_told_that_it_is_risky_even_after_a_restart` passes if the restart leaves the payment delayed for all 70 s.
Two former expected failures in `cut_off_stall.rs` would pass on `Delayed` or `Outdated` too: `money_that_a_traveller_has_received_in_town…` and `a_traveller_s_final_money…`.

**Repair.** In all three, require that the check ends as `Unchecked` or `Passed`.

### 10. Two lost attacks
| Test | What went | Repair |
|---|---|---|
| `future_requests_with_the_last_possible_numbers…` (unlisted) | It sent a retry, which is now `Request::Check`. It sends only a `Watch`. | Send the extreme ids in each kind of request. |
| `a_false_announcement_of_waiting_blocks…` | It bounded what one key could do with the filter. Urgent blocks replaced that, and `congestion.rs` floods the urgent lane only with payee queries. | In `nor_over_a_block_that_is_stuck…`, let another key send urgent blocks throughout. Bound its bytes, and require no fork. |

[live-circuits](live-circuits.md#what-the-filter-covered) lists three cases in which the filter prevented a fork and nothing does now. The known issue's test delays every lane by 30 s, which the filter did not survive either.
So it shows none of the three, and each needs an expected failure of its own.

## Changed by the design, with a successor as strict
| Tests | Why |
|---|---|
| Honest money that had to be `failed` or `outdated` | `provisional_money_that_was_spent_at_the_kiosk…` and two tests in `proof_age.rs` really spend the money, and forbid both acceptance and a claim. A resident's spent money with an old proof is now accepted unchecked, as the threat model says. |
| `failed` or `pending` became `delayed` | The deadlines are the same, and acceptance is still forbidden. But nothing limits `delayed`, so P54 no longer bounds how long a stall is told to wait. |
| `a_long_run_that_never_reaches_the_gateway…` | Its fault begins 10 s sooner, with the same limits. |
| Six refusals in `cut_off_stall.rs`, and three tests of the stand-in | Less room keeps the stall unable to judge. The assertions are the same. |
| Two tests of `maybe-claimed`, now on an earlier build's log | `replay.rs`, `fourth_audit.rs` and `restored_stall.rs` cover today's log. |
| A witness's long run, and the counts of deleted messages | Delivery is required sooner, and the counts are still zero. |
| A 404 after silence, and `liar_no_forged_or_circular_proof_is_believed` | `silence_on_the_route_is_no_denial` replaces the first. A forged payment still gets no verdict. |
| Accepting a payer who has a conflict, in the simulation | The fork must be decided, and the payer cleared. The agency's exemption is in the design. |
| `--wait-for-gateways` | The tests overrule, or bring the gateway back. |
| Caps, forfeits and lost disks in `agency.rs`, `fraud.rs` and `regressions/ledger.py` | The faults are the same, and the totals are exact. Two cases are stricter. |
| Grants and mints after a wipe, and a mint that lost | Exact reserves replace refusals. |
| Tracing of losses, `wallet-keys.log` and `Message::Optional` | They went with their mechanisms, except for items 1, 2 and 4. |

Three expected failures now close the account first: a stolen key, two colluding keys, and different dead branches. They did not pass before, so they are no weaker. They show nothing about the time before the agency acts.

## As strict, or stricter
- Every test that took "is no cheat" for "has not forked" now reads `forked` or `conflicted` too. A search found none left behind.
- `late_blocks.rs` requires an exact sequence number, one repayment for each lost send, and that the forgotten block is final.
- `history.py` counts its old excuses, and no longer spares the ledger a restore or a snapshot. `kestrel sim` no longer lets untraced money be accepted.
- The checker watches a stand-in from its start, with the same criteria.
- No case has left `cases.txt`, no test file was left out of its crate's binary, and the saved seeds of property tests have only moved.

## Later repairs
- **Item 2.** An earlier version's forfeits are compared with the blocks, a loss that is left out gets a warning, and only an old network's export with no write-off can pass as such.
- **Item 6.** The simulation holds the product's answer between the two bounds that were asked for. The planted `waiting-payer-in-arrears` breaks the upper one.
