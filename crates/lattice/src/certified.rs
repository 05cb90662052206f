//! The agency's word that light wallets may rely on a full node.

use serde::{Deserialize, Serialize};

use crate::{Address, Domain, Hash, Network, SecretKey, Signature};

/// Makes a full node a certified node, whose signed confirmations count as a check. It names no key: whoever shows it
/// shows the key too.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeCertificate {
    /// When it expires, in minutes since 1970. It is compared with the ledger's clock, since a phone's may be wrong.
    pub expires: u32,
    signature: Signature,
}

impl NodeCertificate {
    /// Certifies the node that runs with the key of this address.
    pub fn sign(network: &Network, agency: &SecretKey, node: &Address, expires: u32) -> Self {
        Self { expires, signature: agency.sign(Domain::NodeCertificate, &subject(network, node, expires)) }
    }

    /// Whether the agency signed it for this node, and it had not expired at `minute`.
    pub fn certifies(&self, network: &Network, node: &Address, minute: u32) -> bool {
        minute < self.expires && self.is_signed_for(network, node)
    }

    /// Whether the agency signed it for this node, though it may have expired.
    pub fn is_signed_for(&self, network: &Network, node: &Address) -> bool {
        network.agency().signed(Domain::NodeCertificate, &subject(network, node, self.expires), &self.signature)
    }
}

fn subject(network: &Network, node: &Address, expires: u32) -> Hash {
    network.subject(&[&node.0[..], &expires.to_le_bytes()].concat())
}
