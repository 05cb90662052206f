//! The attacks of the third audit: on short names, on budgets that others can spend, and on answers that no budget covers.

use std::thread::sleep;
use std::time::{Duration, Instant};

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process, eventually};
use kestrel_adversary::wire::Wire;
use kestrel_lattice::BlockId;
use kestrel_light::circuit::{Cell, CircuitId, Data, Stream};
use kestrel_light::{Destination, Item, Message as Light, Query, Question, Request, Route, Want, WatchRequest};
use kestrel_node::Message;
use kestrel_proof::{Base, Evidence};
use kestrel_wallet::Message as Owner;

use super::{
    BYSTANDER, CHEAT, GATEWAY, MULE, STALL, after, await_applied_for_good, await_signing, blocks, cluster,
    first_advice, invented, light, mainland, payment, ready, show_pages,
};

const CUSTOMER: usize = 3;

/// Whether something happens within so many seconds.
pub fn happens_within(seconds: u64, mut holds: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !holds() {
        if began.elapsed().as_secs() >= seconds {
            return false;
        }
        sleep(Duration::from_millis(10));
    }
    true
}

/// Passes a wallet's queries to a node, and the reports back.
pub fn relay(wallet: &mut Wire, node: &mut Wire) {
    while let Some((label, query)) = wallet.take_query() {
        node.send(Light::Query { label, hops_left: u8::MAX, query });
    }
    while let Some(report) = node.take(|it| matches!(it, Message::Light(Light::Report(..))).then(|| it.clone())) {
        wallet.send(report);
    }
}

fn route(path: Vec<[u8; 4]>) -> Light {
    Light::Route(Some(Route { destination: Destination::Ledger, path }))
}

/// The cheat spends his whole grant, and that becomes final. Returns his leaves from before and after.
pub fn spend_the_grant(cluster: &Cluster, cheat: &Cheat, gateway: &Process) -> [Evidence; 2] {
    let old_leaf = cheat.wire(gateway).leaf(cheat.head);
    let (spent, run) = cheat.sign(&cheat.head, vec![send(cluster.addresses[BYSTANDER], GRANT, minute())]);
    cheat.give(gateway, [run]);
    await_applied_for_good(gateway, spent);
    [old_leaf, cheat.wire(gateway).leaf(spent)]
}

fn join(mut one: Evidence, other: Evidence) -> Evidence {
    one.append(other);
    one.roots.sort_by_key(|root| root.number);
    one.roots.dedup();
    one
}

/// Nobody lies about a route, and every query is answered at once. A mule's unfunded sends cost nothing, and keep the
/// payment out of the queries on the route. The cheat's own cents keep it out of the one through every neighbour.
#[test]
fn crowd_unfunded_sends_do_not_keep_a_stall_from_checking_with_the_gateway_next_door() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [stall] = ready(&cluster, [STALL], &[GATEWAY]);
    let mut pair = [CHEAT, MULE].map(|account| Cheat::new(&cluster, account));
    pair.sort_by_key(|it| it.head.account);
    let ([mule, cheat], hers) = (pair, cluster.addresses[STALL]);
    let [old_leaf, _] = spend_the_grant(&cluster, &cheat, &gateway);
    let mule_leaf = mule.wire(&gateway).leaf(mule.head);

    let unfunded = [vec![send(cheat.head.account, GRANT, minute())], vec![send(hers, 1, minute()); 12_000]].concat();
    let (_, pages) = mule.sign_pages(&mule.head, unfunded);
    let cents = vec![send(hers, 1, minute()); 64];
    let (id, run) = cheat.sign(&cheat.head, [cents, vec![send(hers, GRANT - 64, minute())]].concat());
    let mut wire = mule.wire(&stall);
    pages.chunks(4).for_each(|runs| wire.show(after(&mule_leaf, runs.to_vec())));
    cheat.wire(&stall).show(after(&old_leaf, [run]));
    let seen = first_advice(&stall, &id);
    assert_ne!(seen["advice"], "accept", "{seen}\n{}", stall.status()["route"]);
}

/// Sends on dead branches are final at once, and push the rest out of her history. She then trusts only leaves as new as
/// the one that the cheat has brought, which nobody in her village has.
#[test]
fn amnesia_dead_sends_do_not_stop_a_cut_off_stall_from_trading() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    ready(&cluster, [STALL, CUSTOMER], &[GATEWAY]);
    let (cheat, hers) = (Cheat::new(&cluster, CHEAT), cluster.addresses[STALL]);
    let [old_leaf, new_leaf] = spend_the_grant(&cluster, &cheat, &gateway);
    let leaves = join(old_leaf, new_leaf);
    let stall = light(&cluster, STALL, &[]);
    let [customer] = ready(&cluster, [CUSTOMER], &[STALL]);
    await_signing(&stall);
    let buy = |key: u32| {
        let id: BlockId = customer.pay(key, hers).1["id"].as_str().unwrap().parse().unwrap();
        first_advice(&stall, &id)
    };
    assert_eq!(buy(1)["advice"], "accept");

    let mut wire = cheat.wire(&stall);
    for branch in 0..3 {
        wire.show(after(&leaves, cheat.sign_pages(&cheat.head, vec![send(hers, 1, branch); 3000]).1));
    }
    drop(wire);
    let seen = buy(2);
    assert_eq!(seen["advice"], "accept", "{seen}");
}

/// The liar is three links from the victim, and relays every query that he gets. His route names her, so she is told of none.
#[test]
fn poison_a_route_that_names_a_wallet_does_not_cut_it_off() {
    const NEAR: usize = 4;
    const FAR: usize = 5;
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [near] = ready(&cluster, [NEAR], &[GATEWAY]);
    let [_far] = ready(&cluster, [FAR], &[NEAR]);
    let [stall] = ready(&cluster, [STALL], &[FAR]);
    let cheat = Cheat::new(&cluster, CHEAT);
    let [old_leaf, _] = spend_the_grant(&cluster, &cheat, &gateway);
    let (mut wire, mut link) = (cheat.wire(&near), cheat.wire(&gateway));
    wire.send(route(vec![*cluster.addresses[STALL].0.first_chunk().unwrap()]));
    happens_within(30, || {
        relay(&mut wire, &mut link);
        false
    });
    let her_route = stall.status()["route"].clone();

    let (id, run) = cheat.sign(&cheat.head, vec![send(cluster.addresses[STALL], GRANT, minute())]);
    cheat.wire(&stall).show(after(&old_leaf, [run]));
    let seen = first_advice(&stall, &id);
    assert!(her_route["to"] == "ledger" && seen["advice"] != "accept", "her route is {her_route}, and her page {seen}");
}

/// A gateway charges a query's evidence to its signer, however often it is brought, and by whom.
#[test]
fn echo_a_replayed_query_does_not_keep_its_signer_s_payments_from_the_gateway() {
    let cluster = cluster();
    let [ledger, gateway] = mainland(&cluster);
    let [wallet] = ready(&cluster, [STALL], &[GATEWAY]);
    let cheat = Cheat::new(&cluster, CHEAT);
    let (leaf, mut wire) = (cheat.wire(&gateway).leaf(cheat.head), cheat.wire(&wallet));
    wire.claim_to_be_the_ledger();
    eventually("her route leads to him", || wallet.status()["route"]["links"] == 1);
    let bodies = [invented(&cheat, 1000), vec![send(cluster.addresses[STALL], 1, minute())]].concat();
    wire.show(after(&leaf, [cheat.sign(&cheat.head, bodies).1]));
    // She sends the whole chain once the gateway has said that it lacks it.
    let (mut query, mut link) = (None, cheat.wire(&gateway));
    eventually("she delivers his chain", || {
        query = wire.take(|it| match it {
            Message::Light(Light::Query { query, .. }) if query.evidence.bytes() > 30_000 => Some(query.clone()),
            _ => None,
        });
        relay(&mut wire, &mut link);
        query.is_some()
    });
    drop(wire);

    let query = query.unwrap();
    let mut replay = || {
        link.send(Light::Query { label: 0, hops_left: u8::MAX, query: query.clone() });
        while link.take(|_| Some(())).is_some() {}
    };
    happens_within(10, || {
        replay();
        false
    });
    let paid = wallet.pay(1, cluster.addresses[BYSTANDER]).1;
    let id = paid["id"].as_str().unwrap();
    let is_final = happens_within(60, || {
        replay();
        payment(&ledger, id)["final"] == true
    });
    assert!(is_final, "a minute later, next to the gateway, her payment is {}", payment(&wallet, id));
}

/// One key links to a wallet several times, and keeps announcing routes to new ends. The wallet opens a circuit for each.
fn announce_new_ends(destination: Destination) {
    const CELL: usize = 4000;
    let route = |path| Light::Route(Some(Route { destination, path }));
    let cluster = cluster();
    let (wallet, cheat) = (light(&cluster, STALL, &[]), Cheat::new(&cluster, CHEAT));
    let mut wires = Vec::from_iter((0..11).map(|_| cheat.wire(&wallet)));
    wires[0].send(route(vec![[0; 4]]));
    let (before, mut ends, mut open, mut announced_at) = (wallet.heap(), 0u32, 0, Instant::now());
    happens_within(30, || {
        if announced_at.elapsed() > Duration::from_millis(300) {
            announced_at = Instant::now();
            for wire in &wires[1..] {
                ends += 1;
                wire.send(route(vec![ends.to_be_bytes(), [1; 4]]));
            }
        }
        for wire in &mut wires {
            while let Some(message) = wire.take(|it| Some(it.clone())) {
                let Message::Light(Light::Circuit(CircuitId { number, .. }, cell)) = message else { continue };
                open += i32::from(matches!(cell, Cell::Open(_) | Cell::Join(_))) - i32::from(cell == Cell::Close);
                let cells = match cell {
                    Cell::Open(_) | Cell::Join(_) => 8,
                    Cell::Credit(_, bytes) => bytes as usize / (CELL + 64),
                    _ => 0,
                };
                for _ in 0..cells {
                    let data = Data { stream: Stream::Bulk, is_last: false, bytes: vec![7; CELL] };
                    wire.send(Light::Circuit(CircuitId { number, is_senders: false }, Cell::Data(data)));
                }
            }
        }
        false
    });
    let grown = wallet.heap().saturating_sub(before);
    assert!(open <= 256 && grown < 24 << 20, "{open} legs are open, and its heap has grown by {grown} bytes");
}

#[test]
fn border_the_circuits_that_a_wallet_splices_take_bounded_memory() {
    announce_new_ends(Destination::Certified);
}

#[test]
fn border_so_do_routes_that_name_ever_new_ledgers() {
    announce_new_ends(Destination::Ledger);
}

/// Sends a message a hundred times a second for ten seconds. Returns the bytes that go out, and those that come back.
fn pump(wire: &mut Wire, message: impl Fn(u32) -> Message) -> (usize, usize) {
    let (mut count, mut sent, mut received) = (0, 0, 0);
    happens_within(10, || {
        count += 1;
        sent += message(count).encode().len();
        wire.send(message(count));
        while let Some(bytes) = wire.take(|it| Some(it.encode().len())) {
            received += bytes;
        }
        false
    });
    (sent, received)
}

/// The budget of evidence for one neighbour is 8 MB at once, and 16 KB a second.
const MOST_SUPPLIED: usize = 9 << 20;

#[test]
fn pump_a_wallet_s_answers_to_head_requests_have_a_budget() {
    let cluster = cluster();
    let (wallet, cheat) = (light(&cluster, STALL, &[]), Cheat::new(&cluster, CHEAT));
    let mut wire = cheat.wire(&wallet);
    show_pages(&cheat, &mut wire, cheat.sign_pages(&cheat.open(), invented(&cheat, 1024)).1);
    let (sent, received) = pump(&mut wire, |_| Owner::HeadRequest(1).into());
    assert!(received < MOST_SUPPLIED, "{sent} bytes made the wallet send {received}");
}

#[test]
fn pump_a_full_node_s_reports_have_a_budget() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let (cheat, member) = (Cheat::new(&cluster, CHEAT), cluster.member(CHEAT));
    let (last, run) = cheat.sign(&cheat.head, invented(&cheat, 1024));
    let mut wire = cheat.wire(&gateway);
    show_pages(&cheat, &mut wire, vec![run]);
    let wants = vec![Want { item: Item::Tail(last, 1024), known: None }];
    let request = Request::Watch(WatchRequest { wants, ..WatchRequest::default() });
    let question = Question { challenge: [0; 16], asker: last.account, request };
    let query = Box::new(Query::sign(&member.network, &member.identity.key, question, Evidence::default()));
    let (sent, received) = pump(&mut wire, |label| Light::Query { label, hops_left: 0, query: query.clone() }.into());
    assert!(received < MOST_SUPPLIED, "{sent} bytes made the gateway send {received}");
}

/// She was paid while her phone was off. A neighbour shows her her own newest leaf, with its list hidden.
#[test]
fn veil_a_leaf_with_hidden_lists_does_not_hide_a_final_payment() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    ready(&cluster, [STALL], &[GATEWAY]);
    let (cheat, her_head) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, STALL).head);
    let payer = Cheat::new(&cluster, BYSTANDER);
    let (id, run) = payer.sign(&payer.head, vec![send(her_head.account, 1000, minute())]);
    payer.give(&gateway, [run]);
    payer.wire(&gateway).leaf(id);
    let mut leaf = cheat.wire(&gateway).leaf(her_head);
    for base in &mut leaf.bases {
        if let Base::Leaf(_, proof) = base {
            assert_eq!(proof.leaf.unclaimed.items().count(), 1);
            proof.leaf.unclaimed = kestrel_proof::MerkleProof::Hidden(proof.leaf.unclaimed.root());
        }
    }
    let stall = light(&cluster, STALL, &[]);
    cheat.wire(&stall).show(leaf);
    let _neighbour = light(&cluster, CUSTOMER, &[GATEWAY, STALL]);
    eventually("she has a route", || stall.status()["route"]["to"] == "ledger");
    assert!(happens_within(130, || payment(&stall, id)["final"] == true), "she has not heard of the payment");
}

/// A gateway takes 131,072 blocks of a key's own from that key, and then four a second. An honest wallet brings it more.
#[test]
fn launder_one_key_s_flood_has_a_budget_behind_a_light_wallet_too() {
    const BUDGET: u64 = 131_072;
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [wallet] = ready(&cluster, [STALL], &[GATEWAY]);
    let cheat = Cheat::new(&cluster, CHEAT);
    let (mut wire, before, began) = (cheat.wire(&wallet), blocks(&gateway), Instant::now());
    for branch in 0..56 {
        let (last, runs) = cheat.sign_pages(&cheat.open(), vec![send(cheat.head.account, 1, branch); 3000]);
        show_pages(&cheat, &mut wire, runs);
        happens_within(3, || payment(&gateway, last)["verdict"].is_string());
    }
    let (taken, seconds) = (blocks(&gateway) - before, began.elapsed().as_secs());
    assert!(taken <= BUDGET + 4 * seconds, "the gateway took {taken} of his blocks in {seconds} s");
}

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

/// Unfunded, waiting, lost and dead sends of the largest amount, with the last minute on their clocks.
#[test]
fn extremes_no_amount_or_clock_crashes_a_payee() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [stall] = ready(&cluster, [STALL], &[GATEWAY]);
    let huge = |minute| vec![send(cluster.addresses[STALL], kestrel_lattice::Amount::MOST, minute); 5];
    let (cheat, mule) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, MULE));
    let read_pages = || {
        for path in ["wallet", "history", "status"] {
            assert_eq!(stall.get(path).0, 200, "{}", stall.log());
        }
    };
    let leaves = [&cheat, &mule].map(|it| it.wire(&gateway).leaf(it.head));
    let (last, unfunded) = cheat.sign(&cheat.head, huge(u32::MAX));
    let waiting = mule.sign(&mule.head, [invented(&mule, 1), huge(u32::MAX)].concat()).1;
    let mut wire = cheat.wire(&stall);
    wire.show(after(&leaves[0], [unfunded]));
    wire.show(after(&leaves[1], [waiting]));
    read_pages();
    eventually("it is final", || payment(&stall, last)["final"] == true);
    read_pages();
    wire.show(after(&leaves[0], [cheat.sign(&cheat.head, huge(0)).1]));
    wire.show(after(&leaves[1], [mule.sign(&mule.head, huge(0)).1]));
    sleep(Duration::from_secs(3));
    read_pages();
}

/// The liar's route is the cheapest, and so long that nobody can extend it twice. He relays every query that he gets.
#[test]
fn poison_a_cheap_route_of_the_greatest_length_does_not_cut_off_all_beyond() {
    const NEAR: usize = 4;
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [near] = ready(&cluster, [NEAR], &[GATEWAY]);
    let [stall] = ready(&cluster, [STALL], &[NEAR]);
    let cheat = Cheat::new(&cluster, CHEAT);
    let (mut wire, mut link) = (cheat.wire(&near), cheat.wire(&gateway));
    wire.send(route(vec![[0; 4]; 254]));
    happens_within(30, || {
        relay(&mut wire, &mut link);
        false
    });
    assert_eq!(stall.status()["route"]["to"], "ledger");
}
