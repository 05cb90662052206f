//! A network whose every key follows from one public number. For tests and `kestrel forge`, never for money.

use crate::{Address, Amount, Block, Body, Enrolment, Network, SecretKey};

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

    /// An account's first block.
    pub fn open(&self, account: u64) -> Block {
        Block::open(self.enrolment(account))
    }
}

/// The body of a mint. Panics unless `cents` is an [`Amount`].
pub fn mint(cents: u64) -> Body {
    Body::Mint { amount: Amount::try_from(cents).expect("a test mints a possible amount") }
}

/// The body of a send. Panics unless `cents` is an [`Amount`].
pub fn send(to: Address, cents: u64) -> Body {
    Body::Send { to, amount: Amount::try_from(cents).expect("a test sends a possible amount"), minute: 0 }
}

fn derive(seed: u64, role: u8, number: u64) -> SecretKey {
    let material = [&seed.to_le_bytes()[..], &[role], &number.to_le_bytes()].concat();
    SecretKey::from_seed(blake3::derive_key("kestrel 2027 test key", &material))
}
