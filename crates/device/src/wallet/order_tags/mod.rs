//! Leaving each order's tag with its witness, and finding it again when the send has lost.
//!
//! The payer no longer knows who the witness was, so a search is flooded, and the tags come back along its path. A wallet
//! floods one only for a loser that a winner may have retried. About its other forgotten sends it asks each neighbour once.

mod book;
mod recoveries;
mod retried_incomes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_lattice::BlockId;
use kestrel_store::{Disk, Error, File};
use kestrel_sync::{Meter, Peer, Timer};
use kestrel_wallet::order_tag::{OrderTag, ShortHash};
use kestrel_wallet::{Owner, View};

pub use self::book::ORDER_TAGS_FILE;
use self::book::TagBook;
pub(super) use self::retried_incomes::PossibleRetry;
use crate::{Context, Message, Node, TagMessage, Wallet};

/// How many relays each try may cross. After the last, only a new link is asked, as far as in the first.
const RELAYS: [u8; 8] = [2, 8, 8, 64, 8, 64, 8, 64];
/// A neighbour may bring so many searches at once, and then one in each [`Timer::TagSearch`].
const BURST: u32 = 16;
const MOST_PATHS: usize = 256;
/// So many answers to one search are passed on.
const MOST_ANSWERS: u8 = 8;
/// A witness gets the tags of so many of the latest unsaved payments.
const MOST_LEFT: usize = 4 * TagMessage::MOST_TAGS;

pub(crate) struct OrderTags<F> {
    book: TagBook<F>,
    /// The latest searches, oldest first.
    paths: VecDeque<Path>,
    budgets: Meter,
    own: OwnSearch,
    /// The links on which the tags of recoveries have gone. None until the first poll.
    told: Option<BTreeSet<Peer>>,
    seals: retried_incomes::SealSearch,
    /// The unsaved payments whose tags have gone on each link.
    left: BTreeMap<Peer, BTreeSet<BlockId>>,
}

struct Path {
    search: ShortHash,
    /// None if the owner is searching.
    to_payer: Option<Peer>,
    answers: u8,
}

#[derive(Default)]
struct OwnSearch {
    wanted: BTreeSet<BlockId>,
    tries: usize,
    next_try: Duration,
    asked: BTreeSet<Peer>,
}

impl<F: File> OrderTags<F> {
    pub fn open(disk: &mut impl Disk<File = F>) -> Result<Self, Error> {
        let budgets = Meter::new(BURST, Timer::TagSearch.period());
        Ok(Self {
            book: TagBook::open(disk)?,
            paths: VecDeque::new(),
            budgets,
            own: OwnSearch::default(),
            told: None,
            seals: Default::default(),
            left: BTreeMap::new(),
        })
    }

    fn remember(&mut self, search: ShortHash, to_payer: Option<Peer>) {
        if self.paths.len() == MOST_PATHS {
            self.paths.pop_front();
        }
        self.paths.push_back(Path { search, to_payer, answers: 0 });
    }

    /// Sends a witness the tags of the owner's unsaved payments. A secret goes only to its payee.
    ///
    /// Each goes once on a link. A slow witness is asked again and again, and repeats would make its link slower still.
    pub fn leave_with<D>(&mut self, cx: &mut Context<D>, owner: &Owner, view: &dyn View, witness: Peer) {
        self.left.retain(|peer, _| cx.neighbours.contains_key(peer));
        let earlier = self.left.remove(&witness).unwrap_or_default();
        let (left, mut tags) = (self.left.entry(witness).or_default(), Vec::new());
        for send in owner.unsaved().skip(owner.unsaved().len().saturating_sub(MOST_LEFT)) {
            if !earlier.contains(send) {
                let Some((tag, [seal, secret])) = owner.order_tag(send).zip(owner.payees_tags(send)) else { continue };
                let is_payee = view.payment(send).is_some_and(|payment| payment.payee == cx.address_of(witness));
                tags.extend([tag, if is_payee { secret } else { seal }]);
            }
            left.insert(*send);
        }
        for tags in tags.chunks(TagMessage::MOST_TAGS) {
            cx.send(witness, Message::Tags(TagMessage::Keep(tags.to_vec())));
        }
    }
}

fn links<D>(cx: &Context<D>) -> BTreeSet<Peer> {
    cx.neighbours.keys().copied().filter(|peer| !peer.is_circuit()).collect()
}

impl<D: Disk> Wallet<D> {
    pub(crate) fn hear_tags(&mut self, node: &Node<D>, cx: &mut Context<D>, peer: Peer, message: TagMessage) {
        let tags = &mut self.order_tags;
        match message {
            TagMessage::Keep(new) => {
                let payer = cx.address_of(peer);
                let (hers, theirs): (Vec<_>, Vec<_>) = new.iter().partition(|tag| tag.is_recovery_of(&cx.identity.key));
                let kept = tags.book.keep(&mut cx.disk, &payer, &theirs);
                cx.note_sync(kept);
                if !hers.is_empty() {
                    self.keep_own_recoveries(node, cx, &hers);
                }
            }
            TagMessage::Search { search, relays_left, sends } => self.hear_search(cx, peer, search, relays_left, sends),
            TagMessage::Found(search, found) => match tags.paths.iter_mut().find(|path| path.search == search) {
                Some(Path { to_payer: None, .. }) => {
                    let (mut hers, owner) = (self.learn_tags(cx, &found), cx.identity.address());
                    hers.extend(found.iter().filter(|tag| self.order_tags.seals.wants(tag)));
                    let kept = self.order_tags.book.keep(&mut cx.disk, &owner, &hers);
                    cx.note_sync(kept);
                    if found.iter().any(|tag| self.order_tags.seals.wants(tag)) {
                        self.discharge_retried_incomes(cx, self.order_tags.seals.pairs.clone());
                    }
                }
                Some(Path { to_payer: Some(next), answers, .. })
                    if *answers < MOST_ANSWERS && cx.neighbours.contains_key(next) =>
                {
                    *answers += 1;
                    cx.send(*next, Message::Tags(TagMessage::Found(search, found)));
                }
                _ => {}
            },
        }
    }

    fn hear_search(
        &mut self,
        cx: &mut Context<D>,
        peer: Peer,
        search: ShortHash,
        relays_left: u8,
        mut sends: Vec<ShortHash>,
    ) {
        let tags = &mut self.order_tags;
        let is_repeat = tags.paths.iter().any(|path| path.search == search);
        if is_repeat || !tags.budgets.take(cx.clock.now(), cx.address_of(peer)) {
            return;
        }
        tags.remember(search, Some(peer));
        sends.sort_unstable();
        let found = tags.book.tags().filter(|tag| !tag.is_secret() && sends.binary_search(&tag.send).is_ok());
        let found = Vec::from_iter(found.take(TagMessage::MOST_TAGS).copied());
        if !found.is_empty() {
            cx.send(peer, Message::Tags(TagMessage::Found(search, found)));
        }
        // Only the payer can tell a true tag, so the search goes on.
        let Some(relays_left) = relays_left.checked_sub(1) else { return };
        for next in links(cx).into_iter().filter(|next| *next != peer) {
            cx.send(next, Message::Tags(TagMessage::Search { search, relays_left, sends: sends.clone() }));
        }
    }

    /// Gives the owner those of these tags that she wants, and returns the true ones.
    fn learn_tags(&mut self, cx: &Context<D>, tags: &[OrderTag]) -> Vec<OrderTag> {
        let Some(account) = &mut self.account else { return Vec::new() };
        let wanted = account.owner.untagged_sends().map(|send| (ShortHash::from(send.hash), *send));
        let (wanted, mut hers) = (BTreeMap::from_iter(wanted), Vec::new());
        for tag in tags {
            if let Some(send) = wanted.get(&tag.send)
                && account.owner.learn_tag(*send, tag)
            {
                hers.push(*tag);
                cx.clock.wake_after(Timer::FollowUp);
            }
        }
        hers
    }

    /// Tells the owner what her own notes say, and searches for the tags that she lacks.
    pub(crate) fn seek_orders(&mut self, node: &Node<D>, cx: &mut Context<D>) {
        self.exchange_recoveries(node, cx);
        self.search_for_seals(cx);
        let Some(account) = &mut self.account else { return };
        let noted = account.owner.sends_without_request().filter_map(|it| Some((*it, self.notes.get(it)?.request?)));
        for (send, request) in Vec::from_iter(noted) {
            account.owner.learn_request(send, request);
            cx.clock.wake_after(Timer::FollowUp);
        }
        let may_flood = account.owner.awaits_tags();
        if !self.order_tags.own.wanted.iter().eq(account.owner.untagged_sends()) {
            self.order_tags.own =
                OwnSearch { wanted: account.owner.untagged_sends().copied().collect(), ..OwnSearch::default() };
            let held = Vec::from_iter(self.order_tags.book.tags().copied());
            if !self.learn_tags(cx, &held).is_empty() {
                return;
            }
        }
        if !self.order_tags.own.wanted.is_empty() {
            self.search_for_tags(cx, may_flood);
        }
    }

    fn search_for_tags(&mut self, cx: &mut Context<D>, may_flood: bool) {
        let own = &mut self.order_tags.own;
        let (links, mut relays_left) = (links(cx), if may_flood { RELAYS[0] } else { 0 });
        if may_flood && !links.is_empty() && own.tries < RELAYS.len() && cx.clock.reached(own.next_try) {
            own.next_try = cx.clock.now() + Timer::TagSearch.period() * (1 << own.tries);
            cx.clock.wake_by(own.next_try);
            (relays_left, own.tries, own.asked) = (RELAYS[own.tries], own.tries + 1, BTreeSet::new());
        }
        let unasked = Vec::from_iter(links.difference(&own.asked).copied());
        own.asked = links;
        if unasked.is_empty() {
            return;
        }
        let mut search = ShortHash([0; 8]);
        cx.challenges.fill(&mut search.0);
        // If they do not all fit, each try starts at a random one.
        let mut sends = Vec::from_iter(own.wanted.iter().map(|send| ShortHash::from(send.hash)));
        sends.sort_by_key(|send| (*send < search, *send));
        sends.truncate(TagMessage::MOST_TAGS);
        for peer in unasked {
            cx.send(peer, Message::Tags(TagMessage::Search { search, relays_left, sends: sends.clone() }));
        }
        self.order_tags.remember(search, None);
    }
}
