//! Money that a certified node has confirmed, and that the wallet has not proved.
//!
//! Where money moves fast, a proof of funds takes in the whole village. So the owner may see, claim and spend a payment on a
//! certified node's signed verdict, once she also has the send that its payer signed. Nothing here is evidence: the rule never
//! reads it, no proof includes it, and it does not say whether a send is unclaimed. A proved verdict replaces it.
//!
//! A gateway withdraws a confirmation only if it has something against the payment. It lacks all the honest money of a village
//! that has been cut off, so money that it merely lacks stays in the balance. Until the gateway has it, its check is delayed, and
//! it can be spent only beside a cut-off node, since no other payee could get it confirmed.

mod fetching;
mod old_claims;
mod replay;
mod rivals;

use std::cell::{Ref, RefCell};
use std::collections::BTreeMap;

use kestrel_lattice::{BlockId, Body, Keyring, Verdict};
use kestrel_proof::{Builder, Evidence, Judgement, Prover, Terms, Verified};
use kestrel_sync::Clock;
use kestrel_wallet::Repayment;

use self::fetching::ProofQueue;
pub(super) use self::fetching::SMALL_PROOF_KB;
use self::replay::Replay;
use super::holdings::Charges;
use super::opinion::Opinion;
use super::{Entry, LightWallet, Record};
use crate::{Destination, Item, Router, SignedConfirmation, Standing, Want};

/// The verdicts that certified nodes have given to the payments that are `waiting` by the wallet's own evidence.
#[derive(Default)]
pub(super) struct Confirmations {
    /// One that is `waiting` has been withdrawn.
    verdicts: BTreeMap<BlockId, Judgement>,
    /// Those sends under their payers' signatures, unless she had claimed them on a lost disk. Their chains need not be held.
    signed_sends: BTreeMap<BlockId, Evidence>,
    signed_bytes: Charges,
    /// The owner's provisional receives that have come back without their sends, and that no node has been asked about.
    unasked_claims: BTreeMap<u32, BlockId>,
    /// See [`Record::LostDisk`].
    pub lost_up_to: u32,
    proofs: ProofQueue,
    /// Her chain with those verdicts, and the wallet's revision when that was worked out.
    replay: RefCell<Option<(u64, Replay)>>,
}

impl Confirmations {
    /// Takes a verdict, whether it is new or is read back from the log.
    pub fn insert(&mut self, send: BlockId, verdict: Judgement) {
        if let Some(earlier) = self.verdicts.insert(send, verdict) {
            self.proofs.remove(&send, earlier.moved);
        }
        if verdict != Judgement::WAITING {
            self.proofs.add(send, verdict.moved);
        }
    }

    fn verdict(&self, send: &BlockId) -> Option<Judgement> {
        self.verdicts.get(send).copied().filter(|verdict| *verdict != Judgement::WAITING)
    }

    fn is_withdrawn(&self, send: &BlockId) -> bool {
        self.verdicts.get(send) == Some(&Judgement::WAITING)
    }

    /// The same for a signed send.
    pub fn insert_signed(&mut self, send: BlockId, signed_send: Evidence) {
        self.signed_bytes.add(send, signed_send.bytes());
        self.signed_sends.insert(send, signed_send);
    }

    /// Forgets a payment that is proved or over, so that its verdict cannot count again if that proof is undone.
    pub fn note_entry(&mut self, send: &BlockId, entry: &Entry) {
        if is_unproved(entry) {
            return;
        }
        if let Some(verdict) = self.verdicts.remove(send) {
            self.proofs.remove(send, verdict.moved);
        }
        self.signed_bytes.remove(send);
        self.signed_sends.remove(send);
    }

    /// The owner has paid, or has been paid.
    pub fn note_trade(&mut self, clock: &Clock) {
        self.proofs.traded_at = clock.now();
    }

    pub fn follow_route(&mut self, router: &Router) {
        self.proofs.links = router.route().map_or(1, |route| route.links().max(1) as u64);
    }

    pub fn signed_sends(&self) -> &BTreeMap<BlockId, Evidence> {
        &self.signed_sends
    }

    /// What a compacted log must say, after the entries.
    pub fn records(&self) -> impl Iterator<Item = Record> {
        let signed = self.signed_sends.iter().map(|(send, evidence)| Record::SignedSend(*send, evidence.clone()));
        let verdicts = self.verdicts.iter().map(|(send, verdict)| Record::Confirmed(*send, *verdict));
        signed.chain(verdicts).chain([Record::LostDisk(self.lost_up_to)])
    }
}

fn is_unproved(entry: &Entry) -> bool {
    entry.judgement == Judgement::WAITING && entry.closed_at.is_none()
}

/// What the owner is shown.
impl LightWallet {
    /// The verdict on a payment from or to the owner that rests on certified nodes' words. None if it is proved, or still waits.
    pub fn confirmed_verdict(&self, send: &BlockId) -> Option<Judgement> {
        if self.confirmations.verdicts.is_empty() {
            return None;
        }
        let entry = self.payments.get(send).filter(|entry| is_unproved(entry))?;
        if send.account == self.me {
            return self.replayed_chain().sends.get(send).copied();
        }
        // Her claim may have been on a branch that has lost since. She then needs the payer's signature again.
        if entry.claim.is_none() && !self.confirmations.signed_sends.contains_key(send) {
            return None;
        }
        self.confirmations.verdict(send)
    }

    /// Whether a payment is only confirmed, and the owner had made or claimed it on a disk that is lost.
    pub fn may_have_lost_proof(&self, send: &BlockId) -> bool {
        let own_block =
            if send.account == self.me { Some(*send) } else { self.payments.get(send).and_then(|it| it.claim) };
        own_block.is_some_and(|id| id.seq <= self.confirmations.lost_up_to) && self.confirmed_verdict(send).is_some()
    }

    /// See [`Record::LostDisk`].
    pub fn note_lost_disk(&mut self, seq: u32) {
        if seq > self.confirmations.lost_up_to {
            self.confirmations.lost_up_to = seq;
            self.records.push(Record::LostDisk(seq));
        }
    }

    /// A payment's proved verdict, or else its confirmed one.
    pub(super) fn shown_verdict(&self, send: &BlockId, entry: &Entry) -> Judgement {
        self.confirmed_verdict(send).unwrap_or(entry.judgement)
    }

    /// The owner's money with the confirmed payments, unless there are none.
    pub(super) fn confirmed_balance(&self) -> Option<kestrel_proof::ProvedBalance> {
        if self.confirmations.verdicts.is_empty() { None } else { Some(self.replayed_chain().balance) }
    }

    /// The cents that she has claimed on confirmations which a gateway has withdrawn.
    pub(super) fn cents_unknown_to_ledger(&self) -> u64 {
        let withdrawn = self.payments.unproved_claims().filter(|send| self.confirmations.is_withdrawn(send));
        let terms = withdrawn.filter_map(|send| self.payments.get(send)?.terms);
        terms.map(|terms| terms.amount.cents()).fold(0, u64::saturating_add)
    }

    /// The confirmed cents that she has claimed, and that would leave a send of hers waiting at the gateway.
    pub(super) fn undelivered_cents(&self) -> u64 {
        if self.reach.proved == Some(Destination::Certified) {
            return 0;
        }
        let undelivered = self.payments.unproved_claims().filter(|send| self.gateway_lacks(send));
        let verdicts = undelivered.filter_map(|send| self.confirmations.verdict(send));
        verdicts.map(|verdict| verdict.moved).fold(0, u64::saturating_add)
    }

    /// Whether a confirmation has been withdrawn, and the gateway no longer has anything against the payment.
    fn is_unknown_to_ledger(&self, send: &BlockId) -> bool {
        self.confirmations.is_withdrawn(send) && self.gateway_lacks(send)
    }

    fn gateway_lacks(&self, send: &BlockId) -> bool {
        self.checks.word(send).is_some_and(|(word, node)| node == Destination::Ledger && only_lacks(word))
    }

    fn replayed_chain(&self) -> Ref<'_, Replay> {
        let replay = &self.confirmations.replay;
        if replay.borrow().as_ref().is_none_or(|(revision, _)| *revision != self.revision) {
            replay
                .replace(Some((self.revision, Replay::of(self.held(), &self.payments, self.me, &self.confirmations))));
        }
        Ref::map(replay.borrow(), |replay| &replay.as_ref().expect("it was just worked out").1)
    }
}

/// New payments.
impl LightWallet {
    /// Lists the sends to the owner that a report has brought with their payers' signatures and without their chains.
    pub(super) fn list_signed_sends(&mut self, clock: &Clock, evidence: &Verified, wants: &[Want]) {
        for want in wants {
            // Only so many of a payer's waiting sends are listed at a time, and no proof will come to bring this one up again.
            if let Item::Proof(send, _) | Item::Payment(send) = want.item
                && self.payments.get(&send).is_none()
                && self.held().holds(&send)
            {
                self.payments.invalidate(send);
                self.review(clock, false);
            }
            if let Item::Proof(send, _) = want.item {
                self.list_signed_send(clock, evidence, send);
            }
        }
    }

    fn list_signed_send(&mut self, clock: &Clock, evidence: &Verified, send: BlockId) -> Option<Terms> {
        if !self.is_unheard_of(&send) {
            return None;
        }
        let (body, signed_send) = self.find_signed(evidence, &send)?;
        let Body::Send { to, amount, minute, .. } = body else { return None };
        if to != self.me || Repayment::of(body.purpose()).is_some() {
            return None;
        }
        let terms = Terms { to, amount, minute };
        self.records.extend(self.due_dates.note_send(send, &body));
        self.records.extend(self.debts.note_block(send, &body));
        self.records.push(self.payments.list_signed(send, terms)?);
        self.confirmations.note_trade(clock);
        self.keep_signed(send, signed_send);
        self.review(clock, false);
        self.paging.add(clock, send);
        Some(terms)
    }

    /// Takes a send of the agency's that has come without its chain. The agency can mint, so its signature is a confirmation.
    pub(super) fn confirm_grant(&mut self, clock: &Clock, evidence: &Verified, send: BlockId) {
        let Some(terms) = self.list_signed_send(clock, evidence, send) else { return };
        self.set_confirmed(send, Judgement { verdict: Verdict::Applied, moved: terms.amount.cents(), is_final: false });
        if self.may_be_answered(clock) {
            self.begin_check(clock, send);
        }
    }

    /// Whether only the agency's signature confirms a payment. Its proof is still searched for, since the next payee needs that.
    pub(super) fn is_unchecked_grant(&self, send: &BlockId) -> bool {
        self.confirmations.signed_sends.contains_key(send)
            && !matches!(self.opinion(send), Some(Opinion::Decided(_)))
            && send.account == self.held().network().agency().address()
    }

    /// Takes a certified node's verdicts on the unproved payments, where its word is the one that counts for their checks.
    /// `is_routed` says that this node is the best in reach.
    pub(super) fn hear_confirmations(&mut self, clock: &Clock, signed: &SignedConfirmation, is_routed: bool) {
        for standing in &signed.confirmation.blocks {
            let send = standing.id;
            let Some(entry) = self.payments.get(&send).filter(|entry| is_unproved(entry)) else { continue };
            if send.account == self.me || entry.terms.is_none_or(|terms| terms.to != self.me) {
                continue;
            }
            let is_claimed = entry.claim.is_some();
            let Some(verdict) = standing.judgement.filter(|it| it.verdict != Verdict::Waiting) else {
                self.withdraw_confirmation(standing, signed);
                continue;
            };
            let counts = self.checks.counts(standing) || is_routed && self.is_unknown_to_ledger(&send);
            // Nobody waits at a stall for a repayment, and whether it may be claimed depends on its held block.
            if !counts || !is_claimed && self.debts.repays(&send).is_some() {
                continue;
            }
            if !self.confirmations.signed_sends.contains_key(&send)
                && let Some(signed_send) = self.held_signed(&send)
            {
                self.keep_signed(send, signed_send);
            }
            if is_claimed || self.confirmations.signed_sends.contains_key(&send) {
                self.confirm(clock, send, verdict, signed);
                self.note_signed_rivals(send.account);
            }
        }
    }

    /// Follows up the word of a node that cannot judge a payment. Only a gateway's objection outweighs another node's verdict.
    fn withdraw_confirmation(&mut self, standing: &Standing, by: &SignedConfirmation) {
        if only_lacks(standing) {
            return;
        }
        let send = standing.id;
        let brings_money = self.confirmations.verdict(&send).is_some_and(|verdict| verdict.moved > 0);
        let other_gateway_counts =
            self.checks.word(&send).is_some_and(|(word, node)| word != standing && node == Destination::Ledger);
        if by.confirmation.destination == Destination::Ledger && brings_money && !other_gateway_counts {
            self.set_confirmed(send, Judgement::WAITING);
        }
    }

    /// Keeps a signed send apart from the evidence, which compaction may drop, if there is room. A payer can sign any number.
    fn keep_signed(&mut self, send: BlockId, signed_send: Evidence) {
        let confirmations = &mut self.confirmations;
        let room = confirmations.signed_bytes.room(&send.account, self.config.light_proved_bytes / 2);
        if !confirmations.signed_sends.contains_key(&send) && signed_send.bytes() <= room {
            confirmations.insert_signed(send, signed_send.clone());
            self.records.push(Record::SignedSend(send, signed_send));
            self.claimable.insert(send);
            self.revision += 1;
            self.note_signed_rivals(send.account);
        }
    }

    /// A held block, and those after it up to a signature.
    fn held_signed(&self, id: &BlockId) -> Option<Evidence> {
        let last = self.held().proved_descendant(id)?;
        let mut builder = Builder::new(self.held(), usize::MAX);
        builder.add_tail(&last, last.seq + 1 - id.seq).ok()?;
        Some(builder.finish())
    }

    /// A block's body, and the signed run that has it.
    fn find_signed(&self, evidence: &Verified, id: &BlockId) -> Option<(Body, Evidence)> {
        let runs = evidence.runs().iter().map(|run| run.run());
        runs.filter(|run| run.account == id.account && run.proof.is_some()).find_map(|run| {
            let (_, block) = run.blocks(self.held().network()).find(|(other, _)| other == id)?;
            Some((block.body, evidence.to_evidence().page(run).for_full_node()))
        })
    }

    fn set_confirmed(&mut self, send: BlockId, verdict: Judgement) {
        self.confirmations.insert(send, verdict);
        self.records.push(Record::Confirmed(send, verdict));
        self.paging.remove(&send);
        self.revision += 1;
    }

    fn confirm(&mut self, clock: &Clock, send: BlockId, verdict: Judgement, by: &SignedConfirmation) {
        let Some(entry) = self.payments.get(&send).copied().filter(is_unproved) else { return };
        let Some(terms) = entry.terms.filter(|terms| terms.to == self.me) else { return };
        // Only a leaf makes anything final.
        let verdict = Judgement { is_final: false, ..verdict };
        let is_own_word = [self.me, by.key.address()].contains(&send.account);
        let is_news = self.confirmations.verdicts.get(&send) != Some(&verdict);
        // The ledger has anchored something at this sequence number since the node's last checkpoint, and that may be a rival.
        let is_stale = self.held().covered_since(&send).is_some_and(|root| root > by.confirmation.root);
        if !fits(verdict, &terms) || is_own_word || is_stale && verdict.verdict == Verdict::Applied || !is_news {
            return;
        }
        self.set_confirmed(send, verdict);
        if entry.claim.is_none() && verdict.verdict == Verdict::Applied {
            self.begin_check(clock, send);
            self.claimable.insert(send);
        }
    }
}

/// Whether a node has no verdict on a send, and nothing against it.
fn only_lacks(word: &Standing) -> bool {
    !word.is_risky && !is_displaced(word) && word.judgement.is_none_or(|theirs| theirs == Judgement::WAITING)
}

/// Whether a node has another block at a send's sequence number.
fn is_displaced(word: &Standing) -> bool {
    word.judgement.is_none() && word.head.is_some_and(|head| head.seq >= word.id.seq && head != word.id)
}

/// Whether the rule could say this of a send with these terms.
fn fits(verdict: Judgement, terms: &Terms) -> bool {
    match verdict.verdict {
        Verdict::Applied => verdict.moved == terms.amount.cents(),
        Verdict::Unfunded => verdict.moved < terms.amount.cents(),
        Verdict::Lost => verdict.moved == 0,
        Verdict::Waiting | Verdict::BadSource => false,
    }
}
