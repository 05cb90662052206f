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

## Four more ways
Each was reproduced on virtual time, with a ledger that signs at every chance. The first three have 390 forks (`merge/agreed_losers.rs`).

| The loser came first | Cure |
|---|---|
| In an earlier slice of one bundle. Only 256 fork points went ahead. | A large bundle for the ledger leaves out each loser whose rival the ledger lacks too. The session that follows any transfer brings them. |
| In a bundle whose continuation had the rival: 1,506 losing blocks became final | The same. |
| In the bundle that one valley had packed for the other, which the ledger fetched from the gateway unasked: 1,524 became final. Reading had missed this one. | The ledger fetches only bundles that answer its own requests. |
| In a query, when the rival's chain had over 32 KB | The gateway drops that query, or that gossip answer. The backlog brings both halves. |

I had expected the list of disputes to cure these. But the ledger would then hold back accounts on a gateway's word, and any enrolled key could
stop finality by listing them all. Leaving losers out needs no trust.

## A rival that comes while the bundle is on its way
A bundle has the winners that its gateway knew when it was packed. If the gateway then learned of a lower rival, the ledger still finished that bundle first.

A bundle's file now records the length of the log that it was packed from, so this survives a restart. While the ledger fetches it, the gateway looks for forks
whose loser came before that mark and whose winner after. It sends up to 16 such winners ahead. If there are more, or one's chain is over 32 KB, it withdraws the
bundle, and the next session packs another.

My first version only stopped serving pieces, and 1,506 losers still became final: the rest of the bundle had been asked for, and was already queued on the link.
So the ledger now drops a bundle that its packer withdraws, unless another gateway still offers it. Having the ledger leave out the named accounts would waste
no upload, but that would have to be durable across the ledger's restarts, and work in the middle of an admission.

## What remains
A gateway withdraws one bundle of a backlog on each link, and after that only sends rivals ahead. Otherwise a cheat with long chains could keep a valley's backlog
from ever arriving. So a second late rival with over 32 KB of chain can still lose, and so can one that comes once the ledger is admitting the bundle.
