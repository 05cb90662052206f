//! Giving a customer her money back.

use kestrel_lattice::BlockId;
use kestrel_wallet::Refusal;

use super::pay::{ASK_AGAIN, WAIT_FOR_ANSWER};
use crate::awake::{self, Stopwatch};
use crate::{Error, LockedOrder, Payment, Phone, await_witness};

impl Phone {
    /// Pays back the whole price of a final sale, and returns the refund. A second call gets [`Refusal::AlreadyRefunded`],
    /// on any disk.
    pub async fn refund(&self, sale: BlockId) -> Result<Payment, Error> {
        // That fetches a sale which a restored wallet has yet to list.
        self.history_entry(sale).await?;
        let (saved, minute, began) = (self.handle.saved(), self.date().await?.minute, Stopwatch::start());
        let mut permit = self.pin.permit(LockedOrder::new("refund", &sale))?;
        let id = loop {
            match permit.use_for(self.reviewed(move |device| device.refund(&sale, minute))).await? {
                Err(Refusal::Checking) if began.elapsed() < WAIT_FOR_ANSWER => awake::sleep(ASK_AGAIN).await,
                refunded => break refunded?,
            }
        };
        await_witness(saved, id).await;
        self.describe_signed(id).await
    }
}
