//! The guard's waits begin whenever the data folder is an old one, and only then. Each overrule ends one, for good.

use kestrel_device::guard_file;
use kestrel_lattice::BlockId;
use kestrel_store::{Disk, File, MemoryDisk};
use kestrel_wallet::Readiness;

use super::catching_up::new_node;
use super::ledger_key::replace_ledger_with_repeats;
use crate::rig::{BALANCE, LEDGER, MINUTE, Mesh};

const GATEWAY: usize = 1;
const OWNER: usize = 2;
const STALL: usize = 3;
const KINDS: [&str; 2] = ["LGll", "LGFF"];

fn guarded(kinds: &str) -> (Mesh, MemoryDisk) {
    println!("{kinds}");
    let (mut mesh, guard) = (Mesh::new(kinds), MemoryDisk::default());
    mesh[OWNER].open_guard(guard.clone(), &[]).unwrap();
    (mesh, guard)
}

fn guarded_stand_in(kinds: &str) -> (Mesh, MemoryDisk) {
    println!("{kinds}");
    let (mut mesh, guard) = (new_node(kinds), MemoryDisk::default());
    mesh[OWNER].open_guard(guard.clone(), &[]).unwrap();
    mesh.cut_off(GATEWAY);
    (mesh, guard)
}

fn start(mesh: &mut Mesh, disk: MemoryDisk, guard: &MemoryDisk) {
    mesh.start_from(OWNER, disk);
    mesh[OWNER].open_guard(guard.clone(), &[]).unwrap();
}

fn restart(mesh: &mut Mesh, guard: &MemoryDisk) {
    start(mesh, mesh.backup(OWNER), guard);
}

fn content(mesh: &Mesh, guard: &MemoryDisk) -> Vec<u8> {
    guard.clone().open(&guard_file(&mesh.address(OWNER))).unwrap().bytes().to_vec()
}

fn pay_stall(mesh: &mut Mesh) -> BlockId {
    mesh.join(OWNER, STALL);
    let send = mesh.pay(OWNER, STALL, 700);
    mesh.within(5, |mesh| mesh.is_saved(OWNER, &send));
    mesh.cut_off(OWNER);
    send
}

fn see_final(mesh: &mut Mesh, send: &BlockId) {
    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    mesh.within(200, |mesh| mesh.is_final(OWNER, send));
    assert!(mesh[OWNER].keep_final());
    mesh.cut_off(GATEWAY);
}

/// Returns a payment that has been shown as final, and a backup in which it is not.
fn back_up_before_finality(mesh: &mut Mesh) -> (BlockId, MemoryDisk) {
    let (send, backup) = (pay_stall(mesh), mesh.backup(OWNER));
    see_final(mesh, &send);
    (send, backup)
}

#[track_caller]
fn assert_waits_in_town(mesh: &mut Mesh) {
    mesh.chain(&[LEDGER, GATEWAY, OWNER]);
    mesh.wait(200);
    assert_eq!(mesh[OWNER].readiness(), Some(Readiness::MissingBlocks));
}

#[track_caller]
fn assert_withheld(mesh: &mut Mesh, send: &BlockId) {
    mesh.throughout(300, |mesh| !mesh[OWNER].may_show_provisional(send));
    assert!(mesh[OWNER].may_sign() && !mesh.is_final(OWNER, send));
}

#[test]
fn a_guard_that_a_kill_has_left_behind_the_wallet_log_catches_up_at_the_start() {
    for kinds in KINDS {
        let (mut mesh, guard) = guarded(kinds);
        let behind = guard.copy();
        pay_stall(&mut mesh);
        restart(&mut mesh, &behind);
        start(&mut mesh, MemoryDisk::default(), &behind);
        assert_waits_in_town(&mut mesh);
    }
}

#[test]
fn a_write_of_the_guard_that_has_failed_stops_the_node_and_is_repeated_at_the_next_start() {
    let (mut mesh, guard) = guarded("LGll");
    pay_stall(&mut mesh);
    mesh.join(OWNER, STALL);
    mesh.wait(10);
    guard.set_fuse(Some(0));
    let (order, now) = (mesh.order(STALL, 700), mesh.uptime(OWNER));
    let send = mesh[OWNER].pay(&order).unwrap();
    assert!(mesh[OWNER].flush(now).is_err(), "a block leaves that the guard lacks");
    guard.set_fuse(None);
    restart(&mut mesh, &guard);
    mesh.join(OWNER, STALL);
    mesh.within(200, |mesh| mesh.is_saved(OWNER, &send));
    mesh.cut_off(OWNER);
    start(&mut mesh, MemoryDisk::default(), &guard);
    assert_waits_in_town(&mut mesh);
}

#[test]
fn a_guard_takes_over_what_its_other_folder_says() {
    let (mut mesh, guard) = guarded("LGll");
    pay_stall(&mut mesh);
    let other = content(&mesh, &guard);
    mesh.lose_disk(OWNER);
    mesh[OWNER].open_guard(MemoryDisk::default(), &[other]).unwrap();
    assert_waits_in_town(&mut mesh);
}

#[test]
fn overruling_the_guards_block_leaves_the_wait_for_its_checkpoint() {
    for kinds in KINDS {
        let (mut mesh, guard) = guarded(kinds);
        let (send, backup) = back_up_before_finality(&mut mesh);
        mesh.pay(OWNER, STALL, 3);
        mesh.wait(1);
        start(&mut mesh, backup, &guard);
        mesh.join(OWNER, STALL);
        mesh.within(200, |mesh| mesh[OWNER].overrule_wait().unwrap());
        assert_withheld(&mut mesh, &send);
    }
}

#[test]
fn an_overrule_of_the_guards_checkpoint_outlasts_a_restart() {
    for kinds in KINDS {
        let (mut mesh, guard) = guarded(kinds);
        let (send, backup) = back_up_before_finality(&mut mesh);
        let others = [content(&mesh, &guard)];
        mesh.start_from(OWNER, backup);
        mesh[OWNER].open_guard(guard.clone(), &others).unwrap();
        mesh.join(OWNER, STALL);
        assert_withheld(&mut mesh, &send);
        assert!(mesh[OWNER].overrule_wait().unwrap());
        mesh.wait(1);

        mesh.cut_power(OWNER);
        mesh[OWNER].open_guard(guard, &others).unwrap();
        mesh.join(OWNER, STALL);
        mesh.within(60, |mesh| mesh[OWNER].has_compared());
    }
}

#[test]
fn a_wiped_wallet_tells_its_balance_soon_after_overruling_the_guards_block() {
    for kinds in KINDS {
        let (mut mesh, guard) = guarded(kinds);
        back_up_before_finality(&mut mesh);
        mesh.pay(OWNER, STALL, 3);
        mesh.wait(1);
        start(&mut mesh, MemoryDisk::default(), &guard);
        mesh.chain(&[LEDGER, GATEWAY, OWNER]);
        mesh.within(200, |mesh| mesh[OWNER].readiness() == Some(Readiness::MissingBlocks));
        assert!(mesh[OWNER].overrule_wait().unwrap());
        mesh.within(10, |mesh| mesh[OWNER].has_compared());
    }
}

#[test]
fn a_change_of_role_leaves_the_wait_for_the_guards_checkpoint() {
    for (kinds, other_role) in [("LGlF", 'F'), ("LGFF", 'l')] {
        let (mut mesh, guard) = guarded(kinds);
        let own_role = kinds.chars().nth(OWNER).unwrap();
        let (send, backup) = (pay_stall(&mut mesh), mesh.backup(OWNER));
        mesh.start_as(OWNER, other_role, backup.copy());
        mesh[OWNER].open_guard(guard.clone(), &[]).unwrap();
        see_final(&mut mesh, &send);
        mesh.start_as(OWNER, own_role, backup);
        mesh[OWNER].open_guard(guard, &[]).unwrap();
        mesh.join(OWNER, STALL);
        assert_withheld(&mut mesh, &send);
    }
}

#[test]
fn what_a_stand_in_has_shown_as_final_is_guarded() {
    let (mut mesh, guard) = guarded_stand_in("LGFl");
    let (send, backup) = back_up_before_finality(&mut mesh);
    assert!(mesh[OWNER].has_stand_in());
    start(&mut mesh, backup, &guard);
    mesh.join(OWNER, STALL);
    assert_withheld(&mut mesh, &send);
}

/// The gateway learns of a new ledger key, whose repeats are still to come.
fn begin_new_ledger_key(mesh: &mut Mesh) {
    replace_ledger_with_repeats(mesh, 50);
    mesh.join(LEDGER, GATEWAY);
    mesh.within(30, |mesh| mesh[GATEWAY].network().handover().is_some());
    mesh.cut_off(LEDGER);
}

#[test]
fn a_new_ledger_key_leaves_an_old_disk_waiting_for_the_repeats_and_no_other() {
    for is_restored in [true, false] {
        let (mut mesh, guard) = guarded("LGFF");
        let (_, backup) = back_up_before_finality(&mut mesh);
        begin_new_ledger_key(&mut mesh);
        if is_restored {
            start(&mut mesh, backup, &guard);
        }
        for _ in 0..2 {
            mesh.join(GATEWAY, OWNER);
            mesh.wait(300);
            assert!(mesh[OWNER].network().handover().is_some() && mesh[OWNER].may_sign());
            assert_eq!(mesh[OWNER].has_compared(), !is_restored);
            restart(&mut mesh, &guard);
        }
    }
}

/// The owner claims three payments, and nothing that she sends arrives.
fn claim_unheard(mesh: &mut Mesh) -> BlockId {
    mesh.join(OWNER, STALL);
    mesh.wait(20);
    mesh.silence(OWNER);
    let sends = [1, 2, 3].map(|cents| mesh.pay(STALL, OWNER, cents));
    mesh.within(100, |mesh| sends.iter().all(|send| mesh.is_claimed(OWNER, send)));
    mesh.cut_off(OWNER);
    mesh.stop_meddling();
    mesh[OWNER].owner().unwrap().last_logged().unwrap()
}

#[test]
fn receives_that_never_left_are_signed_again_from_the_guard() {
    for (kinds, is_wiped) in KINDS.into_iter().flat_map(|kinds| [(kinds, false), (kinds, true)]) {
        let (mut mesh, guard) = guarded(kinds);
        let backup = if is_wiped { MemoryDisk::default() } else { mesh.backup(OWNER) };
        let last = claim_unheard(&mut mesh);
        start(&mut mesh, backup, &guard);
        mesh.chain(&[LEDGER, GATEWAY, OWNER]);
        mesh.within(200, |mesh| mesh[OWNER].may_sign());
        assert!(!mesh[OWNER].has_compared(), "her balance lacks the three sends");
        let send = mesh.pay(OWNER, GATEWAY, 10);
        assert_eq!(send.seq, last.seq + 1);

        mesh.join(GATEWAY, STALL);
        mesh.within(200, |mesh| mesh.is_final(OWNER, &send) && mesh[OWNER].has_compared());
        assert!(mesh[LEDGER].lattice().find(&last).is_some());
        assert_eq!(mesh.balance(OWNER), BALANCE + 6 - 10);
        mesh.assert_nobody_cheated();
    }
}

#[test]
fn receives_are_not_signed_again_if_her_key_has_gone_on_without_them() {
    for kinds in KINDS {
        let (mut mesh, guard) = guarded(kinds);
        let backup = mesh.backup(OWNER);
        claim_unheard(&mut mesh);
        mesh.start_from(OWNER, backup.copy());
        mesh.chain(&[LEDGER, GATEWAY, OWNER]);
        mesh.within(200, |mesh| mesh[OWNER].may_sign());
        let send = mesh.pay(OWNER, GATEWAY, 10);
        mesh.within(30, |mesh| mesh.is_final(OWNER, &send));
        mesh.cut_off(GATEWAY);

        start(&mut mesh, backup, &guard);
        assert_waits_in_town(&mut mesh);
        mesh.assert_nobody_cheated();
    }
}

/// The backup has the newest state root, which a walker has brought. It lacks the leaves that a kiosk supplied afterwards.
#[test]
fn finality_under_a_root_that_the_backup_already_held_is_guarded() {
    let (kiosk, walker, stranger) = (4, 5, 6);
    for (restores, has_stand_in) in (0..3).flat_map(|restores| [(restores, false), (restores, true)]) {
        let (mut mesh, guard) = if has_stand_in { guarded_stand_in("LGFlGll") } else { guarded("LGllGll") };
        let send = pay_stall(&mut mesh);
        mesh.chain(&[kiosk, LEDGER, GATEWAY, STALL]);
        mesh.within(30, |mesh| mesh.is_final(kiosk, &send));
        mesh.wait(30);
        mesh.cut_off(kiosk);
        // A stand-in takes a root only for its later clock.
        mesh[LEDGER].set_minute(MINUTE + 60);
        mesh.join(GATEWAY, walker);
        let later = mesh.pay(walker, GATEWAY, 1);
        mesh.within(30, |mesh| mesh.is_final(walker, &later));
        mesh.cut_off(walker);
        mesh.join(walker, OWNER);
        mesh.within(10, |mesh| mesh[OWNER].state_root() == mesh[walker].state_root());
        mesh.cut_off(walker);
        assert!(mesh[OWNER].keep_all() && !mesh.is_final(OWNER, &send));
        let backup = mesh.backup(OWNER);
        mesh.join(kiosk, OWNER);
        mesh.within(30, |mesh| mesh.is_final(OWNER, &send));
        assert!(mesh[OWNER].keep_final());

        assert_eq!(mesh[OWNER].has_stand_in(), has_stand_in);
        for _ in 0..restores {
            start(&mut mesh, backup.copy(), &guard);
            mesh.join(OWNER, stranger);
            assert_withheld(&mut mesh, &send);
            assert!(mesh[OWNER].keep_final());
        }
        restart(&mut mesh, &guard);
        mesh.join(OWNER, stranger);
        if restores > 0 {
            assert_withheld(&mut mesh, &send);
            see_final(&mut mesh, &send);
        }
        mesh.within(10, |mesh| mesh[OWNER].has_compared());
    }
}

/// The backup ends in nine sends that then lose. She can repay only one, so the guard's block has a lower sequence number.
#[test]
fn a_backup_with_a_longer_dead_branch_leaves_the_guards_block() {
    for kinds in KINDS {
        let (mut mesh, guard) = guarded(kinds);
        let other_phone = mesh.backup(OWNER);
        let dead = Vec::from_iter((100..109).map(|cents| mesh.pay(OWNER, GATEWAY, cents)));
        mesh.wait(1);
        let backup = mesh.backup(OWNER);
        mesh.start_from(OWNER, other_phone);
        mesh.chain(&[LEDGER, GATEWAY, OWNER]);
        mesh.within(200, |mesh| mesh[OWNER].may_sign());
        let winner = mesh.pay(OWNER, GATEWAY, BALANCE - 100);
        mesh.within(30, |mesh| mesh.is_final(OWNER, &winner));

        start(&mut mesh, backup.copy(), &guard);
        mesh.join(GATEWAY, OWNER);
        mesh.wait(300);
        let repayment = mesh[OWNER].owner().unwrap().last_logged().unwrap();
        assert!(repayment.seq < dead[8].seq);

        for _ in 0..2 {
            start(&mut mesh, backup.copy(), &guard);
            mesh.wait(1);
            assert_eq!(mesh[OWNER].owner().unwrap().later_block(), Some(repayment));
        }
        mesh.join(GATEWAY, OWNER);
        mesh.within(200, |mesh| mesh[OWNER].may_sign() && mesh[OWNER].has_compared());
    }
}
