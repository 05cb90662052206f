//! Finds the sends to one account that its owner may have to claim.

use std::collections::BTreeMap;

use kestrel_lattice::{Acct, BlockStore, Lattice, LocalBody, Ref};

#[derive(Default)]
pub(super) struct Inbox {
    /// Every block below this has been looked at.
    scanned: u32,
    /// The sends that are, or may yet become, claimable. Each comes with whether it was so when last looked at.
    open: BTreeMap<Ref, bool>,
    /// The lattice's revisions and its last checkpoint. Nothing else makes an old send worth claiming.
    as_of: (u64, u64),
    /// [`Lattice::verdict_resets`]. After a new ledger key, even an anchored claim may have lost.
    resets: u32,
}

impl Inbox {
    /// The sends to `owner` that have become claimable since the last call.
    pub fn take_claimable(&mut self, lattice: &Lattice<impl BlockStore>, owner: Acct) -> Vec<Ref> {
        if self.resets != lattice.verdict_resets() {
            *self = Self { resets: lattice.verdict_resets(), ..Self::default() };
        }
        let mut claimable = Vec::new();
        let now = (lattice.revisions(), lattice.last_checkpoint().0);
        if self.as_of != now {
            self.as_of = now;
            self.open.retain(|send, _| match lattice.claim(*send) {
                Some(claim) => !lattice.is_anchored(claim),
                None => !lattice.status(*send).is_final || lattice.is_claimable(*send),
            });
            for (send, was_claimable) in &mut self.open {
                if lattice.is_claimable(*send) && !*was_claimable {
                    claimable.push(*send);
                }
                *was_claimable = lattice.is_claimable(*send);
            }
        }
        for at in self.unseen(lattice, owner) {
            let fields = lattice.fields(at);
            let send = match fields.body {
                LocalBody::Send { to, .. } if to == owner => Some(at),
                // If this receive loses, its send becomes claimable again.
                LocalBody::Receive { .. } if fields.account == owner => {
                    lattice.source(at, &lattice.record(at)).filter(|send| self.open.contains_key(send))
                }
                _ => None,
            };
            let Some(send) = send else { continue };
            self.open.insert(send, lattice.is_claimable(send));
            if lattice.is_claimable(send) {
                claimable.push(send);
            }
        }
        self.scanned = lattice.len();
        claimable
    }

    /// A start must not read a month of blocks. Of the claimed sends, only those whose claim may yet lose matter then.
    fn unseen(&self, lattice: &Lattice<impl BlockStore>, owner: Acct) -> Vec<Ref> {
        if self.scanned > 0 {
            return lattice.refs(self.scanned..lattice.len()).collect();
        }
        let claimed = lattice.unanchored(owner).iter().filter_map(|at| lattice.source(*at, &lattice.record(*at)));
        lattice.unclaimed_sends().chain(claimed).collect()
    }
}
