//! Passes neighbours' queries on towards a full node, and the reports back along the same links.
//!
//! A relay holds nothing of the accounts that it serves. It checks each report's signature, and so notices for itself
//! when its own next hop drops or forges answers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_lattice::{Address, Hash, Network};
use kestrel_sync::{Clock, Meter, Peer, Timer};

use crate::penalties::MOST_MISSES;
use crate::route::Expected;
use crate::{Message, Query, Report, Router};

/// The labels below this are for the device's own queries.
pub(crate) const FIRST_LABEL: u32 = 2;
/// So many queries may be unanswered at once. The neighbours take turns for a place among them.
const WINDOW: usize = 128;
/// A link may have so many queries that can still get reports, and so many bytes of those that wait for their turn.
const MOST_FLOWS: usize = 2048;
const MOST_QUEUED_BYTES: usize = 1 << 20;
/// The kilobytes of queries and reports that are relayed for one key: at once, and then in a second.
const RELAYED_KB: (u32, u32) = (8 << 10, 64);

/// One device's part as a relay.
pub struct Relay {
    links: BTreeMap<Peer, Link>,
    /// By the label that they have on the next link.
    flows: BTreeMap<u32, Flow>,
    /// When each unanswered query is due.
    unanswered: BTreeSet<(Duration, u32)>,
    next_label: u32,
    relayed: Meter,
}

struct Link {
    address: Address,
    /// For each of its labels, ours.
    labels: BTreeMap<u32, u32>,
    queue: VecDeque<Queued>,
}

struct Queued {
    label: u32,
    hops_left: u8,
    query: Box<Query>,
    bytes: usize,
}

/// The latest query under one label, once it has been passed on.
struct Flow {
    from: (Peer, u32),
    to: Peer,
    digest: Hash,
    expected: Expected,
    due_at: Option<Duration>,
    reports: u32,
    /// How many queries in a row under this label have had no answer on this link in their time.
    misses: u32,
}

impl Default for Relay {
    fn default() -> Self {
        let (links, flows, unanswered) = Default::default();
        let relayed = Meter::new(RELAYED_KB.0, Duration::from_secs(1) / RELAYED_KB.1);
        Self { links, flows, unanswered, next_label: FIRST_LABEL, relayed }
    }
}

impl Relay {
    /// Whether a report with this label is for a neighbour, and not for this device.
    pub fn is_relayed(label: u32) -> bool {
        label >= FIRST_LABEL
    }

    /// A link has come up.
    pub fn link_up(&mut self, peer: Peer, address: Address) {
        self.links.insert(peer, Link { address, labels: BTreeMap::new(), queue: VecDeque::new() });
    }

    /// A link has gone down. The wallets whose queries crossed it hear of that by their routes.
    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
        self.forget(|flow| flow.from.0 == peer || flow.to == peer);
    }

    /// Takes a neighbour's query of so many bytes, to pass on in its turn.
    pub fn hear_query(&mut self, peer: Peer, label: u32, hops_left: u8, query: Box<Query>, bytes: usize) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        link.queue.retain(|queued| queued.label != label);
        let queued_bytes: usize = link.queue.iter().map(|queued| queued.bytes).sum();
        if link.queue.len() < MOST_FLOWS && queued_bytes + bytes <= MOST_QUEUED_BYTES {
            link.queue.push_back(Queued { label, hops_left, query, bytes });
        }
    }

    /// Returns a report to pass back, if it answers a query that went this way. `minute` is the ledger's clock.
    pub fn hear_report(
        &mut self,
        clock: &Clock,
        network: &Network,
        router: &mut Router,
        (peer, label): (Peer, u32),
        report: Box<Report>,
        minute: u32,
    ) -> Option<(Peer, Message)> {
        let flow = self.flows.get_mut(&label).filter(|flow| flow.to == peer)?;
        let destination = report.verify(network, &flow.digest, flow.reports, minute)?;
        flow.reports = report.signed.confirmation.counter;
        flow.misses = 0;
        if let Some(due_at) = flow.due_at.take() {
            self.unanswered.remove(&(due_at, label));
        }
        router.note_answer(clock.now(), peer, &flow.expected, destination);
        let (from, label) = flow.from;
        self.relayed.spend(clock.now(), self.links.get(&from)?.address, kilobytes(report.evidence.bytes()));
        Some((from, Message::Report(label, report)))
    }

    /// The queries to pass on now.
    pub fn poll(&mut self, clock: &Clock, network: &Network, router: &mut Router) -> Vec<(Peer, Message)> {
        while let Some(&(due_at, label)) = self.unanswered.first()
            && clock.reached(due_at)
        {
            self.unanswered.pop_first();
            let flow = self.flows.get_mut(&label).expect("an unanswered query has a flow");
            flow.due_at = None;
            flow.misses += 1;
            if flow.misses >= MOST_MISSES {
                router.note_failure(clock.now(), flow.to);
            }
        }

        let mut out = Vec::new();
        let mut turns: VecDeque<Peer> =
            self.links.iter().filter(|(_, it)| !it.queue.is_empty()).map(|(peer, _)| *peer).collect();
        // Queries wait while there is no way on. To drop them would make every relay before this one blame the next.
        turns.retain(|peer| router.next_hop_for(*peer).is_some());
        turns
            .make_contiguous()
            .sort_by_key(|peer| std::cmp::Reverse(self.relayed.left(clock.now(), &self.links[peer].address)));
        while self.unanswered.len() < WINDOW
            && let Some(peer) = turns.pop_front()
        {
            let next = self.links[&peer].queue.iter().position(|queued| !self.is_awaited(router, peer, queued.label));
            let link = self.links.get_mut(&peer).expect("only a link has a turn");
            if self.relayed.left(clock.now(), &link.address) == 0 {
                clock.wake_after(Timer::FollowUp);
            } else if let Some(queued) = next.and_then(|index| link.queue.remove(index)) {
                self.relayed.spend(clock.now(), link.address, kilobytes(queued.bytes));
                out.extend(self.pass_on(clock, network, router, peer, queued));
                turns.push_back(peer);
            }
        }
        out
    }

    /// Whether the last query under a neighbour's label is still on its way. The next then waits for it. Otherwise an asker
    /// could replace its queries faster than any is answered, and so make the next hop look silent.
    fn is_awaited(&self, router: &Router, from: Peer, label: u32) -> bool {
        let flow = self.links[&from].labels.get(&label).and_then(|ours| self.flows.get(ours));
        flow.is_some_and(|flow| flow.due_at.is_some() && Some(flow.to) == router.next_hop_for(from))
    }

    fn pass_on(
        &mut self,
        clock: &Clock,
        network: &Network,
        router: &mut Router,
        from: Peer,
        Queued { label, hops_left, query, .. }: Queued,
    ) -> Option<(Peer, Message)> {
        let to = router.next_hop_for(from)?;
        // One that ran out of hops further on would look like the next hop's silence.
        let route = router.heard(to).filter(|route| route.path.len() <= hops_left.into())?;
        let (ours, expected) = (self.label_for(clock, from, label), Expected::of(clock.now(), route, &query));
        let due_at = clock.now() + router.note_query(clock, to, &query);
        let old = self.flows.remove(&ours);
        if let Some(old_due_at) = old.as_ref().and_then(|old| old.due_at) {
            self.unanswered.remove(&(old_due_at, ours));
        }
        let misses = old.filter(|old| old.to == to).map_or(0, |old| old.misses);
        let digest = query.digest(network);
        self.flows
            .insert(ours, Flow { from: (from, label), to, digest, expected, due_at: Some(due_at), reports: 0, misses });
        self.unanswered.insert((due_at, ours));
        clock.reached(due_at);
        Some((to, Message::Query { label: ours, hops_left: hops_left - 1, query }))
    }

    /// A neighbour's label keeps one label of ours, so that its next query replaces the last one all along the way.
    fn label_for(&mut self, clock: &Clock, from: Peer, label: u32) -> u32 {
        if let Some(ours) = self.links[&from].labels.get(&label) {
            return *ours;
        }
        self.forget(|flow| clock.now() > flow.expected.sent_at() + Timer::QueryLifetime.period());
        let labels = &self.links[&from].labels;
        if labels.len() >= MOST_FLOWS {
            let oldest =
                labels.values().filter_map(|ours| self.flows.get(ours)).min_by_key(|flow| flow.expected.sent_at());
            let oldest = oldest.map(|flow| flow.from);
            self.forget(|flow| Some(flow.from) == oldest);
        }
        self.next_label = self.next_label.wrapping_add(1).max(FIRST_LABEL);
        self.links.get_mut(&from).expect("it was just read").labels.insert(label, self.next_label);
        self.next_label
    }

    fn forget(&mut self, is_over: impl Fn(&Flow) -> bool) {
        for (ours, flow) in self.flows.extract_if(.., |_, flow| is_over(flow)) {
            if let Some(due_at) = flow.due_at {
                self.unanswered.remove(&(due_at, ours));
            }
            if let Some(link) = self.links.get_mut(&flow.from.0) {
                link.labels.remove(&flow.from.1);
            }
        }
    }
}

pub(crate) fn kilobytes(bytes: usize) -> u64 {
    bytes.div_ceil(1 << 10).max(1) as u64
}
