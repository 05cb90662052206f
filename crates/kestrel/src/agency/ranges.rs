//! `kestrel export` and `kestrel audit` of ranges of checkpoints.

use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use kestrel_agency::range::{self, RangeSummary};
use kestrel_lattice::{Hash, Network};
use reqwest::Method;

use super::export::{failed, print_currency, print_end, print_money, save_evidence};
use crate::client::api::Api;
use crate::client::print;
use crate::spinner::measured;

/// The last checkpoint of a range. None is the latest.
#[derive(Clone, Copy, Default)]
pub struct End(Option<u64>);

impl FromStr for End {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "latest" {
            return Ok(Self(None));
        }
        text.parse().map(|number| Self(Some(number))).map_err(|_| "give a checkpoint's number, or `latest`")
    }
}

pub fn export(api: &Api, dir: &Path, after: Option<&Path>, End(last): End, network: &Network) -> Result<()> {
    let advice = "--after needs the folder of a range; export the first with `--through latest`";
    let request = range::request(after, last).context(advice)?.encode();
    save_evidence(
        super::patiently(|| api.open(api.request(Method::POST, "export/range").body(request.clone())))?,
        dir,
    )?;
    let labels = super::export::labels(api)?;
    let summary = measured("writing the tables", |progress| range::export(dir, after, network, &labels, progress));
    let RangeSummary { first, last: (last, _), postings, .. } = summary.map_err(failed)?;
    print(&format!("Wrote checkpoints {first} to {last}, with {postings} postings, in {}.", dir.display()))
}

pub fn audit(dirs: &[PathBuf], mut after: Option<Hash>, network: &Network) -> Result<()> {
    let mut summaries = Vec::new();
    for dir in dirs {
        ensure!(range::is_range(dir), "{} is not the export of a range; audit a whole export by itself", dir.display());
        let summary = measured("checking a range", |progress| range::audit(dir, after, network, progress));
        let summary = summary.map_err(|failure| failed(failure).context(dir.display().to_string()))?;
        after = Some(summary.closing);
        summaries.push(summary);
    }
    let (first, RangeSummary { last, closing, money, voided, .. }) = (summaries[0].first, summaries[dirs.len() - 1]);
    let postings: usize = summaries.iter().map(|summary| summary.postings).sum();
    print(&format!("Passed: checkpoints {first} to {}, {postings} postings.", last.0))?;
    print_money(money, voided)?;
    dirs.iter().try_for_each(|dir| print_currency(dir))?;
    print("A range has only anchored blocks. A whole export lists the double spends and the debts too.")?;
    print(&format!("Audit the next range with --after {closing}"))?;
    print_end(last)
}
