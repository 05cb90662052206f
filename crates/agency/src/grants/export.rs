//! The rows of an export's files, which make losses good.

use csv::StringRecord;
use kestrel_lattice::{Address, Amount, Network};

use super::file::Rows;
use super::sheet::{self, Row, Sheet};
use super::{Fault, Grant, Purpose, columns};
use crate::compensation::{DECISIONS_HEADER, Decision};
use crate::payout::{Cause, Compensation};

/// Reads an export's losses, decisions or forfeits.
pub(super) fn read(network: &Network, sheet: &Sheet, rows: &mut Rows) {
    let is_forfeits = columns::is_forfeits(&sheet.header);
    for row in sheet.rows() {
        let export = ExportRow { header: &sheet.header, row: &row };
        let read = if row.has_open_quote {
            Err(Fault::Quote)
        } else if export.pays_nothing() {
            continue;
        } else if row.cells.len() != sheet.header.len() {
            Err(Fault::Columns)
        } else if is_forfeits {
            export.forfeit()
        } else {
            export.loss(network)
        };
        rows.add(row.line, read);
    }
}

struct ExportRow<'a> {
    header: &'a StringRecord,
    row: &'a Row,
}

impl ExportRow<'_> {
    /// A blank line, a victim with no share of the cap, or a forfeit that is all set aside.
    fn pays_nothing(&self) -> bool {
        let is_set_aside = !self.text("bearer").is_empty() && self.text("lost") == "0";
        self.row.filled().next().is_none() || is_set_aside || self.text("cents") == "0"
    }

    fn loss(&self, network: &Network) -> Result<Grant, Fault> {
        let (to, amount) = (self.address("address")?, self.amount("cents")?);
        Ok(Grant { line: self.row.line, to, amount, purpose: Purpose::Compensation(self.compensation(network)?) })
    }

    fn compensation(&self, network: &Network) -> Result<Compensation, Fault> {
        let cause = Cause::cheat(&self.address("double_spender")?);
        if columns::named(self.header, "cap").is_some() {
            return Ok(Compensation { cause, cap: Some(self.cents("cap")?) });
        }
        let signed = DECISIONS_HEADER.split(',').map(|name| self.field(name));
        let signed = Vec::from_iter(signed).try_into().expect("a decision has seven columns");
        Decision::read(network, signed).ok_or(Fault::Unapproved)?;
        Ok(Compensation { cause, cap: None })
    }

    /// See [`crate::Forfeit::owed`]. What the send has forfeited is the cap, so no money is paid out twice.
    fn forfeit(&self) -> Result<Grant, Fault> {
        let (to, amount) = if self.text("bearer").is_empty() {
            (self.address("payee")?, self.amount("forfeited")?)
        } else {
            (self.address("bearer")?, self.amount("lost")?)
        };
        let cause = Cause::forfeit(&self.text("send").parse().map_err(|_| Fault::Address)?);
        let compensation = Compensation { cause, cap: Some(self.cents("forfeited")?) };
        Ok(Grant { line: self.row.line, to, amount, purpose: Purpose::Compensation(compensation) })
    }

    /// Empty if there is no such column.
    fn field(&self, name: &str) -> &str {
        columns::named(self.header, name).and_then(|column| self.row.cells.get(column)).unwrap_or_default()
    }

    fn text(&self, name: &str) -> &str {
        sheet::clean(self.field(name))
    }

    fn address(&self, name: &str) -> Result<Address, Fault> {
        self.text(name).parse().map_err(|_| Fault::Address)
    }

    fn cents(&self, name: &str) -> Result<u64, Fault> {
        self.text(name).parse().map_err(|_| Fault::Amount)
    }

    fn amount(&self, name: &str) -> Result<Amount, Fault> {
        self.cents(name)?.try_into().map_err(|_| Fault::Amount)
    }
}
