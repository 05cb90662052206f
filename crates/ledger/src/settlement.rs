//! When the ledger signs, and when it lets a checkpoint out. No IO: lattice and time go in, requests come out.

use kestrel_lattice::{Address, BlockId};
use kestrel_node::SettlementReport;
use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{BlockStore, Checkpoint, Lattice, PostingHistory, SecretKey};
use kestrel_node::SettlementState as State;

use crate::database::{Note, NoteCache};
use crate::deadline::Deadline;
use crate::entry::Content;
use crate::evidence::Evidence;
use crate::gather::{Kept, gather, is_proved};
use crate::listening::Listening;
use crate::request::{Done, Task, insert_entries};
use crate::{DatabaseError, Request, Response, Settings, Tip};

/// The ledger's part in a device. Call [`Settlement::prepare`] often, and give the response of each request to
/// [`Settlement::release`]. After a crash, start a new one.
pub struct Settlement {
    key: SecretKey,
    settings: Settings,
    state: State,
    due: Duration,
    /// The database's tip as last seen, unless a request has failed since.
    tip: Option<Tip>,
    /// The number of an entry that was read, and that a checkpoint here contradicts.
    contradicted: Option<u64>,
    /// The last checkpoint that counted here when the database was last read.
    counted_at_read: u64,
    /// The last that was held here then, whether or not it counted.
    shown_at_read: u64,
    away: Option<Away>,
    notes: NoteCache,
    has_read_notes: bool,
    /// The gateways that are linked, and the last checkpoint that each says it has.
    linked: BTreeMap<Address, u64>,
    listening: Option<Listening>,
    deadline: Deadline,
    /// Unanchored blocks that are in the database with their past, so that a long lost branch is written only once.
    kept: Kept,
    evidence: Evidence,
    history: PostingHistory,
}

/// A request that has not come back.
#[derive(Default)]
struct Away {
    keeps: Kept,
    has_backlog: bool,
}

impl Settlement {
    /// Starts knowing nothing of the database. `now` is from any clock that never runs backwards.
    pub fn new(key: SecretKey, settings: Settings, now: Duration) -> Self {
        Self {
            key,
            settings,
            state: State::Listening,
            due: now,
            tip: None,
            contradicted: None,
            counted_at_read: 0,
            shown_at_read: 0,
            away: None,
            notes: NoteCache::default(),
            has_read_notes: false,
            linked: BTreeMap::new(),
            listening: Some(Listening::new(now)),
            deadline: Deadline::new(&settings),
            kept: Kept::new(),
            evidence: Evidence::default(),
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

    /// What it was started with.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// What the node's status and metrics say of it.
    pub fn report(&self) -> SettlementReport {
        SettlementReport {
            state: self.state,
            awaited_gateways: self.awaited_gateways(),
            waiting_sends: self.waiting_sends().len(),
            longest_wait: self.waiting_sends().next().map_or(Duration::ZERO, |(_, waited)| waited),
        }
    }

    /// The gateways that it has yet to hear before it signs.
    pub fn awaited_gateways(&self) -> Vec<Address> {
        let tip = self.tip.unwrap_or_default().number;
        self.listening.iter().flat_map(|listening| listening.awaited(&self.notes, tip)).collect()
    }

    /// Whether the database is known to have gone back in time, so that it waits for those without a limit.
    pub fn is_restored(&self) -> bool {
        self.notes.has(Note::Restored)
    }

    /// The sends that wait for their money, oldest first, each with how long it has.
    pub fn waiting_sends(&self) -> impl ExactSizeIterator<Item = (BlockId, Duration)> {
        self.deadline.waiting()
    }

    /// Takes each neighbour's word on its last checkpoint. Call it before [`Settlement::prepare`].
    pub fn hear(&mut self, neighbours: impl IntoIterator<Item = (Address, u64)>) {
        let mut claims: Vec<_> = neighbours.into_iter().collect();
        // Of a gateway's several links, the one with the highest claim comes last and stays.
        claims.sort_unstable();
        self.linked = BTreeMap::new();
        self.linked.extend(claims);
    }

    /// Stops listening, at the operator's word, and forgets the gateways that were not heard. Returns those.
    pub fn overrule(&mut self) -> Result<Vec<Address>, State> {
        if self.state != State::Listening || !self.has_read_notes {
            return Err(self.state);
        }
        let awaited = self.awaited_gateways();
        awaited.iter().for_each(|gateway| self.notes.remove(Note::Gateway(*gateway)));
        self.stop_listening();
        Ok(awaited)
    }

    /// Ends a send's wait, at the agency's word. False if no such send waits.
    pub fn force<S: BlockStore>(&mut self, lattice: &Lattice<S>, id: BlockId) -> bool {
        let is_waiting = lattice.find(&id).is_some_and(|send| lattice.waiting_sends().any(|at| at == send));
        if is_waiting {
            self.notes.set(Note::Forced(id), 0);
        }
        is_waiting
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
        if self.is_replaced(lattice) {
            self.state = State::Replaced;
            return None;
        }
        let Some(tip) = self.tip else { return Some(self.read(lattice)) };
        self.observe(lattice, now, is_admitting);
        self.state = self.judge(lattice, tip, now);
        if self.state == State::Signing {
            self.stop_listening();
        } else if self.state == State::Behind && !self.is_restored() {
            // The gateway that has proved this may itself lag behind another.
            self.notes.set(Note::Restored, 0);
            self.listening = Some(Listening::new(now));
        }
        match self.state {
            State::Equivocation(_) => None,
            State::Signing => self.sign(lattice, tip, is_admitting).or_else(|| Some(self.read(lattice))),
            State::Behind if tip.number < self.counted_at_read && self.has_read_all(tip) => {
                self.adopt(lattice, tip, is_admitting)
            }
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
        if self.is_replaced(lattice) {
            return Ok(());
        }
        let (known, read_through) = (self.tip.take(), self.evidence.read_through());
        let hurry = match response.0.inspect(|(written, _)| self.notes.saved(written)).map(|(_, done)| done) {
            Ok(Done::Committed(entry)) => {
                let tip = *self.tip.insert(entry.tip(lattice.network()));
                // If a rival turned up during the commit, ours stays in the database and nobody ever sees two.
                if !tip.is_contradicted_by(lattice) {
                    lattice.insert_checkpoint(entry.checkpoint());
                    lattice.update();
                }
                self.evidence.add(lattice, &entry);
                self.kept.extend(away.keeps);
                away.has_backlog
            }
            Ok(Done::Read(tip, entries, notes)) => {
                if let Some(notes) = notes {
                    self.notes.notes.extend(notes);
                    self.has_read_notes = true;
                }
                if known.is_none_or(|known| tip.number < known.number) {
                    self.kept.clear();
                }
                self.tip = Some(tip);
                self.evidence.end_at(tip.number);
                let inserted = insert_entries(lattice, &entries);
                for entry in inserted {
                    self.evidence.add(lattice, entry);
                }
                self.contradicted = entries.get(inserted.len()).map(|entry| entry.checkpoint().number);
                let is_news = known != Some(tip) && self.state != State::Unavailable;
                is_news || self.evidence.read_through() > read_through || tip.number < self.counted_at_read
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

    fn observe<S: BlockStore>(&mut self, lattice: &Lattice<S>, now: Duration, is_admitting: bool) {
        self.linked.keys().for_each(|gateway| self.notes.set(Note::Gateway(*gateway), 0));
        self.listening.iter_mut().for_each(|listening| listening.hear(&self.linked));
        // In the middle of a bundle, sends wait for slices that are about to come.
        if !is_admitting {
            self.deadline.look(lattice, &mut self.notes, now, self.settings.interval);
        }
    }

    fn is_replaced<S: BlockStore>(&self, lattice: &Lattice<S>) -> bool {
        *lattice.network().ledger() != self.key.public()
    }

    fn has_read_all(&self, tip: Tip) -> bool {
        self.evidence.read_through() >= tip.number
    }

    fn stop_listening(&mut self) {
        self.listening = None;
        self.notes.remove(Note::Restored);
    }

    fn judge<S: BlockStore>(&self, lattice: &Lattice<S>, tip: Tip, now: Duration) -> State {
        let counted = lattice.last_checkpoint().0;
        let contradicted = if tip.is_contradicted_by(lattice) { Some(tip.number) } else { self.contradicted };
        if let Some(number) = lattice.equivocation().or(contradicted) {
            State::Equivocation(number)
        } else if tip.number < self.shown_at_read {
            State::Behind
        } else if tip.number != counted || !self.has_read_all(tip) || lattice.pending_checkpoints().next().is_some() {
            State::Restoring
        } else if self.listening.as_ref().is_some_and(|it| !it.is_over(&self.notes, &self.settings, tip.number, now)) {
            State::Listening
        } else {
            State::Signing
        }
    }

    fn read<S: BlockStore>(&mut self, lattice: &Lattice<S>) -> Request {
        self.counted_at_read = lattice.last_checkpoint().0;
        self.shown_at_read = lattice.pending_checkpoints().next_back().map_or(0, |(n, _)| n).max(self.counted_at_read);
        self.away = Some(Away::default());
        self.request(Task::Read {
            counted: self.counted_at_read,
            read_through: self.evidence.read_through(),
            most: self.settings.most,
            with_notes: !self.has_read_notes,
        })
    }

    fn request(&self, task: Task) -> Request {
        Request { notes: self.notes.unsaved.clone(), task }
    }

    fn sign<S: BlockStore>(&mut self, lattice: &Lattice<S>, tip: Tip, is_admitting: bool) -> Option<Request> {
        assert_eq!(lattice.last_checkpoint(), (tip.number, tip.hash), "the ledger's own last checkpoint counts");
        let proposal = if is_admitting {
            lattice.propose(self.settings.most)
        } else {
            lattice.propose_forcing(self.settings.most, |send| self.deadline.forcing(lattice, &self.notes, send))
        };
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
        (mut content, keeps): (Content, Kept),
        has_backlog: bool,
        is_admitting: bool,
    ) -> Option<Request> {
        if is_admitting && !is_proved(lattice, &keeps) {
            return None;
        }
        // An adopted entry must not excuse a fork that only a later checkpoint decides.
        if content.checkpoint.number >= lattice.last_checkpoint().0 {
            content.evidence_from = self.evidence.first_needed(lattice);
        }
        self.away = Some(Away { keeps, has_backlog });
        Some(self.request(Task::Commit(Box::new(content.sign(lattice.network(), &self.key)))))
    }
}
