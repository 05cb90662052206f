//! Whom the bank can pay, the file that it gets, and which files it has paid.

use std::collections::BTreeMap;

use kestrel_lattice::Address;
use rusqlite::{OptionalExtension, params};

use super::{Books, Error, Household, Result, Status};
use crate::cash_out::Batch;
use crate::spreadsheet::{self, Spreadsheet};

impl Household {
    /// Whether the bank may pay it. A closed account's earlier redemptions are still its own.
    pub fn can_cash_out(&self) -> bool {
        !self.details.bank.is_empty() && matches!(self.status, Status::Ok | Status::Replaced)
    }
}

impl Books {
    /// The records that the register has of these stalls. Each comes with the kiosk that the chain shows to have enrolled it.
    ///
    /// Any kiosk can report any account, and a crooked one would get a stall's cash. So each has the bank account that
    /// the agency has entered, or else the one that its own kiosk has reported.
    pub fn stalls(
        &self,
        enrolled_by: &BTreeMap<Address, Option<Address>>,
        agency: Address,
    ) -> Result<BTreeMap<Address, Household>> {
        let (_reading, mut households) = (self.one_moment()?, BTreeMap::new());
        for (stall, kiosk) in enrolled_by {
            let Some(mut household) = self.household(stall)? else { continue };
            let mut query = self.db.prepare_cached(
                "SELECT bank FROM bank_accounts WHERE address = ?1 AND reported_by IN (?2, ?3) ORDER BY reported_by != ?2",
            )?;
            let values = [*stall, agency, kiosk.unwrap_or(agency)].map(|address| address.to_string());
            household.details.bank = query.query_row(values, |row| row.get(0)).optional()?.unwrap_or_default();
            households.insert(*stall, household);
        }
        Ok(households)
    }

    /// The file for the bank. A row's reference depends on the chain alone, so a bank that gets it twice can tell.
    pub fn bank_file(
        &self,
        batch: &Batch,
        payouts: &BTreeMap<Address, u64>,
        households: &BTreeMap<Address, Household>,
    ) -> Result<Vec<u8>> {
        let mut sheet = Spreadsheet::for_machine(&["reference", "name", "account", "amount", "currency", "address"]);
        let currency = self.currency()?;
        for (stall, cents) in payouts {
            let advice =
                "a stall in that batch has no bank account in the register, or is not in order: mend that first";
            let household = households.get(stall).filter(|household| household.can_cash_out());
            let details = &household.ok_or(Error::Refused("no-bank", advice))?.details;
            let address = stall.to_string();
            let reference = format!("K{}-{}", batch.number, address[4..12].to_uppercase());
            sheet.row([&reference, &details.name, &details.bank, &spreadsheet::amount(*cents), &currency, &address]);
        }
        Ok(sheet.finish())
    }

    /// Records that the bank has paid a batch.
    pub fn mark_paid(&self, batch: &Batch, time: u64) -> Result<()> {
        self.db
            .execute("INSERT OR IGNORE INTO paid_batches VALUES (?, ?, ?)", params![batch.number, batch.tag, time])?;
        Ok(())
    }

    /// When each such batch was marked, by its number and its tag.
    pub fn paid_batches(&self) -> Result<BTreeMap<(u32, u32), u64>> {
        let read = |row: &rusqlite::Row| Ok(((row.get(0)?, row.get(1)?), row.get(2)?));
        Ok(BTreeMap::from_iter(self.list("SELECT number, tag, time FROM paid_batches", [], read)?))
    }
}
