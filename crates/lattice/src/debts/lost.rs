//! How the order of each of an account's lost sends stands. Full nodes, light wallets and the agency all ask [`PaidOrders::state`].
//!
//! An order is paid once: by a winner, by the repayments of a loser, or by its payee's waiver of one. A lost send is owed until
//! a block names it: one of those two, or a [`Discharge`], which says that it was for an order that is paid already. Only the
//! payer can know that, or a payee who has the retry's seal. This module checks that it is possible, and guesses nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::{Address, Amount, BlockId, Discharge, Purpose};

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

/// How the order of a lost send stands.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OrderState {
    /// No block names the send.
    Open,
    /// Winners repay it, perhaps only in part so far.
    Repaid,
    /// It is discharged, since this order is the same one.
    Retried(Rival),
    /// Its payee has said that nothing is owed for it, or for the retry that it may also be discharged for.
    Waived(Option<Rival>),
}

impl OrderState {
    /// The order for which the send is discharged, if it is.
    pub fn retry(self) -> Option<Rival> {
        match self {
            Self::Retried(retry) | Self::Waived(Some(retry)) => Some(retry),
            _ => None,
        }
    }

    /// Whether it is [`OrderState::Waived`].
    pub fn is_waived(self) -> bool {
        matches!(self, Self::Waived(_))
    }
}

/// A paid order with the payee and amount of a loser, which that loser's branch did not know to be paid.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Rival {
    /// The send that bears the order: an ordinary winner, or a loser that is repaid or waived.
    pub send: BlockId,
    /// The sequence number of the first winner that pays it. If only a waiver does, it is that of `send`.
    pub paid_from: u32,
    /// Whether only a waiver pays it.
    pub is_by_waiver: bool,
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

/// The paid orders of an account, and the lost sends that were for each.
#[derive(Debug, Clone, Default)]
pub struct PaidOrders {
    losers: BTreeMap<BlockId, Loser>,
    /// By each order's payee and amount.
    orders: BTreeMap<Terms, BTreeMap<OrderKey, Order>>,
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
    /// Its order, if that is paid.
    order: Option<OrderKey>,
    is_waived: bool,
}

/// The fields of a [`Rival`] that name its order, and sort the earliest first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct OrderKey {
    paid_from: u32,
    is_by_waiver: bool,
    send: BlockId,
}

#[derive(Debug, Clone, Default)]
struct Order {
    /// By the start of its [`Loser::subtree`], the end of that and the id of each loser that was for it.
    subtrees: BTreeMap<usize, (usize, BlockId)>,
}

impl OrderKey {
    fn of_winner(send: BlockId, paid_from: u32) -> Self {
        Self { paid_from, is_by_waiver: false, send }
    }

    fn of(rival: &Rival) -> Self {
        Self { paid_from: rival.paid_from, is_by_waiver: rival.is_by_waiver, send: rival.send }
    }
}

impl Order {
    fn as_rival_of(&self, &OrderKey { paid_from, is_by_waiver, send }: &OrderKey, loser: &Loser) -> Rival {
        let last_before_end = self.subtrees.range(..loser.subtree.end).next_back();
        let is_taken = last_before_end.is_some_and(|(_, (end, _))| *end > loser.subtree.start);
        Rival { send, paid_from, is_by_waiver, is_taken }
    }
}

impl PaidOrders {
    /// Both lists are in order of sequence number, and the winners before the earliest fork may be left out.
    /// `is_unknown` says whether nothing is held of an id that a repayment names.
    pub fn new(
        losers: &[(Sent, After)],
        winners: &[Sent],
        waived: &BTreeSet<BlockId>,
        is_unknown: impl Fn(&BlockId) -> bool,
    ) -> Self {
        let (mut paid, mut discharges) = (Self { losers: place(losers), orders: BTreeMap::new() }, Vec::new());
        for winner in winners {
            match winner.purpose {
                None | Some(Purpose::Refunds(_)) => {
                    paid.add_order((winner.to, winner.amount), OrderKey::of_winner(winner.id, winner.id.seq))
                }
                Some(Purpose::Repays { send, face }) => {
                    let is_new_order = match paid.losers.get(&send) {
                        Some(loser) => loser.order.is_none() && loser.terms == (winner.to, face),
                        // Nothing here would owe the rest of a part.
                        None => send.account == winner.id.account && winner.amount == face && is_unknown(&send),
                    };
                    if is_new_order {
                        paid.add_order((winner.to, face), OrderKey::of_winner(send, winner.id.seq));
                    }
                }
                Some(Purpose::Discharges(discharge)) => discharges.push((discharge, winner.id.seq)),
                Some(_) => {}
            }
        }
        for (discharge, seq) in &discharges {
            if discharge.retry < *seq {
                paid.discharge_for(*discharge, |_| true);
            }
        }
        // A waived loser that is discharged for a winner's order is no further order.
        for send in waived {
            paid.waive(send);
        }
        for (discharge, _) in discharges {
            paid.discharge_for(discharge, |rival| rival.is_by_waiver);
        }
        paid
    }

    /// How the order of a lost ordinary send stands.
    pub fn state(&self, send: &BlockId) -> OrderState {
        let Some(loser @ Loser { order: Some(key), .. }) = self.losers.get(send) else { return OrderState::Open };
        let retry = if key.send == *send { None } else { Some(self.orders[&loser.terms][key].as_rival_of(key, loser)) };
        match retry {
            _ if loser.is_waived => OrderState::Waived(retry),
            Some(retry) => OrderState::Retried(retry),
            None => OrderState::Repaid,
        }
    }

    /// The sends that bear a waived order. Nothing is owed for a winner among those, or for a repayment of any.
    pub fn waived_bearers(&self) -> impl Iterator<Item = BlockId> {
        self.losers.values().filter(|loser| loser.is_waived).filter_map(|loser| Some(loser.order?.send))
    }

    /// The orders that a loser may have been for, earliest first.
    pub fn rivals(&self, send: &BlockId) -> impl Iterator<Item = Rival> {
        self.rivals_from(send, 0)
    }

    /// The losers with the payee and amount of this one that are repaid or discharged.
    pub fn settled_like(&self, send: &BlockId) -> Settled {
        let mut settled = Settled::default();
        for (key, order) in self.losers.get(send).and_then(|loser| self.orders.get(&loser.terms)).into_iter().flatten()
        {
            for &(_, loser) in order.subtrees.values() {
                if loser != key.send {
                    settled.discharged.push(loser);
                } else if !key.is_by_waiver {
                    settled.repaid.push((loser, key.paid_from));
                }
            }
        }
        settled
    }

    /// The losers with the payee and amount of this one that only their waivers pay.
    pub fn waived_like(&self, send: &BlockId) -> Vec<BlockId> {
        let orders = self.losers.get(send).and_then(|loser| self.orders.get(&loser.terms));
        orders.into_iter().flatten().filter(|(key, _)| key.is_by_waiver).map(|(key, _)| key.send).collect()
    }

    /// Whether two losers are on one branch, and so were for different orders.
    pub fn share_branch(&self, one: &BlockId, other: &BlockId) -> bool {
        let (Some(one), Some(other)) = (self.losers.get(one), self.losers.get(other)) else { return false };
        one.subtree.start < other.subtree.end && other.subtree.start < one.subtree.end
    }

    /// Takes in a discharge, unless it cannot be true. A repayment of the loser overrides it.
    pub fn discharge(&mut self, discharge: Discharge) {
        self.discharge_for(discharge, |_| true);
    }

    /// Takes a loser that only its waiver pays for the order of a rival, which the caller knows to be the same one.
    pub fn merge_waived(&mut self, send: &BlockId, retry: &Rival) {
        let Some(Loser { terms, order: Some(key), .. }) = self.losers.get(send) else { return };
        let orders = self.orders.get_mut(terms).expect("a loser's order is listed");
        let has_order_to_itself = key.is_by_waiver && key.send == *send && orders[key].subtrees.len() == 1;
        if has_order_to_itself && !retry.is_taken {
            orders.remove(key);
            self.assign(send, OrderKey::of(retry));
        }
    }

    /// Takes in the payees' discharges.
    ///
    /// A payee's word counts only for an order that has no other loser. Nor does it count once the payer has discharged a loser at
    /// that price since the fork: her answers go by number, so she may have counted the retry for another purchase.
    pub(super) fn hear_payees(&mut self, retried: &[Discharge]) {
        let mut counted = BTreeMap::new();
        for (terms, orders) in &self.orders {
            for (key, order) in orders {
                if order.subtrees.values().any(|(_, loser)| *loser != key.send) {
                    counted.insert(*terms, key.paid_from);
                }
            }
        }
        for discharge in retried {
            let Some(Loser { terms, fork, order: None, .. }) = self.losers.get(&discharge.loser) else { continue };
            let Some(retry) = self.named_rivals(*discharge).next() else { continue };
            let is_counted = counted.get(terms).is_some_and(|paid_from| paid_from >= fork);
            if !is_counted && self.orders[terms][&OrderKey::of(&retry)].subtrees.is_empty() {
                self.assign(&discharge.loser, OrderKey::of(&retry));
            }
        }
    }

    /// Takes a loser for the first order that it may have been for. If there is none, it says so, and takes the loser for an
    /// order that will be paid. That is the most that a payer who can no longer sign could have discharged.
    pub(super) fn presume_retried(&mut self, send: &BlockId) -> bool {
        let free = self.rivals(send).find(|rival| !rival.is_taken);
        match free {
            Some(retry) if self.state(send) == OrderState::Open => self.assign(send, OrderKey::of(&retry)),
            _ => self.presume_repaid(send),
        }
        self.state(send).retry().is_some()
    }

    /// Takes a loser for an order that somebody pays after all the winners.
    pub(super) fn presume_repaid(&mut self, send: &BlockId) {
        if let Some(Loser { terms, order: None, .. }) = self.losers.get(send) {
            self.add_order(*terms, OrderKey::of_winner(*send, u32::MAX));
        }
    }

    fn rivals_from(&self, send: &BlockId, paid_from: u32) -> impl Iterator<Item = Rival> {
        self.losers.get(send).into_iter().flat_map(move |loser| {
            let first = OrderKey::of_winner(BlockId::FIRST, loser.fork.max(paid_from));
            let orders = self.orders.get(&loser.terms).into_iter().flat_map(move |orders| orders.range(first..));
            // A branch that forks later has the winner which beat the waived send, and so may have known of its loss.
            let orders = orders.filter(|(key, _)| !key.is_by_waiver || self.losers[&key.send].fork >= loser.fork);
            orders.map(|(key, order)| order.as_rival_of(key, loser))
        })
    }

    /// The orders that a discharge may mean. A winner's comes first, and waived losers can have its sequence number too.
    fn named_rivals(&self, Discharge { loser, retry }: Discharge) -> impl Iterator<Item = Rival> {
        let loser = self.losers.get_key_value(&loser).into_iter();
        loser.flat_map(move |(send, _)| self.rivals_from(send, retry)).take_while(move |it| it.paid_from == retry)
    }

    fn discharge_for(&mut self, discharge: Discharge, is_allowed: impl Fn(&Rival) -> bool) {
        let retry = self.named_rivals(discharge).find(|rival| !rival.is_taken && is_allowed(rival));
        if let Some(retry) = retry
            && self.state(&discharge.loser) == OrderState::Open
        {
            self.assign(&discharge.loser, OrderKey::of(&retry));
        }
    }

    fn waive(&mut self, send: &BlockId) {
        let Some(loser) = self.losers.get_mut(send) else { return };
        loser.is_waived = true;
        if let Loser { terms, order: None, .. } = *loser {
            self.add_order(terms, OrderKey { paid_from: send.seq, is_by_waiver: true, send: *send });
        }
    }

    fn add_order(&mut self, terms: Terms, key: OrderKey) {
        self.orders.entry(terms).or_default().insert(key, Order::default());
        self.assign(&key.send, key);
    }

    fn assign(&mut self, send: &BlockId, key: OrderKey) {
        let Some(loser) = self.losers.get_mut(send) else { return };
        let order = self.orders.get_mut(&loser.terms).and_then(|orders| orders.get_mut(&key));
        order.expect("a rival is listed").subtrees.insert(loser.subtree.start, (loser.subtree.end, *send));
        loser.order = Some(key);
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
            let terms = (sent.to, sent.amount);
            losers.insert(sent.id, Loser { terms, fork, subtree, order: None, is_waived: false });
        }
    }
    losers
}

/// The sequence number of the earliest fork.
pub fn first_fork<Send>(losers: &[(Send, After)]) -> Option<u32> {
    losers.iter().filter_map(|(_, after)| if let After::Fork(seq) = after { Some(*seq) } else { None }).min()
}
