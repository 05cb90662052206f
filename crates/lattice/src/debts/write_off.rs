//! The rejections from before a network had debts. They are no debts, and leave no gaps.
//!
//! Earlier versions made losses good with ordinary sends, so nothing shows which of them were paid. A date cannot mark them
//! off: a cheat chooses his send's minute, and a phone that is restored today forks at a place that was anchored long ago.
//! So a write-off lists them: every short send, and every send that had lost for good and was claimed. No earlier version
//! made an unclaimed loser good. A claim names its send, so the list is whole even on a node that lacks the losers.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Debts;
use crate::{Acct, BlockId, BlockStore, Hash, Lattice, Network, Ref, Verdict};

/// The sends that are written off. The default has none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteOff {
    /// The last checkpoint that counted when the list was made.
    checkpoint: u64,
    /// The start of each one's hash.
    sends: BTreeSet<[u8; 8]>,
}

impl WriteOff {
    /// Covers all that a node with this lattice may have made good.
    pub fn of(lattice: &Lattice<impl BlockStore>) -> Self {
        Self::list(lattice, Debts::new(lattice), |_, _| true)
    }

    /// The same for its anchored blocks alone, so that a claim which has only just arrived is left out.
    pub fn of_anchored(lattice: &Lattice<impl BlockStore>) -> Self {
        let claims = |at: &Ref, send: &BlockId| lattice.block(*at).source_id() == Some(*send);
        let is_anchored = |payee, send: &BlockId| !lattice.unanchored(payee).iter().any(|at| claims(at, send));
        Self::list(lattice, Debts::settled(lattice), is_anchored)
    }

    fn list<S: BlockStore>(
        lattice: &Lattice<S>,
        debts: Debts<S>,
        counts_claim: impl Fn(Acct, &BlockId) -> bool,
    ) -> Self {
        let mut claims = Vec::from_iter(lattice.settled_claims_of_unheld());
        for at in lattice.accounts_with_others().flat_map(|account| lattice.others(account)) {
            let status = lattice.status(at);
            if status.verdict == Verdict::Lost
                && status.is_final
                && let Some(claim) = lattice.claim(at)
            {
                claims.push((lattice.id(at), lattice.fields(claim).account));
            }
        }
        claims.retain(|(send, payee)| counts_claim(*payee, send));
        let mut sends = BTreeSet::from_iter(claims.iter().map(|(send, _)| short_name(send)));
        for account in BTreeSet::from_iter(lattice.accounts_that_may_be_short()) {
            let Some(first_short) = lattice.first_short_send(account) else { continue };
            let short = debts.winners_from(account, first_short).filter(|at| debts.is_rejected(*at));
            sends.extend(short.map(|at| short_name(&lattice.id(at))));
        }
        Self { checkpoint: lattice.last_checkpoint().0, sends }
    }

    /// Whether it covers a send.
    pub fn covers(&self, send: &BlockId) -> bool {
        self.sends.contains(&short_name(send))
    }

    /// How many sends it covers.
    pub fn sends(&self) -> usize {
        self.sends.len()
    }

    /// What its signer signs.
    pub fn digest(&self, network: &Network) -> Hash {
        network.subject(&postcard::to_stdvec(self).expect("plain data always serialises"))
    }

    /// Covers what another does too, unless that was made later, and so may list true debts.
    pub fn extend(&mut self, other: &Self) {
        if other.checkpoint <= self.checkpoint {
            self.sends.extend(&other.sends);
        }
    }

    /// Whether it is the better of two: the earlier, and then the fuller. Any two are ordered, so all devices end with one.
    pub fn replaces(&self, other: &Self) -> bool {
        (other.checkpoint, self.sends.len(), &self.sends) > (self.checkpoint, other.sends.len(), &other.sends)
    }
}

fn short_name(send: &BlockId) -> [u8; 8] {
    std::array::from_fn(|index| send.hash.0[index])
}
