//! A large bundle goes in slices, each of which is admitted as it arrives.

use std::sync::LazyLock;

use kestrel_sync::Config;
use kestrel_sync::transfer::PieceStore;

use super::SHARED;
use super::rig::{History, Mesh, SLOW};

const CONFIG: Config = Config { bundle_slice_blocks: 25_000, ..Config::DEFAULT };

/// Six villages that trade a little with each other, with aggregate signatures.
static VILLAGES: LazyLock<History> = LazyLock::new(|| {
    let mut history = SHARED.clone();
    for round in 0..2 {
        for start in (10..390).step_by(64) {
            history = history.trade(start + round..start + 60, 3000);
        }
        history = history.trade(round..390, 40);
    }
    history.garbled = Some(Vec::new());
    history
});

/// Phone 0 has the villages' blocks, and so has each other phone that is `true`.
fn mesh(others: &[bool]) -> Mesh {
    let histories = [true].iter().chain(others).map(|has| Some(if *has { &*VILLAGES } else { &*SHARED }));
    let mut mesh = Mesh::new(&Vec::from_iter(histories));
    mesh.phones.iter_mut().for_each(|phone| phone.set_config(CONFIG));
    mesh
}

/// Runs until phone 1 has admitted a slice, and returns the bundle's size.
fn until_first_slice(mesh: &mut Mesh) -> usize {
    let before = mesh.phones[1].lattice().len();
    mesh.join(0, 1, SLOW);
    mesh.until(|mesh| mesh.phones[1].lattice().len() > before && !mesh.phones[1].is_admitting());
    let progress = mesh.phones[1].merge_progress().expect("more is to come");
    assert!(2 * progress.held < progress.total, "{progress:?}");
    progress.total as usize
}

#[test]
fn a_contact_that_ends_early_leaves_blocks_that_can_be_passed_on() {
    let mut mesh = mesh(&[false, false]);
    until_first_slice(&mut mesh);
    mesh.cut_off(0);
    mesh.join(1, 2, SLOW);
    mesh.until(|mesh| mesh.phones[1].lattice().digest() == mesh.phones[2].lattice().digest());
    assert!(mesh.phones[2].lattice().len() as usize > SHARED.blocks.len() + 10_000);
    mesh.join(0, 1, SLOW);
    mesh.until(|mesh| mesh.agrees());
}

#[test]
fn slices_cross_a_line_of_phones_once() {
    let mut mesh = mesh(&[false, false, false]);
    mesh.join(1, 2, SLOW);
    mesh.join(2, 3, SLOW);
    let size = until_first_slice(&mut mesh);
    mesh.until(|mesh| mesh.agrees());
    assert!(mesh.bytes_to(3) < size + size / 10, "{} for {size}", mesh.bytes_to(3));
}

#[test]
fn a_restart_or_another_packer_goes_on_after_the_slices_that_are_in() {
    for (restarts, packer) in [(&[1][..], 0), (&[0], 2), (&[0, 1], 2)] {
        let mut mesh = mesh(&[false, true]);
        let size = until_first_slice(&mut mesh);
        // The pieces that are in flight are counted already, and go with the link.
        let (before, left) = (mesh.bytes_to(1), size - mesh.phones[1].merge_progress().unwrap().held as usize);
        restarts.iter().for_each(|phone| mesh.restart(*phone));
        mesh.join(packer, 1, SLOW);
        mesh.until(|mesh| mesh.agrees());
        let sent = mesh.bytes_to(1) - before;
        assert!(sent < left + left / 20, "{restarts:?}: {sent} for {left}");
    }
}

#[test]
fn a_relay_keeps_each_aggregate_in_one_slice() {
    let mut mesh = mesh(&[false, false]);
    let size = until_first_slice(&mut mesh);
    mesh.until(|mesh| mesh.phones[0].lattice().digest() == mesh.phones[1].lattice().digest());
    // A payment of its own makes the relay pack a new bundle.
    mesh.until(|mesh| mesh.pay(1).is_ok());
    mesh.cut_off(0);
    let mut bundles = mesh.disks[1].clone();
    bundles.ids().into_iter().for_each(|id| PieceStore::remove(&mut bundles, id));
    mesh.restart(1);
    mesh.phones[1].set_config(CONFIG);
    mesh.join(1, 2, SLOW);
    let before = mesh.phones[2].lattice().len();
    mesh.until(|mesh| mesh.phones[2].lattice().len() > before + 1000);
    assert!(mesh.phones[2].merge_progress().is_some_and(|progress| progress.held < progress.total));
    mesh.until(|mesh| mesh.phones[1].lattice().digest() == mesh.phones[2].lattice().digest());
    assert!(mesh.bytes_to(2) < size + size / 10, "{} for {size}", mesh.bytes_to(2));
}
