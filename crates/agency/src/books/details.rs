//! What a kiosk asks of a household, and the forms in which two answers are compared.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Error, Result};
use crate::grants::{ascii_digit, bare_words};

/// In characters.
const LONGEST_TEXT: usize = 200;
const MOST_MEMBERS: u32 = 100;
/// A phone number is compared by its last digits, so that a country's prefix makes no difference.
const PHONE_DIGITS: usize = 9;
/// Fewer digits are no number that could identify anybody.
const FEWEST_DIGITS: usize = 3;

/// Each text has at most 200 characters, and only the name is needed.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = HouseholdDetails)]
#[serde(default)]
pub struct Details {
    /// Of the head of the household, or of the stall.
    pub name: String,
    /// Of an identity card or a ration card.
    pub id_number: String,
    /// A number to call.
    pub phone: String,
    /// The village or camp.
    pub place: String,
    /// How many people. A stall that gets no grants has 0.
    pub members: u32,
    /// The bank or mobile-money account to which it cashes out, if it may.
    pub bank: String,
    /// Whether this key is meant to replace a lost or stolen phone's.
    pub lost_phone: bool,
}

impl Details {
    /// The same with no spaces around its texts, if it can be recorded.
    pub fn checked(mut self) -> Result<Self> {
        for text in [&mut self.name, &mut self.id_number, &mut self.phone, &mut self.place, &mut self.bank] {
            *text = one_line(text)?;
        }
        if self.name_key().is_empty() {
            return Err(Error::Refused("no-name", "give the household's name"));
        }
        if self.members > MOST_MEMBERS {
            return Err(Error::Refused("bad-members", "a household has at most 100 members"));
        }
        Ok(self)
    }

    /// Without capitals, accents or punctuation, and with the words in any order.
    pub(super) fn name_key(&self) -> String {
        let mut words = bare_words(&self.name);
        words.sort();
        words.join(" ")
    }
}

/// A text that a person has typed, without spaces around it.
pub(super) fn one_line(text: &str) -> Result<String> {
    let text = text.trim();
    if text.chars().count() > LONGEST_TEXT || text.contains(char::is_control) {
        return Err(Error::Refused("long-text", "each text must be one line of at most 200 characters"));
    }
    Ok(text.to_owned())
}

/// None for what people write when there is no number, such as "none" or "0000".
pub(super) fn id_key(id_number: &str) -> Option<String> {
    let joined = String::from_iter(id_number.chars().filter(|next| next.is_alphanumeric()));
    let key = bare_words(&joined).concat();
    if key.matches(char::is_numeric).count() < FEWEST_DIGITS { None } else { Some(key) }
}

pub(super) fn phone_key(phone: &str) -> Option<String> {
    let digits = String::from_iter(phone.chars().map(ascii_digit).filter(char::is_ascii_digit));
    let key = digits[digits.len().saturating_sub(PHONE_DIGITS)..].trim_start_matches('0');
    if key.len() < FEWEST_DIGITS { None } else { Some(key.to_owned()) }
}

pub(super) fn place_key(place: &str) -> String {
    bare_words(place).concat()
}
