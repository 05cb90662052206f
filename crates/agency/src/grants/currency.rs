//! The ways in which a file names a currency: a code such as `KES`, or a sign such as `$` or `US$`.

use std::sync::LazyLock;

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

/// Codes that are also common words and names, so that they count only under a title that says so.
const ORDINARY_WORDS: &[&str] =
    &["ALL", "TOP", "TRY", "CUP", "BOB", "RON", "MAD", "SOS", "GEL", "PEN", "MOP", "CHE", "XXX"];
/// The units that offices spell out, in the singular.
const UNIT_NAMES: &[&str] = &[
    "dollar",
    "dólar",
    "dolar",
    "dólare",
    "dolare",
    "euro",
    "shilling",
    "shilingi",
    "franc",
    "pound",
    "rupee",
    "peso",
    "dinar",
    "dirham",
    "riyal",
    "rial",
    "naira",
    "taka",
    "birr",
    "gourde",
    "kwacha",
    "دولار",
    "يورو",
    "شلن",
    "جنيه",
    "دينار",
    "ريال",
    "درهم",
    "ليرة",
];
/// The longest name of a currency has fewer bytes.
const LONGEST_LABEL: usize = 48;

/// In any capitals.
pub(super) fn is_customary_code(label: &str) -> bool {
    CUSTOMARY_CODES.iter().any(|(customary, _)| customary.eq_ignore_ascii_case(label))
}

/// The currencies that a code may stand for, in any capitals. Other short words, such as `cts` or `mil`, stand for none.
fn meanings(code: &str) -> Vec<Currency> {
    if code.len() > 4 {
        return Vec::new();
    }
    let code = code.to_ascii_uppercase();
    let official = CUSTOMARY_CODES.iter().filter(|(customary, _)| *customary == code).map(|(_, official)| *official);
    official.chain([code.as_str()]).filter_map(Currency::from_code).collect()
}

/// The currencies that an English name such as "Kenyan shillings" or "US dollar" may stand for.
///
/// A unit by itself stands for all that have it. Otherwise only the closest names count, so "Sudanese pound" is not South Sudan's.
fn named(label: &str) -> Vec<Currency> {
    static NAMES: LazyLock<Vec<(Currency, Vec<String>)>> = LazyLock::new(|| {
        (0..1000).filter_map(Currency::from_numeric).map(|currency| (currency, words(currency.name()))).collect()
    });
    let label = words(label);
    let is_same = |word: &str, in_name: &str| word == in_name || word.strip_suffix('s') == Some(in_name);
    let mut candidates = Vec::new();
    for (currency, name) in NAMES.iter() {
        let is_country = |word: &str| word.eq_ignore_ascii_case(&currency.code()[..2]);
        if label.iter().all(|word| is_country(word) || name.iter().any(|it| is_same(word, it))) {
            candidates.push((*currency, name));
        }
    }
    let is_unit = |name: &[String]| matches!((&label[..], name), ([word], [.., unit]) if is_same(word, unit));
    if !candidates.iter().any(|(_, name)| is_unit(name)) {
        let fewest_words = candidates.iter().map(|(_, name)| name.len()).min();
        candidates.retain(|(_, name)| Some(name.len()) == fewest_words);
    }
    candidates.into_iter().map(|(currency, _)| currency).collect()
}

fn words(text: &str) -> Vec<String> {
    text.split_whitespace().map(str::to_lowercase).collect()
}

fn is_name_of(label: &str, code: &str) -> bool {
    meanings(code).iter().any(|currency| named(label).contains(currency))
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

/// Whether a cell is a currency's code, sign or name and nothing else, whatever its column's title says.
pub(super) fn is_label(cell: &str, own: &str) -> bool {
    if cell.is_empty() || cell.len() > LONGEST_LABEL || cell.contains(char::is_numeric) {
        return false;
    }
    // An older encoding has lost a sign such as €.
    if cell.chars().eq([char::REPLACEMENT_CHARACTER]) {
        return true;
    }
    let label = if cell.is_ascii() { cell.trim_end_matches('.').to_owned() } else { plain(cell) };
    (is_known(&label, own) && !is_ordinary_word(&label)) || is_full_name(&label)
}

/// The codes in capitals, the signs and the names of currencies in a free text.
pub(super) fn mentioned<'a>(text: &'a str, own: &str) -> impl Iterator<Item = &'a str> {
    let is_code = move |word: &str| {
        let is_capitals = word.len() == 3 && word.bytes().all(|byte| byte.is_ascii_uppercase());
        (is_capitals || is_customary_code(word)) && is_known(word, own) && !is_ordinary_word(word)
    };
    let words = text.split(|next: char| !next.is_alphabetic()).filter(move |word| is_code(word) || is_unit_name(word));
    words.chain(text.matches(|next: char| (next == '$' || !next.is_ascii()) && SIGNS.contains(next)))
}

/// The same in a text that is about the amounts, where a code may be in small letters.
pub(super) fn mentioned_in_any_case<'a>(text: &'a str, own: &str) -> impl Iterator<Item = &'a str> {
    let is_code = move |word: &&str| !word.is_empty() && is_known(word, own) && !is_ordinary_word(word);
    text.split(|next: char| !next.is_alphabetic()).filter(is_code).chain(mentioned(text, own))
}

/// Those that follow "in", where a code may be in small letters too.
pub(super) fn mentioned_after_in<'a>(text: &'a str, own: &str) -> impl Iterator<Item = &'a str> {
    let pairs = text.split_whitespace().zip(text.split_whitespace().skip(1));
    pairs.filter(|(first, _)| is_in(first)).flat_map(move |(_, word)| mentioned_in_any_case(word, own))
}

fn is_in(word: &str) -> bool {
    word.eq_ignore_ascii_case("in") || word.eq_ignore_ascii_case("en")
}

/// "Euros", "US dollar" or "francs CFA", and not a place such as Pound Hill.
fn is_full_name(label: &str) -> bool {
    is_unit_name(label) || label.split(' ').any(is_unit_name) && !named(label).is_empty()
}

fn is_ordinary_word(label: &str) -> bool {
    ORDINARY_WORDS.iter().any(|word| word.eq_ignore_ascii_case(label))
}

fn is_unit_name(word: &str) -> bool {
    let singular = word.strip_suffix(['s', 'S']).unwrap_or(word);
    UNIT_NAMES.iter().any(|name| name.eq_ignore_ascii_case(singular))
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
