//! The node certificates that a relay has lately checked. It sees many reports from few nodes.

use std::collections::VecDeque;

use kestrel_lattice::{Address, Network, NodeCertificate, PublicKey};

const MOST: usize = 8;

/// Each was signed by the agency for that node. The agency's key never changes.
#[derive(Default)]
pub struct CheckedCertificates(VecDeque<(Address, NodeCertificate)>);

impl CheckedCertificates {
    /// See [`crate::query::is_trusted`].
    pub(crate) fn trusts(
        &mut self,
        network: &Network,
        key: &PublicKey,
        certificate: &Option<NodeCertificate>,
        minute: u32,
    ) -> bool {
        key == network.ledger() || certificate.is_some_and(|it| self.certifies(network, it, key.address(), minute))
    }

    /// The same as [`NodeCertificate::certifies`].
    fn certifies(&mut self, network: &Network, certificate: NodeCertificate, node: Address, minute: u32) -> bool {
        if self.0.contains(&(node, certificate)) {
            return minute < certificate.expires;
        }
        if !certificate.certifies(network, &node, minute) {
            return false;
        }
        self.0.truncate(MOST - 1);
        self.0.push_front((node, certificate));
        true
    }
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::fixture::Fixture;

    use super::*;

    #[test]
    fn a_remembered_certificate_still_expires_and_certifies_no_other_node() {
        let (fixture, node) = (Fixture::new(1), Address([1; 32]));
        let (network, agency) = (fixture.network.clone(), fixture.key(0));
        let (certificate, mut checked) =
            (NodeCertificate::sign(&network, &agency, &node, 10), CheckedCertificates::default());
        assert!((0..2).all(|_| checked.certifies(&network, certificate, node, 9)));
        assert!(!checked.certifies(&network, certificate, node, 10));
        assert!(!checked.certifies(&network, certificate, Address([2; 32]), 9));
        assert!(!checked.certifies(&network, NodeCertificate::sign(&network, &fixture.key(1), &node, 10), node, 9));
    }
}
