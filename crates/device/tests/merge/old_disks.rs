//! A full node goes back to an old disk, and only a walker joins it to the node that has the blocks which it has lost.

use kestrel_lattice::fixture::send;
use kestrel_lattice::{Block, BlockId, StoredProof};
use kestrel_store::MemoryDisk;

use super::SHARED;
use super::carried::{agree, mesh, settle, wait};
use super::rig::{Mesh, PEOPLE, SLOW};

const READER: usize = 0;
const PACKER: usize = 1;
const WALKER: usize = 2;
const OTHER_WALKER: usize = 3;
const BYSTANDER: u64 = 9;

fn visit(mesh: &mut Mesh, walker: usize, node: usize) {
    mesh.join(node, walker, SLOW);
    wait(mesh, 25);
    mesh.cut_off(walker);
    wait(mesh, 5);
}

fn round_trip(mesh: &mut Mesh, walker: usize) {
    visit(mesh, walker, PACKER);
    visit(mesh, walker, READER);
}

/// Two valleys that the walker has merged.
fn merged() -> Mesh {
    let (mut mesh, _) = mesh(&[&SHARED.trade(0..200, 300), &SHARED.trade(200..PEOPLE, 300)], 2);
    (0..2).for_each(|phone| settle(&mut mesh, phone, &SHARED));
    while !agree(&mut mesh) {
        round_trip(&mut mesh, WALKER);
    }
    round_trip(&mut mesh, WALKER);
    mesh
}

fn restart_from(mesh: &mut Mesh, disk: MemoryDisk) {
    mesh.disks[READER] = disk;
    mesh.restart(READER);
}

/// The packer hears of a payment by somebody who has not traded, and whom no walker meets.
fn hear_payment(mesh: &mut Mesh, head: &mut BlockId) {
    let block = Block::after(head, send(head.account, 1));
    *head = mesh.fixture.network.id(&block);
    let proof = StoredProof::Signed(mesh.fixture.key(BYSTANDER).sign_block(head));
    mesh.phones[PACKER].admit(|lattice| _ = lattice.insert(head, &block, Some(&proof)));
}

/// The reader's disk from before the valleys traded.
fn old_disk() -> MemoryDisk {
    let (mut mesh, _) = mesh(&[&SHARED], 0);
    settle(&mut mesh, READER, &SHARED);
    mesh.phones[READER].sync().unwrap();
    mesh.disks[READER].copy()
}

#[test]
fn a_walker_brings_back_the_blocks_that_a_node_had_sent_before_it_lost_them() {
    for disk in [old_disk(), MemoryDisk::default()] {
        let mut mesh = merged();
        restart_from(&mut mesh, disk);
        (0..3).for_each(|_| round_trip(&mut mesh, WALKER));
        assert!(agree(&mut mesh));
    }
}

#[test]
fn a_walker_who_has_never_heard_the_advertisements_of_a_lost_disk_brings_its_blocks_back() {
    let mut mesh = merged();
    restart_from(&mut mesh, old_disk());
    (0..4).for_each(|_| round_trip(&mut mesh, OTHER_WALKER));
    assert!(agree(&mut mesh));
}

#[test]
fn a_request_that_was_made_from_the_lost_disk_says_nothing_of_what_the_node_holds_now() {
    let (mut mesh, mut head) = (merged(), SHARED.heads[&BYSTANDER]);
    hear_payment(&mut mesh, &mut head);
    round_trip(&mut mesh, WALKER);
    let held = mesh.phones[PACKER].lattice().len();
    assert_eq!(mesh.phones[READER].lattice().len(), held - 1, "the request for that payment is on its way");

    restart_from(&mut mesh, old_disk());
    visit(&mut mesh, WALKER, READER);
    for _ in 0..4 {
        // The packer's log grows after each bundle, so it never advertises the mark of the last one.
        mesh.join(PACKER, WALKER, SLOW);
        wait(&mut mesh, 10);
        hear_payment(&mut mesh, &mut head);
        wait(&mut mesh, 40);
        mesh.cut_off(WALKER);
        visit(&mut mesh, WALKER, READER);
    }
    assert!(mesh.phones[READER].lattice().len() >= held);
}

/// The packer has dropped its bundle for that request, since the lost disk had withdrawn it.
#[test]
fn a_request_that_is_still_open_on_an_old_disk_is_answered_again() {
    for restarts in 0..3 {
        let (mut mesh, mut head) = (merged(), SHARED.heads[&BYSTANDER]);
        hear_payment(&mut mesh, &mut head);
        round_trip(&mut mesh, WALKER);
        mesh.phones[READER].sync().unwrap();
        let disk = mesh.disks[READER].copy();
        hear_payment(&mut mesh, &mut head);
        round_trip(&mut mesh, WALKER);
        visit(&mut mesh, WALKER, PACKER);

        restart_from(&mut mesh, disk);
        // Her serial numbers overtake those of the lost disk.
        for _ in 0..restarts {
            visit(&mut mesh, OTHER_WALKER, READER);
            mesh.restart(READER);
        }
        (0..4).for_each(|_| round_trip(&mut mesh, OTHER_WALKER));
        assert!(mesh.phones[READER].lattice().find(&head).is_some(), "after {restarts} more restarts");
    }
}
