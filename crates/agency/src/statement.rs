//! Every final grant between two dates, as a donor asks for it. It is read from the chain, so it needs no round in the books.

use std::collections::BTreeMap;
use std::ops::Range;

use jiff::tz::TimeZone;
use kestrel_lattice::{Address, BlockStore, Lattice, Purpose};
use kestrel_wallet::name_key::NameKey;
use kestrel_wallet::names::{AgencyPayment, AgencyRecord, Series};

use crate::PaidGrant;
use crate::books::{Books, Details, Error};
use crate::grants::Kind;
use crate::returns::LastReturns;
use crate::spreadsheet::{self, Spreadsheet};

/// Reads the agency's anchored chain, a slice at a time.
pub struct Statement {
    /// In seconds since 1970.
    period: Range<u64>,
    /// The sequence numbers that are left.
    blocks: Range<u32>,
    /// Whether a named payment has been read. Earlier versions paid their grants without names.
    has_names: bool,
    key: NameKey,
    returns: LastReturns,
    today: u32,
}

/// One grant in it.
pub struct StatementRow {
    /// None if an earlier version paid it.
    series: Option<Series>,
    payee: Address,
    grant: PaidGrant,
}

impl Statement {
    /// Of the grants that are final now, and that the agency's clock dated within `period`.
    pub fn start(record: &AgencyRecord<impl BlockStore>, period: Range<u64>) -> Self {
        let (lattice, key) = (record.lattice, record.owner.name_key());
        let agency = lattice.account(&lattice.network().agency_address());
        let blocks = 0..agency.map_or(0, |agency| lattice.anchored(agency));
        Self { period, blocks, has_names: false, key, returns: LastReturns::all(record), today: record.owner.today() }
    }

    /// The grants among the next `most` blocks. None after the last.
    pub fn step(&mut self, lattice: &Lattice<impl BlockStore>, most: usize) -> Option<Vec<StatementRow>> {
        let agency = lattice.account(&lattice.network().agency_address()).filter(|_| !self.blocks.is_empty())?;
        let (count, mut rows) = (most.min(self.blocks.len()), Vec::new());
        for at in lattice.winners(agency).iter_from(self.blocks.start).take(count) {
            let Some(payment) = AgencyPayment::at(lattice, at) else { continue };
            let series = payment.name.map(|name| self.key.decrypt(name.series));
            self.has_names |= series.is_some();
            let is_grant = match &series {
                Some(series) => Kind::Programme.includes(series) || payment.for_send.is_some(),
                None => !self.has_names && Purpose::is_ordinary(lattice.purpose(at)),
            };
            if is_grant && payment.minute.is_some_and(|minute| self.period.contains(&(u64::from(minute) * 60))) {
                let (payee, grant) = (
                    lattice.address(payment.to),
                    PaidGrant::with_returns(lattice, &self.returns, &payment, self.today),
                );
                rows.push(StatementRow { series, payee, grant });
            }
        }
        self.blocks.start += count as u32;
        Some(rows)
    }

    /// The file's first lines.
    pub fn header() -> Vec<u8> {
        let columns = [
            ("date", "#date"),
            ("programme", "#activity+name"),
            ("household", "#beneficiary+name"),
            ("place", "#loc+name"),
            ("people", "#reached+individuals"),
            ("address", "#beneficiary+code"),
            ("amount", "#value"),
            ("currency", "#currency+code"),
            ("state", "#status"),
            ("payment", "#meta+payment"),
            ("taken_back", "#value+returned"),
            ("due_on", "#date+due"),
        ];
        Spreadsheet::new(&columns).finish()
    }

    /// The lines of these rows.
    pub fn lines(books: &Books, rows: &[StatementRow], zone: &TimeZone) -> Result<Vec<u8>, Error> {
        let (catalogue, currency, _reading) = (books.catalogue()?, books.currency()?, books.one_moment()?);
        let (mut sheet, mut programmes) = (Spreadsheet::continued(), BTreeMap::new());
        for StatementRow { series, payee, grant } in rows {
            let programme = programmes
                .entry(series)
                .or_insert_with(|| series.and_then(|series| catalogue.name_of(&series)).unwrap_or_default());
            let details = books.details(payee)?;
            let people =
                details.as_ref().and_then(Details::known_members).map(|people| people.to_string()).unwrap_or_default();
            let (details, date) = (details.unwrap_or_default(), spreadsheet::date_in(grant.time, zone));
            let (payee, id) = (payee.to_string(), grant.id.to_string());
            // A donor adds up the amounts, so they leave out what has come back.
            let amount = spreadsheet::amount(grant.amount.cents() - grant.taken_back());
            sheet.row([
                date.as_str(),
                programme,
                &details.name,
                &details.place,
                &people,
                &payee,
                &amount,
                &currency,
                grant.state,
                &id,
                &spreadsheet::amount(grant.taken_back()),
                &grant.due_on(zone).unwrap_or_default(),
            ]);
        }
        Ok(sheet.finish())
    }
}
