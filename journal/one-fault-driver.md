# One fault driver for real processes

## The problem
Three programs injected faults into real processes, each with its own mesh, load and judge: `kestrel sim` (Rust),
`bench/storm.py` with three helper files (910 lines of Python), and `deploy/postgres/failover.py` (160). Each had checks that
the others lacked. Only the storms judged a payee's advice, and only `sim` judged refusals, or a phone that says "saved"
alone. The second rule would have had to go into each. `bench/` had 21 scripts, and nothing said which to use.

## The options
| Keep | For | Against |
|---|---|---|
| `kestrel sim` | The contract requires it anyway. It has the doctored records, runs on many machines, and drives 10,000 phones. | It had no backlogs and no aimed faults. |
| The storms | Short, and easy to aim. | They would need the story, the page, contact traces and many machines. `./test` needs no Python. |

We built only the first. `sim` gained `[backlog]`, `[[aimed]]`, five kinds of fault, and the checks below. Now every
scenario is held to every check, so the old ones became stricter too.

The storms found an admission by looking for a file in the data folder. `sim` reads only the status: the count of blocks has just
jumped, and is not yet that of a whole backlog. It cannot see an admission that a start resumes before the API is up, so
`starting` strikes at a random moment in the second after a kill.

## Where each case went
| Old case | Scenario | What differs |
|---|---|---|
| `merge` | `merge` | The gateway is linked from the start, and its uplink returns after 39 s instead of at the end. |
| `wipe` | `merge-wipe` | The disk is always lost during the download, and half the time again during an admission. |
| `whole`, and `prune`, `strays`, `mixed` without their pruning | `returning-valley` | Its phones stand in two rings. |
| `far`, `hoard` | `far` | Strikes at pruning and at doubts became strikes at random moments. The cheats' victims have some money, so part of it is recovered. The cheat on two phones signs nothing before the run. |
| `bulk` | `far-bulk` | |
| `failover` | `failover-bulk` | The primary is killed while a backlog settles, once or twice, and once at a fixed time. |
| `drain` | `drain` | The gateways of a valley meet through one phone, not in pairs. |
| `grants` | `grants` | Phones pay meanwhile. |
| `power` | `power-cuts-bulk` | It runs as any scenario on many machines does. A frozen node wakes after 25 s if no cut came. |
| `failover.py` | `failover` | |
| `chaos-pruning`, `power-cuts-pruning` | `chaos-far`, `power-cuts` | No pruning. |

The storms could kill a node that was paused or cut off. Aimed faults strike a node one at a time, and `chaos` overlaps them.

## Where each check went
Files are in `crates/sim/src/`, and those with no folder in `check/`.

| Old check | Now |
|---|---|
| The ledger's dump and postings follow the rule. | `rule.rs`, `settlement.rs` |
| Every last dump is the ledger's, so no node lacks a loser or its owner's history. | `dumps.rs` |
| Every forged block reaches the ledger. | `settlement.rs`, on the blocks of all sides |
| No log has "ALARM" or "panicked", or says that the database lacks a checkpoint. | `mesh/processes.rs` |
| Every crashed disk follows the rule, and its final blocks are the ledger's. | `dumps.rs`, for the first 512 crashes of a run, which is all in any built-in scenario (it was 24 in `sim`, and all in a storm) |
| A crashed disk has what its node signed, or showed a payee as saved. | `crashes.rs`. In `sim` this was only for power cuts. |
| A crashed ledger has every anchor. | `crashes.rs`. After a lost disk, only once it has anchored a newer payment, as it may be killed while it copies its mirror. |
| A power cut leaves a second copy of each saved payment. | `crashes.rs` |
| Between crashes no payment or fork is forgotten. | `memory.rs` |
| A saved payment never leaves a disk. | `memory.rs` |
| Between crashes no final answer is taken back, and each matches the end. | `answers.rs`, also for the payee's history |
| No balance comes from a part of the shared history. | `answers.rs`, `funds.rs`. The bound was half the grant, and is now the grant less all that the account ever sent. |
| No enrolled account is denied, but by a ledger that has yet to hear of it. | `answers.rs` |
| Final balances are those of a checkpoint, last balances are the ledger's, and no honest account is called forked. | `answers.rs` |
| A healed mesh answers every question. | `answers.rs`. A large mesh is asked a sample. |
| An honest, funded payment is never rejected, or refused. | `answers.rs`, `payments.rs` |
| No honest account forks. | `payments.rs`, with no excuse after an aimed fault |
| One key, one id, one send, as ordered. 201 means saved. Old keys are sent again. | `payments.rs`, `load.rs` |
| A payment that was called saved or accepted is in the ledger. | `payments.rs`, `advice.rs` |
| Everything sent to a wallet is claimed. | `settlement.rs`, now recovered money too |
| The payee sees the true payer and amount, `refuse` means rejected, and `accept` is safe. | `advice.rs` |
| Each grant is paid once. | `payments.rs` |
| No node dies, and each stops cleanly. | `mesh/processes.rs` |
| The merge and the settling end within 300 s. | `play.rs`: one limit for both, after the scenario's `seconds` |
| The ledger has all that a cheat's phone told of before the run ends. | `settle.rs`: all nodes must hold as many blocks |
| An aimed fault found its moment. | `aimed.rs`, `grants.rs` |
| Settlement resumes within 30 s of a database fault. | `stage.rs` |
| The judge objects to nine false answers added to its own record. | `tests.rs`, on a record written by hand |
| `merge --sabotage` destroys both copies, and is reported. | `the_check_sees_a_real_loss`, in `crates/kestrel/tests/sim.rs` |
| `grants --sabotage` pays twice, and is reported. | `tests.rs`, on a doctored record and no longer on real processes |
| All that concerned pruned phones. | Gone with pruning. |

Two checks of `sim` changed with the rule. A receive may now be posted before its send, so instead of forbidding that, the checker
requires that it then changes nothing, and that the send's posting carries the late credit. And an anchored receive no longer
needs an anchored source, so its verdict is held to the rule instead.

## The other scripts
| Was | Now |
|---|---|
| `unlike.py CASE` | `economy.py CASE` |
| `plot.py` | `compare.py --plot` |
| `idle.py` | `busy.py idle` |
| `urgent.py` | `busy.py alone --pay N` times payments across the busy link until they are saved. The one-way time is no longer measured. |
| `newcomer.py` | Gone with the snapshots that it measured. |

## Promise 7, and a check that could not fail
Our first form of it added up each send's shortfall for its payee and against its payer. That sum is an identity, and holds for any
dump. The check now takes what people have from the postings, and what they would have had from the signed amounts.
