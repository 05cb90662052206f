# A restart, a lost disk or a claim improved the advice

**Found by** independent tests of the core, of the clients and under recorded load, and a review of the known issues.

**Cause.** Several inputs of the advice were only in memory, or held only while a payment was unclaimed. Each role also had its own copy of some rules.

**Fix.** `Facts::advise` in `wallet/src/advice` now gives every answer, and what counts against a payment is durable.

| How it showed | Now | Test |
|---|---|---|
| A full node's restart ended its disputes, for its owner and for its light stalls. | They are in `disputes.log`, with the payments that an undescribed backlog has held up. | `a_full_node_s_restart_ends_no_dispute`, `nor_does_a_kiosk_s_restart…` |
| A stand-in accepted spent money once the link to its node's backlog broke. | It is given the lattice's doubts. Its own copy of the wait is deleted. | `a_stand_in_does_not_accept_spent_money_once…` |
| A restart in mid-check gave "Hand it over". | The wallet log says what was in reach, and a start counts that as in reach just now. | `restart_in_mid_check_accepts_spent_money`, `a_restart_does_not_end_the_wait…`, `nor_does_it_end_the_check…` |
| `maybe-claimed` ended with a restart, and `unanswered` with the heartbeats or her own claim. | The wallet log keeps the doubt, and what the check rested on. It stands until a node says something new. | `restart_turns_a_maybe_claimed…`, `a_check_that_the_ledger_has_left_unanswered…` |
| A restarted kiosk took its warning back if it had any newer checkpoint. | A node takes a warning back only when it reaches the ledger. | `kiosk_with_any_newer_root…` |
| A lost disk took a sale that had lost off her limit, if it was batched or no other disk had its receive. | After a lost disk, or a batch that only the guard knows of, every earlier payment that finally moves nothing counts for what is owed. | `lost_disk_frees_the_limit_of_a_batched_sale…`, `lost_disk_frees_a_full_stalls_limit…` |

Two warnings rested on what a node lacked, and durability would have kept them:

| How it showed | Now | Test |
|---|---|---|
| A kiosk called a traveller's earlier payment a replay, since it had seen his newer leaf first. | It marks that warning as the milder kind. The stall heeds it only for a payment that she had not claimed. | `kiosk_warns_of_an_honest_travellers…` |
| A cut-off full stall called money untraced, since its payer had also claimed a send that the stall lacked. | It ignores such a receive as a light wallet does, until the ledger has been in reach for a minute. | `full_stall_calls_honest_money_risky…`, `full_stall_calls_an_honest_code_risky` |

**The check.** The deterministic simulation does not check this rule yet. A first version is in the history. It led to one fix: `disputes.log` could go before the blocks that
ended a dispute were durable. A later version still failed 4 of 1,000 seeds, each within 0.4 s of a message. Those were not traced, so they may be faults of the product.

**Cost.**
- One synced entry of the wallet log when the best node in reach changes, which is at most about twice a minute.
- After a restart beside the ledger, provisional payments wait up to 60 s.
- A kiosk's warning stands until it reaches the ledger or the payment is final, even if a walker has brought the payer's good standing.
- After a lost disk, an earlier final loser counts against the limit even if she had refused it, or a cheat has backdated it. He owes her that sum, and saving the limit writes it off.
- A cut-off full stall now claims money that an invented receive and a fork could make wait, as light wallets always did.

**What remains.** A full disk keeps new doubts only in memory. An old disk forgets the doubts since its backup, and the sales whose receives no other disk had.
