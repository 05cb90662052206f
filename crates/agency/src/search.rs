//! Copies out the rejected blocks that follow from double spends and forfeits, a few at a time, and works out each cheat's cap.
//!
//! It starts at the cheats and the payers who forfeited or still may, and follows each rejected send to its payee, so its work goes with the damage and not with
//! the size of the lattice. What is final reads the same whenever it is read.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kestrel_lattice::{Acct, Address, BlockId, BlockStore, Hash, Lattice, LocalBody, Record, Ref, Verdict};
use kestrel_wallet::provenance::{Horizon, Learnt, Provenance};

use crate::losses::Method;
use crate::{DoubleSpend, Fate, Flow, Losses, losses};

/// A search under way.
#[derive(Default)]
pub struct LossSearch {
    queue: VecDeque<Address>,
    queued: BTreeSet<Address>,
    walk: Walk,
    /// The cap of the account at the head of the queue, once its chain has been read.
    cap: Option<Cap>,
    /// All caps share it, so that no block is replayed twice.
    learnt: Learnt<Acct, Ref>,
    /// [`Lattice::verdict_resets`] at the start.
    resets: u32,
    found: Found,
}

/// All that [`losses`] needs.
#[derive(Default)]
pub(crate) struct Found {
    /// Each with the payments of its losing branches.
    pub forks: BTreeMap<(Address, u32), DoubleSpend>,
    /// The sends that forfeited money. That much of each is `exposed`.
    pub forfeits: BTreeMap<BlockId, Flow>,
    /// Each account's rejected winners, its waiting sends, and its receives of the agency's money, in order.
    pub steps: BTreeMap<Address, VecDeque<Step>>,
    /// The sends that an account had claimed and still awaited when a send of its own was forced, each with that account.
    pub awaited: BTreeSet<(BlockId, Address)>,
    /// Every cheat, with his cap.
    pub caps: BTreeMap<Address, u64>,
    pub agency: Address,
}

pub(crate) enum Step {
    /// A send that moved less than its amount. What it says is `exposed` has been explained already.
    Unfunded(Flow),
    /// The same, if it was anchored after a receive whose money may still come. The lien would forfeit that money, so
    /// nobody can tell yet what the rest of its shortfall is due to.
    Forced(Flow),
    /// A send that waits for such money. Nothing of it has moved, so all of it may turn out to be bad money.
    Waiting(Flow),
    /// A receive of a rejected send.
    Claim { source: BlockId, is_final: bool },
    /// A receive of the agency's money, which may be compensation.
    FromAgency { cents: u64 },
}

/// How far the account at the head of the queue has been read.
#[derive(Default)]
struct Walk {
    seq: u32,
    /// The balance that a phone could have shown after the winners so far, had it believed every payment to it.
    believed: u64,
    /// For each lost block: where its branch began, and that balance on its branch.
    branches: BTreeMap<Hash, (u32, u64)>,
    /// The balance after the final winners so far, and the most that it has been.
    settled: u64,
    peak: u64,
    /// The sends that brought that money.
    income: Vec<Ref>,
    /// Whether one of the winners so far is a receive that is not final.
    awaits_money: bool,
    /// The sources of those receives, since the last forced send.
    awaited: Vec<BlockId>,
}

/// What a cheat really had: his highest settled balance, so that paying the same money to himself adds nothing; and
/// no more than reached him without passing through a cheat, so that a ring cannot count one sum for each member.
#[derive(Default)]
struct Cap {
    peak: u64,
    clean: u64,
    /// The sends that brought his money and are still to be counted.
    income: VecDeque<Ref>,
    /// What the first of those still needs to have traced.
    needed: Vec<Ref>,
}

impl LossSearch {
    /// Finds the cheats, and the payers who have forfeited money or still may.
    pub fn start(lattice: &Lattice<impl BlockStore>) -> Self {
        let mut queued: BTreeSet<Address> = lattice.conflicted().map(|account| lattice.address(account)).collect();
        let caps = queued.iter().map(|cheat| (*cheat, 0)).collect();
        queued.extend(lattice.forfeits().map(|(send, _)| lattice.address(lattice.fields(send).account)));
        queued.extend(lattice.may_forfeit_more().map(|account| lattice.address(account)));
        let found = Found { caps, agency: lattice.network().agency().address(), ..Found::default() };
        Self {
            queue: queued.iter().copied().collect(),
            queued,
            found,
            resets: lattice.verdict_resets(),
            ..Self::default()
        }
    }

    /// Reads about `most` more blocks. True once there are none left.
    pub fn step(&mut self, lattice: &Lattice<impl BlockStore>, most: usize) -> bool {
        if lattice.verdict_resets() != self.resets {
            // A new ledger key may have changed what was final.
            *self = Self::start(lattice);
        }
        let mut read = 0;
        while let Some(&address) = self.queue.front().filter(|_| read < most) {
            if let Some(mut cap) = self.cap.take() {
                read += self.trace(lattice, &mut cap, most - read);
                if cap.is_known() {
                    self.found.caps.insert(address, cap.clean.min(cap.peak));
                    self.queue.pop_front();
                } else {
                    self.cap = Some(cap);
                }
                continue;
            }
            let account = lattice.account(&address).into_iter();
            let rivals: Vec<Ref> = account.flat_map(|account| lattice.at_seq(account, self.walk.seq)).collect();
            read += rivals.len().max(1);
            // The winner comes last, since the others start from the balance before it.
            rivals.iter().rev().for_each(|at| self.read(lattice, address, *at));
            self.walk.seq += 1;
            if rivals.is_empty() {
                let Walk { peak, income, .. } = std::mem::take(&mut self.walk);
                if self.found.caps.contains_key(&address) {
                    self.cap = Some(Cap { peak, income: income.into(), ..Cap::default() });
                } else {
                    self.queue.pop_front();
                }
            }
        }
        self.queue.is_empty()
    }

    /// Works out who lost what. It needs no lattice, so it can run on any thread.
    pub fn finish(self) -> Losses {
        assert!(self.queue.is_empty(), "half a search would name the wrong losers");
        losses::follow(self.found, Method::Current)
    }

    /// The whole search at one go.
    pub fn whole(lattice: &Lattice<impl BlockStore>) -> Losses {
        let mut search = Self::start(lattice);
        search.step(lattice, usize::MAX);
        search.finish()
    }

    /// What an earlier build's search gave.
    pub(crate) fn whole_as_earlier(lattice: &Lattice<impl BlockStore>) -> Losses {
        let mut search = Self::start(lattice);
        search.step(lattice, usize::MAX);
        losses::follow(search.found, Method::Earlier)
    }

    /// Works on a cap for at most `most` steps, and returns how many it took.
    fn trace(&mut self, lattice: &Lattice<impl BlockStore>, cap: &mut Cap, most: usize) -> usize {
        let slice = most.try_into().unwrap_or(u32::MAX);
        let mut provenance = Provenance::new(lattice, Horizon::Agency, slice).resume(std::mem::take(&mut self.learnt));
        while !cap.is_known() {
            let source = cap.income[0];
            if cap.needed.is_empty() {
                cap.needed.push(source);
            }
            provenance.trace(&mut cap.needed);
            if !cap.needed.is_empty() {
                break;
            }
            cap.clean = cap.clean.saturating_add(provenance.of(source).clean);
            cap.income.pop_front();
        }
        let steps = slice - provenance.budget();
        self.learnt = provenance.suspend();
        steps as usize
    }

    fn read(&mut self, lattice: &Lattice<impl BlockStore>, account: Address, at: Ref) {
        let (status, record) = (lattice.status(at), lattice.record(at));
        let step = match status.verdict {
            Verdict::Lost => return self.read_loser(lattice, at, &record),
            Verdict::Waiting if lattice.winner(record.account, record.seq) != Some(at) => return,
            Verdict::Waiting => self.payment(lattice, at).map(Step::Waiting),
            Verdict::Applied => match lattice.source(at, &record) {
                Some(send) if lattice.address(lattice.fields(send).account) == self.found.agency => {
                    Some(Step::FromAgency { cents: lattice.moved(at) })
                }
                _ => None,
            },
            Verdict::Unfunded if status.is_final && self.walk.awaits_money => {
                self.found.awaited.extend(self.walk.awaited.drain(..).map(|source| (source, account)));
                // A cheat's missing source is most likely invented, and must not keep his payees from being compensated.
                let step = if lattice.has_conflict(record.account) { Step::Unfunded } else { Step::Forced };
                self.read_unfunded(lattice, at).map(step)
            }
            Verdict::Unfunded => self.read_unfunded(lattice, at).map(Step::Unfunded),
            Verdict::BadSource => {
                lattice.block(at).source_id().map(|source| Step::Claim { source, is_final: status.is_final })
            }
        };
        if let Some(step) = step {
            self.found.steps.entry(account).or_default().push_back(step);
        }
        self.walk.believed = believed_after(lattice, at, &record, self.walk.believed);
        if status.is_final {
            self.walk.settle(lattice, at, &record);
        } else if matches!(record.body, LocalBody::Receive { .. }) {
            self.walk.awaits_money = true;
            self.walk.awaited.extend(lattice.block(at).source_id());
        }
    }

    /// The rule never asks whether a lost send was funded. We must: no phone would have shown more than its branch had.
    fn read_loser(&mut self, lattice: &Lattice<impl BlockStore>, at: Ref, record: &Record) {
        let block = lattice.block(at);
        let (seq, before) = self.walk.branches.get(&block.prev).copied().unwrap_or((block.seq, self.walk.believed));
        self.walk.branches.insert(record.hash, (seq, believed_after(lattice, at, record, before)));
        let payment = self.payment(lattice, at).map(|payment| payment.exposed_to(payment.cents.min(before)));
        let fork = self.found.forks.entry((block.account, seq)).or_insert_with(|| DoubleSpend {
            account: block.account,
            seq,
            is_final: lattice.status(at).is_final,
            flows: Vec::new(),
        });
        fork.flows.extend(payment);
    }

    /// What a send has forfeited for good explains that much of its shortfall, with no double spend behind it.
    fn read_unfunded(&mut self, lattice: &Lattice<impl BlockStore>, at: Ref) -> Option<Flow> {
        let payment = self.payment(lattice, at)?.exposed_to(lattice.forfeited_for_good(at));
        if payment.exposed > 0 {
            self.found.forfeits.insert(payment.id, payment);
        }
        Some(payment)
    }

    /// If this is a send: its flow, as yet uncovered. Its payee will be read too.
    fn payment(&mut self, lattice: &Lattice<impl BlockStore>, at: Ref) -> Option<Flow> {
        let LocalBody::Send { to, amount, .. } = lattice.record(at).body else { return None };
        let to = lattice.address(to);
        if self.queued.insert(to) {
            self.queue.push_back(to);
        }
        Some(Flow {
            id: lattice.id(at),
            to,
            cents: amount.cents(),
            recovered: lattice.moved(at),
            exposed: 0,
            parent: None,
            fate: Fate::Uncovered,
            lost: 0,
            sent_on: 0,
            is_final: lattice.status(at).is_final,
            is_payable: false,
        })
    }
}

impl Walk {
    fn settle(&mut self, lattice: &Lattice<impl BlockStore>, at: Ref, record: &Record) {
        let moved = lattice.moved(at);
        if let LocalBody::Send { amount, .. } = record.body {
            // By the lien, a send takes all that came before it, up to its amount.
            self.settled = self.settled.saturating_sub(amount.cents());
        } else {
            self.settled += moved;
            self.peak = self.peak.max(self.settled);
            self.income.extend(lattice.source(at, record).filter(|_| moved > 0));
        }
    }
}

impl Cap {
    fn is_known(&self) -> bool {
        self.clean >= self.peak || self.income.is_empty()
    }
}

/// It errs on the high side, so that the victim of two cheats in a row is listed. The cap bounds what that can cost.
fn believed_after(lattice: &Lattice<impl BlockStore>, at: Ref, record: &Record, before: u64) -> u64 {
    match (record.body, lattice.source(at, record).map(|send| lattice.record(send).body)) {
        (LocalBody::Send { amount, .. }, _) => before.saturating_sub(amount.cents()),
        (LocalBody::Mint { amount }, _) => before.saturating_add(amount.cents()),
        (_, Some(LocalBody::Send { to, amount, .. })) if to == record.account => before.saturating_add(amount.cents()),
        _ => before,
    }
}
