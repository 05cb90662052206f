//! Far news that is kept from all neighbours but those on the way to the ledger.
//!
//! While checkpoints flow, a block that was signed far away comes anchored within seconds, at a twentieth of the bytes
//! and with no signature of its own to check. So it is told to the others only if that fails to happen.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{BlockStore, Lattice, Ref};

use super::{BACKLOG, Item};

/// News that is not final after this long has evidently found no gateway.
const LONGEST: Duration = Duration::from_secs(10);

/// News, with the hops that it has made.
type News = (Item, u8);

#[derive(Default)]
pub(super) struct Withheld {
    fresh: Vec<News>,
    /// In order of arrival, each with the time at which it is due.
    kept: BTreeMap<Ref, (News, Duration)>,
}

impl Withheld {
    pub fn add(&mut self, news: News) {
        self.fresh.extend((self.fresh.len() + self.kept.len() < BACKLOG).then_some(news));
    }

    pub fn contains(&self, at: Ref) -> bool {
        self.kept.contains_key(&at)
    }

    /// What the feed will not carry: forks, checkpoints, and all that is overdue, or everything unless `is_sparing`.
    pub fn release(&mut self, lattice: &Lattice<impl BlockStore>, now: Duration, is_sparing: bool) -> Vec<News> {
        let is_contested = |at| lattice.is_forked(lattice.record(at).account);
        let mut released = Vec::new();
        for news in self.fresh.drain(..) {
            match news.0.find_block(lattice).filter(|at| !is_contested(*at)) {
                Some(at) => _ = self.kept.insert(at, (news, now + LONGEST)),
                None => released.push(news),
            }
        }
        while let Some(oldest) = self.kept.first_entry().filter(|oldest| !is_sparing || now >= oldest.get().1) {
            let (news, _) = oldest.remove();
            let is_news = |at| is_contested(at) || !lattice.status(at).is_final;
            released.extend(news.0.find_block(lattice).is_some_and(is_news).then_some(news));
        }
        released
    }
}
