//! Keeps a device from trying, one after another, all the routes over a link that has broken.
//!
//! On slow links such stale routes outrun their withdrawals, and wander for minutes. So a device that gives up a route names the
//! link that broke, as in BGP's root cause notification. See `journal/healing.md`.
//!
//! That is hearsay. It is believed only from a next hop that has not been penalised, which could as well drop the device's queries.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_sync::{Clock, Timer};
use serde::{Deserialize, Serialize};

use crate::Route;

/// So many are remembered. A gateway that dies breaks about six.
const MOST_BREAKS: usize = 16;

/// Two neighbours on a [`Route`]'s path, in its order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathLink(pub [[u8; 4]; 2]);

#[derive(Default)]
pub(crate) struct BrokenLinks(VecDeque<Break>);

struct Break {
    link: PathLink,
    at: Duration,
    /// How many links the next hop's route had then.
    route_links: usize,
}

impl Break {
    /// Stale routes take as much longer to die out as the devices are slow.
    fn forgotten_at(&self, clock: &Clock) -> Duration {
        clock.fallback_at(self.at, Timer::Relink.period())
    }
}

impl PathLink {
    pub(crate) fn is_on(self, route: &Route) -> bool {
        route.path.windows(2).any(|ends| ends == self.0)
    }
}

impl BrokenLinks {
    /// The next hop's route has been lost with this link.
    pub fn note(&mut self, clock: &Clock, link: PathLink, lost: &Route) {
        self.0.push_front(Break { link, at: clock.now(), route_links: lost.links() });
        self.0.truncate(MOST_BREAKS);
    }

    /// Whether a neighbour's route is left over from before a break. If the link heals, its routes are new and no longer than before.
    pub fn is_stale(&self, route: &Route, heard_at: Duration) -> bool {
        self.0.iter().any(|it| (heard_at < it.at || route.links() > it.route_links) && it.link.is_on(route))
    }

    /// The latest broken link on a route.
    pub fn find_on(&self, route: &Route) -> Option<PathLink> {
        self.0.iter().map(|it| it.link).find(|link| link.is_on(route))
    }

    pub fn forget_old(&mut self, clock: &Clock) {
        self.0.retain(|it| clock.now() < it.forgotten_at(clock));
    }

    /// When the next is forgotten.
    pub fn next_expiry(&self, clock: &Clock) -> Option<Duration> {
        Some(self.0.back()?.forgotten_at(clock))
    }
}
