//! A kiosk enrols a phone, and records whose it is. It needs no link, and never sees the phone's secret.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use kestrel_agency::books::{Desk, Details, Member, Registration};
use kestrel_agency::{Allowance, Exhausted};
use kestrel_lattice::{Address, Enrolment, PublicKey};
use kestrel_node::Device;
use kestrel_node::api::Problem;
use kestrel_phone::enrolment::EnrolmentText;
use kestrel_store::Folder;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::books::BYTES;
use super::vouched::Vouched;
use super::{Console, Role, now, refuse};

#[derive(Deserialize, ToSchema)]
pub(super) struct Applicant {
    /// `kestrel-key:...`, as the phone shows it.
    key: String,
    /// Whose it is. Without this, the agency's register does not list the account.
    household: Option<Details>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Enrolled {
    address: String,
    /// `kestrel-voucher:...`, for the phone. It brings the agency's notice too.
    voucher: String,
    /// `kestrel-pass:...`, which says the same in a smaller QR code, apart from the notice's text. With a notice it is `kestrel-code:...`.
    code: String,
    /// False if this node knew the account already. The voucher is good all the same.
    new: bool,
    /// Another account that this node has recorded for what looks like the same household. The agency will decide.
    twin: Option<String>,
    /// Whether this node has details for the account already, and so has not kept these. Only the agency can correct them.
    details_ignored: bool,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Enrolments {
    desk: Desk,
    /// Missing if this node's certificate has no terms.
    allowance: Option<Allowance>,
    /// `kestrel-key:...` of this node, to show the agency for a renewal.
    key: String,
    /// Whether the agency has closed this kiosk, whatever its certificate says.
    closed: bool,
}

/// Enrol a phone's key
#[utoipa::path(post, path = "/v1/enrolments", responses(
    (status = 200, description = "Its account is open", body = Enrolled),
    (status = 403, description = "The agency has not certified this node's key, or its quota or its time is used up"),
    (status = 422, description = "That is no key, or the details cannot be recorded"),
    (status = 507, description = "The books cannot be written"),
))]
pub(super) async fn enrol(
    State(console): State<Arc<Console>>,
    staff: Option<Extension<Member>>,
    Json(applicant): Json<Applicant>,
) -> Result<Json<Enrolled>, Problem> {
    let (key, details) = (parse_key(&applicant.key)?, applicant.household);
    let (address, is_agency) = (key.address(), console.role == Role::Agency);
    let details = details.map(Details::checked).transpose().map_err(super::books::problem)?;
    if staff.is_some() && details.as_ref().is_some_and(|details| !details.bank.is_empty()) {
        return Err(refuse(
            "a bank account takes two people: enrol without it, and then correct the details",
            "bank-takes-two",
        ));
    }
    let vouched = Vouched::beside(console.key_file.as_deref());
    let (voucher, new) = console.handle.with(move |device| vouch(device, key, &vouched)).await??;
    // The phone gets no voucher until its record is durable.
    let recorded = console.office.books(move |books, office| match details {
        Some(details) if is_agency => {
            let is_kept =
                books.record_at_agency(Registration { address, time: now(), details }, office.identity.address())?;
            Ok((books.household(&address)?.and_then(|household| household.twin), !is_kept))
        }
        details => {
            let are_ignored = details.is_some() && books.has_enrolled(&address)?;
            Ok((books.record_enrolment(&office.network, &office.identity.key, (address, now()), details)?, are_ignored))
        }
    });
    let (twin, details_ignored) = recorded.await?;
    if is_agency {
        console.share_changed_register().await;
    }
    let notice = console.handle.with(|device| device.notice().cloned()).await?;
    let code = EnrolmentText::ShortVoucher(voucher.registrar.clone().map(Box::new), voucher.voucher);
    let code = code.with_notice(notice.as_ref().map(|notice| notice.without_text())).to_string();
    let voucher = EnrolmentText::Voucher(voucher.into()).with_notice(notice).to_string();
    Ok(Json(Enrolled { address: address.to_string(), voucher, code, new, twin, details_ignored }))
}

/// Whom this kiosk has enrolled, and how many more it may
#[utoipa::path(get, path = "/v1/enrolments", operation_id = "enrolments", responses(
    (status = 200, description = "As of now", body = Enrolments),
))]
pub(super) async fn list(State(console): State<Arc<Console>>) -> Result<Json<Enrolments>, Problem> {
    require_registrar(&console)?;
    let desk = console.office.books(|books, _| books.desk()).await?;
    let key = EnrolmentText::Key(console.office.identity.key.public()).to_string();
    let vouched = Vouched::beside(console.key_file.as_deref());
    let vouched = super::aside(move || vouched.read()).await?;
    let terms = console.handle.with(move |device| (allowance(device, &vouched), device.is_owner_closed()));
    let (allowance, closed) = terms.await?;
    Ok(Json(Enrolments { desk, allowance, key, closed }))
}

/// This kiosk's list of households, which only the agency can read
#[utoipa::path(post, path = "/v1/enrolments/list", operation_id = "kiosk_list", responses(
    (status = 200, description = "For `POST /v1/households` at the agency", body = Vec<u8>, content_type = "application/octet-stream"),
    (status = 403, description = "This node is not a kiosk"),
))]
pub(super) async fn kiosk_list(State(console): State<Arc<Console>>) -> Result<impl IntoResponse, Problem> {
    require_registrar(&console)?;
    // Its certificate may have been renewed since the start.
    let kiosk = console.handle.with(|device| device.identity().clone()).await?;
    Ok((BYTES, console.office.books(move |books, office| books.kiosk_list(&office.network, &kiosk, now())).await?))
}

pub(super) fn parse_key(text: &str) -> Result<PublicKey, Problem> {
    let Ok(EnrolmentText::Key(key)) = text.parse() else {
        return Err(refuse(
            "that is not a whole kestrel-key: copy all that `kestrel key public` prints on the phone",
            "bad-key",
        ));
    };
    Ok(key)
}

/// A key that is known already uses no quota. Returns its voucher, and whether it is new.
fn vouch(device: &mut Device<Folder>, key: PublicKey, vouched: &Vouched) -> Result<(Enrolment, bool), Problem> {
    let earlier = vouched.read();
    let is_new = device.lattice().enrolled(&key.address()).is_none() && !earlier.contains(&key.address());
    let allowance = allowance(device, &earlier);
    if is_new && let Some(Err(why)) = allowance.as_ref().map(|allowance| allowance.check(now())) {
        let code = if why == Exhausted::Quota { "quota-used" } else { "certificate-ended" };
        return Err(Problem::new(StatusCode::FORBIDDEN, why).code(code));
    }
    let voucher = device.enrol(key).ok_or_else(not_a_kiosk)?;
    if is_new && allowance.is_some() {
        // A read-only folder must not stop enrolment.
        _ = vouched.add(&key.address());
    }
    Ok((voucher, is_new))
}

/// No other node has books.
fn require_registrar(console: &Console) -> Result<(), Problem> {
    if matches!(console.role, Role::Agency | Role::Registrar) { Ok(()) } else { Err(not_a_kiosk()) }
}

fn not_a_kiosk() -> Problem {
    let advice = "this node's key is not a registrar's, or has been closed: the agency must certify a key";
    Problem::new(StatusCode::FORBIDDEN, advice).code("not-a-kiosk")
}

fn allowance(device: &Device<Folder>, vouched: &BTreeSet<Address>) -> Option<Allowance> {
    let mut allowance = Allowance::of(device.lattice(), device.identity().enrolment.as_ref()?.registrar.as_ref()?)?;
    allowance.used += vouched.iter().filter(|account| device.lattice().enrolled(account).is_none()).count() as u32;
    Some(allowance)
}
