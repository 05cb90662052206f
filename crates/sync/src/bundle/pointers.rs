//! How a bundle writes the name of a block: an account, and then one of its entries or a place near the last one named.

use kestrel_coder::{Bit, Bodies, Coder, Number};

use super::Error;
use super::contents::{Place, Pointer, first_entries};
use super::format::{Budget, bytes};

#[derive(Default)]
pub(super) struct Pointers {
    first_entries: Vec<u32>,
    /// The sequence number last named in each account.
    last_seq: Vec<u32>,
    is_entry: Bit,
    is_whole: Bit,
    same_account: Bit,
    last_account: u32,
    gaps: Number,
    /// For an account that has not been named yet, and for one that has.
    seqs: [Number; 2],
}

impl Pointers {
    pub fn new(bodies: &Bodies) -> Self {
        Self { first_entries: first_entries(bodies), last_seq: vec![0; bodies.accounts as usize], ..Self::default() }
    }

    /// The segment that starts at entry `start` follows a block that the reader holds, or an earlier entry of its
    /// account.
    pub fn base(&mut self, coder: &mut impl Coder, account: u32, start: u32, base: &mut Pointer) -> Result<(), Error> {
        self.within(coder, account.into(), start, base)
    }

    /// A block that is not an entry, in any account.
    pub fn source(&mut self, coder: &mut impl Coder, source: &mut Pointer) -> Result<(), Error> {
        let account = source.place().unwrap_or_default().account;
        if !self.same_account.code(coder, account == self.last_account) {
            self.last_account = coder.below(self.last_seq.len().max(1) as u64, account.into()) as u32;
        }
        self.within(coder, self.last_account.into(), 0, source)
    }

    /// Any blocks, in order of account.
    pub fn heads<C: Coder>(
        &mut self,
        coder: &mut C,
        budget: &mut Budget,
        heads: &mut Vec<Pointer>,
        heap_each: usize,
    ) -> Result<(), Error> {
        let mut account = 0u64;
        budget.list(coder, heads, heap_each, |coder, _, head| {
            let gap = if C::READS { 0 } else { u64::from(head.account(&self.first_entries)) - account };
            account = account.saturating_add(self.gaps.code(coder, gap));
            self.within(coder, account, u32::MAX, head)
        })
    }

    /// A block of `account`. If it is an entry, it is one below `limit`.
    fn within(&mut self, coder: &mut impl Coder, account: u64, limit: u32, pointer: &mut Pointer) -> Result<(), Error> {
        let account = usize::try_from(account).ok().filter(|at| *at < self.last_seq.len()).ok_or(Error::Corrupt)?;
        let last = &mut self.last_seq[account];
        let entries = self.first_entries[account]..self.first_entries[account + 1].min(limit);
        let offset = if let Pointer::Entry(entry) = pointer { Some(entry.saturating_sub(entries.start)) } else { None };
        if !entries.is_empty() && self.is_entry.code(coder, offset.is_some()) {
            *pointer =
                Pointer::Entry(entries.start + coder.below(entries.len() as u64, offset.unwrap_or(0).into()) as u32);
            return Ok(());
        }

        let distance = pointer.place().unwrap_or_default().seq.wrapping_sub(*last);
        *last = match *last {
            0 => self.seqs[0].code(coder, distance.into()) as u32,
            _ => last.wrapping_add(self.seqs[1].code_signed(coder, (distance as i32).into()) as u32),
        };
        let place = Place { account: account as u32, seq: *last };
        *pointer = if self.is_whole.code(coder, matches!(pointer, Pointer::Whole(..))) {
            let mut hash = if let Pointer::Whole(_, hash) = pointer { hash.clone() } else { Box::default() };
            bytes(coder, &mut hash.0);
            Pointer::Whole(place, hash)
        } else {
            Pointer::First(place)
        };
        Ok(())
    }
}
