//! Which column holds what, going by the titles that offices and other platforms use.

use csv::StringRecord;
use unicode_normalization::UnicodeNormalization;

use super::amounts::Unit;
use super::names::is_invisible;
use super::sheet::{self, Row, Sheet};
use super::{BadFile, currency};

const PAYEE_WORDS: &[&str] = &[
    "address",
    "wallet",
    "walletaddress",
    "account",
    "payee",
    "recipient",
    "kestrel",
    "adresse",
    "compte",
    "portefeuille",
    "dirección",
    "direccion",
    "cuenta",
    "عنوان",
    "العنوان",
    "المحفظة",
    "الحساب",
];
const CENT_WORDS: &[&str] = &["cents", "cent", "cts", "centimes", "centavos", "céntimos", "centimos", "¢"];
const AMOUNT_WORDS: &[&str] = &["amount", "value", "montant", "monto", "importe", "مبلغ", "المبلغ"];
/// These may stand beside such a word. Any other may change its meaning, as in "amount paid" or "amount in thousands".
const FILLER_WORDS: &[&str] = &["in", "en", "of", "to", "pay", "due", "grant", "cash", "transfer", "payment"];
/// In a title these are ordinary words, as in "amount (all)", unless the books have one as their currency.
const WORDS_LIKE_CODES: &[&str] = &["all", "top", "try", "cup"];
/// These only separate the words of a title. Any other sign, such as `%` or `¢`, counts as a word.
const PUNCTUATION: &str = "()[]{}<>_-–—.,:;*#/\\|'\"‘’“”«»（）：،";
/// Without spaces, in order of preference. 121 has `referenceId`, and the Stellar Disbursement Platform has `paymentID`.
/// A plain `id` is often just the row's number, and would hide duplicates.
const REFERENCE_TITLES: &[&str] = &[
    "reference",
    "referenceid",
    "referenceno",
    "referencenumber",
    "ref",
    "refno",
    "paymentid",
    "référence",
    "referencia",
    "المرجع",
];
const CURRENCY_TITLES: &[&str] = &["currency", "currencycode", "asset", "devise", "moneda", "العملة"];
/// With other words, these may title a rate of exchange too.
const CURRENCY_WORDS: &[&str] = &[
    "currency",
    "ccy",
    "curr",
    "devise",
    "monnaie",
    "moneda",
    "divisa",
    "moeda",
    "währung",
    "valuta",
    "العملة",
    "عملة",
];
const THOUSAND_WORDS: &[&str] = &[
    "hundreds",
    "centaines",
    "cientos",
    "lakhs",
    "000",
    "000s",
    "thousand",
    "thousands",
    "millions",
    "milliers",
    "miles",
    "millones",
    "بالآلاف",
    "آلاف",
];
/// So many rows are searched for addresses, to tell a wallet's address from a postal one.
const SAMPLE_ROWS: usize = 100;

/// The columns that are read, each by its position.
pub(super) struct Columns {
    pub payee: usize,
    pub amount: usize,
    pub unit: Unit,
    /// The currencies that the title of the amounts or a line above the header names, each with its line.
    pub title_currencies: Vec<(String, u64)>,
    /// The lines above the header that speak of another unit, or of several currencies.
    pub unheeded_titles: Vec<u64>,
    pub reference: Option<usize>,
    /// Those whose title or cells say that they name each row's currency or unit.
    pub currencies: Vec<usize>,
    /// Those that are not read, although their titles speak of money.
    pub other_amounts: Vec<usize>,
}

/// What the title of a column of amounts says.
struct AmountTitle {
    unit: Unit,
    currencies: Vec<String>,
}

impl Columns {
    pub fn of(sheet: &Sheet) -> Result<Self, BadFile> {
        let header = &sheet.header;
        let titles = Vec::from_iter(header.iter().map(words));
        let all = |test: &dyn Fn(&[String]) -> bool| Vec::from_iter((0..titles.len()).filter(|at| test(&titles[*at])));

        let mut payees = all(&is_payee);
        let sample = Vec::from_iter(sheet.rows().take(SAMPLE_ROWS));
        prefer(&mut payees, |at| sample.iter().any(|row| sheet::address(row.cell(at)).is_some()));
        prefer(&mut payees, |at| titles[at] == ["address"]);
        let payee = only(header, &payees)?.ok_or(BadFile::NoHeader)?;

        let read_title = |at: usize| AmountTitle::read(&header[at], sheet.own_currency);
        let mut amounts = Vec::from_iter((0..titles.len()).filter(|at| read_title(*at).is_some()));
        prefer(&mut amounts, |at| titles[at] == ["cents"]);
        let amount = only(header, &amounts)?.ok_or(BadFile::NoHeader)?;
        let AmountTitle { unit, currencies } = read_title(amount).ok_or(BadFile::NoHeader)?;
        let mut other_amounts = all(&|title| has_any(title, AMOUNT_WORDS) || has_any(title, CENT_WORDS));
        other_amounts.retain(|at| *at != amount);

        let references = REFERENCE_TITLES.iter().map(|name| all(&|title| title.concat() == *name));
        let references = references.into_iter().find(|columns| !columns.is_empty()).unwrap_or_default();
        let mut columns = Self {
            payee,
            amount,
            unit,
            title_currencies: currencies.into_iter().map(|label| (label, sheet.header_line())).collect(),
            unheeded_titles: Vec::new(),
            reference: only(header, &references)?,
            currencies: Vec::new(),
            other_amounts,
        };
        columns.currencies = columns.find_currencies(sheet, &titles);
        columns.read_title_lines(sheet);
        Ok(columns)
    }

    pub fn is_read(&self, column: usize) -> bool {
        [self.payee, self.amount].contains(&column)
            || self.reference == Some(column)
            || self.currencies.contains(&column)
    }

    /// No list of titles is complete, so a column also counts if most of what it has names a currency.
    fn find_currencies(&self, sheet: &Sheet, titles: &[Vec<String>]) -> Vec<usize> {
        let unread = Vec::from_iter((0..titles.len()).filter(|column| !self.is_read(*column)));
        let has_word = Vec::from_iter(titles.iter().map(|title| has_any(title, CURRENCY_WORDS)));
        let mut majorities = vec![0_i64; titles.len()];
        for row in sheet.rows().filter(|row| row.cell(self.amount).contains(char::is_numeric)) {
            for column in unread.iter().copied().filter(|column| !row.cell(*column).is_empty()) {
                let cell = row.cell(column);
                let names_one = currency::is_label(cell, sheet.own_currency)
                    || is_word_for_cents(cell)
                    || THOUSAND_WORDS.iter().any(|word| word.eq_ignore_ascii_case(cell))
                    || (has_word[column] && !cell.contains(char::is_numeric));
                majorities[column] += if names_one { 1 } else { -1 };
            }
        }
        let has_exact_title = |column: usize| CURRENCY_TITLES.contains(&titles[column].concat().as_str());
        unread.into_iter().filter(|column| majorities[*column] > 0 || has_exact_title(*column)).collect()
    }

    /// Whether a text speaks of thousands, or of cents where the amounts are whole units.
    pub fn is_other_unit(&self, text: &str) -> bool {
        // The 000 of a number such as 1,000 is no unit.
        let mut parts = text.split_whitespace().filter(|part| !part.contains(|next| ('1'..='9').contains(&next)));
        parts.any(|part| has_any(&words(part), THOUSAND_WORDS)) || (self.unit == Unit::Whole && speaks_of_cents(text))
    }

    /// A line such as "Amounts in USD" counts as the title does. Any other may only give a rate, or name a fund or a clerk.
    fn read_title_lines(&mut self, sheet: &Sheet) {
        let own = sheet.own_currency;
        for (line, text) in sheet.title_lines() {
            let is_about_amounts = |word: &String| {
                let word = word.trim_end_matches('s');
                AMOUNT_WORDS.contains(&word) || CURRENCY_WORDS.contains(&word)
            };
            let declares = words(text).iter().any(is_about_amounts);
            let labels = if declares {
                Vec::from_iter(currency::mentioned_in_any_case(text, own))
            } else {
                Vec::from_iter(currency::mentioned(text, own).chain(currency::mentioned_after_in(text, own)))
            };
            let counts = declares && labels.iter().all(|label| currency::agree(labels[0], label));
            if counts {
                self.title_currencies.extend(labels.iter().map(|label| (label.to_string(), line)));
            }
            let has_other_currency = !counts && labels.iter().any(|label| !currency::agree(own, label));
            if has_other_currency || self.is_other_unit(text) {
                self.unheeded_titles.push(line);
            }
        }
    }

    /// Whether a row reads as titles, so that the rows below it may have another unit or another order of columns.
    pub fn are_retitled_by(&self, row: &Row, own_currency: &str) -> bool {
        let (payee, amount) = (words(row.cell(self.payee)), words(row.cell(self.amount)));
        is_header(&row.cells, own_currency)
            || AmountTitle::read(row.cell(self.amount), own_currency).is_some()
            || (is_payee(&payee) && !amount.is_empty())
    }
}

/// Whether a row names a column of payees and one of amounts.
pub(super) fn is_header(row: &StringRecord, own_currency: &str) -> bool {
    let has_amounts = row.iter().any(|title| AmountTitle::read(title, own_currency).is_some());
    let is_grants = has_amounts && row.iter().any(|title| is_payee(&words(title)));
    is_grants || is_from_export(row)
}

/// Whether it is the header of an export's losses, decisions or forfeits, from any version.
pub(super) fn is_from_export(header: &StringRecord) -> bool {
    let has = |title| named(header, title).is_some();
    has("double_spender") || has("send") && has("payee") && (has("owed") || has("forfeited"))
}

/// The column with just this title.
pub(super) fn named(header: &StringRecord, title: &str) -> Option<usize> {
    header.iter().position(|cell| sheet::clean(cell).eq_ignore_ascii_case(title))
}

/// The words of a cell in lower case, so that `walletAddress` and `Wallet address*` are the same.
pub(super) fn words(cell: &str) -> Vec<String> {
    let characters = Vec::from_iter(cell.nfc());
    let is_one_word =
        |a: &char, b: &char| a.is_alphanumeric() && b.is_alphanumeric() && !(a.is_lowercase() && b.is_uppercase());
    let runs = characters.chunk_by(is_one_word).filter(|run| run[0].is_alphanumeric());
    runs.map(|run| String::from_iter(run).to_lowercase()).collect()
}

pub(super) fn has_any(words: &[String], wanted: &[&str]) -> bool {
    words.iter().any(|word| wanted.contains(&word.as_str()))
}

fn is_payee(title: &[String]) -> bool {
    has_any(title, PAYEE_WORDS)
}

impl AmountTitle {
    /// None unless the title says that its column is the amount to pay, and every word and sign in it is understood.
    fn read(title: &str, own_currency: &str) -> Option<Self> {
        let is_sign = |next: char| {
            !(next.is_alphanumeric() || next.is_whitespace() || is_invisible(next) || PUNCTUATION.contains(next))
        };
        // `words` would split these in two.
        let title =
            String::from_iter(title.nfc()).replace("US$", " USD ").replace("KShs", "KSh").replace("KSh", " KES ");
        let (mut is_amount, mut is_cents, mut currencies) = (false, false, Vec::new());
        for word in words(&title).iter().map(String::as_str).chain(title.matches(is_sign)) {
            let is_ordinary = WORDS_LIKE_CODES.contains(&word) && !word.eq_ignore_ascii_case(own_currency);
            if CENT_WORDS.contains(&word) {
                is_cents = true;
            } else if AMOUNT_WORDS.contains(&word) {
                is_amount = true;
            } else if currency::is_known(word, own_currency) && !is_ordinary {
                currencies.push(word.to_owned());
            } else if !FILLER_WORDS.contains(&word) {
                return None;
            }
        }
        let unit = if is_cents { Unit::Cents } else { Unit::Whole };
        if is_amount || is_cents { Some(Self { unit, currencies }) } else { None }
    }
}

pub(super) fn is_word_for_cents(cell: &str) -> bool {
    CENT_WORDS.iter().any(|word| word.eq_ignore_ascii_case(cell))
}

/// Whether a cell has a word for cents.
pub(super) fn speaks_of_cents(cell: &str) -> bool {
    cell.contains('¢') || has_any(&words(cell), CENT_WORDS)
}

/// Keeps the candidates that pass the test, unless none does.
fn prefer(candidates: &mut Vec<usize>, test: impl Fn(usize) -> bool) {
    if candidates.iter().any(|at| test(*at)) {
        candidates.retain(|at| test(*at));
    }
}

fn only(header: &StringRecord, candidates: &[usize]) -> Result<Option<usize>, BadFile> {
    match *candidates {
        [first, second, ..] => Err(BadFile::AmbiguousColumns(header[first].into(), header[second].into())),
        _ => Ok(candidates.first().copied()),
    }
}
