# Every lane of a link has a share

## The problem
In a run of 1,000 phones whose uplinks came back together, three gateways stayed at one checkpoint for over ten minutes. A gateway that is behind passes its wallets' queries
on to the ledger. The reports travel in the news lane, the bundle in the bulk lane, and lanes had strict priority. So the reports starved the one thing that would have ended them.

Real QUIC links on virtual time show it in seconds (`crates/link/tests/simulated.rs`). On a satellite link with a full news lane:

| | Pieces of a bundle that arrive in 60 s |
|---|---|
| Strict priority | 0 of 10 |
| Shares | 10 of 10 |

## Decision
Weighted fair queueing, at 4 : 2 : 1 (`link/src/shares.rs`). A lane that has been idle has a head start, so a payment still goes first. QUIC is given data only just before it can send it.
The reader takes turns in the same way. The tests of a payment's delay behind a bundle pass unchanged.

| Tried | Why not |
|---|---|
| Rotating the streams' priorities | Quinn applies a new priority only after a stream's next turn. |
| Equal priorities | A payment waits behind the other lanes' packets. |
| Holding a lane back while QUIC has unsent data of another | QUIC does not say how much it has. |

## The bundles whose blocks "are not the ones that were signed"
The same run logged that with no liar present. `long-outage.toml` cut down to 200 phones logged it over 20 times, always for a bundle that light wallets had carried.

A carried bundle leaves out what its reader has itself brought to the packer. That can leave two segments of one unforked chain, and the packer put the heads of both into one aggregate signature,
which the reader then could not verify. They are now kept apart (`sync/src/bundle/extract.rs`). The test is `an_account_whose_chain_comes_in_two_segments_does_not_spoil_an_aggregate`.

We first suspected pointers into forked chains, colliding prefixes and garbled BLS signatures. It was none of those.

The same 200 phones at about b1b7d65b logged it no more, and settled in 82 s on a busy machine. The whole scenario of 1,000 phones has not been run again.
