# A new phone

> Pruning [has been removed](pruning-removed.md). This entry describes the code as it was at `aa378f8`.

**The problem.** A new phone should be ready to pay after a snapshot of at most 32 MB, plus what is unsettled. With 400,000
accounts that is 80 bytes each, and a snapshot took 167: 128 for the key, 32 for the head's hash. Worse, a phone took no
snapshot at all until history would overflow its budget. In the first days, when most phones are new, it fetched every
`open`, at 192 bytes each.

**Chosen: the snapshot has addresses, and a key is fetched when a proof first needs it.** An address is the hash of its
key, so a key proves itself. No address, bundle or round changed. And a phone whose owner has never signed takes a
snapshot whenever there is one. `docs/merging.md` at that commit has the protocol.

**It is a gain only while settlement keeps up.** After three days nearly every account has signed something. The phone
then needs every key, and has paid for the addresses as well: 13% more bytes than before.

## Figures
`bench/newcomer.py` runs real processes, and counts bytes on the wire until the first payment is saved. Every run ended
with 3,001 balances checked against the trace and the ledger. Each figure is from one run, on a machine loaded to three
times its cores, with the build of "Leave keys out of snapshots..." before it was rebased. The link is the standard one.

| 400,004 accounts; settlement is | Snapshot | Bundles | Keys | Down in all | Up | Until saved |
|---|---|---|---|---|---|---|
| caught up | **28.4 MB** | 3.2 MB | 0 | 33.7 MB | 0.9 MB | 29 min |
| two hours behind | 28.4 MB | 4.0 MB | 20.8 MB | 56.7 MB | 2.8 MB | 50 min |
| three days behind | 28.4 MB | 24.6 MB | 51.2 MB | 110.8 MB | 4.4 MB | not run |

The last row had a link of 2 MB/s, and took 381 s. At the first row's rate it would take 96 minutes. Its phone's heap
reached 829 MB, before bundles were limited by their memory; that was not measured again. Even when settlement has
caught up there is a bundle, for what was settled after the last milestone. Here that was 4.7 hours, near the most it can be.

The old format was measured at a fiftieth of the size, on the same forged network as the new.

| 8,004 accounts; settlement is | Keys in the snapshot (1.34 MB) | Addresses (0.57 MB) |
|---|---|---|
| caught up | 1.67 MB, 93 s | **0.85 MB, 51 s** |
| two hours behind | 1.68 MB, 93 s | **1.23 MB, 71 s** |
| three days behind | **2.01 MB, 112 s** | 2.28 MB, 127 s |

The two are level when three accounts in four have something unsettled. Full nodes never ask for a key. At scale 0.02,
`bench/merge.py` took 4.7 to 4.8 s before and 4.8 to 4.9 s after on `ridge` (two runs each), and 11.1 to 12.1 s and 11.2 to
12.3 s on `halves` (six each).

## What was not chosen
These were dropped on paper.

- **Keys inside the bundle.** The round would have to find which keys the reader lacks, and a bundle would no longer
  suit every reader, or resume from another neighbour. Asking costs 8 bytes a key, in the direction that is idle.
- **Keys in the snapshot for accounts that have something unsettled.** It would never be worse than before. But each giver
  would have other bytes, and 25 minutes of snapshot could not be gathered from many short contacts.
- **An address that is the Ed25519 key.** Live blocks would need no fetch, and three days could come under 64-byte
  signatures instead of keys: about 78 MB where this takes 104. But an account must have just one BLS key, or a cheat's seal
  holds on one phone and fails on the next. A certificate does not give that. Tweaking the Ed25519 key by a hash of the BLS
  key would, at the price of our own key derivation and new addresses. The gain is lost wherever the giver holds only seals.
  This is the next thing to try.
- **Shorter hashes.** A head's hash and a payee's address go whole into the next block's hash. And 16 bytes of a key's
  hash would let its owner find two keys for one address, in 2^64 steps.

## Known limits
- An unclaimed send takes about 72 bytes, so the snapshot passes 32 MB with 50,000 of them. The benchmark has one.
- A phone behind another new phone gets the bundle's pieces at once, but its keys only when that one has them all.
- A phone sees a double spend ahead of a large bundle only if it has the keys of all the fork points in that message.
