//! The people: payments that arrive at random and unevenly, mistakes, and questions to random nodes.

use std::sync::{Arc, Mutex};

use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;

use crate::client::sleep;
use crate::history::Order;
use crate::locked;
use crate::mesh::Mesh;
use crate::plan::Node;
use crate::report::PATIENCE_SECONDS;
use crate::scenario::Load;
use crate::spread;

const LOCAL_SHARE: f64 = 0.8;
/// For each payment, the chance of a mistake or a repeated request as well.
const MISTAKE_SHARE: f64 = 0.1;
/// Watching for "final" must not itself be a load.
const MOST_POLLS_A_SECOND: f64 = 2000.0;
const QUESTIONS_A_SECOND: f64 = 30.0;

/// A payment that was answered.
#[derive(Clone)]
struct Made {
    payer: usize,
    disk: usize,
    order: Order,
    id: String,
}

/// The clients of one run. Dropping them stops those who still wait for "final".
pub(crate) struct People {
    mesh: Arc<Mesh>,
    made: Mutex<Vec<Made>>,
    /// A phone's payments turn final in order, so only its oldest is polled: the others queue here.
    turns: Vec<Arc<tokio::sync::Mutex<()>>>,
    watchers: Mutex<JoinSet<()>>,
}

impl People {
    pub fn new(mesh: &Arc<Mesh>) -> Arc<Self> {
        let turns = mesh.plan.nodes.iter().map(|_| Arc::default()).collect();
        Arc::new(Self { mesh: mesh.clone(), made: Mutex::default(), turns, watchers: Mutex::default() })
    }

    /// Pays for these seconds without waiting for answers, and returns once every request has ended.
    pub async fn pay(self: &Arc<Self>, load: &Load, seconds: f64, seed: u64) {
        let (mesh, rng) = (&self.mesh, &mut ChaCha8Rng::seed_from_u64(seed));
        // Zipf's law in two orders: a few people pay most often, and a few other people's stalls are paid most often.
        let [mut payers, mut stalls] = [(); 2].map(|()| mesh.plan.all(Node::is_honest_phone));
        payers.shuffle(rng);
        stalls.shuffle(rng);
        let by_rank = |power: f64| (1..=payers.len()).map(move |rank| (rank as f64).powf(-power));
        let (Ok(activity), Ok(fame)) = (WeightedIndex::new(by_rank(0.7)), WeightedIndex::new(by_rank(1.0))) else {
            return;
        };
        let top_rate = load.peaks.iter().fold(load.rate, |top, peak| top.max(peak.rate));
        let (began, mut time, mut requests) = (mesh.history.now(), 0.0, JoinSet::new());
        let mut next_sample = 0.0;
        loop {
            time -= (1.0 - rng.random::<f64>()).ln() / top_rate;
            if time.is_nan() || time >= seconds {
                break;
            }
            if rng.random::<f64>() * top_rate >= load.rate_at(time) {
                continue;
            }
            let payer = payers[activity.sample(rng)];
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
            requests.spawn(self.clone().pay_one(payer, order, is_sample));
            if rng.random_bool(MISTAKE_SHARE) {
                requests.spawn(self.clone().err(payer, payee, rng.random()));
            }
            while requests.try_join_next().is_some() {}
        }
        sleep(began + seconds - mesh.history.now()).await;
        requests.join_all().await;
    }

    async fn pay_one(self: Arc<Self>, payer: usize, order: Order, is_sample: bool) {
        let (mesh, turn, disk) = (self.mesh.clone(), self.turns[payer].clone(), self.mesh.disks_lost(payer));
        let Some(paid) = mesh.pay(payer, &order, PATIENCE_SECONDS).await else { return };
        if let Some(due) = order.due.filter(|_| is_sample && paid.saved) {
            locked(&self.watchers).spawn(spread::follow(mesh.clone(), payer, paid.id.clone(), due));
        }
        locked(&self.made).push(Made { payer, disk, order, id: paid.id.clone() });
        let watchers = &mut *locked(&self.watchers);
        while watchers.try_join_next().is_some() {}
        watchers.spawn(async move {
            let (began, mut status) = (mesh.history.now(), paid.status);
            let shortest = (mesh.plan.nodes.len() as f64 / MOST_POLLS_A_SECOND).clamp(0.1, 2.0);
            let _turn = turn.lock().await;
            while paid.saved || mesh.disks_lost(payer) == disk {
                status = mesh.payment_since(payer, &paid.id, Some(status)).await.unwrap_or(status);
                if status.is_final {
                    break;
                }
                sleep(((mesh.history.now() - began) / 20.0).clamp(shortest, 2.0)).await;
            }
        });
    }

    /// Makes one request that must sign nothing.
    async fn err(self: Arc<Self>, payer: usize, payee: usize, seed: u64) {
        let (mesh, rng) = (&self.mesh, &mut ChaCha8Rng::seed_from_u64(seed));
        let earlier = self.recall(rng).filter(|made| made.disk == mesh.disks_lost(made.payer));
        let (payer, order) = match (rng.random_range(0..8), earlier) {
            (0, _) => (payer, mesh.order(payee, 0)),
            (1, _) => (payer, mesh.order(payee, mesh.grant * mesh.plan.accounts as u64 + 1)),
            (2, _) => (payer, Order { to: mesh.address(payee).chars().rev().collect(), ..mesh.order(payee, 7) }),
            (3, Some(Made { payer, order, .. })) => (payer, Order { amount: order.amount + 1, due: None, ..order }),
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

    /// Asks random nodes about payments and accounts, until it is dropped.
    pub async fn ask_around(self: Arc<Self>, seed: u64) {
        let (rng, mut questions) = (&mut ChaCha8Rng::seed_from_u64(seed), JoinSet::new());
        let nodes = self.mesh.plan.all(|node| node.account.is_some());
        while let (Some(&anyone), Some(&owner)) = (nodes.choose(rng), nodes.choose(rng)) {
            let (mesh, made, ask_payer) = (self.mesh.clone(), self.recall(rng), rng.random_bool(0.3));
            questions.spawn(async move {
                if let Some(made) = made {
                    mesh.payment(if ask_payer { made.payer } else { anyone }, &made.id).await;
                }
                mesh.account(anyone, owner).await;
            });
            while questions.try_join_next().is_some() {}
            sleep(1.0 / QUESTIONS_A_SECOND).await;
        }
    }

    /// Gives those who wait for "final" these seconds to see it.
    pub async fn finish(&self, seconds: f64) {
        let watchers = std::mem::take(&mut *locked(&self.watchers));
        tokio::select! { _ = watchers.join_all() => {}, () = sleep(seconds) => {} }
    }
}
