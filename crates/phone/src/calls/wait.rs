//! Waiting for news, in place of polling. Nothing here uses the radio.

use std::time::Duration;

use kestrel_device::Device;
use kestrel_lattice::{BlockId, Verdict};
use kestrel_store::Folder;
use serde::Deserialize;

use crate::awake::{self, Stopwatch};
use crate::{Changes, Error, Payment, Phone};

/// A busy device is asked for its changes no more often than this.
const LEAST_GAP: Duration = Duration::from_millis(50);
/// Advice is worked out for a few payments at a time, so it is looked at this often even if nothing has happened.
const LONGEST_GAP: Duration = Duration::from_secs(1);

/// How far a payment must get.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Awaited {
    /// Any verdict but `waiting`.
    #[default]
    Verdict,
    /// The same, or a certified node's confirmation.
    Shown,
    /// A final one.
    Final,
}

impl Phone {
    /// [`Phone::payment`], as soon as the payment has got that far here. None if it has not within `limit`.
    ///
    /// A light wallet asks nobody about the id, so it does not find a payment that has left its history.
    pub async fn await_payment(&self, id: BlockId, until: Awaited, limit: Duration) -> Result<Option<Payment>, Error> {
        let is_there = move |device: &Device<Folder>| {
            let Some(it) = device.payment(&id) else { return false };
            let is_confirmed = || device.owners_wallet().is_some_and(|wallet| wallet.confirmed_verdict(&id).is_some());
            let is_enough = match until {
                Awaited::Verdict => it.verdict != Verdict::Waiting,
                Awaited::Shown => it.verdict != Verdict::Waiting || is_confirmed(),
                Awaited::Final => false,
            };
            it.is_final || is_enough && device.may_tell_verdict(&id, it)
        };
        let began = Stopwatch::start();
        loop {
            let news = self.handle.watch(is_there);
            let look = move |device: &mut Device<Folder>| match device.payment(&id) {
                Some(judgement) if is_there(device) => Some(super::pay::describe(device, &id, judgement)),
                _ => None,
            };
            if let Some(payment) = self.handle.with(look).await? {
                return payment.map(Some).ok_or(Error::NotDurable);
            }
            if awake::timeout(limit.saturating_sub(began.elapsed()), news).await.is_none() {
                return Ok(None);
            }
        }
    }

    /// [`Phone::changes`], as soon as there is any, or else after `limit`.
    pub async fn await_changes(&self, cursor: Option<String>, limit: Duration) -> Result<Changes, Error> {
        let began = Stopwatch::start();
        loop {
            let news = self.handle.watch(|_| true);
            let changes = self.changes(cursor.clone()).await?;
            let left = limit.saturating_sub(began.elapsed());
            if left.is_zero() || Some(&changes.cursor) != cursor.as_ref() {
                return Ok(changes);
            }
            tokio::join!(awake::sleep(LEAST_GAP.min(left)), awake::timeout(LONGEST_GAP.min(left), news));
        }
    }
}
