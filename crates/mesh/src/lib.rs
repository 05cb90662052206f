//! Carries a light wallet's questions to a full node, and the answers back, through relays that nobody trusts.
//!
//! Each device keeps one table of open asks, as Named Data Networking does. An ask follows the least claimed distance. If the
//! asker hears nothing she widens it, so that ever more devices pass it to all their neighbours, and one honest path is enough.
//! Bodies are opaque, and the [`Host`] checks every signature. Nothing here touches a socket, a file, a clock or a thread.
//!
//! # Invariants
//! 1. An ask crosses a link once each way, whatever its radius, until one end of that link closes it.
//! 2. Queues live in the table, never in a link: a link has at most [`wire::CREDIT`] bytes of asks and answers in flight.
//! 3. No relay punishes lateness, copies an ask on its own initiative, or infers congestion.
//! 4. An unsigned claim can choose a link or lengthen a bounded wait, and nothing else.
//!
//! The simulation in `tests/` checks each after every step.
//!
//! # Example
//! A wallet asks a kiosk beside it. This host checks nothing, where a real one checks signatures.
//!
//! ```
//! use kestrel_mesh::*;
//!
//! struct Trusting;
//!
//! impl Host for Trusting {
//!     fn seal(&mut self, _: &Digest) -> Vec<u8> { Vec::new() }
//!     fn is_authentic(&mut self, _: &Ask) -> bool { true }
//!     fn is_good(&mut self, _: &Question, _: &Answer) -> bool { true }
//!     fn is_good_renewal(&mut self, _: &Renewal) -> bool { true }
//!     fn is_good_heartbeat(&mut self, _: &Heartbeat) -> bool { true }
//!     fn sign_heartbeat(&mut self, _: u64, _: u32) -> Vec<u8> { Vec::new() }
//! }
//!
//! let (now, link) = (Now::default(), LinkId(1));
//! let send = |from: &mut Mesh, to: &mut Mesh| {
//!     let frames = from.poll(now, &mut Trusting).frames;
//!     frames.into_iter().try_for_each(|(link, frame)| to.receive(now, &mut Trusting, link, frame))
//! };
//! let (mut wallet, mut kiosk) = (Mesh::new(Asker([1; 32]), &[1; 32]), Mesh::new(Asker([2; 32]), &[2; 32]));
//! kiosk.set_role(now, Role::Node(Tier::Certified));
//! wallet.link_up(now, link, Neighbour::Open);
//! kiosk.link_up(now, link, Neighbour::Open);
//!
//! wallet.ask(now, Kind::Payee, Tier::Certified, b"is she enrolled?".to_vec())?;
//! send(&mut kiosk, &mut wallet)?; // its distance
//! send(&mut wallet, &mut kiosk)?; // the ask
//! assert_eq!(wallet.reach().claimed, Some(Tier::Certified));
//!
//! kiosk.poll(now, &mut Trusting);
//! for request in kiosk.requests() {
//!     if let Request::Asked { ticket, .. } = request {
//!         kiosk.answer(now, ticket, Answer { is_held: false, follows: 0, signer: Vec::new(), body: b"yes".to_vec() })?;
//!     }
//! }
//! send(&mut kiosk, &mut wallet)?;
//! wallet.poll(now, &mut Trusting);
//! assert!(matches!(&wallet.answers()[..], [Heard::Answer { answer, .. }] if answer.body == b"yes"));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod ask;
mod asking;
mod budgets;
mod crowd;
mod distances;
mod entry;
mod heartbeats;
mod host;
mod lane;
mod mesh;
mod pipe;
mod planted;
mod rate;
mod search;
mod table;
mod tap;
mod timer;
pub mod wire;

pub use ask::{Answer, Ask, Asker, Digest, Kind, MOST_CREDENTIAL_BYTES, Question, Renewal, Tier};
pub use asking::Heard;
pub use distances::{Distances, Name};
pub use heartbeats::Heartbeat;
pub use host::{Costs, Host};
pub use mesh::{LinkId, Mesh, Neighbour, Output, Reach, Request, Role, Ticket, TooLarge, Usage};
#[cfg(feature = "planted")]
pub use planted::Bug;
#[cfg(feature = "planted")]
pub use tap::{Tap, with_tap};
pub use timer::{Now, Timer};
