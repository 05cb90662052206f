# One transport for light wallets, built beside the old one

**`mesh` lost, and [has been removed](one-transport.md).** This entry describes it as it was.

`crates/mesh` is whole and passes its own simulation. The old transport stays until the new one has done as well in the product. [A later entry](mesh-in-the-product.md) says how it was connected, and where the plan below was wrong.

## The problem
A wallet's question can travel by a route, a shortcut, a hedge or a flood, each with its own table, timers and brakes. Behind [a full road](backpressure.md) each of them adds to the queue,
and three rounds of fixes in place only made that code larger. The plan was one table of open asks, credit on each link, and an asker who alone widens her search. First it had to recover
the crowds of `device/tests/light/backpressure.rs` by itself, and outrun a liar.

## The design
| Part | Rule |
|---|---|
| Ask | One for each asker and kind, signed, and checked once by each device. It goes to the nearest neighbour, and by a *detour* if an answer has shown one. |
| Widening | After 1.5, 4 to 8, 10 and 30 s of silence the asker reveals a hash preimage. All within 1, 4, 16 and 64 links then pass copies on, at a ration. A signed "held" stops that for 45 s. |
| Answer | It goes to every neighbour that asked. The first full one cancels the ask on all other links. If that path breaks, the asker signs the same question again. |
| Link | Three byte streams share 4 KB of credit, or 8 KB while the link is fast, so an item may be 288 KB. The sender keeps within the receiver's room: 256 unanswered watches and heads, and 8,192 in all. |
| Distances | Split horizon, and a rationed hold-down of 4 s. Heartbeats are as before. |

## The first design flooded itself
It gave every kind of ask the same schedule, and copies 1 KB/s. It recovered the narrow roads in time, and failed a catchment. The ration bounds each link, but every link of a crowd
then runs at it, and each copy brings an answer and a second ask along the road. Each row is one run of `examples/power_cut.rs`: 6,667 phones, 16 cores, seed 1, stopped a minute after the last start.

| Each adds to the row above | All answered: p99, last | Bytes a phone | Wake-ups | Crowd of 150: bytes a phone |
|---|---|---|---|---|
| As planned | **800 never** | 764,000 | 158, on full processors | 688,000 |
| After a start, a watch or head waits 20 to 40 s more, and its copies get 62 B/s | 34, 46 s | 110,000 | 215 | 175,000 |
| An asker who hears over eight others widen waits for them, and copies get 250 B/s | **69 never** | 177,000 | 276 | 170,000 |
| A node's 45 s count only while heartbeats come | 30, 48 s | 69,000 | 156 | |
| 8 KB of credit | 18, 27 s | 53,000 | 115 | 180,000 |
| Not kept: an ask stays on its way when a shorter one appears | **6 never** | 52,000 | 131 | |
| In its place: an ask takes the nearest link as well as a detour | 17, 22 s | 52,000 | 113 | 180,000 |

- The third row does nothing for a power cut. It is there for a hundred wallets that pay at once, where it cut each one's bytes from 882,000 to 379,000. A lower ration for checks would do that too, but eight keys could then hold a check up.
- We expected that a relay should use the link that last brought an answer, and only that. We infer that the "never" rows were loops of such links: they appeared with long waits, and not since an ask takes both. We did not trace one.
- A fixed 8 KB failed three tests on slow links, one of them a look-up behind a page. So credit doubles only while the link has just carried 4 KB in a second.
- We guessed that a widened watch should be signed again, to narrow it. On a full road the new ask would be silent and widen in turn, so relays prune instead. That was not built.

## The first gate
All is on virtual time. Asks have about 410 bytes, with the asker's enrolment. Reports have 255 and leaves 1,700, as on real processes.

| Test | Limit | Result |
|---|---|---|
| 75 and 150 wallets after a power cut, 4 B/s each | 300 s | 209 and 208 s. The road is full throughout. |
| 100 empty disks at 12 B/s each | 300 s | 173 s |
| The same at 8 B/s, which the old transport fails | 300 s | 250 s |
| 100 pay at once | 300 s | 147 s |
| 1,500 wallets behind the road of 150 | | The road's relay holds 368 of 3,000 asks, and no queue on that road passes 9 KB. The hub behind it, with 16 links, holds all 3,000 in 4.8 MB. |
| A payee behind each of six kinds of liar | 4 s | Met, and the next ask takes under 1 s. |
| A check behind a false distance, and behind none | 60 s, 6 s | 55 s, 5 s |
| 1,000 phones lose their uplink | | 18 announcements each, against 267 with no hold-down. All know in 12 s, against 17. |

The old tests allow no flood on the road. A widened ask is here the same ask, so the ports count asks on the road: at most 5% over one crossing each, where the old allowed 1.5 more for each wallet.
**Inside the crowd it does flood:** each of 150 wallets sends 180 KB in those 208 s, where the old transport's notices stopped all floods.

The four invariants of `lib.rs` are checked after each step of each honest device, and six planted bugs are caught. The first needed a qualifier: an ask crosses a link again after one end has closed it.
Seeds draw 60 phones, up to three liars, moves, restarts and lost uplinks. They found three bugs, and each now has a directed test:
- Relays in a loop handed an abandoned ask to each other as new, for ever. An ask now says how long ago it was renewed.
- A relay that fetched a dropped answer again could get it from those behind it. The watch then hung on a loop with no node.
- A wallet with a wrong calendar believes no heartbeat, so she never looked past a relay that passed on only "held".

The first showed in 1 of CI's 32 seeds, and the others in 2 of 600 from 731000. After the fixes, those 600 and the next 300 pass (`MESH_SEEDS=731000,900`). The slowest had all answered 89 s after its last fault.

### A power cut of 6,667 phones
`cargo run -p kestrel-mesh --example power_cut -- seed=N`. Phones start over 67 s, on the map of `bench/catchment.py`, and each needs a head and a watch answered. A wake-up costs 160 µs, a frame 95 µs at each end,
and a signature 60 µs. **Nothing else runs:** no pings, handshakes, feed or wallet, and a stamp takes 2 s and 80 ms a link. So these are no forecast for real processes. Seed 1 is the one that we tuned on.

| Run | From the last start: median, p99, all | Floor | Bytes a phone, and floor | Wake-ups | Asks and answers checked |
|---|---|---|---|---|---|
| Seed 1 | 0.5, 19, 26 s | 17 s | 52,000, 10,600 | 115 | 47, 70 |
| Seed 7211 | 2.4, 23, 26 s | 18 s | 40,000, 11,100 | 94 | 37, 56 |
| Seed 40913 | 0, 43, 57 s | 24 s | 77,000, 11,700 | 163 | 54, 79 |
| Seed 58807 | 2.7, 51, 57 s | 32 s | 80,000, 11,800 | 165 | 58, 86 |
| Seed 1, 4 cores | 18, 92, 119 s | 17 s | 189,000, 10,600 | 103 | 83, 110 |
| Seed 1, empty disks | 3.4, 64, 86 s | 42 s | 257,000, 22,500 | 301 | 88, 110 |
| Seed 1, a kiosk in each village | 0, 6, 9 s | 3 s | 28,000, 6,300 | 77 | 27, 40 |
| Seed 1, all start at once | 8, 33, 35 s | 17 s | 17,000, 10,600 | 30 | 17, 27 |

Two of the three fresh maps miss the target of 40 s at p99 with the transport alone.

The floor is the busiest link of a tree of shortest paths, with no headers or loss. Its work can begin before the last start. With all starting at once, bytes are 1.6 times the floor, and otherwise 4 to 7 times.
We infer that asks first go to a far kiosk, and again to each nearer one that appears, and that the longer waits then widen.

## How to connect it
| Old | New |
|---|---|
| `Relay::ask`, `ask_for_head`, `Floor::flood`, the payee query, retries through a neighbour | `Mesh::ask` with a `Kind`. The body is today's `Request` and evidence, and `Mesh` draws the challenge. Wants of proofs, and evidence over 16 KB, move to `Kind::Page`. |
| `Way::Shortcut`, `Way::Route`, a route to any full node | `needs`: `Tier::Certified`, `Ledger` and `Full`. To get past a node whose signed answer is useless, ask again for a higher tier. |
| `relay::Answer`, flooded reports, `Renewal`, `is_query_lost`, the time-outs of a check | `Mesh::answers`. `Heard::Silence` with `is_ledger_proved` is `unanswered`, and without it `unchecked`. The wallet still orders reports by their counters. |
| `Router::reach`, `route().destination`, `Floor::hears_ledger`, `better_node`, `ledger_checkpoint` | `Mesh::reach` |
| `Ability`, `Floor::set_own` | `set_role`. A gateway is `Tier::Ledger` only while it keeps up. |
| `Server::add`, `cancel`, `link_down`, `Floor::take_to_answer` | `requests`. A subscription is keyed by `Question::digest`, so a phone that has moved needs no new stamp. Every ask must be answered or held. |
| `Message::Report`, `ShortReport`, `Closed`, `Renewer::poll` | `answer` and `renew`. An answer is now the whole state, and not what is new. |
| `FloodedQuery::is_authentic`, `Report::verify`, the signatures of renewals and heartbeats | `Host`. It should remember vouchers and certificates. |
| `Router::next_hop_for`, `routed_neighbours`, `Floor::nearest_to_ledger` | `next_hop`, `links_towards` and `distance`, for circuits and expedited blocks |
| A closed key's link, `Mobility`, `Floor::lost_chain_errands` | `Neighbour::Closed`, `set_moving`, `lost_chains` |

A `Frame` is one message, and all of a link's frames need one ordered lane. The format needs its golden test and a fuzz target when it first leaves a process.

## What remains
- **Circuits are not in it.** They can follow `next_hop`, but `Join` and the splice read a route's path, and there is none. Nor is there a gateway's name, a starved node's flood, or the 3 KB/s that a lagging gateway gives to queries.
- **A relay that brings a watch's first answer can withhold the next.** As today, only the wallet can see that, from renewals. A head has no renewal, so a revocation can be withheld.
- **A watch or head behind a liar takes 22 to 42 s after a start, a heal or a lost path,** and from 1.5 s otherwise. Old tests with limits of a few seconds may meet that.
- **Nine keys that keep widening put off every later round by up to 300 s.** `Silence` still comes at 55 s. One key's large watches can also use up a link's 250 B/s for minutes.
- Relays spread 32 asks of one asker and kind, and then one in three minutes. The asker is not told when that has run out. In a village with no heartbeat, such a check would end `unchecked`, which the old wallet avoids by waiting.
- Answers to copies are not rationed. By calculation, one key's widened pages can make a link carry 55 MB a day.
- A page crosses a road at 8 KB/s of 20, and a look-up behind one waits for 4 KB: 10 s at 400 B/s. So the old expected failure `a_look_up_takes_under_4_s_just_after_a_backlog` would stay.
- Two phones with one key replace each other's asks at the relays that they share.
- Behind a relay with a wrong calendar no heartbeats come, so a wallet there does not look past a held ask.
- Liars at many places along a path could time their hold-downs to hide a node for over 10 s. Four that flap did not. A distance is still infinite beyond 64 links, and a phone that has moved shortens that to as little as 32 beyond it.
- A hostile link can make a device hold about 20 MB before it is hung up on.
- It has 3,250 lines and 27 timers, where we hoped for 2,400 and 20. The old transport has 5,175 and 61, without distances and heartbeats.
