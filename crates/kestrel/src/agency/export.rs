//! `kestrel export` and `kestrel audit` of all history.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use kestrel_agency::audit::files::{self, EVIDENCE, PAYMENTS, POSTINGS};
use kestrel_agency::audit::{self, Failure, Summary, TableCheck, TableWriter};
use kestrel_agency::compensation::{Case, Plan, Terms};
use kestrel_agency::written_off::WrittenOff;
use kestrel_agency::{CapSearch, Decision, Forfeit, Labels, Money, forfeits_csv, losses_csv, range};
use kestrel_lattice::{Hash, Network};
use reqwest::Method;
use reqwest::blocking::Response;

use crate::client::{api::Api, print, words::money};
use crate::folder;
use crate::spinner::measured;

const LOSSES: &str = "losses.csv";
const FORFEITS: &str = "forfeits.csv";
const MISSING_SENDS: &str = "missing-sends.csv";
const DECISIONS: &str = "decisions.csv";

#[derive(clap::Args)]
pub struct Export {
    /// An empty or missing folder for the files
    dir: PathBuf,
    /// Export only the checkpoints after the range in this folder
    #[arg(long, value_name = "DIR")]
    after: Option<PathBuf>,
    /// Export a range that ends at this checkpoint, or at the `latest`
    #[arg(long, value_name = "NUMBER")]
    through: Option<super::ranges::End>,
    /// The network's public keys
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    #[command(flatten)]
    node: super::Node,
}

#[derive(clap::Args)]
pub struct Audit {
    /// The folder that `kestrel export` wrote, or the folders of consecutive ranges in order
    #[arg(required = true, value_name = "DIR")]
    dirs: Vec<PathBuf>,
    /// For a range that is not the first: the hash that your audit of the one before it printed
    #[arg(long, value_name = "HASH", value_parser = |text: &str| blake3::Hash::from_hex(text).map(|hash| Hash(hash.into())))]
    after: Option<Hash>,
    /// The network's public keys. Get them from the agency or any phone, and not with the export
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
}

/// The tables are worked out from the copy, so that all the files are of one moment while the node goes on.
pub fn export(Export { dir, after, through, network, node }: &Export) -> Result<()> {
    folder::require_empty(dir)?;
    let (api, network) = (node.api()?, kestrel_node::files::read_network(network)?);
    if after.is_some() || through.is_some() {
        return super::ranges::export(&api, dir, after.as_deref(), through.unwrap_or_default(), &network);
    }
    save_evidence(super::patiently(|| api.open(api.request(Method::GET, "export/evidence.bin")))?, dir)?;
    let labels = labels(&api)?;

    let audit = examine(dir, &network)?;
    fs::write(dir.join(LOSSES), losses_csv(&audit.losses.rejected))?;
    fs::write(dir.join(FORFEITS), forfeits_csv(&Forfeit::all(&audit.lattice)))?;
    fs::write(dir.join(MISSING_SENDS), audit.missing_sends_csv())?;
    let mut tables = TableWriter::create(dir, &network, &labels)?;
    measured("writing the tables", |progress| audit.fill(&mut tables, progress))?;
    let through = audit.lattice.last_checkpoint().0;
    println!(
        "Wrote {PAYMENTS}, {POSTINGS}, {LOSSES}, {FORFEITS}, {MISSING_SENDS} and {EVIDENCE} in {}, through checkpoint {through}.",
        dir.display()
    );
    print_debts(&audit)
}

/// Call it after [`save_evidence`], so that every checkpoint of that has its date.
pub(super) fn labels(api: &Api) -> Result<Labels> {
    Ok(serde_json::from_value(api.get("export/labels")?)?)
}

pub(super) fn save_evidence(mut answer: Response, dir: &Path) -> Result<()> {
    fs::create_dir_all(dir).with_context(|| dir.display().to_string())?;
    let mut file = files::create(dir, EVIDENCE)?;
    crate::spinner::copy("copying the evidence", &mut answer, &mut file)?;
    Ok(file.sync_all()?)
}

pub fn audit(Audit { dirs, after, network }: &Audit) -> Result<()> {
    let network = kestrel_node::files::read_network(network)?;
    let dir = match &dirs[..] {
        [dir] if after.is_none() && !range::is_range(dir) => dir,
        _ => return super::ranges::audit(dirs, *after, &network),
    };
    let audit = examine(dir, &network)?;
    let is_earlier = fs::read_to_string(dir.join(LOSSES)).is_ok_and(|losses| audit.is_from_before_debts(&losses));
    let mut tables = TableCheck::open(dir, &network, is_earlier).map_err(failed)?;
    let postings = measured("checking the tables", |progress| audit.fill(&mut tables, progress)).map_err(failed)?;
    let (losses, forfeits) =
        (std::io::read_to_string(files::open(dir, LOSSES)?)?, std::io::read_to_string(files::open(dir, FORFEITS)?)?);
    // Every version that dates its checkpoints has discharges too.
    let presumes_retries =
        audit::read_labels(dir).is_ok_and(|labels| labels.settled_by.is_none()) && audit.presumes_retries(&losses);
    if is_earlier {
        audit.check_earlier_losses(&losses).context("FAILED")?;
        audit.check_earlier_forfeits(&forfeits).context("FAILED")?;
    } else {
        if !presumes_retries {
            audit.check_losses(&losses).context("FAILED")?;
        }
        audit.check_forfeits(&forfeits).context("FAILED")?;
    }
    let path = dir.join(MISSING_SENDS);
    let listed = path.exists().then(|| fs::read_to_string(&path)).transpose().context(MISSING_SENDS)?;
    let unlisted = audit.check_missing_sends(listed.as_deref()).context("FAILED")?;
    let decisions = decisions(&audit, dir)?;

    let Summary { checkpoint: (number, hash), uncounted, unexplained, money: all, unanchored, voided } =
        audit.summary();
    print(&format!(
        "Passed: {number} checkpoints, {postings} postings, {} double spends.",
        audit.losses.double_spends.len()
    ))?;
    print_money(all, voided)?;
    if unanchored > 0 {
        print(&format!("No checkpoint has {} of the money issued yet.", money(unanchored)))?;
    }
    print_currency(dir)?;
    for spend in &audit.losses.double_spends {
        print(&format!("{} spent twice at block {}; others lost {}", spend.account, spend.seq, money(spend.owed())))?;
    }
    for forfeit in Forfeit::all(&audit.lattice) {
        print(&format!("{} forfeited {}, which was meant for {}", forfeit.send, money(forfeit.cents), forfeit.payee))?;
    }
    if !is_earlier {
        print_debts(&audit)?;
    }
    if let Some(file) = unlisted {
        print(&format!("This export has no {MISSING_SENDS}. The blocks give:\n{}", file.trim_end()))?;
    }
    for Decision { victim, cents, cheat, by, reason, time } in decisions {
        print(&format!("{by:?} decided at {time} to pay {victim} {} for {cheat}: {reason:?}", money(cents)))?;
    }
    if is_earlier {
        print(&format!(
            "Warning: an earlier version made this export, so its {LOSSES} and {FORFEITS} cannot be paid."
        ))?;
        for (payee, cents) in audit.unlisted_earlier_losses(&losses) {
            print(&format!(
                "Warning: rejected payments to {payee} lack {}, and {LOSSES} has no row for it.",
                money(cents)
            ))?;
        }
    }
    if presumes_retries {
        print(&format!(
            "Warning: {LOSSES} takes rejected payments for repaid that only look retried, as an earlier version did. No block shows that."
        ))?;
    }
    if uncounted > 0 {
        print(&format!("Warning: {uncounted} later checkpoints are signed, but the evidence lacks what they need."))?;
    }
    if unexplained > 0 {
        print(&format!(
            "Warning: {unexplained} rejected claims name a payment that the evidence lacks. Losses may be missing."
        ))?;
    }
    print_end((number, hash))
}

fn print_debts(audit: &audit::Audit) -> Result<()> {
    let debtors = &audit.losses.debtors;
    let due = debtors.iter().flat_map(|debtor| [debtor.lost, debtor.short]).fold(0, u64::saturating_add);
    print(&format!("{} is due from {} accounts.", money(due), debtors.len()))?;
    let plan = Plan::of(&audit.lattice, &CapSearch::whole(&audit.lattice), &Terms::default());
    for Case { account, inherited, cap, paid, .. } in plan.cases.into_iter().filter(|case| case.paid > 0) {
        let [above, inherited, paid] = [paid.saturating_sub(inherited.saturating_add(cap)), inherited, paid].map(money);
        print(&format!(
            "The agency has inherited {inherited} from {account}, and paid {paid} for it: {above} above the cap."
        ))?;
    }
    for WrittenOff { send, payee, written_off, .. } in WrittenOff::undecided(&audit.lattice, &audit.losses.rejected) {
        let cents = money(written_off);
        print(&format!(
            "Warning: {payee} lost {cents} in {send} before the upgrade. The agency has yet to say if that is owed."
        ))?;
    }
    let missing = audit.missing_sends_csv().lines().count() - 1;
    if missing > 0 {
        print(&format!(
            "{missing} claims name a payment that has not arrived. Each may be a loss: see {MISSING_SENDS}."
        ))?;
    }
    Ok(())
}

/// Those that an earlier version has recorded in an export, checked.
fn decisions(audit: &audit::Audit, dir: &Path) -> Result<Vec<Decision>> {
    let file = if dir.join(DECISIONS).exists() { fs::read(dir.join(DECISIONS))? } else { Vec::new() };
    audit.check_decisions(&file).context("FAILED")
}

fn examine(dir: &Path, network: &Network) -> Result<audit::Audit> {
    measured("checking the evidence", |progress| {
        audit::Audit::of(network, files::open_evidence(dir, progress)?).context("FAILED")
    })
}

/// A file that cannot be read says nothing of whether the export is right.
pub(super) fn failed(failure: Failure) -> anyhow::Error {
    match failure {
        Failure::Finding(finding) => anyhow::Error::new(finding).context("FAILED"),
        Failure::Io(error) => error.into(),
    }
}

pub(super) fn print_money(all: Money, voided: u64) -> Result<()> {
    let parts = [all.issued, all.reserve, all.settled, all.provisional, all.unclaimed, all.forfeited, all.redeemed];
    for (name, cents) in
        ["issued", "reserve", "settled", "provisional", "unclaimed", "forfeited", "redeemed"].iter().zip(parts)
    {
        print(&format!("{name:<12}{:>15}", money(cents)))?;
    }
    print(&format!("Of the reserve, {} has been handed in, and is owed in cash.", money(all.owed)))?;
    if voided > 0 {
        print(&format!(
            "Warning: {} was retired that no final payment has handed in. A new ledger key may have voided that payment: \
             ask the agency whether it paid the cash.",
            money(voided)
        ))?;
    }
    Ok(())
}

pub(super) fn print_currency(dir: &Path) -> Result<()> {
    if !dir.join(PAYMENTS).exists() {
        return print(&format!("Warning: this export has no {PAYMENTS}."));
    }
    let currency = audit::read_labels(dir).map_err(failed)?.currency;
    if currency.is_empty() {
        return print(&format!("{PAYMENTS} names no currency."));
    }
    print(&format!(
        "{PAYMENTS} names the currency {currency:?}. No block shows that: compare it with the agency's word."
    ))
}

pub(super) fn print_end((number, hash): (u64, Hash)) -> Result<()> {
    print(&format!(
        "It ends at checkpoint {number}, {hash}.\nNo key can show that there is no later one: compare it with a console or a phone."
    ))
}
