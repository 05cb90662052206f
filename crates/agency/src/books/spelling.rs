//! One spelling for all the ways in which a name or a number is typed, in any script.
//!
//! The names of programmes have rules of their own, in `grants/names.rs`. Those are hashed onto the chain, so they cannot improve.

use icu_properties::CodePointMapData;
use icu_properties::props::{GeneralCategory, Script};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::{canonical_combining_class, is_combining_mark};

use crate::grants::{fold_case, is_invisible};

/// The canonical combining class of the dot that the scripts of South Asia put under a borrowed sound.
const NUKTA: u8 = 7;
/// That of the marks which turn Japanese "ka" into "ga".
const KANA_VOICING: u8 = 8;
/// Letters that keyboards or writers exchange freely, and that no normalisation form of Unicode joins.
const SAME_LETTERS: &[(&str, &str)] = &[
    ("یىېےۍ", "ي"),
    ("کڪ", "ك"),
    ("ةۃہھە", "ه"),
    ("ٱ", "ا"),
    ("\u{901}", "\u{902}"),
    ("ৎ", "ত্"),
    ("ൺ", "ണ്"),
    ("ൻ", "ന്"),
    ("ർ", "ര്"),
    ("ൽ", "ല്"),
    ("ൾ", "ള്"),
    // Apostrophes, and the stroke that stretches an Arabic word.
    ("'`‘’ʻʼʾʿـ", ""),
];

/// A text's words and numbers, without capitals, accents, punctuation or leading zeros.
pub(super) fn words(text: &str) -> Vec<String> {
    let mut plain = String::new();
    for next in fold_case(text).nfd().filter(|next| !is_accent(*next)) {
        match SAME_LETTERS.iter().find(|(variants, _)| variants.contains(next)) {
            Some((_, letter)) => plain.push_str(letter),
            // The stroke of ł or the hook of ɗ is no separate accent.
            None if script(next) == Script::Latin => plain.push_str(&any_ascii::any_ascii_char(next).to_lowercase()),
            None => plain.push(ascii_digit(next)),
        }
    }
    let plain = Vec::from_iter(plain.chars());
    let is_letter = |next: &char| next.is_alphabetic() || is_combining_mark(*next);
    let runs = plain.chunk_by(|a, b| is_letter(a) == is_letter(b) && a.is_numeric() == b.is_numeric());
    let without_zeros = |run: &[char]| match String::from_iter(run).trim_start_matches('0') {
        "" => "0".to_owned(),
        word => word.to_owned(),
    };
    runs.filter(|run| run.iter().any(|next| next.is_alphanumeric())).map(without_zeros).collect()
}

/// The digits in a text, in ASCII.
pub(super) fn digits(text: &str) -> String {
    text.chars().map(ascii_digit).filter(char::is_ascii_digit).collect()
}

/// An account's number with its digits, spaces and dashes in ASCII, and nothing invisible, as a bank's program expects it.
pub(super) fn account_number(typed: &str) -> String {
    let plain = |next: char| match category(next) {
        GeneralCategory::DashPunctuation => '-',
        _ if next == '−' => '-',
        _ if next.is_whitespace() => ' ',
        _ => ascii_digit(next),
    };
    String::from_iter(typed.nfkc().filter(|next| !is_invisible(*next)).map(plain)).trim().to_owned()
}

/// A mark that writers may leave out. The vowel signs of Devanagari, Thai or Burmese are letters of the name, and stay.
fn is_accent(mark: char) -> bool {
    match canonical_combining_class(mark) {
        NUKTA => true,
        0 | KANA_VOICING => false,
        _ => [Script::Inherited, Script::Arabic, Script::Hebrew, Script::Syriac].contains(&script(mark)),
    }
}

/// Unicode gives each script's digits ten code points in a row, from zero. Two such runs may touch.
fn ascii_digit(character: char) -> char {
    let is_digit = |next: &char| category(*next) == GeneralCategory::DecimalNumber;
    if !is_digit(&character) {
        return character;
    }
    let digits_before = ('\0'..character).rev().take_while(is_digit).count();
    char::from(b'0' + (digits_before % 10) as u8)
}

fn category(character: char) -> GeneralCategory {
    CodePointMapData::<GeneralCategory>::new().get(character)
}

fn script(character: char) -> Script {
    CodePointMapData::<Script>::new().get(character)
}
