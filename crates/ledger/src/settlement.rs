//! When the ledger signs, and when it lets a checkpoint out. No IO: lattice and time go in, requests come out.

use kestrel_lattice::debts::WriteOff;
use kestrel_lattice::{Address, BlockId, Body};
use kestrel_node::HeldOrder;
use kestrel_node::{EncodedRoster, GatewayAnswer, SettlementReport, WaitingPayer};
use std::sync::Arc;
use std::time::Duration;

use kestrel_lattice::{BlockStore, Checkpoint, Lattice, Network, PostingHistory, SecretKey, Signature};
use kestrel_node::SettlementState as State;

use crate::closings::Closings;
use crate::database::{Note, NoteCache, awaited_version, gateway_list, gateways};
use crate::deadline::{Deadline, WHOLE_ACCOUNT};
use crate::decisions::DecisionsRead;
use crate::entry::{Content, Entry};
use crate::evidence::Evidence;
use crate::gather::{Kept, gather, is_proved};
use crate::notary::LedgerView;
use crate::request::{Done, Outcome, StoredNotes, Task, insert_entries};
use crate::signatures::Signatures;
use crate::witnesses::Witnesses;
use crate::write_off::RecordedWriteOff;
use crate::{DatabaseError, Proposer, Request, Response, Rosters, Settings, Tip};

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
    /// The last that was held here then, whether or not it counted, or that the notaries knew to be released.
    shown_at_read: u64,
    away: Option<Away>,
    notes: NoteCache,
    has_read_notes: bool,
    /// The gateways that are linked, and what each has answered.
    linked: Vec<(Address, Option<GatewayAnswer>)>,
    witnesses: Witnesses,
    /// The signature of the entry that this process has put to the notaries, and what its commit will mean.
    proposed: Option<(Signature, Away)>,
    /// See [`SettlementReport::is_caught_up`].
    is_caught_up: bool,
    /// Whether a quorum of notaries has said, since the start, that the database lacks nothing.
    has_heard_notaries: bool,
    /// How many questions the device has been asked. See [`SettlementReport::confirmed_questions`].
    questions: u64,
    confirmed_questions: u64,
    is_storage_full: bool,
    is_feed_congested: bool,
    /// The last commit failed. A database that answers reads may still refuse every write.
    has_commit_failed: bool,
    deadline: Deadline,
    closings: Closings,
    write_off: RecordedWriteOff,
    /// Unanchored blocks that are in the database with their past, so that a long lost branch is written only once.
    kept: Kept,
    signatures: Signatures,
    evidence: Evidence,
    history: PostingHistory,
}

/// A request that has not come back.
#[derive(Default)]
struct Away {
    keeps: Kept,
    has_backlog: bool,
    is_commit: bool,
    /// Whether its blocks are the ledger's own, which the lattice does not hold yet.
    has_estate_blocks: bool,
}

impl Settlement {
    /// Starts knowing nothing of the database. `now` is from any clock that never runs backwards.
    ///
    /// Its witnesses are these notaries, or those that they say have replaced them.
    pub fn new(network: &Network, key: SecretKey, rosters: Rosters, settings: Settings, now: Duration) -> Self {
        let notaries = Proposer::new(network.clone(), key.clone(), rosters, settings.interval, now);
        Self {
            key,
            settings,
            state: State::Restoring,
            due: now,
            tip: None,
            contradicted: None,
            counted_at_read: 0,
            shown_at_read: 0,
            away: None,
            notes: NoteCache::default(),
            has_read_notes: false,
            linked: Vec::new(),
            is_caught_up: false,
            has_heard_notaries: false,
            questions: 0,
            confirmed_questions: 0,
            is_storage_full: false,
            is_feed_congested: false,
            has_commit_failed: false,
            witnesses: Witnesses::new(notaries, network.agency().address(), now),
            proposed: None,
            deadline: Deadline::new(&settings),
            closings: Closings::new(&settings),
            write_off: RecordedWriteOff::default(),
            kept: Kept::new(),
            signatures: Signatures::default(),
            evidence: Evidence::default(),
            history: PostingHistory::default(),
        }
    }

    /// Its dealings with its notaries. Poll that after each [`Settlement::prepare`] and [`Settlement::release`].
    pub fn notaries(&mut self) -> &mut Proposer {
        &mut self.witnesses.notaries
    }

    /// Whether it is signing, and if not, why.
    pub fn state(&self) -> State {
        match self.state {
            State::Signing | State::Restoring if self.has_commit_failed => State::Unavailable,
            state => state,
        }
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
        // After an equivocation no process signs, and this one reads no more.
        let others_may_sign = !matches!(self.state, State::Equivocation(_));
        let (waiting_sends, longest_wait) = self.deadline.totals();
        SettlementReport {
            state: self.state(),
            awaited_gateways: self.awaited_gateways(),
            awaits_any_gateway: self.awaits_any_gateway(),
            is_listening: self.witnesses.is_listening() && self.witnesses.include_gateways(),
            notaries: self.witnesses.notary_reports(self.tip.unwrap_or_default().number),
            roster: self.witnesses.notaries.encoded_roster().map(Arc::new),
            gateways: gateway_list(&self.notes.notes),
            is_caught_up: self.is_caught_up,
            may_be_restored: self.is_restored() || !self.has_heard_notaries,
            confirmed_questions: if others_may_sign { Some(self.confirmed_questions) } else { None },
            closing_orders: self.closings.recorded_orders(),
            write_off: self.write_off.list(),
            is_over_quota: self.closings.is_over_quota(),
            waiting_sends,
            longest_wait,
            overdue_payers: self.deadline.overdue_payers(),
        }
    }

    /// The gateways that it has yet to hear before it signs.
    pub fn awaited_gateways(&self) -> Vec<Address> {
        self.witnesses.awaited_gateways(&self.notes, self.tip.unwrap_or_default().number)
    }

    /// See [`SettlementReport::awaits_any_gateway`].
    pub fn awaits_any_gateway(&self) -> bool {
        self.witnesses.awaits_any_gateway(&self.notes)
    }

    /// The highest number that a gateway has said it holds, since the ledger began to listen.
    pub fn claim_of(&self, gateway: &Address) -> Option<u64> {
        self.witnesses.claim_of(gateway)
    }

    /// Whether the database has the last change to this note. Until then a crash would undo an order.
    pub fn is_saved(&self, note: Note) -> bool {
        !self.notes.unsaved.contains_key(&note)
    }

    /// Whether the database is known to have gone back in time.
    pub fn is_restored(&self) -> bool {
        self.notes.has(Note::Restored)
    }

    /// The sends that wait for their money, oldest first, each with how long it has.
    pub fn waiting_sends(&self) -> impl ExactSizeIterator<Item = (BlockId, Duration)> {
        self.deadline.waiting()
    }

    /// The same by payer.
    pub fn waiting_payers<S: BlockStore>(&self, lattice: &Lattice<S>) -> Vec<WaitingPayer> {
        self.deadline.waiting_payers(lattice)
    }

    /// Takes the gateways that are linked, and their answers. Call it before [`Settlement::prepare`].
    pub fn hear(&mut self, gateways: impl IntoIterator<Item = (Address, Option<GatewayAnswer>)>) {
        self.linked = gateways.into_iter().collect();
    }

    /// Takes the rosters that gateways have kept. It signs no more until it has accounted for each.
    pub fn hear_rosters(&mut self, rosters: impl IntoIterator<Item = EncodedRoster>) {
        for roster in rosters {
            self.notaries().hear_of_roster(&roster);
        }
    }

    /// Takes orders that the agency has signed, and the time of day in minutes since 1970, by which their quota goes.
    pub fn hear_closing_orders(&mut self, orders: impl IntoIterator<Item = impl Into<HeldOrder>>, minute: u32) {
        self.closings.minute = minute;
        for order in orders {
            self.closings.add(order.into());
        }
    }

    /// Takes the minute in which the notice's last day for cashing out ends. No recall is carried out before that.
    pub fn hear_end_of_cashing_out(&mut self, minute: Option<u32>) {
        self.closings.cashing_out_ends = minute;
    }

    /// Takes the write-off that the device has, for the case that no entry has one. Call it before [`Settlement::prepare`].
    pub fn hear_write_off(&mut self, list: Option<&WriteOff>) {
        if self.write_off.list().is_none() && self.write_off.on_device.as_ref() != list {
            self.write_off.on_device = list.cloned();
        }
    }

    /// Says whether the device's disk is full. It then takes no blocks, so that time counts towards no deadline.
    pub fn set_storage_full(&mut self, is_full: bool) {
        self.is_storage_full = is_full;
    }

    /// While checkpoints are queuing on an uplink, a backlog gets only one in each interval, which such a link can carry.
    pub fn set_feed_congested(&mut self, is_congested: bool) {
        self.is_feed_congested = is_congested;
    }

    /// Says how many questions about owners' chains the device has been asked. Call it before [`Settlement::prepare`].
    pub fn set_questions(&mut self, questions: u64) {
        self.questions = questions;
        self.notaries().set_questions(questions);
    }

    /// Stops listening, at the operator's word, and gives up the gateways that it still waited for. Returns those.
    /// A wait for notaries cannot be overruled.
    pub fn overrule(&mut self) -> Result<Vec<Address>, State> {
        // With a second process at work, a listening ledger has a little to restore every second.
        let is_listening = self.witnesses.is_listening() && matches!(self.state, State::Listening | State::Restoring);
        let awaits_more = self.tip.is_none_or(|tip| self.witnesses.awaits_notaries(tip.number));
        if !is_listening || !self.has_read_notes || awaits_more {
            return Err(self.state());
        }
        let awaited = self.awaited_gateways();
        for gateway in &awaited {
            self.notes.set(Note::Gateway(*gateway), awaited_version(&self.notes.notes, *gateway) + 1);
        }
        self.stop_listening();
        Ok(awaited)
    }

    /// Ends a send's wait, at the agency's word. False if no such send waits.
    pub fn force<S: BlockStore>(&mut self, lattice: &Lattice<S>, id: BlockId) -> bool {
        let is_waiting = lattice.find(&id).is_some_and(|send| lattice.waiting_sends().any(|at| at == send));
        if is_waiting {
            self.notes.raise(Note::Forced(id), 0);
        }
        is_waiting
    }

    /// Ends the wait of all of an account's sends that wait now, and returns the last. Later ones wait as usual.
    pub fn force_account<S: BlockStore>(&mut self, lattice: &Lattice<S>, payer: Address) -> Option<BlockId> {
        let last = lattice.waiting_sends().map(|at| lattice.id(at)).filter(|id| id.account == payer).max()?;
        self.notes.set(Note::Forced(last), WHOLE_ACCOUNT);
        Some(last)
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
        self.confirm_by_notaries(lattice);
        if self.away.is_some() {
            return None;
        }
        if let Some(request) = self.work_for_notaries(now) {
            return Some(request);
        }
        if now < self.due {
            return None;
        }
        self.due = now + self.settings.interval;
        if self.is_replaced(lattice) {
            self.state = State::Replaced;
            return None;
        }
        self.review_notaries();
        let Some(tip) = self.tip else { return Some(self.read(lattice)) };
        // A read that was under way when the wait ended may have brought the note of a restore.
        let must_listen = self.is_restored() || self.witnesses.awaits_notaries(tip.number);
        if must_listen && !self.witnesses.is_listening() {
            self.witnesses.listen(now);
        }
        self.observe(lattice, now, is_admitting);
        self.state = self.judge(lattice, tip, now);
        self.has_heard_notaries |= self.state != State::Restoring && !self.witnesses.awaits_notaries(tip.number);
        let has_paused = self.witnesses.has_paused(self.settings.listen, now);
        self.is_caught_up = has_paused && matches!(self.state, State::Listening | State::Signing);
        if self.state == State::Signing && self.witnesses.is_listening() {
            self.stop_listening();
        } else if self.state == State::Behind && !self.is_restored() {
            // The witness that has proved this may itself lag behind another.
            self.notes.set(Note::Restored, 0);
            self.witnesses.listen(now);
        }
        self.inform_notaries();
        let notaries = &self.witnesses.notaries;
        match self.state {
            State::Equivocation(_) => None,
            State::Signing if notaries.may_propose() => match self.sign(lattice, tip, is_admitting) {
                Some(signed) => {
                    self.offer(signed);
                    None
                }
                None => Some(self.read(lattice)),
            },
            // A notary's entry is the original, with all its evidence. One that is adopted from a gateway has less.
            State::Behind if notaries.may_supply(tip.number + 1) => None,
            State::Behind if !notaries.awaited(u64::MAX).is_empty() => Some(self.read(lattice)),
            State::Behind if tip.number < self.counted_at_read && self.has_read_all(tip) => {
                self.adopt(lattice, tip, is_admitting).map(|adopted| self.commit(adopted))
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
        if away.is_commit {
            self.has_commit_failed = response.0.as_ref().is_err_and(|error| *error != DatabaseError::Overtaken);
        }
        let hurry = match response.0.map(|outcome| self.take_notes(outcome)) {
            Ok(Done::Committed(entry)) => {
                let tip = *self.tip.insert(entry.tip(lattice.network()));
                // If a rival turned up during the commit, ours stays in the database and nobody ever sees two.
                if !tip.is_contradicted_by(lattice) {
                    if away.has_estate_blocks {
                        entry.insert_blocks(lattice, &mut self.signatures);
                    }
                    lattice.insert_checkpoint(entry.checkpoint());
                    lattice.update();
                }
                self.follow_decisions(&DecisionsRead::of(&entry), tip.number);
                self.evidence.add(lattice, &entry);
                self.signatures.note_written(lattice, &entry);
                self.kept.extend(away.keeps);
                away.has_backlog
            }
            // The next read brings them into the lattice.
            Ok(Done::Appended) => true,
            Ok(Done::Backfill(notary, entries)) => {
                self.tip = known;
                self.notaries().backfill(&notary, entries);
                false
            }
            Ok(Done::Read(tip, entries, decisions)) => {
                if let Some(decisions) = decisions {
                    self.follow_decisions(&decisions, tip.number);
                }
                if known.is_none_or(|known| tip.number < known.number) {
                    self.kept.clear();
                    self.signatures = Signatures::default();
                }
                self.tip = Some(tip);
                self.evidence.end_at(tip.number);
                let inserted = insert_entries(lattice, &entries, &mut self.signatures);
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
        self.inform_notaries();
        self.confirm_by_notaries(lattice);
        if hurry {
            self.due = Duration::ZERO;
        }
        Ok(())
    }

    fn follow_decisions(&mut self, read: &DecisionsRead, tip: u64) {
        self.closings.follow(read, tip);
        self.write_off.follow(read, tip);
    }

    fn take_notes(&mut self, Outcome { written, done, notes }: Outcome) -> Done {
        self.notes.saved(&written);
        match notes {
            StoredNotes::All(stored) => {
                self.notes.refresh(stored);
                self.has_read_notes = true;
            }
            StoredNotes::Operator(stored) => self.notes.refresh_operator_notes(&stored),
        }
        done
    }

    fn observe<S: BlockStore>(&mut self, lattice: &Lattice<S>, now: Duration, is_admitting: bool) {
        for (gateway, answer) in &self.linked {
            self.witnesses.hear_gateway(&mut self.notes, *gateway, answer.as_ref());
        }
        self.closings.review(lattice, &mut self.notes, now);
        self.withdraw_outdated_closings(lattice);
        // In the middle of a bundle, sends wait for slices that are about to come.
        if !is_admitting {
            let is_cut_off = self.linked.is_empty() && gateways(&self.notes.notes).next().is_some();
            // While it listens, the gateway that it waits for may be the one that has the money.
            let time_counts = !self.witnesses.is_listening() && !self.is_storage_full && !is_cut_off;
            self.deadline.look(lattice, &mut self.notes, now, self.settings.interval, time_counts);
        }
    }

    fn is_replaced<S: BlockStore>(&self, lattice: &Lattice<S>) -> bool {
        *lattice.network().ledger() != self.key.public()
    }

    fn has_read_all(&self, tip: Tip) -> bool {
        self.evidence.read_through() >= tip.number
    }

    fn stop_listening(&mut self) {
        self.witnesses.stop_listening();
        self.notes.remove(Note::Restored);
    }

    fn judge<S: BlockStore>(&self, lattice: &Lattice<S>, tip: Tip, now: Duration) -> State {
        let counted = lattice.last_checkpoint().0;
        let contradicted = if tip.is_contradicted_by(lattice) { Some(tip.number) } else { self.contradicted };
        let by_notaries = self.witnesses.notaries.contradicted();
        // The ledger knows all its notaries, but a gateway that it has forgotten needs time to link.
        let has_waited = !self.witnesses.include_gateways() || self.witnesses.has_paused(self.settings.listen, now);
        let has_listened = has_waited && self.witnesses.have_answered(&self.notes, tip.number);
        if let Some(number) = lattice.equivocation().or(contradicted).or(by_notaries) {
            State::Equivocation(number)
        } else if tip.number < self.shown_at_read {
            State::Behind
        } else if tip.number != counted || !self.has_read_all(tip) || self.highest_shown(lattice) > counted {
            State::Restoring
        } else if !has_listened {
            State::Listening
        } else {
            State::Signing
        }
    }

    /// The highest number that is known to have been released.
    fn highest_shown<S: BlockStore>(&self, lattice: &Lattice<S>) -> u64 {
        let pending = lattice.pending_checkpoints().next_back().map_or(0, |(number, _)| number);
        let notarised = self.witnesses.notaries.released();
        lattice.last_checkpoint().0.max(pending).max(notarised).max(lattice.named_winners().last_checkpoint())
    }

    fn read<S: BlockStore>(&mut self, lattice: &Lattice<S>) -> Request {
        self.counted_at_read = lattice.last_checkpoint().0;
        self.shown_at_read = self.highest_shown(lattice);
        self.away = Some(Away::default());
        self.request(Task::Read {
            counted: self.counted_at_read,
            shown: self.shown_at_read,
            read_through: self.evidence.read_through(),
            decided_through: self.closings.read_through,
            most: self.settings.most,
        })
    }

    fn request(&self, task: Task) -> Request {
        // While it listens, the operator may overrule at another process.
        Request { notes: self.notes.unsaved.clone(), task, reads_all_notes: self.witnesses.is_listening() }
    }

    fn sign<S: BlockStore>(&mut self, lattice: &Lattice<S>, tip: Tip, is_admitting: bool) -> Option<(Entry, Away)> {
        assert_eq!(lattice.last_checkpoint(), (tip.number, tip.hash), "the ledger's own last checkpoint counts");
        // Closings go first, so that no more of a thief's blocks are anchored.
        let estates = self.closings.propose(lattice, is_admitting);
        if !estates.is_empty() {
            let checkpoint = Checkpoint::sign(lattice.network(), &self.key, tip.number + 1, tip.hash, estates.heads());
            let content = Content::of_estates(checkpoint, estates.into_blocks());
            let (entry, away) = self.finish_entry(lattice, (content, Kept::new()), true, is_admitting)?;
            return Some((entry, Away { has_estate_blocks: true, ..away }));
        }
        let most = lattice.blocks_for_checkpoint(self.settings.most);
        let proposal = if is_admitting {
            lattice.propose(most)
        } else {
            lattice.propose_forcing(most, |send| self.deadline.forcing(lattice, &self.notes, send))
        };
        self.deadline.note_postponed(lattice, &proposal.postponed);
        if proposal.postings.is_empty() && !self.closings.has_unrecorded() {
            self.has_commit_failed = false;
            return None;
        }
        let checkpoint = Checkpoint::sign(lattice.network(), &self.key, tip.number + 1, tip.hash, proposal.heads);
        let gathered = gather(
            lattice,
            checkpoint,
            &proposal.postings,
            |account| lattice.anchored(account),
            &self.kept,
            &self.signatures,
        );
        self.finish_entry(lattice, gathered, proposal.is_partial && !self.is_feed_congested, is_admitting)
    }

    /// Writes down a checkpoint that counts here and that the database has lost.
    fn adopt<S: BlockStore>(&mut self, lattice: &Lattice<S>, tip: Tip, is_admitting: bool) -> Option<(Entry, Away)> {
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
        let gathered = gather(
            lattice,
            checkpoint,
            &postings,
            |account| self.history.height(account),
            &self.kept,
            &self.signatures,
        );
        self.finish_entry(lattice, gathered, true, is_admitting)
    }

    fn finish_entry<S: BlockStore>(
        &mut self,
        lattice: &Lattice<S>,
        (mut content, keeps): (Content, Kept),
        has_backlog: bool,
        is_admitting: bool,
    ) -> Option<(Entry, Away)> {
        if is_admitting && !is_proved(lattice, &keeps) {
            return None;
        }
        // An adopted entry must not excuse a fork that only a later checkpoint decides.
        if content.checkpoint.number >= lattice.last_checkpoint().0 {
            content.trailer.evidence_from = self.evidence.first_needed(lattice);
        }
        let (number, counted) = (content.checkpoint.number, lattice.last_checkpoint().0);
        let closes = content.anchored.iter().filter(|it| matches!(it.block.body, Body::Close(_)));
        *content.trailer.decisions =
            self.closings.decisions(number, closes.map(|it| it.block.account), number <= counted);
        content.trailer.decisions.write_off = self.write_off.record(lattice);
        let away = Away { keeps, has_backlog, is_commit: true, ..Away::default() };
        Some((content.sign(lattice.network(), &self.key), away))
    }

    fn commit(&mut self, (entry, away): (Entry, Away)) -> Request {
        self.away = Some(away);
        self.request(Task::Commit(Box::new(entry)))
    }
}

/// The notaries store an entry before the database does. The database only appends, so it could not undo one that lost.
impl Settlement {
    fn offer(&mut self, (entry, away): (Entry, Away)) {
        self.proposed = Some((entry.signature(), away));
        self.notaries().propose(entry);
    }

    /// A proposal waits as long as too many notaries are away, and the reason for a closing in it may end meanwhile.
    /// Each is withdrawn at most once, since one that comes back has a notary's vote and must be finished.
    fn withdraw_outdated_closings<S: BlockStore>(&mut self, lattice: &Lattice<S>) {
        let (notaries, Some((own, _))) = (&mut self.witnesses.notaries, &self.proposed) else { return };
        if notaries.preparing().is_some_and(|it| it.signature() == *own && !self.closings.still_justify(lattice, it)) {
            notaries.withdraw();
            self.proposed = None;
        }
    }

    /// What cannot wait for the next interval: committing what the notaries have chosen, and reading what one lacks.
    /// [`Settlement::prepare`] does this too, but this needs no lattice, and so need not wait for the device's thread.
    pub(crate) fn work_for_notaries(&mut self, now: Duration) -> Option<Request> {
        let notaries = &mut self.witnesses.notaries;
        notaries.set_time(now);
        if notaries.take_news() {
            self.due = Duration::ZERO;
        }
        if self.tip.is_none() || matches!(self.state, State::Equivocation(_) | State::Replaced) {
            return None;
        }
        let mut chosen = notaries.take_chosen();
        if chosen.is_empty() {
            if now >= self.due {
                return None;
            }
            let (notary, numbers) = notaries.wanted_backfill()?;
            self.away = Some(Away::default());
            return Some(self.request(Task::Backfill(notary, numbers)));
        }
        if let Some((proposed, away)) = self.proposed.take()
            && let [entry] = &chosen[..]
            && entry.signature() == proposed
        {
            return Some(self.commit((chosen.remove(0), away)));
        }
        self.away = Some(Away { is_commit: true, ..Away::default() });
        Some(self.request(Task::Append(chosen)))
    }

    fn confirm_by_notaries<S: BlockStore>(&mut self, lattice: &Lattice<S>) {
        let notaries = &mut self.witnesses.notaries;
        self.confirmed_questions = self.confirmed_questions.max(notaries.take_confirmed(lattice.last_checkpoint().0));
    }

    fn review_notaries(&mut self) {
        let notaries = &mut self.witnesses.notaries;
        notaries.recover();
        if let Some(serial) = notaries.established_roster() {
            if self.has_read_notes && !self.notes.has(Note::FirstRoster) {
                let first = self.notes.notes.get(&Note::Notaries).map_or(serial, |recorded| serial.min(*recorded));
                self.notes.set(Note::FirstRoster, first);
            }
            self.notes.raise(Note::Notaries, serial);
        }
        if let Some(serial) = notaries.last_heard_predecessor() {
            self.notes.raise(Note::EarliestRoster, serial + 1);
        }
    }

    fn inform_notaries(&mut self) {
        let has_listened = !self.witnesses.is_listening() && !self.is_restored();
        let (notaries, Some(tip)) = (&mut self.witnesses.notaries, self.tip) else { return };
        let [recorded_roster, first_roster, earliest_roster] =
            [Note::Notaries, Note::FirstRoster, Note::EarliestRoster].map(|note| self.notes.notes.get(&note).copied());
        notaries.follow(LedgerView {
            tip,
            is_behind: tip.number < self.shown_at_read,
            recorded_roster,
            first_roster,
            earliest_roster,
            has_listened,
        });
    }
}
