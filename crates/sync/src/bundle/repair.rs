//! Repair: what happens when an aggregate signature does not hold.
//!
//! BLS signatures travel unchecked, so an honest packer may aggregate a garbled one. The reader keeps the bundle, and
//! sends a repair request. The peer finds the garbled ones by bisection, aggregates the rest again, and sends the other
//! heads' Ed25519 signatures. It needs only its lattice for that, so any peer that holds those heads can answer.

use std::collections::{BTreeSet, VecDeque};

use crate::parallel::*;
use kestrel_lattice::{
    Aggregate, BlockId, BlockStore, BlsSignature, Hash, Lattice, PublicKey, Ref, Signed, StoredProof,
};
use serde::{Deserialize, Deserializer, Serialize};

use super::contents::AggregateStub;
use super::graph::Target;
use super::{Checked, Error, Verified};
use kestrel_lattice::bounded::{AtMost, at_most};

/// Bounds a request's size, and the work that it asks for. More failed aggregates take more requests.
const MOST_AGGREGATES: usize = 32;
/// Enough to find four garbled BLS signatures in an aggregate. Where there are more, looking further would save few
/// bytes.
const PAIRINGS_A_HEAD: usize = 4;

/// A bundle that is sound but for some aggregates.
#[derive(Debug)]
pub struct Unrepaired {
    pub(super) bundle: Verified,
    pub(super) aggregates: Vec<usize>,
}

/// Asks for other proofs of the heads of some aggregates.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairRequest {
    salt: [u8; 8],
    aggregates: Vec<Vec<HeadName>>,
}

/// A name that need be right only most of the time: it is salted afresh for each request, so nobody can make it wrong.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct HeadName {
    address_start: [u8; 3],
    seq: u32,
    fingerprint: [u8; 2],
}

/// The answer to a [`RepairRequest`], before its BLS signatures are checked.
#[derive(Debug)]
pub struct RepairJob(Vec<(Vec<Head>, Vec<BlsSignature>)>);

#[derive(Debug)]
struct Head {
    id: BlockId,
    key: PublicKey,
    proof: StoredProof,
}

/// The answer to a [`RepairRequest`]: for each failed aggregate, a proof for each head, and the sums of the aggregates
/// that those name.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repair(#[serde(deserialize_with = "replacements")] Vec<Replacement>);

type Replacement = (Vec<StoredProof>, Vec<BlsSignature>);

fn replacements<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Replacement>, D::Error> {
    let replacements =
        at_most::<_, (AtMost<StoredProof, { Aggregate::MOST_HEADS }>, Vec<BlsSignature>), MOST_AGGREGATES>(input)?;
    Ok(replacements.into_iter().map(|(proofs, sums)| (proofs.0, sums)).collect())
}

impl Unrepaired {
    /// What to ask of a device that holds the bundle's blocks. `salt` must be fresh and random.
    pub fn request(&self, salt: u64) -> RepairRequest {
        let salt = salt.to_le_bytes();
        let name = |proof: &usize| {
            let BlockId { account, seq, hash } = self.bundle.hashed.id(Target::Entry(self.bundle.heads[*proof]));
            HeadName {
                address_start: std::array::from_fn(|i| account.0[i]),
                seq,
                fingerprint: fingerprint(salt, &hash),
            }
        };
        let names = |aggregate: &usize| self.bundle.uses[*aggregate].iter().map(name).collect();
        RepairRequest { salt, aggregates: self.aggregates.iter().take(MOST_AGGREGATES).map(names).collect() }
    }

    /// Checks an answer to [`Unrepaired::request`], which is heavy. A false one changes nothing, so another may be
    /// sought.
    pub fn repair(&mut self, repair: Repair) -> Result<(), Error> {
        let asked = &self.aggregates[..self.aggregates.len().min(MOST_AGGREGATES)];
        let (bundle, count) = (&mut self.bundle, asked.len());
        let fits = |(aggregate, (proofs, sums)): (&usize, &Replacement)| {
            let in_range = |proof: &StoredProof| !matches!(proof, StoredProof::Aggregated(aggregate) if *aggregate as usize >= sums.len());
            proofs.len() == bundle.uses[*aggregate].len() && sums.len() <= proofs.len() && proofs.iter().all(in_range)
        };
        if repair.0.len() != count || !asked.iter().zip(&repair.0).all(fits) {
            return Err(Error::Corrupt);
        }

        // The failed proofs are overwritten either way: nothing reads them again.
        let (graph, mut replaced) = (&mut bundle.hashed.graph, Vec::new());
        let first_new = graph.aggregates.len();
        for (aggregate, (proofs, sums)) in asked.iter().zip(repair.0) {
            for (&index, proof) in bundle.uses[*aggregate].iter().zip(proofs) {
                graph.proofs[index] = match proof {
                    StoredProof::Aggregated(aggregate) => {
                        StoredProof::Aggregated(graph.aggregates.len() as u32 + aggregate)
                    }
                    signed => signed,
                };
                replaced.push(index);
            }
            graph.aggregates.extend(sums.into_iter().map(|sum| AggregateStub { other_heads: Vec::new(), sum }));
        }
        let new_aggregates = first_new..graph.aggregates.len();
        if !bundle.check_proofs(replaced, new_aggregates).is_ok_and(|failed| failed.is_empty()) {
            bundle.hashed.graph.aggregates.truncate(first_new);
            bundle.uses.truncate(first_new);
            return Err(Error::Unproved);
        }
        self.aggregates.drain(..count).for_each(|aggregate| bundle.uses[aggregate].clear());
        Ok(())
    }

    /// What it has come to. If it is still unrepaired after a good answer, it has a new request.
    pub fn review(self) -> Checked {
        if self.aggregates.is_empty() { Checked::Verified(self.bundle) } else { Checked::Unrepaired(self) }
    }
}

impl RepairRequest {
    /// Copies out the proofs held here. None if they cannot answer it: the asker should then reconcile again.
    pub fn prepare(&self, lattice: &Lattice<impl BlockStore>) -> Option<RepairJob> {
        let names = || self.aggregates.iter();
        if names().len() > MOST_AGGREGATES || names().any(|heads| heads.len() > Aggregate::MOST_HEADS) {
            return None;
        }
        names().map(|heads| self.copy_proofs(lattice, heads)).collect::<Option<_>>().map(RepairJob)
    }

    /// A head had no rival when it was aggregated, so it is the first that arrived at its place.
    fn find(&self, lattice: &Lattice<impl BlockStore>, name: &HeadName) -> Option<Ref> {
        let firsts = lattice
            .accounts_starting(&name.address_start)
            .filter_map(|account| lattice.at_seq(account, name.seq).min());
        firsts.filter(|at| fingerprint(self.salt, &lattice.record(*at).hash) == name.fingerprint).min()
    }

    fn copy_proofs(
        &self,
        lattice: &Lattice<impl BlockStore>,
        names: &[HeadName],
    ) -> Option<(Vec<Head>, Vec<BlsSignature>)> {
        let heads: Vec<Ref> = names.iter().map(|name| self.find(lattice, name)).collect::<Option<_>>()?;
        let ids: Vec<BlockId> = heads.iter().map(|head| lattice.id(*head)).collect();
        let held = |(&head, &id): (&Ref, &BlockId)| {
            Some(Head { id, key: lattice.key(lattice.record(head).account)?, proof: lattice.stored_proof(head)? })
        };
        let mut heads: Vec<Head> = heads.iter().zip(&ids).map(held).collect::<Option<_>>()?;

        // A relay holds the aggregate that it was given when it asked about the same heads.
        let aggregate = |held: &Head| if let StoredProof::Aggregated(index) = held.proof { Some(index) } else { None };
        let (mut sums, mut reaggregated) = (Vec::new(), BTreeSet::new());
        for index in heads.iter().filter_map(aggregate).collect::<BTreeSet<u32>>() {
            let aggregate = lattice.store().aggregate(index);
            for head in &aggregate.heads {
                let at = ids.iter().position(|id| id == head).filter(|at| reaggregated.insert(*at))?;
                heads[at].proof = StoredProof::Aggregated(sums.len() as u32);
            }
            sums.push(aggregate.sum);
        }
        Some((heads, sums))
    }
}

impl RepairJob {
    /// Finds the garbled BLS signatures. Heavy: two to four pairings for each head asked about.
    pub fn run(self) -> Repair {
        Repair(self.0.into_par_iter().map(|(heads, sums)| bisect(&heads, sums)).collect())
    }
}

/// Aggregates the BLS signatures that are found to be sound, and leaves the other heads their signatures.
fn bisect(heads: &[Head], mut sums: Vec<BlsSignature>) -> (Vec<StoredProof>, Vec<BlsSignature>) {
    let (mut proofs, mut signatures): (Vec<StoredProof>, Vec<(usize, BlsSignature)>) = (Vec::new(), Vec::new());
    for (index, held) in heads.iter().enumerate() {
        proofs.push(match held.proof {
            StoredProof::Signed(signed) => {
                signatures.extend(signed.bls.map(|bls| (index, bls)));
                StoredProof::Signed(Signed { bls: None, ..signed })
            }
            aggregated => aggregated,
        });
    }
    signatures.sort_unstable_by_key(|(index, _)| heads[*index].id);
    let sum = |part: &[(usize, BlsSignature)]| BlsSignature::sum(part.iter().map(|(_, bls)| *bls));
    let holds = |part: &[(usize, BlsSignature)]| {
        let (heads, keys): (_, Vec<_>) = part.iter().map(|(index, _)| (heads[*index].id, heads[*index].key)).unzip();
        sum(part).is_some_and(|sum| Aggregate { heads, sum }.holds(&keys))
    };

    // The whole is said to have failed, so the halves come first. Whatever is left unchecked keeps its signatures.
    let (mut sound, mut parts) = (Vec::new(), VecDeque::from(halves(&signatures)));
    let mut pairings = PAIRINGS_A_HEAD * signatures.len();
    while let Some(part) = parts.pop_front().filter(|part| part.len() <= pairings) {
        pairings -= part.len();
        if holds(part) {
            sound.extend(part);
        } else if part.len() > 1 {
            parts.extend(halves(part));
        }
    }
    sound.iter().for_each(|(index, _)| proofs[*index] = StoredProof::Aggregated(sums.len() as u32));
    sums.extend(sum(&sound));
    (proofs, sums)
}

fn halves<T>(whole: &[T]) -> [&[T]; 2] {
    whole.split_at(whole.len() / 2).into()
}

fn fingerprint(salt: [u8; 8], hash: &Hash) -> [u8; 2] {
    let salted = blake3::Hasher::new().update(&salt).update(&hash.0).finalize();
    std::array::from_fn(|i| salted.as_bytes()[i])
}
