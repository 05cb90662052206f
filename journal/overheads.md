# What a merge costs beside the information

## The problem
The link was full for 385 of the 410 s of `halves`, and the bodies were nearly all of that. So I drew each merge's
timeline (`KESTREL_LOG=kestrel_node=trace` logs every message heard) and its bytes, and went through all that is not bodies.

| Before, in seconds | `trickle` | `ridge`, 20% loss | `halves` |
|---|---|---|---|
| Knock, handshake and first pulse | 1.2 | 1.3 | 1.2 |
| Round and request | 1.8 | 5.7 | 4.8 |
| Fork points, while the bundle is packed | | 3.8 to 7.8 | 12.1 |
| The bundle | 0.4 | about 117 | 373 |
| Decoding, hashing, pairings, admitting | 0.1 | about 4 | 20.6 |

| Before, bytes one way | `halves` | `ridge` | `unlike.py forks`, 0.2 |
|---|---|---|---|
| On the link | 7,706 KB | 1,941 KB | 618 KB |
| Bodies | 6,537 | 1,639 | 290* |
| Seals | 150* | 25* | 4* |
| Forked heads' signatures, and the hashes that name their bases | 80* | 16* | 160* |
| Roster, bases and the rest of the bundle | 157* | 60* | |
| Fork points sent ahead | 220 | 44* | 90* |
| Round | 35 | 14 | |
| Headers, acknowledgements and retransmission | 6.8% | 7.4% | |

\* Counted from sizes, not measured. Headers are 3.8% and loss is 2%, so the link has about 1% left to give.

## What was changed
| What | Why | Gain |
|---|---|---|
| A brief round | When one end has changed up to 4,096 accounts, it tells of them all, with their heights. The request goes with the last note. | 9 crossings became 6 |
| Fork points as small bundles | As runs they spelt out addresses, hashes and a share. | 220 bytes each became under 80 in the test |
| Fork points in the bulk lane | The request for the peer's bundle queued behind them, and the other direction idled. | up to 4 s at 20% loss |
| A base is named by hash only at or above the peer's lowest rival | The round knows where each fork is. | `forks`: 561 to 515 KB |
| Seals of 128 in a bundle of 4,096 heads | Passing one on now costs twice as much. I took that for the main figure. | `seldom`: 162 to 151 KB |
| Pieces are asked for with the index | | one round trip |
| Reads from memory in batches, at the start and in a round | Both waited for one cache miss at a time. | start: 1.9-2.2 to 1.2-1.4 s |
| Copying out in slices | | longest stall on `halves`: 1.9-3.8 to 0.7 s |

**Five small sides were the worst case.** A bundle under 96 KB was one message, so each hop had to admit it, run a round,
and pack it again: 40 s for 12 s of bytes. Now any bundle of over 4,096 blocks goes by the swarm, unless both ends are alone.
That showed three faults of the swarm with few pieces. Near-duplicates took turns at the lead, since progress was
compared in fours and requests were not counted. Bundles that shared a link were never brisk, so both duplicates were
fetched (770 KB for 620, in two runs of six). And a piece that was "coming" to a relay was not asked of that very relay for 7 s.

**A dead peer was sent 76 KB** before its link timed out, which was most of the cost of a takeover. The trickle to a
quiet peer now slows to a datagram a second: 46 KB. A link that comes back after some seconds may idle 0.75 s longer.

## Before and after
Before is bcd0f1e. After is about 7f65289; rows marked † are from a little earlier. The two took turns on an 8-core virtual
machine, on one trace a case, and long runs overlapped while their links were busy. The host was crowded, and CPU took
about 1.5 times as long as in [the earlier table](time-to-agree.md), so compare only across a row. Each run ended with the
same digest before and after. One more full `ridge`, on a fresh seed, passed `merge.py`'s check of the dumps, in 105.3 s.

| Case | Before (s) | After (s) | Bytes one way (KB) |
|---|---|---|---|
| ten blocks † | 2.75, 3.26, 2.76 | 2.25, 2.27, 2.26 | 5.9 to 5.3 |
| `trickle` † | 6.2, 4.9, 4.3 | 3.6, 4.2, 3.3 | 11.0 to 10.5 |
| `trickle` †, earlier, on a quiet host | 3.8, 4.0 | 3.0, 3.2 | |
| `cascade` † | 6.9, 7.1, 7.7 | 6.8, 6.6, 7.2 | 54 to 50 |
| `ridge` † | 110.5, 110.4, 107.9 | 105.8, 105.1, 105.5 | 1,941 to 1,892 |
| `ridge`, 20% loss | 138.0, 136.2, 133.0 | 132.2, 130.3, 128.6 | 2,393 to 2,332 |
| `halves` | 421.7, 422.3, 419.8 | 412.6, 412.1, 410.2 | 7,694 to 7,443 |
| `halves`, four links | 224.3 | 206.8 | 2,148 to 1,978 |
| `forks`, 0.2 † | 36.6, 36.2, 36.9 | 30.1, 31.0, 30.0 | 618 to 515 |
| `seldom`, 0.2 † | 15.1, 14.3, 14.6 | 14.2, 13.4, 13.6 | 162 to 151 |
| `market`, 0.2 † | 25.1, 24.5, 24.5 | 23.8, 24.0, 23.7 | 394 to 392 |
| `five`, 0.2 | 41.2, 42.5, 35.6 | 34.8, 34.6, 34.5 | 705 to 617 |
| `five`, 0.08 | 36.1, 33.0, 39.0 | 16.5, 16.3, 17.2 | 368 to 251 |

Heap is unchanged: 460 MB on `halves`. So is the tail. CPU on `halves` was 111 to 116 s before and 112 to 121 s after, so on
that host one run passed the limit of 120.

**One urgent payment** (`bench/urgent.py`, `ridge` at 0.3, two runs of 29 and 27 payments) crossed the busy link in a median
of 0.35 s, signing and syncs included. The p95 was 0.39 and 0.47 s, and the longest 1.14 s.

## What I did not build
- **A better model.** Coding `ridge` after the shared history, in place of alone, saves 0.37 bits on payees and 0.14 on
  amounts, of 26.2. That is 2%, for a decoder that needs the lattice and fails on a pruned phone. By my reckoning of the
  generator, each stream is within about 0.2 bits of its entropy.
- **Checking while the bundle arrives.** Pairings are two thirds of the tail, and a head's hash depends on nearly all
  earlier blocks. So only a bundle in order of time could be checked early, and most heads would still come in its last
  tenth. It needs another coder and pieces in order, for at most 4% of one link's time. With four links the tail is eight
  nodes on eight cores, which real phones do not share.
- **Accounts by rank.** It would save about 1%, and fail at any relay that lacks one enrolment.
- **A round before the first pulse.** It would save 0.3 s, but the pulse says whether the peer has pruned, or is busy.

## Still wrong
- Negentropy is still 0.2 s quicker at ten blocks. Half of our time there is the handshake.
- A neighbour's takeover still costs 1.12 times the bytes at scale 0.3, against a limit of 1.10. It was 1.15 to 1.17. The
  excess is 67 KB, which should not grow with the bundle, but I did not run it at full size.
- A stranger's takeover costs what the dead phone had received. No other device has those bytes.
- A stall whose only witness is across the busy link still waits for its whole chain to cross. Each receive in it names a
  send that the witness lacks, by a hash that cannot be shortened.
- On the crowded host the start still took 1.8 to 2.7 s (before: 2.5 to 3.4), and the end of `halves` stalled the device for 1.1 s.
