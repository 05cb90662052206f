//! A route that keeps changing must not switch off checks, or keep finality from the wallets beyond it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process, eventually};
use kestrel_adversary::known_bugs::assert_unless_listed;
use kestrel_light::{Destination, Message as Light};

use super::nodes::{
    CHEAT, GATEWAY, MULE, STALL, after, cluster, first_advice, has_conflict, light, mainland, page, ready,
};
use super::rig::{
    FAR, MIDDLE, NEAR, SEVEN, Tap, cut_off_village, during, every, happens_within, pay_again, pay_and_relay, relay,
    route_to, row, sees_finality, settle_on_old_phone, settles_beyond_the_row, spend_the_grant,
};

/// An honest light wallet between `FAR` and the stall.
const FURTHEST: usize = 8;

/// While `work` runs, the mule keeps offering a wallet the best route and taking it back, and relays all its queries.
fn while_flapping<T>(cluster: &Cluster, wallet: &Process, gateway: &Process, work: impl FnOnce() -> T) -> T {
    let (mule, is_over) = (Cheat::new(cluster, MULE), AtomicBool::new(false));
    let (mut wire, mut link) = (mule.wire(wallet), mule.wire(gateway));
    wire.send(route_to(Destination::Ledger));
    happens_within(1, || {
        relay(&mut wire, &mut link);
        false
    });
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let began = Instant::now();
            while !is_over.load(Ordering::Relaxed) && began.elapsed().as_secs() < 200 {
                for destination in [Destination::Full, Destination::Ledger] {
                    wire.send(route_to(destination));
                    relay(&mut wire, &mut link);
                    sleep(Duration::from_millis(5));
                }
            }
        });
        sleep(Duration::from_secs(1));
        let result = work();
        is_over.store(true, Ordering::Relaxed);
        result
    })
}

/// Each loss of the mule's route holds the true one down, so the stall is told of none and begins no check.
#[test]
fn flap_a_route_that_keeps_being_lost_does_not_switch_off_the_checks_beyond() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [near] = ready(&cluster, [NEAR], &[GATEWAY]);
    let [stall] = ready(&cluster, [STALL], &[NEAR]);
    let cheat = Cheat::new(&cluster, CHEAT);
    let [old_leaf, _] = spend_the_grant(&cluster, &cheat, &gateway);
    let (id, run) = cheat.sign(&cheat.head, vec![send(cluster.addresses[STALL], GRANT, minute())]);
    let seen = while_flapping(&cluster, &near, &gateway, || {
        cheat.wire(&stall).keep(id, after(&old_leaf, [run]));
        first_advice(&stall, &id)
    });
    assert_ne!(seen["advice"], "accept", "{seen}");
}

/// The same hides the gateway from a restored wallet. The cheat relays her queries to a certified node that is behind.
#[test]
fn flap_a_route_that_keeps_being_lost_does_not_make_a_restored_wallet_fork() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    let [ledger, gateway] = &nodes;
    let [near] = ready(&cluster, [NEAR], &[GATEWAY]);
    let village = cut_off_village(&cluster, &nodes);
    let cheat = Cheat::new(&cluster, CHEAT);
    let leaf = cheat.wire(gateway).leaf(cheat.head);
    let head = settle_on_old_phone(&cluster, gateway);

    let (id, run) = cheat.sign(&cheat.head, vec![send(head.account, 1, minute())]);
    let wallet = while_flapping(&cluster, &near, gateway, || {
        let wallet = light(&cluster, STALL, &[NEAR]);
        pay_and_relay(90, &cheat, (id, after(&leaf, [run])), &wallet, &village);
        wallet
    });
    eventually("she claims the cent", || page(&wallet, &id)["claimed"] == true);
    let is_branded = happens_within(20, || has_conflict(ledger, &head));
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
fn seesaw_an_alternating_route_does_not_switch_off_checks() {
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
fn seesaw_an_alternating_route_does_not_make_a_restored_wallet_fork() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    let [ledger, gateway] = &nodes;
    let row = row(&cluster, [NEAR, MIDDLE, FAR, FURTHEST]);
    let village = cut_off_village(&cluster, &nodes);
    let cheat = Cheat::new(&cluster, CHEAT);
    let leaf = cheat.wire(gateway).leaf(cheat.head);
    let head = settle_on_old_phone(&cluster, gateway);

    let (id, run) = cheat.sign(&cheat.head, vec![send(head.account, 1, minute())]);
    let wallet = during(seesaw(&cluster, gateway, &row[0], [FAR, FURTHEST]), || {
        let wallet = light(&cluster, STALL, &[FURTHEST]);
        pay_and_relay(90, &cheat, (id, after(&leaf, [run])), &wallet, &village);
        wallet
    });
    let is_branded = happens_within(40, || has_conflict(ledger, &head));
    assert!(!is_branded, "she has signed a sequence number again: {}", page(&wallet, &id));
}

#[test]
fn seesaw_an_alternating_route_does_not_keep_finality_from_a_full_node() {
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
