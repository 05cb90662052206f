//! A rejected send is a debt, and its payer's wallet pays it exactly once. Each test runs on light wallets and on full nodes.

use kestrel_device::{Message, TagMessage};
use kestrel_lattice::debts::{Debts, LiabilityKind, Owing};
use kestrel_lattice::{Block, BlockId, Keyring, Verdict, fixture};
use kestrel_light::{Message as Light, Report};
use kestrel_proof::Flag;
use kestrel_store::{Disk, File, MemoryDisk, UPGRADE_MARKER, WalletLog};
use kestrel_wallet::contest::{BadContest, Contest, DebtState};
use kestrel_wallet::note::{Note, RequestName, Sale, SignedNote};
use kestrel_wallet::order_tag::ShortHash;
use kestrel_wallet::page::{Limit, Row};
use kestrel_wallet::{LogEntry, Order, Refusal};

use crate::rig::{BALANCE, LEDGER, Mesh};

pub const GATEWAY: usize = 1;
pub const PAYER: usize = 2;
pub const STALL: usize = 3;
pub const SUPPLIER: usize = 4;
pub const PRICE: u64 = 3000;
const KINDS: [&str; 2] = ["LGlll", "LGFFF"];

/// The payer buys from the stall, far from the ledger, and leaves.
fn buy_in_hamlet(mesh: &mut Mesh, cents: u64) -> (Order, BlockId) {
    mesh.join(PAYER, STALL);
    mesh.wait(10);
    let order = mesh.order(STALL, cents);
    let send = mesh.submit(PAYER, &order).unwrap();
    mesh.within(30, |mesh| mesh.is_applied(STALL, &send) && mesh.is_saved(PAYER, &send));
    mesh.wait(10);
    mesh.cut_off(PAYER);
    (order, send)
}

/// The payer's phone starts from this disk in town.
fn restore_in_town(mesh: &mut Mesh, disk: MemoryDisk) {
    mesh.start_from(PAYER, disk);
    mesh.cut(LEDGER, GATEWAY);
    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    mesh.within(200, |mesh| mesh[PAYER].may_sign());
}

fn pay_for_good(mesh: &mut Mesh, payer: usize, payee: usize, cents: u64) {
    mesh.within(200, |mesh| mesh[payer].may_sign());
    let send = mesh.pay(payer, payee, cents);
    mesh.within(30, |mesh| mesh.is_final(payer, &send));
}

/// The payer buys in the hamlet, loses her disk, and spends so much in town. Returns the send that has lost.
pub fn fork(mesh: &mut Mesh, spent_in_town: u64) -> (Order, BlockId) {
    let purchase = buy_in_hamlet(mesh, PRICE);
    restore_in_town(mesh, MemoryDisk::default());
    pay_for_good(mesh, PAYER, GATEWAY, spent_in_town);
    purchase
}

pub fn hamlet_comes_to_town(mesh: &mut Mesh) {
    mesh.join(GATEWAY, STALL);
    mesh.join(GATEWAY, SUPPLIER);
    mesh.wait(60);
}

/// The settled balances of the payer, the stall and its supplier.
pub fn settled(mesh: &Mesh) -> [u64; 3] {
    let lattice = mesh[LEDGER].lattice();
    [PAYER, STALL, SUPPLIER].map(|node| lattice.final_balance(lattice.account(&mesh.address(node)).unwrap()))
}

fn arrears(mesh: &Mesh, node: usize) -> u64 {
    let lattice = mesh[LEDGER].lattice();
    Debts::new(lattice).arrears(lattice.account(&mesh.address(node)).unwrap())
}

pub fn rows(mesh: &mut Mesh, node: usize) -> Vec<Row> {
    while !mesh[node].review_history() {}
    let page = mesh[node].page(Limit { cents: BALANCE, written_off: 0 });
    page.history().entries().keys().map(|number| page.row(*number)).collect()
}

fn owing(mesh: &mut Mesh, node: usize, send: &BlockId) -> Owing {
    rows(mesh, node).into_iter().find(|row| row.id == *send).unwrap().state.owing
}

fn tap(mesh: &mut Mesh, node: usize, send: &BlockId) -> Result<BlockId, Refusal> {
    mesh.within(200, |mesh| mesh[node].may_sign());
    rows(mesh, node);
    mesh[node].repay(send)
}

#[test]
fn a_restored_payer_repays_her_lost_send_unasked() {
    for kinds in ["LGlll", "LGFFF", "LGlFl", "LGFlF"] {
        let mut mesh = Mesh::new(kinds);
        let (_, lost) = fork(&mut mesh, 1);
        hamlet_comes_to_town(&mut mesh);
        assert_eq!(mesh.verdict(LEDGER, &lost), Some(Verdict::Lost));
        assert_eq!(settled(&mesh), [BALANCE - PRICE - 1, BALANCE + PRICE, BALANCE], "{kinds}");
        assert_eq!(arrears(&mesh, PAYER), 0);
        for node in [PAYER, STALL] {
            assert_eq!(owing(&mut mesh, node, &lost), Owing { owed: 0, due: 0, repaid: PRICE }, "{kinds} {node}");
        }
        let repayment = rows(&mut mesh, STALL).into_iter().find(|row| row.repays == Some(lost)).unwrap();
        assert!(repayment.advice.is_none(), "a repayment must never say to hand anything over");
        assert_eq!(mesh[STALL].owner().unwrap().history().money().at_risk, 0);
    }
}

#[test]
fn a_crash_or_a_restore_at_any_moment_of_a_repayment_pays_nothing_twice() {
    for (kinds, steps) in KINDS.into_iter().flat_map(|kinds| [0, 1, 2, 4, 10, 30, 80].map(|steps| (kinds, steps))) {
        for fault in ["power cut", "old disk", "empty disk"] {
            let mut mesh = Mesh::new(kinds);
            let (_, lost) = fork(&mut mesh, 1);
            let old = mesh.backup(PAYER);
            mesh.join(GATEWAY, STALL);
            mesh.within(60, |mesh| mesh.verdict(PAYER, &lost).is_some());
            (0..steps).for_each(|_| mesh.step());
            let disk = match fault {
                "power cut" => mesh.backup(PAYER),
                "old disk" => old,
                _ => MemoryDisk::default(),
            };
            restore_in_town(&mut mesh, disk);
            mesh.wait(20);
            assert_eq!(settled(&mesh)[1], BALANCE + PRICE, "{kinds}, {fault} after {steps} steps");
            assert_eq!(owing(&mut mesh, PAYER, &lost).repaid, PRICE);
        }
    }
}

#[test]
fn a_repayment_that_loses_in_its_turn_is_signed_again_and_is_no_second_debt() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        let (_, lost) = fork(&mut mesh, BALANCE);
        hamlet_comes_to_town(&mut mesh);
        mesh.cut_off(GATEWAY);
        mesh.chain(&[SUPPLIER, PAYER, STALL]);
        mesh.wait(10);
        mesh.pay(SUPPLIER, PAYER, 3 * PRICE);
        mesh.within(100, |mesh| mesh.balance(PAYER) == 2 * PRICE && mesh[PAYER].unsaved() == 0);
        mesh.wait(30);

        restore_in_town(&mut mesh, MemoryDisk::default());
        pay_for_good(&mut mesh, GATEWAY, PAYER, 1);
        mesh.wait(10);
        hamlet_comes_to_town(&mut mesh);
        assert_eq!(settled(&mesh), [2 * PRICE + 1, BALANCE + PRICE, BALANCE - 3 * PRICE], "{kinds}");
        let has_lost = |row: &Row| row.repays == Some(lost) && row.state.status.verdict == Verdict::Lost;
        assert!(rows(&mut mesh, PAYER).iter().any(has_lost));
    }
}

/// The stall gets no blocks once the repayment is signed, so her own leaf is all that she has of it.
#[test]
fn a_repayment_that_is_known_only_from_a_leaf_is_never_shown_as_a_sale() {
    let mut mesh = Mesh::new("LGlll");
    let (_, lost) = fork(&mut mesh, 100);
    let settled_before = settled(&mesh)[0];
    mesh.meddle(|_, to, message| if to == STALL && is_report(&message) { Vec::new() } else { vec![message] });
    mesh.join(GATEWAY, STALL);
    mesh.within(200, |mesh| settled(mesh)[0] == settled_before - PRICE);
    mesh.cut_off(STALL);
    mesh.cut_off(PAYER);
    mesh.stop_meddling();

    let lattice = mesh[LEDGER].lattice();
    let repayment = lattice.id(lattice.winners(lattice.account(&mesh.address(PAYER)).unwrap()).last().unwrap());
    assert!(mesh[STALL].payment(&repayment).is_none());
    mesh.meddle(|_, to, message| match &message {
        Message::Light(Light::Report(_, report)) if to == STALL && !report.evidence.runs.is_empty() => Vec::new(),
        _ => vec![message],
    });
    mesh.join(GATEWAY, STALL);
    mesh.within(200, |mesh| mesh[STALL].payment(&repayment).is_some());
    assert!(!mesh[STALL].light_wallet().unwrap().held().holds(&repayment));
    for _ in 0..2 {
        let row = rows(&mut mesh, STALL).into_iter().find(|row| row.id == repayment).unwrap();
        assert_eq!((row.repays, row.advice), (Some(lost), None));
        assert!(mesh[STALL].keep_all());
        mesh.cut_power(STALL);
    }
}

fn is_report(message: &Message) -> bool {
    matches!(message, Message::Light(Light::Report(..)))
}

/// The stall hears of the send only once it has lost for good, so she never relies on it.
#[test]
fn a_payee_who_never_claimed_a_lost_send_sees_it_repaid() {
    let mut mesh = Mesh::new("LGFFF");
    mesh.join(PAYER, SUPPLIER);
    mesh.wait(10);
    let lost = mesh.pay(PAYER, STALL, PRICE);
    mesh.within(30, |mesh| mesh.is_saved(PAYER, &lost));
    mesh.cut_off(PAYER);
    restore_in_town(&mut mesh, MemoryDisk::default());
    pay_for_good(&mut mesh, PAYER, GATEWAY, BALANCE);
    for node in [STALL, SUPPLIER] {
        mesh.join(GATEWAY, node);
        mesh.wait(60);
    }
    assert_eq!(owing(&mut mesh, STALL, &lost), Owing { owed: PRICE, due: PRICE, repaid: 0 });

    pay_for_good(&mut mesh, GATEWAY, PAYER, PRICE);
    mesh.wait(60);
    assert_eq!(owing(&mut mesh, STALL, &lost), Owing { owed: 0, due: 0, repaid: PRICE });
}

/// The payer buys in the hamlet, loses her disk, and pays the same again in town. Returns the send that has lost.
fn pay_on_both_branches(mesh: &mut Mesh, cents: u64, is_retry: bool) -> BlockId {
    let (first, lost) = buy_in_hamlet(mesh, cents);
    restore_in_town(mesh, MemoryDisk::default());
    let order = if is_retry { first } else { mesh.order(STALL, cents) };
    let rival = mesh.submit(PAYER, &Order { minute: order.minute + 1, ..order }).unwrap();
    mesh.within(30, |mesh| mesh.is_final(PAYER, &rival));
    lost
}

fn drop_tags(mesh: &mut Mesh) {
    mesh.meddle(|_, _, message| if matches!(message, Message::Tags(_)) { Vec::new() } else { vec![message] });
}

fn questions(mesh: &Mesh) -> usize {
    mesh[PAYER].owner().unwrap().debts().filter(|debt| debt.is_question()).count()
}

/// The payer never meets the stall again, and in half of the runs she has lost the keys of both orders.
#[test]
fn a_retry_is_paid_once_and_two_purchases_at_one_price_twice_with_no_question() {
    for (kinds, purchases) in KINDS.into_iter().flat_map(|kinds| [(kinds, 1), (kinds, 2)]) {
        for is_wiped_again in [false, true] {
            let mut mesh = Mesh::new(kinds);
            let lost = pay_on_both_branches(&mut mesh, PRICE, purchases == 1);
            if is_wiped_again {
                restore_in_town(&mut mesh, MemoryDisk::default());
            }
            hamlet_comes_to_town(&mut mesh);
            for _ in 0..2 {
                let paid = purchases * PRICE;
                assert_eq!(settled(&mesh), [BALANCE - paid, BALANCE + paid, BALANCE], "{kinds} {is_wiped_again}");
                assert_eq!((questions(&mesh), mesh[STALL].flag(&mesh.address(PAYER))), (0, None), "{kinds}");
                for node in [PAYER, STALL] {
                    assert_eq!(owing(&mut mesh, node, &lost), Owing { owed: 0, due: 0, repaid: PRICE }, "{kinds}");
                }
                assert!(rows(&mut mesh, PAYER).iter().all(|row| row.cents > 1), "a discharge is no payment");
                restore_in_town(&mut mesh, MemoryDisk::default());
                mesh.wait(30);
            }
        }
    }
}

#[test]
fn a_light_stall_counts_a_discharge_only_once_it_is_final_and_its_payer_is_cleared() {
    let mut mesh = Mesh::new("LGlll");
    drop_tags(&mut mesh);
    let lost = pay_on_both_branches(&mut mesh, PRICE, true);
    hamlet_comes_to_town(&mut mesh);
    mesh.is_settling = false;
    mesh[PAYER].decline_debt(&lost).unwrap();
    mesh.within(60, |mesh| arrears(mesh, PAYER) == 0);
    mesh.cut(GATEWAY, STALL);
    mesh.join(GATEWAY, STALL);
    mesh.wait(30);
    assert_eq!(owing(&mut mesh, STALL, &lost).owed, PRICE);
    mesh.is_settling = true;
    mesh.within(60, |mesh| owing(mesh, STALL, &lost).owed == 0);
    assert_eq!(mesh[STALL].flag(&mesh.address(PAYER)), None);
}

#[test]
fn a_retry_is_discharged_though_it_has_emptied_the_account() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        let lost = pay_on_both_branches(&mut mesh, BALANCE, true);
        hamlet_comes_to_town(&mut mesh);
        assert_eq!((owing(&mut mesh, STALL, &lost).owed, mesh[STALL].flag(&mesh.address(PAYER))), (0, None), "{kinds}");
        pay_for_good(&mut mesh, GATEWAY, PAYER, 5);
        mesh.wait(30);
        pay_for_good(&mut mesh, PAYER, SUPPLIER, 5);
        mesh.wait(30);
        assert_eq!(settled(&mesh), [0, 2 * BALANCE, BALANCE + 5], "{kinds}");
    }
}

#[test]
fn a_cent_to_herself_is_not_taken_for_the_retry_of_a_discharge() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        let lost = pay_on_both_branches(&mut mesh, PRICE, true);
        hamlet_comes_to_town(&mut mesh);
        assert_eq!(owing(&mut mesh, PAYER, &lost).repaid, PRICE);
        let order = mesh.order(PAYER, 1);
        assert_eq!(mesh[PAYER].maybe_paid(&order), Ok(None), "{kinds}");
        restore_in_town(&mut mesh, MemoryDisk::default());
        mesh.wait(30);
        assert_eq!(mesh[PAYER].maybe_paid(&order), Ok(None), "{kinds}, restored");
    }
}

#[test]
fn with_no_tag_a_loser_is_owed_until_its_payer_says_whether_it_was_retried() {
    for (kinds, is_retry) in KINDS.into_iter().flat_map(|kinds| [(kinds, true), (kinds, false)]) {
        let mut mesh = Mesh::new(kinds);
        drop_tags(&mut mesh);
        let lost = pay_on_both_branches(&mut mesh, PRICE, is_retry);
        hamlet_comes_to_town(&mut mesh);
        assert_eq!(
            (settled(&mesh)[1], arrears(&mesh, PAYER), questions(&mesh)),
            (BALANCE + PRICE, PRICE, 1),
            "{kinds}"
        );
        assert_eq!(owing(&mut mesh, STALL, &lost).owed, PRICE);
        if is_retry {
            mesh[PAYER].decline_debt(&lost).unwrap();
            mesh.wait(30);
            assert_eq!(
                (settled(&mesh)[1], arrears(&mesh, PAYER), questions(&mesh)),
                (BALANCE + PRICE, 0, 0),
                "{kinds}"
            );
            assert_eq!(owing(&mut mesh, STALL, &lost).owed, 0, "{kinds}");
        }

        // She may also change her mind.
        tap(&mut mesh, PAYER, &lost).unwrap();
        assert_eq!(tap(&mut mesh, PAYER, &lost), Err(Refusal::NothingOwed));
        mesh.wait(30);
        assert_eq!((settled(&mesh)[1], arrears(&mesh, PAYER)), (BALANCE + 2 * PRICE, 0), "{kinds}");
    }
}

/// Three purchases at one price lose, and those in the mask `retried` are ordered again. No tag comes back.
/// Returns the losers, and then the retries.
fn lose_three_and_retry(mesh: &mut Mesh, retried: usize) -> Vec<BlockId> {
    mesh.join(PAYER, STALL);
    mesh.wait(10);
    let sales = [b"rice", b"salt", b"soap"].map(|key| (mesh.order(STALL, 100), RequestName::of_key(key)));
    let pay = |mesh: &mut Mesh, (order, request): (Order, RequestName), later| {
        mesh.read_voucher(PAYER, order.to);
        mesh[PAYER].pay_request(&Order { minute: order.minute + later, ..order }, None, Some(request)).unwrap()
    };
    let mut sends = Vec::from(sales.map(|sale| pay(mesh, sale, 0)));
    mesh.within(60, |mesh| mesh.is_claimed(STALL, &sends[2]));
    restore_in_town(mesh, MemoryDisk::default());
    sends.extend((0..3).filter(|index| retried >> index & 1 == 1).map(|index| pay(mesh, sales[index], 1)));
    mesh.wait(10);
    give_tags_back(mesh, &[]);
    hamlet_comes_to_town(mesh);
    sends
}

/// From now on only the tags of these sends come back, and the payer asks again.
fn give_tags_back(mesh: &mut Mesh, sends: &[BlockId]) {
    let sends = Vec::from_iter(sends.iter().map(|send| ShortHash::from(send.hash)));
    mesh.meddle(move |_, _, mut message| {
        if let Message::Tags(TagMessage::Found(_, tags)) = &mut message {
            tags.retain(|tag| sends.contains(&tag.send));
        }
        vec![message]
    });
    mesh.cut(GATEWAY, PAYER);
    mesh.join(GATEWAY, PAYER);
    mesh.wait(30);
}

/// The tags come one by one, from either end, and the owner gives true answers to some of the listed questions meanwhile.
#[test]
fn true_answers_and_late_tags_pay_each_purchase_once_in_any_order() {
    for case in 0..7 * 3 * 3 * 2 {
        let (retried, early_tags, answers, is_reversed) = (case % 7 + 1, case / 7 % 3, case / 21 % 3 + 1, case >= 63);
        let mut mesh = Mesh::new(KINDS[case % 2]);
        let mut sends = lose_three_and_retry(&mut mesh, retried);
        if is_reversed {
            sends.reverse();
        }
        give_tags_back(&mut mesh, &sends[..early_tags]);
        let owner = mesh[PAYER].owner().unwrap();
        let listing = Vec::from_iter(owner.debts().map(|debt| (debt.send, owner.paid_alike(&debt.send))));
        for (send, paid_alike) in listing.into_iter().take(answers) {
            // An earlier answer may have settled this one too.
            _ = if paid_alike < 3 { tap(&mut mesh, PAYER, &send).map(drop) } else { mesh[PAYER].decline_debt(&send) };
        }
        for tags in early_tags + 1..=sends.len() {
            give_tags_back(&mut mesh, &sends[..tags]);
        }
        let end = (settled(&mesh)[1], arrears(&mesh, PAYER), questions(&mesh));
        assert_eq!(end, (BALANCE + 300, 0, 0), "case {case}");
    }
}

#[test]
fn a_yes_that_the_tags_have_overtaken_pays_nothing() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        let sends = lose_three_and_retry(&mut mesh, 1);
        assert_eq!(questions(&mesh), 3);
        give_tags_back(&mut mesh, &sends);
        assert_eq!(tap(&mut mesh, PAYER, &sends[0]), Err(Refusal::NothingOwed), "{kinds}");
        assert_eq!(settled(&mesh)[1], BALANCE + 300, "{kinds}");
    }
}

#[test]
fn a_no_that_the_tags_have_overtaken_is_taken_and_frees_no_other_purchase() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        let sends = lose_three_and_retry(&mut mesh, 1);
        give_tags_back(&mut mesh, &sends);
        assert_eq!(mesh[PAYER].decline_debt(&sends[0]), Ok(()), "{kinds}");
        assert_eq!(mesh[PAYER].decline_debt(&sends[1]), Err(Refusal::NothingOwed), "{kinds}");
        mesh.wait(30);
        assert_eq!(settled(&mesh)[1], BALANCE + 300, "{kinds}");
    }
}

/// The retry is paid with the supplier's money, whose own restore then rejects that.
#[test]
fn a_loser_is_owed_as_far_as_its_retry_has_bounced() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        let (order, lost) = fork(&mut mesh, BALANCE);
        mesh.cut_off(PAYER);
        mesh.join(SUPPLIER, PAYER);
        mesh.wait(30);
        let income = mesh.pay(SUPPLIER, PAYER, PRICE);
        mesh.within(100, |mesh| mesh.is_claimed(PAYER, &income));
        mesh.within(100, |mesh| mesh.submit(PAYER, &order).is_ok());
        mesh.wait(10);
        mesh.lose_disk(SUPPLIER);
        mesh.join(GATEWAY, SUPPLIER);
        pay_for_good(&mut mesh, SUPPLIER, GATEWAY, BALANCE);
        mesh.join(GATEWAY, PAYER);
        mesh.join(GATEWAY, STALL);
        mesh.wait(120);
        assert_eq!(questions(&mesh), 0, "{kinds}");
        for node in [PAYER, STALL] {
            assert_eq!(owing(&mut mesh, node, &lost), Owing { owed: PRICE, due: PRICE, repaid: 0 }, "{kinds} {node}");
        }
    }
}

/// What the stall has lost, once she has had time to ask for seals. The payer never comes back.
fn lost_without_the_payer(mesh: &mut Mesh, is_retry: bool) -> u64 {
    pay_on_both_branches(mesh, PRICE, is_retry);
    mesh.cut_off(PAYER);
    hamlet_comes_to_town(mesh);
    lost_by_stall(mesh);
    mesh.wait(5);
    lost_by_stall(mesh)
}

#[test]
fn a_retry_is_no_loss_though_its_payer_never_comes_back() {
    for (kinds, (is_retry, lost)) in KINDS.into_iter().flat_map(|it| [(it, (true, 0)), (it, (false, PRICE))]) {
        assert_eq!(lost_without_the_payer(&mut Mesh::new(kinds), is_retry), lost, "{kinds}");
    }
}

#[test]
fn a_payees_discharge_ends_the_debt_on_every_node() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        assert_eq!(lost_without_the_payer(&mut mesh, true), 0);
        let flags = [LEDGER, GATEWAY, STALL, SUPPLIER].map(|node| mesh[node].flag(&mesh.address(PAYER)));
        assert_eq!((arrears(&mesh, PAYER), flags), (0, [None; 4]), "{kinds}");
        assert!(rows(&mut mesh, STALL).iter().all(|row| row.cents > 1), "a discharge is no payment");

        mesh.join(GATEWAY, PAYER);
        mesh.wait(60);
        assert_eq!((settled(&mesh), questions(&mesh)), ([BALANCE - PRICE, BALANCE + PRICE, BALANCE], 0), "{kinds}");
    }
}

/// Otherwise her page would show nothing lost, and still call his next payment risky.
#[test]
fn a_stalls_loss_does_not_end_before_its_payer_is_cleared() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        pay_on_both_branches(&mut mesh, PRICE, true);
        mesh.cut_off(PAYER);
        mesh.meddle(|_, to, it| if to == PAYER && matches!(it, Message::Tags(_)) { Vec::new() } else { vec![it] });
        mesh.join(GATEWAY, STALL);
        for second in 0..90 {
            if second == 20 {
                mesh.chain(&[GATEWAY, PAYER, STALL]);
                mesh.is_settling = false;
            }
            mesh.wait(1);
            lost_by_stall(&mut mesh);
        }
        assert_eq!((lost_by_stall(&mut mesh), arrears(&mesh, PAYER)), (PRICE, PRICE), "{kinds}");
        mesh.is_settling = true;
        mesh.within(10, |mesh| lost_by_stall(mesh) == 0);
        assert_eq!(mesh[STALL].flag(&mesh.address(PAYER)), None, "{kinds}");
    }
}

#[test]
fn a_payees_tap_ends_a_loss_though_its_payer_and_its_witness_stay_away() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        drop_tags(&mut mesh);
        assert_eq!(lost_without_the_payer(&mut mesh, true), PRICE);
        let listed = rows(&mut mesh, STALL);
        let [lost, retry] = [true, false].map(|has_lost| {
            let is_wanted = |row: &&Row| row.cents == PRICE && has_lost == (row.state.status.verdict == Verdict::Lost);
            listed.iter().find(is_wanted).unwrap().id
        });
        assert_eq!(mesh[STALL].waive(&retry), Err(Refusal::NoLostIncome));
        assert_eq!(mesh[SUPPLIER].waive(&lost), Err(Refusal::NoLostIncome));
        for _ in 0..2 {
            mesh[STALL].waive(&lost).unwrap();
        }
        mesh.wait(5);
        assert_eq!((lost_by_stall(&mut mesh), arrears(&mesh, PAYER)), (0, 0), "{kinds}");
        assert_eq!(mesh[SUPPLIER].flag(&mesh.address(PAYER)), None, "{kinds}");
        let lattice = mesh[LEDGER].lattice();
        assert_eq!(lattice.declaration_count(lattice.account(&lost.account).unwrap()), 1);

        mesh.lose_disk(STALL);
        mesh.join(GATEWAY, STALL);
        mesh.wait(60);
        assert_eq!(lost_by_stall(&mut mesh), 0, "{kinds}");
        assert!(rows(&mut mesh, STALL).iter().all(|row| row.cents > 1), "a waiver is no payment");
    }
}

/// The stall has been paid in cash.
#[test]
fn a_payer_does_not_repay_a_loser_that_its_payee_has_waived() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        let (_, lost) = fork(&mut mesh, 1);
        mesh.cut_off(PAYER);
        hamlet_comes_to_town(&mut mesh);
        rows(&mut mesh, STALL);
        mesh[STALL].waive(&lost).unwrap();
        mesh.wait(5);
        mesh.join(GATEWAY, PAYER);
        mesh.wait(60);
        mesh.cut_power(PAYER);
        mesh.join(PAYER, STALL);
        mesh.wait(60);
        assert_eq!(settled(&mesh), [BALANCE - 1, BALANCE, BALANCE], "{kinds}");
        assert_eq!(
            (mesh[PAYER].owner().unwrap().debts().count(), owing(&mut mesh, PAYER, &lost).owed),
            (0, 0),
            "{kinds}"
        );
    }
}

#[test]
fn a_waiver_that_its_signers_own_fork_rejects_is_signed_again() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        let (_, lost) = fork(&mut mesh, BALANCE);
        hamlet_comes_to_town(&mut mesh);
        mesh[STALL].sync().unwrap();
        let twin = mesh.backup(STALL);
        mesh.cut_off(STALL);
        rows(&mut mesh, STALL);
        mesh[STALL].waive(&lost).unwrap();
        mesh.wait(1);
        let with_waiver = mesh.backup(STALL);
        for (disk, cents) in [(twin, 5), (with_waiver, 6)] {
            assert_eq!(arrears(&mesh, PAYER), PRICE);
            mesh.start_from(STALL, disk);
            mesh.join(GATEWAY, STALL);
            pay_for_good(&mut mesh, STALL, GATEWAY, cents);
            mesh.wait(30);
        }
        assert_eq!(arrears(&mesh, PAYER), 0, "{kinds}");
    }
}

#[test]
fn a_stall_whose_loss_has_ended_accepts_its_payer() {
    let mut mesh = Mesh::new("LGlll");
    assert_eq!(lost_without_the_payer(&mut mesh, true), 0);
    mesh.cut_off(STALL);
    mesh.join(PAYER, STALL);
    mesh.wait(90);
    let next = mesh.pay(PAYER, STALL, 1);
    mesh.wait(10);
    let advice = rows(&mut mesh, STALL).into_iter().find(|row| row.id == next).unwrap().advice.unwrap().1;
    assert_ne!(advice, kestrel_wallet::history::Advice::Risky, "his next payment is risky");
}

#[test]
fn an_order_that_has_lost_twice_is_repaid_once() {
    for (kinds, purchases) in KINDS.into_iter().flat_map(|kinds| [(kinds, 1), (kinds, 2)]) {
        let mut mesh = Mesh::new(kinds);
        let old = mesh.backup(PAYER);
        let (first, _) = buy_in_hamlet(&mut mesh, PRICE);
        mesh.start_from(PAYER, old);
        mesh.join(PAYER, SUPPLIER);
        mesh.within(200, |mesh| mesh[PAYER].may_sign());
        let order = if purchases == 1 { first } else { mesh.order(STALL, PRICE) };
        let second = mesh.submit(PAYER, &Order { minute: order.minute + 1, ..order }).unwrap();
        mesh.within(30, |mesh| mesh.is_saved(PAYER, &second));
        restore_in_town(&mut mesh, MemoryDisk::default());
        pay_for_good(&mut mesh, PAYER, GATEWAY, 2);
        hamlet_comes_to_town(&mut mesh);
        let end = (settled(&mesh)[1], arrears(&mesh, PAYER), questions(&mesh));
        assert_eq!(end, (BALANCE + purchases * PRICE, 0, 0), "{kinds}");
    }
}

/// More than a statement lists, and than a search names. Every third order is not retried.
#[test]
fn many_losers_at_one_price_are_each_paid_once_and_leave_a_light_stall_no_loss() {
    for kinds in ["LGlll", "LGFll"] {
        let mut mesh = Mesh::new(kinds);
        mesh.join(PAYER, STALL);
        mesh.wait(10);
        let orders = Vec::from_iter((0..75).map(|_| mesh.order(STALL, 10)));
        let lost = Vec::from_iter(orders.iter().map(|order| mesh.submit(PAYER, order).unwrap()));
        mesh.within(60, |mesh| lost.iter().all(|send| mesh.is_claimed(STALL, send)));
        restore_in_town(&mut mesh, MemoryDisk::default());
        for (_, order) in orders.iter().enumerate().filter(|(index, _)| index % 3 > 0) {
            mesh.submit(PAYER, &Order { minute: order.minute + 1, ..*order }).unwrap();
        }
        mesh.wait(30);
        hamlet_comes_to_town(&mut mesh);
        mesh.wait(60);
        assert_eq!((settled(&mesh)[1], arrears(&mesh, PAYER)), (BALANCE + 750, 0), "{kinds}");
        for _ in 0..2 {
            rows(&mut mesh, STALL);
            assert_eq!(mesh[STALL].owner().unwrap().history().money().lost, 0, "{kinds}");
            assert!(mesh[STALL].keep_all());
            mesh.cut_power(STALL);
        }
    }
}

#[test]
fn a_request_that_was_paid_in_part_cannot_be_paid_in_full_after_a_lost_disk() {
    for kinds in KINDS {
        let (mut mesh, request) = (Mesh::new(kinds), RequestName::of_key(b"rice"));
        let sale = Sale { payee: mesh.address(STALL), request };
        let pay = |mesh: &mut Mesh, cents| {
            mesh.within(200, |mesh| mesh[PAYER].may_sign());
            mesh.wait(5);
            mesh[PAYER].note_asked(sale, PRICE.try_into().unwrap()).unwrap();
            let order = mesh.order(STALL, cents);
            mesh[PAYER].pay_request(&order, None, Some(request))
        };
        mesh.join(PAYER, STALL);
        let part = pay(&mut mesh, 1000).unwrap();
        mesh.wait(10);
        mesh.chain(&[LEDGER, GATEWAY, STALL]);
        mesh.within(60, |mesh| mesh.is_final(PAYER, &part));
        restore_in_town(&mut mesh, MemoryDisk::default());
        mesh.join(PAYER, STALL);
        assert_eq!(pay(&mut mesh, PRICE), Err(Refusal::OverRequest { left: 2000, earlier: Some(part) }), "{kinds}");
        pay(&mut mesh, 2000).unwrap();
    }
}

/// The payer's wallet log is as an earlier version wrote it, and nobody has a tag.
#[test]
fn a_retry_from_before_the_upgrade_is_neither_repaid_nor_flagged_and_is_still_asked_about() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        drop_tags(&mut mesh);
        let lost = pay_on_both_branches(&mut mesh, PRICE, true);
        mesh[PAYER].sync().unwrap();
        let (mut disk, payer) = (mesh.backup(PAYER), mesh.address(PAYER));
        let untagged = |entries: Vec<LogEntry>| entries.into_iter().filter(|it| *it != LogEntry::Tagging).collect();
        WalletLog::open::<LogEntry>(&mut disk, &payer).unwrap().0.compact(&mut disk, &payer, untagged).unwrap();
        restore_in_town(&mut mesh, disk);
        hamlet_comes_to_town(&mut mesh);
        assert_eq!((settled(&mesh)[1], arrears(&mesh, PAYER), questions(&mesh)), (BALANCE + PRICE, 0, 1), "{kinds}");
        tap(&mut mesh, PAYER, &lost).unwrap();
        mesh.wait(30);
        assert_eq!(settled(&mesh)[1], BALANCE + 2 * PRICE, "{kinds}");
    }
}

/// The payer orders a payment for a request that the stall has opened, and signs its note.
fn pay_sale(mesh: &mut Mesh, key: &str, later: u32) -> BlockId {
    let (request, order) = (Some(RequestName::of_key(key.as_bytes())), mesh.order(STALL, PRICE));
    let send = mesh.submit(PAYER, &Order { minute: order.minute + later, ..order }).unwrap();
    mesh[PAYER].send_note(Note { send, payee: order.to, request, time: 0, words: Default::default() });
    send
}

/// The stall's till counts a lost payment for the request "rice", and its rival for the request `second`.
/// The payer then says that the first was retried, and this returns it.
fn sell_on_both_branches(mesh: &mut Mesh, second: &str) -> BlockId {
    drop_tags(mesh);
    let names = ["rice", second].map(|key| RequestName::of_key(key.as_bytes()));
    mesh.join(PAYER, STALL);
    mesh.wait(10);
    rows(mesh, STALL);
    names.into_iter().for_each(|name| _ = mesh[STALL].open_request(name).unwrap());
    let lost = pay_sale(mesh, "rice", 0);
    mesh.wait(10);
    rows(mesh, STALL);
    assert!(mesh[STALL].answer_request(names[0], &lost).unwrap());

    restore_in_town(mesh, MemoryDisk::default());
    let rival = pay_sale(mesh, second, 1);
    mesh.within(30, |mesh| mesh.is_final(PAYER, &rival));
    hamlet_comes_to_town(mesh);
    rows(mesh, STALL);
    assert!(mesh[STALL].answer_request(names[1], &rival).unwrap());
    assert_eq!(arrears(mesh, PAYER), PRICE, "only a block that names the loser settles it");
    mesh[PAYER].decline_debt(&lost).unwrap();
    mesh.wait(30);
    lost
}

#[test]
fn two_sales_at_one_price_stay_a_loss_until_the_payer_s_wallet_repays_unasked() {
    for (kinds, (second, unpaid)) in KINDS.into_iter().flat_map(|it| [(it, ("oil", PRICE)), (it, ("rice", 0))]) {
        let mut mesh = Mesh::new(kinds);
        let lost = sell_on_both_branches(&mut mesh, second);
        assert_eq!(owing(&mut mesh, STALL, &lost).owed, unpaid, "{kinds} {second}");
        assert_eq!(mesh[STALL].owner().unwrap().history().money().at_risk, unpaid);
        let is_flagged = |mesh: &mut Mesh| rows(mesh, STALL).iter().any(|row| row.state.payer_flag.is_some());
        assert_eq!(is_flagged(&mut mesh), unpaid > 0, "{kinds} {second}");

        mesh.join(PAYER, STALL);
        mesh.wait(60);
        assert_eq!(settled(&mesh)[1], BALANCE + PRICE + unpaid, "{kinds} {second}");
        assert_eq!(owing(&mut mesh, STALL, &lost), Owing { owed: 0, due: 0, repaid: PRICE }, "{kinds} {second}");
        assert!(!is_flagged(&mut mesh), "{kinds} {second}");
    }
}

/// Two equal parts of one request lose, and the payer says that two payments for another request were their retries.
#[test]
fn every_falsely_discharged_part_of_a_sale_stays_a_loss() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        drop_tags(&mut mesh);
        mesh.join(PAYER, STALL);
        mesh.wait(10);
        rows(&mut mesh, STALL);
        let [rice, oil] = ["rice", "oil"].map(|key| RequestName::of_key(key.as_bytes()));
        [rice, oil].into_iter().for_each(|name| _ = mesh[STALL].open_request(name).unwrap());
        let lost = [0, 0].map(|later| pay_sale(&mut mesh, "rice", later));
        mesh.wait(10);
        rows(&mut mesh, STALL);
        assert!(lost.iter().all(|part| mesh[STALL].answer_request(rice, part).unwrap()));

        restore_in_town(&mut mesh, MemoryDisk::default());
        let rivals = [1, 1].map(|later| pay_sale(&mut mesh, "oil", later));
        mesh.within(30, |mesh| mesh.is_final(PAYER, &rivals[1]));
        hamlet_comes_to_town(&mut mesh);
        rows(&mut mesh, STALL);
        assert!(rivals.iter().all(|part| mesh[STALL].answer_request(oil, part).unwrap()));
        mesh.meddle(|_, to, message| match message {
            Message::Note(_) | Message::Tags(_) if to == PAYER => Vec::new(),
            _ => vec![message],
        });
        assert_eq!(mesh[PAYER].owner().unwrap().paid_alike(&lost[0]), 2);
        lost.iter().for_each(|part| mesh[PAYER].decline_debt(part).unwrap());
        mesh.wait(30);
        assert_eq!(
            (arrears(&mesh, PAYER), lost.map(|it| owing(&mut mesh, STALL, &it).owed)),
            (0, [PRICE; 2]),
            "{kinds}"
        );
    }
}

/// Of three sales the first is retried. The payer's answers, or an earlier version, leave the discharge on the third.
#[test]
fn a_stall_counts_a_loss_once_though_the_payer_has_discharged_another_at_its_price() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        drop_tags(&mut mesh);
        mesh.join(PAYER, STALL);
        mesh.wait(10);
        let lost = ["rice", "oil", "tea"].map(|key| {
            let request = RequestName::of_key(key.as_bytes());
            rows(&mut mesh, STALL);
            mesh[STALL].open_request(request).unwrap();
            let send = pay_sale(&mut mesh, key, 0);
            mesh.wait(10);
            rows(&mut mesh, STALL);
            assert!(mesh[STALL].answer_request(request, &send).unwrap());
            send
        });
        restore_in_town(&mut mesh, MemoryDisk::default());
        let retry = pay_sale(&mut mesh, "rice", 1);
        pay_for_good(&mut mesh, PAYER, GATEWAY, BALANCE - PRICE - 1000);
        hamlet_comes_to_town(&mut mesh);
        rows(&mut mesh, STALL);
        assert!(mesh[STALL].answer_request(RequestName::of_key(b"rice"), &retry).unwrap());
        tap(&mut mesh, PAYER, &lost[1]).unwrap();
        mesh[PAYER].decline_debt(&lost[2]).unwrap();
        mesh.wait(60);
        assert_eq!(arrears(&mesh, PAYER), 2 * PRICE - 1000, "{kinds}");
        assert_eq!(lost_by_stall(&mut mesh), 2 * PRICE - 1000, "{kinds}");
    }
}

fn lost_by_stall(mesh: &mut Mesh) -> u64 {
    rows(mesh, STALL);
    mesh[STALL].owner().unwrap().history().money().lost
}

#[test]
fn a_repayment_that_the_stall_withholds_ends_no_loss_until_it_is_final() {
    for kinds in ["LGFFF", "LGFlF"] {
        let mut mesh = Mesh::new(kinds);
        let (_, lost) = fork(&mut mesh, 1);
        mesh.cut_off(PAYER);
        hamlet_comes_to_town(&mut mesh);
        mesh.is_settling = false;
        mesh.chain(&[GATEWAY, PAYER, STALL]);
        mesh.wait(90);
        let rows = rows(&mut mesh, STALL);
        assert!(rows.iter().any(|row| row.repays == Some(lost) && row.state.moved == PRICE && !row.state.claimed));
        assert_eq!(lost_by_stall(&mut mesh), PRICE, "{kinds}");
        mesh.is_settling = true;
        mesh.within(60, |mesh| lost_by_stall(mesh) == 0);
    }
}

/// The payer's wallet never gets its notes back.
#[test]
fn a_payer_who_falsely_discharges_one_of_two_sales_is_in_arrears_once_the_agency_has_seen_the_notes() {
    for kinds in KINDS_WITH_AGENCY {
        let mut mesh = Mesh::new(kinds);
        let lost = sell_on_both_branches(&mut mesh, "oil");
        assert_eq!(owing(&mut mesh, STALL, &lost).owed, PRICE);
        mesh.cut_off(PAYER);
        mesh.join(LEDGER, AGENCY);
        mesh.wait(60);
        assert_eq!(arrears(&mesh, PAYER), 0);

        let contest = mesh[STALL].contest(&lost).unwrap();
        let findings = contest.judge(mesh[AGENCY].lattice()).unwrap();
        assert_eq!((findings.state, findings.sales, findings.payments), (DebtState::Discharged, 2, 1), "{kinds}");
        mesh[AGENCY].uphold(&lost).unwrap();
        mesh.wait(10);
        assert_eq!(contest.judge(mesh[AGENCY].lattice()).unwrap().state, DebtState::Upheld);
        assert_eq!(arrears(&mesh, PAYER), PRICE, "the payer is not flagged");
        assert_eq!(mesh[SUPPLIER].flag(&lost.account), Some(Flag::Arrears), "{kinds}");
        assert_eq!(owing(&mut mesh, STALL, &lost).owed, PRICE, "{kinds}");
        assert!(!mesh[STALL].owner().unwrap().is_unpaid_sale(&lost), "the blocks now show the debt");

        mesh.join(GATEWAY, PAYER);
        mesh.wait(60);
        assert_eq!(mesh[PAYER].decline_debt(&lost), Err(Refusal::NothingOwed));
        assert_eq!(tap(&mut mesh, PAYER, &lost).is_ok(), kinds == KINDS_WITH_AGENCY[0], "only a light wallet needs it");
        mesh.wait(30);
        assert_eq!((settled(&mesh)[1], lost_by_stall(&mut mesh)), (BALANCE + 2 * PRICE, 0), "{kinds}");
        assert_eq!(mesh[SUPPLIER].flag(&lost.account), None, "{kinds}");
    }
}

#[test]
fn notes_prove_nothing_against_a_true_retry_or_unless_the_payer_has_signed_them() {
    let mut mesh = Mesh::new("LGFFF");
    let lost = sell_on_both_branches(&mut mesh, "rice");
    let retry = rows(&mut mesh, STALL).into_iter().find(|row| row.cents == PRICE && row.id != lost).unwrap().id;
    assert_eq!(mesh[STALL].contest(&retry), None);
    let note = |signer: usize, send, request: &str| {
        let request = Some(RequestName::of_key(request.as_bytes()));
        let note = Note { send, payee: mesh.address(STALL), request, time: 0, words: Default::default() };
        SignedNote::sign(&mesh.town.fixture.network, &mesh.town.keys[signer], note)
    };
    let is_proved = |loser, notes| Contest { loser, notes }.judge(mesh[LEDGER].lattice()).map(|it| it.is_proved());
    let (first, unrelated) = (note(PAYER, lost, "rice"), mesh.town.heads[PAYER]);
    assert_eq!(is_proved(lost, vec![first.clone(), note(PAYER, retry, "oil")]), Ok(true));
    assert_eq!(is_proved(lost, vec![first.clone(), note(PAYER, retry, "rice")]), Ok(false));
    assert_eq!(is_proved(lost, vec![first.clone(), note(PAYER, lost, "oil")]), Ok(false));
    assert_eq!(is_proved(lost, vec![first.clone(), note(PAYER, unrelated, "oil")]), Ok(false));
    assert_eq!(is_proved(lost, vec![first.clone(), note(STALL, retry, "oil")]), Err(BadContest::FalseNote));
    assert_eq!(is_proved(retry, vec![first]), Err(BadContest::NotLost));
}

/// Only the gateway has the loser, and with no signature, as after a new ledger key has voided its checkpoint.
#[test]
fn a_loser_with_no_signature_is_a_question_and_is_paid_only_at_her_word() {
    for (kinds, is_retried) in KINDS.into_iter().flat_map(|kinds| [(kinds, false), (kinds, true)]) {
        let mut mesh = Mesh::new(kinds);
        let block = Block::after(&mesh.town.heads[PAYER], fixture::send(mesh.address(STALL), PRICE));
        let lost = mesh.town.fixture.network.id(&block);
        mesh.chain(&[LEDGER, GATEWAY, PAYER, STALL]);
        pay_for_good(&mut mesh, PAYER, STALL, if is_retried { PRICE } else { 1 });
        for node in [LEDGER, GATEWAY].into_iter().chain(if kinds == "LGFFF" { PAYER..STALL + 1 } else { 0..0 }) {
            mesh[node].admit(|lattice| lattice.insert(&lost, &block, None));
        }
        mesh.wait(60);
        let debts = Vec::from_iter(mesh[PAYER].owner().unwrap().debts().map(|it| (it.kind, it.due, it.optional)));
        let kind = if is_retried { LiabilityKind::Lost } else { LiabilityKind::UnsignedLost };
        assert_eq!((debts, arrears(&mesh, PAYER)), (vec![(kind, 0, PRICE)], PRICE), "{kinds}");
        if is_retried {
            mesh[PAYER].decline_debt(&lost).unwrap();
        } else {
            tap(&mut mesh, PAYER, &lost).unwrap();
            assert_eq!(tap(&mut mesh, PAYER, &lost), Err(Refusal::NothingOwed), "{kinds}");
        }
        mesh.wait(30);
        let paid = PRICE + u64::from(!is_retried);
        assert_eq!((settled(&mesh)[1], arrears(&mesh, PAYER), questions(&mesh)), (BALANCE + paid, 0, 0), "{kinds}");
    }
}

#[test]
fn a_loss_is_owed_again_when_its_provisional_repayment_loses() {
    for left in [0, 1000] {
        let mut mesh = Mesh::new("LGFFF");
        let (_, lost) = fork(&mut mesh, 1);
        mesh.cut_off(PAYER);
        mesh.join(PAYER, STALL);
        mesh.wait(60);
        assert_eq!(owing(&mut mesh, STALL, &lost).repaid, PRICE);

        restore_in_town(&mut mesh, MemoryDisk::default());
        pay_for_good(&mut mesh, PAYER, GATEWAY, BALANCE - 1 - left);
        hamlet_comes_to_town(&mut mesh);
        assert_eq!(owing(&mut mesh, STALL, &lost).owed, PRICE - left);
        assert_eq!(mesh[STALL].owner().unwrap().history().money().lost, PRICE - left);
    }
}

#[test]
fn an_order_like_a_short_send_that_is_still_owed_needs_confirming() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        let short = bounce(&mut mesh);
        pay_for_good(&mut mesh, SUPPLIER, STALL, 2 * BALANCE);
        mesh.wait(30);
        let order = mesh.order(SUPPLIER, BALANCE + PRICE);
        assert_eq!(mesh.submit(STALL, &order), Err(Refusal::MaybePaid(short)), "{kinds}");
        mesh.within(30, |mesh| mesh[STALL].pay_distinct(&order, Some(short)).is_ok());
    }
}

#[test]
fn an_earlier_purchase_at_the_same_price_is_no_retry() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        mesh.chain(&[LEDGER, GATEWAY, PAYER, STALL]);
        pay_for_good(&mut mesh, PAYER, STALL, PRICE);
        mesh.wait(10);
        mesh.cut_off(PAYER);
        fork(&mut mesh, 1);
        hamlet_comes_to_town(&mut mesh);
        assert_eq!(settled(&mesh)[1], BALANCE + 2 * PRICE, "{kinds}");
    }
}

#[test]
fn a_debt_is_repaid_in_parts_as_money_comes_and_its_retry_is_refused() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        let (order, lost) = fork(&mut mesh, BALANCE - 1000);
        hamlet_comes_to_town(&mut mesh);
        assert_eq!(arrears(&mesh, PAYER), PRICE - 1000);
        for node in [PAYER, STALL] {
            assert_eq!(owing(&mut mesh, node, &lost), Owing { owed: 2000, due: 2000, repaid: 1000 }, "{kinds}");
        }
        pay_for_good(&mut mesh, GATEWAY, PAYER, 9000);
        mesh.wait(30);
        assert!(matches!(mesh.submit(PAYER, &order), Err(Refusal::MaybePaid(_))));
        assert_eq!((settled(&mesh), arrears(&mesh, PAYER)), ([7000, BALANCE + PRICE, BALANCE], 0));
    }
}

#[test]
fn a_light_wallet_reads_a_long_losing_branch_and_finds_its_old_repayments_in_a_gap() {
    let mut mesh = Mesh::new("LGlll");
    mesh.configure(
        PAYER,
        kestrel_sync::Config { light_page_blocks: 4, light_tail_blocks: 2, ..kestrel_sync::Config::DEFAULT },
    );
    mesh.join(PAYER, STALL);
    let lost = Vec::from_iter((0..30).map(|_| mesh.pay(PAYER, STALL, 10)));
    mesh.within(60, |mesh| lost.iter().all(|send| mesh.is_claimed(STALL, send)));
    restore_in_town(&mut mesh, MemoryDisk::default());
    pay_for_good(&mut mesh, PAYER, GATEWAY, 1);
    hamlet_comes_to_town(&mut mesh);
    assert_eq!(settled(&mesh)[1], BALANCE + 300);

    restore_in_town(&mut mesh, MemoryDisk::default());
    mesh.wait(60);
    assert!(lost.iter().all(|send| owing(&mut mesh, PAYER, send).repaid == 10));
    assert_eq!(settled(&mesh)[1], BALANCE + 300);
}

/// The stall spends all that it has, with the payer's money, and the payer then spends all of hers again in town.
/// Returns the stall's send, which is short by the price.
fn bounce(mesh: &mut Mesh) -> BlockId {
    buy_in_hamlet(mesh, PRICE);
    mesh.join(STALL, SUPPLIER);
    mesh.wait(10);
    let short = mesh.pay(STALL, SUPPLIER, BALANCE + PRICE);
    mesh.within(30, |mesh| mesh.is_claimed(SUPPLIER, &short));
    restore_in_town(mesh, MemoryDisk::default());
    pay_for_good(mesh, PAYER, GATEWAY, BALANCE);
    hamlet_comes_to_town(mesh);
    assert_eq!(mesh.verdict(LEDGER, &short), Some(Verdict::Unfunded));
    short
}

#[test]
fn a_victim_keeps_other_income_and_passes_on_what_is_repaid() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        let short = bounce(&mut mesh);
        pay_for_good(&mut mesh, GATEWAY, STALL, 5000);
        mesh.wait(30);
        assert_eq!((settled(&mesh), arrears(&mesh, STALL)), ([0, 5000, 2 * BALANCE], 0), "{kinds}");

        pay_for_good(&mut mesh, GATEWAY, PAYER, 1000);
        mesh.wait(30);
        assert_eq!(settled(&mesh), [0, 5000, 2 * BALANCE + 1000], "{kinds}");
        for node in [STALL, SUPPLIER] {
            assert_eq!(owing(&mut mesh, node, &short), Owing { owed: 2000, due: 0, repaid: 1000 }, "{kinds} {node}");
        }
    }
}

#[test]
fn one_tap_pays_an_excused_debt_from_final_money_and_only_once() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        let short = bounce(&mut mesh);
        mesh.is_settling = false;
        let income = mesh.pay(GATEWAY, STALL, 9000);
        mesh.within(30, |mesh| mesh.is_claimed(STALL, &income));
        assert_eq!(tap(&mut mesh, STALL, &short), Err(Refusal::TooLittleFinal { available: 0 }), "{kinds}");

        mesh.is_settling = true;
        mesh.wait(20);
        mesh.is_settling = false;
        let top_up = tap(&mut mesh, STALL, &short).unwrap();
        assert_eq!(tap(&mut mesh, STALL, &short), Err(Refusal::NothingOwed));
        mesh.wait(20);
        assert!(mesh.is_applied(SUPPLIER, &top_up) && !mesh.is_claimed(SUPPLIER, &top_up), "it must be final first");
        assert_eq!(mesh[SUPPLIER].claim_anyway(top_up), Err(Refusal::NotClaimable));

        mesh.is_settling = true;
        mesh.lose_disk(STALL);
        mesh.join(GATEWAY, STALL);
        pay_for_good(&mut mesh, GATEWAY, PAYER, PRICE);
        mesh.wait(60);
        assert_eq!(tap(&mut mesh, STALL, &short), Err(Refusal::NothingOwed));
        assert_eq!(settled(&mesh), [0, 9000, 2 * BALANCE + PRICE], "{kinds}");
    }
}

#[test]
fn a_lying_certified_node_cannot_make_a_light_wallet_pay_more_than_its_own_send_lacks() {
    let mut mesh = Mesh::new("LGlll");
    let (network, key, accomplice) =
        (mesh.town.fixture.network.clone(), mesh.town.keys[GATEWAY].clone(), mesh.address(GATEWAY));
    mesh.meddle(move |from, _, mut message| {
        if let kestrel_device::Message::Light(Light::Report(_, report)) = &mut message
            && let (GATEWAY, Report { signed, evidence, statement: Some(mut statement), .. }) =
                (from, (**report).clone())
        {
            for mut debt in statement.liabilities.clone() {
                debt.due = BALANCE;
                statement.liabilities.extend([debt, debt]);
                (debt.to, debt.send.seq) = (accomplice, debt.send.seq + 1);
                statement.liabilities.push(debt);
                debt.kind = LiabilityKind::InheritedShort;
                statement.liabilities.push(debt);
            }
            **report = Report::sign_with_statement(
                &network,
                &key,
                signed.certificate,
                signed.confirmation,
                evidence,
                Some(statement),
            );
        }
        vec![message]
    });
    bounce(&mut mesh);
    pay_for_good(&mut mesh, GATEWAY, STALL, 9000);
    mesh.wait(60);
    assert_eq!(settled(&mesh), [0, 9000 - PRICE, 2 * BALANCE + PRICE]);
}

const AGENCY: usize = 5;
const KINDS_WITH_AGENCY: [&str; 2] = ["LGlllA", "LGFFFA"];

/// Starts a device again, as if its folder were one that an earlier version had begun.
fn start_on_old_folder(mesh: &mut Mesh, node: usize, mut disk: MemoryDisk) {
    kestrel_store::mark_upgraded(&mut disk, 7).unwrap();
    assert!(!disk.open(UPGRADE_MARKER).unwrap().bytes().is_empty());
    mesh.start_from(node, disk);
}

/// Every device is upgraded, and none has a link.
fn upgrade(mesh: &mut Mesh) {
    mesh.town.fixture.network = mesh.town.fixture.network.clone().founded_before_debts();
    for node in LEDGER..=AGENCY {
        mesh[node].sync().unwrap();
        start_on_old_folder(mesh, node, mesh.backup(node));
    }
}

#[test]
fn a_loser_from_before_the_upgrade_is_not_repaid_even_from_an_empty_disk_and_a_later_one_is() {
    for kinds in KINDS_WITH_AGENCY {
        let mut mesh = Mesh::new(kinds);
        let (_, earlier) = fork(&mut mesh, BALANCE);
        hamlet_comes_to_town(&mut mesh);
        upgrade(&mut mesh);

        mesh.chain(&[LEDGER, GATEWAY, PAYER]);
        mesh.within(200, |mesh| mesh[GATEWAY].may_sign());
        let income = mesh.pay(GATEWAY, PAYER, 5000);
        mesh.within(200, |mesh| mesh.is_claimed(PAYER, &income));
        mesh.throughout(20, |mesh| mesh.balance(PAYER) == 5000);
        restore_in_town(&mut mesh, MemoryDisk::default());
        mesh.wait(30);
        assert_eq!(settled(&mesh), [5000, BALANCE, BALANCE], "{kinds}, with no write-off");
        mesh.join(LEDGER, AGENCY);
        mesh.wait(30);
        assert_eq!((settled(&mesh), arrears(&mesh, PAYER)), ([5000, BALANCE, BALANCE], 0), "{kinds}");
        assert_eq!(owing(&mut mesh, PAYER, &earlier), Owing::default());
        assert!(mesh[PAYER].awaits_decision(&earlier), "nobody has said that it was made good");

        mesh.cut_off(GATEWAY);
        buy_in_hamlet(&mut mesh, 700);
        restore_in_town(&mut mesh, MemoryDisk::default());
        pay_for_good(&mut mesh, PAYER, GATEWAY, 1);
        hamlet_comes_to_town(&mut mesh);
        assert_eq!(settled(&mesh), [5000 - 700 - 1, BALANCE + 700, BALANCE], "{kinds}");
    }
}

/// An earlier version paid the stall the 1100 that she had kept, and set 1900 aside until her supplier claimed it.
#[test]
fn a_loss_that_an_earlier_version_set_aside_is_repaid_once() {
    for kinds in KINDS_WITH_AGENCY {
        let mut mesh = Mesh::new(kinds);
        fork(&mut mesh, BALANCE);
        let short = mesh.pay(STALL, SUPPLIER, BALANCE + 1900);
        mesh.join(GATEWAY, STALL);
        mesh.within(100, |mesh| mesh[LEDGER].payment(&short).is_some_and(|it| it.is_final));
        upgrade(&mut mesh);
        mesh.chain(&[AGENCY, LEDGER, GATEWAY, PAYER]);
        mesh.within(100, |mesh| mesh[GATEWAY].signed_write_off().is_some());
        hamlet_comes_to_town(&mut mesh);
        pay_for_good(&mut mesh, GATEWAY, STALL, 500);
        mesh.wait(30);
        assert_eq!((settled(&mesh), arrears(&mesh, PAYER)), ([0, 500, 2 * BALANCE], 1900), "{kinds}");

        pay_for_good(&mut mesh, GATEWAY, PAYER, 5000);
        mesh.wait(60);
        assert_eq!(settled(&mesh), [5000 - 1900, 500, 2 * BALANCE + 1900], "{kinds}");
        for node in [STALL, SUPPLIER] {
            assert_eq!(owing(&mut mesh, node, &short), Owing { owed: 0, due: 0, repaid: 1900 }, "{kinds} {node}");
        }
    }
}

/// The stall's claim has reached the agency's node, and not the ledger. No earlier version made such a loss good, so it
/// stays a debt, whether or not that node first starts on an empty folder.
#[test]
fn a_loss_that_only_the_agency_has_seen_is_repaid_once() {
    for (kinds, starts_empty) in ["LGlFlA", "LGFFFA"].into_iter().flat_map(|kinds| [(kinds, false), (kinds, true)]) {
        let mut mesh = Mesh::new(kinds);
        let (_, lost) = fork(&mut mesh, BALANCE - PRICE);
        mesh.join(LEDGER, AGENCY);
        mesh.wait(20);
        mesh.cut_off(AGENCY);
        mesh.join(AGENCY, STALL);
        mesh.wait(60);
        assert_eq!([AGENCY, LEDGER].map(|node| mesh.verdict(node, &lost)), [Some(Verdict::Lost), None], "{kinds}");
        upgrade(&mut mesh);
        if starts_empty {
            let old_folder = mesh.backup(AGENCY);
            mesh.lose_disk(AGENCY);
            mesh.join(LEDGER, AGENCY);
            mesh.within(30, |mesh| mesh[LEDGER].signed_write_off().is_some());
            mesh.start_from(AGENCY, old_folder);
        }
        mesh.chain(&[AGENCY, LEDGER, GATEWAY, PAYER]);
        hamlet_comes_to_town(&mut mesh);
        assert_eq!((settled(&mesh), arrears(&mesh, PAYER)), ([0, BALANCE + PRICE, BALANCE], 0), "{kinds}");
    }
}

#[test]
fn a_ledger_that_is_put_back_on_a_folder_from_before_the_upgrade_gets_the_write_off_back() {
    for kinds in KINDS_WITH_AGENCY {
        let mut mesh = Mesh::new(kinds);
        fork(&mut mesh, BALANCE);
        mesh[LEDGER].sync().unwrap();
        let without_loser = mesh.backup(LEDGER);
        hamlet_comes_to_town(&mut mesh);
        upgrade(&mut mesh);
        mesh.chain(&[GATEWAY, LEDGER, AGENCY]);
        mesh.wait(30);
        let first = mesh[GATEWAY].signed_write_off();
        assert_eq!(first.as_ref().unwrap().0.sends(), 1);

        start_on_old_folder(&mut mesh, LEDGER, without_loser);
        assert_eq!(mesh[LEDGER].signed_write_off(), None);
        mesh.chain(&[GATEWAY, LEDGER, AGENCY]);
        mesh.wait(30);
        assert_eq!((mesh[LEDGER].signed_write_off(), arrears(&mesh, PAYER)), (first, 0), "{kinds}");
    }
}

#[test]
fn a_second_write_off_forgives_no_debt_from_after_the_upgrade() {
    let mut mesh = Mesh::new(KINDS_WITH_AGENCY[0]);
    upgrade(&mut mesh);
    mesh.chain(&[AGENCY, LEDGER, GATEWAY, PAYER]);
    mesh.chain(&[GATEWAY, STALL, SUPPLIER]);
    mesh.within(200, |mesh| mesh[PAYER].may_sign() && mesh[STALL].may_sign());
    mesh.cut_off(GATEWAY);
    fork(&mut mesh, BALANCE);
    hamlet_comes_to_town(&mut mesh);
    for node in [LEDGER, AGENCY] {
        mesh[node].sync().unwrap();
        let mut disk = mesh.backup(node);
        disk.remove("write-offs.log");
        mesh.start_from(node, disk);
    }
    mesh.join(LEDGER, AGENCY);
    mesh.within(30, |mesh| arrears(mesh, PAYER) == 0);
    mesh.join(LEDGER, GATEWAY);
    mesh.within(30, |mesh| arrears(mesh, PAYER) == PRICE && mesh[AGENCY].signed_write_off().unwrap().0.sends() == 0);
}

#[test]
fn an_amendment_of_the_write_off_on_an_old_disk_neither_undoes_an_earlier_one_nor_loses_to_it() {
    for cents in [[100, 200], [200, 100]] {
        let mut mesh = Mesh::new(KINDS_WITH_AGENCY[1]);
        let (_, lost) = fork(&mut mesh, BALANCE);
        let short = mesh.pay(STALL, SUPPLIER, BALANCE + 1900);
        hamlet_comes_to_town(&mut mesh);
        upgrade(&mut mesh);
        mesh.chain(&[AGENCY, LEDGER, GATEWAY]);
        mesh.wait(30);
        mesh[AGENCY].sync().unwrap();
        for (send, cents, old_folder) in [(lost, cents[0], mesh.backup(AGENCY)), (short, cents[1], mesh.backup(AGENCY))]
        {
            mesh.start_from(AGENCY, old_folder);
            let lattice = mesh[AGENCY].lattice();
            let mut amended = lattice.write_off().clone();
            assert!(amended.reinstate(lattice, lattice.find(&send).unwrap(), cents));
            mesh[AGENCY].amend_write_off(amended);
            mesh.join(AGENCY, LEDGER);
            mesh.wait(30);
        }
        for node in [AGENCY, LEDGER, GATEWAY] {
            let (write_off, _) = mesh[node].signed_write_off().unwrap();
            assert_eq!([lost, short].map(|send| write_off.spared(&send, PRICE)), cents, "{node}");
        }
    }
}

/// She looks at her history when the amended write-off has come, and her gateway's new statement has not.
#[test]
fn a_reinstated_loss_ends_with_its_repayment_though_the_statement_comes_late() {
    let lost_cents = |mesh: &mut Mesh| {
        rows(mesh, STALL);
        mesh[STALL].owner().unwrap().history().money().lost
    };
    let mut mesh = Mesh::new(KINDS_WITH_AGENCY[0]);
    let (_, lost) = fork(&mut mesh, BALANCE);
    hamlet_comes_to_town(&mut mesh);
    upgrade(&mut mesh);
    mesh.chain(&[AGENCY, LEDGER, GATEWAY, PAYER]);
    mesh.join(GATEWAY, STALL);
    mesh.wait(200);
    assert_eq!((lost_cents(&mut mesh), owing(&mut mesh, STALL, &lost)), (PRICE, Owing::default()));

    mesh.meddle(|_, to, message| if to == STALL && is_report(&message) { Vec::new() } else { vec![message] });
    let lattice = mesh[AGENCY].lattice();
    let mut amended = lattice.write_off().clone();
    assert!(amended.reinstate(lattice, lattice.find(&lost).unwrap(), PRICE));
    mesh[AGENCY].amend_write_off(amended);
    mesh.within(30, |mesh| mesh[STALL].signed_write_off() == mesh[AGENCY].signed_write_off());
    assert_eq!(lost_cents(&mut mesh), PRICE);

    mesh.stop_meddling();
    pay_for_good(&mut mesh, GATEWAY, PAYER, PRICE);
    mesh.within(300, |mesh| mesh.balance(STALL) == BALANCE + PRICE);
    mesh.wait(60);
    assert_eq!(lost_cents(&mut mesh), 0, "she is repaid in full");
}

/// An expected failure: a wallet repays any part of a debt at once, and nothing sets two debts off against each other.
#[test]
#[should_panic(expected = "the same cents go round")]
fn two_debts_between_the_same_people_come_to_rest() {
    // The stall has spent its own money, and passes on the payer's. She is left with five cents.
    let blocks_in_an_idle_minute = |payee: usize| {
        let mut mesh = Mesh::new("LGFFF");
        buy_in_hamlet(&mut mesh, PRICE);
        mesh.pay(STALL, SUPPLIER, BALANCE);
        mesh.pay(STALL, payee, PRICE);
        restore_in_town(&mut mesh, MemoryDisk::default());
        pay_for_good(&mut mesh, PAYER, GATEWAY, BALANCE - 5);
        hamlet_comes_to_town(&mut mesh);
        let before = mesh[LEDGER].lattice().len();
        mesh.wait(60);
        mesh[LEDGER].lattice().len() - before
    };
    assert_eq!(blocks_in_an_idle_minute(SUPPLIER), 0);
    let blocks = blocks_in_an_idle_minute(PAYER);
    assert!(blocks < 10, "the same cents go round, in {blocks} blocks a minute");
}

/// But for the order's tag, the restored phone would sign the very block that its lost disk did.
#[test]
fn a_purchase_at_the_same_price_in_the_same_minute_is_paid_after_a_restore() {
    let mut mesh = Mesh::new("LGFFF");
    let (first, _) = buy_in_hamlet(&mut mesh, PRICE);
    restore_in_town(&mut mesh, MemoryDisk::default());
    let second = Order { minute: first.minute, ..mesh.order(STALL, PRICE) };
    let send = mesh.submit(PAYER, &second).unwrap();
    mesh.within(30, |mesh| mesh.is_final(PAYER, &send));
    hamlet_comes_to_town(&mut mesh);
    assert_eq!(settled(&mesh)[1], BALANCE + 2 * PRICE, "two orders are one block");
}

#[test]
fn orders_whose_keys_share_their_first_bytes_are_two_payments_after_a_restore() {
    let mut mesh = Mesh::new("LGFFF");
    let (first, lost) = buy_in_hamlet(&mut mesh, PRICE);
    restore_in_town(&mut mesh, MemoryDisk::default());
    let mut second = first;
    second.request.0[7] ^= 1;
    assert_ne!(mesh.submit(PAYER, &second).unwrap(), lost);
}

#[test]
fn a_purchase_that_follows_a_true_retry_is_paid_after_a_restore() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        let (rice, paid) = buy_in_hamlet(&mut mesh, PRICE);
        let [bread, more_bread] = [(); 2].map(|()| Order { minute: rice.minute, ..mesh.order(STALL, 5) });
        let lost = mesh.submit(PAYER, &bread).unwrap();
        mesh.wait(5);
        restore_in_town(&mut mesh, MemoryDisk::default());
        assert_eq!(mesh.submit_within(60, PAYER, &rice), Ok(paid), "{kinds}: a true retry is the same block");
        assert_ne!(mesh.submit(PAYER, &more_bread).unwrap(), lost, "{kinds}");
    }
}

/// The agency grants the stall a purchase that the ledger lacks.
fn grant_for(mesh: &mut Mesh, send: BlockId) {
    let grant = kestrel_lattice::debts::GrantForSend { send, face: PRICE.try_into().unwrap() };
    mesh.town.sign(0, kestrel_lattice::fixture::mint(PRICE));
    mesh.town.sign(0, grant.body(mesh.address(STALL), grant.face, 1));
    mesh.publish_to(LEDGER);
}

#[test]
fn a_payee_returns_the_grant_for_a_missing_send_once_when_that_comes() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        let (_, send) = buy_in_hamlet(&mut mesh, PRICE);
        grant_for(&mut mesh, send);
        mesh.join(LEDGER, GATEWAY);
        hamlet_comes_to_town(&mut mesh);
        assert_eq!(settled(&mesh)[..2], [BALANCE - PRICE, BALANCE + PRICE], "{kinds}");

        // A cash-out of that very amount is no retry of the return.
        let cash_out = Order { to: mesh.town.heads[0].account, ..mesh.order(GATEWAY, PRICE) };
        mesh.submit(STALL, &cash_out).unwrap();
        mesh.wait(30);
        mesh.start_from(STALL, MemoryDisk::default());
        mesh.join(GATEWAY, STALL);
        mesh.wait(200);
        assert!(mesh[STALL].may_sign());
        assert_eq!((settled(&mesh)[1], arrears(&mesh, STALL)), (BALANCE, 0), "{kinds}");
    }
}

#[test]
fn a_payee_keeps_the_grant_for_a_lost_send_until_its_payer_repays() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        let (_, lost) = fork(&mut mesh, 7);
        mesh.cut_off(PAYER);
        grant_for(&mut mesh, lost);
        hamlet_comes_to_town(&mut mesh);
        assert_eq!(settled(&mesh)[..2], [BALANCE - 7, BALANCE + PRICE], "{kinds}");
        mesh.join(GATEWAY, PAYER);
        mesh.wait(200);
        assert_eq!(settled(&mesh)[..2], [BALANCE - 7 - PRICE, BALANCE + PRICE], "{kinds}");
    }
}
