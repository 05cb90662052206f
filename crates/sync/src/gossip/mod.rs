//! Moving blocks one account at a time: each node announces what is new, and fetches what it lacks from one peer.
//!
//! Announcements use short names and may be dropped. Whatever is *needed* is asked for by its whole id, which always
//! works, at any length. `docs/protocol.md` has the steps.
//!
//! | File | Idea |
//! |---|---|
//! | `name`, `compact` | short forms of a block's id and of a run |
//! | `announce` | whom to tell of a new block, and when |
//! | `upload` | when to send the ledger a block unasked |
//! | `reannounce` | telling a busy ledger of the blocks that are not final |
//! | `fetch` | which peer to ask for which block |
//! | `serve` | answering such a request |
//! | `admit`, `orphans` | taking in the answer, and what it lacks |
//! | `checkpoints` | each peer's last checkpoint, and fetching one that does not come by itself |
//! | `sources` | fetching the sends that waiting receives name |
//! | `refusals` | passing on that an account's blocks have been refused |

mod admit;
mod announce;
mod checkpoints;
mod compact;
mod fetch;
mod message;
mod name;
mod orphans;
mod reannounce;
mod refusals;
mod serve;
mod sources;
mod upload;

use std::collections::BTreeSet;

use admit::Admission;
use announce::{Announcer, News};
use checkpoints::Checkpoints;
pub use checkpoints::{MOST_HEADS, rival_checkpoints};
pub use compact::CompactRun;
use fetch::Fetcher;
use kestrel_lattice::{Address, BlockId, BlockStore, Lattice, Ref};
pub use message::{Answer, Form, Message, Offence, Want};
pub use name::Name;
use refusals::Refusals;
use sources::Sources;
pub use sources::missing_funds;

use crate::cap::Reserves;
use crate::{BadRun, Clock, Peer, Role, Run, feed};

/// The most requests for blocks that are open with one peer.
const WINDOW: usize = 128;
/// The most blocks that are queued for one peer: to be announced, to be asked for, or as needed.
const BACKLOG: usize = 8192;

/// One node's gossip with all its peers.
pub struct Gossip {
    role: Role,
    announcer: Announcer,
    fetcher: Fetcher,
    checkpoints: Checkpoints,
    sources: Sources,
    refusals: Refusals,
    paused: BTreeSet<Peer>,
    /// The next slice of a bundle will bring most of the sources that are missing.
    pub awaits_slice: bool,
    for_payees: Vec<(Ref, Peer)>,
    out: Vec<(Peer, Message)>,
}

/// Where a message came from.
#[derive(Debug, Clone, Copy)]
pub struct Sender {
    /// The link.
    pub peer: Peer,
    /// How many more blocks of its own account that key's budget allows.
    pub allowance: u64,
}

impl Gossip {
    /// Gossip with no peers. `seed` is secret.
    pub fn new(role: Role, seed: &[u8; 32]) -> Self {
        Self {
            role,
            announcer: Announcer::new(role, seed),
            fetcher: Fetcher::default(),
            checkpoints: Checkpoints::new(role),
            sources: Sources::new(),
            refusals: Refusals::default(),
            paused: BTreeSet::new(),
            awaits_slice: false,
            for_payees: Vec::new(),
            out: Vec::new(),
        }
    }

    /// A link has come up to the node with this address and role.
    pub fn link_up(&mut self, clock: &Clock, peer: Peer, address: Address, role: Role) {
        self.announcer.link_up(peer, address, role);
        self.fetcher.link_up(peer, address);
        self.checkpoints.link_up(clock.now(), peer);
        self.sources.link_up(peer);
        self.refusals.link_up(peer);
    }

    /// A link has gone down.
    pub fn link_down(&mut self, peer: Peer) {
        self.announcer.link_down(peer);
        self.fetcher.links.remove(&peer);
        self.checkpoints.link_down(peer);
        self.sources.link_down(peer);
        self.refusals.link_down(peer);
        self.paused.remove(&peer);
    }

    /// Tells every peer, but the one that it came from, of a new block that has a proof.
    pub fn announce(&mut self, at: Ref, from: Option<Peer>) {
        // What a peer has brought in some other way is old news, and may have come any distance.
        let hops = if from.is_some() { u8::MAX } else { 0 };
        self.announcer.add(News { at, hops, holders: from.into_iter().collect() });
    }

    /// The held blocks that have come as [`Answer::ForPayee`] since the last call, each with its link.
    pub fn take_for_payees(&mut self) -> Vec<(Ref, Peer)> {
        std::mem::take(&mut self.for_payees)
    }

    /// Asks a peer for a block by its whole id, and for all that it takes to check and hold it.
    pub fn fetch(&mut self, peer: Peer, id: BlockId) {
        self.fetcher.fetch(peer, id);
    }

    /// Whether that is still going on.
    pub fn is_fetching(&self, peer: Peer, id: BlockId) -> bool {
        self.fetcher.is_fetching(peer, id)
    }

    /// Asks a peer again for the missing sources that it did not have. It will not announce those of a capped account.
    pub fn ask_again_for_sources(&mut self, peer: Peer) {
        self.sources.ask_again(peer);
    }

    /// Whether a run of this account was refused lately, since it had no room under its caps.
    pub fn is_capped(&self, clock: &Clock, account: &Address) -> bool {
        self.fetcher.capped.contains(clock.now(), account)
    }

    /// What claimants may still bring past their payers' caps.
    pub fn reserves(&mut self) -> &mut Reserves {
        &mut self.fetcher.reserves
    }

    /// Keeps announcements from a peer that is catching up in some other way, or lets them go again.
    pub fn hold(&mut self, peer: Peer, is_on_hold: bool) {
        self.announcer.hold(peer, is_on_hold);
    }

    /// Says whether this peer is the ledger, and is keeping this node waiting for a session.
    pub fn note_kept_waiting(&mut self, clock: &Clock, peer: Peer, is_waiting: bool) {
        self.announcer.note_kept_waiting(clock, peer, is_waiting);
    }

    /// Drops the announcements that are on hold, since the peer is about to learn of those blocks anyway.
    pub fn drop_held(&mut self, peer: Peer) {
        self.announcer.drop_held(peer);
    }

    /// Says whether this node is catching up from a peer in some other way. If so, it is not asked for checkpoints or
    /// for missing sources, which are most likely on their way.
    pub fn pause(&mut self, peer: Peer, is_paused: bool) {
        if !is_paused {
            self.paused.remove(&peer);
        } else if self.paused.insert(peer) {
            self.fetcher.drop_anchored(peer);
        }
    }

    /// Keeps news of the last checkpoint from a peer that is about to be pushed it, or lets that go again.
    pub fn withhold_tip(&mut self, peer: Peer, is_withheld: bool) {
        self.checkpoints.withhold_tip(peer, is_withheld);
    }

    /// What [`Gossip::pause`] last said.
    pub fn is_paused(&self, peer: Peer) -> bool {
        self.paused.contains(&peer)
    }

    /// Whether a peer has announced over `most` blocks that are still to be fetched. If so they are forgotten, and the
    /// caller must get them in some cheaper way.
    pub fn drop_backlog(&mut self, peer: Peer, most: usize) -> bool {
        self.fetcher.drop_backlog(peer, most)
    }

    /// Whether this peer is the ledger, and its checkpoints are coming several at a time.
    pub fn is_paced(&self, peer: Peer) -> bool {
        self.announcer.is_paced(peer)
    }

    /// Whether this peer is the ledger, and is sent this block unasked although it has paused the gossip.
    pub fn is_sent_past_hold(&self, lattice: &Lattice<impl BlockStore>, peer: Peer, at: Ref) -> bool {
        self.announcer.is_sent_past_hold(lattice, peer, at)
    }

    /// Whether this block has been announced only towards the ledger.
    pub fn is_deferred(&self, at: Ref) -> bool {
        self.announcer.is_deferred(at)
    }

    /// The number of a peer's last checkpoint that counts, by its own word, once it has said.
    pub fn tip(&self, peer: Peer) -> Option<u64> {
        self.checkpoints.tip(peer)
    }

    /// The number of the next checkpoint, if that or a later one has been held for a while and none has counted.
    pub fn uncounted_checkpoint(&self) -> Option<u64> {
        self.checkpoints.uncounted()
    }

    /// Handles a peer's message. Whatever is new and authentic in it is inserted.
    pub fn receive<S: BlockStore>(
        &mut self,
        clock: &Clock,
        lattice: &mut Lattice<S>,
        sender: Sender,
        message: Message,
    ) -> Result<(), Offence> {
        let peer = sender.peer;
        let Some(link) = self.fetcher.links.get(&peer) else { return Ok(()) };
        match message {
            Message::Have(names) => {
                for (name, hops) in names {
                    match name.find(lattice) {
                        Some(at) => self.announcer.cancel(peer, at, &name),
                        None => self.fetcher.offer(clock.now(), peer, name, hops.saturating_add(1)),
                    }
                }
            }
            Message::Want(wants) => {
                self.announcer.note_wanted(peer, wants.len());
                let answers = serve::answer(lattice, &wants, Role::of(lattice.network(), &link.address));
                self.out.extend(answers.into_iter().map(|answer| (peer, answer)));
            }
            Message::Runs(answers) => {
                if self.role == Role::Ledger {
                    let is_held = |name: &&Name| matches!(name, Name::Short { .. }) && name.find(lattice).is_some();
                    let held = answers.iter().map(|(name, _)| name).filter(is_held);
                    let held = Vec::from_iter(held.map(|name| (*name, u8::MAX)));
                    if !held.is_empty() {
                        self.out.push((peer, Message::Have(held)));
                    }
                }
                let pushed = answers.iter().find(|(_, answer)| matches!(answer, Answer::ForPayee(_))).map(|it| it.0);
                self.admit(clock, lattice, sender, |it| it.take_answers(answers))?;
                self.for_payees.extend(pushed.and_then(|name| name.find(lattice)).map(|at| (at, peer)));
            }
            Message::Refused { opens, block } => {
                self.admit(clock, lattice, sender, |it| it.take_refused(opens, *block))?
            }
            Message::Tip { number, hash } => {
                self.out.extend(self.checkpoints.hear_tip(clock, lattice, peer, (number, hash)).map(|ask| (peer, ask)))
            }
            Message::WantCheckpoints { from, most_heads } => {
                self.out.push((peer, checkpoints::answer(lattice, from, most_heads)))
            }
            Message::Checkpoints(checkpoints) => {
                self.checkpoints.take(clock, lattice, &mut self.fetcher, peer, &checkpoints)?
            }
        }
        Ok(())
    }

    /// Takes a run that a linked peer has sent unasked, and fetches what it lacks. Returns the id of its last block.
    pub fn receive_run<S: BlockStore>(
        &mut self,
        clock: &Clock,
        lattice: &mut Lattice<S>,
        sender: Sender,
        run: Run,
    ) -> Result<BlockId, BadRun> {
        self.admit(clock, lattice, sender, |it| it.take_pushed(run))
    }

    /// The messages that are due. `upstream` is the peer that checkpoints are arriving from, if they are.
    pub fn poll<S: BlockStore>(
        &mut self,
        clock: &Clock,
        lattice: &Lattice<S>,
        upstream: Option<Peer>,
    ) -> Vec<(Peer, Message)> {
        self.fetcher.capped.forget_lapsed(lattice);
        self.refusals.poll(lattice, &mut self.out);
        let is_paused = |peer| self.paused.contains(&peer);
        self.checkpoints.poll(clock, lattice, &mut self.fetcher, is_paused, &mut self.out);
        self.announcer.poll(clock, lattice, upstream, &mut self.out);
        let stepping = upstream.filter(|peer| self.is_ledger_ahead(lattice, *peer));
        let is_bringing = |peer| self.awaits_slice || is_paused(peer) || stepping == Some(peer);
        self.sources.poll(clock, lattice, &mut self.fetcher, upstream, is_bringing);
        self.fetcher.poll(clock, lattice, &mut self.out);
        std::mem::take(&mut self.out)
    }

    /// Whether this peer is the ledger, and has signed more than an uplink has in flight. Most missing sources come with those.
    fn is_ledger_ahead(&self, lattice: &Lattice<impl BlockStore>, peer: Peer) -> bool {
        let role = self.fetcher.links.get(&peer).map(|link| Role::of(lattice.network(), &link.address));
        role == Some(Role::Ledger) && self.tip(peer) > Some(lattice.last_checkpoint().0 + feed::IN_FLIGHT)
    }

    /// Runs one admission, and announces what it has inserted.
    fn admit<S: BlockStore, T>(
        &mut self,
        clock: &Clock,
        lattice: &mut Lattice<S>,
        Sender { peer, allowance }: Sender,
        take: impl FnOnce(&mut Admission<S>) -> T,
    ) -> T {
        let fetcher = &mut self.fetcher;
        fetcher.forget_void_checkpoints(lattice);
        let mut admission = Admission { clock, lattice, fetcher, peer, allowance, inserted: Vec::new() };
        let outcome = take(&mut admission);
        for at in admission.inserted {
            // A block that was not announced is the peer's own, or else is old news that somebody has missed.
            let id = lattice.id(at);
            let unannounced = if id.account == self.fetcher.links[&peer].address { 0 } else { u8::MAX };
            let (hops, mut holders) = self.fetcher.provenance(&id).unwrap_or((unannounced, Vec::new()));
            holders.push(peer);
            self.announcer.add(News { at, hops, holders });
        }
        outcome
    }
}
