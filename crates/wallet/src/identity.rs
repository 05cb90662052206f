//! Who a device is, and how it proves that on a link.

use kestrel_lattice::{Address, Domain, Enrolment, Network, PublicKey, SecretKey, Signature};
use serde::{Deserialize, Serialize};

/// A secret key, and its voucher. The ledger needs none: the network names its key.
#[derive(Clone)]
pub struct Identity {
    /// The key.
    pub key: SecretKey,
    /// The voucher for it.
    pub enrolment: Option<Enrolment>,
}

impl Identity {
    /// Its account.
    pub fn address(&self) -> Address {
        self.key.public().address()
    }

    /// Whether other devices of this network would accept it.
    pub fn belongs_to(&self, network: &Network) -> bool {
        self.credential(network, &[]).check(network, &[]) == Some(self.key.public())
    }

    /// Vouches for `key`, if this is the agency or a registrar. A registrar enrols itself under its own certificate,
    /// so that is kept in its voucher, and comes back with it if the key is ever restored.
    pub fn enrol(&self, network: &Network, key: PublicKey) -> Option<Enrolment> {
        let certificate = self.enrolment.as_ref()?.registrar.clone().filter(|it| it.key == self.key.public());
        Some(network.enrol(&self.key, certificate, key)).filter(|enrolment| network.enrols(enrolment))
    }

    /// Whether it may enrol others.
    pub fn is_registrar(&self, network: &Network) -> bool {
        self.enrol(network, self.key.public()).is_some()
    }

    /// Says that `link_key` speaks for this identity.
    pub fn credential(&self, network: &Network, link_key: &[u8]) -> Credential {
        Credential {
            bearer: self.enrolment.clone().map_or(Bearer::Ledger, |enrolment| Bearer::Enrolled(enrolment.into())),
            signature: self.key.sign(Domain::Handshake, &network.subject(link_key)),
        }
    }
}

/// Proof of an enrolled key. It stands alone, so a node that holds no block can check it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Credential {
    bearer: Bearer,
    signature: Signature,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
enum Bearer {
    Ledger,
    Enrolled(Box<Enrolment>),
    /// A key from a recovery phrase. Its voucher was lost with the phone.
    Returning(PublicKey),
}

impl Credential {
    /// Says that `link_key` speaks for `key`, whose voucher only others still have.
    pub fn returning(key: &SecretKey, network: &Network, link_key: &[u8]) -> Self {
        let signature = key.sign(Domain::Handshake, &network.subject(link_key));
        Self { bearer: Bearer::Returning(key.public()), signature }
    }

    /// The enrolled key, or the ledger's, that vouches for `link_key`.
    pub fn check(&self, network: &Network, link_key: &[u8]) -> Option<PublicKey> {
        let key = match &self.bearer {
            Bearer::Ledger => *network.ledger(),
            Bearer::Enrolled(enrolment) if network.enrols(enrolment) => enrolment.key,
            Bearer::Enrolled(_) | Bearer::Returning(_) => return None,
        };
        let is_signed = key.signed(Domain::Handshake, &network.subject(link_key), &self.signature);
        if is_signed { Some(key) } else { None }
    }

    /// The voucher that it shows, which [`Credential::check`] checks.
    pub fn into_voucher(self) -> Option<Enrolment> {
        if let Bearer::Enrolled(enrolment) = self.bearer { Some(*enrolment) } else { None }
    }

    /// The key that vouches for `link_key` and says that it is enrolled. Whether it is, the caller must find out.
    pub fn check_returning(&self, network: &Network, link_key: &[u8]) -> Option<PublicKey> {
        let Bearer::Returning(key) = self.bearer else { return None };
        let is_signed = key.signed(Domain::Handshake, &network.subject(link_key), &self.signature);
        if is_signed { Some(key) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::fixture::Fixture;

    use super::*;

    #[test]
    fn a_credential_needs_a_voucher_of_this_network_and_serves_one_link_key() {
        let (ours, theirs) = (Fixture::new(1), Fixture::new(2));
        let identity = |key, enrolment| Identity { key, enrolment };
        let resident = identity(ours.key(1), Some(ours.enrolment(1)));
        assert!(resident.belongs_to(&ours.network) && identity(ours.ledger.clone(), None).belongs_to(&ours.network));
        assert!(!resident.belongs_to(&theirs.network));
        assert!(!identity(ours.key(1), None).belongs_to(&ours.network));
        assert!(!identity(ours.key(2), Some(ours.enrolment(1))).belongs_to(&ours.network));
        assert_eq!(resident.credential(&ours.network, b"mine").check(&ours.network, b"yours"), None);
    }
}
