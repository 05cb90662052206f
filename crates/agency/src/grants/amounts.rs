//! Numbers as people and spreadsheets write them.
//!
//! A number is read twice: with a decimal point, and with a decimal comma. Most have one reading, or two that agree.
//! `1,250` has two that differ, and is taken for thousands only if the rest of its column shows that this is meant.

use kestrel_lattice::Amount;

use super::Fault;
use super::currency::{SIGNS, is_customary_code};

/// The zero of each script's digits: Arabic, Persian, Devanagari, Bengali, Tamil, Thai, Lao, Burmese, Khmer and full width.
const ZEROS: [u32; 10] = [0x660, 0x6f0, 0x966, 0x9e6, 0xbe6, 0xe50, 0xed0, 0x1040, 0x17e0, 0xff10];
/// Floating point leaves 75.49999999999999 for 75.50. An error below one part in so many of a cent is ignored.
const FLOAT_NOISE: u128 = 1_000_000;

/// What the numbers of a column count.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Unit {
    Cents,
    Whole,
}

/// The amount in one cell.
#[derive(Debug, Clone, Copy)]
pub(super) struct Figure<'a> {
    with_point: Option<Decimal>,
    with_comma: Option<Decimal>,
    /// A sign or a code such as KES, or nothing.
    pub currency: &'a str,
    /// Whether it is written like 1.25E+05, which a spreadsheet rounds.
    pub has_exponent: bool,
}

/// `digits` times ten to the power of `exponent`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Decimal {
    digits: u128,
    exponent: i32,
}

/// How one column writes its numbers.
pub(super) struct Notation {
    unit: Unit,
    separator: u8,
    has_decimal_point: bool,
    has_decimal_comma: bool,
}

impl<'a> Figure<'a> {
    /// None if the cell is no number in either notation.
    pub fn parse(cell: &'a str) -> Option<Self> {
        let is_label = |next: char| next.is_ascii_alphabetic() || next.is_whitespace() || SIGNS.contains(next);
        let (before, rest) = cell.split_at(cell.len() - cell.trim_start_matches(is_label).len());
        let (number, after) = rest.split_at(rest.trim_end_matches(is_label).len());
        let currency = match (before.trim(), after.trim()) {
            (label, "") | ("", label) if label.is_empty() || is_currency(label) => label,
            _ => return None,
        };
        // The point in "KES.50" ends an abbreviation, or starts a fraction.
        if !currency.is_empty() && !number.starts_with(char::is_numeric) {
            return None;
        }

        let number = String::from_iter(number.strip_prefix('+').unwrap_or(number).chars().map(ascii_digit));
        let number = number.replace('．', ".").replace('，', ",");
        let (mantissa, exponent) = match number.split_once(['e', 'E']) {
            Some((mantissa, exponent)) => (mantissa, Some(exponent.parse::<i8>().ok()?)),
            None => (number.as_str(), None),
        };
        let [with_point, with_comma] = ['.', ','].map(|mark| Decimal::parse(mantissa, mark, exponent));
        if with_point.is_none() && with_comma.is_none() {
            return None;
        }
        Some(Self { with_point, with_comma, currency, has_exponent: exponent.is_some() })
    }
}

impl Decimal {
    fn parse(text: &str, decimal_mark: char, exponent: Option<i8>) -> Option<Self> {
        let (whole, fraction) = text.split_once([decimal_mark, '٫']).unwrap_or((text, ""));
        let groups = Vec::from_iter(whole.split(|next: char| ".,'’٬".contains(next) || next.is_whitespace()));
        if let [first, middle @ .., last] = &groups[..] {
            // South Asia writes 1,25,000.
            let is_regular =
                [2, 3].iter().any(|size| first.len() <= *size && middle.iter().all(|it| it.len() == *size));
            if first.is_empty() || first.starts_with('0') || !is_regular || last.len() != 3 || exponent.is_some() {
                return None;
            }
        }
        let digits = groups.concat() + fraction;
        if !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return None;
        }
        Some(Self {
            digits: digits.parse().ok()?,
            exponent: i32::from(exponent.unwrap_or(0)) - i32::try_from(fraction.len()).ok()?,
        })
    }

    fn amount(self, unit: Unit) -> Option<Amount> {
        let exponent = self.exponent + if unit == Unit::Whole { 2 } else { 0 };
        let scale = 10_u128.checked_pow(exponent.unsigned_abs())?;
        let cents = if exponent >= 0 {
            self.digits.checked_mul(scale)?
        } else {
            let nearest = self.digits.checked_add(scale / 2)? / scale;
            if self.digits.abs_diff(nearest * scale) > scale / FLOAT_NOISE {
                return None;
            }
            nearest
        };
        u64::try_from(cents).ok()?.try_into().ok()
    }
}

impl Notation {
    /// That of a column in a file with this separator, before any cell has been seen.
    pub fn new(unit: Unit, separator: u8) -> Self {
        Self { unit, separator, has_decimal_point: false, has_decimal_comma: false }
    }

    /// Learns from a cell that has only one reading.
    pub fn observe(&mut self, cell: &str) {
        if cell.contains(['.', ','])
            && let Some(figure) = Figure::parse(cell)
        {
            self.has_decimal_point |= figure.with_comma.is_none();
            self.has_decimal_comma |= figure.with_point.is_none();
        }
    }

    pub fn amount(&self, figure: &Figure) -> Result<Amount, Fault> {
        let decimal = match (figure.with_point, figure.with_comma) {
            (Some(with_point), Some(with_comma)) if with_point != with_comma => {
                self.choose(with_point, with_comma).ok_or(Fault::AmbiguousAmount)?
            }
            (with_point, with_comma) => with_point.or(with_comma).ok_or(Fault::Amount)?,
        };
        let amount = decimal.amount(self.unit).ok_or(Fault::Amount)?;
        let looks_like_units = !figure.currency.is_empty() || (decimal.exponent == -2 && !figure.has_exponent);
        if self.unit == Unit::Cents && looks_like_units {
            return Err(Fault::AmbiguousAmount);
        }
        Ok(amount)
    }

    /// The reading as thousands, if the column bears it out. Money has no third decimal, so the other is never chosen.
    fn choose(&self, with_point: Decimal, with_comma: Decimal) -> Option<Decimal> {
        // A spreadsheet that has a decimal comma does not separate columns by commas, and cents have no decimals.
        let uses_point = self.has_decimal_point || (self.unit == Unit::Cents && self.separator == b',');
        match (uses_point, self.has_decimal_comma) {
            (true, false) if with_point.exponent > with_comma.exponent => Some(with_point),
            (false, true) if with_comma.exponent > with_point.exponent => Some(with_comma),
            _ => None,
        }
    }
}

/// A sign such as `$` or `US$`, three capitals, or a customary code such as `KSh`. Other letters, such as the k of 5k, may change the amount.
fn is_currency(label: &str) -> bool {
    let is_capitals =
        |letters: &str, count| letters.len() == count && letters.bytes().all(|byte| byte.is_ascii_uppercase());
    match label.strip_suffix(|last| SIGNS.contains(last)) {
        Some(country) => country.is_empty() || is_capitals(country, 2),
        None => is_capitals(label, 3) || is_customary_code(label),
    }
}

/// The ASCII digit for a digit of another script. Any other character stays as it is.
pub(super) fn ascii_digit(character: char) -> char {
    let digit = ZEROS.iter().find_map(|zero| char::from_digit(u32::from(character).checked_sub(*zero)?, 10));
    digit.unwrap_or(character)
}
