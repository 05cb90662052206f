//! Whether the owner signed the block that she is to sign after.
//!
//! A settled block travels without its signature, so a thief of the ledger's key can give her store one that she never
//! signed. Her signature on the next block would make it hers. So she goes on only from a block that her wallet log
//! names, or whose signature she has seen. Nothing that the ledger's key signs can stand in for that.
//!
//! The rule needs no record of the doubt itself, so a power cut cannot end it.

use std::collections::BTreeSet;

use kestrel_lattice::BlockId;
use kestrel_proof::{Evidence, Forged};

use super::Owner;
use crate::{LogEntry, View};

/// The blocks that are known to be the owner's.
#[derive(Default)]
pub(super) struct Authorship {
    /// The last block of each branch in her wallet log, and those that it has accepted.
    logged: BTreeSet<BlockId>,
    /// Others, whose signatures she has seen in this run.
    seen: BTreeSet<BlockId>,
}

impl Authorship {
    pub fn note_logged(&mut self, id: BlockId, prev: Option<BlockId>) {
        if let Some(prev) = prev {
            self.logged.remove(&prev);
        }
        self.logged.insert(id);
        self.seen.retain(|seen| seen.seq > id.seq);
    }

    pub fn note_signature(&mut self, id: BlockId) {
        self.seen.insert(id);
    }

    pub fn doubts(&self, view: &dyn View, head: &BlockId) -> bool {
        !self.is_hers(view, head)
    }

    fn is_hers(&self, view: &dyn View, id: &BlockId) -> bool {
        id.seq == 0 || self.logged.contains(id) || self.seen.contains(id) || view.is_signed(id)
    }
}

impl Owner {
    /// Her store's head, if she signs nothing until she has seen its signature or has overruled that wait.
    pub fn doubted_head(&self, view: &dyn View) -> Option<BlockId> {
        self.stored_head(view).filter(|head| self.authorship.doubts(view, head))
    }

    /// Looks for the signature of her last block. Her store would not check that if it holds the block, and may not keep it.
    pub fn look_for_signature(&mut self, view: &dyn View, evidence: &Evidence) -> Result<(), Forged> {
        // She may have yet to read her way up to it.
        let signed = evidence.runs.iter().filter(|run| run.account == self.address && run.proof.is_some());
        let signed = Vec::from_iter(signed.filter_map(|run| run.last_id(view.network()).ok()));
        if let Some(head) = view.head().filter(|head| signed.contains(head)).or(signed.into_iter().max())
            && !self.authorship.is_hers(view, &head)
            && evidence.has_signature(view.network(), &self.key.public(), &head)?
        {
            self.authorship.note_signature(head);
        }
        Ok(())
    }

    /// The entry to write if her store ends in a block of hers that her wallet log does not name. The store may drop the
    /// signature once the block is settled, even while she waits for the ledger or for a later block.
    pub fn authorship_entry(&self, view: &dyn View) -> Option<LogEntry> {
        let head = self.stored_head(view)?;
        let is_news = !self.authorship.logged.contains(&head) && self.authorship.is_hers(view, &head);
        if is_news { Some(LogEntry::Accepted(head)) } else { None }
    }
}
