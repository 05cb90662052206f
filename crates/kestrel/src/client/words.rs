//! A node's answers, for a person to read.

use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde_json::Value;

/// 1250 as `12.50`.
pub fn money(cents: u64) -> String {
    format!("{}.{:02}", cents / 100, cents % 100)
}

/// The items of a JSON list.
pub fn list(items: &Value) -> impl Iterator<Item = &Value> {
    items.as_array().into_iter().flatten()
}

pub(super) fn paid(payment: &Value) -> String {
    let how = match (text(&payment["shown"]), payment["final"] == true) {
        (verdict @ ("lost" | "unfunded"), is_final) => rejection(verdict, &payment["moved"], !is_final),
        ("waiting", _) => "signed, and waiting for money that was paid to this account. Do not pay again".into(),
        (_, true) => "final".into(),
        _ if payment["saved"] == true => "saved, and provisional until the ledger has it".into(),
        _ => "sending: signed, but on no other device yet. It goes by itself, so do not pay again".into(),
    };
    let doubt =
        if payment["payee_unchecked"] == true { ". Nobody could be asked whether the payee is enrolled" } else { "" };
    format!("{how}{doubt}\n{}", text(&payment["id"]))
}

/// By its proof, or else by a certified node's word.
fn moved(payment: &Value) -> &Value {
    if payment["confirmed"].is_null() { &payment["moved"] } else { &payment["confirmed"] }
}

pub(super) fn claimed(payment: &Value) -> String {
    let risk = if payment["can_flip"] == true { ", and provisional until the ledger has it" } else { "" };
    format!("{} is claimed{risk}", amount(moved(payment)))
}

pub(super) fn overruled(answer: &Value) -> String {
    match answer["overruled"].as_str() {
        Some("ledger") => "no longer waiting for the ledger; `kestrel status` shows when the wallet may sign".into(),
        Some("neighbours") => {
            "no longer waiting for that answer; `kestrel status` shows when the wallet may sign".into()
        }
        Some("income") => "no longer waiting for that news; the balance may be out of date until it comes".into(),
        Some(_) => "no longer waiting for that block; `kestrel status` shows when the wallet may sign".into(),
        None => {
            "nothing was overruled: the wallet has no such wait now; `kestrel status` shows what it waits for".into()
        }
    }
}

pub(super) fn balance(wallet: &Value) -> String {
    let shown = ["balance", "final", "provisional"].into_iter();
    let shown = shown.chain(["shown"].into_iter().filter(|part| wallet[part] != wallet["balance"]));
    let shown =
        shown.chain(["unclaimed", "lost", "may_have_lost", "owed"].into_iter().filter(|part| wallet[part] != 0));
    shown
        .map(|part| format!("{} {:>2$}", part.replace('_', " "), amount(&wallet[part]), 23 - part.len()))
        .chain(
            list(&wallet["paid_ahead"])
                .map(|it| format!("not due {:>16}  until {}", amount(&it["amount"]), date(it["due_at"].as_i64()))),
        )
        .collect::<Vec<_>>()
        .join("\n")
}

/// What is wrong with an account that has this standing. It is empty if nothing is.
fn flag(standing: &Value) -> &'static str {
    match text(standing) {
        "conflict" => "was used on two phones, and is not cleared yet",
        "arrears" => "owes money for a rejected payment",
        "cheat" => "has claimed one payment twice",
        "closed" => "has been closed by the agency",
        _ => "",
    }
}

pub(super) fn standing(account: &Value) -> String {
    match flag(&account["standing"]) {
        "" if account["forked"] == true => "good: this account was used on two phones, and has been cleared".into(),
        "" => "good: nothing is known here against this account".into(),
        flag => {
            format!("{}: this account {flag}. Its payments are risky until they are final", text(&account["standing"]))
        }
    }
}

pub(super) fn last_known(payment: &Value) -> String {
    format!("{}  -{} to {}", time(payment), amount(&payment["amount"]), text(&payment["with"]))
}

/// When it arrived here, or else its payer's date.
fn time(payment: &Value) -> String {
    date(payment["arrived"].as_i64().or(payment["time"].as_i64()))
}

/// Its payer's date, if that is far from its arrival.
fn payers_time(payment: &Value) -> Option<String> {
    let (arrived, said) = (payment["arrived"].as_i64()?, payment["time"].as_i64()?);
    let hours = if payment["day_only"] == true { 25 } else { 1 };
    if arrived.abs_diff(said) > hours * 3600 { Some(date(Some(said))) } else { None }
}

fn date(seconds: Option<i64>) -> String {
    let time = seconds.and_then(|seconds| Timestamp::from_second(seconds).ok());
    time.map(|time| time.to_zoned(TimeZone::system()).strftime("%F %R").to_string()).unwrap_or_default()
}

pub(super) fn history(payments: &Value) -> String {
    let line = |payment: &Value| {
        let (sign, way) = if payment["direction"] == "out" { ('-', "to") } else { ('+', "from") };
        let stage = match text(&payment["stage"]) {
            "rejected" => rejection(text(&payment["shown"]), moved(payment), payment["can_flip"] == true),
            stage if payment["due_at"].is_u64() => {
                format!("{stage}, and not due until {}", date(payment["due_at"].as_i64()))
            }
            stage if payment["after_last_day"] == true => {
                format!("{stage}, but it came after the last day for selling")
            }
            stage if payment["shown"] == "waiting" => format!("{stage}, and waiting for the payer's money"),
            stage if payment["origin"] == "disputed" => {
                format!("{stage}, but its money may have been spent elsewhere too")
            }
            stage if !flag(&payment["origin"]).is_empty() => {
                format!("{stage}, but its money comes from an account that {}", flag(&payment["origin"]))
            }
            stage if payment["check"] == "failed" => format!("{stage}, but a certified node does not confirm it"),
            stage if payment["check"] == "delayed" => format!("{stage}, and a certified node cannot check it yet"),
            stage if payment["check"] == "unanswered" => format!("{stage}, but it could not be checked in time"),
            stage if payment["check"] == "maybe-claimed" => {
                format!("{stage}, but it may be an old payment shown again")
            }
            stage if payment["check"] == "outdated" => {
                format!("{stage}, but its proof is old and no certified node has checked it")
            }
            stage if payment["lacks_a_sale"] == true => {
                format!("{stage}, but it may be over the limit, since the amount of an earlier sale is not known")
            }
            stage if payment["check"] == "unchecked" => format!("{stage}, and no certified node has checked it"),
            stage if payment["verdict"] == "waiting" || payment["confirmed"].is_u64() => {
                format!("{stage}, confirmed by a certified node but not proved")
            }
            stage => stage.into(),
        };
        let change = format!("{sign}{}", amount(&payment["amount"]));
        let mut line = format!("{:<16} {change:>12} {way:>4} {}  {stage}", time(payment), text(&payment["with"]));
        if let Some(said) = payers_time(payment) {
            line += &format!("\n    the payer's clock said {said}");
        }
        if let Some(words) = payment["note"]["words"].as_str()
            && !words.is_empty()
        {
            line += &format!("\n    the payer's note: {words}");
        }
        if let Some(note) = super::debts::history_note(payment) {
            line = format!("{line}\n    {note}");
        }
        if let Some(note) = super::sales::history_note(payment) {
            line = format!("{line}\n    {note}");
        }
        if payment["withheld"] != true {
            return line;
        }
        format!(
            "{line}\n    left unclaimed because it is risky; to take it anyway: kestrel claim {}",
            text(&payment["id"])
        )
    };
    list(payments).map(line).reduce(|lines, line| lines + "\n" + &line).unwrap_or_else(|| "no payments yet".into())
}

pub(super) fn status(status: &Value) -> String {
    let state = match status["settlement"].as_str() {
        _ if !status["equivocation"].is_null() => "ALARM: the ledger has signed two checkpoints with one number".into(),
        _ if status["switching_ledger"] == true => "changing over to the ledger's new key".into(),
        _ if status["storage_full"] == true => "the disk is full".into(),
        _ if !status["uncounted_checkpoint"].is_null() => {
            format!("lacks blocks for checkpoint {}, so nothing more is final here", status["uncounted_checkpoint"])
        }
        Some(settlement) => format!("ledger, {settlement}"),
        None if status["waits_for"] == "ledger" => {
            "restoring; it signs nothing until the ledger has answered, or its owner runs `kestrel overrule`".into()
        }
        None if status["can_overrule"] == true && status["waits_for"] == "neighbours" => {
            "may not sign until a certified node has answered, or its owner runs `kestrel overrule`".into()
        }
        None if status["has_lost_warnings"] == true && status["may_sign"] == true => {
            "may have lost warnings to a full disk or to damage; provisional payments are risky until it has caught up, \
             or its owner runs `kestrel overrule`"
                .into()
        }
        None if status["can_overrule"] == true && status["may_sign"] == true => {
            "lacks news of its owner's payments; it tells no balance until it has that, or she runs `kestrel overrule`".into()
        }
        None if status["can_overrule"] == true => {
            "lacks a block that its owner has signed; it signs nothing until it has that, or she runs `kestrel overrule`".into()
        }
        None if status["waits_for"] == "own_blocks" => {
            "lacks earlier blocks of its owner's; it signs nothing until a node that has them is in reach".into()
        }
        None if status["light"].is_object() && status["caught_up"] != true => {
            "restoring; it signs nothing until a certified node has told it of its account".into()
        }
        None if status["caught_up"] != true && status["may_sign"] == true => "far behind its neighbours".into(),
        None if status["caught_up"] != true => "catching up; it signs nothing until it has".into(),
        None if status["may_sign"] != true => "may not sign until another device confirms its last block".into(),
        None => String::from("ready"),
    };
    let blocks = format!("{} ({} provisional, {} waiting)", status["blocks"], status["provisional"], status["waiting"]);
    let (kind, progress) = match (status["light"].is_object(), status["route"]["to"].as_str()) {
        (false, _) if status["certified"] == true => {
            ("certified full node".into(), ("checkpoint", status["checkpoint"].to_string()))
        }
        (false, _) => ("full node".into(), ("checkpoint", status["checkpoint"].to_string())),
        (true, destination) => {
            let links = &status["route"]["links"];
            let reach = match destination {
                None => "no full node in reach".into(),
                Some("ledger") => format!("the ledger in reach, at distance {links}"),
                Some("certified") => format!("a certified node in reach, at distance {links}"),
                Some(_) => format!("only an uncertified full node in reach, at distance {links}"),
            };
            let root = status["state_root"].as_u64().map_or("none yet".into(), |number| number.to_string());
            (format!("light wallet, with {reach}"), ("state root", root))
        }
    };
    let lines = [
        ("address", text(&status["address"]).into()),
        ("kind", kind),
        ("state", state),
        ("peers", status["peers"].to_string()),
        ("blocks", blocks),
        progress,
    ];
    let awaited = list(&status["awaited_gateways"]).map(|gateway| ("waits for", text(gateway).into()));
    let sends = status["waiting_sends"].as_u64().filter(|sends| *sends > 0);
    let sends = sends.map(|sends| ("waiting", format!("{sends} sends: `kestrel settlement show` lists them")));
    let advice = list(&status["awaited_gateways"]).next();
    let advice = advice.map(|_| ("", "if one is gone for good: `kestrel settlement overrule`".into()));
    let lines = lines.into_iter().chain(awaited).chain(advice).chain(sends);
    lines.map(|(name, value)| format!("{name:<12}{value}")).collect::<Vec<_>>().join("\n")
}

fn rejection(verdict: &str, moved: &Value, can_flip: bool) -> String {
    let why = if verdict == "lost" { "the payer spent the same money twice" } else { "the payer had too little money" };
    let recovered = if *moved == 0 { "nothing".into() } else { amount(moved) };
    format!(
        "rejected, because {why}; {recovered} was recovered; {}",
        if can_flip { "it can still flip" } else { "that is final" }
    )
}

/// Cents in JSON, as [`money`].
pub fn amount(cents: &Value) -> String {
    cents.as_u64().map_or_else(|| "?".into(), money)
}

/// A string in JSON.
pub fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}
