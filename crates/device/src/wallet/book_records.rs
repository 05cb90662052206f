//! Keeps the books' reports of lost phones, exclusions and erasures on the agency's chain, where a lost or old disk cannot take them.
//! See [`kestrel_wallet::lost_phones`] and [`kestrel_wallet::exclusions`].

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId};
use kestrel_store::Disk;
use kestrel_sync::Timer;
use kestrel_wallet::exclusions::{ExclusionStep, RecordedExclusions};
use kestrel_wallet::lost_phones::{LostPhones, Report, Step};
use kestrel_wallet::{Readiness, Refusal};

use crate::wallet::paying::CLAIMS_A_FLUSH;
use crate::{Context, Node, Wallet};

/// What the books have said. It lasts until the device stops.
#[derive(Default)]
pub(crate) struct BookRecords {
    lost_phones: LostPhones,
    /// What the chain may lack. The last is signed first.
    unrecorded: Vec<Change>,
    /// The agency's head when the node was told of the lost phones. None if the books have spoken since.
    told_node_at: Option<BlockId>,
}

#[derive(Clone, Copy)]
enum Change {
    Report(Report, Step),
    Exclusion(Address, ExclusionStep),
}

/// Whether the changes to the books would outlast the agency's disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BookRecordState {
    /// A checkpoint has them all.
    Final,
    /// Another device has them all.
    Saved,
    /// A neighbour should have them as soon as the agency may sign.
    Saving,
    /// Some wait for a neighbour, or for a cent.
    Waiting,
}

impl<D: Disk> Wallet<D> {
    /// Tells it which phones the office's books have as lost, though no closing is ordered yet.
    pub fn set_lost_phones(&mut self, node: &Node<D>, cx: &mut Context<D>, in_books: LostPhones) {
        let records = &mut self.treasury.records;
        records.unrecorded.retain(|change| !matches!(change, Change::Report(..)));
        records.unrecorded.extend(in_books.ended.iter().map(|report| Change::Report(*report, Step::Withdrawn)));
        records.unrecorded.extend(in_books.open.iter().map(|report| Change::Report(*report, Step::Made)));
        cx.has_news |= in_books != records.lost_phones;
        (records.lost_phones, records.told_node_at) = (in_books, None);
        self.report_phones_to_close(node, cx);
    }

    /// Reports each phone that is to be closed, unless it is reported already. Otherwise only the ledger could tell an old disk.
    pub fn report_phones_to_close(&mut self, node: &Node<D>, cx: &mut Context<D>) {
        let (Some(lattice), reported) = (node.lattice_if_full(), self.reported_lost(node)) else { return };
        for account in node.phones_to_close(lattice).into_keys().filter(|account| !reported.contains(account)) {
            self.treasury.records.unrecorded.push(Change::Report(Report::new(account, "order"), Step::Made));
            cx.has_news = true;
        }
    }

    /// Tells it the last step that the books have of each account that has ever been excluded.
    pub fn set_exclusions(&mut self, cx: &mut Context<D>, in_books: BTreeMap<Address, ExclusionStep>) {
        let unrecorded = &mut self.treasury.records.unrecorded;
        unrecorded.retain(|change| !matches!(change, Change::Exclusion(..)));
        cx.has_news |= !in_books.is_empty();
        unrecorded.splice(..0, in_books.into_iter().map(|(account, step)| Change::Exclusion(account, step)));
    }

    /// The reports that the agency's chain has and has not withdrawn, as far as this node has that chain.
    pub fn recorded_lost_phones(&mut self, node: &Node<D>, cx: &Context<D>) -> Vec<Report> {
        if !self.read_own_records(node, cx) {
            return Vec::new();
        }
        self.indexed_reports(node)
    }

    /// The same for exclusions and erasures.
    pub fn recorded_exclusions(&mut self, node: &Node<D>, cx: &Context<D>) -> RecordedExclusions {
        match (self.read_own_records(node, cx), &self.account, node.lattice_if_full()) {
            (true, Some(account), Some(lattice)) => RecordedExclusions::on_chain(&account.names, lattice),
            _ => RecordedExclusions::default(),
        }
    }

    /// Says whether this is the agency, and if so brings its index up to date. While that is refused, so is every payment.
    fn read_own_records(&mut self, node: &Node<D>, cx: &Context<D>) -> bool {
        let is_agency = cx.identity.address() == node.network().agency_address();
        if is_agency {
            _ = self.agency_record(node);
        }
        is_agency
    }

    /// How far the changes to the books have got.
    pub fn book_record_state(&self, node: &Node<D>, cx: &Context<D>) -> BookRecordState {
        let (Some(account), Some(lattice)) = (&self.account, node.lattice_if_full()) else {
            return BookRecordState::Final;
        };
        let (last, are_signed) = (account.names.last_record(), self.treasury.records.unrecorded.is_empty());
        let anchored = lattice.account(&account.owner.address()).map_or(0, |agency| lattice.anchored(agency));
        if are_signed && last < Some(anchored) {
            BookRecordState::Final
        } else if are_signed && account.owner.unsaved().next().is_none_or(|first| last < Some(first.seq)) {
            BookRecordState::Saved
        } else if cx.neighbours.is_empty() || !are_signed && self.may_sign(node) {
            BookRecordState::Waiting
        } else {
            BookRecordState::Saving
        }
    }

    fn indexed_reports(&self, node: &Node<D>) -> Vec<Report> {
        match (&self.account, node.lattice_if_full()) {
            (Some(account), Some(lattice)) => Report::on_chain(&account.names, lattice),
            _ => Vec::new(),
        }
    }

    /// By the books, or by the chain as of the last [`Wallet::agency_record`].
    pub(crate) fn reported_lost(&self, node: &Node<D>) -> BTreeSet<Address> {
        let LostPhones { open, ended } = &self.treasury.records.lost_phones;
        let recorded = self.indexed_reports(node).into_iter().filter(|report| !ended.contains(report));
        recorded.chain(open.iter().copied()).map(|report| report.account).collect()
    }

    /// Signs the records that the chain lacks, and tells the node of the lost phones.
    pub(crate) fn record_lost_phones(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        // Whatever ends any other refusal, such as a mint or a peer's answer, wakes the device too.
        if !self.treasury.records.unrecorded.is_empty() && self.sign_records(node, cx) == Err(Refusal::StorageFull) {
            cx.clock.wake_after(Timer::Retry);
        }
        if !node.has_closing_orders() {
            return;
        }
        let head = node.role.view().head();
        if self.treasury.records.told_node_at == head {
            return;
        }
        let has_chain = self.agency_record(node).is_ok();
        if has_chain {
            self.treasury.records.told_node_at = head;
        }
        // A block of its own may never come back, and a stolen phone must not stay open for that.
        if has_chain || self.readiness(node) == Some(Readiness::MissingBlocks) && self.can_overrule_signing(node) {
            node.set_reported_lost(self.reported_lost(node));
        }
    }

    fn sign_records(&mut self, node: &mut Node<D>, cx: &mut Context<D>) -> Result<(), Refusal> {
        if self.agency_record(node)?.lattice.is_disputed() {
            return Ok(());
        }
        let (ordered, minute, mut signed) =
            (node.phones_to_close(node.lattice()), self.calendar.minute.unwrap_or(0), 0);
        while let Some(&change) = self.treasury.records.unrecorded.last()
            && signed < CLAIMS_A_FLUSH
        {
            let record = self.agency_record(node)?;
            let order = match change {
                // An order to close may not have reached the ledger yet, so its report stays.
                Change::Report(report, Step::Withdrawn) if ordered.contains_key(&report.account) => None,
                Change::Report(report, step) => report.order(&record, step, minute),
                Change::Exclusion(account, step) => step.order(&record, &account, minute),
            };
            if let Some(order) = order {
                self.pay_named(node, cx, &[order])?;
                cx.clock.wake_after(Timer::FollowUp);
                signed += 1;
            }
            self.treasury.records.unrecorded.pop();
        }
        self.agency_record(node).map(drop)
    }
}
