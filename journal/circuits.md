# Circuits between full nodes

## The problem
With one full node in fifty, almost no two are neighbours. In the line gateway, wallet, full node, wallet, the last wallet never saw a payment become
final: its queries ended at the full node, and that node got no checkpoints, since only [carried bundles](carried-bundles.md) crossed light wallets.

## Options
| Option | For | Against |
|---|---|---|
| Extend the carried bundles' advertisements to checkpoints and roots | One mechanism, which also works when somebody walks | A bundle has no known reader, so it is packed against a checkpoint and not against what the reader holds. Each relay stores it. The feed, forks and repairs would each need a second form. |
| Relay an ordinary link from end to end, as libp2p's circuit relay does | Sessions, bundles and repairs work unchanged. A relay holds only a window of cells. | It needs a path that is up from end to end, and every round trip crosses all of it. |

Both were run on virtual time, on two valleys that are joined through three wallets at 20 KB/s, with a small difference between them.

| | Seconds | Bytes |
|---|---|---|
| A direct link | 7.95 | 127,000 |
| Carried bundles | 15.45 | not recorded |
| A circuit, as first built | 16.9 | 152,000 |
| Both at once | not recorded | 203,000 |

The circuit's time was round trips of 1.2 s: 2.1 s to open it, 5.8 s to reconcile and ask, and 9 s of pieces. So it is no faster than carried bundles on a small
difference. It was chosen because it brings checkpoints and roots with no new code, and because a relay's cost does not grow with the bundle.
Carried bundles stay for the case that a circuit cannot serve, in which somebody walks. They wait while a circuit is open, or both would bring the same blocks.

## Decisions
- **No gossip and no feed on a circuit.** Live gossip costs 113 bytes a payment, which no relay can bear for a whole network. A circuit has only sessions: 0.7 s after
  news if news is rare, and otherwise every 45 s. The full node's light neighbours do not wait for that, since it relays their queries until it has a link to the ledger itself.
- **Signed messages, not a second QUIC connection.** Blocks are public to every full node, so there is nothing to hide from a relay. Each end signs every message with both ends' nonces
  and a number. That keeps circuits inside the state machine, where the deterministic simulation runs them.
- **Flow control at each hop,** as in Tor, so that one slow link cannot make a relay buffer a whole bundle.
- **A wallet splices two routes** where no route leads from one full node to the other. That is the case in a valley with no gateway, where each full node is the end of its own routes.

## Testing a circuit by its results
The invariant: while a path of honest running devices leads to the ledger, a full node's blocks get there and checkpoints come back, whatever keys off that path do.
A node used to be content with any circuit or link to a full node on its route, and had three special cases for routes that were plainly false. That failed in four ways.

| | What the node trusted |
|---|---|
| A key joined two nodes by a circuit, and stalled it. | That one circuit to a key is as good as another. |
| A key said that it was a full node and the ledger. | That a route which starts at a full node needs no circuit. |
| Two honest nodes each took the other's second best route (seed 6000042243). | That circuits along routes form a tree. A query passes through such a node, but a circuit ends there. |
| A relay drew routes and passed queries on, and no circuit got through it. | That what works for queries works for circuits. |

Now one rule covers them all: with no progress, [probe](../docs/light-wallets.md#circuits).

- **The evidence is the ledger's.** A finished session or a live circuit proves nothing, since the far end may be the liar, or as stuck as this node.
- **Silence counts as failure.** A node with nothing to settle cannot tell an idle ledger from a false route. The price is a handshake and a session every two minutes while the ledger signs nothing.
- **A probe is added, and replaces nothing.** A slow merge and a congested road also bring no checkpoints, and closing their circuit would only make them slower. Nor can a relay make a circuit
  look silent or alive, since neither matters. That a circuit is a probe is signed by its end, so no relay can push one out with a false one.
- **Relays keep no record of failed circuits.** They cannot tell who failed, and any key could spoil such a record. The opener's salt does the choosing instead.

Seconds until the node's payment was final, in 25 runs on virtual time, on a road of eight wallets with one relay beside it that drops circuits:

| The relay links to | Least | Median | Most |
|---|---|---|---|
| one wallet | 89 | 119 | 239 |
| five wallets | 89 | 239 | 6,335 |

Locating the faulty link, as ODSBR does, would bound that time. It needs source routes and signed acknowledgements from every relay, and was not built.

## What failed
- An unanswered handshake was at first held against the next hop. On a congested road that sent whole villages to a cut-off node, which could give them no finality.
- Spliced circuits had no cap and no timeout, and the third audit took 50 MB of a wallet with them.
- Wallets also spliced routes that named different ledgers. One liar that kept changing its route had them open hundreds of circuits in five minutes (seed 6000094902).

## On real processes
`ridge` at a tenth, seed 991280, three runs each in turn on a quiet machine (`bench/merge.py --settled-all --light 3`).

| | Directly | Through three light wallets |
|---|---|---|
| Carried bundles (260dc7c) | 12.7-12.9 s | 21.3-22.1 s |
| Circuits (282b6f24) | 12.8-13.6 s | 25.0-26.0 s |

So circuits are slower here, at 1.95 times the direct merge against an aim of 1.3. The bytes differ by under a tenth, so the time is probably in round trips and windows. That has not been profiled.
