# A device has four parts, and two pure functions guard its owner

## The problem
`Device` had 498 methods in 64 files, and each could reach all of its 28 fields. Nothing said which were the owner's and which the store's.
Whether an owner may sign was decided in two places, and what she may be shown in four chains of conditions.

## The options
| Option | Why, or why not |
|---|---|
| Only sort the files into folders | It was the first step. By itself it stops no call. |
| Nest the parts, and let `Device` dereference to `Wallet` and that to `Node` | It changes the fewest lines, but it is inheritance in disguise, and a wallet would own the lattice. Not built. |
| Make clients call `device.wallet().pay(..)` | Thousands of lines of tests would change, and they are the evidence that nothing else has. Not built. |
| **`Device` owns both, lends the node to the wallet, and forwards clients' calls** | Built. A signature now shows what a method may read and write. |

The forwarding is a table of 144 rows under a small macro, where plain methods would take about 700 lines.

We expected a tangle, and the call graph showed little. Only a few places called upwards from the store:
- A full node's stand-in now says what is due, and the wallet syncs and changes its store.
- A late signature is checked by the node, and shown to its owner by the device.
- Closing orders are told whether the owner has lost her chain, and challenges which link leads to the ledger.
- A finished job, and the time of day, go to both parts from the device.

So a script made the split. It gave each method the parts that it or its callees use, and made one mutable only where the compiler asked.

## The gates
`wallet::gates::may_sign` takes eight facts, and `may_show` four and what is to be said. Their tables have 17 and 14 cases.
- They decide, and keep nothing. The review had hoped that they would replace the state in `EarlierFinality`, but that state is how the facts are learnt, and it stays.
- `may_show` can answer "if the payment is new". Finding that out may walk the payer's chain, which for every row of a page would be quadratic.
- A closed account, an unwritable guard and the short pause for a new link stop signing outside the gate, since each has its own refusal.

## No change of behaviour
The deterministic simulation hashes every message and its time. For 120 seeds that hash is the same before the split, after it, and after the gates.
Those are seeds 69,000 to 69,119, of which three in four were moved up by 2.0, 2.1 or 2.9 billion. The split changed no device test. Six planted bugs changed their text for it, and two for the gates.
All eight were caught again: seven within 54 seeds, and `bounded-head-replies` at seed 297.

## Before and after
Lines are those of `src/`. The last column is this work alone, without the features that came in beside it.

| | 3daae852 | 22fac1b3 | Without `mesh` | After the split |
|---|---|---|---|---|
| `device` | 16,988 | 21,160 | 20,378 | 21,169 |
| `light` | 18,536 | 20,073 | 19,190 | 19,344 |
| `wallet` | 7,031 | 8,495 | 8,495 | 8,842 |
| `mesh` | | 3,573 | | |
| All four | 42,555 | 53,301 | 48,063 | 49,355 |
| Messages | 85 | 96, and 6 items of `mesh` | 95 | 95 |
| Timers | 218 | 226, and 28 of `mesh` | 225 | 225 |
| Methods of `Device`, and their files | 423 in 54 | not counted | 498 in 64 | 129 in 21, and the table |

`Wallet` has 225 methods and `Node` 136. Each type's are in one module, which is a folder of 21 to 27 files.
The split added about 1,300 lines: the table, longer signatures, the examples, and the gates with their cases.

## Not done
- **`Device` is still generic over its disk.** By the sizes of the symbols in a dev build, `phone`, `node`, `web` and `ledger` each compile about 2 MB of the lattice and its sessions again, and 0.2 to 0.7 MB of the device.
  An erased disk would end the second and only part of the first, since those crates call the lattice themselves. It would also put an indirect call on each read of a block, need a `MemoryDisk` that can cross threads, and change about 50 files outside the crate.
- `Wallet` is still large. The agency's `issuing` and the till could each be a type of their own.
- `LightWallet` was not split.
