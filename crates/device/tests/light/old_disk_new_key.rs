//! An old disk has lost the proof of a payment, and after a new ledger key nobody can give that proof back.

use kestrel_lattice::{BlockId, BlockStore, Ref, Verdict};
use kestrel_store::MemoryDisk;

use super::ledger_key::replace_ledger;
use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const WALKER: usize = 2;
const SOURCE: usize = 3;
const PAYER: usize = 4;
const PAYEE: usize = 5;

/// Replaces the ledger's key, and voids no checkpoint.
fn rotate_ledger_key(mesh: &mut Mesh) {
    for at in (0..mesh[LEDGER].lattice().len()).map(Ref) {
        let ledger = mesh[LEDGER].lattice();
        let (id, block, proof) = (ledger.id(at), ledger.block(at), ledger.stored_proof(at));
        mesh.town.lattice.insert(&id, &block, proof.as_ref());
    }
    for index in 0..mesh[LEDGER].lattice().store().checkpoints() {
        let checkpoint = mesh[LEDGER].lattice().store().checkpoint(index);
        mesh.town.lattice.insert_checkpoint(&checkpoint);
    }
    mesh.town.lattice.update();
    assert_eq!(mesh.town.lattice.last_checkpoint(), mesh[LEDGER].lattice().last_checkpoint());
    replace_ledger(mesh);
}

fn is_shown_waiting(mesh: &Mesh, node: usize, send: &BlockId) -> bool {
    mesh.verdict(node, send) == Some(Verdict::Waiting) && mesh[node].may_show_provisional(send)
}

/// In a cut-off village, the payer spends money that rests on the source's leaf. The ledger's key is then replaced, which
/// only the walker hears of. Returns the payment, and an earlier disk of the victim's.
fn pay_before_rotation(victim: usize) -> (Mesh, BlockId, MemoryDisk) {
    let mut mesh = Mesh::new("LGllll");
    mesh.chain(&[LEDGER, GATEWAY, WALKER, SOURCE, PAYER, PAYEE]);
    let first = mesh.pay(PAYER, PAYEE, 1);
    mesh.within(10, |mesh| mesh.is_final(PAYEE, &first));
    mesh.wait(10);
    let old_disk = mesh.backup(victim);
    let earlier = mesh.pay(SOURCE, GATEWAY, 1);
    mesh.within(10, |mesh| mesh.is_final(SOURCE, &earlier));
    mesh.cut(WALKER, SOURCE);
    mesh.wait(15);

    let money = mesh.pay(SOURCE, PAYER, 20);
    mesh.within(70, |mesh| mesh.is_claimed(PAYER, &money));
    let send = mesh.pay(PAYER, PAYEE, BALANCE + 10);
    mesh.within(70, |mesh| mesh.is_claimed(PAYEE, &send));
    mesh.wait(5);
    assert!(mesh.is_applied(victim, &send) && mesh[victim].may_show_provisional(&send));

    rotate_ledger_key(&mut mesh);
    mesh.join(LEDGER, GATEWAY);
    mesh.wait(10);
    mesh.cut_off(WALKER);
    (mesh, send, old_disk)
}

/// The victim starts from the old disk beside `first_peer`, goes home, and then goes to town alone.
fn payment_is_not_taken_back(victim: usize, first_peer: usize) {
    let (mut mesh, send, old_disk) = pay_before_rotation(victim);
    mesh.start_from(victim, old_disk);
    let at_home = if victim == PAYER { PAYEE } else { PAYER };
    for peer in [first_peer, at_home, GATEWAY] {
        mesh.cut_off(victim);
        mesh.join(peer, victim);
        mesh.throughout(40, |mesh| !is_shown_waiting(mesh, victim, &send));
    }
    assert_eq!(mesh.verdict(victim, &send), Some(Verdict::Waiting), "the proof has come back after all");

    mesh.cut_off(SOURCE);
    mesh.cut_off(victim);
    mesh.chain(&[GATEWAY, SOURCE, PAYER, PAYEE]);
    mesh.within(130, |mesh| {
        assert!(!is_shown_waiting(mesh, victim, &send));
        mesh.is_final(victim, &send)
    });
}

#[test]
fn a_payee_on_an_old_disk_takes_nothing_back_when_a_walker_brings_the_new_key() {
    payment_is_not_taken_back(PAYEE, WALKER);
}

#[test]
fn a_payee_on_an_old_disk_takes_nothing_back_when_a_gateway_brings_the_new_key() {
    payment_is_not_taken_back(PAYEE, GATEWAY);
}

#[test]
fn a_payer_on_an_old_disk_takes_nothing_back_when_a_walker_brings_the_new_key() {
    payment_is_not_taken_back(PAYER, WALKER);
}

#[test]
fn a_payer_on_an_old_disk_takes_nothing_back_when_a_gateway_brings_the_new_key() {
    payment_is_not_taken_back(PAYER, GATEWAY);
}
