//! The owner's payments, a page at a time.

use std::collections::BTreeSet;

use kestrel_device::Lookup;
use kestrel_lattice::{Address, BlockId};
use kestrel_wallet::history::{Direction, Entry, History, Stage};
use serde::Serialize;
use utoipa::ToSchema;

use crate::text::texts;
use crate::{Error, HistoryEntry, Phone};

const USUAL_PAGE: usize = 50;
const LARGEST_PAGE: usize = 500;
const PAYEES: usize = 12;

/// Which of the owner's payments to list.
#[derive(Debug, Clone, Default)]
pub struct HistoryFilter {
    /// The `next` of the page before.
    pub before: Option<String>,
    /// How many: 50 if not given, and at most 500.
    pub limit: Option<usize>,
    /// Only payments at this stage.
    pub stage: Option<Stage>,
    /// Only payments in this direction.
    pub direction: Option<Direction>,
    /// Only payments to or from this address.
    pub with: Option<Address>,
}

/// One page of the owner's payments.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct HistoryPage {
    /// Latest first.
    pub payments: Vec<HistoryEntry>,
    /// If there are older ones, the `before` that gets them.
    pub next: Option<String>,
    /// The ids of the payments to the owner that no page lists for now, whatever `stage` is asked for. A new ledger key has
    /// voided their proofs, so this light wallet cannot say how they stand.
    #[serde(serialize_with = "texts")]
    #[schema(value_type = Vec<String>)]
    pub undecided: Vec<BlockId>,
    /// Whether there may be earlier payments that no page lists yet. The wallet has just started, and its disk may be an old
    /// one, or it is still fetching them.
    pub incomplete: bool,
}

impl Phone {
    /// The payments made by and to the owner, whether claimed, unclaimed or rejected.
    pub async fn history(&self, filter: HistoryFilter) -> Result<HistoryPage, Error> {
        let HistoryFilter { before, limit, stage, direction, with } = filter;
        let (end, version, history) = match before {
            Some(text) => cursor(&text).ok_or(Error::BadCursor)?,
            None => (History::END, u64::MAX, None),
        };
        let limit = limit.unwrap_or(USUAL_PAGE).clamp(1, LARGEST_PAGE);
        let run = self.run;
        let page = self.look(move |view| {
            let this_history = format!("{run:x}.{}", view.store_changes());
            if history.is_some_and(|history| history != this_history) {
                return Err(Error::StaleCursor);
            }
            let is_asked_for = |number: u32, entry: &Entry| {
                direction.is_none_or(|direction| direction == entry.direction)
                    && with.is_none_or(|with| with == view.page.other_party(number))
            };
            let left_out = view.undecided();
            let undecided =
                left_out.iter().filter(|(number, _)| is_asked_for(**number, &view.history().entries()[number]));
            let undecided = undecided.map(|(_, id)| *id).collect();
            let wanted = |((_, number), entry): &((u32, u32), &Entry)| {
                stage.is_none_or(|stage| stage == entry.state.stage())
                    && is_asked_for(*number, entry)
                    && !left_out.contains_key(number)
            };
            let version = version.min(view.history().version());
            let mut wanted = view.history().before_as_of(end, version).filter(wanted).map(|(place, _)| place);
            let places = Vec::from_iter(wanted.by_ref().take(limit));
            let payments = places.iter().map(|(_, number)| view.payment(*number));
            let payments: Vec<HistoryEntry> = payments.collect::<Result<_, _>>()?;
            if payments.is_empty() && !view.has_compared() {
                return Err(Error::NotCaughtUp);
            }
            let has_more = wanted.next().is_some();
            let next = places
                .last()
                .filter(|_| has_more)
                .map(|(turn, number)| format!("{turn}-{number}-{version}-{this_history}"));
            Ok(HistoryPage { payments, next, undecided, incomplete: view.may_lack_payments() })
        });
        page.await?
    }

    /// One of the owner's payments, with advice on it. None if this wallet has no such payment.
    pub async fn history_entry(&self, id: BlockId) -> Result<Option<HistoryEntry>, Error> {
        let mut lookup = self.await_look_up(id).await?;
        let lists_all = self.handle.with(|device| device.light_wallet().is_some_and(|it| !it.has_history_overflowed()));
        if matches!(lookup, Some(Lookup::Found(_))) && lists_all.await? {
            lookup = Some(Lookup::Pending);
        }
        let payment = self.look(move |view| match (view.page.number_of(&id), lookup.or(view.behind_stand_in(&id))) {
            (Some(number), _) => view.payment(number).map(Some),
            (None, _) if !view.may_answer_look_ups() => Err(Error::NotCaughtUp),
            (None, Some(Lookup::Pending)) => Err(Error::LookingUp),
            (None, Some(Lookup::Found(_))) => Err(view.why_unlisted()),
            (None, _) => Ok(None),
        });
        payment.await?
    }

    /// Claims a payment that the wallet has left unclaimed because it is risky. Its money then counts against the owner's
    /// limit, and if it flips, so do the payments that are made with it.
    pub async fn claim(&self, send: BlockId) -> Result<(), Error> {
        self.handle.with(move |device| device.claim_anyway(send)).await??;
        Ok(())
    }

    /// The owner's last payment to each of the latest payees, newest first.
    pub async fn payees(&self) -> Result<Vec<HistoryEntry>, Error> {
        let payees = self.look(|view| {
            if !view.has_compared() && !view.may_sign() {
                return Err(Error::NotCaughtUp);
            }
            let mut seen = BTreeSet::new();
            let made = view.history().before(History::END).filter(|(_, entry)| entry.direction == Direction::Out);
            let to_each = made.filter(|(number, _)| seen.insert(view.page.other_party(*number)));
            to_each.take(PAYEES).map(|(number, _)| view.payment(number)).collect::<Result<_, _>>()
        });
        payees.await?
    }
}

/// The turn and the number of a page's last payment, the history's version at the first page, and which history that was.
fn cursor(text: &str) -> Option<((u32, u32), u64, Option<String>)> {
    let [turn, number, version, history] = Vec::from_iter(text.split('-'))[..] else { return None };
    Some(((turn.parse().ok()?, number.parse().ok()?), version.parse().ok()?, Some(history.into())))
}
