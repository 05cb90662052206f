//! One key's queries and reports must not take the room that a relay or a check needs for others.

use std::thread::sleep;
use std::time::Duration;

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process, eventually};
use kestrel_light::{Confirmation, Item, Message as Light, Report, Want};
use kestrel_node::Message;

use super::nodes::{
    BYSTANDER, CHEAT, GATEWAY, MULE, STALL, after, await_applied_for_good, cluster, first_advice, invented, light,
    mainland, payment, ready, show_pages,
};
use super::rig::{
    MIDDLE, NEAR, Tap, during, happens_within, pass_on, pay_again, query, relay, row, sees_finality, spend_the_grant,
    take_report,
};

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
fn plug_one_megabyte_of_unanswered_queries_does_not_end_a_check() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [near, middle] = row(&cluster, [NEAR, MIDDLE]);
    let [stall] = ready(&cluster, [STALL], &[MIDDLE]);
    let [old_leaf, _] = spend_the_grant(&cluster, &Cheat::new(&cluster, CHEAT), &gateway);
    let seen = during(plug(&cluster, [&gateway, &near, &middle]), || pay_again(&cluster, &old_leaf, &stall));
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
fn debt_later_reports_that_a_relay_signs_do_not_end_a_check() {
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
