//! When the ledger signs, and when it lets a checkpoint out. No IO: lattice and time go in, requests come out.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_lattice::{BlockStore, Checkpoint, Lattice, PostingHistory, Ref, SecretKey};
use kestrel_node::SettlementState as State;

use crate::entry::Content;
use crate::gather::{gather, is_proved};
use crate::request::{Done, Task, restore};
use crate::{DatabaseError, Request, Response, Tip};

/// How often and how much the ledger settles.
#[derive(Debug, Clone, Copy)]
pub struct Settings {
    /// The time between checkpoints, unless there is a backlog.
    pub interval: Duration,
    /// The blocks in a checkpoint. A head takes 68 bytes, and the device's thread is held for each block.
    pub most: usize,
    /// How long after its start the ledger signs nothing, so that gateways can show it what it may have forgotten.
    pub listen: Duration,
}

impl Settings {
    /// For a database that is in two places, where one old copy is noticed without anybody's help.
    pub const REDUNDANT: Self = Self { interval: Duration::from_secs(1), most: 20_000, listen: Duration::ZERO };
    /// For a single copy. A gateway finds a restored link within five seconds.
    pub const ALONE: Self = Self { listen: Duration::from_secs(6), ..Self::REDUNDANT };
}

/// The ledger's part in a device. Call [`Settlement::prepare`] often, and give the response of each request to
/// [`Settlement::release`]. After a crash, start a new one.
pub struct Settlement {
    key: SecretKey,
    settings: Settings,
    state: State,
    listen_until: Duration,
    due: Duration,
    /// The database's tip as last seen, unless a request has failed since.
    tip: Option<Tip>,
    /// The last checkpoint that counted here when the database was last read.
    counted_at_read: u64,
    /// The last that was held here then, whether or not it counted.
    shown_at_read: u64,
    away: Option<Away>,
    /// Unanchored blocks that are in the database with their past, so that a long lost branch is written only once.
    kept: BTreeSet<Ref>,
    history: PostingHistory,
}

/// A request that has not come back.
#[derive(Default)]
struct Away {
    keeps: BTreeSet<Ref>,
    has_backlog: bool,
}

impl Settlement {
    /// Starts knowing nothing of the database. `now` is from any clock that never runs backwards.
    pub fn new(key: SecretKey, settings: Settings, now: Duration) -> Self {
        Self {
            key,
            settings,
            state: State::Listening,
            listen_until: now + settings.listen,
            due: now,
            tip: None,
            counted_at_read: 0,
            shown_at_read: 0,
            away: None,
            kept: BTreeSet::new(),
            history: PostingHistory::default(),
        }
    }

    /// Whether it is signing, and if not, why.
    pub fn state(&self) -> State {
        self.state
    }

    /// When [`Settlement::prepare`] next has something to do.
    pub fn due(&self) -> Duration {
        self.due
    }

    /// The next request, if one is due and none is away. The lattice must be settled.
    ///
    /// While the device `is_admitting` a bundle, a loser's proof may be in a slice to come. An entry is never written
    /// twice, so one that needs such a loser waits.
    pub fn prepare<S: BlockStore>(
        &mut self,
        lattice: &Lattice<S>,
        now: Duration,
        is_admitting: bool,
    ) -> Option<Request> {
        if self.away.is_some() || now < self.due {
            return None;
        }
        self.due = now + self.settings.interval;
        let Some(tip) = self.tip else { return Some(self.read(lattice)) };
        self.state = self.judge(lattice, tip, now);
        match self.state {
            State::Equivocation(_) => None,
            State::Signing => self.sign(lattice, tip, is_admitting).or_else(|| Some(self.read(lattice))),
            State::Behind if tip.number < self.counted_at_read => self.adopt(lattice, tip, is_admitting),
            _ => Some(self.read(lattice)),
        }
    }

    /// Takes a request's response, and puts the checkpoints that are now safe into the lattice. An error is only
    /// for the log: the next request finds out what the database really holds.
    pub fn release<S: BlockStore>(
        &mut self,
        lattice: &mut Lattice<S>,
        response: Response,
    ) -> Result<(), DatabaseError> {
        let away = self.away.take().expect("a response follows a request");
        let (known, counted) = (self.tip.take(), lattice.last_checkpoint().0);
        let hurry = match response.0 {
            Ok(Done::Committed(entry)) => {
                let tip = *self.tip.insert(entry.tip(lattice.network()));
                // If a rival turned up during the commit, ours stays in the database and nobody ever sees two.
                if !tip.is_contradicted_by(lattice) {
                    lattice.insert_checkpoint(entry.checkpoint());
                    lattice.update();
                }
                self.kept.extend(away.keeps);
                away.has_backlog
            }
            Ok(Done::Read(tip, entries)) => {
                if known.is_none_or(|known| tip.number < known.number) {
                    self.kept.clear();
                }
                self.tip = Some(tip);
                restore(lattice, &entries);
                let is_news = known != Some(tip) && self.state != State::Unavailable;
                is_news || lattice.last_checkpoint().0 > counted || tip.number < self.counted_at_read
            }
            Err(DatabaseError::Overtaken) => true,
            Err(error) => {
                self.state = State::Unavailable;
                return Err(error);
            }
        };
        if hurry {
            self.due = Duration::ZERO;
        }
        Ok(())
    }

    fn judge<S: BlockStore>(&self, lattice: &Lattice<S>, tip: Tip, now: Duration) -> State {
        let counted = lattice.last_checkpoint().0;
        if let Some(number) = lattice.equivocation().or(tip.is_contradicted_by(lattice).then_some(tip.number)) {
            State::Equivocation(number)
        } else if tip.number < self.shown_at_read {
            State::Behind
        } else if tip.number != counted || lattice.pending_checkpoints().next().is_some() {
            State::Restoring
        } else if now < self.listen_until {
            State::Listening
        } else {
            State::Signing
        }
    }

    fn read<S: BlockStore>(&mut self, lattice: &Lattice<S>) -> Request {
        self.counted_at_read = lattice.last_checkpoint().0;
        self.shown_at_read = lattice.pending_checkpoints().next_back().map_or(0, |(n, _)| n).max(self.counted_at_read);
        self.away = Some(Away::default());
        Request(Task::Read { after: self.counted_at_read, most: self.settings.most })
    }

    fn sign<S: BlockStore>(&mut self, lattice: &Lattice<S>, tip: Tip, is_admitting: bool) -> Option<Request> {
        assert_eq!(lattice.last_checkpoint(), (tip.number, tip.hash), "the ledger's own last checkpoint counts");
        let proposal = lattice.propose(self.settings.most);
        if proposal.postings.is_empty() {
            return None;
        }
        let checkpoint = Checkpoint::sign(lattice.network(), &self.key, tip.number + 1, tip.hash, proposal.heads);
        let gathered = gather(lattice, checkpoint, &proposal.postings, |account| lattice.anchored(account), &self.kept);
        self.commit(lattice, gathered, proposal.is_partial, is_admitting)
    }

    /// Writes down a checkpoint that counts here and that the database has lost.
    fn adopt<S: BlockStore>(&mut self, lattice: &Lattice<S>, tip: Tip, is_admitting: bool) -> Option<Request> {
        if self.history.passed() > tip.number {
            self.history = PostingHistory::default();
        }
        let mut work = 0;
        let checkpoint = loop {
            let next = self.history.next(lattice).expect("a later checkpoint counts");
            if next.number > tip.number {
                break next;
            } else if work >= self.settings.most {
                self.due = Duration::ZERO;
                return None;
            }
            work += next.heads.len();
            self.history.pass(lattice, &next);
        };
        let postings = self.history.postings(lattice, &checkpoint);
        let gathered = gather(lattice, checkpoint, &postings, |account| self.history.height(account), &self.kept);
        self.commit(lattice, gathered, true, is_admitting)
    }

    fn commit<S: BlockStore>(
        &mut self,
        lattice: &Lattice<S>,
        (content, keeps): (Content, BTreeSet<Ref>),
        has_backlog: bool,
        is_admitting: bool,
    ) -> Option<Request> {
        if is_admitting && !is_proved(lattice, &keeps) {
            return None;
        }
        self.away = Some(Away { keeps, has_backlog });
        Some(Request(Task::Commit(Box::new(content.sign(lattice.network(), &self.key)))))
    }
}
