//! The blocks that the ledger adds to closed accounts: the `close`, a receive of each payment, and sends to the heir.
//!
//! Nobody signs them, so they enter a lattice only with the checkpoint that proves them. That checkpoint anchors nothing
//! else, and each block follows from what is anchored already. So its postings are known before any block is held, and a
//! ledger that has crashed or been restored works out the same blocks again.

use std::collections::{BTreeMap, BTreeSet};

use super::Lattice;
use super::claims::Source;
use super::lien::LateMoney;
use crate::{
    Acct, Address, Amount, Block, BlockId, BlockStore, Body, ClosingOrder, LateCredit, LocalBody, Posting, Ref,
    line_of_heirs,
};

/// A forwarding send has no date, so that a closing which is repeated keeps its ids.
pub const FORWARDING_MINUTE: u32 = 0;

/// Why the next checkpoint cannot carry out a closing order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Unclosable {
    /// Its `close` is anchored.
    #[error("that account is closed already")]
    Closed,
    /// The order's last checkpoint has passed.
    #[error("the order has lapsed")]
    Lapsed,
    /// The heir is the account itself, or is closed, so that money could circle for ever; or its voucher is void.
    #[error("the heir must be another account that is open, and that no closed kiosk has enrolled")]
    BadHeir,
    /// The `open` of the account or of its heir is not anchored yet.
    #[error("the account and its heir must both be enrolled, and known to the ledger")]
    NotEnrolled,
}

/// The ledger's index of the closed accounts, and of the payments that they have yet to claim.
#[derive(Default)]
pub struct Estates {
    unclaimed: BTreeMap<Acct, Vec<Ref>>,
    /// How many blocks the lattice held at the last update.
    indexed: u32,
}

/// The content of a checkpoint that closes accounts and forwards their money.
pub struct EstateProposal<'a, S> {
    lattice: &'a Lattice<S>,
    heads: BTreeMap<Address, BlockId>,
    /// The heirs of the accounts that it closes.
    heirs: BTreeSet<Address>,
    /// The heirs who get late money from it. What the lien keeps of one such payment depends on the others.
    paid_late: BTreeSet<Acct>,
    blocks: Vec<(Block, Posting)>,
}

impl Estates {
    /// Proposes about `most` blocks that forward what the closed accounts have, or have been sent for good.
    pub fn propose<'a, S: BlockStore>(&mut self, lattice: &'a Lattice<S>, most: usize) -> EstateProposal<'a, S> {
        self.update(lattice);
        let (heads, heirs, paid_late, blocks) = Default::default();
        let mut proposal = EstateProposal { lattice, heads, heirs, paid_late, blocks };
        for (&account, sends) in &self.unclaimed {
            if proposal.len() >= most {
                break;
            }
            let income = sends.iter().copied().filter(|send| lattice.is_anchored(*send) && lattice.is_claimable(*send));
            let mut income = Vec::from_iter(income.take(most - proposal.len()));
            income.sort_by_cached_key(|send| lattice.id(*send));
            if (lattice.final_balance(account) > 0 || !income.is_empty())
                && let Some(heir) = lattice.heir(account)
                // An earlier version's handover could anchor a circle. Forwarding round it would leave no checkpoint for payments.
                && !line_of_heirs(heir, |closed| lattice.heir(closed)).contains(&account)
            {
                proposal.forward(account, heir, &income);
            }
        }
        proposal
    }

    fn update<S: BlockStore>(&mut self, lattice: &Lattice<S>) {
        let mut new_blocks = Vec::new();
        if !lattice.closed_accounts().eq(self.unclaimed.keys().copied()) {
            self.unclaimed = lattice.closed_accounts().map(|account| (account, Vec::new())).collect();
            new_blocks.extend(lattice.unclaimed_sends());
        } else if !self.unclaimed.is_empty() {
            new_blocks.extend(lattice.refs(self.indexed..lattice.len()));
        }
        self.indexed = lattice.len();
        for at in new_blocks {
            if let LocalBody::Send { to, .. } = lattice.fields(at).body
                && let Some(sends) = self.unclaimed.get_mut(&to)
            {
                sends.push(at);
            }
        }
        for sends in self.unclaimed.values_mut() {
            sends.retain(|send| !lattice.status(*send).is_final || lattice.is_claimable(*send));
        }
    }
}

impl<S: BlockStore> EstateProposal<'_, S> {
    /// Adds a `close` after an account's anchored head, and forwards its settled balance. False if that must wait for
    /// another checkpoint, or cannot be done at all. The caller has checked that the agency signed the order.
    pub fn close(&mut self, address: Address, order: ClosingOrder) -> bool {
        let Ok((account, heir)) = self.lattice.check_closing(&address, &order) else { return false };
        if self.heirs.contains(&address) || self.heads.contains_key(&address) || self.heads.contains_key(&order.heir) {
            return false;
        }
        self.heirs.insert(order.heir);
        self.push(account, Body::Close(Box::new(order)), 0);
        self.forward(account, heir, &[]);
        true
    }

    /// How many blocks it has.
    pub fn len(&self) -> usize {
        self.blocks.len()
    }

    /// Whether there is nothing to do.
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// The new heads, in order of address.
    pub fn heads(&self) -> Vec<BlockId> {
        self.heads.values().copied().collect()
    }

    /// The blocks that those anchor, in the order to apply them in, with their postings.
    pub fn into_blocks(self) -> Vec<(Block, Posting)> {
        self.blocks
    }

    fn forward(&mut self, account: Acct, heir: Acct, income: &[Ref]) {
        if self.paid_late.contains(&heir) {
            return;
        }
        let lattice = self.lattice;
        let mut cents = lattice.final_balance(account);
        // Grants keep their due date, unless they go back to the agency. Each date gets a send, and a checkpoint, of its own.
        let is_to_agency = lattice.address(heir) == lattice.network().agency_address();
        let date_of = |send: &Ref| if is_to_agency { None } else { lattice.due_date(*send) };
        let due = if cents > 0 { None } else { income.iter().map(date_of).min().flatten() };
        for &send in income.iter().filter(|send| date_of(send) == due) {
            cents += lattice.moved(send);
            self.push(account, Body::Receive { source: lattice.id(send) }, lattice.moved(send) as i64);
        }
        let Ok(amount) = Amount::try_from(cents) else { return };
        let payee = lattice.address(heir);
        let posting = self.push(account, Body::send(payee, amount, FORWARDING_MINUTE).with_due(due), -(cents as i64));
        // The heir has claimed this very send before, if a new ledger key is repeating the closing.
        if let Some(claim) = lattice.claim_of_id(heir, &posting.id).filter(|claim| lattice.is_anchored(*claim)) {
            let forfeited = lattice.would_withhold(heir, &[LateMoney { seq: lattice.fields(claim).seq, cents }]);
            posting.late = Some(LateCredit { payee, cents: cents - forfeited, forfeited });
            self.paid_late.insert(heir);
        }
    }

    fn push(&mut self, account: Acct, body: Body, change: i64) -> &mut Posting {
        let lattice = self.lattice;
        let head = self.heads.entry(lattice.address(account)).or_insert_with(|| {
            lattice.id(lattice.winner(account, lattice.anchored(account) - 1).expect("an anchored block is a winner"))
        });
        let block = Block::after(head, body);
        *head = lattice.network().id(&block);
        let posting = Posting { checkpoint: lattice.last_checkpoint().0 + 1, id: *head, change, late: None };
        self.blocks.push((block, posting));
        &mut self.blocks.last_mut().expect("it has just been added").1
    }
}

impl<S: BlockStore> Lattice<S> {
    /// The account and the heir of an order, if the next checkpoint may carry it out.
    pub fn check_closing(&self, account: &Address, order: &ClosingOrder) -> Result<(Acct, Acct), Unclosable> {
        if self.is_closed(account) {
            return Err(Unclosable::Closed);
        }
        if self.last_checkpoint().0 >= order.last_checkpoint {
            return Err(Unclosable::Lapsed);
        }
        let may_be_sham = self.account(&order.heir).is_some_and(|heir| self.has_void_voucher(heir));
        if order.heir == *account || self.is_closed(&order.heir) || may_be_sham {
            return Err(Unclosable::BadHeir);
        }
        let enrolled = |address| self.account(address).filter(|account| self.anchored(*account) > 0);
        enrolled(account).zip(enrolled(&order.heir)).ok_or(Unclosable::NotEnrolled)
    }

    /// An account's claim of a send to it, which need not be held.
    fn claim_of_id(&self, payee: Acct, send: &BlockId) -> Option<Ref> {
        match self.find(send) {
            Some(held) => self.claim(held),
            None => self.claim_by(Source::Missing(*send), payee),
        }
    }
}
