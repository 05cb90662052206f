//! Ending a programme: every account's closing balance, and the grants that nobody has collected.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Acct, Address, BlockStore, Lattice, LocalBody, Purpose, Ref};
use kestrel_wallet::names::{AgencyPayment, PaymentName, sure_balance};

use crate::books::{Books, Error};
use crate::grants::Kind;
use crate::paid_ahead::NotDue;
use crate::spreadsheet::{self, Spreadsheet};

/// The agency's final grants to one account that its phone has not claimed.
#[derive(Debug, Clone, Copy, Default)]
pub struct Uncollected {
    /// Their sum.
    pub cents: u64,
    /// When the latest was paid or falls due, in seconds since 1970.
    pub latest: u64,
}

/// One account, at one moment. All figures are in cents.
#[derive(Debug, Clone, Copy)]
pub struct ClosingBalance {
    /// The account.
    pub address: Address,
    /// What it holds that is final.
    pub settled: u64,
    /// What it holds, or has been sent, that is not.
    pub provisional: u64,
    /// The final grants, payments and inheritances that it has not claimed.
    pub uncollected: u64,
    /// The part of that which is paid ahead, and is not due.
    pub not_due: u64,
    /// `closed`, `unused` if it has done nothing since it was opened, or `open`.
    pub state: &'static str,
}

/// By account, the grants that are final and unclaimed.
pub fn uncollected(lattice: &Lattice<impl BlockStore>) -> BTreeMap<Acct, Uncollected> {
    let (agency, mut accounts) =
        (lattice.account(&lattice.network().agency_address()), BTreeMap::<_, Uncollected>::new());
    for at in lattice.unclaimed_sends().filter(|at| lattice.status(*at).is_final) {
        let fields = lattice.fields(at);
        if let LocalBody::Send { to, minute, .. } = fields.body
            && Some(fields.account) == agency
            && lattice.height(to) > 0
        {
            let account = accounts.entry(to).or_default();
            account.cents = account.cents.saturating_add(lattice.moved(at));
            account.latest = account.latest.max(u64::from(minute.max(lattice.due(at).unwrap_or(0))) * 60);
        }
    }
    accounts
}

/// The accounts that can be closed to get their grants back, with the cents of each.
///
/// A closing takes everything. So these have done nothing since they were opened, have been paid nothing but grants, and
/// none since `before`. None has a grant that is not due `today`. One that has spent its grant out of reach is [compensated](crate::compensation) from what comes back.
pub fn recallable(lattice: &Lattice<impl BlockStore>, before: u64, today: u32) -> BTreeMap<Address, u64> {
    let agency = lattice.account(&lattice.network().agency_address());
    let mut in_use = BTreeSet::new();
    for at in lattice.unclaimed_sends() {
        if Some(lattice.fields(at).account) != agency
            || !lattice.status(at).is_final
            || !is_grant(lattice, at)
            || NotDue::of(lattice, at, today).is_some()
        {
            in_use.extend(AgencyPayment::at(lattice, at).map(|payment| payment.to));
        }
    }
    let mut accounts = uncollected(lattice);
    accounts.retain(|account, grants| grants.latest < before && grants.cents > 0 && lattice.height(*account) == 1);
    // Closing a kiosk would end its certificates.
    accounts.retain(|account, _| !in_use.contains(account) && !is_kiosk(lattice, *account));
    accounts.into_iter().map(|(account, grants)| (lattice.address(account), grants.cents)).collect()
}

/// The agency's other sends are compensation, which is the payee's own money and has no date.
fn is_grant(lattice: &Lattice<impl BlockStore>, send: Ref) -> bool {
    match lattice.purpose(send) {
        None | Some(Purpose::Refunds(_)) => true,
        Some(Purpose::Name(name)) => Kind::Programme.includes(&PaymentName::from(name).series),
        Some(_) => false,
    }
}

/// Whether an account looks unused here, as that of a household in a cut-off valley does. One with a void voucher gets no grant.
pub fn looks_unused(lattice: &Lattice<impl BlockStore>, address: &Address) -> bool {
    let Some(account) = lattice.enrolled(address) else { return false };
    lattice.height(account) == 1 && !lattice.has_void_voucher(account) && !is_kiosk(lattice, account)
}

/// The accounts that have sent the agency money which it has not claimed, or which is not final.
pub fn handing_in(lattice: &Lattice<impl BlockStore>) -> BTreeSet<Address> {
    let Some(agency) = lattice.account(&lattice.network().agency_address()) else { return BTreeSet::new() };
    let claims = lattice.unanchored(agency).iter().copied().chain(lattice.unsettled_receives(agency));
    let mut sends = Vec::from_iter(claims.filter_map(|claim| lattice.source(claim, &lattice.record(claim))));
    sends.retain(|send| !lattice.status(*send).is_final);
    let is_to_agency = |send: &Ref| matches!(lattice.fields(*send).body, LocalBody::Send { to, .. } if to == agency);
    sends.extend(lattice.unclaimed_sends().filter(is_to_agency));
    sends.retain(|send| !lattice.is_past_close(*send));
    sends.into_iter().map(|send| lattice.address(lattice.fields(send).account)).collect()
}

/// Whether an account was opened as a kiosk's. This reads a block, so test it last.
pub(crate) fn is_kiosk(lattice: &Lattice<impl BlockStore>, account: Acct) -> bool {
    lattice.enrolment(account).is_some_and(|it| it.registrar.is_some_and(|registrar| registrar.key == it.key))
}

/// Every account but the agency's, in one turn, so that the balances add up to the totals of that moment.
pub fn closing_balances(lattice: &Lattice<impl BlockStore>, today: u32) -> Vec<ClosingBalance> {
    let [mut uncollected, mut not_due, mut on_its_way] = <[BTreeMap<Acct, u64>; 3]>::default();
    for at in lattice.unclaimed_sends() {
        if let LocalBody::Send { to, .. } = lattice.fields(at).body {
            let sums = if lattice.status(at).is_final { &mut uncollected } else { &mut on_its_way };
            *sums.entry(to).or_default() += lattice.moved(at);
            if let Some(grant) = NotDue::of(lattice, at, today)
                && lattice.status(at).is_final
            {
                *not_due.entry(to).or_default() += grant.cents;
            }
        }
    }
    let agency = lattice.network().agency_address();
    let balance = |account: Acct| {
        let settled = sure_balance(lattice, account);
        let state = match lattice.height(account) {
            _ if lattice.heir(account).is_some() => "closed",
            1 => "unused",
            _ => "open",
        };
        let [uncollected, not_due, on_its_way] =
            [&uncollected, &not_due, &on_its_way].map(|sums| sums.get(&account).copied().unwrap_or(0));
        let (address, provisional) = (lattice.address(account), lattice.balance(account) - settled + on_its_way);
        ClosingBalance { address, settled, provisional, uncollected, not_due, state }
    };
    let accounts = (0..lattice.store().addresses()).map(Acct).filter(|account| lattice.height(*account) > 0);
    accounts.map(balance).filter(|balance| balance.address != agency).collect()
}

/// Those as a file, dated `time`.
pub fn balances_report(books: &Books, balances: &[ClosingBalance], time: u64) -> Result<Vec<u8>, Error> {
    let mut sheet = Spreadsheet::new(&[
        ("household", "#beneficiary+name"),
        ("place", "#loc+name"),
        ("address", "#beneficiary+code"),
        ("state", "#status"),
        ("final", "#value+final"),
        ("provisional", "#value+provisional"),
        ("uncollected", "#value+uncollected"),
        ("currency", "#currency+code"),
        ("date", "#date"),
        ("not_due", "#value+not_due"),
    ]);
    let (currency, date, _reading) = (books.currency()?, spreadsheet::date(time), books.one_moment()?);
    for balance in balances {
        let details = books.details(&balance.address)?.unwrap_or_default();
        let (address, state) = (balance.address.to_string(), balance.state.to_owned());
        let amounts = [balance.settled, balance.provisional, balance.uncollected].map(spreadsheet::amount);
        sheet.row([&details.name, &details.place, &address, &state].into_iter().chain(&amounts).chain([
            &currency,
            &date,
            &spreadsheet::amount(balance.not_due),
        ]));
    }
    Ok(sheet.finish())
}
