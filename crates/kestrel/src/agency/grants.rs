//! `kestrel grants`. The node reads the file and keeps the record, so this command can be killed at any moment.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::{MultiProgress, ProgressBar, ProgressFinish, ProgressStyle};
use reqwest::Method;
use reqwest::blocking::Response;
use serde_json::Value;

use crate::client::api;
use crate::client::words::{amount, list, money, text};

#[derive(clap::Args)]
pub struct Args {
    /// CSV with a column address, a column amount or cents, and perhaps reference
    file: PathBuf,
    /// One of `kestrel programmes`, or a new name. A programme pays an account once, however often it is run
    #[arg(long, value_name = "TEXT")]
    programme: String,
    /// Pay ahead: wallets leave these grants unclaimed until this day. Without it, a programme whose day has not come keeps that day
    #[arg(long, value_name = "YYYY-MM-DD")]
    due_on: Option<String>,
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
    /// Pay these lines although they are held back, as in 5,9-12
    #[arg(long, value_name = "LINES")]
    confirm: Vec<String>,
    // Gains grants to accounts that an earlier version paid; there
    // is no gain to measure. Off because those blocks do not say what they were for, so a row could be paid twice. Give it
    // once a person or a backup has shown that these rows are unpaid. See journal/b08-agency-paid-twice.md.
    /// Pay a row even if the agency has made payments that could be for it, and has no record of what they were for
    #[arg(long)]
    even_if_doubtful: bool,
    // Gains a second round of the same amounts within a week; there is no gain to measure. Off because that is also what one file
    // looks like when it is paid under two names. Give it for a weekly programme. See journal/warnings-that-hold.md.
    /// This is a new round, although another programme has paid most of its accounts the same amounts within a week
    #[arg(long)]
    even_if_repeated: bool,
    #[command(flatten)]
    node: super::Node,
}

pub fn run(args: &Args) -> Result<()> {
    let (file, api) = (std::fs::read(&args.file).with_context(|| args.file.display().to_string())?, args.node.api()?);
    let body = [args.confirm.join(",").replace('\n', " ").as_bytes(), b"\n", &file].concat();
    let flags = [
        ("skip_faults", args.skip_faults),
        ("even_if_doubtful", args.even_if_doubtful),
        ("even_if_repeated", args.even_if_repeated),
    ];
    let call = |path, shown: Option<&str>| {
        let terms = [("programme", args.programme.as_str()), ("confirm", "in-body")];
        let mut request =
            api.request(Method::POST, path).query(&terms).query(&flags).query(&[("due_on", &args.due_on)]);
        if let Some(shown) = shown {
            request = request.header("Kestrel-Shown", shown);
        }
        let answer = super::patiently(|| api.open(request.try_clone().expect("it has no body yet").body(body.clone())));
        answer.map_err(|error| match api::code(&error) {
            Some("similar-name") => anyhow!(
                "{error}. Choose a name from `kestrel programmes`, or first use `kestrel programmes --create NAME --even-if-similar`"
            ),
            _ => error,
        })
    };

    let plan: Value = call("grants/check", None)?.json()?;
    print(&plan);
    if list(&plan["faults"]).count() > 0 && !args.skip_faults {
        bail!("nothing was paid. Correct those rows, or add --skip-faults to leave them out{}", advice(&plan));
    }
    let short = number(&plan["due"]["cents"]).saturating_sub(number(&plan["reserve"]));
    ensure!(short == 0, "nothing was paid. The agency is short by {}: `kestrel mint {short}` first", money(short));
    if !args.pay {
        println!("This was a dry run. To pay, add --pay.");
        return Ok(());
    }
    let paid = follow(call("grants", plan["shown"].as_str())?)
        .context("interrupted; run the same command again, and nobody is paid twice")?;
    println!("Paid {paid} grants. All are saved on a second device.");
    Ok(())
}

/// What else can be done about the rows that are held back.
fn advice(plan: &Value) -> String {
    let by_fault = [
        (
            "paid-before",
            ". If a row that is held back really is a further grant to its account, add --confirm with its line",
        ),
        (
            "paid-before-upgrade",
            ". If this programme is new, create it first with `kestrel programmes --create NAME`. If it began before the \
             upgrade, or is in the list already, add --confirm with the lines that are unpaid",
        ),
        ("paid-other-account", ". To pay both a closed account and its heir, add --confirm with the line"),
        ("paid-twin", ". If that account really is another household's, add --confirm with the line"),
        ("paid-by-kiosk", ". If a kiosk's payment was not for this programme, add --confirm with the line"),
        ("unusual-amount", ". If an unusual amount is right, add --confirm with its line"),
        ("repeat", ". If this really is a new round, add --even-if-repeated"),
        ("heir-listed", ". If a closed account's row really is a further grant, add --confirm with its line"),
    ];
    let reasons = Vec::from_iter(list(&plan["faults"]).flat_map(|row| list(&row["also"]).chain([row])));
    let relevant = by_fault.into_iter().filter(|(code, _)| reasons.iter().any(|reason| reason["code"] == *code));
    relevant.map(|(_, advice)| advice).collect()
}

fn print(plan: &Value) {
    for row in list(&plan["faults"]) {
        println!("line {}: {}", row["line"], text(&row["detail"]));
    }
    for row in list(&plan["confirmed"]).flat_map(|row| list(&row["overrides"])) {
        println!("line {} is confirmed, or it would be {}", row["line"], text(&row["detail"]));
    }
    for (name, total) in [("to pay", &plan["due"]), ("already paid", &plan["paid"])] {
        println!("{name:<13}{:>8} grants {:>15}", number(&total["grants"]), amount(&total["cents"]));
    }
    println!("{:<13}{:>8} rows", "with faults", list(&plan["faults"]).count());
    println!("{:<29}{:>15}", "the agency holds", amount(&plan["reserve"]));

    let (columns, amounts) = (&plan["columns"], &plan["amounts"]);
    if !columns.is_null() {
        let unit = if columns["in_cents"] == true { "1250 pays 12.50" } else { "1250 pays 1250.00" };
        let reference = columns["reference"].as_str().map_or(String::new(), |title| format!(", {title:?}"));
        println!("Columns read: {}, {} ({unit}){reference}.", columns["address"], columns["amount"]);
    }
    if !amounts.is_null() {
        let [smallest, median, largest] = ["smallest", "median", "largest"].map(|name| amount(&amounts[name]));
        println!("Amounts: smallest {smallest}, median {median}, largest {largest}.");
    }
    if let Some(day) = plan["due_on"].as_str() {
        println!("These grants are paid ahead. They cannot be withdrawn, and their owners can spend them from {day}.");
    }
    let days = Vec::from_iter(list(&plan["paid_due_on"]).map(text));
    if !days.is_empty() {
        println!("Grants that were paid ahead keep their day. Their owners can spend them from {}.", days.join(" or "));
    }
    if plan["new_programme"] == true {
        println!("This name is not in the list of programmes yet. Paying adds it.");
    }
    for warning in list(&plan["warnings"]) {
        println!("Warning: {}{}.", lines(warning), text(&warning["detail"]));
    }
}

/// Such as "lines 3, 8 and 12 more: ".
fn lines(warning: &Value) -> String {
    let lines = Vec::from_iter(list(&warning["lines"]).map(Value::to_string));
    match (lines.len(), number(&warning["rows"]).saturating_sub(lines.len() as u64)) {
        (0, _) => String::new(),
        (1, _) => format!("line {}: ", lines[0]),
        (_, 0) => format!("lines {}: ", lines.join(", ")),
        (_, more) => format!("lines {} and {more} more: ", lines.join(", ")),
    }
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
            if number(&progress["held"]) > 0 {
                let why = "they came to be held back meanwhile. Run the same command again to see which";
                bars.suspend(|| println!("{} rows were left out, since {why}.", progress["held"]));
            }
            return Ok(due);
        }
    }
    bail!("the node stopped answering")
}

fn number(value: &Value) -> u64 {
    value.as_u64().unwrap_or(0)
}
