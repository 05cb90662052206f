//! What one device shows another, and how it is checked. Evidence proves itself, whoever brings it.
//!
//! Light wallets and full nodes both check it with [`Evidence::verify`], which checks its runs with [`Run::verify_all`].

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::bounded::at_most;
use kestrel_lattice::{
    Address, BadRun, Block, BlockId, BlockStore, Enrolment, Hash, Keyring, Lattice, Network, Proof, PublicKey, Ref,
    Run, VerifiedRun,
};
use serde::{Deserialize, Serialize};

use crate::{AccountProof, StateRoot};

/// The most bases, runs and blocks in a message. Its bytes bound them too, but a block can be as small as two.
pub(crate) const MOST_BASES: usize = 1024;
pub(crate) const MOST_RUNS: usize = 2048;
pub(crate) const MOST_BLOCKS: usize = 8192;
/// The most keys under the aggregate signatures of a message. Each takes a pairing to check.
const MOST_PAIRINGS: usize = 512;

/// Some accounts' states, and blocks of those accounts.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// The roots of the account proofs.
    #[serde(deserialize_with = "at_most::<_, _, MOST_BASES>")]
    pub roots: Vec<StateRoot>,
    /// Where chains start. The `open` of every key under an aggregate signature is among them.
    #[serde(deserialize_with = "at_most::<_, _, MOST_BASES>")]
    pub bases: Vec<Base>,
    /// The blocks, each run after the one that it follows. A run needs no proof if a leaf shows that it is anchored.
    #[serde(deserialize_with = "at_most::<_, _, MOST_RUNS>")]
    pub runs: Vec<Run>,
}

/// A state from which an account's later blocks can be judged, and the key that checks them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Base {
    /// Its `open`, which needs no checkpoint.
    Open(Box<Enrolment>),
    /// Its leaf.
    Leaf(Box<PublicKey>, Box<AccountProof>),
    /// Its `open`, shown only because its key is under an aggregate signature. A light wallet keeps it with that.
    Signer(Box<Enrolment>),
}

/// Why evidence was refused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Forged {
    /// An honest device can cause this one, if only one end knows of a new ledger key.
    #[error("a state root that the ledger did not sign")]
    Root,
    /// See the message.
    #[error("an account that is not enrolled, or not in the state tree")]
    Base,
    /// See the message.
    #[error("blocks that their owner did not sign")]
    Run,
    /// See the message.
    #[error("more evidence than a message may have")]
    Size,
}

/// Evidence that has been checked.
#[derive(Debug, Clone, Default)]
pub struct Verified {
    pub(crate) roots: Vec<StateRoot>,
    pub(crate) bases: Vec<Base>,
    pub(crate) runs: Vec<VerifiedRun>,
    had_replaced_leaves: bool,
}

/// The keys that a reader holds, and those that the evidence brings.
struct Keys<'a, K> {
    reader: &'a K,
    brought: BTreeMap<Address, PublicKey>,
}

impl<K: Keyring> Keyring for Keys<'_, K> {
    fn network(&self) -> &Network {
        self.reader.network()
    }

    fn key_of(&self, account: &Address) -> Option<PublicKey> {
        self.brought.get(account).copied().or_else(|| self.reader.key_of(account))
    }

    fn holds(&self, id: &BlockId) -> bool {
        self.reader.holds(id)
    }
}

/// A reader who holds no block, and so checks every signature.
struct OneKey<'a> {
    network: &'a Network,
    key: &'a PublicKey,
}

impl Keyring for OneKey<'_> {
    fn network(&self) -> &Network {
        self.network
    }

    fn key_of(&self, account: &Address) -> Option<PublicKey> {
        if *account == self.key.address() { Some(*self.key) } else { None }
    }

    fn holds(&self, _: &BlockId) -> bool {
        false
    }
}

impl Base {
    /// The account's key.
    pub fn key(&self) -> &PublicKey {
        match self {
            Self::Open(enrolment) | Self::Signer(enrolment) => &enrolment.key,
            Self::Leaf(key, _) => key,
        }
    }

    /// The account's `open`, unless this is a leaf.
    pub fn enrolment(&self) -> Option<&Enrolment> {
        match self {
            Self::Open(enrolment) | Self::Signer(enrolment) => Some(enrolment),
            Self::Leaf(..) => None,
        }
    }
}

impl Evidence {
    /// The most bytes of evidence in one message. A [`Run::PAGE`] with its base and an aggregate signature always fits.
    pub const MOST_BYTES: usize = 256 << 10;

    /// Evidence of one run.
    pub fn of_run(run: Run) -> Self {
        Self { runs: vec![run], ..Self::default() }
    }

    /// Whether it shows nothing.
    pub fn is_empty(&self) -> bool {
        self.bases.is_empty() && self.runs.is_empty()
    }

    /// One of its runs, with the `open` of each key under that run's aggregate signature.
    pub fn page(&self, run: &Run) -> Self {
        let is_signer = |base: &&Base| signers(run).any(|signer| signer == base.key().address());
        Self { bases: self.bases.iter().filter(is_signer).cloned().collect(), ..Self::of_run(run.clone()) }
    }

    /// Its size on a link.
    pub fn bytes(&self) -> usize {
        postcard::experimental::serialized_size(self).expect("plain data always serialises")
    }

    /// Whether it is within the limits of one message.
    pub fn fits_message(&self) -> bool {
        let blocks: usize = self.runs.iter().map(|run| run.bodies.len()).sum();
        let pairings: usize = self.runs.iter().map(|run| signers(run).count()).sum();
        self.bases.len() <= MOST_BASES
            && self.runs.len() <= MOST_RUNS
            && self.runs.iter().all(|run| run.bodies.len() <= Run::PAGE as usize)
            && blocks <= MOST_BLOCKS
            && pairings <= MOST_PAIRINGS
            && self.bytes() <= Self::MOST_BYTES
    }

    /// Leaves out what a full node has no use for: leaves, and the anchored blocks that lead up to them.
    pub fn for_full_node(mut self) -> Self {
        self.roots.clear();
        self.bases.retain(|base| base.enrolment().is_some());
        self.runs.retain(|run| run.proof.is_some());
        self
    }

    /// Checks all of it. `is_authentic` says whether the reader knows an id to be so without holding its block.
    ///
    /// A run that needs a key or a leaf that the reader lacks is left out, since the reader may have dropped what the
    /// sender thought it had.
    pub fn verify(self, reader: &impl Keyring, is_authentic: impl Fn(&BlockId) -> bool) -> Result<Verified, Forged> {
        if !self.fits_message() {
            return Err(Forged::Size);
        }
        let Self { mut roots, mut bases, mut runs } = self;
        // An honest sender may still hold leaves of a ledger key that has been replaced. They prove nothing here.
        let is_old = |number| reader.network().is_before_handover(number);
        let had_replaced_leaves = roots.iter().any(|root| is_old(root.number));
        roots.retain(|root| !is_old(root.number));
        bases.retain(|base| !matches!(base, Base::Leaf(_, proof) if is_old(proof.number)));
        verify_bases(reader.network(), &roots, &bases)?;

        // Whoever holds an aggregate must be able to pass it on to a full node that has never heard of its signers.
        drop_unknown_signers(&mut runs, &bases);
        runs.retain(|run| run.seq > 0);

        let vouched = vouched_for(reader.network(), &bases, &runs, is_authentic);
        let keys = Keys { reader, brought: bases.iter().map(|base| (base.key().address(), *base.key())).collect() };
        let mut verified = Vec::new();
        for result in Run::verify_all(&keys, runs, |id| vouched.contains(id)) {
            match result {
                Ok(run) => verified.push(run),
                Err(BadRun::UnknownKeys(_) | BadRun::Unproved) => {}
                Err(BadRun::Length | BadRun::Signature | BadRun::Inadmissible(_)) => return Err(Forged::Run),
            }
        }
        Ok(Verified { roots, bases, runs: verified, had_replaced_leaves })
    }

    /// Whether it has a run that ends at this block, under the signature of the block's owner, whose key is `key`.
    pub fn has_signature(&self, network: &Network, key: &PublicKey, id: &BlockId) -> Result<bool, Forged> {
        if !self.fits_message() {
            return Err(Forged::Size);
        }
        let mut signed = self.runs.iter().filter(|run| run.account == id.account && run.proof.is_some());
        let Some(run) = signed.find(|run| run.last_id(network) == Ok(*id)) else { return Ok(false) };
        let verified = self.page(run).for_full_node().verify(&OneKey { network, key }, |_| false)?;
        Ok(!verified.runs.is_empty())
    }

    /// Takes evidence from this device's own disk or wallet as checked.
    pub fn trusted(self, network: &Network) -> Verified {
        let runs = self.runs.into_iter().filter_map(|run| run.trusted(network)).collect();
        Verified { roots: self.roots, bases: self.bases, runs, had_replaced_leaves: false }
    }

    /// Drops each run whose aggregate signature lacks the `open` of a signer. No full node could be given such a run.
    pub fn without_unknown_signers(mut self) -> Self {
        drop_unknown_signers(&mut self.runs, &self.bases);
        self
    }

    /// Cuts it into pieces that can be read back. They must be joined again with [`Evidence::append`] before any use.
    pub fn into_parts(self) -> Vec<Self> {
        let mut parts = Vec::new();
        for bases in self.bases.chunks(MOST_BASES) {
            let is_named =
                |root: &&StateRoot| bases.iter().any(|it| matches!(it, Base::Leaf(_, p) if p.number == root.number));
            let roots = self.roots.iter().filter(is_named).copied().collect();
            parts.push(Self { roots, bases: bases.to_vec(), runs: Vec::new() });
        }
        parts.extend(self.runs.chunks(MOST_RUNS).map(|runs| Self { runs: runs.to_vec(), ..Self::default() }));
        parts
    }

    /// The reverse of [`Evidence::into_parts`].
    pub fn append(&mut self, part: Self) {
        self.roots.extend(part.roots);
        self.bases.extend(part.bases);
        self.runs.extend(part.runs);
    }
}

impl Verified {
    /// Whether it came with leaves of a replaced ledger key. Those are left out, so it may prove less than it did to its sender.
    pub fn had_replaced_leaves(&self) -> bool {
        self.had_replaced_leaves
    }

    /// Its state roots.
    pub fn roots(&self) -> &[StateRoot] {
        &self.roots
    }

    /// Its bases.
    pub fn bases(&self) -> &[Base] {
        &self.bases
    }

    /// Its runs.
    pub fn runs(&self) -> &[VerifiedRun] {
        &self.runs
    }

    /// The same, to be stored or passed on.
    pub fn to_evidence(&self) -> Evidence {
        let runs = self.runs.iter().map(|run| run.run().clone()).collect();
        Evidence { roots: self.roots.clone(), bases: self.bases.clone(), runs }
    }

    /// Gives a full node the `open` blocks, and the signed runs that follow blocks which it holds, as far as
    /// `admits` allows. Returns the last block of each that was new.
    pub fn insert_into<S: BlockStore>(
        &self,
        lattice: &mut Lattice<S>,
        mut admits: impl FnMut(&Lattice<S>, &VerifiedRun) -> bool,
    ) -> Vec<Ref> {
        let (known, mut heads) = (lattice.len(), Vec::new());
        for enrolment in self.bases.iter().filter_map(Base::enrolment) {
            let open = Block::open(enrolment.clone());
            let id = lattice.network().id(&open);
            if lattice.find(&id).is_none() {
                heads.push(lattice.insert(&id, &open, None));
            }
        }
        for run in &self.runs {
            let is_proved = run.run().proof.is_some() && !run.is_past_close(lattice);
            if is_proved && run.missing_parent(lattice).is_none() && admits(lattice, run) {
                heads.push(run.insert(lattice));
            }
        }
        heads.retain(|at| at.0 >= known);
        heads
    }
}

fn drop_unknown_signers(runs: &mut Vec<Run>, bases: &[Base]) {
    let opened: BTreeSet<Address> = bases.iter().filter_map(Base::enrolment).map(|it| it.key.address()).collect();
    runs.retain(|run| signers(run).all(|signer| opened.contains(&signer)));
}

/// The accounts under a run's aggregate signature, if it has one.
pub(crate) fn signers(run: &Run) -> impl Iterator<Item = Address> {
    let heads = match &run.proof {
        Some(Proof::Aggregated(aggregate)) => aggregate.heads.as_slice(),
        _ => &[],
    };
    heads.iter().map(|head| head.account)
}

fn verify_bases(network: &Network, roots: &[StateRoot], bases: &[Base]) -> Result<(), Forged> {
    let hashes: BTreeMap<u64, Hash> = roots.iter().map(|root| (root.number, root.hash)).collect();
    if hashes.len() < roots.len() || !roots.iter().all(|root| root.is_authentic(network)) {
        return Err(Forged::Root);
    }
    for base in bases {
        let is_true = match base {
            Base::Open(enrolment) | Base::Signer(enrolment) => network.enrols(enrolment),
            Base::Leaf(key, proof) => {
                let root = proof.root();
                proof.account() == key.address() && root.is_some() && root.as_ref() == hashes.get(&proof.number)
            }
        };
        if !is_true {
            return Err(Forged::Base);
        }
    }
    Ok(())
}

/// The ids that need no signature: leaves' heads, those that the reader knows, and what leads up to either by hash.
fn vouched_for(
    network: &Network,
    bases: &[Base],
    runs: &[Run],
    is_authentic: impl Fn(&BlockId) -> bool,
) -> BTreeSet<BlockId> {
    let mut vouched = BTreeSet::new();
    for base in bases {
        if let Base::Leaf(_, proof) = base {
            vouched.insert(proof.leaf.head);
        }
    }
    if runs.iter().all(|run| run.proof.is_some()) {
        return vouched;
    }
    // The way from a run to a leaf may lead through a signed run, or through the first blocks of a dead branch.
    for run in runs.iter().rev() {
        let ids: Vec<BlockId> = run.blocks(network).map(|(id, _)| id).collect();
        if let Some(highest) = ids.iter().rposition(|id| vouched.contains(id) || is_authentic(id)) {
            vouched.extend(&ids[..=highest]);
            vouched.extend(run.prev_id());
        }
    }
    vouched
}
