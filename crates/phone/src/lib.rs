//! A running Kestrel device, for a program to embed.
//!
//! [`Phone`]'s calls hold every rule about what may be shown and when. A client only presents their answers: the HTTP
//! API is one such client, and an app would be another. `docs/mobile.md` shows how to embed it.
//!
//! | Module | Holds |
//! |---|---|
//! | `joining`, [`enrolment`], `digits` | making or restoring a key, and the texts that enrol it |
//! | `start` | recovering a device from its folder, running it, and stopping it |
//! | `calls` | the calls, one file for each subject |
//! | `view`, `advice_changes` | the owner's money and payments as of one moment, and how they change |
//! | `notice` | the agency's notice as clients get it, and its copy beside the key |
//! | `error`, `text` | why a call has no answer, and how answers are written as JSON |
//! | `code` | what one phone shows to another's camera |
//! | [`boat`] | writing and reading a file for a full node that no link reaches |
//! | `peers` | the peers that the host finds and loses, and its radio's datagrams |
//! | `driver`, `awake` | the device's thread, and measuring work |
//! | `gate`, `restore` | who may link to this device |
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod advice_changes;
pub mod atomic_file;
mod awake;
pub mod boat;
mod calls;
pub mod checked_file;
pub mod code;
pub mod contest;
mod digits;
mod driver;
pub mod enrolment;
mod error;
mod gate;
mod guard_folder;
mod joining;
mod notice;
mod peers;
mod restore;
mod start;
mod text;
mod view;

pub use calls::Phone;
pub use calls::account::Account;
pub use calls::calendar::since_1970;
pub use calls::changes::{Change, Changes};
pub use calls::codes::Scanned;
pub use calls::debts::Debt;
pub use calls::history::{HistoryFilter, HistoryPage};
pub use calls::limit::{LimitOrigin, can_keep_limit_copy, limit_origin_in, mark_limit_default, mark_limit_unknown};
pub use calls::overrule::LastKnownPayment;
pub use calls::pay::{Order, Payment, hash_of_key, minute};
pub use calls::payee::{PayeeCheck, PaymentToPayee, PaymentsToPayee};
pub use calls::pin::{LockedOrder, PinAuthority, PinRefusal};
pub use calls::request::Request;
pub use calls::serving::{ServedBefore, Serving, UnfinishedSale};
pub use calls::standings::{FlaggedAccounts, Standing};
pub use calls::takings::{PeriodTakings, TakingsReport};
pub use calls::till::{Arrival, OpenRequest, UncheckedArrival};
pub use calls::wait::Awaited;
pub use code::BadCode;
pub use driver::{Handle, Stopped, await_witness, lane};
pub use error::Error;
pub use gate::{RESET_SALT_FILE, VERSIONS};
pub use joining::{Applicant, JoinError, KeyOrigin, NewKey, check_answer};
pub use kestrel_lattice::{Address, Amount, BlockId, Enrolment, Network, SecretKey, Verdict};
pub use kestrel_link::{Alarm, Clock, PeerAddress, Radio, RadioId, Socket, SystemClock, Transports};
pub use kestrel_wallet::history::{Advice, Direction, Stage};
pub use kestrel_wallet::note::{BadNote, RequestName, Words};
pub use kestrel_wallet::page::Loss;
pub use kestrel_wallet::provenance::Origin;
pub use kestrel_wallet::{Check, Identity, Refusal, SalePaid, Unsaved};
pub use notice::{Notice, store_notice};
pub use peers::{PeerError, Peers};
pub use restore::fetch_voucher;
pub use start::{Config, Recovered, Running, StartError};
pub use text::{DIRECTIONS, STAGES, Text};
pub use view::{FinalityWait, HistoryEntry, Light, Money, PaidAhead, PaymentNote, Summary};
