//! The agency's order to close an account.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Acct, Address, Domain, Hash, Network, SecretKey, Signature};

/// Lets the ledger close one account and forward its money to an heir. An order alone changes nothing on any node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClosingOrder {
    /// The account that gets the money.
    pub heir: Address,
    /// The last checkpoint that may first anchor the `close`.
    pub last_checkpoint: u64,
    /// The agency's signature on the network, the closed account and the two fields above.
    pub signature: Signature,
}

impl ClosingOrder {
    /// Signs the order to close `account`.
    pub fn sign(network: &Network, agency: &SecretKey, account: Address, heir: Address, last_checkpoint: u64) -> Self {
        let unsigned = Self { heir, last_checkpoint, signature: Signature::default() };
        Self { signature: agency.sign(Domain::Closing, &unsigned.subject(network, &account)), ..unsigned }
    }

    /// Whether the agency has ordered this account closed. Its own never can be, and no account is its own heir.
    pub fn closes(&self, network: &Network, account: &Address) -> bool {
        *account != network.agency().address()
            && *account != self.heir
            && network.agency().signed(Domain::Closing, &self.subject(network, account), &self.signature)
    }

    fn subject(&self, network: &Network, account: &Address) -> Hash {
        network.subject(&[&account.0[..], &self.heir.0, &self.last_checkpoint.to_le_bytes()].concat())
    }
}

/// An account, its heir, that one's heir and so on, even if they form a circle.
pub fn line_of_heirs(first: Acct, heir_of: impl Fn(Acct) -> Option<Acct>) -> BTreeSet<Acct> {
    let (mut line, mut next) = (BTreeSet::new(), Some(first));
    while let Some(account) = next.filter(|account| !line.contains(account)) {
        line.insert(account);
        next = heir_of(account);
    }
    line
}
