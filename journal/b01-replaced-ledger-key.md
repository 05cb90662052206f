# A replaced ledger key could forge anybody's payment

**Seen.** After `replace-ledger`, one message with an unsigned send and a checkpoint numbered 1 took a resident's whole balance, and the
new ledger made that final.

**Cause.** The old key's signature was accepted for every number before the handover. The lattice discarded the checkpoint as a rival,
but kept its blocks. A node that had not counted those numbers counted the forgery, and nothing ever removed a forged block.

**Invariant.** A block is held only if its owner signed it or a descendant, or a checkpoint that this node believes names one.

**Fix.**
- An old key's checkpoint is believed only if it leads by hash to one that the agency's handover names (`Lattice::believes_checkpoints`).
  Gossip asks that, and so does every bundle: before its first block, and again if a handover comes between two slices or before a resume.
- A month of history does not fit one bundle, so the handover lists milestones, and a packer ends at one. Gossip fetches old checkpoints backwards.
  We rejected having the new key sign the old checkpoints again, since phones that hold only the old signatures could then serve nobody.
- When the repeats have counted, blocks from before the handover that nothing proves become void (`rule/void.rs`). We rejected rewriting
  the log: every index holds block numbers, and a side that the agency missed must keep its blocks for a second handover.
- Light wallets take no old root or leaf from a peer, and drop a held one that the new key's leaf contradicts. Dropping all of them at the
  handover was tried first, and made final payments provisional in the simulation.
- The old key's links are not neighbours.

**Tests.** `device/tests/stolen_ledger_key.rs`; `a_replaced_ledger_key_cannot_forge_a_payment` on real processes; and the deterministic
simulation now forges with the old key after each change of key.

**Cost.** A checkpoint's handover has a third encoding, which is used only if there are milestones. Each takes about 35 bytes at the start of every link:
by calculation 8 KB after a month at full load. A node that has heard of the handover and is behind cannot serve the checkpoints after its last
milestone. A light wallet cannot prove funds to another with an old leaf. Dropping blocks replays the log once more.

**Review.** Each part of the fix was switched off in turn, and a test failed each time. These attacks found nothing: a forged block that is archived before
or after the handover, with restarts from a snapshot and without one; its genuine copy arriving later; and a saved payment that only a void checkpoint had
anchored, on full and light witnesses. One did: a light wallet kept a forged payment as final in its history, if it had closed that under a number before
the handover. It now reopens a payment that its owner's new leaf contradicts (`Payments::reopen_contradicted`).

**Genuine blocks can be dropped too.** A large merge puts a chain's signature in with its last block. If the repeats count before that, the chain's first blocks
become void, and a payment that was shown as provisional is not found until the node next reconciles. The simulation met this in seeds 13911, 14123, 21738 and 5000060.
Each time the blocks came back, and none had been final or had a receipt that still stood, which it now checks. The test of this is expected to fail. A cure would finish or re-check the
merge before any block is dropped, and a replay would have to agree with it. That was not tried.

**What remains.** A device that has not heard of the handover cannot tell the thief from the ledger. If the victim's own device takes the forged block
and then signs, even a claim, her signature makes the block hers. The wallet cannot refuse a block just because its log lacks it. An anchored block travels
without its signature, so two runs look the same: the block is forged, or she signed it and her disk is an old one. In the second she must go on from it.
A cure needs every node to keep each account's last signature, and leaves to carry it. The test of this is expected to fail.
