//! A request for payment, as the text that its QR code holds.

use std::fmt;
use std::str::FromStr;

use kestrel_lattice::{Address, Amount, BadText};
use kestrel_wallet::note::RequestName;

use crate::Phone;

const SCHEME: &str = "kestrel:";

/// `kestrel:ADDRESS?amount=CENTS&request=NAME`. Either parameter may be missing, and a bare address is a request too.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Request {
    /// The payee.
    pub to: Address,
    /// How much, unless the payer is to say.
    pub amount: Option<Amount>,
    /// What the payment's note must name, for the till to count it by itself.
    pub name: Option<RequestName>,
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{SCHEME}{}", self.to)?;
        let mut separator = '?';
        if let Some(amount) = self.amount {
            write!(f, "?amount={}", amount.cents())?;
            separator = '&';
        }
        self.name.map_or(Ok(()), |name| write!(f, "{separator}request={name}"))
    }
}

impl FromStr for Request {
    type Err = BadText;

    fn from_str(text: &str) -> Result<Self, BadText> {
        let text = text.trim().to_lowercase();
        let text = text.strip_prefix(SCHEME).unwrap_or(&text);
        let Some((to, parameters)) = text.split_once('?') else {
            return Ok(Self { to: text.parse()?, amount: None, name: None });
        };
        let mut request = Self { to: to.parse()?, amount: None, name: None };
        for parameter in parameters.split('&') {
            match parameter.split_once('=') {
                Some(("amount", cents)) if request.amount.is_none() => {
                    request.amount = Some(cents.parse::<u64>().map_err(|_| BadText::Amount)?.try_into()?);
                }
                Some(("request", name)) if request.name.is_none() => {
                    request.name = Some(name.parse().map_err(|_| BadText::Address)?);
                }
                _ => return Err(BadText::Address),
            }
        }
        Ok(request)
    }
}

impl Phone {
    /// A request for payment to the owner. `key` is that of [`Phone::open_request`], and a code that is printed for many
    /// sales has none. Without an amount, the payer says how much.
    pub fn request(&self, key: Option<&[u8]>, amount: Option<Amount>) -> Request {
        Request { to: self.owner, amount, name: key.map(RequestName::of_key) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_reads_back_and_nothing_else_passes_for_one() {
        let to = Address([3; 32]);
        for amount in [None, Amount::try_from(1250).ok()] {
            for name in [None, Some(RequestName::of_key(b"rice"))] {
                let request = Request { to, amount, name };
                assert_eq!(format!(" {request}\n").to_uppercase().parse(), Ok(request));
            }
        }
        assert_eq!(to.to_string().parse(), Ok(Request { to, amount: None, name: None }));
        for rest in
            ["?amount=0", "?amount=12.50", "?amount=", "?amount=1&amount=900", "?request=12", "?amount=1&x=2", "x"]
        {
            assert!(format!("{SCHEME}{to}{rest}").parse::<Request>().is_err(), "{rest}");
        }
    }
}
