//! Finding a QR code in a camera's picture.
//!
//! The decoder panics on about one rough picture in two thousand, and a panic ends a node. Pictures are of whatever a
//! stranger holds up. So it runs in a child process, which also gives all its memory back.
//!
//! The child is not tokio's, which would call `pidfd_open`. Android 8 to 10 kill a process for that.

use std::io::{self, Read, Write};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use kestrel_node::api::Problem;
use serde::Deserialize;
use tokio::sync::Semaphore;
use utoipa::IntoParams;

use super::Text;

/// The binary that serves a page must run [`filter`] when it is given this word and a width.
pub const COMMAND: &str = "find-code";
pub(super) const MOST_PIXELS: usize = 1280 * 1280;
const GIVE_UP_AFTER: Duration = Duration::from_secs(5);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Picture {
    /// In pixels.
    width: usize,
}

/// Find a QR code in a picture
///
/// The body is one byte of brightness for each pixel, row by row, and at most 1280 by 1280 of them.
#[utoipa::path(post, path = "/v1/request/scan", operation_id = "scan_request", params(Picture),
    request_body(content = Vec<u8>, content_type = "application/octet-stream"),
    responses(
        (status = 200, description = "What the code says", body = Text),
        (status = 422, description = "No code could be read"),
    ),
)]
pub(super) async fn scan(
    State(turns): State<Arc<Semaphore>>,
    Query(Picture { width }): Query<Picture>,
    pixels: Bytes,
) -> Result<Json<Text>, Problem> {
    let turn = turns.acquire_owned().await;
    let text = tokio::task::spawn_blocking(move || {
        // The turn lasts as long as the child, even if the client hangs up.
        let _turn = turn;
        ask_child(&pixels, width)
    });
    let text = text.await.unwrap_or_else(|stopped| Err(stopped.into()));
    match text.map_err(|error| Problem::new(StatusCode::INTERNAL_SERVER_ERROR, format!("cannot scan: {error}")))? {
        text if text.is_empty() => {
            Err(Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "no QR code could be read there").code("no-code"))
        }
        text => Ok(Json(Text { text })),
    }
}

fn ask_child(pixels: &[u8], width: usize) -> io::Result<String> {
    // On Linux this is the running program even after an update has replaced its file.
    let program = if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
    let mut command = Command::new(program);
    command.args([COMMAND, &width.to_string()]).env_clear();
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    child.stdin.take().expect("it was piped").write_all(pixels)?;
    Ok(String::from_utf8_lossy(&child.wait_with_output()?.stdout).into())
}

/// Reads pixels from standard input, and prints the text of the code in them, if there is one.
pub fn filter(width: usize) -> io::Result<()> {
    std::thread::Builder::new().spawn(|| {
        std::thread::sleep(GIVE_UP_AFTER);
        std::process::exit(1)
    })?;
    let mut pixels = Vec::new();
    io::stdin().take(MOST_PIXELS as u64).read_to_end(&mut pixels)?;
    let Some(height) = pixels.len().checked_div(width).filter(|height| *height > 0) else { return Ok(()) };
    let mut picture = rqrr::PreparedImage::prepare_from_greyscale(width, height, |x, y| pixels[y * width + x]);
    let text = picture.detect_grids().into_iter().find_map(|grid| Some(grid.decode().ok()?.1));
    io::stdout().write_all(text.unwrap_or_default().as_bytes())
}
