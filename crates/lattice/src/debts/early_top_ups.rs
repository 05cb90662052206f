//! Topping up a forced send while one of its payer's sources is still missing.
//!
//! The lien may yet take all that such a send lacks, and the agency would pay that to the payee. The wallet cannot wait, since
//! the source may never come. So each cent has one payer. Those that the send failed to move because of income which has been
//! made good since are *passable*, and only the wallet pays them. So is all of a repayment or a retry, whose payer is in arrears
//! for it. If the lien takes any, the agency refunds those to the payer, and they count as never forfeited. The settled blocks
//! show both what is passable, and the wallet never tops up a forfeit that it knows of.

use std::collections::BTreeMap;

use super::excuses::Charge;
use super::sends::Send;
use super::{Debt, Debts, forfeit_name, total};
use crate::{Acct, BlockStore, Purpose, Ref};

impl<S: BlockStore> Debts<'_, S> {
    /// The part of [`Debts::stuck`] that an account's wallet pays unasked.
    pub fn early_top_ups(&self, account: Acct) -> Vec<Debt> {
        let book = self.book(account);
        let unpaid = |send: &Send| self.passable(send).saturating_sub(book.repaid(send.at));
        let debts = book.stuck().iter().map(|(send, cents)| send.debt(unpaid(send).min(*cents)));
        debts.filter(|debt| debt.cents > 0).collect()
    }

    /// The part of a forced send's final forfeit that the agency has yet to give back to its payer.
    pub fn refundable_forfeit(&self, send: Ref) -> u64 {
        let Some(send) = self.send(send).filter(|send| self.has_other_payee(send)) else { return 0 };
        self.whole_refund(&send) - self.paid_out(&send, send.account, |_| true)
    }

    /// The same, with what it has given back.
    pub(super) fn whole_refund(&self, send: &Send) -> u64 {
        if !self.has_other_payee(send) {
            return 0;
        }
        let settled = self.settled_view();
        let topped_up = settled.book(send.account).repaid_by(send.account, send.at).max(self.passable(send));
        let left = settled.taken_by_lien(send).saturating_sub(self.paid_out(send, send.to, |_| true));
        let untaken = self.missing(send).saturating_sub(settled.taken_by_lien(send));
        topped_up.saturating_sub(untaken).min(left).max(self.paid_out(send, send.account, |_| true))
    }

    /// What has gone back to a forced send's payer for good.
    pub(super) fn refunded(&self, send: &Send) -> u64 {
        let taken = self.taken_by_lien(send);
        if taken == 0 || !self.has_other_payee(send) {
            return 0;
        }
        self.paid_out(send, send.account, |at| self.lattice.is_anchored(at)).min(taken)
    }

    /// What the agency's payouts of a send's forfeit have moved to one account, in the winners that `count`.
    pub(super) fn paid_out(&self, forced: &Send, to: Acct, counts: impl Fn(Ref) -> bool) -> u64 {
        let lattice = self.lattice;
        let name = Some(Purpose::Name(forfeit_name(lattice.network(), &lattice.id(forced.at))));
        let mut payouts = self.payouts.borrow_mut();
        let payouts = payouts.entry(forced.account).or_insert_with(|| {
            let mut payouts = BTreeMap::<_, Vec<_>>::new();
            for payout in lattice.agency_payments_for(forced.account).filter_map(|at| self.send(at)) {
                payouts.entry((payout.purpose, payout.to)).or_default().push(payout.at);
            }
            payouts
        });
        total(payouts.get(&(name, to)).into_iter().flatten().filter(|at| counts(**at)).map(|at| lattice.moved(*at)))
    }

    /// A closed account tops up nothing more.
    fn passable(&self, send: &Send) -> u64 {
        let is_open = self.lattice.heir(send.account).is_none();
        if !is_open || !self.lattice.is_anchored(send.at) || !self.has_other_payee(send) {
            return 0;
        }
        let settled = self.settled_view();
        let read = || {
            let charges = settled.charges(send.account, u32::MAX, |send| settled.missing(send));
            let book = settled.book(send.account);
            let cents = |it: &Charge| if book.is_stand_in(&it.send) { settled.missing(&it.send) } else { it.to_filled };
            BTreeMap::from_iter(charges.iter().map(|charge| (charge.send.at, cents(charge))))
        };
        settled.book(send.account).passable.get_or_init(read).get(&send.at).copied().unwrap_or(0)
    }

    /// The whole forfeit of any other send goes back to its payer anyway.
    fn has_other_payee(&self, send: &Send) -> bool {
        self.forfeit_recipient(send.account, send.to) != send.account
    }
}
