//! Boat files, which take payments, grants and a kiosk's list between full nodes that have no link. See `docs/boat.md`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use futures_util::TryStreamExt;
use kestrel_agency::books::{Books, Imported};
use kestrel_lattice::Address;
use kestrel_node::api::Problem;
use kestrel_phone::boat::{self, BoatFile, Error, Failure, LARGEST_FILE, Position};
use kestrel_phone::checked_file;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::books::{BYTES, stream_file};
use super::{Console, Role, aside, households, now, refuse};

/// In the data folder. If it is lost, each node's next file restores its entry.
const WRITERS_FILE: &str = "boat-writers";
/// The agency's node takes a list only once it has compared its blocks with a peer's. After a start that normally takes six seconds.
const WAIT_UNTIL_READY: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// The file that is being written or read, and the nodes whose files have been read.
pub(super) struct Boat {
    folder: PathBuf,
    /// Held for the whole of one file.
    turn: Mutex<()>,
    percent: AtomicU8,
}

/// What a node said in the last of its files that was read here.
#[derive(Serialize, Deserialize)]
struct Writer {
    position: Position,
    read_at: u64,
}

#[derive(Serialize, ToSchema)]
pub(super) struct BoatStatus {
    /// How far the present file has got, or else the last one.
    percent: u8,
    /// The most bytes in a file.
    largest: u64,
    /// The other nodes whose files have been read here.
    writers: Vec<BoatWriter>,
}

#[derive(Serialize, ToSchema)]
struct BoatWriter {
    address: String,
    /// On the agency's node, a kiosk's name.
    name: Option<String>,
    /// Its last checkpoint when it wrote the file.
    checkpoint: u64,
    /// When that was read, in seconds since 1970.
    read_at: u64,
}

#[derive(Deserialize, ToSchema)]
pub(super) struct BoatOrder {
    /// The addresses of nodes whose files have been read here. On the agency's node, none means all that are not closed.
    #[serde(default)]
    readers: Vec<String>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct BoatNews {
    /// The address of the node that wrote it.
    writer: String,
    /// How many blocks were new.
    blocks: u32,
    /// How many checkpoints were new.
    checkpoints: u32,
    /// Whether it has brought a new notice from the agency.
    has_notice: bool,
    /// Whether its writer had more than fits a file. Its answer to this node's next file has the rest.
    has_more: bool,
    /// Whether it has another node's list of households.
    has_list: bool,
    /// On the agency's node, what that list has added to the register.
    households: Option<Imported>,
    /// Whether the agency's node has left that list out, since it has yet to compare its blocks with a peer's. The rest of the file
    /// is in. Read it again later.
    list_left_out: bool,
    /// On a kiosk, how many more of its records the agency has had erased.
    erased: usize,
    /// Whether this node wrote it, and its books have since lost records or erasures that it has. It may be their only copy.
    has_lost_records: bool,
}

impl Boat {
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.into(), turn: Mutex::default(), percent: AtomicU8::default() }
    }

    /// Does the work on one file, which goes on even if the client hangs up.
    fn alone<T>(&self, work: impl FnOnce(&(dyn Fn(f32) + Sync)) -> Result<T, Failure>) -> Result<T, Problem> {
        let _turn = self.turn.try_lock().map_err(|_| problem(Error::Busy))?;
        let progress = |share: f32| self.percent.store((100.0 * share) as u8, Ordering::Relaxed);
        progress(0.0);
        let result = work(&progress).map_err(problem)?;
        progress(1.0);
        Ok(result)
    }

    fn writers(&self) -> BTreeMap<Address, Writer> {
        let stored = checked_file::read(&self.folder.join(WRITERS_FILE), |bytes| postcard::from_bytes(bytes).ok());
        stored.readable().unwrap_or_default()
    }

    /// The last file to be read counts, and not the highest checkpoint, since its writer may be on an old disk.
    fn note_writer(&self, file: &BoatFile<File>) -> Result<(), Error> {
        let mut writers = self.writers();
        writers.insert(file.writer(), Writer { position: file.position().clone(), read_at: now() });
        let bytes = postcard::to_stdvec(&writers).expect("plain data always serialises");
        Ok(checked_file::write(&self.folder.join(WRITERS_FILE), &bytes)?)
    }

    /// Writes a request's body to a file with no name.
    async fn receive(&self, body: Body) -> Result<File, Problem> {
        if body.size_hint().lower() > LARGEST_FILE {
            return Err(problem(Error::TooLarge));
        }
        let (mut parts, mut size) = (body.into_data_stream(), 0);
        let mut file = tempfile::tempfile_in(&self.folder).map_err(|error| problem(Error::Io(error)))?;
        while let Some(part) = parts.try_next().await.map_err(|_| problem(Error::Damaged))? {
            size += part.len() as u64;
            if size > LARGEST_FILE {
                return Err(problem(Error::TooLarge));
            }
            let written = aside(move || file.write_all(&part).map(|()| file)).await?;
            file = written.map_err(|error| problem(Error::Io(error)))?;
        }
        Ok(file)
    }
}

/// Whose boat files have been read here, and how far the present one has got
#[utoipa::path(get, path = "/v1/boat", operation_id = "boat", responses(
    (status = 200, description = "As of now", body = BoatStatus),
))]
pub(super) async fn status(State(console): State<Arc<Console>>) -> Result<Json<BoatStatus>, Problem> {
    let status = aside(move || {
        let kiosks = console.office.if_readable(|books| books.kiosks()).unwrap_or_default();
        let listed = |(address, writer): (Address, Writer)| {
            let address = address.to_string();
            let kiosk = kiosks.iter().find(|kiosk| kiosk.address == address && !kiosk.name.is_empty());
            let name = kiosk.map(|kiosk| kiosk.name.clone());
            BoatWriter { address, name, checkpoint: writer.position.checkpoint(), read_at: writer.read_at }
        };
        let writers = console.boat.writers().into_iter().map(listed).collect();
        BoatStatus { percent: console.boat.percent.load(Ordering::Relaxed), largest: LARGEST_FILE, writers }
    });
    Ok(Json(status.await?))
}

/// Write a boat file
///
/// It has all that is not settled here, all that its readers lacked when they wrote their last files, and a kiosk's list of households
/// or the agency's erasures. If a kiosk's books are too damaged for that list, the header `Kestrel-List-Left-Out` is `true`.
#[utoipa::path(post, path = "/v1/boat/write", operation_id = "write_boat_file", responses(
    (status = 200, description = "For `POST /v1/boat/read` on another node", body = Vec<u8>, content_type = "application/octet-stream"),
    (status = 403, description = "This is the ledger"),
    (status = 409, description = "Another file or a large merge is under way, or this node lacks checkpoints that the file needs"),
    (status = 422, description = "No file of one of those readers has been read here"),
    (status = 507, description = "The disk is full"),
))]
pub(super) async fn write(
    State(console): State<Arc<Console>>,
    Json(order): Json<BoatOrder>,
) -> Result<impl IntoResponse, Problem> {
    let readers = positions(&console, &order.readers).await?;
    let (mut list, mut lacks_list) = (None, false);
    // Damaged books must not keep payments from a valley, or from town.
    if console.role == Role::Registrar {
        let kiosk = console.handle.with(|device| device.identity().clone()).await?;
        match console.office.books(move |books, office| books.kiosk_list(&office.network, &kiosk, now())).await {
            Ok(whole) => list = Some(whole),
            Err(_) if console.office.is_damaged().await? => lacks_list = true,
            Err(problem) => return Err(problem),
        }
    } else if console.role == Role::Agency {
        // The next file has the order again.
        let office = console.office.clone();
        let order =
            move || office.if_readable(|books| books.erasure_order(&office.network, &office.identity.key, None));
        list = aside(order).await?.flatten();
    }
    let written = aside(move || {
        console.boat.alone(|progress| {
            let file = boat::write(&console.handle, &console.boat.folder, &readers, list, progress)?;
            Ok((file.metadata().map_err(Error::Io)?.len(), file))
        })
    });
    let (size, file) = written.await??;
    Ok((
        BYTES,
        [(header::CONTENT_LENGTH, size)],
        [("kestrel-list-left-out", lacks_list.to_string())],
        stream_file(file),
    ))
}

/// A kiosk that has read another valley's file must not send that valley's whole backlog to town. So only the agency answers unasked.
async fn positions(console: &Arc<Console>, readers: &[String]) -> Result<Vec<Position>, Problem> {
    let reading = console.clone();
    let writers = aside(move || reading.boat.writers()).await?;
    if readers.is_empty() && console.role == Role::Agency {
        let open = console.handle.with(|device| {
            let open = writers.into_iter().filter(|(address, _)| !device.lattice().is_closed(address));
            open.map(|(_, writer)| writer.position).collect()
        });
        return Ok(open.await?);
    }
    let position = |reader: &String| {
        let unknown = || refuse(format!("no boat file of {reader} has been read here"), "boat-unknown-reader");
        Ok(writers.get(&reader.parse()?).ok_or_else(unknown)?.position.clone())
    };
    readers.iter().map(position).collect()
}

/// Read a boat file. Reading one again changes nothing
#[utoipa::path(post, path = "/v1/boat/read", operation_id = "read_boat_file",
    request_body(content = Vec<u8>, content_type = "application/octet-stream"),
    responses(
        (status = 200, description = "All of it is in, and durable, unless `list_left_out` is set", body = BoatNews),
        (status = 403, description = "This is the ledger"),
        (status = 409, description = "Another file or a large merge is under way"),
        (status = 413, description = "It has over 1 GiB"),
        (status = 422, description = "It is refused: see `code`"),
        (status = 507, description = "The disk is full"),
    ),
)]
pub(super) async fn read(State(console): State<Arc<Console>>, body: Body) -> Result<Json<BoatNews>, Problem> {
    let (file, reader) = (console.boat.receive(body).await?, console.clone());
    let own = console.office.identity.address();
    let notice = || console.handle.with(|device| device.notice().map(|notice| notice.version()));
    let earlier_notice = notice().await?;
    let read = aside(move || {
        reader.boat.alone(|progress| {
            let file = BoatFile::open(file, &reader.office.network)?;
            let writer = file.writer();
            // Even a file that cannot be read here says what its writer lacks.
            if writer != own {
                reader.boat.note_writer(&file)?;
            }
            Ok((writer, boat::read(&reader.handle, file, progress)?))
        })
    });
    let (writer, boat::Summary { blocks, checkpoints, has_more, households: list }) = read.await??;
    let has_notice = notice().await? != earlier_notice;
    let (mut has_list, mut households, mut list_left_out, mut erased) = (false, None, false, 0);
    let mut has_lost_records = false;
    match list {
        Some(list) if writer == own => {
            let office = console.office.clone();
            let lacks = move || office.if_readable(|books| books.lacks_part_of(&office.network, &list));
            has_lost_records = aside(lacks).await?.unwrap_or(true);
        }
        Some(order) if Books::is_erasure_order(&order) && console.role == Role::Registrar => {
            let obeyed = aside(move || {
                let office = &console.office;
                let new = office.blocking_books(|books| books.unobeyed_erasures(&office.network, &own, &order))?;
                if new > 0 { office.obey_erasure_order(&order).map(|_| new) } else { Ok(0) }
            });
            erased = obeyed.await?.map_err(super::books::problem)?;
        }
        Some(list) if !Books::is_erasure_order(&list) => {
            has_list = true;
            if console.role == Role::Agency {
                if becomes_up_to_date(&console).await? {
                    households = Some(households::import(State(console), list.into()).await?.0);
                } else {
                    list_left_out = true;
                }
            }
        }
        _ => {}
    }
    let writer = writer.to_string();
    Ok(Json(BoatNews {
        writer,
        blocks,
        checkpoints,
        has_notice,
        has_more,
        has_list,
        households,
        list_left_out,
        erased,
        has_lost_records,
    }))
}

async fn becomes_up_to_date(console: &Console) -> Result<bool, Problem> {
    let began = Instant::now();
    while console.handle.with(|device| super::is_up_to_date(device)).await?.is_err() {
        if began.elapsed() > WAIT_UNTIL_READY {
            return Ok(false);
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
    Ok(true)
}

fn problem(failure: impl Into<Failure>) -> Problem {
    let error = match failure.into() {
        Failure::Refused(error) => error,
        Failure::Stopped(stopped) => return stopped.into(),
    };
    let (status, code) = match error {
        Error::NotABoatFile => (StatusCode::UNPROCESSABLE_ENTITY, "boat-not-a-file"),
        Error::OtherVersion => (StatusCode::UNPROCESSABLE_ENTITY, "boat-version"),
        Error::Damaged => (StatusCode::UNPROCESSABLE_ENTITY, "boat-damaged"),
        Error::OtherNetwork => (StatusCode::UNPROCESSABLE_ENTITY, "boat-other-network"),
        Error::Forged => (StatusCode::UNPROCESSABLE_ENTITY, "boat-forged"),
        Error::ReplacedKey => (StatusCode::UNPROCESSABLE_ENTITY, "boat-replaced-key"),
        Error::Gap(number) => return refuse(error, "boat-gap").number(number),
        Error::TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, "boat-too-large"),
        Error::WrongRole => (StatusCode::FORBIDDEN, "boat-wrong-role"),
        Error::Busy => (StatusCode::CONFLICT, "boat-busy"),
        Error::LacksCheckpoints => (StatusCode::CONFLICT, "boat-lacks-checkpoints"),
        Error::NoRoom => (StatusCode::INSUFFICIENT_STORAGE, "boat-no-room"),
        Error::Io(_) => (StatusCode::INSUFFICIENT_STORAGE, "boat-disk"),
    };
    Problem::new(status, error).code(code)
}
