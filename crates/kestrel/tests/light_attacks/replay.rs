//! The cheat shows true evidence that is old.

use std::time::{Duration, Instant};

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process, eventually, settle};
use kestrel_lattice::{BlockId, Body, Hash};
use kestrel_light::{Item, Message as Light};
use kestrel_proof::{Base, Evidence, StateRoot};

use super::nodes::{
    BYSTANDER, CHEAT, GATEWAY, MULE, STALL, account, after, await_applied_for_good, await_signing, blocks, cluster,
    first_advice, light, mainland, payment, ready,
};
use super::rig::pay;

/// The cheat pays the stall 40.00 and then some single cents, and signs nothing twice. She claims them all, and restores
/// her wallet on a new phone. He then shows her the 40.00 again in every form that he has kept, first while she is cut off
/// and then beside the gateway. Her till must find no new payment to accept, and she must not claim it again.
fn encore(cents: usize) {
    let cluster = cluster();
    let [ledger, gateway] = mainland(&cluster);
    let (cheat, old_phone) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, STALL));
    let (mut archive, hers) = (cheat.wire(&gateway), old_phone.head.account);
    let (id, run) = cheat.sign(&cheat.head, vec![send(hers, 4000, minute())]);
    let as_first_shown = after(&archive.leaf(cheat.head), [run.clone()]);
    cheat.give(&gateway, [run]);
    archive.leaf(id);
    let listed_as_unclaimed = archive.ask(Item::Payment(id));
    assert!(matches!(&listed_as_unclaimed.bases[..], [Base::Leaf(_, it)] if it.leaf.unclaimed.items().count() == 1));

    let (mut sends, mut claims) = (vec![id], vec![Body::Receive { source: id }]);
    let claim = old_phone.id(&old_phone.head, &claims[0]);
    for _ in 0..cents {
        let (source, run) = cheat.sign(sends.last().unwrap(), vec![send(hers, 1, minute())]);
        archive.keep(source, Evidence::of_run(run));
        sends.push(source);
        claims.push(Body::Receive { source });
    }
    let (head, run) = old_phone.sign(&old_phone.head, claims);
    old_phone.give(&gateway, [run]);
    archive.leaf(head);
    let mut with_her_claim = archive.ask(Item::Payment(id));
    let mut her_claim = archive.leaf(head);
    her_claim.runs = archive.ask(Item::Tail(head, (head.seq + 1 - claim.seq) as u16)).runs;
    her_claim.roots.retain(|root| !with_her_claim.roots.contains(root));
    with_her_claim.append(her_claim);
    let forms = [as_first_shown, listed_as_unclaimed, with_her_claim];

    let [stall] = ready(&cluster, [STALL], &[GATEWAY]);
    let before = stall.get("wallet").1;
    assert_eq!(before["money"]["balance"], GRANT + 4000 + cents as u64);
    drop(stall);
    for dials in [&[][..], &[GATEWAY]] {
        let stall = light(&cluster, STALL, dials);
        let mut wire = cheat.wire(&stall);
        await_signing(&stall);
        for (form, evidence) in forms.iter().enumerate() {
            wire.keep(id, evidence.clone());
            assert!(wire.is_up());
            let seen = first_advice(&stall, &id);
            assert!(seen["advice"] == "risky" && seen["check"] == "maybe-claimed", "form {form}: {seen}");
        }
        assert_eq!(stall.get("wallet").1["money"]["balance"], before["money"]["balance"]);
        if !dials.is_empty() {
            let paid: BlockId = stall.pay(1, cheat.head.account).1["id"].as_str().unwrap().parse().unwrap();
            assert_eq!(paid.seq, head.seq + 1, "she has claimed something again");
            await_applied_for_good(&ledger, paid);
        }
    }
    assert_eq!(account(&ledger, &head)["forked"], false);
    assert_eq!(account(&ledger, &head)["cheat"], false);
}

#[test]
fn encore_a_payment_from_before_what_she_gets_back_is_not_accepted_again() {
    encore(70);
}

#[test]
fn encore_a_payment_whose_claim_is_restored_is_not_accepted_again() {
    encore(3);
}

/// What the stalls have when the cheat comes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Village {
    /// No link at all.
    Apart,
    /// Links in one row.
    Linked,
    /// The same, and a certified node at the end of the row. The ledger is out of reach.
    Certified,
    /// No link, and a state root that is 25 hours newer than his leaves.
    NewerRoot,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Order {
    OldestFirst,
    NewestFirst,
}

#[derive(Debug, PartialEq, Eq)]
struct Outcome {
    /// How many stalls were told to hand over the goods.
    accepted: usize,
    /// After which of the eight payments some stall first knew him for a cheat.
    exposed_after: Option<usize>,
}

const PRICE: u64 = 4900;

/// The cheat keeps his leaf at eight heights, and then spends all his money for good. He offers each of eight stalls 49.00
/// on a fork after another of those leaves. `docs/threat-model.md` has the results.
fn staggered_forks(village: Village, order: Order) -> Outcome {
    let cluster = cluster();
    let [ledger, gateway] = mainland(&cluster);
    let nodes = [2, 3, 4, 5, 6, 7, 8, 9];
    let restoring = nodes.map(|node| light(&cluster, node, &[GATEWAY]));
    let (cheat, bystander) = (Cheat::new(&cluster, CHEAT), cluster.addresses[BYSTANDER]);
    let (mut archive, mut head, mut leaves) = (cheat.wire(&gateway), cheat.head, Vec::new());
    for height in 1..=8 {
        leaves.push((head, archive.leaf(head)));
        // Two blocks apart, so that no leaf names the block that a fork competes with.
        let second = if height < 8 { 1 } else { GRANT - 15 };
        let run;
        (head, run) = cheat.sign(&head, vec![send(bystander, 1, 0), send(bystander, second, 0)]);
        cheat.give(&gateway, [run]);
    }
    archive.leaf(head);
    if order == Order::NewestFirst {
        leaves.reverse();
    }
    restoring.iter().for_each(await_signing);
    drop((restoring, archive, ledger));

    let dials = |node: usize| match village {
        Village::Certified => vec![node - 1],
        Village::Linked if node > 2 => vec![node - 1],
        _ => Vec::new(),
    };
    let stalls = nodes.map(|node| light(&cluster, node, &dials(node)));
    let mut wires = stalls.each_ref().map(|stall| cheat.wire(stall));
    stalls.iter().for_each(await_signing);
    if village == Village::Certified {
        eventually("all have a route", || stalls.iter().all(|stall| stall.status()["route"]["to"] == "certified"));
    }
    if village == Village::NewerRoot {
        // The test signs it with the ledger's key, in place of waiting for a day.
        let ledger = cluster.member(0);
        let root = StateRoot::sign(&ledger.network, &ledger.identity.key, 1000, Hash::MAX, minute() + 25 * 60);
        wires.iter().for_each(|wire| wire.send(Light::Root(root)));
        eventually("all have the root", || stalls.iter().all(|stall| stall.status()["state_root"] == 1000));
    }

    let knows_him = |stall: &Process| stall.status()["light"]["cheats"] == 1;
    let (mut paid, mut accepted, mut exposed_after) = (Vec::new(), Vec::new(), None);
    for (index, (head, leaf)) in leaves.iter().enumerate() {
        let (id, run) = cheat.sign(head, vec![send(cluster.addresses[nodes[index]], PRICE, minute())]);
        let held = stalls.each_ref().map(blocks);
        wires[index].keep(id, after(leaf, [run]));
        let seen = first_advice(&stalls[index], &id);
        println!("{village:?}, {order:?}: stall {index} is told {} with check {}", seen["advice"], seen["check"]);
        paid.push(id);
        if seen["advice"] == "accept" {
            accepted.push(index);
        }
        // He is slow enough for the stalls to learn all that they can in between.
        if village == Village::Certified {
            eventually("all know him", || stalls.iter().all(knows_him));
        } else if village == Village::Linked && (order == Order::OldestFirst || index == 0) {
            eventually("all hold the payment", || stalls.iter().zip(held).all(|(stall, held)| blocks(stall) > held));
        } else if village == Village::Linked {
            std::thread::sleep(Duration::from_secs(1));
        }
        if exposed_after.is_none() && stalls.iter().any(knows_him) {
            exposed_after = Some(index + 1);
        }
    }
    drop((wires, stalls));

    if !accepted.is_empty() {
        let (ledger, began) = (cluster.start(0, &[]), Instant::now());
        let stalls = nodes.map(|node| light(&cluster, node, &[GATEWAY]));
        eventually("all know him", || stalls.iter().all(knows_him));
        println!("{village:?}, {order:?}: all know him {:?} after they began to dial a gateway", began.elapsed());
        for index in &accepted {
            eventually("the ledger has the payment", || payment(&ledger, paid[*index])["verdict"] == "lost");
            eventually("her page has the loss", || stalls[*index].get("wallet").1["money"]["lost"] == PRICE);
        }
        assert_eq!(account(&ledger, &head)["standing"], "arrears");
    }
    Outcome { accepted: accepted.len(), exposed_after }
}

#[test]
fn staggered_forks_pass_at_every_stall_that_is_cut_off() {
    assert_eq!(staggered_forks(Village::Apart, Order::OldestFirst), Outcome { accepted: 8, exposed_after: None });
}

#[test]
fn staggered_forks_pass_at_linked_stalls_too_if_he_shows_the_oldest_leaf_first() {
    assert_eq!(staggered_forks(Village::Linked, Order::OldestFirst), Outcome { accepted: 8, exposed_after: None });
}

#[test]
fn staggered_forks_pass_once_at_linked_stalls_if_he_shows_the_newest_leaf_first() {
    assert_eq!(staggered_forks(Village::Linked, Order::NewestFirst), Outcome { accepted: 1, exposed_after: None });
}

#[test]
fn staggered_forks_pass_nowhere_with_a_certified_node_in_reach() {
    assert_eq!(
        staggered_forks(Village::Certified, Order::OldestFirst),
        Outcome { accepted: 0, exposed_after: Some(1) }
    );
}

#[test]
fn staggered_forks_pass_nowhere_once_the_stalls_have_a_root_a_day_newer() {
    assert_eq!(staggered_forks(Village::NewerRoot, Order::OldestFirst), Outcome { accepted: 0, exposed_after: None });
}

/// More blocks than a full node once showed to link a fork to a leaf.
const DEEP: usize = 300;

/// The cheat spends his whole grant, and that becomes final. Then the ledger goes out of reach. Returns the gateway,
/// and his anchored head.
fn spend_in_a_long_chain(cluster: &Cluster, cheat: &Cheat) -> (Process, BlockId) {
    let [ledger, gateway] = mainland(cluster);
    let to = cluster.addresses[BYSTANDER];
    let (head, run) =
        cheat.sign(&cheat.head, [vec![send(to, 1, 0); DEEP], vec![send(to, GRANT - DEEP as u64, 0)]].concat());
    cheat.give(&gateway, [run]);
    settle(&[&ledger, &gateway]);
    ready(cluster, [STALL], &[1]);
    (gateway, head)
}

/// A payment of the whole grant that beats, by its hash, the first block of [`spend_in_a_long_chain`].
fn replayed(cluster: &Cluster, cheat: &Cheat, to: usize) -> Body {
    let mut rivals = (minute()..).map(|n| send(cluster.addresses[to], GRANT, n));
    rivals.find(|body| cheat.id(&cheat.head, body).hash.0[..2] == [0; 2]).unwrap()
}

#[test]
fn replay_an_old_state_passes_while_she_is_cut_off_and_is_refused_by_a_full_node() {
    let cluster = cluster();
    let mut cheat = Cheat::new(&cluster, CHEAT);
    let (_gateway, _) = spend_in_a_long_chain(&cluster, &cheat);
    let (stall, body) = (cluster.start_compared(STALL, "--light"), replayed(&cluster, &cheat, STALL));
    let id = pay(&mut cheat, &stall, body);
    let seen = payment(&stall, id);
    assert!(seen["verdict"] == "applied" && seen["final"] == false, "{seen}");

    drop(stall);
    let stall = light(&cluster, STALL, &[1]);
    eventually("it has lost", || payment(&stall, id)["verdict"] == "lost");
    await_signing(&stall);
    assert_eq!(stall.get(&format!("accounts/{}", cluster.addresses[STALL])).1["balance"], GRANT);
}

/// The stall once went on calling this applied, though her gateway had proved all that it could.
#[test]
fn mule_an_old_state_replayed_to_an_accomplice_is_refused_too() {
    let cluster = cluster();
    let (cheat, mut mule) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, MULE));
    let (gateway, _) = spend_in_a_long_chain(&cluster, &cheat);
    let (source, dead) = cheat.sign(&cheat.head, vec![replayed(&cluster, &cheat, MULE)]);
    let (id, run) =
        mule.sign(&mule.head, vec![Body::Receive { source }, send(cluster.addresses[STALL], 2 * GRANT, minute())]);
    [&dead, &run].into_iter().for_each(|run| mule.hold(run));
    let stall = light(&cluster, STALL, &[1]);
    mule.wire(&stall).show(mule.prove(&id));
    eventually("the gateway rejects it", || payment(&gateway, id)["verdict"] == "unfunded");
    eventually("so does she", || payment(&stall, id)["verdict"] == "unfunded");
}

/// His leaf hides that he has claimed his grant before, and an old proof of the grant does the rest.
#[test]
fn again_a_second_claim_of_an_old_payment_is_refused_with_a_full_node_in_reach() {
    let cluster = cluster();
    let cheat = Cheat::new(&cluster, CHEAT);
    let (gateway, head) = spend_in_a_long_chain(&cluster, &cheat);
    let bodies = vec![Body::Receive { source: cheat.grant() }, send(cluster.addresses[STALL], GRANT, minute())];
    let (id, run) = cheat.sign(&head, bodies);
    let stall = light(&cluster, STALL, &[1]);
    cheat.wire(&stall).show(cheat.prove(&cheat.grant()));
    cheat.give(&gateway, [run]);
    assert_eq!(payment(&gateway, id)["verdict"], "unfunded");
    eventually("she has judged it", || payment(&stall, id)["verdict"].as_str().is_some_and(|it| it != "waiting"));
    assert_eq!(payment(&stall, id)["verdict"], "unfunded");
}

/// One cheat walks down a row of stalls, and offers each the same 50.00, two seconds apart. Each stall looks at her page
/// after a second. The ledger is out of reach. `docs/threat-model.md` has the figures.
#[test]
#[ignore = "a measurement"]
fn what_one_cheat_takes_from_a_village() {
    const STALLS: std::ops::Range<usize> = 2..10;
    let village = |is_light: bool, links: &str, is_spent: bool| {
        let cluster = cluster();
        let (mut cheat, [ledger, gateway]) = (Cheat::new(&cluster, CHEAT), mainland(&cluster));
        let began = Instant::now();
        cheat.synchronise(&gateway, Some, || began.elapsed().as_secs() >= 6);
        if is_spent {
            cheat.give(&gateway, [cheat.sign(&cheat.head, vec![send(cluster.addresses[BYSTANDER], GRANT, 0)]).1]);
            settle(&[&ledger, &gateway]);
        }
        drop(ledger);
        let start = |node, dials: &[usize]| cluster.start_with(node, dials, if is_light { "--light" } else { "" });
        for stall in Vec::from_iter(STALLS.map(|node| start(node, &[1]))) {
            let checkpoint = gateway.status()["checkpoint"].take();
            eventually("she is ready", || {
                stall.status()["may_sign"] == true && (is_light || stall.status()["checkpoint"] == checkpoint)
            });
        }
        let _gateway = (links == "a row with a full node").then_some(gateway);
        let dials = |node: usize| Vec::from_iter((links != "pairs" || node % 2 == 1).then_some(node - 1));
        let stalls: Vec<Process> = STALLS.map(|node| start(node, &dials(node))).collect();
        std::thread::sleep(std::time::Duration::from_secs(8));
        let (mut lowest, mut advice) = (Hash::MAX, Vec::new());
        for (node, stall) in STALLS.zip(&stalls) {
            // Each payment beats those before it by a little, so that the next can beat it too.
            let rival = |n| Body::send(cluster.addresses[node], GRANT.try_into().unwrap(), minute() - 30 + n);
            let beats = |body: &Body| cheat.id(&cheat.head, body).hash < lowest;
            let body = (0..60).map(rival).filter(beats).max_by_key(|body| cheat.id(&cheat.head, body).hash).unwrap();
            let (id, run) = cheat.sign(&cheat.head, vec![body.clone()]);
            lowest = id.hash;
            match is_light {
                true => _ = pay(&mut cheat, stall, body),
                false => cheat.give(stall, [run]),
            }
            std::thread::sleep(std::time::Duration::from_secs(1));
            advice.push(stall.get(&format!("history/{id}")).1["advice"].as_str().unwrap_or("unseen").to_owned());
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
        println!("light: {is_light}, links: {links}, already spent: {is_spent}: {advice:?}");
    };
    std::thread::scope(|scope| {
        for (is_light, is_spent) in [(false, false), (false, true), (true, false), (true, true)] {
            for links in ["pairs", "a row", "a row with a full node"] {
                scope.spawn(move || village(is_light, links, is_spent));
            }
        }
    });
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
