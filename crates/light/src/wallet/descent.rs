//! How the owner gets back unsettled blocks of hers when a full node has no signature for any page but the last.
//!
//! A bundle brings only the last signature of a chain, and no message may have more than a page under one signature. But
//! each block names the one before it. So she fetches the pages from her signed block down, until one reaches a block that
//! she holds. They are her own blocks, so she then signs the end of each page again, and can pass them on like any others.

use kestrel_lattice::{BlockId, Domain, Keyring, Proof, Run, Signed};
use kestrel_proof::{Evidence, Verified};
use kestrel_sync::Clock;
use kestrel_wallet::View;

use super::LightWallet;
use super::gap::take_run;
use crate::{Item, Want};

/// The pages that have come so far. A restart begins again.
pub(super) struct Descent {
    /// A block that the wallet lacks, and whose signature it has checked.
    top: BlockId,
    /// The highest first.
    pages: Vec<Run>,
    /// The last block of the next one.
    next: BlockId,
}

impl LightWallet {
    /// Takes note of the owner's highest signed block in some evidence, if that could not be held.
    pub(super) fn note_signed_own(&mut self, verified: &Verified) {
        let signed = verified.runs().iter().filter(|run| run.run().proof.is_some()).map(|run| run.last());
        let Some(top) = signed.filter(|id| id.account == self.me && !self.view().holds(id)).max() else { return };
        if self.own_head.descent.as_ref().is_none_or(|descent| descent.top < top || self.view().holds(&descent.top)) {
            self.own_head.descent = Some(Descent { top, pages: Vec::new(), next: top });
        }
    }

    pub(super) fn descent_want(&self) -> Option<Want> {
        let descent = self.own_head.descent.as_ref().filter(|descent| !self.view().holds(&descent.top))?;
        Some(Want { item: Item::Tail(descent.next, Run::PAGE as u16), known: None })
    }

    /// Takes the next page out of a report's evidence, if that was asked for.
    pub(super) fn read_descent(&mut self, clock: &Clock, wants: &[Want], evidence: &mut Evidence) {
        if !self.descent_want().is_some_and(|want| wants.contains(&want)) || !evidence.fits_message() {
            return;
        }
        let (held, Some(descent)) = (&self.holdings.held, &mut self.own_head.descent) else { return };
        let Some(page) = take_run(held.network(), evidence, &descent.next) else { return };
        let Some(prev) = page.prev_id() else { return };
        let is_rooted = held.is_rooted(&prev) || page.blocks(held.network()).any(|(id, _)| held.is_rooted(&id));
        descent.pages.push(page);
        descent.next = prev;
        if is_rooted {
            let pages = std::mem::take(&mut descent.pages);
            self.own_head.descent = None;
            pages.into_iter().rev().for_each(|page| self.hold_own_page(clock, page));
        }
    }

    fn hold_own_page(&mut self, clock: &Clock, page: Run) {
        let network = self.held().network();
        let Ok(last) = page.last_id(network) else { return };
        let signed = Signed { signature: self.key.sign(Domain::Block, &last.hash), bls: None };
        let verified = Evidence::of_run(Run { proof: Some(Proof::Signed(signed)), ..page }).trusted(network);
        self.insert_verified(clock, &verified);
    }
}
