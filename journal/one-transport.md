# Routes stay, and the second transport is removed

[`mesh`](mesh.md) was built to replace routes, shortcuts, hedges and floods, and [failed its second gate](mesh-in-the-product.md): seven wrong answers in the device tests, and slower after a power cut.
But it was meant to win where the processors run out, and nobody had measured it there. So that run was made, and then a second design was tried. Both lost.
The first is whole at 22fac1b3, and the second is commit 22e8ea5e.

## At 417 phones a core
The question for separate machines: does either transport recover from a power cut when the processors run out? The shared machine was too busy to say.

```sh
bench/catchment.py kestrel --phones 3333 --strangers 40000 --elsewhere 226 --join-rate 50 --restart-rate 50 --rate 2 \
    --seconds 15 --rest 20 --warm --phases power --limit 180 --tally --seed N
```

Each pair of rows is one binary on one virtual machine of 8 cores, with one run of each transport. So compare within a pair: the machines differ, and the second design is a dev build at opt-level 2.
All is measured, and no run is left out. Times are p50, p90 and p99 from the last start until a phone can pay for good.

| Build, seed | Transport | Warm join, s | Power cut, s | A phone sends in the power cut | Cores idle | A light wallet waits for a core |
|---|---|---|---|---|---|---|
| 22fac1b3, 81901 | Routes | 0, 21, 27 | **66, 95, 108** | 629 messages, 93 KB | 32% | 12% |
| | `mesh` | 1,925 missed | 3,203 missed | 1,313, 685 KB | 8% | 71% |
| 22fac1b3, 81902 | Routes | 0, 8, 15 | **50, 77, 98** | 544, 82 KB | 32% | 10% |
| | `mesh` | 2,198 missed | 2,700 missed | 1,312, 688 KB | 9% | 61% |
| 22e8ea5e, 81901 | Routes | 0, 14, 22 | 2,630 missed | 667, 92 KB | 8% | 27% |
| | Second design | 40, 64, 71 | 2,838 missed | 790, 342 KB | 9% | 35% |
| 22e8ea5e, 81902 | Routes | 0, 9, 24 | **64, 90, 106** | 558, 80 KB | 32% | 10% |
| | Second design | 8, 42, 56 | 97, 136, 168 | 473, 158 KB | 33% | 12% |

No run gave a wrong answer. In both runs of the first design about 2,170 phones still told no balance at the audit, and in all the others all 3,333 balances were right.
The first design never finished the join, so its power cut started from a worse state than that of routes.

**The first design collapses.** Its 690 KB a phone in 250 s are about 450 B/s on each of a phone's six links. We inferred that every link ran at its ration of copies, plus their answers, which are not rationed.
The ration bounds a link, but 10,000 links share the processors. And its brake, that an asker who hears eight others widen waits for them, works only once the floods have begun.

**The second design senses load before anybody widens,** and so gives up the rule that no relay infers congestion. A device counts as loaded if it is short of processor time, or if over eight askers have sent it an unanswered ask in 20 s.
For 120 s after that it neither widens a watch or head of its own nor copies another's. Relays also remember the certificates that they have checked. We did not measure those changes apart, or run the device tests on them.

It bore out the inference: the join's bytes fell from 795 and 906 KB a phone to 131 and 93, and it finished. On one seed it even sent fewer messages than routes.
But it sent two to four times their bytes, and took 1.6 times as long at p99 on the seed where both recovered. It would also let nine keys put off a widening for five minutes.

## The decision
`mesh` is removed, with the setting that chose it. To stop flooding itself it needed the notices of overload that it was meant to make needless, and it was then still the slower, with its seven wrong answers to mend.

**Routes are close to their own limit here.** On seed 81901 the dev build stalled too: 3% of the phones could pay a minute after the last start, and 90% after six minutes.
These runs are of the transport as it was at 22fac1b3. The open B26 rows stay open.

Wrong guesses:
- That credit on each link would keep a crowd from collapsing. It protects a narrow road, and here the roads were under half full.
- That the crate's own simulation would show this. There 6,667 phones on 4 cores were all answered in 119 s, but it counts no handshakes, pings or wallets.
- That we would end with 4,000 fewer lines and 40 fewer timers. Those depended on `mesh` winning. [The counts](parts-of-a-device.md#before-and-after) are with the split of the device.

## What was kept
- `light::Transport` holds the two routers, the relay and the floor. A wallet's queries use it through three calls: `follow`, `ask` and `hear_answer`.
  It is not sealed: head queries, circuits, full nodes and a wallet's spreading of blocks still read its parts directly.
- The device tests' rig has the verbs `say`, `silence`, `silence_towards`, `deafen` and `drop_routed_queries_from`. The last four replace 19 closures that did exactly the same.
  The other 214 faults pick messages more finely, and stay as they are.

## Deleted tests
No test of the remaining transport was deleted or weakened. The rig's `tap.rs`, which showed `mesh`'s items to the faults as old messages, is gone.
The two tests of `device/tests/transport.rs` now run on routes. `golden_mesh_items` needs no successor, since no such item is sent.

The other 60 tested only the deleted crate, on its own simulation. The second column says where the same risks are tested for routes. It is by subject, and not test for test.

| File of `crates/mesh` | For routes, in `device/tests` | Tests |
|---|---|---|
| `search.rs` | Nothing: the remaining transport has no rounds. | `a_neighbour_can_claim_no_round_or_radius_that_the_asker_has_not_revealed` |
| `answers.rs` | `light/answers.rs`, `reports.rs`, `cost.rs` | `the_largest_page_crosses_a_road_both_ways_and_holds_up_no_look_up`, `a_later_answer_replaces_one_that_still_waits`, `a_watch_stands_for_hours_and_a_withdrawn_one_leaves_nothing_behind`, `a_renewal_goes_once_along_the_watches_of_its_signer_and_a_forged_one_stops`, `a_widened_watch_is_left_with_one_path`, `a_payment_at_a_stall_costs_a_relay_two_wake_ups_and_two_checks`, `a_late_copy_of_a_watch_is_answered_by_the_relay_and_leaves_its_path_alone` |
| `bounds.rs` | `light/floor_attacks.rs`, `adversary/tests/budgets.rs`, and the fuzz targets | `a_neighbour_that_sends_more_asks_than_it_has_room_for_is_hung_up_on`, `a_neighbour_that_takes_no_answers_fills_no_memory_and_holds_up_nobody`, `forged_asks_and_heartbeats_cost_few_checks_and_displace_nothing`, `one_key_that_floods_for_an_hour_costs_a_link_under_100_kb`, `no_bytes_from_a_neighbour_stop_a_relay`, `an_ask_that_is_not_renewed_is_forgotten_at_the_same_time_wherever_it_has_gone`, `a_neighbour_that_announces_too_fast_or_names_too_large_a_signer_is_hung_up_on` |
| `crowds.rs` | `light/backpressure.rs`, from which most were ported, and `overload.rs`. The crowd whose leaves take most of the time is an expected failure there, as is a look-up just after a backlog. No test has ten times the askers. | `a_crowd_recovers_from_a_power_cut_and_each_wallet_costs_the_road_no_more_as_it_doubles`, `a_crowd_with_empty_disks_joins_behind_a_narrow_road`, `a_crowd_with_empty_disks_joins_when_its_leaves_alone_take_most_of_the_time`, `a_crowd_that_all_pay_at_once_settles_and_its_road_falls_quiet`, `ten_times_the_askers_fill_neither_a_relay_nor_a_link`, `a_look_up_takes_under_4_s_long_after_a_backlog`, `a_thousand_phones_on_two_cores_recover_from_a_power_cut_without_flooding_themselves` |
| `liars.rs` | `light/routes.rs`, `floor.rs`, `floor_attacks.rs`, `advice.rs` | `a_liar_is_outrun_and_loses_the_next_ask`, `a_payer_behind_a_liar_finds_each_payee_within_4_s`, `a_wallet_that_starts_behind_a_liar_is_answered_within_60_s`, `a_crowd_in_the_dead_end_of_a_false_distance_is_answered_within_45_s`, `a_check_passes_a_liar_at_every_second_link_of_a_row_of_60`, `a_check_ends_within_60_s_behind_a_false_distance`, `a_check_ends_within_6_s_behind_a_neighbour_that_claims_no_distance`, `a_relay_that_passes_on_only_that_an_ask_is_held_is_outrun`, `an_ask_passes_a_node_that_holds_it_for_45_s_while_heartbeats_come`, `a_held_ask_is_not_widened_while_the_ledger_is_out_of_reach`, `eight_keys_that_flood_delay_a_widened_ask_by_seconds`, `replays_of_600_old_floods_do_not_delay_a_check`, `replays_of_an_askers_own_past_spend_nothing_that_she_needs`, `a_wallet_whose_calendar_is_wrong_still_outruns_a_liar`, `a_wallet_whose_calendar_is_wrong_outruns_a_relay_that_passes_on_only_that_an_ask_is_held` |
| `links.rs` | `light/routes.rs`, `restarts.rs`, `shortcuts.rs`, and `closing.rs` | `a_new_link_costs_one_ask_and_no_new_challenge`, `a_watch_misses_nothing_when_its_relay_loses_power`, `a_watch_misses_nothing_when_its_node_restarts`, `a_watch_goes_on_to_the_gateway_when_its_kiosk_falls_behind`, `a_wallet_is_answered_after_each_restart_with_its_calendar_at_1970`, `a_phone_that_has_moved_relays_only_if_the_other_way_is_much_longer`, `a_closed_phone_relays_only_as_a_last_resort` |
| `planted.rs` | Nothing: they checked the crate's own four invariants. | `an_ask_that_is_sent_again_when_it_is_widened_is_caught`, `a_queue_in_a_link_is_caught`, `control_a_relay_takes_the_long_way_only_when_the_asker_widens`, `a_relay_that_hedges_is_caught`, `a_relay_that_adds_radius_is_caught`, `a_distance_that_passes_for_a_heartbeat_is_caught`, `a_wait_that_a_claim_makes_endless_is_caught` |
| `reach.rs` | `light/floor.rs`, `freshness.rs`. A lost uplink's cost is an expected failure there. | `a_lost_uplink_costs_each_phone_a_few_messages_for_each_link`, `liars_who_flap_hide_no_node_and_cost_a_link_little`, `a_false_distance_proves_nothing_and_does_not_keep_a_heartbeat_alive`, `a_walker_brings_no_heartbeat_into_a_village_that_is_cut_off`, `an_ask_waits_while_no_node_of_its_tier_is_in_reach`, `an_ask_for_a_lost_chain_spreads_over_16_links_with_no_node_in_reach`, `an_idle_phone_wakes_only_for_heartbeats` |
| `seeds.rs` | The deterministic simulation | `all_are_answered_whatever_a_seed_draws`, `a_seed_gives_the_same_run_each_time` |
