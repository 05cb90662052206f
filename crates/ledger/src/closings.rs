//! The agency's orders to close accounts, and the daily quota on carrying them out.
//!
//! A thief of the agency's key could otherwise close every account to himself at once. Both follow from the entries
//! (`decisions.rs`), so whichever process signs the next checkpoint, on whatever disk, knows the latest orders and the day's closings.
//!
//! A recall waits until cashing out has ended, since an account in a cut-off valley looks unused. It then leaves half of the
//! quota to stolen phones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kestrel_lattice::{Address, BlockStore, Body, ClosingInstruction, EstateProposal, Estates, Lattice, Network};
use kestrel_node::HeldOrder;
use kestrel_node::api::EARLIEST_MINUTE;

use crate::database::{Note, NoteCache};
use crate::decisions::{ClosingRecord, Decisions, DecisionsRead};
use crate::{Entry, Notes, Settings};

const MINUTES_A_DAY: u32 = 24 * 60;

/// The latest order for each account, and the closings that count against the quota.
#[derive(Default)]
pub(crate) struct ClosingBook {
    orders: BTreeMap<Address, HeldOrder>,
    /// When each was closed, in minutes since 1970.
    closed: BTreeMap<Address, u32>,
}

impl ClosingBook {
    /// Adds what the database of an earlier ledger key has. That may be an old backup, so the agency must confirm each order.
    pub fn inherit(&mut self, read: &DecisionsRead, notes: &Notes, network: &Network) {
        let recorded = read.closings.iter().map(|(_, record)| record.clone());
        for record in recorded.chain([from_notes(notes, network)]) {
            for order in record.orders {
                let account = order.instruction.account;
                let merged = merge(self.orders.get(&account), order);
                self.orders.insert(account, HeldOrder { is_confirmed: false, ..merged });
            }
            self.closed.extend(record.closed);
        }
    }

    pub(crate) fn record(&self, first_needed: u64) -> Option<ClosingRecord> {
        if self.is_empty() {
            return None;
        }
        let (orders, closed) = (self.orders.values().copied().collect(), self.closed.clone().into_iter().collect());
        Some(ClosingRecord { orders, closed, first_needed })
    }

    fn is_empty(&self) -> bool {
        self.orders.is_empty() && self.closed.is_empty()
    }

    fn forget_what_is_over<S: BlockStore>(&mut self, lattice: &Lattice<S>, minute: u32) {
        self.orders.retain(|account, held| !lattice.is_closed(account) && lattice.last_checkpoint().0 < held.until);
        self.closed.retain(|_, closed| minute.saturating_sub(*closed) < MINUTES_A_DAY);
    }
}

/// What to hold after an order has come. An order that cannot be carried out is held too, so that none which it has
/// replaced can come back.
fn merge(held: Option<&HeldOrder>, new: HeldOrder) -> HeldOrder {
    let Some(held) = held else { return new };
    // A voided `close` has lost its date, but a correction always lapses later than the order that the agency knew of.
    let may_be_later = new.instruction.terms().given == 0
        && new.instruction.order.last_checkpoint >= held.instruction.order.last_checkpoint
        && !held.instruction.is_recall();
    let is_taken = new.instruction == held.instruction
        || new.instruction.replaces(&held.instruction)
        || !held.is_confirmed && may_be_later;
    HeldOrder { until: held.until.max(new.until), ..if is_taken { new } else { *held } }
}

/// What a database of format 4 has in its notes.
fn from_notes(notes: &Notes, network: &Network) -> ClosingRecord {
    let mut record = ClosingRecord::default();
    for (note, value) in notes.range(Note::Closed(Address::default())..) {
        match *note {
            Note::Closed(account) => record.closed.push((account, *value as u32)),
            // It may be a recall. The agency's node gives it again, with that condition.
            Note::Closing(_, order) if order.heir == network.agency_address() => {}
            // A `close` that no node admits would stop its checkpoint from ever counting, so a note is not taken on trust.
            Note::Closing(account, order) if order.closes(network, &account) => {
                record.orders.push(ClosingInstruction::without_terms(account, order).into());
            }
            _ => {}
        }
    }
    record
}

/// The time by which the quota goes. It follows the calendar forwards, and runs on by itself while the calendar is behind it.
/// So a calendar that is reset and then corrected frees no quota. It goes back only from a time that [`was_fast`].
#[derive(Default)]
struct QuotaClock {
    /// The time since 1970 at which the process's own clock was zero.
    origin: Duration,
    /// In minutes since 1970.
    minute: u32,
}

/// Whether a time is over a day ahead of a calendar that has not been reset.
fn was_fast(minute: u32, calendar: u32) -> bool {
    calendar >= EARLIEST_MINUTE && minute.saturating_sub(calendar) > MINUTES_A_DAY
}

impl QuotaClock {
    fn advance(&mut self, now: Duration, calendar: u32, closed: impl Iterator<Item = u32>) {
        if was_fast(self.minute, calendar) {
            self.origin = Duration::ZERO;
        }
        let at_least = closed.filter(|minute| !was_fast(*minute, calendar)).fold(calendar, u32::max);
        self.origin = self.origin.max(Duration::from_secs(u64::from(at_least) * 60).saturating_sub(now));
        self.minute = at_least.max(((self.origin + now).as_secs() / 60).try_into().unwrap_or(u32::MAX));
    }
}

pub(crate) struct Closings {
    quota: usize,
    most_blocks: usize,
    /// The ledger's calendar, in minutes since 1970.
    pub minute: u32,
    /// The same for the end of the notice's last day for cashing out. With none, recalls wait.
    pub cashing_out_ends: Option<u32>,
    clock: QuotaClock,
    /// The last entry that this process has followed, and the last that has a record.
    pub read_through: u64,
    last_record: u64,
    /// What the entries say.
    recorded: ClosingBook,
    /// For each account in that, the last entry that has a record of it.
    recorded_in: BTreeMap<Address, u64>,
    /// Its orders, as the device shares them.
    shared_orders: Arc<BTreeMap<Address, HeldOrder>>,
    /// What the next entry is to add.
    unrecorded: ClosingBook,
    /// The recalls that were found not to hold. Finding that reads every unclaimed send, so it is done once.
    outdated: BTreeMap<Address, ClosingInstruction>,
    estates: Estates,
    is_over_quota: bool,
}

impl Closings {
    pub fn new(settings: &Settings) -> Self {
        Self {
            quota: settings.daily_closings,
            most_blocks: settings.most,
            minute: 0,
            cashing_out_ends: None,
            clock: QuotaClock::default(),
            read_through: 0,
            last_record: 0,
            recorded: ClosingBook::default(),
            recorded_in: BTreeMap::new(),
            shared_orders: Arc::default(),
            unrecorded: ClosingBook::default(),
            outdated: BTreeMap::new(),
            estates: Estates::default(),
            is_over_quota: false,
        }
    }

    /// Takes an order that the agency has signed, and has now given or withheld.
    pub fn add(&mut self, order: HeldOrder) {
        let merged = merge(self.unrecorded.orders.get(&order.instruction.account), order);
        self.unrecorded.orders.insert(order.instruction.account, merged);
    }

    /// Takes the records of entries that are in the database.
    pub fn follow(&mut self, read: &DecisionsRead, tip: u64) {
        (self.read_through, self.last_record) = (tip, read.last);
        if read.starts_anew {
            self.recorded = ClosingBook::default();
        }
        for (number, record) in read.closings.iter().rev() {
            for held in &record.orders {
                self.recorded.orders.insert(held.instruction.account, *held);
                self.recorded_in.insert(held.instruction.account, *number);
            }
            for (account, minute) in &record.closed {
                self.recorded.closed.insert(*account, *minute);
                self.recorded_in.insert(*account, *number);
            }
        }
    }

    /// The orders that the entries held at the last review.
    pub fn recorded_orders(&self) -> Arc<BTreeMap<Address, HeldOrder>> {
        self.shared_orders.clone()
    }

    /// Whether the last proposal left out an order for want of quota.
    pub fn is_over_quota(&self) -> bool {
        self.is_over_quota
    }

    /// Whether an entry is needed even if there is nothing to anchor.
    pub fn has_unrecorded(&self) -> bool {
        !self.unrecorded.is_empty()
    }

    /// Forgets what is over, takes over the notes of format 4, and works out what the entries lack.
    pub fn review<S: BlockStore>(&mut self, lattice: &Lattice<S>, cache: &mut NoteCache, now: Duration) {
        let noted = from_notes(&cache.notes, lattice.network());
        noted.orders.iter().for_each(|held| self.add(*held));
        self.unrecorded.closed.extend(noted.closed);

        let (recorded, unrecorded) = (&mut self.recorded, &mut self.unrecorded);
        self.clock.advance(now, self.minute, recorded.closed.values().copied());
        // Such a closing counts for one day from now, and not until the calendar has caught up.
        for (account, _) in recorded.closed.iter().filter(|(_, closed)| was_fast(**closed, self.minute)) {
            unrecorded.closed.entry(*account).or_insert(self.clock.minute);
        }
        recorded.forget_what_is_over(lattice, self.clock.minute);
        for (account, order) in &mut unrecorded.orders {
            *order = merge(recorded.orders.get(account), *order);
        }
        unrecorded.orders.retain(|account, order| recorded.orders.get(account) != Some(order));
        unrecorded.closed.retain(|account, closed| recorded.closed.get(account).is_none_or(|it| *closed < *it));
        unrecorded.forget_what_is_over(lattice, self.clock.minute);
        self.recorded_in.retain(|it, _| recorded.orders.contains_key(it) || recorded.closed.contains_key(it));
        self.outdated.retain(|account, _| recorded.orders.contains_key(account));
        if *self.shared_orders != recorded.orders {
            self.shared_orders = Arc::new(recorded.orders.clone());
        }
        if unrecorded.is_empty() {
            let migrated = cache.notes.range(Note::Closed(Address::default())..).map(|(note, _)| *note);
            Vec::from_iter(migrated).into_iter().for_each(|note| cache.remove(note));
        }
    }

    /// What the next checkpoint is to do for closed accounts.
    ///
    /// While the device `is_admitting` a bundle, recalls wait, since a slice to come may show that an account is in use.
    pub fn propose<'a, S: BlockStore>(&mut self, lattice: &'a Lattice<S>, is_admitting: bool) -> EstateProposal<'a, S> {
        let mut proposal = self.estates.propose(lattice, self.most_blocks);
        let mut charged =
            BTreeSet::from_iter(self.recorded.closed.keys().chain(self.unrecorded.closed.keys()).copied());
        let mut due = self.due(lattice);
        due.retain(|it| !(is_admitting && it.is_recall()));
        let stolen = BTreeSet::from_iter(due.iter().filter(|it| !it.is_recall()).map(|it| it.account));
        // A stolen phone that has inherited is closed first, before its thief can spend that. One that is about to
        // inherit is closed after its predecessor, whose order would otherwise lapse.
        let has_inherited =
            |account| lattice.account(&account).is_some_and(|it| lattice.closed_to(it).next().is_some());
        due.sort_by_key(|it| (it.is_recall(), !has_inherited(it.account), !stolen.contains(&it.order.heir)));
        if charged.len() < self.quota || due.iter().any(|it| charged.contains(&it.account)) {
            let outdated = lattice.outdated_recalls(&due);
            self.outdated.extend(due.iter().filter(|it| outdated.contains(&it.account)).map(|it| (it.account, *it)));
        }
        let (mut is_any_left_out, mut stops_a_thief) = (false, false);
        for instruction in due.iter().filter(|it| self.outdated.get(&it.account) != Some(it)) {
            // No money is forwarded to a stolen phone that the quota would then leave open.
            let mut accounts = vec![instruction.account];
            accounts.extend(stolen.get(&instruction.order.heir));
            accounts.retain(|account| !charged.contains(account));
            let quota = if instruction.is_recall() { self.quota / 2 } else { self.quota };
            if !accounts.is_empty() && charged.len() + accounts.len() > quota {
                is_any_left_out = true;
            } else if proposal.len() < self.most_blocks && proposal.close(instruction.account, instruction.order) {
                charged.extend(accounts);
                stops_a_thief |= !instruction.is_recall();
            }
        }
        // The agency's node takes the flag to be about every open account, so it waits until this one is seen to be closed.
        self.is_over_quota = is_any_left_out && !stops_a_thief;
        proposal
    }

    /// Whether each `close` in an entry still has the latest order for its account, and that order's condition holds.
    pub fn still_justify<S: BlockStore>(&self, lattice: &Lattice<S>, entry: &Entry) -> bool {
        let closes = BTreeMap::from_iter(entry.blocks().filter_map(|block| match &block.body {
            Body::Close(order) => Some((block.account, **order)),
            _ => None,
        }));
        if closes.is_empty() {
            return true;
        }
        let mut due = self.due(lattice);
        due.retain(|it| closes.get(&it.account) == Some(&it.order));
        due.len() == closes.len() && lattice.outdated_recalls(&due).is_empty()
    }

    /// The latest orders, without those that are known to be held up by anything but the quota.
    fn due<S: BlockStore>(&self, lattice: &Lattice<S>) -> Vec<ClosingInstruction> {
        let latest = BTreeMap::from_iter(self.recorded.orders.iter().chain(&self.unrecorded.orders));
        let mut due = Vec::from_iter(latest.values().filter(|held| held.is_confirmed).map(|held| held.instruction));
        let heirs = BTreeSet::from_iter(latest.values().map(|held| held.instruction.order.heir));
        due.retain(|it| lattice.check_closing(&it.account, &it.order).is_ok());
        let has_ended = self.cashing_out_ends.is_some_and(|ends| ends <= self.minute);
        due.retain(|it| !it.is_recall() || has_ended && !it.is_early_recall(self.cashing_out_ends));
        due.retain(|it| self.outdated.get(&it.account) != Some(it) && !(it.is_recall() && heirs.contains(&it.account)));
        due
    }

    /// The record for the entry with this number, which closes these accounts.
    ///
    /// An entry that `is_adopted` stands for one that is lost, and that may have corrected an order.
    pub fn decisions(&self, number: u64, closed: impl Iterator<Item = Address>, is_adopted: bool) -> Decisions {
        let mut book = ClosingBook { orders: BTreeMap::new(), closed: self.unrecorded.closed.clone() };
        book.closed.extend(closed.map(|account| (account, self.clock.minute)));
        if is_adopted {
            for (account, held) in self.recorded.orders.iter().filter(|(_, held)| held.is_confirmed) {
                book.orders.insert(*account, HeldOrder { is_confirmed: false, ..*held });
            }
        } else {
            book.orders.extend(self.unrecorded.orders.iter().take(self.most_blocks));
        }
        let first_needed = self.recorded_in.values().copied().fold(number, u64::min);
        Decisions { earlier: self.last_record, closings: book.record(first_needed), ..Decisions::default() }
    }
}
