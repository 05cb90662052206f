//! Turns the rows of a sheet into grants, faults and warnings. No row that could be a household's is dropped in silence.

use std::collections::btree_map::{BTreeMap, Entry};

use kestrel_lattice::{Address, Amount, Hash, Network};

use super::amounts::{Figure, Notation, Unit};
use super::columns::{self, Columns};
use super::sheet::{self, Row, Sheet};
use super::totals::{Reading, Totals};
use super::{BadFile, Concern, Fault, Grant, Kind, Name, Warnings, currency};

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
    totals: Totals,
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
            totals: Totals::default(),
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
                if let Err(fault) = self.check_units_named_in(&row, [self.columns.amount]) {
                    rows.add(row.line, Err(fault));
                }
                is_outside_table = false;
            } else if !may_have_payee && let Some(reading) = self.read_as_total(&row, figure) {
                if reading == Reading::WrongTotal {
                    rows.add(row.line, Err(Fault::Total));
                } else if let Err(fault) = self.check_units_named_in(&row, 0..row.cells.len()) {
                    rows.add(row.line, Err(fault));
                }
                self.totals.begin_group();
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
                let grant = self.grant(&row, payee, figure);
                if grant.is_ok() && self.mentions_other_currency(&row) {
                    rows.file.warnings.add(Concern::OtherUnit, Some(row.line));
                }
                rows.add(row.line, grant);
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
        self.totals.add(row.clone(), amount.map_or(0, Amount::cents));
        let to = payee.ok_or(Fault::Address)?;
        let is_garbled = |column: &usize| row.cell(*column).contains(char::REPLACEMENT_CHARACTER);
        if is_garbled(&self.columns.amount) || self.columns.currencies.iter().any(is_garbled) {
            return Err(Fault::Encoding);
        }
        let amount = amount?;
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

    /// None if the row may be a household's.
    fn read_as_total(&self, row: &Row, figure: Option<Figure>) -> Option<Reading> {
        let cents = self.notation.amount(&figure?).ok()?.cents();
        match self.totals.read(row, cents, &self.columns) {
            Reading::MaybeHousehold => None,
            total => Some(total),
        }
    }

    /// The books, the titles, the columns of currencies and the label beside the amount must all name one currency.
    fn check_currencies(&mut self, row: &Row, beside_amount: &str) -> Result<(), Fault> {
        let own = self.sheet.own_currency;
        let in_columns =
            Vec::from_iter(self.columns.currencies.iter().map(|column| currency::plain(row.cell(*column))));
        let has_other_word = !beside_amount.is_empty() && !currency::is_known(beside_amount, own);
        let has_other_unit = in_columns.iter().any(|it| self.columns.is_other_unit(it));
        if has_other_word || has_other_unit {
            return Err(Fault::AmbiguousAmount);
        }
        let in_titles = self.columns.title_currencies.iter().map(|(label, line)| (label.as_str(), *line));
        let in_row = in_columns.iter().map(String::as_str).filter(|label| !columns::is_word_for_cents(label));
        for (label, line) in in_titles.chain(in_row.chain([beside_amount]).map(|label| (label, row.line))) {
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

    /// A total or a row of tags pays nobody, but may be the only place that names the unit.
    fn check_units_named_in(&self, row: &Row, cells: impl IntoIterator<Item = usize>) -> Result<(), Fault> {
        for cell in cells.into_iter().map(|column| row.cell(column)) {
            if self.columns.is_other_unit(cell) && Figure::parse(cell).is_none() {
                return Err(Fault::AmbiguousAmount);
            }
            let own = self.sheet.own_currency;
            for label in currency::mentioned_in_any_case(cell, own) {
                if !currency::agree(self.expected_currency().unwrap_or(label), label) {
                    return Err(Fault::ForeignCurrency);
                }
            }
        }
        Ok(())
    }

    /// That of the books, or else the first that the file has named.
    fn expected_currency(&self) -> Option<&str> {
        match self.sheet.own_currency {
            "" => self.currencies.first().map(|(label, _)| label.as_str()),
            own => Some(own),
        }
    }

    /// Whether a cell that is not read, such as a remark, names another currency than the books or the file do.
    fn mentions_other_currency(&self, row: &Row) -> bool {
        let own = self.sheet.own_currency;
        let unread = (0..row.cells.len()).filter(|column| !self.columns.is_read(*column));
        let mut labels = unread.flat_map(|column| currency::mentioned(row.cell(column), own));
        labels.any(|label| self.expected_currency().is_none_or(|expected| !currency::agree(expected, label)))
    }

    fn finish(self, file: &mut GrantFile) {
        let title = |column: usize| sheet::clean(&self.sheet.header[column]).to_owned();
        if file.grants.is_empty() && file.faults.is_empty() {
            file.warnings.add(Concern::NoRows, None);
        }
        for line in &self.columns.unheeded_titles {
            file.warnings.add(Concern::OtherUnit, Some(*line));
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
