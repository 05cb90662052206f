//! Turns the rows of a sheet into grants, faults and warnings. No row that could be a household's is dropped in silence.

use std::collections::btree_map::{BTreeMap, Entry};

use kestrel_lattice::{Address, Amount, Hash, Network};

use super::amounts::{Figure, Notation, Unit};
use super::columns::{self, Columns};
use super::sheet::{self, Row, Sheet};
use super::{BadFile, Concern, Fault, Grant, Kind, Name, Warnings, currency};

const TOTAL_WORDS: &[&str] = &[
    "total",
    "totals",
    "subtotal",
    "sum",
    "totaux",
    "somme",
    "suma",
    "summe",
    "gesamt",
    "مجموع",
    "المجموع",
    "إجمالي",
    "الإجمالي",
    "الاجمالي",
];

/// The rows of a file.
#[derive(Debug, Default)]
pub struct GrantFile {
    /// Those that are sound.
    pub grants: Vec<Grant>,
    /// The others, by line.
    pub faults: Vec<(u64, Fault)>,
    /// What looks like a mistake.
    pub warnings: Warnings,
    /// How it was read.
    pub layout: Option<Layout>,
}

/// The titles of the columns that were read, for a person to check.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Layout {
    /// That of the payees.
    pub address: String,
    /// That of the amounts.
    pub amount: String,
    /// Whether those are cents, and not whole units.
    pub is_in_cents: bool,
    /// That of the references.
    pub reference: Option<String>,
}

impl GrantFile {
    /// Reads a file for this programme. `own_currency` is the code in the books, or nothing.
    pub fn read(network: &Network, programme: &str, own_currency: &str, file: &[u8]) -> Result<Self, BadFile> {
        // A byte-order mark selects UTF-16. In an older encoding only the letters outside ASCII are lost.
        let (text, ..) = encoding_rs::UTF_8.decode(file);
        let sheet = Sheet::find(&text, own_currency)?;
        if columns::is_from_export(&sheet.header) {
            return Err(BadFile::Losses);
        }
        let mut rows = Rows::default();
        sheet.misplaced_lines().for_each(|line| rows.add(line, Err(Fault::AboveHeader)));
        OfficeReader::new(network, programme, &sheet)?.read(&mut rows)?;
        Ok(rows.file)
    }
}

/// A file that is being read.
#[derive(Default)]
struct Rows {
    file: GrantFile,
    /// The line of each idempotency key. No two rows may share one.
    first_lines: BTreeMap<Hash, u64>,
}

impl Rows {
    fn add(&mut self, line: u64, row: Result<Grant, Fault>) {
        let grant = match row {
            Ok(grant) => grant,
            Err(fault) => return self.file.faults.push((line, fault)),
        };
        match self.first_lines.entry(grant.keys.current) {
            Entry::Occupied(first) => self.file.faults.push((line, Fault::Duplicate(*first.get()))),
            Entry::Vacant(first) => {
                first.insert(line);
                self.file.grants.push(grant);
            }
        }
    }
}

/// Reads a file that an office has made.
struct OfficeReader<'a> {
    sheet: &'a Sheet<'a>,
    columns: Columns,
    notation: Notation,
    programme: Name,
    agency: Address,
    /// Each way in which the file has named its currency, with the first line that does so.
    currencies: Vec<(String, u64)>,
    total: Sum,
    /// Of the rows since the last total row.
    subtotal: Sum,
}

#[derive(Default)]
struct Sum {
    rows: usize,
    cents: u64,
}

impl<'a> OfficeReader<'a> {
    fn new(network: &Network, programme: &str, sheet: &'a Sheet<'a>) -> Result<Self, BadFile> {
        let columns = Columns::of(sheet)?;
        let mut notation = Notation::new(columns.unit, sheet.separator);
        for row in sheet.rows().filter(|row| row.cells.len() == sheet.header.len()) {
            notation.observe(row.cell(columns.amount));
        }
        Ok(Self {
            sheet,
            columns,
            notation,
            programme: Name::new(Kind::Programme, programme),
            agency: network.agency().address(),
            currencies: Vec::new(),
            total: Sum::default(),
            subtotal: Sum::default(),
        })
    }

    fn read(mut self, rows: &mut Rows) -> Result<(), BadFile> {
        // Text counts as a note only after an empty row or a total. Among the rows it may be a household that lacks its details.
        let mut is_outside_table = false;
        for row in self.sheet.rows() {
            is_outside_table |= row.follows_gap;
            let payee = sheet::address(row.cell(self.columns.payee));
            let may_have_payee = payee.is_some() || row.cells.as_slice().to_ascii_lowercase().contains("kes1");
            let figure = Figure::parse(row.cell(self.columns.amount));

            if row.has_open_quote {
                rows.add(row.line, Err(Fault::Quote));
            } else if row.filled().next().is_none() {
                is_outside_table = true;
            } else if !may_have_payee && self.is_second_header(&row) {
                is_outside_table = false;
            } else if !may_have_payee && let Some(is_right) = self.check_total(&row, figure) {
                if !is_right {
                    rows.add(row.line, Err(Fault::Total));
                }
                self.subtotal = Sum::default();
                is_outside_table = true;
            } else if !may_have_payee && figure.is_none() && self.columns.are_retitled_by(&row, self.sheet.own_currency)
            {
                return Err(BadFile::DifferentHeader(row.line));
            } else if !may_have_payee && figure.is_none() && (is_outside_table || row.cells.len() == 1) {
                rows.file.warnings.add(Concern::Note, Some(row.line));
            } else {
                if figure.is_some_and(|figure| figure.has_exponent) {
                    rows.file.warnings.add(Concern::Exponent, Some(row.line));
                }
                rows.add(row.line, self.grant(&row, payee, figure));
                is_outside_table = false;
            }
        }
        self.finish(&mut rows.file);
        Ok(())
    }

    fn grant(&mut self, row: &Row, payee: Option<Address>, figure: Option<Figure>) -> Result<Grant, Fault> {
        if !self.fits_header(row) {
            return Err(Fault::Columns);
        }
        let amount = figure.ok_or(Fault::Amount).and_then(|figure| self.notation.amount(&figure));
        for sum in [&mut self.total, &mut self.subtotal] {
            sum.rows += 1;
            sum.cents = sum.cents.saturating_add(amount.map_or(0, Amount::cents));
        }
        let (to, amount) = (payee.ok_or(Fault::Address)?, amount?);
        if to == self.agency {
            return Err(Fault::OwnAddress);
        }
        self.check_currencies(row, figure.map_or("", |figure| figure.currency))?;
        let as_saved = self.columns.reference.map_or("", |column| row.cells[column].trim_ascii());
        let mut grant = Grant::new(&self.programme, row.line, to, amount, sheet::clean(as_saved));
        if grant.reference != as_saved {
            // Earlier versions took the `'` with which a spreadsheet keeps `'00101` as text for a part of the reference.
            grant.keys.earlier.extend(self.programme.keys(&to, as_saved).all());
        }
        Ok(grant)
    }

    /// Empty cells at the end of the header or of a row do no harm, unless they come from an amount such as `12,50`.
    fn fits_header(&self, row: &Row) -> bool {
        let (header, length) = (&self.sheet.header, row.cells.len());
        if length <= header.len() {
            let is_split = header.get(self.columns.amount + 1) == Some("") && self.may_be_split(row);
            return header.iter().skip(length).all(str::is_empty) && !is_split;
        }
        (header.len()..length).all(|column| row.cell(column).is_empty()) && !self.may_be_split(row)
    }

    /// Whether the cell after the amount could be the rest of it.
    fn may_be_split(&self, row: &Row) -> bool {
        self.sheet.separator == b',' && row.cell(self.columns.amount + 1).starts_with(char::is_numeric)
    }

    /// The header again, where two files have been joined, or the row of HXL tags that humanitarian data has under it.
    fn is_second_header(&self, row: &Row) -> bool {
        let is_tag = |column| row.cell(column).strip_prefix('#').is_some_and(|tag| tag.starts_with(char::is_lowercase));
        let has_tags = is_tag(self.columns.amount) || is_tag(self.columns.payee);
        let is_tags = has_tags && row.filled().all(|cell| cell.starts_with('#'));
        is_tags || row.cells.iter().map(sheet::clean).eq(self.sheet.header.iter().map(sheet::clean))
    }

    /// Whether a total row adds up. None if the row is no total.
    fn check_total(&self, row: &Row, figure: Option<Figure>) -> Option<bool> {
        let cents = self.notation.amount(&figure?).ok()?.cents();
        let matching = [&self.total, &self.subtotal].into_iter().find(|sum| sum.cents == cents);
        if row.filled().any(|cell| columns::has_any(&columns::words(cell), TOTAL_WORDS)) {
            return Some(matching.is_some());
        }
        // The "sum" of one row may be a second row that has lost its address.
        let is_bare_sum = row.filled().count() == 1 && matching.is_some_and(|sum| sum.rows > 1);
        if is_bare_sum { Some(true) } else { None }
    }

    /// The books, the title, the column of currencies and the label beside the amount must all name one currency.
    fn check_currencies(&mut self, row: &Row, beside_amount: &str) -> Result<(), Fault> {
        let (own, in_column) = (self.sheet.own_currency, self.columns.currency.map_or("", |column| row.cell(column)));
        let in_column = currency::plain(in_column);
        let in_column = in_column.as_str();
        let has_other_word = !beside_amount.is_empty() && !currency::is_known(beside_amount, own);
        if has_other_word || (self.columns.unit == Unit::Whole && columns::speaks_of_cents(in_column)) {
            return Err(Fault::AmbiguousAmount);
        }
        let in_title = self.columns.title_currencies.iter().map(|label| (label.as_str(), self.sheet.header_line()));
        for (label, line) in in_title.chain([(in_column, row.line), (beside_amount, row.line)]) {
            if label.is_empty() {
                continue;
            }
            // `$` agrees with both USD and LRD, so it is not enough to compare with the first.
            if let Some((_, first_line)) = self.currencies.iter().find(|(known, _)| !currency::agree(known, label)) {
                return Err(Fault::Currency(*first_line));
            }
            if !self.currencies.iter().any(|(known, _)| known.eq_ignore_ascii_case(label)) {
                self.currencies.push((label.to_owned(), line));
            }
            if !own.is_empty() && !currency::agree(own, label) {
                return Err(Fault::ForeignCurrency);
            }
        }
        Ok(())
    }

    fn finish(self, file: &mut GrantFile) {
        let title = |column: usize| sheet::clean(&self.sheet.header[column]).to_owned();
        if file.grants.is_empty() && file.faults.is_empty() {
            file.warnings.add(Concern::NoRows, None);
        }
        for column in &self.columns.other_amounts {
            file.warnings.add(Concern::IgnoredColumn(title(*column)), None);
        }
        file.warnings.compare(&file.grants);
        file.layout = Some(Layout {
            address: title(self.columns.payee),
            amount: title(self.columns.amount),
            is_in_cents: self.columns.unit == Unit::Cents,
            reference: self.columns.reference.map(title),
        });
    }
}
