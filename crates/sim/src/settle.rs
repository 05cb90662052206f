//! Waiting for a healed mesh to come to rest.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use tokio::sync::Semaphore;
use tokio::task::{JoinError, JoinSet};

use crate::client::sleep;
use crate::history::{Account, Event, Standing};
use crate::mesh::Mesh;
use crate::plan::Role;

/// More new connections than this at once measure the driver's network, and not the mesh.
const MOST_QUESTIONS_AT_ONCE: usize = 512;
const SECONDS_BETWEEN_NOTES: f64 = 15.0;

impl Mesh {
    /// Waits until all full nodes hold the same blocks, all of them final, all money that was sent has been claimed, and
    /// every light wallet shows what a full node does of its account.
    pub async fn settle(self: &Arc<Self>, seconds: f64) -> Result<()> {
        let deadline = self.history.now() + seconds;
        let mut noted = self.history.now();
        loop {
            ensure!(!self.notice_deaths(), "a node ended by itself");
            let Err(why) = self.is_at_rest().await else { return Ok(()) };
            ensure!(self.history.now() < deadline, "the mesh did not settle in {seconds:.0} s: {why}");
            if self.history.now() > noted + SECONDS_BETWEEN_NOTES {
                noted = self.history.now();
                self.history.record("", Event::Note { what: format!("not yet settled: {why}") });
            }
            sleep(0.2 + (self.plan.nodes.len() as f64 / 1000.0).min(2.0)).await;
        }
    }

    async fn is_at_rest(self: &Arc<Self>) -> Result<()> {
        let before = self.agreed().await?;
        let mut owners = self.plan.all(|node| node.account.is_some() && node.role != Role::Agency);
        owners.dedup_by_key(|&mut node| self.plan.nodes[node].account);
        // A node that has just started withholds its owner's balance, and the last questions must all be answered.
        for node in self.plan.all(|node| matches!(node.role, Role::Cheat | Role::Agency)) {
            ensure!(self.account(node, node).await.is_some(), "{} does not tell its own balance", self.name(node));
        }
        let (mut expected, mut held) = (i128::from(self.grant) * owners.len() as i128, 0);
        let full = self.plan.all(|node| !node.light && node.role != Role::Ledger)[0];
        for (id, _) in self.forged.sends.iter().filter(|(_, payee)| payee.is_some()) {
            let Some(moved) = self.payment(full, id).await.and_then(|told| told.moved) else {
                bail!("{id} is unknown")
            };
            expected += i128::from(moved);
        }
        for (node, told) in self.ask_each(owners, |mesh, node| async move { mesh.account(node, node).await }).await {
            let Some(account) = told else { bail!("{} does not tell its own balance", self.name(node)) };
            held += i128::from(account.balance);
        }
        ensure!(held == expected, "the wallets hold {held} cents of the {expected} that they were granted or sent");
        let views =
            |mesh: Arc<Self>, node| async move { (mesh.account(node, node).await, mesh.account(full, node).await) };
        for (node, (own, true_view)) in self.ask_each(self.plan.all(|node| node.light), views).await {
            // Only after a fork does a light wallet hear of its standing within the hour.
            let summary =
                |it: Account| (it.balance, it.final_balance, it.forked, it.forked && it.standing == Standing::Good);
            ensure!(
                own.is_some() && own.map(summary) == true_view.map(summary),
                "{} shows {own:?}, and not {true_view:?}",
                self.name(node)
            );
        }
        ensure!(self.agreed().await? == before, "blocks are still being signed");
        Ok(())
    }

    async fn agreed(self: &Arc<Self>) -> Result<(usize, String)> {
        let (all, mut views) = (self.plan.all(|_| true), BTreeMap::<_, Vec<&str>>::new());
        let (mut not_ready, mut provisional) = (Vec::new(), Vec::new());
        for (node, call) in self.ask_each(all, |mesh, node| async move { mesh.status(node).await }).await {
            let Some(told) = call.told else { bail!("{} tells no status: {}", self.name(node), call.error) };
            if told.may_sign == Some(false) && self.plan.nodes[node].is_honest_phone() {
                not_ready.push(self.name(node));
            }
            if !self.plan.nodes[node].light {
                views.entry((told.blocks, told.provisional, told.digest)).or_default().push(self.name(node));
            } else if told.provisional > 0 {
                provisional.push(self.name(node));
            }
        }
        let mut shown = Vec::from_iter(views.iter().take(6).map(|((blocks, provisional, digest), names)| {
            format!("{} hold {blocks} blocks, {provisional} provisional, digest {digest:.8}", some_of(names))
        }));
        if !not_ready.is_empty() {
            shown.push(format!("{} may not sign yet", some_of(&not_ready)));
        }
        if !provisional.is_empty() {
            shown.push(format!("{} are light wallets with provisional payments", some_of(&provisional)));
        }
        let are_phones_right = not_ready.is_empty() && provisional.is_empty();
        match views.pop_first() {
            Some(((blocks, 0, digest), _)) if views.is_empty() && are_phones_right => Ok((blocks, digest)),
            _ => bail!(shown.join("; ")),
        }
    }

    /// Waits until every node answers, and every full node holds at least so many blocks.
    pub(crate) async fn await_blocks(self: &Arc<Self>, blocks: usize, seconds: f64) -> Result<()> {
        let deadline = self.history.now() + seconds;
        loop {
            ensure!(!self.notice_deaths(), "a node ended by itself");
            let ask = |mesh: Arc<Self>, node| async move { mesh.status(node).await.told.map(|told| told.blocks) };
            let mut held = self.ask_each(self.plan.all(|_| true), ask).await;
            held.retain(|&node, held| *held < Some(if self.plan.nodes[node].light { 0 } else { blocks }));
            let behind: Vec<_> = held.into_iter().map(|(node, held)| (self.name(node), held)).collect();
            if behind.is_empty() {
                return Ok(());
            }
            ensure!(self.history.now() < deadline, "not all held {blocks} blocks in {seconds:.0} s: {behind:?}");
            sleep(0.2).await;
        }
    }

    /// Asks these nodes, many at once.
    pub async fn ask_each<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        self: &Arc<Self>,
        nodes: Vec<usize>,
        ask: impl Fn(Arc<Self>, usize) -> F,
    ) -> BTreeMap<usize, T> {
        let questions = nodes.into_iter().map(|node| (node, ask(self.clone(), node)));
        let turns = Arc::new(Semaphore::new(MOST_QUESTIONS_AT_ONCE));
        let in_turn = questions.map(|(node, answer)| {
            let turns = turns.clone();
            async move {
                let _turn = turns.acquire().await;
                (node, answer.await)
            }
        });
        let (mut asked, mut answers) = (in_turn.collect::<JoinSet<_>>(), BTreeMap::new());
        while let Some(outcome) = asked.join_next().await {
            match outcome.map_err(JoinError::try_into_panic) {
                Ok((node, answer)) => drop(answers.insert(node, answer)),
                Err(Ok(panic)) => std::panic::resume_unwind(panic),
                // The runtime is ending, and is about to drop this task too. `join_all` would panic here.
                Err(Err(_)) => std::future::pending().await,
            }
        }
        answers
    }
}

/// How many nodes these are, and the first few names.
fn some_of(names: &[&str]) -> String {
    format!("{} ({})", names.len(), names[..names.len().min(3)].join(", "))
}
