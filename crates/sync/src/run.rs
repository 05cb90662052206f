//! Consecutive blocks of one account, whole, under one signature.

use kestrel_lattice::{
    Acct, Address, Aggregate, Batch, Block, BlockId, BlockStore, Body, Domain, Hash, Inadmissible, Lattice, Proof,
    PublicKey, Ref, SecretKey,
};
use serde::{Deserialize, Serialize};

use crate::bounded::at_most;

/// A run is cut at the last proof within this many blocks,
const USUAL_LENGTH: usize = 256;
/// or else at the first within this many.
const LONGEST: usize = 4096;
/// The most blocks that are looked at in one go. No honest message has as many.
const MOST_BLOCKS: usize = 2 * LONGEST;
/// An aggregate takes as long to check as a thousand signatures, so only this many are checked at a time.
const MOST_AGGREGATES: usize = 4;

/// Why a run was not taken. Nothing of it is then held.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadRun {
    /// An honest peer can cause this, and the next.
    #[error("the block before it is not held")]
    Unrooted,
    /// It cannot be judged here and now, which is no fault of its sender.
    #[error("it needs a key that is not held, or came with too many aggregates")]
    Unchecked,
    /// It has no block, or more than a run may have.
    #[error("it is empty or too long")]
    Length,
    /// Its proof is false.
    #[error("its owner did not sign it")]
    Signature,
    /// One of its blocks may not be held, whoever signed it.
    #[error(transparent)]
    Inadmissible(#[from] Inadmissible),
}

/// The last block's signature covers the rest, since each hash covers the one before.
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
    /// The last one's proof. A lone `open` has its voucher instead.
    pub proof: Option<Proof>,
}

/// A run that is sound but for its proof.
struct Unsigned<'a> {
    blocks: Vec<(BlockId, Block)>,
    claim: Option<(PublicKey, Hash, &'a Proof)>,
}

impl Run {
    /// The blocks from sequence number `from` towards `head`, as far as a proof held here can vouch for.
    pub fn towards(lattice: &Lattice<impl BlockStore>, head: Ref, from: u32) -> Option<Self> {
        Self::path(lattice, head, from, None)
    }

    /// [`Run::towards`] for the account's owner, who can sign again a block that came back without its signature.
    pub fn own(lattice: &Lattice<impl BlockStore>, head: Ref, from: u32, key: &SecretKey) -> Option<Self> {
        Self::path(lattice, head, from, Some(key))
    }

    fn path(lattice: &Lattice<impl BlockStore>, head: Ref, from: u32, key: Option<&SecretKey>) -> Option<Self> {
        let record = lattice.record(head);
        let (winner, from) = (|seq| lattice.winner(record.account, seq), from.min(record.seq));
        let (mut branch, mut end) = (Vec::new(), record.seq + 1);
        let mut next = Some(head);
        while let Some(at) = next.filter(|at| end > from && winner(end - 1) != Some(*at)) {
            branch.push(at);
            (next, end) = (lattice.prev(at, &lattice.record(at)), end - 1);
        }
        let trunk = (from..end).map(|seq| next.and(winner(seq)));
        let path: Vec<Ref> = trunk.chain(branch.into_iter().rev().map(Some)).take(LONGEST).collect::<Option<_>>()?;

        let usual = path.len().min(USUAL_LENGTH);
        let can_prove = |last: &usize| key.is_some() || lattice.stored_proof(path[*last]).is_some();
        let proved = (0..usual).rev().chain(usual..path.len()).find(can_prove);
        let last = proved.or((record.seq == 0).then_some(0))?;
        let Block { account, seq, prev, .. } = lattice.block(path[0]);
        Some(Self {
            account,
            seq,
            prev,
            bodies: path[..=last].iter().map(|at| lattice.block(*at).body).collect(),
            proof: match (key, lattice.signed(path[last])) {
                (Some(key), None) => Some(Proof::Signed(key.sign_block(&lattice.id(path[last])))),
                _ => lattice.proof(path[last]),
            },
        })
    }

    /// Checks each run, and inserts those that are sound. Returns where each one's last block is held.
    pub fn admit<'a>(
        lattice: &mut Lattice<impl BlockStore>,
        runs: impl Iterator<Item = &'a Self>,
    ) -> Vec<Result<Ref, BadRun>> {
        let runs: Vec<&Self> = runs.collect();
        let mut blocks = 0;
        let examine = |run: &&'a Self| {
            blocks += run.bodies.len().min(LONGEST);
            if blocks <= MOST_BLOCKS { run.examine(lattice) } else { Err(BadRun::Unchecked) }
        };
        let examined: Vec<_> = runs.iter().map(examine).collect();
        let signed = |run: &Unsigned| match run.claim? {
            (key, hash, Proof::Signed(signed)) => Some((key, hash, signed.signature)),
            (.., Proof::Aggregated(_)) => None,
        };
        let claims: Vec<_> = examined.iter().flatten().filter_map(signed).collect();
        let all_signed = claims.len() > 1 && {
            let mut batch = Batch::default();
            claims.iter().for_each(|(key, hash, signature)| batch.add(key, Domain::Block, hash, signature));
            batch.holds()
        };
        let mut aggregates_left = MOST_AGGREGATES;
        let admit = |(run, examined): (&'a Self, Result<Unsigned<'a>, BadRun>)| {
            // An earlier run of the same batch may have rooted this one.
            let (unsigned, trusted) = match examined {
                Err(BadRun::Unrooted) => (run.examine(lattice)?, false),
                examined => (examined?, all_signed),
            };
            let ((last_id, last), before) = unsigned.blocks.split_last().ok_or(BadRun::Length)?;
            let is_proved = match unsigned.claim {
                None => true,
                Some((key, hash, Proof::Signed(own))) => trusted || key.signed(Domain::Block, &hash, &own.signature),
                Some((key, _, Proof::Aggregated(aggregate))) => {
                    aggregates_left = aggregates_left.checked_sub(1).ok_or(BadRun::Unchecked)?;
                    aggregates(lattice, aggregate, last_id, &key)?
                }
            };
            if !is_proved {
                return Err(BadRun::Signature);
            }
            for (id, block) in before {
                lattice.insert(id, block, None);
            }
            let proof = unsigned.claim.map(|(.., proof)| proof);
            Ok(lattice.insert_with_proof(last_id, last, proof))
        };
        runs.into_iter().zip(examined).map(admit).collect()
    }

    /// The blocks from sequence number `from` to `last`, or the later of them if they are too many, with its proof.
    pub fn ending_at(lattice: &Lattice<impl BlockStore>, last: Ref, from: u32) -> Self {
        let chain = lattice.lineage(last);
        let wanted = |at: &Ref| *at == last || lattice.record(*at).seq >= from;
        let blocks: Vec<Block> = chain.take_while(wanted).take(LONGEST).map(|at| lattice.block(at)).collect();
        let Block { account, seq, prev, .. } = blocks[blocks.len() - 1];
        let bodies = blocks.into_iter().rev().map(|block| block.body).collect();
        Self { account, seq, prev, bodies, proof: lattice.proof(last) }
    }

    /// The id of the last block, if the run is well formed. Its proof is not checked.
    pub fn last_id(&self, lattice: &Lattice<impl BlockStore>) -> Option<BlockId> {
        self.blocks(lattice).ok()?.pop().map(|(id, _)| id)
    }

    /// The accounts whose keys it takes to check.
    pub fn signers(&self) -> impl Iterator<Item = Address> {
        let aggregated = if let Some(Proof::Aggregated(aggregate)) = &self.proof { &aggregate.heads[..] } else { &[] };
        std::iter::once(self.account).chain(aggregated.iter().take(Aggregate::MOST_HEADS).map(|head| head.account))
    }

    /// Where to ask for this run to start instead, when it is unrooted: where our copy of the account ends, or if
    /// it has forked, twice as far back each time.
    pub fn earlier_start(&self, lattice: &Lattice<impl BlockStore>) -> u32 {
        match lattice.account(&self.account).map_or(0, |account| height(lattice, account)) {
            held if held < self.seq => held,
            held => self.seq.saturating_sub((held - self.seq).max(4)),
        }
    }

    fn examine(&self, lattice: &Lattice<impl BlockStore>) -> Result<Unsigned<'_>, BadRun> {
        let blocks = self.blocks(lattice)?;
        let ((_, first), (last, _)) = blocks.first().zip(blocks.last()).ok_or(BadRun::Length)?;
        if first.prev_id().is_some_and(|prev| lattice.find(&prev).is_none()) {
            return Err(BadRun::Unrooted);
        }
        if last.seq == 0 || lattice.find(last).is_some() {
            return Ok(Unsigned { blocks, claim: None });
        }
        let key = match &first.body {
            Body::Open(enrolment) => enrolment.key,
            _ => lattice.account(&self.account).and_then(|account| lattice.key(account)).ok_or(BadRun::Unchecked)?,
        };
        Ok(Unsigned { claim: Some((key, last.hash, self.proof.as_ref().ok_or(BadRun::Signature)?)), blocks })
    }

    pub(crate) fn blocks(&self, lattice: &Lattice<impl BlockStore>) -> Result<Vec<(BlockId, Block)>, BadRun> {
        if self.bodies.len() > LONGEST || self.seq > u32::MAX - LONGEST as u32 {
            return Err(BadRun::Length);
        }
        let mut prev = self.prev;
        let link = |(body, seq): (&Body, u32)| {
            let block = Block { account: self.account, seq, prev, body: body.clone() };
            lattice.network().admits(&block)?;
            let id = lattice.network().id(&block);
            prev = id.hash;
            Ok((id, block))
        };
        self.bodies.iter().zip(self.seq..).map(link).collect()
    }
}

/// Whether `aggregate` proves `head`, whose owner has `key`.
fn aggregates(
    lattice: &Lattice<impl BlockStore>,
    aggregate: &Aggregate,
    head: &BlockId,
    key: &PublicKey,
) -> Result<bool, BadRun> {
    if aggregate.heads.len() > Aggregate::MOST_HEADS || !aggregate.heads.contains(head) {
        return Ok(false);
    }
    let enrolled = |other: &BlockId| lattice.key(lattice.account(&other.account)?);
    let keys = aggregate.heads.iter().map(|other| if other == head { Some(*key) } else { enrolled(other) });
    Ok(aggregate.holds(&keys.collect::<Option<Vec<_>>>().ok_or(BadRun::Unchecked)?))
}

/// The length of an account's longest branch.
pub(crate) fn height(lattice: &Lattice<impl BlockStore>, account: Acct) -> u32 {
    let others = lattice.others(account).next_back().map_or(0, |at| lattice.record(at).seq + 1);
    others.max(lattice.height(account))
}
