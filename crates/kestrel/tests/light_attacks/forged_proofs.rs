//! No forged, padded or extreme proof may deceive or crash a wallet.

use std::thread::sleep;
use std::time::Duration;

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{GRANT, eventually};
use kestrel_lattice::{BlockId, Body, Hash};
use kestrel_proof::Base;

use super::nodes::{BYSTANDER, CHEAT, GATEWAY, MULE, STALL, after, cluster, invented, light, mainland, payment, ready};
use super::rig::{CUSTOMER, happens_within};

/// The cheat signs only the far end of each branch, so the proof of his fork is long. It once went to nobody.
#[test]
fn padded_a_long_proof_of_a_fork_reaches_every_light_wallet() {
    let cluster = cluster();
    let [ledger, gateway] = mainland(&cluster);
    drop(ledger);
    let row = [light(&cluster, 2, &[1]), light(&cluster, 3, &[2]), light(&cluster, 4, &[3])];
    for (account, length) in [(MULE, 1), (CHEAT, 1000)] {
        let cheat = Cheat::new(&cluster, account);
        let branch = |n| cheat.sign(&cheat.head, vec![send(cluster.addresses[BYSTANDER], 1, n); length]).1;
        cheat.give(&gateway, [0, 1].map(branch));
    }
    eventually("all know both cheats", || row.iter().all(|wallet| wallet.status()["light"]["cheats"] == 2));
}

/// A key that says it is a full node shows a stall one false proof after another.
#[test]
fn liar_no_forged_or_circular_proof_is_believed() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [stall] = ready(&cluster, [STALL], &[1]);
    let (me, mule) = (cluster.addresses[STALL], Cheat::new(&cluster, MULE));
    for (account, lie) in (13..).zip(0..4) {
        let mut liar = Cheat::new(&cluster, account);
        let (id, run) = liar.sign(&liar.head, vec![send(me, GRANT, minute())]);
        liar.hold(&run);
        let mut evidence = liar.prove(&id);
        let own = evidence.runs.iter().position(|run| run.account == id.account).unwrap();
        match lie {
            0 => evidence.runs[own].proof = evidence.runs[1 - own].proof.clone(),
            1 => evidence.runs[own].proof = None,
            2 => evidence.runs[own].bodies[0] = Body::mint(GRANT.try_into().unwrap()),
            _ => evidence.runs[1 - own].bodies.push(send(id.account, GRANT, 0)),
        }
        let mut wire = liar.wire(&stall);
        wire.claim_to_be_the_ledger();
        wire.keep(id, evidence);
        // The stall asks about a payment that she lacks, and the liar's route may swallow that question.
        let (status, answer) = stall.get(&format!("payments/{id}"));
        assert!(status == 404 || status == 503 && answer["code"] == "looking-up", "lie {lie}: {status} {answer}");
    }

    // Two keys pass one sum back and forth, each claiming it before it is sent. Hashes leave one end of that open.
    let cheat = Cheat::new(&cluster, CHEAT);
    let promised = BlockId { seq: mule.head.seq + 2, hash: Hash([7; 32]), ..mule.head };
    let (source, there) =
        cheat.sign(&cheat.head, vec![Body::Receive { source: promised }, send(mule.head.account, 9 * GRANT, 0)]);
    let bodies = vec![Body::Receive { source }, send(cheat.head.account, 9 * GRANT, 0), send(me, GRANT, minute())];
    let (id, back) = mule.sign(&mule.head, bodies);
    cheat.wire(&stall).show(after(&cheat.wire(&gateway).leaf(cheat.head), [there]));
    mule.wire(&stall).show(after(&mule.wire(&gateway).leaf(mule.head), [back]));
    eventually("she has heard of it", || payment(&stall, id)["verdict"].is_string());
    assert_eq!(payment(&stall, id)["verdict"], "waiting");
}

/// She was paid while her phone was off. A neighbour shows her her own newest leaf, with its list hidden.
#[test]
fn veil_a_leaf_with_hidden_lists_does_not_hide_a_final_payment() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    ready(&cluster, [STALL], &[GATEWAY]);
    let (cheat, her_head) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, STALL).head);
    let payer = Cheat::new(&cluster, BYSTANDER);
    let (id, run) = payer.sign(&payer.head, vec![send(her_head.account, 1000, minute())]);
    payer.give(&gateway, [run]);
    payer.wire(&gateway).leaf(id);
    let mut leaf = cheat.wire(&gateway).leaf(her_head);
    for base in &mut leaf.bases {
        if let Base::Leaf(_, proof) = base {
            assert_eq!(proof.leaf.unclaimed.items().count(), 1);
            proof.leaf.unclaimed = kestrel_proof::MerkleProof::Hidden(proof.leaf.unclaimed.root());
        }
    }
    let stall = light(&cluster, STALL, &[]);
    cheat.wire(&stall).show(leaf);
    let _neighbour = light(&cluster, CUSTOMER, &[GATEWAY, STALL]);
    eventually("she has a route", || stall.status()["route"]["to"] == "ledger");
    assert!(happens_within(130, || payment(&stall, id)["final"] == true), "she has not heard of the payment");
}

/// Unfunded, waiting, lost and dead sends of the largest amount, with the last minute on their clocks.
#[test]
fn extremes_no_amount_or_clock_crashes_a_payee() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [stall] = ready(&cluster, [STALL], &[GATEWAY]);
    let huge = |minute| vec![send(cluster.addresses[STALL], kestrel_lattice::Amount::MOST, minute); 5];
    let (cheat, mule) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, MULE));
    let read_pages = || {
        for path in ["wallet", "history", "status"] {
            assert_eq!(stall.get(path).0, 200, "{}", stall.log());
        }
    };
    let leaves = [&cheat, &mule].map(|it| it.wire(&gateway).leaf(it.head));
    let (last, unfunded) = cheat.sign(&cheat.head, huge(u32::MAX));
    let waiting = mule.sign(&mule.head, [invented(&mule, 1), huge(u32::MAX)].concat()).1;
    let mut wire = cheat.wire(&stall);
    wire.show(after(&leaves[0], [unfunded]));
    wire.show(after(&leaves[1], [waiting]));
    read_pages();
    eventually("it is final", || payment(&stall, last)["final"] == true);
    read_pages();
    wire.show(after(&leaves[0], [cheat.sign(&cheat.head, huge(0)).1]));
    wire.show(after(&leaves[1], [mule.sign(&mule.head, huge(0)).1]));
    sleep(Duration::from_secs(3));
    read_pages();
}
