//! What a stopped mesh leaves for the check: a dump of every disk, and the ledger's postings.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Mutex;

use anyhow::Result;
use rayon::prelude::*;

use super::{Disk, Mesh, Wreck};
use crate::check::record::{DUMP, POSTINGS};
use crate::history::Event;
use crate::plan::Plan;
use crate::{locked, machine};

impl Mesh {
    pub(super) fn export(&self) -> Result<()> {
        let print = |what, data: &Path| machine::output(self.launcher.command(what).arg("--data").arg(data));
        // A thousand equal dumps would fill the disk, so each different one is kept once.
        let files = Mutex::new(BTreeMap::new());
        if self.devices[Plan::LEDGER].is_here {
            let ledger = self.disk(Plan::LEDGER, Disk::Main);
            fs::write(self.folder.join(POSTINGS), print("postings", &ledger)?)?;
            let dump = print("dump", &ledger)?;
            fs::write(self.folder.join(DUMP), &dump)?;
            locked(&files).insert(fingerprint(&dump), DUMP.to_owned());
        }
        let last = |node| (Wreck { node, disk: self.disk(node, Disk::Main), down_at: None }, true);
        let mut disks: Vec<_> = self.here().into_iter().map(last).collect();
        disks.extend(locked(&self.wrecks).drain(..).map(|wreck| (wreck, false)));
        disks.into_par_iter().try_for_each(|(Wreck { node, disk, down_at }, last)| {
            let event = match print("dump", &disk) {
                Ok(dump) => {
                    let (print, mut is_new) = (fingerprint(&dump), false);
                    let name = || {
                        is_new = true;
                        format!("dumps/{print}.csv")
                    };
                    let file = locked(&files).entry(print.clone()).or_insert_with(name).clone();
                    if is_new {
                        fs::write(self.folder.join(&file), dump)?;
                    }
                    Event::Dump { file, last, down_at }
                }
                Err(error) => Event::Trouble { what: format!("{error:#}") },
            };
            self.record(node, event);
            Ok(())
        })
    }
}

/// Equal for dumps that have the same rows in any order.
fn fingerprint(dump: &str) -> String {
    let (mut rows, mut hasher) = (dump.lines().collect::<Vec<_>>(), blake3::Hasher::new());
    rows.sort_unstable();
    for row in rows {
        hasher.update(row.as_bytes()).update(b"\n");
    }
    hasher.finalize().to_hex()[..32].to_owned()
}
