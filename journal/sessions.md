# A state machine for each peer

## The problem
Catching up was one object, `Merge`, with 28 fields spread over 13 files. Its lock was a boolean that 13 places set. It
numbered, kept and repeated its messages on top of a reliable stream, and the device was woken ten times a second in case
one of 74 time constants had run out. It worked, but nobody could draw it. `aa378f8` is the last commit with all of that.
[docs/protocol.md](../docs/protocol.md) describes what replaced it, in `70607c9` and `acc7d84`.

## The decisions
**Three small machines, and not one.** On paper a single enum needed a state for each pair of download and upload. And a
bundle that is being unpacked must outlive the session that brought it. So the phase, the download and the upload are each
an enum, and what depends on other peers is decided in one file beside them.

**Nothing is retransmitted.** Only the simulation ever lost a message on a link that stayed up. Half of its seeds now have
links that are reliable as QUIC's are. The others still lose, repeat and reorder, which must break no promise, and a link
that has done so ends with the storm. The price is that a peer which drops a frame on purpose holds its own link for two minutes.

**Continuations are requested, not pushed.** The giver used to pack the rest of a large answer unasked. The transfers then
had to chain bundles, protect them from each other and follow a series, and [two stalls](swarm.md#a-series-is-one-answer)
came of that. Now the getter asks for the next bundle when the last is in. That costs the packing time between bundles, and
a reconciliation if the link ends in between. Only an answer of over about five million blocks has continuations.

**Timers are asked about, not set.** Quinn sets and cancels each timer. With sixty, spread over a dozen modules, one
forgotten `set` would be a stall. Here an answer of "not yet" from the clock books the wake-up, so the condition and its
timer cannot part. The simulation flushes a device only when it has asked to be, so a time compared by hand fails a seed.

**The job permit is a value.** It travels with its bundle from job to job, and dropping it gives it back.

## Before and after
Before is `aa378f8`. Each pair ran at the same time on a 32-core machine with a load of 60 to 180, so bytes say more than
seconds. The traces had fresh seeds, and every run passed its check against the rule.

| `merge.py` at scale 0.05, two runs each, after `70607c9` | Before (s) | After (s) | Before (KB) | After (KB) |
|---|---|---|---|---|
| `halves` | 21.5, 21.5 | 21.3, 21.5 | 333, 332 | 336, 337 |
| `ridge` | 7.0, 7.4 | 7.1, 7.5 | 89.7, 89.3 | 90.4, 90.7 |
| `halves`, four links | 17.4, 19.2 | 16.8, 18.0 | 136, 140 | 138, 138 |

| One run each, at about `d6ad5e9` | Before | After |
|---|---|---|
| Wake-ups of the device's thread in an idle minute, with one link (context switches) | 1,132 | **0** |
| The same, of the thread that runs QUIC, which still sends keep-alives | 127 | 101 |
| Bytes on that link in that minute | 4,414 | 3,009 |
| `busy.py takeover`, `halves` at 0.05: KB towards the valley whose phone died; the other way | 387; 350 | **411**; 345 |
| `busy.py stranger`, the same | 552; 362 | 546; 357 |
| `settle.py same`, scale 0.02, 24 gateways: copies uploaded when drained; in all | 2.04; 2.27 | 2.14; 2.32 |
| `settle.py valleys`, the same | 2.76; 4.07 | 2.31; 3.07 |

The takeover is worse by a piece and a half, which may be what was on its way to the dead phone. One run cannot tell.
Nothing was measured at full size, so the cost of requested continuations to a backlog of twelve million blocks is unknown.

## Is `ridge` slower? No
On a quiet machine, three runs of `ridge` at scale 0.1 took 12.8 to 13.0 s, against 12.2 to 12.7 s at `aa378f8`. That is 4.9%
more, where 3% was allowed. We guessed at an extra round trip or a wait in the new state machine, and that was wrong. With no
loss, the two put the same flights on the link at the same times.

The spread comes from *which* packet is lost. If it is the last of a flight of the reconciliation, nothing behind it shows the
gap, and QUIC's probe and retransmission take up to 1.3 s. `merge.py` always dropped the same places in the sequence of
packets, so a build that sends one acknowledgement more or fewer tends to repeat its own luck. Which end leads also
counts for 0.2 s, and that follows from the keys, which are new in each run. `merge.py` now has `--seed`.

These are `aa378f8` and `c5e3e10`, side by side on one fresh trace (seed 686132656), with each end leading in half of the runs.
The load was 55 to 130 on 32 cores, which lengthens the unpacking. Agreement was judged by the digests alone.

| Seconds, as mean and median | Before | After |
|---|---|---|
| No loss, 10 runs each: from the first packet to the end of the reconciliation | 2.60, 2.61 | 2.64, 2.65 |
| The same: from there to the last byte (mean) | 8.94 | 8.87 |
| 2% loss, 50 seeds each: to the end of the reconciliation | 2.78, 2.66 | 2.82, 2.66 |
| The same: to agreement | 13.25, 13.13 | 13.24, 13.09 |
| The same: least and most | 12.08, 15.16 | 11.85, 15.53 |

An earlier 24 seeds, with an earlier build and without the exchange of leaders, gave means of 13.04 and 13.35 s, and medians of
12.98 and 13.12. One run has a standard deviation of 0.7 to 0.8 s here, so three cannot show 3%. We changed no code for this.

Both builds leave the link idle for a round trip, 0.3 s, between a manifest and its first piece. The giver could send that piece
unasked, but it travels on another lane and may overtake the manifest. That was not built.

## Which special cases pay
Each was switched off in turn, with whole devices on virtual time (the rig of `crates/device/tests/merge`). *Uneven* is two
valleys of 30,000 and 120,000 blocks, each with a second phone. *Ring* is six phones with four histories. In *six*, one phone
has six neighbours with the same 2,000 new blocks. Bytes are those of all links.

| Switched off | Uneven | Ring | Six | |
|---|---|---|---|---|
| Nothing | 30.5 s, 1,738 KB | 19.9 s, 1,772 KB | 40 KB | |
| One end yields when both would start | 32.0 s, 1,773 KB | 19.6 s, 1,784 KB | 41 KB | kept |
| Waiting for a peer that is still fetching | 30.5 s, 1,763 KB | 19.9 s, 1,820 KB | 40 KB | kept |
| Waiting for another peer's answer | the same | 19.5 s, 1,759 KB | 200 KB | kept |
| Not asking for what another has just brought | the same | 17.9 s, 1,691 KB | 200 KB | kept, though the ring is better without |
| Joining at once after having led | the same | the same | the same | deleted |

The spare copy, reconciling as of an earlier mark, packing everything for an empty phone, and the ledger's hold were measured
when they were built ([swarm](swarm.md), [uplinks](uplinks.md)), and stay. These went without a measurement of their own, as
the tables above show no loss: the heartbeat between phones, repeating a transfer's state every 20 s, a limit on a session's
whole length, the ledger's queue of gateways (it now counts the uploads that wait), and the gateway's separate backlog message.

## Faults that the rebuild found or made
- **Fork points that paid over 256 new accounts** were more than their reader would check, and it banned the honest sender.
  They are now split to fit, and one that fails is no offence.
- **A level uplink skipped its first reconciliation,** and the timer of the periodic one started again with each link. With
  colliding digests, a flapping uplink would never have carried a loser. That timer now outlives the link, though not the process.
- **Between two large bundles, gossip took the device to be stuck,** and fetched the rest block by block, ahead of the
  session's frames. It is now paused until sessions keep failing.
- **A wrong guess:** that a device could take the time from its last flush. After a sleep that is minutes old, and a new
  link's timers had run out before it was used. The shell now gives the time first.

## What was missed
The aim was about 14,000 lines in `lattice`, `sync`, `store` and `device`. They have over 20,000, against 19,900. Taking out
pruning and `Merge` was offset by the second rule, the archive, and fetching by whole id. The sessions are 2,000 lines, and the
transfers 1,600. A takeover, four links and sixty uplinks each need their share of those.
