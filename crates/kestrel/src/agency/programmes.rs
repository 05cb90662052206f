//! `kestrel programmes` and `kestrel mints`.

use anyhow::{Result, anyhow};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use reqwest::Method;
use serde_json::{Value, json};

use crate::client::api::{self, Api};
use crate::client::words::{amount, list};

#[derive(clap::Args)]
pub struct Args {
    /// Create a programme with this name, in place of listing them
    #[arg(long, value_name = "NAME")]
    create: Option<String>,
    // Gains a programme whose name differs from another's by an accent or a letter; there is no gain to measure. Off because
    // such a name is usually the earlier one mistyped, and would pay everybody again. Give it once the list has shown that
    // the two differ. See journal/named-grants.md.
    /// Create it even if its name looks like an earlier one
    #[arg(long, requires = "create")]
    even_if_similar: bool,
    // Keeps the protection of a programme that an earlier version began; there is no gain to measure. Off because a new
    // programme would have every earlier payee held back. Give it to put such a programme in the list.
    // See journal/named-grants.md.
    /// An earlier version has paid some of it, so hold back the accounts that such a version paid
    #[arg(long, requires = "create")]
    began_before_upgrade: bool,
    #[command(flatten)]
    node: super::Node,
}

pub fn run(args: &Args) -> Result<()> {
    let api = args.node.api()?;
    let Some(name) = &args.create else { return list_programmes(&api) };
    let programme = json!({
        "name": name,
        "even_if_similar": args.even_if_similar,
        "began_before_upgrade": args.began_before_upgrade,
    });
    let created = super::patiently(|| api.send(api.request(Method::POST, "programmes").json(&programme)));
    let created = created.map_err(|error| match api::code(&error) {
        Some("similar-name") => anyhow!("{error}. If it is another programme, add --even-if-similar"),
        _ => error,
    })?;
    let how = if created["new"] == true { "Created the programme" } else { "Nothing new: there is a programme" };
    println!("{how} {}.", created["name"]);
    Ok(())
}

fn list_programmes(api: &Api) -> Result<()> {
    let answer = super::patiently(|| api.get("programmes"))?;
    println!("{:<10} {:>8} {:>15}  programme", "date", "grants", "paid");
    for programme in list(&answer["programmes"]) {
        let (grants, paid) = (programme["payments"].to_string(), amount(&programme["cents"]));
        let due = programme["due_on"].as_str().map(|day| format!(", due on {day}")).unwrap_or_default();
        println!("{:<10} {grants:>8} {paid:>15}  {}{due}", date(programme), name(programme));
    }
    if answer["upgraded"] == true {
        println!("What an earlier version paid is not in this list.");
    }
    Ok(())
}

pub fn list_mints(api: &Api) -> Result<()> {
    let answer = super::patiently(|| api.get("mints"))?;
    println!("{:<10} {:>15}  name", "date", "minted");
    for mint in list(&answer["mints"]) {
        println!("{:<10} {:>15}  {}", date(mint), amount(&mint["cents"]), name(mint));
    }
    Ok(())
}

fn date(entry: &Value) -> String {
    let time = entry["time"].as_i64().and_then(|seconds| Timestamp::from_second(seconds).ok());
    time.map_or(String::new(), |time| time.to_zoned(TimeZone::system()).strftime("%F").to_string())
}

/// In quotes, so that no character in it can act on the terminal.
fn name(entry: &Value) -> String {
    if entry["name"].is_null() { "(this data folder does not have its name)".into() } else { entry["name"].to_string() }
}
