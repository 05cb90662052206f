//! Whether a device has started together with its neighbours, as after a power cut.
//!
//! A mesh that is starting up is in pieces, and each piece looks cut off. Its roads will soon carry every phone's first queries.
//! So such a device keeps back what it would say to a walker, and takes its head query to the nearest certified node.
//! The full nodes are the last to start, so it asks a far node only after a while, in which a nearer one is likely to come.
//! It is all hearsay, and only ever costs a bounded time. See `journal/stamped-heads.md` and `journal/power-cut-waiting.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_light::{Destination, Route};
use kestrel_sync::{Clock, Timer};
use serde::{Deserialize, Serialize};

/// A village is starting up once devices have started in so many different seconds. If all start at once, it has no pieces.
const STAGGERED_STARTS: usize = 3;
/// A node that is at most so many links away is asked at once.
pub(crate) const NEAR_LINKS: usize = 4;

/// Sent on a new link by a device that has lately started.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct JustStarted {
    seconds_ago: u16,
    is_village_starting: bool,
}

#[derive(Default)]
pub(crate) struct StartUp {
    /// When its first neighbours started, in steps of two seconds from its own start.
    starts: BTreeSet<i64>,
    is_in_crowd: bool,
    /// When a link last came up to such a neighbour, once the starts are known to be staggered.
    last_link_at: Option<Duration>,
    /// When a node first came in reach, and for how long from then its distance puts the first queries off.
    nearer_node_wait: Option<(Duration, Duration)>,
    /// Since when the owner's head query has waited at a kiosk, or for a nearer node.
    head_query_waits_since: Option<Duration>,
    /// Whether that has outlasted her short waits.
    is_wait_long: bool,
}

impl StartUp {
    /// What to say on a new link.
    pub fn greeting(&self, clock: &Clock) -> Option<JustStarted> {
        if !self.has_just_started(clock) {
            return None;
        }
        let seconds_ago = clock.now().as_secs().try_into().unwrap_or(u16::MAX);
        Some(JustStarted { seconds_ago, is_village_starting: self.is_village_starting(clock) })
    }

    pub fn hear(&mut self, clock: &Clock, theirs: JustStarted) {
        if !self.has_just_started(clock) {
            return;
        }
        self.is_in_crowd = true;
        if self.starts.len() < STAGGERED_STARTS {
            self.starts.extend([0, (clock.now().as_secs() as i64 - i64::from(theirs.seconds_ago)) / 2]);
        }
        if theirs.is_village_starting || self.last_link_at.is_some() || self.starts.len() >= STAGGERED_STARTS {
            self.last_link_at = Some(clock.now());
        }
    }

    /// The ledger has answered the owner's head query. She may have to ask again in the first minutes, and so may the crowd.
    pub fn note_answered(&mut self, clock: &Clock) {
        if clock.now() >= Timer::LongestStartingVillage.period() {
            self.is_in_crowd = false;
        }
    }

    /// Whether a neighbour started at about the same time as this device.
    pub fn is_in_crowd(&self) -> bool {
        self.is_in_crowd
    }

    /// Whether the crowd has started one after another, so that its mesh has been in pieces.
    pub fn was_staggered(&self) -> bool {
        self.is_in_crowd && self.last_link_at.is_some()
    }

    /// Some node is in reach. There may be no route to it for a moment, since a distance spreads sooner.
    pub fn note_node_in_reach(&mut self, clock: &Clock, route: Option<&Route>) {
        if self.nearer_node_wait.is_none() && !self.is_village_starting(clock) {
            return;
        }
        let (_, wait) = self.nearer_node_wait.get_or_insert((clock.now(), Timer::RouteMemory.period()));
        if let Some(route) = route {
            // A query to the gateway is the last, so there is less to gain.
            let longest = if route.destination == Destination::Ledger {
                Timer::NearerThanGateway
            } else {
                Timer::LongestNearerNode
            };
            let far_links = route.links().saturating_sub(NEAR_LINKS) as u32;
            *wait = longest.period().min(Timer::NearerNode.period() * far_links);
        }
    }

    /// Whether a query along the route is to wait for a nearer node.
    pub fn awaits_nearer_node(&self, clock: &Clock) -> bool {
        self.nearer_node_wait.is_some_and(|(since, wait)| !clock.is_fallback_due(since, wait))
    }

    pub fn note_head_query(&mut self, clock: &Clock, is_waiting: bool) {
        self.head_query_waits_since = if is_waiting { self.head_query_waits_since.or(Some(clock.now())) } else { None };
        self.is_wait_long = self.head_query_waits_since.is_some_and(|since| clock.expired(Timer::HeadReplies, since));
    }

    /// The longest that an owner who is listening may sleep. A whole catchment's wake-ups would keep the full nodes that it
    /// waits for off the processor. Only [`Timer::Awake`] of each sleep counts towards a time-out.
    pub fn longest_sleep(&self) -> Duration {
        if self.awaits_stamp() && self.is_wait_long { Timer::AwakeInCrowd } else { Timer::Awake }.period()
    }

    /// Whether the owner waits for her kiosk's stamp or for a nearer node, together with such a crowd.
    pub fn awaits_stamp(&self) -> bool {
        self.head_query_waits_since.is_some() && self.was_staggered()
    }

    /// Whether links to such neighbours keep coming.
    pub fn is_village_starting(&self, clock: &Clock) -> bool {
        self.last_link_at.is_some_and(|at| !clock.expired(Timer::StartingVillage, at))
            && !clock.expired(Timer::LongestStartingVillage, Duration::ZERO)
    }

    fn has_just_started(&self, clock: &Clock) -> bool {
        clock.now() < Timer::JustStarted.period() || self.is_village_starting(clock)
    }
}
