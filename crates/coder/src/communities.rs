//! Finds groups of members who mostly pay one another, such as villages. Only a writer does this.
//!
//! It is the Louvain method in integers: move each node to the community that suits it best, merge each community into
//! one node, and repeat. The result is kept only if naming everyone's community saves more bits than it costs.

use crate::shape::{Shape, Spans};

/// A link counts for a community only beyond this many times what chance would give. The first keeps small villages
/// from merging. The second is plain modularity, which finds a few large ones. Whichever saves more is kept.
const RESOLUTIONS: [i128; 2] = [6, 1];
const MOST_LEVELS: usize = 6;
const MOST_SWEEPS: usize = 4;

/// The most communities allowed. A reader's work grows with their square.
pub(crate) fn most(members: usize) -> usize {
    (members / 16).clamp(1, 2048)
}

/// Each member's community, or nothing if communities do not pay.
pub(crate) fn find(shape: &Shape, payees: &[u32]) -> Vec<u32> {
    let members = shape.members.len();
    if most(members) == 1 {
        return Vec::new();
    }
    let (spans, payees) = distinct_payees(shape, payees);
    let pairs = (0..members).flat_map(|payer| payees[spans.of(payer)].iter().map(move |&payee| (payer as u32, payee)));
    let graph = Graph::new(members, pairs.clone());
    let mut homes: Vec<u32> = (0..members as u32).collect();
    let mut count = members;
    let (mut best, mut most_saved) = (Vec::new(), 0);
    for resolution in RESOLUTIONS {
        count = graph.merge_all(&mut homes, count, resolution);
        let mut polished = homes.clone();
        graph.polish(&mut polished, count, resolution);
        let kept = keep_largest(&mut polished, count, most(members));
        let saved = bits_saved(&polished, kept, pairs.clone());
        if saved > most_saved {
            (best, most_saved) = (polished, saved);
        }
    }
    best
}

/// Each member's village, of at most so many, given who has paid whom in order of payer and payee.
pub fn communities(members: usize, payments: &[(u32, u32)], most: usize) -> Vec<u32> {
    let graph = Graph::new(members, payments.chunk_by(|a, b| a == b).map(|same| same[0]));
    let mut homes: Vec<u32> = (0..members as u32).collect();
    let count = graph.merge_all(&mut homes, members, RESOLUTIONS[0]);
    keep_largest(&mut homes, count, most);
    homes
}

fn distinct_payees(shape: &Shape, payees: &[u32]) -> (Spans, Vec<u32>) {
    let (mut spans, mut distinct) = (Spans::default(), Vec::with_capacity(payees.len()));
    let mut last_payer = vec![u32::MAX; shape.members.len()];
    for payer in 0..shape.members.len() as u32 {
        let is_new = |payee: &&u32| std::mem::replace(&mut last_payer[**payee as usize], payer) != payer;
        distinct.extend(payees[shape.sends_of(payer as usize)].iter().filter(is_new));
        spans.push(distinct.len() - spans.total());
    }
    (spans, distinct)
}

/// Who has paid or been paid by whom.
struct Graph {
    spans: Spans,
    neighbours: Vec<u32>,
}

impl Graph {
    fn new(members: usize, pairs: impl Iterator<Item = (u32, u32)> + Clone) -> Self {
        let (spans, neighbours) = Spans::gather(members, pairs.flat_map(|(a, b)| [(a, b), (b, a)]));
        Self { spans, neighbours }
    }

    /// Merges while that does much, and returns how many communities are left.
    fn merge_all(&self, homes: &mut [u32], mut count: usize, resolution: i128) -> usize {
        for _ in 0..MOST_LEVELS {
            let before = count;
            count = self.merge(homes, count, resolution);
            if count > before - before / 4 || count == before {
                break;
            }
        }
        count
    }

    /// Moves whole communities into one another, and returns how many are left.
    fn merge(&self, homes: &mut [u32], count: usize, resolution: i128) -> usize {
        let mut merged: Vec<u32> = (0..count as u32).collect();
        self.settle(homes, &mut merged, count, resolution);
        homes.iter_mut().for_each(|home| *home = merged[*home as usize]);
        keep_largest(homes, count, count)
    }

    /// Moves single members, some of whom were carried to the wrong place by an early merge.
    fn polish(&self, homes: &mut [u32], count: usize, resolution: i128) {
        self.settle(&(0..homes.len() as u32).collect::<Vec<_>>(), homes, count, resolution);
    }

    /// Moves each *party* of members as one, to the community where its links most exceed chance.
    fn settle(&self, party_of: &[u32], homes: &mut [u32], count: usize, resolution: i128) {
        let (parties, members) = Spans::gather(homes.len(), party_of.iter().copied().zip(0u32..));
        let members_of = |party: usize| members[parties.of(party)].iter().map(|&member| member as usize);
        let degree = |party: usize| members_of(party).map(|member| self.spans.of(member).len() as u64).sum::<u64>();
        let mut volumes = vec![0; count];
        (0..homes.len()).for_each(|party| volumes[homes[party] as usize] += degree(party));
        // A party's own members are marked as having no home while its links are counted.
        let mut home_of: Vec<u32> = party_of.iter().map(|&party| homes[party as usize]).collect();
        let (mut links, mut linked) = (vec![0u32; count + 1], Vec::new());
        for _ in 0..MOST_SWEEPS {
            let mut moved = 0;
            for (party, home) in homes.iter_mut().enumerate() {
                members_of(party).for_each(|member| home_of[member] = count as u32);
                for member in members_of(party) {
                    for &neighbour in &self.neighbours[self.spans.of(member)] {
                        let other = home_of[neighbour as usize];
                        linked.extend((links[other as usize] == 0 && other != count as u32).then_some(other));
                        links[other as usize] = links[other as usize].wrapping_add(1);
                    }
                }
                let degree = degree(party);
                volumes[*home as usize] -= degree;
                let score = |other: u32| {
                    let by_chance = i128::from(degree) * i128::from(volumes[other as usize]);
                    i128::from(links[other as usize]) * self.neighbours.len() as i128 - resolution * by_chance
                };
                let best = linked.iter().copied().chain([*home]).max_by_key(|&other| score(other)).unwrap_or(*home);
                moved += if best == *home { 0 } else { degree };
                *home = best;
                volumes[best as usize] += degree;
                members_of(party).for_each(|member| home_of[member] = best);
                linked.drain(..).for_each(|other| links[other as usize] = 0);
            }
            if moved <= self.neighbours.len() as u64 / 64 {
                break;
            }
        }
    }
}

/// Numbers the communities from the largest, makes one of all from the `most`th on, and returns how many there are.
fn keep_largest(homes: &mut [u32], count: usize, most: usize) -> usize {
    let mut sizes: Vec<(u32, u32)> = (0..count as u32).map(|home| (0, home)).collect();
    homes.iter().for_each(|&home| sizes[home as usize].0 += 1);
    sizes.retain(|&(size, _)| size > 0);
    sizes.sort_unstable_by(|a, b| b.cmp(a));
    let mut names = vec![0; count];
    sizes.iter().enumerate().for_each(|(rank, &(_, home))| names[home as usize] = rank.min(most - 1) as u32);
    homes.iter_mut().for_each(|home| *home = names[*home as usize]);
    sizes.len().min(most)
}

/// About what it saves to know whether each payee is at home, less the cost of naming the communities.
fn bits_saved(homes: &[u32], count: usize, pairs: impl Iterator<Item = (u32, u32)>) -> i64 {
    let [mut sizes, mut stay, mut leave, mut degrees] = [(); 4].map(|()| vec![0; count]);
    homes.iter().for_each(|&home| sizes[home as usize] += 1);
    for (payer, payee) in pairs {
        let (from, to) = (homes[payer as usize] as usize, homes[payee as usize] as usize);
        (if from == to { &mut stay } else { &mut leave })[from] += 1;
        degrees[to] += 1;
    }
    let all: i64 = degrees.iter().sum();
    let bits = |times: i64, part: i64, whole: i64| times * (log2(whole) - log2(part));
    let saved = (0..count).map(|home| {
        let (stay, leave) = (stay[home], leave[home]);
        let without = bits(stay, degrees[home], all) + bits(leave, all - degrees[home], all);
        let with = bits(stay, stay, stay + leave) + bits(leave, leave, stay + leave);
        without - with - bits(sizes[home], sizes[home], homes.len() as i64) - (16 << 16)
    });
    saved.sum::<i64>() >> 16
}

/// The logarithm times 2^16, a bit at a time by squaring. Zero counts as one.
fn log2(number: i64) -> i64 {
    let whole = number.max(1).ilog2();
    let (mut log, mut rest) = (i64::from(whole), (number.max(1) as u128) << 32 >> whole);
    for _ in 0..16 {
        rest = (rest * rest) >> 32;
        let carry = rest >> 33;
        (log, rest) = (log << 1 | carry as i64, rest >> carry);
    }
    log
}
