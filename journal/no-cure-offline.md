# What has no cure offline

Each case below breaks a promise. For the first four there are two runs that the deciding device cannot tell apart, and that need
opposite answers, so no change to that device can be right in both. The tests are in `crates/device/tests/light/no_cure.rs`, and are
expected to fail. The fork after a restore from an old disk has [its own entry](index-of-bugs.md), under B3.

| Case | One run | The other run | What limits the harm |
|---|---|---|---|
| **A cheat gets one sale from each stall that is cut off.** | A customer shows a funded payment, and has signed nothing else. The stall should accept it, or there is no offline trade. | The customer has signed a rival for another stall, to which there is no path. The first stall receives the same bytes. | The stall's limit on provisional money, and the agency's compensation. |
| **A witness can lie.** | The witness syncs the block and signs a receipt. The payer should be told *saved*. | The witness signs the same receipt and keeps nothing. | The payer still has the block, so it is lost only if the payer's disk is lost too. A second witness would need a second liar, but two people alone have only one. |
| **Two disks can be lost at once.** | A payer and one witness are alone, and both disks survive. Promise 1 calls that payment saved. | The same, and both phones then drown. | Nothing: no other device ever received the block. It spreads further as soon as any link comes up. |
| **A wallet that can ask nobody cannot know that a payee is enrolled.** | The agency enrolled the payee after the wallet's last contact. A refusal would end offline trade with that payee. | Nobody has enrolled the address. The wallet holds the same blocks, and has no link, or only one to a liar who claims a route and stays silent. | The address's checksum catches mistyping. The money can be claimed if that key is enrolled later. |

## Two cures that are features
- **A stolen key cannot be revoked,** whether it is a resident's, a registrar's or a certified node's. A revocation would be a new signed record that
  travels with checkpoints, and a change to the rule. It is not built. The test has a thief spend a balance while its owner is in reach of the ledger.
- **A stranded account cannot be closed.** If its key is lost, its balance stays where it is. Moving that money needs the same new record.
