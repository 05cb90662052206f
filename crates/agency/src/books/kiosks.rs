//! The kiosks' names, and the terms of their certificates.

use kestrel_lattice::Address;
use rusqlite::params;
use serde::Serialize;
use utoipa::ToSchema;

use super::details::one_line;
use super::households::parse;
use super::{Books, Error, Result};

/// A kiosk that the agency has named, or has had a list from.
#[derive(Debug, Clone, Default, Serialize, ToSchema)]
pub struct Kiosk {
    /// Its account.
    pub address: String,
    /// It is empty until a person gives one.
    pub name: String,
    /// How many keys it may enrol in all, if it was certified from the console.
    pub quota: Option<u32>,
    /// When its certificate ends, in seconds since 1970.
    pub ends: Option<u64>,
    /// When it made the latest list that has been read here.
    pub last_list: Option<u64>,
    /// How many records the register has from it.
    pub households: u64,
    /// The latest that the console has given it, as `kestrel-kiosk:...`. It is of use only with the kiosk's key.
    pub certificate: Option<String>,
}

impl Books {
    /// Names a kiosk. `terms` are the quota and the end of a certificate that it has just been given.
    pub fn name_kiosk(&self, address: &Address, name: &str, terms: Option<(u32, u64)>) -> Result<()> {
        let (name, (quota, ends)) = (one_line(name)?, terms.unzip());
        if name.is_empty() {
            return Err(Error::Refused("no-name", "give the kiosk a name"));
        }
        self.db.execute(
            "INSERT INTO kiosks (address, name, quota, ends) VALUES (?1, ?2, ?3, ?4)
             ON CONFLICT DO UPDATE SET name = ?2, quota = coalesce(?3, quota), ends = coalesce(?4, ends)",
            params![address.to_string(), name, quota, ends],
        )?;
        Ok(())
    }

    /// Keeps a named kiosk's certificate, so that whoever prepared it can hand it over.
    pub fn keep_certificate(&self, address: &Address, certificate: &str) -> Result<()> {
        self.db.execute("UPDATE kiosks SET certificate = ? WHERE address = ?", [certificate, &address.to_string()])?;
        Ok(())
    }

    /// Call it once a kiosk's list has been read. No list is from later than that, whatever the kiosk's calendar has said.
    pub fn limit_last_list(&self, address: &Address, now: u64) -> Result<()> {
        let limit = "UPDATE kiosks SET last_list = ?2 WHERE address = ?1 AND last_list > ?2";
        self.db.execute(limit, params![address.to_string(), now])?;
        Ok(())
    }

    /// The addresses of all of them.
    pub fn kiosk_addresses(&self) -> Result<Vec<Address>> {
        self.list("SELECT address FROM kiosks", [], |row| row.get::<_, String>(0))?.iter().map(|it| parse(it)).collect()
    }

    /// All of them, by name.
    pub fn kiosks(&self) -> Result<Vec<Kiosk>> {
        let query = "SELECT address, name, quota, ends, last_list, (SELECT count(*) FROM households WHERE kiosk = kiosks.address), certificate
                     FROM kiosks ORDER BY name, address";
        self.list(query, [], |row| {
            let (address, name, quota, ends, last_list, households, certificate) = row.try_into()?;
            Ok(Kiosk { address, name, quota, ends, last_list, households, certificate })
        })
    }
}
