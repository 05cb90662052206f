//! Whom the bank can pay, the file that it gets, and which files it has paid.

use std::collections::BTreeMap;

use kestrel_lattice::Address;
use rusqlite::{OptionalExtension, params};

use super::{Books, Error, Household, Result, Status, spelling};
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
            household.details.bank = self.bank_account(&household.address, agency, *kiosk)?;
            households.insert(*stall, household);
        }
        Ok(households)
    }

    fn bank_account(&self, stall: &str, agency: Address, kiosk: Option<Address>) -> Result<String> {
        let corrected = "SELECT bank FROM corrections WHERE address = ? AND bank IS NOT NULL ORDER BY id DESC";
        if let Some(bank) = self.db.prepare_cached(corrected)?.query_row([stall], |row| row.get(0)).optional()? {
            return Ok(bank);
        }
        // What a closed kiosk says counts only for a record that a person must decide about for that reason.
        let reported = "SELECT bank FROM bank_accounts JOIN households USING (address)
                        WHERE address = ? AND reported_by = ? AND bank_accounts.is_doubted <= households.is_doubted";
        for reporter in [Some(agency), kiosk].into_iter().flatten() {
            match &self.list(reported, [stall, &reporter.to_string()], |row| row.get::<_, String>(0))?[..] {
                [] => {}
                [bank] => return Ok(bank.clone()),
                // A kiosk never changes a record, and a thief of its key can give one any date. So the agency must choose.
                _ => break,
            }
        }
        Ok(String::new())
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
            let account = spelling::account_number(&details.bank);
            sheet.row([&reference, &details.name, &account, &spreadsheet::amount(*cents), &currency, &address]);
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
