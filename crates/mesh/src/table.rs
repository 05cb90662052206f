//! The one table of open asks, and the rules by which asks and answers are passed on.
//!
//! An ask goes to the nearest neighbour and by any detour, and while it has radius also to every neighbour that claims a distance. An answer goes to
//! every neighbour that has asked. The first full answer cancels the ask on all other links, which leaves one path.
//!
//! **Invariant.** Both ends of a link agree on its open labels, but for messages in flight. So an ask crosses a link once each
//! way until one end closes it, and each entry is paid for by a neighbour's room, by the own wallet, or by [`UNWANTED_BYTES`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use crate::budgets::{Budgets, MOST_SLOTS};
use crate::crowd::Crowd;
use crate::distances::Router;
use crate::entry::{Age, Entry, Inbound, Outbound, Reply, Slot};
use crate::lane::{Lane, Limits, Queue};
use crate::planted::Bug;
use crate::rate::{Bucket, Rate};
use crate::search::{Search, WIDEST_ROUND};
use crate::timer::{Clock, Timer};
use crate::wire::{Item, Label, Offence, Stream, encode};
use crate::{
    Answer, Ask, Asker, Costs, Digest, Host, Kind, LinkId, MOST_CREDENTIAL_BYTES, Neighbour, Renewal, Request, Ticket,
    Tier,
};

/// About what an entry takes in memory besides its ask and its answer, and what a budget takes.
const ENTRY_BYTES: usize = 1 << 10;
const BUDGET_BYTES: usize = 160;
/// The most that is kept of asks that nobody wants, and of answers.
const UNWANTED_BYTES: usize = 1 << 20;
const ANSWER_BYTES: usize = 4 << 20;
/// The signature checks that a link's messages may fail. An honest neighbour's can, if it knows less of closed keys.
const FAILED_CHECKS: Rate = Rate::new(32, 1_000);
/// The renewals that a link may bring.
const RENEWALS: Rate = Rate::new(16, 3_000);
const REMEMBERED_RENEWALS: usize = 32;
/// About the size of a widening, with its frame.
const WIDEN_BYTES: usize = 64;

/// What the table needs of the rest of the device during a call.
pub(crate) struct Context<'a> {
    pub clock: &'a mut Clock,
    pub router: &'a mut Router,
    pub host: &'a mut dyn Host,
    pub costs: &'a mut Costs,
}

/// News of the own wallet's asks.
pub(crate) enum Event {
    Answer(Kind, Arc<Answer>),
    /// The ask has left the table, so no more answers will come.
    Ended(Kind),
    Renewal(Renewal),
}

#[derive(Default)]
pub(crate) struct Table {
    entries: BTreeMap<Slot, Entry>,
    links: BTreeMap<LinkId, Link>,
    /// The entries whose links may be due something new.
    changed: BTreeSet<Slot>,
    lost_chains: BTreeSet<Slot>,
    budgets: Budgets,
    serves: Option<Tier>,
    ask_bytes: usize,
    unwanted_bytes: usize,
    answer_bytes: usize,
    renewals: VecDeque<Digest>,
    swept_at: Duration,
    pub crowd: Crowd,
    pub events: Vec<Event>,
    pub requests: Vec<Request>,
}

struct Link {
    neighbour: Neighbour,
    lanes: [Lane; 3],
    inbound: BTreeMap<Label, Slot>,
    outbound: BTreeMap<Label, Slot>,
    next_label: Label,
    failed_checks: Bucket,
    renewals: Bucket,
}

impl Link {
    fn lane(&mut self, slot: Slot) -> &mut Lane {
        &mut self.lanes[slot.kind.stream() as usize]
    }

    /// Has the host check a signature, unless too many of this link's have failed lately.
    fn check(&mut self, now: Duration, count: &mut u64, is_good: impl FnOnce() -> bool) -> bool {
        if !self.failed_checks.is_ready(FAILED_CHECKS, now) {
            return false;
        }
        *count += 1;
        let is_good = is_good();
        if !is_good {
            self.failed_checks.spend(FAILED_CHECKS, now, 1);
        }
        is_good
    }
}

/// Links, the role, and what is held.
impl Table {
    pub fn link_up(&mut self, id: LinkId, neighbour: Neighbour) {
        let (inbound, outbound, failed_checks, renewals) = Default::default();
        let lanes = Stream::ALL.map(Lane::new);
        self.links.insert(id, Link { neighbour, lanes, inbound, outbound, next_label: 0, failed_checks, renewals });
        self.review_all();
    }

    pub fn link_down(&mut self, now: Duration, id: LinkId) {
        if self.links.remove(&id).is_none() {
            return;
        }
        for slot in self.slots_where(|_| true) {
            self.drop_outbound(slot, id);
            self.entries.entry(slot).and_modify(|entry| _ = entry.outbound.remove(&id));
            self.drop_inbound(now, slot, id);
            if self.links.is_empty() || !self.entries.get(&slot).is_some_and(Entry::outlives_its_path) {
                self.lose_source(now, slot, Some(id));
            }
        }
    }

    pub fn set_serves(&mut self, now: Duration, serves: Option<Tier>) {
        self.serves = serves;
        let is_over = |entry: &Entry| Some(entry.ask.question.needs) > serves && !entry.outlives_its_path();
        for slot in self.slots_where(|entry| entry.is_served && is_over(entry)) {
            self.end_service(slot);
            self.lose_source(now, slot, None);
        }
        self.review_all();
    }

    /// The ways have changed, so any ask that still looks for a node may have a new next hop.
    pub fn review_all(&mut self) {
        let searching = self.slots_where(Entry::is_searching);
        self.changed.extend(searching);
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn bytes(&self) -> usize {
        self.ask_bytes + self.answer_bytes + self.budgets.len() * BUDGET_BYTES
    }

    /// The limit of [`Self::bytes`] with so many links. The own wallet counts as one more.
    pub fn most_bytes(links: usize) -> usize {
        let limits = Stream::ALL.map(Limits::of);
        let each: usize = limits.iter().map(|limits| limits.most_bytes() + limits.most_asks() * ENTRY_BYTES).sum();
        (links + 1) * each + UNWANTED_BYTES + ANSWER_BYTES + MOST_SLOTS * BUDGET_BYTES
    }

    pub fn lost_chains(&self) -> Vec<(LinkId, Arc<Ask>)> {
        let entries = self.lost_chains.iter().map(|slot| &self.entries[slot]).filter(|entry| !entry.is_own);
        entries.flat_map(|entry| entry.inbound.keys().map(|id| (*id, entry.ask.clone()))).collect()
    }

    pub fn holds(&self, asker: Asker, kind: Kind) -> bool {
        [Age::Fresh, Age::Stale].iter().any(|age| self.entries.contains_key(&Slot { asker, kind, age: *age }))
    }

    fn slots_where(&self, is_wanted: impl Fn(&Entry) -> bool) -> Vec<Slot> {
        self.entries.iter().filter(|(_, entry)| is_wanted(entry)).map(|(slot, _)| *slot).collect()
    }
}

/// For the device's own wallet and server.
impl Table {
    pub fn open_own(&mut self, now: Duration, slot: Slot, ask: Ask, search: Search) {
        self.close_own(slot);
        let subject = ask.subject();
        self.insert(slot, Entry { search, renewed_at: now, ..Entry::new(now, ask, subject, 0, None) });
    }

    pub fn widen_own(&mut self, now: Duration, slot: Slot, search: Search) {
        if let Some(entry) = self.entries.get_mut(&slot) {
            (entry.search, entry.renewed_at) = (search, now);
            self.changed.insert(slot);
        }
    }

    pub fn close_own(&mut self, slot: Slot) {
        if let Some(entry) = self.entries.get_mut(&slot).filter(|entry| entry.is_own) {
            entry.is_own = false;
            self.remove(slot);
        }
    }

    pub fn answer(&mut self, now: Duration, ticket: Ticket, answer: Answer) {
        let Some(entry) = self.entries.get(&ticket.slot) else { return };
        if entry.subject == ticket.subject && entry.is_served && entry.is_news(None, &answer) {
            self.accept(now, ticket.slot, None, answer, false);
        }
    }

    pub fn pass_on(&mut self, ticket: Ticket) {
        if let Some(entry) = self.entries.get_mut(&ticket.slot).filter(|entry| entry.subject == ticket.subject) {
            (entry.is_served, entry.is_passed_on, entry.towards) = (false, true, Tier::Ledger);
            self.changed.insert(ticket.slot);
        }
    }

    /// The server will say no more under this ticket.
    pub fn close(&mut self, now: Duration, ticket: Ticket) {
        if self.entries.get(&ticket.slot).is_some_and(|entry| entry.subject == ticket.subject && entry.is_served) {
            self.end_service(ticket.slot);
            self.lose_source(now, ticket.slot, None);
            self.changed.insert(ticket.slot);
        }
    }

    /// Passes a renewal on along the watches that its signer has answered by the same way.
    pub fn spread_renewal(&mut self, source: Option<LinkId>, renewal: Renewal) {
        let signer = *blake3::hash(&renewal.signer).as_bytes();
        let (mut links, mut is_for_wallet) = (BTreeSet::<LinkId>::new(), false);
        for (slot, entry) in &self.entries {
            let is_listed = entry.reply.as_ref().is_some_and(|reply| reply.from == source && reply.signer == signer);
            if slot.kind == Kind::Watch && is_listed {
                links.extend(entry.inbound.keys());
                is_for_wallet |= entry.is_own;
            }
        }
        for (_, link) in self.links.iter_mut().filter(|(id, _)| links.contains(id)) {
            link.lanes[Kind::Watch.stream() as usize].push_renewal(Item::Renewal(renewal.clone()));
        }
        if is_for_wallet {
            self.events.push(Event::Renewal(renewal));
        }
    }
}

/// What neighbours say.
impl Table {
    pub fn hear(&mut self, cx: &mut Context, id: LinkId, stream: Stream, item: Item) -> Result<(), Offence> {
        let (now, Some(link)) = (cx.clock.now, self.links.get_mut(&id)) else { return Ok(()) };
        match item {
            Item::Ask { label, links, idle_seconds, ask, search } => {
                if ask.question.kind.stream() != stream || link.inbound.contains_key(&label) {
                    return Err(Offence::Malformed);
                }
                if !ask.fits() {
                    return Err(Offence::TooLarge);
                }
                link.lanes[stream as usize].check_received(ask.bytes())?;
                let Some(slot) = self.admit(cx, id, links, ask) else {
                    self.links.entry(id).and_modify(|link| link.lanes[stream as usize].close(label));
                    return Ok(());
                };
                self.add_inbound(slot, id, label)?;
                self.widen(now, slot, id, search, Some(now.saturating_sub(Duration::from_secs(idle_seconds.into()))));
            }
            Item::Widen(label, search) => {
                if let Some(slot) = link.inbound.get(&label).copied() {
                    self.widen(now, slot, id, Some(search), None);
                }
            }
            Item::Answer { label, is_last, is_held, follows, signer, body } => {
                if signer.as_ref().is_some_and(|signer| signer.len() > MOST_CREDENTIAL_BYTES) {
                    return Err(Offence::TooLarge);
                }
                let heard = &mut link.lanes[stream as usize].signer_heard;
                let answer = Answer { is_held, follows, signer: signer.unwrap_or_else(|| heard.clone()), body };
                heard.clone_from(&answer.signer);
                if let Some(slot) = link.outbound.get(&label).copied() {
                    self.hear_answer(cx, slot, id, answer, is_last)?;
                }
            }
            Item::Renewal(renewal) => self.hear_renewal(cx, id, renewal)?,
            Item::Cancel(label) => {
                if let Some(slot) = link.inbound.get(&label).copied() {
                    self.drop_inbound(now, slot, id);
                }
            }
            Item::Closed(label) => {
                if let Some(slot) = link.outbound.get(&label).copied() {
                    self.drop_outbound(slot, id);
                    self.lose_source(now, slot, Some(id));
                }
            }
        }
        Ok(())
    }

    /// The slot that has this ask now, unless the ask is refused. An ask that is here already needs no signature check.
    fn admit(&mut self, cx: &mut Context, id: LinkId, links: u8, ask: Ask) -> Option<Slot> {
        let (now, subject) = (cx.clock.now, ask.subject());
        let [fresh, stale] =
            [Age::Fresh, Age::Stale].map(|age| Slot { asker: ask.question.asker, kind: ask.question.kind, age });
        let has_it = |slot: &Slot| self.entries.get(slot).is_some_and(|entry| entry.subject == subject);
        if let Some(slot) = [fresh, stale].into_iter().find(has_it) {
            return Some(slot);
        }
        // A second phone with the owner's key must not displace her own ask.
        let is_own = self.entries.get(&fresh).is_some_and(|entry| entry.is_own);
        let slot = if cx.clock.is_current(ask.minute()) && !is_own { fresh } else { stale };
        let is_outdated = self.entries.get(&slot).is_some_and(|held| held.is_wanted() && held.ask.serial >= ask.serial);
        if is_outdated || !self.budgets.has_room(now, slot, ask.serial) {
            return None;
        }
        if !self.links.get_mut(&id)?.check(now, &mut cx.costs.asks_checked, || cx.host.is_authentic(&ask)) {
            return None;
        }
        self.budgets.admit(now, slot, ask.serial);
        self.insert(slot, Entry::new(now, ask, subject, links.saturating_add(1), Some(id)));
        Some(slot)
    }

    fn add_inbound(&mut self, slot: Slot, id: LinkId, label: Label) -> Result<(), Offence> {
        let (Some(entry), Some(link)) = (self.entries.get_mut(&slot), self.links.get_mut(&id)) else { return Ok(()) };
        if entry.inbound.contains_key(&id) {
            return Err(Offence::Malformed);
        }
        if entry.unwanted_at.take().is_some() {
            self.unwanted_bytes -= entry.ask.bytes() + ENTRY_BYTES;
            entry.came_from = Some(id);
        }
        entry.inbound.insert(id, Inbound { label, owed: entry.reply.as_ref().map_or(0, |reply| reply.count) });
        link.inbound.insert(label, slot);
        link.lane(slot).add_received(entry.ask.bytes());
        Ok(())
    }

    /// Takes in a neighbour's word of how far an ask may spread, and of when it was renewed.
    fn widen(&mut self, now: Duration, slot: Slot, id: LinkId, theirs: Option<Search>, renewed_at: Option<Duration>) {
        let (Some(entry), Some(link)) = (self.entries.get_mut(&slot), self.links.get(&id)) else { return };
        let mut theirs = theirs.unwrap_or(Search::unwidened(&entry.ask));
        if link.neighbour == Neighbour::Closed {
            theirs.radius = 0;
        }
        let before = entry.search;
        entry.search.merge(slot.kind, theirs);
        if let Some(renewed_at) = renewed_at {
            entry.renewed_at = entry.renewed_at.max(renewed_at);
        } else if entry.search.round > before.round {
            entry.renewed_at = now;
        }
        if slot.age == Age::Fresh && slot.kind.stream() == Stream::Routine && entry.is_searching() {
            self.crowd.note_ask(now, slot.asker);
        }
        // A renewal says nothing of a crowd.
        if entry.search.round > before.round && before.round < WIDEST_ROUND && slot.age == Age::Fresh {
            self.crowd.note(now, slot.asker);
        }
        if entry.search.radius > 0 && !entry.may_spread && entry.is_searching() {
            entry.may_spread = self.budgets.spread(now, slot, entry.ask.serial);
        }
        self.changed.insert(slot);
    }

    fn hear_answer(
        &mut self,
        cx: &mut Context,
        slot: Slot,
        id: LinkId,
        answer: Answer,
        is_last: bool,
    ) -> Result<(), Offence> {
        if !answer.fits(slot.kind) {
            return Err(Offence::TooLarge);
        }
        self.leave_window(slot, id);
        if is_last {
            self.drop_outbound(slot, id);
        }
        let (Some(entry), Some(link)) = (self.entries.get(&slot), self.links.get_mut(&id)) else { return Ok(()) };
        let (now, question) = (cx.clock.now, &entry.ask.question);
        let is_good = || cx.host.is_good(question, &answer);
        if entry.is_news(Some(id), &answer)
            && link.check(now, &mut cx.costs.answers_checked, is_good)
            && let Some(answer) = cx.host.amend(id, question, answer)
        {
            if !answer.is_held && !entry.is_settled() {
                cx.router.note_answer(now, id, entry.towards, entry.came_at, entry.search.round > 0);
            }
            self.accept(now, slot, Some(id), answer, is_last);
        } else if is_last {
            self.lose_source(now, slot, Some(id));
        }
        Ok(())
    }

    fn hear_renewal(&mut self, cx: &mut Context, id: LinkId, renewal: Renewal) -> Result<(), Offence> {
        if !renewal.fits() {
            return Err(Offence::TooLarge);
        }
        // The same renewal may come by two links, each with watches of its own.
        let digest = *blake3::hash(&encode(&(id.0, &renewal))).as_bytes();
        let (now, Some(link)) = (cx.clock.now, self.links.get_mut(&id)) else { return Ok(()) };
        if self.renewals.contains(&digest) || !link.renewals.take(RENEWALS, now) {
            return Ok(());
        }
        if link.check(now, &mut cx.costs.answers_checked, || cx.host.is_good_renewal(&renewal)) {
            self.renewals.truncate(REMEMBERED_RENEWALS - 1);
            self.renewals.push_front(digest);
            self.spread_renewal(Some(id), renewal);
        }
        Ok(())
    }
}

/// Changes to an entry, each with its bookkeeping.
impl Table {
    /// An ask that replaces another keeps its places in the queues.
    fn insert(&mut self, slot: Slot, entry: Entry) {
        self.release(slot);
        self.ask_bytes += entry.ask.bytes() + ENTRY_BYTES;
        self.entries.insert(slot, entry);
        if slot.kind == Kind::LostChain {
            self.lost_chains.insert(slot);
        }
        self.changed.insert(slot);
    }

    fn remove(&mut self, slot: Slot) {
        self.release(slot);
        self.changed.remove(&slot);
        for link in self.links.values_mut() {
            link.lane(slot).forget(slot);
        }
    }

    /// Takes an entry out, and tells all who have a part in it.
    fn release(&mut self, slot: Slot) {
        self.cancel_outbound(slot, None);
        self.end_service(slot);
        self.drop_answer(slot);
        self.lost_chains.remove(&slot);
        let Some(entry) = self.entries.remove(&slot) else { return };
        for (id, inbound) in &entry.inbound {
            let Some(link) = self.links.get_mut(id) else { continue };
            link.inbound.remove(&inbound.label);
            link.lane(slot).remove_received(entry.ask.bytes());
            link.lane(slot).close(inbound.label);
        }
        self.ask_bytes -= entry.ask.bytes() + ENTRY_BYTES;
        if entry.unwanted_at.is_some() {
            self.unwanted_bytes -= entry.ask.bytes() + ENTRY_BYTES;
        }
        if entry.is_own {
            self.events.push(Event::Ended(slot.kind));
        }
    }

    fn accept(&mut self, now: Duration, slot: Slot, from: Option<LinkId>, answer: Answer, is_last: bool) {
        if answer.follows == 0 {
            self.drop_answer(slot);
        }
        let Some(entry) = self.entries.get_mut(&slot) else { return };
        let is_settled = entry.is_settled() || !answer.is_held;
        let (digest, signer) = (answer.digest(), *blake3::hash(&answer.signer).as_bytes());
        let (answer, is_last) = (Arc::new(answer), is_last || (is_settled && !slot.kind.stands()));
        self.answer_bytes += answer.body.len() + answer.signer.len();
        for (id, inbound) in &mut entry.inbound {
            let earlier = if answer.follows == 0 { 0 } else { inbound.owed };
            inbound.owed = if Some(*id) == from { 0 } else { earlier + 1 };
        }
        if entry.is_own {
            self.events.push(Event::Answer(slot.kind, answer.clone()));
        }
        let (count, mut answers) =
            (usize::from(answer.follows) + 1, entry.reply.take().map_or(Vec::new(), |it| it.answers));
        answers.push(answer);
        entry.reply = Some(Reply { from, at: now, digest, signer, count, answers, is_settled, is_last });
        self.changed.insert(slot);
        if is_settled {
            for id in self.cancel_outbound(slot, if is_last { None } else { from }) {
                self.links.entry(id).and_modify(|link| link.lane(slot).hurry());
            }
        }
        if is_settled && (is_last || from.is_some()) {
            self.end_service(slot);
        }
        if is_last {
            self.finish(now, slot);
        }
        self.shed_answers();
    }

    /// No more answers will come from this link, or for None from this device's server. If the reply came from there, those
    /// who have asked are told, and the asker signs her question again. To find it another way here could close a loop.
    fn lose_source(&mut self, now: Duration, slot: Slot, source: Option<LinkId>) {
        let Some(entry) = self.entries.get_mut(&slot) else { return };
        if !entry.is_answered_by(source) {
            return;
        }
        if entry.search.insists() && !entry.is_settled() {
            self.drop_answer(slot);
            self.entries.entry(slot).and_modify(|entry| entry.reply = None);
        } else if let Some(reply) = &mut entry.reply {
            reply.is_last = true;
            self.finish(now, slot);
        }
    }

    /// Closes the ask for all who have had its last answer.
    fn finish(&mut self, now: Duration, slot: Slot) {
        let Some(entry) = self.entries.get_mut(&slot) else { return };
        if std::mem::take(&mut entry.is_own) {
            self.events.push(Event::Ended(slot.kind));
        }
        let served =
            Vec::from_iter(entry.inbound.iter().filter(|(_, it)| it.owed == 0).map(|(id, it)| (*id, it.label)));
        for (id, label) in served {
            self.links.entry(id).and_modify(|link| link.lane(slot).close(label));
            self.drop_inbound(now, slot, id);
        }
        self.linger_if_unwanted(now, slot);
    }

    fn drop_inbound(&mut self, now: Duration, slot: Slot, id: LinkId) {
        let Some(entry) = self.entries.get_mut(&slot) else { return };
        let Some(inbound) = entry.inbound.remove(&id) else { return };
        if let Some(link) = self.links.get_mut(&id) {
            link.inbound.remove(&inbound.label);
            link.lane(slot).remove_received(entry.ask.bytes());
        }
        if entry.came_from == Some(id) {
            entry.came_from = entry.inbound.keys().next().copied();
        }
        self.linger_if_unwanted(now, slot);
    }

    /// An ask that nobody wants goes no further. It stays for a while, since a late copy would otherwise spread again.
    fn linger_if_unwanted(&mut self, now: Duration, slot: Slot) {
        let Some(entry) = self.entries.get_mut(&slot) else { return };
        if entry.is_wanted() || entry.unwanted_at.is_some() {
            return;
        }
        entry.unwanted_at = Some(now);
        self.unwanted_bytes += entry.ask.bytes() + ENTRY_BYTES;
        let has_failed =
            entry.reply.as_ref().is_some_and(|reply| reply.is_last && (slot.kind.stands() || !reply.is_settled));
        if has_failed || self.unwanted_bytes > UNWANTED_BYTES {
            self.remove(slot);
        } else if let Some(reply) = entry.reply.as_mut().filter(|reply| reply.is_settled) {
            reply.is_last = true;
            self.cancel_outbound(slot, None);
            self.end_service(slot);
        }
    }

    fn leave_window(&mut self, slot: Slot, id: LinkId) {
        let Some(sent) = self.entries.get_mut(&slot).and_then(|entry| entry.outbound.get_mut(&id)) else { return };
        if std::mem::take(&mut sent.is_in_window) {
            self.links.entry(id).and_modify(|link| link.lane(slot).leave_window(slot.age));
        }
    }

    /// Frees the label that an ask has on a link, and returns it.
    fn drop_outbound(&mut self, slot: Slot, id: LinkId) -> Option<Label> {
        self.leave_window(slot, id);
        let entry = self.entries.get_mut(&slot)?;
        let label = entry.outbound.get_mut(&id)?.label.take()?;
        let link = self.links.get_mut(&id)?;
        link.outbound.remove(&label);
        link.lane(slot).remove_sent(slot.age, entry.ask.bytes());
        Some(label)
    }

    /// Withdraws an ask from all links but one, and returns those.
    fn cancel_outbound(&mut self, slot: Slot, except: Option<LinkId>) -> Vec<LinkId> {
        let Some(entry) = self.entries.get(&slot) else { return Vec::new() };
        let ids = Vec::from_iter(entry.outbound.keys().copied().filter(|id| Some(*id) != except));
        for id in &ids {
            if let Some(label) = self.drop_outbound(slot, *id) {
                self.links.entry(*id).and_modify(|link| link.lane(slot).cancel(label));
            }
            self.entries.entry(slot).and_modify(|entry| _ = entry.outbound.remove(id));
        }
        ids
    }

    fn end_service(&mut self, slot: Slot) {
        let Some(entry) = self.entries.get_mut(&slot) else { return };
        if std::mem::take(&mut entry.is_served) {
            self.requests.push(Request::Ended(Ticket { slot, subject: entry.subject }));
        }
    }

    fn drop_answer(&mut self, slot: Slot) {
        let reply = self.entries.get_mut(&slot).and_then(|entry| entry.reply.as_mut());
        for answer in reply.map_or(Vec::new(), |reply| std::mem::take(&mut reply.answers)) {
            self.answer_bytes -= answer.body.len() + answer.signer.len();
        }
    }

    /// Drops the answers that all have had, and then those that have waited longest, as a stalled neighbour's have.
    fn shed_answers(&mut self) {
        if self.answer_bytes <= ANSWER_BYTES {
            return;
        }
        let rank = |(slot, entry): (&Slot, &Entry)| Some((!entry.is_delivered(), entry.reply.as_ref()?.at, *slot));
        for (_, _, slot) in BTreeSet::from_iter(self.entries.iter().filter_map(rank)) {
            if self.answer_bytes <= ANSWER_BYTES * 3 / 4 {
                break;
            }
            self.drop_answer(slot);
        }
    }
}

/// What is sent.
impl Table {
    /// Forgets what is old. It wakes the device only if nothing else has for a while.
    pub fn sweep(&mut self, clock: &mut Clock) {
        if clock.is_older(Timer::Linger, self.swept_at) {
            self.swept_at = clock.now;
            self.budgets.sweep(clock.now);
            self.crowd.sweep(clock);
            self.links.values_mut().flat_map(|link| &mut link.lanes).for_each(Lane::hurry);
            for slot in self.slots_where(|entry| has_expired(clock, entry)) {
                self.remove(slot);
            }
        }
        if !self.entries.is_empty() || self.links.values().flat_map(|link| &link.lanes).any(Lane::has_cancels) {
            clock.expired(Timer::Sweep, self.swept_at);
        }
    }

    /// Gives each changed entry to the server, or a place in the queues of the links that are due something of it.
    pub fn schedule(&mut self, clock: &mut Clock, router: &Router) {
        if Bug::Hedges.is_planted() {
            self.review_all();
        }
        for slot in std::mem::take(&mut self.changed) {
            let Some(entry) = self.entries.get_mut(&slot) else { continue };
            let needs = entry.ask.question.needs;
            if entry.is_passed_on && router.ways(Tier::Ledger).claiming.is_empty() {
                (entry.is_passed_on, entry.towards) = (false, needs);
            }
            let is_for_server = !entry.is_own && !entry.is_passed_on && self.serves >= Some(needs);
            if entry.is_searching() && !entry.is_served && is_for_server {
                entry.is_served = true;
                let (ticket, ask) = (Ticket { slot, subject: entry.subject }, entry.ask.clone());
                self.requests.push(Request::Asked { ticket, ask, link: entry.came_from, links: entry.links });
            }
            let ways = router.ways(entry.towards);
            entry.next_hops = ways.next_hops(entry.came_from);
            if Bug::Hedges.is_planted() && !entry.is_own && clock.expired(Timer::Retry, entry.came_at) {
                entry.next_hops[0] = ways.claiming.iter().copied().find(|id| !entry.outbound.contains_key(id));
            }
            for (id, link) in &mut self.links {
                if entry.reply.is_some() && entry.inbound.get(id).is_some_and(|inbound| inbound.owed > 0) {
                    link.lane(slot).enqueue(Queue::Answers, slot);
                }
                if entry.is_due_directly(*id) {
                    link.lane(slot).enqueue(Queue::Asks(slot.age), slot);
                }
                if entry.is_due_a_copy(*id) && (slot.kind == Kind::LostChain || ways.claiming.contains(id)) {
                    link.lane(slot).enqueue(Queue::Copies(slot.age), slot);
                }
            }
        }
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty() || !self.events.is_empty()
    }

    /// The next item for a stream that has credit. `is_leaving` says that the neighbour is being woken in any case.
    pub fn next_item(&mut self, clock: &mut Clock, id: LinkId, stream: Stream, is_leaving: bool) -> Option<Item> {
        let lane = &mut self.links.get_mut(&id)?.lanes[stream as usize];
        let has_queue = lane.has_queue();
        if let Some(item) = lane.take_notice(is_leaving || has_queue).or_else(|| lane.take_renewal()) {
            return Some(item);
        }
        if !has_queue {
            return None;
        }
        let item = lane.offers().find_map(|queue| self.next_of(clock, id, stream, queue))?;
        self.links.get_mut(&id)?.lanes[stream as usize].end_turn();
        Some(item)
    }

    fn next_of(&mut self, clock: &mut Clock, id: LinkId, stream: Stream, queue: Queue) -> Option<Item> {
        loop {
            let lane = &mut self.links.get_mut(&id)?.lanes[stream as usize];
            let slot = lane.first(queue)?;
            let entry = self.entries.get(&slot)?;
            let is_due = match queue {
                Queue::Answers => entry.reply.is_some() && entry.inbound.get(&id).is_some_and(|it| it.owed > 0),
                Queue::Asks(_) => entry.is_due_directly(id),
                Queue::Copies(_) => entry.is_due_a_copy(id),
            };
            if is_due && queue != Queue::Answers {
                return self.send_ask(clock, slot, id, queue);
            }
            lane.dequeue(queue, slot);
            if is_due && let Some(item) = self.send_answer(clock.now, slot, id) {
                return Some(item);
            }
        }
    }

    /// The ask, or only its new round if the neighbour has it. It keeps its turn while it lacks room or ration.
    fn send_ask(&mut self, clock: &mut Clock, slot: Slot, id: LinkId, queue: Queue) -> Option<Item> {
        let (entry, link) = (self.entries.get_mut(&slot)?, self.links.get_mut(&id)?);
        let (is_copy, bytes, told) = (matches!(queue, Queue::Copies(_)), entry.ask.bytes(), entry.onward());
        let open_label = entry.outbound.get(&id).and_then(|sent| sent.label);
        let lane = link.lane(slot);
        // A cancel of this very ask may have been queued since the notices were looked at.
        if lane.has_cancels() {
            return lane.take_notice(true);
        }
        if (open_label.is_none() && !lane.has_room(slot.age, bytes, !is_copy))
            || (is_copy && !lane.may_copy(clock, slot.age))
            || (is_copy && slot.kind.stream() == Stream::Routine && !clock.reached(self.crowd.calm_at()))
        {
            return None;
        }
        lane.dequeue(queue, slot);
        if is_copy {
            lane.note_copy(clock, slot.age, if open_label.is_some() { WIDEN_BYTES } else { bytes });
        }
        if let Some(label) = open_label
            && !Bug::ResendsAsk.is_planted()
        {
            entry.outbound.get_mut(&id)?.told = told;
            return Some(Item::Widen(label, told));
        }
        lane.add_sent(slot.age, bytes, !is_copy);
        let label = link.next_label;
        link.next_label += 1;
        link.outbound.insert(label, slot);
        entry.outbound.insert(id, Outbound { label: Some(label), told, is_in_window: !is_copy });
        let search = if told == Search::unwidened(&entry.ask) { None } else { Some(told) };
        let idle_seconds = u16::try_from((clock.now - entry.renewed_at).as_secs()).unwrap_or(u16::MAX);
        Some(Item::Ask { label, links: entry.links, idle_seconds, ask: Ask::clone(&entry.ask), search })
    }

    fn send_answer(&mut self, now: Duration, slot: Slot, id: LinkId) -> Option<Item> {
        let (entry, lane) = (self.entries.get_mut(&slot)?, self.links.get_mut(&id)?.lane(slot));
        let (reply, inbound) = (entry.reply.as_ref()?, entry.inbound.get_mut(&id)?);
        // To ask for a dropped answer again could close a loop, so all who have asked must start afresh.
        let Some(answer) = reply.answers.len().checked_sub(inbound.owed).map(|index| &reply.answers[index]) else {
            self.remove(slot);
            return None;
        };
        inbound.owed -= 1;
        if inbound.owed > 0 {
            lane.enqueue(Queue::Answers, slot);
        }
        let signer = if lane.signer_sent == answer.signer { None } else { Some(answer.signer.clone()) };
        lane.signer_sent.clone_from(&answer.signer);
        let (label, is_last) = (inbound.label, reply.is_last && inbound.owed == 0);
        let Answer { is_held, follows, .. } = **answer;
        let item = Item::Answer { label, is_last, is_held, follows, signer, body: answer.body.clone() };
        if is_last {
            self.drop_inbound(now, slot, id);
        }
        Some(item)
    }
}

/// Neighbours in a loop keep each other's asks wanted, so only the asker's rounds keep an ask alive.
fn has_expired(clock: &Clock, entry: &Entry) -> bool {
    if let Some(since) = entry.unwanted_at {
        return clock.is_older(Timer::Linger, since);
    }
    let lifetime = if entry.is_searching() { Timer::Unanswered } else { Timer::Answered };
    !entry.is_own && clock.is_older(lifetime, entry.renewed_at)
}
