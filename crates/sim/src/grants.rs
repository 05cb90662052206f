//! The agency pays a growing file of grants with `kestrel grants`, while the command and its node fail.

use std::fmt::Write;
use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use tokio::task::block_in_place;

use crate::client::{sleep, until};
use crate::history::Event;
use crate::machine;
use crate::mesh::{Disk, Mesh};

const PATIENCE_SECONDS: f64 = 300.0;
/// A run of the command is interrupted once it has paid this many rows.
const ROWS_BEFORE_A_FAULT: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Interruption {
    KillCommand,
    KillNode,
    RollBack,
    Wipe,
}

impl Mesh {
    /// Grants each idle account a different amount. The check sees to it that each is paid exactly once.
    pub(crate) async fn pay_grants(&self, agency: usize) -> Result<()> {
        use Interruption::{KillCommand, KillNode, RollBack, Wipe};
        let rng = &mut ChaCha8Rng::seed_from_u64(self.seed);
        let mut faults = [KillCommand, KillNode, KillNode, RollBack].map(Some).to_vec();
        faults.shuffle(rng);
        faults.extend([Some(Wipe), None, None]);
        let rows: Vec<_> =
            self.plan.idle_accounts().map(|account| (&self.addresses[account], account as u64)).collect();
        rows.iter().for_each(|&(to, amount)| self.record(agency, Event::Grant { to: to.clone(), amount }));
        self.record(agency, Event::NoExcuse);

        let (file, backup) = (self.folder.join("grants.csv"), block_in_place(|| self.back_up(agency, Disk::Main))?);
        let money = 3 * rows.iter().map(|(_, cents)| cents).sum::<u64>();
        block_in_place(|| {
            machine::output(self.command_on("mint", agency).args([&money.to_string(), "--name", "appeal"]))
        })?;
        let mut was_killed_midway = false;
        for (turn, fault) in (1..).zip(faults) {
            // The file grows, so that each fault finds unpaid rows, and its order changes.
            let mut listed = rows[..(rows.len() * turn).div_ceil(6).min(rows.len())].to_vec();
            listed.shuffle(rng);
            let mut text = String::from("address,cents\n");
            listed.iter().try_for_each(|(address, cents)| writeln!(text, "{address},{cents}"))?;
            fs::write(&file, text)?;
            was_killed_midway |= self.run_grants(agency, &file, fault, &backup).await? && fault == Some(KillNode);
        }
        ensure!(was_killed_midway, "a fault found no moment at which the agency was paying");
        Ok(())
    }

    /// Runs the command once, and says whether the fault struck before it ended.
    async fn run_grants(&self, agency: usize, file: &Path, fault: Option<Interruption>, backup: &Path) -> Result<bool> {
        let ready = || async { self.status(agency).await.told.filter(|told| told.is_signing()) };
        let enough = until(PATIENCE_SECONDS, "the agency to sign", ready).await?.blocks + ROWS_BEFORE_A_FAULT;
        let (log, mut command) = (self.open_log("grants")?, self.command_on("grants", agency));
        command.arg(file).args(["--programme", "May", "--pay", "--skip-faults"]);
        let mut child = command.stdout(log.try_clone()?).stderr(log).spawn()?;
        let is_early = || async { self.status(agency).await.told.is_none_or(|told| told.blocks < enough) };
        while fault.is_some() && child.try_wait()?.is_none() && is_early().await {
            sleep(0.002).await;
        }
        let is_midway = child.try_wait()?.is_none();
        match fault {
            Some(Interruption::KillCommand) => child.kill()?,
            Some(Interruption::KillNode) => block_in_place(|| self.kill(agency))?,
            Some(Interruption::RollBack) => block_in_place(|| self.replace_disk(agency, Disk::Main, Some(backup)))?,
            Some(Interruption::Wipe) => block_in_place(|| self.replace_disk(agency, Disk::Main, None))?,
            None => {}
        }
        let ended = || std::future::ready(child.try_wait().ok().flatten());
        let status = until(PATIENCE_SECONDS, "`kestrel grants` to end", ended).await?;
        self.record(agency, Event::Note { what: format!("`kestrel grants` ended with {status}, after {fault:?}") });
        self.restart(agency).map(|()| is_midway)
    }
}
