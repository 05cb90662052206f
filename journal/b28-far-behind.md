# B28: a full node that was new or far behind did not serve its owner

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
signing to it, and compares her payments before and after each change of store. It does not compare them across a restart.

**The cost.** A node that is a minute behind has a light wallet's heap, log and queries as well. None of that was measured. Each change of store reads the wallet log
again, and closes her open requests. There are two new files in the data folder, which older versions ignore.

## What was tried against it
`device/tests/light/stand_in_attacks.rs` found these, which are fixed:
- The stand-in was shown a cheat's two blocks, and dropped them unless it held their past. It then advised accepting his money. It now takes the lattice's word.
- Going over forgot her settled losses, and so reset her limit. She now stays with the lattice unless the stand-in counts each.
- A new ledger key reopened the stand-in's final payments, and she then went back to a lattice that lacked them. She now waits for the repeats, and may overrule the
  wait for a certified node, as on a light wallet.
- An overrule was spent only once the lattice had caught up, so an old one ended the wait that a new ledger key begins.
- A start with `--light` stranded a saved payment to her that only the stand-in's log had. It is now refused.

A lost or damaged stand-in log, and a lost marker, did not make her sign over a block that only the stand-in had held.

## What remains
- **A settled loss** keeps her with the lattice (`an_owner_with_a_settled_loss…`). The stand-in's history would have to carry the sum over.
- **After void checkpoints** a stand-in has no proof of her money until a certified node answers (`her_stand_in_then_has_proof…`). The lattice could give it her last sound leaf.
- **A full disk** still stops her (`a_full_node_that_is_out_of_room…`). The design: keep a file of about 16 MB as a reserve. When the block log cannot grow, delete that, and let the
  block log grow again only after the reserve has been written back. Split `storage_full` in two, so that the lattice's refuses others' blocks and only that of the wallet log
  and the stand-in's log refuses hers. `keep_all` and `keep_final` must then ask only the store that she reads, and the lattice's unwritten blocks must count for nothing in going over.
- With no certified node in reach, a new node's owner waits for the download, as a new light wallet's waits for such a node.
- If one of her provisional payments has a proof that a light wallet has no room for, she stays with the lattice until the ledger has settled that payment.
- A stand-in hears of a cheat only when the lattice holds the proof, when a light neighbour shows it one, or from a certified node's check.
