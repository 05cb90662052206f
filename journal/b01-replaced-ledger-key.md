# A replaced ledger key could forge anybody's payment

**Seen.** After `replace-ledger`, one message with an unsigned send and a checkpoint numbered 1 took a resident's whole balance, and the
new ledger made that final.

**Cause.** The old key's signature was accepted for every number before the handover. The lattice discarded the checkpoint as a rival,
but kept its blocks. A node that had not counted those numbers counted the forgery, and nothing ever removed a forged block.

**Invariant.** A block is held only if its owner signed it or a descendant, or a checkpoint that this node believes names one.

**Fix.**
- An old key's checkpoint is believed only if it leads by hash to one that the agency's handover names (`Lattice::believes_checkpoints`).
  Gossip asks that, and so does every bundle: before its first block, and again if a handover comes between two slices or before a resume.
- A month of history does not fit one bundle, so the handover lists milestones, and a packer ends at one. Gossip fetches old checkpoints backwards.
  We rejected having the new key sign the old checkpoints again, since phones that hold only the old signatures could then serve nobody.
- When the repeats have counted, blocks from before the handover that nothing proves become void (`rule/void.rs`). We rejected rewriting
  the log: every index holds block numbers, and a side that the agency missed must keep its blocks for a second handover.
- Light wallets take no old root or leaf from a peer, and drop a held one that the new key's leaf contradicts. Dropping all of them at the
  handover was tried first, and made final payments provisional in the simulation.
- The old key's links are not neighbours.

**Tests.** `device/tests/stolen_ledger_key.rs`; `a_replaced_ledger_key_cannot_forge_a_payment` on real processes; and the deterministic
simulation now forges with the old key after each change of key.

**Cost.** A checkpoint's handover has a third encoding, which is used only if there are milestones. Each takes about 35 bytes at the start of every link:
by calculation 8 KB after a month at full load. A node that has heard of the handover and is behind cannot serve the checkpoints after its last
milestone. A light wallet cannot prove funds to another with an old leaf. Dropping blocks replays the log once more.

**Review.** Each part of the fix was switched off in turn, and a test failed each time. These attacks found nothing: a forged block that is archived before
or after the handover, with restarts from a snapshot and without one; its genuine copy arriving later; and a saved payment that only a void checkpoint had
anchored, on full and light witnesses. One did: a light wallet kept a forged payment as final in its history, if it had closed that under a number before
the handover. It now reopens a payment that its owner's new leaf contradicts (`Payments::reopen_contradicted`).

**Genuine blocks were dropped too.** A large merge puts a chain's signature in with its last block. If the repeats counted before that, the chain's first blocks
became void, and a payment that was shown as provisional was not found until the node next reconciled (seeds 13911, 14123, 21738 and 5000060).
Now no block is dropped while a bundle is partly in, nor by the replay of a log that ends in one. A bundle whose checkpoints the handover voids goes on with its signed chains alone.
A later replay finds the same void blocks, since it has always read the store to its end. The tests are `a_payment_that_a_merge_has_brought…` and `a_merge_that_a_handover_interrupts…`, which also cuts the power.
The cost is that a forged block stays until the merge ends. No format changed.

**A merge left blocks that nothing proved.** A bundle's checkpoints go in after its blocks. A handover between two slices refused them, so the settled blocks that were in already had no proof until the repeats
counted, and were then dropped unless they had come again (seed 32). Now a device inserts all the rest of such a bundle before it follows a handover, whether gossip, an answer or its network file brings that
(`Full::follow_next_network`). The log then reads as if the handover had come just after the merge, so a replay needs nothing new. We rejected making the handover wait for the slices, since a power cut would forget it,
and dropping those blocks, since they may have been shown. `keep_only_signed` stays for logs that earlier builds wrote, and for a node that voids its checkpoints again after a handover.
The tests are `a_handover_in_the_middle_of_a_merge…` and `a_forged_bundle_that_a_handover_brings_to_its_end…`.
The cost is that the node does nothing else while the rest goes in, once for each new key; that was not measured. A thief's bundle that is partly in goes in whole, and is dropped when the repeats count.
No format changed.

**A full disk made a phone ignore the new key, and its owner could then fork.** A review found this by reading. The rest of a bundle may not fit in memory, so a phone whose disk had filled in a merge dropped a handover.
It then took for forged whatever the new key had signed: a checkpoint or a leaf that proved a later block of its owner's, or the ledger's answer to her query. Once there was room, she could sign over that block.
Any full disk also dropped a handover that came by gossip. Now the device takes a new key at once and checks everything under it. Only its lattice waits for room (`Full::follow_next_network`), and the owner signs nothing until that has followed.
`a_full_disk_in_a_merge_drops_neither…` failed in all four ways before. There is no cost. A phone that also restarts before it has room forgets the key, as it does all that it could not write.

**The rest of that merge filled the memory.** A review found that it went in as one piece, and stayed on the heap if the disk then had no room, also at a start. Now each slice is written before the next goes in.
If the disk fills, the lattice waits as above, and the node shows no verdict meanwhile. The ledger still ends its merge in memory, since it cannot start without its key. The tests are in `device/tests/merge/full_disk.rs`.

**A victim could sign after she had heard.** Between the handover and the last repeat, a full phone still held the forged block and would sign after it. It now waits, unless that block has a signature or is the last in
its wallet log (`a_victim_who_has_heard_of_the_handover…`). So a restored phone that has signed nothing since cannot pay between hearing of a new key and counting its repeats, unless its owner overrules that.

## A victim signed before she had heard
A review found this. One forged checkpoint spreads through a cut-off village by gossip, with state roots and leaves for light wallets. Each victim's next block, even an automatic claim, made the forgery hers.

**Invariant.** An owner signs after a new head that has no signature of hers, and is not in her wallet log, only once the ledger has answered a fresh challenge or she has overruled.

**Fix.** Such a head begins the wait for the ledger that a lost chain has (`Owner::review_head`), so it outlasts a restart. The true ledger's answer brings the new key. We rejected taking any certified node's answer:
an honest kiosk that has not heard of the handover repeats the forgery, as the one in the test does. The tests are `a_victim_signs_nothing_after_a_forged_block_that_only_other_nodes…` and the one after it, for both roles.

**Cost.** A phone on an old disk that gets settled blocks back without their signature now needs the ledger, or its owner's overrule, where a cut-off kiosk was enough. Until then it answers 503 for her balance.
If the ledger has already answered, it costs one more head query. No format changed.

## The thief answered as the ledger
A review found that the thief could answer that challenge himself, and that a power cut just as the forgery arrived left it on her disk with no wait recorded.

**Cause.** The wait ended on the word of the ledger's key, which is what the thief has. It also began on a change of head, which a restart forgets.

**Invariant.** Once a wallet log names any block as its owner's, her device signs only after a block that the log names or whose signature it has checked, unless she overrules.

**Fix** (`wallet/src/owner/authorship.rs`).
- The rule compares the head with the wallet log each time, so there is no wait to record. A new key's log names its `open`. A restored wallet's log names its head, once it has seen the signature of that.
- An honest phone on an old disk gets the signature back. It asks its neighbours, and sends a head query that names its `open`. The answer to that has the signed block in its evidence.
  The owner checks it herself, since a store skips the signature of a block that it holds.
- The ledger and certified nodes keep the signature of each account's last block when they archive it, and `replace-ledger` copies it. An archive could always hold one, so there is no side store.
  A ledger that was rebuilt from its database has none, so a certified node on the way back adds its own copy.
- The owner used to sign again any run of hers that a neighbour gave back, even one that only a leaf vouched for. After she had overruled the wait for that leaf's head, a thief could get his blocks signed that way. She now does so only for a signed run.
- The page and `kestrel overrule` tell her to keep waiting if she did not make the payment that they show.

**Tests.** In `device/tests/stolen_ledger_key.rs`, from `a_victim_who_signs_before…` to `an_old_disk_whose_last_signature…`, for both roles. The rule, the wait after a power cut, the signing of runs,
the archive's signatures and the certified node's copy were each switched off in turn, and a test failed each time. The deterministic simulation forges only on nodes that know of the new key, so it checks this fix's cost and not its invariant.

**Cost.** No format or message changed. An older ledger sends no signature.
- A phone on an old disk needs its owner's overrule if its last block is settled, and neither the ledger, a certified node in reach nor a neighbour has the signature ([later fixes](b01-waits-for-a-signature.md)). That takes a second fault, such as a ledger that was rebuilt,
  or a block that an earlier build had archived. The simulation has a new allowance for it, which was used 5 times in 1,500 seeds.
- Such a phone sends one more head query. The answer, and that to a wiped phone, grows by about 250 bytes. By calculation it grows by up to 30 KB if the signature is an aggregate, which comes out of the gateway's budget for proofs.
- The archives of the ledger and of certified nodes keep one more signature for each account that was idle while a segment settled. That was not measured.

## A wiped phone took the ledger's word
This is [fixed](b01-wiped-phone.md). The rest of this section is why that was first put off.

A phone that had lost its wallet log still took the ledger's word, until it has signed or has seen the signature of its head. `a_victim_whose_disk_is_lost…` is expected to fail. Take two runs.

1. She pays, the ledger anchors that, and is then rebuilt from a database that lacks the signature. She loses her phone, and the block comes back under the ledger's checkpoint.
2. She never paid, and loses her phone. The thief sends her the same block under the same checkpoint, and gives the same answers.

Her device has the same bytes in both. The rule above would stop her in both, by dropping one condition. But lost phones are common in a flood, and after one rebuild of the ledger a restore would need a person
wherever the gateway had changed too. The database and its backups [now keep most last signatures](b01-waits-for-a-signature.md#the-database-had-no-signatures), but not an aggregate, nor that of a block that a gateway brings back.
Accounts whose signatures are already gone would need a person once in any case.

**What was tried.** A prototype dropped that condition (`!self.is_empty()` in `Authorship::doubts`). It needs no new format, table or message, and `a_victim_whose_disk_is_lost…` then passes. So a cure is possible. It was left out for what it breaks:
8 other tests failed, of the 504 that were run in `stolen_ledger_key`, `own_chain` and `light`.
- In seven, a wiped phone no longer signs or finishes its restore in time. Three of those follow a ledger that has been restored or has lost checkpoints, or a process that cannot read its database. Not all were traced, but the rule makes any wiped phone
  wait for its owner's overrule where no node in reach has her last signature. She would then be asked about every such restore, and a thief's payment would become hers if she said yes.
- In the eighth, a wiped phone is sent an aggregate again, which [once made sixteen phones wait 71 to 85 s](b01-waits-for-a-signature.md#wiped-phones-were-sent-aggregates) in place of 12.

To have the cure without the first cost, entries must keep aggregates, which is a new format of the database, and checkpoints must travel with their heads' signatures, which is a new protocol. Neither was built.

An owner who overrules is shown only her last payment, and a thief may have forged several. A forged block also stops her from paying until her phone hears of the new key.

## A restored full node waited for the repeats in vain
Settled blocks reach a restored full node without their signatures. It therefore took its owner's last block for a possible forgery until the repeats counted, although a checkpoint that stands anchored it, and in a cut-off village she could not sign.
Such an anchor now proves the block, once the new key's first checkpoint counts and the node is not switching. The test is `a_restored_full_node_whose_last_block_stands…`.
A restored node that has counted a void checkpoint, or lacks some that stand, still waits for the repeats. A review found that its owner could not overrule that, so in a cut-off village she could never pay.
She now can (`the_owner_of_a_restored_full_phone_can_overrule…`). Her wallet log names the block that she has accepted, in a new entry. If that block was a forgery, her next one makes it hers.

## The audit believed the thief
A tester found this by reading. The audit took the heads of every signed checkpoint as proof, even of an old key's rival that the lattice then ignored. So the thief could add
a payment that nobody had signed to a true export, and with it a double spend and a loss. The audit now asks `believes_checkpoints`, as a node does.
The test is `an_audit_takes_no_proof_from_the_thief_of_a_replaced_ledger_key`.

**Cost.** The export of a node that has heard of the handover, and lacks the checkpoints that lead up to it, fails, and says why.
An export that leaves the handover out is just what the old ledger could have made, and only the comparison of its last hash with a running node's shows it up.

## A later `replace-ledger` brought the forgeries back
A tester found this by reading. A gateway keeps void checkpoints and dropped blocks in its log, so that a side which the agency missed can be recovered. Any later `replace-ledger`
that was given that folder repeated them, and so made a thief's forgeries final under the third key. A gateway that had not heard of the handover did the same.

The two cannot be told apart, so the operator must say which it is. By default dropped blocks are not merged, which makes their checkpoints incomplete, and a side that has yet to change over is refused.
`--trust-replaced-key` does what the command did before. The test is `a_second_new_key_does_not_bring_back_what_only_the_old_key_proved_unless_the_agency_says_so`.

A second tester found that a thief's void checkpoint was still repeated if its blocks bore their owners' signatures. It had forced an honest send, which then ended `unfunded` and final.
Without the flag no void checkpoint is now repeated (`a_later_key_repeats_the_thiefs_rejection` in `regressions/ledger.py`). The deterministic simulation plans as with the flag in a quarter of its changes of key, and otherwise by default.

**Cost.** Recovering a missed side needs that flag. A side that merely lags behind the last handover must be left out.

## A peer was sent the old key's checkpoints for ever
The simulation found this, in seed 8200482 at 074adb8. After a new key, the ledger counted every checkpoint but held next to none of a gateway's blocks. The gateway therefore packed it *all* that it held, from the first checkpoint.
That was too much for one bundle, and a replaced key's checkpoints must go first, so the bundle had only those and the blocks that they anchor. The ledger held all of it, and every later session brought the same bundle. Nothing settled again.
With the shipped sizes this takes a backlog of over 5.8 million blocks, and under a thirtieth as many anchored.

A missing set is now not widened if it would then be cut by its checkpoints (`MissingSet::widen`). `a_backlog_of_several_bundles_reaches_a_ledger…` in `device/tests/light/ledger_key.rs` failed before.
The cost is that two wiped phones may be packed different bundles for such a backlog.

## A full disk in a merge showed a void payment as final
**How it showed.** A tester found it. A stall's disk filled in a merge, and it then heard of a new ledger key. Its status named that key with `switching_ledger: false`, and it advised accepting a payment that only a void checkpoint had made final.

**Cause.** The lattice follows a new key only once the rest of the bundle is in, and both answers came from the lattice alone.

**Fix.** While a key waits for the lattice, the node answers 507 about payments and balances, and its status says `switching_ledger`. Test: `a_full_disk_in_a_merge_shows_no_verdict…` in `device/tests/stolen_ledger_key.rs`.

**Cost.** Such a node shows no verdict until it has room, even if the new key voids nothing.

## A thief's state root raised the alarm against the new key
**How it showed.** A tester found it. A phone had counted a thief's checkpoint 3, and the new key followed the true checkpoint 3. The phone then reported `false_state_root: 3` until it restarted. Its verdicts were right.

**Cause.** It kept the thief's root, since the handover does not void that number, and compared it with the true state.

**Fix.** A replaced key's root that fails its check is dropped with no alarm. Test: `a_thief_s_root_raises_no_alarm…` in `device/tests/roots.rs`.

**Cost.** A false root that the old ledger itself had signed is no longer reported after a restart under the new key.
