//! How the owner gets back unsettled blocks of hers when a full node has no signature for any page but the last.
//!
//! A bundle brings only the last signature of a chain, and no message may have more than a page under one signature. So she
//! reads down from her signed block to one that she holds. They are her own blocks, so she then signs the end of each page
//! again, and can pass them on like any others.

use kestrel_lattice::{Domain, Keyring, Proof, Run, Signed};
use kestrel_proof::{Evidence, Verified};
use kestrel_sync::Clock;
use kestrel_wallet::View;

use super::{Purpose, Reading};
use crate::wallet::LightWallet;
use crate::{Item, Want};

impl LightWallet {
    /// Takes note of the owner's highest signed block in some evidence, if that could not be held.
    pub(in crate::wallet) fn note_signed_own(&mut self, verified: &Verified) {
        let signed = verified.runs().iter().filter(|run| run.run().proof.is_some()).map(|run| run.last());
        let Some(top) = signed.filter(|id| id.account == self.me && !self.view().holds(id)).max() else { return };
        if self.pages.current(Purpose::Descent).is_none_or(|it| it.top < top || self.view().holds(&it.top)) {
            self.pages.cancel(Purpose::Descent);
            self.pages.plan(Purpose::Descent, top, 0);
        }
    }

    pub(in crate::wallet) fn descent_want(&self) -> Option<Want> {
        let reading = self.pages.current(Purpose::Descent).filter(|reading| !self.view().holds(&reading.top))?;
        Some(Want { item: Item::Tail(reading.left.last, Run::PAGE as u16), known: None })
    }

    pub(super) fn descend(&mut self, clock: &Clock, mut reading: Reading, page: &Run) {
        let held = self.held();
        let (blocks, Some(mut prev)) = (reading.left.blocks_in(held.network(), page), page.prev_id()) else { return };
        let is_rooted = held.is_rooted(&prev) || blocks.iter().any(|(id, _)| held.is_rooted(id));
        reading.kept.extend(blocks.into_iter().map(|(id, block)| (id, block.body)));
        if !is_rooted {
            let Some(left) = reading.left.below(page) else { return };
            return self.pages.resume(Purpose::Descent, Reading { left, ..reading });
        }
        for blocks in reading.kept.chunks(Run::PAGE as usize).rev() {
            let (last, bodies) = (blocks[0].0, blocks.iter().rev().map(|(_, body)| body.clone()).collect());
            let proof = Some(Proof::Signed(Signed { signature: self.key.sign(Domain::Block, &last.hash), bls: None }));
            let run = Run { account: self.me, seq: prev.seq + 1, prev: prev.hash, bodies, proof };
            self.insert_verified(clock, &Evidence::of_run(run).trusted(self.held().network()));
            prev = last;
        }
    }
}
