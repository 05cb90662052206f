//! What a few blocks say beyond their entries: a purpose, or the order that makes an entry a `close`.
//!
//! These are listed apart from the bodies, so an ordinary block costs the entropy coder nothing.

use kestrel_coder::{Bit, Bodies, Coder, Entry, Number};
use kestrel_lattice::{
    Address, Amount, BlockId, BlockStore, ClosingOrder, Discharge, Hash, Lattice, Purpose, Signature,
};

use super::Error;
use super::format::bytes;
use super::graph::{Hashed, Target};

/// The entry that holds the place of a `close`. Like a `close`, a mint names no other entry and no payee.
pub(super) const CLOSE_ENTRY: Entry = Entry::Mint { amount: 1 };

/// In the place of a discharge's retry, the numbers that no retry can be stand for the other purposes that name a send.
const WAIVES: u64 = 1 << 32;
const REFUNDS: u64 = WAIVES + 1;
const UPHOLDS: u64 = WAIVES + 2;

/// What the entries from `first` to `last` say. Only a name, which a round of grants shares, may cover several.
#[derive(Debug, Clone, Copy)]
pub(super) struct Extra {
    first: u32,
    last: u32,
    says: Says,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Says {
    Purpose(Purpose),
    Close(ClosingOrder),
}

impl Default for Extra {
    fn default() -> Self {
        Self { first: 0, last: 0, says: Says::Purpose(Purpose::Name(Hash::default())) }
    }
}

impl Extra {
    /// Takes in the extra of the entries that follow, if it has the same name.
    fn absorb(&mut self, next: &Self) -> bool {
        let is_name = matches!(self.says, Says::Purpose(Purpose::Name(_)));
        let continues = is_name && next.says == self.says && next.first == self.last + 1;
        if continues {
            self.last = next.last;
        }
        continues
    }
}

/// Adds what one entry says. The list must then be put in order by [`sort`].
pub(super) fn add(extras: &mut Vec<Extra>, entry: u32, says: Says) {
    let extra = Extra { first: entry, last: entry, says };
    let is_absorbed = extras.last_mut().is_some_and(|last| last.absorb(&extra));
    if !is_absorbed {
        extras.push(extra);
    }
}

/// Puts extras in order of entry, and joins those that can be joined.
pub(super) fn sort(extras: &mut Vec<Extra>) {
    extras.sort_unstable_by_key(|extra| extra.first);
    extras.dedup_by(|next, last| last.absorb(next));
}

/// What an entry says beyond its body, given the extras in order.
pub(super) fn of(extras: &[Extra], entry: u32) -> Option<&Says> {
    let extra = extras.get(extras.partition_point(|extra| extra.last < entry))?;
    if extra.first <= entry { Some(&extra.says) } else { None }
}

/// Codes extras in order.
#[derive(Default)]
pub(super) struct Model {
    /// The entry after the last extra.
    next: u64,
    gaps: Number,
    lengths: Number,
    is_name: Bit,
    is_close: Bit,
    numbers: Number,
}

impl Model {
    pub fn code(&mut self, coder: &mut impl Coder, bodies: &Bodies, extra: &mut Extra) -> Result<(), Error> {
        let first = self.next.saturating_add(self.gaps.code(coder, u64::from(extra.first).saturating_sub(self.next)));
        let mut last = first;
        if self.is_name.code(coder, matches!(extra.says, Says::Purpose(Purpose::Name(_)))) {
            last = first.saturating_add(self.lengths.code(coder, (extra.last - extra.first).into()));
            let mut name = if let Says::Purpose(Purpose::Name(name)) = extra.says { name } else { Hash::default() };
            bytes(coder, &mut name.0);
            extra.says = Says::Purpose(Purpose::Name(name));
        } else if self.is_close.code(coder, matches!(extra.says, Says::Close(_))) {
            extra.says = Says::Close(self.order(coder, &extra.says));
        } else {
            extra.says = Says::Purpose(self.naming_send(coder, &extra.says)?);
        }

        if last >= bodies.entries.len() as u64 {
            return Err(Error::Corrupt);
        }
        (extra.first, extra.last, self.next) = (first as u32, last as u32, last + 1);
        let fits = |entry: &Entry| match extra.says {
            Says::Purpose(_) => matches!(entry, Entry::Send { .. } | Entry::Mint { .. }),
            Says::Close(_) => *entry == CLOSE_ENTRY,
        };
        if bodies.entries[first as usize..=last as usize].iter().all(fits) { Ok(()) } else { Err(Error::Corrupt) }
    }

    fn order(&mut self, coder: &mut impl Coder, says: &Says) -> ClosingOrder {
        let mut order = match says {
            Says::Close(order) => *order,
            Says::Purpose(_) => {
                ClosingOrder { heir: Address([0; 32]), last_checkpoint: 0, signature: Signature::default() }
            }
        };
        bytes(coder, &mut order.heir.0);
        order.last_checkpoint = self.numbers.code(coder, order.last_checkpoint);
        bytes(coder, &mut order.signature.0);
        order
    }

    /// Any purpose but a repayment is coded as one with a face of zero, and then a retry or the number of its kind.
    fn naming_send(&mut self, coder: &mut impl Coder, says: &Says) -> Result<Purpose, Error> {
        let (mut send, face, retry) = match says {
            Says::Purpose(Purpose::Repays { send, face }) => (*send, face.cents(), 0),
            Says::Purpose(Purpose::Discharges(discharge)) => (discharge.loser, 0, discharge.retry.into()),
            Says::Purpose(Purpose::Waives(loser)) => (*loser, 0, WAIVES),
            Says::Purpose(Purpose::Refunds(sale)) => (*sale, 0, REFUNDS),
            Says::Purpose(Purpose::Upholds(loser)) => (*loser, 0, UPHOLDS),
            _ => (BlockId::FIRST, 0, 0),
        };
        bytes(coder, &mut send.account.0);
        send.seq = self.numbers.code(coder, send.seq.into()).try_into().map_err(|_| Error::Corrupt)?;
        bytes(coder, &mut send.hash.0);
        if let Ok(face) = Amount::try_from(self.numbers.code(coder, face)) {
            return Ok(Purpose::Repays { send, face });
        }
        Ok(match self.numbers.code(coder, retry) {
            WAIVES => Purpose::Waives(send),
            REFUNDS => Purpose::Refunds(send),
            UPHOLDS => Purpose::Upholds(send),
            retry => {
                Purpose::Discharges(Discharge { loser: send, retry: retry.try_into().map_err(|_| Error::Corrupt)? })
            }
        })
    }
}

impl Hashed {
    /// Whether any of these entries is a `close` or follows one, in the bundle or in the lattice.
    pub fn is_any_past_close(&self, lattice: &Lattice<impl BlockStore>, entries: &[u32]) -> bool {
        // For each segment, its first entry that is past a `close`. A segment's base is in an earlier segment.
        let mut closed_from = vec![u32::MAX; self.segments.len()];
        for extra in self.graph.extras.iter().rev() {
            if let Says::Close(_) = extra.says {
                closed_from[self.segment_with(extra.first)] = extra.first;
            }
        }
        for (segment, &base) in self.graph.bases.iter().enumerate() {
            let follows_close = match base {
                Target::Entry(entry) => closed_from[self.segment_with(entry)] <= entry,
                Target::Outside(index) => {
                    let held = self.graph.outside[index as usize].here.or_else(|| lattice.find(&self.id(base)));
                    held.is_some_and(|at| lattice.is_past_close(at))
                }
            };
            if follows_close {
                closed_from[segment] = 0;
            }
        }
        entries.iter().any(|entry| closed_from[self.segment_with(*entry)] <= *entry)
    }
}
