//! The ways in which a file names a currency: a code such as `KES`, or a sign such as `$` or `US$`.

use iso_currency::Currency;
use unicode_normalization::UnicodeNormalization;

pub(super) const SIGNS: &str = "$£¥€֏؋৳៛฿₡₦₨₩₪₫₭₮₱₴₵₸₹₺₽₾﷼";
/// What offices write in place of a code of ISO 4217.
const CUSTOMARY_CODES: &[(&str, &str)] = &[
    ("CFA", "XOF"),
    ("CFA", "XAF"),
    ("FCFA", "XOF"),
    ("FCFA", "XAF"),
    ("KSH", "KES"),
    ("KSHS", "KES"),
    ("TSHS", "TZS"),
    ("USHS", "UGX"),
    ("TSH", "TZS"),
    ("USH", "UGX"),
    ("NIS", "ILS"),
    ("RMB", "CNY"),
];

/// The currencies that a code may stand for, in any capitals. Other short words, such as `cts` or `mil`, stand for none.
fn meanings(code: &str) -> Vec<Currency> {
    let code = code.to_ascii_uppercase();
    let official = CUSTOMARY_CODES.iter().filter(|(customary, _)| *customary == code).map(|(_, official)| *official);
    official.chain([code.as_str()]).filter_map(Currency::from_code).collect()
}

/// Whether all the words of a label are in the English name of a code's currency, as in "Kenyan shillings" or "US dollar".
fn is_name_of(label: &str, code: &str) -> bool {
    meanings(code).iter().any(|currency| {
        let name = format!("{} {}", currency.name(), &currency.code()[..2]).to_lowercase();
        let is_in_name = |word: &str| name.split(' ').any(|it| it == word || Some(it) == word.strip_suffix('s'));
        label.to_lowercase().split_whitespace().all(is_in_name)
    })
}

/// `US$` as `("US", '$')`.
fn country_and_sign(label: &str) -> Option<(&str, char)> {
    let sign = label.chars().last().filter(|last| SIGNS.contains(*last))?;
    Some((label.strip_suffix(sign)?, sign))
}

/// A cell that names a currency, without full-width letters or the dot of an abbreviation.
pub(super) fn plain(cell: &str) -> String {
    // Normalising would spell some signs out.
    if country_and_sign(cell).is_some() {
        return cell.to_owned();
    }
    String::from_iter(cell.nfkc()).trim_end_matches('.').to_owned()
}

/// Whether a label names a currency. `own` is the code in the books, which may be a voucher's and not in ISO 4217.
pub(super) fn is_known(label: &str, own: &str) -> bool {
    label.eq_ignore_ascii_case(own) || country_and_sign(label).is_some() || !meanings(label).is_empty()
}

/// Whether two labels can name one currency.
pub(super) fn agree(one: &str, other: &str) -> bool {
    let has_sign = |code, (country, sign): (&str, char)| {
        meanings(code).iter().any(|it| it.code().starts_with(country) && it.symbol().symbol.contains(sign))
    };
    if one.eq_ignore_ascii_case(other) {
        return true;
    }
    match (country_and_sign(one), country_and_sign(other)) {
        (Some(one), Some(other)) => one.1 == other.1 && (one.0.is_empty() || other.0.is_empty()),
        (Some(sign), None) => has_sign(other, sign),
        (None, Some(sign)) => has_sign(one, sign),
        (None, None) => {
            meanings(one).iter().any(|it| meanings(other).contains(it))
                || is_name_of(one, other)
                || is_name_of(other, one)
        }
    }
}
