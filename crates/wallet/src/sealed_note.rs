//! A note that only its payee can read, for its way across relays.
//!
//! It is sealed with HPKE (RFC 9180). The payee's X25519 key is the Montgomery form of her Ed25519 key, as in libsodium.

use curve25519_dalek::edwards::CompressedEdwardsY;
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as X25519;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use kestrel_lattice::bounded::at_most;
use kestrel_lattice::{PublicKey, SecretKey};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha512};

use crate::note::SignedNote;

const INFO: &[u8] = b"kestrel 2027 sealed note";
/// More than a note with the longest words has.
const MOST_BYTES: usize = 1 << 10;

/// A [`SignedNote`], sealed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedNote {
    encapsulated_key: [u8; 32],
    #[serde(deserialize_with = "at_most::<_, _, MOST_BYTES>")]
    ciphertext: Vec<u8>,
}

impl SealedNote {
    /// None if the payee's key is no point of the curve, or is of small order.
    pub fn seal(note: &SignedNote, payer: &SecretKey, payee: &PublicKey) -> Option<Self> {
        let point = CompressedEdwardsY(*payee.0.first_chunk()?).decompress()?;
        let payee = <X25519 as Kem>::PublicKey::from_bytes(point.to_montgomery().as_bytes()).ok()?;
        let plaintext = postcard::to_stdvec(note).expect("plain data always serialises");
        // The device has no entropy of its own. This is secret, and differs for each note and payee.
        let seed = blake3::derive_key("kestrel 2027 note sealing", &[&payer.seed()[..], &plaintext].concat());
        let (key, ciphertext) = hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519>(
            &OpModeS::Base,
            &payee,
            INFO,
            &plaintext,
            &[],
            &mut ChaCha20Rng::from_seed(seed),
        )
        .ok()?;
        Some(Self { encapsulated_key: key.to_bytes().into(), ciphertext })
    }

    /// None if it is for another key, or has been changed. The caller must still check who signed it.
    pub fn open(&self, payee: &SecretKey) -> Option<SignedNote> {
        let secret = <X25519 as Kem>::PrivateKey::from_bytes(&Sha512::digest(payee.seed())[..32]).ok()?;
        let key = <X25519 as Kem>::EncappedKey::from_bytes(&self.encapsulated_key).ok()?;
        let plaintext = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519>(
            &OpModeR::Base,
            &secret,
            &key,
            INFO,
            &self.ciphertext,
            &[],
        );
        postcard::from_bytes(&plaintext.ok()?).ok()
    }
}
