//! How a light wallet takes evidence in, and brings up to date all that this bears on.

use std::collections::BTreeSet;

use kestrel_lattice::{Address, BlockId, Body, Keyring, Run};
use kestrel_proof::{Changes, Evidence, Forged, Judgement, StateRoot, Terms, Verified};
use kestrel_sync::Clock;
use kestrel_wallet::RunSource;

use super::{LightWallet, Record};
use crate::relay::kilobytes;

impl LightWallet {
    /// Checks and holds a neighbour's evidence, unless that neighbour has used up its budget. Returns what was authentic.
    pub fn admit(&mut self, clock: &Clock, from: Address, mut evidence: Evidence) -> Result<Verified, Forged> {
        if evidence.is_empty() || self.heard.left(clock.now(), &from) == 0 {
            return Ok(Verified::default());
        }
        self.heard.spend(clock.now(), from, kilobytes(evidence.bytes()));
        // The wallet delivers whatever it holds, so it must not lift the budget that a full node gives the neighbour.
        if self.own_blocks.left(clock.now(), &from) == 0 {
            evidence.runs.retain(|run| run.account != from);
        }
        let verified = self.held().verify(evidence)?;
        let new = verified.runs().iter().filter(|run| run.last().account == from && !self.held().holds(&run.last()));
        self.own_blocks.spend(clock.now(), from, new.map(|run| run.run().bodies.len() as u64).sum());
        let changes = self.insert_verified(clock, &verified);
        for id in changes.blocks.iter().filter(|id| id.account != from) {
            self.spreading.note_relayed(id.account);
        }
        Ok(verified)
    }

    /// Holds evidence from the device's own lattice, without checking it.
    pub fn admit_trusted(&mut self, clock: &Clock, evidence: Evidence) {
        let verified = evidence.trusted(self.held().network());
        self.insert_verified(clock, &verified);
    }

    /// Holds a run of the owner's own blocks. Returns false if it must be offered again, when more of her chain is held.
    pub fn insert_own_run(&mut self, clock: &Clock, run: &Run, source: RunSource) -> bool {
        self.payments.is_signing = source == RunSource::WalletLog && self.is_restored;
        if source == RunSource::WalletLog {
            self.debts.note_logged(self.holdings.held.network(), run);
        }
        let is_done = self.hold_own(clock, run, source);
        self.payments.is_signing = false;
        if is_done && source == RunSource::WalletLog {
            self.list_logged(clock, run);
        }
        is_done
    }

    /// Every send in the owner's wallet log is in her history, whatever has become of its branch.
    fn list_logged(&mut self, clock: &Clock, run: &Run) {
        for (send, block) in Vec::from_iter(run.blocks(self.held().network())) {
            let Body::Send { to, amount, minute, .. } = block.body else { continue };
            if let Some(record) = self.payments.list_own_send(send, Terms { to, amount, minute }) {
                self.records.push(record);
                self.review(clock, false);
                self.watch(clock, send);
            }
            if self.losers.dead_tips.contains(&send) {
                self.records.extend(self.payments.close_as_dead(&self.holdings.held, send));
            }
            if let Some(entry) = self.payments.get(&send) {
                self.records.extend(self.debts.note_entry(&self.holdings.held, send, entry));
            }
        }
    }

    fn hold_own(&mut self, clock: &Clock, run: &Run, source: RunSource) -> bool {
        let held = &self.holdings.held;
        let (Ok(last), Some(prev)) = (run.last_id(held.network()), run.prev_id()) else { return true };
        // Her wallet log has every block that she has ever signed, and a leaf stands for those up to its head.
        // A branch that has lost is held all the same if it can be, since this may be its only copy.
        let is_displaced = held.anchor(&self.me, last.seq).is_some_and(|hash| hash != last.hash);
        if source == RunSource::WalletLog
            && !(is_displaced && held.is_rooted(&prev))
            && let Some(anchored) = held.leaves(&self.me).next().map(|proof| proof.leaf.head)
        {
            if last.seq <= anchored.seq {
                if self.payments.memory.missing.is_some() && !held.is_anchored(&last) {
                    return false;
                }
                if last.seq == anchored.seq && last != anchored {
                    self.losers.dead_tips.insert(last);
                }
                if is_displaced && !held.holds(&last) {
                    self.losers.lost.insert(last, run.clone());
                } else if !held.holds(&last) && self.payments.memory.gap.is_some_and(|gap| gap.spans(last.seq)) {
                    self.losers.undecided.insert(last, run.clone());
                }
                return true;
            }
            if self.losers.dead_tips.contains(&prev) {
                self.losers.dead_tips.remove(&prev);
                self.losers.dead_tips.insert(last);
                self.losers.lost.insert(last, run.clone());
                return true;
            }
        }
        if !held.holds(&last) && held.is_rooted(&prev) {
            let verified = Evidence::of_run(run.clone()).trusted(held.network());
            self.insert_verified(clock, &verified);
        }
        self.held().holds(&last) || self.held().covered_since(&last).is_some()
    }

    /// Takes a state root from any neighbour.
    pub fn hear_root(&mut self, root: StateRoot) {
        if self.root.is_none_or(|known| root.number > known.number) && root.is_authentic(self.held().network()) {
            self.note_residents_before(&root);
            self.root = Some(root);
            self.records.push(Record::Root(root));
            self.revision += 1;
        }
    }

    /// Holds what is rooted of some authentic evidence, and brings up to date all that this bears on.
    pub(super) fn insert_verified(&mut self, clock: &Clock, verified: &Verified) -> Changes {
        let beyond_leaves = self.incomes_beyond_leaves(verified);
        let changes = self.hold(verified);
        verified.roots().iter().for_each(|root| self.hear_root(*root));
        self.note_unrooted_own(clock, verified);
        self.note_signed_own(verified);
        self.note_unrooted_payments(clock, verified);
        if changes.accounts.is_empty() {
            return changes;
        }
        let mut evidence = verified.to_evidence();
        let mut lasts = verified.runs().iter().map(|run| run.last());
        evidence.runs.retain(|_| lasts.next().is_some_and(|last| self.held().holds(&last)));
        self.records.extend(Record::of_evidence(evidence));

        for account in &changes.revised {
            self.note_conflicts(*account);
        }
        self.payments.invalidate_changed(&self.holdings.held, &changes);
        let first_new = self.payments.next_number();
        self.review(clock, false);
        self.note_replaced_proofs(verified, first_new);
        // The ledger has decided a send that a leaf has passed. A node in reach gets time to say how, before that is a warning.
        for send in beyond_leaves {
            if self.held().covered_since(&send).is_some() && self.may_be_answered(clock) {
                self.check_again(clock, send);
            }
        }
        if changes.revised.contains(&self.me) {
            self.review_hidden_claims(clock);
            self.ask_about_covered_payments();
        }
        for account in &changes.accounts {
            self.watch_tips(clock, *account);
            self.note_signed_rivals(*account);
        }
        // A payment from or to the owner was watched by the review already, so `watch_tips` took it for old.
        for id in &changes.blocks {
            if self.is_unsettled_tip(id) {
                self.spreading.note_unconfirmed(clock, id.account);
            }
        }
        if changes.revised.iter().any(|account| self.holdings.is_witness_for(account)) {
            self.release_witnessed_if(|wallet, id| wallet.held().is_anchored(id));
        }
        self.spreading.note_changes(&self.holdings.held, &changes);
        self.errand_lists.note_changes(&changes);
        changes
    }

    /// The provisional payments to the owner that no held leaf has passed, from the accounts whose leaves this evidence has.
    fn incomes_beyond_leaves(&self, verified: &Verified) -> Vec<BlockId> {
        let mut payers = BTreeSet::from_iter(verified.bases().iter().map(|base| base.key().address()));
        payers.remove(&self.me);
        if payers.is_empty() {
            return Vec::new();
        }
        let open = self.payments.open_entries().filter(|(send, _)| payers.contains(&send.account));
        let provisional = open.filter(|(_, entry)| entry.judgement.moved > 0 && !entry.judgement.is_final);
        provisional.map(|(send, _)| *send).filter(|send| self.held().covered_since(send).is_none()).collect()
    }

    /// Whether a check that begins now may get a certified node's answer.
    pub(super) fn may_be_answered(&self, clock: &Clock) -> bool {
        // A route that has gone with its link in this very moment was there when the payment came.
        let was_routed = self.routed_at == Some(clock.now()) || self.checks.expects_route(clock);
        self.reach.claimed.is_some() || self.reach.is_changing || was_routed || self.checks.hears_ledger()
    }

    /// Holds what is rooted of some evidence, whether it is new or is read back from the log.
    ///
    /// If that drops a leaf of the owner's, a thief of a replaced ledger key has made the leaf up. Her history may have his
    /// blocks, or be waiting for more of them, so her chain is read again.
    pub(super) fn hold(&mut self, verified: &Verified) -> Changes {
        let before = self.oldest_own_leaf();
        let changes = self.holdings.insert(verified);
        self.debts.note_held(&self.holdings.held, verified);
        self.due_dates.note_held(self.me, &self.holdings.held, verified);
        if let Some(number) = before
            && self.oldest_own_leaf() > before
        {
            self.payments.reopen_after(number.saturating_sub(1), self.held().network().open_id(self.me));
            self.losers.dead_tips.clear();
            self.debts.start_again();
            (self.lookups, self.pages) = Default::default();
        }
        changes
    }

    /// The number of its root.
    fn oldest_own_leaf(&self) -> Option<u64> {
        self.held().leaves(&self.me).next_back().map(|proof| proof.number)
    }

    /// Looks at every payment and account, after the evidence has been read back or rebuilt.
    pub(super) fn review_all(&mut self, clock: &Clock, is_starting: bool) {
        self.payments.invalidate_all(&self.holdings.held);
        self.review(clock, is_starting);
        for account in Vec::from_iter(self.held().addresses()) {
            self.note_settled_tips(account);
            self.note_conflicts(account);
            self.watch_tips(clock, account);
            self.book_first_offer(clock, account);
        }
        self.release_witnessed_if(|wallet, id| wallet.held().is_anchored(id));
        for (send, entry) in Vec::from_iter(self.payments.open_entries().map(|(send, entry)| (*send, *entry))) {
            self.note_unproved(&send, &entry);
        }
        let open = self.payments.open_entries().map(|(send, _)| *send);
        for id in Vec::from_iter(open.chain(self.holdings.witnessed().copied())) {
            self.note_payment(clock, &id);
            self.watch(clock, id);
        }
    }

    /// Brings the owner's payments up to date with the evidence.
    pub(super) fn review(&mut self, clock: &Clock, is_starting: bool) {
        self.revision += 1;
        let listed = self.payments.next_number();
        let records = self.payments.review(&mut self.holdings, &self.config, is_starting);
        if self.payments.next_number() > listed {
            self.confirmations.note_trade(clock);
        }
        for record in &records {
            if let Record::Entry(send, entry) = record {
                self.note_unproved(send, entry);
            }
        }
        for record in records {
            if let Record::Entry(send, entry) = &record {
                self.records.extend(self.debts.note_entry(&self.holdings.held, *send, entry));
                let is_provisional = entry.judgement.moved > 0 && !entry.judgement.is_final;
                if is_provisional && send.account != self.me && self.may_be_answered(clock) {
                    self.begin_check(clock, *send);
                }
                if entry.claim.is_none() {
                    self.ask_about_sources(*send);
                }
                self.note_payment(clock, send);
                self.watch(clock, *send);
            }
            self.records.push(record);
        }
        if let Some(lacking) = self.payments.memory.lacking() {
            self.watch(clock, lacking);
        }
    }

    fn note_payment(&mut self, clock: &Clock, send: &BlockId) {
        let Some(entry) = self.payments.get(send) else { return };
        let is_unclaimed_income = entry.terms.is_some_and(|terms| terms.to == self.me) && entry.claim.is_none();
        let verdict = self.shown_verdict(send, entry);
        if is_unclaimed_income && verdict.moved > 0 {
            self.claimable.insert(*send);
        }
        if send.account != self.me && (verdict == Judgement::WAITING || self.is_unchecked_grant(send)) {
            self.paging.add(clock, *send);
        }
    }
}
