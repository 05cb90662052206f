# The ledger's notaries

## The problem
After every start the ledger waited for all its gateways, because any one of them might hold the only copy of a checkpoint. In a flood some kiosk is always cut off. With 10 of 60 away,
nothing became final until a person overruled, and with one of two away it still signed nothing three simulated days later. Operators would overrule by habit, or set
`--wait-for-gateways`, and a snapshot could then make both halves of a double spend final. A resumed memory image did not listen at all.

## How many
A search of a ledger with no memory and one notary with an old disk gave: 2 of 3 and 3 of 5 release a number twice, 3 of 4 does not, and 3 of 4 with two old disks does.
So any two quorums must share two notaries.

## The first design, and why it was not built
The plan was to commit to the database, offer the entry to the notaries, and release it when three had stored it. Each notary would take the first checkpoint of a number.
That is safe, and takes one round trip. Its model checked only safety, and three faults lay outside it:

- **A split vote never ends.** Two ledgers on different databases offer one number at once. Of the 16 ways in which four notaries can take the two offers, 6 leave neither with three, for good.
  With one notary dead, 6 of 8 wait at least until it returns.
- **The loser's database is ruined.** It only appends, and it now holds a checkpoint that the rest of the world has another of. `kestrel postings`, `dump` and every backup show that as final.
- **A notary holds a signed checkpoint that lost.** Whoever reads its disk can show the two, and every node stops until the agency names a new key.

## What was built
Paxos for each number, before the database commit ([the protocol](../docs/notaries.md#the-protocol)). The database then holds only chosen entries, so reading it, sharing it and backing it up
needed no change. The price is a second round trip.

| Option | Why not |
|---|---|
| Multi-Paxos or Raft, with one round trip under a leader's term | A memory image has the same term as its original, and can propose another value under it. With one forgetful notary, nobody can then tell which of the two was chosen. |
| A random ballot for each attempt | A memory image may draw the same number. The checkpoint's hash in the ballot needs no randomness. |
| Notaries that are full nodes | They would need the ledger's memory and merge work, and a rule not to gossip what is unreleased. A gateway's copy of a checkpoint also lacks the entry's evidence and signatures. A notary that only stores entries has neither problem. |
| The roster inside a checkpoint's entry | An idle ledger has no entry to put it in, and an entry that is rebuilt from a gateway would lose it. The change is a joint configuration instead. |
| The roster in the database | A ledger whose database is lost would then sign with no notaries. So the roster is a file, and the database only records that there is one. |
| TCP | Its slow start begins again after each idle second. The links that nodes use keep their rate, and are already authenticated and encrypted. This was reasoned, and not measured. |

## The model
`bench/notaries_model.py` was written before the code. With three ballots for one checkpoint, a replacement is safe whichever notary is faulty, in 407,000 to 684,000 states each.
It finds all nine planted mistakes.

- Ballots need the epoch. Without it, a vote left over from the old roster outranks what the new roster has chosen.
- A wrong guess: that a ledger must learn the tip together with the new roster. The model found that safe, since three new notaries have stored the tip and refuse an older one. It breaks only if they have not stored it either.

Two rosters that two ledgers begin in one epoch can split the notaries two and two. That is safe, and ends only with a new ledger key. It needs the agency to give two different new rosters to two ledgers within milliseconds.

With two ballots for two checkpoints it is safe too, in 32,000 to 43,000 states. Three ballots for two checkpoints were not searched to the end.

## The simulation
`sweep --notaries` runs the real settlement and notaries message by message, without devices. A memory image is the list of a process's inputs, replayed, so it can be resumed beside its original in the middle of a ballot.

It caught ten of eleven planted bugs at once. A roster that takes over without the outgoing notaries got through 600 seeds, because chance seldom gave each ledger just the quorum that it needed.
A directed fault now does: each ledger is cut off from one notary, and has its own clone of the forgetful one. Seed 0 then catches that bug. The rarest of the others, a ledger that skips the first phase, falls at seed 147.

The first 13 failures were the simulation's own: a resumed image waited for ever on links that a real one drops after 10 s.

## Real processes
All of this is from a debug build, on 32 cores that other work kept at a load of 30 to 120. The times are from the fault until a new payment was final, at 230 payments a second.

| Scenario | Seconds |
|---|---|
| `notaries`: three snapshots and three lost databases, with 60 crashing gateways, and the old pause of 6 s after a start | 7.3, 7.4, 7.5, 9.1, 8.9, 7.3 |
| The same seed without that pause, which only unknown gateways need | 5.2, 5.5, 7.0, 6.8, 6.6, 7.1 |
| `two-ledgers`: a paused ledger wakes as its rival dies | 4.5, 3.8, 3.4 |
| `failover-process`: one of two processes on PostgreSQL is killed or frozen | 2.1, 2.2, 1.4, 3.0 |
| `failover`: PostgreSQL's primary is killed or frozen | 15.0, 16.8, 12.5 |

Two runs of `notaries` with the pause missed its limit of 15 s, with up to 65 s and 29 s. Both ran beside other heavy runs, at a load of over 100, and the first broke no other promise.
In the starts whose logs were read, the ledger was signing after 7 s, and the gateways and phones were the ones behind. The second's seed is the one in the table, and the first's took 8 to 9 s for its three snapshots when it ran alone.

## The cost
The aim is at most 100 ms more at the p99 to final. With a round trip of 20 ms at 100 Mbit/s and the peak load, the ledger's log showed 21 to 34 ms for a promise and 29 to 57 ms for a vote.
`bench/notaries_cost.py` measures it from Pay to final, and needs a quiet machine, which these runs did not have:

| Load | Median without and with, ms | p99 without and with, ms |
|---|---|---|
| 34 to 127, in turn | 634 724, 652 732, 667 759 | 1,132 1,366; 1,139 1,325; 1,134 1,413 |
| 61 to 71, at once | 700 829, 871 985, 931 1,060 | 1,183 1,450; 1,673 2,255; 2,068 3,284 |
| 52, at once | 627 693 | 1,128 1,224 |
| 97 to 99, at once, after the change below | 950 1,029, 853 953, 886 1,010, 944 1,030 | 3,489 2,206; 1,341 1,456; 1,501 2,137; 1,663 1,656 |

So the aim was met only in the quietest pair. Under load a round trip of 2 ms cost nearly as much as one of 20 ms, and in the quietest run it cost 21 ms at the median. That points to waits for a core, and not to the line.
A wrong guess was that the link's pacer starts too slowly: the first votes were no more than 25 ms slower than the rest.
A chosen entry no longer waits for the device's thread before its commit, nor a proposal for that thread's flush. The gain of that was lost in the noise.

On a quiet machine, with a release build, two pairs of 30 s at a time and fresh seeds:

| Notaries | Added at the median, ms | Added at the p99, ms |
|---|---|---|
| leave their write-ahead log to SQLite | 45 to 74 | 51, 61, 73, 134, 158, 224 |
| empty it after each released entry | 45 to 55 | 41, 41, 42, 47, 90, 103 |

The median is the two round trips. In so short a run the p99 is the one slowest checkpoint. SQLite copies its log into the database when that reaches 4 MB, inside a commit, and all four notaries write the same bytes,
so they did that in the same vote. That cause was reasoned and not traced, and the second row's build also has the [thin uplink](thin-uplink.md), in both halves of each pair.
The earlier plan, to send the proposal right behind the request for a promise, could have hidden only 15 ms, and was not built. Nor was Fast Paxos, whose one round trip waits for the slowest of all four.

On that machine `notaries`, `two-ledgers`, `failover` and `failover-process` all held, run at once.

## A memory image told an old head
The ledger answered head queries for 3 s after a quorum had said, within 2 s, that nothing later was released. A memory image's clock has stood still, so for up to 5 s it could tell a wallet
where its chain ends from an old state. The simulation's check excused just that.

No lease can cure it, and neither can a clock that counts a suspend, since the hypervisor decides what that reads. So the order of events does, as in Raft's read index. The device numbers each head query,
and each batch of challenges that names accounts. A request to a notary remembers how many had come when it left, and a question is answered only after a quorum of later requests.
With a shared database and no notaries, a later confirmed read or commit does the same.
A lone PostgreSQL server needs only a read: to require a write stopped owners who had just started whenever its writes hung. The check in the simulation now has no excuse.

The cost is the wait for the ledger's next step, half a second on average, within the 6 s that an owner listens anyway. It deleted the lease, and the record of refused gateways that kept the lease alive.

## What is left
- A ledger with no notaries still stops for good if it loses every disk when a gateway has its newest root and not that checkpoint. Holding each root back until a gateway has counted its checkpoint would cure it.
  That would add a satellite round trip to every light wallet's finality, and would stop it behind a gateway with a backlog, so it was not built.
- A lost database with no backup is fetched whole before the ledger signs. That was measured only for 50,000 blocks.
