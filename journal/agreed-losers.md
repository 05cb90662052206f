# The ledger made the agreed loser final

## The problem
In the demo, the ridge had healed and both gateways held both halves of a double spend. Every phone showed the same winner. When the uplinks came back,
the ledger made the other half final in 2 runs of 8. The rule allows that, but a stall that had been shown "applied" lost her money for no reason.

## The cause
A gateway whose uplink has just returned does not yet answer for the ledger, so it relays its wallets' queries. The ledger says that it lacks a payment, and the
wallet delivers it in its next query. That takes two round trips, while the gateway's reconciliation takes six, and then its bundle must cross.

Two attempts to reproduce it on virtual time failed: with a backlog of a few blocks the bundle won the race at every delay tried, whether the stall had long been
linked or had just come. With the session held up for 20 s, a light stall's loser became final (`light/agreed_losers.rs`). A full stall's did not, since its blocks
go up only in the session. We infer that the demo's runs had this cause. They were not traced.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| The ledger anchors nothing until each new link has reconciled | A gateway with a large backlog, or a liar, would stop finality for everybody. |
| A gateway sends all its open forks when its uplink returns | Sixty gateways would each send every fork of a merge by satellite. |
| A gateway answers such a query itself | It cannot speak for the ledger yet, so the relays would take its answer for that of a lesser node. |
| A gateway looks at each query and gossip answer that leaves for the ledger, and sends a known loser's rival first | Chosen. It costs nothing unless a loser is really on its way. |

## What remains
By reading, and with no test yet:
- A bundle of over 25,000 blocks is admitted in slices, and the ledger signs between them. Its forks go ahead, but only one for each 1,000 blocks. Exchanging all disputes first would end that.
- A rival with over 32 KB of unanchored chain before it, or a loser over 1,024 blocks along its branch, is left to the backlog.
