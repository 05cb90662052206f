//! The decisions that earlier versions recorded in an export, which an audit still checks.

use kestrel_lattice::{Address, Domain, Network, Signature};

const HEADER: &str = "address,cents,double_spender,by,reason,time,signature";

/// A person's decision to pay a victim more than her share of a cap. The agency's key has signed it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Decision {
    /// Who was to be paid.
    pub victim: Address,
    /// How much in all for this cheat.
    pub cents: u64,
    /// Who signed twice.
    pub cheat: Address,
    /// The name of the person who decided.
    pub by: String,
    /// Why she believed the victim.
    pub reason: String,
    /// When, as people read it.
    pub time: String,
}

impl Decision {
    /// Reads a file of decisions. The error is the number of the first that the agency did not sign as it stands.
    pub(crate) fn read_all(network: &Network, file: &[u8]) -> Result<Vec<Self>, usize> {
        let mut reader = csv::Reader::from_reader(file);
        let has_header = reader.headers().is_ok_and(|header| header.iter().eq(HEADER.split(',')));
        let read = |row: csv::StringRecord| Self::read(network, row.iter().collect::<Vec<_>>().try_into().ok()?);
        let rows = reader.records().zip(1..);
        rows.map(|(row, number)| row.ok().filter(|_| has_header).and_then(read).ok_or(number)).collect()
    }

    fn read(network: &Network, [victim, cents, cheat, by, reason, time, signature]: [&str; 7]) -> Option<Self> {
        let (victim, cents, cheat): (Address, u64, Address) =
            (victim.parse().ok()?, cents.parse().ok()?, cheat.parse().ok()?);
        let signature = Signature(hex::decode(signature).ok()?.try_into().ok()?);
        let subject = network.subject(&postcard::to_stdvec(&(victim, cents, cheat, by, reason, time)).ok()?);
        if !network.agency().signed(Domain::Decision, &subject, &signature) {
            return None;
        }
        Some(Self { victim, cents, cheat, by: by.into(), reason: reason.into(), time: time.into() })
    }
}
