//! Which accounts changed above the cut, and the heights of those that are suspects.
//!
//! Each end asks about half of the accounts, so that both directions of the link carry half of the bytes. It sends a
//! flag for each. The *answer* has the other end's flags for the same accounts, and its heights where both are set. The
//! *reply* gives the asker's own heights for those, coded against the answer's. All three are range coded.
//!
//! When little has changed, trips cost more than bytes. Then one end asks about all accounts, and gives its heights
//! with its flags. An answer or a reply that would be about no account is not sent.

use kestrel_coder::{Bit, Coder, Number, Reader, Writer};
use kestrel_lattice::{BlockStore, Lattice, Ref};
use serde::{Deserialize, Serialize};

use super::cut::Cut;
use super::findings::Findings;
use super::forks::Suspect;
use super::frame::Prefix;
use super::iblt::Found;
use super::view::{Part, View};
use super::{Asker, Error};

pub(super) struct Heights {
    asks: Asks,
    cut: u32,
    slots: Vec<Slot>,
    peer_only: Vec<u64>,
}

/// Which accounts an end asks about. The peer asks about the others.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Asks {
    All,
    Nothing,
    /// Whether about those whose prefix is even, and whether about the odd. Heights come only in the reply.
    Part([bool; 2]),
}

/// What an end has above the cut.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Changed {
    /// For its share of its own list, which the peer will know by the time it reads them.
    flags: Vec<u8>,
    newcomers: Vec<Prefix>,
}

#[derive(Clone, Copy)]
struct Slot {
    base: Base,
    we_changed: bool,
    they_changed: bool,
    /// The height of the base, if that is the same at both ends, or else 0.
    base_height: u32,
    ours: u32,
    theirs: u32,
}

/// How a slot's base compares with the peer's.
#[derive(Clone, Copy, PartialEq)]
enum Base {
    Same,
    Different,
    OnlyOurs,
}

impl Heights {
    /// Also returns the prefix and the fingerprint of each slot in the base.
    pub fn above(lattice: &Lattice<impl BlockStore>, view: &View, asks: Asks, cut: Cut) -> (Self, Vec<(u64, u64)>) {
        let (mut slots, mut base) = (Vec::with_capacity(view.len()), Vec::with_capacity(view.len()));
        for slot in 0..view.len() {
            let ours = view.height(lattice, slot);
            if cut.lists_newcomers && view.is_newcomer(lattice, slot, cut.blocks) {
                slots.push(Slot::new(Base::OnlyOurs, ours));
            } else {
                let Part { fingerprint, height: base_height, is_whole } = view.base(lattice, slot, cut.blocks);
                slots.push(Slot { we_changed: !is_whole, base_height, ..Slot::new(Base::Same, ours) });
                base.push((view.prefix(slot), fingerprint));
            }
        }
        (Self { asks, cut: cut.blocks, slots, peer_only: Vec::new() }, base)
    }

    /// For when the lists of accounts were compared and the bases were not: every account that both have is a suspect.
    pub fn without_base(lattice: &Lattice<impl BlockStore>, view: &View, asks: Asks, found: Found) -> Self {
        let slot = |slot| Slot::new(Base::Different, view.height(lattice, slot));
        let mut heights = Self { asks, cut: 0, slots: (0..view.len()).map(slot).collect(), peer_only: Vec::new() };
        heights.mark_bases(view, found);
        heights
    }

    pub fn changed(&self, view: &View) -> Changed {
        let (mut writer, mut flags) = (Writer::new(), Flags::of(self.asks));
        for slot in self.asks.slots(view).map(|slot| &self.slots[slot]) {
            flags.code(&mut writer, slot.we_changed.then(|| (slot.ours - slot.base_height).into()));
        }
        let newcomers = (0..view.len()).filter(|slot| self.slots[*slot].base == Base::OnlyOurs);
        let newcomers = newcomers.map(|slot| view.prefix(slot).to_be_bytes()).collect();
        Changed { flags: writer.finish(), newcomers }
    }

    /// Takes in how the bases differ, and with that the peer's flags.
    pub fn learn(&mut self, view: &View, mut found: Found, theirs: &Changed) -> Result<(), Error> {
        found.only_theirs.extend(theirs.newcomers.iter().copied().map(u64::from_be_bytes));
        self.mark_bases(view, found);
        let (mut reader, mut flags) = (Reader::new(&theirs.flags), Flags::of(self.asks.other()));
        let mut peer_only = self.peer_only.iter().filter(|prefix| !self.asks.about(**prefix)).peekable();
        for index in self.asks.other().slots(view) {
            while peer_only.next_if(|prefix| **prefix < view.prefix(index)).is_some() {
                flags.code(&mut reader, None);
            }
            let slot = &mut self.slots[index];
            let growth = if slot.base == Base::OnlyOurs { None } else { flags.code(&mut reader, None) };
            slot.they_changed = growth.is_some();
            if let Some(growth) = growth.filter(|_| slot.base == Base::Same) {
                slot.theirs = height(i128::from(slot.base_height) + i128::from(growth))?;
            }
        }
        Ok(reader.check()?)
    }

    pub fn awaits_answer(&self) -> bool {
        self.asks != Asks::Nothing
    }

    pub fn awaits_reply(&self, view: &View) -> bool {
        self.asks.other().slots(view).any(|slot| self.slots[slot].needs_reply(self.asks.other()))
    }

    pub fn answer(&self, view: &View) -> Option<Vec<u8>> {
        let (mut writer, mut changed, mut growth) = (Writer::new(), [Bit::default(); 2], Number::default());
        for slot in self.asks.other().slots(view).map(|slot| &self.slots[slot]) {
            if slot.base == Base::Same {
                changed[usize::from(slot.they_changed)].code(&mut writer, slot.we_changed);
            }
            if slot.is_suspect() {
                growth.code(&mut writer, (slot.ours - slot.base_height).into());
            }
        }
        (self.asks != Asks::All).then(|| writer.finish())
    }

    /// Reads the peer's answer, and writes our reply if it needs one.
    pub fn reply(&mut self, view: &View, answer: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        let (mut reader, mut changed, mut growth) = (Reader::new(answer), [Bit::default(); 2], Number::default());
        let (mut writer, mut lead) = (None, Lead::default());
        for slot in self.asks.slots(view) {
            let slot = &mut self.slots[slot];
            if slot.base == Base::Same {
                slot.they_changed = changed[usize::from(slot.we_changed)].code(&mut reader, false);
            }
            if slot.is_suspect() {
                slot.theirs = height(i128::from(slot.base_height) + i128::from(growth.code(&mut reader, 0)))?;
            }
            if slot.needs_reply(self.asks) {
                lead.code(writer.get_or_insert_with(Writer::new), slot.base_height, slot.theirs, slot.ours);
            }
        }
        reader.check()?;
        Ok(writer.map(Writer::finish))
    }

    pub fn read_reply(&mut self, view: &View, reply: &[u8]) -> Result<(), Error> {
        let (mut reader, mut lead) = (Reader::new(reply), Lead::default());
        for slot in self.asks.other().slots(view) {
            let slot = &mut self.slots[slot];
            if slot.needs_reply(self.asks.other()) {
                slot.theirs = height(lead.code(&mut reader, slot.base_height, slot.ours, slot.ours))?;
            }
        }
        Ok(reader.check()?)
    }

    /// Decides every block that is not a suspect's.
    pub fn conclude(self, lattice: &Lattice<impl BlockStore>, view: &View) -> (Findings, Vec<Suspect>) {
        let mut findings = Findings::new(view.mark, self.peer_only);
        let mut suspects = Vec::new();
        findings.is_untouched = vec![false; lattice.store().addresses() as usize];
        for (index, slot) in self.slots.iter().enumerate() {
            findings.our_leads.extend(slot.our_lead().map(|height| (index, height)));
            if slot.may_be_longer_at_peer() {
                findings.their_leads.push(view.lead(index, slot.ours));
            } else {
                view.accounts(lattice, index).for_each(|account| findings.is_untouched[account.0 as usize] = true);
            }
            if slot.is_suspect() {
                let cut = (slot.base == Base::Same).then_some(self.cut);
                suspects.push(Suspect {
                    slot: index,
                    cut,
                    base_height: slot.base_height,
                    common: slot.ours.min(slot.theirs),
                });
            } else if slot.base == Base::OnlyOurs {
                findings.unshare_from(lattice, view, index, 0);
            } else if !slot.we_changed {
                continue;
            } else if view.chain(lattice, index).is_some() {
                findings.unshare_from(lattice, view, index, slot.base_height);
            } else {
                let known = findings.fork_points.len();
                for (seq, at) in view.blocks_from(lattice, index, 0).filter(|block| is_above(self.cut, *block)) {
                    let follows_base = lattice.fields(at).prev.is_some_and(|prev| !findings.is_unshared(prev));
                    findings.fork_points.extend((follows_base && seq < slot.base_height).then_some(at));
                    findings.unshare([at]);
                }
                let lowest = findings.fork_points[known..].iter().map(|at| lattice.fields(*at).seq).min();
                findings.forked.extend(lowest.map(|seq| (index, seq)));
            }
        }
        (findings, suspects)
    }

    fn mark_bases(&mut self, view: &View, mut found: Found) {
        // An account that seems to be the peer's alone may be a newcomer at one end, or at both.
        found.different.extend(found.only_theirs.extract_if(.., |prefix| view.find(*prefix).is_some()));
        for (prefixes, base) in [(found.only_ours, Base::OnlyOurs), (found.different, Base::Different)] {
            for slot in prefixes.into_iter().filter_map(|prefix| view.find(prefix)) {
                self.slots[slot] = Slot::new(base, self.slots[slot].ours);
            }
        }
        self.peer_only = found.only_theirs;
        self.peer_only.sort_unstable();
        self.peer_only.dedup();
    }
}

impl Slot {
    fn new(base: Base, ours: u32) -> Self {
        Self { base, we_changed: false, they_changed: false, base_height: 0, ours, theirs: 0 }
    }

    fn is_suspect(&self) -> bool {
        self.base == Base::Different || self.base == Base::Same && self.we_changed && self.they_changed
    }

    fn may_be_longer_at_peer(&self) -> bool {
        if self.is_suspect() { self.theirs > self.ours } else { self.they_changed }
    }

    /// The peer's height, if it finds that the slot may be longer here. It is 0 if the peer lacks the account.
    fn our_lead(&self) -> Option<u32> {
        match self.base {
            Base::OnlyOurs => Some(0),
            _ if self.is_suspect() && self.ours > self.theirs => Some(self.theirs),
            _ if !self.is_suspect() && self.we_changed => Some(self.base_height),
            _ => None,
        }
    }

    /// Whether it is a suspect whose height the asker has yet to give.
    fn needs_reply(&self, asker: Asks) -> bool {
        if asker == Asks::All { self.base == Base::Different } else { self.is_suspect() }
    }
}

impl Asks {
    pub fn of(asker: Asker, leads: bool) -> Self {
        let leaders = Self::Part([asker != Asker::Follower, asker == Asker::Leader]);
        if leads { leaders } else { leaders.other() }
    }

    fn other(self) -> Self {
        match self {
            Self::All => Self::Nothing,
            Self::Nothing => Self::All,
            Self::Part(part) => Self::Part(part.map(|asks| !asks)),
        }
    }

    fn about(self, prefix: u64) -> bool {
        self == Self::All || matches!(self, Self::Part(part) if part[prefix as usize & 1])
    }

    fn slots(self, view: &View) -> impl Iterator<Item = usize> {
        (0..view.len()).filter(move |slot| self.about(view.prefix(*slot)))
    }
}

/// Codes whether an account has changed. An end that asks about all also says how much it grew; any other says 0.
struct Flags {
    changed: Bit,
    growth: Option<Number>,
}

impl Flags {
    fn of(asker: Asks) -> Self {
        Self { changed: Bit::default(), growth: (asker == Asks::All).then(Number::default) }
    }

    fn code(&mut self, coder: &mut impl Coder, growth: Option<u64>) -> Option<u64> {
        let has_changed = self.changed.code(coder, growth.is_some());
        has_changed.then(|| self.growth.as_mut().map_or(0, |model| model.code(coder, growth.unwrap_or(0))))
    }
}

/// Codes a height by the peer's, or by the base's if that is nearer: an end that is far behind has hardly moved.
#[derive(Default)]
struct Lead {
    is_low: Bit,
    growth: Number,
    lead: Number,
}

impl Lead {
    fn code(&mut self, coder: &mut impl Coder, base_height: u32, known: u32, height: u32) -> i128 {
        let (growth, lead) = (height - base_height, i64::from(height) - i64::from(known));
        if self.is_low.code(coder, i64::from(growth) < -lead) {
            i128::from(base_height) + i128::from(self.growth.code(coder, growth.into()))
        } else {
            i128::from(known) + i128::from(self.lead.code_signed(coder, lead))
        }
    }
}

/// An account that is held has its `open` at least.
fn height(read: i128) -> Result<u32, Error> {
    u32::try_from(read).ok().filter(|height| *height > 0).ok_or(Error::Malformed)
}

/// Whether a block is outside the base.
pub(super) fn is_above(cut: u32, (seq, at): (u32, Ref)) -> bool {
    seq > 0 && at.0 >= cut
}
