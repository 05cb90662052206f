//! A disk that has been proved old says so in a file, until it has caught up. The proof is that blocks of the owner's have
//! come back, and at the next start the disk has those, so none would.

use kestrel_lattice::Address;
use kestrel_store::{Disk, RecordLog, ReplaceError};
use kestrel_sync::Timer;
use serde::{Deserialize, Serialize};

use crate::{Context, Node, Wallet};

/// What the device still waits for.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Record {
    /// The key that has signed the numbers below. Under another they may never count.
    ledger: Address,
    /// None once it has all that was settled before.
    roots: Option<Roots>,
    awaits_income: bool,
}

/// See the fields of [`super::EarlierFinality`].
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Roots {
    at_start: u64,
    certified: u64,
    awaited: u64,
}

fn file_name(owner: &Address) -> String {
    format!("old-disk-{owner}.log")
}

impl<D: Disk> Wallet<D> {
    pub(super) fn read_old_disk_record(&mut self, node: &Node<D>, cx: &mut Context<D>) {
        let records = RecordLog::read::<Record>(&mut cx.disk, &file_name(&cx.identity.address()));
        let record = records.ok().and_then(|mut records| records.sound.pop());
        let (Some(record), Some(account)) = (record, &mut self.account) else { return };
        let earlier = &mut account.earlier_finality;
        earlier.recorded = Some(record);
        if record.awaits_income {
            earlier.awaits_income = Some(super::returned_claims::Wait::default());
        }
        if let Some(roots) = record.roots {
            earlier.is_old_disk = true;
            if record.ledger == node.role.network().ledger().address() {
                earlier.root_at_start = roots.at_start;
                (earlier.certified_root, earlier.inherited_root) = (roots.certified, roots.awaited);
            }
        }
    }

    /// The guard shows that a later disk knew of more that is final, if only under the same state root.
    pub(crate) fn distrust_root_at_start(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        if let Some(account) = &mut self.account {
            account.earlier_finality.root_at_start = 0;
        }
        self.update_old_disk_record(node, cx);
    }

    /// Says whether the file is up to date. If not, the next flush tries again.
    pub(super) fn update_old_disk_record(&mut self, node: &mut Node<D>, cx: &mut Context<D>) -> bool {
        let record = self.old_disk_record(node, cx);
        if self.account.as_ref().is_none_or(|account| account.earlier_finality.recorded == record) {
            return true;
        }
        // The numbers are the old key's until the device has followed the new one.
        if node.has_unheeded_ledger_key() || !self.write_old_disk_record(node, cx, record) {
            cx.clock.wake_after(Timer::Retry);
            return false;
        }
        self.account.as_mut().expect("it was just read").earlier_finality.recorded = record;
        true
    }

    /// What the file should say now.
    fn old_disk_record(&self, node: &Node<D>, cx: &Context<D>) -> Option<Record> {
        let (roots, awaits_income) = (self.awaited_roots(node, cx), self.awaits_income());
        if roots.is_none() && !awaits_income {
            return None;
        }
        Some(Record { ledger: node.role.network().ledger().address(), roots, awaits_income })
    }

    fn awaited_roots(&self, node: &Node<D>, cx: &Context<D>) -> Option<Roots> {
        let earlier = &self.account.as_ref()?.earlier_finality;
        if !earlier.awaits_any_root() {
            return None;
        }
        let is_unproved = |send| self.payment(node, cx, send).is_some_and(|judgement| !judgement.is_final);
        let is_level = self.has_compared_chain(node) && !self.lacks_earlier_finality(node, cx);
        if is_level && !earlier.unproved.iter().any(is_unproved) && !self.is_recovering_proofs(node) {
            return None;
        }
        // Until she is ready the newest root keeps changing, and the next run will find it in any case.
        let awaited = if earlier.at_ready.is_some() { earlier.highest_signed(node) } else { earlier.inherited_root };
        Some(Roots { at_start: earlier.root_at_start, certified: earlier.certified_root, awaited })
    }

    /// False if the disk has no room.
    fn write_old_disk_record(&mut self, node: &mut Node<D>, cx: &mut Context<D>, record: Option<Record>) -> bool {
        // What ends a wait must be durable before the file says so.
        let may_end_wait = self.account.as_ref().is_some_and(|account| account.earlier_finality.recorded.is_some());
        if may_end_wait && !self.keep_all(node, cx) {
            return false;
        }
        let name = file_name(&cx.identity.address());
        let Some(record) = record else {
            cx.disk.remove(&name);
            return true;
        };
        let Ok((mut log, _)) = RecordLog::open::<Record>(&mut cx.disk, name) else { return false };
        match log.replace(&mut cx.disk, &[record]) {
            Ok(()) => true,
            Err(ReplaceError::Harmless(_)) => false,
            Err(ReplaceError::Fatal(error)) => {
                cx.note_sync(Err(error));
                false
            }
        }
    }
}
