//! The own wallet's questions: when each is signed, widened and signed again.
//!
//! **Invariant.** Silence is the only reason to widen, and only a node's signature stops it. A claimed distance can put off
//! the first rounds by seconds, and a crowd by minutes, but nothing puts off [`Heard::Silence`] beyond [`Timer::LiveHeartbeat`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::budgets::OWN_ASKS;
use crate::crowd::Crowd;
use crate::distances::Router;
use crate::entry::{Age, Slot};
use crate::planted::Bug;
use crate::rate::Bucket;
use crate::search::{INSISTING_ROUND, Key, LAST_ROUND, Search, WIDEST_ROUND};
use crate::table::{Event, Table};
use crate::timer::{Clock, Timer};
use crate::wire::Stream;
use crate::{Answer, Ask, Asker, Digest, Host, Kind, Question, Renewal, Tier};

const WIDENINGS: [Timer; WIDEST_ROUND as usize] =
    [Timer::WidenTo1, Timer::WidenTo4, Timer::WidenTo16, Timer::WidenTo64];
const MOST_DOUBLINGS: u32 = 6;

/// What the wallet hears of its questions.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Heard {
    /// An answer that the host has found good, or has given itself. It may be older than one before it, if a relay has replayed it.
    Answer {
        /// The kind of the question.
        kind: Kind,
        /// The question, as [`crate::Mesh::ask`] named it.
        question: Digest,
        /// The answer.
        answer: Arc<Answer>,
    },
    /// The question has had no full answer, though the widest search has had its time or no node is claimed. It is said once,
    /// and the question stays open. [`crate::Reach::is_ledger_proved`] says whether that is suspicious.
    Silence {
        /// The kind of the question.
        kind: Kind,
        /// The question.
        question: Digest,
    },
    /// From the node that answers the watch. If it shows a gap, the wallet should ask afresh.
    Renewal(Renewal),
}

pub(crate) struct Asking {
    me: Asker,
    random: blake3::OutputReader,
    open: BTreeMap<Kind, Open>,
    paces: BTreeMap<Kind, Bucket>,
    serial: u64,
    /// For each tier, whether such a node has given a full answer since it came in reach.
    has_answered: [bool; 3],
    /// Since when heartbeats have been coming.
    ledger_heard_since: Option<Duration>,
    pub heard: Vec<Heard>,
}

/// What an asker knows of the mesh, when she decides whether to widen.
struct Surroundings<'a> {
    distance: Option<u8>,
    crowd: &'a Crowd,
    ledger_heard_since: Option<Duration>,
}

struct Open {
    question: Question,
    digest: Digest,
    /// When it was asked, until the wallet has had a full answer or been told of silence.
    waiting_since: Option<Duration>,
    /// From when silence counts, while a node is claimed and has given no full answer.
    searching_since: Option<Duration>,
    /// When a node first held it, since the last full answer.
    held_since: Option<Duration>,
    signed: Option<Signed>,
    has_been_signed: bool,
    /// Whether an ask has ended after a full answer, so that later answers may have been missed.
    has_lost_answers: bool,
    sign_at: Duration,
    /// How many asks in a row have ended soon after they were signed.
    losses: u32,
}

/// The ask that is in the table.
struct Signed {
    secret: Key,
    jitter: u8,
    at: Duration,
    refresh_at: Duration,
    round: u8,
    round_at: Duration,
    is_held: bool,
    is_settled: bool,
}

impl Asking {
    pub fn new(me: Asker, seed: &[u8; 32]) -> Self {
        let random = blake3::Hasher::new_derive_key("kestrel 2027 mesh randomness").update(seed).finalize_xof();
        Self {
            me,
            random,
            open: BTreeMap::new(),
            paces: BTreeMap::new(),
            serial: 0,
            has_answered: [false; 3],
            ledger_heard_since: None,
            heard: Vec::new(),
        }
    }

    pub fn question(&mut self, kind: Kind, needs: Tier, body: Vec<u8>) -> Question {
        Question { asker: self.me, kind, needs, challenge: self.draw(), body }
    }

    pub fn ask(&mut self, now: Duration, table: &mut Table, question: Question) -> Digest {
        let kind = question.kind;
        self.take_events(now, table);
        let follows_loss = kind == Kind::Watch && self.open.get(&kind).is_some_and(|open| open.has_lost_answers);
        self.withdraw(now, table, kind);
        let (digest, waiting_since) = (question.digest(), Some(now));
        let (searching_since, held_since, signed) = (None, None, None);
        let open = Open {
            question,
            digest,
            waiting_since,
            searching_since,
            held_since,
            signed,
            has_been_signed: follows_loss,
            has_lost_answers: false,
            sign_at: now,
            losses: 0,
        };
        self.open.insert(kind, open);
        digest
    }

    pub fn withdraw(&mut self, now: Duration, table: &mut Table, kind: Kind) {
        self.take_events(now, table);
        if self.open.remove(&kind).is_some() {
            table.close_own(self.slot(kind));
        }
    }

    pub fn hurry(&mut self, now: Duration, kind: Kind) {
        if let Some(open) = self.open.get_mut(&kind).filter(|open| open.waiting_since.is_some()) {
            open.searching_since = Some(open.searching_since.map_or(now, |since| since.min(now)));
        }
    }

    pub fn stands(&self, kind: Kind) -> bool {
        self.open.get(&kind).is_some_and(|open| !open.has_lost_answers)
    }

    pub fn take_events(&mut self, now: Duration, table: &mut Table) {
        for event in std::mem::take(&mut table.events) {
            match event {
                Event::Answer(kind, answer) => {
                    let Some(open) = self.open.get_mut(&kind) else { continue };
                    open.note_answer(now, &answer);
                    self.has_answered[open.question.needs as usize] |= !answer.is_held;
                    let question = open.digest;
                    if !answer.is_held && !kind.stands() {
                        self.open.remove(&kind);
                    }
                    self.heard.push(Heard::Answer { kind, question, answer });
                }
                Event::Ended(kind) => _ = self.open.entry(kind).and_modify(|open| open.note_end(now)),
                Event::Renewal(renewal) => self.heard.push(Heard::Renewal(renewal)),
            }
        }
    }

    pub fn poll(
        &mut self,
        clock: &mut Clock,
        host: &mut dyn Host,
        table: &mut Table,
        router: &Router,
        hears_ledger: bool,
    ) {
        self.take_events(clock.now, table);
        self.ledger_heard_since = if hears_ledger { self.ledger_heard_since.or(Some(clock.now)) } else { None };
        for tier in Tier::ALL {
            self.has_answered[tier as usize] &= router.is_claimed(tier);
        }
        for (kind, mut open) in std::mem::take(&mut self.open) {
            let needs = open.question.needs;
            let is_answered_head = kind == Kind::Head && open.signed.as_ref().is_some_and(|signed| signed.is_settled);
            let is_reachable = router.is_claimed(needs) || kind == Kind::LostChain || is_answered_head;
            if open.has_just_timed_out(clock, is_reachable) {
                self.heard.retain(|heard| !matches!(heard, Heard::Silence { kind: other, .. } if *other == kind));
                self.heard.push(Heard::Silence { kind, question: open.digest });
            }
            // An ask is signed only when it can leave, so that it is not stale by then.
            if !is_reachable || open.needs_new_ask(clock, self.ledger_heard_since) {
                open.has_lost_answers |= open.signed.take().is_some_and(|signed| signed.is_settled);
                table.close_own(self.slot(kind));
            }
            if is_reachable {
                self.sign_if_due(clock, host, table, &mut open);
            } else {
                (open.searching_since, open.held_since) = (None, None);
            }
            let (distance, ledger_heard_since) = (router.distance(needs), self.ledger_heard_since);
            if let Some(search) = open.widen(clock, &Surroundings { distance, crowd: &table.crowd, ledger_heard_since })
            {
                table.widen_own(clock.now, self.slot(kind), search);
            }
            self.open.insert(kind, open);
        }
    }

    fn sign_if_due(&mut self, clock: &mut Clock, host: &mut dyn Host, table: &mut Table, open: &mut Open) {
        let (now, kind) = (clock.now, open.question.kind);
        let pace = self.paces.entry(kind).or_default();
        if open.signed.is_some() || !clock.reached(open.sign_at.max(pace.ready_at(OWN_ASKS))) {
            return;
        }
        pace.spend(OWN_ASKS, now, 1);
        // A calendar that has been put back by minutes is followed, or all later asks would be stale.
        let calendar = u64::try_from(clock.calendar.as_millis()).unwrap_or(u64::MAX);
        self.serial = if clock.is_current(self.serial / 60_000) { calendar.max(self.serial + 1) } else { calendar };
        let secret = self.draw();
        let search = Search::begin(kind, secret, 0);
        let mut ask =
            Ask { question: open.question.clone(), serial: self.serial, anchor: search.key, seal: Vec::new() };
        ask.seal = host.seal(&ask.subject());
        table.open_own(now, self.slot(kind), ask, search);
        // Phones that have started together must not refresh together.
        let [jitter] = self.draw();
        let refresh_at = now + Timer::Refresh.period() - Timer::Refresh.period() * u32::from(jitter) / 1024;
        open.signed = Some(Signed {
            secret,
            jitter,
            at: now,
            refresh_at,
            round: 0,
            round_at: now,
            is_held: false,
            is_settled: false,
        });
        // After a start, a heal or a lost link, all the phones around ask at once. Nobody stands waiting for those answers.
        let is_in_crowd = open.has_been_signed || !self.has_answered[open.question.needs as usize];
        let mut patience = Duration::ZERO;
        if is_in_crowd && kind.stream() != Stream::Urgent {
            patience = Timer::ColdStart.jittered(jitter);
        }
        open.searching_since.get_or_insert(now + patience);
        open.has_been_signed = true;
    }

    fn slot(&self, kind: Kind) -> Slot {
        Slot { asker: self.me, kind, age: Age::Fresh }
    }

    fn draw<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.random.fill(&mut bytes);
        bytes
    }
}

impl Open {
    fn note_answer(&mut self, now: Duration, answer: &Answer) {
        let Some(signed) = &mut self.signed else { return };
        signed.is_held = answer.is_held;
        if answer.is_held {
            self.held_since.get_or_insert(now);
        } else {
            signed.is_settled = true;
            (self.waiting_since, self.searching_since, self.held_since) = (None, None, None);
        }
    }

    fn note_end(&mut self, now: Duration) {
        let Some(signed) = self.signed.take() else { return };
        self.has_lost_answers |= signed.is_settled;
        self.losses = if now < signed.at + Timer::Linger.period() { self.losses + 1 } else { 0 };
        self.sign_at = now + Timer::Retry.period() * (1 << self.losses.min(MOST_DOUBLINGS));
    }

    fn has_just_timed_out(&mut self, clock: &mut Clock, is_reachable: bool) -> bool {
        if is_reachable && Bug::WaitsOnClaim.is_planted() {
            return false;
        }
        let limit = if is_reachable { Timer::LiveHeartbeat } else { Timer::Unreachable };
        self.waiting_since.take_if(|since| clock.expired(limit, *since)).is_some()
    }

    /// Whether the ask is about to be forgotten on its way, or can be widened no further.
    fn needs_new_ask(&self, clock: &mut Clock, ledger_heard_since: Option<Duration>) -> bool {
        let Some(signed) = &self.signed else { return false };
        if signed.is_settled {
            let is_held_again = self.held_until(ledger_heard_since).is_some_and(|at| clock.reached(at));
            return is_held_again || clock.reached(signed.refresh_at);
        }
        if signed.is_held && signed.round < INSISTING_ROUND {
            return clock.reached(signed.refresh_at);
        }
        signed.round == LAST_ROUND
    }

    /// A node has no stamp to give while the ledger is out of reach, so that time does not count against it.
    fn held_until(&self, ledger_heard_since: Option<Duration>) -> Option<Duration> {
        Some(self.held_since?.max(ledger_heard_since?) + Timer::Held.period())
    }

    /// Begins the rounds that are due, and returns the last of them.
    fn widen(&mut self, clock: &mut Clock, around: &Surroundings) -> Option<Search> {
        let mut search = None;
        while let Some((round, due_at)) = self.next_round(around) {
            if !clock.reached(due_at) {
                break;
            }
            let signed = self.signed.as_mut()?;
            (signed.round, signed.round_at) = (round, clock.now);
            search = Some(Search::begin(self.question.kind, signed.secret, round));
        }
        search
    }

    fn next_round(&self, around: &Surroundings) -> Option<(u8, Duration)> {
        let signed = self.signed.as_ref().filter(|signed| !signed.is_settled && signed.round < LAST_ROUND)?;
        let mut pause_until = around.crowd.pause_until(signed.jitter);
        if self.question.kind.stream() == Stream::Routine {
            pause_until = pause_until.max(around.crowd.calm_at());
        }
        let after_crowd = |due_at| pause_until.clamp(due_at, due_at + Timer::CrowdLimit.period());
        if signed.is_held && signed.round < INSISTING_ROUND {
            return Some((INSISTING_ROUND, after_crowd(self.held_until(around.ledger_heard_since)?)));
        }
        let Some(silence) = WIDENINGS.get(usize::from(signed.round)) else {
            return Some((signed.round + 1, signed.round_at + Timer::Renew.period()));
        };
        let round_trip = Timer::LinkRoundTrip.period() * u32::from(around.distance.unwrap_or(0));
        // Those who have asked together must not all go beyond their neighbours before any has heard the others.
        let silence = if *silence == Timer::WidenTo4 { silence.jittered(signed.jitter) } else { silence.period() };
        let due_at = self.searching_since? + silence.max(round_trip);
        if signed.round == 0 && self.question.kind.stream() == Stream::Urgent {
            return Some((1, due_at));
        }
        Some((signed.round + 1, after_crowd(due_at)))
    }
}
