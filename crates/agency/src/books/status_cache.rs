//! Keeping the statuses between calls, since deriving them takes seconds in a large register.
//!
//! Invariant: statuses are used only with the version of the register that they were derived from. Triggers draw a new version at every write
//! to a table that they depend on. It is random, so a rollback, a restore or an old disk never gives one version to two registers.
//! For another version, the facts are read again, and only the statuses that the difference [can touch](super::touched) are derived.
//! Damage changes a file without a write, so a check of the books drops what is kept, and restored books get a new version.

use std::sync::{Arc, Mutex, PoisonError};

use rusqlite::OptionalExtension;

use super::statuses::{Facts, Statuses};
use super::{Books, Error, Result};

type Version = [u8; 16];

#[derive(Clone)]
struct Derived {
    version: Version,
    facts: Arc<Facts>,
    statuses: Arc<Statuses>,
}

/// The statuses that were last derived. Its clones share them.
#[derive(Clone, Default)]
pub struct StatusCache(Arc<Mutex<Option<Derived>>>);

impl StatusCache {
    fn get(&self) -> Option<Derived> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    fn set(&self, derived: Option<Derived>) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = derived;
    }
}

impl Books {
    /// Has this connection share the statuses with others.
    pub fn with_cache(self, cache: &StatusCache) -> Self {
        Self { shared_statuses: cache.clone(), ..self }
    }

    pub(super) fn statuses(&self) -> Result<Arc<Statuses>> {
        let _reading = if self.db.is_autocommit() { Some(self.one_moment()?) } else { None };
        let mut query = self.db.prepare_cached("SELECT version FROM register_version")?;
        let version = query.query_row([], |row| row.get(0)).optional()?.ok_or(Error::Damaged)?;
        if let Some(own) = self.own_statuses.get().filter(|own| own.version == version) {
            return Ok(own.statuses);
        }
        let derived = match self.shared_statuses.get() {
            Some(shared) if shared.version == version => shared,
            before => {
                let facts = self.facts()?;
                let statuses = match before {
                    Some(before) => before.statuses.updated(&before.facts, &facts),
                    None => Statuses::derive(&facts),
                };
                Derived { version, facts: Arc::new(facts), statuses: Arc::new(statuses) }
            }
        };
        self.shared_statuses.set(Some(derived.clone()));
        self.own_statuses.set(Some(derived.clone()));
        Ok(derived.statuses)
    }

    pub(super) fn forget_statuses(&self) {
        self.own_statuses.set(None);
        self.shared_statuses.set(None);
    }

    pub(super) fn renew_register_version(&self) -> Result<()> {
        Ok(self.db.execute_batch("UPDATE register_version SET version = randomblob(16)")?)
    }
}
