# A sweep of 113,000 fresh seeds, and four planted bugs

## The sweep
The build was optimised, with its assertions on. The seeds lie from 8,420,000,000 above 0, 2^57, 2^60 and 2^61, so none is of the ranges for batches or staged scenes.

| Code | Seeds | Failed |
|---|---|---|
| 4727a333 | 51,000 | 40 |
| The change of 1aec7401, on a slightly earlier base | 55,000 | 15 |
| 1a956fb3 | 7,000 | 1 |

No sweep ran on the fixes after 1a956fb3. The failures showed four bugs, which are fixed:
- [A neighbour's bundle passed for another's backlog](backlog-taken-for-delivered.md). Three of the five seeds in which [a doubt had ended](promise-check-13.md#seeds-and-planted-bugs) pass with this fix.
- [A kiosk's dispute ended with a stand-in](dispute-lost-with-a-stand-in.md).
- [A light wallet did not repay a lost send](lost-branch-behind-a-shortcut.md).
- [A short send spared a cheat his hour](cheat-with-a-short-send.md).

We traced about half of the 27 doubts that ended at 4727a333. The others pass since these changes.

## Where the checks were wrong
Each is now [an allowance](../testing/deterministic-sim/README.md), which a sweep counts. A second reader asked for the counts, and for the condition on a certified node's word.

| Seeds | What the check did not know |
|---|---|
| 144115195385861038 | Nothing was lost. The flipped bit took a stand-in's leaf. The payment was in the wallet log and the lattice, its owner could not sign meanwhile, and it ended final. |
| 7310006104, 144115196495872198, 144115196495875123 | The owner went over to a store that already had the evidence. |
| 7310006191 | A stand-in checks no payment of hers to herself. |
| 1152921513026852833 | The wallet had dropped a carried block for a new ledger key, before the crash. |
| 8420002383, 1152921513026852753 and five more | Every copy of a confirmed payment's chain was destroyed. It stays in her balance, which is wrong, but looks like a cut-off village's money. `confirmed_money_leaves_her_balance…` shows that limit. |

## Open seeds
Each has an expected failure in `seeds.rs`.

| Seeds | What happens | Traced |
|---|---|---|
| 8420000791, 2305843017633727217 | A light heir can pay an inherited debt only whole. With less she stays flagged, even if she has the part that is due. | yes |
| 1152921513026948812, 2305843017633757921 | An heir repays 5 cents, or 1, more than she has finally inherited. The full node probably counts an income that is not final, and the light wallet was tapped twice in a second. | in part |
| 8420074301, 144115196495913960, 8420102453 | A doubt ends in a step with no message. In the first the backlog had come. In the second a kiosk could not judge the payment, and a link was lost. | yes, in part, no |
| 8420050997 | A stand-in with a history of one payment forgets a finally lost one, and the lattice that takes over lacks it. | in part |
| 8420108539 | An order of one cent to herself is questioned as the retry of a discharge. | yes |
| 2305843017633757184 | A light wallet goes on flagging a forked owner whom the ledger does not flag. | no |
| 144115196495932563 | A witness that was paused twice, on a full disk, has not offered its block on one link. | no |
| 8420050345, 8420102383, 1152921513026942219, 1152921513026936462 | A mesh of 19 to 30 wallets with a lying relay has not settled after 300 s. | no |

## Planted bugs
Four had got away from 1,500 seeds. We planted each again, and a directed test that CI runs failed.

| Bug | Test |
|---|---|
| `report-altered` | `no_forged_or_replayed_report_confirms_a_payment` |
| `accept-before-comparing` | `an_old_disk_accepts_nothing_while_she_knows…` |
| `restart-forgets-doubts` | `a_check_that_the_ledger_has_left_unanswered…` |
| `confirmed-spending-frees-limit` | `confirmed_money_counts_against_the_limit…` |
