//! `kestrel pay`, `balance`, `history`, `claim`, `takings`, `refund`, `debts`, `repay`, `overrule`, `standing`, `status` and `page`: a running node, from a terminal or a script.

pub mod api;
mod debts;
mod sales;
pub mod words;

use std::io::{IsTerminal, Write};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use api::{Api, Problem};
use kestrel_lattice::{Address, Amount, BlockId};
use kestrel_web::wallet::Request;
use reqwest::Method;
use reqwest::header::HeaderValue;
use serde_json::{Value, json};

/// A wallet that has just started listens to its neighbours before it may sign.
const WAIT_UNTIL_READY: Duration = Duration::from_secs(20);
const WHY_NOT_READY: &str = "waiting for another device to confirm this wallet's last block: see `kestrel status`";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Pay from a running node's account
    Pay(Pay),
    /// Show a running node's money, final and provisional
    Balance(Target),
    /// List a running node's payments, newest first
    History {
        #[command(flatten)]
        node: Target,
        /// How many to list
        #[arg(long, value_name = "N", default_value = "20")]
        last: NonZeroUsize,
        /// List them all
        #[arg(long, conflicts_with = "last")]
        all: bool,
    },
    /// Claim a payment that the wallet has left unclaimed because it is risky
    ///
    /// The money can then be spent, but it can still be lost. So can the payments that are made with it.
    Claim {
        /// The payment's id, as `kestrel history` gives it
        id: BlockId,
        /// Do not ask first. Only a terminal is ever asked
        #[arg(long, short)]
        yes: bool,
        #[command(flatten)]
        node: Target,
    },
    /// Show what customers have paid a running node's account each day, and what it has refunded
    Takings(sales::Takings),
    /// Give a customer back the price of a final sale. It never refunds one twice
    Refund(sales::Refund),
    /// List what a running node's account owes for rejected payments
    Debts(Target),
    /// Pay a debt that the wallet does not pay by itself. It never pays one twice
    Repay(debts::Repay),
    /// Stop waiting for the ledger after a lost disk, for a peer that is out of reach, or for a later block of yours
    ///
    /// It first shows the last payment of yours that the wallet knows of. If you have paid or been paid since, some of your
    /// payments are rejected. The wallet pays those again, and your money counts as risky until it has.
    Overrule {
        // Gains an overrule from a script; there is no gain to measure. Off because a wrong overrule forks the owner's
        // chain. Give it only when the owner has seen the last payment and confirmed it. See journal/b02-lost-chain.md.
        /// Do not ask first. Without a terminal, this is required
        #[arg(long, short)]
        yes: bool,
        #[command(flatten)]
        node: Target,
    },
    /// Show whether an account's payments are risky, as far as a running node knows
    Standing {
        /// The account. Without it, the node's own
        address: Option<Address>,
        #[command(flatten)]
        node: Target,
    },
    /// Show how a running node is doing
    Status(Target),
    /// Print the link to a running node's page. Whoever has it can spend
    Page {
        /// The node's data folder
        #[arg(long, value_name = "DIR", env = "KESTREL_DATA")]
        data: PathBuf,
        /// Link to the console of the agency or a kiosk instead of its wallet
        #[arg(long)]
        console: bool,
    },
}

#[derive(clap::Args)]
pub struct Target {
    /// The node's data folder
    #[arg(long, value_name = "DIR", env = "KESTREL_DATA")]
    data: PathBuf,
    /// Print JSON, as the HTTP API gives it
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct Pay {
    /// An address, or the text of a request's QR code
    to: Request,
    /// How much, in whole cents: 1250 pays 12.50. A request may say so itself, and less then pays a part of it
    #[arg(value_parser = cents)]
    cents: Option<Amount>,
    /// One line of at most 100 characters for the payee
    #[arg(long, value_name = "TEXT")]
    note: Option<String>,
    /// Any text that names this payment. Running the command again with it never pays twice
    #[arg(long, value_name = "TEXT")]
    idempotency_key: Option<String>,
    // Gains a second payment of the same amount to the same payee after a lost disk; there is no gain to measure. Off
    // because that order may be a retry, which would pay twice. Give it when the payer knows that it is not. See
    // journal/lost-keys.md.
    /// If the wallet has lost its record of a payment with this payee and amount: its id, to say that this is another
    #[arg(long, value_name = "ID")]
    distinct_from: Option<BlockId>,
    /// Do not ask first. Only a terminal is ever asked
    #[arg(long, short)]
    yes: bool,
    #[command(flatten)]
    node: Target,
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Pay(order) => {
            let paid = order.node.ask(|api| pay(api, &order))?;
            order.node.report_signed(&paid, words::paid);
            Ok(())
        }
        Command::Balance(node) => node.show(balance, words::balance),
        Command::History { node, last, all } => {
            node.show(|api| history(api, if all { usize::MAX } else { last.get() }), words::history)
        }
        Command::Claim { id, yes, node } => {
            node.report_signed(&node.ask(|api| claim(api, id, yes))?, words::claimed);
            Ok(())
        }
        Command::Takings(takings) => sales::takings(&takings),
        Command::Refund(refund) => sales::refund(&refund),
        Command::Debts(node) => debts::show(&node),
        Command::Repay(repay) => debts::repay(&repay),
        Command::Overrule { yes, node } => node.show(|api| overrule(api, yes), words::overruled),
        Command::Standing { address, node } => node.show(|api| standing(api, address), words::standing),
        Command::Status(node) => node.show(|api| api.get("status"), words::status),
        Command::Page { data, console: false } => print(&api::current_page(&data)?),
        Command::Page { data, console: true } => print(&api::current_page(&data)?.replacen("/?", "/console?", 1)),
    }
}

/// Tells a person who has just started a node where its page is. A log must not hold the token.
pub fn offer_page(data: &Path) -> Result<()> {
    if std::io::stderr().is_terminal() {
        eprintln!("Its page: {}", Api::of(data)?.page().unwrap_or_else(|error| format!("{error:#}")));
    }
    Ok(())
}

impl Target {
    fn show(&self, ask: impl FnOnce(&Api) -> Result<Value>, say: fn(&Value) -> String) -> Result<()> {
        print(&self.text(&self.ask(ask)?, say))
    }

    fn ask(&self, ask: impl FnOnce(&Api) -> Result<Value>) -> Result<Value> {
        let answer = Api::of(&self.data).and_then(|api| ask(&api));
        if let Err(error) = &answer
            && self.json
        {
            let problem = error.downcast_ref().map(|Problem(problem)| problem.clone());
            // The error matters more than a failure to print it.
            _ = print(&problem.unwrap_or_else(|| json!({ "detail": format!("{error:#}") })).to_string());
        }
        answer
    }

    /// A command that has signed succeeds even if it cannot print, since a script would take a failure for a refusal.
    fn report_signed(&self, answer: &Value, say: fn(&Value) -> String) {
        let text = self.text(answer, say);
        if let Err(error) = print(&text) {
            _ = writeln!(std::io::stderr(), "{text}\nThat is done, but it could not be written to the output: {error}");
        }
    }

    fn text(&self, answer: &Value, say: fn(&Value) -> String) -> String {
        if self.json { answer.to_string() } else { say(answer) }
    }
}

fn pay(api: &Api, order: &Pay) -> Result<Value> {
    let asked = order.to.amount;
    let amount = order.cents.or(asked).context("say how much, in cents: `kestrel pay ADDRESS 1250` pays 12.50")?;
    let is_part = order.to.name.is_some() && asked.is_some_and(|asked| amount < asked);
    ensure!(
        is_part || asked.is_none_or(|asked| asked == amount),
        "the request asks for another amount: give the address alone"
    );
    let to = order.to.to.to_string();
    if !order.yes && std::io::stdin().is_terminal() {
        confirm(api, &to, amount)?;
    }
    // That gives the wallet the request's voucher and amount. If it fails, the order says better what is wrong.
    _ = api.send(api.request(Method::POST, "request/read").json(&json!({ "text": order.to.to_string() })));
    let key = order.idempotency_key.clone().unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
    let header = HeaderValue::from_bytes(key.as_bytes()).ok().filter(|_| !key.trim().is_empty());
    let header = header.context("the idempotency key must be one line of text, and not blank; nothing was paid")?;
    let body = json!({
        "to": to,
        "amount": amount.cents(),
        "distinct_from": order.distinct_from.map(|id| id.to_string()),
        "request": order.to.name.map(|name| name.to_string()),
        "words": order.note,
    });
    let send = || api.send(api.request(Method::POST, "payments").header("Idempotency-Key", &header).json(&body));
    let paid = api::when_ready(WAIT_UNTIL_READY, WHY_NOT_READY, send);
    paid.map_err(|error| match api::code(&error) {
        Some("maybe-paid") => error.context("if this is a different payment, add --distinct-from and that one's id"),
        Some(_) if api::is_signed(&error) => error
            .context(format!("it was signed, so do not pay again; to see how it stands, add --idempotency-key {key}")),
        Some(_) => error,
        None => anyhow!("{error}\nIt may have been paid. To try again safely, add --idempotency-key {key}"),
    })
}

fn confirm(api: &Api, to: &str, amount: Amount) -> Result<()> {
    let paid = api::when_ready(WAIT_UNTIL_READY, WHY_NOT_READY, || api.get(&format!("payees/{to}")))?;
    if paid["complete"] != true {
        eprintln!("Warning: this wallet cannot check all your earlier payments yet. Be sure that this is a new one.");
    }
    if !paid["may_flip"].is_null() {
        eprintln!("Warning: a rejected payment to this payee can still flip. If it does, you will have paid twice.");
    }
    ensure!(agrees(&format!("Pay {} to {to}?", words::money(amount.cents())))?, "nothing was paid");
    Ok(())
}

fn claim(api: &Api, id: BlockId, yes: bool) -> Result<Value> {
    eprintln!("Warning: this money can still be lost. If it is, the payments that you make with it can be rejected.");
    if !yes && std::io::stdin().is_terminal() {
        ensure!(agrees("Claim it anyway?")?, "nothing was claimed");
    }
    let send = || api.send(api.request(Method::POST, &format!("history/{id}/claim")));
    api::when_ready(WAIT_UNTIL_READY, WHY_NOT_READY, send)
}

fn overrule(api: &Api, yes: bool) -> Result<Value> {
    let status = api.get("status")?;
    if status["can_overrule"] != true {
        return Ok(json!({ "overruled": null }));
    }
    // The wallet may have begun another wait by the time that this is sent.
    let end = |wait: &Value| {
        api.send(api.request(Method::POST, "wallet/overrule").json(&json!({ "confirm": true, "wait": wait })))
    };
    if status["may_sign"] == true {
        eprintln!("This wallet lacks news of your payments. What it shows may be out of date until that comes.");
        return end(&json!("income"));
    }
    match &api.get("wallet/overrule")?["last_known_payment"] {
        Value::Null => eprintln!("This wallet knows of no payment of yours."),
        last => {
            eprintln!("The last payment of yours that this wallet knows of:\n{}", words::last_known(last));
            eprintln!("If you did not make it, keep waiting and tell the agency. Going on would make it yours.");
        }
    }
    eprintln!("Warning: if you have paid or been paid since, going on can get one of your payments rejected.");
    if !yes {
        ensure!(std::io::stdin().is_terminal(), "nothing was overruled: add --yes if you are sure");
        ensure!(agrees("Stop waiting?")?, "nothing was overruled");
    }
    end(&status["waits_for"])
}

pub fn agrees(question: &str) -> Result<bool> {
    eprint!("{question} [y/N] ");
    let mut answer = String::new();
    std::io::stdin().read_line(&mut answer)?;
    Ok(matches!(answer.trim(), "y" | "Y" | "yes"))
}

fn standing(api: &Api, address: Option<Address>) -> Result<Value> {
    let address = match address {
        Some(address) => address.to_string(),
        None => api.get("wallet")?["address"].as_str().context("the node did not say whose it is")?.to_owned(),
    };
    api.get(&format!("standings/{address}"))
}

fn balance(api: &Api) -> Result<Value> {
    let mut wallet = api.get("wallet")?;
    let mut money = wallet["money"].take();
    ensure!(money.is_object(), "this device has not yet caught up with another, so it does not know its balance");
    for field in ["address", "limit", "paid_ahead"] {
        money[field] = wallet[field].take();
    }
    Ok(money)
}

fn history(api: &Api, most: usize) -> Result<Value> {
    let (mut payments, mut from) = (Vec::new(), Some(String::new()));
    while let Some(cursor) = from.filter(|_| payments.len() < most) {
        let page = api.get(&format!("history?limit={}{cursor}", most - payments.len()))?;
        if cursor.is_empty() {
            if page["incomplete"] == true {
                eprintln!(
                    "this list may be incomplete, because the wallet has just started or is still fetching earlier payments"
                );
            }
            for id in words::list(&page["undecided"]).filter_map(Value::as_str) {
                eprintln!("not listed, because a new ledger key has voided its proof: the payment {id} to you");
            }
        }
        payments.extend(words::list(&page["payments"]).cloned());
        from = page["next"].as_str().map(|next| format!("&before={next}"));
    }
    Ok(payments.into())
}

pub fn cents(text: &str) -> Result<Amount> {
    Ok(text.parse::<u64>().ok().context("give whole cents: 1250 pays 12.50")?.try_into()?)
}

/// A reader that has had enough, as `head` soon has, is no error.
pub fn print(text: &str) -> Result<()> {
    match writeln!(std::io::stdout(), "{text}") {
        Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}
