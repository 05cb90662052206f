# A wake-up is the unit of cost

## The problem
A catchment recovered from a power cut only with processors to spare. A profile of 3daae852 showed no hot spot. A light wallet paid about 160 µs for each cold wake-up, a relayed message took six of them, and a ping four.
A bare relay in C, which only receives, opens, seals and sends, pays 33 to 42 µs for a hop among as many processes. That is the floor.

## What changed
- **One thread.** A light wallet's links run on its device's thread. While the device works, a timer runs. If that rings after 150 ms, a task on the host's thread serves the links (`link/src/standby.rs`).
  That costs two system calls for each batch, and no wake-up. Time spent in the device does not count as a late timer.
- **Transit.** Queries, reports, cells and notes that only pass through skip the owner's flush (`device/src/transit.rs`).
- **The follow-up flush** of a light wallet runs at once, and not 100 ms later.
- **Beats.** A dialler's pings, probes and knocks leave together. A ping on a quiet link is acknowledged at once.
- **Less work.** Handshakes use X25519 and not P-384. A relay remembers eight node certificates, and searches for a crowd of queries once a second. The feed reads each bucket of accounts once.

## Each change by itself
**The question for a cluster** was what each saves, and whether 400 phones a core survive a power cut. The local machine was losing half its time to its host.

Each row is one run of `bench/catchment.py --phones 400 --rate 0.8 --warm --restart-rate 6 --seed 4102`, with one change switched off, in a release build with no LTO.
Four ran side by side on each of three machines of 8 cores, and each is compared with the run of all changes beside it. Every audit passed. Differences under 5% are noise.

| Switched off | Wallets' time at the peak | The median wallet's wake-ups a second | Time in the power cut |
|---|---|---|---|
| One thread | +7% | 6.2 to 7.3 | +12%, in a run that lasted 21 s longer |
| Transit | +7% | 6.2 to 6.0 | +14%, in a run that lasted 23 s longer |
| The follow-up at once | +3% | 6.2 to 6.6 | 0% |
| Acknowledging at once, then still for any lone datagram | +14% | 5.7 to 7.5 | +5% |
| The same, except for pings. **This was kept.** | -3%, and 15% fewer datagrams | 5.7 to 5.1 | +6% |
| Beats | 0% | 5.7 to 5.8 | +12%, in a run that lasted 23 s longer |
| X25519, certificates and the search for a crowd | -3%; in the join +18% | 5.5 to 5.3 | +3% |
| **All of them** | **+26%** | **5.5 to 7.8** | **+17%** |

A run that lasts longer counts more idle seconds, so those three figures are upper bounds. The feed's buckets and the notes in transit were not measured.

## 400 phones a core
1,200 phones, the ledger and the rig ran on three cores, with 21,200 accounts and 230 payments a second (seed 4103). Both runs shared one machine. Times are the median and p99.

| | Every change off | All on |
|---|---|---|
| The join, from the last start | 69 and 92 s | 30 and 50 s |
| At the peak: saved | 0.65 and 2.2 s | 0.2 and 0.84 s |
| At the peak: "Hand it over" | 26 and 40 s | 9.7 and 17 s |
| The power cut, from the last start | Not over when the run was ended | 131 s, and **50 phones still waited after 150 s** |

**So these changes alone miss the aim.** A wake-up cost about 200 µs on those virtual machines. The rest must come from fewer messages.

## What failed, and wrong guesses
- **Pings every 4 s** saved another 8% at the peak and 7% in the power cut, and are not kept. A restarted peer that cannot knock would be found in up to 4.9 s with no loss, where 5 s are promised.
  A link would also die in an outage of 6 s, which it now survives.
- We expected beats to save as much as that. They save nothing at the peak, where few links stay silent for two periods.
- Moving only the syncs to another thread was considered. A write, a page fault or a large proof holds the thread up just as well, so the timer covers the whole batch.
- Giving each wallet in one mesh its own switches measured nothing: a link's cost depends on both its ends, and a few relays do most of the work.
- A first try with four meshes of 600 phones at 3.9 payments a second filled its machines. Paying a request floods a search for the payee through up to eight relays, unless she is a neighbour.

## A burst of orders on a slow disk
Recorded runs had shown a node silent for over 30 s on a loaded machine. With syncs of 0.6 s, none of 250 simultaneous orders was answered in 30 s.
A batch ended after 10 ms, and each was followed by a flush with five syncs. While calls wait, a batch may now take as long as the last flush did. At first a flood of messages could lengthen it too, and so lengthen the next flush. Whether that was the cause in those runs is not known.

**Tests.** `regressions/slow_hardware.py` has that burst, and a sync of 15 s that must end no link.
