//! The agency's orders to close accounts, and the daily quota on carrying them out.
//!
//! A thief of the agency's key could otherwise close every account to himself at once. The orders and the day's closings
//! are notes in the database, so a restart neither forgets an order nor renews the quota.

use std::collections::BTreeMap;

use kestrel_lattice::{Address, BlockStore, ClosingOrder, EstateProposal, Estates, Lattice, Unclosable};

use crate::Settings;
use crate::database::{Note, NoteCache};

const MINUTES_A_DAY: u64 = 24 * 60;

pub(crate) struct Closings {
    quota: usize,
    most_blocks: usize,
    /// The ledger's clock, in minutes since 1970.
    pub minute: u32,
    /// For each account that is still open, the latest order.
    orders: BTreeMap<Address, ClosingOrder>,
    estates: Estates,
    is_over_quota: bool,
}

impl Closings {
    pub fn new(settings: &Settings) -> Self {
        Self {
            quota: settings.daily_closings,
            most_blocks: settings.most,
            minute: 0,
            orders: BTreeMap::new(),
            estates: Estates::default(),
            is_over_quota: false,
        }
    }

    /// Takes an order that the agency has signed. Of two for one account, the one that lapses later is the correction.
    pub fn add(&mut self, account: Address, order: ClosingOrder) {
        let held = self.orders.entry(account).or_insert(order);
        if (order.last_checkpoint, order) > (held.last_checkpoint, *held) {
            *held = order;
        }
    }

    /// Whether the last proposal left out an order for want of quota.
    pub fn is_over_quota(&self) -> bool {
        self.is_over_quota
    }

    /// Makes the notes and the orders agree, and forgets what is over.
    pub fn review<S: BlockStore>(&mut self, lattice: &Lattice<S>, cache: &mut NoteCache) {
        let notes =
            Vec::from_iter(cache.notes.range(Note::Closed(Address::default())..).map(|(note, it)| (*note, *it)));
        for (note, _) in &notes {
            // A `close` that no node admits would stop its checkpoint from ever counting, so a note is not taken on trust.
            if let Note::Closing(account, order) = note
                && self.orders.get(account) != Some(order)
                && order.closes(lattice.network(), account)
            {
                self.add(*account, *order);
            }
        }
        self.orders.retain(|account, order| {
            matches!(lattice.check_closing(account, order), Ok(_) | Err(Unclosable::NotEnrolled))
        });
        for (note, value) in notes {
            match note {
                Note::Closing(account, order) if self.orders.get(&account) != Some(&order) => cache.remove(note),
                // A clock that was once far ahead must not use up the quota for years.
                Note::Closed(_) if value.abs_diff(self.minute.into()) >= MINUTES_A_DAY => cache.remove(note),
                _ => {}
            }
        }
        for (account, order) in &self.orders {
            cache.set(Note::Closing(*account, *order), 0);
        }
    }

    /// What the next checkpoint is to do for closed accounts. Each closing is charged to the quota, even if it must be proposed again.
    pub fn propose<'a, S: BlockStore>(
        &mut self,
        lattice: &'a Lattice<S>,
        cache: &mut NoteCache,
    ) -> EstateProposal<'a, S> {
        let mut proposal = self.estates.propose(lattice, self.most_blocks);
        let mut charged =
            cache.notes.range(Note::Closed(Address::default())..=Note::Closed(Address([u8::MAX; 32]))).count();
        self.is_over_quota = false;
        for (&account, &order) in &self.orders {
            let is_charged = cache.has(Note::Closed(account));
            if !is_charged && charged >= self.quota {
                self.is_over_quota = true;
            } else if proposal.len() < self.most_blocks && proposal.close(account, order) && !is_charged {
                cache.set(Note::Closed(account), self.minute.into());
                charged += 1;
            }
        }
        proposal
    }
}
