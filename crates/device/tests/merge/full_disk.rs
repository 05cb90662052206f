//! A disk that fills in the middle of a merge. What it refuses stays in memory, and a phone has little of that.

use std::sync::LazyLock;

use kestrel_device::{Device, Message};
use kestrel_lattice::{Checkpoint, Handover, Hash, Ref, SecretKey, Successor};
use kestrel_sync::{Config, Peer, gossip};

use super::SHARED;
use super::floods::wait;
use super::rig::{FAST, History, Mesh, PEOPLE};

const SLICE: u32 = Config::DEFAULT.slice_blocks as u32;
static FOUR_SLICES: LazyLock<History> = LazyLock::new(|| SHARED.trade(0..PEOPLE, 2 * u64::from(SLICE)));

/// Phone 0 has written the first slice of a bundle, and has no links and no more room.
fn out_of_room(history: &History) -> Mesh {
    let mut mesh = Mesh::new(&[Some(&SHARED), Some(history)]);
    mesh.join(0, 1, FAST);
    mesh.until(|mesh| mesh.phones[0].is_admitting());
    mesh.cut_off(0);
    mesh.phones[0].sync().unwrap();
    mesh.disks[0].set_room(Some(0));
    mesh
}

/// The first checkpoint of a new ledger key.
fn new_key(mesh: &Mesh) -> Checkpoint {
    let (network, key) = (&mesh.fixture.network, SecretKey::from_seed([5; 32]));
    let successor = Successor { key: key.public(), after: 0, repeats_to: 1 };
    let handover = Handover::sign_with_milestones(network, &mesh.fixture.key(0), 1, successor, Vec::new());
    Checkpoint { handover: Some(handover.into()), ..Checkpoint::sign(network, &key, 1, Hash::default(), Vec::new()) }
}

fn hear_of_new_key(mesh: &mut Mesh) {
    let message = Message::from(gossip::Message::Checkpoints(vec![new_key(mesh)]));
    mesh.join(0, 1, FAST);
    mesh.phones[0].receive(Peer(1), &message.encode(), Default::default());
    mesh.cut_off(0);
}

fn start_with_new_key(mesh: &mut Mesh) {
    let network = mesh.fixture.network.with_handover(Some(&new_key(mesh)));
    let identity = mesh.phones[0].identity().clone();
    mesh.phones[0] = Device::open(mesh.disks[0].clone(), &network, identity, [0; 32]).unwrap();
}

fn has_all(mesh: &Mesh, history: &History) -> bool {
    let lattice = mesh.phones[0].lattice();
    history.heads.values().all(|head| lattice.find(head).is_some())
        && (0..lattice.len()).all(|at| lattice.is_provable(Ref(at)))
}

fn new_key_waits_for_room(learn_of_key: fn(&mut Mesh)) {
    let mut mesh = out_of_room(&FOUR_SLICES);
    let written = mesh.phones[0].lattice().len();
    learn_of_key(&mut mesh);
    wait(&mut mesh, 30);
    assert!(mesh.phones[0].lattice().len() <= written + SLICE, "the rest of the bundle is in memory");
    assert!(!mesh.phones[0].keep_final(), "it answers by the old key");

    mesh.disks[0].set_room(None);
    assert!(!mesh.phones[0].may_sign());
    wait(&mut mesh, 5);
    assert!(mesh.phones[0].lattice().network().handover().is_some() && mesh.phones[0].keep_final());
    assert!(has_all(&mesh, &FOUR_SLICES));
}

#[test]
fn a_new_ledger_key_does_not_put_the_rest_of_a_bundle_in_memory() {
    new_key_waits_for_room(hear_of_new_key);
}

#[test]
fn a_start_with_a_new_ledger_key_does_not_put_the_rest_of_a_bundle_in_memory() {
    new_key_waits_for_room(start_with_new_key);
}

/// Each start pushes the last slice, and cannot write it.
#[test]
fn starts_on_a_full_disk_do_not_count_as_killed_ones() {
    for start in [start_with_new_key, |mesh: &mut Mesh| mesh.restart(0)] {
        let mut mesh = out_of_room(&super::VALLEYS[0]);
        (0..4).for_each(|_| start(&mut mesh));
        assert!(has_all(&mesh, &super::VALLEYS[0]), "the merge was given up");
    }
}
