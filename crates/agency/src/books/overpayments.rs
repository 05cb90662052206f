//! The grants by which earlier versions made missing sends good. They name no send, so no wallet returns one by itself.
//!
//! Those versions had a person take such a grant off a later payment, and did not always record that she had. So she says
//! once more, for each that has no decision, whether it is to be asked back.

use kestrel_lattice::debts::GrantForSend;
use kestrel_lattice::{Address, Amount, BlockId, BlockStore, Hash};
use kestrel_wallet::Order;
use kestrel_wallet::names::{AgencyRecord, NamedOrder, PaymentName, Series};
use rusqlite::params;

use super::{Books, Error, Result};

/// Its series, payee, reference and cents.
type RowForSend = ([u8; 24], [u8; 32], String, u64);

/// A row of a round whose reference is a send.
#[derive(Debug, Clone, Copy)]
pub struct EarlierGrant {
    /// Its programme.
    pub series: Series,
    /// Whom it pays.
    pub payee: Address,
    /// Its reference.
    pub send: BlockId,
    /// Its amount.
    pub cents: u64,
}

impl EarlierGrant {
    /// Whether an earlier version paid it, and no block ties it to its send. A round is recorded before it is signed.
    pub fn is_untied(&self, record: &AgencyRecord<impl BlockStore>) -> bool {
        record.find(&PaymentName::for_send(&self.send), &self.payee).is_none()
            && record.payments_in_clear(&self.series, &self.payee).iter().any(|it| it.amount.cents() == self.cents)
    }

    /// A grant of a cent for the same send, whose face has this one's cents too. The payee's wallet then returns both.
    pub fn tying_order(&self, minute: u32) -> Option<NamedOrder> {
        let (amount, face) = (Amount::try_from(1).ok()?, Amount::try_from(self.cents.checked_add(1)?).ok()?);
        let request =
            Hash(blake3::derive_key("kestrel 2027 earlier grant tied", &[self.send.hash.0, self.payee.0].concat()));
        Some(NamedOrder::for_send(
            GrantForSend { send: self.send, face },
            Order { request, to: self.payee, amount, minute },
        ))
    }
}

impl Books {
    /// Those that were due or paid, and about which nobody has decided since.
    pub fn grants_for_sends(&self) -> Result<Vec<EarlierGrant>> {
        let mut is_decided =
            self.db.prepare("SELECT 1 FROM decided_overpayments WHERE address = ? AND reference = ?")?;
        let mut grants = Vec::new();
        for (series, payee, reference, cents) in self.rows_for_sends()? {
            if let Ok(send) = reference.parse::<BlockId>()
                && !is_decided.exists(params![payee, send.to_string()])?
            {
                grants.push(EarlierGrant { series: Series(series), payee: Address(payee), send, cents });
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

    /// Records that a person who was told of these has found them settled.
    pub fn decide_overpayments(&self, grants: &[EarlierGrant]) -> Result<()> {
        for EarlierGrant { payee, send, .. } in grants {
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
