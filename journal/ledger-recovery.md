# When the ledger's database goes back in time

## The problem
An audit restored the data folder and the mirror from one checkpoint ago, and let a lagging gateway link first. The two
copies agreed, so the ledger trusted them and signed that number again. We repeated it on `aa378f8`: checkpoint 2 was
signed twice within five seconds of the start, and the network could never settle again.

## Which starts may be behind
All of them. After a disk snapshot is put back, every byte and every inode is as it was after a crash at that moment. And
a gateway that is silent may have drowned, or may be cut off with a later checkpoint. No rule can be both safe in the one
case and live in the other. These options were weighed by argument, not built, since each fails a stated need outright.

| Option | Why not, or why |
|---|---|
| Every start waits for all gateways | One drowned kiosk, or one enrolled key that links once, stops finality after any crash. |
| Wait for a majority | The one gateway that knows need not be in it. A cheat with many keys is the majority. |
| Have a majority record each number before it is released | Safe, but the ledger then stops whenever most gateways are cut off, which is what a flood does. |
| Wait only after `kestrel restore` | People restore with `cp`, as the audit did. |
| **Every start waits up to 30 s, and one with evidence of a restore has no limit** | Chosen. |

Evidence is the `restore` command, a signed checkpoint that the database lacks, or a copied folder. A copy is told by the
database file's time of birth and a marker file's status time, which no copying program can set. Neither will do alone:
`cp` over an existing file keeps its birth, and `rsync` skips a marker that has not changed. Inode numbers are not used,
because some file systems change them at a reboot. In PostgreSQL, a row holds the id of the transaction that wrote it.
The evidence is written to the database, so a second restart does not lose it.

## What it costs
- While any known gateway is away, each restart delays finality by 30 s. When all are there, it waits only for their
  redial. A cheat can cause the same 30 s, and no more, since only a signed checkpoint counts as evidence.
- A cheat or a drowned kiosk does stop a restored ledger. An operator is there at that time, and the status names the key.
- A snapshot that is put back without the command, while every gateway that knows better stays away for 30 s, still ends
  in an equivocation.

## The way on after an equivocation
Since that last case remains, the agency can name a new key ([how](../docs/ledger.md#after-an-equivocation)). The choices
were made by argument, and only the last of each was built.

| Question | Option | Why not, or why |
|---|---|---|
| Where the new key starts | At one side's tip | The old key would still be believed for disputed numbers, so a node could not tell the chosen side from the other until it held the whole hash chain. |
| | At checkpoint 1 | The old key would count for nothing at all, but every node would fetch a month of signatures again. |
| | **At the last common checkpoint** | One key is right for each number, so a signature is checked as before. Every node that is past that point replays its log once. |
| What it anchors first | Whatever wins now | A provisional rival with a lower hash would displace a final payment. Grouping matters too: an anchored send is judged by the settled balance at its own checkpoint. |
| | Each side's heads, less the conflicts | Anchored blocks travel without signatures, so nothing would prove the losers, and they could be neither passed on nor audited. |
| | **Each side's heads, unchanged** | The rule skips a dead head, in these checkpoints only. The head still proves the loser, so the ordinary list of losses has it. |
| While a node waits for the repeats | A second set of checkpoints | Every way of moving checkpoints would need to know of it. |
| | **It counts them without anchoring** | To the rest of the system it is a node that is behind. No new message was needed. |

The statement lists every successor key, and has a serial number. So a node needs only the latest, and an agency that
runs the command twice does not split the network again. The command makes the key itself, for the same reason.

`crates/ledger/tests/handover.rs` splits a random economy three ways, with a fourth side that the agency does not know,
and then has the new key equivocate too. Nodes from every side get the checkpoints in random order, with restarts. Their
verdicts must not change before the switch, and must equal the plain rule's after it.

On `halves` at scale 0.02, with both sides settled each second, `replace-ledger` made 70,753 checkpoints over 175,070 blocks
in 11 s, and listed 90 changed payments. A gateway of one side, a phone of the other and an empty phone, in a line, all
agreed with the new ledger within 10 s, and `bench/rule.py` and the audit passed. With a sync for each entry the command had
taken 115 s, so it and `backup` now sync once. The machine was busy throughout. A month's history has not been tried.

## The deadline's clock
A send's wait is counted in the ledger's own running time, which the database keeps. The calendar was the other choice.
But a ledger that came back from a two-week outage, or with a wrong date, would then reject honest payments in its first
second, before any gateway could bring their money. A longer wait does no such harm.

At first the database kept one running clock, and the time on it at which each send began to wait. The deterministic
simulation found that two ledger processes then mix their clocks: one writes the start and the other the clock, and the
next to start forces the send early (2 seeds of 2,000). Now it keeps the length of each wait, which any process can only
understate. That costs a write for each waiting send, so it is saved every 20 minutes, where the clock was every minute.

**A wrong guess:** that one shared clock, with a starting time for each send, would do. The deterministic simulation ran
two ledger processes on one database, whose clocks drifted apart, and one forced a send early. Each send's note now holds
the length of its wait.
