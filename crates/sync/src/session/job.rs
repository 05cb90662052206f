//! The heavy work of a merge. A job owns its input, so it can run on any thread.

use kestrel_lattice::{Address, Enrolment, Network, SecretKey};

use super::give::Copying;
use super::plead::Case;
use crate::bundle::{Admission, Checked, Decoded, Draft, Error, Repair, RepairJob, Resolved};
use crate::transfer::{Name, Parcel, Sample};
use crate::{Config, Peer};

/// Run it, and give the result to [`super::Merge::finish`].
pub struct Job(pub(super) Box<Work>);

/// What a job came to.
pub struct Finished(pub(super) Box<Product>);

/// Who signs manifests. The ledger has no enrolment.
#[derive(Clone)]
pub(super) struct Packer {
    pub network: Network,
    pub key: SecretKey,
    pub enrolment: Option<Enrolment>,
    pub config: Config,
}

/// The talk that a bundle answers.
#[derive(Clone, Copy)]
pub(super) struct Ticket {
    pub peer: Peer,
    pub key: Address,
    /// None for a sequel.
    pub talk: Option<u32>,
    /// For a sequel, the bundle before it.
    pub follows: Option<Name>,
    pub is_heavy: bool,
    pub question: Option<blake3::Hash>,
}

/// Where a bundle came from.
#[derive(Clone, Copy)]
pub(super) enum Origin {
    Inline(Ticket, Promise),
    /// With its packer.
    Swarm(Name, Address),
}

impl Origin {
    /// Whose budget pays for it.
    pub fn key(self) -> Address {
        let (Self::Inline(Ticket { key, .. }, _) | Self::Swarm(_, key)) = self;
        key
    }
}

/// If a bundle has this many blocks, it is all that we lacked of a peer. Whether that peer was caught up.
#[derive(Clone, Copy)]
pub(super) struct Promise {
    pub blocks: u32,
    pub caught_up: bool,
}

#[allow(clippy::large_enum_variant, reason = "it is only ever boxed")]
pub(super) enum Work {
    Pack(Ticket, Draft, Sample, Box<Packer>),
    Decode(Origin, Vec<u8>),
    Verify(Origin, usize, Resolved),
    Inquire(Peer, u32, RepairJob),
    Repair(Case, Peer, Repair),
    /// Nothing to do in these two: the next slice just goes to the back of the queue.
    Pause(Name, usize, Admission),
    Copy(Copying),
}

#[allow(clippy::large_enum_variant, reason = "it is only ever boxed")]
pub(super) enum Product {
    Packed(Ticket, Packed),
    Decoded(Origin, Result<Decoded, Error>),
    Checked(Origin, usize, Result<Checked, Error>),
    Concluded(Peer, u32, Repair),
    /// The peer's answer was false.
    Unmended(Case, Peer),
    Paused(Name, usize, Admission),
    Copying(Copying),
}

pub(super) enum Packed {
    Small(Vec<u8>),
    Large(Box<Parcel>),
    TooLarge,
}

impl Job {
    /// About how many threads it could keep busy for long enough to be worth starting them.
    pub fn useful_threads(&self) -> usize {
        match &*self.0 {
            Work::Pack(_, draft, ..) => 1 + draft.blocks() / 4096,
            Work::Decode(_, bytes) => 1 + bytes.len() / 8192,
            Work::Verify(_, blocks, _) => 1 + blocks / 64,
            Work::Inquire(..) | Work::Repair(..) => usize::MAX,
            Work::Pause(..) | Work::Copy(..) => 1,
        }
    }

    /// Does the work, which can take many seconds.
    pub fn run(self) -> Finished {
        Finished(Box::new(match *self.0 {
            Work::Pack(ticket, draft, sample, packer) => {
                let Packer { network, key, enrolment, config } = *packer;
                let packed = match draft.encode_at(config) {
                    bytes if bytes.len() <= config.inline_bytes => Packed::Small(bytes),
                    bytes => Parcel::wrap(&network, &key, enrolment, sample, bytes, config.piece_bytes)
                        .map_or(Packed::TooLarge, |parcel| Packed::Large(parcel.into())),
                };
                Product::Packed(ticket, packed)
            }
            Work::Decode(origin, bytes) => Product::Decoded(origin, Decoded::decode(&bytes)),
            Work::Verify(origin, blocks, resolved) => Product::Checked(origin, blocks, resolved.verify()),
            Work::Pause(name, blocks, admission) => Product::Paused(name, blocks, admission),
            Work::Copy(copying) => Product::Copying(copying),
            Work::Inquire(peer, number, inquiry) => Product::Concluded(peer, number, inquiry.run()),
            Work::Repair(mut case, peer, mend) => match case.doubted.repair(mend) {
                Ok(()) => Product::Checked(case.origin, case.blocks, Ok(case.doubted.review())),
                Err(_) => Product::Unmended(case, peer),
            },
        }))
    }
}
