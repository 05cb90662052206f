//! The blocks below a mark, account by account, in an order that every device shares.

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use kestrel_lattice::{Acct, BlockStore, Lattice, Ref, Winners};
use siphasher::sip::SipHasher13;

use super::frame::Start;
use super::{Key, Lead};

/// How many slots to read from memory together.
pub(super) const BATCH: usize = 64;

/// A reconciliation's view of the lattice. Its *slots* are the enrolled accounts, in order of address prefix. A cheat
/// can enrol *twins* with one prefix; they share a slot, as if they were one account forked at its `open`.
pub(super) struct View {
    pub mark: u32,
    /// How many blocks are held below it.
    pub blocks: u32,
    pub key: Key,
    hasher: SipHasher13,
    slots: Vec<Slot>,
    /// The tips of so many slots have their fingerprints.
    hashed: usize,
}

struct Slot {
    prefix: u64,
    account: Acct,
    twins: bool,
    /// If it was one chain of winners. This answers most questions without a read from the lattice.
    tip: Option<Tip>,
}

#[derive(Clone, Copy)]
struct Tip {
    head: Ref,
    height: NonZeroU32,
    fingerprint: u64,
}

/// Some of a slot's blocks.
pub(super) struct Part {
    /// The sum of the fingerprints of its heads.
    pub fingerprint: u64,
    pub height: u32,
    pub is_whole: bool,
}

impl View {
    /// It is of no use until [`View::hash_tips`] has said that it is done.
    pub fn new(lattice: &Lattice<impl BlockStore>, key: Key, mark: u32) -> Self {
        let blocks = mark - lattice.void_blocks_below(mark);
        let mut view =
            Self { mark, blocks, key, hasher: SipHasher13::new_with_key(&key), slots: Vec::new(), hashed: 0 };
        // Short loops, because the processor then waits for many reads from memory at once.
        let head = |account| {
            let winners = view.winners(lattice, Acct(account));
            Some((winners.last()?, NonZeroU32::new(winners.len())?))
        };
        let heads: Vec<_> = (0..lattice.store().addresses()).map(head).collect();
        let mut slots: Vec<Slot> = Vec::with_capacity(heads.len());
        for (prefix, account) in lattice.accounts_in(0..=u64::MAX) {
            let Some((head, height)) = heads[account.0 as usize] else { continue };
            match slots.last_mut() {
                Some(twin) if twin.prefix == prefix => (twin.twins, twin.tip) = (true, None),
                _ => {
                    slots.push(Slot { prefix, account, twins: false, tip: Some(Tip { head, height, fingerprint: 0 }) })
                }
            }
        }
        for account in lattice.accounts_with_others() {
            if let Ok(slot) = slots.binary_search_by_key(&lattice.address(account).prefix(), |slot| slot.prefix) {
                slots[slot].tip = None;
            }
        }
        view.slots = slots;
        view
    }

    /// Gives more tips their fingerprints, and says whether that is all. It stops after about so many archived ones, whose
    /// hashes have to be recomputed.
    pub fn hash_tips(&mut self, lattice: &Lattice<impl BlockStore>, mut archived: usize) -> bool {
        let (mut slots, mut tips) = (std::mem::take(&mut self.slots), Vec::new());
        for batch in slots[self.hashed..].chunks_mut(BATCH) {
            tips.clear();
            tips.extend(batch.iter().filter_map(|slot| Some(slot.tip?.head)));
            lattice.store().warm(&tips);
            for tip in batch.iter_mut().filter_map(|slot| slot.tip.as_mut()) {
                tip.fingerprint = self.fingerprint(lattice, tip.head);
            }
            self.hashed += batch.len();
            archived = archived.saturating_sub(tips.iter().filter(|at| at.0 < lattice.store().archived()).count());
            if archived == 0 {
                break;
            }
        }
        self.slots = slots;
        self.hashed == self.slots.len()
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn prefix(&self, slot: usize) -> u64 {
        self.slots[slot].prefix
    }

    pub fn find(&self, prefix: u64) -> Option<usize> {
        self.slots.binary_search_by_key(&prefix, |slot| slot.prefix).ok()
    }

    pub fn lead(&self, slot: usize, height: u32) -> Lead {
        Lead { account: self.slots[slot].account, height, has_twin: self.slots[slot].twins }
    }

    /// The first bytes of a slot's prefix, which hardly any other slot shares.
    pub fn start(&self, slot: usize) -> Start {
        *self.prefix(slot).to_be_bytes().first_chunk().expect("a prefix is longer")
    }

    /// The slots whose prefix starts so.
    pub fn starting_with(&self, start: Start) -> impl Iterator<Item = usize> {
        let first = self.slots.partition_point(|slot| slot.prefix.to_be_bytes()[..start.len()] < start[..]);
        (first..self.len()).take_while(move |slot| self.start(*slot) == start)
    }

    /// A number that only the two ends know.
    pub fn salt(&self) -> u64 {
        self.hasher.hash(b"salt")
    }

    /// A block's keyed fingerprint.
    pub fn fingerprint(&self, lattice: &Lattice<impl BlockStore>, at: Ref) -> u64 {
        self.hasher.hash(&lattice.store().hash(at).0)
    }

    pub fn accounts(&self, lattice: &Lattice<impl BlockStore>, slot: usize) -> impl Iterator<Item = Acct> {
        let Slot { prefix, account: first, twins, .. } = self.slots[slot];
        let all = twins.then(|| lattice.accounts_in(prefix..=prefix)).into_iter().flatten().map(|(_, account)| account);
        std::iter::once(first)
            .chain(all.filter(move |twin| *twin != first && self.is_enrolled(lattice, *twin, self.mark)))
    }

    /// A slot's blocks by sequence number, in the usual case that they are all winners.
    pub fn chain<'a, S: BlockStore>(&self, lattice: &'a Lattice<S>, slot: usize) -> Option<Winners<'a, S>> {
        let Slot { account, tip, .. } = self.slots[slot];
        // A fork that arrives during the reconciliation can make losers of them.
        tip.filter(|_| !lattice.is_forked(account)).map(|tip| lattice.winners(account).take(tip.height.get()))
    }

    /// How many of a slot's first blocks can be found only by a walk through the archive.
    pub fn archived(&self, lattice: &Lattice<impl BlockStore>, slot: usize) -> u32 {
        lattice.winners(self.slots[slot].account).archived()
    }

    fn winners<'a, S: BlockStore>(&self, lattice: &'a Lattice<S>, account: Acct) -> Winners<'a, S> {
        lattice.winners(account).take_while(|at| at.0 < self.mark)
    }

    fn others(&self, lattice: &Lattice<impl BlockStore>, account: Acct) -> impl Iterator<Item = Ref> {
        lattice.others(account).filter(|at| at.0 < self.mark)
    }

    /// A slot's blocks from a sequence number on, with their sequence numbers, each after its prev.
    pub fn blocks_from(
        &self,
        lattice: &Lattice<impl BlockStore>,
        slot: usize,
        from: u32,
    ) -> impl Iterator<Item = (u32, Ref)> {
        self.accounts(lattice, slot).flat_map(move |account| {
            let winners = self.winners(lattice, account).iter_from(from);
            let others = self.others(lattice, account).map(move |at| (lattice.fields(at).seq, at));
            (from..).zip(winners).chain(others.filter(move |(seq, _)| *seq >= from))
        })
    }

    /// The fingerprint of a slot's blocks below a height, which it has reached.
    pub fn below(&self, lattice: &Lattice<impl BlockStore>, slot: usize, height: u32) -> u64 {
        if let Some(tip) = self.slots[slot].tip.filter(|tip| tip.height.get() == height) {
            tip.fingerprint
        } else if let Some(chain) = self.chain(lattice, slot) {
            chain.take(height).last().map_or(0, |head| self.fingerprint(lattice, head))
        } else {
            self.part(lattice, slot, |at| lattice.fields(at).seq < height).fingerprint
        }
    }

    /// The length of a slot's longest branch.
    pub fn height(&self, lattice: &Lattice<impl BlockStore>, slot: usize) -> u32 {
        self.slots[slot].tip.map_or_else(|| self.part(lattice, slot, |_| true).height, |tip| tip.height.get())
    }

    /// Describes those of a slot's blocks that `keeps` keeps, which must include their prevs.
    pub fn part(&self, lattice: &Lattice<impl BlockStore>, slot: usize, keeps: impl Fn(Ref) -> bool) -> Part {
        if let Some(tip) = self.slots[slot].tip.filter(|tip| keeps(tip.head)) {
            return Part { fingerprint: tip.fingerprint, height: tip.height.get(), is_whole: true };
        }
        if let Some(chain) = self.chain(lattice, slot) {
            let height = chain.partition_point(keeps);
            let fingerprint = chain.take(height).last().map_or(0, |head| self.fingerprint(lattice, head));
            return Part { fingerprint, height, is_whole: false };
        }
        let (mut heads, mut height, mut is_whole) = (BTreeSet::new(), 0, true);
        for account in self.accounts(lattice, slot) {
            let winners = self.winners(lattice, account);
            let kept = winners.take_while(&keeps);
            heads.extend(kept.last());
            height = height.max(kept.len());
            is_whole &= kept.len() == winners.len();
            for at in self.others(lattice, account) {
                if keeps(at) {
                    let record = lattice.record(at);
                    heads.insert(at);
                    lattice.prev(at, &record).map(|prev| heads.remove(&prev));
                    height = height.max(record.seq + 1);
                } else {
                    is_whole = false;
                }
            }
        }
        Part {
            fingerprint: heads.into_iter().map(|at| self.fingerprint(lattice, at)).fold(0, u64::wrapping_add),
            height,
            is_whole,
        }
    }

    /// Whether a slot's `open` is at or above `cut`. Of twins, either one's.
    pub fn is_newcomer(&self, lattice: &Lattice<impl BlockStore>, slot: usize, cut: u32) -> bool {
        let Slot { account, tip, .. } = self.slots[slot];
        tip.is_none_or(|tip| tip.head.0 >= cut) && !self.is_enrolled(lattice, account, cut)
    }

    /// A slot's `open`, and its other blocks below `cut`.
    pub fn base(&self, lattice: &Lattice<impl BlockStore>, slot: usize, cut: u32) -> Part {
        let part = self.part(lattice, slot, |at| at.0 < cut);
        if part.height > 0 && !self.slots[slot].twins {
            return part;
        }
        // A search for the `open` would walk back to it through the archive.
        if let Some(chain) = self.chain(lattice, slot) {
            return Part { fingerprint: self.below(lattice, slot, 1), height: 1, is_whole: chain.len() == 1 };
        }
        let opens: Vec<Ref> = self.accounts(lattice, slot).filter_map(|account| lattice.winner(account, 0)).collect();
        self.part(lattice, slot, |at| at.0 < cut || opens.contains(&at))
    }

    /// Covers the blocks that `keeps` keeps, since a head's hash covers all before it.
    pub fn digest(&self, lattice: &Lattice<impl BlockStore>, keeps: impl Fn(Ref) -> bool) -> u64 {
        (0..self.len()).map(|slot| self.part(lattice, slot, &keeps).fingerprint).fold(0, u64::wrapping_add)
    }

    fn is_enrolled(&self, lattice: &Lattice<impl BlockStore>, account: Acct, mark: u32) -> bool {
        lattice.winners(account).first().is_some_and(|open| open.0 < mark)
    }
}

/// SplitMix64's finaliser. With the salt, it spreads accounts and places in ways that no one could prepare for.
pub(super) fn mix(mut number: u64) -> u64 {
    number = (number ^ number >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    number = (number ^ number >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    number ^ number >> 31
}
