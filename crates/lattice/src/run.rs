//! Consecutive blocks of one account, whole, under one proof: the unit in which blocks travel outside bundles.
//!
//! Full nodes and light wallets both check runs here, so neither accepts a signature that the other would refuse.

use serde::{Deserialize, Serialize};

use crate::bounded::at_most;
use crate::{
    Address, Aggregate, Batch, Block, BlockId, BlockStore, Body, Domain, Hash, Inadmissible, Lattice, Network, Proof,
    PublicKey, Ref, Signed,
};

/// The most blocks that a run may have.
const LONGEST: usize = 4096;

/// Why a run was not taken. Nothing of it is then held.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadRun {
    /// It can be checked once these accounts' `open` blocks are held. An honest peer can cause this, and the next.
    #[error("its proof needs keys that are not held")]
    UnknownKeys(Vec<Address>),
    /// It has no proof, and nothing here vouches for its last block.
    #[error("it has no proof")]
    Unproved,
    /// It has no block, or more than a run or a message may have.
    #[error("it is empty or too long")]
    Length,
    /// Its proof is false.
    #[error("its owner did not sign it")]
    Signature,
    /// One of its blocks may not be held, whoever signed it.
    #[error(transparent)]
    Inadmissible(#[from] Inadmissible),
}

/// What a device knows that bears on checking a run.
pub trait Keyring {
    /// The network.
    fn network(&self) -> &Network;

    /// An account's key, if the account is known to be enrolled.
    fn key_of(&self, account: &Address) -> Option<PublicKey>;

    /// Whether the block is held, and so is known to be authentic.
    fn holds(&self, id: &BlockId) -> bool;
}

impl<S: BlockStore> Keyring for Lattice<S> {
    fn network(&self) -> &Network {
        self.network()
    }

    fn key_of(&self, account: &Address) -> Option<PublicKey> {
        self.key(self.account(account)?)
    }

    fn holds(&self, id: &BlockId) -> bool {
        self.find(id).is_some()
    }
}

/// The last block's proof covers the rest, since each hash covers the one before.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// Whose blocks they are.
    pub account: Address,
    /// The first one's place.
    pub seq: u32,
    /// The hash of the block before the first.
    pub prev: Hash,
    /// What each one says.
    #[serde(deserialize_with = "at_most::<_, _, LONGEST>")]
    pub bodies: Vec<Body>,
    /// The last one's proof. There is none on a lone `open`, or on a block whose id the receiver already trusts.
    pub proof: Option<Proof>,
}

/// A run that is well formed and authentic.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedRun {
    run: Run,
    last: BlockId,
}

impl Run {
    /// The most blocks that an honest node puts in a run: at most 130 KB, which is seconds of a slow link.
    pub const PAGE: u32 = 1024;
    /// No node takes more new blocks than this under one proof, by any way. So whatever one holds, another can take.
    pub const LONGEST_STRETCH: u32 = 1 << 19;

    /// One block under its owner's signature.
    pub fn of_block(block: Block, signed: Signed) -> Self {
        Self::with_proof(block, Some(Proof::Signed(signed)))
    }

    /// One block under any proof.
    pub fn with_proof(block: Block, proof: Option<Proof>) -> Self {
        let Block { account, seq, prev, body } = block;
        Self { account, seq, prev, bodies: vec![body], proof }
    }

    /// The blocks from sequence number `from` to `last`, or the last [`Run::PAGE`] of them, with the proof of `last`.
    pub fn ending_at(lattice: &Lattice<impl BlockStore>, last: Ref, from: u32) -> Self {
        let length = (lattice.fields(last).seq.saturating_sub(from) + 1).min(Self::PAGE);
        let blocks: Vec<Block> = lattice.lineage(last).take(length as usize).map(|at| lattice.block(at)).collect();
        let Block { account, seq, prev, .. } = blocks[blocks.len() - 1];
        let bodies = blocks.into_iter().rev().map(|block| block.body).collect();
        Self { account, seq, prev, bodies, proof: lattice.proof(last) }
    }

    /// The id of the block before the first, unless the first is an `open`.
    pub fn prev_id(&self) -> Option<BlockId> {
        Some(BlockId { account: self.account, seq: self.seq.checked_sub(1)?, hash: self.prev })
    }

    /// The id of the last block, if the run is well formed. Its proof is not checked.
    pub fn last_id(&self, network: &Network) -> Result<BlockId, BadRun> {
        if self.bodies.len() > LONGEST || self.seq > u32::MAX - LONGEST as u32 {
            return Err(BadRun::Length);
        }
        let admitted = |_, (id, block)| network.admits(&block).map(|()| Some(id));
        self.blocks(network).try_fold(None, admitted)?.ok_or(BadRun::Length)
    }

    /// Checks the run. It needs no proof if its last block `is_trusted`: a checkpoint or an authentic block names it.
    pub fn verify(self, keyring: &impl Keyring, is_trusted: impl Fn(&BlockId) -> bool) -> Result<VerifiedRun, BadRun> {
        Self::verify_all(keyring, vec![self], is_trusted).pop().expect("each run has a result")
    }

    /// [`Run::verify`] for each, with the signatures checked in one batch.
    pub fn verify_all(
        keyring: &impl Keyring,
        runs: Vec<Self>,
        is_trusted: impl Fn(&BlockId) -> bool,
    ) -> Vec<Result<VerifiedRun, BadRun>> {
        let examine = |mut run: Self| {
            let last = run.last_id(keyring.network())?;
            let needs_none = last.seq == 0 || keyring.holds(&last);
            if needs_none {
                run.proof = None;
            } else if run.proof.is_none() && !is_trusted(&last) {
                return Err(BadRun::Unproved);
            }
            Ok((run.keys(keyring)?, VerifiedRun { run, last }))
        };
        let examined: Vec<Result<_, BadRun>> = runs.into_iter().map(examine).collect();
        let all_signed = examined.len() > 1 && {
            let mut batch = Batch::default();
            for (keys, VerifiedRun { run, last }) in examined.iter().flatten() {
                if let Some(Proof::Signed(signed)) = &run.proof {
                    batch.add(&keys[0], Domain::Block, &last.hash, &signed.signature);
                }
            }
            batch.holds()
        };
        let prove = |(keys, it): (Vec<PublicKey>, VerifiedRun)| {
            let is_proved = match &it.run.proof {
                None => true,
                Some(Proof::Signed(own)) => all_signed || keys[0].signed(Domain::Block, &it.last.hash, &own.signature),
                Some(Proof::Aggregated(aggregate)) => aggregate.heads.contains(&it.last) && aggregate.holds(&keys),
            };
            is_proved.then_some(it).ok_or(BadRun::Signature)
        };
        examined.into_iter().map(|examined| examined.and_then(prove)).collect()
    }

    /// Takes a run from this device's own disk or wallet as checked. None if it is empty.
    pub fn trusted(self, network: &Network) -> Option<VerifiedRun> {
        let (last, _) = self.blocks(network).last()?;
        Some(VerifiedRun { run: self, last })
    }

    /// Whether one of its blocks is a `close`.
    pub fn has_close(&self) -> bool {
        self.bodies.iter().any(|body| matches!(body, Body::Close(_)))
    }

    /// The accounts that have signed its proof.
    pub fn signers(&self) -> Vec<Address> {
        match &self.proof {
            None => Vec::new(),
            Some(Proof::Signed(_)) => vec![self.account],
            Some(Proof::Aggregated(it)) => it.heads.iter().map(|head| head.account).collect(),
        }
    }

    /// The keys that check its proof.
    fn keys(&self, keyring: &impl Keyring) -> Result<Vec<PublicKey>, BadRun> {
        let signers = self.signers();
        if signers.len() > Aggregate::MOST_HEADS {
            return Err(BadRun::Signature);
        }
        let key = |signer: &Address| match self.bodies.first() {
            Some(Body::Open(enrolment)) if *signer == self.account => Some(enrolment.key),
            _ => keyring.key_of(signer),
        };
        let unknown = || BadRun::UnknownKeys(signers.iter().filter(|signer| key(signer).is_none()).copied().collect());
        signers.iter().map(key).collect::<Option<_>>().ok_or_else(unknown)
    }

    /// Its blocks with their ids, in order.
    pub fn blocks(&self, network: &Network) -> impl Iterator<Item = (BlockId, Block)> {
        self.bodies.iter().zip(self.seq..=u32::MAX).scan(self.prev, |prev, (body, seq)| {
            let block = Block { account: self.account, seq, prev: *prev, body: body.clone() };
            let id = network.id(&block);
            *prev = id.hash;
            Some((id, block))
        })
    }
}

impl VerifiedRun {
    /// The run.
    pub fn run(&self) -> &Run {
        &self.run
    }

    /// The id of its last block.
    pub fn last(&self) -> BlockId {
        self.last
    }

    /// Its last block alone, with the proof.
    pub fn last_block(&self, network: &Network) -> Self {
        let (_, block) = self.run.blocks(network).last().expect("a run is not empty");
        Self { run: Run::with_proof(block, self.run.proof.clone()), last: self.last }
    }

    /// The block before it, if that is not held. A node never holds a block without the one before it.
    pub fn missing_parent(&self, lattice: &Lattice<impl BlockStore>) -> Option<BlockId> {
        self.run.prev_id().filter(|prev| lattice.find(prev).is_none())
    }

    /// Whether it has a `close`, or follows one that is held. A signature then proves nothing: only a checkpoint does.
    pub fn is_past_close(&self, lattice: &Lattice<impl BlockStore>) -> bool {
        let prev = self.run.prev_id().and_then(|prev| lattice.find(&prev));
        self.run.has_close() || prev.is_some_and(|prev| lattice.is_past_close(prev))
    }

    /// How many of its blocks are not held.
    pub fn new_blocks(&self, lattice: &Lattice<impl BlockStore>) -> u32 {
        let held = self.run.blocks(lattice.network()).take_while(|(id, _)| lattice.find(id).is_some());
        (self.run.bodies.len() - held.count()) as u32
    }

    /// Inserts the blocks, and returns where the last is held. There must be no [`VerifiedRun::missing_parent`].
    pub fn insert(&self, lattice: &mut Lattice<impl BlockStore>) -> Ref {
        assert_eq!(self.missing_parent(lattice), None, "a run follows a held block");
        let network = lattice.network().clone();
        let insert = |(id, block): (BlockId, Block)| match &self.run.proof {
            Some(proof) if id == self.last => lattice.insert_with_proof(&id, &block, Some(proof)),
            _ => lattice.insert(&id, &block, None),
        };
        self.run.blocks(&network).map(insert).last().expect("a run is not empty")
    }
}
