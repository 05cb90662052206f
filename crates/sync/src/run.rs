//! Consecutive blocks of one account, whole, under one signature.

use kestrel_lattice::{
    Acct, Address, Batch, Block, BlockId, Body, Domain, Hash, Inadmissible, Lattice, PublicKey, Ref, Shelf, Signature,
};
use serde::{Deserialize, Serialize};

/// A run is cut at the last signature within this many blocks,
const USUAL_LENGTH: usize = 256;
/// or else at the first within this many.
const LONGEST: usize = 4096;

/// Why a run was not taken. Nothing of it is then held.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadRun {
    /// The one case that an honest peer can cause.
    #[error("the block before it is not held")]
    Unrooted,
    /// See the message.
    #[error("it is empty or too long")]
    Length,
    /// See the message.
    #[error("its owner did not sign it")]
    Signature,
    /// See the message.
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
    pub bodies: Vec<Body>,
    /// The last one's signature. A lone `open` has its voucher instead.
    pub signature: Option<Signature>,
}

/// A run that is sound but for its signature.
struct Unsigned {
    blocks: Vec<(BlockId, Block)>,
    claim: Option<(PublicKey, Hash, Signature)>,
}

impl Run {
    /// The blocks from sequence number `from` towards `head`, as far as a signature held here can vouch for.
    pub fn towards(lattice: &Lattice<impl Shelf>, head: Ref, from: u32) -> Option<Self> {
        let record = lattice.record(head);
        let (winners, from) = (lattice.winners(record.account), from.min(record.seq) as usize);
        let (mut branch, mut end) = (Vec::new(), record.seq as usize + 1);
        let mut next = Some(head);
        while let Some(at) = next.filter(|at| end > from && winners.get(end - 1) != Some(at)) {
            branch.push(at);
            (next, end) = (lattice.prev(at, &lattice.record(at)), end - 1);
        }
        let trunk = winners.get(from..end).unwrap_or_default();
        let path: Vec<Ref> = trunk.iter().chain(branch.iter().rev()).copied().take(LONGEST).collect();

        let usual = path.len().min(USUAL_LENGTH);
        let signed = (0..usual)
            .rev()
            .chain(usual..path.len())
            .find_map(|last| Some((last, Some(lattice.signature(path[last])?))));
        let (last, signature) = signed.or((record.seq == 0).then_some((0, None)))?;
        let Block { account, seq, prev, .. } = lattice.block(path[0]);
        Some(Self {
            account,
            seq,
            prev,
            bodies: path[..=last].iter().map(|at| lattice.block(*at).body).collect(),
            signature,
        })
    }

    /// Checks each run, and inserts those that are sound. Returns where each one's last block is held.
    pub fn admit<'a>(
        lattice: &mut Lattice<impl Shelf>,
        runs: impl Iterator<Item = &'a Self>,
    ) -> Vec<Result<Ref, BadRun>> {
        let runs: Vec<&Self> = runs.collect();
        let examined: Vec<_> = runs.iter().map(|run| run.examine(lattice)).collect();
        let claims: Vec<_> = examined.iter().flatten().filter_map(|run| run.claim).collect();
        let all_signed = claims.len() > 1 && {
            let mut batch = Batch::default();
            claims.iter().for_each(|(key, hash, signature)| batch.add(key, Domain::Block, hash, signature));
            batch.holds()
        };
        let admit = |(run, examined): (&Self, Result<Unsigned, BadRun>)| {
            // An earlier run of the same batch may have rooted this one.
            let (unsigned, trusted) = match examined {
                Err(BadRun::Unrooted) => (run.examine(lattice)?, false),
                examined => (examined?, all_signed),
            };
            if !trusted
                && unsigned.claim.is_some_and(|(key, hash, signature)| !key.signed(Domain::Block, &hash, &signature))
            {
                return Err(BadRun::Signature);
            }
            let ((last_id, last), before) = unsigned.blocks.split_last().ok_or(BadRun::Length)?;
            for (id, block) in before {
                lattice.insert(id, block, None);
            }
            Ok(lattice.insert(last_id, last, unsigned.claim.map(|(.., signature)| signature).as_ref()))
        };
        runs.into_iter().zip(examined).map(admit).collect()
    }

    /// The id of the last block, if the holder of `key` signed it. Needs no other block.
    pub fn signed_by(&self, lattice: &Lattice<impl Shelf>, key: &PublicKey) -> Option<BlockId> {
        let (id, _) = self.blocks(lattice).ok()?.pop()?;
        (id.account == key.address() && key.signed(Domain::Block, &id.hash, &self.signature?)).then_some(id)
    }

    /// Where to ask for this run to start instead, when it is unrooted: where our copy of the account ends, or if
    /// it has forked, twice as far back each time.
    pub fn earlier_start(&self, lattice: &Lattice<impl Shelf>) -> u32 {
        match lattice.account(&self.account).map_or(0, |account| height(lattice, account)) {
            held if held < self.seq => held,
            held => self.seq.saturating_sub((held - self.seq).max(4)),
        }
    }

    fn examine(&self, lattice: &Lattice<impl Shelf>) -> Result<Unsigned, BadRun> {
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
            _ => {
                lattice
                    .account(&self.account)
                    .and_then(|account| lattice.enrolment(account))
                    .ok_or(BadRun::Unrooted)?
                    .key
            }
        };
        Ok(Unsigned { claim: Some((key, last.hash, self.signature.ok_or(BadRun::Signature)?)), blocks })
    }

    fn blocks(&self, lattice: &Lattice<impl Shelf>) -> Result<Vec<(BlockId, Block)>, BadRun> {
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

/// The length of an account's longest branch.
pub(crate) fn height(lattice: &Lattice<impl Shelf>, account: Acct) -> u32 {
    let others = lattice.others(account).next_back().map_or(0, |at| lattice.record(at).seq + 1);
    others.max(lattice.winners(account).len() as u32)
}
