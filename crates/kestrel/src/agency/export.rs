//! `kestrel export` and `kestrel audit`.

use std::fs::{self, File};
use std::io::{BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use kestrel_agency::audit::{self, Summary};
use kestrel_agency::compensation::{Decision, Loss, losses_csv};
use kestrel_agency::{Postings, forfeits_csv};
use kestrel_lattice::Posting;
use kestrel_node::files;
use reqwest::Method;

use crate::client::{print, words::money};
use crate::folder;
use crate::spinner::busy;

pub(super) const EVIDENCE: &str = "evidence.bin";
const POSTINGS: &str = "postings.csv";
const LOSSES: &str = "losses.csv";
const FORFEITS: &str = "forfeits.csv";
const MISSING_SENDS: &str = "missing-sends.csv";
pub(super) const DECISIONS: &str = "decisions.csv";
pub(super) const EARLIER_EXPORT: &str =
    "these losses are as an earlier build worked them out, and this one finds others. Export again before you pay";

#[derive(clap::Args)]
pub struct Export {
    /// An empty or missing folder for the five files
    dir: PathBuf,
    /// The network's public keys
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    #[command(flatten)]
    node: super::Node,
}

#[derive(clap::Args)]
pub struct Audit {
    /// The folder that `kestrel export` wrote
    dir: PathBuf,
    /// The network's public keys. Get them from the agency or any phone, and not with the export
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
}

/// The tables are worked out from the copy, so that all the files are of one moment while the node goes on.
pub fn export(Export { dir, network, node }: &Export) -> Result<()> {
    folder::require_empty(dir)?;
    let api = node.api()?;
    let mut answer = super::patiently(|| api.open(api.request(Method::GET, "export/evidence.bin")))?;
    fs::create_dir_all(dir).with_context(|| dir.display().to_string())?;
    busy("copying the evidence", || Ok(answer.copy_to(&mut File::create(dir.join(EVIDENCE))?)?))?;

    let audit = examine(dir, network)?;
    fs::write(dir.join(LOSSES), losses_csv(&audit.losses.claims))?;
    fs::write(dir.join(FORFEITS), forfeits_csv(&audit.losses.forfeits))?;
    fs::write(dir.join(MISSING_SENDS), audit.missing_sends_csv())?;
    busy("writing the postings", || {
        let mut file = BufWriter::with_capacity(1 << 16, File::create(dir.join(POSTINGS))?);
        writeln!(file, "{}", Posting::HEADER)?;
        let mut postings = Postings::start(&audit.lattice);
        for posting in std::iter::from_fn(|| postings.step(&audit.lattice)).flatten() {
            writeln!(file, "{posting}")?;
        }
        Ok(file.flush()?)
    })?;
    let through = audit.lattice.last_checkpoint().0;
    println!(
        "Wrote {POSTINGS}, {LOSSES}, {FORFEITS}, {MISSING_SENDS} and {EVIDENCE} in {}, through checkpoint {through}.",
        dir.display()
    );
    print_caps(&audit)
}

pub fn audit(Audit { dir, network }: &Audit) -> Result<()> {
    let mut audit = examine(dir, network)?;
    let postings = open(dir, POSTINGS)?;
    let is_earlier = adopt_earlier_losses(&mut audit, dir)?;
    let postings = busy("checking the postings", || audit.check_postings(postings).context("FAILED"))?;
    audit.check_losses(&std::io::read_to_string(open(dir, LOSSES)?)?).context("FAILED")?;
    audit.check_forfeits(&std::io::read_to_string(open(dir, FORFEITS)?)?).context("FAILED")?;
    let path = dir.join(MISSING_SENDS);
    let listed = path.exists().then(|| fs::read_to_string(&path)).transpose().context(MISSING_SENDS)?;
    let unlisted = audit.check_missing_sends(listed.as_deref()).context("FAILED")?;
    let decisions = decisions(&audit, dir)?;

    let Summary { checkpoint: (number, hash), uncounted, unexplained, money: all } = audit.summary();
    print(&format!(
        "Passed: {number} checkpoints, {postings} postings, {} double spends.",
        audit.losses.double_spends.len()
    ))?;
    let parts = [all.issued, all.reserve, all.settled, all.provisional, all.unclaimed, all.forfeited];
    for (name, cents) in ["issued", "reserve", "settled", "provisional", "unclaimed", "forfeited"].iter().zip(parts) {
        print(&format!("{name:<12}{:>15}", money(cents)))?;
    }
    for spend in &audit.losses.double_spends {
        print(&format!("{} spent twice at block {}; others lost {}", spend.account, spend.seq, money(spend.lost())))?;
    }
    for forfeit in &audit.losses.forfeits {
        print(&format!("{} forfeited {}, which was meant for {}", forfeit.send, money(forfeit.cents), forfeit.payee))?;
    }
    print_caps(&audit)?;
    if let Some(file) = unlisted {
        print(&format!("This export has no {MISSING_SENDS}. The blocks give:\n{}", file.trim_end()))?;
    }
    for Decision { victim, cents, cheat, by, reason, time } in decisions {
        print(&format!("{by:?} decided at {time} to pay {victim} {} for {cheat}: {reason:?}", money(cents)))?;
    }
    if is_earlier {
        print(&format!("Warning: {EARLIER_EXPORT}."))?;
    }
    if uncounted > 0 {
        print(&format!("Warning: {uncounted} later checkpoints are signed, but the evidence lacks what they need."))?;
    }
    if unexplained > 0 {
        print(&format!(
            "Warning: {unexplained} rejected claims name a payment that the evidence lacks. Losses may be missing."
        ))?;
    }
    print(&format!(
        "It ends at checkpoint {number}, {hash}.\nNo key can show that there is no later one: compare it with a console or a phone."
    ))?;
    Ok(())
}

fn print_caps(audit: &audit::Audit) -> Result<()> {
    let claims = || audit.losses.claims.iter();
    let payable = claims().map(|loss| loss.payable).fold(0, u64::saturating_add);
    let above = claims().map(Loss::above_cap).fold(0, u64::saturating_add);
    let set_aside = claims().map(Loss::set_aside).fold(0, u64::saturating_add);
    print(&format!("{} of losses is payable.", money(payable)))?;
    let missing = audit.missing_sends_csv().lines().count() - 1;
    if missing > 0 {
        print(&format!(
            "{missing} claims name a payment that has not arrived. Each may be a loss: see {MISSING_SENDS}."
        ))?;
    }
    if above > 0 {
        print(&format!("{} more is above the caps, and needs a decision: see `kestrel approve-loss`.", money(above)))?;
    }
    if set_aside > 0 {
        print(&format!(
            "{} is set aside, since its victims may have spent it. A later export will show whose loss it is.",
            money(set_aside)
        ))?;
    }
    Ok(())
}

/// See [`audit::Audit::adopt_earlier_losses`].
pub(super) fn adopt_earlier_losses(audit: &mut audit::Audit, dir: &Path) -> Result<bool> {
    let losses = std::io::read_to_string(open(dir, LOSSES)?)?;
    Ok(audit.adopt_earlier_losses(&losses, &std::io::read_to_string(open(dir, FORFEITS)?)?))
}

/// Those that have been recorded in an export, checked.
pub(super) fn decisions(audit: &audit::Audit, dir: &Path) -> Result<Vec<Decision>> {
    let file = if dir.join(DECISIONS).exists() { fs::read(dir.join(DECISIONS))? } else { Vec::new() };
    audit.check_decisions(&file).context("FAILED")
}

pub(super) fn examine(dir: &Path, network: &Path) -> Result<audit::Audit> {
    let (network, evidence) = (files::read_network(network)?, open(dir, EVIDENCE)?);
    busy("checking the evidence", || audit::Audit::of(&network, evidence).context("FAILED"))
}

fn open(dir: &Path, name: &str) -> Result<BufReader<File>> {
    File::open(dir.join(name)).map(BufReader::new).with_context(|| dir.join(name).display().to_string())
}
