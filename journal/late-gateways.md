# A gateway that linked late was not asked, and a number was signed twice

**Found by** two independent tests, of the core and of the operator's tools.

**How it showed.** The ledger lost its database and the roster's files, and started empty with new notaries. The first gateway linked
15 s later. By then the new roster had taken over, so the ledger signed on from that lagging gateway's checkpoint, and denied a final payment.

**Cause.** An empty database lists no gateway, so "every gateway has answered" was true after the pause of 6 s. Authority came from a
time-out. Rosters were also heard only until the first had taken over, and a gateway's copy was overwritten as soon as it linked.

**Fix.**
1. `kestrel create-ledger` marks its database as having begun empty. No first roster takes over on such a database until a certified gateway that
   holds a checkpoint and a list of gateways has answered, or the operator overrules. That gateway names the others, and the notaries that served.
   Such a ledger gives out no list meanwhile.
2. Every gateway shows its roster first on every link, and the ledger replaces it only once it has accounted for it. A roster that is older than the first
   that the database has seen, and that the operator's file does not list, stops signing until a quorum of it has nothing beyond the database. The database records that,
   so those notaries can then be switched off. `--forget-earlier` still gives them up.

## How to know that a network is new
`create-network` makes its own database, which has no mark. But the recipe for PostgreSQL uses `create-ledger` in a new network too.

| Option | Why not |
|---|---|
| A flag on `create-ledger` | Scripts that follow the recipe would wait for ever. |
| A marker beside the ledger's key | The recipe copies that key to two machines. The original keeps its marker, and is what an office uses after a loss. |
| The agency's node answers with no checkpoint | One flood can take the ledger's disk, the roster's files and the agency's disk. |
| That, and a marker beside the agency's key which shows that the roster's file is complete | It was built first. A tester appointed the notaries with a copy of the key, and so left the marker with the original. |
| **The agency's node has no checkpoint, and is caught up** (chosen) | Only the folder that `create-network` made starts so. It is wrong if that folder is put back as it was then, which is an old snapshot. |

## What a tester of the fix found
- A certified kiosk with checkpoints from a neighbour, which had never had an uplink, passed for a witness. So the list is needed too.
- The marker above.
- A regression: the roster's files were lost, one notary was away, and a kiosk came back with a roster that the ledger had itself replaced. Finality stopped. So the database now records its first roster.

**Tests.** `regressions/late_gateways.py` has both reported cases, and those three. `crates/ledger/tests/lost_database.rs` starts an empty database with two gateways and
the old notaries each early, late, empty and absent, with and without the roster's file, beside a new kiosk and a stranger. It leaves out only the
starts in which the leading gateway and three notaries are all empty, since no disk then has the last checkpoint.

**Cost.** About 400 bytes once on each link to the ledger. A ledger that has lost its database and all its notaries, and has only light or uncertified gateways,
now needs an overrule. If the database and the roster's files are both lost, a kiosk that has been away since two or more notaries were replaced stops finality until the agency
gives `--forget-earlier`.

**What remains.** A gateway that has been away since before the leading gateway and the last notaries came knows of neither, and still passes for a witness.
