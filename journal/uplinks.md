# Sixty uplinks

Satellite bytes cost money. There are three goals. Sixty overlapping, crashing gateways upload at most twice one copy of
a backlog. Settled history costs at most 8 bytes a payment. At the peak, a payment that has reached a gateway is final
there within 10 s, at p99.

**The first is missed:** narrowly when the gateways hold the same blocks, and by far when they hold different valleys.
The full backlog of 12 million blocks was never run. The other two are met, with little to spare.

## How it was measured
`bench/settle.py`, with real processes on one 8-core virtual machine. Uplinks carry 10 KB/s, with a round trip of 1.4 s
and 2% loss. Gateways are linked only to the ledger. Bytes are those on the wire. Each row is one run, and ended with
`rule.py`'s check of the dump and the postings.

## The backlog
There are 61 processes. One gateway is killed every 2 s until the ledger has anchored everything ("drained"). The run
ends when all is final at every gateway. Scale 0.1 is 40,061 accounts and 1.2 million blocks, and one copy is 1.92 MB.

| Case | Scale | Code | Drained | Copies up by then | All final | Copies up | Up a payment | Down a payment, a gateway |
|---|---|---|---|---|---|---|---|---|
| `same` | 0.02 | before | 39 s | 5.04 | 52 s | 5.53 | 16.7 B | 0.46 B |
| `same` | 0.02 | now | 27 s | 4.51 | 44 s | 4.93 | 14.9 B | 0.44 B |
| `same` | 0.1 | before | 86 s | 1.99 | 123 s | 2.34 | 7.5 B | 0.47 B |
| `same` | 0.1 | first try | 45 s | 1.75 | 88 s | 2.02 | 6.5 B | 0.47 B |
| `same` | 0.1, seed 2 | now | 47 s | 1.76 | 85 s | **2.03** | 6.5 B | 0.46 B |
| `valleys` | 0.02, crowded machine | now | 44 s | 8.81 | 124 s | 14.06 | 42.9 B | 5.8 B |
| `valleys` | 0.05, crowded machine | now | 61 s | 5.47 | 270 s | 9.25 | 29.3 B | 6.1 B |
| `valleys` | 0.1 | before | 270 s | 5.98 | 403 s | 7.27 | 23.4 B | 4.8 B |
| `valleys` | 0.1 | first try | 85 s | 4.69 | 541 s | 8.34 | 26.8 B | 5.6 B |
| `valleys` | 0.1 | now | 74 s | 4.09 | 497 s | **7.69** | 24.7 B | 5.9 B |

Crashes stop at the drain, so a quicker run also suffers fewer: 41 before and 19 now, on `same` at 0.1. That is part of
the saving. The ledger's heap was about 320 MB at 0.1.

On `valleys` the changes are a trade. The ledger has everything in 74 s instead of 270 s. But the gateways finish
later, upload 6% more in all, and download 22% more. Settling early was judged to matter most.

**What was wrong.**
- *The feed blocked the rounds.* At scale 0.01 nothing drained at all in 170 s. Each gateway followed the ledger, and was
  pushed a checkpoint with all its enrolments, which it held already. That filled the lane that rounds use: 100 MB went
  down, and no round ended. A delivery of over 32 KB is now left to a merge.
- *The ledger asked gateways in turn,* so most links idled. Now it asks all. Gateways with the same blocks pack the same
  bundle, and its pieces come over all their links. A piece is asked of a second link only after 15 s.
- *Overlapping bundles were both fetched.* Now one waits, and a later round finds what is left of it.
- *Acknowledgements were 3.3% of a download.* Sixty gateways that each download a copy thus upload two more. Links to
  the ledger now acknowledge and report less often.

**Wrong guesses.** The first try never asked a second link for a piece. The seeded simulation then stalled in 7 seeds
of 1,000, with the ledger waiting for a piece that it did not ask for. With the 15 s limit, none does. The first try
also let small remainders come inline, where the ledger cannot compare them, so it took them one at a time.

**What is left.** On `same` the bundle crosses once: the ledger heard 1.92 MB of swarm messages. The rest is about 18 KB
a gateway for its handshake and first round, the same again after each crash, and acknowledgements. Rounds were 0.62 MB
at both scales. So the ratio should fall with size, but that is not measured above 0.1.

On `valleys`, of 14.8 MB up, rounds are 4.0, swarm messages 5.1, and the links' own traffic the rest.
Every gateway has to download
all the other valleys. It does so in many bundles with seals, and runs a round between them. It would be
better to send a gateway nothing until the backlog is anchored, and then one settled bundle. That was not built.

## Settled history
`kestrel forge --settled` signs a checkpoint for each second of a trace at 23 payments a second. A ledger process takes
those into its books, and a gateway that has only the enrolments and grants catches up. There are 400,002 accounts and
2 processes.

| Away for | Payments | Checkpoints in all | Uplink | Down a payment | Up a payment |
|---|---|---|---|---|---|
| a day | 1,987,200 | 86,470 | 200 KB/s, to save time | **7.61 B** | 0.08 B |
| two hours | 165,600 | 7,270 | 10 KB/s | 8.98 B, a miss | 0.35 B |
| two hours, one signature in eight | 165,600 | 7,270 | 10 KB/s | **6.39 B** | 0.11 B |

The ledger's signatures took 2.8 bytes in the first two rows, and now take an eighth of that ([bundles.md](bundles.md)).
The day was not run again. This history is a little kind: each receive is anchored together with its send.

## The peak
There are 400,025 accounts and 49 processes: the ledger, 24 gateways, and one paying phone behind each. That was all
that the disk held. They pay 230 times a second for 120 s, open-loop. One payment in 20 is followed, about 1,400.

| Code | Gateway to final there: p50 | p99 | Worst | Pay to final on the phone: p50 | p99 | Up a payment | Down, a gateway |
|---|---|---|---|---|---|---|---|
| before | 4.3 s | 9.6 s | 11.3 s | 4.4 s | 9.9 s | 124 B | 6.9 B |
| now, seed 2 | 4.1 s | **9.5 s** | 16.4 s | 4.3 s | 9.6 s | 118 B | 6.9 B |

Only 24 accounts pay, so checkpoints have few heads, and each phone is one hop from its gateway. A real mesh is harder
in both ways.
