//! How far each kind of node is said to be, and so which link an ask takes.
//!
//! It is a distance-vector protocol with split horizon and hold-down, as RIP is. A device that finds its distance counting to
//! infinity claims none for a few seconds, which ends the count in a few messages.
//!
//! **Invariant.** A device tells each neighbour one more than the least that the others have told it, so a liar can lower a
//! distance but not raise one. A liar can provoke hold-downs, but they are rationed, and a claim outlasts them.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::rate::{Bucket, Rate};
use crate::timer::{Clock, Timer};
use crate::wire::Offence;
use crate::{LinkId, Neighbour, Tier};

const INFINITE: u8 = 65;
/// A distance that has risen so many times in a run is most likely counting to infinity.
const COUNTING_RISES: u32 = 3;
const HOLD_DOWNS: Rate = Rate::new(2, 60_000);
/// By how much a distance on a link may rise. It can fall only as far as it has risen, so this bounds what flapping costs.
const RISES: Rate = Rate::new(8 * INFINITE as u32, 4_000);
/// The announcements that a link may bring: twice what an honest one can, and at once all that a stalled link can have queued.
const HEARD: Rate = Rate::new(512, 50);
/// A phone that has moved is likely to move again.
const MOVING: Surcharge = Surcharge { links: 12, up_to: 32 };
/// A closed key relays only as a last resort.
const CLOSED: Surcharge = Surcharge { links: 32, up_to: 40 };

/// The start of a device's address.
pub type Name = [u8; 4];

/// How far a device is from the nodes that can answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Distances {
    /// The links to the nearest node of each [`Tier`], in that order. More than 64 means that there is none.
    pub links: [u8; 3],
    /// The best of those nodes, or the gateway if that is the ledger. Two neighbours that name different ones are on a border.
    pub end: Name,
}

/// The links that lead to one tier.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Ways {
    first: Option<LinkId>,
    second: Option<LinkId>,
    /// A link that has brought an answer where the nearest brought none.
    detour: Option<LinkId>,
    /// All whose neighbours claim a distance.
    pub claiming: Vec<LinkId>,
}

/// One device's distances.
#[derive(Default)]
pub(crate) struct Router {
    links: BTreeMap<LinkId, Link>,
    targets: [Target; 3],
    me: Name,
    own: Option<Tier>,
    is_moving: bool,
    pub is_last_resort: bool,
    /// When the link to a next hop ended, while that may be about to come back.
    repairing_since: Option<Duration>,
    /// Grows whenever the ways have been chosen again.
    pub revision: u64,
    /// Whether the ways must be chosen again.
    has_news: bool,
}

struct Link {
    neighbour: Neighbour,
    up_at: Duration,
    claimed: Distances,
    told: Distances,
    told_at: Option<Duration>,
    rises: [Bucket; 3],
    heard: Bucket,
}

/// What is known of one tier.
#[derive(Default)]
struct Target {
    ways: Ways,
    distance: Option<u8>,
    /// The distance by the second link, which is what the first is told.
    runner_up: Option<u8>,
    lost_at: Option<Duration>,
    /// The distance before the present run of rises. A way that is no longer cannot lead back through this device.
    before_rises: u8,
    rises: u32,
    rose_at: Duration,
    /// When it last seemed to be counting to infinity, and when a hold-down began for that.
    counted_at: Option<Duration>,
    held_down_at: Option<Duration>,
    hold_downs: Bucket,
    /// When the nearest link last brought an answer, and when the detour did.
    answered_at: Option<Duration>,
    detour: Option<(LinkId, Duration)>,
}

/// Extra links that make a way less attractive. They stop short of infinity, so that they do not hide a node.
struct Surcharge {
    links: u8,
    up_to: u8,
}

impl Distances {
    /// No node is in reach.
    pub const NONE: Self = Self { links: [INFINITE; 3], end: [0; 4] };
    /// The ledger's own.
    pub const AT_LEDGER: Self = Self { links: [0; 3], end: [0; 4] };

    /// The best kind of node in reach, and the links to it.
    pub fn best(self) -> Option<(Tier, u8)> {
        Tier::ALL.into_iter().zip(self.links).rfind(|(_, links)| *links < INFINITE)
    }
}

impl Ways {
    /// The detour and the nearest link, for what has come by the link `except`. An ask takes both, since the detours of
    /// different devices can form a loop, and since the nearest link must have a chance to show that it works again.
    pub fn next_hops(&self, except: Option<LinkId>) -> [Option<LinkId>; 2] {
        let detour = if self.detour == except { None } else { self.detour };
        [detour, if self.first == except { self.second } else { self.first }]
    }
}

impl Router {
    pub fn new(me: Name) -> Self {
        Self { me, ..Self::default() }
    }

    pub fn note_announced(&mut self, id: LinkId, told: Distances) {
        self.links.entry(id).and_modify(|link| link.told = told);
    }

    pub fn claimed_by(&self, id: LinkId) -> Option<Distances> {
        Some(self.links.get(&id)?.claimed)
    }

    pub fn link_up(&mut self, now: Duration, id: LinkId, neighbour: Neighbour) {
        let (claimed, told) = (Distances::NONE, Distances::NONE);
        let (rises, heard) = Default::default();
        self.links.insert(id, Link { neighbour, up_at: now, claimed, told, told_at: None, rises, heard });
    }

    pub fn link_down(&mut self, now: Duration, id: LinkId) {
        let Some(link) = self.links.remove(&id) else { return };
        // A link that keeps coming and going must not hide the lesser nodes, and a node that restarts is slow to serve again.
        let was_relay =
            self.targets.iter().zip(link.claimed.links).any(|(it, links)| it.ways.first == Some(id) && links > 0);
        if was_relay && now >= link.up_at + Timer::Claim.period() {
            self.repairing_since = Some(now);
        }
        self.has_news = true;
    }

    pub fn hear(&mut self, now: Duration, id: LinkId, distances: Distances) -> Result<(), Offence> {
        let Some(link) = self.links.get_mut(&id) else { return Ok(()) };
        if !link.heard.take(HEARD, now) {
            return Err(Offence::TooManyDistances);
        }
        (link.claimed, self.has_news) = (distances, true);
        Ok(())
    }

    pub fn set_own(&mut self, own: Option<Tier>) {
        (self.own, self.has_news) = (own, true);
    }

    pub fn set_moving(&mut self, is_moving: bool) {
        self.is_moving = is_moving;
    }

    /// A link has been the first to bring a full answer to an ask that came at `asked_at`. It becomes the detour if the asker
    /// had widened that ask, and the nearest link has brought no answer in all that time.
    pub fn note_answer(&mut self, now: Duration, id: LinkId, tier: Tier, asked_at: Duration, is_widened: bool) {
        let target = &mut self.targets[tier as usize];
        if target.ways.first == Some(id) {
            (target.answered_at, target.detour) = (Some(now), None);
        } else if target.ways.detour == Some(id) || (is_widened && target.answered_at < Some(asked_at)) {
            target.detour = Some((id, now));
        }
        self.has_news |= target.detour.map(|(id, _)| id) != target.ways.detour;
    }

    pub fn ways(&self, tier: Tier) -> &Ways {
        &self.targets[tier as usize].ways
    }

    pub fn distance(&self, tier: Tier) -> Option<u8> {
        self.targets[tier as usize].distance
    }

    /// Whether such a node is said to be in reach, or was a moment ago.
    pub fn is_claimed(&self, tier: Tier) -> bool {
        let target = &self.targets[tier as usize];
        target.distance.is_some() || target.lost_at.is_some()
    }

    pub fn is_losing(&self, tier: Tier) -> bool {
        self.targets[tier as usize].counted_at.is_some()
    }

    /// Takes in all news and timers. Returns whether any ways have changed.
    pub fn review(&mut self, clock: &mut Clock) -> bool {
        for target in &mut self.targets {
            if target.detour.is_some_and(|(_, since)| clock.is_older(Timer::Detour, since)) {
                (target.detour, self.has_news) = (None, true);
            }
        }
        let mut has_changed = false;
        if std::mem::take(&mut self.has_news) {
            self.revision += 1;
            for tier in Tier::ALL {
                has_changed |= self.choose(clock, tier);
            }
        }
        for target in &mut self.targets {
            target.lost_at.take_if(|at| clock.expired(Timer::Claim, *at));
            // Nobody has heard of the loss during a repair.
            if self.repairing_since.is_some() && target.held_down_at.is_some() {
                target.held_down_at = self.repairing_since.map(|at| at + Timer::Repair.period());
            }
            target.held_down_at.take_if(|at| clock.expired(Timer::HoldDown, *at));
            self.revision += u64::from(target.counted_at.take_if(|at| clock.expired(Timer::Claim, *at)).is_some());
        }
        self.repairing_since.take_if(|at| clock.expired(Timer::Repair, *at));
        has_changed
    }

    fn choose(&mut self, clock: &Clock, tier: Tier) -> bool {
        let target = &mut self.targets[tier as usize];
        // Among equals the present next hop stays, since each change sends the waiting asks again.
        let offers = self.links.iter().filter_map(|(id, link)| Some((link.distance(tier)?, *id)));
        let mut offers = Vec::from_iter(offers);
        offers.sort_by_key(|(links, id)| (*links, Some(*id) != target.ways.first, Some(*id) != target.ways.second));
        target.runner_up = offers.get(1).map(|(links, _)| *links);
        let distance = if self.own >= Some(tier) { Some(0) } else { offers.first().map(|(links, _)| *links) };
        target.follow(clock, distance);

        let mut claiming = Vec::from_iter(offers.iter().map(|(_, id)| *id));
        let (first, second) = (claiming.first().copied(), claiming.get(1).copied());
        claiming.sort();
        let detour = target.detour.map(|(id, _)| id).filter(|id| claiming.contains(id));
        let ways = Ways { first, second, detour, claiming };
        let has_changed = ways != target.ways;
        target.ways = ways;
        has_changed
    }

    /// The announcement that is due on a link. Only a rise is ever held back for long.
    pub fn take_due(&mut self, clock: &mut Clock, id: LinkId) -> Option<Distances> {
        let mut next = Distances { links: Tier::ALL.map(|tier| self.offer(tier, id)), ..Distances::NONE };
        if let Some((tier, _)) = next.best() {
            next.end = self.end(tier, id);
        }
        let link = self.links.get_mut(&id)?;
        let mut gap = Timer::AnnounceShorter;
        for ((next, told), rises) in next.links.iter_mut().zip(link.told.links).zip(link.rises) {
            if *next > told && (self.repairing_since.is_some() || !clock.reached(rises.ready_at(RISES))) {
                *next = told;
            }
            if *next > told || (told == INFINITE && *next < told) {
                gap = Timer::Announce;
            }
        }
        if self.repairing_since.is_some() && next.links == link.told.links {
            next.end = link.told.end;
        }
        if next == link.told || link.told_at.is_some_and(|at| !clock.expired(gap, at)) {
            return None;
        }
        for ((next, told), rises) in next.links.iter().zip(link.told.links).zip(&mut link.rises) {
            rises.spend(RISES, clock.now, next.saturating_sub(told).into());
        }
        (link.told, link.told_at) = (next, Some(clock.now));
        Some(next)
    }

    /// The end that a neighbour should be told of. A device beside the ledger is itself the gateway.
    fn end(&self, tier: Tier, to: LinkId) -> Name {
        let [_, nearest] = self.ways(tier).next_hops(Some(to));
        match nearest.and_then(|id| self.claimed_by(id)) {
            _ if self.own == Some(Tier::Ledger) => Distances::AT_LEDGER.end,
            Some(theirs) if self.own < Some(tier) && theirs.end != Distances::AT_LEDGER.end => theirs.end,
            _ => self.me,
        }
    }

    /// The distance that a neighbour should be told.
    fn offer(&self, tier: Tier, to: LinkId) -> u8 {
        let target = &self.targets[tier as usize];
        if self.own >= Some(tier) {
            return self.is_last_resort.into();
        }
        match if target.ways.first == Some(to) { target.runner_up } else { target.distance } {
            Some(_) if target.held_down_at.is_some() => INFINITE,
            Some(links) if self.is_moving => MOVING.add_to(links),
            Some(links) => links,
            None => INFINITE,
        }
    }
}

impl Link {
    /// This device's distance by this link.
    fn distance(&self, tier: Tier) -> Option<u8> {
        let links = self.claimed.links[tier as usize].saturating_add(1);
        match self.neighbour {
            _ if links >= INFINITE => None,
            Neighbour::Open => Some(links),
            // Nobody takes a closed key's own answers.
            Neighbour::Closed if links == 1 => None,
            Neighbour::Closed => Some(CLOSED.add_to(links)),
        }
    }
}

impl Target {
    fn follow(&mut self, clock: &Clock, distance: Option<u8>) {
        let has_risen = distance.unwrap_or(INFINITE) > self.distance.unwrap_or(INFINITE);
        let before = std::mem::replace(&mut self.distance, distance);
        if !has_risen {
            if distance.is_some_and(|links| links <= self.before_rises) {
                (self.held_down_at, self.counted_at, self.rises) = (None, None, 0);
            }
            return;
        }
        if self.counted_at.is_none() && (self.rises == 0 || clock.is_older(Timer::HoldDown, self.rose_at)) {
            (self.rises, self.before_rises) = (0, before.unwrap_or(0));
        }
        self.rises += 1;
        self.rose_at = clock.now;
        if distance.is_none() {
            self.lost_at = Some(clock.now);
        }
        let is_losing = distance.is_none() || self.rises >= COUNTING_RISES;
        if is_losing {
            self.counted_at = Some(clock.now);
        }
        if is_losing && self.held_down_at.is_none() && self.hold_downs.take(HOLD_DOWNS, clock.now) {
            self.held_down_at = Some(clock.now);
        }
    }
}

impl Surcharge {
    fn add_to(&self, links: u8) -> u8 {
        (links + self.links).min(self.up_to).max(links)
    }
}
