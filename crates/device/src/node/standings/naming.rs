//! When the ledger names a fork's winner.
//!
//! It keeps no record of its own. It names each anchored block that has a rival in its lattice, unless a batch that it holds already does.
//! So whatever a restore has lost or a new key has voided is signed again.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Acct, BlockId, BlockStore, Lattice, NamedWinners};
use kestrel_sync::{Clock, Timer};

/// Every name goes to every phone for good. An account's further forks wait for their checkpoints.
const MOST_AN_ACCOUNT: usize = 32;
/// A search reads the forks of accounts until they have had about so many losers in all.
const WORK_A_SLICE: u32 = 16_384;

#[derive(Default)]
pub(super) struct Naming {
    searched: BTreeMap<Acct, Searched>,
    /// The lattice's conflicts and checkpoints at the last search that was complete, and when that was.
    last_search: Option<((u64, u64), Duration)>,
}

/// What an account was like when its forks were last read.
struct Searched {
    losers: u32,
    /// Its anchored blocks, if a fork was still undecided.
    anchored: Option<u32>,
}

impl Naming {
    /// The winners to name now. Each is returned only once.
    pub fn poll<S: BlockStore>(&mut self, clock: &Clock, lattice: &Lattice<S>) -> Vec<BlockId> {
        let revision = (lattice.conflict_revision(), lattice.last_checkpoint().0);
        if lattice.losers() == 0 || lattice.equivocation().is_some() {
            return Vec::new();
        }
        if self.last_search.is_some_and(|(seen, at)| seen == revision || !clock.expired(Timer::StandingSearch, at)) {
            return Vec::new();
        }
        let (mut winners, mut work) = (Vec::new(), 0);
        for account in lattice.conflicted() {
            if !self.has_changed(lattice, account) {
                continue;
            }
            if work >= WORK_A_SLICE {
                clock.wake_after(Timer::NextSlice);
                break;
            }
            work += lattice.losers_of(account);
            winners.extend(self.search(lattice, account));
        }
        if work < WORK_A_SLICE {
            self.last_search = Some((revision, clock.now()));
        }
        winners.truncate(NamedWinners::MOST.saturating_sub(lattice.named_winners().places()));
        winners
    }

    fn has_changed(&self, lattice: &Lattice<impl BlockStore>, account: Acct) -> bool {
        let Some(searched) = self.searched.get(&account) else { return true };
        searched.losers != lattice.losers_of(account)
            || searched.anchored.is_some_and(|anchored| anchored != lattice.anchored(account))
    }

    /// An account's anchored blocks that have a rival and no name.
    fn search(&mut self, lattice: &Lattice<impl BlockStore>, account: Acct) -> Vec<BlockId> {
        let (named, address) = (lattice.named_winners(), lattice.address(account));
        let room = MOST_AN_ACCOUNT.saturating_sub(named.of(address).count());
        let forks = if room > 0 { lattice.forks(account) } else { Vec::new() };
        let (mut winners, mut anchored) = (Vec::new(), None);
        // A fork within a losing branch has no winner.
        for (_, [winner, _]) in forks.into_iter().filter(|(parent, _)| lattice.is_winner(*parent)) {
            if !lattice.is_anchored(winner) {
                anchored = Some(lattice.anchored(account));
            } else if named.at(&address, lattice.fields(winner).seq).is_none() {
                winners.push(lattice.id(winner));
            }
        }
        self.searched.insert(account, Searched { losers: lattice.losers_of(account), anchored });
        winners.truncate(room);
        winners
    }
}
