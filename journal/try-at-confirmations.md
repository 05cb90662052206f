# An independent try at confirmations, ranges, the upgrade, compaction, batches and slices

The tester wrote none of this. All runs were on real processes, on one loaded machine, at adc36089 unless another commit is named.
"Before" is a build from just before these changes. Each case ran once, unless a count is given.

## Confirmations
Wallets had grants of 1.00. A cut-off certified kiosk held a trader's chain of 3,000 sends, which ended by paying the customer 500.00.

| | Find | Before |
|---|---|---|
| 1 | **One stall accepted both halves of a double spend** (two runs of two). Two cut-off kiosks confirmed one each. Her history listed two sends with one sequence number as `accept`, `passed` and `clean`. With a limit of 2,000.00 she was shown 1,000.99 from a payer who had 501.00. | She refused one at once, and the other became Risky. |
| 2 | **A source that had lost for good went unnoticed beside the gateway.** The payment stayed `applied` and `delayed` there for the 48 s of her visit. Back at the kiosk she and another stall each accepted 30.00 more of that money. | It was rejected within 12 s, and after her return the payer could pay nobody. |
| 3 | **Honest confirmed money cannot be spent in town** while its kiosk is cut off. Beside the gateway the send was signed and shown to her as applied, and stayed `waiting` for the payee and the ledger. So did a later one of 0.10, though she had just been paid 1.00 of final money. The page's text says that it works "near an agency-approved phone". | It was final in 2 s. |
| 4 | **In a burst of 1,500 payments the stall was not told of 1, 3 and 15,** in three runs of nine, for up to the 150 s that were watched. A look-up by id got 503. Restarting her brought them, and so did the kiosk's uplink. | None in four runs, in which the burst took about three times as long. |

What held:
- She took 90.00, spent it, and was offered 90.00 more under a limit of 100.00. That was Risky after a kill, an old disk, a wipe, a wipe beside a gateway that lacked the sources, and a wipe after 1,500 small incomes.
- A retry of her own order got the same payment after the kill, and 409 after the old and the empty disk.
- With no certified node in reach, a light payee of confirmed money was told to wait. Money that the payer had already spent was then Risky at the kiosk.
- She changed to a full node with the right balance. The change back was refused, as documented, so that run ended there.
- After every other run the healed wallets had the ledger's balances, and no stall had forked.

## The upgrade from 4dd88e3a
The old program made the losses and paid them. Three orders of upgrading were tried: the ledger first (on the earlier build), the agency first, and the phones first.

**The claim held** in four runs of four: with the ledger out of reach the old export had no row, and `approve-loss` refused. Nothing was paid twice, for a plain loss whose
compensation was not yet final, or for one that had passed through two hands. Closing the cheat and running `compensate`, with `--approve` too, paid nothing more.

**Find 5: a loss that the old version set aside is written off unpaid.** A cheat paid a stall 30.00, and she paid 20.00 to another, who stayed cut off. The old export paid the first 11.00, and set 19.00 aside
for "a later export". After the upgrade the second stall came back and lost the 19.00. `compensate` paid nothing, though the agency had inherited 999.93, and a new audit said that others had lost 0.00.
The audit of the old export does warn of it. The earlier build does the same.

## Ranges and periods
Nothing lost money or answered wrongly.
- Three periods were exported through the console, with the second's files deleted and the node killed before the third. They pass one audit, with the totals of the whole export.
- Of 554 doctored copies of a range, 547 failed the audit. One that passed lacked only the last newline of `postings.csv`, and six changed a label that the range does not use.
- Ranges that were missing, repeated or out of order, wrong hashes and bad numbers were refused by `export` and `audit`.
- `backup --after` beyond what the folder has fills the gap. A ledger that was restored from `--through 4` of 12 checkpoints made a new payment final, and kept its postings.
- Small: `backup --after 5 --through 2` succeeds, and so does a number beyond the last checkpoint. Each prints truly what the backup has.
- Small: names that begin with `=`, `+` or `@` are defused in `payments.csv`. The name `a;=3+3` is neither defused nor quoted, which may matter where a spreadsheet splits at semicolons. No spreadsheet was tried.

## Compaction of the wallet log
Two light wallets paid each other 9,078 times, and were killed 11 times while the log's temporary file existed. Old keys were retried throughout, and every key at the end. Each gave its first payment,
454 reuses with another amount got 422, and the balances were exact. In an earlier run a fault of the rig killed a wallet 158 times, so two orders timed out on 503. Its 5,858 payments were exact too.

## Sends dated by the day, and slices (a209c8aa)
The clocks were moved on by 25 hours in a cut-off village, so that requests offered the day.

**Find 6: a restart makes an honest sale Risky.** The stall shows a request, her phone restarts on the same disk, and the customer pays. The payment is Risky and `maybe-claimed`, even once final,
and the till did not count it, though she has the money (three runs of three, light and full). With no day offered, the till accepts it.

Nothing was lost or claimed twice when a stall with a batch was killed, wiped or put on an old disk, spent the batch, or saw two of its payments flip. Her limit still counted the batch after each restart.
Four purchases at one price, with the payer put on an old disk in between and witnesses in reach, were four payments. A change of role was refused, as documented.

A merge of 500,000 blocks came in three slices. The receiver was killed twice and the sender once, and the link was cut for 20 s. The first slice outlasted a kill, and the dumps were equal.

## Changed tests and checkers
These were read, and not run, from 99667399 through 3e25a586. Changes that only add tests, or alter imports, comments or printed figures, are left out.

| Commit | Test | Verdict |
|---|---|---|
| 99667399 | Two browser tests wait for the page | As strict. |
| a03f18e3 | The attacks on light wallets are moved | As strict. Comparing all removed and added lines leaves only names, imports, comments and visibility. |
| 4dd127e6 | `old_disk_forks_beside_a_resting_witness` shares its steps | As strict. |
| 375873ea | The simulation no longer counts a node's route to itself as a certified node in reach | Looser in that case, and justified: there is nobody to ask. It is also what makes seed 5751 pass. The bound on expedited blocks is stricter. |
| f2a99111 | An omitted loss fails the audit | Stricter. |
| 7cdd50ee | An approved inherited debt; the model's heirs | A justified change of expectation. It adds an order of events and both balances. |
| 77c187bb | `a_loss_that_only_the_agency_has_seen…` expects the opposite; `WriteOff::of` | Justified: the runs above confirm its premise. |
| 77c187bb | Bank accounts; cash-outs before the upgrade | Justified by the new rules, with more cases. |
| a04f56a5 | Hundreds of rejected payments must now pass | Stricter. |
| 0f14e124, a57c96a6 | A helper is split; postings go through `PostingCheck` | As strict. |
| 981edb88 | The simulation and the device tests' rig read `proved` for the balance | **Weaker.** The balance that the owner is shown and can spend is no longer the one that these compare with the ledger. At the simulation's end both should equal it. |
| 981edb88 | A passed check must agree with the shown verdict | Justified, and a7a20a42 adds that a node must have said so. None of the added checks forbids showing two rivals as applied (find 1). |
| adc36089 | The log's growth is measured with no slack | Justified. It is still expected to fail. |
| a7a20a42, 86f0a1db | Three new events are listed as rare | As strict: tests of their own seeds require them. |
| 18a49e58, b26758de, 0ea35a5c | Packed proofs, days, waiting sends | Stricter. |
| 3e1507d3 | `a_recent_root_ends_the_scan…` anchors 300 checkpoints for 100 | Justified: a window of recent checkpoints grew from 64 to 256. The assertions are the same. |
| 40b0b6a8 | `a_restored_payer_who_buys_the_same_thing_twice_pays_twice` | **Eased,** though new in this round. The stall now gets her second payment only because the test answers the payer's question for her. Its name promises more. |
| e010e3cf | `a_restart_or_another_packer_goes_on…` | **Eased in part,** and new in this round. The bound was 110% of the bundle in all, and is now 105% of what was left. Bytes that are lost with the link have no bound. |
| f6cd0b60, 81f5dea8, 49cb7433 | Large proofs: a payer also withholds the new kind of page; offers are no longer dropped | Justified. The assertions end as they began. |
| 59e6e062 | The simulator's checker lets `accept` follow `shown` | A justified change of expectation: only for a provisional payment whose check has passed, with two new negative cases. |
| eea33dc1, 67c99eda | One expected failure fewer; a new attack | Stricter. |
| | `only_the_end_of_the_route_denies…` | **Eased** before it landed, by its author's account: it failed at 25.8 s of 30, and now watches for 15 s. |

The golden files of messages and records were regenerated, and were not examined.

## Not tried
A browser, a lying certified node or invented sends, proofs of 8 to 128 KB as a case of their own, a new ledger key, forced sends, forfeits across the upgrade, PostgreSQL, and ranges that have forks or are large.

fb6d6ba3 is meant to fix finds 1 and 3, and a7f0877b find 4. **This tester retried no fix.**
These runs also missed a bug that the check of the promises then found: a wallet that held confirmed money claimed its own send.
