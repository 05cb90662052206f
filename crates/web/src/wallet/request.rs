//! A request for payment: as text and as a QR code.

use std::fmt::{self, Write};
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Query, State};
use kestrel_lattice::{Address, Amount, BadText};
use kestrel_node::api::Problem;
use kestrel_wallet::Refusal;
use qrcode::{Color, QrCode};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Wallet;

const SCHEME: &str = "kestrel:";
const WAIT_FOR_PAYEE: Duration = Duration::from_secs(2);
const ASK_AGAIN: Duration = Duration::from_millis(25);

/// `kestrel:ADDRESS?amount=CENTS`. A bare address is a request too.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Request {
    /// The payee.
    pub to: Address,
    /// How much, unless the payer is to say.
    pub amount: Option<Amount>,
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{SCHEME}{}", self.to)?;
        self.amount.map_or(Ok(()), |amount| write!(f, "?amount={}", amount.cents()))
    }
}

impl FromStr for Request {
    type Err = BadText;

    fn from_str(text: &str) -> Result<Self, BadText> {
        let text = text.trim().to_lowercase();
        let text = text.strip_prefix(SCHEME).unwrap_or(&text);
        let (to, cents) = text.split_once("?amount=").map_or((text, None), |(to, cents)| (to, Some(cents)));
        let amount = |cents: &str| cents.parse::<u64>().map_err(|_| BadText::Amount)?.try_into();
        Ok(Self { to: to.parse()?, amount: cents.map(amount).transpose()? })
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Asking {
    /// In cents. Without it, the payer says how much.
    amount: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Code {
    /// `kestrel:ADDRESS?amount=CENTS`.
    text: String,
    /// The QR code's width in modules, without a margin.
    size: usize,
    /// Its dark modules, as an SVG path.
    path: String,
}

/// A request for payment to the owner
#[utoipa::path(get, path = "/v1/request", operation_id = "request", params(Asking), responses(
    (status = 200, description = "As text and as a QR code", body = Code),
    (status = 422, description = "That is no amount"),
))]
pub(super) async fn make(
    State(wallet): State<Arc<Wallet>>,
    Query(asking): Query<Asking>,
) -> Result<Json<Code>, Problem> {
    let text = Request { to: wallet.owner, amount: asking.amount.map(Amount::try_from).transpose()? }.to_string();
    let code = QrCode::new(&text).expect("a hundred characters fit a QR code");
    let (size, mut path) = (code.width(), String::new());
    for (module, _) in code.to_colors().into_iter().enumerate().filter(|(_, colour)| *colour == Color::Dark) {
        _ = write!(path, "M{} {}h1v1h-1z", module % size, module / size);
    }
    Ok(Json(Code { text, size, path }))
}

#[derive(Serialize, Deserialize, ToSchema)]
pub(super) struct Text {
    pub text: String,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Asked {
    to: String,
    /// In cents.
    amount: Option<u64>,
    /// Whether the payee is known to be enrolled. If not, money that is paid to her may reach nobody.
    payee_checked: bool,
    /// Whether the wallet is still asking. Until that ends, an order to pay her gets 503.
    checking_payee: bool,
}

/// Read a request or an address, and check its payee
///
/// A light wallet asks a certified node about a payee that it does not know, and waits up to 2 s for the answer.
#[utoipa::path(post, path = "/v1/request/read", operation_id = "read_request", responses(
    (status = 200, description = "The payee can be paid", body = Asked),
    (status = 422, description = "It is no request, or the payee is not known here"),
    (status = 503, description = "The payee is not known, and this node, or the one that it has asked, is behind"),
))]
pub(super) async fn read(State(wallet): State<Arc<Wallet>>, Json(body): Json<Text>) -> Result<Json<Asked>, Problem> {
    let Request { to, amount } = body.text.parse()?;
    let began = Instant::now();
    let (payee_checked, checking_payee) = loop {
        let look_up = wallet.handle.with(move |device| {
            (device.look_up_payee(to), device.is_payee_checked(&to), device.is_look_up_stalled(&to))
        });
        match look_up.await? {
            (Some(false), ..) => return Err(Refusal::UnknownPayee.into()),
            (None, false, _) if began.elapsed() < WAIT_FOR_PAYEE => tokio::time::sleep(ASK_AGAIN).await,
            (None, false, true) => return Err(Refusal::NotReady.into()),
            (may_pay, is_checked, _) => break (is_checked, may_pay.is_none()),
        }
    };
    Ok(Json(Asked { to: to.to_string(), amount: amount.map(Amount::cents), payee_checked, checking_payee }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_reads_back_and_nothing_else_passes_for_one() {
        let to = Address([3; 32]);
        for request in [Request { to, amount: None }, Request { to, amount: Amount::try_from(1250).ok() }] {
            assert_eq!(format!(" {request}\n").to_uppercase().parse(), Ok(request));
        }
        assert_eq!(to.to_string().parse(), Ok(Request { to, amount: None }));
        for rest in ["?amount=0", "?amount=12.50", "?amount=", "?amount=1&amount=900", "x"] {
            assert!(format!("{SCHEME}{to}{rest}").parse::<Request>().is_err(), "{rest}");
        }
    }
}
