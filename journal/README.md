# The journal

One entry for each key decision: the problem, the options with their numbers, what failed, and our wrong guesses.
Figures, names and paths are those of the day. [The bugs](index-of-bugs.md) and [the runs and reviews](index-of-runs.md) have indexes of their own.

## Start here
These twelve decisions shape everything else.

| Question | Decision |
|---|---|
| Who wins a double spend? | [A rule that depends only on the set of blocks held](second-rule.md), so that every device reaches one verdict. |
| What becomes of the loser? | [Its payer owes it](debts.md), and an honest wallet repays it. |
| How do two valleys find what the other lacks? | [They guess where their logs part](difference.md), and repair the guess. |
| How do three days of trade fit through a slow link? | [A coder that learns people's habits](coder.md), and [one aggregate signature](signatures.md). |
| How does a verdict arrive before the history? | [The ledger signs each fork's winner](named-winners.md). |
| How can a phone do without the history? | [It keeps proofs of its own money](light-wallets.md). |
| How does it reach a full node? | [Signed queries follow a route](routes-and-queries.md). [A second transport](one-transport.md) was built, and lost. |
| Why does a phone on an old disk not spend twice? | [It listens before it signs](recall.md), and [one signed statement answers a crowd](stamped-heads.md). |
| When may a stall hand over the goods? | [The advice rests on evidence that she holds](advice-on-evidence.md). |
| How does the ledger survive the loss of its disk? | [Three of four notaries store each checkpoint first](notaries.md). |
| Why is no household paid twice? | [The agency's own chain records each grant](named-grants.md). |
| How do we know? | [Judge only what clients were told](independent-check.md), and [run the real code on virtual time](deterministic-simulation.md). |

## All decisions
| | Entry | The decision |
|---|---|---|
| **The core** | [rule](rule.md) | The first rule: rewind accounts and play them forward in causal order. |
| | [second-rule](second-rule.md) | Settle anchored blocks once, and let rewound accounts take turns. |
| | [lien](lien.md) | Money that comes after a forced send is forfeited, in logarithmic time. |
| | [the-ledger-never-guesses](the-ledger-never-guesses.md) | Arrears give no cheat's hour, gateways keep the roster, and a second process asks before it denies. |
| | [agreed-losers](agreed-losers.md) | A gateway sends the ledger a known loser's rival first. |
| | [named-winners](named-winners.md) | The ledger signs each fork's winner, so that a rival is dead without the history. |
| | [small-files](small-files.md) | Every small file reads as absent, a value or damaged, and a value is written twice. |
| | [purposes-and-close](purposes-and-close.md) | A block can say what it is for, and an ordinary payment keeps its bytes. |
| | [refunds](refunds.md) | A refund names its sale, which is also its order key. The client names the days of the takings. |
| | [optional-fields](optional-fields.md) | A send can have an order tag and a due date, and pays for them only if it does. |
| | [returns](returns.md) | A grant names its missing send, and its payee returns it if that comes. |
| | [secret-names](secret-names.md) | A programme's name is encrypted in its grants, and old grants still count. |
| | [light-wallets](light-wallets.md) | Keep evidence of every age, and forget by proving what must stay. |
| | [sound-light-wallets](sound-light-wallets.md) | One owner for both kinds of device, and a store in which five invariants hold by construction. |
| | [no-more-than-was-heard](no-more-than-was-heard.md) | A returning road restarts a check, naps do not count, and a balance says how old it is. |
| | [durable-doubts](durable-doubts.md) | No restart, lost link or claim improves the advice. |
| | [limits-of-advice](limits-of-advice.md) | Which limits of the advice have a cure, and what it would cost. |
| B17 | [stalled-download](stalled-download.md) | A stalled backlog makes later payments Risky while it is on offer. |
| | [second-link](second-link.md) | A new link to a peer does not pass for the delivery of its backlog. |
| | [check-of-doubts](check-of-doubts.md) | The simulation checks after every flush that no doubt has gone without evidence. |
| | [advice-on-evidence](advice-on-evidence.md) | Risky needs a reason that the stall holds. What a node lacks is waited for, or unchecked. |
| | [one-wallet](one-wallet.md) | Every owner should read one kind of wallet, with a full node as its nearest server. The first step is built. |
| | [confirmations](confirmations.md) | A certified node's verdict stands in for a large proof, and the other proofs are smaller. |
| | [checks-that-answered-wrongly](checks-that-answered-wrongly.md) | A gateway's check waits for what it lacks. Two gateways can each pass half of a double spend. |
| | [one-reader-of-pages](one-reader-of-pages.md) | One type owns every reading of a chain. |
| | [reopening-on-a-new-key](reopening-on-a-new-key.md) | Four ways to rebuild a device on a new ledger key, and why none was kept. |
| | [light-wallet-attacks](light-wallet-attacks.md) | Eleven attacks, what removes each, and the planted bug that fails its test. |
| | [proving-at-an-older-root](proving-at-an-older-root.md) | The state tree moves only to checkpoints whose root is held, and can be built for an earlier one. |
| | [named-grants](named-grants.md) | The agency's chain records which programme has paid which account, and a second row for an account needs a person's word. |
| | [grant-files](grant-files.md) | The header settles a file's layout, and a number with two readings pays nothing. |
| | [office](office.md) | Joining, the books, kiosks' terms, cashing out and staff. |
| | [ranges](ranges.md) | Exports, audits and backups of a range of checkpoints. |
| | [phone-crate](phone-crate.md) | Typed calls hold every safety rule, and the host provides the clock, the peers and the radio. |
| | [paying-by-code](paying-by-code.md) | A QR code is a link that lasts for one flush. |
| | [android-app](android-app.md) | A thin shell around the static program. |
| | [short-meeting](short-meeting.md) | Two strangers pay over Bluetooth's rates in four round trips. |
| | [clock-that-counts-sleep](clock-that-counts-sleep.md) | One clock that advances during a suspend, and waits that end on a phone that naps. |
| | [store](store.md) | One memory-mapped log, and a wallet log in triplicate. |
| | [archive](archive.md) | Settled history takes about 20 bytes a block, and leaves the heap. A whole month, measured. |
| | [half-admitted](half-admitted.md) | A start finishes the bundle that a crash cut short. |
| | [recall](recall.md) | A wallet listens for seconds after each start before it signs. |
| | [signed-heads](signed-heads.md) | A late block's signed head goes ahead of it, and stops an owner on an old disk. |
| | [ledger](ledger.md) | Prepare, commit, release; SQLite with a mirror, or PostgreSQL. |
| | [rewound-standby](rewound-standby.md) | Two defaults of Patroni could stop settlement for good after a fail-over under load. |
| | [ledger-recovery](ledger-recovery.md) | Every start hears the gateways, and a restored ledger waits for all of them. After an equivocation, a new key repeats both sides. |
| | [notaries](notaries.md) | Three of four notaries store each checkpoint first, by Paxos, so a start waits for no gateway. |
| | [standby-position](standby-position.md) | A commit counts once PostgreSQL's standby has flushed it, and not once no warning has come. |
| | [closing](closing.md) | The ledger closes an account on the agency's order, in a checkpoint of its own, and forwards its money. |
| | [compensation](compensation.md) | The agency repays a closed account's own payees, and traces no loss. |
| | [pruning-removed](pruning-removed.md) | Every node keeps every block. The next four entries describe what that replaced. |
| | [pruning](pruning.md) | A snapshot that the ledger has stamped stands for settled history. |
| | [segments](segments.md) | Forget in place, and give up the log 20 MB at a time. The whole month, measured. |
| | [doubts](doubts.md) | A phone drops nothing that it cannot judge, until the ledger has ruled on it. |
| | [new-phone](new-phone.md) | A snapshot has addresses, and keys come when a proof needs them. |
| **Agreeing** | [difference](difference.md) | Guess where the logs part; rateless and packed heights are its two extremes. |
| | [coder](coder.md) | Learn habits, communities and prices. |
| | [bundles](bundles.md) | Name by short guesses, and let the hashes confirm them. |
| | [short-names](short-names.md) | No short name, sum or cap may keep a block from a peer. A bounded search for forks, and what was deleted. |
| | [signatures](signatures.md) | BLS seals beside Ed25519. |
| | [swarm](swarm.md) | Large bundles move in pieces, over many links. |
| | [carried-bundles](carried-bundles.md) | Light wallets flood requests, and relay a bundle only when it is asked for. |
| | [notice](notice.md) | One signed record spreads from neighbour to neighbour, and changes only advice. |
| | [grants-paid-ahead](grants-paid-ahead.md) | A grant is final when it is signed, and only its payee's wallet keeps to its due date. |
| | [boat-files](boat-files.md) | A file has all that follows one checkpoint, under names that are no guesses, and catches nobody up. |
| | [kiosks-by-the-uplink](kiosks-by-the-uplink.md) | The agency asks each kiosk for its health and the next page of its list, and the ledger relays one answer. |
| | [erasure](erasure.md) | An erased household leaves keyed hashes in a tombstone, which its kiosk keeps too. |
| | [kept-statuses](kept-statuses.md) | The register's statuses are kept between calls, under a random version that triggers renew. |
| | [late-answers](late-answers.md) | A kiosk on old books confirms its erasures again, and a node that has just started hears its peers before it tells any balance. |
| | [routes-and-queries](routes-and-queries.md) | Light wallets send signed queries along a path-vector route, and relays hold nothing. |
| | [one-transport](one-transport.md) | Two designs of a table of open asks lost to routes under overload, and were removed. |
| | [parts-of-a-device](parts-of-a-device.md) | A device owns a wallet and a node, lends the one to the other, and asks two pure functions what its owner may do. |
| | [circuits](circuits.md) | Full nodes reconcile through light wallets as over any link. |
| | [live-circuits](live-circuits.md) | Gossip goes up a tree of circuits, and the feed comes down. Nothing is batched. |
| | [signed-freshness](signed-freshness.md) | A node speaks for the ledger only on a recent stamp, and a wallet that hears heartbeats accepts nothing unanswered. |
| | [nearest-node](nearest-node.md) | A wallet's watch follows a second route to the nearest full node, and renewals replace idle queries. |
| | [congestion-is-not-silence](congestion-is-not-silence.md) | While heartbeats come wallets carry only a trickle, and after a heal they leave a backlog to its suppliers. |
| | [cut-off-valley](cut-off-valley.md) | What a valley of 600 phones costs while it trades with no gateway. |
| | [whole-catchment](whole-catchment.md) | Why 6,667 phones did not join, the roofline, and each cure's gain. |
| | [payment-path](payment-path.md) | A send is pushed along the tree to its payee's node. The tree's detours remain. |
| | [saving-in-three-syncs](saving-in-three-syncs.md) | The guard is synced beside the wallet log, and a witness answers before she claims. |
| | [healing](healing.md) | A backlog comes down circuits in steps. A withdrawal names the link that broke. |
| | [morning](morning.md) | Each relay's restart withdrew the routes behind it, and balances waited for the kiosk's circuit. |
| | [overload](overload.md) | A device whose own timers ring late blames no neighbour. Nobody floods while a distance counts to infinity. |
| | [moving-phones](moving-phones.md) | Routes go round phones that have moved. |
| | [road-after-shortcuts](road-after-shortcuts.md) | What still slows the road and its long outage. |
| | [size-of-the-light-path](size-of-the-light-path.md) | Which mechanisms the tests still need, and why the light path did not shrink. |
| | [lane-shares](lane-shares.md) | No lane of a link can starve another. |
| | [merge](merge.md) | When to compare, and what goes on meanwhile. |
| | [named-heads](named-heads.md) | A dispute ends when the peer's head of that account is held, for 2.7 bytes an account. |
| | [doubts-across-stores](doubts-across-stores.md) | The owner stays with the store that can end her doubt, and six seeds. |
| | [disputes](disputes.md) | Verdicts first in a merge, and the price of slices by village. |
| | [slices](slices.md) | A large bundle goes in slices, each admitted as it arrives. |
| | [day-clock](day-clock.md) | Sends are dated by the day, and claimed in batches. |
| | [merge-aims](merge-aims.md) | Each aim of a merge, and the designs that were measured for it. |
| | [merge-with-phones](merge-with-phones.md) | Where the time of a merge with a ledger and 3,000 phones goes, and what keeps their queries off the bridge. |
| | [merge-on-the-roads](merge-on-the-roads.md) | Why sales stopped in a merging valley, and what lets them go on. |
| | [sales-after-agreement](sales-after-agreement.md) | Why a valley's leaves filled its roads, how they are paced, and the merge's figures with 3,000 phones. |
| | [finality-on-the-phones](finality-on-the-phones.md) | How a crowd's leaves cross a road at its own rate, and in half the bytes. |
| | [rejection-without-a-shortcut](rejection-without-a-shortcut.md) | Why a cheated phone may have waited 77 s, and the check that it dropped. |
| | [anchored-valley](anchored-valley.md) | Merging with a valley that had a gateway, its floor, and fewer ledger signatures. |
| | [sessions](sessions.md) | One state machine for each peer, no retransmission and no tick. Which special cases pay. |
| | [overheads](overheads.md) | Where a merge's seconds go beside the information, and which could be saved. |
| **Links** | [pacing](pacing.md) | The rate follows when datagrams arrive, not their loss. |
| | [link-start](link-start.md) | Proofs inside the handshake; noticing that a link has gone. |
| | [resting-links](resting-links.md) | Idle links share one slow ping. |
| | [versions](versions.md) | Versions in the certificate, and golden tests that find every message by themselves. |
| | [live-path](live-path.md) | Checkpoints carry their blocks, so gossip need only reach a gateway. |
| | [fetching](fetching.md) | One request for blocks, by whole id when it matters. Short names are only shortcuts. |
| | [discovery](discovery.md) | mDNS, with one link for a pair. |
| | [discovery-on-android](discovery-on-android.md) | Name the interface of each datagram, ask by broadcast when alone, and dial down when nobody calls. |
| **Checking** | [independent-check](independent-check.md) | Judge only what clients were told. |
| | [one-fault-driver](one-fault-driver.md) | `kestrel sim` aims faults too, and the Python storms are gone. Where each check went. |
| | [size-of-the-manual](size-of-the-manual.md) | Two ways to shorten the documents, and why they are still long. |
| | [ci-in-twelve-minutes](ci-in-twelve-minutes.md) | One build, one queue, and stages side by side. Tests on virtual time give way to the others. |
| | [deterministic-simulation](deterministic-simulation.md) | Real code on virtual time, and planted bugs. |
| | [attacks](attacks.md) | What an audit's cheats did to finality, and the tests that they became. |
| | [spam](spam.md) | Budgets at the door, never on relays. |
| | [false-bundles](false-bundles.md) | Limit a bundle by the memory that it is reckoned to take. |
| | [contacts](contacts.md) | Contact traces, and a phone that walks. |
| **At scale** | [thousand-phones](thousand-phones.md) | One machine at the peak: fewer wake-ups, and far news only towards the ledger. |
| | [uplinks](uplinks.md) | Sixty gateways and one backlog. |
| | [wake-ups](wake-ups.md) | A light wallet runs on one thread, and passes messages on without its owner. |
| | [slow-radios](slow-radios.md) | A probe tells a lost handshake from a slow one. |
| | [wait-at-a-stall](wait-at-a-stall.md) | Where a sale spends its time, and which pushes do not wait. |
| | [sales-along-the-route](sales-along-the-route.md) | A sale goes straight to the gateway, which proves its finality to the till. |
| | [catchment-start-and-relay](catchment-start-and-relay.md) | A power cut cost full nodes their relayed blocks and state roots. What the busiest relay carries. |
| | [power-cut-waiting](power-cut-waiting.md) | After a power cut, far nodes are asked late, and a starting gateway keeps its queries off the uplink. |
| | [processor-time-of-a-start](processor-time-of-a-start.md) | A full node's start waits less for memory. It is still several times its limit. |
| | [uploading-gateway](uploading-gateway.md) | A gateway forwards a bundle as it arrives, and gets its checkpoints as bare heads. |
| | [roll-ups](roll-ups.md) | One signature stands for an hour of checkpoints, which follow later. The merge with an anchored valley takes 473 s, and not 563. |
| | [bytes-of-the-order-tags](bytes-of-the-order-tags.md) | Tags of 64 bits are over a fifth of a bundle, and only their positions compress. |
| | [uplink-and-the-last-byte](uplink-and-the-last-byte.md) | Blocks are anchored in order of arrival, and the uplink carries no spare copy and no sale twice. |
| | [thin-uplink](thin-uplink.md) | The ledger pushes small deltas, several checkpoints at a time. |
| **People** | [wallet-page](wallet-page.md) | What the stallholder is shown. |
| | [provenance](provenance.md) | "Hand it over" asks what a payment would move without the known cheats. |
| | [lost-keys](lost-keys.md) | A retry that may have been paid from a lost disk is refused, and says why. |
| | [loss-caps](loss-caps.md) | One cheat costs the agency no more than he really had. |
| | [agency](agency.md) | Grants that are never paid twice, losses, and the audit. |
| | [payment-notes](payment-notes.md) | A signed note names the request that a payment answers, so the till reads no clock. |
| | [simulator-page](simulator-page.md) | A live map above the independent check. |
| | [denials](denials.md) | A light wallet denies a payment only on a node's answer, and lists the rejected ones that it has missed. |
| | [discharges](discharges.md) | Only a block that names a loser settles it, and witnesses keep the orders' tags. |
| | [payees-word](payees-word.md) | A payee discharges or waives a loser, and the agency can overrule a discharge. |
| | [undecided-losses](undecided-losses.md) | An upgrade writes no loss off until a person says so. |
| | [three-seeds-about-debts](three-seeds-about-debts.md) | An heir pays from final money, and the ledger clears a fork that it cannot hold. |
| | [last-sweep](last-sweep.md) | The failures of the last sweep of fresh seeds, and their causes. |
| | [repaid-at-the-stall](repaid-at-the-stall.md) | A withheld repayment ends no loss and no sale, a recovered part counts, and the checkers judge discharges. |
| | [sale-of-unknown-size](sale-of-unknown-size.md) | A receive that has come back without its send makes new provisional payments Risky. |
| | [retry-without-its-payer](retry-without-its-payer.md) | A payee can tell a retry by a seal, while its payer is away. |
| | [races-with-the-tags](races-with-the-tags.md) | A late "No" is taken, and a stall leaves a retry to a payer who is back. |
| | [parked-money](parked-money.md) | A send to oneself no longer launders a purchase. |
| | [spare-payments](spare-payments.md) | A repayment of the retried loser counts for the other purchase at its price. |
| | [standing-without-blocks](standing-without-blocks.md) | A cut-off full node tells the standing that it holds. |
| | [debts-that-stay-open](debts-that-stay-open.md) | A repayment is passed on though a source is missing. Three other debts need a person. |
| | [debts](debts.md) | A lost send is repaid by its payer, and a victim's short send is excused. |
