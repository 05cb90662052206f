//! Sends as debts see them: what each lacks, and which other send it makes good.

use super::lost::Sent;
use super::{Debt, Debts, GrantForSend, is_return};
use crate::{Acct, Amount, BlockId, BlockStore, Hash, LocalBody, Network, Purpose, Ref, Verdict};

/// The name of every payout of a forfeit starts with these bytes, and goes on with the payer's address prefix.
const FORFEIT_TAG: [u8; 8] = *b"forfeit\0";
/// The same for what the agency gives an heir, so that she repays a lost send of the old key.
const REIMBURSEMENT_TAG: [u8; 8] = *b"reimburs";
/// A repayment may repay a repayment that bounced. Such a chain is followed this far.
pub const DEEPEST_REPAYMENT: usize = 64;

/// A held send.
#[derive(Clone, Copy)]
pub(super) struct Send {
    pub at: Ref,
    pub account: Acct,
    pub seq: u32,
    pub to: Acct,
    pub amount: Amount,
    pub purpose: Option<Purpose>,
    /// See [`super::returns`] for both.
    pub is_grant_for_send: bool,
    pub is_return: bool,
}

/// What a send must share with one that it names, in order to make that good.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Price {
    Face(Acct, Amount),
    Name(Acct, Hash),
}

/// A send, followed by the send that it repays, and so on.
pub(super) struct RepaymentChain(Vec<Send>);

impl RepaymentChain {
    pub fn sends(&self) -> impl Iterator<Item = &Send> {
        self.0.iter()
    }
}

/// The name under which the agency pays out what a forced send has forfeited. It may do so in several parts.
pub fn forfeit_name(network: &Network, forced: &BlockId) -> Hash {
    name_for(network, FORFEIT_TAG, forced)
}

/// The name under which the agency gives an heir the money for a lost send of the closed account.
pub fn reimbursement_name(network: &Network, lost: &BlockId) -> Hash {
    name_for(network, REIMBURSEMENT_TAG, lost)
}

fn name_for(network: &Network, tag: [u8; 8], send: &BlockId) -> Hash {
    let mut name: [u8; 32] = network.hasher(b'F').update(&send.hash.0).finalize().into();
    name[..8].copy_from_slice(&tag);
    name[8..16].copy_from_slice(&send.account.0[..8]);
    Hash(name)
}

/// Whether this is a [`forfeit_name`].
pub fn is_forfeit_payout(purpose: &Purpose) -> bool {
    matches!(purpose, Purpose::Name(name) if name.0.starts_with(&FORFEIT_TAG))
}

/// The address prefix of the account whose send a block with this purpose makes good, if it makes any good.
pub(crate) fn debtor_prefix(purpose: &Purpose) -> Option<u64> {
    match purpose {
        Purpose::Repays { send, .. } => Some(send.account.prefix()),
        Purpose::Discharges(_) | Purpose::Waives(_) | Purpose::Upholds(_) => None,
        Purpose::Refunds(_) => None,
        Purpose::Name(name) => {
            let rest = name.0.strip_prefix(&FORFEIT_TAG).or(name.0.strip_prefix(&REIMBURSEMENT_TAG))?;
            Some(u64::from_be_bytes(*rest.first_chunk()?))
        }
    }
}

impl Send {
    pub fn price(&self) -> Price {
        match self.purpose {
            Some(Purpose::Name(name)) => Price::Name(self.to, name),
            _ => Price::Face(self.to, self.face()),
        }
    }

    pub fn repays(&self) -> Option<BlockId> {
        if let Some(Purpose::Repays { send, .. }) = self.purpose { Some(send) } else { None }
    }

    pub fn has_name(&self) -> bool {
        matches!(self.purpose, Some(Purpose::Name(_)))
    }

    pub fn is_refund(&self) -> bool {
        matches!(self.purpose, Some(Purpose::Refunds(_)))
    }

    pub fn is_forfeit_payout(&self) -> bool {
        self.purpose.as_ref().is_some_and(is_forfeit_payout)
    }

    /// Its name, if that is a [`reimbursement_name`].
    pub fn reimbursement(&self) -> Option<Hash> {
        match self.purpose {
            Some(Purpose::Name(name)) if name.0.starts_with(&REIMBURSEMENT_TAG) => Some(name),
            _ => None,
        }
    }

    pub fn debt(&self, cents: u64) -> Debt {
        Debt { send: self.at, to: self.to, face: self.face(), cents }
    }

    pub fn face(&self) -> Amount {
        if let Some(Purpose::Repays { face, .. }) = self.purpose { face } else { self.amount }
    }
}

impl<S: BlockStore> Debts<'_, S> {
    /// A block, if it is a send that these debts may read.
    pub(super) fn send(&self, at: Ref) -> Option<Send> {
        self.reads.set(self.reads.get() + 1);
        let fields = self.lattice.fields(at);
        let LocalBody::Send { to, amount, minute } = fields.body else { return None };
        if !self.sees(at) {
            return None;
        }
        let (lattice, purpose) = (self.lattice, self.lattice.purpose(at));
        let (account, seq) = (fields.account, fields.seq);
        let mut send = Send { at, account, seq, to, amount, purpose, is_grant_for_send: false, is_return: false };
        if send.repays().is_some() {
            let (network, payer) = (lattice.network(), lattice.address(account));
            send.is_grant_for_send = payer == network.agency_address() && GrantForSend::of(minute, purpose).is_some();
            send.is_return = is_return(network, &payer, &lattice.address(to), purpose);
        }
        Some(send)
    }

    pub(super) fn with_ids(&self, send: &Send) -> Sent {
        let (id, to) = (self.lattice.id(send.at), self.lattice.address(send.to));
        Sent { id, to, amount: send.amount, purpose: send.purpose }
    }

    pub(super) fn sees(&self, at: Ref) -> bool {
        !self.is_settled || self.lattice.is_anchored(at) || self.lattice.status(at).is_final
    }

    pub(super) fn find(&self, id: &BlockId) -> Option<Ref> {
        self.lattice.find(id).filter(|at| self.sees(*at))
    }

    /// An account's winners from a sequence number on.
    pub(super) fn winners_from(&self, account: Acct, seq: u32) -> impl Iterator<Item = Ref> {
        let height = if self.is_settled { self.lattice.anchored(account) } else { u32::MAX };
        self.lattice.winners(account).take(height).iter_from(seq)
    }

    /// The send that a repayment names.
    pub(super) fn named_by(&self, repayment: &Send) -> Option<Send> {
        self.send(self.find(&repayment.repays()?)?)
    }

    pub(super) fn has_lost(&self, send: &Send) -> bool {
        self.lattice.status(send.at).verdict == Verdict::Lost
    }

    pub(super) fn is_rejected(&self, send: Ref) -> bool {
        matches!(self.lattice.status(send).verdict, Verdict::Lost | Verdict::Unfunded)
    }

    /// What a send has forfeited, less what is written off, or has gone back to its payer.
    pub(super) fn forfeited(&self, send: &Send) -> u64 {
        self.taken_by_lien(send) - self.refunded(send)
    }

    /// The same with what has gone back.
    pub(super) fn taken_by_lien(&self, send: &Send) -> u64 {
        match self.whole_forfeit(send) {
            0 => 0,
            cents => self.lattice.write_off().spared_forfeit(&self.lattice.id(send.at), cents),
        }
    }

    /// All that a rejected send has failed to move, less what is written off.
    pub(super) fn missing(&self, send: &Send) -> u64 {
        self.lacks(send) + self.forfeited(send)
    }

    fn whole_forfeit(&self, send: &Send) -> u64 {
        if self.is_settled { self.lattice.forfeited_for_good(send.at) } else { self.lattice.forfeited(send.at) }
    }

    /// A send's amount, less what it has moved and forfeited, and less what is written off. A send to its own account lacks
    /// nothing, nor does a return.
    pub(super) fn lacks(&self, send: &Send) -> u64 {
        if send.to == send.account || send.is_return || self.lattice.status(send.at).verdict == Verdict::Applied {
            return 0;
        }
        let write_off = self.lattice.write_off();
        let lacks = send.amount.cents() - self.lattice.moved(send.at) - self.whole_forfeit(send);
        let spared = if write_off.sends() == 0 { lacks } else { write_off.spared(&self.lattice.id(send.at), lacks) };
        spared + self.refunded(send)
    }

    pub(super) fn repayment_chain(&self, send: Send) -> RepaymentChain {
        RepaymentChain(std::iter::successors(Some(send), |send| self.named_by(send)).take(DEEPEST_REPAYMENT).collect())
    }

    /// Whether a winner, which heads this chain, is a repayment or a retry of `failed`, or pays out its forfeit.
    pub(super) fn makes_good(&self, RepaymentChain(chain): &RepaymentChain, failed: &Send) -> bool {
        let winner = &chain[0];
        if winner.is_grant_for_send {
            return self.covers(winner, failed);
        }
        if winner.price() != failed.price() {
            let name = || forfeit_name(self.lattice.network(), &self.lattice.id(failed.at));
            return winner.is_forfeit_payout() && winner.purpose == Some(Purpose::Name(name()));
        }
        let original = self.original(failed);
        winner.at != failed.at && chain.iter().any(|send| send.at == original.at)
    }

    /// The send that bears another's order: past a lost repayment, and then past a discharge.
    pub(super) fn original(&self, send: &Send) -> Send {
        let is_original = |named: &Send| named.account == send.account && named.price() == send.price();
        let send = match self.named_by(send) {
            Some(named) if self.has_lost(send) && self.has_lost(&named) && is_original(&named) => named,
            _ => *send,
        };
        let bearer = self.book(send.account).loser(send.at).and_then(|loser| loser.discharged_for);
        bearer.and_then(|at| self.send(at)).unwrap_or(send)
    }
}
