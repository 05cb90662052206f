//! `kestrel takings` and `kestrel refund`.

use std::io::IsTerminal;

use anyhow::{Result, anyhow, ensure};
use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};
use kestrel_lattice::BlockId;
use reqwest::Method;
use serde_json::Value;

use super::api::{self, Api};
use super::words::{amount, list, text};
use super::{Target, WAIT_UNTIL_READY, WHY_NOT_READY, agrees, words};

#[derive(clap::Args)]
pub struct Takings {
    /// How many days to show, up to today, in this machine's time zone
    #[arg(long, value_name = "N", default_value = "7", value_parser = clap::value_parser!(i32).range(1..=31))]
    days: i32,
    #[command(flatten)]
    node: Target,
}

#[derive(clap::Args)]
pub struct Refund {
    /// The sale's id, as `kestrel history --json` gives it
    id: BlockId,
    /// Do not ask first. Only a terminal is ever asked
    #[arg(long, short)]
    yes: bool,
    #[command(flatten)]
    node: Target,
}

pub fn takings(Takings { days, node }: &Takings) -> Result<()> {
    let now = Timestamp::UNIX_EPOCH.checked_add(kestrel_node::api::since_1970())?;
    let (today, mut midnights) = (now.to_zoned(TimeZone::system()).date(), Vec::new());
    for day in 1 - days..=1 {
        midnights.push((today + day.days()).to_zoned(TimeZone::system())?.timestamp().as_second().to_string());
    }
    node.show(|api| api.get(&format!("takings?bounds={}", midnights.join(","))), table)
}

fn table(takings: &Value) -> String {
    let row = |[day, sales, taken, provisional, refunds, refunded]: [&str; 6]| {
        format!("{day:<10} {sales:>6} {taken:>12} {provisional:>12} {refunds:>8} {refunded:>12}")
    };
    let mut lines = vec![row(["day", "sales", "taken", "provisional", "refunds", "refunded"])];
    for period in list(&takings["periods"]) {
        let start = period["from"].as_i64().and_then(|seconds| Timestamp::from_second(seconds).ok());
        let day = start.map_or(String::new(), |start| start.to_zoned(TimeZone::system()).date().to_string());
        let [sales, refunds] = ["sales", "refunds"].map(|field| period[field].to_string());
        let [taken, provisional, refunded] = ["taken", "provisional", "refunded"].map(|field| amount(&period[field]));
        lines.push(row([&day, &sales, &taken, &provisional, &refunds, &refunded]));
    }
    if takings["incomplete"] == true {
        lines.push("these sums may be too low, because the wallet lacks some earlier payments or their dates".into());
    }
    lines.join("\n")
}

pub fn refund(Refund { id, yes, node }: &Refund) -> Result<()> {
    let refund = |api: &Api| {
        if !yes && std::io::stdin().is_terminal() {
            let sale = api::when_ready(WAIT_UNTIL_READY, WHY_NOT_READY, || api.get(&format!("history/{id}")))?;
            let question = format!("Give {} back to {}?", amount(&sale["amount"]), text(&sale["with"]));
            ensure!(agrees(&question)?, "nothing was paid");
        }
        let send = || api.send(api.request(Method::POST, &format!("history/{id}/refund")));
        api::when_ready(WAIT_UNTIL_READY, WHY_NOT_READY, send).map_err(|error| match api::code(&error) {
            Some(_) => error,
            None => anyhow!("{error}\nIt may have been refunded. Running this again never refunds it twice"),
        })
    };
    node.report_signed(&node.ask(refund)?, words::paid);
    Ok(())
}

/// What `kestrel history` says under a refund, or under a sale that has one.
pub fn history_note(payment: &Value) -> Option<String> {
    match (payment["refunds"].as_str(), payment["refund"].as_str()) {
        (Some(sale), _) => Some(format!("refunds {sale}")),
        (_, Some(refund)) => Some(format!("refunded in {refund}")),
        _ => None,
    }
}
