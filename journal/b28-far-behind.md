# B28: a full node that was new, far behind or out of room did not serve its owner

**How it showed.** On a new full node the owner could not pay until all of everybody's history had come. On one that was far behind she saw no balance after
a restart, and nothing became final, until the backlog had come. A gateway's owner saw no finality during its download.

**The cause.** She read her account only from the lattice, which can take a block only after all before it, and count a checkpoint only with all that it anchors.

**The fix.** Such a node runs an ordinary light wallet for her, [a stand-in](../docs/light-wallets.md#a-full-nodes-stand-in). No message and no rule on signing has changed.
The invariant is that a change of store takes back no block of hers, no verdict and no finality.

We first switched to the stand-in as soon as it started. That stopped an owner who could pay until it was restored, which a false route could prolong, and it had to be ruled
out whenever she held provisional money. So the stand-in is now restored in the background, and she goes over only when it says all that the lattice says.

**The tests.** `device/tests/light/catching_up.rs` has a new node, a new gateway, a node that was switched off, and one that traded while cut off. It also has a power cut,
catching up with a stale node, retries across both changes, and her later block on a neighbour or only in the lattice. `regressions/behind.py` does it over a slow link.
In half of its seeds the deterministic simulation starts a stand-in within 1.2 s. It holds the stand-in's blocks, final verdicts and balances to the oracle, applies the rules on
signing to it, and compares her payments before and after each change of store. What her page has shown as final must be so after a restart. The checks of a light wallet's
advice that rest on its queries and its history are not applied to a stand-in.

**The cost.** A node that is a minute behind has a light wallet's heap, log and queries as well. None of that was measured. Each change of store reads the wallet log
again, and closes her open requests. An owner who has gone over has a light wallet's limits until the lattice is level, even if her village is cut off meanwhile. There are two new files in the data folder, which older versions ignore.

## What was tried against it
`device/tests/light/stand_in_attacks.rs` found these, which are fixed:
- The stand-in was shown a cheat's two blocks, and dropped them unless it held their past. It then advised accepting his money. It now takes the lattice's word.
- Going over forgot her settled losses, and so reset her limit. The lattice now tells her of them, at each change of store and at each start with a stand-in.
- A new ledger key reopened the stand-in's final payments, and she then went back to a lattice that lacked them. She now waits for the repeats, and may overrule the
  wait for a certified node, as on a light wallet.
- An overrule was spent only once the lattice had caught up, so an old one ended the wait that a new ledger key begins.
- A start with `--light` stranded a saved payment to her that only the stand-in's log had. It is now refused.

A lost or damaged stand-in log, and a lost marker, did not make her sign over a block that only the stand-in had held.

A second review found these:
- She went back to a lattice that lacked a rejected payment, which was then unknown, and no longer counted against her limit. The other store must now hold every payment that has a verdict (`she_does_not_go_back_to_a_lattice_that_lacks…`).
- She left a lattice that had refused some account's blocks, and so called its money untraced, for a stand-in that knew nothing of that. She now stays (`she_stays_with_a_lattice…`).
- A certified node's word on her last block was compared with the stand-in's blocks even while she read the lattice. It is now compared with the store that she reads. No fork was reproduced: the blocks in the same report stopped her.

The simulation found that the comparison passed over provisional payments that the lattice had archived, so one went from `applied` to `waiting` (seed 9109193). It now reads her own chain and
the unclaimed sends (`an_archived_provisional_payment…`).

A tester then found that `GET /v1/history/ID` answered 404 for her final payments just after she had gone over, since the stand-in gets those a page at a time. While only the lattice holds one,
the answer is now 410 if it is final, and otherwise 503 (`a_payment_of_hers_that_only_the_lattice_holds…`).

## A full disk: tried, and undone
To let her sign while the block log cannot be written would split every rule on what must be durable in two. So we had the lattice stop fetching while 16 MB were still free, and a stand-in serve her.

A tester showed on real processes that this was worse than the bug:
- The node relayed nothing, so the full nodes behind it saw no finality for as long as it was short of room. In one run an accepted payment lost to a later double spend for that reason.
- It said that it had caught up, answered 404 for other people's final payments, and told their stale balances.
- It could not change to `--light`, since the payments that it witnessed never became final in its lattice.

The reserve is gone. A node uses all its room (`a_node_that_is_short_of_room_uses_all_of_that`), and its owner cannot pay once that is used up (`a_full_node_that_is_out_of_room…`, expected to fail).

## What remains
- **After void checkpoints** a stand-in may have no proof of her money until a certified node answers (`so_has_that_of_a_new_node`), like any light wallet whose leaves are all void. It is given the lattice's leaf when
  she goes over, which cures that until it next compacts, if the lattice has one. To give it later does not work, since no root of a replaced key is believed. To send her back to the lattice would take back finality.
- **Two nodes with stand-ins** that are cut off may be unable to trade (`two_nodes_with_stand_ins_trade…`). A full payer sends a full payee no proof of funds, and neither lattice has the payment that brought the money.
  The payment is saved, and reaches the payee's page when she has caught up. The cure would be for the payee to ask for that proof, as a light wallet does.
- Just after she has gone over, the list of her history may lack older final payments, as a restored light wallet's does.
- A reader found the simulation's checks weaker while a stand-in serves. Her new blocks get a light wallet's check of durability. Between changes of store, nothing catches a final payment that becomes
  provisional, or a wrong provisional verdict. Finality across a restart is not checked after any new ledger key.
- With no certified node in reach, a new node's owner waits for the download, as a new light wallet's waits for such a node.
- She stays with the lattice while it has refused some account's blocks, or while one of her provisional payments has a proof that a light wallet has no room for.
- A stand-in hears of a cheat only when the lattice holds the proof, when a light neighbour shows it one, or from a certified node's check. It does not hear of blocks that the lattice refuses after she has gone over.

## A starved node was sent the same bundle for ever
`it_says_so_only_once_it_has_all…` in `device/tests/light/floor.rs` began to fail when other fixes changed its timing. A starved node always asked for all that its last checkpoint did not anchor. If more than a bundle's worth of
blocks lay before the gateway's next checkpoint, the answer had no checkpoint, so the next request and its answer were the same.

A second request from the same checkpoint now names where the last bundle ended (`Sessions::request_from_afar`). `it_catches_up_though_several_bundles…` failed before. No message changed.
If either node restarts between two checkpoints, the bundles since the first of them are sent again.
