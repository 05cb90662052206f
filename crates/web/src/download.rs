//! The app, for a newcomer's browser.

use axum::body::Bytes;
use axum::http::header;
use axum::response::Html;
use axum::routing::get;
use kestrel_node::api::Site;

/// One build of the app.
pub struct App {
    /// What its button says, after the picture of a download.
    pub label: &'static str,
    /// Its file's name.
    pub name: &'static str,
    /// The file.
    pub apk: Vec<u8>,
}

/// A page with a button for each, which anybody may fetch. It has no words to translate, and no call.
pub fn site(apps: Vec<App>) -> Site {
    let (mut open, mut buttons) = (crate::assets::files(), String::new());
    for App { label, name, apk } in apps {
        buttons += &format!(r#"<p><a class="button main" href="/{name}">⬇ Kestrel · {label}</a></p><br>"#);
        let answer = ([(header::CONTENT_TYPE, "application/vnd.android.package-archive")], Bytes::from(apk));
        open = open.route(&format!("/{name}"), get(move || std::future::ready(answer.clone())));
    }
    let head = r#"<meta charset="utf-8"><meta name="viewport" content="width=device-width"><title>Kestrel</title>"#;
    let page = Html(format!(r#"<!doctype html>{head}<link rel="stylesheet" href="/assets/common/base.css">{buttons}"#));
    Site { open: open.route("/", get(move || std::future::ready(page.clone()))), ..Site::default() }
}
