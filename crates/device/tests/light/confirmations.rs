//! A certified node's confirmation stands in for a proof of funds that is too large, and for nothing else.

use std::cell::RefCell;
use std::rc::Rc;

use kestrel_device::{Message, WinnerMessage};
use kestrel_lattice::{BlockId, Body, Hash, Verdict, WinnerBatch};
use kestrel_light::{Confirmation, Message as Light, Report};
use kestrel_proof::{Evidence, Judgement};
use kestrel_store::MemoryDisk;
use kestrel_wallet::history::{Advice, Money};
use kestrel_wallet::page::Limit;
use kestrel_wallet::{Check, Payment, Refusal};

use super::reports::{FORGERIES, forge, only_when_true};
use crate::rig::{BALANCE, LEDGER, MINUTE, Mesh};

const KIOSK: usize = 1;
const NEIGHBOUR: usize = 2;
const STALL: usize = 3;
const OTHER_KIOSK: usize = 4;
/// These two have no device.
const PAYER: usize = 5;
const TRADER: usize = 6;
/// More than the payer's settled money.
const PRICE: u64 = BALANCE + 1;
/// A proof that has so many of the trader's blocks is fetched in the background, or is too large even for that.
const LARGE: usize = 500;
const HUGE: usize = 3000;

/// The cut-off kiosk holds a payment to the stall, whose money has come from a trader with a chain of so many blocks.
fn village(blocks: usize) -> (Mesh, BlockId) {
    let mut mesh = Mesh::new("LGllG");
    (0..blocks).for_each(|_| _ = mesh.town.send(TRADER, 0, 1));
    mesh.town.pay(TRADER, PAYER, 100);
    let send = mesh.town.send(PAYER, STALL, PRICE);
    mesh.publish_to(KIOSK);
    (mesh, send)
}

/// The same once the stall has claimed it.
fn village_after_sale(blocks: usize) -> (Mesh, BlockId) {
    let (mut mesh, send) = village(blocks);
    mesh.join(KIOSK, STALL);
    mesh.within(2, |mesh| mesh.is_claimed(STALL, &send));
    (mesh, send)
}

fn payment(mesh: &Mesh, node: usize, send: &BlockId) -> Option<Payment> {
    mesh[node].view().unwrap().payment(send)
}

fn confirmed(mesh: &Mesh, node: usize, send: &BlockId) -> Option<Verdict> {
    Some(payment(mesh, node, send)?.confirmed?.verdict)
}

fn spendable(mesh: &Mesh) -> u64 {
    mesh[STALL].view().unwrap().balance().cents
}

fn advice(mesh: &mut Mesh, send: &BlockId, limit: u64) -> Option<Advice> {
    while !mesh[STALL].review_history() {}
    let page = mesh[STALL].page(Limit { cents: limit, written_off: 0 });
    Some(page.row(page.number_of(send)?).advice?.1)
}

fn money(mesh: &mut Mesh) -> Money {
    while !mesh[STALL].review_history() {}
    mesh[STALL].page(Limit { cents: 0, written_off: 0 }).summary().money.unwrap()
}

/// The kiosk signs what `lie` makes of each of its reports to the stall, and supplies nothing else.
fn make_kiosk_lie(mesh: &mut Mesh, lie: impl Fn(&mut Confirmation, &mut Evidence) + 'static) {
    let (network, key) = (mesh.town.fixture.network.clone(), mesh.town.keys[KIOSK].clone());
    let certificate = Some(mesh.certificate(KIOSK, MINUTE + 1));
    mesh.meddle(move |_, to, mut message| {
        match &mut message {
            Message::Light(Light::Report(_, report) | Light::FloodedReport(_, report)) if to == STALL => {
                let Report { mut signed, mut evidence, statement, .. } = (**report).clone();
                lie(&mut signed.confirmation, &mut evidence);
                **report =
                    Report::sign_with_statement(&network, &key, certificate, signed.confirmation, evidence, statement);
            }
            Message::Light(Light::Supply(..)) => return Vec::new(),
            _ => {}
        }
        vec![message]
    });
}

/// The kiosk gives this verdict to the send.
fn make_kiosk_say(mesh: &mut Mesh, send: BlockId, judgement: Judgement) {
    make_kiosk_lie(mesh, move |confirmation, _| {
        for standing in confirmation.blocks.iter_mut().filter(|standing| standing.id == send) {
            (standing.judgement, standing.is_risky, standing.head) = (Some(judgement), false, None);
        }
    });
}

#[track_caller]
fn assert_nothing_changes(mesh: &mut Mesh, send: &BlockId) {
    mesh.throughout(100, |mesh| {
        let is_accepted = advice(mesh, send, u64::MAX) == Some(Advice::Accept);
        confirmed(mesh, STALL, send).is_none() && !mesh.is_claimed(STALL, send) && !is_accepted
    });
    assert_eq!(spendable(mesh), BALANCE);
}

#[test]
fn a_confirmed_payment_is_accepted_and_the_rule_does_not_read_the_confirmation() {
    let (mut mesh, send) = village_after_sale(HUGE);
    for restarts in [false, true] {
        if restarts {
            assert!(mesh[STALL].keep_all());
            mesh.cut_power(STALL);
            mesh.join(STALL, NEIGHBOUR);
        }
        mesh.wait(30);
        assert_eq!(advice(&mut mesh, &send, PRICE), Some(Advice::Accept));
        assert_eq!((confirmed(&mesh, STALL, &send), spendable(&mesh)), (Some(Verdict::Applied), BALANCE + PRICE));
        assert_eq!((mesh.verdict(STALL, &send), mesh.balance(STALL)), (Some(Verdict::Waiting), BALANCE));
    }
}

#[test]
fn a_proof_or_a_leaf_replaces_a_confirmation() {
    let (mut mesh, send) = village_after_sale(LARGE);
    assert_eq!(confirmed(&mesh, STALL, &send), Some(Verdict::Applied));
    mesh.within(30, |mesh| mesh.is_applied(STALL, &send));
    assert_eq!((confirmed(&mesh, STALL, &send), money(&mut mesh).confirmed), (None, 0));

    let (mut mesh, send) = village_after_sale(HUGE);
    mesh.join(KIOSK, LEDGER);
    mesh.within(60, |mesh| mesh.is_final(STALL, &send));
    assert_eq!((mesh.balance(STALL), money(&mut mesh).at_risk), (BALANCE + PRICE, 0));
}

#[test]
fn confirmed_money_counts_against_the_limit_even_when_it_is_spent() {
    let (mut mesh, _) = village_after_sale(HUGE);
    mesh.pay(STALL, TRADER, BALANCE + PRICE);
    mesh.join(NEIGHBOUR, STALL);
    let next = mesh.pay(NEIGHBOUR, STALL, 1);
    mesh.within(5, |mesh| mesh.is_claimed(STALL, &next));
    mesh.wait(1);
    assert_eq!((spendable(&mesh), money(&mut mesh).at_risk), (1, PRICE + 1));
    assert_eq!(advice(&mut mesh, &next, PRICE), Some(Advice::Risky));
    assert_eq!(advice(&mut mesh, &next, PRICE + 1), Some(Advice::Accept));
}

#[test]
fn the_next_payee_gets_no_confirmation_until_she_asks_for_herself() {
    let (mut mesh, _) = village_after_sale(HUGE);
    mesh.cut_off(KIOSK);
    mesh.join(STALL, NEIGHBOUR);
    let next = mesh.pay(STALL, NEIGHBOUR, BALANCE + 1);
    mesh.within(2, |mesh| mesh.verdict(NEIGHBOUR, &next) == Some(Verdict::Waiting));
    mesh.throughout(100, |mesh| payment(mesh, NEIGHBOUR, &next).unwrap().shown() == Judgement::WAITING);
    mesh.join(KIOSK, STALL);
    mesh.within(10, |mesh| confirmed(mesh, NEIGHBOUR, &next) == Some(Verdict::Applied));
}

#[test]
fn no_forged_or_replayed_report_confirms_a_payment() {
    for forgery in FORGERIES {
        let (mut mesh, send) = village(HUGE);
        forge(&mut mesh, forgery, true);
        only_when_true(&mut mesh, forgery, |mesh| {
            confirmed(mesh, STALL, &send).is_some() || mesh.check(STALL, &send) == Check::Passed
        });
    }
}

#[test]
fn a_replayed_confirmation_does_not_bring_back_a_payment_that_has_lost() {
    let (mut mesh, send) = village(HUGE);
    let reports = Rc::new(RefCell::new(Vec::new()));
    mesh.meddle(move |_, to, message| {
        if to != STALL || !matches!(message, Message::Light(Light::Report(..))) {
            return vec![message];
        }
        reports.borrow_mut().insert(0, message);
        reports.borrow().clone()
    });
    mesh.join(KIOSK, STALL);
    mesh.within(2, |mesh| mesh.is_claimed(STALL, &send));
    mesh.wait(5);
    mesh.town.fork(PAYER, &send, true);
    mesh.publish_to(KIOSK);
    let has_lost = |mesh: &mut Mesh| advice(mesh, &send, PRICE) == Some(Advice::Refuse) && spendable(mesh) == BALANCE;
    mesh.within(10, has_lost);
    mesh.throughout(100, has_lost);
    assert_eq!(money(&mut mesh).lost, PRICE);
}

#[test]
fn a_confirmation_of_another_send_or_amount_changes_nothing() {
    let (mut mesh, send) = village(HUGE);
    make_kiosk_lie(&mut mesh, move |confirmation, _| {
        confirmation.blocks.iter_mut().filter(|it| it.id == send).for_each(|it| it.id.hash.0[0] ^= 1);
    });
    mesh.join(KIOSK, STALL);
    assert_nothing_changes(&mut mesh, &send);

    let (mut mesh, send) = village(HUGE);
    make_kiosk_say(&mut mesh, send, Judgement { verdict: Verdict::Applied, moved: PRICE + 1, is_final: false });
    mesh.join(KIOSK, STALL);
    assert_nothing_changes(&mut mesh, &send);
}

/// A claim of an invented send would wait for ever, and so would each later payment that needed its money.
#[test]
fn a_confirmation_without_the_payer_s_signature_changes_nothing() {
    let (mut mesh, send) = village(HUGE);
    make_kiosk_lie(&mut mesh, |_, evidence| evidence.runs.iter_mut().for_each(|run| run.proof = None));
    mesh.join(KIOSK, STALL);
    assert_nothing_changes(&mut mesh, &send);
}

#[test]
fn a_node_cannot_confirm_its_own_payment() {
    let mut mesh = Mesh::new("LGllG");
    (0..HUGE).for_each(|_| _ = mesh.town.send(TRADER, 0, 1));
    mesh.town.send(TRADER, KIOSK, 100);
    mesh.publish_to(KIOSK);
    make_kiosk_lie(&mut mesh, |_, _| {});
    mesh.join(KIOSK, STALL);
    mesh.wait(2);
    let send = mesh.pay(KIOSK, STALL, PRICE);
    assert_nothing_changes(&mut mesh, &send);
    assert_eq!(mesh.verdict(STALL, &send), Some(Verdict::Waiting));
}

/// The ledger has anchored a rival since the kiosk was cut off, and the stall has seen the payer's leaf.
#[test]
fn a_stale_confirmation_changes_nothing() {
    let (mut mesh, send) = village(HUGE);
    make_kiosk_say(&mut mesh, send, Judgement::WAITING);
    mesh.join(KIOSK, STALL);
    mesh.within(30, |mesh| mesh.verdict(STALL, &send) == Some(Verdict::Waiting));
    mesh.cut_off(KIOSK);
    mesh.stop_meddling();

    mesh.town.fork(PAYER, &send, true);
    (0..HUGE).for_each(|_| _ = mesh.town.send(PAYER, 0, 1));
    mesh.town.anchor();
    let other = mesh.town.send(PAYER, NEIGHBOUR, 1);
    mesh.is_settling = false;
    mesh.publish_to(LEDGER);
    mesh.join(LEDGER, NEIGHBOUR);
    mesh.within(30, |mesh| mesh.is_applied(NEIGHBOUR, &other));
    mesh.cut_off(LEDGER);
    mesh.join(NEIGHBOUR, STALL);
    mesh.within(60, |mesh| mesh[STALL].light_wallet().unwrap().held().covered_since(&send).is_some());

    make_kiosk_lie(&mut mesh, |_, _| {});
    mesh.join(KIOSK, STALL);
    assert!(mesh.is_applied(KIOSK, &send));
    assert_nothing_changes(&mut mesh, &send);
}

#[test]
fn a_node_s_word_makes_nothing_final() {
    let (mut mesh, send) = village(HUGE);
    make_kiosk_say(&mut mesh, send, Judgement { verdict: Verdict::Applied, moved: PRICE, is_final: true });
    mesh.join(KIOSK, STALL);
    mesh.within(30, |mesh| mesh.is_claimed(STALL, &send));
    mesh.wait(30);
    assert!(!payment(&mesh, STALL, &send).unwrap().shown().is_final);
    assert_eq!(advice(&mut mesh, &send, PRICE - 1), Some(Advice::Risky));
}

/// The kiosk has never heard of her claim, which the ledger has anchored, and offers the payment again.
#[test]
fn a_restored_wallet_does_not_claim_again_what_a_node_calls_unclaimed() {
    let (mut mesh, send) = village(HUGE);
    mesh.publish_to(OTHER_KIOSK);
    mesh.join(OTHER_KIOSK, STALL);
    mesh.within(2, |mesh| mesh.is_claimed(STALL, &send));
    let later = Vec::from_iter((0..100).map(|_| mesh.pay(STALL, TRADER, 1)));
    mesh.join(LEDGER, OTHER_KIOSK);
    mesh.within(60, |mesh| mesh.is_final(STALL, &later[99]));

    mesh.lose_disk(STALL);
    mesh.join(OTHER_KIOSK, STALL);
    mesh.within(30, |mesh| mesh[STALL].may_sign());
    let head = mesh[STALL].view().unwrap().head();
    mesh.cut_off(STALL);
    mesh.join(KIOSK, STALL);
    mesh.throughout(100, |mesh| advice(mesh, &send, u64::MAX) != Some(Advice::Accept));
    assert_eq!((mesh[STALL].view().unwrap().head(), spendable(&mesh)), (head, BALANCE + PRICE - 100));
}

#[test]
fn a_restored_wallet_spends_its_claims_without_proving_them() {
    let (mut mesh, send) = village_after_sale(HUGE);
    mesh.pay(STALL, TRADER, BALANCE + 1);
    mesh.wait(2);
    mesh.lose_disk(STALL);
    mesh.join(KIOSK, STALL);
    mesh[STALL].overrule_wait().unwrap();
    mesh.within(15, |mesh| mesh[STALL].may_sign() && mesh[STALL].view().unwrap().is_balance_known());
    assert_eq!((spendable(&mesh), mesh.check(STALL, &send)), (PRICE - 1, Check::MaybeClaimed));
    let next = mesh.pay(STALL, KIOSK, PRICE - 1);
    mesh.within(2, |mesh| mesh.is_applied(KIOSK, &next));
    assert_eq!((mesh.verdict(STALL, &next), money(&mut mesh).at_risk), (Some(Verdict::Waiting), PRICE));
}

#[test]
fn silence_confirms_nothing() {
    let (mut mesh, _) = village_after_sale(HUGE);
    mesh.chain(&[STALL, NEIGHBOUR, KIOSK]);
    mesh.wait(5);
    mesh.meddle(|_, to, message| match message {
        Message::Light(Light::Report(..) | Light::FloodedReport(..) | Light::Supply(..)) if to == NEIGHBOUR => vec![],
        _ => vec![message],
    });
    let next = mesh.pay(STALL, NEIGHBOUR, BALANCE + 1);
    mesh.within(2, |mesh| mesh.verdict(NEIGHBOUR, &next).is_some() && mesh.is_applied(KIOSK, &next));
    mesh.throughout(300, |mesh| payment(mesh, NEIGHBOUR, &next).unwrap().shown() == Judgement::WAITING);
    assert!(mesh.check(NEIGHBOUR, &next) != Check::Passed && !mesh.is_claimed(NEIGHBOUR, &next));
}

/// The payer has nothing left for her second payment.
#[test]
fn an_honest_node_corrects_a_lie() {
    let (mut mesh, _) = village(HUGE);
    let unfunded = mesh.town.send(PAYER, STALL, 500);
    [KIOSK, OTHER_KIOSK].into_iter().for_each(|node| mesh.publish_to(node));
    make_kiosk_say(&mut mesh, unfunded, Judgement { verdict: Verdict::Applied, moved: 500, is_final: false });
    mesh.join(KIOSK, STALL);
    mesh.within(5, |mesh| spendable(mesh) == BALANCE + PRICE + 500);
    mesh.cut_off(KIOSK);
    mesh.stop_meddling();
    mesh.join(OTHER_KIOSK, STALL);
    mesh.within(60, |mesh| advice(mesh, &unfunded, u64::MAX) == Some(Advice::Refuse));
    assert_eq!((spendable(&mesh), money(&mut mesh).lost), (BALANCE + PRICE + 99, 401));
}

#[test]
fn a_busy_stall_soon_hears_of_a_loser_that_it_claimed_long_ago() {
    let (mut mesh, send) = village(HUGE);
    mesh.town.sign(STALL, Body::Receive { source: send });
    (0..1500).for_each(|_| _ = mesh.town.pay(TRADER, STALL, 1));
    mesh.publish_to(KIOSK);
    mesh.lose_disk(STALL);
    mesh.join(KIOSK, STALL);
    mesh.wait(30);
    assert_eq!(confirmed(&mesh, STALL, &send), Some(Verdict::Applied));
    mesh.town.fork(PAYER, &send, true);
    mesh.publish_to(KIOSK);
    mesh.within(2, |mesh| payment(mesh, STALL, &send).unwrap().shown().verdict == Verdict::Lost);
}

/// The stall has claimed one payment by the kiosk's word. The other kiosk holds another to her, after so many blocks of a rival branch.
fn one_half_at_each_kiosk(blocks_before: usize, cents: u64) -> (Mesh, [BlockId; 2]) {
    let (mut mesh, first) = village_after_sale(HUGE);
    let mut elsewhere = Mesh::new("LGllG").town;
    (0..HUGE).for_each(|_| _ = elsewhere.send(TRADER, 0, 1));
    elsewhere.pay(TRADER, PAYER, 100);
    (0..blocks_before).for_each(|_| _ = elsewhere.send(PAYER, 0, 1));
    let second = elsewhere.send(PAYER, STALL, cents);
    mesh.town = elsewhere;
    mesh.publish_to(OTHER_KIOSK);
    mesh.wait(10);
    mesh.cut_off(KIOSK);
    mesh.join(OTHER_KIOSK, STALL);
    (mesh, [first, second])
}

#[test]
fn two_nodes_cannot_confirm_both_halves_of_a_double_spend_to_one_stall() {
    for (blocks_before, cents) in [(0, PRICE + 1), (0, PRICE + 2), (0, PRICE + 3), (1, PRICE), (5, PRICE)] {
        println!("{blocks_before} blocks before, {cents} cents");
        let (mut mesh, [first, second]) = one_half_at_each_kiosk(blocks_before, cents);
        mesh.throughout(30, |mesh| {
            advice(mesh, &second, u64::MAX) != Some(Advice::Accept) && !mesh.is_claimed(STALL, &second)
        });
        let said = [first, second].map(|send| advice(&mut mesh, &send, u64::MAX).unwrap());
        assert!(said.contains(&Advice::Refuse) && said.contains(&Advice::Risky), "{said:?}");
        assert!(mesh[STALL].light_wallet().unwrap().flagged().contains(&first.account));
    }
}

/// The kiosk is still cut off, so the send would wait for days.
#[test]
fn money_that_the_ledger_lacks_is_not_spent_beside_a_gateway() {
    let (mut mesh, send) = village_after_sale(HUGE);
    mesh.cut_off(KIOSK);
    mesh.chain(&[LEDGER, OTHER_KIOSK, STALL, NEIGHBOUR]);
    mesh.wait(10);
    assert_ne!(advice(&mut mesh, &send, u64::MAX), Some(Advice::Accept));
    let order = mesh.order(NEIGHBOUR, BALANCE + 1);
    assert_eq!(mesh.submit(STALL, &order), Err(Refusal::Waiting));
    let settled = mesh.pay(STALL, NEIGHBOUR, 1);
    mesh.within(10, |mesh| mesh.is_final(NEIGHBOUR, &settled));

    mesh.cut(OTHER_KIOSK, STALL);
    mesh.join(KIOSK, STALL);
    mesh.wait(30);
    assert!(mesh.submit(STALL, &order).is_ok());
}

/// The stall has seen the trader's fork elsewhere, and the kiosk has not.
#[test]
fn a_fork_that_only_the_stall_knows_of_makes_the_confirmed_money_risky() {
    let mut mesh = Mesh::new("LGllG");
    let first = mesh.town.send(TRADER, 0, 2);
    (0..HUGE).for_each(|_| _ = mesh.town.send(TRADER, 0, 1));
    mesh.town.pay(TRADER, PAYER, 100);
    let send = mesh.town.send(PAYER, STALL, PRICE);
    mesh.publish_to(KIOSK);
    let mut elsewhere = Mesh::new("LGllG").town;
    elsewhere.send(TRADER, 0, 2);
    elsewhere.fork(TRADER, &first, false);
    mesh.town = elsewhere;
    mesh.publish_to(OTHER_KIOSK);
    mesh.join(OTHER_KIOSK, STALL);
    mesh.within(10, |mesh| !mesh[STALL].light_wallet().unwrap().flagged().is_empty());
    mesh.cut_off(OTHER_KIOSK);
    mesh.join(KIOSK, STALL);
    mesh.throughout(30, |mesh| advice(mesh, &send, u64::MAX) != Some(Advice::Accept));
    assert_eq!(advice(&mut mesh, &send, u64::MAX), Some(Advice::Risky));
}

#[test]
fn a_large_proof_is_not_fetched_across_many_relays() {
    let mut mesh = Mesh::new("LGllllll");
    let (payer, trader) = (8, 9);
    (0..LARGE).for_each(|_| _ = mesh.town.send(trader, 0, 1));
    mesh.town.pay(trader, payer, 100);
    let send = mesh.town.send(payer, STALL, PRICE);
    mesh.publish_to(KIOSK);
    mesh.chain(&[KIOSK, 4, 5, 6, 7, STALL]);
    mesh.wait(60);
    assert!(mesh.is_claimed(STALL, &send) && !mesh.is_applied(STALL, &send));
    mesh.cut_off(STALL);
    mesh.join(KIOSK, STALL);
    mesh.within(30, |mesh| mesh.is_applied(STALL, &send));
}

/// The stall gets the whole burst as a witness, while no node can confirm any of it.
#[test]
fn every_payment_of_a_burst_is_confirmed() {
    let (mut mesh, _) = village(HUGE);
    let income = mesh.town.send(TRADER, NEIGHBOUR, 500);
    mesh.publish_to(KIOSK);
    mesh.join(KIOSK, NEIGHBOUR);
    mesh.within(5, |mesh| mesh.is_claimed(NEIGHBOUR, &income));
    mesh.pay(NEIGHBOUR, TRADER, BALANCE);
    mesh.join(NEIGHBOUR, STALL);
    mesh.wait(5);
    mesh.cut_off(KIOSK);
    let burst = Vec::from_iter((0..100).map(|_| mesh.pay(NEIGHBOUR, STALL, 1)));
    mesh.wait(10);
    mesh.join(KIOSK, STALL);
    mesh.within(30, |mesh| burst.iter().all(|send| mesh.is_claimed(STALL, send)));
}

/// The trader's whole branch has lost at the ledger. Only its first block shows that, and the stall holds none of it.
#[test]
fn a_trip_to_a_gateway_freezes_confirmed_money_that_has_lost() {
    let (mut mesh, send) = visit_a_gateway(HUGE, TRADER, 1);
    let is_frozen = |mesh: &mut Mesh| {
        let frozen = mesh[STALL].view().unwrap().undelivered_cents();
        spendable(mesh) - frozen == BALANCE && advice(mesh, &send, u64::MAX) != Some(Advice::Accept)
    };
    mesh.within(5, is_frozen);
    assert!(mesh[STALL].keep_all());
    mesh.cut_power(STALL);
    mesh.join(STALL, NEIGHBOUR);
    mesh.throughout(30, is_frozen);
    let order = mesh.order(NEIGHBOUR, BALANCE + 1);
    assert_eq!(mesh.submit(STALL, &order), Err(Refusal::Waiting));
    assert_eq!((money(&mut mesh).lost, money(&mut mesh).at_risk), (0, PRICE));

    mesh.join(KIOSK, STALL);
    mesh.throughout(120, |mesh| advice(mesh, &send, u64::MAX) != Some(Advice::Accept));
    mesh.join(KIOSK, LEDGER);
    mesh.within(120, |mesh| advice(mesh, &send, u64::MAX) == Some(Advice::Refuse));
}

/// The backup has all that is final, since the ledger signs nothing more.
#[test]
fn an_old_disk_does_not_bring_back_a_withdrawn_confirmation() {
    let ((mut mesh, send), guard) = (village_after_sale(HUGE), MemoryDisk::default());
    mesh[STALL].open_guard(guard.clone(), &[]).unwrap();
    mesh.wait(30);
    mesh.cut_off(KIOSK);
    assert_eq!(advice(&mut mesh, &send, u64::MAX), Some(Advice::Accept));
    assert!(mesh[STALL].keep_all());
    let backup = mesh.backup(STALL);

    (mesh.town, mesh.is_settling) = (Mesh::new("LGllG").town, false);
    let rival = mesh.town.send(PAYER, 0, BALANCE);
    mesh.town.fork(PAYER, &rival, true);
    mesh.publish_to(OTHER_KIOSK);
    mesh.chain(&[LEDGER, OTHER_KIOSK, STALL]);
    mesh.within(120, |mesh| confirmed(mesh, STALL, &send) != Some(Verdict::Applied));
    assert_ne!(advice(&mut mesh, &send, u64::MAX), Some(Advice::Accept));

    mesh.start_from(STALL, backup);
    mesh[STALL].open_guard(guard, &[]).unwrap();
    mesh.join(STALL, NEIGHBOUR);
    mesh.throughout(200, |mesh| !mesh[STALL].may_show_provisional(&send));
    assert!(mesh[STALL].may_sign());
    mesh.join(OTHER_KIOSK, STALL);
    mesh.within(60, |mesh| mesh[STALL].has_compared());
    assert_ne!(advice(&mut mesh, &send, u64::MAX), Some(Advice::Accept));
}

/// So the trip alone cannot make her refuse it.
#[test]
fn a_gateway_says_the_same_of_confirmed_money_whether_or_not_it_has_lost() {
    let [lost, honest] = [TRADER, NEIGHBOUR].map(|spender| {
        let (mut mesh, send) = visit_a_gateway(HUGE, spender, 1);
        let words = Rc::new(RefCell::new(Vec::new()));
        let heard = words.clone();
        mesh.on_send = Box::new(move |_, to, message, _| {
            if let (STALL, Message::Light(Light::Report(_, report))) = (to, message) {
                heard.borrow_mut().extend(report.signed.confirmation.blocks.iter().filter(|it| it.id == send).copied());
            }
        });
        mesh.wait(120);
        let mut words = words.take();
        words.dedup();
        words
    });
    assert!(!lost.is_empty() && lost == honest, "{lost:?} and {honest:?}");
}

#[test]
fn a_cut_off_node_cannot_confirm_again_what_a_gateway_has_contradicted() {
    let (mut mesh, send) = visit_a_gateway(HUGE, PAYER, 5);
    let has_lost =
        |mesh: &mut Mesh| advice(mesh, &send, u64::MAX) == Some(Advice::Refuse) && spendable(mesh) == BALANCE;
    mesh.within(120, has_lost);
    mesh.cut_off(STALL);
    mesh.join(KIOSK, STALL);
    mesh.throughout(120, has_lost);
}

#[test]
fn a_trip_to_a_gateway_shows_that_money_has_lost_if_its_proof_was_small_enough_to_fetch() {
    let (mut mesh, send) = visit_a_gateway(LARGE, TRADER, 1);
    mesh.within(120, |mesh| advice(mesh, &send, u64::MAX) == Some(Advice::Refuse));
}

/// The ledger has anchored so many sends in which `spender` has spent all its settled money.
fn visit_a_gateway(blocks: usize, spender: usize, sends: u64) -> (Mesh, BlockId) {
    let (mut mesh, send) = village_after_sale(blocks);
    mesh.wait(30);
    mesh.cut_off(KIOSK);
    mesh.town = Mesh::new("LGllG").town;
    (0..sends).for_each(|_| _ = mesh.town.send(spender, 0, BALANCE / sends));
    mesh.town.anchor();
    [LEDGER, OTHER_KIOSK].into_iter().for_each(|node| mesh.publish_to(node));
    mesh.chain(&[LEDGER, OTHER_KIOSK, STALL]);
    (mesh, send)
}

/// A start reads back every verdict of a logged report, and this one has her own send beside a payment to her.
#[test]
fn a_payer_does_not_claim_her_own_unproved_send_after_a_restart() {
    let (mut mesh, _) = village_after_sale(HUGE);
    mesh.cut_off(KIOSK);
    mesh.join(NEIGHBOUR, STALL);
    let income = mesh.pay(NEIGHBOUR, STALL, 1);
    mesh.within(30, |mesh| mesh.is_claimed(STALL, &income));
    let paid = mesh.pay(STALL, NEIGHBOUR, BALANCE + 2);
    mesh.join(KIOSK, STALL);
    mesh.wait(10);
    assert!(mesh[STALL].keep_all());
    mesh.cut_power(STALL);
    mesh.join(KIOSK, STALL);
    mesh.wait(30);
    assert!(mesh[STALL].may_sign());
    assert_eq!((mesh[STALL].view().unwrap().head(), spendable(&mesh)), (Some(paid), PRICE - 1));
}

#[test]
fn restored_neighbours_fetch_no_proofs_of_old_payments_from_each_other() {
    let (mut mesh, _) = village_after_sale(HUGE);
    mesh.join(KIOSK, NEIGHBOUR);
    let send = mesh.pay(STALL, NEIGHBOUR, BALANCE + 1);
    mesh.within(10, |mesh| mesh.is_claimed(NEIGHBOUR, &send));
    mesh.wait(5);
    mesh.on_send = Box::new(|_, _, message, _| {
        assert!(!matches!(message, Message::Light(Light::Supply(kestrel_light::Item::Payment(_), _))));
    });
    [STALL, NEIGHBOUR].into_iter().for_each(|node| mesh.lose_disk(node));
    mesh.chain(&[KIOSK, STALL, NEIGHBOUR]);
    mesh.wait(30);
    assert_eq!(confirmed(&mesh, NEIGHBOUR, &send), Some(Verdict::Applied));
}

/// No report has room for the blocks from the send up to its payer's leaf.
#[test]
fn her_own_leaf_settles_a_confirmed_payment_from_a_busy_payer() {
    let mut mesh = Mesh::new("LGllG");
    (0..HUGE).for_each(|_| _ = mesh.town.send(PAYER, TRADER, 1));
    let send = mesh.town.send(PAYER, STALL, 7);
    (0..HUGE).for_each(|_| _ = mesh.town.send(PAYER, TRADER, 1));
    mesh.publish_to(KIOSK);
    mesh.chain(&[KIOSK, NEIGHBOUR, STALL]);
    mesh.within(3, |mesh| mesh.is_claimed(STALL, &send));
    mesh.wait(1);
    assert_eq!(confirmed(&mesh, STALL, &send), Some(Verdict::Applied));
    mesh.join(KIOSK, LEDGER);
    mesh.within(60, |mesh| mesh.is_final(KIOSK, &send));
    mesh.within(5, |mesh| mesh.is_final(STALL, &send));
    assert_eq!((mesh.balance(STALL), money(&mut mesh).at_risk), (BALANCE + 7, 0));
}

/// The only node in reach is not certified, and the agency's unsettled chain takes the link several seconds.
#[test]
fn the_agency_s_signature_confirms_a_provisional_grant_until_it_is_proved() {
    let mut mesh = Mesh::new("LFll");
    mesh.town.sign(0, kestrel_lattice::fixture::mint(10_000));
    (0..HUGE).for_each(|_| _ = mesh.town.send(0, PAYER, 1));
    let grant = mesh.town.send(0, STALL, 100);
    mesh.publish_to(KIOSK);
    mesh.limit_rate(KIOSK, STALL, 2000);
    mesh.join(KIOSK, STALL);
    mesh.within(10, |mesh| advice(mesh, &grant, 100) == Some(Advice::Accept));
    assert_eq!((mesh.verdict(STALL, &grant), mesh.check(STALL, &grant)), (Some(Verdict::Waiting), Check::Unchecked));
    assert_eq!((spendable(&mesh), advice(&mut mesh, &grant, 99)), (BALANCE + 100, Some(Advice::Risky)));
    mesh.within(60, |mesh| mesh.is_applied(STALL, &grant));
}

/// The kiosk lacks the send that she claimed in town, and her payment does not need that money.
#[test]
fn a_stall_that_was_paid_in_town_spends_confirmed_money_at_home() {
    let (mut mesh, _) = village_after_sale(HUGE);
    mesh.cut_off(KIOSK);
    mesh.join(LEDGER, OTHER_KIOSK);
    let in_town = mesh.pay(OTHER_KIOSK, STALL, 70);
    mesh.within(30, |mesh| mesh.is_final(OTHER_KIOSK, &in_town));
    mesh.join(OTHER_KIOSK, STALL);
    mesh.within(30, |mesh| mesh.is_claimed(STALL, &in_town) && mesh.is_final(STALL, &in_town));
    mesh.cut_off(STALL);
    mesh.chain(&[STALL, KIOSK, NEIGHBOUR]);
    mesh.wait(30);
    let send = mesh.pay(STALL, NEIGHBOUR, BALANCE + 100);
    mesh.within(120, |mesh| confirmed(mesh, NEIGHBOUR, &send) == Some(Verdict::Applied));
}

#[test]
fn honest_confirmed_money_stays_shown_when_the_road_opens() {
    for is_kiosk_in_range in [true, false] {
        let (mut mesh, send) = village_after_sale(HUGE);
        mesh.limit_rate(KIOSK, STALL, 20_000);
        if !is_kiosk_in_range {
            mesh.cut_off(KIOSK);
        }
        mesh.chain(&[LEDGER, OTHER_KIOSK, STALL]);
        mesh.throughout(300, |mesh| {
            let is_shown = payment(mesh, STALL, &send).unwrap().shown().verdict == Verdict::Applied;
            is_shown && spendable(mesh) == BALANCE + PRICE && advice(mesh, &send, u64::MAX) != Some(Advice::Risky)
        });
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    OldDisk,
    OldDiskAndRestart,
    OldDiskBehindDelay,
    EmptyDiskOnFastRoute,
    EmptyDisk,
}

fn is_told_waiting(mesh: &Mesh, send: &BlockId) -> bool {
    mesh[STALL].payment(send).is_some_and(|it| it.verdict == Verdict::Waiting && mesh[STALL].may_tell_verdict(send, it))
}

/// Beside the kiosk she proves an income and spends some of it. The fault then strikes four slow links away.
fn assert_proved_payments_never_wait_again(fault: Fault) {
    let mut mesh = Mesh::new("LGlllll");
    let (payer, trader, road) = (7, 8, [KIOSK, 4, 5, 6, STALL]);
    let old = mesh.backup(STALL);
    (0..LARGE).for_each(|_| _ = mesh.town.send(trader, 0, 1));
    mesh.town.pay(trader, payer, 100);
    let income = mesh.town.send(payer, STALL, PRICE);
    mesh.publish_to(KIOSK);
    mesh.join(KIOSK, STALL);
    mesh.within(60, |mesh| mesh.is_claimed(STALL, &income) && mesh.is_applied(STALL, &income));
    let paid = mesh.pay(STALL, KIOSK, BALANCE + 1);
    mesh.within(5, |mesh| mesh.is_applied(KIOSK, &paid));

    if matches!(fault, Fault::OldDisk | Fault::OldDiskAndRestart | Fault::OldDiskBehindDelay) {
        mesh.start_from(STALL, old);
    } else {
        mesh.lose_disk(STALL);
        mesh[STALL].overrule_wait().unwrap();
    }
    if fault != Fault::EmptyDiskOnFastRoute {
        mesh.limit_rate(4, 5, 3000);
    }
    if !matches!(fault, Fault::OldDisk | Fault::EmptyDiskOnFastRoute) {
        mesh.delay(4, 5, std::time::Duration::from_secs(3));
    }
    mesh.chain(&road);
    let has_caught_up = |mesh: &mut Mesh| {
        for send in [income, paid] {
            assert!(!is_told_waiting(mesh, &send), "a proof is gone at {:?}: {send:?}", mesh.uptime(STALL));
        }
        // Behind a congested route an empty disk tells what she can spend before it has proved that.
        let balance = if fault == Fault::EmptyDisk { spendable(mesh) } else { mesh.balance(STALL) };
        assert!(!mesh[STALL].has_compared() || balance == PRICE - 1, "her balance is {balance}");
        mesh[STALL].has_compared()
    };
    if fault == Fault::OldDiskAndRestart {
        mesh.within(60, |mesh| !has_caught_up(mesh) && confirmed(mesh, STALL, &income).is_some());
        assert!(mesh[STALL].keep_all());
        mesh.cut_power(STALL);
        mesh.join(6, STALL);
    }
    mesh.within(100, has_caught_up);
}

#[test]
fn proved_payments_do_not_wait_again_on_an_old_disk() {
    assert_proved_payments_never_wait_again(Fault::OldDisk);
}

#[test]
fn proved_payments_do_not_wait_again_if_the_old_disk_restarts_before_it_has_their_proofs() {
    assert_proved_payments_never_wait_again(Fault::OldDiskAndRestart);
}

#[test]
fn proved_payments_do_not_wait_again_on_an_empty_disk() {
    assert_proved_payments_never_wait_again(Fault::EmptyDiskOnFastRoute);
}

#[test]
fn proved_payments_do_not_wait_again_on_an_empty_disk_behind_a_congested_route() {
    assert_proved_payments_never_wait_again(Fault::EmptyDisk);
}

#[test]
fn proved_payments_do_not_wait_again_on_an_old_disk_behind_a_delay_of_seconds() {
    assert_proved_payments_never_wait_again(Fault::OldDiskBehindDelay);
}

/// A payer in range can supply a larger proof than any node does.
#[test]
fn a_verdict_whose_proof_is_too_large_to_come_back_is_unknown_until_it_is_final() {
    let (mut mesh, income) = village_after_sale(HUGE);
    let paid = mesh.pay(STALL, KIOSK, BALANCE + 1);
    mesh.within(5, |mesh| mesh.is_applied(KIOSK, &paid));
    assert!(is_told_waiting(&mesh, &income) && is_told_waiting(&mesh, &paid), "the control");

    mesh.lose_disk(STALL);
    mesh[STALL].overrule_wait().unwrap();
    for _ in 0..2 {
        mesh.join(KIOSK, STALL);
        mesh.throughout(300, |mesh| !is_told_waiting(mesh, &income) && !is_told_waiting(mesh, &paid));
        assert!(mesh[STALL].has_compared() && mesh[STALL].may_show_provisional(&income));
        assert_eq!(spendable(&mesh), PRICE - 1);
        assert!(mesh[STALL].keep_all());
        mesh.cut_power(STALL);
    }
    mesh.join(KIOSK, STALL);
    mesh.within(30, |mesh| mesh[STALL].may_sign());
    let new = mesh.pay(STALL, KIOSK, 1);
    assert!(is_told_waiting(&mesh, &new));
    mesh.join(LEDGER, KIOSK);
    mesh.within(120, |mesh| [income, paid, new].iter().all(|send| mesh.is_final(STALL, send)));
}

/// To her this looks like the money of a village that is still cut off.
#[test]
fn confirmed_money_is_set_apart_from_her_balance_once_every_copy_of_its_chain_is_lost() {
    let (mut mesh, _) = village_after_sale(HUGE);
    let undelivered = |mesh: &Mesh| mesh[STALL].view().unwrap().undelivered_cents();
    assert_eq!(undelivered(&mesh), 0);
    mesh.lose_disk(KIOSK);
    mesh.chain(&[LEDGER, KIOSK, STALL]);
    mesh.wait(600);
    assert_eq!(spendable(&mesh) - undelivered(&mesh), BALANCE, "her balance has money that is on no disk");
}

#[test]
fn a_named_winner_before_a_confirmed_payment_makes_the_wallet_ask_at_once() {
    let mut mesh = Mesh::new("LGllG");
    (0..HUGE).for_each(|_| _ = mesh.town.send(TRADER, 0, 1));
    let loser = mesh.town.send(PAYER, 0, 1);
    mesh.town.pay(TRADER, PAYER, 100);
    let send = mesh.town.send(PAYER, STALL, PRICE);
    mesh.publish_to(KIOSK);
    mesh.join(KIOSK, STALL);
    mesh.within(2, |mesh| mesh.is_claimed(STALL, &send));
    mesh.wait(10);

    let fixture = &mesh.town.fixture;
    let winner = BlockId { hash: Hash::default(), ..loser };
    let batch = WinnerBatch::sign(&fixture.network, &fixture.ledger, (99, Hash::default()), vec![winner]);
    let name = Message::from(WinnerMessage::of(&fixture.network, batch)).encode();
    let tell = |mesh: &mut Mesh, from, to| {
        let (peer, now) = (mesh.link_between(from, to), mesh.uptime(to));
        mesh[to].receive(peer, &name, now);
    };
    // The kiosk's own report is lost, as if the wallet's watch were at another node.
    mesh.meddle(|_, to, message| if to == STALL { Vec::new() } else { vec![message] });
    tell(&mut mesh, STALL, KIOSK);
    mesh.wait(2);
    mesh.stop_meddling();
    assert_eq!(confirmed(&mesh, STALL, &send), Some(Verdict::Applied));

    tell(&mut mesh, KIOSK, STALL);
    mesh.within(2, |mesh| mesh[STALL].payment(&send) == Some(Judgement::DEAD));
}
