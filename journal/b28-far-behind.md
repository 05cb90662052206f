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
In half of its seeds the deterministic simulation starts a stand-in within 1.2 s. It [checks that as a light wallet](#the-simulation), and compares her payments before and after each change of store.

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
- She left a lattice that had refused some account's blocks, and so called its money untraced, for a stand-in that knew nothing of that. The stand-in is [now told](#refused-blocks).
- A certified node's word on her last block was compared with the stand-in's blocks even while she read the lattice. It is now compared with the store that she reads. It takes a neighbour
  who shows the block to the stand-in alone, and a relay that strips the reports, to make her fork without that (`nor_if_only_a_certified_node_s_word…`).

The simulation found that the comparison passed over provisional payments that the lattice had archived, so one went from `applied` to `waiting` (seed 9109193). It now reads her own chain and
the unclaimed sends (`an_archived_provisional_payment…`).

A tester then found that `GET /v1/history/ID` answered 404 for her final payments just after she had gone over, since the stand-in gets those a page at a time. While only the lattice holds one,
the answer is now 410 if it is final, and otherwise 503 (`a_payment_of_hers_that_only_the_lattice_holds…`, and on real processes `a_final_payment_that_only_the_lattice…`).

She can write off a loss that only the lattice lists (`she_can_write_off_a_loss…`). A client is told when the payer of an old final payment forks (`a_client_is_told_when_the_payer…`).

A reader suspected the marker that a start with `--light` leaves behind. The next full node does start with that stale stand-in. In four cases it took nothing back, told no wrong balance and
did not fork, since the node withholds its answers until it has got as far as the light wallet had (`a_stand_in_from_before_a_time_as_a_light_wallet…`).

## Two stand-ins could not trade
**How it showed.** In a test of the first fix, two nodes with stand-ins were cut off, and one paid the other. The payment did not reach the payee's page.

**The cause.** Full nodes exchange only blocks, and the proof of funds was in the payer's stand-in alone.

**The fix.** A stand-in that serves now runs a light wallet's exchange of offers, wants and supplies on the links to full neighbours. It therefore also relays payments, fetches large proofs
in pages, and passes on cheats' proofs. The lattice takes what it can of each supply.

**The tests.** `two_nodes_with_stand_ins_trade…` and the four `so_they_do…` after it: a later meeting, a third node between them, a proof in pages, and a long settled chain.

**The cost.** No message is new, but those of the exchange now also pass between full nodes. One with no stand-in, or of an earlier build, ignores them. A stand-in carries other people's blocks
within a light wallet's budgets. The traffic was not measured.

## A new ledger key left a stand-in with no leaf
**How it showed.** In the attacks on the first fix, a new node's owner could not pay after a key that voided checkpoints, even when she overruled the wait.

**The cause.** All her stand-in's leaves were void. Her lattice had the checkpoints that stand, but no root for them, since no root of a replaced key is believed.

**The fix.** The lattice needs no signed root: the new key's first checkpoint names the last that stands by its hash. It builds the state tree of that checkpoint, and gives the stand-in her leaf
under a root with no signature. Others drop that root unread, as they do any from before a new key.

**The tests.** `so_has_that_of_a_new_node`, `that_proof_is_of_no_more_than_she_has…`, `a_second_new_key_does_not…` and `that_leaf_does_not_make_her_sign_over…`.

**The cost.** One more state tree is built, in slices, and is dropped when it is done. That was not measured.

## Refused blocks
A node that had refused some account's blocks got no stand-in, so one flooder could keep finality from every owner who was far behind. A reader also found that a stand-in which already served did not
hear of a later refusal, and advised accepting that money. The lattice now tells the stand-in of those accounts at each flush, and the stand-in calls their provisional money untraced
(`a_stand_in_serves_beside_a_lattice_that_has_refused…`). That costs one pass over the refused accounts in each flush.

## The simulation
A reader found its checks weaker while a stand-in served. Between changes of store, nothing caught a final payment that became provisional, or a wrong provisional verdict. Finality across a restart
was not checked after any new ledger key, and nor were the rules on advice that rest on a light wallet's history and queries.

A stand-in that serves now goes through the same function as any light wallet, and its page through the same rules. Its history begins again at each change of store. With that, 3,400 fresh seeds
passed (400 from 7700000, and 3,000 from 7710000). Seed 4009 then failed, since the oracle knew no balance for a checkpoint at which no full node had been seen, and the lattice had given a leaf
of it. The oracle now finds that balance by a replay. No planted bug is specific to these checks of a stand-in.

## A full disk: tried, and undone
To let her sign while the block log cannot be written would split every rule on what must be durable in two. So we had the lattice stop fetching while 16 MB were still free, and a stand-in serve her.

A tester showed on real processes that this was worse than the bug:
- The node relayed nothing, so the full nodes behind it saw no finality for as long as it was short of room. In one run an accepted payment lost to a later double spend for that reason.
- It said that it had caught up, answered 404 for other people's final payments, and told their stale balances.
- It could not change to `--light`, since the payments that it witnessed never became final in its lattice.

The reserve is gone. A node uses all its room (`a_node_that_is_short_of_room_uses_all_of_that`), and its owner cannot pay once that is used up (`a_full_node_that_is_out_of_room…`, expected to fail).

There was no second attempt. She needs room that the block log may not use, so any design has the node stop relaying earlier than it does now, by that much. For a stand-in that is megabytes.
A few kilobytes for her wallet log alone would cost the nodes behind next to nothing. But she would then sign on a node that takes no blocks, and can make no verdict durable, so she would see no payment
to her and no finality. It would also break the promise that a full disk refuses payments with 507 (P77).

## What remains
- **After void checkpoints** a stand-in has no proof of her money until its lattice has counted the new key's first checkpoint, or a certified node answers. Until then the device holds nothing that
  shows her balance. A light payee cannot use the leaf that the lattice gives, any more than another from before the new key.
- **A payment between two stand-ins** is not saved if the payee's lattice lacks more than the last eight blocks before it, and no other witness is in reach (`that_payment_is_saved_too`). Only the lattice
  witnesses, and it takes no block without its past.
- Just after she has gone over, the list of her history may lack older final payments, as a restored light wallet's does.
- With no certified node in reach, a new node's owner waits for the download, as a new light wallet's waits for such a node.
- She stays with the lattice while one of her provisional payments has a proof that a light wallet has no room for (`she_sees_finality_though…`). To go over without it would take back its verdict, and
  to keep it would let a payer decide how much memory the stand-in takes.
- A stand-in hears of a cheat only when the lattice holds the proof, when a light neighbour or another stand-in shows it one, or from a certified node's check.

## A starved node was sent the same bundle for ever
`it_says_so_only_once_it_has_all…` in `device/tests/light/floor.rs` began to fail when other fixes changed its timing. A starved node always asked for all that its last checkpoint did not anchor. If more than a bundle's worth of
blocks lay before the gateway's next checkpoint, the answer had no checkpoint, so the next request and its answer were the same.

A second request from the same checkpoint now names where the last bundle ended (`Sessions::request_from_afar`). `it_catches_up_though_several_bundles…` failed before. No message changed.
If either node restarts between two checkpoints, the bundles since the first of them are sent again.
