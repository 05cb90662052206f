//! A relay asks a second neighbour when the first is silent. An attacker must not use up, delay or divert that hedge.

use std::collections::VecDeque;
use std::thread::sleep;
use std::time::{Duration, Instant};

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process, eventually};
use kestrel_adversary::known_bugs::assert_unless_listed;
use kestrel_adversary::wire::Wire;
use kestrel_light::Message as Light;
use serde_json::Value;

use super::nodes::{
    CHEAT, GATEWAY, MULE, STALL, after, await_signing, cluster, has_advice, has_conflict, light, mainland, page,
    payment, ready,
};
use super::rig::{
    FAR, MIDDLE, NEAR, SEVEN, Tap, cut_off_village, during, every, happens_within, pass_on, pay_again, pay_and_relay,
    query, relay, row, sees_finality, settle_on_old_phone, spend_the_grant, take_report,
};

/// The liar draws the route of the stall's only neighbour, and drops her queries alone. The mule's queries keep that
/// neighbour from blaming him, so she blames the neighbour first and takes herself for cut off.
#[test]
fn sieve_dropping_one_stall_s_queries_two_links_away_does_not_end_her_check() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [near] = ready(&cluster, [NEAR], &[GATEWAY]);
    let [stall] = ready(&cluster, [STALL], &[NEAR]);
    let cheat = Cheat::new(&cluster, CHEAT);
    let [old_leaf, _] = spend_the_grant(&cluster, &cheat, &gateway);
    let (id, run) = cheat.sign(&cheat.head, vec![send(cluster.addresses[STALL], GRANT, minute())]);
    let (mut wire, mut link, mule) = (cheat.wire(&near), cheat.wire(&gateway), Cheat::new(&cluster, MULE).wire(&near));
    wire.claim_to_be_the_ledger();
    happens_within(7, || {
        relay(&mut wire, &mut link);
        false
    });

    cheat.wire(&stall).keep(id, after(&old_leaf, [run]));
    let mut seen = Value::Null;
    eventually("the page gives advice", || {
        pass_on(&mule, (0, query(&cluster, MULE, Vec::new())));
        while let Some(asked) = wire.take_query() {
            if asked.1.question.asker != cluster.addresses[STALL] {
                pass_on(&link, asked);
            }
        }
        while let Some((label, report)) = take_report(&mut link) {
            wire.send(Light::Report(label, report));
        }
        seen = page(&stall, &id);
        has_advice(&seen)
    });
    assert_ne!(seen["advice"], "accept", "{seen}");
}

/// How the mule keeps a hedge of his own query from telling against his route.
#[derive(Clone, Copy, PartialEq)]
enum Waste {
    /// The query has too few hops left for the true route, so the hedge is counted and never sent.
    TooFewHops,
    /// He cancels the query as soon as the hedge is answered.
    Cancelling,
}

/// The mule draws the route of `near`, and drops the stall's queries and his own. He asks his own through `middle`, so they
/// share one pause between hedges with hers, and are older.
fn burn(cluster: &Cluster, [gateway, near, middle]: [&Process; 3], waste: Waste) -> impl FnMut() + Send + use<> {
    let mule = Cheat::new(cluster, MULE);
    let (mut wire, mut link, mut behind) = (mule.wire(near), mule.wire(gateway), mule.wire(middle));
    wire.claim_to_be_the_ledger();
    sleep(Duration::from_secs(1));
    pass_on(&behind, (0, query(cluster, MULE, Vec::new())));
    happens_within(2, || {
        relay(&mut wire, &mut link);
        false
    });
    while take_report(&mut behind).is_some() {}
    let (queries, hops_left) = if waste == Waste::TooFewHops { (1, 2) } else { (16, u8::MAX) };
    for label in 1..=queries {
        behind.send(Light::Query { label, hops_left, query: query(cluster, MULE, Vec::new()) });
    }
    let dropped = [STALL, MULE].map(|account| cluster.addresses[account]);
    move || {
        while let Some(asked) = wire.take_query() {
            if !dropped.contains(&asked.1.question.asker) {
                pass_on(&link, asked);
            }
        }
        while let Some((label, report)) = take_report(&mut link) {
            wire.send(Light::Report(label, report));
        }
        while let Some((label, _)) = take_report(&mut behind) {
            behind.send(Light::Cancel(label));
        }
    }
}

/// The stall's link is new, as it is after any walk or restart.
fn burn_and_pay_again(waste: Waste) {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let (near, middle) = (light(&cluster, NEAR, &[GATEWAY]), light(&cluster, MIDDLE, &[NEAR]));
    drop(ready(&cluster, [STALL], &[MIDDLE]));
    let [old_leaf, _] = spend_the_grant(&cluster, &Cheat::new(&cluster, CHEAT), &gateway);
    let seen = during(burn(&cluster, [&gateway, &near, &middle], waste), || {
        let [stall] = ready(&cluster, [STALL], &[MIDDLE]);
        pay_again(&cluster, &old_leaf, &stall)
    });
    assert_ne!(seen["advice"], "accept", "{seen}");
}

#[test]
fn burn_a_query_with_too_few_hops_does_not_use_up_the_hedges_of_a_stall_s_check() {
    burn_and_pay_again(Waste::TooFewHops);
}

#[test]
fn burn_cancelled_queries_do_not_use_up_the_hedges_of_a_check() {
    burn_and_pay_again(Waste::Cancelling);
}

#[test]
fn burn_wasted_hedges_do_not_keep_finality_from_a_stall() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let (near, middle) = (light(&cluster, NEAR, &[GATEWAY]), light(&cluster, MIDDLE, &[NEAR]));
    drop(ready(&cluster, [STALL], &[MIDDLE]));
    let has_seen = during(burn(&cluster, [&gateway, &near, &middle], Waste::TooFewHops), || {
        sees_finality(&cluster, &gateway, &light(&cluster, STALL, &[MIDDLE]))
    });
    assert!(has_seen, "she has not heard of a final payment");
}

/// The cheat takes a restored wallet's queries to a certified node that is behind. After a minute she makes do with that,
/// though her neighbour has shown her a newer root and still claims the ledger.
#[test]
fn burn_wasted_hedges_do_not_make_a_restored_wallet_fork() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    let [ledger, gateway] = &nodes;
    let (near, middle) = (light(&cluster, NEAR, &[GATEWAY]), light(&cluster, MIDDLE, &[NEAR]));
    let village = cut_off_village(&cluster, &nodes);
    let cheat = Cheat::new(&cluster, CHEAT);
    let leaf = cheat.wire(gateway).leaf(cheat.head);
    let head = settle_on_old_phone(&cluster, gateway);

    let (id, run) = cheat.sign(&cheat.head, vec![send(head.account, 1, minute())]);
    let wallet = during(burn(&cluster, [gateway, &near, &middle], Waste::TooFewHops), || {
        let wallet = light(&cluster, STALL, &[MIDDLE]);
        pay_and_relay(180, &cheat, (id, after(&leaf, [run])), &wallet, &village);
        wallet
    });
    let is_branded = happens_within(40, || has_conflict(ledger, &head));
    assert!(!is_branded, "she has signed a sequence number again: {}", page(&wallet, &id));
}

/// The mule draws the stall's route, and her neighbour's through hers. He gives that neighbour each of her queries, which so
/// comes back to her. She never hedges through a neighbour that has asked her the same.
#[test]
fn echo_her_own_query_that_comes_back_does_not_keep_her_from_hedging() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let (_near, middle) = (light(&cluster, NEAR, &[GATEWAY]), light(&cluster, MIDDLE, &[NEAR]));
    drop(ready(&cluster, [STALL], &[MIDDLE]));
    let (stall, mule) = (light(&cluster, STALL, &[MIDDLE]), Cheat::new(&cluster, MULE));
    let (mut wire, mut link, behind) = (mule.wire(&stall), mule.wire(&gateway), mule.wire(&middle));
    let hers = cluster.addresses[STALL];
    wire.claim_to_be_the_ledger();
    let tend = move || {
        while let Some((label, query)) = wire.take_query() {
            if query.question.asker == hers {
                behind.send(Light::Query { label, hops_left: 2, query });
            } else {
                pass_on(&link, (label, query));
            }
        }
        while let Some((label, report)) = take_report(&mut link) {
            wire.send(Light::Report(label, report));
        }
    };
    let (is_final, route) = during(tend, || {
        await_signing(&stall);
        let paid = stall.pay(1, cluster.addresses[MIDDLE]).1;
        let id = paid["id"].as_str().unwrap();
        // Her own blocks also travel by offers, so the test is whether she hears of a stranger's.
        happens_within(3, || payment(&stall, id)["final"] == true);
        (sees_finality(&cluster, &gateway, &stall), stall.status()["route"].clone())
    });
    assert!(is_final, "she has not heard of a final payment, and her route is {route}");
}

/// The cheat draws the routes of three wallets in a row, and drops the stall's queries alone. Two hedges use up a query's
/// hops, so the third wallet cannot hedge. No answer comes that could outrun him, and he is never demoted.
fn thrice(cluster: &Cluster, gateway: &Process, row: &[Process; 3]) -> impl FnMut() + Send + use<> {
    let (mut taps, hers) = (row.each_ref().map(|wallet| Tap::new(cluster, wallet, gateway)), cluster.addresses[STALL]);
    taps.iter().for_each(|tap| tap.wallet.claim_to_be_the_ledger());
    move || taps.iter_mut().for_each(|tap| tap.relay_all_but(hers))
}

#[test]
fn thrice_one_key_beside_three_relays_does_not_keep_finality_from_the_stall() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let row = row(&cluster, [NEAR, MIDDLE, FAR]);
    drop(ready(&cluster, [STALL], &[FAR]));
    let has_seen =
        during(thrice(&cluster, &gateway, &row), || sees_finality(&cluster, &gateway, &light(&cluster, STALL, &[FAR])));
    assert!(has_seen, "she has not heard of a final payment");
}

/// The stall's link is new, as it is after any walk or restart.
#[test]
fn thrice_one_key_beside_three_relays_does_not_end_a_check() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let row = row(&cluster, [NEAR, MIDDLE, FAR]);
    drop(ready(&cluster, [STALL], &[FAR]));
    let [old_leaf, _] = spend_the_grant(&cluster, &Cheat::new(&cluster, CHEAT), &gateway);
    let seen = during(thrice(&cluster, &gateway, &row), || {
        let [stall] = ready(&cluster, [STALL], &[FAR]);
        pay_again(&cluster, &old_leaf, &stall)
    });
    assert_ne!(seen["advice"], "accept", "{seen}");
}

/// The cheat draws the route of `near`, and answers one query of his mule's, which has too few hops to be hedged, after
/// 20 s. So `near` then waits over 20 s before it hedges. A stall on a new link gives a route only 5 s.
#[test]
fn lull_one_slow_answer_does_not_make_a_relay_more_patient_than_a_check() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [near] = ready(&cluster, [NEAR], &[GATEWAY]);
    drop(ready(&cluster, [STALL], &[NEAR]));
    let [old_leaf, _] = spend_the_grant(&cluster, &Cheat::new(&cluster, CHEAT), &gateway);
    let (mut tap, mule) = (Tap::new(&cluster, &near, &gateway), Cheat::new(&cluster, MULE).wire(&near));
    tap.wallet.claim_to_be_the_ledger();
    sleep(Duration::from_secs(1));
    mule.send(Light::Query { label: 0, hops_left: 8, query: query(&cluster, MULE, Vec::new()) });
    sleep(Duration::from_secs(20));

    let hers = cluster.addresses[STALL];
    let seen = during(
        || tap.relay_all_but(hers),
        || {
            let [stall] = ready(&cluster, [STALL], &[NEAR]);
            pay_again(&cluster, &old_leaf, &stall)
        },
    );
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
fn shuffle_a_query_that_is_moved_among_one_key_s_links_does_not_end_a_check() {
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
