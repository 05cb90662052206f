//! What happens when a seal does not hold.
//!
//! Shares travel unchecked, so an honest packer may seal a garbled one. The reader keeps the bundle, and pleads with
//! whoever gave it. The giver finds the garbled shares by halving, seals the rest again, and sends those heads' Ed25519
//! signatures. It needs only its lattice for that, so a relay or another phone of the same valley can answer too.

use std::collections::{BTreeSet, VecDeque};

use kestrel_lattice::{BlockId, Lattice, Proof, PublicKey, Ref, Seal, Share, Shelf, Signed};
use rayon::prelude::*;
use serde::{Deserialize, Deserializer, Serialize};

use super::contents::SealStub;
use super::graph::Target;
use super::{Checked, Error, Verified};
use crate::bounded::{AtMost, at_most};

/// Bounds a plea's size, and the work that it asks for. More doubts take more pleas.
const MOST_DOUBTS: usize = 32;
/// Enough to find four garbled shares in a seal. Where there are more, looking further would save few bytes.
const PAIRINGS_A_HEAD: usize = 4;

/// A bundle that is sound but for some seals.
#[derive(Debug)]
pub struct Doubted {
    pub(super) bundle: Verified,
    pub(super) seals: Vec<usize>,
}

/// Asks for other proofs of the heads of some seals.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plea(Vec<Doubt>);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Doubt {
    /// The start of each head's address, and its sequence number. Each means the first that arrived there.
    heads: Vec<([u8; 16], u32)>,
    /// Of the heads' hashes. If the giver's differ, it is no share that is at fault.
    digest: [u8; 8],
}

/// The answer to a [`Plea`], before its shares are checked.
#[derive(Debug)]
pub struct Inquiry(Vec<(Vec<Suspect>, Vec<Share>)>);

#[derive(Debug)]
struct Suspect {
    id: BlockId,
    key: PublicKey,
    proof: Proof,
}

/// The answer to a [`Plea`]: for each doubt, a proof for each head, and the sums of the seals that those name.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mend(#[serde(deserialize_with = "remedies")] Vec<Remedy>);

type Remedy = (Vec<Proof>, Vec<Share>);

fn remedies<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Remedy>, D::Error> {
    let remedies = at_most::<_, (AtMost<Proof, { Seal::MOST_HEADS }>, Vec<Share>), MOST_DOUBTS>(input)?;
    Ok(remedies.into_iter().map(|(proofs, sums)| (proofs.0, sums)).collect())
}

impl Doubted {
    /// What to ask of a device that holds the bundle's blocks.
    pub fn plea(&self) -> Plea {
        let doubt = |seal: &usize| {
            let id = |proof: &usize| self.bundle.hashed.id(Target::Step(self.bundle.heads[*proof]));
            let ids: Vec<BlockId> = self.bundle.uses[*seal].iter().map(id).collect();
            Doubt {
                heads: ids.iter().map(|id| (std::array::from_fn(|i| id.account.0[i]), id.seq)).collect(),
                digest: digest(&ids),
            }
        };
        Plea(self.seals.iter().take(MOST_DOUBTS).map(doubt).collect())
    }

    /// Checks an answer to [`Doubted::plea`], which is heavy. A false one changes nothing, so another may be sought.
    pub fn mend(&mut self, mend: Mend) -> Result<(), Error> {
        let asked = &self.seals[..self.seals.len().min(MOST_DOUBTS)];
        let (bundle, count) = (&mut self.bundle, asked.len());
        let fits = |(seal, (proofs, sums)): (&usize, &Remedy)| {
            let in_range = |proof: &Proof| !matches!(proof, Proof::Sealed(seal) if *seal as usize >= sums.len());
            proofs.len() == bundle.uses[*seal].len() && sums.len() <= proofs.len() && proofs.iter().all(in_range)
        };
        if mend.0.len() != count || !asked.iter().zip(&mend.0).all(fits) {
            return Err(Error::Corrupt);
        }

        // The doubted proofs are overwritten either way: nothing reads them again.
        let (graph, mut replaced) = (&mut bundle.hashed.graph, Vec::new());
        let first_new = graph.seals.len();
        for (seal, (proofs, sums)) in asked.iter().zip(mend.0) {
            for (&index, proof) in bundle.uses[*seal].iter().zip(proofs) {
                graph.proofs[index] = match proof {
                    Proof::Sealed(seal) => Proof::Sealed(graph.seals.len() as u32 + seal),
                    signed => signed,
                };
                replaced.push(index);
            }
            graph.seals.extend(sums.into_iter().map(|sum| SealStub { other_heads: Vec::new(), sum }));
        }
        let new_seals = first_new..graph.seals.len();
        if !bundle.check_proofs(replaced, new_seals).is_ok_and(|doubts| doubts.is_empty()) {
            bundle.hashed.graph.seals.truncate(first_new);
            bundle.uses.truncate(first_new);
            return Err(Error::Unproved);
        }
        self.seals.drain(..count).for_each(|seal| bundle.uses[seal].clear());
        Ok(())
    }

    /// What it has come to. If it is still doubted after a good answer, it has a new plea.
    pub fn review(self) -> Checked {
        if self.seals.is_empty() { Checked::Verified(self.bundle) } else { Checked::Doubted(self) }
    }
}

impl Plea {
    /// Copies out the proofs held here. None if they cannot answer it: the asker should then start a new round.
    pub fn inquire<S: Shelf>(&self, lattice: &Lattice<S>) -> Option<Inquiry> {
        let is_bounded =
            self.0.len() <= MOST_DOUBTS && self.0.iter().all(|doubt| doubt.heads.len() <= Seal::MOST_HEADS);
        is_bounded.then(|| self.0.iter().map(|doubt| doubt.inquire(lattice)).collect::<Option<_>>().map(Inquiry))?
    }
}

impl Doubt {
    fn inquire<S: Shelf>(&self, lattice: &Lattice<S>) -> Option<(Vec<Suspect>, Vec<Share>)> {
        let heads: Vec<Ref> =
            self.heads.iter().map(|(start, seq)| first_at(lattice, start, *seq)).collect::<Option<_>>()?;
        let ids: Vec<BlockId> = heads.iter().map(|head| lattice.id(*head)).collect();
        if digest(&ids) != self.digest {
            return None;
        }
        let suspect = |(&head, &id): (&Ref, &BlockId)| {
            Some(Suspect { id, key: lattice.key(lattice.record(head).account)?, proof: lattice.proof(head)? })
        };
        let mut suspects: Vec<Suspect> = heads.iter().zip(&ids).map(suspect).collect::<Option<_>>()?;

        // A relay holds the seal that mended this same doubt for it.
        let seal = |suspect: &Suspect| if let Proof::Sealed(index) = suspect.proof { Some(index) } else { None };
        let (mut sums, mut resealed) = (Vec::new(), BTreeSet::new());
        for index in suspects.iter().filter_map(seal).collect::<BTreeSet<u32>>() {
            let seal = lattice.shelf().seal(index);
            for head in &seal.heads {
                let at = ids.iter().position(|id| id == head).filter(|at| resealed.insert(*at))?;
                suspects[at].proof = Proof::Sealed(sums.len() as u32);
            }
            sums.push(seal.sum);
        }
        Some((suspects, sums))
    }
}

impl Inquiry {
    /// Finds the garbled shares. Heavy: two to four pairings for each head asked about.
    pub fn conclude(self) -> Mend {
        Mend(self.0.into_par_iter().map(|(suspects, sums)| acquit(&suspects, sums)).collect())
    }
}

/// Seals the shares that are found to be sound, and leaves the other heads their signatures.
fn acquit(suspects: &[Suspect], mut sums: Vec<Share>) -> (Vec<Proof>, Vec<Share>) {
    let (mut proofs, mut shares): (Vec<Proof>, Vec<(usize, Share)>) = (Vec::new(), Vec::new());
    for (index, suspect) in suspects.iter().enumerate() {
        proofs.push(match suspect.proof {
            Proof::Signed(signed) => {
                shares.extend(signed.share.map(|share| (index, share)));
                Proof::Signed(Signed { share: None, ..signed })
            }
            sealed => sealed,
        });
    }
    shares.sort_unstable_by_key(|(index, _)| suspects[*index].id);
    let sum = |part: &[(usize, Share)]| Share::sum(part.iter().map(|(_, share)| *share));
    let holds = |part: &[(usize, Share)]| {
        let (heads, keys): (_, Vec<_>) =
            part.iter().map(|(index, _)| (suspects[*index].id, suspects[*index].key)).unzip();
        sum(part).is_some_and(|sum| Seal { heads, sum }.holds(&keys))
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
    sound.iter().for_each(|(index, _)| proofs[*index] = Proof::Sealed(sums.len() as u32));
    sums.extend(sum(&sound));
    (proofs, sums)
}

fn halves<T>(whole: &[T]) -> [&[T]; 2] {
    whole.split_at(whole.len() / 2).into()
}

fn first_at<S: Shelf>(lattice: &Lattice<S>, start: &[u8; 16], seq: u32) -> Option<Ref> {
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
