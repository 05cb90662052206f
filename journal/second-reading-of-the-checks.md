# A second reading of the changed checks

A review read each check that had been changed during the fixes against its earlier form. It had written none of them. Another reader then went through its changes to the judge and the fuzzer, and found no excuse but the three that are counted.

## Made strict again
| Check | It let pass | Now |
|---|---|---|
| `bench/history.py`, an entry with no verdict | Anything in that entry, on any node, and uncounted. | Judged as a waiting one. It must be confirmed and from before a lost disk, and is counted. |
| The same, a 409 that names a short send | At any time, uncounted. | Only once a fork can have left it short, and counted. |
| The same, `replace-ledger` | It always had `--trust-notaries`. | Only after the command has asked for that, and counted among the faults. |
| The same, `unchecked-payee` | Any such refusal. | It fails for an earlier payee, or with a certified node steadily in reach. The other rigs still only read the code. |
| The same, the wait for finality | It was not judged. | P168: no provisional acceptance in the first minute while the road is whole, and no longer wait. |
| The model's fuzzer, orders at one price | They were summed, except on about a quarter of the honest seeds. | Each is judged singly, also in hostile seeds, until its payer answers a question about that price or vanishes. The rest are counted. |
| The same, compensation | Half of the hostile seeds skipped it, uncounted. | All run it, and none may pay twice. In 60 of 5,000 a payee is left to a person's decision, which is counted. |
| `full_stall_accepts_again…` | A 503, in the case and in its control. **The control got one in every run that was looked at, and so judged nothing.** | Both must give advice. The light stall overrules first. |
| A backup of the books | It could replace one with a second bank account from the same kiosk. | It counts the rows of each kiosk and account. |

That control's 503 has a cause, which was read. Any evidence with a state root raises a light wallet's finality serial, so even a provisional sale makes an older disk withhold its earlier payments until she overrules.

## Sound as they are
| Change | Why |
|---|---|
| Two tests of attacks expect 503 `looking-up`, and not 404. | Only an unlisted payment is looked up, which is what they have to show. |
| A test of confirmations reads `shown`. | Only on an empty disk behind congestion, where it had been an expected failure. |
| Two tests of a cut-off kiosk expect `Passed`. | The money is honest, and the kiosk now has all that it needs. |
| The model and the simulation allow a refund. | It is bounded by the forfeit. The model does not count it as paid to the payee, and counts each: 11 in 4,600 seeds. The simulation requires a rejected income first. |
| The simulation judges a late entry by what the ledger held when it signed. | A signed entry cannot change. The view is used only for the same number. |
| It stages no equivocation whose rival is the checkpoint itself. | That is none. |
| `the_check_sees_a_real_loss` wipes after "saved". | The assertion is the same, and no longer depends on speed. |
| A test of PostgreSQL lost its failing read. | No read confirms a question any more. Its successor requires a quorum of notaries. |
| `kestrel sim` accepts a 409 for a short send. | The answer must name that send, at the order's price. |
| The browser tests allow "Hand it over" 75 s. | The wait itself is held to 61 s on virtual time. |
| Three tests give `replace-ledger` the flag `--ignore-notaries`. | They empty the notaries to stage a missed side, which is now refused. One also requires that refusal. |
| The simulation no longer forces, after an hour, an account that only has short sends. | That is the new rule. An unpaid purchase must still count, by the oracle. |
| A test of circuits first has the ledger list the rig's own visits. | Its assertions are the same. |

## Still looser than they might be
- The narrow join has 12 B/s for each wallet, after it had failed at 8. It still fails at 8, which is now a second test that is expected to fail.
- The simulation bounds compensation by an heir's whole income, for each debtor. Each send is still bounded exactly, and the model bounds the cap exactly.
- Its owners answer from the oracle, and its notaries always answer. The model's owners answer by count, and the notaries have a simulation of their own.

## Three seeds of the model
Hostile seeds 2155, 3585 and 4422 failed with "compensation did not reach the last bearer". In each, a closed cheat had a loser at the price of a send on another branch.
The agency repays that only [by approval](../docs/compensation.md#the-limits), so its victim stayed excused. **The rule is right, and the fuzzer lacked the approval.**
It now approves just such losers, in 12 of 5,000 seeds, and still requires that every order is paid exactly once. Hostile seeds 0 to 4,999 pass.

## Two false alarms of the judge
- **P160** required a certified node to have heard of an owner's own send. It may also follow an unproved income of which such a node can have spoken. That is counted, and came twice in four new records.
- **P132** took Risky beside `untraced` for its reason, though the limit comes first. The load now reads the wallet after each Risky, and the judge excuses it only if that leaves no room for the sale. No new record needed this, so it rests on reading.

`doctor` catches all 120 lies, five of them new.

## A true alarm
One of those records had no cheat, and still called a payment Risky (`outdated`) for some seconds. The stall had been paused, and got the payment after the ledger had settled it. Her check then ended with no route.
By reading, a newer leaf or payment of the payer had passed it, which looks like a replay. CI's short record then showed it with no fault at all, on an overloaded machine. There the payer was the gateway, whose word cannot pass its own payment.

Such a payment now says Wait while it awaits finality: `a_payment_that_a_leaf_has_passed_is_not_risky_while…`. The judge stays as it is.
At a cut-off stall it is still Risky. `an_honest_payment_that_comes_after_its_payers_newer_leaf…` shows that, and is expected to fail.

## The earlier excuses and changed tests
The excuses that [were narrowed](narrower-excuses.md) were read again, and are as that entry says. Before the mesh settles, `kestrel sim` still passes any 503 to a look-up, uncounted. The simulation no longer lets an old disk deny a payment.
The six tests that had been changed to pass are as strict as before, except the stolen key's, for the reason given there.

## Three fixes that had only seeds
Each of these fails with [its fix](staged-scenes.md) taken out.
- A second receive: `a_forgotten_payment_that_is_listed_again_is_not_claimed_after_a_restart`.
- A fork: `a_report_that_crosses_the_restart_of_its_link…`. That fix is for full nodes. A light wallet ignores such a report, and whether it can then fork was not tested.
- A stale ledger's answer: `a_quorum_of_stale_answers_confirms_no_head_query…`. It empties two notaries, where the seed changed the roster.

## The documents
The list of promises has its earlier wording again for P11, P16, P21, P24, P27, P39, P45, P53 and P77. Where the product falls short of P53, the known issues say so.
The row of two gateways had been deleted with the wait for finality, though it returns once the ledger has signed nothing for a minute. It is back, with a test.
Five rows that were "impossible" only under a choice of design are bugs again. P41's 35 s at rest and P44's confirmations are design, and stay.
