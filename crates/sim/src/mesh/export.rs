//! What a stopped mesh leaves for the check: a dump of every disk, and the ledger's postings.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Mutex;

use anyhow::Result;
use rayon::prelude::*;

use super::{Disk, DiskImage, Mesh};
use crate::check::record::{DUMP, POSTINGS};
use crate::history::Event;
use crate::plan::Plan;
use crate::{locked, machine};

const DUMPS_AT_ONCE: usize = 16;

impl Mesh {
    pub(super) fn export(&self) -> Result<()> {
        let print = |what, node, data: &Path| {
            let mut command = self.launcher.command(what);
            if what == "dump" || self.database.is_none() {
                command.arg("--data").arg(data);
            }
            machine::output(command.args(self.database_flag(node)))
        };
        // A thousand equal dumps would fill the disk, so each different one is kept once.
        let files = Mutex::new(BTreeMap::new());
        if self.devices[Plan::LEDGER].is_here {
            let ledger = self.disk(Plan::LEDGER, Disk::Main);
            fs::write(self.folder.join(POSTINGS), print("postings", Plan::LEDGER, &ledger)?)?;
            let dump = print("dump", Plan::LEDGER, &ledger)?;
            fs::write(self.folder.join(DUMP), &dump)?;
            locked(&files).insert(fingerprint(&dump), DUMP.to_owned());
        }
        let last = |node| (DiskImage { node, disk: self.disk(node, Disk::Main), down_at: None }, true);
        let mut disks: Vec<_> = self.here().into_iter().map(last).collect();
        disks.extend(locked(&self.images).drain(..).map(|image| (image, false)));
        let each = disks.len().div_ceil(DUMPS_AT_ONCE);
        disks.into_par_iter().with_min_len(each).try_for_each(|(DiskImage { node, disk, down_at }, last)| {
            let event = match print("dump", node, &disk) {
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
