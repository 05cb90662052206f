//! The promises hold for every seed, the seeds reach every kind of event, and a seed replays exactly.

#[path = "../../adversary/src/known_bugs.rs"]
mod known_bugs;

use kestrel_deterministic_sim::{CERTIFIED_LIAR_SEEDS, Coverage, Event, SCENES, SETTLED_LATE, run, sweep};

/// `KESTREL_SEEDS` asks for another number. With fewer, no kind of event is required.
const SEEDS: u64 = 1000;
/// Some events occur about once in a thousand seeds. Until each has, further seeds are run and checked, so many at a time.
const FURTHER_SEEDS: u64 = 50;
/// An event that so many seeds do not reach fails the test. One of that rarity is missed by chance once in 20,000 times.
const MOST_SEEDS: u64 = 10_000;

#[test]
fn the_promises_hold_whatever_the_seed_draws() {
    let least = std::env::var("KESTREL_SEEDS").map_or(SEEDS, |seeds| seeds.parse().expect("a number of seeds"));
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let (mut coverage, mut seeds) = (Coverage::default(), 0..least);
    loop {
        let sweep = sweep(seeds.clone(), threads, 10);
        assert_eq!(sweep.failures, [], "to see why: cargo run -p kestrel-deterministic-sim -- replay SEED");
        coverage.add(&sweep.coverage);
        if least < SEEDS || coverage.missing().is_empty() {
            break;
        }
        assert!(seeds.end < MOST_SEEDS, "never seen in {} seeds: {:?}", seeds.end, coverage.missing());
        seeds = seeds.end..seeds.end + FURTHER_SEEDS;
    }
    println!("{coverage}{} seeds", seeds.end);
}

#[test]
fn the_promises_hold_though_a_certified_node_lies() {
    let has_liar = |seed: &u64| kestrel_deterministic_sim::plan(*seed).contains("certified_liar: Some");
    let sweep = sweep(CERTIFIED_LIAR_SEEDS.filter(has_liar).take(60), 4, 10);
    assert_eq!(sweep.failures, [], "to see why: cargo run -p kestrel-deterministic-sim -- replay SEED");
    assert!(sweep.coverage.count(Event::FalseConfirmation) > 0 && sweep.coverage.count(Event::Unproved) > 0);
}

#[test]
fn the_promises_hold_in_the_staged_scenes() {
    let sweep = sweep(SCENES.into_iter().flat_map(|(first, _)| first..first + 15), 4, 10);
    assert_eq!(sweep.failures, [], "to see why: cargo run -p kestrel-deterministic-sim -- replay SEED");
    assert!(sweep.coverage.count(Event::LeftAfterAnswer) > 0);
    assert!(sweep.coverage.count(Event::ShownOwnWinner) > 0);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        assert_eq!(run(seed, false), run(seed, false));
    }
    assert_ne!(run(0, false).fingerprint, run(1, false).fingerprint);
}

/// The seed of a fixed bug. Any change in what devices say gives a seed another meaning, so each also has a directed test.
fn replay(seed: u64) {
    assert_eq!(run(seed, false).violation, None);
}

/// The seeds of an open bug. They may pass for the same reason, so their test is listed in `regressions/expected-failures.txt`,
/// and never marked `should_panic`. They may fail only with messages of that bug.
fn replay_open(seeds: &[u64], is_of_bug: impl Fn(&str) -> bool) {
    let failures = sweep(seeds.iter().copied(), seeds.len(), usize::MAX).failures;
    for (seed, failure) in &failures {
        assert!(is_of_bug(&failure.to_string()), "seed {seed} fails in another way: {failure}");
    }
    known_bugs::assert_unless_listed(failures.is_empty(), format!("{failures:?}"));
}

/// The same for a bug that only costs time. Each seed must settle when it is given longer.
fn replay_slow(seeds: &[u64], messages: &[&str]) {
    replay_open(seeds, |failure| failure.contains(SETTLED_LATE) && messages.iter().any(|it| failure.contains(it)));
}

/// Directed: `a_light_heir_who_has_spent_her_inheritance…` in `device/tests/closing.rs`.
#[test]
fn a_light_heir_pays_what_she_can_of_an_inherited_debt() {
    for seed in [8420000791, 2305843017633727217] {
        replay(seed);
    }
}

/// Directed: `an_heir_owes_nothing_from_an_income…` in `lattice/tests/debts`, and `a_light_heirs_taps…` in `device/tests/closing.rs`.
#[test]
fn an_heir_repays_no_more_than_she_has_finally_inherited() {
    for seed in [1152921513026948812, 2305843017633757921] {
        replay(seed);
    }
}

/// Directed: `a_dispute_ends_with_its_blocks…` and `a_restart_ends_no_dispute_that_a_full_disk…` in
/// `device/tests/light/behind.rs`, and `her_own_claim_does_not_end…` in `cut_off_stall.rs` beside it.
#[test]
fn no_doubt_ends_in_a_step_that_brings_no_message() {
    [8420074301, 144115196495913960, 8420102453].into_iter().for_each(replay);
}

/// Directed: `a_fork_whose_losing_branch_no_full_node_can_hold…` in `device/tests/light/standings.rs`.
#[test]
fn a_light_wallet_clears_a_forked_owner_whom_the_ledger_does_not_flag() {
    replay(2305843017633757184);
}

/// B30: a witness that was paused twice, on a full disk, was late to offer its block. The seed passes since it has been
/// dealt afresh, and now pauses no wallet twice. That bug was never traced.
#[test]
fn the_seed_that_once_showed_a_late_offer_keeps_the_promises() {
    replay(144115196495932563);
}

/// A gateway that has no route yet asks for a stamp, and is told that the asker has a later block. By then it has a route, so its
/// own answer would pass for the ledger's.
#[test]
fn a_wiped_wallet_does_not_sign_over_a_block_that_a_stamp_has_reported() {
    replay(1152921504679884003);
}

/// Directed: `a_forced_repayment_is_paid_again…` in the model of debts.
#[test]
fn an_owner_whose_repayment_was_forced_is_cleared() {
    replay(3061003002);
}

/// A node must not wait five minutes between asking its only peer for one gap and for the next. Until it has both, the
/// operator does not overrule the ledger, which awaits a cheat as a gateway.
#[test]
fn a_roll_up_s_gap_is_filled_in_five_minutes() {
    replay(72057594110940964);
}

/// That bug was first seen in this seed, which passes since it has been dealt afresh.
#[test]
fn the_seed_that_once_showed_a_late_gap_keeps_the_promises() {
    replay(72057594098938953);
}

/// B30: the link lets the new key's checkpoints overtake the handover. The agency's sweep leaves this seed to this test.
pub const OVERTAKEN_HANDOVER: u64 = 2305843009213694008;

#[test]
fn a_node_whose_handover_is_overtaken_does_not_hang_up() {
    replay_open(&[OVERTAKEN_HANDOVER], |failure| failure.contains("phone2 hung up on an honest peer"));
}

/// Each of these fails or just passes, as any change of timing decides. None is known to be fixed.
#[test]
fn a_large_mesh_with_a_lying_relay_settles_in_five_minutes() {
    replay_slow(&[8420050345, 1152921513026942219, 1152921513026936462, 8420102383, 73016052], &SOMEBODY_IS_BEHIND);
}

/// How a device that is still behind in such a mesh has shown. Any change of timing picks another of these.
const SOMEBODY_IS_BEHIND: [&str; 7] = [
    " may not sign: Some(Listening)",
    " as waiting (provisional, moving 0), and it is ",
    " has not caught up",
    " has balances (",
    " has not found ",
    " and the ledger have different digests",
    " and the ledger hold different blocks",
];

/// How a light wallet that still lacks the ledger's answers has shown. Any change of timing picks another of these.
const LIGHT_WALLET_IS_BEHIND: [&str; 4] = [
    "has not caught up",
    "has not claimed",
    "), and the ledger says (",
    "as lost (provisional, moving 0), and it is lost (final, moving 0)",
];

/// In a line of 29 with a lying relay, queries queue for a minute, and a light wallet is still behind after 300 s.
#[test]
fn a_long_line_with_a_lying_relay_settles_in_five_minutes() {
    let has_blocks_in_a_queue = "'s chain ends at";
    replay_slow(&[5449078041564], &[&LIGHT_WALLET_IS_BEHIND[..], &[has_blocks_in_a_queue]].concat());
}

/// In a slow line of 27, a wallet is still fetching leaves after 300 s. Or the ledger has signed nothing by then, since a cheat who
/// visited it just after its restart is on the list of gateways that it awaits. The seed passes at times, and the test of this
/// name in `device/tests/light/slow_answers.rs` always shows the first.
#[test]
fn a_long_slow_line_settles_in_five_minutes() {
    let is_slow = |failure: &str| LIGHT_WALLET_IS_BEHIND.iter().any(|message| failure.contains(message));
    replay_open(&[91005322], |failure| is_slow(failure) || failure.contains("is still applied (provisional"));
}

/// Directed: `a_lost_payment_that_her_stand_in_has_forgotten…` in `device/tests/light/stand_in_attacks.rs`.
#[test]
fn a_lost_payment_that_a_stand_in_has_forgotten_stays_final_in_a_lattice_that_lacks_it() {
    replay(8420050997);
}

/// Directed: the test of this name in `device/tests/debts.rs`.
#[test]
fn a_cent_to_herself_is_not_taken_for_the_retry_of_a_discharge() {
    replay(8420108539);
}

/// Directed: `a_neighbours_bundle_of_about_the_same_size…` and `a_delivered_backlog…` in `device/tests/light/behind.rs`.
#[test]
fn a_doubt_ends_with_its_evidence_and_not_with_a_link() {
    [144115195385857060, 144115195385860910, 2305843016523699019].into_iter().for_each(replay);
}

/// The checks were wrong in these. `journal/seeds-and-planted-bugs-14.md` says how.
#[test]
fn the_seeds_with_a_stand_in_or_a_destroyed_send_keep_the_promises() {
    [144115195385861038, 7310006104, 7310006191, 144115196495875123, 144115196495872198].into_iter().for_each(replay);
    [1152921513026852833, 8420002383, 1152921513026852753, 144115196495881615].into_iter().for_each(replay);
}

/// In these, compaction dropped the carried block that a witness had offered in place of its own.
/// Directed: `a_witness_that_drops_the_block_after…` in `device/tests/light/offers.rs`.
#[test]
fn a_witnessed_block_is_offered_when_the_block_after_it_is_dropped() {
    replay(12323);
    replay(17718);
}

/// Directed: the two `the_wait_for_hearsay…` in `device/tests/light/waits.rs`.
#[test]
fn an_owner_s_waits_do_not_add_up_to_five_minutes() {
    replay(22490);
}

/// Directed: `a_rejected_send_s_money_never_wins…` in `ledger/tests/settlement.rs`.
#[test]
fn a_loser_stays_lost_though_the_ledger_loses_its_disk_and_its_database_goes_back() {
    replay(32742);
}

/// Directed: `a_payee_who_is_the_only_witness…` in `device/tests/light/offers.rs`.
#[test]
fn a_witness_with_no_route_offers_its_block_on_every_new_link() {
    replay(35538);
}

/// B26: a lying full node drew the wallet's route, and a look-up took over 300 s. The seed passes since it has been dealt
/// afresh. That bug is open, and `a_look_up_ends_in_five_minutes_behind_a_false_route` shows it.
#[test]
fn the_seed_that_once_showed_a_slow_look_up_keeps_the_promises() {
    replay(4505);
}

/// Directed: `a_payment_that_was_final_as_lost…` in `device/tests/light/ledger_key.rs`.
#[test]
fn a_payment_that_was_final_as_lost_does_not_wait_again_after_a_new_ledger_key() {
    replay(15705);
}

/// Directed: `a_provisional_payment_is_not_shown_as_waiting…` in `device/tests/light/ledger_key.rs`.
#[test]
fn a_provisional_payment_does_not_wait_again_after_a_new_ledger_key() {
    replay(1935);
}

/// Directed: `an_owner_who_has_forked…` in `device/tests/light/late_blocks.rs`.
#[test]
fn a_full_node_does_not_sign_over_a_block_that_an_answer_has_named() {
    replay(7102661);
}

/// Directed: `a_pause_of_her_phone…` in `device/tests/weeks/lost_chains.rs`.
#[test]
fn a_wiped_wallet_that_was_paused_signs_only_when_the_checks_allow_it() {
    replay(715630);
}

/// Directed: `a_wiped_wallet_that_still_lacks_her_earlier_blocks_remembers…` in `device/tests/light/ledger_key.rs`.
#[test]
fn a_wiped_wallet_does_not_sign_over_a_block_that_a_light_neighbour_has_shown_it() {
    replay(9942037);
}

/// Directed: `an_answer_with_a_void_leaf…` in `device/tests/light/ledger_key.rs`.
#[test]
fn a_wiped_gateway_does_not_sign_over_a_block_that_came_with_a_void_leaf() {
    replay(9530686371051);
}

/// Directed: `a_process_ends_its_check…` in `device/tests/light/tip_check.rs`.
#[test]
fn a_wiped_wallet_does_not_sign_over_a_block_that_the_second_ledger_process_holds() {
    replay(1839414501475);
}

/// In these the checks were wrong. `journal/deterministic-simulation.md` and `journal/staged-scenes.md` say how.
#[test]
fn the_seeds_that_once_misled_the_checks_keep_the_promises() {
    [9530686371311, 9530686371765, 5449078041828].into_iter().for_each(replay);
    [2000000070, 90761107, 1700761829, 91000505, 2305843009219694878, 1201007049, 1200780783]
        .into_iter()
        .for_each(replay);
}

/// A stand-in had forgotten a final payment, and its lattice had that as provisional. There is no directed test.
#[test]
fn a_payment_that_a_stand_in_has_forgotten_is_not_provisional_again() {
    replay(44700257);
}

/// After a flipped bit, a stand-in held its owner's block under an aggregate, without the other signer's enrolment.
/// Directed: `a_block_under_an_aggregate_is_read_back…` in `light/tests/hostile.rs`.
#[test]
fn a_damaged_stand_in_can_pass_on_its_owners_block() {
    replay(44800456);
}

/// Directed: `a_wiped_phone_that_has_seen_her_last_signature…` in `device/tests/stolen_ledger_key.rs`.
#[test]
fn a_wallet_signs_again_after_a_flipped_bit() {
    replay(1000004420);
}

/// The check was wrong: the ledger had named once more the very block whose wait the owner had overruled.
#[test]
fn an_overruled_gateway_signs_over_no_block_that_it_was_told_of() {
    replay(1500010162);
}

/// Directed: `she_answers_other_look_ups_while…` in `device/tests/light/returned_claims.rs`.
#[test]
fn a_wallet_whose_income_is_on_no_disk_answers_look_ups() {
    [90780622, 90010061, 90783656].into_iter().for_each(replay);
}

/// The answer crossed the restart of its link for a new ledger key.
/// Directed: `a_report_that_crosses_the_restart…` in `device/tests/light/ledger_key.rs`.
#[test]
fn a_full_node_does_not_sign_over_a_block_that_was_reported_as_its_link_restarted() {
    replay(91014303);
    replay(1701012841);
}

/// The payment was forgotten, listed again with no claim, and then read back so.
/// Directed: `a_forgotten_payment_that_is_listed_again…` in `device/tests/light/old_payments.rs`.
#[test]
fn a_forgotten_payment_is_not_claimed_again_after_a_restart() {
    replay(1700784078);
}

/// Directed: `a_block_that_a_neighbour_can_only_name…` in `device/tests/stolen_ledger_key.rs`.
#[test]
fn an_answer_after_an_equivocation_stops_an_old_disk() {
    replay(2002017223);
}

/// The plan was above the agency's reserve.
#[test]
fn the_agency_repays_a_debt_of_an_account_that_was_closed_to_it() {
    replay(2305843009219711397);
}

/// A stuck send from before a fork had a later loser's price.
#[test]
fn a_solvent_owner_is_cleared_after_forced_sends() {
    replay(91032558);
}

/// The check was wrong: the database had failed once, and the stored entry was judged by blocks that came after its signing.
#[test]
fn an_entry_that_is_stored_late_is_judged_by_what_its_signer_held() {
    [1500009285, 1500009477, 1500010428, 1500010713, 2305843009377117003].into_iter().for_each(replay);
}
