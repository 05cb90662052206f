//! What the ledger is asked, and its answer.

use kestrel_lattice::{BlockId, Domain, Hash, Lattice, Network, SecretKey, Shelf, Signature};
use serde::{Deserialize, Serialize};

use crate::bounded::at_most;

/// The most blocks in a question, which then takes 12 KB.
pub(super) const MOST_TOKENS: usize = 1024;

/// Which of these blocks are anchored? Phones that were cut off together ask the same, and share the answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// A checkpoint by which all their places were settled.
    number: u64,
    /// Its hash. A cheat could not know it when he signed, so he cannot have made two rivals with one token.
    salt: Hash,
    #[serde(deserialize_with = "at_most::<_, _, MOST_TOKENS>")]
    tokens: Vec<Token>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Token {
    /// The start of the address.
    account: [u8; 4],
    seq: u32,
    check: [u8; 6],
}

/// The ledger's answer to a question.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ruling {
    question: Hash,
    /// A bit for each block.
    #[serde(deserialize_with = "at_most::<_, _, { MOST_TOKENS / 8 }>")]
    anchored: Vec<u8>,
    signature: Signature,
}

impl Question {
    pub(super) fn new((number, salt): (u64, Hash), ids: impl Iterator<Item = BlockId>) -> Self {
        let token = |id: BlockId| Token {
            account: std::array::from_fn(|i| id.account.0[i]),
            seq: id.seq,
            check: check(&salt, &id.hash),
        };
        Self { number, salt, tokens: ids.map(token).collect() }
    }

    /// What its ruling goes by.
    pub fn name(&self, network: &Network) -> Hash {
        network.subject(&postcard::to_stdvec(self).expect("plain data always serialises"))
    }

    /// The checkpoint that must count where it is answered.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// How many blocks it names.
    pub(crate) fn blocks(&self) -> usize {
        self.tokens.len()
    }
}

impl Ruling {
    /// Answers, unless this lattice might not know.
    pub fn sign(lattice: &Lattice<impl Shelf>, ledger: &SecretKey, question: &Question) -> Option<Self> {
        if lattice.floor() > 0 || lattice.last_checkpoint().0 < question.number || lattice.schism().is_some() {
            return None;
        }
        let is_anchored = |token: &Token| {
            let settled =
                lattice.accounts_starting(&token.account).filter(|account| token.seq < lattice.anchored(*account));
            let mut winners = settled.filter_map(|account| lattice.winner(account, token.seq));
            winners.any(|at| check(&question.salt, &lattice.record(at).hash) == token.check)
        };
        let byte = |eight: &[Token]| eight.iter().rev().fold(0, |bits, token| bits << 1 | u8::from(is_anchored(token)));
        let anchored = question.tokens.chunks(8).map(byte).collect();
        let unsigned = Self { question: question.name(lattice.network()), anchored, signature: Signature::default() };
        Some(Self { signature: ledger.sign(Domain::Ruling, &unsigned.subject(lattice.network())), ..unsigned })
    }

    /// The name of its question.
    pub fn question(&self) -> Hash {
        self.question
    }

    /// Whether this network's ledger signed it.
    pub fn is_authentic(&self, network: &Network) -> bool {
        network.ledger().signed(Domain::Ruling, &self.subject(network), &self.signature)
    }

    /// For each block of its question, whether it is anchored.
    pub(super) fn answers(&self) -> impl Iterator<Item = bool> {
        self.anchored.iter().flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1 == 1))
    }

    fn subject(&self, network: &Network) -> Hash {
        network.subject(&[&self.question.0[..], &self.anchored].concat())
    }
}

fn check(salt: &Hash, hash: &Hash) -> [u8; 6] {
    let salted = blake3::keyed_hash(&salt.0, &hash.0);
    std::array::from_fn(|i| salted.as_bytes()[i])
}
