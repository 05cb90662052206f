//! What one device shows another, and how it is checked. Evidence proves itself, whoever brings it.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, Aggregate, Block, BlockId, Body, Domain, Enrolment, Hash, Network, PublicKey, Signed};
use serde::{Deserialize, Serialize};

use crate::{AccountProof, StateRoot};

/// Some accounts' states, and blocks of those accounts.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// The roots of the account proofs.
    pub roots: Vec<StateRoot>,
    /// Where chains start.
    pub bases: Vec<Base>,
    /// The blocks.
    pub runs: Vec<Run>,
}

/// A state from which an account's later blocks can be judged, and the key that checks them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Base {
    /// Its `open`, which needs no checkpoint.
    Open(Box<Enrolment>),
    /// Its leaf.
    Leaf(Box<PublicKey>, Box<AccountProof>),
}

/// Consecutive blocks of one account, after its `open`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The block before the first.
    pub after: BlockId,
    /// What each says.
    pub bodies: Vec<Body>,
    /// The last one's proof. It needs none if it is the head of a leaf.
    pub proof: Option<RunProof>,
}

/// A block's proof, in a form that a device with no other account's key can check.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunProof {
    /// Its own signature.
    Signed(Signed),
    /// An aggregate signature that names it, and the keys of all that this names: up to 25 KB.
    Aggregated(Aggregate, Vec<PublicKey>),
}

/// What no honest device shows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Forged {
    /// See the message.
    #[error("a state root that the ledger did not sign")]
    Root,
    /// See the message.
    #[error("an account that is not enrolled, or not in the state tree")]
    Base,
    /// See the message.
    #[error("blocks that their owner did not sign")]
    Run,
}

/// Evidence that has been checked.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Verified(pub(crate) Evidence);

impl Verified {
    /// What it says.
    pub fn evidence(&self) -> &Evidence {
        &self.0
    }
}

impl Base {
    /// The account's key.
    pub fn key(&self) -> &PublicKey {
        match self {
            Self::Open(enrolment) => &enrolment.key,
            Self::Leaf(key, _) => key,
        }
    }
}

impl Run {
    /// Its blocks with their ids, in order.
    pub fn blocks(&self, network: &Network) -> impl Iterator<Item = (BlockId, Block)> {
        self.bodies.iter().scan(self.after, |last, body| {
            let block = Block::after(last, body.clone());
            *last = network.id(&block);
            Some((*last, block))
        })
    }
}

impl Evidence {
    /// Whether it shows nothing.
    pub fn is_empty(&self) -> bool {
        self.bases.is_empty() && self.runs.is_empty()
    }

    /// Drops what would take too long to check: all but so many bases, runs, and keys under aggregate signatures.
    pub fn truncate(&mut self, bases: usize, runs: usize, mut pairings: usize) {
        self.roots.truncate(bases);
        self.bases.truncate(bases);
        self.runs.truncate(runs);
        self.runs.retain(|run| {
            let Some(RunProof::Aggregated(_, keys)) = &run.proof else { return true };
            pairings.checked_sub(keys.len() + 1).map(|left| pairings = left).is_some()
        });
    }

    /// Checks all of it. `key` gives the enrolled keys that the reader holds, and `is_anchored` says whether it knows an
    /// id to be. A run that needs a key or a leaf that the reader lacks is left out, since the reader may have
    /// dropped what the sender thought it had.
    pub fn verify(
        mut self,
        network: &Network,
        key: impl Fn(&Address) -> Option<PublicKey>,
        is_anchored: impl Fn(&BlockId) -> bool,
    ) -> Result<Verified, Forged> {
        let roots: BTreeMap<u64, Hash> = self.roots.iter().map(|root| (root.number, root.hash)).collect();
        if roots.len() < self.roots.len() || !self.roots.iter().all(|root| root.is_authentic(network)) {
            return Err(Forged::Root);
        }
        let (mut keys, mut heads) = (BTreeMap::new(), BTreeSet::new());
        for base in &self.bases {
            let address = base.key().address();
            let is_true = match base {
                Base::Open(enrolment) => network.enrols(enrolment),
                Base::Leaf(_, proof) => {
                    heads.insert(proof.leaf.head);
                    proof.account() == address && proof.root().is_some_and(|it| roots.get(&proof.number) == Some(&it))
                }
            };
            keys.insert(address, is_true.then_some(*base.key()).ok_or(Forged::Base)?);
        }
        let mut runs = Vec::new();
        for run in self.runs {
            let last = last_of(network, &run).ok_or(Forged::Run)?;
            let Some(key) = keys.get(&last.account).copied().or_else(|| key(&last.account)) else { continue };
            let is_proved = match &run.proof {
                None if heads.contains(&last) || is_anchored(&last) => true,
                None => continue,
                Some(RunProof::Signed(signed)) => key.signed(Domain::Block, &last.hash, &signed.signature),
                Some(RunProof::Aggregated(aggregate, keys)) => {
                    keys.len() <= Aggregate::MOST_HEADS
                        && aggregate.heads.contains(&last)
                        && keys.iter().all(PublicKey::is_sound)
                        && aggregate.holds(keys)
                }
            };
            runs.push(is_proved.then_some(run).ok_or(Forged::Run)?);
        }
        self.runs = runs;
        Ok(Verified(self))
    }
}

/// The id of a run's last block, unless the run is empty or any of it is inadmissible.
fn last_of(network: &Network, run: &Run) -> Option<BlockId> {
    run.after.seq.checked_add(u32::try_from(run.bodies.len()).ok()?).filter(|last| *last < u32::MAX)?;
    let is_open = |body: &Body| matches!(body, Body::Open(_));
    let mut blocks = run.blocks(network);
    blocks.try_fold(None, |_, (id, block)| {
        (!is_open(&block.body) && network.admits(&block).is_ok()).then_some(Some(id))
    })?
}
