//! A final sale is refunded at most once, whatever disks the stall loses. Each test runs on light wallets and on full nodes.

use kestrel_device::Message;
use kestrel_lattice::{BlockId, Body, Verdict};
use kestrel_store::MemoryDisk;
use kestrel_sync::Config;
use kestrel_wallet::Refusal;
use kestrel_wallet::history::Advice;
use kestrel_wallet::note::RequestName;
use kestrel_wallet::page::{Limit, Row};
use kestrel_wallet::takings::Takings;

use crate::debts::rows;
use crate::rig::{BALANCE, LEDGER, MINUTE, Mesh};

const GATEWAY: usize = 1;
const CUSTOMER: usize = 2;
const STALL: usize = 3;
/// This account has no device.
const STRANGER: usize = 4;
const PRICE: u64 = 300;
const KINDS: [&str; 2] = ["LGll", "LGFF"];

/// Both are in town, and the sale is final.
fn sell(kinds: &str) -> (Mesh, BlockId) {
    let mut mesh = Mesh::new(kinds);
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    mesh.join(GATEWAY, CUSTOMER);
    mesh.wait(10);
    let sale = mesh.pay(CUSTOMER, STALL, PRICE);
    mesh.wait(30);
    (mesh, sale)
}

fn refund_by(mesh: &mut Mesh, node: usize, sale: &BlockId, minute: u32) -> Result<BlockId, Refusal> {
    let mut answer = Err(Refusal::NotReady);
    mesh.within(200, |mesh| {
        while !mesh[node].review_history() {}
        answer = mesh[node].refund(sale, minute);
        !matches!(answer, Err(Refusal::NotReady | Refusal::Checking))
    });
    answer
}

fn refund(mesh: &mut Mesh, sale: &BlockId) -> Result<BlockId, Refusal> {
    refund_by(mesh, STALL, sale, MINUTE)
}

fn restore_in_town(mesh: &mut Mesh, disk: MemoryDisk) {
    mesh.start_from(STALL, disk);
    mesh.join(GATEWAY, STALL);
}

fn row(mesh: &mut Mesh, node: usize, send: &BlockId) -> Row {
    rows(mesh, node).into_iter().find(|row| row.id == *send).unwrap()
}

fn takings(mesh: &mut Mesh, node: usize, bounds: &[u32]) -> Vec<Takings> {
    while !mesh[node].review_history() {}
    mesh[node].page(Limit { cents: BALANCE, written_off: 0 }).takings(bounds)
}

fn settled(mesh: &Mesh, node: usize) -> u64 {
    let lattice = mesh[LEDGER].lattice();
    lattice.final_balance(lattice.account(&mesh.address(node)).unwrap())
}

const SOLD_AND_REFUNDED: Takings = Takings { sales: 1, taken: PRICE, provisional: 0, refunds: 1, refunded: PRICE };

#[test]
fn a_sale_is_refunded_once_on_any_disk_and_in_either_role() {
    for kinds in KINDS {
        let (mut mesh, sale) = sell(kinds);
        mesh.configure(STALL, Config { light_slack_bytes: 0, light_tail_blocks: 4, ..Config::DEFAULT });
        let old = mesh.backup(STALL);
        assert!(row(&mut mesh, STALL, &sale).is_refundable);
        let id = refund(&mut mesh, &sale).unwrap();
        assert_eq!(refund(&mut mesh, &sale), Err(Refusal::AlreadyRefunded(id)));
        (0..20).for_each(|_| _ = mesh.pay(STALL, GATEWAY, 1));
        mesh.wait(30);
        for disk in [mesh.backup(STALL), old, MemoryDisk::default()] {
            restore_in_town(&mut mesh, disk);
            assert_eq!(refund(&mut mesh, &sale), Err(Refusal::AlreadyRefunded(id)), "{kinds}");
            mesh.wait(90);
            let row = row(&mut mesh, STALL, &sale);
            assert_eq!((row.refund, row.is_refundable), (Some(id), false));
            assert_eq!(row.advice.unwrap().1, Advice::Refuse);
            assert_eq!(takings(&mut mesh, STALL, &[0, 2 * MINUTE]), [SOLD_AND_REFUNDED]);
        }
        mesh.change_role(STALL);
        mesh.join(GATEWAY, STALL);
        assert_eq!(refund(&mut mesh, &sale), Err(Refusal::AlreadyRefunded(id)), "{kinds}");
        assert_eq!(settled(&mesh, CUSTOMER), BALANCE);
    }
}

#[test]
fn a_customer_who_was_away_does_not_take_her_refund_for_a_sale() {
    for kinds in KINDS {
        let (mut mesh, sale) = sell(kinds);
        mesh.cut_off(CUSTOMER);
        let id = refund(&mut mesh, &sale).unwrap();
        (0..80).for_each(|_| _ = mesh.pay(STALL, GATEWAY, 1));
        mesh.wait(30);
        for _ in 0..2 {
            mesh.join(GATEWAY, CUSTOMER);
            mesh.wait(60);
            let row = row(&mut mesh, CUSTOMER, &id);
            assert!(row.refunds == Some(sale) && row.advice.is_none() && row.state.claimed, "{kinds}: {row:?}");
            assert_eq!(refund_by(&mut mesh, CUSTOMER, &id, MINUTE), Err(Refusal::NoSale));
            assert_eq!(takings(&mut mesh, CUSTOMER, &[0, 2 * MINUTE]), [Takings::default()]);
            mesh.cut_power(CUSTOMER);
        }
    }
}

#[test]
fn only_money_that_has_finally_arrived_is_refunded() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        mesh.join(CUSTOMER, STALL);
        mesh.wait(10);
        let sale = mesh.pay(CUSTOMER, STALL, PRICE);
        mesh.within(30, |mesh| mesh.is_claimed(STALL, &sale));
        assert_eq!(refund(&mut mesh, &sale), Err(Refusal::SaleNotFinal));
        let provisional = Takings { sales: 1, taken: PRICE, provisional: PRICE, ..Takings::default() };
        assert_eq!(takings(&mut mesh, STALL, &[0, 2 * MINUTE]), [provisional]);

        mesh.cut_off(CUSTOMER);
        mesh.town.send(CUSTOMER, STRANGER, BALANCE);
        mesh.town.send(STRANGER, GATEWAY, BALANCE - 7);
        let (short, grant) = (mesh.town.send(STRANGER, STALL, PRICE), mesh.town.send(0, STALL, PRICE));
        mesh.town.anchor();
        mesh.publish_to(LEDGER);
        mesh.chain(&[LEDGER, GATEWAY, STALL]);
        mesh.wait(120);
        assert_eq!([sale, short].map(|it| mesh.verdict(STALL, &it)), [Verdict::Lost, Verdict::Unfunded].map(Some));
        let own = mesh.pay(STALL, GATEWAY, PRICE);
        mesh.wait(10);
        for id in [sale, short, grant, own] {
            assert_eq!(refund(&mut mesh, &id), Err(Refusal::NoSale), "{kinds}");
        }
        assert_eq!(takings(&mut mesh, STALL, &[0, 2 * MINUTE]), [Takings { taken: 7, ..Takings::default() }]);
    }
}

/// The stall refunds where only the customer hears of it, and loses her disk. No order tag comes back.
fn refund_and_forget(kinds: &str) -> (Mesh, BlockId, BlockId) {
    let (mut mesh, sale) = sell(kinds);
    mesh.meddle(|_, _, message| if matches!(message, Message::Tags(_)) { Vec::new() } else { vec![message] });
    mesh.cut_off(STALL);
    mesh.cut_off(CUSTOMER);
    mesh.join(CUSTOMER, STALL);
    mesh.wait(10);
    let first = refund(&mut mesh, &sale).unwrap();
    mesh.within(30, |mesh| mesh.is_saved(STALL, &first));
    restore_in_town(&mut mesh, MemoryDisk::default());
    mesh.wait(90);
    (mesh, sale, first)
}

#[test]
fn a_refund_that_a_lost_disk_signed_too_is_paid_once_with_no_question() {
    for kinds in KINDS {
        let (mut mesh, sale, first) = refund_and_forget(kinds);
        let second = refund_by(&mut mesh, STALL, &sale, MINUTE + 5).unwrap();
        mesh.wait(10);
        mesh.lose_disk(STALL);
        mesh.chain(&[CUSTOMER, GATEWAY, STALL]);
        mesh.wait(200);
        assert_eq!(mesh.verdict(LEDGER, &first), Some(Verdict::Lost));
        assert_eq!([STALL, CUSTOMER].map(|node| settled(&mesh, node)), [BALANCE; 2], "{kinds}");
        assert_eq!(row(&mut mesh, STALL, &sale).refund, Some(second));
        assert_eq!(mesh[STALL].owner().unwrap().debts().count(), 0, "{kinds}");
        assert_eq!(mesh[STALL].view().unwrap().own_flag(), None, "{kinds}");
        assert_eq!(takings(&mut mesh, STALL, &[0, 2 * MINUTE]), [SOLD_AND_REFUNDED]);
    }
}

#[test]
fn a_refund_that_has_lost_is_repaid_and_not_made_again() {
    for kinds in KINDS {
        let (mut mesh, sale, first) = refund_and_forget(kinds);
        mesh.pay(STALL, GATEWAY, 1);
        mesh.wait(10);
        mesh.join(GATEWAY, CUSTOMER);
        mesh.wait(120);
        assert_eq!(refund(&mut mesh, &sale), Err(Refusal::AlreadyRefunded(first)));
        restore_in_town(&mut mesh, MemoryDisk::default());
        for _ in 0..120 {
            assert!(refund(&mut mesh, &sale).is_err(), "{kinds}");
            mesh.wait(1);
        }
        assert_eq!(refund(&mut mesh, &sale), Err(Refusal::AlreadyRefunded(first)));
        assert_eq!([STALL, CUSTOMER].map(|node| settled(&mesh, node)), [BALANCE - 1, BALANCE], "{kinds}");
    }
}

/// The stall has spent her final money, and refunds from a payment that then loses. Its payer never repays her.
#[test]
fn a_refund_that_bounces_has_no_advice_and_counts_only_once_her_next_income_has_made_it_good() {
    const CHEAT: usize = 4;
    for kinds in ["LGlll", "LGFFF"] {
        let (mut mesh, sale) = sell(kinds);
        mesh.pay(STALL, GATEWAY, BALANCE + PRICE);
        mesh.wait(30);
        mesh.cut_off(STALL);
        mesh.join(CHEAT, STALL);
        mesh.wait(90);
        let bad_money = mesh.pay(CHEAT, STALL, PRICE);
        mesh.within(100, |mesh| mesh.is_claimed(STALL, &bad_money));
        let id = refund(&mut mesh, &sale).unwrap();
        mesh.wait(10);
        mesh.lose_disk(CHEAT);
        mesh.join(GATEWAY, CHEAT);
        mesh.within(200, |mesh| mesh[CHEAT].may_sign());
        mesh.pay(CHEAT, GATEWAY, BALANCE);
        mesh.wait(30);
        mesh.join(GATEWAY, STALL);
        mesh.wait(120);
        let bounced = row(&mut mesh, CUSTOMER, &id);
        assert_eq!((bounced.state.status.verdict, bounced.advice), (Verdict::Unfunded, None), "{kinds}");
        assert_eq!(takings(&mut mesh, STALL, &[0, 2 * MINUTE])[0].refunded, 0, "{kinds}");

        mesh.pay(GATEWAY, STALL, 2 * PRICE);
        mesh.wait(60);
        assert_eq!([CUSTOMER, STALL].map(|node| settled(&mesh, node)), [BALANCE, PRICE], "{kinds}");
        assert_eq!(takings(&mut mesh, STALL, &[0, 2 * MINUTE])[0].refunded, PRICE, "{kinds}");
        assert_eq!(takings(&mut mesh, CUSTOMER, &[0, 2 * MINUTE]), [Takings::default()], "{kinds}");
        assert_eq!(row(&mut mesh, CUSTOMER, &sale).refund, Some(id), "{kinds}");
    }
}

#[test]
fn takings_are_dated_by_arrival_and_after_a_lost_disk_by_the_payers_clock() {
    for kinds in KINDS {
        let (mut mesh, _) = sell(kinds);
        mesh.town.sign(STRANGER, Body::send(mesh.address(STALL), 20.try_into().unwrap(), 5));
        mesh.publish_to(LEDGER);
        mesh.wait(30);
        let taken =
            |mesh: &mut Mesh| Vec::from_iter(takings(mesh, STALL, &[0, MINUTE, 2 * MINUTE]).iter().map(|it| it.taken));
        assert_eq!(taken(&mut mesh), [0, PRICE + 20], "{kinds}");
        restore_in_town(&mut mesh, MemoryDisk::default());
        mesh.wait(90);
        assert_eq!(taken(&mut mesh), [20, PRICE], "{kinds}");
    }
}

#[test]
fn what_an_heir_inherits_is_no_sale() {
    for kinds in KINDS {
        let mut mesh = Mesh::new(kinds);
        mesh.town.close(STRANGER, STALL);
        let request = RequestName::of_key(b"rice");
        rows(&mut mesh, STALL);
        mesh[STALL].open_request(request).unwrap();
        mesh.publish_to(LEDGER);
        mesh.chain(&[LEDGER, GATEWAY, STALL, CUSTOMER]);
        mesh.wait(10);
        let sale = mesh.pay(CUSTOMER, STALL, PRICE);
        mesh.within(30, |mesh| mesh.balance(STALL) == 2 * BALANCE + PRICE);
        rows(&mut mesh, STALL);
        let mut offered = mesh[STALL].incomes_for(request);
        offered.retain(|income| income.id.account != mesh.address(0));
        assert_eq!(Vec::from_iter(offered.iter().map(|income| income.id)), [sale], "{kinds}");
        for _ in 0..2 {
            mesh.wait(90);
            let closed = mesh.address(STRANGER);
            let inherited = rows(&mut mesh, STALL).into_iter().find(|row| row.id.account == closed).unwrap();
            assert!(!inherited.is_refundable, "{kinds}");
            assert_eq!(refund(&mut mesh, &inherited.id), Err(Refusal::NoSale), "{kinds}");
            let sold = Takings { sales: 1, taken: PRICE, ..Takings::default() };
            assert_eq!(takings(&mut mesh, STALL, &[0, 2 * MINUTE]), [sold], "{kinds}");
            restore_in_town(&mut mesh, MemoryDisk::default());
        }
    }
}

#[test]
fn a_purchase_in_the_first_minute_of_1970_is_a_sale() {
    for kinds in KINDS {
        let (mut mesh, _) = sell(kinds);
        let order = kestrel_wallet::Order { minute: 0, ..mesh.order(STALL, 7) };
        let sale = mesh.submit(CUSTOMER, &order).unwrap();
        mesh.wait(30);
        assert!(row(&mut mesh, STALL, &sale).is_refundable, "{kinds}");
    }
}
