# Starting a link on a slow radio

## The problem
Behind a road of 300 B/s that lost nothing, a payment was not final after 300 s, though the road carried 170 KB. A full datagram takes 4 s there, and every timer of the handshake assumed a fraction of one.
- The dialler repeated its flight after 0.9 s, 1.1 s, 1.3 s and so on, and each copy took the link for 4 s. QUIC added two more after 6 s.
- The pacer began at three times the link's rate, and never went under 500 B/s.
- Five pings a second took the whole link, and a silence of two datagrams ended it.

## The choice
**A probe tells a lost flight from a slow one.** The dialler sends nine-byte probes after its flight, at growing gaps. They cannot overtake it. So it repeats the flight only when one is answered and the flight is not.
That needs no estimate of the rate, and the separate timeout for Bluetooth is gone. A handshake lasts while probes are answered, for up to 40 s.

If the handshake's round trip takes over 3 s, the pacer starts at the rate that this implies, and pings and the patience for silence scale with a datagram's time. Quicker links keep their limits.

Seconds until ten messages of 200 bytes have crossed each way, in simulated time with a delay of 0.2 s: the median and the worst of 20 seeds.

| B/s | Loss | Buffer | Before | After |
|---|---|---|---|---|
| 200 | 0 | 1 s | | never |
| 250 | 0 | 1 s | never | 26, 26 |
| 300 | 0 | 1 s | 30, 30 | 22, 22 |
| 300 | 0 | 10 s | never | 22, 22 |
| 300 | 5% | 1 s | 34, 195 | 22, 28 |
| 300 | 20% | 10 s | never | 32, 60 |
| 600 | 10% | 10 s | 112, 201 | 12, 22 |
| 1,000 | 20% | 1 s | 16, 38 | **18**, 26 |
| 2,000 | 0 | 1 s | 5.7, 5.7 | 4.2, 4.2 |
| 2,000 | 20% | 1 s | 7.6, 14 | 5.4, **22** |
| 20,000 | 20% | 1 s | 2.8, 8.3 | **3.1**, 6.7 |

On real processes the payment behind the road of 300 B/s is now final in 19 s, for 10 KB. The table's floor at 300 B/s is 20 s: three flights of 4.1 s, the messages' 7 s, and the delays.

## What it costs, and what failed
- Under heavy loss a probe can be lost too. At 20 KB/s and 30% loss a link now takes 3.2 s to come up, and took 2.3 (means of ten).
- The first version took QUIC's first round trip for the link's. That includes every lost flight, so one quick link in ten at 30% loss was taken for a slow one, and carried almost nothing. It is now timed from the last repeat.
- With a limit of 10 s for the whole handshake, one loss at 300 B/s made every later try fail too, since each queued behind the last.

## A valley of lossy radios
`bench/history.py` ran fifteen phones on links of 2 KB/s with 20% loss, with 0.4 payments a second and faults (seed 869953168). A full phone 13 links from the ledger was still behind 300 s after the last fault.
It failed so at 8cb6c1ae, and again with [fewer wake-ups](wake-ups.md). In that second run the phone also forked, after losing its disk twice while no answer could reach it, which is the known B2. Neither run had the new handshake.

We had guessed that starting links was the cause here too. The phone's log says otherwise.
- In simulated time, one such link takes 0.8 s on average for a message of 400 bytes, and 1.9 s for 1,500. So a round trip to the gateway takes 20 to 40 s with no queue (calculated).
- The wallets take that for silence, and flood their queries. The phone alone sent floods and reports at about the 1.5 KB/s that a link can carry.
- Its circuit has 30 s to open. It opened a new one about every 30 s for five minutes, and hardly any carried more than its greeting.
- Each change of route also made it expedite up to 21 heads again, which is 5 KB.

A longer wait for the circuit was not tried, since the floods would remain. Two more runs used 8abe2738, which has the new handshake, side by side on a very busy machine:

| Transport | Settled after the last fault | Checks over 60 s | The judge also found |
|---|---|---|---|
| `routes` | Not in 300 s | 7 | One stale last balance (P3). The full phone answered 410 for a payment (P47), which was not traced. |
| `mesh` | In 218 s | 2 | One stale last balance (P3). An heir could not spend both balances (P116), which was not traced. |

The faults differed, since their draws depend on timing.

**The 410 was a wrong answer.** The phone's stand-in had yet to list a final payment that its lattice held, and the call took that for one that had left the history for good. A full node lists every payment in the end, so it now answers 503.
That is from reading the only path on which a full node could answer 410. The record of that run was not kept. A test had required the 410.

### What filled the links
The phones' tallies of one more run showed floods at a third of all bytes, and expedited heads at a sixth. Both go in the urgent lane, whose head start of 128 KB lasts over a minute at 2 KB/s.
So routed queries and circuits starved, and that silence started more floods. Backpressure never began, since it needs a crowd of 16 owners and the valley had 15.

- **Lanes.** Under 5 KB/s, a head start lasts two seconds.
  In simulated time a cell still waited 12 to 29 s behind urgent messages, inside QUIC, which sends what it holds by strict priority. With equal priorities on such a link it waits 4 s at the median. Only the last row below has that.
- **Handshakes.** Nine of 500 such links died if they were filled straight after their handshake. The listener's confirmation had been lost, so the dialler went on repeating its flight, and the pacer had no room for anything else.
  The listener's first report now ends that too, and none of the 500 dies. No run below has that. At first the new test had been changed to take a median, which hid this, and a review objected.
- **Queues.** A device is overloaded while its queries wait for such a link with two seconds of queue. An overloaded node gives its circuit two minutes more to open.

Each row is one run on a very busy machine. Before, three of four runs had not settled after 300 s.

| | Settled after the last fault | Checks over 60 s | Stale last balances |
|---|---|---|---|
| 22fac1b3 | 275 s | 2 | 3 |
| Lanes alone | 164 s | 0 | 1 |
| Queues alone | 199 s | 0 | 3 |
| Both | 169 s | 1 | 0 |
| Both | 121 s | 6 | 2 |
| Both, and equal priorities: three runs side by side on two cores | 150, 160 and 142 s | 4, 5 and 12 | 0, 1 and 1 |

With both, the busiest phone sent 17 KB of flooded queries in six minutes, against 92 KB with lanes alone. Three runs also found links later than the judge allows.
The judge saw more slow checks with both than with either. An overloaded wallet puts off the flood that would end its check, so that may be a cost of the second change.

**The judge then still failed every run.** The busiest links carry about 1.3 KB/s of the 1.6 that they can, and most of that is now the payments' own watches and reports. So a check can wait over a minute.
A stale last balance is right, but its last cents are not final yet. The judge looks 5 s after the ledger has gone quiet, and a report takes 10 to 20 s to cross this valley. The judge was left as it is.

### A check that could not end
At 07bc53bf the judge found only checks that were pending for over 60 s, some for 200 s. Such a check ends when a flood has gone unanswered. But this line of fifteen phones is over eight links long and overloaded, so it counts as a large mesh, where a flood waits 15 minutes.

To flood sooner would bring back the floods above, and a test forbids it. To end the check as `unchecked` would let a feigned overload get spent money past it.
So after 60 s an overloaded wallet calls the check `unanswered`, which makes the payment Risky, and goes on waiting. A later answer counts. **The answer comes no sooner:** the stall is only told that it is late.
A node's backlog has its own, longer wait, which is unchanged.

| Build | Seed | Settled after the last fault | The judge found |
|---|---|---|---|
| 07bc53bf | 869953168 | 154 s | 6 checks over 60 s |
| Development, with this change | 869953168 | 125 s | Nothing |
| 4dc918ef | 869953168 | 143 s | 2 stale last balances; links found late, 5 times |
| 4dc918ef | 1769923024 | 129 s | An heir's payment was signed, and had not reached the ledger when the judge stopped that |
| 4dc918ef | 277927723 | 141 s | 1 stale last balance; checks over 60 s, 3 times |
| 3daae852, with its own judge | 869953168 | 195 s | Nothing. It saved 64 payments, and the three above 82 to 87. |

The last four ran side by side on a busy machine. **So the judge still fails the final build in every run,** each time for lateness and never for a wrong verdict. The faults differ between runs of one seed.
The remaining slow checks were not traced. The rule covers only a wallet that knows itself overloaded. With lanes and queues above, that makes three designs.
Both cases of the road of 300 B/s held on 4dc918ef, and were final in 19 and 21 s.

**Tests.** `link/tests/slow.rs`, those of `device/tests/light/overload.rs` about a congested link, a circuit and an unanswered check, and the two slow roads in `regressions/slow_hardware.py`.
