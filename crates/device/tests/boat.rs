//! Boat files between a kiosk that has no link and the agency's gateway.

use std::io::Cursor;

use kestrel_device::boat::{self, BoatFile, Error, Position, Reading, Summary};
use kestrel_lattice::fixture::{Fixture, send};
use kestrel_lattice::{Block, BlockId, BlockStore, BlsSignature, Checkpoint, Hash, Ref, Signed, StoredProof, Verdict};
use kestrel_sync::Config;

use crate::light::ledger_key::replace_ledger;
use crate::rig::{BALANCE, Dice, LEDGER, Mesh};

const GATEWAY: usize = 1;
const KIOSK: usize = 2;
const PAYER: usize = 3;
const STALL: usize = 4;
/// These accounts have no device.
const CHEAT: usize = 5;
const TRADER: usize = 6;
/// A file has several bundles, and each goes in as several slices.
const SMALL: Config = Config { slice_blocks: 8, bundle_blocks: 40, ..Config::DEFAULT };

/// The gateway has its uplink. The kiosk and two light wallets have only each other.
fn valley() -> Mesh {
    let mut mesh = Mesh::new("LGGll");
    mesh.join(LEDGER, GATEWAY);
    mesh.chain(&[KIOSK, PAYER, STALL]);
    mesh.wait(5);
    mesh
}

fn write(mesh: &mut Mesh, node: usize, readers: &[Position]) -> Vec<u8> {
    let mut writing = mesh[node].begin_boat_file(readers, Vec::new()).unwrap();
    while !writing.has_ended() {
        mesh[node].write_boat_file(&mut writing).unwrap();
        mesh.step();
        writing.work().unwrap();
    }
    writing.finish(None).unwrap()
}

fn open(mesh: &Mesh, node: usize, file: &[u8]) -> Result<BoatFile<Cursor<Vec<u8>>>, Error> {
    BoatFile::open(Cursor::new(file.to_vec()), mesh[node].network())
}

/// Writes the answer to a file.
fn answer(mesh: &mut Mesh, node: usize, file: &[u8]) -> Vec<u8> {
    let position = open(mesh, node, file).unwrap().position().clone();
    write(mesh, node, &[position])
}

/// Reads until it has ended, or `stops` says so between two turns.
fn read_until(
    mesh: &mut Mesh,
    node: usize,
    file: &[u8],
    mut stops: impl FnMut(&mut Mesh) -> bool,
) -> Result<Summary, Error> {
    let mut reading = Reading::new(open(mesh, node, file)?, mesh[node].permit_for_file()?);
    while !reading.has_ended() && !stops(mesh) {
        mesh[node].read_boat_file(&mut reading)?;
        mesh.step();
        reading.work()?;
    }
    Ok(reading.finish())
}

fn read(mesh: &mut Mesh, node: usize, file: &[u8]) -> Result<Summary, Error> {
    read_until(mesh, node, file, |_| false)
}

/// The kiosk's file goes to town and is settled. Returns it, and the answer.
fn cross(mesh: &mut Mesh) -> (Vec<u8>, Vec<u8>) {
    let file = write(mesh, KIOSK, &[]);
    read(mesh, GATEWAY, &file).unwrap();
    mesh.wait(20);
    let answer = answer(mesh, GATEWAY, &file);
    (file, answer)
}

fn state(mesh: &Mesh, node: usize) -> (u32, Hash, u64) {
    let lattice = mesh[node].lattice();
    (lattice.len(), lattice.fingerprint(), lattice.last_checkpoint().0)
}

fn agrees(mesh: &Mesh, node: usize) -> bool {
    state(mesh, node) == state(mesh, LEDGER) && mesh[node].lattice().digest() == mesh[LEDGER].lattice().digest()
}

/// Payments between two accounts with no device, of which only the kiosk hears.
fn trade_in_valley(mesh: &mut Mesh, payments: u64) -> BlockId {
    (0..payments).for_each(|number| _ = mesh.town.pay(CHEAT, TRADER, 1 + number % 7));
    mesh.publish_to(KIOSK);
    mesh.town.heads[TRADER]
}

/// Gives one node a signed send, and returns its id.
fn sign_at(mesh: &mut Mesh, node: usize, payer: usize, prev: BlockId, cents: u64) -> BlockId {
    let block = Block::after(&prev, send(mesh.address(GATEWAY), cents));
    let id = mesh.town.fixture.network.id(&block);
    let proof = StoredProof::Signed(mesh.town.keys[payer].sign_block(&id));
    mesh[node].admit(|lattice| lattice.insert(&id, &block, Some(&proof)));
    id
}

#[test]
fn one_crossing_makes_a_payment_final_and_the_next_tells_the_valleys_wallets() {
    let mut mesh = valley();
    let sale = mesh.pay(PAYER, STALL, 700);
    mesh.within(30, |mesh| mesh.is_claimed(STALL, &sale));
    let grant = mesh.pay(GATEWAY, STALL, 50);
    mesh.wait(60);
    assert!(mesh[GATEWAY].payment(&sale).is_none() && mesh[STALL].payment(&grant).is_none());

    let (_, answer) = cross(&mut mesh);
    assert!(mesh.is_final(LEDGER, &sale) && !mesh.is_final(STALL, &sale));
    read(&mut mesh, KIOSK, &answer).unwrap();
    assert!(agrees(&mesh, KIOSK));
    mesh.within(60, |mesh| mesh.is_final(STALL, &sale) && mesh.is_final(PAYER, &sale));
    mesh.within(60, |mesh| mesh.is_final(STALL, &grant) && mesh.balance(STALL) == BALANCE + 750);
    let next = mesh.pay(STALL, PAYER, 20);
    mesh.within(30, |mesh| mesh.is_claimed(PAYER, &next));
}

#[test]
fn a_lost_file_costs_one_crossing_and_a_repeated_or_older_one_changes_nothing() {
    let mut mesh = valley();
    trade_in_valley(&mut mesh, 5);
    let late = write(&mut mesh, KIOSK, &[]);
    trade_in_valley(&mut mesh, 5);
    let (first, late_answer) = cross(&mut mesh);
    let last = trade_in_valley(&mut mesh, 5);
    let (second, answer) = cross(&mut mesh);
    assert!(mesh[LEDGER].lattice().find(&last).is_some_and(|at| mesh[LEDGER].lattice().is_anchored(at)));
    assert!(read(&mut mesh, KIOSK, &answer).unwrap().checkpoints > 0 && agrees(&mesh, KIOSK));

    for node in [GATEWAY, KIOSK] {
        for file in [&second, &first, &late, &answer, &late_answer] {
            assert_eq!(read(&mut mesh, node, file).unwrap(), Summary::default());
            assert!(agrees(&mesh, node) && mesh[node].is_caught_up());
        }
    }
}

#[test]
fn a_damaged_or_foreign_file_is_refused_and_changes_nothing() {
    let mut mesh = valley();
    trade_in_valley(&mut mesh, 3);
    let (file, before) = (write(&mut mesh, KIOSK, &[]), state(&mesh, GATEWAY));
    let mut refusal = |file: &[u8]| read(&mut mesh, GATEWAY, file).unwrap_err();
    for at in 0..file.len() {
        let mut changed = file.clone();
        changed[at] ^= 1 << (at % 8);
        match (at, refusal(&changed), refusal(&file[..at])) {
            (..18, Error::NotABoatFile, Error::NotABoatFile) => {}
            (18..20, Error::OtherVersion, Error::Damaged) => {}
            (20.., Error::Damaged, Error::Damaged) => {}
            other => panic!("{other:?}"),
        }
    }
    assert!(matches!(refusal(&[&file[..], &[0]].concat()), Error::Damaged));
    assert_eq!(state(&mesh, GATEWAY), before);

    let opened = BoatFile::open(Cursor::new(&file), &Fixture::new(2).network);
    assert!(matches!(opened.err(), Some(Error::OtherNetwork)));
    // Its writer signs a file with a false block, and one with a false section.
    let mut body = file[..file.len() - 96].to_vec();
    let head = mesh[KIOSK].lattice().find(&mesh.town.heads[TRADER]).unwrap();
    let signature = mesh[KIOSK].lattice().signed(head).unwrap();
    let forged = StoredProof::Signed(Signed { signature: Default::default(), ..signature });
    let block = Block::after(&mesh.town.heads[TRADER], send(mesh.address(CHEAT), 1));
    let id = mesh.town.fixture.network.id(&block);
    mesh[KIOSK].admit(|lattice| lattice.insert(&id, &block, Some(&forged)));
    let false_block = write(&mut mesh, KIOSK, &[]);
    body.extend([9, 0, 0]);
    let false_section = boat::seal(mesh[KIOSK].network(), &mesh.town.keys[KIOSK], &body);
    assert!(matches!(read(&mut mesh, GATEWAY, &false_block), Err(Error::Forged)));
    assert_eq!(state(&mesh, GATEWAY), before);
    assert!(matches!(read(&mut mesh, GATEWAY, &false_section), Err(Error::Forged)));
    assert!(matches!(mesh[LEDGER].permit_for_file().err(), Some(Error::WrongRole)));
}

#[test]
fn a_file_for_a_node_that_is_further_on_is_refused_and_the_answer_to_its_own_is_read() {
    let mut mesh = valley();
    mesh.pay(GATEWAY, STALL, 50);
    mesh.wait(10);
    let (unasked, before) = (write(&mut mesh, GATEWAY, &[]), state(&mesh, KIOSK));
    let number = mesh[GATEWAY].lattice().last_checkpoint().0;
    assert!(matches!(read(&mut mesh, KIOSK, &unasked), Err(Error::Gap(base)) if base == number));
    assert_eq!(state(&mesh, KIOSK), before);
    let (_, answer) = cross(&mut mesh);
    read(&mut mesh, KIOSK, &answer).unwrap();
    assert!(agrees(&mesh, KIOSK));
}

#[test]
fn a_file_makes_no_node_caught_up_or_fresh_and_saves_no_payment() {
    let mut mesh = valley();
    mesh.cut_off(KIOSK);
    let unsaved = mesh.pay(KIOSK, STALL, 5);
    let (_, town) = cross(&mut mesh);
    assert!(mesh.is_final(GATEWAY, &unsaved) && !mesh.is_saved(KIOSK, &unsaved));
    let age = mesh[KIOSK].age(mesh.uptime(KIOSK));
    read(&mut mesh, KIOSK, &town).unwrap();
    assert!(mesh[KIOSK].age(mesh.uptime(KIOSK)).is_none_or(|now| Some(now) > age) && !mesh[KIOSK].is_fed());

    // A file cannot show that the kiosk's owner has signed nothing since.
    mesh.lose_disk(KIOSK);
    let (_, everything) = cross(&mut mesh);
    read(&mut mesh, KIOSK, &everything).unwrap();
    assert!(agrees(&mesh, KIOSK));
    mesh.throughout(600, |mesh| !mesh[KIOSK].is_caught_up() && !mesh[KIOSK].may_sign());
    mesh.join(KIOSK, GATEWAY);
    mesh.within(60, |mesh| mesh[KIOSK].is_caught_up() && mesh[KIOSK].may_sign());
}

/// A short name would be a wrong guess, since the kiosk had a rival first at every place that the answer builds on.
#[test]
fn a_rival_that_only_the_reader_holds_spoils_no_file() {
    let mut mesh = valley();
    mesh.configure(GATEWAY, SMALL);
    let file = write(&mut mesh, KIOSK, &[]);
    let (mut town, mut valley) = (mesh.town.heads[CHEAT], mesh.town.heads[CHEAT]);
    for _ in 0..60 {
        (town, valley) = (sign_at(&mut mesh, LEDGER, CHEAT, town, 1), sign_at(&mut mesh, KIOSK, CHEAT, valley, 2));
        mesh.wait(1);
    }
    mesh.wait(10);
    let answer = answer(&mut mesh, GATEWAY, &file);
    assert_eq!(read(&mut mesh, KIOSK, &answer).unwrap().blocks, 2 * 60, "the sends, and the gateway's receives");
    assert!(mesh.is_final(KIOSK, &town) && mesh.verdict(KIOSK, &valley) == Some(Verdict::Lost));

    let (_, answer) = cross(&mut mesh);
    read(&mut mesh, KIOSK, &answer).unwrap();
    let cheat = mesh.address(CHEAT);
    assert!(agrees(&mesh, KIOSK) && mesh[GATEWAY].standings().get(&cheat).is_some());
    assert_eq!(mesh[KIOSK].standings().get(&cheat), mesh[GATEWAY].standings().get(&cheat));
    assert_eq!(mesh[KIOSK].named_winners().of(cheat).count(), 1);
}

/// Nobody could be asked to repair an aggregate signature.
#[test]
fn a_garbled_bls_signature_spoils_no_file() {
    let mut mesh = valley();
    mesh.configure(KIOSK, Config { aggregate_heads: 2, ..Config::DEFAULT });
    let prev = mesh.town.heads[TRADER];
    sign_at(&mut mesh, KIOSK, TRADER, prev, 1);
    let block = Block::after(&mesh.town.heads[CHEAT], send(mesh.address(STALL), 1));
    let id = mesh.town.fixture.network.id(&block);
    let bls: Option<BlsSignature> = mesh.town.keys[TRADER].sign_block(&id).bls;
    let garbled = StoredProof::Signed(Signed { bls, ..mesh.town.keys[CHEAT].sign_block(&id) });
    mesh[KIOSK].admit(|lattice| lattice.insert(&id, &block, Some(&garbled)));
    cross(&mut mesh);
    assert!(mesh.is_final(LEDGER, &id));
}

#[test]
fn a_checkpoint_that_does_not_count_at_the_writer_is_left_out() {
    let mut mesh = valley();
    let file = write(&mut mesh, KIOSK, &[]);
    let grant = mesh.pay(GATEWAY, STALL, 50);
    mesh.wait(10);
    mesh.cut_off(GATEWAY);
    let (number, prev) = mesh[GATEWAY].lattice().last_checkpoint();
    let unheld = BlockId { seq: 99, ..mesh.town.heads[TRADER] };
    let pending = Checkpoint::sign(mesh[GATEWAY].network(), &mesh.town.fixture.ledger, number + 1, prev, vec![unheld]);
    mesh[GATEWAY].admit(|lattice| lattice.insert_checkpoint(&pending));
    let answer = answer(&mut mesh, GATEWAY, &file);
    read(&mut mesh, KIOSK, &answer).unwrap();
    mesh.wait(60);
    assert!(mesh.is_final(KIOSK, &grant) && mesh[KIOSK].is_caught_up());
}

#[test]
fn a_file_brings_a_closing_and_a_new_ledger_key() {
    for (has_void_checkpoint, parted_before_handover) in [(false, false), (true, false), (true, true)] {
        let mut mesh = valley();
        if has_void_checkpoint {
            let prev = mesh.town.heads[TRADER];
            let head = sign_at(&mut mesh, KIOSK, TRADER, prev, 1);
            let (number, prev) = mesh[KIOSK].lattice().last_checkpoint();
            let void = Checkpoint::sign(mesh[KIOSK].network(), &mesh.town.fixture.ledger, number + 1, prev, vec![head]);
            mesh[KIOSK].admit(|lattice| lattice.insert_checkpoint(&void));
        }
        let sale = mesh.pay(PAYER, STALL, 700);
        mesh.wait(60);
        if parted_before_handover {
            mesh.town.send(CHEAT, TRADER, 1);
            mesh.town.anchor();
        }
        replace_ledger(&mut mesh);
        mesh.town.lattice.update();
        mesh.town.close(CHEAT, TRADER);
        mesh.publish_to(LEDGER);
        mesh.join(LEDGER, GATEWAY);
        mesh.wait(30);
        assert!(mesh[GATEWAY].lattice().is_closed(&mesh.address(CHEAT)));

        let file = write(&mut mesh, KIOSK, &[]);
        assert_eq!(read(&mut mesh, GATEWAY, &file).is_err(), has_void_checkpoint);
        mesh.wait(20);
        let first_answer = answer(&mut mesh, GATEWAY, &file);
        read(&mut mesh, KIOSK, &first_answer).unwrap();
        mesh.wait(20);
        assert_eq!(mesh[KIOSK].network().ledger(), mesh[LEDGER].network().ledger());
        assert!(mesh[KIOSK].lattice().is_closed(&mesh.address(CHEAT)));
        let (_, answer) = cross(&mut mesh);
        read(&mut mesh, KIOSK, &answer).unwrap();
        assert!(agrees(&mesh, KIOSK));
        mesh.within(90, |mesh| mesh.is_final(STALL, &sale));
    }
}

/// A valley, and a file for its kiosk that has several bundles.
fn with_long_answer() -> (Mesh, Vec<u8>) {
    let mut mesh = valley();
    [GATEWAY, KIOSK].into_iter().for_each(|node| mesh.configure(node, SMALL));
    let file = write(&mut mesh, KIOSK, &[]);
    for round in 0..8 {
        mesh.is_settling = round < 5;
        (0..15).for_each(|number| _ = mesh.town.pay(CHEAT, TRADER, 1 + number));
        mesh.publish_to(GATEWAY);
        mesh.wait(10);
    }
    let answer = answer(&mut mesh, GATEWAY, &file);
    (mesh, answer)
}

fn is_all_provable(mesh: &Mesh, node: usize) -> bool {
    (0..mesh[node].lattice().len()).all(|at| mesh[node].lattice().is_provable(Ref(at)))
}

#[test]
fn a_power_cut_at_any_turn_leaves_only_proved_blocks_and_the_file_can_be_read_again() {
    let (mut mesh, answer) = with_long_answer();
    assert!(mesh[KIOSK].keep_all());
    let (disk, mut cut_admissions) = (mesh.backup(KIOSK), 0);
    for turns in 0.. {
        mesh.start_from(KIOSK, disk.copy());
        let mut left: u32 = turns;
        let stops = |_: &mut Mesh| left.checked_sub(1).map(|fewer| left = fewer).is_none();
        read_until(&mut mesh, KIOSK, &answer, stops).unwrap();
        cut_admissions += u32::from(mesh[KIOSK].is_admitting());
        let has_ended = left > 0;
        if !has_ended {
            mesh[KIOSK].keep_all();
        }
        mesh.cut_power(KIOSK);
        assert!(is_all_provable(&mesh, KIOSK), "after {turns} turns");
        let again = read(&mut mesh, KIOSK, &answer).unwrap();
        assert_eq!(state(&mesh, KIOSK), state(&mesh, GATEWAY));
        if has_ended {
            assert_eq!(again, Summary::default(), "it was said to be durable");
            break;
        }
    }
    assert!(cut_admissions > 10 && mesh[KIOSK].lattice().store().checkpoints() > 4);
}

#[test]
fn no_change_that_its_writer_signs_gets_a_false_block_in_or_holds_the_node_up() {
    let (mut mesh, answer) = with_long_answer();
    let (disk, mut dice, mut refused) = (mesh.backup(KIOSK), Dice::new(70), 0);
    for _ in 0..2000 {
        let mut body = answer[..answer.len() - 96].to_vec();
        for _ in 0..dice.roll(1..4) {
            let at = dice.roll(20..body.len());
            match dice.roll(0..8) {
                0 => _ = body.remove(at),
                1 => body.insert(at, dice.roll(0..256) as u8),
                _ => body[at] = dice.roll(0..256) as u8,
            }
        }
        let file = boat::seal(mesh[GATEWAY].network(), &mesh.town.keys[GATEWAY], &body);
        mesh.start_from(KIOSK, disk.copy());
        refused += u32::from(read(&mut mesh, KIOSK, &file).is_err());
        let (kiosk, gateway) = (mesh[KIOSK].lattice(), mesh[GATEWAY].lattice());
        assert!((0..kiosk.len()).all(|at| gateway.find(&kiosk.id(Ref(at))).is_some()));
        assert!(gateway.holds_checkpoint(kiosk.last_checkpoint().0, &kiosk.last_checkpoint().1));
        assert!(is_all_provable(&mesh, KIOSK) && mesh[KIOSK].permit_for_file().is_ok());
    }
    assert!((1000..2000).contains(&refused), "{refused}");
}

#[test]
fn a_disk_that_fills_ends_the_reading_and_the_bundle_goes_in_once_there_is_room() {
    let (mut mesh, answer) = with_long_answer();
    let fill = |mesh: &mut Mesh| {
        if mesh[KIOSK].is_admitting() {
            mesh.disk(KIOSK).set_room(Some(0));
        }
        false
    };
    assert!(matches!(read_until(&mut mesh, KIOSK, &answer, fill), Err(Error::NoRoom)));
    mesh.wait(10);
    mesh.disk(KIOSK).set_room(None);
    mesh.within(30, |mesh| !mesh[KIOSK].is_admitting());
    assert!(is_all_provable(&mesh, KIOSK));
    read(&mut mesh, KIOSK, &answer).unwrap();
    assert_eq!(state(&mesh, KIOSK), state(&mesh, GATEWAY));
}

#[test]
fn a_sale_in_the_middle_of_a_reading_passes_its_check() {
    let (mut mesh, answer) = with_long_answer();
    let mut sale = None;
    let sell = |mesh: &mut Mesh| {
        if sale.is_none() && mesh[KIOSK].is_admitting() {
            sale = Some(mesh.pay(PAYER, KIOSK, 9));
            mesh.wait(2);
        }
        false
    };
    read_until(&mut mesh, KIOSK, &answer, sell).unwrap();
    let sale = sale.unwrap();
    mesh.within(10, |mesh| mesh.is_claimed(KIOSK, &sale));
    assert!(mesh[KIOSK].is_caught_up() && !mesh[KIOSK].is_in_dispute(&sale));
    assert_eq!(mesh.check(KIOSK, &sale), kestrel_wallet::Check::Passed);
}

#[test]
#[should_panic(expected = "the valley's payments stayed behind")]
fn a_phone_that_meets_only_the_kiosk_takes_the_valleys_payments_out_in_one_trip() {
    let mut mesh = valley();
    mesh.cut_off(STALL);
    let last = trade_in_valley(&mut mesh, 5);
    for stop in [KIOSK, GATEWAY] {
        mesh.wait(120);
        mesh.join(STALL, stop);
        mesh.wait(120);
        mesh.cut_off(STALL);
    }
    assert!(mesh[LEDGER].lattice().find(&last).is_some(), "the valley's payments stayed behind");
}

#[test]
fn a_file_brings_the_agencys_notice_and_an_older_file_does_not_undo_it() {
    let mut mesh = valley();
    let files = [1, 2].map(|serial| {
        let notice = crate::notice::signed(&mesh, serial, None);
        mesh[GATEWAY].take_notice(notice);
        write(&mut mesh, GATEWAY, &[])
    });
    for file in files.iter().rev() {
        read(&mut mesh, KIOSK, file).unwrap();
        mesh.wait(1);
        assert_eq!(mesh[STALL].notice(), mesh[GATEWAY].notice());
    }
}
