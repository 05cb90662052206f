# The light path did not shrink

## The problem
Signed freshness, the nearest node, renewals and notes were meant to make older mechanisms needless, so that the light path would end with fewer lines, messages and timers than at 4dd88e3a.

| | 4dd88e3a | Now |
|---|---|---|
| Lines in `src` of `light`, `device` and `wallet` | 26,718 | 37,131 |
| Messages: for light wallets, and in all | 16, 57 | 22, 82 |
| Timers: used by those crates, and in all | 117, 193 | 133, 211 |

So all three aims are missed. Those crates also gained debts, closing, standings, notes and confirmations meanwhile.

## First attempt: delete what no test needs
A build had a switch for each of 32 mechanisms. Each of 768 tests on virtual time ran with all of them off, and a bisection named the switches that a failing test needed.
The tests of a month's trade and of the limits were left out.

| Mechanism | Tests that need it |
|---|---|
| Flooding a watch | 14 |
| A starved full node's carried bundle | 7 |
| Passing on a neighbour's request | 6 |
| Asking through every neighbour | 5 |
| Probes | 4 |
| Hedges, sweeping checks, and ordering a delivery | 3 each |
| Eighteen others | 1 or 2 each |

Six were needed by no test. One was deleted: the errand for each neighbour that a wallet meets, since her own list of errands asks for the same leaf. That saved under 20 lines.
We kept the others after reading them. They lack tests of their own.

| Kept | Because |
|---|---|
| The errand for an offered block | It brings a cut-off witness the blocks between hers and a later leaf, which release hers. |
| Leaving a confirmed block to its node after a heal, and the exception for short runs | A shortcut holds watches for only 45 s, and a large backlog takes longer to go up. |
| Offering an owner her own relayed blocks | It prevents a fork. Its test also passes by way of the fetch of a payee's enrolment. |
| The heavier back-off of floods while heartbeats come | It acts only on crowds, which these tests do not have. |

Our guess was wrong. The new mechanisms replace the ordinary path, but most of the old ones exist for liars, walkers and old disks, and those have not gone away.

## Second attempt: one table of open requests
That design has no hedges, probes or asking around: relays judge nobody, and only the asker widens her search. The floor already works so. Switching those mechanisms off therefore shows what the floor alone does, with today's timers.
Twelve fault tests then fail: three without hedges, four without probes, and five without asking around.

So the table would have to widen within seconds, and early floods are what [fill a congested road](congestion-is-not-silence.md). It was not built, and its widening by radius is unmeasured.
It remains the only way that we know to remove thousands of lines: an estimated 5,300, for 2,000 new ones. Even that would not reach the old size.
