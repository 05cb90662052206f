//! How the agency's notice spreads.

use serde::{Deserialize, Serialize};

use crate::notice::{SignedNotice, Version};

/// What neighbours tell each other of the agency's notice.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum NoticeMessage {
    /// I hold this version. It is said on each new link, and after each change.
    Have(Version),
    /// Send it.
    Want,
    /// Here it is, under the agency's signature.
    Supply(Box<SignedNotice>),
}
