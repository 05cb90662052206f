# The second audit's attacks on light wallets

An independent audit made eleven attacks work against the light wallets of commit 260dc7c, each with one enrolled key. Its own exploits were
run again at that commit, on real processes: all eleven worked, and its nine control runs passed. The wire format has changed since, so our
tests cannot run there. Instead, each of nine attacks was adapted to the new protocol, and its test was seen to fail with a bug planted in the new code.

The tests are in `crates/kestrel/tests/light_attacks/`, except the last two, which are in `carried_attacks.rs`. Each test's name begins with its attack's.

| Attack | The old cause | What removes it | The test's attacker | Planted bugs that fail the test |
|---|---|---|---|---|
| `tail` | Compaction dropped a proof of over 1 MB, and the missing send then read as settled. | A run has at most 1,024 blocks. A payment gets a verdict only once the wallet is bound to keep its proof, and compaction copies such proofs with no limit. | Tries 18,000 and 1,025 blocks, and unsigned pages. Then pays with the longest tail allowed: twice beside a gateway, and at a cut-off stall that he makes compact. | `Evidence::verify` ignores the limits of a message. Compaction leaves out the proofs of the owner's payments. |
| `stranger` | Wallets accepted an aggregate signature with a key that was not enrolled, which full nodes dropped. Silence then read as a yes. | Both verify by the same code, and an aggregate travels with the `open` of every signer. | Pays a cut-off stall with a cosigner that has no `open`, a false one, and a true one that no node has seen. | An `open`'s voucher is not checked. A wallet does not keep the signers' enrolments. |
| `spoil` | The same, and a witness handed over only its highest block's proof. | The same, and every block keeps the proof with which it came. Only a certified node ends a duty. | Shows the witness the payer's next block under those three aggregates, poses as the ledger, calls all final, and makes the witness compact. | Only the highest block's proof is handed over, without its signers. A certificate counts for any key. |
| `gaps` | A wallet asked for all that came before a cheat's proof, and the answer passed the link's 4 MB limit. | Cheats' proofs are kept apart, wallets hold only rooted blocks, and evidence is built within a budget. | Forks a chain of over 4 MB, and also ends it with payments to the wallets, whose proofs they do ask for. | `Builder` ignores its budget. |
| `refetch` | A wallet fetched a cheat's chain, had no room, forgot it, and fetched it again. | The same, and each payer has a budget for proofs that were fetched in vain. | The same chain, and 48 payments on rival branches of 1,000 blocks. The stall receives about 2.3 MB. | There is no such budget (5.6 MB). `Builder` ignores its own as well (42 MB). |
| `hoard` | The sources of witnessed sends had to be kept, and no limit counted them. | A witness keeps the payer's chain alone. Proofs are charged when they are promised, and one key gets a quarter of the room that is left. | Does the same, and then fills his share with payments to the stall. | One key may take all the room. |
| `rootless` | A full node proved only at its last checkpoint, whose root it might lack. | The state tree moves only to checkpoints whose root is held. | Brings six checkpoints without roots. The node restarts, two wallets restore from it, and he replays an old leaf. | A node proves only if its root is that of its last checkpoint. |
| `shadow` | A false distance stopped relaying, and having no leaf counted as fresh. | Only a certified node's signed report restores a wallet. A silent route is penalised, and the wallet asks through every neighbour. | Claims to be the ledger. He stays silent, answers with the gateway's certificate, or keeps changing his route. | Silence has no consequence. A certificate counts for any key. |
| `encore` | An old payment with its old claim was listed as new and final. | A restored wallet lists a payment as new only if she would remember having claimed it. | Shows the payment as it was first shown, in her old leaf, and with her claim, both while she is cut off and beside a gateway. | She takes herself to remember every claim. |
| `trickle` | A reader waited for ever for a bundle that kept arriving. | The next packer is asked after a minute. | See [carried bundles](carried-bundles.md). | None was planted here. |
| `junk` | Unsigned manifests used up a budget that all packers shared. | Waste is charged to its sender. | The same. | None was planted here. |

## What the adaptations found
Only `shadow` could be made to work again, in five ways. A route is only a neighbour's word, and the claim to be the ledger beats every honest
route. Signed reports keep the liar from forging an answer, but they let him choose who answers, and when. The tests are in `eclipse.rs`.
All five were then closed ([the table below](#what-stopped-each-false-route) says how).

| The liar | What happened | Cause |
|---|---|---|
| Relays a restored wallet's queries to a certified node that is cut off, and tells that node too that he is the ledger. | The wallet forked, with a gateway two links away. | The node signed that its route reaches the ledger, on his word. So the wallet asked nobody else. |
| Does the same to a stall next to the gateway. | The check passed, for money whose spending was final. | The same, and the first clean answer ends a check. |
| Drops her queries, and pays her 500 single cents before the payment that matters. | The stall, next to the gateway, accepted a double spend as unchecked. | She asks through every neighbour once, about the first 64 blocks only. |
| Draws her neighbour's route to himself too. | The same, with the gateway two links away. | A check ends after 5 s, before any relay has given up on the false route. |
| Changes his route, or withdraws it and announces it again, each second. | A wallet next to the gateway did not see its payment become final. | Each change made her forget the unanswered query, so he was never penalised. |

The staggered forks are measured [below](#staggered-forks).

## The third audit
An independent audit of the rewritten wallets, with the source, made twelve more attacks work. Their tests are in the two `third_audit.rs`.
None was against the five invariants. All were against the new queries and routes, which is where the newest code was.

| Attack | What happened | What removes it |
|---|---|---|
| `crowd` | 12,000 unfunded one-cent sends filled a stall's queries, so the check of a double spend timed out unasked. | Payments that bring nothing are capped and are asked about last. A check does not end while answers still come. |
| `poison` | A route that listed a wallet on its path cut that wallet off, and nobody was penalised. | A route that cannot be the wallet's own echo is taken. |
| `poison`, again | A route of cost 0 and 254 links could not be extended, and cut off all beyond the relay. | A route costs at least its length. |
| `veil` | The owner's own leaf, with its lists hidden, hid a final payment from her. | She names her leaf's digest only if a node has sent it, or it is complete. |
| `echo` | Replays of one signed query used up its signer's budget at the gateway. | A node remembers the queries that it has taken, and always checks a few runs of the asker's own. |
| `amnesia` | 9,000 dead sends pushed a stall's history out, after which every payment looked as if it might have been claimed. | Only forgetting a claim makes her unsure, and worthless payments go first. |
| `border` | 1,940 spliced circuits took 50 MB. | They are capped and time out. |
| `pump` | 3 KB of requests drew 69 MB of answers. | Recalls and reports have budgets. |
| `subscribe` | One key's open queries took 367 MB of a gateway's heap. | There is one total, and the neighbour that uses most loses its oldest. |
| `launder` | An honest wallet delivered 168,000 blocks of one key, past that key's budget. | A wallet gives a neighbour's own blocks a budget too. |
| `frame` | An asker made a relay blame an honest gateway. | A relay holds a query while the last under that label is awaited. |
| `herald` | A bare state root makes a cut-off village's proofs outdated. | Nothing. It is the price of weighing a proof's age, and is in the threat model. |

## The fourth audit
It followed the third one's fixes, and made eleven more attacks work (`fourth_audit.rs`). Four were variations that got past a patch. Most used a timer:
a liar who cannot forge an answer can still run out a clock. So the [relay was replaced](routes-and-queries.md), and not patched again.

| Attack | What happened | What removes it |
|---|---|---|
| `treadmill` | Questions about a dead branch of 100,000 blocks took 0.15 s each and cost their asker nothing. They froze a gateway, and the ledger. | A prover counts the blocks that it reads. The neighbour pays for them, and reports are made in slices. |
| `flap` | A route that was lost every 10 ms held all others down, so the stall beyond began no check, and a restored wallet forked. | Each route is held down only once, and a lost route counts as claimed for 2 s more. |
| `sieve` | Two keys dropped only one stall's queries, and her check ended unchecked. | Relays hedge overdue queries. A check waits for a route that has lately worked. |
| `decoy`, `early` | A certified node that was behind passed spent money, with the gateway next door. | The same wait, and a lesser node's early answer no longer keeps a check from beginning. |
| `detour` | The same node restored a wallet, which forked. | Restoring gives the best route that is claimed a minute. |
| `husk` | A liar used up his own budget at the gateway, so that her reports were signed and empty. | No report is signed without its evidence. |
| `skip` | A second report, which has only changes, stood for the first. | Reports count only in order. |
| `frame`, again | An asker hung up, and the relay blamed the gateway for the missing answer. | Deadlines belong to queries that are still awaited. |
| `poison`, again | A second, silent route kept the true one looking like a loop. | A wallet whose routes have all failed hedges through such routes too. |
| `encore`, again | An old payment that came with its old claim was listed as new. | A claimed payment gets its entry only from her own chain. |

## The fifth audit
It made eight attacks work (`fifth_audit.rs`), again all on routes, queries and circuits.

| Attack | What happened | What removes it |
|---|---|---|
| `burn`, in two forms | A liar used up the hedges that he shared with a stall, on queries that could not be hedged or that he cancelled. Her check timed out, and a restored wallet forked. | Only a hedge that is sent counts, and two links are compared to the end. |
| `echo` | He gave her query to her other neighbour, which so seemed to be an asker and was never tried. | Such a neighbour is tried too. |
| `stretch` | A route of 254 links could not be extended, and hid the certified node that had taken it. | Any route can be extended. |
| `queue` | 600 questions with long answers kept all others waiting behind one relay. | Queries for proofs have a small window of their own. |
| `blank` | A gateway's saying that it lacked a payment let a lesser node's word pass it. | No lesser node overrules a better one. |
| `latch` | Two seconds alone with a restored wallet were enough to restore it from a node that was behind. | She goes on waiting if she hears of a better node before she first signs. |
| `squat`, `siren` | A silent circuit, or a false full node next door, kept a full node from an honest circuit. | A full node that makes no progress [probes other ways](circuits.md). |

## The sixth audit
It made six work (`sixth_audit.rs`). It found nothing in claims, in restoring's memory of claims, or in the order of reports.

| Attack | What happened | What removes it |
|---|---|---|
| `thrice` | One key drew three relays in a row. The third could not hedge, and a stall never heard of finality. | A query that cannot be copied is moved. |
| `plug` | A megabyte of queries that were never answered filled a relay's room for good. | The same, and the oldest queries make room. |
| `name` | A route that listed a stall's neighbour left her with no route. With a moment's route every 5 s that lasted, and a restored wallet forked. | A neighbour is told a route that avoids it. Restoring also goes by state roots, which a liar cannot keep from an honest path. |
| `fidget` | A path that kept changing stayed held down. | A route is held down for 1.5 s at most. |
| `lull` | One slow answer made a relay more patient than a check. | A retry's deadline ignores the round trip. |
| `jam` | One key's eleven links each had a window, and held a stall up for 196 s. | After a lost query a wallet asks without wanting proofs. The windows remain. |

The lesson of four audits in a row is that the store and the rule have held, and that whatever rests on a route or a timer has not. Each safety decision that
we moved from a route's claim to something signed has stayed closed.

## The seventh audit
It made eight work (`seventh_audit.rs`). Again none was against the store, the rule or claims, though it read little of `proof`.

| Attack | What happened | What removes it |
|---|---|---|
| `debt` | A relay signed a query's later reports itself, and filled them with junk. The next relay charged its honest neighbour, who was shut out for about 20 minutes. | Later reports count only from the first one's signer. |
| `flush` | A megabyte of queries pushed out the stall's, which was the oldest. | The largest go first. Many small ones can probably still do it. |
| `shuffle` | A query was moved among one key's eight links, and used up the stall's hedges. | Each key is tried once. Eight keys can probably still do it. |
| `seesaw`, `ripple`, `dawdle`, `elbow`, `turnstile` | Lies about routes, and crowds of circuits, kept finality away. | [A floor under routes](b26-floor-under-routes.md). |

**What should come next.** Five audits have each got past the last one's patches to routing, so a sixth set of patches is the wrong step. Two things rest on hearsay, and should not:
- *That the ledger is in reach.* A path is not signed, so loops are found by a list that anybody can write, and stale routes are outwaited by timers. Babel's sequence numbers, signed by a gateway
  and flooded whatever the routes are, would end stale routes in one wave, need no path and no hold-down, and tell a restoring wallet that a better node exists. We rejected them for their radio cost,
  at one every few seconds. Babel itself sends a new number only when one is asked for.
- *That some link will deliver.* Every window, budget and pause is shared by all who are behind one neighbour, so one key can use it up. Fair shares need the asker's enrolment in each query and each circuit.

## What one cheat took
He offers the same 50.00 to each of eight stalls, two seconds apart, with the ledger out of reach. Each looks
at her page after a second. The table counts those who are told to hand the goods over, in one run on loopback
(`cargo test -p kestrel --test main what_one_cheat -- --ignored --nocapture`).

| The stalls are linked | He has the money: full | light | He spent it, and that is final: full | light |
|---|---|---|---|---|
| In four separate pairs | 4 | 4 | 0 | 4 |
| In one row | 1 | 1 | 0 | 1 |
| In one row, with a full node at its end | 1 | 1 | 0 | 0 |

So he gets one sale from each group that is cut off from the others. Light wallets add one thing: where there is no full node, he can do
that with money that he has already spent, while his old proof is recent.

## Staggered forks
A cheat keeps his account's leaf at eight heights, and then spends all of his 50.00, which becomes final. He offers each of eight light stalls 49.00,
on a fork after a different one of those leaves. No two of these sends share a sequence number, so stalls that compare them find no proof of cheating.
Each stall acts on the first advice that is not to wait. This was measured on real processes (`cargo test -p kestrel --test main staggered -- --nocapture`).

| The stalls | Accept | Lose in all | The others are told | He is first shown to be a cheat |
|---|---|---|---|---|
| Are cut off, each alone | 8 | 392.00 | | Only when a stall reaches a full node |
| Are cut off, and linked in a row. He shows the oldest leaf first | 8 | 392.00 | | The same |
| The same, but he shows the newest leaf first | 1 | 49.00 | Risky: the proof is outdated | The same |
| Are linked in a row with a certified node at its end, and no ledger | 0 | 0 | Rejected, or risky | By his first payment, to all eight |
| Are cut off, each alone, and had a state root 25 hours newer than his leaves before they knew him | 0 | 0 | Risky: the proof is outdated | Not while they are cut off |

So links between light wallets, which hold an ordinary double spend to one sale in each group, do not help against a cheat who chooses the order.
He gets one sale for each leaf that he has kept, and nothing limits how many he keeps. Each stall's loss is bounded only by her own limit, and every
page that accepted said that the payment was unchecked. When the stalls reached a gateway, all eight had flagged him within a second. The ledger then held
every accepted send as lost, and each page showed its loss.

For the last row the test signs the newer root with the ledger's key, in place of waiting for a day. Until somebody brings a newer root to a valley
that is cut off, leaves from the last day before the cut stay usable there.

## What stopped each false route
This was the state of the defences after the seventh audit.

| Tried | What happens |
|---|---|
| Relaying a wallet's queries to a certified node that is cut off | That node signs that it reaches the ledger only if its own link does. While a route that has lately worked claims a better node, such an answer does not end a check for a minute, and never ends the wait after a lost disk. |
| Dropping all queries, or only one stall's | Each honest device on the way sends an overdue query through its other neighbours too, and takes the answer from them. It changes its route only if the liar answers nothing at all. |
| Letting a few answers through, or announcing the route anew | Penalties belong to the neighbour's address, and only time ends a demotion. But a liar who keeps answering some queries is not demoted, and each query that he drops must be rescued by a hedge. |
| Passing on a later report in place of the first, or one with no evidence | Reports count only in order. A node that has no budget for the evidence signs no report. |
| Offering a route and withdrawing it, again and again | A route that has stood through one hold-down is not held down again. |
| Listing a wallet on the route, so that the wallet takes it for a loop | A route that stays better than any that the wallet has announced cannot be its echo, and is taken after 8 s. A wallet whose other routes have all failed tries it sooner. |
| A route that is too long to be extended | Any route can be extended, by leaving devices out of its middle. |
| Wasting a neighbour's hedges on queries that cannot be hedged, or that he then cancels | Only a hedge that is sent counts, and two links are compared to the end even if the asker has gone. |
| Giving a wallet's query to her other neighbour, so that it seems to be an echo | A neighbour that asks for the same query is still tried. |
| Keeping hundreds of questions with long answers waiting through a relay | Only 16 of one neighbour's queries for proofs are under way at once. |
| Using up a query's hops, or filling a relay's room with queries that have too few | A query that cannot be copied is moved to another link. The largest queries make room for new ones. |
| Signing a query's later reports himself, so that a relay charges its neighbour for them | Later reports count only from the signer of the first. |
| Listing a wallet's neighbour on the route, or changing the path without end, so that she is told of no route | A neighbour is told a route that avoids it, if there is one. A route is held down for 1.5 s at most. |
| Dropping only the queries that want proofs, which are given more time | No query gets more than 30 s before it is hedged. |
| Replacing a query or hanging up before it is answered, so that a relay blames its next hop | Only a query that somebody still waits for can be overdue. |
| Questions that take long to answer and have short answers | A full node charges the neighbour for the blocks that it reads, and answers in slices. |
