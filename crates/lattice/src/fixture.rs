//! A network whose every key follows from one public number. For tests and `kestrel forge`, never for money.

use crate::{Address, Amount, Block, BlockId, Body, ClosingOrder, Enrolment, Hash, Network, Purpose, SecretKey};

/// A test network. Accounts are numbered, and 0 is the agency.
#[derive(Clone)]
pub struct Fixture {
    /// The network itself.
    pub network: Network,
    /// The ledger's key.
    pub ledger: SecretKey,
    agency: SecretKey,
    seed: u64,
}

impl Fixture {
    /// The test network of this seed.
    pub fn new(seed: u64) -> Self {
        let (agency, ledger) = (derive(seed, b'a', 0), derive(seed, b'l', 0));
        Self { network: Network::new(agency.public(), ledger.public()), ledger, agency, seed }
    }

    /// An account's key.
    pub fn key(&self, account: u64) -> SecretKey {
        derive(self.seed, b'a', account)
    }

    /// An account's address.
    pub fn address(&self, account: u64) -> Address {
        self.key(account).public().address()
    }

    /// The agency's voucher for an account.
    pub fn enrolment(&self, account: u64) -> Enrolment {
        self.vouch(&self.key(account))
    }

    /// The same for a key at hand, since making one is slow.
    pub fn vouch(&self, key: &SecretKey) -> Enrolment {
        self.network.enrol(&self.agency, None, key.public())
    }

    /// The body that closes an account, under an order that never lapses.
    pub fn close(&self, account: Address, heir: Address) -> Body {
        Body::Close(Box::new(ClosingOrder::sign(&self.network, &self.agency, account, heir, u64::MAX)))
    }

    /// An account's first block.
    pub fn open(&self, account: u64) -> Block {
        Block::open(self.enrolment(account))
    }
}

/// The body of a mint. Panics unless `cents` is an [`Amount`].
pub fn mint(cents: u64) -> Body {
    Body::mint(Amount::try_from(cents).expect("a test mints a possible amount"))
}

/// The body of a send. Panics unless `cents` is an [`Amount`].
pub fn send(to: Address, cents: u64) -> Body {
    Body::send(to, Amount::try_from(cents).expect("a test sends a possible amount"), 0)
}

/// The body of a send that repays all of another. Panics unless `cents` is an [`Amount`].
pub fn repayment(to: Address, cents: u64, send: BlockId) -> Body {
    let amount = Amount::try_from(cents).expect("a test repays a possible amount");
    Body::send(to, amount, 0).with_purpose(Purpose::Repays { send, face: amount })
}

/// The body of a named send. Panics unless `cents` is an [`Amount`].
pub fn named_send(to: Address, cents: u64, name: Hash) -> Body {
    let amount = Amount::try_from(cents).expect("a test grants a possible amount");
    Body::send(to, amount, 0).with_purpose(Purpose::Name(name))
}

/// The bodies of sends of a cent from `payer` to the agency, one for each kind of optional field that any account may sign.
/// They name `other`, a block of another account.
pub fn sends_with_optional_fields(payer: Address, agency: Address, other: BlockId) -> Vec<Body> {
    let plain = || send(agency, 1);
    vec![
        plain().with_tag(Some(0)),
        plain().with_tag(Some(u16::MAX.into())),
        plain().with_tag(Some(1 << 16)),
        plain().with_tag(Some(u64::MAX)),
        plain().with_purpose(Purpose::Refunds(other)).with_tag(Some(u64::MAX)),
        plain().with_due(Some(0)),
        plain().with_due(Some(u32::MAX)),
        plain().with_purpose(Purpose::Refunds(other)),
        plain().with_purpose(Purpose::Refunds(other)).with_tag(Some(7)).with_due(Some(9)),
        Body::waiver(payer, other),
        Body::declaration(payer, Purpose::Discharges(crate::Discharge { loser: other, retry: 1 })),
    ]
}

fn derive(seed: u64, role: u8, number: u64) -> SecretKey {
    let material = [&seed.to_le_bytes()[..], &[role], &number.to_le_bytes()].concat();
    SecretKey::from_seed(blake3::derive_key("kestrel 2027 test key", &material))
}
