//! What a device waits for after a change of role, until it knows all that the other role did.
//!
//! A full node has got that far at the light log's last state root. It then takes from that log the proof of each provisional
//! payment to its owner, and passes those on. If a new ledger key has voided the blocks that a proof starts from, it tries
//! again as blocks come. A light wallet has got that far once a certified node with the block log's last root has reported.
//! It then removes `state-roots.log`, and until then it reads the block log at each start.

use std::io;

use kestrel_store::Disk;
use kestrel_sync::Timer;
use kestrel_wallet::LogEntry;

use crate::node::any_role::AnyRole;
use crate::node::other_role::OtherRole;
use crate::{Context, Node, ROOTS_FILE, Wallet};

impl<D: Disk> Wallet<D> {
    /// Gives a full node the light log's proofs, once it has the settled blocks that they start from.
    ///
    /// The light wallet has checked them and bounded their size, so no cap applies.
    pub(crate) fn import_light_proofs(&mut self, node: &mut Node<D>, cx: &Context<D>) {
        let AnyRole::Full(full) = &mut node.role else { return };
        let (lattice, other, clock) = (&mut full.lattice, &mut full.other_role, &cx.clock);
        let Some(proofs) = &other.proofs else { return };
        if cx.storage_full || lattice.last_checkpoint().0 < other.awaited(lattice.network()) {
            return;
        }
        if other.tried.is_some_and(|(len, at)| len == lattice.len() || !clock.expired(Timer::Retry, at)) {
            return;
        }
        let heads = proofs.insert_into(lattice, |_, _| true);
        lattice.update();
        heads.into_iter().for_each(|head| full.gossip.announce(head, None));
        if proofs.runs().iter().all(|run| lattice.find(&run.last()).is_some()) {
            other.proofs = None;
            return;
        }
        // A new ledger key has voided the leaf that a proof starts from, and the blocks behind that may never come.
        let is_first_try = other.tried.is_none();
        other.tried = Some((lattice.len(), clock.now()));
        if is_first_try {
            self.await_unheld_income();
        }
    }

    /// Copies the other role's losses to the wallet log, since a light wallet stops reading the block log.
    pub(crate) fn log_other_losses(&mut self, node: &Node<D>) -> io::Result<()> {
        let Some(account) = &mut self.account else { return Ok(()) };
        for (send, loss) in &node.role.other_role().losses {
            // A full disk must not stop the start. The other log is read again at the next.
            if !account.owner.knows_of_loss(send)
                && account.write(node.role.network(), LogEntry::Lost(*send, *loss)).is_ok()
            {
                account.sync()?;
            }
        }
        account.owner.note_losses(node.role.other_role().losses.clone());
        Ok(())
    }

    /// Ends a light wallet's wait for good, once it has got that far. Payments from `first_new` on are new in this run.
    pub(crate) fn poll_other_role(&mut self, node: &mut Node<D>, cx: &mut Context<D>, first_new: u32) {
        let AnyRole::Light(light) = &node.role else { return };
        let awaited = light.other_role.awaited(node.role.network());
        if awaited == 0 || !light.wallet.has_verdicts_from(&cx.clock, awaited, first_new) || !self.keep_all(node, cx) {
            return;
        }
        cx.disk.remove(ROOTS_FILE);
        if let AnyRole::Light(light) = &mut node.role {
            light.other_role = OtherRole::default();
            light.wallet.forget_absent_payments();
        }
    }
}
