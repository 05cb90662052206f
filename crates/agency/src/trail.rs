//! Copies out the rejected blocks that follow from double spends, a few at a time.
//!
//! It starts at the forked accounts and follows each rejected send to its payee, so its work goes with the damage
//! and not with the size of the lattice. What is final reads the same whenever it is read.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kestrel_lattice::{Acct, Address, BlockId, BlockStore, Hash, Lattice, LocalBody, Record, Ref, Verdict};

use crate::{DoubleSpend, Fate, Flow, losses};

/// A search under way.
#[derive(Default)]
pub struct Trail {
    queue: VecDeque<Address>,
    queued: BTreeSet<Address>,
    walk: Walk,
    found: Found,
}

/// All that [`losses`] needs.
#[derive(Default)]
pub(crate) struct Found {
    /// Each with the payments of its losing branches.
    pub forks: BTreeMap<(Address, u32), DoubleSpend>,
    /// Rejected winners, account by account.
    pub steps: BTreeMap<Address, VecDeque<Step>>,
    /// Accounts that have forked, and the agency's.
    pub unpayable: BTreeSet<Address>,
}

pub(crate) enum Step {
    /// A send above `balance`.
    Unfunded { send: Flow, balance: u64 },
    /// The payee's phone took this send for good money.
    Claim { account: Address, source: BlockId, is_final: bool },
}

/// How far the account at the head of the queue has been read.
#[derive(Default)]
struct Walk {
    seq: u32,
    balance: u64,
    /// For each lost block: where its branch began, and the balance that a phone on that branch would have shown.
    branches: BTreeMap<Hash, (u32, u64)>,
    /// The sends that have been counted in those balances.
    counted: BTreeSet<BlockId>,
}

impl Trail {
    /// Finds the forked accounts.
    pub fn start(lattice: &Lattice<impl BlockStore>) -> Self {
        let forked = (0..lattice.store().addresses()).map(Acct).filter(|account| lattice.is_forked(*account));
        let queued: BTreeSet<Address> = forked.map(|account| lattice.address(account)).collect();
        let unpayable = queued.iter().copied().chain([lattice.network().agency().address()]).collect();
        let found = Found { unpayable, ..Found::default() };
        Self { queue: queued.iter().copied().collect(), queued, found, ..Self::default() }
    }

    /// Reads about `most` more blocks. True once there are none left.
    pub fn step(&mut self, lattice: &Lattice<impl BlockStore>, most: usize) -> bool {
        let mut read = 0;
        while let Some(address) = self.queue.front().filter(|_| read < most) {
            let account = lattice.account(address).into_iter();
            let rivals: Vec<Ref> = account.flat_map(|account| lattice.at_seq(account, self.walk.seq)).collect();
            read += rivals.len().max(1);
            // The winner comes last, since the others start from the balance before it.
            rivals.iter().rev().for_each(|at| self.read(lattice, *at));
            self.walk.seq += 1;
            if rivals.is_empty() {
                self.queue.pop_front();
                self.walk = Walk::default();
            }
        }
        self.queue.is_empty()
    }

    /// Works out who lost what. It needs no lattice, so it can run on any thread.
    pub fn finish(self) -> Vec<DoubleSpend> {
        assert!(self.queue.is_empty(), "half a trail would name the wrong losers");
        losses::follow(self.found)
    }

    /// The whole search at one go.
    pub fn whole(lattice: &Lattice<impl BlockStore>) -> Vec<DoubleSpend> {
        let mut trail = Self::start(lattice);
        trail.step(lattice, usize::MAX);
        trail.finish()
    }

    fn read(&mut self, lattice: &Lattice<impl BlockStore>, at: Ref) {
        let status = lattice.status(at);
        let step = match status.verdict {
            Verdict::Waiting => None,
            Verdict::Lost => return self.read_loser(lattice, at, &lattice.record(at)),
            Verdict::Applied => {
                self.walk.balance = self.walk.balance.saturating_add_signed(lattice.change(at));
                None
            }
            Verdict::Unfunded => {
                self.payment(lattice, at).map(|send| Step::Unfunded { send, balance: self.walk.balance })
            }
            Verdict::BadSource => {
                let (block, is_final) = (lattice.block(at), status.is_final);
                block.source_id().map(|source| Step::Claim { account: block.account, source, is_final })
            }
        };
        if status.verdict != Verdict::Applied {
            self.walk.balance = self.walk.balance.saturating_add_signed(lattice.change(at));
        }
        self.found.steps.entry(lattice.id(at).account).or_default().extend(step);
    }

    /// The rule never asks whether a lost send was funded. We must, or a cheat could sign its friends any loss it liked.
    fn read_loser(&mut self, lattice: &Lattice<impl BlockStore>, at: Ref, record: &Record) {
        let block = lattice.block(at);
        let (seq, mut balance) = self.walk.branches.get(&block.prev).copied().unwrap_or((block.seq, self.walk.balance));
        let mut payment = self.payment(lattice, at);
        match (record.body, &mut payment) {
            (_, Some(payment)) if payment.cents <= balance => {
                (balance, payment.fate) = (balance - payment.cents, Fate::Unclaimed)
            }
            (LocalBody::Mint { amount }, _) => balance = balance.saturating_add(amount.cents()),
            (LocalBody::Receive { .. }, _) => {
                let send = lattice.source(at, record).filter(|send| {
                    let is_hers =
                        matches!(lattice.record(*send).body, LocalBody::Send { to, .. } if to == record.account);
                    let is_taken = |claim: Ref| lattice.change(claim) > 0 && lattice.record(claim).seq < seq;
                    is_hers
                        && !lattice.claim(*send).is_some_and(is_taken)
                        && self.walk.counted.insert(lattice.id(*send))
                });
                balance = balance.saturating_add(send.map_or(0, |send| lattice.change(send).unsigned_abs()));
            }
            _ => {}
        }
        self.walk.branches.insert(record.hash, (seq, balance));
        let fork = self.found.forks.entry((block.account, seq)).or_insert_with(|| DoubleSpend {
            account: block.account,
            seq,
            is_final: lattice.status(at).is_final,
            flows: Vec::new(),
        });
        fork.flows.extend(payment);
    }

    /// If this is a send: its flow, as yet uncovered. Its payee will be read too.
    fn payment(&mut self, lattice: &Lattice<impl BlockStore>, at: Ref) -> Option<Flow> {
        let LocalBody::Send { to, amount, .. } = lattice.record(at).body else { return None };
        let (id, to, is_final) = (lattice.id(at), lattice.address(to), lattice.status(at).is_final);
        if self.queued.insert(to) {
            self.queue.push_back(to);
        }
        let cents = amount.cents();
        Some(Flow { id, to, cents, parent: None, fate: Fate::Uncovered, lost: 0, is_final, is_payable: false })
    }
}
