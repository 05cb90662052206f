# When may a wallet sign?

## The problem
A phone's disk may be empty or old. If it signs a sequence number again, an honest person has forked, and payments
that were saved can lose. So after every start a wallet asks its neighbours what they hold of its account. The hard
part is knowing when it has asked enough of them.

## What we tried
**The first answer, after one second.** We guessed that neighbours link up within a second, and that gossip has told
them all the same. `kestrel sim hasty-lossy` proved both wrong. A phone and one witness are cut off and pay, the phone is
wiped, and all is healed. The witness has to dial the phone, over a link that loses 30% of its packets. In 2 runs of 10
the phone signed 1.3 s after its start, on the word of ignorant neighbours, and 24 blocks were rejected.

**Telling an old disk from a restart,** by the file's inode and birth time, so that a plain restart need not wait.
Not built: a snapshot of a whole disk keeps both, and the rule would then be safe only for some ways of restoring.

**Wait for the slowest link.** Chosen. A dialler may take 5 s to find a restored link, so every start listens for 6 s,
and for 12 s if the disk was empty or damaged. That is the cost: payments get 503 for that long after each start.

## The rest of the rule
- Only a neighbour that has itself caught up counts. Two wiped phones must not reassure each other.
- A neighbour that names a later block, and shows the wallet's own signature on it, stops the wallet until that block is
  held, however long that takes. Nobody can forge that.
- That neighbour first makes the block durable. If its disk is full, it sends the blocks that it cannot keep along with the
  proof. Staying silent would let the wallet fork, and so would letting it take its word back after a power cut.
- False evidence ends the link.
- One that names a later block without proof, or does not answer, gets 8 s more. So a liar can delay a wallet, once for each start.

## What remains
A wallet that meets nobody who knows better can still fork by accident. No offline rule prevents that.
