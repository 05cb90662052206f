//! How errands reach a walker from those whom she never meets, and how what she has fetched gets back to them.
//!
//! A wallet that is cut off from the ledger gives each light neighbour a list: its own errand, and then those of its other
//! neighbours. As in a distance-vector protocol, a list replaces the last one from that neighbour, and an entry counts its hops.
//! Nothing proves an entry. So the neighbours' lists are merged in turns, and one that is full of made-up entries takes only
//! its own share. A list is kept when its neighbour leaves, and is run when the wallet next reaches the ledger.
//!
//! Made-up entries can still crowd hers out over many links. So an owner who must go by what light wallets know of her lost
//! chain also floods a signed query, and that counts as an errand on each link that it has come on.
//!
//! After a new ledger key, nobody else takes blocks that rest on the old key's leaves, and their owners may have gone. So a
//! wallet that holds such blocks lists their accounts too, as if it were one more neighbour.
//!
//! Whoever holds something for an entry offers it to the neighbour that has listed it. So it goes back the way the errand came.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Hash, Keyring};
use kestrel_proof::Changes;
use kestrel_sync::{Clock, Meter, Peer, Timer};

use super::proof_age::OUTDATED_MINUTES;
use super::{LightWallet, Record};
use crate::message::MOST_ERRANDS;
use crate::{Destination, Errand, ErrandKind, Exchange, Item, Message};

/// An errand crosses so many links.
const MOST_HOPS: u8 = 16;
/// A list of [`ErrandKind::LostChain`] has so many entries.
const MOST_LOST: usize = 16;
/// The lists of one kind that are kept have this many times as many entries in all as one may have.
const KEPT_LISTS: usize = 4;
/// A neighbour is sent so many lists of one kind at once. A list counts once more for each so many entries.
const SENT_BURST: u32 = 16;
const ENTRIES_A_LIST: usize = 64;
/// After a list, a link gets no other for a further [`Timer::ErrandListGap`] for each so many entries, or for each lost chain.
/// While a large mesh's lists settle, they change with every hop.
const ENTRIES_A_GAP: usize = 8;
/// A leaf is passed back, whatever it shows, if it is so many minutes newer than the owner's. The root that comes with a walker
/// would otherwise make her proofs outdated.
const STALE_MINUTES: u32 = OUTDATED_MINUTES / 2;
/// A list counts as this many kilobytes of evidence, so a neighbour cannot fill the log with them.
const LIST_KB: u64 = 64;

pub(super) struct ErrandLists {
    payments: Lists,
    lost_chains: Lists,
    /// See [`crate::Floor::lost_chain_errands`].
    flooded: Vec<(Peer, Errand)>,
    /// Since when it has not reached the ledger.
    cut_off_since: Option<Duration>,
    /// Whether the ledger may be out of reach only because phones on the way have yet to start.
    is_village_starting: bool,
    /// Whether there may be something new to offer for a neighbour's list.
    has_news: bool,
    /// What has been offered on each link, each with the nonce of its errand.
    offered: BTreeMap<Peer, BTreeSet<(Item, u32)>>,
    /// See [`Errand::nonce`].
    nonce: u32,
    /// The wallet's revision when it last listed the accounts that need a leaf of the new ledger key.
    listed_at_revision: Option<u64>,
}

/// The lists of one kind.
struct Lists {
    kind: ErrandKind,
    /// By the neighbour that brought each, the latest first.
    kept: VecDeque<(Address, Vec<Errand>)>,
    own: Option<Errand>,
    sent: BTreeMap<Peer, Sent>,
    sent_to: Meter,
    refill: Timer,
}

/// The last list that a link was sent.
struct Sent {
    digest: Hash,
    /// When the next may go.
    next_at: Duration,
    is_stale: bool,
}

impl ErrandLists {
    pub fn new(seed: &[u8; 32]) -> Self {
        let [a, b, c, d, ..] = blake3::derive_key("kestrel 2027 errand nonce", seed);
        Self {
            nonce: u32::from_le_bytes([a, b, c, d]),
            payments: Lists::new(ErrandKind::Payments, Timer::ErrandListRefill),
            lost_chains: Lists::new(ErrandKind::LostChain, Timer::LostChainListRefill),
            flooded: Vec::new(),
            cut_off_since: None,
            is_village_starting: false,
            has_news: false,
            offered: BTreeMap::new(),
            listed_at_revision: None,
        }
    }

    fn both(&mut self) -> [&mut Lists; 2] {
        [&mut self.lost_chains, &mut self.payments]
    }

    /// Replaces a neighbour's list. Returns whether that changes anything.
    pub fn set(&mut self, kind: ErrandKind, neighbour: Address, errands: Vec<Errand>) -> bool {
        self.has_news = true;
        match kind {
            ErrandKind::Payments => self.payments.set(neighbour, errands),
            ErrandKind::LostChain => self.lost_chains.set(neighbour, errands),
        }
    }

    /// Ends all the errands for an account. Returns whether there were any.
    pub fn remove(&mut self, account: &Address) -> bool {
        let was_listed = self.lost_chains.errands().chain(self.payments.errands()).any(|it| it.account == *account);
        for lists in self.both() {
            lists.kept.iter_mut().for_each(|(_, errands)| errands.retain(|errand| errand.account != *account));
            lists.kept.retain(|(_, errands)| !errands.is_empty());
        }
        was_listed
    }

    pub fn is_empty(&self) -> bool {
        self.payments.kept.is_empty() && self.lost_chains.kept.is_empty()
    }

    pub fn lists(&self, account: &Address) -> bool {
        self.is_lost(account) || self.payments.errands().any(|errand| errand.account == *account)
    }

    pub fn is_lost(&self, account: &Address) -> bool {
        let flooded = self.flooded.iter().map(|(_, errand)| errand);
        self.lost_chains.errands().chain(flooded).any(|errand| errand.account == *account)
    }

    /// The accounts to fetch leaves for, the most urgent first.
    pub fn accounts(&self) -> impl Iterator<Item = Address> {
        self.lost_chains.in_turns(None).chain(self.payments.in_turns(None)).map(|errand| errand.account)
    }

    /// The neighbours that have given it a list, each with the ledger's clock in the leaf that she said she had.
    pub fn leaf_dates(&self) -> impl Iterator<Item = (Address, u32)> {
        self.payments.kept.iter().filter_map(|(neighbour, errands)| {
            Some((*neighbour, errands.iter().find(|errand| errand.account == *neighbour)?.minute))
        })
    }

    /// The blocks from which the owner of this account is said to lack her anchored chain.
    pub fn lacking(&self, account: Address) -> impl Iterator<Item = BlockId> {
        self.lost_chains.errands().filter(move |errand| errand.account == account).filter_map(Errand::lacking)
    }

    pub fn note_changes(&mut self, changes: &Changes) {
        self.has_news |= !changes.revised.is_empty() || changes.accounts.iter().any(|it| self.is_lost(it));
    }

    pub fn note_page(&mut self) {
        self.has_news = true;
    }

    pub fn records(&self) -> impl Iterator<Item = Record> {
        [&self.lost_chains, &self.payments].into_iter().flat_map(|lists| {
            lists.kept.iter().rev().map(|(neighbour, errands)| Record::Errands(lists.kind, *neighbour, errands.clone()))
        })
    }
}

impl Lists {
    fn new(kind: ErrandKind, refill: Timer) -> Self {
        let sent_to = Meter::new(SENT_BURST, refill.period());
        Self { kind, kept: VecDeque::new(), own: None, sent: BTreeMap::new(), sent_to, refill }
    }

    fn most(&self) -> usize {
        if self.kind == ErrandKind::LostChain { MOST_LOST } else { MOST_ERRANDS }
    }

    fn errands(&self) -> impl Iterator<Item = &Errand> {
        self.kept.iter().flat_map(|(_, errands)| errands)
    }

    fn of(&self, neighbour: &Address) -> &[Errand] {
        self.kept.iter().find(|(from, _)| from == neighbour).map_or(&[], |(_, errands)| errands)
    }

    /// With no room, the longest list loses its last entry. Of lists that are as long, the oldest does.
    fn set(&mut self, neighbour: Address, mut errands: Vec<Errand>) -> bool {
        errands.truncate(self.most());
        if self.of(&neighbour) == errands {
            return false;
        }
        self.kept.retain(|(from, _)| *from != neighbour);
        self.kept.push_front((neighbour, errands));
        for _ in KEPT_LISTS * self.most()..self.errands().count() {
            let longest = self.kept.iter_mut().max_by_key(|(_, errands)| errands.len());
            longest.expect("some list has entries").1.pop();
        }
        self.kept.retain(|(_, errands)| !errands.is_empty());
        self.sent.values_mut().for_each(|sent| sent.is_stale = true);
        true
    }

    fn set_own(&mut self, own: Option<Errand>) {
        if self.own != own {
            self.own = own;
            self.sent.values_mut().for_each(|sent| sent.is_stale = true);
        }
    }

    /// The first entry of each list, then the second of each, and so on.
    fn in_turns(&self, except: Option<Address>) -> impl Iterator<Item = &Errand> {
        let lists = self.kept.iter().filter(|(from, _)| Some(*from) != except);
        let mut turns = Vec::from_iter(lists.flat_map(|(_, errands)| errands.iter().enumerate()));
        turns.sort_by_key(|(turn, _)| *turn);
        turns.into_iter().map(|(_, errand)| errand)
    }

    /// What to tell a neighbour, with no roots filled in.
    fn merged_for(&self, neighbour: Address) -> Vec<Errand> {
        let (mut merged, mut places) = (Vec::from_iter(self.own), BTreeMap::new());
        for errand in self.in_turns(Some(neighbour)) {
            if errand.hops >= MOST_HOPS || errand.account == neighbour {
                continue;
            }
            let errand = Errand { hops: errand.hops + 1, root: 0, ..*errand };
            let place = *places.entry((errand.account, errand.lacks, errand.nonce)).or_insert(merged.len());
            match merged.get_mut(place) {
                Some(first) => {
                    (first.hops, first.minute) = (first.hops.min(errand.hops), first.minute.min(errand.minute))
                }
                None => merged.push(errand),
            }
        }
        merged.truncate(self.most());
        merged
    }

    /// The list for a link, if it has changed and may go now.
    fn take_due(&mut self, clock: &Clock, peer: Peer, neighbour: Address) -> Option<Vec<Errand>> {
        let delay = if self.kind == ErrandKind::Payments { clock.overload_delay() } else { Duration::ZERO };
        if self.sent.get(&peer).is_some_and(|sent| !sent.is_stale || !clock.reached(sent.next_at + delay)) {
            return None;
        }
        if self.sent_to.left(clock.now(), &neighbour) == 0 {
            clock.wake_after(self.refill);
            return None;
        }
        let merged = self.merged_for(neighbour);
        let digest = digest_of(&merged);
        let sent =
            self.sent.entry(peer).or_insert(Sent { digest: digest_of(&[]), next_at: Duration::ZERO, is_stale: false });
        sent.is_stale = false;
        if sent.digest == digest {
            return None;
        }
        let gaps =
            if self.kind == ErrandKind::LostChain { merged.len().max(1) } else { 1 + merged.len() / ENTRIES_A_GAP };
        (sent.digest, sent.next_at) = (digest, clock.now() + Timer::ErrandListGap.period() * gaps as u32);
        self.sent_to.spend(clock.now(), neighbour, 1 + (merged.len() / ENTRIES_A_LIST) as u64);
        Some(merged)
    }
}

/// It does not depend on the order.
fn digest_of(errands: &[Errand]) -> Hash {
    let sorted =
        BTreeSet::from_iter(errands.iter().map(|errand| (errand.account, errand.hops, errand.lacks, errand.nonce)));
    Hash(blake3::hash(&postcard::to_stdvec(&sorted).expect("plain data always serialises")).into())
}

impl LightWallet {
    /// While its village is starting up, the wallet lists no errand of its own. It passes on only others' lost chains,
    /// since those owners are counting the time for answers.
    pub fn set_village_starting(&mut self, is_starting: bool) {
        self.errand_lists.is_village_starting = is_starting;
    }

    pub(super) fn is_village_starting(&self) -> bool {
        self.errand_lists.is_village_starting
    }

    /// Takes a neighbour's list.
    pub fn hear_errands(&mut self, clock: &Clock, from: Address, kind: ErrandKind, mut errands: Vec<Errand>) {
        if self.heard.left(clock.now(), &from) == 0 {
            return;
        }
        self.heard.spend(clock.now(), from, LIST_KB);
        errands.retain(|errand| errand.account != self.me);
        if kind == ErrandKind::Payments {
            errands.iter_mut().for_each(|errand| (errand.lacks, errand.nonce) = (None, 0));
        }
        self.set_errand_list(kind, from, errands);
    }

    /// Takes the errands that the floor has brought, in place of the last.
    pub fn set_flooded_errands(&mut self, errands: Vec<(Peer, Errand)>) {
        self.errand_lists.has_news |= self.errand_lists.flooded != errands;
        self.errand_lists.flooded = errands;
    }

    /// A neighbour has said hello. If it lists nothing on this link, it has no lost chain to tell of.
    pub(super) fn forget_lost_chains_of(&mut self, peer: Peer, neighbour: Address) {
        self.errand_lists.offered.remove(&peer);
        self.errand_lists.nonce = self.errand_lists.nonce.wrapping_add(1);
        self.errand_lists.has_news = true;
        self.set_errand_list(ErrandKind::LostChain, neighbour, Vec::new());
    }

    /// A neighbour has come in reach of the ledger together with this wallet, and so have those behind it.
    pub(super) fn drop_errand_lists_of(&mut self, neighbour: Address) {
        for kind in [ErrandKind::Payments, ErrandKind::LostChain] {
            self.set_errand_list(kind, neighbour, Vec::new());
        }
    }

    fn set_errand_list(&mut self, kind: ErrandKind, neighbour: Address, errands: Vec<Errand>) {
        if self.errand_lists.set(kind, neighbour, errands.clone()) {
            self.records.push(Record::Errands(kind, neighbour, errands));
        }
    }

    /// The lists that are due.
    pub(super) fn tell_errands(&mut self, clock: &Clock, exchange: &Exchange) -> Vec<(Peer, Message)> {
        if self.reaches_ledger() || self.expects_answers {
            (self.errand_lists.cut_off_since, self.errand_lists.listed_at_revision) = (None, None);
            self.errand_lists.both().into_iter().for_each(|lists| lists.sent.clear());
            return Vec::new();
        }
        // A route to the ledger that is only slow must not have to bear the lists too.
        let is_claimed = self.reach.claimed == Some(Destination::Ledger);
        let patience = if is_claimed { Timer::LongestCheck } else { Timer::Unconfirmed };
        let since = *self.errand_lists.cut_off_since.get_or_insert(clock.now());
        if exchange.light_links().next().is_none() || !clock.expired(patience, since) {
            return Vec::new();
        }
        if !self.errand_lists.is_village_starting {
            let own_lost = self.own_lost_chain();
            self.errand_lists.lost_chains.set_own(own_lost);
            self.errand_lists.payments.set_own(Some(Errand::own(self.me)));
            self.list_accounts_without_new_leaf();
        }

        let (mut messages, is_starting) = (Vec::new(), self.errand_lists.is_village_starting);
        for lists in self.errand_lists.both() {
            if is_starting && lists.kind == ErrandKind::Payments {
                continue;
            }
            lists.sent.retain(|peer, _| exchange.has_link(*peer));
            for (peer, neighbour) in exchange.light_links() {
                let Some(mut errands) = lists.take_due(clock, peer, neighbour) else { continue };
                for errand in &mut errands {
                    let held = &self.holdings.held;
                    if let Some(root) = held.leaves(&errand.account).next().and_then(|proof| held.root(proof.number)) {
                        (errand.root, errand.minute) = (root.number, errand.minute.max(root.minute));
                    }
                }
                messages.push((peer, Message::Errands(lists.kind, errands)));
            }
        }
        messages
    }

    /// Lists the other accounts whose unsettled blocks rest on a leaf of a replaced ledger key, the witnessed ones first.
    fn list_accounts_without_new_leaf(&mut self) {
        let held = &self.holdings.held;
        if held.network().handover().is_none() || self.errand_lists.listed_at_revision == Some(self.revision) {
            return;
        }
        let has_old_leaf = |account: &Address| {
            held.leaves(account).next().is_some_and(|proof| held.network().is_before_handover(proof.number))
        };
        let mut accounts = Vec::from_iter(held.addresses().filter(has_old_leaf));
        accounts.retain(|account| *account != self.me && !self.unsettled_tips(*account).is_empty());
        accounts.extend(self.holdings.unrooted().keys().filter(|id| !held.is_rooted(id)).map(|id| id.account));
        accounts.sort_by_key(|account| (!self.holdings.is_witness_for(account), *account));
        accounts.dedup();
        self.errand_lists.listed_at_revision = Some(self.revision);
        self.errand_lists.payments.set(self.me, accounts.into_iter().map(Errand::own).collect());
    }

    fn own_lost_chain(&self) -> Option<Errand> {
        let has_leaf = self.held().leaves(&self.me).next().is_some();
        let lacking = match self.payments.memory.lacking() {
            Some(lacking) => Some(lacking),
            None if self.is_restored => return None,
            None if has_leaf => None,
            None => Some(self.held().network().open_id(self.me)),
        };
        let lacks = lacking.map(|id| (id.seq, id.hash));
        Some(Errand { lacks, nonce: self.errand_lists.nonce, ..Errand::own(self.me) })
    }

    /// Offers each neighbour what the wallet holds for the errands that it has listed.
    pub(super) fn offer_for_errands(&mut self, exchange: &mut Exchange) {
        if !std::mem::take(&mut self.errand_lists.has_news) {
            return;
        }
        self.errand_lists.offered.retain(|peer, _| exchange.has_link(*peer));
        for (peer, neighbour) in Vec::from_iter(exchange.links()) {
            let mut items = Vec::new();
            let flooded = self.errand_lists.flooded.iter().filter(|(from, _)| *from == peer).map(|(_, errand)| errand);
            for errand in self.errand_lists.lost_chains.of(&neighbour).iter().chain(flooded) {
                // The owner must not sign over any block of hers that is known here.
                let tips = self.unsettled_tips(errand.account).into_iter().map(Item::Chain);
                let leaf = self.newer_leaf(errand, ErrandKind::LostChain);
                let pages = errand.lacking().map_or(Vec::new(), |id| self.page_offers(id));
                items.extend(tips.chain(leaf).chain(pages).map(|item| (item, errand.nonce)));
            }
            for errand in self.errand_lists.payments.of(&neighbour) {
                items.extend(self.newer_leaf(errand, ErrandKind::Payments).map(|item| (item, 0)));
            }
            let before = self.errand_lists.offered.insert(peer, items.iter().copied().collect()).unwrap_or_default();
            exchange.offer(peer, items.into_iter().filter(|it| !before.contains(it)).map(|(item, _)| item));
        }
    }

    /// An offer of an account's newest leaf, if that is much newer than the one before it and has unsettled blocks after it.
    /// Whoever has been paid with their money needs it, or her own proofs are outdated.
    pub(super) fn fresher_leaf(&self, account: &Address) -> Option<Item> {
        let mut roots = self.held().leaves(account).filter_map(|proof| self.held().root(proof.number));
        let (newest, before) = (roots.next()?, roots.next()?);
        let is_of_use =
            newest.minute.saturating_sub(before.minute) > STALE_MINUTES && !self.unsettled_tips(*account).is_empty();
        if is_of_use { Some(Item::NewerLeaf(*account, newest.number)) } else { None }
    }

    fn newer_leaf(&self, errand: &Errand, kind: ErrandKind) -> Option<Item> {
        let proof = self.held().leaves(&errand.account).next()?;
        let is_fresher = self.held().root(proof.number)?.minute.saturating_sub(errand.minute) > STALE_MINUTES;
        let is_old = |root| self.held().network().is_before_handover(root);
        let is_first_of_key = is_old(errand.root) && !is_old(proof.number);
        let has_payment = proof.leaf.unclaimed.items().next().is_some();
        let is_of_use = kind == ErrandKind::LostChain || is_fresher || is_first_of_key || has_payment;
        if is_of_use && proof.number > errand.root { Some(Item::NewerLeaf(errand.account, proof.number)) } else { None }
    }
}
