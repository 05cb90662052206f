//! A disk that has been proved old says so in a file, until it has caught up. The proof is that blocks of the owner's have
//! come back, and at the next start the disk has those, so none would.

use kestrel_lattice::Address;
use kestrel_store::{Disk, Stored, ValueFile};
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
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Roots {
    at_start: u64,
    certified: u64,
    awaited: u64,
}

fn file(owner: &Address) -> ValueFile<Record> {
    ValueFile::named(format!("old-disk-{owner}.log"))
}

impl<D: Disk> Wallet<D> {
    pub(super) fn read_old_disk_record(&mut self, node: &Node<D>, cx: &mut Context<D>) {
        let record = match file(&cx.identity.address()).read(&mut cx.disk) {
            Stored::Absent => return,
            Stored::Value(record) => record,
            // Only an old disk has this file, so it waits for all that such a disk can lack.
            Stored::Damaged(_) => {
                let ledger = node.role.network().ledger().address();
                Record { ledger, roots: Some(Roots::default()), awaits_income: true }
            }
        };
        let Some(account) = &mut self.account else { return };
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
        let awaited = if earlier.at_ready.is_some() { earlier.highest_root(node) } else { earlier.inherited_root };
        Some(Roots { at_start: earlier.root_at_start, certified: earlier.certified_root, awaited })
    }

    /// False if the disk has no room.
    fn write_old_disk_record(&mut self, node: &mut Node<D>, cx: &mut Context<D>, record: Option<Record>) -> bool {
        // What ends a wait must be durable before the file says so.
        let may_end_wait = self.account.as_ref().is_some_and(|account| account.earlier_finality.recorded.is_some());
        if may_end_wait && !self.keep_all(node, cx) {
            return false;
        }
        let file = file(&cx.identity.address());
        let Some(record) = record else {
            file.remove(&mut cx.disk);
            return true;
        };
        let written = file.write(&mut cx.disk, &record);
        cx.note_written(written)
    }
}
