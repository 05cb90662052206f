//! Villages of phones, each linked to about its six nearest, on a tree of roads that have two links each.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::rig::{Dice, LEDGER, Mesh};

/// It stands for the other catchments, whose payments keep the ledger signing, and for the agency.
pub const OTHER_GATEWAY: usize = 1;
/// The first phone of the first village.
pub const GATEWAY: usize = 2;
pub const VILLAGE: usize = 100;
/// A village's last phones have a second place, to which they move.
const MOVERS: usize = 10;
const NEAREST: usize = 5;
/// The most roads out of the first village, and the most villages along one of them.
const TRUNKS: usize = 3;
const DEPTH: usize = 6;

/// Bytes a second each way, and milliseconds one way.
type Radio = (u32, u64);
const STREET: Radio = (100_000, 20);
const ROAD: Radio = (20_000, 100);
const UPLINK: Radio = (10_000, 350);

type Link = (usize, usize);
type Place = (usize, usize);

#[derive(Default)]
pub struct Map {
    /// See [`Mesh::new`].
    pub kinds: String,
    /// Each has the end that is nearer the gateway first.
    pub roads: Vec<Link>,
    pub trunks: Vec<Link>,
    /// The links that are up inside villages.
    streets: BTreeSet<Link>,
    /// Each mover, and her neighbours at the place where she is not.
    movers: Vec<(usize, Vec<usize>)>,
    /// The phones that are switched off.
    pub off: BTreeSet<usize>,
}

pub fn village_of(node: usize) -> Option<usize> {
    Some(node.checked_sub(GATEWAY)? / VILLAGE)
}

fn link(mesh: &mut Mesh, (one, other): Link, (rate, millis): Radio) {
    mesh.limit_rate(one, other, rate);
    // The rig adds 10 ms.
    mesh.delay(one, other, Duration::from_millis(millis - 10));
    mesh.delay(other, one, Duration::from_millis(millis - 10));
    mesh.join(one, other);
}

impl Map {
    pub fn draw(dice: &mut Dice, villages: usize, full_in_1000: usize, certified_in_100: usize) -> Self {
        let mut kinds = vec!['l'; GATEWAY + VILLAGE * villages];
        for count in 0..VILLAGE * villages * full_in_1000 / 1000 {
            let is_certified = (count + 1) * certified_in_100 / 100 > count * certified_in_100 / 100;
            let phone = dice.roll(GATEWAY..kinds.len());
            kinds[phone] = if is_certified { 'G' } else { 'F' };
        }
        kinds[..=GATEWAY].copy_from_slice(&['L', 'G', 'G']);
        let mut map = Self { kinds: String::from_iter(kinds), ..Self::default() };
        (0..villages).for_each(|village| map.draw_village(dice, GATEWAY + VILLAGE * village));
        map.draw_roads(dice, villages);
        map
    }

    fn draw_village(&mut self, dice: &mut Dice, first: usize) {
        let places = Vec::from_iter((0..VILLAGE + MOVERS).map(|_| (dice.roll(0..1000), dice.roll(0..1000))));
        let nearest = |(x, y): Place, among: usize| {
            let mut phones = Vec::from_iter(0..among);
            phones.sort_by_key(|it| places[*it].0.abs_diff(x).pow(2) + places[*it].1.abs_diff(y).pow(2));
            phones.into_iter().map(|it| first + it)
        };
        let still = VILLAGE - MOVERS;
        for (index, place) in places[..VILLAGE].iter().enumerate() {
            // The nearest of the earlier phones keeps the village connected.
            for other in nearest(*place, still).take(NEAREST + 1).chain(nearest(*place, index.min(still)).take(1)) {
                if other != first + index {
                    self.streets.insert((other.min(first + index), other.max(first + index)));
                }
            }
        }
        for (mover, place) in (first + still..).zip(&places[VILLAGE..]) {
            self.movers.push((mover, nearest(*place, still).take(NEAREST).collect()));
        }
    }

    /// Each trunk first grows to its full depth, and then branches anywhere.
    fn draw_roads(&mut self, dice: &mut Dice, villages: usize) {
        let (mut beyond, mut depths) = (vec![Vec::new(); TRUNKS.min((villages - 1).div_ceil(DEPTH))], vec![0]);
        for village in 1..villages {
            let trunk = (village - 1) / DEPTH % beyond.len();
            let mut parent = beyond[trunk].last().copied().unwrap_or(0);
            while beyond[trunk].len() >= DEPTH && (depths[parent] == DEPTH || dice.roll(0..4) > 0) {
                parent = beyond[trunk][dice.roll(0..beyond[trunk].len())];
            }
            let half = (VILLAGE - MOVERS) / 2;
            for phones in [0..half, half..2 * half] {
                let [near, far] = [parent, village].map(|it| GATEWAY + VILLAGE * it + dice.roll(phones.clone()));
                self.roads.push((near, far));
                if parent == 0 {
                    self.trunks.push((near, far));
                }
            }
            depths.push(depths[parent] + 1);
            beyond[trunk].push(village);
        }
    }

    fn links(&self) -> impl Iterator<Item = (Link, Radio)> {
        self.streets.iter().map(|it| (*it, STREET)).chain(self.roads.iter().map(|it| (*it, ROAD)))
    }

    pub fn link_all(&self, mesh: &mut Mesh) {
        mesh.join(LEDGER, OTHER_GATEWAY);
        link(mesh, (LEDGER, GATEWAY), UPLINK);
        self.links().for_each(|(ends, radio)| link(mesh, ends, radio));
    }

    /// Links a phone that has just started.
    pub fn link_phone(&mut self, mesh: &mut Mesh, phone: usize) {
        self.off.remove(&phone);
        let is_hers = |ends: [usize; 2]| ends.contains(&phone) && !ends.iter().any(|end| self.off.contains(end));
        let hers = self.links().filter(|(ends, _)| is_hers((*ends).into()));
        hers.for_each(|(ends, radio)| link(mesh, ends, radio));
        if phone == GATEWAY {
            link(mesh, (LEDGER, GATEWAY), UPLINK);
        }
    }

    /// Each mover changes all her neighbours once in so many ticks.
    pub fn move_phones(&mut self, mesh: &mut Mesh, tick: usize, period: usize) {
        let count = self.movers.len();
        for (index, (mover, others)) in self.movers.iter_mut().enumerate() {
            if index * period / count == tick % period {
                mesh.cut_off(*mover);
                let old = self.streets.extract_if(.., |(_, end)| end == mover).map(|(other, _)| other).collect();
                for other in std::mem::replace(others, old) {
                    self.streets.insert((other, *mover));
                    link(mesh, (other, *mover), STREET);
                }
            }
        }
    }
}
