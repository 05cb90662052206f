//! The proof that a bundle's blocks are the ones that their owners made.
//!
//! A hash covers all that its block names, so a proof of a segment's last block confirms every guess behind it.

use std::collections::{BTreeMap, BTreeSet};

use crate::parallel::*;
use kestrel_lattice::{Address, Aggregate, Batch, Block, Chain, Domain, Hash, PublicKey, RollUp, StoredProof};

use super::contents::unanchored_heads;
use super::graph::{Cursor, Hashed, Target};
use super::{Error, Resolved, Unrepaired};
use crate::budget::Load;

/// How many Ed25519 signatures are checked as one piece of work.
const BATCH: usize = 256;

/// What checking came to, short of a refusal.
#[derive(Debug)]
pub enum Checked {
    /// All is proved.
    Verified(Verified),
    /// Some aggregates do not hold, which a single garbled BLS signature is enough for.
    Unrepaired(Unrepaired),
}

/// A bundle that is proved.
#[derive(Debug)]
pub struct Verified {
    pub(super) hashed: Hashed,
    pub(super) checkpoints: Checkpoints,
    /// The entry that each proof is for.
    pub(super) heads: Vec<u32>,
    /// For each aggregate, the proofs that name it.
    pub(super) uses: Vec<Vec<usize>>,
}

/// What checking a bundle's checkpoints has worked out.
#[derive(Debug, Default)]
pub(super) struct Checkpoints {
    /// Each one's number, the hash before it, and its own. A roll-up has its first number and its last hash.
    pub starts: Vec<(u64, Hash, Hash)>,
    /// The roll-ups, by their places among those.
    pub roll_ups: BTreeMap<usize, RollUp>,
}

impl Resolved {
    /// Checks every block, voucher and checkpoint. A large bundle uses all cores, and a small one only this thread.
    pub fn verify(self) -> Result<Checked, Error> {
        let hashed = Hashed::new(self.0)?;
        if lists_a_block_twice(&hashed) {
            return Err(Error::Corrupt);
        }
        let (checkpoints, graph) = (check_checkpoints(&hashed)?, &hashed.graph);
        all_hold(&graph.opens, |opens| {
            opens.iter().all(|open| graph.network.admits(&Block::open(open.clone())).is_ok())
        })?;

        let heads = unanchored_heads(&graph.bodies, &graph.anchors).collect();
        let (proofs, aggregates) = (0..graph.proofs.len(), 0..graph.aggregates.len());
        let mut bundle = Verified { hashed, checkpoints, heads, uses: Vec::new() };
        let failed = bundle.check_proofs(proofs.collect(), aggregates)?;
        // An aggregate that is passed on was checked by its holder, so it fails only for a wrong guess or a lie.
        if failed.iter().any(|aggregate| !bundle.hashed.graph.aggregates[*aggregate].other_heads.is_empty()) {
            return Err(Error::Unproved);
        }
        Ok(Unrepaired { bundle, aggregates: failed }.review())
    }
}

impl Verified {
    pub(crate) fn load(&self, owner: &Address) -> Load {
        self.hashed.graph.load(owner)
    }

    /// Checks some proofs, and the new aggregates that they name. Returns the aggregates that do not hold.
    pub(super) fn check_proofs(
        &mut self,
        proofs: Vec<usize>,
        aggregates: std::ops::Range<usize>,
    ) -> Result<Vec<usize>, Error> {
        let mut signed = Vec::new();
        self.uses.resize(aggregates.end, Vec::new());
        for index in proofs {
            match &self.hashed.graph.proofs[index] {
                StoredProof::Signed(own) => signed.push((self.heads[index], &own.signature)),
                StoredProof::Aggregated(aggregate) => self.uses[*aggregate as usize].push(index),
            }
        }
        all_hold(&signed, |signed| {
            let mut batch = Batch::default();
            for &(entry, signature) in signed {
                batch.add(
                    &self.key(Target::Entry(entry)),
                    Domain::Block,
                    &self.hashed.hashes[entry as usize],
                    signature,
                );
            }
            batch.holds()
        })?;
        let fails = |index: &usize| {
            let keys: Vec<_> = self.aggregated(*index).into_iter().map(|head| self.key(head)).collect();
            !self.aggregate(*index).holds(&keys)
        };
        Ok(if aggregates.len() <= 1 {
            aggregates.filter(fails).collect()
        } else {
            aggregates.into_par_iter().filter(fails).collect()
        })
    }

    pub(super) fn aggregate(&self, index: usize) -> Aggregate {
        let sum = self.hashed.graph.aggregates[index].sum;
        Aggregate { heads: self.aggregated(index).into_iter().map(|head| self.hashed.id(head)).collect(), sum }
    }

    /// An aggregate's heads, in order of address.
    fn aggregated(&self, index: usize) -> Vec<Target> {
        let proved = self.uses[index].iter().map(|proof| Target::Entry(self.heads[*proof]));
        let mut heads: Vec<_> = proved.chain(self.hashed.graph.aggregates[index].other_heads.iter().copied()).collect();
        heads.sort_by_cached_key(|head| self.hashed.id(*head));
        heads
    }

    fn key(&self, head: Target) -> PublicKey {
        *self.hashed.key(head).expect("every signer's key was looked up")
    }
}

/// The copy without a proof could go in first, and so hide the other's. Where two segments overlap, one of them starts
/// with a block that is listed twice.
fn lists_a_block_twice(hashed: &Hashed) -> bool {
    // A hostile account table may name an account more than once.
    let address = |segment: &Cursor| &hashed.graph.accounts[segment.account as usize].address;
    let mut segments = Vec::from_iter(&hashed.segments);
    segments.sort_by_key(|segment| address(segment));
    segments.chunk_by(|a, b| address(a) == address(b)).filter(|of_account| of_account.len() > 1).any(|segments| {
        let firsts: BTreeSet<&Hash> = segments.iter().map(|segment| &hashed.hashes[segment.start as usize]).collect();
        let entries = segments.iter().flat_map(|segment| &hashed.hashes[segment.start as usize..segment.end as usize]);
        entries.filter(|hash| firsts.contains(hash)).count() > firsts.len()
    })
}

pub(super) fn check_checkpoints(hashed: &Hashed) -> Result<Checkpoints, Error> {
    let network = &hashed.graph.network;
    let (mut starts, mut claims, mut next) = (Vec::with_capacity(hashed.graph.checkpoints.len()), Vec::new(), None);
    let (mut chain, mut roll_ups, heads_hashes) = (Chain::default(), BTreeMap::new(), hash_roll_ups_heads(hashed)?);
    for (index, stub) in hashed.graph.checkpoints.iter().enumerate() {
        let start = stub.start.as_deref().copied().or(next).ok_or(Error::Corrupt)?;
        if let Some(&(others, hash)) = stub.roll_up.as_deref() {
            let ((first, prev), signature) = (start, stub.signature.as_deref().copied().unwrap_or_default());
            let (last, heads_hash) = (first.saturating_add(others), heads_hashes[&index]);
            let roll_up = RollUp { first, last, prev, hash, heads_hash, signature };
            if !roll_up.is_authentic(network) {
                return Err(Error::Unproved);
            }
            next = Some((roll_up.last.wrapping_add(1), roll_up.hash));
            starts.push((roll_up.first, roll_up.prev, roll_up.hash));
            roll_ups.insert(index, roll_up);
            continue;
        }
        let checkpoint = hashed.checkpoint(index, start);
        if !checkpoint.is_well_formed() {
            return Err(Error::Corrupt);
        }
        let hash = checkpoint.hash(network);
        next = Some((checkpoint.number.wrapping_add(1), hash));
        starts.push((checkpoint.number, checkpoint.prev, hash));
        chain.add(&checkpoint, hash);
        claims.extend(stub.signature.as_deref().map(|signature| (index, signature)));
    }
    if !chain.is_closed() {
        return Err(Error::Unproved);
    }
    all_hold(&claims, |claims| {
        let mut batch = Batch::default();
        for &(index, signature) in claims {
            let (number, _, hash) = &starts[index];
            batch.add(network.ledger_for(*number), Domain::Checkpoint, hash, signature);
        }
        batch.holds()
    })?;
    Ok(Checkpoints { starts, roll_ups })
}

/// For each roll-up, by its place among the checkpoints.
fn hash_roll_ups_heads(hashed: &Hashed) -> Result<BTreeMap<usize, Hash>, Error> {
    let stubs = &hashed.graph.checkpoints;
    let places = Vec::from_iter((0..stubs.len()).filter(|index| stubs[*index].roll_up.is_some()));
    let hash = |index: usize| {
        let heads = hashed.head_ids(index);
        if !heads.is_sorted_by(|a, b| a.account < b.account) {
            return Err(Error::Corrupt);
        }
        Ok((index, RollUp::hash_heads(&hashed.graph.network, &heads)))
    };
    if places.len() <= 1 { places.into_iter().map(hash).collect() } else { places.into_par_iter().map(hash).collect() }
}

fn all_hold<T: Sync>(claims: &[T], hold: impl Fn(&[T]) -> bool + Send + Sync) -> Result<(), Error> {
    let held = if claims.len() <= BATCH { claims.chunks(BATCH).all(hold) } else { claims.par_chunks(BATCH).all(hold) };
    if held { Ok(()) } else { Err(Error::Unproved) }
}
