//! What waits at one device to be expedited to the next.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_proof::Evidence;
use kestrel_sync::{Clock, Meter, Peer, Timer};

/// So many bytes go at once, before the rate binds.
const BURST_BYTES: u32 = 64 << 10;

/// The links take turns, so a neighbour that floods the queue delays little but its own.
pub(super) struct Queue {
    /// By the link on which they came, which is none for this device's own.
    waiting: BTreeMap<Option<Peer>, Backlog>,
    last_turn: Option<Peer>,
    sent: Vec<Sent>,
    budget: Meter<()>,
    /// One link's backlog is no more than could leave while anybody waits for it.
    most_bytes: usize,
}

#[derive(Default)]
struct Backlog {
    parcels: VecDeque<Parcel>,
    bytes: usize,
}

struct Sent {
    at: Duration,
    from: Option<Peer>,
    to: Peer,
    parcel: Parcel,
}

struct Parcel {
    evidence: Evidence,
    bytes: usize,
    heard_at: Duration,
}

impl Queue {
    pub fn new(bytes_a_second: u32) -> Self {
        Self {
            waiting: BTreeMap::new(),
            last_turn: None,
            sent: Vec::new(),
            budget: Meter::new(BURST_BYTES, Duration::from_secs(1) / bytes_a_second),
            most_bytes: BURST_BYTES as usize + bytes_a_second as usize * Timer::Hearsay.period().as_secs() as usize,
        }
    }

    pub fn push(&mut self, now: Duration, from: Option<Peer>, evidence: Evidence) {
        self.push_parcel(from, Parcel { bytes: evidence.bytes(), evidence, heard_at: now });
    }

    fn push_parcel(&mut self, from: Option<Peer>, parcel: Parcel) {
        let backlog = self.waiting.entry(from).or_default();
        if backlog.bytes + parcel.bytes <= self.most_bytes {
            backlog.bytes += parcel.bytes;
            backlog.parcels.push_back(parcel);
        }
    }

    /// What may leave now. A link may have been dead already, so what went on it goes again if the route soon changes.
    ///
    /// A device that is short of processor time waits until the link is down. Its route keeps changing, and each copy would
    /// be copied in turn at the next device.
    pub fn poll(&mut self, clock: &Clock, next_hop: Option<Peer>) -> Vec<(Peer, Evidence)> {
        let now = clock.now();
        // A link that is dead times out, and another brings its route, within twice the time for the latter.
        self.sent.retain(|sent| now < clock.fallback_at(sent.at, 2 * Timer::Relink.period()));
        if !clock.was_short_of_time() {
            self.send_again(|to| next_hop != Some(to));
        }
        let mut out = Vec::new();
        let Some(next_hop) = next_hop else { return out };
        while !self.waiting.is_empty() {
            if self.budget.left(now, &()) == 0 {
                clock.wake_after(Timer::FollowUp);
                break;
            }
            let Some((from, parcel)) = self.take_turn() else { continue };
            // Two witnesses send the same head, and a route that has changed may lead back here.
            let is_repeat = self.sent.iter().any(|sent| sent.parcel.evidence == parcel.evidence);
            if !is_repeat && now < parcel.heard_at + Timer::Hearsay.period() {
                self.budget.spend(now, (), parcel.bytes as u64);
                out.push((next_hop, parcel.evidence.clone()));
                self.sent.push(Sent { at: now, from, to: next_hop, parcel });
            }
        }
        out
    }

    fn send_again(&mut self, is_in_doubt: impl Fn(Peer) -> bool) {
        for sent in Vec::from_iter(self.sent.extract_if(.., |sent| is_in_doubt(sent.to))) {
            self.push_parcel(sent.from, sent.parcel);
        }
    }

    fn take_turn(&mut self) -> Option<(Option<Peer>, Parcel)> {
        let later = self.waiting.keys().find(|from| **from > self.last_turn);
        self.last_turn = *later.or(self.waiting.keys().next())?;
        let mut backlog = self.waiting.remove(&self.last_turn)?;
        let parcel = backlog.parcels.pop_front()?;
        backlog.bytes -= parcel.bytes;
        if !backlog.parcels.is_empty() {
            self.waiting.insert(self.last_turn, backlog);
        }
        Some((self.last_turn, parcel))
    }
}

impl super::Expediter {
    /// What has lately gone on this link may not have arrived.
    pub fn link_down(&mut self, peer: Peer) {
        self.heads.send_again(|to| to == peer);
        self.chains.send_again(|to| to == peer);
    }
}
