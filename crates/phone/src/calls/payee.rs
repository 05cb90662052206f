//! What the owner must know before she pays somebody. She may sign long before her wallet can list its history.

use kestrel_lattice::{Address, BlockId};
use kestrel_wallet::Refusal;
use kestrel_wallet::history::{Direction, History, Stage};
use serde::Serialize;
use utoipa::ToSchema;

use super::pay::{ASK_AGAIN, WAIT_FOR_ANSWER};
use crate::awake::{self, Stopwatch};
use crate::text::{optional_text, text};
use crate::{Error, Phone};

const LATEST: usize = 50;

/// The owner's payments to one payee.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct PaymentsToPayee {
    /// False while the wallet has not caught up since it started. Some payments may then be missing.
    pub complete: bool,
    /// Her latest payments to this payee, latest first.
    pub payments: Vec<PaymentToPayee>,
    /// The amount of the latest one that was rejected, and is not known to be final.
    pub may_flip: Option<u64>,
}

/// One of the owner's payments to a payee.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct PaymentToPayee {
    /// The id of its send.
    #[serde(serialize_with = "text")]
    #[schema(value_type = String)]
    pub id: BlockId,
    /// In cents.
    pub amount: u64,
    /// Her clock, in seconds since 1970.
    pub time: Option<u64>,
    /// As in the history. Missing if the wallet cannot say yet, since it may have shown this payment as final before.
    #[serde(serialize_with = "optional_text")]
    #[schema(value_type = Option<String>)]
    pub stage: Option<Stage>,
    /// Whether it is her refund of a sale.
    pub is_refund: bool,
    /// Whether its payee has given it back.
    pub is_refunded: bool,
}

/// What is known of a payee that is not known to be a stranger to the network.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PayeeCheck {
    /// Whether the payee is known to be enrolled. If not, the wallet refuses to pay that address.
    pub is_enrolled: bool,
    /// Whether the wallet is still asking a certified node.
    pub is_asking: bool,
}

impl Phone {
    /// Checks that a payee is enrolled. A light wallet asks a certified node, and waits up to 2 s for the answer.
    pub async fn check_payee(&self, payee: Address) -> Result<PayeeCheck, Error> {
        let began = Stopwatch::start();
        loop {
            let look_up = self.handle.with(move |device| {
                (device.look_up_payee(payee), device.is_payee_checked(&payee), device.is_look_up_stalled(&payee))
            });
            match look_up.await? {
                (Some(false), ..) => return Err(Refusal::UnknownPayee.into()),
                (_, false, _) if began.elapsed() < WAIT_FOR_ANSWER => awake::sleep(ASK_AGAIN).await,
                (None, false, true) => return Err(Refusal::NotReady.into()),
                (may_pay, is_enrolled, _) => return Ok(PayeeCheck { is_enrolled, is_asking: may_pay.is_none() }),
            }
        }
    }

    /// The owner's payments to one payee, as far as the wallet knows them. It answers whenever the wallet may sign.
    pub async fn payments_to(&self, payee: Address) -> Result<PaymentsToPayee, Error> {
        let paid = self.look(move |view| {
            if !view.has_compared() && !view.may_sign() {
                return Err(Error::NotCaughtUp);
            }
            let mut paid = PaymentsToPayee { complete: view.has_compared(), payments: Vec::new(), may_flip: None };
            for (number, entry) in view.history().before(History::END) {
                if entry.direction != Direction::Out || view.page.other_party(number) != payee {
                    continue;
                }
                if entry.state.stage() == Stage::Rejected && !entry.state.status.is_final {
                    paid.may_flip.get_or_insert(entry.cents);
                }
                if paid.payments.len() < LATEST {
                    let row = view.page.row(number);
                    let stage = if view.may_show(&row) { Some(row.state.stage()) } else { None };
                    let time = view.time_of(&row);
                    let (is_refund, is_refunded) = (row.refunds.is_some(), row.refund.is_some());
                    paid.payments.push(PaymentToPayee {
                        id: row.id,
                        amount: row.cents,
                        time,
                        stage,
                        is_refund,
                        is_refunded,
                    });
                }
            }
            Ok(paid)
        });
        paid.await?
    }
}
