//! Why a row, or a whole file, is not paid.

use kestrel_lattice::Verdict;
use kestrel_wallet::succession::Stop;

use crate::paid_ahead::MOST_AHEAD;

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
    /// Its amount or currency has a character of an older encoding, such as a no-break space or a euro sign.
    #[error("its amount or currency has a character that is not in UTF-8: save the sheet as \"CSV UTF-8\"")]
    Encoding,
    /// That earlier line names another currency.
    #[error("its currency is not that of line {0}")]
    Currency(u64),
    /// The books have another currency.
    #[error("its currency is not known to be the one in the books, and nothing is converted: if it is, write its code")]
    ForeignCurrency,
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
    /// For a row whose reference is a send, any programme counts.
    #[error("held back, since this programme has already paid that account {}.{:02}", .0 / 100, .0 % 100)]
    PaidBefore(u64),
    /// Its payee has had a payment whose block names no programme.
    #[error("held back, since an earlier version paid that account, and left no record of the programme")]
    PaidBeforeUpgrade,
    /// The programme has paid so many cents to its payee's heirs, or to the closed accounts whose heir its payee is.
    #[error(
        "held back, since this programme has already paid {}.{:02} to an account that was closed to this one, or to this one's heir",
        .0 / 100, .0 % 100
    )]
    PaidOtherAccount(u64),
    /// Its payee is closed, and that line is for the heir, or for another account that is closed to that heir.
    #[error(
        "held back, since that account is closed, and line {0} is for its heir, or for another account with that heir"
    )]
    HeirListed(u64),
    /// That earlier line has the same payee and reference.
    #[error("a duplicate of line {0}")]
    Duplicate(u64),
    /// Its payee's `open` is not held.
    #[error("that account is not known here: it is not enrolled, or its kiosk has not reached the ledger since")]
    UnknownPayee,
    /// A thief of a kiosk's key may have enrolled its payee.
    #[error(
        "that account became known only after its kiosk was closed, or had used up its quota: enrol its owner again, with a new key"
    )]
    VoidVoucher,
    /// The register has its payee as a possible duplicate.
    #[error("that household may be enrolled twice: decide about it on the console's Households page")]
    DoubtfulHousehold,
    /// The programme has paid an account that the register takes for the same household.
    #[error("held back, since this programme has already paid an account that looks like the same household")]
    PaidTwin,
    /// The programme has paid accounts that the books have lost.
    #[error(
        "held back, since this programme has paid households that the books have lost, and this may be one of them on another account: read every kiosk's latest list again"
    )]
    LostRecords,
    /// Its payee's line of heirs ends at the agency.
    #[error("held back, since that account or its heir is closed to the agency, so the grant would come straight back")]
    ClosedToAgency,
    /// A thief may have the phone that would get the money.
    #[error("held back, since {0}")]
    Stopped(Stop),
    /// Its payee has had this amount within a week from another programme or an earlier version, as most of the file's payees have.
    #[error(
        "held back, since another programme or an earlier version has paid this account and most of the others the same amounts, within the last week or from the same file"
    )]
    Repeat,
    /// Kiosks have sent its payee's household so many cents.
    #[error(
        "held back, since a kiosk has paid that household {} by hand, perhaps in place of this grant",
        crate::spreadsheet::amount(*.0)
    )]
    PaidByKiosk(u64),
    /// Its amount is far above this median of its file, in cents.
    #[error(
        "held back, since the amount is at least ten times the file's median of {}",
        crate::spreadsheet::amount(*.0)
    )]
    UnusualAmount(u64),
    /// A person has decided against its payee.
    #[error("the register excludes that household from grants")]
    ExcludedHousehold,
    /// Its amount was edited after it was paid.
    #[error("this programme has already paid that account a different amount")]
    Changed,
    /// It was signed, and then lost.
    #[error("it was paid, but the payment was rejected, because the agency's key has signed on two machines")]
    Rejected,
    /// It was signed, and the agency turned out not to have the money.
    #[error(
        "it was paid, but from money that the agency had received and that was then rejected: pay what is missing as a grant whose reference is that payment's id"
    )]
    Unfunded,
    /// Its reference is a send that has arrived. If that was rejected, its payer owes the money.
    #[error("that send has arrived, so anything that it lacks is its payer's debt: see `kestrel compensate`")]
    SendArrived,
    /// Its reference is a short grant, and it would pay more than that lacks, or somebody else.
    #[error("that grant was to another account, lacks less than this, or is not final yet")]
    NotLacking,
    /// The programme would pay its payee ahead in more than [`MOST_AHEAD`] grants.
    #[error("a programme can pay one account ahead in at most {MOST_AHEAD} rows: join that account's rows into fewer")]
    TooManyAhead,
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

    /// The cents that its household has been paid already, if that is the reason.
    pub fn cents_paid(self) -> Option<u64> {
        match self {
            Self::PaidBefore(cents) | Self::PaidByKiosk(cents) | Self::PaidOtherAccount(cents) => Some(cents),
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
            Self::Encoding => "encoding",
            Self::Currency(_) => "currency",
            Self::ForeignCurrency => "foreign-currency",
            Self::Total => "total",
            Self::AboveHeader => "above-header",
            Self::OwnAddress => "own-address",
            Self::PaidBefore(_) => "paid-before",
            Self::PaidBeforeUpgrade => "paid-before-upgrade",
            Self::PaidOtherAccount(_) => "paid-other-account",
            Self::HeirListed(_) => "heir-listed",
            Self::Duplicate(_) => "duplicate",
            Self::UnknownPayee => "unknown-payee",
            Self::VoidVoucher => "void-voucher",
            Self::DoubtfulHousehold => "doubtful-household",
            Self::LostRecords => "lost-records",
            Self::ClosedToAgency => "closed-to-agency",
            Self::Stopped(stop) => stop.code(),
            Self::PaidByKiosk(_) => "paid-by-kiosk",
            Self::Repeat => "repeat",
            Self::UnusualAmount(_) => "unusual-amount",
            Self::PaidTwin => "paid-twin",
            Self::ExcludedHousehold => "excluded-household",
            Self::Changed => "changed",
            Self::Rejected => "rejected",
            Self::Unfunded => "unfunded",
            Self::SendArrived => "send-arrived",
            Self::NotLacking => "not-lacking",
            Self::TooManyAhead => "too-many-ahead",
        }
    }
}

/// Why no row of a file can be read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadFile {
    /// None of its first lines names the columns.
    #[error(
        "the file must be saved as CSV or text, and one of its first {} lines must name the columns: `address`, and \
         `amount` or `cents`. A title such as `amount (fee)` is not read, since only a currency may follow",
        super::sheet::MOST_TITLE_LINES
    )]
    NoHeader,
    /// Two columns could hold the same thing.
    #[error("either of the columns {0:?} and {1:?} could be meant: delete or rename one")]
    AmbiguousColumns(String, String),
    /// That line is a second header, and is not the same as the first.
    #[error(
        "line {0} is a second header that differs from the first, so the amounts below it may be in another unit: put each list in a file of its own"
    )]
    DifferentHeader(u64),
    /// It is one of an export's lists. The debtors' wallets repay those, so a grant would pay them twice.
    #[error("a list of losses or forfeits cannot be paid as grants: see `kestrel compensate`")]
    Losses,
}

impl BadFile {
    /// Its name over HTTP.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Losses => "list-of-losses",
            Self::NoHeader => "no-header",
            Self::AmbiguousColumns(..) | Self::DifferentHeader(_) => "ambiguous-columns",
        }
    }
}
