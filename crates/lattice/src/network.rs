//! The two keys that define a network, and what they admit.

use std::sync::Arc;

use crate::{
    Address, Block, BlockId, Body, Certificate, Checkpoint, Domain, Enrolment, Hash, KioskTerms, PublicKey, Purpose,
    SecretKey, Signature, Successor,
};

/// Why a block may not be held, whoever signed it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Inadmissible {
    /// An `open` is out of its place, or another block is in it.
    #[error("an account starts with the open block of its own key, and has no other")]
    Misplaced,
    /// An `open` has no good voucher.
    #[error("the key is not enrolled in this network")]
    NotEnrolled,
    /// A mint or a named send is in another account than the agency's.
    #[error("only the agency may mint, or name a payment")]
    NotAgency,
    /// A mint has another purpose than a name.
    #[error("only a send can name another send")]
    MintRepays,
    /// A discharge pays somebody.
    #[error("a discharge is a cent to its own account")]
    Discharge,
    /// A waiver is for a send of its own account, or pays somebody.
    #[error("a waiver is a cent to its own account, and names a send of another account")]
    Waiver,
    /// A ruling is not the agency's, or pays somebody.
    #[error("a ruling is a cent from the agency to itself")]
    Ruling,
    /// A repayment has a due date.
    #[error("a repayment is due at once")]
    DueRepayment,
    /// A `close` has no good order.
    #[error("the agency has not ordered this account closed")]
    NotOrdered,
}

/// One relief programme. Every hash is keyed by it, so nothing signed for one network means anything in another.
///
/// It is named by its first two keys for good. Two values are equal if they have one name, whichever handover they know.
#[derive(Debug, Clone)]
pub struct Network {
    agency: PublicKey,
    first_ledger: PublicKey,
    agency_address: Address,
    name: Hash,
    handover: Option<Arc<Checkpoint>>,
    predates_debts: bool,
}

impl PartialEq for Network {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for Network {}

impl Network {
    /// The network of this agency and this ledger.
    pub fn new(agency: PublicKey, ledger: PublicKey) -> Self {
        let name = Hash(blake3::derive_key("kestrel 2027 network", &[agency.address().0, ledger.address().0].concat()));
        Self {
            agency,
            first_ledger: ledger,
            agency_address: agency.address(),
            name,
            handover: None,
            predates_debts: false,
        }
    }

    /// The same network, if a version that had no debts founded it. Its `network.json` then lacks `founded_with_debts`.
    pub fn founded_before_debts(self) -> Self {
        Self { predates_debts: true, ..self }
    }

    /// Whether an earlier version may have made some of its rejections good: see [`crate::debts::WriteOff`].
    pub fn predates_debts(&self) -> bool {
        self.predates_debts
    }

    /// The key that mints, enrols, and certifies registrars.
    pub fn agency(&self) -> &PublicKey {
        &self.agency
    }

    /// That key's address, which this spares hashing again.
    pub fn agency_address(&self) -> Address {
        self.agency_address
    }

    /// The key that signs checkpoints now.
    pub fn ledger(&self) -> &PublicKey {
        self.ledger_for(u64::MAX)
    }

    /// The only key that may sign the checkpoint with this number. For 0, the first key, which names the network.
    pub fn ledger_for(&self, number: u64) -> &PublicKey {
        self.successor_for(number).map_or(&self.first_ledger, |successor| &successor.key)
    }

    /// Whether the checkpoint with this number repeats an earlier key's heads, so that some may anchor nothing.
    pub fn is_repeat(&self, number: u64) -> bool {
        self.successor_for(number).is_some_and(|successor| number <= successor.repeats_to)
    }

    /// The checkpoint that carries the latest [`crate::Handover`] that is known.
    pub fn handover(&self) -> Option<&Checkpoint> {
        self.handover.as_deref()
    }

    /// Whether the checkpoint with this number is from a ledger key that has been replaced.
    pub fn is_before_handover(&self, number: u64) -> bool {
        self.handover().is_some_and(|carrier| number < carrier.number)
    }

    /// Whether this was the ledger's key, and is no longer.
    pub fn is_replaced_ledger(&self, key: &PublicKey) -> bool {
        key != self.ledger() && (*key == self.first_ledger || self.successors().iter().any(|it| it.key == *key))
    }

    /// The numbers and hashes of the replaced keys' checkpoints that the handover names, in order.
    pub fn milestones(&self) -> impl DoubleEndedIterator<Item = (u64, Hash)> {
        let listed = self.handover().and_then(|carrier| carrier.handover.as_ref()).map(|it| &it.milestones);
        listed.into_iter().flatten().copied().chain(self.handover().map(|carrier| (carrier.number - 1, carrier.prev)))
    }

    /// The hash of the checkpoint with this number, if it is one of [`Network::milestones`].
    pub fn milestone(&self, number: u64) -> Option<Hash> {
        self.milestones().find(|(other, _)| *other == number).map(|(_, hash)| hash)
    }

    /// Whether a peer would believe a chain of checkpoints that ends with a signature at this number.
    pub fn may_end_chain(&self, number: u64) -> bool {
        !self.is_before_handover(number) || self.milestone(number).is_some()
    }

    /// The ledger keys after the first.
    pub fn successors(&self) -> &[Successor] {
        self.handover().and_then(|carrier| carrier.handover.as_ref()).map_or(&[], |handover| &handover.successors)
    }

    /// The same network once it has followed this authentic handover; or with none, as it was founded.
    pub fn with_handover(&self, carrier: Option<&Checkpoint>) -> Self {
        Self { handover: carrier.cloned().map(Arc::new), ..self.clone() }
    }

    fn successor_for(&self, number: u64) -> Option<&Successor> {
        self.successors().iter().rfind(|successor| successor.after < number)
    }

    /// Tells this network from any other.
    pub fn name(&self) -> Hash {
        self.name
    }

    /// A block's id. The hash covers the network, the block's place, the previous hash and the content.
    pub fn id(&self, block: &Block) -> BlockId {
        Self::id_in(&self.name, block)
    }

    /// The same in the network that has this [name](Network::name).
    pub fn id_in(name: &Hash, block: &Block) -> BlockId {
        let mut hasher = hasher_in(name, b'b');
        hasher.update(&block.account.0).update(&block.seq.to_le_bytes()).update(&block.prev.0);
        match &block.body {
            Body::Open(_) => hasher.update(b"o"),
            Body::Mint { amount, .. } => hasher.update(b"m").update(&amount.cents().to_le_bytes()),
            Body::Send { to, amount, minute, .. } => {
                hasher.update(b"s").update(&to.0).update(&amount.cents().to_le_bytes()).update(&minute.to_le_bytes())
            }
            Body::Receive { source } => hash_id(hasher.update(b"r"), source),
            Body::Close(order) => {
                hasher.update(b"c").update(&order.heir.0).update(&order.last_checkpoint.to_le_bytes())
            }
        };
        match block.body.purpose() {
            None => {}
            Some(Purpose::Repays { send, face }) => {
                _ = hash_id(hasher.update(b"p"), &send).update(&face.cents().to_le_bytes())
            }
            Some(Purpose::Name(name)) => _ = hasher.update(b"n").update(&name.0),
            Some(Purpose::Discharges(discharge)) => {
                _ = hash_id(hasher.update(b"d"), &discharge.loser).update(&discharge.retry.to_le_bytes())
            }
            Some(Purpose::Waives(loser)) => _ = hash_id(hasher.update(b"w"), &loser),
            Some(Purpose::Refunds(sale)) => _ = hash_id(hasher.update(b"f"), &sale),
            Some(Purpose::Upholds(loser)) => _ = hash_id(hasher.update(b"h"), &loser),
        }
        if let Some(tag) = block.body.tag() {
            // Tags had 16 bits up to folder format 11, and those blocks keep their hashes.
            match u16::try_from(tag) {
                Ok(short) => hasher.update(b"t").update(&short.to_le_bytes()),
                Err(_) => hasher.update(b"T").update(&tag.to_le_bytes()),
            };
        }
        if let Some(due) = block.body.due() {
            hasher.update(b"u").update(&due.to_le_bytes());
        }
        BlockId { account: block.account, seq: block.seq, hash: Hash(hasher.finalize().into()) }
    }

    /// The id of an account's `open`, which needs only the address: that covers the key.
    pub fn open_id(&self, account: Address) -> BlockId {
        self.id(&Block { account, seq: 0, prev: Hash::default(), body: Body::Open(Box::default()) })
    }

    /// What is signed in order to vouch for `bytes` (an address, a link's key) in this network only.
    pub fn subject(&self, bytes: &[u8]) -> Hash {
        Hash(self.hasher(b's').update(bytes).finalize().into())
    }

    /// Checks all that a block must satisfy by itself. Its owner's signature is the caller's business.
    pub fn admits(&self, block: &Block) -> Result<(), Inadmissible> {
        let is_agency = block.account == self.agency_address;
        match &block.body {
            Body::Open(enrolment) if *block != Block::open((**enrolment).clone()) => Err(Inadmissible::Misplaced),
            Body::Open(enrolment) if !self.enrols(enrolment) => Err(Inadmissible::NotEnrolled),
            Body::Open(_) => Ok(()),
            _ if block.seq == 0 => Err(Inadmissible::Misplaced),
            Body::Mint { .. } if !is_agency => Err(Inadmissible::NotAgency),
            Body::Mint { purpose: Some(purpose), .. } if !matches!(**purpose, Purpose::Name(_)) => {
                Err(Inadmissible::MintRepays)
            }
            Body::Send { purpose: Some(purpose), .. } => self.admits_purpose(block, **purpose),
            Body::Close(order) if !order.closes(self, &block.account) => Err(Inadmissible::NotOrdered),
            _ => Ok(()),
        }
    }

    fn admits_purpose(&self, send: &Block, purpose: Purpose) -> Result<(), Inadmissible> {
        let Block { account, body, .. } = send;
        match purpose {
            Purpose::Name(_) if *account != self.agency_address => Err(Inadmissible::NotAgency),
            Purpose::Repays { .. } if body.due().is_some() => Err(Inadmissible::DueRepayment),
            Purpose::Discharges(_) if *body != Body::declaration(*account, purpose) => Err(Inadmissible::Discharge),
            Purpose::Upholds(_) if *account != self.agency_address || *body != Body::declaration(*account, purpose) => {
                Err(Inadmissible::Ruling)
            }
            Purpose::Waives(loser) if loser.account == *account || *body != Body::waiver(*account, loser) => {
                Err(Inadmissible::Waiver)
            }
            _ => Ok(()),
        }
    }

    /// Whether the agency, or a registrar that it certified, vouched for this key.
    pub fn enrols(&self, enrolment: &Enrolment) -> bool {
        let Enrolment { key, registrar, voucher } = enrolment;
        key.is_sound() && self.enrols_address(&key.address(), registrar.as_ref(), voucher)
    }

    /// The same for a reader who has only the key's address.
    pub fn enrols_address(&self, address: &Address, registrar: Option<&Certificate>, voucher: &Signature) -> bool {
        let signer = match registrar {
            None => &self.agency,
            Some(Certificate { key, signature, terms }) => {
                if !key.is_sound() || !self.agency.signed(Domain::Certificate, &self.certified(key, *terms), signature)
                {
                    return false;
                }
                key
            }
        };
        signer.signed(Domain::Voucher, &self.subject(&address.0), voucher)
    }

    /// Vouches for `key`, as the agency or else as the holder of `registrar`.
    pub fn enrol(&self, signer: &SecretKey, registrar: Option<Certificate>, key: PublicKey) -> Enrolment {
        Enrolment { key, registrar, voucher: signer.sign(Domain::Voucher, &self.about(&key)) }
    }

    /// Lets the holder of `key` enrol people, within these terms.
    pub fn certify_within(&self, agency: &SecretKey, key: PublicKey, terms: KioskTerms) -> Certificate {
        let terms = Some(terms);
        Certificate { key, signature: agency.sign(Domain::Certificate, &self.certified(&key, terms)), terms }
    }

    /// The same with no terms, as earlier versions did.
    pub fn certify(&self, agency: &SecretKey, key: PublicKey) -> Certificate {
        Certificate { key, signature: agency.sign(Domain::Certificate, &self.certified(&key, None)), terms: None }
    }

    fn certified(&self, key: &PublicKey, terms: Option<KioskTerms>) -> Hash {
        let Some(KioskTerms { quota, ends }) = terms else { return self.about(key) };
        self.subject(&[&key.address().0[..], &quota.to_le_bytes(), &ends.to_le_bytes()].concat())
    }

    fn about(&self, key: &PublicKey) -> Hash {
        self.subject(&key.address().0)
    }

    pub(crate) fn hasher(&self, kind: u8) -> blake3::Hasher {
        hasher_in(&self.name, kind)
    }
}

fn hasher_in(network: &Hash, kind: u8) -> blake3::Hasher {
    let mut hasher = blake3::Hasher::new_keyed(&network.0);
    hasher.update(&[kind]);
    hasher
}

fn hash_id<'a>(hasher: &'a mut blake3::Hasher, id: &BlockId) -> &'a mut blake3::Hasher {
    hasher.update(&id.account.0).update(&id.seq.to_le_bytes()).update(&id.hash.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{Fixture, mint};

    #[test]
    fn only_the_agency_and_its_registrars_enrol() {
        let (ours, theirs) = (Fixture::new(1), Fixture::new(2));
        let (network, kiosk, resident) = (&ours.network, ours.key(1), ours.key(2).public());
        let admits = |enrolment| network.admits(&Block::open(enrolment));

        let certificate = network.certify(&ours.key(0), kiosk.public());
        assert_eq!(admits(network.enrol(&kiosk, Some(certificate.clone()), resident)), Ok(()));
        let limited = network.certify_within(&ours.key(0), kiosk.public(), KioskTerms { quota: 5, ends: 9 });
        assert_eq!(admits(network.enrol(&kiosk, Some(limited.clone()), resident)), Ok(()));
        let with_terms = |terms| network.enrol(&kiosk, Some(Certificate { terms, ..limited.clone() }), resident);
        for bad in [
            with_terms(None),
            with_terms(Some(KioskTerms { quota: 6, ends: 9 })),
            with_terms(Some(KioskTerms { quota: 5, ends: 10 })),
            network.enrol(&kiosk, None, resident),
            network.enrol(&kiosk, Some(network.certify(&kiosk, kiosk.public())), resident),
            network.enrol(&ours.key(3), Some(certificate), resident),
            network.enrol(&ours.key(0), None, PublicKey::default()),
            theirs.enrolment(2),
        ] {
            assert_eq!(admits(bad), Err(Inadmissible::NotEnrolled));
        }
    }

    #[test]
    fn only_the_agency_mints_and_only_an_open_comes_first() {
        let fixture = Fixture::new(1);
        let network = &fixture.network;
        let minted = |n| Block::after(&network.id(&fixture.open(n)), mint(5));
        assert_eq!(network.admits(&minted(0)), Ok(()));
        assert_eq!(network.admits(&minted(1)), Err(Inadmissible::NotAgency));
        assert_eq!(network.admits(&Block { seq: 0, ..minted(0) }), Err(Inadmissible::Misplaced));
        assert_eq!(network.admits(&Block { seq: 1, ..fixture.open(1) }), Err(Inadmissible::Misplaced));
    }
}
