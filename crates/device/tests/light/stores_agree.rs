//! One script runs on a full node, a light wallet, and a full node that changes store after each step. Their answers agree.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_device::Novelty;
use kestrel_lattice::{BlockId, Hash};
use kestrel_sync::Config;
use kestrel_wallet::history::{Advice, Money, Stage};
use kestrel_wallet::note::{Note, RequestName};
use kestrel_wallet::page::{Limit, Loss};
use kestrel_wallet::takings::Takings;
use kestrel_wallet::{Order, Refusal, Served};

use super::catching_up::{finish_download, hold_up_download};
use super::ledger_key::replace_ledger;
use crate::notice;
use crate::rig::{BALANCE, LEDGER, MINUTE, Mesh};

const GATEWAY: usize = 1;
const STALL: usize = 2;
const CUSTOMER: usize = 3;
const FORKER: usize = 4;
const TRAVELLER: usize = 5;
const NO_DEVICE: usize = 6;
const LIMIT: Limit = Limit { cents: 1000, written_off: 0 };
const WARM_UP_SECONDS: u64 = 100;

type Step = (&'static str, fn(&mut Market));

const SCRIPT: [Step; 12] = [
    ("a sale is served", Market::serve_sale),
    ("a sale is not yet counted", |market| _ = market.sell(CUSTOMER, 20)),
    ("she pays", Market::pay),
    ("a sale is over her limit", |market| _ = market.sell(CUSTOMER, 2000)),
    ("she refunds a sale", Market::refund),
    ("a traveller pays by the day, out of range", Market::sell_out_of_range),
    ("that payment arrives", Market::meet_traveller),
    ("a sale loses to a fork", Market::lose_sale),
    ("she restarts", Market::restart),
    ("a sale follows the restart", |market| _ = market.sell(CUSTOMER, 30)),
    ("selling ends", Market::end_selling),
    ("a sale is late", |market| _ = market.sell(CUSTOMER, 40)),
];

#[derive(Debug, Clone, Copy, PartialEq)]
enum Store {
    Lattice,
    Light,
    Changing,
}

struct Market {
    mesh: Mesh,
    /// Her payments, each sale with its request.
    payments: Vec<(BlockId, Option<RequestName>)>,
    /// Those that she has been shown as final and accepted. Only such a one may be called an earlier sale.
    accepted: BTreeSet<BlockId>,
}

/// All that she is told, but for ids, which differ from run to run.
#[derive(Debug, PartialEq)]
struct Answers {
    money: Option<Money>,
    owed: u64,
    may_sign: bool,
    takings: Vec<Takings>,
    payments: Vec<Option<PaymentAnswers>>,
}

#[derive(Debug, PartialEq)]
struct PaymentAnswers {
    cents: u64,
    is_final: bool,
    is_rejected: bool,
    advice: Option<Advice>,
    is_after_last_day: bool,
    is_refunded: bool,
    is_refundable: bool,
    loss: Option<Loss>,
    arrived: Option<u32>,
    served: Option<Served>,
    has_note: bool,
    answered: Option<RequestName>,
    novelty: Option<Novelty>,
}

/// The steps of the script.
impl Market {
    /// Opens a request, which the payer reads and pays.
    fn sign_sale(&mut self, payer: usize, cents: u64) -> BlockId {
        let (name, order) = (RequestName::of_key(&cents.to_le_bytes()), self.mesh.order(STALL, cents));
        self.review();
        self.mesh[STALL].open_request(name).unwrap();
        if let Some(day) = self.mesh[STALL].day_to_offer() {
            self.mesh[payer].note_offered_day(order.to, name, day);
        }
        self.mesh.read_voucher(payer, order.to);
        let pay = |mesh: &mut Mesh| mesh[payer].pay_request(&order, None, Some(name));
        self.mesh.within(10, |mesh| !matches!(pay(mesh), Err(Refusal::Checking | Refusal::CheckingPayee)));
        let send = pay(&mut self.mesh).unwrap();
        let note = Note { send, payee: order.to, request: Some(name), time: 0, words: Default::default() };
        self.mesh[payer].send_note(note);
        self.payments.push((send, Some(name)));
        send
    }

    fn sell(&mut self, payer: usize, cents: u64) -> BlockId {
        self.mesh.join(payer, STALL);
        self.mesh.wait(10);
        let send = self.sign_sale(payer, cents);
        self.mesh.wait(10);
        self.mesh.cut_off(payer);
        send
    }

    fn serve_sale(&mut self) {
        let send = self.sell(CUSTOMER, 10);
        self.review();
        let (stall, request) = (&mut self.mesh[STALL], self.payments[0].1);
        assert_eq!(stall.answer_request(request.unwrap(), &send), Ok(true));
        assert_eq!(stall.serve(&[send], request, Hash([1; 32]), false), Ok(None));
    }

    fn pay(&mut self) {
        self.mesh.join(CUSTOMER, STALL);
        self.mesh.wait(10);
        self.payments.push((self.mesh.pay(STALL, CUSTOMER, 7), None));
        self.mesh.wait(10);
        self.mesh.cut_off(CUSTOMER);
    }

    fn refund(&mut self) {
        self.mesh.join(CUSTOMER, STALL);
        self.mesh.wait(10);
        self.review();
        let refund = self.mesh[STALL].refund(&self.payments[0].0, MINUTE).unwrap();
        self.payments.push((refund, None));
        self.mesh.wait(10);
        self.mesh.cut_off(CUSTOMER);
    }

    fn sell_out_of_range(&mut self) {
        // The first sends after a start have the exact minute.
        for (minute, cents) in [(MINUTE, 1), (MINUTE + 1, 2)] {
            let order = Order { minute, ..self.mesh.order(NO_DEVICE, cents) };
            self.mesh.read_voucher(TRAVELLER, order.to);
            self.mesh.submit(TRAVELLER, &order).unwrap();
        }
        self.mesh.within(2 * WARM_UP_SECONDS, |mesh| mesh[STALL].day_to_offer().is_some());
        let send = self.sign_sale(TRAVELLER, 50);
        assert_ne!(self.mesh[TRAVELLER].view().unwrap().payment(&send).unwrap().minute, Some(MINUTE));
        // The day ends, so she will not offer it again.
        self.mesh[STALL].set_minute(MINUTE + 24 * 60);
    }

    fn meet_traveller(&mut self) {
        self.mesh.join(TRAVELLER, STALL);
        self.mesh.wait(20);
        self.mesh.cut_off(TRAVELLER);
    }

    fn lose_sale(&mut self) {
        let send = self.sell(FORKER, 60);
        self.mesh.within(5, |mesh| mesh.is_claimed(STALL, &send));
        self.mesh.town.send(FORKER, NO_DEVICE, BALANCE);
        self.mesh.publish_to(LEDGER);
    }

    fn restart(&mut self) {
        let links = Vec::from_iter(self.mesh.links().into_iter().filter(|link| link.contains(&STALL)));
        assert!(self.mesh[STALL].keep_final());
        self.mesh[STALL].sync().unwrap();
        self.mesh.cut_power(STALL);
        links.iter().for_each(|[a, b]| self.mesh.join(*a, *b));
    }

    fn end_selling(&mut self) {
        let notice = notice::signed(&self.mesh, 1, Some(notice::END));
        assert!(self.mesh[STALL].take_notice(notice));
        self.mesh[STALL].set_minute(notice::END);
    }
}

impl Market {
    fn new(store: Store) -> Self {
        let mut mesh = Mesh::new(if store == Store::Light { "LGllll" } else { "LGFlll" });
        mesh.configure(STALL, Config { offer_day_after: Duration::from_secs(WARM_UP_SECONDS), ..Config::DEFAULT });
        mesh.join(GATEWAY, STALL);
        mesh.wait(10);
        Self { mesh, payments: Vec::new(), accepted: BTreeSet::new() }
    }

    fn review(&mut self) {
        while !self.mesh[STALL].review_history() {}
    }

    /// The ledger settles what the gateway has while the stall is away. A lattice that is `slow` to get that needs a stand-in.
    fn settle_elsewhere(&mut self, is_slow: bool) {
        let mesh = &mut self.mesh;
        mesh.cut_off(STALL);
        mesh.is_settling = true;
        mesh.join(LEDGER, GATEWAY);
        mesh.wait(10);
        mesh.town.send(NO_DEVICE, CUSTOMER, 1);
        mesh.publish_to(LEDGER);
        mesh.wait(10);
        mesh.is_settling = false;
        if is_slow {
            hold_up_download(mesh);
        }
        mesh.join(GATEWAY, STALL);
        mesh.wait(90);
        mesh.cut_off(LEDGER);
    }

    fn answers(&mut self) -> Answers {
        self.review();
        let payments = self.payments.clone().iter().map(|(send, request)| self.answers_on(send, *request)).collect();
        let page = self.mesh[STALL].page(LIMIT);
        let (summary, takings) = (page.summary(), page.takings(&[0, notice::END, u32::MAX]));
        Answers { money: summary.money, owed: summary.owed, may_sign: self.mesh[STALL].may_sign(), takings, payments }
    }

    fn answers_on(&mut self, send: &BlockId, request: Option<RequestName>) -> Option<PaymentAnswers> {
        let stall = &self.mesh[STALL];
        let (page, owner) = (stall.page(LIMIT), stall.owner()?);
        let row = page.row(page.number_of(send)?);
        let mut advice = row.advice.map(|(_, advice)| advice);
        if advice == Some(Advice::Accept) && row.state.stage() == Stage::Final {
            self.accepted.insert(*send);
        } else if advice == Some(Advice::Earlier) && self.accepted.contains(send) {
            advice = Some(Advice::Accept);
        }
        let incomes = request.map(|request| stall.incomes_for(request)).unwrap_or_default();
        Some(PaymentAnswers {
            cents: row.cents,
            is_final: row.state.status.is_final,
            is_rejected: row.state.stage() == Stage::Rejected,
            advice,
            is_after_last_day: row.is_after_last_day,
            is_refunded: row.refund.is_some(),
            is_refundable: row.is_refundable,
            loss: page.loss(send, row.state.owing.owed),
            arrived: owner.arrived(send).and_then(|arrived| arrived.date()),
            served: owner.served(send),
            has_note: stall.note(send).is_some(),
            answered: stall.answered(send),
            novelty: incomes.iter().find(|income| income.id == *send).map(|income| income.novelty),
        })
    }
}

/// Her answers after each step and the change that follows it. She goes over to a stand-in after every other step, from
/// `first_over` on, and goes back after the rest. If she `trades_alone` before going over, that step is still provisional then.
fn run(store: Store, first_over: usize, trades_alone: bool) -> Vec<Answers> {
    let (mut market, mut answers) = (Market::new(store), Vec::new());
    for (index, (name, step)) in SCRIPT.into_iter().enumerate() {
        let goes_over = index % 2 == first_over;
        if goes_over && trades_alone {
            market.mesh.cut_off(STALL);
        }
        step(&mut market);
        // Her page is open, and shows the step before the store changes.
        market.answers();
        if goes_over {
            market.settle_elsewhere(store == Store::Changing);
        } else {
            finish_download(&mut market.mesh);
        }
        market.mesh.wait(180);
        assert_eq!(market.mesh[STALL].has_stand_in(), store == Store::Changing && goes_over, "{store:?}: {name}");
        answers.push(market.answers());
    }
    answers
}

fn assert_stores_agree(first_over: usize, trades_alone: bool) {
    let [lattice, light, changing] =
        [Store::Lattice, Store::Light, Store::Changing].map(|store| run(store, first_over, trades_alone));
    let given = Vec::from_iter(lattice.iter().flat_map(|it| &it.payments).filter_map(|it| it.as_ref()?.advice));
    assert!([Advice::Accept, Advice::Risky, Advice::Refuse].iter().all(|advice| given.contains(advice)), "{given:?}");

    let mut differences = Vec::new();
    for (store, others) in [(Store::Light, light), (Store::Changing, changing)] {
        for (((step, _), expected), other) in SCRIPT.iter().zip(&lattice).zip(others) {
            let [expected, other] = [expected, &other].map(|answers| format!("{answers:?}"));
            let parts = expected.split("PaymentAnswers").zip(other.split("PaymentAnswers"));
            let differing = parts.filter(|(expected, other)| expected != other);
            differences
                .extend(differing.map(|(a, b)| format!("{store:?}, after {step}:\n  lattice {a}\n  this    {b}")));
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[test]
fn with_a_stand_in_after_the_even_steps() {
    assert_stores_agree(0, false);
}

#[test]
fn with_a_stand_in_after_the_odd_steps() {
    assert_stores_agree(1, false);
}

#[test]
fn with_a_stand_in_while_the_even_steps_are_provisional() {
    assert_stores_agree(0, true);
}

#[test]
fn with_a_stand_in_while_the_odd_steps_are_provisional() {
    assert_stores_agree(1, true);
}

#[test]
fn a_new_ledger_key_does_not_make_her_forget_the_day_that_she_has_offered() {
    let mut market = Market::new(Store::Light);
    market.sell_out_of_range();
    replace_ledger(&mut market.mesh);
    market.mesh.join(LEDGER, GATEWAY);
    market.mesh.within(30, |mesh| mesh[STALL].network().handover().is_some());
    market.meet_traveller();
    market.mesh.wait(120);
    let sale = market.answers().payments.remove(0).unwrap();
    assert_eq!((sale.is_final, sale.advice), (true, Some(Advice::Accept)));
}
