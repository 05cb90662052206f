//! Whose an account is, in the few words that a table or a question has room for.

use std::collections::BTreeMap;

use kestrel_lattice::Address;
use rusqlite::OptionalExtension;
use serde::Serialize;
use utoipa::ToSchema;

use super::{Books, Result};

/// A kiosk, or else the households that are registered on one account.
#[derive(Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct AccountName {
    /// It is empty if the details have been erased.
    pub name: String,
    /// A household's village or camp.
    pub place: String,
    /// Whether it is a kiosk.
    pub kiosk: bool,
}

impl Books {
    /// By address. An account that the books lack is left out.
    pub fn account_names(&self, addresses: &[Address]) -> Result<BTreeMap<String, AccountName>> {
        let (_reading, mut names) = (self.one_moment()?, BTreeMap::new());
        let mut kiosks = self.db.prepare_cached("SELECT name FROM kiosks WHERE address = ? AND name != ''")?;
        for address in addresses {
            let text = address.to_string();
            if let Some(name) = kiosks.query_row([&text], |row| row.get(0)).optional()? {
                names.insert(text, AccountName { name, place: String::new(), kiosk: true });
            } else if let Some(details) = self.details(address)? {
                names.insert(text, AccountName { name: details.name, place: details.place, kiosk: false });
            }
        }
        Ok(names)
    }
}
