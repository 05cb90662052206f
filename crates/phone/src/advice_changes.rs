//! Notices when the advice on a payment changes.
//!
//! The history knows when a payment's own state changes. Its advice also rests on other people's blocks, on checks and on the
//! owner's limit, and is worked out only when somebody asks. So while a client follows the changes, it is worked out again.
//! The same goes for a final payment that is claimed late, or whose payer's standing changes, and for a flip that could not be told when it happened.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use kestrel_wallet::history::{Direction, History, State};

use crate::view::View;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Each look takes so many of the latest payments to the owner, and as many of those that are not settled, in turn.
const AT_ONCE: usize = 16;
/// One cause often changes the advice on many. So while it finds changes it goes on, through up to so many such groups.
const MOST_GROUPS: usize = 64;
/// It also checks so many of all the payments, in turn, for a change that the history has not followed.
const CHECKED_AT_ONCE: usize = 256;

#[derive(Default)]
pub struct AdviceChanges {
    /// Grows with each change.
    version: u64,
    /// By the payment's number.
    seen: BTreeMap<u32, Seen>,
    hasher: RandomState,
    looked_at: Option<Instant>,
    /// The lowest number whose turn has not come.
    next_turn: u32,
    next_checked: u32,
    /// The final payments that have changed since the history stopped following them, as they were last found.
    changed_late: BTreeMap<u32, State>,
    /// The payments that have flipped while their verdicts were withheld, each with the version at which that ended.
    withheld_flips: BTreeMap<u32, Option<u64>>,
}

struct Seen {
    hash: u64,
    changed: u64,
}

impl AdviceChanges {
    pub fn version(&self) -> u64 {
        self.version
    }

    /// The numbers of the payments that have changed since that version.
    pub fn since(&self, version: u64) -> impl Iterator<Item = u32> {
        self.seen.iter().filter(move |(_, seen)| seen.changed > version).map(|(number, _)| *number)
    }

    /// A client could not be told that this payment has flipped.
    pub fn note_withheld_flip(&mut self, number: u32) {
        self.withheld_flips.insert(number, None);
    }

    /// Whether such a flip can be told now, and could not at that version.
    pub fn has_released_flip(&self, number: u32, version: u64) -> bool {
        self.withheld_flips.get(&number).is_some_and(|released| released.is_some_and(|at| at > version))
    }

    /// Looks at some payments again, unless it has just done so.
    pub fn look(&mut self, view: &View<'_>, now: Instant) {
        if self.looked_at.is_some_and(|at| now < at + LOOK_EVERY) {
            return;
        }
        self.looked_at = Some(now);
        let history = view.history();
        let is_incoming = |number: &u32| history.entries()[number].direction == Direction::In;
        let latest = history.before(History::END).map(|(number, _)| number).filter(is_incoming).take(AT_ONCE);
        let latest = Vec::from_iter(latest);
        let mut unsettled = Vec::from_iter(history.unsettled().filter(is_incoming));
        unsettled.sort_unstable();
        self.changed_late.retain(|number, _| history.entries().contains_key(number));
        self.withheld_flips.retain(|number, _| history.entries().get(number).is_some_and(|entry| entry.flipped > 0));
        self.seen.retain(|number, _| {
            let is_kept = self.changed_late.contains_key(number) || self.withheld_flips.contains_key(number);
            is_kept || latest.contains(number) || unsettled.binary_search(number).is_ok()
        });
        self.check_in_turn(view);
        let withheld = self.withheld_flips.iter().filter(|(_, released)| released.is_none());
        for number in Vec::from_iter(withheld.map(|(number, _)| *number).take(CHECKED_AT_ONCE)) {
            self.note(view, number);
        }

        latest.iter().for_each(|number| self.note(view, *number));
        unsettled.retain(|number| !latest.contains(number));
        let have_had_turn = unsettled.partition_point(|number| *number < self.next_turn);
        unsettled.rotate_left(have_had_turn);
        for group in unsettled.chunks(AT_ONCE).take(MOST_GROUPS) {
            let version = self.version;
            for number in group {
                self.note(view, *number);
                self.next_turn = number + 1;
            }
            if self.version == version {
                break;
            }
        }
    }

    fn check_in_turn(&mut self, view: &View<'_>) {
        let mut entries = view.history().entries().range(self.next_checked..);
        for (&number, entry) in entries.by_ref().take(CHECKED_AT_ONCE) {
            let state = view.page.state(number);
            if state != *self.changed_late.get(&number).unwrap_or(&entry.state) {
                self.changed_late.insert(number, state);
                self.note(view, number);
            }
        }
        self.next_checked = entries.next().map_or(0, |(number, _)| *number);
    }

    /// Looks at one payment. Call it for each that a client is told of, or a change back would go unnoticed.
    pub fn note(&mut self, view: &View<'_>, number: u32) {
        let payment = view.payment(number).ok();
        let hash = self.hasher.hash_one(postcard::to_stdvec(&payment).expect("plain data always serialises"));
        if self.seen.get(&number).is_none_or(|seen| seen.hash != hash) {
            self.version += 1;
            self.seen.insert(number, Seen { hash, changed: self.version });
        }
        if payment.is_some()
            && let Some(released) = self.withheld_flips.get_mut(&number)
        {
            released.get_or_insert(self.version);
        }
    }
}
