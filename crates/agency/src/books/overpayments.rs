//! Grants that made a missing send good. If that send arrives after all, its payee has been overpaid.

use kestrel_lattice::{Address, BlockId};
use kestrel_wallet::names::Series;
use rusqlite::params;

use super::{Books, Error, Result};

/// Its series, payee, reference and cents.
type RowForSend = ([u8; 24], [u8; 32], String, u64);

/// A row of a round whose reference is a send.
#[derive(Debug, Clone, Copy)]
pub struct GrantForSend {
    /// Its programme.
    pub series: Series,
    /// Whom it pays.
    pub payee: Address,
    /// Its reference.
    pub send: BlockId,
    /// Its amount.
    pub cents: u64,
}

impl Books {
    /// Those that were due or paid, and about which nobody has decided since.
    pub fn grants_for_sends(&self) -> Result<Vec<GrantForSend>> {
        let mut is_decided =
            self.db.prepare("SELECT 1 FROM decided_overpayments WHERE address = ? AND reference = ?")?;
        let mut grants = Vec::new();
        for (series, payee, reference, cents) in self.rows_for_sends()? {
            if let Ok(send) = reference.parse::<BlockId>()
                && !is_decided.exists(params![payee, send.to_string()])?
            {
                grants.push(GrantForSend { series: Series(series), payee: Address(payee), send, cents });
            }
        }
        Ok(grants)
    }

    /// A round that cannot be read counts as lost, and stops no payment. Books that were damaged before their upgrade may lack the index.
    fn rows_for_sends(&self) -> Result<Vec<RowForSend>> {
        let read = |index: &str, condition: &str| {
            let query = format!(
                "SELECT series, address, reference, round_rows.cents FROM round_rows {index} JOIN rounds ON round = id
                 WHERE length(reference) > 100 AND fault IS NULL {condition}"
            );
            self.list(&query, [], |row| RowForSend::try_from(row))
        };
        if self.db.prepare("SELECT 1 FROM sqlite_schema WHERE name = 'rows_for_sends'")?.exists([])? {
            match read("INDEXED BY rows_for_sends", "") {
                Err(Error::Damaged) => {}
                found => return found,
            }
        }
        let mut rows = Vec::new();
        for round in none_if_damaged(self.list("SELECT id FROM rounds", [], |row| row.get::<_, u64>(0)))? {
            rows.extend(none_if_damaged(read("", &format!("AND round = {round}")))?);
        }
        Ok(rows)
    }

    /// Records that a person who was told of these has decided what their payees get.
    pub fn decide_overpayments(&self, grants: &[GrantForSend]) -> Result<()> {
        for GrantForSend { payee, send, .. } in grants {
            self.db.execute(
                "INSERT OR IGNORE INTO decided_overpayments VALUES (?, ?)",
                params![payee.0, send.to_string()],
            )?;
        }
        Ok(())
    }
}

fn none_if_damaged<T>(found: Result<Vec<T>>) -> Result<Vec<T>> {
    match found {
        Err(Error::Damaged) => Ok(Vec::new()),
        found => found,
    }
}
