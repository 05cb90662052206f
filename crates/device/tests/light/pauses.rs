//! A time-out that ran while the device did not is no sign that nobody can answer.

use std::time::Duration;

use kestrel_lattice::{BlockId, Verdict};
use kestrel_sync::{Clock, Timer};
use kestrel_wallet::history::Advice;
use kestrel_wallet::page::Limit;
use kestrel_wallet::{Check, Order, Refusal};

use crate::rig::{BALANCE, Dice, LEDGER, Mesh};

const GATEWAY: usize = 1;
const RELAY: usize = 2;
const STALL: usize = 3;
const CHEAT: usize = 4;
/// It knows nothing of the cheat's first phone.
const FRIEND: usize = 5;
const LIMIT: Limit = Limit { cents: 1_000_000, written_off: 0 };

/// The stall is two slow links from the gateway.
fn road() -> Mesh {
    let mut mesh = Mesh::new("LGllll");
    mesh.chain(&[LEDGER, GATEWAY, RELAY, STALL]);
    mesh.wait(10);
    mesh.delay(RELAY, GATEWAY, Duration::from_millis(400));
    mesh.delay(GATEWAY, RELAY, Duration::from_millis(400));
    mesh
}

/// The cheat has spent all his money in town, and has signed it away again on an old disk, out of the stall's range.
fn spent_money() -> (Mesh, BlockId) {
    let mut mesh = road();
    let old = mesh.backup(CHEAT);
    mesh.join(CHEAT, GATEWAY);
    mesh.wait(5);
    let first = mesh.pay(CHEAT, GATEWAY, BALANCE);
    mesh.within(20, |mesh| mesh.is_final(GATEWAY, &first));
    mesh.start_from(CHEAT, old);
    mesh.join(CHEAT, FRIEND);
    mesh.wait(20);
    let send = mesh.pay(CHEAT, STALL, BALANCE - 100);
    mesh.wait(10);
    mesh.cut_off(CHEAT);
    (mesh, send)
}

fn show_payment(mesh: &mut Mesh, send: &BlockId) {
    mesh.join(CHEAT, STALL);
    mesh.within(5, |mesh| mesh.verdict(STALL, send) == Some(Verdict::Applied));
}

fn is_wary(mesh: &mut Mesh, send: &BlockId) -> bool {
    while !mesh[STALL].review_history() {}
    let page = mesh[STALL].page(LIMIT);
    let advice = page.number_of(send).and_then(|number| page.row(number).advice);
    advice.is_none_or(|(_, advice)| advice != Advice::Accept) && !mesh.is_claimed(STALL, send)
}

/// Her link to the relay comes back after so many seconds.
fn assert_refuses(mesh: &mut Mesh, send: &BlockId, seconds: u64) {
    mesh.throughout(seconds, |mesh| is_wary(mesh, send));
    mesh.join(RELAY, STALL);
    mesh.throughout(30, |mesh| is_wary(mesh, send));
    assert_eq!(mesh.verdict(STALL, send), Some(Verdict::Lost));
}

#[test]
fn a_pause_does_not_end_a_check() {
    for (pause, relink) in [(15, 1), (70, 1), (70, 8), (4000, 8)] {
        println!("pause {pause}, relink {relink}");
        let (mut mesh, send) = spent_money();
        show_payment(&mut mesh, &send);
        assert_eq!(mesh.check(STALL, &send), Check::Pending);
        mesh.pause(STALL, pause);
        assert_refuses(&mut mesh, &send, relink);
    }
}

#[test]
fn a_payment_that_comes_before_her_route_is_back_waits_for_it() {
    let (mut mesh, send) = spent_money();
    mesh.pause(STALL, 30);
    mesh.wait(1);
    show_payment(&mut mesh, &send);
    assert_refuses(&mut mesh, &send, 7);
}

/// She runs too briefly between them for her route to come back.
fn pause_twice(mesh: &mut Mesh, second: u64) {
    mesh.pause(STALL, 30);
    mesh.wait(2);
    mesh.pause(STALL, second);
}

#[test]
fn a_second_pause_does_not_use_up_the_wait_for_her_route() {
    for second in [9, 30] {
        let (mut mesh, send) = spent_money();
        pause_twice(&mut mesh, second);
        show_payment(&mut mesh, &send);
        assert_refuses(&mut mesh, &send, 7);

        let mut mesh = road();
        let nobody = Order { to: mesh.town.fixture.address(99), ..mesh.order(GATEWAY, 7) };
        pause_twice(&mut mesh, second);
        mesh.throughout(7, |mesh| mesh[STALL].pay(&nobody).is_err());
    }
}

#[test]
fn a_stall_that_wakes_among_light_wallets_trades_after_ten_seconds() {
    let mut mesh = road();
    mesh.pause(STALL, 30);
    mesh.join(FRIEND, STALL);
    mesh.wait(4);
    let send = mesh.pay(FRIEND, STALL, 7);
    mesh.within(7, |mesh| !is_wary(mesh, &send));
}

/// The stall runs for so many seconds between naps, with only `neighbour` in range. Returns its time awake until `is_done`.
fn nap_until(mesh: &mut Mesh, awake: u64, neighbour: usize, is_done: impl Fn(&mut Mesh) -> bool) -> u64 {
    for run in 1..=150 / awake {
        mesh.pause(STALL, 6);
        mesh.join(neighbour, STALL);
        mesh.wait(awake);
        if is_done(mesh) {
            return run * awake;
        }
    }
    panic!("the wait never ended for a stall that runs for {awake} s at a time");
}

#[test]
fn a_cut_off_stall_that_naps_every_few_seconds_still_ends_a_check() {
    for awake in [2, 4, 8] {
        let mut mesh = road();
        mesh.join(FRIEND, STALL);
        mesh.wait(10);
        mesh.pause(STALL, 30);
        mesh.join(FRIEND, STALL);
        let send = mesh.pay(FRIEND, STALL, 7);
        mesh.within(2, |mesh| mesh.verdict(STALL, &send) == Some(Verdict::Applied));
        assert_eq!(mesh.check(STALL, &send), Check::Pending);
        let listened = nap_until(&mut mesh, awake, FRIEND, |mesh| !is_wary(mesh, &send));
        assert!((16..=40).contains(&listened), "it listened for {listened} s, {awake} s at a time");
    }
}

#[test]
fn a_stall_whose_route_returns_after_five_naps_refuses_spent_money() {
    let (mut mesh, send) = spent_money();
    mesh.pause(STALL, 30);
    show_payment(&mut mesh, &send);
    for _ in 0..4 {
        mesh.throughout(3, |mesh| is_wary(mesh, &send));
        mesh.pause(STALL, 6);
    }
    assert_refuses(&mut mesh, &send, 3);
}

#[test]
fn a_cut_off_payer_that_naps_every_few_seconds_still_ends_a_look_up() {
    let mut mesh = road();
    let stranger = Order { to: mesh.town.fixture.address(99), ..mesh.order(GATEWAY, 7) };
    let listened = nap_until(&mut mesh, 8, FRIEND, |mesh| mesh[STALL].pay(&stranger) == Err(Refusal::UncheckedPayee));
    assert!(listened >= 20, "it listened for {listened} s");
}

#[test]
fn a_payment_whose_check_a_restart_has_cut_short_is_no_loss() {
    let (mut mesh, send) = spent_money();
    show_payment(&mut mesh, &send);
    mesh[STALL].sync().unwrap();
    mesh.cut_power(STALL);
    mesh.wait(1);
    while !mesh[STALL].review_history() {}
    mesh.join(RELAY, STALL);
    mesh.wait(20);
    assert!(is_wary(&mut mesh, &send));
    assert_eq!(mesh[STALL].page(LIMIT).summary().money.unwrap().lost, 0);
}

#[test]
fn a_pause_does_not_end_the_look_up_of_a_payee() {
    for (pause, relink) in [(30, 1), (65, 1), (65, 8)] {
        let mut mesh = road();
        let nobody = Order { to: mesh.town.fixture.address(99), ..mesh.order(GATEWAY, 7) };
        assert_eq!(mesh[STALL].pay(&nobody), Err(Refusal::CheckingPayee));
        mesh.step();
        mesh.pause(STALL, pause);
        mesh.throughout(relink, |mesh| mesh[STALL].pay(&nobody).is_err());
        mesh.join(RELAY, STALL);
        assert_eq!(mesh.submit(STALL, &nobody), Err(Refusal::UnknownPayee), "pause {pause}, relink {relink}");
    }
}

/// The friend pays the stall before and during her pause. The leaves and proofs that settle those come in any order.
#[test]
fn a_stall_that_wakes_in_reach_of_a_gateway_calls_no_honest_payment_outdated() {
    for seed in 0..20 {
        let mut dice = Dice::new(seed);
        let mut mesh = road();
        mesh.delay(RELAY, STALL, Duration::from_millis(dice.roll(0..600) as u64));
        mesh.join(FRIEND, STALL);
        mesh.wait(10);
        if dice.roll(0..2) == 0 {
            mesh.cut(RELAY, STALL);
            mesh.wait(20);
        }
        let mut sends = Vec::new();
        for _ in 0..dice.roll(1..4) {
            sends.push(mesh.pay(FRIEND, STALL, 7));
            mesh.wait(dice.roll(0..2) as u64);
        }
        mesh.cut_off(STALL);
        mesh.join(FRIEND, GATEWAY);
        for payee in [STALL, GATEWAY, STALL, GATEWAY] {
            mesh.pause(STALL, 8);
            let send = mesh.pay(FRIEND, payee, 7);
            if payee == STALL {
                sends.push(send);
            }
        }
        mesh.pause(STALL, dice.roll(0..4) as u64);
        mesh.cut(FRIEND, GATEWAY);
        mesh.join(RELAY, STALL);
        mesh.join(FRIEND, STALL);
        for _ in 0..dice.roll(70..150) {
            mesh.step();
        }
        // Its proof of funds starts from a leaf that has passed the others.
        sends.push(mesh.pay(FRIEND, STALL, 7));
        mesh.within(30, |mesh| {
            let mut listed = sends.iter().filter(|send| mesh[STALL].payment(send).is_some());
            assert!(listed.all(|send| mesh.check(STALL, send) != Check::Outdated), "seed {seed}");
            sends.iter().all(|send| mesh.is_final(STALL, send))
        });
    }
}

/// The proof of the friend's second payment has a leaf that has passed the first, and comes before the gateway's answer.
#[test]
fn a_payment_that_a_leaf_has_passed_is_not_outdated_while_the_gateway_s_answer_is_on_its_way() {
    let mut mesh = road();
    mesh.cut(RELAY, STALL);
    mesh.join(FRIEND, STALL);
    mesh.wait(30);
    let first = mesh.pay(FRIEND, STALL, 7);
    mesh.within(5, |mesh| mesh.is_applied(STALL, &first));
    mesh.cut_off(STALL);
    mesh.join(FRIEND, GATEWAY);
    for _ in 0..4 {
        mesh.pay(FRIEND, GATEWAY, 7);
        mesh.pause(STALL, 8);
    }
    mesh.cut(FRIEND, GATEWAY);
    let second = mesh.pay(FRIEND, STALL, 7);
    mesh.delay(GATEWAY, RELAY, Duration::from_secs(3));
    mesh.join(RELAY, STALL);
    mesh.within(2, |mesh| mesh.route(STALL).is_some());
    mesh.join(FRIEND, STALL);
    mesh.within(60, |mesh| {
        assert_ne!(mesh.check(STALL, &first), Check::Outdated);
        mesh.is_final(STALL, &first) && mesh.is_final(STALL, &second)
    });
}

#[test]
fn a_stall_whose_route_returns_after_five_short_naps_refuses_spent_money() {
    let is_wary_after_naps_of = |seconds| {
        let (mut mesh, send) = spent_money();
        mesh.cut_off(LEDGER);
        mesh.wait(200);
        mesh.pause(STALL, 30);
        show_payment(&mut mesh, &send);
        for _ in 0..5 {
            mesh.wait(1);
            mesh.pause(STALL, seconds);
        }
        mesh.wait(1);
        is_wary(&mut mesh, &send)
    };
    for seconds in [6, 4, 3, 2] {
        assert!(is_wary_after_naps_of(seconds), "she accepts spent money after 6 s awake, and naps of {seconds} s");
    }
}

#[test]
fn a_stall_that_naps_through_a_whole_check_does_not_accept_spent_money() {
    let (mut mesh, send) = spent_money();
    mesh.cut_off(LEDGER);
    mesh.wait(200);
    mesh.pause(STALL, 30);
    show_payment(&mut mesh, &send);
    for _ in 0..40 {
        mesh.step();
        mesh.pause(STALL, 3);
    }
    mesh.throughout(100, |mesh| is_wary(mesh, &send));
    assert_eq!(super::behind::advice(&mut mesh, STALL, &send), Some(Advice::Risky));
}

#[test]
fn no_wait_for_an_answer_ends_before_the_phone_has_been_awake_for_its_whole_time() {
    for seed in 0..500 {
        let (mut dice, mut clock, mut awake) = (Dice::new(seed), Clock::at(Duration::ZERO), Duration::ZERO);
        let mut asleep = Duration::ZERO;
        loop {
            clock.clear();
            clock.wake_after(Timer::Awake);
            if clock.has_listened(Timer::Relink, Duration::ZERO) {
                break;
            }
            // It runs until its next wake-up, or falls asleep before that and wakes at least half a second late.
            let due = clock.wake_at().unwrap() - clock.now();
            let (mut run, mut nap) = (due, Duration::ZERO);
            if dice.roll(0..3) == 0 && asleep < Duration::from_secs(22) {
                run = due * dice.roll(0..101) as u32 / 100;
                nap = due - run + Duration::from_millis(dice.roll(500..6000) as u64);
            }
            (awake, asleep) = (awake + run, asleep + nap + Timer::Awake.period() * u32::from(!nap.is_zero()));
            clock.advance(clock.now() + run + nap);
            assert!(clock.now() < Duration::from_secs(120), "seed {seed} waits for ever");
        }
        assert!(awake >= Timer::Relink.period(), "seed {seed} has listened for {awake:?}");
    }
}
