//! The clients: payments that arrive at random and unevenly, mistakes, and questions to random nodes.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;

use crate::client::sleep;
use crate::history::{Event, Order};
use crate::locked;
use crate::mesh::Mesh;
use crate::plan::Role;
use crate::report::PATIENCE_SECONDS;
use crate::scenario::{Deadline, Load};
use crate::spread;

const LOCAL_SHARE: f64 = 0.8;
/// For each payment, the chance of a mistake or a repeated request as well.
const MISTAKE_SHARE: f64 = 0.1;
/// Watching for "final" must not itself be a load.
const MOST_POLLS_A_SECOND: f64 = 2000.0;
const QUESTIONS_A_SECOND: f64 = 30.0;
/// So many payees a second look at their page at once.
const LOOKS_A_SECOND: f64 = 60.0;
/// About how many questions of each kind the settled mesh is asked.
const LAST_QUESTIONS: usize = 2000;

/// A payment that was answered.
#[derive(Clone)]
struct Made {
    payer: usize,
    payee: usize,
    disk: usize,
    order: Order,
    id: String,
    is_saved: bool,
}

/// The clients of one run. Dropping them stops those who still wait for "final".
pub(crate) struct Clients {
    mesh: Arc<Mesh>,
    made: Mutex<Vec<Made>>,
    /// A phone's payments turn final in order, so only its oldest is polled: the others queue here.
    turns: Vec<Arc<tokio::sync::Mutex<()>>>,
    watchers: Mutex<JoinSet<()>>,
}

impl Clients {
    pub fn new(mesh: &Arc<Mesh>) -> Arc<Self> {
        let turns = mesh.plan.nodes.iter().map(|_| Arc::default()).collect();
        Arc::new(Self { mesh: mesh.clone(), made: Mutex::default(), turns, watchers: Mutex::default() })
    }

    /// Pays for these seconds and until the load is over, without waiting for answers. Returns once every request has ended.
    pub async fn pay(self: &Arc<Self>, load: &Load, seconds: f64, is_over: &AtomicBool) -> Result<()> {
        let (mesh, rng) = (&self.mesh, &mut ChaCha8Rng::seed_from_u64(self.mesh.seed));
        // Zipf's law in two orders: a few people pay most often, and a few other people's stalls are paid most often.
        let [mut payers, mut stalls] = [(); 2].map(|()| mesh.plan.select(&load.payers).unwrap_or_default());
        stalls.retain(|&node| mesh.plan.nodes[node].role != Role::Cheat);
        ensure!(stalls.len() >= 2, "the load needs two honest payers");
        payers.shuffle(rng);
        stalls.shuffle(rng);
        let by_rank = |count, power: f64| WeightedIndex::new((1..=count).map(|rank| (rank as f64).powf(-power)));
        let (activity, fame) = (by_rank(payers.len(), 0.7)?, by_rank(stalls.len(), 1.0)?);
        let top_rate = load.peaks.iter().fold(load.rate, |top, peak| top.max(peak.rate));
        let top_rate = top_rate + load.bursts.iter().map(|burst| burst.rate).sum::<f64>();
        let (began, mut time, mut requests) = (mesh.history.now(), 0.0, JoinSet::new());
        let (mut next_sample, mut requests_made) = (0.0, 0);
        loop {
            time -= (1.0 - rng.random::<f64>()).ln() / top_rate;
            if !time.is_finite() || time >= seconds && (mesh.plan.backlog.is_none() || is_over.load(SeqCst)) {
                break;
            }
            // Payments are drawn at the top rate, and thinned out to the rates of the moment.
            let draw = rng.random::<f64>() * top_rate;
            let payer = if draw < load.rate_at(time) {
                payers[activity.sample(rng)]
            } else if let Some(burst) = load.burst_at(time, draw - load.rate_at(time)) {
                mesh.plan.first_phone(&burst.payer)?
            } else {
                continue;
            };
            let village = |node: usize| mesh.plan.nodes[node].village;
            let is_local = rng.random_bool(LOCAL_SHARE);
            let suits = |&stall: &usize| stall != payer && (!is_local || village(stall) == village(payer));
            let payee = (0..10_000).map(|_| stalls[fame.sample(rng)]).find(suits);
            let payee = payee.unwrap_or(stalls[usize::from(stalls[0] == payer)]);
            let amount = rng.random_range(3.0..8.0_f64).exp() as u64;
            sleep(began + time - mesh.history.now()).await;
            let is_sample = time >= next_sample;
            next_sample += if is_sample { seconds / spread::SAMPLES } else { 0.0 };
            let order = Order { due: Some(began + time), ..mesh.order(payee, amount) };
            let looks = requests_made % (top_rate / LOOKS_A_SECOND).ceil() as usize == 0;
            requests_made += 1;
            requests.spawn(self.clone().pay_one([payer, payee], order, is_sample, looks));
            if rng.random_bool(MISTAKE_SHARE) {
                requests.spawn(self.clone().err(payer, payee, rng.random()));
            }
            while requests.try_join_next().is_some() {}
        }
        sleep(began + seconds - mesh.history.now()).await;
        requests.join_all().await;
        Ok(())
    }

    async fn pay_one(self: Arc<Self>, [payer, payee]: [usize; 2], order: Order, is_sample: bool, looks: bool) {
        let (mesh, turn, disk) = (self.mesh.clone(), self.turns[payer].clone(), self.mesh.disks_lost(payer));
        let Some(paid) = mesh.pay(payer, &order, PATIENCE_SECONDS).await else { return };
        if let Some(due) = order.due.filter(|_| is_sample && paid.saved) {
            locked(&self.watchers).spawn(spread::follow(mesh.clone(), payer, paid.id.clone(), due));
        }
        locked(&self.made).push(Made { payer, payee, disk, order, id: paid.id.clone(), is_saved: paid.saved });
        if looks {
            mesh.advice(payee, &paid.id).await;
        }
        let watchers = &mut *locked(&self.watchers);
        while watchers.try_join_next().is_some() {}
        watchers.spawn(async move {
            let (began, mut status) = (mesh.history.now(), paid.status);
            let shortest = (mesh.plan.nodes.len() as f64 / MOST_POLLS_A_SECOND).clamp(0.1, 2.0);
            let _turn = turn.lock().await;
            // A light wallet does not get all of its history back after it has lost its disk.
            while paid.saved && !mesh.plan.nodes[payer].light || mesh.disks_lost(payer) == disk {
                status = mesh.payment_since(payer, &paid.id, Some(status)).await.unwrap_or(status);
                if status.is_final {
                    break;
                }
                sleep(((mesh.history.now() - began) / 20.0).clamp(shortest, 2.0)).await;
            }
        });
    }

    /// Waits for the deadline, counted from now, and records as trouble that a payment has missed it.
    pub async fn hold_to(&self, deadline: Option<Deadline>) {
        let Some(Deadline { made_before, by }) = deadline else { return };
        let (mesh, began, mut late) = (&self.mesh, self.mesh.history.now(), Vec::new());
        sleep(by).await;
        let mut made = locked(&self.made).clone();
        made.retain(|made| made.is_saved && made.order.due.is_some_and(|due| due < began + made_before));
        for Made { payer, id, .. } in &made {
            let is_final = mesh.payment(*payer, id).await.is_some_and(|told| told.is_final);
            late.extend((!is_final).then(|| (mesh.name(*payer), id)));
        }
        let what = format!("{} of {} early payments are not final after {by} s", late.len(), made.len());
        println!("{by:6.1} s  {what}");
        if made.is_empty() || !late.is_empty() {
            mesh.history.record("", Event::Trouble { what: format!("{what}, first {:?}", late.first()) });
        }
    }

    /// Makes one request that must pay nothing more: a mistake, or a retry, also on a later disk.
    async fn err(self: Arc<Self>, payer: usize, payee: usize, seed: u64) {
        let (mesh, rng) = (&self.mesh, &mut ChaCha8Rng::seed_from_u64(seed));
        let earlier = self.recall(rng);
        let (payer, order) = match (rng.random_range(0..8), earlier) {
            (0, _) => (payer, mesh.order(payee, 0)),
            (1, _) => (payer, mesh.order(payee, mesh.grant * mesh.plan.accounts as u64 + 1)),
            (2, _) => (payer, Order { to: mesh.address(payee).chars().rev().collect(), ..mesh.order(payee, 7) }),
            (3, Some(Made { payer, order, disk, .. })) if disk == mesh.disks_lost(payer) => {
                (payer, Order { amount: order.amount + 1, due: None, ..order })
            }
            (_, Some(Made { payer, order, .. })) => (payer, Order { due: None, ..order }),
            (_, None) => return,
        };
        mesh.pay_once(payer, &order).await;
    }

    /// An earlier payment, more likely a recent one.
    fn recall(&self, rng: &mut impl Rng) -> Option<Made> {
        let made = locked(&self.made);
        let back = (made.len() as f64 + 1.0).powf(rng.random()) as usize;
        made.get(made.len().checked_sub(back)?).cloned()
    }

    /// Asks random nodes about payments and accounts, and payees for their advice, until it is dropped.
    pub async fn ask_around(self: Arc<Self>) {
        let (rng, mut questions) = (&mut ChaCha8Rng::seed_from_u64(self.mesh.seed), JoinSet::new());
        let (nodes, owners) = (self.mesh.plan.all(|_| true), self.mesh.plan.all(|node| node.account.is_some()));
        while let (Some(&anyone), Some(&owner)) = (nodes.choose(rng), owners.choose(rng)) {
            let (mesh, made, ask_payer) = (self.mesh.clone(), self.recall(rng), rng.random_bool(0.3));
            let (old, idle) = (mesh.forged.sends.choose(rng).cloned(), self.idle_account(rng));
            questions.spawn(async move {
                if let Some(made) = made {
                    mesh.payment(if ask_payer { made.payer } else { anyone }, &made.id).await;
                    mesh.advice(made.payee, &made.id).await;
                    if mesh.plan.nodes[made.payee].light {
                        mesh.payment(made.payee, &made.id).await;
                    }
                }
                if let Some((id, payee)) = old {
                    mesh.payment(anyone, &id).await;
                    if let Some(payee) = payee {
                        mesh.advice(payee, &id).await;
                    }
                }
                mesh.account(anyone, owner).await;
                if mesh.plan.nodes[anyone].light {
                    mesh.account(anyone, anyone).await;
                }
                if let Some(idle) = idle {
                    mesh.account_at(anyone, &mesh.addresses[idle]).await;
                }
            });
            while questions.try_join_next().is_some() {}
            sleep(1.0 / QUESTIONS_A_SECOND).await;
        }
    }

    /// More likely one of the first, among which are the backlog's cheats and their victims.
    fn idle_account(&self, rng: &mut impl Rng) -> Option<usize> {
        let count = self.mesh.plan.idle_accounts().count();
        self.mesh.plan.idle_accounts().nth((count as f64 + 1.0).powf(rng.random()) as usize - 1)
    }

    /// Asks every node of the settled mesh what it holds, and about the cheats and a sample of accounts and payments.
    /// Every phone lists all its own payments too.
    pub async fn ask_last_questions(self: &Arc<Self>) {
        let (plan, made) = (&self.mesh.plan, locked(&self.made).clone());
        let saved = made.into_iter().filter(|made| made.is_saved).map(|made| (made.id, Some(made.payee)));
        let payments: Arc<[_]> = self.mesh.forged.sends.iter().cloned().chain(saved).collect();
        let (each, cheats) = (LAST_QUESTIONS / plan.nodes.len(), plan.all(|node| node.role == Role::Cheat));
        let ask = |mesh: Arc<Mesh>, node| {
            let (payments, owners) =
                (payments.clone(), Vec::from_iter(cheats.iter().copied().step_by(2).chain([node, 1])));
            async move {
                mesh.record(node, Event::Status(mesh.status(node).await));
                if matches!(mesh.plan.nodes[node].role, Role::Phone | Role::Cheat) {
                    mesh.list_payments(node).await;
                }
                let owners = owners.into_iter().map(|owner| mesh.address(owner)).filter(|address| !address.is_empty());
                for address in
                    owners.chain(mesh.addresses.iter().take(each.min(60)).map(String::as_str)).collect::<Vec<_>>()
                {
                    mesh.account_at(node, address).await;
                }
                let rng = &mut ChaCha8Rng::seed_from_u64(node as u64);
                for (id, _) in payments.choose_multiple(rng, each).collect::<Vec<_>>() {
                    mesh.payment(node, id).await;
                }
                if mesh.plan.nodes[node].light {
                    let is_own =
                        |(id, payee): &&(String, _)| *payee == Some(node) || id.starts_with(mesh.address(node));
                    for (id, _) in payments.iter().filter(is_own).take(LAST_QUESTIONS).collect::<Vec<_>>() {
                        mesh.payment(node, id).await;
                    }
                }
                for (id, _) in
                    payments.iter().filter(|(_, payee)| *payee == Some(node)).take(LAST_QUESTIONS).collect::<Vec<_>>()
                {
                    mesh.advice(node, id).await;
                }
            }
        };
        self.mesh.ask_each(plan.all(|_| true), ask).await;
    }

    /// Gives those who wait for "final" these seconds to see it.
    pub async fn finish(&self, seconds: f64) {
        let watchers = std::mem::take(&mut *locked(&self.watchers));
        tokio::select! { _ = watchers.join_all() => {}, () = sleep(seconds) => {} }
    }
}
