//! The files in `assets/`, served from the binary's own pages so that they cost no memory until they are asked for.

use axum::Router;
use axum::extract::Path;
use axum::http::{StatusCode, header};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use include_dir::{Dir, File, include_dir};
use kestrel_node::api::{Problem, Site};

static ASSETS: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/assets");

/// Serves the page of `assets/NAME` at `/`, and every file under `/assets/`.
pub fn page(name: &'static str) -> Site {
    Site { open: index("/", name).merge(files()), ..Site::default() }
}

pub(crate) fn files() -> Router {
    Router::new().route("/assets/{*path}", get(|Path(path): Path<String>| async move { file(&path) }))
}

/// Serves `assets/NAME/body.html` at `path`, in the frame that all pages share.
pub(crate) fn index(path: &str, name: &'static str) -> Router {
    let text = |path: &str| ASSETS.get_file(path).and_then(File::contents_utf8).expect("every page is built in");
    let (frame, body) = (text("common/frame.html"), text(&format!("{name}/body.html")));
    Router::new().route(path, get(move || async move { Html(frame.replace("{page}", name).replace("{body}", body)) }))
}

fn file(path: &str) -> Result<Response, Problem> {
    let file = ASSETS.get_file(path).ok_or_else(|| Problem::new(StatusCode::NOT_FOUND, "there is no such file"))?;
    let kind = match path.rsplit('.').next() {
        Some("css") => "text/css; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/plain; charset=utf-8",
    };
    Ok(([(header::CONTENT_TYPE, kind)], file.contents()).into_response())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use fluent_syntax::ast::Entry;

    use super::*;

    fn messages(path: &std::path::Path) -> BTreeSet<&'static str> {
        let text = ASSETS.get_file(path).and_then(|file| file.contents_utf8());
        let resource = fluent_syntax::parser::parse(text.unwrap_or_else(|| panic!("{path:?} is missing"))).unwrap();
        let name = |entry| if let Entry::<&str>::Message(message) = entry { Some(message.id.name) } else { None };
        let mut names = BTreeSet::new();
        for name in resource.body.into_iter().filter_map(name) {
            assert!(names.insert(name), "{path:?} has two texts called {name}");
        }
        names
    }

    #[test]
    fn every_language_has_every_text() {
        for language in ASSETS.get_dir("locales").unwrap().dirs() {
            for english in ASSETS.get_dir("locales/en").unwrap().files() {
                let translated = language.path().join(english.path().file_name().unwrap());
                assert_eq!(messages(&translated), messages(english.path()), "{translated:?}");
            }
        }
    }
}
