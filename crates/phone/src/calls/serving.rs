//! Saying "Hand it over" once for a payment, whichever screen asks and across restarts.

use kestrel_device::{Device, TillSale};
use kestrel_lattice::{Amount, BlockId};
use kestrel_store::Folder;
use kestrel_wallet::Served;
use kestrel_wallet::history::Advice;
use kestrel_wallet::note::RequestName;
use serde::Serialize;
use utoipa::ToSchema;

use super::till::Till;
use crate::text::{optional_text, text};
use crate::view::View;
use crate::{Error, Phone, hash_of_key};

const LONGEST_KEY: usize = 128;

/// What a screen may show.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct Serving {
    /// The present advice. If it is `accept` or `risky`, the disk now has a record of that.
    #[serde(serialize_with = "optional_text")]
    #[schema(value_type = Option<String>)]
    pub advice: Option<Advice>,
    /// Set if that advice is `accept` or `risky`, and another screen has shown an answer. Tell the owner so in place of
    /// "Hand it over": only she knows whether she has.
    pub earlier: Option<ServedBefore>,
}

/// An answer that a screen has shown.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct ServedBefore {
    /// `accept` or `risky`.
    #[serde(serialize_with = "text")]
    #[schema(value_type = String)]
    pub advice: Advice,
    /// When, by this device's clock, in seconds since 1970. It is missing if a screen may have shown it and left no record:
    /// before an upgrade, on another disk, or in a program that only reads the advice.
    pub time: Option<u64>,
}

/// A sale for which no screen has shown an answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct UnfinishedSale {
    /// The key of its request.
    pub key: String,
    /// The cents that it asks for.
    pub amount: Option<u64>,
}

impl Phone {
    /// Call it before showing `accept` or `risky` for a request, with a random `screen` key that lasts as long as the screen.
    /// Only the first key is told of no earlier answer, however often it asks. With no `amount`, that of [`Phone::open_sale`] counts.
    pub async fn serve_request(&self, key: &[u8], amount: Option<Amount>, screen: &[u8]) -> Result<Serving, Error> {
        let name = RequestName::of_key(key);
        let amount = amount.or(self.handle.with(move |device| device.sale(name)?.amount).await?);
        let sends = Vec::from_iter(self.open_request(key, amount).await?.payments.iter().map(|payment| payment.id));
        let till = Till::new(key, amount);
        self.serve(sends, Some(name), screen, move |view, sends| Ok(till.add_up(view, sends)?.advice)).await
    }

    /// The same for a payment that is shown by itself. With `at_best_risky` the screen has a doubt of its own, as of an arrival.
    /// None if this wallet has no such payment.
    pub async fn serve_payment(
        &self,
        id: BlockId,
        screen: &[u8],
        at_best_risky: bool,
    ) -> Result<Option<Serving>, Error> {
        if self.history_entry(id).await?.is_none() {
            return Ok(None);
        }
        let advise = move |view: &View<'_>, _: &[BlockId]| {
            let advice = view.payment(view.page.number_of(&id).ok_or(Error::LookingUp)?)?.advice;
            let is_safe = matches!(advice, Some(Advice::Accept | Advice::Earlier));
            Ok(if at_best_risky && is_safe { Some(Advice::Risky) } else { advice })
        };
        self.serve(vec![id], None, screen, advise).await.map(Some)
    }

    /// Works out the advice and records it in one turn of the device, so that nothing comes between the two.
    async fn serve<F>(
        &self,
        sends: Vec<BlockId>,
        request: Option<RequestName>,
        screen: &[u8],
        advise: F,
    ) -> Result<Serving, Error>
    where
        F: Fn(&View<'_>, &[BlockId]) -> Result<Option<Advice>, Error> + Send + 'static,
    {
        check_key(screen)?;
        let (screen, limit) = (hash_of_key(screen), self.limit.get());
        let serve = move |device: &mut Device<Folder>| {
            if !device.keep_final() {
                return Err(Error::NotDurable);
            }
            let advice = advise(&View::of(device, &limit), &sends)?;
            if !matches!(advice, Some(Advice::Accept | Advice::Risky)) {
                return Ok(Serving { advice, earlier: None });
            }
            let earlier = device.serve(&sends, request, screen, advice == Some(Advice::Risky))?;
            Ok(Serving { advice, earlier: earlier.map(ServedBefore::from) })
        };
        self.reviewed(serve).await?
    }
}

pub(super) fn check_key(key: &[u8]) -> Result<(), Error> {
    if (1..=LONGEST_KEY).contains(&key.len()) { Ok(()) } else { Err(Error::BadKey) }
}

impl From<Served> for ServedBefore {
    fn from(served: Served) -> Self {
        let advice = if served.was_risky { Advice::Risky } else { Advice::Accept };
        Self { advice, time: served.minute.map(|minute| u64::from(minute) * 60) }
    }
}

impl From<&TillSale> for UnfinishedSale {
    fn from(sale: &TillSale) -> Self {
        Self { key: sale.key.clone(), amount: sale.amount.map(Amount::cents) }
    }
}
