# B2, B3: a payer signed over her saved payment while its witness's circuit batched

## How it showed
A tester found this on real processes. A full phone paid, with a full node as her witness, lost her disk, and started beside the gateway. The witness reached that over a busy circuit, whose next batch was 14 s away.
The ledger named her old head, she signed after 6 or 12 s, and the saved payment was lost. Every node had a working path to the ledger throughout.

## Cause and fix
A light wallet sends what it has signed or witnessed along its route at once. A full node left that to the gossip, and a circuit has none: it batches for up to 45 s.

**Invariant.** A block for which a node with a route to the ledger has signed a receipt waits for no batch on its way there.

The witness now sends it ahead, and so does each full node after it that has a circuit on its route ([the rule](../docs/protocol.md#witnesses-and-head-requests)).

| Option | Why not |
|---|---|
| Wait longer after every start. | It would take 45 s for each circuit, and she cannot know how many there are. |
| Pass head queries down the circuits. | The witness may be behind any gateway, so every start would cross every circuit of the mesh. |
| Start a session for each receipt. | That is a reconciliation for each payment, which batches exist to avoid. |
| Send the block only once the payer's link goes down. | That takes 10 s to notice, and an old disk signs after 6. |

## Tests
`device/tests/light/delivery.rs` has both disks, one circuit and two, full links before and between them, and a light payer whose own query has not left.
The deterministic simulation excused these forks. It now counts a block as in reach if a full node has witnessed it while it had a route to the ledger, and still has one.

## Cost
Two messages are new in protocol 3. A payment that a full node behind a circuit witnesses crosses the route once more: one signed run, and the circuit's signature, which up to 8 share.
Nothing is sent where full nodes alone lead to the ledger, nor for a light payer whose query passes through her witness. A link carries at most two such messages in a second.
Past 16 paying accounts a second behind one circuit, the rest wait their turn or the batch, so the race is then open again for those.

## A stall's receives
A tester then forked a full stall the same way. A receive gets no receipt, so hers waited in her neighbour's batch, and on an old disk she claimed the same payments in another order.
A full node with a circuit on its route now sends its owner's receives ahead too. Having each neighbour do that would send a copy for each of them.

The test is `nor_does_a_full_stall_sign_over_her_receives`. The cost is one more run along the route for each claim, or for all that she makes in 500 ms, with up to four earlier receives in it. A stall that claims counts among the 16 accounts.
The simulation still counts only blocks with a receipt as in reach.

## What remains
`nor_does_a_payer_behind_a_crowd_of_others` is expected to fail: 128 accounts pay at once behind one circuit, and the next payer's block needs 8 s to leave.
A higher rate was not tried. It would only move the limit to that of the road, and let a crowd of keys fill that. A cure must tell the ledger that blocks are waiting, so that it can say so in its answers.
