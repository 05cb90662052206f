//! When a stall may be told to hand over the goods, and when a payer is told that her payee is unchecked.

use std::time::Duration;

use kestrel_device::Message;
use kestrel_lattice::{BlockId, Verdict};
use kestrel_light::Message as Light;
use kestrel_sync::Config;
use kestrel_wallet::history::Advice;
use kestrel_wallet::page::Limit;
use kestrel_wallet::{Check, Keep, Order, Refusal};

use crate::rig::{BALANCE, LEDGER, MINUTE, Mesh};

const GATEWAY: usize = 1;
const STALL: usize = 2;

fn advice(mesh: &mut Mesh, send: &BlockId) -> Option<Advice> {
    while !mesh[STALL].review_history() {}
    let page = mesh[STALL].page(Limit { cents: 10_000, written_off: 0 });
    Some(page.row(page.number_of(send)?).advice?.1)
}

/// With many payments the stall traces them again only twice a second.
#[test]
fn payments_that_come_together_are_not_all_accepted_past_the_limit() {
    for dust in [0, 40] {
        let mut mesh = Mesh::new("LGlll");
        mesh.chain(&[GATEWAY, STALL, 3]);
        mesh.join(STALL, 4);
        mesh.wait(5);
        let first = mesh.pay(3, STALL, 1);
        mesh.within(2, |mesh| mesh.is_claimed(STALL, &first));
        for _ in 0..dust {
            mesh.pay(3, STALL, 1);
        }
        let sends = [3, 4].map(|payer| mesh.pay(payer, STALL, 9000));
        mesh.throughout(5, |mesh| sends.iter().any(|send| advice(mesh, send) != Some(Advice::Accept)));
        assert!(sends.iter().all(|send| mesh.is_claimed(STALL, send)));
    }
}

#[test]
fn a_payment_above_the_limit_stays_risky_when_she_has_spent_it() {
    let mut mesh = Mesh::new("Lllll");
    mesh.chain(&[1, 3, STALL, 4]);
    mesh.wait(5);
    let part = mesh.pay(1, 3, 1);
    mesh.within(10, |mesh| mesh.is_claimed(3, &part));
    let send = mesh.pay(3, STALL, 10_001);
    mesh.within(10, |mesh| mesh.is_claimed(STALL, &send));
    assert_eq!(advice(&mut mesh, &send), Some(Advice::Risky));
    mesh.pay(STALL, 4, mesh.balance(STALL));
    mesh.throughout(5, |mesh| advice(mesh, &send) == Some(Advice::Risky));
}

/// The gateway calls the payment applied. The stall is only short of its proof of funds, so the two do not disagree.
#[test]
fn a_payment_whose_proof_is_late_has_not_failed_its_check() {
    const PAYER: usize = 3;
    let mut mesh = Mesh::new("LGlll");
    mesh.chain(&[STALL, GATEWAY, PAYER, 4]);
    mesh.wait(10);
    let source = mesh.pay(4, PAYER, mesh.balance(4));
    mesh.within(10, |mesh| mesh.is_claimed(PAYER, &source));
    mesh.configure(STALL, Config { light_proved_bytes: 0, ..Config::DEFAULT });
    let send = mesh.pay(PAYER, STALL, mesh.balance(PAYER));
    mesh.wait(30);
    let verdicts = [STALL, GATEWAY].map(|node| mesh.verdict(node, &send));
    assert_eq!(verdicts, [Some(Verdict::Waiting), Some(Verdict::Applied)]);
    assert_eq!((mesh.check(STALL, &send), advice(&mut mesh, &send)), (Check::Unchecked, Some(Advice::Wait)));
}

/// The nearer of two gateways is lost. Each wallet on the road holds the other route down in turn.
#[test]
fn no_payment_is_accepted_unchecked_while_a_route_changes() {
    const PAYER: usize = 3;
    const OTHER_GATEWAY: usize = 4;
    let mut mesh = Mesh::new(&format!("LGllG{}", "l".repeat(22)));
    let road = Vec::from_iter(7..=26);
    mesh.chain(&[&[LEDGER, GATEWAY][..], &road, &[STALL, PAYER]].concat());
    mesh.chain(&[LEDGER, OTHER_GATEWAY, 5, 6, road[0]]);
    mesh.wait(30);
    mesh.cut_off(GATEWAY);
    let mut sends = Vec::new();
    for step in 0..1000 {
        if step % 5 == 0 {
            sends.push(mesh.pay(PAYER, STALL, 7));
        }
        mesh.step();
        for send in &sends {
            let is_accepted = advice(&mut mesh, send) == Some(Advice::Accept);
            assert!(!is_accepted || mesh.check(STALL, send) == Check::Passed, "at step {step}");
        }
    }
    mesh.within(20, |mesh| sends.iter().all(|send| mesh.is_claimed(STALL, send)));
}

/// Unlike `herald` in `stopping_trade`, this walker has met the payer before she goes to town.
#[test]
fn a_walker_who_brings_a_newer_root_brings_the_leaves_of_those_whom_she_has_met() {
    const PAYER: usize = 1;
    const WALKER: usize = 3;
    let mut mesh = Mesh::new("Llll");
    mesh.chain(&[WALKER, PAYER, STALL]);
    mesh.wait(5);
    mesh.cut_off(WALKER);
    mesh[LEDGER].set_minute(MINUTE + 25 * 60);
    mesh.town.send(4, 5, 1);
    mesh.publish_to(LEDGER);
    mesh.wait(5);
    mesh.join(LEDGER, WALKER);
    mesh.wait(10);
    mesh.cut_off(WALKER);
    mesh.chain(&[PAYER, WALKER, STALL]);
    mesh.wait(10);
    mesh.cut_off(WALKER);
    assert_eq!(mesh[STALL].state_root().unwrap().minute, MINUTE + 25 * 60);

    let send = mesh.pay(PAYER, STALL, 7);
    mesh.within(2, |mesh| advice(mesh, &send) == Some(Advice::Accept));
}

/// As in `herald`, the walker brings a bare root, and never meets the payer. Her next trip to town mends that.
#[test]
fn a_walker_who_has_brought_a_bare_root_brings_the_payer_s_leaf_on_her_next_trip() {
    const PAYER: usize = 1;
    const WALKER: usize = 3;
    let mut mesh = Mesh::new("Llll");
    mesh.join(PAYER, STALL);
    mesh[LEDGER].set_minute(MINUTE + 25 * 60);
    mesh.town.send(4, 5, 1);
    mesh.publish_to(LEDGER);
    mesh.wait(5);
    let visit = |mesh: &mut Mesh, host| {
        mesh.cut_off(WALKER);
        mesh.join(host, WALKER);
        mesh.wait(30);
    };
    visit(&mut mesh, LEDGER);
    visit(&mut mesh, STALL);
    let first = mesh.pay(PAYER, STALL, 7);
    mesh.wait(10);
    let proof_date = |mesh: &Mesh, send| mesh[STALL].view().unwrap().trace(&send).funds.proof_date;
    assert_eq!((mesh.check(STALL, &first), proof_date(&mesh, first)), (Check::Unchecked, Some(MINUTE)));

    visit(&mut mesh, LEDGER);
    visit(&mut mesh, STALL);
    mesh.cut_off(WALKER);
    assert!(mesh.is_claimed(STALL, &first));
    let second = mesh.pay(PAYER, STALL, 7);
    mesh.within(2, |mesh| advice(mesh, &second) == Some(Advice::Accept));
    assert_eq!(proof_date(&mesh, second), Some(MINUTE + 25 * 60));
}

#[test]
fn a_payment_that_came_before_she_was_ready_answers_no_request_and_a_later_one_answers_one() {
    const PAYER: usize = 3;
    for kinds in ["LGFl", "LGll"] {
        let mut mesh = Mesh::new(kinds);
        mesh.chain(&[LEDGER, GATEWAY, PAYER]);
        mesh.wait(5);
        let old = mesh.pay(PAYER, STALL, 500);
        mesh.within(5, |mesh| mesh.is_final(GATEWAY, &old));
        mesh.lose_disk(STALL);
        let keys = [b"1", b"2"].map(|key| kestrel_wallet::note::RequestName::of_key(key));
        for key in keys {
            while !mesh[STALL].review_history() {}
            assert!(!mesh[STALL].open_request(key).unwrap());
        }
        mesh.join(GATEWAY, STALL);
        mesh.within(60, |mesh| mesh.is_claimed(STALL, &old));
        let new = mesh.pay(PAYER, STALL, 500);
        mesh.within(5, |mesh| mesh.is_claimed(STALL, &new));

        while !mesh[STALL].review_history() {}
        let answers =
            [(0, old), (0, new), (1, new)].map(|(key, send)| mesh[STALL].answer_request(keys[key], &send).unwrap());
        assert_eq!(answers, [false, true, false], "{kinds}");
    }
}

#[test]
fn a_payee_is_checked_along_any_route_and_is_not_paid_with_none() {
    const PAYER: usize = 9;
    let mut mesh = Mesh::new("LGllllllll");
    mesh.chain(&Vec::from_iter(LEDGER..=PAYER));
    mesh.wait(10);
    let nobody = Order { to: mesh.town.fixture.address(99), ..mesh.order(GATEWAY, 7) };
    assert_eq!(mesh.submit(PAYER, &nobody), Err(Refusal::UnknownPayee));
    mesh.pay(PAYER, STALL, 7);

    mesh.cut_off(GATEWAY);
    mesh.wait(20);
    let order = mesh.order(11, 7);
    assert_eq!(mesh[PAYER].pay(&order), Err(Refusal::UncheckedPayee));
    let [asked, neighbour, stranger] = [STALL, PAYER - 1, 11].map(|payee| mesh.address(payee));
    assert_eq!([asked, neighbour, stranger].map(|payee| mesh[PAYER].is_payee_checked(&payee)), [true, true, false]);
}

#[test]
fn no_retry_is_told_that_a_payee_who_was_looked_up_or_scanned_is_unchecked() {
    let (mut mesh, payer) = road(3);
    let [looked_up, scanned] = [payer + 1, payer + 2].map(|payee| mesh.order(payee, 7));
    mesh.submit(payer, &looked_up).unwrap();
    mesh.cut_off(GATEWAY);
    mesh.wait(20);
    mesh.submit(payer, &scanned).unwrap();
    mesh.step();
    for _before_and_after in 0..2 {
        assert_eq!([looked_up, scanned].map(|order| mesh[payer].is_paid_unchecked(&order)), [false, false]);
        mesh.cut_power(payer);
    }
}

/// A road of light wallets from the gateway to the payer, who is the last device. Two more accounts have none.
fn road(wallets: usize) -> (Mesh, usize) {
    road_with(wallets, |_, _, message| vec![message])
}

/// The same, but the payer hears only of a route, and of no distance.
fn road_with_no_floor(wallets: usize) -> (Mesh, usize) {
    road_with(wallets, |_, _, message| match message {
        Message::Light(Light::Distances(_)) => Vec::new(),
        _ => vec![message],
    })
}

fn road_with(wallets: usize, meddler: fn(usize, usize, Message) -> Vec<Message>) -> (Mesh, usize) {
    let mut mesh = Mesh::new(&format!("LG{}", "l".repeat(wallets)));
    mesh.meddle(meddler);
    let payer = wallets + 1;
    mesh.chain(&Vec::from_iter(LEDGER..=payer));
    mesh.wait(10);
    (mesh, payer)
}

fn time_to_sign(mesh: &mut Mesh, payer: usize, payee: usize) -> Duration {
    let (began, order) = (mesh.now, mesh.order(payee, 7));
    mesh.submit_within(61, payer, &order).unwrap();
    mesh.now - began
}

#[test]
fn a_first_payment_to_a_stranger_waits_one_round_trip_and_a_second_none() {
    for wallets in [2, 10, 40] {
        let (mut mesh, payer) = road(wallets);
        let [first, second] = [(); 2].map(|()| time_to_sign(&mut mesh, payer, payer + 1));
        println!("{} links: {first:?}", wallets + 1);
        assert!(first <= Duration::from_millis(20 * (wallets as u64 + 1) + 100) && second.is_zero());
        assert!(mesh[payer].is_payee_checked(&mesh.address(payer + 1)));
    }
}

fn drop_queries_from(mesh: &mut Mesh, relay: usize) {
    mesh.meddle(move |from, _, message| match message {
        Message::Light(Light::Query { .. } | Light::FloodedQuery(_) | Light::Distances(_)) if from == relay => {
            Vec::new()
        }
        _ => vec![message],
    });
}

fn order_to_nobody(mesh: &mut Mesh) -> Order {
    Order { to: mesh.town.fixture.address(999), ..mesh.order(GATEWAY, 7) }
}

/// The route is long and has brought answers. Then a relay drops all that the payer asks.
#[test]
fn a_relay_that_drops_the_look_up_costs_a_minute_once_and_then_five_seconds_until_an_answer_comes() {
    let (mut mesh, payer) = road_with_no_floor(20);
    drop_queries_from(&mut mesh, payer - 1);
    let waits = [payer + 1, STALL, STALL + 1].map(|payee| time_to_sign(&mut mesh, payer, payee).as_secs());
    assert_eq!(waits, [60, 5, 5]);
    assert!(time_to_sign(&mut mesh, payer, payer - 1).is_zero());

    mesh.stop_meddling();
    let send = mesh.pay(payer, payer - 1, 7);
    mesh.within(300, |mesh| mesh.is_final(payer, &send));
    drop_queries_from(&mut mesh, payer - 1);
    assert_eq!(time_to_sign(&mut mesh, payer, payer + 2).as_secs(), 60);
}

/// The page asks while she reads the screen. The round trip on this road takes 1.8 s.
#[test]
fn a_late_word_that_the_payee_is_not_enrolled_counts() {
    let (mut mesh, payer) = road(90);
    let nobody = order_to_nobody(&mut mesh);
    mesh.throughout(5, |mesh| mesh[payer].look_up_payee(nobody.to) != Some(true));
    assert_eq!(mesh[payer].pay(&nobody), Err(Refusal::UnknownPayee));
}

/// A road whose round trip takes 1.8 s, and over which a payment has become final.
fn slow_road() -> (Mesh, usize) {
    let (mut mesh, payer) = road(90);
    let send = mesh.pay(payer, payer - 1, 7);
    mesh.within(60, |mesh| mesh.is_final(payer, &send));
    mesh.wait(5);
    (mesh, payer)
}

fn refuses_to_pay_nobody((mut mesh, payer): (Mesh, usize)) {
    let nobody = order_to_nobody(&mut mesh);
    assert_eq!(mesh.submit(payer, &nobody), Err(Refusal::UnknownPayee), "it has paid nobody");
}

#[test]
fn a_payment_waits_for_a_slow_road_that_has_brought_answers() {
    refuses_to_pay_nobody(slow_road());
}

#[test]
fn a_payment_waits_for_a_slow_road_that_has_brought_only_one_answer() {
    refuses_to_pay_nobody(road(90));
}

/// Orders a payment to nobody for so many seconds, and the wallet must be asking all the time.
#[track_caller]
fn waits_to_pay_nobody(mesh: &mut Mesh, payer: usize, seconds: u64) {
    let nobody = order_to_nobody(mesh);
    mesh.throughout(seconds, |mesh| mesh[payer].pay(&nobody) == Err(Refusal::CheckingPayee));
}

#[test]
fn a_payment_waits_while_any_link_of_its_route_is_down_for_a_moment() {
    for near in GATEWAY..7 {
        let (mut mesh, payer) = road(6);
        mesh.cut(near, near + 1);
        waits_to_pay_nobody(&mut mesh, payer, 4);
        mesh.join(near, near + 1);
        refuses_to_pay_nobody((mesh, payer));
    }
}

#[test]
fn a_payment_waits_for_the_route_of_a_new_link() {
    let (mut mesh, payer) = road(6);
    // Until her first signature, any new link pauses her.
    mesh.pay(payer, payer - 1, 7);
    mesh.cut_off(payer);
    mesh.wait(60);
    let nobody = order_to_nobody(&mut mesh);
    assert_eq!(mesh[payer].look_up_payee(nobody.to), Some(true));
    mesh.join(payer - 1, payer);
    refuses_to_pay_nobody((mesh, payer));
}

/// If it has announced a distance too, the look-up is flooded within that minute.
#[test]
fn one_that_also_drops_the_flooded_look_up_costs_a_minute_once() {
    let (mut mesh, payer) = road(20);
    drop_queries_from(&mut mesh, payer - 1);
    waits_to_pay_nobody(&mut mesh, payer, 59);
    let nobody = order_to_nobody(&mut mesh);
    mesh.within(2, |mesh| mesh[payer].pay(&nobody) == Err(Refusal::UncheckedPayee));
    assert_eq!([STALL, payer + 1].map(|payee| time_to_sign(&mut mesh, payer, payee).as_secs()), [5, 5]);
}

/// The page has looked the payee up, and the order comes much later.
#[test]
fn time_in_which_nobody_could_be_asked_does_not_count_as_silence() {
    let (mut mesh, payer) = road(6);
    mesh.cut_off(payer);
    waits_to_pay_nobody(&mut mesh, payer, 1);
    mesh.wait(100);
    mesh.join(payer - 1, payer);
    refuses_to_pay_nobody((mesh, payer));
}

#[test]
fn a_liar_who_comes_and_goes_cannot_start_the_wait_again() {
    let (mut mesh, payer) = road_with_no_floor(6);
    drop_queries_from(&mut mesh, payer - 1);
    waits_to_pay_nobody(&mut mesh, payer, 40);
    mesh.cut_off(payer);
    mesh.wait(20);
    mesh.join(payer - 1, payer);
    let nobody = order_to_nobody(&mut mesh);
    mesh.within(20, |mesh| mesh[payer].pay(&nobody) == Err(Refusal::UncheckedPayee));
}

/// A link that carries nothing stays up for some seconds, and the route over it stays claimed.
#[test]
fn a_payee_is_checked_through_another_neighbour_while_the_route_is_silent() {
    const PAYER: usize = 2;
    let mut mesh = Mesh::new("LGlll");
    mesh.chain(&[LEDGER, GATEWAY, PAYER, 3, 4, GATEWAY]);
    mesh.wait(10);
    mesh.silence_towards(PAYER, GATEWAY);
    let nobody = order_to_nobody(&mut mesh);
    mesh.within(2, |mesh| mesh[PAYER].pay(&nobody) == Err(Refusal::UnknownPayee));
}

#[test]
fn proof_of_the_payee_s_enrolment_ends_the_wait() {
    let (mut mesh, payer) = road(6);
    drop_queries_from(&mut mesh, payer - 1);
    let order = mesh.order(STALL, 7);
    mesh.throughout(10, |mesh| mesh[payer].pay(&order) == Err(Refusal::CheckingPayee));
    mesh.join(payer, STALL);
    assert_eq!(mesh[payer].look_up_payee(order.to), Some(true));

    // A neighbour who has been paid by the payee holds her enrolment.
    let (mut mesh, payer) = road(6);
    let send = mesh.pay(payer - 2, payer - 1, 7);
    mesh.within(5, |mesh| mesh.is_final(payer - 1, &send));
    drop_queries_from(&mut mesh, payer - 1);
    assert!(time_to_sign(&mut mesh, payer, payer - 2) < Duration::from_secs(2));
    assert!(mesh[payer].is_payee_checked(&mesh.address(payer - 2)));
}

#[test]
fn a_denial_stands_when_the_route_has_gone() {
    let (mut mesh, payer) = road(6);
    let nobody = order_to_nobody(&mut mesh);
    assert_eq!(mesh.submit(payer, &nobody), Err(Refusal::UnknownPayee));
    mesh.cut_off(GATEWAY);
    mesh.wait(60);
    refuses_to_pay_nobody((mesh, payer));
}

#[test]
fn a_village_that_is_cut_off_pays_a_stranger_at_once() {
    let (mut mesh, payer) = road(6);
    mesh.cut_off(GATEWAY);
    mesh.wait(10);
    assert!(time_to_sign(&mut mesh, payer, payer + 1).is_zero());
}

#[test]
fn an_old_disk_accepts_no_provisional_payment_until_a_peer_has_answered() {
    const CHEAT: usize = 3;
    for kinds in ["LGF", "LGl"] {
        let mut mesh = Mesh::new(kinds);
        mesh.join(GATEWAY, STALL);
        let send = mesh.town.send(CHEAT, STALL, 500);
        mesh.publish_to(GATEWAY);
        mesh.within(30, |mesh| mesh.is_claimed(STALL, &send) && advice(mesh, &send) == Some(Advice::Accept));
        mesh.wait(5);
        let old_disk = mesh.backup(STALL);
        // A restart alone costs only the time that a neighbour takes to answer.
        mesh.cut_power(STALL);
        mesh.join(GATEWAY, STALL);
        mesh.within(2, |mesh| advice(mesh, &send) == Some(Advice::Accept));

        mesh.town.fork(CHEAT, &send, true);
        mesh.publish_to(GATEWAY);
        mesh.join(LEDGER, GATEWAY);
        mesh.within(60, |mesh| advice(mesh, &send) == Some(Advice::Refuse));
        mesh.start_from(STALL, old_disk);
        mesh.throughout(5, |mesh| advice(mesh, &send) == Some(Advice::Wait));
    }
}

#[test]
fn a_link_to_the_ledger_does_not_show_that_its_address_is_enrolled() {
    let mut mesh = Mesh::new("LGl");
    mesh.join(LEDGER, STALL);
    mesh.wait(5);
    let order = Order { to: mesh[LEDGER].identity().address(), ..mesh.order(GATEWAY, 7) };
    assert_eq!(mesh.submit(STALL, &order), Err(Refusal::UnknownPayee));
}

const BUSY_PAYER: usize = 3;
const RELAY: usize = 4;

/// A payer makes a burst of saved payments to the stall, which she reaches through the wallets `between`. Returns the last.
fn pay_in_a_burst(payments: usize, between: &[usize]) -> (Mesh, BlockId) {
    let mut mesh = Mesh::new("LGllll");
    mesh.chain(&[&[LEDGER, GATEWAY, RELAY, STALL], between, &[BUSY_PAYER]].concat());
    mesh.delay(STALL, RELAY, Duration::from_millis(500));
    mesh.delay(RELAY, STALL, Duration::from_millis(500));
    mesh.wait(60);
    let mut sends = Vec::new();
    for count in 1..=payments {
        sends.push(mesh.pay(BUSY_PAYER, STALL, 1));
        // The burst must outrun her own deliveries to the gateway.
        if count % 16 == 0 {
            mesh.step();
        }
    }
    let last = sends[payments - 1];
    mesh.within(5, |mesh| mesh.is_saved(BUSY_PAYER, &last) && mesh.is_applied(STALL, &last));
    (mesh, last)
}

fn pay_in_a_burst_and_die(payments: usize, between: &[usize]) -> (Mesh, BlockId) {
    let (mut mesh, last) = pay_in_a_burst(payments, between);
    mesh.cut_off(BUSY_PAYER);
    (mesh, last)
}

/// Her link stays up.
fn pay_in_a_burst_and_hang(payments: usize) -> (Mesh, BlockId) {
    let (mut mesh, last) = pay_in_a_burst(payments, &[]);
    mesh.silence(BUSY_PAYER);
    (mesh, last)
}

/// For how many seconds the last of a burst of saved payments is risky.
fn seconds_risky((mut mesh, last): (Mesh, BlockId)) -> usize {
    let mut risky = 0;
    for _ in 0..150 {
        mesh.wait(1);
        risky += usize::from(advice(&mut mesh, &last) == Some(Advice::Risky));
    }
    assert!(mesh.is_final(STALL, &last));
    risky
}

/// The stall leaves a long run to its owner, and used to take the gateway's lack of it for a failed check.
#[test]
fn a_payment_is_not_risky_for_long_because_its_payer_has_died_after_a_long_run() {
    assert_eq!(seconds_risky(pay_in_a_burst_and_die(20, &[])), 0, "the control");
    for seconds in [pay_in_a_burst_and_die(300, &[]), pay_in_a_burst_and_hang(300)].map(seconds_risky) {
        assert!(seconds <= 30, "an honest payment was risky for {seconds} s");
    }
}

/// A kiosk has passed the payment. A gateway then comes into reach, and answers before it has been given the payer's money.
#[test]
fn a_better_node_gets_its_time_to_take_a_payment_before_the_check_fails() {
    const PAYER: usize = 3;
    const KIOSK: usize = 4;
    let mut mesh = Mesh::new("LGllG");
    mesh.join(LEDGER, GATEWAY);
    mesh.chain(&[STALL, KIOSK, PAYER]);
    mesh.wait(10);
    let source = mesh.pay(KIOSK, PAYER, 500);
    mesh.within(10, |mesh| mesh.is_claimed(PAYER, &source));
    let send = mesh.pay(PAYER, STALL, mesh.balance(PAYER));
    mesh.within(10, |mesh| mesh.is_applied(STALL, &send) && mesh.check(STALL, &send) == Check::Passed);
    mesh.wait(10);

    mesh.cut_off(STALL);
    mesh.delay(STALL, GATEWAY, Duration::from_millis(200));
    mesh.join(STALL, GATEWAY);
    mesh.within(10, |mesh| {
        assert!(matches!(mesh.check(STALL, &send), Check::Passed | Check::Delayed));
        mesh.is_final(STALL, &send)
    });
}

#[test]
fn a_stall_waits_until_she_has_delivered_a_dead_payer_s_long_run_herself() {
    for (payments, between) in [(100, &[][..]), (300, &[]), (300, &[5])] {
        let (mut mesh, last) = pay_in_a_burst_and_die(payments, between);
        mesh.within(60, |mesh| {
            let advice = advice(mesh, &last);
            assert_ne!(advice, Some(Advice::Risky), "{payments} payments through {between:?}");
            advice == Some(Advice::Accept)
        });
        assert!(mesh[GATEWAY].payment(&last).is_some());
    }
}

#[test]
fn a_long_run_that_never_reaches_the_gateway_is_never_accepted_and_is_called_risky_within_60_s() {
    let (mut mesh, last) = pay_in_a_burst_and_hang(300);
    mesh.meddle(|from, to, message| match &message {
        _ if from == BUSY_PAYER => Vec::new(),
        Message::Light(Light::Query { query, .. }) if query.evidence.bytes() > 1000 => Vec::new(),
        Message::Light(Light::Offer(_) | Light::Supply(..)) if to == GATEWAY => Vec::new(),
        _ => vec![message],
    });
    mesh.throughout(10, |mesh| advice(mesh, &last) == Some(Advice::Wait));
    mesh.throughout(50, |mesh| advice(mesh, &last) != Some(Advice::Accept));
    mesh.throughout(60, |mesh| is_unanswered(mesh, &last));
}

/// The payer has died, and the road drops her run from the stall's very first query.
fn burst_that_the_road_drops() -> (Mesh, BlockId) {
    let (mut mesh, last) = pay_in_a_burst_and_die(300, &[]);
    mesh.meddle(|_, to, message| match &message {
        Message::Light(Light::Query { query, .. }) if query.evidence.bytes() > 1000 => Vec::new(),
        Message::Light(Light::Offer(_) | Light::Supply(..)) if to == GATEWAY => Vec::new(),
        _ => vec![message],
    });
    (mesh, last)
}

#[test]
fn a_long_run_that_never_reaches_the_gateway_is_not_accepted_after_its_payer_has_died() {
    let (mut mesh, last) = burst_that_the_road_drops();
    mesh.within(150, |mesh| {
        let seen = (mesh.check(STALL, &last), advice(mesh, &last));
        assert!(matches!(seen, (Check::Pending | Check::Delayed, Some(Advice::Wait))) || is_unanswered(mesh, &last));
        seen.0 == Check::Unanswered
    });
    mesh.throughout(60, |mesh| is_unanswered(mesh, &last));
}

#[test]
fn the_check_of_a_dead_payer_s_last_payment_ends_within_60_s() {
    let (mut mesh, last) = burst_that_the_road_drops();
    mesh.throughout(60, |mesh| advice(mesh, &last) != Some(Advice::Accept));
    assert!(is_unanswered(&mut mesh, &last), "the stall is still told to wait");
}

#[test]
fn a_delayed_check_ends_within_60_s_of_a_restart_and_passes_once_the_gateway_has_the_payment() {
    let (mut mesh, last) = burst_that_the_road_drops();
    mesh.within(60, |mesh| mesh.check(STALL, &last) == Check::Delayed);
    assert!(mesh[STALL].keep_all());
    mesh.cut_power(STALL);
    mesh.join(STALL, GATEWAY);
    mesh.throughout(60, |mesh| advice(mesh, &last) != Some(Advice::Accept));
    mesh.within(1, |mesh| is_unanswered(mesh, &last));
    mesh.stop_meddling();
    mesh.within(300, |mesh| advice(mesh, &last) == Some(Advice::Accept));
}

fn is_unanswered(mesh: &mut Mesh, send: &BlockId) -> bool {
    let is_risky = mesh.check(STALL, send) == Check::Unanswered && advice(mesh, send) == Some(Advice::Risky);
    is_risky && !mesh.is_claimed(STALL, send)
}

/// The stall is their witness, so she delivers them as soon as the payer's link is down.
#[test]
fn the_last_of_a_dead_payer_s_1500_payments_to_one_stall_is_never_risky() {
    assert_eq!(seconds_risky(pay_in_a_burst_and_die(1500, &[])), 0);
}

/// She asks about 64 payments a round trip, and must ask about each three times to see that its payer has stalled.
#[test]
fn the_last_of_1500_payments_from_a_linked_payer_who_delivers_none_is_never_risky() {
    let seconds = seconds_risky(pay_in_a_burst_and_hang(1500));
    assert!(seconds == 0, "an honest payment was risky for {seconds} s");
}

/// The payment comes while the gateway is in reach, and waits for room. Compaction makes room just as the link goes.
#[test]
fn a_payment_that_counts_just_as_the_last_link_goes_waits_for_its_check() {
    const PAYER: usize = 3;
    let mut mesh = Mesh::just_cut_off("LGll");
    mesh.chain(&[GATEWAY, STALL, PAYER]);
    mesh.wait(15);
    mesh.silence_towards(GATEWAY, STALL);
    let send = mesh.pay(PAYER, STALL, 7);
    mesh.configure(STALL, Config { light_proved_bytes: 0, ..Config::DEFAULT });
    mesh.within(1, |mesh| mesh.verdict(STALL, &send) == Some(Verdict::Waiting));

    mesh.configure(STALL, Config { light_slack_bytes: 0, ..Config::DEFAULT });
    mesh.cut_off(STALL);
    mesh.step();
    assert!(mesh.is_applied(STALL, &send));
    mesh.throughout(4, |mesh| mesh.check(STALL, &send) == Check::Pending && advice(mesh, &send) == Some(Advice::Wait));
    mesh.within(2, |mesh| mesh.check(STALL, &send) == Check::Unchecked);
    mesh.within(45, |mesh| advice(mesh, &send) == Some(Advice::Accept));
}

/// A certified node says that it lacks a payment that it could take, and hears no more from the stall. The payer's earlier
/// block is then anchored, and she shows the stall that leaf. Returns the check after that.
fn check_after_a_newer_leaf(is_gateway: bool, cuts_power: bool) -> Check {
    let (mut mesh, send) = stall_with_a_newer_leaf(is_gateway);
    if cuts_power {
        mesh.wait(60);
        mesh.cut_power(STALL);
    }
    assert!(mesh[GATEWAY].payment(&send).is_none());
    mesh.check(STALL, &send)
}

fn stall_with_a_newer_leaf(is_gateway: bool) -> (Mesh, BlockId) {
    const PAYER: usize = 3;
    let mut mesh = Mesh::new("LGlll");
    mesh.chain(&[STALL, PAYER, 4]);
    mesh.wait(15);
    let earlier = mesh.pay(PAYER, 4, 5);
    mesh.within(5, |mesh| mesh.is_saved(PAYER, &earlier));
    let old_disk = mesh.backup(PAYER);
    let send = mesh.pay(PAYER, STALL, 7);
    mesh.within(5, |mesh| mesh.is_applied(STALL, &send));
    mesh.start_from(PAYER, old_disk);

    mesh.meddle(move |from, _, message| match &message {
        Message::Light(Light::Query { query, .. })
            if query.evidence.runs.iter().any(|it| it.account == send.account) =>
        {
            Vec::new()
        }
        Message::Light(Light::Offer(_) | Light::Supply(..)) if from == STALL => Vec::new(),
        _ => vec![message],
    });
    if is_gateway {
        mesh.join(LEDGER, GATEWAY);
        mesh.wait(5);
    }
    mesh.join(STALL, GATEWAY);
    mesh.within(5, |mesh| mesh.check(STALL, &send) != Check::Unchecked);

    let mut leaf = None;
    mesh.meddle(move |from, to, message| match (from, to, &message) {
        (STALL, ..) | (GATEWAY, STALL, _) => Vec::new(),
        (GATEWAY, PAYER, Message::Light(Light::Report(_, report))) if !report.evidence.is_empty() => {
            leaf = Some(report.evidence.clone());
            vec![message]
        }
        (PAYER, STALL, _) => {
            let keep = leaf.take().map(|evidence| Keep { id: earlier, evidence });
            Vec::from_iter(keep.map(|keep| kestrel_wallet::Message::Keep(keep).into()))
        }
        _ => vec![message],
    });
    if !is_gateway {
        mesh.join(LEDGER, GATEWAY);
    }
    mesh.join(PAYER, GATEWAY);
    mesh.within(30, |mesh| mesh.is_final(PAYER, &earlier));
    mesh.within(70, |mesh| mesh.check(STALL, &send) == Check::Delayed);
    mesh.join(PAYER, STALL);
    mesh.within(5, |mesh| mesh[STALL].light_wallet().unwrap().held().covered_since(&earlier).is_some());
    (mesh, send)
}

#[test]
fn a_newer_leaf_of_the_payer_s_does_not_undo_a_gateway_s_word_that_it_lacks_the_payment() {
    for cuts_power in [false, true] {
        assert_eq!(check_after_a_newer_leaf(true, cuts_power), Check::Delayed);
    }
}

#[test]
fn a_newer_leaf_does_not_undo_the_word_of_a_node_that_was_cut_off() {
    assert_eq!(check_after_a_newer_leaf(false, false), Check::Delayed);
}

#[test]
fn a_restart_after_a_newer_leaf_does_not_undo_a_node_s_word() {
    assert!(check_after_a_newer_leaf(false, true) == Check::Delayed, "the node's word was forgotten");
}

/// The stall starts again, rewrites her log, and starts from that.
fn restart_from_compacted_log(mesh: &mut Mesh) {
    assert!(mesh[STALL].keep_all());
    mesh.configure(STALL, Config { light_slack_bytes: 0, ..Config::DEFAULT });
    mesh.cut_power(STALL);
    mesh.wait(1);
    mesh.cut_power(STALL);
}

#[test]
fn a_restart_from_a_compacted_log_does_not_undo_a_node_s_word() {
    let (mut mesh, send) = stall_with_a_newer_leaf(false);
    for _ in 0..2 {
        restart_from_compacted_log(&mut mesh);
        assert_eq!(mesh.check(STALL, &send), Check::Delayed);
    }
}

/// The node has not got as far as the leaf from which the stall holds the payer's chain, so it cannot take the payment.
#[test]
fn a_node_that_had_no_opinion_has_none_after_a_restart() {
    const PAYER: usize = 3;
    let mut mesh = Mesh::new("LGllG");
    mesh.chain(&[LEDGER, 4, PAYER]);
    mesh.wait(15);
    let earlier = mesh.pay(PAYER, 4, 5);
    mesh.wait(60);
    assert!(mesh.is_final(PAYER, &earlier));
    mesh.cut_off(PAYER);
    // Her queries would bring it her settled blocks.
    mesh.meddle(|from, _, message| match &message {
        Message::Light(Light::Query { query, .. }) if from == PAYER && !query.evidence.is_empty() => Vec::new(),
        _ => vec![message],
    });
    mesh.chain(&[PAYER, STALL, GATEWAY]);
    mesh.wait(15);
    let send = mesh.pay(PAYER, STALL, 7);
    mesh.within(5, |mesh| mesh.is_applied(STALL, &send));
    mesh.wait(70);
    assert!(mesh[GATEWAY].payment(&send).is_none());
    assert_eq!(mesh.check(STALL, &send), Check::Unchecked);
    assert!(mesh[STALL].keep_all());
    mesh.cut_power(STALL);
    assert_eq!(mesh.check(STALL, &send), Check::Unchecked);
    restart_from_compacted_log(&mut mesh);
    assert_eq!(mesh.check(STALL, &send), Check::Unchecked);
}

/// One report passes two payments, and a later one warns of one of them. The first is kept for the other payment.
#[test]
fn a_compacted_log_does_not_put_a_node_s_earlier_word_after_its_warning() {
    const CHEAT: usize = 3;
    // The hashes of the queries differ from one round to the next.
    for relinks in 1..=8 {
        let mut mesh = Mesh::new("LGll");
        mesh.meddle(|_, _, message| match message {
            Message::Light(Light::Supply(kestrel_light::Item::Conflict(_), _)) => Vec::new(),
            _ => vec![message],
        });
        let earlier = mesh.town.send(CHEAT, GATEWAY, 5);
        let sends = [mesh.town.send(CHEAT, STALL, 50), mesh.town.send(4, STALL, 50)];
        mesh.publish_to(GATEWAY);
        mesh.join(GATEWAY, STALL);
        mesh.within(60, |mesh| sends.iter().all(|send| mesh.check(STALL, send) == Check::Passed));
        for _ in 0..relinks {
            mesh.cut_off(STALL);
            mesh.wait(130);
            mesh.join(GATEWAY, STALL);
            mesh.wait(10);
        }
        mesh.town.fork(CHEAT, &earlier, false);
        mesh.publish_to(GATEWAY);
        mesh.within(200, |mesh| mesh.check(STALL, &sends[0]) == Check::Failed);
        restart_from_compacted_log(&mut mesh);
        assert_eq!(sends.map(|send| mesh.check(STALL, &send)), [Check::Failed, Check::Passed], "{relinks}");
    }
}

/// The payer's last receive reaches the gateway before its source does, and her send needs other provisional money.
#[test]
fn a_source_that_the_gateway_still_lacks_delays_a_check_and_does_not_fail_it() {
    let (mut mesh, payer, early, late) = (Mesh::new("LGlFFF"), 3, 4, 5);
    mesh.is_settling = false;
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    mesh.chain(&[GATEWAY, early, payer]);
    let income = mesh.pay(early, payer, 500);
    mesh.within(5, |mesh| mesh.is_claimed(payer, &income) && mesh.is_applied(GATEWAY, &income));
    mesh.cut_off(payer);
    mesh.join(late, payer);
    let source = mesh.pay(late, payer, 7);
    mesh.within(5, |mesh| mesh.is_claimed(payer, &source));

    mesh.meddle(move |from, to, message| match message {
        Message::Light(Light::Circuit(..) | Light::Offer(_)) if from == STALL && to == GATEWAY => Vec::new(),
        _ => vec![message],
    });
    mesh.join(payer, STALL);
    let send = mesh.pay(payer, STALL, BALANCE + 100);
    mesh.within(5, |mesh| mesh.is_applied(GATEWAY, &send));
    mesh.throughout(1, |mesh| mesh.check(STALL, &send) == Check::Pending && mesh.verdict(GATEWAY, &source).is_none());
    mesh.join(late, GATEWAY);
    mesh.within(5, |mesh| mesh.check(STALL, &send) != Check::Pending);
    assert_eq!(mesh.check(STALL, &send), Check::Passed);
}
