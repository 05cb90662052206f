//! The pages, and the calls that only they need.
//!
//! A page is plain HTML, CSS and ES modules in `assets/`, embedded in the binary as they are.
//!
//! | Folder | Holds |
//! |---|---|
//! | `assets/common` | what all pages share: the frame, the look, calls with the token, texts, icons, QR codes |
//! | `assets/locales/LANGUAGE` | every text, in Fluent |
//! | `assets/wallet` | the wallet's page; its calls are in `src/wallet` |
//! | `assets/move` | takes what a browser has stored at the API's address to the wallet's page |
//! | `assets/join` | the first-run page; its calls are in `src/join.rs` |
//! | `assets/console` | the page of the agency, the ledger and a kiosk; its calls are in `src/console` |
//! | `assets/sim` | the simulator's page; its calls are in `src/sim` |
//! | `assets/vendor` | Mozilla's Fluent runtime |

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod assets;
pub mod console;
pub mod download;
pub mod join;
pub mod pin;
pub mod qr;
pub mod sim;
pub mod wallet;

pub use assets::page;

/// The link that opens a page with its token. A browser keeps a fragment to itself, so the token reaches no log and
/// no other site, and the page takes it out of the address bar at once.
///
/// The query is new with each token, so that a tab loads the page afresh. It may be showing one from whoever had the port before.
pub fn link(address: impl std::fmt::Display, token: &str) -> String {
    let start = blake3::hash(token.as_bytes()).to_hex();
    format!("http://{address}/?start={start:.8}#token={token}")
}
