# A catchment's waiting kept its full nodes from starting

After a power cut, 6,667 phones on 16 cores needed 103 s at p99 until they could pay for good. In three later pairs of runs the old build took 58 to 73 s, and the new one 40 to 55 s.
This entry says what they waited for, and what was changed.
[The runs](power-cut-runs.md) have the tables. Figures are measured unless they are marked as calculated. T is the moment of the last start.

## What a restarted wallet must hear
It needs the ledger's word that there is no later block of its owner's, given after it asked. In a crowd that is one query to the nearest kiosk (188 bytes), seven bytes in the kiosk's
challenge, and one report (184 bytes). Its first balance takes one more query and report. The kiosk must first replay its log, build its state tree, open a circuit and count the checkpoints that it has missed, about 100 KB.

| The limit, calculated | Seconds after T |
|---|---|
| The last full node has replayed its log and built its tree, on a core of its own | 7 |
| The route crosses 41 links, and a circuit takes two round trips of its detour | 13 |
| The backlog crosses a road of 20 KB/s once, while the stamp comes | 18 |
| 900 phones behind one road get two reports each | 35 |

**A wallet becomes ready and then waits again** because the mesh starts in pieces. In a piece she has heard everybody who is in reach, so she may sign. When the ledger comes in reach she must hear it too.
That is right, and is unchanged. She sits out no timer on the way, except the 6 s for which she listens to her neighbours.

## Where the 103 s went
| Seconds after T | What happened |
|---|---|
| -25 to 13 | The pieces joined up while few kiosks had started. Every phone asked those across dozens of links, and 43,000 messages a second filled the cores. No full node finished its replay for 25 s. The gateway needed 29 s for it. |
| 13 to 40 | The gateway announced its route before it could answer. It passed queries and circuits on to the ledger, whose reports and feeds filled the uplink. Closing the phones' earlier queries took 20,000 messages a second. |
| 30 to 77 | Kiosks lost their asks whenever a node above them changed its parent, and learned of that a round trip later. A relay let only 256 head queries of one link wait at a kiosk, so a large cell needed one stamp after another. |
| 77 to 103 | About 3,000 phones were answered only now, with few messages moving. Those whose logs we read had been silent for a minute, which is when a query leaves a relay's window and its owner asks again. |

## What changed
None of these ends a wait. Each only makes an answer come sooner, or puts a question off.

| | Change | Where |
|---|---|---|
| 1 | A head query on a shortcut takes a place in a relay's window for 2 s, and not until it is answered. | `light/src/relay/link.rs` |
| 2 | In a starting village the first queries on the route wait 2 s for each link beyond four: at most 60 s, or 15 s if the route leads to the ledger. A shortage of processor time stretches that. She does not sign meanwhile, and the time is added to her wait for the answer. | `device/src/start_up.rs` |
| 3 | A watch of blocks that she only carries waits with her head query, as an idle one did. Her own payments do not. | `light/src/wallet/asking.rs` |
| 4 | A circuit ends at a full node that is still building its state tree. | `full/neighbours.rs` |
| 5 | A node keeps 16 of a child's challenges, drops those with no askers first, and sends the open ones again when its parent changes. | `full/age/rounds.rs` |
| 6 | While her head query waits, she wakes every 4 s and not every second. Only a second of each sleep counts towards a time-out, and a pause of 7 s is always noticed, which is less than ends a link. | `device/src/wallet/waits.rs` |
| 7 | A resting phone probes a neighbour that is still off every 2 s, and not twice a second. | `link/src/dial.rs` |
| 8 | A gateway that has started with its village keeps all queries but checks until it can answer, for at most 45 s. Any gateway that begins to answer takes its queued queries itself. | `device/routing.rs` |
| 9 | An unanswered head query moves to a kiosk that is at most half as far away. | `device/src/wallet/head_query.rs` |

Each has a test in `device/tests/light/starting_catchment.rs` or `link/tests/resting.rs`.

## The options that were not taken
| Option | Why not |
|---|---|
| The gateway announces no route until it can answer. | Heartbeats and distances would still make everybody wait, and circuits would form only afterwards. Keeping the queries lets the tree form and catch up together with the gateway. |
| No query goes to a lesser node while the village starts. | It lost twice [before](catchment-recovery.md#each-change-by-itself), and costs a village with a kiosk of its own 30 s. A wait that grows with the distance costs that village nothing. |
| A kiosk answers on its stamp before it has caught up. | The last phones need its root for their first balance in any case, and would poll for that. |
| Every kiosk's first circuit goes straight to the gateway. | The backlog would cross a trunk 22 times, which is over 100 s (calculated). |
| Waiting only when the device is short of processor time. | By then the cores are full, and few light wallets had noticed a shortage before T+17. |

## Wrong guesses
- **That holding head queries held the watches too.** A distance spreads 30 ms ahead of its route, and a wallet asks as soon as it has either. The first version therefore halved the queries, and still collapsed. The wait now begins with whichever comes first.
- **That the wait could be capped at 30 s.** All the phones that it had held then asked together, before the full nodes had started.
- **That it could be 60 s for the gateway too.** On virtual time, a village with no kiosk then became the slowest by 25 s.
- **That fewer messages would free the cores.** With 3,000 messages a second among 2,500 phones, the cores were still full. A profile was flat, and the rest was wake-ups with nothing to do, which led to changes 6 and 7.

## Cost
- In a village that starts one phone after another and really is cut off, a phone whose nearest full node is 10 links away can pay 12 s later, and one that is 34 or more links away 60 s later. A shortage of processor time stretches that up to eight times.
  If that node leaves meanwhile it is never asked, and she waits for it as long as for any silent route.
- At full size, the p90 from a phone's own start until it can first pay rose from 20 s to about 40 s.
- A false route in a starting village can put off signing for three minutes, and not two.
- A carried block reaches a full node later by the same time, or when the stamp has come. Its payer and its payee deliver it at once, as before.

## An open seed was dealt afresh
Seed 5449078041564, the long line with a lying relay, settled after 534 s with these changes. At its limit a wallet's claims had not reached the ledger.
The query that carried them left in the flush that signed them, at 212 s, so no wait of this entry held it. It went into the liar, as did her next try at 344 s. That is the open bug.
