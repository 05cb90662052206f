//! A request for payment, as the text that its QR code holds.

use std::fmt;
use std::str::FromStr;

use kestrel_lattice::{Address, Amount, BadText, Certificate, Day, Signature};
use kestrel_wallet::SalePaid;
use kestrel_wallet::note::{RequestName, Sale};
use serde::{Deserialize, Serialize};

use crate::{Error, PayeeCheck, Phone};

const SCHEME: &str = "kestrel:";

/// `kestrel:ADDRESS?amount=CENTS&request=NAME&day=DAY&checkpoint=NUMBER&voucher=HEX`. Any parameter may be missing, and a bare address is a request too.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Request {
    /// The payee.
    pub to: Address,
    /// How much, unless the payer is to say.
    pub amount: Option<Amount>,
    /// What the payment's note must name, for the till to count it by itself.
    pub name: Option<RequestName>,
    /// The payment may be dated by this day alone. Without it, the payee asks for the exact minute.
    day: Option<Day>,
    /// The last that the payee has, if she is a full node.
    checkpoint: Option<u64>,
    voucher: Option<Box<Voucher>>,
}

/// The payee's enrolment without her key, which the address stands for. It spares the payer a look-up.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Voucher {
    registrar: Option<Certificate>,
    signature: Signature,
}

impl Request {
    /// A code with no name is for many sales.
    fn sale(&self) -> Option<Sale> {
        self.name.map(|request| Sale { payee: self.to, request })
    }
}

impl Voucher {
    /// A QR code holds capitals in fewer modules.
    fn to_text(&self) -> String {
        hex::encode_upper(postcard::to_stdvec(self).expect("plain data always serialises"))
    }

    fn from_text(text: &str) -> Option<Self> {
        postcard::from_bytes(&hex::decode(text).ok()?).ok()
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{SCHEME}{}", self.to)?;
        let parameters = [
            self.amount.map(|amount| format!("amount={}", amount.cents())),
            self.name.map(|name| format!("request={name}")),
            self.day.map(|day| format!("day={}", day.0)),
            self.checkpoint.map(|number| format!("checkpoint={number}")),
            self.voucher.as_ref().map(|voucher| format!("voucher={}", voucher.to_text())),
        ];
        for (index, parameter) in parameters.into_iter().flatten().enumerate() {
            write!(f, "{}{parameter}", if index == 0 { '?' } else { '&' })?;
        }
        Ok(())
    }
}

impl FromStr for Request {
    type Err = BadText;

    fn from_str(text: &str) -> Result<Self, BadText> {
        let text = text.trim().to_lowercase();
        let text = text.strip_prefix(SCHEME).unwrap_or(&text);
        let Some((to, parameters)) = text.split_once('?') else {
            return Ok(Self {
                to: text.parse()?,
                amount: None,
                name: None,
                day: None,
                checkpoint: None,
                voucher: None,
            });
        };
        let mut request =
            Self { to: to.parse()?, amount: None, name: None, day: None, checkpoint: None, voucher: None };
        for parameter in parameters.split('&') {
            match parameter.split_once('=') {
                Some(("amount", cents)) if request.amount.is_none() => {
                    request.amount = Some(cents.parse::<u64>().map_err(|_| BadText::Amount)?.try_into()?);
                }
                Some(("request", name)) if request.name.is_none() => {
                    request.name = Some(name.parse().map_err(|_| BadText::Address)?);
                }
                Some(("day", day)) if request.day.is_none() => {
                    request.day = Some(Day(day.parse().map_err(|_| BadText::Address)?));
                }
                Some(("checkpoint", number)) if request.checkpoint.is_none() => {
                    request.checkpoint = Some(number.parse().map_err(|_| BadText::Address)?);
                }
                Some(("voucher", text)) if request.voucher.is_none() => {
                    request.voucher = Some(Box::new(Voucher::from_text(text).ok_or(BadText::Address)?));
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
    pub async fn request(&self, key: Option<&[u8]>, amount: Option<Amount>) -> Result<Request, Error> {
        let (enrolment, day) =
            self.handle.with(|device| (device.identity().enrolment.clone(), device.day_to_offer())).await?;
        let (day, checkpoint) = (key.and(day), key.and(self.handle.with(|device| device.checkpoint_if_full()).await?));
        let voucher = enrolment.map(|it| Box::new(Voucher { registrar: it.registrar, signature: it.voucher }));
        Ok(Request { to: self.owner, amount, name: key.map(RequestName::of_key), day, checkpoint, voucher })
    }

    /// [`Phone::check_payee`] for a request that the owner has scanned. If that proves its payee's enrolment, neither this call
    /// nor the order waits for a look-up. The wallet also learns the request's amount, and pays no more than that towards it.
    pub async fn read_request(&self, request: &Request) -> Result<PayeeCheck, Error> {
        let payee = request.to;
        if let Some(it) = request.voucher.clone() {
            self.handle.with(move |device| device.note_voucher(payee, it.registrar.as_ref(), &it.signature)).await?;
        }
        if let (Some(name), Some(day)) = (request.name, request.day) {
            self.handle.with(move |device| device.note_offered_day(payee, name, day)).await?;
        }
        // A client may ask about a request again by its name alone, which says nothing of the payee's state.
        let is_whole = request.checkpoint.is_some() || request.voucher.is_some();
        if let (Some(sale), checkpoint) = (request.sale(), request.checkpoint)
            && is_whole
        {
            self.handle.with(move |device| device.note_payee_checkpoint(sale, checkpoint)).await?;
        }
        // Nor does its name alone say that it has no amount.
        match (request.sale(), request.amount) {
            (Some(sale), Some(amount)) => self.handle.with(move |device| device.note_asked(sale, amount)).await??,
            (Some(sale), None) if is_whole => self.handle.with(move |device| device.note_asked_any(sale)).await??,
            _ => {}
        }
        self.check_payee(payee).await
    }

    /// How far the owner has paid a request that she has read.
    pub async fn request_paid(&self, request: &Request) -> Result<SalePaid, Error> {
        let Some(sale) = request.sale() else { return Ok(SalePaid { asked: request.amount, ..SalePaid::default() }) };
        self.reviewed(move |device| device.sale_paid(&sale)).await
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
                for voucher in [None, Some(None), Some(Some(Certificate::default()))] {
                    let voucher =
                        voucher.map(|registrar| Voucher { registrar, signature: Signature::default() }.into());
                    let request = Request {
                        to,
                        amount,
                        name,
                        day: name.map(|_| Day(20_826)),
                        checkpoint: name.map(|_| 7),
                        voucher,
                    };
                    assert_eq!(format!(" {request}\n").to_uppercase().parse(), Ok(request));
                }
            }
        }
        assert_eq!(
            to.to_string().parse(),
            Ok(Request { to, amount: None, name: None, day: None, checkpoint: None, voucher: None })
        );
        for rest in [
            "?amount=0",
            "?amount=12.50",
            "?amount=",
            "?amount=1&amount=900",
            "?request=12",
            "?amount=1&x=2",
            "?day=-1",
            "?voucher=00",
            "x",
        ] {
            assert!(format!("{SCHEME}{to}{rest}").parse::<Request>().is_err(), "{rest}");
        }
    }
}
