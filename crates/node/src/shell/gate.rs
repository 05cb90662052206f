//! Who may link to this node: any enrolled key, and the ledger.

use kestrel_lattice::{Network, PublicKey};
use kestrel_wallet::{Credential, Identity};

pub struct Enrolled {
    pub network: Network,
    pub identity: Identity,
}

impl kestrel_link::Gate for Enrolled {
    type Peer = PublicKey;

    fn prove(&self, link_key: &[u8; 32]) -> Vec<u8> {
        postcard::to_stdvec(&self.identity.credential(&self.network, link_key)).expect("plain data always serialises")
    }

    fn check(&self, link_key: &[u8; 32], proof: &[u8]) -> Option<PublicKey> {
        postcard::from_bytes::<Credential>(proof).ok()?.check(&self.network, link_key)
    }
}
