//! Where each loss has gone, so that what was paid for it can go with it.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use kestrel_lattice::Address;

use crate::payout::Cause;
use crate::{Fate, Flow};

/// One account's part in the losses to one cause.
pub(crate) type Holder = (Address, Cause);

/// Who took each cause's bad money, and to whom they passed it on.
#[derive(Debug, Default)]
pub(crate) struct Trail {
    holdings: BTreeMap<Holder, Holding>,
    /// Each payment that passed a loss on: its payee, and how much of the loss.
    transfers: Vec<(Holder, u64)>,
}

#[derive(Debug, Default)]
struct Holding {
    taken: u64,
    passed_on: u64,
    kept: u64,
    /// Indices into [`Trail::transfers`], oldest first.
    transfers: Vec<usize>,
}

impl Trail {
    /// Adds the payments that a cause made fall short. A cheat's money is lost only by those who claim it.
    pub fn add(&mut self, cause: Cause, flows: &[Flow], needs_claim: bool) {
        for flow in flows.iter().filter(|flow| flow.fate == Fate::Taken || !needs_claim) {
            let payee = self.holdings.entry((flow.to, cause)).or_default();
            payee.taken = payee.taken.saturating_add(flow.exposed);
            payee.kept = payee.kept.saturating_add(flow.kept());
            if flow.parent.is_some() {
                let payer = self.holdings.entry((flow.id.account, cause)).or_default();
                payer.passed_on = payer.passed_on.saturating_add(flow.exposed);
                payer.transfers.push(self.transfers.len());
                self.transfers.push(((flow.to, cause), flow.exposed));
            }
        }
    }

    /// All of the loss that has ever reached this holder.
    pub fn taken(&self, holder: &Holder) -> u64 {
        self.holdings.get(holder).map_or(0, |holding| holding.taken)
    }

    /// The part of that which the holder has not passed on.
    pub fn borne(&self, holder: &Holder) -> u64 {
        self.holdings.get(holder).map_or(0, |holding| holding.taken.saturating_sub(holding.passed_on))
    }

    /// The part of that which no waiting, forced or unclaimed send can still take to its payee.
    pub fn kept(&self, holder: &Holder) -> u64 {
        self.holdings.get(holder).map_or(0, |holding| holding.kept)
    }

    /// This account's parts in the losses to every cause.
    pub fn holders(&self, account: Address) -> impl Iterator<Item = Holder> {
        self.holdings.range((account, Cause::FIRST)..).map(|(holder, _)| *holder).take_while(move |at| at.0 == account)
    }
}

/// Moves payments along a trail. No transfer carries more of them than it carried of the loss.
pub(crate) struct Tracer<'a> {
    trail: &'a Trail,
    /// What each transfer can still carry.
    spare: Vec<u64>,
}

impl<'a> Tracer<'a> {
    pub fn new(trail: &'a Trail) -> Self {
        Self { trail, spare: trail.transfers.iter().map(|(_, cents)| *cents).collect() }
    }

    /// Moves up to `cents` to one later holder who has an `unpaid` loss, and returns that holder and the amount. It tries
    /// the latest transfers first, since a loss that was paid can only have left afterwards.
    pub fn pass_on(&mut self, from: Holder, cents: u64, unpaid: impl Fn(&Holder) -> u64) -> Option<(Holder, u64)> {
        let (mut reached_by, mut stack) = (BTreeMap::from([(from, None)]), vec![from]);
        while let Some(holder) = stack.pop() {
            if holder != from && unpaid(&holder) > 0 {
                let steps =
                    std::iter::successors(reached_by[&holder], |(payer, _): &(Holder, usize)| reached_by[payer]);
                let path = Vec::from_iter(steps.map(|(_, transfer)| transfer));
                let part = path.iter().fold(cents.min(unpaid(&holder)), |part, at| part.min(self.spare[*at]));
                path.iter().for_each(|at| self.spare[*at] -= part);
                return Some((holder, part));
            }
            for &transfer in self.trail.holdings.get(&holder)?.transfers.iter().filter(|at| self.spare[**at] > 0) {
                let payee = self.trail.transfers[transfer].0;
                if let Entry::Vacant(entry) = reached_by.entry(payee) {
                    entry.insert(Some((holder, transfer)));
                    stack.push(payee);
                }
            }
        }
        None
    }
}
