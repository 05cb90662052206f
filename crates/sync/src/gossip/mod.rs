//! The live path: tell every neighbour what is new in a few bytes, and fetch each thing from just one of them.
//!
//! It is only an effort. Whatever it drops, or is tricked into ignoring, a [`crate::session`] finds.

mod brief;
mod extent;
mod item;
mod message;
mod untold;
mod withheld;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

pub use brief::Brief;
use extent::Extent;
pub use item::Item;
use kestrel_lattice::{BlockStore, Checkpoint, Lattice, Proof, Ref};
pub use message::{Answer, Message, Offence, Wish};
use untold::{NEAR, Untold};
use withheld::Withheld;

use crate::{BadRun, Peer, Role, Run};

/// News waits this long after the last that a peer was sent, so that a busy mesh sends few, full packets.
const TELL_EVERY: Duration = Duration::from_millis(300);
/// While checkpoints flow in a wide mesh, most news leaves with the word of the next one, or else after this long.
const LONGEST_BEAT: Duration = Duration::from_millis(1200);
/// How long a peer may leave all our questions unanswered before they go to others.
const PATIENCE: Duration = Duration::from_secs(4);
/// The most items asked of one peer at a time.
const WINDOW: usize = 128;
/// The most items remembered of one peer's news, and the most kept for it.
const BACKLOG: usize = 8192;
/// A checkpoint with more heads would not fit a message, and is left to a merge.
const MOST_HEADS: usize = 50_000;
/// Finding a checkpoint means hashing it, so only this many are heeded in one message.
const MOST_CHECKPOINTS: usize = 4;
/// An answer is sent once it holds this many blocks.
const ANSWER_SIZE: usize = 64;

/// One node's gossip with all its peers.
pub struct Gossip {
    role: Role,
    peers: BTreeMap<Peer, Neighbour>,
    fetching: BTreeMap<Item, Fetch>,
    extent: Extent,
    /// In a wide mesh, the neighbour that checkpoints are arriving from, who is therefore nearer the ledger.
    upstream: Option<Peer>,
    withheld: Withheld,
    /// How many checkpoints counted at the last beat, and when that was.
    beat: (u64, Duration),
    outbox: Vec<(Peer, Message)>,
}

#[derive(Default)]
struct Neighbour {
    aggregates: bool,
    /// It passes blocks on. One that does not is where they are going.
    relays: bool,
    untold: Untold,
    told_at: Option<Duration>,
    /// Some of its news should not wait for a beat.
    is_pressing: bool,
    is_on_hold: bool,
    /// What it has and we have not asked for yet.
    offered: VecDeque<Offered>,
    asked: BTreeSet<Item>,
    answered_at: Duration,
    /// It has left much of a window unanswered, which on a link that is up means that the link is full.
    is_choked: bool,
}

struct Offered {
    item: Item,
    hops: u8,
    /// Where to start, if a first try has shown that.
    from: Option<u32>,
}

#[derive(Default)]
struct Fetch {
    /// How many the item will have made.
    hops: u8,
    /// Who else has it.
    holders: Vec<Peer>,
}

impl Neighbour {
    fn queue(&mut self, item: Item, hops: u8, is_pressing: bool) {
        if self.untold.len() < BACKLOG {
            self.untold.add(item, hops);
            self.is_pressing |= is_pressing;
        }
    }
}

impl Gossip {
    /// Gossip with no peers.
    pub fn new(role: Role) -> Self {
        Self {
            role,
            peers: BTreeMap::new(),
            fetching: BTreeMap::new(),
            extent: Extent::default(),
            upstream: None,
            withheld: Withheld::default(),
            beat: Default::default(),
            outbox: Vec::new(),
        }
    }

    /// A link has come up.
    pub fn link_up(&mut self, peer: Peer, theirs: Role) {
        self.peers.insert(
            peer,
            Neighbour { aggregates: theirs.aggregates(), relays: theirs.relays_blocks(), ..Neighbour::default() },
        );
    }

    /// A link has gone down.
    pub fn link_down(&mut self, peer: Peer) {
        let Some(gone) = self.peers.remove(&peer) else { return };
        let begun = gone.offered.into_iter().filter(|offer| offer.from.is_some()).map(|offer| offer.item);
        for item in gone.asked.into_iter().chain(begun) {
            self.ask_another(item);
        }
    }

    /// Tells every peer, but the one that it came from, of something new.
    pub fn announce(&mut self, item: Item, from: Option<Peer>) {
        let Fetch { hops, holders } = self.fetching.remove(&item).unwrap_or_default();
        if hops <= NEAR {
            self.extent.count_near();
        }
        let is_withheld = hops > NEAR && self.upstream.is_some();
        if is_withheld {
            self.withheld.add((item, hops));
        }
        for (peer, neighbour) in &mut self.peers {
            let is_upward = !neighbour.relays || Some(*peer) == self.upstream;
            if Some(*peer) != from && !holders.contains(peer) && (is_upward || !is_withheld) {
                neighbour.queue(item, hops, is_upward);
            }
        }
    }

    /// This peer is waiting for some of its news, such as a payment to it.
    pub fn press(&mut self, peer: Peer) {
        self.peers.entry(peer).and_modify(|neighbour| neighbour.is_pressing = true);
    }

    /// Whether this block came live, and the neighbours have not been told of it.
    pub fn withholds(&self, at: Ref) -> bool {
        self.withheld.contains(at)
    }

    /// Keeps news from a peer for now, or lets it go again.
    pub fn hold(&mut self, peer: Peer, is_on_hold: bool) {
        self.peers.entry(peer).and_modify(|neighbour| neighbour.is_on_hold = is_on_hold);
    }

    /// A round with this peer begins, and covers any news that is on hold. It does not cover `besides`.
    pub fn cover(&mut self, peer: Peer, besides: impl Iterator<Item = Item>) {
        let Some(neighbour) = self.peers.get_mut(&peer) else { return };
        if neighbour.is_on_hold {
            neighbour.untold = Untold::default();
        }
        besides.for_each(|item| neighbour.untold.add(item, 0));
    }

    /// Notes that a peer holds these, and will fetch those that we lack.
    pub fn offer(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        peer: Peer,
        items: impl IntoIterator<Item = (Item, u8)>,
    ) {
        let Some(neighbour) = self.peers.get_mut(&peer) else { return };
        for (item, hops) in items {
            neighbour.untold.remove(&item);
            // The feed brings the checkpoints ahead far more cheaply. One that is not ahead may be a rival.
            let is_fed = matches!(item, Item::Checkpoint { number, .. } if number > lattice.last_checkpoint().0);
            if neighbour.offered.len() < BACKLOG
                && (self.role.chases_checkpoints() || !is_fed)
                && !item.is_held(lattice)
            {
                neighbour.offered.push_back(Offered { item, hops: hops.saturating_add(1), from: None });
            }
        }
    }

    /// How many items that this peer offered are still to be fetched from it.
    pub fn backlog(&self, peer: Peer) -> usize {
        self.peers.get(&peer).map_or(0, |neighbour| neighbour.offered.len() + neighbour.asked.len())
    }

    /// Whether a peer has more news than can be fetched this way. If so, what it has offered is left to a merge.
    pub fn give_up_if_swamped(&mut self, peer: Peer, most: usize) -> bool {
        let is_long = self.backlog(peer) > most;
        let Some(neighbour) = self.peers.get_mut(&peer).filter(|neighbour| is_long || neighbour.is_choked) else {
            return false;
        };
        neighbour.is_choked = false;
        for Offered { item, .. } in std::mem::take(&mut neighbour.offered).into_iter().filter(|it| it.from.is_some()) {
            self.ask_another(item);
        }
        true
    }

    /// Handles a peer's message. Whatever is new and authentic in it is inserted.
    pub fn receive(
        &mut self,
        now: Duration,
        lattice: &mut Lattice<impl BlockStore>,
        peer: Peer,
        message: Message,
    ) -> Result<(), Offence> {
        let mut checkpoints = 0;
        let mut heeds = |item: &Item| {
            checkpoints += usize::from(matches!(item, Item::Checkpoint { .. }));
            matches!(item, Item::Head { .. }) || checkpoints <= MOST_CHECKPOINTS
        };
        match message {
            Message::Have(items) => {
                self.offer(lattice, peer, items.into_iter().filter(|(item, _)| heeds(item)).take(2 * BACKLOG))
            }
            Message::Want(mut wants) => {
                wants.retain(|(item, _)| heeds(item));
                self.answer(lattice, peer, &wants);
            }
            Message::Runs(mut runs) => {
                runs.retain(|(item, _)| heeds(item));
                runs.iter().for_each(|(item, _)| self.answered(peer, item, now));
                self.take_runs(lattice, peer, runs)?;
            }
            Message::Checkpoint(checkpoint) => {
                if !checkpoint.is_authentic(lattice.network()) {
                    return Err(Offence::Checkpoint);
                }
                let item = Item::checkpoint(lattice, &checkpoint);
                self.answered(peer, &item, now);
                if lattice.insert_checkpoint(&checkpoint) {
                    self.announce(item, Some(peer));
                }
                self.fetching.remove(&item);
            }
        }
        Ok(())
    }

    /// The messages that are due. `upstream` is the neighbour that checkpoints are arriving from, if they are.
    pub fn poll(
        &mut self,
        now: Duration,
        lattice: &Lattice<impl BlockStore>,
        upstream: Option<Peer>,
    ) -> Vec<(Peer, Message)> {
        let is_wide = self.extent.is_wide(lattice.len());
        self.upstream = upstream.filter(|_| is_wide);
        self.tell(lattice, now, upstream.is_some());
        let silent = self.peers.values_mut().filter(|neighbour| now > neighbour.answered_at + PATIENCE);
        let unanswered = silent.flat_map(|neighbour| {
            neighbour.is_choked |= neighbour.asked.len() > WINDOW / 2;
            std::mem::take(&mut neighbour.asked)
        });
        for item in unanswered.collect::<Vec<_>>() {
            self.ask_another(item);
        }
        for (&peer, neighbour) in &mut self.peers {
            if neighbour.asked.is_empty() {
                neighbour.answered_at = now;
            }
            let mut wants = Vec::new();
            while neighbour.asked.len() < WINDOW
                && let Some(Offered { item, hops, from }) = neighbour.offered.pop_front()
            {
                if item.is_held(lattice) {
                    if from.is_some() {
                        self.fetching.remove(&item);
                    }
                } else if let (Some(Fetch { holders, .. }), None) = (self.fetching.get_mut(&item), from) {
                    if !holders.contains(&peer) && !neighbour.asked.contains(&item) {
                        holders.push(peer);
                    }
                } else {
                    self.fetching.entry(item).or_insert(Fetch { hops, holders: Vec::new() });
                    // Answers come in order, so what is asked for already need not be asked for again.
                    let coming = neighbour.asked.range(..item).next_back().and_then(|earlier| item.after(earlier));
                    neighbour.asked.insert(item);
                    let first_try =
                        || Wish { from: item.first_missing(lattice).max(coming.unwrap_or(0)), whole: false };
                    wants.push((item, from.map_or_else(first_try, |from| Wish { from, whole: true })));
                }
            }
            if !wants.is_empty() {
                self.outbox.push((peer, Message::Want(wants)));
            }
        }
        std::mem::take(&mut self.outbox)
    }

    fn tell(&mut self, lattice: &Lattice<impl BlockStore>, now: Duration, is_fed: bool) {
        let (is_sparing, counted) = (self.upstream.is_some(), lattice.last_checkpoint().0);
        for (item, hops) in self.withheld.release(lattice, now, is_sparing) {
            let others = self.peers.values_mut().filter(|neighbour| neighbour.relays);
            others.for_each(|neighbour| neighbour.queue(item, hops, true));
        }
        let is_beat = counted != self.beat.0 || now >= self.beat.1 + LONGEST_BEAT;
        if is_beat {
            self.beat = (counted, now);
        }
        for (&peer, neighbour) in &mut self.peers {
            let has_rested = neighbour.told_at.is_none_or(|at| now >= at + TELL_EVERY);
            let is_due = is_sparing && is_beat || has_rested && (!is_sparing || neighbour.is_pressing);
            if is_due && !neighbour.is_on_hold && neighbour.untold.len() > 0 {
                let news = neighbour.untold.take(lattice, self.role.relays_blocks(), is_fed);
                (neighbour.told_at, neighbour.is_pressing) = (Some(now), neighbour.untold.len() > 0);
                self.outbox.extend((!news.is_empty()).then_some((peer, Message::Have(news))));
            }
        }
    }

    fn answer(&mut self, lattice: &Lattice<impl BlockStore>, peer: Peer, wants: &[(Item, Wish)]) {
        let aggregates = self.peers.get(&peer).is_some_and(|neighbour| neighbour.aggregates);
        let mut wants: Vec<_> =
            wants.iter().take(WINDOW).map(|(item, wish)| (item.find_block(lattice), item, wish)).collect();
        // In order of arrival, so that a brief can name the blocks of those before it.
        wants.sort_unstable_by_key(|(head, ..)| *head);
        let (mut runs, mut size) = (Vec::new(), 0);
        for (head, item, wish) in wants {
            let stands_alone = |whole: &Checkpoint| whole.is_signed() && whole.heads.len() <= MOST_HEADS;
            if let Some(checkpoint) = item.find_checkpoint(lattice).filter(stands_alone) {
                self.outbox.push((peer, Message::Checkpoint(checkpoint)));
                continue;
            }
            let Some((head, mut run)) = head.and_then(|head| Some((head, Run::towards(lattice, head, wish.from)?)))
            else {
                runs.push((*item, Answer::Nothing));
                continue;
            };
            if let (Some(Proof::Signed(signed)), false) = (&mut run.proof, aggregates) {
                signed.bls = None;
            }
            size += run.bodies.len();
            let may_shorten = !wish.whole && run.seq + run.bodies.len() as u32 > lattice.record(head).seq;
            let brief = may_shorten.then(|| Brief::of(lattice, &run)).flatten();
            runs.push((*item, brief.map_or(Answer::Whole(run), Answer::Brief)));
            if size >= ANSWER_SIZE {
                self.outbox.push((peer, Message::Runs(std::mem::take(&mut runs))));
                size = 0;
            }
        }
        if !runs.is_empty() {
            self.outbox.push((peer, Message::Runs(runs)));
        }
    }

    /// An answer that comes after our patience has run out is still taken, or a very slow link would carry nothing.
    fn answered(&mut self, peer: Peer, item: &Item, now: Duration) {
        if let Some(neighbour) = self.peers.get_mut(&peer)
            && neighbour.asked.remove(item)
        {
            neighbour.answered_at = now;
        }
    }

    fn take_runs(
        &mut self,
        lattice: &mut Lattice<impl BlockStore>,
        peer: Peer,
        answers: Vec<(Item, Answer)>,
    ) -> Result<(), BadRun> {
        let (known, mut earlier) = (lattice.len(), brief::Earlier::default());
        let expand = |(item, answer)| match (answer, item) {
            (Answer::Brief(brief), Item::Head { account, seq, .. }) => {
                (item, true, brief.expand(lattice, &account, seq, &mut earlier))
            }
            (Answer::Whole(run), _) => (item, false, Some(run)),
            _ => (item, false, None),
        };
        let runs: Vec<(Item, bool, Option<Run>)> = answers.into_iter().map(expand).collect();
        let mut results = Run::admit(lattice, runs.iter().filter_map(|(.., run)| run.as_ref())).into_iter();
        let mut outcome = Ok(());
        for (item, is_guess, run) in &runs {
            let again_from = match run.as_ref().and_then(|run| Some((run, results.next()?))) {
                Some((run, Ok(last))) => {
                    if last.0 >= known {
                        self.announce(Item::head(lattice, last), Some(peer));
                    }
                    Some(run.seq + run.bodies.len() as u32)
                }
                _ if *is_guess => Some(item.first_missing(lattice)),
                Some((run, Err(BadRun::Unrooted))) => Some(run.earlier_start(lattice)),
                Some((_, Err(BadRun::Unchecked))) | None => None,
                Some((_, Err(offence))) => {
                    outcome = Err(offence);
                    None
                }
            };
            match (again_from, self.peers.get_mut(&peer)) {
                _ if item.is_held(lattice) => _ = self.fetching.remove(item),
                (Some(from), Some(neighbour)) if neighbour.offered.len() < 2 * BACKLOG => {
                    neighbour.offered.push_front(Offered { item: *item, hops: 0, from: Some(from) })
                }
                _ => self.ask_another(*item),
            }
        }
        outcome
    }

    fn ask_another(&mut self, item: Item) {
        let Fetch { hops, holders } = self.fetching.remove(&item).unwrap_or_default();
        for peer in holders {
            if let Some(neighbour) = self.peers.get_mut(&peer) {
                neighbour.offered.push_front(Offered { item, hops, from: None });
            }
        }
    }
}
