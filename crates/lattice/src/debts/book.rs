//! One account's lost and short debts.
//!
//! It reads the account's losers, and its winners from the earliest fork or short send on.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use super::lost::{self, After, Assessment, Loser, Promise, Role};
use super::sends::{Price, RepaymentChain, Send};
use super::{Debts, forfeit_name, total};
use crate::{Acct, BlockStore, Ref, Verdict};

/// If more stand-ins than this have bounced at one price, all that failed at that price counts as still owed.
const MOST_BOUNCED: usize = 64;
/// A lost repayment that names no send is compared with so many blocks before it.
const NEAREST_BLOCKS: usize = 16;

#[derive(Default)]
pub(super) struct Book {
    /// Its lost sends that are not written off, by sequence number and hash.
    pub lost: Vec<LostSend>,
    /// Where each is in that list.
    lost_index: BTreeMap<Ref, usize>,
    /// What is owed for them, at each price that an ordinary one has.
    lost_by_price: BTreeMap<Price, u64>,
    /// The winners that are taken for their retries.
    retries: BTreeSet<Ref>,
    /// Whether it has too many losers to read. `lost` is then empty.
    is_over_bound: bool,
    /// Its winners that lack money, in order, each with what nothing repays of that.
    pub shortfalls: Vec<(Send, u64)>,
    /// The sequence number of its first winner that is not final.
    pub payable_below: u32,
    /// By rejected send and by signer, the cents in the repayments of the account and its heirs.
    repaid: BTreeMap<(Ref, Acct), u64>,
    /// What the agency's payouts of its forfeits have moved.
    paid_out: BTreeMap<Price, u64>,
    /// Its stand-ins and its heirs' repayments that have moved too little, with what is still owed for each.
    bounced: BTreeMap<Price, Vec<(RepaymentChain, u64)>>,
    /// See [`Debts::excused`].
    pub excused: OnceCell<BTreeMap<Ref, u64>>,
}

pub(super) struct LostSend {
    pub send: Send,
    /// The sequence number at which its branch leaves the winners.
    pub fork: u32,
    /// What it lacks, less the repayments that name it. For a lost repayment, which is no debt, it is zero.
    pub unrepaid: u64,
    /// The part of that which no retry covers.
    pub owed: u64,
    /// The winner that is taken for its retry.
    pub retry: Option<Ref>,
}

impl LostSend {
    /// Whether it is taken for the same order as a loser on another branch, which bears the debt for both.
    pub fn is_duplicate(&self) -> bool {
        self.retry.is_none() && self.unrepaid > self.owed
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
            _ => self.loser(send.at).map_or(0, |loser| loser.owed),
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
        let forks = losers.iter().filter_map(|(_, after)| if let After::Fork(seq) = after { Some(*seq) } else { None });
        let first_to_read = if is_over_bound { Some(0) } else { forks.chain(lattice.first_short_send(account)).min() };
        let Some(first_to_read) = first_to_read else { return Book::default() };

        let first_unsettled = lattice.unsettled_receives(account).next().map(|at| lattice.fields(at).seq);
        let payable_below = first_unsettled.unwrap_or(lattice.anchored(account));
        let mut book = Book { is_over_bound, payable_below, ..Book::default() };
        let mut sends = Vec::from_iter(self.winners_from(account, first_to_read).filter_map(|at| self.send(at)));
        sends.extend(self.repayments_by_heirs(account));
        self.add_repayments(&mut book, account, &sends);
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
    fn add_repayments(&self, book: &mut Book, account: Acct, sends: &[Send]) {
        for send in sends {
            if let Some(named) = self.named_by(send).filter(|named| named.price() == send.price()) {
                let cents = book.repaid.entry((named.at, send.account)).or_default();
                *cents = cents.saturating_add(send.amount.cents());
            }
        }
        let by_agency = self.lattice.agency_payments_for(account).filter_map(|at| self.send(at));
        for payout in by_agency.filter(Send::is_forfeit_payout) {
            let cents = book.paid_out.entry(payout.price()).or_default();
            *cents = cents.saturating_add(self.lattice.moved(payout.at));
        }
    }

    fn add_lost(&self, book: &mut Book, account: Acct, lost_sends: &[(Send, After)], sends: &[Send]) {
        let (lattice, address) = (self.lattice, self.lattice.address(account));
        book.lost_index = lost_sends.iter().enumerate().map(|(index, (send, _))| (send.at, index)).collect();
        let role = |send: &Send| {
            let Some(named) = send.repays() else { return Role::Ordinary(book.repaid(send.at)) };
            match self.find(&named) {
                _ if named.account != address => Role::RepaysForeign,
                Some(at) if lattice.is_winner(at) => Role::RepaysWinner(named.seq),
                Some(at) if book.lost_index.contains_key(&at) => Role::RepaysLoser(book.lost_index[&at]),
                // Only a cheat names a receive, and taking that for a promise harms nobody else.
                Some(at) if lattice.lineage(send.at).take(NEAREST_BLOCKS).any(|earlier| earlier == at) => {
                    Role::RepaysForeign
                }
                _ => Role::RepaysUnknown,
            }
        };
        let losers = Vec::from_iter(lost_sends.iter().map(|(send, after)| Loser {
            price: send.price(),
            cents: self.lacks(send),
            after: *after,
            role: role(send),
        }));
        let promising = sends.iter().filter(|send| !matches!(role(send), Role::RepaysWinner(_) | Role::RepaysForeign));
        let winners = Vec::from_iter(promising.map(|send| Promise {
            price: send.price(),
            seq: if send.account == account { send.seq } else { u32::MAX },
            cents: send.amount.cents(),
            repays: send.repays().is_some(),
        }));

        let (forks, assessments) = (lost::forks(&losers), lost::assess(&losers, &winners));
        for (index, &(send, _)) in lost_sends.iter().enumerate() {
            let Assessment { owed, retry } = assessments[index];
            let retry = retry.and_then(|seq| lattice.winner(account, seq));
            book.retries.extend(retry);
            let mut unrepaid = 0;
            if let Role::Ordinary(repaid) = losers[index].role {
                unrepaid = self.lacks(&send).saturating_sub(repaid);
                let at_price = book.lost_by_price.entry(send.price()).or_default();
                *at_price = at_price.saturating_add(owed);
            }
            book.lost.push(LostSend { send, fork: forks[index], unrepaid, owed, retry });
        }
    }

    fn add_shortfalls(&self, book: &mut Book, account: Acct, sends: &[Send]) {
        for send in sends.iter().filter(|send| self.lattice.status(send.at).verdict != Verdict::Applied) {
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
        let (book, failed) = (self.book(failed.account), &self.original(failed));
        let own = match book.loser(failed.at) {
            Some(loser) if loser.is_duplicate() => book.lost_by_price[&failed.price()],
            _ => book.owed_for(failed),
        };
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

    /// What a send has forfeited and the agency has not paid out. `book` is that of its account.
    pub(super) fn unpaid_forfeit(&self, book: &Book, send: &Send) -> u64 {
        let forfeited = self.forfeited(send);
        if forfeited == 0 {
            return 0;
        }
        let price = Price::Name(send.to, forfeit_name(self.lattice.network(), &self.lattice.id(send.at)));
        forfeited.saturating_sub(book.paid_out.get(&price).copied().unwrap_or(0))
    }
}
