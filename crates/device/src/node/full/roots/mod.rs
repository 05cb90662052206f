//! A full node's state roots: the ledger signs them, and every node checks them against its own state tree.
//!
//! The ledger signs a root for only some checkpoints, and a checkpoint can arrive without its root. So the tree moves
//! only to checkpoints whose root is held, and the node proves accounts there however many more it has counted.

mod neighbours;

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{BlockStore, Hash, Lattice, SecretKey};
use kestrel_proof::{FullProver, State, StateRoot};
use kestrel_store::{Disk, Error, File, RecordLog, ReplaceError};
use kestrel_sync::{Clock, Peer, Timer};
pub use neighbours::FullNeighbour;
use neighbours::Link;

use crate::node::role_files::ROOTS_FILE;

/// So many roots are kept in memory. Nearly all are of checkpoints that do not count yet.
const MOST_HELD: usize = 256;
/// A start reads back so many roots of checkpoints that count, in case the newest turn out to be false.
const MOST_REREAD: usize = 16;
/// The file is rewritten once it has grown by this many bytes.
const MOST_FILE_BYTES: usize = 1 << 18;
/// The tree is brought up to date by so many accounts at a time: about 10 ms.
pub(super) const ACCOUNTS_A_SLICE: usize = 4096;

/// The state roots that a full node holds, and its state tree.
pub struct Roots<F> {
    log: RecordLog<F>,
    /// False until the first root that passes its check has been saved, and again after one fails.
    is_saved: bool,
    /// [`RecordLog::grown`] after the last attempt to save.
    grown_when_saved: usize,
    /// By number. None is older than `checked`, and none has failed its check.
    held: BTreeMap<u64, StateRoot>,
    state: Option<State>,
    /// The latest root that the tree was found to have, and when.
    checked: Option<(StateRoot, Duration)>,
    /// The highest that it was found not to have.
    false_root: Option<StateRoot>,
    history: History,
    links: BTreeMap<Peer, Link>,
    /// The ledger's clock, in minutes since 1970.
    minute: u32,
    is_listening: bool,
}

/// Changes whenever a new ledger key has changed what the lattice's checkpoints anchor, which voids the tree.
#[derive(PartialEq, Eq)]
struct History {
    resets: u32,
    is_switching: bool,
}

impl History {
    fn of(lattice: &Lattice<impl BlockStore>) -> Self {
        Self { resets: lattice.resets(), is_switching: lattice.is_switching() }
    }
}

impl<F: File> Roots<F> {
    /// Reads the roots back. The tree is built by the first calls of [`Roots::update`].
    pub fn open(disk: &mut impl Disk<File = F>, lattice: &Lattice<impl BlockStore>) -> Result<Self, Error> {
        let (log, mut roots) = RecordLog::open::<StateRoot>(disk, ROOTS_FILE.into())?;
        roots.sort_by_key(|root| root.number);
        let (counted, ahead) = roots.split_at(roots.partition_point(|it| it.number <= lattice.last_checkpoint().0));
        let stands = |root: &&StateRoot| root.stands(lattice.network());
        let newest_counted = counted.iter().rev().filter(stands).take(MOST_REREAD);
        let held = newest_counted.chain(ahead.iter().filter(stands)).map(|root| (root.number, *root)).collect();
        Ok(Self {
            log,
            is_saved: false,
            grown_when_saved: 0,
            held,
            state: None,
            checked: None,
            false_root: None,
            history: History::of(lattice),
            links: BTreeMap::new(),
            minute: 0,
            is_listening: false,
        })
    }

    /// The newest that is held. Its checkpoint may not count yet.
    pub fn newest(&self) -> Option<StateRoot> {
        self.held.values().next_back().copied()
    }

    /// The root at which [`Roots::prover`] proves accounts. There is none while the tree is busy.
    pub fn proving_root(&self) -> Option<StateRoot> {
        self.tree().map(|(_, root)| root)
    }

    /// The number of a root that the ledger signed, and that is not the root of its checkpoint's state.
    pub fn false_root(&self) -> Option<u64> {
        self.false_root.map(|root| root.number)
    }

    /// Whether accounts can be proved now. With no checkpoint, that takes no root.
    pub fn is_ready(&self, lattice: &Lattice<impl BlockStore>) -> bool {
        lattice.last_checkpoint().0 == 0 || self.tree().is_some() && self.history == History::of(lattice)
    }

    /// Whether proofs should wait for the next calls of [`Roots::update`], which has asked the clock for them.
    /// That waits only for this node's own work, never for a peer.
    pub fn is_busy(&self, lattice: &Lattice<impl BlockStore>) -> bool {
        let is_moving = self.state.as_ref().is_some_and(|state| !state.is_ready());
        is_moving || self.tree().is_none() && self.newest_counted(lattice).is_some()
    }

    /// Proves accounts at [`Roots::proving_root`].
    pub fn prover<'a, S: BlockStore>(&'a self, lattice: &'a Lattice<S>) -> FullProver<'a, S> {
        FullProver::new(lattice, if self.is_ready(lattice) { self.tree() } else { None })
    }

    /// Sets the time of day that the ledger writes in the roots that it signs, in minutes since 1970.
    pub fn set_minute(&mut self, minute: u32) {
        self.minute = minute;
    }

    /// This device's clock, in minutes since 1970.
    pub(crate) fn minute(&self) -> u32 {
        self.minute
    }

    /// Says whether the ledger still waits for a gateway. Its state may then be an old one, so a root that it signs gets
    /// the date of the root before it, and no proof looks fresher than it is. If it holds no such root, it signs none.
    pub fn set_listening(&mut self, is_listening: bool) {
        self.is_listening = is_listening;
    }

    /// Takes a root from any peer. One that is not authentic is no offence: it may be that of a ledger key that only
    /// one end knows.
    pub fn receive(&mut self, lattice: &Lattice<impl BlockStore>, peer: Peer, root: StateRoot) {
        self.follow_new_ledger_key(lattice);
        self.links.entry(peer).or_default().note_received(root.number);
        let is_news = root.number > self.last_judged() && !self.held.contains_key(&root.number);
        if is_news && root.is_authentic(lattice.network()) {
            self.keep(root);
        }
    }

    /// Forgets what a peer was told.
    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
    }

    /// Brings the tree a slice nearer the newest root that is held of a checkpoint that counts, and checks that root
    /// once it is there. A ledger that may sign passes its key: it then also signs roots for its last checkpoint.
    pub fn update(&mut self, lattice: &Lattice<impl BlockStore>, clock: &Clock, ledger_key: Option<&SecretKey>) {
        self.follow_new_ledger_key(lattice);
        let has_date = !self.is_listening || self.held.range(..=lattice.last_checkpoint().0).next().is_some();
        let ledger_key = if has_date { ledger_key } else { None };
        // A scan of the whole history can take minutes. A root of a recent checkpoint needs none.
        if let Some(state) = &self.state
            && state.is_scanning()
            && let Some(number) = self.next_checkpoint(lattice, clock, ledger_key)
            && number > state.number()
            && lattice.anchored_since(number).is_some()
        {
            self.state = None;
        }
        if self.state.as_ref().is_none_or(State::is_ready) {
            let Some(number) = self.next_checkpoint(lattice, clock, ledger_key) else { return };
            match &mut self.state {
                Some(state) if state.number() <= number => state.advance_to(lattice, number),
                _ => self.state = Some(State::at(lattice, number)),
            }
        }
        let state = self.state.as_mut().expect("the tree is on its way");
        let number = state.number();
        if let Some(hash) = state.work(lattice, ACCOUNTS_A_SLICE) {
            if let Some(key) = ledger_key
                && !self.held.contains_key(&number)
                && may_sign(lattice, key, number)
            {
                let minute = match self.held.range(..number).next_back() {
                    Some((_, earlier)) if self.is_listening => earlier.minute,
                    _ => self.minute,
                };
                self.keep(StateRoot::sign(lattice.network(), key, number, hash, minute));
            }
            self.check(lattice, clock, number, hash);
        }
        // The next move waits for the next call, so that peers are served between any two.
        if self.wants_saving() || self.is_busy(lattice) || self.next_checkpoint(lattice, clock, ledger_key).is_some() {
            clock.wake_after(Timer::NextSlice);
        }
    }

    /// The roots that are due to these neighbours.
    pub fn poll(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        clock: &Clock,
        neighbours: impl Iterator<Item = FullNeighbour>,
    ) -> Vec<(Peer, StateRoot)> {
        let (counted, mut due) = (lattice.last_checkpoint().0, Vec::new());
        for neighbour in neighbours {
            // A neighbour that has counted more can use a root that cannot be checked here yet.
            let usable = self.held.range(..=neighbour.counted).next_back().filter(|(number, _)| **number > counted);
            let (root, since) = match (usable, self.checked) {
                (Some((_, root)), _) => (*root, None),
                (None, Some((root, since))) => (root, Some(since)),
                (None, None) => continue,
            };
            let link = self.links.entry(neighbour.peer).or_default();
            if link.is_due(clock, &neighbour, root.number, since) {
                link.note_sent(clock, &neighbour, root.number);
                due.push((neighbour.peer, root));
            }
        }
        due
    }

    /// Whether it is time to call [`Roots::save`].
    pub fn wants_saving(&self) -> bool {
        self.checked.is_some() && (!self.is_saved || self.log.grown() > self.grown_when_saved + MOST_FILE_BYTES)
    }

    /// Replaces the file, durably, with the roots that are held. The lattice's checkpoints must be durable first, or a
    /// power cut could leave only roots of checkpoints that it has lost.
    pub fn save(&mut self, disk: &mut impl Disk<File = F>) -> Result<(), ReplaceError> {
        // The false root stays, so that a restart raises the alarm again.
        let saved = self.log.replace(disk, &Vec::from_iter(self.held.values().chain(&self.false_root)));
        // Even after an error, so that a full disk is not tried again at every flush.
        (self.is_saved, self.grown_when_saved) = (true, self.log.grown());
        saved
    }

    /// Makes durable every root that has been taken. After an error the caller must stop.
    pub fn sync(&mut self) -> std::io::Result<()> {
        self.log.sync()
    }

    fn tree(&self) -> Option<(&State, StateRoot)> {
        let (state, (root, _)) = self.state.as_ref().zip(self.checked)?;
        if state.is_ready() && state.number() == root.number { Some((state, root)) } else { None }
    }

    /// The highest number whose root has passed or failed its check. No other root up to it is taken, so that a false
    /// one costs the tree at most one detour.
    fn last_judged(&self) -> u64 {
        self.checked.map_or(0, |(root, _)| root.number).max(self.false_root().unwrap_or(0))
    }

    /// The number of the newest held root whose checkpoint counts, and is not inside a gap.
    fn newest_counted(&self, lattice: &Lattice<impl BlockStore>) -> Option<u64> {
        let mut last = lattice.last_checkpoint().0;
        // Until the switch ends, the new key's checkpoints anchor nothing.
        if lattice.is_switching()
            && let Some(first_of_new_key) = lattice.network().handover()
        {
            last = last.min(first_of_new_key.number - 1);
        }
        self.held.range(..=last).map(|(number, _)| *number).rfind(|number| lattice.knows_state_at(*number))
    }

    /// Where the tree should go next, unless it should stay.
    fn next_checkpoint(
        &self,
        lattice: &Lattice<impl BlockStore>,
        clock: &Clock,
        ledger_key: Option<&SecretKey>,
    ) -> Option<u64> {
        let counted = lattice.last_checkpoint().0;
        if counted > self.last_judged()
            && ledger_key.is_some_and(|key| may_sign(lattice, key, counted))
            && self.checked.is_none_or(|(_, at)| clock.expired(Timer::SignRoot, at))
        {
            return Some(counted);
        }
        let number = self.newest_counted(lattice)?;
        if self.proving_root().is_some_and(|root| root.number == number) { None } else { Some(number) }
    }

    /// Compares the tree's root with the ledger's. After a false one, the tree goes back to the newest that is left.
    fn check(&mut self, lattice: &Lattice<impl BlockStore>, clock: &Clock, number: u64, hash: Hash) {
        let Some(root) = self.held.get(&number).copied() else { return };
        if root.hash == hash {
            self.checked = Some((root, clock.now()));
            self.held = self.held.split_off(&number);
            return;
        }
        self.held.remove(&number);
        // False roots must not crowd the last true one out of what a start reads back.
        self.is_saved = false;
        // A thief of a replaced key may have signed it, which says nothing of the ledger.
        if lattice.network().is_before_handover(number) {
            return;
        }
        if !lattice.is_disputed() {
            tracing::error!(number, "ALARM: the ledger has signed a state root that its checkpoints do not give");
        }
        if self.false_root() < Some(number) {
            self.false_root = Some(root);
        }
    }

    /// Starts again when a new ledger key has voided checkpoints, and when the lattice has then rebuilt its verdicts.
    fn follow_new_ledger_key(&mut self, lattice: &Lattice<impl BlockStore>) {
        let history = History::of(lattice);
        if history == self.history {
            return;
        }
        self.held.retain(|_, root| root.stands(lattice.network()));
        self.links.clear();
        (self.state, self.checked, self.false_root) = (None, None, None);
        (self.history, self.is_saved) = (history, false);
    }

    fn keep(&mut self, root: StateRoot) {
        self.held.insert(root.number, root);
        // The oldest are in use or soon will be, and the newest is news.
        if self.held.len() > MOST_HELD
            && let Some(second_newest) = self.held.keys().rev().nth(1).copied()
        {
            self.held.remove(&second_newest);
        }
        // A root that is lost is sent again with the next link.
        _ = self.log.append(&[root]);
    }
}

fn may_sign(lattice: &Lattice<impl BlockStore>, key: &SecretKey, number: u64) -> bool {
    !lattice.is_switching() && *lattice.network().ledger_for(number) == key.public()
}
