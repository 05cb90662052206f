# B1: a wiped phone took the ledger's word for its last block

## The problem
A phone with no wallet log signed after whatever head the ledger's key named. So a thief of a replaced key could forge a payment on it, and its owner's next block made that hers.
[The cure](b01-replaced-ledger-key.md#a-wiped-phone-took-the-ledgers-word) had been left out, because honest restores then needed an overrule wherever the ledger lacked a last signature.

## Options
| Option | Result |
|---|---|
| A signature that proves only its own block, and counts only while a checkpoint proves the one before | It needs no signature from anybody. But every reader of runs, bundles and aggregates would need a second kind of proof, and the victim's own payees would lose their payments at the handover. Not built. |
| The notaries or a kiosk say that the key is current | A kiosk learns that from the key itself. Notaries are missing from just the ledgers that lose signatures. Not built. |
| Checkpoints travel with their heads' signatures | 64 bytes a head on a feed of 6 bytes a payment, and the first gateway to bring a checkpoint back has hardly any of them. Not built. |
| **Require the signature always, and close the gaps where it was lost** | Built. |

## What it took
The rule is one condition shorter. Alone, that broke eight of 943 tests.

| Tests | Why | Fix |
|---|---|---|
| 3 | A restored ledger had her block back as a settled one, and she was at another kiosk than the one that had brought it. | The ledger asks its gateways for a signature that it lacks, when its owner asks for that (`gateways/signatures.rs`). It keeps the answer in memory, since it can ask again. |
| 1 | The first answer had the signature, and she ignored it because she had yet to read her way up to that block. | She checks her latest signed block in any answer. |
| 1 | It forbade an aggregate to a wiped phone. | She needs it now. The test requires that it crosses the uplink once. |
| 3 | No device had the signature, which is byte for byte the forgery. | None is possible. In these tests she now overrules, or waits. |

Entries now keep aggregates, in the encoding that they had. An aggregate covers 128 neighbouring addresses, whose heads are anchored in as many entries. By calculation a copy in each would be up to 3.5 GB for
400,000 heads, and one copy is 27 MB. So only the first entry has it, and reader and writer both remember it for up to 256 entries. A block log stores it once a segment, which `replace-ledger` needed too:
that had stored one copy for each head. It also reads the signatures that a side lacks from every database that it is given.

## Costs, and what remains
- A wiped phone whose last block came in a bundle gets an aggregate of 15 to 19 KB. Sixteen such phones behind an uplink of 4 KB/s [once took 71 to 85 s](b01-waits-for-a-signature.md#wiped-phones-were-sent-aggregates). That was not measured again.
- A ledger that is restarted while it rebuilds its log forgets the aggregates of up to 256 entries. Its gateways then supply those.
- If no gateway, and no certified node or neighbour in reach, has the signature, she must overrule. With notaries, that takes a block that was settled before entries kept its signature.
