//! A dispute ends only when the blocks that it names are held. Those are read from the peer's own lattice, and not from its messages.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId, Verdict};

use crate::world::World;
use crate::{Checked, Event};

/// The large backlogs that honest peers have described to one process.
#[derive(Default)]
pub struct Backlogs {
    /// Each peer that it awaited at its last flush, and the number of blocks that the peer held.
    awaited: BTreeSet<(Address, u32)>,
    /// By host.
    described: BTreeMap<usize, Backlog>,
}

struct Backlog {
    /// The number of the peer's process.
    process: u64,
    /// The first block here that cannot have been compared.
    first_new: u32,
    /// The peer's last block of each account that it had not seen fork, unless that is held here.
    heads: BTreeMap<Address, BlockId>,
}

impl World {
    /// Call it after every flush.
    pub fn check_backlogs(&mut self, host: usize) -> Checked {
        let mut backlogs = std::mem::take(&mut self.hosts[host].process().backlogs);
        let process = self.hosts[host].process.as_ref().expect("it has just flushed");
        let Some(lattice) = process.device.lattice_if_full() else { return Ok(()) };
        // After an equivocation every payment is risky, and a new ledger key may void a peer's blocks.
        if lattice.equivocation().is_some() || lattice.network().handover().is_some() {
            return Ok(());
        }
        let awaited = BTreeSet::from_iter(lattice.disputes().peers());
        for (address, blocks) in awaited.difference(&backlogs.awaited) {
            let peer = (0..self.plan.honest()).filter(|peer| self.hosts[*peer].address == *address);
            backlogs.described.extend(peer.filter_map(|peer| Some((peer, self.backlog_of(peer, *blocks, host)?))));
        }
        if backlogs.awaited != awaited {
            trace!(self, "{} awaits the backlogs of {awaited:?}", self.hosts[host].name);
        }
        backlogs.awaited = awaited;
        // A peer that has restarted may describe another backlog in place of this one.
        let is_running = |peer: usize, number| self.hosts[peer].process.as_ref().is_some_and(|it| it.number == number);
        backlogs.described.retain(|peer, backlog| is_running(*peer, backlog.process));

        for (peer, backlog) in &mut backlogs.described {
            backlog.heads.retain(|_, head| lattice.find(head).is_none());
            for at in lattice.refs(backlog.first_new..lattice.len()) {
                let (id, status) = (lattice.id(at), lattice.status(at));
                let Some(head) = backlog.heads.get(&id.account) else { continue };
                if !status.is_final && status.verdict != Verdict::Lost {
                    let (name, peer) = (&self.hosts[host].name, &self.hosts[*peer].name);
                    ensure!(lattice.is_in_dispute(at), "{name} does not dispute {id:?}, and lacks {peer}'s {head:?}");
                    self.coverage.note(Event::DisputedForBacklog);
                }
            }
        }
        backlogs.described.retain(|_, backlog| !backlog.heads.is_empty());
        self.hosts[host].process().backlogs = backlogs;
        Ok(())
    }

    /// A peer's first so many blocks, if a host lacks a large bundle's worth, and has surely reconciled with that very process.
    fn backlog_of(&self, peer: usize, blocks: u32, host: usize) -> Option<Backlog> {
        let (near, far) = (self.hosts[host].process.as_ref()?, self.hosts[peer].process.as_ref()?);
        let (ours, theirs) = (near.device.lattice(), far.device.lattice_if_full()?);
        let leads_to_key = |edge: &usize| {
            let [a, b] = self.edges[*edge].ends;
            self.hosts[a + b - host].address == self.hosts[peer].address
        };
        let links = Vec::from_iter(near.links.iter().filter(|(_, edge)| edge.as_ref().is_some_and(leads_to_key)));
        let is_same_process = !links.is_empty() && links.iter().all(|(link, _)| far.links.contains_key(link));
        let lacked = Vec::from_iter(theirs.refs(0..blocks).filter(|at| ours.find(&theirs.id(*at)).is_none()));
        if !is_same_process || theirs.void_blocks() > 0 || lacked.len() <= self.plan.config.large_blocks {
            return None;
        }
        let unforked = lacked.into_iter().filter(|at| !theirs.is_forked(theirs.fields(*at).account));
        let heads = unforked.map(|at| theirs.id(at)).map(|id| (id.account, id)).collect();
        Some(Backlog { process: far.number, first_new: ours.len(), heads })
    }
}
