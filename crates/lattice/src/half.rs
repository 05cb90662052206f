//! Half-aggregated Ed25519 (Chalkias, Garillot, Kondi and Nikolaenko, 2021): every signature's commitment, and one
//! weighted sum of their scalars.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::Scalar;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use sha2::{Digest, Sha512};

use crate::{BlockId, Domain, PublicKey, Seal, Share, Signature};

impl Seal {
    /// Half-aggregates signatures that are known to be good, given in order of address.
    pub fn halve(signed: &[(BlockId, PublicKey, Signature)]) -> Self {
        let half = |signature: &Signature, which: usize| signature.0.as_chunks::<32>().0[which];
        let mut seal = Self {
            heads: signed.iter().map(|(head, ..)| *head).collect(),
            sum: Share::default(),
            commitments: signed.iter().map(|(.., signature)| half(signature, 0)).collect(),
        };
        let weights = seal.weights(&signed.iter().map(|(_, key, _)| *key).collect::<Vec<_>>());
        let scalars = signed.iter().map(|(.., signature)| Scalar::from_bytes_mod_order(half(signature, 1)));
        let sum: Scalar = scalars.zip(weights).map(|(scalar, weight)| scalar * weight).sum();
        seal.sum.0[..32].copy_from_slice(sum.as_bytes());
        seal
    }

    pub(crate) fn halves_hold(&self, keys: &[PublicKey]) -> bool {
        let mut scalars = vec![-Scalar::from_bytes_mod_order(self.sum.0.as_chunks().0[0])];
        let mut points = vec![Some(ED25519_BASEPOINT_POINT)];
        for (((head, key), commitment), weight) in
            self.heads.iter().zip(keys).zip(&self.commitments).zip(self.weights(keys))
        {
            let challenge = Sha512::new().chain_update(commitment).chain_update(key.ed25519());
            let challenge = challenge.chain_update(Domain::Block.message(&head.hash)).finalize();
            scalars.extend([weight, weight * Scalar::from_bytes_mod_order_wide(&challenge.into())]);
            points.extend([*commitment, key.ed25519()].map(|point| CompressedEdwardsY(point).decompress()));
        }
        let rest = EdwardsPoint::optional_multiscalar_mul(scalars, points);
        self.commitments.len() == self.heads.len() && rest.is_some_and(|rest| rest.mul_by_cofactor().is_identity())
    }

    fn weights(&self, keys: &[PublicKey]) -> impl Iterator<Item = Scalar> + use<> {
        let mut transcript = blake3::Hasher::new_derive_key("kestrel 2027 half-aggregate");
        for ((head, key), commitment) in self.heads.iter().zip(keys).zip(&self.commitments) {
            transcript.update(commitment).update(&key.ed25519()).update(&head.hash.0);
        }
        let mut stream = transcript.finalize_xof();
        std::iter::repeat_with(move || {
            let mut wide = [0; 64];
            stream.fill(&mut wide);
            Scalar::from_bytes_mod_order_wide(&wide)
        })
    }
}
