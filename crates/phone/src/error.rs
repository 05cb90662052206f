//! Why a call has no answer.

use std::io;

use kestrel_wallet::Refusal;

use crate::calls::takings::MOST_BOUNDS;
use crate::{BadCode, PinRefusal, Stopped};

const NOT_DURABLE: &str = "the disk is full, so this device cannot record what has become final; free some room";

/// Why a call of [`Phone`](crate::Phone) has no answer. The text says what happened and what to do, in English.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The wallet would not sign, or not yet.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The answer would be wrong if the device's disk were old or empty. Try again once it has met a peer.
    #[error("this device has not yet caught up with another")]
    NotCaughtUp,
    /// The device is asking about a payment that it may have had and lost.
    #[error("this device may have lost its record of that payment, and no other has given it back yet; try again")]
    LookingUp,
    /// The payment was not final when the owner's account was closed.
    #[error(
        "this account is closed, so this device cannot learn how that payment ends; ask the payee, a kiosk or the heir"
    )]
    ClosedBeforeFinal,
    /// The node lacks blocks that decide another's balance.
    #[error("this node lacks blocks that decide that account's balance; ask its owner's wallet, or try again later")]
    LacksBlocks,
    /// There is no room to make a final verdict durable, so a crash could take it back.
    #[error("{NOT_DURABLE}")]
    NotDurable,
    /// The order is paid, and its payment meets [`Error::NotDurable`]. Ask again with the same key.
    #[error("{NOT_DURABLE}")]
    PaidButNotDurable,
    /// The order is paid, and its payment meets [`Error::NotCaughtUp`]. Ask again with the same key.
    #[error("this key has signed a payment, but this device must catch up before it can say how that stands")]
    PaidButNotCaughtUp,
    /// The order is paid, and the device has stopped since. Ask again with the same key.
    #[error("this key has signed a payment, but the node is shutting down and cannot say how that stands")]
    PaidButStopped,
    /// The owner's decision could not be written.
    #[error(transparent)]
    NotWritten(io::Error),
    /// A light wallet no longer lists that payment. [`Phone::payment`](crate::Phone::payment) has its verdict.
    #[error("that payment is final, and has left this wallet's history")]
    LeftHistory,
    /// A light wallet was asked about somebody else's account.
    #[error("a light wallet knows only its owner's balance")]
    NotOwnAccount,
    /// That text is not the cursor of a page of the history.
    #[error("`before` must be a page's `next`")]
    BadCursor,
    /// That cursor belongs to an earlier history.
    #[error("the history has begun again since that page, as after a restart: start from the first page")]
    StaleCursor,
    /// Those are not the bounds of periods to add up.
    #[error("give 2 to {MOST_BOUNDS} times in rising order, in seconds since 1970 and to the minute")]
    BadPeriods,
    /// That payment is not among the request's new arrivals.
    #[error("that payment may be an old one, or has answered another request")]
    NotAnAnswer,
    /// The key of a sale or of a screen is empty, or too long to keep.
    #[error("a key must have 1 to 128 bytes")]
    BadKey,
    /// The order answers a request of the owner's own.
    #[error("this is your own code; nothing was paid")]
    OwnRequest,
    /// The PIN stands in the way.
    #[error(transparent)]
    Pin(#[from] PinRefusal),
    /// A QR code cannot be shown or taken.
    #[error(transparent)]
    BadCode(#[from] BadCode),
    /// The device has stopped.
    #[error(transparent)]
    Stopped(#[from] Stopped),
}
