//! A file of grants: CSV with the columns `address` and `cents`, and perhaps `reference`. Others are ignored.
//!
//! A grant is named by its programme, its payee and its reference, and not by its line or its amount. So the file can
//! be sorted, added to or corrected between runs, and still nobody is paid twice. A grant whose reference is a send
//! makes that send good, and is the same grant in every programme.
//!
//! An export's files of losses, decisions and forfeits are read here too. Their rows make losses good: see [`crate::payout`].

use std::collections::BTreeSet;
use std::collections::btree_map::{BTreeMap, Entry};

use csv::ByteRecord;
use kestrel_lattice::{Address, Amount, BlockId, Hash, Network};
use unicode_normalization::UnicodeNormalization;

use crate::compensation::{DECISIONS_HEADER, Decision};
use crate::payout::{self, Cause, Compensation};

/// One sound row.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Grant {
    /// Where it starts in the file, from 1.
    pub line: u64,
    /// The payee.
    pub to: Address,
    /// How much. For compensation this is a total, of which some may have been paid.
    pub amount: Amount,
    /// What it is paid for.
    pub purpose: Purpose,
}

/// What a row is paid for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Purpose {
    /// An ordinary grant.
    Programme(RequestKeys),
    /// A loss.
    Compensation(Compensation),
}

/// The idempotency keys of one grant or mint.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RequestKeys {
    /// The key to sign it under.
    pub current: Hash,
    /// The keys that earlier versions may have signed it under.
    pub earlier: Vec<Hash>,
    /// The send that a grant makes good, if its reference is one.
    pub send: Option<BlockId>,
    /// Whether an earlier build that reads the same folder would not look up `current` for the same command.
    pub is_new_form: bool,
}

/// Why a row is not paid.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// An amount written as `12,50` is the usual cause.
    #[error("it does not have as many columns as the first line")]
    Columns,
    /// A quote that is left open joins the following lines to this row.
    #[error("a quote (\") is left open, so the rows after it were read as part of this one, and are not paid either")]
    Quote,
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
    /// Its name over HTTP.
    pub fn code(self) -> &'static str {
        match self {
            Self::Columns => "columns",
            Self::Quote => "quote",
            Self::Address => "address",
            Self::Amount => "amount",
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
    pub fn read(network: &Network, programme: &str, file: &[u8]) -> Result<Self, NoHeader> {
        let mut reader = csv::ReaderBuilder::new().flexible(true).trim(csv::Trim::Headers).from_reader(file);
        let header = reader.byte_headers().map_err(|_| NoHeader)?.clone();
        let has = |name| column(&header, name).is_some();
        let is_forfeits = !has("address") && ["send", "payee", "forfeited", "bearer", "lost"].into_iter().all(has);
        let is_grants = has("address") && has("cents");
        if !(is_forfeits || is_grants) || has_open_quote(&header, &file[..reader.position().byte() as usize]) {
            return Err(NoHeader);
        }

        let (mut rows, mut first_lines, mut lines) = (Self::default(), BTreeMap::new(), Lines::of(file));
        let (mut fields, programme) = (ByteRecord::new(), Name::new(programme));
        while reader.read_byte_record(&mut fields).expect("bytes in memory, with any number of columns, always read") {
            let start = fields.position().map_or(0, |position| position.byte() as usize);
            let row = Row { line: lines.at(start), header: &header, fields: &fields };
            let read = if has_open_quote(&fields, &file[start..reader.position().byte() as usize]) {
                Err(Fault::Quote)
            } else if row.pays_nothing() {
                continue;
            } else if fields.len() != header.len() {
                Err(Fault::Columns)
            } else if is_forfeits {
                row.forfeit()
            } else {
                row.grant(network, &programme)
            };
            match read {
                Ok(grant) => match first_lines.entry(grant.name()) {
                    Entry::Occupied(first) => rows.faults.push((row.line, Fault::Duplicate(*first.get()))),
                    Entry::Vacant(first) => {
                        first.insert(row.line);
                        rows.grants.push(grant);
                    }
                },
                Err(fault) => rows.faults.push((row.line, fault)),
            }
        }
        Ok(rows)
    }
}

impl Grant {
    /// No two rows of a file may share this.
    fn name(&self) -> Hash {
        match &self.purpose {
            Purpose::Programme(keys) => keys.current,
            Purpose::Compensation(compensation) => compensation.request(&self.to, 0),
        }
    }
}

struct Row<'a> {
    line: u64,
    header: &'a ByteRecord,
    fields: &'a ByteRecord,
}

impl Row<'_> {
    /// A blank line, a victim with no share of the cap, or a forfeit that is all set aside.
    fn pays_nothing(&self) -> bool {
        let is_blank = self.fields.iter().all(|field| field.trim_ascii().is_empty());
        let is_set_aside = !self.has("address") && !self.text("bearer").is_empty() && self.text("lost") == "0";
        is_blank || is_set_aside || (self.has("double_spender") && self.text("cents") == "0")
    }

    fn grant(&self, network: &Network, programme: &Name) -> Result<Grant, Fault> {
        let (to, amount) = (self.address("address")?, self.amount("cents")?);
        let purpose = if self.has("double_spender") {
            Purpose::Compensation(self.compensation(network)?)
        } else {
            let mut keys = RequestKeys::of("grant", programme, &to, self.field("reference").trim_ascii());
            if let Ok(send) = self.text("reference").parse::<BlockId>() {
                keys.earlier.push(keys.current);
                keys.current = payout::grant_for_send(&send, &to);
                keys.send = Some(send);
                keys.is_new_form = true;
            }
            Purpose::Programme(keys)
        };
        Ok(Grant { line: self.line, to, amount, purpose })
    }

    fn compensation(&self, network: &Network) -> Result<Compensation, Fault> {
        let cause = Cause::cheat(&self.address("double_spender")?);
        if self.has("cap") {
            return Ok(Compensation { cause, cap: Some(self.cents("cap")?) });
        }
        let signed = DECISIONS_HEADER.split(',').map(|name| str::from_utf8(self.field(name)).unwrap_or_default());
        let signed = Vec::from_iter(signed).try_into().expect("a decision has seven columns");
        Decision::read(network, signed).ok_or(Fault::Unapproved)?;
        Ok(Compensation { cause, cap: None })
    }

    /// See [`crate::Forfeit::owed`]. What the send has forfeited is the cap, so no money is paid out twice.
    fn forfeit(&self) -> Result<Grant, Fault> {
        let (to, amount) = if self.text("bearer").is_empty() {
            (self.address("payee")?, self.amount("forfeited")?)
        } else {
            (self.address("bearer")?, self.amount("lost")?)
        };
        let cause = Cause::forfeit(&self.text("send").parse().map_err(|_| Fault::Address)?);
        let compensation = Compensation { cause, cap: Some(self.cents("forfeited")?) };
        Ok(Grant { line: self.line, to, amount, purpose: Purpose::Compensation(compensation) })
    }

    fn has(&self, name: &str) -> bool {
        column(self.header, name).is_some()
    }

    /// Empty if there is no such column.
    fn field(&self, name: &str) -> &[u8] {
        column(self.header, name).and_then(|column| self.fields.get(column)).unwrap_or_default()
    }

    fn text(&self, name: &str) -> &str {
        str::from_utf8(self.field(name).trim_ascii()).unwrap_or_default()
    }

    fn address(&self, name: &str) -> Result<Address, Fault> {
        self.text(name).parse().map_err(|_| Fault::Address)
    }

    fn cents(&self, name: &str) -> Result<u64, Fault> {
        self.text(name).parse().map_err(|_| Fault::Amount)
    }

    fn amount(&self, name: &str) -> Result<Amount, Fault> {
        self.cents(name)?.try_into().map_err(|_| Fault::Amount)
    }
}

fn column(header: &ByteRecord, name: &str) -> Option<usize> {
    header.iter().position(|title| title.eq_ignore_ascii_case(name.as_bytes()))
}

/// Whether a quoted field has swallowed other rows. `text` is the row as the file has it. A field may span lines, but
/// then its quotes must pair up, and no column of a later line may be an address.
fn has_open_quote(fields: &ByteRecord, text: &[u8]) -> bool {
    let is_line_break = |byte: &u8| b"\r\n".contains(byte);
    let is_address = |cell: &[u8]| str::from_utf8(cell.trim_ascii()).is_ok_and(|cell| cell.parse::<Address>().is_ok());
    if !fields.as_slice().iter().any(is_line_break) {
        return false;
    }
    let is_unpaired = text.iter().filter(|byte| **byte == b'"').count() % 2 == 1;
    let has_address = |field: &[u8]| field.split(|byte| b",\"\r\n".contains(byte)).any(is_address);
    is_unpaired || fields.iter().any(|field| field.iter().any(is_line_break) && has_address(field))
}

impl RequestKeys {
    /// Those of the mint with this name.
    pub fn of_mint(name: &str, agency: &Address) -> Self {
        Self::of("mint", &Name::new(name), agency, b"")
    }

    fn of(kind: &str, name: &Name, to: &Address, reference: &[u8]) -> Self {
        let key = |context, name: &str| {
            let parts = postcard::to_stdvec(&(kind, name, to, reference));
            Hash(blake3::derive_key(context, &parts.expect("plain data always serialises")))
        };
        let earlier = name.earlier.iter().map(|(context, name)| key(*context, name)).collect();
        Self { send: None, is_new_form: name.is_new_form, current: key(SECOND_FORM, &name.folded), earlier }
    }
}

/// Its keys dropped every space, and so took "Food 1 11" and "Food 11 1" for one name.
const FIRST_FORM: &str = "kestrel 2027 agency request";
const SECOND_FORM: &str = "kestrel 2027 agency request, second form";

/// The name of a programme or a mint. If it is typed again with other capitals or spaces, it must not pay everybody again.
struct Name {
    folded: String,
    /// Whether that is not just the name in lower case.
    is_new_form: bool,
    /// What earlier versions may have made of it, each with its form of key. They only put it in lower case.
    earlier: BTreeSet<(&'static str, String)>,
}

impl Name {
    fn new(typed: &str) -> Self {
        let (folded, composed) = (join_words(&fold_case(typed)), String::from_iter(typed.nfc()));
        // The wallet log has only hashes, so the usual other spellings have to be tried.
        let turkish = composed.replace('I', "ı").replace('İ', "i");
        let german = composed.to_lowercase().replace("ss", "ß");
        let mut earlier = BTreeSet::new();
        let cases = [typed.to_owned(), composed.to_lowercase(), composed.to_uppercase(), turkish, german];
        let spaces = [typed.replace(is_invisible, ""), typed.replace(' ', "\u{200b}"), typed.replace(' ', "\u{200c}")];
        let dotted = [composed.replace('i', "İ"), format!(" {composed}").replace(" i", " İ")];
        for spelling in cases.into_iter().chain(spaces).chain(dotted) {
            for encoded in [spelling.nfc().collect(), spelling.nfd().collect(), spelling] {
                let joined = join_words(&encoded);
                earlier.insert((FIRST_FORM, joined.replace(' ', "").to_lowercase()));
                earlier.insert((SECOND_FORM, joined.to_lowercase()));
            }
        }
        earlier.remove(&(SECOND_FORM, folded.clone()));
        Self { is_new_form: folded != join_words(typed).to_lowercase(), folded, earlier }
    }
}

/// Only a space between two digits counts, since it tells one date from another.
fn join_words(name: &str) -> String {
    let mut joined = String::new();
    for word in name.split_whitespace() {
        if joined.ends_with(char::is_numeric) && word.starts_with(char::is_numeric) {
            joined.push(' ');
        }
        joined.push_str(word);
    }
    joined
}

/// One spelling for all the ways in which a name is typed in capitals or encoded. It is in lower case and NFKC, as most
/// names that earlier versions paid were, so those keep their keys.
fn fold_case(name: &str) -> String {
    let lower = name.chars().filter(|next| !is_invisible(*next)).nfkd().flat_map(char::to_lowercase);
    let (mut folded, mut letter) = (String::new(), ' ');
    for next in lower.flat_map(char::to_uppercase).flat_map(char::to_lowercase).nfkd() {
        match (letter, next) {
            // Turkish capitals put a dot on the i. Greek capitals drop the accent, and may add a diaeresis.
            ('i', '\u{307}') | ('α'..='ω', '\u{301}' | '\u{308}') => continue,
            (_, '\u{300}'..='\u{36f}') => {}
            _ => letter = next,
        }
        folded.push(next);
    }
    folded.nfc().collect()
}

/// Unicode's default ignorable code points: zero-width spaces and joiners, marks of direction, variation selectors.
fn is_invisible(character: char) -> bool {
    matches!(
        u32::from(character),
        0xad | 0x34f | 0x61c | 0x115f..=0x1160 | 0x17b4..=0x17b5 | 0x180b..=0x180f | 0x200b..=0x200f | 0x202a..=0x202e
            | 0x2060..=0x206f | 0x3164 | 0xfe00..=0xfe0f | 0xfeff | 0xffa0 | 0xfff0..=0xfff8 | 0x1bca0..=0x1bca3
            | 0x1d173..=0x1d17a | 0xe0000..=0xe0fff
    )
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
    use kestrel_lattice::fixture::Fixture;

    use super::*;

    fn read(programme: &str, file: &str) -> Result<GrantFile, NoHeader> {
        GrantFile::read(&Fixture::new(1).network, programme, file.as_bytes())
    }

    #[test]
    fn a_spreadsheets_file_is_read_and_each_fault_has_its_line() {
        let [a, b] = [1, 2].map(|n| Address([n; 32]).to_string());
        let upper = a.to_uppercase();
        let file = format!(
            "\u{feff}Cents,name,Address\r\n100,\"Amal,\r\nof Dar\", {a}\r\n\r\n12.50,,{b}\r\n12,50,,{b}\r\n0,,{b}\r\n\
             ,,\r\n7,,{b}x\r\n200,,{upper}\r\n300,,{b}"
        );
        let rows = read("May", &file).unwrap();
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
        assert!(read("May", &format!("{a},100")).is_err());
    }

    #[test]
    fn a_grant_is_named_by_programme_payee_and_reference_alone() {
        let to = Address([1; 32]);
        let key = |programme, file: String| read(programme, &file).unwrap().grants[0].name();
        let may = key("May rice", format!("address,cents\n{to},5"));
        assert_eq!(may, key(" may  Rice", format!("cents,address,reference\n\n9,{to},")));
        assert_ne!(may, key("June rice", format!("address,cents\n{to},5")));
        assert_ne!(may, key("May rice", format!("address,cents,reference\n{to},5,second")));
        let one_row = || format!("address,cents\n{to},5");
        assert_eq!(key("Food 1 11", one_row()), key("food1  11", one_row()));
        assert_ne!(key("Food 1 11", one_row()), key("Food 11 1", one_row()));
        assert_ne!(key("Food 1 11", one_row()), key("Food 111", one_row()));
    }

    #[test]
    fn the_former_key_is_the_one_that_earlier_versions_signed_under() {
        let to = Address([1; 32]);
        let parts = postcard::to_stdvec(&("grant", "food111", to, &b"a"[..])).unwrap();
        let former = Hash(blake3::derive_key("kestrel 2027 agency request", &parts));
        let rows = read("Food 1 11", &format!("address,cents,reference\n{to},5, a ")).unwrap();
        assert!(matches!(&rows.grants[0].purpose, Purpose::Programme(keys) if keys.earlier.contains(&former)));
    }

    #[test]
    fn capitals_and_encoding_do_not_count_in_any_script() {
        let key = |name| RequestKeys::of_mint(name, &Address([1; 32])).current;
        for spellings in [
            &["Mayıs gıda", "MAYIS GIDA"][..],
            &["İzmir pirinç", "izmir pirinç", "İZMİR PİRİNÇ"],
            &["Μάιος ρύζι", "ΜΆΙΟΣ ΡΎΖΙ", "ΜΑΪΟΣ ΡΥΖΙ", "μάιοςρύζι"],
            &["Große Flut", "GROSSE FLUT", "GROẞE FLUT"],
            &["d\u{e9}cembre", "de\u{301}cembre", "DE\u{301}CEMBRE"],
            &["May 1 2", "ＭＡＹ\u{3000}１\u{a0}２"],
            &["\u{623}يار", "\u{627}\u{654}يار"],
        ] {
            assert!(spellings.iter().all(|name| key(name) == key(spellings[0])), "{spellings:?}");
        }
        assert_ne!(key("gạo bà"), key("gạo ba"));
    }

    #[test]
    fn a_name_that_the_last_version_paid_is_still_known() {
        let to = Address([1; 32]);
        let paid_under = |lower: &str| {
            let parts = postcard::to_stdvec(&("mint", lower, to, &b""[..])).unwrap();
            Hash(blake3::derive_key("kestrel 2027 agency request, second form", &parts))
        };
        for (name, lower) in [("Große Flut", "großeflut"), ("ΜΆΙΟΣ ΡΎΖΙ", "μάιοσρύζι"), ("De\u{301}c", "de\u{301}c")]
        {
            assert!(RequestKeys::of_mint(name, &to).earlier.contains(&paid_under(lower)), "{name}");
        }
        for (retyped, lower) in [
            ("MAYIS GIDA", "mayısgıda"),
            ("izmir", "i\u{307}zmir"),
            ("izmir", "i\u{307}zmi\u{307}r"),
            ("GROSSE FLUT", "großeflut"),
            ("ΜΆΙΟΣ ΡΎΖΙ", "μάιοςρύζι"),
            ("Μάιος ρύζι", "μάιοσρύζι"),
            ("D\u{c9}C", "de\u{301}c"),
        ] {
            assert!(RequestKeys::of_mint(retyped, &to).earlier.contains(&paid_under(lower)), "{retyped}");
        }
        for (name, lower) in [("Food 1 11", "food1 11"), ("DE\u{301}C", "d\u{e9}c"), ("Große Flut", "grosseflut")] {
            assert_eq!(RequestKeys::of_mint(name, &to).current, paid_under(lower));
        }
    }

    #[test]
    #[should_panic(expected = "it pays again")]
    fn so_is_one_that_is_typed_again_without_its_greek_accents() {
        let to = Address([1; 32]);
        let parts = postcard::to_stdvec(&("mint", "ρύζι", to, &b""[..])).unwrap();
        let paid = Hash(blake3::derive_key(SECOND_FORM, &parts));
        let keys = RequestKeys::of_mint("ΡΥΖΙ", &to);
        assert!(keys.current == paid || keys.earlier.contains(&paid), "it pays again");
    }

    #[test]
    fn invisible_characters_do_not_count() {
        let to = Address([1; 32]);
        let keys = |name| RequestKeys::of_mint(name, &to);
        for (plain, other) in [
            ("کمک های", "کمک\u{200c}های"),
            ("ជំនួយ អង្ករ", "ជំនួយ\u{200b}អង្ករ"),
            ("غذاء أيار", "\u{200f}غذاء أيار"),
            ("Food 1 11", "\u{feff}Fo\u{ad}od 1\u{200e} 11"),
        ] {
            assert_eq!(keys(plain).current, keys(other).current, "{other:?}");
        }
        let paid = postcard::to_stdvec(&("mint", "کمک\u{200c}های", to, &b""[..])).unwrap();
        for name in ["کمک های", "کمک\u{200c}های"] {
            assert!(keys(name).earlier.contains(&Hash(blake3::derive_key(SECOND_FORM, &paid))), "{name:?}");
        }
    }

    #[test]
    #[should_panic(expected = "it pays again")]
    fn french_capitals_without_their_accents_are_the_same_name() {
        let key = |name| RequestKeys::of_mint(name, &Address([1; 32])).current;
        assert_eq!(key("Aide février"), key("AIDE FEVRIER"), "it pays again");
    }

    #[test]
    fn a_quote_that_is_left_open_is_a_fault() {
        let [a, b, c] = [1, 2, 3].map(|n| Address([n; 32]));
        for rest in [format!("{b},5,Dana\n{c},5,Farid"), format!("{b},5,Dana\"\n"), "mistyped,5,Dana\n".into()] {
            let rows = read("May", &format!("address,cents,name\n{a},5,\"Abu Sami\n{rest}")).unwrap();
            assert_eq!((rows.grants.len(), rows.faults), (0, vec![(2, Fault::Quote)]));
        }
        assert!(read("May", &format!("address,cents,\"name\n{a},5,Amal\n")).is_err());
    }
}
