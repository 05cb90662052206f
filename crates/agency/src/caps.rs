//! The most that the agency pays from its own money for one closed account.
//!
//! The blocks cannot tell a cheat's accomplice from a victim, and a cheat can sign an accomplice any number of losing payments. So
//! the *cap* is what the account really had: its highest settled balance, so that paying the same money to oneself adds nothing;
//! and no more than reached it without passing through a cheat, so that a ring cannot count one sum for each member.

use std::collections::{BTreeMap, VecDeque};

use kestrel_lattice::debts::Debts;
use kestrel_lattice::{Acct, Address, BlockStore, Lattice, LocalBody, Ref};
use kestrel_wallet::provenance::{Horizon, Learnt, Provenance};

/// The caps of the accounts that have passed to the agency, and may have debts.
pub type Caps = BTreeMap<Address, u64>;

/// Works the caps out, a few blocks at a time. It reads only final blocks.
#[derive(Default)]
pub struct CapSearch {
    /// The last is being read.
    accounts: Vec<Acct>,
    walk: Walk,
    /// All caps share it, so that no block is replayed twice.
    learnt: Learnt<Acct, Ref>,
    /// [`Lattice::verdict_resets`] at the start.
    resets: u32,
    caps: Caps,
}

/// How far one account has been read.
#[derive(Default)]
struct Walk {
    seq: u32,
    /// The balance after the final winners so far, and the most that it has been.
    balance: u64,
    peak: u64,
    /// The sends that brought that money, and are still to be traced.
    income: VecDeque<Ref>,
    /// What the first of those still needs to have traced.
    needed: Vec<Ref>,
    /// The traced money that has passed through no cheat.
    clean: u64,
}

impl CapSearch {
    /// Finds the accounts that need a cap.
    pub fn start(lattice: &Lattice<impl BlockStore>) -> Self {
        let debts = Debts::new(lattice);
        let may_owe = |account: &Acct| lattice.losers_of(*account) > 0 || lattice.first_short_send(*account).is_some();
        let accounts = lattice.closed_accounts().filter(may_owe).filter(|account| debts.has_passed_to_agency(*account));
        Self { accounts: accounts.collect(), resets: lattice.verdict_resets(), ..Self::default() }
    }

    /// Reads about `most` more blocks. True once there are none left.
    pub fn step(&mut self, lattice: &Lattice<impl BlockStore>, most: usize) -> bool {
        if lattice.verdict_resets() != self.resets {
            *self = Self::start(lattice);
        }
        let mut read = 0;
        while read < most
            && let Some(&account) = self.accounts.last()
        {
            read += 1;
            if let Some(at) = lattice.winner(account, self.walk.seq).filter(|at| !lattice.is_past_close(*at)) {
                self.walk.read(lattice, at);
            } else if self.walk.is_finished() {
                let Walk { peak, clean, .. } = std::mem::take(&mut self.walk);
                self.caps.insert(lattice.address(account), peak.min(clean));
                self.accounts.pop();
            } else {
                read += self.trace(lattice, most - read + 1);
            }
        }
        self.accounts.is_empty()
    }

    /// What it has found.
    pub fn finish(self) -> Caps {
        self.caps
    }

    /// The whole search at one go.
    pub fn whole(lattice: &Lattice<impl BlockStore>) -> Caps {
        let mut search = Self::start(lattice);
        search.step(lattice, usize::MAX);
        search.finish()
    }

    /// Traces income for at most `most` steps, and returns how many it took.
    fn trace(&mut self, lattice: &Lattice<impl BlockStore>, most: usize) -> usize {
        let (walk, slice) = (&mut self.walk, most.try_into().unwrap_or(u32::MAX));
        let mut provenance = Provenance::new(lattice, Horizon::Agency, slice).resume(std::mem::take(&mut self.learnt));
        while !walk.is_finished() {
            let source = walk.income[0];
            if walk.needed.is_empty() {
                walk.needed.push(source);
            }
            provenance.trace(&mut walk.needed);
            if !walk.needed.is_empty() {
                break;
            }
            walk.clean = walk.clean.saturating_add(provenance.of(source).clean);
            walk.income.pop_front();
        }
        let steps = slice - provenance.budget();
        self.learnt = provenance.suspend();
        steps as usize
    }
}

impl Walk {
    fn read(&mut self, lattice: &Lattice<impl BlockStore>, at: Ref) {
        self.seq += 1;
        if !lattice.status(at).is_final {
            return;
        }
        let (record, moved) = (lattice.record(at), lattice.moved(at));
        if let LocalBody::Send { amount, .. } = record.body {
            // By the lien, a send takes all that came before it, up to its amount.
            self.balance = self.balance.saturating_sub(amount.cents());
        } else if moved > 0 {
            self.balance += moved;
            self.peak = self.peak.max(self.balance);
            self.income.extend(lattice.source(at, &record));
        }
    }

    fn is_finished(&self) -> bool {
        self.clean >= self.peak || self.income.is_empty()
    }
}
