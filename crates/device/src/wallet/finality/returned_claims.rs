//! A receive names only the id of its send, and can come back to an old disk without that. The owner was told of money that
//! the device then knows nothing of, not even how much. So it tells no balance until that money has come or has lost.
//!
//! The same goes for the sends of a lost batch, which only the guard names.
//!
//! The send's last copy may be gone, and only she can decide to go on without it.
//!
//! A light wallet gets confirmations first, where the lost disk may have had proofs. It waits for those too, for a bounded time.
//! After that it withholds only those payments' proved verdicts.

use std::time::Duration;

use kestrel_lattice::{BlockId, Verdict};
use kestrel_store::Disk;
use kestrel_sync::{Clock, Timer};

use crate::{Context, Node, Wallet};

#[derive(Default)]
pub(super) struct Wait {
    /// When she was first found ready to sign with her balance still withheld.
    since: Option<Duration>,
    /// Whether the neighbours have had their time to bring what is lacking.
    is_long: bool,
}

impl Wait {
    pub(super) fn poll(&mut self, clock: &Clock) {
        self.is_long = clock.expired(Timer::Hearsay, *self.since.get_or_insert(clock.now()));
    }
}

impl<D: Disk> Wallet<D> {
    /// Whether she has long waited for the money of a receive that has come back, or for what was settled before her
    /// old disk started, and may give that up.
    pub fn can_give_up_income(&self, node: &Node<D>) -> bool {
        let Some(earlier) = self.account.as_ref().map(|account| &account.earlier_finality) else { return false };
        earlier.awaits_income.iter().chain(&earlier.awaits_root).any(|wait| wait.is_long) && self.may_sign(node)
    }

    /// Her balance is told without that money from now on. It still counts if it comes.
    pub(crate) fn give_up_income(&mut self, node: &mut Node<D>, cx: &mut Context<D>) -> std::io::Result<()> {
        let Some(account) = &mut self.account else { return Ok(()) };
        let earlier = &mut account.earlier_finality;
        earlier.awaits_income.take_if(|wait| wait.is_long);
        if earlier.awaits_root.as_ref().is_some_and(|wait| wait.is_long) {
            earlier.forget_old_disk();
            self.overrule_guarded_finality();
        }
        tracing::warn!("the owner has overruled the wait for her balance");
        cx.has_news = true;
        if self.update_old_disk_record(node, cx) { Ok(()) } else { Err(std::io::ErrorKind::StorageFull.into()) }
    }

    /// Begins that wait for another reason: the lattice cannot hold a payment that the light log has counted.
    pub(crate) fn await_unheld_income(&mut self) {
        if let Some(account) = &mut self.account {
            account.earlier_finality.awaits_income.get_or_insert_default();
        }
    }

    /// Begins the wait at a start. The next one may find no sign of the loss, so it is recorded at once.
    pub(crate) fn await_income(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        let Some(account) = &mut self.account else { return };
        account.earlier_finality.awaits_income = Some(Wait::default());
        self.update_old_disk_record(node, cx);
    }

    pub(super) fn awaits_income(&self) -> bool {
        self.account.as_ref().is_some_and(|account| account.earlier_finality.awaits_income.is_some())
    }

    /// The sends of which only her receive is held, so that not even their amounts are known, and those of a lost batch.
    /// They count against her limit whether or not she still waits for her balance.
    pub(crate) fn unknown_sales(&self, node: &Node<D>, cx: &Context<D>) -> Vec<BlockId> {
        let mut sends = self.lost_batch().to_vec();
        if let Some(wallet) = node.role.wallet() {
            let waiting = wallet.open_entries().filter(|(_, it)| it.judgement.verdict == Verdict::Waiting);
            sends.extend(waiting.filter(|(_, it)| it.claim.is_some() && it.terms.is_none()).map(|(send, _)| send));
            sends.extend(wallet.unmeasured_losses());
        } else if let Some(owner) = node.lattice().account(&cx.identity.address()) {
            let lattice = node.lattice();
            let blocks = lattice.unsettled_receives(owner).chain(lattice.unanchored(owner).iter().copied());
            let waiting = blocks.filter(|at| lattice.status(*at).verdict == Verdict::Waiting);
            let sources = waiting.filter_map(|at| lattice.block(at).source_id());
            sends.extend(sources.filter(|send| lattice.find(send).is_none()));
        }
        sends
    }

    /// The sales of unknown size that she has chosen to go on without, and so may write off.
    pub fn given_up_sales(&self, node: &Node<D>, cx: &Context<D>) -> Vec<BlockId> {
        if self.awaits_income() { Vec::new() } else { self.unknown_sales(node, cx) }
    }

    /// Whether an old disk is within the time that it gets to fetch its proofs again.
    pub(super) fn is_recovering_proofs(&self, node: &Node<D>) -> bool {
        let Some(earlier) = self.account.as_ref().map(|account| &account.earlier_finality) else { return false };
        // A whole village may get new phones at once, and their proofs would then keep out their balances.
        let must_give_way = earlier.was_empty && node.role.wallet().is_some_and(|wallet| wallet.is_route_congested());
        earlier.is_old_disk && !must_give_way && earlier.awaits_income.as_ref().is_some_and(|wait| !wait.is_long)
    }

    /// Whether a payment may be `waiting` only for want of what the lost disk had.
    pub(super) fn may_have_been_decided(&self, node: &Node<D>, cx: &Context<D>, send: &BlockId) -> bool {
        let Some(account) = self.account.as_ref().filter(|_| self.awaits_income()) else { return false };
        let Some(payment) = node.role.view().payment(send) else { return false };
        let own_seq = if send.account == cx.identity.address() { Some(send.seq) } else { payment.claimed_at };
        let is_earlier = own_seq.is_some_and(|seq| seq <= account.earlier_finality.seq_at_start);
        is_earlier && payment.judgement.verdict == Verdict::Waiting
    }

    pub(super) fn poll_awaited_income(&mut self, node: &mut Node<D>, cx: &Context<D>) {
        let is_recovering = self.is_recovering_proofs(node);
        if let Some(wallet) = node.role.wallet_mut() {
            wallet.set_recovering_proofs(is_recovering);
        }
        if !self.awaits_income() {
            return;
        }
        if let (Some(account), Some(wallet)) = (&self.account, node.role.wallet_mut()) {
            wallet.note_lost_disk(account.earlier_finality.seq_at_start);
        }
        let is_ready = self.has_compared_chain(node) && node.role.view().head().is_some();
        let lacks_proofs = node.role.wallet().is_some_and(|wallet| wallet.has_proofs_to_recover(&cx.clock));
        let has_all =
            is_ready && node.waiting_receives(cx) == 0 && self.unknown_sales(node, cx).is_empty() && !lacks_proofs;
        let (Some(account), clock) = (&mut self.account, &cx.clock) else { return };
        let earlier = &mut account.earlier_finality;
        if has_all {
            earlier.awaits_income = None;
        } else if let (Some(wait), true) = (&mut earlier.awaits_income, is_ready) {
            wait.poll(clock);
        }
    }

    /// Whether the owner has claimed or accepted a send that is neither held nor known to have lost.
    pub(crate) fn has_claimed_unheld(&self, node: &Node<D>, cx: &Context<D>, send: &BlockId) -> bool {
        if self.lost_batch().contains(send) {
            return true;
        }
        if let Some(wallet) = node.role.wallet() {
            return wallet.open_entry(send).is_some_and(|entry| entry.claim.is_some());
        }
        let (lattice, owner) = (node.lattice(), cx.identity.address());
        self.account.is_some() && lattice.awaiting(*send).any(|account| lattice.address(account) == owner)
    }
}
