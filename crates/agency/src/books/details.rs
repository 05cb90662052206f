//! What a kiosk asks of a household, and how the agency corrects it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Error, Result, spelling};

/// In characters.
const LONGEST_TEXT: usize = 200;
const MOST_MEMBERS: u32 = 100;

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
    /// No other record lacks a name.
    pub(super) fn are_erased(&self) -> bool {
        self.name.is_empty()
    }

    /// How many people it has, unless that has been erased.
    pub fn known_members(&self) -> Option<u32> {
        if self.are_erased() { None } else { Some(self.members) }
    }

    /// The same with no spaces around its texts, if it can be recorded.
    pub fn checked(mut self) -> Result<Self> {
        for text in [&mut self.name, &mut self.id_number, &mut self.phone, &mut self.place, &mut self.bank] {
            *text = one_line(text)?;
        }
        if spelling::words(&self.name).is_empty() {
            return Err(Error::Refused("no-name", "give the household's name"));
        }
        if self.members > MOST_MEMBERS {
            return Err(Error::Refused("bad-members", "a household has at most 100 members"));
        }
        Ok(self)
    }
}

/// Some of a household's details. One that is `null` stays as it is, and one that is left out becomes blank.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = HouseholdCorrection)]
#[serde(default = "Correction::erasing_all")]
#[expect(missing_docs, reason = "the fields are those of `Details`")]
pub struct Correction {
    pub name: Option<String>,
    pub id_number: Option<String>,
    pub phone: Option<String>,
    pub place: Option<String>,
    pub members: Option<u32>,
    pub bank: Option<String>,
    pub lost_phone: Option<bool>,
}

impl From<Details> for Correction {
    fn from(details: Details) -> Self {
        let [name, id_number, phone, place, bank] =
            [details.name, details.id_number, details.phone, details.place, details.bank].map(Some);
        Self {
            name,
            id_number,
            phone,
            place,
            members: Some(details.members),
            bank,
            lost_phone: Some(details.lost_phone),
        }
    }
}

impl Correction {
    fn erasing_all() -> Self {
        Details::default().into()
    }

    /// Whoever was shown a blank and left it blank has said nothing about it, so a kiosk's word may still fill it.
    pub fn without_blanks_of(mut self, shown: &Details) -> Self {
        let shown = [&shown.name, &shown.id_number, &shown.phone, &shown.place, &shown.bank];
        for (text, shown) in self.texts().into_iter().zip(shown) {
            if shown.is_empty() && text.as_ref().is_some_and(|text| text.trim().is_empty()) {
                *text = None;
            }
        }
        self
    }

    /// The same with its bank account as the bank would get it.
    pub fn with_plain_bank_account(self) -> Self {
        Self { bank: self.bank.as_deref().map(spelling::account_number), ..self }
    }

    pub(super) fn apply_to(mut self, details: &mut Details) {
        let texts =
            [&mut details.name, &mut details.id_number, &mut details.phone, &mut details.place, &mut details.bank];
        for (text, corrected) in texts.into_iter().zip(self.texts()) {
            if let Some(corrected) = corrected.take() {
                *text = corrected;
            }
        }
        details.members = self.members.unwrap_or(details.members);
        details.lost_phone = self.lost_phone.unwrap_or(details.lost_phone);
    }

    /// The same with no spaces around its texts, if the details can be recorded with it.
    pub(super) fn checked(mut self, mut details: Details) -> Result<Self> {
        for text in self.texts().into_iter().flatten() {
            *text = one_line(text)?;
        }
        self.clone().apply_to(&mut details);
        details.checked()?;
        Ok(self)
    }

    fn texts(&mut self) -> [&mut Option<String>; 5] {
        [&mut self.name, &mut self.id_number, &mut self.phone, &mut self.place, &mut self.bank]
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
