//! The agency's notice to every device.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use jiff::tz::TimeZone;
use kestrel_lattice::Amount;
use kestrel_node::Device;
use kestrel_node::api::Problem;
use kestrel_node::notice::{LONGEST_TEXT, LastDay, Terms};
use kestrel_phone::Notice;
use kestrel_store::Folder;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::days::{self, Day};
use super::jobs::Job;
use super::{Console, now, refuse, shown};

/// It replaces the whole of the last notice.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct NewNotice {
    /// Three letters. If the books name a currency, it must be that one.
    currency: String,
    /// In cents, the limit of every owner who has never set one. Without it, that is 100.00.
    first_limit: Option<u64>,
    /// Such as `Asia/Dhaka`.
    time_zone: String,
    /// As `2027-06-30`. After that day, every stall is told that a new payment is risky.
    last_selling_day: Option<String>,
    /// The last day on which stalls may hand money in.
    last_cash_out_day: Option<String>,
    /// Up to 400 characters.
    #[serde(default)]
    text: String,
    /// End selling although grants that are paid ahead fall due after that, and no stall will take them.
    #[serde(default)]
    even_if_paid_ahead: bool,
}

#[derive(Serialize, ToSchema)]
pub(super) struct HeldNotice {
    notice: Option<Notice>,
    /// How many of this node's peers have said that they hold the same one.
    peers: usize,
    /// A call that has this in the header `Kestrel-Shown` replaces only this notice, and otherwise gets `notice-changed`.
    shown: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Purpose {
    /// Answer only once the agency's node may sign, so that the next notice does not start from an old disk's.
    #[serde(default)]
    to_change: bool,
}

/// The latest notice that this node has met
#[utoipa::path(get, path = "/v1/notice", operation_id = "notice", params(Purpose), responses(
    (status = 200, description = "As of now", body = HeldNotice),
    (status = 503, description = "It is to be changed, and this node has yet to hear a peer"),
))]
pub(super) async fn show(
    State(console): State<Arc<Console>>,
    Query(purpose): Query<Purpose>,
) -> Result<Json<HeldNotice>, Problem> {
    if purpose.to_change {
        console.require_agency()?;
        console.handle.with(|device| device.next_notice_serial(0)).await??;
    }
    Ok(Json(console.handle.with(|device| HeldNotice::of(device)).await?))
}

/// Sign a new notice, and send it to every device
#[utoipa::path(put, path = "/v1/notice", operation_id = "sign_notice", responses(
    (status = 200, description = "It is signed, and spreads by itself", body = HeldNotice),
    (status = 403, description = "This is not the agency's node"),
    (status = 422, description = "Nothing was signed: see `code`"),
    (status = 503, description = "This node has yet to hear a peer, so its last notice may be an old one"),
    (status = 507, description = "The books cannot be written"),
))]
pub(super) async fn sign(
    State(console): State<Arc<Console>>,
    headers: HeaderMap,
    job: Job,
    Json(new): Json<NewNotice>,
) -> Result<Json<HeldNotice>, Problem> {
    console.require_agency()?;
    // A job that is made again keeps its serial number, so it cannot undo a later notice.
    let (serial, terms) = match job.mandate()? {
        Some(mandate) => mandate,
        None => {
            console.handle.with(|device| device.next_notice_serial(0)).await??;
            let (terms, headers) = (new.terms(&console).await?, headers.clone());
            console.handle.with(move |device| require_unchanged(device, &headers)).await??;
            let mandate = (console.handle.with(|device| device.next_notice_serial(now())).await??, terms);
            job.save_mandate(&console, &mandate).await?;
            mandate
        }
    };
    let currency = terms.currency.clone();
    console.office.books(move |books, _| books.set_currency(&currency)).await?;
    let is_repeat = job.is_repeat();
    let signed = console.handle.with(move |device| {
        // Another call may have signed a notice meanwhile, and taken that number.
        if !is_repeat {
            require_unchanged(device, &headers)?;
        }
        let serial = if is_repeat { serial } else { device.next_notice_serial(serial)? };
        device.sign_notice(serial, terms, new.text.trim().to_owned())?;
        Ok::<_, Problem>(HeldNotice::of(device))
    });
    Ok(Json(signed.await??))
}

/// Refuses a faulty notice when it is prepared, so that its author is told, and not its approver.
pub(super) async fn check(console: &Console, body: &[u8]) -> Result<(), Problem> {
    let new: NewNotice = serde_json::from_slice(body).map_err(|error| refuse(error, "bad-json"))?;
    new.terms(console).await.map(drop)
}

/// Of the notice that a new one would replace. A proposal keeps it.
pub(super) fn digest(device: &Device<Folder>) -> String {
    shown::digest(device.notice().map(|notice| notice.serial()))
}

/// A notice replaces the whole of the last, so one that was prepared from an earlier one would undo what has changed since.
fn require_unchanged(device: &Device<Folder>, headers: &HeaderMap) -> Result<(), Problem> {
    let why = "another notice has been signed since this one was prepared: prepare it again, and decline any proposal";
    shown::check(headers, &digest(device)).map_err(|_| refuse(why, "notice-changed"))
}

/// A node that is behind still takes proposals, and the approval waits for it, and checks again.
fn refuse_if_paid_ahead(device: &mut Device<Folder>, last: LastDay, now: u32) -> Result<(), Problem> {
    let totals = device.agency_record().map(|record| record.totals()).unwrap_or_default();
    match totals.values().filter_map(|total| total.last_due).max() {
        Some(due) if due >= last.ends && due > now => {
            let day = kestrel_agency::paid_ahead::day_of(due, &days::time_zone(device));
            Err(refuse(format!("grants are paid ahead for {day}, and no stall would take them"), "paid-ahead"))
        }
        _ => Ok(()),
    }
}

impl HeldNotice {
    fn of(device: &Device<Folder>) -> Self {
        Self { notice: Notice::of(device), peers: device.neighbours_with_notice(), shown: digest(device) }
    }
}

impl NewNotice {
    async fn terms(&self, console: &Console) -> Result<Terms, Problem> {
        let present = console.handle.with(|device| device.notice().map(|notice| notice.terms().clone())).await?;
        let minute = console.handle.with(|device| days::sure_minute(device)).await??;
        let terms = self.checked(present.as_ref(), u64::from(minute) * 60)?;
        let in_books = console.office.books(|books, _| books.currency()).await?;
        if !in_books.is_empty() && in_books != terms.currency {
            return Err(refuse(format!("the books are in {in_books}, and nothing is converted"), "other-currency"));
        }
        if let Some(last) = terms.last_selling_day
            && present.is_none_or(|present| present.last_selling_day != Some(last))
            && !self.even_if_paid_ahead
        {
            console.handle.with(move |device| refuse_if_paid_ahead(device, last, minute)).await??;
        }
        Ok(terms)
    }

    fn checked(&self, present: Option<&Terms>, now: u64) -> Result<Terms, Problem> {
        let currency = kestrel_agency::books::currency_code(&self.currency).map_err(super::books::problem)?;
        if let Some(cents @ 1..) = self.first_limit {
            Amount::try_from(cents)?;
        }
        let text = self.text.trim();
        if text.chars().count() > LONGEST_TEXT || text.chars().any(|it| it.is_control() && it != '\n') {
            let why = format!("the text must be plain, and have at most {LONGEST_TEXT} characters");
            return Err(refuse(why, "bad-notice-text").number(LONGEST_TEXT as u64));
        }
        let bad_zone = || refuse("that is no time zone's name, such as Asia/Dhaka", "bad-time-zone");
        let zone = TimeZone::get(self.time_zone.trim()).map_err(|_| bad_zone())?;
        let time_zone = zone.iana_name().ok_or_else(bad_zone)?.to_owned();

        let last_day = |text: &Option<String>, present: Option<LastDay>| {
            let Some(text) = text else { return Ok(None) };
            let day = parse_day(text, &zone)?;
            // A mistyped year would stop every stall.
            let is_long_past = u64::from(day.ends) * 60 + 24 * 3600 < now;
            if is_long_past && present.is_none_or(|present| present.date != day.date) {
                return Err(refuse(format!("{text} is over: to end at once, give yesterday"), "day-is-over"));
            }
            Ok(Some(day))
        };
        let last_selling_day = last_day(&self.last_selling_day, present.and_then(|it| it.last_selling_day))?;
        let last_cash_out_day = last_day(&self.last_cash_out_day, present.and_then(|it| it.last_cash_out_day))?;
        if let Some(cash_out) = last_cash_out_day
            && last_selling_day.is_none_or(|selling| selling.ends > cash_out.ends)
        {
            let why = "selling must end no later than cashing out, or stalls take money that nobody will cash";
            return Err(refuse(why, "days-out-of-order"));
        }
        Ok(Terms { currency, first_limit: self.first_limit, time_zone, last_selling_day, last_cash_out_day })
    }
}

fn parse_day(text: &str, zone: &TimeZone) -> Result<LastDay, Problem> {
    let Day { date, ends, .. } = Day::parse(text, zone)?;
    Ok(LastDay { date: (date.year() as u16, date.month() as u8, date.day() as u8), ends })
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// Noon in UTC on 1 June 2027.
    const NOW: u64 = 1_811_851_200;

    fn checked(changes: Value, present: Option<&Terms>) -> Result<Terms, Problem> {
        let mut body = json!({"currency": "bdt", "time_zone": "asia/dhaka"});
        body.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        serde_json::from_value::<NewNotice>(body).unwrap().checked(present, NOW)
    }

    #[test]
    fn a_last_day_ends_at_midnight_in_the_agencys_time_zone() {
        let terms = checked(json!({"last_selling_day": "2027-06-01"}), None).ok().unwrap();
        assert_eq!((terms.currency.as_str(), terms.time_zone.as_str()), ("BDT", "Asia/Dhaka"));
        assert_eq!(u64::from(terms.last_selling_day.unwrap().ends) * 60, NOW + 6 * 3600);
    }

    #[test]
    fn a_day_that_is_long_over_is_taken_only_if_it_is_unchanged() {
        assert!(checked(json!({"last_selling_day": "2027-05-31"}), None).is_ok());
        let past = json!({"last_selling_day": "2026-06-30"});
        assert!(checked(past.clone(), None).is_err());
        let last_selling_day = parse_day("2026-06-30", &TimeZone::UTC).ok();
        let present = Terms { last_selling_day, ..checked(json!({}), None).ok().unwrap() };
        assert!(checked(past, Some(&present)).is_ok());
    }

    #[test]
    fn faulty_notices_are_refused() {
        assert!(checked(json!({"text": "ب".repeat(400), "first_limit": 0}), None).is_ok());
        for changes in [
            json!({"currency": "taka"}),
            json!({"time_zone": "Dhaka"}),
            json!({"time_zone": "../../../etc/passwd"}),
            json!({"first_limit": u64::MAX}),
            json!({"text": "ب".repeat(401)}),
            json!({"text": "\u{1b}[2J"}),
            json!({"last_selling_day": "30/06/2027"}),
            json!({"last_selling_day": "2027-06-31"}),
            json!({"last_selling_day": "9999-12-31"}),
            json!({"last_cash_out_day": "2027-06-30"}),
            json!({"last_selling_day": "2027-07-01", "last_cash_out_day": "2027-06-30"}),
        ] {
            assert!(checked(changes.clone(), None).is_err(), "{changes}");
        }
    }
}
