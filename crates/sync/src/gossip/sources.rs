//! Fetching the sends that waiting receives name.
//!
//! A cheat can invent any number of them. So each peer is asked for each one once, the claimants' accounts take turns,
//! and requests that find nothing are rate limited. Those that find something are free. A peer that gets the send
//! later will announce it.
//!
//! A peer on the way to the ledger is asked for few. The feed brings what that holds at a few bytes a block, while a block that
//! has come in a bundle takes 8 KB by itself, with its aggregate proof. See `journal/catching-up-by-gossip.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::time::Duration;

use kestrel_lattice::{Acct, BlockId, BlockStore, Lattice, LocalBody, Ref, Verdict};

use super::fetch::Fetcher;
use crate::{Clock, Meter, Peer, Timer};

/// So many requests to one key may find nothing at once, and then one in each [`Timer::SourceMiss`].
const MISSES: u32 = 128;
/// The peers on the way to the ledger are asked for so many at once, and then for one in each [`Timer::SourceMiss`].
const FROM_UPSTREAM: u32 = 4;
/// The search for what one payment waits for looks at no more blocks than this.
const MOST_VISITS: usize = 4096;

pub(super) struct Sources {
    /// The receives whose source has been missing for a while, by account.
    waiting: BTreeSet<(Acct, Ref)>,
    /// The blocks below this have been looked at. Those below `mark` will be next, and were held at `marked_at`.
    scanned: u32,
    mark: u32,
    marked_at: Duration,
    links: BTreeMap<Peer, Link>,
    misses: Meter,
    from_upstream: Meter<()>,
}

#[derive(Default)]
struct Link {
    /// For each account, the last receive whose source was asked for; and the account whose turn it was last.
    asked: BTreeMap<Acct, Ref>,
    turn: Option<Acct>,
    /// Every receive below this has had its turn.
    done: u32,
    open: Vec<BlockId>,
    /// When checkpoints were last arriving from it.
    fed_at: Option<Duration>,
}

impl Sources {
    pub fn new() -> Self {
        let (waiting, scanned, mark, marked_at, links) = Default::default();
        let misses = Meter::new(MISSES, Timer::SourceMiss.period());
        let from_upstream = Meter::new(FROM_UPSTREAM, Timer::SourceMiss.period());
        Self { waiting, scanned, mark, marked_at, links, misses, from_upstream }
    }

    pub fn link_up(&mut self, peer: Peer) {
        self.links.insert(peer, Link::default());
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
    }

    /// Starts again with each account whose sources have all been asked of this peer.
    pub fn ask_again(&mut self, peer: Peer) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        let has_unasked = |account: Acct, last: Ref| {
            self.waiting.range((Excluded((account, last)), Included((account, Ref(u32::MAX))))).next().is_some()
        };
        link.asked.retain(|account, last| has_unasked(*account, *last));
        link.done = 0;
    }

    /// Asks for what the limit allows. A peer that `is_bringing` blocks in bulk is left to do so.
    pub fn poll(
        &mut self,
        clock: &Clock,
        lattice: &Lattice<impl BlockStore>,
        fetcher: &mut Fetcher,
        upstream: Option<Peer>,
        is_bringing: impl Fn(Peer) -> bool,
    ) {
        self.scan(clock, lattice, if upstream.is_some() { Timer::FedMissingSource } else { Timer::MissingSource });
        for (&peer, link) in &mut self.links {
            let key = fetcher.links[&peer].address;
            let ended = link.open.extract_if(.., |source| !fetcher.is_fetching(peer, *source));
            ended.filter(|source| lattice.find(source).is_some()).for_each(|_| self.misses.refund(key));
            if upstream == Some(peer) {
                link.fed_at = Some(clock.now());
            }
            // Checkpoints pause just when the ledger takes in a backlog.
            let is_upstream = link.fed_at.is_some_and(|at| clock.now() < at + Timer::Hearsay.period());
            while link.done < self.scanned && !is_bringing(peer) {
                if self.misses.left(clock.now(), &key) == 0
                    || is_upstream && self.from_upstream.left(clock.now(), &()) == 0
                {
                    clock.wake_after(Timer::SourceMiss);
                    break;
                }
                let Some((account, at)) = link.next(&self.waiting) else {
                    link.done = self.scanned;
                    break;
                };
                if let Some(source) = missing_source(lattice, at) {
                    self.misses.spend(clock.now(), key, 1);
                    self.from_upstream.spend(clock.now(), (), is_upstream.into());
                    let is_capped = fetcher.capped.contains(clock.now(), &source.account);
                    if is_capped && !fetcher.reserves.has_room(clock.now(), lattice.address(account), source.account) {
                        continue;
                    }
                    fetcher.fetch(peer, source);
                    link.open.push(source);
                } else {
                    self.waiting.remove(&(account, at));
                }
            }
        }
    }

    /// Most sources come by themselves within seconds, so a receive is noted only when it has waited a while.
    fn scan(&mut self, clock: &Clock, lattice: &Lattice<impl BlockStore>, wait: Timer) {
        if lattice.waiting().next().is_none() {
            self.waiting.clear();
            self.links.values_mut().for_each(|link| link.asked.clear());
            (self.scanned, self.mark, self.marked_at) = (lattice.len(), lattice.len(), clock.now());
        }
        while self.scanned < lattice.len() && clock.expired(wait, self.marked_at) {
            let ripe = lattice.waiting().filter(|at| (self.scanned..self.mark).contains(&at.0));
            let ripe = ripe.filter(|at| missing_source(lattice, *at).is_some());
            self.waiting.extend(ripe.map(|at| (lattice.fields(at).account, at)));
            (self.scanned, self.mark, self.marked_at) = (self.mark, lattice.len(), clock.now());
        }
    }
}

impl Link {
    /// The next account's next receive that this peer has not been asked about.
    fn next(&mut self, waiting: &BTreeSet<(Acct, Ref)>) -> Option<(Acct, Ref)> {
        let first_after = |account: Option<Acct>| {
            let start = account.map_or(Unbounded, |account| Excluded((account, Ref(u32::MAX))));
            waiting.range((start, Unbounded)).next().map(|(account, _)| *account)
        };
        let accounts_after = |account| std::iter::successors(first_after(account), |last| first_after(Some(*last)));
        let unasked = |account: Acct| {
            let first = self.asked.get(&account).map_or(0, |at| at.0 + 1);
            waiting.range((account, Ref(first))..=(account, Ref(u32::MAX))).next().copied()
        };
        let (account, at) = accounts_after(self.turn).chain(accounts_after(None)).find_map(unasked)?;
        self.asked.insert(account, at);
        self.turn = Some(account);
        Some((account, at))
    }
}

/// The missing sends that a waiting payment's money would come from, directly or by way of other waiting payments.
pub fn missing_funds(lattice: &Lattice<impl BlockStore>, payment: Ref) -> Vec<BlockId> {
    let is_waiting = |at: &Ref| lattice.status(*at).verdict == Verdict::Waiting;
    let (mut sends, mut seen, mut missing) = (vec![payment], BTreeSet::new(), Vec::new());
    while let Some(send) = sends.pop() {
        for at in lattice.lineage(send).take(if is_waiting(&send) { usize::MAX } else { 0 }) {
            if seen.len() == MOST_VISITS || !seen.insert(at) {
                break;
            }
            let record = lattice.record(at);
            if matches!(record.body, LocalBody::Receive { .. }) && is_waiting(&at) {
                match lattice.source(at, &record) {
                    Some(source) => sends.insert(0, source),
                    None => missing.extend(lattice.block(at).source_id()),
                }
            }
            if lattice.is_anchored(at) {
                break;
            }
        }
    }
    missing
}

fn missing_source(lattice: &Lattice<impl BlockStore>, at: Ref) -> Option<BlockId> {
    let record = lattice.record(at);
    let is_unknown = matches!(record.body, LocalBody::Receive { source: None, .. });
    let source = is_unknown.then(|| lattice.block(at).source_id()).flatten();
    source.filter(|source| lattice.status(at).verdict == Verdict::Waiting && lattice.find(source).is_none())
}
