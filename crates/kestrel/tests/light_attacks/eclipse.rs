//! A wallet that has a path to a certified node must hear from it, whatever another neighbour says.

use std::thread::sleep;
use std::time::{Duration, Instant};

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process, agree, eventually, settle};
use kestrel_adversary::wire::Wire;
use kestrel_light::Message as Light;
use kestrel_node::Message;
use serde_json::Value;

use super::nodes::{
    BYSTANDER, CHEAT, GATEWAY, MULE, STALL, account, after, answer_falsely, await_applied_for_good, await_signing,
    cluster, first_advice, has_advice, invented, light, mainland, overruled, page, ready,
};
use super::rig::{VILLAGE, happens_within, relay, relay_if};

const NEIGHBOUR: usize = 3;

/// The cheat's grant is spent, and the village's full node knows that this is final. The village is then cut off. A mule
/// brings its node more true checkpoints and keeps their roots back, the node restarts, and the cheat pays again.
#[test]
fn rootless_a_full_node_goes_on_proving_after_checkpoints_without_their_roots() {
    let cluster = cluster();
    let [ledger, gateway] = mainland(&cluster);
    let (cheat, mut mule, to) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, MULE), cluster.addresses[BYSTANDER]);
    let old_leaf = cheat.wire(&gateway).leaf(cheat.head);
    let (head, run) = cheat.sign(&cheat.head, vec![send(to, GRANT - 1, 0), send(to, 1, 0)]);
    cheat.give(&gateway, [run]);
    let village = cluster.start(VILLAGE, &[GATEWAY]);
    cheat.wire(&village).leaf(head);
    let root = village.status()["state_root"].take();
    drop(village);

    let mut head = mule.head;
    for _ in 0..6 {
        let run;
        (head, run) = mule.sign(&head, vec![send(to, 1, minute())]);
        mule.give(&gateway, [run]);
        await_applied_for_good(&gateway, head);
    }
    let village = cluster.start(VILLAGE, &[]);
    let withhold_roots = |message| if let Message::Light(Light::Root(_)) = message { None } else { Some(message) };
    eventually("the village has the checkpoints", || {
        for node in [&gateway, &village] {
            let began = Instant::now();
            mule.synchronise(node, withhold_roots, || began.elapsed().as_secs() >= 2);
        }
        village.status()["checkpoint"] == ledger.status()["checkpoint"]
    });
    drop((ledger, gateway, village));
    let village = cluster.start(VILLAGE, &[]);

    // Both have empty disks, so they need the node's word and its proof of their leaves.
    let [stall, customer] = overruled(&cluster, [STALL, 4], &[VILLAGE]);
    [&stall, &customer].into_iter().for_each(await_signing);
    assert_eq!(stall.get("wallet").1["money"]["final"], GRANT);
    let (id, run) = cheat.sign(&cheat.head, vec![send(cluster.addresses[STALL], GRANT, minute())]);
    cheat.wire(&stall).keep(id, after(&old_leaf, [run]));
    assert_ne!(first_advice(&stall, &id)["advice"], "accept");
    eventually("she has the proof that it has lost", || page(&stall, &id)["verdict"] == "lost");

    let honest = customer.pay(1, cluster.addresses[STALL]).1["id"].as_str().unwrap().parse().unwrap();
    let seen = first_advice(&stall, &honest);
    assert!(seen["advice"] == "accept" && seen["check"] == "passed", "{seen}");
    assert_eq!(village.status()["state_root"], root, "it was given a later root after all");
}

/// The owner restores her wallet on a new phone. The cheat links first, poses as the ledger, shows her the leaf from before
/// her last payments, and pays her a cent, which she will claim as soon as she may sign. `tend` is his part from then on.
/// An honest neighbour then links her to the gateway. She must sign after her true head.
fn shadow<T: FnMut(&mut Wire)>(cluster: &Cluster, prepare: impl FnOnce(&[Process; 2]) -> T) {
    let nodes = mainland(cluster);
    let [ledger, gateway] = &nodes;
    let (cheat, old_phone) = (Cheat::new(cluster, CHEAT), Cheat::new(cluster, STALL));
    let leaves = [cheat.head, old_phone.head].map(|head| cheat.wire(gateway).leaf(head));
    let mut tend = prepare(&nodes);
    let (head, run) = old_phone.sign(&old_phone.head, vec![send(cluster.addresses[BYSTANDER], 1, minute()); 2]);
    old_phone.give(gateway, [run]);
    await_applied_for_good(gateway, head);

    let wallet = light(cluster, STALL, &[]);
    let mut wire = cheat.wire(&wallet);
    wire.show(leaves[1].clone());
    wire.claim_to_be_the_ledger();
    let (id, run) = cheat.sign(&cheat.head, vec![send(head.account, 1, minute())]);
    wire.keep(id, after(&leaves[0], [run]));
    let _neighbour = light(cluster, NEIGHBOUR, &[GATEWAY, STALL]);
    eventually("she claims the cent", || {
        tend(&mut wire);
        page(&wallet, &id)["claimed"] == true
    });
    assert_eq!(page(&wallet, &id)["turn"], head.seq + 1, "she has signed a sequence number again");
    drop(wire);
    eventually("her claim is final", || account(ledger, &head)["final_balance"] == GRANT - 1);
    assert_eq!(account(ledger, &head)["forked"], false);
    assert_eq!(account(ledger, &head)["cheat"], false);
}

#[test]
fn shadow_a_false_ledger_that_is_silent_does_not_hide_a_gateway_two_links_away() {
    shadow(&cluster(), |_| |_: &mut Wire| {});
}

#[test]
fn shadow_a_false_ledger_with_the_gateway_s_certificate_does_not_hide_the_gateway() {
    let cluster = cluster();
    shadow(&cluster, |_| |wire: &mut Wire| _ = answer_falsely(&cluster, wire));
}

/// Restarts a certified node with no links, and returns it with the cheat's link. He tells it that he is the ledger.
fn cut_off_certified_node(cluster: &Cluster, [ledger, gateway]: &[Process; 2]) -> (Process, Wire) {
    let village = cluster.start(VILLAGE, &[GATEWAY]);
    settle(&[&village]);
    agree(&[ledger, gateway, &village]);
    eventually("it has the root", || village.status()["state_root"] == ledger.status()["checkpoint"]);
    await_signing(&village);
    drop(village);
    let village = cluster.start(VILLAGE, &[]);
    let wire = Wire::dial(&cluster.member(CHEAT), &village);
    wire.claim_to_be_the_ledger();
    eventually("it believes him", || {
        village.status()["certified"] == true && village.status()["route"]["to"] == "ledger"
    });
    (village, wire)
}

/// Every answer that she gets from him is true, fresh and certified, but its signer has not heard of her last payments.
#[test]
fn shadow_a_false_ledger_that_relays_to_a_stale_node_does_not_hide_the_gateway() {
    let cluster = cluster();
    shadow(&cluster, |mainland| {
        let mut village = cut_off_certified_node(&cluster, mainland);
        move |wire: &mut Wire| {
            let (_process, link) = &mut village;
            relay(wire, link);
        }
    });
}

/// The cheat pays the stall `dust` single cents, and gives the gateway those and a payment of all the rest to somebody else.
/// He draws the routes of `wallets` to himself, drops their queries, and pays the first of them that rest too. Returns her
/// page when it first gives advice.
fn pay_twice_behind_a_false_route(cluster: &Cluster, gateway: &Process, wallets: &[&Process], dust: usize) -> Value {
    let (cheat, hers) = (Cheat::new(cluster, CHEAT), cluster.addresses[STALL]);
    let leaf = cheat.wire(gateway).leaf(cheat.head);
    let (head, first) = cheat.sign(&cheat.head, vec![send(hers, 1, minute()); dust]);
    let rest = GRANT - dust as u64;
    let (elsewhere, spent) = cheat.sign(&head, vec![send(cluster.addresses[BYSTANDER], rest, minute())]);
    let (id, again) = cheat.sign(&head, vec![send(hers, rest, minute())]);

    // He relays honestly until he pays, so that no query is running out of time by then.
    let mut wires = Vec::from_iter(wallets.iter().map(|wallet| (cheat.wire(wallet), cheat.wire(gateway))));
    wires.iter().for_each(|(wire, _)| wire.claim_to_be_the_ledger());
    let began = Instant::now();
    eventually("their routes lead to him", || {
        wires.iter_mut().for_each(|(wire, link)| relay(wire, link));
        began.elapsed().as_secs() >= 3 && wallets.iter().all(|wallet| wallet.status()["route"]["links"] == 1)
    });
    cheat.give(gateway, [first.clone(), spent]);
    await_applied_for_good(gateway, elsewhere);
    // A payment that waits makes her ask for its proof, and so give the false route more time.
    let (_, waiting) = cheat.sign(&id, vec![invented(&cheat, 1).remove(0), send(hers, 1, minute())]);
    wires[0].0.keep(id, after(&leaf, [first, again, waiting]));
    let mut seen = Value::Null;
    eventually("the page gives advice", || {
        // He goes on relaying the queries that cannot give him away.
        for (wire, link) in &mut wires {
            relay_if(wire, link, |query| query.question.is_check() && !query.question.blocks().contains(&id));
        }
        seen = page(wallets[0], &id);
        has_advice(&seen)
    });
    seen
}

#[test]
fn shadow_a_false_route_does_not_keep_a_stall_from_checking_with_the_gateway_next_door() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [stall] = ready(&cluster, [STALL], &[GATEWAY]);
    let seen = pay_twice_behind_a_false_route(&cluster, &gateway, &[&stall], 1);
    assert_ne!(seen["advice"], "accept", "{seen}");
}

/// A query names only 64 blocks, and the cheat's cents sort before the payment that matters.
#[test]
fn shadow_a_false_route_with_dust_that_fills_queries_does_not_stop_a_check() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [stall] = ready(&cluster, [STALL], &[GATEWAY]);
    let seen = pay_twice_behind_a_false_route(&cluster, &gateway, &[&stall], 500);
    assert_ne!(seen["advice"], "accept", "{seen}");
}

#[test]
fn shadow_a_false_route_does_not_stop_a_check_with_a_gateway_two_links_away() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let neighbour = light(&cluster, NEIGHBOUR, &[GATEWAY]);
    let [stall] = ready(&cluster, [STALL], &[NEIGHBOUR]);
    let seen = pay_twice_behind_a_false_route(&cluster, &gateway, &[&stall, &neighbour], 1);
    assert_ne!(seen["advice"], "accept", "{seen}");
}

/// The cheat's grant is spent, and that is final. He relays the stall's queries to a certified node that has not heard so.
#[test]
fn shadow_a_certified_node_that_is_behind_passes_no_check_while_the_gateway_is_next_door() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    let stall = light(&cluster, STALL, &[GATEWAY]);
    let (cheat, (_village, mut link)) = (Cheat::new(&cluster, CHEAT), cut_off_certified_node(&cluster, &nodes));
    let old_leaf = cheat.wire(&nodes[1]).leaf(cheat.head);
    let (spent, run) = cheat.sign(&cheat.head, vec![send(cluster.addresses[BYSTANDER], GRANT, minute())]);
    cheat.give(&nodes[1], [run]);
    await_applied_for_good(&nodes[1], spent);
    await_signing(&stall);

    let mut wire = cheat.wire(&stall);
    wire.claim_to_be_the_ledger();
    let (id, run) = cheat.sign(&cheat.head, vec![send(cluster.addresses[STALL], GRANT, minute())]);
    wire.keep(id, after(&old_leaf, [run]));
    let mut seen = Value::Null;
    eventually("the page gives advice", || {
        relay(&mut wire, &mut link);
        seen = page(&stall, &id);
        has_advice(&seen)
    });
    assert_ne!(seen["advice"], "accept", "{seen}");
    assert_ne!(page(&stall, &id)["advice"], "accept", "{}", page(&stall, &id));
}

/// The wallet is next to the gateway. Once a second, the cheat does `first` and announces his silent route anew. A wallet
/// asks again when its route changes, and that must not give him more time.
fn keep_changing_the_route(first: impl Fn(&Wire)) {
    let cluster = cluster();
    let _mainland = mainland(&cluster);
    let [wallet] = ready(&cluster, [STALL], &[GATEWAY]);
    let wire = Cheat::new(&cluster, CHEAT).wire(&wallet);
    wire.claim_to_be_the_ledger();
    eventually("her payment is final on her phone", || {
        sleep(Duration::from_secs(1));
        first(&wire);
        wire.claim_to_be_the_ledger();
        wallet.pay(1, cluster.addresses[BYSTANDER]).1["final"] == true
    });
}

#[test]
fn shadow_a_false_route_that_keeps_changing_does_not_keep_finality_from_a_wallet() {
    keep_changing_the_route(|_| {});
}

#[test]
fn shadow_a_false_route_that_keeps_being_withdrawn_does_not_keep_finality_from_a_wallet() {
    keep_changing_the_route(|wire| {
        wire.send(Light::Route(None));
        sleep(Duration::from_millis(50));
    });
}

/// The cheat is her only link. He draws her route, and passes on the ledger's heartbeats. He stops relaying her queries,
/// and the reports on any that is still open.
#[test]
fn a_balance_whose_answers_are_kept_back_is_called_stale_and_names_its_checkpoint() {
    let cluster = cluster();
    let [ledger, gateway] = mainland(&cluster);
    drop(ready(&cluster, [STALL], &[GATEWAY]));
    let (cheat, stall) = (Cheat::new(&cluster, CHEAT), light(&cluster, STALL, &[]));
    let (mut wire, mut link) = (cheat.wire(&stall), Wire::as_light_wallet(&cluster.member(CHEAT), &gateway));
    wire.claim_to_be_the_ledger();
    let mut money = |passes_queries: bool| {
        let heartbeat =
            |message: &Message| matches!(message, Message::Light(Light::Heartbeat(_))).then(|| message.clone());
        while let Some(heartbeat) = link.take(heartbeat) {
            wire.send(heartbeat);
        }
        if passes_queries {
            relay(&mut wire, &mut link);
        }
        stall.get("wallet").1["money"].take()
    };
    eventually("she has a current balance", || money(true)["stale"] == false);

    let id = gateway.pay(7, cluster.addresses[STALL]).1["id"].take();
    await_applied_for_good(&ledger, id.as_str().unwrap());
    assert!(happens_within(200, || money(false)["stale"] == true), "she is not told");
    let (stale, latest) = (money(false), ledger.status()["checkpoint"].as_u64());
    assert!(stale["final"] == GRANT && stale["checkpoint"].as_u64() < latest, "{stale}");
}
