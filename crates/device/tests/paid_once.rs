//! Each order ends paid exactly once, whether by its send, a retry, a repayment or a waiver.
//!
//! Two purchases at one price lose. Every pair of fates is tried on light wallets and on full nodes, with and without order tags.
//! The test knows the true orders, and the payer answers her wallet's questions from those.

use kestrel_device::Message;
use kestrel_lattice::debts::Debts;
use kestrel_lattice::{BlockId, Verdict};
use kestrel_store::MemoryDisk;
use kestrel_wallet::note::{Note, RequestName};
use kestrel_wallet::page::Limit;
use kestrel_wallet::{Order, Refusal};

use crate::debts::rows;
use crate::rig::{BALANCE, LEDGER, MINUTE, Mesh};

const GATEWAY: usize = 1;
const PAYER: usize = 2;
const STALL: usize = 3;
/// A witness of the payer's, and then a customer whose payment to her loses.
const NEIGHBOUR: usize = 4;
const PRICE: u64 = 300;
const KINDS: [&str; 2] = ["LGlll", "LGFFF"];

/// What becomes of one purchase.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Fate {
    retry: Retry,
    /// The stall waives it. Unless its retry has paid her, she takes cash.
    is_waived: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Retry {
    None,
    Wins,
    Loses,
}

/// Which of the payer's sends are made from money that then loses.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Bounce {
    Nothing,
    Repayments,
    Retries,
}

#[derive(Debug, Clone, Copy)]
struct Case {
    kinds: &'static str,
    fates: [Fate; 2],
    has_tags: bool,
    bounce: Bounce,
}

struct Purchase {
    fate: Fate,
    order: Order,
    request: RequestName,
    first_send: BlockId,
}

fn pay(mesh: &mut Mesh, order: Order, request: RequestName, minutes_later: u32) -> BlockId {
    mesh.within(200, |mesh| mesh[PAYER].may_sign());
    mesh.read_voucher(PAYER, order.to);
    let order = Order { minute: order.minute + minutes_later, ..order };
    let mut paid = Err(Refusal::Checking);
    mesh.within(100, |mesh| {
        paid = mesh[PAYER].pay_request(&order, None, Some(request));
        paid.is_ok()
    });
    let (send, request) = (paid.unwrap(), Some(request));
    mesh[PAYER].send_note(Note { send, payee: order.to, request, time: 0, words: Default::default() });
    mesh.wait(10);
    send
}

fn retry(mesh: &mut Mesh, purchases: &[Purchase], wanted: Retry, minutes_later: u32) {
    for purchase in purchases.iter().filter(|purchase| purchase.fate.retry == wanted) {
        pay(mesh, purchase.order, purchase.request, minutes_later);
    }
}

fn pay_for_good(mesh: &mut Mesh, payer: usize, payee: usize, cents: u64) {
    mesh.within(200, |mesh| mesh[payer].may_sign());
    let send = mesh.pay(payer, payee, cents);
    mesh.within(30, |mesh| mesh.is_final(payer, &send));
}

/// The neighbour pays the payer out of the ledger's reach, she does `spend`, and his payment loses.
fn spend_bad_money(mesh: &mut Mesh, spend: impl FnOnce(&mut Mesh)) {
    mesh.cut_off(PAYER);
    mesh.cut_off(NEIGHBOUR);
    mesh.join(NEIGHBOUR, PAYER);
    mesh.wait(90);
    let income = mesh.pay(NEIGHBOUR, PAYER, 2 * PRICE);
    mesh.within(100, |mesh| mesh.is_claimed(PAYER, &income));
    spend(mesh);
    mesh.wait(10);
    mesh.lose_disk(NEIGHBOUR);
    mesh.join(GATEWAY, NEIGHBOUR);
    pay_for_good(mesh, NEIGHBOUR, GATEWAY, BALANCE);
    mesh.join(GATEWAY, PAYER);
    mesh.wait(120);
    assert_eq!(mesh.verdict(LEDGER, &income), Some(Verdict::Lost));
}

/// Leaves the payer with no money, so that nothing is repaid before the stall has had her say.
fn lose_purchases(mesh: &mut Mesh, case: Case) -> Vec<Purchase> {
    let old_disk = mesh.backup(PAYER);
    mesh.join(PAYER, STALL);
    mesh.wait(10);
    let mut purchases = Vec::new();
    for (fate, key) in case.fates.into_iter().zip(["rice", "oil"]) {
        let (order, request) = (mesh.order(STALL, PRICE), RequestName::of_key(key.as_bytes()));
        purchases.push(Purchase { fate, order, request, first_send: pay(mesh, order, request, 0) });
    }
    mesh.start_from(PAYER, old_disk);
    mesh.join(PAYER, NEIGHBOUR);
    retry(mesh, &purchases, Retry::Loses, 1);

    mesh.start_from(PAYER, MemoryDisk::default());
    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    let retries = purchases.iter().filter(|purchase| purchase.fate.retry == Retry::Wins).count() as u64;
    if case.bounce == Bounce::Retries {
        pay_for_good(mesh, PAYER, GATEWAY, BALANCE);
        spend_bad_money(mesh, |mesh| retry(mesh, &purchases, Retry::Wins, 2));
    } else {
        retry(mesh, &purchases, Retry::Wins, 2);
        pay_for_good(mesh, PAYER, GATEWAY, BALANCE - retries * PRICE);
    }
    mesh.join(GATEWAY, STALL);
    if case.bounce != Bounce::Retries {
        mesh.join(GATEWAY, NEIGHBOUR);
    }
    mesh.wait(120);
    if case.bounce == Bounce::Repayments {
        spend_bad_money(mesh, |_| {});
    }
    purchases
}

/// Returns how many purchases the stall has taken cash for.
fn waive(mesh: &mut Mesh, purchases: &[Purchase], case: Case) -> usize {
    let mut cash = 0;
    for purchase in purchases.iter().filter(|purchase| purchase.fate.is_waived) {
        rows(mesh, STALL);
        let is_paid = purchase.fate.retry == Retry::Wins && case.bounce != Bounce::Retries;
        match mesh[STALL].waive(&purchase.first_send) {
            Ok(()) => cash += usize::from(!is_paid),
            // Her wallet has a retry's discharge, or has the debt on the order's other loser.
            Err(refusal) => assert!(refusal == Refusal::NothingOwed && purchase.fate.retry != Retry::None, "{case:?}"),
        }
        mesh.wait(30);
    }
    cash
}

/// She knows how many purchases she made, and for how many she has paid cash.
fn answer_questions(mesh: &mut Mesh, purchases: usize, cash: usize) {
    loop {
        mesh.wait(60);
        rows(mesh, PAYER);
        let owner = mesh[PAYER].owner().unwrap();
        let Some(send) = owner.debts().find(|debt| debt.is_question()).map(|debt| debt.send) else { return };
        let counted_twice = owner.waived_alike(&send).saturating_sub(cash);
        if purchases > owner.paid_alike(&send) - counted_twice {
            mesh[PAYER].repay(&send).unwrap();
        } else {
            mesh[PAYER].decline_debt(&send).unwrap();
        }
    }
}

fn run(case: Case) {
    let mut mesh = Mesh::new(case.kinds);
    if !case.has_tags {
        // A note names its request, which says as much as a tag.
        let is_lost = |to, message: &Message| {
            matches!(message, Message::Tags(_)) || to == PAYER && matches!(message, Message::Note(_))
        };
        mesh.meddle(move |_, to, message| if is_lost(to, &message) { Vec::new() } else { vec![message] });
    }
    let purchases = lose_purchases(&mut mesh, case);
    let cash = waive(&mut mesh, &purchases, case);
    pay_for_good(&mut mesh, GATEWAY, PAYER, 10 * PRICE);
    answer_questions(&mut mesh, purchases.len(), cash);

    let lattice = mesh[LEDGER].lattice();
    let [payer, stall] = [PAYER, STALL].map(|node| lattice.account(&mesh.address(node)).unwrap());
    let got = lattice.final_balance(stall) - BALANCE;
    assert_eq!(got + cash as u64 * PRICE, 2 * PRICE, "the stall is not paid once: {case:?}");
    assert_eq!(Debts::new(lattice).arrears(payer), 0, "{case:?}");
    for node in [PAYER, STALL] {
        let is_owed = |row: &kestrel_wallet::page::Row| {
            row.id.account == purchases[0].first_send.account && row.state.owing.owed > 0
        };
        assert_eq!(
            rows(&mut mesh, node).into_iter().find(is_owed).map(|row| row.id),
            None,
            "a send is still owed at {node}: {case:?}"
        );
    }
    assert_eq!(mesh[PAYER].owner().unwrap().debts().count(), 0, "{case:?}");
    assert_eq!(mesh[STALL].owner().unwrap().history().money().lost, 0, "{case:?}");
    let takings = mesh[STALL].page(Limit { cents: BALANCE, written_off: 0 }).takings(&[0, 2 * MINUTE])[0];
    assert_eq!((takings.taken, u64::from(takings.sales) * PRICE), (got, got), "{case:?}");
    for purchase in &purchases {
        let findings = mesh[STALL].contest(&purchase.first_send).unwrap().judge(mesh[LEDGER].lattice()).unwrap();
        let is_discharged = findings.state == kestrel_wallet::contest::DebtState::Discharged;
        assert!(!(is_discharged && findings.is_proved()), "{case:?}: {findings:?}");
    }
}

impl Case {
    /// Whether the stall waives one send of an order while another has a bounced substitute, and no discharge yet joins the two.
    fn waives_beside_an_unknown_retry(&self) -> bool {
        let bouncing = match self.bounce {
            Bounce::Nothing => return false,
            Bounce::Repayments => Retry::Loses,
            Bounce::Retries => Retry::Wins,
        };
        !self.has_tags && self.fates.contains(&Fate { retry: bouncing, is_waived: true })
    }
}

fn cases(bounce: Bounce, has_tags: bool, retries: &[Retry]) -> Vec<Case> {
    let fates = retries.iter().flat_map(|&retry| [false, true].map(|is_waived| Fate { retry, is_waived }));
    let (fates, mut cases) = (Vec::from_iter(fates), Vec::new());
    for kinds in KINDS {
        for first in &fates {
            for second in &fates {
                cases.push(Case { kinds, fates: [*first, *second], has_tags, bounce });
            }
        }
    }
    cases
}

/// The cases that are left out have an open bug, and [`expect_failures`] runs them.
fn run_all(bounce: Bounce, has_tags: bool, retries: &[Retry]) {
    cases(bounce, has_tags, retries).into_iter().filter(|case| !case.waives_beside_an_unknown_retry()).for_each(run);
}

const ALL_RETRIES: [Retry; 3] = [Retry::None, Retry::Wins, Retry::Loses];

#[test]
fn with_tags() {
    run_all(Bounce::Nothing, true, &ALL_RETRIES);
}

#[test]
fn without_tags() {
    run_all(Bounce::Nothing, false, &ALL_RETRIES);
}

#[test]
fn with_tags_after_repayments_have_bounced() {
    run_all(Bounce::Repayments, true, &ALL_RETRIES);
}

#[test]
fn without_tags_after_repayments_have_bounced() {
    run_all(Bounce::Repayments, false, &ALL_RETRIES);
}

#[test]
fn with_tags_after_retries_have_bounced() {
    run_all(Bounce::Retries, true, &[Retry::None, Retry::Wins]);
}

/// Runs every case that [`run_all`] leaves out. Each must hold, or fail with this symptom. It fails with that if any has.
fn expect_failures(bounce: Bounce, retries: &[Retry], symptom: &str) {
    let mut failed = Vec::new();
    for case in cases(bounce, false, retries).into_iter().filter(Case::waives_beside_an_unknown_retry) {
        if let Err(panic) = std::panic::catch_unwind(|| run(case)) {
            let has_symptom = panic.downcast_ref::<String>().is_some_and(|message| message.contains(symptom));
            assert!(has_symptom, "it fails in another way: {case:?}");
            failed.push(case);
        }
    }
    assert!(failed.is_empty(), "{symptom} in {} cases: {failed:?}", failed.len());
}

/// An expected failure: nothing tells the stall that the send which has bounced is for the order that she waives.
#[test]
#[should_panic(expected = "a send is still owed")]
fn a_waiver_ends_an_order_whose_retry_is_not_yet_known() {
    expect_failures(Bounce::Retries, &[Retry::None, Retry::Wins], "a send is still owed");
}

/// An expected failure: an order loses twice, one loser's repayment bounces, and the stall waives the other loser.
#[test]
#[should_panic(expected = "the stall is not paid once")]
fn a_waiver_ends_an_order_whose_other_loser_has_a_bounced_repayment() {
    expect_failures(Bounce::Repayments, &ALL_RETRIES, "the stall is not paid once");
}

/// The waiver would end the whole order, and so cancel that part if it bounced.
#[test]
fn the_rest_of_a_debt_is_waived_only_once_its_repaid_part_is_final() {
    for kinds in KINDS {
        let (mut mesh, fates) = (Mesh::new(kinds), [Fate { retry: Retry::None, is_waived: true }; 2]);
        let purchases = lose_purchases(&mut mesh, Case { kinds, fates, has_tags: true, bounce: Bounce::Nothing });
        let (first, second) = (purchases[0].first_send, purchases[1].first_send);
        for node in [PAYER, STALL, NEIGHBOUR] {
            mesh.cut_off(node);
        }
        mesh.chain(&[NEIGHBOUR, PAYER, STALL]);
        mesh.wait(90);
        mesh.pay(NEIGHBOUR, PAYER, PRICE / 3);
        mesh.wait(100);
        let owed = |mesh: &mut Mesh| rows(mesh, STALL).iter().find(|row| row.id == first).unwrap().state.owing.owed;
        assert_eq!(owed(&mut mesh), PRICE - PRICE / 3, "{kinds}");
        assert_eq!(mesh[STALL].waive(&first), Err(Refusal::RepaymentNotFinal), "{kinds}");
        assert_eq!(mesh[STALL].waive(&second), Ok(()), "{kinds}");

        mesh.chain(&[PAYER, GATEWAY, STALL]);
        mesh.join(GATEWAY, NEIGHBOUR);
        mesh.wait(120);
        assert_eq!(owed(&mut mesh), PRICE - PRICE / 3, "{kinds}");
        assert_eq!(mesh[STALL].waive(&first), Ok(()), "{kinds}");
    }
}

/// Her wallet log first takes the unanchored blocks that have come back, between the sale's entry and its send's.
#[test]
fn the_first_sale_after_a_restore_keeps_its_request() {
    let (mut mesh, request) = (Mesh::new("LGFFF"), RequestName::of_key(b"rice"));
    mesh.join(PAYER, STALL);
    mesh.wait(10);
    let old_disk = mesh.backup(PAYER);
    mesh.pay(PAYER, STALL, 1);
    mesh.wait(10);
    mesh.start_from(PAYER, old_disk);
    mesh.join(PAYER, STALL);
    let order = mesh.order(STALL, PRICE);
    let send = pay(&mut mesh, order, request, 1);
    assert_eq!(mesh[PAYER].owner().unwrap().request_of(&send), Some(request));
}
