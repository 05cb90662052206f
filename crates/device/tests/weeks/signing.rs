//! The rule for signing, in a hamlet that only a walker joins to the gateway.

use kestrel_device::Message;
use kestrel_lattice::BlockId;
use kestrel_light::{Item, Message as Light};
use kestrel_wallet::Refusal;

use super::valley::{GATEWAY, Valley, WALKER};
use crate::rig::{BALANCE, LEDGER};

const STALL: usize = 3;
const ALICE: usize = 4;
const BOB: usize = 5;
const HAMLET: [usize; 3] = [STALL, ALICE, BOB];

/// The three phones are of these kinds, and in range of each other.
fn hamlet(kinds: &str) -> Valley {
    let mut valley = Valley::new(kinds);
    valley.mesh.chain(&[STALL, ALICE, BOB, STALL]);
    valley.mesh.wait(10);
    valley
}

/// Pays as soon as the payer may sign, and waits until the payment is saved and applied.
#[track_caller]
pub fn trade(valley: &mut Valley, payer: usize, payee: usize, cents: u64) -> BlockId {
    valley.mesh.within(140, |mesh| mesh[payer].may_sign());
    let send = valley.mesh.pay(payer, payee, cents);
    valley.mesh.within(140, |mesh| mesh.is_saved(payer, &send) && mesh.is_applied(payee, &send));
    send
}

#[track_caller]
fn assert_all_settle(valley: &mut Valley, sends: &[BlockId]) {
    (0..6).for_each(|_| valley.round_trip(&HAMLET, 12));
    assert!(sends.iter().all(|send| valley.mesh.is_final(LEDGER, send)));
    valley.mesh.assert_nobody_cheated();
}

fn wipe_and_overrule(valley: &mut Valley, phone: usize) {
    valley.mesh.lose_disk(phone);
    HAMLET.into_iter().filter(|other| *other != phone).for_each(|other| valley.mesh.join(phone, other));
    valley.mesh.throughout(150, |mesh| !mesh[phone].may_sign());
    assert!(valley.mesh[phone].overrule_wait().unwrap());
}

#[test]
fn a_hamlet_trades_every_morning_though_its_phones_lose_power_every_night() {
    for kinds in ["lll", "Fll", "Gll", "GFl"] {
        println!("the phones are {kinds}");
        let (mut valley, mut sends) = (hamlet(kinds), Vec::new());
        for _ in 0..5 {
            valley.round_trip(&[BOB], 12);
            [WALKER, STALL, ALICE, BOB].into_iter().for_each(|phone| valley.cut_power(phone));
            for (payer, payee) in [(ALICE, STALL), (STALL, BOB), (BOB, ALICE)] {
                sends.push(trade(&mut valley, payer, payee, 100));
            }
        }
        assert_all_settle(&mut valley, &sends);
    }
}

#[test]
fn a_newcomer_gets_her_first_grant_by_walker_and_spends_it() {
    for kinds in ["lll", "Fll", "Gll"] {
        println!("the phones are {kinds}");
        let mut valley = hamlet(kinds);
        let town = &mut valley.mesh.town;
        town.keys[BOB] = town.fixture.key(99);
        town.heads[BOB] = town.fixture.network.open_id(town.keys[BOB].public().address());
        valley.mesh.lose_disk(BOB);
        valley.mesh[BOB].declare_new_key().unwrap();
        valley.mesh.chain(&[ALICE, BOB, STALL]);
        valley.mesh.wait(30);
        valley.round_trip(&HAMLET, 12);
        let grant = valley.mesh.pay(GATEWAY, BOB, 6000);
        valley.round_trip(&HAMLET, 12);
        valley.meet(WALKER, BOB);
        assert!(valley.mesh.is_claimed(BOB, &grant));
        let send = trade(&mut valley, BOB, STALL, 6000);
        assert_all_settle(&mut valley, &[send]);
    }
}

/// Alice has traded for some days, and her last payment is saved and not settled when her phone is wiped.
fn a_wiped_phone_pays_again(kinds: &str, days: usize) {
    println!("the phones are {kinds}, after {days} days");
    let (mut valley, mut sends) = (hamlet(kinds), Vec::new());
    for _ in 0..days {
        sends.extend([(); 40].map(|()| trade(&mut valley, ALICE, BOB, 1)));
        valley.round_trip(&HAMLET, 12);
    }
    sends.push(trade(&mut valley, ALICE, BOB, 100));
    wipe_and_overrule(&mut valley, ALICE);
    valley.mesh.wait(140);
    assert!(valley.mesh[ALICE].may_sign(), "she has overruled, and still cannot pay");
    assert_eq!(valley.mesh.balance(ALICE), BALANCE - 100 - 40 * days as u64);
    sends.push(trade(&mut valley, ALICE, STALL, 100));
    assert_all_settle(&mut valley, &sends);
}

#[test]
fn a_wiped_wallet_beside_a_certified_phone_pays_again_and_loses_nothing() {
    [0, 1, 2, 4].into_iter().for_each(|days| a_wiped_phone_pays_again("Gll", days));
}

#[test]
fn a_wiped_full_phone_beside_another_pays_again_and_loses_nothing() {
    [0, 4].into_iter().for_each(|days| a_wiped_phone_pays_again("FGl", days));
}

/// Bob is paid while the certified phone is away, and the payer's phone is then wiped.
#[test]
fn a_wiped_wallet_does_not_sign_over_a_payment_that_only_a_walker_and_its_payee_hold() {
    let mut valley = hamlet("Gll");
    valley.mesh.cut_off(STALL);
    let first = trade(&mut valley, ALICE, BOB, 100);
    valley.meet(WALKER, BOB);
    valley.mesh.lose_disk(ALICE);
    valley.meet(WALKER, GATEWAY);
    valley.mesh.chain(&[STALL, ALICE, WALKER]);
    valley.mesh.wait(30);
    assert!(valley.mesh[ALICE].overrule_wait().unwrap());
    valley.mesh.cut_off(WALKER);
    (0..3).for_each(|_| valley.round_trip(&[STALL], 12));
    let second = trade(&mut valley, ALICE, STALL, 100);
    assert_all_settle(&mut valley, &[first, second]);
}

/// The wiped phone is the first of these. A walker comes every day, and the other two go on trading.
fn a_wiped_phone_is_served_by_a_walker(kinds: &str) {
    let mut valley = hamlet(kinds);
    let send = trade(&mut valley, STALL, BOB, 100);
    wipe_and_overrule(&mut valley, STALL);
    [ALICE, BOB].into_iter().for_each(|phone| valley.cut_power(phone));
    let of_others = trade(&mut valley, ALICE, BOB, 100);
    assert_all_settle(&mut valley, &[send, of_others]);
    valley.mesh.wait(140);
    assert!(valley.mesh[STALL].may_sign(), "she has overruled, and still cannot pay");
}

#[test]
fn a_wiped_wallet_with_no_certified_phone_in_reach_pays_again() {
    a_wiped_phone_is_served_by_a_walker("lll");
}

#[test]
fn a_wiped_full_phone_with_no_other_in_reach_pays_again() {
    a_wiped_phone_is_served_by_a_walker("Gll");
}

#[test]
fn control_a_wiped_phone_beside_a_certified_one_pays_again() {
    a_wiped_phone_is_served_by_a_walker("lGl");
}

/// A row of phones, of which the first is wiped after it has made so many settled payments, and one that is only saved.
fn a_row_with_a_wiped_phone(kinds: &str, settled: usize) -> (Valley, Vec<BlockId>) {
    let (mut valley, row) = (Valley::new(kinds), Vec::from_iter(STALL..STALL + kinds.len()));
    valley.mesh.join(STALL, GATEWAY);
    valley.mesh.wait(10);
    let mut sends = vec![valley.mesh.pay(STALL, GATEWAY, 7)];
    sends.extend((0..settled).map(|_| valley.mesh.pay(STALL, GATEWAY, 1)));
    valley.mesh.within(120, |mesh| mesh.is_final(STALL, &sends[settled]));
    valley.mesh.wait(10);
    valley.mesh.cut_off(STALL);
    valley.mesh.chain(&row);
    valley.mesh.wait(10);
    sends.push(trade(&mut valley, STALL, ALICE, 100));
    valley.mesh.wait(30);
    valley.mesh.lose_disk(STALL);
    valley.mesh.join(STALL, ALICE);
    (valley, sends)
}

#[test]
fn a_wiped_phone_whom_the_walker_never_meets_gets_its_long_chain_back_and_pays_no_retry_twice() {
    for kinds in ["llll", "Flll"] {
        println!("the phones are {kinds}");
        let (mut valley, mut sends) = a_row_with_a_wiped_phone(kinds, 2000);
        valley.mesh.wait(60);
        assert!(valley.mesh[STALL].overrule_wait().unwrap());
        for _ in 0..4 {
            valley.round_trip(&[STALL + 3], 12);
            (WALKER..=STALL + 3).for_each(|phone| valley.cut_power(phone));
            valley.mesh.wait(60);
        }
        valley.mesh.within(140, |mesh| mesh[STALL].may_sign());
        assert_eq!(valley.mesh.balance(STALL), BALANCE - 2107);
        let retry = valley.mesh.order(GATEWAY, 7);
        assert_eq!(valley.mesh.submit(STALL, &retry), Err(Refusal::MaybePaid(sends[0])));
        sends.push(trade(&mut valley, STALL, ALICE, 200));

        // Having signed, she waits after a start no longer than anybody else.
        valley.cut_power(STALL);
        valley.mesh.within(15, |mesh| mesh[STALL].may_sign());
        sends.push(trade(&mut valley, STALL, ALICE, 300));
        assert_all_settle(&mut valley, &sends);
    }
}

#[test]
fn a_wiped_phone_that_a_walker_has_served_signs_nothing_until_its_owner_overrules() {
    for kinds in ["ll", "Fl"] {
        let (mut valley, _) = a_row_with_a_wiped_phone(kinds, 10);
        (0..4).for_each(|_| valley.round_trip(&[STALL], 12));
        valley.mesh.throughout(300, |mesh| !mesh[STALL].may_sign());
        assert!(valley.mesh[STALL].overrule_wait().unwrap());
        valley.mesh.within(15, |mesh| mesh[STALL].may_sign());
    }
}

/// Her last payment is only on a phone three links away, which has long ago offered it to those between in vain.
fn a_distant_neighbour_holds_her_payment(overrules_alone: bool) {
    for kinds in ["llll", "Flll"] {
        println!("the phones are {kinds}");
        let (mut valley, holder) = (Valley::new(kinds), STALL + 3);
        valley.mesh.join(STALL, holder);
        let first = trade(&mut valley, STALL, holder, 100);
        valley.mesh.lose_disk(STALL);
        valley.mesh.join(STALL, ALICE);
        (0..4).for_each(|_| valley.round_trip(&[STALL], 12));
        valley.mesh.cut_off(STALL);

        let payer = valley.mesh.address(STALL);
        valley.mesh.meddle(move |_, _, mut message| {
            if let Message::Light(Light::Offer(items)) = &mut message {
                items.retain(|item| !matches!(item, Item::Chain(id) if id.account == payer));
            }
            vec![message]
        });
        valley.mesh.chain(&[ALICE, BOB, holder]);
        valley.pass_hours(3);
        valley.mesh.stop_meddling();

        if !overrules_alone {
            valley.cut_power(STALL);
        }
        assert!(valley.mesh[STALL].overrule_wait().unwrap());
        valley.mesh.wait(1);
        valley.mesh.join(STALL, ALICE);
        let second = trade(&mut valley, STALL, ALICE, 200);
        assert_all_settle(&mut valley, &[first, second]);
    }
}

#[test]
fn a_wiped_phone_does_not_sign_over_a_payment_that_only_a_distant_neighbour_holds() {
    a_distant_neighbour_holds_her_payment(false);
}

#[test]
fn a_wiped_phone_that_has_spent_its_wait_alone_does_not_sign_over_a_distant_neighbour_s_payment() {
    a_distant_neighbour_holds_her_payment(true);
}

/// It cannot tell a new order from a retry until it has read her settled sends, and nobody in the hamlet has those.
#[test]
#[should_panic(expected = "she has overruled, and still cannot pay")]
fn a_wiped_wallet_in_a_hamlet_that_nobody_visits_pays_again() {
    let (mut valley, _) = a_row_with_a_wiped_phone("ll", 100);
    assert!(valley.mesh[STALL].overrule_wait().unwrap());
    valley.pass_hours(24);
    assert!(valley.mesh[STALL].may_sign(), "she has overruled, and still cannot pay");
}
