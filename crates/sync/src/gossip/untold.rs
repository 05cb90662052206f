//! The news that one neighbour has not been told yet, and which of it to tell.
//!
//! At a peak, telling everybody everything fills the links. While checkpoints flow that is needless: what was signed
//! far away has a gateway nearer to it, and will soon come anchored, at a twentieth of the bytes. So what far
//! news is not withheld altogether is rationed, nearest first.

use std::collections::BTreeMap;

use kestrel_lattice::{BlockStore, Lattice, Ref};

use super::Item;

/// News that has made no more hops than this is never held back.
pub(super) const NEAR: u8 = 2;
/// How much of the rest is told at a time: somewhat more than an ordinary day brings.
const RATION: usize = 20;
/// Far news that has been passed over this often has evidently found no gateway.
const MOST_TURNS: u8 = 30;

#[derive(Default)]
pub(super) struct Untold(BTreeMap<Item, Rumour>);

#[derive(Default)]
struct Rumour {
    hops: u8,
    turns: u8,
    held: Option<Ref>,
}

impl Untold {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn add(&mut self, item: Item, hops: u8) {
        self.0.insert(item, Rumour { hops, ..Rumour::default() });
    }

    pub fn remove(&mut self, item: &Item) {
        self.0.remove(item);
    }

    /// What to tell now, each with its hops.
    pub fn take(&mut self, lattice: &Lattice<impl BlockStore>, relays: bool, is_fed: bool) -> Vec<(Item, u8)> {
        let (mut news, mut far) = (Vec::new(), Vec::new());
        let pairs = self.0.keys().zip(self.0.keys().skip(1));
        let mut covered = pairs.map(|(item, next)| next.after(item).is_some()).collect::<Vec<_>>().into_iter();
        self.0.retain(|item, rumour| {
            // A later head of the same account brings this one with it, under one signature.
            let is_covered = covered.next() == Some(true);
            let is_fresh = rumour.held.is_none();
            rumour.held = rumour.held.or_else(|| item.find_block(lattice));
            let is_contested = |at| lattice.is_forked(lattice.record(at).account);
            let is_urgent = is_fresh && rumour.held.is_none_or(is_contested);
            // The feed carries what is anchored, and the ledger is about to anchor whatever nobody contests.
            if !is_urgent && (is_covered || !relays || rumour.held.is_some_and(|at| lattice.status(at).is_final)) {
                return false;
            }
            rumour.turns += 1;
            if is_urgent || !is_fed || rumour.hops <= NEAR || rumour.turns > MOST_TURNS {
                news.push((*item, rumour.hops));
                return false;
            }
            far.push((rumour.hops, *item));
            true
        });
        if far.len() > RATION {
            far.select_nth_unstable(RATION);
        }
        for (hops, item) in far.into_iter().take(RATION) {
            self.0.remove(&item);
            news.push((item, hops));
        }
        news
    }
}
