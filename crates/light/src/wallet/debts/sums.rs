//! What a light wallet concludes about debts, as of one moment.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::debts::lost::{self, After, PaidOrders, Sent};
use kestrel_lattice::debts::{DEEPEST_REPAYMENT, Liability, LiabilityKind, Owing, is_forfeit_payout};
use kestrel_lattice::{Address, Amount, BlockId, Purpose, Verdict};
use kestrel_proof::Judgement;
use kestrel_wallet::Liabilities;

use super::KnownDebts;
use crate::wallet::payments::Payments;

type Price = (Address, Amount);

pub struct DebtSums<'a> {
    known: &'a KnownDebts,
    payments: &'a Payments,
    /// By rejected send and by signer, the cents in the repayments that name it and have not lost.
    signed: BTreeMap<(BlockId, Address), u64>,
    /// By rejected send, what its repayments have moved, and the repayments of those.
    delivered: BTreeMap<BlockId, u64>,
    /// The owner's lost ordinary sends.
    lost: BTreeMap<BlockId, Liability>,
    orders: PaidOrders,
    /// See [`PaidOrders::waived_bearers`].
    waived_bearers: BTreeSet<BlockId>,
}

/// A send in the owner's history.
struct Listed {
    id: BlockId,
    price: Price,
    amount: Amount,
    judgement: Judgement,
    repays: Option<BlockId>,
}

impl<'a> DebtSums<'a> {
    pub(in crate::wallet) fn new(known: &'a KnownDebts, payments: &'a Payments) -> Self {
        let (signed, delivered, lost, orders, waived_bearers) = Default::default();
        let mut sums = Self { known, payments, signed, delivered, lost, orders, waived_bearers };
        for id in known.repayments.keys() {
            sums.add_repayment(id);
        }
        let losers = sums.lost_sends();
        sums.orders = sums.paid_orders(&losers);
        sums.waived_bearers = sums.orders.waived_bearers().collect();
        let ordinary = losers.iter().filter(|(send, _)| send.repays.is_none());
        sums.lost = ordinary.map(|(send, _)| (send.id, sums.lost_liability(send))).collect();
        sums
    }

    /// See [`kestrel_wallet::View::liabilities`].
    pub fn liabilities(&self) -> Liabilities {
        let statement = &self.known.statement.1;
        let (mut list, mut held_back) = (Vec::from_iter(self.lost.values().copied()), statement.held_back);
        for stated in &statement.liabilities {
            let signed = self.signed_by(self.known.owner, &stated.send);
            let most = match stated.kind {
                LiabilityKind::Short => self.final_shortfall(stated),
                LiabilityKind::InheritedShort | LiabilityKind::InheritedLost => stated.face.cents(),
                LiabilityKind::UnsignedLost if self.may_be_unsigned_loser(stated) => stated.face.cents(),
                LiabilityKind::Return => self.most_to_return(stated),
                _ => 0,
            };
            let unsigned = |cents: u64| stated.signed.saturating_add(cents).min(most).saturating_sub(signed);
            // One tap pays all that is listed, so an heir is offered no more than she has inherited while any of that is due.
            let is_due_from_heir = stated.kind == LiabilityKind::InheritedShort && stated.due > 0;
            let owed = unsigned(if is_due_from_heir { stated.due } else { stated.due.saturating_add(stated.optional) });
            // Nothing here proves that an inherited or unsigned debt exists, so only the owner's word pays one.
            let is_proved = stated.kind == LiabilityKind::Short || self.is_proved_return(stated);
            let due = if is_proved { unsigned(stated.due) } else { 0 };
            let kind = if is_due_from_heir { LiabilityKind::InheritedDue } else { stated.kind };
            list.push(Liability { kind, due, optional: owed - due, signed, ..*stated });
            held_back = held_back.saturating_sub(signed.saturating_sub(stated.signed));
        }
        list.retain(|debt| debt.due + debt.optional > 0);
        let short = self.payments.sent_from(0).filter(|(_, entry)| entry.judgement.verdict == Verdict::Unfunded);
        let payable = BTreeSet::from_iter(list.iter().map(|debt| debt.send));
        for Listed { id, price: (to, face), .. } in short.filter_map(|(id, _)| self.listed(id)) {
            if !payable.contains(&id) && self.owing(&id).owed > 0 {
                list.push(Liability::unpayable(id, to, face));
            }
        }
        let held_back = if held_back > 0 { held_back.min(self.unrepaid_shortfalls()) } else { 0 };
        Liabilities { list, held_back, orders: self.orders.clone() }
    }

    /// See [`kestrel_wallet::View::owing`]. With no statement, it takes all that has not come for owed.
    pub fn owing(&self, id: &BlockId) -> Owing {
        let is_rejected = |send: &Listed| matches!(send.judgement.verdict, Verdict::Lost | Verdict::Unfunded);
        let Some(send) = self.listed(id).filter(is_rejected) else { return Owing::default() };
        // A lost repayment is no debt of its own, and stands as the send that it names does.
        match send.repays.and_then(|named| self.listed(&named)) {
            Some(named) if send.judgement.verdict == Verdict::Lost => {
                self.owing_for(&named).of_part(send.amount.cents())
            }
            _ => self.owing_for(&send),
        }
    }

    /// See [`kestrel_lattice::debts::Debts::needs_finality`]. Only a loser in the owner's history can justify a repayment.
    pub fn needs_finality(&self, send: &BlockId, purpose: Purpose) -> bool {
        let Purpose::Repays { send: named, .. } = purpose else { return is_forfeit_payout(&purpose) };
        let Some((repayment, loser)) = self.listed(send).zip(self.listed(&named)) else { return true };
        let is_payers_loser = named.account == send.account && loser.judgement.verdict == Verdict::Lost;
        let is_justified =
            loser.price == repayment.price && self.signed_by(send.account, &named) <= loser.amount.cents();
        !(is_payers_loser && loser.repays.is_none() && is_justified)
    }

    fn owing_for(&self, send: &Listed) -> Owing {
        let missing = self.missing(send);
        let delivered = self.delivered.get(&send.id).copied().unwrap_or(0);
        if let Some(debt) = self.lost.get(&send.id) {
            let bearer = self.orders.state(&send.id).retry().map_or(send.id, |rival| rival.send);
            let bounced = if self.waived_bearers.contains(&bearer) { 0 } else { self.bounced_for(&bearer) };
            let owed = debt.owed().saturating_add(bounced).min(missing);
            return Owing { owed, due: owed, repaid: missing - owed };
        }
        let claim = self.payments.get(&send.id).and_then(|entry| entry.claim);
        let is_made_good =
            |claim: BlockId| claim.account == self.known.owner && self.known.made_good.contains(&claim.seq);
        if send.has_lost() && claim.is_some_and(is_made_good) {
            return Owing { owed: 0, due: 0, repaid: missing };
        }
        let due = if send.judgement.verdict == Verdict::Lost { missing } else { 0 };
        let stated = self.known.stated.get(&send.id).copied().unwrap_or(Owing { owed: missing, due, repaid: 0 });
        let since = delivered.saturating_sub(stated.repaid);
        let repaid = (stated.repaid + since).min(missing);
        let owed = stated.owed.saturating_sub(since).min(missing - repaid);
        Owing { owed, due: stated.due.saturating_sub(since).min(owed), repaid }
    }

    /// What the owner's winners have failed to move for the order that one of her sends bears.
    fn bounced_for(&self, bearer: &BlockId) -> u64 {
        if let Some(retry) = self.listed(bearer).filter(|send| !send.has_lost()) {
            return self.owing_for(&retry).owed;
        }
        self.signed_by(self.known.owner, bearer).saturating_sub(self.delivered.get(bearer).copied().unwrap_or(0))
    }

    /// What a send has failed to move, less what is written off. A send to its own account misses nothing.
    fn missing(&self, send: &Listed) -> u64 {
        if send.price.0 == send.id.account || self.is_return(send) {
            return 0;
        }
        self.known.write_off.spared(&send.id, send.amount.cents() - send.judgement.moved)
    }

    fn is_return(&self, send: &Listed) -> bool {
        let agency = self.known.agency;
        send.price.0 == agency && send.repays.is_some_and(|named| named.account == agency)
    }

    fn listed(&self, id: &BlockId) -> Option<Listed> {
        let entry = self.payments.get(id)?;
        let (terms, repays) = (entry.terms?, self.known.repays(id));
        let price = (terms.to, repays.map_or(terms.amount, |it| it.face));
        Some(Listed {
            id: *id,
            price,
            amount: terms.amount,
            judgement: entry.judgement,
            repays: repays.map(|it| it.send),
        })
    }

    /// The owner's sends that have not lost, from a sequence number on.
    fn winners_from(&self, seq: u32) -> impl Iterator<Item = Listed> {
        let sends = self.payments.sent_from(seq).filter_map(|(id, _)| self.listed(id));
        sends.filter(|send| send.judgement.verdict != Verdict::Lost)
    }

    fn signed_by(&self, signer: Address, send: &BlockId) -> u64 {
        self.signed.get(&(*send, signer)).copied().unwrap_or(0)
    }

    fn add_repayment(&mut self, id: &BlockId) {
        let Some(repayment) = self.listed(id).filter(|it| it.judgement.verdict != Verdict::Lost) else { return };
        let Some(named) = repayment.repays else { return };
        // A grant for a send and its return go by the id alone.
        let is_by_id = named.account == self.known.agency;
        if !is_by_id && self.listed(&named).is_some_and(|named| named.price != repayment.price) {
            return;
        }
        let signed = self.signed.entry((named, id.account)).or_default();
        *signed = signed.saturating_add(repayment.amount.cents());
        let earlier = |send: &BlockId| Some(self.known.repays(send)?.send);
        // A return brings the payee nothing for the send that its grant was for.
        let depth = if self.is_return(&repayment) { 1 } else { DEEPEST_REPAYMENT };
        for send in std::iter::successors(Some(named), earlier).take(depth) {
            let delivered = self.delivered.entry(send).or_default();
            *delivered = delivered.saturating_add(repayment.judgement.moved);
        }
    }

    /// A grant's face, and what her returns of it have failed to move.
    fn most_to_return(&self, stated: &Liability) -> u64 {
        if stated.to != self.known.agency || stated.send.account != self.known.agency {
            return 0;
        }
        let delivered = self.delivered.get(&stated.send).copied().unwrap_or(0);
        stated.face.cents().saturating_add(self.signed_by(self.known.owner, &stated.send).saturating_sub(delivered))
    }

    /// Whether she has proof of the grant, and that its send is final. Only then does she return it unasked.
    fn is_proved_return(&self, stated: &Liability) -> bool {
        let Some(grant) = self.listed(&stated.send).filter(|_| stated.kind == LiabilityKind::Return) else {
            return false;
        };
        let send = grant.repays.and_then(|send| self.listed(&send));
        grant.price == (self.known.owner, stated.face)
            && grant.judgement.is_final
            && send.is_some_and(|send| send.judgement.is_final)
    }

    /// What a send of the owner's lacks for good, if it is the send that a node says it is.
    fn final_shortfall(&self, stated: &Liability) -> u64 {
        let Some(send) = self.listed(&stated.send) else { return 0 };
        let Judgement { verdict, is_final, .. } = send.judgement;
        let is_hers = send.id.account == self.known.owner && send.price == (stated.to, stated.face);
        if is_hers && is_final && verdict == Verdict::Unfunded { self.missing(&send) } else { 0 }
    }

    fn unrepaid_shortfalls(&self) -> u64 {
        let unrepaid = |send: Listed| self.missing(&send).saturating_sub(self.signed_by(self.known.owner, &send.id));
        self.winners_from(0).map(unrepaid).fold(0, u64::saturating_add)
    }

    /// The owner's lost sends in order, each with what comes before it on its branch. Those that are written off are left out.
    fn lost_sends(&self) -> Vec<(Listed, After)> {
        let (mut sends, mut ends) = (Vec::new(), BTreeMap::new());
        for (id, earlier) in &self.known.losers {
            let Some(send) = self.listed(id).filter(Listed::has_lost) else { continue };
            let after = match ends.get(earlier) {
                Some(end) => *end,
                // Where that branch forks is not known, so any winner may be a retry.
                None if self.listed(earlier).as_ref().is_some_and(Listed::has_lost) => After::Fork(0),
                None => After::Fork(earlier.seq + 1),
            };
            if self.missing(&send) == 0 {
                ends.insert(*id, after);
            } else {
                ends.insert(*id, After::Loser(sends.len()));
                sends.push((send, after));
            }
        }
        sends
    }

    fn paid_orders(&self, losers: &[(Listed, After)]) -> PaidOrders {
        let mut losers = Vec::from_iter(losers.iter().map(|(send, after)| (self.sent(send), *after)));
        losers.extend(self.unsigned_losers());
        let Some(fork) = lost::first_fork(&losers) else { return PaidOrders::default() };
        let winners = Vec::from_iter(self.winners_from(fork).map(|send| self.sent(&send)));
        PaidOrders::new(&losers, &winners, &self.known.waived, |named| {
            self.listed(named).is_none_or(|send| send.has_lost())
        })
    }

    /// Whether her own blocks leave room for a loser that a node holds with no signature.
    fn may_be_unsigned_loser(&self, stated: &Liability) -> bool {
        let is_as_stated = |send: Listed| send.has_lost() && send.price == (stated.to, stated.face);
        stated.send.account == self.known.owner
            && !self.known.losers.contains_key(&stated.send)
            && self.listed(&stated.send).is_none_or(is_as_stated)
    }

    /// Those that the statement lists, each after the latest fork that it can follow, so that she can discharge a retried one.
    fn unsigned_losers(&self) -> impl Iterator<Item = (Sent, After)> {
        let statement = &self.known.statement.1;
        let unsigned = statement.liabilities.iter().filter(|debt| debt.kind == LiabilityKind::UnsignedLost);
        unsigned.filter(|debt| self.may_be_unsigned_loser(debt)).map(|&Liability { send, to, face, .. }| {
            let branches = statement.lost_branches.iter().filter(|it| (it.fork..=it.tip.seq).contains(&send.seq));
            let fork = branches.map(|branch| branch.fork).max().unwrap_or(send.seq);
            (Sent { id: send, to, amount: face, purpose: None }, After::Fork(fork))
        })
    }

    fn sent(&self, &Listed { id, price: (to, face), amount, repays, .. }: &Listed) -> Sent {
        let discharge = self.known.discharges.get(&id).copied().map(Purpose::Discharges);
        Sent { id, to, amount, purpose: repays.map(|send| Purpose::Repays { send, face }).or(discharge) }
    }

    fn lost_liability(&self, send: &Listed) -> Liability {
        let ((to, face), signed) = (send.price, self.signed_by(self.known.owner, &send.id));
        let state = self.orders.state(&send.id);
        let unrepaid = if state.is_waived() { 0 } else { self.missing(send).saturating_sub(signed) };
        let is_upheld = |stated: &Liability| stated.send == send.id && stated.kind == LiabilityKind::Upheld;
        let (kind, due) = match state.retry() {
            // Only a node says that the agency has overruled her discharge, so her word pays it.
            _ if signed == 0 && self.known.statement.1.liabilities.iter().any(is_upheld) => (LiabilityKind::Upheld, 0),
            Some(_) => (LiabilityKind::Lost, 0),
            None => (LiabilityKind::Lost, unrepaid),
        };
        Liability { send: send.id, to, face, kind, due, optional: unrepaid - due, signed }
    }
}

impl Listed {
    fn has_lost(&self) -> bool {
        self.judgement.verdict == Verdict::Lost
    }
}
