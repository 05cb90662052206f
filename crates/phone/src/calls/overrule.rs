//! The owner's decision to stop waiting for what may never come.

use kestrel_lattice::{Address, BlockId};
use kestrel_wallet::history::{Direction, History};
use serde::Serialize;
use utoipa::ToSchema;

use crate::text::text;
use crate::{Error, Phone};

/// It has no verdict, since the wallet may have forgotten that.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct LastKnownPayment {
    /// The id of its send.
    #[serde(serialize_with = "text")]
    #[schema(value_type = String)]
    pub id: BlockId,
    /// The payee's address.
    #[serde(serialize_with = "text")]
    #[schema(value_type = String)]
    pub with: Address,
    /// In cents.
    pub amount: u64,
    /// The payer's clock, in seconds since 1970.
    pub time: Option<u64>,
}

impl Phone {
    /// The owner's last payment that the wallet knows of, even if it has not caught up.
    pub async fn last_known_payment(&self) -> Result<Option<LastKnownPayment>, Error> {
        let last = self.look(|view| {
            let (number, _) =
                view.history().before(History::END).find(|(_, entry)| entry.direction == Direction::Out)?;
            let row = view.page.row(number);
            let time = view.time_of(&row);
            Some(LastKnownPayment { id: row.id, with: row.with, amount: row.cents, time })
        });
        last.await
    }

    /// Ends the wallet's present wait, and returns its name. First have the owner confirm that no payment followed
    /// [`Phone::last_known_payment`], since the next block would otherwise fork the account.
    ///
    /// `shown` is the wait that the owner saw: `income`, or the summary's `waits_for`. If the wallet now waits for
    /// something else, no wait is ended.
    pub async fn overrule(&self, shown: Option<String>) -> Result<Option<&'static str>, Error> {
        let overruled = self.handle.with(move |device| {
            let signing_wait = device.readiness().and_then(|readiness| readiness.waits_for());
            let wait = if device.can_give_up_income() || device.can_give_up_warnings() {
                Some("income")
            } else {
                signing_wait
            };
            if shown.is_some() && shown.as_deref() != wait {
                return Ok(None);
            }
            device.overrule_wait().map(|has_ended| if has_ended { wait } else { None })
        });
        overruled.await?.map_err(Error::NotWritten)
    }
}
