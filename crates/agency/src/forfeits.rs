//! Money that the lien took from a payer, and that no account got.

use std::fmt::Write;

use kestrel_lattice::debts::Debts;
use kestrel_lattice::{Address, BlockId, BlockStore, Lattice, LocalBody};

/// The first line of the file of forfeits.
const HEADER: &str = "send,payee,forfeited,payable";

/// An anchored send whose money reached its payer only after the ledger had rejected it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Forfeit {
    /// The send.
    pub send: BlockId,
    /// Its payee.
    pub payee: Address,
    /// What it has forfeited so far, of money that is final.
    pub cents: u64,
    /// The part of that which the agency has yet to pay the payee.
    pub payable: u64,
}

impl Forfeit {
    /// All that a lattice has, by payer and sequence number.
    pub fn all(lattice: &Lattice<impl BlockStore>) -> Vec<Self> {
        let (debts, mut forfeits) = (Debts::new(lattice), Vec::new());
        for (at, _) in lattice.forfeits() {
            if let (LocalBody::Send { to, .. }, cents @ 1..) = (lattice.fields(at).body, lattice.forfeited_for_good(at))
            {
                let payable = debts.payable_forfeit(at) + debts.refundable_forfeit(at);
                forfeits.push(Self { send: lattice.id(at), payee: lattice.address(to), cents, payable });
            }
        }
        forfeits.sort_unstable_by_key(|forfeit| forfeit.send);
        forfeits
    }
}

/// The file of forfeits.
pub fn forfeits_csv(forfeits: &[Forfeit]) -> String {
    let mut file = format!("{HEADER}\n");
    for Forfeit { send, payee, cents, payable } in forfeits {
        _ = writeln!(file, "{send},{payee},{cents},{payable}");
    }
    file
}
