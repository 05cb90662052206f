//! The agency's signed list of notaries, and the file that carries it to the ledger.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use kestrel_lattice::{Address, Network, SecretKey, Signature};
use kestrel_node::EncodedRoster;
use serde::{Deserialize, Serialize};

use super::message::{Signed, Statement};
use crate::witnesses::WitnessSet;

/// With fewer than four, none could be away.
const SIZES: RangeInclusive<usize> = 4..=10;

/// One notary: its key's address, and where the ledger dials it. People write it as `ADDRESS@HOST:PORT`.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    /// The address of its key.
    pub address: Address,
    /// Its `HOST:PORT`.
    pub host: String,
}

/// The notaries that the agency has appointed. Of two rosters, the one with the higher serial number is the later.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster(Signed<Appointment>);

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Appointment {
    serial: u64,
    members: BTreeSet<Member>,
}

impl Statement for Appointment {
    const KIND: &str = "roster";
}

/// What a roster's file holds. A ledger that has lost its database cannot know whether the latest roster ever took over.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Rosters {
    /// The roster that the agency wants.
    pub latest: Roster,
    /// Those that it replaces, oldest first.
    pub earlier: Vec<Roster>,
    /// The agency has given up the rosters with lower serial numbers than this, even if a gateway remembers one.
    pub forgotten_before: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct FileText {
    #[serde(flatten)]
    latest: RosterText,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    earlier: Vec<RosterText>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    forgotten_before: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct RosterText {
    serial: u64,
    notaries: Vec<String>,
    #[serde(with = "hex")]
    signature: [u8; 64],
}

/// Why a roster cannot be made or read.
#[derive(Debug, thiserror::Error)]
pub enum RosterError {
    /// The text names no notary.
    #[error("`{0}` is not a notary: write ADDRESS@HOST:PORT, with the address that `kestrel key address` prints")]
    BadMember(String),
    /// There are too few notaries, or too many.
    #[error("a ledger needs from {} to {} notaries, and these are {}", SIZES.start(), SIZES.end(), .0)]
    Size(usize),
    /// One machine would have two votes.
    #[error("{0} is named twice, and each notary needs a key and a place of its own")]
    Repeated(String),
    /// The file is not a roster.
    #[error("it is not a roster of notaries: {0}")]
    Malformed(serde_json::Error),
    /// The file has been edited, or is another network's.
    #[error("this network's agency did not sign that roster; make it with `kestrel appoint-notaries`")]
    NotSigned,
}

impl Roster {
    /// Appoints these notaries, in the place of those of any roster with a lower serial number.
    pub fn sign(network: &Network, agency: &SecretKey, serial: u64, members: &[Member]) -> Result<Self, RosterError> {
        if !SIZES.contains(&members.len()) {
            return Err(RosterError::Size(members.len()));
        }
        let mut names = BTreeSet::new();
        for name in members.iter().flat_map(|member| [member.address.to_string(), member.host.clone()]) {
            if let Some(repeated) = names.replace(name) {
                return Err(RosterError::Repeated(repeated));
            }
        }
        Ok(Self(Signed::new(network, agency, Appointment { serial, members: members.iter().cloned().collect() })))
    }

    /// Its serial number.
    pub fn serial(&self) -> u64 {
        self.0.serial
    }

    /// Its notaries.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.0.members.iter()
    }

    /// How many of them must store each entry.
    pub fn quorum(&self) -> usize {
        self.witnesses().must_store
    }

    /// As the gateways keep it.
    pub(super) fn encode(&self) -> EncodedRoster {
        EncodedRoster { serial: self.serial(), bytes: postcard::to_stdvec(self).expect("plain data always serialises") }
    }

    /// None unless the agency has signed it.
    pub(super) fn decode(network: &Network, encoded: &EncodedRoster) -> Option<Self> {
        postcard::from_bytes::<Self>(&encoded.bytes).ok().filter(|roster| roster.is_authentic(network))
    }

    /// The earlier is the less. Two with one serial number go by their members, so that all ledgers agree.
    pub(super) fn cmp_age(&self, other: &Self) -> Ordering {
        self.0.statement.cmp(&other.0.statement)
    }

    pub(super) fn contains(&self, member: &Member) -> bool {
        self.0.members.contains(member)
    }

    pub(super) fn witnesses(&self) -> WitnessSet<&Member> {
        WitnessSet::of_notaries(self.members())
    }

    pub(super) fn is_authentic(&self, network: &Network) -> bool {
        self.0.is_signed_by(network, network.agency())
    }
}

impl Rosters {
    /// Reads the text of a roster's file, and checks the agency's signatures.
    pub fn from_json(network: &Network, json: &[u8]) -> Result<Self, RosterError> {
        let read = |RosterText { serial, notaries, signature }| {
            let members = notaries.iter().map(|text| text.parse()).collect::<Result<_, _>>()?;
            let roster = Roster(Signed { statement: Appointment { serial, members }, signature: Signature(signature) });
            if roster.is_authentic(network) { Ok(roster) } else { Err(RosterError::NotSigned) }
        };
        let FileText { latest, earlier, forgotten_before } =
            serde_json::from_slice(json).map_err(RosterError::Malformed)?;
        let earlier = earlier.into_iter().map(read).collect::<Result<_, _>>()?;
        Ok(Self { latest: read(latest)?, earlier, forgotten_before })
    }

    /// The text of their file.
    pub fn to_json(&self) -> String {
        let text = |roster: &Roster| RosterText {
            serial: roster.serial(),
            notaries: roster.members().map(Member::to_string).collect(),
            signature: roster.0.signature.0,
        };
        let earlier = self.earlier.iter().map(text).collect();
        let file = FileText { latest: text(&self.latest), earlier, forgotten_before: self.forgotten_before };
        serde_json::to_string_pretty(&file).expect("plain data always serialises") + "\n"
    }

    /// All of them, oldest first.
    pub fn all(&self) -> impl Iterator<Item = &Roster> {
        self.earlier.iter().chain([&self.latest])
    }
}

impl From<Roster> for Rosters {
    fn from(latest: Roster) -> Self {
        Self { latest, earlier: Vec::new(), forgotten_before: None }
    }
}

impl FromStr for Member {
    type Err = RosterError;

    fn from_str(text: &str) -> Result<Self, RosterError> {
        if let Some((address, host)) = text.split_once('@')
            && let Ok(address) = address.parse()
            && let Some((name, port)) = host.rsplit_once(':')
            && !name.is_empty()
            && port.parse::<std::num::NonZeroU16>().is_ok()
        {
            return Ok(Self { address, host: host.into() });
        }
        Err(RosterError::BadMember(text.into()))
    }
}

impl fmt::Display for Member {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}@{}", self.address, self.host)
    }
}
