# Independent reviews of the changed tests

No passing fault test may get weaker, and a test of a deleted mechanism is ported to its successor. Two reviews have compared the tests, checkers and scenarios:
[bf87313d with 181ade4d](#the-second-review), and before that [4dd88e3a with a7e35a50](#the-first-review). Neither reader wrote any of the changes.
**The judgements are model-labelled.** Nothing was built or run, so "repaired" means that the repair was read, and not that it was seen to pass.

| The first review's finding | State at 181ade4d |
|---|---|
| 1. Grants for a missing send | Repaired, in `compensation.rs` and `rounds.rs`. A second hand has no directed case. A send that comes after its grant is a known issue. |
| 2. A doctored file of losses | Repaired, with the doctored rows, the forfeits and the decision of 101 cents. A loss that is left out gets only a warning. |
| 3. A send that names another account's | Repaired in both checkers, each with planted lies. |
| 4. The random test of paying twice | Repaired: 800 seeds, checked after each step. The last 300 draw both missing steps. |
| 5. Notaries by default | Repaired for `chaos` and `gateway-storm`. `history.py --no-notaries` is run only by hand. |
| 6. Who may be forced early | Repaired: the product's answer lies between two bounds, and a planted bug aims at the upper one. |
| 7. Replays at the till | Repaired, after an old disk and a change of role, for both kinds of wallet. |
| 8. Two open exemptions | Repaired. `MaybePaid` must name a repayment after the flush, and `check_checks` has no exemption. |
| 9. "Not failed" | Repaired: all three must end as `Unchecked` or `Passed`. |
| 10. Two lost attacks | Repaired: extreme ids in each request, a bounded flood of expedited blocks, and tests of the filter's three cases. |

## The second review
It read the changes to existing tests, rigs and checkers, with the unit tests in `src`. It did not read golden files, or new tests other than successors.
Of `bench/merge.py` and `bench/settle.py` it read only the deleted lines.

### Weaker
The most serious come first. "Unlisted" means that the change's author did not report the loss. Item 4, and the two tests of item 2, have since been repaired as described. The simulation's part of item 2 was committed and reverted: liars then overhear more, every seed takes another path, and seed 5751 fails with advice to accept before a certified node has had time to answer. The repair of item 3 was tried, and the test then failed: once she has overruled the first wait, she may sign after the handover too. By reading, the overrule has put that block in her wallet log, so she would not fork. That was not confirmed, and the item is open. For item 1 the wide excuse was removed, so the judge again reports a full node that is behind and alone. Nobody else has read those repairs. Item 5 is a known issue.

Items 2 and 3 were repaired later.
- The simulation bounds expedited blocks. Seed 5751 was the checker's mistake: it counted a cut-off gateway's route of no links, to itself, as a route to a certified node that its stand-in could ask.
- `a_restored_full_phone_that_has_seen_her_last_signature_still_waits_for_the_repeats` ends the wait for the signature by showing it, and has a control with no new key. With the wait for the repeats switched off, it fails after 10 ms.

#### 1. P53 hardly binds a full node
`may_be_unchecked` in `bench/history.py` excuses a full node whenever its path to the ledger was disturbed in the last 30 s. So a cut-off kiosk may accept anything unchecked, at once.
The old judge was wrong to count the node as its own certified neighbour, but the new one is not as strict. It never asks whether the node was behind, and
[the manual](../docs/wallet.md#on-a-full-node-that-is-behind) makes it wait for any neighbour with later checkpoints, not only for the ledger. The cut-off gateway of [the eighth check](promise-check-8.md)'s finding 1 would now be excused.
P100 rests on this check alone, and the one planted lie does not choose its payee's kind.

**Repair.** Excuse a full node only if it can have heard of a checkpoint that it lacked, and no full node steadily in reach had that checkpoint. Plant lies on a level, cut-off kiosk, and on one that is behind beside a level neighbour.

#### 2. Faults and bounds miss `Expedited` (unlisted)
A witness's late block used to go in a query, and now has a message of its own. Two counts were ported to it, and these were not.

| Where | What it misses | Repair |
|---|---|---|
| `evidence_in`, in the deterministic simulation | Invariant 5 no longer bounds these blocks, and no liar overhears them. | Add the variant. |
| `spoiler`, in `floor.rs` | It drops queries and circuits so that only the floor can carry a block. A witness's block can now reach the ledger without the floor. Six other files use it. | Drop `Expedited` there too, with the same limits. |
| `a_neighbour_that_gets_her_block_only_after_it_has_answered_tells_her` | It drops queries so that only the neighbour can tell her within 2 s. But the witness expedites after 1.5 s, along a route through her, so a full owner may learn it that way. | The same. |

#### 3. The wait for the repeats is hidden by another
In `the_owner_of_a_restored_full_phone_can_overrule_the_wait_for_the_repeats` she could sign before the handover, so 200 s without signing showed that the handover had stopped her.
Now she already waits for her signature, and that assertion would hold with no wait for the repeats. The neighbouring test shows that wait only for a phone that kept its disk.

**Repair.** Overrule the first wait and require `may_sign` before the handover, as `restore_without_a_signature` does. Keep the rest.

#### 4. `travel.py` excuses any missing balance
A payer who may sign and is shown no balance used to fail the run. She now pays from her last known one. That is right after an old disk, but the script allows it for every payer, even with `--faults none`, and the count does not affect the exit code.

**Repair.** Allow it only for a payer who has been put on an old or empty disk.

#### 5. Two new tests were eased after they had failed
They had never passed, so nothing that held is lost. But a failing fault test's timing and limits may not change.

| Test | Change | Repair |
|---|---|---|
| `resting_stall_accepts_spent_money` | Its control's link returns after 2 s, not 12. With 12 s, an awake stall was told to accept spent money after 8.5 s. So the control no longer differs from the trigger in one thing only. | Keep the 12 s as a case of its own. Fix it, or list it as a known issue. |
| Two in `link/tests/resting.rs` | Their authors report bounds of bytes raised to fit: 500,000 to 550,000 a day, and a median under 200 to the 16th of 20 under 300. | Derive each bound from the pings' size and period. |

### Raw attackers still attack, but not the new messages
- `Wire` lengthens short reports since 40f9ef8d, so its waits for a `Report` see them again. Any pass of those tests between 385c46a2 and then proves less. No other raw reader in the tests on real processes waits for a report.
- A wallet that believes `claim_to_be_the_ledger` has a route of one link, and takes no shortcut. A gateway offers none. So the liar still draws her watches.
- The tests drop the feed as a whole, so deltas are dropped too. Only `sync/tests/feed.rs` matches `Push` alone, for a push of enrolments.
- No attacker on real processes signs for `Way::Shortcut`, announces a shortcut or forges a renewal. `shortcuts.rs` has the only such faults that are sure to bite.
- The simulation's liar announces its false shortcut beside a false route of one or two links, and that route makes the shortcut too long to take. It should also announce one alone, and count the queries that it draws.
- The simulation encodes with `Message::encode`, so it never sends a short report. Its lying relay does not touch renewals.

### Changed by the design, with a successor as strict
| Tests | Why |
|---|---|
| The simulation's check of a restarted stand-in | A full history may forget a final payment, by the rule that light wallets have. A provisional verdict still fails. That rule does not require the payment to be among the oldest, and only seed 44700257 tests the fix. |
| Wiped phones in `stolen_ledger_key.rs` and `tip_check.rs` | They demanded that a phone sign after a block whose signature nobody has, which was B1. They now require the wait, and then the overrule. Finding 3 is the exception. |
| The aggregate on the uplink | A wiped phone now needs it. It may cross once, where an old disk had no limit, and the 30 s are the same. |
| `an_old_disk_needs_no_person…` | It was an expected failure. Its successors cover a far gateway's signature and the database's aggregates. |
| `Delayed` became `Unanswered` in three tests of `advice.rs` | The times are the same, acceptance is still forbidden, and the payment must stay unclaimed. |
| `nor_does_one_whose_backlog_has_no_checkpoint` | Its money is now spent, with the same 100 s and 30 s. So it requires that spent money is accepted once the 120 s are over. |
| P45 and P111 in `history.py` | Each excuse is narrow and counted, and has planted lies. Tainted payments' flags and closings are now judged. |
| The write-off, in `debts.rs` and the model | The agency signs it. `a_second_write_off…` keeps the case in which only a gateway can bring it back. |
| The read index, in `waits.rs`, `postgres.rs` and the notaries' check | The faults are the same, and the excuse for a memory image is gone. Its author did not run the ported planted bug. |
| A kiosk's reports, a relay's forged notes, and sixty links to the ledger | They follow renewals, sealed notes and asked-for bundles, with the same limits. |
| The simulation's old phone (seed 445) | It now names its checkpoints to a ledger, as a node does. No check changed. |
| Repayments and the idle phase in `catchment.py` | Repayments are no orders, and the expected balances include them exactly. The idle meter starts 60 s later, so its figures are those of resting links. |

### As strict, or stricter
- Three `should_panic` marks and four lines of `expected-failures.txt` went, and their tests stayed. No case left `cases.txt`, and no scenario changed.
- `history.py` also judges unclaimed `delayed` checks and repayments shown as sales. The simulation checks each entry's `repays`, and has two more endings and four more planted bugs.
- The audit refuses a write-off that the ledger signed. Forged standings have high serials, so they still outrank the true ones.
- The rig's batches keep their 15 s, and its lanes are opt-in. The browser tests changed selectors and the camera's format, and lost no assertion. The film became raw after the live camera's test had failed now and then, so no test scans a lossy film now.

## The first review
It compared 4dd88e3a with a7e35a50, and describes the tests as they were then. Unit tests inside the product's `src` folders and the bytes of golden files were not read.
New tests were read only as successors, and a few only by name.

### Weaker
The most serious come first. "Unlisted" means that the change's own entry does not report the loss.

#### 1. Grants for a missing send (unlisted)
`agency/tests/payout.rs` had `a_missing_send_and_the_forced_send_that_spent_it_are_not_both_granted`, `nor_is_a_second_forced_send…` and `a_cheats_forced_send_is_not_granted_at_every_hand`.
Such grants still exist. But the `passed-on` refusal is gone, and no test in `compensation.rs` has both a grant and a forced send. So a payee who has spent the missing money is now granted it, and nothing shows that it reaches the stall.

The code also seems to **pay such a grant twice**. Only the wallet log knows which send a grant made good, and `Round::reason_to_hold_back` looks at one programme's named payments.
After the agency loses its disk, the same row is due under another programme. It used to be held back as doubtful.

**Repair.**
- In `compensation.rs`, account 2 claims a missing 50, and its 50 to account 3 is forced. Grant the missing send before that, and in a second run after it. Run the wallets, close account 2 and approve the forced send.
  Require balances of 0 and 50, and a cost of 50 to the agency. Repeat with account 2 away, and with a second hand.
- In `rounds.rs`, pay a row whose reference is a send, call `lose_disk`, and check that row under another programme. Require that nothing is due. One series for all grants for a send would give that.

#### 2. A doctored file of losses passes the audit
`an_earlier_builds_export_passes_as_such_and_not_if_it_is_doctored` is deleted. With the old header, `losses.csv` and `forfeits.csv` may hold anything, unless some block has a purpose or follows a close.
That includes a new export of an upgraded network, as the first assertion of `a_new_export_cannot_pass_for_an_earlier_versions` shows. The check that a decision does not overpay is gone too.

**Repair.** Bound each old row by the blocks: its double spender has a conflict, and neither its `cents` nor its `lost` exceeds what the rejected sends to its victim lack. Bound decisions in the same way,
and compare each `forfeited` with the lattice. Restore the doctored cases and the decision of 101 cents. What cannot be checked must not be printed under "Passed".

#### 3. Two checkers excuse an unordered send that names another account's (unlisted)
`sim/src/check/debts.rs` and `bench/repayments.py` exempt every repayment from "a client ordered it". They compare only a payer's own repayments with the orders, and skip a named send that the dump lacks.
So those checks let an honest wallet pay a stranger's debt, or any sum for an invented id of another account. The deterministic simulation refuses both.

**Repair.** Unless its payer is a cheat, a repayment of another account's send must name a send in the dump, and come from the agency or that account's heir. Plant both lies in `check/tests.rs` and in `Lies`.

#### 4. The random test that nothing is paid twice is far smaller (unlisted)
`payout.rs` ran 500 and 300 seeds, checked after every step, and drew unclaimed sends and grants for missing ones. `in_any_order_and_though_the_agency_forks…` runs 40, draws neither, and checks only the end.
Its exact balances and the agency's forks are gains.

**Repair.** Run 800 seeds, and draw both steps again. After each step, require that the agency has paid no group of residents more than entered that group, as `assert_nothing_is_paid_twice` did.

#### 5. Scenarios gained notaries by default (unlisted)
Only `ledger-backup` and `ledger-disks` opt out. In `chaos`, notaries can now hide a mirror that fails. In `gateway-storm`, the killed ledger no longer has to hear 60 crashing and rolled-back gateways.
A ledger without notaries is still supported, and every upgraded network begins with one.

**Repair.** In `kestrel/tests/sim.rs`, run `gateway-storm` and `chaos` with `notaries = false` as well. Include `history.py --no-notaries` in each check of the promises.

#### 6. The simulation asks the product who may be forced early
`accounts_with_cheats_hour` uses `Debts::is_in_arrears`, where `policy.rs` and `liveness.rs` had their own proof of cheating. If that arithmetic wrongly charges an honest account, the ledger rejects its waiting send early, and the checker agrees.

**Repair.** Require that each such account has a conflict or an unfunded send among the held blocks, or is the heir of one that has. Require that the set has each account but the agency for which `has_unpaid_purchase` holds.

#### 7. Replays at the till no longer test newness (unlisted)
In the four cases of "an old payment answers no request for any amount" in `last-inch.test.js`, the old payment has no note. Such a payment never answers a request by itself, so they would pass without the device's test of newness.
`notes.rs` shows a new note for an old send, but with no old disk and no change of role. The old disk in `till.test.js` relies on what the browser remembers.

**Repair.** Run `new_note_for_an_old_send_answers_no_new_request` after an old disk and after a change of role, for both kinds. Open the request before the stall meets the peers that have its receive.

#### 8. Two open exemptions in the deterministic simulation
| Where | What passes | Repair |
|---|---|---|
| `clients.rs` (unlisted) | `MaybePaid` with any id that was neither signed nor ordered, even an invented one | Remember the id, and require `is_repayment` once the flush has succeeded. |
| `check/reports.rs` | Any `Failed` or `Delayed`, if the wallet itself says that its own node answered | Record the own node's reports apart from the others, and apply the same two conditions to them. |

Both are closed: the first by that repair, and the second when the wallet's own node [stopped answering it](one-wallet.md#why-step-1-was-reverted). Seed 10627 failed the second check, and [is fixed](closing.md#a-delayed-check-that-was-called-failed).

#### 9. "Not failed" no longer means "accepted" (unlisted)
Most of what was `Failed` is now `Delayed`. So `the_light_stall_is_never_told_that_it_is_risky_even_after_a_restart` passes if the restart leaves the payment delayed for all 70 s.
Two former expected failures in `cut_off_stall.rs` would pass on `Delayed` or `Outdated` too: `money_that_a_traveller_has_received_in_town…` and `a_traveller_s_final_money…`.

**Repair.** In all three, require that the check ends as `Unchecked` or `Passed`.

#### 10. Two lost attacks
| Test | What went | Repair |
|---|---|---|
| `future_requests_with_the_last_possible_numbers…` (unlisted) | It sent a retry, which is now `Request::Check`. It sends only a `Watch`. | Send the extreme ids in each kind of request. |
| `a_false_announcement_of_waiting_blocks…` | It bounded what one key could do with the filter. Urgent blocks replaced that, and `congestion.rs` floods the urgent lane only with payee queries. | In `nor_over_a_block_that_is_stuck…`, let another key send urgent blocks throughout. Bound its bytes, and require no fork. |

[live-circuits](live-circuits.md#what-the-filter-covered) lists three cases in which the filter prevented a fork and nothing does now. The known issue's test delays every lane by 30 s, which the filter did not survive either.
So it shows none of the three, and each needs an expected failure of its own.

### Changed by the design, with a successor as strict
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

### As strict, or stricter
- Every test that took "is no cheat" for "has not forked" now reads `forked` or `conflicted` too. A search found none left behind.
- `late_blocks.rs` requires an exact sequence number, one repayment for each lost send, and that the forgotten block is final.
- `history.py` counts its old excuses, and no longer spares the ledger a restore or a snapshot. `kestrel sim` no longer lets untraced money be accepted.
- The checker watches a stand-in from its start, with the same criteria.
- No case has left `cases.txt`, no test file was left out of its crate's binary, and the saved seeds of property tests have only moved.
