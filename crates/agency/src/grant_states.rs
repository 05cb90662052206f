//! What has become of a grant, and a round as a file with each row's payment, date and state.

use std::collections::BTreeMap;

use jiff::tz::TimeZone;
use kestrel_lattice::debts::{Debts, MOST_HEIRS};
use kestrel_lattice::{Acct, Address, Amount, BlockId, BlockStore, Lattice, LocalBody};
use kestrel_wallet::names::{AgencyPayment, AgencyRecord, Series};

use crate::books::{Books, Error, RoundRow};
use crate::grants::{Fault, Kind};
use crate::paid_ahead::day_of;
use crate::returns::LastReturns;
use crate::spreadsheet::{self, Spreadsheet};

const TAKEN_BACK: &str = "taken-back";

/// A grant on the agency's winning chain.
#[derive(Debug, Clone, Copy)]
pub struct PaidGrant {
    /// Its send.
    pub id: BlockId,
    /// How much.
    pub amount: Amount,
    /// The agency's clock, in seconds since 1970.
    pub time: u64,
    /// If it is paid ahead, the minute in which its day begins.
    pub due: Option<u32>,
    /// `sent` until it is final, then `not-due` until any due date, then `uncollected` until the payee's phone claims it, and then `collected`. `forwarded` if the
    /// ledger has passed it to a closed account's heir, `taken-back` if it has reached the agency so, with no heir claiming it, `given-back` once
    /// the agency has [returned](crate::returns) that account's balance, and `unfunded` or `rejected` if it has failed.
    pub state: &'static str,
}

impl PaidGrant {
    /// How this payment stands.
    pub fn of(record: &AgencyRecord<impl BlockStore>, payment: &AgencyPayment) -> Self {
        let last = returned_by(record.lattice, payment).unwrap_or(payment.to);
        Self::with_returns(record.lattice, &LastReturns::of(record, [last]), payment, record.owner.today())
    }

    /// The same for a caller that has no record.
    pub fn with_returns(
        lattice: &Lattice<impl BlockStore>,
        returns: &LastReturns,
        payment: &AgencyPayment,
        today: u32,
    ) -> Self {
        let status = lattice.status(payment.at);
        let last = returned_by(lattice, payment);
        let state = match (Fault::of_verdict(status.verdict), lattice.claim(payment.at)) {
            (Some(fault), _) => fault.code(),
            (None, Some(_)) if returns.covers(last.unwrap_or(payment.to), payment) => "given-back",
            (None, Some(_)) if last.is_some() => TAKEN_BACK,
            (None, Some(claim)) if lattice.is_past_close(claim) => "forwarded",
            (None, Some(_)) => "collected",
            (None, None) if status.is_final && payment.due > Some(today) => "not-due",
            (None, None) if status.is_final => "uncollected",
            (None, None) => "sent",
        };
        let time = u64::from(payment.minute.unwrap_or(0)) * 60;
        Self { id: lattice.id(payment.at), amount: payment.amount, time, due: payment.due, state }
    }

    /// The day on which it falls due there, if it is paid ahead.
    pub fn due_on(&self, zone: &TimeZone) -> Option<String> {
        self.due.map(|minute| day_of(minute, zone))
    }

    /// The cents that have come back to the agency: all of it, or none.
    pub fn taken_back(&self) -> u64 {
        if self.state == TAKEN_BACK { self.amount.cents() } else { 0 }
    }

    /// All that programmes have paid one account, the latest first. An earlier version's payments have no series.
    pub fn all_to(record: &AgencyRecord<impl BlockStore>, payee: &Address) -> Vec<(Option<Series>, Self)> {
        let mut grants = Vec::from_iter(record.unnamed_payments(payee).map(|it| (None, Self::of(record, &it))));
        for series in record.totals().into_keys().filter(|series| Kind::Programme.includes(series)) {
            let payments = record.payments(&series, payee);
            grants.extend(payments.values().map(|payment| (Some(series), Self::of(record, payment))));
        }
        grants.sort_by_key(|(_, grant)| std::cmp::Reverse(grant.id.seq));
        grants
    }
}

/// The closed account that has forwarded a grant to the agency, if neither its payee's phone nor an heir's has claimed it.
fn returned_by(lattice: &Lattice<impl BlockStore>, grant: &AgencyPayment) -> Option<Acct> {
    let (mut send, mut account) = (grant.at, grant.to);
    for _ in 0..MOST_HEIRS {
        let heir = lattice.heir(account)?;
        let claim = lattice.claim(send).filter(|claim| lattice.is_past_close(*claim))?;
        if lattice.address(heir) == lattice.network().agency_address() {
            return Some(account);
        }
        let mut later = lattice.winners(account).iter_from(lattice.fields(claim).seq + 1);
        (send, account) = (later.find(|at| matches!(lattice.fields(*at).body, LocalBody::Send { .. }))?, heir);
    }
    None
}

/// One programme's grants that nobody collected, and that went back to the agency.
#[derive(Debug, Clone, Copy, Default)]
pub struct TakenBack {
    /// How many.
    pub payments: usize,
    /// Their sum.
    pub cents: u64,
}

impl TakenBack {
    /// For each programme that has any.
    pub fn by_programme(record: &AgencyRecord<impl BlockStore>) -> BTreeMap<Series, Self> {
        let (lattice, mut taken_back) = (record.lattice, BTreeMap::<Series, Self>::new());
        let Some(agency) = lattice.account(&lattice.network().agency_address()) else { return taken_back };
        let programmes = Vec::from_iter(record.totals().into_keys().filter(|series| Kind::Programme.includes(series)));
        for account in Debts::new(lattice).predecessors(agency).into_iter().map(|account| lattice.address(account)) {
            for series in &programmes {
                let payments = record.payments(series, &account).into_values();
                for grant in payments.map(|it| PaidGrant::of(record, &it)).filter(|it| it.state == TAKEN_BACK) {
                    let total = taken_back.entry(*series).or_default();
                    total.payments += 1;
                    total.cents = total.cents.saturating_add(grant.amount.cents());
                }
            }
        }
        taken_back
    }
}

/// What has become of a row: its grant, or the fault for which it has none, or neither if it is simply still due.
pub type RowState = Result<PaidGrant, Option<Fault>>;

/// The file of a round. `state_of` gives the state of the row on a line.
pub fn round_report(
    books: &Books,
    programme: &str,
    rows: &[RoundRow],
    zone: &TimeZone,
    state_of: impl Fn(u64) -> RowState,
) -> Result<Vec<u8>, Error> {
    let mut sheet = Spreadsheet::new(&[
        ("programme", "#activity+name"),
        ("line", "#meta+line"),
        ("reference", "#meta+id"),
        ("household", "#beneficiary+name"),
        ("place", "#loc+name"),
        ("address", "#beneficiary+code"),
        ("amount", "#value"),
        ("currency", "#currency+code"),
        ("state", "#status"),
        ("reason", "#status+reason"),
        ("date", "#date"),
        ("payment", "#meta+payment"),
        ("due_on", "#date+due"),
    ]);
    let (currency, _reading) = (books.currency()?, books.one_moment()?);
    for RoundRow { line, grant, reference, fault } in rows {
        let details = grant.map(|(address, _)| books.details(&address)).transpose()?.flatten().unwrap_or_default();
        let (address, amount) = grant.map(|(to, amount)| (to.to_string(), spreadsheet::amount(amount.cents()))).unzip();
        let due_on = state_of(*line).ok().and_then(|paid| paid.due_on(zone)).unwrap_or_default();
        let (state, reason, date, id) = match state_of(*line) {
            Ok(paid) => (paid.state, "", spreadsheet::date_in(paid.time, zone), paid.id.to_string()),
            Err(now) => {
                ("not-paid", now.map(Fault::code).or(fault.as_deref()).unwrap_or(""), String::new(), String::new())
            }
        };
        let (line, address, amount) = (line.to_string(), address.unwrap_or_default(), amount.unwrap_or_default());
        let household = [programme, &line, reference, &details.name, &details.place, &address];
        sheet.row(household.into_iter().chain([&amount, &currency, state, reason, &date, &id, &due_on]));
    }
    Ok(sheet.finish())
}
