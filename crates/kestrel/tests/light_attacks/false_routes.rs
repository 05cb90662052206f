//! A false route must not cut a wallet off from a certified node that it can reach.

use std::thread::sleep;
use std::time::Duration;

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process};
use kestrel_adversary::wire::Wire;
use kestrel_light::{Destination, Message as Light, Route};

use super::nodes::{
    CHEAT, GATEWAY, MULE, STALL, after, await_signing, cluster, first_advice, has_conflict, light, mainland, overruled,
    page, ready,
};
use super::rig::{
    MIDDLE, NEAR, Tap, VILLAGE, cut_off_village, during, every, happens_within, pay_again, pay_and_relay, relay,
    route_to, row, sees_finality, settle_on_old_phone, spend_the_grant,
};

fn route(path: Vec<[u8; 4]>) -> Light {
    Light::Route(Some(Route { destination: Destination::Ledger, path }))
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

/// The liar's route names the restored wallet, as in the third audit. The mule offers her one that is as good and silent,
/// so the true one never counts as better, and she goes on taking it for a loop.
#[test]
fn poison_a_silent_route_beside_one_that_names_a_wallet_does_not_cut_it_off() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [near] = ready(&cluster, [NEAR], &[GATEWAY]);
    let cheat = Cheat::new(&cluster, CHEAT);
    let (mut wire, mut link) = (cheat.wire(&near), cheat.wire(&gateway));
    let path = vec![*cluster.addresses[STALL].0.first_chunk().unwrap()];
    wire.send(Light::Route(Some(Route { destination: Destination::Ledger, path })));
    let wallet = light(&cluster, STALL, &[NEAR]);
    let silent = Cheat::new(&cluster, MULE).wire(&wallet);
    silent.claim_to_be_the_ledger();
    let may_sign = happens_within(130, || {
        relay(&mut wire, &mut link);
        wallet.status()["may_sign"] == true
    });
    assert!(may_sign, "she may not sign, and her route is {}", wallet.status()["route"]);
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
fn stretch_the_longest_route_does_not_keep_a_wallet_from_being_restored() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    let village = cut_off_village(&cluster, &nodes);
    let _wire = stretch(&cluster, &village);
    let [wallet] = overruled(&cluster, [STALL], &[VILLAGE]);
    let may_sign = happens_within(130, || wallet.status()["may_sign"] == true);
    assert!(may_sign, "she may not sign, and her route is {}", wallet.status()["route"]);
}

/// The cheat offers `near` a route that lists `middle`, which takes that for a loop and withdraws its own for 8 s.
fn name(cluster: &Cluster, gateway: &Process, near: &Process) -> Tap {
    let tap = Tap::new(cluster, near, gateway);
    tap.claim_path(*cluster.addresses[MIDDLE].0.first_chunk().unwrap());
    tap
}

/// One message is enough. The stall forgets a route after 2 s, and then begins no check.
#[test]
fn name_a_route_that_lists_her_neighbour_does_not_switch_off_her_checks() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [near, _middle] = row(&cluster, [NEAR, MIDDLE]);
    let [stall] = ready(&cluster, [STALL], &[MIDDLE]);
    let [old_leaf, _] = spend_the_grant(&cluster, &Cheat::new(&cluster, CHEAT), &gateway);
    let _tap = name(&cluster, &gateway, &near);
    sleep(Duration::from_secs(3));
    let seen = pay_again(&cluster, &old_leaf, &stall);
    assert_ne!(seen["advice"], "accept", "{seen}");
}

/// The same, and each blink of a route at `middle` starts the 8 s again. He relays every query but the stall's.
fn name_and_blink(cluster: &Cluster, [gateway, near, middle]: [&Process; 3]) -> impl FnMut() + Send + use<> {
    let (mut taps, mut is_due) = ([Tap::new(cluster, middle, gateway), name(cluster, gateway, near)], every(5000));
    let hers = cluster.addresses[STALL];
    move || {
        if is_due() {
            taps[0].blink();
        }
        taps.iter_mut().for_each(|tap| tap.relay_all_but(hers));
    }
}

#[test]
fn name_a_route_that_lists_a_neighbour_does_not_keep_finality_from_a_stall() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [near, middle] = row(&cluster, [NEAR, MIDDLE]);
    drop(ready(&cluster, [STALL], &[MIDDLE]));
    let has_seen = during(name_and_blink(&cluster, [&gateway, &near, &middle]), || {
        sees_finality(&cluster, &gateway, &light(&cluster, STALL, &[MIDDLE]))
    });
    assert!(has_seen, "she has not heard of a final payment");
}

/// The cheat takes a restored wallet's queries to a certified node that is behind. Nobody claims a better one.
#[test]
fn name_a_route_that_lists_a_neighbour_does_not_make_a_restored_wallet_fork() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    let [ledger, gateway] = &nodes;
    let [near, middle] = row(&cluster, [NEAR, MIDDLE]);
    let village = cut_off_village(&cluster, &nodes);
    let cheat = Cheat::new(&cluster, CHEAT);
    let leaf = cheat.wire(gateway).leaf(cheat.head);
    let head = settle_on_old_phone(&cluster, gateway);

    let (id, run) = cheat.sign(&cheat.head, vec![send(head.account, 1, minute())]);
    let wallet = during(name_and_blink(&cluster, [gateway, &near, &middle]), || {
        let wallet = light(&cluster, STALL, &[MIDDLE]);
        pay_and_relay(90, &cheat, (id, after(&leaf, [run])), &wallet, &village);
        wallet
    });
    let is_branded = happens_within(40, || has_conflict(ledger, &head));
    assert!(!is_branded, "she has signed a sequence number again: {}", page(&wallet, &id));
}
