# Owners waited for their last signatures
An owner signs only after a block [that is shown to be hers](b01-replaced-ledger-key.md#the-thief-answered-as-the-ledger). A tester of that fix found these hold-ups, on real processes.

## `replace-ledger` dropped last signatures
**How it showed.** The first side was a gateway that had got her last block settled. After the new key, her old disk needed an overrule, though the second side had her signature.

**Cause.** The sides are copied in order, and a block that is held never gains a proof.

**Fix.** A block that is its account's last on any side goes in with the proof of any side that has one. Test: `a_new_ledger_has_each_last_signature…` in `kestrel/tests/ledger/equivocation.rs`.

**Cost.** The command reads each side once more, and keeps about 100 bytes for each account. That was not measured.

## A crowd of old disks waited over a minute
**How it showed.** Twenty old disks started at one gateway, which lacked their signatures. They waited up to 22 s, or all of them 60 to 76 s.

**Cause.** Each sends a second head query, for the signature, and the first ones had used up what the gateway passes on. Also, a gateway that has not just heard from the ledger
keeps the rest until it does. If all that it had passed on were withdrawn, as a phone's first query is by its second, no answer came. The rest then waited until their askers took them for lost.

**Fix.** A query that waits is passed on when there is room, so the gateway still never speaks for a silent ledger. Queries for a signature have a budget of their own.
Tests: `a_head_query_that_a_gateway_has_put_off…` and `a_crowd_of_old_disks…` in `device/tests/stolen_ledger_key.rs`.

**Cost.** Twice as many head queries can be on an uplink. Beyond 16, a crowd still gets about one signature a second.
In one run each, the slowest of 22 phones took 8 s, and the slowest of 20 that each needed an aggregate took 19 s, against 6 s before they needed signatures.
Those aggregates come to more than the ledger's budget for proofs through one gateway. A head query that brings blocks, as no honest one does, is dropped where it would have waited.
No encoding changed. A query for a signature names sequence number 0 with a hash of zeros, which an earlier build answers as it does any block that it lacks.

## Wiped phones were sent aggregates
**How it showed.** Sixteen wiped phones behind an uplink of 4 KB/s waited 71 to 85 s, where they had waited 12. Each answer had an aggregate of 15 to 19 KB, which a wiped phone does not wait for.

**Cause.** A wiped phone and one that waits for its signature both named their `open`.

**Fix.** An aggregate goes only to a query for a signature. A plain signature still goes to both. Test: `only_a_phone_that_waits_for_its_signature…`.

**Cost.** A wiped phone whose last signature is an aggregate is no longer shown it by the ledger. Until it signs, it [takes the ledger's word](b01-replaced-ledger-key.md#a-wiped-phone-took-the-ledgers-word), as it does if nobody has that signature.
The sixteen phones took 12 s again.

## Only the other ledger process had the signature
**How it showed.** One of two processes was down while she paid, and read her block from the database. Her gateway later routed to that one, and her old disk needed an overrule.

**Cause.** A head query goes to one uplink, and she flooded one only if her route was silent.

**Fix.** She also floods one if she has lacked the signature for 15 s, so every ledger process and certified node in reach answers. Of two answers that name the same block, relays prefer the one with a signature.
Test: `an_old_disk_gets_its_last_signature_from_a_node_that_is_off_its_route`.

**Cost.** Such a phone waits 15 s more: 16 and 20 s in all in two runs. One whose signature nobody has floods a query after a minute, and then after twice as long each time up to 16 minutes, until its owner overrules.
A relay of an earlier build passes back only the first of the two answers, and so does any relay if a certified node lies that it has the signature.

The simulation's allowance for an overrule now needs every ledger process to lack the signature, and not just one. It still applies if only a certified node beyond her range has it.

## The database had no signatures
**How it showed.** The tester found it with the others. A ledger that was rebuilt from its database, or restored from a backup, had no signatures, so an old disk needed an overrule once its gateway had gone too.

**Cause.** An entry kept proofs only for its evidence, and not for the blocks that it anchors.

**Fix.** An entry's evidence now also has the last block that it anchors of each account, with its owner's signature (`gather::last_signatures`). A reader inserts the block with that.

**Tests.** `old_disk_needs_a_person_after_the_ledger_is_rebuilt` in `regressions/disks.py`, on real processes, and `a_ledger_that_is_rebuilt_from_its_database_or_a_backup…` in `ledger/tests/settlement.rs`.

**Cost.** The encoding and the tables are the same, so the database's format is still 3. By reading, an earlier build skips the second copy of a block, as it does any that it holds.
An entry grows by a block and 65 bytes for each account in its checkpoint. The golden entries grew by 50%. The effect on the ledger's speed was not measured.
The golden test now has two files: it requires that the released entries are still read, and fixes the bytes of the new ones.

## What remains
[A later fix](b01-wiped-phone.md) covers all of these, unless no device in reach has the signature.

A rebuilt ledger still lacks a last signature in three cases. An old disk then needs its owner's overrule, unless a neighbour or a certified node in reach has it.
`an_old_disk_needs_no_person_after_the_ledger_is_rebuilt` has such a ledger, and is expected to fail.

| The block | What a cure needs |
|---|---|
| came in a bundle, under an aggregate of 4 to 9 KB | An entry that has each aggregate once, and not once for each account. That is a new encoding, and was not built. |
| is newer than the backup, and a gateway brought it back settled | Checkpoints that travel with their heads' signatures. That is a new protocol, and was not built. |
| was settled by an earlier build | None is possible once no device has the signature: the block then [looks like a forgery](b01-replaced-ledger-key.md#a-wiped-phone-took-the-ledgers-word). |

A tester found a fourth case on real processes. `replace-ledger` skips a database whose last checkpoint an earlier side has, and so misses signatures that only the database has. Naming a backup or a mirror first avoids that.
Reading it all the same would hold a second copy of the whole history in memory. Reading only its signatures was not tried.
`replaced_ledger_misses_the_signature_in_a_backup` in `regressions/disks.py` shows it, and is expected to fail.
