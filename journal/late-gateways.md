# A gateway that linked late was not asked, and a number was signed twice

**Found by** two independent tests, of the core and of the operator's tools.

**How it showed.** The ledger lost its database and the roster's files, and started empty with new notaries. The first gateway linked
15 s later. By then the new roster had taken over, so the ledger signed on from that lagging gateway's checkpoint, and denied a final payment.

**Cause.** An empty database lists no gateway, so "every gateway has answered" was true after the pause of 6 s. Authority came from a
time-out. Rosters were also heard only until the first had taken over, and a gateway's copy was overwritten as soon as it linked.

**Fix.**
1. `kestrel create-ledger` marks its database as having begun empty. No first roster takes over on such a database until a certified gateway that
   holds a checkpoint has answered, or the operator overrules. That gateway names the others, and the notaries that served. Only its first
   answer counts, since a new kiosk soon gets whatever checkpoints the ledger has found.
2. Every gateway shows its roster first on every link, and the ledger replaces it only once it has accounted for it. A roster that is older than the one
   in force, and that the operator's file does not list, stops signing until a quorum of it has nothing beyond the database. The database records that,
   so those notaries can then be switched off. `--forget-earlier` still gives them up.

## How to know that a network is new
`create-network` makes its own database, which has no mark. But the recipe for PostgreSQL uses `create-ledger` in a new network too.

| Option | Why not |
|---|---|
| A flag on `create-ledger` | Scripts that follow the recipe would wait for ever. |
| A marker beside the ledger's key | The recipe copies that key to two machines. The original keeps its marker, and is what an office uses after a loss. |
| The agency's node answers with no checkpoint | One flood can take the ledger's disk, the roster's files and the agency's disk. |
| The roster's file is known to be complete | It still is when the database and all four notaries are lost. |
| **Both of the last two** (chosen) | It is wrong only if the database, the agency's folder and all the notaries are lost, and the roster's file is not. |

My first thought for "complete" was to set `forgotten_before` at the first appointment. A backup of the folder from before that appointment would then have
made the ledger ignore the gateways' rosters, which is worse than the bug. So it is a field of its own, from a marker that a copy does not carry.

**Tests.** `regressions/late_gateways.py` has both reported cases. `crates/ledger/tests/lost_database.rs` starts an empty database with two gateways and
the old notaries each early, late, empty and absent, with and without the roster's file, beside a new kiosk and a stranger. It leaves out only the
starts in which the leading gateway and three notaries are all empty, since no disk then has the last checkpoint.

**Cost.** About 400 bytes once on each link to the ledger. A ledger that has lost its database and all its notaries, and has only light or uncertified gateways,
now needs an overrule. If the roster's files are lost, a kiosk that has been away since two or more notaries were replaced stops finality until the agency
gives `--forget-earlier`.

**What remains.** A certified gateway that has a checkpoint, but has lost its copies of the roster and the list, still passes for a witness.
