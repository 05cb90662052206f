# A thinner uplink on an ordinary day

## The problem
A gateway should use at most 25 MB of satellite a day, and its people's payments should still be final on both phones within 15 s at p99. It used about 110 MB. **It now uses 39, so the aim is missed.**

`bench/settle.py day --paying 4` measures it on real processes. The valley pays 23 times a second all day, and the gateway's own people 0.4 times. The uplink has 10 KB/s, a round trip of 1.4 s and 2% loss.
Bytes are those on the wire, scaled to a day. The wallets are one link from the gateway, so a road would add its own seconds. Each row is one run of a debug build on a busy machine, checked against the rule.

## The floor
| MB a day, by calculation, at 400,000 accounts | |
|---|---|
| Everybody's payments, at about 46 bits: payer 15, payee 17, amount 10, receive 3, and their order 1 | 11.5 |
| The gateway's own 66,000 blocks, each with its signature | 6.4 |
| A checkpoint's and a root's signature every 5 s | 2.9 |
| One datagram each way every 5 s | 2.1 |
| **In all, with no ping, challenge, heartbeat or loss, and with uploads waiting up to 5 s too** | **23** |

So a gateway that holds every block within seconds has almost no room under 25 MB.

## Each change
| Accounts | Code | Seconds | Up, MB | Down, MB | Datagrams a second | Pay to final on both phones: median, worst |
|---|---|---|---|---|---|---|
| 20,000 | before | 180 | 36.7 | 72.8 | 7.7 | 3.9 s, 5.3 s |
| 20,000 | deltas and unasked uploads, before pacing sets in | 45 | 34.6 | 49.7 | 6.7 | 3.3 s, 5.2 s |
| 20,000 | with pacing | 180 | 14.2 | 21.0 | 2.5 | 4.8 s, 9.7 s |
| 20,000 | and no lone status, and fewer reports | 180 | 12.9 | 20.6 | 2.0 | 4.9 s, 10.7 s |
| **400,000** | the same | 300 | **13.8** | **24.8** | 2.1 | 4.8 s, 10.2 s (p99 9.7 s, of 117) |

The first two changes were not run apart, but one acts on the way down and the other on the way up. The second row also pays for [expedited heads](../crates/device/src/expedite/mod.rs), as the first does, and the later rows do not.
At 230 payments a second among 20,000 accounts the whole downlink is 1.2 KB/s, or 5.1 bytes a payment, and a road carries 20 KB/s.

- **Deltas** (`sync/src/feed/delta.rs`). A bundle learns its model from its contents, and a push has too few. A delta names an account by its place among those that are anchored, weighted by the length of its chain,
  and a receive by its place among the unclaimed sends. It keeps no state between pushes, so one delta serves every subscriber, and circuits get it too.
- **Pacing** (`feed/pace.rs`). The tip, the root and the status wait with the push, and a gateway's receives wait for its reply.
- **Unasked uploads** (`gossip/upload.rs`) gain few bytes, but save a round trip, which pays for some of the pacing.

## What failed, and wrong guesses
- Pacing every link under steady load made a lone catchment's payments miss their 3 s. A gateway that has brought a quarter of a push's blocks now gets it at once.
- One longer silence for every feed delayed the gossip that takes over when checkpoints stop. It is now longer only after a push of several checkpoints.
- Two gateways in one mesh uploaded 1.33 copies when one wanted block was enough to begin sending unasked. It now takes eight.
- We expected payload to dominate. Even now a third of the bytes are headers, and a trace of the datagrams showed a lone status and a lone report in each beat, each with its acknowledgement.
- Fetching others' blocks in batches of minutes, and proving one's own from the root, was not built: two Merkle proofs for each own payment come to about 43 MB.

## Three more attempts
Each row is one run of `settle.py day --scale 0.05 --paying 4 --day 300` (seed 771, 130 payments, a release build), side by side on 32 cores that ran other benchmarks too. The dumps were checked.

| 20,000 accounts | Up, MB | Down, MB | In all | Pay to final: median, p99 | Kept |
|---|---|---|---|---|---|
| The fourth row above, another seed | 12.9 | 20.6 | 33.5 | 4.9 s | |
| One ledger signature a push, and no longer every eighth checkpoint's too | 13.8 | 19.7 | 33.5 | 4.4 s, 7.3 s | yes |
| That, and sends go up only with the reply to a push | 12.6 | 19.1 | 31.7 | 7.7 s, 12.0 s | no |
| That signature, and a push every 8 s | 27.5 | 46.8 | 74.3 | 5.9 s, 11.1 s | no |
| The same every 10 s | 30.4 | 51.4 | 81.8 | 6.7 s, 15.1 s | no |
| Sends wait, and a push every 7 s | 17.3 | 27.8 | 45.1 | 9.4 s, 15.6 s | no |

- The signatures save 0.5 MB by calculation, which is less than two runs differ by.
- We had estimated that making sends wait would save 4 MB. It saves 1.8, and leaves a road only 3 s of the 15.
- Slower pushes should have saved 3 MB, and more than doubled the bytes. We guess that wallets and nodes then take blocks to be late, and ask the ledger for proofs. That was not traced.

## Fewer datagrams
A trace of the first row above showed about five datagrams each way for each push, where one would do. The command is the same, with seed 9377 and 106 payments. The four ran side by side on a busy machine, and their dumps were checked.

| 20,000 accounts | Up, MB | Down, MB | In all | Datagrams a second | Pay to final: median, p99 |
|---|---|---|---|---|---|
| As it is | 12.3 | 21.2 | 33.5 | 1.95 | 4.7 s, 8.1 s |
| A satellite link is pinged after 6 s of silence, and not 2 | 11.6 | 20.3 | 31.9 | 1.78 | 4.5 s, 7.3 s |
| Acknowledgements wait 1.4 s, and not 0.7 | 12.2 | 21.2 | 33.4 | 2.01 | 4.8 s, 9.4 s |
| Both, and sends go up only with the reply to a push | 8.2 | 19.3 | **27.5** | 1.08 | 7.3 s, 14.0 s |

Together they save more than apart, probably because pings had filled the silences that waiting sends left. Even so the aim is missed, and 400,000 accounts would add about 5 MB.
All three are reverted. The last row leaves a road 1 s of the 15. Later pings find a restarted ledger 4 s later, and it listens for unknown gateways for only 6 s.

## What is left
By estimate, challenges and heartbeats take 3 MB. Naming a payee among the payer's recent ones would save 2, and sending a root without its hash 0.5.
