//! `kestrel notice`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use reqwest::Method;
use serde_json::{Map, Value, json};

use crate::client::api::{self, Api};
use crate::client::words::{amount, text};

/// Each try that fails is another officer's success.
const MOST_TRIES: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// The currency's code, such as BDT. The first notice needs it, unless the books have it
    #[arg(long, value_name = "CODE")]
    currency: Option<String>,
    /// The agency's time zone, such as Asia/Dhaka. The first notice needs it
    #[arg(long, value_name = "NAME")]
    time_zone: Option<String>,
    /// The limit of every owner who has never set one, in whole cents
    #[arg(long, value_name = "CENTS")]
    first_limit: Option<u64>,
    /// After this day, stalls are told that every new payment is risky. `none` removes it
    #[arg(long, value_name = "YYYY-MM-DD")]
    last_selling_day: Option<String>,
    /// The last day on which stalls may hand money in. `none` removes it
    #[arg(long, value_name = "YYYY-MM-DD")]
    last_cash_out_day: Option<String>,
    /// Up to 400 characters for every phone's first screen
    #[arg(long)]
    text: Option<String>,
    /// End selling although grants that are paid ahead fall due after that, and no stall will take them
    #[arg(long, requires = "last_selling_day")]
    even_if_paid_ahead: bool,
    /// The node's data folder
    #[arg(long, value_name = "DIR", env = "KESTREL_DATA")]
    data: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    let (api, changes) = (Api::of(&args.data)?, args.changes());
    if changes.is_empty() {
        // A phone has no console, and the ledger no wallet.
        print(&api.get("notice").or_else(|_| api.get("wallet"))?["notice"]);
        return Ok(());
    }
    let api = super::Node { data: args.data }.api()?;
    print(&sign_on_latest(&api, &changes)?["notice"]);
    println!("It is signed, and goes to every device by itself. A boat file takes it to a valley that is cut off.");
    Ok(())
}

impl Args {
    fn changes(&self) -> Map<String, Value> {
        let day = |day: &String| if day == "none" { Value::Null } else { json!(day) };
        let fields = [
            ("currency", self.currency.clone().map(Value::from)),
            ("time_zone", self.time_zone.clone().map(Value::from)),
            ("first_limit", self.first_limit.map(Value::from)),
            ("last_selling_day", self.last_selling_day.as_ref().map(day)),
            ("last_cash_out_day", self.last_cash_out_day.as_ref().map(day)),
            ("even_if_paid_ahead", if self.even_if_paid_ahead { Some(true.into()) } else { None }),
            ("text", self.text.clone().map(Value::from)),
        ];
        fields.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value?))).collect()
    }
}

/// Starts again if another officer's notice has come between reading the present one and signing.
fn sign_on_latest(api: &Api, changes: &Map<String, Value>) -> Result<Value> {
    let try_once = || super::patiently(|| sign(api, changes));
    for _ in 1..MOST_TRIES {
        match try_once() {
            Err(error) if api::code(&error) == Some("notice-changed") => {}
            outcome => return outcome,
        }
    }
    try_once()
}

/// What is not changed stays as it is in the present notice.
fn sign(api: &Api, changes: &Map<String, Value>) -> Result<Value> {
    let (currency, present) = (api.get("books")?["currency"].clone(), api.get("notice?to_change=true")?);
    let mut new = Map::new();
    for name in ["currency", "time_zone", "first_limit", "last_selling_day", "last_cash_out_day", "text"] {
        new.insert(name.to_owned(), present["notice"][name].clone());
    }
    if currency != "" {
        new.insert("currency".to_owned(), currency);
    }
    new.extend(changes.clone());
    new.retain(|_, value| !value.is_null());
    if !new.contains_key("currency") || !new.contains_key("time_zone") {
        bail!("the first notice needs --currency and --time-zone, such as --currency BDT --time-zone Asia/Dhaka");
    }
    api.send(api.request(Method::PUT, "notice").header("Kestrel-Shown", text(&present["shown"])).json(&new))
}

fn print(notice: &Value) {
    if notice.is_null() {
        return println!("This node has no notice.");
    }
    println!("currency           {}", text(&notice["currency"]));
    println!("time zone          {}", text(&notice["time_zone"]));
    if !notice["first_limit"].is_null() {
        println!("first limit        {}", amount(&notice["first_limit"]));
    }
    for (label, day, has_ended) in [
        ("last selling day ", "last_selling_day", "selling_has_ended"),
        ("last cash-out day", "last_cash_out_day", "cashing_out_has_ended"),
    ] {
        if let Some(day) = notice[day].as_str() {
            println!("{label}  {day}{}", if notice[has_ended] == true { ", which is over" } else { "" });
        }
    }
    if !text(&notice["text"]).is_empty() {
        println!("{}", text(&notice["text"]));
    }
}
