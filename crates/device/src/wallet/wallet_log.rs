//! Compacting a light wallet's wallet log.
//!
//! Every block stays, under its signature. An idempotency key may be retried at any time, a cut-off full node may lack her
//! settled blocks, and a new ledger key may leave this the only copy of one.

use kestrel_lattice::BlockId;
use kestrel_store::{Disk, ReplaceError};
use kestrel_wallet::{LogEntry, Owner, View};

use crate::{Context, Node, Wallet};

/// The wallet log may grow by this fraction of the slack that the light wallet's own log has.
const SLACK_DIVISOR: usize = 16;

impl<D: Disk> Wallet<D> {
    pub(crate) fn compact_wallet_log(&mut self, node: &Node<D>, cx: &mut Context<D>) {
        let is_light = node.light_wallet().is_some();
        let Some(account) = &mut self.account else { return };
        if !is_light || !cx.is_sound() || !account.log.is_overgrown(cx.config.light_slack_bytes / SLACK_DIVISOR) {
            return;
        }
        let view = node.role.view();
        account.owner.forget_dropped_arrivals(&*view);
        let thin = |entries| thin(&account.owner, &*view, entries);
        match account.log.compact(&mut cx.disk, &cx.identity.address(), thin) {
            Ok(()) => {}
            Err(ReplaceError::Fatal(error)) => cx.note_sync(Err(error)),
            Err(ReplaceError::Harmless(error)) => tracing::warn!("cannot compact the wallet log: {error}"),
        }
    }
}

/// Drops what later entries say again, the arrivals that she has forgotten, and the second signature of a settled block.
/// That serves only to bundle it.
fn thin(owner: &Owner, view: &dyn View, entries: Vec<LogEntry>) -> Vec<LogEntry> {
    let (mut kept, mut saved_later, mut has_later_state) = (Vec::new(), None::<BlockId>, false);
    let mut has_later_reach = false;
    for mut entry in entries.into_iter().rev() {
        match &mut entry {
            LogEntry::Signed { block, signature, .. } if view.unanchored(&view.network().id(block)).is_none() => {
                signature.bls = None;
            }
            LogEntry::Saved { id, .. } if saved_later.is_some_and(|later| *id <= later) => continue,
            LogEntry::Saved { id, except, .. } if except.is_empty() => saved_later = Some(*id),
            LogEntry::Chain(_) if has_later_state => continue,
            LogEntry::Chain(_) => has_later_state = true,
            LogEntry::Nearby(_) if has_later_reach => continue,
            LogEntry::Nearby(_) => has_later_reach = true,
            LogEntry::Arrived(send, _) if owner.arrived(send).is_none() => continue,
            _ => {}
        }
        kept.push(entry);
    }
    kept.reverse();
    kept
}
