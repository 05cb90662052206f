//! The settled balances of an earlier checkpoint than the lattice's last.
//!
//! A settled balance is a sum: the account's mints, less its sends, plus each payment whose send and claim are both
//! anchored, less what the lien withheld. Every term is final, so blocks can be added and taken back in any order.
//! On the way a sum may be out of range, and so the arithmetic wraps.

use std::collections::BTreeMap;

use kestrel_lattice::{Acct, BlockStore, Lattice, LocalBody, Ref};

use super::heights::{Heights, slot};
use super::source;

pub(super) struct Balances {
    /// The blocks that the sums count.
    counted: Heights,
    cents: Vec<u64>,
    /// Only the agency has an entry.
    minted: BTreeMap<Acct, u64>,
}

impl Balances {
    /// Counts all that is anchored now, but only what the lien had withheld by checkpoint `number`.
    pub fn before_rewinding_to(lattice: &Lattice<impl BlockStore>, number: u64) -> Self {
        let mut cents: Vec<u64> = (0..lattice.store().addresses()).map(|it| lattice.final_balance(Acct(it))).collect();
        for (account, withheld) in lattice.withheld_between(number, u64::MAX) {
            cents[account.0 as usize] = cents[account.0 as usize].wrapping_add(withheld);
        }
        let agency = lattice.account(&lattice.network().agency().address());
        let minted = agency.into_iter().map(|agency| (agency, lattice.settled_minted())).collect();
        Self { counted: Heights::anchored(lattice), cents, minted }
    }

    pub fn get(&self, account: Acct) -> u64 {
        self.cents.get(account.0 as usize).copied().unwrap_or(0)
    }

    pub fn minted_by(&self, account: Acct) -> u64 {
        self.minted.get(&account).copied().unwrap_or(0)
    }

    /// How many of an account's blocks are counted.
    pub fn height(&self, account: Acct) -> u32 {
        self.counted.get(account)
    }

    /// Subtracts what the lien withheld in the checkpoints after `from`, up to and including `to`.
    pub fn withhold(&mut self, lattice: &Lattice<impl BlockStore>, from: u64, to: u64) {
        for (account, withheld) in lattice.withheld_between(from, to) {
            self.change(account, -(withheld as i64));
        }
    }

    /// Counts the next block of an account.
    pub fn add(&mut self, lattice: &Lattice<impl BlockStore>, at: Ref) {
        let fields = lattice.fields(at);
        self.post(lattice, at, 1);
        self.counted.set(fields.account, fields.seq + 1);
    }

    /// Stops counting the last block of an account that is counted.
    pub fn take_back(&mut self, lattice: &Lattice<impl BlockStore>, at: Ref) {
        let fields = lattice.fields(at);
        self.counted.set(fields.account, fields.seq);
        self.post(lattice, at, -1);
    }

    /// Posts a block that is not counted, with a `sign` of 1 or -1. A payment reaches its payee with whichever of its
    /// send and its claim is counted last.
    fn post(&mut self, lattice: &Lattice<impl BlockStore>, at: Ref, sign: i64) {
        let fields = lattice.fields(at);
        let cents = sign * lattice.moved(at) as i64;
        match fields.body {
            LocalBody::Open | LocalBody::Close { .. } => {}
            LocalBody::Mint { .. } => {
                let minted = self.minted.entry(fields.account).or_default();
                *minted = minted.wrapping_add_signed(cents);
                self.change(fields.account, cents);
            }
            LocalBody::Send { to, .. } => {
                self.change(fields.account, -cents);
                if lattice.claim(at).is_some_and(|claim| self.counted.includes(lattice, claim)) {
                    self.change(to, cents);
                }
            }
            LocalBody::Receive { .. } => {
                if source(lattice, at).is_some_and(|send| self.counted.includes(lattice, send)) {
                    self.change(fields.account, cents);
                }
            }
        }
    }

    fn change(&mut self, account: Acct, cents: i64) {
        let balance = slot(&mut self.cents, account);
        *balance = balance.wrapping_add_signed(cents);
    }
}
