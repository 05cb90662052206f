# B15: a change of role took back "final"

## How it showed
Two testers found this on real processes, with no fault. A wallet showed two payments as final, and was started in the same folder with `--light` added or dropped, beside a node that was behind.
It showed one as provisional, answered 404 for the other, told a stale balance as final, and refused a funded order. Going back to an earlier role did the same beside any neighbour.

## Cause and fix
Each role reads only its own log, and took that for the newest that there had been.

**Invariant.** A device says nothing that goes back on any log in its folder.

Each start already opens the other role's log, to look for witnessed blocks. It now keeps that log's last checkpoint or state root, and [withholds those answers](../docs/disk-format.md#changing-role) until it has got as far.
Nothing new is written: both logs stay in the folder, so a restart finds the same number again. A new ledger key lowers the number to that of its last repeat.

Marking the old log as not caught up would not do, since a certified node that is behind ends that wait.

## Test
`device/tests/light/roles.rs`: both ways and back again, beside a certified node that is behind, and across a restart.
It showed a hole in the first version: that node's "no such payment" was remembered, and told as 404 once the wait was over. Such answers are now dropped when it ends.

## Cost
After a change of role in a cut-off village, the owner may have no balance but the last known one until the checkpoints or a certified node come. She can trade, and an order beyond that figure gets 503 in place of 422.
A full node waits for the light wallet's newest root, even if a walker brought that and nothing rested on it. A light wallet reads the block log at each start until its wait is over.

## A provisional payment was denied
A tester then went back from `--light` in a cut-off village, with no checkpoint since the full node had last run. A payment that she had claimed was 404, and a funded order got 422.
Only final payments were compared, and she was not its witness, so the start was not refused either. A full node is now also behind while it lacks a payment to her that the light log has counted, unless that has lost for good.

The test is `going_back_to_a_full_node_denies_no_provisional_payment`. The cost is the same 503s, until a neighbour brings that payment. Refusing the start would have stopped her trade.

## The balance was then withheld for good
A tester showed that this wait had no end if no neighbour ever brought the payment, or if it was far along a dead branch, where the checkpoints do not show that it has lost.

**Cause.** The node waited for others to bring what was in its own folder.

**Fix.** Once it has the light wallet's checkpoints, it takes the proofs of those payments from the light log into its lattice (`import_light_proofs`). So it waits for no block, and the payment reaches the ledger.

**Tests.** `nor_does_it_withhold_her_balance_for_ever` and `nor_if_the_payment_is_far_along_a_dead_branch`. The test above required that no balance be told, and now requires that none be told without the payment.

**Cost.** Those blocks go in past the caps on an account. A light wallet's own limits bound them.
