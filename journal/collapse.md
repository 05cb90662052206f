# Waiting made more work than working

**Found by** the benchmark of a catchment, and traced by an independent investigation with counters and switches.

**How it showed.** 3,333 phones on eight cores had five minutes on two. With the cores back, they stayed full, and 811 of 866 payments were late two minutes afterwards.

## Cause
1. Full cores starved the gateway and the kiosks, which need forty times a phone's share.
2. The fair queue timed a turn by the wall clock, so it throttled the very link that brought their answers.
3. A full node measured its lateness on its links' thread, and did not notice. Kiosks withdrew, and their wallets moved to the gateway.
4. The timers of the waiting wallets then filled the cores: relays' looks at overdue queries, floods, offers, searches for notes, and the standby thread.

Seven point fixes together had not ended it. Running a light wallet's whole clock at an eighth had, but that could hide a pause of 12 s.

## Decision
| Part | Where |
|---|---|
| A turn is charged its thread's processor time. | `phone/src/driver/mod.rs` |
| Both roles read how long their thread waits for a core from the kernel. Over 15 ms a turn is a shortage. | `phone/src/driver/processor.rs` |
| A shortage counts for an eighth towards a *fallback*, which is a wait that ends by starting more work. All else stays on real time. | `Clock::fallback_at` |
| A relay looks at an overdue query only if it has another way to go. Under overload all its queries share one wake-up in 8 s. | `relay/mod.rs` |
| A wallet that is short of time floods as late as one in a large mesh, however near the ledger it is. | `floor/backoff.rs` |
| Under overload an unanswered watch stays on the route for two more minutes, whatever the shortcut does. | `wallet/queries.rs` |
| A repeated notice of overload, and a step of a count to infinity, earn no whole flush. | `device/transit.rs` |
| The standby thread takes over after 2 s, and not 150 ms, while its owner waits for cores. | `link/src/standby.rs` |
| A relay asks once more after a lesser answer under overload. | `relay/flow.rs` |

The fallbacks are a hedge's pause, a first offer, a repeated note, a repeated idle or lost query, the periodic visit to a certified node, calling an echo a lie, taking a silence of heartbeats for a cut,
a rise of a distance, a full node's probes and its advertisement that it is cut off. None of them ends a check or a wait to sign, so a slow device accepts and signs no sooner.

| Option | Why not |
|---|---|
| A slow clock for everything, with exceptions | Each period of freshness on a light wallet would have been an exception, and one that was missed would be unsafe. |
| Late timers at 15 ms as the sign | They say nothing of a full node's device thread, and a resting link has few. Systems that coalesce timers would raise false alarms. They remain at 60 ms, for systems with no counters. |
| The wall time of a batch against its processor time | A slow disk looks the same. |
| At most one timer a second | The clock would take those for naps, and a village that starts on full cores would sign up to 30 s later. |
| A rising distance jumps to infinity, and a wallet keeps the old one for some seconds | It needs a hold-down that outlasts the mesh's diameter, and every cut-off sale would wait as long. Not built. |

## A wrong guess, and the dead end
On virtual time the first version freed the cores, and a fifth of the payments still stayed late for minutes. We guessed that lost queries were being counted as a crowd, and so kept the overload alive. Leaving them out changed nothing.
A dump of every relay's queries showed them all waiting on the last link. A gateway that lags for a moment answers what it has taken on in its own name. The relay discards that, and waits for a hedge that an overload puts off.

| Payments late on virtual time, 400 phones, seconds after the cores return | 30 | 60 | 90 | 120 |
|---|---|---|---|---|
| Before | 212 | 239 | 266 | 298 |
| The first version, three seeds | 212, 234, 252 | 120, 227, 130 | 94, 177, 68 | 83, 60, 54 |
| With the second try and later idle queries, the same three | 205, 236, 275 | 139, 227, 258 | 2, 175, 9 | 0, 2, 1 |

The relay's needless wake-ups had also been what let a waiting stall notice a pause. A test with a lying relay showed that, and a wallet with a pending check now wakes every 2 s for that purpose.

## After a silence of the uplink
That cure did not survive a patchy uplink. On full cores a withdrawal took longer to cross a link than a worse route was held down, so routes changed for minutes, 3,000 times a second.
Each change sent every open query out again, and the last 20 s of expedited heads, at 10,000 messages a second each. Those heads were then sent again by the next device, and never died out.

While it is short of time, a device now holds worse routes down and remembers broken links eight times as long. It moves no query until its next hop has stood for 8 s, and expedites again only when the link has gone down.
In the same two silences, queries on the route then stayed under 1,000 a second, and the cores were free 30 s after the second.

## Tests
`a_catchment_recovers_after_being_starved_cut_off_and_restarted` counts processor time on virtual time (`device/tests/rig/processors.rs`). Before the cure it stayed down on every seed that was tried.
Also `a_relay_does_not_wake_for_each_query_that_waits_at_it`, `an_overloaded_relay_asks_again_after_a_lesser_answer`, `a_relay_that_is_short_of_time_sends_nothing_again…` and the clock's two.
The kernel's counters, the charge for a turn and the standby thread are covered only by [the runs on real processes](collapse-runs.md).

## Cost
Nothing, on a device that has a core. One that is short of time gets round a liar or a cut up to eight times later, and floods a check only after about 15 minutes. The check is `unanswered` after 60 s, as before.
After a cut it may take 16 s to find its kiosk, and as long to offer its blocks.
