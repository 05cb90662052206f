//! Which accounts go in which slice, so that few payments cross from one slice to another.
//!
//! The result depends on the set of blocks and their proofs, and not on the order in which they came.

use std::collections::BTreeMap;

use kestrel_lattice::{Acct, BlockStore, Lattice, LocalBody, Ref, StoredProof};

use super::contents::NONE;
use super::slices::MOST_SLICES;
use crate::Config;

/// A receive names a send of a later slice by its hash, and one of an earlier slice by its account and sequence number.
const BYTES_TO_LATER: u64 = 38;
const BYTES_TO_EARLIER: u64 = 5;
/// The last slice is checked with the link idle, so villages are joined into groups of at most one part in so many.
const GROUPS: u64 = 5;
/// A slice may have so many times the blocks of the next, and still be checked by the time that has arrived.
const GROWTH: u64 = 3;
const MOST_VILLAGES: usize = 256;
const SWEEPS: usize = 2;

/// Who has paid whom in a missing set. Accounts are numbered in order of address.
pub(super) struct Trade {
    /// For each of the lattice's accounts, its number.
    numbers: Vec<u32>,
    /// For each block that has been read, its account, or [`NONE`] if it is an `open`.
    owners: Vec<u32>,
    /// Payer and payee.
    payments: Vec<(u32, u32)>,
    /// For each account, how many blocks it has, and the last of them.
    chains: Vec<(u64, Ref)>,
    /// The accounts whose last blocks have been looked at, and those of them that each aggregate proves.
    looked_at: usize,
    aggregates: BTreeMap<u32, Vec<u32>>,
}

impl Trade {
    pub fn new(lattice: &Lattice<impl BlockStore>) -> Self {
        let mut numbers = vec![NONE; lattice.store().addresses() as usize];
        for ((_, account), number) in lattice.accounts_in(0..=u64::MAX).zip(0..) {
            numbers[account.0 as usize] = number;
        }
        let (owners, payments, looked_at, aggregates) = Default::default();
        Self { chains: vec![(0, Ref(0)); numbers.len()], numbers, owners, payments, looked_at, aggregates }
    }

    /// Reads so many more of these blocks, and says whether that is all.
    pub fn read(&mut self, lattice: &Lattice<impl BlockStore>, blocks: &[Ref], most: usize) -> bool {
        let number = |account: Acct| self.numbers[account.0 as usize];
        if self.owners.len() < blocks.len() {
            self.owners.reserve_exact(blocks.len() - self.owners.len());
            for &at in blocks[self.owners.len()..].iter().take(most) {
                let fields = lattice.fields(at);
                let owner = if fields.seq == 0 { NONE } else { number(fields.account) };
                self.owners.push(owner);
                let Some(chain) = self.chains.get_mut(owner as usize) else { continue };
                *chain = (chain.0 + 1, at);
                if let LocalBody::Send { to, .. } = fields.body {
                    self.payments.push((owner, number(to)));
                }
            }
            return false;
        }
        // Reading a proof takes as long as many blocks.
        let end = self.chains.len().min(self.looked_at.saturating_add(most.div_ceil(8)));
        for (account, &(count, last)) in (0..).zip(&self.chains[..end]).skip(self.looked_at) {
            if count > 0
                && let Some(StoredProof::Aggregated(aggregate)) = lattice.stored_proof(last)
            {
                self.aggregates.entry(aggregate).or_default().push(account);
            }
        }
        self.looked_at = end;
        end == self.chains.len()
    }

    /// The slice of each block. None if there would be only one, or the payments between them would take too many bytes.
    pub fn slices(mut self, config: &Config) -> Option<Vec<u8>> {
        let blocks = self.renumber();
        let villages = kestrel_coder::communities(blocks.len(), &self.payments, MOST_VILLAGES);
        let groups = self.join_villages(&villages, &blocks);
        let mut slices = cut(&groups, &blocks, config.bundle_slice_blocks as u64);
        (0..SWEEPS).for_each(|_| self.move_strays(&mut slices));
        // An aggregate goes whole with any of its heads, and would name those of other slices.
        for accounts in self.aggregates.values() {
            let mut votes = [0; MOST_SLICES];
            accounts.iter().for_each(|account| votes[usize::from(slices[*account as usize])] += 1);
            let slice = (0..MOST_SLICES as u8).max_by_key(|slice| votes[usize::from(*slice)])?;
            accounts.iter().for_each(|account| slices[*account as usize] = slice);
        }
        let crossings = self.payments.iter().map(|&(payer, payee)| (slices[payer as usize], slices[payee as usize]));
        let bytes: u64 = crossings.map(|(payer, payee)| bytes_to_claim(payer, payee)).sum();
        let mut used = slices.clone();
        used.sort_unstable();
        used.dedup();
        if used.len() < 2 || bytes * config.blocks_a_slicing_byte > self.owners.len() as u64 {
            return None;
        }
        // Every `open` goes first, since any slice may name its account.
        let slice_of =
            |owner: &u32| slices.get(*owner as usize).map_or(0, |slice| used.partition_point(|it| it < slice));
        Some(self.owners.iter().map(|owner| slice_of(owner) as u8).collect())
    }

    /// Numbers only the accounts that have blocks, sorts the payments among those, and returns how many blocks each has.
    fn renumber(&mut self) -> Vec<u64> {
        let (mut numbers, mut blocks) = (vec![NONE; self.chains.len()], Vec::new());
        for (number, (count, _)) in numbers.iter_mut().zip(std::mem::take(&mut self.chains)) {
            if count > 0 {
                *number = blocks.len() as u32;
                blocks.push(count);
            }
        }
        let renumber = |account: &mut u32| *account = numbers.get(*account as usize).copied().unwrap_or(NONE);
        self.owners.iter_mut().chain(self.aggregates.values_mut().flatten()).for_each(renumber);
        self.payments.iter_mut().flat_map(|(payer, payee)| [payer, payee]).for_each(renumber);
        self.payments.retain(|(payer, payee)| *payee != NONE && payee != payer);
        self.payments.sort_unstable_by_key(|&(payer, payee)| u64::from(payer) << 32 | u64::from(payee));
        blocks
    }

    /// Each account's group. The two that trade most for their size are joined, while they fit.
    fn join_villages(&self, villages: &[u32], blocks: &[u64]) -> Vec<u32> {
        let count = villages.iter().max().map_or(0, |last| *last as usize + 1);
        let (mut sizes, mut trade) = (vec![0; count], vec![vec![0u64; count]; count]);
        villages.iter().zip(blocks).for_each(|(village, blocks)| sizes[*village as usize] += blocks);
        for &(payer, payee) in &self.payments {
            let [a, b] = [payer, payee].map(|account| villages[account as usize] as usize);
            trade[a][b] += 1;
            trade[b][a] += 1;
        }
        let (most, mut group_of) = (sizes.iter().sum::<u64>() / GROUPS, Vec::from_iter(0..count));
        loop {
            let pairs = (0..count).flat_map(|a| (0..a).map(move |b| (a, b)));
            let fitting = pairs.filter(|&(a, b)| sizes[a] > 0 && sizes[b] > 0 && sizes[a] + sizes[b] <= most);
            let density = |&(a, b): &(usize, usize)| (u128::from(trade[a][b]) << 64) / u128::from(sizes[a] * sizes[b]);
            let Some((gone, kept)) = fitting.max_by_key(density) else { break };
            sizes[kept] += std::mem::take(&mut sizes[gone]);
            for (other, payments) in trade[gone].clone().into_iter().enumerate() {
                trade[kept][other] += payments;
                trade[other][kept] = trade[kept][other];
            }
            group_of.iter_mut().filter(|group| **group == gone).for_each(|group| *group = kept);
        }
        villages.iter().map(|village| group_of[*village as usize] as u32).collect()
    }

    /// Moves each account to the slice where its payments cost least.
    fn move_strays(&self, slices: &mut [u8]) {
        let count = slices.iter().max().map_or(0, |last| usize::from(*last) + 1);
        let mut costs = vec![0u32; slices.len() * count];
        for &(payer, payee) in &self.payments {
            let (payer, payee) = (payer as usize, payee as usize);
            for slice in 0..count {
                let [from, to] = [payer, payee].map(|account| account * count + slice);
                costs[from] = costs[from].saturating_add(bytes_to_claim(slice as u8, slices[payee]) as u32);
                costs[to] = costs[to].saturating_add(bytes_to_claim(slices[payer], slice as u8) as u32);
            }
        }
        for (slice, costs) in slices.iter_mut().zip(costs.chunks(count.max(1))) {
            let best = (0..count as u8).min_by_key(|other| (costs[usize::from(*other)], other != slice));
            *slice = best.unwrap_or(0);
        }
    }
}

/// Each account's slice. The smallest groups go last, and each slice has as many groups as its limits allow.
fn cut(groups: &[u32], blocks: &[u64], most_blocks: u64) -> Vec<u8> {
    let mut sizes = BTreeMap::<u32, u64>::new();
    groups.iter().zip(blocks).for_each(|(group, blocks)| *sizes.entry(*group).or_default() += blocks);
    let mut smallest_first = Vec::from_iter(sizes.into_iter().map(|(group, size)| (size, group)));
    smallest_first.sort_unstable();
    let mut room = most_blocks.min(blocks.iter().sum::<u64>() / GROUPS);
    let (mut from_last, mut slice, mut size) = (BTreeMap::new(), 0, 0);
    for (blocks, group) in smallest_first {
        if size > 0 && size + blocks > room && usize::from(slice) + 1 < MOST_SLICES {
            (slice, room, size) = (slice + 1, most_blocks.min(GROWTH * size + size / 4), 0);
        }
        size += blocks;
        from_last.insert(group, slice);
    }
    groups.iter().map(|group| slice - from_last[group]).collect()
}

/// What it adds to claim a payment if its payer and its payee are in these slices.
fn bytes_to_claim(payer: u8, payee: u8) -> u64 {
    match payer.cmp(&payee) {
        std::cmp::Ordering::Greater => BYTES_TO_LATER,
        std::cmp::Ordering::Less => BYTES_TO_EARLIER,
        std::cmp::Ordering::Equal => 0,
    }
}
