//! The first run: one double spend, told as it happens. Every amount, verdict and time comes from a node's answer.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};

use crate::client::{sleep, until};
use crate::history::{BlockStatus, Verdict};
use crate::mesh::Mesh;
use crate::plan::{Node, Plan, Role};
use crate::stage::{Branch, STEP_SECONDS};

const NAMES: [&str; 12] =
    ["Asha", "Bilal", "Chandra", "Dev", "Esther", "Farid", "Gita", "Hassan", "Indra", "Joy", "Kiran", "Laila"];
const CHEAT: &str = "Victor";
const SECOND_CHEAT: &str = "Walter";
/// Time to read a paragraph before the next one comes.
const BREATH_SECONDS: f64 = 2.0;

struct Story<'a> {
    mesh: &'a Arc<Mesh>,
    say: &'a dyn Fn(&str),
    /// Every node but the ledger.
    devices: Vec<usize>,
}

/// Plays the story on a settled mesh that has two valleys and a cheat.
pub(crate) async fn tell(mesh: &Arc<Mesh>, say: &dyn Fn(&str)) -> Result<()> {
    let story = Story { mesh, say, devices: mesh.plan.all(|node| node.role != Role::Ledger) };
    let cheat = mesh.plan.select("cheat-1").context("the story needs a cheat")?[0];
    story.introduce(cheat).await?;
    story.ordinary_day().await?;

    story.chapter("The flood").await;
    let uplinks = mesh.cut_off(&[Plan::LEDGER]);
    let ridge = mesh.cut_off(&mesh.plan.select("valley-1")?);
    say("The satellite uplinks are down, and so is the radio link over the ridge. Each valley is on its own.");
    let (upper, lower) = (story.people(1), story.people(2));
    let honest = [story.pay(upper[1], upper[2], 350).await?, story.pay(lower[2], lower[1], 825).await?];

    story.chapter("The same money, twice").await;
    let branches = mesh.double_spend(cheat).await?;
    say(&format!("{CHEAT} has copied his key to a second phone, and has one in each valley."));
    for branch in &branches {
        say(&format!("In the {} valley, {}: {}.", story.valley(branch.phone), story.line(branch), told(branch)));
    }
    say("Neither valley can know of the other payment. That is why both phones say provisional.");
    let mut onward = Vec::new();
    for branch in &branches {
        let next = mesh.spend_onward(branch, STEP_SECONDS).await?.context("a payee never saw the cheat's money")?;
        say(&format!("Counting on that money, {}: {}.", story.line(&next), told(&next)));
        onward.push(next);
    }

    story.chapter("The link over the ridge returns").await;
    mesh.heal(ridge);
    let (began, everything) = (mesh.history.now(), [&branches[..], &onward, &honest].concat());
    story.await_agreement(&everything).await?;
    let (count, seconds) = (story.devices.len(), mesh.history.now() - began);
    say(&format!("The ledger is still out of reach. After {seconds:.1} s, all agree, payers and payees too:"));
    let statuses = story.list(&everything).await?;
    let winners = statuses[..2].iter().filter(|status| status.verdict == Verdict::Applied).count();
    ensure!(winners == 1, "{winners} of the cheat's two payments stand");
    let warned = story.count_warned(cheat).await;
    say(&format!(
        "Nobody voted: the lower hash wins. {warned} of {count} devices hold proof that {CHEAT} signed twice."
    ));

    story.chapter("The uplinks return").await;
    mesh.heal(uplinks);
    let began = mesh.history.now();
    mesh.settle(STEP_SECONDS).await?;
    let seconds = mesh.history.now() - began;
    say(&format!("The ledger anchors the winners. After {seconds:.1} s, its word has reached every payer and payee:"));
    story.list(&everything).await?;
    say("The final balances, each from its owner's phone:");
    say(&format!("  {}", story.balances(&[upper, lower, vec![cheat]].concat()).await?));
    story.chapter("The check").await;
    Ok(())
}

impl Plan {
    /// What the story calls a phone's owner. It has names for only a few.
    pub fn person(&self, node: usize) -> Option<&'static str> {
        match self.nodes[node].role {
            Role::Cheat if self.nodes[node].name.trim_end_matches(['a', 'b']) == "cheat-1" => Some(CHEAT),
            Role::Cheat if self.nodes[node].name.trim_end_matches(['a', 'b']) == "cheat-2" => Some(SECOND_CHEAT),
            Role::Phone if self.nodes[node].name.starts_with("phone") => NAMES.get(node - 1).copied(),
            _ => None,
        }
    }
}

impl Story<'_> {
    async fn introduce(&self, cheat: usize) -> Result<()> {
        let (mesh, say) = (self.mesh, self.say);
        ensure!(self.people(1).len().min(self.people(2).len()) >= 3, "the story needs 3 phones in each of 2 valleys");
        self.chapter("Two valleys").await;
        let gateways = mesh.plan.all(|node| node.role == Role::Gateway).len();
        let phones = self.devices.len() - gateways;
        say(&format!(
            "{phones} phones, {gateways} gateways and a ledger are running on this machine. Each is a process,"
        ));
        say("with its own disk and key, and they talk over slow radio links that lose packets.");
        let light = mesh.plan.all(|node| node.light).len();
        if light > 0 {
            say(&format!(
                "{light} of the phones are light wallets, which keep their owners' payments and not everyone's."
            ));
        }
        say("The relief agency has paid everyone a grant.");
        say(&format!("  Upper valley: {}", self.balances(&[self.people(1), vec![cheat]].concat()).await?));
        say(&format!("  Lower valley: {}", self.balances(&self.people(2)).await?));
        Ok(())
    }

    async fn ordinary_day(&self) -> Result<()> {
        self.chapter("An ordinary day").await;
        let began = self.mesh.history.now();
        let payment = self.pay(self.people(1)[0], self.people(2)[0], 1200).await?;
        (self.say)("Saved means that it is on a second device's disk. Final means that the ledger has settled it.");
        for phone in [payment.phone, payment.payee] {
            let is_final = || async { self.mesh.payment(phone, &payment.paid.id).await.filter(|told| told.is_final) };
            let status = until(STEP_SECONDS, "the first payment to be final", is_final).await?;
            let (name, seconds) = (self.name(phone), self.mesh.history.now() - began);
            (self.say)(&format!("After {seconds:.1} s, {name}'s phone shows it as {}.", words(status)));
        }
        self.mesh.settle(STEP_SECONDS).await
    }

    async fn pay(&self, phone: usize, payee: usize, amount: u64) -> Result<Branch> {
        let began = self.mesh.history.now();
        let payment = Branch { phone, payee, amount, paid: self.mesh.pay_saved(phone, payee, amount).await? };
        let (seconds, status) = (self.mesh.history.now() - began, words(payment.paid.status));
        (self.say)(&format!("{}: saved in {seconds:.2} s, {status}.", self.line(&payment)));
        Ok(payment)
    }

    /// Waits until all who answer for these payments have decided them alike, and all full nodes tell one digest.
    async fn await_agreement(&self, payments: &[Branch]) -> Result<()> {
        let agreed = || async {
            let ask = |mesh: Arc<Mesh>, node| async move { mesh.status(node).await.told.map(|told| told.digest) };
            let views: Vec<_> = self.mesh.ask_each(self.full_nodes(), ask).await.into_values().collect();
            views.iter().all(|view| view.is_some() && *view == views[0]).then_some(())?;
            for payment in payments {
                self.unanimous(payment).await.filter(|status| status.verdict != Verdict::Waiting)?;
            }
            Some(())
        };
        until(STEP_SECONDS, "the valleys to agree", agreed).await
    }

    /// How many devices hold proof against the cheat.
    async fn count_warned(&self, cheat: usize) -> usize {
        let is_warned = |mesh: Arc<Mesh>, node| async move {
            match mesh.status(node).await.told?.light {
                Some(light) => (light.cheats > 0).then_some(()),
                None => mesh.account(node, cheat).await?.forked.then_some(()),
            }
        };
        let count = || async { self.mesh.ask_each(self.devices.clone(), is_warned).await.values().flatten().count() };
        let all = || async { Some(count().await).filter(|count| *count == self.devices.len()) };
        match until(STEP_SECONDS, "the proof to spread", all).await {
            Ok(all) => all,
            Err(_) => count().await,
        }
    }

    fn full_nodes(&self) -> Vec<usize> {
        self.mesh.plan.all(|node| node.role != Role::Ledger && !node.light)
    }

    /// How a payment stands, if its payer, its payee and every full node say the same.
    async fn unanimous(&self, payment: &Branch) -> Option<BlockStatus> {
        let ask = |mesh: Arc<Mesh>, node| {
            let id = payment.paid.id.clone();
            async move { mesh.payment(node, &id).await }
        };
        let asked = [self.full_nodes(), vec![payment.phone, payment.payee]].concat();
        let answers: Vec<_> = self.mesh.ask_each(asked, ask).await.into_values().collect();
        answers[0].filter(|_| answers.iter().all(|answer| *answer == answers[0]))
    }

    async fn list(&self, payments: &[Branch]) -> Result<Vec<BlockStatus>> {
        let mut statuses = Vec::new();
        for payment in payments {
            let status = self.unanimous(payment).await.context("devices that agreed give different answers")?;
            let why = match status.verdict {
                Verdict::Lost => ": it lost to the other spend of the same money".to_owned(),
                Verdict::Unfunded => {
                    let recovered = money(status.moved.unwrap_or(0) as i64);
                    format!(": the money that it counted on never came, and {recovered} was recovered")
                }
                _ => String::new(),
            };
            (self.say)(&format!("  {:<30} {}{why}", self.line(payment), words(status)));
            statuses.push(status);
        }
        Ok(statuses)
    }

    async fn balances(&self, people: &[usize]) -> Result<String> {
        let mut parts = Vec::new();
        for &person in people {
            let account = until(STEP_SECONDS, "a balance", || self.mesh.account(person, person)).await?;
            parts.push(format!("{} {}", self.name(person), money(account.final_balance)));
        }
        Ok(parts.join(", "))
    }

    async fn chapter(&self, title: &str) {
        sleep(BREATH_SECONDS).await;
        (self.say)(&format!("\n{title}\n{}", "-".repeat(title.len())));
    }

    fn people(&self, valley: usize) -> Vec<usize> {
        self.mesh.plan.all(|node| Node::is_honest_phone(node) && node.valley == Some(valley))
    }

    fn name(&self, node: usize) -> &str {
        self.mesh.plan.person(node).unwrap_or(self.mesh.name(node))
    }

    fn valley(&self, node: usize) -> &str {
        if self.mesh.plan.nodes[node].valley == Some(1) { "upper" } else { "lower" }
    }

    fn line(&self, payment: &Branch) -> String {
        format!("{} pays {} {}", self.name(payment.phone), self.name(payment.payee), money(payment.amount as i64))
    }
}

fn told(payment: &Branch) -> String {
    format!("{}, {}", if payment.paid.saved { "saved" } else { "not yet saved" }, words(payment.paid.status))
}

fn words(status: BlockStatus) -> String {
    let verdict = match status.verdict {
        Verdict::Applied => "accepted",
        Verdict::Waiting => "waiting",
        Verdict::Lost | Verdict::Unfunded | Verdict::BadSource => "REJECTED",
    };
    format!("{verdict} ({})", if status.is_final { "final" } else { "provisional" })
}

fn money(cents: i64) -> String {
    format!("${}.{:02}", cents / 100, cents % 100)
}
