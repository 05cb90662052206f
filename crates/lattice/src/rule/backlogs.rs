//! A peer's large backlog, and which of its accounts this node still lacks blocks of.
//!
//! A reconciliation shows which accounts the backlog touches. The peer then names each one's head. An account stays in dispute
//! until that head is held, whoever brings it. See `journal/named-heads.md`.

use serde::{Deserialize, Serialize};

use super::Lattice;
use crate::{Acct, Address, BlockStore, Hash, Ref};

/// So many heads are looked up at a time, so that the end of a merge holds up no payment.
const HEADS_A_REVIEW: usize = 25_000;

/// The end of a range of blocks that has all later ones.
pub(super) const ENDLESS: Ref = Ref(u32::MAX);

/// Keys the fingerprints of one backlog's heads. Only the two ends know it, so a cheat cannot prepare a rival that matches.
pub type HeadKey = [u8; 16];

/// A block that a peer holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedHead {
    /// The first bytes of its account's address. Accounts that share them wait for each other.
    #[serde(with = "postcard::fixint::le")]
    pub start: u32,
    /// Its sequence number.
    pub seq: u32,
    /// See [`NamedHead::fingerprint_of`].
    #[serde(with = "postcard::fixint::le")]
    pub fingerprint: u16,
}

/// The next part of a peer's list of heads.
pub struct NamedHeads {
    /// In order of address. An account whose blocks are all anchored has none.
    pub heads: Vec<NamedHead>,
    /// The number and the hash of the checkpoint by which those are anchored.
    pub checkpoint: Option<(u64, Hash)>,
    /// The [`NamedHead::start`] of the last account that this part is about, or None if it ends the list.
    pub last_start: Option<u32>,
}

/// What a reconciliation has shown of a peer's blocks.
pub struct Comparison {
    /// The peer's address.
    pub peer: Address,
    /// How many blocks it holds.
    pub peer_blocks: u32,
    /// How many of those are not held here.
    pub wanted: u32,
    /// The blocks from this number on were not compared.
    pub mark: u32,
    /// By account number, whether it has no block of that account that is not held here. Empty if the two are level.
    pub is_untouched: Vec<bool>,
    /// The key under which it will name its heads.
    pub key: HeadKey,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Backlog {
    holder: Holder,
    pub is_untouched: Vec<bool>,
    /// While the node waits for it: the first block that may have a rival in it.
    pub open_from: Option<Ref>,
    /// Once a wait has run out: the first block that is in dispute, and the first after those.
    pub overdue: Option<(Ref, Ref)>,
    names: Names,
}

/// Whose later word may take the place of what is known of a backlog.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Holder {
    /// This peer's, if it still holds so many blocks. With fewer it has lost some.
    Peer(Address, u32),
    /// Format 10 stored no peer. It stored the mark, and how many blocks the two ends held together.
    Unknown { mark: u32, together: u32 },
    /// Nobody's, since several backlogs have been folded into one.
    Several,
}

#[derive(Default, Serialize, Deserialize)]
struct Names {
    key: HeadKey,
    /// The accounts with a lower [`NamedHead::start`] have been named.
    below: u64,
    /// The checkpoint that stands for the anchored heads, until it counts here.
    checkpoint: Option<(u64, Hash)>,
    /// In order of address.
    heads: Vec<NamedHead>,
    /// So many of the first are known to be held.
    #[serde(skip)]
    held: usize,
    /// If some are unnamed: so many of the first accounts are untouched, or have had a block since.
    #[serde(skip)]
    with_news: usize,
    /// While a bundle is arriving: the first block since. Such a block ends no account's dispute by itself until the merge is over.
    #[serde(skip)]
    merging_from: Option<Ref>,
}

/// A backlog as format 10 stored it.
#[derive(Deserialize)]
pub(super) struct CountedBacklog {
    is_untouched: Vec<bool>,
    mark: u32,
    blocks: u32,
}

impl NamedHead {
    /// See [`NamedHead::start`].
    pub fn start_of(address: &Address) -> u32 {
        (address.prefix() >> u32::BITS) as u32
    }

    /// A rival at the same height passes for the head once in 65,536 merges.
    pub fn fingerprint_of(key: &HeadKey, hash: &Hash) -> u16 {
        let digest = blake3::Hasher::new().update(key).update(&hash.0).finalize();
        u16::from_le_bytes(*digest.as_bytes().first_chunk().expect("it has 32 bytes"))
    }

    fn find(&self, lattice: &Lattice<impl BlockStore>, key: &HeadKey) -> Option<Ref> {
        let start = self.start.to_be_bytes();
        let mut candidates = lattice.accounts_starting(&start).flat_map(|account| lattice.at_seq(account, self.seq));
        candidates.find(|at| Self::fingerprint_of(key, &lattice.store().hash(*at)) == self.fingerprint)
    }
}

impl CountedBacklog {
    /// `end` is the first block that it no longer covers, if its time has run out.
    pub fn upgrade(self, end: Option<Ref>) -> Backlog {
        Backlog {
            holder: Holder::Unknown { mark: self.mark, together: self.mark.saturating_add(self.blocks) },
            is_untouched: self.is_untouched,
            open_from: if end.is_none() { Some(Ref(self.mark)) } else { None },
            overdue: end.map(|end| (Ref(self.mark), end)),
            names: Names::default(),
        }
    }
}

impl Comparison {
    fn touches(&self, account: Acct) -> bool {
        self.wanted > 0 && self.is_untouched.get(account.0 as usize) != Some(&true)
    }
}

/// Whether an account has a block with this number or a later one, or has none at all.
fn has_block_since(lattice: &Lattice<impl BlockStore>, account: Acct, first: Ref) -> bool {
    let winners = lattice.winners(account);
    winners.first().is_none_or(|open| open >= first)
        || winners.last().into_iter().chain(lattice.others(account)).any(|at| at >= first)
}

impl Backlog {
    const ALL_NAMED: u64 = 1 << u32::BITS;

    pub fn new(comparison: Comparison) -> Self {
        Self {
            holder: Holder::Peer(comparison.peer, comparison.peer_blocks),
            is_untouched: comparison.is_untouched,
            open_from: Some(Ref(comparison.mark)),
            overdue: None,
            names: Names { key: comparison.key, merging_from: Some(Ref(comparison.mark)), ..Names::default() },
        }
    }

    pub fn peer(&self) -> Option<(Address, u32)> {
        match self.holder {
            Holder::Peer(address, blocks) => Some((address, blocks)),
            Holder::Unknown { .. } | Holder::Several => None,
        }
    }

    pub fn is_merging(&self) -> bool {
        self.names.merging_from.is_some()
    }

    pub fn is_named(&self) -> bool {
        self.names.below == Self::ALL_NAMED
    }

    pub fn awaits_names_under(&self, key: &HeadKey) -> bool {
        matches!(self.holder, Holder::Peer(..)) && self.names.key == *key && !self.is_named()
    }

    pub fn heads(&self) -> usize {
        self.names.heads.len()
    }

    /// Whether this later comparison is with somebody who holds the backlog.
    pub fn is_superseded_by(&self, lattice: &Lattice<impl BlockStore>, later: &Comparison) -> bool {
        match self.holder {
            Holder::Peer(address, blocks) => {
                later.peer == address && later.peer_blocks >= blocks && !self.has_head_outside(lattice, later)
            }
            Holder::Unknown { mark, together } => {
                // Between them the two ends must have a block of every touched account that was not held at the mark.
                let has_news = |account: Acct| has_block_since(lattice, account, Ref(mark)) || later.touches(account);
                let mut touched = (0..).map(Acct).zip(&self.is_untouched).filter(|(_, is_untouched)| !**is_untouched);
                later.mark.saturating_add(later.wanted) >= together && touched.all(|(account, _)| has_news(account))
            }
            Holder::Several => false,
        }
    }

    /// Whether a head that is still missing is of an account in which the later comparison has found nothing new.
    /// That was then with another process of the same key, or with one that has lost its disk.
    fn has_head_outside(&self, lattice: &Lattice<impl BlockStore>, later: &Comparison) -> bool {
        let Names { key, heads, held, .. } = &self.names;
        heads[*held..].iter().any(|head| {
            let start = head.start.to_be_bytes();
            let mut accounts = lattice.accounts_starting(&start).peekable();
            accounts.peek().is_some() && !accounts.any(|it| later.touches(it)) && head.find(lattice, key).is_none()
        })
    }

    /// Also covers the blocks that an earlier backlog did.
    pub fn take_over_from(&mut self, earlier: &Self) {
        self.open_from = self.open_from.into_iter().chain(earlier.open_from).min();
        self.add_overdue(earlier.overdue);
    }

    /// The node no longer expects it soon. That ends no doubt.
    pub fn stop_waiting(&mut self) {
        let waited_from = self.open_from.take();
        self.add_overdue(waited_from.map(|first| (first, ENDLESS)));
    }

    pub fn add_overdue(&mut self, blocks: Option<(Ref, Ref)>) {
        let both = self.overdue.into_iter().chain(blocks);
        self.overdue = both.reduce(|one, two| (one.0.min(two.0), one.1.max(two.1)));
    }

    /// Makes one backlog of two, whose heads are forgotten. Only finality then ends what it disputes.
    pub fn fold(&mut self, other: &Self) {
        self.take_over_from(other);
        self.is_untouched = self.is_untouched.iter().zip(&other.is_untouched).map(|(one, two)| *one && *two).collect();
        (self.holder, self.names) = (Holder::Several, Names::default());
    }

    /// Takes the next part of the list, unless it is out of order.
    pub fn add_names(&mut self, part: NamedHeads) -> bool {
        let names = &mut self.names;
        let below = part.last_start.map_or(Self::ALL_NAMED, u64::from);
        let starts = part.heads.iter().map(|head| u64::from(head.start));
        if ![names.below].into_iter().chain(starts).chain([below]).is_sorted() {
            return false;
        }
        names.heads.extend(part.heads);
        (names.below, names.checkpoint) = (below, part.checkpoint);
        true
    }

    /// Whether a block with this number may have a rival in it, if it touches the block's account.
    pub fn covers(&self, at: Ref) -> bool {
        self.open_from.is_some_and(|first| at >= first)
            || self.overdue.is_some_and(|(first, end)| (first..end).contains(&at))
    }

    /// Whether it may have a block of this account that is not held. An account that is unknown here has no number.
    pub fn awaits(&self, lattice: &Lattice<impl BlockStore>, address: &Address, account: Option<Acct>) -> bool {
        if account.is_some_and(|account| self.is_untouched.get(account.0 as usize) == Some(&true)) {
            return false;
        }
        let (names, start) = (&self.names, NamedHead::start_of(address));
        if u64::from(start) >= names.below || names.checkpoint.is_some() {
            return true;
        }
        let first = names.heads.partition_point(|head| head.start < start);
        let mut heads = names.heads[first..].iter().take_while(|head| head.start == start);
        heads.any(|head| head.find(lattice, &names.key).is_none_or(|at| names.merging_from.is_some_and(|it| at >= it)))
    }

    /// A start cannot tell which of its blocks came in a merge that is still going on.
    pub fn resume_merge(&mut self) {
        self.names.merging_from = self.open_from;
    }

    /// Notes whether a bundle is arriving. Says whether that may end some account's dispute.
    pub fn follow_merge(&mut self, is_merging: bool, next: Ref) -> bool {
        let was_merging = self.is_merging();
        let is_merging = is_merging && self.open_from.is_some();
        self.names.merging_from = if is_merging { self.names.merging_from.or(Some(next)) } else { None };
        was_merging && !is_merging
    }

    /// Looks for some more of its heads, and says whether all are held.
    pub fn review(&mut self, lattice: &Lattice<impl BlockStore>) -> bool {
        let is_named = self.is_named();
        let Names { key, checkpoint, heads, held, .. } = &mut self.names;
        if let Some((number, hash)) = *checkpoint
            && number <= lattice.last_checkpoint().0
            && lattice.knows_state_at(number)
        {
            // If another counts under that number, this one never will, and is not looked for again.
            let is_held = lattice.holds_checkpoint(number, &hash) || lattice.counted_hash(number) == Some(hash);
            *checkpoint = if is_held { None } else { Some((u64::MAX, hash)) };
        }
        let next = heads[*held..].iter().take(HEADS_A_REVIEW);
        *held += next.take_while(|head| head.find(lattice, key).is_some()).count();
        is_named && checkpoint.is_none() && *held == heads.len()
    }

    /// Nobody but its holder can show that a backlog with unnamed heads has come. Once it is no longer awaited, and every
    /// account that it touches has had a block, it most likely has. It then reaches no later block. Says whether that is news.
    pub fn end_if_probably_held(&mut self, lattice: &Lattice<impl BlockStore>) -> bool {
        let Some((first, ENDLESS)) = self.overdue else { return false };
        if self.is_named() || self.open_from.is_some() {
            return false;
        }
        let done = self.names.with_news;
        let next = (done as u32..).map(Acct).zip(&self.is_untouched[done..]);
        let has_news =
            |(account, is_untouched): &(Acct, &bool)| **is_untouched || has_block_since(lattice, *account, first);
        self.names.with_news += next.take_while(has_news).count();
        if self.names.with_news < self.is_untouched.len() {
            return false;
        }
        self.overdue = Some((first, Ref(lattice.len())));
        true
    }

    /// Whether its time has run out, and no block that is not final is in dispute for it.
    pub fn is_moot(&mut self, lattice: &Lattice<impl BlockStore>) -> bool {
        let Some((first, end)) = self.overdue else { return self.open_from.is_none() };
        let awaits = |account: Acct| self.awaits(lattice, &lattice.address(account), Some(account));
        let is_disputed = |at: &Ref| !lattice.status(*at).is_final && awaits(lattice.fields(*at).account);
        match lattice.refs(first.0..end.0.min(lattice.len())).filter(|at| !lattice.is_void(*at)).find(is_disputed) {
            Some(disputed) => {
                // The next search need not begin any earlier.
                self.overdue = Some((disputed, end));
                false
            }
            None => self.open_from.is_none(),
        }
    }
}
