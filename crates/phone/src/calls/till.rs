//! A request that is open at the stall, and the payment that answers it.

use kestrel_lattice::BlockId;
use serde::Serialize;
use utoipa::ToSchema;

use crate::text::text;
use crate::{Error, Phone, hash_of_key};

/// A request that is open, and the payments that may answer it.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct OpenRequest {
    /// False on the first call, and on the first after a restart, which forgets every request.
    pub was_open: bool,
    /// The minute in which the node started, in seconds since 1970.
    pub node_started: u64,
    /// The latest 50 payments to the owner since it was opened, oldest first.
    pub arrivals: Vec<Arrival>,
}

/// A payment to the owner that a request may be waiting for.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct Arrival {
    /// The id of its send.
    #[serde(serialize_with = "text")]
    #[schema(value_type = String)]
    pub id: BlockId,
    /// In cents.
    pub amount: u64,
    /// The payer's clock, in seconds since 1970.
    pub time: u64,
    /// False if it has answered another request, or if the owner may have had it before on another disk.
    pub is_new: bool,
}

impl Phone {
    /// Opens a request under a random key of the caller's, unless it is open, and lists the payments that have come
    /// since. `with_earlier` adds the latest from before it was opened.
    pub async fn open_request(&self, key: &[u8], with_earlier: bool) -> Result<OpenRequest, Error> {
        let key = hash_of_key(key);
        let opened = self.reviewed(move |device| (device.open_request(key), device.arrivals(&key, with_earlier)));
        let (was_open, arrivals) = opened.await?;
        let seconds = |minute| u64::from(minute) * 60;
        let arrivals = arrivals.into_iter().map(|it| Arrival {
            id: it.id,
            amount: it.cents,
            time: seconds(it.minute),
            is_new: it.is_new,
        });
        Ok(OpenRequest { was_open, node_started: seconds(self.started_minute), arrivals: arrivals.collect() })
    }

    /// Takes a payment as the answer to a request, so that it answers no other.
    pub async fn answer_request(&self, key: &[u8], send: BlockId) -> Result<(), Error> {
        let key = hash_of_key(key);
        let is_answer = self.reviewed(move |device| device.answer_request(key, &send)).await?;
        if is_answer { Ok(()) } else { Err(Error::NotAnAnswer) }
    }
}
