//! Bugs that the tests switch on, to show that the checks of the crate's four invariants can fail.
//!
//! **Invariant.** Without the feature `planted`, none of them can be switched on.

/// A way to break an invariant.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Bug {
    /// Breaks 1: each widening sends the whole ask again.
    ResendsAsk,
    /// Breaks 2: a device sends without credit.
    IgnoresCredit,
    /// Breaks 3: a relay passes an ask to a second neighbour when the first is late.
    Hedges,
    /// Breaks 3: a relay passes a widened ask on without counting the link.
    KeepsRadius,
    /// Breaks 4: a distance passes for a heartbeat.
    TrustsDistance,
    /// Breaks 4: a wallet is not told of silence while a distance is claimed.
    WaitsOnClaim,
}

#[cfg(feature = "planted")]
thread_local! {
    static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
}

impl Bug {
    /// Switches it on for all devices on this thread.
    #[cfg(feature = "planted")]
    pub fn plant(self) {
        PLANTED.set(Some(self));
    }

    #[cfg(feature = "planted")]
    pub(crate) fn is_planted(self) -> bool {
        PLANTED.get() == Some(self)
    }

    #[cfg(not(feature = "planted"))]
    pub(crate) fn is_planted(self) -> bool {
        false
    }
}
