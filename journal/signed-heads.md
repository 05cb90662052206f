# A late block's signed head goes ahead of it

## The problem
An owner on an old disk waits 6 s after the ledger has told her where her chain ends. A saved block that is still on a congested road then forks.
[Deleting the filter](live-circuits.md#what-the-filter-covered) of waiting accounts left three such cases open, and two mechanisms for the rest: one kind of query for light witnesses, and another for full nodes.

## Options
| Option | Outcome |
|---|---|
| The filter again | Not built. Any key could set it and hold up every start, and it held an owner for 120 s at most. One filter of 2,048 bits would always be full at a ledger with 400,000 accounts. |
| The ledger withholds its answer while it knows of a later block | Not built. It holds her for 120 s at most, and not at all once she has had an answer. |
| The signed head in a query | Not built. The first certified node ends a check, and it may stand before the congestion. |
| The signed head from hop to hop | Chosen. It is one block and its signature, and only the owner's key can make one. |

The ledger cannot attach such a block, but a full node already remembered those, to spot forks while it is cut off. A head query is now told of the highest.
That is proof, so it stops the owner until she has the chain or overrules the wait.

Heads and chains have a queue each. In one queue, a flooder's chain of 8 KB would hold a head up for 4 s at each relay.

## What failed
Heads first went only along the route. After a minute of congestion the relays gave that route up for a kiosk nearby, and the test with a flooder forked.
A device with no route to the ledger now uses the neighbour with the least distance.

## The owner's own head
A full node also sent the head of its owner's receive, alone. If its disk was lost before any peer had the blocks before that one, the owner waited without end for a chain that nobody had.
On an overloaded machine that failed `forgetful` (seed 1766950604) and `returning-valley` (3035489686) in one run of CI, and probably `far-bulk` (865535677) before. We matched their logs to this cause, and could not replay them.

Sending no head would let an old disk claim the payment again, and a bounded wait would fork behind a slow road. So the node now sends all its owner's blocks since her last saved payment, and the first full node with her earlier blocks keeps them.
If they are over 8 KB and a payment is unsaved, it sends nothing. The cost is about 70 bytes for each further block, on a road that is already late, and more than six blocks take the slower queue.

## What remains
- If the witness is lost after it has sent the head, the chain never comes, and the owner must overrule the wait. That is so even if the branch has already lost.
- An owner's unshared blocks that pass no full node with the blocks before them leave only their hashes at the ledger. So do over about 110 receives in a row. A lost disk just then still needs an overrule.
- A wallet whose disk never signed the dead branch waits until that chain arrives. No rule can do better: a head says nothing of the blocks before it, so it may as well follow her winner, on a disk that is newer than hers.
  A disk that did sign the branch does not wait (`the_head_of_a_dead_branch_that_her_wallet_log_has…`).
- A block that came in a large bundle has no signature of its own, so only its witness can send its head.
- A gateway that answers a crowd's head queries itself does not name such a head. It withholds its answer until it has the chain, which holds the owner for 120 s.
- A relay that drops heads is not detected. The witness's query and gossip still find a way round it.

## Tests
`a_chain_that_is_too_long_for_the_urgent_lane…` and `a_flood_of_expedited_blocks…` are in `light_witness.rs`. `a_full_witness_behind_a_congested_road…` and `a_full_node_that_has_not_witnessed…` are in `delivery.rs`.
All but the flood, which needs the new message, fail at bf87313d. The two tests that a prompt road carries nothing extra now count `Expedited` too.
