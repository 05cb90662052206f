//! The agency's grants for sends, and what their payees give back.
//!
//! The agency makes good a send that is missing, or a short grant of its own, with a *grant for that send*: a repayment that
//! has a date, and whose face is all that it gives. It goes by the send's id alone, since nobody may know that send's amount.
//! It ends no debt of an open account, whose wallet could pay too. So whatever the send and its repayments bring afterwards
//! is owed to the agency, and the payee's wallet pays it with a *return*: a repayment to the agency that names the grant.

use std::collections::BTreeMap;

use super::sends::Send;
use super::{Debts, Liability, LiabilityKind, total};
use crate::{Acct, Address, Amount, BlockId, BlockStore, Body, Network, Purpose, Ref, Verdict};

/// What a grant for a send says.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct GrantForSend {
    /// The send that it makes good.
    pub send: BlockId,
    /// Its amount, and any that an earlier version granted for that send without naming it.
    pub face: Amount,
}

impl GrantForSend {
    /// What a block of the agency's with this date and purpose says, if it is one. Compensation has no date.
    pub fn of(minute: u32, purpose: Option<Purpose>) -> Option<Self> {
        match purpose {
            Some(Purpose::Repays { send, face }) if minute > 0 => Some(Self { send, face }),
            _ => None,
        }
    }

    /// The body of its block.
    pub fn body(&self, to: Address, amount: Amount, minute: u32) -> Body {
        Body::send(to, amount, minute.max(1)).with_purpose(Purpose::Repays { send: self.send, face: self.face })
    }
}

/// Whether a send is a return, and so no cash-out and no debt of its own.
pub fn is_return(network: &Network, payer: &Address, to: &Address, purpose: Option<Purpose>) -> bool {
    let agency = network.agency_address();
    *to == agency && *payer != agency && matches!(purpose, Some(Purpose::Repays { send, .. }) if send.account == agency)
}

impl<S: BlockStore> Debts<'_, S> {
    /// What an open account has yet to give back, for itself and for the closed accounts whose last heir it is.
    /// An heir's wallet pays unasked only up to what has reached her from that account.
    pub fn returns(&self, account: Acct) -> Vec<Liability> {
        let (lattice, agency) = (self.lattice, self.lattice.network().agency_address());
        let mut returns = Vec::new();
        if lattice.address(account) == agency || lattice.heir(account).is_some() {
            return returns;
        }
        for payee in self.predecessors(account).into_iter().chain([account]) {
            let excess = self.settled_view().excess(payee);
            let path = if excess.is_empty() { Vec::new() } else { self.closings_between(payee, account) };
            let mut unasked = path.into_iter().map(|closed| self.forwarded(closed)).fold(u64::MAX, u64::min);
            for (grant, cents) in excess {
                let own = self.returns_of(account, &grant);
                let signers = self.heirs(payee).into_iter().chain([payee]);
                let all = signers.flat_map(|signer| self.returns_of(signer, &grant));
                let owed = cents.saturating_sub(total(all.map(|send| self.counted(&send))));
                unasked = unasked.saturating_sub(total(own.iter().map(|send| self.counted(send))));
                let due = owed.min(unasked);
                unasked -= due;
                if owed > 0 {
                    let (send, signed) = (lattice.id(grant.at), total(own.iter().map(|send| send.amount.cents())));
                    let (face, kind) = (grant.face(), LiabilityKind::Return);
                    returns.push(Liability { send, to: agency, face, kind, due, optional: owed - due, signed });
                }
            }
        }
        returns
    }

    /// Whether an account, or a closed one whose last heir it is, has had a grant for a send. If not, it returns nothing.
    pub fn has_grant_for_send(&self, account: Acct) -> bool {
        let has_any = |payee| self.lattice.grants_and_returns(payee).next().is_some();
        has_any(account) || self.predecessors(account).into_iter().any(has_any)
    }

    /// Whether a grant is for this send, and went to its payee or to one of her heirs.
    pub(super) fn covers(&self, grant: &Send, send: &Send) -> bool {
        grant.is_grant_for_send
            && grant.repays() == Some(self.lattice.id(send.at))
            && (grant.to == send.to || self.heirs(send.to).contains(&grant.to))
    }

    /// Each grant to an account whose send has come, with what it has given beyond what that send lacks.
    fn excess(&self, payee: Acct) -> Vec<(Send, u64)> {
        let mut grants = self.indexed_winners(payee);
        grants.retain(|send| send.is_grant_for_send);
        let (mut excess, mut kept) = (Vec::new(), BTreeMap::<Ref, u64>::new());
        for grant in grants {
            let Some(send) = self.named_by(&grant) else { continue };
            let given = grant.face().cents().saturating_sub(self.owing(grant.at).owed);
            let lacks = if self.covers(&grant, &send) { self.lacks_but_for_grants(&send) } else { 0 };
            let kept = kept.entry(send.at).or_default();
            let keeps = given.min(lacks.saturating_sub(*kept));
            *kept += keeps;
            excess.push((grant, given - keeps));
        }
        excess
    }

    /// What a send's payee would have yet to get, had the agency granted nothing. A write-off pays her nothing, nor does
    /// her waiver, which she may have signed just because she had the grant.
    fn lacks_but_for_grants(&self, send: &Send) -> u64 {
        if self.lattice.status(send.at).verdict == Verdict::Applied {
            return 0;
        }
        let (book, original) = (self.book(send.account), self.original(send));
        let repaid = |send: &Send| book.repaid(send.at).saturating_sub(book.granted(send.at));
        if self.is_waived(send.at) {
            return send.amount.cents().saturating_sub(repaid(send));
        }
        let is_retry = original.at != send.at && !self.has_lost(&original);
        let mut own = 0;
        if !is_retry && !self.is_discharged(original.at) {
            let lacks = original.amount.cents() - self.lattice.moved(original.at) - self.forfeited(&original);
            own = lacks.saturating_sub(repaid(&original));
        }
        let missing = send.amount.cents() - self.lattice.moved(send.at);
        total([own, self.bounced_for(send), self.unpaid_forfeit(&book, send)]).min(missing)
    }

    fn returns_of(&self, signer: Acct, grant: &Send) -> Vec<Send> {
        let (mut returns, id) = (self.indexed_winners(signer), self.lattice.id(grant.at));
        returns.retain(|send| send.is_return && send.repays() == Some(id));
        returns
    }

    /// A return that may yet move its whole amount counts in full, so that none is signed twice.
    fn counted(&self, send: &Send) -> u64 {
        if self.lattice.status(send.at).is_final { self.lattice.moved(send.at) } else { send.amount.cents() }
    }

    fn indexed_winners(&self, account: Acct) -> Vec<Send> {
        let winners = self.lattice.grants_and_returns(account).filter(|at| self.lattice.is_winner(*at));
        let mut sends = Vec::from_iter(winners.filter_map(|at| self.send(at)));
        sends.sort_by_key(|send| send.seq);
        sends
    }
}
