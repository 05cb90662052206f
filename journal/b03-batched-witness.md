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
Past 16 paying accounts a second behind one circuit, the rest wait their turn or the batch, and are [announced](#behind-a-crowd).

## A stall's receives
A tester then forked a full stall the same way. A receive gets no receipt, so hers waited in her neighbour's batch, and on an old disk she claimed the same payments in another order.
A full node with a circuit on its route now sends its owner's receives ahead too. Having each neighbour do that would send a copy for each of them.

The test is `nor_does_a_full_stall_sign_over_her_receives`. The cost is one more run along the route for each claim, or for all that she makes in 500 ms, with up to four earlier receives in it. A stall that claims counts among the 16 accounts.
The simulation still counts only blocks with a receipt as in reach.

## Behind a crowd
A tester then had 128 accounts pay at once behind one circuit. The next payer's block needed 8 s to leave, and her old disk signed after 6.

**Invariant.** While a witnessed block waits its turn, the ledger's answer to its payer says so, and she does not take that for the end of her chain.

The node where blocks wait sends a Bloom filter of their accounts along its route, ahead of them. It has 256 bytes for any crowd, and a larger crowd only makes it name more accounts falsely.
The node that answers a head query sets a flag if the asker is in it, and closes the query when that changes. The flag is hearsay, and shares the 120 s that each start gives to all hearsay.

| Option | Why not |
|---|---|
| A higher rate | It moves the limit to that of the road, and lets a crowd of keys fill that. |
| The ledger puts off its answer. | Relays withdraw a route whose answers are late, so one liar could break every route. |
| The query fetches the block. | It would have to cross every circuit that has a queue, and come back, within her 6 s. |
| A list of accounts, or one flag for all | The list grows with the crowd. The flag makes every start in the mesh wait for any busy market. |

The tests are `nor_does_a_payer_behind_a_crowd_of_others` and the five after it: another gateway, both roles, two circuits, a block that is pushed out of the queue, and a liar.

**Cost.** Nothing is sent while at most 16 accounts wait. Beyond that, each link of the route carries 260 bytes every 3 s, or at most twice a second while more accounts join.
One start in 2,048 for each waiting account waits needlessly, until up to 20 s after the queue has gone, or for 120 s if the queue has overflowed.
A liar can name everybody, and each start in the mesh then takes 120 s in place of 6. A phone that has not signed since its start may also be made to repeat its query, at most once in two minutes after the first few.

The protocol's version is the same. The announcement is the first optional message, and the flag is in a field that a head query's answer left empty. An older build skips both, so it neither passes the announcement on nor waits for it.

## A witness whose way to the ledger is new
**How it showed.** Two of these were found by reading, and the others while reproducing those. In each, a payer on an old disk signed over her saved payment while its full witness had a route to the ledger.

| The witness | Cause | Test |
|---|---|---|
| got its route over 45 s after the receipt, behind a busy circuit | The block had expired from the queue, and waited for a batch. | `…gets_a_route_minutes_after_its_receipt` |
| was still opening its circuit | It sent nothing, and announced nothing. | `…is_still_opening_its_circuit` |
| had sent the block to a node that then died | It sent each block once. | `…has_to_change_its_road` |
| had restarted | The queue is in memory. | `…has_restarted` |

**Invariant.** Each block in the queue goes along each new way to the ledger until it is anchored, and is announced while it cannot go.

**Fix** (`device/src/delivery.rs`). A block stays in the queue when it has gone or expired. When the next full node on a route to the ledger changes, all that are not anchored are queued again.
While the circuit is opening they are announced, and full neighbours are told to send theirs ahead. A full node has no record of its receipts, so a start fills the queue with the newest blocks that have their own signatures and are not anchored.
The tests are in `device/tests/light/delivery.rs`, and all four failed before.

**Cost.** No format or message changed. After a heal, a restart or a change of circuit, a full node behind a circuit sends up to 256 signed blocks ahead again, at the same 16 a second.
Their owners wait up to 20 s longer than that takes, or than the circuit takes to open, if they start meanwhile. Where no circuit can open, they wait their 120 s until their blocks are anchored. `road` was not run with this change.

## What remains
- The announcement must reach the ledger within her 6 s, as the block had to. It shares a circuit's stream with the blocks that were sent ahead before it.
- She waits for at most 120 s, so a block that has overflowed the queue, and then waits for three batches or more, can still come too late. That is [the limit of all hearsay](b03-light-witness.md#what-remains).
- The queue has 256 accounts. Those that are pushed out while the witness has no route, or that a start does not find, are neither sent ahead nor announced. That was found by reading.
  `nor_does_one_whose_cut_off_witness_has_more` is expected to fail, and with one payer fewer it passes. There the others have taken their own blocks to the gateway. When they had not, all the blocks reached the ledger within a second.
- A gateway that has over 16 head queries at once answers the rest itself, and knows only of the announcements that have passed through it. `nor_does_a_payer_who_starts_with_many_others…` is expected to fail.
  If it passed every query on, any key could fill its uplink. So the ledger would have to pass announcements down to its gateways. The present message cannot do that: a released build would send it back up, and no account would ever expire.
  A prototype of about 25 lines added a second optional message, with the same filter, which the ledger sends at most twice a second and a gateway only remembers. That test then passed, and so did the two with a liar. Nothing else was run.
  It was left out because it adds to a released protocol. It changes no format or table, and an older gateway would skip it.
