//! Signing discharges, waivers and the agency's rulings. `docs/debts.md` says what each means.

use kestrel_lattice::{BlockId, Purpose};
use kestrel_store::Disk;
use kestrel_sync::Timer;
use kestrel_wallet::{LogEntry, Refusal};

use crate::wallet::paying::CLAIMS_A_FLUSH;
use crate::{Context, Node, Wallet};

impl<D: Disk> Wallet<D> {
    /// Signs the owner's word that nothing is owed for a lost payment to her, unless she has given it already.
    pub fn waive(&mut self, node: &mut Node<D>, cx: &mut Context<D>, send: &BlockId) -> Result<(), Refusal> {
        if self.has_declared(Purpose::Waives(*send)) {
            return Ok(());
        }
        self.sign_declaration(node, cx, self.propose(node, |owner, view| owner.waive(view, send))?)
    }

    /// Signs the agency's ruling that a lost send is still owed, unless it has already. This device must be the agency's.
    pub fn uphold(&mut self, node: &mut Node<D>, cx: &mut Context<D>, loser: &BlockId) -> Result<(), Refusal> {
        let (ruling, record) = (Purpose::Upholds(*loser), self.agency_record(node)?);
        if record.owner.address() != record.lattice.network().agency_address() || record.lattice.is_disputed() {
            return Err(Refusal::NotReady);
        }
        if self.has_declared(ruling) {
            return Ok(());
        }
        self.sign_declaration(node, cx, self.propose(node, |owner, view| owner.declare(view, ruling))?)
    }

    /// See [`kestrel_wallet::Owner::has_declared`].
    pub fn has_declared(&self, purpose: Purpose) -> bool {
        self.owner().is_some_and(|owner| owner.has_declared(purpose))
    }

    /// Discharges the losers that are known to be retried. Says whether it has stopped early.
    pub(crate) fn declare_unasked(&mut self, node: &mut Node<D>, cx: &mut Context<D>) -> bool {
        for _ in 0..CLAIMS_A_FLUSH {
            let declaration = self.account.as_mut().and_then(|it| it.owner.declare_next(&*node.role.view()));
            let Some(declaration) = declaration else { return false };
            if self.sign_declaration(node, cx, declaration).is_err() {
                cx.clock.wake_after(Timer::Retry);
                return false;
            }
        }
        true
    }

    fn sign_declaration(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        declaration: LogEntry,
    ) -> Result<(), Refusal> {
        let send = self.sign(node, cx, declaration)?;
        if let Some(receive) = self.owner().and_then(|owner| owner.reclaim_declaration(&*node.role.view(), send)) {
            // Otherwise it is claimed as any payment is.
            _ = self.sign(node, cx, receive);
        }
        cx.clock.wake_after(Timer::FollowUp);
        Ok(())
    }
}
