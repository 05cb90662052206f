//! The attacks of the seventh audit: on routes that list devices further on, on queries that are moved or dropped, on later
//! reports, on patience, and on a relay's room for circuits.
//!
//! In each, honest wallets in a row join the victim to the gateway all the time.

use std::collections::VecDeque;
use std::thread::sleep;
use std::time::{Duration, Instant};

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process, eventually};
use kestrel_adversary::known_bugs::assert_unless_listed;
use kestrel_adversary::wire::Wire;
use kestrel_lattice::Address;
use kestrel_light::circuit::{Cell, CircuitId, Data, Salt, Stream};
use kestrel_light::{Confirmation, Destination, Message as Light, Report, Route};
use kestrel_node::Message;

use super::fifth_audit::{MIDDLE, during, pay_again, sees_finality};
use super::fourth_audit::{NEAR, VILLAGE, cut_off_village, pass_on, query, route_to, take_report};
use super::sixth_audit::{FAR, Tap, every, row};
use super::third_audit::{happens_within, relay, spend_the_grant};
use super::{
    BYSTANDER, CHEAT, GATEWAY, MULE, STALL, after, await_applied_for_good, await_signing, cluster, first_advice,
    has_conflict, invented, light, mainland, page, payment, ready,
};

/// An honest light wallet between `FAR` and the stall.
const FURTHEST: usize = 8;
/// More wallets than an advertisement crosses, so that only a circuit can serve a full node beyond them.
const SEVEN: [usize; 7] = [13, 14, 15, 16, 17, 18, 19];

/// The cheat draws the route of `near`, and relays every query. His path lists two wallets further on by turns. Each takes it
/// for a loop, and neither is listed for the 8 s after which it would doubt that. So nobody beyond them is told of a route.
fn seesaw(cluster: &Cluster, gateway: &Process, near: &Process, listed: [usize; 2]) -> impl FnMut() + Send + use<> {
    let (mut tap, mut is_due) = (Tap::new(cluster, near, gateway), every(4000));
    let mut names = listed.map(|node| *cluster.addresses[node].0.first_chunk().unwrap());
    tap.claim_path(names[0]);
    move || {
        if is_due() {
            names.reverse();
            tap.claim_path(names[0]);
        }
        tap.relay();
    }
}

/// The stall's link is new, so she has no query open from before.
#[test]
fn seesaw_a_route_that_lists_two_wallets_by_turns_does_not_keep_finality_from_all_beyond() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let row = row(&cluster, [NEAR, MIDDLE, FAR, FURTHEST]);
    drop(ready(&cluster, [STALL], &[FURTHEST]));
    let (has_seen, route) = during(seesaw(&cluster, &gateway, &row[0], [FAR, FURTHEST]), || {
        let stall = light(&cluster, STALL, &[FURTHEST]);
        (sees_finality(&cluster, &gateway, &stall), stall.status()["route"].clone())
    });
    assert_unless_listed(has_seen, format!("she has not heard of a final payment, and her route is {route}"));
}

#[test]
fn seesaw_nor_does_it_switch_off_her_checks() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let row = row(&cluster, [NEAR, MIDDLE, FAR, FURTHEST]);
    let [stall] = ready(&cluster, [STALL], &[FURTHEST]);
    let [old_leaf, _] = spend_the_grant(&cluster, &Cheat::new(&cluster, CHEAT), &gateway);
    let seen = during(seesaw(&cluster, &gateway, &row[0], [FAR, FURTHEST]), || pay_again(&cluster, &old_leaf, &stall));
    assert_unless_listed(seen["advice"] != "accept", seen);
}

/// The cheat takes a restored wallet's queries to a certified node that is behind. A link carries one root in ten minutes,
/// so her honest neighbour has none that is newer than that node's.
#[test]
fn seesaw_nor_does_it_make_a_restored_wallet_fork() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    let [ledger, gateway] = &nodes;
    let row = row(&cluster, [NEAR, MIDDLE, FAR, FURTHEST]);
    let village = cut_off_village(&cluster, &nodes);
    let (cheat, old_phone) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, STALL));
    let leaf = cheat.wire(gateway).leaf(cheat.head);
    let (head, run) = old_phone.sign(&old_phone.head, vec![send(cluster.addresses[BYSTANDER], 1, minute()); 2]);
    old_phone.give(gateway, [run]);
    await_applied_for_good(gateway, head);

    let (id, run) = cheat.sign(&cheat.head, vec![send(head.account, 1, minute())]);
    let wallet = during(seesaw(&cluster, gateway, &row[0], [FAR, FURTHEST]), || {
        let wallet = light(&cluster, STALL, &[FURTHEST]);
        let (mut wire, mut link) = (cheat.wire(&wallet), cheat.wire(&village));
        wire.send(route_to(Destination::Certified));
        wire.keep(id, after(&leaf, [run]));
        happens_within(90, || {
            relay(&mut wire, &mut link);
            page(&wallet, &id)["claimed"] == true
        });
        wallet
    });
    let is_branded = happens_within(40, || has_conflict(ledger, &head));
    assert!(!is_branded, "she has signed a sequence number again: {}", page(&wallet, &id));
}

/// Takes a certified node that has been cut off to the end of the seven wallets. Says whether its owner's payment becomes final.
fn settles_beyond_the_row(cluster: &Cluster) -> bool {
    let village = cluster.start(VILLAGE, &[SEVEN[6]]);
    await_signing(&village);
    let paid = village.pay(1, cluster.addresses[BYSTANDER]).1;
    let id = paid["id"].as_str().unwrap();
    happens_within(200, || payment(&village, id)["final"] == true)
}

#[test]
fn seesaw_nor_does_it_keep_finality_from_a_full_node() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    drop(cut_off_village(&cluster, &nodes));
    let row = row(&cluster, SEVEN);
    let is_final =
        during(seesaw(&cluster, &nodes[1], &row[0], [SEVEN[2], SEVEN[3]]), || settles_beyond_the_row(&cluster));
    assert_unless_listed(is_final, "its payment is not final");
}

/// The cheat draws the route of `near`, and withdraws it once. Each wallet holds the true route down in turn, so far from him
/// the gap is longer than the 2 s for which a stall remembers a route.
#[test]
fn ripple_one_withdrawal_does_not_switch_off_a_check_seven_links_away() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let row = row(&cluster, SEVEN);
    let [stall] = ready(&cluster, [STALL], &[SEVEN[6]]);
    let cheat = Cheat::new(&cluster, CHEAT);
    let [old_leaf, _] = spend_the_grant(&cluster, &cheat, &gateway);
    let (id, run) = cheat.sign(&cheat.head, vec![send(cluster.addresses[STALL], GRANT, minute())]);
    let (mut tap, mut wire) = (Tap::new(&cluster, &row[0], &gateway), cheat.wire(&stall));
    tap.wallet.claim_to_be_the_ledger();
    during(|| tap.relay(), || ());
    tap.wallet.send(Light::Route(None));
    sleep(Duration::from_millis(2030));
    wire.keep(id, after(&old_leaf, [run]));
    let seen = first_advice(&stall, &id);
    assert_ne!(seen["advice"], "accept", "{seen}");
}

/// The cheat has eight links to `near`, draws its route on each, and drops the stall's queries and his own. He asks his own
/// through `middle`, with too few hops to be copied. Each of those is moved to another of his links, which uses up a hedge.
fn shuffle(cluster: &Cluster, [gateway, near, middle]: [&Process; 3]) -> impl FnMut() + Send + use<> {
    let cheat = Cheat::new(cluster, CHEAT);
    let (mut wires, mut link) = (Vec::from_iter((0..8).map(|_| cheat.wire(near))), cheat.wire(gateway));
    let behind = cheat.wire(middle);
    wires.iter().for_each(Wire::claim_to_be_the_ledger);
    sleep(Duration::from_secs(1));
    let (stuck, answered) = (query(cluster, CHEAT, Vec::new()), query(cluster, MULE, Vec::new()));
    let (mut is_due, mut label, hers) = (every(500), 0, cluster.addresses[STALL]);
    move || {
        if is_due() {
            label += 1;
            // The others are answered, so that `near` never gives him up.
            for (label, mut query) in [(label, stuck.clone()), (0, answered.clone())] {
                query.question.challenge = rand::random();
                if label % 16 == 1 || label == 0 {
                    behind.send(Light::Query { label, hops_left: 8, query });
                }
            }
        }
        for (index, wire) in (0..).zip(&mut wires) {
            while let Some((label, query)) = wire.take_query() {
                if ![hers, stuck.question.asker].contains(&query.question.asker) {
                    pass_on(&link, (label * 8 + index, query));
                }
            }
        }
        while let Some((label, report)) = take_report(&mut link) {
            wires[label as usize % 8].send(Light::Report(label / 8, report));
        }
    }
}

#[test]
fn shuffle_a_query_that_is_moved_among_one_key_s_links_does_not_keep_finality_from_the_stall() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [near, middle] = row(&cluster, [NEAR, MIDDLE]);
    drop(ready(&cluster, [STALL], &[MIDDLE]));
    let has_seen = during(shuffle(&cluster, [&gateway, &near, &middle]), || {
        sees_finality(&cluster, &gateway, &light(&cluster, STALL, &[MIDDLE]))
    });
    assert!(has_seen, "she has not heard of a final payment");
}

/// The stall's link is new, as it is after any walk or restart.
#[test]
fn shuffle_nor_does_it_end_her_check() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [near, middle] = row(&cluster, [NEAR, MIDDLE]);
    drop(ready(&cluster, [STALL], &[MIDDLE]));
    let [old_leaf, _] = spend_the_grant(&cluster, &Cheat::new(&cluster, CHEAT), &gateway);
    let seen = during(shuffle(&cluster, [&gateway, &near, &middle]), || {
        let [stall] = ready(&cluster, [STALL], &[MIDDLE]);
        pay_again(&cluster, &old_leaf, &stall)
    });
    assert_ne!(seen["advice"], "accept", "{seen}");
}

/// The cheat draws the route of `near`. Whenever a query of the stall's comes, he sends over a megabyte of his own through
/// `middle`. Hers is the oldest, so `near` drops it before it is overdue, and tells nobody. He relays all others.
fn flush(cluster: &Cluster, [gateway, near, middle]: [&Process; 3]) -> impl FnMut() + Send + use<> {
    let cheat = Cheat::new(cluster, CHEAT);
    let (mut wire, mut link, behind) = (cheat.wire(near), cheat.wire(gateway), [0, 1].map(|_| cheat.wire(middle)));
    wire.claim_to_be_the_ledger();
    let mut large = query(cluster, CHEAT, Vec::new());
    large.evidence.runs.push(cheat.sign(&cheat.head, invented(&cheat, 1024)).1);
    let size = Message::from(Light::Query { label: 0, hops_left: 8, query: large.clone() }).encode().len();
    let (count, hers, mut awaited) = ((1 << 20) / size as u32 + 1, cluster.addresses[STALL], 0);
    move || {
        while let Some((label, query)) = wire.take_query() {
            if query.question.asker == hers {
                awaited = count;
                for label in 0..count {
                    large.question.challenge = rand::random();
                    behind[label as usize % 2].send(Light::Query { label, hops_left: u8::MAX, query: large.clone() });
                }
            } else if query.question.asker == cheat.head.account {
                awaited = awaited.saturating_sub(1);
                if awaited == 0 {
                    (0..count).for_each(|label| behind[label as usize % 2].send(Light::Cancel(label)));
                }
            } else {
                pass_on(&link, (label, query));
            }
        }
        while let Some((label, report)) = take_report(&mut link) {
            wire.send(Light::Report(label, report));
        }
    }
}

#[test]
fn flush_a_megabyte_after_each_of_her_queries_does_not_keep_finality_from_the_stall() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [near, middle] = row(&cluster, [NEAR, MIDDLE]);
    drop(ready(&cluster, [STALL], &[MIDDLE]));
    let has_seen = during(flush(&cluster, [&gateway, &near, &middle]), || {
        sees_finality(&cluster, &gateway, &light(&cluster, STALL, &[MIDDLE]))
    });
    assert!(has_seen, "she has not heard of a final payment");
}

/// The cheat draws the route of `near`, asks through `middle`, and lets the gateway answer. He signs seven further reports on
/// each query himself, full of junk. `near` passes them on, and puts `middle` in debt for twenty minutes. Then he leaves.
fn run_up_a_debt(cluster: &Cluster, [gateway, near, middle]: [&Process; 3]) {
    const QUERIES: usize = 64;
    let (cheat, member) = (Cheat::new(cluster, CHEAT), cluster.member(CHEAT));
    let (mut wire, mut link, mut behind) = (cheat.wire(near), cheat.wire(gateway), cheat.wire(middle));
    wire.claim_to_be_the_ledger();
    sleep(Duration::from_secs(1));
    (0..QUERIES as u32).for_each(|label| pass_on(&behind, (label, query(cluster, CHEAT, Vec::new()))));
    let mut firsts = Vec::new();
    eventually("the gateway has answered them", || {
        while let Some(asked) = wire.take_query() {
            pass_on(&link, asked);
        }
        while let Some((label, report)) = take_report(&mut link) {
            firsts.push((label, report.signed.confirmation.clone()));
            wire.send(Light::Report(label, report));
        }
        firsts.len() >= QUERIES
    });
    firsts.retain(|(_, first)| first.head.is_some_and(|head| head.account == cheat.head.account));

    let junk = cheat.bare(vec![cheat.sign(&cheat.head, invented(&cheat, 1024)).1; 3]);
    for (label, first) in firsts {
        for counter in 2..=8 {
            let later = Confirmation { counter, ..first.clone() };
            let report = Report::sign(&member.network, &member.identity.key, None, later, junk.clone());
            wire.send(Light::Report(label, report.into()));
        }
        happens_within(5, || {
            std::iter::from_fn(|| take_report(&mut behind)).any(|(_, report)| report.signed.confirmation.counter == 8)
        });
    }
}

#[test]
fn debt_later_reports_that_a_relay_signs_do_not_keep_finality_from_all_behind_it_once_he_has_left() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [near, middle] = row(&cluster, [NEAR, MIDDLE]);
    drop(ready(&cluster, [STALL], &[MIDDLE]));
    run_up_a_debt(&cluster, [&gateway, &near, &middle]);
    let stall = light(&cluster, STALL, &[MIDDLE]);
    assert!(sees_finality(&cluster, &gateway, &stall), "she has not heard of a final payment");
}

#[test]
fn debt_nor_do_they_end_her_check() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [near, middle] = row(&cluster, [NEAR, MIDDLE]);
    drop(ready(&cluster, [STALL], &[MIDDLE]));
    let [old_leaf, _] = spend_the_grant(&cluster, &Cheat::new(&cluster, CHEAT), &gateway);
    run_up_a_debt(&cluster, [&gateway, &near, &middle]);
    let [stall] = ready(&cluster, [STALL], &[MIDDLE]);
    let seen = pay_again(&cluster, &old_leaf, &stall);
    assert_ne!(seen["advice"], "accept", "{seen}");
}

/// The cheat draws the route of every wallet in the row, and drops the stall's queries. He answers his mule's ever more slowly,
/// so each wallet waits over 20 s before it hedges. She replaces her query before it has crossed them all, and he is never outrun.
fn dawdle(cluster: &Cluster, gateway: &Process, row: &[Process; 7]) -> impl FnMut() + Send + use<> {
    let (cheat, mule) = (Cheat::new(cluster, CHEAT), Cheat::new(cluster, MULE));
    let (mut wires, askers) = (row.each_ref().map(|it| cheat.wire(it)), row.each_ref().map(|it| mule.wire(it)));
    let (mut link, mut asked, hers) = (cheat.wire(gateway), query(cluster, MULE, Vec::new()), cluster.addresses[STALL]);
    wires.iter().for_each(Wire::claim_to_be_the_ledger);
    let (began, mut held, mut is_due, mut label) = (Instant::now(), VecDeque::new(), every(1000), 0);
    move || {
        if is_due() {
            label += 1;
            for asker in &askers {
                asked.question.challenge = rand::random();
                pass_on(asker, (label, asked.clone()));
            }
        }
        let delay = (began.elapsed() * 2 / 5).min(Duration::from_secs(15));
        for (index, wire) in (0..).zip(&mut wires) {
            while let Some((label, query)) = wire.take_query() {
                if query.question.asker != hers {
                    held.push_back((Instant::now() + delay, (label * 7 + index, query)));
                }
            }
        }
        while let Some((_, query)) = held.pop_front_if(|(at, _)| *at <= Instant::now()) {
            pass_on(&link, query);
        }
        while let Some((label, report)) = take_report(&mut link) {
            wires[label as usize % 7].send(Light::Report(label / 7, report));
        }
    }
}

#[test]
fn dawdle_the_patience_of_seven_relays_does_not_add_up_to_more_than_the_stall_s() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let row = row(&cluster, SEVEN);
    drop(ready(&cluster, [STALL], &[SEVEN[6]]));
    let has_seen = during(dawdle(&cluster, &gateway, &row), || {
        sleep(Duration::from_secs(35));
        let stall = light(&cluster, STALL, &[SEVEN[6]]);
        // Her first query gets one minute, and every later one two.
        sleep(Duration::from_secs(60));
        sees_finality(&cluster, &gateway, &stall)
    });
    assert_unless_listed(has_seen, "she has not heard of a final payment");
}

/// A salt that makes a relay prefer one neighbour to another.
fn salt_for(preferred: &Address, other: &Address) -> Salt {
    let draw = |salt: &Salt, key: &Address| blake3::Hasher::new().update(salt).update(&key.0).finalize().as_bytes()[0];
    let is_good = |salt: &Salt| draw(salt, preferred) <= salt[0] && draw(salt, other) > salt[0];
    std::iter::repeat_with(rand::random).find(is_good).unwrap()
}

/// The mule draws nobody's route. He keeps 32 probes to himself through `middle` and `near`, and keeps them all busy. Any
/// other circuit from `middle` closes one of his. He opens that again, and `near` closes the quietest, which is the honest one.
fn elbow(cluster: &Cluster, near: &Process, middle: &Process) -> impl FnMut() + Send + use<> {
    let (mule, gateway) = (Cheat::new(cluster, MULE), cluster.addresses[GATEWAY]);
    let (mut end, mut start) = (mule.wire(near), mule.wire(middle));
    end.send(Light::Route(Some(Route { destination: Destination::Ledger, path: vec![[0; 4]; 16] })));
    sleep(Duration::from_secs(1));
    let (mut open, mut next) = (Vec::new(), 0);
    let take_cell = |message: &Message| match message {
        Message::Light(Light::Circuit(id, cell)) => Some((*id, cell.clone())),
        _ => None,
    };
    let id = |number| CircuitId { number, is_senders: true };
    move || {
        for turn in 0..2000 {
            while let Some((closed, cell)) = start.take(take_cell) {
                open.retain(|number| cell != Cell::Close || *number != closed.number);
            }
            if open.len() < 32 || turn == 0 {
                for number in &open {
                    let data = Data { stream: Stream::Control, is_last: false, bytes: Vec::new() };
                    start.send(Light::Circuit(id(*number), Cell::Data(data)));
                }
                sleep(Duration::from_millis(2));
            }
            while open.len() < 32 {
                next += 1;
                open.push(next);
                start.send(Light::Circuit(id(next), Cell::Probe(u8::MAX, salt_for(&mule.head.account, &gateway))));
            }
            sleep(Duration::from_micros(200));
        }
        while let Some((id, cell)) = end.take(take_cell) {
            if matches!(cell, Cell::Data(_)) && rand::random_ratio(1, 16) {
                end.send(Light::Circuit(
                    CircuitId { is_senders: false, ..id },
                    Cell::Credit(Stream::Control, u32::MAX),
                ));
            }
        }
    }
}

#[test]
fn elbow_one_key_s_busy_circuits_do_not_keep_finality_from_a_full_node() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    drop(cut_off_village(&cluster, &nodes));
    let row = row(&cluster, SEVEN);
    assert_unless_listed(
        during(elbow(&cluster, &row[0], &row[1]), || settles_beyond_the_row(&cluster)),
        "its payment is not final",
    );
}

/// Two keys lie about nothing. Each keeps opening a circuit through `middle` and closing it. `middle` passes on one a second
/// for each, and the next wallet takes one a second from `middle`, so it refuses the honest ones.
fn turnstile(cluster: &Cluster, middle: &Process) -> impl FnMut() + Send + use<> {
    let (mut wires, mut number) = ([CHEAT, MULE].map(|account| Cheat::new(cluster, account).wire(middle)), 0);
    move || {
        number += 1;
        for wire in &mut wires {
            let id = CircuitId { number, is_senders: true };
            wire.send(Light::Circuit(id, Cell::Open(u8::MAX)));
            wire.send(Light::Circuit(id, Cell::Close));
            while wire.take(|_| Some(())).is_some() {}
        }
    }
}

#[test]
fn turnstile_two_keys_that_keep_opening_circuits_do_not_keep_finality_from_a_full_node() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    drop(cut_off_village(&cluster, &nodes));
    let row = row(&cluster, SEVEN);
    assert_unless_listed(
        during(turnstile(&cluster, &row[1]), || settles_beyond_the_row(&cluster)),
        "its payment is not final",
    );
}
