//! The API's token.
//!
//! While a node is down, any program can listen on its port, and clients will send it their token. So each start makes a
//! new one. A page cannot read that from the data folder, so it is given a renewal key, which it never sends. With that and
//! the challenge in a 401 it works out the new token. Nobody knows a challenge before the start that draws it.
//!
//! A token is the challenge and then its MAC. The challenge is a salt, which is kept from start to start and determines the
//! renewal key, and a nonce.

use kestrel_lattice::SecretKey;
use ring::hmac;

const SALT_DIGITS: usize = 16;
const MAC_BYTES: usize = 16;

/// What a call must carry.
#[derive(Clone)]
pub struct Token {
    /// It follows `Bearer`.
    pub text: String,
    pub(super) renewal: Option<Renewal>,
}

#[derive(Clone)]
pub(super) struct Renewal {
    /// Only a caller who has the token is told this.
    pub key: String,
    pub challenge: String,
}

impl Token {
    /// For a process that is never restarted.
    pub fn once(text: String) -> Self {
        Self { text, renewal: None }
    }

    /// The token that follows `last`. With none, no earlier page can renew its token.
    ///
    /// The MAC covers the port, or a program on a port that the node has left could have a page answer a live challenge.
    pub(crate) fn after(last: &str, key: &SecretKey, port: u16) -> Self {
        let random = || hex::encode(rand::random::<[u8; SALT_DIGITS / 2]>());
        let salt = match last.get(..SALT_DIGITS) {
            Some(salt) if hex::decode(salt).is_ok() => salt.to_owned(),
            _ => random(),
        };
        let key = renewal_key(key, &salt);
        let challenge = salt + &random();
        let mac =
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key.as_bytes()), format!("{challenge}:{port}").as_bytes());
        let text = format!("{challenge}{}", hex::encode(&mac.as_ref()[..MAC_BYTES]));
        Self { text, renewal: Some(Renewal { key, challenge }) }
    }

    /// The same token, for a node that has got its key since it started.
    pub(super) fn renewed_by(mut self, key: &SecretKey) -> Self {
        if let Some(renewal) = &mut self.renewal {
            renewal.key = renewal_key(key, &renewal.challenge[..SALT_DIGITS]);
        }
        self
    }
}

fn renewal_key(key: &SecretKey, salt: &str) -> String {
    blake3::keyed_hash(&key.seed(), format!("renewal key {salt}").as_bytes()).to_hex().to_string()
}
