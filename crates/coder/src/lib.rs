//! The entropy coder for the bodies of a bundle, and the small adaptive models that the rest of a bundle uses.
//!
//! Bodies are coded segment by segment and not in time order, so the order of unrelated payments costs nothing. There
//! are five streams (`streams`): how many sends each segment has (`shape`), their `minutes`, their `payees`, their
//! `amounts`, and the `order` in which each segment's sends and receives come. Each is enumerative: it first gives a
//! histogram, and then codes the values as draws from that without replacement. All are range coded (`range`), with
//! probabilities that are learnt from the bodies at hand, in integers, so that every device gets the same bytes.
//!
//! ```
//! use kestrel_coder::{Coder, Number, Reader, Writer};
//!
//! let (mut writer, mut heights) = (Writer::new(), Number::default());
//! heights.code(&mut writer, 7);
//! let bytes = writer.finish();
//!
//! let (mut reader, mut heights) = (Reader::new(&bytes), Number::default());
//! assert_eq!(heights.code(&mut reader, 0), 7);
//! assert!(reader.check().is_ok());
//! ```

mod adaptive;
mod amounts;
mod clocks;
mod communities;
mod days;
mod fenwick;
mod habits;
mod heap;
mod lift;
mod minutes;
mod order;
mod payees;
mod queue;
mod range;
mod shape;
mod streams;

pub use adaptive::{Bit, Number};
pub use communities::communities;
pub use days::end_of_day;
pub use heap::heap;
pub use lift::Guess;
pub use range::{CERTAIN, Coder, Reader, Writer};
pub use streams::{STREAMS, decode, decode_within, encode, stream_sizes};

/// New blocks, grouped into segments.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Bodies {
    /// Accounts are `0..accounts`. Some have no segment.
    pub accounts: u32,
    /// Sorted by account. A forked account has several.
    pub segments: Vec<Segment>,
    /// Segment after segment.
    pub entries: Vec<Entry>,
}

/// Consecutive blocks of one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Segment {
    /// Whose blocks they are.
    pub account: u32,
    /// How many entries: at least 1.
    pub len: u32,
}

/// The body of one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    /// A payment.
    Send {
        /// The payee.
        to: u32,
        /// In `1..=2^63-1`.
        amount: u64,
        /// The signer's clock.
        minute: u32,
    },
    /// New money.
    Mint {
        /// In `1..=2^63-1`.
        amount: u64,
    },
    /// A claim on an entry of these bodies: usually a send to this account, but it may be any.
    Receive {
        /// An index into the entries.
        source: u32,
    },
    /// A claim on a block that is not among these. The caller codes which.
    ReceiveOutside,
}

/// Why bytes were refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// No encoder makes these bytes.
    #[error("the coded bytes are corrupt or cut short")]
    Corrupt,
    /// They hold more entries, or take more memory, than the caller allows.
    #[error("the bodies hold too many entries")]
    TooLarge,
}
