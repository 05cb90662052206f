//! `kestrel debts` and `kestrel repay`.

use std::io::IsTerminal;

use anyhow::{Result, ensure};
use kestrel_lattice::BlockId;
use reqwest::Method;
use serde_json::Value;

use super::api::{self, Api};
use super::words::{amount, list, text};
use super::{Target, WAIT_UNTIL_READY, WHY_NOT_READY, agrees, words};

#[derive(clap::Args)]
pub struct Repay {
    /// The rejected payment's id, as `kestrel debts` gives it
    id: BlockId,
    /// Pay nothing, and stop asking: it was no second purchase, or you did not make it
    #[arg(long)]
    decline: bool,
    /// You made more purchases at that price than this. Pay only if no more have been paid
    #[arg(long, value_name = "COUNT")]
    more_than: Option<usize>,
    /// Do not ask first. Only a terminal is ever asked
    #[arg(long, short)]
    yes: bool,
    #[command(flatten)]
    node: Target,
}

pub fn show(node: &Target) -> Result<()> {
    node.show(|api| api.get("debts"), listing)
}

pub fn repay(Repay { id, decline, more_than, yes, node }: &Repay) -> Result<()> {
    let post = |api: &Api, action: &str| {
        let send = || api.send(api.request(Method::POST, &format!("debts/{id}/{action}")));
        api::when_ready(WAIT_UNTIL_READY, WHY_NOT_READY, send)
    };
    if *decline {
        return node.show(|api| post(api, "decline"), listing);
    }
    if !yes && std::io::stdin().is_terminal() {
        ensure!(agrees("Pay all that is missing of that payment?")?, "nothing was paid");
    }
    let action = more_than.map_or("pay".into(), |count| format!("pay?paid_alike={count}"));
    node.report_signed(&node.ask(|api| post(api, &action))?, words::paid);
    Ok(())
}

/// What `kestrel history` says under a repayment, or under a rejected payment that is a debt.
pub fn history_note(payment: &Value) -> Option<String> {
    if let Some(rejected) = payment["repays"].as_str() {
        return Some(format!("repays {rejected}"));
    }
    let (settled, owed) = (amount(&payment["repaid"]), amount(&payment["owed"]));
    if payment["loss"] == "waived" {
        let until_final =
            if payment["owed"] == 0 { String::new() } else { format!(", and {owed} is owed until that is final") };
        return Some(format!("you have waived this debt{until_final}"));
    }
    if payment["owed"] == 0 && payment["repaid"] == 0 {
        return None;
    }
    // Only the device that signed a waiver can tell it from a repayment.
    Some(format!("{settled} has been repaid or waived, and {owed} is owed"))
}

fn listing(debts: &Value) -> String {
    let mut lines = Vec::new();
    for debt in list(debts) {
        let (id, to) = (text(&debt["id"]), text(&debt["to"]));
        if debt["due"] != 0 {
            lines.push(format!(
                "{:>12} to {to}  is due, and goes by itself when you have the money",
                amount(&debt["due"])
            ));
        }
        let waived = match debt["waived_alike"].as_u64() {
            None | Some(0) => String::new(),
            Some(count) => {
                format!(" ({count} of them waived by the payee: leave out any that you paid only by a retry)")
            }
        };
        let question = format!(
            "is owed only if you made more purchases at that price than the {} that went through or come first{waived}. If not, add --decline",
            debt["paid_alike"]
        );
        let choice = match text(&debt["kind"]) {
            _ if debt["optional"] == 0 => continue,
            "lost" => &question,
            "inherited-lost" => "is owed only if you made that payment with your old key. If you did",
            "unsigned-lost" => "is owed only if you made that payment, perhaps on another phone. If you did",
            "upheld" => "is still owed, as the agency has ruled. You are in arrears until you pay it",
            _ if debt["required"] == true => "is owed by your old account. You are in arrears until you pay it",
            "short" => "is passed on when you are repaid. To pay it now",
            _ => "is owed by your old account. To pay it",
        };
        let count = if debt["kind"] == "lost" { format!(" --more-than {}", debt["paid_alike"]) } else { String::new() };
        lines.push(format!("{:>12} to {to}  {choice}: kestrel repay {id}{count}", amount(&debt["optional"])));
    }
    if lines.is_empty() { "nothing is owed".into() } else { lines.join("\n") }
}
