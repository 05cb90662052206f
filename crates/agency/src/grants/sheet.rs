//! The table in a file that a spreadsheet or another program has saved.

use csv::StringRecord;
use kestrel_lattice::Address;

use super::names::is_invisible;
use super::{BadFile, columns};

pub(super) const MOST_TITLE_LINES: usize = 50;
const SEPARATORS: [u8; 4] = *b",;\t|";
/// The header must end within so many bytes, or a quote that is left open would have the search read the whole file many times.
const HEADER_WINDOW: usize = 1 << 16;

/// A file whose header has been found.
pub(super) struct Sheet<'a> {
    text: &'a str,
    header_start: usize,
    pub separator: u8,
    pub header: StringRecord,
    /// The code of the currency in the books, or nothing.
    pub own_currency: &'a str,
}

/// A row below the header.
#[derive(Clone)]
pub(super) struct Row {
    /// Where it starts, as an editor counts lines.
    pub line: u64,
    pub cells: StringRecord,
    /// Whether an empty line stands before it.
    pub follows_gap: bool,
    /// Whether a quote has joined other rows to it.
    pub has_open_quote: bool,
}

impl<'a> Sheet<'a> {
    /// The header is the first line that names the columns, with any separator. That settles the separator too.
    pub fn find(text: &'a str, own_currency: &'a str) -> Result<Self, BadFile> {
        let window = &text[..text.floor_char_boundary(HEADER_WINDOW)];
        let starts = std::iter::once(0).chain(line_ends(window));
        for header_start in starts.take(MOST_TITLE_LINES) {
            for separator in SEPARATORS {
                if let Some(Ok(header)) = reader(&window[header_start..], separator).records().next()
                    && columns::is_header(&header, own_currency)
                {
                    let sheet = Self { text, header_start, separator, header, own_currency };
                    if sheet.header_and_rows().next().is_some_and(|header| !header.has_open_quote) {
                        return Ok(sheet);
                    }
                }
            }
        }
        Err(BadFile::NoHeader)
    }

    /// The lines above the header that have an address in a cell. Sorting a sheet with its header leaves such lines.
    pub fn misplaced_lines(&self) -> impl Iterator<Item = u64> {
        self.title_lines().filter(|(_, text)| self.has_address_cell(text)).map(|(line, _)| line)
    }

    /// The lines above the header, each with its number.
    pub fn title_lines(&self) -> impl Iterator<Item = (u64, &str)> {
        let mut start = 0;
        (1..).zip(line_ends(&self.text[..self.header_start])).map(move |(line, end)| {
            let text = &self.text[start..end];
            start = end;
            (line, text)
        })
    }

    pub fn header_line(&self) -> u64 {
        1 + line_ends(&self.text[..self.header_start]).count() as u64
    }

    pub fn rows(&self) -> impl Iterator<Item = Row> {
        self.header_and_rows().skip(1)
    }

    fn header_and_rows(&self) -> impl Iterator<Item = Row> {
        let table = &self.text[self.header_start..];
        let mut reader = reader(table, self.separator);
        let mut line = self.header_line();
        let (mut cells, mut last_end) = (StringRecord::new(), 0);
        std::iter::from_fn(move || {
            if !reader.read_record(&mut cells).expect("text in memory, with any number of columns, always reads") {
                return None;
            }
            // The reader's own line numbers are off after a blank line or a CRLF.
            let read = table[last_end..reader.position().byte() as usize].trim_end_matches(['\r', '\n']);
            let text = read.trim_start_matches(['\r', '\n']);
            let breaks_before = line_ends(&read[..read.len() - text.len()]).count() as u64;
            let breaks_within = line_ends(text).count() as u64;
            let row = Row {
                line: line + breaks_before,
                follows_gap: breaks_before > 1,
                has_open_quote: breaks_within > 0 && self.has_swallowed_rows(&cells, text),
                cells: cells.clone(),
            };
            line += breaks_before + breaks_within;
            last_end += read.len();
            Some(row)
        })
    }

    /// A cell may span lines. But then the quotes must pair up, and the cell must hold neither an address nor a whole
    /// row's separators, as it does when a stray quote in one row is closed by a stray quote in another.
    fn has_swallowed_rows(&self, cells: &StringRecord, text: &str) -> bool {
        let is_row_wide = |text: &str| text.split(char::from(self.separator)).count() >= self.header.len();
        let has_two_rows = text.split(['\r', '\n']).filter(|line| is_row_wide(line)).count() > 1;
        let holds_a_row = |cell: &str| self.has_address_cell(cell) || (has_two_rows && is_row_wide(cell));
        text.matches('"').count() % 2 == 1 || cells.iter().any(|cell| cell.contains(['\r', '\n']) && holds_a_row(cell))
    }

    fn has_address_cell(&self, text: &str) -> bool {
        text.split([char::from(self.separator), '"', '\r', '\n']).any(|cell| address(clean(cell)).is_some())
    }
}

impl Row {
    /// A cell without what surrounds it unseen. It is empty if the row is too short.
    pub fn cell(&self, column: usize) -> &str {
        clean(self.cells.get(column).unwrap_or_default())
    }

    /// The cells that are not empty.
    pub fn filled(&self) -> impl Iterator<Item = &str> {
        self.cells.iter().map(clean).filter(|cell| !cell.is_empty())
    }
}

/// Trims spaces and marks of direction, and the `'…` or `="…"` with which a spreadsheet keeps a cell as text.
pub(super) fn clean(cell: &str) -> &str {
    let cell = cell.trim_matches(|next: char| next.is_whitespace() || is_invisible(next));
    let quoted = cell.strip_prefix("=\"").or(cell.strip_prefix('"')).and_then(|rest| rest.strip_suffix('"'));
    quoted.or(cell.strip_prefix('\'')).unwrap_or(cell)
}

/// The address in a cell, which may have been scanned from a wallet's code.
pub(super) fn address(cell: &str) -> Option<Address> {
    match cell.split_once(':') {
        Some((scheme, address)) if scheme.eq_ignore_ascii_case("kestrel") => address.parse().ok(),
        _ => cell.parse().ok(),
    }
}

fn reader(text: &str, separator: u8) -> csv::Reader<&[u8]> {
    csv::ReaderBuilder::new().has_headers(false).flexible(true).delimiter(separator).from_reader(text.as_bytes())
}

/// The offset after each LF, CRLF or lone CR.
fn line_ends(text: &str) -> impl Iterator<Item = usize> {
    let bytes = text.as_bytes();
    (1..=bytes.len())
        .filter(|end| bytes[end - 1] == b'\n' || (bytes[end - 1] == b'\r' && bytes.get(*end) != Some(&b'\n')))
}
