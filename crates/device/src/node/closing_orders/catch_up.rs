//! How the agency's node learns of the orders that its disk has lost, wherever in the mesh it is.
//!
//! After each start it asks the ledger for the orders that wait, a page at a time. Every device passes that question along its
//! route, and the answer back. The ledger signs the answer together with the challenge, so a relay can delay it, but cannot leave an
//! order out.
//!
//! Until the last page has come the agency pays nobody. A disk that is known to have lost orders waits for good, across restarts.
//! Any other may be an old one, and waits for as long as for any hearsay while a route to the ledger is claimed.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use kestrel_lattice::{Address, ClosingInstruction, Domain, Hash, Network, Signature};
use kestrel_light::Destination;
use kestrel_store::{Disk, ValueFile};
use kestrel_sync::{Meter, Peer, Timer};

use crate::message::closing::{ClosingMessage, MOST_A_PAGE, OrdersPage, OrdersQuestion};
use crate::node::any_role::AnyRole;
use crate::{Context, Message, Node};

/// It exists while the disk is known to lack orders.
const LOST_FILE: &str = "closing-orders-lost.log";
/// A link brings so many questions at once, and then one in each [`Timer::Retry`]. Whoever has relayed one can repeat it.
const QUESTIONS: u32 = 8;
/// A question that routes send in a circle ends after so many links.
const MOST_LINKS: u8 = u8::MAX;

pub(super) struct CatchUp {
    /// On the agency's node, until it has every page.
    asking: Option<Asking>,
    /// The last question that each link has brought, until it is answered.
    unanswered: BTreeMap<Peer, OrdersQuestion>,
    questions: Meter<Peer>,
}

#[derive(Default)]
struct Asking {
    has_lost_orders: bool,
    /// Whether [`LOST_FILE`] says so.
    is_loss_saved: bool,
    /// For the next page. It is made when it is first sent.
    question: Option<OrdersQuestion>,
    /// The last account of the pages so far.
    after: Option<Address>,
    first_asked_at: Option<Duration>,
    last_asked: Option<(Peer, Duration)>,
}

impl CatchUp {
    pub fn open(disk: &mut impl Disk, is_agency: bool, is_damaged: bool) -> Self {
        let mut catch_up = Self::default();
        if is_agency {
            let is_loss_saved = disk.names().is_ok_and(|names| names.iter().any(|name| name == LOST_FILE));
            let has_lost_orders = is_loss_saved || is_damaged;
            catch_up.asking = Some(Asking { has_lost_orders, is_loss_saved, ..Asking::default() });
        }
        catch_up
    }
}

impl Default for CatchUp {
    fn default() -> Self {
        Self { asking: None, unanswered: BTreeMap::new(), questions: Meter::new(QUESTIONS, Timer::Retry.period()) }
    }
}

/// The agency's side.
impl<D: Disk> Node<D> {
    /// Whether the ledger may have an order to close an account that this node lacks.
    pub(crate) fn awaits_closing_orders(&self, cx: &Context<D>) -> bool {
        let Some(asking) = &self.closing_orders.catch_up.asking else { return false };
        if asking.has_lost_orders {
            return true;
        }
        let has_had_its_time = asking.first_asked_at.is_some_and(|at| cx.clock.expired(Timer::Hearsay, at));
        next_hop(cx).is_some() && !has_had_its_time
    }

    /// The owner has chosen to go on without the ledger's word. The node still asks for it.
    pub(crate) fn overrule_lost_closing_orders(&mut self, cx: &mut Context<D>) {
        if let Some(asking) = &mut self.closing_orders.catch_up.asking {
            (asking.has_lost_orders, asking.is_loss_saved) = (false, false);
            cx.disk.remove(LOST_FILE);
        }
    }

    pub(super) fn ask_for_closing_orders(&mut self, cx: &mut Context<D>, has_lost_chain: bool) {
        let Some(asking) = &mut self.closing_orders.catch_up.asking else { return };
        asking.has_lost_orders |= has_lost_chain;
        if asking.has_lost_orders && !asking.is_loss_saved {
            asking.is_loss_saved = save_loss(cx);
        }
        let Some(peer) = next_hop(cx) else { return };
        if asking.last_asked.is_some_and(|(asked, at)| asked == peer && !cx.clock.expired(Timer::QueryAgain, at)) {
            return;
        }
        let question = *asking.question.get_or_insert_with(|| {
            let mut challenge = [0; 16];
            cx.challenges.fill(&mut challenge);
            let subject = question_subject(self.role.network(), challenge, asking.after);
            let signature = cx.identity.key.sign(Domain::ClosingList, &subject);
            OrdersQuestion { challenge, after: asking.after, signature }
        });
        asking.first_asked_at.get_or_insert(cx.clock.now());
        asking.last_asked = Some((peer, cx.clock.now()));
        cx.clock.wake_after(Timer::QueryAgain);
        cx.send(peer, Message::Closing(ClosingMessage::Ask { question, links_left: MOST_LINKS }));
    }

    fn take_page(&mut self, cx: &mut Context<D>, page: &OrdersPage) {
        let (AnyRole::Full(full), orders) = (&self.role, &mut self.closing_orders) else { return };
        let is_saved = orders.learn(&full.lattice, cx, &page.orders);
        let Some(asking) = &mut orders.catch_up.asking else { return };
        if page.orders.len() == MOST_A_PAGE {
            (asking.question, asking.last_asked) = (None, None);
            asking.after = page.orders.last().map(|order| order.account);
            return;
        }
        if asking.is_loss_saved && is_saved {
            cx.disk.remove(LOST_FILE);
        }
        orders.catch_up.asking = None;
        // The owner has been polled already, and may have lost grants to sign again.
        cx.clock.wake_after(Timer::FollowUp);
    }
}

/// Every device's side, and the ledger's.
impl<D: Disk> Node<D> {
    pub(super) fn hear_orders_question(
        &mut self,
        cx: &mut Context<D>,
        peer: Peer,
        question: OrdersQuestion,
        links_left: u8,
    ) {
        let (catch_up, network) = (&mut self.closing_orders.catch_up, self.role.network());
        if !catch_up.questions.take(cx.clock.now(), peer) {
            return;
        }
        let subject = question_subject(network, question.challenge, question.after);
        if !network.agency().signed(Domain::ClosingList, &subject, &question.signature) {
            return;
        }
        catch_up.unanswered.insert(peer, question);
        if let (Some(next), Some(links_left)) = (cx.transport.router.next_hop_for(peer), links_left.checked_sub(1)) {
            cx.send(next, Message::Closing(ClosingMessage::Ask { question, links_left }));
        }
    }

    pub(super) fn hear_orders_page(&mut self, cx: &mut Context<D>, page: OrdersPage) {
        let catch_up = &mut self.closing_orders.catch_up;
        let own = catch_up.asking.as_ref().and_then(|asking| asking.question);
        let is_for = |question: &OrdersQuestion| question.challenge == page.challenge;
        let Some(question) = own.iter().chain(catch_up.unanswered.values()).copied().find(is_for) else { return };
        // That is no offence, since only one end may know of a new ledger key.
        if !is_answer(self.role.network(), &question, &page.orders, &page.signature) {
            return;
        }
        for (peer, _) in catch_up.unanswered.extract_if(.., |_, asked| *asked == question) {
            cx.send(peer, Message::Closing(ClosingMessage::Page(page.clone())));
        }
        if own == Some(question) {
            self.take_page(cx, &page);
        }
    }

    /// A recall is left out, since it stops no payment, and there may be hundreds.
    pub(super) fn answer_orders_questions(&mut self, cx: &mut Context<D>) {
        self.closing_orders.catch_up.unanswered.retain(|peer, _| cx.neighbours.contains_key(peer));
        let Some(report) = self.settlement().filter(|report| report.is_caught_up && !report.awaits_notaries()) else {
            return;
        };
        if self.has_gone_back_in_time() {
            return;
        }
        let held = report.closing_orders.clone();
        for (peer, question) in std::mem::take(&mut self.closing_orders.catch_up.unanswered) {
            let rest = held.range((question.after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
            let orders = rest.map(|(_, held)| held.instruction).filter(|order| !order.is_recall());
            let orders = Vec::from_iter(orders.take(MOST_A_PAGE));
            let subject = page_subject(self.role.network(), &question, &orders);
            let signature = cx.identity.key.sign(Domain::ClosingList, &subject);
            let page = OrdersPage { challenge: question.challenge, orders, signature };
            cx.send(peer, Message::Closing(ClosingMessage::Page(page)));
        }
    }
}

fn next_hop<D>(cx: &Context<D>) -> Option<Peer> {
    let leads_to_ledger = cx.transport.router.route().is_some_and(|route| route.destination == Destination::Ledger);
    if leads_to_ledger { cx.transport.router.next_hop() } else { None }
}

/// Says whether there was room.
fn save_loss<D: Disk>(cx: &mut Context<D>) -> bool {
    let written = ValueFile::named(LOST_FILE).write(&mut cx.disk, &true);
    cx.note_written(written)
}

/// The agency must have signed each order too, so that a thief of the ledger's key can plant none.
fn is_answer(network: &Network, question: &OrdersQuestion, orders: &[ClosingInstruction], by: &Signature) -> bool {
    network.ledger().signed(Domain::ClosingList, &page_subject(network, question, orders), by)
        && orders.iter().all(|order| order.is_authentic(network))
}

fn question_subject(network: &Network, challenge: [u8; 16], after: Option<Address>) -> Hash {
    network.subject(&postcard::to_stdvec(&(challenge, after)).expect("plain data always serialises"))
}

fn page_subject(network: &Network, question: &OrdersQuestion, orders: &[ClosingInstruction]) -> Hash {
    network.subject(&postcard::to_stdvec(&(question, orders)).expect("plain data always serialises"))
}
