//! The attacks of the fourth audit: on the hold-down of routes, on the end of a check, and on what counts as an answer.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process, agree, eventually, settle};
use kestrel_adversary::wire::Wire;
use kestrel_lattice::{BlockId, Body};
use kestrel_light::{Destination, Item, Message as Light, Query, Question, Report, Request, Route, Want, WatchRequest};
use kestrel_node::Message;
use kestrel_proof::Evidence;
use serde_json::Value;

use super::third_audit::{happens_within, relay, spend_the_grant};
use super::{
    BYSTANDER, CHEAT, GATEWAY, MULE, STALL, after, await_applied_for_good, await_signing, cluster, first_advice,
    has_advice, has_conflict, invented, light, mainland, page, payment, ready, show_pages,
};

/// An honest light wallet between the gateway and the stall.
pub const NEAR: usize = 4;
/// A certified node that is cut off from the ledger.
pub const VILLAGE: usize = 5;

pub fn route_to(destination: Destination) -> Light {
    Light::Route(Some(Route { destination, path: vec![[0; 4]] }))
}

pub fn take_report(wire: &mut Wire) -> Option<(u32, Box<Report>)> {
    wire.take(|it| match it {
        Message::Light(Light::Report(label, report)) => Some((*label, report.clone())),
        _ => None,
    })
}

pub fn pass_on(wire: &Wire, (label, query): (u32, Box<Query>)) {
    wire.send(Light::Query { label, hops_left: u8::MAX, query });
}

/// A query of an attacker's own.
pub fn query(cluster: &Cluster, account: usize, wants: Vec<Want>) -> Box<Query> {
    let (member, asker) = (cluster.member(account), cluster.addresses[account]);
    let request = Request::Watch(WatchRequest { wants, ..WatchRequest::default() });
    let question = Question { challenge: rand::random(), asker, request };
    Box::new(Query::sign(&member.network, &member.identity.key, question, Evidence::default()))
}

/// Starts a certified node that holds all that is final so far, and has no links.
pub fn cut_off_village(cluster: &Cluster, [ledger, gateway]: &[Process; 2]) -> Process {
    let village = cluster.start(VILLAGE, &[GATEWAY]);
    settle(&[&village]);
    agree(&[ledger, gateway, &village]);
    eventually("it has the root", || village.status()["state_root"] == ledger.status()["checkpoint"]);
    await_signing(&village);
    drop(village);
    let village = cluster.start(VILLAGE, &[]);
    eventually("it serves", || village.status()["certified"] == true);
    village
}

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
fn flap_nor_does_it_make_a_restored_wallet_fork() {
    let cluster = cluster();
    let nodes = mainland(&cluster);
    let [ledger, gateway] = &nodes;
    let [near] = ready(&cluster, [NEAR], &[GATEWAY]);
    let village = cut_off_village(&cluster, &nodes);
    let (cheat, old_phone) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, STALL));
    let leaf = cheat.wire(gateway).leaf(cheat.head);
    let (head, run) = old_phone.sign(&old_phone.head, vec![send(cluster.addresses[BYSTANDER], 1, minute()); 2]);
    old_phone.give(gateway, [run]);
    await_applied_for_good(gateway, head);

    let (id, run) = cheat.sign(&cheat.head, vec![send(head.account, 1, minute())]);
    let wallet = while_flapping(&cluster, &near, gateway, || {
        let wallet = light(&cluster, STALL, &[NEAR]);
        let (mut wire, mut link) = (cheat.wire(&wallet), cheat.wire(&village));
        wire.send(route_to(Destination::Certified));
        wire.keep(id, after(&leaf, [run]));
        happens_within(90, || {
            relay(&mut wire, &mut link);
            page(&wallet, &id)["claimed"] == true
        });
        wallet
    });
    eventually("she claims the cent", || page(&wallet, &id)["claimed"] == true);
    let is_branded = happens_within(20, || has_conflict(ledger, &head));
    assert!(!is_branded, "she has signed a sequence number again: {}", page(&wallet, &id));
}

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
    let (cheat, old_phone) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, STALL));
    let leaf = cheat.wire(gateway).leaf(cheat.head);
    let (head, run) = old_phone.sign(&old_phone.head, vec![send(cluster.addresses[BYSTANDER], 1, minute()); 2]);
    old_phone.give(gateway, [run]);
    await_applied_for_good(gateway, head);
    let (mut wire, mut links) = (cheat.wire(&near), [cheat.wire(gateway), cheat.wire(&village)]);
    let mule = Cheat::new(&cluster, MULE).wire(&near);
    wire.claim_to_be_the_ledger();

    let wallet = light(&cluster, STALL, &[NEAR]);
    let (id, run) = cheat.sign(&cheat.head, vec![send(head.account, 1, minute())]);
    let mut to_her = cheat.wire(&wallet);
    let her_blocks = links[1].ask(Item::Tail(old_phone.head, 64)).runs;
    to_her.show(after(&links[1].leaf(old_phone.head), her_blocks));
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
fn treadmill_nor_do_they_stop_the_ledger() {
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
fn treadmill_nor_do_open_queries_in_the_name_of_a_long_waiting_chain() {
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

/// The cheat paid the stall 40.00 long ago, and she claimed it. She has since restored her wallet. He shows her the payment
/// as he did then, together with her own claim of it, and signs nothing twice. Her till must find no new payment to accept.
#[test]
fn encore_an_old_payment_that_comes_with_her_claim_of_it_is_not_accepted_again() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let (cheat, old_phone) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, STALL));
    let (id, run) = cheat.sign(&cheat.head, vec![send(cluster.addresses[STALL], 4000, minute())]);
    let mut archive = cheat.wire(&gateway);
    let mut evidence = after(&archive.leaf(cheat.head), [run.clone()]);
    cheat.give(&gateway, [run]);
    let (claim, run) = old_phone.sign(&old_phone.head, vec![Body::Receive { source: id }]);
    old_phone.give(&gateway, [run.clone()]);
    evidence.append(after(&archive.leaf(claim), [run]));
    let (head, run) = old_phone.sign(&claim, vec![send(cluster.addresses[BYSTANDER], 1, minute()); 70]);
    old_phone.give(&gateway, [run]);
    archive.leaf(head);

    let [stall] = ready(&cluster, [STALL], &[GATEWAY]);
    cheat.wire(&stall).show(evidence);
    let seen = first_advice(&stall, &id);
    assert!(seen["advice"] == "risky" && seen["check"] == "maybe-claimed", "{seen}");
}
