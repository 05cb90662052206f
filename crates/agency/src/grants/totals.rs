//! Tells a total row from a household's row that lacks its address.
//!
//! Invariant: a row is skipped as a total only if it adds up, and has nothing that could name a household. A word such as
//! "total" is not enough, since it may be a household's name or its flood damage.

use super::amounts::Figure;
use super::columns::{self, Columns};
use super::sheet::Row;

const TOTAL_WORDS: &[&str] = &[
    "total",
    "totals",
    "subtotal",
    "subtotals",
    "totaux",
    "totale",
    "totales",
    "gesamt",
    "مجموع",
    "المجموع",
    "إجمالي",
    "الإجمالي",
    "الاجمالي",
];
/// These are people's names too, so they are a label only with no other word.
const NAME_LIKE_WORDS: &[&str] = &["sum", "somme", "suma", "summe", "soma", "jumla"];

/// The rows that a total may add up.
#[derive(Default)]
pub(super) struct Totals {
    all: Sum,
    since_last_total: Sum,
    last_row: Option<Row>,
}

#[derive(Default)]
struct Sum {
    rows: u64,
    cents: u64,
    /// Of the whole numbers in each column, such as the households' members.
    columns: Vec<u64>,
}

/// What a row that has an amount and no address is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Reading {
    Total,
    WrongTotal,
    MaybeHousehold,
}

impl Totals {
    pub fn add(&mut self, row: Row, cents: u64) {
        self.all.add(&row, cents);
        self.since_last_total.add(&row, cents);
        self.last_row = Some(row);
    }

    pub fn begin_group(&mut self) {
        self.since_last_total = Sum::default();
    }

    pub fn read(&self, row: &Row, cents: u64, columns: &Columns) -> Reading {
        let sums = [&self.all, &self.since_last_total];
        let mut matching = sums.into_iter().filter(|sum| sum.cents == cents);
        let mut others = Vec::from_iter((0..row.cells.len()).filter(|at| *at != columns.amount));
        others.retain(|at| !row.cell(*at).is_empty() && !columns.currencies.contains(at));
        let Some(label) = others.iter().copied().find(|at| is_label(row.cell(*at))) else {
            // The "sum" of one row may be a second row that has lost its address.
            let is_bare_sum = others.is_empty() && matching.any(|sum| sum.rows > 1);
            return if is_bare_sum { Reading::Total } else { Reading::MaybeHousehold };
        };
        others.retain(|at| *at != label && !self.names_group(row, *at));

        let is_plain = label == columns.payee || others.is_empty();
        let mut reading = if is_plain { Reading::WrongTotal } else { Reading::MaybeHousehold };
        for sum in matching {
            let has_only_sums = others.iter().all(|at| *at > label && sum.is_summed_by(row, *at));
            if label == columns.payee || (has_only_sums && !may_be_detail(row, label, sum, columns)) {
                return Reading::Total;
            }
            reading = Reading::MaybeHousehold;
        }
        reading
    }

    /// Whether a cell repeats the one above it, as the village of a subtotal does, or is a second label.
    fn names_group(&self, row: &Row, column: usize) -> bool {
        is_label(row.cell(column)) || self.last_row.as_ref().is_some_and(|last| last.cell(column) == row.cell(column))
    }
}

impl Sum {
    fn add(&mut self, row: &Row, cents: u64) {
        self.rows += 1;
        self.cents = self.cents.saturating_add(cents);
        self.columns.resize(self.columns.len().max(row.cells.len()), 0);
        for (sum, cell) in self.columns.iter_mut().zip(&row.cells) {
            *sum = sum.saturating_add(cell.trim_ascii().parse().unwrap_or(0));
        }
    }

    /// Whether a cell counts these rows, as "3 households" does, or adds up their column.
    fn is_summed_by(&self, row: &Row, column: usize) -> bool {
        let first_word = row.cell(column).split_whitespace().next().unwrap_or_default();
        match first_word.parse::<u64>() {
            Ok(number) => number == self.rows || Some(&number) == self.columns.get(column),
            // A sum of fees, which no household is known by.
            Err(_) => has_two_decimals(first_word) && Figure::parse(row.cell(column)).is_some(),
        }
    }
}

fn is_label(cell: &str) -> bool {
    let words = columns::words(cell);
    columns::has_any(&words, TOTAL_WORDS) || (words.len() == 1 && columns::has_any(&words, NAME_LIKE_WORDS))
}

/// With one row above it, any second row of a flat grant adds up. So its label must then stand alone, or say "subtotal".
fn may_be_detail(row: &Row, label: usize, sum: &Sum, columns: &Columns) -> bool {
    let words = columns::words(row.cell(label));
    let is_subtotal = words.concat().starts_with("subtotal") || words.concat().starts_with("soustotal");
    let is_other = |at: &usize| ![label, columns.amount].contains(at) && !columns.currencies.contains(at);
    let stands_alone = (0..row.cells.len()).filter(is_other).all(|at| row.cell(at).is_empty());
    sum.rows == 1 && (columns::has_any(&words, NAME_LIKE_WORDS) || !(stands_alone || is_subtotal))
}

fn has_two_decimals(number: &str) -> bool {
    number.rsplit_once(['.', ',']).is_some_and(|(_, decimals)| decimals.len() == 2)
}
