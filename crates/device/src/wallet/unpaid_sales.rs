//! Lost payments that their payer has discharged, though the till shows that nothing has paid their sales.
//!
//! No other node can tell that a discharge is false. The payee keeps such a loss against her limit, and hands the payer's
//! signed notes back. The payer's wallet then repays unasked. If it does not, she takes the notes to the agency as a [`Contest`].

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, Amount, BlockId, Purpose, Verdict};
use kestrel_store::Disk;
use kestrel_wallet::contest::Contest;
use kestrel_wallet::history::Direction;
use kestrel_wallet::note::RequestName;
use kestrel_wallet::{Owner, Payment, View};

use super::order_tags::PossibleRetry;
use crate::{Context, Node, Wallet};

/// A loser's retry is sought among so many of the latest payments at its price.
const MOST_RIVALS: usize = 8;

/// A send among those with one payer, payee and face amount.
struct Alike {
    id: BlockId,
    payment: Payment,
    /// The request that it was for, if that is known.
    request: Option<RequestName>,
}

impl Alike {
    fn has_lost(&self) -> bool {
        self.payment.shown().verdict == Verdict::Lost
    }
}

fn face(payment: &Payment) -> Amount {
    payment.repays.map_or(payment.amount, |repays| repays.face)
}

/// The losers whose requests have had no later payment in their place, with the cents that nothing can have paid of each.
/// A winner for no known request counts as a retry, unless `precedes(winner, loser)` for each of those losers.
fn unpaid(view: &dyn View, sends: &[Alike], precedes: impl Fn(&BlockId, &BlockId) -> bool) -> BTreeMap<BlockId, u64> {
    let (losers, winners): (Vec<_>, Vec<_>) = sends.iter().partition(|send| send.has_lost());
    let (mut unmatched, mut parts) = (winners.clone(), BTreeSet::new());
    let (mut unpaid, mut spare) = (BTreeMap::new(), 0u64);
    for loser in losers.iter().filter(|loser| loser.payment.repays.is_none()) {
        // A request may be paid in parts, and no two of those have one sequence number.
        let is_part = loser.request.is_some() && parts.insert((loser.request, loser.id.seq));
        let is_retry = |winner: &&Alike| winner.request == loser.request && !precedes(&winner.id, &loser.id);
        match unmatched.iter().position(is_retry) {
            None if is_part => _ = unpaid.insert(loser.id, loser.payment.amount.cents()),
            Some(retry) if is_part => _ = unmatched.remove(retry),
            _ => {}
        }
        if !unpaid.contains_key(&loser.id) {
            // What is owed for it may be for the same order.
            spare = spare.saturating_add(view.owing(&loser.id).owed);
        }
    }
    let is_short = |send: &BlockId| view.payment(send).is_some_and(|it| it.shown().verdict == Verdict::Unfunded);
    for winner in winners {
        let cents = winner.payment.amount.cents();
        let named = winner.payment.repays.map(|repays| repays.send);
        if let Some(lacks) = named.and_then(|named| unpaid.get_mut(&named)) {
            *lacks = lacks.saturating_sub(cents);
            continue;
        }
        let may_pay_any = match named {
            Some(named) => !is_short(&named),
            None => winner.request.is_none() && !unpaid.keys().all(|loser| precedes(&winner.id, loser)),
        };
        if may_pay_any {
            spare = spare.saturating_add(cents);
        }
    }
    for (loser, lacks) in &mut unpaid {
        // What the blocks show as owed counts anyway, so spare money is for the rest.
        let covered = spare.min(lacks.saturating_sub(view.owing(loser).owed));
        (spare, *lacks) = (spare - covered, *lacks - covered);
    }
    unpaid.retain(|_, lacks| *lacks > 0);
    unpaid
}

/// Each loser with each final winner that may be its retry.
fn possible_retries<'a>(view: &dyn View, sends: &'a [Alike]) -> impl Iterator<Item = PossibleRetry> + use<'a> {
    let may_discharge = sends.iter().all(|send| !send.has_lost() || view.owing(&send.id).repaid == 0);
    let ordinary = sends.iter().filter(|send| send.payment.repays.is_none());
    let has_won = |send: &&Alike| send.payment.judgement.is_final && send.payment.judgement.verdict == Verdict::Applied;
    ordinary.clone().filter(|send| send.has_lost()).flat_map(move |loser| {
        let winners =
            ordinary.clone().rev().filter(has_won).filter(|it| it.request.is_none() || it.request == loser.request);
        winners.take(MOST_RIVALS).map(move |winner| PossibleRetry { loser: loser.id, winner: winner.id, may_discharge })
    })
}

impl<D: Disk> Wallet<D> {
    /// Finds the owner's unpaid sales in her history, which must be up to date. Says whether that must be reviewed again.
    pub(crate) fn review_unpaid_sales(&mut self, node: &Node<D>, cx: &mut Context<D>) -> bool {
        let Some(owner) = self.owner() else { return false };
        let (view, mut sales, mut evidence) = (node.role.view(), BTreeMap::new(), Vec::new());
        // A light wallet does not know where the payer's chain forked.
        let precedes = |winner: &BlockId, loser: &BlockId| {
            winner.seq < loser.seq && view.number_of(winner) < view.number_of(loser)
        };
        let mut pairs = Vec::new();
        for sends in self.incomes_like_lost_sales(cx, owner, &*view).into_values() {
            let may_be_served_twice =
                |it: &PossibleRetry| owner.served(&it.loser).is_some() && owner.served(&it.winner).is_none();
            let possible = possible_retries(&*view, &sends).filter(|it| !precedes(&it.winner, &it.loser));
            pairs.extend(possible.filter(|it| it.may_discharge || may_be_served_twice(it)));
            let mut unpaid = unpaid(&*view, &sends, precedes);
            unpaid.retain(|loser, _| !owner.has_declared(Purpose::Waives(*loser)));
            if let Some(first) = unpaid.keys().next()
                && sends.len() > 1
            {
                let rivals = sends.iter().filter(|send| send.request.is_some() && !precedes(&send.id, first));
                evidence.extend(rivals.map(|send| send.id));
            }
            sales.extend(unpaid.into_iter().filter(|(loser, cents)| *cents > view.owing(loser).owed));
        }
        drop(view);
        self.notes.hand_back(evidence);
        self.discharge_retried_incomes(cx, pairs);
        let is_news = self.account.as_mut().is_some_and(|account| account.owner.note_unpaid_sales(sales));
        cx.has_news |= is_news;
        is_news
    }

    /// What the owner can show the agency of a lost payment to her, if she holds that its sale is unpaid.
    /// Call it straight after [`Wallet::review_history`] has said that no work is left.
    pub fn contest(&self, node: &Node<D>, cx: &Context<D>, loser: &BlockId) -> Option<Contest> {
        let (owner, view) = (self.owner()?, node.role.view());
        let terms = (loser.account, owner.lost_income(&*view, loser)?.amount);
        let mut sends = self.incomes_like_lost_sales(cx, owner, &*view).remove(&terms).unwrap_or_default();
        // Those that follow the fork matter, and they are the nearest to the loser.
        sends.sort_by_key(|send| (send.id != *loser, send.id.seq < loser.seq, send.id.seq.abs_diff(loser.seq)));
        let notes = sends.iter().filter_map(|send| self.notes.signed(&send.id)).take(Contest::MOST_NOTES);
        Some(Contest { loser: *loser, notes: notes.cloned().collect() })
    }

    /// By payer and face amount, the payments to the owner that look like a lost one which has answered a request, or is owed.
    fn incomes_like_lost_sales(
        &self,
        cx: &Context<D>,
        owner: &Owner,
        view: &dyn View,
    ) -> BTreeMap<(Address, Amount), Vec<Alike>> {
        let (entries, mut groups) = (owner.history().entries(), BTreeMap::new());
        for number in owner.history().lost_incomes() {
            let Some(payment) = view.listed(number) else { continue };
            let send = view.id_of(number);
            let seeks_retry = entries[&number].state.owing.owed > 0 || owner.served(&send).is_some();
            if self.answered(&send).is_none() && !(seeks_retry && self.has_order_secret(&send)) {
                continue;
            }
            // A light wallet may have forgotten the repayment.
            let is_rest_listed =
                (number..view.next_number()).all(|it| entries.contains_key(&it) || view.listed(it).is_some());
            if is_rest_listed {
                groups.insert((payment.payer, face(&payment)), Vec::new());
            }
        }
        let Some(dearest) = groups.keys().map(|(_, face)| face.cents()).max() else { return groups };
        let her_address = cx.identity.address();
        for (number, entry) in entries.iter().filter(|(_, it)| it.cents <= dearest) {
            let Some(payment) = view.listed(*number) else { continue };
            // If she is the payer's heir she repays herself, and her history lists that as outgoing.
            if entry.direction != Direction::In && payment.payee != her_address {
                continue;
            }
            // An heir or the agency may have repaid for the payer.
            let debtor = payment.repays.map_or(payment.payer, |repays| repays.send.account);
            if let Some(group) = groups.get_mut(&(debtor, face(&payment))) {
                let id = view.id_of(*number);
                group.push(Alike { id, payment, request: self.answered(&id) });
            }
        }
        groups
    }
}
