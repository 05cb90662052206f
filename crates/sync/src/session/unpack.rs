//! From a bundle's bytes into the lattice: decode, resolve its names, verify, and admit.

use kestrel_lattice::{Address, BlockStore, Ref, StoredProof};

use super::job::{Job, Outcome, Permit};
use super::{Context, Output};
use crate::Peer;
use crate::bundle::{Admission, Admitted, Checked, Decoded, Error, Verified};
use crate::transfer::BundleId;

/// What a full disk refuses stays in memory, at about 200 bytes a block. So no more than this goes in as one piece.
const MOST_AT_ONCE: usize = 1 << 18;

/// A bundle on its way in.
pub(super) struct Incoming {
    pub origin: Origin,
    /// Whose budget pays for it: its sender, or its packer.
    pub key: Address,
    /// How many blocks it has, once it is decoded, and how many the lattice had before it began to go in.
    pub blocks: usize,
    pub held_before: u32,
    /// The accounts that had no room for it under their caps.
    pub capped: Vec<Address>,
}

impl Incoming {
    pub fn transfer(&self) -> Option<BundleId> {
        if let Origin::Transfer(id, _) = self.origin { Some(id) } else { None }
    }
}

pub(super) enum Origin {
    Inline(Peer),
    Transfer(BundleId, #[expect(dead_code, reason = "it is held, and not read")] Permit),
    /// An earlier run began to admit it.
    Resumed(#[expect(dead_code, reason = "it is held, and not read")] Permit),
}

/// How far a bundle has got.
#[allow(clippy::large_enum_variant, reason = "it is only ever boxed")]
pub(super) enum Step {
    Decoded(Incoming, Result<Decoded, Error>),
    Checked(Incoming, Result<Checked, Error>),
    /// The next slice is due.
    Admitting(Incoming),
    /// That peer's repair was false.
    Unrepaired(super::repair::Case, Peer),
}

/// What the caller is to do next about a bundle.
pub(super) enum Next {
    /// Nothing: a job has it.
    Wait,
    /// The same, and part of it is in the lattice.
    WaitPartlyAdmitted(Box<Admission>),
    Done(Incoming, Result<Admitted, Error>),
}

pub(super) fn start<S: BlockStore>(cx: &mut Context<S>, origin: Origin, key: Address, bytes: Vec<u8>) {
    let incoming = Incoming { origin, key, blocks: 0, held_before: 0, capped: Vec::new() };
    let threads = 1 + bytes.len() / 8192;
    cx.out.push(Output::Run(Job::new(threads, move || {
        Outcome::Unpack(Step::Decoded(incoming, Decoded::decode(&bytes)))
    })));
}

pub(super) fn resolve<S: BlockStore>(cx: &mut Context<S>, mut incoming: Incoming, decoded: Decoded) -> Next {
    incoming.blocks = decoded.blocks();
    match decoded.resolve(cx.lattice) {
        Ok(resolved) if cx.budgets.affords(cx.clock.now(), cx.lattice, &incoming.key, resolved.load(&incoming.key)) => {
            let threads = 1 + incoming.blocks / 64;
            cx.out.push(Output::Run(Job::new(threads, || Outcome::Unpack(Step::Checked(incoming, resolved.verify())))));
            Next::Wait
        }
        Ok(_) => Next::Done(incoming, Err(Error::OverBudget)),
        Err(error) => Next::Done(incoming, Err(error)),
    }
}

/// Admits a small bundle whole, and a large one's first slice. Part of a bundle leaves some heads without their proofs,
/// so `keep` is then to make the rest durable. If it cannot, all of the bundle goes in now, or none if it is very large.
pub(super) fn admit<S: BlockStore>(
    cx: &mut Context<S>,
    mut incoming: Incoming,
    verified: Verified,
    is_carried: bool,
    keep: impl FnOnce(&mut S, BundleId, &Admission) -> bool,
) -> Next {
    // Asked again, since another bundle of this key may have been admitted while this one was checked.
    if !cx.budgets.affords(cx.clock.now(), cx.lattice, &incoming.key, verified.load(&incoming.key)) {
        return Next::Done(incoming, Err(Error::OverBudget));
    }
    incoming.held_before = cx.lattice.len();
    let reserves = if is_carried { Some((&mut cx.budgets.reserves, cx.clock.now())) } else { None };
    let mut admission = match verified.begin_with_reserves(cx.lattice, reserves) {
        Ok(admission) => admission,
        Err(error) => return Next::Done(incoming, Err(error)),
    };
    for account in admission.capped() {
        tracing::warn!(%account, "left out an account's blocks, since it has no room under its caps");
        cx.budgets.capped.add(cx.clock.now(), account);
        incoming.capped.push(account);
    }
    if admission.capped().next().is_some() {
        // The bundle's token is not given back, or its packer could make a phone unpack floods without a pause.
        cx.budgets.bundles.spend(cx.clock.now(), incoming.key, 1);
    }
    let admitted = match incoming.origin {
        Origin::Inline(_) | Origin::Resumed(_) => admission.complete(cx.lattice).map(Some),
        Origin::Transfer(id, _) if incoming.blocks > MOST_AT_ONCE => {
            if keep(cx.lattice.store_mut(), id, &admission) {
                admission.advance(cx.lattice, cx.config.slice_blocks)
            } else {
                Err(Error::NoRoom)
            }
        }
        Origin::Transfer(id, _) => match admission.advance(cx.lattice, cx.config.slice_blocks) {
            Ok(None) if !keep(cx.lattice.store_mut(), id, &admission) => admission.complete(cx.lattice).map(Some),
            admitted => admitted,
        },
    };
    after_slice(cx, incoming, admission, admitted)
}

pub(super) fn admit_slice<S: BlockStore>(cx: &mut Context<S>, incoming: Incoming, mut admission: Admission) -> Next {
    let admitted = admission.advance(cx.lattice, cx.config.slice_blocks);
    after_slice(cx, incoming, admission, admitted)
}

fn after_slice<S: BlockStore>(
    cx: &mut Context<S>,
    incoming: Incoming,
    admission: Admission,
    admitted: Result<Option<Admitted>, Error>,
) -> Next {
    let Some(result) = admitted.transpose() else {
        cx.out.push(Output::Run(Job::yielding(Outcome::Unpack(Step::Admitting(incoming)))));
        return Next::WaitPartlyAdmitted(Box::new(admission));
    };
    cx.budgets.charge(cx.clock.now(), cx.lattice, incoming.key, incoming.held_before);
    Next::Done(incoming, result)
}

/// The heads that a small bundle has just brought, if they are few and plain enough for the gossip to pass on.
pub(super) fn news<S: BlockStore>(cx: &Context<S>, incoming: &Incoming, admitted: Admitted) -> Option<Vec<Ref>> {
    let (lattice, new) = (&*cx.lattice, (incoming.held_before..cx.lattice.len()).map(Ref));
    // Gossip of a block under an aggregate signature would bring the whole aggregate with it, each time.
    let is_aggregated = |at| matches!(lattice.stored_proof(at), Some(StoredProof::Aggregated(_)));
    let is_few = admitted.blocks + admitted.checkpoints <= cx.config.gossip_blocks && !new.clone().any(is_aggregated);
    is_few.then(|| new.filter(|at| lattice.stored_proof(*at).is_some() || lattice.record(*at).seq == 0).collect())
}
