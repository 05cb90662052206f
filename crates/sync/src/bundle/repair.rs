//! What happens when an aggregate does not hold.
//!
//! Shares travel unchecked, so an honest packer may aggregate a garbled one. The reader keeps the bundle, and pleads with
//! whoever gave it. The giver finds the garbled shares by halving, aggregates the rest again, and sends those heads' Ed25519
//! signatures. It needs only its lattice for that, so a relay or another phone of the same valley can answer too.

use std::collections::{BTreeSet, VecDeque};

use crate::parallel::*;
use kestrel_lattice::{Aggregate, BlockId, BlockStore, BlsSignature, Lattice, PublicKey, Ref, Signed, StoredProof};
use serde::{Deserialize, Deserializer, Serialize};

use super::contents::AggregateStub;
use super::graph::Target;
use super::{Checked, Error, Verified};
use crate::bounded::{AtMost, at_most};

/// Bounds a plea's size, and the work that it asks for. More doubts take more pleas.
const MOST_DOUBTS: usize = 32;
/// Enough to find four garbled shares in an aggregate. Where there are more, looking further would save few bytes.
const PAIRINGS_A_HEAD: usize = 4;

/// A bundle that is sound but for some aggregates.
#[derive(Debug)]
pub struct Unrepaired {
    pub(super) bundle: Verified,
    pub(super) aggregates: Vec<usize>,
}

/// Asks for other proofs of the heads of some aggregates.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairRequest(Vec<Doubt>);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Doubt {
    /// The start of each head's address, and its sequence number. Each means the first that arrived there.
    heads: Vec<([u8; 16], u32)>,
    /// Of the heads' hashes. If the giver's differ, it is no share that is at fault.
    digest: [u8; 8],
}

/// The answer to a [`RepairRequest`], before its shares are checked.
#[derive(Debug)]
pub struct RepairJob(Vec<(Vec<Suspect>, Vec<BlsSignature>)>);

#[derive(Debug)]
struct Suspect {
    id: BlockId,
    key: PublicKey,
    proof: StoredProof,
}

/// The answer to a [`RepairRequest`]: for each doubt, a proof for each head, and the sums of the aggregates that those name.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repair(#[serde(deserialize_with = "remedies")] Vec<Remedy>);

type Remedy = (Vec<StoredProof>, Vec<BlsSignature>);

fn remedies<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Remedy>, D::Error> {
    let remedies =
        at_most::<_, (AtMost<StoredProof, { Aggregate::MOST_HEADS }>, Vec<BlsSignature>), MOST_DOUBTS>(input)?;
    Ok(remedies.into_iter().map(|(proofs, sums)| (proofs.0, sums)).collect())
}

impl Unrepaired {
    /// What to ask of a device that holds the bundle's blocks.
    pub fn request(&self) -> RepairRequest {
        let doubt = |aggregate: &usize| {
            let id = |proof: &usize| self.bundle.hashed.id(Target::Entry(self.bundle.heads[*proof]));
            let ids: Vec<BlockId> = self.bundle.uses[*aggregate].iter().map(id).collect();
            Doubt {
                heads: ids.iter().map(|id| (std::array::from_fn(|i| id.account.0[i]), id.seq)).collect(),
                digest: digest(&ids),
            }
        };
        RepairRequest(self.aggregates.iter().take(MOST_DOUBTS).map(doubt).collect())
    }

    /// Checks an answer to [`Unrepaired::request`], which is heavy. A false one changes nothing, so another may be sought.
    pub fn repair(&mut self, mend: Repair) -> Result<(), Error> {
        let asked = &self.aggregates[..self.aggregates.len().min(MOST_DOUBTS)];
        let (bundle, count) = (&mut self.bundle, asked.len());
        let fits = |(aggregate, (proofs, sums)): (&usize, &Remedy)| {
            let in_range = |proof: &StoredProof| !matches!(proof, StoredProof::Aggregated(aggregate) if *aggregate as usize >= sums.len());
            proofs.len() == bundle.uses[*aggregate].len() && sums.len() <= proofs.len() && proofs.iter().all(in_range)
        };
        if mend.0.len() != count || !asked.iter().zip(&mend.0).all(fits) {
            return Err(Error::Corrupt);
        }

        // The doubted proofs are overwritten either way: nothing reads them again.
        let (graph, mut replaced) = (&mut bundle.hashed.graph, Vec::new());
        let first_new = graph.aggregates.len();
        for (aggregate, (proofs, sums)) in asked.iter().zip(mend.0) {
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
        if !bundle.check_proofs(replaced, new_aggregates).is_ok_and(|doubts| doubts.is_empty()) {
            bundle.hashed.graph.aggregates.truncate(first_new);
            bundle.uses.truncate(first_new);
            return Err(Error::Unproved);
        }
        self.aggregates.drain(..count).for_each(|aggregate| bundle.uses[aggregate].clear());
        Ok(())
    }

    /// What it has come to. If it is still doubted after a good answer, it has a new plea.
    pub fn review(self) -> Checked {
        if self.aggregates.is_empty() { Checked::Verified(self.bundle) } else { Checked::Unrepaired(self) }
    }
}

impl RepairRequest {
    /// Copies out the proofs held here. None if they cannot answer it: the asker should then start a new round.
    pub fn prepare(&self, lattice: &Lattice<impl BlockStore>) -> Option<RepairJob> {
        let is_bounded =
            self.0.len() <= MOST_DOUBTS && self.0.iter().all(|doubt| doubt.heads.len() <= Aggregate::MOST_HEADS);
        is_bounded.then(|| self.0.iter().map(|doubt| doubt.prepare(lattice)).collect::<Option<_>>().map(RepairJob))?
    }
}

impl Doubt {
    fn prepare(&self, lattice: &Lattice<impl BlockStore>) -> Option<(Vec<Suspect>, Vec<BlsSignature>)> {
        let heads: Vec<Ref> =
            self.heads.iter().map(|(start, seq)| first_at(lattice, start, *seq)).collect::<Option<_>>()?;
        let ids: Vec<BlockId> = heads.iter().map(|head| lattice.id(*head)).collect();
        if digest(&ids) != self.digest {
            return None;
        }
        let suspect = |(&head, &id): (&Ref, &BlockId)| {
            Some(Suspect { id, key: lattice.key(lattice.record(head).account)?, proof: lattice.stored_proof(head)? })
        };
        let mut suspects: Vec<Suspect> = heads.iter().zip(&ids).map(suspect).collect::<Option<_>>()?;

        // A relay holds the aggregate that mended this same doubt for it.
        let aggregate =
            |suspect: &Suspect| if let StoredProof::Aggregated(index) = suspect.proof { Some(index) } else { None };
        let (mut sums, mut reaggregated) = (Vec::new(), BTreeSet::new());
        for index in suspects.iter().filter_map(aggregate).collect::<BTreeSet<u32>>() {
            let aggregate = lattice.store().aggregate(index);
            for head in &aggregate.heads {
                let at = ids.iter().position(|id| id == head).filter(|at| reaggregated.insert(*at))?;
                suspects[at].proof = StoredProof::Aggregated(sums.len() as u32);
            }
            sums.push(aggregate.sum);
        }
        Some((suspects, sums))
    }
}

impl RepairJob {
    /// Finds the garbled shares. Heavy: two to four pairings for each head asked about.
    pub fn run(self) -> Repair {
        Repair(self.0.into_par_iter().map(|(suspects, sums)| acquit(&suspects, sums)).collect())
    }
}

/// Aggregates the shares that are found to be sound, and leaves the other heads their signatures.
fn acquit(suspects: &[Suspect], mut sums: Vec<BlsSignature>) -> (Vec<StoredProof>, Vec<BlsSignature>) {
    let (mut proofs, mut shares): (Vec<StoredProof>, Vec<(usize, BlsSignature)>) = (Vec::new(), Vec::new());
    for (index, suspect) in suspects.iter().enumerate() {
        proofs.push(match suspect.proof {
            StoredProof::Signed(signed) => {
                shares.extend(signed.bls.map(|share| (index, share)));
                StoredProof::Signed(Signed { bls: None, ..signed })
            }
            aggregated => aggregated,
        });
    }
    shares.sort_unstable_by_key(|(index, _)| suspects[*index].id);
    let sum = |part: &[(usize, BlsSignature)]| BlsSignature::sum(part.iter().map(|(_, share)| *share));
    let holds = |part: &[(usize, BlsSignature)]| {
        let (heads, keys): (_, Vec<_>) =
            part.iter().map(|(index, _)| (suspects[*index].id, suspects[*index].key)).unzip();
        sum(part).is_some_and(|sum| Aggregate { heads, sum }.holds(&keys))
    };

    // The whole is said to have failed, so the halves come first. Whatever is left unchecked keeps its signatures.
    let (mut sound, mut parts) = (Vec::new(), VecDeque::from(halves(&shares)));
    let mut pairings = PAIRINGS_A_HEAD * shares.len();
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

fn first_at(lattice: &Lattice<impl BlockStore>, start: &[u8; 16], seq: u32) -> Option<Ref> {
    let prefix = u64::from_be_bytes(*start.first_chunk()?);
    let (_, account) = lattice
        .accounts_in(prefix..=prefix)
        .find(|(_, account)| lattice.address(*account).0.starts_with(start) && !lattice.winners(*account).is_empty())?;
    lattice.at_seq(account, seq).min()
}

fn digest(ids: &[BlockId]) -> [u8; 8] {
    let mut hasher = blake3::Hasher::new();
    ids.iter().for_each(|id| _ = hasher.update(&id.hash.0));
    std::array::from_fn(|i| hasher.finalize().as_bytes()[i])
}
