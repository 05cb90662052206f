//! The sends to one account that its wallet may have to claim.

use std::collections::BTreeSet;

use kestrel_lattice::{Acct, Address, BlockStore, Lattice, LocalBody, Ref};

/// Whether a wallet should sign a receive of this send now.
///
/// A known cheat's send is left until it is final. He can undo it at will, and whatever its payee had paid with that
/// money would then be rejected too.
pub(crate) fn should_claim(lattice: &Lattice<impl BlockStore>, send: Ref) -> bool {
    lattice.is_claimable(send) && (lattice.status(send).is_final || !lattice.is_cheat(lattice.record(send).account))
}

#[derive(Default)]
pub(crate) struct Inbox {
    /// Every block below this has been looked at.
    scanned: u32,
    /// The sends that are, or may yet become, claimable. Each comes with its payer.
    open: Vec<(Acct, Ref)>,
    /// Those of them worth a look, as of `as_of`.
    due: BTreeSet<(Acct, Ref)>,
    /// The lattice's revisions and its last checkpoint. Nothing else makes an old send worth claiming.
    as_of: (u64, u64),
    /// [`Lattice::resets`]. After a new ledger key, even an anchored claim may have lost.
    resets: u32,
}

impl Inbox {
    /// The next send to `owner` that she should claim, from a payer that `has_turn`.
    pub fn next(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        owner: Acct,
        mut has_turn: impl FnMut(Address) -> bool,
    ) -> Option<Ref> {
        self.refresh(lattice, owner);
        let mut first = Acct(0);
        loop {
            let (payer, send) = *self.due.range((first, Ref(0))..).next()?;
            if !should_claim(lattice, send) {
                self.due.remove(&(payer, send));
            } else if has_turn(lattice.address(payer)) {
                return Some(send);
            } else {
                first = Acct(payer.0 + 1);
            }
        }
    }

    fn refresh(&mut self, lattice: &Lattice<impl BlockStore>, owner: Acct) {
        if self.resets != lattice.resets() {
            *self = Self { resets: lattice.resets(), ..Self::default() };
        }
        let now = (lattice.revisions(), lattice.last_checkpoint().0);
        if std::mem::replace(&mut self.as_of, now) != now {
            self.open.retain(|(_, send)| match lattice.claim(*send) {
                Some(claim) => !lattice.is_anchored(claim),
                None => !lattice.status(*send).is_final || lattice.is_claimable(*send),
            });
            self.due = self.open.iter().copied().filter(|(_, send)| should_claim(lattice, *send)).collect();
        }
        match std::mem::replace(&mut self.scanned, lattice.len()) {
            // A start must not read a month of blocks. Of the claimed sends, only those whose claim may yet lose matter.
            0 => {
                let claimed =
                    lattice.unanchored(owner).iter().filter_map(|at| lattice.source(*at, &lattice.record(*at)));
                self.look_at(lattice, owner, lattice.unclaimed_sends().chain(claimed));
            }
            scanned => self.look_at(lattice, owner, lattice.refs(scanned..lattice.len())),
        }
    }

    fn look_at(&mut self, lattice: &Lattice<impl BlockStore>, owner: Acct, blocks: impl Iterator<Item = Ref>) {
        for at in blocks {
            let fields = lattice.fields(at);
            if matches!(fields.body, LocalBody::Send { to, .. } if to == owner) {
                self.open.push((fields.account, at));
                self.due.insert((fields.account, at));
            }
        }
    }
}
