//! What the store can say by itself, whichever role it has. Whether a client may be told that is for [the wallet](crate::wallet).

use kestrel_lattice::debts::{Debts, Owing};
use kestrel_lattice::{Address, BlockId, Verdict};
use kestrel_light::{Item, LightWallet, Want};
use kestrel_store::Disk;
use kestrel_wallet::{Keep, Repayment, View};

use crate::node::any_role::AnyRole;
use crate::{Context, Node};

impl<D: Disk> Node<D> {
    /// The number of the checkpoint that the owner's settled balance is from.
    pub fn balance_checkpoint(&self) -> u64 {
        match self.role.wallet() {
            Some(wallet) => wallet.balance_checkpoint(),
            None => self.lattice().last_checkpoint().0,
        }
    }

    /// Whether the ledger is known to have got further, and the device has long been unable to hear how.
    pub fn is_balance_stale(&self, cx: &Context<D>) -> bool {
        match self.role.wallet() {
            Some(wallet) => wallet.is_balance_stale(cx.clock.now(), &cx.transport.floor),
            None => self.is_behind(),
        }
    }

    /// Whether a look-up that has no result waits for a full node to catch up, which may take days. That is this device,
    /// which asks nobody, or the node that a light wallet has asked.
    pub fn is_look_up_stalled(&self, cx: &Context<D>, payee: &Address) -> bool {
        self.role.wallet().is_none_or(|wallet| wallet.is_look_up_stalled(&cx.clock, payee))
    }

    /// Whether an address is known to be enrolled. No other is paid.
    pub fn is_payee_checked(&self, cx: &Context<D>, payee: &Address) -> bool {
        let is_known =
            |wallet: &LightWallet| cx.is_enrolled_neighbour(self.network(), payee) || wallet.knows_payee(payee);
        self.lattice_if_full().is_some_and(|lattice| lattice.enrolled(payee).is_some())
            || self.role.wallet().is_some_and(is_known)
    }

    /// For a send that is held, how far it has been made good if it is rejected, and the send that it repays if it is a repayment.
    pub fn debt_of(&self, id: &BlockId) -> (Owing, Option<BlockId>) {
        if let Some(view) = self.role.wallet().map(LightWallet::view)
            && let Some(payment) = view.payment(id)
        {
            return (view.owing(id), payment.repays.map(|repays| repays.send));
        }
        let Some(lattice) = self.lattice_if_full() else { return Default::default() };
        let Some(at) = lattice.find(id) else { return Default::default() };
        (Debts::new(lattice).owing(at), Repayment::of(lattice.purpose(at)).map(|repays| repays.send))
    }

    /// Whether another's account has reached its caps, so that this node may lack blocks of it that others hold.
    pub fn refuses_blocks_of(&self, cx: &Context<D>, address: &Address) -> bool {
        let Some(lattice) = self.lattice_if_full() else { return false };
        *address != cx.identity.address() && lattice.account(address).is_some_and(|it| lattice.is_refused(it))
    }

    /// Whether a payment is only confirmed, and a lost disk may have had its proof. Its proved verdict is then not known.
    pub fn has_lost_verdict(&self, send: &BlockId) -> bool {
        self.role.wallet().is_some_and(|wallet| wallet.may_have_lost_proof(send))
    }

    /// The length of the owner's chain here, as her questions state it.
    pub fn own_height(&self) -> u32 {
        self.role.view().head().map_or(1, |head| head.seq + 1)
    }

    /// Whether the other role may have shown a payment, or shown it as final, and this one cannot yet.
    pub(crate) fn is_behind_other_role(&self) -> bool {
        let awaited = self.role.other_role().awaited(self.role.network());
        match &self.role {
            _ if self.equivocation().is_some() => false,
            AnyRole::Full(full) => {
                let has_untried_proofs = full.other_role.proofs.is_some() && full.other_role.tried.is_none();
                full.lattice.last_checkpoint().0 < awaited || has_untried_proofs
            }
            AnyRole::Light(_) => awaited > 0,
        }
    }

    pub(crate) fn was_final_in_other_role(&self, send: &BlockId) -> bool {
        self.role.other_role().finals.contains(send)
    }

    /// One of the owner's payments, for a payee who holds nothing of its proof. None if that cannot be made now.
    pub fn keep_for_payee(&self, cx: &Context<D>, id: BlockId) -> Option<Keep> {
        let (want, most_bytes) = (Want { item: Item::Payment(id), known: None }, cx.config.proof_bytes);
        let evidence = match self.role.wallet() {
            Some(wallet) => want.evidence(wallet.held(), most_bytes),
            None => self.full()?.supply(&want, most_bytes)?,
        };
        if evidence.is_empty() { None } else { Some(Keep { id, evidence }) }
    }

    /// A full node's last checkpoint. Its requests name that, since even one with a route to the ledger may be far behind.
    pub fn checkpoint_if_full(&self) -> Option<u64> {
        Some(self.lattice_if_full()?.last_checkpoint().0)
    }

    /// How many of the owner's receives wait for their money.
    pub(crate) fn waiting_receives(&self, cx: &Context<D>) -> usize {
        if let Some(wallet) = self.role.wallet() {
            let incoming = wallet.open_entries().filter(|(send, _)| send.account != cx.identity.address());
            let waiting = incoming.filter(|(_, it)| it.claim.is_some() && it.judgement.verdict == Verdict::Waiting);
            return waiting.filter(|(send, _)| wallet.confirmed_verdict(send).is_none()).count();
        }
        let lattice = self.lattice();
        lattice.account(&cx.identity.address()).map_or(0, |owner| lattice.waiting_receives(owner))
    }
}
