//! Admitting a bundle that has come in a file. No peer has brought it, so it ends no session and catches nobody up.

use kestrel_lattice::BlockStore;

use super::job::Permit;
use super::{Context, Sessions};
use crate::bundle::{Admission, Admitted, Error, Verified};
use crate::transfer::PieceStore;

/// The job permit, in the hands of whoever writes or reads a file. Meanwhile no other large bundle is packed or admitted.
pub struct FilePermit(#[expect(dead_code, reason = "it is held, and not read")] Permit);

impl<D: PieceStore> Sessions<D> {
    /// The permit, if it is free.
    pub fn permit_for_file(&self) -> Option<FilePermit> {
        self.permits.acquire().map(FilePermit)
    }

    /// Begins to admit a bundle. `keep` is to make the rest of it durable, and to say whether that worked.
    pub fn begin_from_file<S: BlockStore>(
        &mut self,
        cx: &mut Context<S>,
        _permit: &FilePermit,
        verified: Verified,
        keep: impl FnOnce(&mut S, &Admission) -> bool,
    ) -> Result<(), Error> {
        // As in a carried bundle, no link could fetch a capped account's claimed sends later.
        let admission = verified.begin_with_reserves(cx.lattice, Some((&mut cx.budgets.reserves, cx.clock.now())))?;
        if !keep(cx.lattice.store_mut(), &admission) {
            return Err(Error::NoRoom);
        }
        (self.rest, self.is_admitting) = (Some(admission), true);
        Ok(())
    }

    /// Admits its next slice, and returns what it has added once it is all in.
    pub fn advance_from_file<S: BlockStore>(&mut self, cx: &mut Context<S>) -> Result<Option<Admitted>, Error> {
        let rest = self.rest.as_mut().expect("a file's bundle is partly in");
        let result = rest.advance(cx.lattice, cx.config.slice_blocks);
        if result != Ok(None) {
            (self.rest, self.is_admitting) = (None, false);
            self.owe_all_but(None);
        }
        result
    }

    /// The disk is full. The sessions take the bundle over, and admit the rest once there is room.
    pub fn suspend_file<S: BlockStore>(&mut self, cx: &Context<S>, permit: FilePermit) {
        drop(permit);
        if let Some(rest) = self.rest.take() {
            self.resume(cx.lattice, rest);
        }
    }
}
