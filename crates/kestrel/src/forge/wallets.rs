//! How wallets would date the payments of a trace, and when they would claim them.
//!
//! Every wallet starts with the trace's first row. A payment that is received answers a request of its payee's. So a day later, on a
//! side that is cut off, it is dated by the day and claimed in a batch, unless it is its payer's first on that side.
//!
//! Each payer restarts once in three days, at an hour of its own. Its sends then have an order's tag for one minute, and
//! the next has the exact minute. The day that a stall lets pass after a start, before it offers the day again, is left out: `--exact-minutes` shows the most that this costs.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId, Body, Day};
use kestrel_node::api::hash_of_key;
use kestrel_sync::Config;
use kestrel_wallet::{MOST_IN_BATCH, Order};

use super::AGENCY;
use super::trace::Row;

const RESTART_EVERY_S: u64 = 3 * 24 * 60 * 60;

/// The wallets of one side, by account number.
#[derive(Clone)]
pub struct Wallets {
    /// The second from which requests offer the day, if they ever do.
    offers_from: Option<u64>,
    started_at: u64,
    today: Day,
    have_sent: BTreeSet<u64>,
    /// The minute of each payer's first send since its restart, until it has sent in a later one.
    first_minutes: BTreeMap<u64, u32>,
    /// The second of each payer's last send, on this side or before it.
    last_sent: BTreeMap<u64, u64>,
    /// The money that each has claimed and not spent.
    balances: BTreeMap<u64, i128>,
    batches: BTreeMap<u64, Vec<(BlockId, u64)>>,
}

/// A receive that is to be signed now.
pub struct Claim {
    pub payee: u64,
    pub send: BlockId,
}

impl Wallets {
    pub fn new(started_at: u64) -> Self {
        let (have_sent, first_minutes, last_sent, balances, batches) = Default::default();
        Self { offers_from: None, started_at, today: Day(0), have_sent, first_minutes, last_sent, balances, batches }
    }

    /// The same wallets on a side that goes on from here. Any of them may be a restored phone there.
    pub fn on_side(&self, offers_day: bool) -> Self {
        let offers_from = self.started_at.saturating_add(Config::DEFAULT.offer_day_after.as_secs());
        Self { offers_from: offers_day.then_some(offers_from), have_sent: BTreeSet::new(), ..self.clone() }
    }

    /// The claims that come before a row's send: all of them if a day has ended, and its payer's if it needs their money.
    pub fn claims_before(&mut self, row: &Row) -> Vec<Claim> {
        let day = Day::of(row.minute);
        if std::mem::replace(&mut self.today, day) != day {
            return self.claim_all();
        }
        let balance = self.balances.get(&row.payer).copied().unwrap_or(0);
        if balance < row.amount.cents().into() { self.claim_batch(row.payer) } else { Vec::new() }
    }

    /// A row's send.
    pub fn send(&self, row: &Row, to: Address) -> Body {
        let body = Body::send(to, row.amount, self.minute(row));
        if !self.has_restarted(row) && self.first_minutes.get(&row.payer) != Some(&row.minute) {
            return body;
        }
        let request = hash_of_key(format!("{} {} {}", row.second, row.payer, row.payee).as_bytes());
        body.with_tag(Some(Order { request, to, amount: row.amount, minute: row.minute }.tag()))
    }

    /// Whether a row's payer has restarted since its last send.
    fn has_restarted(&self, row: &Row) -> bool {
        let hash = hash_of_key(&row.payer.to_le_bytes());
        let offset = u64::from_le_bytes(*hash.0.first_chunk().expect("a hash is longer")) % RESTART_EVERY_S;
        let run = |second: u64| (second.saturating_sub(self.started_at) + offset) / RESTART_EVERY_S;
        let last_sent = self.last_sent.get(&row.payer).copied().unwrap_or(self.started_at);
        row.payer != AGENCY && run(row.second) > run(last_sent)
    }

    fn minute(&self, row: &Row) -> u32 {
        let is_offered = row.received && row.payer != row.payee && self.offers_from.is_some_and(|it| row.second >= it);
        let is_just_started = self.has_restarted(row) || self.first_minutes.contains_key(&row.payer);
        if is_offered && row.payer != AGENCY && self.have_sent.contains(&row.payer) && !is_just_started {
            self.today.minute_in_send()
        } else {
            Day::exact_minute(row.minute)
        }
    }

    /// Takes a row's send, and returns the claims that follow it.
    pub fn claims_after(&mut self, row: &Row, send: BlockId) -> Vec<Claim> {
        let (is_by_day, cents) = (Day::of_send(self.minute(row)).is_some(), row.amount.cents());
        self.have_sent.insert(row.payer);
        if self.has_restarted(row) {
            self.first_minutes.insert(row.payer, row.minute);
        } else if self.first_minutes.get(&row.payer).is_some_and(|first| *first < row.minute) {
            self.first_minutes.remove(&row.payer);
        }
        self.last_sent.insert(row.payer, row.second);
        *self.balances.entry(row.payer).or_default() -= i128::from(cents);
        if !row.received {
            return Vec::new();
        }
        if !is_by_day {
            *self.balances.entry(row.payee).or_default() += i128::from(cents);
            return vec![Claim { payee: row.payee, send }];
        }
        let batch = self.batches.entry(row.payee).or_default();
        batch.push((send, cents));
        if batch.len() == MOST_IN_BATCH { self.claim_batch(row.payee) } else { Vec::new() }
    }

    /// The claims at the end of a day.
    pub fn claim_all(&mut self) -> Vec<Claim> {
        let payees = Vec::from_iter(self.batches.keys().copied());
        payees.into_iter().flat_map(|payee| self.claim_batch(payee)).collect()
    }

    fn claim_batch(&mut self, payee: u64) -> Vec<Claim> {
        let mut batch = self.batches.remove(&payee).unwrap_or_default();
        batch.sort_unstable();
        *self.balances.entry(payee).or_default() += batch.iter().map(|(_, cents)| i128::from(*cents)).sum::<i128>();
        batch.into_iter().map(|(send, _)| Claim { payee, send }).collect()
    }
}
