//! `kestrel overpayments`.

use anyhow::Result;
use reqwest::Method;
use serde_json::json;

use crate::client::words::{amount, list, text};

#[derive(clap::Args)]
pub struct Args {
    /// Have the payee's wallet return the grant for this send, as far as the send pays her. That cannot be undone
    #[arg(long, value_name = "SEND")]
    ask_back: Vec<String>,
    /// Say that the grant for this send has been taken off or handed back. That cannot be undone
    #[arg(long, value_name = "SEND")]
    settled: Vec<String>,
    #[command(flatten)]
    node: super::Node,
}

pub fn run(Args { ask_back, settled, node }: &Args) -> Result<()> {
    let (api, decisions) = (node.api()?, json!({ "ask_back": ask_back, "settled": settled }));
    let answer = if ask_back.is_empty() && settled.is_empty() {
        super::patiently(|| api.get("overpayments"))?
    } else {
        super::patiently(|| api.send(api.request(Method::POST, "overpayments").json(&decisions)))?
    };
    for grant in list(&answer["grants"]) {
        let state = if grant["arrived"] == true { "has arrived" } else { "is still missing" };
        println!(
            "{} had {} for {}, which {state}",
            text(&grant["payee"]),
            amount(&grant["cents"]),
            text(&grant["send"])
        );
    }
    println!("{} grants await a decision: --ask-back SEND, or --settled SEND.", list(&answer["grants"]).count());
    Ok(())
}
