//! Replacing the signatures of many heads by a few aggregates.

use crate::parallel::*;
use kestrel_lattice::{BlsSignature, Signed, StoredProof};

use super::contents::{AggregateStub, Contents, NONE};

/// In place of this many aggregates or more, there are half as many of twice the size. Their bytes then matter more than
/// what it costs to pass one on for the sake of a few heads.
const MANY_AGGREGATES: usize = 64;

/// Aggregates the heads that have shares, if there are enough to fill an aggregate. The shares are not checked: the reader does
/// that anyway, and pleads if one was garbled.
pub(super) fn aggregate(contents: &mut Contents, heads_a_aggregate: usize) {
    let share = |(index, proof): (usize, &StoredProof)| match proof {
        StoredProof::Signed(Signed { bls: Some(share), .. }) => Some((index, *share)),
        _ => None,
    };
    let shares: Vec<(usize, BlsSignature)> = contents.proofs.iter().enumerate().filter_map(share).collect();
    if shares.len() < heads_a_aggregate {
        return;
    }
    let heads_a_aggregate =
        if shares.len() < MANY_AGGREGATES * heads_a_aggregate { heads_a_aggregate } else { 2 * heads_a_aggregate };
    let sums: Vec<_> = shares.par_chunks(heads_a_aggregate).map(sum_what_adds_up).collect();
    for (index, _) in shares {
        if let StoredProof::Signed(signed) = &mut contents.proofs[index] {
            signed.bls = None;
        }
    }
    for (heads, sum) in sums.into_iter().flatten() {
        heads
            .into_iter()
            .for_each(|index| contents.proofs[index] = StoredProof::Aggregated(contents.aggregates.len() as u32));
        contents.aggregates.push(AggregateStub { other_heads: Vec::new(), sum });
    }
    number_by_first_use(contents);
}

fn sum_what_adds_up(shares: &[(usize, BlsSignature)]) -> Option<(Vec<usize>, BlsSignature)> {
    let sum = |shares: &[(usize, BlsSignature)]| {
        Some((
            shares.iter().map(|(index, _)| *index).collect(),
            BlsSignature::sum(shares.iter().map(|(_, share)| *share))?,
        ))
    };
    sum(shares).or_else(|| {
        sum(&shares.iter().copied().filter(|(_, share)| BlsSignature::sum([*share]).is_some()).collect::<Vec<_>>())
    })
}

fn number_by_first_use(contents: &mut Contents) {
    let mut aggregates = std::mem::take(&mut contents.aggregates);
    let mut numbers = vec![NONE; aggregates.len()];
    for proof in &mut contents.proofs {
        let StoredProof::Aggregated(aggregate) = proof else { continue };
        if numbers[*aggregate as usize] == NONE {
            numbers[*aggregate as usize] = contents.aggregates.len() as u32;
            contents.aggregates.push(std::mem::take(&mut aggregates[*aggregate as usize]));
        }
        *aggregate = numbers[*aggregate as usize];
    }
}
