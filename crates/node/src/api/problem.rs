//! Errors as RFC 9457 problems.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use kestrel_lattice::BadText;
use kestrel_wallet::Refusal;

use crate::Stopped;

pub struct Problem {
    status: StatusCode,
    detail: String,
}

impl Problem {
    pub fn new(status: StatusCode, detail: impl ToString) -> Self {
        Self { status, detail: detail.to_string() }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let body = serde_json::json!({
            "title": self.status.canonical_reason(),
            "status": self.status.as_u16(),
            "detail": self.detail,
        });
        (self.status, [(header::CONTENT_TYPE, "application/problem+json")], body.to_string()).into_response()
    }
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        let status = match refusal {
            Refusal::NotReady => StatusCode::SERVICE_UNAVAILABLE,
            Refusal::StorageFull => StatusCode::INSUFFICIENT_STORAGE,
            Refusal::KeyReused | Refusal::UnknownPayee | Refusal::TooLittle { .. } => StatusCode::UNPROCESSABLE_ENTITY,
        };
        Self::new(status, refusal)
    }
}

impl From<BadText> for Problem {
    fn from(bad: BadText) -> Self {
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, bad)
    }
}

impl From<Stopped> for Problem {
    fn from(stopped: Stopped) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, stopped)
    }
}
