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
    /// Write this loss off, since it was made good before the upgrade
    #[arg(long, value_name = "SEND")]
    made_good: Vec<String>,
    /// The same for every other loss that is undecided
    #[arg(long)]
    rest_made_good: bool,
    #[command(flatten)]
    node: super::Node,
}

pub fn run(Args { still_owed, made_good, rest_made_good, node }: &Args) -> Result<()> {
    let decided = Vec::from_iter(still_owed.iter().cloned().chain(made_good.iter().map(|send| format!("{send}=0"))));
    let (api, decision) = (node.api()?, json!({ "still_owed": decided, "rest_made_good": rest_made_good }));
    let answer = if decided.is_empty() && !rest_made_good {
        super::patiently(|| api.get("write-off"))?
    } else {
        super::patiently(|| api.send(api.request(Method::POST, "write-off").json(&decision)))?
    };
    let (mut count, mut undecided) = (0, 0);
    for loss in list(&answer["losses"]) {
        let [send, payee] = ["send", "payee"].map(|name| text(&loss[name]));
        let [lost, written_off, granted] = ["lost", "written_off", "granted_since"].map(|name| amount(&loss[name]));
        let (state, total) =
            if loss["undecided"] == true { ("undecided", &mut undecided) } else { ("written off", &mut count) };
        println!("{send} to {payee}: lost {lost}, {state} {written_off}, granted since {granted}");
        *total += 1;
    }
    if undecided > 0 {
        println!("{undecided} losses await your decision. Name each with --still-owed or --made-good.");
    }
    println!("{count} losses are written off. If one was never made good, name it with --still-owed.");
    Ok(())
}
