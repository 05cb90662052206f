# Short names, sums and caps

An audit stopped finality with two blocks whose hashes began alike, and hid blocks behind a 32-bit sum
([attacks](attacks.md)). So we went through everything in set reconciliation and bundles that is shorter than what it
stands for, or that has a limit, and asked what colluding keys that grind hashes can do with it. The requirement is that
two honest full nodes end with the same blocks, losers too, whatever a cheat signed.

## What we found
Tests are in `sync/tests/reconcile/cheats.rs` and `sync/tests/bundle/cheats.rs`, unless another file is named.

| Thing | What a cheat could do | Now |
|---|---|---|
| The 32-bit sum of lost blocks, in the heartbeat | Cancel it with 80,000 hashes, so that two nodes did not reconcile. | `Lattice::fingerprint` hashes the digest, the number of blocks and a 256-bit sum. See below. |
| At most 2^20 rivals in a row, and 8 MB in a frame | Make every reconciliation fail for good. Short of that, make each cost 6 bytes a rival. | A bounded search by ranges. See below. |
| Sketches by account and sequence number | Make *k* rivals look like *k*² differences, and so force the dearest cut. | A place counts once. |
| IBLT keys in a field of 2^64 − 59 | Enrol an address whose prefix is one of the other 59, at 2^58 tries. It could never be peeled. | Both candidates are tried. |
| 64-bit prefixes of addresses | Make twins, at 2^32 tries. | As before: twins share a slot, and bundles name them in full. The property tests make them. |
| Fingerprints of 32 or 64 bits | Nothing. They are keyed afresh, and a chance collision fails the final digest. | As before. |
| "First" pointers and shortest prefixes in a bundle | Nothing between the two ends: a later rival or account loses to the first. A third reader can be misled, and then reconciles for itself. | As before (`tangles.rs`). |
| 16-byte tags for rivals | Spoil every bundle, at 2^64 hashes. | Deleted. A rival is named by its whole hash. |
| 16-byte addresses in a repair request | The same, at 2^64 keys. | 6 bytes a head, with a fingerprint under a fresh salt. Shorter, and there is nothing to grind. |
| 370 MB a bundle, cut only where every head had its proof | Send one bundle of just that size. A relay needs a little more to pack it again, packed nothing, and so never passed on a later block either. | It falls back on subsets, by proof (`draft.rs`). A reader takes at most 2^19 blocks under one proof, so a subset always fits. |
| Asking for each head whether its account has several | Freeze the packer, for a time that grew with the square of the rivals. | Asked once an account. |

**The fingerprint is still only a hint.** It rests on sums, and a cheat with thousands of blocks at each of two nodes can
make those agree. LtHash would be sound, but needs 2 KB of hashing for each change of verdict, where 10,000 must take 20 ms.
The guarantee is the keyed reconciliation that every link has each ten minutes.

## The search for forks
The old search sent *rows*: the fingerprints of all of an account's blocks at one sequence number. Raising its caps would
not help, since a reconciliation must end within one contact. Three replacements were considered.

- **Send whatever is in doubt.** It is simple, but a cheat could have a million blocks sent again for the price of a few. Not built.
- **An IBLT of the blocks.** It costs 22 bytes a differing block, however long the branch, and gives nothing until it is whole. Not built.
- **Ranges, with a bound.** Range-based set reconciliation costs by the difference, and can stop at any step with all below some
  point decided. Both ends summarise the same ranges, so nothing says which range is meant.

Bytes in the busier direction, and round trips. Full-size traces, seed 9133, the median of three or five keys. The machine was
far too busy for times to mean anything.

| Case | Rows (`aa378f8`) | Ranges, first try (`b27475d`) | Ranges |
|---|---|---|---|
| `trickle` | 1.4 KB, 2.5 | 1.4 KB, 2.5 | 1.4 KB, 2.5 |
| `ridge`, 197 forks | 14.5 KB, 4.5 | 17.9 KB, 5.5 | 15.7 KB, 4.5 |
| `halves`, 978 forks | 35.2 KB, 5 | 54.0 KB, 6 | 41.0 KB, 5 |
| `forks`, 10,000 | 125 KB, 9.5 | 312 KB, 9.5 | 185 KB, 9.5 |
| 6 of 2^20 + 100 rivals differ | over the cap | under 10 KB | under 10 KB |

So ranges cost 6 bytes a fork more than rows: 0.06 s on `ridge`, 0.3 s on `halves` and 3 s on `forks`. Most of that is each end
saying exactly where its branches begin, which makes a bundle's bytes independent of the cut and the key.

Wrong guesses:
- That most suspects are not forked, so that a filter should come first and short ranges be listed at once. In two valleys
  that were apart, every suspect is forked, at the cut. Now the first step lists one block, and an end with nothing left confirms at once.
- That the ranges which did not fit a step could be merged into one. Each step then began its descent again, and 40,000
  rivals a side took 84 reconciliations.
- That frames need no numbers on an ordered link. A lost `Ranges` before an early `Confirm` gave too large a missing set. Those two have their step.

## Special cases, each taken out in turn
| Special case | Without it | |
|---|---|---|
| Eight models of growth, by an account's height | Within 0.1 KB on `trickle`, `ridge`, `halves` and `forks` | Deleted |
| Models of a prefix, by its length | Only 192 bytes more on `ridge`, so we deleted them; but then 11 KB more on `halves` | Put back |
| Fresh models for each purpose of pointer | At most 1 byte in seven bundles | Deleted |
| A brief cut | A round trip more on `trickle` | Kept |
| Cuts between the powers of two | 1.5 round trips more when blocks come up to 500 places late | Kept |
| A height coded from the base if that is nearer | 7% more between shuffled logs | Kept |
| Counting a block above the cut as a small cost | 741 KB for 312 on `forks` | Kept |
| Giving up the filter when many are forked | 544 KB for 312 on `forks` | Kept |
| "The same account as the last source" | No trace has sources outside its bundles. It should save 17 bits for each grant claimed. | Kept, unmeasured |

A bundle of `ridge` was 1,722,446 bytes and is 1,722,490; one of `halves` was 6,821,260 and is 6,821,150. Packing and unpacking `halves` at scale 0.003 took 108.6 million
instructions in our own code, and takes 107.6 (callgrind). The two modules are no shorter than they were: what went was
replaced by the bounds above, and by serving peers from the archive.
