//! The two decisions that guard an owner after a start: whether she may sign, and what her device may say.
//!
//! **Invariant.** Any start may be from an old or an empty disk. That may cost time, but the owner never signs over a block
//! that she could have known of, and her device never takes back what it may have shown as final.
//!
//! Both are pure functions of facts that the caller has gathered. They see no store, link or clock: where a wait is bounded,
//! the facts say whether it has had its time. The tests of each are a table of cases.
//!
//! # Example
//! A phone has started with an empty disk, and its neighbours have all answered. Only the ledger can end its wait.
//!
//! ```
//! use kestrel_wallet::Readiness;
//! use kestrel_wallet::gates::{ChainFacts, LedgerAnswer, Peers, Recovery, Showing, Disclosure, Withheld, may_show, may_sign};
//!
//! let mut chain = ChainFacts {
//!     is_lost: true,
//!     is_head_unproved: false,
//!     is_overtaken: false,
//!     is_store_caught_up: true,
//!     lacks_own_block: false,
//!     peers: Peers::Compared,
//!     awaits_new_route: false,
//!     ledger: LedgerAnswer::NotAwaited,
//! };
//! assert_eq!(may_sign(chain), Readiness::AwaitingLedger);
//! chain.is_lost = false;
//! assert_eq!(may_sign(chain), Readiness::Ready);
//!
//! // One of her receives has come back without its send, so she may trade and is shown no balance.
//! let recovery =
//!     Recovery { has_compared_chain: true, lacks_earlier_finality: false, is_behind_other_role: false, awaits_income: true };
//! assert_eq!(may_show(recovery, Disclosure::Balance), Showing::No(Withheld::IncomeMissing));
//! ```

mod showing;
mod signing;

pub use self::showing::{Disclosure, PaymentFacts, Recovery, Showing, Withheld, may_show};
pub use self::signing::{ChainFacts, LedgerAnswer, Peers, may_sign};
