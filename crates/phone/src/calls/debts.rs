//! What the owner owes for rejected payments. The wallet pays what is due unasked, and the rest only through these calls.
//! She may also waive or contest what others owe her.

use kestrel_device::Device;
use kestrel_lattice::debts::{Liability, LiabilityKind};
use kestrel_lattice::{Address, BlockId};
use kestrel_store::Folder;
use kestrel_wallet::Refusal;
use serde::Serialize;
use utoipa::ToSchema;

use crate::contest::ContestText;
use crate::text::text;
use crate::{Error, LockedOrder, Payment, Phone, await_witness};

/// A rejected payment that the owner owes money for, or is asked about.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct Debt {
    /// The rejected payment.
    #[serde(serialize_with = "text")]
    #[schema(value_type = String)]
    pub id: BlockId,
    /// Its payee.
    #[serde(serialize_with = "text")]
    #[schema(value_type = String)]
    pub to: Address,
    /// `lost` or `short`; or `inherited-lost` or `inherited-short`, if a closed account that the owner is heir to made it.
    /// `unsigned-lost`: it has lost, and no node in reach has her signature for it. `upheld`: the agency has ruled that it is still owed.
    /// For `return`, `id` is the agency's grant for a missing payment that has come since.
    #[serde(serialize_with = "text")]
    #[schema(value_type = String)]
    pub kind: LiabilityKind,
    /// The cents that the wallet pays by itself as soon as it has the money.
    pub due: u64,
    /// The further cents that it pays only if the owner says so. Of a `short` payment these are excused, until the owner is
    /// repaid. Of a `lost` one, the wallet cannot tell whether it was retried, and the owner is in arrears until she pays or
    /// declines it. An `inherited-lost` or `unsigned-lost` one is owed only if the owner made it, and not a thief.
    pub optional: u64,
    /// Whether she is in arrears until she pays `optional`. A light wallet cannot prove such a debt, and so does not pay it by itself.
    pub required: bool,
    /// For a `lost` one, how many payments of its amount have gone through to that payee since the account forked,
    /// with repayments and waivers, and with the debts at that price that are due or listed before it. She should pay it only if she has
    /// made more such purchases than that.
    pub paid_alike: usize,
    /// How many of those their payee has waived. One that she has waived only because it was paid again is in the count twice,
    /// and nobody but the owner can tell.
    pub waived_alike: usize,
}

impl Phone {
    /// The owner's debts, in the order in which they are paid.
    pub async fn debts(&self) -> Result<Vec<Debt>, Error> {
        let debts = self.look(move |view| {
            let debt = |&Liability { send, to, kind, due, optional, .. }: &Liability| Debt {
                id: send,
                to,
                kind,
                due,
                optional,
                required: optional > 0 && matches!(kind, LiabilityKind::Upheld | LiabilityKind::InheritedDue),
                paid_alike: view.page.paid_alike(&send),
                waived_alike: view.page.waived_alike(&send),
            };
            if view.has_compared() { Ok(view.page.debts().map(debt).collect()) } else { Err(Error::NotCaughtUp) }
        });
        debts.await?
    }

    /// Pays all of one debt now, from final money, and returns the repayment. A second call finds nothing owed.
    pub async fn repay(&self, rejected: BlockId) -> Result<Payment, Error> {
        self.repay_beyond(rejected, None).await
    }

    /// The same for an owner who has said that she made more purchases than this [`Debt::paid_alike`]. If that has grown since
    /// she was asked, nothing is paid.
    pub async fn repay_beyond(&self, rejected: BlockId, paid_alike: Option<usize>) -> Result<Payment, Error> {
        let repay = move |device: &mut Device<Folder>| match (paid_alike, device.owner()) {
            (Some(shown), Some(owner)) if owner.paid_alike(&rejected) > shown => Err(Refusal::NothingOwed),
            _ => device.repay(&rejected),
        };
        let saved = self.handle.saved();
        let mut permit = self.pin.permit(LockedOrder::new("repay", &rejected))?;
        let id = permit.use_for(self.reviewed(repay)).await??;
        await_witness(saved, id).await;
        self.describe_signed(id).await
    }

    /// Says that nothing is owed for a lost payment to the owner. That counts once it is final, and cannot be undone.
    pub async fn waive(&self, lost: BlockId) -> Result<(), Error> {
        let mut permit = self.pin.permit(LockedOrder::new("waive", &lost))?;
        Ok(permit.use_for(self.reviewed(move |device| device.waive(&lost))).await??)
    }

    /// The text by which the owner asks the agency to rule that a lost payment to her is still owed.
    pub async fn contest(&self, lost: BlockId) -> Result<ContestText, Error> {
        let contest = self.reviewed(move |device| match device.contest(&lost) {
            Some(contest) => Ok(ContestText(contest)),
            None if device.has_compared() => Err(Refusal::NoLostIncome.into()),
            None => Err(Error::NotCaughtUp),
        });
        contest.await?
    }

    /// Records that a lost payment was no purchase of its own, or was not the owner's, so that it is no longer listed.
    pub async fn decline_debt(&self, rejected: BlockId) -> Result<(), Error> {
        Ok(self.reviewed(move |device| device.decline_debt(&rejected)).await??)
    }
}
