//! How ids and enums are written in JSON. These names are part of the contract.

use kestrel_lattice::debts::LiabilityKind;
use kestrel_lattice::{Address, BlockId, Verdict};
use kestrel_proof::Flag;
use kestrel_wallet::history::{Advice, Direction, Stage};
use kestrel_wallet::note::RequestName;
use kestrel_wallet::page::Loss;
use kestrel_wallet::provenance::Origin;
use kestrel_wallet::{Check, Unsaved};
use serde::{Serialize, Serializer};

/// Every stage of a payment.
pub const STAGES: [Stage; 5] = [Stage::Sending, Stage::Saved, Stage::Provisional, Stage::Final, Stage::Rejected];
/// Every direction of a payment.
pub const DIRECTIONS: [Direction; 3] = [Direction::Out, Direction::In, Direction::Mint];

/// A value that clients see as a string.
pub trait Text {
    /// That string.
    fn text(&self) -> String;
}

pub(crate) fn text<S: Serializer>(value: &impl Text, out: S) -> Result<S::Ok, S::Error> {
    value.text().serialize(out)
}

pub(crate) fn optional_text<S: Serializer>(value: &Option<impl Text>, out: S) -> Result<S::Ok, S::Error> {
    value.as_ref().map(Text::text).serialize(out)
}

pub(crate) fn texts<S: Serializer>(values: &[impl Text], out: S) -> Result<S::Ok, S::Error> {
    out.collect_seq(values.iter().map(Text::text))
}

impl Text for Address {
    fn text(&self) -> String {
        self.to_string()
    }
}

impl Text for RequestName {
    fn text(&self) -> String {
        self.to_string()
    }
}

impl Text for BlockId {
    fn text(&self) -> String {
        self.to_string()
    }
}

impl Text for Verdict {
    fn text(&self) -> String {
        self.name().into()
    }
}

impl Text for Origin {
    fn text(&self) -> String {
        match self {
            Self::Clean => "clean".into(),
            Self::Untraced => "untraced".into(),
            Self::Disputed => "disputed".into(),
            Self::Flagged(flag) => Flag::name_or_good(Some(*flag)).into(),
        }
    }
}

macro_rules! names {
    ($type:ty { $($variant:ident => $name:literal),* $(,)? }) => {
        impl Text for $type {
            fn text(&self) -> String {
                match self { $(Self::$variant => $name.into()),* }
            }
        }
    };
}

names!(Direction { Out => "out", In => "in", Mint => "mint" });
names!(Advice { Accept => "accept", Wait => "wait", Risky => "risky", Refuse => "refuse", Earlier => "earlier" });
names!(Unsaved { Alone => "alone", NoRoom => "no-room", Asking => "asking" });
names!(LiabilityKind {
    Lost => "lost",
    Short => "short",
    InheritedLost => "inherited-lost",
    InheritedShort => "inherited-short",
    UnsignedLost => "unsigned-lost",
    Upheld => "upheld",
    InheritedDue => "inherited-short",
    Return => "return",
});
names!(Loss { Owed => "owed", Unpaid => "unpaid", Settled => "settled", Waived => "waived" });
names!(Stage {
    Sending => "sending",
    Saved => "saved",
    Provisional => "provisional",
    Final => "final",
    Rejected => "rejected",
});
names!(Check {
    Passed => "passed",
    Pending => "pending",
    Delayed => "delayed",
    Failed => "failed",
    Unanswered => "unanswered",
    Unchecked => "unchecked",
    Outdated => "outdated",
    MaybeClaimed => "maybe-claimed",
});
