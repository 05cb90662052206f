//! What has changed since a client last asked.
//!
//! Each client has a cursor, which has the versions of the history and the advice that it has been told, and asks for what is newer. So
//! there is no queue for a slow client to overflow, and a device that nobody watches does no work for this.

use std::collections::BTreeSet;

use serde::Serialize;
use utoipa::ToSchema;

use crate::advice_changes::AdviceChanges;
use crate::view::View;
use crate::{Error, HistoryEntry, Phone, Summary};

const MOST_AT_ONCE: usize = 200;

/// What has changed since a cursor.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct Changes {
    /// For the next call.
    pub cursor: String,
    /// Set on the first call, after a restart, once the wallet has caught up, when selling ends, and when too much has changed
    /// to list: fetch the history afresh.
    pub reset: bool,
    /// The wallet as of now.
    pub wallet: Summary,
    /// The payments that are new or have changed. Until the wallet has caught up, only those that are final.
    pub changed: Vec<Change>,
}

/// A payment that is new or has changed.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct Change {
    /// `flip` if it has gone from applied to rejected or back, and otherwise `payment`.
    pub event: &'static str,
    /// The payment as of now.
    pub payment: HistoryEntry,
}

impl Phone {
    /// What has changed since the call that gave this cursor.
    pub async fn changes(&self, cursor: Option<String>) -> Result<Changes, Error> {
        let (run, advice, clock) = (self.run, self.advice.clone(), self.clock.clone());
        self.look(move |view| {
            let mut advice = advice.lock().expect("a panic ends the process");
            advice.look(&view, clock.now());
            Changes::since(&view, run, &mut advice, cursor.as_deref().unwrap_or_default())
        })
        .await
    }
}

impl Changes {
    fn since(view: &View<'_>, run: u64, advice: &mut AdviceChanges, cursor: &str) -> Self {
        let (wallet, version) = (view.summary(), view.history().version());
        // A device that restarts, or changes its kind or its owner's store, starts a new history.
        // So does the owner's first comparison, since what is not final has been left out until then.
        // No event tells of a payment that a new ledger key has dropped.
        let kind = if wallet.light.is_some() { "light" } else { "full" };
        let compared = if view.has_compared() { "compared" } else { "early" };
        let (stores, void) = (view.store_changes(), view.void_blocks());
        // Nor is a settled payment's advice looked at again, so a change in what that rests on is a reset too.
        let basis = digest(&view.page.final_advice_basis());
        let history = format!("{run:x}-{kind}{stores}-{void}-{compared}-{basis:.16}-");
        let since = cursor.strip_prefix(&history).and_then(parse_versions).filter(|(since, _)| *since <= version);

        let changed = since.and_then(|since| changed_since(view, advice, since));
        // So two cursors are equal only if there is nothing to tell.
        let summary = digest(&wallet);
        let cursor = format!("{history}{version}-{}-{summary:.16}", advice.version());
        Self { cursor, reset: changed.is_none(), wallet, changed: changed.unwrap_or_default() }
    }
}

fn digest(value: &impl Serialize) -> String {
    blake3::hash(&postcard::to_stdvec(value).expect("plain data always serialises")).to_string()
}

fn parse_versions(text: &str) -> Option<(u64, u64)> {
    let [history, advice, _] = Vec::from_iter(text.split('-'))[..] else { return None };
    Some((history.parse().ok()?, advice.parse().ok()?))
}

/// What has changed since these versions of the history and of the advice. None if that is too much to list.
fn changed_since(
    view: &View<'_>,
    advice: &mut AdviceChanges,
    (since, advice_since): (u64, u64),
) -> Option<Vec<Change>> {
    let entries = view.history().entries();
    let mut numbers = BTreeSet::from_iter(advice.since(advice_since).filter(|number| entries.contains_key(number)));
    if since < view.history().version() {
        let changed = entries.iter().filter(|(_, entry)| entry.changed > since);
        numbers.extend(changed.take(MOST_AT_ONCE).map(|(number, _)| *number));
    }
    if numbers.len() >= MOST_AT_ONCE {
        return None;
    }
    let mut changed = Vec::new();
    for number in numbers {
        advice.note(view, number);
        let is_flip = entries[&number].flipped > since || advice.has_released_flip(number, advice_since);
        match view.payment(number) {
            Ok(payment) => changed.push(Change { event: if is_flip { "flip" } else { "payment" }, payment }),
            Err(_) if is_flip => advice.note_withheld_flip(number),
            Err(_) => {}
        }
    }
    Some(changed)
}
