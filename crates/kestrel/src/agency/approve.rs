//! `kestrel approve-loss`. It needs no running node, and pays nothing itself.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use kestrel_agency::compensation::{DECISIONS_HEADER, Decision};
use kestrel_lattice::{Address, Amount};
use kestrel_node::files;

use super::export::{self, DECISIONS, EVIDENCE};
use crate::client::{self, words::money};
use crate::key;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `kestrel export` wrote
    dir: PathBuf,
    /// The `address` of a row of losses.csv
    #[arg(long, value_name = "ADDRESS")]
    victim: Address,
    /// The `double_spender` of that row
    #[arg(long, value_name = "ADDRESS")]
    double_spender: Address,
    /// What she is to have in all for this cheat, her share of the cap included. Without it, all that she lost and has not sent on
    #[arg(long, value_parser = client::cents)]
    cents: Option<Amount>,
    /// Your name
    #[arg(long, value_name = "TEXT")]
    by: String,
    /// Why you believe that she is no accomplice
    #[arg(long, value_name = "TEXT")]
    reason: String,
    /// The network's public keys
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    #[command(flatten)]
    agency: key::Args,
}

pub fn run(Args { dir, victim, double_spender, cents, by, reason, network, agency }: &Args) -> Result<()> {
    ensure!(!by.trim().is_empty() && !reason.trim().is_empty(), "a decision needs a name and a reason");
    let (agency, mut audit) = (agency.open()?.key, export::examine(dir, network)?);
    ensure!(!export::adopt_earlier_losses(&mut audit, dir)?, export::EARLIER_EXPORT);
    let (network, about) = (audit.lattice.network(), (*victim, *double_spender));
    ensure!(agency.public() == *network.agency(), "that is not the key of this network's agency");
    // The file of decisions may not exist yet, so the evidence stands in for it.
    let _lock = files::lock(&dir.join(EVIDENCE))?;
    let is_decided = export::decisions(&audit, dir)?.iter().any(|made| (made.victim, made.cheat) == about);
    ensure!(!is_decided, "this export already has a decision on that loss. To raise it, make a new export");

    let loss = audit.losses.claims.iter().find(|loss| (loss.victim, loss.cheat) == about);
    let loss = loss.context("this export shows no final loss of that person to that cheat")?;
    let cents = cents.map_or(loss.kept, Amount::cents);
    ensure!(cents > 0, "all of that loss is set aside, since she may have spent it. Export again later");
    ensure!(cents <= loss.lost, "she has lost only {} to that cheat", money(loss.lost));
    let time = jiff::Timestamp::now().strftime("%FT%TZ").to_string();
    let decision = Decision { victim: *victim, cents, cheat: loss.cheat, by: by.clone(), reason: reason.clone(), time };

    let path = dir.join(DECISIONS);
    let before = if path.exists() { fs::read(&path)? } else { format!("{DECISIONS_HEADER}\n").into_bytes() };
    files::replace(&path, 0o644, &[before, decision.signed_row(network, &agency)].concat())?;
    println!("Recorded: {victim} is to have {}, where the cap gave {}.", money(cents), money(loss.payable));
    if cents > loss.kept {
        let doubtful = money(cents - loss.kept);
        println!("Warning: she may have spent {doubtful} of that. If so, her payee will need a decision too.");
    }
    println!("To pay that: kestrel grants {} --programme losses --pay", path.display());
    Ok(())
}
