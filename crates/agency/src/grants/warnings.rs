//! What looks like a mistake. A row with a very large amount, or that repeats another programme's, is held back too.

use std::collections::BTreeMap;
use std::fmt;

use kestrel_lattice::Amount;

use super::Grant;

/// An amount is unusual if it differs from the median by this factor, as it does with a zero too many or too few.
const UNUSUAL_FACTOR: u64 = 10;
/// A warning names no more lines than this.
const MOST_LINES: usize = 10;

/// The reason for a warning.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Concern {
    /// The file has a header and nothing else.
    NoRows,
    /// The column with this title speaks of money, and is not read.
    IgnoredColumn(String),
    /// Text between or below the rows, which is skipped.
    Note,
    /// An amount such as 1.25E+05.
    Exponent,
    /// A remark or a title names another currency or unit than the amounts are paid in.
    OtherUnit,
    /// An amount far above the median.
    Large,
    /// An amount far below it. The file may have been cut short.
    Small,
    /// An account that has several rows.
    SharedAccount,
    /// A programme would pay again what another has just paid.
    Repeat,
}

/// A concern, and the rows that it is about.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Warning {
    /// Why.
    pub concern: Concern,
    /// How many rows. It is 0 for a concern about the whole file.
    pub rows: usize,
    /// The lines of the first few.
    pub lines: Vec<u64>,
}

/// One warning for each concern, however many rows raise it.
#[derive(Debug, Default)]
pub struct Warnings(BTreeMap<Concern, Warning>);

impl Warnings {
    /// Adds a concern about one line, or about the whole file.
    pub fn add(&mut self, concern: Concern, line: Option<u64>) {
        let warning = self.0.entry(concern.clone()).or_insert(Warning { concern, rows: 0, lines: Vec::new() });
        let Some(line) = line else { return };
        warning.rows += 1;
        if warning.lines.len() < MOST_LINES {
            warning.lines.push(line);
        }
    }

    /// All of them.
    pub fn iter(&self) -> impl Iterator<Item = &Warning> {
        self.0.values()
    }

    /// Compares the grants of a file with each other.
    pub(super) fn compare(&mut self, grants: &[Grant]) {
        let Some(median) = Median::of(grants) else { return };
        let mut payees = Vec::from_iter(grants.iter().map(|grant| grant.to));
        payees.sort_unstable();
        let shared = Vec::from_iter(payees.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]));

        for grant in grants {
            if let Some(concern) = median.concern(grant.amount) {
                self.add(concern, Some(grant.line));
            }
            if shared.binary_search(&grant.to).is_ok() {
                self.add(Concern::SharedAccount, Some(grant.line));
            }
        }
    }
}

/// The median amount of a file's rows, in cents.
#[derive(Debug, Clone, Copy)]
pub struct Median(pub u64);

impl Median {
    /// None if there are no rows.
    pub fn of(grants: &[Grant]) -> Option<Self> {
        let mut amounts = Vec::from_iter(grants.iter().map(|grant| grant.amount.cents()));
        amounts.sort_unstable();
        amounts.get(amounts.len().saturating_sub(1) / 2).copied().map(Self)
    }

    /// Whether an amount is unusually large or small.
    pub(super) fn concern(self, amount: Amount) -> Option<Concern> {
        if amount.cents() / UNUSUAL_FACTOR >= self.0 {
            return Some(Concern::Large);
        }
        if amount.cents() <= self.0 / UNUSUAL_FACTOR { Some(Concern::Small) } else { None }
    }
}

impl Concern {
    /// Its name over HTTP.
    pub fn code(&self) -> &'static str {
        match self {
            Self::NoRows => "no-rows",
            Self::IgnoredColumn(_) => "ignored-column",
            Self::Note => "note",
            Self::Exponent => "exponent",
            Self::OtherUnit => "other-unit",
            Self::Large => "large",
            Self::Small => "small",
            Self::SharedAccount => "shared-account",
            Self::Repeat => "repeat",
        }
    }
}

impl fmt::Display for Concern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoRows => write!(f, "the file has no rows"),
            Self::IgnoredColumn(title) => write!(f, "the column {title:?} is ignored"),
            Self::Note => write!(f, "skipped as a note, since it has neither an address nor an amount"),
            Self::Exponent => write!(f, "the amount has an exponent, so the spreadsheet may have rounded it"),
            Self::OtherUnit => write!(f, "it speaks of another currency or unit, and nothing is converted"),
            Self::Large => write!(f, "the amount is at least {UNUSUAL_FACTOR} times the file's median"),
            Self::Small => write!(f, "the amount is at most 1/{UNUSUAL_FACTOR} of the file's median"),
            Self::SharedAccount => write!(f, "several rows pay the same account"),
            Self::Repeat => write!(
                f,
                "another programme or an earlier version has paid most of these accounts the same amounts, within the \
                 last week or from the same file"
            ),
        }
    }
}
