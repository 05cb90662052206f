# The agency: grants, losses and the audit

Measured on the development build, over loopback, on 32 cores with a load average of 60 to 150. One run of each.
The options that were not chosen were reasoned about and not built, unless they have a number.

## Paying 400,000 grants once each
**Problem.** `POST /v1/payments` syncs and waits for a witness for each payment, and announces each as a new head.

**Choices.**
- The node takes the whole file and keeps nothing between calls. The command and the page are both thin, and there is
  no job to resume or clean up. The wallet log is the only record, as it is for any payment.
- A batch of 1,000 is signed in one turn, under one flush and one piece of news.
- A grant has no BLS share. A share saves bytes when many accounts each have a head to prove, and all grants are in one.
- The idempotency key is (programme, payee, reference). With the line number in it, sorting the file would pay everybody
  again. With the amount in it, so would a correction. As it is, a changed amount is reported and not paid.

| 400,000 rows, 400,001 accounts | |
|---|---|
| Dry run | 1.5 s |
| Signed, and saved on the ledger's disk | 22 s |
| All final | within 2 s more |
| Longest wait for `/v1/status` on the agency meanwhile | 0.57 s; otherwise under 0.15 s |
| A second programme: the command killed with -9 after 52,000, the node after 102,144, then run again | the money paid out equals twice the file's total, to the cent |

I expected minutes. I also expected the witness to be the slow part, and it is: its runs of 256 blocks fell 245,000
behind. But a merge then took over by itself, and a receipt covers all that is before it. A slow uplink was not tried.

**What idempotency keys cannot do.** They are in the wallet log alone. If the agency's disk is lost, peers give back its
blocks but not its keys, and a second run would pay everybody again. Putting the key in the block would cost bytes in
every send, for one account's sake. Instead the node looks for sends in its own chain that its wallet log does not know. A row
with the same payee and amount as one of those is *doubtful*, and is held back. Mints are treated alike.

## Who lost how much
This section is of the first rule. [Loss caps](loss-caps.md) has what changed, and the attack that its limits allowed.

**Problem.** The rule says which payments are rejected, and not who is out of pocket. The file of losses is paid with
real money, so it is also a way to attack the agency.

| On `cascade` (seed 4711): one double spend, passed on 10,000 times | Rows | Total, in double spends |
|---|---|---|
| Make good every rejected payment | 10,001 | 10,001 |
| **A loss moves on with the money** | 1 | 1 |

Both totals were also worked out from the trace alone, and the console's agrees to the cent. Bad money leaves an
account oldest first (now [latest first](b18-loss-charged-to-the-wrong-cheat.md)), in the order of its own chain, so every node names the same rows. Each row's reference is its
payment, so a later file pays only what is new.

**The trap.** The rule never asks whether a lost send was funded. A cheat with 10 cents could sign a losing branch that
pays a friend a million, and the agency would make it good. So a rejected payment counts only if its payer had the money
on that branch, and its payee's phone claimed it. The picture shows the others as uncovered or unclaimed.

**Limits.** A friend who takes a covered payment looks like any victim. One cent of bad money can get a large honest
payment rejected whole, so losses can exceed the double spend. A loss that was paid can still move on when a valley
reports late. A cheat's own bad money is not counted as cover, so a victim of two cheats in a row is shown but not payable.

## Keeping the device's thread free
Counters in the rule would make every phone pay for the agency's page. The console reads instead. The totals come from
the balances alone, in one turn, so that they always add up. The search for losses starts at the forked accounts and
reads 5,000 blocks a turn. Exports take a turn for each checkpoint, or for each 256 KB.

| 5,020,008 blocks, 400,001 accounts | Takes | Longest wait for `/v1/status` meanwhile |
|---|---|---|
| The totals | 6 to 30 ms | |
| The cascade's losses | 0.3 to 0.6 s | 37 ms |
| `postings.csv` over HTTP, 1.03 GB | 10 s | 81 ms |
| `kestrel export`, 742 MB of evidence | 37 s | 15 ms |
| `kestrel audit`, 8 threads | 37 s, 1.5 GB | |

## What an export is
The books keep only the losers that a checkpoint needs, so they cannot show every fork. An export is therefore a copy of
a node's lattice, and any gateway can give one. Its two tables are worked out from that copy, so all three files are of
one moment. The audit runs the same rule as the nodes: it catches a doctored file, and not a bug in the rule. For that
there are `lattice::plain` and `bench/rule.py`. It accepts the SQL books' own postings too, which is tested.

No key can show that an export is complete. It may stop early, or leave out a losing branch together with its losses.
So the audit prints its last checkpoint, and warns of anchored claims whose payment is missing.

## Smaller things
- A registrar enrols itself under its own certificate. So the key file needed no new field, and restoring a kiosk from
  its recovery phrase brings back the voucher that has the certificate in it.
- The ledger cannot see what a gateway has not sent it, so each gateway tells it: one small message, at most every 2 s.
  A gateway that is cut off shows its backlog as of its last contact.
