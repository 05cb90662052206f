//! What a witness has signed a receipt for outlasts a change of role, a damaged log and a new format. What a device has
//! called final outlasts a full disk.

use std::time::Duration;

use crate::rig::{LEDGER, Mesh};
use kestrel_device::Device;
use kestrel_lattice::BlockId;
use kestrel_lattice::fixture::Fixture;
use kestrel_store::{Disk, Error, File, MemoryDisk, UPGRADE_MARKER};
use kestrel_wallet::Identity;

const GATEWAY: usize = 1;
const PAYER: usize = 2;
const WITNESS: usize = 3;

/// A payment is saved on the witness alone, and its payer is never seen again.
fn save_on_witness(mesh: &mut Mesh) -> BlockId {
    mesh.join(PAYER, WITNESS);
    let saved = mesh.pay(PAYER, GATEWAY, 700);
    mesh.within(3, |mesh| mesh.is_saved(PAYER, &saved));
    mesh.cut_off(PAYER);
    saved
}

#[test]
fn a_witness_may_change_its_role_only_once_it_has_delivered() {
    for kinds in ["LGll", "LGlF"] {
        let open = if kinds == "LGll" { Device::open } else { Device::open_light };
        let mut mesh = Mesh::new(kinds);
        let saved = save_on_witness(&mut mesh);
        let network = mesh.town.fixture.network.clone();
        let change_role = |mesh: &Mesh| open(mesh.backup(WITNESS), &network, mesh[WITNESS].identity().clone(), [0; 32]);
        assert!(matches!(change_role(&mesh), Err(Error::UnsettledInLightLog(1) | Error::UnsettledInBlockLog(1))));

        mesh.chain(&[LEDGER, GATEWAY, WITNESS]);
        mesh.within(30, |mesh| mesh.is_final(LEDGER, &saved));
        mesh.wait(30);
        mesh[WITNESS].sync().unwrap();
        assert!(change_role(&mesh).is_ok());
    }
}

#[test]
fn a_light_witness_delivers_what_came_after_the_damage_in_its_log() {
    let mut mesh = Mesh::new("LGll");
    mesh[WITNESS].sync().unwrap();
    let name = format!("light-{}.log", mesh.address(WITNESS));
    let mut len = 0;
    mesh.backup(WITNESS).tamper(|file, bytes, _| len += if file == name { bytes.len() } else { 0 });
    let saved = save_on_witness(&mut mesh);

    let disk = mesh.disk(WITNESS).copy();
    disk.tamper(|file, bytes, _| {
        if file == name {
            bytes[len - 1] ^= 1;
        }
    });
    mesh.start_from(WITNESS, disk);
    assert!(mesh[WITNESS].dropped_bytes() > 0);
    for _ in 0..2 {
        assert!(!mesh[WITNESS].is_caught_up());
        mesh.cut_power(WITNESS);
    }
    mesh.chain(&[LEDGER, GATEWAY, WITNESS]);
    mesh.within(30, |mesh| mesh.is_final(LEDGER, &saved) && mesh[WITNESS].may_sign());
}

#[test]
fn a_wallet_log_of_another_network_is_refused() {
    let mut mesh = Mesh::new("LGll");
    save_on_witness(&mut mesh);
    let (mut disk, other, key) = (mesh.backup(PAYER), Fixture::new(2), mesh.town.keys[PAYER].clone());
    disk.remove(&format!("light-{}.log", mesh.address(PAYER)));
    let identity = Identity { enrolment: Some(other.vouch(&key)), key };
    assert!(matches!(Device::open(disk, &other.network, identity, [0; 32]), Err(Error::OtherNetworkWalletLog)));
}

/// Says whether a client would be told that a payment is final.
fn is_told_final(mesh: &mut Mesh, node: usize, send: &BlockId) -> bool {
    mesh[node].keep_final() && mesh.is_final(node, send)
}

#[test]
fn a_full_disk_does_not_let_a_power_cut_take_back_final() {
    for kinds in ["LGll", "LGFl"] {
        let mut mesh = Mesh::new(kinds);
        mesh.is_settling = false;
        mesh.chain(&[LEDGER, GATEWAY, PAYER]);
        let send = mesh.pay(PAYER, WITNESS, 700);
        mesh.wait(5);
        mesh.disk(PAYER).set_room(Some(0));
        assert!(mesh[PAYER].keep_final(), "a full disk alone keeps nothing from being shown");
        mesh.is_settling = true;
        mesh.within(30, |mesh| mesh.is_final(PAYER, &send));

        let (is_told, disk) = (is_told_final(&mut mesh, PAYER, &send), mesh.backup(PAYER));
        mesh.disk(PAYER).set_room(None);
        assert!(is_told_final(&mut mesh, PAYER, &send), "there is room again");
        let with_room = mesh.backup(PAYER);
        mesh.start_from(PAYER, disk);
        assert_eq!(is_told, mesh.is_final(PAYER, &send), "{kinds}");
        with_room.set_room(Some(0));
        mesh.start_from(PAYER, with_room);
        assert!(is_told_final(&mut mesh, PAYER, &send), "what the disk holds is shown though it is full");
    }
}

/// Gives a light log the header of format 5.
fn backdate_light_log(disk: &MemoryDisk) {
    disk.tamper(|name, bytes, _| {
        if name.starts_with("light-") {
            // The first record's length, its CRC, and the version.
            bytes[..9].copy_from_slice(&hex::decode("01000000021b68a205").unwrap());
        }
    });
}

#[test]
fn a_witness_whose_log_has_the_older_format_marks_its_folder_and_delivers() {
    let has_marker = |disk: &MemoryDisk| disk.names().unwrap().iter().any(|name| name == UPGRADE_MARKER);
    let mut mesh = Mesh::new("LGll");
    let saved = save_on_witness(&mut mesh);
    let disk = mesh.backup(WITNESS);
    assert!(!has_marker(&disk));
    backdate_light_log(&disk);
    mesh.start_from(WITNESS, disk);
    assert!(!mesh.backup(WITNESS).open(UPGRADE_MARKER).unwrap().bytes().is_empty());

    mesh.chain(&[LEDGER, GATEWAY, WITNESS]);
    mesh.within(30, |mesh| mesh.is_final(LEDGER, &saved));
}

#[test]
fn a_saved_payment_stays_saved_through_a_power_cut() {
    for kinds in ["LGll", "LGFl", "LGlF"] {
        let mut mesh = Mesh::new(kinds);
        let saved = save_on_witness(&mut mesh);
        mesh.cut_power(PAYER);
        assert!(mesh.is_saved(PAYER, &saved), "{kinds}");
    }
}

#[test]
fn a_payment_is_called_saved_only_once_a_full_disk_has_room_to_record_that() {
    for kinds in ["LGll", "LGFl"] {
        let mut mesh = Mesh::new(kinds);
        mesh.join(PAYER, WITNESS);
        mesh.wait(1);
        mesh.delay(WITNESS, PAYER, Duration::from_secs(1));
        let paid = mesh.pay(PAYER, WITNESS, 700);
        mesh.step();
        mesh.disk(PAYER).set_room(Some(0));
        mesh.throughout(10, |mesh| !mesh.is_saved(PAYER, &paid));

        // The receipt is not lost, though its witness has left.
        mesh.cut_off(PAYER);
        mesh.disk(PAYER).set_room(None);
        mesh.within(10, |mesh| mesh.is_saved(PAYER, &paid));
        mesh.cut_power(PAYER);
        assert!(mesh.is_saved(PAYER, &paid), "{kinds}");
    }
}

/// The payee's claim shows the history that the payment is on two disks.
#[test]
fn the_history_calls_a_payment_saved_only_once_a_full_disk_has_room_to_record_that() {
    for (kinds, has_ledger) in [("LGFF", false), ("LGFl", false), ("LGlF", false), ("LGFF", true), ("LGlF", true)] {
        let mut mesh = Mesh::new(kinds);
        mesh.join(PAYER, WITNESS);
        if has_ledger {
            mesh.chain(&[LEDGER, GATEWAY, WITNESS]);
        }
        mesh.wait(1);
        mesh.delay(WITNESS, PAYER, Duration::from_secs(1));
        let paid = mesh.pay(PAYER, WITNESS, 700);
        mesh.step();
        mesh.disk(PAYER).set_room(Some(0));
        mesh.wait(10);
        assert_eq!(is_shown_saved(&mut mesh), mesh.is_saved(PAYER, &paid), "the history says saved: {kinds}");

        mesh.disk(PAYER).set_room(None);
        mesh.within(10, |mesh| mesh.is_saved(PAYER, &paid));
        assert!(is_shown_saved(&mut mesh), "{kinds}");
    }
}

fn is_shown_saved(mesh: &mut Mesh) -> bool {
    while !mesh[PAYER].review_history() {}
    let history = mesh[PAYER].owner().unwrap().history().entries();
    history.values().any(|entry| entry.cents == 700 && entry.state.saved == Some(true))
}
