# Links that rest

**Problem.** An idle phone used 37 MB of radio a day and woke 400 to 600 times a minute, nearly all for a ping on each link every 2 s. We wanted 8 MB and 100.

**Decision.** Each end keeps its own pace, and nothing on the wire says which. An end that is awake pings and gives up as before. One that rests expects an answer only after it has sent something, or at the slow ping.
So a link that carries a payment behaves as it always did, even at a resting relay.

| Option | Why not |
|---|---|
| Tell the peer, and rest only if both do | A lost message leaves the ends with different time-outs, and it gains nothing: an end that is awake can ping by itself. |
| A one-way byte every 4 s, so that the 5 s always holds | By arithmetic 7 MB a day before any protocol message, and the radio never sleeps. |
| Stay awake while any unsettled block of a neighbour is held | A cut-off village would never rest. |

## Each step
`bench/idle.py`: MB a day and wake-ups a minute of a light wallet with six links at 2% loss. One run each.

| | Beside a gateway | Cut off | Peers gone | All six neighbours in use |
|---|---|---|---|---|
| Before | 38.0, 388 | 36.8, 494 | 38.2, 343 | 39.0, 385 |
| A shared ping every 25 s, and probes every 2 s | 15.2, 121 | 3.7, 51 to 112 | 9.6, 30 to 90 | 43.2, 398 |
| No ping where heartbeats come, and the gateway rests too | 8.0, 48 | 3.8 to 4.5, 112 to 208 | 9.6, 30 | 35.6, 329 |

The gateway's link was about 5 MB of the last step, and the spared pings about 2. What remains beside a gateway is mostly the ledger's heartbeat, which crosses each of these links both ways every 25 s. A ping alone costs 0.5 MB a link.
Peers that are gone miss the target, since a probe must find a peer that is awake within 5 s. When cut off, the links cause about 50 wake-ups. The rest are the relay, which looks at each overdue query every 2 s.

In `catchment.py --phones 200 --warm --phases idle,idle` (seed 48312), the median phone had 10 MB and 60 wake-ups in the second phase. That misses the 8 MB, and we did not split those bytes by purpose.
The first phase had 24 MB and 222, since half of it falls in the minute for which a phone stays awake after the benchmark's last call.

**A wrong guess.** We blamed the uplink for keeping the gateway awake. It was the console's own thread, which polled the device and so passed for a client.

## What resting could have broken
- **A fork.** After a start, a wallet gives its neighbours 6 s to dial it. A resting dialler does not know that it has restarted. So a listener stores its callers' addresses beside its key, and knocks at them.
  With that file deleted, `old_disk_forks_beside_a_resting_witness` signs one number twice.
- **Spent money.** A resting stall may believe in a link that died 40 s ago. Waking pings every link, and the time until each has answered or ended counts as a pause, in which no check's deadline runs.
  In `resting_stall_accepts_spent_money` the link is down for 12 s, and she is told to wait and then to refuse. A stall that had been awake all along counted as cut off by then, and was told to accept at 8.5 s.
- **The ledger's start** waits only seconds for its gateways, so uplinks and the ledger never rest.
