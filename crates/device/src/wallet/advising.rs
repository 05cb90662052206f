//! What the device tells its owner, and keeps for her, so that she can advise on payments. See [`kestrel_wallet::advice`].

use kestrel_light::Destination;
use kestrel_store::Disk;
use kestrel_wallet::LogEntry;
use kestrel_wallet::advice::{Nearby, Reach};

use crate::{Context, Node, Wallet};

/// What this run knows of sales that may have gone with a disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LostSales {
    /// Nothing that the wallet log does not say.
    None,
    /// The guard names sends of a batch that the wallet log lacks. A full disk may have had no room for the whole list.
    Batch { is_list_whole: bool },
    /// Her chain is not here yet, but no other disk has served a sale.
    FirstStart,
}

impl<D: Disk> Wallet<D> {
    /// Says that this key has never run on another disk, though it has blocks. Call it before the first flush.
    pub fn declare_first_start(&mut self) {
        self.lost_sales = LostSales::FirstStart;
    }

    /// Call it before the owner may claim in a flush.
    pub(crate) fn prepare_advice(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        self.log_lost_sales(node, cx);
        self.poll_unsaved_news(node, cx);
        let Some(account) = &mut self.account else { return };
        let claimed = match cx.transport.best_node_in_reach() {
            Some(Destination::Ledger) => Nearby::Ledger,
            Some(Destination::Certified) => Nearby::Kiosk,
            _ => Nearby::Nobody,
        };
        let reach = Reach { claimed, hears_ledger: cx.transport.floor.hears_ledger() };
        for send in account.owner.follow_reach(&cx.clock, reach) {
            if let Some(wallet) = node.role.wallet_mut() {
                wallet.check_again(&cx.clock, send);
            }
        }
        if let Some(full) = node.role.full_mut() {
            full.extend_wait_to(account.owner.awaiting_finality());
            full.share_lag();
        }
        if node.full().is_some_and(|full| full.are_doubts_due(cx)) {
            let is_durable = self.keep_all(node, cx);
            let full = node.role.full_mut().expect("it was just read");
            if is_durable {
                full.save_doubts(cx);
            }
            full.mark_unsaved_doubts(cx);
        }
    }

    /// Has the wallet log say so if sales may have gone with a disk. Those that lose still count against her limit.
    fn log_lost_sales(&mut self, node: &Node<D>, cx: &mut Context<D>) {
        let Some(owner) = self.owner() else { return };
        let has_forgotten = match (self.lost_sales, owner.has_lost_chain()) {
            (LostSales::None, true) if !owner.has_forgotten_sales() => true,
            (LostSales::Batch { is_list_whole }, has_lost_chain) => has_lost_chain || !is_list_whole,
            (LostSales::None, _) | (LostSales::FirstStart, true) => return,
            (LostSales::FirstStart, false) => {
                self.lost_sales = LostSales::None;
                return;
            }
        };
        let mut entries = if has_forgotten { vec![LogEntry::SalesForgotten(0)] } else { Vec::new() };
        entries.extend(self.lost_batch().iter().copied().map(LogEntry::BatchLost));
        let account = self.account.as_mut().expect("it has an owner");
        if entries.into_iter().all(|entry| account.write(node.role.network(), entry).is_ok()) {
            cx.note_sync(account.sync());
            self.guard_batched(None);
            self.lost_sales = LostSales::None;
        }
    }

    /// Writes what her advice rests on, and says whether that needs a sync. What a full disk has no room for is tried again in the next flush.
    pub(crate) fn log_for_advice(&mut self, node: &Node<D>) -> bool {
        let Some(account) = &mut self.account else { return false };
        let mut has_written = false;
        for entry in account.owner.unlogged_for_advice() {
            // An arrival needs no sync of its own. One that a power cut takes is noted again, as one that came while catching up.
            let needs_sync = !matches!(entry, LogEntry::Arrived(..));
            has_written |= account.write(node.role.network(), entry).is_ok() && needs_sync;
        }
        account.has_signed |= has_written;
        has_written
    }
}
