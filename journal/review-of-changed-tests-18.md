# A reading of the tests that changed after 22fac1b3
It goes up to 0a66abbe, and the reader wrote none of these changes. They were read, and not run. New tests were only skimmed, and so was the commit that renames tests.

## Weaker
| Change | What it no longer demands | Repair |
|---|---|---|
| `urgent_messages_that_fill_a_slow_radio…`, in 1d8954ff | It asked that a message arrive within 15 s on one seed. It then asked only for a median of 21 seeds, so ten could never arrive, and a link did die. | Made in 5a034fe3, which mends that link. The test has its 15 s back, and every seed must deliver. |
| `small_gains_in_a_long_route_are_announced_together`, in c68a7baf | The route may take 180 s where it had 60, and the bound of four announcements is gone. So nothing checks that gains are announced together, only that they come late. The test was new, and the commit does not mention the change. | Made: at most four announcements, and the route within 120 s. The first 60 s cannot hold, since two relays in a row may each hold a gain back for a minute. |
| `a_stall_asks_again_if_the_gateway_could_not_yet_judge_its_sale`, in e7c8298f | It is another test. The heads are lost for good, and it asks for `Pending` after 3 s and a pass within 10 s. It had asked for `Delayed` after 7 s, and a pass once the heads came. The test was new, and the commit gives no reason. | Test a delayed check that the heads then end, if that can still happen. |
| The four open seeds of a lying relay, in 229892ee and 483f01a6 | Each had to fail with its own message. Now any of five will do, and two were added: that a phone and the ledger hold different blocks, and that a wallet has not caught up. A lost block, or a wallet that is stuck for good, would read the same. | Check that those seeds settle when they are given longer. |
| CI's folders are in memory | No test's limit changed, but CI no longer meets a slow sync or a real file system, unless a test simulates one. The tests on real processes also start when the machine has room, so they meet less load by chance. [Its entry](ci-on-a-slow-machine.md) says the first. | Run `./test` on a disk before a release. |

## As strict, or stricter
| Change | Why |
|---|---|
| The removal of `mesh` | The deleted tests ran only that crate. The rig takes the same path as it did for routes: the meddler, the observer, the rate and the delay, in that order. The two tests of `transport.rs` keep their limits, on routes. Some subjects have no passing test on routes, as [the table](one-transport.md#deleted-tests) says. |
| 19 closures that became verbs | Each drops exactly the same messages, and still replaces the last fault. |
| Eight planted bugs | Six only follow new names. `sign-before-comparing` returns before the new function, and repeats the two checks that used to come before it. `lost-chain-not-noticed` changes the same two conditions. |
| `books_disks.py` | The correction must now be accepted, where a refusal went unseen. It comes before the fuse is lit, and the trigger, the control and the assertions are the same. |
| `…beside_a_stand_in_holds_is_neither_gone_nor_unknown` | It asks for 503 in place of 410, which follows a fix, and is as exact. It does not wait to see the payment listed. |
| `a_leaf_keeps_a_due_date…` | A leaf now names a refund, and still no other purpose. |
| The simulation's checks, for roll-ups | A roll-up skips the checks of a single checkpoint, and has its own against the oracle's anchors. No gap may remain in the end. The quicker database and the calmer plan apply only to the new seeds. One that a new key has voided is not compared. |
| `tests/roll_ups.rs` | It checks the same 24 seeds, and further ones until each rare event has come. |
| `named_winners_overtake_other_news…` | The road is now filled on purpose, with offers and not reports. The assertion is the same. |
| Two more planted bugs | They follow moved code. |
| `overload.py` | The cores are taken for five minutes, and not for one. |
| `merge_phones.py` | Gaps are filled on wide links once the timing has ended. So its time to agree leaves out the single checkpoints. |
| `catchment.py` | Its meters no longer hold up its clients. That lowers the measured waits, so compare builds only under one version of the script. |
| The operator's guide's test | The guide now pays a grant ahead, and the test asks for the exact larger sum. |
| The browser tests and `nearby.rs` | Steps moved into shared functions, or follow new buttons. No assertion went. |
| The reports' browser test, and the API's test of a refund | The first asks for the new columns. The second dates its sale, since a payment at minute 0 is now taken for an inheritance. |
| The rest | They follow new signatures, fields or tables. |

## From before 22fac1b3
| Change | Finding |
|---|---|
| `check/doubts.rs`, as of 8cfb7e64 | Two of [the last reading's](review-of-changed-tests-16.md) three allowances are narrowed, and counted: a merge's end excuses only a doubt that is a dispute, and a stop only one that the new blocks bear on. A late reconciliation counts once, on its link and in its session, and only for a dispute. New words of `AwaitsSource` still end a doubt when a stand-in starts. Any bundle, state root or short report still excuses every doubt in that flush. |
| ae09d8fd | The test was wrong: its liar let reports through, so the balance was not stale. The fault now keeps them back, and the assertions and their limits are the same. It no longer has a liar who drops queries and passes reports. |
| 2d5b6d53 | As strict. A named winner may now make a rival final, and each name must be anchored at the ledger in the end. It has a test of a false name, and of a final loser with none. It does not check that the name came after its checkpoint was signed, as `history.py` does. |
