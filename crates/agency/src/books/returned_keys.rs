//! An erased account never gets details again, so its household can come back only with a new key.
//!
//! A desk that knows of the erasure refuses the old key. A kiosk with no record of that key takes it, and the agency then lists the
//! account, with no details, until a person has seen it. One that still has the first record keeps that, and its list shows nothing.

use rusqlite::params;

use super::{Books, Household, Registration, Result, Status, index};

impl Books {
    /// At a kiosk, whether it has erased an account's record.
    pub(super) fn is_tombstoned(&self, address: &str) -> Result<bool> {
        Ok(self.db.prepare_cached("SELECT 1 FROM tombstoned WHERE address = ?")?.exists([address])?)
    }

    /// Takes note of a kiosk's record of an erased account, unless that is from before the erasure.
    pub(super) fn note_returned_key(&self, kiosk: &str, record: &Registration) -> Result<()> {
        if self.erasure_of(&record.address)?.is_followed_by(kiosk, record.time) {
            let values = params![record.address.to_string(), kiosk, record.time];
            self.db.execute("INSERT OR IGNORE INTO returned_keys VALUES (?, ?, ?, 0)", values)?;
        }
        Ok(())
    }

    /// Those that nobody has answered, each with the kiosk and the time of its latest enrolment.
    pub(super) fn returned_keys(&self) -> Result<Vec<Household>> {
        let query = "SELECT address, kiosk, max(time) FROM returned_keys WHERE NOT is_answered GROUP BY address";
        let (statuses, mut households) = (self.statuses()?, Vec::new());
        for (address, kiosk, time) in self.list(query, [], |row| <(String, _, _)>::try_from(row))? {
            let Some(erased) = index::entry(&self.db, &address)? else { continue };
            let (status, doubt) = (Status::Doubtful, Some("erased-key".to_owned()));
            households.push(Household { kiosk, time, status, doubt, twin: None, ..statuses.household(erased) });
        }
        Ok(households)
    }

    /// Says whether the account was one of those.
    pub(super) fn answer_returned_key(&self, address: &str) -> Result<bool> {
        Ok(self
            .db
            .execute("UPDATE returned_keys SET is_answered = 1 WHERE address = ? AND NOT is_answered", [address])?
            > 0)
    }
}
