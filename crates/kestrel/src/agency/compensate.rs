//! `kestrel compensate`. The agency's chain is the record, so this command can be killed at any moment.

use anyhow::{Context, Result, ensure};
use kestrel_lattice::{Address, BlockId};
use reqwest::Method;
use serde_json::{Value, json};

use crate::client::words::{amount, list, money, text};

#[derive(clap::Args)]
pub struct Args {
    /// Pay only for this account
    account: Option<Address>,
    /// The most that the agency is ever to pay beyond what it has inherited. By default, a hundredth of the money issued
    #[arg(long, value_name = "CENTS")]
    budget: Option<u64>,
    /// Repay this send of a closed account in full, even if that is above the cap or its heir has disowned it
    #[arg(long, value_name = "SEND")]
    approve: Vec<BlockId>,
    // Off because a payment cannot be taken back; there is no gain to measure. Give it once the dry run's figures are right.
    // See journal/compensation.md.
    /// Pay. Without this it is a dry run
    #[arg(long)]
    pay: bool,
    #[command(flatten)]
    node: super::Node,
}

pub fn run(args: &Args) -> Result<()> {
    let api = args.node.api()?;
    let terms = json!({
        "account": args.account.map(|account| account.to_string()),
        "budget": args.budget,
        "approve": Vec::from_iter(args.approve.iter().map(BlockId::to_string)),
    });
    let call = |path| super::patiently(|| api.send(api.request(Method::POST, path).json(&terms)));

    let plan = call("compensation/check")?;
    print(&plan);
    let [spent, cost, payable, reserve] =
        ["spent", "cost", "payable", "reserve"].map(|name| plan[name].as_u64().unwrap_or(0));
    let needed = spent.saturating_add(cost);
    ensure!(plan["over_budget"] != true, "nothing was paid. That is over the budget: it needs --budget {needed}");
    let short = payable.saturating_sub(reserve);
    ensure!(short == 0, "nothing was paid. The agency is short by {}: `kestrel mint {short}` first", money(short));
    if !args.pay {
        println!("This was a dry run. To pay, add --pay.");
        return Ok(());
    }
    let paid = call("compensation").context("interrupted; run the same command again, and nobody is paid twice")?;
    println!("Made {} payments. The payees' wallets pass on what they owe.", paid["payments"]);
    if paid["saved"] != true {
        println!("No other device has them all yet. They go by themselves.");
    }
    Ok(())
}

fn print(plan: &Value) {
    for case in list(&plan["cases"]) {
        let [inherited, cap, paid, due, payable] =
            ["inherited", "cap", "paid", "due", "payable"].map(|name| amount(&case[name]));
        println!(
            "{}: inherited {inherited}, cap {cap}, paid {paid}, due {due}, to pay {payable}",
            text(&case["account"])
        );
        if case["not_due"] != 0 {
            println!("    {} of its money is grants that are not due yet", amount(&case["not_due"]));
        }
    }
    for (title, name) in [
        ("to pay", "payable"),
        ("of that, forfeits", "forfeits"),
        ("of that, from the budget", "cost"),
        ("budget", "budget"),
        ("of that, spent before", "spent"),
        ("the agency holds", "reserve"),
    ] {
        println!("{title:<29}{:>15}", amount(&plan[name]));
    }
    for payee in list(&plan["held"]) {
        let (address, why) = (text(&payee["address"]), text(&payee["detail"]));
        println!("{address}: {} is held back, since {why}.", amount(&payee["cents"]));
    }
    if plan["above_caps"] != 0 {
        println!("{} more is above the caps. Paying it needs --approve with each send.", amount(&plan["above_caps"]));
    }
}
