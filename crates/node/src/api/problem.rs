//! Errors as RFC 9457 problems.

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use kestrel_lattice::BadText;
use kestrel_phone::{BadCode, BadNote, Error, PinRefusal};
use kestrel_wallet::Refusal;
use serde::Serialize;
use utoipa::ToSchema;

use crate::Stopped;

pub(super) const MEDIA_TYPE: &str = "application/problem+json";

/// What went wrong, as in RFC 9457.
#[derive(Debug, Serialize, ToSchema)]
pub struct Problem {
    /// The name of the HTTP status.
    title: &'static str,
    status: u16,
    /// What happened and what to do, in English.
    detail: String,
    /// For programs, where one status has several causes: `not-ready`, `checking-payee`, `waiting`, `storage-full`,
    /// `key-reused`, `maybe-paid`, `unknown-payee`, `too-little`, `not-claimable`, `bad-address`, `bad-id` or `bad-amount`.
    /// Also `looking-up` and `left-history`, for a payment that a light wallet may have forgotten, or has.
    /// Also `bad-note`, for an order's `request` or `words`, and `own-code`, when it answers the owner's own request.
    /// Also `request-paid` and `over-request`, when an order is for more than is left of its `request`.
    /// Also `request-unread`, when a part of that is paid, and the wallet must read the request to know what is left.
    /// Also `payee-no-room`, when the payee is a light wallet in range that could not keep the proof of funds.
    /// Also `not-a-code`, and those that begin with `code-`, for another phone's QR code.
    /// Also `nothing-owed` and `too-little-final`, for a debt that the owner has chosen to pay.
    /// Also `no-lost-income` and `repayment-not-final`, for a waiver.
    /// Also `no-sale`, `sale-not-final` and `already-refunded`, for a refund.
    /// Also `payee-behind`, when the payee is a full node in range that lacks the blocks that the money comes from.
    /// Also `pin-needed`, `wrong-pin`, `pin-wait`, `bad-pin` and `wrong-phrase`, for a wallet with a PIN.
    #[serde(skip_serializing_if = "Option::is_none")]
    code: Option<&'static str>,
    /// With `maybe-paid`, the id of the payment that this one may be a retry of. With `request-paid`, `over-request`
    /// and `request-unread`, that of the last payment towards the request. With `already-refunded`, that of the refund.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    earlier: Option<Box<str>>,
    /// Set if this order's key has signed a payment, though the device cannot say how that stands. Retry with that key.
    #[serde(skip_serializing_if = "Option::is_none")]
    signed: Option<bool>,
    /// The figure in `detail`, for a page that says it in another language. With `pin-wait`, the seconds to wait.
    /// With `over-request`, the cents that are left.
    #[serde(skip_serializing_if = "Option::is_none")]
    number: Option<u64>,
    /// With `pin-needed`, the name of this order for `POST /v1/wallet/unlock`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    order: Option<Box<str>>,
}

impl Problem {
    /// A problem with an HTTP status, and words for a person.
    pub fn new(status: StatusCode, detail: impl ToString) -> Self {
        let title = status.canonical_reason().unwrap_or_default();
        Self {
            title,
            status: status.as_u16(),
            detail: detail.to_string(),
            code: None,
            earlier: None,
            signed: None,
            number: None,
            order: None,
        }
    }

    /// Names the cause, so that a page can say it in another language.
    pub fn code(self, code: &'static str) -> Self {
        Self { code: Some(code), ..self }
    }

    /// Gives that page the figure that it needs.
    pub fn number(self, number: u64) -> Self {
        Self { number: Some(number), ..self }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.status).expect("it was made from a status");
        (status, [(header::CONTENT_TYPE, MEDIA_TYPE)], Json(self)).into_response()
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        match error {
            Error::Refused(refusal) => refusal.into(),
            Error::Pin(refusal) => refusal.into(),
            Error::Stopped(stopped) => stopped.into(),
            Error::BadCode(bad) => bad.into(),
            Error::NotCaughtUp => Self::new(StatusCode::SERVICE_UNAVAILABLE, error).code("not-ready"),
            Error::LookingUp => Self::new(StatusCode::SERVICE_UNAVAILABLE, error).code("looking-up"),
            Error::ClosedBeforeFinal => Self::new(StatusCode::SERVICE_UNAVAILABLE, error).code("closed-before-final"),
            Error::LacksBlocks => Self::new(StatusCode::SERVICE_UNAVAILABLE, error).code("lacks-blocks"),
            Error::NotDurable | Error::NotWritten(_) => {
                Self::new(StatusCode::INSUFFICIENT_STORAGE, error).code("storage-full")
            }
            // A client takes a 507 to mean that nothing was signed.
            Error::PaidButNotDurable | Error::PaidButNotCaughtUp | Error::PaidButStopped => {
                Self { signed: Some(true), ..Self::new(StatusCode::SERVICE_UNAVAILABLE, error).code("not-ready") }
            }
            Error::LeftHistory => {
                Self::new(StatusCode::GONE, format!("{error}; /v1/payments has its verdict")).code("left-history")
            }
            Error::NotOwnAccount => Self::new(StatusCode::NOT_FOUND, error),
            Error::BadCursor | Error::StaleCursor | Error::BadKey | Error::BadPeriods => {
                Self::new(StatusCode::UNPROCESSABLE_ENTITY, error)
            }
            Error::OwnRequest => Self::new(StatusCode::UNPROCESSABLE_ENTITY, error).code("own-code"),
            Error::NotAnAnswer => Self::new(StatusCode::CONFLICT, error),
        }
    }
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        let (status, code) = match refusal {
            Refusal::NotReady | Refusal::Checking => (StatusCode::SERVICE_UNAVAILABLE, "not-ready"),
            Refusal::UncheckedPayee => (StatusCode::SERVICE_UNAVAILABLE, "unchecked-payee"),
            Refusal::CheckingPayee => (StatusCode::SERVICE_UNAVAILABLE, "checking-payee"),
            Refusal::StorageFull => (StatusCode::INSUFFICIENT_STORAGE, "storage-full"),
            Refusal::Closed => (StatusCode::UNPROCESSABLE_ENTITY, "closed"),
            Refusal::PayeeStopped(stop) => (StatusCode::UNPROCESSABLE_ENTITY, stop.code()),
            Refusal::KeyReused => (StatusCode::UNPROCESSABLE_ENTITY, "key-reused"),
            Refusal::MaybePaid(_) => (StatusCode::CONFLICT, "maybe-paid"),
            Refusal::RequestPaid(_) => (StatusCode::UNPROCESSABLE_ENTITY, "request-paid"),
            Refusal::RequestUnread(_) => (StatusCode::UNPROCESSABLE_ENTITY, "request-unread"),
            Refusal::OverRequest { .. } => (StatusCode::UNPROCESSABLE_ENTITY, "over-request"),
            Refusal::Waiting => (StatusCode::SERVICE_UNAVAILABLE, "waiting"),
            Refusal::UnknownPayee => (StatusCode::UNPROCESSABLE_ENTITY, "unknown-payee"),
            Refusal::PayeeHasNoRoom => (StatusCode::SERVICE_UNAVAILABLE, "payee-no-room"),
            Refusal::PayeeIsBehind => (StatusCode::SERVICE_UNAVAILABLE, "payee-behind"),
            Refusal::NotClaimable => (StatusCode::UNPROCESSABLE_ENTITY, "not-claimable"),
            Refusal::TooMuch => (StatusCode::UNPROCESSABLE_ENTITY, "bad-amount"),
            Refusal::TooLittle { .. } | Refusal::HeldBack { .. } => (StatusCode::UNPROCESSABLE_ENTITY, "too-little"),
            Refusal::TooLittleFinal { .. } => (StatusCode::UNPROCESSABLE_ENTITY, "too-little-final"),
            Refusal::NothingOwed => (StatusCode::CONFLICT, "nothing-owed"),
            Refusal::RepaymentNotFinal => (StatusCode::CONFLICT, "repayment-not-final"),
            Refusal::NoLostIncome => (StatusCode::CONFLICT, "no-lost-income"),
            Refusal::NoSale => (StatusCode::CONFLICT, "no-sale"),
            Refusal::SaleNotFinal => (StatusCode::CONFLICT, "sale-not-final"),
            Refusal::AlreadyRefunded(_) => (StatusCode::CONFLICT, "already-refunded"),
        };
        let (earlier, number) = match refusal {
            Refusal::MaybePaid(earlier)
            | Refusal::AlreadyRefunded(earlier)
            | Refusal::RequestPaid(earlier)
            | Refusal::RequestUnread(earlier) => (Some(earlier), None),
            Refusal::OverRequest { left, earlier } => (earlier, Some(left)),
            _ => (None, None),
        };
        Self { earlier: earlier.map(|id| id.to_string().into()), number, ..Self::new(status, refusal).code(code) }
    }
}

impl From<PinRefusal> for Problem {
    fn from(refusal: PinRefusal) -> Self {
        let forbidden = Self::new(StatusCode::FORBIDDEN, refusal);
        match refusal {
            PinRefusal::Needed(order) => Self { order: Some(order.to_string().into()), ..forbidden.code("pin-needed") },
            PinRefusal::Wrong | PinRefusal::Damaged => forbidden.code("wrong-pin"),
            PinRefusal::Wait(seconds) => forbidden.code("pin-wait").number(seconds),
            PinRefusal::WrongPhrase => forbidden.code("wrong-phrase"),
            PinRefusal::Malformed => Self::new(StatusCode::UNPROCESSABLE_ENTITY, refusal).code("bad-pin"),
        }
    }
}

impl From<BadText> for Problem {
    fn from(bad: BadText) -> Self {
        let code = match bad {
            BadText::Address => "bad-address",
            BadText::BlockId => "bad-id",
            BadText::Amount => "bad-amount",
        };
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, bad).code(code)
    }
}

impl From<BadCode> for Problem {
    fn from(bad: BadCode) -> Self {
        let code = match bad {
            BadCode::NotACode => "not-a-code",
            BadCode::Damaged => "code-damaged",
            BadCode::TooLarge => "code-too-large",
            BadCode::OtherVersion => "code-other-version",
            BadCode::OtherNetwork => "code-other-network",
            BadCode::NotForThisPhone => "code-not-yours",
            BadCode::NotKept => "code-not-kept",
            BadCode::Unavailable => "code-unavailable",
        };
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, bad).code(code)
    }
}

impl From<BadNote> for Problem {
    fn from(bad: BadNote) -> Self {
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, bad).code("bad-note")
    }
}

impl From<Stopped> for Problem {
    fn from(stopped: Stopped) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, stopped)
    }
}
