//! `kestrel replay`: a gateway through which a forged side's payments arrive live, as the load of a benchmark.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use kestrel_lattice::{Body, Lattice, Run};
use kestrel_node::{Handle, Node, api};
use kestrel_store::{Folder, Log};

use crate::node::DeviceArgs;

const TICK: Duration = Duration::from_millis(20);
/// A payee claims so long after the send, which a checkpoint has then often anchored.
const CLAIM_DELAY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// The data folder of a side that `forge` wrote. Its blocks that are not anchored are replayed in order
    side: PathBuf,
    #[command(flatten)]
    device: DeviceArgs,
    /// Keep an uplink to this ledger; may be repeated
    #[arg(long, value_name = "HOST:PORT", required = true)]
    ledger: Vec<String>,
}

pub fn run(Args { side, device, ledger }: Args) -> Result<()> {
    let blocks = unanchored_blocks(&side).with_context(|| side.display().to_string())?;
    let node = Node::start(&device.config(ledger)?)?;
    let (handle, rates) = (node.handle(), rates_from_stdin());
    std::thread::spawn(move || {
        if let Err(error) = Replay::new(blocks).play(&handle, &rates) {
            tracing::error!("{error:#}");
            handle.stop();
        }
    });
    Ok(node.run(api::Site::default())?)
}

fn unanchored_blocks(side: &Path) -> Result<VecDeque<Run>> {
    let (network, log) = Log::inspect(&mut Folder::lock(side)?)?;
    let lattice = Lattice::new(network, log);
    let unanchored = lattice.refs(0..lattice.len()).filter(|at| !lattice.is_anchored(*at));
    Ok(unanchored.map(|at| Run::with_proof(lattice.block(at), lattice.proof(at))).collect())
}

/// Each line of the standard input sets the payments a second.
fn rates_from_stdin() -> Receiver<Result<u32>> {
    let (sender, rates) = mpsc::channel();
    std::thread::spawn(move || {
        for line in std::io::stdin().lines().map_while(Result::ok) {
            let rate = line.trim().parse().with_context(|| format!("`{line}` is no whole number of payments a second"));
            if sender.send(rate).is_err() {
                return;
            }
        }
    });
    rates
}

struct Replay {
    upcoming: VecDeque<Run>,
    /// Receives, and the blocks that follow them in their accounts, with the time at which each is due.
    delayed: VecDeque<(Instant, Run)>,
    /// The payments that the rate allows by now.
    allowance: f64,
}

impl Replay {
    fn new(upcoming: VecDeque<Run>) -> Self {
        Self { upcoming, delayed: VecDeque::new(), allowance: 0.0 }
    }

    fn play(mut self, node: &Handle, rates: &Receiver<Result<u32>>) -> Result<()> {
        let (mut rate, mut last) = (0, Instant::now());
        while !self.upcoming.is_empty() || !self.delayed.is_empty() {
            std::thread::sleep(TICK);
            if let Ok(new_rate) = rates.try_recv() {
                rate = new_rate?;
            }
            let now = Instant::now();
            self.allowance += f64::from(rate) * (now - last).as_secs_f64();
            last = now;
            let due = self.take_due(now);
            if !due.is_empty() {
                node.blocking_with(move |device| due.iter().for_each(|run| device.publish(run)))?;
            }
        }
        tracing::info!("all of the side has been replayed");
        Ok(())
    }

    fn take_due(&mut self, now: Instant) -> Vec<Run> {
        let mut due = Vec::new();
        while let Some((_, run)) = self.delayed.pop_front_if(|(at, _)| *at <= now) {
            due.push(run);
        }
        while self.allowance >= 1.0
            && let Some(run) = self.upcoming.pop_front()
        {
            let is_receive = matches!(run.bodies[..], [Body::Receive { .. }]);
            if !is_receive {
                self.allowance -= 1.0;
            }
            if is_receive || self.delayed.iter().any(|(_, earlier)| earlier.account == run.account) {
                self.delayed.push_back((now + CLAIM_DELAY, run));
            } else {
                due.push(run);
            }
        }
        due
    }
}
