//! A request for payment, as the text that its QR code holds.

use std::fmt;
use std::str::FromStr;

use kestrel_lattice::{Address, Amount, BadText};

use crate::Phone;

const SCHEME: &str = "kestrel:";

/// `kestrel:ADDRESS?amount=CENTS`. A bare address is a request too.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Request {
    /// The payee.
    pub to: Address,
    /// How much, unless the payer is to say.
    pub amount: Option<Amount>,
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{SCHEME}{}", self.to)?;
        self.amount.map_or(Ok(()), |amount| write!(f, "?amount={}", amount.cents()))
    }
}

impl FromStr for Request {
    type Err = BadText;

    fn from_str(text: &str) -> Result<Self, BadText> {
        let text = text.trim().to_lowercase();
        let text = text.strip_prefix(SCHEME).unwrap_or(&text);
        let (to, cents) = text.split_once("?amount=").map_or((text, None), |(to, cents)| (to, Some(cents)));
        let amount = |cents: &str| cents.parse::<u64>().map_err(|_| BadText::Amount)?.try_into();
        Ok(Self { to: to.parse()?, amount: cents.map(amount).transpose()? })
    }
}

impl Phone {
    /// A request for payment to the owner. Without an amount, the payer says how much.
    pub fn request(&self, amount: Option<Amount>) -> Request {
        Request { to: self.owner, amount }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_reads_back_and_nothing_else_passes_for_one() {
        let to = Address([3; 32]);
        for request in [Request { to, amount: None }, Request { to, amount: Amount::try_from(1250).ok() }] {
            assert_eq!(format!(" {request}\n").to_uppercase().parse(), Ok(request));
        }
        assert_eq!(to.to_string().parse(), Ok(Request { to, amount: None }));
        for rest in ["?amount=0", "?amount=12.50", "?amount=", "?amount=1&amount=900", "x"] {
            assert!(format!("{SCHEME}{to}{rest}").parse::<Request>().is_err(), "{rest}");
        }
    }
}
