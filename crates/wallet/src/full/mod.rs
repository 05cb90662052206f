//! A full node's lattice as its owner's [`View`].

mod backlog;
mod debts;
mod inbox;
mod index;
mod lag;

use std::cell::RefCell;
use std::collections::BTreeMap;

use inbox::Inbox;
use index::Index;
use kestrel_lattice::debts::{Debts, MOST_LOSERS, Owing};
use kestrel_lattice::{
    Acct, Address, Amount, Block, BlockId, BlockStore, Lattice, LocalBody, Network, Purpose, Ref, Verdict,
};
use kestrel_proof::{Flag, Flags, FullProver, Judgement, Prover, Standings};
use kestrel_sync::cap;
pub use lag::Lag;

use crate::advice::{BacklogDoubts, Warnings};
use crate::provenance::{Funds, Horizon, Origin, Provenance, TRACE_BUDGET};
use crate::{Balance, Check, Liabilities, Listing, Loss, Payment, Repayment, Trace, View};

/// A payer's income is added up only if her chain is no longer than this.
const MOST_SUMMED: u32 = 1024;

/// What a full node keeps beside its lattice in order to find one account's payments.
pub struct FullAccount {
    account: Acct,
    inbox: Inbox,
    index: Index,
    /// They count beside what the lattice shows.
    pub warnings: Warnings,
}

/// One account of a lattice.
pub struct FullView<'a, S: BlockStore> {
    lattice: &'a Lattice<S>,
    account: &'a FullAccount,
    is_caught_up: bool,
    lag: Lag,
    search: RefCell<Provenance<'a, S>>,
    debts: Debts<'a, S>,
}

impl FullAccount {
    /// The account must be open in the lattice.
    pub fn new(account: Acct) -> Self {
        Self { account, inbox: Inbox::default(), index: Index::default(), warnings: Warnings::default() }
    }

    /// Starts the search for its payments afresh.
    pub fn reset(&mut self) {
        (self.inbox, self.index) = Default::default();
    }

    /// The account's number in the lattice.
    pub fn account(&self) -> Acct {
        self.account
    }

    /// The account as of now. All the traces through one view share one budget.
    pub fn view<'a, S: BlockStore>(&'a self, lattice: &'a Lattice<S>, is_caught_up: bool) -> FullView<'a, S> {
        let search = self.search(lattice, Standings::none());
        FullView { lattice, account: self, is_caught_up, lag: Lag::default(), search, debts: Debts::new(lattice) }
    }

    fn search<'a, S: BlockStore>(
        &'a self,
        lattice: &'a Lattice<S>,
        standings: &'a Standings,
    ) -> RefCell<Provenance<'a, S>> {
        let flags = Flags::new(lattice, standings).with_conflicts(&self.warnings.conflicts);
        RefCell::new(Provenance::with_flags(flags, Horizon::Checkpoint, TRACE_BUDGET))
    }

    /// The sends to the account that have become worth claiming since the last call.
    pub fn take_claimable(&mut self, lattice: &Lattice<impl BlockStore>) -> Vec<BlockId> {
        self.inbox.take_claimable(lattice, self.account).into_iter().map(|send| lattice.id(send)).collect()
    }

    /// Looks for the account's payments among up to `most` more blocks.
    pub fn list(&mut self, lattice: &Lattice<impl BlockStore>, most: u32) -> Listing {
        self.index.scan(lattice, self.account, most)
    }

    /// The payments that the account has claimed, and that are rejected for good. This reads its whole chain.
    pub fn losses(&self, lattice: &Lattice<impl BlockStore>) -> BTreeMap<BlockId, Loss> {
        let (view, owner) = (self.view(lattice, true), lattice.address(self.account));
        let chain = (0..).map_while(|seq| lattice.winner(self.account, seq));
        let claimed = chain.filter_map(|at| lattice.block(at).source_id());
        let loss_in = |send: BlockId| {
            let loss = Loss::of(&view.payment(&send)?, &owner)?;
            Some((send, Loss { cents: view.most_ever_moved(&send).unwrap_or(loss.cents), ..loss }))
        };
        claimed.filter_map(loss_in).collect()
    }

    /// The listed payment that arrived last.
    pub fn newest_listed(&self) -> Option<Ref> {
        self.index.payments.last().copied()
    }
}

impl<'a, S: BlockStore> FullView<'a, S> {
    /// The same on a node that may know that it is behind.
    pub fn with_lag(self, lag: Lag) -> Self {
        Self { lag, ..self }
    }

    /// The same on a node that has heard these standings.
    pub fn with_standings(self, standings: &'a Standings) -> Self {
        Self { search: self.account.search(self.lattice, standings), ..self }
    }

    /// Adds what a backlog means for a provisional payment to a stand-in.
    pub fn add_backlog_doubt(&self, doubts: &mut BacklogDoubts, send: &BlockId, is_claimed: bool) {
        let (is_delayed, is_disputed) = match self.lattice.find(send) {
            Some(at) if self.lattice.status(at).verdict != Verdict::Waiting => {
                (self.lag.delays_check(self.lattice, at), self.trace(send).funds.origin == Origin::Disputed)
            }
            _ if is_claimed => (false, false),
            // The lattice cannot tell which accounts its money comes from.
            _ => (self.lag.is_waiting(), self.lattice.is_block_in_dispute(send)),
        };
        if is_disputed {
            doubts.disputed.insert(*send, self.lattice.holders_of_backlog(&send.account));
        }
        if is_delayed || is_disputed {
            doubts.checks.insert(*send, if self.lag.is_waiting() { Check::Delayed } else { Check::Unanswered });
        } else if !is_claimed && self.lag.waits_from.is_some() {
            doubts.checks.insert(*send, Check::Pending);
        }
    }

    fn flag(&self, account: Acct) -> Option<Flag> {
        self.search.borrow().flags().of(account)
    }

    fn payment_at(&self, at: Ref) -> Option<Payment> {
        let (lattice, fields) = (self.lattice, self.lattice.fields(at));
        let (payee, amount, minute, claim) = match fields.body {
            LocalBody::Send { to, amount, minute } => (to, amount, Some(minute), lattice.claim(at)),
            LocalBody::Mint { amount } => (fields.account, amount, None, None),
            LocalBody::Open | LocalBody::Close { .. } | LocalBody::Receive { .. } => return None,
        };
        let status = lattice.status(at);
        let claim =
            if claim.is_none() && payee == self.account.account { lattice.claim_while_dead(at, payee) } else { claim };
        let moved = if status.verdict == Verdict::Applied { amount.cents() } else { lattice.moved(at) };
        let purpose = lattice.purpose(at);
        Some(Payment {
            payer: lattice.address(fields.account),
            payee: lattice.address(payee),
            amount,
            minute,
            repays: Repayment::of(purpose),
            refunds: purpose.and_then(Purpose::refunded_sale),
            is_discharge: payee == fields.account && lattice.block(at).body.is_declaration(),
            judgement: Judgement { verdict: status.verdict, moved, is_final: status.is_final },
            confirmed: None,
            claimed_at: claim.map(|claim| lattice.fields(claim).seq),
        })
    }
}

impl<S: BlockStore> View for FullView<'_, S> {
    fn network(&self) -> &Network {
        self.lattice.network()
    }

    fn is_caught_up(&self) -> bool {
        self.is_caught_up
    }

    fn head(&self) -> Option<BlockId> {
        let (lattice, account) = (self.lattice, self.account.account);
        let head = lattice.id(lattice.winner(account, lattice.height(account).checked_sub(1)?)?);
        let mut later = lattice.others(account).rev().take_while(|at| lattice.record(*at).seq > head.seq);
        let has_gap = later.any(|at| lattice.status(at).verdict == Verdict::Waiting);
        // Whatever she signed at a named place would be dead, and the winner there may have been her retry.
        if lattice.last_enforced_winner(account).is_some_and(|winner| winner.seq > head.seq) {
            return None;
        }
        if has_gap { None } else { Some(head) }
    }

    fn may_be_forged(&self, id: &BlockId) -> bool {
        self.lattice.find(id).is_some_and(|at| self.lattice.may_become_void(at))
    }

    fn is_signed(&self, id: &BlockId) -> bool {
        self.lattice.find(id).is_some_and(|at| self.lattice.stored_proof(at).is_some())
    }

    fn is_in_merge(&self, id: &BlockId) -> bool {
        self.lattice.find(id).is_some_and(|at| self.lattice.is_in_merge(at)) && !self.is_signed(id)
    }

    fn holds(&self, id: &BlockId) -> bool {
        self.lattice.find(id).is_some()
    }

    fn unanchored(&self, id: &BlockId) -> Option<Block> {
        let at = self.lattice.find(id)?;
        if self.lattice.is_anchored(at) { None } else { Some(self.lattice.block(at)) }
    }

    fn leads_to(&self, earlier: &BlockId, later: &BlockId) -> bool {
        FullProver::new(self.lattice, None).leads_to(earlier, later)
    }

    fn balance(&self) -> Balance {
        let (lattice, account) = (self.lattice, self.account.account);
        Balance {
            cents: lattice.balance(account),
            proved: lattice.balance(account),
            settled: lattice.final_balance(account),
            mintable: Amount::MOST - lattice.minted(),
            has_waiting_send: lattice.has_waiting_send(account),
        }
    }

    fn is_proving_balance(&self) -> bool {
        false
    }

    fn is_enrolled(&self, payee: &Address) -> Option<bool> {
        let is_held = self.lattice.enrolled(payee).is_some();
        if !is_held && self.lag.is_behind { None } else { Some(is_held) }
    }

    fn payments_from(&self, seq: u32) -> Vec<(BlockId, Address, Amount)> {
        let (lattice, account) = (self.lattice, self.account.account);
        let payment = |at: Ref| match lattice.fields(at).body {
            LocalBody::Send { to, amount, .. } => Some((lattice.id(at), lattice.address(to), amount)),
            LocalBody::Mint { amount } => Some((lattice.id(at), lattice.address(account), amount)),
            LocalBody::Open | LocalBody::Close { .. } | LocalBody::Receive { .. } => None,
        };
        (seq..).map_while(|seq| lattice.winner(account, seq)).filter_map(payment).collect()
    }

    fn payment(&self, id: &BlockId) -> Option<Payment> {
        self.payment_at(self.lattice.find(id)?)
    }

    fn due_date(&self, send: &BlockId) -> Option<crate::DueDate> {
        self.lattice.due_date(self.lattice.find(send)?).map(crate::DueDate::Verified)
    }

    fn payer_flag(&self, payer: &Address) -> Option<Flag> {
        self.flag(self.lattice.account(payer)?)
    }

    fn lost_sends(&self) -> Vec<BlockId> {
        let lattice = self.lattice;
        let is_lost_send = |at: &Ref| {
            lattice.status(*at).verdict == Verdict::Lost && matches!(lattice.fields(*at).body, LocalBody::Send { .. })
        };
        let losers = lattice.others(self.account.account).take(MOST_LOSERS as usize);
        losers.filter(is_lost_send).map(|at| lattice.id(at)).collect()
    }

    fn refunds_of(&self, sale: &BlockId) -> Vec<BlockId> {
        self.account.index.refunds.get(sale).into_iter().flatten().map(|at| self.lattice.id(*at)).collect()
    }

    fn liabilities(&self) -> Liabilities {
        debts::liabilities(self.lattice, &self.debts, self.account.account)
    }

    fn debts_revision(&self) -> u64 {
        debts::revision(self.lattice, self.account.account)
    }

    fn owing(&self, send: &BlockId) -> Owing {
        self.lattice.find(send).map_or(Owing::default(), |at| self.debts.owing(at))
    }

    fn awaits_finality(&self, send: &BlockId) -> bool {
        self.lattice.find(send).is_some_and(|at| !self.lattice.status(at).is_final && self.debts.needs_finality(at))
    }

    fn has_any_receive(&self, send: &BlockId) -> bool {
        let lattice = self.lattice;
        lattice.find(send).is_some_and(|at| lattice.claim(at).is_some())
            || lattice.others(self.account.account).any(|at| lattice.block(at).source_id() == Some(*send))
    }

    /// That is all that its payer had claimed before it, as if no payment from or to her had any other effect.
    fn most_ever_moved(&self, send: &BlockId) -> Option<u64> {
        let (lattice, at) = (self.lattice, self.lattice.find(send)?);
        let LocalBody::Send { amount, .. } = lattice.fields(at).body else { return None };
        if send.seq > MOST_SUMMED {
            return None;
        }
        let mut income: u64 = 0;
        for earlier in lattice.lineage(at) {
            let source = match lattice.fields(earlier).body {
                LocalBody::Receive { .. } => lattice.source(earlier, &lattice.record(earlier))?,
                LocalBody::Mint { .. } => earlier,
                LocalBody::Open | LocalBody::Close { .. } | LocalBody::Send { .. } => continue,
            };
            if let LocalBody::Send { amount, .. } | LocalBody::Mint { amount } = lattice.fields(source).body {
                income = income.saturating_add(amount.cents());
            }
            if income >= amount.cents() {
                return None;
            }
        }
        Some(income)
    }

    fn trace(&self, send: &BlockId) -> Trace {
        self.search.borrow_mut().set_is_behind(self.lag.may_lack_sources());
        let mut funds = match self.lattice.find(send) {
            Some(at) => self.search.borrow_mut().of(at),
            None => Funds::none(Origin::Untraced),
        };
        if funds.origin == Origin::Clean && self.is_payer_far_ahead(send) {
            funds.origin = Origin::Untraced;
        }
        let is_delayed = self.lattice.find(send).is_some_and(|at| self.lag.delays_check(self.lattice, at));
        let is_final = self.lattice.find(send).is_some_and(|at| self.lattice.status(at).is_final);
        let is_doubted = is_delayed || funds.origin == Origin::Disputed;
        let is_settled =
            |id: &BlockId| self.lattice.account(&id.account).is_some_and(|it| self.lattice.anchored(it) > id.seq);
        let check = match self.account.warnings.check(send, self.lattice.last_checkpoint().0, is_settled) {
            _ if is_final => Check::Passed,
            Some(check) => check,
            None if is_doubted && !self.lag.is_waiting() => Check::Unanswered,
            None if is_delayed => Check::Pending,
            None if self.lag.is_behind => Check::Unchecked,
            None => Check::Passed,
        };
        Trace { funds, check }
    }

    fn is_payer_far_ahead(&self, send: &BlockId) -> bool {
        self.lattice.find(send).is_some_and(|at| cap::is_too_far_ahead(self.lattice, at, self.account.account))
    }

    fn is_all_clean(&self) -> bool {
        let lattice = self.lattice;
        let has_doubts = !self.search.borrow().flags().are_none()
            || lattice.refused().next().is_some()
            || lattice.dispute_revision().is_some()
            || lattice.waiting().len() > 0;
        !has_doubts && !self.lag.may_delay_checks() && self.account.warnings == Warnings::default()
    }

    fn revision(&self) -> u64 {
        let lattice = self.lattice;
        lattice.revisions() + lattice.last_checkpoint().0 + u64::from(lattice.len()) + self.lag.changes
    }

    fn is_forked(&self) -> bool {
        self.lattice.is_forked(self.account.account)
    }

    fn own_flag(&self) -> Option<Flag> {
        self.flag(self.account.account)
    }

    fn is_disputed(&self) -> bool {
        self.lattice.is_disputed()
    }

    fn listed(&self, number: u32) -> Option<Payment> {
        self.payment_at(*self.account.index.payments.get(number as usize)?)
    }

    fn id_of(&self, number: u32) -> BlockId {
        self.lattice.id(self.account.index.payments[number as usize])
    }

    fn number_of(&self, id: &BlockId) -> Option<u32> {
        Some(self.account.index.payments.binary_search(&self.lattice.find(id)?).ok()? as u32)
    }

    fn next_number(&self) -> u32 {
        self.account.index.payments.len() as u32
    }
}
