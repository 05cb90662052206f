//! Where all the money is.

use kestrel_lattice::{Acct, BlockStore, Lattice, LocalBody, Ref};
use kestrel_wallet::names::sure_balance;

/// In cents. The six after the first add up to it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Money {
    /// All that the agency has minted.
    pub issued: u64,
    /// Still in the agency's account.
    pub reserve: u64,
    /// In other accounts, and final as their wallets count it: a final payment is, even if its claim is not anchored yet.
    pub settled: u64,
    /// In other accounts, and not final yet.
    pub provisional: u64,
    /// Sent, and not yet claimed by the payee's phone.
    pub unclaimed: u64,
    /// Taken from payers by the lien, and in no account.
    pub forfeited: u64,
    /// Cashed out, and retired.
    pub redeemed: u64,
    /// The part of the reserve that has been handed in, and is not retired yet.
    pub owed: u64,
}

impl Money {
    /// Adds up the balances. It reads no final block but those that forfeited, so it can be done at one go and the parts always agree.
    ///
    /// Retired money counts as unclaimed here. [`crate::cash_out::CashBook::money`] tells the two apart.
    pub fn of(lattice: &Lattice<impl BlockStore>) -> Self {
        let agency = lattice.account(&lattice.network().agency().address());
        let reserve = agency.map_or(0, |agency| lattice.balance(agency));
        let forfeited = lattice.forfeits().map(|(_, cents)| cents).sum();
        let mut money = Self { issued: lattice.minted(), reserve, forfeited, ..Self::default() };
        for account in (0..lattice.store().addresses()).map(Acct).filter(|account| Some(*account) != agency) {
            let settled = sure_balance(lattice, account);
            money.settled += settled;
            money.provisional += lattice.balance(account) - settled;
        }
        Self { unclaimed: money.issued - reserve - money.settled - money.provisional - forfeited, ..money }
    }
}

/// The agency's balance, less what it has received from sends that are not final. A grant that this covers cannot end unfunded.
pub fn sure_reserve(lattice: &Lattice<impl BlockStore>) -> u64 {
    lattice.account(&lattice.network().agency().address()).map_or(0, |agency| sure_balance(lattice, agency))
}

/// The cents minted by blocks that no checkpoint has yet.
pub(crate) fn unanchored_mints(lattice: &Lattice<impl BlockStore>) -> u64 {
    let Some(agency) = lattice.account(&lattice.network().agency_address()) else { return 0 };
    let is_mint = |at: &Ref| matches!(lattice.fields(*at).body, LocalBody::Mint { .. });
    lattice.unanchored(agency).iter().copied().filter(is_mint).map(|at| lattice.moved(at)).sum()
}
