//! Faults that take several steps: double spends, and disks that are destroyed at the worst moment.

use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Context, Result, ensure};
use tokio::task::block_in_place;

use crate::client::{sleep, until};
use crate::history::{Paid, Verdict};
use crate::machine;
use crate::mesh::{Disk, Mesh};
use crate::plan::{Node, Plan};
use crate::scenario::{Action, Fault};

/// How long a step may take on a link that is up.
pub(crate) const STEP_SECONDS: f64 = 60.0;

/// One side of a double spend.
#[derive(Clone, Debug)]
pub struct Branch {
    /// The cheat's phone.
    pub phone: usize,
    /// The honest neighbour who was paid.
    pub payee: usize,
    /// In cents.
    pub amount: u64,
    /// What the cheat's phone answered.
    pub paid: Paid,
}

impl Mesh {
    /// Pays, and fails unless the payment is saved.
    pub(crate) async fn pay_saved(&self, payer: usize, payee: usize, amount: u64) -> Result<Paid> {
        let paid = self.pay(payer, &self.order(payee, amount), STEP_SECONDS).await.filter(|paid| paid.saved);
        paid.with_context(|| format!("{}'s payment of {amount} was not saved", self.name(payer)))
    }

    /// An honest phone next to this node.
    fn honest_neighbour(&self, node: usize) -> Result<usize> {
        let found = self.plan.neighbours(node).into_iter().find(|&other| self.plan.nodes[other].is_honest_phone());
        found.with_context(|| format!("{} has no honest neighbour", self.name(node)))
    }

    /// Has a cheat spend the whole balance on both phones at once, each time to a neighbour.
    ///
    /// Both phones must be running. It leaves him nothing: see [`Self::fund`].
    pub async fn double_spend(&self, cheat: usize) -> Result<[Branch; 2]> {
        let twin = self.plan.twin(cheat).with_context(|| format!("{} is no cheat", self.name(cheat)))?;
        let amount = until(STEP_SECONDS, "the cheat's balance", || self.account(cheat, cheat)).await?.balance as u64;
        let spend = |phone| async move {
            let payee = self.honest_neighbour(phone)?;
            anyhow::Ok(Branch { phone, payee, amount, paid: self.pay_saved(phone, payee, amount).await? })
        };
        let (a, b) = tokio::try_join!(spend(cheat), spend(twin))?;
        Ok([a, b])
    }

    /// Has the richest phone give a cheat money to spend twice again, unless he has some. All must be in reach.
    ///
    /// His wallet first repays the loser of his last double spend, so the gift covers that debt too.
    pub async fn fund(&self, cheat: usize) -> Result<()> {
        let twin = self.plan.twin(cheat).with_context(|| format!("{} is no cheat", self.name(cheat)))?;
        // Once all is final, both of his phones go on from the same block. One that has had a block of the other's asks the
        // ledger again, and would wait two minutes for that if it were cut off first.
        let settled = |least: i64| async move {
            let (one, other) = (self.status(cheat).await.told?, self.status(twin).await.told?);
            let may_sign = one.may_sign == Some(true) && other.may_sign == Some(true);
            (may_sign && one.provisional == 0 && one.digest == other.digest).then_some(())?;
            let (account, twins) = (self.account(cheat, cheat).await?, self.account(twin, twin).await?);
            let arrears = self.arrears(cheat).await?.max(self.arrears(twin).await?);
            let is_repaying = arrears > 0 && account.balance > 0;
            (account == twins && !is_repaying && account.final_balance >= least).then_some((account.balance, arrears))
        };
        let (balance, arrears) = until(STEP_SECONDS, "the cheat's phones to agree", || settled(0)).await?;
        if balance > 0 {
            return Ok(());
        }
        let mut richest = (0, cheat);
        for phone in self.plan.all(Node::is_honest_phone) {
            richest = richest.max((self.account(phone, phone).await.map_or(0, |account| account.balance), phone));
        }
        self.pay_saved(richest.1, cheat, (richest.0 as u64).min(arrears + self.grant / 5)).await?;
        until(STEP_SECONDS, "the cheat's money to be final", || settled(1)).await.map(drop)
    }

    /// Has the payee of a double spend pass half of it on, with all of their own money, so that the payment stands or
    /// falls with the branch. Does nothing if the money has not shown within these seconds.
    pub(crate) async fn spend_onward(&self, branch: &Branch, seconds: f64) -> Result<Option<Branch>> {
        let phone = branch.payee;
        let rich = || async {
            let is_paid = self.payment(phone, &branch.paid.id).await?.verdict == Verdict::Applied;
            let balance = self.account(phone, phone).await?.balance as u64;
            (is_paid && balance > self.grant / 2 + branch.amount).then_some(balance)
        };
        let Ok(balance) = until(seconds, "the money", rich).await else { return Ok(None) };
        let valley = self.plan.nodes[phone].valley;
        let others = self.plan.all(|node| node.is_honest_phone() && node.valley == valley);
        let payee = others.into_iter().rfind(|&other| other != phone).context("a valley has one phone")?;
        let amount = balance - branch.amount / 2;
        let paid = self.pay(phone, &self.order(payee, amount), seconds).await;
        Ok(paid.map(|paid| Branch { phone, payee, amount, paid }))
    }

    /// Stages a double spend across a cut, and lets only the higher hash reach the ledger before all is healed.
    pub(crate) async fn anchor_higher(&self, cheat: usize) -> Result<()> {
        let valley = |node: usize| self.plan.nodes[node].valley;
        let ridges = self.cut(|from, to| valley(from) != valley(to) && from != Plan::LEDGER && to != Plan::LEDGER);
        let uplinks = self.cut_off(&[Plan::LEDGER]);
        let mut branches = self.double_spend(cheat).await?;
        // The ids differ only in their hashes, which are hex of one length.
        branches.sort_by(|a, b| a.paid.id.cmp(&b.paid.id));
        let [lower, higher] = &branches;
        let (a, b) = tokio::join!(self.spend_onward(lower, STEP_SECONDS), self.spend_onward(higher, STEP_SECONDS));
        ensure!(a?.is_some() && b?.is_some(), "a payee never saw the cheat's money");

        let shut_out = self.cut_off(&self.plan.all(|node| node.valley == valley(lower.phone)));
        self.heal(uplinks);
        let anchored = || async { self.payment(higher.payee, &higher.paid.id).await.filter(|told| told.is_final) };
        let verdict = until(STEP_SECONDS, "the higher hash to be final", anchored).await?.verdict;
        ensure!(verdict == Verdict::Applied, "the higher hash is {verdict:?}, though the ledger saw no other");
        let before = self.payment(lower.payee, &lower.paid.id).await.map(|told| told.verdict);
        ensure!(before == Some(Verdict::Applied), "the lower hash is {before:?} on its side of the cut");
        self.heal(shut_out);
        self.heal(ridges);
        Ok(())
    }

    /// Leaves a phone with one witness, pays, and the moment after "saved" kills both and destroys one's disk.
    ///
    /// The one that lost its disk stays down until the payment is final on the other, which alone could carry it.
    pub(crate) async fn lose_after_saved(&self, sender: usize, lose_sender: bool) -> Result<()> {
        let witness = self.honest_neighbour(sender)?;
        let (victim, survivor) = if lose_sender { (sender, witness) } else { (witness, sender) };
        let cut = self.cut_off(&[sender, witness]);
        let paid = self.pay_saved(sender, witness, 4242).await?;
        block_in_place(|| {
            self.pause(sender).and(self.pause(witness))?;
            self.replace_disk(victim, Disk::Main, None)?;
            self.kill(survivor)?;
            self.restart(survivor)
        })?;
        self.heal(cut);
        let settled = || async { self.payment(survivor, &paid.id).await.filter(|told| told.is_final) };
        let outcome =
            until(STEP_SECONDS, &format!("{} to settle through {}", paid.id, self.name(survivor)), settled).await;
        self.restart(victim)?;
        outcome.map(drop)
    }

    /// The same, but destroys both disks while the two are still cut off. The check must report that payment as lost.
    pub(crate) async fn lose_both_after_saved(&self, sender: usize) -> Result<()> {
        let both = [sender, self.honest_neighbour(sender)?];
        let cut = self.cut_off(&both);
        self.pay_saved(sender, both[1], 4242).await?;
        block_in_place(|| both.iter().try_for_each(|&node| self.replace_disk(node, Disk::Main, None)))?;
        self.heal(cut);
        block_in_place(|| both.iter().try_for_each(|&node| self.restart(node)))
    }

    /// Leaves a phone with one witness for these seconds, pays, gives it an empty or old disk, heals all and pays again.
    ///
    /// Every neighbour is in reach, and only the witness knows of the first payment. To believe another is to fork.
    pub(crate) async fn return_in_haste(&self, phone: usize, seconds: f64, old: Option<&Path>) -> Result<()> {
        let witness = self.honest_neighbour(phone)?;
        let cut = self.cut_off(&[phone, witness]);
        sleep(seconds).await;
        let first = self.order(witness, 4242);
        let is_saved = self.pay(phone, &first, STEP_SECONDS).await.is_some_and(|paid| paid.saved);
        ensure!(is_saved, "{}'s first payment was not saved", self.name(phone));
        block_in_place(|| self.replace_disk(phone, Disk::Main, old))?;
        self.heal(cut);
        block_in_place(|| self.restart(phone))?;
        self.pay_saved(phone, witness, 2424).await?;
        // The first key was lost with the disk. The check sees to it that this retry does not pay twice.
        let answered =
            || async { Some(self.pay_once(phone, &first).await.status).filter(|status| ![0, 503].contains(status)) };
        until(STEP_SECONDS, "an answer to the retry", answered).await.map(drop)
    }

    /// Takes every copy of the ledger's database back in time, so that only its witnesses know what it has signed.
    pub(crate) async fn take_ledger_back(&self, fault: &Fault) -> Result<()> {
        let (ledger, backup) = (Plan::LEDGER, self.folder.join(format!("backup-{}", fault.at)));
        let run =
            |verb, flags: &[&str]| machine::output(self.command_on(verb, ledger).arg(&backup).args(flags)).map(drop);
        let copies = block_in_place(|| match fault.action {
            Action::RestoreBackup => run("backup", &[]).map(|()| [None, None]),
            _ => Ok([Some(self.back_up(ledger, Disk::Main)?), Some(self.back_up(ledger, Disk::Mirror)?)]),
        })?;
        sleep(fault.lasts).await;
        self.was_taken_back.store(true, SeqCst);
        block_in_place(|| {
            self.replace_disk(ledger, Disk::Main, copies[0].as_deref())?;
            self.replace_disk(ledger, Disk::Mirror, copies[1].as_deref())?;
            if fault.action == Action::RestoreBackup {
                run("restore", &["--no-new-gateways"])?;
            }
            self.restart(ledger)
        })
    }

    /// Leaves the ledger stopped, with a new and empty database.
    pub(crate) fn lose_database(&self) -> Result<()> {
        self.was_taken_back.store(true, SeqCst);
        self.replace_disk(Plan::LEDGER, Disk::Main, None)?;
        self.replace_disk(Plan::LEDGER, Disk::Mirror, None)?;
        let mut create = self.command_on("create-ledger", Plan::LEDGER);
        machine::output(create.arg("--network").arg(self.network_file())).map(drop)
    }

    /// Kills or freezes the database's primary server, and brings it back as a standby.
    pub(crate) async fn fail_primary(&self, fault: &Fault) -> Result<()> {
        let database = self.database.as_ref().context("the ledger has no database servers")?;
        let _turn = database.turn.lock().await;
        let run = |verb, server: Option<&str>| block_in_place(|| database.run(verb, server));
        let is_freeze = fault.action == Action::FreezePrimary;
        if is_freeze {
            // The worst case: an etcd leader that wakes can revoke the new primary's lease.
            run("elect", Some(&run("primary", None)?))?;
        }
        if fault.within.is_some() {
            self.settle_one().await?;
            sleep(rand::random_range(3.0..5.0)).await;
        }
        let (primary, began) = (run("primary", None)?, self.history.now());
        run(if is_freeze { "freeze" } else { "kill" }, Some(&primary))?;
        let settled = self.require_settlement(fault.within, began).await;
        sleep(began + fault.lasts - self.history.now()).await;
        run("revive", Some(&primary)).and_then(|_| run("ready", None)).and(settled)
    }

    /// If there is a limit, a new payment must be final within so many seconds of the time `began`.
    pub(crate) async fn require_settlement(&self, limit: Option<u32>, began: f64) -> Result<()> {
        let Some(limit) = limit else { return Ok(()) };
        self.settle_one().await?;
        let outage = self.history.now() - began;
        println!("          A payment made after that fault was final in {outage:.1} s.");
        ensure!(outage <= limit.into(), "settlement took {outage:.1} s to resume");
        Ok(())
    }

    /// Pays, and waits until the payment is final.
    async fn settle_one(&self) -> Result<()> {
        let paid = self.pay_saved(1, 2, 1111).await?;
        let is_final = || async { self.payment(1, &paid.id).await.filter(|told| told.is_final) };
        until(2.0 * STEP_SECONDS, "a payment to be final", is_final).await.map(drop)
    }

    /// Cuts a phone off, and pays on it for these seconds. The check sees to it that it never says "saved".
    pub(crate) async fn pay_alone(&self, phone: usize, seconds: f64) -> Result<()> {
        let order = self.order(self.honest_neighbour(phone)?, 1313);
        let cut = self.cut_off(&[phone]);
        tokio::join!(self.pay(phone, &order, seconds), sleep(seconds));
        self.heal(cut);
        let saved = self.pay(phone, &order, STEP_SECONDS).await.is_some_and(|paid| paid.saved);
        ensure!(saved, "{} did not save its payment once it had neighbours again", self.name(phone));
        Ok(())
    }
}
