//! The attacks of the sixth audit: on a query's hop limit, on a relay's room and patience, and on routes that are held back.
//!
//! In each, honest wallets in a row join the stall to the gateway all the time.

use std::thread::sleep;
use std::time::{Duration, Instant};

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{Cluster, Process, eventually};
use kestrel_adversary::wire::Wire;
use kestrel_lattice::Address;
use kestrel_light::{Destination, Item, Message as Light, Route, Want};
use kestrel_node::Message;

use super::fifth_audit::{MIDDLE, during, pay_again, sees_finality};
use super::fourth_audit::{NEAR, cut_off_village, pass_on, query, route_to, take_report};
use super::third_audit::{happens_within, relay, spend_the_grant};
use super::{
    BYSTANDER, CHEAT, GATEWAY, MULE, STALL, after, await_applied_for_good, cluster, has_conflict, invented, light,
    mainland, page, ready, show_pages,
};

/// An honest light wallet between `MIDDLE` and the stall.
pub const FAR: usize = 7;

/// Starts light wallets in a row from the gateway, and waits until the last has a route.
pub fn row<const N: usize>(cluster: &Cluster, nodes: [usize; N]) -> [Process; N] {
    let mut before = GATEWAY;
    let wallets = nodes.map(|node| light(cluster, node, &[std::mem::replace(&mut before, node)]));
    eventually("the last has a route", || !wallets[N - 1].status()["route"].is_null());
    wallets
}

/// The cheat's links to a wallet and to the gateway.
pub struct Tap {
    pub wallet: Wire,
    gateway: Wire,
}

impl Tap {
    pub fn new(cluster: &Cluster, wallet: &Process, gateway: &Process) -> Self {
        let cheat = Cheat::new(cluster, CHEAT);
        Self { wallet: cheat.wire(wallet), gateway: cheat.wire(gateway) }
    }

    pub fn claim_path(&self, first: [u8; 4]) {
        self.wallet.send(Light::Route(Some(Route { destination: Destination::Ledger, path: vec![first] })));
    }

    /// Offers the best route, and takes it back before the wallet has announced it.
    fn blink(&self) {
        self.wallet.claim_to_be_the_ledger();
        sleep(Duration::from_millis(8));
        self.wallet.send(Light::Route(None));
    }

    pub fn relay(&mut self) {
        relay(&mut self.wallet, &mut self.gateway);
    }

    pub fn relay_all_but(&mut self, asker: Address) {
        while let Some(asked) = self.wallet.take_query() {
            if asked.1.question.asker != asker {
                pass_on(&self.gateway, asked);
            }
        }
        while let Some((label, report)) = take_report(&mut self.gateway) {
            self.wallet.send(Light::Report(label, report));
        }
    }
}

/// Says yes once in so many milliseconds.
pub fn every(millis: u128) -> impl FnMut() -> bool + Send {
    let mut last = Instant::now();
    move || {
        let is_due = last.elapsed().as_millis() >= millis;
        if is_due {
            last = Instant::now();
        }
        is_due
    }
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
fn thrice_nor_does_it_end_her_check() {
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

/// The cheat draws the route of `near`, and sends himself a megabyte of queries through `middle`, with too few hops to be
/// hedged. He answers all but those. They fill the room that `near` has for `middle`, so it drops every further query.
fn plug(cluster: &Cluster, [gateway, near, middle]: [&Process; 3]) -> impl FnMut() + Send + use<> {
    let (cheat, mut tap) = (Cheat::new(cluster, CHEAT), Tap::new(cluster, near, gateway));
    let behind = cheat.wire(middle);
    tap.wallet.claim_to_be_the_ledger();
    sleep(Duration::from_secs(1));
    let sized = |label: u32, blocks: usize| {
        let mut query = query(cluster, CHEAT, Vec::new());
        query.evidence.runs.extend((blocks > 0).then(|| cheat.sign(&cheat.head, invented(&cheat, blocks)).1));
        Message::from(Light::Query { label, hops_left: 8, query })
    };
    let (mut room, mut label) = (1usize << 20, 0);
    for blocks in [1024, 128, 16, 0] {
        while let Some(left) = room.checked_sub(sized(label, blocks).encode().len()) {
            behind.send(sized(label, blocks));
            (room, label) = (left, label + 1);
        }
    }
    move || {
        _ = &behind;
        tap.relay_all_but(cheat.head.account)
    }
}

#[test]
fn plug_one_megabyte_of_unanswered_queries_does_not_keep_finality_from_all_behind_a_relay() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [near, middle] = row(&cluster, [NEAR, MIDDLE]);
    drop(ready(&cluster, [STALL], &[MIDDLE]));
    let has_seen = during(plug(&cluster, [&gateway, &near, &middle]), || {
        sees_finality(&cluster, &gateway, &light(&cluster, STALL, &[MIDDLE]))
    });
    assert!(has_seen, "she has not heard of a final payment");
}

#[test]
fn plug_nor_does_it_end_her_check() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [near, middle] = row(&cluster, [NEAR, MIDDLE]);
    let [stall] = ready(&cluster, [STALL], &[MIDDLE]);
    let [old_leaf, _] = spend_the_grant(&cluster, &Cheat::new(&cluster, CHEAT), &gateway);
    let seen = during(plug(&cluster, [&gateway, &near, &middle]), || pay_again(&cluster, &old_leaf, &stall));
    assert_ne!(seen["advice"], "accept", "{seen}");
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
fn name_nor_does_it_keep_finality_from_her() {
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
fn name_nor_does_it_make_a_restored_wallet_fork() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    let [ledger, gateway] = &nodes;
    let [near, middle] = row(&cluster, [NEAR, MIDDLE]);
    let village = cut_off_village(&cluster, &nodes);
    let (cheat, old_phone) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, STALL));
    let leaf = cheat.wire(gateway).leaf(cheat.head);
    let (head, run) = old_phone.sign(&old_phone.head, vec![send(cluster.addresses[BYSTANDER], 1, minute()); 2]);
    old_phone.give(gateway, [run]);
    await_applied_for_good(gateway, head);

    let (id, run) = cheat.sign(&cheat.head, vec![send(head.account, 1, minute())]);
    let wallet = during(name_and_blink(&cluster, [gateway, &near, &middle]), || {
        let wallet = light(&cluster, STALL, &[MIDDLE]);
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

/// The cheat's blinks keep a hold-down going at `middle`. He changes the path that he tells `near` a little more often than
/// a route must stand, so the honest route stays held down, and the stall is told of none. No path lists an honest device.
#[test]
fn fidget_a_path_that_keeps_changing_does_not_switch_off_the_checks_beyond() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [near, middle] = row(&cluster, [NEAR, MIDDLE]);
    let [stall] = ready(&cluster, [STALL], &[MIDDLE]);
    let [old_leaf, _] = spend_the_grant(&cluster, &Cheat::new(&cluster, CHEAT), &gateway);
    let mut taps = [&near, &middle].map(|wallet| Tap::new(&cluster, wallet, &gateway));
    let (mut must_change, mut must_blink) = (every(400), every(900));
    let tend = move || {
        if must_change() {
            taps[0].claim_path(rand::random());
        }
        if must_blink() {
            taps[1].blink();
        }
        taps.iter_mut().for_each(Tap::relay);
    };
    let seen = during(tend, || pay_again(&cluster, &old_leaf, &stall));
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

/// The mule lies about no route. Each of his links to `middle` has its own window, so he keeps minutes of long answers
/// queued at `near`. The stall's query waits behind them if it wants a proof, and goes to the back when she replaces it.
fn jam(cluster: &Cluster, gateway: &Process, middle: &Process) -> impl FnMut() + Send + use<> {
    let mule = Cheat::new(cluster, MULE);
    let (last, run) = mule.sign(&mule.head, [invented(&mule, 1023), vec![send(mule.head.account, 1, 0)]].concat());
    show_pages(&mule, &mut mule.wire(gateway), vec![run]);
    await_applied_for_good(gateway, last);
    let mut wires = Vec::from_iter((0..11).map(|_| mule.wire(middle)));
    for (label, wire) in (0..200).flat_map(|label| wires.iter().map(move |wire| (label, wire))) {
        pass_on(wire, (label, query(cluster, MULE, vec![Want { item: Item::Tail(last, 1024), known: None }])));
    }
    move || wires.iter_mut().for_each(|wire| while take_report(wire).is_some() {})
}

/// He also shows her a payment without its money, so each of her queries wants a proof.
#[test]
fn jam_one_key_s_many_links_do_not_keep_finality_from_those_behind_two_relays() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [_near, middle] = row(&cluster, [NEAR, MIDDLE]);
    let [stall] = ready(&cluster, [STALL], &[MIDDLE]);
    let has_seen = during(jam(&cluster, &gateway, &middle), || {
        let mule = Cheat::new(&cluster, MULE);
        let bodies = [invented(&mule, 1), vec![send(cluster.addresses[STALL], 1, minute())]].concat();
        mule.wire(&stall).show(mule.bare([mule.sign(&mule.open(), bodies).1]));
        sleep(Duration::from_secs(2));
        sees_finality(&cluster, &gateway, &stall)
    });
    assert!(has_seen, "she has not heard of a final payment");
}
