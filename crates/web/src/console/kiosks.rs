//! The agency certifies and names its kiosks, and a kiosk takes a renewed certificate.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use kestrel_agency::books::Kiosk;
use kestrel_lattice::{KioskTerms, NodeCertificate};
use kestrel_node::api::Problem;
use kestrel_phone::enrolment::EnrolmentText;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::enrol::parse_key;
use super::kiosk_watch::Contact;
use super::{Console, refuse};

#[derive(Serialize, ToSchema)]
pub(super) struct ListedKiosk {
    kiosk: Kiosk,
    /// How many accounts it has opened under a quota, as far as the ledger knows. The register should have as many.
    enrolled: u32,
    /// `open`, `closed`, or `unknown` if it has not reached the ledger yet.
    account: &'static str,
    /// Its last answer by the uplink, if it has ever given one.
    contact: Option<Contact>,
}

#[derive(Deserialize, ToSchema)]
pub(super) struct NewKiosk {
    /// `kestrel-key:...`, as the kiosk shows it.
    key: String,
    name: String,
    /// How many keys it may enrol in all, those under earlier certificates included.
    #[schema(minimum = 1)]
    quota: u32,
    /// How long the certificate lasts.
    #[schema(minimum = 1, maximum = 36_500)]
    days: u32,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub(super) struct KioskCertificate {
    /// `kestrel-kiosk:...`. It lets the kiosk enrol phones, and makes it a certified node.
    certificate: String,
}

#[derive(Deserialize, ToSchema)]
pub(super) struct KioskName {
    name: String,
}

/// The kiosks, and how each is
///
/// They are those that the books have, and then those that have only enrolled somebody.
#[utoipa::path(get, path = "/v1/kiosks", operation_id = "kiosks", responses(
    (status = 200, description = "By name", body = Vec<ListedKiosk>),
    (status = 403, description = "This is not the agency's node"),
    (status = 503, description = "This node is on an old disk, and has not caught up"),
))]
pub(super) async fn list(State(console): State<Arc<Console>>) -> Result<Json<Vec<ListedKiosk>>, Problem> {
    console.require_agency_with_closings().await?;
    let (mut kiosks, agency) = (console.office.books(|books, _| books.kiosks()).await?, console.agency);
    let mut contacts = console.kiosk_watch.contacts();
    let listed = console.handle.with(move |device| {
        let lattice = device.lattice();
        for address in lattice.registrars().map(|registrar| registrar.to_string()) {
            if kiosks.iter().all(|kiosk| kiosk.address != address) {
                kiosks.push(Kiosk { address, ..Kiosk::default() });
            }
        }
        let listed = |kiosk: Kiosk| {
            let address = kiosk.address.parse().ok().filter(|address| *address != agency)?;
            let account = match lattice.enrolled(&address) {
                Some(_) if lattice.is_closed(&address) => "closed",
                Some(_) => "open",
                None => "unknown",
            };
            let contact = if account == "closed" { None } else { contacts.remove(&kiosk.address) };
            Some(ListedKiosk { kiosk, enrolled: lattice.anchored_by_registrar(&address), account, contact })
        };
        kiosks.into_iter().filter_map(listed).collect()
    });
    Ok(Json(listed.await?))
}

/// Ask the kiosks for their lists now
///
/// The node does that by itself each minute, from ten minutes after its start. This ends that wait, and does not wait for the lists.
#[utoipa::path(post, path = "/v1/enrolments/fetch", operation_id = "fetch_lists", responses(
    (status = 200, description = "The kiosks, before their answers", body = Vec<ListedKiosk>),
    (status = 403, description = "This is not the agency's node"),
    (status = 503, description = "This node is on an old disk, and has not caught up"),
))]
pub(super) async fn fetch_lists(State(console): State<Arc<Console>>) -> Result<Json<Vec<ListedKiosk>>, Problem> {
    let kiosks = list(State(console.clone())).await?;
    console.kiosk_watch.fetch_now();
    Ok(kiosks)
}

/// Certify a kiosk's key, or renew its certificate
#[utoipa::path(post, path = "/v1/kiosks", operation_id = "certify_kiosk", responses(
    (status = 200, description = "For the kiosk to take", body = KioskCertificate),
    (status = 403, description = "This is not the agency's node"),
    (status = 422, description = "Nothing was signed: see `code`"),
    (status = 503, description = "This node is on an old disk, and has not caught up"),
))]
pub(super) async fn certify(
    State(console): State<Arc<Console>>,
    Json(new): Json<NewKiosk>,
) -> Result<Json<KioskCertificate>, Problem> {
    console.require_agency_with_closings().await?;
    let key = parse_key(&new.key)?;
    let minute = console.handle.with(|device| super::days::sure_minute(device)).await??;
    let terms = KioskTerms::new(new.quota, minute, new.days);
    let terms = terms.ok_or_else(|| refuse("give a quota of at least 1, and 1 to 36,500 days", "bad-terms"))?;
    let enrolled = console.handle.with(move |device| device.lattice().enrolled_by(&key.address())).await?;
    if terms.quota < enrolled {
        let why = format!("that kiosk has enrolled {enrolled} already, and its quota counts those too");
        return Err(refuse(why, "quota-below-enrolled").number(enrolled.into()));
    }
    if console.handle.with(move |device| device.closing(&key.address())).await?.is_some() {
        return Err(refuse("that key has been closed: the kiosk needs a new one", "kiosk-closed"));
    }
    let certificate = console.office.books(move |books, office| {
        books.name_kiosk(&key.address(), &new.name, Some((terms.quota, u64::from(terms.ends) * 60)))?;
        let (network, agency) = (&office.network, &office.identity.key);
        let node = NodeCertificate::sign(network, agency, &key.address(), terms.ends);
        let certificate = EnrolmentText::Kiosk(network.certify_within(agency, key, terms).into(), node).to_string();
        books.keep_certificate(&key.address(), &certificate)?;
        Ok(certificate)
    });
    Ok(Json(KioskCertificate { certificate: certificate.await? }))
}

/// Name a kiosk
#[utoipa::path(put, path = "/v1/kiosks/{address}", operation_id = "name_kiosk", responses(
    (status = 200, description = "All the kiosks", body = Vec<ListedKiosk>),
    (status = 422, description = "That is no address, or no name"),
    (status = 503, description = "This node is on an old disk, and has not caught up"),
))]
pub(super) async fn name(
    State(console): State<Arc<Console>>,
    Path(address): Path<String>,
    Json(new): Json<KioskName>,
) -> Result<Json<Vec<ListedKiosk>>, Problem> {
    console.require_agency_with_closings().await?;
    let address = address.parse()?;
    console.office.books(move |books, _| books.name_kiosk(&address, &new.name, None)).await?;
    list(State(console)).await
}

/// At a kiosk, take a renewed certificate. It is stored in the key file, and counts at once
#[utoipa::path(put, path = "/v1/enrolments/certificate", operation_id = "renew_certificate", responses(
    (status = 200, description = "It is taken", body = KioskCertificate),
    (status = 422, description = "That is no certificate for this key"),
    (status = 507, description = "The key file cannot be written: use `kestrel key accept`"),
))]
pub(super) async fn renew(
    State(console): State<Arc<Console>>,
    Json(renewal): Json<KioskCertificate>,
) -> Result<Json<KioskCertificate>, Problem> {
    let (Ok(answer @ EnrolmentText::Kiosk(..)), Some(key_file)) = (renewal.certificate.parse(), &console.key_file)
    else {
        return Err(refuse("that is not a whole kestrel-kiosk, as the agency's console shows it", "not-a-certificate"));
    };
    let mut kiosk = kestrel_phone::Applicant::stored(console.office.identity.clone(), None);
    kiosk.accept(&console.office.network, answer).map_err(|why| refuse(why, "not-a-certificate"))?;
    let stored = kestrel_node::first_run::store_answers(key_file, &kiosk);
    stored.map_err(|error| Problem::new(StatusCode::INSUFFICIENT_STORAGE, error))?;
    let (enrolment, certificate) = (kiosk.identity().enrolment.clone(), kiosk.certificate());
    console
        .handle
        .with(move |device| {
            device.renew_enrolment(enrolment);
            certificate.into_iter().for_each(|certificate| device.certify(certificate));
        })
        .await?;
    Ok(Json(renewal))
}
