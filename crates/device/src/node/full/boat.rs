//! A full node's part in reading a [boat file](crate::boat).

use kestrel_proof::StateRoot;
use kestrel_store::Disk;
use kestrel_sync::Peer;
use kestrel_sync::bundle::{Admitted, Error, Verified};
use kestrel_sync::session::{self, FilePermit};

use super::Full;
use crate::Context;

impl<D: Disk> Full<D> {
    pub fn proving_root(&self) -> Option<StateRoot> {
        self.roots.proving_root()
    }

    /// Takes a root that no link has brought.
    pub fn take_root(&mut self, nobody: Peer, root: StateRoot) {
        self.roots.receive(&self.lattice, nobody, root);
        self.roots.link_down(nobody);
    }

    pub fn has_doubts(&self) -> bool {
        self.lag().may_delay_checks()
    }

    /// Keeps a copy of the bundle, from which a start after a crash finishes it.
    pub fn begin_from_file(
        &mut self,
        cx: &mut Context<D>,
        permit: &FilePermit,
        verified: Verified,
        bundle: &[u8],
    ) -> Result<(), Error> {
        let health = self.health(cx);
        let Context { clock, config, failure, disk, .. } = cx;
        let (lattice, budgets, out) = (&mut self.lattice, &mut self.budgets, &mut self.outputs);
        let mut context = session::Context { clock, config, lattice, budgets, health, out };
        self.sessions.begin_from_file(&mut context, permit, verified, |log, admission| {
            *failure = failure.take().or(log.sync().err());
            failure.is_none() && log.begin_parts(disk, &admission.rest(bundle)).is_ok()
        })
    }

    /// Admits a slice. Once the bundle is all in, makes that durable.
    pub fn advance_from_file(&mut self, cx: &mut Context<D>, had_doubts: bool) -> Result<Option<Admitted>, Error> {
        let mut result = Ok(None);
        self.with_sessions(cx, |sessions, cx| result = sessions.advance_from_file(cx));
        // Old checkpoints are no sign that the node keeps up, or that a backlog which it waited for has come.
        self.counted.0 = self.lattice.last_checkpoint().0;
        if had_doubts {
            self.lag_watch.counted = self.counted.0;
        }
        if result != Ok(None) {
            // This ends the wait that the admission itself has begun.
            self.lag_watch.has_bundle |= !had_doubts;
            self.lattice.store_mut().end_parts();
            self.sync_bundle(cx);
        }
        self.share_ledger_key(&cx.clock);
        result
    }

    pub fn suspend_file(&mut self, cx: &Context<D>, permit: FilePermit) {
        self.with_sessions(cx, |sessions, cx| sessions.suspend_file(cx, permit));
    }
}
