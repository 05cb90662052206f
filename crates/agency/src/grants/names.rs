//! What the name of a programme or a mint becomes: a series on the chain, and idempotency keys in the wallet log.
//!
//! The chain tells the agency which programme paid which account. Only the wallet log says for which row, so a reference, which may
//! be a person's identity number, never leaves the agency, and all the grants of a round carry the same 32 bytes.

use kestrel_lattice::{Address, BlockId, Hash};
use kestrel_wallet::name_key::{ENCRYPTED_PROGRAMME, PROGRAMME};
use kestrel_wallet::names::Series;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use super::amounts::ascii_digit;

/// Its keys dropped every space, and so took "Food 1 11" and "Food 11 1" for one name.
const FIRST_FORM: &str = "kestrel 2027 agency request";
const SECOND_FORM: &str = "kestrel 2027 agency request, second form";
/// A series starts with its kind and a hash of the name's skeleton, so the chain alone shows which names look alike.
const LOOK_ALIKE_BYTES: usize = 9;
/// Shorter words that differ by a letter are usually meant to, as "Mar" and "May" are.
const SHORTEST_MISTYPED_WORD: usize = 4;

/// What a name is the name of. The number is the first byte of its series.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// A round of grants, which pays each account once.
    Programme = PROGRAMME as isize,
    /// New money.
    Mint = 2,
}

impl Kind {
    /// Whether a series on the chain is of this kind.
    pub fn includes(self, series: &Series) -> bool {
        series.0[0] == self as u8 || self == Self::Programme && series.0[0] == ENCRYPTED_PROGRAMME
    }
}

/// The name of a programme or a mint. Capitals, spaces and invisible characters do not count.
#[derive(Debug, Clone)]
pub struct Name {
    kind: Kind,
    typed: String,
    folded: String,
    /// What earlier versions made of it, each with its form of key.
    earlier: Vec<(&'static str, String)>,
    series: Series,
}

/// The idempotency keys of one grant or mint.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RequestKeys {
    /// The key to sign it under.
    pub current: Hash,
    /// The keys that earlier versions may have signed it under.
    pub earlier: Vec<Hash>,
    /// The send that a grant makes good, if its reference is one.
    pub send: Option<BlockId>,
}

impl RequestKeys {
    /// The current key, and then the earlier ones.
    pub fn all(&self) -> impl Iterator<Item = &Hash> {
        std::iter::once(&self.current).chain(&self.earlier)
    }
}

impl Name {
    /// The name that somebody has typed.
    pub fn new(kind: Kind, typed: &str) -> Self {
        let folded = join_words(&fold_case(typed));
        let joined = join_words(typed);
        let mut earlier = vec![(FIRST_FORM, joined.replace(' ', "").to_lowercase())];
        if joined.to_lowercase() != folded {
            earlier.push((SECOND_FORM, joined.to_lowercase()));
        }

        let skeleton = join_words(&bare_words(typed).join(" "));
        let mut series = Series([kind as u8; _]);
        let (rough, exact) = series.0[1..].split_at_mut(LOOK_ALIKE_BYTES - 1);
        rough.copy_from_slice(
            &blake3::derive_key("kestrel 2027 skeleton of a name", skeleton.as_bytes())[..rough.len()],
        );
        exact.copy_from_slice(&blake3::derive_key("kestrel 2027 name", folded.as_bytes())[..exact.len()]);
        Self { kind, typed: typed.trim().to_owned(), folded, earlier, series }
    }

    /// What it names.
    pub fn kind(&self) -> Kind {
        self.kind
    }

    /// As it was typed.
    pub fn text(&self) -> &str {
        &self.typed
    }

    /// Whether it has nothing but spaces and invisible characters.
    pub fn is_blank(&self) -> bool {
        self.folded.is_empty()
    }

    /// What the names of all its payments start with.
    pub fn series(&self) -> Series {
        self.series
    }

    /// The keys of its payment to this account. A mint is paid to the agency, and has no reference.
    pub fn keys(&self, to: &Address, reference: &str) -> RequestKeys {
        let kind = match self.kind {
            Kind::Programme => "grant",
            Kind::Mint => "mint",
        };
        let key = |context, name: &str| {
            let parts = postcard::to_stdvec(&(kind, name, to, reference.as_bytes()));
            Hash(blake3::derive_key(context, &parts.expect("plain data always serialises")))
        };
        let current = key(SECOND_FORM, &self.folded);
        let mut earlier = Vec::from_iter(self.earlier.iter().map(|(context, name)| key(*context, name)));
        let Ok(send) = reference.parse::<BlockId>() else { return RequestKeys { current, earlier, send: None } };
        earlier.push(current);
        // It leaves out the programme, so that no other programme makes the same send good again.
        let current = Hash(blake3::derive_key("kestrel 2027 grant for a send", &[send.hash.0, to.0].concat()));
        RequestKeys { current, earlier, send: Some(send) }
    }

    /// Whether a series has this name, give or take accents, punctuation and the way that its numbers are written.
    pub fn looks_like(&self, other: &Series) -> bool {
        self.series.0[..LOOK_ALIKE_BYTES] == other.0[..LOOK_ALIKE_BYTES]
    }

    /// Whether it is another name with the words in another order, or with one slip of the finger in one word.
    pub fn is_slip_for(&self, other: &Self) -> bool {
        let split = |name: &Self| -> (Vec<String>, Vec<String>) {
            bare_words(&name.typed).into_iter().partition(|word| word.starts_with(char::is_numeric))
        };
        let ((numbers, mut words), (other_numbers, mut other_words)) = (split(self), split(other));
        if numbers != other_numbers || words.len() != other_words.len() {
            return false;
        }
        let differences = Vec::from_iter(words.iter().zip(&other_words).filter(|(ours, theirs)| ours != theirs));
        if let [(ours, theirs)] = differences[..] {
            let length = ours.chars().count().max(theirs.chars().count());
            return length >= SHORTEST_MISTYPED_WORD && strsim::osa_distance(ours, theirs) == 1;
        }
        words.sort();
        other_words.sort();
        words == other_words
    }
}

/// A name's words and numbers, without capitals, accents, punctuation or leading zeros.
fn bare_words(name: &str) -> Vec<String> {
    let bare = Vec::from_iter(fold_case(name).nfd().filter(|next| !is_combining_mark(*next)).map(ascii_digit));
    let runs = bare.chunk_by(|a, b| a.is_alphabetic() == b.is_alphabetic() && a.is_numeric() == b.is_numeric());
    let mut words = Vec::new();
    for mut run in runs.filter(|run| run[0].is_alphanumeric()) {
        while let ['0', _, ..] = run {
            run = &run[1..];
        }
        words.push(String::from_iter(run));
    }
    words
}

/// Only a space between two digits counts, since it tells one date from another.
fn join_words(name: &str) -> String {
    let mut joined = String::new();
    for word in name.split_whitespace() {
        if joined.ends_with(char::is_numeric) && word.starts_with(char::is_numeric) {
            joined.push(' ');
        }
        joined.push_str(word);
    }
    joined
}

/// One spelling for all the ways in which a name is typed in capitals or encoded. It is in lower case and NFKC, as most
/// names that earlier versions paid were, so those keep their keys.
pub(crate) fn fold_case(name: &str) -> String {
    let lower = name.chars().filter(|next| !is_invisible(*next)).nfkd().flat_map(char::to_lowercase);
    let (mut folded, mut letter) = (String::new(), ' ');
    for next in lower.flat_map(char::to_uppercase).flat_map(char::to_lowercase).nfkd() {
        match (letter, next) {
            // Turkish capitals put a dot on the i. Greek capitals drop the accent, and may add a diaeresis.
            ('i', '\u{307}') | ('α'..='ω', '\u{301}' | '\u{308}') => continue,
            (_, '\u{300}'..='\u{36f}') => {}
            _ => letter = next,
        }
        folded.push(next);
    }
    folded.nfc().collect()
}

/// Unicode's default ignorable code points: zero-width spaces and joiners, marks of direction, variation selectors.
pub(crate) fn is_invisible(character: char) -> bool {
    matches!(
        u32::from(character),
        0xad | 0x34f | 0x61c | 0x115f..=0x1160 | 0x17b4..=0x17b5 | 0x180b..=0x180f | 0x200b..=0x200f | 0x202a..=0x202e
            | 0x2060..=0x206f | 0x3164 | 0xfe00..=0xfe0f | 0xfeff | 0xffa0 | 0xfff0..=0xfff8 | 0x1bca0..=0x1bca3
            | 0x1d173..=0x1d17a | 0xe0000..=0xe0fff
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn programme(name: &str) -> Name {
        Name::new(Kind::Programme, name)
    }

    #[test]
    fn capitals_spaces_and_encoding_do_not_count_in_any_script() {
        let identity = |name| (programme(name).series(), programme(name).keys(&Address([1; 32]), "").current);
        for spellings in [
            &["Mayıs gıda", "MAYIS GIDA"][..],
            &["İzmir pirinç", "izmir pirinç", "İZMİR PİRİNÇ"],
            &["Μάιος ρύζι", "ΜΆΙΟΣ ΡΎΖΙ", "ΜΑΪΟΣ ΡΥΖΙ", "μάιοςρύζι"],
            &["Große Flut", "GROSSE FLUT", "GROẞE FLUT"],
            &["d\u{e9}cembre", "de\u{301}cembre", "DE\u{301}CEMBRE"],
            &["May 1 2", "ＭＡＹ\u{3000}１\u{a0}２"],
            &["\u{623}يار", "\u{627}\u{654}يار"],
            &["کمک های", "کمک\u{200c}های"],
            &["ជំនួយ អង្ករ", "ជំនួយ\u{200b}អង្ករ"],
            &["غذاء أيار", "\u{200f}غذاء أيار"],
            &["Food 1 11", "food1  11", "\u{feff}Fo\u{ad}od 1\u{200e} 11"],
            &["Round 05 - east", "round05-east"],
        ] {
            assert!(spellings.iter().all(|name| identity(name) == identity(spellings[0])), "{spellings:?}");
        }
        for (one, other) in [("gạo bà", "gạo ba"), ("Food 1 11", "Food 11 1"), ("Food 1 11", "Food 111")] {
            assert_ne!(identity(one).0, identity(other).0);
            assert_ne!(identity(one).1, identity(other).1);
        }
    }

    #[test]
    fn the_chain_alone_shows_a_name_that_differs_in_accents_or_punctuation() {
        for (one, other) in [("Aide février", "AIDE FEVRIER"), ("May food", "May food."), ("2027-05", "٢٠٢٧/٥")] {
            assert!(programme(one).looks_like(&programme(other).series()), "{other}");
        }
        assert!(!programme("Food 1/11").looks_like(&programme("Food 11/1").series()));
        assert!(!programme("May").looks_like(&Name::new(Kind::Mint, "May").series()));
    }

    #[test]
    fn a_slip_of_the_finger_is_told_from_the_next_round() {
        for slip in ["May fod", "May fodo", "Food, May"] {
            assert!(programme(slip).is_slip_for(&programme("May food")), "{slip}");
        }
        for (one, next) in
            [("Round 1", "Round 2"), ("Valley A", "Valley B"), ("Mar food", "May food"), ("June", "July")]
        {
            assert!(!programme(one).is_slip_for(&programme(next)), "{next}");
        }
    }

    #[test]
    fn the_keys_are_those_that_earlier_versions_signed_under() {
        let to = Address([1; 32]);
        let key = |context, name: &str| {
            Hash(blake3::derive_key(context, &postcard::to_stdvec(&("grant", name, to, &b"a"[..])).unwrap()))
        };
        let keys = programme("Große Flut 1 11").keys(&to, "a");
        assert_eq!(keys.current, key("kestrel 2027 agency request, second form", "grosseflut1 11"));
        assert!(keys.earlier.contains(&key("kestrel 2027 agency request, second form", "großeflut1 11")));
        assert!(keys.earlier.contains(&key("kestrel 2027 agency request", "großeflut111")));
    }

    /// If this changed, every programme on an existing chain could be paid again.
    #[test]
    fn the_series_of_a_name_never_changes() {
        assert_eq!(
            hex::encode(programme("Aide février, 05/2027").series().0),
            "01841a7ccd330e1542a629c84d61031686ed00cb40260229"
        );
    }
}
