//! Signed proof that the ledger is in reach.
//!
//! A route or a distance is a neighbour's word, so a wallet must at last doubt one that brings no answer. A heartbeat is the
//! ledger's own word. It goes to every neighbour, with no limit on links and behind nobody's floods, so one honest path brings it.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Domain, Hash, Network, SecretKey, Signature};
use kestrel_sync::{Clock, Peer, Timer};
use serde::{Deserialize, Serialize};

/// A heartbeat that is older than a device's own calendar by more than so many minutes may be a replay, and does not count.
/// A later one cannot be, so a calendar that is slow stops none.
const CALENDAR_SLACK: u32 = 5;

/// The ledger's word that it is running.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// By the ledger's calendar, since 1970.
    pub minute: u32,
    /// How many it has signed before in that minute.
    pub serial: u32,
    /// The number of its last checkpoint.
    pub checkpoint: u64,
    /// The ledger's.
    pub signature: Signature,
}

/// A heartbeat's minute and serial.
type Number = (u32, u32);

impl Heartbeat {
    fn number(&self) -> Number {
        (self.minute, self.serial)
    }
}

/// One device's part in spreading them.
#[derive(Default)]
pub(super) struct Heartbeats {
    newest: Option<Newest>,
    /// How many have come in a row, each before the last had lapsed. It is 0 if the newest has lapsed.
    streak: u32,
    links: BTreeMap<Peer, Link>,
    /// At the ledger: when it last signed one for all its links.
    told_all_at: Duration,
}

struct Newest {
    heartbeat: Heartbeat,
    /// The one before it.
    previous: Option<Number>,
    /// When it was first heard here, or signed.
    at: Duration,
    /// The link that brought it, until the ledger has had a finite distance.
    only_way: Option<Peer>,
}

#[derive(Default)]
struct Link {
    /// The last that have crossed it.
    heard: Number,
    told: Number,
    /// Whether this end is the one to wait, if both get heartbeats from elsewhere. They would otherwise cross.
    yields: bool,
    /// Set when it brings a false one, since each costs a signature check.
    ignored_until: Duration,
    /// At the ledger: whether it has had one that was signed after it came up.
    has_had_new: bool,
}

impl Heartbeats {
    /// It gets only later heartbeats. This device may have walked away from the ledger, and its old link not have timed out yet.
    pub fn link_up(&mut self, peer: Peer, yields: bool) {
        let told = self.newest.as_ref().map(|newest| newest.heartbeat.number()).unwrap_or_default();
        self.links.insert(peer, Link { told, yields, ..Link::default() });
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
    }

    pub fn is_live(&self) -> bool {
        self.streak > 0
    }

    /// The newest, unless it has lapsed.
    pub fn live(&self) -> Option<Heartbeat> {
        if self.is_live() { Some(self.newest.as_ref()?.heartbeat) } else { None }
    }

    /// Whether the newest has lapsed only if the time counts in which this device was short of processor time.
    pub fn may_be_held_up(&self, clock: &Clock) -> bool {
        self.newest.as_ref().is_some_and(|newest| {
            let lifetime = Timer::LiveHeartbeat.period();
            clock.now() >= newest.at + lifetime && !clock.is_fallback_due(newest.at, lifetime)
        })
    }

    pub fn has_heard_any(&self) -> bool {
        self.newest.is_some()
    }

    /// A walker can bring one heartbeat to a village that is cut off. Only a path brings the next in time.
    pub fn is_steady(&self) -> bool {
        self.streak > 1
    }

    /// A false one is no offence, since it may be of a ledger key that only one end knows.
    pub fn hear(&mut self, clock: &Clock, network: &Network, calendar: u32, peer: Peer, heartbeat: Heartbeat) {
        let number = heartbeat.number();
        let is_current = |(minute, _): Number| minute.abs_diff(calendar) <= CALENDAR_SLACK;
        // The ledger's calendar may have been put back.
        let is_after = |other: Number| number > other || is_current(number) && !is_current(other);
        let Some(link) = self.links.get_mut(&peer) else { return };
        if heartbeat.minute.saturating_add(CALENDAR_SLACK) < calendar || !is_after(link.heard) {
            return;
        }
        link.heard = number;
        let is_news = self.newest.as_ref().is_none_or(|newest| is_after(newest.heartbeat.number()));
        if !is_news || clock.now() < link.ignored_until {
            return;
        }
        if network.ledger().signed(
            Domain::Heartbeat,
            &subject(network, number, heartbeat.checkpoint),
            &heartbeat.signature,
        ) {
            let previous = self.newest.as_ref().map(|newest| newest.heartbeat.number());
            self.newest = Some(Newest { heartbeat, previous, at: clock.now(), only_way: Some(peer) });
            self.streak = self.streak.saturating_add(1);
        } else {
            link.ignored_until = clock.now() + Timer::Heartbeat.period();
        }
    }

    /// The ledger calls this in each flush while it serves. A new link gets a heartbeat of its own, since those behind it may
    /// have seen the last one lapse.
    pub fn beat(&mut self, clock: &Clock, network: &Network, key: &SecretKey, minute: u32, checkpoint: u64) {
        self.streak = u32::MAX;
        let last = self.newest.as_ref();
        let is_for_all = last.is_none() || clock.expired(Timer::Heartbeat, self.told_all_at);
        let has_new_link = self.links.values().any(|link| !link.has_had_new);
        let is_for_new_links = has_new_link && last.is_some_and(|last| clock.expired(Timer::HeartbeatGap, last.at));
        if !is_for_all && !is_for_new_links {
            return;
        }
        let serial = last.filter(|last| last.heartbeat.minute == minute).map_or(0, |last| last.heartbeat.serial + 1);
        let signature = key.sign(Domain::Heartbeat, &subject(network, (minute, serial), checkpoint));
        let heartbeat = Heartbeat { minute, serial, checkpoint, signature };
        self.newest = Some(Newest { heartbeat, previous: None, at: clock.now(), only_way: None });
        for link in self.links.values_mut() {
            if link.has_had_new && !is_for_all {
                link.told = heartbeat.number();
            }
            link.has_had_new = true;
        }
        if is_for_all {
            self.told_all_at = clock.now();
            clock.wake_after(Timer::Heartbeat);
        }
    }

    /// Any other device calls this. A village that is cut off learns that from the distance, and need not wait for the silence.
    /// A distance may be a lie, so it never brings a heartbeat back to life.
    pub fn review(&mut self, clock: &Clock, has_distance: bool) {
        let Some(newest) = &mut self.newest else { return };
        if has_distance {
            newest.only_way = None;
        }
        let has_way = has_distance || newest.only_way.is_some_and(|peer| self.links.contains_key(&peer));
        if self.streak > 0 && (!has_way || clock.expired(Timer::LiveHeartbeat, newest.at)) {
            self.streak = 0;
        }
    }

    /// The live heartbeat, for each neighbour that has not had it. One that sent the last gets a moment to send this too.
    pub fn take_due(&mut self, clock: &Clock) -> Vec<(Peer, Heartbeat)> {
        let mut due = Vec::new();
        let (Some(heartbeat), Some(newest)) = (self.live(), &self.newest) else { return due };
        for (peer, link) in &mut self.links {
            let has_it = link.told == heartbeat.number() || link.heard == heartbeat.number();
            let may_send_it = link.yields && newest.previous == Some(link.heard);
            if !has_it && (!may_send_it || clock.expired(Timer::SharedAnswer, newest.at)) {
                link.told = heartbeat.number();
                due.push((*peer, heartbeat));
            }
        }
        due
    }
}

fn subject(network: &Network, (minute, serial): Number, checkpoint: u64) -> Hash {
    network.subject(&[&minute.to_le_bytes()[..], &serial.to_le_bytes(), &checkpoint.to_le_bytes()].concat())
}
