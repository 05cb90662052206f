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
