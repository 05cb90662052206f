//! The agency's notice: how it spreads, what cannot undo it, and the advice after the last day.

use std::cell::Cell;
use std::rc::Rc;

use kestrel_device::notice::{LastDay, NOTICE_FILE, SignedNotice, Terms};
use kestrel_device::{Message, NoticeMessage};
use kestrel_lattice::BlockId;
use kestrel_store::{Disk, File};
use kestrel_wallet::Refusal;
use kestrel_wallet::history::Advice;
use kestrel_wallet::page::Limit;

use crate::rig::{BALANCE, LEDGER, MINUTE, Mesh};

const AGENCY: usize = 1;
const KIOSK: usize = 2;
const PAYER: usize = 3;
const STALL: usize = 4;
const DAY: u32 = 24 * 60;
/// When the notices are signed, and when selling ends.
const SIGNED: u32 = MINUTE + 10 * DAY;
pub const END: u32 = SIGNED + 5 * DAY;

fn terms(end: Option<u32>) -> Terms {
    Terms {
        currency: "BDT".into(),
        first_limit: Some(500_000),
        time_zone: "Asia/Dhaka".into(),
        last_selling_day: end.map(|ends| LastDay { date: (1970, 1, 16), ends }),
        last_cash_out_day: None,
    }
}

pub fn signed(mesh: &Mesh, serial: u64, end: Option<u32>) -> SignedNotice {
    SignedNotice::sign(
        &mesh.town.fixture.network,
        &mesh.town.keys[0],
        serial,
        SIGNED,
        terms(end),
        "Rice on Friday".into(),
    )
}

fn give(mesh: &mut Mesh, node: usize, serial: u64, end: Option<u32>) {
    let notice = signed(mesh, serial, end);
    assert!(mesh[node].take_notice(notice));
    mesh.wait(1);
}

fn serial(mesh: &Mesh, node: usize) -> Option<u64> {
    mesh[node].notice().map(SignedNotice::serial)
}

/// The agency signs when its clock says `now`.
fn sign(mesh: &mut Mesh, now: u64, text: &str) -> Result<(), Refusal> {
    let serial = mesh[AGENCY].next_notice_serial(now)?;
    mesh[AGENCY].sign_notice(serial, terms(None), text.into())
}

fn advice(mesh: &mut Mesh, sale: &BlockId) -> Option<Advice> {
    while !mesh[STALL].review_history() {}
    let page = mesh[STALL].page(Limit { cents: BALANCE, written_off: 0 });
    Some(page.row(page.number_of(sale)?).advice?.1)
}

/// A sale, and the first advice on it that is not to wait.
fn sell(mesh: &mut Mesh) -> (BlockId, Advice) {
    let sale = mesh.pay(PAYER, STALL, 100);
    mesh.within(90, |mesh| advice(mesh, &sale).is_some_and(|it| it != Advice::Wait));
    (sale, advice(mesh, &sale).unwrap())
}

#[test]
fn a_walker_brings_it_to_a_cut_off_stall_and_it_outlasts_power_cuts() {
    let mut mesh = Mesh::new("LAGll");
    mesh.chain(&[AGENCY, LEDGER, KIOSK, PAYER]);
    mesh.wait(5);
    sign(&mut mesh, 7, "Rice on Friday").unwrap();
    mesh.within(1, |mesh| mesh[PAYER].notice().is_some() && mesh[AGENCY].neighbours_with_notice() == 1);
    mesh.step();
    mesh.cut_power(PAYER);
    assert_eq!(serial(&mesh, STALL), None);
    mesh.join(PAYER, STALL);
    mesh.wait(1);
    mesh.cut_power(STALL);
    assert_eq!(mesh[STALL].notice(), mesh[AGENCY].notice());
    assert_eq!(mesh[STALL].notice().unwrap().text(), Some("Rice on Friday"));
}

#[test]
fn a_replayed_notice_changes_nothing_and_a_forged_one_ends_the_link() {
    let mut mesh = Mesh::new("LAGll");
    mesh.redials = true;
    mesh.join(KIOSK, STALL);
    give(&mut mesh, STALL, 2, Some(END));
    let (held, link) = (mesh[STALL].notice().cloned(), mesh.link_between(KIOSK, STALL));
    let supply = |notice: SignedNotice| Message::Notice(NoticeMessage::Supply(notice.into()));
    for replayed in [signed(&mesh, 1, None), signed(&mesh, 2, Some(END)).without_text()] {
        mesh.say(KIOSK, STALL, supply(replayed));
        mesh.wait(1);
        assert_eq!((mesh[STALL].notice(), mesh.link_between(KIOSK, STALL)), (held.as_ref(), link));
    }

    let network = mesh.town.fixture.network.clone();
    let by = |key| SignedNotice::sign(&network, key, 3, SIGNED, terms(None), String::new());
    let mut other_text = postcard::to_stdvec(&signed(&mesh, 3, None)).unwrap();
    *other_text.last_mut().unwrap() = b'!';
    let forged =
        [by(&mesh.town.keys[KIOSK]), by(&mesh.town.fixture.ledger), postcard::from_bytes(&other_text).unwrap()];
    for notice in &forged {
        assert!(!mesh[STALL].take_notice(notice.clone()));
    }
    mesh.say(KIOSK, STALL, supply(forged[0].clone()));
    let now = mesh.uptime(STALL);
    assert!(mesh[STALL].flush(now).unwrap().contains(&kestrel_device::Action::Close(link)));
    assert_eq!(mesh[STALL].notice(), held.as_ref());
}

#[test]
fn two_notices_with_one_serial_number_end_as_one_and_a_vouchers_copy_gets_its_text() {
    let mut mesh = Mesh::new("LAGll");
    give(&mut mesh, KIOSK, 1, None);
    give(&mut mesh, PAYER, 1, Some(END));
    let winner =
        [KIOSK, PAYER].map(|node| mesh[node].notice().cloned().unwrap()).into_iter().max_by_key(|it| it.version());
    assert!(mesh[STALL].take_notice(winner.as_ref().unwrap().without_text()));
    mesh.chain(&[KIOSK, STALL, PAYER]);
    mesh.within(1, |mesh| [KIOSK, PAYER, STALL].iter().all(|node| mesh[*node].notice() == winner.as_ref()));
}

#[test]
fn a_restored_agency_hears_its_peers_first_and_its_next_notice_wins() {
    // The second clock is in 1970. With the first, only a cut-off kiosk has the notice that the agency has forgotten.
    for (clock, has_ledger_forgotten) in [(300, true), (0, false)] {
        let mut mesh = Mesh::new("LAGll");
        mesh.chain(&[AGENCY, LEDGER, KIOSK]);
        mesh.wait(5);
        sign(&mut mesh, 100, "first").unwrap();
        mesh.wait(1);
        let backups = [AGENCY, LEDGER].map(|node| mesh.backup(node));
        sign(&mut mesh, 200, "second").unwrap();
        mesh.wait(1);
        mesh.cut_off(KIOSK);
        let [agencys, ledgers] = backups;
        mesh.start_from(AGENCY, agencys);
        if has_ledger_forgotten {
            mesh.start_from(LEDGER, ledgers);
        }
        mesh.throughout(10, |mesh| sign(mesh, clock, "third") == Err(Refusal::NotReady));
        mesh.join(AGENCY, LEDGER);
        mesh.within(60, |mesh| sign(mesh, clock, "third").is_ok());
        mesh.join(LEDGER, KIOSK);
        mesh.within(5, |mesh| mesh[KIOSK].notice().unwrap().text() == Some("third"));
        // An order that is made again after a restart has the serial number of its first attempt.
        mesh[AGENCY].sign_notice(200, terms(None), "second".into()).unwrap();
        assert_eq!(mesh[AGENCY].notice(), mesh[KIOSK].notice());
    }
}

#[test]
fn an_uplink_carries_the_same_bytes_however_many_phones_are_behind_it() {
    let bytes_with = |phones: usize| {
        let mut mesh = Mesh::new(&format!("LAG{}", "l".repeat(phones)));
        let bytes = Rc::new(Cell::new(0));
        let counted = bytes.clone();
        mesh.on_send = Box::new(move |from, to, message, size| {
            if [from, to].contains(&LEDGER) && matches!(message, Message::Notice(_)) {
                counted.set(counted.get() + size);
            }
        });
        mesh.join(LEDGER, KIOSK);
        (PAYER..PAYER + phones).for_each(|phone| mesh.join(KIOSK.max(phone / 2), phone));
        give(&mut mesh, LEDGER, 1_800_000_000, Some(END));
        assert!((PAYER..PAYER + phones).all(|phone| mesh[phone].notice().is_some()));
        // Asking again brings no second copy.
        mesh.say(KIOSK, LEDGER, Message::Notice(NoticeMessage::Want));
        mesh.wait(1);
        bytes.get()
    };
    let bytes = bytes_with(1);
    assert!((100..250).contains(&bytes), "{bytes}");
    assert_eq!(bytes_with(40), bytes);
}

#[test]
fn it_is_written_once_a_full_disk_has_room_and_a_damaged_file_is_replaced() {
    let mut mesh = Mesh::new("LAGll");
    mesh.disk(STALL).set_room(Some(0));
    give(&mut mesh, STALL, 1, None);
    mesh.disk(STALL).set_room(None);
    mesh.wait(10);
    mesh.cut_power(STALL);
    assert_eq!(serial(&mesh, STALL), Some(1));

    let mut damaged = mesh.backup(STALL);
    damaged.overwrite(NOTICE_FILE, 30, b"damage").unwrap();
    mesh.start_from(STALL, damaged.copy());
    assert_eq!(serial(&mesh, STALL), Some(1), "the second copy is sound");
    let len = damaged.open(NOTICE_FILE).unwrap().bytes().len();
    damaged.overwrite(NOTICE_FILE, len - 30, b"damage").unwrap();
    mesh.start_from(STALL, damaged);
    assert_eq!(serial(&mesh, STALL), None);
    give(&mut mesh, PAYER, 1, None);
    mesh.join(PAYER, STALL);
    mesh.wait(10);
    mesh.cut_power(STALL);
    assert_eq!(serial(&mesh, STALL), Some(1));
}

#[test]
fn a_sale_after_the_last_day_is_risky_even_once_final_and_an_earlier_one_is_not() {
    for kinds in ["LAGll", "LAGFF"] {
        let mut mesh = Mesh::new(kinds);
        mesh.chain(&[LEDGER, KIOSK, PAYER, STALL]);
        give(&mut mesh, KIOSK, 1, Some(END));
        mesh[STALL].set_minute(END - 1);
        let (early, first) = sell(&mut mesh);
        mesh[STALL].set_minute(END);
        let (late, second) = sell(&mut mesh);
        mesh.within(90, |mesh| mesh.is_final(STALL, &late));
        let now = [early, late].map(|sale| advice(&mut mesh, &sale).unwrap());
        assert_eq!(
            ([first, second], now),
            ([Advice::Accept, Advice::Risky], [Advice::Accept, Advice::Risky]),
            "{kinds}"
        );

        give(&mut mesh, KIOSK, 2, Some(END + DAY));
        assert_eq!((advice(&mut mesh, &late), sell(&mut mesh).1), (Some(Advice::Accept), Advice::Accept), "{kinds}");
    }
}

#[test]
fn a_flat_battery_does_not_open_the_market_again_and_a_corrected_clock_does() {
    let mut mesh = Mesh::new("LAGll");
    mesh.chain(&[KIOSK, PAYER, STALL]);
    mesh[STALL].set_minute(END + DAY);
    give(&mut mesh, KIOSK, 1, Some(END));
    // Its clock starts again in 1970.
    mesh.cut_power(STALL);
    mesh.join(PAYER, STALL);
    mesh.within(90, |mesh| mesh[STALL].may_sign());
    let (sale, first) = sell(&mut mesh);
    mesh[STALL].set_minute(END + DAY);
    assert_eq!((first, advice(&mut mesh, &sale)), (Advice::Risky, Some(Advice::Risky)));

    mesh[STALL].set_minute(END - DAY);
    assert_eq!(sell(&mut mesh).1, Advice::Accept);
}

#[test]
fn a_state_root_tells_a_stall_in_1970_that_selling_has_ended() {
    for (ledgers_clock, expected) in [(END - 1, Advice::Accept), (END, Advice::Risky)] {
        let mut mesh = Mesh::new("LAGll");
        mesh.chain(&[LEDGER, KIOSK, PAYER, STALL]);
        give(&mut mesh, KIOSK, 1, Some(END));
        mesh[LEDGER].set_minute(ledgers_clock);
        sell(&mut mesh);
        mesh.within(7200, |mesh| mesh[STALL].state_root().is_some_and(|root| root.minute == ledgers_clock));
        assert_eq!(sell(&mut mesh).1, expected);
    }
}
