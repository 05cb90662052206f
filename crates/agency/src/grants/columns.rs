//! Which column holds what, going by the titles that offices and other platforms use.

use csv::StringRecord;

use super::BadFile;
use super::amounts::Unit;
use super::sheet::{self, Row, Sheet};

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
const CENT_WORDS: &[&str] = &["cents", "centimes", "centavos"];
const AMOUNT_WORDS: &[&str] = &["amount", "value", "montant", "monto", "importe", "مبلغ", "المبلغ"];
/// These may stand beside such a word. Any other may change its meaning, as in "amount paid" or "amount in thousands".
const FILLER_WORDS: &[&str] = &["in", "en", "of", "to", "pay", "due", "grant", "cash", "transfer", "payment"];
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
/// So many rows are searched for addresses, to tell a wallet's address from a postal one.
const SAMPLE_ROWS: usize = 100;

/// The columns that are read, each by its position.
pub(super) struct Columns {
    pub payee: usize,
    pub amount: usize,
    pub unit: Unit,
    pub reference: Option<usize>,
    pub currency: Option<usize>,
    /// Those that are not read, although their titles speak of money.
    pub other_amounts: Vec<usize>,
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

        let mut amounts = all(&|title| unit(title).is_some());
        prefer(&mut amounts, |at| titles[at] == ["cents"]);
        let amount = only(header, &amounts)?.ok_or(BadFile::NoHeader)?;
        let mut other_amounts = all(&|title| has_any(title, AMOUNT_WORDS) || has_any(title, CENT_WORDS));
        other_amounts.retain(|at| *at != amount);

        let references = REFERENCE_TITLES.iter().map(|name| all(&|title| title.concat() == *name));
        let references = references.into_iter().find(|columns| !columns.is_empty()).unwrap_or_default();
        Ok(Self {
            payee,
            amount,
            unit: unit(&titles[amount]).ok_or(BadFile::NoHeader)?,
            reference: only(header, &references)?,
            currency: titles.iter().position(|title| CURRENCY_TITLES.contains(&title.concat().as_str())),
            other_amounts,
        })
    }

    /// Whether a row reads as titles, so that the rows below it may have another unit or another order of columns.
    pub fn are_retitled_by(&self, row: &Row) -> bool {
        let (payee, amount) = (words(row.cell(self.payee)), words(row.cell(self.amount)));
        is_header(&row.cells) || unit(&amount).is_some() || (is_payee(&payee) && !amount.is_empty())
    }
}

/// Whether a row names a column of payees and one of amounts.
pub(super) fn is_header(row: &StringRecord) -> bool {
    let titles = Vec::from_iter(row.iter().map(words));
    let is_grants = titles.iter().any(|title| is_payee(title)) && titles.iter().any(|title| unit(title).is_some());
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
    let characters = Vec::from_iter(cell.chars());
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

/// What a column counts, if its title says that it is the amount to pay. The title may end in a currency's code.
fn unit(title: &[String]) -> Option<Unit> {
    let is_code = |word: &String| word.len() == 3 && word.bytes().all(|byte| byte.is_ascii_alphabetic());
    let title = match title {
        [rest @ .., last] if is_code(last) => rest,
        _ => title,
    };
    let is_known =
        |word: &String| [CENT_WORDS, AMOUNT_WORDS, FILLER_WORDS].iter().any(|it| it.contains(&word.as_str()));
    if !title.iter().all(is_known) {
        None
    } else if has_any(title, CENT_WORDS) {
        Some(Unit::Cents)
    } else if has_any(title, AMOUNT_WORDS) {
        Some(Unit::Whole)
    } else {
        None
    }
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
