//! After every start, an owner asks the best node on her route where her chain ends.
//!
//! The query goes all the way to the ledger if the uplink has room, since a gateway may be a moment behind that. The ledger
//! may in turn lack blocks that wait at a gateway. So a full node passes the answer back only if it holds no later block of the
//! asker's. Otherwise a certified node signs an answer of its own instead, and no relay beyond it ever sees the lower head.
//!
//! The node that has answered keeps the query for some minutes, and closes it if it gets a later block of hers. She then asks again.
//!
//! An owner who has started in a crowd first asks the nearest certified node instead: see [`crate::wallet::head_shortcut`].
//!
//! If the route is silent, she floods the query. The same rule holds on every way back, and each certified node that the query
//! reaches answers too. The ledger's answer may outrun theirs, so it counts only once those have had time to come. A node
//! that gets a later block of hers answers a flooded query once more, which closes it. Nobody would tell her of a further block,
//! so she then compares her chain again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_lattice::{BlockId, Hash};
use kestrel_light::{Destination, Purpose, Query, Question, Report, Request, Route, Way};
use kestrel_proof::Evidence;
use kestrel_store::Disk;
use kestrel_sync::{Clock, Peer, Timer};
use kestrel_wallet::{Hearsay, Owner, View};

use crate::node::any_role::AnyRole;
use crate::start_up::NEAR_LINKS;
use crate::wallet::head_shortcut::HeadShortcut;
use crate::{Context, Node, Wallet};

/// An answer to any of so many of her latest queries counts.
const RECENT_QUERIES: usize = 8;

/// The owner's head queries since her device started, or since it followed a new ledger key.
#[derive(Default)]
pub(crate) struct HeadQueries {
    /// The digests of the latest.
    recent: VecDeque<Hash>,
    last: Option<Sent>,
    shortcut: HeadShortcut,
    /// Since when her query has waited for a nearer node, and for how long it has in all.
    put_off_since: Option<Duration>,
    put_off_for: Duration,
    /// The best node that has answered.
    answered_by: Option<Destination>,
    /// The head that an uncertified node has named. That is only hearsay.
    claimed: Option<BlockId>,
    /// Since when a better node than any that has answered has been in reach.
    silent_since: Option<Duration>,
    flooded: Option<Flooded>,
    /// How far the first answer of each kind of node to that query took her chain.
    first_seqs: BTreeMap<Destination, u32>,
    /// If these queries follow a flooded one that was closed, the sequence number of the block that closed it.
    closed_by: Option<u32>,
    /// When she first flooded a query for her lost chain.
    lost_chain_flooded_at: Option<Duration>,
    /// Since when her first flooded query has been due, and for how long that has backed off.
    flood_due_at: Option<Duration>,
    backed_off: Duration,
    /// The head in the ledger's answer to a flooded query, and when that came, until it counts.
    early_answer: Option<(Option<BlockId>, Duration)>,
    /// The block whose signature these queries ask for.
    doubted: Option<BlockId>,
}

#[derive(Clone, Copy)]
struct Flooded {
    digest: Hash,
    at: Duration,
    /// How many went before it.
    repeats: u32,
}

#[derive(Clone, Copy)]
struct Sent {
    at: Duration,
    /// Her last block then.
    held: Option<BlockId>,
    /// Where the route claimed to end.
    towards: Destination,
    way: Way,
    /// How far the nearest kiosk was.
    links_to_kiosk: Option<usize>,
    digest: Hash,
    /// How many queries towards such a node went before it, and how many of the last of those had no answer.
    repeats: u32,
    losses: u32,
}

impl Sent {
    /// Whether it waits at a kiosk, and one at most half as far away has come in reach. The first kiosk to start gets the queries
    /// of many villages, and all its answers would cross one road.
    fn has_nearer_kiosk(&self, links: Option<usize>) -> bool {
        let is_much_nearer = |(old, new): (usize, usize)| old > NEAR_LINKS && 2 * new <= old;
        self.way == Way::Shortcut && self.links_to_kiosk.zip(links).is_some_and(is_much_nearer)
    }
}

impl HeadQueries {
    /// Whether light wallets have had time to act on her flooded query, or a certified node has answered in their place.
    pub fn has_asked_for_lost_chain(&self, clock: &Clock) -> bool {
        !self.lacks_answer_from(Destination::Certified)
            || self.lost_chain_flooded_at.is_some_and(|at| clock.expired(Timer::HeadProof, at))
    }

    /// Moves the start of each time that others are given to answer.
    pub fn postpone(&mut self, postpone: impl Fn(&mut Duration)) {
        let early_answer_at = self.early_answer.as_mut().map(|(_, at)| at);
        self.lost_chain_flooded_at.iter_mut().chain(early_answer_at).for_each(postpone);
    }

    fn lacks_answer_from(&self, destination: Destination) -> bool {
        self.answered_by.is_none_or(|best| destination < best)
    }
}

/// The block that a head query names. If she doubts her last one she names none, and so asks for its signature.
fn block_to_name(owner: &Owner, view: &dyn View) -> Option<BlockId> {
    if owner.doubted_head(view).is_some() {
        return None;
    }
    Some(view.head().unwrap_or_else(|| view.network().open_id(owner.address())))
}

/// The owner's side.
impl<D: Disk> Wallet<D> {
    pub(crate) fn poll_head_query(&mut self, node: &Node<D>, cx: &mut Context<D>) {
        let Some(account) = &mut self.account else { return };
        let (doubted, queries) = (account.owner.doubted_head(&*node.role.view()), &mut account.head_queries);
        // She has come to doubt a block since the ledger answered, or since she asked.
        let awaits_ledger_again = account.owner.has_lost_chain() && queries.answered_by == Some(Destination::Ledger);
        if awaits_ledger_again || doubted.is_some() && doubted != queries.doubted {
            *queries = HeadQueries { doubted, ..HeadQueries::default() };
        }
        if queries.answered_by == Some(Destination::Ledger) {
            cx.start_up.note_answered(&cx.clock);
        }
        self.ask_for_head_on_route(node, cx);
        self.count_early_answer(node, cx);
        self.flood_head_query(node, cx);
        let Some(account) = &self.account else { return };
        let is_waiting = account.head_queries.shortcut.is_pending() || account.head_queries.put_off_since.is_some();
        cx.start_up.note_head_query(&cx.clock, is_waiting && !account.owner.has_signed());
    }

    /// Asks, if her route claims a better node than any that has answered, if her last query has been closed, or if
    /// she still lacks the signature of her head.
    fn ask_for_head_on_route(&mut self, node: &Node<D>, cx: &mut Context<D>) {
        let Some(account) = &mut self.account else { return };
        let queries = &mut account.head_queries;
        if let Some(since) = queries.put_off_since.take() {
            queries.put_off_for += cx.clock.now() - since;
        }
        if account.owner.has_signed() {
            return;
        }
        let shortcut = cx.transport.shortcuts.next_hop().and(cx.transport.shortcuts.route());
        let links_to_kiosk = shortcut.filter(|shortcut| shortcut.destination.is_trusted()).map(Route::links);
        let has_kiosk = links_to_kiosk.is_some();
        let has_backlog = node.role.wallet().is_some_and(|wallet| wallet.has_node_with_backlog(&cx.clock));
        let stands = cx.transport.relay.has_head_query();
        if queries.shortcut.review(&cx.clock, &cx.start_up, has_kiosk, stands, has_backlog) {
            queries.answered_by = Some(Destination::Certified);
        }
        let route = cx.transport.router.next_hop().and(cx.transport.router.route());
        let Some(best) = cx.transport.best_node_in_reach() else { return };
        cx.start_up.note_node_in_reach(&cx.clock, route);
        let is_put_off = queries.lacks_answer_from(best) && cx.start_up.awaits_nearer_node(&cx.clock);
        let Some(towards) = route.map(|route| route.destination) else {
            if is_put_off {
                queries.put_off_since = Some(cx.clock.now());
            }
            return;
        };
        let lacks_signature = account.owner.doubted_head(&*node.role.view()).is_some();
        let is_wanted = queries.lacks_answer_from(towards) || !cx.transport.relay.has_head_query() || lacks_signature;
        if !is_wanted {
            return;
        }
        // The nearest node is about to give her a later block, and she would then ask a second time.
        let awaits_leaf = node.role.wallet().is_some_and(|it| it.certified_head().is_none() && !it.has_some_of_chain());
        if awaits_leaf && account.owner.has_lost_chain() {
            return;
        }
        let network = node.role.network();
        let held = block_to_name(&account.owner, &*node.role.view());
        let mut way = Way::Route;
        if towards == Destination::Ledger && queries.lacks_answer_from(towards) {
            let has_asked_ledger = queries.last.is_some_and(|last| last.towards == towards);
            way = queries.shortcut.way(has_kiosk && cx.start_up.is_in_crowd() && !has_asked_ledger);
        }
        if is_put_off && way == Way::Route {
            queries.put_off_since = Some(cx.clock.now());
            return;
        }
        let (mut repeats, mut losses) = (0, 0);
        if let Some(last) = queries.last.filter(|last| last.way == way) {
            if last.towards <= towards {
                repeats = last.repeats + 1;
            }
            // The relay finds a way for an open query, whatever happens to the route meanwhile. But a node may have kept the
            // answer back for a block that she has got since.
            let pause = if !cx.transport.relay.is_asking_for_head() || last.has_nearer_kiosk(links_to_kiosk) {
                Timer::StaleQuery
            } else if last.held == held {
                Timer::LostQuery
            } else {
                Timer::QueryAgain
            };
            let is_due = match pause {
                Timer::LostQuery => cx.transport.router.is_query_lost(&cx.clock, last.at, last.losses),
                _ => cx.clock.reached(last.at + pause.backoff(Timer::IdleQuery, repeats.saturating_sub(1))),
            };
            if !is_due {
                return;
            }
            if pause == Timer::LostQuery && repeats > 0 {
                losses = last.losses + 1;
            }
        }
        let mut challenge = [0; 16];
        cx.challenges.fill(&mut challenge);
        let request = Request::Head { held, is_chain_lost: false };
        let question = Question { challenge, asker: account.owner.address(), request };
        let query = Query::sign_for(way, network, &cx.identity.key, question, Evidence::default());
        let digest = query.digest(network);
        queries.recent.push_front(digest);
        queries.recent.truncate(RECENT_QUERIES);
        queries.last = Some(Sent { at: cx.clock.now(), held, towards, way, links_to_kiosk, digest, repeats, losses });
        queries.shortcut.note_asked(&cx.clock, way);
        cx.transport.relay.ask_for_head(&cx.clock, network, query);
    }

    /// Floods a query, if a better node than any that has answered has long been in reach. An owner who must go by what light
    /// wallets know of her lost chain floods one to them all, since only a signed errand cannot be crowded out.
    fn flood_head_query(&mut self, node: &Node<D>, cx: &mut Context<D>) {
        let Some(account) = &mut self.account else { return };
        let queries = &mut account.head_queries;
        if account.owner.has_signed() || queries.early_answer.is_some() {
            return;
        }
        let lacks_answer = cx.transport.floor.better_node().is_some_and(|best| queries.lacks_answer_from(best));
        // Another process of the ledger, or a certified node off her route, may have the signature that her route lacks.
        let lacks_signature = account.owner.doubted_head(&*node.role.view()).is_some();
        let has_better_node = lacks_answer || lacks_signature && cx.transport.floor.better_node().is_some();
        let is_for_lost_chain = account.is_gathering && queries.lacks_answer_from(Destination::Certified);
        if !has_better_node && !is_for_lost_chain || queries.put_off_since.is_some() {
            (queries.silent_since, queries.flood_due_at) = (None, None);
            return;
        }
        let has_route = cx.best_claimed_route().is_some_and(Destination::is_trusted);
        let patience = if has_route && lacks_answer { Timer::SilentHeadQuery } else { Timer::FirstFlood };
        let silent_since = *queries.silent_since.get_or_insert(cx.clock.now());
        if has_better_node && queries.closed_by.is_none() && !cx.clock.expired(patience, silent_since) {
            return;
        }
        if queries.flooded.is_none() {
            queries.backed_off = cx.clock.now() - *queries.flood_due_at.get_or_insert(cx.clock.now());
        }
        // With no node to answer it, a query is replaced only because it expires.
        let pause = if has_better_node { Timer::LostQuery } else { Timer::LongestFlood };
        let is_lost = |last: Flooded| cx.clock.reached(last.at + pause.backoff(Timer::LongestFlood, last.repeats));
        let is_first_for_lost_chain = is_for_lost_chain && queries.lost_chain_flooded_at.is_none();
        let is_due = is_first_for_lost_chain || queries.flooded.is_none_or(is_lost);
        if !is_due || !cx.transport.floor.may_flood(&cx.clock, Purpose::Head) {
            return;
        }
        let network = node.role.network();
        let held = block_to_name(&account.owner, &*node.role.view());
        let mut challenge = [0; 16];
        cx.challenges.fill(&mut challenge);
        let request = Request::Head { held, is_chain_lost: is_for_lost_chain };
        let question = Question { challenge, asker: account.owner.address(), request };
        if is_for_lost_chain {
            queries.lost_chain_flooded_at.get_or_insert(cx.clock.now());
        }
        let query = Query::sign(network, &cx.identity.key, question, Evidence::default());
        let repeats = queries.flooded.map_or(0, |last| last.repeats + 1);
        let (digest, at) = (query.digest(network), cx.clock.now());
        queries.flooded = Some(Flooded { digest, at, repeats });
        queries.first_seqs.clear();
        cx.transport.floor.flood(&cx.clock, network, query);
    }

    fn count_early_answer(&mut self, node: &Node<D>, cx: &Context<D>) {
        let Some(account) = &mut self.account else { return };
        let queries = &mut account.head_queries;
        if let Some((head, _)) = queries.early_answer.take_if(|(_, at)| cx.clock.expired(Timer::HeadReplies, *at)) {
            queries.answered_by = Some(Destination::Ledger);
            account.owner.hear_certified_head(&*node.role.view(), head, true);
        }
    }

    /// Takes any report that answers one of her head queries, even one that the relay passes over as late or as from a
    /// lesser node than the route claims. Says whether it is one.
    pub(crate) fn hear_head_report(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        peer: Peer,
        report: &Report,
    ) -> bool {
        let (minute, confirmation) = (node.ledger_minute(), &report.signed.confirmation);
        let Some(account) = &mut self.account else { return false };
        let queries = &mut account.head_queries;
        let is_flooded = queries.flooded.is_some_and(|flooded| flooded.digest == confirmation.query);
        if !is_flooded && !queries.recent.contains(&confirmation.query) {
            return false;
        }
        let Some(mut destination) = report.verify(node.role.network(), &confirmation.query, minute) else {
            return true;
        };
        let head = confirmation.head.filter(|head| head.account == account.owner.address());
        let seq = head.map_or(0, |head| head.seq);
        let is_closed = is_flooded && seq > *queries.first_seqs.entry(destination).or_insert(seq);
        // Two nodes that differ look the same, and would do so on each new query.
        let must_ask_again = is_closed && Some(seq) > queries.closed_by && !account.owner.has_signed();
        if is_flooded && destination == Destination::Ledger {
            queries.early_answer.get_or_insert((head, cx.clock.now()));
            destination = Destination::Certified;
        }
        let is_on_shortcut = queries.last.is_some_and(|it| it.way == Way::Shortcut && it.digest == confirmation.query);
        if is_on_shortcut && destination.is_trusted() {
            queries.shortcut.note_answer(&cx.clock, destination == Destination::Ledger);
        }
        if queries.lacks_answer_from(destination) {
            queries.answered_by = Some(destination);
        }
        let earlier = &mut account.earlier_finality;
        if destination.is_trusted() {
            earlier.certified_root = earlier.certified_root.max(confirmation.root);
            if !account.owner.has_compared() {
                earlier.first_certified_root = earlier.certified_root;
            }
            account.owner.hear_certified_head(&*node.role.view(), head, destination == Destination::Ledger);
        } else {
            earlier.claimed_root = earlier.claimed_root.max(confirmation.root);
            queries.claimed = queries.claimed.max(head);
        }
        // The ledger announces no block, and its next reconciliation is some seconds away.
        if let (Some(head), AnyRole::Full(full)) = (head, &mut node.role)
            && destination.is_trusted()
            && full.lattice.find(&head).is_none()
        {
            full.gossip.fetch(peer, head);
        }
        // False evidence is the signer's doing, and the neighbour may be an honest relay, so nobody is blamed.
        _ = account.owner.look_for_signature(&*node.role.view(), &report.evidence);
        if !report.evidence.is_empty()
            && let Ok(verified) = node.role.admit(cx, peer, report.evidence.clone())
        {
            self.note_own_blocks(node, cx, &verified);
        }
        if must_ask_again {
            self.compare_again(node, cx);
            self.account.as_mut().expect("it was just read").head_queries.closed_by = Some(seq);
        }
        true
    }

    /// An answer from before its link was restarted ends no wait. But she has signed the block that it names.
    pub(crate) fn note_reported_head(&mut self, node: &Node<D>, report: &Report) {
        let (minute, confirmation) = (node.ledger_minute(), &report.signed.confirmation);
        let (Some(account), Some(head)) = (&mut self.account, confirmation.head) else { return };
        if account.head_queries.recent.contains(&confirmation.query)
            && report.verify(node.role.network(), &confirmation.query, minute).is_some_and(Destination::is_trusted)
        {
            account.owner.note_certified_block(&*node.role.view(), head);
        }
    }

    /// What suggests that somebody beyond her links may know more of her chain.
    pub(crate) fn hearsay(&self, node: &Node<D>, cx: &Context<D>) -> Hearsay {
        let Some(account) = self.account.as_ref().filter(|account| !account.owner.has_signed()) else {
            return Hearsay::default();
        };
        let (queries, router) = (&account.head_queries, &cx.transport.router);
        // A relay withdraws a route on which answers are slow, and a time-out is no answer. So a claim stands while its link does.
        let mut claimed = cx.best_claimed_route();
        // A neighbour may be echoing the route that ends at this node.
        if router.next_hop().is_none() && router.route().is_some_and(|own| claimed >= Some(own.destination)) {
            claimed = None;
        }
        // A ledger that has just started claims no route until it has checked its tip.
        let ledger = node.role.network().ledger().address();
        if cx.neighbours.values().any(|it| it.address == ledger && !it.head_exchange.has_answered()) {
            claimed = Some(Destination::Ledger);
        }
        let claimed = claimed.into_iter().chain(cx.transport.floor.better_node()).min();
        let lacks_claimed_head = queries.claimed.is_some_and(|head| !node.role.view().holds(&head));
        let is_merging = node.full().is_some_and(|full| full.is_in_backlog());
        let is_on_detour = router.healed_at().is_some() && queries.shortcut.is_detour(&cx.clock);
        let awaits_ledger = cx.transport.floor.hears_ledger() || is_on_detour;
        Hearsay {
            has_unanswered_route: claimed.is_some_and(|claimed| queries.lacks_answer_from(claimed)),
            is_catching_up: is_merging || cx.is_opening_circuit || lacks_claimed_head,
            awaits_callers: !cx.clock.reached(cx.callers_due_at),
            held_back: queries.put_off_for + queries.backed_off.saturating_sub(Timer::FloodJitter.period()),
            has_unanswered_heartbeat: awaits_ledger && queries.lacks_answer_from(Destination::Ledger),
        }
    }
}

/// The side of a full node that the query passes.
impl<D: Disk> Wallet<D> {
    /// The report to pass back in place of this one. None if it would mislead the asker, and this node cannot correct it.
    ///
    /// `head_query` is the question and the digest of the query, if the report is to a head query.
    pub(crate) fn correct_head_report(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        peer: Peer,
        head_query: Option<(Question, Hash)>,
        report: Box<Report>,
    ) -> Option<Box<Report>> {
        let (Some(full), Some((question, digest))) = (node.full(), head_query) else {
            return Some(report);
        };
        let named = question.blocks().iter().chain(&report.signed.confirmation.head);
        let known = named.map(|id| id.seq).max().unwrap_or(0);
        let Some(head) = full.provable_head(&question.asker) else { return Some(report) };
        let is_later = head.seq > known;
        // A ledger that has been rebuilt from its database may lack the signature.
        let is_unsigned = report.signed.confirmation.head == Some(head) && report.evidence.is_empty();
        let can_add_signature = is_unsigned && full.is_certified() && question.wants_signature(&full.lattice, &head);
        if !(is_later || can_add_signature) || question.asker == cx.identity.address() {
            return Some(report);
        }
        // The relay deals with a forgery, and an uncertified node's word is only hearsay.
        let destination = report.verify(node.role.network(), &digest, node.ledger_minute());
        let Some(destination) = destination.filter(|destination| destination.is_trusted()) else { return Some(report) };
        // The asker will wait until she has that block, so a power cut here must not lose the last copy.
        if is_later && !node.role.is_durable() && !self.keep_all(node, cx) {
            return None;
        }
        let AnyRole::Full(full) = &mut node.role else { return None };
        match full.report_head(cx, peer, &report, destination, head) {
            Some(corrected) => Some(Box::new(corrected)),
            None if is_later => None,
            None => Some(report),
        }
    }
}
