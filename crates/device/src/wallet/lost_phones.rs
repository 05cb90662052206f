//! Keeps the books' reports of lost phones on the agency's chain, where a lost or old disk cannot take them.
//! See [`kestrel_wallet::lost_phones`].

use std::collections::BTreeSet;

use kestrel_lattice::Address;
use kestrel_store::Disk;
use kestrel_sync::Timer;
use kestrel_wallet::Refusal;
use kestrel_wallet::lost_phones::{LostPhones, Report, Step};

use crate::wallet::paying::CLAIMS_A_FLUSH;
use crate::{Context, Node, Wallet};

/// What the books have said. It lasts until the device stops.
#[derive(Default)]
pub(crate) struct Reports {
    in_books: LostPhones,
    /// The steps that the chain may lack.
    unrecorded: Vec<(Report, Step)>,
}

impl<D: Disk> Wallet<D> {
    /// Tells it which phones the office's books have as lost, though no closing is ordered yet.
    pub fn set_lost_phones(&mut self, cx: &mut Context<D>, in_books: LostPhones) {
        let made = in_books.open.iter().map(|report| (*report, Step::Made));
        let unrecorded = made.chain(in_books.ended.iter().map(|report| (*report, Step::Withdrawn))).collect();
        cx.has_news |= in_books != self.treasury.reports.in_books;
        self.treasury.reports = Reports { in_books, unrecorded };
    }

    /// The reports that the agency's chain has and has not withdrawn, as far as this node has that chain.
    pub fn recorded_lost_phones(&mut self, node: &Node<D>, cx: &Context<D>) -> Vec<Report> {
        if cx.identity.address() != node.network().agency_address() {
            return Vec::new();
        }
        // That brings the index up to date. While it is refused, so is every payment.
        _ = self.agency_record(node);
        self.indexed_reports(node)
    }

    fn indexed_reports(&self, node: &Node<D>) -> Vec<Report> {
        match (&self.account, node.lattice_if_full()) {
            (Some(account), Some(lattice)) => Report::on_chain(&account.names, lattice),
            _ => Vec::new(),
        }
    }

    /// By the books, or by the chain as of the last [`Wallet::agency_record`].
    pub(crate) fn reported_lost(&self, node: &Node<D>) -> BTreeSet<Address> {
        let LostPhones { open, ended } = &self.treasury.reports.in_books;
        let recorded = self.indexed_reports(node).into_iter().filter(|report| !ended.contains(report));
        recorded.chain(open.iter().copied()).map(|report| report.account).collect()
    }

    /// Signs the steps that the chain lacks.
    pub(crate) fn record_lost_phones(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        if self.treasury.reports.unrecorded.is_empty() {
            return;
        }
        // Whatever ends any other refusal, such as a mint or a peer's answer, wakes the device too.
        if self.sign_steps(node, cx) == Err(Refusal::StorageFull) {
            cx.clock.wake_after(Timer::Retry);
        }
    }

    fn sign_steps(&mut self, node: &mut Node<D>, cx: &mut Context<D>) -> Result<(), Refusal> {
        if self.agency_record(node)?.lattice.is_disputed() {
            return Ok(());
        }
        let (ordered, minute, mut signed) =
            (node.phones_to_close(node.lattice()), self.calendar.minute.unwrap_or(0), 0);
        while let Some(&(report, step)) = self.treasury.reports.unrecorded.last()
            && signed < CLAIMS_A_FLUSH
        {
            // An order to close may not have reached the ledger yet, so its report stays.
            let must_stay = step == Step::Withdrawn && ordered.contains_key(&report.account);
            if !must_stay && let Some(order) = report.order(&self.agency_record(node)?, step, minute) {
                self.pay_named(node, cx, &[order])?;
                cx.clock.wake_after(Timer::FollowUp);
                signed += 1;
            }
            self.treasury.reports.unrecorded.pop();
        }
        Ok(())
    }
}
