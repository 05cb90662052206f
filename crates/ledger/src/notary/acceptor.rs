//! A notary: it votes on the next entry, and keeps all the released ones.

use kestrel_lattice::{Address, Checkpoint, Network, PublicKey};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::BATCH_BLOCKS;
use super::message::{Ballot, NotaryAnswer, NotaryRequest, NotaryState, Progress, Signed, Step};
use crate::entry::Proposal;
use crate::{DatabaseError, Entry, Tip};

/// The last record for a replaced ledger key is filed among its entries, under this number.
pub(super) const LAST_RECORD: u64 = 0;

/// A notary's disk. Entries are filed by ledger key, so those of a replaced key stay.
pub trait NotaryStore {
    /// The record that was last saved.
    fn record(&mut self) -> Result<Option<Vec<u8>>, DatabaseError>;

    /// Replaces the record, and adds these numbered entries, durably and all or nothing.
    fn save(&mut self, record: &[u8], ledger: Address, entries: &[(u64, Vec<u8>)]) -> Result<(), DatabaseError>;

    /// An entry that was saved.
    fn entry(&mut self, ledger: Address, number: u64) -> Result<Vec<u8>, DatabaseError>;
}

/// Why a notary gives no answer.
#[derive(Debug, thiserror::Error)]
pub enum NotaryError {
    /// The request is from another key than the ledger's, such as one that the agency has replaced.
    #[error("that key is not this network's ledger")]
    NotTheLedger,
    /// Its record does not pass its checksum, which is keyed by the network.
    #[error(
        "the notary's folder is damaged, or belongs to another network; start it with an empty folder, and the \
         ledger will fill that"
    )]
    Damaged,
    /// Its disk failed. It must not be used again.
    #[error(transparent)]
    Disk(#[from] DatabaseError),
}

/// One notary. It has no clock and no key: the link proves who it is, and who asks.
pub struct Notary<S> {
    network: Network,
    record: Record,
    store: S,
}

/// All that it knows besides the released entries.
#[derive(Default, Serialize, Deserialize)]
struct Record {
    handover: Option<Checkpoint>,
    state: NotaryState,
    /// The proposal that `state.accepted` is a vote for.
    proposal: Option<Proposal>,
    /// The numbers of the entries in the store.
    held: RangeSet<u64>,
}

impl<S: NotaryStore> Notary<S> {
    /// Recovers a notary from its store, which may be empty.
    pub fn open(network: &Network, mut store: S) -> Result<Self, NotaryError> {
        let record = match store.record()? {
            Some(bytes) => Record::decode(network, &bytes).ok_or(NotaryError::Damaged)?,
            None => Record::default(),
        };
        Ok(Self { network: network.with_handover(record.handover.as_ref()), record, store })
    }

    /// Its network, with the ledger key that it serves.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// The last checkpoint that it knows to be released.
    pub fn tip(&self) -> Tip {
        self.record.state.tip()
    }

    pub(super) fn state(&self) -> &NotaryState {
        &self.record.state
    }

    /// The proposal that it has voted for, and the ballot.
    pub(super) fn vote(&self) -> Option<(Ballot, &Proposal)> {
        self.record.state.vote().zip(self.record.proposal.as_ref())
    }

    /// Its store.
    pub fn store(&self) -> &S {
        &self.store
    }

    /// Handles a request that came on a link from this key. The agency may read, and only the ledger may write.
    pub fn handle(&mut self, from: &PublicKey, request: NotaryRequest) -> Result<NotaryAnswer, NotaryError> {
        let NotaryRequest { handover, progress, step } = request;
        if let Some(handover) = handover {
            self.follow_key_rotation(handover)?;
        }
        let only_reads = progress.is_none() && matches!(step, Step::SendRecord | Step::SendEntries(_));
        if from != self.network.ledger() && !(only_reads && from == self.network.agency()) {
            return Err(NotaryError::NotTheLedger);
        }

        let before = self.record.state.clone();
        let (mut released, mut proposal, mut entries, mut record) = (Vec::new(), None, Vec::new(), None);
        let progress = progress.filter(|progress| self.is_current(progress));
        let may_vote = progress.is_some();
        if let Some(progress) = progress {
            released.extend(self.advance(progress));
        }
        match step {
            Step::Prepare(prepare) if may_vote && self.allows(prepare.ballot) => {
                self.record.state.promised = Some(prepare);
            }
            Step::Accept(accept, proposal) if may_vote && self.allows(accept.ballot) => {
                self.record.state.accepted = Some(accept);
                self.record.proposal = Some(*proposal);
            }
            Step::Report | Step::Prepare(_) | Step::Accept(..) => {}
            Step::SendProposal => proposal.clone_from(&self.record.proposal),
            Step::SendEntries(first) => entries = self.entries_from(first)?,
            Step::Backfill(entries) => released.extend(entries),
            Step::SendRecord => record = Some(self.record.encode(&self.network)),
        }
        if self.record.state != before || !released.is_empty() {
            self.save(&released)?;
        }

        let gaps = Vec::from_iter(self.record.held.gaps(&(1..self.tip().number + 1)));
        let missing = gaps.iter().map(|gap| gap.end - gap.start).sum();
        let last_gap = gaps.last().cloned().unwrap_or_default();
        Ok(NotaryAnswer { state: self.record.state.clone(), last_gap, missing, proposal, entries, record })
    }

    /// A released entry. One that the disk has damaged counts as missing from now on.
    pub(super) fn entry(&mut self, number: u64) -> Result<Option<Entry>, DatabaseError> {
        if !self.record.held.contains(&number) {
            return Ok(None);
        }
        let stored = self.store.entry(self.network.ledger().address(), number);
        match stored.and_then(|bytes| Entry::decode(&bytes, number, &self.network)) {
            Err(DatabaseError::Corrupt(why)) => {
                tracing::error!(number, "an entry is damaged ({why}); the ledger will send it again");
                self.record.held.remove(number..number + 1);
                Ok(None)
            }
            entry => entry.map(Some),
        }
    }

    /// A batch of consecutive released entries.
    fn entries_from(&mut self, first: u64) -> Result<Vec<Entry>, DatabaseError> {
        let (mut entries, mut blocks) = (Vec::new(), 0);
        while blocks < BATCH_BLOCKS
            && let Some(entry) = self.entry(first + entries.len() as u64)?
        {
            blocks += entry.weight();
            entries.push(entry);
        }
        Ok(entries)
    }

    /// A new ledger key may use numbers again, so the notary starts afresh for it, and refuses the old key for good.
    fn follow_key_rotation(&mut self, carrier: Checkpoint) -> Result<(), DatabaseError> {
        let is_news = carrier.handover.as_ref().is_some_and(|handover| handover.replaces(&self.network));
        if !is_news || !carrier.is_authentic(&self.network) {
            return Ok(());
        }
        let (old_key, old_record) = (self.network.ledger().address(), self.record.encode(&self.network));
        self.network = self.network.with_handover(Some(&carrier));
        tracing::warn!(ledger = %self.network.ledger().address(), "the agency has named a new ledger key");
        self.record = Record { handover: Some(carrier), ..Record::default() };
        self.store.save(&self.record.encode(&self.network), old_key, &[(LAST_RECORD, old_record)])
    }

    /// A ledger that knows less than the notary gets no vote. It learns the rest from the answer.
    fn is_current(&self, progress: &Progress) -> bool {
        let knows_as_much = self.record.state.progress.as_ref().is_none_or(|known| progress.covers(known));
        knows_as_much && progress.configuration.roster.is_authentic(&self.network)
    }

    /// Stores the ledger's progress. Returns the entry that the notary has voted for, if that is now the tip.
    fn advance(&mut self, progress: Signed<Progress>) -> Option<Entry> {
        let (has_new_tip, tip_signature) = (progress.tip != self.tip(), progress.tip_signature);
        self.record.state.progress = Some(progress);
        if !has_new_tip {
            return None;
        }
        self.record.state.promised = None;
        self.record.state.accepted = None;
        self.record.proposal.take()?.complete(&self.network, tip_signature)
    }

    fn allows(&self, ballot: Ballot) -> bool {
        Some(ballot) >= self.record.state.highest_ballot()
    }

    fn save(&mut self, released: &[Entry]) -> Result<(), DatabaseError> {
        let rows = Vec::from_iter(released.iter().map(|entry| (entry.checkpoint().number, entry.encode())));
        self.record.held.extend(rows.iter().map(|(number, _)| *number..number + 1));
        self.store.save(&self.record.encode(&self.network), self.network.ledger().address(), &rows)
    }
}

impl Record {
    fn encode(&self, network: &Network) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(self).expect("plain data always serialises");
        let checksum = network.subject(&bytes);
        bytes.extend(checksum.0);
        bytes
    }

    fn decode(network: &Network, bytes: &[u8]) -> Option<Self> {
        let (bytes, checksum) = bytes.split_last_chunk()?;
        if network.subject(bytes).0 == *checksum { postcard::from_bytes(bytes).ok() } else { None }
    }
}
