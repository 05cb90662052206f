//! The references in an erased household's rows of rounds. An office may put anything there, such as an ID number.
//!
//! Invariant: the books have no such reference, whether its round came before the erasure or after it, and the row still finds its payment.
//! That goes by idempotency keys that are hashes of the reference. So those are kept in its place, masked with the agency's key.

use std::collections::BTreeMap;

use kestrel_lattice::{Address, Hash};
use rusqlite::params;

use super::{Books, Error, Result, RoundRow, RoundSummary};
use crate::grants::{Grant, Kind, Name, RequestKeys};

impl Books {
    /// The sound rows of a round, as they were when it was recorded.
    pub fn grants_of_round(&self, round: &RoundSummary, rows: &[RoundRow]) -> Result<Vec<Grant>> {
        self.check_integrity("erased_references")?;
        let query = "SELECT line, masked_keys FROM erased_references WHERE round = ?";
        let erased = BTreeMap::from_iter(self.list(query, [round.id], |row| <(u64, Vec<u8>)>::try_from(row))?);
        let (programme, mut grants) = (Name::new(Kind::Programme, &round.programme), Vec::new());
        for row in rows {
            let Some((to, amount)) = row.grant else { continue };
            let mut grant = Grant::new(&programme, row.line, to, amount, &row.reference);
            if let Some(masked) = erased.get(&row.line) {
                let keys = self.mask(round.id, row.line, masked.as_chunks().0.iter().copied())?;
                let (current, earlier) = keys.split_first().ok_or(Error::Damaged)?;
                let earlier = earlier.iter().copied().map(Hash).collect();
                grant.keys = RequestKeys { current: Hash(*current), earlier, send: None };
            }
            grants.push(grant);
        }
        Ok(grants)
    }

    /// Replaces those that the books have. Call it in a transaction.
    pub(super) fn erase_references(&self) -> Result<()> {
        let query = "SELECT round, line, programme, address, reference FROM round_rows JOIN rounds ON round = id
                     WHERE reference != '' AND address IN (SELECT account FROM erasures)";
        for row in self.list(query, [], |row| row.try_into())? {
            let (round, line, programme, address, reference): (u64, u64, String, _, String) = row;
            let programme = Name::new(Kind::Programme, &programme);
            let kept = self.erase_reference((round, line), &programme, &Address(address), &reference)?;
            let update = "UPDATE round_rows SET reference = ? WHERE round = ? AND line = ?";
            self.db.execute(update, params![kept, round, line])?;
        }
        Ok(())
    }

    /// Stores the keys of an erased account's row, and returns what the row may keep of its reference.
    pub(super) fn erase_reference<'a>(
        &self,
        (round, line): (u64, u64),
        programme: &Name,
        to: &Address,
        reference: &'a str,
    ) -> Result<&'a str> {
        let keys = programme.keys(to, reference);
        // The id of a send says nothing about a person.
        if reference.is_empty() || keys.send.is_some() {
            return Ok(reference);
        }
        let masked = self.mask(round, line, keys.all().map(|key| key.0))?.concat();
        self.db.execute("INSERT OR IGNORE INTO erased_references VALUES (?, ?, ?)", params![round, line, masked])?;
        Ok("")
    }

    /// It is its own inverse. A round's number can be used again after a restore, so the pad depends on its programme and its file.
    fn mask(&self, round: u64, line: u64, keys: impl Iterator<Item = [u8; 32]>) -> Result<Vec<[u8; 32]>> {
        let query = "SELECT series, file_hash FROM rounds WHERE id = ?";
        let file: (Vec<u8>, Vec<u8>) = self.db.query_row(query, [round], |row| row.try_into())?;
        let (secret, mut masked) = (self.erasure_key()?, Vec::new());
        for (position, key) in keys.enumerate() {
            let pad = secret.mac("reference", &(&file, line, position));
            masked.push(std::array::from_fn(|at| key[at] ^ pad.as_bytes()[at]));
        }
        Ok(masked)
    }
}
