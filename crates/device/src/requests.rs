//! Which payments are new to a stallholder's request.
//!
//! A payment answers at most one request, and only one that was opened before the payment first reached any disk of the
//! payee's. A note cannot prove that, since a payer can sign a new note for an old send. Any start may be from an old or an
//! empty disk, so what arrives before the wallet is ready to sign may be a payment that it has had before. So may one that
//! comes with its receive, or that is dated by a day which no request of this run has offered.
//!
//! Arrivals are ordered by their numbers, which mean nothing after a restart. So only the answers are kept on disk.

use std::collections::VecDeque;

use kestrel_lattice::BlockId;
use kestrel_store::Disk;
use kestrel_wallet::history::{Direction, Stage};
use kestrel_wallet::note::{Note, RequestName, SignedNote};

use crate::Device;

const MOST_OPEN: usize = 64;
/// A payment whose claim is further back than this counts as an old one.
const MOST_CLAIMS: usize = 1024;
const MOST_INCOMES: usize = 50;

#[derive(Default)]
pub(crate) struct Requests {
    /// The name of each, and the number of the first payment after it. Oldest first.
    open: VecDeque<(RequestName, u32)>,
    /// The number of the first payment since the owner last became ready to sign. None while she is not.
    ready_from: Option<u32>,
    /// The latest sends that she has claimed since the start.
    claimed: VecDeque<BlockId>,
}

/// A payment to the owner, as one open request sees it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Income {
    /// Its send.
    pub id: BlockId,
    /// How much.
    pub cents: u64,
    /// The request that its note names.
    pub names: Option<RequestName>,
    /// The request that it has answered.
    pub answered: Option<RequestName>,
    /// Whether it reached this disk after the request was opened.
    pub is_since_opening: bool,
    /// Whether it did, and nothing suggests that the owner has had it before on another disk.
    pub is_new: bool,
}

impl Requests {
    pub fn note_claim(&mut self, send: BlockId) {
        if self.claimed.len() == MOST_CLAIMS {
            self.claimed.pop_front();
        }
        self.claimed.push_back(send);
    }

    fn first_number(&self, name: RequestName) -> Option<u32> {
        self.open.iter().find(|(open, _)| *open == name).map(|(_, number)| *number)
    }
}

/// Call each of these straight after [`Device::review_history`] has said that no work is left.
impl<D: Disk> Device<D> {
    /// Opens a request, unless it is open. Says whether it was.
    pub fn open_request(&mut self, name: RequestName) -> bool {
        let next_number = self.role.view().next_number();
        let Some(account) = &mut self.account else { return false };
        let requests = &mut account.requests;
        if requests.first_number(name).is_some() {
            return true;
        }
        if requests.open.len() == MOST_OPEN {
            requests.open.pop_front();
        }
        requests.open.push_back((name, next_number));
        false
    }

    /// The latest payments to the owner, oldest first. There are none unless the request is open.
    pub fn latest_incomes(&self, request: RequestName) -> Vec<Income> {
        let Some(account) = &self.account else { return Vec::new() };
        let (requests, view) = (&account.requests, self.role.view());
        let Some(first) = requests.first_number(request) else { return Vec::new() };
        let entries = account.owner.history().entries().iter();
        let incoming = entries.rev().filter(|(_, entry)| entry.direction == Direction::In);
        let mut incomes = Vec::new();
        for (&number, entry) in incoming.take(MOST_INCOMES) {
            // A repayment is for goods that she has handed over already.
            let Some(payment) = view.listed(number).filter(|payment| payment.repays.is_none()) else { continue };
            let id = view.id_of(number);
            let is_in_time = number >= first && requests.ready_from.is_some_and(|from| number >= from);
            let was_claimed_before = payment.claimed_at.is_some() && !requests.claimed.contains(&id)
                || account.owner.may_have_accepted_before(&*view, &id);
            let names = self.note(&id).and_then(|note| note.request);
            // She never claims a payment that moves nothing, so no receive would show that a lost disk has listed it.
            let may_be_old = entry.state.stage() == Stage::Rejected && entry.state.moved == 0 && names != Some(request);
            incomes.push(Income {
                id,
                cents: entry.cents,
                names,
                answered: self.notes.answered(&id),
                is_since_opening: number >= first,
                is_new: is_in_time && !was_claimed_before && !may_be_old,
            });
        }
        incomes.reverse();
        incomes
    }

    /// Makes a payment an answer to a request, if it is new and has answered no other. Says whether it is one now.
    pub fn answer_request(&mut self, request: RequestName, send: &BlockId) -> bool {
        if let Some(answered) = self.notes.answered(send) {
            return answered == request;
        }
        let is_new = self.latest_incomes(request).iter().any(|income| income.id == *send && income.is_new);
        if is_new {
            self.notes.set_answered(*send, request);
            self.sleep.has_news = true;
        }
        is_new
    }

    /// The payments that have answered a request.
    pub fn answers_to(&self, request: RequestName) -> Vec<BlockId> {
        self.notes.answers_to(request)
    }

    /// The note of a payment from or to the owner.
    pub fn note(&self, send: &BlockId) -> Option<&Note> {
        self.notes.get(send)
    }

    /// Signs a note for one of the owner's payments and sends it to the payee, unless that payment has a note.
    pub fn send_note(&mut self, note: Note) {
        self.notes.send(SignedNote::sign(self.role.network(), &self.cx.identity.key, note));
        self.sleep.has_news = true;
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
