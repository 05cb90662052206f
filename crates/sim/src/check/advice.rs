//! What payees were told: the payment's terms, whether it is saved, and whether to hand over the goods.

use super::record::Record;
use super::{Findings, Promise};
use crate::history::{Entry, Event, Verdict};

pub(super) fn check(record: &Record, findings: &mut Findings) {
    for Entry { t, node, event } in &record.history {
        let Event::History { id, call } = event else { continue };
        let Some(told) = &call.told else { continue };
        let mut require = |holds, promise, what| {
            findings.require(holds, promise, || format!("{node} told its owner {told:?} of {id} at {t:.2} s, {what}"));
        };
        let (block, advice) = (record.ledger.get(id), told.advice.as_deref());
        let is_lost = block.is_none() && record.settled.is_some();
        require(!is_lost || !told.is_confirmed(), Promise::Saved, "and the ledger never got it");
        let is_paid = block.is_none_or(|block| (&block.account, block.amount) == (&told.with, Some(told.amount)));
        require(is_paid, Promise::Advice, "which is not what was paid");
        // A certified node's word rejects a payment that the wallet cannot prove.
        let verdict = if told.verdict == Verdict::Waiting { told.shown } else { Some(told.verdict) };
        let is_rejected = matches!(verdict, Some(Verdict::Lost | Verdict::Unfunded));
        require((advice == Some("refuse")) == is_rejected, Promise::Advice, "but `refuse` must mean rejected");
        let is_clean = !told.payer_forked && told.origin.as_deref().is_none_or(|origin| origin == "clean");
        let has_confirmation = told.shown == Some(Verdict::Applied) && told.check.as_deref() == Some("passed");
        let is_applied = told.verdict == Verdict::Applied || has_confirmation && told.can_flip;
        let is_safe = is_applied && (!told.can_flip || told.saved == Some(true) && is_clean);
        require(advice != Some("accept") || is_safe, Promise::Advice, "though it was not safe");
    }
}
