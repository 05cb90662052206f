//! The map of a mesh: every node and every link, laid out from a topology and a seed.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::scenario::{Backlog, Links, Topology};
use crate::shape::Profile;

const MOST_NODES: usize = 20_000;
const PHONES_A_VILLAGE: usize = 16;
const PHONES_A_GATEWAY_HEARS: usize = 3;

/// What a process is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// The settlement ledger.
    Ledger,
    /// A node with an uplink.
    Gateway,
    /// The node that mints and pays grants.
    Agency,
    /// The only phone of its account.
    Phone,
    /// One of two phones that run one key.
    Cheat,
}

/// One process.
#[derive(Clone, Debug, Serialize)]
pub struct Node {
    /// Such as `phone-7`, `gateway-2`, `cheat-1a` or `ledger`.
    pub name: String,
    /// What it is.
    pub role: Role,
    /// Whether it runs as a light wallet.
    pub light: bool,
    /// Whether the agency has certified it, so that light wallets rely on it.
    pub certified: bool,
    /// Its account's number in the forged trace. The ledger has none.
    pub account: Option<usize>,
    /// Counted from 1. The ledger is in none.
    pub valley: Option<usize>,
    /// Counted from 1, through all valleys.
    pub village: Option<usize>,
}

/// A link, which works both ways.
#[derive(Clone, Debug)]
pub struct Link {
    /// The node that dials, and the node that it dials.
    pub ends: [usize; 2],
    /// How good it is.
    pub profile: Profile,
}

/// Every node and link. Elsewhere they are known by their place in these lists.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The ledger comes first.
    pub nodes: Vec<Node>,
    /// No two join the same nodes.
    pub links: Vec<Link>,
    /// Accounts are numbered from 1 to this, the idle ones last.
    pub accounts: usize,
    /// Whether the ledger keeps a second copy of its log.
    pub mirror: bool,
    /// Whether nodes may be suspended, and so need clocks that can be stopped.
    pub suspends: bool,
    /// The script that runs the ledgers' database, if that is PostgreSQL.
    pub postgres: Option<PathBuf>,
    /// The links to them, if those are shaped.
    pub notary_link: Option<Profile>,
    /// Whether a second ledger runs, on a database of its own.
    pub has_rival_ledger: bool,
    /// More flags for every process.
    pub flags: Vec<String>,
    /// What the valleys signed apart.
    pub backlog: Option<Backlog>,
    joined: BTreeSet<[usize; 2]>,
}

impl Node {
    /// Whether this is a phone that takes part in the load.
    pub fn is_honest_phone(&self) -> bool {
        self.role == Role::Phone
    }

    /// Whether this is such a phone, and holds every block.
    pub(crate) fn is_full_phone(&self) -> bool {
        self.is_honest_phone() && !self.light
    }

    pub(crate) fn is_newcomer(&self) -> bool {
        self.name.starts_with("newcomer")
    }
}

impl Plan {
    /// The ledger's place among the nodes.
    pub const LEDGER: usize = 0;

    /// Villages are rings with random chords, a valley is a ring of villages, and valleys stand in a line.
    pub fn new(topology: &Topology, links: &Links, seed: u64) -> Result<Self> {
        let &Topology { phones, gateways, cheats, valleys, bridges, .. } = topology;
        let most = phones
            .max(gateways)
            .max(cheats)
            .max(valleys)
            .max(bridges)
            .max(topology.neighbours)
            .max(topology.walkers)
            .max(topology.newcomers);
        ensure!(most.max(topology.villages.unwrap_or(0)) <= MOST_NODES, "no count may pass {MOST_NODES}");
        ensure!(phones >= 2, "a mesh needs at least 2 phones");
        let full_nodes = topology.full_phones().unwrap_or(phones);
        ensure!(full_nodes <= phones, "there are more full nodes than phones");
        ensure!(topology.uncertified <= full_nodes, "there are more uncertified phones than full nodes");
        ensure!(gateways.min(valleys) >= 1, "a mesh needs a gateway and a valley");
        ensure!(!topology.rival_ledger || topology.postgres.is_none(), "a `rival_ledger` cannot have `postgres`");
        let has_one_ledger = !topology.rival_ledger && topology.postgres.is_none();
        ensure!(links.notary.is_none() || has_one_ledger, "only one ledger's links to its notaries can be shaped");
        let each = topology.villages.unwrap_or((phones / valleys / PHONES_A_VILLAGE).max(1));
        ensure!(each >= 1 && phones >= valleys * each, "there are too few phones for every village to have one");
        ensure!(
            cheats == 0 || (valleys >= 2 && phones >= 2 * valleys * each),
            "cheats need 2 valleys, 2 phones a village"
        );

        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let ledger = Node {
            name: "ledger".into(),
            role: Role::Ledger,
            light: false,
            certified: false,
            account: None,
            valley: None,
            village: None,
        };
        let mut plan = Self {
            nodes: vec![ledger.clone()],
            links: vec![],
            accounts: 0,
            mirror: topology.mirror && topology.postgres.is_none(),
            suspends: false,
            postgres: topology.postgres.clone(),
            notary_link: links.notary,
            has_rival_ledger: topology.rival_ledger,
            backlog: None,
            flags: topology.flags.clone(),
            joined: BTreeSet::new(),
        };
        let mut villages = vec![Vec::new(); valleys * each];
        for phone in 0..phones {
            let village = phone * villages.len() / phones;
            plan.accounts += 1;
            villages[village].push(plan.add(format!("phone-{}", phone + 1), Role::Phone, village, each));
        }
        let served = served_villages(villages.len(), topology.light_villages);
        let candidates = Vec::from_iter(served.iter().flat_map(|&village| &villages[village]));
        ensure!(full_nodes.max(1) <= candidates.len(), "`light_villages` leaves too few phones to be full nodes");
        for phone in &mut plan.nodes[1..] {
            phone.light = true;
        }
        for (place, &&phone) in candidates.iter().enumerate() {
            plan.nodes[phone].light = place * full_nodes % candidates.len() >= full_nodes;
        }
        if topology.line {
            for (near, far) in (1..phones).zip(2..) {
                let is_ridge = plan.nodes[near].valley != plan.nodes[far].valley;
                plan.join(far, near, if is_ridge { links.ridge } else { links.village });
            }
        }
        let bridges = if topology.line { 0 } else { bridges };
        for village in villages.iter().filter(|_| !topology.line) {
            for (place, &phone) in village.iter().enumerate() {
                plan.join(phone, village[(place + 1) % village.len()], links.village);
            }
            for &phone in village {
                let strangers: Vec<_> = village.iter().filter(|&&other| plan.may_join(phone, other)).collect();
                for &&other in strangers.choose_multiple(rng, topology.neighbours.saturating_sub(2).div_ceil(2)) {
                    plan.join(phone, other, links.village);
                }
            }
        }
        let mut bridge = |plan: &mut Self, near: &[usize], far: &[usize], profile| {
            let [near, far] =
                [near, far].map(|side| if topology.backbone { plan.full_nodes_if_any(side) } else { side.to_vec() });
            let far: Vec<_> = far.choose_multiple(rng, bridges).collect();
            for (&a, &b) in near.choose_multiple(rng, bridges).zip(far) {
                plan.join(a, b, profile);
            }
        };
        for valley in villages.chunks(each).filter(|valley| valley.len() > 1) {
            for place in 0..if each == 2 { 1 } else { each } {
                bridge(&mut plan, &valley[place], &valley[(place + 1) % each], links.road);
            }
        }
        let by_valley: Vec<_> = villages.chunks(each).map(<[_]>::concat).collect();
        for pair in by_valley.windows(2) {
            bridge(&mut plan, &pair[0], &pair[1], links.ridge);
        }

        let mut settle = |plan: &mut Self, name, role, village: usize| {
            let node = plan.add(name, role, village, each);
            for &phone in villages[village].choose_multiple(rng, PHONES_A_GATEWAY_HEARS).filter(|_| !topology.line) {
                plan.join(node, phone, links.village);
            }
            if topology.line {
                plan.join(node, villages[village][usize::from(village > 0 && role == Role::Cheat)], links.village);
            }
            node
        };
        for gateway in 0..gateways {
            plan.accounts += 1;
            let village = served[gateway * served.len() / gateways];
            let node = settle(&mut plan, format!("gateway-{}", gateway + 1), Role::Gateway, village);
            plan.join(node, Self::LEDGER, links.uplink);
        }
        for cheat in 0..cheats {
            plan.accounts += 1;
            settle(&mut plan, format!("cheat-{}a", cheat + 1), Role::Cheat, cheat % each);
            settle(&mut plan, format!("cheat-{}b", cheat + 1), Role::Cheat, villages.len() - 1 - cheat % each);
        }
        for walker in 0..topology.walkers {
            plan.accounts += 1;
            plan.add(format!("walker-{}", walker + 1), Role::Phone, walker % villages.len(), each);
        }
        for (newcomer, valley) in (1..=topology.newcomers).zip((1..=valleys).cycle()) {
            plan.accounts += 1;
            let node = plan.add(format!("newcomer-{newcomer}"), Role::Phone, valley * each - 1, each);
            plan.join(node, by_valley[valley - 1][by_valley[valley - 1].len() - 1], links.ridge);
        }
        for node in plan.nodes[phones + 1..].iter_mut().filter(|node| node.role != Role::Gateway) {
            node.light = topology.full_phones().is_some();
        }
        if full_nodes < phones && topology.backbone && !topology.line {
            plan.join_full_nodes(links);
        }
        let gateways = plan.all(|node| node.role == Role::Gateway);
        if topology.agency {
            plan.nodes.push(Node {
                name: "agency".into(),
                role: Role::Agency,
                account: Some(0),
                ..plan.nodes[1].clone()
            });
            plan.join(plan.nodes.len() - 1, gateways[0], links.village);
        }
        if plan.has_two_ledgers() {
            plan.nodes.push(Node { name: "ledger-2".into(), ..ledger });
            gateways.into_iter().for_each(|gateway| plan.join(gateway, plan.nodes.len() - 1, links.uplink));
        }
        plan.accounts += topology.idle_accounts;
        plan.certify(topology);
        Ok(plan)
    }

    pub(crate) fn has_two_ledgers(&self) -> bool {
        self.postgres.is_some() || self.has_rival_ledger
    }

    /// Certifies every full node but the ledger, the cheats and the phones that the topology leaves out.
    fn certify(&mut self, topology: &Topology) {
        for node in &mut self.nodes {
            node.certified = !node.light && !matches!(node.role, Role::Ledger | Role::Cheat);
        }
        let full_phones = self.nodes[1..=topology.phones].iter_mut().filter(|phone| !phone.light);
        for phone in full_phones.rev().take(topology.uncertified) {
            phone.certified = false;
        }
    }

    fn full_nodes_if_any(&self, nodes: &[usize]) -> Vec<usize> {
        let full: Vec<_> = nodes.iter().copied().filter(|&node| !self.nodes[node].light).collect();
        if full.is_empty() { nodes.to_vec() } else { full }
    }

    /// Light wallets do not gossip every block, so each valley's full nodes get a chain of links of their own.
    fn join_full_nodes(&mut self, links: &Links) {
        let mut full = self.all(|node| !node.light && node.village.is_some());
        full.sort_by_key(|&node| self.nodes[node].village);
        for pair in full.windows(2) {
            let (a, b) = (&self.nodes[pair[0]], &self.nodes[pair[1]]);
            if a.valley == b.valley {
                self.join(pair[1], pair[0], if a.village == b.village { links.village } else { links.road });
            }
        }
    }

    /// The numbers of the accounts that have no node.
    pub(crate) fn idle_accounts(&self) -> impl Iterator<Item = usize> {
        1 + self.nodes.iter().filter_map(|node| node.account).max().unwrap_or(0)..=self.accounts
    }

    /// A run begins and ends with every link up, and then all must agree.
    pub(crate) fn check_whole(&self) -> Result<()> {
        let mut neighbours = vec![Vec::new(); self.nodes.len()];
        for &Link { ends: [a, b], .. } in &self.links {
            neighbours[a].push(b);
            neighbours[b].push(a);
        }
        let (mut seen, mut queue) = (BTreeSet::from([Self::LEDGER]), vec![Self::LEDGER]);
        while let Some(node) = queue.pop() {
            queue.extend(neighbours[node].iter().filter(|&&other| seen.insert(other)));
        }
        match (0..self.nodes.len()).find(|node| !seen.contains(node)) {
            Some(node) => bail!("{} could never reach the ledger: add bridges or contacts", self.nodes[node].name),
            None => Ok(()),
        }
    }

    fn add(&mut self, name: String, role: Role, village: usize, villages_a_valley: usize) -> usize {
        let (valley, village) = (Some(village / villages_a_valley + 1), Some(village + 1));
        self.nodes.push(Node {
            name,
            role,
            light: false,
            certified: false,
            account: Some(self.accounts),
            valley,
            village,
        });
        self.nodes.len() - 1
    }

    fn may_join(&self, a: usize, b: usize) -> bool {
        a != b && !self.joined.contains(&[a.min(b), a.max(b)])
    }

    pub(crate) fn join(&mut self, a: usize, b: usize, profile: Profile) {
        if self.may_join(a, b) {
            self.joined.insert([a.min(b), a.max(b)]);
            self.links.push(Link { ends: [a, b], profile });
        }
    }

    /// The nodes that a target names: one node, `phones`, `light-phones`, `full-phones`, `gateways`, `cheats`, `cheat-N`,
    /// `village-N`, `valley-N` or `valley-N..M`; or several of those, with commas between.
    pub fn select(&self, target: &str) -> Result<Vec<usize>> {
        if let Some((first, rest)) = target.split_once(',') {
            return Ok([self.select(first)?, self.select(rest.trim_start())?].concat());
        }
        let number = |prefix| target.strip_prefix(prefix).and_then(|rest: &str| rest.parse::<usize>().ok());
        let ends = target.strip_prefix("valley-").and_then(|rest| rest.split_once(".."));
        let valleys = ends.and_then(|(first, last)| Some(first.parse().ok()?..=last.parse().ok()?));
        let found = self.all(|node| match target {
            _ if valleys.is_some() => valleys.as_ref().zip(node.valley).is_some_and(|(all, own)| all.contains(&own)),
            "phones" => node.role == Role::Phone,
            "light-phones" => node.role == Role::Phone && node.light,
            "full-phones" => node.is_full_phone(),
            "gateways" => node.role == Role::Gateway,
            "cheats" => node.role == Role::Cheat,
            _ if number("valley-").is_some() => node.valley == number("valley-"),
            _ if number("village-").is_some() => node.village == number("village-"),
            _ => node.name == target || node.name.strip_suffix(['a', 'b']) == Some(target),
        });
        ensure!(!found.is_empty(), "this mesh has no `{target}`");
        Ok(found)
    }

    /// The first honest phone of a target.
    pub(crate) fn first_phone(&self, target: &str) -> Result<usize> {
        let phone = self.select(target)?.into_iter().find(|&node| self.nodes[node].is_honest_phone());
        phone.with_context(|| format!("`{target}` has no honest phone"))
    }

    /// The nodes that pass a test.
    pub fn all(&self, test: impl Fn(&Node) -> bool) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&node| test(&self.nodes[node])).collect()
    }

    /// The cheat's other phone.
    pub fn twin(&self, node: usize) -> Option<usize> {
        (0..self.nodes.len()).find(|&other| other != node && self.nodes[other].account == self.nodes[node].account)
    }

    /// The nodes that have a link to this one.
    pub fn neighbours(&self, node: usize) -> Vec<usize> {
        let ends = self.links.iter().map(|link| link.ends);
        ends.filter(|ends| ends.contains(&node)).map(|[a, b]| if a == node { b } else { a }).collect()
    }
}

/// The villages that may have a full node. The `light` others are spread evenly, and the last village is one of them.
fn served_villages(villages: usize, light: usize) -> Vec<usize> {
    let light_among_first = |count: usize| count * light.min(villages) / villages;
    (0..villages).filter(|&village| light_among_first(village + 1) == light_among_first(village)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::source::Source;

    #[test]
    fn the_road_has_few_full_nodes_and_two_links_between_neighbouring_villages() {
        for (phones, full_phones) in [(1000, 20), (200, 4)] {
            let (_, plan) = Source::find("road").unwrap().plan(7, |road| road.topology.phones = phones).unwrap();
            assert_eq!(plan.all(Node::is_full_phone).len(), full_phones);
            let served = BTreeSet::from_iter(plan.nodes.iter().filter(|it| !it.light).filter_map(|it| it.village));
            assert!([4, 8, 12, 16, 20].iter().all(|village| !served.contains(village)), "{served:?}");
            assert!(phones < 1000 || served.len() == 15, "{served:?}");

            let villages = plan.links.iter().map(|link| link.ends.map(|node| plan.nodes[node].village));
            let bridges = Vec::from_iter(villages.filter_map(|[a, b]| a.zip(b)).filter(|(a, b)| a != b));
            assert_eq!(bridges, Vec::from_iter((1..20).flat_map(|village| [(village, village + 1); 2])));
        }
    }

    #[test]
    fn gateways_and_honest_full_phones_are_certified_unless_left_out() {
        let certified = |full_nodes, uncertified| {
            let topology = Topology {
                phones: 4,
                full_nodes,
                uncertified,
                gateways: 1,
                valleys: 2,
                cheats: 1,
                ..Topology::default()
            };
            let plan = Plan::new(&topology, &Links::default(), 7).unwrap();
            Vec::from_iter(plan.nodes.into_iter().filter(|node| node.certified).map(|node| node.name))
        };
        assert_eq!(certified(None, 0), ["phone-1", "phone-2", "phone-3", "phone-4", "gateway-1"]);
        assert_eq!(certified(Some(2), 1), ["phone-1", "gateway-1"]);
    }

    #[test]
    fn every_valley_holds_together_by_itself() {
        for (phones, gateways, valleys) in [(2, 1, 2), (9, 60, 2), (100, 6, 3), (1000, 60, 12)] {
            let topology = Topology { phones, gateways, valleys, ..Topology::default() };
            let plan = Plan::new(&topology, &Links::default(), 7).unwrap();
            assert_eq!(plan.nodes.len(), phones + gateways + 1);
            for valley in 1..=valleys {
                let members = plan.select(&format!("valley-{valley}")).unwrap();
                let (mut seen, mut queue) = (BTreeSet::from([members[0]]), vec![members[0]]);
                while let Some(node) = queue.pop() {
                    queue.extend(plan.neighbours(node).into_iter().filter(|n| members.contains(n) && seen.insert(*n)));
                }
                assert_eq!(seen.len(), members.len());
            }
        }
    }
}
