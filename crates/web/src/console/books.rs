//! Reaching the office's books, backing them up and restoring them.

use std::fs::File;
use std::io::{Read, Write};
use std::path::PathBuf;
use std::sync::{Arc, PoisonError, RwLock};

use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use futures_util::{TryStreamExt, stream};
use kestrel_agency::books::{self, Books, Error, Member, StatusCache};
use kestrel_lattice::Network;
use kestrel_node::Options;
use kestrel_node::api::Problem;
use kestrel_wallet::Identity;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Console, aside, now, refuse};

pub(super) const BYTES: [(header::HeaderName, &str); 1] = [(header::CONTENT_TYPE, "application/octet-stream")];
const PART: u64 = 1 << 20;

/// Where the books are, and the keys that seal and sign what leaves them.
pub(super) struct Office {
    pub network: Network,
    pub identity: Identity,
    pub folder: PathBuf,
    /// Every job reads this, and a restore writes it.
    in_use: RwLock<()>,
    statuses: StatusCache,
}

impl Office {
    /// It opens nothing yet, so that damaged books never keep a gateway from starting.
    pub fn new(config: &Options) -> Arc<Self> {
        let Options { network, identity, data, .. } = config.clone();
        // A draft that cannot be deleted only takes room.
        _ = books::remove_drafts(&data);
        Arc::new(Self { network, identity, folder: data, in_use: RwLock::default(), statuses: StatusCache::default() })
    }

    /// Runs a job on a connection and a thread of its own.
    pub async fn books<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&mut Books, &Self) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Problem> {
        let office = self.clone();
        aside(move || office.blocking_books(|books| job(books, &office))).await?.map_err(problem)
    }

    pub fn blocking_books<T>(&self, job: impl FnOnce(&mut Books) -> Result<T, Error>) -> Result<T, Error> {
        let _in_use = self.in_use.read().unwrap_or_else(PoisonError::into_inner);
        job(&mut Books::open(&self.folder.join(books::FILE))?.with_key(&self.identity.key).with_cache(&self.statuses))
    }

    /// It blocks, and creates no books.
    pub fn if_readable<T>(&self, read: impl FnOnce(&Books) -> Result<T, Error>) -> Option<T> {
        if self.folder.join(books::FILE).exists() { self.blocking_books(|books| read(books)).ok() } else { None }
    }

    /// Whether some part of the books cannot be read, and not for a passing reason.
    pub async fn is_damaged(self: &Arc<Self>) -> Result<bool, Problem> {
        let office = self.clone();
        let checked = aside(move || {
            let _in_use = office.in_use.read().unwrap_or_else(PoisonError::into_inner);
            Books::open(&office.folder.join(books::FILE))?.check()
        });
        Ok(matches!(checked.await?, Err(Error::Damaged)))
    }

    /// Writes a request's body to a file with no name.
    async fn receive(&self, body: Body) -> Result<File, Problem> {
        let mut parts = body.into_data_stream();
        let mut file = tempfile::tempfile_in(&self.folder).map_err(|error| problem(error.into()))?;
        while let Some(part) = parts.try_next().await.map_err(|error| refuse(error, "bad-file"))? {
            file = aside(move || file.write_all(&part).map(|()| file)).await?.map_err(|error| problem(error.into()))?;
        }
        Ok(file)
    }
}

#[derive(Serialize, Deserialize, ToSchema)]
pub(super) struct BookSettings {
    /// The three letters that reports name, such as `KES`. Nothing is converted.
    currency: String,
}

/// The settings in the books
#[utoipa::path(get, path = "/v1/books", responses(
    (status = 200, description = "As of now", body = BookSettings),
    (status = 507, description = "The books cannot be used"),
))]
pub(super) async fn settings(State(console): State<Arc<Console>>) -> Result<Json<BookSettings>, Problem> {
    console.require_agency()?;
    Ok(Json(BookSettings { currency: console.office.books(|books, _| books.currency()).await? }))
}

/// Change those
#[utoipa::path(put, path = "/v1/books", responses(
    (status = 200, description = "They are saved", body = BookSettings),
    (status = 422, description = "That is no currency's code, or money has been minted in another"),
    (status = 503, description = "This node cannot tell yet whether money has been minted"),
))]
pub(super) async fn change_settings(
    State(console): State<Arc<Console>>,
    Json(new): Json<BookSettings>,
) -> Result<Json<BookSettings>, Problem> {
    console.require_agency()?;
    let present = console.office.books(|books, _| books.currency()).await?;
    if !present.is_empty() && !present.eq_ignore_ascii_case(new.currency.trim()) {
        let minted = console.handle.with(|device| super::is_up_to_date(device).map(|()| device.lattice().minted()));
        if minted.await?? > 0 {
            return Err(refuse(
                format!("money has been minted in {present}, and nothing converts it"),
                "currency-in-use",
            ));
        }
    }
    console.office.books(move |books, _| books.set_currency(&new.currency)).await?;
    settings(State(console)).await
}

/// A backup of the books, which only the agency's key opens
///
/// If it is to replace an earlier backup, send that as the body. The books must have all that it has.
#[utoipa::path(get, path = "/v1/books/backup", responses(
    (status = 200, description = "As of now", body = Vec<u8>, content_type = "application/octet-stream"),
    (status = 403, description = "This is not the agency's node"),
    (status = 422, description = "The earlier one has more, or is no whole backup of this agency's books"),
))]
pub(super) async fn back_up(State(console): State<Arc<Console>>, body: Body) -> Result<impl IntoResponse, Problem> {
    console.require_agency()?;
    let earlier = console.office.receive(body).await?;
    let backup = console.office.books(move |books, office| {
        if earlier.metadata()?.len() > 0 {
            books.check_supersedes(&office.network, &office.identity.key, &earlier, &office.folder)?;
        }
        books.back_up(&office.network, &office.identity.key, &office.folder)
    });
    Ok((BYTES, stream_file(backup.await?)))
}

/// Reads a file only as fast as the client takes it.
pub(super) fn stream_file(file: impl Read + Send + 'static) -> Body {
    Body::from_stream(stream::try_unfold(file, |mut file| async move {
        let read = tokio::task::spawn_blocking(move || {
            let mut part = Vec::new();
            let length = (&mut file).take(PART).read_to_end(&mut part)?;
            std::io::Result::Ok(if length > 0 { Some((part, file)) } else { None })
        });
        read.await?
    }))
}

/// Replace the books with a backup
///
/// The earlier books stay in the data folder, under another name. With staff and sound books, the backup must have more than
/// those, and undo no approval.
#[utoipa::path(post, path = "/v1/books/restore", operation_id = "restore_books",
    request_body(content = Vec<u8>, content_type = "application/octet-stream"),
    responses(
        (status = 200, description = "They are restored", body = BookSettings),
        (status = 403, description = "This is not the agency's node"),
        (status = 422, description = "That is no whole backup of this agency's books"),
    ),
)]
pub(super) async fn restore(
    State(console): State<Arc<Console>>,
    staff: Option<Extension<Member>>,
    body: Body,
) -> Result<Json<BookSettings>, Problem> {
    console.require_agency()?;
    let (office, backup) = (console.office.clone(), console.office.receive(body).await?);
    let restored = aside(move || {
        let _in_use = office.in_use.write().unwrap_or_else(PoisonError::into_inner);
        // The gate names nobody if the books are damaged.
        if staff.is_some() {
            let books = Books::open(&office.folder.join(books::FILE))?;
            if !books.are_behind(&office.network, &office.identity.key, &backup, &office.folder)? {
                let why = "with staff, a backup must have more than sound books, and undo nothing that two people have approved";
                return Err(Error::Refused("not-with-staff", why));
            }
        }
        Books::restore(&office.network, &office.identity.key, &backup, &office.folder, now())?;
        // The gate's line is in the books that have just been replaced.
        let Some(Extension(who)) = staff else { return Ok(()) };
        let call = books::Call { method: "POST".into(), target: "/v1/books/restore".into() };
        Books::open(&office.folder.join(books::FILE))?.record_call(&who, &call, now())
    });
    let mut closings = console.recorded_closings.lock().await;
    *closings = None;
    restored.await?.map_err(problem)?;
    drop(closings);
    console.office.wipe().await;
    _ = console.record_closings().await;
    console.share_changed_register().await;
    settings(State(console)).await
}

pub(super) fn problem(error: Error) -> Problem {
    match error {
        Error::Refused(code @ ("no-household" | "no-round"), _) => {
            Problem::new(StatusCode::NOT_FOUND, error).code(code)
        }
        Error::Refused(code, _) => refuse(error, code),
        Error::NoBank(_) => refuse(error, "no-bank"),
        Error::Damaged => Problem::new(StatusCode::INSUFFICIENT_STORAGE, error).code("books-damaged"),
        Error::Newer | Error::Database(_) | Error::Io(_) => Problem::new(StatusCode::INSUFFICIENT_STORAGE, error),
    }
}
