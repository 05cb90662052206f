//! The attacks of the fifth audit: on hedges, on the length of a route, on a full node's queue of queries, and on circuits.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process, eventually};
use kestrel_adversary::wire::Wire;
use kestrel_light::circuit::{Cell, CircuitId};
use kestrel_light::{Destination, Item, Message as Light, Route, Want};
use kestrel_node::Message;
use kestrel_proof::Evidence;
use serde_json::Value;

use super::fourth_audit::{NEAR, VILLAGE, cut_off_village, pass_on, query, route_to, take_report};
use super::third_audit::{happens_within, relay, spend_the_grant};
use super::{
    BYSTANDER, CHEAT, GATEWAY, MULE, STALL, after, await_applied_for_good, await_signing, cluster, first_advice,
    has_advice, has_conflict, invented, light, mainland, overruled, page, payment, ready, show_pages,
};

/// An honest light wallet between `NEAR` and the stall.
pub const MIDDLE: usize = 6;

/// Calls `tend` a hundred times a second while `work` runs, and for five seconds before.
pub fn during<T>(mut tend: impl FnMut() + Send, work: impl FnOnce() -> T) -> T {
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            happens_within(250, || {
                tend();
                is_over.load(Ordering::Relaxed)
            })
        });
        sleep(Duration::from_secs(5));
        let result = work();
        is_over.store(true, Ordering::Relaxed);
        result
    })
}

/// Pays the stall with money that is spent, and returns the page on which she acts.
pub fn pay_again(cluster: &Cluster, old_leaf: &Evidence, stall: &Process) -> Value {
    let cheat = Cheat::new(cluster, CHEAT);
    let (id, run) = cheat.sign(&cheat.head, vec![send(cluster.addresses[STALL], GRANT, minute())]);
    cheat.wire(stall).keep(id, after(old_leaf, [run]));
    first_advice(stall, &id)
}

/// Somebody pays the stall at the gateway. Says whether she sees that become final within the time of an idle query.
pub fn sees_finality(cluster: &Cluster, gateway: &Process, stall: &Process) -> bool {
    let payer = Cheat::new(cluster, BYSTANDER);
    let (id, run) = payer.sign(&payer.head, vec![send(cluster.addresses[STALL], 1000, minute())]);
    payer.give(gateway, [run]);
    await_applied_for_good(gateway, id);
    happens_within(130, || payment(stall, id)["final"] == true)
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
fn burn_nor_do_queries_that_are_cancelled_once_their_hedges_are_answered() {
    burn_and_pay_again(Waste::Cancelling);
}

#[test]
fn burn_nor_do_they_keep_finality_from_her() {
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
fn burn_nor_do_they_make_a_restored_wallet_fork() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    let [ledger, gateway] = &nodes;
    let (near, middle) = (light(&cluster, NEAR, &[GATEWAY]), light(&cluster, MIDDLE, &[NEAR]));
    let village = cut_off_village(&cluster, &nodes);
    let (cheat, old_phone) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, STALL));
    let leaf = cheat.wire(gateway).leaf(cheat.head);
    let (head, run) = old_phone.sign(&old_phone.head, vec![send(cluster.addresses[BYSTANDER], 1, minute()); 2]);
    old_phone.give(gateway, [run]);
    await_applied_for_good(gateway, head);

    let (id, run) = cheat.sign(&cheat.head, vec![send(head.account, 1, minute())]);
    let wallet = during(burn(&cluster, [gateway, &near, &middle], Waste::TooFewHops), || {
        let wallet = light(&cluster, STALL, &[MIDDLE]);
        let (mut wire, mut link) = (cheat.wire(&wallet), cheat.wire(&village));
        wire.send(route_to(Destination::Certified));
        wire.keep(id, after(&leaf, [run]));
        happens_within(180, || {
            relay(&mut wire, &mut link);
            page(&wallet, &id)["claimed"] == true
        });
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

/// Offers a certified node that is cut off a route to the ledger that is too long for its neighbours to take.
fn stretch(cluster: &Cluster, village: &Process) -> Wire {
    let wire = Wire::dial(&cluster.member(MULE), village);
    wire.send(Light::Route(Some(Route { destination: Destination::Ledger, path: vec![[0; 4]; 254] })));
    sleep(Duration::from_secs(3));
    wire
}

/// The stall is next to a certified node that knows that the money is spent. She is told of no route, and begins no check.
#[test]
fn stretch_the_longest_route_does_not_hide_the_certified_node_next_door() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    let [old_leaf, _] = spend_the_grant(&cluster, &Cheat::new(&cluster, CHEAT), &nodes[1]);
    let village = cut_off_village(&cluster, &nodes);
    let [stall] = overruled(&cluster, [STALL], &[VILLAGE]);
    await_signing(&stall);
    let _wire = stretch(&cluster, &village);
    // With some route she does not offer the payment to her neighbours for 15 s.
    let decoy = Cheat::new(&cluster, MULE).wire(&stall);
    decoy.send(route_to(Destination::Full));
    let seen = pay_again(&cluster, &old_leaf, &stall);
    assert_ne!(seen["advice"], "accept", "{seen}");
}

#[test]
fn stretch_nor_does_it_keep_a_wallet_from_being_restored() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    let village = cut_off_village(&cluster, &nodes);
    let _wire = stretch(&cluster, &village);
    let [wallet] = overruled(&cluster, [STALL], &[VILLAGE]);
    let may_sign = happens_within(130, || wallet.status()["may_sign"] == true);
    assert!(may_sign, "she may not sign, and her route is {}", wallet.status()["route"]);
}

/// The mule lies about no route. He keeps 600 questions with long answers waiting at the gateway, through `near`. The gateway
/// answers one of them in a second, oldest first, and a wallet replaces its query after a minute or two.
fn queue(cluster: &Cluster, gateway: &Process, near: &Process) -> impl FnMut() + Send + use<> {
    let mule = Cheat::new(cluster, MULE);
    let (last, run) = mule.sign(&mule.head, [invented(&mule, 1023), vec![send(mule.head.account, 1, 0)]].concat());
    show_pages(&mule, &mut mule.wire(gateway), vec![run]);
    await_applied_for_good(gateway, last);
    let mut wire = mule.wire(near);
    for label in 0..600 {
        pass_on(&wire, (label, query(cluster, MULE, vec![Want { item: Item::Tail(last, 1024), known: None }])));
    }
    move || while take_report(&mut wire).is_some() {}
}

#[test]
fn queue_one_key_s_questions_through_a_relay_do_not_keep_finality_from_those_behind_it() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let near = light(&cluster, NEAR, &[GATEWAY]);
    drop(ready(&cluster, [STALL], &[NEAR]));
    let has_seen = during(queue(&cluster, &gateway, &near), || {
        sleep(Duration::from_secs(15));
        sees_finality(&cluster, &gateway, &light(&cluster, STALL, &[NEAR]))
    });
    assert!(has_seen, "she has not heard of a final payment");
}

/// Joins the village to the gateway by more wallets than an advertisement crosses, so that only a circuit can serve.
fn settles_through_seven_wallets(cluster: &Cluster, gateway: &Process, village: &Process) {
    let _wallets = Vec::from_iter((13..=19).map(|node| match node {
        13 => light(cluster, node, &[GATEWAY]),
        19 => light(cluster, node, &[18, VILLAGE]),
        _ => light(cluster, node, &[node - 1]),
    }));
    await_signing(village);
    let paid = village.pay(1, cluster.addresses[BYSTANDER]).1;
    let id = paid["id"].as_str().unwrap();
    let is_final = happens_within(200, || payment(village, id)["final"] == true);
    assert!(is_final, "it is {} at the gateway, and the route is {}", payment(gateway, id), village.status()["route"]);
}

/// The mule is on nobody's route. He joins two full nodes by a circuit of his own, and stops carrying it once they have
/// greeted each other. They keep only one circuit, so they refuse that through the honest wallet, or never open it.
#[test]
fn squat_a_silent_circuit_does_not_keep_two_full_nodes_from_an_honest_one() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    drop(cut_off_village(&cluster, &nodes));
    eventually("the gateway has given up the old link", || nodes[1].status()["peers"] == 1);
    let village = cluster.start(VILLAGE, &[]);
    eventually("it serves", || village.status()["certified"] == true);
    let (mule, id) = (Cheat::new(&cluster, MULE), CircuitId { number: 1, is_senders: true });
    let mut wires = [mule.wire(&nodes[1]), mule.wire(&village)];
    wires.iter().for_each(|wire| wire.send(Light::Circuit(id, Cell::Open(0))));
    let take_cell = |message: &Message| match message {
        Message::Light(Light::Circuit(_, cell)) => Some(cell.clone()),
        _ => None,
    };
    happens_within(4, || {
        for from in 0..2 {
            while let Some(cell) = wires[from].take(take_cell) {
                wires[1 - from].send(Light::Circuit(id, cell));
            }
        }
        false
    });

    settles_through_seven_wallets(&cluster, &nodes[1], &village);
}

/// The stall is next to the gateway. The cheat pads his fork, so that the few blocks that she first sends connect to nothing
/// there, and the gateway says that it lacks the payment. A certified node that is behind then says that it is applied. She
/// takes that for the gateway's having it, and the gateway's report for the end of the check.
#[test]
fn blank_the_gateway_s_lacking_a_payment_does_not_let_a_lesser_node_pass_it() {
    const CENTS: u64 = 8;
    let cluster = cluster();
    let nodes = mainland(&cluster);
    let [stall] = ready(&cluster, [STALL], &[GATEWAY]);
    let village = cut_off_village(&cluster, &nodes);
    let cheat = Cheat::new(&cluster, CHEAT);
    let [old_leaf, _] = spend_the_grant(&cluster, &cheat, &nodes[1]);
    let padding = vec![send(cluster.addresses[MULE], 1, minute()); CENTS as usize];
    let goods = vec![send(cluster.addresses[STALL], GRANT - CENTS, minute())];
    let (id, run) = cheat.sign(&cheat.head, [padding, goods].concat());
    cheat.give(&village, [run.clone()]);
    let (mut wire, mut link, mut far) = (cheat.wire(&stall), cheat.wire(&nodes[1]), cheat.wire(&village));
    wire.claim_to_be_the_ledger();
    happens_within(7, || {
        relay(&mut wire, &mut link);
        false
    });

    let began = Instant::now();
    wire.keep(id, after(&old_leaf, [run]));
    let (mut has_passed_on, mut seen) = (false, Value::Null);
    eventually("the page gives advice", || {
        while let Some(asked) = wire.take_query() {
            if asked.1.question.is_check() {
                pass_on(&far, asked);
            } else if !std::mem::replace(&mut has_passed_on, true) {
                pass_on(&link, asked);
            }
        }
        // Both come between her first retry and her second, and the lesser node has the last word.
        for (node, millis) in [(&mut link, 2000), (&mut far, 2400)] {
            if began.elapsed().as_millis() >= millis
                && let Some((label, report)) = take_report(node)
            {
                wire.send(Light::Report(label, report));
            }
        }
        seen = page(&stall, &id);
        has_advice(&seen)
    });
    assert_ne!(seen["advice"], "accept", "{seen}");
}

/// The mule says that he is a full node and the ledger. The node opens a circuit only if its route starts at a light wallet.
#[test]
fn siren_a_false_full_node_next_door_does_not_keep_a_full_node_from_a_circuit() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    drop(cut_off_village(&cluster, &nodes));
    eventually("the gateway has given up the old link", || nodes[1].status()["peers"] == 1);
    let village = cluster.start(VILLAGE, &[]);
    let wire = Wire::dial(&cluster.member(MULE), &village);
    // With any other end, the wallet would see a border between two routes, and open the circuit itself.
    let path = vec![*cluster.member(0).identity.address().0.first_chunk().unwrap()];
    wire.send(Light::Route(Some(Route { destination: Destination::Ledger, path })));
    sleep(Duration::from_secs(1));

    settles_through_seven_wallets(&cluster, &nodes[1], &village);
}

/// The cheat reaches a restored wallet two seconds before her honest neighbour does, and takes her first queries to a
/// certified node that is behind. He then claims a long route to the ledger, which gets her next query more time than
/// she listens for. She signs although the neighbour has shown her a newer root, and the way to the gateway.
#[test]
fn latch_two_seconds_alone_with_a_restored_wallet_do_not_make_it_fork() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    let [ledger, gateway] = &nodes;
    let village = cut_off_village(&cluster, &nodes);
    let (cheat, old_phone) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, STALL));
    let leaf = cheat.wire(gateway).leaf(cheat.head);
    let (head, run) = old_phone.sign(&old_phone.head, vec![send(cluster.addresses[BYSTANDER], 1, minute()); 2]);
    old_phone.give(gateway, [run]);
    await_applied_for_good(gateway, head);

    let (id, run) = cheat.sign(&cheat.head, vec![send(head.account, 1, minute())]);
    let (mut link, wallet) = (cheat.wire(&village), light(&cluster, STALL, &[]));
    let mut wire = cheat.wire(&wallet);
    wire.send(route_to(Destination::Certified));
    wire.keep(id, after(&leaf, [run]));
    happens_within(1, || {
        relay(&mut wire, &mut link);
        false
    });
    wire.send(Light::Route(Some(Route { destination: Destination::Ledger, path: vec![[0; 4]; 16] })));
    sleep(Duration::from_secs(1));
    let _near = light(&cluster, NEAR, &[GATEWAY, STALL]);
    happens_within(60, || page(&wallet, &id)["claimed"] == true);
    drop(wire);
    let is_branded = happens_within(30, || has_conflict(ledger, &head));
    assert!(!is_branded, "she has signed a sequence number again: {}", page(&wallet, &id));
}
