//! Who may link to this node: any enrolled key, and the ledger.

use kestrel_lattice::{Network, PublicKey};
use kestrel_link::Versions;
use kestrel_wallet::{Credential, Identity};

use crate::restore::Returning;

/// The versions of the protocol that this build speaks.
pub const VERSIONS: Versions = versions(&kestrel_sync::Config::DEFAULT);

/// A device whose key runs elsewhere too has its [`kestrel_link::Gate::reset_salt`] in this file of its data folder.
pub const RESET_SALT_FILE: &str = "reset-salt";

pub const fn versions(config: &kestrel_sync::Config) -> Versions {
    Versions { oldest: config.oldest_version, newest: config.newest_version }
}

pub struct Enrolled {
    pub network: Network,
    pub identity: Identity,
    pub returning: Returning,
    pub versions: Versions,
    pub reset_salt: Vec<u8>,
}

impl kestrel_link::Gate for Enrolled {
    type Peer = PublicKey;

    fn prove(&self, link_key: &[u8; 32]) -> Vec<u8> {
        postcard::to_stdvec(&self.identity.credential(&self.network, link_key)).expect("plain data always serialises")
    }

    fn reset_salt(&self) -> &[u8] {
        &self.reset_salt
    }

    fn check(&self, link_key: &[u8; 32], proof: &[u8]) -> Option<PublicKey> {
        let credential: Credential = postcard::from_bytes(proof).ok()?;
        let Some(key) = credential.check(&self.network, link_key) else {
            return credential.check_returning(&self.network, link_key).filter(|key| self.returning.admits(key));
        };
        if let Some(voucher) = credential.into_voucher() {
            self.returning.note_voucher(voucher);
        }
        Some(key)
    }

    fn is_metered(&self) -> bool {
        self.identity.key.public() == *self.network.ledger()
    }

    fn versions(&self) -> Versions {
        self.versions
    }
}
