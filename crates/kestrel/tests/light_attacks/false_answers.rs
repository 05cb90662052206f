//! An answer that is empty, early or from a node that knows less must not pass a check or end a wait.

use std::thread::sleep;
use std::time::{Duration, Instant};

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process, eventually};
use kestrel_adversary::wire::Wire;
use kestrel_lattice::{BlockId, Body};
use kestrel_light::{Destination, Item, Message as Light, Route, Want};
use kestrel_proof::Evidence;
use serde_json::Value;

use super::nodes::{
    BYSTANDER, CHEAT, GATEWAY, MULE, STALL, after, cluster, first_advice, has_advice, has_conflict, invented, light,
    mainland, page, payment, ready, show_pages,
};
use super::rig::{
    NEAR, cut_off_village, happens_within, pass_on, query, relay, route_to, settle_on_old_phone, spend_the_grant,
    take_report,
};

/// The mule's cent uses up the one retry that the gateway next door gets in five seconds. The cheat's new epochs get him
/// further retries, and he takes the one that matters to a certified node that is behind.
#[test]
fn decoy_a_certified_node_that_is_behind_passes_no_check_that_the_gateway_was_not_asked() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    let [stall] = ready(&cluster, [STALL], &[GATEWAY]);
    let village = cut_off_village(&cluster, &nodes);
    let (cheat, mule, hers) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, MULE), cluster.addresses[STALL]);
    let [old_leaf, _] = spend_the_grant(&cluster, &cheat, &nodes[1]);
    let mule_leaf = mule.wire(&nodes[1]).leaf(mule.head);
    let (cent, decoy) = mule.sign(&mule.head, vec![send(hers, 1, minute())]);
    let (id, run) = cheat.sign(&cheat.head, vec![send(hers, GRANT, minute())]);
    let (mut wire, mut links) = (cheat.wire(&stall), [cheat.wire(&nodes[1]), cheat.wire(&village)]);
    wire.claim_to_be_the_ledger();
    happens_within(7, || {
        relay(&mut wire, &mut links[0]);
        false
    });

    mule.wire(&stall).keep(cent, after(&mule_leaf, [decoy]));
    sleep(Duration::from_millis(300));
    wire.keep(id, after(&old_leaf, [run]));
    let mut seen = Value::Null;
    eventually("the page gives advice", || {
        wire.claim_to_be_the_ledger();
        while let Some(asked) = wire.take_query() {
            if asked.1.question.is_check() {
                pass_on(&links[usize::from(asked.1.question.blocks().contains(&id))], asked);
            }
        }
        while let Some((label, report)) = links.iter_mut().find_map(take_report) {
            wire.send(Light::Report(label, report));
        }
        seen = page(&stall, &id);
        has_advice(&seen)
    });
    assert_ne!(seen["advice"], "accept", "{seen}");
}

/// The stall is next to the gateway, and the liar draws her route. `tend` is his part. She is then paid, and that becomes
/// final. She must hear of it within the time of an idle query.
fn hears_of_her_payment(cluster: &Cluster, gateway: &Process, stall: &Process, mut tend: impl FnMut(&mut Wire)) {
    let (mut wire, payer) = (Cheat::new(cluster, CHEAT).wire(stall), Cheat::new(cluster, BYSTANDER));
    let mut tend_until = |seconds, is_done: &dyn Fn() -> bool, wire: &mut Wire| {
        happens_within(seconds, || {
            tend(wire);
            is_done()
        })
    };
    wire.claim_to_be_the_ledger();
    tend_until(7, &|| false, &mut wire);
    let (id, run) = payer.sign(&payer.head, vec![send(cluster.addresses[STALL], 1000, minute())]);
    payer.give(gateway, [run]);
    let has_heard = tend_until(130, &|| payment(stall, id)["final"] == true, &mut wire);
    assert_eq!(payment(gateway, id)["final"], true);
    assert!(has_heard, "it is {} on her phone, and her route is {}", payment(stall, id), stall.status()["route"]);
}

/// The liar uses up his own budget of evidence at the gateway. Her reports then come through him in time, truly signed,
/// and with no leaf or proof in them.
#[test]
fn husk_reports_with_no_evidence_do_not_keep_a_false_route_in_use() {
    const OWN_LABEL: u32 = 7;
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [stall] = ready(&cluster, [STALL], &[GATEWAY]);
    let cheat = Cheat::new(&cluster, CHEAT);
    let (last, run) = cheat.sign(&cheat.head, invented(&cheat, 1024));
    let mut link = cheat.wire(&gateway);
    show_pages(&cheat, &mut link, vec![run]);
    let dear = query(&cluster, CHEAT, vec![Want { item: Item::Tail(last, 1024), known: None }]);
    // His budget is used up once a report is empty, or has to wait.
    let mut is_drained = false;
    while !is_drained {
        let asked_at = Instant::now();
        pass_on(&link, (OWN_LABEL, dear.clone()));
        eventually("he has a report", || {
            take_report(&mut link).inspect(|(_, report)| is_drained = report.evidence.is_empty()).is_some()
        });
        is_drained |= asked_at.elapsed() > Duration::from_millis(500);
    }
    let mut waiting = Vec::new();
    hears_of_her_payment(&cluster, &gateway, &stall, |wire| {
        pass_on(&link, (OWN_LABEL, dear.clone()));
        waiting.extend(wire.take_query());
        while let Some((label, report)) = take_report(&mut link) {
            if label == OWN_LABEL && !report.evidence.is_empty() {
                // His budget is in debt for a second now.
                waiting.drain(..).for_each(|asked| pass_on(&link, asked));
            } else if label != OWN_LABEL && report.signed.confirmation.counter == 1 {
                wire.send(Light::Report(label, report));
            }
        }
    });
}

/// The liar drops the first report on each query, which has all that she asked for. A send of his that waits, and so
/// costs nothing, makes the gateway sign a second one, and she takes that for her answer.
#[test]
fn skip_a_later_report_does_not_stand_for_the_first() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [stall] = ready(&cluster, [STALL], &[GATEWAY]);
    let cheat = Cheat::new(&cluster, CHEAT);
    let (mut head, run): (BlockId, _) = cheat.sign(&cheat.head, invented(&cheat, 1));
    let (mut link, mut unanswered) = (cheat.wire(&gateway), None);
    link.keep(head, Evidence::of_run(run));
    hears_of_her_payment(&cluster, &gateway, &stall, |wire| {
        // The gateway forgets its queries when it begins to pass them on to the ledger, so he repeats a late one.
        let late = unanswered.take_if(|(_, at): &mut (_, Instant)| at.elapsed() > Duration::from_secs(1));
        if let Some(asked) = wire.take_query().or(late.map(|(asked, _)| asked)) {
            pass_on(&link, asked.clone());
            unanswered = Some((asked, Instant::now()));
        }
        while let Some((label, report)) = take_report(&mut link) {
            let confirmation = &report.signed.confirmation;
            let is_harmless = report.evidence.is_empty() && confirmation.incoming.iter().all(|it| *it == head);
            if unanswered.is_some() && confirmation.counter > 1 && is_harmless {
                wire.send(Light::Report(label, report));
                unanswered = None;
            } else if unanswered.is_some() {
                let run;
                (head, run) = cheat.sign(&head, vec![send(cluster.addresses[STALL], 2 * GRANT, minute())]);
                link.keep(head, Evidence::of_run(run));
            }
        }
    });
}

/// The cheat first shows his payment without its money, and takes her query to a certified node that is behind. He says
/// that it has come a long way, so the proof is too large for the report. When he shows that himself, no check begins.
/// The mule's silent route takes her next query.
#[test]
fn early_a_lesser_node_s_answer_that_comes_before_the_proof_passes_no_check() {
    const CENTS: usize = 300;
    let cluster = cluster();
    let nodes = mainland(&cluster);
    let [stall] = ready(&cluster, [STALL], &[GATEWAY]);
    let village = cut_off_village(&cluster, &nodes);
    let cheat = Cheat::new(&cluster, CHEAT);
    let [old_leaf, _] = spend_the_grant(&cluster, &cheat, &nodes[1]);
    let claim = vec![Body::Receive { source: cheat.grant() }];
    let padding = vec![send(cluster.addresses[MULE], 1, minute()); CENTS];
    let goods = vec![send(cluster.addresses[STALL], GRANT - CENTS as u64, minute())];
    let (id, run) = cheat.sign(&cheat.open(), [claim, padding, goods].concat());
    cheat.give(&village, [run.clone()]);
    let (mut wire, mut link, mut far) = (cheat.wire(&stall), cheat.wire(&nodes[1]), cheat.wire(&village));
    wire.claim_to_be_the_ledger();
    happens_within(7, || {
        relay(&mut wire, &mut link);
        false
    });

    let silent = Cheat::new(&cluster, MULE).wire(&stall);
    silent.claim_to_be_the_ledger();
    wire.show(cheat.bare([run]));
    happens_within(1, || {
        if let Some((label, query)) = wire.take_query() {
            far.send(Light::Query { label, hops_left: 0, query });
        }
        take_report(&mut far).map(|(label, report)| wire.send(Light::Report(label, report))).is_some()
    });
    sleep(Duration::from_millis(100));
    wire.show(old_leaf);
    let seen = first_advice(&stall, &id);
    assert_ne!(seen["advice"], "accept", "{seen}");
}

/// One key draws the route of a restored wallet's only neighbour. He drops her queries on the route, and takes her retries
/// to a certified node that is behind, which costs him no penalty.
#[test]
fn detour_a_lesser_node_s_answer_to_a_retry_does_not_make_a_restored_wallet_fork() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    let [ledger, gateway] = &nodes;
    let [near] = ready(&cluster, [NEAR], &[GATEWAY]);
    let village = cut_off_village(&cluster, &nodes);
    let cheat = Cheat::new(&cluster, CHEAT);
    let leaf = cheat.wire(gateway).leaf(cheat.head);
    let head = settle_on_old_phone(&cluster, gateway);
    let (mut wire, mut links) = (cheat.wire(&near), [cheat.wire(gateway), cheat.wire(&village)]);
    let mule = Cheat::new(&cluster, MULE).wire(&near);
    wire.claim_to_be_the_ledger();

    let wallet = light(&cluster, STALL, &[NEAR]);
    let (id, run) = cheat.sign(&cheat.head, vec![send(head.account, 1, minute())]);
    let mut to_her = cheat.wire(&wallet);
    let old_head = Cheat::new(&cluster, STALL).head;
    let her_blocks = links[1].ask(Item::Tail(old_head, 64)).runs;
    to_her.show(after(&links[1].leaf(old_head), her_blocks));
    to_her.keep(id, after(&leaf, [run]));
    eventually("she claims the cent", || {
        pass_on(&mule, (0, query(&cluster, MULE, Vec::new())));
        while let Some(asked) = wire.take_query() {
            let is_hers = asked.1.question.asker == head.account;
            if !is_hers || asked.1.question.is_check() {
                pass_on(&links[usize::from(is_hers)], asked);
            }
        }
        while let Some((label, report)) = links.iter_mut().find_map(take_report) {
            wire.send(Light::Report(label, report));
        }
        page(&wallet, &id)["claimed"] == true
    });
    drop(wire);
    let is_branded = happens_within(30, || has_conflict(ledger, &head));
    assert!(!is_branded, "she has signed a sequence number again: {}", page(&wallet, &id));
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

/// The cheat reaches a restored wallet two seconds before her honest neighbour does, and takes her first queries to a
/// certified node that is behind. He then claims a long route to the ledger, which gets her next query more time than
/// she listens for. She signs although the neighbour has shown her a newer root, and the way to the gateway.
#[test]
fn latch_two_seconds_alone_with_a_restored_wallet_do_not_make_it_fork() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    let [ledger, gateway] = &nodes;
    let village = cut_off_village(&cluster, &nodes);
    let cheat = Cheat::new(&cluster, CHEAT);
    let leaf = cheat.wire(gateway).leaf(cheat.head);
    let head = settle_on_old_phone(&cluster, gateway);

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
