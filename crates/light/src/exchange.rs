//! Offers, wants and supplies between a light wallet and its neighbours, as in Bitcoin's `inv` and `getdata`.
//!
//! It is how blocks spread where no route reaches a certified node, how proofs of conflicts reach everybody, and how a witness
//! fetches what it lacks. Nothing is supplied unasked, so each device decides what it spends its radio and its room on.
//! Items of one kind are asked for in the order in which they were offered.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_lattice::{Address, BlockId};
use kestrel_proof::{Evidence, HeldChains, StateRoot};
use kestrel_sync::{Clock, Meter, Peer, Timer};

use crate::item_queue::ItemQueue;
use crate::message::MOST_OFFERED;
use crate::relay::kilobytes;
use crate::server::STEPS_A_BYTE;
use crate::{Item, Message, Want};

/// So many requests may be open on a link, each way.
const WINDOW: usize = 8;
/// No further chain is asked for only to carry it while so many blocks are on their way, which is about a second of a link.
const CARRIED_BLOCKS_IN_FLIGHT: u32 = 256;
/// So many of a link's offers are remembered.
const MOST_REMEMBERED: usize = 8192;
/// The kilobytes that are supplied to one key: at once, and then in a second.
const SUPPLIED_KB: (u32, u32) = (8 << 10, 16);

/// A device, as its exchange sees it.
pub trait Host {
    /// Whether it still lacks an item, and would take it from this neighbour. One that `is_needed` was not merely offered.
    fn wants(&self, from: &Address, item: &Item, is_needed: bool) -> bool;

    /// See [`Want::known`].
    fn known(&self, item: &Item) -> Option<BlockId>;

    /// What an [`Item::ProofPage`] need not bring.
    fn held_chains(&self) -> HeldChains {
        HeldChains::default()
    }

    /// The evidence for a neighbour's request. `held` is what came before a request for an [`Item::ProofPage`].
    fn supply(&self, want: &Want, held: &HeldChains) -> Evidence;

    /// How many blocks it has read to supply that. A store that is small need not count.
    fn steps(&self) -> u64 {
        0
    }
}

/// One device's exchanges with all its neighbours.
pub struct Exchange {
    links: BTreeMap<Peer, Link>,
    supplied: Meter,
}

struct Link {
    address: Address,
    is_light: bool,
    offers: ItemQueue<()>,
    offered_at: Option<Duration>,
    /// What it has been offered by [`Exchange::offer_once`].
    offered_once: BTreeSet<Item>,
    /// What it may be asked for.
    available: ItemQueue<Fetch>,
    /// What it has been asked for, and when.
    asked: BTreeMap<Item, (Fetch, Duration)>,
    /// What it has asked for.
    wants: VecDeque<Want>,
    /// What it holds, for the next of those that is an [`Item::ProofPage`].
    held: HeldChains,
    /// It has asked for the owner's chain below this sequence number.
    own_height: u32,
    /// The number of the last state root that it was sent, and when.
    root: Option<(u64, Duration)>,
}

/// The items that some link has lately been asked for, each with the time of the first such request.
type Awaited = BTreeMap<Item, Duration>;

#[derive(Clone, Copy, Default)]
struct Fetch {
    is_needed: bool,
    /// The end of the last page, for a chain that takes several.
    after: Option<BlockId>,
    /// About how many blocks of a chain it has been asked for.
    blocks: u32,
}

impl Default for Exchange {
    fn default() -> Self {
        Self { links: BTreeMap::new(), supplied: Meter::new(SUPPLIED_KB.0, Duration::from_secs(1) / SUPPLIED_KB.1) }
    }
}

impl Exchange {
    /// A link has a light wallet at one end or both. `is_light` says whether the neighbour is one.
    pub fn link_up(&mut self, peer: Peer, address: Address, is_light: bool) {
        let (offers, offered_at, offered_once, available, asked, wants, held, own_height, root) = Default::default();
        let link = Link {
            address,
            is_light,
            offers,
            offered_at,
            offered_once,
            available,
            asked,
            wants,
            held,
            own_height,
            root,
        };
        self.links.insert(peer, link);
    }

    /// A link has gone down.
    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
    }

    /// Whether this is such a link.
    pub fn has_link(&self, peer: Peer) -> bool {
        self.links.contains_key(&peer)
    }

    /// All the neighbours, with their addresses.
    pub fn links(&self) -> impl Iterator<Item = (Peer, Address)> {
        self.links.iter().map(|(peer, link)| (*peer, link.address))
    }

    /// The neighbours that are light wallets, with their addresses.
    pub fn light_links(&self) -> impl Iterator<Item = (Peer, Address)> {
        self.links.iter().filter(|(_, link)| link.is_light).map(|(peer, link)| (*peer, link.address))
    }

    /// Offers items to one neighbour.
    pub fn offer(&mut self, peer: Peer, items: impl IntoIterator<Item = Item>) {
        if let Some(link) = self.links.get_mut(&peer) {
            items.into_iter().for_each(|item| link.offer(item));
        }
    }

    /// Offers an item to one neighbour, unless it remembers doing so on this link.
    pub fn offer_once(&mut self, peer: Peer, item: Item) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        if link.offered_once.len() >= MOST_REMEMBERED {
            link.offered_once.clear();
        }
        if link.offered_once.insert(item) {
            link.offer(item);
        }
    }

    /// Offers an item to every neighbour.
    pub fn offer_to_all(&mut self, item: Item) {
        self.links.values_mut().for_each(|link| link.offer(item));
    }

    /// Offers an item to every neighbour but one.
    pub fn offer_to_others(&mut self, except: Peer, item: Item) {
        self.links.iter_mut().filter(|(peer, _)| **peer != except).for_each(|(_, link)| link.offer(item));
    }

    /// Asks a neighbour for an item that it has not offered.
    pub fn fetch(&mut self, peer: Peer, item: Item) {
        if let Some(link) = self.links.get_mut(&peer)
            && !link.asked.contains_key(&item)
            && link.available.len() < MOST_REMEMBERED + WINDOW
        {
            link.available.push_back(item).is_needed = true;
        }
    }

    /// Whether a neighbour has been asked for an item, or is about to be asked for its next page.
    pub fn is_fetching(&self, peer: Peer, item: &Item) -> bool {
        self.links.get(&peer).is_some_and(|link| link.asked.contains_key(item) || link.available.contains(item))
    }

    /// Takes a neighbour's offer.
    pub fn hear_offer(&mut self, peer: Peer, items: &[Item]) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        for item in items {
            link.offers.remove(item);
            if link.available.len() < MOST_REMEMBERED {
                link.available.push_back(*item);
            }
        }
    }

    /// Takes a neighbour's request.
    pub fn hear_want(&mut self, peer: Peer, want: Want) {
        if let Some(link) = self.links.get_mut(&peer) {
            if link.wants.len() == 2 * WINDOW {
                link.wants.pop_front();
            }
            link.wants.push_back(want);
        }
    }

    /// A neighbour has asked for the owner's chain up to this block.
    pub fn note_own_chain_wanted(&mut self, peer: Peer, last: &BlockId) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.own_height = last.seq.saturating_add(1);
        }
    }

    /// How much of that chain it has asked for. Her next payment need not bring that again.
    pub fn own_height_at(&self, peer: Peer) -> u32 {
        self.links.get(&peer).map_or(0, |link| link.own_height)
    }

    /// Takes a neighbour's word on the chains that it holds.
    pub fn hear_holding(&mut self, peer: Peer, held: HeldChains) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.held = held;
        }
    }

    /// Takes note of a neighbour's answer. Returns whether the item was needed, or None if it was not asked for.
    pub fn hear_supply(&mut self, peer: Peer, item: &Item, page_end: Option<BlockId>) -> Option<bool> {
        let link = self.links.get_mut(&peer)?;
        let (fetch, _) = link.asked.remove(item)?;
        if let (Item::Chain(id), Some(end)) = (item, page_end)
            && end.account == id.account
            && end.seq < id.seq
            && fetch.after.is_none_or(|after| after.seq < end.seq)
        {
            *link.available.push_front(*item) = Fetch { after: Some(end), ..fetch };
        }
        Some(fetch.is_needed)
    }

    /// The messages that are due. `root` is the newest state root that the device has.
    pub fn poll(&mut self, clock: &Clock, host: &impl Host, root: Option<StateRoot>) -> Vec<(Peer, Message)> {
        let mut awaited = Awaited::new();
        for (item, (_, at)) in self.links.values().flat_map(|link| &link.asked) {
            // A slow answer is still taken, but the item is asked of others meanwhile.
            if !clock.expired(Timer::ItemRequest, *at) {
                awaited.entry(*item).and_modify(|first| *first = (*first).min(*at)).or_insert(*at);
            }
        }
        let mut out = Vec::new();
        for (&peer, link) in &mut self.links {
            let mut messages = Vec::from_iter(link.tell_root(clock, root));
            messages.extend(link.take_offers(clock));
            messages.extend(link.ask(clock, host, &mut awaited));
            while self.supplied.left(clock.now(), &link.address) > 0
                && let Some(want) = link.wants.pop_front()
            {
                let is_page = matches!(want.item, Item::ProofPage(_));
                let held = if is_page { std::mem::take(&mut link.held) } else { HeldChains::default() };
                let (first_step, evidence) = (host.steps(), host.supply(&want, &held));
                let work = (host.steps() - first_step) / STEPS_A_BYTE;
                self.supplied.spend(clock.now(), link.address, kilobytes(evidence.bytes() + work as usize));
                messages.push(Message::Supply(want.item, evidence));
            }
            if !link.wants.is_empty() {
                clock.wake_after(Timer::Retry);
            }
            out.extend(messages.into_iter().map(|message| (peer, message)));
        }
        out
    }
}

impl Link {
    fn offer(&mut self, item: Item) {
        self.offers.push_back(item);
    }

    fn tell_root(&mut self, clock: &Clock, root: Option<StateRoot>) -> Option<Message> {
        let root = root?;
        if self.root.is_some_and(|(number, at)| number >= root.number || !clock.expired(Timer::RootToWallet, at)) {
            return None;
        }
        self.root = Some((root.number, clock.now()));
        Some(Message::Root(root))
    }

    fn take_offers(&mut self, clock: &Clock) -> Vec<Message> {
        let Some((first, ())) = self.offers.iter().next() else { return Vec::new() };
        let is_urgent = matches!(first, Item::Conflict(_) | Item::Payment(_));
        if !is_urgent && self.offered_at.is_some_and(|at| !clock.expired(Timer::Offer, at)) {
            return Vec::new();
        }
        self.offered_at = Some(clock.now());
        let offers = Vec::from_iter(std::mem::take(&mut self.offers).iter().map(|(item, ())| *item));
        offers.chunks(MOST_OFFERED).map(|items| Message::Offer(items.to_vec())).collect()
    }

    fn awaits_segment_before(&self, clock: &Clock, id: &BlockId) -> bool {
        let earlier = Item::Chain(BlockId { account: id.account, ..BlockId::FIRST })..Item::Chain(*id);
        self.asked.range(earlier).any(|(_, (_, at))| !clock.expired(Timer::ItemRequest, *at))
    }

    /// Whether one more chain to carry would hold up something that is needed, now or in the next seconds.
    fn is_busy(&self, clock: &Clock) -> bool {
        let open = self.asked.values().filter(|(_, at)| !clock.expired(Timer::ItemRequest, *at));
        let blocks = open.map(|(fetch, _)| if fetch.is_needed { CARRIED_BLOCKS_IN_FLIGHT } else { fetch.blocks });
        blocks.fold(0, u32::saturating_add) >= CARRIED_BLOCKS_IN_FLIGHT
    }

    /// The proof of one payment brings its payer's chain, so the request for another waits and starts where that one ends.
    fn awaits_payment_by(&self, clock: &Clock, payer: Address) -> bool {
        let is_by_payer = |item: &Item| matches!(item, Item::Payment(send) if send.account == payer);
        self.asked.iter().any(|(item, (_, at))| is_by_payer(item) && !clock.expired(Timer::ItemRequest, *at))
    }

    fn ask(&mut self, clock: &Clock, host: &impl Host, awaited: &mut Awaited) -> Vec<Message> {
        if self.asked.len() >= WINDOW && !self.available.is_empty() {
            self.asked.retain(|_, (_, at)| !clock.expired(Timer::ItemRequest, *at));
        }
        let (mut messages, mut done) = (Vec::new(), Vec::new());
        let mut is_held_up = self.available.iter().any(|(item, _)| matches!(item, Item::ProofPage(_)));
        for (item, fetch) in self.available.iter() {
            if self.asked.len() >= WINDOW {
                break;
            }
            // A chain's next segment starts where the last one ends, and those after it may need its money.
            if let Item::Chain(id) = item
                && !fetch.is_needed
            {
                is_held_up = is_held_up || self.awaits_segment_before(clock, id) || self.is_busy(clock);
                if is_held_up {
                    continue;
                }
            }
            // A neighbour that offers an item and stalls must not hold up one that somebody waits for.
            let is_turn = match (item, awaited.get(item)) {
                (Item::Payment(send), _) => !self.awaits_payment_by(clock, send.account),
                (_, None) => true,
                (Item::Conflict(_), Some(first)) => clock.expired(Timer::ConflictRequest, *first),
                (_, Some(_)) => fetch.is_needed,
            };
            if !host.wants(&self.address, item, fetch.is_needed) {
                done.push(*item);
            } else if is_turn {
                done.push(*item);
                awaited.entry(*item).or_insert(clock.now());
                let known = fetch.after.or_else(|| host.known(item));
                let blocks = match item {
                    Item::Chain(id) => id.seq.saturating_sub(known.map_or(0, |known| known.seq)),
                    _ => 0,
                };
                self.asked.insert(*item, (Fetch { blocks, ..*fetch }, clock.now()));
                clock.wake_after(Timer::ItemRequest);
                if let Item::ProofPage(_) = item {
                    messages.push(Message::Holding(host.held_chains()));
                }
                messages.push(Message::Want(Want { item: *item, known }));
            }
        }
        done.iter().for_each(|item| self.available.remove(item));
        messages
    }
}
