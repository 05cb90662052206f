//! A light wallet's log.

use std::collections::BTreeSet;

use kestrel_lattice::{Address, BlockId, Body, Checkpoint, Keyring, Network, PublicKey, Run};
use kestrel_proof::{Conflict, Evidence, Judgement, StateRoot};
use kestrel_sync::Clock;
use serde::{Deserialize, Serialize};

use super::checks::base_of;
use super::debts::DebtRecord;
use super::holdings::Owned;
use super::proof_age::Residents;
use super::{Entry, Gap, LightWallet};
use crate::{Errand, ErrandKind, SignedConfirmation};

/// One entry of a light wallet's log. Whatever a record rests on comes before it, so any prefix of the log is sound.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Record {
    /// The agency's key and the first ledger key. They come first, so that a tool can read the log with no other file.
    Network(Box<[PublicKey; 2]>),
    /// Evidence that it holds.
    Evidence(Evidence),
    /// The same, but the next record goes on with it.
    EvidencePart(Evidence),
    /// A payment from or to the owner, as it stands now.
    Entry(BlockId, Entry),
    /// The owner's last block that her history reflects, and the root since which she remembers all her claims.
    Memory(BlockId, u64),
    /// It has signed a receipt for this block, whose chain takes so many bytes.
    Witnessed(BlockId, usize),
    /// It no longer keeps that block as a witness.
    Released(BlockId),
    /// A [`Record::Conflict`] as formats up to 8 wrote it, with only its account named.
    Cheat(Address, Evidence),
    /// A certified node's word on payments to the owner. It is judged by the leaves that come before it in the log.
    Confirmation(Box<SignedConfirmation>),
    /// The newest state root that it has seen.
    Root(StateRoot),
    /// It knows the owner's chain: her key was new, a certified node has confirmed her head, or she has overruled the wait for one.
    Restored,
    /// The checkpoint by which the agency has named a new ledger key. The records before it may be of the old one.
    Handover(Checkpoint),
    /// The ledger has signed this number twice, as these checkpoints prove.
    Equivocation(u64, Vec<Checkpoint>),
    /// It is to fetch the leaf of this block's account for a neighbour, when it next reaches the ledger.
    Errand(BlockId),
    /// It has done so, or need not.
    ErrandEnded(BlockId),
    /// The owner's anchored blocks that she has yet to read.
    Gap(Option<Gap>),
    /// A block that she has read in a gap, and that bears on an open payment or is a receive whose verdict no leaf has shown.
    Anchored(BlockId, Body),
    /// The signed runs up to a witnessed block whose chain has lost its base.
    Unrooted(BlockId, Evidence),
    /// A neighbour's list of errands, in place of its last of that kind.
    Errands(ErrandKind, Address, Vec<Errand>),
    /// Anchored blocks up to this one, which it carries for their owner, and whether a neighbour has supplied them.
    LostPage(BlockId, Run, bool),
    /// A payment that was final until a new ledger key reopened it, and is not final again yet.
    Reopened(BlockId),
    /// A new ledger key has voided the proof of this payment, which was not anchored. Only a compacted log needs to say so.
    VoidedProof(BlockId),
    /// Every claim of the owner's is in her history so far. From here on, [`Record::OldClaims`] covers those that leave it.
    TracksOldClaims,
    /// She has claimed sends of these payers, up to these sequence numbers, that her history may lack.
    OldClaims(Vec<(Address, u32)>),
    /// The accounts whose proofs a visitor's state root does not make outdated.
    Residents(Residents),
    /// The proof of a conflict, whose blocks need not be rooted. It is empty if there was no room for it.
    Conflict(Conflict, Evidence),
    /// What the owner owes or is owed.
    Debts(DebtRecord),
    /// A rejected payment that her history has forgotten. Only a compacted log needs to say so.
    ForgottenRejection(BlockId),
    /// A certified node's verdict on a payment to the owner that is not proved.
    Confirmed(BlockId, Judgement),
    /// The send of such a payment, under its payer's signature.
    SignedSend(BlockId, Evidence),
    /// A disk that is lost had the owner's blocks up to this sequence number, and may have had the proofs of their payments.
    LostDisk(u32),
    /// Counts the writes that [are guarded](Record::is_guarded), so that an old copy of the log can be told from a later one.
    FinalitySerial(u64),
    /// The due date of a send to the owner. The record comes before the send's entry.
    DueDate(BlockId, u32),
}

impl Record {
    /// Whether a log that starts with this record is of this network.
    pub fn is_of(&self, network: &Network) -> bool {
        matches!(self, Self::Network(keys) if **keys == [*network.agency(), *network.ledger_for(0)])
    }

    /// Whether it takes this record to pass on a witnessed block. Such a record does no harm without those before it.
    pub fn is_needed_by_witness(&self) -> bool {
        matches!(
            self,
            Self::Evidence(_)
                | Self::EvidencePart(_)
                | Self::Witnessed(..)
                | Self::Unrooted(..)
                | Self::Released(_)
                | Self::Handover(_)
        )
    }

    /// Whether no restore may take it back unnoticed: finality may rest on it, it says that confirmed money is not there,
    /// or it ends a debt that the wallet would pay unasked.
    pub fn is_guarded(&self) -> bool {
        match self {
            Self::Handover(_) | Self::Debts(DebtRecord::Waived(_)) => true,
            Self::Confirmed(_, verdict) => verdict.moved == 0,
            Self::Entry(_, entry) => entry.judgement.is_final,
            Self::Evidence(evidence) | Self::EvidencePart(evidence) => !evidence.roots.is_empty(),
            _ => false,
        }
    }

    /// The first record of a log.
    pub fn of_network(network: &Network) -> Self {
        Self::Network(Box::new([*network.agency(), *network.ledger_for(0)]))
    }

    /// The records for evidence of any size.
    pub(super) fn of_evidence(evidence: Evidence) -> Vec<Self> {
        let mut parts = evidence.into_parts();
        let last = parts.pop().map(Self::Evidence);
        parts.into_iter().map(Self::EvidencePart).chain(last).collect()
    }
}

impl LightWallet {
    /// See [`Record::FinalitySerial`].
    pub fn finality_serial(&self) -> u64 {
        self.finality_serial
    }

    /// Changes that, and returns its record.
    pub fn set_finality_serial(&mut self, serial: u64) -> Record {
        self.finality_serial = serial;
        Record::FinalitySerial(serial)
    }

    /// If it has grown enough, or `written` bytes are enough, forgets what it need not keep. Returns its whole log.
    pub fn compact(&mut self, clock: &Clock, written: usize) -> Option<Vec<Record>> {
        if !self.holdings.is_overgrown(written, self.paging.arriving_heap(), &self.config) {
            return None;
        }
        let mut owned = Owned {
            owner: self.me,
            decided: Vec::new(),
            open: Vec::new(),
            linked: BTreeSet::from([self.payments.memory.read_to]),
            is_called_final: &|id| self.watches.is_called_final(id),
            last_income_from: &|payer| self.payments.settled_incomes(payer, 0..=u32::MAX).next_back(),
        };
        for (send, entry) in self.payments.open_entries() {
            owned.open.push(*send);
            owned.linked.extend([*send].into_iter().chain(entry.claim).filter(|id| id.account == self.me));
            if entry.judgement != Judgement::WAITING {
                owned.decided.push((entry.terms.map_or(self.me, |terms| terms.to), *send));
            }
        }
        let covered = Vec::from_iter(self.holdings.witnessed().copied().filter(|id| !self.holdings.held.is_tip(id)));
        let held = self.holdings.compact(&owned, &self.config);
        self.spreading.note_uncovered(covered.into_iter().filter(|id| self.holdings.held.is_tip(id)));
        self.spreading.retain(&self.holdings.held);
        self.forget_watches();
        self.review_all(clock, false);
        self.payments.forget_anchored();

        self.source_checks.retain(|send| self.payments.get(send).is_some_and(|entry| !entry.judgement.is_final));
        let is_disputable = |send: &BlockId| {
            self.payments.get(send).is_some_and(Entry::is_disputable) || self.source_checks.contains(send)
        };
        let statements = self.checks.compact(is_disputable, |send| base_of(&self.holdings.held, send));
        let (network, memory) = (self.holdings.held.network(), &self.payments.memory);
        let mut log = vec![Record::of_network(network)];
        log.extend(network.handover().cloned().map(Record::Handover));
        log.extend(self.root.map(Record::Root));
        log.push(Record::Residents(self.proof_age.residents.clone()));
        log.extend(statements.early);
        log.extend(held);
        log.extend(self.conflicts.records());
        log.extend(self.errands.records().chain(self.errand_lists.records()).chain(self.lost_pages.records()));
        log.extend(self.debts.compact(&self.holdings.held, &self.payments));
        log.extend(self.due_dates.compact(self.me, &self.holdings.held, &self.payments));
        log.extend(self.payments.entries().map(|(send, entry)| Record::Entry(*send, *entry)));
        log.extend(self.confirmations.records());
        log.extend(self.payments.reopened.iter().copied().map(Record::Reopened));
        log.extend(self.payments.voided_proofs.iter().copied().map(Record::VoidedProof));
        log.extend(self.payments.anchored().map(|(id, body)| Record::Anchored(*id, body.clone())));
        if let Some(claims) = &memory.claimed_up_to {
            log.extend([Record::TracksOldClaims, Record::OldClaims(claims.clone().into_iter().collect())]);
        }
        log.extend(memory.forgotten_rejections.iter().copied().map(Record::ForgottenRejection));
        log.extend([Record::Gap(memory.gap), Record::Memory(memory.read_to, memory.since)]);
        log.extend(statements.late);
        log.extend(self.equivocation.clone().map(|(number, proof)| Record::Equivocation(number, proof)));
        if self.is_restored {
            log.push(Record::Restored);
        }
        log.push(Record::FinalitySerial(self.finality_serial));
        self.records.clear();
        Some(log)
    }

    /// `evidence` gathers the parts of one piece of evidence.
    pub(super) fn replay(&mut self, record: Record, evidence: &mut Evidence) {
        match record {
            Record::Network(_) => {}
            Record::EvidencePart(part) => evidence.append(part),
            Record::Evidence(last) => {
                evidence.append(last);
                // Damage to the log may have taken an earlier part, with the signers' enrolments.
                self.hold(&std::mem::take(evidence).without_unknown_signers().trusted(self.held().network()));
            }
            Record::Entry(send, entry) => {
                self.payments.store(send, entry);
                self.confirmations.note_entry(&send, &entry);
            }
            Record::Confirmed(send, verdict) => self.confirmations.insert(send, verdict),
            Record::SignedSend(send, evidence) => self.confirmations.insert_signed(send, evidence),
            Record::FinalitySerial(serial) => self.finality_serial = serial,
            Record::LostDisk(seq) => self.confirmations.lost_up_to = seq,
            Record::Memory(read_to, since) => {
                (self.payments.memory.read_to, self.payments.memory.since) = (read_to, since)
            }
            Record::Witnessed(id, bytes) => self.holdings.add_witnessed(id, bytes),
            Record::Released(id) => self.holdings.release_witnessed(&id),
            Record::Cheat(account, proof) => self.conflicts.add_unnamed(self.holdings.held.network(), account, proof),
            Record::Conflict(conflict, proof) => _ = self.conflicts.add(conflict, proof),
            Record::Confirmation(signed) => {
                self.checks.hear(&signed, |_| true);
                self.checks.note_bases(&signed, |send| base_of(&self.holdings.held, send));
            }
            Record::Root(root) => self.root = Some(root),
            Record::Errand(id) => self.errands.add(id),
            Record::ErrandEnded(id) => _ = self.remove_errand(&id),
            Record::Errands(kind, neighbour, errands) => _ = self.errand_lists.set(kind, neighbour, errands),
            Record::LostPage(last, page, is_relayed) => self.lost_pages.add(last, page, is_relayed),
            Record::Reopened(send) => _ = self.payments.reopened.insert(send),
            Record::VoidedProof(send) => _ = self.payments.voided_proofs.insert(send),
            Record::TracksOldClaims => _ = self.payments.memory.claimed_up_to.get_or_insert_default(),
            Record::OldClaims(claims) => self.payments.memory.note_old_claims(&claims),
            Record::ForgottenRejection(send) => self.payments.memory.forget_rejection(send),
            Record::Residents(residents) => self.proof_age.residents = residents,
            Record::DueDate(send, date) => self.due_dates.insert(send, date),
            Record::Debts(record) => _ = self.debts.apply(record),
            Record::Restored => self.is_restored = true,
            Record::Handover(checkpoint) => self.switch_ledger_key(&checkpoint),
            Record::Equivocation(number, proof) => self.equivocation = Some((number, proof)),
            Record::Unrooted(id, runs) => self.holdings.add_unrooted(id, runs),
            Record::Gap(gap) => self.payments.memory.gap = gap,
            Record::Anchored(id, body) => self.payments.note_anchored(id, body),
        }
    }
}
