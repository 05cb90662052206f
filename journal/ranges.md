# Exports, audits and backups of a range

**Problem.** `export` and `audit` build a lattice of all history in memory, which a review put at 38 GB after a month. `backup` copied only what was new, but read all the rest again.

| Option | Verdict |
|---|---|
| Start a lattice from a state root | Rejected unbuilt. The lattice finds balances, claims and liens through its blocks, so every part of it would need a second path. |
| Carry a settled state from range to range, and check it against the ledger's signed root | Drafted, and dropped before it ran. The root leaves out the cash-outs that are not retired, each short send's lien, the heirs, and payments to accounts that are not open. A forged opening could therefore retire one payment twice and pass. |
| **Carry that state, and require the hash that the auditor's own last audit printed** | Chosen. By induction it checks what one audit from the start does, and trusts no root. A range can end at any checkpoint. A new auditor must first read the earlier ranges, or take a hash from one whom she trusts. |

The cost is a second statement of the rule for anchored blocks (`agency/src/range/replay.rs`). A test compares it with the lattice on hostile histories, and so does the benchmark.

The draft let a checkpoint that repeats an earlier key's heads name any head without its blocks, since such a head may have lost. An exporter could then have left out a winner.
The evidence now has the losing branch as proof.

A range has only anchored blocks. Double spends and debts depend on the losers too, so only a whole export lists them.
