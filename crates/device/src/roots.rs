//! A full node's state roots: the ledger signs them, and every node checks them against its own state tree.
//!
//! A node can prove accounts only at its last checkpoint, and so needs the root of just that one. Whoever gave it that
//! checkpoint had the root then, and sent it along.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{BlockStore, Lattice};
use kestrel_proof::{FullProver, State, StateRoot};
use kestrel_store::{Disk, Error, File, RecordLog};
use kestrel_sync::{Peer, Timer};

use super::{Action, Device, Message, SettlementState};

/// The file of state roots in a data folder.
pub const ROOTS_FILE: &str = "state-roots.log";
/// So many roots of checkpoints that do not count yet are kept.
const MOST_AHEAD: usize = 256;
/// The file is rewritten once it has grown by this many bytes.
const MOST_FILE_BYTES: usize = 1 << 18;
/// The tree is brought up to date by so many accounts at a time: about 10 ms.
const ACCOUNTS_A_SLICE: usize = 4096;

pub(super) struct Roots<F> {
    log: RecordLog<F>,
    /// By number. None is older than the last checkpoint that counts, except the newest such.
    held: BTreeMap<u64, StateRoot>,
    state: Option<State>,
    /// The latest root that the tree was found to have, and when.
    checked: Option<(StateRoot, Duration)>,
    /// The first that it was found not to have.
    false_root: Option<u64>,
    /// For each full neighbour, the newest root that it is known to have, and when it was last sent one.
    told: BTreeMap<Peer, (u64, Option<Duration>)>,
    /// The ledger's clock, in minutes since 1970.
    minute: u32,
}

impl<F: File> Roots<F> {
    pub fn open(disk: &mut impl Disk<File = F>, lattice: &Lattice<impl BlockStore>) -> Result<Self, Error> {
        let (log, roots) = RecordLog::open::<StateRoot>(disk, ROOTS_FILE.into())?;
        let roots = roots.into_iter().filter(|root| root.number >= lattice.last_checkpoint().0);
        let held = roots.filter(|root| root.is_authentic(lattice.network())).map(|root| (root.number, root)).collect();
        Ok(Self { log, held, state: None, checked: None, false_root: None, told: BTreeMap::new(), minute: 0 })
    }

    /// The newest that is held.
    pub fn newest(&self) -> Option<StateRoot> {
        self.held.values().next_back().copied()
    }

    /// Whether accounts can be proved now. With no checkpoint, that takes no root.
    pub fn is_ready(&self, lattice: &Lattice<impl BlockStore>) -> bool {
        lattice.last_checkpoint().0 == 0 || self.tree(lattice).is_some()
    }

    pub fn prover<'a, S: BlockStore>(&'a self, lattice: &'a Lattice<S>) -> FullProver<'a, S> {
        FullProver::new(lattice, self.tree(lattice))
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.told.remove(&peer);
    }

    /// Forgets all, after the lattice has given up one side's checkpoints for those of a new ledger key.
    pub fn reset(&mut self, lattice: &Lattice<impl BlockStore>) {
        self.held.retain(|_, root| root.is_authentic(lattice.network()));
        (self.state, self.checked, self.false_root) = (None, None, None);
    }

    fn tree(&self, lattice: &Lattice<impl BlockStore>) -> Option<(&State, StateRoot)> {
        let (state, (root, _)) = self.state.as_ref().zip(self.checked)?;
        (root.number == lattice.last_checkpoint().0 && state.is_ready(lattice)).then_some((state, root))
    }

    fn keep(&mut self, root: StateRoot) {
        self.held.insert(root.number, root);
        // The oldest is likely to be that of a bundle that is on its way, and the newest is news.
        if self.held.len() > MOST_AHEAD
            && let Some(second_newest) = self.held.keys().rev().nth(1).copied()
        {
            self.held.remove(&second_newest);
        }
        // A root that is lost is sent again with the next link.
        _ = self.log.append(&[root]);
    }
}

impl<D: Disk> Device<D> {
    /// Tells it the time of day, in minutes since 1970. The ledger writes that in the state roots that it signs.
    pub fn set_minute(&mut self, minute: u32) {
        self.roots.minute = minute;
    }

    /// The newest state root that it has seen.
    pub fn state_root(&self) -> Option<StateRoot> {
        self.light.as_ref().map_or_else(|| self.roots.newest(), |light| light.wallet.root())
    }

    /// The number of a state root that the ledger signed, and that is not the root of its checkpoint's state.
    pub fn false_state_root(&self) -> Option<u64> {
        self.roots.false_root
    }

    /// A root that is not authentic is no offence: it may be that of a ledger key that only one end knows.
    pub(super) fn take_root(&mut self, peer: Peer, root: StateRoot) {
        let roots = &mut self.roots;
        let told = roots.told.entry(peer).or_default();
        told.0 = told.0.max(root.number);
        let is_new = root.number >= self.lattice.last_checkpoint().0 && !roots.held.contains_key(&root.number);
        if is_new && root.is_authentic(self.lattice.network()) {
            roots.keep(root);
        }
    }

    /// Brings the tree a slice nearer the last checkpoint, and then signs its root or checks the ledger's.
    pub(super) fn update_state_tree(&mut self) {
        let (roots, lattice, counted) = (&mut self.roots, &self.lattice, self.lattice.last_checkpoint().0);
        while roots.held.len() > 1 && roots.held.first_key_value().is_some_and(|(number, _)| *number < counted) {
            roots.held.pop_first();
        }
        let signed = roots.held.get(&counted).copied();
        let signs = self.ledger.as_ref().is_some_and(|ledger| ledger.report.state == SettlementState::Signing)
            && *lattice.network().ledger_for(counted) == self.identity.key.public();
        let is_due = || signs && roots.checked.is_none_or(|(_, at)| self.clock.expired(Timer::SignRoot, at));
        if roots.is_ready(lattice) || roots.false_root >= Some(counted) || signed.is_none() && !is_due() {
            return;
        }
        let Some(hash) = roots.state.get_or_insert_with(|| State::new(lattice)).update(lattice, ACCOUNTS_A_SLICE)
        else {
            return self.clock.wake_after(Timer::NextSlice);
        };
        let sign = || StateRoot::sign(lattice.network(), &self.identity.key, counted, hash, roots.minute);
        match signed.unwrap_or_else(sign) {
            root if root.hash == hash => {
                roots.checked = Some((root, self.clock.now()));
                signed.is_none().then(|| roots.keep(root));
            }
            _ if lattice.is_disputed() => roots.false_root = Some(counted),
            _ => {
                tracing::error!(
                    number = counted,
                    "ALARM: the ledger has signed a state root that its checkpoints do not give"
                );
                roots.false_root = Some(counted);
            }
        }
        if roots.log.grown() > MOST_FILE_BYTES {
            _ = roots.log.replace(&mut self.disk, &Vec::from_iter(roots.held.values()));
        }
    }

    /// Sends the root of the last checkpoint to the full neighbours that may lack it.
    pub(super) fn pass_on_root(&mut self) {
        let counted = self.lattice.last_checkpoint().0;
        let Some((root, since)) = self.roots.checked.filter(|(root, _)| root.number == counted) else { return };
        for &peer in self.neighbours.keys().filter(|peer| self.serving.exchange.hello(**peer).is_none()) {
            let (number, at) = self.roots.told.entry(peer).or_default();
            let is_due = |at| self.clock.expired(Timer::RootAtRest, since) || self.clock.expired(Timer::RootToPeer, at);
            if *number < counted && (self.feed.is_feeding(peer) || at.is_none_or(is_due)) {
                (*number, *at) = (counted, Some(self.clock.now()));
                self.actions.push(Action::Send(peer, Message::Light(kestrel_light::Message::Root(root))));
            }
        }
    }
}
