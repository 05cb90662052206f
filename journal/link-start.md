# Starting a link, and noticing that it has gone

## The problem
A contact may last 40 s, so a link must start quickly. Yet a peer may be away for days, and satellite bytes cost money.

## The choices
- **Proofs ride in the handshake.** Each end's TLS "certificate" is a fresh key and the proof for it. The handshake is
  three datagrams. With the knocks and first acknowledgements it costs 3,332 bytes one way and 1,973 the other.
  The price: anybody who dials a node sees its proof.
- **Knock first.** The dialler sends nine bytes, ten times a second for a minute and then twice a second, and starts QUIC
  when they come back. That costs a round trip. Repeating QUIC's own first packet would cost 40 times the bytes.
- **Repeat a lost flight byte for byte.** The first version ("Add encrypted, paced message links over QUIC") left this
  to QUIC's timers. Seconds until both ends are up, mean and worst of ten seeds:

  | Link | QUIC's timers | Our repeats |
  |---|---|---|
  | standard | 0.99, 1.08 | 0.99, 1.08 |
  | 20% loss | 3.03, 13.20 | 1.52, 2.31 |
  | satellite | 4.71, 11.34 | 4.23, 5.62 |
  | 2 KB/s | 6.94, 19.39 | 3.65, 4.34 |
- **A restarted node says so.** Its key for QUIC's stateless resets comes from the gate, so it outlives the process. The
  first stale packet earns a reset, and the dialler starts a handshake at once, with no knock.
- **The dialler pings after 2 s of silence.** When an answer is overdue, both ends ping five times a second, and give up
  at 10 s. An idle standard link costs 26 B/s each way. With 2.5 s it cost 22 B/s, but finding a restarted peer took up
  to 4.99 s, too near the promised 5 s.

## Time to find a link again
Seconds until both ends are up, in simulated time: the median and the worst of 200 runs, and how many took over 5 s.

| After | 2 ms round trip | standard | 20% loss | satellite |
|---|---|---|---|---|
| a 40 s cut | 0.06, 0.11 | 1.04, 2.24 | 1.42, 5.29 (3) | 4.12, 6.01 (10) |
| a 5 min cut | 0.26, 0.51 | 1.29, 2.00 | 1.81, 7.66 (5) | 4.36, 6.42 (17) |
| the listener restarts, link in use | 0.01, 0.01 | 0.99, 1.76 | 1.55, 8.55 (5) | 3.97, 7.30 (14) |
| the listener restarts, link idle | 0.96, 2.00 | 1.83, 3.65 | 2.65, 8.76 (11) | 5.32, 8.55 (133) |

So 5 s holds on the standard link, but not always under heavy loss or by satellite, where two and a half round trips
alone take 3.5 s.

A hundred idle nodes in one process, with six links each, took 200 KB of heap a node.

## What went wrong
Two ends that had both dropped a link bounced resets to and fro, each a byte shorter than the last. The test that a
refused stranger costs little found it. Resets are now cut to the least size, which earns no answer.
