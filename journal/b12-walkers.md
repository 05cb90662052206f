# B12: saved payments that never got out with a walker

## How it showed
A hamlet is cut off, and a walker comes every day. Nobody cheats, and no disk fails. Payments still never reached the ledger, or never became final, if

1. a certified phone that was cut off too had confirmed them;
2. the hamlet had a full phone, and her round trip took a day or more;
3. her phone restarted on the way.

A send that rested on such a payment got out without it, and the ledger's deadline then rejected it.

## Causes and fixes
| Cause | Fix |
|---|---|
| Any certified node's confirmation ended the offering of a block for good. | Only settlement does. A confirmed tip is offered to each new neighbour, on losing the route, and hourly, unless it is at a gateway and a gateway still answers. |
| A witness that was short of room released confirmed blocks. | That is deleted. It signs no receipt instead. |
| Requests, advertisements and pieces lasted a day. | They last 90 days. The daily renewal of a request also cured a lost bundle, so a packer now packs again for the same request, and a wallet takes a second bundle for it. |
| Advertisements were only on the heap. Carried blocks and pieces were never synced. | Every device saves its advertisements beside its pieces. All three are synced within 2 s. |
| A wallet fetched a bundle only if it had been near the reader, so two walkers in a row carried none. | Any wallet fetches once the neighbour that brought the request has left. |
| Accounts were fetched, delivered and kept in order of address or of age. | They go in topological order, sources first. The exchange keeps the order of offers. |
| A flow had 1 MB a day, and a mesh at full load packs 8 MB. | It has 16 MB. |

## Accounts that have paid each other
Ordering whole accounts left a send at the ledger before its source, if two had paid each other and the contact was short. A wallet that delivered her own chain also sent it before its sources.

The unit of order is now a segment of a chain (`light/src/wallet/sources.rs`). The accounts take turns, and each goes on until a send needs money that has not gone yet.
A wallet offers the end of each segment, and a neighbour asks for one segment of an account at a time, so she gets a signature at every cut. Queries deliver segments in the same order, the owner's among them.

The order is exact wherever the wallet has those signatures, up to 512 turns. A full node that got the chains in a bundle has none, and nor has a log of an earlier version. Such chains go in one query, which has
room for about 2,600 blocks. Beyond that no order exists: each signed run has a source of the other, and only its signer could cut it.
Whichever run goes first, the contact may end after it. The walker cannot tell that run from one in which it goes on, and if she sends neither, nothing ever arrives.
A gateway that fetches such chains by their offers takes one a message, so a contact that ends between two has left a send waiting with 800 blocks too. `no_send_waits_though_accounts…` is expected to fail.
That case was not tried. A request names only one block that the asker holds, so each answer would have to repeat all the chains, and to withhold the offers would keep them from a full node that is not on her route.

**Tests.** `a_short_contact_delivers_sources_first_though_two_accounts_have_paid_each_other`, and three on money that goes round a ring, in `weeks/journeys.rs`.

**Cost.** A segment takes about 470 bytes of radio to fetch, and 70 in the offers to each new neighbour. Where money has gone one way there is one for each 1,024 blocks. At worst there is one for each two blocks.
No format changes.

## Tests
The cases in `regressions/weeks.py` and `crates/device/tests/weeks`, where `journeys.rs` has the further variants, and `one_flow_keeps_up_with_a_mesh_at_full_load`.
The deterministic simulation no longer excuses a release for want of room, and requires a witness with no route to offer its blocks on every link (`check/offers.rs`).

## Cost
Thirty wallets in a tree make 150 payments in ten hours (`weeks/cost.rs`, one run each on virtual time). The figures are for one wallet, before and after.

| | Radio heard | Disk | Evidence on the heap |
|---|---|---|---|
| Connected | 1,113 and 1,118 KB | 50 and 51 KB | 90 and 91 KB |
| Cut off, with a certified node | 9,170 and 10,922 KB | 30 and 69 KB | 61 and 211 KB |
| Cut off, with no full node | 224 and 224 KB | 110 and 110 KB | 277 and 277 KB |

- A wallet that carries something syncs up to once in 2 s while more arrives.
- A witness in a long partition fills its 2 MB sooner. Payers then depend on another witness or on the certified node.
- A bundle that is never collected stays for 90 days, within the same 24 MB. Everybody who has met the walker may fetch it.
- A false packer or reader can waste 16 MB a day on a link, where it was 1 MB.
- No message changes. `bundles/` has one more file, which an older version deletes.

## What was tried against it
`weeks/signing.rs` combines walkers with [the rule for signing](../docs/protocol.md#when-an-owner-may-sign). These held, with light, full and certified phones: trade after a power cut of every phone
every night, a new key's first grant, and a wiped phone that overrules beside a certified one. No saved payment was lost, and nobody forked.

A wiped phone that only light wallets reached could not sign even after an overrule, which is [a fault of its own](b02-among-light-wallets.md).

**Found later by the simulation.** A witness that lost its route a moment before its neighbour did still took the ledger to be in reach, and so did not offer a block that a gateway had confirmed.
A wallet with no route of its own now always offers such blocks.
