//! The agency's register: reading kiosks' lists, deciding about duplicates, and looking a household up.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::response::IntoResponse;
use kestrel_agency::PaidGrant;
use kestrel_agency::books::{
    Correction, Doubtful, GrantScale, Household, Imported, KioskList, LeftOut, Place, Status, Tally,
};
use kestrel_lattice::Address;
use kestrel_node::api::Problem;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Console;
use super::exports::CSV;
use super::programmes::record;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Search {
    /// An address, an ID number, a phone number, or the starts of words of a name and a place. If blank, the latest are listed.
    #[serde(default)]
    find: String,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Households {
    tally: Tally,
    /// Up to 50 that match.
    found: Vec<Household>,
    /// Up to 50 that wait for a decision.
    doubtful: Vec<Doubtful>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct HouseholdReport {
    /// Missing if the register lacks the account.
    household: Option<Household>,
    /// `open`, `closed`, `void-voucher`, or `unknown` if its kiosk has not reached the ledger since.
    account: &'static str,
    /// In cents, as far as this node knows.
    balance: u64,
    /// If it is closed.
    heir: Option<String>,
    /// The state of an order to close it, as in `GET /v1/closings`.
    closing: Option<&'static str>,
    /// The closed accounts whose heir it is.
    replaces: Vec<String>,
    /// The latest first.
    grants: Vec<ListedGrant>,
    /// The same for the household's earlier phones.
    earlier_grants: Vec<ListedGrant>,
    /// Its rows that were left out of programmes which have paid it nothing.
    left_out: Vec<LeftOut>,
}

#[derive(Serialize, ToSchema)]
struct ListedGrant {
    /// Missing if the books lack its name, or an earlier version paid it.
    programme: Option<String>,
    id: String,
    cents: u64,
    /// In seconds since 1970.
    time: u64,
    /// If it is paid ahead, the day on which it falls due.
    due_on: Option<String>,
    /// `sent`, `not-due`, `uncollected`, `collected`, `forwarded`, `taken-back`, `given-back`, `unfunded` or `rejected`.
    state: &'static str,
}

#[derive(Deserialize, ToSchema)]
pub(super) struct HouseholdDecision {
    /// Whether it is to get grants.
    pay: bool,
    /// The `twin` that the person was shown, or an empty text for none. A decision to pay is refused if it has another by now.
    /// By default, the first that this node has shown since the last decision.
    twin: Option<String>,
    /// The `status` that the person was shown. If it is given, a decision to pay reverses no exclusion that has come since.
    status: Option<Status>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Scale {
    /// Cents for each household.
    #[serde(default)]
    each: u64,
    /// Further cents for each member.
    #[serde(default)]
    per_member: u64,
    /// Only the households of this place.
    #[serde(default)]
    place: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WantedPlace {
    /// As for a file of grants.
    #[serde(default)]
    place: String,
}

/// Search the register, and list its duplicates
#[utoipa::path(get, path = "/v1/households", operation_id = "households", params(Search), responses(
    (status = 200, description = "As of now", body = Households),
    (status = 403, description = "This is not the agency's node"),
    (status = 503, description = "This node is on an old disk, and has not caught up"),
))]
pub(super) async fn list(
    State(console): State<Arc<Console>>,
    Query(search): Query<Search>,
) -> Result<Json<Households>, Problem> {
    console.require_current_register().await?;
    let households = console.office.books(move |books, _| {
        Ok(Households { tally: books.tally()?, found: books.find(&search.find)?, doubtful: books.doubtful()? })
    });
    let households = households.await?;
    console.shown_twins.note(households.found.iter().chain(households.doubtful.iter().map(|it| &it.household)));
    Ok(Json(households))
}

/// Read a kiosk's list into the register. Reading one again changes nothing
#[utoipa::path(post, path = "/v1/households", operation_id = "import_households",
    request_body(content = Vec<u8>, content_type = "application/octet-stream"),
    responses(
        (status = 200, description = "It is read", body = Imported),
        (status = 403, description = "This is not the agency's node"),
        (status = 422, description = "That is no whole list from one of this agency's kiosks"),
        (status = 503, description = "This node has not caught up"),
    ),
)]
pub(super) async fn import(State(console): State<Arc<Console>>, file: Bytes) -> Result<Json<Imported>, Problem> {
    console.require_agency()?;
    let list =
        console.office.books(move |_, office| KioskList::open(&office.network, &office.identity.key, &file)).await?;
    let is_doubted = console.is_list_doubted(&list).await?;
    let kiosk = list.kiosk;
    let imported = console.office.books(move |books, _| books.import(&list, is_doubted)).await?;
    console.limit_last_list(kiosk).await;
    console.share_changed_register().await;
    console.office.wipe().await;
    Ok(Json(imported))
}

/// Look an account up: whose it is, what it has been paid, and why not
#[utoipa::path(get, path = "/v1/households/{address}", operation_id = "household", responses(
    (status = 200, description = "As of now", body = HouseholdReport),
    (status = 403, description = "This is not the agency's node"),
    (status = 422, description = "That is no address"),
    (status = 503, description = "The node may lack some of the agency's payments"),
))]
pub(super) async fn one(
    State(console): State<Arc<Console>>,
    Path(address): Path<String>,
) -> Result<Json<HouseholdReport>, Problem> {
    let report = report(&console, address.parse()?).await?;
    console.shown_twins.note(&report.household);
    Ok(Json(report))
}

async fn report(console: &Console, address: Address) -> Result<HouseholdReport, Problem> {
    console.require_agency()?;
    // The chain comes first, since it may have exclusions and erasures that the books have lost.
    console.handle.with(|device| record(device).map(drop)).await??;
    let household = console.checked_households([address].into()).await?.remove(&address);
    let address = match household.as_ref().and_then(|household| household.shared_account.as_ref()) {
        Some(account) => account.parse()?,
        None => address,
    };
    let in_books = console
        .office
        .books(move |books, _| Ok((books.left_out(&address)?, books.catalogue()?, books.earlier_phones(&address)?)));
    let (mut left_out, catalogue, earlier_phones) = in_books.await?;
    let report = console.handle.with(move |device| {
        let zone = super::days::time_zone(device);
        let closing = device.closing(&address).map(|(_, state)| state.name());
        let record = record(device)?;
        let (lattice, paid) = (record.lattice, PaidGrant::all_to(&record, &address));
        let (account, text) = (lattice.enrolled(&address), |account| lattice.address(account).to_string());
        left_out.retain(|row| paid.iter().all(|(series, _)| *series != Some(row.series())));
        let mut earlier = Vec::from_iter(earlier_phones.iter().flat_map(|phone| PaidGrant::all_to(&record, phone)));
        earlier.sort_by_key(|(_, grant)| std::cmp::Reverse(grant.id.seq));
        let grant = |(series, paid @ PaidGrant { id, amount, time, state, .. }): (Option<_>, _)| ListedGrant {
            programme: series.and_then(|series| catalogue.name_of(&series)),
            id: id.to_string(),
            cents: amount.cents(),
            due_on: paid.due_on(&zone),
            time,
            state,
        };
        Ok::<_, Problem>(HouseholdReport {
            household,
            closing,
            account: match account {
                None => "unknown",
                Some(account) if lattice.heir(account).is_some() => "closed",
                Some(account) if lattice.has_void_voucher(account) => "void-voucher",
                Some(_) => "open",
            },
            balance: account.map_or(0, |account| lattice.balance(account)),
            heir: account.and_then(|account| lattice.heir(account)).map(text),
            replaces: account.into_iter().flat_map(|heir| lattice.closed_to(heir)).take(100).map(text).collect(),
            grants: paid.into_iter().map(grant).collect(),
            earlier_grants: earlier.into_iter().map(grant).collect(),
            left_out,
        })
    });
    report.await?
}

/// Correct a household's details, or add an account that no kiosk has recorded
#[utoipa::path(put, path = "/v1/households/{address}", operation_id = "correct_household", responses(
    (status = 200, description = "They are saved", body = HouseholdReport),
    (status = 422, description = "The details cannot be recorded"),
    (status = 503, description = "This node has not caught up, and nothing was changed"),
))]
pub(super) async fn correct(
    State(console): State<Arc<Console>>,
    Path(text): Path<String>,
    Json(correction): Json<Correction>,
) -> Result<Json<HouseholdReport>, Problem> {
    console.require_agency()?;
    let (address, agency) = (text.parse()?, console.agency);
    let before = report(&console, address).await?;
    let correction = console.as_meant(address, correction).await?;
    console.office.books(move |books, _| books.correct(&address, correction, (agency, super::now()))).await?;
    let after = report_after_change(&console, address, before).await;
    console.shown_twins.note(&after.household);
    Ok(Json(after))
}

/// Decide whether a household gets grants
#[utoipa::path(post, path = "/v1/households/{address}/decision", operation_id = "decide_household", responses(
    (status = 200, description = "It is saved", body = HouseholdReport),
    (status = 404, description = "The register lacks that account, or it has been replaced"),
    (status = 422, description = "It has another twin than the one that was shown"),
    (status = 503, description = "This node has not caught up, and nothing was changed"),
))]
pub(super) async fn decide(
    State(console): State<Arc<Console>>,
    Path(text): Path<String>,
    Json(decision): Json<HouseholdDecision>,
) -> Result<Json<HouseholdReport>, Problem> {
    console.require_agency()?;
    let address = text.parse()?;
    let before = report(&console, address).await?;
    let household = before.household.clone();
    let is_excluded = household.as_ref().is_some_and(|household| household.status == Status::Excluded);
    if decision.pay && is_excluded && decision.status.is_some_and(|shown| shown != Status::Excluded) {
        return Err(super::refuse("that household has been excluded meanwhile: look at it again", "now-excluded"));
    }
    let last_shown = household.map(|household| console.shown_twins.decide(household));
    let shown = decision.twin.or(last_shown).unwrap_or_default();
    console
        .office
        .books(move |books, _| books.decide_as_shown(&address, decision.pay, Some(&shown), super::now()))
        .await?;
    // The answer may be lost, so it does not count as a look at the next twin.
    Ok(Json(report_after_change(&console, address, before).await))
}

/// A change that is in the books is never answered with a refusal. So the chain is read `before` it, and that reading serves
/// if the node has fallen behind since.
async fn report_after_change(console: &Console, address: Address, before: HouseholdReport) -> HouseholdReport {
    console.save_changed_register().await;
    if let Ok(after) = report(console, address).await {
        return after;
    }
    let household = console.checked_households([address].into()).await.ok().and_then(|mut it| it.remove(&address));
    HouseholdReport { household, ..before }
}

/// A file of grants for the register's households
#[utoipa::path(get, path = "/v1/export/grants.csv", operation_id = "grants_file", params(Scale), responses(
    (status = 200, description = "For `POST /v1/grants`", body = String, content_type = "text/csv"),
    (status = 403, description = "This is not the agency's node"),
    (status = 503, description = "This node is on an old disk, and has not caught up"),
))]
pub(super) async fn grants_file(
    State(console): State<Arc<Console>>,
    Query(Scale { each, per_member, place }): Query<Scale>,
) -> Result<impl IntoResponse, Problem> {
    console.require_current_register().await?;
    console.office.books(|books, _| books.check_register()).await?;
    Ok((CSV, console.office.books(move |books, _| books.grants_file(&GrantScale { each, per_member, place })).await?))
}

/// The places that such a file covers, and those that it leaves out although they have the same words
#[utoipa::path(get, path = "/v1/places", operation_id = "places", params(WantedPlace), responses(
    (status = 200, description = "As of now", body = Vec<Place>),
    (status = 403, description = "This is not the agency's node"),
    (status = 503, description = "This node is on an old disk, and has not caught up"),
))]
pub(super) async fn places(
    State(console): State<Arc<Console>>,
    Query(WantedPlace { place }): Query<WantedPlace>,
) -> Result<Json<Vec<Place>>, Problem> {
    console.require_current_register().await?;
    Ok(Json(console.office.books(move |books, _| books.places(&place)).await?))
}

impl Console {
    /// An old disk lacks closings, and would take a replaced phone or a stolen kiosk for an open one.
    pub(super) async fn require_agency_with_closings(&self) -> Result<(), Problem> {
        self.require_agency()?;
        self.handle.with(|device| super::has_guarded_checkpoint(device)).await?
    }

    /// Whether a thief may have the key of a list's kiosk. It also brings the register up to date for reading that list.
    pub(super) async fn is_list_doubted(&self, list: &KioskList) -> Result<bool, Problem> {
        self.record_closings().await?;
        let (kiosk, ends) = (list.kiosk, list.ends);
        let is_doubted = self.handle.with(move |device| {
            super::is_up_to_date(device)?;
            match ends {
                _ if device.closing(&kiosk).is_some() => Ok(true),
                Some(ends) => super::days::has_passed(device, ends),
                None => Ok(false),
            }
        });
        is_doubted.await?
    }

    /// Call it once a kiosk's list has been read. The list stands, so a failure is not its caller's answer.
    pub(super) async fn limit_last_list(&self, kiosk: Address) {
        if let Ok(Ok(_)) = self.handle.with(|device| super::days::sure_minute(device)).await {
            _ = self.office.books(move |books, _| books.limit_last_list(&kiosk, super::now())).await;
        }
    }

    async fn require_current_register(&self) -> Result<(), Problem> {
        self.require_agency_with_closings().await?;
        self.record_closings().await
    }

    /// Brings the register up to date with the chain: its closings, exclusions and erasures, and who enrolled whom.
    pub(super) async fn record_closings(&self) -> Result<(), Problem> {
        self.require_agency()?;
        self.record_registrars().await?;
        let mut recorded = self.recorded_closings.lock().await;
        let agency = self.agency;
        let closings = self.handle.with(move |device| {
            let lattice = device.lattice();
            let heir = |account| lattice.heir(account).map(|heir| lattice.address(heir)).filter(|heir| *heir != agency);
            BTreeMap::from_iter(lattice.closed_accounts().map(|account| (lattice.address(account), heir(account))))
        });
        let closings = closings.await?;
        if recorded.as_ref() != Some(&closings) {
            // The books may change even if the client hangs up.
            *recorded = None;
            *recorded =
                Some(self.office.books(move |books, _| books.set_closings(&closings).map(|()| closings)).await?);
        }
        drop(recorded);
        self.restore_exclusions().await
    }

    pub(super) async fn say_same_household(
        &self,
        account: Address,
        heir: Address,
        is_same: bool,
    ) -> Result<(), Problem> {
        self.office.books(move |books, _| books.say_same_household(&account, &heir, is_same, super::now())).await?;
        self.share_changed_register().await;
        Ok(())
    }

    async fn record_registrars(&self) -> Result<(), Problem> {
        let (mut contested, agency) = (self.office.books(|books, _| books.contested()).await?, self.agency);
        let registrars = self.handle.with(move |device| {
            let lattice = device.lattice();
            contested.retain(|account| lattice.enrolled(account).is_some());
            Vec::from_iter(
                contested.into_iter().map(|it| (it, super::cash_out::kiosk_of(lattice, &it).unwrap_or(agency))),
            )
        });
        let registrars = registrars.await?;
        if registrars.is_empty() {
            return Ok(());
        }
        self.office.books(move |books, _| books.set_registrars(&registrars)).await
    }

    /// The body of a correction, with `null` for the details that it leaves as they are now. So, while it waits for approval, it
    /// undoes nothing that a kiosk or another correction says.
    pub(super) async fn changes_only(&self, address: Address, body: &[u8]) -> Result<String, Problem> {
        let correction: Correction = serde_json::from_slice(body).map_err(|error| super::refuse(error, "bad-json"))?;
        self.office.books(move |books, _| books.refuse_if_erased(&address.to_string())).await?;
        let mut fields = serde_json::json!(correction.with_plain_bank_account());
        let household = self.checked_households([address].into()).await?.remove(&address);
        let present = serde_json::json!(household.map(|household| household.details).unwrap_or_default());
        for (name, value) in fields.as_object_mut().into_iter().flatten() {
            if present[name] == *value {
                value.take();
            }
        }
        Ok(fields.to_string())
    }

    /// A correction without the details that are blank now and that it leaves blank.
    async fn as_meant(&self, address: Address, correction: Correction) -> Result<Correction, Problem> {
        let shown = self.checked_households([address].into()).await?.remove(&address);
        Ok(correction.without_blanks_of(&shown.map(|household| household.details).unwrap_or_default()))
    }
}
