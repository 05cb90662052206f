# B5: the ledger signed a number twice

**How it showed.** After a disk snapshot, a copy by `rsync` or `pg_restore`, or `kestrel restore`, the ledger signed a checkpoint number
again. Both halves of a double spend were then final, and settlement stopped until the agency named a new key.

**Causes.**
1. A start waited only 30 s for its gateways, unless the ledger had noticed that its files were a copy. A snapshot cannot be noticed, and two kinds of copy were not.
2. A gateway reported only the checkpoint that it counted, and not one that it held uncounted, or a state root.
3. An old database has an old list of gateways.
4. `restore` made an empty database before it checked the backup, and the service then started on that.
5. An old block log could bring back a checkpoint whose number had been used again since a restore.
6. `backup` could copy a checkpoint that the mirror had not got.

**Fix.** The invariant: the ledger signs number N only after every gateway has said that it holds nothing numbered N or later.
1. Every start waits without a limit, and the copy detection is deleted. The ledger answers for what it holds meanwhile.
2. The ledger asks (`device/src/gateways.rs`), and the answer covers uncounted checkpoints and roots. A light wallet that links to the ledger is asked too.
3. Each gateway keeps a copy of the list, and `restore` refuses until the operator has named the newer gateways or said that there are none.
   Each entry has a version, so that an old copy of the list, or a backup, cannot bring back a gateway that was given up.
4. `restore` checks first, and writes its notes in the transaction that creates the database.
5. A ledger whose log and database differ refuses to start, before any link is up.
6. The mirror is written first.

Because every start now waits, the overrule had to be reliable (B21). It is answered only once it is in the database, as `force` is. A second
process reads it from there. A refused `restore` no longer marks a sound database, and a ledger that is `behind` names the way on.

**Not cured** ([ledger.md](../docs/ledger.md#the-first-start-with-notaries)).
- A snapshot from before a gateway first linked, if that gateway is cut off and no other has been linked since. The ledger and all that it can ask are
  then exactly as after a crash. Refusing a new gateway until an old one has recorded it would close this, except for the first gateway. It would
  also stop settlement whenever a new kiosk replaces a drowned one, so it was not done.
- The gateways that held the lost checkpoints lose their disks too. They then answer just as after a plain crash of the ledger.
- A whole old folder that returns after its numbers have been used again, while every gateway that knows better is cut off: see [its own entry](b05-old-folder.md).

**Tests.** `ledger/tests/listening.rs` (the first two open cases are expected to fail there), `kestrel/tests/ledger/backup.rs`, `kestrel/tests/ledger_faults.rs`, and
the B5 cases in `regressions/`. The deterministic simulation runs the default settings, and puts snapshots back unannounced with their old lists and old
block logs. It counts the two open cases that it steps round, and each overrule of a hostile key. The scenario `ledger-backup` again destroys both disks while the ledger
may have a checkpoint that no gateway has got. Its check lets the ledger anchor the blocks of those last seconds again under other numbers, and counts
them. Their outcomes must not change, and every other node is held to the numbers too.

**Attacks on the fix.** Four worked, and are fixed. Their tests are in `device/tests/light/gateways.rs` and `ledger/tests/listening.rs`.
- A gateway passed checkpoints and state roots on before it had synced them. After a power cut it told a restored ledger a lower number than its
  phones held. A full node that is linked to the ledger now syncs first, which costs it one sync for each checkpoint.
- A liar named a future gateway with the highest version that the ledger would hear. Once that gateway had been given up and had linked, every honest
  copy's entry for it was ignored. A heard version is now capped relative to the known one, and never ignored.
- A liar's 4,096 invented addresses filled every gateway's copy of the list for good, so no later gateway was recorded there.
- A liar added 4,096 notes to the database with every new link to a listening ledger.

What held: numbers that a new ledger key has voided are not in a gateway's answer, and databases and backups from before the fix run on SQLite and PostgreSQL.

**A gateway stayed given up while it was linked to the other process.** A tester found this on PostgreSQL. The operator overruled at a process that one gateway could
not reach. The other process read the notes only while it listened or when a gateway linked, so it went on giving checkpoints to a gateway that the database had given up.
A restore then did not wait for that gateway, and signed a number again. Every request now reads the list of gateways, so the next request lists a linked gateway again, before its own commit.
That costs one small query a second. A backup made in those two seconds, or while the other process cannot reach the database, lacks the gateway just as it lacks a new one: `restore` prints
those that it will wait for, and the operator names the rest. The test is `a_gateway_that_another_process_gave_up_is_listed_again_if_it_has_stayed_linked`.

**Cost.** One absent gateway stops settlement after any restart, until it returns or the operator overrules. A mirrored or replicated ledger now also pauses 6 s
at each start. `kestrel restore` needs `--gateway` or `--no-new-gateways`, and reads both databases whole. There are three new messages, and one new file on a gateway,
of 33 bytes for each gateway. Old databases open as they are.

## A listening ledger signed no state root
**How it showed.** The simulation found it (seed 8202908). A ledger went back to a snapshot, got its last checkpoints back, and waited for a gateway. A wiped light wallet knew of a block of hers that those had anchored,
and could not get it. Its owner overruled, and forked.

**Cause.** Only a ledger that was signing checkpoints signed state roots, and a settled block may have no signature, so that only a leaf proves it. One drowned gateway could thus stop such an owner for good.

**Fix.** A ledger that has read its database, has had its 6 s, and has been shown nothing that it lacks signs the root of its last checkpoint while it listens. It shows that checkpoint by then anyway.
`a_wiped_light_wallet_gets_its_chain_back_from_a_ledger…` failed before. No format has changed.

**Cost.** An old folder that nobody in reach can tell from a crashed one now also proves its last checkpoint to light wallets, as it already did to full nodes.

## A listening ledger gave an old state today's date
**How it showed.** A review of the last fix found it. A light wallet dates a proof by its state root. A ledger on a snapshot signed the root of its last checkpoint with today's minute, so a cut-off stall could take a proof of that old state for a fresh one.

**Fix.** While it listens, the ledger gives a root the date of the newest earlier root that it holds. Test: `a_listening_ledger_does_not_date…` in `device/tests/light/tip_check.rs`.

**Cost.** Proofs at such a root count as outdated sooner than they need to. No format has changed.

A ledger that held no earlier root still used its clock. Checkpoints have no date, and a date of zero would set back the clock by which wallets judge proofs and certificates. It now signs no root
until it has one, which any neighbour that has one sends, light or full (`nor_does_a_listening_ledger_that_holds_no_earlier_root`). The cost is that if the ledger and every gateway in reach have lost their roots,
and another gateway is still awaited, no light wallet gets a proof until that one is heard or the operator overrules.

## An overrule could race the note of a restore
**How it showed.** A tester suspected it from reading, and a directed test then showed it. Another process noted a restore, and the operator overruled this one while its read of the notes was under way.
It then signed without hearing the gateways that the restore had named, and withheld its answers as a restored ledger does until its next start.

**Fix.** The invariant: a ledger that has the note of a restore is listening. Test: `a_ledger_that_reads_of_a_restore_after_an_overrule…` in `ledger/tests/listening.rs`.

**Cost.** In that race the operator may have to overrule twice.
