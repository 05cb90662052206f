//! How long each send has waited for money that may never come, and which of them must be anchored all the same.
//!
//! Time is counted only while the ledger could take that money, and is kept in the database. So a restart does not reset
//! the wait, and neither an outage, a pause, a full disk nor a wrong calendar can cut it short.
//!
//! What is kept is the length of each wait, and not a time on some clock. Several ledger processes may share a
//! database, and each can only write a length that has really passed.
//!
//! A *cheat's hour* is a shorter deadline for an account that is closed or has claimed twice, and for the sends that keep a
//! double spend undecided. Arrears give none: an honest owner with an old disk has those too, and her money may take days.
//!
//! A rival takes over the longest wait of the sends that it has beaten, or a cheat could start his hour again with each.
//! For the same reason a wait begins when a send is postponed too, and ends only when that is anchored or has lost.
//! In an account that is held up, the winner of each fork has a wait as well, even if it is a receive.
//!
//! Sends past the full deadline are forced together, each after the waiting sends upstream of it, as far as a decided payment.
//! Those of a cheat's hour or of the agency's order go one a checkpoint. Accounts take turns, but a send goes after any due send
//! that it waits for. What a cheat's hour, or an order for a whole account, has left after ten intervals is forced together.
//! A crash loses at most a thousandth of the deadline, or 20 minutes if there is none.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kestrel_lattice::debts::MOST_LOSERS;
use kestrel_lattice::{Acct, Address, BlockId, BlockStore, Forcing, Hash, Lattice, LocalBody, Ref, Verdict};
use kestrel_node::WaitingPayer;
use kestrel_proof::{Flag, Flags};

use crate::Settings;
use crate::database::{Note, NoteCache};

/// A wait is saved after this share of the deadline that applies to it, which is the most that a crash can add to it.
const SAVES_A_DEADLINE: u32 = 1000;
/// A wait with no deadline is only shown to the operator, and is saved this often.
const SAVE_WITHOUT_DEADLINE: Duration = Duration::from_secs(20 * 60);
/// A look adds at most so many of the gaps between looks. In the rest of a longer time, the ledger did not run.
const MOST_GAPS: u32 = 3;
/// A look reads each wait, in about 4 µs. So for each of this many it skips a gap, or one key could slow every checkpoint,
const WAITS_A_GAP: usize = 10_000;
/// but no more than so many in a row. The start and the end of a wait can be that late.
const MOST_SKIPPED: usize = 9;
/// After a cheat's hour his sends are forced one a checkpoint, so that each is judged with all that the last has decided.
/// After so many more intervals, all that are left are forced at once. One who is exposed late has as many from then.
const INTERVALS_OF_GRACE: u32 = 10;
/// The value of a [`Note::Forced`] whose order was for all of an account's waiting sends.
pub(crate) const WHOLE_ACCOUNT: u64 = 1;
/// The report names no more payers than this.
const MOST_OVERDUE_PAYERS: usize = 100;

/// An account's cheat's hour.
#[derive(Clone, Copy)]
struct Exposure {
    /// It applies to the blocks up to this sequence number.
    through: u32,
    /// How long this process has known of it.
    known_for: Duration,
}

pub(crate) struct Deadline {
    limit: Option<Duration>,
    cheat_limit: Duration,
    grace: Duration,
    looked_at: Option<Duration>,
    /// How many looks in a row have been skipped, and the time that they would have added to each wait.
    skipped: (usize, Duration),
    /// The blocks that were held up at the last look, each with how long it had been.
    waits: BTreeMap<BlockId, Duration>,
    /// Those of their accounts that have a cheat's hour.
    exposed: BTreeMap<Address, Exposure>,
    /// The last send of each order for a whole account, with how long this process has known of that order.
    account_orders: BTreeMap<BlockId, Duration>,
    /// The held-up sends whose verdict was `waiting`.
    waiting: Vec<BlockId>,
    /// How long the oldest of those has waited.
    longest_wait: Duration,
    overdue_payers: Arc<Vec<WaitingPayer>>,
    /// The sends that the last proposal postponed.
    postponed: Vec<BlockId>,
}

impl Deadline {
    pub fn new(settings: &Settings) -> Self {
        Self {
            limit: settings.deadline,
            cheat_limit: settings.cheat_deadline,
            grace: settings.interval * INTERVALS_OF_GRACE,
            looked_at: None,
            skipped: (0, Duration::ZERO),
            waits: BTreeMap::new(),
            exposed: BTreeMap::new(),
            account_orders: BTreeMap::new(),
            waiting: Vec::new(),
            longest_wait: Duration::ZERO,
            overdue_payers: Arc::default(),
            postponed: Vec::new(),
        }
    }

    /// Has the next look begin a wait for each of these.
    pub fn note_postponed<S: BlockStore>(&mut self, lattice: &Lattice<S>, sends: &[Ref]) {
        self.postponed = sends.iter().map(|send| lattice.id(*send)).collect();
    }

    /// Notes the sends that have begun to wait, and forgets those that are final. It does so once in a `gap`, or less often if they are very many.
    ///
    /// The time since the last look is added to each wait only if `time_counts`.
    pub fn look<S: BlockStore>(
        &mut self,
        lattice: &Lattice<S>,
        cache: &mut NoteCache,
        now: Duration,
        gap: Duration,
        time_counts: bool,
    ) {
        // An account whose fork has been decided since the last look must not be forced by the checkpoint that follows this one.
        let flags = Flags::from_blocks(lattice);
        self.exposed = self.exposures(&flags, self.exposed.keys().filter_map(|it| lattice.account(it)), Duration::ZERO);
        if self.looked_at.is_some_and(|at| now < at + gap) {
            return;
        }
        let elapsed = match self.looked_at {
            Some(at) if time_counts => (now - at).min(gap * MOST_GAPS),
            _ => Duration::ZERO,
        };
        self.looked_at = Some(now);
        let (skipped, earlier) = std::mem::take(&mut self.skipped);
        let elapsed = earlier + elapsed;
        if skipped < MOST_SKIPPED.min(self.waits.len() / WAITS_A_GAP) {
            self.skipped = (skipped + 1, elapsed);
            return;
        }
        // A send that is not held keeps its note: the block log may have been lost, and gateways will bring it again.
        let is_settled = |at| lattice.status(at).is_final || lattice.is_anchored(at);
        let is_over = |note: &Note| match note {
            Note::Waiting(id) | Note::Forced(id) => lattice.find(id).is_some_and(is_settled),
            _ => false,
        };
        let over: Vec<Note> = cache.notes.keys().copied().filter(is_over).collect();
        over.into_iter().for_each(|note| cache.remove(note));

        let before = std::mem::take(&mut self.waits);
        let inherited = inherited_waits(lattice, cache, &before, elapsed);
        let mut held_up = BTreeSet::from_iter(lattice.waiting_sends());
        self.waiting = held_up.iter().map(|send| lattice.id(*send)).collect();
        let known = before.keys().chain(&self.postponed).filter_map(|id| lattice.find(id));
        let is_open = |at: &Ref| lattice.is_winner(*at) && !lattice.is_anchored(*at);
        held_up.extend(known.chain(inherited.keys().copied()).filter(is_open));
        let accounts = BTreeSet::from_iter(held_up.iter().map(|at| lattice.fields(*at).account));
        held_up.extend(accounts.iter().flat_map(|account| unanchored_fork_winners(lattice, *account)));
        self.exposed = self.exposures(&flags, accounts.into_iter(), elapsed);
        self.account_orders = self.aged_account_orders(cache, elapsed);
        for send in held_up {
            let id = lattice.id(send);
            let saved = Duration::from_millis(cache.notes.get(&Note::Waiting(id)).copied().unwrap_or(0));
            let waited = before.get(&id).map_or(saved, |waited| saved.max(*waited + elapsed));
            let waited = waited.max(inherited.get(&send).copied().unwrap_or_default());
            let step = self.own_limit(&id).map_or(SAVE_WITHOUT_DEADLINE, |limit| limit / SAVES_A_DEADLINE);
            if waited > saved + step {
                cache.set(Note::Waiting(id), waited.as_millis() as u64);
            }
            self.waits.insert(id, waited);
        }
        self.longest_wait = self.waiting.iter().map(|id| self.waits[id]).max().unwrap_or_default();
        let mut payers = self.waiting_payers(lattice);
        payers.retain(|payer| payer.longest_wait >= self.cheat_limit);
        payers.truncate(MOST_OVERDUE_PAYERS);
        self.overdue_payers = Arc::new(payers);
    }

    /// Those of these accounts that have a cheat's hour, `elapsed` after the last look.
    fn exposures<S: BlockStore>(
        &self,
        flags: &Flags<S>,
        accounts: impl Iterator<Item = Acct>,
        elapsed: Duration,
    ) -> BTreeMap<Address, Exposure> {
        let mut exposed = BTreeMap::new();
        for account in accounts {
            let Some(through) = cheats_hour_through(flags, account) else { continue };
            let address = flags.lattice().address(account);
            let known_for = self.exposed.get(&address).map_or(Duration::ZERO, |it| it.known_for + elapsed);
            exposed.insert(address, Exposure { through, known_for });
        }
        exposed
    }

    fn aged_account_orders(&self, cache: &NoteCache, elapsed: Duration) -> BTreeMap<BlockId, Duration> {
        let mut orders = BTreeMap::new();
        for (note, value) in cache.notes.range(Note::Forced(BlockId::FIRST)..) {
            if let (Note::Forced(last), &WHOLE_ACCOUNT) = (note, value) {
                orders.insert(*last, self.account_orders.get(last).map_or(Duration::ZERO, |age| *age + elapsed));
            }
        }
        orders
    }

    /// Whether this waiting or postponed send is to be anchored now. Forcing a send forces those before it in its account.
    ///
    /// Only the full deadline passes upstream. A cheat's hour or the agency's order says nothing of how long the
    /// honest payers before him have had.
    pub fn forcing<S: BlockStore>(&self, lattice: &Lattice<S>, cache: &NoteCache, send: Ref) -> Forcing {
        let id = lattice.id(send);
        let has_waited = |limit: Option<Duration>| limit.is_some_and(|limit| self.waits.get(&id) >= Some(&limit));
        let last = BlockId { seq: u32::MAX, hash: Hash::MAX, ..id };
        let is_ordered = cache.notes.range(Note::Forced(id)..=Note::Forced(last)).next().is_some();
        let has_had_grace = self.exposure(&id).is_some_and(|it| it.known_for >= self.grace);
        let is_hour_over = has_had_grace && has_waited(self.cheat_limit.checked_add(self.grace));
        if is_hour_over || self.account_orders.range(id..=last).any(|(_, age)| *age >= self.grace) {
            Forcing::AtOnce
        } else if has_waited(self.limit) {
            Forcing::WithUpstream
        } else if is_ordered || has_waited(self.own_limit(&id)) {
            Forcing::Alone
        } else {
            Forcing::NotYet
        }
    }

    fn exposure(&self, id: &BlockId) -> Option<&Exposure> {
        self.exposed.get(&id.account).filter(|it| id.seq <= it.through)
    }

    fn own_limit(&self, id: &BlockId) -> Option<Duration> {
        if self.exposure(id).is_some() {
            Some(self.cheat_limit.min(self.limit.unwrap_or(Duration::MAX)))
        } else {
            self.limit
        }
    }

    /// How many sends wait, and how long the oldest has. It takes no time, however many a cheat has made.
    pub fn totals(&self) -> (usize, Duration) {
        (self.waiting.len(), self.longest_wait)
    }

    /// The sends that wait, oldest first, each with how long it has.
    pub fn waiting(&self) -> impl ExactSizeIterator<Item = (BlockId, Duration)> {
        let mut waits: Vec<_> = self.waiting.iter().map(|id| (*id, self.waits[id])).collect();
        waits.sort_by_key(|(id, waited)| (Reverse(*waited), *id));
        waits.into_iter()
    }

    /// The same by payer, those who have waited longest first.
    pub fn waiting_payers<S: BlockStore>(&self, lattice: &Lattice<S>) -> Vec<WaitingPayer> {
        let mut payers = BTreeMap::new();
        for id in &self.waiting {
            let Some(LocalBody::Send { amount, .. }) = lattice.find(id).map(|at| lattice.fields(at).body) else {
                continue;
            };
            let payer =
                payers.entry(id.account).or_insert(WaitingPayer { address: id.account, ..WaitingPayer::default() });
            payer.sends += 1;
            payer.cents = payer.cents.saturating_add(amount.cents());
            payer.longest_wait = payer.longest_wait.max(self.waits[id]);
        }
        let mut payers = Vec::from_iter(payers.into_values());
        payers.sort_by_key(|payer| Reverse(payer.longest_wait));
        payers
    }

    /// The first of those, if they had waited for as long as a cheat's hour at the last look.
    pub fn overdue_payers(&self) -> Arc<Vec<WaitingPayer>> {
        self.overdue_payers.clone()
    }
}

/// The last sequence number to which an account's cheat's hour applies, if it has one.
fn cheats_hour_through<S: BlockStore>(flags: &Flags<S>, account: Acct) -> Option<u32> {
    let lattice = flags.lattice();
    match flags.of(account)? {
        // No payee waits for this fork to be decided.
        Flag::Conflict => None,
        Flag::Cheat | Flag::Closed => Some(u32::MAX),
        // The flag says nothing of a second receive among its losers, and more than so many are not read.
        Flag::Arrears if lattice.losers_of(account) > MOST_LOSERS => Some(u32::MAX),
        Flag::Arrears if lattice.is_forked(account) && lattice.has_claimed_twice(account) => Some(u32::MAX),
        Flag::Arrears => unanchored_fork_winners(lattice, account).map(|at| lattice.fields(at).seq).max(),
    }
}

fn unanchored_fork_winners<S: BlockStore>(lattice: &Lattice<S>, account: Acct) -> impl Iterator<Item = Ref> {
    let has_rival =
        |at: &Ref| lattice.lineage(*at).nth(1).is_some_and(|parent| lattice.children(parent).nth(1).is_some());
    let winners = if lattice.is_forked(account) { lattice.unanchored(account) } else { &[] };
    winners.iter().copied().filter(has_rival)
}

/// For each winner of a fork, the longest that a block on one of the losing branches had waited.
fn inherited_waits<S: BlockStore>(
    lattice: &Lattice<S>,
    cache: &NoteCache,
    at_last_look: &BTreeMap<BlockId, Duration>,
    elapsed: Duration,
) -> BTreeMap<Ref, Duration> {
    let saved = cache.notes.iter().filter_map(|(note, millis)| match note {
        Note::Waiting(id) => Some((id, Duration::from_millis(*millis))),
        _ => None,
    });
    let waits = saved.chain(at_last_look.iter().map(|(id, waited)| (id, *waited + elapsed)));
    let held = waits.filter_map(|(id, waited)| Some((waited, lattice.find(id)?)));
    let mut losers = Vec::from_iter(held.filter(|(_, at)| lattice.status(*at).verdict == Verdict::Lost));
    // The longest come first, so that no branch is followed twice.
    losers.sort_unstable_by_key(|loser| Reverse(*loser));
    let (mut inherited, mut seen) = (BTreeMap::new(), BTreeSet::new());
    for (waited, loser) in losers {
        for at in lattice.lineage(loser) {
            if lattice.is_winner(at) {
                let parent = lattice.fields(at);
                if let Some(rival) = lattice.winner(parent.account, parent.seq + 1) {
                    inherited.entry(rival).or_insert(waited);
                }
                break;
            }
            if !seen.insert(at) {
                break;
            }
        }
    }
    inherited
}
