//! Grants that made a missing send good. If that send arrives after all, its payee has been overpaid.

use kestrel_lattice::{Address, BlockId};
use kestrel_wallet::names::Series;
use rusqlite::params;

use super::{Books, Result};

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
        let query = "SELECT series, address, reference, round_rows.cents
                     FROM round_rows INDEXED BY rows_for_sends JOIN rounds ON round = id
                     WHERE length(reference) > 100 AND fault IS NULL";
        let mut is_decided =
            self.db.prepare("SELECT 1 FROM decided_overpayments WHERE address = ? AND reference = ?")?;
        let mut grants = Vec::new();
        for (series, payee, reference, cents) in
            self.list(query, [], |row| <(_, [u8; 32], String, _)>::try_from(row))?
        {
            if let Ok(send) = reference.parse::<BlockId>()
                && !is_decided.exists(params![payee, send.to_string()])?
            {
                grants.push(GrantForSend { series: Series(series), payee: Address(payee), send, cents });
            }
        }
        Ok(grants)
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
