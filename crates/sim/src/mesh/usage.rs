//! What each node costs its phone: processor time and heap, as Linux's `/proc` shows them, and bytes on the radio.

use std::fs;

use super::Mesh;
use crate::history::{Event, Usage};
use crate::locked;

/// A sample of one process.
#[derive(Clone, Copy)]
struct Sample {
    pid: u32,
    cpu_seconds: f64,
    heap_bytes: u64,
}

/// Adds up each node's usage, across its restarts.
pub(crate) struct UsageMeter<'a> {
    mesh: &'a Mesh,
    last_samples: Vec<Option<Sample>>,
    /// When it last recorded, what each link had carried by then, and each node's usage since.
    since: f64,
    carried: Vec<u64>,
    usage: Vec<Usage>,
}

impl<'a> UsageMeter<'a> {
    pub fn start(mesh: &'a Mesh) -> Self {
        let nodes = mesh.plan.nodes.len();
        Self {
            mesh,
            last_samples: Vec::from_iter((0..nodes).map(|node| sample(mesh, node))),
            since: mesh.history.now(),
            carried: mesh.carried(),
            usage: vec![Usage::default(); nodes],
        }
    }

    /// The seconds since it last recorded.
    pub fn seconds(&self) -> f64 {
        self.mesh.history.now() - self.since
    }

    /// Looks at every process. What one uses between its last sample and a crash is not counted.
    pub fn sample(&mut self) {
        for (node, usage) in self.usage.iter_mut().enumerate() {
            let Some(now) = sample(self.mesh, node) else { continue };
            let earlier = self.last_samples[node].filter(|earlier| earlier.pid == now.pid);
            usage.cpu_seconds += now.cpu_seconds - earlier.map_or(0.0, |earlier| earlier.cpu_seconds);
            usage.heap_bytes = usage.heap_bytes.max(now.heap_bytes);
            self.last_samples[node] = Some(now);
        }
    }

    /// Writes each node's usage to the history, and counts from zero again.
    pub fn record(&mut self) {
        self.sample();
        let (now, carried) = (self.mesh.history.now(), self.mesh.carried());
        for (number, link) in self.mesh.plan.links.iter().enumerate() {
            let bytes: u64 = [2 * number, 2 * number + 1].iter().map(|&way| carried[way] - self.carried[way]).sum();
            for node in link.ends {
                self.usage[node].radio_bytes += bytes;
            }
        }
        for (node, usage) in self.usage.iter_mut().enumerate() {
            self.mesh.record(node, Event::Usage(Usage { from: self.since, to: now, ..std::mem::take(usage) }));
        }
        (self.since, self.carried) = (now, carried);
    }
}

fn sample(mesh: &Mesh, node: usize) -> Option<Sample> {
    let pid = locked(&mesh.devices[node].process).as_ref()?.id();
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // After the command's name, `utime` and `stime` are the twelfth and thirteenth fields.
    let mut fields = stat.rsplit_once(')')?.1.split_whitespace().skip(11);
    let ticks = fields.next()?.parse::<u64>().ok()? + fields.next()?.parse::<u64>().ok()?;
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let anonymous = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
    let kilobytes: u64 = anonymous.split_whitespace().next()?.parse().ok()?;
    let cpu_seconds = ticks as f64 / rustix::param::clock_ticks_per_second() as f64;
    Some(Sample { pid, cpu_seconds, heap_bytes: kilobytes * 1024 })
}
