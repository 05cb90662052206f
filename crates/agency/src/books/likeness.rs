//! When two records look like one household.
//!
//! Each record is filed under some keys, and looks for others. Two are alike if one looks for a key that the other is filed under.

use serde::Serialize;

use super::Details;
use super::spelling::{digits, words};

/// Phone numbers that agree in so many last digits are the same, whatever prefixes they have.
const MOST_PHONE_DIGITS: usize = 9;
/// A number of at least so many digits is also the same as a longer one that ends in it.
const FEWEST_PHONE_DIGITS: usize = 7;
/// Fewer digits are no number that could identify anybody.
const FEWEST_DIGITS: usize = 3;

/// A record's details, in the forms in which they are compared.
pub(super) struct Likeness {
    pub id_number: Option<String>,
    phone: Option<String>,
    name: Phrase,
    place: Phrase,
    /// The address of an erased account, which has nothing else to compare.
    pub erased_as: Option<String>,
    /// The erased accounts whose hashes it matches.
    pub erased_twins: Vec<String>,
}

/// Tombstones keep hashes of these in postcard, so a new variant goes at the end, and a change loses those matches.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub(super) enum Key {
    IdNumber(String),
    Phone(String),
    /// The last digits of a longer number.
    PhoneEnding(String),
    /// One of those numbers, with a name. Of all who share a number, this finds the likeliest.
    Named(String, Box<Key>),
    Name {
        name: String,
        place: String,
        has_id_number: bool,
    },
    /// It is this erased account.
    Erased(String),
    /// It matches the hashes of this erased account.
    LikeErased(String),
}

/// A name or a place. Two are the same if they differ only in their spaces, or only in the order of their words.
pub(super) struct Phrase {
    joined: String,
    sorted: String,
}

impl Likeness {
    pub fn of(details: &Details) -> Self {
        let (name, place) = (Phrase::of(&details.name), Phrase::of(&details.place));
        let (id_number, phone) = (id_key(&details.id_number), phone_key(&details.phone));
        Self { id_number, phone, name, place, erased_as: None, erased_twins: Vec::new() }
    }

    pub fn filed_under(&self) -> Vec<Key> {
        let mut keys = Vec::from_iter(self.id_number.clone().map(Key::IdNumber));
        keys.extend(self.phone.clone().map(Key::Phone));
        keys.extend(self.phone_endings().map(Key::PhoneEnding));
        keys = self.with_names(keys);
        keys.extend(self.names(self.id_number.is_some()));
        keys.extend(self.erased_as.clone().map(Key::Erased));
        keys.extend(self.erased_twins.iter().cloned().map(Key::LikeErased));
        keys
    }

    /// The surest sign comes first.
    pub fn looks_for(&self) -> Vec<Key> {
        let mut keys = Vec::from_iter(self.id_number.clone().map(Key::IdNumber));
        keys.extend(self.phone.iter().cloned().chain(self.phone_endings()).map(Key::Phone));
        keys.extend(self.phone.clone().map(Key::PhoneEnding));
        keys = self.with_names(keys);
        // Two people with different ID numbers may share a name.
        if self.id_number.is_none() {
            keys.extend(self.names(true));
        }
        keys.extend(self.names(false));
        keys.extend(self.erased_twins.iter().cloned().map(Key::Erased));
        keys.extend(self.erased_as.clone().map(Key::LikeErased));
        keys
    }

    /// Whether they are alike, or at least have one name. That will do for an account and its heir.
    pub fn resembles(&self, other: &Self) -> bool {
        self.has_name_of(other) || self.finds(other)
    }

    /// Whether either looks for a key that the other is filed under.
    pub fn is_like(&self, other: &Self) -> bool {
        self.finds(other) || other.finds(self)
    }

    fn finds(&self, other: &Self) -> bool {
        let filed_under = other.filed_under();
        self.looks_for().iter().any(|key| filed_under.contains(key))
    }

    pub fn has_name_of(&self, other: &Self) -> bool {
        !self.name.is_blank() && self.name.matches(&other.name)
    }

    /// Whether the two numbers are the same, with or without a prefix.
    pub fn has_phone_of(&self, other: &Self) -> bool {
        let filed_under = other.filed_under();
        self.looks_for()
            .iter()
            .any(|key| matches!(key, Key::Phone(_) | Key::PhoneEnding(_)) && filed_under.contains(key))
    }

    /// Whether each has an ID number, and they differ.
    pub fn contradicts(&self, other: &Self) -> bool {
        self.id_number.is_some() && other.id_number.is_some() && self.id_number != other.id_number
    }

    /// Higher for the likelier of an heir's earlier phones.
    pub fn closeness(&self, other: &Self) -> [bool; 3] {
        [self.has_name_of(other), self.id_number.is_some() && self.id_number == other.id_number, self.resembles(other)]
    }

    /// Each number with this record's name, and then by itself.
    fn with_names(&self, numbers: Vec<Key>) -> Vec<Key> {
        let name = self.name.letters();
        numbers.into_iter().flat_map(|number| [Key::Named(name.clone(), number.clone().into()), number]).collect()
    }

    /// All phone numbers that are the same agree in this, so that the books can index it.
    pub fn rough_phone(&self) -> Option<&str> {
        self.phone.as_deref().map(|phone| last_digits(phone, FEWEST_PHONE_DIGITS))
    }

    /// The same for names with their places.
    pub fn rough_name(&self) -> String {
        format!("{} {}", self.name.letters(), self.place.letters())
    }

    /// Each after its column in the books. Two records that are alike in their details agree in one of them.
    pub fn rough_keys(&self) -> Vec<(&'static str, String)> {
        let mut keys = Vec::from_iter(self.id_number.clone().map(|key| ("id_key", key)));
        keys.extend(self.rough_phone().map(|key| ("phone_key", key.to_owned())));
        if !self.name.is_blank() {
            keys.push(("name_key", self.rough_name()));
        }
        keys
    }

    fn phone_endings(&self) -> impl Iterator<Item = String> {
        let phone = self.phone.as_deref().unwrap_or_default();
        (FEWEST_PHONE_DIGITS..phone.len()).map(|count| last_digits(phone, count).to_owned())
    }

    fn names(&self, has_id_number: bool) -> Vec<Key> {
        let mut keys = Vec::new();
        if self.name.is_blank() {
            return keys;
        }
        for name in [&self.name.joined, &self.name.sorted] {
            for place in [&self.place.joined, &self.place.sorted] {
                keys.push(Key::Name { name: name.clone(), place: place.clone(), has_id_number });
            }
        }
        keys
    }
}

impl Key {
    /// Such a key matches only where its number alone does.
    pub fn is_named(&self) -> bool {
        matches!(self, Self::Named(..))
    }

    /// Its name over HTTP.
    pub fn doubt(&self) -> &'static str {
        match self {
            Self::IdNumber(_) => "id-number",
            Self::Phone(_) | Self::PhoneEnding(_) => "phone",
            Self::Named(_, number) => number.doubt(),
            Self::Name { .. } => "name",
            Self::Erased(_) | Self::LikeErased(_) => "erased",
        }
    }
}

impl Phrase {
    pub fn of(text: &str) -> Self {
        let words = words(text);
        let is_number = |word: &String| word.starts_with(char::is_numeric);
        let between_numbers = words.chunk_by(|a, b| !(is_number(a) && is_number(b)));
        let joined = Vec::from_iter(between_numbers.map(<[String]>::concat)).join(" ");
        // "Camp 1, block 2" is not "Camp 2, block 1", so each of several numbers stays with the word before it.
        let has_several_numbers = words.iter().filter(|word| is_number(word)).count() > 1;
        let parts = words.chunk_by(|_, next| has_several_numbers && is_number(next));
        let mut parts = Vec::from_iter(parts.map(|part| part.join(" ")));
        parts.sort();
        Self { joined, sorted: parts.join(" ") }
    }

    pub fn is_blank(&self) -> bool {
        self.joined.is_empty()
    }

    pub fn matches(&self, other: &Self) -> bool {
        self.joined == other.joined || self.sorted == other.sorted
    }

    /// The same, with the words in one order. "Zone A, Block B" is not "Zone B, Block A".
    pub fn reads_as(&self, other: &Self) -> bool {
        self.joined == other.joined
    }

    fn letters(&self) -> String {
        let mut letters = Vec::from_iter(self.joined.chars().filter(|next| *next != ' '));
        letters.sort_unstable();
        String::from_iter(letters)
    }
}

/// None for what people write when there is no number, such as "none" or "0000".
pub(super) fn id_key(id_number: &str) -> Option<String> {
    let joined = String::from_iter(id_number.chars().filter(|next| next.is_alphanumeric()));
    let key = words(&joined).concat();
    if key.matches(char::is_numeric).count() < FEWEST_DIGITS { None } else { Some(key) }
}

fn phone_key(phone: &str) -> Option<String> {
    // The zero of "+227 (0) 90…" is dialled only within the country.
    let digits = digits(&phone.replace("(0)", ""));
    let key = last_digits(&digits, MOST_PHONE_DIGITS).trim_start_matches('0');
    if key.len() < FEWEST_DIGITS { None } else { Some(key.to_owned()) }
}

fn last_digits(digits: &str, count: usize) -> &str {
    &digits[digits.len().saturating_sub(count)..]
}
