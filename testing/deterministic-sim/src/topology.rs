//! Who is in range of whom: the mesh that a seed starts with, and how it moves.
//!
//! During the fault phase people walk about, and pairs come into range and leave it. When that ends everybody stays
//! where they are, and only as many of the first links come back as it takes to connect the mesh.

use std::time::Duration;

use crate::net::Edge;
use crate::plan::Plan;
use crate::random::Random;
use crate::world::World;
use crate::{Checked, Event};

/// A line, a star or a tree, with a few more links. A pair may get two, as when each dials the other.
pub fn draw_edges(plan: &Plan, random: &mut Random) -> Vec<[usize; 2]> {
    // Each wallet links to one that comes earlier in this order. Unless it is shuffled, the full nodes come first.
    let mut order: Vec<usize> = (0..plan.wallets).collect();
    if plan.scatters_full_nodes {
        for last in 1..order.len() {
            order.swap(last, random.below(last + 1));
        }
    }
    let (mut edges, shape) = (Vec::new(), if plan.is_long_line { 0 } else { random.below(4) });
    for position in 1..plan.wallets {
        let earlier = match shape {
            0 => position - 1,
            1 => 0,
            2 => random.below(position),
            // A valley: long, and a few phones wide.
            _ => position - 1 - random.below(position.min(3)),
        };
        edges.push([order[earlier], order[position]]);
    }
    let shortcuts = if plan.is_long_line { 0 } else { random.sometimes(1..=plan.wallets as u64) };
    for _ in 0..shortcuts {
        edges.push(pair_of_wallets(plan, random));
    }
    for ledger in plan.wallets..plan.honest() {
        edges.extend((0..plan.gateways).map(|gateway| [gateway, ledger]));
    }
    for hostile in plan.honest()..plan.hosts() {
        for _ in 0..if plan.is_forger(hostile) { random.within(1..=2) } else { random.within(2..=4) } {
            edges.push([random.below(plan.honest()), hostile]);
        }
    }
    edges
}

fn pair_of_wallets(plan: &Plan, random: &mut Random) -> [usize; 2] {
    let one = random.below(plan.wallets);
    [one, other_wallet(plan, one, random)]
}

fn other_wallet(plan: &Plan, one: usize, random: &mut Random) -> usize {
    (one + 1 + random.below(plan.wallets - 1)) % plan.wallets
}

impl World {
    /// One change in who is in range of whom.
    pub fn movement(&mut self) -> Checked {
        match self.random.below(3) {
            0 => self.walk(),
            1 => {
                let ends = pair_of_wallets(&self.plan, &mut self.random);
                self.come_into_range(ends);
            }
            _ => {
                let edge = self.random.below(self.edges.len());
                self.leave_range(edge);
            }
        }
        Ok(())
    }

    /// One wallet leaves all its neighbours for one or two others, several times over.
    fn walk(&mut self) {
        let walker = self.random.below(self.plan.wallets);
        for _ in 0..self.random.within(1..=4) {
            let delay = self.some_delay();
            self.after(delay, move |world| {
                if !world.is_healed {
                    world.move_on(walker);
                }
                Ok(())
            });
        }
    }

    pub fn move_on(&mut self, walker: usize) {
        trace!(self, "{} WALKS ON", self.hosts[walker].name);
        self.coverage.note(Event::Walk);
        self.isolate(walker);
        for _ in 0..self.random.within(1..=2) {
            let neighbour = other_wallet(&self.plan, walker, &mut self.random);
            self.come_into_range([walker, neighbour]);
        }
    }

    /// Takes a wallet out of the range of all others.
    pub fn isolate(&mut self, wallet: usize) {
        for edge in 0..self.edges.len() {
            if self.edges[edge].ends.contains(&wallet) {
                self.leave_range(edge);
            }
        }
    }

    /// The same, but for one.
    pub fn move_beside(&mut self, wallet: usize, neighbour: usize) {
        self.isolate(wallet);
        self.come_into_range([wallet, neighbour]);
    }

    /// The certified node of [`World::part_full_nodes`].
    pub fn parted_witness(&self) -> Option<usize> {
        let payer = self.plan.wallets - self.plan.light_wallets - 1;
        self.plan.certified.iter().copied().rfind(|host| *host != payer)
    }

    /// Leaves a full node and a certified one with only a light wallet between them, and has the first pay. Left to chance,
    /// a payment would seldom need a receipt on a circuit, since the ledger would anchor it first.
    pub fn part_full_nodes(&mut self) -> Checked {
        let (payer, relay) = (self.plan.wallets - self.plan.light_wallets - 1, self.plan.wallets - 1);
        let Some(witness) = self.parted_witness() else { return Ok(()) };
        self.cut_off(&[payer, relay, witness]);
        self.come_into_range([payer, relay]);
        self.come_into_range([relay, witness]);
        for seconds in [2, 8] {
            self.on(payer, Duration::from_secs(seconds), move |world| world.pay_when_ready(payer));
        }
        Ok(())
    }

    fn cut_off(&mut self, hosts: &[usize]) {
        for edge in 0..self.edges.len() {
            if self.edges[edge].ends.iter().any(|end| hosts.contains(end)) {
                self.leave_range(edge);
            }
        }
        hosts.iter().for_each(|host| self.cut_uplinks(*host));
    }

    /// Parts a host from the ledgers until the fault phase ends.
    pub fn cut_uplinks(&mut self, host: usize) {
        let ledgers = self.plan.wallets..self.plan.honest();
        let is_uplink = |edge: &Edge| edge.ends.contains(&host) && edge.ends.iter().any(|end| ledgers.contains(end));
        for uplink in self.edges.iter_mut().filter(|edge| is_uplink(edge)) {
            (uplink.cuts, uplink.cut_until) = (uplink.cuts.map(|cuts| cuts + 1), [self.plan.fault_phase; 2]);
        }
    }

    pub fn come_into_range(&mut self, ends: [usize; 2]) {
        trace!(self, "{} AND {} COME INTO RANGE", self.hosts[ends[0]].name, self.hosts[ends[1]].name);
        self.coverage.note(Event::IntoRange);
        self.edges.push(Edge::new(ends, &mut self.random));
        self.keep_dialling(self.edges.len() - 1);
    }

    /// Only wallets move apart. A gateway reaches the ledger from anywhere, and a hostile host follows its victim.
    fn leave_range(&mut self, edge: usize) {
        let Edge { ends: [a, b], is_in_range, .. } = self.edges[edge];
        if is_in_range && a.max(b) < self.plan.wallets {
            trace!(self, "{} AND {} GO OUT OF RANGE", self.hosts[a].name, self.hosts[b].name);
            self.coverage.note(Event::OutOfRange);
            self.edges[edge].is_in_range = false;
            self.hang_up(edge);
        }
    }

    pub fn send_liars_away(&mut self) {
        for edge in 0..self.edges.len() {
            if self.edges[edge].ends.iter().any(|end| self.plan.liar(*end).is_some()) {
                self.edges[edge].is_in_range = false;
                self.hang_up(edge);
            }
        }
    }

    /// Gives every honest host a path of honest hosts to every other. Unless the plan scatters the full nodes, they get
    /// paths to each other that pass through no light wallet.
    pub fn connect_mesh(&mut self) {
        if !self.plan.scatters_full_nodes {
            self.connect(Plan::is_full_node);
        }
        self.connect(|plan, host| host < plan.honest());

        let among_full_nodes = self.distances(self.plan.wallets, Plan::is_full_node);
        let is_apart = self.plan.full_nodes().any(|host| among_full_nodes[host].is_none());
        self.coverage.note_if(is_apart, Event::FullNodesApart);
        let farthest = self.distances(self.plan.wallets, |plan, host| host < plan.honest()).into_iter().max();
        self.coverage.note_if(farthest.flatten() >= Some(15), Event::LongLine);
    }

    /// Brings back each of the plan's links that joins two members with no path of members between them.
    fn connect(&mut self, is_member: fn(&Plan, usize) -> bool) {
        for edge in 0..self.plan.edges.len() {
            let [a, b] = self.edges[edge].ends;
            if is_member(&self.plan, a) && is_member(&self.plan, b) && self.distances(a, is_member)[b].is_none() {
                trace!(self, "{} AND {} ARE IN RANGE AGAIN", self.hosts[a].name, self.hosts[b].name);
                self.edges[edge].is_in_range = true;
            }
        }
    }

    /// How many links lie between `from` and each host that it can reach through members.
    pub fn distances(&self, from: usize, is_member: fn(&Plan, usize) -> bool) -> Vec<Option<usize>> {
        let mut distances = vec![None; self.hosts.len()];
        distances[from] = Some(0);
        let mut queue = std::collections::VecDeque::from([(from, 0)]);
        while let Some((host, distance)) = queue.pop_front() {
            for edge in self.edges.iter().filter(|edge| edge.is_in_range && edge.ends.contains(&host)) {
                let other = edge.ends[0] + edge.ends[1] - host;
                if is_member(&self.plan, other) && distances[other].is_none() {
                    distances[other] = Some(distance + 1);
                    queue.push_back((other, distance + 1));
                }
            }
        }
        distances
    }
}
