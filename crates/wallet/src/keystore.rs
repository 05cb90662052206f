//! Keeping a key from thieves and from loss: under a passphrase, and as words on paper.

use argon2::{Algorithm, Argon2, Params, Version};
use bip39::Mnemonic;
use chacha20poly1305::aead::{Aead, KeyInit};
use chacha20poly1305::{ChaCha20Poly1305, Nonce};
use kestrel_lattice::SecretKey;
use serde::{Deserialize, Serialize};

/// RFC 9106's choice for devices with little memory: 64 MiB, three passes, four lanes.
const COST: (u32, u32, u32) = (64 << 10, 3, 4);
const WORDS: usize = 24;

/// A secret key as it is stored.
#[derive(Serialize, Deserialize)]
pub enum Secret {
    /// As it is.
    Plain([u8; 32]),
    /// Under ChaCha20-Poly1305, with a key that Argon2id makes from a passphrase.
    Locked {
        /// Fresh for each locking, so that no cipher key is used twice and the nonce can be fixed.
        salt: [u8; 16],
        /// The seed, and its tag.
        ciphertext: Vec<u8>,
    },
}

impl Secret {
    /// Stores a key. `salt` is random.
    pub fn keep(key: &SecretKey, passphrase: Option<&str>, salt: [u8; 16]) -> Self {
        let Some(passphrase) = passphrase else { return Self::Plain(key.seed()) };
        let ciphertext = cipher(passphrase, &salt).encrypt(&Nonce::default(), &key.seed()[..]);
        Self::Locked { salt, ciphertext: ciphertext.expect("32 bytes are not too many") }
    }

    /// The key, unless it is locked under another passphrase.
    pub fn open(&self, passphrase: &str) -> Option<SecretKey> {
        Some(SecretKey::from_seed(match self {
            Self::Plain(seed) => *seed,
            Self::Locked { salt, ciphertext } => {
                cipher(passphrase, salt).decrypt(&Nonce::default(), &ciphertext[..]).ok()?.try_into().ok()?
            }
        }))
    }
}

fn cipher(passphrase: &str, salt: &[u8; 16]) -> ChaCha20Poly1305 {
    // Two keyboards may spell one accented letter with different code points.
    let mut passphrase = passphrase.into();
    Mnemonic::normalize_utf8_cow(&mut passphrase);
    let mut key = [0; 32];
    let cost = Params::new(COST.0, COST.1, COST.2, None).expect("the cost is in range");
    Argon2::new(Algorithm::Argon2id, Version::V0x13, cost)
        .hash_password_into(passphrase.as_bytes(), salt, &mut key)
        .expect("the lengths are in range");
    ChaCha20Poly1305::new(&key.into())
}

/// Words that are no recovery phrase.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadPhrase {
    /// Too few words, or too many.
    #[error("a recovery phrase has {WORDS} words, and this has {0}")]
    Length(usize),
    /// That word, counted from 1, is not in BIP-39's list.
    #[error("word {0} is not one that a recovery phrase uses: check its spelling")]
    Word(usize),
    /// Every word is in the list, but their checksum fails.
    #[error("one of the words is wrong, or two have changed places")]
    Checksum,
}

/// A key's recovery phrase: its seed, in the words of BIP-39.
pub fn phrase(key: &SecretKey) -> Vec<&'static str> {
    Mnemonic::from_entropy(&key.seed()).expect("BIP-39 takes 32 bytes").words().collect()
}

/// The key of a recovery phrase. Capitals, numbering and punctuation do not matter.
pub fn recover(phrase: &str) -> Result<SecretKey, BadPhrase> {
    let words: Vec<&str> = phrase.split(|c: char| !c.is_alphabetic()).filter(|word| !word.is_empty()).collect();
    if words.len() != WORDS {
        return Err(BadPhrase::Length(words.len()));
    }
    match Mnemonic::parse(words.join(" ").to_lowercase()) {
        Ok(mnemonic) => Ok(SecretKey::from_seed(mnemonic.to_entropy().try_into().expect("24 words are 32 bytes"))),
        Err(bip39::Error::UnknownWord(index)) => Err(BadPhrase::Word(index + 1)),
        Err(_) => Err(BadPhrase::Checksum),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_passphrase_opens_a_locked_key() {
        let secret = Secret::keep(&SecretKey::from_seed([7; 32]), Some("caf\u{e9}"), [1; 16]);
        assert_eq!(secret.open("cafe\u{301}").map(|key| key.seed()), Some([7; 32]));
        assert!(secret.open("cafe").is_none());
    }

    #[test]
    fn a_phrase_gives_its_key_back_and_a_slip_is_named() {
        let words = phrase(&SecretKey::from_seed([0x7f; 32]));
        let read = |words: &[&str]| recover(&words.join(", 1. ").to_uppercase()).map(|key| key.seed());
        assert_eq!(words[..3], ["legal", "winner", "thank"], "a test vector of BIP-39");
        assert_eq!(read(&words), Ok([0x7f; 32]));
        assert_eq!(read(&words[1..]), Err(BadPhrase::Length(23)));
        assert_eq!(read(&[&words[..2], &["thanc"], &words[3..]].concat()), Err(BadPhrase::Word(3)));
        assert_eq!(read(&[&[words[1], words[0]], &words[2..]].concat()), Err(BadPhrase::Checksum));
    }
}
