//! Heavy work, which the device hands to its shell, and the permit that bounds its memory.

use std::sync::Arc;

use super::{carry, pack, unpack};

/// Work that owns its input, so that it can run on any thread. Give the result to [`super::Sessions::finish`].
pub struct Job {
    threads: usize,
    work: Box<dyn FnOnce() -> Outcome + Send>,
}

/// What a job came to.
pub struct Finished(pub(super) Box<Outcome>);

#[allow(clippy::large_enum_variant, reason = "it is only ever boxed")]
pub(super) enum Outcome {
    Pack(pack::Step),
    Unpack(unpack::Step),
    Carry(carry::Step),
    /// The answer to a peer's repair request with this number.
    Repair(crate::Peer, u32, crate::bundle::Repair),
}

impl Job {
    pub(super) fn new(threads: usize, work: impl FnOnce() -> Outcome + Send + 'static) -> Self {
        Self { threads, work: Box::new(work) }
    }

    /// A job with nothing to do. It sends the next slice of a long task to the back of the device's queue.
    pub(super) fn yielding(outcome: Outcome) -> Self {
        Self::new(1, || outcome)
    }

    /// About how many threads it could keep busy for long enough to be worth starting them.
    pub fn useful_threads(&self) -> usize {
        self.threads
    }

    /// Does the work, which can take many seconds.
    pub fn run(self) -> Finished {
        Finished(Box::new((self.work)()))
    }
}

/// A phone has memory to pack or unpack one large bundle at a time. This hands out the right to.
#[derive(Default)]
pub(super) struct Permits(Arc<()>);

/// It travels with the bundle from job to job, and dropping it gives it back.
pub(super) struct Permit(#[expect(dead_code, reason = "it is only counted")] Arc<()>);

impl Permits {
    pub fn acquire(&self) -> Option<Permit> {
        (Arc::strong_count(&self.0) == 1).then(|| Permit(self.0.clone()))
    }
}
