//! A file of grants: CSV with the columns `address` and `cents`, and perhaps `reference`. Others are ignored.
//!
//! A grant is named by its programme, its payee and its reference, and not by its line or its amount. So the file can
//! be sorted, added to or corrected between runs, and still nobody is paid twice.
//!
//! A file with the column `double_spender` makes losses good instead: see [`crate::compensation`].

use std::collections::btree_map::{BTreeMap, Entry};

use kestrel_lattice::{Address, Amount, Hash};

use crate::compensation::Compensation;

/// One sound row.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Grant {
    /// Where it starts in the file, from 1.
    pub line: u64,
    /// Its idempotency key.
    pub request: Hash,
    /// The payee.
    pub to: Address,
    /// How much.
    pub amount: Amount,
    /// If it makes a loss good. `amount` is then a total, and `request` is the key of a first payment towards it.
    pub compensation: Option<Compensation>,
}

/// Why a row is not paid.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// An amount written as `12,50` is the usual cause.
    #[error("it does not have as many columns as the first line")]
    Columns,
    /// Its payee cannot be read.
    #[error("that is not an address: check it for a mistyped character")]
    Address,
    /// Its amount cannot be read.
    #[error("the amount must be whole cents above zero: 1250 pays 12.50")]
    Amount,
    /// That earlier line has the same payee and reference.
    #[error("a duplicate of line {0}")]
    Duplicate(u64),
    /// Its payee's `open` is not held.
    #[error("that account is not known here: it is not enrolled, or its kiosk has not reached the ledger since")]
    UnknownPayee,
    /// Its amount was edited after it was paid.
    #[error("this programme has already paid that account a different amount")]
    Changed,
    /// It was signed, and then lost or was unfunded.
    #[error("it was paid, but the payment was rejected, because the agency's key has signed on two machines")]
    Rejected,
    /// Earlier files have used up the cheat's cap.
    #[error("with what has been paid for this cheat before, that is above his cap: see `kestrel approve-loss`")]
    OverCap,
    /// It may have been paid from a disk that is since lost.
    #[error("the agency has paid that account this amount before, and this data folder has no record of what for")]
    Doubtful,
}

impl Fault {
    /// Its name over HTTP.
    pub fn code(self) -> &'static str {
        match self {
            Self::Columns => "columns",
            Self::Address => "address",
            Self::Amount => "amount",
            Self::Duplicate(_) => "duplicate",
            Self::UnknownPayee => "unknown-payee",
            Self::Changed => "changed",
            Self::Rejected => "rejected",
            Self::OverCap => "over-cap",
            Self::Doubtful => "doubtful",
        }
    }
}

/// A file that does not start with its columns' names.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the file's first line must name its columns, with commas between: address,cents")]
pub struct NoHeader;

/// The rows of a file.
#[derive(Debug, Default)]
pub struct GrantFile {
    /// Those that are sound.
    pub grants: Vec<Grant>,
    /// The others, by line.
    pub faults: Vec<(u64, Fault)>,
}

impl GrantFile {
    /// Reads a file for this programme.
    pub fn read(programme: &str, file: &[u8]) -> Result<Self, NoHeader> {
        let mut reader = csv::ReaderBuilder::new().flexible(true).trim(csv::Trim::All).from_reader(file);
        let header = reader.byte_headers().map_err(|_| NoHeader)?.clone();
        let column = |name: &str| header.iter().position(|title| title.eq_ignore_ascii_case(name.as_bytes()));
        let (address, cents) = column("address").zip(column("cents")).ok_or(NoHeader)?;
        let [reference, cheat, cap] = ["reference", "double_spender", "cap"].map(column);

        let (mut rows, mut first_lines, mut lines) = (Self::default(), BTreeMap::new(), Lines::of(file));
        for row in reader.byte_records() {
            let row = row.expect("bytes in memory, with any number of columns, always read");
            let line = lines.at(row.position().map_or(0, |position| position.byte() as usize));
            let has_no_share = cheat.is_some() && row.get(cents) == Some(b"0");
            if row.iter().all(<[u8]>::is_empty) || has_no_share {
                continue;
            }
            let text = |column: usize| str::from_utf8(&row[column]).unwrap_or_default();
            let mut read = || {
                if row.len() != header.len() {
                    return Err(Fault::Columns);
                }
                let to: Address = text(address).parse().map_err(|_| Fault::Address)?;
                let amount = text(cents).parse::<u64>().ok().and_then(|cents| cents.try_into().ok());
                let amount = amount.ok_or(Fault::Amount)?;
                let cheat = cheat.map(|column| text(column).parse()).transpose().map_err(|_| Fault::Address)?;
                let cap = cap.filter(|_| cheat.is_some()).map(|column| text(column).parse());
                let cap = cap.transpose().map_err(|_| Fault::Amount)?;
                let compensation = cheat.map(|cheat| Compensation { cheat, cap });
                let request = match compensation {
                    Some(compensation) => compensation.request(&to, 0),
                    None => request("grant", programme, &to, reference.map_or(b"", |column| &row[column])),
                };
                match first_lines.entry(request) {
                    Entry::Occupied(first) => Err(Fault::Duplicate(*first.get())),
                    Entry::Vacant(first) => Ok(Grant { line: *first.insert(line), request, to, amount, compensation }),
                }
            };
            match read() {
                Ok(grant) => rows.grants.push(grant),
                Err(fault) => rows.faults.push((line, fault)),
            }
        }
        Ok(rows)
    }
}

/// The idempotency key of the mint with this name.
pub fn mint_request(name: &str, agency: &Address) -> Hash {
    request("mint", name, agency, b"")
}

/// A name that is typed again with other capitals or spaces must not pay everybody again.
fn request(kind: &str, name: &str, to: &Address, reference: &[u8]) -> Hash {
    let name = name.split_whitespace().collect::<String>().to_lowercase();
    let parts = postcard::to_stdvec(&(kind, name, to, reference)).expect("plain data always serialises");
    Hash(blake3::derive_key("kestrel 2027 agency request", &parts))
}

/// Line numbers as an editor shows them. The reader's own are off after a blank line or a CRLF.
struct Lines<'a> {
    file: &'a [u8],
    counted_to: usize,
    line: u64,
}

impl<'a> Lines<'a> {
    fn of(file: &'a [u8]) -> Self {
        Self { file, counted_to: 0, line: 1 }
    }

    fn at(&mut self, byte: usize) -> u64 {
        let start = byte + self.file[byte..].iter().take_while(|byte| b"\r\n".contains(byte)).count();
        self.line += self.file[self.counted_to..start].iter().filter(|byte| **byte == b'\n').count() as u64;
        self.counted_to = start;
        self.line
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spreadsheets_file_is_read_and_each_fault_has_its_line() {
        let [a, b] = [1, 2].map(|n| Address([n; 32]).to_string());
        let upper = a.to_uppercase();
        let file = format!(
            "\u{feff}Cents,name,Address\r\n100,\"Amal,\r\nof Dar\", {a}\r\n\r\n12.50,,{b}\r\n12,50,,{b}\r\n0,,{b}\r\n\
             ,,\r\n7,,{b}x\r\n200,,{upper}\r\n300,,{b}"
        );
        let rows = GrantFile::read("May", file.as_bytes()).unwrap();
        let paid: Vec<_> = rows.grants.iter().map(|grant| (grant.line, grant.amount.cents())).collect();
        assert_eq!(paid, [(2, 100), (11, 300)]);
        let faults = [
            (5, Fault::Amount),
            (6, Fault::Columns),
            (7, Fault::Amount),
            (9, Fault::Address),
            (10, Fault::Duplicate(2)),
        ];
        assert_eq!(rows.faults, faults);
        assert!(GrantFile::read("May", format!("{a},100").as_bytes()).is_err());
    }

    #[test]
    fn a_grant_is_named_by_programme_payee_and_reference_alone() {
        let to = Address([1; 32]);
        let key = |programme, file: String| GrantFile::read(programme, file.as_bytes()).unwrap().grants[0].request;
        let may = key("May rice", format!("address,cents\n{to},5"));
        assert_eq!(may, key(" may  Rice", format!("cents,address,reference\n\n9,{to},")));
        assert_ne!(may, key("June rice", format!("address,cents\n{to},5")));
        assert_ne!(may, key("May rice", format!("address,cents,reference\n{to},5,second")));
    }
}
