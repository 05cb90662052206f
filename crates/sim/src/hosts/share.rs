//! One machine's share of a scenario: its nodes, the links that they dial, and the cuts of those links.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use axum::extract::{Path as UrlPath, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use rayon::prelude::*;
use tokio::sync::watch;
use tokio::task::{JoinSet, block_in_place};

use super::{News, Stage, Tick, hash_of};
use crate::client::sleep;
use crate::faults::{self, Step};
use crate::history::{self, Entry, Event};
use crate::mesh::{Disk, DiskImage, Mesh};
use crate::scenario::{Action, Aimed, Fault};
use crate::{locked, machine};

/// Written once the nodes' disks are whole and durable.
const INSTALLED: &str = "installed";
/// After a power cut, so many of the nodes' disks are kept for the check.
const MOST_IMAGES: usize = 24;
const IMAGES: &str = "images";

struct Share {
    mesh: Arc<Mesh>,
    run: String,
    start: u64,
    is_new: bool,
    /// The driver's last message, once it has recorded this start.
    tick: watch::Sender<Option<Tick>>,
    outbox: Mutex<Outbox>,
}

struct Outbox {
    history: BufReader<fs::File>,
    line: String,
    entries: Vec<Entry>,
    is_stopped: bool,
}

/// Runs until the driver has collected the dumps.
pub(super) fn run(
    folder: &Path,
    lay_out: impl FnOnce() -> Result<Mesh>,
    address: SocketAddr,
    run: String,
    steps: Vec<Step>,
    aimed: Vec<Aimed>,
) -> Result<()> {
    let runtime = crate::play::runtime()?;
    // This comes first, so that a second copy of a share stops before it has touched the first one's files.
    let listener = runtime.block_on(tokio::net::TcpListener::bind(address)).context(format!("binding {address}"))?;
    // The driver has what mattered of an earlier start's history.
    let _ = fs::remove_file(folder.join(history::FILE));
    let mesh = Arc::new(lay_out()?);
    let installed = fs::read_to_string(folder.join(INSTALLED)).ok();
    anyhow::ensure!(installed.as_ref().is_none_or(|old| *old == run), "{} is of another run", folder.display());
    let history = BufReader::new(fs::File::open(folder.join(history::FILE))?);
    let outbox = Mutex::new(Outbox { history, line: String::new(), entries: Vec::new(), is_stopped: false });
    let (start, is_new, tick) = (rand::random(), installed.is_none(), watch::Sender::new(None));
    let share = Arc::new(Share { mesh, run, start, is_new, tick, outbox });
    println!("A share of {} processes waits for its driver at {address}.", share.mesh.here().len());
    let routes = Router::new().route("/tick", post(news)).route("/files/{*file}", get(file)).with_state(share.clone());
    runtime.spawn(axum::serve(listener, routes).into_future());
    runtime.block_on(async {
        let played = share.play(steps, &aimed).await;
        if let Err(error) = played.and(block_in_place(|| share.stop())) {
            share.mesh.history.record("", Event::Trouble { what: format!("{address}: {error:#}") });
        }
        locked(&share.outbox).is_stopped = true;
        share.until(|stage| stage == Stage::Collected).await.map(drop)
    })
}

impl Share {
    async fn until(&self, test: impl Fn(Stage) -> bool) -> Result<Tick> {
        let mut ticks = self.tick.subscribe();
        let tick = ticks.wait_for(|tick| tick.as_ref().is_some_and(|tick| test(tick.stage))).await?.clone();
        tick.context("the driver has said nothing")
    }

    async fn play(&self, steps: Vec<Step>, aimed: &[Aimed]) -> Result<()> {
        let (mesh, first) = (&self.mesh, self.until(|_| true).await?);
        block_in_place(|| self.prepare_disks(&first))?;
        let start_nodes = || {
            block_in_place(|| {
                mesh.start_notaries()?;
                mesh.here().into_par_iter().try_for_each(|node| mesh.restart(node))
            })
        };
        if first.stage == Stage::Starting {
            start_nodes()?;
        }
        let watch_nodes = async {
            loop {
                sleep(1.0).await;
                mesh.notice_deaths();
            }
        };
        let follow = async {
            let (tick, before) = (self.until(|stage| stage != Stage::Starting).await?, mesh.carried());
            let _cuts =
                if let Stage::Paying(began) = tick.stage { self.cut(steps, tick.now - began) } else { JoinSet::new() };
            if first.stage != Stage::Starting {
                start_nodes()?;
            }
            // A paused node waits for the power cut, which cannot be timed. A share that returns draws its targets afresh.
            let (is_over, elapsed) = (
                Arc::<AtomicBool>::default(),
                if let Stage::Paying(began) = tick.stage { tick.now - began } else { 0.0 },
            );
            let over = async {
                let over = self.until(|stage| stage == Stage::Over).await;
                is_over.store(true, SeqCst);
                over
            };
            let strikes = crate::aimed::strike(mesh, aimed, elapsed, self.start, &is_over);
            let (over, struck, ()) = tokio::join!(over, strikes, mesh.open_links(1.0));
            over.and(struck)?;
            mesh.record_traffic(&before);
            Ok(())
        };
        tokio::select! { outcome = follow => outcome, () = watch_nodes => Ok(()) }
    }

    /// A share that returns keeps a copy of what the power cut left. One that replaces a lost machine starts empty.
    fn prepare_disks(&self, tick: &Tick) -> Result<()> {
        let (mesh, folder) = (&self.mesh, &self.mesh.folder);
        if !self.is_new {
            let copies = folder.join("image-underway");
            for node in mesh.here().into_iter().take(MOST_IMAGES) {
                machine::replace_folder(&copies.join(node.to_string()), Some(&mesh.disk(node, Disk::Main)))?;
            }
            rustix::fs::sync();
            fs::rename(copies, folder.join(IMAGES).join(tick.now.to_string()))?;
        } else {
            mesh.here().into_par_iter().try_for_each(|node| match tick.stage {
                Stage::Starting => mesh.install(node),
                _ => machine::replace_folder(&mesh.disk(node, Disk::Main), None),
            })?;
            fs::create_dir_all(folder.join(IMAGES))?;
            rustix::fs::sync();
            fs::write(folder.join(INSTALLED), &self.run)?;
        }
        // No node runs yet, so this hides no fsync that one of them leaves out.
        rustix::fs::sync();
        Ok(())
    }

    /// Makes each cut that is not yet over, this far into the timeline. Dropping the result makes no more.
    fn cut(&self, steps: Vec<Step>, elapsed: f64) -> JoinSet<Result<()>> {
        let is_left = |step: &Step| step.fault.action == Action::Cut && step.fault.at + step.fault.lasts > elapsed;
        let cuts = steps.into_iter().filter(is_left).map(|Step { fault, nodes }| {
            let mesh = self.mesh.clone();
            async move {
                sleep(fault.at - elapsed).await;
                let lasts = fault.lasts - (elapsed - fault.at).max(0.0);
                faults::happen(&mesh, &Fault { lasts, ..fault }, &nodes).await
            }
        });
        cuts.collect()
    }

    fn stop(&self) -> Result<()> {
        for cut in fs::read_dir(self.mesh.folder.join(IMAGES))? {
            let cut = cut?;
            let down_at = Some(cut.file_name().to_string_lossy().parse()?);
            for node in self.mesh.here().into_iter().take(MOST_IMAGES) {
                locked(&self.mesh.images).push(DiskImage { node, disk: cut.path().join(node.to_string()), down_at });
            }
        }
        self.mesh.stop()
    }
}

async fn news(State(share): State<Arc<Share>>, Json(tick): Json<Tick>) -> Result<Json<News>, StatusCode> {
    if tick.run != share.run {
        return Err(StatusCode::CONFLICT);
    }
    let is_known = tick.start == Some(share.start);
    let tokens: Vec<_> = share.mesh.here().into_iter().map(|node| share.mesh.token(node)).collect();
    let tokens = (hash_of(&tokens) != tick.tokens).then_some(tokens);
    let Outbox { history, line, entries, is_stopped } = &mut *locked(&share.outbox);
    while history.read_line(line).is_ok() && line.ends_with('\n') {
        let entry =
            serde_json::from_str::<Entry>(&std::mem::take(line)).map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
        if matches!(entry.event, Event::Trouble { .. } | Event::Crash | Event::Traffic { .. } | Event::Dump { .. }) {
            entries.push(entry);
        }
    }
    let entries = entries.iter().skip(if is_known { tick.entries } else { 0 }).cloned().collect();
    if is_known {
        share.tick.send_replace(Some(tick));
    }
    Ok(Json(News { start: share.start, is_new: share.is_new, tokens, entries, is_stopped: *is_stopped }))
}

/// Serves the dumps and the postings, and nothing else.
async fn file(State(share): State<Arc<Share>>, UrlPath(file): UrlPath<String>) -> Result<Vec<u8>, StatusCode> {
    let read = || block_in_place(|| fs::read(share.mesh.folder.join(&file))).ok();
    super::is_export(&file).then(read).flatten().ok_or(StatusCode::NOT_FOUND)
}
