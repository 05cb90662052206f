//! Whether an account makes its provisional money risky.
//!
//! | Part | Is |
//! |---|---|
//! | [`Flag`] | the reason why it does |
//! | [`Flags`] | how a full node works that out from its blocks |
//! | [`AccountStanding`] | the ledger's signed word on one account, for devices that lack those blocks |
//! | [`Standings`] | the latest word that a device has on each account |
//! | [`Conflict`] | what two blocks of one account prove, until a good standing clears it |

mod conflict;
mod flags;
mod table;

pub use conflict::{Conflict, ConflictingPair};
pub use flags::Flags;
use kestrel_lattice::bounded::at_most;
use kestrel_lattice::{Address, BlockId, ClosingOrder, Domain, Hash, Network, SecretKey, Signature};
use serde::{Deserialize, Serialize};
pub use table::Standings;

/// Why an account's provisional money is risky. The gravest reason comes last.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Flag {
    /// Its key was used on two phones, and the ledger has not cleared that yet. It may be an accident.
    Conflict,
    /// A debt of its own is due, or is repaid only provisionally.
    Arrears,
    /// It has two receives of one send on one branch. This never ends.
    Cheat,
    /// The agency has closed it. This never ends.
    Closed,
}

impl Flag {
    /// The name of a standing over HTTP.
    pub fn name_or_good(flag: Option<Self>) -> &'static str {
        match flag {
            None => "good",
            Some(Self::Conflict) => "conflict",
            Some(Self::Arrears) => "arrears",
            Some(Self::Cheat) => "cheat",
            Some(Self::Closed) => "closed",
        }
    }
}

/// What the ledger finds of one account.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    /// The account's last anchored block. A provisional payment must descend from it.
    pub head: BlockId,
    /// The ledger's last checkpoint.
    pub checkpoint: u64,
    /// How many standings of the account came before it, as far as the ledger knew. A ledger that was restored counts from
    /// too low, so what it signs in ignorance replaces nothing.
    pub serial: u32,
    /// With none, the standing is good.
    pub flag: Option<Flag>,
    /// Whether the account has ever forked. A light wallet forgets a conflict once that is cleared.
    pub is_forked: bool,
    /// The hashes of the blocks beyond `head` at which a dead branch forks again. Their height alone would not clear them.
    #[serde(deserialize_with = "at_most::<_, _, { Finding::MOST_DEAD_FORKS }>")]
    pub dead_forks: Vec<Hash>,
    /// For an account in arrears, the last lost send that it owes for. A ledger that lacks this send cannot clear it.
    pub unpaid: Option<Box<BlockId>>,
    /// For a closed account, the agency's order. Its key's links end, and a thief of the ledger's key must not be able to cause that.
    pub order: Option<Box<ClosingOrder>>,
}

impl Finding {
    /// One less than [`Conflict::MOST_AN_ACCOUNT`], so that dead forks cannot crowd a live one out of a wallet.
    pub const MOST_DEAD_FORKS: usize = Conflict::MOST_AN_ACCOUNT - 1;

    /// A first standing, with no fork, debt or order.
    pub fn new(head: BlockId, checkpoint: u64, flag: Option<Flag>) -> Self {
        Self { head, checkpoint, serial: 0, flag, is_forked: false, dead_forks: Vec::new(), unpaid: None, order: None }
    }

    /// Whether it ends a conflict of its account. The ledger has then chosen a branch, and the other leaves no debt.
    pub fn clears(&self, conflict: &Conflict) -> bool {
        match conflict {
            Conflict::After(fork) if self.flag.is_none() => {
                fork.seq < self.head.seq || self.dead_forks.contains(&fork.hash)
            }
            Conflict::After(_) | Conflict::SecondReceive(_) => false,
        }
    }
}

/// A [`Finding`] under the ledger's signature.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountStanding {
    /// What is said.
    pub finding: Finding,
    signature: Signature,
}

impl AccountStanding {
    /// Signs a finding.
    pub fn sign(network: &Network, ledger: &SecretKey, finding: Finding) -> Self {
        Self { signature: ledger.sign(Domain::Standing, &subject(network, &finding)), finding }
    }

    /// Whose it is.
    pub fn account(&self) -> Address {
        self.finding.head.account
    }

    /// Whether the ledger's present key signed it. A replaced key may have been stolen, so its standings are void.
    pub fn is_authentic(&self, network: &Network) -> bool {
        let is_ordered = || self.finding.order.as_ref().is_some_and(|order| order.closes(network, &self.account()));
        if self.finding.flag == Some(Flag::Closed) && !is_ordered() {
            return false;
        }
        network.ledger().signed(Domain::Standing, &subject(network, &self.finding), &self.signature)
    }

    /// Whether it replaces another standing of its account. The higher serial number wins, then the worse flag, then the later checkpoint.
    /// Any two are ordered, so that all devices end with the same one.
    pub fn replaces(&self, other: &Self) -> bool {
        let rank = |Self { finding, signature }: &Self| {
            (finding.serial, finding.flag, finding.checkpoint, finding.is_forked, finding.dead_forks.len(), signature.0)
        };
        rank(self) > rank(other)
    }

    /// Tells it from any other standing. Nobody but the ledger can choose it.
    pub fn fingerprint(&self) -> u64 {
        u64::from_le_bytes(std::array::from_fn(|index| self.signature.0[index]))
    }
}

fn subject(network: &Network, finding: &Finding) -> Hash {
    network.subject(&postcard::to_stdvec(finding).expect("plain data always serialises"))
}
