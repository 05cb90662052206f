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

## Figures
`bench/ranges.py`, one run of a dev build on 32 cores with a load of 60 to 200. Each cell has the command's seconds of processor time and its peak memory, without the node's.
Wall time was up to eight times that. A spread is over four consecutive ranges, and shows no rise with the history before them.

| Accounts | Blocks | `export` | `audit` | `backup` |
|---|---|---|---|---|
| 4,000 | 20,000 | 0.2 s, 22 MB | 0.2 s, 22 MB | 0.1-0.2 s, 24 MB |
| 40,000 | 200,000 | 1.7-2.1 s, 29 MB | 1.5-1.8 s, 27 MB | 1.8-2.6 s, 92 MB |
| | all 920,000, as a whole export | 17 s, 321 MB | 18 s, 318 MB | 1.8 s and 173 MB, with nothing new |
| 400,000 | the first 1.2 million, with every voucher | 61 s, 115 MB | 60 s, 136 MB | 12 s, 181 MB |
| | 2 million | 15-18 s, 154 MB | 16-18 s, 138 MB | 25-29 s, 157 MB |
| | the last 20,000 of 9.2 million | 0.9 s, 151 MB | 0.6 s, 136 MB | 0.3 s, 48 MB |

At the two smaller sizes the ranges' tables and totals equalled the whole export's. At the largest the commands were run by hand on the script's network, and no whole export was made.
