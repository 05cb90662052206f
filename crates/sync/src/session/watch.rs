//! When a difference between two digests is worth a round.
//!
//! At a peak the digests never meet. Between phones, a round now and then is the only check. But the ledger has sixty
//! links, and each round stops its signing for a tenth of a second or more. On an uplink there is a better sign: a block
//! that the gossip has dropped is a block that does not become final.

use std::time::Duration;

use kestrel_lattice::{BlockStore, Lattice};

use crate::Role;

/// Live news has arrived, or is lost, once neither digest has moved for this long,
const STILL: Duration = Duration::from_secs(2);
/// or for this long on an uplink, where a payment takes four seconds to come back anchored.
const STILL_ON_UPLINK: Duration = Duration::from_secs(6);
/// Rounds on a busy mesh mostly find what is on its way, and fetch it twice.
const BUSY: Duration = Duration::from_secs(45);
/// A block that is not final after this long has been lost on the way, or waits for one that has.
const OVERDUE: Duration = Duration::from_secs(20);

pub(super) enum Watch {
    Mesh,
    /// The oldest block that is not final yet, since when it has been that, and whether one was overdue.
    Gateway {
        oldest: Option<(u32, Duration)>,
        is_overdue: bool,
    },
    /// It leaves this to the gateway, which sees the same two digests.
    Ledger,
}

impl Watch {
    pub fn between(ours: Role, theirs: Role) -> Self {
        match (ours.controls_admission(), theirs.controls_admission()) {
            (true, false) => Self::Ledger,
            (false, true) => Self::Gateway { oldest: None, is_overdue: false },
            _ => Self::Mesh,
        }
    }

    /// Call it often.
    pub fn look<S: BlockStore>(&mut self, now: Duration, lattice: &Lattice<S>) {
        let Self::Gateway { oldest, is_overdue } = self else { return };
        let (end, (from, since)) = (lattice.len(), oldest.unwrap_or((lattice.len(), now)));
        let open = lattice.refs(from.min(end)..end).find(|at| !lattice.status(*at).is_final).map(|at| at.0);
        let is_stuck = open == Some(from);
        if is_stuck && now >= since + OVERDUE {
            // One round covers all that is here, and a block that can never be final is worth no second.
            (*oldest, *is_overdue) = (Some((end, now)), true);
        } else if !is_stuck {
            *oldest = Some((open.unwrap_or(end), now));
        }
    }

    /// A round begins.
    pub fn clear(&mut self) {
        if let Self::Gateway { is_overdue, .. } = self {
            *is_overdue = false;
        }
    }

    /// The digests differ. They have stood `still` for so long, if at all, and have been `apart` for so long.
    pub fn calls_for_round(&self, still: Option<Duration>, apart: Duration, held: u32) -> bool {
        let is_long = apart >= BUSY + Duration::from_secs(u64::from(held) / 250_000);
        match self {
            Self::Mesh => still >= Some(STILL) || is_long,
            Self::Gateway { is_overdue, .. } => still >= Some(STILL_ON_UPLINK) || *is_overdue,
            Self::Ledger => false,
        }
    }
}
