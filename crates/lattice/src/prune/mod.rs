//! Pruning: filling a new shelf with a snapshot, and with all that must outlive the history that it replaces.
//!
//! The same steps serve a device that prunes its own history, and one that is behind the snapshot and adopts it. They
//! are short, and the old lattice is used and grows between them.

mod relics;

use std::collections::BTreeMap;

use relics::Relics;

use crate::{Acct, Deed, Lattice, Proof, Record, Ref, Shelf, Snapshot};

/// A signature covers its ancestors, so only heads keep theirs. But a bundle is bounded, and can only end where every
/// head has a proof. So the shelf is thinned in stretches of about this many blocks,
const STRETCH: u32 = 1 << 22;
/// and a run is bounded too, so every so many blocks of an account one keeps its proof.
const PROOF_EVERY: u32 = 128;
/// An account takes about as long to write as this many blocks.
const ACCOUNT_WORK: usize = 8;

/// A pruning under way. Step it until it is done, and then start over from its shelf before anything else is inserted.
pub struct Pruning<T> {
    shelf: T,
    floor: u64,
    owner: Option<Acct>,
    /// Until the relics are written.
    snapshot: Option<Snapshot>,
    relics: Relics,
    copied: Renumbering,
    stretch_end: u32,
    /// How many blocks the old lattice held at the start.
    began_with: u32,
    keys: u32,
    checkpoints: u32,
    seals: BTreeMap<u32, u32>,
}

/// Which of the old blocks seen so far were copied: for each 64, a bit each, and the new number of the first.
#[derive(Default)]
struct Renumbering {
    words: Vec<(u64, u32)>,
    seen: u32,
}

impl<T: Shelf> Pruning<T> {
    /// Begins to fill an empty shelf. The snapshot must not be before the floor of `old`. Accounts keep their numbers.
    pub fn begin<S: Shelf>(old: &Lattice<S>, snapshot: Snapshot, owner: Option<Acct>, shelf: T) -> Self {
        let stamp = snapshot.stamp();
        assert!(stamp.number >= old.floor(), "what is pruned cannot be brought back");
        Self {
            shelf,
            floor: stamp.number,
            owner,
            snapshot: Some(snapshot),
            relics: Relics::new(stamp, owner),
            copied: Renumbering::default(),
            stretch_end: 0,
            began_with: old.len(),
            keys: 0,
            checkpoints: 0,
            seals: BTreeMap::new(),
        }
    }

    /// Does about `work` blocks' worth. True if the new shelf now has all that it should of the old, which is settled.
    pub fn step<S: Shelf>(&mut self, old: &mut Lattice<S>, work: usize) -> bool {
        if let Some(snapshot) = &mut self.snapshot {
            for _ in 0..work.div_ceil(ACCOUNT_WORK) {
                let Some(holding) = snapshot.next_holding() else {
                    self.relics.finish(old, &mut self.shelf);
                    self.snapshot = None;
                    return false;
                };
                self.relics.lay(old, holding, &mut self.shelf);
            }
            return false;
        }
        self.copy_addresses(old);
        for _ in 0..work {
            let shelf = old.shelf();
            if self.keys < shelf.keys() {
                let (account, key) = shelf.key(self.keys);
                self.keys += 1;
                self.shelf.push_key(account, &key);
            } else if self.checkpoints < shelf.checkpoints()
                && shelf.blocks_before(self.checkpoints) <= self.copied.seen
            {
                let checkpoint = shelf.checkpoint(self.checkpoints);
                self.checkpoints += 1;
                if checkpoint.number > self.floor {
                    self.shelf.push_checkpoint(&checkpoint);
                }
            } else if self.copied.seen < old.len() {
                self.copy_block(old, Ref(self.copied.seen));
            } else {
                return true;
            }
        }
        false
    }

    /// The new shelf, for its owner to flush.
    pub fn shelf_mut(&mut self) -> &mut T {
        &mut self.shelf
    }

    /// The new shelf.
    pub fn into_shelf(self) -> T {
        self.shelf
    }

    fn copy_addresses<S: Shelf>(&mut self, old: &Lattice<S>) {
        for account in (self.shelf.addresses()..old.shelf().addresses()).map(Acct) {
            self.shelf.push_address(&old.address(account));
        }
    }

    /// Copies a block if it is above its account's root, or is known to have lost.
    fn copy_block<S: Shelf>(&mut self, old: &Lattice<S>, at: Ref) {
        let record = old.record(at);
        let root = self.relics.root(record.account);
        let is_root = |(seq, root): (u32, Ref), of: &Record| of.seq == seq && self.shelf.record(root).hash == of.hash;
        if !root.is_none_or(|root| !is_root(root, &record) && (record.seq >= root.0 || self.relics.has_lost(old, at))) {
            // An `open` may have come after its account was laid, and the blocks above the root need its key.
            let late = (record.seq == 0 && at.0 >= self.began_with).then(|| old.key(record.account)).flatten();
            late.into_iter().for_each(|key| self.shelf.push_key(record.account, &key));
            return self.copied.push(None);
        }

        let follows_root = |root: &(u32, Ref)| {
            record.seq == root.0 + 1 && old.prev(at, &record).is_some_and(|prev| is_root(*root, &old.record(prev)))
        };
        let prev = root.filter(follows_root).map(|(_, root)| root).or_else(|| self.copied.get(record.prev?));
        let deed = match record.deed {
            Deed::Receive { source, offered } => match source.and_then(|source| self.copied.get(source)) {
                None => Deed::Receive { source: None, offered: 0 },
                source => Deed::Receive { source, offered },
            },
            deed => deed,
        };
        let whole = (prev.is_none() || matches!(deed, Deed::Receive { source: None, .. })).then(|| old.block(at));
        if at.0 >= self.stretch_end {
            self.stretch_end = stretch_end(old, at);
        }
        let proof =
            old.proof(at).filter(|_| self.needs_proof(old, at, &record)).map(|proof| self.copy_proof(old, proof));
        self.copied.push(Some(Ref(self.shelf.blocks())));
        self.shelf.push_block(&Record { prev, deed, ..record }, whole.as_ref(), proof.as_ref());
    }

    /// The owner's blocks keep their proofs for witnesses, and a cheat's as evidence.
    fn needs_proof<S: Shelf>(&self, old: &Lattice<S>, at: Ref, record: &Record) -> bool {
        let Record { account, seq, .. } = *record;
        let is_followed = old.winner(account, seq) == Some(at)
            && old.winner(account, seq + 1).is_some_and(|next| next.0 < self.stretch_end);
        !is_followed || seq.is_multiple_of(PROOF_EVERY) || old.is_forked(account) || self.owner == Some(account)
    }

    fn copy_proof<S: Shelf>(&mut self, old: &Lattice<S>, proof: Proof) -> Proof {
        match proof {
            Proof::Sealed(seal) => {
                Proof::Sealed(*self.seals.entry(seal).or_insert_with(|| self.shelf.push_seal(&old.shelf().seal(seal))))
            }
            signed => signed,
        }
    }
}

/// The first moment, a stretch after `start`, at which every head had a proof or is anchored by now.
fn stretch_end<S: Shelf>(old: &Lattice<S>, start: Ref) -> u32 {
    if old.len() - start.0 <= STRETCH {
        return old.len();
    }
    // For each block from `start` on, whether it is a head without a proof; and how many are.
    let (mut unproved, mut count) = (Vec::new(), 0);
    for at in (start.0..old.len()).map(Ref) {
        if at.0 - start.0 >= STRETCH && count == 0 {
            return at.0;
        }
        let prev = old.record(at).prev;
        if let Some(followed) = prev.and_then(|prev| unproved.get_mut(prev.0.checked_sub(start.0)? as usize)) {
            count -= u32::from(std::mem::take(followed));
        }
        let is_unproved = prev.is_some() && !old.standing(at).is_final && old.proof(at).is_none();
        unproved.push(is_unproved);
        count += u32::from(is_unproved);
    }
    old.len()
}

impl Renumbering {
    /// Notes the next old block, and its new number if it has one. New numbers are consecutive.
    fn push(&mut self, new: Option<Ref>) {
        if self.seen.is_multiple_of(64) {
            self.words.push((0, 0));
        }
        if let Some(((bits, first), new)) = self.words.last_mut().zip(new) {
            *first = new.0 - bits.count_ones();
            *bits |= 1 << (self.seen % 64);
        }
        self.seen += 1;
    }

    fn get(&self, old: Ref) -> Option<Ref> {
        let ((bits, first), bit) = (self.words[old.0 as usize / 64], 1 << (old.0 % 64));
        (bits & bit != 0).then(|| Ref(first + (bits & (bit - 1)).count_ones()))
    }
}
