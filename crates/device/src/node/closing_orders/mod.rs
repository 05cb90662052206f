//! How the agency's orders to close accounts reach the ledger.
//!
//! The agency's node keeps each order on its disk, and gives it to every ledger process that it links to until the `close` is
//! anchored. So a ledger that was restored, or has a new key, gets it again. A `close` carries its order, so any gateway does the
//! same for a closing that a new ledger key has voided.
//!
//! The ledger tells the agency's node which orders its entries hold, so a node on an old disk learns of later ones. A node with no
//! uplink of its own asks through the mesh: see [`catch_up`].
//!
//! An order that waits is taken out of force while the agency would refuse to give it: see [`withheld`].

mod catch_up;
mod files;
mod withheld;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kestrel_lattice::{
    Address, BlockStore, ClosingInstruction, ClosingOrder, ClosingTerms, Lattice, SecretKey, Unclosable,
};
use kestrel_store::{Disk, Error};
use kestrel_sync::Peer;
use kestrel_wallet::succession::Stop;

use self::catch_up::CatchUp;
use self::files::{mend, read, save};
use self::withheld::Withheld;
use crate::message::closing::{ClosingMessage, HeldOrder, MOST_A_MESSAGE};
use crate::node::any_role::AnyRole;
use crate::{Context, Message, Node, Offence};

/// An order lapses after so many checkpoints, which is a week for a busy ledger.
const VALID_CHECKPOINTS: u64 = 7 * 24 * 3600;

/// How far one of the agency's orders has got.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ClosingState {
    /// The `close` is anchored.
    Closed,
    /// The order has gone to the ledger, which should carry it out within seconds.
    Sent,
    /// It has gone there to replace one with another heir. No entry has it yet, so that one may still be carried out.
    Correcting,
    /// The order goes when this node next has a link to the ledger.
    NoUplink,
    /// The ledger has the order, and has closed as many accounts in the last day as it may.
    OverQuota,
    /// The order has lapsed, its heir has been closed, or it is a recall from before the end of cashing out. It must be given again.
    Lapsed,
    /// It is a recall, and the account has been used or paid since. It stays open.
    InUse,
    /// The heir's phone has been reported lost since, or for a recall the account's own. The order waits until that has ended.
    Withheld,
}

impl ClosingState {
    /// Whether the ledger will not carry the order out.
    pub fn is_dropped(self) -> bool {
        matches!(self, Self::Lapsed | Self::InUse)
    }

    /// Its name over HTTP.
    pub fn name(self) -> &'static str {
        match self {
            Self::Closed => "closed",
            Self::Sent => "sent",
            Self::Correcting => "correcting",
            Self::NoUplink => "no-uplink",
            Self::OverQuota => "over-quota",
            Self::Lapsed => "lapsed",
            Self::InUse => "in-use",
            Self::Withheld => "withheld",
        }
    }
}

/// Why the agency's node signed no order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ClosingRefusal {
    /// This is not the agency's full node, or the account is the agency's own.
    #[error("only the agency closes accounts, and never its own")]
    NotAllowed,
    /// The ledger would not carry it out.
    #[error(transparent)]
    Unclosable(#[from] Unclosable),
    /// The order could not be made durable.
    #[error("this device's storage is full; nothing was ordered")]
    StorageFull,
}

#[derive(Default)]
pub(crate) struct ClosingOrders {
    /// On the agency's node, the latest order for each account. On the ledger, those that its settlement has yet to take.
    orders: BTreeMap<Address, ClosingInstruction>,
    /// Those of them that are not to be carried out now.
    withheld: Withheld,
    /// On the agency's node, the accounts whose orders have named more than one heir.
    corrected: BTreeSet<Address>,
    /// The accounts whose order was given since this node started, and which the ledger has yet to record. Such an order is
    /// later than any that this disk has lost, whatever the clock says.
    just_given: BTreeSet<Address>,
    /// On a gateway, its links to the ledger. On the ledger, its links to the agency's node.
    links: BTreeMap<Peer, Link>,
    catch_up: CatchUp,
}

#[derive(Default)]
struct Link {
    /// The lattice's count of resets when the orders were sent.
    sent_at_reset: Option<u32>,
    /// On the agency's node, the accounts whose orders it has withheld on this link. None until it has sent its own orders.
    withheld: Option<BTreeSet<Address>>,
    /// On the agency's node, the accounts whose orders it has ever given on this link.
    given: BTreeSet<Address>,
    /// On the agency's node, the accounts whose orders are to be given or withheld once more.
    untold: BTreeSet<Address>,
    /// On the ledger, whether it has the whole list of withheld orders.
    has_withheld_list: bool,
    /// What the ledger has last said on it.
    is_over_quota: bool,
    held: Arc<BTreeMap<Address, HeldOrder>>,
    /// The ledger's calendar in minutes since 1970, and when it said so.
    calendar: Option<(u32, Duration)>,
    /// On the ledger, the recalls that it has asked the agency's node to give again.
    queried: BTreeMap<Address, ClosingInstruction>,
    /// Those questions go together, since each answer reads every unclaimed send.
    unsent_queries: BTreeMap<Address, HeldOrder>,
}

impl ClosingOrders {
    pub fn open<D: Disk>(disk: &mut D, role: &AnyRole<D>, key: &SecretKey) -> Result<Self, Error> {
        let AnyRole::Full(full) = role else { return Ok(Self::default()) };
        let (trusted, is_damaged) = read(disk, &full.lattice, key)?;
        if is_damaged {
            tracing::error!(
                "the log of closing orders is damaged: give again each order that the list of closings lacks"
            );
        }
        // If the disk is full, the next order does this.
        _ = mend(disk);
        let catch_up = CatchUp::open(disk, key.public() == *role.network().agency(), is_damaged);
        let mut orders = Self { catch_up, ..Self::default() };
        trusted.into_iter().for_each(|order| orders.keep(order));
        Ok(orders)
    }

    fn keep(&mut self, order: ClosingInstruction) {
        self.withheld.forget(&order.account);
        let replaced = self.orders.insert(order.account, order);
        if replaced.is_some_and(|replaced| replaced.order.heir != order.order.heir) {
            self.corrected.insert(order.account);
        }
    }

    fn is_news(&self, order: &ClosingInstruction) -> bool {
        self.orders.get(&order.account).is_none_or(|held| order.replaces(held))
    }

    fn receive<D: Disk>(
        &mut self,
        role: &AnyRole<D>,
        cx: &mut Context<D>,
        peer: Peer,
        message: ClosingMessage,
    ) -> Result<(), Offence> {
        let AnyRole::Full(full) = role else { return Ok(()) };
        match (message, full.settlement().is_some()) {
            (ClosingMessage::Orders(orders), true) => {
                for order in orders.into_iter().filter(|order| !full.lattice.is_closed(&order.account)) {
                    if !order.is_authentic(role.network()) {
                        return Err(Offence::ClosingOrder);
                    }
                    // A recall may have waited in a dead link while the agency's node learnt that the account is in use.
                    if order.is_recall() && !self.links.entry(peer).or_default().confirm(order) {
                        continue;
                    }
                    self.take_at_ledger(order, false);
                }
            }
            (ClosingMessage::Withheld(orders), true)
                if cx.neighbours.get(&peer).is_some_and(|it| it.key == *role.network().agency()) =>
            {
                if !orders.iter().all(|order| order.is_authentic(role.network())) {
                    return Err(Offence::ClosingOrder);
                }
                self.links.entry(peer).or_default().has_withheld_list |= orders.len() < MOST_A_MESSAGE;
                orders.into_iter().for_each(|order| self.take_at_ledger(order, true));
            }
            (ClosingMessage::Held(held), false) if cx.identity.key.public() == *role.network().agency() => {
                if cx.neighbours.get(&peer).is_none_or(|it| it.key != *role.network().ledger()) {
                    return Ok(());
                }
                if !held.iter().all(|it| it.instruction.is_authentic(role.network())) {
                    return Err(Offence::ClosingOrder);
                }
                self.hear_held(&full.lattice, cx, peer, &held);
            }
            (ClosingMessage::OverQuota(is_over_quota), false) => {
                self.links.entry(peer).and_modify(|link| link.is_over_quota = is_over_quota);
            }
            (ClosingMessage::Calendar(minute), false)
                if cx.neighbours.get(&peer).is_some_and(|it| it.key == *role.network().ledger()) =>
            {
                self.links.entry(peer).or_default().calendar = Some((minute, cx.clock.now()));
            }
            _ => {}
        }
        Ok(())
    }

    fn take_at_ledger(&mut self, order: ClosingInstruction, is_withheld: bool) {
        if !self.is_news(&order) && self.orders.get(&order.account) != Some(&order) {
            return;
        }
        self.orders.insert(order.account, order);
        self.withheld.forget(&order.account);
        if is_withheld {
            self.withheld.accounts.insert(order.account);
        }
    }

    /// On the agency's node, compares its orders with those that the ledger's entries hold.
    fn hear_held<D: Disk>(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        cx: &mut Context<D>,
        peer: Peer,
        held: &[HeldOrder],
    ) {
        let link = self.links.entry(peer).or_default();
        Arc::make_mut(&mut link.held).extend(held.iter().map(|it| (it.instruction.account, *it)));
        // A full disk is no error, since the ledger says this again on every link.
        self.learn(lattice, cx, &Vec::from_iter(held.iter().map(|it| it.instruction)));
        let differs = |it: &&HeldOrder| it.is_confirmed == self.withheld.accounts.contains(&it.instruction.account);
        let to_repeat = held.iter().filter(differs).map(|it| it.instruction.account);
        self.links.entry(peer).or_default().untold.extend(to_repeat);
    }

    /// Keeps those of the ledger's orders that are later than its own. Says whether they are durable.
    fn learn<D: Disk>(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        cx: &mut Context<D>,
        held: &[ClosingInstruction],
    ) -> bool {
        let mut later = Vec::new();
        for &theirs in held {
            let (account, ours) = (theirs.account, self.orders.get(&theirs.account).copied());
            if ours.is_some_and(|ours| ours.order.heir != theirs.order.heir) {
                self.corrected.insert(account);
            }
            if self.is_news(&theirs) {
                later.push((theirs, ours));
            } else if ours == Some(theirs) {
                self.just_given.remove(&account);
            }
        }
        let is_saved = later.is_empty() || save(cx, &Vec::from_iter(later.iter().map(|(theirs, _)| *theirs))).is_ok();
        for (theirs, ours) in later {
            self.keep(theirs);
            let was_just_given = self.just_given.remove(&theirs.account);
            if was_just_given && let Some(ours) = ours {
                // If it is refused, the list of closings shows the ledger's order.
                _ = self.give(lattice, cx, ours.account, ours.order.heir, ours.terms());
                // Otherwise two nodes with the agency's key would outbid each other for ever.
                self.just_given.remove(&ours.account);
            }
        }
        is_saved
    }

    fn poll<D: Disk>(&mut self, role: &AnyRole<D>, cx: &mut Context<D>, minute: Option<u32>) {
        let AnyRole::Full(full) = role else { return };
        self.links.retain(|peer, _| cx.neighbours.contains_key(peer));
        if let Some(report) = full.settlement() {
            let agencies =
                cx.neighbours.iter().filter(|(peer, it)| it.key == *role.network().agency() && !peer.is_circuit());
            for peer in Vec::from_iter(agencies.map(|(peer, _)| *peer)) {
                self.links.entry(peer).or_default().tell_agency(cx, peer, report, minute);
            }
            return;
        }
        let reset = Some(full.lattice.verdict_resets());
        let uplinks =
            cx.neighbours.iter().filter(|(peer, it)| it.key == *role.network().ledger() && !peer.is_circuit());
        for peer in Vec::from_iter(uplinks.map(|(peer, _)| *peer)) {
            let link = self.links.entry(peer).or_default();
            if link.sent_at_reset != reset {
                (link.sent_at_reset, link.withheld) = (reset, None);
                let voided = full.lattice.closings_to_repeat();
                let voided = voided.map(|(account, order)| ClosingInstruction::without_terms(account, order));
                send_orders(&full.lattice, cx, peer, voided.collect());
            }
            self.tell_ledger(&full.lattice, cx, peer);
        }
    }

    fn give<D: Disk>(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        cx: &mut Context<D>,
        account: Address,
        heir: Address,
        mut terms: ClosingTerms,
    ) -> Result<(), ClosingRefusal> {
        // An order that is given again is dated again, since this disk may lack one that came in between.
        let earlier = self.orders.get(&account);
        terms.given = terms.given.max(earlier.map_or(1, |it| it.terms().given.saturating_add(1)));
        let after_earlier = earlier.map_or(0, |it| it.order.last_checkpoint.saturating_add(1));
        let last_checkpoint = after_earlier.max(lattice.last_checkpoint().0 + VALID_CHECKPOINTS);
        let order = ClosingOrder::sign(lattice.network(), &cx.identity.key, account, heir, last_checkpoint);
        if !order.closes(lattice.network(), &account) && account != heir {
            return Err(ClosingRefusal::NotAllowed);
        }
        let are_enrolled = lattice.enrolled(&account).is_some() && lattice.enrolled(&heir).is_some();
        match lattice.check_closing(&account, &order) {
            Err(Unclosable::NotEnrolled) if are_enrolled => {}
            checked => _ = checked?,
        }

        let order = ClosingInstruction::sign(lattice.network(), &cx.identity.key, account, order, terms);
        if !self.is_news(&order) {
            return Err(ClosingRefusal::NotAllowed);
        }
        save(cx, &[order])?;
        self.keep(order);
        self.just_given.insert(account);
        for (peer, link) in &mut self.links {
            if link.withheld.is_some() || order.is_recall() {
                link.untold.insert(account);
            } else {
                // A thief must not go on spending while this node waits for its chain.
                cx.send(*peer, Message::Closing(ClosingMessage::Orders(vec![order])));
            }
        }
        Ok(())
    }

    fn outdated(&self, lattice: &Lattice<impl BlockStore>) -> BTreeSet<Address> {
        lattice.outdated_recalls(self.orders.values())
    }

    fn state(
        &self,
        lattice: &Lattice<impl BlockStore>,
        account: &Address,
        is_outdated: bool,
    ) -> Option<(Address, ClosingState)> {
        if let Some(heir) = lattice.account(account).and_then(|account| lattice.heir(account)) {
            return Some((lattice.address(heir), ClosingState::Closed));
        }
        let order = &self.orders.get(account)?.order;
        let recorded_by = Vec::from_iter(self.links.values().filter(|link| link.holds(account, order)));
        let state = match lattice.check_closing(account, order) {
            _ if is_outdated => ClosingState::InUse,
            Err(Unclosable::Lapsed | Unclosable::BadHeir) => ClosingState::Lapsed,
            _ if self.links.is_empty() => ClosingState::NoUplink,
            _ if recorded_by.is_empty() && self.corrected.contains(account) => ClosingState::Correcting,
            _ if recorded_by.iter().any(|link| link.is_over_quota) => ClosingState::OverQuota,
            _ => ClosingState::Sent,
        };
        Some((order.heir, state))
    }
}

impl Link {
    /// Whether this recall answers a query. If not, one is to be sent.
    fn confirm(&mut self, instruction: ClosingInstruction) -> bool {
        if self.queried.get(&instruction.account) == Some(&instruction) {
            self.queried.remove(&instruction.account);
            return true;
        }
        self.queried.insert(instruction.account, instruction);
        self.unsent_queries.insert(instruction.account, HeldOrder::unconfirmed(instruction));
        false
    }

    /// Sends what has changed in the ledger's report.
    fn tell_agency<D>(
        &mut self,
        cx: &mut Context<D>,
        peer: Peer,
        report: &crate::SettlementReport,
        minute: Option<u32>,
    ) {
        if let Some(minute) = minute
            && self.calendar_at(cx.clock.now()).is_none_or(|expected| expected.abs_diff(minute) > 1)
        {
            self.calendar = Some((minute, cx.clock.now()));
            cx.send(peer, Message::Closing(ClosingMessage::Calendar(minute)));
        }
        if !Arc::ptr_eq(&self.held, &report.closing_orders) {
            let changed =
                report.closing_orders.values().filter(|it| self.held.get(&it.instruction.account) != Some(it));
            for held in Vec::from_iter(changed.copied()).chunks(MOST_A_MESSAGE) {
                cx.send(peer, Message::Closing(ClosingMessage::Held(held.to_vec())));
            }
            self.held = report.closing_orders.clone();
        }
        for queries in Vec::from_iter(std::mem::take(&mut self.unsent_queries).into_values()).chunks(MOST_A_MESSAGE) {
            cx.send(peer, Message::Closing(ClosingMessage::Held(queries.to_vec())));
        }
        if self.is_over_quota != report.is_over_quota {
            self.is_over_quota = report.is_over_quota;
            cx.send(peer, Message::Closing(ClosingMessage::OverQuota(report.is_over_quota)));
        }
    }

    /// What the agency's node takes the ledger's calendar to show.
    fn calendar_at(&self, now: Duration) -> Option<u32> {
        let (minute, said_at) = self.calendar?;
        Some(minute.saturating_add((now.saturating_sub(said_at).as_secs() / 60) as u32))
    }

    /// On the agency's node, whether the ledger has recorded this order.
    fn holds(&self, account: &Address, order: &ClosingOrder) -> bool {
        self.held.get(account).is_some_and(|held| held.instruction.order == *order)
    }
}

/// Leaves out the recalls that no longer hold here, since one would reach the ledger ahead of the blocks that show that.
fn send_orders<D>(
    lattice: &Lattice<impl BlockStore>,
    cx: &mut Context<D>,
    peer: Peer,
    mut orders: Vec<ClosingInstruction>,
) {
    let outdated = lattice.outdated_recalls(&orders);
    orders.retain(|order| !(order.is_recall() && outdated.contains(&order.account)));
    for orders in orders.chunks(MOST_A_MESSAGE) {
        cx.send(peer, Message::Closing(ClosingMessage::Orders(orders.to_vec())));
    }
}

impl<D: Disk> Node<D> {
    pub(crate) fn hear_closing_message(
        &mut self,
        cx: &mut Context<D>,
        peer: Peer,
        message: ClosingMessage,
    ) -> Result<(), Offence> {
        match message {
            ClosingMessage::Ask { question, links_left } => self.hear_orders_question(cx, peer, question, links_left),
            ClosingMessage::Page(page) => self.hear_orders_page(cx, page),
            message => return self.closing_orders.receive(&self.role, cx, peer, message),
        }
        Ok(())
    }

    pub(crate) fn poll_closing_orders(&mut self, cx: &mut Context<D>, owner: Option<&kestrel_wallet::Owner>) {
        self.review_closing_orders();
        self.closing_orders.poll(&self.role, cx, self.notices.clock);
        if let Some(owner) = owner {
            self.ask_for_closing_orders(cx, owner.has_lost_chain());
        }
        self.answer_orders_questions(cx);
    }

    /// Signs an order to close an account, makes it durable, and sends it to the ledger. This device must be the agency's.
    /// It replaces an earlier order, unless the ledger has carried that out.
    pub fn order_closing(
        &mut self,
        cx: &mut Context<D>,
        account: Address,
        heir: Address,
        terms: ClosingTerms,
    ) -> Result<(), ClosingRefusal> {
        let AnyRole::Full(full) = &self.role else { return Err(ClosingRefusal::NotAllowed) };
        if self.closing_orders.state(&full.lattice, &account, false) == Some((heir, ClosingState::Closed)) {
            return Ok(());
        }
        cx.has_news = true;
        self.closing_orders.give(&full.lattice, cx, account, heir, terms)
    }

    /// On a full node, the heir of an account that is closed or that this node has ordered closed, and how far that has got.
    pub fn closing(&self, account: &Address) -> Option<(Address, ClosingState)> {
        let lattice = self.lattice_if_full()?;
        let is_outdated = !lattice.outdated_recalls(self.closing_orders.orders.get(account)).is_empty();
        self.closing_state(lattice, account, is_outdated)
    }

    fn closing_state(
        &self,
        lattice: &Lattice<impl BlockStore>,
        account: &Address,
        is_outdated: bool,
    ) -> Option<(Address, ClosingState)> {
        let (heir, state) = self.closing_orders.state(lattice, account, is_outdated)?;
        let orders = &self.closing_orders;
        let Some(order) = orders.orders.get(account) else { return Some((heir, state)) };
        let state = match state {
            ClosingState::Closed | ClosingState::InUse | ClosingState::Lapsed => state,
            _ if orders.may_be_in_force(order) => state,
            _ if order.is_early_recall(self.end_of_cashing_out()) => ClosingState::Lapsed,
            _ if orders.withheld.accounts.contains(account) => ClosingState::Withheld,
            _ => state,
        };
        Some((heir, state))
    }

    /// The minute in which the notice's last day for cashing out ends.
    pub fn end_of_cashing_out(&self) -> Option<u32> {
        Some(self.notice()?.terms().last_cash_out_day?.ends)
    }

    /// On the agency's node, the calendar of a ledger that it is linked to, in minutes since 1970.
    pub fn ledger_calendar(&self, cx: &Context<D>) -> Option<u32> {
        self.closing_orders.links.values().find_map(|link| link.calendar_at(cx.clock.now()))
    }

    /// The same for every account that this node has ordered closed, and that is still open.
    pub fn ordered_closings(&self) -> BTreeMap<Address, (Address, ClosingState)> {
        let Some(lattice) = self.lattice_if_full() else { return BTreeMap::new() };
        let (orders, outdated) = (&self.closing_orders, self.closing_orders.outdated(lattice));
        let open = orders.orders.keys().filter(|account| !lattice.is_closed(account));
        open.filter_map(|account| Some((*account, self.closing_state(lattice, account, outdated.contains(account))?)))
            .collect()
    }

    /// Each account, with its heir, that this node's own order or a standing says is to be closed, and whose `close` it lacks.
    pub fn unconfirmed_closings(&self) -> impl Iterator<Item = (Address, Address)> {
        let mut ordered = self.ordered_closings();
        ordered.retain(|account, (_, state)| !(state.is_dropped() && self.closing_orders.orders[account].is_recall()));
        let ordered = ordered.into_iter().map(|(account, (heir, _))| (account, heir));
        let all = ordered.chain(self.heard_closings());
        all.filter(|(account, _)| !self.lattice_if_full().is_some_and(|it| it.is_closed(account)))
    }

    fn heard_closings(&self) -> impl Iterator<Item = (Address, Address)> {
        self.standings().iter().filter_map(|it| Some((it.account(), it.finding.order.as_ref()?.heir)))
    }

    /// The same accounts, each with the reason why it is not paid. A recall is left out, since a grant is meant to end it.
    pub(crate) fn phones_to_close(&self, lattice: &Lattice<impl BlockStore>) -> BTreeMap<Address, Stop> {
        let mut phones = BTreeMap::new();
        for order in self.closing_orders.orders.values().filter(|order| !order.is_recall()) {
            match self.closing_orders.state(lattice, &order.account, false) {
                Some((_, ClosingState::Closed)) => None,
                Some((_, ClosingState::Lapsed)) => phones.insert(order.account, Stop::ClosingLapsed),
                _ => phones.insert(order.account, Stop::ClosingWaits),
            };
        }
        let heard = self.heard_closings().filter(|(account, _)| !lattice.is_closed(account));
        phones.extend(heard.map(|(account, _)| (account, Stop::ClosingWaits)));
        phones
    }

    /// The terms of the latest order for an account that this node knows.
    pub fn closing_terms(&self, account: &Address) -> Option<ClosingTerms> {
        self.closing_orders.orders.get(account).map(ClosingInstruction::terms)
    }

    /// On the ledger, the orders that have been given or withheld since the last call. The agency has signed each.
    pub fn take_closing_orders(&mut self) -> Vec<HeldOrder> {
        let withheld = std::mem::take(&mut self.closing_orders.withheld).accounts;
        let held =
            |order: ClosingInstruction| HeldOrder { is_confirmed: !withheld.contains(&order.account), ..order.into() };
        std::mem::take(&mut self.closing_orders.orders).into_values().map(held).collect()
    }
}
