//! Replacing the signatures of many heads by a few seals.

use kestrel_lattice::{Proof, Share, Signed};
use rayon::prelude::*;

use super::contents::{Contents, NONE, SealStub};

/// In place of this many seals or more, there are half as many of twice the size. Their bytes then matter more than
/// what it costs to pass one on for the sake of a few heads.
const MANY_SEALS: usize = 64;

/// Seals the heads that have shares, if there are enough to fill a seal. The shares are not checked: the reader does
/// that anyway, and pleads if one was garbled.
pub(super) fn seal(contents: &mut Contents, heads_a_seal: usize) {
    let share = |(index, proof): (usize, &Proof)| match proof {
        Proof::Signed(Signed { share: Some(share), .. }) => Some((index, *share)),
        _ => None,
    };
    let shares: Vec<(usize, Share)> = contents.proofs.iter().enumerate().filter_map(share).collect();
    if shares.len() < heads_a_seal {
        return;
    }
    let heads_a_seal = if shares.len() < MANY_SEALS * heads_a_seal { heads_a_seal } else { 2 * heads_a_seal };
    let sums: Vec<_> = shares.par_chunks(heads_a_seal).map(sum_what_adds_up).collect();
    for (index, _) in shares {
        if let Proof::Signed(signed) = &mut contents.proofs[index] {
            signed.share = None;
        }
    }
    for (heads, sum) in sums.into_iter().flatten() {
        heads.into_iter().for_each(|index| contents.proofs[index] = Proof::Sealed(contents.seals.len() as u32));
        contents.seals.push(SealStub { other_heads: Vec::new(), sum });
    }
    number_by_first_use(contents);
}

fn sum_what_adds_up(shares: &[(usize, Share)]) -> Option<(Vec<usize>, Share)> {
    let sum = |shares: &[(usize, Share)]| {
        Some((shares.iter().map(|(index, _)| *index).collect(), Share::sum(shares.iter().map(|(_, share)| *share))?))
    };
    sum(shares).or_else(|| {
        sum(&shares.iter().copied().filter(|(_, share)| Share::sum([*share]).is_some()).collect::<Vec<_>>())
    })
}

fn number_by_first_use(contents: &mut Contents) {
    let mut seals = std::mem::take(&mut contents.seals);
    let mut numbers = vec![NONE; seals.len()];
    for proof in &mut contents.proofs {
        let Proof::Sealed(seal) = proof else { continue };
        if numbers[*seal as usize] == NONE {
            numbers[*seal as usize] = contents.seals.len() as u32;
            contents.seals.push(std::mem::take(&mut seals[*seal as usize]));
        }
        *seal = numbers[*seal as usize];
    }
}
