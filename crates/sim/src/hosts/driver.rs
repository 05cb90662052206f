//! The machine that runs no node: it is every client, sees the shares come and go, and keeps the record.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reqwest::StatusCode;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::{Host, News, Stage, Tick, hash_of, is_export};
use crate::check::record::POSTINGS;
use crate::client::sleep;
use crate::faults::Step;
use crate::history::{Entry, Event};
use crate::locked;
use crate::mesh::{Disk, Mesh};
use crate::plan::Plan;
use crate::scenario::{Action, Scenario};

const TICK_SECONDS: f64 = 0.25;
/// A share that does not answer in this time is taken for down, and its nodes are asked nothing that they could answer.
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// For a share to stop its nodes, dump them all, and hand the dumps over.
const COLLECT_WITHIN: Duration = Duration::from_secs(900);
/// The record must never show less reach than there is, and each share cuts by its own clock.
const CUT_MARGIN_SECONDS: f64 = 0.5;

/// Plays the scenario against the shares, and leaves a whole record in the mesh's folder.
pub(super) fn run(mesh: Mesh, hosts: Vec<Host>, run: &str, scenario: &Scenario, mut steps: Vec<Step>) -> Result<()> {
    println!(
        "Seed {}: {} processes and {} links on {} hosts.",
        mesh.seed,
        mesh.plan.nodes.len(),
        mesh.plan.links.len(),
        hosts.len()
    );
    for Step { fault, .. } in steps.iter_mut().filter(|step| step.fault.action == Action::Cut) {
        (fault.at, fault.lasts) = (fault.at + CUT_MARGIN_SECONDS, (fault.lasts - 2.0 * CUT_MARGIN_SECONDS).max(0.0));
    }
    let (mesh, stage, taken) = (Arc::new(mesh), watch::Sender::new(Stage::Starting), Arc::default());
    let (watching, clients) = (crate::play::runtime()?, crate::play::runtime()?);
    let mut watchers = JoinSet::new();
    for host in hosts {
        let (run, tokens) = (run.to_owned(), String::new());
        let tick = Tick { run, now: 0.0, stage: Stage::Starting, start: None, entries: 0, tokens };
        let watcher =
            Watcher { mesh: mesh.clone(), host, tick, is_up: true, is_stopped: false, files: BTreeSet::new() };
        watchers.spawn_on(watcher.watch(stage.subscribe(), Arc::clone(&taken)), watching.handle());
    }
    let begin = || {
        stage.send_replace(Stage::Paying(mesh.history.now()));
    };
    let played = clients.block_on(async {
        tokio::select! {
            outcome = crate::play::play(&mesh, scenario, steps, begin) => Ok(outcome),
            Some(ended) = watchers.join_next() => ended?.map(Ok),
        }
    })?;
    // Ends every client, so that nothing is asked of a node that is stopping.
    drop(clients);
    stage.send_replace(Stage::Over);
    let collected = watching.block_on(watchers.join_all());
    for error in std::iter::once(played).chain(collected).filter_map(Result::err) {
        mesh.history.record("", Event::Trouble { what: format!("{error:#}") });
    }
    mesh.history.finish()
}

/// What the driver knows of one share.
struct Watcher {
    mesh: Arc<Mesh>,
    host: Host,
    tick: Tick,
    is_up: bool,
    is_stopped: bool,
    files: BTreeSet<String>,
}

impl Watcher {
    /// `taken` has the files that some watcher fetches. A dump's name is its hash, so one copy serves all.
    async fn watch(mut self, stage: watch::Receiver<Stage>, taken: Arc<Mutex<BTreeSet<String>>>) -> Result<()> {
        let address = self.host.address;
        while *stage.borrow() != Stage::Over {
            let now = *stage.borrow();
            self.exchange(now).await?;
            ensure!(!self.is_stopped, "the share at {address} gave up; the history says why");
        }
        let collect = async {
            while !self.is_stopped {
                self.exchange(Stage::Over).await?;
            }
            self.files.extend(self.host.nodes.contains(&Plan::LEDGER).then(|| POSTINGS.to_owned()));
            for file in self.files.iter().filter(|file| locked(&taken).insert((*file).clone())) {
                ensure!(is_export(file), "{file} is no dump");
                let response = self.mesh.http.get(format!("http://{address}/files/{file}")).send().await?;
                std::fs::write(self.mesh.folder.join(file), response.error_for_status()?.bytes().await?)?;
            }
            // The share leaves as soon as it hears this, perhaps without an answer.
            let _ = self.ask(Stage::Collected).await;
            Ok(())
        };
        let collected = tokio::time::timeout(COLLECT_WITHIN, collect).await;
        collected.unwrap_or_else(|late| Err(late.into())).with_context(|| format!("collecting from {address}"))
    }

    async fn ask(&self, stage: Stage) -> reqwest::Result<News> {
        let tick = Tick { now: self.mesh.history.now(), stage, ..self.tick.clone() };
        let request = self.mesh.http.post(format!("http://{}/tick", self.host.address)).timeout(ANSWER_WITHIN);
        request.json(&tick).send().await?.error_for_status()?.json().await
    }

    async fn exchange(&mut self, stage: Stage) -> Result<()> {
        match self.ask(stage).await {
            Ok(news) => self.hear(news, stage),
            Err(error) if error.status() == Some(StatusCode::CONFLICT) => {
                anyhow::bail!("{} has another scenario, seed, network or list of hosts", self.host.address)
            }
            Err(_) if self.is_up && self.tick.start.is_some() && stage != Stage::Over => {
                (self.is_up, self.tick.tokens) = (false, String::new());
                self.mesh.hear_of(&self.host.nodes, None);
                self.note(stage, "is silent");
            }
            Err(_) => {}
        }
        sleep(TICK_SECONDS).await;
        Ok(())
    }

    fn hear(&mut self, news: News, stage: Stage) {
        let (mesh, nodes) = (&self.mesh, &self.host.nodes);
        let before = self.tick.start.replace(news.start);
        if before != Some(news.start) {
            self.tick.entries = 0;
            if before.is_some() {
                nodes.iter().for_each(|&node| mesh.record(node, Event::Crash));
                self.note(stage, if news.is_new { "starts again with empty disks" } else { "starts again" });
            }
            if news.is_new && stage != Stage::Starting {
                nodes.iter().for_each(|&node| mesh.note_lost_disk(node, Disk::Main, true));
            }
        } else if !self.is_up {
            self.note(stage, "answers again");
        }
        if let Some(tokens) = news.tokens {
            self.tick.tokens = hash_of(&tokens);
            mesh.hear_of(nodes, Some(&tokens));
        }
        self.tick.entries += news.entries.len();
        for Entry { node, event, .. } in news.entries {
            if let Event::Dump { file, .. } = &event {
                self.files.insert(file.clone());
            }
            mesh.history.record(&node, event);
        }
        (self.is_up, self.is_stopped) = (true, news.is_stopped);
    }

    fn note(&self, stage: Stage, what: &str) {
        let what = format!("{} ({} processes) {what}", self.host.address, self.host.nodes.len());
        let began = if let Stage::Paying(began) = stage { began } else { 0.0 };
        println!("{:6.1} s  {what}", self.mesh.history.now() - began);
        self.mesh.history.record("", Event::Note { what });
    }
}
