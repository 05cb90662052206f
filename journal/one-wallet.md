# One wallet for all devices

**The problem.** An owner reads her account from a lattice or from a light wallet. A lattice can do nothing with a leaf, so a cut-off kiosk refused every traveller's money from town
([B29](b29-cut-off-full-stall.md)), and a node that was far behind needed a second store, the stand-in ([B28](b28-far-behind.md)). Each feature for owners is written for two views, and each change of store
needs proof that it takes nothing back.

**The aim.** Every owner reads a light wallet. A full node has no owner, and is merely the nearest server of the wallet on its device.
That deletes the lattice's view, the going over and back, and the warnings that one store keeps for the other. It is not done: the first of four steps was built, and [reverted](#why-step-1-was-reverted).

## Options
None but the last was built. They were weighed by reading the code.

| Option | For | Against |
|---|---|---|
| A lattice that can start an account from a leaf | One store | Verdicts would no longer follow from the blocks held, which is promise 2. |
| Leaves beside the lattice, for the owner's undecided payments alone | No change of store | A third mechanism, with its own log, room and numbering. She could not spend the money. |
| Merge the two views, payment by payment | No change of store | Both views stay for good. |
| Always run the wallet, now | Deletes the most | The wallet must hold every proof, in 4 MB, at about 700 bytes of heap a block. A busy kiosk would refuse money that its lattice has judged, and the agency could not pay a round of grants. |
| Make the node its wallet's server, and use the wallet when a payment needs it | The aim needs that server anyway. Nobody changes store without cause. | The stand-in stays for now. |

## The steps
1. **The node serves its own wallet.** Built in 34c42ab5. The queries are the usual ones over a route of no links, so restoring, checks and flips needed no new logic.
   The owner goes over only when a payment needs leaves.
2. **The wallet takes its own node's verdict in place of a proof.** It then holds only what the lattice cannot judge, and the node builds proofs on request. This lifts the limit on room.
   It is the same change as letting a certified node's confirmation stand in for a proof, so the two should be one piece of work.
3. **The wallet can mint, and keeps a history of any length,** by looking old payments up at its node. The agency can then use it.
4. **Start with the wallet, and never go back.** Delete the rest. An upgraded node restores its wallet from its own lattice, as in step 1.

## What step 1 had to get right
- The node's word never passes a check. A wallet that has been to the ledger may be a month ahead of its lattice, which would pass a replay of the old state. For the same reason the lattice's age
  explains an old proof only if the owner's own leaf is as old.
- Its word saves no payment, since it is the same disk. It does not restore a wallet that has been set back, which may have known more.
- A payer in range is answered only once the owner has gone over, so she still signs nothing that the payee cannot judge.
- The lattice's proofs are no longer cut at 128 KB on their way to the wallet. Otherwise one traveller would have left the village's own money `waiting`.
- The wallet does not wait the usual 5 s for a better word from its own node, since both are shown the same evidence. But it does not turn to that node while a check of another's is pending.

**The price.** Anybody with a newer state root and an enrolled key can make the owner of a quiet, cut-off full node go over. Her history then begins again, her earlier sales show as `maybe-claimed`,
and she has a light wallet's room until the road opens.

## Tests that were changed
Six tests in `cut_off_stall.rs` require that a payer is refused before she signs what the stall cannot judge. Their stall now has no room for proofs, as in a busy village, so it still cannot. Their assertions are the same.
The simulation's rule that a check fails only on a certified node's word now exempts the word of the wallet's own node, which crosses no link. Its rule for passing is unchanged.
Its rule that a certified node in reach gets time to answer no longer takes the device itself for such a node.

`so_she_is_if_she_has_left_town…` allowed a refusal or an acceptance, and now requires the acceptance. Its payment was above the test's limit, which had never shown, so the limit is now the payment.
A failure of it was first blamed, wrongly, on the 5 s wait. Three tests in `stand_in_attacks.rs` need a proof that the stand-in cannot take, and now shrink its room as well as its messages.

## Why step 1 was reverted
In [the check of the promises](promise-check-8.md), gateways that were only briefly behind showed fresh payments as `unchecked`, and one called eight honest payments `maybe-claimed`.
That happened in 8 of 12 runs with this step, and in none of 12 without it. Those runs differed in other commits too, but only this one moves an owner to a light wallet sooner.
So going over is not free, and should happen once, at the start (step 4), and never on a payment's account. The changes to the tests were reverted with it.
