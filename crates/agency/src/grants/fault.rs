//! Why a row, or a whole file, is not paid.

use kestrel_lattice::Verdict;

/// Why a row is not paid.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// An amount written as `12,50` is the usual cause.
    #[error("it does not have as many columns as the header")]
    Columns,
    /// A quote that is left open joins the following lines to this row.
    #[error("a quote (\") is left open, so the rows after it were read as part of this one, and are not paid either")]
    Quote,
    /// Its payee cannot be read.
    #[error("that is not an address: check it for a mistyped character")]
    Address,
    /// Its amount cannot be read.
    #[error(
        "the amount must be a number above zero, with no part of a cent: 12.50 under `amount`, or 1250 under `cents`"
    )]
    Amount,
    /// Its amount can be read in two ways.
    #[error(
        "the amount is ambiguous, as 1.250 is, or 50.00 under `cents`: write it with no thousands separator, with at \
         most two decimals under `amount`, and as a bare whole number under `cents`"
    )]
    AmbiguousAmount,
    /// That earlier line names another currency.
    #[error("its currency is not that of line {0}")]
    Currency(u64),
    /// It is a total row, and does not add up.
    #[error("this total is not the sum of the rows above it, so a row may be missing or wrong")]
    Total,
    /// It has an address, and stands before the table.
    #[error("it has an address, but stands above the header: move the header to the top")]
    AboveHeader,
    /// Its payee is the agency.
    #[error("that is the agency's own address")]
    OwnAddress,
    /// The programme has paid its payee so many cents, for rows that are not known to be this one.
    #[error("held back, since this programme has already paid that account {}.{:02}", .0 / 100, .0 % 100)]
    PaidBefore(u64),
    /// Its payee has had a payment whose block names no programme.
    #[error("held back, since an earlier version paid that account, and left no record of the programme")]
    PaidBeforeUpgrade,
    /// That earlier line has the same payee and reference.
    #[error("a duplicate of line {0}")]
    Duplicate(u64),
    /// Its payee's `open` is not held.
    #[error("that account is not known here: it is not enrolled, or its kiosk has not reached the ledger since")]
    UnknownPayee,
    /// Its amount was edited after it was paid.
    #[error("this programme has already paid that account a different amount")]
    Changed,
    /// It was signed, and then lost.
    #[error("it was paid, but the payment was rejected, because the agency's key has signed on two machines")]
    Rejected,
    /// It was signed, and the agency turned out not to have the money.
    #[error(
        "it was paid, but from money that the agency had received and that was then rejected: unless losses.csv makes \
         that good, pay what is missing as a grant with a new reference"
    )]
    Unfunded,
    /// Earlier files have used up the cheat's cap.
    #[error("with what has been paid for this cheat before, that is above his cap: see `kestrel approve-loss`")]
    OverCap,
    /// The payee, or somebody who passed the loss on, has been paid more than they now bear.
    #[error(
        "this loss may have been paid already, to somebody who held it earlier or under another cheat, forfeit or \
         grant: if this account is still short, see `kestrel approve-loss`, or pay a grant with another reference"
    )]
    OverLoss,
    /// It is a grant for a send, and includes some of the shortfall that a cheat or a forfeit now explains.
    #[error(
        "some or all of that send's loss is in the export now, and may have been paid: export again, pay those \
         files, and grant only what they do not explain"
    )]
    InExport,
    /// It is a grant for a send that was made to another account.
    #[error("that send was made to another account: give as the reference the send that this account was paid by")]
    NotPayee,
    /// It is a grant for a send that has arrived, and has moved its money or still may.
    #[error("that send has arrived, and has not fallen short by that much for good: look it up on the console")]
    NotShort,
    /// It is a grant for a send whose payee has spent some of the money that never came.
    #[error(
        "this account has passed some of that send's loss on: grant each of its payees their part, with the send to \
         that payee as the reference, and this account only the rest, under another reference if its send is missing"
    )]
    PassedOn,
    /// The paying node knows of later payments than the file does, or has yet to hear of some.
    #[error("this node finds that some of this loss has been passed on to somebody else: export again")]
    Moved,
    /// The paying node's own blocks give less. The file is old or edited, or the node lags behind the one that exported it.
    #[error("this node does not find that much payable: let it catch up, or export again")]
    Unconfirmed,
    /// It names a cheat, and nothing bounds it.
    #[error("it has no cap, and is not a decision that the agency signed as it stands: see `kestrel approve-loss`")]
    Unapproved,
    /// It may have been paid, or its cap used up, from a disk that is since lost.
    #[error(
        "the agency has made earlier payments that could be for this, and this data folder has no record of what for"
    )]
    Doubtful,
}

impl Fault {
    /// What it means for a row that its payment has this verdict.
    pub fn of_verdict(verdict: Verdict) -> Option<Self> {
        match verdict {
            Verdict::Lost => Some(Self::Rejected),
            Verdict::Unfunded => Some(Self::Unfunded),
            _ => None,
        }
    }

    /// Its name over HTTP.
    pub fn code(self) -> &'static str {
        match self {
            Self::Columns => "columns",
            Self::Quote => "quote",
            Self::Address => "address",
            Self::Amount => "amount",
            Self::AmbiguousAmount => "ambiguous-amount",
            Self::Currency(_) => "currency",
            Self::Total => "total",
            Self::AboveHeader => "above-header",
            Self::OwnAddress => "own-address",
            Self::PaidBefore(_) => "paid-before",
            Self::PaidBeforeUpgrade => "paid-before-upgrade",
            Self::Duplicate(_) => "duplicate",
            Self::UnknownPayee => "unknown-payee",
            Self::Changed => "changed",
            Self::Rejected => "rejected",
            Self::Unfunded => "unfunded",
            Self::OverCap => "over-cap",
            Self::OverLoss => "over-loss",
            Self::Moved => "moved",
            Self::Unconfirmed => "unconfirmed",
            Self::InExport => "in-export",
            Self::NotPayee => "not-payee",
            Self::NotShort => "not-short",
            Self::PassedOn => "passed-on",
            Self::Unapproved => "unapproved",
            Self::Doubtful => "doubtful",
        }
    }
}

/// Why no row of a file can be read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadFile {
    /// None of its first lines names the columns.
    #[error(
        "the file must be saved as CSV or text, and one of its first {} lines must name the columns: `address`, and \
         `amount` or `cents`",
        super::sheet::MOST_TITLE_LINES
    )]
    NoHeader,
    /// Two columns could hold the same thing.
    #[error("either of the columns {0:?} and {1:?} could be meant: delete or rename one")]
    AmbiguousColumns(String, String),
}

impl BadFile {
    /// Its name over HTTP.
    pub fn code(&self) -> &'static str {
        match self {
            Self::NoHeader => "no-header",
            Self::AmbiguousColumns(..) => "ambiguous-columns",
        }
    }
}
