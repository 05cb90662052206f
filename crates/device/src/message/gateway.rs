//! What the ledger and its gateways tell each other.

use std::collections::BTreeMap;

use kestrel_lattice::bounded::at_most;
use kestrel_lattice::{Address, BlockId, NodeCertificate};
use kestrel_proof::Evidence;
use kestrel_sync::gossip::{Answer, Name};
use serde::{Deserialize, Serialize};

/// The most gateways in a message or in that file.
pub(crate) const MOST_GATEWAYS: usize = 4096;

/// Every key that has linked to the ledger, each with a version. The version is even while the ledger waits for that
/// gateway at a start, and odd once the operator has given it up. Of two versions, the higher is the later.
pub type GatewayList = BTreeMap<Address, u32>;

/// A roster of ten notaries with the longest host names takes half of this.
const MOST_ROSTER_BYTES: usize = 8192;

/// The agency's signed roster of the ledger's notaries. A gateway keeps it for the ledger, and does not read it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedRoster {
    /// Of two rosters, the one with the higher number is the later.
    pub serial: u64,
    /// The roster, with its signature.
    #[serde(deserialize_with = "at_most::<_, _, MOST_ROSTER_BYTES>")]
    pub bytes: Vec<u8>,
}

/// What the ledger and a gateway say to each other.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum GatewayMessage {
    /// From the ledger: add these entries to your copy of my list.
    List(#[serde(deserialize_with = "at_most::<_, _, MOST_GATEWAYS>")] Vec<(Address, u32)>),
    /// From a listening ledger: what do you hold?
    Ask {
        /// Whether the answer should include the list.
        with_list: bool,
    },
    /// The answer.
    Held {
        /// See [`GatewayAnswer::highest`].
        highest: u64,
        /// The gateway's copy of the list, if that was asked for.
        #[serde(deserialize_with = "at_most::<_, _, MOST_GATEWAYS>")]
        list: Vec<(Address, u32)>,
        /// With the list, its certificate, if it is a certified node.
        certificate: Option<NodeCertificate>,
        /// See [`GatewayAnswer::is_caught_up`].
        is_caught_up: bool,
    },
    /// From the ledger: checkpoints up to this number may cross you on a circuit. Answer for it from now on.
    Record(u64),
    /// That is durable.
    Recorded(u64),
    /// From the ledger: nothing can become final, for this reason. With none, it signs again.
    Halt(Option<Halt>),
    /// From a gateway: this chain has beaten a block that I am about to pass on.
    Rival(Evidence),
    /// From the ledger: an owner needs the signature of this block.
    WantSignature(BlockId),
    /// Here it is. A gateway that lacks it says nothing.
    Signature(Evidence),
    /// From a light gateway: I am linked to another process of the ledger too, so tell me what you do not anchor.
    WantUnanchored,
    /// From one process, and then from the gateway to the others: these chains are not anchored.
    Unanchored(Evidence),
    /// From the ledger: these notaries remember my checkpoints. Remind me, if I forget them.
    Roster(EncodedRoster),
    /// From a gateway that is uploading a bundle: the gossip's `Runs`, which would otherwise wait behind the pieces.
    Runs(Vec<(Name, Answer)>),
    /// From a gateway, unasked and once on each link: the last roster that it was given.
    KeptRoster(Option<EncodedRoster>),
}

/// Why nothing can become final. The ledger tells its gateways, so that every console can say it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Halt {
    /// This node has no link to the ledger.
    NoUplink,
    /// The ledger's notaries are new, and it has yet to hear some gateway since it started.
    AwaitsGateways,
    /// Too few of the ledger's notaries answer.
    AwaitsNotaries,
    /// The ledger's database lacks checkpoints that were released.
    Behind,
    /// The ledger's database does not answer.
    Unavailable,
    /// The ledger's disk is full.
    DiskFull,
    /// The ledger has signed one number twice.
    Equivocation,
    /// The agency has named another ledger key.
    Replaced,
}
