# An independent reading of the changed tests
The tests and checkers that changed from 462b145b to 885250e8, read by someone who wrote none of them. Nothing was built or run, so the repairs are untried.
`check/` is in `testing/deterministic-sim/src`. The new `bench/valley*.py` and the new files of fuzz targets were not read.

## Looser than needed
| Change | Was the old one wrong? | What it allows besides | Repair |
|---|---|---|---|
| `check/forks.rs`, `abandoned` | Yes: the wallet already ignored that block. | The excuse outlives a lost disk, though the wallet forgets the overrule. | In `note_empty_disk`, add `self.hosts[host].memory.abandoned = None;`. For an old disk, keep it in `backups` and restore it, as with `lost_proofs`. |
| `check/reports.rs`, the agency's send | No, the product changed. | Any amount may be shown. | Add to `is_grant`: `&& self.oracle.terms(send).is_some_and(\|it\| it.amount.cents() == shown.moved)`. |
| `check/durable.rs`, a dropped signature | Yes: a settled send's is dropped by design. | A crash may take any anchored one, though the wallet never learnt of the anchor. | Before the crash, take `kept = set_aside(&self.wallet_with(self.light_records(self.hosts[host].disk.copy(), host), host))`, by a method in `light.rs`. Add `&& !kept.contains(id)` to the filter. |
| `check/debts.rs`, `priced` | Only for a forfeit's payout. | Every named send, in every seed, escapes "at most once". | Make the last two arms `Some(it) if is_forfeit_payout(&it) => return None, _ => amount`. |
| `everyone.py --forged` | No. | Its dump is not held against the rule, and `merges.py` compares its hash with nothing. `check` also passes with no dump. | In `check`, exit if `dumped` is empty, or if `everyone.run` has a hash that is no key of `distinct`. |
| `settle.py`, SIGUSR1 | No. | Uplinks made ten times as fast still give `all_final_s` and exit 0. In the result, only `last_rate` tells. | After the second `watch` and its interrupt branch: `if figures["last_rate"] != args.rate: figures["sped_up_s"] = figures.pop("all_final_s")`. |
| `catchment.py`, a refused cheat | Yes. | The refusal is excused even during the cut. | Add `and payment.began < self.healed`. |

## Looser, with reason
| Change | Finding |
|---|---|
| `check/signing.rs`, `has_rotted` | Only anchored blocks whose proof a flipped bit took from that disk. A wipe or an old disk resets it. |
| `check/closings.rs`, `unforwarded` | The old check contradicted debts.md, rule 5. Only the named account's final money is added. |
| The agency in `standing.rs`, `signing.rs` and `debts.rs` | It needs the agency's node, but for `priced`. Its repayments and payouts have their own checks, and any other unordered send still fails. |
| The model's `held_back` | A waiting send counted twice. Model and code changed together, so their agreement is no evidence here. A directed test pins it. |
| `a_trip_to_a_gateway_shows…` | It was an expected failure, and its replacements must pass. But **refusal from the trip alone is no longer demanded**, and she may spend the money again at home. The twin test shows that today's reports are alike, not that no design could tell. |
| `poor_catchment.py` | The shared seed was the rig's fault: the peak repeated old orders. No check changed, and the cut uplink is harder. |
| `settle.py --exact-minutes` | It keeps the forged sides from forking. The check is unchanged. |
| Fuzz target `http` | It skips "peers" and "nearby", so as never to dial. It no longer fuzzes those routes. |
| `bugs.toml` | Seven bugs are now sought in staged scenes, and two were made stronger. "Caught" no longer means by ordinary seeds. None was removed. |

## As strict, or stricter
- Three `should_panic` marks removed, and both B30 seeds must pass (one by `abandoned`).
- The shared helpers of `light_attacks` and `framing.rs`: the same steps, limits and assertions.
- `is_beaten`, both `advice.rs`, `policy.rs`, `liveness.rs`, `check_was_asked_for`, `spared`, `thinning.rs`, `one_gateway`, the corpus, the bombs and the fourth lane.
- `merge.py`'s hash, `compare.py`, `gateways.py` and `paying.py`. But `--dump` checks no verdict until `--check` runs, and `--contact` checks no dump.

## Also seen
- The seeds behind three loosenings (2000000070, 90761107, 1700761829) are only in comments. Replay them in `seeds.rs`.
- The simulation's README lists none of the new allowances, and wallet.md's row Confirmed lacks the agency's signature.
- 8f6cfdc7 also puts seed 1200000040 under B26's expected failure, and its message does not say so. Six new tests are `should_panic`.
- `messages-4.txt` changed in place: `Bulk` is 3, not 2, and the write-off has new fields. 4dd88e3a had only `messages-3.txt`.
- No new test that was read asserts nothing. `a_claim_that_a_kiosk_is_slow_to_settle…` makes its main assertion only in a callback, so it also passes if no watch is sent.

All seven repairs were then made or attempted. The next reading covers them.

## A second independent reading of the changed tests
The tests and checkers that changed from 885250e8 to 3fe18376, 5d87908d and c2739601, read by someone who wrote none of them.
Nothing was built or replayed, so each seed's cause is its author's word, and the repairs are untried. `check/` is in `testing/deterministic-sim/src`.

### New expected failures
| Seed or case | Lost data or a wrong answer? | Repair |
|---|---|---|
| 2002017223 | **A failure of safety.** An honest wallet forks over a block that an answer had named, which the simulation's README forbids. The run stops there, so whether a saved payment loses is unknown. | Fix it, or give it a row in known-issues.md. |
| 2305843009219711397 | **Perhaps lost money**, and not traced. By the test's name, the agency never repays a payee. "for a closed account" also matches a check of safety, "claims for a closed account what is not anchored". | Trace it. Match "for a closed account, and has not repaid". |
| 91005322 | Said to be only slow. But "long after the faults ended" begins every failure to settle, also a wrong balance or verdict, or a gap in a history. So it does for B26's two older seeds. | Match each seed's own reason. |
| 90780622 | No answer, and not a wrong one: that wallet's chain and balances are checked first. The checks at the run's end are never reached. | Let the simulation's owner overrule that wait. |
| 90005905 | Neither: a node hangs up. The message is specific. | None. |
| `rounds_own_report…` | A paid row is held back, as documented. The case checks only the exit code, and not that nothing is paid twice. | None needed. |

known-issues.md still says of B30 "both slow and neither wrong", and has none of these five seeds' causes. Its row on a long line needs a liar, and 91005322 has none.

### Changed checks
| Change | As strict? | Was the old one wrong, and is no more allowed? |
|---|---|---|
| `could_know_of` | Slightly looser | It reads the host's own lattice now, and not the last observed copy. A host knows what that holds, so no more is allowed. No seed or reason is recorded with it. |
| `check/debts.rs`, first grants | Looser | Yes: they have no client's key. Each adds one order, at its own account and price. |
| `check/policy.rs`, forced sends | Looser | Yes: a chain is anchored in order. A little wide, since the excuse remains after the named send has lost. Require `named == id \|\| !is_dead(named)`. |
| `priced`, `survives`, `abandoned`, `is_grant` | Stricter | All four are narrowed. An old disk always clears `abandoned`, which can only raise a false alarm. |
| `is_topped_up` | Yes | A send that has lost must be repaid in full, exactly. The message of e1827ebd omits this change. |
| `catchment.py`, `settle.py` | Stricter | As the first reading asked. |
| `history.py`, P34, `withdrawn` | **Looser than needed** | Yes: wallet.md documents withdrawals. But the sum is the wallet's own figure, tied to no payment. Any earlier confirmed sum as large will do, even on another disk or long since final. Bound it by payments to her that can still have been waiting. Its planted lie tries only an absurd sum. |
| `history.py`, P44 | Looser | Yes, by wallet.md. Only the agency's send may be `unchecked`, and a planted lie tries another's. |
| `history.py`, P53 | Looser | Yes: "a later root alone" has no wait. It needs that root, no ledger in steady reach and no steady neighbour ahead. It has three planted lies. |
| `history.py`, P3, P23, P38, P160 to P162, P166 | Stricter | New or wider checks. |
| `closings.py`, `bridge_the_road` | An easier workload | A closed key is unheard by design, and only neighbours cut off from the ledger get a link. But this no longer shows that closing a relay strands those behind it. Document that. |

`restored_balance.rs` and the newly replayed seeds only add assertions. `seeds.rs` says that the journal explains 91000505, 2305843009219694878, 1201007049 and 1200780783, but no page names them.
