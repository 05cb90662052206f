//! The API's token.
//!
//! While a node is down, any program can listen on its port. Clients will send it their token, and a page that it serves can
//! read all that the node's pages have stored. So each start draws a new token, and nothing earlier leads to that.

/// What a call must carry.
#[derive(Clone)]
pub struct Token {
    /// It follows `Bearer`.
    pub text: String,
}

impl Token {
    /// A token for one start.
    pub fn random() -> Self {
        Self { text: hex::encode(rand::random::<[u8; 32]>()) }
    }
}
