# B30 and B31: an independent review of the changed checks

Every change to a checker or an existing test since 30086d5 was read by somebody who did not write it. No limit was raised and no seed
was swapped. The ledger's allowances (E5, E11, and `unshared_spell` in `kestrel sim`) are only listed here, and were reviewed with B5.

## The excuses
Counts are uses in the seeds 0 to 999.

| | What it allowed | State |
|---|---|---|
| E1 | An honest fork | Narrowed and counted: 135 of a block that no other disk held, and 3 whose holders were, or had just been, out of reach |
| E1b | A saved payment that ends `lost` | Narrowed to those forks, and counted: 3 |
| E2 | One key on two branches; two keys for one block | Narrowed to those forks, and counted: 11 and 0 |
| E3 | A restart takes back *final* | Removed, in both simulations |
| E4 | Restarting or skipping a wallet that cannot sign | Narrowed to a stranded wallet, which must pay once overruled, and counted: 4 |
| E5 | Every restore is announced, and one gateway keeps the last checkpoint | [Narrowed](#the-ledgers-allowances) and counted, in the seeds from 50000: 319 snapshots unannounced, 217 where the operator must name a gateway, 256 faults left out |
| E5b, E5c | Old ledger disks, and some restores, were never drawn | Removed |
| E6 | Moving the ledger's clock past the deadline | Removed. The agency forces a send whose money no honest disk has: 289 |
| E7 | A saved payment vanishes after any two faults | Narrowed and counted: 121 with both disks lost, 11 with a hostile witness |
| E8 | "Saved" with one copy | Narrowed and counted: 36 with a lost witness, 79 with a hostile one |
| E9 | Faults that are never drawn | Narrowed. Equivocations, altered cells and calendars that go back are now drawn, and [found three bugs](b06-void-checkpoints-on-light-wallets.md). Not drawn: two sides that conflict, a stolen certificate, and an honest node's that expires |
| E10 | Gaps in a light wallet's history | Removed. A client looks up each payment that the history lacks, and those are counted |
| E11 | Overruling a ledger that waits for a hostile key | [Has no cure](#the-ledgers-allowances), and is counted: 185 |
| E12 | A rotted disk holds blocks that it cannot prove | Narrowed to the blocks whose checkpoints a flip took from that very disk, and counted: 0, and 13 in 7,000 other seeds. Their signatures are gone, so only a peer can cure it |
| E13 | 300 s to settle, and limits on liars | Still there. Runs that take over 60 s are counted, and so are the damaged links that are ended |
| E14 | `kestrel sim` spares neighbours and spaces out lost disks | Still there. Those runs allow no fork at all. They leave out the two cases with no cure, which the deterministic simulation draws and counts |
| E15 | `kestrel sim` is lenient about anchors and witnesses after a lost disk | Narrowed to a lost main disk, and counted. Still there and not counted: any disk that was not dumped may be the witness, and a light wallet may lack what could have been anchored |

## What had been changed to fit

| Commits | State |
|---|---|
| 159c42f, four hours for one | Removed. A test that is expected to fail shows a search of 6,328 s |
| 2405b0c, b915f00, a fault left out | Removed |
| 4a21d01, a restored ledger does not wait for the ends of circuits | It hid [a bug](b05-light-gateway.md), which is fixed |
| bee85c3; 51941fc, 3f062be, 2a68706; 4d02458 | Narrowed: see E4; E8 and E2; E10 |
| 09cf7c6, `herald` ignored | It runs, and is expected to fail |
| c24a1d1, 720acf7, 30086d5, limits written down | Restoring from a cut-off node is fixed. The slow circuit and the liars are still there (B26) |
| 9edc3c0, claims dropped from the README | "Provisional for ever" is fixed (B16). The run at ten payments a second has not been repeated |
| Weaker wording of promise 7, and of a light wallet's history | Restored. Promise 7 has its first bound again, and a forced send, which it had excepted, adds only its forfeit. A light wallet looks up what its history lacks (B16) |
| 2550576, `refetch` watches for 20 s and not 35 | Restored, and it passes |
| 70a2006, `ledger-backup` | Removed, but the check gained `unshared_spell` |
| 987a8b1, 66df98f, `power-cuts-bulk` and four weaker checks | Six downloads are paused again, and one run held. Two checks are narrowed (E12, E15), and one is counted (E13). Aimed faults still kill no node that is paused or cut off |
| a591505 and others; 5651272 and others | Sound, or restored already |

## The ledger's allowances
The simulation runs the shipped default, with no waiver. It announces one snapshot in ten, and any whose list of gateways leads to none that knows better.

- **E5.** It used to spare every ledger's disk until the database was whole again, and to drop a snapshot if no gateway was level at that instant, or if the last snapshot had not been made good.
  Now the snapshot waits for a level gateway, and one may follow another. A fault is left out only if it strikes the disk that was chosen to keep the last checkpoint, or the gateway whose list
  names that one, or if no gateway is level before the faults end. Without those disks a snapshot may be a crash to all that the ledger can ask: see the two `a_snapshot_waits_for…`.
  It is still wider than that case, since another gateway may hold the checkpoint too.
- **E11.** The operator overrules only when every awaited key is hostile, and all honest nodes agree. A hostile key that is silent, or that claims a later number, says just what an honest gateway
  would that is cut off with the only copy of a checkpoint. The ledger must wait for the second, and so waits for the first.
- **`unshared_spell`** applies only to a ledger that loses both disks within 3 s of losing all its uplinks, and only to the numbers of its last seconds. No byte of those checkpoints is left anywhere,
  so the run is the same as one in which they were never signed. It is unchanged.

## Forks of a block that no other honest disk held
That allowance is a label, given only after the fork has passed every rule on what the wallet could have known. Of its 135 uses, 99 were of
blocks that had never been saved. The other 36 were saved, and each of their witnesses had lost the block or was hostile.

## Tightened
- **A witness counted as failed if it had ever lacked any block of that chain.** A host that starts from a bare key has "forgotten" every `open`,
  so with such a witness one lost disk excused a lost payment. One failed witness also excused all the others. Now a fault must have taken the chain
  *after* the receipt, from *every* honest witness. A fork of a saved block that nobody holds must meet the same test.
- A check had been dropped: that a restored light wallet does not sign below the head that every certified node has reported. It is back.
- `regressions/run` passed a case that printed nothing, and could take a failed rig for a listed bug if its message had several lines.
- The expected failure of the circuit search would also have passed if the search never ended. That of the full node's download had no control with a full node.
- The page's test of a bounce required only that the ledger was not signing, which is so for 6 s after any start. It now requires the wait for that gateway.
- A flipped bit no longer ends the check that a wiped wallet waits for the ledger.
- In one seed of eight no wallet skips its listening, and the fuzz target `wiped` reaches a wallet that waits for the ledger.
- A wallet that waits for a block which the ledger holds is no longer overruled as stranded.

## Still weaker than it could be
- After an equivocation, a node that has raised the alarm or is switching keys is not compared with the plain rule. Its final verdicts are still checked.
- Until some answer has named a block that an old disk lacks, its wallet can answer 404 for a payment (seed 3300073), as it tells a stale balance. That is counted.
- The time that a holder may be in reach before a fork fails the run is 3 s, and 3 s more for each link. That is a bound on the wait, and not a case with no cure.
- New draws in the plan gave every seed another meaning. The three seeds in which a lying relay kept a long line behind (B26) no longer replay that.
- The attacks of `seventh_audit.rs` that are listed as expected failures have no controls, so they would fail as expected for any cause.
- `a_stolen_key_can_be_stopped_from_spending` has no step that tries to stop the thief, since none exists. It will not notice a cure.

## Fresh seeds
Six of 8,000 seeds from 9100000 failed at cd232a4, none of them in a check that was tightened here.

| Seeds | What failed |
|---|---|
| 9103925, 9107877, 9104837, 9107716 | After a new ledger key a node has made some blocks void (B1). The checks take every stored block for a held one, and so report a block without its predecessor or its proof |
| 9106699 | A forger keeps the ledger from saying that it has caught up, and so from answering a wiped wallet, for nearly five minutes. Each new merge starts the ledger's wait afresh |
| 9106620 | A light witness with no route does not offer a block on one link within 4 s |

What became of them is in [the simulation's journal](deterministic-simulation.md#the-latest-sweep).

## A second reading of the changed checks
By reading only, and by somebody who wrote none of them.

| Commit | Change | As strict as before? |
|---|---|---|
| dac9d0a | `is_stranded` counts the block that a wallet log names | A little wider, and sound. It takes the device's word, but only for a block that a fault did take from that disk, and that no honest disk can prove. |
| 77de93e | Sets of blocks were compared by id where some were void | No. A block that a node had dropped still counted as held, there and in the check that the ledger has every saved payment. Only the digests would have differed. It is replaced: the checks forget a void block, the sums must be equal again, and a node may not drop a block that it has called final or given a receipt for. |
| dac9d0a | A lying full node's receipt is inferred from its disk | No. If only such a node holds a chain, a wallet that calls it saved with no receipt at all now passes, and its later loss is excused. The old check was wrong, since it cannot see a receipt on a circuit. Runs with no lying full node are checked as before. It is replaced: the checks now see each receipt that is sent on a circuit. |
| 77de93e | `an_unsigned_checkpoint_…` closes the doubter's silent link | Yes. She now waits for a silent neighbour, which is another test's subject. Both assertions stand, and the believer's link has answered. |
| 691ebe1 | Three tests restore with a small `light_history` | Yes. They need a wallet that has forgotten the payment, and a restored one now fetches it. The limit is lifted before the replay, and no assertion changed. The one in `known_faults.rs` does not assert that it was forgotten, and never did. |
| ff2aae0 | "a restored phone…" expects a question first | Yes. It keeps its assertions, and adds that nothing is signed before the answer. |
| cd1b59d | The tests of many tabs give the stall a neighbour | Yes. She needs one to be told to hand over. The 5 s and the announcement are unchanged. |
| ff90a3d | `failed_witness` | Stricter. One honest receipt that still stands now fails the run. |

## The last changes
A further reader checked the changes that followed [the second fix of B15](b15-answers-before-catching-up.md), and the checks' treatment of void blocks.

| Change | Verdict |
|---|---|
| `carried_attacks.rs` counted blocks, where it had looked a payment up | Weaker. It now compares digests. |
| `wallet/light.rs` waited for a payment after a restart, which its payer could have given again | Weaker. It now also counts the payments at once. |
| The simulation allows a hang-up in the flush that makes blocks void | Narrowly weaker, and by design. |
| The rest | As strict. |

Two tests would have passed on any error, and now ask for the very answer. So do the seven in `light_attacks` that had passed on a 404, and `endless_proofs…`.
By reading, a witness offers its block again after compaction only if it is cut off at that moment. If it loses its route later, the offer waits for its next turn, up to an hour.

## The changes since 362af27, and 5b1a678
Read by somebody who wrote none of them. No seed was swapped.

| Change | Verdict |
|---|---|
| 82a3f11, no receipt on a circuit required | Weaker. Restored: further seeds are run and checked until every event has occurred, up to 10,000. There was one such receipt in 2,850 seeds, so a new fault now draws them. |
| 39cadb1, seed 4505 dropped | An open bug had no test. It is back, and is listed, since a seed can be dealt afresh. It then passed, so `a_look_up_ends_in_five_minutes_behind_a_false_route` has replaced it, and always shows that bug. The seed is replayed too, as a passing test. |
| b6892db, offers on a restarted link | Weaker: an offer from before the restart still counted, which it had not when the link was closed. It no longer does. |
| a4579d9, no look-up on an old disk | Wider than its reason. Every payment is looked up again. Only a denial is allowed, and not of what this start has forgotten. It is counted. |
| 09e793e, postponed sends | The allowance held even if the checkpoint anchored the rejected send. Narrowed and counted: 8. The rule's own test was exact, and both gained a stronger invariant. |
| 9886fc8, 0923456, void checkpoints | Each allowance needs an equivocation, which had never been drawn. A void leaf's balance is now allowed only until the wallet knows the key. A test for `ProofVoided`, and a sweep of those seeds, found [three more bugs](b06-void-checkpoints-on-light-wallets.md). |
| 410 in `kestrel sim` | It was excused for any payment that is not the owner's. It must now be about a final payment of hers. |
| The light rig's `submit` | Weaker: any payment could take 71 s, where it had had 5. It now has 6, since a wallet waits 5 s for a route that has just gone. Only the tests of a silent route ask for more. |
| The payee tests | The limits went from 1.6 s and 6 s to 60 s and 105 s. That is the recorded cost of B19's fix. The new tests pin those times, and refuse more. `a_link_that_comes_up…` now pays the neighbour, for the same reason. |
| `recovery.rs` | It had stopped damaging the middle of the padding, and now samples it. The hole is the same record. |
| Tests that withhold queries; `such_a_relay…`; `seventh_audit.rs` | As strict. Withholding floods too keeps each test's subject. The last two kept their limits, and must now pass. |
| `claims_of_invented_sends…`, `equivocation.rs`, `state_roots.rs` | Only the setting up changed. |
| 0a16aee, the long dead branch | The agency signs it, since any other account is now capped. It is as long, and the test now asserts that all of it was taken. |
| The two `two_keys_cannot_fill…`, and `start_cost.rs` | The same workloads and limits, and no longer excused. |
| The tests that lost `should_panic` | Their bodies and helpers are unchanged, but for the rig, `such_a_relay…` and `a_wallet_finds_a_settled…`. That one asks as a client does, and requires the very verdict. |
| 5b1a678, `light_attacks`, `power-cuts-bulk`, and the rest | As strict, or stricter. |

A send may be forced by the time that a send on a branch that it has beaten had waited, since a cheat's hour runs across rivals. A review found that allowance uncounted. It is now counted.

Still wider than need be, and not counted:
- Once checkpoints are void, a light wallet's crash may lose any anchored block.
- A link on which one cell was altered counts as out of reach for all messages, until the faults end.
- `kestrel sim` excuses a light wallet's 404 for a payment that a lost disk had settled, though she now looks it up.

| Planted bug | Caught by seed | By the check as it was |
|---|---|---|
| `circuit-receipt-at-once` (6e905de) | 1580 | not in that seed |
| `damage-ends-the-wait` (46e3b0b) | 798 | not in that seed |
| `rival-not-anchored`, `receive-before-source`, `bounded-store`, which were replaced or refitted | 5, 1 and 8 | |

## A third reading
By testers who wrote none of these, and by reading only.

| Commit | Change | As strict as before? |
|---|---|---|
| c6067c0, 082a4d3 | The deadline tests go on at once after a full checkpoint | No: time is free after such a checkpoint, as it is in the ledger's own driver. The one test that could pass for that reason now has checkpoints of the shipped size. |
| 1468bbc, 074adb8 | The checks allow a cheat's sends to be forced at once | No, in seven ways. They were narrowed in 6cad6c5 and 00fe1d7. No seed of 3,000 reaches the allowance for a postponed send, so only the rule's own tests try that. |
| e16da56 | A false distance is withdrawn during the check | It dropped the old case, which is back (c379f1e). |
| cff65f4 | Four wallet tests compare the chain again | Yes, with one more assertion. |
| f27a2b6 | A witnessed block counts as in reach | Mostly stricter, but its longer time could excuse a nearer holder. The two are now timed apart. Its limit is too long to catch the bug that it was written for, so only the directed tests guard that. |
| The stand-in's checks | | Yes for every node with no stand-in. While one served they were weaker. They are [now a light wallet's](b28-far-behind.md#the-simulation). |
| f886fd3 | A start is timed by its processor time | Stricter, since it must now pass, but time spent waiting no longer counts. It now fails where the system tells no such time. |
| 83c5104 | A directed test replaces seed 4505 | Stricter for that bug. |
| 12caacb | The limits from before the back-off | Stricter. One new test allows 600 s, where the documents say five minutes. |
| b4ac392 | A long branch, dead and winning | The same limits, and no longer by chance. An ordinary cheat's dead branch is left to the tests of the caps, and nothing asserts which branch won. |
| 00fe1d7, 6cad6c5 | The narrowed checks of forcing | Stricter. |
| be64834 | A fork's winner is timed in an account that is held up | Weaker, in step with the ledger's new policy, and not counted. |
| 8978e95 | The two kinds of reach are timed apart | It restarted the clock when a witnessed block could be asked for. That clock now goes on. |
| 27b24ab | The test that nothing is sent ahead pays the gateway | A little weaker: it no longer tries a payee among full nodes. |
| a3cfd98 | The reserve's tests went with it | Yes. The new test of a payment that only the lattice holds does not go through the API. |
| edec886 and the PostgreSQL tests | A missed side needs the new flag; the tests take turns | Yes. |

Nobody else has read 789833f and 03277ce, by which two rigs of the merge tests no longer leap the clock.

## A fourth reading
By testers who wrote none of these, and by reading only. They found 789833f, 03277ce and the last change to `check/forks.rs` before them as strict as before, or stricter.

| Commit | Change | As strict as before? |
|---|---|---|
| 4d606d42 | The restarted ledger of the tip check's tests serves at once | No: it hid a fork. It is undone, and a test now starts the ledger as a real one starts. |
| The root's date, `seeds.rs` | An expected failure must now pass | Stricter. |
| 984da5d9 | A claimed payment whose send is cut off may get no answer | The old demand could not be met. Its control had become weaker, and is restored (b6fba02c). |
| 03d24f83, fe3e95be | Tests that had asserted a limit which is now lifted | Yes. |
| 9c7932e6, ae7e1206 | A stand-in gets all the checks of a light wallet | Stricter. |
| c390ee1f | An owner may accept a forgotten block whose signature she cannot get | It excuses no fork, and is counted. It was wider than its reason: see [B1](b01-replaced-ledger-key.md). |
| 0c373666 | New ledger keys are planned as by default | Yes, but it tests nothing new, since the simulation has one side. |
| `a_victim_who_signs_before…` | It is no longer expected to fail | Stricter. |
| 848221e1 | Two tests of payouts use a true export and a decision | Yes. What the second had covered has a test of its own (3ebec5eb). |
| 1ca6ac3c, 80758890, a758226c | A light witness counts as in reach; the allowance for a signature is narrowed; a fingerprint is compared again | Stricter. |
| acd6139f | A write-off is tested before and after the stand-in lists it | Yes. |
| 3ebec5eb | A test of payouts waits for the agency's node | A little weaker: it no longer runs `grants` straight after an empty start. |
| 25524b9a | The ledger of the tip check's tests catches up after 6 s | It had dropped the slow start, which is back. |
| Seed 2114 | A wallet's logged blocks may wait for a new leaf | The first version was weaker. [It now has](b15-unheld-logged-blocks.md) the condition that its reader asked for. |

Three failures of the suite itself had these causes:
- `bounced_payment_stops_the_gateway` used 5.1 s of processor time against a limit of 5, and 4.97 s at cb9be45. The prover looked every block of a lost branch up among its milestones, and now looks up only those that can be there. It is still near its limit: on a saturated machine it took 5.5 s after that.
- The map of `kestrel sim --stay` sometimes failed to stage a second double spend. It cut the valleys off while one of the cheat's phones was still comparing its chain, and now waits for that. Why that phone's wait has become longer was not isolated.
- A new test of the ledger used PostgreSQL while another suite changed the server's settings, and now takes its turn with those.

## A fifth reading
The changes since 7ae947d4, each by a tester who had not written it.

| Commit | Change | As strict as before? |
|---|---|---|
| 200e12bc | `history.py` counts an order that a 503 calls signed | No: it missed four planted lies. Three are caught since 64568ad7, and were tried. The change for the fourth has not been read. |
| c22da96c | `history.py` lets a payment be called a cheat's if his unsettled send is in its past | The old check was wrong, and the new one was too wide. It is narrowed, and is **still an excuse, and not counted**: it holds before the rival is signed, and never ends on a light third party. In one record it checks 767 answers of 1,097. |
| e930b4cb | A light wallet no longer pays a silent new neighbour at once | It asserted nothing of that order. It now requires the refusal, and the payment once the link is down. |
| f1d9c9c1 | The `postgres` suite runs alone | Yes. |
| daeeefd0 | A payer hangs, where she had died | It lost the case of a dead payer whose run the road drops. See below. |
| 3d06b43c | The ledger's golden entries | Yes on the encoding. No test shows that the released build reads the new entries; on real processes it does. |
| e1adaaaa, 4b198b63 | The tests of payouts, and of the guide | Yes, or stricter. |
| ab4ed714, 0132590a | The simulation's replay before a new key, and its timing of offers | Yes. The old checks were wrong. |
| febc80df | A light witness counts if it has set aside the unanchored blocks | Yes against the promise. It compares only ids, applies after any void checkpoint, and is not counted. |
| 0defc296, a6be45c3 | The tests of a cut-off stall | Yes, but for one that had required the restriction which the fix deletes. |
| 6b15fdae | A stand-in may have forgotten a final payment | Nearly. A pending look-up is accepted and not followed up, and the case is not counted. |

The dead payer's case was put back with the road dropping her run from the start, and failed: the check was `pending` for 127 s, which breaks P54. Its limit was then raised to 150 s, and a reader objected.
So the limit of 60 s is back, as a test that is expected to fail. A check does not end while answers about other payments come, or a burst could get spent money past it. A second test requires that the payment is never accepted.

`history.py` also takes a look-up of a payment for a listing of it, and so once reported P47 wrongly. That was left, since it errs on the strict side.
Three planted bugs no longer compiled, though `planted/run --check` passed, since that only looks for their places. They are refitted.
