//! What the database keeps for one checkpoint: enough to post it, and to make it count on an empty device.

use std::sync::Arc;

use kestrel_lattice::{
    Block, BlockId, BlockStore, Body, Checkpoint, Domain, Hash, LateCredit, Lattice, Network, Posting, Proof,
    SecretKey, Signature,
};
use serde::{Deserialize, Serialize};

use crate::decisions::{Decisions, Trailer};
use crate::signatures::Signatures;
use crate::{DatabaseError, Tip};

/// A checkpoint, and every block that it needs beyond those of earlier entries.
///
/// The ledger signs the whole, so that one check finds a flipped bit or a forgery anywhere in it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    content: Content,
    signature: Signature,
}

/// An entry without its checkpoint's signature, which is what notaries vote on. One that loses the vote proves nothing
/// to any node, so a notary cannot show it as an equivocation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Proposal(Entry);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Content {
    pub checkpoint: Checkpoint,
    /// The blocks that it anchors, in the order applied.
    pub anchored: Vec<Anchored>,
    /// The losers that anchored receives claim, the rivals that beat them, their past, and the signed descendants
    /// that prove them. Parents come first. Then some anchored blocks once more, with their [`Signatures`].
    pub evidence: Vec<(Block, Option<Proof>)>,
    pub trailer: Trailer,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Anchored {
    pub block: Block,
    /// What it does to its own account's balance.
    pub change: i64,
    /// Present if it is a send whose money reaches the payee at once, because her receive is posted already.
    pub late: Option<Late>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Late {
    /// How much of that money the lien on her account keeps back.
    pub forfeited: u64,
}

impl Anchored {
    pub fn new(block: Block, posting: &Posting) -> Self {
        Self { block, change: posting.change, late: posting.late.map(|late| Late { forfeited: late.forfeited }) }
    }
}

impl Content {
    /// For a checkpoint that anchors only the ledger's own blocks. Those rest on nothing but earlier entries.
    pub fn of_estates(checkpoint: Checkpoint, blocks: Vec<(Block, Posting)>) -> Self {
        let anchored = blocks.into_iter().map(|(block, posting)| Anchored::new(block, &posting)).collect();
        Self { checkpoint, anchored, evidence: Vec::new(), trailer: Trailer::default() }
    }

    pub fn sign(mut self, network: &Network, key: &SecretKey) -> Entry {
        // One that a gateway has brought back may lean on the next, and the database may be read before it has that.
        if !self.checkpoint.is_signed() && *network.ledger_for(self.checkpoint.number) == key.public() {
            self.checkpoint.signature = key.sign(Domain::Checkpoint, &self.checkpoint.hash(network));
        }
        Entry { signature: key.sign(Domain::Entry, &self.subject(network)), content: self }
    }

    fn subject(&self, network: &Network) -> Hash {
        network.subject(&postcard::to_stdvec(self).expect("an entry can be written"))
    }
}

impl Proposal {
    /// The entry without that signature, for a new ledger key to repeat. Nothing proves that the ledger wrote it so.
    pub fn unsigned(&self) -> &Entry {
        &self.0
    }

    /// The entry, if this is the signature that it lacks.
    pub fn complete(self, network: &Network, checkpoint_signature: Signature) -> Option<Entry> {
        let Self(mut entry) = self;
        entry.content.checkpoint.signature = checkpoint_signature;
        if entry.is_authentic(network) { Some(entry) } else { None }
    }
}

impl Entry {
    /// Its checkpoint.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.content.checkpoint
    }

    /// The tip of a database that ends with it.
    pub fn tip(&self, network: &Network) -> Tip {
        Tip { number: self.checkpoint().number, hash: self.checkpoint().hash(network) }
    }

    /// The blocks that it anchors, in the order applied.
    pub fn blocks(&self) -> impl Iterator<Item = &Block> {
        self.content.anchored.iter().map(|anchored| &anchored.block)
    }

    /// One posting for each block that it anchors, in the order applied.
    pub fn postings(&self, network: &Network) -> impl ExactSizeIterator<Item = Posting> {
        let checkpoint = self.checkpoint().number;
        self.content.anchored.iter().map(move |Anchored { block, change, late }| {
            let late = match (&block.body, *late) {
                (Body::Send { to, .. }, Some(Late { forfeited })) => {
                    Some(LateCredit { payee: *to, cents: change.unsigned_abs() - forfeited, forfeited })
                }
                _ => None,
            };
            Posting { checkpoint, id: network.id(block), change: *change, late }
        })
    }

    /// How many blocks and checkpoints it holds: the measure of the work that it makes.
    pub(crate) fn weight(&self) -> usize {
        let orders = self.decisions().closings.as_ref().map_or(0, |record| record.orders.len());
        1 + orders + self.content.anchored.len() + self.content.evidence.len()
    }

    /// The first entry that a ledger must have read before it signs the one after this.
    pub(crate) fn evidence_from(&self) -> u64 {
        self.content.trailer.evidence_from
    }

    pub(crate) fn decisions(&self) -> &Decisions {
        &self.content.trailer.decisions
    }

    /// Its evidence.
    pub(crate) fn evidence(&self) -> impl Iterator<Item = &Block> {
        self.content.evidence.iter().map(|(block, _)| block)
    }

    /// Each block that its evidence proves, with the proof.
    pub(crate) fn proofs(&self, network: &Network) -> Vec<(BlockId, Arc<Proof>)> {
        let mut proofs = Vec::new();
        for (block, proof) in &self.content.evidence {
            let Some(proof) = proof.clone().map(Arc::new) else { continue };
            match &*proof {
                Proof::Signed(_) => proofs.push((network.id(block), proof)),
                Proof::Aggregated(aggregate) => proofs.extend(aggregate.heads.iter().map(|id| (*id, proof.clone()))),
            }
        }
        proofs
    }

    /// Gives its blocks to a lattice in which all earlier checkpoints count. Evidence is left out if it follows a dead
    /// block that only an earlier entry has.
    pub(crate) fn insert_blocks<S: BlockStore>(&self, lattice: &mut Lattice<S>, signatures: &mut Signatures) {
        let is_counted = self.checkpoint().number <= lattice.last_checkpoint().0;
        let anchored = self.content.anchored.iter().filter(|_| !is_counted).map(|anchored| &anchored.block);
        // A block that is held never gains a proof, so an anchored one must go in with the proof from the evidence.
        signatures.add(lattice, self);
        for block in anchored.chain(self.evidence()) {
            if block.prev_id().is_none_or(|prev| lattice.find(&prev).is_some()) {
                let id = lattice.network().id(block);
                lattice.insert_with_proof(&id, block, signatures.get(&id));
            }
        }
        signatures.pass(lattice, self);
    }

    /// Identifies it. Two entries for one checkpoint may differ in their evidence.
    pub(crate) fn signature(&self) -> Signature {
        self.signature
    }

    pub(crate) fn proposal(&self) -> Proposal {
        let mut unsigned = self.clone();
        unsigned.content.checkpoint.signature = Signature::default();
        Proposal(unsigned)
    }

    pub(crate) fn is_authentic(&self, network: &Network) -> bool {
        network.ledger().signed(Domain::Entry, &self.content.subject(network), &self.signature)
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("an entry can be written")
    }

    /// Reads what the database holds under `number`, and believes it only if the ledger wrote it there.
    pub(crate) fn decode(bytes: &[u8], number: u64, network: &Network) -> Result<Self, DatabaseError> {
        let genuine = |entry: &Self| entry.checkpoint().number == number && entry.is_authentic(network);
        let entry = postcard::from_bytes(bytes).ok().filter(genuine);
        entry.ok_or_else(|| DatabaseError::Corrupt(format!("entry {number} is not what the ledger wrote")))
    }
}
