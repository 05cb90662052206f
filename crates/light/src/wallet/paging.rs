//! How a payee fetches a proof of funds that is too large for one message.
//!
//! She then gets only the payer's chain, and the payment is `waiting`. A payer in range supplies the rest, less what the payee
//! holds. Failing that, the chain's receives name the sends that she lacks.
//! She asks her neighbours for the chains of those, then for the sends that these name, and so on until the payment is
//! decided. So each page proves itself, and she fetches nothing that she holds.
//!
//! A neighbour may have dropped a chain that it only carried. It then asks its own neighbours, and the chain spreads back
//! by offers, as a new block would. Each such request is charged to an account that has claimed the send, so a key that floods
//! requests uses up only its own budget, however many wallets have passed them on.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Body, Keyring};
use kestrel_proof::{BLOCK_BYTES, BLOCK_HEAP, Judgement, PartialLattice, Prover, Verified};
use kestrel_sync::{Clock, Meter, Peer, Timer};

use super::LightWallet;
use crate::relay::kilobytes;
use crate::{Exchange, Item};

/// So many pages are asked for at a time.
const PAGES_A_ROUND: usize = 8;
/// So many requests are passed on at once, and then one in each [`Timer::LongestSourceSearch`]: for the sends that one account
/// has claimed, and for one neighbour if no held receive names the block.
const PASSED_ON: u32 = 256;
/// So many payers' sends are searched for while nothing roots them, and each so many times.
const MOST_UNROOTED: usize = 64;
const UNROOTED_SEARCHES: u32 = 4;
/// The kilobytes of pages that one neighbour is asked for, for one payer's payments: at once, and then in a day.
const FETCHED_KB: (u32, u32) = (1 << 10, 1 << 10);

pub(super) struct Paging {
    /// The payments that may be waiting for sources: when each is next searched for, and how often it has been.
    waiting: BTreeMap<BlockId, (Duration, u32)>,
    /// Of each payer, the latest of those that has been shown without its chain, and so has no entry.
    unrooted: BTreeMap<Address, BlockId>,
    search: Option<Search>,
    /// The heap of the pages that have come for a proof that is not whole yet. Compaction must not drop those.
    arriving_heap: usize,
    /// By payer and neighbour, so that those who lack the pages cannot use up the budget of one who has them.
    fetched: Meter<(Address, Address)>,
    /// The items that have lately been asked for or answered: for whose payment, and when. A long chain has many pages.
    requested: BTreeMap<Item, (Address, Duration)>,
    /// The blocks that it has lately asked for on others' behalf, and when. Any may be made up, so none stands for another.
    passed_on: BTreeMap<BlockId, Duration>,
    passed_on_for: Meter,
    /// The same for the blocks that a held receive names, and by the account that has signed that.
    claimed_passed_on: BTreeMap<BlockId, Duration>,
    passed_on_for_claimant: Meter,
}

/// The fetching of one payment's sources.
struct Search {
    send: BlockId,
    /// How many searches there have been for it before.
    number: u32,
    since: Duration,
    tried: BTreeSet<(Peer, Item)>,
    /// The requests of the last round that have not been answered, and when that began.
    unanswered: BTreeSet<Item>,
    round_at: Duration,
    /// When a page last came.
    page_at: Option<Duration>,
}

impl Paging {
    pub fn new() -> Self {
        Self {
            waiting: BTreeMap::new(),
            unrooted: BTreeMap::new(),
            search: None,
            arriving_heap: 0,
            fetched: Meter::new(FETCHED_KB.0, Duration::from_hours(24) / FETCHED_KB.1),
            requested: BTreeMap::new(),
            passed_on: BTreeMap::new(),
            passed_on_for: Meter::new(PASSED_ON, Timer::LongestSourceSearch.period()),
            claimed_passed_on: BTreeMap::new(),
            passed_on_for_claimant: Meter::new(PASSED_ON, Timer::LongestSourceSearch.period()),
        }
    }

    pub fn arriving_heap(&self) -> usize {
        self.arriving_heap
    }

    /// Says whether a request for a block may be passed on, and charges for it.
    fn may_pass_on(
        &mut self,
        now: Duration,
        from: Address,
        id: BlockId,
        mut claimants: impl Iterator<Item = Address>,
    ) -> bool {
        for passed_on in [&mut self.passed_on, &mut self.claimed_passed_on] {
            passed_on.retain(|_, at| now < *at + Timer::LongestSourceSearch.period());
            if passed_on.contains_key(&id) {
                return false;
            }
        }
        if claimants.any(|claimant| self.passed_on_for_claimant.take(now, claimant)) {
            self.claimed_passed_on.insert(id, now);
            return true;
        }
        let has_budget = self.passed_on.len() < PASSED_ON as usize && self.passed_on_for.take(now, from);
        if has_budget {
            self.passed_on.insert(id, now);
        }
        has_budget
    }

    /// A payment to the owner is waiting. A report, or the neighbours' offers, get a moment to bring its sources.
    pub fn add(&mut self, clock: &Clock, send: BlockId) {
        self.waiting.entry(send).or_insert((clock.now() + Timer::SourceSearch.period(), 0));
    }

    /// Whether a payment's proof will be searched for.
    pub fn has(&self, send: &BlockId) -> bool {
        self.waiting.contains_key(send)
    }

    /// Its payer has offered that proof.
    pub fn note_offer(&mut self, clock: &Clock, send: &BlockId) {
        if let Some((due_at, 0)) = self.waiting.get_mut(send) {
            *due_at = clock.now();
        }
    }

    /// A certified node has confirmed a payment, so nobody is waiting for its proof.
    pub fn remove(&mut self, send: &BlockId) {
        self.waiting.remove(send);
        self.unrooted.retain(|_, unrooted| unrooted != send);
    }

    /// A new neighbour may have what the others lack.
    pub fn hasten(&mut self, clock: &Clock) {
        for (due_at, _) in self.waiting.values_mut() {
            *due_at = (*due_at).min(clock.now() + Timer::SourceSearch.period());
        }
    }
}

impl LightWallet {
    /// Asks for the next pages, if that is due. Where the ledger is in reach, finality will soon do as well.
    pub(super) fn fetch_sources(&mut self, clock: &Clock, exchange: &mut Exchange) {
        // A certified node will say how the old claims of a restored wallet stand.
        if self.reach.has_route_to_try && (!self.is_restored || self.claims_want().is_some()) {
            return;
        }
        let Some(mut search) = self.paging.search.take().or_else(|| self.begin_search(clock)) else { return };
        let round = if search.unanswered.is_empty() { Timer::Offer } else { Timer::ItemRequest };
        // Pages would fill the link on which a certified node's confirmation is about to come.
        let is_unreported = self.watches.get(&search.send).is_some_and(|watch| watch.standing.is_none());
        if !clock.expired(round, search.round_at) || self.reach.has_route_to_try && is_unreported {
            self.paging.search = Some(search);
            return;
        }
        let has_budget = |neighbour| self.paging.fetched.left(clock.now(), &(search.send.account, neighbour)) > 0;
        let links = Vec::from_iter(exchange.links().filter(|(_, neighbour)| has_budget(*neighbour)));
        let has_time = !clock.expired(Timer::LongestSourceSearch, search.since);
        let is_of_use = !links.is_empty() && has_time && !self.reaches_ledger() && self.lacks_sources(&search.send);
        let pages = if is_of_use { search.next_pages(self.held(), links) } else { Vec::new() };
        if pages.is_empty() && is_of_use && search.awaits_next_page(clock, exchange) {
            self.paging.search = Some(search);
            return;
        }
        if pages.is_empty() {
            // On a slow link, the next search goes on from the pages that have come.
            if has_time || !self.is_waiting(&search.send) {
                self.paging.arriving_heap = 0;
            }
            return self.end_search(clock, search.send);
        }
        (search.unanswered, search.round_at) = (pages.iter().map(|(_, item)| *item).collect(), clock.now());
        self.paging.requested.retain(|_, (_, at)| clock.now() < *at + Timer::LongestSourceSearch.period());
        for (peer, item) in pages {
            self.paging.requested.insert(item, (search.send.account, clock.now()));
            exchange.fetch(peer, item);
            search.tried.insert((peer, item));
        }
        clock.wake_after(Timer::ItemRequest);
        self.paging.search = Some(search);
    }

    /// Passes on a neighbour's request for a chain that is not held. Whatever that brings is only carried.
    pub fn hear_want(&mut self, clock: &Clock, exchange: &mut Exchange, (peer, from): (Peer, Address), item: Item) {
        let Item::Chain(id) = item else { return };
        if id.account == self.me {
            exchange.note_own_chain_wanted(peer, &id);
        }
        if self.held().holds(&id)
            || self.held().covered_since(&id).is_some()
            || self.reaches_ledger()
            || self.expects_answers
        {
            return;
        }
        if !self.paging.may_pass_on(clock.now(), from, id, self.holdings.held.claimants(id)) {
            return;
        }
        for (other, _) in Vec::from_iter(exchange.links().filter(|(other, _)| *other != peer)) {
            exchange.hear_offer(other, &[item]);
        }
    }

    /// Takes note of a neighbour's answer of so many bytes, if it is a page.
    pub(super) fn hear_page(&mut self, clock: &Clock, from: Address, item: &Item, bytes: usize) {
        let Some((payer, heard_at)) = self.paging.requested.get_mut(item) else { return };
        *heard_at = clock.now();
        self.paging.fetched.spend(clock.now(), (*payer, from), kilobytes(bytes));
        if let Some(search) = &mut self.paging.search {
            search.unanswered.remove(item);
            search.page_at = Some(clock.now());
        }
    }

    /// A neighbour's answer has taken so much heap. If it is a page, it may stay, up to the room that its payer has.
    pub(super) fn note_arriving(&mut self, item: &Item, heap: usize) {
        let Some(search) = &mut self.paging.search else { return };
        if matches!(item, Item::ProofPage(_)) && heap > 0 {
            search.tried.retain(|(_, tried)| tried != item);
        }
        if self.paging.requested.contains_key(item) {
            let most = self.holdings.most_for_payer(&search.send.account, &self.config) / BLOCK_BYTES * BLOCK_HEAP;
            self.paging.arriving_heap = most.min(self.paging.arriving_heap + heap);
        }
    }

    /// Searches for the chain of any send to the owner that has come without it.
    pub(super) fn note_unrooted_payments(&mut self, clock: &Clock, verified: &Verified) {
        let me = self.me;
        for run in verified.runs().iter().filter(|run| run.last().account != me) {
            let is_to_owner = |body: &Body| matches!(body, Body::Send { to, .. } if *to == me);
            if self.held().holds(&run.last()) || !run.run().bodies.iter().any(is_to_owner) {
                continue;
            }
            let sends = run.run().blocks(self.held().network()).filter(|(_, block)| is_to_owner(&block.body));
            let Some((send, _)) = sends.last().filter(|(send, _)| self.is_unheard_of(send)) else { continue };
            if send.account == self.held().network().agency().address() {
                self.confirm_grant(clock, verified, send);
            }
            let paging = &mut self.paging;
            if paging.unrooted.len() == MOST_UNROOTED && !paging.unrooted.contains_key(&send.account) {
                continue;
            }
            if let Some(earlier) = paging.unrooted.insert(send.account, send).filter(|earlier| *earlier != send)
                && self.payments.get(&earlier).is_none()
            {
                paging.waiting.remove(&earlier);
            }
            paging.waiting.entry(send).or_insert((clock.now(), 0));
        }
    }

    pub(super) fn is_unheard_of(&self, send: &BlockId) -> bool {
        self.payments.get(send).is_none() && !self.held().holds(send) && self.held().covered_since(send).is_none()
    }

    /// Of the payments that are due, the one that has been searched for least goes first.
    fn begin_search(&self, clock: &Clock) -> Option<Search> {
        let due = self.paging.waiting.iter().filter(|(_, (due_at, _))| clock.reached(*due_at));
        let (&send, &(_, number)) = due.min_by_key(|(_, (due_at, searches))| (*searches, *due_at))?;
        let (tried, unanswered) = Default::default();
        Some(Search { send, number, since: clock.now(), tried, unanswered, round_at: Duration::ZERO, page_at: None })
    }

    fn end_search(&mut self, clock: &Clock, send: BlockId) {
        let searches = self.paging.waiting.remove(&send).map_or(0, |(_, searches)| searches) + 1;
        let is_unrooted = self.paging.unrooted.get(&send.account) == Some(&send);
        if is_unrooted && (searches >= UNROOTED_SEARCHES || !self.is_unheard_of(&send)) {
            self.paging.unrooted.remove(&send.account);
        }
        if self.is_waiting(&send) {
            let pause = Timer::Unconfirmed.backoff(Timer::LongestUnconfirmed, searches);
            self.paging.waiting.insert(send, (clock.now() + pause, searches));
        }
        // Another payment may be due.
        clock.wake_after(Timer::Offer);
    }

    fn is_waiting(&self, send: &BlockId) -> bool {
        match self.payments.get(send) {
            Some(_) if self.is_unchecked_grant(send) => true,
            Some(entry) => entry.closed_at.is_none() && self.shown_verdict(send, entry) == Judgement::WAITING,
            None => self.paging.unrooted.get(&send.account) == Some(send) && self.is_unheard_of(send),
        }
    }

    /// A payment may also be waiting for want of room, which no page would cure.
    fn lacks_sources(&self, send: &BlockId) -> bool {
        self.is_waiting(send) && self.held().judge_payment(&self.me, send) == Judgement::WAITING
    }
}

impl Search {
    /// Whether a long chain is still coming.
    fn awaits_next_page(&self, clock: &Clock, exchange: &Exchange) -> bool {
        self.tried.iter().any(|(peer, item)| exchange.is_fetching(*peer, item))
            && self.page_at.is_some_and(|at| !clock.expired(Timer::ItemRequest, at))
    }

    /// The payer knows which sources will do, so she is asked for pages of her proof while those bring anything. After that there
    /// is one request for each of a few accounts. An account's latest send goes first, since its chain has the earlier ones.
    fn next_pages(&self, held: &PartialLattice, mut links: Vec<(Peer, Address)>) -> Vec<(Peer, Item)> {
        let page = Item::ProofPage(self.send);
        if let Some((payer, _)) = links.iter().rfind(|(_, address)| *address == self.send.account)
            && !self.tried.contains(&(*payer, page))
        {
            return vec![(*payer, page)];
        }
        // The others take turns at being first, or one that is slow to answer would use up the time of every search.
        let first = self.number as usize % links.len().max(1);
        links.rotate_left(first);
        links.sort_by_key(|(_, address)| *address != self.send.account);
        let missing = missing_sources(held, self.send);
        let mut pages = BTreeMap::new();
        for (peer, _) in links {
            for source in missing.iter().rev() {
                // A send that is anchored has no chain to show, but a leaf that settles it.
                let items = [Item::Chain(*source), Item::Payment(*source)];
                if let Some(item) = items.into_iter().find(|item| !self.tried.contains(&(peer, *item)))
                    && pages.len() < PAGES_A_ROUND
                {
                    pages.entry(source.account).or_insert((peer, item));
                }
            }
        }
        pages.into_values().collect()
    }
}

/// This send if it is not held, or else those that are not held and for which receives in its past are waiting.
fn missing_sources(held: &PartialLattice, send: BlockId) -> BTreeSet<BlockId> {
    let (mut missing, mut seen, mut to_read) = (BTreeSet::new(), BTreeSet::new(), vec![send]);
    while let Some(last) = to_read.pop() {
        if !held.holds(&last) {
            missing.insert(last);
            continue;
        }
        for id in held.lineage(last).take_while(|id| !held.is_anchored(id)) {
            if !seen.insert(id) {
                break;
            }
            let Some(source) = held.block(&id).and_then(|block| block.source_id()) else { continue };
            if held.judge_payment(&last.account, &source) == Judgement::WAITING {
                to_read.push(source);
            }
        }
    }
    missing
}
