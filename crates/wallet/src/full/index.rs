//! Numbers one account's payments in a lattice.
//!
//! The lattice has no index by payee, and a phone that nobody looks at should not pay for one. So this is built on
//! demand, a slice at a time, from her own chain and the sends that nobody has claimed. Afterwards it looks only at new
//! blocks.

use std::collections::BTreeMap;

use kestrel_lattice::{Acct, BlockId, BlockStore, Lattice, LocalBody, Purpose, Ref};

use super::backlog::Backlog;
use crate::Listing;

#[derive(Default)]
pub(super) struct Index {
    /// By its number, which is its order of arrival: each payment's send or mint.
    pub payments: Vec<Ref>,
    /// The refunds among those, by their sale.
    pub refunds: BTreeMap<BlockId, Vec<Ref>>,
    /// Those of the blocks held at the first look that concern her, until they have been looked at.
    backlog: Backlog,
    /// Every other block below this has been looked at. None before the first look.
    scanned: Option<u32>,
    /// The owner's highest sequence number among them.
    height: u32,
    /// [`Lattice::verdict_resets`] and the write-offs so far. After either, even a final payment may have changed.
    resets: u32,
}

impl Index {
    /// Looks at up to `most` more blocks.
    pub fn scan(&mut self, lattice: &Lattice<impl BlockStore>, owner: Acct, most: u32) -> Listing {
        // An amended write-off makes a settled loss a debt again.
        let resets = lattice.verdict_resets().wrapping_add(lattice.write_offs_set());
        let mut listing = Listing { is_reset: self.resets != resets, ..Listing::default() };
        self.resets = resets;
        let from = *self.scanned.get_or_insert(lattice.len());
        let blocks = self.backlog.next_slice(lattice, owner, from, most).unwrap_or_else(|| {
            let end = lattice.len().min(from.saturating_add(most));
            (self.scanned, listing.is_complete) = (Some(end), end == lattice.len());
            lattice.refs(from..end).collect()
        });
        for at in blocks {
            let fields = lattice.fields(at);
            if fields.account == owner {
                self.height = self.height.max(fields.seq);
            }
            let turn = match fields.body {
                LocalBody::Send { .. } | LocalBody::Mint { .. } if fields.account == owner => fields.seq,
                LocalBody::Send { to, .. } if to == owner => self.height,
                _ => continue,
            };
            if let Some(Purpose::Refunds(sale)) = lattice.purpose(at) {
                self.refunds.entry(sale).or_default().push(at);
            }
            listing.payments.push((self.payments.len() as u32, turn));
            self.payments.push(at);
        }
        listing
    }
}
