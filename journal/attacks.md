# An audit's attacks on finality, and the tests that they became

## The problem, and how we knew
An audit ran enrolled cheats against real processes of `aa378f8`. We repeated each attack on that binary, and waited 20 s.

| Attack | The cheat sent | What followed |
|---|---|---|
| `halt` | 785 bytes to the ledger: two dead blocks whose hashes share 4 bytes (77,560 hashes, 52 ms), and a claim of one | The ledger reached checkpoint 4. Its gateway, the phone and a fresh gateway stayed at 2, after a restart too. All said `caught_up`. Without the collision all reached 4. |
| `walk` | One such block to a cut-off valley, and the other to the mainland | The valley stayed at checkpoint 1 of 4. |
| `checksum` | 1,319 bytes: dead blocks whose 32-bit sum cancels | Three of six nodes stayed at 2 of 4. |
| `away` | 1,004 bytes: 4,097 blocks under one signature, and a block after a made-up dead one | Two late nodes stayed at 1 of 3. |
| `remote` | The same, to one phone | Another valley, online throughout, stayed at 2 of 4. |
| `freeze`, `freeze-mule` | About 820 bytes: money from one of two colliding blocks, paid to a stall | Her page said `risky`, and through the accomplice `accept`. Her next payment was `applied` to her and `waiting` at the ledger. |
| `crowd` | 122,880 payees with one 8-byte prefix | No node held more than 61,859 blocks after 240 s. One announcement then stopped a gateway for 35 s. The machine was busy. |
| `knot` | 45,000 blocks between a winner and its rival | Nothing: it settled in 6 s. |
| `books` | Dead blocks with a made-up past, then an export, an audit and a restore | Nothing: all three worked. |

They had three causes. Under the first rule a checkpoint needed losers and sources, which a cheat could make unobtainable;
[the second rule](rule.md) needs neither. Blocks could be asked for only by a 4-byte name, and only within 4,096 of a
signature ([fetching](fetching.md)). And nodes compared sums that a cheat could cancel.

## The tests
`crates/kestrel/tests/attacks.rs` has one for each attack. The message that planted a block after a made-up one went with
pruning. Its place is taken by what a cheat can still keep to himself: a claim of an invented send, followed by a payment.

We ran the same tests against the binary of `aa378f8`, with the harness ported back. All ten failed, but not all for the
audit's reason.

| Test | Failed there because |
|---|---|
| `checksum` | The far nodes never got the dead blocks. It also failed on the new gossip, until the sum was replaced. |
| `crowd` | The phone had not taken the payments after 120 s. |
| `halt`, `away`, `remote`, `walk`, `knot`, `books` | The payment after the invented claim never became final, or the long branch never came. |
| `freeze`, `freeze-mule` | The payment after the invented claim was `waiting` at the stall. |

`checksum` later stopped testing its attack. Only one side had the dead blocks, so the two block counts differed, and that alone started a session.
Now each side has a pair of its own. The test fails if the dead blocks' sum is left out of the comparison, and if it is cut to 32 bits.

**A wrong guess:** that colliding rivals and a long branch would be enough. Without the invented claim, `walk`, `away` and
`remote` passed on the old binary, because reconciliation found the blocks. It can hide a broken fetch in the same way now.
So in `remote` the cheat aborts every session, and `crates/sync/tests/gossip/fetch.rs` tests gossip with nothing behind it.
