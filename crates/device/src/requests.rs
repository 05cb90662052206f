//! Which payment answers a stallholder's request.
//!
//! A send names no request. A payment answers at most one, and only one that was opened before the payment first reached
//! any disk of hers. Any start may be from an old or an empty disk, so what arrives until she has compared her chain may
//! be a payment that she has had before. So may one that comes with a receive of hers.
//!
//! Payments are named by their numbers, which mean nothing after a restart. So none of this is kept on disk.

use std::collections::{BTreeMap, VecDeque};

use kestrel_lattice::{BlockId, Hash};
use kestrel_store::Disk;
use kestrel_wallet::history::Direction;

use crate::Device;

const MOST_OPEN: usize = 64;
/// A payment whose claim is further back than this counts as an old one.
const MOST_CLAIMS: usize = 1024;
const MOST_ARRIVALS: usize = 50;

#[derive(Default)]
pub(crate) struct Requests {
    /// The key of each, and the number of the first payment after it. Oldest first.
    open: VecDeque<(Hash, u32)>,
    /// The payments that have answered a request, by number.
    answers: BTreeMap<u32, Hash>,
    /// The number of the first payment since the owner last became ready to sign. None while she is not.
    ready_from: Option<u32>,
    /// The latest sends that she has claimed since the start.
    claimed: VecDeque<BlockId>,
}

/// A payment to the owner that a request may be waiting for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Arrival {
    /// Its send.
    pub id: BlockId,
    /// How much.
    pub cents: u64,
    /// The payer's clock, in minutes since 1970.
    pub minute: u32,
    /// Whether it may answer the request. If not, it may be an old payment, or it has answered another request.
    pub is_new: bool,
}

impl Requests {
    pub fn note_claim(&mut self, send: BlockId) {
        if self.claimed.len() == MOST_CLAIMS {
            self.claimed.pop_front();
        }
        self.claimed.push_back(send);
    }

    fn first_number(&self, key: &Hash) -> Option<u32> {
        self.open.iter().find(|(open, _)| open == key).map(|(_, number)| *number)
    }
}

/// Call each of these straight after [`Device::review_history`] has said that no work is left.
impl<D: Disk> Device<D> {
    /// Opens a request, unless it is open. Says whether it was.
    pub fn open_request(&mut self, key: Hash) -> bool {
        let next_number = self.role.view().next_number();
        let Some(account) = &mut self.account else { return false };
        let requests = &mut account.requests;
        if requests.first_number(&key).is_some() {
            return true;
        }
        if requests.open.len() == MOST_OPEN {
            requests.open.pop_front();
            requests.answers = requests.answers.split_off(&requests.open[0].1);
        }
        requests.open.push_back((key, next_number));
        false
    }

    /// The latest payments to the owner since a request was opened, oldest first. `with_earlier` adds those before it.
    pub fn arrivals(&self, key: &Hash, with_earlier: bool) -> Vec<Arrival> {
        let Some(account) = &self.account else { return Vec::new() };
        let (requests, view) = (&account.requests, self.role.view());
        let Some(first) = requests.first_number(key) else { return Vec::new() };
        let entries = account.owner.history().entries().range(if with_earlier { 0 } else { first }..);
        let incoming = entries.rev().filter(|(_, entry)| entry.direction == Direction::In);
        let mut arrivals = Vec::new();
        for (&number, entry) in incoming.take(MOST_ARRIVALS) {
            let Some(payment) = view.listed(number) else { continue };
            let id = view.id_of(number);
            let is_in_time = number >= first && requests.ready_from.is_some_and(|from| number >= from);
            let was_claimed_before = payment.claimed_at.is_some() && !requests.claimed.contains(&id);
            let is_free = requests.answers.get(&number).is_none_or(|answered| answered == key);
            let is_new = is_in_time && !was_claimed_before && is_free;
            arrivals.push(Arrival { id, cents: entry.cents, minute: payment.minute.unwrap_or(0), is_new });
        }
        arrivals.reverse();
        arrivals
    }

    /// Makes a payment the answer to a request, if it is a new [`Arrival`]. Says whether it is.
    pub fn answer_request(&mut self, key: Hash, send: &BlockId) -> bool {
        let is_new = self.arrivals(&key, false).iter().any(|arrival| arrival.id == *send && arrival.is_new);
        let number = self.role.view().number_of(send);
        if is_new && let (Some(account), Some(number)) = (&mut self.account, number) {
            account.requests.answers.insert(number, key);
        }
        is_new
    }

    /// Takes note of whether the owner may sign. Every payment must have its number.
    pub(crate) fn note_readiness_for_requests(&mut self) {
        let (may_sign, next_number) = (self.may_sign(), self.role.view().next_number());
        let Some(account) = &mut self.account else { return };
        if may_sign {
            account.requests.ready_from.get_or_insert(next_number);
        } else {
            account.requests.ready_from = None;
        }
    }

    /// A full node numbers payments only when it reviews the history, so it does that as soon as her readiness changes.
    pub(crate) fn poll_requests(&mut self) {
        let Some(Requests { open, ready_from, .. }) = self.account.as_ref().map(|it| &it.requests) else { return };
        if !open.is_empty() && ready_from.is_some() != self.may_sign() {
            self.review_history();
        }
    }
}
