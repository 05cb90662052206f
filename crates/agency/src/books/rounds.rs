//! The names of programmes and mints, and the files that programmes have been asked to pay.

use std::collections::BTreeSet;

use kestrel_lattice::{Address, Amount, BlockId};
use kestrel_wallet::names::Series;
use rusqlite::{OptionalExtension, Row, params};
use serde::Serialize;
use utoipa::ToSchema;

use super::{Books, Error, Result};
use crate::catalogue::{Catalogue, Entry};
use crate::grants::{Fault, Grant, Kind, Name, Outcome};

const MOST_LISTED: usize = 100;
const COLUMNS: &str = "id, programme, time, row_count, cents, confirmed, hex(series)";

/// One file that a programme has been asked to pay.
#[derive(Debug, Clone, Serialize, ToSchema)]
#[schema(as = Round)]
pub struct RoundSummary {
    /// Its number in the books.
    pub id: u64,
    /// Its programme's name.
    pub programme: String,
    /// It is the same for all of one programme's files, however its name was typed.
    pub series: String,
    /// When it was first paid, in seconds since 1970.
    pub time: u64,
    /// How many rows it has.
    pub rows: u64,
    /// What they ask for, whether it was paid or not.
    pub cents: u64,
    /// The held-back lines that a person has confirmed.
    pub confirmed: String,
    /// The cents that its programme has paid and not taken back, for this file and any other. Missing while the node may lack some payments.
    pub programme_paid: Option<u64>,
}

/// One row of such a file.
#[derive(Debug, Clone)]
pub struct RoundRow {
    /// Where it starts, from 1.
    pub line: u64,
    /// None if the row could not be read.
    pub grant: Option<(Address, Amount)>,
    /// The office's own reference.
    pub reference: String,
    /// The code of the fault for which it was left out.
    pub fault: Option<String>,
}

/// A row that was left out when its file was last paid.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct LeftOut {
    /// The programme's name.
    pub programme: String,
    /// When its file was first paid, in seconds since 1970.
    pub time: u64,
    /// The row's line.
    pub line: u64,
    /// What it asked for.
    pub cents: u64,
    /// Its code, as in a dry run.
    pub fault: String,
}

impl RoundRow {
    /// A row that could not be read.
    pub fn unread(line: u64, fault: Fault) -> Self {
        Self { line, grant: None, reference: String::new(), fault: Some(fault.code().into()) }
    }

    /// A sound row, and what is to be done with it.
    pub fn judged(Grant { line, to, amount, reference, .. }: Grant, outcome: &Outcome) -> Self {
        let fault = outcome.faults().first().map(|fault| fault.code().into());
        Self { line, grant: Some((to, amount)), reference, fault }
    }
}

impl LeftOut {
    /// Its programme on the chain.
    pub fn series(&self) -> Series {
        Name::new(Kind::Programme, &self.programme).series()
    }
}

impl Books {
    /// The names of the programmes and mints.
    pub fn catalogue(&self) -> Result<Catalogue> {
        let entries =
            self.list("SELECT kind = 'mint', name, time, began_after_upgrade FROM names ORDER BY id", [], |row| {
                let (is_mint, name, created, began_after_upgrade) = row.try_into()?;
                Ok(Entry {
                    kind: if is_mint { Kind::Mint } else { Kind::Programme },
                    name,
                    created,
                    began_after_upgrade,
                })
            })?;
        Ok(Catalogue { entries })
    }

    /// Writes what has been added to or changed in those.
    pub fn save_catalogue(&mut self, catalogue: &Catalogue) -> Result<()> {
        let db = self.db.transaction()?;
        for Entry { kind, name, created, began_after_upgrade } in &catalogue.entries {
            db.execute(
                "INSERT INTO names (kind, name, time, began_after_upgrade) VALUES (?1, ?2, ?3, ?4)
                 ON CONFLICT DO UPDATE SET began_after_upgrade = ?4",
                params![if *kind == Kind::Mint { "mint" } else { "programme" }, name, created, began_after_upgrade],
            )?;
        }
        Ok(db.commit()?)
    }

    /// Records a file before any of it is signed. Paying the same file again updates its round.
    pub fn record_round(
        &mut self,
        programme: &Name,
        (file_hash, confirmed): ([u8; 32], &str),
        mut rows: Vec<RoundRow>,
        time: u64,
    ) -> Result<()> {
        rows.sort_unstable_by_key(|row| row.line);
        let db = self.db.unchecked_transaction()?;
        let erased = BTreeSet::from_iter(self.list("SELECT account FROM erasures", [], |row| row.get(0).map(Address))?);
        let cents = crate::sum(rows.iter().filter_map(|row| Some(row.grant?.1.cents()))).min(i64::MAX as u64);
        let round: u64 = db.query_row(
            "INSERT INTO rounds (series, programme, file_hash, time, confirmed, row_count, cents)
             VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7)
             ON CONFLICT DO UPDATE SET confirmed = iif(?5 = '', confirmed, ?5), cents = max(cents, ?7) RETURNING id",
            params![programme.series().0, programme.text(), file_hash, time, confirmed, rows.len(), cents],
            |row| row.get(0),
        )?;
        // A row that could not be read before may be sound now, since the books' currency has changed.
        let mut upsert = db.prepare(
            "INSERT INTO round_rows VALUES (?1, ?2, ?3, ?4, ?5, ?6) ON CONFLICT DO UPDATE
             SET address = coalesce(?3, address), cents = coalesce(?4, cents), reference = iif(?3 IS NULL, reference, ?5), fault = ?6
             WHERE fault IS NOT ?6 OR address IS NULL",
        )?;
        for RoundRow { line, grant, reference, fault } in rows {
            let reference = match grant {
                Some((to, _)) if erased.contains(&to) => {
                    self.erase_reference((round, line), programme, &to, &reference)?
                }
                _ => &reference,
            };
            let (address, cents) = grant.map(|(address, amount)| (address.0, amount.cents())).unzip();
            upsert.execute(params![round, line, address, cents, reference, fault])?;
        }
        drop(upsert);
        Ok(db.commit()?)
    }

    /// The last hundred rounds, the latest first.
    pub fn rounds(&self) -> Result<Vec<RoundSummary>> {
        self.list(&format!("SELECT {COLUMNS} FROM rounds ORDER BY id DESC LIMIT {MOST_LISTED}"), [], summary)
    }

    /// The programmes that have had a file with so many rows, for so many cents.
    pub fn programmes_with_round(&self, rows: usize, cents: u64) -> Result<BTreeSet<Series>> {
        let query = "SELECT series FROM rounds WHERE row_count = ? AND cents = ?";
        Ok(self
            .list(query, params![rows, cents.min(i64::MAX as u64)], |row| row.get(0).map(Series))?
            .into_iter()
            .collect())
    }

    /// One round, with its rows by line.
    pub fn round(&self, id: u32) -> Result<(RoundSummary, Vec<RoundRow>)> {
        ["rounds", "round_rows"].into_iter().try_for_each(|table| self.check_integrity(table))?;
        let round =
            self.db.query_row(&format!("SELECT {COLUMNS} FROM rounds WHERE id = ?"), [id], summary).optional()?;
        let query = "SELECT line, address, cents, reference, fault FROM round_rows WHERE round = ? ORDER BY line";
        let rows = self.list(query, [id], |row| {
            let (line, address, cents, reference, fault): (_, Option<[u8; 32]>, Option<u64>, _, _) = row.try_into()?;
            let grant = address.map(Address).zip(cents.and_then(|cents| cents.try_into().ok()));
            Ok(RoundRow { line, grant, reference, fault })
        })?;
        Ok((round.ok_or(Error::Refused("no-round", "the books have no such round"))?, rows))
    }

    /// Whether the books have lost one of these accounts, which a programme has paid. They then cannot tell who is its duplicate.
    ///
    /// An agency may pay files without the register. So unless the programme `needs_register`, an empty register has lost nobody,
    /// and an account need only be in a round of the programme.
    pub fn have_lost_any(&self, programme: &Name, paid: Vec<Address>, needs_register: bool) -> Result<bool> {
        let _reading = self.one_moment()?;
        if !needs_register && !self.db.prepare("SELECT 1 FROM households")?.exists([])? {
            return Ok(false);
        }
        self.lack_round_of_any(programme, self.unregistered(paid)?)
    }

    /// Whether the books have lost a round that paid these accounts, and the register lacks one of the `listed` ones. That may be
    /// a duplicate that the round left out, and whose kiosk's list has yet to come again.
    pub fn may_have_lost_duplicate(&self, programme: &Name, paid: &[Address], listed: Vec<Address>) -> Result<bool> {
        let _reading = self.one_moment()?;
        Ok(self.lack_round_of_any(programme, paid.iter().map(|it| it.0).collect())?
            && !self.unregistered(listed)?.is_empty())
    }

    fn unregistered(&self, accounts: Vec<Address>) -> Result<BTreeSet<[u8; 32]>> {
        let mut is_registered = self.db.prepare("SELECT 1 FROM households WHERE address = ?")?;
        let mut strangers = BTreeSet::new();
        for account in accounts {
            if !is_registered.exists([account.to_string()])? {
                strangers.insert(account.0);
            }
        }
        Ok(strangers)
    }

    fn lack_round_of_any(&self, programme: &Name, mut strangers: BTreeSet<[u8; 32]>) -> Result<bool> {
        if strangers.is_empty() {
            return Ok(false);
        }
        let in_rounds =
            "SELECT address FROM rounds JOIN round_rows ON round = id WHERE series = ? AND address IS NOT NULL";
        for payee in self.list(in_rounds, [programme.series().0], |row| row.get::<_, [u8; 32]>(0))? {
            strangers.remove(&payee);
        }
        Ok(!strangers.is_empty())
    }

    /// Records that a person has confirmed a grant in view of these sends of kiosks.
    pub fn decide_kiosk_payments(&mut self, sends: &[BlockId]) -> Result<()> {
        let db = self.db.transaction()?;
        for send in sends {
            let insert = "INSERT OR IGNORE INTO decided_kiosk_payments SELECT ?, coalesce(max(id), 0) FROM names";
            db.execute(insert, [send.to_string()])?;
        }
        Ok(db.commit()?)
    }

    /// Those that were decided before this programme was created. Any other may have been made in place of its grant.
    pub fn kiosk_payments_decided_before(&self, programme: &Name) -> Result<BTreeSet<BlockId>> {
        self.check_integrity("decided_kiosk_payments")?;
        let names = self.list("SELECT id, name FROM names WHERE kind = 'programme' ORDER BY id", [], |row| {
            <(i64, String)>::try_from(row)
        })?;
        let own = names.iter().find(|(_, name)| Name::new(Kind::Programme, name).series() == programme.series());
        let query = "SELECT send FROM decided_kiosk_payments WHERE last_name < ?";
        let sends = self.list(query, [own.map_or(i64::MAX, |(id, _)| *id)], |row| row.get::<_, String>(0))?;
        sends.iter().map(|send| send.parse().map_err(|_| Error::Damaged)).collect()
    }

    /// The last hundred rows for this account that were left out, the latest first.
    pub fn left_out(&self, address: &Address) -> Result<Vec<LeftOut>> {
        let query = "SELECT programme, time, line, round_rows.cents, fault FROM round_rows JOIN rounds ON round = id
                     WHERE address = ? AND fault IS NOT NULL ORDER BY round DESC, line LIMIT ?";
        self.list(query, params![address.0, MOST_LISTED], |row| {
            let (programme, time, line, cents, fault) = row.try_into()?;
            Ok(LeftOut { programme, time, line, cents, fault })
        })
    }
}

fn summary(row: &Row) -> rusqlite::Result<RoundSummary> {
    let (id, programme, time, rows, cents, confirmed, series) = row.try_into()?;
    Ok(RoundSummary { id, programme, series, time, rows, cents, confirmed, programme_paid: None })
}
