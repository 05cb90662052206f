//! Which of an account's lost sends are discharged. A full node and a light wallet both work that out here.
//!
//! A lost send is owed until a winner names it: a repayment, or a [`Discharge`], which says that another winner has paid the
//! same order. Only the payer can know that, or a payee who has the retry's seal. This module checks that it is possible.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::{Address, Amount, BlockId, Discharge, Purpose};

/// A waived loser's retry is sought among so many orders, since a cheat can make any number of both.
const MOST_SOUGHT: usize = 64;

/// One of the account's sends.
#[derive(Debug, Clone, Copy)]
pub struct Sent {
    /// Its id.
    pub id: BlockId,
    /// Its payee.
    pub to: Address,
    /// Its amount.
    pub amount: Amount,
    /// What it is for, unless it is an ordinary send.
    pub purpose: Option<Purpose>,
}

/// What comes before a lost send on its branch.
#[derive(Clone, Copy)]
pub enum After {
    /// The loser with this index, which is the lower one, is the last send before it.
    Loser(usize),
    /// It is the first send on a branch that leaves the winners at this sequence number.
    Fork(u32),
}

/// A paid order with the payee and amount of a loser, which that loser's branch did not know to be paid.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Rival {
    /// The send that bears the order: an ordinary winner, or a loser that winners repay.
    pub send: BlockId,
    /// The sequence number of the first winner that pays it.
    pub paid_from: u32,
    /// Whether another send on the loser's branch was for it. No wallet signs one order twice on one branch.
    pub is_taken: bool,
}

/// The lost sends with one payee and amount that winners name.
#[derive(Debug, Default)]
pub struct Settled {
    /// Those that are repaid, each with the sequence number of its first repayment, and in that order.
    pub repaid: Vec<(BlockId, u32)>,
    /// Those that are discharged.
    pub discharged: Vec<BlockId>,
}

/// The orders that an account's winners pay, and the lost sends that were for each.
#[derive(Debug, Clone, Default)]
pub struct PaidOrders {
    losers: BTreeMap<BlockId, Loser>,
    /// In order of [`Order::paid_from`].
    orders: BTreeMap<Terms, Vec<Order>>,
}

/// A payee and an amount.
type Terms = (Address, Amount);

/// A lost ordinary send.
#[derive(Debug, Clone)]
struct Loser {
    terms: Terms,
    /// The sequence number at which its branch leaves the winners.
    fork: u32,
    /// It and its descendants, numbered depth first. Two losers are on one branch if these overlap.
    subtree: Range<usize>,
    /// Its order's index among those with its terms, if that is paid.
    order: Option<usize>,
}

#[derive(Debug, Clone)]
struct Order {
    /// See [`Rival::send`].
    send: BlockId,
    /// See [`Rival::paid_from`].
    paid_from: u32,
    /// By the start of its [`Loser::subtree`], the end of that and the id of each loser that was for it.
    subtrees: BTreeMap<usize, (usize, BlockId)>,
}

impl Order {
    fn as_rival_of(&self, loser: &Loser) -> Rival {
        let last_before_end = self.subtrees.range(..loser.subtree.end).next_back();
        let is_taken = last_before_end.is_some_and(|(_, (end, _))| *end > loser.subtree.start);
        Rival { send: self.send, paid_from: self.paid_from, is_taken }
    }
}

impl PaidOrders {
    /// Both lists are in order of sequence number, and the winners before the earliest fork may be left out.
    /// `is_unknown` says whether nothing is held of an id that a repayment names.
    pub fn new(losers: &[(Sent, After)], winners: &[Sent], is_unknown: impl Fn(&BlockId) -> bool) -> Self {
        let mut paid = Self { losers: place(losers), orders: BTreeMap::new() };
        for winner in winners {
            match winner.purpose {
                None | Some(Purpose::Refunds(_)) => {
                    paid.add_order(winner.id, (winner.to, winner.amount), winner.id.seq)
                }
                Some(Purpose::Repays { send, face }) => {
                    let is_new_order = match paid.losers.get(&send) {
                        Some(loser) => loser.order.is_none() && loser.terms == (winner.to, face),
                        // Nothing here would owe the rest of a part.
                        None => send.account == winner.id.account && winner.amount == face && is_unknown(&send),
                    };
                    if is_new_order {
                        paid.add_order(send, (winner.to, face), winner.id.seq);
                    }
                }
                Some(_) => {}
            }
        }
        for winner in winners {
            if let Some(Purpose::Discharges(discharge)) = winner.purpose
                && discharge.retry < winner.id.seq
            {
                paid.discharge(discharge);
            }
        }
        paid
    }

    /// The order for which a loser is discharged, if it is.
    pub fn discharged_for(&self, send: &BlockId) -> Option<Rival> {
        let loser = self.losers.get(send)?;
        let order = self.orders.get(&loser.terms)?.get(loser.order?)?;
        if order.send == *send { None } else { Some(order.as_rival_of(loser)) }
    }

    /// The orders that a loser may have been for, earliest first.
    pub fn rivals(&self, send: &BlockId) -> impl Iterator<Item = Rival> {
        self.losers.get(send).into_iter().flat_map(|loser| {
            let orders = self.orders.get(&loser.terms).map_or(&[][..], Vec::as_slice);
            let since_fork = &orders[orders.partition_point(|order| order.paid_from < loser.fork)..];
            since_fork.iter().map(|order| order.as_rival_of(loser))
        })
    }

    /// The losers with the payee and amount of this one that are repaid or discharged.
    pub fn settled_like(&self, send: &BlockId) -> Settled {
        let mut settled = Settled::default();
        for order in self.losers.get(send).and_then(|loser| self.orders.get(&loser.terms)).into_iter().flatten() {
            for &(_, loser) in order.subtrees.values() {
                if loser == order.send {
                    settled.repaid.push((loser, order.paid_from));
                } else {
                    settled.discharged.push(loser);
                }
            }
        }
        settled
    }

    /// Whether two losers are on one branch, and so were for different orders.
    pub fn share_branch(&self, one: &BlockId, other: &BlockId) -> bool {
        let (Some(one), Some(other)) = (self.losers.get(one), self.losers.get(other)) else { return false };
        one.subtree.start < other.subtree.end && other.subtree.start < one.subtree.end
    }

    /// Takes in a discharge, unless it cannot be true. A repayment of the loser overrides it.
    pub fn discharge(&mut self, Discharge { loser: send, retry }: Discharge) {
        let Some(loser) = self.losers.get(&send) else { return };
        let Some(orders) = self.orders.get(&loser.terms) else { return };
        if let Ok(index) = orders.binary_search_by_key(&retry, |order| order.paid_from) {
            self.try_assign(&send, index);
        }
    }

    /// Takes in the payees' discharges, and then takes each waived loser for any order that is left, so that its retry fills its gap.
    ///
    /// A payee's word counts only for an order that has no other loser. Nor does it count once the payer has discharged a loser at
    /// that price since the fork: her answers go by number, so she may have counted the retry for another purchase.
    pub(super) fn hear_payees(&mut self, retried: &[Discharge], waived: impl IntoIterator<Item = BlockId>) {
        let has_discharge = |order: &&Order| order.subtrees.values().any(|(_, loser)| *loser != order.send);
        let last_discharged = self.orders.iter().map(|(terms, orders)| (*terms, orders.iter().rfind(has_discharge)));
        let counted = BTreeMap::from_iter(last_discharged.filter_map(|(terms, last)| Some((terms, last?.paid_from))));
        let retried = retried.iter().map(|it| (it.loser, it.retry..=it.retry));
        for (send, retries) in retried.chain(waived.into_iter().map(|send| (send, 0..=u32::MAX))) {
            let Some(Loser { terms, fork, .. }) = self.losers.get(&send) else { continue };
            let Some(orders) = self.orders.get(terms) else { continue };
            if counted.get(terms).is_some_and(|paid_from| paid_from >= fork) {
                continue;
            }
            let first = orders.partition_point(|order| order.paid_from < *fork.max(retries.start()));
            let is_free = |order: &Order| order.subtrees.is_empty() && retries.contains(&order.paid_from);
            if let Some(offset) = orders[first..].iter().take(MOST_SOUGHT).position(is_free) {
                self.try_assign(&send, first + offset);
            }
        }
    }

    /// Takes a loser for the first order that it may have been for. If there is none, it says so, and takes the loser for an
    /// order that will be paid. That is the most that a payer who can no longer sign could have discharged.
    pub(super) fn presume_retried(&mut self, send: &BlockId) -> bool {
        let Some(loser) = self.losers.get(send) else { return false };
        let may_be = |order: &Order| order.paid_from >= loser.fork && !order.as_rival_of(loser).is_taken;
        match self.orders.get(&loser.terms).and_then(|orders| orders.iter().position(may_be)) {
            Some(index) => self.try_assign(send, index),
            None => self.presume_repaid(send),
        }
        self.discharged_for(send).is_some()
    }

    /// Takes a loser for an order that somebody pays after all the winners.
    pub(super) fn presume_repaid(&mut self, send: &BlockId) {
        if let Some(Loser { terms, order: None, .. }) = self.losers.get(send) {
            self.add_order(*send, *terms, u32::MAX);
        }
    }

    fn add_order(&mut self, send: BlockId, terms: Terms, paid_from: u32) {
        let orders = self.orders.entry(terms).or_default();
        orders.push(Order { send, paid_from, subtrees: BTreeMap::new() });
        let index = orders.len() - 1;
        if let Some(loser) = self.losers.get_mut(&send) {
            loser.assign(send, orders, index);
        }
    }

    fn try_assign(&mut self, send: &BlockId, index: usize) {
        let Some(loser) = self.losers.get_mut(send) else { return };
        let Some(orders) = self.orders.get_mut(&loser.terms) else { return };
        let rival = orders[index].as_rival_of(loser);
        if loser.order.is_none() && rival.paid_from >= loser.fork && !rival.is_taken {
            loser.assign(*send, orders, index);
        }
    }
}

impl Loser {
    fn assign(&mut self, id: BlockId, orders: &mut [Order], index: usize) {
        self.order = Some(index);
        orders[index].subtrees.insert(self.subtree.start, (self.subtree.end, id));
    }
}

/// Finds each ordinary loser's place in the tree of losers, without walking any branch.
fn place(sends: &[(Sent, After)]) -> BTreeMap<BlockId, Loser> {
    let mut sizes = vec![1; sends.len()];
    for (index, (_, after)) in sends.iter().enumerate().rev() {
        if let After::Loser(parent) = *after {
            sizes[parent] += sizes[index];
        }
    }
    // For each send so far, its fork and the first number that none of its children has taken.
    let mut placed = Vec::<(u32, usize)>::new();
    let (mut losers, mut next_branch) = (BTreeMap::new(), 0);
    for ((sent, after), size) in sends.iter().zip(sizes) {
        let (fork, next) = match *after {
            After::Loser(parent) => (placed[parent].0, &mut placed[parent].1),
            After::Fork(seq) => (seq, &mut next_branch),
        };
        let subtree = *next..*next + size;
        *next = subtree.end;
        placed.push((fork, subtree.start + 1));
        if Purpose::is_ordinary(sent.purpose) {
            losers.insert(sent.id, Loser { terms: (sent.to, sent.amount), fork, subtree, order: None });
        }
    }
    losers
}

/// The sequence number of the earliest fork.
pub fn first_fork<Send>(losers: &[(Send, After)]) -> Option<u32> {
    losers.iter().filter_map(|(_, after)| if let After::Fork(seq) = after { Some(*seq) } else { None }).min()
}
