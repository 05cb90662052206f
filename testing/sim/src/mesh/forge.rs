//! The keys and the history that a mesh starts from.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::fs;
use std::path::Path;

use anyhow::Result;

use crate::check::record::BEFORE;
use crate::machine::{self, Launcher};
use crate::plan::{Plan, Role};

/// Enrols and funds every account, in an empty folder.
pub(crate) fn forge(binary: &Path, folder: &Path, plan: &Plan, grant: u64) -> Result<()> {
    machine::empty_folder(folder)?;
    let launcher = Launcher::new(binary, 1)?;
    let mut trace = String::from("time,side,payer,payee,amount,received\n");
    for account in 1..=plan.accounts {
        writeln!(trace, "0,all,0,{account},{grant},1")?;
    }
    let (grants, forged) = (folder.join("grants.csv"), folder.join("forged"));
    fs::write(&grants, trace)?;
    let live = plan.nodes.iter().filter(|node| node.role != Role::Ledger);
    let keys: BTreeSet<_> = live.filter_map(|node| node.account).map(|number| number.to_string()).collect();
    machine::output(
        launcher.command("forge").arg(grants).arg(&forged).arg("--keys").arg(Vec::from_iter(keys).join(",")),
    )?;
    fs::write(folder.join(BEFORE), machine::output(launcher.command("dump").arg("--data").arg(forged.join("all")))?)?;
    Ok(())
}
