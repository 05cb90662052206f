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
    io::stdout().write_all(find(pixels, width).unwrap_or_default().as_bytes())
}

/// A mark beside a code, such as the payee's face, can look like one of its three corners. If the decoder meets that
/// mark first, it builds a grid on it which uses up the true corners. So a grid that says nothing is tried upside down.
fn find(mut pixels: Vec<u8>, width: usize) -> Option<String> {
    let height = pixels.len().checked_div(width).filter(|height| *height > 0)?;
    pixels.truncate(width * height);
    for _side_up in 0..2 {
        let mut picture = rqrr::PreparedImage::prepare_from_greyscale(width, height, |x, y| pixels[y * width + x]);
        let grids = picture.detect_grids();
        let text = grids.iter().find_map(|grid| Some(grid.decode().ok()?.1));
        if text.is_some() || grids.is_empty() {
            return text;
        }
        pixels.reverse();
    }
    None
}

#[cfg(test)]
mod tests {
    use qrcode::{Color, EcLevel, QrCode};

    use super::*;

    const SIDE: usize = 600;
    const MODULE: usize = 5;
    /// Its dark centre is an island in a light ring, as in a code's corner.
    const FACE: [&str; 7] = ["#######", "#.....#", "#.###.#", "#.###.#", "#.###.#", "#.....#", "#######"];

    fn paint(pixels: &mut [u8], column: usize, row: usize) {
        (0..MODULE).for_each(|y| pixels[(row * MODULE + y) * SIDE + column * MODULE..][..MODULE].fill(0));
    }

    #[test]
    fn a_code_is_read_beside_a_face_that_looks_like_its_corner() {
        let text = "kestrel:request ".repeat(24);
        let code = QrCode::with_error_correction_level(&text, EcLevel::L).expect("it fits");
        for (left, top) in [(11, 11), (14, 13), (18, 13), (20, 14), (25, 14)] {
            let mut pixels = vec![u8::MAX; SIDE * SIDE];
            for (at, _) in code.to_colors().iter().enumerate().filter(|(_, colour)| **colour == Color::Dark) {
                paint(&mut pixels, 25 + at % code.width(), 25 + at / code.width());
            }
            for (row, line) in FACE.iter().enumerate() {
                line.match_indices('#').for_each(|(column, _)| paint(&mut pixels, left + column, top + row));
            }
            for quarter_turns in 0..4 {
                assert_eq!(find(pixels.clone(), SIDE).as_ref(), Some(&text), "{left} {top} {quarter_turns}");
                pixels = (0..SIDE * SIDE).map(|at| pixels[(SIDE - 1 - at % SIDE) * SIDE + at / SIDE]).collect();
            }
        }
    }
}
