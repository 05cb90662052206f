//! Drawing and finding QR codes, for any page. `assets/common/qr.js` makes these calls.

pub mod scan;

use std::fmt::Write;
use std::sync::Arc;

use axum::Json;
use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use kestrel_node::api::{Problem, Site};
use qrcode::{Color, EcLevel, QrCode};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

/// The calls. They need no wallet.
pub fn site() -> Site {
    let calls = OpenApiRouter::new()
        .routes(routes!(scan::scan))
        .layer(DefaultBodyLimit::max(scan::MOST_PIXELS))
        .routes(routes!(draw));
    Site { calls: calls.with_state(Arc::new(Semaphore::new(1))), ..Site::default() }
}

#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct Text {
    pub text: String,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct Code {
    /// What it says.
    text: String,
    /// The QR code's width in modules, without a margin.
    size: usize,
    /// Its dark modules, as an SVG path.
    path: String,
}

impl Code {
    pub fn new(text: String, level: EcLevel) -> Result<Self, Problem> {
        let code = QrCode::with_error_correction_level(&text, level);
        let code = code.map_err(|_| Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "no QR code holds so much"))?;
        let (size, mut path) = (code.width(), String::new());
        for (module, _) in code.to_colors().into_iter().enumerate().filter(|(_, colour)| *colour == Color::Dark) {
            _ = write!(path, "M{} {}h1v1h-1z", module % size, module / size);
        }
        Ok(Self { text, size, path })
    }
}

/// Draw a text as a QR code for a screen
///
/// It has the least error correction, since a screen does not get dirty and larger modules are easier to read.
#[utoipa::path(post, path = "/v1/qr", operation_id = "draw_code", responses(
    (status = 200, description = "The code", body = Code),
    (status = 422, description = "The text is too long"),
))]
async fn draw(Json(Text { text }): Json<Text>) -> Result<Json<Code>, Problem> {
    Code::new(text, EcLevel::L).map(Json)
}
