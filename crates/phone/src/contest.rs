//! The text in which a payee hands a [`Contest`] to the agency. It has the words of the payer's notes.

use std::fmt;
use std::str::FromStr;

use kestrel_wallet::contest::Contest;

use crate::enrolment::{decode, encode};

const PREFIX: &str = "kestrel-contest:";

/// One line of text, in the form of an [`EnrolmentText`](crate::enrolment::EnrolmentText).
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ContestText(pub Contest);

/// Text that is no [`ContestText`], or whose checksum fails.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("that is not a whole kestrel-contest: copy all of it again")]
pub struct BadContestText;

impl fmt::Display for ContestText {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREFIX}{}", encode(&self.0))
    }
}

impl FromStr for ContestText {
    type Err = BadContestText;

    /// Spaces and line breaks are ignored, since messengers add them.
    fn from_str(text: &str) -> Result<Self, BadContestText> {
        let text = text.split_whitespace().collect::<String>().to_lowercase();
        text.strip_prefix(PREFIX).and_then(decode).map(Self).ok_or(BadContestText)
    }
}
