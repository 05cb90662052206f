# The live path: from saved to final, on thin links

## The problem, and how we knew
The baseline announced each block to each neighbour, fetched it whole from one, and did the same with checkpoints.
With no faults, 20 phones paying 23 times a second took 18 s to final at the median and 44 s at p99. The busiest link
carried 1,027 bytes a payment, and an uplink has room for 435. The peak is ten times that rate, which leaves 43 bytes a
payment, and one signature is 64. No tuning of whole blocks could fit.

## The idea that avoids it
Whoever counts checkpoint N holds everything that it anchors. So checkpoint N+1 and its blocks can be packed as a bundle
with no comparing, and with no signature but the ledger's. Each node follows one neighbour, who pushes those
(`sync/src/feed.rs`). That costs about 8 bytes a payment at the peak. The live gossip then only has to get a block to
its payee and to the nearest gateway. Everybody else can wait a few seconds and have it anchored.

## Steps, each measured
The first two rows are `kestrel sim --phones 20 --gateways 2 --seconds 25`.

| | Final, median and p99 | Bytes a payment, busiest link |
|---|---|---|
| Baseline | 17.6 s, 43.5 s | 1,027 |
| The feed, and *briefs*: runs with six-byte names, filled in by guessing | 5.5 s, 10.8 s | 356 |

The rest are 256 processes and as many accounts, with six neighbours each, for 60 s with no faults, on one 8-core
machine. One run each, unless a range is given. Times are from Pay to final on the payer's phone.

| Step | 23 a second, 15 gateways: p99; copies | 230 a second, 15 gateways | 230 a second, 56 gateways |
|---|---|---|---|
| Rounds on a busy mesh every 45 s, not 10 | 7.6 s; 1.79 | 45 s; 2.06 | |
| The feed leaves out what the gossip has brought | 7.4 s; 1.38 | 60 s; 1.70 | |
| Far news is rationed while checkpoints flow | 6.7 s; 1.37-1.40 | 36-47 s; 1.70 | 37-44 s; 1.65-1.70 |
| Only an account's latest head is told, and no block is asked for twice | 7.4 s; 1.30 | 52 s; 1.28 | **8.7 s; 1.26** |

In the last row a phone receives 340 bytes of messages a payment on an ordinary day, and 130 at the peak. 99% of phones
hold a payment after 4.6 s and 6.7 s at the median. p99 to saved is 0.11 s and 0.19 s.

## Wrong guesses
- **That announcements were what filled the uplinks at the peak.** Rationing them by hop count barely moved the tail.
  The tail was the busiest stalls. With a 1.4 s round trip, five heads of one account were asked for at once, each from
  the same starting point, so its blocks crossed up to five times. We kept the rationing, but never measured the last row without it.
- **That a follower could just choose between all blocks and none.** In a real mesh it has always heard most and not
  all, so it always chose all. Letting the sender leave out what it had offered a second earlier took 1.79 copies to 1.38.
- **That checkpoints belong in the urgent lane.** One delivery can be seconds of a radio link, and would hold up a receipt.

Later, far news was kept from all but the way to the ledger: see [thousand-phones.md](thousand-phones.md).

## What remains
With one gateway for 15 payments a second, the way *up* is the bottleneck: each live block still carries a 64-byte
signature, and the busiest village's uplink fills. Settlement falls up to 50 s behind, and catches up by bundles.
