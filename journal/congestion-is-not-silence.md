# Congestion is not silence

## The problem
A wallet that heard nothing took itself to be cut off. It offered its blocks to everybody, traded lists of errands and flooded, and each wallet that took a block then asked about it in queries of its own.
So load made delay, and delay made load. After a real cut the same happened once more: every wallet of a village with no full node asked about the whole village's backlog.

## Decision
| Change | Where |
|---|---|
| While heartbeats come, a wallet takes four blocks to carry, and then one a minute. It offers its own after 60 s, and not 15. | `spreading.rs` |
| It sends no lists of errands. | `errand_lists.rs` |
| Each flooder beyond 16 counts fifty times in the back-off. | `floor/backoff.rs` |
| After a heal, a carrier leaves a block to the neighbour that supplied it. It still asks, between two minutes and some hours later. | `suppliers.rs` |

A wallet that has just started goes by its distance for 55 s, since it has had no time to hear a heartbeat.

## The gain
All on virtual time, one run each, before wallets were served by their nearest full node.

| | Before | After | Floor |
|---|---|---|---|
| 40 wallets pay behind a jammed road (`overload.rs`): copies of their 40 sends after two minutes | 1,600 | 380 | about 120: each payer and her witnesses |
| The same 40 after a heal: bytes on the road | 1.94 MB | 0.54 MB | about 0.1 MB: a block up and a leaf down for each |
| 400 phones with no full node are cut off for 45 s (`one_gateway`, `FULL=0 PHASES=cut`): from the heal to final, median and p99 | not within 150 s | 32, 46 s | |
| What a phone hears meanwhile | 10,310 B/s | 1,600 B/s | |

The jam has no heal, so it shows the first three changes together. The heals have all four.

### Overload
`one_gateway` with 500 phones, once wallets were served by their nearest full node. The load lasts 60 s, and the peak then goes on. Each figure counts the payments that were over 15 s old and not final on both phones.

| So long after the load | 30 s | 60 s | 90 s | 120 s |
|---|---|---|---|---|
| Twice the peak (`PHASES=overload`) | 0 | 0 | 0 | 0 |
| The peak, on roads at a tenth of their rate (`PHASES=slow`) | 72 | 11 | 4 | 0 |

The aim was none after 60 s, so the second row misses. A shortage of processor time cannot be shown on virtual time, and was not run.

## What failed
- Carriers at first offered nothing while heartbeats came, owners waited five minutes, and each flooder beyond eight counted thirty times. Four tests in which liars silence every route then missed their limits.
  No wallet can tell that from congestion. What differs is the number of blocks, so the limit moved to the taker, where a few blocks spread as fast as ever.
- A wallet that heard heartbeats made no offers to a new neighbour. The deterministic simulation found a witness with no route that therefore offered nothing (seed 474900274). An offer is small, so it stays.

## What remains
While those 400 phones were cut off, each heard 8.4 KB/s, half of it offers. Nothing here changes that.
