//! Signed proof that the ledger is in reach.
//!
//! A distance is a neighbour's word, and a heartbeat is the ledger's. It goes to every neighbour, needs no credit and waits
//! in no queue of the table, so one honest path brings it.
//!
//! **Invariant.** A heartbeat counts only if the ledger signed it within minutes of this device's calendar, and only for
//! [`Timer::LiveHeartbeat`] after it came. A distance can end it sooner, but never brings it back.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::distances::Router;
use crate::timer::{Clock, Timer};
use crate::{Costs, Host, LinkId, Tier};

const MOST_BODY_BYTES: usize = 128;

/// The ledger's word that it is running.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// By the ledger's calendar, since 1970.
    pub minute: u64,
    /// How many it has signed before in that minute.
    pub serial: u32,
    /// Its last checkpoint, and its signature. Only the hosts read it.
    pub body: Vec<u8>,
}

/// A heartbeat's minute and serial.
type Number = (u64, u32);

/// One device's part in spreading them.
#[derive(Default)]
pub(crate) struct Heartbeats {
    newest: Option<Heartbeat>,
    newest_at: Duration,
    /// The link that brought it, and whether the ledger has had a finite distance since.
    came_by: Option<LinkId>,
    has_had_distance: bool,
    /// How many have come in a row, each before the last had lapsed. It is 0 if the newest has lapsed.
    streak: u32,
    /// When one last came that is too far from this device's calendar to be believed, unless that is long ago.
    misdated_at: Option<Duration>,
    links: BTreeMap<LinkId, Link>,
    /// At the ledger: when it last signed one for all its links.
    told_all_at: Option<Duration>,
}

struct Link {
    /// Whether the newest has yet to cross it.
    is_owed: bool,
    /// At the ledger: whether none has been signed since it came up.
    is_new: bool,
    /// When it last brought a false one, since each costs a signature check.
    failed_at: Option<Duration>,
}

impl Heartbeat {
    fn number(&self) -> Number {
        (self.minute, self.serial)
    }
}

impl Heartbeats {
    /// It gets only later heartbeats, since this device may have walked away from the ledger.
    pub fn link_up(&mut self, id: LinkId) {
        self.links.insert(id, Link { is_owed: false, is_new: true, failed_at: None });
    }

    pub fn link_down(&mut self, id: LinkId) {
        self.links.remove(&id);
    }

    /// The newest, unless it has lapsed.
    pub fn live(&self) -> Option<&Heartbeat> {
        if self.streak > 0 { self.newest.as_ref() } else { None }
    }

    /// Whether any come at all. It proves nothing, but a wallet with a wrong calendar has no better reason to expect a stamp.
    pub fn are_coming(&self) -> bool {
        self.streak > 0 || self.misdated_at.is_some()
    }

    /// A walker can bring one heartbeat to a village that is cut off. Only a path brings the next in time.
    pub fn is_steady(&self) -> bool {
        self.streak > 1
    }

    /// A false one is no offence, since it may be of a ledger key that only one end knows.
    pub fn hear(&mut self, clock: &Clock, host: &mut dyn Host, costs: &mut Costs, id: LinkId, heartbeat: Heartbeat) {
        let Some(link) = self.links.get_mut(&id) else { return };
        let known = self.newest.as_ref().map(Heartbeat::number).filter(|(minute, _)| clock.is_current(*minute));
        if known == Some(heartbeat.number()) {
            link.is_owed = false;
        }
        if !clock.is_current(heartbeat.minute) {
            self.misdated_at = Some(clock.now);
        }
        let is_news = clock.is_current(heartbeat.minute) && Some(heartbeat.number()) > known;
        let is_ignored = link.failed_at.is_some_and(|at| !clock.is_older(Timer::Heartbeat, at));
        if !is_news || is_ignored || heartbeat.body.len() > MOST_BODY_BYTES {
            return;
        }
        costs.answers_checked += 1;
        if !host.is_good_heartbeat(&heartbeat) {
            link.failed_at = Some(clock.now);
            return;
        }
        let has_lapsed = clock.is_older(Timer::LiveHeartbeat, self.newest_at);
        self.streak = if has_lapsed { 1 } else { self.streak.saturating_add(1) };
        (self.newest, self.newest_at) = (Some(heartbeat), clock.now);
        (self.came_by, self.has_had_distance) = (Some(id), false);
        for (other, link) in &mut self.links {
            link.is_owed = *other != id;
        }
    }

    /// The ledger calls this. A new link gets a heartbeat of its own, since those behind it may have seen the last one lapse.
    pub fn beat(&mut self, clock: &mut Clock, host: &mut dyn Host) {
        let is_for_all = self.told_all_at.is_none_or(|at| clock.expired(Timer::Heartbeat, at));
        let has_new_link = self.links.values().any(|link| link.is_new);
        if !(is_for_all || (has_new_link && clock.expired(Timer::HeartbeatGap, self.newest_at))) {
            return;
        }
        let minute = clock.minute();
        let serial = self.newest.as_ref().filter(|last| last.minute == minute).map_or(0, |last| last.serial + 1);
        self.newest = Some(Heartbeat { minute, serial, body: host.sign_heartbeat(minute, serial) });
        (self.newest_at, self.streak) = (clock.now, u32::MAX);
        for link in self.links.values_mut() {
            (link.is_owed, link.is_new) = (is_for_all || link.is_new, false);
        }
        if is_for_all {
            self.told_all_at = Some(clock.now);
            clock.expired(Timer::Heartbeat, clock.now);
        }
    }

    /// Any other device calls this. A village that is cut off learns that from the distance, and need not wait for the
    /// silence. But a heartbeat may outrun the distance, or go further than any, so it counts while its link stands.
    pub fn review(&mut self, clock: &mut Clock, router: &Router) {
        self.misdated_at.take_if(|at| clock.expired(Timer::LiveHeartbeat, *at));
        let has_distance = router.distance(Tier::Ledger).is_some();
        self.has_had_distance |= has_distance;
        let has_link = self.came_by.is_some_and(|id| self.links.contains_key(&id));
        let has_way = has_distance || has_link && (router.is_claimed(Tier::Ledger) || !self.has_had_distance);
        if self.streak > 0 && (!has_way || clock.expired(Timer::LiveHeartbeat, self.newest_at)) {
            self.streak = 0;
        }
    }

    pub fn take_due(&mut self, id: LinkId) -> Option<Heartbeat> {
        let is_owed = std::mem::take(&mut self.links.get_mut(&id)?.is_owed);
        if is_owed { self.live().cloned() } else { None }
    }
}
