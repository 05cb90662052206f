# When to merge, and what else goes on meanwhile

## The problem
A round and a bundle make a merge small. Something must still decide when to run them, keep the live gossip from undoing
their savings, and keep the phone usable for the minutes that they take. [docs/protocol.md](../docs/protocol.md) says what
it does. All figures here are from one shared machine with a load of 20 to 150 on 32 cores, so times are on the slow side.
The full-size rows timed agreement of the status digests on `merge.py`'s rig, without its check of the dumps.

| Full size, standard link | Before seals | With seals |
|---|---|---|
| `trickle` | 7.0 s | |
| `cascade` | 38.3 s | |
| `ridge` | 216.6 s, 4.17 MB | 106.8 s, 1.94 MB |
| `ridge`, 20% loss | | 135.4 s |
| `ridge`, cut every 40 s | | 1.96 MB |

On `ridge` the handshake takes 1 s and the round 3 s. The fork points then fill the link while the bundle is packed, so
showing double spends early costs almost no time. From second 9 the link is full. I saw little more to gain there.

## Rounds are not free
A round reads every account: a stall of 0.2 to 0.3 s at five million blocks. The baseline walked every link every 2 s.
Now each end sends a pulse of 14 bytes, and a round begins only for a reason. A link that comes back while a bundle is
under way runs no round at all, which is why cuts cost 1% in bytes.

## Live news during a merge
A live block costs tens of times the bytes of one in a bundle. I thought of giving the gossip a share of the link, and
did not build it: any share slows the merge, and the next round carries the same news for less. So a device that is
catching up asks its peer to hold all live news. With four phones paying three times a second each, `ridge` was merged
at 118 s, and the payments made meanwhile were everywhere at 131 s. Forks showed from 6.6 s to 9.3 s.

Three things that I had not foreseen filled the link instead. Each was found by running real processes under load.

| What | How it showed | Fix |
|---|---|---|
| A stallholder at the end of the link asks the far end to witness each payment. That lacks her chain, so each payment pushed 256 blocks through the urgent lane. | No round finished in 100 s. | A long run goes only when no other neighbour answers, and one at a time. |
| At 230 payments a second, answers to the gossip queued ahead of everything else in the news lane. | A round took over 90 s. The mesh had not settled 60 s after the load ended. | Runs go in the bulk lane, and a swamped device drops its backlog and asks for a round. |
| Each witness request repeated eight earlier blocks. At 50 blocks a second that filled a link, and kept it full. | p99 to saved was 57 s. | Nothing that is on its way is sent again. It became 0.84 s, and the mesh settled in 25 s. |

I had meant the length of the gossip's backlog to show that it had fallen behind. It never grew: the news that would
have lengthened it was stuck in the same queue.

## Admitting in slices
Admitting a bundle at once stopped the device for 1.0 to 3.3 s on `ridge`. Now it goes in 25,000 blocks at a time, and
the longest stall while admitting `halves` was 0.3 to 0.4 s. The price is that the log can hold part of a bundle, whose
heads have no proof yet. The bundle is made durable first, and [the next start finishes it](half-admitted.md) after a
crash. The deterministic simulation runs with slices of 2 to 25 blocks.

## Heap
| Peak | `ridge` | `halves` |
|---|---|---|
| At first | 241 to 245 MB | 601 MB (on another machine) |
| glibc told to give back large buffers | 221 MB | 512 MB |
| Keys, repeated proofs and an index freed before admitting | | 463 MB |

The limits are 250 MB and 500 MB. On `halves` the peak is now while the bundle is checked: 56 bytes for each block's body
and hash. CPU was 17 to 21 s on `ridge` (27 s in the worst run) and 84 s on `halves`. Starting took 1.6 to 2.4 s, and 7.8 s once.

## What is still wrong
[Later work](overheads.md) sliced the copying, and timed one crossing.

- **Pay to saved missed its target here.** In that `ridge` run the median was 0.02 s and p95 at most 0.51 s, but p99 was
  1.5 to 3.2 s, against 1 s. I could not separate the machine's load from our own stalls. On `halves` at scale 0.1 it
  was 0.16 to 0.35 s.
- Copying a bundle out of the lattice still stops the device: 0.3 s or more on `ridge`, and 2 to 4 s on `halves`.
  Looking up its names takes another 0.5 to 1 s there. Both are reads that miss the cache, and could be sliced too.
- With no neighbour but the one across the busy link, Pay to saved (two crossings and two syncs) had a median of 0.69 s
  and a p95 of 0.75 s at one end and 1.24 s at the other. I did not time one crossing alone. The first payment took 10 s,
  because a busy stall's whole chain had to cross first.
- A bundle of under 96 KB is not relayed until it has been admitted. Five small sides in a line took 45 s, where the
  busiest link's bytes need 23 s. One cause, a round that began before the last answer was in, has been fixed since.
