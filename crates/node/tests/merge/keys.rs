//! Phones that started from a snapshot, and so lack keys.

use std::time::Duration;

use kestrel_lattice::{Acct, Address, BlockId, Checkpoint, Proof, Shelf, Stamp};
use kestrel_node::Message;
use kestrel_sync::Peer;
use kestrel_sync::merge::{self, Retention};

use crate::rig::{FAST, History, Mesh, PEOPLE, SLOW};

/// The owners of the first three phones have never signed anything. Phones 0 and 3 keep all history.
const NEW: [usize; 2] = [1, 2];
const FULL: [usize; 2] = [0, 3];
const RESTORED: usize = 4;

/// Everybody's grant is settled and stamped, and the new phones have the snapshot. No link is up.
fn start() -> (Mesh, History) {
    let settled = History::granting(4);
    let mut mesh = Mesh::new(&[Some(&settled), None, None, Some(&settled), None]);
    FULL.into_iter().for_each(|phone| stamp(&mut mesh, phone, &settled));
    for phone in NEW {
        mesh.phones[phone].set_retention(Retention { budget: Some(1 << 30), ..Retention::KEEP_ALL });
        mesh.join(0, phone, FAST);
        mesh.until(|mesh| mesh.phones[phone].lattice().floor() == 1);
    }
    (mesh, settled)
}

/// Shows a phone the next checkpoint, which anchors all of this history, and the stamp on that.
fn stamp(mesh: &mut Mesh, phone: usize, history: &History) {
    let (phone, ledger) = (&mut mesh.phones[phone], &mesh.fixture.ledger);
    let (lattice, (last, prev)) = (phone.lattice(), phone.lattice().last_checkpoint());
    let is_new = |head: &BlockId| !lattice.standing(lattice.find(head).unwrap()).is_final;
    let mut heads: Vec<BlockId> = history.heads.values().copied().filter(is_new).collect();
    heads.sort_unstable();
    let checkpoint = Checkpoint::sign(&mesh.fixture.network, ledger, last + 1, prev, heads);
    phone.admit(|lattice| lattice.insert_checkpoint(&checkpoint));
    let stamp = merge::Message::Stamp(Stamp::sign(phone.lattice(), ledger, last + 1).unwrap().into());
    phone.link_up(Peer(u64::MAX), ledger.public());
    phone.receive(Peer(u64::MAX), &Message::Merge(stamp).encode(), Duration::ZERO);
    phone.flush(Duration::ZERO).unwrap();
    phone.link_down(Peer(u64::MAX));
}

/// Gives the full phones so many unsettled payments among half of the people.
fn trade(mesh: &mut Mesh, settled: &History, payments: u64) -> History {
    let valley = settled.trade(0..PEOPLE / 2, payments);
    let keys: Vec<_> = (0..PEOPLE / 2).map(|who| mesh.fixture.key(who)).collect();
    for (who, id, block) in &valley.blocks[settled.blocks.len()..] {
        let proof = (valley.heads[who] == *id).then(|| Proof::Signed(keys[*who as usize].sign_block(id)));
        FULL.into_iter().for_each(|phone| _ = mesh.phones[phone].admit(|it| it.insert(id, block, proof.as_ref())));
    }
    valley
}

fn agree(mesh: &Mesh, a: usize, b: usize) -> bool {
    mesh.phones[a].lattice().digest() == mesh.phones[b].lattice().digest()
}

/// The accounts whose keys a phone has learned, each of which must be the right one.
fn learned(mesh: &Mesh, phone: usize) -> Vec<Address> {
    let lattice = mesh.phones[phone].lattice();
    let owner = |(account, key): (Acct, kestrel_lattice::PublicKey)| {
        assert_eq!(lattice.address(account), key.address());
        key.address()
    };
    (0..lattice.shelf().keys()).map(|index| owner(lattice.shelf().key(index))).collect()
}

#[test]
fn a_new_owner_gets_a_small_snapshot_and_one_with_a_past_gets_her_history() {
    let (mut mesh, _) = start();
    assert!(mesh.bytes_to(1) < 80 * PEOPLE as usize, "{}", mesh.bytes_to(1));
    mesh.phones[RESTORED].set_retention(Retention { budget: Some(1 << 30), ..Retention::KEEP_ALL });
    mesh.join(0, RESTORED, FAST);
    mesh.until(|mesh| agree(mesh, 0, RESTORED));
    assert_eq!(mesh.phones[RESTORED].lattice().floor(), 0);
}

#[test]
fn the_keys_of_a_bundle_cross_once_outlast_a_kill_and_are_passed_on_with_its_seals() {
    for payments in [300, 15_000] {
        let (mut mesh, settled) = start();
        trade(&mut mesh, &settled, payments);
        mesh.join(0, 1, SLOW);
        mesh.until(|mesh| !learned(mesh, 1).is_empty());
        let first_life = mesh.phones[1].heard()["keys"];
        mesh.restart(1);
        mesh.join(3, 1, SLOW);
        mesh.until(|mesh| agree(mesh, 0, 1));
        let keys = learned(&mesh, 1).len() as u64;
        assert!(keys < PEOPLE / 2 && first_life + mesh.phones[1].heard()["keys"] < 130 * keys);

        mesh.restart(1);
        mesh.join(1, 2, SLOW);
        mesh.until(|mesh| agree(mesh, 0, 2));
    }
}

#[test]
fn a_neighbour_that_garbles_or_withholds_keys_plants_none_and_only_costs_time() {
    for (payments, is_silent) in [(300, false), (300, true), (15_000, false), (15_000, true)] {
        let (mut mesh, settled) = start();
        trade(&mut mesh, &settled, payments);
        mesh.meddler = Box::new(move |from, message| match message {
            Message::Merge(merge::Message::Keys(..)) if from == 0 && is_silent => vec![],
            Message::Merge(merge::Message::Keys(number, mut keys)) if from == 0 => {
                // The half that seals is swapped for the liar's own.
                let own = keys[0];
                keys.iter_mut().skip(1).for_each(|key| key.0[32..].copy_from_slice(&own.0[32..]));
                vec![Message::Merge(merge::Message::Keys(number, keys[1..].to_vec()))]
            }
            message => vec![message],
        });
        mesh.join(0, 1, SLOW);
        let began = mesh.now;
        mesh.until(|mesh| mesh.now > began + Duration::from_secs(20));
        assert!(learned(&mesh, 1).is_empty() && mesh.phones[1].lattice().provisional() == 0);
        mesh.join(3, 1, SLOW);
        mesh.until(|mesh| agree(mesh, 0, 1));
        assert!(mesh.now < began + Duration::from_secs(60), "{:?}", mesh.now - began);
    }
}

#[test]
fn a_stranger_s_live_payment_is_witnessed_and_relayed_with_no_wait_for_a_round() {
    let (mut mesh, _) = start();
    mesh.join(3, 1, SLOW);
    mesh.join(1, 2, SLOW);
    let quiet = mesh.now + Duration::from_secs(20);
    mesh.until(|mesh| mesh.now > quiet && mesh.phones[3].may_sign());
    let (paid, began) = (mesh.pay(3).unwrap(), mesh.now);
    mesh.until(|mesh| mesh.unsaved.is_empty() && mesh.phones[2].lattice().find(&paid).is_some());
    assert!(mesh.longest_wait < Duration::from_millis(500) && mesh.now < began + Duration::from_secs(1));
    assert_eq!(NEW.map(|phone| learned(&mesh, phone)), [[paid.account]; 2]);
}

#[test]
fn a_phone_does_not_prune_past_a_snapshot_that_it_has_just_lent() {
    let (mut mesh, settled) = start();
    let later = trade(&mut mesh, &settled, 2 * PEOPLE);
    stamp(&mut mesh, 0, &later);
    mesh.phones[0].set_retention(Retention { budget: Some(100_000), ..Retention::KEEP_ALL });
    let lent = mesh.now.as_secs_f64();
    assert!(mesh.until(|mesh| mesh.phones[0].lattice().floor() == 1) < lent + 20.0);
    mesh.until(|mesh| mesh.now.as_secs_f64() > lent + 25.0);
    assert_eq!(mesh.phones[0].lattice().floor(), 1);
    mesh.until(|mesh| mesh.phones[0].lattice().floor() == 2);
}
