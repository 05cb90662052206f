//! Ledgers that share a key go separate ways, and a new key brings every node back to one set of verdicts.

use std::path::Path;

use crate::rig::*;
use kestrel_lattice::*;
use kestrel_ledger::*;
use rand::Rng;
use rand::seq::SliceRandom;

type Node = Lattice<MemoryStore>;

fn reopen(node: &Node) -> Node {
    Lattice::new(node.network().with_handover(None), node.store().clone())
}

/// Takes old blocks off the heap, and makes the snapshot that the next start begins from.
fn archive(node: &mut Node) {
    node.store_mut().archived = node.len();
    node.evict(usize::MAX);
    let snapshot = [node.begin_snapshot(), node.continue_snapshot(usize::MAX).unwrap().0].concat();
    node.store_mut().snapshot = Some(snapshot);
}

fn outcome(node: &Node) -> plain::Outcome {
    plain::Outcome { counted: 0, ..plain::said_and_due(node).0 }
}

fn checkpoints(node: &Node) -> Vec<Checkpoint> {
    node.checkpoints_after(0).map(|index| node.store().checkpoint(index)).collect()
}

fn copy_blocks(from: &Node, to: &mut Node) {
    from.refs(0..from.len())
        .for_each(|at| _ = to.insert_with_proof(&from.id(at), &from.block(at), from.proof(at).as_ref()));
    to.update();
}

/// The economy goes on from where it is, and a ledger with this node's past settles it. The economy is then put back.
fn go_on(economy: &mut Economy, from: &Node, key: &SecretKey, runs: usize) -> Node {
    let (mut node, shared) = (reopen(from), economy.blocks.clone());
    for _ in 0..runs {
        economy.grow(1);
        economy.show(&mut node);
        let ((number, prev), heads) = (node.last_checkpoint(), node.propose(20).heads);
        node.insert_checkpoint(&Checkpoint::sign(node.network(), key, number + 1, prev, heads));
        node.update();
    }
    economy.blocks = shared;
    node
}

fn hand_over(economy: &Economy, sides: &[Node], key: &SecretKey) -> Node {
    let mut merged = Lattice::new(economy.fixture.network.clone(), MemoryStore::default());
    sides.iter().for_each(|side| copy_blocks(side, &mut merged));
    let plan = HandoverPlan::new(sides, &merged, true);
    assert!(plan.incomplete.is_empty());
    plan.sign(&mut merged, &economy.fixture.key(0), key, 1);
    let (said, due) = plain::said_and_due(&merged);
    assert_eq!(said, due);
    assert!(checkpoints(&merged).iter().all(|checkpoint| checkpoint.is_authentic(merged.network())));

    let changes = plan.changes(&merged);
    for (rank, side) in sides.iter().enumerate() {
        for at in side.refs(0..side.len()).filter(|at| side.status(*at).is_final) {
            let here = merged.find(&side.id(at)).unwrap();
            let is_same = (merged.status(here), merged.moved(here)) == (side.status(at), side.moved(at));
            assert!(is_same || rank > 0, "the first side's verdicts all stand");
            let is_send = matches!(side.record(at).body, LocalBody::Send { .. });
            assert!(!is_send || is_same || changes.iter().any(|change| change.id == side.id(at)));
            if side.is_anchored(at) {
                let is_overruled = merged.status(here) == BlockStatus { verdict: Verdict::Lost, is_final: true };
                assert!(merged.is_anchored(here) || is_overruled);
            }
        }
    }
    let mut database = Sqlite::create(Path::new(":memory:"), merged.network()).unwrap();
    record_checkpoints(&merged, key, &mut database).unwrap();
    let mut rebuilt = Lattice::new(database.network().clone(), MemoryStore::default());
    while catch_up(&mut database, &mut rebuilt, 7).unwrap() {}
    assert_eq!(rebuilt.last_checkpoint(), merged.last_checkpoint(), "the new database needs nothing else");
    merged
}

/// Gives a node the handover, and then the rest in any order, again and again as peers would, with restarts between.
fn follow(economy: &mut Economy, mut node: Node, merged: &Node) -> Node {
    copy_blocks(merged, &mut node);
    let (before, mut rest) = (outcome(&node), checkpoints(merged));
    node.insert_checkpoint(merged.network().handover().unwrap());
    node.update();
    let was_switching = node.is_switching();
    for _ in 0..2 {
        rest.shuffle(&mut economy.rng);
        for checkpoint in &rest {
            if was_switching && node.is_switching() {
                assert_eq!(outcome(&node), before, "no verdict changes until they all do");
            }
            node.insert_checkpoint(checkpoint);
            node.update();
            if economy.rng.random_bool(0.05) {
                archive(&mut node);
            }
            if economy.rng.random_bool(0.1) {
                node = reopen(&node);
            }
        }
    }
    for node in [&node, &reopen(&node)] {
        assert_eq!((node.is_disputed(), node.last_checkpoint()), (false, merged.last_checkpoint()));
        assert_eq!(node.network().ledger(), merged.network().ledger());
    }
    node
}

fn agree(mut node: Node, merged: &Node) {
    let mut merged = reopen(merged);
    copy_blocks(&node, &mut merged);
    copy_blocks(&merged, &mut node);
    assert_eq!((outcome(&node), node.digest()), (outcome(&merged), merged.digest()));
}

#[test]
fn every_node_ends_with_the_same_verdicts_whichever_side_it_was_on() {
    for seed in 0..40 {
        let mut economy = Economy::new(seed);
        let (old, empty) = (economy.fixture.ledger.clone(), Process::new(&economy.fixture).lattice);
        let [new, newer] = [1, 2].map(|n| SecretKey::from_seed([n; 32]));
        // The agency never hears of this side, which parts first.
        let unknown = go_on(&mut economy, &empty, &old, 3);
        economy.grow(10);
        let common = go_on(&mut economy, &empty, &old, seed as usize % 4);
        copy_into_economy(&mut economy, &common);
        let sides = [6, 9, 2].map(|runs| go_on(&mut economy, &common, &old, runs));
        let mut alarmed = reopen(&sides[1]);
        alarmed.insert_checkpoint(&checkpoints(&sides[0])[common.last_checkpoint().0 as usize]);

        let merged = hand_over(&economy, &sides, &new);
        for node in sides.iter().chain([&empty, &common, &alarmed, &unknown]) {
            let mut node = follow(&mut economy, reopen(node), &merged);
            for stale in checkpoints(&unknown).iter().chain(&checkpoints(&sides[1])) {
                assert!(!stale.is_authentic(node.network()) || !node.insert_checkpoint(stale), "the old key is void");
            }
            agree(node, &merged);
        }

        // The new key equivocates too, and this time the agency has the unknown side.
        let switched = follow(&mut economy, reopen(&sides[1]), &merged);
        let [left, right] = [&merged, &switched].map(|from| go_on(&mut economy, from, &new, 3));
        let later = [left, right, follow(&mut economy, reopen(&unknown), &merged)];
        let last = hand_over(&economy, &later, &newer);
        for node in later.iter().chain([&empty, &sides[2]]) {
            let mut node = follow(&mut economy, reopen(node), &last);
            node.insert_checkpoint(merged.network().handover().unwrap());
            assert_eq!(node.network().ledger(), &newer.public());
            agree(node, &last);
        }
    }
}

fn copy_into_economy(economy: &mut Economy, node: &Node) {
    economy.blocks = node
        .refs(0..node.len())
        .map(|at| (node.id(at), node.block(at), node.stored_proof(at)))
        .chain(std::mem::take(&mut economy.blocks).into_iter().filter(|(id, ..)| node.find(id).is_none()))
        .collect();
}

#[test]
fn only_the_agency_names_a_new_key() {
    let (fixture, key) = (Economy::new(0).fixture, SecretKey::from_seed([1; 32]));
    let network = &fixture.network;
    let carrier = |agency: &SecretKey, signer: &SecretKey, number| {
        let handover = Handover::sign(network, agency, 1, Successor { key: key.public(), after: 4, repeats_to: 9 });
        Checkpoint {
            handover: Some(handover.into()),
            ..Checkpoint::sign(network, signer, number, Hash::MAX, Vec::new())
        }
    };
    let genuine = carrier(&fixture.key(0), &key, 5);
    assert!(genuine.is_authentic(network));
    let mut altered = genuine.clone();
    altered.handover.as_mut().unwrap().successors[0].repeats_to = 5;
    for forged in [
        carrier(&fixture.ledger, &key, 5),
        carrier(&fixture.key(0), &fixture.ledger, 5),
        carrier(&fixture.key(0), &key, 6),
        Checkpoint { signature: Signature::default(), ..genuine.clone() },
        altered,
    ] {
        assert!(forged.is_forged(network));
    }
    let after = network.with_handover(Some(&genuine));
    let signed = |key, number| Checkpoint::sign(network, key, number, Hash::MAX, Vec::new()).is_authentic(&after);
    assert_eq!(
        [signed(&fixture.ledger, 4), signed(&fixture.ledger, 5), signed(&key, 4), signed(&key, 6)],
        [true, false, false, true]
    );
}
