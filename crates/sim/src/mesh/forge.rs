//! The keys and the history that a mesh starts from.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::fs;
use std::path::Path;

use anyhow::Result;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::check::record::{self, BEFORE, Kind};
use crate::machine::{self, Launcher};
use crate::plan::{Node, Plan};
use crate::scenario::Backlog;

const SUMMARY: &str = "summary.json";
/// Clients ask about so many forged payments between idle accounts.
const SAMPLE: usize = 200;

/// What clients and faults need to know of the forged history.
#[derive(Serialize, Deserialize)]
pub(crate) struct Forged {
    /// How many blocks the shared history has, and each valley with its backlog.
    pub sizes: Vec<usize>,
    /// How many there are in all.
    pub blocks: usize,
    /// The backlog's sends to running wallets, each with the payee's node, and a sample of the others.
    pub sends: Vec<(String, Option<usize>)>,
}

impl Forged {
    pub fn read(folder: &Path) -> Result<Self> {
        Ok(serde_json::from_slice(&fs::read(folder.join(SUMMARY))?)?)
    }
}

/// Enrols and funds every account, and signs each valley's backlog, in an empty folder.
pub(crate) fn forge(binary: &Path, folder: &Path, plan: &Plan, grant: u64, seed: u64) -> Result<()> {
    machine::empty_folder(folder)?;
    let (launcher, rng) = (Launcher::new(binary, 1)?, &mut ChaCha8Rng::seed_from_u64(seed));
    let (trace, forged) = (folder.join("trace.csv"), folder.join("forged"));
    fs::write(&trace, write_trace(plan, grant, rng)?)?;
    // The agency's key appoints the notaries.
    let keys = format!("0,{}", account_list(plan.nodes.iter()));
    let certified = account_list(plan.nodes.iter().filter(|node| node.certified));
    machine::output(launcher.command("forge").arg(trace).arg(&forged).args([
        "--keys",
        &keys,
        "--certify",
        &certified,
    ]))?;

    let valleys = plan.backlog.as_ref().map_or(0, |backlog| backlog.payments.len());
    let (mut before, mut ids, mut sizes) = (String::new(), BTreeSet::new(), Vec::new());
    for side in std::iter::once("all".to_owned()).chain((1..=valleys).map(|valley| format!("valley-{valley}"))) {
        let dump = machine::output(launcher.command("dump").arg("--data").arg(forged.join(side)))?;
        sizes.push(dump.lines().count().saturating_sub(1));
        for row in dump.lines().filter(|row| ids.insert(row.split(',').next().map(str::to_owned))) {
            writeln!(before, "{row}")?;
        }
    }
    fs::write(folder.join(BEFORE), before)?;

    let (blocks, addresses) = (record::dump(&folder.join(BEFORE))?, addresses(&forged)?);
    let wallets: BTreeMap<_, _> =
        (0..).zip(&plan.nodes).filter_map(|(at, node)| Some((&addresses[node.account?], at))).collect();
    let sends = blocks.values().filter(|block| block.kind == Kind::Send && block.account != addresses[0]);
    let sends = sends.map(|send| (send.id.clone(), send.to.as_ref().and_then(|payee| wallets.get(payee)).copied()));
    let (mut sends, others): (Vec<_>, Vec<_>) = sends.partition(|(_, payee)| payee.is_some());
    sends.extend(others.choose_multiple(rng, SAMPLE).cloned());
    Ok(fs::write(folder.join(SUMMARY), serde_json::to_string(&Forged { sizes, blocks: blocks.len(), sends })?)?)
}

/// These nodes' account numbers, with commas between.
fn account_list<'a>(nodes: impl Iterator<Item = &'a Node>) -> String {
    let accounts: BTreeSet<usize> = nodes.filter_map(|node| node.account).collect();
    Vec::from_iter(accounts.iter().map(usize::to_string)).join(",")
}

/// Each account's address, by its number. The agency's is 0.
pub(super) fn addresses(forged: &Path) -> Result<Vec<String>> {
    let rows: BTreeMap<usize, String> =
        csv::Reader::from_path(forged.join("accounts.csv"))?.deserialize().collect::<Result<_, _>>()?;
    Ok(rows.into_values().collect())
}

/// The backlog is among the idle accounts, so that no running wallet has signed on two sides.
fn write_trace(plan: &Plan, grant: u64, rng: &mut impl Rng) -> Result<String> {
    let Backlog { payments, cheats, victims } = plan.backlog.clone().unwrap_or_default();
    let idle = Vec::from_iter(plan.idle_accounts());
    let (cheats, honest) = idle.split_at(cheats);
    let (victims, traders) = honest.split_at(victims);
    let newcomers: BTreeSet<_> = plan.nodes.iter().filter(|node| node.is_newcomer()).map(|node| node.account).collect();
    let mut trace = String::from("time,side,payer,payee,amount,received\n");
    for account in 1..=plan.accounts {
        let cents = if victims.contains(&account) { 100 } else { grant };
        writeln!(trace, "0,all,0,{account},{cents},{}", u8::from(!newcomers.contains(&Some(account))))?;
    }
    let accounts = |nodes: Vec<usize>| Vec::from_iter(nodes.into_iter().filter_map(|node| plan.nodes[node].account));
    for (valley, &count) in (1..).zip(&payments) {
        let mut pay = |time, payer: usize, payee: usize, cents: u32, received: u8| {
            writeln!(trace, "{time},valley-{valley},{payer},{payee},{cents},{received}")
        };
        let phones = accounts(plan.all(|node| node.is_honest_phone() && node.valley == Some(valley)));
        for (&cheat, &phone) in cheats.iter().zip(phones.iter().cycle()) {
            pay(1, cheat, phone, 500, 0)?;
        }
        let locals = traders.iter().skip(valley - 1).step_by(payments.len());
        let people: Vec<usize> = cheats.iter().chain(locals).copied().collect();
        for time in 2..2 + count {
            let pair: Vec<_> = people.choose_multiple(rng, 2).collect();
            pay(time, *pair[0], *pair[1], rng.random_range(1..10_000), 1)?;
        }
        // Nearly all that a victim has is a cheat's. If that loses, one of her payments is recovered in part, and one not at all.
        let phones = accounts(plan.all(Node::is_honest_phone));
        let parties = victims.iter().zip(cheats.iter().cycle()).zip(phones.iter().cycle());
        for ((&victim, &cheat), &phone) in parties.filter(|_| valley == payments.len()) {
            pay(2 + count, cheat, victim, 900, 1)?;
            pay(2 + count, victim, phone, 400, 0)?;
            pay(2 + count, victim, people[people.len() - 1], 400, 1)?;
        }
    }
    Ok(trace)
}
