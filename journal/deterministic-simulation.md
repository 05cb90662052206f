# The deterministic simulation

## The problem
The promises must hold while things fail. Runs with real processes are slow, cannot be replayed, and almost never put a
power cut between two particular writes. Every crate's own tests passed when this work began. The first 400 seeds had
55 failures.

## What it is
`testing/deterministic-sim` runs the real `Device` on `MemoryDisk`, and the real `Settlement` on real SQLite, in one process on
virtual time. A seed draws 2 to 30 wallets, one or two ledgers on one set of books, cheats, a forger, liars, the links, the load
and the faults. A fault phase of 6 to 30 s is checked after every flush. Then all is healed, and the liveness phase has
300 s to agree and settle. A device is woken only when it has asked to be, and half of the seeds archive in tiny segments.

    cargo run -p kestrel-deterministic-sim -- sweep --seeds 10000     # prints what happened, and the seeds that failed
    cargo run -p kestrel-deterministic-sim -- replay 123              # the whole story of one
    cargo run -p kestrel-deterministic-sim -- sweep --only Relay      # only the seeds whose plan has that text
    testing/deterministic-sim/planted/run                              # shows that the checks can fail

The tests run 1,000 seeds (`KESTREL_SEEDS` for another number). They then go on, checking every seed, until each kind of event has happened, and fail if one has not in 10,000.

## What a seed can draw
| | How often | Where |
|---|---|---|
| 9 to 30 wallets, most of them light. A third of these meshes are one line. | 3% of seeds, since each costs as much as a dozen small ones | `plan.rs` |
| A moving mesh: pairs come into range and leave it, and walkers change all their neighbours. When the faults end, only as many of the first links come back as it takes to connect everybody. | half | `topology.rs` |
| Full nodes anywhere in the mesh, so that some are joined only through light wallets. | 40% of those with light wallets | `topology.rs` |
| Two full nodes left with one light wallet between them and no uplink, while no light wallet's receipt reaches a full node. So receipts are given on circuits. | 7% | `topology.rs` |
| Poor people, who start with a few cents and soon spend most of what they are paid. Their proofs of funds are deep. | 30% | `clients.rs` |
| Stale state roots: withheld from one host for a while, or replayed by an eavesdropper. Every host has a calendar, and no two agree. | half, each | `faults.rs`, `light.rs` |
| A new ledger key, once or twice, by the steps of `kestrel replace-ledger`. The old key has not equivocated. | 10% | `rotation.rs` |
| Certified nodes: three gateways in four, and three other full nodes in ten. One light wallet in seven has a new key. | always | `plan.rs` |
| A lying relay, and a lying full node with no certificate. Both announce false routes, and go on lying after the faults end. The relay drops, replays or alters three in four queries and reports. The full node makes up nine answers in ten. | 20% each, of those with light wallets | `liars.rs` |
| Each of a light wallet's limits small enough to be reached: the proofs and chains that it keeps, its history, and the cap on a proof. | 25% each, of those | `plan.rs` |

A run may send 100,000 messages, and a mesh of more than eight wallets that many for each eight.

## Choices
- **Durable means recoverable.** At each receipt, each "saved" and each new block, the check copies the disk, drops what
  is not synced, and runs the real recovery on it. So it needs no luck with the timing of a crash.
- **A fuse, for crashes inside a flush.** The disk takes so many more operations and then fails. Nothing leaves a device
  but through `flush`, so discarding that flush is the same as dying there. The product has no hooks.
- **The forger is a real device that was fed forgeries.** It packs, seals and signs them by every path, also by paths
  written later. Its bundles and pieces are spoiled on their way out too.
- **Small sizes, not large histories.** `sync::Config` lets a seed send 60 blocks in pieces, under aggregate signatures, in slices.
- **Real cryptography.** It is about half of the 60 to 90 ms that a seed takes. A release build was no faster than the
  test profile (60 seeds: 3.95 s against 3.82 s), and printed the same counts.

## Under the second rule
The first rule had a hole, and the simulation excused it: a wallet whose receive named a send that no disk held could
never pay again. That excuse is gone. A run now ends only when every block is final, but for receives whose source never came.

| Check | What it requires | File in `check/` |
|---|---|---|
| Promise 6 | A decided verdict or amount changes, or differs between two devices, only if that block's own past has a fork that honest hosts have seen, or a forced send. A second receive is an excuse only if one of the two devices is a light wallet. | `cheating.rs` |
| Promise 7 | In every state with a rejected block: no balance exceeds a counterfactual in which the cheats' sends move their whole amounts, and the others' losses sum to at most what those sends failed to move, plus what their own sends forfeited. | `bounces.rs` |
| The ledger's policy | Anchoring changes no verdict, except of the sends that are forced: those whose deadline has passed, each after all the waiting sends upstream of it, and one a checkpoint of a proven cheat whose shorter deadline has. A loser for whose sake a send was rejected is never anchored. | `policy.rs` |
| Postings | Each has the right change, late credit and forfeit, and every checkpoint leaves each account what it would have had if its money had come in time. No late credit follows a rejected send, unless that was forced. | `postings.rs` |
| Liveness | Every payment ends final. The ledger's clock is moved past the deadline once for an honest send, and never for a cheat's. | `liveness.rs` |

Cheats now have accomplices, who never provably cheat, and planned attacks (`attacks.rs`). They grind real 32-bit
collisions, in about 80,000 hashes. Gossip's names are salted, so there the network supplies the collision instead.

Since the lien, promise 7 is checked with no exception. The counts below are from before it, when late money stayed with the payer.

10,000 fresh seeds (from 100,000) passed on "Restore old backups of the ledger in the simulation...", in about seven minutes
on six threads of a very busy machine. So did 3,000 (from 300,000) on d6ad5e9.

| In those 10,000 seeds | |
|---|---|
| payments saved; power losses; old backups of the ledger restored | 141,512; 106,253; 2,752 |
| one-cent attacks; ground collisions; made-up pasts; branches of 4,097 blocks | 1,872; 1,857; 995; 83 |
| sources withheld, and invented, to the end | 1,335; 3,066 |
| honest receives whose source no disk holds, in wallets that went on paying (the old hole) | 215 |
| states with losses that promise 7 bounds | 407,767 |
| sends forced: proven cheats', accomplices', honest ones | 2,969; 3,461; 207 |
| ... whose money came afterwards and stayed with the payer: proven cheats', others' | 925; 215 |
| states in which a payer shows money that the ledger has written off | 233 |

| | What went wrong | How often |
|---|---|---|
| 22 | **A loser was never final** if its rival was a receive of an invented source, since the ledger anchored a waiting receive only before something decided. In a forked account it now anchors that too. | 3 of 600 |
| 23 | Two ledger processes [mixed their clocks](ledger-recovery.md#the-deadlines-clock), and forced a send early. | 2 of 2,000 |
| 24 | **A loser won again at the ledger.** A process that learned a checkpoint from a gateway never read that entry's evidence. | about 1 in 4,000 |
| 25 | A bundle with an aggregate signature that nobody could repair kept the job permit, and its duplicate waited behind it. The phone counted no more checkpoints. Only that seed has tested the fix. | seen once |

## Light wallets
In about a third of the seeds, the last wallets of the mesh are light. They meet the same faults, partitions and cheats. In most of
those seeds the light log is compacted after every few kilobytes, often keeping nothing that is only carried. The limits stay as they are
when the faults end. An eavesdropper replays evidence that was sent earlier on any link, and now and then a stranger floods a wallet with requests.

| After every flush | What it requires | Planted bugs |
|---|---|---|
| 1. One admission | A real lattice that has only the account's anchored blocks takes every branch that the wallet holds, from the evidence that the wallet builds. | `one-admission` |
| 2. Rooted | Every held block follows its `open`, or leads to or from the head of a held leaf, by held blocks. | `rooted` |
| 3. Accepted means kept | The proof of each provisional payment gives a stranger the same verdict. A receipt, and a new block with the send that it claims, would survive a power cut. | `accepted-means-kept`, `witnessed-means-kept` |
| 4. A duty ends on proof | A witness goes on until the ledger has decided the block, or, where its room is small, a certified node has told it that it holds the block. | `duty-ends-on-proof` |
| 5. Bounded | The room in use, each message, each proof of funds and what one key is supplied with are within their limits. | `bounded-store`, `bounded-proof`, `bounded-key` |
| Promises 2 to 7 | A final verdict is the ledger's. Any other changes only with a fork, a second receive or a forced send in its past, and once the page has shown it, not across a restart either. The balance is no more than the signed amounts give. | `light-rejection-hidden` |
| Reports | A node holds durably all that it says it holds. A check passes or fails only on the word of a certified node that is not the payer. | `any-certificate`, `report-replayed`, `report-altered`, `silence-passes`, `payer-checks-herself` |
| Signing | No second receive, and no key paid twice. A fork only if a fault took the rival and no neighbour knew of it. After a lost disk, nothing before a certified node has answered. | `restored-by-anybody`, `forgotten-claim-repeated` |
| Advice, whenever the page is looked at | `accept` needs a payment that is applied, durable here and not claimed before. If it is provisional, it also needs a peer's answer on the owner's chain, no proof here that the payer has cheated, and a certified node in reach to have had its time. | `accept-while-pending`, `accept-before-comparing` |

The invariants are in `check/invariants.rs`. The first three are checked only after a flush that has changed the evidence.

In the end each wallet's chain, both balances and history must be the ledger's, with everything saved and claimed. The history
need not have what a lost disk took, nor settled payments beyond its limit.

The first design of light wallets had 43 failures in its first 2,000 seeds, and 55 in 93,000 after eleven fixes. That is why it was
rewritten. These were found in the rewrite:

| | What went wrong | Cause | How often |
|---|---|---|---|
| 37 | **A second receive.** A wallet with an old disk claimed one send again and again. | A payee's leaf showed that her branch was dead, before she had seen her own leaf. She still signed after its head, and each receive lost at once. | 1 in 50,000 |
| 38 | **One key paid twice,** after a lost disk. | A short history forgot payments among the 64 blocks that she gets back to recognise a retry. | 3 in 9,000 |
| 39 | **A full node forked** after the ledger's key was replaced. | Peers named her later blocks by checkpoints of the new key, which itself came in a slower lane. The answer now brings it. | 4 in 14,000 |
| 40 | A payment went from `applied` back to `waiting` with no cheat. | A new ledger key reset every open payment, and there was no room to prove it again. Now that happens only if the wallet has seen a void root. | 6 in 1,000 |
| 41 | A payment never became final. | The cap on a proof of funds also held back the leaves of a settled payment. | 7 in 1,000 |
| 42 | A wallet kept more proofs than its limit. | Each compaction took on, with no limit, the proof of bad news that had been let in without room. | 1 in 9,000 |
| 43 | A wallet never signed again. | She got a dead branch of her own back, dropped it at a compaction, and then waited for it. | 3 in 9,000 |
| 44 | A payment that had lost was never saved. | Its payer's only neighbour had no room to witness it, though it knew the block to be final. | 1 in 50,000 |
| 45 | Two full nodes exchanged one manifest for ever. | One dropped a carried bundle that it had packed for a withdrawn request, and learned of it again from the other. | seen once |
| 46 | **A full node forked** in the same way as in 39, and so did a light wallet. | The full node took a new ledger key only from other full nodes. The wallet started its owner afresh for the key, and she forgot a block that had been proved to her. | 1 in 50,000 each |
| 47 | A wallet next to both a gateway and a liar only ever asked the liar. | Its doubled wait before repeating a query outlasted the liar's penalty. | 1 in 50,000 |
| 48 | In a third of the large meshes, some wallets were never restored. | Congestion looked like lying. Each penalty changed the routes, and each change repeated every query beyond it. | 5 in 1,000 |
| 49 | **A full node forked.** | A link repeated her question about her chain and lost the first answer. The second named a later block and did not prove it. | seen once |
| 50 | A payment changed its number across a power cut. | The newest entry was forgotten and its number used again. Or the entry was not synced, and a restart listed others first. | once each |
| 51 | A wallet never signed again. | She was shown the end of a dead branch of her own. No node names such a block, so she never asked for it. | seen once |
| 52 | A wallet was stranded by its own wallet log. | That lacked the blocks that had come back from peers. The check had excused it. | up to 18 in 10,000 |
| 53 | **A saved payment was left on its payer alone.** | The payer was a certified node, and her own confirmation let her witness drop the block. | seen once |
| 54 | A new full node never caught up. | A false route drew it to a full node that could not help, or to a relay that refused every circuit. Nothing tested that route. | once each |
| 55 | An own payment went from `applied` back to `waiting`. | It was judged from before her leaf, where the claims are closed, so nothing kept its proof. | seen once |
| 56 | A saved payment reached no honest full node. | The only gateway and the ledger had both lost their disks. The gateway passed queries on to a forger, who said that he held their blocks. A full node now keeps the blocks that it passes towards an uncertified one. | seen once |
| 57 | A wallet held a block that it could not pass on. | A receive was judged by an earlier receive of the same send on another branch, whose money came from this branch. The cycle left blocks with no base. Only the branch of that earlier receive is now asked for. | seen twice |
| 58 | A ledger started with a block that nothing proved. | The entries for a new ledger key had a rival without its signature, since a later checkpoint had anchored it. Such a rival is now left out. | seen once |
| 59 | A full node's payment was never saved. | It was on a dead branch, her only neighbour had no room to witness it, and no receipt could cross a circuit. Now one can. | seen once |
| 60 | A gateway refused an honest peer. | The peer restarted again and again with three links, and used up an allowance of 32 new links. That is now 32 contacts of four links. | seen once |
| 61 | Twelve full nodes behind one wallet never caught up. | The gateway announced every small bundle on every circuit, and 865 manifests filled its one slow link. Only large bundles are now announced there. | seen once |
| 62 | A wallet showed a payment as `unfunded`, and its proof gave `applied`. | The payer had received one send twice. The proof had the second receive and its source, and not the first, which lay before the base. | 6 in 200,000 |
| 63 | **A wallet let both branches of a fork win,** and once counted one send's money twice. | A payee's leaf had settled a send on the branch with the higher hash. That send won, but the blocks before it still lost. It now decides the fork, and goes with each proof that depends on that. | 5 in 200,000 |
| 64 | A proof went out that was over its cap. | The evidence for a dead send may be larger, and it took in the proof of funds of the receive at the start of its branch. A dead receive needs no source. | 3 in 200,000 |
| 65 | A proof gave another verdict than its wallet, in two more ways. | The wallet read only the first anchored receive of a send, even if its leaves hid that one. And of the leaves that void a cheat's repeated receives, the proof had only the one for the last. | by `proof/tests/tangles/cheats.rs`, and by reading |
| 66 | A proof with long lists in its leaves could exceed its cap. | The builder estimates a leaf's size. A proof for a neighbour who asks is now measured when it is finished. | by reading |
| 67 | Two full nodes never agreed with the ledger. | Each took the other's second best route, so each had a circuit to a node on its route, and opened no other. A node now [judges by results](circuits.md#testing-a-circuit-by-its-results). | seed 6000042243 |
| 68 | Two full nodes on a long line never agreed with the ledger. | A liar's changing routes drew their circuits, and made every wallet splice more. Routes to the ledger are no longer spliced, and probes avoid random relays. | seed 6000094902 |
| 69 | **A saved payment was left on its payer alone.** | A lying full node was the only one in reach, and its report counted as a receipt. Only a certified node's does now. So if no neighbour has room, a payment waits for a certified node. | 1 in 200,000 |
| 70 | **A light wallet forked,** though a gateway had reported her later block. | A route claimed the ledger, so her relay passed over the gateway's report. She now reads her own head from every authentic report on a recent query. | seen twice |
| 71 | **A light wallet forked,** though a gateway had named her later block. | The checkpoint that proved it was signed only in a later slice of a bundle. The answer now waits for that slice. | 1 in 200,000 |
| 72 | A payment that had lost was missing from the history. | A flipped bit took its entry, and reading her chain finds only winners. The latest sends in the wallet log now always have entries. | seen once |
| 73 | A restored ledger never signed again. | A phone had once reached it over a circuit, so the ledger listed it as a gateway and waited to hear it. | seen three times |
| 74 | A wallet showed a payment from the agency as `applied`, and its proof gave `waiting`. | The builder counted a mint that the limit on all money had rejected, and so left out a source that the send needed. | seen twice |
| 75 | A gateway and the ledger told each other `Fetch` and `Ignore` of one bundle for ever. | Each fetched only because the other did, and their messages crossed. Reach now decides only whether to begin. | seed 6400045369 |
| 76 | A gateway's blocks did not reach the ledger. | The ledger also fetched the bundles that the gateway had packed for 26 phones. Each failed for want of its past and spent the gateway's budget, so the ledger's own answer lay whole on its disk for four minutes. After one failure, only a packer's answers are now fetched, for ten minutes. | seed 6400075072 |
| 77 | A light wallet waited for minutes to be restored, though a gateway answered all along. | Compaction had dropped a send that it had yet to read in its own chain. That payment was final, so the block was asked about only as an idle one. A block of the owner's that the wallet lacks is now due at once (`light/src/wallet/watching.rs`). | seed 6500322211 |
| 78 | **A light wallet forked,** though the ledger had reported her later block. | Her old disk did not have the ledger's new key, and the report overtook the handover, which is in a slower lane. So she took the ledger for an uncertified node. Its reports now bring the handover, as the answers in 39 do. Directed tests then showed that the new key also made her forget the query that the report answered, and that she could still sign until the next flush. | seed 6600289986 |
| 79 | **A send was forced before its deadline.** | An overdue send's payer had been paid by a decided send, behind a receive that waited. The search for sends upstream went on through that receive, though no money depended on it. It now follows only what waits. | seeds 6600233919 and 6600388920 |
| 80 | **A loser won again at the ledger,** after a lost block log. | The process skipped an entry whose fork the database's last checkpoint had decided, though it did not count that checkpoint yet. The next entry's evidence followed blocks of the skipped one, and was dropped. It now skips only what its own last checkpoint allows. | seed 6600251660 |
| 81 | **A loser could win again at the ledger.** | The database had it already, as a winner, so no entry kept the rival that beat it later. A block is now written again once it has lost. | by reading |
| 82 | A provisional payment left a light wallet's history. | The wallet knew it only from a receive on the owner's losing branch, closed its entry, and then forgot it. An entry for an unseen send now closes only if its receive is anchored. | seed 6700109925 |
| 83 | A light wallet showed a final payment as `waiting` for ever. | It had forgotten the payment and its receive, and listed the send again from an old leaf of the payer's. Only the blocks from the send to the payer's new leaf could settle it, and they exceeded the cap on a proof. The wallet now asks for them separately. | seed 6700151411 |

## Planted bugs
They were patches, and nearly every rewrite broke one. Now `planted/bugs.toml` names a few tokens of code for each, wherever
that is in `crates/`. All go into one build, each behind a switch, so most take a few seconds each. A seed counts only if it
passes with the switch off.

At 742a2e6 each of them was caught, 25 within the first 200 seeds. Three change the rule in its plain recomputation too, so
that only the checks of promises 6 and 7 can see them. The slowest is bug 24, at seed 5,133. Read what each failure says: a
switch also changes the timing, and the seed that first seemed to catch bug 24 had met bug 25.

The table above names those of the light wallets. Each has been caught within the first 600 seeds, though `report-altered` and `new-key-not-in-answer` have also got away for 1,200.

At 24957a7 all but two were caught within 1,500 seeds. Those two need a rare plan, and a sweep that skips the others finds them:
`evidence-not-read` at seed 3,052, which has two ledgers and two cheats, and `new-key-not-in-answer` at seed 14,495, which has a new ledger key.

## The count under the first rule
100,000 seeds (0 to 99,999), after seals, slices and the feed had landed and before pruning had: 30,000 on "Give no
receipt for a block that cannot be passed on...", and 70,000 on "Judge what a peer knew when it was asked...". Four
failed. Three were faults of the simulation, and one was bug 16. All are below.

| In those seeds | |
|---|---|
| payments saved | 1,465,277 |
| ... that settled after the payer's disk had lost them | 303,556 |
| messages, and those lost | 168,559,756; 5,577,803 |
| power losses; crashes between two disk operations; crashes during recovery | 1,119,934; 253,967; 33,319 |
| flipped bits; wiped disks; old disks | 99,599; 120,538; 279,926 |
| ledger crashes before a commit; between commit and release | 93,344; 18,202 |
| old or empty copies of the books; commits overtaken by the other ledger | 58,294; 65,870 |
| forks by cheats; forks anchored against the hash; verdicts that flipped | 451,027; 48,212; 1,033,012 |
| pieces sent; blocks taken under a seal; seals mended | 3,535,737; 220,799; 1,978 |
| honest forks, by wallets that had forgotten and met nobody who knew | 35,535 |

On "Journal merging", which has pruning, 10,000 more seeds (from 200,000) and 5,000 that prune (from 1,000,000,000) all
passed.

**On the last code,** 102,000 fresh seeds (from 500,000) were run three times. The first two runs each found a bug (14 and
15 below). In the third, on b52f0fd, one seed fails: 555641, which is bug 16. Eight runs ended
with bug 17, and 2,973 wallets were stranded.

**With no excuse for bug 17,** 12,000 seeds from 800,000 on 4534ebb had three failures, all bug 18. With that fixed, one of the
same seeds failed: bug 19. On 3dc757e, 10,000 seeds from 820,000 passed. All fifteen planted bugs
were caught, some on the first of these commits and some on d46a2ba.

## Bugs found, and fixed
A seed means something else after any change to the protocol, so it is a poor regression test. The worst of these are
kept as planted bugs or as small tests instead.

| | What went wrong | How often |
|---|---|---|
| 1 | **Money from nothing.** While a branch was losing it could not be looked up, so a payee whose receives had arrived first kept the money. Two devices gave one block different final verdicts. 3,000 cases of the rule's property test had missed it. | 20 of 400 |
| 2 | **One key paid twice.** A power cut kept a payment in the log and dropped its key from the diary. | about 3 in 100 |
| 3 | A power cut kept a receive in the diary and dropped its past from the log. | about 1 in 200 |
| 4 | A power cut dropped one note and kept the next, and the wallet never signed again. | about 1 in 400 |
| 5 | A torn second copy of a note was never replaced, so one flipped bit later lost a key, which paid twice. | 1 of 15,000 |
| 6 | A wallet with an old disk forked although a peer had told it better: that peer held no signature to show. A checkpoint, or a seal with its keys, is now evidence too. | about 1 in 150 |
| 7 | A payment that came back from peers without its signature could never be saved. | about 1 in 400 |
| 8 | A peer proved a block to a wallet and then lost it in a power cut. The wallet waited for ever. | 1 of 25,000 |
| 9 | With over 32 large bundles about, each pushed out another, without end. | 5,827 offers in one seed |
| 10 | A bundle that had failed once was refused for ten minutes, even as the answer to a round. | 1 of 1,000 |
| 11 | An overtaken message left a neighbour "fetching" for good, which held up rounds for two minutes at a time. | 1 of 1,500; the cause was inferred |
| 12 | A misread bundle whose seal nobody could mend held up merging for three minutes. | 2 of 2,000 |
| 13 | Two devices with equally many, different final losers looked alike, and did not compare for ten minutes. | 4 of 25,000 |
| 14 | **One key paid twice.** Two flipped bits, with no finished start between them, hit both copies of one note. There are now three. | 1 of 102,000 |
| 15 | A ledger slept for 30 days between asking for a piece and getting it. It took that for the link's delay, and never asked again for a lost one. | 1 of 102,000 |
| 16 | A peer with a full disk proved a later block to a wallet, and then lost the last copy in a power cut. The wallet waited until its next start. Such a peer now [sends the blocks too](recall.md). | seeds 36014 and 555641 |
| 17 | A crash left [part of a bundle](half-admitted.md) that nobody could pass on. The check had excused it. | 10 of 100,000 |
| 18 | A cut lack named blocks as if the peer held none from after the cut. The peer misread that bundle, at every round. | 3 of 12,000 |
| 19 | A phone that knew 32 bundles let sequels push out the answer to its round before its pieces came, at every round. | 1 of 12,000 |
| 20 | A giver's sequels pushed out its own answer, and a getter left sequels alone whose samples showed too little. [A series is one answer](swarm.md#a-series-is-one-answer). | 2 of 4,000, and 1 of 6,000 |
| 21 | Half way through a bundle, the ledger anchored a claim on a loser whose proof was in a later slice. Its books held that loser unproved for good. Such an entry now waits for the proof. | 1 of 6,000 |
| 22 | A gateway with a stalled bundle reconciled as of an earlier moment, got an empty answer, and had no reason for another session. Its newer blocks waited ten minutes. One now always follows (`device/tests/merge/stale_bundles.rs`). | seed 930066922 |
| 23 | A peer went on fetching a bundle whose last copy was gone, and a phone waited for it with no limit, so it never caught up. It now waits until two minutes after the bundle last moved (the same file). | seed 930062262 |

One more was found by reading: in the middle of a sliced bundle, a witness could give a receipt for a block whose proof
it did not hold yet. It is fixed. With the bug planted again, 15,000 seeds did not reach it, so
`node/tests/witness.rs` tests it directly.

## The latest sweep
Each sweep is of fresh seeds, and follows the fixes for the one before.

| Commit | Seeds | Failed |
|---|---|---|
| 7cdaadb | 200,000 | 66 |
| 07c563a9 | 200,000 | 29 |
| a25435d2 | 400,000 | 4 |
| 282b6f24 | 400,000 | 5 |
| 855b43f4 | 200,000 | 4: 6700036460, 6700087791, 6700109925 and 6700151411. The last two are bugs 82 and 83. |
| c4c39684 | 200,000 | 2, not yet explained. In 6800035470 a wallet advises accepting before a certified node in reach has had time to answer. In 6800074952 a wallet's last two blocks do not reach the ledger in time. |
| 85de5fc, with checks that know of void blocks | 5,000 from 20000 | 2: 22490, and 21738, where two more checks were wrong about void blocks. |
| a37a18c | 8,000 from 30000 | 2: 32742 and 35538. |
| 362af27, with real receipts | 6,000 from 3100000 | 0 |
| The same, with the new faults but for equivocations | 7,000 from 3200000 | 5: the first four rows below. |
| With the fixes of B1, B3, B15 and B16, and equivocations | 3,000 from 3300000, and 4,000 from 3400000 | 3: the next two rows. |
| The same, only the seeds that may equivocate | 583 of the first 12,000 | [Three bugs](b06-void-checkpoints-on-light-wallets.md), and 4505. |
| 074adb8 | Some from 8200000 | 2 that were not explained then: [8200482](b01-replaced-ledger-key.md#a-peer-was-sent-the-old-keys-checkpoints-for-ever) and [8203772](b03-old-disk.md#a-neighbour-got-her-block-after-it-had-answered). Both causes are fixed. |
| e823778 | 4,000 from 9300000 | 0 |
| 57c575c, with those two fixes and the stand-in | 5,500 from 9310000 | 0 |
| 6e8ab64 | 6,500 from 9340000 | 0 |
| b01523a | 2,000 from 9400000 | 0 |
| aae1817 | 4,000 from 9450000 | 0 |
| Shortly before cb9be45 | Some | 9942037, [which is fixed](b02-lost-chain.md) |
| The fixes after cb9be45, each on its own branch | About 13,000 in all | [77120074](check-as-the-last-link-goes.md), which fails at cb9be45 too |
| 7ae947d4 | 26,000 | 6, which are [below](#the-sweep-at-7ae947d4) |

The causes of [32742](b05-loser-anchored.md), [22490](b03-old-disk.md) and [35538](b04-witness-offers-late.md) are fixed.

| Seeds | Cause |
|---|---|
| 3203853, 3206745 | A new ledger key dropped a block that was final as `lost`. In the first it was unsigned and its chain was half merged, [which is fixed](b01-replaced-ledger-key.md). The second has the same message, and was not traced. |
| 3204434 | An owner's waits added up, as in 22490. |
| 3205760 | The check overruled a wallet that was waiting for a block which the ledger held. It no longer does. |
| 3201728 | In a line of 20 with a lying relay, a lost query was replaced after 55 s, and a payment was still `waiting` after 300 s (B26). |
| 3300073, 3301608 | An old disk that no answer had shown to be old denied a payment that it had lost. That has no cure, and the check now waits for such an answer. |
| 3400438 | The check expected an offer on a restarted link before its new hello. |
| 4505 | A lying full node drew a wallet's route, and a look-up took over 300 s (B26). |

3201728 and 4505 pass now only because later changes have dealt them afresh.

Twelve seeds had failed on earlier trees.

| Seeds | Cause |
|---|---|
| 13911, 14123, 16156, 9107877, 5000060 | The checks took a void block's record for a held block that is `lost`. They no longer do. But [genuine blocks can be void for a while](b01-replaced-ledger-key.md). |
| 12323, 17718 | A witness offered a carried block in place of its own, and compaction then dropped that one. It now offers its own again, at the cost of one offer a link. |
| 9103925, 9104837, 9107716, 9106620 | They passed at 85de5fc, before either change. Their messages were those of the two rows above. |
| 9106699 | A forger's merges kept the ledger from answering for 290 s, since each starts its wait afresh. That code is unchanged, but the seed passes at 85de5fc, no seed of these 13,000 showed it, and in a directed test the ledger answers between two merges. One wait for all merges would let a busy node vouch while it is behind. |

## Still open
- **Stranded wallets.** Faults have destroyed every honest copy of a block in the wallet's own chain, and the forger shows it and
  withholds it. To sign would be to fork, so the wallet waits until its owner overrules. Its own wallet log can no longer strand it (bug 52).
- A wallet with an old disk waits too, across restarts, if an attacker shows it a later block of its own whose past no honest disk holds. The check overrules such a wallet, which must then pay.
- **Long lines with a lying relay** are sometimes still behind after 300 s. See [routes and queries](routes-and-queries.md#getting-round-a-liar), and seed 5449078041564 [below](#the-sweep-at-7ae947d4).
- A block that only [the second ledger process](b03-second-ledger-process.md) holds does not stop its owner behind a light gateway. No seed has shown that.
- A ledger's snapshot is put back only while some gateway has the last checkpoint, and that gateway keeps its disk until the ledger has caught up. If the ledger can
  learn of that gateway from nobody, the operator names it. Both are [cases with no cure](../docs/ledger.md#the-first-start-with-notaries), and both are counted.
- Not simulated: an equivocation whose sides conflict, a stolen certificate or an honest node's that expires, closing an account, the agency's losses, QUIC, HTTP, PostgreSQL, a crash
  inside SQLite, a bit that flips under a running process, and floods of anything but requests.

## Wrong guesses
- I expected the rule to be the safest part. It had the worst bug.
- My first fix for bug 2 stopped syncing the log after signing, since the diary had the block. Nothing was lost, so no
  seed objected. A true power cut then showed that `kestrel dump`, which reads only the log, left out a saved payment.
- Random retries did not find bug 2 in 400 seeds. Clients that retry just the orders that a crash left unanswered did.
- When bundles made catching up fast, planted bug 6 got away for 4,949 seeds. It needed a new fault: links on which only
  urgent messages get through. A check that could fail once may not be able to any more, so plant again.
- The checks and faults were wrong several times, and each time were made to say what was meant. A dead block is not
  part of a block's past. A saved payment is due only if its chain outlived the storm too. A wallet may wait for a block
  of its own that two faults have destroyed. A peer knows better only if it could prove that when it was asked (seeds
  14158 and 29141). A disk that fails as the storm ends still crashes its host (seed 19671). A dead ledger's commit does
  not land in books that were swapped since. A source that arrives after a block was signed is not part of its past. A light
  witness whose duty a fault has destroyed may drop the rest of that chain.
- I took bug 45 for two bundles that pushed each other out of a full catalogue, and bounded the evictions. The seed then gave the same trace, to the byte.
- Once a retry after a lost disk was refused as perhaps paid, planted bug 2 got away: it no longer paid twice. The check now
  requires that only a lost disk loses an idempotency key.

## A sweep of 18,000 seeds under protocol 2
Nineteen failed, on builds that changed as the causes were fixed. These six still failed then, and pass at 7ae947d4. The causes of the last five [were found later](#the-latest-sweep). Any change of the protocol deals the seeds afresh.

| Seeds | What the check says | What was known then |
|---|---|---|
| 12291 | An owner forks beside the ledger. | It was the first open case in [b03-old-disk.md](b03-old-disk.md). |
| 12323, 17718 | A witness with no route has not offered its block within 4 s. | In the first, the offer leaves in the same moment. The cause has not been found. |
| 13911, 14123, 16156 | A block has no proof at a start, or is `lost` with no rival. | Each follows a new ledger key. The checks may be reading the record of a void block, but that has not been shown. |

## The sweep at 7ae947d4
Six of 26,000 fresh seeds failed.

| Seed | What the check said | Cause |
|---|---|---|
| 9530686371051 | A wiped gateway forked, though an answer had told it of its block. | [The answer had a void leaf](b03-answer-with-a-void-leaf.md), and was dropped whole. Fixed. |
| 1839414501475 | A wiped wallet forked within reach of the ledger. | [Only the second process held her block](b03-second-ledger-process.md), and it checked its tip for longer than it had to. Fixed, but not for a light gateway. |
| 9530686371311, 9530686371765 | A stand-in's settled balance was of a checkpoint that the check did not know. | The check was wrong. It finds the balance before a new ledger key by a replay, which stopped at the first of two new keys. The replay now knows both from the start, and must end at the same hash as the node's chain. Both balances were right. |
| 5449078041828 | A witness with no route had not offered a block within 4 s. | The check was wrong. The wallet offered it on waking from a pause, and the link was restarted before the next check, which timed the new offer from before the pause. An offer that is sent now ends its wait. |
| 5449078041564 | A light wallet's settled balance lacked 17 cents after 300 s. | B26, and open. In a line of 29, a lying relay let her answers through after some 40 s each, and then none. A wallet floods after 120 s with no answer, and the run ended 119 s after her last. `a_long_line_with_a_lying_relay…` replays it. |

None of these added an allowance to a check.

Two of the next 6,000 or so seeds, at 1278783, failed too. In both the check was wrong.

| Seed | What the check said | Cause | What it requires now |
|---|---|---|---|
| 3905102721910 | A retry was answered with `saved`, and no other device had the payment durably. | A new ledger key had voided the leaf that the light witness's copy rested on. Its disk still had blocks 12 to 19, set aside with their signatures. The payment was 13, and both ledger processes had all up to 12, which was anchored. The check wanted the whole chain on one disk. | After void checkpoints, a light witness also counts if its synced disk has set aside every block of the chain that is not anchored. |
| 3905102721650 | A cheat's payment went from `unfunded` to `waiting`, both provisional, as a full node changed its owner's store. | The stand-in had it as final and `unfunded`, and had forgotten the entry, since that seed's history holds one. The check read "not listed" as `waiting`. A client is told to ask again while the payment is looked up. | A provisional payment may be unlisted only if the stand-in's blocks give the true final verdict, its history is full, and a look-up is pending or gives that verdict. |

Each check now accepts one case more, and neither case is counted. With them both seeds pass at 1278783. Later changes have dealt them afresh, so a replay shows nothing.
The directed tests of that behaviour are `a_witness_delivers_the_blocks_that_rested_on_a_void_leaf…` and `a_rejected_payment_that_her_stand_in_has_forgotten…`, in which the stand-in forgets just after the change.

## The last sweeps, and the planted bugs
In all, 6 of 30,000 fresh seeds failed at 7ae947d4, and 2 of 14,000 at 12787837. They are the eight above. The aim was 200,000 on the final code, which was not swept beyond the seeds that CI runs.
Seed 5449078041564 has been dealt afresh and now passes, so its listed test no longer shows that bug.

The planted bugs were run at a0ec090f, with 5,000 seeds each in place of the usual 20,000. Of 68, 58 were caught, nine were not, and `accept-before-comparing` was stopped unfinished. So the simulation is blind to these, or needs more seeds for them. We did not find out which.

`circuit-receipt-at-once`, `damage-ends-the-wait`, `later-block-forgotten-at-restart`, `checkpoint-is-no-evidence`, `new-key-not-in-answer`, `evidence-not-read`, `bounded-proof`, `report-replayed`, `accept-while-pending`
