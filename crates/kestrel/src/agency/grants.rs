//! `kestrel grants`. The node reads the file and keeps the record, so this command can be killed at any moment.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use indicatif::{MultiProgress, ProgressBar, ProgressFinish, ProgressStyle};
use reqwest::Method;
use reqwest::blocking::Response;
use serde_json::Value;

use crate::client::words::{amount, list, money, text};

/// The agency's node may be a moment behind the one that has just exported a file.
const WAIT_FOR_LOSSES: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// CSV with the columns address and cents, and perhaps reference; or the losses, decisions or forfeits of an export
    file: PathBuf,
    /// Any text. One programme pays an account once for each reference, however often it is run
    #[arg(long, value_name = "TEXT")]
    programme: String,
    // Off because a grant cannot be taken back; there is no gain to measure. Give it once the dry run's totals are
    // right. See journal/agency.md.
    /// Pay. Without this it is a dry run
    #[arg(long)]
    pay: bool,
    // Gains payment of the sound rows while others are corrected; there is no gain to measure. Off so that nobody is
    // left out unnoticed. Give it once you have read the list of faults. See journal/b18-grants-called-paid.md.
    /// Go on with the sound rows even if others have faults
    #[arg(long)]
    skip_faults: bool,
    // Gains grants to earlier payees after the agency has lost its folder; there is no gain to measure. Off because the
    // blocks do not say what a payment was for, so a row could be paid twice. Give it once a person or a backup has
    // shown that these rows are unpaid. See journal/b08-agency-paid-twice.md.
    /// Pay a row even if the agency has made payments that could be for it, and this data folder has no record of them
    #[arg(long)]
    even_if_doubtful: bool,
    #[command(flatten)]
    node: super::Node,
}

pub fn run(args: &Args) -> Result<()> {
    let (file, api) = (std::fs::read(&args.file).with_context(|| args.file.display().to_string())?, args.node.api()?);
    let flags = [("skip_faults", args.skip_faults), ("even_if_doubtful", args.even_if_doubtful)];
    let call = |path| {
        let request = api.request(Method::POST, path).query(&[("programme", &args.programme)]).query(&flags);
        super::patiently(|| api.open(request.try_clone().expect("it has no body yet").body(file.clone())))
    };

    let mut plan: Value = call("grants/check")?.json()?;
    let deadline = Instant::now() + WAIT_FOR_LOSSES;
    while list(&plan["faults"]).any(|row| row["code"] == "unconfirmed") && Instant::now() < deadline {
        std::thread::sleep(Duration::from_secs(1));
        plan = call("grants/check")?.json()?;
    }
    print(&plan);
    ensure!(
        list(&plan["faults"]).count() == 0 || args.skip_faults,
        "nothing was paid. Correct those rows, or add --skip-faults to leave them out{}",
        if list(&plan["faults"]).any(|row| row["code"] == "doubtful") {
            ". If you are sure that this programme did not make the earlier payments, add --even-if-doubtful"
        } else {
            ""
        }
    );
    let short = number(&plan["due"]["cents"]).saturating_sub(number(&plan["reserve"]));
    ensure!(short == 0, "nothing was paid. The agency is short by {}: `kestrel mint {short}` first", money(short));
    if !args.pay {
        println!("This was a dry run. To pay, add --pay.");
        return Ok(());
    }
    let paid = follow(call("grants")?).context("interrupted; run the same command again, and nobody is paid twice")?;
    println!("Paid {paid} grants. All are saved on a second device.");
    Ok(())
}

fn print(plan: &Value) {
    for row in list(&plan["faults"]) {
        println!("line {}: {}", row["line"], text(&row["detail"]));
    }
    for (name, total) in [("to pay", &plan["due"]), ("already paid", &plan["paid"])] {
        println!("{name:<13}{:>8} grants {:>15}", number(&total["grants"]), amount(&total["cents"]));
    }
    println!("{:<13}{:>8} rows", "with faults", list(&plan["faults"]).count());
    println!("{:<29}{:>15}", "the agency holds", amount(&plan["reserve"]));
}

/// Draws the progress, and returns how many were paid.
fn follow(answer: Response) -> Result<u64> {
    let (bars, style) =
        (MultiProgress::new(), ProgressStyle::with_template("{msg:6} {wide_bar} {human_pos}/{human_len}, {eta} left")?);
    let bar = |name| {
        ProgressBar::no_length().with_style(style.clone()).with_message(name).with_finish(ProgressFinish::Abandon)
    };
    let [signed, saved] = ["signed", "saved"].map(|name| bars.add(bar(name)));
    for line in BufReader::new(answer).lines().map_while(Result::ok) {
        let progress: Value = serde_json::from_str(&line)?;
        let [due, done, unsaved] = ["due", "signed", "unsaved"].map(|name| number(&progress[name]));
        for (bar, position) in [(&signed, done), (&saved, done.saturating_sub(unsaved))] {
            bar.set_length(due);
            bar.set_position(position);
        }
        ensure!(progress["problem"].is_null(), "{}", text(&progress["problem"]["detail"]));
        if progress["done"] == true {
            return Ok(due);
        }
    }
    bail!("the node stopped answering")
}

fn number(value: &Value) -> u64 {
    value.as_u64().unwrap_or(0)
}
