//! Ties a payment or a decision to what a person was shown.
//!
//! A dry run answers with `shown`, a digest of its payees and sums. A call that has it in the header `Kestrel-Shown` pays exactly
//! those, or nothing.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

use axum::http::HeaderMap;
use kestrel_agency::books::{Household, Status};
use kestrel_node::api::Problem;
use serde::Serialize;

pub(super) const HEADER: &str = "kestrel-shown";

/// The digest of these payments, in this order.
pub(super) fn digest(payments: impl IntoIterator<Item = impl Serialize>) -> String {
    let mut hasher = blake3::Hasher::new();
    for payment in payments {
        serde_json::to_writer(&mut hasher, &payment).expect("plain data always serialises");
    }
    hex::encode(&hasher.finalize().as_bytes()[..16])
}

/// Refuses a call whose maker was shown other payments than those with this digest.
pub(super) fn check(headers: &HeaderMap, digest: &str) -> Result<(), Problem> {
    if headers.get(HEADER).is_some_and(|shown| shown != digest) {
        return Err(changed());
    }
    Ok(())
}

pub(super) fn changed() -> Problem {
    super::refuse("the payees or the sums have changed since the dry run: check it again", "plan-changed")
}

/// Which twin each household has been shown with, for a decision that does not say. Like a session, it ends with the process.
#[derive(Default)]
pub(super) struct ShownTwins(Mutex<BTreeMap<String, ShownTwin>>);

struct ShownTwin {
    /// Empty if it had none.
    twin: String,
    /// Until a decision has been made or refused, a later look changes nothing, since it may be a colleague's.
    is_decided: bool,
}

impl ShownTwins {
    pub fn note<'a>(&self, households: impl IntoIterator<Item = &'a Household>) {
        let mut shown = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        for Household { address, twin, status, .. } in households {
            let is_new = shown.get(address).map_or(*status != Status::Ok, |earlier| earlier.is_decided);
            if is_new {
                shown.insert(address.clone(), ShownTwin { twin: twin.clone().unwrap_or_default(), is_decided: false });
            }
        }
    }

    /// The twin that a decision is about. If nobody has looked, that is the present one, and a repeat covers no other.
    pub fn decide(&self, Household { address, twin, .. }: Household) -> String {
        let mut shown = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let twin = shown.remove(&address).map(|shown| shown.twin).or(twin).unwrap_or_default();
        shown.insert(address, ShownTwin { twin: twin.clone(), is_decided: true });
        twin
    }
}
