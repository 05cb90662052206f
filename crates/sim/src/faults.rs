//! The timeline: turns a scenario's faults, and those that chaos draws, into things done to a running mesh.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::{JoinSet, block_in_place};

use crate::client::sleep;
use crate::history::Event;
use crate::mesh::{Disk, Mesh};
use crate::plan::Plan;
use crate::scenario::{Action, Fault, Scenario};

/// The promises cover one lost disk at a time, so chaos leaves the mesh this long to copy its data again.
const SECONDS_BETWEEN_LOST_DISKS: f64 = 20.0;
const LONGEST_CHAOS_SECONDS: f64 = 8.0;
const ONWARD_SECONDS: f64 = 10.0;

/// One fault, with its nodes chosen.
pub(crate) struct Step {
    pub fault: Fault,
    pub nodes: Vec<usize>,
}

/// Every fault of a run, in order. The seed alone decides them.
pub(crate) fn timeline(scenario: &Scenario, plan: &Plan, seed: u64) -> Result<Vec<Step>> {
    let (rng, mut steps) = (&mut ChaCha8Rng::seed_from_u64(seed), Vec::new());
    let written = scenario.faults.iter().map(|fault| fault.get_ref().clone());
    for mut fault in written.chain(chaos(scenario, plan, rng)).chain(scenario.partings.iter().cloned()) {
        let mut all = plan.select(&fault.target)?;
        if matches!(fault.action, Action::DoubleSpend | Action::AnchorHigher) {
            all.dedup_by_key(|&mut node| plan.nodes[node].account);
        }
        loop {
            let nodes = all.choose_multiple(rng, fault.pick.unwrap_or(all.len())).copied().collect();
            steps.push(Step { fault: fault.clone(), nodes });
            fault.at += fault.every;
            if fault.every == 0.0 || fault.at >= scenario.seconds {
                break;
            }
        }
    }
    steps.sort_by(|a, b| a.fault.at.total_cmp(&b.fault.at));
    Ok(steps)
}

fn chaos(scenario: &Scenario, plan: &Plan, rng: &mut impl Rng) -> Vec<Fault> {
    let (mut faults, mut at, mut disks_safe_until, mut cheats) = (Vec::new(), 0.0, 0.0, 0);
    loop {
        at += rng.random_range(0.0..2.0) * scenario.chaos_every.max(0.01);
        if scenario.chaos_every == 0.0 || at >= scenario.seconds {
            break;
        }
        let lasts = rng.random_range(0.1..LONGEST_CHAOS_SECONDS);
        let someone = ["phones", "phones", "phones", "gateways", "ledger"][rng.random_range(0..5)];
        let one = |action| Fault { pick: Some(1), ..Fault::once(at, action, someone, lasts) };
        let valley = format!("valley-{}", rng.random_range(1..=scenario.topology.valleys));
        let is_ledger = someone == "ledger";
        let fault = match rng.random_range(0..10) {
            0..3 if at >= disks_safe_until && (plan.mirror || !is_ledger) => {
                disks_safe_until = at + lasts + SECONDS_BETWEEN_LOST_DISKS;
                let action = if rng.random() { Action::Wipe } else { Action::RollBack };
                Fault { mirror: is_ledger && rng.random(), ..one(action) }
            }
            0..4 => one(Action::Kill),
            4 => one(Action::Pause),
            5 | 6 => Fault { one_way: rng.random(), ..one(Action::Cut) },
            7 | 8 if cheats < scenario.topology.cheats => {
                cheats += 1;
                faults.push(Fault::once(at + lasts / 4.0, Action::DoubleSpend, &format!("cheat-{cheats}"), 0.0));
                Fault::once(at, Action::Cut, "valley-1", lasts)
            }
            _ => Fault { one_way: rng.random(), ..Fault::once(at, Action::Cut, &valley, lasts) },
        };
        faults.push(fault);
    }
    faults
}

/// Does each step at its time, and returns when the last is undone. A step that cannot be done fails the run.
pub(crate) async fn inflict(mesh: &Arc<Mesh>, steps: Vec<Step>) {
    let (began, mut running) = (mesh.history.now(), JoinSet::new());
    for Step { fault, nodes } in steps {
        sleep(began + fault.at - mesh.history.now()).await;
        let what = describe(mesh, &fault, &nodes);
        println!("{:6.1} s  {what}", fault.at);
        mesh.history.record("", Event::Note { what: what.clone() });
        let groups = if fault.action == Action::Cut { vec![nodes] } else { nodes.iter().map(|&n| vec![n]).collect() };
        for nodes in groups {
            let (mesh, fault, what) = (mesh.clone(), fault.clone(), what.clone());
            running.spawn(async move {
                if let Err(error) = happen(&mesh, &fault, &nodes).await {
                    mesh.history.record("", Event::Trouble { what: format!("{what}: {error:#}") });
                }
            });
        }
    }
    running.join_all().await;
}

pub(crate) fn describe(mesh: &Mesh, fault: &Fault, nodes: &[usize]) -> String {
    let names: Vec<_> = nodes.iter().map(|&node| mesh.name(node)).collect();
    let who = if fault.pick.is_some() { names.join(", ") } else { fault.target.clone() };
    let what = match fault.action {
        Action::Kill => "killed",
        Action::Pause => "paused",
        Action::Suspend => "asleep",
        Action::Wipe => "wiped",
        Action::Restore => "wiped, and restored from its phrase",
        Action::Corrupt => "killed, and a bit flipped on its disk",
        Action::RestoreBackup => "to be restored from a backup of this moment",
        Action::RollBackBoth => "to have both disks rolled back to this moment",
        Action::LoseDatabase => "loses both disks, and starts on an empty database",
        Action::MustSettle => "must settle a new payment",
        Action::KillPrimary => "its primary database server is killed",
        Action::FreezePrimary => "its primary database server is frozen",
        Action::PayGrants => "pays grants, and is interrupted five times",
        Action::RollBack if fault.lasts == 0.0 => "rolled back",
        Action::RollBack => "to be rolled back to this moment",
        Action::Cut if fault.one_way => "not heard",
        Action::Cut => "cut off",
        Action::LoseSender => "loses its disk right after \"saved\"",
        Action::LoseWitness => "loses its witness's disk right after \"saved\"",
        Action::LoseBoth => "loses its disk and its witness's right after \"saved\"",
        Action::ReturnInHaste => "is wiped, and returns to neighbours of whom one knows better",
        Action::RollBackInHaste => "is rolled back, and returns to neighbours of whom one knows better",
        Action::PayAlone => "pays alone",
        Action::DoubleSpend => "spends the same money twice",
        Action::AnchorHigher => "spends twice, and the higher hash is anchored",
    };
    let part = match fault.notary {
        Some(number) => format!("'s notary {number}"),
        None if fault.mirror => "'s mirror".into(),
        None => String::new(),
    };
    let from = fault.from.as_ref().map_or(String::new(), |from| format!(" (towards {from})"));
    let lasts = if fault.lasts > 0.0 { format!(", {:.1} s", fault.lasts) } else { String::new() };
    format!("{who}{part}: {what}{from}{lasts}")
}

pub(crate) async fn happen(mesh: &Mesh, fault: &Fault, nodes: &[usize]) -> Result<()> {
    if let Some(number) = fault.notary {
        return mesh.strike_notary(number - 1, fault).await;
    }
    let (node, disk) = (nodes[0], if fault.mirror { Disk::Mirror } else { Disk::Main });
    match fault.action {
        Action::Kill => block_in_place(|| mesh.kill(node))?,
        Action::Pause => block_in_place(|| mesh.pause(node))?,
        Action::Suspend => {
            block_in_place(|| mesh.suspend(node))?;
            let cut = mesh.cut_off(&[node]);
            sleep(fault.lasts).await;
            mesh.heal(cut);
            return block_in_place(|| mesh.restart(node));
        }
        Action::Wipe => block_in_place(|| mesh.replace_disk(node, disk, None))?,
        Action::Restore => {
            block_in_place(|| mesh.replace_disk(node, disk, None).and_then(|()| mesh.restore_key(node)))?
        }
        Action::Corrupt => block_in_place(|| mesh.flip_a_bit(node))?,
        Action::KillPrimary | Action::FreezePrimary => return mesh.fail_primary(fault).await,
        Action::RestoreBackup | Action::RollBackBoth => return mesh.take_ledger_back(fault).await,
        Action::LoseDatabase => block_in_place(|| mesh.lose_database())?,
        Action::MustSettle => return mesh.require_settlement(fault.within, mesh.history.now()).await,
        Action::PayGrants => return mesh.pay_grants(node).await,
        Action::RollBack => {
            let old = block_in_place(|| mesh.back_up(node, disk))?;
            sleep(fault.lasts).await;
            return block_in_place(|| mesh.replace_disk(node, disk, Some(&old)).and_then(|()| mesh.restart(node)));
        }
        Action::Cut => {
            let nodes = BTreeSet::from_iter(nodes.iter().copied());
            let others = fault.from.as_deref().map(|from| mesh.plan.select(from)).transpose()?.map(BTreeSet::from_iter);
            let is_other = |node| others.as_ref().map_or(!nodes.contains(&node), |others| others.contains(&node));
            let leaves = |from, to| nodes.contains(&from) && is_other(to);
            let cut = mesh.cut(|from, to| leaves(from, to) || (!fault.one_way && leaves(to, from)));
            sleep(fault.lasts).await;
            mesh.heal(cut);
            return Ok(());
        }
        Action::LoseSender => return mesh.lose_after_saved(node, true).await,
        Action::LoseWitness => return mesh.lose_after_saved(node, false).await,
        Action::LoseBoth => return mesh.lose_both_after_saved(node).await,
        Action::ReturnInHaste => return mesh.return_in_haste(node, fault.lasts, None).await,
        Action::RollBackInHaste => {
            let old = block_in_place(|| mesh.back_up(node, disk))?;
            return mesh.return_in_haste(node, fault.lasts, Some(&old)).await;
        }
        Action::PayAlone => return mesh.pay_alone(node, fault.lasts).await,
        Action::AnchorHigher => return mesh.anchor_higher(node).await,
        Action::DoubleSpend => {
            let [a, b] = mesh.double_spend(node).await?;
            return tokio::try_join!(mesh.spend_onward(&a, ONWARD_SECONDS), mesh.spend_onward(&b, ONWARD_SECONDS))
                .map(drop);
        }
    }
    sleep(fault.lasts).await;
    block_in_place(|| mesh.restart(node))
}
