# The agency kept a forfeit, and recalled compensation

**Found by** an independent test of the agency's tools, which read both in the code. Both are tested on a lattice, in `crates/agency/tests/compensation/returns.rs`.

| How it shows | Cause | Fix |
|---|---|---|
| A stall's cash-out is forced, and its money comes late. The lien takes that, the bank pays only what moved, and `kestrel compensate` pays nothing. | A forfeit went to its payee, and the agency does not pay itself. | The forfeit of a send to the agency goes back to its payer, who can cash it out again. |
| An unused account has been reimbursed or compensated. A recall closes it, whatever date is given. | Every send of the agency counted as a grant, and these have no date. | An account with any such send counts as in use. |

Neither costs anything.
