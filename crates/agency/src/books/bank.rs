//! Whom the bank can pay, the file that it gets, and which files it has paid.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::Address;
use rusqlite::{OptionalExtension, params};

use super::{Books, Error, Household, Result, Status, spelling};
use crate::cash_out::{BankFiles, Batch, DoubtfulSum, Payout, Withheld};
use crate::spreadsheet::{self, Spreadsheet};

const NO_RECORD: Error = Error::Refused(
    "no-record",
    "the books lack the bank accounts of that batch: restore a backup that has them, or approve those of the register for a copy",
);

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

    fn corrected_bank_account(&self, stall: &str) -> Result<Option<String>> {
        let corrected = "SELECT bank FROM corrections WHERE address = ? AND bank IS NOT NULL ORDER BY id DESC";
        Ok(self.db.prepare_cached(corrected)?.query_row([stall], read_account_number).optional()?)
    }

    fn bank_account(&self, stall: &str, agency: Address, kiosk: Option<Address>) -> Result<String> {
        if let Some(bank) = self.corrected_bank_account(stall)? {
            return Ok(bank);
        }
        // What a closed kiosk says counts only for a record that a person must decide about for that reason.
        let reported = "SELECT bank FROM bank_accounts JOIN households USING (address)
                        WHERE address = ? AND reported_by = ? AND bank_accounts.is_doubted <= households.is_doubted";
        for reporter in [Some(agency), kiosk].into_iter().flatten() {
            match &self.list(reported, [stall, &reporter.to_string()], read_account_number)?[..] {
                [] => {}
                [bank] => return Ok(bank.clone()),
                // A kiosk never changes a record, and a thief of its key can give one any date. So the agency must choose.
                _ => break,
            }
        }
        Ok(String::new())
    }

    /// Records the bank accounts of the batch with this tag, before it is signed.
    pub fn record_batch(&mut self, tag: u32, stalls: &[Household]) -> Result<()> {
        ["bank_accounts", "corrections"].into_iter().try_for_each(|table| self.check_integrity(table))?;
        let db = self.db.transaction()?;
        for Household { address, details, .. } in stalls {
            let mut insert = db.prepare_cached("INSERT INTO transfers VALUES (?, ?, ?, ?, NULL)")?;
            insert.execute(params![tag, address, details.name, details.bank])?;
        }
        Ok(db.commit()?)
    }

    /// Records the accounts that have been approved anew for copies of a batch that the books lack. It changes no recorded row.
    pub fn record_lost_batch(&mut self, tag: u32, stalls: &[Household]) -> Result<()> {
        ["bank_accounts", "corrections", "settings"].into_iter().try_for_each(|table| self.check_integrity(table))?;
        // With their currency the rows are fixed, so the copy is not taken for a first file.
        let (currency, db) = (self.currency()?, self.db.transaction()?);
        for Household { address, details, .. } in stalls {
            let mut insert = db.prepare_cached("INSERT OR IGNORE INTO transfers VALUES (?, ?, ?, ?, ?)")?;
            insert.execute(params![tag, address, details.name, details.bank, currency])?;
        }
        Ok(db.commit()?)
    }

    /// Whether the books have the bank accounts of the batch with this tag.
    pub fn has_batch(&self, tag: u32) -> Result<bool> {
        Ok(self.db.prepare("SELECT 1 FROM transfers WHERE tag = ?")?.exists([tag])?)
    }

    /// The file for the bank. A row's reference depends on the chain alone, so a bank that gets it twice can tell.
    ///
    /// It has the accounts that were approved, unless the agency has corrected one before the first file. Every copy is the same.
    /// Books that lack the batch give no file until [`Self::record_lost_batch`].
    pub fn bank_file(
        &self,
        batch: &Batch,
        payouts: &BTreeMap<Address, Payout>,
        households: &BTreeMap<Address, Household>,
    ) -> Result<Vec<u8>> {
        let mut sheet = Spreadsheet::for_machine(&["reference", "name", "account", "amount", "currency", "address"]);
        let writing = self.db.unchecked_transaction()?;
        for table in ["transfers", "corrections", "bank_accounts", "settings"] {
            self.check_integrity(table)?;
        }
        // A row that may have been in a file keeps its sum.
        let withhold = "INSERT OR IGNORE INTO withheld SELECT ?, tag, address, ? FROM transfers
                        WHERE tag = ? AND address = ? AND currency IS NULL";
        for (stall, payout) in payouts.iter().filter(|(_, payout)| payout.voided > 0) {
            self.db.execute(withhold, params![batch.number, payout.voided, batch.tag, stall.to_string()])?;
        }
        if self.db.prepare("SELECT 1 FROM transfers WHERE tag = ? AND currency IS NULL")?.exists([batch.tag])? {
            self.record_original(batch.tag)?;
        }
        let withheld = self.withheld()?;
        for (stall, payout) in payouts {
            let (name, bank, currency) = self.fix_transfer(batch.tag, stall, households.get(stall))?;
            let cents =
                payout.retired.saturating_sub(withheld.get(&(batch.number, batch.tag, *stall)).copied().unwrap_or(0));
            if cents == 0 {
                continue;
            }
            let (address, account) = (stall.to_string(), spelling::account_number(&bank));
            let reference = format!("K{}-{}", batch.number, address[4..12].to_uppercase());
            sheet.row([&reference, &name, &account, &spreadsheet::amount(cents), &currency, &address]);
        }
        writing.commit()?;
        Ok(sheet.finish())
    }

    /// What files have left out, because a new ledger key had voided it.
    pub fn withheld(&self) -> Result<Withheld> {
        self.check_integrity("withheld")?;
        let mut withheld = Withheld::new();
        let rows = self.list("SELECT * FROM withheld", [], |row| <(u32, u32, String, u64)>::try_from(row))?;
        for (number, tag, stall, cents) in rows {
            withheld.insert((number, tag, stall.parse().map_err(|_| Error::Damaged)?), cents);
        }
        Ok(withheld)
    }

    /// Records that a batch's first file has been made from these books. After a restart that is given as a copy.
    pub fn record_original(&self, tag: u32) -> Result<()> {
        self.db.execute("INSERT OR IGNORE INTO originals VALUES (?)", [tag])?;
        Ok(())
    }

    /// The tags of those batches.
    pub fn originals(&self) -> Result<BTreeSet<u32>> {
        self.check_integrity("originals")?;
        Ok(BTreeSet::from_iter(self.list("SELECT tag FROM originals", [], |row| row.get(0))?))
    }

    /// That, with [`Self::withheld`].
    pub fn bank_files(&self) -> Result<BankFiles> {
        Ok(BankFiles { withheld: self.withheld()?, originals: self.originals()? })
    }

    /// Records a person's word on whether the stall has had that cash.
    pub fn decide_sum(&self, sum: &DoubtfulSum, was_paid: bool) -> Result<()> {
        let ((number, tag, stall), cents) = (sum.row, if was_paid { 0 } else { sum.voided });
        let insert = "INSERT OR IGNORE INTO withheld VALUES (?, ?, ?, ?)";
        self.db.execute(insert, params![number, tag, stall.to_string(), cents])?;
        Ok(())
    }

    /// The name, the bank account and the currency of one row, which cannot change afterwards.
    fn fix_transfer(&self, tag: u32, stall: &Address, now: Option<&Household>) -> Result<(String, String, String)> {
        let address = stall.to_string();
        let mut query =
            self.db.prepare_cached("SELECT name, bank, currency FROM transfers WHERE tag = ? AND address = ?")?;
        let (name, bank) = match (query.query_row(params![tag, address], |row| row.try_into()).optional()?, now) {
            (Some((name, bank, Some(currency))), _) => return Ok((name, bank, currency)),
            (Some((name, approved, None)), _) => {
                let name = now.map_or(name, |household| household.details.name.clone());
                (name, self.corrected_bank_account(&address)?.unwrap_or(approved))
            }
            (None, _) => return Err(NO_RECORD),
        };
        if bank.is_empty() {
            return Err(Error::NoBank(*stall));
        }
        let currency = self.currency()?;
        let mut fix = self.db.prepare_cached("INSERT OR REPLACE INTO transfers VALUES (?, ?, ?, ?, ?)")?;
        fix.execute(params![tag, address, name, bank, currency])?;
        Ok((name, bank, currency))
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

/// It is stored as it was typed. Whoever approves it must see what the bank gets, and a direction mark would reverse its digits.
fn read_account_number(row: &rusqlite::Row) -> rusqlite::Result<String> {
    Ok(spelling::account_number(&row.get::<_, String>(0)?))
}
