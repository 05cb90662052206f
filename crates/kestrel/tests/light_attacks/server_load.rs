//! One key's queries must not keep a full node or the ledger from serving others.

use std::thread::sleep;
use std::time::{Duration, Instant};

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process, agree, eventually};
use kestrel_adversary::wire::Wire;
use kestrel_light::{Item, Message as Light, Query, Question, Want};
use kestrel_node::Message;
use kestrel_proof::Evidence;

use super::nodes::{
    BYSTANDER, CHEAT, GATEWAY, MULE, STALL, after, await_applied_for_good, await_signing, cluster, first_advice,
    invented, light, mainland, payment, ready, show_pages,
};
use super::rig::{NEAR, VILLAGE, during, happens_within, pass_on, query, sees_finality, spend_the_grant, take_report};

/// The queries are in another key's name. The gateway keeps each for five minutes, and works all out again at each change.
#[test]
fn subscribe_one_key_s_open_queries_take_little_of_a_gateway_s_memory_and_time() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [wallet] = ready(&cluster, [STALL], &[GATEWAY]);
    let (cheat, member) = (Cheat::new(&cluster, CHEAT), cluster.member(CHEAT));
    let time_to_finality = |key: u32| {
        let began = Instant::now();
        await_applied_for_good(&wallet, wallet.pay(key, cluster.addresses[GATEWAY]).1["id"].as_str().unwrap());
        began.elapsed()
    };
    let (usual, before) = (time_to_finality(1), gateway.heap());
    let question = Question::watching([0; 16], cluster.addresses[BYSTANDER], vec![cheat.grant(); 64]);
    let query = Box::new(Query::sign(&member.network, &member.identity.key, question, Evidence::default()));
    let mut wires = Vec::from_iter((0..11).map(|_| cheat.wire(&gateway)));
    for labels in Vec::from_iter(0..2048).chunks(512) {
        for wire in &mut wires {
            labels.iter().for_each(|&label| wire.send(Light::Query { label, hops_left: 0, query: query.clone() }));
            wire.wait_for(|it| matches!(it, Message::Light(Light::Report(n, _)) if *n == labels[511]).then_some(()));
            while wire.take(|_| Some(())).is_some() {}
        }
    }
    let (grown, now) = (gateway.heap().saturating_sub(before), time_to_finality(2));
    assert!(grown < 64 << 20, "its heap has grown by {grown} bytes, and finality takes {now:?} instead of {usual:?}");
}

/// Gives a node a long dead branch. Returns the link, and a query for which a node walks that branch many times.
fn dear_query(cluster: &Cluster, mule: &Cheat, node: &Process) -> (Wire, Box<Query>) {
    let (last, dead) = mule.sign_pages(&mule.open(), vec![send(mule.head.account, 1, 0); 100_000]);
    let mut wire = mule.wire(node);
    show_pages(mule, &mut wire, dead);
    eventually("the node has them", || payment(node, last)["verdict"] == "lost");
    (wire, query(cluster, MULE, vec![Want { item: Item::Chain(last), known: Some(last) }; 16]))
}

/// The mule asks about his own long dead branch. Each answer takes long to find, and is too small to cost him anything.
#[test]
fn treadmill_one_key_s_dear_questions_do_not_silence_a_gateway() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [stall] = ready(&cluster, [STALL], &[GATEWAY]);
    let (cheat, mule) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, MULE));
    let [old_leaf, _] = spend_the_grant(&cluster, &cheat, &gateway);
    let (id, run) = cheat.sign(&cheat.head, vec![send(cluster.addresses[STALL], GRANT, minute())]);
    let (wire, dear) = dear_query(&cluster, &mule, &gateway);

    (0..2000).for_each(|label| pass_on(&wire, (label, dear.clone())));
    sleep(Duration::from_secs(1));
    cheat.wire(&stall).keep(id, after(&old_leaf, [run]));
    let seen = first_advice(&stall, &id);
    let paid = stall.pay(1, cluster.addresses[GATEWAY]).1;
    let is_final = happens_within(60, || payment(&stall, paid["id"].as_str().unwrap())["final"] == true);
    assert!(seen["advice"] != "accept" && is_final, "her own payment is final: {is_final}, and her page says {seen}");
}

/// A send that waits makes a quiet gateway pass queries on, so the mule's reach the ledger. Another gateway then pays.
#[test]
fn treadmill_one_key_s_dear_questions_do_not_stop_the_ledger() {
    let cluster = cluster();
    let [ledger, gateway] = mainland(&cluster);
    let other = cluster.start(VILLAGE, &[0]);
    let (cheat, mule) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, MULE));
    let (wire, dear) = dear_query(&cluster, &mule, &gateway);
    await_signing(&other);
    let waiting = [invented(&cheat, 1), vec![send(mule.head.account, 2 * GRANT, minute())]].concat();
    let (id, run) = cheat.sign(&cheat.head, waiting);
    cheat.wire(&gateway).keep(id, Evidence::of_run(run));
    agree(&[&ledger, &gateway, &other]);
    sleep(Duration::from_secs(25));

    (0..500).for_each(|label| pass_on(&wire, (label, dear.clone())));
    sleep(Duration::from_secs(1));
    let (began, paid) = (Instant::now(), other.pay(1, cluster.addresses[BYSTANDER]).1);
    await_applied_for_good(&other, paid["id"].as_str().unwrap());
    assert!(began.elapsed().as_secs() < 10, "finality took {:?}", began.elapsed());
}

/// These queries want nothing. But for each, at every change, the gateway reads all the asker's unanchored blocks.
#[test]
fn treadmill_open_queries_about_a_long_waiting_chain_do_not_silence_a_gateway() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [wallet] = ready(&cluster, [STALL], &[GATEWAY]);
    let (cheat, mule) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, MULE));
    cheat.give(&gateway, [cheat.sign(&cheat.open(), vec![send(mule.head.account, 1, 0)]).1]);
    let waiting = [invented(&mule, 1), vec![send(cheat.head.account, 2 * GRANT, 0); 120_000]].concat();
    let (last, runs) = mule.sign_pages(&mule.head, waiting);
    let mut wire = mule.wire(&gateway);
    show_pages(&mule, &mut wire, runs);
    eventually("the gateway has them", || payment(&gateway, last)["verdict"] == "waiting");
    let time_to_finality = |key: u32| {
        let began = Instant::now();
        await_applied_for_good(&wallet, wallet.pay(key, cluster.addresses[GATEWAY]).1["id"].as_str().unwrap());
        began.elapsed()
    };
    let (usual, idle) = (time_to_finality(0), query(&cluster, MULE, Vec::new()));

    (0..16_000).for_each(|label| pass_on(&wire, (label, idle.clone())));
    sleep(Duration::from_secs(1));
    let slowest = (1..=3).map(time_to_finality).max().unwrap();
    assert!(slowest.as_secs() < 10, "finality took {slowest:?} instead of {usual:?}");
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
