//! A light wallet, and the protocol by which any device serves one. `docs/light-wallets.md` describes both.
//!
//! | Part | Does |
//! |---|---|
//! | [`Exchange`] | keeps each light link up to date from a [`kestrel_proof::Prover`]. Full nodes and light wallets both run it |
//! | [`LightWallet`] | decides what to ask for, witness, carry and forget |
//! | [`Owner`] | is its owner's part: signing, claiming, and her history |
//! | [`LightHistory`] | gives her page that history, and what the advice on a payment needs |
//!
//! Nothing here touches a socket, a file, a clock or a thread. What must be durable comes out as [`Record`]s.

mod exchange;
mod history;
mod holdings;
mod message;
mod overdue;
mod owner;
mod past;
mod provenance;
mod recall;
mod requests;
mod wallet;

pub use exchange::{Exchange, Host, PROOF_BYTES};
pub use history::LightHistory;
pub use holdings::Record;
pub use message::{CheatTag, Hello, Interest, Message, Position, Purpose, Request, Update};
pub use owner::{Entry, Owner};
pub use provenance::LightChains;
pub use wallet::LightWallet;
