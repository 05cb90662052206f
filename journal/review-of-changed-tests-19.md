# A reading of the tests that changed after 07bc53bf
It goes up to 4dc918ef, and the reader wrote none of these changes. They were read, and not run, so "has a test" does not mean that the test was seen to fail without its fix.
New Rust tests under `crates/device` and `crates/sync` were read. Most other new tests and recorders were not.

## Weaker
| Change | What it no longer demands | Repair |
|---|---|---|
| Seed 12323, in ef0f30bf | It had to settle in 300 s, and did on 07bc53bf. It now takes longer, and is an expected failure under B26. It must still settle late and pass the last checks, so a lost block would show. A new byte in each watch deals the run afresh, but no control shows that this is the only cause. The same change also paces reports. | Undone in 7d7bcbd6: the seed must pass again, with its 300 s. It passes on 4dc918ef because later changes dealt it afresh, and not by a fix. |

## Wider, with a reason
| Change | Finding |
|---|---|
| `check/light.rs`, a rejection that a new key reopens | The check was wrong, since any new key voids named winners. The wallet must still tell no client that the payment is provisional. The allowance has no end, so it also covers a rejection that the new key made final. It is not counted. It could be narrowed to rejections from before the key. |
| `check/doubts.rs`, heads that end a delay | Only for a stand-in's delayed check while its lattice awaits a backlog. Any peer's heads will do, not only the awaited one's. The seed that prompted it was not run with it. |
| `check/old_phone.rs`, a forfeited top-up | The check was wrong: the payer has paid those cents. |
| `sim/src/check/funds.rs` | It allows for undelivered sends only in a run that never settled, and such a run fails anyway. Its new test shows that one more cent is still caught. |
| `valley.py` | It asks for the last balances 210 s after the payments end, where it had 120 s. That is 300 s after the last fault, which is the promise. A new check holds each payment to those 300 s. It has six catchments of 6,667 phones in place of sixteen of 2,500, and the one that loses power now has its full share of full nodes. |
| `merge_phones.py` | The last sales get 90 s in place of 30, but people now trade until every wallet has its finality. A fork also counts as known once its loser is rejected. Compare builds only under one version of the script. |
| `catchment.py` | Its clients wait less for its own meters, which lowers the measured times. The same caution applies. |
| `history_behind.py`, which is new | It excuses two more waits than `history.py`, whose own judge is unchanged: a disputed payment within a minute of a fault, and a check beside a node with a backlog. The second was widened in 40075e04, to the 120 s that the guide gives. |

## Expected failures
| Change | Finding |
|---|---|
| Seed 3000000090 is no longer listed | Its cause is traced, and has a directed test that is expected to fail, `repayment_clears_a_payer_whose_loser…`. That does not depend on timing. |
| Seeds 3061003002 and 72057594098938953, and `backlog_of_one_ledger_process…` | These are new finds, and none had a passing test. Each has its row in the known issues, and may fail only with its own message. The last can give wrong advice for some seconds. |
| The slow seeds | Stricter: they must now settle in the end. The 300 s still fail a run. The liars leave and the cap on messages is lifted only after that. Seed 91005322 still need not settle. |
| `boat_file_that_could_not_be_read…` now passes | It also checks the exit code and the message. |
| `hundreds_of_rows_paid_ahead…` now passes | The fix refuses its 600 rows, and the case checks that. It then pays the most that is allowed, 16 rows in each of eight programmes, and its last assertion is the same. |

## As strict, or stricter
| Change | Why |
|---|---|
| `small_gains_in_a_long_route…` | The bound on announcements is back, as [the last reading](review-of-changed-tests-18.md) asked. The route has 120 s, where it had 180 and at first 60. |
| `a_delayed_check_passes_once…` | It is the test that the last reading asked for. |
| `old_gateway_tells_anothers_stale_balance` | 40075e04 took it out of CI without a word, and 4dc918ef put it back. |
| `history_office.py`, `history_stalls.py` | They add power cuts and backups to their faults, so a seed deals other faults than before. The office no longer fetches the lists by hand before the kiosks' old disks. |
| `merge/roll_ups.rs` | It asks for the new, exact error. |
| `messages-6.txt` | It follows the new field of a watch. The format is of this release. |
| `boat.py`, `console.py`, `bridge.rs`, `history.py` | Their preparation has moved into functions, with the same workload. The console checks three decisions, where it checked none. |

## Directed tests of the fixes
| Has one | Has none |
|---|---|
| A reopened rejection, another account's stale balance, the periodic sync, the list of callers, the mirror's refill, an endorsed bundle that is packed again | `may_be_older` in `light/src/wallet/checks.rs`, which keeps a final rejection against an overtaken report |
| The feed's early claims, its steps on circuits, no reconciliation during steps, no receive before its send, and since ad8373da the cap on a checkpoint | |
| A late check under overload, look-ups before carried leaves, a village's needless leaves, the paced end of a backlog, a cheated stall's urgent query | `is_ledger_ahead`, and the wider search in `gossip/reannounce.rs` |
| The till's refunded parts, due days, the notice, undated sends, a kiosk on old books, touched statuses | The rewound standby has `bench/rewound_standby.py`, which CI does not run. |

## The product's changes
Those in `sync`, `light`, `device`, `ledger`, `lattice`, `proof` and `wallet` were read for lost data, wrong answers and stalls, and none was found. Those in `agency`, `web` and the commands were not read, apart from paying ahead. Two things only cost time:

- A ledger does not reconcile with a gateway while that is over a step behind and its count keeps rising. Nothing else ends that wait, so on a downlink that only just keeps up, the gateway's own large backlog waits until the load falls.
- `may_be_older` compares state roots' numbers, and a new ledger key does not clear the words that a wallet has. If the new key's roots are lower, a voided rejection keeps a payment Risky until they pass it, or it is final.

## Tests that changed after 4dc918ef
The product is the same. This goes up to 7d7bcbd6, and includes the change to `release_upgrade.py`.

| Change | Finding |
|---|---|
| `an_entry_postings_and_notes_of_many_pieces…` and `an_entry_that_is_larger_than_a_message…` | As strict. The cap would split their large entry, so each now has a backlog that gets one of 20,000 blocks, and asserts that size. |
| Three reads of an account in `attacks.rs` and `floods_and_disks.rs` | They now wait out a 503, and judge the first real answer as before. So they no longer demand an answer at once. That follows the fix for stale balances, which is in the changelog. |
| The open seeds, in 7d7bcbd6 | The large mesh has one more. The roll-up's gap has another seed in place of 72057594098938953, which now passes and so has left CI. Its message, that a payment is still provisional, would fit other bugs too, but the run must settle late. |
| `release_upgrade.py` | It allows a `time` of 0 to become null, and nothing else. That too is in the changelog. |

The reading covered only changes. The check from outside has since found a wrong answer on 4dc918ef: a light wallet shows a refund that is only confirmed as a sale.

## Added afterwards
`hundreds_of_rows_paid_ahead…` was read by somebody other than its author. It was an expected failure. It now requires that 600 and 17 rows are refused, and that the 128 grants which are allowed hide no later one.
The corrections to the new outside judges, for two ledger processes, refused dumps and empty checkpoints, have had no second reader. Nor has the allowance in `bench/release_upgrade.py` for an undated send.
