//! Where each loss has gone, so that what was paid for it can go with it.

use std::collections::{BTreeMap, BTreeSet};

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
    /// Each holder's transfers, oldest first, less those that are used up or are known to lead to no unpaid loss.
    open: BTreeMap<Holder, Vec<usize>>,
}

/// A holder on the path of a walk.
struct Visit {
    holder: Holder,
    /// The transfer that led here, and the cents that it was given to carry.
    by: Option<(usize, u64)>,
    /// How many of those have found no unpaid loss yet.
    left: u64,
}

impl<'a> Tracer<'a> {
    pub fn new(trail: &'a Trail) -> Self {
        let open = trail.holdings.iter().filter(|(_, holding)| !holding.transfers.is_empty());
        Self {
            trail,
            spare: trail.transfers.iter().map(|(_, cents)| *cents).collect(),
            open: open.map(|(holder, holding)| (*holder, holding.transfers.clone())).collect(),
        }
    }

    /// Offers `cents` to the later holders, and returns what is left. `cover` says how much of an offer a holder takes, and
    /// one who has left some of an offer must take no more. The latest transfers come first, since a loss that was paid
    /// can only have left afterwards.
    pub fn pass_on(&mut self, from: Holder, mut cents: u64, mut cover: impl FnMut(Holder, u64) -> u64) -> u64 {
        loop {
            let left = self.walk(from, cents, &mut cover);
            if left == 0 || left == cents {
                return left;
            }
            cents = left;
        }
    }

    /// One depth-first walk. A transfer that leads back to the path is postponed to the next.
    fn walk(&mut self, from: Holder, cents: u64, cover: &mut impl FnMut(Holder, u64) -> u64) -> u64 {
        let (mut visit, mut payers) = (Visit { holder: from, by: None, left: cents }, Vec::new());
        let (mut on_path, mut postponed) = (BTreeSet::from([from]), BTreeMap::<Holder, Vec<usize>>::new());
        loop {
            if let Some(transfer) = self.open.get_mut(&visit.holder).filter(|_| visit.left > 0).and_then(Vec::pop) {
                let (payee, offer) = (self.trail.transfers[transfer].0, visit.left.min(self.spare[transfer]));
                if on_path.insert(payee) {
                    payers.push(visit);
                    visit = Visit { holder: payee, by: Some((transfer, offer)), left: offer - cover(payee, offer) };
                } else {
                    postponed.entry(visit.holder).or_default().push(transfer);
                }
                continue;
            }
            let (Some((transfer, offer)), Some(mut payer)) = (visit.by, payers.pop()) else { break };
            on_path.remove(&visit.holder);
            self.spare[transfer] -= offer - visit.left;
            payer.left -= offer - visit.left;
            if self.spare[transfer] > 0 && visit.left == 0 {
                self.open.entry(payer.holder).or_default().push(transfer);
            } else if self.spare[transfer] > 0 && postponed.contains_key(&visit.holder) {
                postponed.entry(payer.holder).or_default().push(transfer);
            }
            visit = payer;
        }
        for (holder, transfers) in postponed {
            self.open.entry(holder).or_default().extend(transfers.into_iter().rev());
        }
        visit.left
    }
}
