//! Replacing the signatures of many heads by a few aggregates.

use crate::parallel::*;
use kestrel_lattice::{BlsSignature, Signed, StoredProof};

use super::contents::{AggregateStub, Contents, NONE};

/// In place of this many aggregates or more, there are half as many of twice the size. Their bytes then matter more
/// than what it costs to pass one on for the sake of a few heads.
const MANY_AGGREGATES: usize = 64;

/// Aggregates the heads that have BLS signatures, if there are enough to fill an aggregate. The BLS signatures are not
/// checked: the reader does that anyway, and asks for a repair if one was garbled.
pub(super) fn aggregate(contents: &mut Contents, heads_a_aggregate: usize) {
    let bls = |(index, proof): (usize, &StoredProof)| match proof {
        StoredProof::Signed(Signed { bls: Some(bls), .. }) => Some((index, *bls)),
        _ => None,
    };
    let signatures: Vec<(usize, BlsSignature)> = contents.proofs.iter().enumerate().filter_map(bls).collect();
    if signatures.len() < heads_a_aggregate {
        return;
    }
    let heads_a_aggregate =
        if signatures.len() < MANY_AGGREGATES * heads_a_aggregate { heads_a_aggregate } else { 2 * heads_a_aggregate };
    let sums: Vec<_> = signatures.par_chunks(heads_a_aggregate).map(sum_what_adds_up).collect();
    for (index, _) in signatures {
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

fn sum_what_adds_up(signatures: &[(usize, BlsSignature)]) -> Option<(Vec<usize>, BlsSignature)> {
    let sum = |signatures: &[(usize, BlsSignature)]| {
        Some((
            signatures.iter().map(|(index, _)| *index).collect(),
            BlsSignature::sum(signatures.iter().map(|(_, bls)| *bls))?,
        ))
    };
    sum(signatures).or_else(|| {
        sum(&signatures.iter().copied().filter(|(_, bls)| BlsSignature::sum([*bls]).is_some()).collect::<Vec<_>>())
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
