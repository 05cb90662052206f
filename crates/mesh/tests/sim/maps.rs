//! A catchment like that of `bench/catchment_mesh.py`: villages of phones that are each linked to about their six nearest, on
//! a tree of roads up to six villages deep.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Radio, Sim};

pub const LEDGER: usize = 0;
pub const GATEWAY: usize = 1;
const NEAREST: usize = 5;
const DEPTH: usize = 6;
const TRUNKS: usize = 3;

pub struct Map {
    /// As [`Sim::switched_off`] takes them.
    pub kinds: String,
    /// Each device's links.
    pub links: Vec<Vec<(usize, Radio)>>,
    /// The phones of each village. The first of each is a full node.
    pub villages: Vec<Vec<usize>>,
}

impl Map {
    /// So many of every 67 villages have a certified node.
    pub fn new(seed: u64, phones: usize, village: usize, certified_of_67: usize) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let villages = Vec::from_iter(Vec::from_iter(GATEWAY..=phones).chunks(village).map(<[usize]>::to_vec));
        let mut kinds = vec!['l'; phones + 1];
        let mut full_nodes = Vec::from_iter(villages[1..].iter().map(|village| village[0]));
        full_nodes.shuffle(rng);
        for (rank, node) in full_nodes.into_iter().enumerate() {
            kinds[node] = if rank + 1 < villages.len() * certified_of_67 / 67 { 'K' } else { 'F' };
        }
        (kinds[LEDGER], kinds[GATEWAY]) = ('L', 'G');
        let mut map = Self { kinds: String::from_iter(kinds), links: vec![Vec::new(); phones + 1], villages };
        map.link(LEDGER, GATEWAY, Radio::UPLINK);
        map.villages.clone().iter().for_each(|phones| map.lay_village(rng, phones));
        map.lay_roads(rng);
        map
    }

    pub fn wallets(&self) -> Vec<usize> {
        self.kinds.char_indices().filter(|(_, kind)| *kind == 'l').map(|(device, _)| device).collect()
    }

    /// Starts a device, and links it to those of its neighbours that are running.
    pub fn start(&self, sim: &mut Sim, device: usize) {
        sim.start(device);
        for (other, radio) in &self.links[device] {
            if sim[*other].mesh.is_some() {
                sim.connect(device, *other, *radio);
            }
        }
    }

    /// Starts all in random order over some time, and each wallet asks what it must before it may sign.
    pub fn start_all(&self, sim: &mut Sim, over: Duration, have_disks: bool) {
        self.start(sim, LEDGER);
        let (mut order, began) = (Vec::from_iter(GATEWAY..self.kinds.len()), sim.now);
        order.shuffle(&mut sim.rng);
        for (rank, device) in order.iter().enumerate() {
            sim.run_until(began + over * (rank as u32 + 1) / order.len() as u32);
            self.start(sim, *device);
            if self.kinds.as_bytes()[*device] == b'l' {
                sim.ask_as_at_start(*device, have_disks);
            }
        }
    }

    fn link(&mut self, one: usize, other: usize, radio: Radio) {
        if self.links[one].iter().all(|(linked, _)| *linked != other) {
            self.links[one].push((other, radio));
            self.links[other].push((one, radio));
        }
    }

    /// Each phone's nearest, and a spanning tree so that all are connected.
    fn lay_village(&mut self, rng: &mut ChaCha8Rng, phones: &[usize]) {
        let places = Vec::from_iter(phones.iter().map(|_| [0; 2].map(|_| rng.random_range(0..10_000_i64))));
        let gap = |a: usize, b: usize| (places[a][0] - places[b][0]).pow(2) + (places[a][1] - places[b][1]).pow(2);
        for one in 0..phones.len() {
            let mut others = Vec::from_iter((0..phones.len()).filter(|other| *other != one));
            others.sort_by_key(|other| gap(one, *other));
            others.iter().take(NEAREST).for_each(|other| self.link(phones[one], phones[*other], Radio::VILLAGE));
        }
        let (mut joined, mut rest) = (vec![0], BTreeSet::from_iter(1..phones.len()));
        while let Some((old, new)) =
            joined.iter().flat_map(|old| rest.iter().map(|new| (*old, *new))).min_by_key(|(old, new)| gap(*old, *new))
        {
            self.link(phones[old], phones[new], Radio::VILLAGE);
            rest.remove(&new);
            joined.push(new);
        }
    }

    /// A road is two links. Each trunk first grows to its full depth, and then branches anywhere.
    fn lay_roads(&mut self, rng: &mut ChaCha8Rng) {
        let (mut depths, mut trunks) = (vec![0], vec![Vec::new(); TRUNKS]);
        for village in 1..self.villages.len() {
            let trunk: &mut Vec<usize> = &mut trunks[(village - 1) / DEPTH % TRUNKS];
            let shallow = Vec::from_iter(trunk.iter().copied().filter(|other| depths[*other] < DEPTH));
            let parent = if trunk.len() < DEPTH { trunk.last() } else { shallow.choose(rng) }.copied().unwrap_or(0);
            let [far, near] =
                [village, parent].map(|it| Vec::from_iter(self.villages[it].choose_multiple(rng, 2).copied()));
            far.into_iter().zip(near).for_each(|(far, near)| self.link(far, near, Radio::ROAD));
            depths.push(depths[parent] + 1);
            trunk.push(village);
        }
    }
}
