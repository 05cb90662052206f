//! Which of a bundle's blocks are left out, because their account has no room under its caps.
//!
//! A proof covers a whole segment, and one segment may follow another. So such an account keeps only what the bundle's
//! checkpoints name, with all that leads to that. The other accounts are not touched.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_coder::Entry;
use kestrel_lattice::{Acct, Address, BlockStore, Lattice};

use super::graph::{Cursor, Hashed, Target};
use crate::cap::{Tally, could_exceed, is_agency};

impl Hashed {
    /// For each segment, the end of the entries that the bundle's checkpoints need.
    pub fn anchored_ends(&self) -> Vec<u32> {
        let mut ends: Vec<u32> = self.segments.iter().map(|segment| segment.start).collect();
        for mut target in self.checkpoint_heads() {
            while let Target::Entry(entry) = target {
                let segment = self.segment_with(entry);
                let has_its_base = ends[segment] > self.segments[segment].start;
                ends[segment] = ends[segment].max(entry + 1);
                if has_its_base {
                    break;
                }
                target = self.graph.bases[segment];
            }
        }
        ends
    }

    /// The accounts that the bundle would take past a cap.
    pub fn accounts_past_caps(&self, lattice: &Lattice<impl BlockStore>, anchored_ends: &[u32]) -> BTreeSet<Address> {
        let (mut suspects, mut refused) = (self.suspects(lattice, anchored_ends), BTreeSet::new());
        // To leave an account out makes claims of its sends count against their own accounts.
        while !suspects.is_empty() {
            let newly_refused = self.tally(lattice, anchored_ends, &suspects, &refused);
            if newly_refused.is_empty() {
                break;
            }
            suspects.retain(|account| !newly_refused.contains(account));
            refused.extend(newly_refused);
        }
        refused
    }

    /// A segment's account.
    pub fn owner(&self, segment: usize) -> Address {
        self.graph.accounts[self.segments[segment].account as usize].address
    }

    /// The accounts that have enough entries to pass a cap. A hostile account table may name one more than once.
    fn suspects(&self, lattice: &Lattice<impl BlockStore>, anchored_ends: &[u32]) -> BTreeSet<Address> {
        let mut entries: BTreeMap<Address, (Option<Acct>, u32)> = BTreeMap::new();
        for (segment, anchored_end) in self.segments.iter().zip(anchored_ends) {
            if *anchored_end < segment.end {
                let account = &self.graph.accounts[segment.account as usize];
                let here = || account.here.or_else(|| lattice.account(&account.address));
                entries.entry(account.address).or_insert_with(|| (here(), 0)).1 += segment.end - anchored_end;
            }
        }
        entries.retain(|address, (here, count)| could_exceed(lattice, *here, *count) && !is_agency(lattice, address));
        entries.into_keys().collect()
    }

    /// Those of `suspects` that would pass a cap, if the accounts in `refused` are left out.
    fn tally(
        &self,
        lattice: &Lattice<impl BlockStore>,
        anchored_ends: &[u32],
        suspects: &BTreeSet<Address>,
        refused: &BTreeSet<Address>,
    ) -> BTreeSet<Address> {
        let is_unheld = |source: Target| {
            let is_brought = matches!(source, Target::Entry(entry) if {
                let segment = self.segment_with(entry);
                entry < anchored_ends[segment] || !refused.contains(&self.owner(segment))
            });
            !is_brought && lattice.find(&self.id(source)).is_none()
        };
        let opened: BTreeSet<Address> = self.graph.opens.iter().map(|open| open.key.address()).collect();
        let mut tallies: BTreeMap<Address, Tally> = suspects.iter().map(|it| (*it, Tally::new(lattice, it))).collect();
        let of_suspects = (0..self.segments.len()).filter(|segment| suspects.contains(&self.owner(*segment)));
        let mut cursors: BTreeMap<usize, Cursor> = of_suspects.map(|it| (it, self.segments[it].clone())).collect();
        for segment in self.order.iter().map(|segment| *segment as usize) {
            let Some(cursor) = cursors.get_mut(&segment) else { continue };
            let id = self.id(Target::Entry(cursor.next));
            if let Some(tally) = tallies.get_mut(&id.account) {
                if cursor.next < anchored_ends[segment] {
                    tally.add_anchored(lattice, &id);
                } else if lattice.find(&id).is_none() {
                    let prev = self.id(cursor.prev(self.graph.bases[segment]));
                    tally.add(lattice, &id, &prev.hash, cursor.source(&self.graph).is_some_and(is_unheld));
                    if let Entry::Send { to, .. } = self.graph.bodies.entries[cursor.next as usize] {
                        let payee = self.graph.accounts[to as usize].address;
                        if !opened.contains(&payee) {
                            tally.add_payee(lattice, payee);
                        }
                    }
                    if tally.exceeds(lattice) {
                        tallies.remove(&id.account);
                    }
                }
            }
            cursor.advance(&self.graph);
        }
        tallies.retain(|_, tally| !tally.exceeds(lattice));
        suspects.iter().copied().filter(|account| !tallies.contains_key(account)).collect()
    }
}
