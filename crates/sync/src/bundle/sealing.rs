//! Replacing the signatures of many heads by a few seals.

use kestrel_lattice::{BlockId, Proof, PublicKey, Seal};
use rayon::prelude::*;

use super::contents::{Contents, NONE, SealStub};

/// Larger seals save under a byte a head, and cost more each time that one is passed on for the sake of a few heads.
const HEADS_A_SEAL: usize = 64;

/// Seals the heads that are not forked, if there are enough to fill a seal.
pub(super) fn seal(contents: &mut Contents) {
    if contents.sealable.len() < HEADS_A_SEAL {
        return;
    }
    let halve = |heads: &[(usize, BlockId, PublicKey)]| {
        let signed = |(index, id, key): &(usize, _, _)| match contents.proofs[*index] {
            Proof::Signed(signed) => (*id, *key, signed.signature),
            Proof::Sealed(_) => unreachable!("a sealed head is not sealed again"),
        };
        let mut signed: Vec<_> = heads.iter().map(signed).collect();
        signed.sort_unstable_by_key(|(id, ..)| *id);
        Seal::halve(&signed)
    };
    let seals: Vec<Seal> = contents.sealable.par_chunks(HEADS_A_SEAL).map(halve).collect();
    for (heads, Seal { sum, commitments, .. }) in contents.sealable.chunks(HEADS_A_SEAL).zip(seals) {
        heads.iter().for_each(|(index, ..)| contents.proofs[*index] = Proof::Sealed(contents.seals.len() as u32));
        contents.seals.push(SealStub { other_heads: Vec::new(), sum, commitments });
    }
    number_by_first_use(contents);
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
