//! What stands between a request and its handler.
//!
//! The token is what protects the money. It travels only in a header, never in a cookie, so a browser does not add
//! it to a request that another site makes. The checks of `Origin` and `Host` are a second wall behind that one.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use super::problem::{MEDIA_TYPE, Problem};
use super::{Token, page_origin};

/// A page may load from this node and talk to it, and nothing else. No inline script or style runs, and no other
/// site may frame it to steal a tap.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
                      base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

const ON_EVERY_ANSWER: [(HeaderName, &str); 6] = [
    (header::CONTENT_SECURITY_POLICY, POLICY),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::REFERRER_POLICY, "no-referrer"),
    (header::CACHE_CONTROL, "no-store"),
    (HeaderName::from_static("cross-origin-opener-policy"), "same-origin"),
    (HeaderName::from_static("cross-origin-resource-policy"), "same-origin"),
];

/// Compares hashes, whose equality takes constant time.
pub fn has_token(headers: &HeaderMap, token: &Token) -> bool {
    let offered = headers.get(header::AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    offered.is_some_and(|offered| blake3::hash(offered) == blake3::hash(token.text.as_bytes()))
}

pub async fn authorise(State(token): State<Arc<Token>>, request: Request, next: Next) -> Response {
    if !has_token(request.headers(), &token) {
        let advice = "send `Authorization: Bearer` and the text of the node's api-token file, which each start changes";
        let refusal = Problem::new(StatusCode::UNAUTHORIZED, advice);
        return ([(header::WWW_AUTHENTICATE, "Bearer")], refusal).into_response();
    }
    next.run(request).await
}

/// Refuses other sites, makes every error a problem, and tells the browser to be strict.
pub async fn surround(State(on_loopback): State<bool>, request: Request, next: Next) -> Response {
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let mut response = match refuse_other_sites(request.headers(), on_loopback) {
        Ok(()) => as_problem(next.run(request).await).await,
        Err(reason) => Problem::new(StatusCode::FORBIDDEN, reason).into_response(),
    };
    tracing::debug!(%method, path = uri.path(), status = response.status().as_u16(), "answered");
    response.headers_mut().extend(ON_EVERY_ANSWER.map(|(name, value)| (name, HeaderValue::from_static(value))));
    // A link is being opened. Whoever had this port before may have left scripts and pages in the browser's caches.
    if !uri.path().starts_with("/v1/") && uri.query().is_some_and(|query| query.starts_with("start=")) {
        response.headers_mut().insert("clear-site-data", HeaderValue::from_static("\"cache\""));
    }
    response
}

fn refuse_other_sites(headers: &HeaderMap, on_loopback: bool) -> Result<(), &'static str> {
    let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    let host = text(header::HOST);
    // Any site can point its own name at 127.0.0.1. A node that was opened to a network may have any name there.
    if on_loopback && host.is_some_and(|host| !is_this_machine(host)) {
        return Err("call this node by its IP address or as localhost");
    }
    if text(header::ORIGIN).is_some_and(|origin| {
        origin.split_once("://").map(|(_, site)| site).zip(host).is_none_or(|(site, host)| site != host)
    }) {
        return Err("a page of another site may not call this node");
    }
    Ok(())
}

fn is_this_machine(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host();
        name.eq_ignore_ascii_case("localhost")
            || name.ends_with(page_origin::DOMAIN)
            || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    })
}

/// The router and its extractors refuse in plain text, or in none.
async fn as_problem(response: Response) -> Response {
    let status = response.status();
    if status.as_u16() < 400 || response.headers().get(header::CONTENT_TYPE).is_some_and(|kind| kind == MEDIA_TYPE) {
        return response;
    }
    let (parts, body) = response.into_parts();
    let said = axum::body::to_bytes(body, super::LARGEST_BODY).await.unwrap_or_default();
    let detail = if said.is_empty() { "/openapi.json lists the calls".into() } else { String::from_utf8_lossy(&said) };
    let mut problem = Problem::new(status, detail).into_response();
    problem.headers_mut().extend(parts.headers.get(header::ALLOW).map(|allow| (header::ALLOW, allow.clone())));
    problem
}
