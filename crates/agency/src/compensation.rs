//! What the agency pays for losses.
//!
//! The blocks cannot tell a cheat's accomplice from his victim, and he can sign her any number of losing payments. So
//! what is paid for one cheat is capped by what he really had, and anything above needs a [`Decision`].
//!
//! Both files of this module are files of grants. Their `cents` is the total that a victim is to have had for one
//! cheat, so that a later file pays only the difference: see [`crate::payout`].

use std::collections::BTreeMap;
use std::fmt::Write;

use kestrel_lattice::{Address, Domain, Hash, Network, SecretKey, Signature};

use crate::DoubleSpend;
use crate::losses::Method;

/// The first line of the file of losses.
pub const LOSSES_HEADER: &str = "address,cents,double_spender,cap,lost";
/// The first line of the file of decisions.
pub const DECISIONS_HEADER: &str = "address,cents,double_spender,by,reason,time,signature";

/// What one person has finally lost to one cheat, in cents and net of recovered money.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Loss {
    /// Who signed twice.
    pub cheat: Address,
    /// Who lost.
    pub victim: Address,
    /// How much.
    pub lost: u64,
    /// The part of that which she has not sent on, so that no late claim and no late money can take it from her.
    pub kept: u64,
    /// The most that is payable to all of this cheat's victims together.
    pub cap: u64,
    /// Her share of that, but no more than she has kept.
    pub payable: u64,
}

impl Loss {
    /// What only the cap keeps from her.
    pub fn above_cap(&self) -> u64 {
        self.kept - self.payable
    }

    /// What may still turn out to be her payees' loss.
    pub fn set_aside(&self) -> u64 {
        self.lost - self.kept
    }
}

/// Shares each cheat's cap equally among his victims, giving none more than she lost. Shares in proportion to the
/// losses would let one accomplice take nearly all. What a victim has sent on keeps its share, for whoever ends up with it.
pub(crate) fn share_out(spends: &[DoubleSpend], caps: &BTreeMap<Address, u64>, method: Method) -> Vec<Loss> {
    let mut sums: BTreeMap<(Address, Address), (u64, u64)> = BTreeMap::new();
    for spend in spends {
        for flow in spend.flows.iter().filter(|flow| flow.is_payable) {
            let (lost, kept) = sums.entry((spend.account, flow.to)).or_default();
            *lost = lost.saturating_add(flow.lost);
            *kept = kept.saturating_add(flow.lost - flow.sent_on);
        }
    }
    let mut losses = Vec::new();
    for ((cheat, victim), (lost, kept)) in sums {
        let payable = if method == Method::Earlier { kept } else { lost };
        losses.push(Loss { cheat, victim, lost, kept, cap: caps.get(&cheat).copied().unwrap_or(0), payable });
    }
    losses.sort_by_key(|loss| (loss.cheat, loss.payable));
    for victims in losses.chunk_by_mut(|one, other| one.cheat == other.cheat) {
        let (mut left, count) = (victims[0].cap, victims.len() as u64);
        for (loss, unpaid) in victims.iter_mut().zip((1..=count).rev()) {
            let share = loss.payable.min(left / unpaid);
            left -= share;
            loss.payable = share.min(loss.kept);
        }
    }
    losses
}

/// The file of losses.
pub fn losses_csv(losses: &[Loss]) -> String {
    let mut file = format!("{LOSSES_HEADER}\n");
    for Loss { cheat, victim, lost, cap, payable, .. } in losses {
        _ = writeln!(file, "{victim},{payable},{cheat},{cap},{lost}");
    }
    file
}

/// A person's decision to pay a victim more than her share of the cap. The agency's key signs it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Decision {
    /// Who is to be paid.
    pub victim: Address,
    /// How much in all for this cheat, her share of the cap included.
    pub cents: u64,
    /// Who signed twice.
    pub cheat: Address,
    /// The name of the person who decided.
    pub by: String,
    /// Why she believes the victim.
    pub reason: String,
    /// When, as people read it.
    pub time: String,
}

impl Decision {
    /// Its line in the file of decisions, with the signature.
    pub fn signed_row(&self, network: &Network, agency: &SecretKey) -> Vec<u8> {
        let signature = hex::encode(agency.sign(Domain::Decision, &self.subject(network)).0);
        let Self { victim, cents, cheat, by, reason, time } = self;
        let mut writer = csv::Writer::from_writer(Vec::new());
        let row = [&victim.to_string(), &cents.to_string(), &cheat.to_string(), by, reason, time, &signature];
        writer.write_record(row).expect("memory takes any text");
        writer.into_inner().expect("memory takes any text")
    }

    /// Reads a file of decisions. The error is the number of the first that the agency did not sign as it stands.
    pub fn read_all(network: &Network, file: &[u8]) -> Result<Vec<Self>, usize> {
        let mut reader = csv::Reader::from_reader(file);
        let has_header = reader.headers().is_ok_and(|header| header.iter().eq(DECISIONS_HEADER.split(',')));
        let read = |row: csv::StringRecord| Self::read(network, row.iter().collect::<Vec<_>>().try_into().ok()?);
        let rows = reader.records().zip(1..);
        rows.map(|(row, number)| row.ok().filter(|_| has_header).and_then(read).ok_or(number)).collect()
    }

    /// The decision with these fields, in the order of [`DECISIONS_HEADER`], if the agency signed it as it stands.
    pub(crate) fn read(
        network: &Network,
        [victim, cents, cheat, by, reason, time, signature]: [&str; 7],
    ) -> Option<Self> {
        let (victim, cents, cheat) = (victim.parse().ok()?, cents.parse().ok()?, cheat.parse().ok()?);
        let decision = Self { victim, cents, cheat, by: by.into(), reason: reason.into(), time: time.into() };
        let signature = Signature(hex::decode(signature).ok()?.try_into().ok()?);
        network.agency().signed(Domain::Decision, &decision.subject(network), &signature).then_some(decision)
    }

    /// The loss that it is about, unless there is none or it is less than this pays.
    pub fn loss<'a>(&self, losses: &'a [Loss]) -> Option<&'a Loss> {
        losses.iter().find(|loss| (loss.cheat, loss.victim) == (self.cheat, self.victim) && self.cents <= loss.lost)
    }

    fn subject(&self, network: &Network) -> Hash {
        let Self { victim, cents, cheat, by, reason, time } = self;
        let bytes = postcard::to_stdvec(&(victim, cents, cheat, by, reason, time));
        network.subject(&bytes.expect("plain data always serialises"))
    }
}
