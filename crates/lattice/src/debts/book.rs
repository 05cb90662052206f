//! One account's lost and short debts.
//!
//! It reads the account's losers, and its winners from the earliest fork or short send on.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use super::declarations::Declarations;
use super::lost::{self, After, OrderState, PaidOrders};
use super::sends::{Price, RepaymentChain, Send};
use super::{Debts, total};
use crate::{Acct, BlockStore, Purpose, Ref, Verdict};

/// If more stand-ins than this have bounced at one price, all that failed at that price counts as still owed.
const MOST_BOUNCED: usize = 64;

#[derive(Default)]
pub(super) struct Book {
    /// Its lost sends that are not written off, by sequence number and hash.
    pub lost: Vec<LostSend>,
    /// Where each is in that list.
    lost_index: BTreeMap<Ref, usize>,
    /// The winners for which they are discharged.
    retries: BTreeSet<Ref>,
    /// Whether it has too many losers to read. `lost` is then empty.
    is_over_bound: bool,
    /// Its winners that lack money, in order, each with what nothing repays of that.
    pub shortfalls: Vec<(Send, u64)>,
    /// The sequence number of its first winner that is not final.
    pub payable_below: u32,
    /// By rejected send and by signer, the cents in the repayments of the account and its heirs.
    repaid: BTreeMap<(Ref, Acct), u64>,
    /// The part of those that is in the agency's grants for each send.
    granted: BTreeMap<Ref, u64>,
    /// Its stand-ins and its heirs' repayments that have moved too little, with what is still owed for each.
    bounced: BTreeMap<Price, Vec<(RepaymentChain, u64)>>,
    /// See [`Debts::excused`].
    pub excused: OnceCell<BTreeMap<Ref, u64>>,
    /// See [`Debts::early_top_ups`].
    pub passable: OnceCell<BTreeMap<Ref, u64>>,
}

pub(super) struct LostSend {
    pub send: Send,
    /// The sequence number at which its branch leaves the winners.
    pub fork: u32,
    /// What it lacks, less the repayments that name it. For a lost repayment, which is no debt, it is zero.
    pub unrepaid: u64,
    /// The send that bears its order, if it is discharged.
    pub discharged_for: Option<Ref>,
    /// See [`Debts::is_waived`].
    pub is_waived: bool,
    /// See [`Debts::is_upheld`].
    pub is_upheld: bool,
}

impl LostSend {
    pub fn owed(&self) -> u64 {
        if self.discharged_for.is_some() || self.is_waived { 0 } else { self.unrepaid }
    }
}

impl Book {
    pub fn payable(&self) -> &[(Send, u64)] {
        &self.shortfalls[..self.shortfalls.partition_point(|(send, _)| send.seq < self.payable_below)]
    }

    pub fn stuck(&self) -> &[(Send, u64)] {
        &self.shortfalls[self.payable().len()..]
    }

    /// Whether a winner has cancelled another debt: it is a repayment, or the retry of a loser.
    pub fn is_stand_in(&self, send: &Send) -> bool {
        send.repays().is_some() || self.retries.contains(&send.at) || self.is_over_bound
    }

    pub fn repaid(&self, send: Ref) -> u64 {
        total(self.repaid.range((send, Acct(0))..=(send, Acct(u32::MAX))).map(|(_, cents)| *cents))
    }

    pub fn granted(&self, send: Ref) -> u64 {
        self.granted.get(&send).copied().unwrap_or(0)
    }

    pub fn repaid_by(&self, signer: Acct, send: Ref) -> u64 {
        self.repaid.get(&(send, signer)).copied().unwrap_or(0)
    }

    pub fn loser(&self, send: Ref) -> Option<&LostSend> {
        self.lost_index.get(&send).map(|index| &self.lost[*index])
    }

    /// The debt that is assigned to this very send.
    pub fn owed_for(&self, send: &Send) -> u64 {
        match self.shortfalls.binary_search_by_key(&send.seq, |(short, _)| short.seq) {
            Ok(index) if self.shortfalls[index].0.at == send.at => self.shortfalls[index].1,
            _ if self.is_over_bound => send.amount.cents().saturating_sub(self.repaid(send.at)),
            _ => self.loser(send.at).map_or(0, LostSend::owed),
        }
    }
}

/// Reading a book.
impl<S: BlockStore> Debts<'_, S> {
    pub(super) fn book(&self, account: Acct) -> Rc<Book> {
        if let Some(book) = self.books.borrow().get(&account) {
            return book.clone();
        }
        let book = Rc::new(self.read_book(account));
        self.books.borrow_mut().insert(account, book.clone());
        book
    }

    fn read_book(&self, account: Acct) -> Book {
        let lattice = self.lattice;
        let is_over_bound = lattice.losers_of(account) > self.most_losers;
        let losers = if is_over_bound { Vec::new() } else { self.lost_sends(account) };
        let forks = lost::first_fork(&losers).into_iter();
        let first_to_read = if is_over_bound { Some(0) } else { forks.chain(lattice.first_short_send(account)).min() };
        let Some(first_to_read) = first_to_read else { return Book::default() };

        let first_unsettled = lattice.unsettled_receives(account).next().map(|at| lattice.fields(at).seq);
        let payable_below = first_unsettled.unwrap_or(lattice.anchored(account));
        let mut book = Book { is_over_bound, payable_below, ..Book::default() };
        let mut sends = Vec::from_iter(self.winners_from(account, first_to_read).filter_map(|at| self.send(at)));
        sends.extend(self.repayments_by_heirs(account));
        self.add_repayments(&mut book, &sends);
        self.add_lost(&mut book, account, &losers, &sends);
        self.add_shortfalls(&mut book, account, &sends);
        book
    }

    /// See [`Book::lost`]. Each has what comes before it on its branch.
    fn lost_sends(&self, account: Acct) -> Vec<(Send, After)> {
        let lattice = self.lattice;
        let (mut sends, mut ends) = (Vec::new(), BTreeMap::new());
        for at in lattice.others(account).filter(|at| lattice.status(*at).verdict == Verdict::Lost && self.sees(*at)) {
            let fields = lattice.fields(at);
            let mut after = match fields.prev.or_else(|| lattice.prev(at, &lattice.record(at))) {
                Some(prev) => ends.get(&prev).copied().unwrap_or(After::Fork(fields.seq)),
                None => After::Fork(0),
            };
            if let Some(send) = self.send(at).filter(|send| self.lacks(send) > 0) {
                sends.push((send, after));
                after = After::Loser(sends.len() - 1);
            }
            ends.insert(at, after);
        }
        sends
    }

    /// `sends` are the account's winners, and then its heirs' repayments.
    fn add_repayments(&self, book: &mut Book, sends: &[Send]) {
        for send in sends {
            let Some(named) = self.named_by(send) else { continue };
            let mut amount = send.amount;
            if self.covers(send, &named) {
                amount = send.face();
                let granted = book.granted.entry(named.at).or_default();
                *granted = granted.saturating_add(amount.cents());
            } else if send.is_grant_for_send || named.price() != send.price() {
                continue;
            }
            let cents = book.repaid.entry((named.at, send.account)).or_default();
            *cents = cents.saturating_add(amount.cents());
        }
    }

    fn add_lost(&self, book: &mut Book, account: Acct, losers: &[(Send, After)], sends: &[Send]) {
        let has_discharge = sends.iter().any(|send| matches!(send.purpose, Some(Purpose::Discharges(_))));
        let declared = self.declarations(account, losers);
        let is_any_named = has_discharge || !declared.is_empty();
        let mut orders = PaidOrders::default();
        if is_any_named {
            orders = self.orders_among(account, losers, sends, &declared);
            orders.hear_payees(&declared.retried);
        }
        // The agency's name says which order a send is for, so it needs no discharge.
        let named = sends.iter().filter(|send| send.has_name());
        let named = BTreeMap::from_iter(named.map(|send| ((send.price(), send.seq), send.at)));
        let mut forks = Vec::with_capacity(losers.len());
        for &(send, after) in losers {
            let fork = match after {
                After::Loser(index) => forks[index],
                After::Fork(seq) => seq,
            };
            forks.push(fork);
            // An id may have to be hashed again.
            let id = if is_any_named { Some(self.lattice.id(send.at)) } else { None };
            let state = id.map_or(OrderState::Open, |id| orders.state(&id));
            let discharged_for = if send.has_name() {
                named.range((send.price(), fork)..=(send.price(), u32::MAX)).next().map(|(_, at)| *at)
            } else {
                state.retry().and_then(|it| self.find(&it.send).or_else(|| self.lattice.winner(account, it.paid_from)))
            };
            let lacks = if send.repays().is_some() { 0 } else { self.lacks(&send) };
            let unrepaid = lacks.saturating_sub(book.repaid(send.at));
            book.retries.extend(discharged_for);
            book.lost_index.insert(send.at, book.lost.len());
            let is_upheld = id.is_some_and(|id| declared.upheld.contains(&id));
            book.lost.push(LostSend { send, fork, unrepaid, discharged_for, is_waived: state.is_waived(), is_upheld });
        }
    }

    /// The orders that an account's lost sends may have been for. Its payees' discharges are left out, as on a light wallet, so
    /// its owner goes on to settle each loser herself.
    pub fn paid_orders(&self, account: Acct) -> PaidOrders {
        self.orders_and_declarations(account).0
    }

    pub(super) fn orders_and_declarations(&self, account: Acct) -> (PaidOrders, Declarations) {
        if self.lattice.losers_of(account) > self.most_losers {
            return Default::default();
        }
        let losers = self.lost_sends(account);
        let Some(fork) = lost::first_fork(&losers) else { return Default::default() };
        let sends = Vec::from_iter(self.winners_from(account, fork).filter_map(|at| self.send(at)));
        let declared = self.declarations(account, &losers);
        (self.orders_among(account, &losers, &sends, &declared), declared)
    }

    fn orders_among(
        &self,
        account: Acct,
        losers: &[(Send, After)],
        sends: &[Send],
        declared: &Declarations,
    ) -> PaidOrders {
        // An id may have to be hashed again, so the winners that cannot matter are left out.
        let payees = BTreeSet::from_iter(losers.iter().map(|(send, _)| send.to).chain([account]));
        let winners = sends.iter().filter(|send| send.account == account && payees.contains(&send.to));
        let is_overruled = |send: &Send| {
            send.purpose.and_then(|it| it.declared_loser()).is_some_and(|loser| declared.upheld.contains(&loser))
        };
        let winners = winners.filter(|send| !send.has_name() && !is_overruled(send));
        let winners = Vec::from_iter(winners.map(|send| self.with_ids(send)));
        let losers = Vec::from_iter(losers.iter().map(|(send, after)| (self.with_ids(send), *after)));
        PaidOrders::new(&losers, &winners, &declared.waived, |named| self.find(named).is_none())
    }

    fn add_shortfalls(&self, book: &mut Book, account: Acct, sends: &[Send]) {
        for send in sends.iter().filter(|send| self.lattice.status(send.at).verdict != Verdict::Applied) {
            if self.stands_for_waived_order(send) {
                continue;
            }
            let is_own = send.account == account;
            let heirs_book = if is_own { None } else { Some(self.book(send.account)) };
            let signers_book = heirs_book.as_deref().unwrap_or(book);
            let unrepaid = self.lacks(send).saturating_sub(signers_book.repaid(send.at));
            let owed = unrepaid + self.unpaid_forfeit(signers_book, send);
            if is_own && unrepaid > 0 {
                book.shortfalls.push((*send, unrepaid));
            }
            if owed > 0 && book.is_stand_in(send) {
                let at_price = book.bounced.entry(send.price()).or_default();
                if at_price.len() <= MOST_BOUNCED {
                    at_price.push((self.repayment_chain(*send), owed));
                }
            }
        }
    }
}

/// What is still owed for one send.
impl<S: BlockStore> Debts<'_, S> {
    /// All that is still owed for the order of a send that moved too little. It may exceed the amount.
    pub(super) fn outstanding(&self, failed: &Send) -> u64 {
        let (book, original) = (self.book(failed.account), self.original(failed));
        // What a retry lacks is among the bounced stand-ins.
        let is_retry = original.at != failed.at && !self.has_lost(&original);
        let own = if is_retry { 0 } else { book.owed_for(&original) };
        total([own, self.bounced_for(failed), self.unpaid_forfeit(&book, failed)])
    }

    /// What is owed for the sends that should have made this one good.
    pub(super) fn bounced_for(&self, failed: &Send) -> u64 {
        let book = self.book(failed.account);
        let Some(bounced) = book.bounced.get(&failed.price()) else { return 0 };
        if bounced.len() > MOST_BOUNCED {
            return failed.amount.cents();
        }
        total(bounced.iter().filter(|(chain, _)| self.makes_good(chain, failed)).map(|(_, cents)| *cents))
    }

    /// What a send has forfeited and neither the agency nor its payer has paid. `book` is that of its account.
    pub(super) fn unpaid_forfeit(&self, book: &Book, send: &Send) -> u64 {
        let forfeited = self.forfeited(send);
        if forfeited == 0 {
            return 0;
        }
        let paid_out = self.paid_out(send, self.forfeit_recipient(send.account, send.to), |_| true);
        let not_topped_up = self.missing(send).saturating_sub(book.repaid_by(send.account, send.at));
        forfeited.min(not_topped_up).saturating_sub(paid_out)
    }
}
