//! The crate's four invariants, checked for each honest device after each of its steps, from what crosses its links.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_mesh::wire::{CREDIT, Frame, Item, Label, Reader, Stream};
use kestrel_mesh::{Digest, LinkId, Mesh, Role, Tier, Timer};

use super::{Device, keys};

/// What one device has sent and been told since it started.
#[derive(Default)]
pub struct Record {
    links: BTreeMap<LinkId, LinkRecord>,
    asks: BTreeMap<Digest, AskRecord>,
    /// Its best two links to each tier.
    ways: [[Option<LinkId>; 2]; 3],
    /// How often those have changed, or a link has ended.
    changes: u64,
    first_answer_at: Option<Duration>,
    heartbeats: BTreeSet<(u64, u32)>,
    heartbeat_at: Duration,
}

#[derive(Default)]
struct LinkRecord {
    readers: [Reader; 3],
    sent: BTreeMap<Label, Digest>,
    open: BTreeSet<Digest>,
    received: BTreeMap<Label, Digest>,
}

#[derive(Default)]
struct AskRecord {
    is_own: bool,
    /// The most that any neighbour has given it.
    radius: u8,
    sendings: u64,
    /// What neighbours have said of it, each of which may send it one other way.
    reasons: u64,
    changes_before: u64,
}

impl Record {
    pub fn note_link_down(&mut self, link: LinkId) {
        self.links.remove(&link);
        self.changes += 1;
    }

    pub fn note_received(&mut self, now: Duration, link: LinkId, frame: &Frame, items: &[Item]) {
        if let Some(heartbeat) = frame.heartbeat.as_ref().filter(|it| keys::is_ledgers(it))
            && self.heartbeats.insert((heartbeat.minute, heartbeat.serial))
        {
            self.heartbeat_at = now;
        }
        // Behind a detour, the second nearest link can change unseen.
        if frame.distances.is_some() && self.first_answer_at.is_some() {
            self.changes += 1;
        }
        let link = self.links.entry(link).or_default();
        for item in items {
            let (subject, radius) = match item {
                Item::Ask { label, ask, search, .. } => {
                    link.received.insert(*label, ask.subject());
                    (Some(ask.subject()), search.map_or(0, |search| search.radius))
                }
                Item::Widen(label, search) => (link.received.get(label).copied(), search.radius),
                Item::Cancel(label) => (link.received.remove(label), 0),
                Item::Closed(label) | Item::Answer { label, is_last: true, .. } => (link.close(*label), 0),
                Item::Answer { .. } | Item::Renewal(_) => (None, 0),
            };
            if matches!(item, Item::Answer { .. }) {
                self.first_answer_at.get_or_insert(now);
            }
            if let Some(subject) = subject {
                let changes_before = self.changes;
                let ask = self.asks.entry(subject).or_insert(AskRecord { changes_before, ..AskRecord::default() });
                (ask.radius, ask.reasons) = (ask.radius.max(radius), ask.reasons + 1);
            }
        }
    }

    /// The items that a frame of this device completes.
    pub fn decode(&mut self, link: LinkId, frame: &Frame) -> Vec<Item> {
        let readers = &mut self.links.entry(link).or_default().readers;
        let read = |stream: Stream| readers[stream as usize].read(stream, &frame.chunks[stream as usize]);
        Stream::ALL.map(read).into_iter().flat_map(Result::unwrap_or_default).collect()
    }

    pub fn check_sent(&mut self, me: usize, link: LinkId, items: &[Item], bytes_in_flight: usize) {
        assert!(bytes_in_flight <= CREDIT, "invariant 2: device {me} has {bytes_in_flight} bytes in a link");
        let link = self.links.entry(link).or_default();
        for item in items {
            let (subject, radius) = match item {
                Item::Ask { label, ask, search, .. } => {
                    assert!(link.open.insert(ask.subject()), "invariant 1: device {me} sent an open ask again");
                    link.sent.insert(*label, ask.subject());
                    if ask.question.asker == keys::asker(me) {
                        self.asks.entry(ask.subject()).or_default().is_own = true;
                    }
                    (Some(ask.subject()), search.map_or(0, |search| search.radius))
                }
                Item::Widen(label, search) => (link.sent.get(label).copied(), search.radius),
                Item::Cancel(label) => {
                    link.close(*label);
                    continue;
                }
                _ => continue,
            };
            let Some(ask) = subject.and_then(|subject| self.asks.get_mut(&subject)) else { continue };
            if ask.is_own {
                continue;
            }
            assert!(radius < ask.radius.max(1), "invariant 3: device {me} gave an ask radius of its own");
            ask.sendings += u64::from(matches!(item, Item::Ask { .. }));
            // An answer may have shown a detour, which an ask takes as well as the nearest link.
            let next_hops = if self.first_answer_at.is_some() { 2 } else { 1 };
            let allowed = next_hops * (ask.reasons + self.changes - ask.changes_before);
            assert!(ask.radius > 0 || ask.sendings <= allowed, "invariant 3: device {me} copied an ask unasked");
        }
    }

    /// A next hop may change only on news, or when a detour that an answer has shown runs out.
    pub fn check_ways(&mut self, now: Duration, me: usize, mesh: &Mesh, had_input: bool) {
        let ways = [Tier::Full, Tier::Certified, Tier::Ledger]
            .map(|tier| [mesh.next_hop(tier, None), mesh.next_hop(tier, mesh.next_hop(tier, None))]);
        if ways != self.ways {
            let may_expire = self.first_answer_at.is_some_and(|at| now >= at + Timer::Detour.period());
            assert!(had_input || may_expire, "invariant 3: device {me} changed its next hop with no news");
            (self.ways, self.changes) = (ways, self.changes + 1);
        }
    }

    pub fn check_state(&self, now: Duration, me: usize, mesh: &Mesh, device: &Device) {
        let usage = mesh.usage();
        assert!(usage.bytes <= usage.most_bytes, "invariant 2: device {me} holds {usage:?}");
        let has_proof = self.heartbeats.len() >= 2 && now < self.heartbeat_at + Timer::LiveHeartbeat.period();
        assert!(
            has_proof || device.role == Role::Ledger || !mesh.reach().is_ledger_proved,
            "invariant 4: device {me} took a claim for proof"
        );
        for asked in device.questions.values() {
            let has_ended = asked.answered_at.is_some() || asked.silence_at.is_some();
            let is_early = now < asked.at + Timer::LiveHeartbeat.period();
            assert!(has_ended || is_early, "invariant 4: device {me} waits without end");
        }
    }
}

impl LinkRecord {
    fn close(&mut self, label: Label) -> Option<Digest> {
        let subject = self.sent.remove(&label)?;
        self.open.remove(&subject);
        Some(subject)
    }
}
