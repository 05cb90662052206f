//! A guard on a second disk shows that the device's own disk is an old one.

use kestrel_lattice::BlockId;
use kestrel_light::Lookup;
use kestrel_store::MemoryDisk;
use kestrel_wallet::{Readiness, Refusal};

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const PAYER: usize = 2;
const STALL: usize = 3;

/// The payer pays a stall that is cut off, and then starts in town from a backup. Her guard has had a power cut, and `damage`.
fn restore_with_guard(kinds: &str, damage: impl Fn(&mut Vec<u8>)) -> (Mesh, BlockId) {
    let (mut mesh, guard) = (Mesh::new(kinds), MemoryDisk::default());
    let backup = mesh.backup(PAYER);
    mesh[PAYER].open_guard(guard.clone(), &[]).unwrap();
    mesh.join(PAYER, STALL);
    let send = mesh.pay(PAYER, STALL, 700);
    mesh.within(5, |mesh| mesh.verdict(STALL, &send).is_some());

    mesh.start_from(PAYER, backup);
    guard.tamper(|_, bytes, synced| {
        bytes.truncate(synced);
        damage(bytes);
    });
    mesh[PAYER].open_guard(guard, &[]).unwrap();
    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    mesh.wait(200);
    (mesh, send)
}

#[test]
fn a_restored_wallet_waits_for_the_block_that_its_guard_names_and_does_not_fork() {
    for kinds in ["LGll", "LGFF"] {
        let (mut mesh, first) = restore_with_guard(kinds, |_| {});
        assert_eq!(mesh[PAYER].readiness(), Some(Readiness::MissingBlocks), "{kinds}");
        mesh.join(GATEWAY, STALL);
        mesh.within(200, |mesh| mesh[PAYER].may_sign());
        let second = mesh.pay(PAYER, GATEWAY, 1);
        mesh.within(30, |mesh| mesh.is_final(LEDGER, &first) && mesh.is_final(LEDGER, &second));
    }
}

#[test]
fn the_owner_can_overrule_a_guard() {
    for kinds in ["LGll", "LGFF"] {
        let (mut mesh, _) = restore_with_guard(kinds, |_| {});
        assert!(mesh[PAYER].overrule_wait().unwrap());
        mesh.within(200, |mesh| mesh[PAYER].may_sign());
    }
}

#[test]
fn a_torn_guard_stops_nobody() {
    let (mesh, _) = restore_with_guard("LGll", |bytes| bytes[9] ^= 1);
    assert!(mesh[PAYER].may_sign());
}

/// The payer's backup has her payment as provisional. She is then shown it as final, and starts again beside a cut-off stall.
fn restart_after_finality(kinds: &str, is_restored: bool) -> (Mesh, BlockId) {
    let (mut mesh, guard) = (Mesh::new(kinds), MemoryDisk::default());
    mesh[PAYER].open_guard(guard.clone(), &[]).unwrap();
    mesh.join(PAYER, STALL);
    let send = mesh.pay(PAYER, STALL, 700);
    mesh.within(5, |mesh| mesh.verdict(STALL, &send).is_some());
    mesh.cut(PAYER, STALL);
    let mut disk = mesh.backup(PAYER);

    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    mesh.within(60, |mesh| mesh.is_final(PAYER, &send));
    assert!(mesh[PAYER].keep_final());
    mesh.cut(GATEWAY, PAYER);
    if !is_restored {
        disk = mesh.backup(PAYER);
        disk.tamper(|_, bytes, synced| bytes.truncate(synced));
    }
    mesh.start_from(PAYER, disk);
    mesh[PAYER].open_guard(guard, &[]).unwrap();
    mesh.join(PAYER, STALL);
    mesh.within(200, |mesh| mesh[PAYER].may_sign());
    (mesh, send)
}

#[test]
fn a_restored_wallet_does_not_show_as_provisional_what_it_has_shown_as_final() {
    for kinds in ["LGll", "LGFF"] {
        let (mut mesh, send) = restart_after_finality(kinds, true);
        mesh.wait(300);
        assert!(!mesh.is_final(PAYER, &send) && !mesh[PAYER].may_show_provisional(&send), "{kinds}");
        assert!(mesh[PAYER].can_give_up_income(), "{kinds}");
        let next = mesh.pay(PAYER, STALL, 1);
        assert!(mesh[PAYER].may_show_provisional(&next), "{kinds}: offline trade goes on");

        mesh.join(GATEWAY, PAYER);
        mesh.within(60, |mesh| mesh.is_final(PAYER, &send) && mesh[PAYER].has_compared());
    }
}

#[test]
fn a_power_cut_is_not_taken_for_a_restore() {
    for kinds in ["LGll", "LGFF"] {
        let (mesh, send) = restart_after_finality(kinds, false);
        assert!(mesh.is_final(PAYER, &send) && mesh[PAYER].has_compared(), "{kinds}");
    }
}

#[test]
fn a_guard_of_format_9_stops_an_old_disk() {
    let (mut mesh, mut guard) = (Mesh::new("LGll"), MemoryDisk::default());
    let backup = mesh.backup(PAYER);
    mesh.join(PAYER, STALL);
    let send = mesh.pay(PAYER, STALL, 700);
    let record = [&send.seq.to_le_bytes()[..], &send.hash.0].concat();
    let bytes = [&record[..], &mesh[PAYER].network().subject(&record).0].concat();
    let mut file = kestrel_store::Disk::open(&mut guard, &format!("guard-{}", send.account)).unwrap();
    kestrel_store::File::append(&mut file, &bytes).unwrap();

    mesh.start_from(PAYER, backup);
    mesh[PAYER].open_guard(guard, &[]).unwrap();
    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    mesh.wait(200);
    assert_eq!(mesh[PAYER].readiness(), Some(Readiness::MissingBlocks));
}

/// Whether a full node on an old disk denies its owner's payment, whose witness is away.
fn denies_lost_payment(is_guard_old: bool) -> bool {
    let (mut mesh, guard) = (Mesh::new("LGFF"), MemoryDisk::default());
    mesh[PAYER].open_guard(guard.clone(), &[]).unwrap();
    let (backup, old_guard) = (mesh.backup(PAYER), guard.copy());
    mesh.join(PAYER, STALL);
    let send = mesh.pay(PAYER, STALL, 700);
    mesh.within(5, |mesh| mesh.is_saved(PAYER, &send));

    mesh.start_from(PAYER, backup);
    mesh[PAYER].open_guard(if is_guard_old { old_guard } else { guard }, &[]).unwrap();
    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    mesh.wait(200);
    mesh[PAYER].may_answer_look_ups() && mesh[PAYER].look_up_payment(&send) == Lookup::Absent
}

#[test]
fn an_old_disk_denies_no_payment_that_it_has_lost() {
    assert!(!denies_lost_payment(false));
}

/// The node and all in its reach are then just as if the payment had never been signed.
#[test]
fn an_old_disk_with_an_old_guard_denies_no_payment_that_it_has_lost() {
    assert!(!denies_lost_payment(true), "a saved payment is denied");
}

/// She pays a cut-off stall twice, and her other phone settles a longer branch in town. She is restored there with her guard.
/// Returns whether she denies each payment.
fn denials_after_a_longer_rival_branch() -> [bool; 2] {
    let (mut mesh, guard) = (Mesh::new("LGll"), MemoryDisk::default());
    let backup = mesh.backup(PAYER);
    mesh[PAYER].open_guard(guard.clone(), &[]).unwrap();
    mesh.join(PAYER, STALL);
    let sends = [500, 700].map(|cents| mesh.pay(PAYER, STALL, cents));
    mesh.within(5, |mesh| mesh.is_saved(PAYER, &sends[1]));
    mesh.start_from(PAYER, backup);
    mesh[PAYER].open_guard(guard, &[]).unwrap();
    (0..3).for_each(|_| _ = mesh.town.send(PAYER, GATEWAY, 1));
    mesh.publish_to(LEDGER);
    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    mesh.within(200, |mesh| mesh[PAYER].may_answer_look_ups());
    sends.map(|send| {
        mesh[PAYER].look_up_payment(&send);
        mesh.wait(10);
        mesh[PAYER].look_up_payment(&send) == Lookup::Absent
    })
}

/// The guard names only her last block.
#[test]
fn a_restored_payer_whose_other_phone_has_gone_further_denies_no_payment() {
    let [denies_first, denies_last] = denials_after_a_longer_rival_branch();
    assert!(!denies_last);
    assert!(!denies_first, "she denies a saved payment");
}

#[test]
fn a_block_that_the_guard_cannot_record_does_not_leave() {
    for kinds in ["LGll", "LGFF"] {
        let (mut mesh, guard) = (Mesh::new(kinds), MemoryDisk::default());
        mesh[PAYER].open_guard(guard.clone(), &[]).unwrap();
        mesh.join(PAYER, STALL);
        mesh.wait(5);
        guard.set_fuse(Some(0));
        let (order, now) = (mesh.order(STALL, 700), mesh.now);
        mesh[PAYER].pay(&order).unwrap();
        let failure = mesh[PAYER].flush(now).expect_err("the block has left");
        assert!(failure.to_string().contains("guard"), "{failure}");
    }
}

#[test]
fn nothing_is_called_final_or_signed_while_the_guard_cannot_be_written() {
    for kinds in ["LGll", "LGFF"] {
        let (mut mesh, guard) = (Mesh::new(kinds), MemoryDisk::default());
        mesh[PAYER].open_guard(guard.clone(), &[]).unwrap();
        mesh.join(PAYER, STALL);
        let send = mesh.pay(PAYER, STALL, 700);
        mesh.wait(5);
        guard.set_fuse(Some(0));
        mesh.chain(&[LEDGER, GATEWAY, PAYER]);
        mesh.within(60, |mesh| mesh.is_final(PAYER, &send));
        assert!(!mesh[PAYER].keep_final(), "{kinds}");
        let order = mesh.order(STALL, 5);
        assert_eq!(mesh[PAYER].pay(&order), Err(Refusal::StorageFull));

        guard.set_fuse(None);
        assert!(mesh[PAYER].keep_final());
        mesh[PAYER].pay(&order).unwrap();
    }
}
