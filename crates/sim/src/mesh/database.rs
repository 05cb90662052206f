//! Replicated PostgreSQL servers for the ledger, run by a script such as `deploy/postgres/local`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use crate::machine;

/// Running servers. Dropping this stops them.
pub(crate) struct Database {
    script: PathBuf,
    folder: String,
    pub url: String,
    /// Held from a fault until the standbys follow again, because the recipe survives one failure at a time.
    pub turn: tokio::sync::Mutex<()>,
}

impl Database {
    pub fn start(script: &Path) -> Result<Self> {
        let folder = machine::output(Command::new(script).arg("start"))?.trim().to_owned();
        let mut database = Self { script: script.to_owned(), folder, url: String::new(), turn: Default::default() };
        database.url = fs::read_to_string(Path::new(&database.folder).join("url"))?.trim().to_owned();
        Ok(database)
    }

    /// Runs one of the script's commands, perhaps on one server, and returns what it printed.
    pub fn run(&self, verb: &str, server: Option<&str>) -> Result<String> {
        Ok(machine::output(Command::new(&self.script).args([verb, &self.folder]).args(server))?.trim().to_owned())
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        if let Err(error) = self.run("stop", None) {
            eprintln!("the database servers in {} may still run: {error:#}", self.folder);
        }
    }
}
