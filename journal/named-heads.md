# A dispute ends when the peer's head of that account is held

## The problem
A reconciliation said which accounts a backlog touches, but not which blocks it has. So a node guessed when the backlog had come, and each guess had a bug.
[Any large bundle](backlog-taken-for-delivered.md) let a stall accept spent money, and [waiting for the same peer](equal-backlogs.md) held up honest sales when that peer left.

## What was built
The peer names each touched account's head: its height, and 16 bits of its hash under the reconciliation's secret key. A new block of that account is in dispute until that head is held, whoever brings it.
`forget_backlog`, `surely_lacks_backlog` and the tracking of declined and delivered backlogs are gone.

- **The node pulls the list,** three parts of 2,048 accounts at a time, after its request. The first warnings come from the reconciliation and the list of forced sends, so both are ahead of it, and the queue in front of a piece is at most 17 KB. The ledger asks for none.
- **A list of up to 256 accounts is also pushed** beside the reconciliation's last frame, so a contact that ends with the warnings has also said what ends them.
- **Accounts are not spelled out.** Both ends know from the flags which shared accounts are longer at the peer. Only a fork or a new account takes 4 more bytes.
- **Anchored heads are named by their checkpoint,** which counts only once all that it anchors is held. So a settled backlog, from the ledger or from a valley with a gateway, takes about 50 bytes a part.
- **A later description by the same peer replaces the earlier one,** unless it now holds fewer blocks. If the link broke before the heads were named, the next session with that peer names the rest, however small.

## The bytes
| | Bits for each account |
|---|---|
| Fingerprint | 16 |
| Growth of the chain: its entropy in `halves` at a twentieth (seed 4711) | 4.8 |
| The coder's learning and the framing | about 1.1 |

A test with 4,096 touched accounts measured 11,060 bytes, or 2.70 each. Its growths have an entropy of about 4.5 bits, which gives the last row.
In `halves` a side touches 199,000 accounts, so the list takes **about 545 KB each way, or 27 s of the link** (calculated). The link is idle from about the 12th second to the 20th, so we expect the time to agree to grow by about 19 s, or 6%.
[A full merge was timed later](cost-of-the-right-answers.md). With two links each carries the whole list. The heads take 2.4 MB of heap, and as much in `disputes.log`.

## Options
| Option | Why not |
|---|---|
| Heights alone | The cheat's own rival reaches that height. |
| Fingerprints alone, saving 5 bits | Every later block of the account would be another try at 16 bits. |
| One fingerprint for eight accounts, saving 12 bits | One missing account would hold up seven others, and a fork would make the sum a search. |
| Asking only about accounts that pay during the merge | The peer may have left by then, which is the very case. |
| Pulling heads only while the link is idle | It would cost the merge nothing, and no answer would be wrong. But if another neighbour ended the download, 70% of the accounts would stay in dispute (calculated). Not built. |
| Clearing an account as soon as its head is held, even in mid-merge | This was the first build. An honest traveller's payment brings her own head, so she never waited at all. We know of nothing unsafe in that. But three passing tests and the cases on real processes use such a payment to see a dispute, so they would need replacing. Accounts are now cleared one by one only while no bundle is arriving (`set_merging`), as long as they waited before. |
| Holding `Lag::resolve` until every backlog has come | One missing account then kept every held-up sale in doubt. It now hands those blocks to the backlogs, which judge them by account. It also waits while any bundle is stalled. |

## Format 10
Its backlog has no peer and no heads, only a count. A later reconciliation with anybody takes its place, if the two ends together hold that many blocks and have something new in every touched account.
That is stricter than format 10 was, but a neighbour with nearly the same backlog can still pass for the peer, once.

## What it costs, and what remains
- If the link breaks before an account is named and that peer never comes back, the account's payments wait for half an hour, and are then Risky until they are final. At full size the list takes the first minute or so.
- A rival passes for the head once in 65,536 merges.
- A node that fetches a bundle with no reconciliation still has no names, and waits for everybody.
- An account whose head never comes uses up the half hour for which disputes are heeded.

## The simulation
Its check of doubts took nearly any message for evidence. A doubt in a lattice now needs blocks, a comparison or signed news, and one in a light wallet needs proofs, signed news or a report on that payment.
`check/backlogs.rs` also reads each large backlog from the peer's own lattice, and requires every new block of an account with missing blocks to be in dispute. It skips forked accounts, circuits, and peers that have restarted.
That held at 71,813 looks in 1,000 seeds. With the edit of `bundle-ends-disputes`, seeds 4, 6, 10 and 13 fail.
