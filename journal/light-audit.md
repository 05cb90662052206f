# An audit of light wallets

Light wallets had been tried only with honest neighbours. An engineer who had not written them read the code as an enrolled cheat
would, and tried each suspicion on real processes. The machine was busy (load 70 on 32 cores) and the build was not a release,
so the times show only the order of size. The tests are `crates/kestrel/tests/light_attacks.rs` and `crates/light/tests/hostile.rs`.

## What worked
| Attack | Before | Cause | Now |
|---|---|---|---|
| A cheat replays an old state to a mule, who pays a stall | `applied` for good, with her gateway saying `unfunded` | The fork lay too far below his leaf to be linked to it, and an old proof of the send was still held. | A receive brings nothing if its source's place is anchored and the receiver's leaf does not list it. A known cheat's block below his leaf waits until it is linked. |
| He claims his grant a second time, from a new leaf | The same | The first claim was below the leaf. | The same rule. |
| A liar hides the waiting receives of a restored wallet's first leaf | She would have claimed one of them again, and been branded | Only the newest leaf was asked about waiting receives. | Her memory starts at the first leaf that has none. |
| He signs only the far ends of two branches of 1,000 blocks | No light wallet heard of his fork | Proofs over 2 KB went to nobody, and he chooses the size. | Long proofs share 512 KB. |
| 200,000 positions for one account of 20,000 blocks | The wallet was silent for over 180 s | Each position walked the account. | 0.2 s. The test now sends 150,000, since positions have grown. |
| 58,000 claims of one send | Silent for over 180 s | Each claim walked back over the others. | 0.5 s |
| 11,000 aggregate signatures in one update | 13 s | Only full nodes limited them. | 0.7 s |
| 64 requests for proofs along a chain that the asker says he holds | The ledger was silent for 12 s | A page ended by bytes, and answers were made in the flush, which no key is charged for. | 0.3 s. A page also ends by blocks read, and is made in the asker's turn. |
| Dust that never settles, each with 2,000 blocks before its signature | All 80,000 blocks were kept, about 48 MB of heap | The limits were for each payment and each branch. | They are for each payer and each account. |
| Five keys ask a witness to keep long chains | The next honest payment was not saved | Each could take a quarter of all the room. | Each can take a quarter of what is left, and a payment to the owner always has room. |

Three more were found by reading, and changed without a test. The ledger looked at every watched account in every flush, and
could put 8,192 leaves in one message, which is over a link's limit. A gateway that was behind passed any amount of old evidence
up its satellite link. And a link that never asked for the next page let the accounts that were due to it pile up.

## What held
An old state replayed straight to a stall, once she had a full node. Forged signatures, unsigned runs, a false mint and blocks
added to another's run. Money that goes round in a circle. What a witness had promised to keep, through a flood and a restart.

## Not chosen
Making every block below a leaf wait until it is linked would close the first attack with one rule. But an honest payment would then
go from `applied` back to `waiting` when a newer leaf came, which breaks promise 6. So that holds only for known cheats.

[The threat model](../docs/threat-model.md#light-wallets) says what remains.
