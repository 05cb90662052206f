//! Who can reach whom: cuts and their healing, and the bytes that the links carry.

use std::collections::BTreeMap;
use std::mem::replace;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::Result;

use super::Mesh;
use crate::history::{Event, Reach};
use crate::locked;
use crate::plan::Role;

pub(super) struct Network {
    running: Vec<bool>,
    reach: Vec<Reach>,
    has_ledger_path: Vec<bool>,
    /// The (link, direction) pairs that each cut closes. Cuts may overlap.
    cuts: BTreeMap<Cut, Vec<(usize, usize)>>,
    cuts_made: u64,
}

impl Network {
    /// All nodes run, and nothing is cut.
    pub(super) fn whole(nodes: usize) -> Self {
        Self {
            running: vec![true; nodes],
            reach: vec![Reach::All; nodes],
            has_ledger_path: vec![true; nodes],
            cuts: BTreeMap::new(),
            cuts_made: 0,
        }
    }
}

/// Names a cut, so that it can be healed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cut(u64);

impl Mesh {
    /// Drops every packet for which `closes(sender, receiver)` holds, until the cut is healed.
    pub fn cut(&self, closes: impl Fn(usize, usize) -> bool) -> Cut {
        let ways = self.plan.links.iter().enumerate().flat_map(|(number, link)| [0, 1].map(|way| (number, way, link)));
        let ways = ways.filter(|(_, way, link)| closes(link.ends[*way], link.ends[1 - way]));
        let network = &mut *locked(&self.network);
        network.cuts_made += 1;
        let cut = Cut(network.cuts_made);
        network.cuts.insert(cut, ways.map(|(number, way, _)| (number, way)).collect());
        self.switch(network);
        self.record_reach(network);
        cut
    }

    /// Cuts these nodes off from all others, both ways.
    pub(crate) fn cut_off(&self, nodes: &[usize]) -> Cut {
        self.cut(|from, to| nodes.contains(&from) != nodes.contains(&to))
    }

    /// Undoes a cut. A link that another cut closes too stays closed.
    pub fn heal(&self, cut: Cut) {
        let network = &mut *locked(&self.network);
        network.cuts.remove(&cut);
        self.record_reach(network);
        self.switch(network);
    }

    /// Brings up the links of a mesh with a backlog, after a wait in which the timeline makes its first cuts.
    pub(crate) async fn open_links(&self, seconds: f64) {
        crate::client::sleep(seconds).await;
        self.first_cut.into_iter().for_each(|cut| self.heal(cut));
    }

    /// Heals every cut, wakes every paused node, and starts every stopped one.
    pub fn heal_all(&self) -> Result<()> {
        let cuts: Vec<_> = locked(&self.network).cuts.keys().copied().collect();
        cuts.into_iter().for_each(|cut| self.heal(cut));
        self.start_notaries()?;
        self.here().into_iter().try_for_each(|node| self.restart(node))
    }

    /// Makes every link take this much longer each way than its profile says.
    pub fn slow_down(&self, milliseconds: u64) {
        self.relays.wires.iter().for_each(|wire| wire.extra_delay_ms.store(milliseconds, SeqCst));
    }

    /// Whom the node can talk to now.
    pub fn reach(&self, node: usize) -> Reach {
        locked(&self.network).reach[node]
    }

    /// Whether the link carries packets from its dialler, and back to it.
    pub fn is_open(&self, link: usize) -> [bool; 2] {
        self.relays.wires[link].open.each_ref().map(|open| open.load(SeqCst))
    }

    /// The bytes that the link has carried from its dialler, and back to it.
    pub fn bytes(&self, link: usize) -> [u64; 2] {
        self.relays.wires[link].bytes.each_ref().map(|bytes| bytes.load(SeqCst))
    }

    /// The bytes so far in each direction of each link.
    pub(crate) fn carried(&self) -> Vec<u64> {
        (0..self.plan.links.len()).flat_map(|link| self.bytes(link)).collect()
    }

    /// Records what this machine's links have carried since `before`.
    pub(crate) fn record_traffic(&self, before: &[u64]) {
        let bytes: Vec<u64> = self.carried().iter().zip(before).map(|(after, before)| after - before).collect();
        let (links, busiest) = (self.plan.links.len(), bytes.iter().copied().max().unwrap_or(0));
        self.history.record("", Event::Traffic { links, bytes: bytes.iter().sum(), busiest });
    }

    /// Notes whether these nodes of another machine run, and the tokens of those that do.
    pub(crate) fn hear_of(&self, nodes: &[usize], tokens: Option<&[Option<String>]>) {
        let network = &mut *locked(&self.network);
        let changed =
            nodes.iter().filter(|&&node| replace(&mut network.running[node], tokens.is_some()) != tokens.is_some());
        if changed.count() > 0 {
            self.record_reach(network);
        }
        for (place, &node) in nodes.iter().enumerate() {
            *locked(&self.devices[node].token) = tokens.and_then(|tokens| tokens.get(place)?.clone());
        }
    }

    pub(super) fn set_running(&self, node: usize, running: bool) {
        let network = &mut *locked(&self.network);
        if replace(&mut network.running[node], running) != running {
            self.record_reach(network);
        }
    }

    fn open_ways(&self, network: &Network) -> Vec<[bool; 2]> {
        let mut open = vec![[true; 2]; self.plan.links.len()];
        network.cuts.values().flatten().for_each(|&(link, way)| open[link][way] = false);
        open
    }

    fn switch(&self, network: &Network) {
        for (wire, open) in self.relays.wires.iter().zip(self.open_ways(network)) {
            wire.open.iter().zip(open).for_each(|(switch, open)| switch.store(open, SeqCst));
        }
    }

    fn record_reach(&self, network: &mut Network) {
        let mut nodes = vec![(false, false, true); self.devices.len()];
        for (link, open) in self.plan.links.iter().zip(self.open_ways(network)) {
            for way in [0, 1] {
                let (is_heard, hears, whole) = &mut nodes[link.ends[way]];
                let awake = network.running[link.ends[1 - way]];
                *is_heard |= awake && open[way];
                *hears |= awake && open[1 - way];
                *whole &= awake && open == [true; 2];
            }
        }
        for (node, state) in nodes.into_iter().enumerate() {
            let reach = match state {
                _ if !network.running[node] => Reach::Down,
                (true, true, true) => Reach::All,
                (true, true, false) => Reach::Some,
                _ => Reach::Alone,
            };
            if replace(&mut network.reach[node], reach) != reach {
                self.record(node, Event::Reach { reach });
            }
        }
        for (node, open) in self.ledger_paths(network).into_iter().enumerate() {
            if replace(&mut network.has_ledger_path[node], open) != open {
                self.record(node, Event::LedgerPath { open });
            }
        }
    }

    /// Whether links that are open both ways lead from each node, through running ones, to a ledger.
    fn ledger_paths(&self, network: &Network) -> Vec<bool> {
        let mut neighbours = vec![Vec::new(); self.devices.len()];
        for (link, _) in self.plan.links.iter().zip(self.open_ways(network)).filter(|(_, open)| *open == [true; 2]) {
            neighbours[link.ends[0]].push(link.ends[1]);
            neighbours[link.ends[1]].push(link.ends[0]);
        }
        let mut has_path = Vec::from_iter(self.plan.nodes.iter().map(|node| node.role == Role::Ledger));
        let mut queue = self.plan.all(|node| node.role == Role::Ledger);
        while let Some(node) = queue.pop() {
            if !network.running[node] {
                continue;
            }
            for &other in &neighbours[node] {
                if !has_path[other] {
                    has_path[other] = true;
                    queue.push(other);
                }
            }
        }
        has_path
    }
}
