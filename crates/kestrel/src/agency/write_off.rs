//! `kestrel write-off`.

use anyhow::Result;
use reqwest::Method;
use serde_json::json;

use crate::client::words::{amount, list, text};

#[derive(clap::Args)]
pub struct Args {
    /// Make this rejected payment a debt again, or only so many cents of it in all. That cannot be undone
    #[arg(long, value_name = "SEND[=CENTS]")]
    still_owed: Vec<String>,
    #[command(flatten)]
    node: super::Node,
}

pub fn run(Args { still_owed, node }: &Args) -> Result<()> {
    let (api, decision) = (node.api()?, json!({ "still_owed": still_owed }));
    let answer = if still_owed.is_empty() {
        super::patiently(|| api.get("write-off"))?
    } else {
        super::patiently(|| api.send(api.request(Method::POST, "write-off").json(&decision)))?
    };
    let mut count = 0;
    for loss in list(&answer["losses"]) {
        let [send, payee] = ["send", "payee"].map(|name| text(&loss[name]));
        let [lost, written_off, granted] = ["lost", "written_off", "granted_since"].map(|name| amount(&loss[name]));
        println!("{send} to {payee}: lost {lost}, written off {written_off}, granted since {granted}");
        count += 1;
    }
    println!("{count} losses are written off. If one was never made good, name it with --still-owed.");
    Ok(())
}
