# A restart after an equivocation undid an anchor

**Seen.** A payment that was applied and final was `lost` after a restart, and the node's checkpoint went from 1 to 0.

**Cause.** The checkpoint had arrived before its blocks. The replay inserted the blocks and then noted the rival checkpoint, without counting
the first in between. Nothing counts once there is a rival.

**Fix.** A replay counts what it can before it looks at the next checkpoint. `replace-ledger --side` reads a side by the same replay. The rebuild
that ends a change of ledger key does the same.

**Test.** `a_restart_after_an_equivocation_undoes_no_anchor`.

**Cost.** One more update for each checkpoint that is replayed while another is waiting.
