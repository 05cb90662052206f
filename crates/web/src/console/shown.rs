//! Ties a payment to the dry run that a person was shown.
//!
//! A dry run answers with `shown`, a digest of its payees and sums. A call that has it in the header `Kestrel-Shown` pays exactly
//! those, or nothing.

use axum::http::HeaderMap;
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
        return Err(super::refuse(
            "the payees or the sums have changed since the dry run: check it again",
            "plan-changed",
        ));
    }
    Ok(())
}
