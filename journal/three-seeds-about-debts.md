# An heir who overpaid, a flag that never ended, and a cent that was questioned

These are [open seeds of the last sweep](seeds-and-planted-bugs-14.md#open-seeds). Two no longer failed, since other changes had altered their courses. They passed on 1f02faaf and 1a956fb3 too, and failed on 4727a333 with the patch of 1aec7401, where we traced them.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 1152921513026948812 | A full heir counted an income of the closed account that was not final. | It counts once it is. | `an_heir_owes_nothing_from_an_income…` |
| 2305843017633757921 | A light wallet listed due and excused inherited debts alike. An heir who was flagged paid the first, and then a second that she did not owe. | The due part is a debt of its own kind, which the page says that she must pay, and a tap pays no more. It may be paid in part. | `a_light_heirs_taps…`, `a_light_heir_who_has_spent…` |
| 8420108539 | A discharge has no key in the wallet log, so it passed for a forgotten order of one cent. | Declarations match no order. | `a_cent_to_herself…` |
| 2305843017633757184 | Every copy of a losing branch's first block was destroyed. A light stall held the second, and spread the proof of the conflict. No full node could keep that block, so the ledger saw no fork and signed no standing. | A full node expedites such a proof to the ledger, which signs a standing. | `a_fork_whose_losing_branch…` |

We had guessed that the light heir's tap forgot what she had signed. It did subtract that.

For the last, a light wallet could not clear the account by itself, since it cannot tell whether a debt is left. A message of its own was not needed, as expedited evidence already crosses light relays.
A cheat gains nothing by it, since a harmless fork gets him the same standing. The ledger waits a minute for the blocks, and until it has anchored that sequence number.

**What remains.** The stall's sale on that branch is owed by nobody, like any payment whose every copy is gone. If the proof is lost on its way, or the ledger restarts, it comes again only with a wallet's next link to a full node.
