//! Where all the money is.

use kestrel_lattice::{Acct, BlockStore, Lattice, LocalBody, Ref};
use kestrel_wallet::cash_out::{CashBook, SERIES, Withheld};
use kestrel_wallet::names::{AgencyPayment, sure_balance};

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
    /// Retired money counts as unclaimed here. [`Self::with_cash`] tells the two apart.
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

    /// The same with what has been handed in and retired. `cash` must be up to date.
    pub fn with_cash(lattice: &Lattice<impl BlockStore>, cash: &CashBook) -> Self {
        let (money, redeemed) = (Self::of(lattice), cash.redeemed(lattice));
        let owed = crate::sum(cash.owed(&Withheld::new()).iter().map(|redemption| redemption.amount.cents()));
        Self { unclaimed: money.unclaimed.saturating_sub(redeemed), redeemed, owed, ..money }
    }

    /// The same again, but all that a block which is not final has brought to the reserve, sent or retired is provisional.
    pub(crate) fn audited(lattice: &Lattice<impl BlockStore>, cash: &CashBook) -> Self {
        let mut money = Self::with_cash(lattice, cash);
        let reserve = sure_reserve(lattice).saturating_sub(unanchored_mints(lattice));
        money.provisional += money.reserve - reserve;
        money.reserve = reserve;
        for at in lattice.unclaimed_sends().filter(|at| !lattice.status(*at).is_final) {
            let name = AgencyPayment::at(lattice, at).and_then(|payment| payment.name);
            let is_retirement = name.is_some_and(|name| name.series == SERIES);
            let part = if is_retirement { &mut money.redeemed } else { &mut money.unclaimed };
            let moved = lattice.moved(at).min(*part);
            *part -= moved;
            money.provisional += moved;
        }
        money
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
