//! The cheat shows true evidence that is old.

use std::time::{Duration, Instant};

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{GRANT, Process, eventually};
use kestrel_lattice::{BlockId, Body, Hash};
use kestrel_light::{Item, Message as Light};
use kestrel_proof::{Base, Evidence, StateRoot};

use super::{
    BYSTANDER, CHEAT, GATEWAY, STALL, account, after, await_applied_for_good, await_signing, blocks, cluster,
    first_advice, light, mainland, payment, ready,
};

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
fn encore_nor_is_one_whose_claim_she_gets_back() {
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
