//! The lattice's state as bytes, so that a start need not replay the whole store.
//!
//! A snapshot is of one moment, but the lattice goes on while it is taken. All but the accounts is encoded at once.
//! They follow in slices, and one that is about to change is encoded first.

use std::collections::BTreeSet;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Account, Lattice};
use crate::{Acct, BlockStore, Ref};

/// Raise this whenever the state, its encoding or the rule changes. A snapshot of another version is ignored.
const VERSION: u32 = 13;

/// A snapshot that is being taken.
pub(super) struct Snapshotting {
    /// For each account that there was at its moment, whether it has been encoded.
    is_encoded: Vec<bool>,
    /// All accounts below this have been.
    next: usize,
    out: Vec<u8>,
}

impl Snapshotting {
    /// Encodes an account, unless that has been done or it is newer than the snapshot.
    #[inline(never)]
    pub fn preserve(&mut self, number: Acct, account: &Account) {
        let Some(is_encoded @ false) = self.is_encoded.get_mut(number.0 as usize) else { return };
        *is_encoded = true;
        put(&mut self.out, &(number, account, account.chain.sparse, account.chain.in_order));
        put_ascending(&mut self.out, account.chain.refs.iter().map(|at| at.0));
    }
}

impl<S: BlockStore> Lattice<S> {
    /// Begins a snapshot of this moment, and returns its first bytes. The lattice must be up to date.
    pub fn begin_snapshot(&mut self) -> Vec<u8> {
        // Naming every field makes whoever adds one decide what a snapshot does with it.
        let Self {
            network: _,
            store,
            accounts,
            by_prefix: _,
            payees: _,
            new_payees: _,
            first_unnamed: _,
            statuses,
            others,
            other_counts: _,
            orphans,
            claims,
            to_review,
            unsettled_receives,
            unsettled_of_held: _,
            liens,
            withheld,
            rewound,
            unanchored: _,
            past_close,
            conflicted,
            repeaters,
            conflict_revision: _,
            refusals: _,
            disputes: _,
            succession,
            write_off: _,
            write_offs_set: _,
            checkpoints,
            named: _,
            enforced,
            void: _,
            minted,
            settled_minted,
            visits: _,
            repeats: _,
            late_proofs: _,
            merge: _,
            bulk: _,
            snapshotting,
        } = self;
        assert!(to_review.is_empty() && rewound.is_empty(), "a snapshot is of a lattice that is up to date");
        let mut out = Vec::new();
        put(&mut out, &(VERSION, store.checkpoints(), accounts.len()));
        put(&mut out, &(others, orphans, unsettled_receives, conflicted, repeaters, minted));
        put(&mut out, &(liens, withheld, settled_minted, past_close));
        put(&mut out, &(succession, enforced));
        statuses.encode(&mut out);
        claims.encode(&mut out);
        checkpoints.encode(&mut out);
        *snapshotting = Some(Snapshotting { is_encoded: vec![false; accounts.len()], next: 0, out: Vec::new() });
        out
    }

    /// The next bytes of the snapshot, for about the work of so many blocks, and whether they are the last.
    /// None if no snapshot is being taken.
    pub fn continue_snapshot(&mut self, blocks: usize) -> Option<(Vec<u8>, bool)> {
        let snapshotting = self.snapshotting.as_mut()?;
        let (mut work, end) = (0, snapshotting.is_encoded.len());
        while snapshotting.next < end && work < blocks {
            let account = &self.accounts[snapshotting.next];
            snapshotting.preserve(Acct(snapshotting.next as u32), account);
            snapshotting.next += 1;
            work += 1 + account.chain.refs.len() / 64;
        }
        let out = std::mem::take(&mut snapshotting.out);
        Some((out, self.snapshotting.take_if(|it| it.next == end).is_some()))
    }

    /// Gives up any snapshot that is being taken.
    pub fn cancel_snapshot(&mut self) {
        self.snapshotting = None;
    }

    /// Takes the state of the store's snapshot, and returns how many checkpoints that has seen.
    /// If there is none that this version can read, nothing changes.
    pub(super) fn restore(&mut self) -> Option<u32> {
        let bytes = &mut self.store.snapshot()?;
        take(bytes).filter(|version: &u32| *version == VERSION)?;
        let (seen, count): (u32, usize) = take(bytes)?;
        let small = take(bytes)?;
        let settlement = take(bytes)?;
        let (succession, enforced) = take(bytes)?;
        let large =
            (super::Statuses::decode(bytes)?, super::Claims::decode(bytes)?, super::Checkpoints::decode(bytes)?);
        let mut accounts: Vec<Account> = self.accounts.iter().map(|_| Account::default()).collect();
        for _ in 0..count {
            let (number, mut account, sparse, in_order): (Acct, Account, _, _) = take(bytes)?;
            account.chain = super::WinnerChain { refs: take_ascending(bytes, Ref)?, sparse, in_order };
            *accounts.get_mut(number.0 as usize)? = account;
        }
        (self.others, self.orphans, self.unsettled_receives, self.conflicted, self.repeaters, self.minted) = small;
        self.other_counts = self.others.keys().map(|(account, ..)| *account).collect();
        (self.liens, self.withheld, self.settled_minted, self.past_close) = settlement;
        (self.statuses, self.claims, self.checkpoints) = large;
        (self.succession, self.enforced) = (succession, enforced);
        let of_missing: BTreeSet<(Acct, Ref)> = self.claims.claims_of_missing().collect();
        self.unsettled_of_held = self.unsettled_receives.difference(&of_missing).copied().collect();
        if self.checkpoints.handover.is_some() {
            self.void = self.statuses.void();
        }
        self.network =
            self.network.with_handover(self.checkpoints.handover.map(|index| self.store.checkpoint(index)).as_ref());
        let those =
            |is: fn(&Account) -> bool| (0..).map(Acct).zip(&accounts).filter(move |(_, it)| is(it)).map(|it| it.0);
        self.unanchored = those(|account| account.anchored < account.chain.len()).collect();
        let mut prefixes =
            Vec::from_iter(those(|account| account.has_blocks).map(|it| (self.address(it).prefix(), it)));
        // In any other order, each would wait for its bucket to come from memory.
        prefixes.sort_unstable();
        prefixes.into_iter().for_each(|(prefix, account)| self.by_prefix.insert(prefix, account));
        self.accounts = accounts;
        Some(seen)
    }
}

pub(super) fn put(out: &mut Vec<u8>, value: &impl Serialize) {
    *out = postcard::to_extend(value, std::mem::take(out)).expect("plain data always serialises");
}

#[inline]
pub(super) fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(value)
}

/// The same bytes as [`put`] gives, in a fraction of the time.
#[inline]
pub(super) fn put_number(out: &mut Vec<u8>, mut number: u32) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// Encodes numbers by their differences. It is short if they mostly ascend.
pub(super) fn put_ascending(out: &mut Vec<u8>, numbers: impl ExactSizeIterator<Item = u32>) {
    put_number(out, numbers.len() as u32);
    numbers.fold(0, |last, number| {
        put_number(out, number.wrapping_sub(last));
        number
    });
}

pub(super) fn take_ascending<T>(bytes: &mut &[u8], wrap: impl Fn(u32) -> T) -> Option<Vec<T>> {
    let len = take::<u32>(bytes)? as usize;
    // With no room to spare, every chain would be copied when its next block is replayed.
    let (mut numbers, mut last) = (Vec::with_capacity(len.min(bytes.len()) * 9 / 8 + 4), 0u32);
    for _ in 0..len {
        last = last.wrapping_add(take(bytes)?);
        numbers.push(wrap(last));
    }
    Some(numbers)
}
